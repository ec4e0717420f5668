//! The durable query log: who writes which records, and when.
//!
//! An append is idempotent, so any node may write any row at any time. The member with the lowest
//! ID collects the records of all members, which only keeps the files few. `log_recovery` supplies
//! the rows that no member has.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{join, join_all, try_join_all};
use itertools::Itertools;
use shoal_core::{NodeId, QueryId, Result};
use shoal_ledger::{Ledger, Manifest, Period, StoreTime};
use tokio::time::{sleep, timeout};

use crate::log_rows::LogRows;
use crate::monitor::Request;
use crate::replicas::REPLICATION_INTERVAL;
use crate::{ManifestLogger, Monitor, QueryRecord};

pub(crate) const WRITE_INTERVAL: Duration = Duration::from_secs(30);
/// A member writes its own records once the oldest has waited for this many intervals.
pub(crate) const MAX_SKIPPED_INTERVALS: u32 = 2;
/// Expired days are deleted once in this many intervals.
const INTERVALS_PER_DELETION: u64 = 120;
const EARLY_WRITE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Limits the number of local files in an outage.
const MIN_LOCAL_SPOOL_INTERVAL: Duration = Duration::from_millis(200);
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// After this time, records are written to a spool instead.
pub(crate) const APPEND_TIMEOUT: Duration = Duration::from_secs(20);
/// The same in a drain, and when the buffer of records is filling up.
const URGENT_APPEND_TIMEOUT: Duration = Duration::from_millis(1500);
/// Refusals cost a write each second. The nodes of a larger cluster rely on their replicas.
const MAX_SPOOLING_MEMBERS: usize = 16;

/// What the query log needs to know of the ledger that holds it.
#[async_trait]
pub trait LogLedger: Send + Sync {
    /// See [`Ledger::list_periods`].
    async fn list_periods(&self) -> Result<Vec<Period>>;

    /// See [`Ledger::list_active_queries`].
    async fn list_active_queries(&self) -> Result<Vec<QueryId>>;

    /// See [`Ledger::list_finished_queries`].
    async fn list_finished_queries(&self, period: Period) -> Result<Vec<QueryId>>;

    /// See [`Ledger::read_logged_outcome`].
    async fn read_manifest(&self, query_id: QueryId) -> Result<Option<(Manifest, StoreTime)>>;
}

#[async_trait]
impl LogLedger for Ledger {
    async fn list_periods(&self) -> Result<Vec<Period>> {
        Ledger::list_periods(self).await
    }

    async fn list_active_queries(&self) -> Result<Vec<QueryId>> {
        Ledger::list_active_queries(self).await
    }

    async fn list_finished_queries(&self, period: Period) -> Result<Vec<QueryId>> {
        Ledger::list_finished_queries(self, period).await
    }

    async fn read_manifest(&self, query_id: QueryId) -> Result<Option<(Manifest, StoreTime)>> {
        Ledger::read_logged_outcome(self, query_id).await
    }
}

/// One node's part in writing the query log.
pub struct QueryLog {
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) manifests: Arc<ManifestLogger>,
}

impl QueryLog {
    /// Creates the writer of the log that `manifests` writes to.
    pub fn new(monitor: Arc<Monitor>, manifests: Arc<ManifestLogger>) -> Self {
        Self { monitor, manifests }
    }

    /// Writes and deletes files for as long as the node runs.
    pub async fn run_writer(self: Arc<Self>) {
        tokio::join!(
            self.run_intervals(),
            self.run_early_writes(),
            self.run_spooling(),
            self.run_local_spooling(),
            self.run_local_uploads(),
            self.run_buffered_writes(),
            self.run_recovery()
        );
    }

    async fn run_early_writes(&self) {
        let history = &self.monitor.history;
        loop {
            sleep(EARLY_WRITE_CHECK_INTERVAL).await;
            if history.needs_early_write() {
                self.write_records(&[history.get_node_id()], URGENT_APPEND_TIMEOUT).await;
            }
        }
    }

    async fn run_buffered_writes(&self) {
        loop {
            sleep(EARLY_WRITE_CHECK_INTERVAL).await;
            if let Err(error) = self.manifests.spool_buffered_rows().await {
                tracing::warn!(%error, "cannot write the query log's rows of deleted manifests");
                sleep(REPLICATION_INTERVAL).await;
            }
        }
    }

    async fn run_intervals(&self) {
        let history = &self.monitor.history;
        let (mut first_unlogged, mut skipped_count) = (None, 0);
        for interval_index in 0.. {
            sleep(WRITE_INTERVAL).await;
            let previous = std::mem::replace(&mut first_unlogged, history.find_first_unlogged());
            let is_skipped = previous.is_some() && previous == first_unlogged;
            skipped_count = if is_skipped { skipped_count + 1 } else { 0 };

            let members = self.monitor.list_member_ids();
            if members.first() == Some(&history.get_node_id()) {
                self.write_records(&members, APPEND_TIMEOUT).await;
                let (today, local_days) = (self.manifests.get_today(), history.log_retention_days);
                if interval_index % INTERVALS_PER_DELETION == 0
                    && let Err(error) =
                        self.manifests.files.delete_expired_files(today, local_days).await
                {
                    tracing::warn!(%error, "cannot delete the expired files of the query log");
                }
            } else if skipped_count >= MAX_SKIPPED_INTERVALS {
                self.write_records(&[history.get_node_id()], APPEND_TIMEOUT).await;
            }
        }
    }

    /// Writes the new records that have no manifest to a spool.
    async fn run_spooling(&self) {
        let history = &self.monitor.history;
        loop {
            let request = timeout(REPLICATION_INTERVAL, history.spool_request.notified()).await;
            if request.is_err() && self.monitor.list_member_ids().len() > MAX_SPOOLING_MEMBERS {
                continue;
            }
            let (mut records, end_sequence) = history.list_unlogged(*history.spooled_end.borrow());
            records.retain(|record| !record.state.is_accepted());
            let writes = group_by_retention(records)
                .map(|(days, it)| self.manifests.files.write_spool(it, days));
            match try_join_all(writes).await {
                Ok(_) => _ = history.spooled_end.send_replace(end_sequence),
                Err(error) => tracing::debug!(%error, "cannot write a spool of the query log"),
            }
        }
    }

    /// Writes the new records that have no manifest and no spool to the local disk, on request.
    async fn run_local_spooling(&self) {
        let (history, mut written_end) = (&self.monitor.history, 0);
        loop {
            history.local_spool_request.notified().await;
            let start = (*history.spooled_end.borrow()).max(written_end);
            let (mut records, end_sequence) = history.list_unlogged(start);
            records.retain(|record| !record.state.is_accepted());
            match self.manifests.local_spools.write_records(records).await {
                Ok(()) => written_end = end_sequence,
                Err(error) => {
                    tracing::debug!(%error, "cannot write a local spool of the query log")
                }
            }
            sleep(MIN_LOCAL_SPOOL_INTERVAL).await;
        }
    }

    async fn run_local_uploads(&self) {
        loop {
            if let Err(error) =
                self.manifests.local_spools.upload_spools(&self.manifests.files).await
            {
                tracing::warn!(%error, "cannot move the query log's local spools to the store");
            }
            sleep(WRITE_INTERVAL).await;
        }
    }

    /// Writes this node's new records at once. Call it before the node exits.
    pub async fn write_last_records(&self) {
        let write = async {
            self.monitor.send_foreign_outcomes().await;
            // Any of their nodes may have just crashed.
            self.monitor.adopt_unlogged_records(&[]);
            self.write_records(&[self.monitor.history.get_node_id()], URGENT_APPEND_TIMEOUT).await;
            self.monitor.send_last_replicas().await;
        };
        let writes = join(write, self.manifests.spool_buffered_rows());
        if !matches!(timeout(LAST_WRITE_TIMEOUT, writes).await, Ok(((), Ok(())))) {
            tracing::warn!("cannot write the query log within {LAST_WRITE_TIMEOUT:?}");
        }
    }

    /// Whatever fails stays with its member for a later interval.
    pub(crate) async fn write_records(&self, members: &[NodeId], append_timeout: Duration) {
        let replies = self.monitor.ask_members::<(Vec<_>, u64)>(members, &Request::ListUnlogged);
        let (mut records, mut confirmations) = (Vec::new(), Vec::new());
        for (&member, reply) in members.iter().zip(replies.await) {
            if let Some((unlogged, end_sequence)) = reply.filter(|it| !it.0.is_empty()) {
                confirmations.push((member, Request::MarkLogged { end_sequence }));
                records.extend(unlogged);
            }
        }
        let write_rows = |(days, rows): (u32, LogRows)| async move {
            match timeout(append_timeout, self.manifests.files.append_rows(rows.clone(), days))
                .await
            {
                Ok(Ok(())) => Ok(()),
                _ => self.manifests.files.write_spool(rows, days).await,
            }
        };
        if let Err(error) = try_join_all(group_by_retention(records).map(write_rows)).await {
            return tracing::warn!(%error, "cannot write the query log");
        }
        join_all(confirmations.iter().map(|(id, it)| self.monitor.ask_member::<()>(*id, it))).await;
    }
}

pub(crate) fn group_by_retention(
    records: Vec<Arc<QueryRecord>>,
) -> impl Iterator<Item = (u32, LogRows)> {
    let groups = records.into_iter().into_group_map_by(|record| record.log_retention_days);
    groups.into_iter().map(|(days, records)| (days, LogRows::new(records)))
}
