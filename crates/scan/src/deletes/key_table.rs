//! A compact map from the keys of equality deletes to the last file that has each.
//!
//! Entries are sorted by key, and a directory of the keys' leading bits finds them. Unlike a hash
//! table it has no empty slots and never doubles: an integer key takes 13 bytes.

/// Bounds the time that one sort takes, and the memory that one reallocation copies.
const SHARD_BITS: u32 = 8;
const ENTRIES_PER_SLOT: usize = 4;
/// A full shard grows by one part in this many.
pub(super) const GROWTH_DIVISOR: usize = 8;

/// `N` words, of which the first is evenly distributed.
pub(super) type Key<const N: usize> = [u32; N];

pub(super) struct KeyTable<const N: usize> {
    shards: Vec<Shard<N>>,
}

#[derive(Clone, Default)]
struct Shard<const N: usize> {
    /// Keys and file indices.
    entries: Vec<(Key<N>, u32)>,
    /// The index of the first entry of each slot, and the number of entries.
    directory: Vec<u32>,
}

impl<const N: usize> KeyTable<N> {
    pub(super) fn new() -> Self {
        Self { shards: vec![Shard::default(); 1 << SHARD_BITS] }
    }

    pub(super) fn insert_key(&mut self, key: Key<N>, file_index: usize) {
        let entries = &mut self.shards[get_shard_index(key)].entries;
        if entries.len() == entries.capacity() {
            entries.reserve_exact(entries.len() / GROWTH_DIVISOR + 4);
        }
        entries.push((key, file_index as u32));
    }

    /// Inserts all entries of `other`.
    pub(super) fn insert_all(&mut self, other: &Self) {
        for (shard, other) in self.shards.iter_mut().zip(&other.shards) {
            shard.entries.reserve_exact(other.entries.len());
            shard.entries.extend_from_slice(&other.entries);
        }
    }

    pub(super) fn count_entries(&self) -> usize {
        self.shards.iter().map(|shard| shard.entries.len()).sum()
    }

    /// Prepares the table for lookups. Each step of the iterator does a part, and returns its size.
    pub(super) fn index_keys(&mut self) -> impl Iterator<Item = usize> {
        self.shards.iter_mut().filter(|shard| !shard.entries.is_empty()).map(Shard::index_keys)
    }

    /// Returns the index of the last file that has `key`.
    pub(super) fn find_key(&self, key: Key<N>) -> Option<usize> {
        let entry = self.list_candidates(key).iter().find(|entry| entry.0 == key);
        entry.map(|entry| entry.1 as usize)
    }

    fn list_candidates(&self, key: Key<N>) -> &[(Key<N>, u32)] {
        let Shard { entries, directory } = &self.shards[get_shard_index(key)];
        let Some(slot_count) = directory.len().checked_sub(1) else { return &[] };
        let slot = get_slot_index(key, slot_count);
        &entries[directory[slot] as usize..directory[slot + 1] as usize]
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let measure_shard = |shard: &Shard<N>| {
            let entry_bytes = shard.entries.capacity() * size_of::<(Key<N>, u32)>();
            size_of_val(shard) + entry_bytes + size_of_val(&*shard.directory)
        };
        self.shards.iter().map(measure_shard).sum()
    }
}

impl<const N: usize> Shard<N> {
    fn index_keys(&mut self) -> usize {
        let Self { entries, directory } = self;
        entries.sort_unstable_by_key(|&(key, file_index)| (key[0], key, !file_index));
        entries.dedup_by_key(|entry| entry.0);
        entries.shrink_to_fit();
        let slot_count = entries.len().div_ceil(ENTRIES_PER_SLOT);
        directory.reserve_exact(slot_count + 1);
        for (index, &(key, _)) in entries.iter().enumerate() {
            directory.resize(get_slot_index(key, slot_count) + 1, index as u32);
        }
        directory.resize(slot_count + 1, entries.len() as u32);
        entries.len()
    }
}

fn get_shard_index<const N: usize>(key: Key<N>) -> usize {
    (key[0] >> (u32::BITS - SHARD_BITS)) as usize
}

/// It never decreases with the keys of one shard.
fn get_slot_index<const N: usize>(key: Key<N>, slot_count: usize) -> usize {
    ((u64::from(key[0] << SHARD_BITS) * slot_count as u64) >> u32::BITS) as usize
}

/// Returns a key that no other integer has.
pub(super) fn encode_integer(value: i64) -> Key<2> {
    // Each step is a bijection.
    let mix = |bits: u64| (bits ^ (bits >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = mix(mix(value as u64));
    [(bits >> 32) as u32, bits as u32]
}

/// Returns a hash of `bytes` that is wide enough to stand for them, as in the keys of caches.
pub(super) fn encode_bytes(bytes: &[u8]) -> Key<4> {
    let hash = xxhash_rust::xxh3::xxh3_128(bytes);
    [0, 32, 64, 96].map(|shift| (hash >> shift) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comparisons_grow_with_rows_plus_keys_and_not_their_product() {
        const KEY_COUNT: usize = 100_000;
        for stride in [1, 1000, 1 << 32] {
            let create_key = |index: usize| encode_integer(index as i64 * stride);
            let mut table = KeyTable::new();
            (0..2 * KEY_COUNT).for_each(|index| table.insert_key(create_key(index / 2), index));
            assert_eq!(table.index_keys().sum::<usize>(), KEY_COUNT);
            assert!(table.get_memory_bytes() < 14 * KEY_COUNT);
            for index in 0..2 * KEY_COUNT {
                let key = create_key(index);
                assert_eq!(table.find_key(key), (index < KEY_COUNT).then_some(2 * index + 1));
                assert!(table.list_candidates(key).len() < 8 * ENTRIES_PER_SLOT);
            }
        }
    }
}
