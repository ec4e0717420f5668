//! Numbers the values of one join key from 1. A value that cannot match has the ID 0.

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use shoal_vector::loops::map_values;
use shoal_vector::{Code, CodedVector, Values, Vector, with_codes};
use xxhash_rust::xxh3::xxh3_64;

use super::integer_map::IntegerMap;
use crate::create_fallback_error;

/// A wider range leaves no room in 64 bits for the other parts of a composite key.
const MAX_COMPOSITE_RANGE: u64 = 1 << 31;
/// The strings that are hashed between two preemption points.
const STRING_BATCH_SIZE: usize = 8192;

pub(super) struct KeyIds {
    values: KeyValues,
    /// It follows all other IDs if NULL matches NULL, and is 0 otherwise.
    null_id: u64,
    pub(super) max_id: u64,
}

enum KeyValues {
    /// The ID is `value - base`, which `renumbering` may map to a smaller one.
    Integers { base: i64, max_offset: u64, renumbering: Option<IntegerMap> },
    /// The ID is an index into `strings`, plus 1.
    Strings { strings: StringViewArray, ids_by_hash: IntegerMap },
}

impl KeyIds {
    pub(super) fn supports_type(data_type: &DataType) -> bool {
        use DataType::*;
        matches!(
            data_type,
            Boolean
                | Int16
                | Int32
                | Int64
                | Date32
                | Time64(_)
                | Timestamp(..)
                | Decimal128(..)
                | Utf8
                | Utf8View
        )
    }

    /// `parts` has the key of every build row.
    pub(super) fn new(
        parts: &[Vector],
        is_composite: bool,
        matches_nulls: bool,
        reservation: &MemoryReservation,
    ) -> Result<Self> {
        let coded: Option<Vec<_>> = parts.iter().map(Vector::as_coded).collect();
        let (values, max_id) = match coded.and_then(|parts| CodedVector::find_common_range(&parts))
        {
            Some((base, max_offset))
                if max_offset == u64::MAX || is_composite && max_offset > MAX_COMPOSITE_RANGE =>
            {
                let row_count = parts.iter().map(Vector::get_row_count).sum();
                let offsets = parts.iter().map(|part| compute_offsets(part, base, max_offset));
                let ids = IntegerMap::build(
                    offsets,
                    row_count,
                    max_offset,
                    Some(|_, _| ()),
                    reservation,
                )?;
                (KeyValues::Integers { base, max_offset, renumbering: Some(ids) }, row_count as u64)
            }
            Some((base, max_offset)) => {
                (KeyValues::Integers { base, max_offset, renumbering: None }, max_offset)
            }
            None => index_strings(list_strings(&Vector::concat(parts)?)?, reservation)?,
        };
        let null_id = if matches_nulls { max_id + 1 } else { 0 };
        Ok(Self { values, null_id, max_id: max_id.max(null_id) })
    }

    /// Returns the ID of each of `keys`, which have the type of the build side's.
    pub(super) fn find_ids(&self, keys: &Vector) -> Result<Vec<u64>> {
        let mut ids = match &self.values {
            &KeyValues::Integers { base, max_offset, ref renumbering } => {
                let offsets = compute_offsets(keys, base, max_offset)?;
                match renumbering {
                    Some(ids) => map_values(&ids.find_rows(&offsets), u64::from),
                    None => offsets,
                }
            }
            KeyValues::Strings { strings, ids_by_hash } => {
                let probes = list_strings(keys)?;
                let candidates = ids_by_hash.find_rows(&hash_strings(&probes));
                let ids = candidates.into_iter().enumerate().map(|(index, id)| {
                    let is_equal = id != 0 && strings.value(id as usize - 1) == probes.value(index);
                    if is_equal { id.into() } else { 0 }
                });
                match keys {
                    Vector::Coded(keys) => {
                        keys.codes.gather_from(&[0].into_iter().chain(ids).collect_vec())
                    }
                    Vector::Plain(_) => ids.collect(),
                }
            }
        };
        match keys {
            _ if self.null_id == 0 => {}
            Vector::Coded(CodedVector { has_nulls: false, .. }) => {}
            Vector::Coded(keys) => with_codes!(&keys.codes, |codes| {
                codes.iter().positions(|&code| code == 0).for_each(|row| ids[row] = self.null_id);
            }),
            Vector::Plain(keys) => (0..keys.len())
                .filter(|&row| keys.is_null(row))
                .for_each(|row| ids[row] = self.null_id),
        }
        Ok(ids)
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        match &self.values {
            KeyValues::Integers { renumbering, .. } => {
                renumbering.as_ref().map_or(0, IntegerMap::get_memory_bytes)
            }
            KeyValues::Strings { strings, ids_by_hash } => {
                strings.get_array_memory_size() + ids_by_hash.get_memory_bytes()
            }
        }
    }
}

/// Returns `key - base` where that is from 1 to `max_offset`, and otherwise 0.
fn compute_offsets(keys: &Vector, base: i64, max_offset: u64) -> Result<Vec<u64>> {
    let compute_offset = move |key: i64, is_valid: bool| {
        let offset = key.wrapping_sub(base) as u64;
        if is_valid & (offset <= max_offset) { offset } else { 0 }
    };
    match keys {
        &Vector::Coded(CodedVector { ref codes, values: Values::Integers { base }, .. }) => {
            Ok(with_codes!(codes, |codes| map_values(codes, move |code| {
                compute_offset(base.wrapping_add_unsigned(code.widen()), code != 0)
            })))
        }
        Vector::Coded(_) => compute_offsets(&Vector::Plain(keys.to_array()?), base, max_offset),
        Vector::Plain(array) => {
            let keys = widen_integers(array).into_iter().enumerate();
            let is_valid = |row, key| array.is_valid(row) && i64::try_from(key).is_ok();
            Ok(keys.map(|(row, key)| compute_offset(key as i64, is_valid(row, key))).collect())
        }
    }
}

/// Returns the integers that represent the values of `array`, some of which may have no code.
pub(super) fn widen_integers(array: &ArrayRef) -> Vec<i128> {
    let (data, length) = (array.to_data(), array.len());
    match array.data_type().primitive_width() {
        None => array.as_boolean().values().iter().map(i128::from).collect(),
        Some(2) => map_values(&data.buffer::<i16>(0)[..length], i128::from),
        Some(4) => map_values(&data.buffer::<i32>(0)[..length], i128::from),
        Some(8) => map_values(&data.buffer::<i64>(0)[..length], i128::from),
        Some(_) => array.as_primitive::<Decimal128Type>().values().to_vec(),
    }
}

/// Returns the entries of the dictionary of `keys` if it has one, and otherwise its rows.
fn list_strings(keys: &Vector) -> Result<StringViewArray> {
    match keys {
        Vector::Coded(CodedVector { values: Values::Strings(strings), .. }) => {
            Ok(strings.as_ref().slice(1, strings.len() - 1))
        }
        Vector::Plain(array) if array.data_type().is_string() => {
            Ok(cast(array, &DataType::Utf8View)?.as_string_view().clone())
        }
        _ => Err(create_fallback_error("a join key has no coded form")),
    }
}

/// The hash is 0 only for NULL.
fn hash_strings(strings: &StringViewArray) -> Vec<u64> {
    strings.iter().map(|string| string.map_or(0, |it| xxh3_64(it.as_bytes()) | 1)).collect()
}

fn index_strings(
    strings: StringViewArray,
    reservation: &MemoryReservation,
) -> Result<(KeyValues, u64)> {
    let batches = (0..strings.len()).step_by(STRING_BATCH_SIZE).map(|start| {
        Ok(hash_strings(&strings.slice(start, STRING_BATCH_SIZE.min(strings.len() - start))))
    });
    let mut has_collision = false;
    let compare_strings = |id: u32, previous: u32| {
        has_collision |= strings.value(id as usize - 1) != strings.value(previous as usize - 1);
    };
    let ids_by_hash =
        IntegerMap::build(batches, strings.len(), u64::MAX, Some(compare_strings), reservation)?;
    if has_collision {
        return Err(create_fallback_error("two join keys have the same hash"));
    }
    let max_id = strings.len() as u64;
    Ok((KeyValues::Strings { strings, ids_by_hash }, max_id))
}
