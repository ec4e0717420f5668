//! Gives each manifest a row in the query log, with the help of no other node.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use chrono::{NaiveDate, Utc};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use object_store::ObjectStore;
use object_store::path::Path;
use parking_lot::Mutex;
use shoal_core::{ErrorKind, QueryId, Result};
use shoal_ledger::{ManifestLog, PAGE_SIZE};

use crate::local_spools::LocalSpools;
use crate::log_files::{LogFiles, Series, convert_store_time};
use crate::log_recovery::READ_CONCURRENCY;
use crate::log_rows::LogRows;
use crate::query_log::group_by_retention;
use crate::{History, LogLedger, QueryRecord};

/// A full store keeps the manifests whose rows would exceed this.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// A disk that hangs must not keep the store full.
const LOCAL_WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// The part of the query log that a node has before it joins its cluster.
pub struct ManifestLogger {
    pub(crate) files: LogFiles,
    pub(crate) ledger: Arc<dyn LogLedger>,
    history: Arc<History>,
    pub(crate) local_spools: LocalSpools,
    /// The rows of manifests that were deleted from a full store. The oldest is first.
    buffered_records: Mutex<Vec<Arc<QueryRecord>>>,
}

impl ManifestLogger {
    /// Creates the writer of the log in `directory`. Rows that the store refuses wait in `local_directory`.
    pub fn new(
        history: Arc<History>,
        (store, directory): (Arc<dyn ObjectStore>, Path),
        ledger: Arc<dyn LogLedger>,
        local_directory: PathBuf,
    ) -> Self {
        Self {
            files: LogFiles::new(store, directory),
            ledger,
            history,
            local_spools: LocalSpools(local_directory),
            buffered_records: Mutex::default(),
        }
    }

    /// Returns the earlier of the store's date and the wall clock's.
    pub(crate) fn get_today(&self) -> NaiveDate {
        Utc::now().min(convert_store_time((self.history.get_store_time)())).date_naive()
    }

    fn group_by_retained_series(&self, query_ids: Vec<QueryId>) -> HashMap<Series, Vec<QueryId>> {
        let today = self.get_today();
        let by_series = query_ids.into_iter().filter_map(|id| Some((Series::from_id(id)?, id)));
        by_series.filter(|(series, _)| series.is_retained(today)).into_group_map()
    }

    /// Returns `None` if the manifest is missing or corrupt.
    async fn read_record(&self, query_id: QueryId) -> Result<Option<Arc<QueryRecord>>> {
        let manifest = match self.ledger.read_manifest(query_id).await {
            Err(error) if error.kind == ErrorKind::Corrupt => None,
            manifest => manifest?,
        };
        Ok(manifest.map(|(it, time)| Arc::new(QueryRecord::from_manifest(&it, time.0))))
    }

    /// Writes the rows of [`ManifestLog::buffer_rows`] to spools. They stay buffered after an error.
    pub(crate) async fn spool_buffered_rows(&self) -> Result<()> {
        let records = self.buffered_records.lock().clone();
        let query_ids: HashSet<_> = records.iter().map(|it| it.query_id).collect();
        try_join_all(
            group_by_retention(records).map(|(days, it)| self.files.write_spool(it, days)),
        )
        .await?;
        self.buffered_records.lock().retain(|it| !query_ids.contains(&it.query_id));
        Ok(())
    }

    /// Logs those of `query_ids` that have a manifest and no row. An unreadable one delays no other.
    async fn complete_series(&self, series: Series, mut query_ids: Vec<QueryId>) -> Result<()> {
        self.files.remove_logged_ids(series, &mut query_ids).await?;
        let mut result = Ok(());
        let reads = stream::iter(query_ids)
            .map(|it| self.read_record(it))
            .buffer_unordered(READ_CONCURRENCY);
        let mut batches = reads.chunks(PAGE_SIZE);
        while let Some(batch) = batches.next().await {
            let mut records = Vec::new();
            for read in batch {
                match read {
                    Ok(record) => records.extend(record),
                    Err(error) => result = Err(error),
                }
            }
            self.files.append_rows(LogRows::new(records), series.retention_days).await?;
        }
        result
    }
}

#[async_trait]
impl ManifestLog for ManifestLogger {
    async fn list_unlogged(&self, query_ids: Vec<QueryId>) -> Result<Vec<QueryId>> {
        let mut unlogged_ids = Vec::new();
        for (series, mut query_ids) in self.group_by_retained_series(query_ids) {
            self.files.remove_logged_ids(series, &mut query_ids).await?;
            unlogged_ids.extend(query_ids);
        }
        Ok(unlogged_ids)
    }

    async fn log_queries(&self, query_ids: Vec<QueryId>) -> Result<()> {
        let mut result = Ok(());
        for (series, query_ids) in self.group_by_retained_series(query_ids) {
            result = result.and(self.complete_series(series, query_ids).await);
        }
        result
    }

    async fn buffer_rows(&self, query_ids: Vec<QueryId>) -> Vec<QueryId> {
        let mut size_bytes: usize =
            self.buffered_records.lock().iter().map(|it| it.measure_bytes()).sum();
        let reads = stream::iter(query_ids).map(async |id| (id, self.read_record(id).await));
        let (mut reads, mut unbuffered_ids) = (reads.buffered(READ_CONCURRENCY), Vec::new());
        let mut records = Vec::new();
        while let Some((query_id, read)) = reads.next().await {
            match read {
                Ok(None) => {}
                Ok(Some(record)) if size_bytes < MAX_BUFFERED_BYTES => {
                    size_bytes += record.measure_bytes();
                    records.push(record);
                }
                _ => unbuffered_ids.push(query_id),
            }
        }
        self.buffered_records.lock().extend(records.iter().cloned());
        let write =
            tokio::time::timeout(LOCAL_WRITE_TIMEOUT, self.local_spools.write_records(records));
        if let Ok(Err(error)) = write.await {
            tracing::warn!(%error, "the query log's rows of deleted manifests are only in memory");
        }
        unbuffered_ids
    }
}
