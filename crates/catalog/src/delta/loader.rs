//! Finds the current version of each Delta table with one listing, and keeps it for the next lookup.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use delta_kernel::history_manager::{HistoryCommitType, latest_version_as_of};
use delta_kernel::{Snapshot, SnapshotRef};
use object_store::ObjectMeta;
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_scan::{DamagedFiles, WeakMap};
use shoal_storage::Storage;
use tokio::sync::{Mutex, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

use super::column_history::list_column_history;
use super::engine::{Admission, KERNEL_ROOT, LogEngine};
use super::index::ChunkPool;
use super::log::{format_version, has_log, list_log, list_version, parse_version};
use super::snapshot::DeltaSnapshot;
use crate::format::{ColumnIds, TableFormat, TableSource};
use crate::iceberg::{ManifestCache, bound_write_time_ms};
use crate::memory::TableCache;
use crate::run_decoder;
use crate::shared_lookup::SharedLookup;

/// The kernel's snapshot lists each commit since its checkpoint. After this many it takes a new checkpoint.
const MAX_COMMIT_COUNT: u64 = 1000;
/// Earlier versions get one part in this many of the memory.
const HISTORY_MEMORY_DIVISOR: u64 = 4;

pub(crate) struct DeltaLoader {
    /// By URL.
    tables: TableCache<String, SharedLookup<Option<Arc<DeltaTable>>>>,
    shared: Arc<SharedState>,
}

/// What all tables of one catalog share.
struct SharedState {
    storage: Storage,
    damaged_files: Arc<DamagedFiles>,
    chunks: ChunkPool,
    /// See [`Admission`].
    replay_permits: Arc<Semaphore>,
    /// The earlier versions that queries have read.
    snapshots: TableCache<VersionKey, DeltaSnapshot>,
    /// Each is locked during the load of its version.
    version_locks: WeakMap<VersionKey, Mutex<()>>,
}

/// A table's URL and ID, and a version.
type VersionKey = (String, String, u64);

/// The version of a table that was current during a lookup.
struct DeltaTable {
    url: String,
    current: Arc<DeltaSnapshot>,
    /// The version at which the kernel last looked for a checkpoint.
    base_version: u64,
    shared: Arc<SharedState>,
}

impl DeltaLoader {
    pub(crate) fn new(storage: Storage, manifests: &ManifestCache) -> Result<Self> {
        let (memory_bytes, damaged_files) =
            (manifests.memory_bytes, manifests.damaged_files.clone());
        let history_bytes = memory_bytes / HISTORY_MEMORY_DIVISOR;
        let shared = Arc::new(SharedState {
            storage,
            damaged_files,
            chunks: ChunkPool::new(manifests.index_memory.clone()),
            replay_permits: manifests.replay_permits.clone(),
            snapshots: TableCache::new(history_bytes)?.with_eviction(&manifests.index_memory),
            version_locks: WeakMap::new(true),
        });
        Ok(Self {
            tables: TableCache::new(memory_bytes - history_bytes)?
                .with_eviction(&manifests.index_memory),
            shared,
        })
    }

    /// Returns whether the directory at `url` has a Delta log.
    pub(crate) async fn has_table(&self, url: &str) -> Result<bool> {
        has_log(&self.shared.storage, url).await
    }

    /// Returns what the latest lookup of `url` found. It may be stale.
    pub(crate) fn get_previous_table(&self, url: &str) -> Option<Arc<dyn TableSource>> {
        Some(self.tables.find_value(&url.to_owned())?.get_previous_value()??)
    }

    /// Returns a version that was current during this call, or `None` if `url` has no Delta log.
    pub(crate) async fn load_table(&self, url: &str) -> Result<Option<Arc<dyn TableSource>>> {
        let key = url.to_owned();
        if self.get_previous_table(url).is_none() && !self.has_table(url).await? {
            return Ok(None);
        }
        let lookup = self.tables.get_or_create(&key, SharedLookup::default);
        // A failed lookup keeps the index, which is expensive to replace.
        let table = lookup
            .run_lookup(|_| self.update_table(url, lookup.get_last_success().flatten()))
            .await?;
        self.tables.set_memory_bytes(&key, table.as_ref().map_or(0, |it| it.get_index_bytes()));
        Ok(table.map(|it| it as _))
    }

    async fn update_table(
        &self,
        url: &str,
        previous: Option<Arc<DeltaTable>>,
    ) -> Result<Option<Arc<DeltaTable>>> {
        if let Some(previous) = previous {
            let version = previous.current.kernel.version();
            let files = list_log(&self.shared.storage, url, &format_version(version)).await?;
            if files.contains(&previous.current.anchor) {
                if files.iter().all(|it| parse_version(it) <= Some(version)) {
                    return Ok(Some(previous));
                }
                match self.replay_table(url, Some((previous, files))).await {
                    // A listing may miss a commit that lands during it, and show a later one.
                    Err(error) if error.kind == ErrorKind::Corrupt => {}
                    outcome => return outcome.map(Some),
                }
            } else if !self.has_table(url).await? {
                return Ok(None);
            }
        }
        self.replay_table(url, None).await.map(Some)
    }

    /// `previous` is an earlier version, with the listing of the log from there on.
    async fn replay_table(
        &self,
        url: &str,
        previous: Option<(Arc<DeltaTable>, Vec<ObjectMeta>)>,
    ) -> Result<Arc<DeltaTable>> {
        let (shared, (previous, files)) = (self.shared.clone(), previous.unzip());
        let start = previous.as_ref().map(|it| format_version(it.current.kernel.version()));
        let replay = move |engine: &LogEngine| {
            let kernel = match &previous {
                Some(it) => Snapshot::builder_from(it.current.kernel.clone())
                    .skip_new_checkpoints()
                    .build(engine),
                None => Snapshot::builder_for(KERNEL_ROOT).build(engine),
            };
            let kernel = kernel.map_err(|it| engine.convert_error(it))?;
            let (version, base) = (kernel.version(), previous.as_ref().map(|it| &*it.current));
            let mut current = shared.replay_log(engine, kernel, base)?;
            let mut base_version = previous.as_ref().map_or(version, |it| it.base_version);
            if version - base_version > MAX_COMMIT_COUNT {
                let kernel = Snapshot::builder_for(KERNEL_ROOT).at_version(version).build(engine);
                (current.kernel, base_version) =
                    (kernel.map_err(|it| engine.convert_error(it))?, version);
            }
            let (url, shared) = (engine.get_table_url().to_owned(), shared.clone());
            Ok(Arc::new(DeltaTable { url, current: current.into(), base_version, shared }))
        };
        self.shared.read_log(url, start.zip(files.map(Arc::new)), replay).await
    }
}

impl SharedState {
    /// Runs `read` on a blocking thread. If it needs a permit that is not free, it runs again with one.
    /// `listing` is as in [`LogEngine::new`].
    async fn read_log<T: Send + 'static>(
        &self,
        url: &str,
        listing: Option<(String, Arc<Vec<ObjectMeta>>)>,
        read: impl Fn(&LogEngine) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (read, mut admission) =
            (Arc::new(read), Admission::Small(0, self.replay_permits.clone()));
        loop {
            let engine = LogEngine::new(self.storage.clone(), url, listing.clone(), admission);
            let read = Arc::clone(&read);
            let run = move || Ok(Some(read(&engine)).filter(|_| !engine.is_refused()));
            if let Some(outcome) = run_decoder(self.storage.get_runtime(), run).await? {
                return outcome;
            }
            let permit = self.replay_permits.clone().acquire_owned().await;
            admission =
                Admission::Large { _permit: permit.expect("the semaphore is never closed") };
        }
    }

    /// Replays only the commits since the nearest cached version before `key`. Returns `None` if there is
    /// none, or if that fails.
    fn extend_earlier_version(
        &self,
        engine: &LogEngine,
        (url, table_id, number): &VersionKey,
    ) -> Option<DeltaSnapshot> {
        let versions = number.saturating_sub(MAX_COMMIT_COUNT)..*number;
        let is_earlier =
            |key: &VersionKey| key.0 == *url && key.1 == *table_id && versions.contains(&key.2);
        let earlier = self.snapshots.list_entries().filter(|(key, _)| is_earlier(key));
        let ((.., base_version), base) = earlier.max_by_key(|(key, _)| key.2)?;
        let extend = || {
            let files = engine.list_files(&format_version(base_version));
            if !files.map_err(|it| engine.convert_error(it))?.contains(&base.anchor) {
                return Ok(None);
            }
            let builder = Snapshot::builder_from(base.kernel.clone()).skip_new_checkpoints();
            let kernel = builder.at_version(*number).build(engine);
            self.replay_log(engine, kernel.map_err(|it| engine.convert_error(it))?, Some(&base))
                .map(Some)
        };
        extend().ok()?
    }

    fn replay_log(
        &self,
        engine: &LogEngine,
        kernel: SnapshotRef,
        previous: Option<&DeltaSnapshot>,
    ) -> Result<DeltaSnapshot> {
        DeltaSnapshot::replay_log(
            engine,
            kernel,
            previous,
            &self.chunks,
            self.damaged_files.clone(),
        )
    }
}

impl DeltaTable {
    /// A log that lacks what `version` needs is the query's error.
    fn convert_history_error(
        &self,
        engine: &LogEngine,
        version: &TableVersion,
        error: impl Into<delta_kernel::Error>,
    ) -> Error {
        match engine.convert_error(error) {
            Error { kind: ErrorKind::Corrupt, message } => self
                .report_missing_version(version, message.rsplit(": ").next().unwrap_or_default()),
            error => error,
        }
    }

    /// Returns the earlier version `number`, which is what `version` selects.
    async fn load_snapshot(
        self: Arc<Self>,
        version: TableVersion,
        number: u64,
    ) -> Result<Arc<DeltaSnapshot>> {
        let (shared, url) = (self.shared.clone(), self.url.clone());
        let table_id = self.current.kernel.table_configuration().metadata().id().to_owned();
        let key = (url.clone(), table_id, number);
        // A restore from a backup lets another commit take the same version.
        let files = list_version(&shared.storage, &url, number).await?;
        let lock = shared.version_locks.get_or_create(key.clone());
        let _guard = lock.lock().await;
        if let Some(snapshot) =
            shared.snapshots.find_value(&key).filter(|it| files.contains(&it.anchor))
        {
            return Ok(snapshot);
        }
        let replay = move |engine: &LogEngine| {
            let find_cached =
                || self.shared.snapshots.peek_value(&key).filter(|it| files.contains(&it.anchor));
            // The replay of a cancelled query may have ended meanwhile.
            if let Some(snapshot) = find_cached() {
                return Ok(snapshot);
            }
            let replay_all = || {
                let kernel = Snapshot::builder_for(KERNEL_ROOT).at_version(number).build(engine);
                let kernel =
                    kernel.map_err(|it| self.convert_history_error(engine, &version, it))?;
                self.shared.replay_log(engine, kernel, None)
            };
            let snapshot = Arc::new(
                self.shared.extend_earlier_version(engine, &key).map_or_else(replay_all, Ok)?,
            );
            // This thread continues if its query is cancelled, so the next query finds the result.
            let memory_bytes = snapshot.measure_memory(Some(&self.current));
            self.shared.snapshots.insert_value(key.clone(), snapshot.clone(), memory_bytes);
            Ok(snapshot)
        };
        shared.read_log(&url, None, replay).await
    }

    fn report_missing_version(&self, version: &TableVersion, cause: &str) -> Error {
        let subject = match version {
            TableVersion::Snapshot(number) => format!("version {number}"),
            TableVersion::Named(name) => format!("version {name:?}"),
            _ => "a version of that time".to_owned(),
        };
        Error::new(
            ErrorKind::InvalidParameter,
            format!("{subject} does not exist in {}: {cause}", self.url),
        )
    }
}

#[async_trait]
impl TableSource for DeltaTable {
    fn describe_format(&self) -> &'static str {
        "a Delta table"
    }

    fn get_current_schema(&self) -> SchemaRef {
        self.current.get_schema().clone()
    }

    fn get_index_bytes(&self) -> usize {
        self.current.measure_memory(None)
    }

    fn get_state_digest(&self) -> u128 {
        self.current.digest
    }

    fn find_uuid_hash(&self) -> Option<u64> {
        Some(xxh3_64(self.current.kernel.table_configuration().metadata().id().as_bytes()))
    }

    fn pin_current(self: Arc<Self>) -> Arc<dyn TableFormat> {
        self.current.clone()
    }

    async fn list_earlier_columns(self: Arc<Self>) -> Result<Vec<ColumnIds>> {
        let kernel = self.current.kernel.clone();
        self.shared.read_log(&self.url, None, move |it| list_column_history(it, &kernel)).await
    }

    fn find_commit_time_ms(&self) -> Option<i64> {
        Some(bound_write_time_ms(&self.current.anchor).1)
    }

    async fn find_version_with_current_schema(
        self: Arc<Self>,
        millis: i64,
    ) -> Result<Option<TableVersion>> {
        let latest = self.current.kernel.version();
        let start = format_version(latest.saturating_sub(MAX_COMMIT_COUNT));
        let files = list_log(&self.shared.storage, &self.url, &start).await?;
        let commits = files
            .iter()
            .filter(|it| it.location.filename().is_some_and(|it| !it.contains(".checkpoint.")));
        let mut commits =
            commits.filter_map(|it| Some((parse_version(it)?, bound_write_time_ms(it))));
        let found =
            commits.rfind(|(number, (first_ms, _))| *number <= latest && *first_ms <= millis);
        // A commit in the same second as `millis` may be before or after it.
        let Some((number, _)) = found.filter(|(_, (_, last_ms))| *last_ms <= millis) else {
            return Ok(None);
        };
        let version = TableVersion::Snapshot(number as i64);
        let has_current_schema = match self.clone().load_version(&version).await {
            Err(Error { kind: ErrorKind::InvalidParameter, .. }) => false,
            earlier => earlier?.is_some_and(|it| it.get_schema() == self.current.get_schema()),
        };
        Ok(has_current_schema.then_some(version))
    }

    async fn load_version(
        self: Arc<Self>,
        version: &TableVersion,
    ) -> Result<Option<Arc<dyn TableFormat>>> {
        let latest = self.current.kernel.version();
        let number = match *version {
            TableVersion::Current => Some(latest),
            TableVersion::Snapshot(number) => u64::try_from(number).ok(),
            TableVersion::Named(ref name) => name.trim().parse().ok(),
            TableVersion::AsOf { micros } => {
                let (table, version) = (self.clone(), version.clone());
                let find_commit = move |engine: &LogEngine| {
                    let (snapshot, millis) = (&table.current.kernel, micros.div_euclid(1000));
                    latest_version_as_of(snapshot, engine, millis, HistoryCommitType::Recreatable)
                        .map_err(|it| table.convert_history_error(engine, &version, it))
                };
                Some(self.shared.read_log(&self.url, None, find_commit).await?.version)
            }
        };
        let number = (number.filter(|it| *it <= latest)).ok_or_else(|| {
            self.report_missing_version(version, &format!("the latest is {latest}"))
        })?;
        if number == latest {
            return Ok(Some(self.pin_current()));
        }
        Ok(Some(self.load_snapshot(version.clone(), number).await?))
    }
}
