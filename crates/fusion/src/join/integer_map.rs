//! Maps integers to row numbers, a batch at a time. Zero is neither a key nor a row.

use std::hint::{black_box, select_unpredictable};
use std::mem::replace;

use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;

/// Keys index an array if it has at most this size, plus some for each row.
const MIN_DENSE_BYTES: u64 = 256 << 10;
const MAX_DENSE_BYTES_PER_ROW: u64 = 64;
/// Few keys get a table so empty that a miss rarely needs a second step.
const MIN_SLOT_COUNT: usize = 8192;

pub(super) enum IntegerMap {
    /// One bit for each possible key. Every key that is present has row 1.
    Bits(Vec<u64>),
    /// The row of each possible key.
    Dense(Vec<u32>),
    /// Keys and rows, with linear probing.
    Hashed(Vec<(u64, u32)>),
}

impl IntegerMap {
    /// Creates a map for `row_count` keys up to `max_key`. Without `needs_rows`, it may be a set.
    pub(super) fn new(
        row_count: usize,
        max_key: u64,
        needs_rows: bool,
        reservation: &MemoryReservation,
    ) -> Result<Self> {
        let max_dense_bytes = MIN_DENSE_BYTES + MAX_DENSE_BYTES_PER_ROW * row_count as u64;
        Ok(if !needs_rows && max_key / 8 < max_dense_bytes {
            Self::Bits(allocate_zeros(max_key as usize / 64 + 1, reservation)?)
        } else if max_key < max_dense_bytes / 4 {
            Self::Dense(allocate_zeros(max_key as usize + 1, reservation)?)
        } else {
            Self::Hashed(allocate_zeros(MIN_SLOT_COUNT + 2 * row_count, reservation)?)
        })
    }

    /// Gives `keys` the rows from `first_row`. `on_replace` receives a row and the one that it replaced.
    pub(super) fn insert_keys(
        &mut self,
        keys: &[u64],
        first_row: u32,
        mut on_replace: impl FnMut(u32, u32),
    ) {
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
                entries.for_each(|(key, row)| store_row(&mut rows[key as usize], row))
            }
            Self::Hashed(slots) => {
                // Loads without a branch between them wait for memory together.
                black_box(keys.iter().fold(0, |all, &key| all | slots[hash_key(key, slots)].0));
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
        match self {
            Self::Bits(words) => keys
                .iter()
                .map(|&key| (words[key as usize / 64] >> (key % 64)) as u32 & 1)
                .collect(),
            Self::Dense(rows) => keys.iter().map(|&key| rows[key as usize]).collect(),
            Self::Hashed(slots) => {
                let (mut rows, mut collisions) = (vec![0; keys.len()], vec![0_u32; keys.len()]);
                let mut collision_count = 0;
                for ((row, &key), index) in rows.iter_mut().zip(keys).zip(0..) {
                    let (found_key, found_row) = slots[hash_key(key, slots)];
                    *row = select_unpredictable(found_key == key, found_row, 0);
                    collisions[collision_count] = index;
                    collision_count +=
                        usize::from((found_key != key) & (found_key != 0) & (key != 0));
                }
                for &index in &collisions[..collision_count] {
                    rows[index as usize] = slots[find_slot(keys[index as usize], slots)].1;
                }
                rows
            }
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Bits(words) => size_of_val(&**words),
            Self::Dense(rows) => size_of_val(&**rows),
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
