//! Aggregates and windows: operators that need all rows of a group in one task.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode,
};

use super::distinct::{
    can_expand_distinct, deduplicate_joined_rows, expand_distinct, separate_first_argument,
};
use super::distinct_lists::can_divide_lists;
use super::distribution::{Distribution, trace_column};
use super::exchange::restore_order;
use super::sampling::can_route;
use super::top_per_key::find_first_value_order;
use super::window::{DivisibleWindow, list_window_functions};
use super::{Splitter, Subplan};
use crate::analysis::has_volatile_expression;
use crate::estimates::estimate_scanned_bytes;
use crate::operators::compile_vector_step;
use crate::ordering::{
    has_order, reads_rows_in_order, rebuild_plan, requires_child_order, strip_sort,
};
use crate::{PlanRef, SkewHandling};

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
        let handles_skew = *aggregate.mode() == AggregateMode::Single
            && self.should_handle_skew(aggregate.input());
        if requires_child_order(plan, 0, is_ordered) {
            // Not the estimated input: filters above a window make that far too small.
            let is_large = estimate_scanned_bytes(plan) >= self.options.min_sampled_bytes;
            return if (handles_skew || is_large)
                && can_ignore_input_order(plan, aggregate, is_ordered)
            {
                self.split_unordered_aggregate(plan, aggregate, is_ordered)
            } else {
                self.split_ordered_groups(plan, keys, is_ordered)
            };
        }
        // The count of each value can be subtracted, unlike a set of values.
        if self.options.is_incremental
            && *aggregate.mode() == AggregateMode::Single
            && !has_order(aggregate.input())
            && let Some(expanded) = match separate_first_argument(plan, aggregate)? {
                None => expand_distinct(plan, aggregate)?,
                separated => separated,
            }
        {
            return self.split(&expanded, false);
        }
        if *aggregate.mode() == AggregateMode::Single
            && !self.options.is_incremental
            && !has_order(aggregate.input())
            && (self.options.forces_join_rewrites
                || estimate_scanned_bytes(plan) >= self.options.min_sampled_bytes)
            && let Some(deduplicated) = deduplicate_joined_rows(plan, aggregate)?
        {
            return self.split(&deduplicated, false);
        }
        if handles_skew && !has_order(aggregate.input()) {
            if can_divide_lists(aggregate)
                && (!can_expand_distinct(plan, aggregate)
                    || self.has_many_distinct_values(aggregate))
            {
                return self.split_distinct_lists(plan, aggregate, &keys);
            } else if let Some(expanded) = expand_distinct(plan, aggregate)? {
                return self.split(&expanded, false);
            } else if let Some(order) = find_first_value_order(aggregate)
                && !has_volatile_expression(plan)
            {
                return self.split_first_values(plan, keys, order);
            } else if aggregate.aggr_expr().iter().any(|function| !function.order_bys().is_empty())
                && compile_vector_step(plan).is_some()
            {
                return self.split_ordered_functions(plan, aggregate, keys);
            }
        }
        // DataFusion plans grouping sets in two phases.
        if aggregate.mode().input_mode() == AggregateInputMode::Partial
            && !is_partial_aggregate(plan)
            && let Some(partial) = aggregate.input().downcast_ref::<AggregateExec>()
            && *partial.mode() == AggregateMode::Partial
            && can_divide_lists(partial)
            && self.should_handle_skew(partial.input())
            && !has_order(partial.input())
        {
            return self.split_distinct_lists(plan, partial, &[]);
        }
        if let Some(groups) = self.split_gathered_groups(aggregate)? {
            return Ok(groups);
        } else if let Some(groups) = self.split_union_aggregate(aggregate)? {
            return Ok(groups);
        } else if let Some(pushed) = self.push_aggregate_below_joins(aggregate)? {
            return self.split(&pushed, false);
        }
        let input = self.split(aggregate.input(), false)?;
        // Directly above a partial aggregate, there is nothing to merge without a shuffle.
        if (is_partial_aggregate(plan) && !is_partial_aggregate(aggregate.input()))
            || has_whole_groups(&input, &keys)
        {
            input.append(plan)
        } else if aggregate.mode().input_mode() == AggregateInputMode::Partial {
            self.collect_groups(input, keys).append(plan)
        } else {
            self.aggregate_in_two_phases(aggregate, input)
        }
    }

    /// The partial state of a function such as `max_by` costs ten times as much as its row, so the rows
    /// are shuffled unless a key is hot.
    fn split_ordered_functions(
        &mut self,
        plan: &PlanRef,
        aggregate: &AggregateExec,
        keys: Vec<PhysicalExprRef>,
    ) -> Result<Subplan> {
        let input = self.split(aggregate.input(), false)?;
        if has_whole_groups(&input, &keys) {
            return input.append(plan);
        } else if self.assumptions.can_measure()
            && can_route(&input.plan.schema(), &keys, &[])
            && !self.sample_hot_keys(&input, &keys)?
        {
            return self.shuffle_rows(input, keys).append(plan);
        }
        self.aggregate_in_two_phases(aggregate, input)
    }

    /// Splits an aggregate that exploits the order of its input, as if it did not. Otherwise all rows
    /// of a group that a window had divided would meet again in one task.
    fn split_unordered_aggregate(
        &mut self,
        plan: &PlanRef,
        aggregate: &AggregateExec,
        is_ordered: bool,
    ) -> Result<Subplan> {
        let input = self.split(aggregate.input(), false)?;
        let mut output = self.aggregate_in_two_phases(aggregate, input)?;
        if is_ordered {
            output.plan = restore_order(output.plan, plan);
        }
        Ok(output)
    }

    pub(super) fn aggregate_in_two_phases(
        &mut self,
        aggregate: &AggregateExec,
        input: Subplan,
    ) -> Result<Subplan> {
        let keys = aggregate.group_expr().output_exprs();
        Self::create_phases(aggregate, input, |states| self.collect_groups(states, keys))
    }

    /// Returns the final phase of `aggregate`, over `exchange_states` of its partial phase.
    pub(super) fn create_phases(
        aggregate: &AggregateExec,
        input: Subplan,
        exchange_states: impl FnOnce(Subplan) -> Subplan,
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
        let states = exchange_states(states);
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
        let (input, needs_sort) = self.split_unsorted_input(plan, is_ordered)?;
        self.append_to_groups(plan, keys, input, needs_sort)
    }

    pub(super) fn split_window(
        &mut self,
        plan: &PlanRef,
        keys: Vec<PhysicalExprRef>,
        is_ordered: bool,
    ) -> Result<Subplan> {
        let (top, divisible) = (self.take_rank_limit(plan), DivisibleWindow::from_plan(plan));
        // A semi join makes the estimated input far too small, and a needless rank limit costs little.
        let is_large_ranking = top.is_some()
            && self.options.skew_handling != SkewHandling::Off
            && estimate_scanned_bytes(plan) >= self.options.min_sampled_bytes;
        if (top.is_none() && divisible.is_none())
            || !is_large_ranking && !self.should_handle_skew(plan.children()[0])
        {
            return self.split_ordered_groups(plan, keys, is_ordered);
        }
        let (mut input, needs_sort) = self.split_unsorted_input(plan, is_ordered)?;
        if let Some(top) = top.filter(|_| !input.is_single()) {
            if !has_whole_groups(&input, &keys) {
                let reduced = self.append_top_per_key(plan, top, input)?;
                input = self.collect_groups(reduced, keys.clone());
            }
            input = self.append_top_per_key(plan, top, input)?;
            input.plan = rebuild_plan(plan, vec![restore_order(input.plan, plan.children()[0])])?;
            return Ok(input);
        } else if let Some(window) = divisible.filter(|_| !has_whole_groups(&input, &keys))
            && let Some(output) = self.split_divisible_window(&window, input.clone())?
        {
            return Ok(output);
        }
        self.append_to_groups(plan, keys, input, needs_sort)
    }

    /// Splits the input of `plan` without its sort, and returns whether it had one.
    fn split_unsorted_input(
        &mut self,
        plan: &PlanRef,
        is_ordered: bool,
    ) -> Result<(Subplan, bool)> {
        let child = plan.children()[0];
        let unsorted = strip_sort(child);
        let had_sort = !Arc::ptr_eq(child, &unsorted);
        let is_child_ordered = !had_sort && requires_child_order(plan, 0, is_ordered);
        Ok((self.split(&unsorted, is_child_ordered)?, had_sort))
    }

    /// Runs `plan` above `input`, with each group of `keys` in one task and in order.
    fn append_to_groups(
        &mut self,
        plan: &PlanRef,
        keys: Vec<PhysicalExprRef>,
        mut input: Subplan,
        mut needs_sort: bool,
    ) -> Result<Subplan> {
        let child = plan.children()[0];
        if !has_whole_groups(&input, &keys) {
            input = self.collect_groups(input, keys);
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

    pub(super) fn collect_groups(&mut self, input: Subplan, keys: Vec<PhysicalExprRef>) -> Subplan {
        if keys.is_empty() {
            Subplan { plan: self.gather_rows(input), distribution: Distribution::Single }
        } else {
            self.shuffle_rows(input, keys)
        }
    }
}

/// Returns whether rows of `input` that agree on `keys` are already in the same task.
pub(super) fn has_whole_groups(input: &Subplan, keys: &[PhysicalExprRef]) -> bool {
    input.is_single() || input.distribution.find_hashed_subset(keys).is_some()
}

pub(super) fn is_partial_aggregate(plan: &PlanRef) -> bool {
    plan.downcast_ref::<AggregateExec>()
        .is_some_and(|it| it.mode().output_mode() == AggregateOutputMode::Partial)
}

fn can_ignore_input_order(plan: &PlanRef, aggregate: &AggregateExec, is_ordered: bool) -> bool {
    *aggregate.mode() == AggregateMode::Single
        && aggregate.aggr_expr().iter().all(|function| function.order_bys().is_empty())
        && !reads_rows_in_order(plan)
        && (!is_ordered || plan.output_ordering().is_some())
}

/// If `plan` is a window, returns the `PARTITION BY` expressions that all its functions share.
pub(super) fn get_window_keys(plan: &PlanRef) -> Option<Vec<PhysicalExprRef>> {
    let functions = list_window_functions(plan)?;
    let mut keys = functions.first()?.partition_by().to_vec();
    keys.retain(|key| functions.iter().all(|function| function.partition_by().contains(key)));
    Some(keys)
}
