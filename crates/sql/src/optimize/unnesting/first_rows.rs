//! Lets a `LIMIT` above a filter or an inner join stop a lateral subquery that tests each pair of rows.
//!
//! The query first runs on a few outer rows. Only if that gives too few results does it run on all.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Expr, Join, JoinType, Limit, LogicalPlan, LogicalPlanBuilder, MaterializedCte,
    MaterializedCteId, MaterializedCtePlan, MaterializedCteScan, Operator, Union, lit,
    scalar_subquery,
};

use super::Unnester;
use super::domain::is_work_table;
use super::lateral::{filter_before_lateral_join, is_lateral};
use super::outer_rows::can_copy;
use crate::optimize::plans::{
    add_filter, any_operator, create_projection, find_order_source, grow_stack, is_volatile,
    list_columns, name_expression, rename_columns,
};

/// A greater limit would make the first run take long.
const MAX_ROW_COUNT: usize = 1000;
/// The first run has this many outer rows, and some more for each row of the limit.
const MIN_OUTER_ROW_COUNT: usize = 64;
const OUTER_ROWS_PER_ROW: usize = 4;

impl Unnester {
    /// Returns an equivalent of `limit`, which reads `row_count` rows, if it can be tried on a few outer rows.
    pub(super) fn try_first_rows(
        &self,
        limit: &Limit,
        row_count: usize,
    ) -> Result<Option<LogicalPlan>> {
        let take_first =
            |plan, count| LogicalPlanBuilder::from(plan).limit(0, Some(count))?.build();
        let outer_count = MIN_OUTER_ROW_COUNT + OUTER_ROWS_PER_ROW * row_count;
        let Some(first_run) = replace_outer_rows(&limit.input, &|it| take_first(it, outer_count))?
        else {
            return Ok(None);
        };
        if row_count > MAX_ROW_COUNT
            || is_volatile(&first_run)
            || any_operator(&first_run, is_work_table)
        {
            return Ok(None);
        }
        let (id, schema) = (MaterializedCteId::next(), limit.input.schema());
        let first_run = self.rename_all(take_first(first_run, row_count)?)?;
        let scan = MaterializedCteScan::new(id, "first rows", Arc::clone(first_run.schema()));
        let scan = LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan));
        let filter_by_count = |plan, compare: fn(Expr, Expr) -> Expr| {
            let total = name_expression(count(lit(1)), self.create_column());
            let total = LogicalPlanBuilder::from(scan.clone()).aggregate([] as [Expr; 0], [total]);
            let total = scalar_subquery(Arc::new(total?.build()?));
            add_filter(plan, [compare(total, lit(row_count as i64))])
        };
        let Some(full_run) = replace_outer_rows(&limit.input, &|it| filter_by_count(it, Expr::lt))?
        else {
            return Ok(None);
        };
        let runs = [filter_by_count(scan.clone(), Expr::gt_eq)?, self.rename_all(full_run)?];
        let rows = LogicalPlan::Union(Union::try_new_with_loose_types(runs.map(Arc::new).into())?);
        let columns = list_columns(rows.schema());
        let input = Arc::new(rename_columns(rows, columns, schema, &[])?);
        let rows = LogicalPlan::Limit(Limit { input, ..limit.clone() });
        let cte = MaterializedCte::try_new(id, "first rows", first_run.into(), rows.into())?;
        Ok(Some(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte))))
    }

    fn rename_all(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let columns = list_columns(plan.schema()).into_iter();
        create_projection(
            plan,
            columns.map(|it| name_expression(it, self.create_column())).collect(),
        )
    }
}

/// Applies `replace` to the left input of a lateral join that tests each pair, if `plan` only filters and
/// projects that join.
fn replace_outer_rows(
    plan: &LogicalPlan,
    replace: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<Option<LogicalPlan>> {
    match filter_before_lateral_join(plan.clone())? {
        plan @ (LogicalPlan::Filter(_) | LogicalPlan::Projection(_)) => {
            let input = grow_stack(|| replace_outer_rows(plan.inputs()[0], replace))?;
            let rebuild = |input: LogicalPlan| {
                plan.map_children(|_| Ok(Transformed::yes(input.clone()))).data()
            };
            input.map(rebuild).transpose()
        }
        LogicalPlan::Join(join)
            if matches!(join.join_type, JoinType::Inner | JoinType::Left)
                && any_operator(&join.right, tests_each_pair)
                && is_lateral(&join)?
                && can_copy(&join.left)
                && !matches!(find_order_source(&join.left), LogicalPlan::Sort(_)) =>
        {
            let left = Arc::new(replace(Arc::unwrap_or_clone(join.left))?);
            Ok(Some(LogicalPlan::Join(Join { left, ..join })))
        }
        _ => Ok(None),
    }
}

/// Returns whether `operator` filters a table by outer columns, and by no equality with those.
fn tests_each_pair(operator: &LogicalPlan) -> bool {
    let LogicalPlan::Filter(filter) = operator else { return false };
    let is_key = |condition: &Expr| {
        matches!(condition, Expr::BinaryExpr(it) if it.op == Operator::Eq)
            && condition.contains_outer()
    };
    filter.predicate.contains_outer()
        && !split_conjunction(&filter.predicate).into_iter().any(is_key)
        && any_operator(&filter.input, |it| matches!(it, LogicalPlan::TableScan(_)))
}
