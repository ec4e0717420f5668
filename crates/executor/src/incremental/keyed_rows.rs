//! Rows that are found by the hash of their key, and changed in time proportional to the change.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Int64Type};
use arrow::row::{RowConverter, Rows, SortField};
use bytes::Bytes;
use datafusion::common::Result;
use itertools::Itertools;
use rustc_hash::FxHashMap;
use shoal_planner::{hash_rows, measure_batch};
use shoal_vector::{Vector, VectorBatch};

use super::hash_index::{HashIndex, KeyHash};
use crate::attempt::reuse::copy_batch;
use crate::shuffle::packing::{decode_page, encode_page};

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
    rows: VectorBatch,
    /// Their decoded size.
    size_bytes: usize,
    index: Arc<OnceLock<HashIndex>>,
    is_live: BooleanBuffer,
    live_count: usize,
}

/// The key columns, and pages of rows.
pub(super) type EncodedRows = (Vec<usize>, Vec<Bytes>);

/// Distinct hashes of keys, in ascending order.
#[derive(Default)]
pub(super) struct KeyHashes(Vec<KeyHash>);

impl FromIterator<KeyHash> for KeyHashes {
    fn from_iter<T: IntoIterator<Item = KeyHash>>(hashes: T) -> Self {
        Self(hashes.into_iter().sorted_unstable().dedup().collect())
    }
}

impl KeyedRows {
    pub(super) fn new(key_columns: impl IntoIterator<Item = usize>) -> Self {
        Self { key_columns: key_columns.into_iter().collect(), runs: Vec::new() }
    }

    pub(super) fn get_key_columns(&self) -> &[usize] {
        &self.key_columns
    }

    /// Returns whether one is a clone of the other, and neither has changed since.
    pub(super) fn is_copy_of(&self, other: &Self) -> bool {
        let is_shared = |(run, other): (&Run, &Run)| {
            Arc::ptr_eq(&run.index, &other.index) && run.is_live.ptr_eq(&other.is_live)
        };
        self.runs.len() == other.runs.len() && self.runs.iter().zip(&other.runs).all(is_shared)
    }

    /// Returns the hash of each row of `batch`. Rows that a shuffle keeps together have the same one.
    pub(super) fn hash_keys(&self, batch: &RecordBatch) -> Vec<KeyHash> {
        let keys = self.key_columns.iter().map(|&index| batch.column(index).clone());
        hash_columns(&keys.collect_vec(), batch.num_rows())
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
        self.runs.iter().map(Run::get_memory_bytes).sum()
    }

    /// Returns the memory that the rows would hold without those that were removed.
    pub(super) fn measure_live_memory(&self) -> usize {
        self.runs.iter().map(|run| run.scale_to_live_rows(run.get_memory_bytes())).sum()
    }

    pub(super) fn count_rows(&self) -> usize {
        self.runs.iter().map(|run| run.live_count).sum()
    }

    /// Returns the rows of one of `bucket_count` ranges of hashes.
    pub(super) fn select_bucket(
        &self,
        bucket: usize,
        bucket_count: usize,
    ) -> Result<Vec<VectorBatch>> {
        let select_rows = |run: &Run| {
            if bucket_count == 1 {
                return run.select_live_rows();
            }
            let rows = run.load_index(&self.key_columns)?.list_bucket(bucket, bucket_count);
            let rows = rows.filter(|&row| run.is_live.value(row as usize));
            Ok(run.rows.take_rows(&Vec::from_iter(rows).into())?)
        };
        self.runs.iter().map(select_rows).collect()
    }

    /// Returns the argument of [`Self::decode_pages`].
    pub(super) fn encode_pages(&self) -> Result<EncodedRows> {
        let pages = self.runs.iter().map(|run| encode_page(Some(run.read_live_rows()?), &()));
        Ok((self.key_columns.to_vec(), pages.try_collect()?))
    }

    pub(super) fn decode_pages((key_columns, pages): EncodedRows) -> Result<Self> {
        let mut rows = Self::new(key_columns);
        pages.into_iter().try_for_each(|page| rows.insert_rows(decode_page::<()>(page)?.0))?;
        Ok(rows)
    }

    /// Returns the rows whose key has one of `hashes`.
    pub(super) fn select_rows(&self, hashes: &KeyHashes) -> Result<Vec<VectorBatch>> {
        let select_rows = |run: &Run| {
            let indices = run.find_rows(&self.key_columns, hashes)?;
            Ok(run.rows.take_rows(&indices.into())?)
        };
        self.runs.iter().map(select_rows).filter_ok(|rows| rows.get_row_count() > 0).collect()
    }

    /// Returns the hashes of at least the rows whose timestamp at `column_index` is in `range`.
    pub(super) fn hash_rows_in_range(
        &self,
        column_index: usize,
        range: &RangeInclusive<i64>,
    ) -> Result<Vec<KeyHash>> {
        let hash_run = |run: &Run| {
            let times = cast(&run.rows.get_columns()[column_index].to_array()?, &DataType::Int64)?;
            let indices = times
                .as_primitive::<Int64Type>()
                .values()
                .iter()
                .positions(|it| range.contains(it));
            let indices = Vec::from_iter(indices.map(|row| row as u32));
            Ok(self.hash_keys(&run.rows.take_rows(&indices.into())?.to_batch()?))
        };
        self.runs.iter().map(hash_run).flatten_ok().collect()
    }

    /// Returns the estimated size of the rows that have `hashes`, as [`Self::measure_rows`] does.
    pub(super) fn measure_selected_rows(&self, hashes: &KeyHashes) -> Result<usize> {
        let measure_run = |run: &Run| {
            let row_count = run.find_rows(&self.key_columns, hashes)?.len();
            Ok(run.size_bytes * row_count / run.is_live.len())
        };
        self.runs.iter().map(measure_run).sum()
    }

    /// Removes and returns the rows whose key has one of `hashes`.
    pub(super) fn take_rows(&mut self, hashes: &KeyHashes) -> Result<Vec<RecordBatch>> {
        let mut taken = Vec::new();
        for run in &mut self.runs {
            let indices = run.find_rows(&self.key_columns, hashes)?;
            if !indices.is_empty() {
                run.remove_rows(&indices);
                taken.push(run.rows.take_rows(&indices.into())?.to_batch()?);
            }
        }
        self.runs.retain(|run| run.live_count > 0);
        Ok(taken)
    }

    /// Adds the rows of `batches`, which have one schema.
    pub(super) fn insert_rows(&mut self, batches: Vec<RecordBatch>) -> Result<()> {
        let sparse = self.runs.extract_if(.., |run| 2 * run.live_count < run.rows.get_row_count());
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
            let rows = concat_batches(batches[0].schema_ref(), &batches)?;
            self.runs.push(Run {
                size_bytes: measure_batch(&rows),
                index: Arc::default(),
                is_live: BooleanBuffer::new_set(rows.num_rows()),
                live_count: rows.num_rows(),
                rows: encode_own_vectors(&rows)?,
            });
        }
        Ok(())
    }
}

pub(super) fn hash_columns(keys: &[ArrayRef], row_count: usize) -> Vec<KeyHash> {
    hash_rows(keys, row_count).into_iter().map(|hash| (hash >> 32) as KeyHash).collect()
}

/// Returns `rows` in their most compact form, in buffers that nothing else shares.
fn encode_own_vectors(rows: &RecordBatch) -> Result<VectorBatch> {
    let encode_column = |(index, column)| {
        Result::<_>::Ok(match Vector::from_array(column) {
            Vector::Plain(_) => {
                Vector::Plain(copy_batch(&rows.project(&[index])?)?.column(0).clone())
            }
            coded => coded,
        })
    };
    let columns = rows.columns().iter().enumerate().map(encode_column).try_collect()?;
    Ok(VectorBatch::try_new(rows.schema(), columns, rows.num_rows())?)
}

impl Run {
    fn measure_live_rows(&self) -> usize {
        self.scale_to_live_rows(self.size_bytes)
    }

    fn scale_to_live_rows(&self, size_bytes: usize) -> usize {
        (size_bytes as f64 * self.live_count as f64 / self.is_live.len() as f64) as usize
    }

    fn get_memory_bytes(&self) -> usize {
        self.rows.get_memory_bytes() + self.is_live.len() * (HashIndex::BYTES_PER_ROW + 1)
    }

    fn load_index(&self, key_columns: &[usize]) -> Result<&HashIndex> {
        if let Some(index) = self.index.get() {
            return Ok(index);
        }
        let keys = key_columns.iter().map(|&index| self.rows.get_columns()[index].to_array());
        let hashes = hash_columns(&keys.collect::<Result<Vec<_>, _>>()?, self.is_live.len());
        Ok(self.index.get_or_init(|| HashIndex::new(&hashes)))
    }

    /// Returns the indices of the live rows whose key has one of `hashes`.
    fn find_rows(&self, key_columns: &[usize], KeyHashes(hashes): &KeyHashes) -> Result<Vec<u32>> {
        if hashes.is_empty() {
            return Ok(Vec::new());
        }
        let rows = self.load_index(key_columns)?.find_rows(hashes);
        Ok(rows.filter(|&row| self.is_live.value(row as usize)).collect())
    }

    fn select_live_rows(&self) -> Result<VectorBatch> {
        if self.live_count == self.is_live.len() {
            return Ok(self.rows.clone());
        }
        Ok(self.rows.take_rows(&Vec::from_iter(self.is_live.set_indices_u32()).into())?)
    }

    fn read_live_rows(&self) -> Result<RecordBatch> {
        Ok(self.select_live_rows()?.to_batch()?)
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

/// Returns both batches without the rows that they have in common, as multisets.
pub(super) fn cancel_equal_rows([left, right]: [&RecordBatch; 2]) -> Result<[RecordBatch; 2]> {
    if left.num_rows() == 0 || right.num_rows() == 0 {
        return Ok([left.clone(), right.clone()]);
    }
    Ok([subtract_equal_rows(left, right)?.0, subtract_equal_rows(right, left)?.0])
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
