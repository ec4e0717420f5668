//! Lets sums and sort keys use the fixed form of a `NUMERIC` column that a lower projection computes.
//!
//! The projection also returns the value as a `Decimal128`, and its scale. If nothing else reads the
//! original column, the optimiser removes it.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, Expr, LogicalPlan, Sort, SubqueryAlias, Window, WindowFrameBound,
    WindowFunctionDefinition, cast,
};
use shoal_functions::decimals::{AGGREGATE_PREFIX, ROUND, TRIM_SCALE};

use super::NUMERIC;
use super::aggregates::MAX_PRECISION_FOR_128_BITS;
use crate::context::get_shared_state;
use crate::optimize::plans::{
    contains_subquery, create_projection, grow_stack, list_columns, name_expression,
};
use crate::types::Typer;

impl Typer {
    /// Returns a plan with the rows and the columns of `plan`.
    pub(crate) fn use_fixed_columns(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut rewriter = Rewriter { typer: self, column_count: 0 };
        plan.transform_up(|operator| {
            let rewritten = rewriter.rewrite_operator(&operator)?;
            Ok(rewritten.map_or(Transformed::no(operator), Transformed::yes))
        })
        .data()
    }
}

struct Rewriter<'a> {
    typer: &'a Typer,
    column_count: usize,
}

/// The columns that hold a [`super::fixed_form::FixedForm`].
struct FixedColumns {
    value: Expr,
    scale: Expr,
    precision: u8,
}

impl Rewriter<'_> {
    fn rewrite_operator(&mut self, operator: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        let (original, mut exprs) = match operator {
            LogicalPlan::Sort(sort) => (&sort.input, Vec::new()),
            LogicalPlan::Window(window) => (&window.input, window.window_expr.clone()),
            LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
                (&it.input, it.aggr_expr.clone())
            }
            _ => return Ok(None),
        };
        if !original.schema().fields().iter().any(|field| *field.data_type() == NUMERIC) {
            return Ok(None);
        }
        let (mut input, mut outputs) = (Arc::clone(original), list_columns(operator.schema()));
        let first_result_index = outputs.len() - exprs.len();
        for index in 0..exprs.len() {
            let output = &mut outputs[first_result_index + index];
            let Expr::Alias(alias) = &mut exprs[index] else { continue };
            self.rewrite_keys(&mut alias.expr, &mut input);
            let Some([sum, scale]) = self.divide_sum(&alias.expr, &mut input) else { continue };
            let [sum_column, scale_column] = ["sum", "scale"].map(|it| self.create_column(it));
            let operands = [
                Expr::Column(sum_column.clone()),
                cast(Expr::Column(scale_column.clone()), DataType::Decimal128(10, 0)),
            ];
            let column = Column::new(alias.relation.clone(), &alias.name);
            *output = name_expression(ROUND.call(operands, &NUMERIC)?, column);
            exprs[index] = name_expression(sum, sum_column);
            exprs.push(name_expression(scale, scale_column));
        }
        let rewritten = match operator {
            LogicalPlan::Sort(sort) => {
                let mut expr = sort.expr.clone();
                expr.iter_mut().for_each(|key| self.rewrite_key(&mut key.expr, &mut input));
                LogicalPlan::Sort(Sort { expr, input: Arc::clone(&input), fetch: sort.fetch })
            }
            _ if Arc::ptr_eq(&input, original) => return Ok(None),
            LogicalPlan::Aggregate(aggregate) => {
                let keys = aggregate.group_expr.clone();
                LogicalPlan::Aggregate(Aggregate::try_new(Arc::clone(&input), keys, exprs)?)
            }
            _ => LogicalPlan::Window(Window::try_new(exprs, Arc::clone(&input))?),
        };
        let rewritten = Some(rewritten).filter(|_| !Arc::ptr_eq(&input, original));
        rewritten.map(|it| create_projection(it, outputs)).transpose()
    }

    /// Rewrites the operands of `call` whose scales do not matter.
    fn rewrite_keys(&mut self, call: &mut Expr, input: &mut Arc<LogicalPlan>) {
        match call {
            Expr::WindowFunction(call) => {
                let (params, frame) = (&mut call.params, |it: &WindowFrameBound| {
                    it.is_unbounded() || *it == WindowFrameBound::CurrentRow
                });
                if frame(&params.window_frame.start_bound) && frame(&params.window_frame.end_bound)
                {
                    let order = params.order_by.iter_mut().map(|key| &mut key.expr);
                    order
                        .chain(&mut params.partition_by)
                        .for_each(|it| self.rewrite_key(it, input));
                }
            }
            Expr::AggregateFunction(call) if call.func.name() == "count" => {
                if let [argument] = &mut call.params.args[..]
                    && !call.params.distinct
                    && let Some(columns) = self.add_fixed_columns(argument, input)
                {
                    *argument = columns.value;
                }
            }
            _ => {}
        }
    }

    fn rewrite_key(&mut self, key: &mut Expr, input: &mut Arc<LogicalPlan>) {
        if let Expr::ScalarFunction(call) = &*key
            && TRIM_SCALE.is_called_by(key)
            && let Some(columns) = self.add_fixed_columns(&call.args[0], input)
        {
            *key = columns.value;
        }
    }

    /// If `call` sums a column, returns calls for the sum of its values and for its greatest scale.
    fn divide_sum(&mut self, call: &Expr, input: &mut Arc<LogicalPlan>) -> Option<[Expr; 2]> {
        let (name, arguments) = match call {
            Expr::AggregateFunction(it) if !it.params.distinct => (it.func.name(), &it.params.args),
            Expr::WindowFunction(it)
                if !it.params.distinct && it.params.window_frame.is_ever_expanding() =>
            {
                (it.fun.name(), &it.params.args)
            }
            _ => return None,
        };
        let ([argument], Some("sum")) = (&arguments[..], name.strip_prefix(AGGREGATE_PREFIX))
        else {
            return None;
        };
        let columns = self.add_fixed_columns(argument, input)?;
        let replace_call = |name: &str, argument: Expr| {
            let function: Arc<AggregateUDF> =
                get_shared_state().aggregate_functions()[name].clone();
            let mut call = call.clone();
            match &mut call {
                Expr::AggregateFunction(it) => {
                    (it.func, it.params.args) = (function, vec![argument])
                }
                Expr::WindowFunction(it) => {
                    it.fun = WindowFunctionDefinition::AggregateUDF(function);
                    it.params.args = vec![argument];
                }
                _ => {}
            }
            call
        };
        (columns.precision <= MAX_PRECISION_FOR_128_BITS)
            .then(|| [replace_call("sum", columns.value), replace_call("max", columns.scale)])
    }

    /// If `value` is a `NUMERIC` column of `input` with a fixed form, adds that form to `input`.
    fn add_fixed_columns(
        &mut self,
        value: &Expr,
        input: &mut Arc<LogicalPlan>,
    ) -> Option<FixedColumns> {
        let column = value.try_as_col()?;
        input
            .schema()
            .qualified_field_from_column(column)
            .ok()
            .filter(|it| *it.1.data_type() == NUMERIC)?;
        let names = ["fixed", "scale"].map(|prefix| self.create_column(prefix).name);
        let extended = self.extend_plan(input, column, &names)?;
        let [value, scale] = find_columns(&extended, &names)?;
        let field = extended.schema().field_with_unqualified_name(&names[0]).ok()?;
        let &DataType::Decimal128(precision, _) = field.data_type() else { return None };
        *input = Arc::new(extended);
        Some(FixedColumns { value, scale, precision })
    }

    /// Returns `plan` with the value and the scale of `column` as two more columns, called `names`.
    fn extend_plan(
        &self,
        plan: &LogicalPlan,
        column: &Column,
        names: &[String; 2],
    ) -> Option<LogicalPlan> {
        let index = plan.schema().maybe_index_of_column(column)?;
        let extend_input = |input, column| grow_stack(|| self.extend_plan(input, column, names));
        match plan {
            LogicalPlan::Projection(projection) => {
                let (input, added) = match &projection.expr[index].clone().unalias() {
                    Expr::Column(column) => {
                        let input =
                            grow_stack(|| self.extend_plan(&projection.input, column, names))?;
                        let columns = find_columns(&input, names)?;
                        (input, columns)
                    }
                    expr if expr.is_volatile() || contains_subquery(expr) => return None,
                    expr => {
                        let form = self.typer.find_fixed_form(expr)?;
                        let added = [form.value.expr.alias(&names[0]), form.scale.alias(&names[1])];
                        (LogicalPlan::clone(&projection.input), added)
                    }
                };
                create_projection(input, [&projection.expr[..], &added].concat()).ok()
            }
            LogicalPlan::SubqueryAlias(relation) => {
                let column = Column::from(relation.input.schema().qualified_field(index));
                let input = grow_stack(|| self.extend_plan(&relation.input, &column, names))?;
                let relation = SubqueryAlias::try_new(Arc::new(input), relation.alias.clone());
                relation.ok().map(LogicalPlan::SubqueryAlias)
            }
            LogicalPlan::Filter(_)
            | LogicalPlan::Join(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Window(_) => {
                let inputs = plan.inputs();
                let position = inputs.iter().position(|it| it.schema().has_column(column))?;
                let mut extended = Some(extend_input(inputs[position], column)?);
                let mut positions = 0..;
                let replace_input = |input| {
                    let replacement = extended.take_if(|_| positions.next() == Some(position));
                    Ok(replacement.map_or(Transformed::no(input), Transformed::yes))
                };
                plan.clone().map_children(replace_input).ok()?.data.recompute_schema().ok()
            }
            _ => None,
        }
    }

    /// No name of the binder has two consecutive number signs.
    fn create_column(&mut self, prefix: &str) -> Column {
        self.column_count += 1;
        Column::new_unqualified(format!("{prefix}##{}", self.column_count))
    }
}

fn find_columns(plan: &LogicalPlan, names: &[String; 2]) -> Option<[Expr; 2]> {
    let find_column = |name| {
        let field = plan.schema().qualified_field_with_unqualified_name(name).ok()?;
        Some(Expr::Column(field.into()))
    };
    Some([find_column(&names[0])?, find_column(&names[1])?])
}
