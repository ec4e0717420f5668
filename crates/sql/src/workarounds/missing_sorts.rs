//! Adds a sort wherever DataFusion's rules leave an operator without the input order it requires.
//!
//! One rule omits a sort because of a constant or a cast, and a later one rewrites the input so
//! that its order can no longer be derived. DataFusion's final check would then reject the plan.

use std::iter::zip;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

type PlanRef = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub(super) struct AddMissingSorts;

impl PhysicalOptimizerRule for AddMissingSorts {
    fn optimize(&self, plan: PlanRef, _: &ConfigOptions) -> Result<PlanRef> {
        plan.transform_up(sort_inputs).data()
    }

    fn name(&self) -> &str {
        "AddMissingSorts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn sort_inputs(plan: PlanRef) -> Result<Transformed<PlanRef>> {
    let mut inputs: Vec<PlanRef> = plan.children().into_iter().cloned().collect();
    let mut is_changed = false;
    for (input, requirements) in zip(&mut inputs, plan.required_input_ordering()) {
        let Some(requirement) = requirements.map(|it| it.into_single()) else { continue };
        if !input.equivalence_properties().ordering_satisfy_requirement(requirement.clone())? {
            *input = create_sort(Arc::clone(input), requirement.into());
            is_changed = true;
        }
    }
    if !is_changed {
        return Ok(Transformed::no(plan));
    }
    // The query's `ORDER BY` may have been removed because `plan` already had that order.
    let output_ordering = plan.output_ordering().cloned();
    let plan = replace_children_if_necessary(plan, inputs)?;
    Ok(Transformed::yes(match output_ordering {
        Some(ordering) if !plan.equivalence_properties().ordering_satisfy(ordering.clone())? => {
            create_sort(plan, ordering)
        }
        _ => plan,
    }))
}

fn create_sort(input: PlanRef, ordering: LexOrdering) -> PlanRef {
    let is_partitioned = input.output_partitioning().partition_count() > 1;
    Arc::new(SortExec::new(ordering, input).with_preserve_partitioning(is_partitioned))
}
