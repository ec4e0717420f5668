//! Logs the rows that no member has: those of spools, and one for each manifest without a row.
//!
//! The manifests of a period are compared with the log shortly after its end, and again before they
//! are deleted. The second comparison makes the log complete, and the first only makes it timely.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use shoal_core::{QueryId, Result};
use shoal_ledger::{ManifestLog, Period, StoreTime};
use tokio::time::sleep;

use crate::QueryLog;
use crate::log_files::{SPOOL_DIRECTORY, Spool, convert_store_time};
use crate::log_rows::LogRows;
use crate::query_log::{APPEND_TIMEOUT, WRITE_INTERVAL};

/// A node knows the members of its cluster by this time after its start.
const FIRST_RECOVERY_DELAY: Duration = Duration::from_secs(2);
/// Exceeds the time in which gossip removes a crashed node, whose replicas have all its figures.
const COMPARISON_DELAY: Duration = Duration::from_secs(30);
/// Exceeds the error of a node's estimate of the store's clock.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(5);
const CURSOR_NAME: &str = "_cursor";
const FORMAT_2_SPOOL_DIRECTORY: &str = "_spool";
/// A spool of format 2 of this age has no node of that format left to recover it.
const FORMAT_2_SPOOL_LIFETIME: Duration = Duration::from_mins(5);
pub(crate) const READ_CONCURRENCY: usize = 16;
/// The rows of spools are appended once they take this much memory.
const SPOOL_BATCH_BYTES: usize = 16 << 20;

/// The progress of the comparisons. An outdated or missing one only repeats some.
#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    /// The end of the latest period that was compared.
    compared_until: StoreTime,
    /// The queries of such periods that were still running.
    running_ids: Vec<QueryId>,
}

#[async_trait]
impl ManifestLog for QueryLog {
    async fn list_unlogged(&self, query_ids: Vec<QueryId>) -> Result<Vec<QueryId>> {
        self.manifests.list_unlogged(query_ids).await
    }

    async fn log_queries(&self, query_ids: Vec<QueryId>) -> Result<()> {
        match self.list_unlogged(query_ids.clone()).await {
            Ok(unlogged_ids) if unlogged_ids.is_empty() => return Ok(()),
            // A member's record has more figures than a manifest.
            _ => self.write_records(&self.monitor.list_member_ids(), APPEND_TIMEOUT).await,
        }
        self.manifests.log_queries(query_ids).await
    }

    async fn buffer_rows(&self, query_ids: Vec<QueryId>) -> Vec<QueryId> {
        self.manifests.buffer_rows(query_ids).await
    }
}

impl QueryLog {
    pub(crate) async fn run_recovery(&self) {
        sleep(FIRST_RECOVERY_DELAY).await;
        loop {
            if self.monitor.list_member_ids().first() == Some(&self.monitor.history.get_node_id()) {
                let now = (self.monitor.history.get_store_time)();
                let spools =
                    self.recover_spools().await.and(self.recover_format_2_spools(now).await);
                if let Err(error) = spools.and(self.compare_recent_manifests().await) {
                    tracing::warn!(%error, "cannot complete the query log from spools and manifests");
                }
            }
            sleep(WRITE_INTERVAL).await;
        }
    }

    async fn compare_recent_manifests(&self) -> Result<()> {
        let path = self.manifests.files.directory.clone().join(CURSOR_NAME);
        let stored = self.manifests.files.read_file(&path).await?;
        let cursor: Option<Cursor> = stored.and_then(|it| postcard::from_bytes(&it).ok());
        let cursor = cursor.unwrap_or_default();
        let now = (self.monitor.history.get_store_time)();
        let limit = now - COMPARISON_DELAY;
        // The store's clock may have stepped back.
        let since = cursor.compared_until.min(limit);
        // A query that ends between the two listings is in both.
        let mut running_ids = self.manifests.ledger.list_active_queries().await?;
        running_ids.retain(|&id| Period::from_id(id).is_some_and(|it| it.get_end() <= limit));
        let mut periods = self.manifests.ledger.list_periods().await?;
        // A node whose clock is ahead fills these, and may crash long before they end.
        let future_periods = periods.extract_if(.., |it| it.get_start() > now + CLOCK_TOLERANCE);
        let future_periods = Vec::from_iter(future_periods);
        periods.retain(|period| since < period.get_end() && period.get_end() <= limit);

        let still_running: HashSet<_> = running_ids.iter().collect();
        let ended_ids = cursor.running_ids.iter().filter(|id| !still_running.contains(id));
        let mut result = self.log_queries(ended_ids.copied().collect()).await;
        for &period in periods.iter().chain(&future_periods) {
            let query_ids = self.manifests.ledger.list_finished_queries(period).await?;
            result = result.and(self.log_queries(query_ids).await);
        }
        result?;
        let compared_until = periods.iter().map(|it| it.get_end()).fold(since, Ord::max);
        if (compared_until, &running_ids) == (cursor.compared_until, &cursor.running_ids) {
            return Ok(());
        }
        let content = crate::monitor::encode_message(&Cursor { compared_until, running_ids })?;
        self.manifests.files.put_object(&path, content).await
    }

    /// Moves the spools into the log. They are immutable, so their writers need not have stopped.
    async fn recover_spools(&self) -> Result<()> {
        let spools = self.manifests.files.list_spools(SPOOL_DIRECTORY).await?;
        let read_spool =
            |spool: Spool| async move { (self.manifests.files.read_spool(&spool).await, spool) };
        let mut reads = stream::iter(spools).map(read_spool).buffered(READ_CONCURRENCY).fuse();
        let mut result = Ok(());
        while !reads.is_done() {
            let (mut batches, mut size_bytes) = (BTreeMap::<_, (Vec<_>, Vec<_>)>::new(), 0);
            while size_bytes < SPOOL_BATCH_BYTES
                && let Some((rows, Spool { path, retention_days, .. })) = reads.next().await
            {
                let Ok(rows) = rows.map_err(|error| result = Err(error)) else { continue };
                size_bytes += rows.measure_bytes();
                let key = (retention_days, rows.list_column_names());
                batches.entry(key).or_default().extend([(rows, path)]);
            }
            for ((retention_days, _), (parts, paths)) in batches {
                let transfer = async {
                    self.manifests
                        .files
                        .append_rows(LogRows::concatenate(&parts)?, retention_days)
                        .await?;
                    self.manifests.files.delete_files(paths).await
                };
                result = result.and(transfer.await);
            }
        }
        result
    }

    /// The rows of such a spool may also be in any file of format 2 since their start.
    pub(crate) async fn recover_format_2_spools(&self, now: StoreTime) -> Result<()> {
        let cutoff = now - FORMAT_2_SPOOL_LIFETIME;
        for spool in self.manifests.files.list_spools(FORMAT_2_SPOOL_DIRECTORY).await? {
            if spool.written_at < convert_store_time(cutoff) {
                let rows = self.manifests.files.read_spool(&spool).await?;
                let rows = self.manifests.files.remove_rows_of_later_files(rows).await?;
                self.manifests.files.append_rows(rows, spool.retention_days).await?;
                self.manifests.files.delete_files(vec![spool.path]).await?;
            }
        }
        Ok(())
    }
}
