//! Rows that are found by the hash of their key, and changed in time proportional to the change.

use std::sync::{Arc, OnceLock};

use arrow::array::{BooleanArray, BooleanBufferBuilder, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat_batches, filter_record_batch, take_record_batch};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use itertools::Itertools;
use rustc_hash::FxHashMap;
use shoal_planner::{hash_rows, measure_batch};

use crate::attempt::reuse::copy_batch;

/// Smaller runs are always merged.
const MIN_RUN_BYTES: usize = 64 << 10;
/// Merging larger ones would take long without a preemption point.
const MAX_RUN_BYTES: usize = 32 << 20;

/// A log-structured multiset. A clone shares its rows, and is not affected by later changes.
#[derive(Clone, Default)]
pub(super) struct KeyedRows {
    key_columns: Arc<[usize]>,
    /// Each is less than half as large as the one before, unless that has the maximum size.
    runs: Vec<Run>,
}

#[derive(Clone)]
struct Run {
    rows: RecordBatch,
    size_bytes: usize,
    /// The hash and the index of each row, in ascending order.
    index: Arc<OnceLock<Vec<(u64, u32)>>>,
    is_live: BooleanBuffer,
    live_count: usize,
}

/// Distinct hashes of keys, in ascending order.
#[derive(Default)]
pub(super) struct KeyHashes(Vec<u64>);

impl FromIterator<u64> for KeyHashes {
    fn from_iter<T: IntoIterator<Item = u64>>(hashes: T) -> Self {
        Self(hashes.into_iter().sorted_unstable().dedup().collect())
    }
}

impl KeyedRows {
    pub(super) fn new(key_columns: impl IntoIterator<Item = usize>) -> Self {
        Self { key_columns: key_columns.into_iter().collect(), runs: Vec::new() }
    }

    /// Returns the hash by which a shuffle would assign each row of `batch` to its bucket.
    pub(super) fn hash_keys(&self, batch: &RecordBatch) -> Vec<u64> {
        let keys = self.key_columns.iter().map(|&index| batch.column(index).clone());
        hash_rows(&keys.collect_vec(), batch.num_rows())
    }

    pub(super) fn list_batches(&self) -> Result<Vec<RecordBatch>> {
        self.runs.iter().map(Run::read_live_rows).collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Returns the estimated size of the rows.
    pub(super) fn measure_rows(&self) -> usize {
        self.runs.iter().map(Run::measure_live_rows).sum()
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let index_bytes = |run: &Run| run.rows.num_rows() * (size_of::<(u64, u32)>() + 1);
        self.runs.iter().map(|run| run.rows.get_array_memory_size() + index_bytes(run)).sum()
    }

    /// Returns the rows whose key has one of `hashes`.
    pub(super) fn select_rows(&self, hashes: &KeyHashes) -> Result<Vec<RecordBatch>> {
        self.clone().take_rows(hashes)
    }

    /// Removes and returns the rows whose key has one of `hashes`.
    pub(super) fn take_rows(&mut self, KeyHashes(hashes): &KeyHashes) -> Result<Vec<RecordBatch>> {
        let mut taken = Vec::new();
        for run_index in (0..self.runs.len()).filter(|_| !hashes.is_empty()) {
            let run = &self.runs[run_index];
            let index = run.index.get_or_init(|| {
                self.hash_keys(&run.rows).into_iter().zip(0..).sorted_unstable().collect()
            });
            let find_rows = |&hash: &u64| {
                let entries = &index[index.partition_point(|entry| entry.0 < hash)..];
                entries.iter().take_while(move |entry| entry.0 == hash).map(|entry| entry.1)
            };
            let indices = hashes.iter().flat_map(find_rows);
            let indices = indices.filter(|&row| run.is_live.value(row as usize));
            let indices = UInt32Array::from_iter_values(indices);
            if !indices.is_empty() {
                taken.push(take_record_batch(&run.rows, &indices)?);
                self.runs[run_index].remove_rows(indices.values());
            }
        }
        self.runs.retain(|run| run.live_count > 0);
        Ok(taken)
    }

    /// Adds the rows of `batches`, which have one schema.
    pub(super) fn insert_rows(&mut self, batches: Vec<RecordBatch>) -> Result<()> {
        let sparse = self.runs.extract_if(.., |run| 2 * run.live_count < run.rows.num_rows());
        let sparse: Vec<_> = sparse.map(|run| run.read_live_rows()).try_collect()?;
        let mut pending =
            sparse.into_iter().chain(batches).filter(|it| it.num_rows() > 0).peekable();
        while pending.peek().is_some() {
            let (mut batches, mut size_bytes) = (Vec::new(), 0);
            while let Some(batch) = pending.next_if(|_| size_bytes < MAX_RUN_BYTES) {
                size_bytes += measure_batch(&batch);
                batches.push(batch);
            }
            while let Some(run) = self.runs.pop_if(|run| {
                run.measure_live_rows() <= (2 * size_bytes).clamp(MIN_RUN_BYTES, MAX_RUN_BYTES / 2)
            }) {
                size_bytes += run.measure_live_rows();
                batches.push(run.read_live_rows()?);
            }
            let rows = copy_batch(&concat_batches(batches[0].schema_ref(), &batches)?)?;
            self.runs.push(Run {
                size_bytes: measure_batch(&rows),
                index: Arc::default(),
                is_live: BooleanBuffer::new_set(rows.num_rows()),
                live_count: rows.num_rows(),
                rows,
            });
        }
        Ok(())
    }
}

impl Run {
    fn measure_live_rows(&self) -> usize {
        (self.size_bytes as f64 * self.live_count as f64 / self.rows.num_rows() as f64) as usize
    }

    fn read_live_rows(&self) -> Result<RecordBatch> {
        Ok(filter_record_batch(&self.rows, &self.is_live.clone().into())?)
    }

    fn remove_rows(&mut self, indices: &[u32]) {
        let mut is_live = BooleanBufferBuilder::new(self.is_live.len());
        is_live.append_buffer(&self.is_live);
        indices.iter().for_each(|&row| is_live.set_bit(row as usize, false));
        (self.is_live, self.live_count) = (is_live.finish(), self.live_count - indices.len());
    }
}

/// Returns the first `column_count` columns of each of `batches` as comparable bytes.
pub(super) fn encode_rows<const N: usize>(
    batches: [&RecordBatch; N],
    column_count: usize,
) -> Result<[Rows; N]> {
    let fields = batches[0].columns()[..column_count].iter();
    let converter =
        RowConverter::new(fields.map(|it| SortField::new(it.data_type().clone())).collect())?;
    let rows = batches.iter().map(|it| converter.convert_columns(&it.columns()[..column_count]));
    Ok(rows.collect::<Result<Vec<_>, _>>()?.try_into().expect("each batch has its rows"))
}

/// Returns the multiset difference of two batches, and how many of `removed` are not in `rows`.
pub(super) fn subtract_equal_rows(
    rows: &RecordBatch,
    removed: &RecordBatch,
) -> Result<(RecordBatch, usize)> {
    let [left, right] = encode_rows([rows, removed], rows.num_columns())?;
    let mut counts = FxHashMap::<_, usize>::default();
    right.iter().for_each(|row| *counts.entry(row).or_default() += 1);
    let is_kept = |row| counts.get_mut(&row).filter(|it| **it > 0).map(|it| *it -= 1).is_none();
    let kept = filter_record_batch(rows, &BooleanArray::from_iter(left.iter().map(is_kept)))?;
    let missing_count = removed.num_rows() + kept.num_rows() - rows.num_rows();
    Ok((kept, missing_count))
}
