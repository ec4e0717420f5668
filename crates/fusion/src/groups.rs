//! Gives each row the number of its group.
//!
//! A hash table holds the groups. If the keys span few values, an array with a *slot* for every
//! combination of them caches its answers, so that a row costs a multiplication and a load.

use std::hash::BuildHasher;

use datafusion::common::Result;
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use shoal_vector::loops::update_pairs;
use shoal_vector::{Code, Selection, with_codes};

use crate::decline;
use crate::keys::IntegerKey;

/// With more groups, aggregating before the shuffle saves little, and DataFusion can spill.
const MAX_GROUP_COUNT: usize = 1 << 20;
const MAX_SLOT_COUNT: u64 = 1 << 18;
/// Marks a slot that no row has used since the layout last changed.
const UNKNOWN_GROUP: u32 = u32::MAX;

/// Groups are numbered from 1. Group 0 collects the rows that are not selected, which spares the
/// accumulators a branch.
pub(crate) enum Assignment {
    /// All selected rows are in this group.
    Single(usize),
    /// The group of each row.
    Each(Vec<u32>),
}

pub(crate) struct Groups {
    index: GroupIndex,
    /// The range of each key that `slots` covers. Empty if there are no slots.
    layout: Vec<KeyRange>,
    /// The group of each slot. Slot 0 is for the rows that are not selected.
    slots: Vec<u32>,
}

/// The keys from `first` to `last`. They are at the offsets from 1 on, and NULL is at 0.
#[derive(Clone, Copy)]
struct KeyRange {
    first: i128,
    last: i128,
}

impl Groups {
    pub(crate) fn new(key_count: usize) -> Self {
        let index = GroupIndex { key_count, keys: Vec::new(), table: HashTable::new() };
        Self { index, layout: Vec::new(), slots: Vec::new() }
    }

    pub(crate) fn get_count(&self) -> usize {
        self.index.table.len()
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let GroupIndex { keys, table, .. } = &self.index;
        keys.capacity() * size_of::<i64>() + table.allocation_size() + size_of_val(&*self.slots)
    }

    /// Returns one key of each group, from group 1 on.
    pub(crate) fn list_keys(&self, key_index: usize) -> Vec<i64> {
        self.index.keys.iter().skip(key_index).step_by(self.index.key_count).copied().collect()
    }

    /// Finds or creates the group of each selected row, of which there must be one.
    pub(crate) fn assign_groups(
        &mut self,
        keys: &[IntegerKey],
        selection: &Selection,
    ) -> Result<Assignment> {
        if self.get_count() > MAX_GROUP_COUNT {
            return Err(decline("there are many groups"));
        }
        Ok(if keys.iter().all(IntegerKey::is_constant) {
            Assignment::Single(self.index.find_group(keys, 0) as usize)
        } else if self.fit_layout(keys) {
            Assignment::Each(self.assign_by_slot(keys, selection))
        } else {
            Assignment::Each(self.assign_by_hash(keys, selection))
        })
    }

    /// Makes the slots cover `keys`, and returns false if that would take too many.
    fn fit_layout(&mut self, keys: &[IntegerKey]) -> bool {
        let required: Vec<_> = keys.iter().map(KeyRange::from_key).collect();
        let ranges = || self.layout.iter().zip(&required);
        if !self.layout.is_empty() && ranges().all(|(range, required)| range.covers(required)) {
            return true;
        }
        let extended: Vec<_> =
            ranges().map(|(range, required)| range.extend_to(required)).collect();
        for layout in [extended, required] {
            let slot_count = layout.iter().map(KeyRange::get_length).fold(1, u64::saturating_mul);
            if !layout.is_empty() && slot_count <= MAX_SLOT_COUNT {
                self.layout = layout;
                self.slots.clear();
                self.slots.resize(1 + slot_count as usize, UNKNOWN_GROUP);
                self.slots[0] = 0;
                return true;
            }
        }
        false
    }

    fn assign_by_slot(&mut self, keys: &[IntegerKey], selection: &Selection) -> Vec<u32> {
        let mut groups = vec![1_u32; selection.get_row_count()];
        let mut stride = 1;
        for (key, range) in keys.iter().zip(&self.layout) {
            let offset = (i128::from(key.base) + 1 - range.first) as u32;
            with_codes!(&key.codes, |codes| update_pairs(&mut groups, codes, move |slot, code| {
                let code = code.widen() as u32;
                *slot += if code == 0 { 0 } else { code.wrapping_add(offset) * stride };
            }));
            stride *= range.get_length() as u32;
        }
        if !selection.is_full() {
            update_pairs(&mut groups, &selection.get_mask(), |slot, is_selected| {
                *slot = if is_selected { *slot } else { 0 };
            });
        }
        let slots = &mut self.slots[..];
        for (row_index, entry) in groups.iter_mut().enumerate() {
            let group = &mut slots[*entry as usize];
            if *group == UNKNOWN_GROUP {
                *group = self.index.find_group(keys, row_index);
            }
            *entry = *group;
        }
        groups
    }

    fn assign_by_hash(&mut self, keys: &[IntegerKey], selection: &Selection) -> Vec<u32> {
        // Sparse keys are often truncated times, which come in runs.
        let mut starts_run = vec![false; selection.get_row_count()];
        for key in keys {
            with_codes!(&key.codes, |codes| {
                let rows = starts_run[1..].iter_mut().zip(codes.windows(2));
                rows.for_each(|(starts_run, pair)| *starts_run |= pair[0] != pair[1]);
            });
        }
        let mut run_group = None;
        let assign_group = |(row_index, (&is_selected, starts_run)): (usize, (&bool, bool))| {
            if starts_run {
                run_group = None;
            }
            match run_group {
                Some(group) => group * u32::from(is_selected),
                None if is_selected => *run_group.insert(self.index.find_group(keys, row_index)),
                None => 0,
            }
        };
        selection.get_mask().iter().zip(starts_run).enumerate().map(assign_group).collect()
    }
}

impl KeyRange {
    fn from_key(key: &IntegerKey) -> Self {
        let base = i128::from(key.base);
        Self { first: base + 1, last: base + i128::from(key.max_code) }
    }

    fn covers(&self, other: &Self) -> bool {
        other.first > other.last || self.first <= other.first && other.last <= self.last
    }

    /// Leaves slack on a side that grows, so that the slots are not cleared for every segment.
    fn extend_to(&self, other: &Self) -> Self {
        if self.covers(other) {
            return *self;
        }
        let slack = (self.last - self.first + 1) / 4;
        Self {
            first: if other.first < self.first { other.first - slack } else { self.first },
            last: if other.last > self.last { other.last + slack } else { self.last },
        }
    }

    /// Returns the number of offsets, NULL's included.
    fn get_length(&self) -> u64 {
        u64::try_from(self.last - self.first + 2).unwrap_or(u64::MAX)
    }
}

struct GroupIndex {
    key_count: usize,
    /// The keys of each group in turn, from group 1 on.
    keys: Vec<i64>,
    /// The index of each group in `keys`.
    table: HashTable<u32>,
}

impl GroupIndex {
    /// Returns the group of one row, and creates it if it is new.
    #[inline(never)]
    fn find_group(&mut self, keys: &[IntegerKey], row_index: usize) -> u32 {
        let new_index = self.table.len() as u32;
        self.keys.extend(keys.iter().map(|key| key.get_key(row_index)));
        let get_keys = |index: u32| &self.keys[index as usize * self.key_count..][..self.key_count];
        let hash_keys = |&index: &u32| FxBuildHasher.hash_one(get_keys(index));
        let is_equal = |&index: &u32| get_keys(index).iter().eq(get_keys(new_index));
        let index = *self
            .table
            .entry(hash_keys(&new_index), is_equal, hash_keys)
            .or_insert(new_index)
            .get();
        self.keys.truncate(self.table.len() * self.key_count);
        index + 1
    }
}
