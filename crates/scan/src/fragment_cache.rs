//! Reuses the partial results of fragments that repeat, such as a dashboard's on each refresh.
//!
//! A result is keyed by all that it depends on: the fragment, with its joined tables' files; the
//! splits, with their deletes; and those of the filter's `ranges` that the splits' statistics do
//! not prove. A refresh whose time range has moved thus computes only the files at its edges.
//!
//! The unit is a task, so no key depends on how tasks are batched. Above those results stands a tree
//! of merged ones. Its shape follows from the keys, not from their positions, so a task that joins or
//! leaves a batch invalidates only its ancestors.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use arrow::array::RecordBatch;
use quick_cache::sync::Cache;
use shoal_core::QueryId;

use crate::cache::{FileKey, compute_hash};
use crate::{ScanContext, Split, TableScanExec};

/// A result is kept if it takes less than a cached column of its input, or little at all.
const MAX_RESULT_BYTES_PER_ROW: u64 = 4;
const SMALL_RESULT_BYTES: u64 = 1 << 20;
const MAX_RESULT_BYTES: u64 = 32 << 20;
/// A merged result has two to this power parts, on average.
const FAN_OUT_BITS: u32 = 2;
const SIGNATURE_COUNT: usize = 16 << 10;
const UNIT_SLOT_COUNT: usize = 256 << 10;

/// What recent queries have asked for. Only what recurs is computed apart and kept.
pub(crate) struct ReuseHistory {
    /// A signature is a hash of a fragment and of the ranges that are not proven.
    signatures: Cache<u128, SignatureState>,
    /// Parts of the keys of units. A collision costs only time.
    units: Box<[AtomicU32]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SignatureState {
    FirstSeenIn(QueryId),
    HasLargeResults,
}

impl Default for ReuseHistory {
    fn default() -> Self {
        let units = (0..UNIT_SLOT_COUNT).map(|_| AtomicU32::new(0)).collect();
        Self { signatures: Cache::new(SIGNATURE_COUNT), units }
    }
}

impl ReuseHistory {
    /// Returns whether the results of `signature` are to be cached.
    fn record_signature(&self, signature: u128, query_id: QueryId) -> bool {
        let Some(known) = self.signatures.get(&signature) else {
            self.signatures.insert(signature, SignatureState::FirstSeenIn(query_id));
            return false;
        };
        matches!(known, SignatureState::FirstSeenIn(first) if first != query_id)
    }

    /// Returns whether `key` was recorded before.
    pub(crate) fn record_unit(&self, key: u128) -> bool {
        let tag = (key >> 96) as u32;
        self.units[(key >> 64) as usize % UNIT_SLOT_COUNT].swap(tag, Relaxed) == tag
    }
}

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

/// Collects a [`PartialResult`] for the cache.
#[derive(Clone)]
pub struct ResultSlot {
    key: u128,
    signature: u128,
    free_bytes: u64,
    batches: Vec<RecordBatch>,
}

impl ResultSlot {
    /// Returns `None` if the result is too large to be worth caching.
    pub fn add_batch(mut self, context: &ScanContext, batch: RecordBatch) -> Option<Self> {
        let Some(free_bytes) = self.free_bytes.checked_sub(batch.get_array_memory_size() as u64)
        else {
            context.history.signatures.insert(self.signature, SignatureState::HasLargeResults);
            return None;
        };
        self.batches.push(batch);
        Some(Self { free_bytes, ..self })
    }

    /// Caches the result, all of whose batches must have been added.
    pub fn publish_result(self, context: &ScanContext) {
        context.cache.insert_result(self.key, self.batches.into());
    }
}

/// The splits of one task that have one signature.
struct Unit<'a> {
    key: u128,
    splits: Vec<&'a Split>,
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
        let (mut results, mut other_splits) = (Vec::new(), Vec::new());
        for (signature, units) in self.list_units(context, fragment_key, task_lengths) {
            let Some(signature) =
                signature.filter(|&it| context.history.record_signature(it, query_id))
            else {
                other_splits.extend(units.into_iter().flat_map(|unit| unit.splits));
                continue;
            };
            // A group that is still growing would invalidate its ancestors at every commit.
            let (stable, new): (Vec<_>, Vec<_>) = units
                .into_iter()
                .partition(|unit| can_merge && context.history.record_unit(unit.key));
            let runs = new.chunks(1).chain((!stable.is_empty()).then_some(&stable[..]));
            results.extend(runs.map(|units| scan.find_result(context, signature, units)));
        }
        if results.is_empty() {
            results.push(PartialResult::Computed(scan.clone(), None));
        } else if !other_splits.is_empty() {
            let other_scan = scan.with_splits(other_splits.into_iter().cloned().collect());
            results.push(PartialResult::Computed(other_scan, None));
        }
        results
    }

    /// Returns the units of each signature. The splits whose footers are not cached have none.
    fn list_units(
        &self,
        context: &ScanContext,
        fragment_key: u128,
        task_lengths: &[usize],
    ) -> BTreeMap<Option<u128>, Vec<Unit<'_>>> {
        let (mut units, mut remaining) = (BTreeMap::<_, Vec<Unit>>::new(), self.get_splits());
        for &length in task_lengths {
            let mut by_signature = BTreeMap::<_, Vec<&Split>>::new();
            for split in remaining.split_off(..length).expect("the tasks have the scan's splits") {
                by_signature
                    .entry(self.compute_signature(context, fragment_key, split))
                    .or_default()
                    .push(split);
            }
            for (signature, splits) in by_signature {
                let key = sum_keys(splits.iter().map(|split| self.hash_split(signature, split)));
                units.entry(signature).or_default().push(Unit { key, splits });
            }
        }
        assert!(remaining.is_empty(), "{} splits belong to no task", remaining.len());
        units
    }

    fn compute_signature(
        &self,
        context: &ScanContext,
        fragment_key: u128,
        split: &Split,
    ) -> Option<u128> {
        let scan = self.get_shared_scan();
        let footer = context.cache.get_footer(FileKey::new(split))?;
        let projection = scan.get_projection(split, &footer.schema, false).ok()?;
        let unproven =
            scan.ranges.iter().filter(|range| !range.is_proven(split, &footer, &projection));
        Some(compute_hash((fragment_key, Vec::from_iter(unproven))))
    }

    fn hash_split(&self, signature: Option<u128>, split: &Split) -> u128 {
        let scan = self.get_shared_scan();
        let deletes =
            split.deletes.iter().map(|it| scan.group_keys.identify_deletes(&scan.spec, it));
        compute_hash((
            signature,
            FileKey::new(split),
            &split.range,
            &split.constants,
            Vec::from_iter(deletes),
        ))
    }

    fn find_result(&self, context: &ScanContext, signature: u128, units: &[Unit]) -> PartialResult {
        let splits = || units.iter().flat_map(|unit| unit.splits.iter().copied());
        let key = sum_keys(units.iter().map(|unit| unit.key));
        if let Some(rows) = context.cache.get_result(key) {
            context.counters.result_hits.increment(splits().count() as u64);
            return PartialResult::Cached(rows);
        }
        let row_count = splits().map(|split| split.row_count).fold(0, u64::saturating_add);
        let free_bytes = row_count
            .saturating_mul(MAX_RESULT_BYTES_PER_ROW)
            .clamp(SMALL_RESULT_BYTES, MAX_RESULT_BYTES);
        let slot = ResultSlot { key, signature, free_bytes, batches: Vec::new() };
        let get_level = |unit: &Unit| unit.key.trailing_zeros() / FAN_OUT_BITS;
        let Some(max_level) = units[1..].iter().map(get_level).max() else {
            context.counters.result_misses.increment(splits().count() as u64);
            return PartialResult::Computed(
                self.with_splits(splits().cloned().collect()),
                Some(slot),
            );
        };
        let parts = units.chunk_by(|_, next| get_level(next) < max_level);
        PartialResult::Merged(
            parts.map(|part| self.find_result(context, signature, part)).collect(),
            slot,
        )
    }
}

/// Returns the key of a multiset of hashes, whatever their order and grouping.
fn sum_keys(keys: impl Iterator<Item = u128>) -> u128 {
    keys.fold(0, u128::wrapping_add)
}

/// The batches of a cached result.
pub(crate) type CachedResult = Arc<[RecordBatch]>;
