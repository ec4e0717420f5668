//! Keeps an equality from becoming a key of a join whose keys match on NULL.
//!
//! DataFusion adds an `=` that reaches a join on `IS NOT DISTINCT FROM` in a later pass to its keys,
//! so that it is true of two NULLs.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub(super) struct GuardedExtractEquijoinPredicate;

impl OptimizerRule for GuardedExtractEquijoinPredicate {
    fn name(&self) -> &str {
        "guarded_extract_equijoin_predicate"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        ExtractEquijoinPredicate::new().apply_order()
    }

    fn rewrite(
        &self,
        mut plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if let LogicalPlan::Join(join) = &mut plan
            && join.null_equality == NullEquality::NullEqualsNull
        {
            if !join.on.is_empty() {
                return Ok(Transformed::no(plan));
            }
            join.null_equality = NullEquality::NullEqualsNothing;
        }
        ExtractEquijoinPredicate::new().rewrite(plan, config)
    }
}
