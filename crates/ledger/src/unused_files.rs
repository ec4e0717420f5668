//! Deletes the result files that this node wrote in vain: for a query that then failed, or in an
//! attempt that lost. The node that commits a failure, or another driver's query, deletes those of
//! crashed nodes too.
//!
//! A full store refuses the manifest that would make a query's files garbage. So the key of a file
//! leaves its writer only once the file is *pinned*. No manifest can name any other file, and its
//! writer may *discard* it to make room. A pinned file is discarded only after each driver has fenced
//! the result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use shoal_core::{Error, ErrorKind, NodeId, QueryId, Result};

use crate::{Ledger, Lookup, MIN_RETENTION, Outcome, ResultFile, RunningQuery};

/// The time after a query's last write, and between later checks. An abandoned request ends in it.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A commit is overdue if files are still pinned this long after the last write.
const OVERDUE_COMMIT_AGE: Duration = Duration::from_secs(5);
const CHECK_CONCURRENCY: usize = 8;

/// The files of each query whose outcome is not known.
pub(crate) type WrittenFiles = BTreeMap<QueryId, QueryFiles>;

#[derive(Clone, Default)]
pub(crate) struct QueryFiles {
    /// The uptime at the last write.
    written_at: Duration,
    pinned_keys: BTreeSet<String>,
    pinned_bytes: u64,
    /// The size of every other file, by key.
    unpinned_sizes: BTreeMap<String, u64>,
    is_discarded: bool,
    pub(crate) may_have_orphans: bool,
}

impl Ledger {
    pub(crate) fn record_written_file(&self, query_id: QueryId, file: &ResultFile) -> Result<()> {
        let mut written_files = self.written_files.lock();
        let files = written_files.entry(query_id).or_default();
        if files.is_discarded {
            return Err(report_full_store());
        }
        files.written_at = self.store.get_uptime();
        files.unpinned_sizes.insert(file.key.clone(), file.byte_count);
        Ok(())
    }

    /// Keeps a `file` of this node's [`Self::write_result_file`] until the query has a manifest. It
    /// must succeed before any driver learns of the file, and fails if that was discarded.
    pub fn pin_result_file(&self, query_id: QueryId, file: &ResultFile) -> Result<()> {
        if let Some(files) = self.written_files.lock().get_mut(&query_id) {
            if files.is_discarded {
                return Err(report_full_store());
            }
            if let Some(size_bytes) = files.unpinned_sizes.remove(&file.key) {
                files.pinned_keys.insert(file.key.clone());
                files.pinned_bytes += size_bytes;
            }
        }
        Ok(())
    }

    /// Deletes each file of [`Self::write_result_file`] within seconds of the commit of a manifest
    /// that does not name it. It calls `fail_query` after deleting the discarded files of a running
    /// query. `fence_driver` returns [`Self::fence_result`] of any node. It runs until it is dropped.
    pub async fn delete_unused_files<F: Future<Output = bool>>(
        self: Arc<Self>,
        fail_query: impl Fn(RunningQuery, Error),
        fence_driver: impl Fn(NodeId, QueryId) -> F,
    ) {
        let mut was_full = false;
        loop {
            let cutoff = self.store.get_uptime();
            self.store.sleep(CHECK_INTERVAL).await;
            if self.has_overdue_commit() {
                // Only a write of its own shows this node that the store is full.
                self.check_clock().await;
            }
            let is_full = self.store.is_full();
            if is_full && was_full {
                self.discard_largest_result();
            }
            was_full = is_full && !was_full;
            let due: Vec<_> = (self.written_files.lock().iter())
                .filter(|(_, files)| files.written_at < cutoff || files.is_discarded)
                .map(|(&query_id, files)| (query_id, files.clone()))
                .collect();
            let checks = futures::stream::iter(due).map(|(query_id, files)| {
                self.check_query_files(query_id, files, &fail_query, &fence_driver)
            });
            // A check that fails is repeated in the next interval.
            checks.buffer_unordered(CHECK_CONCURRENCY).count().await;
        }
    }

    fn has_overdue_commit(&self) -> bool {
        let cutoff = self.store.get_uptime().saturating_sub(OVERDUE_COMMIT_AGE);
        self.written_files.lock().values().any(|it| it.pinned_bytes > 0 && it.written_at < cutoff)
    }

    pub(crate) fn discard_largest_result(&self) {
        let mut written_files = self.written_files.lock();
        let candidates = written_files.values_mut().filter(|files| !files.is_discarded);
        let largest =
            candidates.max_by_key(|it| it.pinned_bytes + it.unpinned_sizes.values().sum::<u64>());
        if let Some(files) = largest {
            files.is_discarded = true;
        }
    }

    pub(crate) async fn check_query_files<F: Future<Output = bool>>(
        &self,
        query_id: QueryId,
        files: QueryFiles,
        fail_query: &impl Fn(RunningQuery, Error),
        fence_driver: &impl Fn(NodeId, QueryId) -> F,
    ) -> Result<()> {
        match self.look_up(query_id).await? {
            Lookup::Finished(manifest) => {
                let used: BTreeSet<_> = match &manifest.outcome {
                    Outcome::Succeeded(result) => result.files.iter().map(|it| &it.key).collect(),
                    Outcome::Failed(_) | Outcome::Cancelled(_) => BTreeSet::new(),
                };
                let own_keys = files.pinned_keys.iter().chain(files.unpinned_sizes.keys());
                let mut keys = match files.is_discarded || files.may_have_orphans {
                    true => self.list_result_files(query_id).await?,
                    false => own_keys.cloned().collect(),
                };
                keys.retain(|key| !used.contains(key));
                self.delete_keys(keys).await?;
            }
            Lookup::Running(query) if files.is_discarded => {
                self.delete_keys(files.unpinned_sizes.into_keys().collect()).await?;
                if !files.pinned_keys.is_empty() && self.fence_drivers(&query, fence_driver).await?
                {
                    self.delete_keys(files.pinned_keys.into_iter().collect()).await?;
                }
                fail_query(query, report_full_store());
                return Ok(());
            }
            // It has expired, unless its accept record is still being written.
            Lookup::Unknown if self.store.get_uptime() > files.written_at + MIN_RETENTION => {}
            // Its accept record may be waiting for the space.
            Lookup::Unknown if files.is_discarded => {
                return self.delete_keys(files.unpinned_sizes.into_keys().collect()).await;
            }
            Lookup::Running(_) | Lookup::Unknown => return Ok(()),
        }
        let mut written_files = self.written_files.lock();
        let latest = written_files.entry(query_id).or_default();
        for key in files.pinned_keys.iter().chain(files.unpinned_sizes.keys()) {
            latest.pinned_keys.remove(key);
            latest.unpinned_sizes.remove(key);
        }
        if latest.pinned_keys.is_empty() && latest.unpinned_sizes.is_empty() {
            written_files.remove(&query_id);
        }
        Ok(())
    }

    /// Returns whether no manifest will ever name the pinned files of `query`. They must have been
    /// discarded before its lookup, so that no later driver has their keys.
    async fn fence_drivers<F: Future<Output = bool>>(
        &self,
        query: &RunningQuery,
        fence_driver: &impl Fn(NodeId, QueryId) -> F,
    ) -> Result<bool> {
        let (query_id, drivers) = (query.header.query_id, self.list_drivers(query).await?);
        let replies = join_all(drivers.into_iter().map(|it| fence_driver(it, query_id))).await;
        Ok(!replies.contains(&false) && matches!(self.look_up(query_id).await?, Lookup::Running(_)))
    }
}

pub(crate) fn report_full_store() -> Error {
    Error::new(
        ErrorKind::Unavailable,
        "the ledger's store has no space left for the query's result",
    )
}
