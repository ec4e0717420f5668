//! Aggregates and windows: operators that need all rows of a group in one task.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode,
};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

use super::distribution::{Distribution, trace_column};
use super::exchange::restore_order;
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::ordering::{rebuild_plan, requires_child_order, strip_sort};

impl Splitter<'_> {
    pub(super) fn split_aggregate(
        &mut self,
        plan: &PlanRef,
        aggregate: &AggregateExec,
        is_ordered: bool,
    ) -> Result<Subplan> {
        let group_by = aggregate.group_expr();
        // With grouping sets, an input row belongs to several groups.
        let keys = if group_by.has_grouping_set() { Vec::new() } else { group_by.input_exprs() };
        if requires_child_order(plan, 0, is_ordered) {
            return self.split_ordered_groups(plan, keys, is_ordered);
        }
        let input = self.split(aggregate.input(), false)?;
        if aggregate.mode().output_mode() == AggregateOutputMode::Partial
            || has_whole_groups(&input, &keys)
        {
            input.append(plan)
        } else if aggregate.mode().input_mode() == AggregateInputMode::Partial {
            self.collect_groups(input, keys).append(plan)
        } else {
            self.aggregate_in_two_phases(aggregate, input)
        }
    }

    fn aggregate_in_two_phases(
        &mut self,
        aggregate: &AggregateExec,
        input: Subplan,
    ) -> Result<Subplan> {
        let create_phase = |mode, group_by, functions: &[_], input| {
            let filters = aggregate.filter_expr().to_vec();
            let schema = aggregate.input_schema();
            AggregateExec::try_new(mode, group_by, functions.to_vec(), filters, input, schema)
                .map(Arc::new)
        };
        let group_by = aggregate.group_expr();
        let functions = aggregate.aggr_expr();
        let partial =
            create_phase(AggregateMode::Partial, group_by.clone(), functions, input.plan)?;
        let states = Subplan { plan: partial.clone(), distribution: input.distribution };
        let states = self.collect_groups(states, group_by.output_exprs());
        let functions = partial.aggr_expr();
        let plan = create_phase(AggregateMode::Final, group_by.as_final(), functions, states.plan)?;
        // Both phases have the keys as their first columns.
        Ok(Subplan { plan, distribution: states.distribution })
    }

    /// Splits an operator that reads each group of `keys` in order: the shuffle goes below its
    /// sort, so that every task sorts only its own groups.
    pub(super) fn split_ordered_groups(
        &mut self,
        plan: &PlanRef,
        keys: Vec<PhysicalExprRef>,
        is_ordered: bool,
    ) -> Result<Subplan> {
        if keys.is_empty() || keys.iter().any(is_volatile) {
            return self.split_into_single_task(plan, is_ordered);
        }
        let child = plan.children()[0];
        let unsorted = strip_sort(child);
        let mut needs_sort = !Arc::ptr_eq(child, &unsorted);
        let is_child_ordered = !needs_sort && requires_child_order(plan, 0, is_ordered);
        let mut input = self.split(&unsorted, is_child_ordered)?;
        if !has_whole_groups(&input, &keys) {
            input = self.shuffle(input, keys);
            needs_sort = true;
        }
        let sorted = if needs_sort { restore_order(input.plan, child) } else { input.plan };
        let distribution = if plan.is::<AggregateExec>() {
            input.distribution.map_columns(|column| trace_column(plan, column))
        } else {
            // A window appends its columns.
            input.distribution
        };
        Ok(Subplan { plan: rebuild_plan(plan, vec![sorted])?, distribution })
    }

    fn collect_groups(&mut self, input: Subplan, keys: Vec<PhysicalExprRef>) -> Subplan {
        if keys.is_empty() {
            Subplan { plan: self.gather(input), distribution: Distribution::Single }
        } else {
            self.shuffle(input, keys)
        }
    }
}

/// Returns whether rows of `input` that agree on `keys` are already in the same task.
fn has_whole_groups(input: &Subplan, keys: &[PhysicalExprRef]) -> bool {
    input.is_single() || input.distribution.find_hashed_subset(keys).is_some()
}

/// If `plan` is a window, returns the `PARTITION BY` expressions that all its functions share.
pub(super) fn get_window_keys(plan: &PlanRef) -> Option<Vec<PhysicalExprRef>> {
    let functions = (plan.downcast_ref().map(WindowAggExec::window_expr))
        .or_else(|| plan.downcast_ref().map(BoundedWindowAggExec::window_expr))?;
    let mut keys = functions.first()?.partition_by().to_vec();
    keys.retain(|key| functions.iter().all(|function| function.partition_by().contains(key)));
    Some(keys)
}
