//! Hides the uncorrelated aggregates of a subquery from DataFusion's decorrelation rules.
//!
//! Those rules treat every aggregate in a subquery as if a correlated condition were below it, and
//! give up at a second one or at grouping sets. They do not enter a `Subquery` node, so one serves
//! as a barrier while they run.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Spans};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Subquery};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::subqueries::has_subquery;

pub(crate) const RULE_NAMES: [&str; 2] =
    ["decorrelate_predicate_subquery", "scalar_subquery_to_join"];

/// One of the rules of [`RULE_NAMES`].
#[derive(Debug)]
pub(crate) struct RuleWithBarriers(pub(crate) Arc<dyn OptimizerRule + Send + Sync>);

impl OptimizerRule for RuleWithBarriers {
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
    ) -> Result<Transformed<LogicalPlan>> {
        if !has_subquery(&plan) {
            return Ok(Transformed::no(plan));
        }
        let guarded = plan.clone().map_subqueries(|it| it.map_children(insert_barriers)).data()?;
        match self.0.rewrite(guarded, config)? {
            Transformed { transformed: false, .. } => Ok(Transformed::no(plan)),
            Transformed { data, .. } => remove_barriers(data).map(Transformed::yes),
        }
    }
}

fn insert_barriers(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let insert_barrier = |node: LogicalPlan| match node {
        LogicalPlan::Aggregate(_) if node.all_out_ref_exprs().is_empty() => {
            let barrier = Subquery {
                subquery: node.into(),
                outer_ref_columns: Vec::new(),
                spans: Spans::new(),
            };
            Ok(Transformed::new(LogicalPlan::Subquery(barrier), true, TreeNodeRecursion::Jump))
        }
        _ => Ok(Transformed::no(node)),
    };
    Ok(Transformed::yes(match plan.transform_down(insert_barrier).data()? {
        plan @ LogicalPlan::Projection(_) => plan,
        // The rules find the output column of a projection, but not of a barrier or an empty relation.
        plan => {
            let columns = plan.schema().columns().into_iter().map(Expr::Column).collect();
            LogicalPlan::Projection(Projection::try_new(columns, Arc::new(plan))?)
        }
    }))
}

fn remove_barriers(plan: LogicalPlan) -> Result<LogicalPlan> {
    let remove_from_input = |input: LogicalPlan| match input {
        LogicalPlan::Subquery(barrier) if barrier.outer_ref_columns.is_empty() => {
            Ok(Transformed::yes(Arc::unwrap_or_clone(barrier.subquery)))
        }
        _ => Ok(Transformed::no(input)),
    };
    // The node that stands for a subquery expression is no operator's input, so it stays.
    plan.transform_up_with_subqueries(|node| node.map_children(remove_from_input)).data()
}
