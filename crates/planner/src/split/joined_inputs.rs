//! Joins of an incremental run whose build side is the changing output of another stage.
//!
//! Such an output is broadcast to a scan whatever its size, because the evaluator looks up only the keys
//! of the changed rows. Without an integer key of a scan, both sides are shuffled and kept by key.

use std::cmp::Reverse;
use std::iter::{successors, zip};
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::JoinSide;
use datafusion::physical_plan::joins::HashJoinExec;
use itertools::Itertools;
use shoal_core::{InputMode, StageIndex};
use shoal_scan::TableScanExec;

use super::Splitter;
use super::columns::{create_column, list_output_expressions, list_read_columns};
use super::distribution::get_column_index;
use super::join::Join;
use super::joined_tables::{JoinedTable, trace_scan_column};
use crate::analysis::{count_scanned_rows, has_limit, list_operators};
use crate::operators::Exchange;
use crate::time_bounds::has_time_bounds;
use crate::{PlanRef, StagedPlan};

/// A result of this size, such as a list of top values, often stays the same when its input changes.
const MAX_STABLE_ROW_COUNT: f64 = 100.0;

/// A broadcast stage of which a row of the tasks' scan depends only on the rows with its keys.
pub struct JoinedInput {
    /// That stage.
    pub stage: StageIndex,
    /// The schema of its output.
    pub schema: SchemaRef,
    /// Whether a NULL key matches another in one of the joins.
    pub matches_nulls: bool,
    /// The columns of its output that the joins read, in ascending order.
    pub read_columns: Vec<usize>,
    /// The index of an integer key among the columns of its output.
    pub key_index: usize,
    /// The columns of the tasks' scan that are joined with that key.
    pub probe_key_indices: Vec<usize>,
}

impl Splitter<'_> {
    /// Returns whether this is an incremental run, in which `plan` may differ between most refreshes.
    pub(super) fn is_changing(&self, plan: &PlanRef) -> bool {
        self.options.is_incremental
            && (has_time_bounds(plan)
                || count_scanned_rows(plan) > JoinedTable::MAX_WHOLE_ROW_COUNT as f64)
    }

    /// Returns whether [`Self::choose_followed_side`] decides the strategy of `join`.
    pub(super) fn has_changing_build(&self, join: &Join, small_side: Option<JoinSide>) -> bool {
        self.options.is_incremental
            && join.can_shuffle()
            && small_side.is_none_or(|side| self.is_changing(join.get_input(side)))
    }

    /// Returns the side to broadcast, or `None` for a shuffle.
    pub(super) fn choose_followed_side(
        &self,
        join: &Join,
        small_side: Option<JoinSide>,
    ) -> Option<JoinSide> {
        let is_followed = |&side: &JoinSide| trace_probe_key(join, side.negate()).is_some();
        let is_stable = |&side: &JoinSide| {
            self.estimator.estimate_rows(join.get_input(side)) <= MAX_STABLE_ROW_COUNT
        };
        self.list_build_sides(join).find(is_followed).or(small_side.filter(is_stable))
    }
}

/// Returns the index of the widest integer key of `join`, which usually has the most values.
fn choose_key(join: &Join) -> Option<usize> {
    let schema = join.get_input(JoinSide::Left).schema();
    let keys = zip(0.., join.get_keys(JoinSide::Left)).filter_map(|(index, key)| {
        let data_type = key.data_type(&schema).ok().filter(|it| it.is_signed_integer())?;
        Some((Reverse(data_type.primitive_width()), index))
    });
    keys.min().map(|(_, index)| index).filter(|_| join.can_shuffle())
}

/// Returns the scan of that key on `side`, and the key's index among its columns.
fn trace_probe_key<'a>(join: &Join<'a>, side: JoinSide) -> Option<(&'a TableScanExec, usize)> {
    let key = &join.get_keys(side)[choose_key(join)?];
    trace_scan_column(join.get_input(side), get_column_index(key)?)
}

/// If the build side of `join` only filters and projects a broadcast, returns that stage and the index
/// of the key among its columns.
fn trace_build_key(join: &Join) -> Option<(StageIndex, usize)> {
    let mut plan = join.get_input(JoinSide::Left);
    let mut index = get_column_index(&join.get_keys(JoinSide::Left)[choose_key(join)?])?;
    while let Some(outputs) = list_output_expressions(plan).filter(|_| !has_limit(plan)) {
        (plan, index) = (plan.children()[0], get_column_index(&outputs[index])?);
    }
    let input = Exchange::from_plan(plan)?.get_input();
    (input.mode == InputMode::Broadcast).then_some((input.stage, index))
}

/// Returns the columns of the `exchange` in the build side of `join` on which its output may depend.
fn list_build_columns(join: &Join, exchange: &PlanRef) -> Vec<usize> {
    let columns = Vec::from_iter((0..exchange.schema().fields().len()).map(Some));
    let has_filter =
        join.plan.downcast_ref::<HashJoinExec>().is_none_or(|it| it.filter().is_some());
    if has_filter || Exchange::from_plan(join.get_input(JoinSide::Left)).is_none() {
        return columns.into_iter().flatten().collect();
    }
    let probe = vec![None; join.get_input(JoinSide::Right).schema().fields().len()];
    let outputs = join.select_columns([&columns, &probe], None).into_iter().flatten();
    outputs.chain(list_read_columns(&join.get_keys(JoinSide::Left))).collect()
}

/// Gives each broadcast stage the key by which a join reads it, so that its state is kept by that key.
/// The stage still has one bucket.
pub(crate) fn add_broadcast_keys(mut plan: StagedPlan) -> StagedPlan {
    let joins = plan.list_fragments().flat_map(|it| list_operators(&it.plan));
    let keys = joins.filter_map(Join::from_plan).filter_map(|it| trace_build_key(&it));
    for (stage, key_index) in keys.collect_vec() {
        let fragment = &mut plan.stages[stage as usize].fragment;
        fragment.keys = vec![create_column(&fragment.plan.schema(), key_index)];
    }
    plan
}

/// Returns the stages that `fragment` only joins with its last leaf, which is `scan`.
pub fn list_joined_inputs(fragment: &PlanRef, scan: &TableScanExec) -> Vec<JoinedInput> {
    let probe_path = successors(Some(fragment), |operator| operator.children().pop());
    let joins = probe_path.filter_map(Join::from_plan).filter_map(|join| {
        let (probe, probe_key_index) = trace_probe_key(&join, JoinSide::Right)?;
        let is_followed =
            Arc::ptr_eq(probe.get_spec(), scan.get_spec()) && join.can_broadcast(JoinSide::Left);
        Some((trace_build_key(&join).filter(|_| is_followed)?, (probe_key_index, join)))
    });
    let create_input = |((stage, key_index), joins): (_, Vec<(usize, Join)>)| {
        let reads_stage =
            |it: &&PlanRef| Exchange::from_plan(it).is_some_and(|it| it.get_input().stage == stage);
        let readers = list_operators(fragment).filter(reads_stage).collect_vec();
        (readers.len() == joins.len()).then(|| JoinedInput {
            stage,
            schema: readers[0].schema(),
            matches_nulls: joins.iter().any(|it| it.1.matches_nulls()),
            read_columns: joins
                .iter()
                .flat_map(|it| list_build_columns(&it.1, readers[0]))
                .sorted()
                .dedup()
                .collect(),
            key_index,
            probe_key_indices: joins.iter().map(|it| it.0).unique().collect(),
        })
    };
    joins.into_group_map().into_iter().sorted_by_key(|it| it.0).filter_map(create_input).collect()
}
