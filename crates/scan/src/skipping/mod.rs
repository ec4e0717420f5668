//! Avoids reading the parts of uncached row groups that a selective filter rejects.
//!
//! Each method costs a round trip, so it is tried only where the row group is large. Each is only a
//! shortcut: an index that cannot be read or decoded excludes nothing.

mod bloom;
mod page_index;
mod probe;

use bytes::Bytes;
use futures::future::join_all;

pub(crate) use self::page_index::PageSelection;
pub(crate) use self::probe::{ProbeHistory, probe_row_groups, should_probe};
use crate::loader::SharedScan;
use crate::row_group::{SelectedRowGroup, measure_chunks};
use crate::{ScanContext, Split};

/// Reading less than this takes little longer than reading an index.
const MIN_SKIPPED_BYTES: u64 = 1 << 20;
const MAX_INDEX_BYTES: u64 = 4 << 20;
/// Bounds the memory of the indexes that are being read.
const MAX_CONCURRENT_ROW_GROUPS: usize = 16;

/// Removes or narrows `row_groups` by their Bloom filters and page indexes.
pub(crate) async fn apply_indexes(
    context: &ScanContext,
    scan: &SharedScan,
    splits: &[Split],
    row_groups: &mut Vec<SelectedRowGroup>,
) {
    let is_filtered = scan.predicate.is_some() || !scan.get_value_conditions().is_empty();
    if !is_filtered || !row_groups.iter().any(is_large) {
        return;
    }
    let mut may_match = Vec::with_capacity(row_groups.len());
    for row_groups in row_groups.chunks_mut(MAX_CONCURRENT_ROW_GROUPS) {
        let mut checks = Vec::new();
        for row_group in row_groups {
            checks.push(check_indexes(context, scan, &splits[row_group.split_index], row_group));
        }
        may_match.extend(join_all(checks).await);
    }
    let (mut may_match, selected_count) = (may_match.into_iter(), row_groups.len());
    row_groups.retain(|_| may_match.next() == Some(true));
    context.counters.pruned_row_groups.increment((selected_count - row_groups.len()) as u64);
}

/// Returns whether `row_group` may have a matching row.
async fn check_indexes(
    context: &ScanContext,
    scan: &SharedScan,
    split: &Split,
    row_group: &mut SelectedRowGroup,
) -> bool {
    let is_on_disk = |(_, column)| {
        let key = row_group.get_column_key(column);
        context.disk_cache.as_ref().is_some_and(|disk| disk.get_column_bytes(key).is_some())
    };
    if !is_large(row_group) || row_group.list_missing_columns().all(is_on_disk) {
        return true;
    }
    let indexes = Indexes { context, split, row_group };
    let (may_contain, segments) =
        futures::join!(indexes.check_bloom_filters(scan), indexes.find_matching_segments(scan));
    if !may_contain || segments.is_empty() {
        return false;
    }
    row_group.pages = indexes.select_pages(segments).await;
    true
}

fn is_large(row_group: &SelectedRowGroup) -> bool {
    measure_chunks(row_group.list_required_chunks()) >= MIN_SKIPPED_BYTES
}

/// Reads the indexes of one row group, through the cache.
struct Indexes<'a> {
    context: &'a ScanContext,
    split: &'a Split,
    row_group: &'a SelectedRowGroup,
}

impl Indexes<'_> {
    async fn read_index(&self, offset: Option<i64>, length: Option<i32>) -> Option<Bytes> {
        let length = u64::try_from(length?).ok().filter(|&length| length <= MAX_INDEX_BYTES)?;
        let start = u64::try_from(offset?).ok()?;
        let range = start..start + length;
        let read = async {
            let response = self.context.read_range(self.split, range.clone()).await?;
            Ok(Bytes::copy_from_slice(&response))
        };
        self.context.cache.wait_for_chunk(self.row_group.file, range.clone(), read).await.ok()
    }
}
