//! Drops, before a shuffle, the rows of one input of a join whose keys the other input lacks.
//!
//! ```text
//! one input ─► hash keys ─► build a Bloom filter (one task) ─► broadcast ─► filter the other input
//! ```
//!
//! A filter is built from all keys or from none: without any words, it passes every row.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch, UInt32Array, UInt64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt32Type, UInt64Type};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use serde::{Deserialize, Serialize};

use super::transform::{Columns, Transform, run_transform, run_with_broadcast};
use super::{BatchStream, OperatorExec, StreamOperator};
use crate::PlanRef;
use crate::hash::{hash_rows, mix};

/// With more keys, there is no filter. The largest one has 8 MiB.
pub(crate) const MAX_KEY_COUNT: usize = 4 << 20;
/// A key sets four bits of one word, which passes about 0.5% of other keys.
const KEYS_PER_WORD: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum KeyFilter {
    /// Returns the hash of each row. A NULL means that some are missing.
    HashKeys,
    /// Turns the hashes into the words of a filter, each with its index.
    Build,
    /// Filters its first input by the second, and keeps the first `column_count` columns.
    Apply { keys: Vec<usize>, column_count: usize },
}

impl KeyFilter {
    pub(crate) fn create_plan(self, inputs: Vec<PlanRef>) -> PlanRef {
        let schema = match self {
            Self::HashKeys => Schema::new(vec![Field::new("hash", DataType::UInt64, true)]),
            Self::Build => Schema::new(vec![
                Field::new("index", DataType::UInt32, false),
                Field::new("word", DataType::UInt64, false),
            ]),
            Self::Apply { column_count, .. } => {
                let input = inputs[0].schema();
                Schema::new_with_metadata(&input.fields()[..column_count], input.metadata().clone())
            }
        };
        OperatorExec::create_plan(self, inputs, schema.into())
    }
}

impl StreamOperator for KeyFilter {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        match self.clone() {
            Self::HashKeys => {
                run_transform(&inputs[0], schema, context, KeyHasher { key_count: 0 })
            }
            Self::Build => {
                let reservation =
                    MemoryConsumer::new("a key filter").register(context.memory_pool());
                run_transform(
                    &inputs[0],
                    schema,
                    context,
                    FilterBuilder { hashes: Some(Vec::new()), reservation },
                )
            }
            Self::Apply { keys, column_count } => {
                run_with_broadcast(inputs, schema, context, move |filter| {
                    let mut words = vec![0; filter.num_rows()];
                    let indexes = filter.column(0).as_primitive::<UInt32Type>().values();
                    for (&index, &word) in std::iter::zip(
                        indexes,
                        filter.column(1).as_primitive::<UInt64Type>().values(),
                    ) {
                        words[index as usize] = word;
                    }
                    Ok(RowFilter { words, keys, column_count })
                })
            }
        }
    }
}

impl fmt::Display for KeyFilter {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::HashKeys => write!(formatter, "HashKeysExec"),
            Self::Build => write!(formatter, "BuildKeyFilterExec"),
            Self::Apply { keys, .. } => write!(formatter, "KeyFilterExec: keys={keys:?}"),
        }
    }
}

/// Returns the index of the word of `hash`, and its bits in that word.
fn locate_bits(hash: u64, word_count: usize) -> (usize, u64) {
    let hash = mix(hash, 1);
    let bits = (0..4).fold(0, |bits, index| bits | 1 << (hash >> (6 * index) & 63));
    ((((hash >> 32) * word_count as u64) >> 32) as usize, bits)
}

struct KeyHasher {
    key_count: usize,
}

impl Transform for KeyHasher {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let mut hashes = hash_rows(batch.columns(), batch.num_rows());
        hashes.dedup();
        self.key_count += hashes.len();
        let hashes = if self.is_satisfied() { UInt64Array::new_null(1) } else { hashes.into() };
        Ok(Some(Columns::new(Vec::new(), hashes.len()).append(hashes)))
    }

    fn is_satisfied(&self) -> bool {
        self.key_count > MAX_KEY_COUNT
    }
}

struct FilterBuilder {
    /// `None` once they are too many.
    hashes: Option<Vec<UInt64Array>>,
    reservation: MemoryReservation,
}

impl Transform for FilterBuilder {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let hashes = batch.column(0).as_primitive::<UInt64Type>();
        let fits = hashes.null_count() == 0
            && self.reservation.try_grow(size_of::<u64>() * hashes.len()).is_ok()
            && self.reservation.size() <= size_of::<u64>() * MAX_KEY_COUNT;
        match &mut self.hashes {
            Some(batches) if fits => batches.push(hashes.clone()),
            _ => self.hashes = None,
        }
        Ok(None)
    }

    fn finish(&mut self) -> Result<Option<Columns>> {
        let Some(batches) = self.hashes.take() else { return Ok(None) };
        let word_count = 1 + batches.iter().map(Array::len).sum::<usize>() / KEYS_PER_WORD;
        let mut words = vec![0; word_count];
        for &hash in batches.iter().flat_map(UInt64Array::values) {
            let (index, bits) = locate_bits(hash, word_count);
            words[index] |= bits;
        }
        let indexes = UInt32Array::from_iter_values(0..word_count as u32);
        Ok(Some(
            Columns::new(Vec::new(), word_count).append(indexes).append(UInt64Array::from(words)),
        ))
    }

    fn is_satisfied(&self) -> bool {
        self.hashes.is_none()
    }
}

struct RowFilter {
    words: Vec<u64>,
    keys: Vec<usize>,
    column_count: usize,
}

impl Transform for RowFilter {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let mut rows = batch.project(&Vec::from_iter(0..self.column_count))?;
        if !self.words.is_empty() {
            let hashes = hash_rows(batch.project(&self.keys)?.columns(), batch.num_rows());
            let locate_hash = |hash| locate_bits(hash, self.words.len());
            let locations: Vec<_> = hashes.into_iter().map(locate_hash).collect();
            // The loads have a short loop of their own, so that many wait for memory together.
            let missing_bits: Vec<_> =
                locations.iter().map(|&(index, bits)| bits & !self.words[index]).collect();
            let passes =
                BooleanBuffer::collect_bool(missing_bits.len(), |row| missing_bits[row] == 0);
            rows = filter_record_batch(&rows, &BooleanArray::from(passes))?;
        }
        let (_, arrays, row_count) = rows.into_parts();
        Ok(Some(Columns::new(arrays, row_count)))
    }
}
