//! Keeps DataFusion from moving a projection below a filter that has a projection of its own.
//!
//! It then reads the filter's input by the indexes of the filter's output. That happens if each
//! column of the predicate has the name of the output column at its index, as in a self-join.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::projection::{ProjectionExec, ProjectionExpr};

type PlanRef = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub(crate) struct GuardedProjectionPushdown;

impl PhysicalOptimizerRule for GuardedProjectionPushdown {
    fn optimize(&self, plan: PlanRef, config: &ConfigOptions) -> Result<PlanRef> {
        ProjectionPushdown::new().optimize(plan.transform_up(extract_projection).data()?, config)
    }

    fn name(&self) -> &str {
        "GuardedProjectionPushdown"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Makes the projection of such a filter an operator of its own, which the rule merges correctly.
fn extract_projection(plan: PlanRef) -> Result<Transformed<PlanRef>> {
    let Some(filter) = plan.downcast_ref::<FilterExec>() else { return Ok(Transformed::no(plan)) };
    let schema = filter.schema();
    let has_same_name = |column: &Column| {
        schema.fields().get(column.index()).is_some_and(|field| field.name() == column.name())
    };
    let is_affected = collect_columns(filter.predicate()).iter().all(has_same_name);
    let Some(indexes) = filter.projection().as_ref().filter(|_| is_affected) else {
        return Ok(Transformed::no(plan));
    };
    let exprs = indexes.iter().zip(schema.fields()).map(|(&index, field)| {
        ProjectionExpr::new(Arc::new(Column::new(field.name(), index)), field.name())
    });
    let input = FilterExecBuilder::new(Arc::clone(filter.predicate()), Arc::clone(filter.input()));
    let input = Arc::new(input.with_fetch(filter.fetch()).build()?);
    Ok(Transformed::yes(Arc::new(ProjectionExec::try_new(exprs, input)?)))
}
