//! Keeps filters above an aggregate that returns a row even if its input is empty.
//!
//! DataFusion moves a condition below an aggregate if it reads only grouping keys, which is also
//! true of one that reads no column. `count(*)` and `ROLLUP` then return a row that the condition
//! should have removed.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub(super) struct GuardedPushDownFilter;

impl OptimizerRule for GuardedPushDownFilter {
    fn name(&self) -> &str {
        "guarded_push_down_filter"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        PushDownFilter::new().apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if is_filtered_total(&plan) {
            return Ok(Transformed::no(plan));
        }
        PushDownFilter::new().rewrite(plan, config)
    }
}

/// Returns whether `plan`, below any filters, aggregates without keys or by grouping sets.
fn is_filtered_total(mut plan: &LogicalPlan) -> bool {
    while let LogicalPlan::Filter(filter) = plan {
        plan = &filter.input;
    }
    matches!(plan, LogicalPlan::Aggregate(aggregate)
        if matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]))
}
