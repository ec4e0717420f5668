//! Expiry and garbage collection.
//!
//! Deleting a manifest is dangerous, because a driver that was paused for the whole retention
//! period could then create it again with another outcome. So collection first writes a
//! *watermark*, and a query that was accepted before the watermark is unknown to everyone,
//! whichever of its objects exist.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use shoal_core::Result;

use crate::members::REGISTRATION_LIFETIME;
use crate::{Ledger, ListEntry, QueryHeader, StoreTime, keys};

/// The shortest retention period. Queries younger than half of it need no watermark check.
pub const MIN_RETENTION: Duration = Duration::from_secs(60);
/// Covers the rounding of modification times and of [`Ledger::get_store_time`].
const CLOCK_MARGIN: Duration = Duration::from_secs(10);
/// A listing that races with collection must still see a watermark, so several are kept.
const KEPT_WATERMARK_COUNT: usize = 4;
/// The most keys that S3 deletes in one request.
pub(crate) const DELETE_BATCH_SIZE: usize = 1000;

impl Ledger {
    /// Returns whether the query's retention period has ended. Call it after reading or writing
    /// the record that `header` came from.
    pub(crate) async fn is_expired(&self, header: &QueryHeader) -> Result<bool> {
        if self.get_store_time().measure_since(header.accepted_at) < MIN_RETENTION / 2 {
            return Ok(false);
        }
        Ok(self.list_watermarks().await?.last().is_some_and(|&time| header.accepted_at < time))
    }

    /// Expires the queries that were accepted more than `retention` ago, and deletes their
    /// objects and all other garbage. Any number of nodes may do this at once.
    pub async fn collect_garbage(&self, retention: Duration) -> Result<()> {
        let now = self.get_store_time();
        let watermark = now - retention.max(MIN_RETENTION);
        self.store.put(&format_watermark(watermark), Bytes::new()).await?;
        let superseded = self.list_watermarks().await?.into_iter().rev().skip(KEPT_WATERMARK_COUNT);
        self.store.delete(&superseded.map(format_watermark).collect::<Vec<_>>()).await?;

        // An object is written after its query is accepted, so these belong to expired queries.
        for directory in keys::list_result_directories().chain([keys::ACTIVE.to_owned()]) {
            let entries = self.store.list_bulk(&directory).await?;
            self.delete_older(entries, watermark - CLOCK_MARGIN).await?;
        }

        // Late writes and skipped listings leave progress records of finished queries.
        let mut progress = self.store.list_bulk(keys::PROGRESS).await?;
        let active = self.store.list_bulk(keys::ACTIVE).await?;
        let active: BTreeSet<_> =
            active.iter().map(|entry| keys::parse_query_id(&entry.key)).collect();
        progress.retain(|entry| !active.contains(&keys::parse_query_id(&entry.key)));
        self.delete_with_directories(progress, now - MIN_RETENTION).await?;

        let members = self.store.list_bulk(keys::MEMBERS).await?;
        self.delete_older(members, now - REGISTRATION_LIFETIME).await?;

        let heartbeats = self.store.list_bulk(keys::HEARTBEATS).await?;
        self.delete_with_directories(heartbeats, watermark - CLOCK_MARGIN).await
    }

    /// Like [`Self::delete_older`], and also removes the directories that become empty.
    async fn delete_with_directories(
        &self,
        entries: Vec<ListEntry>,
        cutoff: StoreTime,
    ) -> Result<()> {
        let older = entries.iter().filter(|entry| entry.modified_at < cutoff);
        let directories: BTreeSet<_> =
            older.filter_map(|entry| Some(entry.key.rsplit_once('/')?.0.to_owned())).collect();
        self.delete_older(entries, cutoff).await?;
        for directory in directories {
            self.store.remove_directory(&directory).await;
        }
        Ok(())
    }

    async fn list_watermarks(&self) -> Result<BTreeSet<StoreTime>> {
        let entries = self.store.list(keys::WATERMARKS).await?;
        let names = entries.iter().map(|entry| keys::get_file_name(&entry.key));
        Ok(names.filter_map(|name| name.parse().ok().map(StoreTime)).collect())
    }

    async fn delete_older(&self, entries: Vec<ListEntry>, cutoff: StoreTime) -> Result<()> {
        let older = entries.into_iter().filter(|entry| entry.modified_at < cutoff);
        for batch in older.map(|entry| entry.key).collect::<Vec<_>>().chunks(DELETE_BATCH_SIZE) {
            self.store.delete(batch).await?;
        }
        Ok(())
    }
}

fn format_watermark(time: StoreTime) -> String {
    format!("{}/{}", keys::WATERMARKS, time.0)
}
