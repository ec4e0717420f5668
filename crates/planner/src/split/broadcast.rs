//! Chooses the input of a join that is sent to every node, by its estimated or its measured size.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinSide, Result};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use itertools::Itertools;
use shoal_scan::TableScanExec;

use super::columns::{list_output_expressions, select_columns};
use super::distribution::Distribution;
use super::join::{Join, SIDES};
use super::key_ranges::restrict_key_ranges;
use super::sampling::Density;
use super::{Splitter, Subplan};
use crate::analysis::{count_scanned_rows, count_splits, is_deterministic, list_operators};
use crate::estimates::estimate_scanned_bytes;
use crate::operators::Exchange;
use crate::stages::PlannedStage;
use crate::{Fragment, JoinChoice, PlanRef};

/// An input of up to this size is broadcast even if a shuffle would move fewer bytes, because the
/// shuffle costs another stage.
pub(super) const CHEAP_BROADCAST_BYTES: u64 = 8 << 20;
/// Every node of a stage opens all embedded splits, and receives them in the fragment.
const MAX_EMBEDDED_SPLIT_COUNT: usize = 32;
const MAX_REPLICATED_SPLIT_COUNT: usize = 512;
/// The costs of filtering a cached row, of hashing one and of shuffling one, if adding one to a table
/// that its key indexes costs 1. See journal/join-planning.md.
const HASHED_ROW_COST: f64 = 3.0;
const SCANNED_ROW_COST: f64 = 0.2;
const SHUFFLED_ROW_COST: f64 = 12.0;
/// An index of dense keys fits in what the columns save by being coded. A hash table does not.
const HASHED_ROW_BYTES: u64 = 40;
/// A shuffled byte is also partitioned, and is not probed in a fused stage.
const BROADCAST_BYTES_PER_SHUFFLED_BYTE: u64 = 2;
/// A small input that keeps this share of its table costs each node less to read than to receive.
const MIN_REPLICATED_SHARE: f64 = 0.3;
/// One thread of each node builds the table, so most of the work must be in the probe.
const MAX_REPLICATED_ROWS_PER_PROBE_ROW: f64 = 2.0;
/// A costlier build delays its query by over half a second on a busy cluster.
const MAX_NODE_COST: f64 = 8e6;
/// A shuffle would compute a finished input again, so that may exceed its limit by this factor.
const FINISHED_INPUT_FACTOR: u64 = 2;
/// A join below an indexed one would shuffle its probe, its output and the indexed table, and sample them.
const AVOIDED_SHUFFLE_COUNT: f64 = 4.0;
/// Its broadcast may exceed the usual size limit by this factor.
const MEDIUM_LIMIT_FACTOR: u64 = 4;
/// The limit under [`JoinChoice::Forced`], which the inputs of small tests are on both sides of.
const FORCED_ROW_LIMIT: f64 = 4.0;

/// The input of a join that every node receives.
pub(super) struct Broadcast {
    pub(super) side: JoinSide,
    /// The leaf that reads it, if it has a stage already.
    pub(super) rows: Option<PlanRef>,
}

impl Splitter<'_> {
    /// Returns the side to broadcast according to the estimates.
    pub(super) fn choose_broadcast_side(&self, join: &Join) -> Option<JoinSide> {
        self.find_small_side(join).or_else(|| self.choose_replicated_side(join))
    }

    pub(super) fn find_small_side(&self, join: &Join) -> Option<JoinSide> {
        let estimate_bytes = |side| self.estimator.estimate_bytes(join.get_input(side));
        let side = self.list_build_sides(join).next()?;
        let is_small = estimate_bytes(side) < self.compute_limit_bytes(join, side, 1);
        // One task would have to hold the smaller input as well.
        let is_only_option =
            !join.can_shuffle() && estimate_bytes(side) <= estimate_bytes(side.negate());
        (is_small || is_only_option).then_some(side)
    }

    /// Returns whether a broadcast of `side` pays if a later join can then use an index.
    pub(super) fn is_medium_input(&self, join: &Join, side: JoinSide) -> bool {
        self.estimator.estimate_rows(join.get_input(side))
            < self.compute_medium_row_limit(join, side)
    }

    fn compute_medium_row_limit(&self, join: &Join, side: JoinSide) -> f64 {
        let (build, probe) = (join.get_input(side), join.get_input(side.negate()));
        let node_count = self.options.node_count.min(count_splits(probe)).max(1);
        let shuffle_cost = AVOIDED_SHUFFLE_COUNT * SHUFFLED_ROW_COST * count_scanned_rows(probe);
        let limit_bytes = (MEDIUM_LIMIT_FACTOR * self.options.broadcast_limit_bytes)
            .min(self.options.replicated_scan_limit_bytes / 2);
        f64::min(
            shuffle_cost / (HASHED_ROW_COST * node_count as f64),
            limit_bytes as f64 / self.estimator.estimate_width(build),
        )
    }

    /// Like [`Self::choose_broadcast_side`], but measures each input whose estimate could mislead.
    pub(super) fn choose_broadcast(&mut self, join: &Join) -> Result<Option<Broadcast>> {
        let expected_side = self.find_small_side(join);
        if self.has_changing_build(join, expected_side) {
            let side = self.choose_followed_side(join, expected_side);
            return Ok(side.map(|side| Broadcast { side, rows: None }));
        }
        let is_adaptive = match self.options.join_choice {
            JoinChoice::Estimated => false,
            JoinChoice::Measured => {
                estimate_scanned_bytes(join.plan) >= self.options.min_sampled_bytes
            }
            JoinChoice::Forced => true,
            JoinChoice::Broadcast(side) => {
                return Ok(Some(side)
                    .filter(|&it| join.can_broadcast(it))
                    .or(expected_side)
                    .map(|side| Broadcast { side, rows: None }));
            }
        };
        if let Some(&(_, side)) = self.medium_joins.iter().find(|it| Arc::ptr_eq(&it.0, join.plan))
            && Some(side) != expected_side
            && self.is_medium_input(join, side)
        {
            let row_limit = self.compute_medium_row_limit(join, side);
            return self.confirm_small_input(join, side, row_limit);
        }
        let replicated_side = self.choose_replicated_side(join);
        if let Some(side) = expected_side.filter(|_| expected_side == replicated_side)
            && let input = join.get_input(side)
            && self.estimator.estimate_rows(input)
                >= MIN_REPLICATED_SHARE * self.estimator.bound_rows(input)
            && !self.can_embed(input)
        {
            return self.replicate_input(join, side).map(Some);
        }
        if is_adaptive && join.can_shuffle() && self.options.broadcast_limit_bytes > 0 {
            for side in self.list_build_sides(join) {
                let broadcast = if Some(side) == expected_side {
                    let row_limit = self.compute_row_limit(join, side, FINISHED_INPUT_FACTOR);
                    self.confirm_small_input(join, side, row_limit)?
                } else {
                    self.is_sample_small(join, side, Some(side) == replicated_side)?
                        .then_some(Broadcast { side, rows: None })
                };
                if broadcast.is_some() {
                    return Ok(broadcast);
                }
            }
        } else if let Some(side) = expected_side {
            return Ok(Some(Broadcast { side, rows: None }));
        }
        replicated_side.map(|side| self.replicate_input(join, side)).transpose()
    }

    fn replicate_input(&self, join: &Join, side: JoinSide) -> Result<Broadcast> {
        let build_small_side = |operator: PlanRef| {
            let join = Join::from_plan(&operator)
                .filter(|it| self.find_small_side(it) == Some(JoinSide::Right));
            let Some(join) = join else { return Ok(Transformed::no(operator)) };
            let [probe, build] = SIDES.map(|side| Arc::clone(join.get_input(side)));
            join.replace_inputs(JoinSide::Right, build, probe).map(Transformed::yes)
        };
        let rows = Arc::clone(join.get_input(side)).transform_up(build_small_side)?.data;
        Ok(Broadcast { side, rows: Some(rows) })
    }

    /// Returns a side that all nodes can read for themselves at less cost than a shuffle of both.
    fn choose_replicated_side(&self, join: &Join) -> Option<JoinSide> {
        let side = self.list_build_sides(join).next().filter(|_| join.can_shuffle())?;
        let (build, probe) = (join.get_input(side), join.get_input(side.negate()));
        let is_fusible = |operator: &PlanRef| match Join::from_plan(operator) {
            Some(join) => {
                self.find_small_side(&join).is_some_and(|it| self.can_embed(join.get_input(it)))
            }
            None => operator.is::<TableScanExec>() || list_output_expressions(operator).is_some(),
        };
        let (row_cost, index_row_bytes) =
            match self.estimator.has_dense_key(build, &join.get_keys(side)) {
                true => (1.0, 0),
                false => (HASHED_ROW_COST, HASHED_ROW_BYTES),
            };
        let size_bytes = estimate_scanned_bytes(build).saturating_add(
            index_row_bytes * self.estimator.estimate_rows(build).min(u32::MAX.into()) as u64,
        );
        let is_allowed = list_operators(build).all(is_fusible)
            && is_deterministic(build)
            && size_bytes < self.options.replicated_scan_limit_bytes
            && count_splits(build) <= MAX_REPLICATED_SPLIT_COUNT
            && !self.should_filter_by_keys(join, side);
        let is_cheaper = || {
            let [build_count, probe_count] =
                [build, probe].map(|it| self.estimator.estimate_rows(it));
            let node_cost =
                row_cost * build_count + SCANNED_ROW_COST * self.estimator.bound_rows(build);
            let node_count = self.options.node_count.min(count_splits(probe));
            build_count <= MAX_REPLICATED_ROWS_PER_PROBE_ROW * probe_count
                && node_cost <= MAX_NODE_COST
                && node_count as f64 * node_cost < SHUFFLED_ROW_COST * (build_count + probe_count)
        };
        (is_allowed && is_cheaper()).then_some(side)
    }

    /// Returns the sides that may be broadcast, the smaller first.
    pub(super) fn list_build_sides(&self, join: &Join) -> impl Iterator<Item = JoinSide> + use<> {
        let sides = SIDES.into_iter().filter(|&side| join.can_broadcast(side));
        sides.sorted_by_key(|&side| self.estimator.estimate_bytes(join.get_input(side)))
    }

    /// Returns `factor` times the size at which a broadcast of `side` costs as much as a shuffle.
    fn compute_limit_bytes(&self, join: &Join, side: JoinSide, factor: u64) -> u64 {
        let probe_bytes = self.estimator.estimate_bytes(join.get_input(side.negate()));
        let size_bytes = CHEAP_BROADCAST_BYTES.max(
            probe_bytes.saturating_mul(BROADCAST_BYTES_PER_SHUFFLED_BYTE)
                / self.options.node_count.max(1) as u64,
        );
        size_bytes.saturating_mul(factor).min(self.options.broadcast_limit_bytes)
    }

    pub(super) fn compute_row_limit(&self, join: &Join, side: JoinSide, factor: u64) -> f64 {
        if self.options.join_choice == JoinChoice::Forced {
            return FORCED_ROW_LIMIT;
        }
        self.compute_limit_bytes(join, side, factor) as f64
            / self.estimator.estimate_width(join.get_input(side))
    }

    /// Computes the input on `side`, which is expected to be small. Returns `None` if it exceeds `row_limit`.
    fn confirm_small_input(
        &mut self,
        join: &Join,
        side: JoinSide,
        row_limit: f64,
    ) -> Result<Option<Broadcast>> {
        let input = join.get_input(side);
        if !self.assumptions.can_measure()
            || self.can_embed(input)
            || self.estimator.bound_rows(input) <= row_limit
        {
            return Ok(Some(Broadcast { side, rows: None }));
        }
        let rows = self.broadcast_input(input)?;
        let stage =
            Exchange::from_plan(&rows).expect("a broadcast is an exchange").get_input().stage;
        if self.assumptions.exceeds_row_limit(stage, row_limit as u64, false) {
            self.estimator.clamp_rows(input, row_limit, f64::INFINITY);
            return Ok(None);
        }
        Ok(Some(Broadcast { side, rows: Some(rows) }))
    }

    /// Counts the rows of a few tasks of the input on `side`, which is expected to be large.
    fn is_sample_small(
        &mut self,
        join: &Join,
        side: JoinSide,
        can_replicate: bool,
    ) -> Result<bool> {
        let input = join.get_input(side);
        let is_exact =
            list_operators(input).all(|it| it.children().is_empty() || it.is::<ProjectionExec>());
        // A sample would run the stages within the input before a filter could relieve them.
        let awaits_filter =
            self.should_filter_by_keys(join, side) && self.can_push_key_filter(join, side)?;
        let has_large_probe = self.options.join_choice == JoinChoice::Forced
            || self.estimator.estimate_typical_bytes(join.get_input(side.negate()))
                >= self.options.min_sampled_bytes;
        if !self.assumptions.can_measure() || is_exact || awaits_filter || !has_large_probe {
            return Ok(false);
        }
        let mut row_limit = self.compute_row_limit(join, side, 1);
        if can_replicate {
            row_limit = row_limit.min(MIN_REPLICATED_SHARE * self.estimator.bound_rows(input));
        }
        self.is_sample_within(input, row_limit)
    }

    /// Returns whether this plan is for the case that a sample suggests at most `row_limit` rows.
    pub(super) fn is_sample_within(&mut self, input: &PlanRef, row_limit: f64) -> Result<bool> {
        let Subplan { plan, distribution } = self.split_input(input)?;
        // A few splits have more than their share of a partial aggregate's groups.
        if matches!(distribution, Distribution::Scan(_))
            && list_operators(&plan).any(|it| it.is::<AggregateExec>())
        {
            return Ok(false);
        }
        let (tasks, scale, _) = self.sample_tasks(&distribution, Density::Sparse);
        let sample_limit = (row_limit / scale) as usize;
        let fragment = Fragment::new(Arc::new(LocalLimitExec::new(
            select_columns(plan, 0..0)?,
            sample_limit + 1,
        )));
        let stage = self.push_stage(PlannedStage { fragment, tasks });
        let is_small = !self.assumptions.exceeds_row_limit(stage, sample_limit as u64, true);
        if is_small {
            self.estimator.clamp_rows(input, 0.0, row_limit / 2.0);
        }
        Ok(is_small)
    }

    pub(super) fn split_broadcast_join(
        &mut self,
        join: &Join,
        Broadcast { side, rows }: Broadcast,
    ) -> Result<Subplan> {
        let (original, probe_side) = (join.get_input(side), side.negate());
        // Only the probe side: the build side's cache key should not depend on the other's files.
        let mut probe = Arc::clone(&restrict_key_ranges(join, self.options)?[probe_side as usize]);
        let mut build = rows.or_else(|| self.can_embed(original).then(|| Arc::clone(original)));
        if self.should_filter_by_keys(join, probe_side)
            && self.can_reduce_input(&probe, original)
            && self.can_push_key_filter(join, probe_side)?
        {
            let rows = build.map_or_else(|| self.broadcast_input(original), Ok)?;
            self.estimator.copy_estimate(original, &rows);
            let (source, keys) =
                ((Arc::clone(&rows), join.get_keys(side)), join.get_keys(probe_side));
            probe = self.push_semi_join(join, &source, &probe, &keys)?.unwrap_or(probe);
            build = Some(rows);
        }
        let probe = self.split_input(&probe)?;
        let build = match build {
            Some(build) => build,
            None if probe.is_single() => {
                self.split_input(original).map(|rows| self.gather_rows(rows))?
            }
            None => self.broadcast_input(original)?,
        };
        Ok(Subplan {
            plan: join.replace_inputs(side, build, probe.plan)?,
            distribution: join.map_distribution(probe_side, probe.distribution),
        })
    }

    pub(super) fn broadcast_input(&mut self, input: &PlanRef) -> Result<PlanRef> {
        self.split_input(input).map(|rows| self.broadcast_rows(rows))
    }

    /// Returns whether every node may compute `plan` for itself, which saves a stage.
    fn can_embed(&self, plan: &PlanRef) -> bool {
        let is_small = count_splits(plan) <= MAX_EMBEDDED_SPLIT_COUNT
            && estimate_scanned_bytes(plan) < self.options.embedded_scan_limit_bytes
            && !self.is_changing(plan);
        Exchange::from_plan(plan).is_some() || is_small && is_deterministic(plan)
    }
}
