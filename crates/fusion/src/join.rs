//! The build side of a join, as a table in which each probe key finds at most one row.

use arrow::array::{Array, RecordBatch, new_null_array};
use arrow::compute::{concat, concat_batches};
use datafusion::common::{JoinType, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;
use futures::TryStreamExt;
use rustc_hash::FxHashMap;
use shoal_vector::loops::map_values;
use shoal_vector::{Code, CodedVector, Codes, Values, Vector, with_codes};

use crate::create_fallback_error;
use crate::program::Join;

/// A larger table misses the CPU's caches whoever probes it, and takes long to build unyielding.
const MAX_ROW_COUNT: usize = 1 << 20;
/// Integer keys index an array if it has at most this many entries, plus some for each row.
const MIN_DENSE_LENGTH: u64 = 1 << 16;
const MAX_DENSE_ENTRIES_PER_ROW: u64 = 16;
/// The memory of a table, in multiples of the memory of its input.
const MEMORY_FACTOR: usize = 3;

/// Build rows are numbered from 1. Row 0 stands for no match, and all its columns are NULL.
pub(crate) struct JoinTable {
    index: KeyIndex,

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
    pub(crate) async fn build(
        join: &Join,
        mut input: SendableRecordBatchStream,
        reservation: &MemoryReservation,
    ) -> Result<Self> {
        let (mut batches, mut row_count) = (Vec::new(), 0);
        while let Some(batch) = input.try_next().await? {
            row_count += batch.num_rows();
            if row_count > MAX_ROW_COUNT {
                return Err(create_fallback_error("a build side is large"));
            }
            reservation.try_grow(batch.get_array_memory_size() * MEMORY_FACTOR)?;
            batches.push(batch);
        }
        let rows = concat_batches(&input.schema(), &batches)?;

        let read_column = |&field_index: &usize| {
            let column = rows.column(field_index - join.first_field_index);
            Ok(Vector::Plain(concat(&[&new_null_array(column.data_type(), 1), column])?))
        };
        let attributes = join.attributes.iter().map(|attribute| {
            let inputs = attribute.get_input_indices().iter().map(read_column);
            let vector = attribute.evaluate(&inputs.collect::<Result<Vec<_>>>()?, row_count + 1)?;
            Ok(Vector::from_array(&vector.to_array()?).encode_strings())
        });
        let repeats_rows = matches!(join.join_type, JoinType::Inner | JoinType::Right);
        Ok(Self {
            index: KeyIndex::build(&join.build_key, &rows, repeats_rows)?,

            attributes: attributes.collect::<Result<_>>()?,
        })
    }

    /// Returns the number of the row that each of `keys` matches.
    pub(crate) fn find_rows(&self, keys: Vector) -> Result<Codes> {
        let keys = encode_keys(keys)?;
        let rows = match (&self.index, &keys.values) {
            (KeyIndex::Dense { base, rows }, &Values::Integers { base: key_base }) => {
                // Clamping the codes first keeps the arithmetic in 32 bits.
                let offset = i128::from(key_base) - i128::from(*base);
                let first_code = (1 - offset).max(1);
                let last_code = (rows.len() as i128 - 1 - offset).min(keys.max_code.into());
                if first_code > last_code {
                    return Ok(vec![0_u8; keys.codes.get_count()].into());
                }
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
        Ok(rows.into())
    }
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
    fn build(
        key: &PhysicalExprRef,
        rows: &RecordBatch,
        requires_unique_keys: bool,
    ) -> Result<Self> {
        let keys =
            encode_keys(Vector::from_array(&key.evaluate(rows)?.into_array(rows.num_rows())?))?;
        let max_dense_length =
            MIN_DENSE_LENGTH + MAX_DENSE_ENTRIES_PER_ROW * rows.num_rows() as u64;
        let mut index = match keys.values {
            Values::Integers { base } if keys.max_code < max_dense_length => {
                Self::Dense { base, rows: vec![0; keys.max_code as usize + 1] }
            }
            Values::Integers { .. } => Self::Sparse(FxHashMap::default()),
            Values::Strings(_) => Self::Strings(FxHashMap::default()),
            Values::Floats(_) => return Err(create_fallback_error("a join key is a float")),
        };
        for row_index in 0..rows.num_rows() {
            let code = keys.codes.get_code(row_index);
            let entry = match (&mut index, &keys.values) {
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
        Ok(index)
    }
}

/// Returns the codes of a join key or a group key.
pub(crate) fn encode_keys(keys: Vector) -> Result<CodedVector> {
    match keys.encode_strings() {
        Vector::Coded(keys) => Ok(keys),
        Vector::Plain(_) => Err(create_fallback_error("a key has no coded form")),
    }
}
