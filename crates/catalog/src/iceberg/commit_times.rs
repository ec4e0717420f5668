//! Dates the versions of a table by the store's clock, which all writers share.
//!
//! A writer dates a commit by its own clock, and may do so long before it commits. The metadata file is
//! written just before the commit.

use std::sync::Arc;

use chrono::Utc;
use object_store::ObjectMeta;
use shoal_core::{Error, ErrorKind, Result, TableVersion};

use super::metadata::MetadataLogEntry;
use super::snapshot_log::MAX_EARLIER_VERSION_COUNT;
use super::{ManifestCache, TableMetadata};

/// Returns the first and the last Unix millisecond at which `object` may have been written. Most stores
/// report whole seconds.
pub(crate) fn bound_write_time_ms(object: &ObjectMeta) -> (i64, i64) {
    let first_ms = object.last_modified.timestamp_millis();
    let is_rounded = object.last_modified.timestamp_subsec_nanos() == 0;
    (first_ms, if is_rounded { first_ms + 999 } else { first_ms })
}

impl TableMetadata {
    fn create_log_entry(&self) -> MetadataLogEntry {
        MetadataLogEntry { metadata_file: self.url.clone(), timestamp_ms: self.last_updated_ms }
    }
}

impl ManifestCache {
    /// Returns the Unix time of the commit of `metadata`.
    pub(crate) async fn find_commit_time_ms(&self, metadata: &TableMetadata) -> Result<i64> {
        self.date_version(metadata, &metadata.create_log_entry()).await
    }

    /// Returns the time of the commit after that of `earlier`, if the log of `metadata` has that.
    pub(crate) async fn find_next_commit_time_ms(
        &self,
        metadata: &TableMetadata,
        earlier: &TableMetadata,
    ) -> Result<Option<i64>> {
        let log = &metadata.metadata_log;
        let index = log.iter().rposition(|it| it.metadata_file == earlier.url);
        let Some(index) = index.filter(|_| metadata.table_id == earlier.table_id) else {
            return Ok(None);
        };
        let next = log.get(index + 1).cloned().unwrap_or_else(|| metadata.create_log_entry());
        self.date_version(metadata, &next).await.map(Some)
    }

    /// Returns the snapshot that was current at `millis`, which is before the commit of `metadata`, if it
    /// exists and has the current schema.
    pub(crate) async fn find_version_with_current_schema(
        &self,
        metadata: &Arc<TableMetadata>,
        millis: i64,
    ) -> Result<Option<TableVersion>> {
        let metadata = self.complete_metadata(metadata).await?;
        let Some(entry) = self.find_entry_at(metadata, millis).await? else { return Ok(None) };
        let snapshot_id = match self
            .load_earlier_version(metadata, &entry.metadata_file, entry.timestamp_ms)
            .await?
        {
            Some(earlier) => earlier.current_snapshot_id,
            // One commit of pyiceberg can log several snapshots, of which only the last was ever visible.
            None => match metadata.find_snapshot_id_at(entry.timestamp_ms.saturating_mul(1000)) {
                Err(Error { kind: ErrorKind::InvalidParameter, .. }) => return Ok(None),
                id => Some(id?),
            },
        };
        if snapshot_id == metadata.current_snapshot_id {
            return Ok(Some(TableVersion::Current));
        }
        let snapshot = snapshot_id.and_then(|it| metadata.snapshots.get(&it));
        let snapshot =
            snapshot.filter(|it| it.schema_id.is_none_or(|id| id == metadata.current_schema_id));
        Ok(snapshot.map(|it| TableVersion::Snapshot(it.snapshot_id)))
    }

    /// Returns the last superseded version up to `millis`. If a log starts later, the search continues in
    /// the log of its oldest file.
    async fn find_entry_at(
        &self,
        metadata: &TableMetadata,
        millis: i64,
    ) -> Result<Option<MetadataLogEntry>> {
        let mut log = metadata.metadata_log.clone();
        for _ in 0..MAX_EARLIER_VERSION_COUNT {
            // The versions before `start` are up to `millis`, and those from `end` on are later.
            let (mut start, mut end) = (0, log.len());
            while start < end {
                let middle = start.midpoint(end);
                match self.date_version(metadata, &log[middle]).await? <= millis {
                    true => start = middle + 1,
                    false => end = middle,
                }
            }
            if start > 0 {
                return Ok(Some(log.swap_remove(start - 1)));
            }
            let Some(oldest) = log.first() else { break };
            match self
                .load_earlier_version(metadata, &oldest.metadata_file, oldest.timestamp_ms)
                .await?
            {
                Some(earlier) => log = earlier.metadata_log.clone(),
                None => break,
            }
        }
        Ok(None)
    }

    /// The writer's clock decides only within the precision of the store's, or if the file is out of reach.
    async fn date_version(
        &self,
        metadata: &TableMetadata,
        entry: &MetadataLogEntry,
    ) -> Result<i64> {
        match self.storage.for_table(metadata.table_name.clone()).head(&entry.metadata_file).await {
            Ok(object) => {
                let (first_ms, last_ms) = bound_write_time_ms(&object);
                Ok(entry.timestamp_ms.clamp(first_ms, last_ms))
            }
            Err(error) if error.kind.is_transient() => Err(error),
            // A commit that is dated in the future may have been confirmed long ago.
            Err(_) if entry.timestamp_ms > Utc::now().timestamp_millis() => Ok(i64::MIN),
            Err(_) => Ok(entry.timestamp_ms),
        }
    }
}
