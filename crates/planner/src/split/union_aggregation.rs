//! Starts an aggregate in each branch of a `UNION ALL`, where it can be fused with the branch's scan.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;

use super::columns::list_columns;
use super::distribution::Distribution;
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::analysis::{has_limit, has_volatile_expression, is_order_independent};
use crate::operators::{Concat, OperatorExec};
use crate::ordering::{has_order, rebuild_plan};

/// Each branch becomes a stage.
const MAX_BRANCH_COUNT: usize = 16;

impl Splitter<'_> {
    /// Returns `aggregate` with a partial phase for each branch of its input, if that should pay.
    pub(super) fn split_union_aggregate(
        &mut self,
        aggregate: &AggregateExec,
    ) -> Result<Option<Subplan>> {
        let (input, functions) = (aggregate.input(), aggregate.aggr_expr());
        let is_supported = *aggregate.mode() == AggregateMode::Single
            && !has_order(input)
            && functions.iter().all(|it| is_order_independent(it) && it.order_bys().is_empty());
        let branches = if is_supported { list_branches(input)? } else { Vec::new() };
        // An incremental state follows one scan.
        if branches.is_empty() || !self.options.is_incremental && !self.is_worth_sampling(input) {
            return Ok(None);
        }
        let create_phase = |mode, group_by, functions: &[_], input| {
            let (filters, schema) = (aggregate.filter_expr().to_vec(), aggregate.input_schema());
            AggregateExec::try_new(mode, group_by, functions.to_vec(), filters, input, schema)
        };
        let group_by = aggregate.group_expr();
        let create_partial =
            |input| create_phase(AggregateMode::Partial, group_by.clone(), functions, input);
        let (mut exchanges, mut distribution) = (Vec::new(), Distribution::Single);
        for branch in &branches {
            let rows = self.split(branch, false)?;
            let states = Subplan { plan: Arc::new(create_partial(rows.plan)?), ..rows };
            let collected = self.collect_groups(states, group_by.output_exprs());
            exchanges.push(collected.plan);
            distribution = collected.distribution;
        }
        let partial = create_partial(Arc::clone(input))?;
        let states = OperatorExec::create_plan(Concat, exchanges, partial.schema());
        let plan =
            create_phase(AggregateMode::Final, group_by.as_final(), partial.aggr_expr(), states)?;
        Ok(Some(Subplan { plan: Arc::new(plan), distribution }))
    }
}

/// Returns a copy of `plan` for each input of the union below its filters and projections, or none.
fn list_branches(plan: &PlanRef) -> Result<Vec<PlanRef>> {
    let (children, schema) = (plan.children(), plan.schema());
    if plan.is::<OperatorExec<Concat>>() {
        let list_types = |plan: &PlanRef| {
            plan.schema().fields().iter().map(|it| it.data_type().clone()).collect_vec()
        };
        let rename_branch = |branch: &PlanRef| {
            let names = schema.fields().iter().map(|field| field.name().clone());
            let columns = std::iter::zip(list_columns(&branch.schema()), names);
            Ok(Arc::new(ProjectionExec::try_new(columns, Arc::clone(branch))?) as _)
        };
        let is_supported = (2..=MAX_BRANCH_COUNT).contains(&children.len())
            && children.iter().all(|child| list_types(child) == list_types(plan));
        children.into_iter().filter(|_| is_supported).map(rename_branch).collect()
    } else if (plan.is::<FilterExec>() || plan.is::<ProjectionExec>())
        && !has_limit(plan)
        && !has_volatile_expression(plan)
    {
        list_branches(children[0])?
            .into_iter()
            .map(|branch| rebuild_plan(plan, vec![branch]))
            .collect()
    } else {
        Ok(Vec::new())
    }
}
