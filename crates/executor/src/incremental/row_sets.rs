//! Reads which rows of its splits a scan selects, and compares that between two runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::Result;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rustc_hash::FxHashMap;
use shoal_scan::{RowMask, RowSet, RowSetReader, ScanContext, Split, TableScanExec};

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
#[derive(Default)]
pub(super) struct RowChanges {
    pub(super) added: Vec<Split>,
    pub(super) removed: Vec<Split>,
}

impl RowChanges {
    /// Returns the rows that are in only one of two runs. Those of a split that are `affected` both
    /// leave and enter.
    pub(super) fn between(
        earlier: &RowSets,
        later: &RowSets,
        affected: &FxHashMap<u128, Vec<RowMask>>,
    ) -> Self {
        let subtract_stable_rows = |key, rows: &Arc<RowSet>, other: Option<&Arc<RowSet>>| {
            let Some(other) = other else { return rows.rows.confine_split(&rows.split) };
            let affected = affected.get(key).map_or(&[][..], Vec::as_slice);
            if affected.is_empty() && Arc::ptr_eq(rows, other) {
                return None;
            }
            let stable =
                affected.iter().fold(other.rows.clone(), |rows, it| rows.subtract_rows(it));
            rows.rows.subtract_rows(&stable).confine_split(&rows.split)
        };
        let [added, removed] = [[later, earlier], [earlier, later]].map(|[sets, others]| {
            let splits =
                sets.iter().map(|(key, it)| subtract_stable_rows(key, it, others.get(key)));
            splits.flatten().collect()
        });
        Self { added, removed }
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
        let current = known.get(&key).filter(|rows| reader.is_current(rows, split));
        row_sets.extend(current.map(|rows| (key, Arc::clone(rows))));
        current.is_none()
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

pub(super) fn measure_row_sets(row_sets: &RowSets) -> usize {
    row_sets.values().map(|rows| rows.get_memory_bytes()).sum()
}

fn run_reads<F: Future>(reads: Vec<F>) -> impl Stream<Item = F::Output> {
    stream::iter(reads).buffered(MAX_CONCURRENT_READS)
}
