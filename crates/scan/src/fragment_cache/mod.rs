//! Reuses the partial results of fragments that repeat, such as a dashboard's on each refresh.
//!
//! A result is keyed by all that it depends on: the fragment, with its joined tables' files; the
//! splits, with their deletes; and those of the filter's `ranges` that the splits' statistics do
//! not prove. A refresh whose time range has moved thus computes only the rows at its edges.
//!
//! The unit is a task, so no key depends on how tasks are batched. Above those results stands a
//! `tree` of merged ones, either on each worker or, for small results, in the `index`.

mod edge_rows;
mod history;
mod index;
mod key_sets;
mod moved_rows;
mod row_sets;
mod scope;
mod time_ranges;
mod tree;
mod units;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use shoal_core::QueryId;

pub(crate) use self::history::ReuseHistory;
pub(crate) use self::index::SharedIndex;
pub use self::index::{IndexLookup, ScopedResult};
pub use self::key_sets::{KeySet, find_rows_in_range};
pub use self::moved_rows::find_moved_rows;
pub use self::row_sets::{RowSet, RowSetReader};
pub use self::scope::{ResultScope, ScanScope};
pub use self::time_ranges::separate_row_sets;
use self::tree::find_results;
pub(crate) use self::units::hash_split;
use self::units::{Unit, UnitBuilder};
use crate::{ScanContext, Split, TableScanExec};

/// A unit's result is kept if it is about as small as the cached columns of its input and has fewer
/// rows, or if it is small at all.
const MAX_RESULT_BYTES_PER_ROW: u64 = 24;
const MIN_REDUCTION_FACTOR: u64 = 2;
const SMALL_UNIT_ROW_COUNT: u64 = 32 << 10;
const SMALL_RESULT_BYTES: u64 = 4 << 20;
const MAX_RESULT_BYTES: u64 = 64 << 20;

/// The fragment for which [`TableScanExec::plan_reuse`] finds results.
#[derive(Clone, Copy)]
pub struct ReuseOptions {
    /// A hash of [`remove_split_details`](crate::remove_split_details) of the fragment, and of all
    /// its other inputs.
    pub fragment_key: u128,
    /// The query that runs it.
    pub query_id: QueryId,
    /// What becomes of the results of the units.
    pub mode: ReuseMode,
}

/// What becomes of the results of the units, apart from being cached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReuseMode {
    /// Nothing.
    Separate,
    /// They are merged: the caller can compute [`PartialResult::Merged`].
    Merged,
    /// They are published to the result index.
    Published {
        /// Whether the index has covered other splits of the query, so that it is known to recur.
        is_refresh: bool,
    },
}

/// The answer of [`TableScanExec::plan_reuse`].
#[derive(Default)]
pub struct ReusePlan {
    /// Together they cover each split once.
    pub results: Vec<PartialResult>,
    /// What to publish once `results` have been read.
    pub publications: Vec<UnitResult>,
}

/// The cache entry that a unit's result is in, once it has been computed.
pub struct UnitResult {
    key: u128,
    scan: TableScanExec,
}

impl UnitResult {
    /// Returns the result, unless it was too large or has been evicted.
    pub fn read_result(&self, context: &ScanContext) -> Option<ScopedResult> {
        let rows = context.cache.get_result(self.key)?;
        let scope = ResultScope::new(context, self.scan.get_shared_scan(), self.scan.get_splits());
        Some(ScopedResult { scope, rows })
    }
}

/// How to get the output of a fragment for some splits.
pub enum PartialResult {
    /// These are its rows.
    Cached(CachedResult),
    /// Run the fragment over this scan.
    Computed(TableScanExec, Option<ResultSlot>),
    /// Reduce the rows of these parts further.
    Merged(Vec<Self>, Option<ResultSlot>),
}

impl PartialResult {
    /// Returns the batches of all cached results in this one, without merging them.
    pub fn list_cached_batches(&self) -> Vec<RecordBatch> {
        match self {
            Self::Cached(batches) => batches.to_vec(),
            Self::Computed(..) => Vec::new(),
            Self::Merged(parts, _) => parts.iter().flat_map(Self::list_cached_batches).collect(),
        }
    }

    fn measure_cached_bytes(&self) -> u64 {
        match self {
            Self::Cached(batches) => measure_result(batches) as u64,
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
    fn for_unit(unit: &Unit, signature: Option<u128>) -> Self {
        let row_count = unit.count_rows();
        Self {
            signature,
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
    ) -> ReusePlan {
        let ReuseOptions { fragment_key, query_id, mode } = options;
        let is_refresh = mode == ReuseMode::Published { is_refresh: true };
        let is_recurring = context.history.record_signature(fragment_key, query_id) || is_refresh;
        let is_published = matches!(mode, ReuseMode::Published { .. })
            && (is_refresh
                || context.history.record_signature(self.derive_index_key(fragment_key), query_id));
        let scan = &self.with_fragment_key(is_recurring.then_some(fragment_key));
        let mut builder = UnitBuilder::new(context, self.get_shared_scan(), options);
        let mut remaining = self.get_splits();
        for &length in task_lengths {
            builder
                .add_task(remaining.split_off(..length).expect("the tasks have the scan's splits"));
        }
        assert!(remaining.is_empty(), "{} splits belong to no task", remaining.len());

        let (mut plan, mut other_units) = (ReusePlan::default(), Vec::new());
        for (signature, units) in builder.units {
            if !signature.map_or(is_refresh, |it| context.history.record_signature(it, query_id)) {
                other_units.extend(units);
                continue;
            }
            if is_published {
                let whole =
                    units.iter().filter(|it| it.splits.iter().all(|it| it.restriction.is_none()));
                plan.publications.extend(
                    whole.map(|it| UnitResult { key: it.key, scan: scan.with_units([it]) }),
                );
            }
            // New units change at every commit and small ones at the next compaction, so each kind has
            // a tree of its own.
            let mut trees = BTreeMap::<_, Vec<_>>::new();
            for unit in &units {
                let kind = (
                    context.history.record_key(unit.key),
                    unit.count_rows() < SMALL_UNIT_ROW_COUNT,
                );
                trees.entry(kind).or_default().push((unit.key, unit));
            }
            let mut missed_count = 0;
            let mut compute_unit = |&unit: &&Unit| {
                missed_count += unit.splits.len();
                PartialResult::Computed(
                    scan.with_units([unit]),
                    Some(ResultSlot::for_unit(unit, signature)),
                )
            };
            for tree in trees.values() {
                for leaves in tree.chunks(if mode == ReuseMode::Merged { tree.len() } else { 1 }) {
                    plan.results.extend(find_results(context, leaves, &mut compute_unit));
                }
            }
            let split_count: usize = units.iter().map(|unit| unit.splits.len()).sum();
            context.counters.result_hits.increment((split_count - missed_count) as u64);
            context.counters.result_misses.increment(missed_count as u64);
        }
        if !other_units.is_empty() {
            plan.results.push(PartialResult::Computed(scan.with_units(&other_units), None));
        }
        plan
    }

    fn with_units<'a>(&self, units: impl IntoIterator<Item = &'a Unit<'a>>) -> Self {
        let splits = units.into_iter().flat_map(|unit| &unit.splits);
        self.with_splits(splits.map(|split| Split::clone(split)).collect())
    }
}

pub(crate) fn measure_result(batches: &[RecordBatch]) -> usize {
    batches.iter().map(RecordBatch::get_array_memory_size).sum()
}

/// The batches of a cached result.
pub type CachedResult = Arc<[RecordBatch]>;
