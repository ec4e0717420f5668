//! Numbers the values of one join key from 1. A value that cannot match has the ID 0.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Decimal128Type, Float32Type, Float64Type, Int64Type};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use shoal_vector::loops::map_values;
use shoal_vector::{Code, CodedVector, Values, Vector, with_codes};
use xxhash_rust::xxh3::xxh3_64;

use super::integer_map::IntegerMap;
use super::key_bytes::encode_bytes;
use crate::{check_preemption, create_fallback_error};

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
    /// The ID is an index into `strings`, plus 1. Those are [`encode_bytes`] of values of `data_type`.
    Strings { strings: BinaryViewArray, ids_by_hash: IntegerMap, data_type: DataType },
}

impl KeyIds {
    /// `parts` has the key of every build row.
    pub(super) fn new(
        parts: &[Vector],
        is_composite: bool,
        matches_nulls: bool,
        reservation: &MemoryReservation,
    ) -> Result<Self> {
        let parts: &Vec<_> = &parts.iter().map(replace_floats).try_collect()?;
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
            None => index_strings(parts, reservation)?,
        };
        let null_id = if matches_nulls { max_id + 1 } else { 0 };
        Ok(Self { values, null_id, max_id: max_id.max(null_id) })
    }

    /// Returns the ID of each of `keys`, which have the type of the build side's.
    pub(super) fn find_ids(&self, keys: &Vector) -> Result<Vec<u64>> {
        let keys = &replace_floats(keys)?;
        let mut ids = match &self.values {
            &KeyValues::Integers { base, max_offset, ref renumbering } => {
                let offsets = compute_offsets(keys, base, max_offset)?;
                match renumbering {
                    Some(ids) => map_values(&ids.find_rows(&offsets), u64::from),
                    None => offsets,
                }
            }
            KeyValues::Strings { strings, ids_by_hash, data_type } => {
                let probes = list_strings(keys, data_type)?;
                let candidates = ids_by_hash.find_rows(&hash_strings(&probes));
                let ids = candidates.into_iter().enumerate().map(|(index, id)| {
                    let is_equal = id != 0 && strings.value(id as usize - 1) == probes.value(index);
                    if is_equal { id.into() } else { 0 }
                });
                match keys {
                    Vector::Coded(CodedVector { codes, values: Values::Strings(_), .. }) => {
                        codes.gather_from(&[0].into_iter().chain(ids).collect_vec())
                    }
                    _ => ids.collect(),
                }
            }
        };
        match keys {
            _ if self.null_id == 0 => {}
            Vector::Coded(CodedVector { has_nulls: false, .. }) => {}
            Vector::Coded(keys) => with_codes!(&keys.codes, |codes| {
                codes.iter().positions(|&code| code == 0).for_each(|row| ids[row] = self.null_id);
            }),
            Vector::Plain(keys) => (keys.logical_nulls().iter().flatten())
                .positions(|is_valid| !is_valid)
                .for_each(|row| ids[row] = self.null_id),
        }
        Ok(ids)
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        match &self.values {
            KeyValues::Integers { renumbering, .. } => {
                renumbering.as_ref().map_or(0, IntegerMap::get_memory_bytes)
            }
            KeyValues::Strings { strings, ids_by_hash, .. } => {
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

/// If `values` are floats, returns integers that compare as DataFusion compares those.
pub(super) fn encode_floats(values: &ArrayRef) -> Option<ArrayRef> {
    let apply_sign = |magnitude: i64, is_negative| if is_negative { -magnitude } else { magnitude };
    Some(Arc::new(match values.data_type() {
        DataType::Float32 => (values.as_primitive::<Float32Type>()).unary::<_, Int64Type>(|it| {
            apply_sign(it.abs().to_bits().into(), it.is_sign_negative())
        }),
        DataType::Float64 => (values.as_primitive::<Float64Type>()).unary::<_, Int64Type>(|it| {
            apply_sign(it.abs().to_bits() as i64, it.is_sign_negative())
        }),
        _ => return None,
    }))
}

fn replace_floats(keys: &Vector) -> Result<Vector> {
    let integers = match get_data_type(keys).is_floating() {
        true => encode_floats(&keys.to_array()?),
        false => None,
    };
    Ok(integers.map_or_else(|| keys.clone(), |integers| Vector::from_array(&integers)))
}

fn get_data_type(keys: &Vector) -> &DataType {
    match keys {
        Vector::Coded(keys) => &keys.data_type,
        Vector::Plain(keys) => keys.data_type(),
    }
}

/// Returns the entries of the dictionary of `keys` if it has one of strings, and otherwise its rows.
fn list_strings(keys: &Vector, data_type: &DataType) -> Result<BinaryViewArray> {
    match keys {
        Vector::Coded(CodedVector { values: Values::Strings(strings), .. }) => {
            Ok(strings.as_ref().slice(1, strings.len() - 1).to_binary_view())
        }
        _ => encode_bytes(&keys.to_array()?, data_type),
    }
}

/// The hash is 0 only for NULL.
fn hash_strings(strings: &BinaryViewArray) -> Vec<u64> {
    strings.iter().map(|string| string.map_or(0, |it| xxh3_64(it) | 1)).collect()
}

fn index_strings(parts: &[Vector], reservation: &MemoryReservation) -> Result<(KeyValues, u64)> {
    let data_type = get_data_type(&parts[0]).clone();
    let strings = if data_type.is_string() {
        list_strings(&Vector::concat(parts)?, &data_type)?
    } else {
        let encode_part = |part| {
            check_preemption()?;
            let strings = list_strings(part, &data_type)?;
            reservation.try_grow(strings.get_array_memory_size()).map(|()| strings)
        };
        let parts: Vec<_> = parts.iter().map(encode_part).try_collect()?;
        concat(&parts.iter().map(|part| part as _).collect_vec())?.as_binary_view().clone()
    };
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
    Ok((KeyValues::Strings { strings, ids_by_hash, data_type }, max_id))
}
