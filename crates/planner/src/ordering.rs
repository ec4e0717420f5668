//! Which row orders a plan relies on, and how to restore them.
//!
//! DataFusion's operators claim orderings, keys and constants that their rows can lack. No answer
//! may depend on any order but that of [`derive_trusted_ordering`].

use std::cell::RefCell;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use shoal_sql::{add_required_sorts, derive_trusted_ordering};

use crate::PlanRef;
use crate::analysis::{has_limit, is_order_independent};
use crate::operators::{Concat, OperatorExec, is_full_sort};

/// Returns whether `plan` produces its rows in a defined order, even by columns that it drops.
pub fn has_order(plan: &PlanRef) -> bool {
    let children = std::iter::zip(plan.children(), plan.maintains_input_order());
    match children.into_iter().find(|(_, is_maintained)| *is_maintained) {
        Some((child, _)) => has_order(child),
        None => plan.is::<SortExec>() || is_full_sort(plan) || plan.output_ordering().is_some(),
    }
}

/// Returns the keys of a sort that restores the order of `plan`. What it claims only breaks ties.
pub(crate) fn list_sort_keys(plan: &PlanRef) -> Vec<PhysicalSortExpr> {
    if let Some(sort) = plan.downcast_ref::<SortExec>() {
        return sort.expr().to_vec();
    }
    let claimed_keys = plan.output_ordering().into_iter().flatten().cloned();
    derive_trusted_ordering(plan).into_iter().chain(claimed_keys).collect()
}

/// Returns whether the order of `plan` comes from an `ORDER BY`, and not from a window's sort.
pub(crate) fn is_explicitly_sorted(plan: &PlanRef) -> bool {
    plan.is::<SortExec>()
        || matches!(plan.children()[..], [child]
            if plan.maintains_input_order()[0] && !reads_rows_in_order(plan) && is_explicitly_sorted(child))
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
pub(crate) fn rebuild_plan(plan: &PlanRef, children: Vec<PlanRef>) -> Result<PlanRef> {
    add_required_sorts(replace_children_if_necessary(Arc::clone(plan), children)?)
}

/// Hides untrusted claims from the operators that act on them while they run: a sort skips the keys
/// by which its input claims to be sorted, and an aggregate ends a group when such a key changes.
///
/// Decoding derives all claims again, so this applies to a decoded plan.
pub fn hide_untrusted_claims(plan: PlanRef) -> Result<PlanRef> {
    let original_operators = RefCell::new(Vec::new());
    let save_original = |operator: PlanRef| {
        original_operators.borrow_mut().push(Arc::clone(&operator));
        Ok(Transformed::no(operator))
    };
    let visit = |operator: PlanRef| {
        let original = original_operators.borrow_mut().pop().expect("`save_original` pushed it");
        let Some(keys) = restrict_input_ordering(&operator, &original)? else {
            return Ok(Transformed::no(operator));
        };
        let mut children: Vec<_> = operator.children().into_iter().cloned().collect();
        let (input, schema) = (Arc::clone(&children[0]), children[0].schema());
        children[0] =
            OperatorExec::create_sorted_plan(Concat, vec![input], schema, LexOrdering::new(keys));
        replace_children_if_necessary(operator, children).map(Transformed::yes)
    };
    plan.transform_down_up(save_original, visit).data()
}

/// If `operator` would act on the claims of its first input, returns the keys that it may rely on.
/// `original` is `operator` before the claims below it were hidden.
fn restrict_input_ordering(
    operator: &PlanRef,
    original: &PlanRef,
) -> Result<Option<Vec<PhysicalSortExpr>>> {
    let Some(&input) = operator.children().first() else { return Ok(None) };
    let claims = input.equivalence_properties();
    Ok(if let Some(sort) = operator.downcast_ref::<SortExec>() {
        let (prefix, is_sorted) = claims.extract_common_sort_prefix(sort.expr().clone())?;
        let pairs = std::iter::zip(derive_trusted_ordering(input), sort.expr());
        let keys = pairs.map_while(|(trusted, key)| (trusted == *key).then_some(trusted));
        (is_sorted || !prefix.is_empty()).then(|| keys.collect())
    } else if (operator.is::<WindowAggExec>() || operator.is::<BoundedWindowAggExec>())
        && !claims.eq_group().is_empty()
    {
        // A window looks its partition keys up in the claimed order, which equalities can garble.
        // It may share the sort of a lower window, which a `Concat` already hides in `operator`.
        let input = original.children()[0];
        let sort = input.downcast_ref::<SortExec>();
        Some(sort.map_or_else(|| derive_trusted_ordering(input), |sort| sort.expr().to_vec()))
    } else if claims.oeq_class().is_empty() {
        None
    } else if let Some(aggregate) = operator.downcast_ref::<AggregateExec>() {
        let group_keys = aggregate.group_expr().input_exprs();
        let keys = derive_trusted_ordering(input).into_iter();
        Some(keys.take_while(|key| group_keys.contains(&key.expr)).collect())
    } else {
        // A hash join claims the order of its build side. Hidden here, it does not prevent the
        // fusion of an aggregate above.
        operator.is::<HashJoinExec>().then(Vec::new)
    })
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
