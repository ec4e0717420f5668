//! Finds the deletes that apply to each data file of a scan.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use shoal_core::Result;
use shoal_scan::{DeleteGroup, Deletes, get_url_suffix, is_same_data_file};

use super::Manifest;
use super::delete_entry::DeleteEntry;
use super::manifest::{DataFile, PartitionKey};

/// The delete files of one scan. A lookup costs the same for any number of them.
#[derive(Default)]
pub(super) struct DeleteIndex<'a> {
    /// See [`shoal_scan::ScanSpec::table_directories`].
    table_directories: &'a [String],
    /// By the [`get_url_suffix`] of the data file.
    by_data_file: FxHashMap<String, Vec<&'a DeleteEntry>>,
    /// The deletes under `None` apply to all partitions.
    by_partition: FxHashMap<Option<PartitionKey>, Vec<Group<'a>>>,
    /// The groups that a lookup has returned.
    pub used_groups: Vec<DeleteGroup>,
}

/// The entries of a partition that have the same `key_ids`, in order of sequence number.
struct Group<'a> {
    entries: Vec<&'a DeleteEntry>,
    /// The index in `used_groups`.
    used_index: Option<usize>,
}

impl<'a> DeleteIndex<'a> {
    pub(super) fn new(manifests: &'a [Arc<Manifest>], table_directories: &'a [String]) -> Self {
        let mut index = Self { table_directories, ..Self::default() };
        for entry in manifests.iter().flat_map(|manifest| &manifest.deletes) {
            if let Some(url) = &entry.data_file_url {
                index.by_data_file.entry(get_url_suffix(url)).or_default().push(entry);
                continue;
            }
            let groups = index.by_partition.entry(entry.scope.partition).or_default();
            match groups.iter_mut().find(|group| group.entries[0].key_ids == entry.key_ids) {
                Some(group) => group.entries.push(entry),
                None => groups.push(Group { entries: vec![entry], used_index: None }),
            }
        }
        // The URL breaks ties, so that rewriting manifests does not change a group's cache key.
        for group in index.by_partition.values_mut().flatten() {
            group
                .entries
                .sort_unstable_by_key(|&entry| (entry.scope.sequence_number, &entry.file.url));
        }
        index
    }

    /// Returns the field IDs of all equality columns, in ascending order.
    pub(super) fn list_key_ids(&self) -> Vec<i32> {
        let groups = self.by_partition.values().flatten();
        let mut ids: Vec<i32> =
            groups.flat_map(|group| &group.entries[0].key_ids).copied().collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    pub(super) fn find_deletes(&mut self, file: &DataFile) -> Result<Vec<Deletes>> {
        let is_applicable = |entry: &DeleteEntry| entry.is_applicable(file.scope.sequence_number);
        let mut deletes = Vec::new();
        let suffix = (!self.by_data_file.is_empty()).then(|| get_url_suffix(&file.url));
        for entry in suffix.and_then(|it| self.by_data_file.get(&it)).into_iter().flatten() {
            let deleted_url = entry.data_file_url.as_deref().unwrap_or_default();
            if is_applicable(entry)
                && is_same_data_file(deleted_url, &file.url, self.table_directories)?
            {
                deletes.push(match entry.vector_range.clone() {
                    Some(range) => Deletes::Vector { file: entry.file.clone(), range },
                    None => Deletes::Positions(entry.file.clone()),
                });
            }
        }
        // A deletion vector includes the position deletes that preceded it.
        let is_vector = |deletes: &Deletes| matches!(deletes, Deletes::Vector { .. });
        let has_vector = deletes.iter().any(is_vector);
        deletes.retain(|deletes| is_vector(deletes) == has_vector);

        for partition in [None].into_iter().chain(file.scope.partition.map(Some)) {
            for Group { entries, used_index } in
                self.by_partition.get_mut(&partition).into_iter().flatten()
            {
                let key_ids = &entries[0].key_ids;
                let first_file_index = entries.partition_point(|entry| !is_applicable(entry));
                if first_file_index == entries.len() || (has_vector && key_ids.is_empty()) {
                    continue;
                }
                let group_index = *used_index.get_or_insert_with(|| {
                    let files = entries.iter().map(|entry| entry.file.clone()).collect();
                    self.used_groups.push(DeleteGroup { key_ids: key_ids.clone(), files });
                    self.used_groups.len() - 1
                });
                deletes.push(Deletes::Group { group_index, first_file_index });
            }
        }
        Ok(deletes)
    }
}
