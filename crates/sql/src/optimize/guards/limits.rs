//! The counts of `LIMIT` and `OFFSET` that DataFusion cannot serialise, `OFFSET 0`, and a top-n over
//! a chain of select lists.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, FetchType, Limit, LogicalPlan, Projection, SkipType, lit};

use crate::optimize::function_rule::ApplyRule;
use crate::optimize::plans::{
    add_filter, any_node, convert_to_subquery, evaluate_integer, grow_stack,
};

pub(super) const MAX_INLINED_NODE_COUNT: usize = 4096;
/// No query can produce this many rows.
const UNREACHABLE_ROW_COUNT: i64 = 1 << 60;

/// A serialised limit has 32 bits. A greater count becomes a subquery, which filters on row numbers.
pub(crate) fn rewrite_large_counts(limit: &mut Limit) -> Result<()> {
    let evaluate = |count: &Option<Box<Expr>>| count.as_deref().and_then(evaluate_integer);
    if evaluate(&limit.fetch) >= Some(UNREACHABLE_ROW_COUNT) {
        limit.fetch = None;
    }
    let [skip, fetch] = [&limit.skip, &limit.fetch].map(|count| evaluate(count).unwrap_or(0));
    if skip.saturating_add(fetch) > u32::MAX.into() {
        for count in [&mut limit.skip, &mut limit.fetch].into_iter().flatten() {
            **count = convert_to_subquery((**count).clone())?;
        }
    }
    Ok(())
}

/// Keeps `OFFSET 0` until conditions have moved. PostgreSQL's users write it to evaluate a condition
/// only for the rows of a subquery. The physical optimiser removes it.
pub(crate) fn eliminate_limit(
    plan: LogicalPlan,
    apply_rule: ApplyRule,
) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Limit(limit) = &plan
        && is_barrier(limit)?
    {
        return Ok(Transformed::no(plan));
    }
    apply_rule(plan)
}

/// Returns whether `limit` is `OFFSET 0` alone.
pub(crate) fn is_barrier(limit: &Limit) -> Result<bool> {
    Ok(limit.skip.is_some()
        && matches!(limit.get_skip_type()?, SkipType::Literal(0))
        && matches!(limit.get_fetch_type()?, FetchType::Literal(None)))
}

/// To move a top-n below a join, DataFusion inlines each projection above the join into its keys. If
/// they would become large, this puts a filter in the way, which the next pass removes.
pub(crate) fn push_down_limit(
    plan: LogicalPlan,
    apply_rule: ApplyRule,
) -> Result<Transformed<LogicalPlan>> {
    let plan = guard_sort(plan)?;
    plan.transform_data(apply_rule)
}

fn guard_sort(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match plan {
        LogicalPlan::Limit(_) => plan.map_children(guard_sort),
        LogicalPlan::Sort(ref sort) => {
            let node_counts = count_inlined_nodes(&sort.input);
            let mut keys =
                sort.expr.iter().map(|key| count_nodes(&key.expr, &sort.input, &node_counts));
            if keys.all(|node_count| node_count <= MAX_INLINED_NODE_COUNT) {
                return Ok(Transformed::no(plan));
            }
            plan.map_children(|input| add_filter(input, [lit(true)]).map(Transformed::yes))
        }
        _ => Ok(Transformed::no(plan)),
    }
}

/// Returns the size of each column of `plan` once the projections at its root are inlined, or nothing
/// if there are none.
pub(super) fn count_inlined_nodes(plan: &LogicalPlan) -> Vec<usize> {
    match plan {
        LogicalPlan::Projection(Projection { expr, input, .. }) => {
            let node_counts = grow_stack(|| count_inlined_nodes(input));
            expr.iter().map(|expr| count_nodes(expr, input, &node_counts)).collect()
        }
        LogicalPlan::SubqueryAlias(alias) => count_inlined_nodes(&alias.input),
        _ => Vec::new(),
    }
}

pub(super) fn count_nodes(expr: &Expr, input: &LogicalPlan, column_node_counts: &[usize]) -> usize {
    let mut total = 0_usize;
    any_node(expr, |node| {
        let index = node.try_as_col().and_then(|it| input.schema().maybe_index_of_column(it));
        total =
            total.saturating_add(*index.and_then(|it| column_node_counts.get(it)).unwrap_or(&1));
        false
    });
    total
}
