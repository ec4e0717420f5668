//! Does not look for an outer join below a chain of select lists that would make a condition large.
//!
//! DataFusion inlines each of them into the condition before it knows whether there is a join.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Filter, LogicalPlan};
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::limits::{MAX_INLINED_NODE_COUNT, count_inlined_nodes, count_nodes};

#[derive(Debug)]
pub(crate) struct GuardedEliminateOuterJoin;

impl OptimizerRule for GuardedEliminateOuterJoin {
    fn name(&self) -> &str {
        "guarded_eliminate_outer_join"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        EliminateOuterJoin::new().apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Filter(Filter { predicate, input, .. }) = &plan
            && matches!(**input, LogicalPlan::Projection(_))
            && count_nodes(predicate, input, &count_inlined_nodes(input))
                > count_nodes(predicate, input, &[]) + MAX_INLINED_NODE_COUNT
        {
            return Ok(Transformed::no(plan));
        }
        EliminateOuterJoin::new().rewrite(plan, config)
    }
}
