//! A compact map from the keys of equality deletes to the last file that has each.
//!
//! Entries are sorted by key, and a directory of the keys' leading bits finds them. Unlike a hash
//! table it has no empty slots and never doubles: an integer key takes 13 bytes. A small table also
//! has a bit filter, which rejects nearly all absent keys without a mispredicted branch.

/// Bounds the time that one sort takes, and the memory that one reallocation copies.
const SHARD_BITS: u32 = 8;
const ENTRIES_PER_SLOT: usize = 4;
/// The filter of more keys would not stay in the CPU's cache.
const MAX_FILTERED_KEY_COUNT: usize = 64 << 10;
const FILTER_BITS_PER_KEY: usize = 64;
/// A full shard grows by one part in this many.
pub(super) const GROWTH_DIVISOR: usize = 8;

/// `N` words, of which the first is evenly distributed.
pub(super) type Key<const N: usize> = [u32; N];

pub(super) struct KeyTable<const N: usize> {
    shards: Vec<Shard<N>>,
    /// One bit for each range of the keys' first words. If it is empty, any key may be present.
    filter: Vec<u64>,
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
        Self { shards: vec![Shard::default(); 1 << SHARD_BITS], filter: Vec::new() }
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
        self.filter = self.create_filter();
        self.shards.iter_mut().filter(|shard| !shard.entries.is_empty()).map(Shard::index_keys)
    }

    fn create_filter(&self) -> Vec<u64> {
        let key_count = self.count_entries();
        if key_count > MAX_FILTERED_KEY_COUNT {
            return Vec::new();
        }
        let mut words = vec![0; (key_count * FILTER_BITS_PER_KEY).div_ceil(64)];
        for &(key, _) in self.shards.iter().flat_map(|shard| &shard.entries) {
            let bit_index = get_bit_index(key, words.len());
            words[bit_index / 64] |= 1 << (bit_index % 64);
        }
        words
    }

    /// Returns the index of the last file that has `key`.
    #[inline]
    pub(super) fn find_key(&self, key: Key<N>) -> Option<usize> {
        let bit_index = get_bit_index(key, self.filter.len());
        match self.filter.get(bit_index / 64) {
            Some(word) if word >> (bit_index % 64) & 1 == 0 => None,
            _ => self.search_entries(key),
        }
    }

    fn search_entries(&self, key: Key<N>) -> Option<usize> {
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
        self.shards.iter().map(measure_shard).sum::<usize>() + size_of_val(&*self.filter)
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

fn get_bit_index<const N: usize>(key: Key<N>, word_count: usize) -> usize {
    ((u64::from(key[0]) * 64 * word_count as u64) >> u32::BITS) as usize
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
    fn filter_passes_every_key_of_the_table_and_few_others() {
        for key_count in [0, 1, 300, MAX_FILTERED_KEY_COUNT] {
            let create_key = |index: usize| encode_integer(index as i64 * 3 - 100);
            let mut table = KeyTable::new();
            (0..key_count).for_each(|index| table.insert_key(create_key(index), index));
            assert_eq!(table.index_keys().sum::<usize>(), key_count);
            for index in 0..2 * key_count + 1000 {
                assert_eq!(table.find_key(create_key(index)), (index < key_count).then_some(index));
            }
            let set_count: u32 = table.filter.iter().map(|word| word.count_ones()).sum();
            assert!((key_count * 9 / 10..=key_count).contains(&(set_count as usize)));
        }
    }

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
