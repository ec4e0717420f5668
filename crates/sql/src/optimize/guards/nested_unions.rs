//! Gives the inputs of a nested union its column names before the unions are merged.
//!
//! DataFusion copies a projection above such a union to each input, and resolves its columns there
//! by name. If a name gains a qualifier that way, a later filter on it passes the input's own
//! projection unchanged, and tests another column of that name, or a value before its conversion.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Distinct, LogicalPlan};
use datafusion::optimizer::optimize_unions::OptimizeUnions;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::optimize::plans::{list_columns, rename_columns};

#[derive(Debug)]
pub(crate) struct GuardedOptimizeUnions;

impl OptimizerRule for GuardedOptimizeUnions {
    fn name(&self) -> &str {
        "guarded_optimize_unions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        OptimizeUnions::new().apply_order()
    }

    fn rewrite(
        &self,
        mut plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Union(_) = plan {
            plan = plan.map_children(rename_union_inputs)?.data;
        }
        OptimizeUnions::new().rewrite(plan, config)
    }
}

fn rename_union_inputs(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match &plan {
        LogicalPlan::Distinct(Distinct::All(_)) => plan.map_children(rename_union_inputs),
        LogicalPlan::Projection(projection)
            if let LogicalPlan::Union(union) = &*projection.input =>
        {
            let schema = Arc::clone(&union.schema);
            let rename_input = |input: LogicalPlan| {
                let columns = list_columns(input.schema());
                rename_columns(input, columns, &schema, &[]).map(Transformed::yes)
            };
            plan.map_children(|union| union.map_children(rename_input))
        }
        _ => Ok(Transformed::no(plan)),
    }
}
