//! Late materialisation: decodes a row group's filter columns before it requests the others.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::NullArray;
use datafusion::physical_expr::expressions::LikeExpr;
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::utils::collect_columns;
use futures::future::try_join_all;
use shoal_core::Result;
use shoal_vector::Vector;

use super::{Indexes, MAX_CONCURRENT_ROW_GROUPS, is_large};
use crate::cache::CachedVectors;
use crate::decoder::{RowGroupDecoder, list_segment_row_counts};
use crate::detached::Phase;
use crate::loader::{SharedScan, fetch_columns};
use crate::memory::{Reservation, can_read_ahead};
use crate::row_group::{SelectedRowGroup, measure_chunks};
use crate::stream::yield_once;
use crate::value_lookup::build_index;
use crate::{ScanContext, Split};

/// The filter's columns may be one part in this many of a row group's missing bytes.
const MIN_SIZE_DIVISOR: u64 = 3;
/// A scan may have this many useless probes, and as many more for each useful one.
const USELESS_PROBE_ALLOWANCE: usize = 2;
/// If this many first segments match, the others are taken to match too.
const UNSELECTIVE_SEGMENT_COUNT: usize = 2;

/// Stops probing once a scan's filter has proved not to be selective.
#[derive(Default)]
pub(crate) struct ProbeHistory {
    useful_count: AtomicUsize,
    useless_count: AtomicUsize,
}

/// Returns whether the filter looks for particular values, in a small part of `row_group`.
pub(crate) fn should_probe(scan: &SharedScan, row_group: &SelectedRowGroup) -> bool {
    let ProbeHistory { useful_count, useless_count } = &scan.probes;
    let has_pattern =
        || scan.predicate.iter().flat_map(split_conjunction).any(|it| it.is::<LikeExpr>());
    let measure = |row_group: &SelectedRowGroup| measure_chunks(row_group.list_required_chunks());
    !row_group.is_probed
        && row_group.pages.is_none()
        && row_group.disk_bytes == 0
        && is_large(row_group)
        && useless_count.load(Relaxed) < USELESS_PROBE_ALLOWANCE * (useful_count.load(Relaxed) + 1)
        && (scan.list_value_lists().next().is_some() || has_pattern())
        && measure(&omit_other_columns(scan, row_group)) <= measure(row_group) / MIN_SIZE_DIVISOR
}

/// Probes the first of `row_groups`, and as many more as memory allows. Returns those that remain.
pub(crate) async fn probe_row_groups(
    context: &Arc<ScanContext>,
    scan: &SharedScan,
    splits: &[Split],
    row_groups: impl IntoIterator<Item = SelectedRowGroup>,
) -> Result<Vec<SelectedRowGroup>> {
    let (mut row_groups, mut probes, mut total_bytes) = (row_groups.into_iter(), Vec::new(), 0);
    for row_group in row_groups.by_ref().take(MAX_CONCURRENT_ROW_GROUPS) {
        total_bytes += omit_other_columns(scan, &row_group).get_uncached_bytes();
        probes.push(probe_row_group(context, scan, &splits[row_group.split_index], row_group));
        // Decoded pages and vectors take a multiple of the chunks' size.
        if 4 * total_bytes >= context.get_load_limit() || !can_read_ahead(4 * total_bytes) {
            break;
        }
    }
    Ok(try_join_all(probes).await?.into_iter().flatten().chain(row_groups).collect())
}

async fn probe_row_group(
    context: &Arc<ScanContext>,
    scan: &SharedScan,
    split: &Split,
    mut row_group: SelectedRowGroup,
) -> Result<Option<SelectedRowGroup>> {
    if !should_probe(scan, &row_group) {
        return Ok(Some(row_group));
    }
    let Some(segments) = find_matching_segments(context, scan, split, &row_group).await? else {
        context.counters.pruned_row_groups.increment(1);
        scan.probes.useful_count.fetch_add(1, Relaxed);
        return Ok(None);
    };
    row_group.is_probed = true;
    row_group.find_decoded_columns(context);
    row_group.pages =
        Indexes { context, split, row_group: &row_group }.select_pages(segments).await;
    let ProbeHistory { useful_count, useless_count } = &scan.probes;
    if row_group.pages.is_some() { useful_count } else { useless_count }.fetch_add(1, Relaxed);
    Ok(Some(row_group))
}

/// Returns a range of segments that has all rows that pass the filter, or `None` if none does.
async fn find_matching_segments(
    context: &Arc<ScanContext>,
    scan: &SharedScan,
    split: &Split,
    row_group: &SelectedRowGroup,
) -> Result<Option<Range<usize>>> {
    let mut probe = omit_other_columns(scan, row_group);
    probe.reservation = Reservation::new("a row group", probe.get_uncached_bytes())?;
    let (spec, splits) = (Some(scan.spec.clone()), Arc::from([split.clone()]));
    let loaded = fetch_columns(context, spec, splits, vec![probe], Phase::Compute).await?.remove(0);
    let (mut decoder, mut segments) =
        (RowGroupDecoder::new(context, scan, split, loaded)?, None::<Range<usize>>);
    while !decoder.is_finished() {
        let segment_index = decoder.segment_index;
        let mut segment = decoder.read_segment(context, &scan.spec, split).await?;
        // The plan's own filter decides whether an error is the query's.
        if scan.get_filter().apply(context, &mut segment).is_err() || !segment.selection.is_empty()
        {
            segments.get_or_insert(segment_index..0).end = segment_index + 1;
        }
        if segments == Some(0..UNSELECTIVE_SEGMENT_COUNT) {
            return Ok(Some(0..list_segment_row_counts(row_group.get_metadata()).count()));
        }
        yield_once().await;
    }
    for &key in &row_group.missing_indexes {
        build_index(context, key);
    }
    Ok(segments)
}

/// Returns `row_group`, as the first split, with NULL for the columns that the filter does not read.
fn omit_other_columns(scan: &SharedScan, row_group: &SelectedRowGroup) -> SelectedRowGroup {
    let create_nulls = |row_count| Vector::Plain(Arc::new(NullArray::new(row_count))).into();
    let vectors = list_segment_row_counts(row_group.get_metadata()).map(create_nulls).collect();
    let mut cached_columns =
        vec![Some(CachedVectors { vectors, memory_bytes: 0 }); row_group.cached_columns.len()];
    for column in scan.predicate.iter().flat_map(collect_columns) {
        cached_columns[column.index()] = row_group.cached_columns[column.index()].clone();
    }
    SelectedRowGroup { split_index: 0, cached_columns, row_filter: None, ..row_group.clone() }
}
