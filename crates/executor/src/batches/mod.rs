//! Measuring, concatenating and compacting record batches.

pub(crate) mod row_width;
pub(crate) mod view_buffers;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, GenericByteViewArray, RecordBatch, RecordBatchOptions};
use arrow::buffer::Buffer;
use arrow::compute::concat_batches;
use arrow::datatypes::{ByteViewType, Schema};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
pub(crate) use shoal_planner::measure_batch;
use shoal_planner::{BatchStream, map_columns};

use crate::pool::yielding::yield_between_batches;

/// The buffers of a string column may exceed its values by this factor, plus a page.
const MAX_CAPACITY_FACTOR: usize = 4;
const PAGE_BYTES: usize = 4 << 10;

/// Consecutive batches that will become one.
#[derive(Default)]
pub(crate) struct BatchGroup {
    batches: Vec<RecordBatch>,
    size_bytes: usize,
}

impl BatchGroup {
    pub(crate) fn push(&mut self, rows: RecordBatch) {
        if rows.num_rows() > 0 {
            self.size_bytes += measure_batch(&rows);
            self.batches.push(trim_batch(rows));
        }
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Empties the group, and returns its rows if it had any.
    pub(crate) fn take_concatenated(&mut self) -> Result<Option<RecordBatch>> {
        concatenate_batches(&std::mem::take(self).batches)
    }
}

/// Returns `None` if there are no `batches`.
pub(crate) fn concatenate_batches(batches: &[RecordBatch]) -> Result<Option<RecordBatch>> {
    Ok(batches.first().map(|first| concat_batches(first.schema_ref(), batches)).transpose()?)
}

/// Returns `batch` in slices of equally many rows, whose mean size is at most about `size_bytes`.
pub(crate) fn divide_batch(
    batch: RecordBatch,
    size_bytes: usize,
) -> impl Iterator<Item = RecordBatch> {
    let (row_count, slice_count) = (batch.num_rows(), measure_batch(&batch).div_ceil(size_bytes));
    let step = row_count.div_ceil(slice_count.max(1)).max(1);
    (0..row_count).step_by(step).map(move |start| batch.slice(start, step.min(row_count - start)))
}

/// Returns `rows` in slices of the batch size of `context`. As much of `reservation` as they need is
/// held until the stream drops.
pub(crate) fn stream_slices(
    rows: RecordBatch,
    context: &TaskContext,
    reservation: MemoryReservation,
) -> BatchStream {
    reservation.shrink(reservation.size().saturating_sub(rows.get_array_memory_size()));
    let (row_count, batch_size) = (rows.num_rows(), context.session_config().batch_size());
    let step = row_count.div_ceil(row_count.div_ceil(batch_size).max(1)).max(1);
    let slice_rows = move |start: usize| {
        let _held_until_the_stream_drops = &reservation;
        Ok(rows.slice(start, step.min(row_count - start)))
    };
    yield_between_batches(stream::iter((0..row_count).step_by(step)).map(slice_rows).boxed())
}

/// Returns the columns of all `streams`, which have the same number of rows.
pub(crate) fn zip_rows(streams: Vec<BatchStream>) -> BatchStream {
    let no_rows = RecordBatch::new_empty(Schema::empty().into());
    let inputs = streams.into_iter().map(|it| (it, no_rows.clone())).collect_vec();
    let batches = stream::try_unfold(inputs, |mut inputs| async move {
        let mut row_count = usize::MAX;
        for (stream, rest) in &mut inputs {
            while rest.num_rows() == 0 {
                let Some(batch) = stream.try_next().await? else { return Ok(None) };
                *rest = batch;
            }
            row_count = row_count.min(rest.num_rows());
        }
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for (_, rest) in &mut inputs {
            fields.extend_from_slice(rest.schema_ref().fields());
            columns.extend_from_slice(rest.slice(0, row_count).columns());
            *rest = rest.slice(row_count, rest.num_rows() - row_count);
        }
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        let batch =
            RecordBatch::try_new_with_options(Schema::new(fields).into(), columns, &options)?;
        Ok(Some((batch, inputs)))
    });
    batches.boxed()
}

/// Returns `batch` with string buffers near the size that [`measure_batch`] counts, for those who
/// hold it by that size. A filter or a join gives even a few rows 1 MiB for each string column.
pub(crate) fn trim_batch(batch: RecordBatch) -> RecordBatch {
    map_columns(&batch, |column| Ok(trim_column(column)))
        .expect("the columns keep their types and lengths")
}

/// Like [`trim_batch`], for one column.
pub(crate) fn trim_column(column: &ArrayRef) -> ArrayRef {
    let trimmed = (column.as_string_view_opt().and_then(trim_views))
        .or_else(|| column.as_binary_view_opt().and_then(trim_views));
    trimmed.unwrap_or_else(|| Arc::clone(column))
}

fn trim_views<T: ByteViewType>(column: &GenericByteViewArray<T>) -> Option<ArrayRef> {
    let capacity: usize = column.data_buffers().iter().map(Buffer::capacity).sum();
    let is_sparse = capacity > PAGE_BYTES
        && capacity - PAGE_BYTES > MAX_CAPACITY_FACTOR * column.total_buffer_bytes_used();
    is_sparse.then(|| Arc::new(column.gc()) as _)
}

#[cfg(test)]
mod tests {
    use arrow::array::{StringViewArray, StringViewBuilder, StructArray};
    use shoal_planner::compact_batch;

    use super::*;

    #[test]
    fn group_holds_little_more_than_its_size() {
        let mut text = StringViewBuilder::with_capacity(1).with_fixed_block_size(1 << 20);
        text.append_value("longer than an inline view");
        let mut group = BatchGroup::default();
        group.push(RecordBatch::try_from_iter([("text", Arc::new(text.finish()) as _)]).unwrap());
        assert!(group.batches[0].get_array_memory_size() < group.get_size_bytes() + PAGE_BYTES);
    }

    #[test]
    fn compaction_releases_unreferenced_strings_at_any_depth() {
        let text = (0..10_000).map(|index| format!("longer than an inline view {index}"));
        let text: ArrayRef = Arc::new(StringViewArray::from_iter_values(text));
        let nested = Arc::new(StructArray::try_from(vec![("text", Arc::clone(&text))]).unwrap());
        let batch = RecordBatch::try_from_iter([("text", text), ("nested", nested)]).unwrap();
        let compacted = compact_batch(&batch.slice(5, 2)).unwrap();
        assert_eq!(compacted, batch.slice(5, 2));
        assert!(compacted.get_array_memory_size() < 2_000);
    }
}
