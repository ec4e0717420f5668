//! Reuses the partial results of fragments that repeat, such as a dashboard's on each refresh.
//!
//! A result is keyed by all that it depends on: the fragment, with its joined tables' files; the
//! splits, with their deletes; and those of the filter's `ranges` that the splits' statistics do
//! not prove. A refresh whose time range has moved thus computes only the segments at its edges.
//!
//! The unit is a task, so no key depends on how tasks are batched. Above those results stands a tree
//! of merged ones. Its shape follows from the keys, not from their positions, so a task that joins or
//! leaves a batch invalidates only its ancestors.

mod history;
mod units;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use shoal_core::QueryId;

pub(crate) use self::history::ReuseHistory;
use self::units::{Unit, UnitBuilder, sum_keys};
use crate::{ScanContext, Split, TableScanExec};

/// A unit's result is kept if it is about as small as the cached columns of its input and has fewer
/// rows, or if it is small at all.
const MAX_RESULT_BYTES_PER_ROW: u64 = 24;
const MIN_REDUCTION_FACTOR: u64 = 2;
const SMALL_UNIT_ROW_COUNT: u64 = 32 << 10;
const SMALL_RESULT_BYTES: u64 = 4 << 20;
const MAX_RESULT_BYTES: u64 = 64 << 20;
/// A merged result has two to this power parts, on average.
const FAN_OUT_BITS: u32 = 2;

/// The fragment for which [`TableScanExec::plan_reuse`] finds results.
#[derive(Clone, Copy)]
pub struct ReuseOptions {
    /// A hash of [`remove_split_details`](crate::remove_split_details) of the fragment, and of all
    /// its other inputs.
    pub fragment_key: u128,
    /// The query that runs it.
    pub query_id: QueryId,
    /// Whether the caller can compute [`PartialResult::Merged`].
    pub can_merge: bool,
}

/// How to get the output of a fragment for some splits.
pub enum PartialResult {
    /// These are its rows.
    Cached(CachedResult),
    /// Run the fragment over this scan.
    Computed(TableScanExec, Option<ResultSlot>),
    /// Reduce the rows of these parts further.
    Merged(Vec<Self>, ResultSlot),
}

impl PartialResult {
    fn measure_cached_bytes(&self) -> u64 {
        match self {
            Self::Cached(batches) => {
                batches.iter().map(|it| it.get_array_memory_size() as u64).sum()
            }
            Self::Computed(..) => 0,
            Self::Merged(parts, _) => parts.iter().map(Self::measure_cached_bytes).sum(),
        }
    }
}

/// Collects a [`PartialResult`] for the cache.
#[derive(Clone)]
pub struct ResultSlot {
    key: u128,
    /// The signature that is no longer cached if this result is too large.
    signature: Option<u128>,
    free_row_count: u64,
    free_bytes: u64,
    batches: Vec<RecordBatch>,
}

impl ResultSlot {
    fn for_unit(unit: &Unit, signature: u128) -> Self {
        let row_count = unit.count_rows();
        Self {
            signature: Some(signature),
            free_row_count: SMALL_UNIT_ROW_COUNT.max(row_count / MIN_REDUCTION_FACTOR),
            free_bytes: row_count
                .saturating_mul(MAX_RESULT_BYTES_PER_ROW)
                .clamp(SMALL_RESULT_BYTES, MAX_RESULT_BYTES),
            ..Self::new(unit.key)
        }
    }

    fn new(key: u128) -> Self {
        Self {
            key,
            signature: None,
            free_row_count: u64::MAX,
            free_bytes: MAX_RESULT_BYTES,
            batches: Vec::new(),
        }
    }

    /// Returns `None` if the result is too large to be worth caching.
    pub fn add_batch(mut self, context: &ScanContext, batch: RecordBatch) -> Option<Self> {
        let free_bytes = self.free_bytes.checked_sub(batch.get_array_memory_size() as u64);
        let Some((free_bytes, free_row_count)) =
            free_bytes.zip(self.free_row_count.checked_sub(batch.num_rows() as u64))
        else {
            context.history.record_large_result(self.signature?);
            return None;
        };
        self.batches.push(batch);
        Some(Self { free_bytes, free_row_count, ..self })
    }

    /// Caches the result, all of whose batches must have been added.
    pub fn publish_result(self, context: &ScanContext) {
        context.cache.insert_result(self.key, self.batches.into());
    }
}

impl TableScanExec {
    /// Returns results that together cover each of this scan's splits once. The splits belong to
    /// consecutive tasks, which have `task_lengths` of them.
    pub fn plan_reuse(
        &self,
        context: &ScanContext,
        options: ReuseOptions,
        task_lengths: &[usize],
    ) -> Vec<PartialResult> {
        let ReuseOptions { fragment_key, query_id, can_merge } = options;
        let is_recurring = context.history.record_signature(fragment_key, query_id);
        let scan = &self.with_fragment_key(is_recurring.then_some(fragment_key));
        let mut builder = UnitBuilder::new(context, self.get_shared_scan(), fragment_key);
        let mut remaining = self.get_splits();
        for &length in task_lengths {
            builder
                .add_task(remaining.split_off(..length).expect("the tasks have the scan's splits"));
        }
        assert!(remaining.is_empty(), "{} splits belong to no task", remaining.len());

        let (mut results, mut other_units) = (Vec::new(), Vec::new());
        for (signature, units) in builder.units {
            let Some(signature) =
                signature.filter(|&it| context.history.record_signature(it, query_id))
            else {
                other_units.extend(units);
                continue;
            };
            // New units change at every commit and small ones at the next compaction, so each kind has
            // a tree of its own.
            let mut trees = BTreeMap::<_, Vec<_>>::new();
            for unit in units {
                let kind = (
                    context.history.record_key(unit.key),
                    unit.count_rows() < SMALL_UNIT_ROW_COUNT,
                );
                trees.entry(kind).or_default().push(unit);
            }
            for units in
                trees.values().flat_map(|it| it.chunks(if can_merge { it.len() } else { 1 }))
            {
                results.extend(scan.find_results(context, signature, units));
            }
        }
        // An aggregate without keys has an output even for no rows.
        if results.is_empty() || !other_units.is_empty() {
            results.push(PartialResult::Computed(scan.with_units(&other_units), None));
        }
        results
    }

    fn with_units(&self, units: &[Unit]) -> Self {
        self.with_splits(
            units.iter().flat_map(|unit| &unit.splits).map(|it| Split::clone(it)).collect(),
        )
    }

    fn find_results(
        &self,
        context: &ScanContext,
        signature: u128,
        units: &[Unit],
    ) -> Vec<PartialResult> {
        let split_count = units.iter().map(|unit| unit.splits.len() as u64).sum();
        let key = sum_keys(units.iter().map(|unit| unit.key));
        if let Some(rows) = context.cache.get_result(key) {
            context.counters.result_hits.increment(split_count);
            return vec![PartialResult::Cached(rows)];
        }
        let get_level = |unit: &Unit| unit.key.trailing_zeros() / FAN_OUT_BITS;
        let Some(max_level) = units[1..].iter().map(get_level).max() else {
            context.counters.result_misses.increment(split_count);
            return vec![PartialResult::Computed(
                self.with_units(units),
                Some(ResultSlot::for_unit(&units[0], signature)),
            )];
        };
        let runs = units.chunk_by(|_, next| get_level(next) < max_level);
        let parts = Vec::from_iter(runs.flat_map(|run| self.find_results(context, signature, run)));
        // Merging pays only if the same units are asked for again, and if the result can be kept.
        let part_bytes: u64 = parts.iter().map(PartialResult::measure_cached_bytes).sum();
        match context.history.record_key(key) && part_bytes <= MAX_RESULT_BYTES {
            true => vec![PartialResult::Merged(parts, ResultSlot::new(key))],
            false => parts,
        }
    }
}

/// The batches of a cached result.
pub(crate) type CachedResult = Arc<[RecordBatch]>;
