//! Deletes the objects of expired queries, and all other garbage.
//!
//! Modification times only select candidates, because a restore changes them. A query's own record
//! decides. Nothing has to be written first, so collection also frees a store that is full.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ErrorKind, NodeId, QueryId, Result};

use crate::codec::decode_record;
use crate::deletion_marks::DeletionMarks;
use crate::format_1::Format1Expiry;
use crate::idempotency::BINDING_MARGIN;
use crate::members::REGISTRATION_LIFETIME;
use crate::{Ledger, ListEntry, MIN_RETENTION, QueryHeader, StoreTime, keys};

/// The most keys that S3 deletes in one request.
pub(crate) const DELETE_BATCH_SIZE: usize = 1000;
/// Objects are deleted this long after their query has expired, so that it has for every node.
const DELETION_DELAY: Duration = Duration::from_secs(15);
/// Exceeds the time in which the query log recovers a crashed driver's rows from their manifests.
pub const LOG_RECOVERY_PERIOD: Duration = Duration::from_secs(10 * 60);
const READ_CONCURRENCY: usize = 16;

/// What a collection does with the objects of a query.
enum Verdict {
    Keep,
    /// With the query's retention and accept time, if a record has both.
    Delete(Option<(Duration, StoreTime)>),
}

/// The drivers whose last queries the query log may lack.
#[derive(Clone, Copy)]
pub enum CrashedDrivers<'a> {
    /// Each has the time from which only manifests may have its rows.
    Listed(&'a [(NodeId, StoreTime)]),
    /// They could not be listed, so any driver may be one.
    Unknown,
}

impl CrashedDrivers<'_> {
    fn may_have_committed(self, (committed_at, driver): (StoreTime, NodeId)) -> bool {
        let Self::Listed(drivers) = self else { return true };
        drivers.iter().any(|&(id, since)| driver == id && committed_at >= since)
    }
}

impl Ledger {
    /// Deletes the objects of expired queries and all other garbage. Any number of nodes may do this
    /// at once. `local_retention` is a lower bound for the records that have no retention.
    pub async fn collect_garbage(&self, local_retention: Duration) -> Result<()> {
        self.collect_garbage_except(local_retention, CrashedDrivers::Listed(&[])).await
    }

    /// Like [`Self::collect_garbage`], but keeps the last queries of `crashed_drivers` for
    /// [`LOG_RECOVERY_PERIOD`], unless the store is full.
    pub async fn collect_garbage_except(
        &self,
        local_retention: Duration,
        crashed_drivers: CrashedDrivers<'_>,
    ) -> Result<()> {
        let now = self.get_store_time();
        // A collection outlasts the time for which a refused write marks the store as full.
        let crashed_drivers =
            if self.store.is_full() { CrashedDrivers::Listed(&[]) } else { crashed_drivers };
        let format_1 = self.plan_format_1_expiry(local_retention).await?;
        let mut marks = self.read_deletion_marks().await?;
        for directory in keys::list_result_directories() {
            self.delete_expired_queries(&directory, &format_1, crashed_drivers, &mut marks).await?;
        }
        self.flush_deletion_marks(&mut marks).await;
        self.delete_keys(std::mem::take(&mut marks.superseded_keys)).await?;
        self.delete_expired_bindings(local_retention).await?;
        for directory in [keys::MEMBERS, keys::CHALLENGES] {
            let entries = self.store.list_bulk(directory).await?;
            self.delete_keys(select_older(entries, now - REGISTRATION_LIFETIME)).await?;
        }
        let heartbeats = self.store.list_bulk(keys::HEARTBEATS).await?;
        self.delete_with_directories(select_older(heartbeats, now - local_retention)).await?;

        // These come last, because their listings may time out in a versioned bucket.
        self.delete_expired_queries(keys::ACTIVE, &format_1, crashed_drivers, &mut marks).await?;
        // Late writes and skipped listings leave progress records of finished queries.
        let mut progress = self.store.list_bulk(keys::PROGRESS).await?;
        let active = self.store.list_bulk(keys::ACTIVE).await?;
        let active: BTreeSet<_> =
            active.iter().map(|entry| keys::parse_query_id(&entry.key)).collect();
        progress.retain(|entry| !active.contains(&keys::parse_query_id(&entry.key)));
        self.delete_with_directories(select_older(progress, now - MIN_RETENTION)).await
    }

    async fn delete_expired_queries(
        &self,
        directory: &str,
        format_1: &Format1Expiry,
        crashed_drivers: CrashedDrivers<'_>,
        marks: &mut DeletionMarks,
    ) -> Result<()> {
        let find_candidate = |entry: &ListEntry| {
            let age = self.measure_elapsed(entry.modified_at);
            keys::parse_file_query_id(&entry.key)
                .filter(|&id| age >= format_1.estimate_retention(id))
        };
        self.store.remove_partial_writes(directory, |entry| find_candidate(entry).is_some()).await;
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for entry in self.store.list_bulk(directory).await? {
            if let Some(query_id) = find_candidate(&entry) {
                candidates.entry(query_id).or_default().push(entry.key);
            }
        }
        let checks = stream::iter(candidates).map(|(query_id, keys)| async move {
            (self.judge_query(query_id, format_1, crashed_drivers).await, keys)
        });
        // Deleting as it goes, a collection makes progress even if its node lives only briefly.
        let mut batches = checks.buffered(READ_CONCURRENCY).chunks(DELETE_BATCH_SIZE);
        while let Some(batch) = batches.next().await {
            let (mut queries, mut expired_keys) = (Vec::new(), Vec::new());
            for (verdict, keys) in batch {
                if let Verdict::Delete(query) = verdict {
                    queries.extend(query);
                    expired_keys.extend(keys);
                }
            }
            self.mark_deletions(marks, queries).await;
            self.delete_keys(expired_keys).await?;
        }
        Ok(())
    }

    async fn judge_query(
        &self,
        query_id: QueryId,
        format_1: &Format1Expiry,
        crashed_drivers: CrashedDrivers<'_>,
    ) -> Verdict {
        let (header, commit) = match self.read_header(query_id).await {
            Ok(Some(record)) => record,
            Ok(None) => return Verdict::Delete(None),
            Err(error) if error.kind == ErrorKind::Corrupt => return Verdict::Delete(None),
            // A later version wrote it, or the store cannot read it. That must not keep the others.
            Err(_) => return Verdict::Keep,
        };
        let committed_at = commit.map(|(time, _)| time);
        let mut period = header.get_retention().unwrap_or(format_1.retention);
        let may_be_unlogged = commit.is_some_and(|it| crashed_drivers.may_have_committed(it));
        if may_be_unlogged && !self.store.is_full() {
            period = period.max(LOG_RECOVERY_PERIOD);
        }
        if !self.has_outlived(&header, committed_at, period.saturating_add(DELETION_DELAY)) {
            return Verdict::Keep;
        }
        if let Some(retention) = header.get_retention() {
            // A commit after `read_header` may have restarted the period.
            if committed_at.is_none() && !matches!(self.read_manifest(query_id).await, Ok(None)) {
                return Verdict::Keep;
            }
            return Verdict::Delete(Some((retention, header.accepted_at)));
        }
        if header.accepted_at >= format_1.watermark {
            return Verdict::Keep;
        }
        self.write_watermark(format_1).await;
        Verdict::Delete(None)
    }

    /// Returns the query's header, with the modification time and the driver of its manifest, if any.
    async fn read_header(
        &self,
        query_id: QueryId,
    ) -> Result<Option<(QueryHeader, Option<(StoreTime, NodeId)>)>> {
        let read_manifest = async || -> Result<_> {
            Ok(self
                .read_manifest(query_id)
                .await?
                .map(|(it, time)| (it.header, Some((time, it.driver)))))
        };
        if let Some(record) = read_manifest().await? {
            return Ok(Some(record));
        }
        let key = keys::format_accept(query_id);
        match self.store.get(&key, 0).await? {
            Some(record) => Ok(Some((decode_record(&key, &record)?.0, None))),
            // The query may have just finished.
            None => read_manifest().await,
        }
    }

    async fn delete_expired_bindings(&self, local_retention: Duration) -> Result<()> {
        let cutoff = self.get_store_time() - local_retention - BINDING_MARGIN;
        let candidates = select_older(self.store.list_bulk(keys::BINDINGS).await?, cutoff);
        let checks = stream::iter(candidates).map(|key| async move {
            match self.is_binding_obsolete(&key).await {
                Ok(is_obsolete) => Ok(is_obsolete.then_some(key)),
                Err(error) if error.kind == ErrorKind::Corrupt => Ok(Some(key)),
                Err(_) => Ok::<_, Error>(None),
            }
        });
        let obsolete: Vec<_> = checks.buffered(READ_CONCURRENCY).try_collect().await?;
        self.delete_with_directories(obsolete.into_iter().flatten().collect()).await
    }

    /// Like [`Self::delete_keys`], and also removes the directories that become empty.
    async fn delete_with_directories(&self, keys: Vec<String>) -> Result<()> {
        let directories: BTreeSet<_> =
            keys.iter().filter_map(|key| Some(key.rsplit_once('/')?.0.to_owned())).collect();
        self.delete_keys(keys).await?;
        for directory in directories {
            self.store.remove_directory(&directory).await;
        }
        Ok(())
    }

    async fn delete_keys(&self, keys: Vec<String>) -> Result<()> {
        for batch in keys.chunks(DELETE_BATCH_SIZE) {
            self.store.delete(batch).await?;
        }
        Ok(())
    }
}

fn select_older(entries: Vec<ListEntry>, cutoff: StoreTime) -> Vec<String> {
    entries.into_iter().filter(|entry| entry.modified_at < cutoff).map(|entry| entry.key).collect()
}
