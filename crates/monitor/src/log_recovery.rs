//! Logs the rows that crashed nodes had not written.
//!
//! Their spools hold all but the last second, with all figures. The manifests in the ledger supply
//! every other finished query. Rows that the log already has are left out, and the others are
//! appended, so recovery may be repeated, also by several nodes at once.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_core::{ErrorKind, NodeId, QueryId, Result};
use shoal_ledger::{REGISTRATION_INTERVAL, StoreTime};
use tokio::time::sleep;

use crate::log_files::{MARKER_DIRECTORY, NodeFile, SPOOL_DIRECTORY};
use crate::log_rows::LogRows;
use crate::query_log::{LOOKUP_MARGIN, WRITE_INTERVAL, convert_store_time};
use crate::replicas::{ADOPTION_DELAY, REPLICATION_INTERVAL};
use crate::{QueryLog, QueryRecord};

/// A node knows the members of its cluster by this time after its start.
const FIRST_RECOVERY_DELAY: Duration = Duration::from_secs(2);
/// A running node logs its spool's records within one interval, so an older spool has no owner.
const SPOOL_LIFETIME: Duration = Duration::from_secs(40);
/// A node that is no member and has not registered for this long has crashed.
const MAX_REGISTRATION_AGE: Duration =
    REGISTRATION_INTERVAL.saturating_add(Duration::from_secs(15));
/// The time in which the replica of a departed member, which has all figures, reaches the log.
const ADOPTION_TIME: Duration = ADOPTION_DELAY.saturating_add(WRITE_INTERVAL.saturating_mul(2));
/// The cluster as a whole rewrites at most one marker in this time.
const MARKER_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(1500);
const MAX_MARKER_INTERVAL: Duration = Duration::from_secs(600);
/// A crashed node's unlogged queries ended at most this long before its marker's last write.
const MAX_UNLOGGED_AGE: Duration = Duration::from_secs(300);
const READ_CONCURRENCY: usize = 16;
/// Bounds the records in memory: after a restore, every manifest of the ledger is a candidate.
const MANIFEST_BATCH_SIZE: usize = 1024;

impl QueryLog {
    /// Rewrites this node's marker, whose time tells which manifests to read after a crash.
    pub(crate) async fn run_marking(&self) {
        let Some(path) = self.format_own_marker_path() else { return std::future::pending().await };
        loop {
            let member_count = self.monitor.list_member_ids().len() as u32;
            let interval = match self.files.write_marker(&path).await {
                Ok(()) => (MARKER_INTERVAL_PER_MEMBER * member_count)
                    .clamp(WRITE_INTERVAL, MAX_MARKER_INTERVAL),
                Err(_) => REPLICATION_INTERVAL,
            };
            sleep(interval).await;
        }
    }

    /// Returns each node that is no member and awaits recovery, with the time from which only
    /// manifests may have its rows.
    pub async fn list_unrecovered_nodes(&self) -> Result<Vec<(NodeId, StoreTime)>> {
        let markers = self.files.list_node_files(MARKER_DIRECTORY).await?;
        let members = self.monitor.list_member_ids();
        let markers = markers.iter().filter(|marker| !members.contains(&marker.node_id));
        Ok(markers
            .map(|it| (it.node_id, convert_time(it.written_at - 2 * WRITE_INTERVAL)))
            .collect())
    }

    /// Recovers the rows of the nodes whose crash is certain, without waiting for the next interval.
    pub async fn recover_crashed_nodes(&self) -> Result<()> {
        self.recover_rows(&self.monitor.list_member_ids()).await
    }

    pub(crate) async fn run_recovery(&self) {
        sleep(FIRST_RECOVERY_DELAY).await;
        loop {
            let members = self.monitor.list_member_ids();
            if members.first() == Some(&self.monitor.history.get_node_id())
                && let Err(error) = self.recover_rows(&members).await
            {
                tracing::warn!(%error, "cannot recover the query log's rows of a crashed node");
            }
            sleep(WRITE_INTERVAL).await;
        }
    }

    async fn recover_rows(&self, members: &[NodeId]) -> Result<()> {
        let mut spooling_ids = HashSet::new();
        for spool in self.files.list_node_files(SPOOL_DIRECTORY).await? {
            if members.contains(&spool.node_id)
                || spool.written_at >= self.get_store_time() - SPOOL_LIFETIME
            {
                spooling_ids.insert(spool.node_id);
            } else if let Err(error) = self.recover_spool(&spool).await {
                tracing::warn!(%error, path = %spool.path, "cannot move a spool into the query log");
                spooling_ids.insert(spool.node_id);
            }
        }
        let mut markers = self.files.list_node_files(MARKER_DIRECTORY).await?;
        markers.retain(|NodeFile { node_id, .. }| {
            !members.contains(node_id)
                && !spooling_ids.contains(node_id)
                && !self.monitor.recent_members.was_listed_within(*node_id, ADOPTION_TIME)
        });
        if !markers.is_empty() {
            let registered_ids = self.ledger.list_registered_ids(MAX_REGISTRATION_AGE).await?;
            markers.retain(|marker| !registered_ids.contains(&marker.node_id));
        }
        self.recover_manifests(&markers).await?;
        for marker in markers {
            self.files.delete_file(&marker.path).await?;
        }
        Ok(())
    }

    async fn recover_spool(&self, spool: &NodeFile) -> Result<()> {
        let Some(content) = self.files.read_file(&spool.path).await? else { return Ok(()) };
        match LogRows::decode(content).await {
            Ok(rows) => {
                let since = self.estimate_first_write(rows.find_earliest_end());
                let mut ids = rows.list_ids();
                let listing = self.files.remove_logged_ids(&mut ids, since).await?;
                let (rows, today) = (rows.select_rows(&ids), self.get_store_time().date_naive());
                self.files.append_rows(rows, &listing, today, spool.retention_days).await?;
            }
            Err(error) => tracing::warn!(%error, path = %spool.path, "deleting a damaged spool"),
        }
        self.files.delete_file(&spool.path).await
    }

    /// Logs the finished queries of the nodes of `markers` that have no row.
    async fn recover_manifests(&self, markers: &[NodeFile]) -> Result<()> {
        let times = markers.iter().map(|marker| marker.written_at);
        let Some((first, last)) = times.minmax().into_option() else { return Ok(()) };
        let (mut since, until) = (first - MAX_UNLOGGED_AGE, last + 2 * MAX_MARKER_INTERVAL);
        let commits = self.ledger.list_commits(convert_time(since)..convert_time(until)).await?;
        let retentions: HashMap<_, _> =
            markers.iter().map(|marker| (marker.node_id, marker.retention_days)).collect();
        let today = self.get_store_time().date_naive();
        let mut ids: HashSet<_> = commits.keys().copied().collect();
        let mut listing = self.files.remove_logged_ids(&mut ids, since).await?;
        while !ids.is_empty() {
            let batch: Vec<_> = ids.iter().copied().take(MANIFEST_BATCH_SIZE).collect();
            let records = stream::iter(batch.clone()).map(|id| self.read_record(id, commits[&id]));
            let records: Vec<_> = records.buffer_unordered(READ_CONCURRENCY).try_collect().await?;
            // A restore resets modification times, so a row can be much older than its manifest.
            if let Some(accepted_at) = records.iter().flatten().map(|(_, time)| *time).min()
                && accepted_at - LOOKUP_MARGIN < since
            {
                since = accepted_at - LOOKUP_MARGIN;
                listing = self.files.remove_logged_ids(&mut ids, since).await?;
            }
            let unlogged = records.into_iter().flatten().filter_map(|(mut record, accepted_at)| {
                let days = record.log_retention_days.max(*retentions.get(&record.driver)?);
                record.log_retention_days = days;
                let has_expired = (today - accepted_at.date_naive()).num_days() > days.into();
                (ids.contains(&record.query_id) && !has_expired).then(|| Arc::new(record))
            });
            self.append_records(unlogged.collect(), &listing).await?;
            batch.iter().for_each(|id| _ = ids.remove(id));
        }
        Ok(())
    }

    /// Returns the record of a readable manifest, and the store's time of the query's acceptance.
    async fn read_record(
        &self,
        query_id: QueryId,
        committed_at: StoreTime,
    ) -> Result<Option<(QueryRecord, DateTime<Utc>)>> {
        let manifest = match self.ledger.find_manifest(query_id).await {
            Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::Unsupported) => None,
            manifest => manifest?,
        };
        Ok(manifest.map(|manifest| {
            let accepted_at = convert_store_time(manifest.header.accepted_at);
            (QueryRecord::from_manifest(&manifest, committed_at.0), accepted_at)
        }))
    }
}

fn convert_time(time: DateTime<Utc>) -> StoreTime {
    StoreTime(time.timestamp_micros() as u64)
}
