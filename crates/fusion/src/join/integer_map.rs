//! Maps integers to row numbers, a batch at a time. Zero is neither a key nor a row.
//!
//! Loads that may miss the cache get a short loop of their own, so that many wait together.

use std::hint::black_box;
use std::mem::replace;

use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use shoal_vector::loops::{map_values, update_pairs};
use shoal_vector::{Code, Selection, with_codes};

use crate::check_preemption;

/// Keys index an array if it has at most this size, plus some for each row.
const MIN_ARRAY_BYTES: u64 = 256 << 10;
const MAX_DENSE_BYTES_PER_ROW: u64 = 24;
const MAX_BITMAP_BYTES_PER_ROW: u64 = 64;
/// The cache lines of this many keys stay cached from one pass to the next.
const STEP_KEY_COUNT: usize = 1024;
/// Few keys get a table so empty that a miss rarely needs a second step.
const MIN_SLOT_COUNT: usize = 8192;

pub(super) enum IntegerMap {
    /// One bit for each possible key. Every key that is present has row 1.
    Bits(Vec<u64>),
    /// The row of each possible key.
    Dense(Vec<u32>),
    /// One bit for each possible key, in words that each have the rank of their first key that is
    /// present, from 1. `rows` has the row of each rank.
    Ranked { words: Vec<[u32; 2]>, rows: Vec<u32> },
    /// Keys and rows, with linear probing.
    Hashed(Vec<(u64, u32)>),
}

impl IntegerMap {
    /// Maps the `row_count` keys of `batches`, which are at most `max_key`, to rows from 1. `on_replace`
    /// receives a row and the earlier one that had its key. Without it, the map may be a set.
    pub(super) fn build(
        batches: impl Iterator<Item = Result<Vec<u64>>> + Clone,
        row_count: usize,
        max_key: u64,
        mut on_replace: Option<impl FnMut(u32, u32)>,
        reservation: &MemoryReservation,
    ) -> Result<Self> {
        let batches = batches.map(|keys| check_preemption().and(keys));
        let max_bytes = |row_bytes| MIN_ARRAY_BYTES + row_bytes * row_count as u64;
        let mut map = if on_replace.is_none() && max_key / 8 < max_bytes(MAX_BITMAP_BYTES_PER_ROW) {
            Self::Bits(allocate_zeros(max_key as usize / 64 + 1, reservation)?)
        } else if max_key < max_bytes(MAX_DENSE_BYTES_PER_ROW) / 4 {
            Self::Dense(allocate_zeros(max_key as usize + 1, reservation)?)
        } else if max_key / 4 < max_bytes(MAX_BITMAP_BYTES_PER_ROW) {
            let mut words: Vec<[u32; 2]> = allocate_zeros(max_key as usize / 32 + 1, reservation)?;
            for keys in batches.clone() {
                keys?.into_iter().for_each(|key| {
                    words[key as usize / 32][0] |= u32::from(key != 0) << (key % 32)
                });
            }
            let mut next_rank = 1;
            for [bits, first_rank] in &mut words {
                *first_rank = next_rank;
                next_rank += bits.count_ones();
            }
            Self::Ranked { words, rows: allocate_zeros(next_rank as usize, reservation)? }
        } else {
            Self::Hashed(allocate_zeros(MIN_SLOT_COUNT + 2 * row_count, reservation)?)
        };
        let mut first_row = 1;
        for keys in batches {
            for keys in keys?.chunks(STEP_KEY_COUNT) {
                map.insert_keys(keys, first_row, |row, previous| {
                    on_replace.iter_mut().for_each(|notify| notify(row, previous));
                });
                first_row += keys.len() as u32;
            }
        }
        Ok(map)
    }

    fn insert_keys(&mut self, keys: &[u64], first_row: u32, mut on_replace: impl FnMut(u32, u32)) {
        let entries = keys.iter().copied().zip(first_row..).filter(|&(key, _)| key != 0);
        let mut store_row = |entry: &mut u32, row| {
            if let previous @ 1.. = replace(entry, row) {
                on_replace(row, previous);
            }
        };
        match self {
            Self::Bits(words) => {
                entries.for_each(|(key, _)| words[key as usize / 64] |= 1 << (key % 64))
            }
            Self::Dense(rows) => {
                black_box(keys.iter().fold(0, |all, &key| all | rows[key as usize]));
                entries.for_each(|(key, row)| store_row(&mut rows[key as usize], row));
            }
            Self::Ranked { words, rows } => {
                let entries = find_ranks(keys, words)
                    .into_iter()
                    .zip(first_row..)
                    .filter(|&(rank, _)| rank != 0);
                entries.for_each(|(rank, row)| store_row(&mut rows[rank as usize], row));
            }
            Self::Hashed(slots) => {
                black_box(read_first_slots(keys, slots));
                for (key, row) in entries {
                    let index = find_slot(key, slots);
                    slots[index].0 = key;
                    store_row(&mut slots[index].1, row);
                }
            }
        }
    }

    /// Returns the last row of each of `keys`, or 0.
    pub(super) fn find_rows(&self, keys: &[u64]) -> Vec<u32> {
        let mut found = Vec::with_capacity(keys.len());
        for keys in keys.chunks(STEP_KEY_COUNT) {
            match self {
                Self::Bits(words) => found.extend(
                    keys.iter().map(|&key| (words[key as usize / 64] >> (key % 64)) as u32 & 1),
                ),
                Self::Dense(rows) => found.extend(keys.iter().map(|&key| rows[key as usize])),
                Self::Ranked { words, rows } => found
                    .extend(find_ranks(keys, words).into_iter().map(|rank| rows[rank as usize])),
                Self::Hashed(slots) => found.extend(find_hashed_rows(keys, slots)),
            }
        }
        found
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Bits(words) => size_of_val(&**words),
            Self::Dense(rows) => size_of_val(&**rows),
            Self::Ranked { words, rows } => size_of_val(&**words) + size_of_val(&**rows),
            Self::Hashed(slots) => size_of_val(&**slots),
        }
    }
}

fn allocate_zeros<T: Clone + Default>(
    length: usize,
    reservation: &MemoryReservation,
) -> Result<Vec<T>> {
    reservation.try_grow(length * size_of::<T>())?;
    Ok(vec![T::default(); length])
}

/// Returns the rank of each of `keys`, or 0 if it is absent.
fn find_ranks(keys: &[u64], words: &[[u32; 2]]) -> Vec<u32> {
    let words: Vec<_> = keys.iter().map(|&key| words[key as usize / 32]).collect();
    let mut ranks = map_values(keys, |key| 1_u32 << (key % 32));
    update_pairs(&mut ranks, &words, |bit, [bits, first_rank]| {
        let rank = first_rank + (bits & (*bit - 1)).count_ones();
        *bit = if bits & *bit == 0 { 0 } else { rank };
    });
    ranks
}

fn read_first_slots(keys: &[u64], slots: &[(u64, u32)]) -> Vec<(u64, u32)> {
    map_values(keys, |key| hash_key(key, slots)).into_iter().map(|index| slots[index]).collect()
}

fn find_hashed_rows(keys: &[u64], slots: &[(u64, u32)]) -> Vec<u32> {
    let entries = read_first_slots(keys, slots);
    let compare_key = |(&(found_key, row), &key): (&(u64, u32), &u64)| {
        (row * u32::from(found_key == key), (found_key != key) & (found_key != 0) & (key != 0))
    };
    let (mut rows, is_collision): (Vec<_>, Vec<_>) =
        entries.iter().zip(keys).map(compare_key).unzip();
    let mut collisions = Selection::new(keys.len());
    collisions.retain_values(&is_collision, |is_collision| is_collision);
    with_codes!(&collisions.list_indices(), |indices| for index in
        indices.iter().map(|it| it.widen() as usize)
    {
        rows[index] = slots[find_slot(keys[index], slots)].1;
    });
    rows
}

/// Returns the first slot to try. The hash is independent of the one that selects buckets.
fn hash_key(key: u64, slots: &[(u64, u32)]) -> usize {
    let product = key.wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let hash = (product ^ product >> 32).wrapping_mul(0x94d0_49bb_1331_11eb);
    ((u128::from(hash) * slots.len() as u128) >> 64) as usize
}

/// Returns the slot that has `key`, or the empty one that would.
fn find_slot(key: u64, slots: &[(u64, u32)]) -> usize {
    let mut index = hash_key(key, slots);
    while slots[index].0 != key && slots[index].0 != 0 {
        index = if index + 1 == slots.len() { 0 } else { index + 1 };
    }
    index
}
