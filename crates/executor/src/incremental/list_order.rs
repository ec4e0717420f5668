//! Decides whether a query can see how the elements of its `array_agg` lists are paired.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateOutputMode};
use shoal_planner::{PercentileReaders, PlanRef};

use crate::operators::pacing::is_pacing;

/// A subtraction removes the first equal element of each list, so the lists of one group lose different
/// positions.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ListOrder {
    /// Each aggregate has one list, whose order SQL leaves open, or only percentiles read its lists.
    Irrelevant,
    /// The lists of a group must have their rows in one order.
    Shared,
}

impl ListOrder {
    /// Returns the order of the lists in `stage_plan`, which is one of the query's `all_plans`.
    pub(super) fn from_plans(
        stage_plan: &PlanRef,
        all_plans: impl IntoIterator<Item = Result<PlanRef>>,
    ) -> Result<Self> {
        if !stage_plan.exists(|it| Ok(count_lists(it, AggregateOutputMode::Partial) > 1))? {
            return Ok(Self::Irrelevant);
        }
        for plan in all_plans {
            let mut unordered_aggregates = Vec::new();
            let outcome = plan?.apply(|operator| {
                let readers = PercentileReaders::from_plan(operator, usize::MAX, is_pacing);
                let readers = readers.filter(PercentileReaders::is_order_independent);
                unordered_aggregates.extend(readers.map(|it| it.plan));
                let is_unordered = unordered_aggregates.iter().any(|it| Arc::ptr_eq(it, operator));
                Ok(match !is_unordered && count_lists(operator, AggregateOutputMode::Final) > 1 {
                    true => TreeNodeRecursion::Stop,
                    false => TreeNodeRecursion::Continue,
                })
            })?;
            if outcome == TreeNodeRecursion::Stop {
                return Ok(Self::Shared);
            }
        }
        Ok(Self::Irrelevant)
    }
}

fn count_lists(operator: &PlanRef, output_mode: AggregateOutputMode) -> usize {
    let aggregate = operator.downcast_ref::<AggregateExec>();
    let aggregate = aggregate.filter(|it| it.mode().output_mode() == output_mode);
    let functions = aggregate.into_iter().flat_map(AggregateExec::aggr_expr);
    functions.filter(|it| it.fun().name() == "array_agg").count()
}
