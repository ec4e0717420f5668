//! Numbers groups in order of appearance, through a hash table.

use std::hint::{black_box, select_unpredictable};
use std::iter::zip;

use shoal_vector::loops::{map_values, update_pairs};
use shoal_vector::{Codes, Selection, with_codes};

use crate::accumulators::SPARE_ENTRY_COUNT;
use crate::keys::IntegerKey;

/// The buckets and keys of this many rows fit the CPU's first-level cache.
const PREFETCH_ROW_COUNT: usize = 128;

/// An open-addressing table with linear probing, at most half full.
pub(super) struct HashedGroups {
    /// For each key, its value in each group.
    keys: Vec<Vec<i64>>,
    group_count: usize,
    /// The length is a power of two.
    buckets: Vec<Bucket>,
}

/// With the hash at hand, growth and most mismatches read no key.
#[derive(Clone, Copy, Default)]
struct Bucket {
    hash: u32,
    /// It is 0 if the bucket is empty.
    entry: u32,
}

impl HashedGroups {
    pub(super) fn new(key_count: usize) -> Self {
        Self { keys: vec![Vec::new(); key_count], group_count: 0, buckets: Vec::new() }
    }

    pub(super) fn get_count(&self) -> usize {
        self.group_count
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.keys.iter().map(Vec::capacity).sum::<usize>() * size_of::<i64>()
            + size_of_val(&*self.buckets)
    }

    /// Returns, for each key, its value in each group.
    pub(super) fn into_keys(self) -> Vec<Vec<i64>> {
        self.keys
    }

    /// Returns the entry of each row.
    pub(super) fn assign_entries(
        &mut self,
        keys: &[IntegerKey],
        selection: &Selection,
    ) -> Vec<u32> {
        // Clustered keys come in runs, of which only the first row needs a lookup.
        let mask = selection.get_mask();
        let mut starts_run = vec![true; mask.len()];
        update_pairs(&mut starts_run[1..], &mask, |starts_run, follows_selected| {
            *starts_run = !follows_selected
        });
        for key in keys {
            with_codes!(&key.codes, |codes| {
                let rows = zip(&mut starts_run[1..], zip(&codes[1..], &codes[..]));
                rows.for_each(|(starts_run, (code, previous))| *starts_run |= code != previous);
            });
        }
        let mut first_rows = selection.clone();
        first_rows.retain_values(&starts_run, |starts_run| starts_run);
        let run_entries = self.find_entries(keys, &first_rows.list_indices());
        let mut run_count = 0;
        let assign_entry = |(&is_selected, &is_first): (&bool, &bool)| {
            run_count += usize::from(is_first);
            run_entries[run_count.saturating_sub(1)] * u32::from(is_selected)
        };
        zip(&*mask, &*first_rows.get_mask()).map(assign_entry).collect()
    }

    /// Returns the entry of each of the rows at `indices`, and creates the groups that are new.
    pub(super) fn find_entries(&mut self, keys: &[IntegerKey], indices: &Codes) -> Vec<u32> {
        let keys: Vec<_> = keys.iter().map(|key| key.list_keys(indices)).collect();
        let mut hashes = vec![0_u64; indices.get_count()];
        for values in &keys {
            update_pairs(&mut hashes, values, |hash, value| {
                const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
                let product = (*hash ^ value as u64).wrapping_mul(MULTIPLIER);
                *hash = (product ^ product >> 32).wrapping_mul(MULTIPLIER);
            });
        }
        self.reserve_groups(hashes.len());
        let hashes = map_values(&hashes, |hash| (hash >> 32) as u32);
        let mut entries = Vec::with_capacity(hashes.len());
        for hashes in hashes.chunks(PREFETCH_ROW_COUNT) {
            self.prefetch_groups(hashes);
            for &hash in hashes {
                entries.push(self.find_entry(&keys, entries.len(), hash));
            }
        }
        entries
    }

    /// Reads the first bucket of each hash, and its group's keys. These loops have no unpredictable
    /// branch, so their cache misses overlap.
    fn prefetch_groups(&self, hashes: &[u32]) {
        let mut groups = [0; PREFETCH_ROW_COUNT];
        for (group, &hash) in zip(&mut groups, hashes) {
            let bucket = self.buckets[hash as usize & (self.buckets.len() - 1)];
            *group = select_unpredictable(
                bucket.hash == hash,
                bucket.entry.saturating_sub(SPARE_ENTRY_COUNT),
                0,
            );
        }
        for values in self.keys.iter().filter(|values| !values.is_empty()) {
            black_box(
                groups[..hashes.len()].iter().fold(0, |bits, &group| bits ^ values[group as usize]),
            );
        }
    }

    #[inline(always)]
    fn find_entry(&mut self, keys: &[Vec<i64>], row_index: usize, hash: u32) -> u32 {
        let (mut index, index_mask) = (hash as usize, self.buckets.len() - 1);
        loop {
            let bucket = &mut self.buckets[index & index_mask];
            if bucket.entry == 0 {
                *bucket = Bucket { hash, entry: SPARE_ENTRY_COUNT + self.group_count as u32 };
                self.group_count += 1;
                zip(&mut self.keys, keys).for_each(|(known, new)| known.push(new[row_index]));
                return bucket.entry;
            }
            let group = (bucket.entry - SPARE_ENTRY_COUNT) as usize;
            if bucket.hash == hash
                && zip(&self.keys, keys).all(|(known, new)| known[group] == new[row_index])
            {
                return bucket.entry;
            }
            index += 1;
        }
    }

    fn reserve_groups(&mut self, additional_count: usize) {
        let length = (2 * (self.group_count + additional_count)).next_power_of_two();
        if length <= self.buckets.len() {
            return;
        }
        let previous = std::mem::replace(&mut self.buckets, vec![Bucket::default(); length]);
        for bucket in previous.into_iter().filter(|bucket| bucket.entry != 0) {
            let mut index = bucket.hash as usize & (length - 1);
            while self.buckets[index].entry != 0 {
                index = (index + 1) & (length - 1);
            }
            self.buckets[index] = bucket;
        }
    }
}
