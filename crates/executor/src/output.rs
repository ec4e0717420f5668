//! The rows that an attempt produced, ordered by bucket.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array, make_array};
use arrow::compute::{concat_batches, take};
use arrow::datatypes::DataType;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;

use crate::hash::assign_buckets;
use crate::message::{decode_message, encode_message};

/// Large enough that one of 256 buckets is worth a slice, and small enough to sort in a few
/// milliseconds.
const CHUNK_ROW_COUNT: usize = 64 << 10;
pub(crate) const CHUNK_BYTES: usize = 8 << 20;

/// A sequence of chunks. With one bucket, the rows keep the order of the pipeline.
#[derive(Default)]
pub(crate) struct Output {
    chunks: Vec<Chunk>,
}

/// One batch for all buckets, so that a small output costs the same for any bucket count.
struct Chunk {
    rows: RecordBatch,
    /// Bucket `i` has the rows from `offsets[i]` to `offsets[i + 1]`.
    offsets: Vec<u32>,
    size_bytes: usize,
}

/// Rows of an output, with their estimated size.
pub(crate) struct Slice {
    pub(crate) rows: RecordBatch,
    pub(crate) size_bytes: usize,
}

/// The buckets from the first value up to, but not including, the second.
pub(crate) type BucketRange = (u32, u32);

/// Selects every bucket of any output.
pub(crate) const ALL_BUCKETS: BucketRange = (0, u32::MAX);

impl Chunk {
    fn new(rows: RecordBatch, offsets: Vec<u32>) -> Self {
        Self { size_bytes: measure_batch(&rows), rows, offsets }
    }

    fn get_offset(&self, bucket: u32) -> usize {
        self.offsets.get(bucket as usize).map_or(self.rows.num_rows(), |&offset| offset as usize)
    }

    /// The result is zero only if `row_count` is.
    fn estimate_bytes(&self, row_count: usize) -> usize {
        (self.size_bytes.max(1) * row_count).div_ceil(self.rows.num_rows())
    }

    fn slice_buckets(&self, (first, end): BucketRange) -> Option<Slice> {
        let offset = self.get_offset(first);
        let row_count = self.get_offset(end) - offset;
        (row_count > 0).then(|| Slice {
            rows: self.rows.slice(offset, row_count),
            size_bytes: self.estimate_bytes(row_count),
        })
    }
}

impl Output {
    /// Returns the rows in `ranges` without copying them.
    pub(crate) fn slice_buckets(&self, ranges: &[BucketRange]) -> impl Iterator<Item = Slice> {
        (self.chunks.iter())
            .flat_map(|chunk| ranges.iter().filter_map(|&range| chunk.slice_buckets(range)))
    }

    pub(crate) fn get_row_count(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.rows.num_rows() as u64).sum()
    }

    pub(crate) fn estimate_bucket_bytes(&self, bucket_count: u32) -> Vec<u64> {
        let mut sizes = vec![0; bucket_count as usize];
        for chunk in &self.chunks {
            for (size, bounds) in sizes.iter_mut().zip(chunk.offsets.windows(2)) {
                *size += chunk.estimate_bytes((bounds[1] - bounds[0]) as usize) as u64;
            }
        }
        sizes
    }

    pub(crate) fn encode(&self) -> Result<Bytes> {
        let offsets: Vec<_> = self.chunks.iter().map(|chunk| &chunk.offsets).collect();
        encode_message(self.chunks.iter().map(|chunk| &chunk.rows), &offsets)
    }

    pub(crate) fn decode(encoded: Bytes) -> Result<Self> {
        let (batches, offsets): (_, Vec<Vec<u32>>) = decode_message(encoded)?;
        let chunks = std::iter::zip(batches, offsets);
        Ok(Self { chunks: chunks.map(|(rows, offsets)| Chunk::new(rows, offsets)).collect() })
    }
}

/// Builds an [`Output`] from the batches of a pipeline.
pub(crate) struct OutputWriter {
    keys: Vec<PhysicalExprRef>,
    bucket_count: u32,
    pending: BatchGroup,
    output: Output,
    reservation: MemoryReservation,
}

impl OutputWriter {
    pub(crate) fn new(
        keys: Vec<PhysicalExprRef>,
        bucket_count: u32,
        reservation: MemoryReservation,
    ) -> Self {
        let (pending, output) = Default::default();
        Self { keys, bucket_count, pending, output, reservation }
    }

    pub(crate) fn write_batch(&mut self, batch: RecordBatch) -> Result<()> {
        let size_bytes = measure_batch(&batch);
        self.pending.push(Slice { rows: batch, size_bytes });
        if self.pending.is_full() { self.write_chunk() } else { Ok(()) }
    }

    pub(crate) fn finish(mut self) -> Result<(Output, MemoryReservation)> {
        self.write_chunk()?;
        Ok((self.output, self.reservation))
    }

    fn write_chunk(&mut self) -> Result<()> {
        let Some(rows) = self.pending.take_concatenated()? else { return Ok(()) };
        let (rows, offsets) = if self.bucket_count == 1 {
            let offsets = vec![0, rows.num_rows() as u32];
            (rows, offsets)
        } else {
            self.sort_by_bucket(&rows)?
        };
        let rows = compact_batch(&rows)?;
        self.reservation.try_grow(rows.get_array_memory_size())?;
        self.output.chunks.push(Chunk::new(rows, offsets));
        Ok(())
    }

    /// A counting sort.
    fn sort_by_bucket(&self, rows: &RecordBatch) -> Result<(RecordBatch, Vec<u32>)> {
        let keys = (self.keys.iter())
            .map(|key| key.evaluate(rows)?.into_array(rows.num_rows()))
            .collect::<Result<Vec<_>>>()?;
        let buckets = assign_buckets(&keys, rows.num_rows(), self.bucket_count);
        let mut offsets = vec![0; self.bucket_count as usize + 1];
        for &bucket in &buckets {
            offsets[bucket as usize + 1] += 1;
        }
        for index in 1..offsets.len() {
            offsets[index] += offsets[index - 1];
        }
        let mut cursors = offsets.clone();
        let mut indexes = vec![0; buckets.len()];
        for (row, &bucket) in buckets.iter().enumerate() {
            let cursor = &mut cursors[bucket as usize];
            indexes[*cursor as usize] = row as u32;
            *cursor += 1;
        }
        let indexes = UInt32Array::from(indexes);
        Ok((map_columns(rows, |column| Ok(take(column, &indexes, None)?))?, offsets))
    }
}

/// Consecutive batches that will become one.
#[derive(Default)]
pub(crate) struct BatchGroup {
    batches: Vec<RecordBatch>,
    row_count: usize,
    size_bytes: usize,
}

impl BatchGroup {
    pub(crate) fn push(&mut self, Slice { rows, size_bytes }: Slice) {
        if rows.num_rows() > 0 {
            self.row_count += rows.num_rows();
            self.size_bytes += size_bytes;
            self.batches.push(rows);
        }
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    fn is_full(&self) -> bool {
        self.row_count >= CHUNK_ROW_COUNT || self.size_bytes >= CHUNK_BYTES
    }

    /// Empties the group, and returns its rows if it had any.
    pub(crate) fn take_concatenated(&mut self) -> Result<Option<RecordBatch>> {
        let batches = std::mem::take(self).batches;
        let Some(first) = batches.first() else { return Ok(None) };
        Ok(Some(concat_batches(first.schema_ref(), &batches)?))
    }
}

/// Returns the size of the values in `batch`, without the unused parts of shared buffers.
pub(crate) fn measure_batch(batch: &RecordBatch) -> usize {
    let measure_column = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View => {
            column.len() * size_of::<u128>() + column.as_string_view().total_buffer_bytes_used()
        }
        DataType::BinaryView => {
            column.len() * size_of::<u128>() + column.as_binary_view().total_buffer_bytes_used()
        }
        _ => column.to_data().get_slice_memory_size().unwrap_or(column.get_buffer_memory_size()),
    };
    batch.columns().iter().map(measure_column).sum()
}

/// Copies the strings that `batch` refers to. A view array otherwise keeps whole Parquet pages in
/// memory, and IPC would send them.
pub(crate) fn compact_batch(batch: &RecordBatch) -> Result<RecordBatch> {
    map_columns(batch, compact_column)
}

fn compact_column(column: &ArrayRef) -> Result<ArrayRef> {
    Ok(match column.data_type() {
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        data_type if data_type.is_nested() => {
            let data = column.to_data();
            let children = (data.child_data().iter())
                .map(|child| Ok(compact_column(&make_array(child.clone()))?.to_data()))
                .collect::<Result<_>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
        _ => Arc::clone(column),
    })
}

fn map_columns(
    batch: &RecordBatch,
    map_column: impl Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(map_column).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}

#[cfg(test)]
mod tests {
    use arrow::array::{StringViewArray, StructArray};

    use super::*;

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
