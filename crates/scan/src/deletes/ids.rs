//! Identifies deletes across scans, and finds those that a cached mask lacks.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::Deletes;
use super::decoded::DecodedDeletes;
use crate::cache::compute_hash;
use crate::{ScanContext, ScanSpec, contains_field_id};

/// For each delete group of a scan, a hash of each prefix of its files and of how its keys are read.
pub(crate) struct GroupKeys(Vec<OnceLock<Vec<u128>>>);

/// Identifies [`Deletes`] in every scan, whereas a group's index is valid in only one.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct DeletesId {
    /// For a group, the hash of its files up to the end of `file_indices`.
    hash: u128,
    file_indices: Range<usize>,
}

impl GroupKeys {
    pub(crate) fn new(spec: &ScanSpec) -> Self {
        Self(vec![OnceLock::new(); spec.delete_groups.len()])
    }

    fn get_prefix_hashes(&self, spec: &ScanSpec, group_index: usize) -> &[u128] {
        self.0[group_index].get_or_init(|| {
            let group = &spec.delete_groups[group_index];
            let hash_key = |&id: &i32| {
                let column = spec.key_columns.fields().iter().find(|it| contains_field_id(it, id));
                (id, column.map(|column| spec.hash_column(column)))
            };
            let mut hashes = vec![compute_hash(Vec::from_iter(group.key_ids.iter().map(hash_key)))];
            for file in &group.files {
                hashes.push(compute_hash((hashes.last(), file)));
            }
            hashes
        })
    }

    pub(crate) fn identify_deletes(&self, spec: &ScanSpec, deletes: &Deletes) -> DeletesId {
        let &Deletes::Group { group_index, first_file_index } = deletes else {
            return DeletesId { hash: compute_hash(deletes), file_indices: 0..1 };
        };
        let end = spec.delete_groups[group_index].files.len();
        DeletesId {
            hash: self.get_prefix_hashes(spec, group_index)[end],
            file_indices: first_file_index..end,
        }
    }

    /// Returns the longest cached prefix of a group.
    pub(super) fn find_cached_prefix(
        &self,
        context: &ScanContext,
        spec: &ScanSpec,
        group_index: usize,
    ) -> Option<Arc<DecodedDeletes>> {
        self.get_prefix_hashes(spec, group_index).iter().enumerate().rev().find_map(
            |(end, &hash)| {
                context.cache.get_deletes(compute_hash(DeletesId { hash, file_indices: 0..end }))
            },
        )
    }

    /// Returns what must be applied after `applied` to reach `deletes`, or `None` if `applied` has
    /// a delete that they do not, as after a rollback.
    pub(super) fn subtract_deletes(
        &self,
        spec: &ScanSpec,
        deletes: &[Deletes],
        applied: &[DeletesId],
        mut find_cached_prefix: impl FnMut(usize) -> Option<Arc<DecodedDeletes>>,
    ) -> Option<Vec<PendingDeletes>> {
        let (mut unmatched, mut pending) = (Vec::from_iter(applied), Vec::new());
        for deletes in deletes {
            let id = self.identify_deletes(spec, deletes);
            let is_prefix = |other: &&DeletesId| match *deletes {
                Deletes::Group { group_index, first_file_index } => {
                    let hashes = self.get_prefix_hashes(spec, group_index);
                    other.file_indices.start == first_file_index
                        && hashes.get(other.file_indices.end) == Some(&other.hash)
                }
                _ => **other == id,
            };
            let prefix = unmatched.iter().position(is_prefix).map(|index| unmatched.remove(index));
            if prefix == Some(&id) {
                continue;
            }
            // Data files of any age share the whole group. If no part of it is cached, those that
            // have a mask share its new files.
            let (mut source, mut skipped_file_count, mut cached_prefix) =
                (deletes.clone(), 0, None);
            if let Deletes::Group { group_index, first_file_index } = &mut source {
                cached_prefix = find_cached_prefix(*group_index);
                let start_index =
                    prefix.map_or(*first_file_index, |prefix| prefix.file_indices.end);
                let is_whole = prefix.is_none() || cached_prefix.is_some();
                (*first_file_index, skipped_file_count) =
                    if is_whole { (0, start_index) } else { (start_index, 0) };
            }
            let cache_key = compute_hash(self.identify_deletes(spec, &source));
            pending.push(PendingDeletes { source, cache_key, skipped_file_count, cached_prefix });
        }
        unmatched.is_empty().then_some(pending)
    }
}

/// Deletes to decode, of whose files the first `skipped_file_count` do not apply.
pub(super) struct PendingDeletes {
    pub(super) source: Deletes,
    pub(super) cache_key: u128,
    pub(super) skipped_file_count: usize,
    pub(super) cached_prefix: Option<Arc<DecodedDeletes>>,
}
