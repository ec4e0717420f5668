//! Finishes an aggregate in one task, if it has about a group for each row of a dimension table.
//!
//! The facts are grouped by their foreign key, which indexes an array. One task merges those groups
//! and joins them with the dimension, so no name is looked up for each fact, and none is shuffled.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, PhysicalGroupBy};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use shoal_scan::TableScanExec;

use super::columns::{list_output_expressions, name_expressions, select_columns};
use super::eager_aggregation::{States, merge_states};
use super::join::{Join, SIDES};
use super::{Splitter, Subplan};
use crate::analysis::{count_splits, is_deterministic, list_operators};
use crate::estimates::estimate_scanned_bytes;
use crate::ordering::rebuild_plan;
use crate::stages::{PlannedStage, PlannedTasks};
use crate::{Fragment, PlanRef};

/// Fewer groups cost little under any plan, and more would keep one thread for long.
const MIN_GROUP_COUNT: f64 = 16e3;
const MAX_GROUP_COUNT: f64 = 600e3;
/// The least expected number of facts in a group.
const MIN_REDUCTION: f64 = 2.0;
/// If the scan's attempts can produce more partial groups together, those are merged in buckets first.
const MAX_GATHERED_ROW_COUNT: f64 = 8e6;
const MAX_DIMENSION_SPLIT_COUNT: usize = 32;
/// A dimension has many groups if over half of this many rows have different keys.
const SAMPLE_ROW_COUNT: usize = 4096;

impl Splitter<'_> {
    /// Returns `aggregate` in one task, if that should pay.
    pub(super) fn split_gathered_groups(
        &mut self,
        aggregate: &AggregateExec,
    ) -> Result<Option<Subplan>> {
        let Some(states) = self.create_pushed_states(aggregate, Some(MIN_REDUCTION))? else {
            return Ok(None);
        };
        let keys = states.partial.group_expr().input_exprs();
        let group_count = self.estimator.bound_group_count(states.partial.input(), &keys);
        if !(MIN_GROUP_COUNT..=MAX_GROUP_COUNT).contains(&group_count)
            || !self.has_small_dimensions(&states.plan, &states.partial)
            || !self.has_many_groups(&states)?
        {
            return Ok(None);
        }
        let (partial, group_by) = (&states.partial, states.partial.group_expr());
        let names = Vec::from_iter(group_by.expr().iter().map(|(_, name)| name.clone()));
        let merge = |input| merge_states(AggregateMode::PartialReduce, input, &names, partial);
        let mut groups = self.split(&(Arc::clone(partial) as _), false)?;
        let attempt_count = count_splits(partial.input()).min(self.options.thread_count);
        if attempt_count as f64 * group_count > MAX_GATHERED_ROW_COUNT {
            groups = self.shuffle_rows(groups, group_by.output_exprs());
            groups.plan = merge(groups.plan)?;
        }
        let groups = merge(self.gather_rows(groups))?;
        let joined = replace_partial(&states.plan, partial, groups)?;
        let names = Vec::from_iter(aggregate.group_expr().expr().iter().map(|it| it.1.clone()));
        merge_states(AggregateMode::Final, joined, &names, partial)
            .map(|plan| Some(Subplan::in_single_task(plan)))
    }

    /// Returns whether all that `plan` joins with `partial` is a table that one task can read.
    fn has_small_dimensions(&self, plan: &PlanRef, partial: &Arc<AggregateExec>) -> bool {
        let is_small = |table: &PlanRef| {
            let is_row_wise =
                |it: &PlanRef| it.is::<TableScanExec>() || list_output_expressions(it).is_some();
            list_operators(table).all(is_row_wise)
                && is_deterministic(table)
                && count_splits(table) <= MAX_DIMENSION_SPLIT_COUNT
                && estimate_scanned_bytes(table) < self.options.broadcast_limit_bytes
        };
        let mut path = list_operators(plan).filter(|it| contains_partial(it, partial));
        self.options.embedded_scan_limit_bytes > 0
            && path.all(|operator| {
                is_partial(operator, partial)
                    || (operator.children().into_iter())
                        .all(|child| contains_partial(child, partial) || is_small(child))
            })
    }

    /// Statistics do not tell a name from a category, so a stage counts the keys of the first rows.
    fn has_many_groups(&mut self, states: &States) -> Result<bool> {
        let Some((dimension, keys)) = &states.dimension_keys else { return Ok(true) };
        if keys.is_empty() || !self.assumptions.can_measure() {
            return Ok(false);
        }
        let rows = Arc::new(LocalLimitExec::new(Arc::clone(dimension), SAMPLE_ROW_COUNT));
        let group_by = PhysicalGroupBy::new_single(name_expressions(keys.clone()));
        let (mode, schema) = (AggregateMode::Single, dimension.schema());
        let groups = AggregateExec::try_new(mode, group_by, Vec::new(), Vec::new(), rows, schema)?;
        let fragment = Fragment::new(select_columns(Arc::new(groups), 0..0)?);
        let stage = self.push_stage(PlannedStage { fragment, tasks: PlannedTasks::Buckets(1) });
        Ok(self.assumptions.exceeds_row_limit(stage, SAMPLE_ROW_COUNT as u64 / 2, false))
    }
}

fn is_partial(plan: &PlanRef, partial: &Arc<AggregateExec>) -> bool {
    std::ptr::addr_eq(Arc::as_ptr(plan), Arc::as_ptr(partial))
}

fn contains_partial(plan: &PlanRef, partial: &Arc<AggregateExec>) -> bool {
    list_operators(plan).any(|operator| is_partial(operator, partial))
}

/// Returns `plan` with `groups` instead of `partial`, and with that as the probe side of each join.
fn replace_partial(
    plan: &PlanRef,
    partial: &Arc<AggregateExec>,
    groups: PlanRef,
) -> Result<PlanRef> {
    if let Some(join) = Join::from_plan(plan) {
        let side = SIDES[usize::from(contains_partial(join.get_input(SIDES[1]), partial))];
        let probe = replace_partial(join.get_input(side), partial, groups)?;
        join.replace_inputs(side.negate(), Arc::clone(join.get_input(side.negate())), probe)
    } else if plan.is::<ProjectionExec>() {
        rebuild_plan(plan, vec![replace_partial(plan.children()[0], partial, groups)?])
    } else {
        Ok(groups)
    }
}
