//! Finds, by Parquet's column and offset indexes, the pages that hold the matching segments.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use futures::future::join_all;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::page_index::offset_index::PageLocation;
use rustc_hash::FxHashMap;

use super::Indexes;
use crate::cache::compute_hash;
use crate::decoder::{choose_segment_row_count, list_segment_row_counts};
use crate::error::run_decoder;
use crate::footer::get_chunk_range;
use crate::loader::SharedScan;
use crate::pruning::find_integer_bounds;
use crate::ranges::ColumnRange;
use crate::row_group::measure_chunks;

/// Part of a column cannot be cached, so it is read only if it is at most one in this many segments,
/// or if the caches have no room for the whole either.
const MIN_SEGMENT_DIVISOR: usize = 4;

/// The part of a row group that a scan reads.
pub(crate) struct PageSelection {
    pub(crate) segments: Range<usize>,
    /// By Parquet column index.
    pub(crate) columns: FxHashMap<usize, SelectedPages>,
}

pub(crate) struct SelectedPages {
    /// The dictionary page, which may be empty, and consecutive data pages.
    pub(crate) ranges: [Range<u64>; 2],
    /// The number of rows of those pages that precede the first segment.
    pub(crate) skipped_row_count: usize,
}

impl Indexes<'_> {
    /// Returns a range of segments that has all rows that pass the predicate of `scan`.
    pub(super) async fn find_matching_segments(&self, scan: &SharedScan) -> Range<usize> {
        let metadata = self.row_group.get_metadata();
        let mut rows = 0..metadata.num_rows() as usize;
        if let Some(matches) = &self.row_group.matches {
            rows = matches.rows[0] as usize..matches.rows[matches.rows.len() - 1] as usize + 1;
        }
        for ColumnRange { column_index, bounds, .. } in scan.get_predicate_ranges() {
            if let Some(matching) = self.find_matching_rows(*column_index, bounds.clone()).await {
                rows = rows.start.max(matching.start)..rows.end.min(matching.end);
            }
        }
        let step = choose_segment_row_count(metadata);
        if rows.is_empty() { 0..0 } else { rows.start / step..rows.end.div_ceil(step) }
    }

    async fn find_matching_rows(
        &self,
        column_index: usize,
        bounds: RangeInclusive<i128>,
    ) -> Option<Range<usize>> {
        let (row_group, (first, last)) = (self.row_group, bounds.into_inner());
        let index = row_group.projection.columns[column_index].find_unconverted_index()?;
        let (min, max) =
            find_integer_bounds(&row_group.footer, row_group.key.row_group_index, index)?;
        // A range that covers much of the row group's own will not exclude enough of its pages.
        let overlap = last.min(max.into()).saturating_sub(first.max(min.into()));
        if overlap >= (i128::from(max) - i128::from(min)) / self.get_segment_divisor() as i128 {
            return None;
        }
        let chunk = row_group.get_metadata().column(index);
        let (encoded, pages) = futures::join!(
            self.read_index(chunk.column_index_offset(), chunk.column_index_length()),
            self.locate_pages(chunk)
        );
        let (encoded, pages) = (encoded?, pages?);
        let statistics =
            run_decoder(&self.split.url, || decode_column_index(&encoded, chunk.column_type()))
                .ok();
        let statistics = statistics.filter(|it| it.num_pages() == pages.len() as u64)?;
        let get_bounds = |page| -> Option<(i128, i128)> {
            match &statistics {
                ColumnIndexMetaData::INT32(it) => {
                    Some(((*it.min_value(page)?).into(), (*it.max_value(page)?).into()))
                }
                ColumnIndexMetaData::INT64(it) => {
                    Some(((*it.min_value(page)?).into(), (*it.max_value(page)?).into()))
                }
                _ => None,
            }
        };
        let may_match = |&page: &usize| {
            get_bounds(page).is_none_or(|(min, max)| min > max || (min <= last && max >= first))
        };
        let get_first_row = |page: usize| {
            pages.get(page).map_or(row_group.get_metadata().num_rows(), |it| it.first_row_index)
                as usize
        };
        let span = (0..pages.len()).find(may_match).zip((0..pages.len()).rfind(may_match));
        Some(span.map_or(0..0, |(first_page, last_page)| {
            get_first_row(first_page)..get_first_row(last_page + 1)
        }))
    }

    /// Returns the pages of `segments` in all missing columns, unless whole chunks should be read.
    pub(super) async fn select_pages(&self, segments: Range<usize>) -> Option<Arc<PageSelection>> {
        let metadata = self.row_group.get_metadata();
        let segment_count = list_segment_row_counts(metadata).count();
        // A row group that is asked for again is worth caching.
        if segments.len() == segment_count
            || segments.len() * self.get_segment_divisor() > segment_count
            || self.can_cache_chunks()
                && self.context.history.record_key(compute_hash(self.row_group.key))
        {
            return None;
        }
        let (step, mut selections) = (choose_segment_row_count(metadata), Vec::new());
        for (_, column) in self.row_group.list_missing_columns() {
            // The pages of a struct's fields start at different rows.
            let [index] = column.column_indices[..] else { return None };
            selections
                .push(self.select_column_pages(index, segments.start * step..segments.end * step));
        }
        let columns: FxHashMap<_, _> =
            join_all(selections).await.into_iter().collect::<Option<_>>()?;
        // Only whole chunks can be streamed.
        let size_bytes: u64 =
            columns.values().flat_map(|it| &it.ranges).map(|it| it.end - it.start).sum();
        (size_bytes <= self.context.get_load_limit())
            .then(|| Arc::new(PageSelection { segments, columns }))
    }

    fn can_cache_chunks(&self) -> bool {
        measure_chunks(self.row_group.list_required_chunks())
            <= self.context.get_max_retained_bytes() as u64
    }

    fn get_segment_divisor(&self) -> usize {
        if self.can_cache_chunks() { MIN_SEGMENT_DIVISOR } else { 1 }
    }

    async fn select_column_pages(
        &self,
        index: usize,
        rows: Range<usize>,
    ) -> Option<(usize, SelectedPages)> {
        let chunk = self.row_group.get_metadata().column(index);
        let (pages, chunk_range) = (self.locate_pages(chunk).await?, get_chunk_range(chunk));
        let count_pages_before =
            |row: usize| pages.partition_point(|page| (page.first_row_index as usize) < row);
        let get_offset =
            |page: usize| pages.get(page).map_or(chunk_range.end, |it| it.offset as u64);
        let (first_page, end_page) =
            (count_pages_before(rows.start + 1) - 1, count_pages_before(rows.end));
        let ranges =
            [chunk_range.start..get_offset(0), get_offset(first_page)..get_offset(end_page)];
        let skipped_row_count = rows.start - pages[first_page].first_row_index as usize;
        Some((index, SelectedPages { ranges, skipped_row_count }))
    }

    /// Returns the data pages of `chunk`. They are in order, within the chunk, and start at row 0.
    async fn locate_pages(&self, chunk: &ColumnChunkMetaData) -> Option<Vec<PageLocation>> {
        let encoded =
            self.read_index(chunk.offset_index_offset(), chunk.offset_index_length()).await?;
        let pages = run_decoder(&self.split.url, || decode_offset_index(&encoded))
            .ok()?
            .page_locations()
            .clone();
        let is_valid = pages.first()?.first_row_index == 0
            && pages.iter().all(|page| get_chunk_range(chunk).contains(&(page.offset as u64)))
            && pages.is_sorted_by(|left, right| {
                left.offset < right.offset && left.first_row_index < right.first_row_index
            });
        is_valid.then_some(pages)
    }
}
