//! Keeps DataFusion from removing or moving the sorts that a result depends on.
//!
//! Its `EnsureRequirements` rule removes a sort that no operator requires, although `array_agg`
//! and `row_number() OVER ()` observe it. The rule also pushes a sort into the branches of a union,
//! where it can lose keys that the merge above still requires, and below a hash join, which
//! then has to run in one task. It does none of this across a limit, so a limit without a bound
//! serves as a barrier while the rule runs.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::ensure_requirements::EnsureRequirements;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

type PlanRef = Arc<dyn ExecutionPlan>;

/// Without an `ORDER BY` of their own, these aggregates depend on the order of their input.
const ORDER_DEPENDENT_AGGREGATES: [&str; 5] =
    ["array_agg", "first_value", "last_value", "nth_value", "string_agg"];

#[derive(Debug)]
pub(super) struct EnsureRequirementsWithBarriers;

impl PhysicalOptimizerRule for EnsureRequirementsWithBarriers {
    fn optimize(&self, plan: PlanRef, config: &ConfigOptions) -> Result<PlanRef> {
        let Transformed { data: plan, transformed, .. } = plan.transform_up(insert_barrier)?;
        let plan = EnsureRequirements::new().optimize(plan, config)?;
        if transformed { plan.transform_up(|it| Ok(remove_barrier(it))).data() } else { Ok(plan) }
    }

    fn name(&self) -> &str {
        "EnsureRequirementsWithBarriers"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn insert_barrier(plan: PlanRef) -> Result<Transformed<PlanRef>> {
    let create_barrier = |input| -> PlanRef { Arc::new(GlobalLimitExec::new(input, 0, None)) };
    if plan.is::<UnionExec>() || plan.is::<HashJoinExec>() {
        Ok(Transformed::yes(create_barrier(plan)))
    } else if observes_input_order(&plan) && has_sort(plan.children()[0]) {
        let input = create_barrier(Arc::clone(plan.children()[0]));
        replace_children_if_necessary(plan, vec![input]).map(Transformed::yes)
    } else {
        Ok(Transformed::no(plan))
    }
}

fn remove_barrier(plan: PlanRef) -> Transformed<PlanRef> {
    match plan.downcast_ref::<GlobalLimitExec>() {
        Some(limit) if limit.skip() == 0 && limit.fetch().is_none() => {
            Transformed::yes(Arc::clone(limit.input()))
        }
        _ => Transformed::no(plan),
    }
}

fn observes_input_order(plan: &PlanRef) -> bool {
    match plan.downcast_ref::<AggregateExec>() {
        Some(aggregate) => aggregate.aggr_expr().iter().any(|call| {
            call.order_bys().is_empty() && ORDER_DEPENDENT_AGGREGATES.contains(&call.fun().name())
        }),
        None => {
            (plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>())
                && plan.required_input_ordering()[0].is_none()
        }
    }
}

/// Returns whether a sort decides the order of the rows of `plan`.
fn has_sort(plan: &PlanRef) -> bool {
    plan.is::<SortExec>()
        || std::iter::zip(plan.children(), plan.maintains_input_order())
            .any(|(child, is_maintained)| is_maintained && has_sort(child))
}
