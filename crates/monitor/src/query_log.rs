//! The durable query log: a directory of Parquet files, with one subdirectory for each UTC day.
//!
//! The member with the lowest ID collects the new records of all members and writes one file for
//! each interval, whatever the cluster's size. That role is only an economy: a member keeps its
//! records until it hears that they are durable, and writes them itself if nobody else does. If
//! it departs first, a peer adopts its replica of them. So a record is lost only if it was not yet
//! replicated, and repeated only if a confirmation is lost.

use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Days, NaiveDate, NaiveTime, Utc};
use futures::future::{join_all, ready};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use shoal_core::{Error, NodeId, Result};
use shoal_storage::classify_error;

use crate::monitor::Request;
use crate::tables::create_log_batch;
use crate::{Monitor, QueryRecord};

pub(crate) const WRITE_INTERVAL: Duration = Duration::from_secs(30);
/// A member writes its own records once the oldest has waited for this many intervals.
pub(crate) const MAX_SKIPPED_INTERVALS: u32 = 2;
/// Expired days are deleted once in this many intervals.
const INTERVALS_PER_DELETION: u64 = 120;
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const PARTITION_COLUMN: &str = "log_date";

/// One node's part in writing the query log.
pub struct QueryLog {
    monitor: Arc<Monitor>,
    store: Arc<dyn ObjectStore>,
    directory: Path,
    retention_days: u32,
}

impl QueryLog {
    /// The files of a day are deleted `retention_days` after its end. With 0, none is written.
    pub fn new(
        monitor: Arc<Monitor>,
        (store, directory): (Arc<dyn ObjectStore>, Path),
        retention_days: u32,
    ) -> Self {
        Self { monitor, store, directory, retention_days }
    }

    /// Writes and deletes files for as long as the node runs.
    pub async fn run_writer(self: Arc<Self>) {
        let history = &self.monitor.history;
        let (mut first_unlogged, mut skipped_count) = (None, 0);
        for interval_index in 0.. {
            tokio::time::sleep(WRITE_INTERVAL).await;
            self.monitor.adopt_unlogged_records();
            let previous = std::mem::replace(&mut first_unlogged, history.find_first_unlogged());
            let is_skipped = previous.is_some() && previous == first_unlogged;
            skipped_count = if is_skipped { skipped_count + 1 } else { 0 };

            let members = self.monitor.list_member_ids();
            let is_collector = members.first() == Some(&history.get_node_id());
            if is_collector && self.retention_days > 0 {
                self.write_records(&members).await;
            } else if skipped_count >= MAX_SKIPPED_INTERVALS || self.retention_days == 0 {
                self.write_local_records().await;
            }
            if is_collector
                && self.retention_days > 0
                && interval_index % INTERVALS_PER_DELETION == 0
                && let Err(error) = self.delete_expired_days(Utc::now().date_naive()).await
            {
                tracing::warn!(%error, "cannot delete the expired files of the query log");
            }
        }
    }

    /// Writes this node's new records at once. Call it before the node exits.
    pub async fn write_last_records(&self) {
        let write = async {
            self.monitor.send_foreign_outcomes().await;
            self.monitor.adopt_unlogged_records();
            self.write_local_records().await;
            self.monitor.send_last_replicas().await;
        };
        if tokio::time::timeout(LAST_WRITE_TIMEOUT, write).await.is_err() {
            tracing::warn!("cannot write the query log within {LAST_WRITE_TIMEOUT:?}");
        }
    }

    async fn write_local_records(&self) {
        let history = &self.monitor.history;
        match self.retention_days {
            0 => history.mark_logged(u64::MAX),
            _ => self.write_records(&[history.get_node_id()]).await,
        }
    }

    /// Whatever fails stays with its member for a later interval.
    async fn write_records(&self, members: &[NodeId]) {
        let list_unlogged = async |&member: &NodeId| {
            let reply: Option<(Vec<Arc<QueryRecord>>, u64)> =
                self.monitor.ask_member(member, &Request::ListUnlogged).await;
            let (records, end_sequence) = reply.filter(|(records, _)| !records.is_empty())?;
            Some((records, (member, Request::MarkLogged { end_sequence })))
        };
        let replies = join_all(members.iter().map(list_unlogged)).await;
        let (lists, confirmations): (Vec<_>, Vec<_>) = replies.into_iter().flatten().unzip();
        if lists.is_empty() {
            return;
        }
        if let Err(error) = self.write_file(lists.into_iter().flatten().collect()).await {
            return tracing::warn!(%error, "cannot write the query log");
        }
        metrics::counter!("shoal_query_log_files_written_total").increment(1);
        let confirmations = confirmations.iter();
        join_all(confirmations.map(|(member, it)| self.monitor.ask_member::<()>(*member, it)))
            .await;
    }

    async fn write_file(&self, mut records: Vec<Arc<QueryRecord>>) -> Result<()> {
        records.sort_unstable_by_key(|record| record.started_at_micros);
        let encoded = tokio::task::spawn_blocking(move || encode_records(&records)).await;
        let encoded = encoded.map_err(report_encoding_error)?.map_err(report_encoding_error)?;
        self.store
            .put(&self.format_path(Utc::now()), encoded.into())
            .await
            .map_err(classify_error)?;
        Ok(())
    }

    pub(crate) fn format_path(&self, time: DateTime<Utc>) -> Path {
        let name = format!("{}-{:016x}.parquet", time.format("%H%M%S"), rand::random::<u64>());
        self.directory.clone().join(format!("{PARTITION_COLUMN}={}", time.date_naive())).join(name)
    }

    pub(crate) async fn delete_expired_days(&self, today: NaiveDate) -> Result<()> {
        let first_day = today.checked_sub_days(Days::new(self.retention_days.into()));
        let listing = self.store.list_with_delimiter(Some(&self.directory)).await;
        for directory in listing.map_err(classify_error)?.common_prefixes {
            let day = directory.filename().and_then(|name| name.strip_prefix(PARTITION_COLUMN));
            let day = day.and_then(|day| day.strip_prefix('=')?.parse::<NaiveDate>().ok());
            if day.is_some() && day < first_day {
                let paths = self.store.list(Some(&directory)).map_ok(|object| object.location);
                let paths =
                    paths.try_filter(|path| ready(path.filename().is_some_and(is_log_file_name)));
                let deletions = self.store.delete_stream(paths.boxed());
                deletions.try_for_each(async |_| Ok(())).await.map_err(classify_error)?;
            }
        }
        Ok(())
    }
}

/// Returns whether [`QueryLog::format_path`] could have chosen `name`. No other file is deleted.
fn is_log_file_name(name: &str) -> bool {
    name.strip_suffix(".parquet").and_then(|stem| stem.split_once('-')).is_some_and(|(time, id)| {
        NaiveTime::parse_from_str(time, "%H%M%S").is_ok()
            && id.len() == 16
            && u64::from_str_radix(id, 16).is_ok()
    })
}

fn encode_records(records: &[Arc<QueryRecord>]) -> Result<Vec<u8>, ParquetError> {
    let batch = create_log_batch(records);
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()))?;
    writer.write(&batch)?;
    writer.into_inner()
}

fn report_encoding_error(error: impl std::fmt::Display) -> Error {
    Error::internal(format!("cannot encode a file of the query log: {error}"))
}
