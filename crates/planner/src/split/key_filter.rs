//! Adds a [`KeyFilter`] to one input of a join, below the shuffles that it can relieve.

use std::sync::Arc;

use datafusion::common::{JoinSide, Result};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;

use super::columns::{ComputedColumns, list_columns, list_output_expressions, project_expressions};
use super::distribution::{Distribution, get_column_index, get_key_columns, is_identity};
use super::grouping::get_window_keys;
use super::join::{Join, SIDES};
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::analysis::{has_limit, is_deterministic, list_operators};
use crate::estimates::estimate_scanned_bytes;
use crate::nesting::run_with_stack;
use crate::operators::key_filter::{KeyFilter, MAX_KEY_COUNT};
use crate::ordering::{has_order, rebuild_plan};

/// A filter reads its source twice and delays the other input, so it must be expected to drop most rows.
pub(super) const MAX_PASSED_SHARE: f64 = 0.35;
/// How many times more a filter's source may read from tables than the input that it filters.
const MAX_SOURCE_COST_RATIO: u64 = 4;
/// An aggregate with fewer groups costs less than a filter, which would keep it from being fused.
const MIN_FILTERED_GROUP_COUNT: f64 = 500_000.0;
/// The same for the rows of a window's sort.
const MIN_FILTERED_SORT_ROW_COUNT: f64 = 100_000.0;

/// Returns a plan whose rows are filtered by the given keys.
type ApplyFilter<'a> = &'a dyn Fn(&PlanRef, &[PhysicalExprRef]) -> Result<PlanRef>;

#[derive(Clone, Copy)]
struct Filter<'a> {
    apply: ApplyFilter<'a>,
    /// A semi join is fused, so a join that probes its output can still be indexed.
    is_semi_join: bool,
}

impl Splitter<'_> {
    /// Splits the `inputs` of a shuffled `join`, and filters one by the other if that should pay.
    pub(super) fn split_filtered_inputs(
        &mut self,
        join: &Join,
        inputs: [PlanRef; 2],
    ) -> Result<[Subplan; 2]> {
        let side = SIDES.into_iter().rfind(|&side| self.should_filter_by_keys(join, side));
        // An incremental state cannot follow the changes of a filter.
        let side = side.filter(|_| !self.options.is_incremental);
        let [left, right] = inputs;
        let (source, mut target) =
            if side == Some(JoinSide::Left) { (right, left) } else { (left, right) };
        let mut source = self.split_input(&source)?;
        if let Some(side) = side {
            // The source runs twice, so it must be cheap and give the same keys.
            if !is_deterministic(&source.plan)
                || list_operators(&source.plan).any(|it| it.children().len() > 1)
            {
                source = self.shuffle_rows(source, join.get_keys(side.negate()));
            }
            target = self.add_key_filter(join, side, &target, source.clone())?;
        }
        let target = self.split_input(&target)?;
        Ok(if side == Some(JoinSide::Left) { [target, source] } else { [source, target] })
    }

    pub(super) fn should_filter_by_keys(&self, join: &Join, side: JoinSide) -> bool {
        let (target, source) = (join.get_input(side), join.get_input(side.negate()));
        // Estimates err upwards, and a source that is too large gives no filter.
        let is_profitable = || {
            self.estimator.estimate_matched_share(join, side) <= MAX_PASSED_SHARE
                && !self.is_reduced_by(target, source)
                && self.estimator.estimate_rows(source) <= 2.0 * MAX_KEY_COUNT as f64
                && estimate_scanned_bytes(source) / MAX_SOURCE_COST_RATIO
                    <= estimate_scanned_bytes(target)
        };
        join.drops_unmatched_rows(side)
            && join.can_shuffle()
            && (self.options.forces_join_rewrites || is_profitable())
    }

    /// Returns whether a filter of the input on `side` would precede a shuffle within that input.
    pub(super) fn can_push_key_filter(&self, join: &Join, side: JoinSide) -> Result<bool> {
        let pushed =
            self.push_key_filter(join.get_input(side), &join.get_keys(side), &|plan, _| {
                Ok(Arc::clone(plan))
            })?;
        Ok(pushed.is_some())
    }

    /// Returns `target`, the unsplit input on `side` of `join`, filtered by the keys of `source`.
    pub(super) fn add_key_filter(
        &mut self,
        join: &Join,
        side: JoinSide,
        target: &PlanRef,
        source: Subplan,
    ) -> Result<PlanRef> {
        let keys = project_expressions(source.plan, join.get_keys(side.negate()))?;
        let hashes = self
            .gather_rows(Subplan { plan: KeyFilter::HashKeys.create_plan(vec![keys]), ..source });
        let filter = self
            .broadcast_rows(Subplan::in_single_task(KeyFilter::Build.create_plan(vec![hashes])));
        let apply: ApplyFilter = &|plan, keys| {
            let mut columns = ComputedColumns::new(plan);
            let keys = keys.iter().map(|key| columns.add_column(key)).collect();
            let apply = KeyFilter::Apply { keys, column_count: plan.schema().fields().len() };
            Ok(apply.create_plan(vec![columns.into_plan()?, Arc::clone(&filter)]))
        };
        self.apply_key_filter(target, &join.get_keys(side), Filter { apply, is_semi_join: false })
    }

    pub(super) fn split_key_filter(&mut self, plan: &PlanRef) -> Result<Subplan> {
        let input = self.split(plan.children()[0], false)?;
        Ok(Subplan {
            plan: rebuild_plan(plan, vec![input.plan, Arc::clone(plan.children()[1])])?,
            ..input
        })
    }

    /// Applies the filter as far below the root of `plan` as its `keys` pass.
    fn apply_key_filter(
        &self,
        plan: &PlanRef,
        keys: &[PhysicalExprRef],
        filter: Filter,
    ) -> Result<PlanRef> {
        self.filter_inputs(plan, keys, filter, true)?.map_or_else(|| (filter.apply)(plan, keys), Ok)
    }

    /// Applies the filter below a large aggregate, window or shuffled join in `plan`, if `keys` pass through one.
    pub(super) fn push_key_filter(
        &self,
        plan: &PlanRef,
        keys: &[PhysicalExprRef],
        apply: ApplyFilter,
    ) -> Result<Option<PlanRef>> {
        self.filter_inputs(plan, keys, Filter { apply, is_semi_join: true }, false)
    }

    /// `is_profitable` tells whether the filter has passed an operator that it is worth relieving.
    fn filter_inputs(
        &self,
        plan: &PlanRef,
        keys: &[PhysicalExprRef],
        filter: Filter,
        is_profitable: bool,
    ) -> Result<Option<PlanRef>> {
        let has_stages = |it: &Subplan| !matches!(it.distribution, Distribution::Scan(_));
        if self.find_split_input(plan).is_some_and(has_stages) {
            return Ok(None);
        }
        let join = Join::from_plan(plan);
        let build_side = join.as_ref().and_then(|join| self.find_small_side(join));
        let indexed_side =
            join.as_ref().filter(|_| filter.is_semi_join).and_then(|it| self.find_indexed_side(it));
        let should_pass = if plan.is::<AggregateExec>() {
            self.options.forces_join_rewrites
                || self.estimator.estimate_rows(plan) >= MIN_FILTERED_GROUP_COUNT
        } else if plan.is::<SortExec>() {
            // An incremental run follows the changes of a window only directly above a scan.
            !self.options.is_incremental
                && (self.options.forces_join_rewrites
                    || self.estimator.estimate_rows(plan) >= MIN_FILTERED_SORT_ROW_COUNT)
        } else {
            join.is_some() && (is_profitable || build_side.is_none())
        };
        let mut children = plan.children().into_iter().cloned().collect_vec();
        let mut is_filtered = false;
        for (index, keys) in trace_keys(plan, keys) {
            let child = &children[index];
            let filtered = run_with_stack(|| match should_pass {
                // An unfiltered table is reused by later queries.
                _ if indexed_side.or(build_side).is_some_and(|side| side as usize == index) => {
                    Ok(None)
                }
                // A filter above a sort would have to keep its order.
                true if !has_order(child) => self.apply_key_filter(child, &keys, filter).map(Some),
                _ => self.filter_inputs(child, &keys, filter, is_profitable || should_pass),
            })?;
            if let Some(filtered) = filtered {
                (children[index], is_filtered) = (filtered, true);
            }
        }
        is_filtered.then(|| rebuild_plan(plan, children)).transpose()
    }
}

/// Returns the index of each input of `plan` that has columns equal to `keys`, with those columns.
/// Every value of `keys` occurs in that input, and dropping it there drops only its own rows.
pub(super) fn trace_keys(
    plan: &PlanRef,
    keys: &[PhysicalExprRef],
) -> Vec<(usize, Vec<PhysicalExprRef>)> {
    if has_limit(plan) { Vec::new() } else { trace_key_values(plan, keys) }
}

/// Like [`trace_keys`], but ignores a limit of `plan`, which dropping a value could affect.
pub(super) fn trace_key_values(
    plan: &PlanRef,
    keys: &[PhysicalExprRef],
) -> Vec<(usize, Vec<PhysicalExprRef>)> {
    let Some(columns) = get_key_columns(keys) else { return Vec::new() };
    if let Some(join) = Join::from_plan(plan) {
        let Some((side, keys)) = join.trace_columns(&columns) else { return Vec::new() };
        let other = join.find_equal_keys(side, &keys).map(|keys| (side.negate() as usize, keys));
        return [(side as usize, keys)].into_iter().chain(other).collect();
    }
    if let Some(partition_keys) = get_window_keys(plan) {
        let is_partition_key =
            |&column: &usize| partition_keys.iter().any(|it| get_column_index(it) == Some(column));
        return Vec::from_iter(columns.iter().all(is_partition_key).then(|| (0, keys.to_vec())));
    }
    let outputs = match plan.is::<SortExec>() || plan.is::<GlobalLimitExec>() || is_identity(plan) {
        true => list_columns(&plan.children()[0].schema()),
        false => {
            list_output_expressions(plan).or_else(|| list_group_keys(plan)).unwrap_or_default()
        }
    };
    let keys: Option<Vec<_>> = columns.iter().map(|&it| outputs.get(it).cloned()).collect();
    keys.filter(|keys| get_key_columns(keys).is_some()).map(|keys| (0, keys)).into_iter().collect()
}

/// If `plan` is an aggregate with one row for each value of its keys, returns them in terms of its input.
pub(super) fn list_group_keys(plan: &PlanRef) -> Option<Vec<PhysicalExprRef>> {
    let aggregate: &AggregateExec = plan.downcast_ref()?;
    (!aggregate.group_expr().has_grouping_set() && aggregate.limit_options().is_none())
        .then(|| aggregate.group_expr().input_exprs())
}
