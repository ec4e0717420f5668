//! Operators that take all their input as one batch of vectors.
//!
//! The buckets of an attempt are in memory and mostly fit the CPU's caches. With every bound known
//! in advance, groups need no hash table, sorts no comparisons and sums only 64 bits. As for a fused
//! scan, an error means that the caller must run the original operator instead.

mod aggregate;
mod first_rows;
mod grouping;
mod order;
mod top_groups;
mod top_rows;
mod window;

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::expressions::{CaseExpr, Column, Literal};
use datafusion::physical_expr::{LexOrdering, PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;
use shoal_scan::RowExpression;
use shoal_vector::{Codes, Selection, Vector, VectorBatch};

use self::aggregate::Aggregation;
pub use self::window::PositionalFunction;
use crate::{check_preemption, create_fallback_error};

/// A pass over more rows would take long without a preemption point.
const MAX_ROW_COUNT: usize = 4 << 20;
/// The decoded arguments of an expression or an accumulator have this many rows.
const DECODED_ROW_COUNT: usize = 8 << 10;
/// What a step needs for each row besides its columns: groups, indices and a bitmap of keys.
const SCRATCH_BYTES_PER_ROW: usize = 64;
/// A longer literal is not repeated for each row.
const MAX_LABEL_BYTES: usize = 64;

/// One operator.
pub struct VectorStep {
    operation: Operation,
    schema: SchemaRef,
}

enum Operation {
    Aggregate(Aggregation),
    /// It keeps the rows that no other row of their key precedes, and the leading columns.
    FirstRows {
        keys: Vec<RowExpression>,
        order: Vec<SortKey>,
    },
    Sort(Vec<SortKey>),
    TopRows {
        keys: Vec<SortKey>,
        ordering: LexOrdering,
        limit: usize,
    },
    Window(window::Window),
    Filter {
        predicate: RowExpression,
        projection: Option<Vec<usize>>,
    },
    Projection(Vec<RowExpression>),
}

type SortKey = (RowExpression, SortOptions);

impl VectorStep {
    /// Compiles one of DataFusion's operators.
    pub fn compile(plan: &Arc<dyn ExecutionPlan>) -> Result<Self> {
        let [input] = plan.children()[..] else {
            return Err(create_fallback_error("an operator is not unary"));
        };
        let (input, schema) = (input.schema(), plan.schema());
        let operation = if let Some(sort) = plan.downcast_ref::<SortExec>() {
            let keys = compile_order(sort.expr(), &input)?;
            match sort.fetch() {
                Some(limit) => Operation::TopRows { keys, ordering: sort.expr().clone(), limit },
                None => Operation::Sort(keys),
            }
        } else if plan.fetch().is_some() {
            return Err(create_fallback_error("an operator has a limit"));
        } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
            Operation::Aggregate(Aggregation::compile(aggregate)?)
        } else if let Some(filter) = plan.downcast_ref::<FilterExec>() {
            let predicate = compile_expression(filter.predicate(), &input)?;
            Operation::Filter {
                predicate,
                projection: filter.projection().as_deref().map(Vec::from),
            }
        } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let outputs = projection.expr().iter().map(|output| &output.expr);
            Operation::Projection(compile_expressions(outputs, &input)?)
        } else {
            return Err(create_fallback_error("an operator has no loops for vectors"));
        };
        Ok(Self { operation, schema })
    }

    /// Compiles a projection of `input` to `schema`.
    pub fn compile_projection(
        outputs: &[PhysicalExprRef],
        input: &Schema,
        schema: SchemaRef,
    ) -> Result<Self> {
        Ok(Self { operation: Operation::Projection(compile_expressions(outputs, input)?), schema })
    }

    /// Compiles a sort of rows of `schema`.
    pub fn compile_sort(order: &[PhysicalSortExpr], schema: SchemaRef) -> Result<Self> {
        Ok(Self { operation: Operation::Sort(compile_order(order, &schema)?), schema })
    }

    /// Compiles a filter for the rows that no row with the same `keys` precedes in `order`. `schema`
    /// has the leading columns of `input`.
    pub fn compile_first_rows(
        keys: &[PhysicalExprRef],
        order: &[PhysicalSortExpr],
        input: &Schema,
        schema: SchemaRef,
    ) -> Result<Self> {
        let (keys, order) = (compile_expressions(keys, input)?, compile_order(order, input)?);
        Ok(Self { operation: Operation::FirstRows { keys, order }, schema })
    }

    /// Compiles a window over sorted rows. `schema` has the columns of `input` and then the results.
    /// Only ranks need `order_keys`.
    pub fn compile_window(
        [partition_keys, order_keys]: [&[PhysicalExprRef]; 2],
        functions: &[PositionalFunction],
        input: &Schema,
        schema: SchemaRef,
    ) -> Result<Self> {
        let window = window::Window::compile(partition_keys, order_keys, functions, input)?;
        Ok(Self { operation: Operation::Window(window), schema })
    }

    /// Returns whether the step treats each row by itself.
    pub fn is_row_wise(&self) -> bool {
        matches!(self.operation, Operation::Filter { .. } | Operation::Projection(_))
    }

    /// Returns the rows of all `parts` as one batch, and charges it to `reservation`. `schema` is theirs.
    pub fn collect_input(
        parts: &[VectorBatch],
        schema: &Schema,
        reservation: &MemoryReservation,
    ) -> Result<VectorBatch> {
        let row_count: usize = parts.iter().map(VectorBatch::get_row_count).sum();
        let types = || schema.fields().iter().map(|field| field.data_type());
        let has_types =
            |part: &VectorBatch| part.get_columns().iter().map(Vector::get_data_type).eq(types());
        let is_copied_cheaply = types().all(|it| !it.is_nested());
        if row_count > MAX_ROW_COUNT || !is_copied_cheaply || !parts.iter().all(has_types) {
            return Err(create_fallback_error("the rows are too many, or have other types"));
        }
        reservation.try_resize(row_count * estimate_row_bytes(schema))?;
        let rows = VectorBatch::concat(parts)?.filter(|_| row_count > 0);
        rows.ok_or_else(|| create_fallback_error("there are no rows"))
    }

    /// Like [`Self::run`]. The output may lack rows that cannot affect that of `later_steps`, which run
    /// on it in turn.
    pub fn run_before<'a>(
        &self,
        later_steps: impl Iterator<Item = &'a Self>,
        rows: &VectorBatch,
        reservation: &MemoryReservation,
    ) -> Result<VectorBatch> {
        if let Operation::Aggregate(aggregation) = &self.operation
            && let Some(limit) = top_groups::GroupLimit::find(later_steps)
            && let Some(groups) = limit.select_groups(aggregation, rows, reservation, |rows| {
                self.run(rows, &reservation.new_empty())
            })?
        {
            return reservation.try_resize(groups.get_memory_bytes()).map(|()| groups);
        }
        self.run(rows, reservation)
    }

    /// Returns the output for `rows`. `reservation` covers both while the step runs, and then the output.
    pub fn run(&self, rows: &VectorBatch, reservation: &MemoryReservation) -> Result<VectorBatch> {
        let row_count = rows.get_row_count();
        if row_count == 0 {
            return Err(create_fallback_error("there are no rows"));
        }
        check_preemption()?;
        let row_bytes = SCRATCH_BYTES_PER_ROW + estimate_row_bytes(&self.schema);
        reservation.try_resize(rows.get_memory_bytes() + row_count * row_bytes)?;
        let (columns, row_count) = self.compute_columns(rows, reservation)?;
        let output = VectorBatch::try_new(self.schema.clone(), columns, row_count)?;
        reservation.try_resize(output.get_memory_bytes())?;
        Ok(output)
    }

    fn compute_columns(
        &self,
        rows: &VectorBatch,
        reservation: &MemoryReservation,
    ) -> Result<(Vec<Vector>, usize)> {
        let (columns, row_count) = (rows.get_columns(), rows.get_row_count());
        match &self.operation {
            Operation::Aggregate(aggregation) => aggregation.aggregate_rows(rows, reservation),
            Operation::FirstRows { keys, order } => {
                let groups = grouping::assign_groups(&evaluate_all(keys, rows)?, row_count)?;
                let indices = first_rows::find_first_rows(&groups, order, rows, true)?;
                take_columns(&columns[..self.schema.fields().len()], indices)
            }
            Operation::Sort(keys) => match order::sort_rows(keys, rows)? {
                Some(indices) => take_columns(columns, indices),
                None => Ok((columns.to_vec(), row_count)),
            },
            Operation::TopRows { keys, ordering, limit } => {
                let best = top_rows::select_top_rows(keys, ordering, *limit, rows)?;
                Ok((best.get_columns().to_vec(), best.get_row_count()))
            }
            Operation::Window(window) => {
                Ok(([columns, &window.compute_results(rows)?].concat(), row_count))
            }
            Operation::Filter { predicate, projection } => {
                let mut selection = Selection::new(row_count);
                selection.retain_true(&evaluate(predicate, rows)?.encode_values())?;
                let columns = match projection {
                    Some(indices) => indices.iter().map(|&index| columns[index].clone()).collect(),
                    None => columns.to_vec(),
                };
                match selection.is_full() {
                    true => Ok((columns, row_count)),
                    false => take_columns(&columns, selection.list_indices()),
                }
            }
            Operation::Projection(outputs) => Ok((evaluate_all(outputs, rows)?, row_count)),
        }
    }
}

fn estimate_row_bytes(schema: &Schema) -> usize {
    let widths = schema.fields().iter().map(|field| field.data_type().primitive_width());
    widths.map(|width| width.unwrap_or(size_of::<u128>())).sum()
}

/// Fails for a computed value of unbounded size.
fn compile_expression(expression: &PhysicalExprRef, input: &Schema) -> Result<RowExpression> {
    let is_bounded = |node: &PhysicalExprRef| {
        let data_type = node.data_type(input)?;
        Ok(node.children().is_empty() && !data_type.is_nested()
            || data_type.is_primitive()
            || data_type == DataType::Boolean
            || is_short_label(node))
    };
    let compiled = RowExpression::new(expression, input.fields())?;
    if expression.exists(|node| is_bounded(node).map(|it: bool| !it))?
        || !expression.is::<Column>()
            && !is_short_label(expression)
            && expression.data_type(input)?.is_string()
    {
        return Err(create_fallback_error("an expression computes values of unbounded size"));
    }
    Ok(compiled)
}

/// Returns whether `node` is a short string literal, or a `CASE` that chooses among those.
fn is_short_label(node: &PhysicalExprRef) -> bool {
    if let Some(case) = node.downcast_ref::<CaseExpr>() {
        let results = case.when_then_expr().iter().map(|(_, result)| result);
        return results.chain(case.else_expr()).all(is_short_label);
    }
    let text = node.downcast_ref::<Literal>().and_then(|it| it.value().try_as_str());
    text.is_some_and(|text| text.is_none_or(|it| it.len() <= MAX_LABEL_BYTES))
}

fn compile_expressions<'a>(
    expressions: impl IntoIterator<Item = &'a PhysicalExprRef>,
    input: &Schema,
) -> Result<Vec<RowExpression>> {
    expressions.into_iter().map(|expression| compile_expression(expression, input)).collect()
}

fn compile_order(order: &[PhysicalSortExpr], input: &Schema) -> Result<Vec<SortKey>> {
    order.iter().map(|key| Ok((compile_expression(&key.expr, input)?, key.options))).collect()
}

fn evaluate(expression: &RowExpression, rows: &VectorBatch) -> Result<Vector> {
    let (indices, row_count) = (expression.get_input_indices(), rows.get_row_count());
    if expression.is_column() {
        return Ok(rows.get_columns()[indices[0]].clone());
    }
    let evaluate_slice = |start: usize| {
        check_preemption()?;
        let length = DECODED_ROW_COUNT.min(row_count - start);
        let inputs = indices.iter().map(|&it| rows.get_columns()[it].slice_rows(start, length));
        expression.evaluate(&inputs.collect_vec(), length)
    };
    let parts: Vec<_> =
        (0..row_count).step_by(DECODED_ROW_COUNT).map(evaluate_slice).try_collect()?;
    Ok(Vector::concat(&parts)?)
}

fn evaluate_all(expressions: &[RowExpression], rows: &VectorBatch) -> Result<Vec<Vector>> {
    expressions.iter().map(|expression| evaluate(expression, rows)).collect()
}

/// Returns the rows of `columns` at `indices`, and their number.
fn take_columns(columns: &[Vector], indices: impl Into<Codes>) -> Result<(Vec<Vector>, usize)> {
    let indices = indices.into();
    let take_column = |column: &Vector| {
        check_preemption()?;
        Result::<_>::Ok(column.take_rows(&indices)?)
    };
    Ok((columns.iter().map(take_column).try_collect()?, indices.get_count()))
}
