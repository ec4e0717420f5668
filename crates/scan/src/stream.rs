//! Alternates the two phases of a scan until all its splits are read.

use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::task::Poll;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ReadCounts, Result};

use crate::cache::ColumnKey;
use crate::decoder::RowGroupDecoder;
use crate::gather::GatheredRows;
use crate::loader::Loader;
use crate::row_group::measure_chunks;
use crate::value_lookup::build_index;
use crate::{ScanContext, ScanSpec, Segment, Split};

/// The first gathered segment of a top-N has row groups added until it has this many rows.
const MIN_RANKED_ROW_COUNT: usize = 512;

/// Returns the segments of the splits in `loader`. The stream ends after its first error.
///
/// It spawns no task and needs no runtime. One poll decodes at most one segment.
pub(crate) fn create_segment_stream(
    context: Arc<ScanContext>,
    loader: Loader,
) -> impl Stream<Item = Result<Segment>> {
    let scanner = Box::new(Scanner {
        context,
        loader,
        decoder: None,
        missing_indexes: Vec::new(),
        read_row_count: 0,
    });
    stream::try_unfold(scanner, |mut scanner| async {
        Ok(scanner.read_segment().await?.map(|segment| (segment, scanner)))
    })
}

/// Returns the rows that pass the scan's cheap conditions. Every segment gives at least one batch,
/// empty if need be, so that the consumer can yield after each.
pub(crate) fn create_batch_stream(
    context: Arc<ScanContext>,
    loader: Loader,
    batch_size: usize,
) -> impl Stream<Item = Result<RecordBatch>> {
    let scan = loader.scan.clone();
    let segments = create_segment_stream(context.clone(), loader);
    let create_batches = move |segment: Result<Segment>| {
        let mut segment = segment?;
        scan.get_filter().apply_cheap_conditions(&context, &mut segment);
        let batch = segment
            .to_batch(&scan.spec.schema)
            .map_err(|error| report_read_error(&scan.spec, &error))?;
        let row_count = batch.num_rows();
        let offsets = (0..row_count.max(1)).step_by(batch_size);
        let slice_batch = move |offset| Ok(batch.slice(offset, batch_size.min(row_count - offset)));
        Ok::<_, Error>(stream::iter(offsets.map(slice_batch)))
    };
    segments.map(create_batches).try_flatten()
}

struct Scanner {
    context: Arc<ScanContext>,
    loader: Loader,
    /// The decoder of a row group that has rows left.
    decoder: Option<RowGroupDecoder>,
    /// Those of the row groups that were read.
    missing_indexes: Vec<ColumnKey>,
    /// The number of rows in the segments so far.
    read_row_count: usize,
}

impl Scanner {
    async fn read_segment(&mut self) -> Result<Option<Segment>> {
        loop {
            if let Some(decoder) = self.decoder.take() {
                return self.decode_segment(decoder).await.map(Some);
            }
            while let Some(key) = self.missing_indexes.pop() {
                build_index(&self.context, key);
                yield_once().await;
            }
            self.loader.apply_sort_bound();
            if let Some(segment) = self.gather_segment()? {
                return Ok(Some(segment));
            }
            if let Some(decoder) = self.open_decoder()? {
                return self.decode_segment(decoder).await.map(Some);
            }
            if !self.loader.has_input() {
                return Ok(None);
            }
            // The future is large and a prefetched scan never needs it.
            Box::pin(self.loader.load_row_groups(&self.context)).await?;
            // Without this, one poll could open and prune any number of cached files.
            yield_once().await;
        }
    }

    /// Returns the matches of the next loaded row groups, unless the first needs a decoder.
    fn gather_segment(&mut self) -> Result<Option<Segment>> {
        let (scan, splits) = (self.loader.scan.clone(), self.loader.splits.clone());
        let (mut rows, mut first_split) = (GatheredRows::default(), None::<&Split>);
        // A top-N can set its bound only between segments, so the first ones are small.
        let target_row_count = (self.loader.sort_bound.as_ref())
            .map_or(usize::MAX, |_| MIN_RANKED_ROW_COUNT.max(2 * self.read_row_count));
        while rows.has_room()
            && rows.get_row_count() < target_row_count
            && let Some(row_group) = self.loader.peek_row_group().filter(|it| it.can_gather())
            && let split = &splits[row_group.split_index]
            && split.restriction == first_split.get_or_insert(split).restriction
        {
            self.missing_indexes.append(&mut row_group.missing_indexes);
            let is_complete = rows.take_matches(&self.context, &scan.spec, row_group);
            if is_complete.map_err(|error| report_read_error(&scan.spec, &error))? {
                let disk_bytes = row_group.restored_bytes;
                self.loader.take_row_group();
                self.record_read(ReadCounts {
                    read_row_group_count: 1,
                    disk_bytes,
                    ..Default::default()
                });
            }
        }
        let Some(split) = first_split else { return Ok(None) };
        self.record_read(ReadCounts { memory_bytes: rows.get_size_bytes(), ..Default::default() });
        let segment = Segment::from_gathered_rows(rows, scan.spec.schema.fields().len());
        self.restrict_segment(split, segment).map(Some)
    }

    fn open_decoder(&mut self) -> Result<Option<RowGroupDecoder>> {
        let Some(mut loaded) = self.loader.take_row_group() else { return Ok(None) };
        self.missing_indexes.append(&mut loaded.row_group.missing_indexes);
        self.record_read(ReadCounts {
            row_group_count: 0,
            read_row_group_count: 1,
            memory_bytes: loaded.row_group.measure_vectors() - loaded.row_group.restored_bytes,
            disk_bytes: loaded.row_group.restored_bytes,
            store_bytes: measure_chunks(loaded.row_group.list_required_chunks()),
        });
        let split = &self.loader.splits[loaded.row_group.split_index];
        RowGroupDecoder::new(&self.context, &self.loader.scan, split, loaded).map(Some)
    }

    async fn decode_segment(&mut self, mut decoder: RowGroupDecoder) -> Result<Segment> {
        let splits = self.loader.splits.clone();
        let (split, spec) = (&splits[decoder.loaded.row_group.split_index], &self.loader.scan.spec);
        let segment = decoder.read_segment(&self.context, spec, split).await?;
        self.decoder = (!decoder.is_finished()).then_some(decoder);
        self.restrict_segment(split, segment)
    }

    fn record_read(&self, read: ReadCounts) {
        self.context.counters.record_read(read);
        self.loader.update_read_counts(|counts| *counts = [*counts, read].into_iter().sum());
    }

    fn restrict_segment(&mut self, split: &Split, mut segment: Segment) -> Result<Segment> {
        let spec = &self.loader.scan.spec;
        if let Some(range) = &split.restriction {
            range.retain_rows(&mut segment).map_err(|error| report_read_error(spec, &error))?;
        }
        if let Some(bound) = &self.loader.sort_bound {
            bound.retain_rows(&mut segment).map_err(|error| report_read_error(spec, &error))?;
        }
        self.read_row_count += segment.selection.get_row_count();
        self.context.counters.rows.increment(segment.selection.get_selected_count() as u64);
        Ok(segment)
    }
}

pub(crate) fn report_read_error(spec: &ScanSpec, cause: &ArrowError) -> Error {
    Error::internal(format!("cannot read {}: {cause}", spec.table_name))
}

/// Returns control to whichever executor polls the stream.
pub(crate) async fn yield_once() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
