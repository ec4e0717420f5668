//! Lateral joins. A scalar subquery is a left lateral join with at most one row.
//!
//! The operators at the root of the subquery that work row by row are *inlined*: they run above the
//! join, where they read the outer columns directly. So `unnest(o.items)` needs no join at all, and
//! `(SELECT sum(x) / o.total …)` no domain.

use std::mem;
use std::sync::Arc;

use datafusion::common::{NullHandling, Result, UnnestOptions};
use datafusion::functions_nested::expr_fn::{array_length, make_array};
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::utils::{disjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Expr, Join, JoinType, Limit, LogicalPlan, LogicalPlanBuilder, Projection, Unnest, Values, lit,
    when,
};
use itertools::Itertools;

use super::decorrelation::Decorrelator;
use super::outer_rows::OuterRows;
use super::references::{Parameters, convert_to_references, refers_to_schema};
use super::{Unnester, create_unsupported_error};
use crate::optimize::plans::{
    add_filter, contains_subquery, evaluate_integer, fill_default_row, grow_stack,
    has_at_most_one_row, has_subquery, list_columns, may_restrict_join_key, rename_columns,
    replace_columns, restore_columns,
};

pub(super) fn is_lateral(join: &Join) -> Result<bool> {
    refers_to_schema(&join.right, join.left.schema())
}

/// Moves the conditions of `WHERE` on the left input of a lateral join below it. The optimiser would
/// do so only after that input has been copied for a domain.
pub(super) fn filter_before_lateral_join(plan: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(filter) = &plan else { return Ok(plan) };
    let LogicalPlan::Join(join) = &*filter.input else { return Ok(plan) };
    if !ends_lateral_chain(join)? {
        return Ok(plan);
    }
    let can_move = |condition: &Expr| {
        condition.column_refs().iter().all(|column| join.left.schema().has_column(column))
            && !contains_subquery(condition)
            && !condition.is_volatile()
    };
    let (below, mut above): (Vec<_>, Vec<_>) =
        split_conjunction_owned(filter.predicate.clone()).into_iter().partition(can_move);
    above.extend(below.iter().filter(|it| may_restrict_join_key(it)).cloned());
    let left = Arc::new(add_filter(join.left.as_ref().clone(), below)?);
    add_filter(LogicalPlan::Join(Join { left, ..join.clone() }), above)
}

impl Unnester {
    /// Repeats a `LIMIT` on the left input of a lateral left join, each row of which is in the result. The
    /// optimiser could not do so for the domain. For other joins, see [`Self::try_first_rows`].
    pub(super) fn limit_before_lateral_join(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if let LogicalPlan::Limit(limit) = &plan
            && let Some(fetch) = limit.fetch.as_deref().and_then(evaluate_integer)
            && let Some(skip) = limit.skip.as_deref().map_or(Some(0), evaluate_integer)
            && let Some((fetch, skip)) = u16::try_from(fetch).ok().zip(u16::try_from(skip).ok())
        {
            let row_count = usize::from(fetch) + usize::from(skip);
            if let Some(input) = limit_left_input(&limit.input, row_count)? {
                return Ok(LogicalPlan::Limit(Limit { input: Arc::new(input), ..limit.clone() }));
            } else if let Some(rewritten) = self.try_first_rows(limit, row_count)? {
                return Ok(rewritten);
            }
        }
        Ok(plan)
    }
}

fn limit_left_input(plan: &LogicalPlan, row_count: usize) -> Result<Option<LogicalPlan>> {
    match plan {
        LogicalPlan::Projection(projection) => {
            let input = limit_left_input(&projection.input, row_count)?;
            let (expr, schema) = (&projection.expr, &projection.schema);
            let rebuild = |input| {
                Projection::try_new_with_schema(expr.clone(), Arc::new(input), Arc::clone(schema))
            };
            Ok(input.map(rebuild).transpose()?.map(LogicalPlan::Projection))
        }
        LogicalPlan::Join(join) if join.join_type == JoinType::Left && is_lateral(join)? => {
            let left =
                LogicalPlanBuilder::from(Arc::clone(&join.left)).limit(0, Some(row_count))?;
            Ok(Some(LogicalPlan::Join(Join { left: Arc::new(left.build()?), ..join.clone() })))
        }
        _ => Ok(None),
    }
}

/// Returns whether `join` is the last of a chain of inner and left joins, one of which is lateral.
fn ends_lateral_chain(join: &Join) -> Result<bool> {
    Ok(matches!(join.join_type, JoinType::Inner | JoinType::Left)
        && (is_lateral(join)?
            || matches!(&*join.left, LogicalPlan::Join(previous) if ends_lateral_chain(previous)?)))
}

/// Rewrites `VALUES`, which DataFusion evaluates while it plans, to `unnest` of one array per column.
pub(crate) fn convert_values(Values { schema, values }: &Values) -> Result<LogicalPlan> {
    let one_row = LogicalPlanBuilder::empty(true).build()?;
    if let [row] = &values[..] {
        return rename_columns(one_row, row.clone(), schema, &[]);
    }
    let arrays = (0..schema.fields().len())
        .map(|index| make_array(values.iter().map(|row| row[index].clone()).collect()));
    let arrays = rename_columns(one_row, arrays.collect(), schema, &[])?;
    unnest_with_options(arrays, schema.columns(), UnnestOptions::default())
}

impl Unnester {
    /// Unnests a join whose right input, or a subquery of whose condition, reads the left input.
    pub(super) fn unnest_lateral_join(&self, join: Join) -> Result<LogicalPlan> {
        let (left, right, join_type) = match join.join_type {
            JoinType::Inner | JoinType::Left => (join.left, join.right, join.join_type),
            JoinType::Right if !is_lateral(&join)? => (join.right, join.left, JoinType::Left),
            other => {
                let construct = format!("a subquery that reads both sides of a {other} join");
                return Err(create_unsupported_error(&construct));
            }
        };
        let (left_schema, right_schema) = (Arc::clone(left.schema()), Arc::clone(right.schema()));
        let conditions = join.on.into_iter().map(|(left, right)| left.eq(right)).chain(join.filter);
        let conditions = conditions.filter(|condition| *condition != lit(true));
        let conditions: Vec<_> =
            conditions.map(|it| convert_to_references(it, &left_schema)).try_collect()?;
        let right = add_filter(Arc::unwrap_or_clone(right), conditions)?;

        let mut rows = OuterRows::new(self, Arc::unwrap_or_clone(left));
        let (right, decorrelator) = rows.capture(right)?;
        let columns = rows.join_lateral(&right, &decorrelator, join_type)?;
        let plan =
            rename_columns(rows.into_plan()?, columns, &right_schema, &left_schema.columns());
        restore_columns(plan?, &join.schema)
    }
}

/// The part of a joined row that comes from the subquery.
struct SubqueryRow {
    /// All NULL in a row that only pads a left join.
    columns: Vec<Expr>,
    /// True unless the row only pads a left join. `None` if no row does.
    is_present: Option<Expr>,
}

impl SubqueryRow {
    /// Returns an expression that is NULL in a padding row, without evaluating `expr` there.
    fn guard_expression(&self, expr: Expr) -> Result<Expr> {
        match &self.is_present {
            Some(is_present) if !self.columns.contains(&expr) => {
                when(is_present.clone(), expr).end()
            }
            _ => Ok(expr),
        }
    }
}

impl OuterRows<'_> {
    /// Joins the rows of `subquery` by an inner or a left join, and returns its columns.
    pub(super) fn join_lateral(
        &mut self,
        subquery: &LogicalPlan,
        decorrelator: &Decorrelator,
        join_type: JoinType,
    ) -> Result<Vec<Expr>> {
        let row = self.join_operator(subquery, decorrelator, join_type == JoinType::Left)?;
        // The caller may copy what this returns.
        if row.columns.iter().any(Expr::is_volatile) {
            return self.unnester.append_columns(&mut self.plan, row.columns);
        }
        Ok(row.columns)
    }

    fn join_operator(
        &mut self,
        plan: &LogicalPlan,
        decorrelator: &Decorrelator,
        is_outer: bool,
    ) -> Result<SubqueryRow> {
        let parameters = &decorrelator.parameters;
        let input = match plan {
            LogicalPlan::EmptyRelation(empty) if empty.produce_one_row => {
                return Ok(SubqueryRow { columns: Vec::new(), is_present: None });
            }
            _ if !should_inline(plan, parameters, is_outer) => {
                return self.join_decorrelated(plan, decorrelator, is_outer);
            }
            LogicalPlan::Values(values) => &convert_values(values)?,
            _ => plan.inputs()[0],
        };
        let mut row = grow_stack(|| self.join_operator(input, decorrelator, is_outer))?;
        if let LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Unnest(_) = plan {
            row.columns = self.unnester.append_columns(&mut self.plan, row.columns)?;
        }
        let inline = |expr: &Expr| {
            let expr = replace_columns(expr.clone(), input.schema(), &row.columns)?;
            row.guard_expression(parameters.substitute(expr, &parameters.columns)?)
        };
        match plan {
            LogicalPlan::Projection(it) => {
                row.columns = it.expr.iter().map(inline).try_collect()?
            }
            LogicalPlan::Filter(filter) if is_outer => {
                let condition = inline(&filter.predicate)?;
                self.pad_unless(&mut row, condition)?;
            }
            LogicalPlan::Filter(filter) => self.filter(inline(&filter.predicate)?)?,
            LogicalPlan::Unnest(unnest) => self.inline_unnest(&mut row, unnest, is_outer)?,
            _ => {}
        }
        Ok(row)
    }

    fn join_decorrelated(
        &mut self,
        plan: &LogicalPlan,
        decorrelator: &Decorrelator,
        is_outer: bool,
    ) -> Result<SubqueryRow> {
        let mut relation = decorrelator.decorrelate(plan)?;
        let default_row = relation.default_row.take();
        let input = self.create_join_input(
            relation,
            list_columns(plan.schema()),
            &decorrelator.parameters,
        )?;
        let (columns, marker) = (input.columns.clone(), input.marker.clone());
        let keeps_all_rows = is_outer || default_row.is_some();
        self.join(input, if keeps_all_rows { JoinType::Left } else { JoinType::Inner })?;
        Ok(match default_row {
            Some(default_row) => SubqueryRow {
                columns: fill_default_row(columns, &marker, default_row)?,
                is_present: None,
            },
            None => SubqueryRow { columns, is_present: is_outer.then_some(marker) },
        })
    }

    /// Turns `row`, the only one of its outer row, into padding unless `condition` is true.
    fn pad_unless(&mut self, row: &mut SubqueryRow, condition: Expr) -> Result<()> {
        let is_present = self.unnester.append_column(&mut self.plan, condition)?;
        for column in &mut row.columns {
            *column = when(is_present.clone(), mem::take(column)).end()?;
        }
        row.is_present = Some(is_present);
        Ok(())
    }

    fn inline_unnest(
        &mut self,
        row: &mut SubqueryRow,
        unnest: &Unnest,
        is_outer: bool,
    ) -> Result<()> {
        let arrays = unnest.list_type_columns.iter().map(|(index, _)| row.columns[*index].clone());
        let arrays = arrays.collect_vec();
        let mut options = UnnestOptions { recursions: Vec::new(), ..unnest.options.clone() };
        if is_outer {
            options.null_handling = NullHandling::PreserveAndExpandEmpty;
            let has_elements =
                arrays.iter().map(|array| array_length(array.clone()).gt(lit(0_u64)));
            self.pad_unless(row, disjunction(has_elements).unwrap_or(lit(false)))?;
        }
        let arrays = arrays.iter().filter_map(Expr::try_as_col).cloned().collect();
        self.plan = unnest_with_options(mem::take(&mut self.plan), arrays, options)?;
        Ok(())
    }
}

/// Returns whether the root of `plan` can be inlined, and that may save a domain.
fn should_inline(plan: &LogicalPlan, parameters: &Parameters, is_outer: bool) -> bool {
    // A left join could not tell whether it has removed the last of several rows.
    let can_remove_rows = |input| !is_outer || has_at_most_one_row(input);
    let input = match plan {
        _ if has_subquery(plan) => return false,
        LogicalPlan::Projection(_) | LogicalPlan::Values(_)
            if parameters.occur_in_operator(plan) =>
        {
            return true;
        }
        LogicalPlan::Filter(_) if has_at_most_one_row(plan) => {
            return parameters.occur_in_plan(plan);
        }
        LogicalPlan::Filter(filter) if can_remove_rows(&filter.input) => &filter.input,
        LogicalPlan::Unnest(it) if unnests_in_place(it) && can_remove_rows(&it.input) => &it.input,
        LogicalPlan::Projection(projection) => &projection.input,
        LogicalPlan::SubqueryAlias(alias) => &alias.input,
        LogicalPlan::Subquery(subquery) => &subquery.subquery,
        _ => return false,
    };
    should_inline(input, parameters, is_outer)
}

/// Returns whether `unnest` only replaces arrays with their elements.
fn unnests_in_place(unnest: &Unnest) -> bool {
    unnest.struct_type_columns.is_empty()
        && unnest.list_type_columns.iter().all(|(_, list)| list.depth == 1)
        && unnest.schema.fields().len() == unnest.input.schema().fields().len()
}
