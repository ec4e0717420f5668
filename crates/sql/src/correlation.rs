//! Gives the inner columns of correlated conditions unique names.
//!
//! DataFusion turns a correlated subquery into a join, and finds the condition's inner columns in
//! the join's input by their unqualified names. With `a.id` and `b.id` in one subquery, or with an
//! output that is also called `id`, it compares the wrong column or fails.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection};

/// Rewrites each correlated `WHERE` clause in `plan` to read copies of its inner columns.
pub(crate) fn rename_correlated_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut filter_count = 0;
    plan.transform_up_with_subqueries(|node| match node {
        // DataFusion evaluates `HAVING` for absent groups only directly above the aggregate.
        LogicalPlan::Filter(filter)
            if filter.predicate.contains_outer()
                && !matches!(*filter.input, LogicalPlan::Aggregate(_)) =>
        {
            filter_count += 1;
            rewrite_filter(filter, filter_count).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

fn rewrite_filter(filter: Filter, filter_number: usize) -> Result<LogicalPlan> {
    let columns: Vec<_> = filter.input.schema().columns().into_iter().map(Expr::Column).collect();
    let (correlated, local): (Vec<_>, Vec<_>) =
        split_conjunction_owned(filter.predicate).into_iter().partition(Expr::contains_outer);

    let mut with_copies = columns.clone();
    let mut copy_column = |expr| {
        let Expr::Column(column) = &expr else { return Ok(Transformed::no(expr)) };
        let index = filter.input.schema().index_of_column(column)?;
        // One name for each column lets the optimiser factor a common term out of an `OR`.
        let name = format!("correlated#{filter_number}#{index}");
        let copy = expr.alias(&name);
        if !with_copies.contains(&copy) {
            with_copies.push(copy);
        }
        Ok(Transformed::yes(Expr::Column(Column::new_unqualified(name))))
    };
    let correlated = correlated.into_iter().map(|term| term.transform_up(&mut copy_column).data());
    let correlated = correlated.collect::<Result<_>>()?;

    // The local conditions stay directly above the `FROM` list, whose joins they define.
    let input = add_filter(local, filter.input)?;
    let input = Arc::new(LogicalPlan::Projection(Projection::try_new(with_copies, input)?));
    Projection::try_new(columns, add_filter(correlated, input)?).map(LogicalPlan::Projection)
}

fn add_filter(conditions: Vec<Expr>, input: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    Ok(match conjunction(conditions) {
        Some(predicate) => Arc::new(LogicalPlan::Filter(Filter::try_new(predicate, input)?)),
        None => input,
    })
}
