//! Finds the snapshot that was current at a given time.
//!
//! The specification has an expiry remove all entries of the log up to the last expired one.
//! pyiceberg removes only those of the expired snapshots, so that an older entry seems to cover
//! their period. The metadata file of that time, if it is retained, shows whether it does.

use std::iter::successors;
use std::sync::Arc;

use chrono::{DateTime, Utc};
use rustc_hash::FxHashSet;
use shoal_core::{Error, ErrorKind, Result, TableVersion};

use super::metadata::{MetadataLogEntry, SnapshotLogEntry};
use super::{ManifestCache, Snapshot, TableMetadata};
use crate::memory::MemorySize;

/// Limits the metadata files that are read for one time. By default each logs 100 earlier versions.
pub(super) const MAX_EARLIER_VERSION_COUNT: usize = 200;

/// The fields that time travel needs of a superseded metadata file.
pub(super) struct EarlierVersion {
    table_id: u64,
    pub current_snapshot_id: Option<i64>,
    last_updated_ms: i64,
    pub metadata_log: Vec<MetadataLogEntry>,
}

impl MemorySize for EarlierVersion {
    fn get_memory_bytes(&self) -> usize {
        let url_bytes: usize = self.metadata_log.iter().map(|it| it.metadata_file.len()).sum();
        size_of::<Self>() + size_of_val(&*self.metadata_log) + url_bytes
    }
}

impl ManifestCache {
    /// Replaces a time by the ID of the snapshot that was current then.
    pub(super) async fn resolve_time(
        &self,
        metadata: &TableMetadata,
        version: &TableVersion,
    ) -> Result<TableVersion> {
        let &TableVersion::AsOf { micros } = version else { return Ok(version.clone()) };
        let millis = micros.div_euclid(1000);
        if let [entry, next, ..] = metadata.list_log_entries_from(millis)
            && !metadata.is_direct_commit(entry, next)
            && millis < metadata.last_updated_ms
            && (find_version_at(&metadata.metadata_log, millis).is_some()
                || metadata.may_have_gap(entry, next, millis))
            && let Some(earlier) = self.load_version_at(metadata, millis, entry).await?
            && let Some(snapshot_id) = earlier.current_snapshot_id
            // An entry may be a little older than the metadata file that added it.
            && earlier.last_updated_ms >= entry.timestamp_ms
        {
            return match metadata.has_snapshot(snapshot_id) {
                true => Ok(TableVersion::Snapshot(snapshot_id)),
                false => Err(metadata.report_expiry(micros)),
            };
        }
        metadata.find_snapshot_id_at(micros).map(TableVersion::Snapshot)
    }

    /// Loads the superseded metadata file that was current at `millis`. If a metadata log starts
    /// later, the search continues in the log of its oldest file.
    async fn load_version_at(
        &self,
        metadata: &TableMetadata,
        millis: i64,
        entry: &SnapshotLogEntry,
    ) -> Result<Option<Arc<EarlierVersion>>> {
        let mut version: Option<Arc<EarlierVersion>> = None;
        for _ in 0..MAX_EARLIER_VERSION_COUNT {
            let log = version.as_ref().map_or(&metadata.metadata_log, |it| &it.metadata_log);
            let Some(file) = find_version_at(log, millis).or(log.first()) else { break };
            let is_match = file.timestamp_ms <= millis;
            version =
                self.load_earlier_version(metadata, &file.metadata_file, entry.snapshot_id).await?;
            if is_match || version.is_none() {
                return Ok(version);
            }
        }
        Ok(None)
    }

    /// Returns `None` if the file is deleted, is out of reach after a move, or is another table's.
    /// `discriminator` separates the versions that had `url` before and after a restore.
    pub(super) async fn load_earlier_version(
        &self,
        metadata: &TableMetadata,
        url: &str,
        discriminator: i64,
    ) -> Result<Option<Arc<EarlierVersion>>> {
        let load = async {
            let earlier = self.load_metadata(metadata.table_name.clone(), url).await?;
            let TableMetadata { table_id, current_snapshot_id, last_updated_ms, .. } = *earlier;
            Ok::<_, Error>(Arc::new(EarlierVersion {
                table_id,
                current_snapshot_id,
                last_updated_ms,
                metadata_log: earlier.metadata_log.clone(),
            }))
        };
        let key = (metadata.table_id, url.to_owned(), discriminator);
        match self.earlier_versions.get_or_insert_async(&key, Box::pin(load)).await {
            Err(error) if error.kind.is_transient() => Err(error),
            earlier => Ok(earlier.ok().filter(|earlier| earlier.table_id == metadata.table_id)),
        }
    }
}

impl TableMetadata {
    /// The log, unlike the snapshots' own timestamps, accounts for rollbacks and branches.
    pub(super) fn find_snapshot_id_at(&self, micros: i64) -> Result<i64> {
        let millis = micros.div_euclid(1000);
        match self.list_log_entries_from(millis) {
            [entry, next, ..] if self.may_have_gap(entry, next, millis) => {
                Err(self.report_expiry(micros))
            }
            [entry, ..] => Ok(entry.snapshot_id),
            [] => {
                let (url, time) = (&self.url, convert_micros(micros));
                let message = format!("no snapshot in {url} was current at {time}");
                Err(Error::new(ErrorKind::InvalidParameter, message))
            }
        }
    }

    /// Returns the last entry up to `millis` and the later ones, or nothing if there is no such entry.
    fn list_log_entries_from(&self, millis: i64) -> &[SnapshotLogEntry] {
        let index = self.snapshot_log.iter().rposition(|entry| entry.timestamp_ms <= millis);
        index.map_or(&[], |index| &self.snapshot_log[index..])
    }

    fn report_expiry(&self, micros: i64) -> Error {
        let (url, time) = (&self.url, convert_micros(micros));
        let message = format!("the snapshot in {url} that was current at {time} has expired");
        Error::new(ErrorKind::InvalidParameter, message)
    }

    /// Returns whether `next` created a child of `entry`, which was therefore current until then.
    fn is_direct_commit(&self, entry: &SnapshotLogEntry, next: &SnapshotLogEntry) -> bool {
        self.snapshots.get(&next.snapshot_id).is_some_and(|snapshot| {
            snapshot.timestamp_ms == next.timestamp_ms
                && self.find_parent(snapshot).is_some_and(|it| it.snapshot_id == entry.snapshot_id)
        })
    }

    /// Returns whether an expired snapshot may have become current between `entry` and `millis`.
    fn may_have_gap(&self, entry: &SnapshotLogEntry, next: &SnapshotLogEntry, millis: i64) -> bool {
        let (Some(snapshot), Some(successor)) =
            (self.snapshots.get(&entry.snapshot_id), self.snapshots.get(&next.snapshot_id))
        else {
            return entry.timestamp_ms < millis;
        };
        // The limit ends a cycle in damaged metadata.
        let ancestors = successors(self.find_parent(successor), |it| self.find_parent(it));
        let mut oldest = successor.as_ref();
        for ancestor in ancestors.take(self.snapshots.len()) {
            if ancestor.snapshot_id == snapshot.snapshot_id {
                let is_roll_forward = successor.timestamp_ms < next.timestamp_ms;
                return is_roll_forward
                    && entry.timestamp_ms < millis
                    && self.may_have_unlogged_rollback(millis);
            }
            oldest = ancestor;
        }
        // Format 1 has no sequence numbers.
        let first_number = snapshot.sequence_number.filter(|&number| number > 0);
        let follows_expired_snapshot =
            oldest.timestamp_ms > entry.timestamp_ms && !is_first_of_history(oldest);
        // A snapshot is logged twice in a row if the one that was current in between has expired.
        entry.timestamp_ms < millis
            && (entry.snapshot_id == next.snapshot_id
                || follows_expired_snapshot
                || self.may_have_unlogged_rollback(millis)
                || first_number.is_some_and(|number| self.has_missing_number(number, millis)))
    }

    /// Returns whether a snapshot that existed at `millis` may have been expired by a library that
    /// leaves gaps in the log. pyiceberg also clears the parent ID of that snapshot's children. The
    /// libraries that truncate the log keep that ID.
    fn may_have_unlogged_rollback(&self, millis: i64) -> bool {
        let snapshots = || self.snapshots.values();
        if snapshots().any(|it| it.parent_snapshot_id.is_none() && !is_first_of_history(it)) {
            return true;
        }
        if snapshots().any(|it| it.parent_snapshot_id.is_some() && self.find_parent(it).is_none()) {
            return false;
        }
        // A snapshot without children leaves only a missing sequence number.
        let earlier = snapshots().filter(|it| it.timestamp_ms <= millis);
        let last_number = earlier.filter_map(|it| it.sequence_number).max().unwrap_or(0);
        let numbers = snapshots().filter_map(|it| it.sequence_number);
        (numbers.filter(|it| (1..=last_number).contains(it)).count() as i64) < last_number
    }

    /// Returns whether a snapshot from `first_number` on that existed at `millis` was followed by
    /// one that has expired.
    fn has_missing_number(&self, first_number: i64, millis: i64) -> bool {
        let numbers =
            FxHashSet::from_iter(self.snapshots.values().filter_map(|it| it.sequence_number));
        let earlier = self.snapshots.values().filter(|it| it.timestamp_ms <= millis);
        earlier.filter_map(|it| it.sequence_number).any(|number| {
            (first_number..self.last_sequence_number).contains(&number)
                && !numbers.contains(&(number + 1))
        })
    }
}

pub(super) fn find_version_at(log: &[MetadataLogEntry], millis: i64) -> Option<&MetadataLogEntry> {
    log.iter().rfind(|entry| entry.timestamp_ms <= millis)
}

fn convert_micros(micros: i64) -> DateTime<Utc> {
    DateTime::from_timestamp_micros(micros).unwrap_or_default()
}

/// Returns whether `snapshot` created or replaced the table. An expiry may clear a parent's ID.
fn is_first_of_history(snapshot: &Snapshot) -> bool {
    let summary = snapshot.summary.unwrap_or_default();
    snapshot.parent_snapshot_id.is_none()
        && summary.removed.is_unknown()
        && summary.totals.get_data_row_count().unwrap_or(0)
            == summary.added.get_data_row_count().unwrap_or(0)
}
