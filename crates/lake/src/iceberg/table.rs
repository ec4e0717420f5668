//! Commits and snapshot expiry on one table in the Hadoop layout.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use chrono::Utc;
use rayon::prelude::*;
use uuid::Uuid;

use super::data_file::{
    CONTENT_DATA, CONTENT_EQUALITY_DELETES, CONTENT_POSITION_DELETES, DataFile,
};
use super::manifest::{ManifestEntry, ManifestFile, STATUS_ADDED, STATUS_DELETED, STATUS_EXISTING};
use super::metadata::{Partitioning, Snapshot, Summary, TableMetadata};
use crate::commit_log::{CommitRecord, DeleteRecord, Operation};
use crate::lake::Lake;

const NAMESPACE: &str = "freight";
const MAX_MANIFEST_ENTRIES: usize = 200;
/// A manifest with fewer live files than this is a candidate for merging.
const SMALL_MANIFEST_ENTRIES: usize = MAX_MANIFEST_ENTRIES / 2;
/// A commit merges the small manifests when there are this many.
const MAX_SMALL_MANIFESTS: usize = 8;

const DELETE_AFTER_COMMIT_PROPERTY: &str = "write.metadata.delete-after-commit.enabled";
/// Iceberg's default for `write.metadata.previous-versions-max`.
const MAX_PREVIOUS_VERSIONS: u64 = 100;

/// The only writer of a table. It must be reopened after a failed commit.
#[derive(Debug)]
pub(crate) struct Table {
    pub(super) lake: Lake,
    name: &'static str,
    version: u64,
    metadata: TableMetadata,
    /// The manifests of the current snapshot.
    manifests: Vec<ManifestFile>,
}

impl Table {
    /// Defines a table, which readers see after its first commit.
    pub(crate) fn create(
        lake: &Lake,
        name: &'static str,
        schema: &Schema,
        partitioning: Partitioning,
    ) -> Result<Self> {
        let location = lake.format_url(&format_table_path(name));
        let metadata = TableMetadata::new(location, schema, partitioning)?;
        Ok(Self { lake: lake.clone(), name, version: 0, metadata, manifests: Vec::new() })
    }

    pub(crate) fn open(lake: &Lake, name: &'static str) -> Result<Self> {
        let hint = lake.read_file(&lake.format_url(&format_hint_path(name)))?;
        let version = String::from_utf8(hint)?.parse()?;
        let content = lake.read_file(&lake.format_url(&format_version_path(name, version)))?;
        let metadata: TableMetadata = serde_json::from_slice(&content)?;
        let snapshot =
            metadata.snapshots.last().with_context(|| format!("{name} has no snapshot"))?;
        let manifests = snapshot.read_manifests(lake)?;
        Ok(Self { lake: lake.clone(), name, version, metadata, manifests })
    }

    pub(crate) fn get_next_sequence_number(&self) -> i64 {
        self.metadata.last_sequence_number + 1
    }

    /// Writes a data file for the next commit, or nothing if `batch` is empty. All rows must
    /// belong to the partition `day`.
    pub(crate) fn write_file(
        &self,
        day: Option<i32>,
        batch: &RecordBatch,
    ) -> Result<Option<DataFile>> {
        if batch.num_rows() == 0 {
            return Ok(None);
        }
        let path = format_table_path(self.name);
        DataFile::write(&self.lake, &path, self.get_next_sequence_number(), day, batch).map(Some)
    }

    /// Lists the current snapshot's data files in the partition `day`, ordered by path.
    pub(crate) fn list_files(&self, day: impl Into<Option<i32>>) -> Result<Vec<DataFile>> {
        let files = self.list_entries(day.into())?.into_iter().map(|entry| entry.data_file);
        Ok(files.filter(DataFile::is_data).collect())
    }

    /// Like [`Self::list_files`], with delete files and sequence numbers.
    pub(super) fn list_entries(&self, day: Option<i32>) -> Result<Vec<ManifestEntry>> {
        let mut entries = Vec::new();
        for manifest in self.manifests.iter().filter(|file| file.may_contain_day(day)) {
            entries.extend(manifest.read_entries(&self.lake)?);
        }
        entries.retain(|entry| entry.is_live() && entry.data_file.partition.day == day);
        entries.sort_by(|left, right| left.data_file.file_path.cmp(&right.data_file.file_path));
        Ok(entries)
    }

    /// Adds empty appends until the table has `snapshot_count` snapshots. Only the last is published
    /// and logged. From then on, commits delete old metadata files, which are megabytes each.
    pub(crate) fn extend_history(&mut self, snapshot_count: usize) -> Result<()> {
        if self.metadata.snapshots.len() >= snapshot_count {
            return Ok(());
        }
        let counters = self.compute_summary_counters(&[], &[])?;
        let (previous_version, mut first_list_url) = (self.version, None::<String>);
        while self.metadata.snapshots.len() + 1 < snapshot_count {
            let mut snapshot = self.create_snapshot(Operation::Append);
            snapshot.summary.counters = counters.clone();
            match &first_list_url {
                Some(url) => self.lake.link_file(url, &snapshot.manifest_list)?,
                None => snapshot.write_manifests(&self.lake, &self.manifests)?,
            }
            first_list_url.get_or_insert_with(|| snapshot.manifest_list.clone());
            self.metadata.add_snapshot(snapshot);
            self.version += 1;
        }
        self.metadata.properties[DELETE_AFTER_COMMIT_PROPERTY] = "true".into();
        self.commit_snapshot(Operation::Append, &[], &[])?;
        (1..=previous_version).try_for_each(|version| self.delete_version(version))
    }

    fn delete_version(&self, version: u64) -> Result<()> {
        let path = format_version_path(self.name, version);
        match self.lake.directory.join(&path).exists() {
            true => self.lake.delete_file(&self.lake.format_url(&path)),
            false => Ok(()),
        }
    }

    /// Commits a snapshot and appends it to the commit log.
    pub(crate) fn commit_snapshot(
        &mut self,
        operation: Operation,
        added: &[DataFile],
        removed: &[DataFile],
    ) -> Result<CommitRecord> {
        self.commit_files(operation, added, removed, None)
    }

    /// `delete_file` describes the delete file in `added`, if there is one.
    pub(super) fn commit_files(
        &mut self,
        operation: Operation,
        added: &[DataFile],
        removed: &[DataFile],
        delete_file: Option<DeleteRecord>,
    ) -> Result<CommitRecord> {
        let mut snapshot = self.create_snapshot(operation);
        let snapshot_id = snapshot.snapshot_id;
        let mut entries = self.take_entries_to_rewrite(snapshot_id, removed)?;
        entries.extend(added.iter().map(|file| ManifestEntry {
            status: STATUS_ADDED,
            snapshot_id: Some(snapshot_id),
            sequence_number: None,
            file_sequence_number: None,
            data_file: file.clone(),
        }));
        self.add_manifests(&snapshot, entries)?;
        snapshot.write_manifests(&self.lake, &self.manifests)?;
        snapshot.summary.counters = self.compute_summary_counters(added, removed)?;
        self.metadata.add_snapshot(snapshot);
        let (started_micros, visible_micros) = self.publish_metadata()?;
        let record = CommitRecord {
            table: format!("{NAMESPACE}.{}", self.name),
            snapshot_id: snapshot_id.to_string(),
            operation,
            started_micros,
            visible_micros,
            added_files: self.list_relative_paths(added)?,
            removed_files: self.list_relative_paths(removed)?,
            delete_file,
        };
        record.append_to_log(&self.lake)?;
        Ok(record)
    }

    /// Expires all but the newest `retained_count` snapshots (at least one is retained), and
    /// returns the number of data files that were moved to the archive.
    pub(crate) fn expire_snapshots(&mut self, retained_count: usize) -> Result<usize> {
        let expired_count = self.metadata.snapshots.len().saturating_sub(retained_count.max(1));
        if expired_count == 0 {
            return Ok(0);
        }
        let expired = self.metadata.remove_snapshots(expired_count);
        self.publish_metadata()?;

        // A data file is unreachable once the parent of the snapshot that removed it has expired.
        let oldest_retained = &self.metadata.snapshots[0];
        let mut archived_count = 0;
        for snapshot in expired[1..].iter().chain([oldest_retained]) {
            for file in self.list_removed_files(snapshot)? {
                self.lake.archive_file(&file.file_path)?;
                archived_count += 1;
            }
        }
        // History is linear, so a manifest that the oldest retained snapshot lacks is unreachable.
        let retained_manifests = oldest_retained.read_manifests(&self.lake)?;
        let mut visited_paths: HashSet<_> =
            retained_manifests.into_iter().map(|manifest| manifest.manifest_path).collect();
        for snapshot in &expired {
            for manifest in snapshot.read_manifests(&self.lake)? {
                if visited_paths.insert(manifest.manifest_path.clone()) {
                    self.lake.delete_file(&manifest.manifest_path)?;
                }
            }
            self.lake.delete_file(&snapshot.manifest_list)?;
        }
        Ok(archived_count)
    }

    /// Snapshot IDs, and with them the names of manifests, are not seeded: these files hold
    /// per-run values, and readers cache them by URL.
    fn create_snapshot(&self, operation: Operation) -> Snapshot {
        let (high_bits, low_bits) = Uuid::new_v4().as_u64_pair();
        let snapshot_id = ((high_bits ^ low_bits) >> 1) as i64;
        let path = format_metadata_path(self.name, &format!("snap-{snapshot_id}.avro"));
        Snapshot {
            snapshot_id,
            parent_snapshot_id: self.metadata.current_snapshot_id,
            sequence_number: self.get_next_sequence_number(),
            timestamp_ms: Utc::now().timestamp_millis(),
            manifest_list: self.lake.format_url(&path),
            summary: Summary { operation, counters: BTreeMap::new() },
            schema_id: 0,
        }
    }

    /// Drops the manifests that hold a removed file or are due for merging, and returns their
    /// live entries with the status that they have in the snapshot `snapshot_id`.
    fn take_entries_to_rewrite(
        &mut self,
        snapshot_id: i64,
        removed: &[DataFile],
    ) -> Result<Vec<ManifestEntry>> {
        let removed_paths: HashSet<_> = removed.iter().map(|file| &file.file_path).collect();
        let is_removed = |entry: &ManifestEntry| removed_paths.contains(&entry.data_file.file_path);
        let is_small = |file: &ManifestFile| file.get_live_file_count() < SMALL_MANIFEST_ENTRIES;
        let is_merge_due =
            self.manifests.iter().filter(|file| is_small(file)).count() >= MAX_SMALL_MANIFESTS;

        let mut rewritten = Vec::new();
        for manifest in std::mem::take(&mut self.manifests) {
            let is_merged = is_merge_due && is_small(&manifest);
            if is_merged || removed.iter().any(|file| manifest.may_contain_day(file.partition.day))
            {
                let mut entries = manifest.read_entries(&self.lake)?;
                entries.retain(ManifestEntry::is_live);
                if is_merged || entries.iter().any(is_removed) {
                    rewritten.append(&mut entries);
                    continue;
                }
            }
            self.manifests.push(manifest);
        }
        for entry in &mut rewritten {
            if is_removed(entry) {
                (entry.status, entry.snapshot_id) = (STATUS_DELETED, Some(snapshot_id));
            } else {
                entry.status = STATUS_EXISTING;
            }
        }
        Ok(rewritten)
    }

    /// Writes `entries` in partition order, which keeps each manifest's partition bounds narrow.
    fn add_manifests(
        &mut self,
        snapshot: &Snapshot,
        mut entries: Vec<ManifestEntry>,
    ) -> Result<()> {
        entries.sort_by_key(|entry| entry.data_file.partition.day);
        let (data, deletes): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| entry.data_file.is_data());
        let chunks =
            data.par_chunks(MAX_MANIFEST_ENTRIES).chain(deletes.par_chunks(MAX_MANIFEST_ENTRIES));
        let manifests = chunks.enumerate().map(|(index, chunk)| {
            let name = format!("{}-m{index}.avro", snapshot.snapshot_id);
            let path = format_metadata_path(self.name, &name);
            ManifestFile::write(&self.lake, &path, &self.metadata, snapshot, chunk)
        });
        self.manifests.extend(manifests.collect::<Result<Vec<_>>>()?);
        Ok(())
    }

    fn compute_summary_counters(
        &self,
        added: &[DataFile],
        removed: &[DataFile],
    ) -> Result<BTreeMap<String, String>> {
        let count_files =
            |files: &[DataFile]| files.iter().filter(|it| it.is_data()).count() as i64;
        let count_rows = |files: &[DataFile], content| {
            files.iter().filter(|file| file.content == content).map(|file| file.record_count).sum()
        };
        let (mut file_count, mut row_count, mut delete_files) = (0, 0, Vec::new());
        for manifest in &self.manifests {
            if manifest.is_data() {
                file_count += manifest.get_live_file_count();
                row_count += manifest.get_live_row_count();
            } else {
                let entries = manifest.read_entries(&self.lake)?.into_iter();
                delete_files.extend(entries.filter(ManifestEntry::is_live).map(|it| it.data_file));
            }
        }
        let counters = [
            ("added-data-files", count_files(added)),
            ("added-records", count_rows(added, CONTENT_DATA)),
            ("deleted-data-files", count_files(removed)),
            ("deleted-records", count_rows(removed, CONTENT_DATA)),
            ("total-data-files", file_count as i64),
            ("total-records", row_count),
            ("total-delete-files", delete_files.len() as i64),
            ("total-position-deletes", count_rows(&delete_files, CONTENT_POSITION_DELETES)),
            ("total-equality-deletes", count_rows(&delete_files, CONTENT_EQUALITY_DELETES)),
        ];
        Ok(counters.map(|(name, value)| (name.to_owned(), value.to_string())).into())
    }

    /// Publishes the next version, and returns Unix times in microseconds from just before and
    /// just after.
    fn publish_metadata(&mut self) -> Result<(i64, i64)> {
        self.version += 1;
        let content = serde_json::to_vec(&self.metadata)?;
        let started_micros = Utc::now().timestamp_micros();
        self.lake.publish_file(&format_version_path(self.name, self.version), &content)?;
        self.lake
            .publish_file(&format_hint_path(self.name), self.version.to_string().as_bytes())?;
        let visible_micros = Utc::now().timestamp_micros();
        if self.metadata.properties[DELETE_AFTER_COMMIT_PROPERTY] == "true" {
            self.delete_version(self.version.saturating_sub(MAX_PREVIOUS_VERSIONS + 1))?;
        }
        Ok((started_micros, visible_micros))
    }

    fn list_removed_files(&self, snapshot: &Snapshot) -> Result<Vec<DataFile>> {
        let mut files = Vec::new();
        for manifest in snapshot.read_manifests(&self.lake)? {
            if manifest.added_snapshot_id == snapshot.snapshot_id
                && manifest.deleted_files_count > 0
            {
                let entries = manifest.read_entries(&self.lake)?.into_iter();
                files.extend(entries.filter(|entry| !entry.is_live()).map(|entry| entry.data_file));
            }
        }
        Ok(files)
    }

    /// Lists the data files among `files`.
    pub(super) fn list_relative_paths(&self, files: &[DataFile]) -> Result<Vec<String>> {
        let files = files.iter().filter(|file| file.is_data());
        files.map(|file| Ok(self.lake.get_relative_path(&file.file_path)?.into())).collect()
    }
}

fn format_table_path(table: &str) -> String {
    format!("{NAMESPACE}/{table}")
}

fn format_metadata_path(table: &str, file_name: &str) -> String {
    format!("{}/metadata/{file_name}", format_table_path(table))
}

fn format_version_path(table: &str, version: u64) -> String {
    format_metadata_path(table, &format!("v{version}.metadata.json"))
}

fn format_hint_path(table: &str) -> String {
    format_metadata_path(table, "version-hint.text")
}
