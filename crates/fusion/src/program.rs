//! Compiles a partial aggregate or a top-N sort, and the pipeline below it.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{CaseExpr, Column, Literal, is_not_null, lit};
use datafusion::physical_expr::{LexOrdering, PhysicalExprRef};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;
use shoal_scan::{RowExpression, SegmentExpression, SegmentFilter};
use shoal_vector::{Vector, has_integer_form};

use crate::accumulators::{find_string_direction, has_set_input};
use crate::join::{IndexedJoin, JoinTable, TableSpec};
use crate::pipeline::{JoinParts, Pipeline, create_columns, substitute_columns};
use crate::{BuildSide, VectorStep, create_fallback_error};

/// Sorting more rows would take long without yielding.
const MAX_LIMIT: usize = 16 << 10;
/// With more decimal places, everyday values exceed 64 bits.
const MAX_CODED_SCALE: i8 = 10;

pub(crate) struct Program<R = Root> {
    /// The conditions on the scan's columns alone.
    pub(crate) filter: SegmentFilter,
    pub(crate) joins: Vec<Join>,
    pub(crate) root: R,
    pub(crate) schema: SchemaRef,
}

pub(crate) enum Root {
    Aggregation(Aggregation),
    Ranking(Box<Ranking>),
    /// The output columns of an indexed join.
    Rows(Vec<Operand>),
}

/// Its output is the keys, the grouping ID if it has one, and then the state of each aggregate.
pub(crate) struct Aggregation {
    pub(crate) keys: Vec<Operand>,
    /// The indices of the keys of each grouping set. No two sets are equal.
    pub(crate) sets: Vec<Vec<usize>>,
    pub(crate) has_grouping_id: bool,
    pub(crate) aggregates: Vec<Aggregate>,
    pub(crate) state_fields: Vec<FieldRef>,
    /// The states of no rows, if the grouping set `()` needs a row even then.
    pub(crate) empty_total: Option<Vec<ArrayRef>>,
    /// If there are several sets, it merges output rows that have the same keys.
    pub(crate) merge: Option<Box<VectorStep>>,
}

pub(crate) struct Ranking {
    /// It refers to `outputs`.
    pub(crate) ordering: LexOrdering,
    /// It is not zero.
    pub(crate) limit: usize,
    pub(crate) first_key: Operand,
    pub(crate) outputs: Vec<Operand>,
}

pub(crate) struct Join {
    pub(crate) join_type: JoinType,
    pub(crate) probe_keys: Vec<Operand>,
    pub(crate) build: Build,
    /// What a pair of rows with equal keys must satisfy to match.
    pub(crate) filter: Vec<Operand>,
    /// The conditions that can be tested once this join and those below it are done.
    pub(crate) conditions: Vec<Operand>,
}

/// How a join finds the rows of its build side.
pub(crate) enum Build {
    Table(TableSpec),
    Indexed(Box<IndexedJoin>),
}

/// What an operand is for, which decides the form in which it is cached.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Usage {
    Value,
    GroupKey,
}

/// An expression, placed where it is cheapest to evaluate.
pub(crate) enum Operand {
    /// It reads the scan alone, and is cached for each segment.
    Scan(SegmentExpression),
    /// It reads one build side alone, and is evaluated once for each build row.
    Attribute { join_index: usize, attribute_index: usize },
    /// It reads the build side of an indexed join alone, and is cached with the joined columns.
    /// An outer join has its value for a row without a match.
    Joined { join_index: usize, expression: SegmentExpression, unmatched_value: Option<Vector> },
    /// It reads several inputs, and is evaluated for each row.
    Mixed { expression: RowExpression, inputs: Vec<Operand> },
}

pub(crate) enum Aggregate {
    CountRows,
    /// An aggregate that ignores NULLs and has loops of its own. Its `FILTER` is part of the operand.
    Native(NativeFunction, Operand),
    /// An aggregate that DataFusion accumulates.
    General {
        function: Arc<AggregateFunctionExpr>,
        arguments: Vec<Operand>,
        filter: Option<Operand>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NativeFunction {
    Count,
    SumIntegers,
    SumFloats,
    Min,
    Max,
}

impl Program {
    pub(crate) fn compile(plan: &Arc<dyn ExecutionPlan>) -> Result<Self> {
        let is_reducing = plan.is::<AggregateExec>() || plan.is::<SortExec>();
        let (&[input], true) = (&plan.children()[..], is_reducing) else {
            let columns = create_columns(0..plan.schema().fields().len());
            return Self::compile_pipeline(&Pipeline::flatten(plan)?, plan.schema(), |compiler| {
                compiler.compile_operands(&columns).map(Root::Rows)
            });
        };
        Self::compile_pipeline(&Pipeline::flatten(input)?, plan.schema(), |compiler| {
            compiler.compile_root(plan)
        })
    }
}

impl Program<Vec<Operand>> {
    /// Compiles a program whose root is the output columns of `pipeline`.
    pub(crate) fn compile_outputs(pipeline: &Pipeline, schema: SchemaRef) -> Result<Self> {
        let columns = create_columns(0..schema.fields().len());
        Self::compile_pipeline(pipeline, schema, |compiler| compiler.compile_operands(&columns))
    }
}

impl<R> Program<R> {
    fn compile_pipeline(
        pipeline: &Pipeline,
        schema: SchemaRef,
        compile_root: impl FnOnce(&mut Compiler) -> Result<R>,
    ) -> Result<Self> {
        let mut compiler = Compiler { pipeline, joins: Vec::new() };
        for (join_index, join) in pipeline.joins.iter().enumerate() {
            let probe_keys = join
                .probe_keys
                .iter()
                .map(|key| compiler.place_operand(key, Usage::Value))
                .try_collect()?;
            let parts = JoinParts::from_plan(&join.plan)?;
            let build = match join.is_indexed {
                true => Build::Indexed(IndexedJoin::new(pipeline, join, &parts)?.into()),
                false => Build::Table(TableSpec::new(&parts)?),
            };
            let (join_type, (filter, conditions)) = (parts.join_type, Default::default());
            compiler.joins.push(Join { join_type, probe_keys, build, filter, conditions });
            let filter = join
                .filter
                .iter()
                .map(|it| compiler.place_operand(it, Usage::Value))
                .try_collect()?;
            compiler.joins[join_index].filter = filter;
        }
        let mut scan_conditions = Vec::new();
        for condition in &pipeline.conditions {
            let expression = RowExpression::new(condition, &pipeline.fields)?;
            match compiler.list_sources(&expression).max().flatten() {
                None => scan_conditions.push(condition.clone()),
                Some(join_index) => {
                    let operand = compiler.place_operand(condition, Usage::Value)?;
                    compiler.joins[join_index].conditions.push(operand);
                }
            }
        }
        let root = compile_root(&mut compiler)?;
        let filter = SegmentFilter::new(&scan_conditions, &pipeline.spec)?;
        Ok(Self { filter, joins: compiler.joins, root, schema })
    }

    /// `builds` correspond to the program's joins. An indexed one has no table.
    pub(crate) async fn load_tables(
        &self,
        builds: &[BuildSide],
        context: &Arc<TaskContext>,
        reservation: &MemoryReservation,
    ) -> Result<Vec<Option<Arc<JoinTable>>>> {
        let mut tables = Vec::new();
        for (join, build) in self.joins.iter().zip(builds) {
            tables.push(match &join.build {
                Build::Table(spec) => {
                    let table = Box::pin(spec.load_table(build, context, reservation)).await?;
                    spec.check_fusible(&table).map(|()| Some(table))?
                }
                Build::Indexed(_) => None,
            });
        }
        Ok(tables)
    }
}

impl Aggregation {
    /// Returns whether no aggregate needs one of DataFusion's accumulators.
    pub(crate) fn is_native(&self) -> bool {
        !self.aggregates.iter().any(|aggregate| matches!(aggregate, Aggregate::General { .. }))
    }
}

struct Compiler<'a> {
    pipeline: &'a Pipeline,
    joins: Vec<Join>,
}

impl Compiler<'_> {
    fn compile_root(&mut self, plan: &Arc<dyn ExecutionPlan>) -> Result<Root> {
        if let Some(aggregate) = plan.downcast_ref::<AggregateExec>()
            && *aggregate.mode() == AggregateMode::Partial
        {
            self.compile_aggregation(aggregate).map(Root::Aggregation)
        } else if let Some(sort) = plan.downcast_ref::<SortExec>()
            && let Some(limit @ 1..=MAX_LIMIT) = sort.fetch()
        {
            // The other keys are evaluated at each of several sorts, which must agree.
            sort.expr().iter().try_for_each(|key| RowExpression::check_support(&key.expr))?;
            Ok(Root::Ranking(Box::new(Ranking {
                ordering: sort.expr().clone(),
                limit,
                first_key: self.compile_operand(&sort.expr().first().expr)?,
                outputs: self.compile_operands(&create_columns(0..plan.schema().fields().len()))?,
            })))
        } else {
            Err(create_fallback_error(
                "the root is neither a partial aggregate nor a sort with a small limit",
            ))
        }
    }

    fn compile_aggregation(&mut self, aggregate: &AggregateExec) -> Result<Aggregation> {
        let (group_by, functions) = (aggregate.group_expr(), aggregate.aggr_expr());
        let keys: Vec<_> = (group_by.input_exprs().iter())
            .map(|key| self.place_operand(&self.pipeline.resolve(key)?, Usage::GroupKey))
            .try_collect()?;
        let has_grouping_id = group_by.has_grouping_set();
        let sets: Vec<Vec<_>> = if has_grouping_id {
            group_by
                .groups()
                .iter()
                .map(|set| set.iter().positions(|is_null| !is_null).collect())
                .collect()
        } else {
            vec![(0..keys.len()).collect()]
        };
        if !sets.iter().all_unique() {
            return Err(create_fallback_error("a grouping set is repeated"));
        }
        let create_empty_states = || {
            let states = functions.iter().map(|function| function.create_accumulator()?.state());
            states.flatten_ok().map(|state| state?.to_array()).collect::<Result<_>>()
        };
        let empty_total = (has_grouping_id && sets.iter().any(Vec::is_empty))
            .then(create_empty_states)
            .transpose()?;
        let input_schema = aggregate.input().schema();
        let aggregates = (functions.iter().zip(aggregate.filter_expr()))
            .map(|(function, filter)| {
                self.compile_aggregate(function, filter.as_ref(), &input_schema)
            })
            .try_collect()?;
        let state_fields =
            aggregate.schema().fields()[keys.len() + usize::from(has_grouping_id)..].to_vec();
        let compile_merge = || {
            let merge = AggregateExec::try_new(
                AggregateMode::PartialReduce,
                group_by.as_final(),
                functions.to_vec(),
                vec![None; functions.len()],
                Arc::new(EmptyExec::new(aggregate.schema())),
                aggregate.input_schema(),
            );
            VectorStep::compile(&(Arc::new(merge.ok()?) as _)).ok().map(Box::new)
        };
        let merge = (sets.len() > 1).then(compile_merge).flatten();
        Ok(Aggregation {
            keys,
            sets,
            has_grouping_id,
            aggregates,
            state_fields,
            empty_total,
            merge,
        })
    }

    fn compile_aggregate(
        &mut self,
        function: &Arc<AggregateFunctionExpr>,
        filter: Option<&PhysicalExprRef>,
        input_schema: &Schema,
    ) -> Result<Aggregate> {
        if !function.order_bys().is_empty() && !has_set_input(function) {
            return Err(create_fallback_error("an aggregate depends on the order of its input"));
        }
        let mut arguments = function.expressions();
        arguments.extend(function.order_bys().iter().map(|key| key.expr.clone()));
        if let [argument] = &mut arguments[..]
            && function.fun().name() == "count"
            && !function.is_distinct()
            && !is_usually_coded(&argument.data_type(input_schema)?)
        {
            *argument = filter_argument(lit(true), is_not_null(argument.clone())?)?;
        }
        if let [argument] = &arguments[..]
            && let Some(native) = choose_native_function(
                function,
                &argument.data_type(input_schema)?,
                &function.state_fields()?,
            )
        {
            let is_constant =
                argument.downcast_ref::<Literal>().is_some_and(|it| !it.value().is_null());
            let argument = match filter {
                None if native == NativeFunction::Count && is_constant => {
                    return Ok(Aggregate::CountRows);
                }
                None => argument.clone(),
                Some(filter) => filter_argument(argument.clone(), filter.clone())?,
            };
            return Ok(Aggregate::Native(native, self.compile_operand(&argument)?));
        }
        // A dictionary lets `min` and `max` compare codes.
        let usage = find_string_direction(function).map_or(Usage::Value, |_| Usage::GroupKey);
        let arguments = (arguments.iter())
            .map(|argument| self.place_operand(&self.pipeline.resolve(argument)?, usage));
        Ok(Aggregate::General {
            function: function.clone(),
            arguments: arguments.try_collect()?,
            filter: filter.map(|filter| self.compile_operand(filter)).transpose()?,
        })
    }

    fn compile_operands(&mut self, expressions: &[PhysicalExprRef]) -> Result<Vec<Operand>> {
        expressions.iter().map(|expression| self.compile_operand(expression)).collect()
    }

    /// Compiles an expression over the pipeline's output.
    fn compile_operand(&mut self, expression: &PhysicalExprRef) -> Result<Operand> {
        self.place_operand(&self.pipeline.resolve(expression)?, Usage::Value)
    }

    /// Compiles an expression over the pipeline's fields.
    fn place_operand(&mut self, resolved: &PhysicalExprRef, usage: Usage) -> Result<Operand> {
        let expression = RowExpression::new(resolved, &self.pipeline.fields)?;
        let mut sources: Vec<_> = self.list_sources(&expression).collect();
        sources.dedup();
        Ok(match sources[..] {
            [] | [None] if usage == Usage::GroupKey => {
                Operand::Scan(SegmentExpression::new_group_key(resolved, &self.pipeline.spec)?)
            }
            [] | [None] => {
                Operand::Scan(SegmentExpression::new_cached(resolved, &self.pipeline.spec)?)
            }
            [Some(join_index)] => {
                let first_index = self.pipeline.joins[join_index].field_indices.start;
                let build_indices =
                    (0..self.pipeline.fields.len()).map(|it| it.saturating_sub(first_index));
                let expression = substitute_columns(resolved, &create_columns(build_indices))?;
                match &mut self.joins[join_index].build {
                    Build::Table(table) => {
                        let data_type =
                            resolved.data_type(&Schema::new(self.pipeline.fields.clone()))?;
                        if !is_fusible_attribute(&data_type) {
                            return Err(create_fallback_error("a build column may be long"));
                        }
                        let attribute_index = table.add_attribute(&expression, usage)?;
                        Operand::Attribute { join_index, attribute_index }
                    }
                    Build::Indexed(join) => join.add_operand(join_index, &expression, usage)?,
                }
            }
            _ => self.place_mixed_operand(resolved)?,
        })
    }

    /// The inputs are the columns of `resolved`, and its conditions that read one source alone.
    /// `CASE WHEN dimension.name = 'a' THEN fact.amount END` thus compares no string for each row.
    fn place_mixed_operand(&mut self, resolved: &PhysicalExprRef) -> Result<Operand> {
        let schema = Schema::new(self.pipeline.fields.clone());
        let (mut parts, mut fields) = (Vec::<PhysicalExprRef>::new(), Vec::new());
        let rewritten = resolved.clone().transform_down(|node| {
            let data_type = node.data_type(&schema)?;
            let is_input = node.is::<Column>()
                || data_type == DataType::Boolean
                    && self
                        .list_sources(&RowExpression::new(&node, schema.fields())?)
                        .dedup()
                        .count()
                        == 1;
            if !is_input {
                return Ok(Transformed::no(node));
            }
            let index =
                parts.iter().position(|part| Arc::ptr_eq(part, &node)).unwrap_or_else(|| {
                    parts.push(node);
                    fields.push(Arc::new(Field::new("", data_type, true)));
                    parts.len() - 1
                });
            Ok(Transformed::yes(Arc::new(Column::new("", index)) as _))
        })?;
        let inputs =
            parts.iter().map(|part| self.place_operand(part, Usage::Value)).try_collect()?;
        Ok(Operand::Mixed { expression: RowExpression::new(&rewritten.data, &fields)?, inputs })
    }

    /// Returns the join that provides each input of `expression`, or `None` for the scan.
    fn list_sources(&self, expression: &RowExpression) -> impl Iterator<Item = Option<usize>> {
        let joins = &self.pipeline.joins;
        let indices = expression.get_input_indices().iter();
        indices.map(|index| joins.iter().position(|join| join.field_indices.contains(index)))
    }
}

fn is_fusible_attribute(data_type: &DataType) -> bool {
    use DataType::{Boolean, Utf8, Utf8View};
    data_type.is_primitive() || matches!(data_type, Boolean | Utf8 | Utf8View)
}

/// Returns `argument`, or NULL where `condition` is not true.
fn filter_argument(
    argument: PhysicalExprRef,
    condition: PhysicalExprRef,
) -> Result<PhysicalExprRef> {
    Ok(Arc::new(CaseExpr::try_new(None, vec![(condition, argument)], None)?))
}

/// Returns whether vectors of `data_type` hold integers or floats, unless a value is huge. Mostly
/// distinct strings have no codes, and a quotient has so many decimal places that 1 exceeds 64 bits.
fn is_usually_coded(data_type: &DataType) -> bool {
    match *data_type {
        DataType::Decimal128(_, scale) => scale <= MAX_CODED_SCALE,
        _ => has_integer_form(data_type) || *data_type == DataType::Float64,
    }
}

fn choose_native_function(
    function: &AggregateFunctionExpr,
    argument_type: &DataType,
    state_fields: &[FieldRef],
) -> Option<NativeFunction> {
    use DataType::{Binary, Decimal128, Float64, Int64};
    let state_types: Vec<_> = state_fields.iter().map(|field| field.data_type()).collect();
    let is_coded = is_usually_coded(argument_type);
    Some(match (function.fun().name(), argument_type, &state_types[..]) {
        _ if function.is_distinct() => return None,
        ("count", _, [Int64]) if is_coded => NativeFunction::Count,
        ("sum", Int64, [Int64]) => NativeFunction::SumIntegers,
        ("sum", Decimal128(_, scale), [Decimal128(_, sum_scale)])
            if is_coded && scale == sum_scale =>
        {
            NativeFunction::SumIntegers
        }
        ("sum" | "avg", Float64, [Binary]) => NativeFunction::SumFloats,
        ("min" | "bool_and", _, [_]) if is_coded => NativeFunction::Min,
        ("max" | "bool_or", _, [_]) if is_coded => NativeFunction::Max,
        _ => return None,
    })
}
