//! Numbers the groups of a batch.
//!
//! If the keys span few enough values, a bitmap marks those that occur, and a group is the rank of
//! its bit. That takes no branch and no comparison, and orders the groups by their keys. Sparser
//! keys are sorted by their bits, and only wide ones are hashed.

use std::iter::zip;

use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use shoal_vector::loops::{map_values, update_pairs};
use shoal_vector::{Code, Codes, KeyTable, Values, Vector, with_codes};

use super::DECODED_ROW_COUNT;
use super::order::sort_entries;
use crate::check_preemption;
use crate::dictionary::Dictionary;

/// With more, the bitmap would exceed `SCRATCH_BYTES_PER_ROW` and cost more than a sort.
const MAX_BITS_PER_ROW: u64 = 128;
const MIN_BIT_LIMIT: u64 = 1 << 12;
/// Such keys take at most four passes of a radix sort, and fit in 64 bits with the index of their row.
const MAX_SORTED_KEY_COUNT: u64 = 1 << 36;

pub(super) struct Groups {
    /// The group of each row.
    pub(super) ids: Vec<u32>,
    pub(super) count: usize,
}

/// The bits of 32 consecutive keys, and the number of lesser keys that occur.
#[derive(Clone, Copy, Default)]
struct RankedWord {
    bits: u32,
    rank: u32,
}

impl Groups {
    /// Returns one row of each group.
    pub(super) fn list_rows(&self) -> Vec<u32> {
        let mut rows = vec![0; self.count];
        zip(&self.ids, 0..).for_each(|(&group, row)| rows[group as usize] = row);
        rows
    }
}

/// Like [`Vector::encode_values`], also for the unsigned ranks, cells and grouping IDs of the engine.
pub(super) fn encode_key(key: &Vector) -> Result<Vector> {
    if !key.get_data_type().is_unsigned_integer() {
        return Ok(key.encode_values());
    }
    let options = CastOptions { safe: false, ..CastOptions::default() };
    Ok(Vector::from_array(&cast_with_options(&key.to_array()?, &DataType::Int64, &options)?))
}

/// Returns codes that are equal where the values of `key` are, and their upper bound.
pub(super) fn identify_values(key: &Vector) -> Result<(Codes, u64)> {
    let encoded = if key.get_data_type().is_string() { key.clone() } else { encode_key(key)? };
    if let Some(vector) = encoded.as_coded().filter(|it| !matches!(it.values, Values::Floats(_))) {
        return Ok((vector.codes.clone(), vector.max_code));
    }
    let (mut dictionary, row_count) = (Dictionary::new(key.get_data_type())?, key.get_row_count());
    let mut ids = Vec::with_capacity(row_count);
    for start in (0..row_count).step_by(DECODED_ROW_COUNT) {
        check_preemption()?;
        let values = key.slice_rows(start, DECODED_ROW_COUNT.min(row_count - start)).to_array()?;
        ids.extend(dictionary.intern_values(&values)?.into_iter().map(|id| id as u32));
    }
    Ok((ids.into(), dictionary.get_id_count() as u64))
}

pub(super) fn assign_groups(keys: &[Vector], row_count: usize) -> Result<Groups> {
    let keys = keys.iter().map(identify_values).collect::<Result<Vec<_>>>()?;
    let bit_count =
        keys.iter().fold(1, |count: u64, key| count.saturating_mul(key.1.saturating_add(1)));
    if bit_count > MAX_SORTED_KEY_COUNT {
        return assign_by_hash(&keys, row_count);
    } else if bit_count > MIN_BIT_LIMIT.max(MAX_BITS_PER_ROW * row_count as u64) {
        return assign_by_sort(&keys, bit_count, row_count);
    }
    let mut positions = vec![0_u32; row_count];
    for (codes, max_code) in &keys {
        let radix = *max_code as u32 + 1;
        with_codes!(codes, |codes| update_pairs(&mut positions, codes, move |position, code| {
            *position = *position * radix + code.widen() as u32;
        }));
    }
    check_preemption()?;
    let mut words = vec![RankedWord::default(); bit_count.div_ceil(32) as usize];
    positions
        .iter()
        .for_each(|position| words[*position as usize / 32].bits |= 1 << (position % 32));
    let (bit_counts, mut count) = (map_values(&words, |word| word.bits.count_ones() as u8), 0);
    for (word, bit_count) in zip(&mut words, bit_counts) {
        word.rank = count;
        count += u32::from(bit_count);
    }
    check_preemption()?;
    let words = &words[..];
    let ids = map_values(&positions, move |position| {
        let RankedWord { bits, rank } = words[position as usize / 32];
        rank + (bits & !(u32::MAX << (position % 32))).count_ones()
    });
    Ok(Groups { ids, count: count as usize })
}

/// The keys have `key_count` combinations.
fn assign_by_sort(keys: &[(Codes, u64)], key_count: u64, row_count: usize) -> Result<Groups> {
    let index_bits = row_count.next_power_of_two().ilog2();
    let (mut entries, mut stride) = (Vec::from_iter(0..row_count as u64), 1 << index_bits);
    for (codes, max_code) in keys.iter().rev() {
        with_codes!(codes, |codes| update_pairs(&mut entries, codes, move |entry, code| {
            *entry += code.widen() * stride;
        }));
        stride *= max_code + 1;
    }
    let end_bit = index_bits + key_count.next_power_of_two().ilog2();
    sort_entries(&mut entries, &mut vec![0; row_count], index_bits, end_bit)?;
    let (mut ids, mut id, mut previous_key) = (vec![0; row_count], 0, entries[0] >> index_bits);
    for entry in entries {
        id += u32::from(
            std::mem::replace(&mut previous_key, entry >> index_bits) != entry >> index_bits,
        );
        ids[entry as usize & !(usize::MAX << index_bits)] = id;
    }
    Ok(Groups { ids, count: id as usize + 1 })
}

fn assign_by_hash(keys: &[(Codes, u64)], row_count: usize) -> Result<Groups> {
    let (mut table, mut ids) = (KeyTable::new(keys.len()), Vec::with_capacity(row_count));
    for start in (0..row_count).step_by(DECODED_ROW_COUNT) {
        check_preemption()?;
        let rows = start..row_count.min(start + DECODED_ROW_COUNT);
        let list_keys = |(codes, _): &(Codes, u64)| {
            with_codes!(codes, |codes| map_values(&codes[rows.clone()], |it| it.widen() as i64))
        };
        ids.extend(table.assign_groups(&Vec::from_iter(keys.iter().map(list_keys)), rows.len()));
    }
    Ok(Groups { ids, count: table.get_group_count() })
}
