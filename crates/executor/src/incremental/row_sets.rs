//! Reads which rows of its splits a scan selects, and compares that between two runs.

use std::collections::BTreeMap;
use std::iter::zip;
use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rustc_hash::FxHashMap;
use shoal_scan::{
    KeySet, RowMask, RowSet, RowSetReader, ScanContext, Split, TableScanExec, find_moved_rows,
    find_rows_in_range,
};

use super::create_fallback_error;
use crate::wrap_error;

const MAX_CONCURRENT_READS: usize = 32;

/// By [`TableScanExec::hash_stored_rows`].
pub(super) type RowSets = BTreeMap<u128, Arc<RowSet>>;
pub(super) type KeyedSplit<'a> = (u128, &'a Split);

/// The evaluator reads all files through its own cache, of which a query may fill only half.
#[derive(Debug, thiserror::Error)]
#[error("the columns of a scan exceed half of the cache")]
pub(super) struct ScanTooLarge;

/// Masked splits, which have the rows that enter a result and those that leave it.
pub(super) struct RowChanges {
    pub(super) added: Vec<Split>,
    pub(super) removed: Vec<Split>,
}

/// The values of a column whose rows count as changed.
pub(super) enum ChangedValues {
    Keys(KeySet),
    /// Timestamps, in the unit of the column.
    Times(RangeInclusive<i64>),
}

/// The row sets of two runs, and which of their rows count as unchanged.
pub(super) struct RowComparison<'a> {
    earlier: &'a RowSets,
    later: &'a RowSets,
    /// Of the splits that only one run has, the rows that the other has in another split.
    moved: FxHashMap<u128, RowMask>,
    /// The rows that both leave and enter, although both runs have them.
    affected: FxHashMap<u128, Vec<RowMask>>,
}

impl<'a> RowComparison<'a> {
    pub(super) fn new(earlier: &'a RowSets, later: &'a RowSets) -> Self {
        Self { earlier, later, moved: FxHashMap::default(), affected: FxHashMap::default() }
    }

    /// Counts the rows as unchanged whose columns in `scan` have only moved to another split.
    pub(super) async fn cancel_moved_rows(
        &mut self,
        context: &Arc<ScanContext>,
        scan: &TableScanExec,
    ) -> Result<()> {
        let [(removed_keys, removed), (added_keys, added)] =
            [[self.earlier, self.later], [self.later, self.earlier]].map(|[sets, others]| {
                let sets = sets.iter().filter(|(key, _)| !others.contains_key(key));
                sets.map(|(&key, rows)| (key, &**rows)).unzip::<_, _, Vec<_>, Vec<_>>()
            });
        if !removed.is_empty() && !added.is_empty() {
            let masks =
                find_moved_rows(context, scan, [&removed, &added]).await.map_err(wrap_error)?;
            self.moved = zip([removed_keys, added_keys].concat(), masks).collect();
        }
        Ok(())
    }

    /// Counts the rows as changed that have one of `values` in a column of `scan`.
    pub(super) async fn add_affected_rows(
        &mut self,
        context: &Arc<ScanContext>,
        scan: &TableScanExec,
        column_index: usize,
        values: &ChangedValues,
    ) -> Result<()> {
        let is_moved = |key| self.moved.contains_key(key) && !self.later.contains_key(key);
        let sets = self.later.iter().chain(self.earlier.iter().filter(|(key, _)| is_moved(*key)));
        let (set_keys, sets): (Vec<u128>, Vec<_>) = sets.map(|(&key, rows)| (key, &**rows)).unzip();
        let masks = match values {
            ChangedValues::Keys(keys) => keys.find_rows(context, scan, column_index, &sets).await,
            ChangedValues::Times(range) => {
                find_rows_in_range(context, scan, column_index, range, &sets).await
            }
        };
        for (key, rows) in zip(set_keys, masks?) {
            self.affected.entry(key).or_default().push(rows);
        }
        Ok(())
    }

    pub(super) fn list_changes(&self) -> RowChanges {
        let sides = [[self.later, self.earlier], [self.earlier, self.later]];
        let [added, removed] = sides.map(|[sets, others]| {
            let list_rows = |(key, it): (_, &Arc<RowSet>)| {
                self.find_changed_rows(key, it, others).confine_split(&it.split)
            };
            sets.iter().filter_map(list_rows).collect()
        });
        RowChanges { added, removed }
    }

    /// Returns the masked splits of the unchanged rows that have one of `keys` in a column of `scan`.
    pub(super) async fn find_unchanged_rows(
        &self,
        context: &Arc<ScanContext>,
        scan: &TableScanExec,
        column_index: usize,
        keys: &KeySet,
    ) -> Result<Vec<Split>> {
        let sets = Vec::from_iter(self.later.values().map(|rows| &**rows));
        let masks = zip(self.later, keys.find_rows(context, scan, column_index, &sets).await?);
        let splits = masks.filter_map(|((key, set), rows)| {
            rows.subtract_rows(&self.find_changed_rows(key, set, self.earlier))
                .confine_split(&set.split)
        });
        Ok(splits.collect())
    }

    /// Returns those of `rows`, which one run has for `key`, that differ in the run that has `others`.
    fn find_changed_rows(&self, key: &u128, rows: &Arc<RowSet>, others: &RowSets) -> RowMask {
        let (affected, other) =
            (self.affected.get(key).map_or(&[][..], Vec::as_slice), others.get(key));
        if affected.is_empty() && other.is_some_and(|other| Arc::ptr_eq(rows, other)) {
            return RowMask::default();
        }
        let shared = other.map(|it| &it.rows).or_else(|| self.moved.get(key));
        let shared = shared.cloned().unwrap_or_default();
        rows.rows.subtract_rows(&affected.iter().fold(shared, |rows, it| rows.subtract_rows(it)))
    }

    /// Returns the splits of both sides of [`Self::list_changes`].
    pub(super) fn list_changed_splits(&self) -> Vec<Split> {
        let RowChanges { added, removed } = self.list_changes();
        [added, removed].concat()
    }
}

/// Returns those of the `splits` of `scan` that may have rows.
pub(super) async fn select_splits<'a>(
    context: &ScanContext,
    reader: &RowSetReader,
    scan: &TableScanExec,
    splits: Vec<&'a Split>,
) -> Result<Vec<KeyedSplit<'a>>> {
    let checks = splits.iter().map(|split| reader.may_have_rows(context, split));
    let checks: Vec<_> = run_reads(checks.collect()).try_collect().await.map_err(wrap_error)?;
    let splits = splits.into_iter().zip(checks).filter(|(_, has_rows)| *has_rows);
    let splits =
        splits.map(|(it, _)| (TableScanExec::hash_stored_rows(context, it), it)).collect_vec();
    let sizes = splits.iter().map(|(_, split)| scan.estimate_cost_bytes(split));
    if !splits.iter().map(|(key, _)| key).all_unique() {
        Err(create_fallback_error("a table lists one file twice"))
    } else if sizes.fold(0, u64::saturating_add) > context.get_cache_capacity() / 2 {
        Err(wrap_error(ScanTooLarge))
    } else {
        Ok(splits)
    }
}

/// Returns the rows of `splits`. It reads only those for which `known` is out of date.
pub(super) async fn read_row_sets(
    context: &Arc<ScanContext>,
    reader: &RowSetReader,
    mut splits: Vec<KeyedSplit<'_>>,
    known: &RowSets,
) -> Result<RowSets> {
    let mut row_sets = RowSets::new();
    splits.retain(|&(key, split)| {
        let current = known.get(&key).and_then(|rows| reader.derive_row_set(rows, split));
        current.map(|rows| row_sets.insert(key, rows)).is_none()
    });
    let reads = splits.iter().map(|(_, split)| reader.read_row_set(context, split));
    let sets: Vec<_> = run_reads(reads.collect()).try_collect().await.map_err(wrap_error)?;
    row_sets.extend(splits.iter().zip(sets).map(|((key, _), rows)| (*key, Arc::new(rows))));
    Ok(row_sets)
}

/// Returns the estimated rows of the splits of `row_sets`, selected or not.
pub(super) fn count_rows(row_sets: &RowSets) -> u64 {
    row_sets.values().map(|rows| rows.split.row_count).fold(0, u64::saturating_add)
}

/// Returns the number of selected rows.
pub(super) fn count_selected_rows<'a>(row_sets: impl IntoIterator<Item = &'a Arc<RowSet>>) -> u64 {
    row_sets.into_iter().map(|set| set.rows.count_rows()).sum()
}

pub(super) fn count_masked_rows(splits: &[Split]) -> u64 {
    splits.iter().filter_map(|split| split.row_mask.as_deref()).map(RowMask::count_rows).sum()
}

pub(super) fn measure_row_sets(row_sets: &RowSets) -> usize {
    row_sets.values().map(|rows| rows.get_memory_bytes()).sum()
}

fn run_reads<F: Future>(reads: Vec<F>) -> impl Stream<Item = F::Output> {
    stream::iter(reads).buffered(MAX_CONCURRENT_READS)
}
