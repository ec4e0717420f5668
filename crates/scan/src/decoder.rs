//! The compute phase: turns a loaded row group into segments, and caches the columns it decodes.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use parquet::arrow::FieldLevels;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::RowGroupMetaData;
use shoal_vector::{Selection, Vector};

use crate::cache::{CachedVectors, ColumnCollector};
use crate::conversion::Converter;
use crate::direct::{DirectReader, open_direct_reader};
use crate::projection::ProjectedColumn;
use crate::row_group::LoadedRowGroup;
use crate::{ScanContext, ScanSpec, Segment, Split};

/// A segment's vectors fit the L2 cache, and decoding them takes a few milliseconds.
const MAX_SEGMENT_ROW_COUNT: u64 = 32 << 10;
/// A row group of wide rows has smaller segments, of about this size before compression.
const MAX_SEGMENT_BYTES: u64 = 16 << 20;

/// Reads one row group.
pub(crate) struct RowGroupDecoder {
    pub(crate) loaded: LoadedRowGroup,
    readers: Vec<ColumnReader>,
    segment_row_count: usize,
    segment_index: usize,
    /// The positions in the file of the rows that remain.
    positions: Range<u64>,
}

enum ColumnReader {
    Cached(CachedVectors),
    Decoding(ColumnDecoder),
}

#[derive(Default)]
struct ColumnDecoder {
    /// `None` once it has declined the column.
    direct_reader: Option<Box<dyn DirectReader>>,
    /// Opened when the direct reader declines a column that the file stores.
    array_reader: Option<Box<ParquetRecordBatchReader>>,
    collector: ColumnCollector,
}

impl RowGroupDecoder {
    pub(crate) fn new(context: &ScanContext, mut loaded: LoadedRowGroup) -> Self {
        let cached_columns = mem::take(&mut loaded.row_group.cached_columns);
        let row_group = &loaded.row_group;
        let segment_row_count = choose_segment_row_count(row_group.get_metadata());
        let open_reader = |(index, cached): (usize, Option<CachedVectors>)| {
            let column = &row_group.projection.columns[index];
            // Another query may have decoded the column since the load phase.
            let cached = cached
                .or_else(|| row_group.get_shared_column(index)?.get_vectors())
                .or_else(|| context.cache.get_column(row_group.get_column_key(column)));
            if let Some(cached) = cached {
                context.counters.column_hits.increment(1);
                return ColumnReader::Cached(cached);
            }
            context.counters.column_misses.increment(1);
            let direct_reader = open_direct_reader(&loaded, column, segment_row_count);
            ColumnReader::Decoding(ColumnDecoder { direct_reader, ..Default::default() })
        };
        let readers = cached_columns.into_iter().enumerate().map(open_reader).collect();
        let start = row_group.footer.row_group_positions[row_group.key.row_group_index];
        let positions = start..start + row_group.get_metadata().num_rows() as u64;
        Self { loaded, readers, segment_row_count, segment_index: 0, positions }
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.positions.is_empty()
    }

    /// Reads the next segment of a decoder that is not finished.
    pub(crate) fn read_segment(
        &mut self,
        context: &ScanContext,
        spec: &ScanSpec,
        split: &Split,
    ) -> Result<Segment> {
        let start = self.positions.start;
        let positions = start..self.positions.end.min(start + self.segment_row_count as u64);
        let row_count = (positions.end - start) as usize;
        self.positions.start = positions.end;

        let converter = Converter { constants: &split.constants, defaults: &spec.defaults };
        let column_count = self.readers.len();
        let read_vector = |index| self.read_vector(context, &converter, index, row_count);
        let mut columns = (0..column_count).map(read_vector).collect::<Result<Vec<_>>>()?;
        let keys = columns.split_off(spec.schema.fields().len());
        let mut segment = Segment {
            row_group: self.loaded.row_group.key,
            index: self.segment_index,
            columns,
            selection: Selection::new(row_count),
        };
        self.segment_index += 1;

        if let Some(row_filter) = &self.loaded.row_group.row_filter {
            let is_live = segment.get_or_derive_vector(context, row_filter.definition, || {
                let keys = keys.iter().map(Vector::to_array).collect::<Result<Vec<_>, _>>()?;
                let is_live =
                    row_filter.select_live_rows(positions, spec.key_columns.fields(), &keys);
                is_live.map(|is_live| Vector::from_array(&(Arc::new(is_live) as ArrayRef)))
            })?;
            segment.selection.retain_true(&is_live)?;
            let deleted_count = row_count - segment.selection.get_selected_count();
            context.counters.deleted_rows.increment(deleted_count as u64);
        }
        Ok(segment)
    }

    /// Returns the current segment of one of the projection's columns.
    fn read_vector(
        &mut self,
        context: &ScanContext,
        converter: &Converter,
        column_index: usize,
        row_count: usize,
    ) -> Result<Vector> {
        let ColumnDecoder { direct_reader, array_reader, collector } = match &mut self.readers
            [column_index]
        {
            ColumnReader::Cached(cached) => return Ok(cached.vectors[self.segment_index].clone()),
            ColumnReader::Decoding(decoder) => decoder,
        };
        let row_group = &self.loaded.row_group;
        let column = &row_group.projection.columns[column_index];
        let vector = match direct_reader.as_mut().and_then(|it| it.read_vector(row_count)) {
            Some(vector) => vector,
            None => {
                *direct_reader = None;
                if array_reader.is_none() && !column.column_indices.is_empty() {
                    let levels = row_group.projection.get_levels(column_index)?;
                    let reader = open_array_reader(
                        &self.loaded,
                        levels,
                        self.segment_row_count,
                        self.segment_index,
                    )?;
                    *array_reader = Some(Box::new(reader));
                }
                let decoded =
                    array_reader.as_mut().map(|it| read_array(it, row_count)).transpose()?;
                let ProjectedColumn { field, source, .. } = column;
                Vector::from_array(&converter.convert_field(
                    field,
                    source,
                    decoded.as_slice(),
                    row_count,
                )?)
            }
        };

        collector.add_vector(&vector, context.cache.get_max_column_bytes());
        if let Some(cached) = collector.take_column(row_group.get_metadata().num_rows() as usize) {
            row_group.publish_column(column_index, &cached);
            if context.cache.insert_column(row_group.get_column_key(column), cached) {
                for (_, range) in row_group.list_chunks(column) {
                    context.cache.remove_chunk(row_group.file, range);
                }
            }
        }
        Ok(vector)
    }
}

/// The result depends on the row group alone, so that all its cached columns are aligned.
fn choose_segment_row_count(row_group: &RowGroupMetaData) -> usize {
    let row_count = row_group.num_rows() as u64;
    let for_bytes = (row_group.total_byte_size().max(0) as u64).div_ceil(MAX_SEGMENT_BYTES);
    let segment_count = row_count.div_ceil(MAX_SEGMENT_ROW_COUNT).max(for_bytes);
    row_count.div_ceil(segment_count) as usize
}

/// Returns the number of rows in each segment of `row_group`.
pub(crate) fn list_segment_row_counts(row_group: &RowGroupMetaData) -> impl Iterator<Item = usize> {
    let (row_count, step) = (row_group.num_rows() as usize, choose_segment_row_count(row_group));
    (0..row_count).step_by(step).map(move |start| step.min(row_count - start))
}

/// Returns a reader whose next batch is the segment at `segment_index`.
fn open_array_reader(
    loaded: &LoadedRowGroup,
    levels: &FieldLevels,
    segment_row_count: usize,
    segment_index: usize,
) -> Result<ParquetRecordBatchReader> {
    let mut reader =
        ParquetRecordBatchReader::try_new_with_row_groups(levels, loaded, segment_row_count, None)?;
    for _ in 0..segment_index {
        read_array(&mut reader, segment_row_count)?;
    }
    Ok(reader)
}

fn read_array(reader: &mut ParquetRecordBatchReader, row_count: usize) -> Result<ArrayRef> {
    let batch = reader.next().transpose()?.filter(|batch| batch.num_rows() == row_count);
    let batch = batch.ok_or_else(|| {
        ParquetError::General("the pages of a row group do not match its row count".into())
    })?;
    Ok(batch.column(0).clone())
}
