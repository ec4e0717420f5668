//! Optimiser rules that enforce the deadline of planning.

use std::sync::Arc;

use datafusion::common::Result as DataFusionResult;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use shoal_functions::deadline::check_deadline;
use shoal_functions::result_size::FoldingLimit;

/// A logical rule that checks the deadline at each operator that it visits, and folds no large
/// constant.
#[derive(Debug)]
pub(crate) struct BoundedRule(pub(crate) Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for BoundedRule {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> DataFusionResult<Transformed<LogicalPlan>> {
        check_deadline()?;
        let _limit = FoldingLimit::enter();
        self.0.rewrite(plan, config)
    }
}

/// A physical rule that only checks the deadline.
#[derive(Debug)]
pub(crate) struct CheckDeadline;

impl PhysicalOptimizerRule for CheckDeadline {
    fn name(&self) -> &str {
        "check_deadline"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        check_deadline().map(|()| plan)
    }

    fn schema_check(&self) -> bool {
        false
    }
}
