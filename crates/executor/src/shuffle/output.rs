//! The rows that an attempt produced, ordered by bucket, in memory, on disk or in the ledger.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use bytes::Bytes;
use datafusion::common::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_ledger::ResultFile;
use shoal_vector::{Vector, VectorBatch};

use crate::batches::concatenate_batches;
use crate::shuffle::columns::measure_decoded_rows;
use crate::shuffle::message::{decode_message, encode_message};
use crate::shuffle::spill::{Block, SpillFile};

/// Adjacent buckets share a block up to this size, because each block repeats the schema.
const MIN_BLOCK_BYTES: usize = 16 << 10;

/// A sequence of chunks. The rows of one bucket keep the order of the pipeline.
#[derive(Default)]
pub(crate) struct Output {
    pub(crate) chunks: Vec<Chunk>,
    /// The uploaded rows of the last stage, each file with its bucket. There are then no `chunks`.
    pub(crate) files: Vec<(u32, ResultFile)>,
}

/// An uploaded file of an output, or else all its rows in one bucket.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OutputPart {
    pub(crate) bucket: u32,
    pub(crate) file: Option<ResultFile>,
}

/// One batch for all buckets, so that a small output costs the same for any bucket count.
pub(crate) struct Chunk {
    rows: Rows,
    /// Bucket `i` has the rows from `offsets[i]` to `offsets[i + 1]`. The last is never zero.
    offsets: Vec<u32>,
    /// Like `offsets`, but counting values and list elements. It is empty if there are no lists.
    /// One row of a partial `array_agg` can be most of a chunk.
    value_offsets: Vec<u64>,
    /// The size of the decoded rows.
    size_bytes: usize,
}

enum Rows {
    Memory(VectorBatch),
    /// Block `i` starts at row `first_rows[i]`, which is the first of a bucket.
    Disk {
        file: Arc<SpillFile>,
        blocks: Vec<Block>,
        first_rows: Vec<u32>,
    },
}

/// Consecutive rows of a chunk.
pub(crate) struct Slice<'a> {
    chunk: &'a Chunk,
    buckets: BucketRange,
    rows: Range<u32>,
}

/// The buckets from the first value up to, but not including, the second.
pub(crate) type BucketRange = (u32, u32);

/// Selects every bucket of any output.
pub(crate) const ALL_BUCKETS: BucketRange = (0, u32::MAX);

impl Chunk {
    pub(crate) fn new(rows: VectorBatch, offsets: Vec<u32>) -> Self {
        let lists = rows.get_columns().iter().filter_map(|column| match column {
            Vector::Plain(array) => array.as_list_opt::<i32>(),
            Vector::Coded(_) => None,
        });
        let (lists, column_count) = (lists.collect_vec(), rows.get_columns().len());
        let count_values = |&row: &u32| {
            let ends = lists.iter().map(|list| list.offsets()[row as usize] - list.offsets()[0]);
            u64::from(row) * column_count as u64 + ends.map(|end| end as u64).sum::<u64>()
        };
        let value_offsets =
            if lists.is_empty() { Vec::new() } else { offsets.iter().map(count_values).collect() };
        let size_bytes = measure_decoded_rows(&rows);
        Self { size_bytes, rows: Rows::Memory(rows), offsets, value_offsets }
    }

    /// Moves the rows to `file`, and returns their size there.
    pub(crate) fn spill_rows(&mut self, file: &Arc<SpillFile>) -> Result<u64> {
        let Rows::Memory(rows) = &self.rows else { return Ok(0) };
        let (rows, row_count) = (rows.to_batch()?, self.get_row_count());
        let (mut first_rows, mut first_bucket) = (vec![0], 0);
        for (&offset, bucket) in self.offsets.iter().take_while(|&&row| row < row_count).zip(0..) {
            if self.estimate_bytes((first_bucket, bucket)) >= MIN_BLOCK_BYTES {
                first_rows.push(offset);
                first_bucket = bucket;
            }
        }
        let bounds = first_rows.iter().chain([&row_count]).map(|&row| row as usize);
        let batches = bounds.tuple_windows().map(|(start, end)| rows.slice(start, end - start));
        let blocks = file.write_blocks(batches)?;
        let size_bytes = blocks.iter().map(Block::get_size_bytes).sum();
        self.rows = Rows::Disk { file: Arc::clone(file), blocks, first_rows };
        Ok(size_bytes)
    }

    pub(crate) fn read_bucket(&self, bucket: u32) -> Result<Vec<RecordBatch>> {
        let slice = self.slice_buckets((bucket, bucket + 1));
        if slice.rows.is_empty() { Ok(Vec::new()) } else { slice.read_batches() }
    }

    fn get_row_count(&self) -> u32 {
        self.offsets[self.offsets.len() - 1]
    }

    fn get_offset(&self, bucket: u32) -> u32 {
        self.offsets.get(bucket as usize).copied().unwrap_or_else(|| self.get_row_count())
    }

    /// The result is zero only if the buckets have no rows.
    fn estimate_bytes(&self, (first, end): BucketRange) -> usize {
        let count_values = |bucket: u32| {
            let index = (bucket as usize).min(self.offsets.len() - 1);
            self.value_offsets.get(index).map_or(self.offsets[index].into(), |&count| count)
        };
        let (count, total_count) =
            (count_values(end) - count_values(first), count_values(u32::MAX));
        (self.size_bytes.max(1) as u64 * count).div_ceil(total_count) as usize
    }

    fn slice_buckets(&self, buckets: BucketRange) -> Slice<'_> {
        Slice { chunk: self, buckets, rows: self.get_offset(buckets.0)..self.get_offset(buckets.1) }
    }
}

impl Slice<'_> {
    pub(crate) fn estimate_bytes(&self) -> usize {
        self.chunk.estimate_bytes(self.buckets)
    }

    pub(crate) fn is_spilled(&self) -> bool {
        matches!(self.chunk.rows, Rows::Disk { .. })
    }

    /// Returns the rows. Those in memory are not copied.
    pub(crate) fn read_vectors(&self) -> Result<Vec<VectorBatch>> {
        match &self.chunk.rows {
            Rows::Memory(rows) => Ok(vec![self.slice_rows(rows)]),
            Rows::Disk { .. } => Ok(self.read_batches()?.into_iter().map(Into::into).collect()),
        }
    }

    fn slice_rows(&self, rows: &VectorBatch) -> VectorBatch {
        rows.slice_rows(self.rows.start as usize, self.rows.len())
    }

    /// Returns the decoded rows.
    pub(crate) fn read_batches(&self) -> Result<Vec<RecordBatch>> {
        let slice_batch = |batch: &RecordBatch, first_row: u32| {
            let start = self.rows.start.saturating_sub(first_row) as usize;
            let end = batch.num_rows().min((self.rows.end - first_row) as usize);
            batch.slice(start, end - start)
        };
        match &self.chunk.rows {
            Rows::Memory(rows) => Ok(vec![self.slice_rows(rows).to_batch()?]),
            Rows::Disk { file, blocks, first_rows } => {
                let first = first_rows.partition_point(|&row| row <= self.rows.start) - 1;
                let end = first_rows.partition_point(|&row| row < self.rows.end);
                std::iter::zip(&blocks[first..end], &first_rows[first..end])
                    .map(|(block, &first_row)| Ok(slice_batch(&file.read_block(block)?, first_row)))
                    .collect()
            }
        }
    }
}

impl Output {
    /// Returns the slices that have the rows in `ranges`. None is empty.
    pub(crate) fn slice_buckets(&self, ranges: &[BucketRange]) -> impl Iterator<Item = Slice<'_>> {
        (self.chunks.iter())
            .flat_map(|chunk| ranges.iter().map(|&range| chunk.slice_buckets(range)))
            .filter(|slice| !slice.rows.is_empty())
    }

    pub(crate) fn get_row_count(&self) -> u64 {
        let counts = self.chunks.iter().map(|chunk| u64::from(chunk.get_row_count()));
        counts.chain(self.files.iter().map(|(_, file)| file.row_count)).sum()
    }

    /// Returns about the size of [`Self::encode`], without the schema.
    pub(crate) fn estimate_encoded_bytes(&self) -> usize {
        let sizes = self.files.iter().map(|(_, file)| size_of::<ResultFile>() + file.key.len());
        sizes.chain(self.chunks.iter().map(|chunk| chunk.size_bytes)).sum()
    }

    pub(crate) fn list_parts(&self) -> Vec<OutputPart> {
        let files = self.files.iter().map(|(bucket, file)| (*bucket, Some(file.clone())));
        let parts = files.chain(self.list_buckets().into_iter().map(|bucket| (bucket, None)));
        parts.map(|(bucket, file)| OutputPart { bucket, file }).collect()
    }

    /// Returns the buckets that have rows in `chunks`, in ascending order.
    pub(crate) fn list_buckets(&self) -> Vec<u32> {
        let bucket_count = self.chunks.first().map_or(0, |chunk| chunk.offsets.len() as u32 - 1);
        let has_rows = |&bucket: &u32| self.slice_buckets(&[(bucket, bucket + 1)]).next().is_some();
        (0..bucket_count).filter(has_rows).collect()
    }

    pub(crate) fn estimate_bucket_bytes(&self, bucket_count: u32) -> Vec<u64> {
        let mut sizes = vec![0; bucket_count as usize];
        for chunk in &self.chunks {
            for (size, bucket) in sizes.iter_mut().zip(0..) {
                *size += chunk.estimate_bytes((bucket, bucket + 1)) as u64;
            }
        }
        for (bucket, file) in &self.files {
            sizes[*bucket as usize] += file.byte_count;
        }
        sizes
    }

    /// The output must have no files.
    pub(crate) fn encode(&self) -> Result<Bytes> {
        let mut batches = Vec::new();
        for slice in self.slice_buckets(&[ALL_BUCKETS]) {
            batches.extend(concatenate_batches(&slice.read_batches()?)?);
        }
        let offsets = self.chunks.iter().map(|chunk| &chunk.offsets).collect_vec();
        encode_message(&batches, &offsets)
    }

    pub(crate) fn decode(encoded: Bytes) -> Result<Self> {
        let (batches, offsets): (_, Vec<Vec<u32>>) = decode_message(encoded)?;
        let chunks = std::iter::zip(batches, offsets);
        Ok(Self {
            chunks: chunks.map(|(rows, offsets)| Chunk::new(rows.into(), offsets)).collect(),
            files: Vec::new(),
        })
    }
}
