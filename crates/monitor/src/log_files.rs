//! The files of the query log, in one subdirectory for each UTC day.
//!
//! A file's name ends with the retention of the nodes whose rows it holds, so no node's flag affects
//! another's rows. A *spool* holds the rows that a node has not yet logged. A node's *marker* is an
//! empty file that exists until it has drained.
//!
//! Rows that the log may already have are looked up in it and then *appended*: written to the day's
//! next numbered file by a conditional create. So of two nodes that append a row at once, the later
//! one reads the other's file.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, NaiveDate, NaiveTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, NodeId, QueryId, Result};
use shoal_retry::{RetryPolicy, send_with_retries};
use shoal_storage::classify_error;
use tokio::time::Instant;

use crate::log_rows::LogRows;

pub(crate) const PARTITION_COLUMN: &str = "log_date";
/// Readers of a table skip a directory whose name begins with an underscore.
pub(crate) const SPOOL_DIRECTORY: &str = "_spool";
pub(crate) const MARKER_DIRECTORY: &str = "_nodes";
/// The most by which the time in a file's name, from a wall clock, precedes the times of its rows.
const MAX_NAME_SKEW: Duration = Duration::from_secs(30 * 60);
/// The time in the names of appended files, by which every lookup of their day lists them.
const APPEND_TIME: NaiveTime = NaiveTime::from_hms_opt(23, 59, 59).expect("the time is valid");
const READ_CONCURRENCY: usize = 8;
const HEDGE_DELAY: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct LogFiles {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) directory: Path,
}

/// A file that this or an earlier version wrote. No other file is deleted.
struct LogFile {
    path: Path,
    day: NaiveDate,
    /// `None` in format 1.
    retention_days: Option<u32>,
}

/// The name of a file without its retention.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FileStem {
    pub(crate) time: DateTime<Utc>,
    pub(crate) id: u64,
}

/// The files that a lookup listed.
pub(crate) struct LogListing(HashSet<Path>);

/// A spool or a marker.
pub(crate) struct NodeFile {
    pub(crate) path: Path,
    pub(crate) node_id: NodeId,
    pub(crate) retention_days: u32,
    pub(crate) written_at: DateTime<Utc>,
}

impl LogFiles {
    pub(crate) fn format_path(&self, FileStem { time, id }: FileStem, retention_days: u32) -> Path {
        let name = format!("{}-{id:016x}-{retention_days}d.parquet", time.format("%H%M%S"));
        self.directory.clone().join(format!("{PARTITION_COLUMN}={}", time.date_naive())).join(name)
    }

    /// `directory` is [`SPOOL_DIRECTORY`] or [`MARKER_DIRECTORY`].
    pub(crate) fn format_node_path(
        &self,
        directory: &str,
        node_id: NodeId,
        retention_days: u32,
    ) -> Path {
        self.directory.clone().join(directory).join(format!("{node_id}-{retention_days}d"))
    }

    pub(crate) async fn write_file(&self, path: &Path, rows: LogRows) -> Result<()> {
        self.put_object(path, rows.encode().await?).await
    }

    pub(crate) async fn write_marker(&self, path: &Path) -> Result<()> {
        self.put_object(path, Bytes::new()).await
    }

    /// Writes `rows` unless `path` exists. Returns the IDs of the `rows` that the stored file lacks.
    pub(crate) async fn create_file(&self, path: &Path, rows: LogRows) -> Result<HashSet<QueryId>> {
        let (ids, content) = (rows.list_ids(), rows.encode().await?);
        let create = || async {
            match self.store.put_opts(path, content.clone().into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => {
                    match self.store.get(path).await {
                        // S3 also gives this error while another write, which may fail, is in progress.
                        Err(object_store::Error::NotFound { .. }) => {
                            let message = format!("another write of {path} is in progress");
                            let error = Error::new(ErrorKind::Unavailable, message);
                            Err(object_store::Error::Generic { store: "", source: error.into() })
                        }
                        object => object?.bytes().await.map(Some),
                    }
                }
                result => result.map(|_| None),
            }
        };
        match send_request(create).await? {
            Some(stored) if stored != content => Ok(&ids - &decode_readable_ids(stored).await),
            _ => {
                metrics::counter!("shoal_query_log_files_written_total").increment(1);
                Ok(HashSet::new())
            }
        }
    }

    /// Writes those of `rows` that no node has appended on `day` since `listing`.
    pub(crate) async fn append_rows(
        &self,
        mut rows: LogRows,
        listing: &LogListing,
        day: NaiveDate,
        retention_days: u32,
    ) -> Result<()> {
        let mut stem = FileStem { time: day.and_time(APPEND_TIME).and_utc(), id: 0 };
        while !rows.is_empty() {
            let path = self.format_path(stem, retention_days);
            if !listing.0.contains(&path) {
                rows = rows.select_rows(&self.create_file(&path, rows.clone()).await?);
            }
            stem.id += 1;
        }
        Ok(())
    }

    async fn put_object(&self, path: &Path, content: Bytes) -> Result<()> {
        send_request(|| self.store.put(path, content.clone().into())).await.map(drop)
    }

    pub(crate) async fn read_file(&self, path: &Path) -> Result<Option<Bytes>> {
        let read = || async {
            match self.store.get(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                object => object?.bytes().await.map(Some),
            }
        };
        send_request(read).await
    }

    pub(crate) async fn delete_file(&self, path: &Path) -> Result<()> {
        let delete = || async {
            match self.store.delete(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                result => result,
            }
        };
        send_request(delete).await
    }

    pub(crate) async fn list_node_files(&self, directory: &str) -> Result<Vec<NodeFile>> {
        let directory = self.directory.clone().join(directory);
        let objects: Vec<ObjectMeta> =
            send_request(|| self.store.list(Some(&directory)).try_collect()).await?;
        let parse_object = |ObjectMeta { location: path, last_modified: written_at, .. }| {
            let (id, retention_days) = parse_spool_name(path.filename()?)?;
            Some(NodeFile { path, node_id: NodeId(id), retention_days, written_at })
        };
        Ok(objects.into_iter().filter_map(parse_object).collect())
    }

    /// Removes from `ids` the queries that have a row in a file that was written at or after `since`.
    pub(crate) async fn remove_logged_ids(
        &self,
        ids: &mut HashSet<QueryId>,
        since: DateTime<Utc>,
    ) -> Result<LogListing> {
        let offset = self.format_path(FileStem { time: since - MAX_NAME_SKEW, id: 0 }, 0);
        let list = || self.store.list_with_offset(Some(&self.directory), &offset).try_collect();
        let objects: Vec<ObjectMeta> = send_request(list).await?;
        let listing = LogListing(objects.iter().map(|object| object.location.clone()).collect());
        let recent = objects.into_iter().filter(|object| object.last_modified >= since);
        let files: Vec<_> = recent.filter_map(|object| self.parse_path(object.location)).collect();
        let read_ids = |LogFile { path, .. }| async move {
            let content = self.read_file(&path).await?.unwrap_or_default();
            Result::<_>::Ok(decode_readable_ids(content).await)
        };
        let mut id_sets = stream::iter(files).map(read_ids).buffer_unordered(READ_CONCURRENCY);
        while !ids.is_empty()
            && let Some(logged_ids) = id_sets.try_next().await?
        {
            logged_ids.iter().for_each(|id| _ = ids.remove(id));
        }
        Ok(listing)
    }

    /// Deletes each file whose retention has ended before `today`.
    ///
    /// The files of format 1 name no retention. It is at least the number of days that they span, so
    /// they expire together, after that time or the longest retention that any file names, or after
    /// `format_1_min_days` if that is longer. With `None` they are kept.
    pub(crate) async fn delete_expired_files(
        &self,
        today: NaiveDate,
        format_1_min_days: Option<u32>,
    ) -> Result<()> {
        let listing = self.store.list(Some(&self.directory));
        let files = listing.try_filter_map(async |object| Ok(self.parse_path(object.location)));
        let files: Vec<_> = files.try_collect().await.map_err(classify_error)?;
        let measure_age = |day| today.signed_duration_since(day).num_days();
        let format_1_days = files.iter().filter(|it| it.retention_days.is_none()).map(|it| it.day);
        let has_format_1_expired = (format_1_days.minmax().into_option().zip(format_1_min_days))
            .is_some_and(|((first_day, last_day), min_days)| {
                let days = files.iter().filter_map(|it| it.retention_days).fold(min_days, u32::max);
                measure_age(last_day) > (last_day - first_day).num_days().max(days.into())
            });
        let expired = files.into_iter().filter(|file| match file.retention_days {
            Some(days) => measure_age(file.day) > days.into(),
            None => has_format_1_expired,
        });
        let paths: Vec<_> = expired.map(|file| Ok(file.path)).collect();
        let deletions = self.store.delete_stream(stream::iter(paths).boxed());
        deletions.try_for_each(async |_| Ok(())).await.map_err(classify_error)
    }

    fn parse_path(&self, path: Path) -> Option<LogFile> {
        let (directory, name) = path.prefix_match(&self.directory)?.collect_tuple()?;
        let day = directory.as_ref().strip_prefix(PARTITION_COLUMN)?.strip_prefix('=')?;
        let day = day.parse().ok()?;
        let (time, rest) = name.as_ref().strip_suffix(".parquet")?.split_once('-')?;
        NaiveTime::parse_from_str(time, "%H%M%S").ok()?;
        let retention_days = if is_id(rest) { None } else { Some(parse_spool_name(rest)?.1) };
        Some(LogFile { path, day, retention_days })
    }
}

/// A file that is empty or damaged has no readable row.
async fn decode_readable_ids(content: Bytes) -> HashSet<QueryId> {
    LogRows::decode_ids(content).await.unwrap_or_default()
}

/// Returns the ID and the retention in `<ID>-<days>d`.
fn parse_spool_name(name: &str) -> Option<(u64, u32)> {
    let (id, days) = name.strip_suffix('d')?.split_once('-').filter(|(id, _)| is_id(id))?;
    Some((u64::from_str_radix(id, 16).ok()?, days.parse().ok()?))
}

fn is_id(text: &str) -> bool {
    text.len() == 16 && u64::from_str_radix(text, 16).is_ok()
}

async fn send_request<T, F: Future<Output = object_store::Result<T>>>(
    create_request: impl Fn() -> F,
) -> Result<T> {
    let send = || async { create_request().await.map_err(classify_error) };
    send_with_retries(&mut UnlimitedRetries(Instant::now()), HEDGE_DELAY, REQUEST_TIMEOUT, send)
        .await
}

/// Holds the origin of its clock.
struct UnlimitedRetries(Instant);

impl RetryPolicy for UnlimitedRetries {
    fn get_uptime(&self) -> Duration {
        self.0.elapsed()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(duration)
    }

    fn permit_hedge(&mut self) -> bool {
        true
    }

    fn plan_retry(&mut self, backoff: Duration, _: usize) -> Option<Duration> {
        Some(backoff)
    }
}
