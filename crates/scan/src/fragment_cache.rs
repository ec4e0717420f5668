//! Reuses the partial results of fragments that repeat, such as a dashboard's on each refresh.
//!
//! A result is keyed by all that it depends on: the fragment, with its joined tables' files; the
//! splits, with their deletes; and those of the filter's `ranges` that the splits' statistics do
//! not prove. A refresh whose time range has moved thus computes only the files at its edges.
//!
//! Small splits share a result, so that merging results stays cheaper than computing them. They
//! are grouped by hash, so that a new file invalidates only one group.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use quick_cache::sync::Cache;
use shoal_core::QueryId;

use crate::cache::{FileKey, compute_hash};
use crate::{ScanContext, Split, TableScanExec};

/// The least number of input rows of a result, on average.
const MIN_GROUP_ROW_COUNT: u64 = 128 << 10;
/// A result is kept if it has this many times fewer rows than its input, or few rows at all.
const MIN_REDUCTION_FACTOR: u64 = 64;
const SMALL_ROW_COUNT: u64 = 256;
const HISTORY_LENGTH: usize = 16 << 10;

/// The recent signatures, each a hash of a fragment and of the ranges that are not proven. Only the
/// results of a signature that recurs are computed apart and kept.
pub(crate) struct SignatureHistory(Cache<u128, SignatureState>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum SignatureState {
    FirstSeenIn(QueryId),
    HasLargeResults,
}

impl Default for SignatureHistory {
    fn default() -> Self {
        Self(Cache::new(HISTORY_LENGTH))
    }
}

impl SignatureHistory {
    /// Returns whether the results of `signature` are to be cached.
    fn record_signature(&self, signature: u128, query_id: QueryId) -> bool {
        let Some(known) = self.0.get(&signature) else {
            self.0.insert(signature, SignatureState::FirstSeenIn(query_id));
            return false;
        };
        matches!(known, SignatureState::FirstSeenIn(first) if first != query_id)
    }
}

/// How to get the output of a fragment for the splits of one attempt.
#[derive(Default)]
pub struct ReusePlan {
    /// The output for the splits whose results were cached.
    pub cached_rows: Vec<RecordBatch>,
    /// Scans of the other splits. The fragment runs over each by itself.
    pub scans: Vec<(TableScanExec, Option<ResultSlot>)>,
}

/// Where the fragment's complete output for one scan is to be cached.
pub struct ResultSlot {
    key: u128,
    signature: u128,
    max_row_count: u64,
}

impl ResultSlot {
    /// Returns whether an output of `row_count` rows is worth caching.
    pub fn check_row_count(&self, context: &ScanContext, row_count: usize) -> bool {
        let is_small = row_count as u64 <= self.max_row_count;
        if !is_small {
            context.signatures.0.insert(self.signature, SignatureState::HasLargeResults);
        }
        is_small
    }

    /// Caches the output.
    pub fn insert_rows(self, context: &ScanContext, rows: Vec<RecordBatch>) {
        context.cache.insert_result(self.key, rows.into());
    }
}

impl TableScanExec {
    /// Divides this scan's splits by whether a result is cached, is to be cached, or neither.
    ///
    /// `fragment_key` is a hash of [`remove_ranges`](crate::remove_ranges) of the fragment, whose
    /// output must depend on nothing but its splits.
    pub fn plan_reuse(
        &self,
        context: &ScanContext,
        fragment_key: u128,
        query_id: QueryId,
    ) -> ReusePlan {
        let mut by_ranges = BTreeMap::<_, Vec<&Split>>::new();
        for split in self.get_splits() {
            by_ranges.entry(self.list_unproven_ranges(context, split)).or_default().push(split);
        }
        let mut plan = ReusePlan::default();
        let mut other_splits = Vec::new();
        for (range_indices, splits) in by_ranges {
            let hash_signature = |indices: Vec<usize>| {
                let ranges = indices.into_iter().map(|index| &self.get_shared_scan().ranges[index]);
                compute_hash((fragment_key, ranges.collect::<Vec<_>>()))
            };
            match range_indices.map(hash_signature) {
                Some(signature) if context.signatures.record_signature(signature, query_id) => {
                    self.find_results(context, signature, &splits, &mut plan);
                }
                _ => other_splits.extend(splits),
            }
        }
        if other_splits.len() == self.get_splits().len() {
            plan.scans.push((self.clone(), None));
        } else if !other_splits.is_empty() {
            plan.scans.push((self.with_splits(other_splits.into_iter().cloned().collect()), None));
        }
        plan
    }

    /// Returns the indices of the ranges that matter to `split`, unless its footer is not cached.
    fn list_unproven_ranges(&self, context: &ScanContext, split: &Split) -> Option<Vec<usize>> {
        let scan = self.get_shared_scan();
        let footer = context.cache.get_footer(FileKey::new(split))?;
        let projection = scan.get_projection(split, &footer.schema, false).ok()?;
        let is_unproven = |&index: &usize| {
            let mut row_groups = footer.list_row_groups(split);
            row_groups.any(|row_group| {
                scan.ranges[index].find_proven_minimum(&footer, row_group, &projection).is_none()
            })
        };
        Some((0..scan.ranges.len()).filter(is_unproven).collect())
    }

    fn find_results(
        &self,
        context: &ScanContext,
        signature: u128,
        splits: &[&Split],
        plan: &mut ReusePlan,
    ) {
        let row_count = splits.iter().map(|split| split.row_count).fold(0, u64::saturating_add);
        let group_count = 1 << (row_count / MIN_GROUP_ROW_COUNT).max(1).ilog2();
        let mut groups = BTreeMap::<u128, Vec<(u128, &Split)>>::new();
        for &split in splits {
            let hash = compute_hash(split);
            groups.entry(hash % group_count).or_default().push((hash, split));
        }
        for mut group in groups.into_values() {
            group.sort_unstable_by_key(|&(hash, _)| hash);
            let (hashes, splits): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            let key = compute_hash((signature, hashes));
            if let Some(rows) = context.cache.get_result(key) {
                context.counters.result_hits.increment(splits.len() as u64);
                plan.cached_rows.extend_from_slice(&rows);
                continue;
            }
            context.counters.result_misses.increment(splits.len() as u64);
            let row_count = splits.iter().map(|split| split.row_count).fold(0, u64::saturating_add);
            let max_row_count = SMALL_ROW_COUNT.max(row_count / MIN_REDUCTION_FACTOR);
            let scan = self.with_splits(splits.into_iter().cloned().collect());
            plan.scans.push((scan, Some(ResultSlot { key, signature, max_row_count })));
        }
    }
}

/// The batches of a cached result.
pub(crate) type CachedResult = Arc<[RecordBatch]>;
