//! The files of the query log, in one subdirectory for each UTC day.
//!
//! A row's ID determines its *series*: the numbered files of one minute and one retention. A node
//! reads all files of the series, and writes the rows that they lack to the next number by a
//! conditional create. So no row is written twice, whichever nodes try, and however late.
//!
//! A *spool* holds rows that wait for such an append.

use std::collections::HashSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, NaiveDate, NaiveTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use quick_cache::sync::Cache;
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{Period, StoreTime, parse_log_days};
use shoal_retry::{RetryBudget, RetryPolicy, send_with_retries};
use shoal_storage::classify_error;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use crate::log_rows::LogRows;

pub(crate) const PARTITION_COLUMN: &str = "log_date";
/// Readers of a table skip a directory whose name begins with an underscore.
pub(crate) const SPOOL_DIRECTORY: &str = "_pending";
/// The most by which the time in a file's name, from a wall clock, precedes the times of its rows.
const MAX_NAME_SKEW: Duration = Duration::from_secs(30 * 60);
const APPEND_CONCURRENCY: usize = 4;
/// A series of 60,000 rows takes 2 MiB.
const CACHED_SERIES_COUNT: usize = 8;
const HEDGE_DELAY: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct LogFiles {
    store: Arc<dyn ObjectStore>,
    pub(crate) directory: Path,
    known_files: Cache<Series, Arc<Mutex<KnownFiles>>>,
}

/// A file that this or an earlier version wrote. No other file is deleted.
struct LogFile {
    path: Path,
    day: NaiveDate,
    /// `None` in format 1.
    retention_days: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Series {
    pub(crate) minute: DateTime<Utc>,
    pub(crate) retention_days: u32,
}

impl Series {
    pub(crate) fn from_id(query_id: QueryId) -> Option<Self> {
        let minute = convert_store_time(Period::from_id(query_id)?.get_start());
        Some(Self { minute, retention_days: parse_log_days(query_id)? })
    }

    pub(crate) fn is_retained(self, today: NaiveDate) -> bool {
        let age_days = (today - self.minute.date_naive()).num_days();
        self.retention_days > 0 && age_days <= self.retention_days.into()
    }
}

/// The first files of a series.
#[derive(Default)]
struct KnownFiles {
    file_count: u64,
    query_ids: HashSet<QueryId>,
}

impl KnownFiles {
    async fn add_file(&mut self, content: Bytes) {
        self.query_ids.extend(decode_readable_ids(content).await);
        self.file_count += 1;
    }
}

pub(crate) struct Spool {
    pub(crate) path: Path,
    pub(crate) retention_days: u32,
    pub(crate) written_at: DateTime<Utc>,
}

impl LogFiles {
    pub(crate) fn new(store: Arc<dyn ObjectStore>, directory: Path) -> Self {
        Self { store, directory, known_files: Cache::new(CACHED_SERIES_COUNT) }
    }

    pub(crate) fn format_path(
        &self,
        Series { minute, retention_days }: Series,
        number: u64,
    ) -> Path {
        let name = format!("{}-{number:016x}-{retention_days}d.parquet", minute.format("%H%M%S"));
        self.directory
            .clone()
            .join(format!("{PARTITION_COLUMN}={}", minute.date_naive()))
            .join(name)
    }

    /// Writes those of `rows` that the log lacks. An error in one series stops no other.
    pub(crate) async fn append_rows(&self, rows: LogRows, retention_days: u32) -> Result<()> {
        let append = |(series, query_ids)| self.append_to_series(series, &rows, query_ids);
        let appends = stream::iter(rows.group_ids(retention_days)).map(append);
        appends.buffer_unordered(APPEND_CONCURRENCY).collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn append_to_series(
        &self,
        series: Series,
        rows: &LogRows,
        mut query_ids: Vec<QueryId>,
    ) -> Result<()> {
        let mut known = self.read_series(series).await?;
        loop {
            query_ids.retain(|id| !known.query_ids.contains(id));
            if query_ids.is_empty() {
                return Ok(());
            }
            let content = rows.select_rows(query_ids.iter().copied().collect()).encode().await?;
            let stored =
                self.create_file(&self.format_path(series, known.file_count), content).await?;
            known.add_file(stored).await;
        }
    }

    pub(crate) async fn remove_logged_ids(
        &self,
        series: Series,
        ids: &mut Vec<QueryId>,
    ) -> Result<()> {
        self.read_series(series).await.map(|known| ids.retain(|id| !known.query_ids.contains(id)))
    }

    async fn read_series(&self, series: Series) -> Result<OwnedMutexGuard<KnownFiles>> {
        let known =
            self.known_files.get_or_insert_with(&series, || Result::<_>::Ok(Arc::default()))?;
        let mut known = known.lock_owned().await;
        while let Some(content) =
            self.read_file(&self.format_path(series, known.file_count)).await?
        {
            known.add_file(content).await;
        }
        Ok(known)
    }

    /// Writes `content` unless `path` exists, and returns the stored content.
    async fn create_file(&self, path: &Path, content: Bytes) -> Result<Bytes> {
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
        let stored = send_request(create).await?.filter(|stored| *stored != content);
        metrics::counter!("shoal_query_log_files_written_total").increment(stored.is_none().into());
        Ok(stored.unwrap_or(content))
    }

    pub(crate) async fn write_spool(&self, rows: LogRows, retention_days: u32) -> Result<()> {
        let name = format_spool_name(retention_days);
        let path = self.directory.clone().join(SPOOL_DIRECTORY).join(name);
        self.put_object(&path, rows.encode().await?).await
    }

    /// A spool that is gone or damaged has no rows.
    pub(crate) async fn read_spool(&self, Spool { path, .. }: &Spool) -> Result<LogRows> {
        let Some(content) = self.read_file(path).await? else {
            return Ok(LogRows::new(Vec::new()));
        };
        Ok(LogRows::decode(content).await.unwrap_or_else(|error| {
            tracing::warn!(%error, %path, "deleting a damaged spool");
            LogRows::new(Vec::new())
        }))
    }

    pub(crate) async fn put_object(&self, path: &Path, content: Bytes) -> Result<()> {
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

    pub(crate) async fn delete_files(&self, paths: Vec<Path>) -> Result<()> {
        let mut results = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(classify_error(error)),
            }
        }
        Ok(())
    }

    pub(crate) async fn list_spools(&self, directory: &str) -> Result<Vec<Spool>> {
        let directory = self.directory.clone().join(directory);
        let objects: Vec<ObjectMeta> =
            send_request(|| self.store.list(Some(&directory)).try_collect()).await?;
        let parse_object = |ObjectMeta { location: path, last_modified: written_at, .. }| {
            let retention_days = parse_retention(path.filename()?)?;
            Some(Spool { path, retention_days, written_at })
        };
        Ok(objects.into_iter().filter_map(parse_object).collect())
    }

    /// Returns the `rows` that no file has, of any series or format.
    pub(crate) async fn remove_rows_of_later_files(&self, rows: LogRows) -> Result<LogRows> {
        let Some(start) = rows.list_start_times().min() else { return Ok(rows) };
        let offset =
            self.format_path(Series { minute: start - MAX_NAME_SKEW, retention_days: 0 }, 0);
        let list = || self.store.list_with_offset(Some(&self.directory), &offset).try_collect();
        let objects: Vec<ObjectMeta> = send_request(list).await?;
        let mut ids = rows.list_ids();
        for object in objects {
            let Some(LogFile { path, .. }) = self.parse_path(object.location) else { continue };
            ids =
                &ids - &decode_readable_ids(self.read_file(&path).await?.unwrap_or_default()).await;
        }
        Ok(rows.select_rows(ids))
    }

    /// Deletes each file whose retention has ended before `today`.
    ///
    /// The files of format 1 name no retention. It is at least the number of days that they span, so
    /// they expire together, after that time or the longest retention that any file names, or after
    /// `format_1_min_days` if that is longer. With 0 they are kept.
    pub(crate) async fn delete_expired_files(
        &self,
        today: NaiveDate,
        format_1_min_days: u32,
    ) -> Result<()> {
        let listing = self.store.list(Some(&self.directory));
        let files = listing.try_filter_map(async |object| Ok(self.parse_path(object.location)));
        let files: Vec<_> = files.try_collect().await.map_err(classify_error)?;
        let measure_age = |day| today.signed_duration_since(day).num_days();
        let format_1_days = files.iter().filter(|it| it.retention_days.is_none()).map(|it| it.day);
        let min_days = (format_1_min_days > 0).then_some(format_1_min_days);
        let has_format_1_expired = (format_1_days.minmax().into_option().zip(min_days))
            .is_some_and(|((first_day, last_day), min_days)| {
                let days = files.iter().filter_map(|it| it.retention_days).fold(min_days, u32::max);
                measure_age(last_day) > (last_day - first_day).num_days().max(days.into())
            });
        let expired = files.into_iter().filter(|file| match file.retention_days {
            Some(days) => measure_age(file.day) > days.into(),
            None => has_format_1_expired,
        });
        self.delete_files(expired.map(|file| file.path).collect()).await
    }

    fn parse_path(&self, path: Path) -> Option<LogFile> {
        let (directory, name) = path.prefix_match(&self.directory)?.collect_tuple()?;
        let day = directory.as_ref().strip_prefix(PARTITION_COLUMN)?.strip_prefix('=')?;
        let day = day.parse().ok()?;
        let (time, rest) = name.as_ref().strip_suffix(".parquet")?.split_once('-')?;
        NaiveTime::parse_from_str(time, "%H%M%S").ok()?;
        let retention_days = if is_id(rest) { None } else { Some(parse_retention(rest)?) };
        Some(LogFile { path, day, retention_days })
    }
}

/// A file that is empty or damaged has no readable row.
async fn decode_readable_ids(content: Bytes) -> HashSet<QueryId> {
    LogRows::decode_ids(content).await.unwrap_or_default()
}

pub(crate) fn format_spool_name(retention_days: u32) -> String {
    format!("{:016x}-{retention_days}d", rand::random::<u64>())
}

/// Returns the retention in `<ID>-<days>d`.
pub(crate) fn parse_retention(name: &str) -> Option<u32> {
    name.strip_suffix('d')?.split_once('-').filter(|(id, _)| is_id(id))?.1.parse().ok()
}

pub(crate) fn convert_store_time(time: StoreTime) -> DateTime<Utc> {
    DateTime::from_timestamp_micros(time.0 as i64).unwrap_or_default()
}

fn is_id(text: &str) -> bool {
    text.len() == 16 && u64::from_str_radix(text, 16).is_ok()
}

async fn send_request<T, F: Future<Output = object_store::Result<T>>>(
    create_request: impl Fn() -> F,
) -> Result<T> {
    let send = || async { create_request().await.map_err(classify_error) };
    send_with_retries(&mut &*LOG_RETRIES, HEDGE_DELAY, REQUEST_TIMEOUT, send).await
}

static LOG_RETRIES: LazyLock<LogRetries> = LazyLock::new(|| LogRetries {
    budget: RetryBudget::new(rand::random()),
    created_at: Instant::now(),
});

/// The log has its own budget, so that its retries never delay a commit.
struct LogRetries {
    budget: RetryBudget,
    created_at: Instant,
}

impl RetryPolicy for &LogRetries {
    fn get_budget(&self) -> &RetryBudget {
        &self.budget
    }

    fn get_uptime(&self) -> Duration {
        self.created_at.elapsed()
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
