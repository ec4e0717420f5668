//! Numbers groups in order of appearance, through a hash table.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use shoal_vector::{Selection, with_codes};

use crate::accumulators::SPARE_ENTRY_COUNT;
use crate::keys::IntegerKey;

pub(super) struct HashedGroups {
    key_count: usize,
    /// The keys of each group in turn.
    keys: Vec<i64>,
    table: HashTable<u32>,
}

impl HashedGroups {
    pub(super) fn new(key_count: usize) -> Self {
        Self { key_count, keys: Vec::new(), table: HashTable::new() }
    }

    pub(super) fn get_count(&self) -> usize {
        self.table.len()
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.keys.capacity() * size_of::<i64>() + self.table.allocation_size()
    }

    /// Returns one key of every group.
    pub(super) fn list_keys(&self, key_index: usize) -> Vec<i64> {
        self.keys.iter().skip(key_index).step_by(self.key_count).copied().collect()
    }

    /// Returns the entry of each row.
    pub(super) fn assign_entries(
        &mut self,
        keys: &[IntegerKey],
        selection: &Selection,
    ) -> Vec<u32> {
        // Sparse keys are often truncated times, which come in runs.
        let mut starts_run = vec![false; selection.get_row_count()];
        for key in keys {
            with_codes!(&key.codes, |codes| {
                let rows = starts_run[1..].iter_mut().zip(codes.windows(2));
                rows.for_each(|(starts_run, pair)| *starts_run |= pair[0] != pair[1]);
            });
        }
        let mut run_entry = None;
        let assign_entry = |(row_index, (&is_selected, starts_run)): (usize, (&bool, bool))| {
            if starts_run {
                run_entry = None;
            }
            match run_entry {
                Some(entry) => entry * u32::from(is_selected),
                None if is_selected => *run_entry.insert(self.find_entry(keys, row_index)),
                None => 0,
            }
        };
        selection.get_mask().iter().zip(starts_run).enumerate().map(assign_entry).collect()
    }

    /// Returns the entry of one row, and creates its group if that is new.
    pub(super) fn find_entry(&mut self, keys: &[IntegerKey], row_index: usize) -> u32 {
        let new_group = self.table.len() as u32;
        self.keys.extend(keys.iter().map(|key| key.get_key(row_index)));
        let get_keys = |group: u32| &self.keys[group as usize * self.key_count..][..self.key_count];
        let hash_keys = |&group: &u32| FxBuildHasher.hash_one(get_keys(group));
        let is_equal = |&group: &u32| get_keys(group).iter().eq(get_keys(new_group));
        let group = *self
            .table
            .entry(hash_keys(&new_group), is_equal, hash_keys)
            .or_insert(new_group)
            .get();
        self.keys.truncate(self.table.len() * self.key_count);
        SPARE_ENTRY_COUNT + group
    }
}
