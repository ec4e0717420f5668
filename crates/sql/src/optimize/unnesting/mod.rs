//! Turns every subquery expression and lateral join into ordinary joins.
//!
//! The method is that of Neumann and Kemper, "Unnesting Arbitrary Queries" (2015). It is applied
//! from the outermost subquery inwards, as in Neumann, "Improving Unnesting of Complex Queries"
//! (2025), so a subquery's outer rows never depend on another query's.
//!
//! | Module | Job |
//! |---|---|
//! | [`references`] | Finds the outer columns that a subquery reads: its *parameters* |
//! | [`ctes`] | Moves the uncorrelated materialised `WITH` queries out of the subqueries |
//! | [`decorrelation`] | Rewrites a subquery to one plan for all values of its parameters |
//! | [`domain`] | Computes the distinct values of the parameters, where that plan needs them |
//! | [`outer_rows`] | Joins such plans to the outer rows |
//! | [`expressions`], [`lateral`] | Choose the joins for each kind of subquery |
//! | [`first_rows`] | Tries a lateral subquery below a `LIMIT` on a few outer rows first |
//! | [`case_guards`] | Restricts a subquery in `CASE` to the rows that reach it |
//! | [`candidates`] | Removes the rows that cannot change the result of `EXISTS`, `IN`, `ANY` or `ALL` |
//!
//! This runs before DataFusion's analyser, which therefore coerces the expressions created here.

mod candidates;
mod case_guards;
mod ctes;
mod decorrelation;
mod domain;
mod expressions;
mod first_rows;
mod lateral;
mod outer_rows;
mod references;

use std::cell::Cell;
use std::mem;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DataFusionError, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Distinct, Expr, Filter, Join, JoinType, LogicalPlan, Projection};
use shoal_core::ErrorKind;

pub(crate) use self::lateral::convert_values;
use self::lateral::{filter_before_lateral_join, is_lateral};
use self::outer_rows::OuterRows;
use self::references::check_resolved;
pub(crate) use self::references::is_correlated;
use self::references::reads_schema;
use super::plans::{
    add_filter, any_expression, any_operator, contains_subquery, create_projection, get_subquery,
    grow_stack, has_subquery, list_columns, may_restrict_join_key, name_expression,
    rebuild_aggregate, rename_columns, restore_columns,
};
use shoal_functions::deadline::check_deadline;
use shoal_functions::error::wrap_error;

/// Starts the name of every column that unnesting adds.
const NAME_PREFIX: &str = "subquery#";

/// Returns a plan with the rows of `plan` that has no subquery and no outer reference.
pub(crate) fn unnest_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_nested = |expr: &Expr| contains_subquery(expr) || expr.contains_outer();
    if !any_operator(&plan, |operator| any_expression(operator, is_nested)) {
        return Ok(plan);
    }
    let unnester = Unnester::default();
    let plan = unnester.unnest_plan(ctes::hoist_ctes(plan)?)?;
    check_resolved(&plan)?;
    Ok(plan)
}

#[derive(Default)]
struct Unnester {
    name_count: Cell<usize>,
}

impl Unnester {
    /// Returns a column name that is unique in the query.
    fn create_column(&self) -> Column {
        self.name_count.update(|count| count + 1);
        Column::new_unqualified(format!("{NAME_PREFIX}{}", self.name_count.get()))
    }

    /// Appends a new column to `plan` for each of `exprs`, and returns those columns.
    fn append_columns(
        &self,
        plan: &mut LogicalPlan,
        exprs: impl IntoIterator<Item = Expr>,
    ) -> Result<Vec<Expr>> {
        let (mut outputs, mut columns) = (list_columns(plan.schema()), Vec::new());
        for expr in exprs {
            let column = self.create_column();
            outputs.push(name_expression(expr, column.clone()));
            columns.push(Expr::Column(column));
        }
        if !columns.is_empty() {
            *plan = create_projection(mem::take(plan), outputs)?;
        }
        Ok(columns)
    }

    fn append_column(&self, plan: &mut LogicalPlan, expr: Expr) -> Result<Expr> {
        Ok(self.append_columns(plan, [expr])?.remove(0))
    }

    /// Unnests all subqueries of `plan`, which itself is not correlated.
    fn unnest_plan(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        check_deadline()?;
        grow_stack(|| match filter_before_lateral_join(self.limit_before_lateral_join(plan)?)? {
            LogicalPlan::Subquery(it) => self.unnest_plan(Arc::unwrap_or_clone(it.subquery)),
            LogicalPlan::Join(mut join) if is_lateral(&join)? => {
                join.left = Arc::new(self.unnest_plan(Arc::unwrap_or_clone(join.left))?);
                self.unnest_lateral_join(join)
            }
            LogicalPlan::Values(it) if it.values.iter().flatten().any(contains_subquery) => {
                self.unnest_plan(convert_values(&it)?)
            }
            plan => {
                let plan = plan.map_children(|it| self.unnest_plan(it).map(Transformed::yes))?.data;
                match plan {
                    _ if has_subquery(&plan) => self.unnest_operator(plan),
                    // The projections that unnesting adds above must not read the grouping ID.
                    LogicalPlan::Aggregate(it)
                        if matches!(it.group_expr[..], [Expr::GroupingSet(_)]) =>
                    {
                        let input = it.input.as_ref().clone();
                        rebuild_aggregate(it, input, &[])
                    }
                    _ => Ok(plan),
                }
            }
        })
    }

    /// Unnests the subqueries in the expressions of `operator`, whose inputs have none.
    fn unnest_operator(&self, operator: LogicalPlan) -> Result<LogicalPlan> {
        let schema = Arc::clone(operator.schema());
        let input = match operator {
            LogicalPlan::Filter(filter) => return self.unnest_filter(filter),
            LogicalPlan::Join(join) => return self.unnest_join_condition(join),
            LogicalPlan::Projection(projection) => return self.unnest_projection(projection),
            LogicalPlan::Aggregate(_)
            | LogicalPlan::Window(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Distinct(Distinct::On(_)) => operator.inputs()[0].clone(),
            LogicalPlan::Limit(limit) => return self.unnest_limit(&limit),
            _ => return Err(create_unsupported_error("a subquery in this clause")),
        };
        let mut columns = list_columns(input.schema());
        let mut rows = OuterRows::with_order(self, input)?;
        let operator = operator.map_expressions(|it| rows.replace_subqueries(it))?.data;
        let input = rows.into_plan()?;
        let input_width = input.schema().fields().len();
        match operator {
            LogicalPlan::Aggregate(aggregate) => rebuild_aggregate(aggregate, input, &[]),
            operator => {
                let operator = operator.map_children(|_| Ok(Transformed::yes(input.clone())))?;
                let operator = operator.data.recompute_schema()?;
                let outputs = list_columns(operator.schema());
                match operator {
                    LogicalPlan::Distinct(_) => columns = outputs,
                    _ => columns.extend_from_slice(&outputs[input_width..]),
                }
                rename_columns(operator, columns, &schema, &[])
            }
        }
    }

    fn unnest_projection(&self, projection: Projection) -> Result<LogicalPlan> {
        let mut rows = OuterRows::with_order(self, Arc::unwrap_or_clone(projection.input))?;
        let exprs = projection.expr.into_iter().map(|expr| rows.replace_subqueries(expr).data());
        let exprs = exprs.collect::<Result<_>>()?;
        rename_columns(rows.into_plan()?, exprs, &projection.schema, &[])
    }

    fn unnest_filter(&self, filter: Filter) -> Result<LogicalPlan> {
        let schema = Arc::clone(filter.input.schema());
        let (nested, plain): (Vec<_>, Vec<_>) =
            split_conjunction_owned(filter.predicate).into_iter().partition(contains_subquery);
        let repeated = conjunction(plain.iter().filter(|it| may_restrict_join_key(it)).cloned());
        // The plain conditions come first: they define the joins of `FROM`, and shrink any domain.
        let mut rows =
            OuterRows::with_order(self, add_filter(Arc::unwrap_or_clone(filter.input), plain)?)?;
        nested
            .into_iter()
            .chain(repeated)
            .try_for_each(|condition| rows.apply_condition(condition))?;
        restore_columns(rows.into_plan()?, &schema)
    }

    fn unnest_join_condition(&self, mut join: Join) -> Result<LogicalPlan> {
        let Some(mut condition) = join.filter.take() else { return Ok(LogicalPlan::Join(join)) };
        if join.join_type == JoinType::Inner {
            return self.unnest_filter(Filter::try_new(condition, LogicalPlan::Join(join).into())?);
        }
        // A subquery that reads one input only becomes a column of that input.
        let other_schemas = [&join.right, &join.left].map(|input| Arc::clone(input.schema()));
        for (input, other) in [&mut join.left, &mut join.right].into_iter().zip(other_schemas) {
            let mut rows = OuterRows::new(self, input.as_ref().clone());
            let replace = |expr: Expr| match get_subquery(&expr) {
                Some(_) if !reads_schema(&expr, &other)? => rows.replace_subqueries(expr),
                _ => Ok(Transformed::no(expr)),
            };
            condition = condition.transform_down(replace)?.data;
            *input = Arc::new(rows.into_plan()?);
        }
        let (schema, reads_both_inputs) = (Arc::clone(&join.schema), contains_subquery(&condition));
        join.filter = Some(condition);
        if reads_both_inputs {
            return self.unnest_lateral_join(join);
        }
        restore_columns(LogicalPlan::Join(join).recompute_schema()?, &schema)
    }
}

fn create_unsupported_error(construct: &str) -> DataFusionError {
    wrap_error(ErrorKind::Unsupported, format!("{construct} is not supported"))
}
