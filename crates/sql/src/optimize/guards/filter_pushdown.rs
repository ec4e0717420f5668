//! Keeps filters above an aggregate that returns a row even if its input is empty, and above the
//! expressions that would make them large.
//!
//! DataFusion moves a condition below an aggregate if it reads only grouping keys, which is also
//! true of one that reads no column. `count(*)` and `ROLLUP` then return a row that the condition
//! should have removed.
//!
//! It also replaces each column of a moved condition with its definition. Over a chain of select lists
//! that each read a column twice, the condition doubles at every step. Each operand of a `UNION ALL` gets a
//! copy too, all in one step.
//!
//! And it moves a condition into the operands of `EXCEPT`, where it can fail on a row that is not in
//! the result. But it moves none below `OFFSET 0`, where a plain comparison is safe and prunes files.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Limit, LogicalPlan};
use itertools::Itertools;
use shoal_functions::fallibility::{can_expr_fail, is_plain_expr};
use shoal_functions::value_set::ValueSet;

use super::inferred_conditions::push_down_conditions;
use super::limits::is_barrier;
use crate::optimize::function_rule::ApplyRule;
use crate::optimize::plans::{add_filter, any_node};

/// The most nodes by which repeated definitions may grow a condition in one step.
const MAX_COPIED_NODE_COUNT: usize = 256;
/// The most nodes that the copies of a filter's conditions may have in all operands of a union.
const MAX_UNION_NODE_COUNT: usize = 500_000;
/// A scan's set takes about this multiple of its encoding, in fragments, decoded and as a hash table.
const SET_COPY_COUNT: usize = 8;

pub(crate) fn push_down_filter(
    plan: LogicalPlan,
    apply_rule: ApplyRule,
) -> Result<Transformed<LogicalPlan>> {
    if is_filtered_total(&plan) {
        return Ok(Transformed::no(plan));
    }
    let (mut conditions, mut input) = (Vec::new(), &plan);
    while let LogicalPlan::Filter(filter) = input {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        input = &filter.input;
    }
    if let LogicalPlan::Limit(limit) = input
        && is_barrier(limit)?
    {
        let (fixed, movable): (Vec<_>, Vec<_>) =
            conditions.into_iter().cloned().partition(|it| !is_plain_expr(it, input.schema()));
        if movable.is_empty() {
            return Ok(Transformed::no(plan));
        }
        let input = add_filter(limit.input.as_ref().clone(), movable)?.into();
        let barrier = LogicalPlan::Limit(Limit { input, ..limit.clone() });
        return add_filter(barrier, fixed).map(Transformed::yes);
    }
    let max_node_count = compute_union_node_limit(&conditions, input)?;
    let (fixed, movable): (Vec<_>, Vec<_>) = conditions.into_iter().partition(|it| {
        count_copied_nodes(it, input) > MAX_COPIED_NODE_COUNT
            || max_node_count.is_some_and(|limit| count_nodes(it) >= limit)
            || (max_node_count.is_some() || is_except(input) || stays_above_window(it, input))
                && can_expr_fail(it, input.schema())
    });
    if fixed.is_empty() {
        return push_down_conditions(plan, apply_rule);
    }
    if movable.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let below = add_filter(input.clone(), movable.into_iter().cloned())?;
    let below = push_down_conditions(below, apply_rule)?.data;
    add_filter(below, fixed.into_iter().cloned()).map(Transformed::yes)
}

/// If `operator` is a union that cannot take all `conditions`, returns the least size of those that stay.
fn compute_union_node_limit(conditions: &[&Expr], operator: &LogicalPlan) -> Result<Option<usize>> {
    if !matches!(operator, LogicalPlan::Union(_)) {
        return Ok(None);
    }
    let mut copy_count = 0;
    operator.apply(|node| {
        if let LogicalPlan::Union(union) = node {
            copy_count += union.inputs.len().saturating_sub(1);
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut total_count = 0;
    Ok(conditions.iter().map(|it| count_nodes(it)).sorted().find(|node_count| {
        total_count += node_count * copy_count;
        total_count > MAX_UNION_NODE_COUNT
    }))
}

/// A long literal or a [`ValueSet`] counts as the nodes that would take its memory.
fn count_nodes(condition: &Expr) -> usize {
    let mut node_count = 0;
    any_node(condition, |node| {
        let size_bytes = match node {
            Expr::Literal(value, _) => value.size(),
            Expr::ScalarFunction(call) => {
                ValueSet::find(&call.func).map_or(0, |it| SET_COPY_COUNT * it.get_encoding().len())
            }
            _ => 0,
        };
        node_count += 1 + size_bytes / size_of::<Expr>();
        false
    });
    node_count
}

fn is_except(operator: &LogicalPlan) -> bool {
    matches!(operator, LogicalPlan::Join(join)
        if join.join_type == JoinType::LeftAnti && join.null_equality == NullEquality::NullEqualsNull)
}

/// Returns whether `operator` is a window and `condition` reads more than its partition keys. If such
/// a condition can fail, it must not be merged with a limit on the rank.
fn stays_above_window(condition: &Expr, operator: &LogicalPlan) -> bool {
    let LogicalPlan::Window(window) = operator else { return false };
    let is_partition_key = |node: &Expr| {
        window.window_expr.iter().all(|call| {
            any_node(call, |it| matches!(it, Expr::WindowFunction(it) if it.params.partition_by.contains(node)))
        })
    };
    any_node(condition, |node| node.try_as_col().is_some() && !is_partition_key(node))
}

/// Returns by how much `condition` would grow below `operator`, beyond one copy of each definition.
fn count_copied_nodes(condition: &Expr, operator: &LogicalPlan) -> usize {
    let definitions = match operator {
        LogicalPlan::Aggregate(aggregate) => &aggregate.group_expr,
        LogicalPlan::Projection(projection) => &projection.expr,
        _ => return 0,
    };
    let count_operators = |definition: &Expr| {
        let mut node_count = 0;
        any_node(definition, |node| {
            node_count += usize::from(!matches!(node, Expr::Alias(_) | Expr::Literal(..)));
            false
        });
        node_count
    };
    let references = condition.column_refs_counts().into_iter();
    let node_counts = references.filter_map(|(column, reference_count)| {
        let definition = definitions.get(operator.schema().maybe_index_of_column(column)?)?;
        Some((reference_count - 1) * count_operators(definition).saturating_sub(1))
    });
    node_counts.sum()
}

/// Returns whether `plan`, below any filters, aggregates without keys or by grouping sets.
fn is_filtered_total(mut plan: &LogicalPlan) -> bool {
    while let LogicalPlan::Filter(filter) = plan {
        plan = &filter.input;
    }
    matches!(plan, LogicalPlan::Aggregate(aggregate)
        if matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]))
}
