//! The build side of a join, as a table in which each probe key finds at most one row.

use std::hash::Hash;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch, new_null_array};
use arrow::compute::{concat, concat_batches};
use arrow::datatypes::Schema;
use datafusion::common::{JoinType, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use rustc_hash::FxHashMap;
use shoal_scan::ScanContext;
use shoal_vector::loops::{map_values, update_pairs};
use shoal_vector::{Code, CodedVector, Codes, Values, Vector, with_codes};
use xxhash_rust::xxh3::Xxh3Default;

use crate::content_hash::hash_arrays;
use crate::create_fallback_error;
use crate::program::{Join, Usage};

/// A larger table misses the CPU's caches whoever probes it, and takes long to build unyielding.
const MAX_ROW_COUNT: usize = 1 << 20;
/// Integer keys index an array if it has at most this many entries, plus some for each row.
const MIN_DENSE_LENGTH: u64 = 1 << 16;
const MAX_DENSE_ENTRIES_PER_ROW: u64 = 16;
/// The memory of a table, in multiples of the memory of its input.
const MEMORY_FACTOR: usize = 3;
const MAP_ENTRY_BYTES: usize = 32;

/// Build rows are numbered from 1. Row 0 stands for no match, and all its columns are NULL.
pub(crate) struct JoinTable {
    index: KeyIndex,
    /// The row that a NULL key matches.
    null_row: u32,
    /// The value of each of the join's attributes, for each row number.
    pub(crate) attributes: Vec<Vector>,
}

enum KeyIndex {
    /// `rows[key - base]`. The first entry is 0, for NULL and for the keys outside the range.
    Dense {
        base: i64,
        rows: Vec<u32>,
    },
    Sparse(FxHashMap<i64, u32>),
    Strings(FxHashMap<Box<str>, u32>),
}

impl JoinTable {
    /// Returns the table of the rows of `input`. It is cached by a hash of those rows, which costs
    /// far less than the build, and is valid whatever plan produced them.
    pub(crate) async fn load(
        join: &Join,
        mut input: SendableRecordBatchStream,
        scan: &ScanContext,
        reservation: &MemoryReservation,
    ) -> Result<Arc<Self>> {
        let (mut batches, mut row_count) = (Vec::new(), 0);
        while let Some(batch) = input.try_next().await? {
            row_count += batch.num_rows();
            if row_count > MAX_ROW_COUNT {
                return Err(create_fallback_error("a build side is large"));
            }
            reservation.try_grow(batch.get_array_memory_size() * MEMORY_FACTOR)?;
            batches.push(batch);
        }
        let cache_key = compute_cache_key(join, &input.schema(), &batches)?;
        if let Some(table) = scan.get_join_tables(cache_key) {
            return Ok(table);
        }
        let table = Arc::new(Self::build(join, &concat_batches(&input.schema(), &batches)?)?);
        scan.insert_join_tables(cache_key, table.clone(), table.get_memory_bytes());
        Ok(table)
    }

    fn build(join: &Join, rows: &RecordBatch) -> Result<Self> {
        let read_column = |&field_index: &usize| rows.column(field_index - join.first_field_index);
        let attributes = join.attributes.iter().map(|attribute| {
            let inputs =
                attribute.expression.get_input_indices().iter().map(read_column).map(|column| {
                    Ok(Vector::Plain(concat(&[&new_null_array(column.data_type(), 1), column])?))
                });
            let vector = attribute
                .expression
                .evaluate(&inputs.collect::<Result<Vec<_>>>()?, rows.num_rows() + 1)?;
            let vector = Vector::from_array(&vector.to_array()?);
            Ok(match attribute.usage {
                Usage::Value => vector.encode_strings(),
                // Without a coded form, each segment would give it another dictionary.
                Usage::GroupKey => Vector::Coded(encode_keys(vector.encode_group_key())?),
            })
        });
        let inputs = join.build_key.get_input_indices().iter().map(read_column);
        let inputs: Vec<_> = inputs.map(Vector::from_array).collect();
        let keys = encode_keys(join.build_key.evaluate(&inputs, rows.num_rows())?)?;
        let (index, null_row) = KeyIndex::build(join, &keys)?;
        Ok(Self { index, null_row, attributes: attributes.collect::<Result<_>>()? })
    }

    fn get_memory_bytes(&self) -> usize {
        let index_bytes = match &self.index {
            KeyIndex::Dense { rows, .. } => size_of_val(&**rows),
            KeyIndex::Sparse(rows) => rows.capacity() * MAP_ENTRY_BYTES,
            KeyIndex::Strings(rows) => {
                rows.capacity() * MAP_ENTRY_BYTES + rows.keys().map(|key| key.len()).sum::<usize>()
            }
        };
        index_bytes + self.attributes.iter().map(Vector::get_memory_bytes).sum::<usize>()
    }

    /// Returns the number of the row that each of `keys` matches.
    pub(crate) fn find_rows(&self, keys: Vector) -> Result<Codes> {
        let keys = encode_keys(keys)?;
        let mut rows = match (&self.index, &keys.values) {
            (KeyIndex::Dense { base, rows }, &Values::Integers { base: key_base }) => {
                // Clamping the codes first keeps the arithmetic in 32 bits.
                let offset = i128::from(key_base) - i128::from(*base);
                let first_code = (1 - offset).max(1);
                let last_code = (rows.len() as i128 - 1 - offset).min(keys.max_code.into());
                let (first_code, last_code) =
                    if first_code > last_code { (1, 0) } else { (first_code, last_code) };
                let mut entries = with_codes!(&keys.codes, |codes| {
                    shift_codes(codes, first_code as u64, last_code as u64, offset as u32)
                });
                entries.iter_mut().for_each(|entry| *entry = rows[*entry as usize]);
                entries
            }
            (KeyIndex::Sparse(rows), &Values::Integers { base }) => {
                let find_row = |code: u64| {
                    let row = rows.get(&base.wrapping_add_unsigned(code)).filter(|_| code != 0);
                    row.copied().unwrap_or(0)
                };
                with_codes!(&keys.codes, |codes| codes
                    .iter()
                    .map(|code| find_row(code.widen()))
                    .collect())
            }
            (KeyIndex::Strings(rows), Values::Strings(strings)) => {
                let find_row = |code| rows.get(strings.value(code)).filter(|_| code != 0);
                let row_by_code =
                    (0..strings.len()).map(|code| find_row(code).copied().unwrap_or(0));
                keys.codes.gather_from(&row_by_code.collect::<Vec<_>>())
            }
            _ => return Err(create_fallback_error("the keys of a join have different forms")),
        };
        if keys.has_nulls
            && let null_row @ 1.. = self.null_row
        {
            with_codes!(&keys.codes, |codes| update_pairs(&mut rows, codes, move |row, code| {
                *row = if code == 0 { null_row } else { *row };
            }));
        }
        Ok(rows.into())
    }
}

/// Returns a hash of all that [`JoinTable::build`] reads.
fn compute_cache_key(join: &Join, schema: &Schema, batches: &[RecordBatch]) -> Result<u128> {
    let mut hasher = Xxh3Default::new();
    (join.join_type, join.matches_nulls, join.attributes.len()).hash(&mut hasher);
    let attributes =
        join.attributes.iter().map(|attribute| (&attribute.expression, attribute.usage));
    for (expression, usage) in attributes.chain([(&join.build_key, Usage::Value)]) {
        (expression.compute_definition()?, usage).hash(&mut hasher);
        for field_index in expression.get_input_indices() {
            let index = field_index - join.first_field_index;
            let arrays = batches.iter().map(|batch| batch.column(index));
            (schema.field(index).data_type(), hash_arrays(arrays)).hash(&mut hasher);
        }
    }
    batches.iter().for_each(|batch| batch.num_rows().hash(&mut hasher));
    Ok(hasher.digest128())
}

/// Returns `code + offset` for the codes from `first` to `last`, and 0 for the others.
fn shift_codes<C: Code>(codes: &[C], first: u64, last: u64, offset: u32) -> Vec<u32> {
    let (first, last) = (C::narrow(first), C::narrow(last));
    map_values(codes, move |code| {
        let is_in_range = (first <= code) & (code <= last);
        if is_in_range { (code.widen() as u32).wrapping_add(offset) } else { 0 }
    })
}

impl KeyIndex {
    /// Returns the index of `keys`, and the row that a NULL key matches.
    fn build(join: &Join, keys: &CodedVector) -> Result<(Self, u32)> {
        let requires_unique_keys = matches!(join.join_type, JoinType::Inner | JoinType::Right);
        let (row_count, mut null_row) = (keys.codes.get_count(), 0);
        let max_dense_length = MIN_DENSE_LENGTH + MAX_DENSE_ENTRIES_PER_ROW * row_count as u64;
        let mut index = match keys.values {
            Values::Integers { base } if keys.max_code < max_dense_length => {
                Self::Dense { base, rows: vec![0; keys.max_code as usize + 1] }
            }
            Values::Integers { .. } => Self::Sparse(FxHashMap::default()),
            Values::Strings(_) => Self::Strings(FxHashMap::default()),
            Values::Floats(_) | Values::Numbers(_) => {
                return Err(create_fallback_error("a join key is a float"));
            }
        };
        for row_index in 0..row_count {
            let code = keys.codes.get_code(row_index);
            let entry = match (&mut index, &keys.values) {
                _ if code == 0 && join.matches_nulls => &mut null_row,
                _ if code == 0 => continue,
                (Self::Dense { rows, .. }, _) => &mut rows[code as usize],
                (Self::Sparse(rows), Values::Integers { base }) => {
                    rows.entry(base.wrapping_add_unsigned(code)).or_default()
                }
                (Self::Strings(rows), Values::Strings(strings)) => {
                    rows.entry(strings.value(code as usize).into()).or_default()
                }
                _ => unreachable!("the index was chosen for these keys"),
            };
            if *entry != 0 && requires_unique_keys {
                return Err(create_fallback_error("a build side repeats a key"));
            }
            *entry = row_index as u32 + 1;
        }
        Ok((index, null_row))
    }
}

/// Returns the codes of a join key or a group key.
pub(crate) fn encode_keys(keys: Vector) -> Result<CodedVector> {
    match keys.encode_strings() {
        Vector::Coded(keys) => Ok(keys),
        Vector::Plain(_) => Err(create_fallback_error("a key has no coded form")),
    }
}
