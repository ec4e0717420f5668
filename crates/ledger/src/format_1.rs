//! The expiry of the records of format 1, which have no retention.
//!
//! Such a query expires when a *watermark* passes its accept. A node of format 1 writes a watermark
//! one retention after its time, which shows that node's flag. The flag may have been raised since,
//! so for later queries the best evidence is the flags of the nodes that have replaced it. Each of
//! those records its retention when it starts.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use shoal_core::{QueryId, Result};

use crate::{Ledger, MIN_RETENTION, StoreTime, keys, parse_retention_hint};

/// The default retention of the nodes that wrote format 1.
const DEFAULT_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// For this time after the first node of format 2 has started, the cluster's own nodes may be missing
/// from the recorded retentions.
const UPGRADE_PERIOD: Duration = Duration::from_secs(24 * 3600);

/// How one collection treats the records of format 1.
pub(crate) struct Format1Expiry {
    /// The longest that the ledger shows.
    pub(crate) retention: Duration,
    /// The queries that were accepted before this time may be deleted.
    pub(crate) watermark: StoreTime,
    is_watermark_due: AtomicBool,
}

impl Format1Expiry {
    pub(crate) fn estimate_retention(&self, query_id: QueryId) -> Duration {
        parse_retention_hint(query_id).unwrap_or(self.retention)
    }
}

struct Watermark {
    time: StoreTime,
    written_at: StoreTime,
}

impl Ledger {
    /// Makes every node keep the results of format 1 for at least `retention`.
    pub async fn record_retention(&self, retention: Duration) -> Result<()> {
        self.store.create(&keys::format_retention(retention), Bytes::new()).await.map(drop)
    }

    pub(crate) async fn precedes_watermark(&self, accepted_at: StoreTime) -> Result<bool> {
        Ok(self.list_watermarks().await?.iter().any(|it| accepted_at < it.time))
    }

    pub(crate) async fn plan_format_1_expiry(
        &self,
        local_retention: Duration,
    ) -> Result<Format1Expiry> {
        let now = self.get_store_time().min(StoreTime::default() + self.store.get_wall_time());
        let watermarks = self.list_watermarks().await?;
        let records = self.store.list(keys::RETENTIONS).await?;
        let upgraded_at = records.iter().map(|entry| entry.modified_at).min();

        // A restore may have changed the modification times.
        let plausible = watermarks.iter().filter(|it| it.written_at >= it.time + MIN_RETENTION / 2);
        let inferred = plausible.clone().map(|it| it.written_at.measure_since(it.time)).max();
        let retention = (records.iter().filter_map(|entry| keys::parse_retention(&entry.key)))
            .fold(local_retention.max(inferred.unwrap_or(DEFAULT_RETENTION)), Duration::max);

        // Later watermarks may only repeat this estimate.
        let write_times = plausible.map(|it| it.written_at);
        let inferred_at = write_times.filter(|&time| upgraded_at.is_none_or(|it| time < it)).max();
        let mut limit = inferred_at.unwrap_or_default();
        let is_upgrade_complete = match upgraded_at {
            Some(time) if time + UPGRADE_PERIOD <= now => !self.has_format_1_members().await?,
            _ => false,
        };
        // No node can start, and so record its retention, until a full store is freed.
        if is_upgrade_complete || self.store.is_full() {
            limit = limit.max(now - DEFAULT_RETENTION);
        }
        Ok(Format1Expiry {
            retention,
            watermark: limit.min(now - retention),
            // One that preceded the first record would count as that of a node of format 1.
            is_watermark_due: upgraded_at.is_some().into(),
        })
    }

    /// It only stops a driver that was paused for the whole period. A full store refuses it.
    pub(crate) async fn write_watermark(&self, expiry: &Format1Expiry) {
        if expiry.is_watermark_due.swap(false, Ordering::Relaxed) {
            let key = format!("{}/{}", keys::WATERMARKS, expiry.watermark.0);
            _ = self.store.put(&key, Bytes::new()).await;
        }
    }

    async fn list_watermarks(&self) -> Result<Vec<Watermark>> {
        let entries = self.store.list(keys::WATERMARKS).await?;
        let watermarks = entries.iter().filter_map(|entry| {
            let time = StoreTime(keys::get_file_name(&entry.key).parse().ok()?);
            Some(Watermark { time, written_at: entry.modified_at })
        });
        // A later one was written while the store's clock was ahead.
        let now = self.get_store_time();
        Ok(watermarks.filter(|it| it.time < now).collect())
    }
}
