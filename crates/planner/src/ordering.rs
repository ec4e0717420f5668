//! Which row orders a plan relies on, and how to restore them.
//!
//! The optimiser removes sorts that an input already satisfies, and a projection may drop the sort
//! columns. A plan can therefore rely on an order that its properties no longer show.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

use crate::PlanRef;
use crate::analysis::{has_limit, is_order_independent};

/// Returns whether `plan` produces its rows in a defined order, even by columns that it drops.
pub fn has_order(plan: &PlanRef) -> bool {
    plan.output_ordering().is_some()
        || std::iter::zip(plan.children(), plan.maintains_input_order())
            .any(|(child, is_maintained)| is_maintained && has_order(child))
}

/// Returns whether the order of the child at `child_index` can affect the query's result, given
/// whether the order of `plan` can.
pub(crate) fn requires_child_order(plan: &PlanRef, child_index: usize, is_ordered: bool) -> bool {
    let is_passed_on = (is_ordered || has_limit(plan)) && plan.maintains_input_order()[child_index];
    let is_required = plan.required_input_ordering()[child_index].is_some();
    (is_passed_on || is_required || reads_rows_in_order(plan))
        && has_order(plan.children()[child_index])
}

/// Returns whether the operator observes its input's order without requiring one, as
/// `array_agg(x)` and `row_number() OVER ()` do over a sorted subquery.
pub(crate) fn reads_rows_in_order(plan: &PlanRef) -> bool {
    match plan.downcast_ref::<AggregateExec>() {
        Some(aggregate) => aggregate.aggr_expr().iter().any(|function| {
            !is_order_independent(function) && !function.fun().order_sensitivity().is_insensitive()
        }),
        None => plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>(),
    }
}

/// Returns `plan` over `children`, each sorted if it lacks an order that `plan` requires.
///
/// An exchange hides that a column is constant or equal to another, so a sort that was sufficient
/// in the original plan may no longer be provably so.
pub(crate) fn rebuild_plan(plan: &PlanRef, mut children: Vec<PlanRef>) -> Result<PlanRef> {
    let requirements = std::iter::zip(plan.children(), plan.required_input_ordering());
    for (child, (original, requirement)) in children.iter_mut().zip(requirements) {
        let Some(requirement) = requirement else { continue };
        // An aggregate lists its constant keys as a requirement, but works without it.
        let is_optional = plan.is::<AggregateExec>() && !has_order(original);
        let required = requirement.into_single();
        if is_optional
            || child.equivalence_properties().ordering_satisfy_requirement(required.clone())?
        {
            continue;
        }
        let mut ordering = LexOrdering::from(required);
        ordering.extend(child.output_ordering().into_iter().flatten().cloned());
        *child = sort_plan(strip_sort(child), ordering, None);
    }
    replace_children_if_necessary(Arc::clone(plan), children)
}

/// Returns the input of `plan` if it is a sort without a limit, and otherwise `plan`.
pub(crate) fn strip_sort(plan: &PlanRef) -> PlanRef {
    match plan.downcast_ref::<SortExec>() {
        Some(sort) if sort.fetch().is_none() => Arc::clone(sort.input()),
        _ => Arc::clone(plan),
    }
}

/// Returns the first `fetch` rows of `plan` in the given order.
pub(crate) fn sort_plan(
    plan: PlanRef,
    ordering: impl IntoIterator<Item = PhysicalSortExpr>,
    fetch: Option<usize>,
) -> PlanRef {
    match LexOrdering::new(ordering) {
        Some(ordering) => Arc::new(SortExec::new(ordering, plan).with_fetch(fetch)),
        None => plan,
    }
}
