//! The ledger's environment in production: an object store and Tokio's clock.

use std::collections::BTreeMap;
use std::future::ready;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use nix::time::{ClockId, clock_gettime};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::{
    CLUSTER_KEY, ListEntry, ObjectIdentity, PAGE_SIZE, RecordStore, StoreTime, StoredObject,
};
use shoal_storage::{
    Storage, attribute_to_store, is_directory_bucket, is_failed_precondition, is_out_of_space,
};
use tokio::sync::{Notify, Semaphore};

use crate::control::report_shutdown;

/// An eighth of the blocking threads of a Tokio runtime.
const MAX_CONCURRENT_MOUNT_CHECKS: usize = 64;
/// A quarter of those threads.
const MAX_CONCURRENT_LOCAL_WRITES: usize = 128;
/// The concurrency of `LocalFileSystem::delete_stream`.
const LOCAL_DELETE_CONCURRENCY: usize = 10;
/// The store counts as full for this long after a refusal. It exceeds the backoff of a retry.
const FULL_STORE_PERIOD: Duration = Duration::from_millis(1500);
/// A write of a few bytes that takes longer is slow.
pub(crate) const SLOW_WRITE_LATENCY: Duration = Duration::from_secs(1);
/// Begins the message of each such refusal.
const NO_SPACE_PREFIX: &str = "no space left: ";

pub(crate) struct LedgerStore {
    store: Arc<dyn ObjectStore>,
    storage: Storage,
    root: Path,
    url: String,
    started_at: Instant,
    /// Whether the ledger is in a file system, and has had its cluster record.
    has_seen_cluster_record: AtomicBool,
    is_local: bool,
    mount_check_permits: Arc<Semaphore>,
    write_permits: Arc<Semaphore>,
    /// When the store last refused a write for lack of space.
    out_of_space_at: Mutex<Option<Instant>>,
    slow_write: Arc<Notify>,
}

impl LedgerStore {
    pub(crate) fn open(storage: &Storage, url: &str) -> Result<Self> {
        let (store, root) = storage.resolve(url)?;
        storage.exclude_from_vending(url);
        Ok(Self {
            store,
            storage: storage.clone(),
            root,
            url: url.trim_end_matches('/').to_owned(),
            started_at: Instant::now(),
            has_seen_cluster_record: AtomicBool::new(false),
            is_local: storage.find_local_path(url.trim_end_matches('/')).is_some(),
            mount_check_permits: Semaphore::new(MAX_CONCURRENT_MOUNT_CHECKS).into(),
            write_permits: Semaphore::new(MAX_CONCURRENT_LOCAL_WRITES).into(),
            out_of_space_at: Mutex::default(),
            slow_write: Arc::default(),
        })
    }

    /// It is notified when a conditional create has been in flight for [`SLOW_WRITE_LATENCY`].
    pub(crate) fn get_slow_write_signal(&self) -> Arc<Notify> {
        Arc::clone(&self.slow_write)
    }

    /// Sends `request`, which needs one of `permits` if the ledger is local.
    ///
    /// A call to a hung mount keeps its thread after the request is dropped, so a task of its own
    /// holds the permit. Later requests then wait here.
    async fn send_with_permit<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        request: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        if !self.is_local {
            return Ok(request.await);
        }
        let permit = Arc::clone(permits).acquire_owned().await;
        let task = tokio::spawn(async move {
            let _permit = permit;
            request.await
        });
        task.await.map_err(|_| report_shutdown())
    }

    /// Fails if a local ledger's parent directory is missing, as it is below an empty mount point. A
    /// new ledger there would know none of the idempotency keys.
    pub(crate) async fn check_parent_directory(&self) -> Result<()> {
        let path = self.storage.find_local_path(&self.url);
        let Some(parent) = path.as_ref().and_then(|it| it.parent()) else { return Ok(()) };
        tokio::fs::metadata(parent).await.map(drop).map_err(|error| {
            let message = format!(
                "cannot use {}, the parent directory of --ledger: {error}. Mount it, or create it for a new ledger",
                parent.display()
            );
            Error::new(ErrorKind::InvalidParameter, message)
        })
    }

    /// Fails if a local ledger has lost its cluster record. A file system that is no longer mounted
    /// would otherwise look like an empty ledger, and take writes below its mount point.
    async fn check_mount(&self) -> Result<()> {
        if !self.is_local {
            return Ok(());
        }
        let (store, path) = (Arc::clone(&self.store), self.resolve_key(CLUSTER_KEY));
        let check = async move { convert_not_found(store.head(&path).await) };
        let record = self.send_with_permit(&self.mount_check_permits, check).await??;
        if self.has_seen_cluster_record.fetch_or(record.is_some(), Ordering::Relaxed)
            && record.is_none()
        {
            let message = format!("{} is gone: is its mount missing?", self.get_url(CLUSTER_KEY));
            return Err(Error::new(ErrorKind::Unavailable, message));
        }
        Ok(())
    }

    fn classify_write_error(&self, error: object_store::Error) -> Error {
        if is_out_of_space(&error) {
            *self.out_of_space_at.lock() = Some(Instant::now());
            // The status of an exceeded quota can be 403, although the credentials are valid.
            let message = format!("{NO_SPACE_PREFIX}{}", classify_error(error).message);
            return Error::new(ErrorKind::Unavailable, message);
        }
        classify_error(error)
    }

    fn resolve_key(&self, key: &str) -> Path {
        self.root.parts().chain(key.split('/').map(Into::into)).collect()
    }

    fn list_objects(&self, prefix: &Path) -> impl Stream<Item = Result<ListEntry>> {
        self.convert_listing(self.store.list(Some(prefix)))
    }

    fn convert_listing(
        &self,
        objects: impl Stream<Item = object_store::Result<ObjectMeta>>,
    ) -> impl Stream<Item = Result<ListEntry>> {
        objects.map_err(classify_error).map_ok(|object| ListEntry {
            key: object.location.as_ref()[self.root.as_ref().len()..]
                .trim_start_matches('/')
                .to_owned(),
            size_bytes: object.size,
            modified_at: get_modification_time(&object),
        })
    }
}

#[async_trait]
impl RecordStore for LedgerStore {
    async fn get(&self, key: &str) -> Result<Option<StoredObject>> {
        self.check_mount().await?;
        let read = async {
            let response = self.store.get(&self.resolve_key(key)).await?;
            let modified_at = get_modification_time(&response.meta);
            Ok(StoredObject { bytes: response.bytes().await?, modified_at })
        };
        convert_not_found(read.await)
    }

    async fn get_modification_time(&self, key: &str) -> Result<Option<StoreTime>> {
        self.check_mount().await?;
        let object = convert_not_found(self.store.head(&self.resolve_key(key)).await)?;
        Ok(object.as_ref().map(get_modification_time))
    }

    async fn get_identity(&self, key: &str) -> Result<Option<ObjectIdentity>> {
        self.check_mount().await?;
        let url = self.get_url(key);
        if let Some(path) = self.storage.find_local_path(&url) {
            // No copy preserves `ctime`, and a restore may reuse the inode.
            let read = tokio::fs::metadata(path);
            let file = self.send_with_permit(&self.mount_check_permits, read).await?;
            if file.as_ref().is_err_and(|it| it.kind() == std::io::ErrorKind::NotFound) {
                return Ok(None);
            }
            let file =
                file.map_err(|it| Error::new(ErrorKind::Unavailable, format!("{url}: {it}")))?;
            let version = format!("{} {}.{}", file.ino(), file.ctime(), file.ctime_nsec());
            return Ok(Some(ObjectIdentity { location: String::new(), version }));
        }
        let object = convert_not_found(self.store.head(&self.resolve_key(key)).await)?;
        let location = url.split_once("://").map_or(&*url, |it| it.1).to_owned();
        Ok(object.map(|it| {
            let e_tag = it.e_tag.as_deref().unwrap_or_default();
            ObjectIdentity {
                location,
                version: format!("{} {e_tag}", get_modification_time(&it).0),
            }
        }))
    }

    async fn put(&self, key: &str, value: Bytes) -> Result<()> {
        self.check_mount().await?;
        let (store, path) = (Arc::clone(&self.store), self.resolve_key(key));
        let put = async move { store.put(&path, value.into()).await };
        let result = self.send_with_permit(&self.write_permits, put).await?;
        result.map(drop).map_err(|error| self.classify_write_error(error))
    }

    async fn create(&self, key: &str, value: Bytes) -> Result<()> {
        self.check_mount().await?;
        let (store, path) = (Arc::clone(&self.store), self.resolve_key(key));
        let create =
            async move { store.put_opts(&path, value.into(), PutMode::Create.into()).await };
        let mut create = pin!(self.send_with_permit(&self.write_permits, create));
        let result = match tokio::time::timeout(SLOW_WRITE_LATENCY, &mut create).await {
            Ok(result) => result,
            Err(_) => {
                self.slow_write.notify_one();
                create.await
            }
        };
        match result? {
            Err(error) if is_failed_precondition(&error) => {
                Err(Error::new(ErrorKind::AlreadyExists, error.to_string()))
            }
            result => result.map(drop).map_err(|error| self.classify_write_error(error)),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let paths: Vec<_> = keys.iter().map(|key| self.resolve_key(key)).collect();
        if self.is_local {
            // Each file has its own task, so a dropped request starts no further deletion.
            let delete_file = |path: Path| async move {
                let store = Arc::clone(&self.store);
                let delete = async move { convert_not_found(store.delete(&path).await) };
                self.send_with_permit(&self.write_permits, delete).await?.map(drop)
            };
            let results = stream::iter(paths).map(delete_file).buffered(LOCAL_DELETE_CONCURRENCY);
            return results.try_collect().await;
        }
        let mut results = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(classify_error(error)),
            }
        }
        Ok(())
    }

    async fn remove_directory(&self, directory: &str) {
        self.storage.remove_empty_directory(&self.get_url(directory)).await;
    }

    async fn remove_partial_writes(
        &self,
        directory: &str,
        is_garbage: &(dyn for<'a> Fn(&'a ListEntry) -> bool + Sync),
    ) {
        let Some(path) = self.storage.find_local_path(&self.get_url(directory)) else { return };
        let listing = tokio::task::spawn_blocking(move || list_staging_files(&path)).await;
        for (path, entry) in listing.ok().and_then(Result::ok).unwrap_or_default() {
            if is_garbage(&ListEntry { key: format!("{directory}/{}", entry.key), ..entry }) {
                _ = tokio::task::spawn_blocking(move || std::fs::remove_file(path)).await;
            }
        }
    }

    async fn list(&self, directory: &str) -> Result<Vec<ListEntry>> {
        self.check_mount().await?;
        self.list_objects(&self.resolve_key(directory)).try_collect().await
    }

    async fn list_page(&self, directory: &str, start_after: &str) -> Result<Vec<ListEntry>> {
        self.check_mount().await?;
        let prefix = self.resolve_key(directory);
        let mut entries = self.convert_listing(match start_after {
            "" => self.store.list(Some(&prefix)),
            key => self.store.list_with_offset(Some(&prefix), &self.resolve_key(key)),
        });
        if !self.is_local && !self.url.split('/').nth(2).is_some_and(is_directory_bucket) {
            return entries.take(PAGE_SIZE).try_collect().await;
        }
        // These stores do not sort.
        let mut page = BTreeMap::new();
        while let Some(entry) = entries.try_next().await? {
            page.insert(entry.key.clone(), entry);
            if page.len() > PAGE_SIZE {
                page.pop_last();
            }
        }
        Ok(page.into_values().collect())
    }

    async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        self.check_mount().await?;
        let listing = self.store.list_with_delimiter(Some(&self.resolve_key(directory))).await;
        let paths = listing.map_err(classify_error)?.common_prefixes;
        Ok(paths.iter().filter_map(|path| path.filename().map(String::from)).collect())
    }

    async fn find_any_key(&self) -> Result<Option<String>> {
        let mut entries =
            self.list_objects(&self.root).try_filter(|entry| ready(entry.size_bytes > 0));
        Ok(entries.try_next().await?.map(|entry| entry.key))
    }

    fn is_full(&self) -> bool {
        self.out_of_space_at.lock().is_some_and(|time| time.elapsed() < FULL_STORE_PERIOD)
    }

    fn is_out_of_space_error(&self, error: &Error) -> bool {
        error.message.starts_with(NO_SPACE_PREFIX)
    }

    fn get_url(&self, key: &str) -> String {
        format!("{}/{key}", self.url)
    }

    fn get_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    fn get_wall_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn get_machine_uptime(&self) -> Option<(String, Duration)> {
        self.storage.find_local_path(&self.get_url(""))?;
        let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let uptime = clock_gettime(ClockId::CLOCK_BOOTTIME).ok()?;
        Some((boot_id.trim().to_owned(), uptime.into()))
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}

fn classify_error(error: object_store::Error) -> Error {
    attribute_to_store(shoal_storage::classify_error(error))
}

fn convert_not_found<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some).map_err(classify_error),
    }
}

fn get_modification_time(object: &ObjectMeta) -> StoreTime {
    StoreTime(object.last_modified.timestamp_micros() as u64)
}

/// `object_store` writes a local file as `<name>#<digits>` and then renames it. Returns the path of
/// each such file in `directory`, and an entry whose key is `<name>`.
fn list_staging_files(directory: &std::path::Path) -> std::io::Result<Vec<(PathBuf, ListEntry)>> {
    let convert_file = |file: std::fs::DirEntry| {
        let file_name = file.file_name();
        let (name, suffix) = file_name.to_str()?.split_once('#')?;
        suffix.parse::<u64>().ok()?;
        let metadata = file.metadata().ok()?;
        let unix_time = metadata.modified().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        let modified_at = StoreTime::default() + unix_time;
        Some((file.path(), ListEntry { key: name.into(), size_bytes: metadata.len(), modified_at }))
    };
    Ok(std::fs::read_dir(directory)?.flatten().filter_map(convert_file).collect())
}
