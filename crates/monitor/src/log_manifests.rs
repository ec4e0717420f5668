//! Gives each manifest a row in the query log, with the help of no other node.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use chrono::{NaiveDate, Utc};
use futures::{StreamExt, stream};
use itertools::Itertools;
use object_store::ObjectStore;
use object_store::path::Path;
use shoal_core::{ErrorKind, QueryId, Result};
use shoal_ledger::{ManifestLog, PAGE_SIZE};

use crate::log_files::{LogFiles, Series, convert_store_time};
use crate::log_recovery::READ_CONCURRENCY;
use crate::log_rows::LogRows;
use crate::{History, LogLedger, QueryRecord};

/// The part of the query log that a node has before it joins its cluster.
pub struct ManifestLogger {
    pub(crate) files: LogFiles,
    pub(crate) ledger: Arc<dyn LogLedger>,
    history: Arc<History>,
}

impl ManifestLogger {
    /// Creates the writer of the log in `directory`.
    pub fn new(
        history: Arc<History>,
        (store, directory): (Arc<dyn ObjectStore>, Path),
        ledger: Arc<dyn LogLedger>,
    ) -> Self {
        Self { files: LogFiles::new(store, directory), ledger, history }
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

    /// Logs those of `query_ids` that have a manifest and no row. An unreadable one delays no other.
    async fn complete_series(&self, series: Series, mut query_ids: Vec<QueryId>) -> Result<()> {
        self.files.remove_logged_ids(series, &mut query_ids).await?;
        let read_record = |query_id| async move {
            let manifest = self.ledger.read_manifest(query_id).await?;
            Ok(manifest.map(|(it, time)| Arc::new(QueryRecord::from_manifest(&it, time.0))))
        };
        let mut result = Ok(());
        let reads = stream::iter(query_ids).map(read_record).buffer_unordered(READ_CONCURRENCY);
        let mut batches = reads.chunks(PAGE_SIZE);
        while let Some(batch) = batches.next().await {
            let mut records = Vec::new();
            for read in batch {
                match read as Result<_> {
                    Ok(record) => records.extend(record),
                    Err(error) if error.kind == ErrorKind::Corrupt => {}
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
}
