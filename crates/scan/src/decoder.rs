//! The compute phase: turns a loaded row group into segments, and caches the columns it decodes.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use futures::future::try_join_all;
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowSelector};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::RowGroupMetaData;
use shoal_vector::{CodedVector, Codes, PackedVector, Selection, Values, Vector};
use tokio::sync::Notify;

use crate::cache::{CachedVectors, ColumnCollector};
use crate::conversion::{Converter, report_failed_conversion};
use crate::deletes::LiveRows;
use crate::derived::DerivedColumns;
use crate::direct::{DirectReader, open_direct_reader};
use crate::error::run_decoder;
use crate::loader::SharedScan;
use crate::page_stream::PageStream;
use crate::projection::ProjectedColumn;
use crate::pruning::find_integer_bounds;
use crate::row_group::{LoadedRowGroup, SelectedRowGroup, measure_chunks};
use crate::segment::SegmentKey;
use crate::{POSITION_FIELD_ID, get_field_id};
use crate::{RowOrigin, ScanContext, ScanSpec, Segment, Split};
use arrow::array::Int64Array;

/// A segment's vectors fit the L2 cache, and decoding them takes a few milliseconds.
pub(crate) const MAX_SEGMENT_ROW_COUNT: usize = 32 << 10;
/// A row group of wide rows has smaller segments, of about this size before compression.
const MAX_SEGMENT_BYTES: u64 = 16 << 20;
/// Lists of repeated values have far more elements than encoded bytes.
const MAX_SEGMENT_ELEMENT_COUNT: u64 = 2 << 20;

/// Reads one row group.
pub(crate) struct RowGroupDecoder {
    pub(crate) loaded: LoadedRowGroup,
    readers: Vec<ColumnReader>,
    streams: Vec<PageStream>,
    segment_row_count: usize,
    segment_count: usize,
    /// The index of the next segment.
    pub(crate) segment_index: usize,
    /// The positions in the file of the rows that remain.
    positions: Range<u64>,
    /// The size of the vectors in each column's collector.
    retained_bytes: Vec<usize>,
    /// The results of the row filter so far.
    live_rows: Vec<LiveRows>,
    derived: Arc<DerivedColumns>,
}

enum ColumnReader {
    Cached(CachedVectors),
    Decoding(Arc<SharedDecoder>),
}

/// Decodes a column once for all scans that are reading it: the first to need a segment decodes that.
#[derive(Default)]
pub(crate) struct SharedDecoder {
    decoder: Mutex<ColumnDecoder>,
    unlocked: Notify,
}

impl SharedDecoder {
    /// Returns `None` while another thread is using the decoder.
    fn try_use_decoder<T>(&self, operation: impl FnOnce(&mut ColumnDecoder) -> T) -> Option<T> {
        struct NotifyOnDrop<'a>(&'a Notify);
        impl Drop for NotifyOnDrop<'_> {
            fn drop(&mut self) {
                self.0.notify_waiters();
            }
        }
        let decoder = self.decoder.try_lock()?;
        // They are dropped in the reverse order, also by a panic.
        let _notification = NotifyOnDrop(&self.unlocked);
        let mut decoder = decoder;
        Some(operation(&mut decoder))
    }

    /// It holds no thread meanwhile, and no place in a queue that a more urgent scan would wait behind.
    async fn wait_until_unlocked(&self) {
        let unlocked = self.unlocked.notified();
        if self.decoder.is_locked() {
            unlocked.await;
        }
    }
}

#[derive(Default)]
struct ColumnDecoder {
    /// The index of the segment that the readers return next, once they are open.
    segment_index: Option<usize>,
    has_failed: bool,
    /// Set once `collector` has had all segments.
    column: Option<CachedVectors>,
    /// `None` once it has declined the column.
    direct_reader: Option<Box<dyn DirectReader>>,
    /// Opened when the direct reader declines a column that the file stores.
    array_reader: Option<Box<ParquetRecordBatchReader>>,
    collector: ColumnCollector,
}

impl RowGroupDecoder {
    pub(crate) fn new(
        context: &Arc<ScanContext>,
        scan: &SharedScan,
        split: &Split,
        mut loaded: LoadedRowGroup,
    ) -> shoal_core::Result<Self> {
        let row_group = &mut loaded.row_group;
        row_group.find_decoded_columns(context);
        row_group
            .reservation
            .grow_to("decoding a row group", row_group.estimate_decoding_bytes())?;
        let chunk_bytes = measure_chunks(row_group.list_required_chunks());
        let mut streams = Vec::new();
        for (index, range) in
            row_group.list_required_chunks().filter(|it| row_group.is_streamed(&it.1))
        {
            let window_bytes = context.get_load_limit() / (chunk_bytes / (range.end - range.start));
            let stream = PageStream::new(
                context,
                split,
                row_group.get_metadata().column(index),
                window_bytes,
            );
            loaded.page_queues.push((index, stream.queue.clone()));
            streams.push(stream);
        }

        let cached_columns = mem::take(&mut row_group.cached_columns);
        let restored = mem::take(&mut row_group.derived_columns);
        let row_group = &loaded.row_group;
        let segment_row_count = choose_segment_row_count(row_group.get_metadata());
        let open_reader = |(cached, column): (Option<CachedVectors>, &ProjectedColumn)| {
            if let Some(cached) = cached {
                context.counters.column_hits.increment(1);
                return ColumnReader::Cached(cached);
            }
            context.counters.column_misses.increment(1);
            // Selected pages and streams belong to this scan.
            let is_shared = row_group.pages.is_none()
                && streams.is_empty()
                && !column.column_indices.is_empty();
            ColumnReader::Decoding(match is_shared {
                true => context.shared_decoders.get_or_create(row_group.get_column_key(column)),
                false => Arc::default(),
            })
        };
        let readers =
            cached_columns.into_iter().zip(&row_group.projection.columns).map(open_reader);
        let readers = Vec::from_iter(readers);
        let segments = row_group.pages.as_ref().map_or(0..usize::MAX, |it| it.segments.clone());
        let get_position = |segment_index: usize| {
            let row_index = (segment_index.saturating_mul(segment_row_count) as u64)
                .min(row_group.get_metadata().num_rows() as u64);
            row_group.footer.row_group_positions[row_group.key.row_group_index]
                .saturating_add(row_index)
        };
        let segment_count =
            (row_group.get_metadata().num_rows() as usize).div_ceil(segment_row_count);
        let derived = DerivedColumns::new(
            context,
            (row_group.key, segment_count),
            scan.get_signatures(),
            restored,
        );
        Ok(Self {
            positions: get_position(segments.start)..get_position(segments.end),
            segment_count,
            derived: Arc::new(derived),
            retained_bytes: vec![0; readers.len()],
            loaded,
            readers,
            streams,
            segment_row_count,
            segment_index: segments.start,
            live_rows: Vec::new(),
        })
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.positions.is_empty()
    }

    /// Reads the next segment of a decoder that is not finished. It waits only for streamed chunks, and
    /// for segments that other threads are decoding.
    pub(crate) async fn read_segment(
        &mut self,
        context: &ScanContext,
        spec: &ScanSpec,
        split: &Split,
    ) -> shoal_core::Result<Segment> {
        let read = async {
            if !self.streams.is_empty() {
                let row_count = ((self.segment_index + 1) * self.segment_row_count) as u64;
                try_join_all(self.streams.iter_mut().map(|stream| stream.queue_rows(row_count)))
                    .await?;
            }
            let start = self.positions.start;
            let positions = start..self.positions.end.min(start + self.segment_row_count as u64);
            let mut columns = vec![None; self.readers.len()];
            let converter = Converter { constants: &split.constants, defaults: &spec.defaults };
            while let Some(busy) = run_decoder(&split.url, || {
                self.read_vectors(context, &converter, &positions, &mut columns)
            })? {
                busy.wait_until_unlocked().await;
            }
            self.positions.start = positions.end;
            let columns = columns.into_iter().flatten().collect();
            run_decoder(&split.url, || self.create_segment(context, spec, positions, columns))
        };
        read.await.inspect_err(|error| context.abandon_if_corrupt(split, error))
    }

    fn create_segment(
        &mut self,
        context: &ScanContext,
        spec: &ScanSpec,
        positions: Range<u64>,
        mut columns: Vec<PackedVector>,
    ) -> Result<Segment> {
        let (start, row_count) = (positions.start, (positions.end - positions.start) as usize);
        let keys = columns.split_off(spec.schema.fields().len());
        let (row_group, segment_index) = (&self.loaded.row_group, self.segment_index);
        self.segment_index += 1;

        let mut live_rows = None;
        if let Some(row_filter) = &row_group.row_filter {
            live_rows = row_filter.select_live_rows(
                segment_index,
                positions,
                spec.key_columns.fields(),
                &keys,
            )?;
            context.counters.delete_tests.increment(keys.first().map_or(0, |_| row_count as u64));
            self.live_rows.push(live_rows.clone());
            if self.is_finished() && row_group.pages.is_none() {
                row_filter.publish_mask(context, row_group.key, mem::take(&mut self.live_rows));
            }
            let deleted_count = live_rows.as_ref().map_or(0, BooleanArray::false_count);
            context.counters.deleted_rows.increment(deleted_count as u64);
        }
        let mut origin =
            RowOrigin { split_index: row_group.split_index, first_position: start, indices: None };
        let Some(matches) = &row_group.matches else {
            let selection =
                live_rows.map_or(Selection::new(row_count), |it| Selection::from_bits(it.values()));
            return Ok(Segment::new(
                Some(SegmentKey::Stored(self.derived.clone(), segment_index)),
                origin,
                columns,
                selection,
            ));
        };
        let first_row = segment_index * self.segment_row_count;
        let rows = &matches.rows[matches.rows.partition_point(|&it| (it as usize) < first_row)..];
        let rows = (rows.iter().map(|&row| row - first_row as u32))
            .take_while(|&row| (row as usize) < row_count)
            .filter(|&row| live_rows.as_ref().is_none_or(|it| it.value(row as usize)));
        let rows = Codes::from(Vec::from_iter(rows));
        let columns = columns.iter().map(|column| column.take_rows(&rows));
        let columns = columns.collect::<Result<Vec<_>, _>>()?;
        let selection = Selection::new(rows.get_count());
        origin.indices = Some(rows);
        Ok(Segment::new(None, origin, columns, selection))
    }

    /// Fills the gaps in `columns` with the current segment, which has `positions`. It skips the
    /// columns that other threads are decoding, and returns the decoder of one of those.
    fn read_vectors(
        &mut self,
        context: &ScanContext,
        converter: &Converter,
        positions: &Range<u64>,
        columns: &mut [Option<PackedVector>],
    ) -> Result<Option<Arc<SharedDecoder>>> {
        let mut busy = None;
        for (index, column) in columns.iter_mut().enumerate() {
            while column.is_none() {
                let shared = match &self.readers[index] {
                    ColumnReader::Cached(cached) => {
                        let vector = cached.get_vector(self.segment_index, self.segment_count);
                        *column = Some(vector.clone());
                        break;
                    }
                    ColumnReader::Decoding(shared) => shared.clone(),
                };
                let read_vector = |decoder: &mut ColumnDecoder| {
                    self.read_vector(context, converter, (index, decoder), positions)
                };
                match shared.try_use_decoder(read_vector).transpose()? {
                    Some(Some(vector)) => *column = Some(vector),
                    Some(None) => self.readers[index] = ColumnReader::Decoding(Arc::default()),
                    None => {
                        busy = Some(shared);
                        break;
                    }
                }
            }
        }
        Ok(busy)
    }

    /// Returns `None` if `decoder` has failed in another scan, or has passed the current segment
    /// without retaining it.
    fn read_vector(
        &mut self,
        context: &ScanContext,
        converter: &Converter,
        (column_index, decoder): (usize, &mut ColumnDecoder),
        positions: &Range<u64>,
    ) -> Result<Option<PackedVector>> {
        if let Some(column) = &decoder.column {
            return Ok(Some(column.get_vector(self.segment_index, self.segment_count).clone()));
        } else if decoder.segment_index.is_some_and(|index| index != self.segment_index) {
            return Ok(decoder.collector.get_vector(self.segment_index).cloned());
        } else if mem::replace(&mut decoder.has_failed, true) {
            return Ok(None);
        }
        if decoder.segment_index.is_none() {
            let row_group = &self.loaded.row_group;
            let column = &row_group.projection.columns[column_index];
            let first_index = row_group.pages.as_ref().map_or(0, |it| it.segments.start);
            let reader = open_direct_reader(&self.loaded, column, self.segment_row_count);
            decoder.direct_reader = reader.and_then(|mut reader| {
                let skip_segment = |_| reader.read_vector(self.segment_row_count).is_some();
                (first_index..self.segment_index).all(skip_segment).then_some(reader)
            });
        }
        let vector = self.decode_vector(context, converter, (column_index, decoder), positions)?;
        (decoder.segment_index, decoder.has_failed) = (Some(self.segment_index + 1), false);
        Ok(Some(vector))
    }

    /// Decodes the current segment of one of the projection's columns.
    fn decode_vector(
        &mut self,
        context: &ScanContext,
        converter: &Converter,
        (column_index, decoder): (usize, &mut ColumnDecoder),
        positions: &Range<u64>,
    ) -> Result<PackedVector> {
        let ColumnDecoder { direct_reader, array_reader, collector, .. } = decoder;
        let row_group = &self.loaded.row_group;
        let column = &row_group.projection.columns[column_index];
        let row_count = (positions.end - positions.start) as usize;
        let vector = match direct_reader.as_mut().and_then(|it| it.read_vector(row_count)) {
            Some(vector) => vector,
            None if get_field_id(&column.field) == Some(POSITION_FIELD_ID) => {
                let positions = positions.start as i64..positions.end as i64;
                Vector::from_array(&(Arc::new(Int64Array::from_iter_values(positions)) as _))
            }
            None => {
                *direct_reader = None;
                if array_reader.is_none() && !column.column_indices.is_empty() {
                    let reader = open_array_reader(
                        &self.loaded,
                        column_index,
                        self.segment_row_count,
                        self.segment_index,
                    )?;
                    *array_reader = Some(Box::new(reader));
                }
                let decoded =
                    array_reader.as_mut().map(|it| read_array(it, row_count)).transpose()?;
                let ProjectedColumn { field, source, .. } = column;
                let array = converter.convert_field(field, source, decoded.as_slice(), row_count);
                Vector::from_array(&array.map_err(|it| report_failed_conversion(field, &it))?)
            }
        };

        check_bounds(row_group, column, &vector)?;
        context.counters.decoded_vectors.increment(1);
        self.retained_bytes[column_index] = 0;
        let other_bytes: usize = self.retained_bytes.iter().sum();
        let limit_bytes = context.get_max_retained_bytes().saturating_sub(other_bytes);
        self.retained_bytes[column_index] =
            collector.add_vector(self.segment_index, &vector, limit_bytes);
        if let Some(cached) = collector.take_column(row_group.get_metadata().num_rows() as usize) {
            self.retained_bytes[column_index] = 0;
            decoder.column = Some(cached.clone());
            row_group.publish_column(column_index, &cached);
            let key = row_group.get_column_key(column);
            context.cache.record_decoding(key, &cached);
            if let Some(disk_cache) =
                context.disk_cache.as_ref().filter(|_| !column.column_indices.is_empty())
            {
                disk_cache.insert_column(context, key, &cached);
            }
            if context.cache.insert_column(key, cached) {
                for (_, range) in row_group.list_chunks(column) {
                    context.cache.remove_chunk(row_group.file, range);
                }
            }
        }
        Ok(vector.into())
    }
}

/// Fails if an integer of `vector` is outside the bounds by which its row group is pruned. For a page
/// without a checksum, nothing else reveals a changed value.
fn check_bounds(
    row_group: &SelectedRowGroup,
    column: &ProjectedColumn,
    vector: &Vector,
) -> Result<()> {
    let Some(CodedVector { values: Values::Integers { base }, codes, max_code, data_type, .. }) =
        vector.as_coded()
    else {
        return Ok(());
    };
    let index = column.find_unconverted_index().filter(|_| !data_type.is_unsigned_integer());
    let find_bounds =
        |index| find_integer_bounds(&row_group.footer, row_group.key.row_group_index, index);
    let Some((min, max)) = index.and_then(find_bounds) else { return Ok(()) };
    let is_valid = |code: u64| code == 0 || (min..=max).contains(&base.wrapping_add_unsigned(code));
    // The range of the codes may be wider than those that occur.
    if is_valid(1) && is_valid(*max_code)
        || (0..codes.get_count()).all(|row| is_valid(codes.get_code(row)))
    {
        return Ok(());
    }
    let name = column.field.name();
    Err(ParquetError::General(format!("column \"{name}\" has a value outside its recorded bounds")))
}

/// The result depends on the row group alone, so that all its cached columns are aligned.
pub(crate) fn choose_segment_row_count(row_group: &RowGroupMetaData) -> usize {
    let row_count = row_group.num_rows() as u64;
    let for_bytes = (row_group.total_byte_size().max(0) as u64).div_ceil(MAX_SEGMENT_BYTES);
    let segment_count = row_count.div_ceil(MAX_SEGMENT_ROW_COUNT as u64).max(for_bytes);
    let lists = row_group.columns().iter().filter(|it| it.column_descr().max_rep_level() > 0);
    let element_count = lists.map(|it| it.num_values().max(0) as u64).fold(0, u64::saturating_add);
    let segment_count = segment_count.max(element_count.div_ceil(MAX_SEGMENT_ELEMENT_COUNT));
    row_count.div_ceil(segment_count) as usize
}

/// Returns the number of rows in each segment of `row_group`.
pub(crate) fn list_segment_row_counts(
    row_group: &RowGroupMetaData,
) -> impl Iterator<Item = usize> + use<> {
    let (row_count, step) = (row_group.num_rows() as usize, choose_segment_row_count(row_group));
    (0..row_count).step_by(step).map(move |start| step.min(row_count - start))
}

/// Returns a reader whose next batch is the segment at `segment_index`.
fn open_array_reader(
    loaded: &LoadedRowGroup,
    column_index: usize,
    segment_row_count: usize,
    segment_index: usize,
) -> Result<ParquetRecordBatchReader> {
    let SelectedRowGroup { projection, pages, .. } = &loaded.row_group;
    let levels = projection.get_levels(column_index)?;
    if let Some(pages) = pages {
        let skipped_row_count = pages.columns[&projection.columns[column_index].column_indices[0]]
            .skipped_row_count
            + (segment_index - pages.segments.start) * segment_row_count;
        let row_counts = list_segment_row_counts(loaded.row_group.get_metadata());
        let row_count = row_counts.take(pages.segments.end).skip(segment_index).sum();
        let rows = vec![RowSelector::skip(skipped_row_count), RowSelector::select(row_count)];
        return ParquetRecordBatchReader::try_new_with_row_groups(
            levels,
            loaded,
            segment_row_count,
            Some(rows.into()),
        );
    }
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
