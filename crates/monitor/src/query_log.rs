//! The durable query log: who writes which records, and when.
//!
//! The member with the lowest ID collects the new records of all members and writes one file for
//! each interval, whatever the cluster's size. That role is only an economy: a member keeps its
//! records until it hears that they are durable, and writes them itself if nobody else does. If
//! it departs first, a peer adopts its replica of them. In a small cluster, whose nodes may all crash
//! at once, each also keeps them in the store, as a spool. `log_recovery` logs what a crashed node
//! left.
//!
//! Only the first writer of a record writes it without a lookup, to a file that it named in its claim.
//! A later writer *fences* that file by creating it without rows, so that a delayed write cannot
//! follow its lookup. If the lookup fails, it leaves the record to `log_recovery`, in a spool.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use chrono::{DateTime, Utc};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use object_store::ObjectStore;
use object_store::path::Path;
use shoal_core::{NodeId, QueryId, Result};
use shoal_ledger::{Ledger, MAX_CLOCK_SKEW, Manifest, StoreTime};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::history::ClaimedRecords;
use crate::log_files::{FileStem, LogFiles, LogListing, MARKER_DIRECTORY, SPOOL_DIRECTORY};
use crate::log_rows::LogRows;
use crate::monitor::Request;
use crate::record::get_unix_micros;
use crate::replicas::REPLICATION_INTERVAL;
use crate::{Monitor, QueryRecord};

pub(crate) const WRITE_INTERVAL: Duration = Duration::from_secs(30);
/// A member writes its own records once the oldest has waited for this many intervals.
pub(crate) const MAX_SKIPPED_INTERVALS: u32 = 2;
/// Expired days are deleted once in this many intervals.
const INTERVALS_PER_DELETION: u64 = 120;
const EARLY_WRITE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// The part of [`LAST_WRITE_TIMEOUT`] for which a node waits for another writer of its records.
const LAST_CLAIM_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time, records that the log may have are written to a spool instead.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The same in a drain, and when the buffer of records is filling up.
const URGENT_LOOKUP_TIMEOUT: Duration = Duration::from_millis(1500);
/// Exceeds the error of an estimate of the store's time.
pub(crate) const LOOKUP_MARGIN: Duration = Duration::from_secs(120);
/// A spool costs a write each second. The nodes of a larger cluster rely on replicas and manifests.
const MAX_SPOOLING_MEMBERS: usize = 16;

/// What the query log needs to know of the ledger that holds it.
#[async_trait]
pub trait LogLedger: Send + Sync {
    /// See [`Ledger::get_store_time`].
    fn get_store_time(&self) -> StoreTime;

    /// See [`Ledger::has_format_1_members`].
    async fn has_format_1_members(&self) -> Result<bool>;

    /// Returns the nodes of any version that have registered within `max_age`.
    async fn list_registered_ids(&self, max_age: Duration) -> Result<HashSet<NodeId>>;

    /// See [`Ledger::list_commits`].
    async fn list_commits(&self, period: Range<StoreTime>) -> Result<HashMap<QueryId, StoreTime>>;

    /// See [`Ledger::find_manifest`].
    async fn find_manifest(&self, query_id: QueryId) -> Result<Option<Manifest>>;
}

#[async_trait]
impl LogLedger for Ledger {
    fn get_store_time(&self) -> StoreTime {
        Ledger::get_store_time(self)
    }

    async fn has_format_1_members(&self) -> Result<bool> {
        Ledger::has_format_1_members(self).await
    }

    async fn list_registered_ids(&self, max_age: Duration) -> Result<HashSet<NodeId>> {
        let names = self.list_registrations(max_age).await?;
        let parse_id = |name: &String| u64::from_str_radix(name.split('_').next()?, 16).ok();
        Ok(names.iter().filter_map(parse_id).map(NodeId).collect())
    }

    async fn list_commits(&self, period: Range<StoreTime>) -> Result<HashMap<QueryId, StoreTime>> {
        Ok(Ledger::list_commits(self, period).await?.into_iter().collect())
    }

    async fn find_manifest(&self, query_id: QueryId) -> Result<Option<Manifest>> {
        Ledger::find_manifest(self, query_id).await
    }
}

/// One node's part in writing the query log.
pub struct QueryLog {
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) files: LogFiles,
    pub(crate) ledger: Arc<dyn LogLedger>,
    spools: Mutex<Spools>,
}

/// What this node's spools hold.
#[derive(Default)]
struct Spools {
    /// The number of records and the sequence number after the last. `None` during a write.
    content: Option<(usize, u64)>,
    /// There is one for each retention.
    paths: BTreeSet<Path>,
}

impl QueryLog {
    /// Creates the writer of the log in `directory`.
    pub fn new(
        monitor: Arc<Monitor>,
        (store, directory): (Arc<dyn ObjectStore>, Path),
        ledger: Arc<dyn LogLedger>,
    ) -> Self {
        Self { monitor, files: LogFiles { store, directory }, ledger, spools: Mutex::default() }
    }

    /// Writes and deletes files for as long as the node runs.
    pub async fn run_writer(self: Arc<Self>) {
        tokio::join!(
            self.run_intervals(),
            self.run_early_writes(),
            self.run_spooling(),
            self.run_marking(),
            self.run_recovery()
        );
    }

    async fn run_early_writes(&self) {
        let history = &self.monitor.history;
        loop {
            sleep(EARLY_WRITE_CHECK_INTERVAL).await;
            if history.needs_early_write() {
                self.write_records(&[history.get_node_id()], URGENT_LOOKUP_TIMEOUT).await;
            }
        }
    }

    async fn run_intervals(&self) {
        let history = &self.monitor.history;
        let (mut first_unlogged, mut skipped_count) = (None, 0);
        for interval_index in 0.. {
            sleep(WRITE_INTERVAL).await;
            self.monitor.adopt_unlogged_records();
            let previous = std::mem::replace(&mut first_unlogged, history.find_first_unlogged());
            let is_skipped = previous.is_some() && previous == first_unlogged;
            skipped_count = if is_skipped { skipped_count + 1 } else { 0 };

            let members = self.monitor.list_member_ids();
            if members.first() == Some(&history.get_node_id()) {
                self.write_records(&members, LOOKUP_TIMEOUT).await;
                if interval_index % INTERVALS_PER_DELETION == 0
                    && let Err(error) = self.delete_expired_files().await
                {
                    tracing::warn!(%error, "cannot delete the expired files of the query log");
                }
            } else if skipped_count >= MAX_SKIPPED_INTERVALS {
                self.write_records(&[history.get_node_id()], LOOKUP_TIMEOUT).await;
            }
        }
    }

    async fn run_spooling(&self) {
        loop {
            sleep(REPLICATION_INTERVAL).await;
            let is_needed = self.monitor.list_member_ids().len() <= MAX_SPOOLING_MEMBERS;
            if let Err(error) = self.update_spools(is_needed).await {
                tracing::debug!(%error, "cannot write the spool of the query log");
            }
        }
    }

    /// Makes this node's spools hold its unlogged records, or with `is_needed` false deletes them.
    async fn update_spools(&self, is_needed: bool) -> Result<()> {
        let (history, mut spools) = (&self.monitor.history, self.spools.lock().await);
        let (records, end_sequence) =
            if is_needed { history.list_unlogged() } else { Default::default() };
        let content = Some((records.len(), end_sequence));
        if spools.content.take() != content {
            let mut obsolete_paths = spools.paths.clone();
            for (retention_days, records) in group_by_retention(records) {
                let path = self.files.format_node_path(
                    SPOOL_DIRECTORY,
                    history.get_node_id(),
                    retention_days,
                );
                obsolete_paths.remove(&path);
                spools.paths.insert(path.clone());
                self.files.write_file(&path, LogRows::new(records)).await?;
            }
            for path in obsolete_paths {
                self.files.delete_file(&path).await?;
                spools.paths.remove(&path);
            }
        }
        spools.content = content;
        Ok(())
    }

    /// Writes this node's new records at once. Call it before the node exits.
    pub async fn write_last_records(&self) {
        let history = &self.monitor.history;
        let write_own_records = async || {
            history.revoke_claim();
            self.write_records(&[history.get_node_id()], URGENT_LOOKUP_TIMEOUT).await;
        };
        let wait_for_other_writer = async {
            while history.is_claimed() {
                sleep(LAST_CLAIM_TIMEOUT / 50).await;
            }
        };
        let write = async {
            self.monitor.send_foreign_outcomes().await;
            _ = timeout(LAST_CLAIM_TIMEOUT, wait_for_other_writer).await;
            write_own_records().await;
            self.monitor.adopt_records_of_silent_nodes().await;
            let inspection = self.monitor.node.inspect_node().await;
            let has_all_outcomes = inspection.is_ok_and(|(_, driven)| driven.is_empty())
                && !history.has_unconfirmed_commits();
            write_own_records().await;
            let (spooling, ()) =
                tokio::join!(self.update_spools(true), self.monitor.send_last_replicas());
            spooling?;
            match self.format_own_marker_path().filter(|_| has_all_outcomes) {
                Some(path) => self.files.delete_file(&path).await,
                None => Ok(()),
            }
        };
        match timeout(LAST_WRITE_TIMEOUT, write).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::warn!(%error, "cannot write the spool of the query log"),
            Err(_) => tracing::warn!("cannot write the query log within {LAST_WRITE_TIMEOUT:?}"),
        }
    }

    /// Returns `None` if this node's `--query-log-days` is 0.
    pub(crate) fn format_own_marker_path(&self) -> Option<Path> {
        let (node_id, days) =
            (self.monitor.history.get_node_id(), self.monitor.history.log_retention_days);
        (days > 0).then(|| self.files.format_node_path(MARKER_DIRECTORY, node_id, days))
    }

    /// Whatever fails stays with its member for a later interval.
    async fn write_records(&self, members: &[NodeId], lookup_timeout: Duration) {
        let stem = FileStem { time: Utc::now(), id: rand::random() };
        let claim_records = async |&member: &NodeId| {
            let reply: Option<ClaimedRecords> =
                self.monitor.ask_member(member, &Request::ListUnlogged(stem)).await?;
            Some((member, reply?))
        };
        let (mut records, mut uncertain, mut confirmations) = (Vec::new(), Vec::new(), Vec::new());
        let mut unconfirmed_stems = HashSet::new();
        for (member, claim) in
            join_all(members.iter().map(claim_records)).await.into_iter().flatten()
        {
            confirmations.push((member, Request::MarkLogged { end_sequence: claim.end_sequence }));
            records.extend(claim.records);
            uncertain.extend(claim.uncertain_records);
            unconfirmed_stems.extend(claim.unconfirmed_stems);
        }
        let create_file = async |(retention_days, mut records): (u32, Vec<Arc<QueryRecord>>)| {
            let path = self.files.format_path(stem, retention_days);
            let fenced_ids = self.files.create_file(&path, LogRows::new(records.clone())).await?;
            records.retain(|record| fenced_ids.contains(&record.query_id));
            Result::<_>::Ok(records)
        };
        let write = async {
            let writes = group_by_retention(records).into_iter().map(create_file);
            uncertain.extend(try_join_all(writes).await?.concat());
            self.write_uncertain_records(uncertain, &unconfirmed_stems, lookup_timeout).await
        };
        if let Err(error) = write.await {
            return tracing::warn!(%error, "cannot write the query log");
        }
        let confirmations = confirmations.iter();
        join_all(confirmations.map(|(member, it)| self.monitor.ask_member::<()>(*member, it)))
            .await;
    }

    /// Makes `records` durable, which the log may have, or may yet get in the files `unconfirmed_stems`.
    async fn write_uncertain_records(
        &self,
        mut records: Vec<Arc<QueryRecord>>,
        unconfirmed_stems: &HashSet<FileStem>,
        lookup_timeout: Duration,
    ) -> Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let since = self.estimate_first_write(records.iter().map(|it| it.get_end()).min());
        let retentions: HashSet<_> = records.iter().map(|it| it.log_retention_days).collect();
        let fence_file = async |(&stem, &retention_days): (&FileStem, &u32)| {
            let path = self.files.format_path(stem, retention_days);
            self.files.create_file(&path, LogRows::new(Vec::new())).await
        };
        let append = async {
            try_join_all(unconfirmed_stems.iter().cartesian_product(&retentions).map(fence_file))
                .await?;
            let mut ids = records.iter().map(|record| record.query_id).collect();
            let listing = self.files.remove_logged_ids(&mut ids, since).await?;
            records.retain(|record| ids.contains(&record.query_id));
            self.append_records(records.clone(), &listing).await
        };
        let cause = match timeout(lookup_timeout, append).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(error)) => error.message,
            Err(_) => format!("no reply within {lookup_timeout:?}"),
        };
        tracing::warn!(cause, "cannot look up rows in the query log, so they wait in a spool");
        for (retention_days, records) in group_by_retention(records) {
            // No member has this ID, so the spool is recovered like that of a crashed node.
            let owner = NodeId(rand::random());
            let path = self.files.format_node_path(SPOOL_DIRECTORY, owner, retention_days);
            self.files.write_file(&path, LogRows::new(records)).await?;
        }
        Ok(())
    }

    /// Appends `records`, which the files of `listing` lack.
    pub(crate) async fn append_records(
        &self,
        records: Vec<Arc<QueryRecord>>,
        listing: &LogListing,
    ) -> Result<()> {
        let today = self.get_store_time().date_naive();
        for (retention_days, records) in group_by_retention(records) {
            self.files.append_rows(LogRows::new(records), listing, today, retention_days).await?;
        }
        Ok(())
    }

    async fn delete_expired_files(&self) -> Result<()> {
        // Nodes of format 1 know the retention of their files, and delete them.
        let local_days = self.monitor.history.log_retention_days;
        let may_delete_format_1 = local_days > 0 && !self.ledger.has_format_1_members().await?;
        let today = Utc::now().min(self.get_store_time()).date_naive();
        self.files.delete_expired_files(today, may_delete_format_1.then_some(local_days)).await
    }

    /// Returns a time of the store before which no file has a query that ended at `end_micros`.
    pub(crate) fn estimate_first_write(&self, end_micros: Option<u64>) -> DateTime<Utc> {
        let now_micros = get_unix_micros();
        let end_micros = end_micros.unwrap_or(now_micros);
        let age = Duration::from_micros(now_micros.saturating_sub(end_micros));
        // `end_micros` is from this node's wall clock, whose offset is known, or from another's.
        let local_end = self.ledger.get_store_time() - age;
        let earliest_remote_end = StoreTime(end_micros) - MAX_CLOCK_SKEW;
        convert_store_time(local_end.min(earliest_remote_end) - LOOKUP_MARGIN)
    }

    pub(crate) fn get_store_time(&self) -> DateTime<Utc> {
        convert_store_time(self.ledger.get_store_time())
    }
}

pub(crate) fn convert_store_time(time: StoreTime) -> DateTime<Utc> {
    DateTime::from_timestamp_micros(time.0 as i64).unwrap_or_default()
}

fn group_by_retention(records: Vec<Arc<QueryRecord>>) -> HashMap<u32, Vec<Arc<QueryRecord>>> {
    // A node that was only cut off and the peer that adopted its records both have them.
    let records = records.into_iter().unique_by(|record| record.query_id);
    records.into_group_map_by(|record| record.log_retention_days)
}
