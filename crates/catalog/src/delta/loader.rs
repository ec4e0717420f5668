//! Finds the current version of each Delta table with one listing, and keeps it for the next lookup.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use delta_kernel::history_manager::{HistoryCommitType, latest_version_as_of};
use delta_kernel::{Snapshot, SnapshotRef};
use object_store::ObjectMeta;
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_scan::DamagedFiles;
use shoal_storage::Storage;
use xxhash_rust::xxh3::xxh3_64;

use super::column_history::list_column_history;
use super::engine::{KERNEL_ROOT, LogEngine};
use super::log::{format_version, has_log, list_log, list_version, parse_version};
use super::snapshot::DeltaSnapshot;
use crate::format::{ColumnIds, TableFormat, TableSource};
use crate::iceberg::ManifestCache;
use crate::memory::{MemoryCache, MemorySize, TableCache, create_cache};
use crate::run_decoder;
use crate::shared_lookup::SharedLookup;

/// The kernel's snapshot lists each commit since its checkpoint. After this many it takes a new checkpoint.
const MAX_COMMIT_COUNT: u64 = 1000;
/// The index of one table may take this many times the size limit of one metadata file.
const INDEX_SIZE_FACTOR: u64 = 5;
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
    /// The earlier versions that queries have read, by the table's URL and ID, and the version.
    snapshots: MemoryCache<(String, String, u64), DeltaSnapshot>,
}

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
            snapshots: create_cache(history_bytes)?,
        });
        Ok(Self { tables: TableCache::new(memory_bytes - history_bytes)?, shared })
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
        self.tables
            .set_memory_bytes(&key, table.as_ref().map_or(0, |it| it.current.get_memory_bytes()));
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
        let (shared, url) = (self.shared.clone(), url.to_owned());
        let replay = move || {
            let (previous, files) = previous.unzip();
            let start = previous.as_ref().map(|it| format_version(it.current.kernel.version()));
            let engine = LogEngine::new(shared.storage.clone(), &url, start.zip(files));
            let kernel = match &previous {
                Some(it) => Snapshot::builder_from(it.current.kernel.clone())
                    .skip_new_checkpoints()
                    .build(&engine),
                None => Snapshot::builder_for(KERNEL_ROOT).build(&engine),
            };
            let kernel = kernel.map_err(|it| engine.convert_error(it))?;
            let (version, base) = (kernel.version(), previous.as_ref().map(|it| &*it.current));
            let mut current = shared.replay_log(&engine, kernel, base)?;
            let mut base_version = previous.map_or(version, |it| it.base_version);
            if version - base_version > MAX_COMMIT_COUNT {
                let kernel = Snapshot::builder_for(KERNEL_ROOT).at_version(version).build(&engine);
                (current.kernel, base_version) =
                    (kernel.map_err(|it| engine.convert_error(it))?, version);
            }
            Ok(Arc::new(DeltaTable { url, current: current.into(), base_version, shared }))
        };
        run_decoder(self.shared.storage.get_runtime(), replay).await
    }
}

impl SharedState {
    fn replay_log(
        &self,
        engine: &LogEngine,
        kernel: SnapshotRef,
        previous: Option<&DeltaSnapshot>,
    ) -> Result<DeltaSnapshot> {
        let max_bytes = self.storage.get_max_metadata_bytes().saturating_mul(INDEX_SIZE_FACTOR);
        DeltaSnapshot::replay_log(engine, kernel, previous, max_bytes, self.damaged_files.clone())
    }
}

impl DeltaTable {
    /// Runs `read` on a blocking thread. A log that lacks what it needs is the query's error.
    async fn read_history<T: Send + 'static>(
        self: &Arc<Self>,
        version: &TableVersion,
        read: impl FnOnce(&Self, &LogEngine) -> std::result::Result<T, delta_kernel::Error>
        + Send
        + 'static,
    ) -> Result<(T, LogEngine)> {
        let (table, engine) =
            (self.clone(), LogEngine::new(self.shared.storage.clone(), &self.url, None));
        let read = move || {
            read(&table, &engine).map_err(|it| engine.convert_error(it)).map(|it| (it, engine))
        };
        run_decoder(self.shared.storage.get_runtime(), read).await.map_err(|error| {
            match error.kind {
                ErrorKind::Corrupt => self.report_missing_version(
                    version,
                    error.message.rsplit(": ").next().unwrap_or_default(),
                ),
                _ => error,
            }
        })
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
        let storage = self.shared.storage.clone();
        let engine = LogEngine::new(storage.clone(), &self.url, None);
        run_decoder(storage.get_runtime(), move || {
            list_column_history(&engine, &self.current.kernel)
        })
        .await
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
                let find_commit = move |table: &Self, engine: &LogEngine| {
                    let (snapshot, millis) = (&table.current.kernel, micros.div_euclid(1000));
                    Ok(latest_version_as_of(
                        snapshot,
                        engine,
                        millis,
                        HistoryCommitType::Recreatable,
                    )?)
                };
                Some(self.read_history(version, find_commit).await?.0.version)
            }
        };
        let number = (number.filter(|it| *it <= latest)).ok_or_else(|| {
            self.report_missing_version(version, &format!("the latest is {latest}"))
        })?;
        if number == latest {
            return Ok(Some(self.pin_current()));
        }
        let load = async {
            let build = move |_: &Self, engine: &LogEngine| {
                Snapshot::builder_for(KERNEL_ROOT).at_version(number).build(engine)
            };
            let ((kernel, engine), shared) =
                (self.read_history(version, build).await?, self.shared.clone());
            let replay = move || shared.replay_log(&engine, kernel, None).map(Arc::new);
            run_decoder(self.shared.storage.get_runtime(), replay).await
        };
        let table_id = self.current.kernel.table_configuration().metadata().id().to_owned();
        let key = (self.url.clone(), table_id, number);
        // A restore from a backup lets another commit take the same version.
        let files = list_version(&self.shared.storage, &self.url, number).await?;
        self.shared.snapshots.remove_if(&key, |snapshot| !files.contains(&snapshot.anchor));
        let load = Box::pin(load);
        Ok(Some(self.shared.snapshots.get_or_insert_async(&key, load).await?))
    }
}
