//! Decides where rows are sorted, instead of DataFusion's `EnsureRequirements` rule.
//!
//! That rule removes or reverses a sort because of the orderings, keys and constants that operators
//! claim, and many of those claims are false. It also removes a sort that `array_agg` or
//! `row_number() OVER ()` observes. Here no sort of the query is removed, and the only trusted
//! claim is that rows stay as a sort left them while operators pass its keys on unchanged.

use std::iter::zip;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::equivalence::ProjectionMapping;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::{
    EquivalenceProperties, LexRequirement, OrderingRequirements, PhysicalSortExpr,
    PhysicalSortRequirement,
};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

type PlanRef = Arc<dyn ExecutionPlan>;

/// Gives each operator an input of one partition, in the order that it requires.
#[derive(Debug)]
pub(crate) struct PlaceSorts;

impl PhysicalOptimizerRule for PlaceSorts {
    fn optimize(&self, plan: PlanRef, _: &ConfigOptions) -> Result<PlanRef> {
        let visit = |operator| {
            let mut operator = add_required_sorts(operator)?;
            if operator.output_partitioning().partition_count() > 1 {
                operator = Arc::new(CoalescePartitionsExec::new(operator));
            }
            Ok(Transformed::yes(operator))
        };
        plan.transform_up(visit).data()
    }

    fn name(&self) -> &str {
        "PlaceSorts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Returns `operator` with a sort on each input that is not trusted to have the required order.
pub fn add_required_sorts(operator: PlanRef) -> Result<PlanRef> {
    let mut inputs: Vec<PlanRef> = operator.children().into_iter().cloned().collect();
    for (input, required) in zip(&mut inputs, list_required_orderings(&operator)?) {
        if let Some(required) = required.map(OrderingRequirements::into_single)
            && !has_required_ordering(input, &required)
        {
            *input = Arc::new(SortExec::new(required.into(), Arc::clone(input)));
        }
    }
    replace_children_if_necessary(operator, inputs)
}

/// An aggregate adapts its requirement to the claims of its input, so it is asked without those.
fn list_required_orderings(operator: &PlanRef) -> Result<Vec<Option<OrderingRequirements>>> {
    let Some(aggregate) = operator.downcast_ref::<AggregateExec>() else {
        return Ok(operator.required_input_ordering());
    };
    if aggregate.aggr_expr().iter().all(|call| call.order_bys().is_empty()) {
        return Ok(vec![None]);
    }
    let input = Arc::new(EmptyExec::new(aggregate.input().schema()));
    Ok(replace_children_if_necessary(Arc::clone(operator), vec![input])?.required_input_ordering())
}

fn has_required_ordering(plan: &PlanRef, required: &LexRequirement) -> bool {
    let sort = plan.downcast_ref::<SortExec>();
    let keys = sort.map_or_else(|| derive_trusted_ordering(plan), |sort| sort.expr().to_vec());
    let keys = keys.into_iter().filter(|key| !key.expr.is::<Literal>());
    let mut keys = keys.map(PhysicalSortRequirement::from);
    (required.iter())
        .all(|it| it.expr.is::<Literal>() || keys.next().is_some_and(|key| key.compatible(it)))
}

/// Returns the keys by which the rows of `plan` are certain to be sorted.
pub fn derive_trusted_ordering(plan: &PlanRef) -> Vec<PhysicalSortExpr> {
    let mut operators = Vec::new();
    let mut source = plan;
    while passes_rows_in_order(source) {
        operators.push(source);
        source = source.children()[0];
    }
    let Some(sort) = source.downcast_ref::<SortExec>() else { return Vec::new() };
    let keys = sort.expr().iter().take_while(|key| !is_volatile(&key.expr)).cloned().collect();
    operators.into_iter().rfold(keys, |keys, it| project_keys(keys, it).unwrap_or_default())
}

fn passes_rows_in_order(operator: &PlanRef) -> bool {
    is_window(operator)
        || operator.is::<FilterExec>()
        || operator.is::<ProjectionExec>()
        || operator.is::<GlobalLimitExec>()
        || operator.is::<LocalLimitExec>()
}

fn is_window(operator: &PlanRef) -> bool {
    operator.is::<WindowAggExec>() || operator.is::<BoundedWindowAggExec>()
}

/// Returns the leading `keys` of the input of `operator` that can be computed from its output.
fn project_keys(keys: Vec<PhysicalSortExpr>, operator: &PlanRef) -> Result<Vec<PhysicalSortExpr>> {
    let schema = operator.children()[0].schema();
    let mapping = if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        let columns = projection.expr().iter().map(|it| (Arc::clone(&it.expr), it.alias.clone()));
        ProjectionMapping::try_new(columns, &schema)?
    } else if let Some(Some(indexes)) = operator.downcast_ref().map(FilterExec::projection) {
        ProjectionMapping::from_indices(indexes, &schema)?
    } else {
        return Ok(keys);
    };
    let no_claims = EquivalenceProperties::new(schema);
    let project_key = |key: PhysicalSortExpr| {
        Some(PhysicalSortExpr::new(no_claims.project_expr(&key.expr, &mapping)?, key.options))
    };
    Ok(keys.into_iter().map_while(project_key).collect())
}
