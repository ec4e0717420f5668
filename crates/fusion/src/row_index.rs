//! Finds the build row that has a join key. Rows are numbered from 1, and 0 is no match.

use std::iter::zip;

use arrow::array::Array;
use arrow::datatypes::DataType;
use datafusion::common::{JoinType, Result};
use rustc_hash::FxHashMap;
use shoal_vector::loops::{map_values, update_pairs};
use shoal_vector::{Code, CodedVector, Codes, Values, Vector, with_codes};

use crate::create_fallback_error;
use crate::join::encode_keys;
use crate::program::Join;

/// Integer keys index an array if it has at most this many entries, plus some for each row.
const MIN_DENSE_LENGTH: u64 = 1 << 16;
const MAX_DENSE_ENTRIES_PER_ROW: u64 = 16;
const MAP_ENTRY_BYTES: usize = 32;

/// Each key's value is represented by the last row that has it. So is each prefix of a composite
/// key, which is looked up by a pair of rows: those of the shorter prefix and of the next key.
pub(crate) struct RowIndex {
    first_key: KeyIndex,
    /// The index of each further key, and of the prefix that ends with it.
    further_keys: Vec<(KeyIndex, KeyIndex)>,
}

impl RowIndex {
    /// `keys` is not empty.
    pub(crate) fn build(join: &Join, keys: Vec<Vector>) -> Result<Self> {
        let first_key = KeyIndex::build(join, keys[0].clone(), keys.len() == 1)?;
        let mut index = Self { first_key, further_keys: Vec::new() };
        for (prefix_length, key) in keys.iter().enumerate().skip(1) {
            let key_index = KeyIndex::build(join, key.clone(), false)?;
            let pairs =
                pair_rows(&index.find_prefix_rows(&keys)?, &key_index.find_rows(key.clone())?);
            let prefix_index = KeyIndex::build(join, pairs, prefix_length + 1 == keys.len())?;
            index.further_keys.push((key_index, prefix_index));
        }
        Ok(index)
    }

    /// Returns the row that each row of `keys` matches.
    pub(crate) fn find_rows(&self, keys: &[Vector]) -> Result<Codes> {
        self.find_prefix_rows(keys).map(Codes::from)
    }

    /// Ignores the `keys` that have no index yet.
    fn find_prefix_rows(&self, keys: &[Vector]) -> Result<Vec<u32>> {
        let mut rows = self.first_key.find_rows(keys[0].clone())?;
        for ((key_index, prefix_index), key) in zip(&self.further_keys, &keys[1..]) {
            rows = prefix_index.find_rows(pair_rows(&rows, &key_index.find_rows(key.clone())?))?;
        }
        Ok(rows)
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let indices = self.further_keys.iter().flat_map(|(key, prefix)| [key, prefix]);
        indices.chain([&self.first_key]).map(KeyIndex::get_memory_bytes).sum()
    }
}

/// Returns a key for each pair of rows, which is NULL if either is 0.
fn pair_rows(left: &[u32], right: &[u32]) -> Vector {
    let mut codes = map_values(left, u64::from);
    update_pairs(&mut codes, right, |code, row| {
        *code = if (*code == 0) | (row == 0) { 0 } else { *code << 32 | u64::from(row) };
    });
    Vector::Coded(CodedVector {
        data_type: DataType::Int64,
        codes: codes.into(),
        has_nulls: true,
        max_code: i64::MAX as u64,
        values: Values::Integers { base: 0 },
    })
}

struct KeyIndex {
    map: KeyMap,
    /// The row that a NULL key matches.
    null_row: u32,
}

enum KeyMap {
    /// `rows[key - base]`. The first entry is 0, for NULL and for the keys outside the range.
    Dense {
        base: i64,
        rows: Vec<u32>,
    },
    Sparse(FxHashMap<i64, u32>),
    Strings(FxHashMap<Box<str>, u32>),
}

impl KeyIndex {
    /// `is_whole_key` is false for a part of a composite key, which rows may share.
    fn build(join: &Join, keys: Vector, is_whole_key: bool) -> Result<Self> {
        let keys = encode_keys(keys)?;
        let requires_unique_keys =
            is_whole_key && matches!(join.join_type, JoinType::Inner | JoinType::Right);
        let (row_count, mut null_row) = (keys.codes.get_count(), 0);
        let max_dense_length = MIN_DENSE_LENGTH + MAX_DENSE_ENTRIES_PER_ROW * row_count as u64;
        let mut map = match keys.values {
            Values::Integers { base } if keys.max_code < max_dense_length => {
                KeyMap::Dense { base, rows: vec![0; keys.max_code as usize + 1] }
            }
            Values::Integers { .. } => KeyMap::Sparse(FxHashMap::default()),
            Values::Strings(_) => KeyMap::Strings(FxHashMap::default()),
            Values::Floats(_) | Values::Numbers(_) => {
                return Err(create_fallback_error("a join key is a float"));
            }
        };
        for row_index in 0..row_count {
            let code = keys.codes.get_code(row_index);
            let entry = match (&mut map, &keys.values) {
                _ if code == 0 && join.matches_nulls => &mut null_row,
                _ if code == 0 => continue,
                (KeyMap::Dense { rows, .. }, _) => &mut rows[code as usize],
                (KeyMap::Sparse(rows), Values::Integers { base }) => {
                    rows.entry(base.wrapping_add_unsigned(code)).or_default()
                }
                (KeyMap::Strings(rows), Values::Strings(strings)) => {
                    rows.entry(strings.value(code as usize).into()).or_default()
                }
                _ => unreachable!("the index was chosen for these keys"),
            };
            if *entry != 0 && requires_unique_keys {
                return Err(create_fallback_error("a build side repeats a key"));
            }
            *entry = row_index as u32 + 1;
        }
        Ok(Self { map, null_row })
    }

    fn get_memory_bytes(&self) -> usize {
        match &self.map {
            KeyMap::Dense { rows, .. } => size_of_val(&**rows),
            KeyMap::Sparse(rows) => rows.capacity() * MAP_ENTRY_BYTES,
            KeyMap::Strings(rows) => {
                rows.capacity() * MAP_ENTRY_BYTES + rows.keys().map(|key| key.len()).sum::<usize>()
            }
        }
    }

    /// Returns the number of the row that each of `keys` matches.
    fn find_rows(&self, keys: Vector) -> Result<Vec<u32>> {
        let keys = encode_keys(keys)?;
        let mut rows = match (&self.map, &keys.values) {
            (KeyMap::Dense { base, rows }, &Values::Integers { base: key_base }) => {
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
            (KeyMap::Sparse(rows), &Values::Integers { base }) => {
                let find_row = |code: u64| {
                    let row = rows.get(&base.wrapping_add_unsigned(code)).filter(|_| code != 0);
                    row.copied().unwrap_or(0)
                };
                with_codes!(&keys.codes, |codes| codes
                    .iter()
                    .map(|code| find_row(code.widen()))
                    .collect())
            }
            (KeyMap::Strings(rows), Values::Strings(strings)) => {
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
        Ok(rows)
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
