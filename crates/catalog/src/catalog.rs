//! Resolves table names, in any kind of catalog.

use std::sync::{Arc, Weak};

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::catalog::TableProvider;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_scan::DamagedFiles;
use shoal_sql::View;
use shoal_storage::Storage;
use tokio::runtime::Handle;

use crate::backend::{
    Backend, ObjectKind, TableState, is_valid_name, open_backend, open_metastore,
};
use crate::directory::Directory;
use crate::iceberg::{
    ManifestCache, MetadataTable, MetadataTableKind, PinnedSnapshot, TableMetadata,
};
use crate::known_objects::KnownObjects;
use crate::peer_lookups::{LookupPeers, PeerLookups};
use crate::table::Contents;
use crate::{CatalogOptions, Committer, Table, create_unsupported_error};

const MAX_CONCURRENT_LISTINGS: usize = 8;

/// Listings of Parquet directories get one part in this many of the index's memory.
const DIRECTORY_MEMORY_DIVISOR: u64 = 8;

/// One metadata file or manifest may be as large as the index's memory, or this if that is less.
const MIN_FILE_SIZE_LIMIT: u64 = 32 << 20;

/// The metadata that queries pin may take this many times the size limit of one file.
const PINNED_METADATA_FACTOR: u64 = 5;

/// Smaller metadata counts only towards the limit of its own query.
const MIN_TRACKED_METADATA_BYTES: u64 = 1 << 20;

/// See [`Catalog::create_failure_reporter`].
pub type FailureReporter = Box<dyn Fn(&Error) + Send + Sync>;

/// The tables of a warehouse, or of an Iceberg REST, Glue or SQL catalog. It knows no users.
/// Dropping it stops its background tasks.
pub struct Catalog {
    backend: Box<dyn Backend>,
    manifests: Arc<ManifestCache>,
    /// `None` for a catalog on a local disk, where a lookup costs less than a message.
    peers: Option<Arc<PeerLookups>>,
    known_objects: KnownObjects,
    /// The large metadata that queries have pinned, with its memory in bytes.
    pinned_metadata: Mutex<Vec<(Weak<TableMetadata>, u64)>>,
}

impl Catalog {
    /// Like [`Self::open_with_options`], for a catalog that needs none.
    pub async fn open(url: &str, storage: Storage, index_memory_bytes: u64) -> Result<Self> {
        Self::open_with_options(url, &CatalogOptions::default(), storage, index_memory_bytes).await
    }

    /// Fails if [`Self::open_with_options`] would for `url` and `options` alone. Sends no request.
    pub fn check_options(url: &str, options: &CatalogOptions) -> Result<()> {
        open_metastore(url, options, &Storage::new(Handle::current())).map(drop)
    }

    /// Opens the catalog at `url`. Fails if it refuses access, but not if it is unavailable.
    ///
    /// Decoded manifests and listings use at most `index_memory_bytes`, apart from those that a
    /// query is planning with. Background tasks run on the calling runtime. A catalog that vends
    /// credentials does so for every clone of `storage`.
    pub async fn open_with_options(
        url: &str,
        options: &CatalogOptions,
        storage: Storage,
        index_memory_bytes: u64,
    ) -> Result<Self> {
        let storage = storage.limit_metadata_size(index_memory_bytes.max(MIN_FILE_SIZE_LIMIT));
        let directory_bytes = index_memory_bytes / DIRECTORY_MEMORY_DIVISOR;
        let manifests = Arc::new(ManifestCache::new(
            storage.clone(),
            Handle::current(),
            index_memory_bytes - directory_bytes,
        )?);
        let peers = Arc::new(PeerLookups::new((url, options)));
        let is_local = url.starts_with("sqlite") || storage.find_local_path(url).is_some();
        let backend =
            open_backend(url, options, storage, manifests.clone(), peers.clone(), directory_bytes)
                .await?;
        Ok(Self {
            backend,
            manifests,
            peers: (!is_local).then_some(peers),
            known_objects: KnownObjects::new(),
            pinned_metadata: Mutex::default(),
        })
    }

    /// Returns the writing side of this catalog.
    pub fn create_committer(&self) -> Arc<dyn Committer> {
        self.backend.create_committer()
    }

    /// Shares later lookups with the other nodes of a cluster.
    pub fn set_peers(&self, peers: Arc<dyn LookupPeers>) {
        if let Some(lookups) = &self.peers {
            lookups.set_peers(peers);
        }
    }

    /// Answers a request of [`LookupPeers::send_lookup`].
    pub async fn serve_lookup(&self, request: &[u8]) -> Result<Bytes> {
        let peers = self.peers.as_ref().ok_or_else(|| Error::internal("the catalog is local"))?;
        let (kind, namespace, name) = peers.decode_request(request)?;
        if !is_valid_name(&namespace) || !is_valid_name(&name) {
            return Err(create_undefined_error(&format!("{namespace}.{name}")));
        }
        let answer = self.backend.answer_peer(kind, &namespace, &name).await?;
        Ok(serde_json::to_vec(&answer).expect("an answer is serialisable").into())
    }

    /// Returns a function to call with the error of each failed query, so that a damaged manifest
    /// does not stay in the cache. It does not block.
    pub fn create_failure_reporter(&self) -> FailureReporter {
        let manifests = self.manifests.clone();
        Box::new(move |error| manifests.report_failure(error))
    }

    /// Returns the record of damaged files that this catalog plans with.
    pub fn get_damaged_files(&self) -> Arc<DamagedFiles> {
        self.manifests.damaged_files.clone()
    }

    /// Pins a snapshot of a table. For [`TableVersion::Current`] it is one that was current at some
    /// moment during this call.
    ///
    /// Fails with [`ErrorKind::UndefinedTable`] if there is no such table, and with
    /// [`ErrorKind::Unsupported`] if reading it needs a feature that is not implemented.
    pub async fn load_table(
        &self,
        namespace: &str,
        name: &str,
        version: TableVersion,
    ) -> Result<Arc<Table>> {
        match self.pin_object(namespace, name).await? {
            CatalogObject::Table(versions) => versions.load_table(&version).await,
            CatalogObject::View(_) => Err(create_undefined_error(&format!("{namespace}.{name}"))),
        }
    }

    /// Returns what a name referred to at some moment during this call, without reading a manifest.
    /// It fails like [`Self::load_table`].
    pub async fn pin_object(&self, namespace: &str, name: &str) -> Result<CatalogObject> {
        let lookup = async {
            let known = self.known_objects.open_object(namespace, name);
            known.observe_lookup(self.backend.pin_table(namespace, name)).await
        };
        self.find_object(namespace, name, lookup).await
    }

    /// Returns what [`Self::pin_object`] will probably return, without a request. It may be stale.
    pub fn predict_object(&self, namespace: &str, name: &str) -> Option<CatalogObject> {
        let state = self.known_objects.find_object(namespace, name)?.predict_state()?;
        Some(self.create_object(format!("{namespace}.{name}"), state))
    }

    /// Adds the memory of `object` to `pinned_bytes`, the total of one query, and fails if that or the
    /// total of all queries exceeds the limit. A query keeps its tables' metadata while it is planned,
    /// even if the cache evicts it.
    pub fn charge_metadata(&self, object: &CatalogObject, pinned_bytes: &mut u64) -> Result<()> {
        let CatalogObject::Table(TableVersions { name, format: Format::Iceberg(metadata, _) }) =
            object
        else {
            return Ok(());
        };
        let table_bytes = metadata.get_memory_bytes() as u64;
        let max_bytes =
            self.manifests.storage.get_max_metadata_bytes().saturating_mul(PINNED_METADATA_FACTOR);
        *pinned_bytes += table_bytes;
        if *pinned_bytes > max_bytes {
            let message = format!(
                "the metadata of the query's tables exceeds the limit of {max_bytes} bytes, of which \
                 \"{name}\" needs {table_bytes}; expire snapshots or raise --memory-limit"
            );
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        if table_bytes < MIN_TRACKED_METADATA_BYTES {
            return Ok(());
        }
        let (mut entries, reference) = (self.pinned_metadata.lock(), Arc::downgrade(metadata));
        entries.retain(|(other, _)| other.strong_count() > 0);
        if entries.iter().any(|(other, _)| other.ptr_eq(&reference)) {
            return Ok(());
        }
        if table_bytes + entries.iter().map(|(_, bytes)| bytes).sum::<u64>() > max_bytes {
            let message = format!(
                "the table metadata of this node's queries exceeds the limit of {max_bytes} bytes"
            );
            return Err(Error::new(ErrorKind::Busy, message));
        }
        entries.push((reference, table_bytes));
        Ok(())
    }

    /// Like [`Self::pin_object`], for an object that no query is expected to read.
    pub async fn inspect_object(&self, namespace: &str, name: &str) -> Result<CatalogObject> {
        metrics::counter!("shoal_catalog_schema_loads_total").increment(1);
        self.find_object(namespace, name, self.backend.inspect_table(namespace, name)).await
    }

    async fn find_object(
        &self,
        namespace: &str,
        name: &str,
        lookup: impl Future<Output = Result<Option<TableState>>>,
    ) -> Result<CatalogObject> {
        let is_valid = is_valid_name(namespace) && is_valid_name(name);
        let name = format!("{namespace}.{name}");
        let state = if is_valid { lookup.await? } else { None };
        let state = state.ok_or_else(|| create_undefined_error(&name))?;
        Ok(self.create_object(name, state))
    }

    fn create_object(&self, name: String, state: TableState) -> CatalogObject {
        let format = match state {
            TableState::Iceberg(metadata) => Format::Iceberg(metadata, self.manifests.clone()),
            TableState::Directory(directory) => Format::Directory(directory),
            TableState::View(view) => return CatalogObject::View(view),
        };
        CatalogObject::Table(TableVersions { name, format })
    }

    /// Returns every namespace, in order. The levels of a nested one are joined by dots.
    pub async fn list_namespaces(&self) -> Result<Vec<String>> {
        Ok(normalize_listing(self.backend.list_namespaces().await?, |name| name))
    }

    /// Returns whether `namespace` has a table or a view, without listing other namespaces.
    pub async fn has_objects(&self, namespace: &str) -> Result<bool> {
        Ok(is_valid_name(namespace) && self.backend.has_objects(namespace).await?)
    }

    /// Returns the namespace, name and kind of every table and view, in order. A namespace whose
    /// listing is forbidden has none.
    pub async fn list_objects(&self) -> Result<Vec<(String, String, ObjectKind)>> {
        let list_namespace = |namespace: String| async move {
            let objects = match self.backend.list_objects(&namespace).await {
                Err(error) if error.kind == ErrorKind::PermissionDenied => Vec::new(),
                objects => normalize_listing(objects?, |(name, _)| name),
            };
            let objects = objects.into_iter().map(|(name, kind)| (namespace.clone(), name, kind));
            Result::<Vec<_>>::Ok(objects.collect())
        };
        let listings = stream::iter(self.list_namespaces().await?).map(list_namespace);
        listings.buffered(MAX_CONCURRENT_LISTINGS).try_concat().await
    }
}

impl std::fmt::Debug for Catalog {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Catalog").finish_non_exhaustive()
    }
}

/// What a name refers to at one moment.
#[derive(Clone)]
pub enum CatalogObject {
    /// An Iceberg table or a Parquet directory.
    Table(TableVersions),
    /// An Iceberg view.
    View(Arc<View>),
}

impl CatalogObject {
    /// Returns true only if both are one state of one name. It may be false for equal states.
    pub fn is_same_version(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::View(left), Self::View(right)) => Arc::ptr_eq(left, right),
            (Self::Table(left), Self::Table(right)) => match (&left.format, &right.format) {
                (Format::Iceberg(left, _), Format::Iceberg(right, _)) => Arc::ptr_eq(left, right),
                (Format::Directory(left), Format::Directory(right)) => Arc::ptr_eq(left, right),
                _ => false,
            },
            _ => false,
        }
    }
}

/// The snapshots, branches and tags that a table had at one moment.
#[derive(Clone)]
pub struct TableVersions {
    name: String,
    format: Format,
}

#[derive(Clone)]
enum Format {
    Iceberg(Arc<TableMetadata>, Arc<ManifestCache>),
    Directory(Arc<Directory>),
}

impl TableVersions {
    /// Returns the current columns.
    pub fn get_schema(&self) -> Result<SchemaRef> {
        Ok(match &self.format {
            Format::Iceberg(metadata, _) => {
                metadata.select_schema(&TableVersion::Current)?.create_declared_schema()
            }
            Format::Directory(directory) => directory.schema.clone(),
        })
    }

    /// See [`shoal_sql::TableResolver::find_evolving_table_id`].
    pub fn find_evolving_table_id(&self, version: &TableVersion) -> Option<u64> {
        match &self.format {
            Format::Iceberg(metadata, _) if metadata.is_branch(version) => Some(metadata.uuid_hash),
            _ => None,
        }
    }

    /// See [`shoal_sql::TableResolver::list_schemas_at`].
    pub async fn list_schemas_at(&self, millis: Option<i64>) -> Result<Vec<SchemaRef>> {
        match &self.format {
            Format::Iceberg(metadata, manifests) => {
                manifests.list_schemas_at(metadata, millis).await
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Returns the rows of `version`.
    pub async fn load_table(self, version: &TableVersion) -> Result<Arc<Table>> {
        let contents = match self.format {
            Format::Iceberg(metadata, manifests) => {
                Contents::Iceberg(PinnedSnapshot::load(metadata, version, manifests).await?)
            }
            Format::Directory(directory) if *version == TableVersion::Current => {
                Contents::Directory(directory)
            }
            Format::Directory(_) => {
                let feature = "time travel in a Parquet directory";
                return Err(create_unsupported_error(&self.name, feature));
            }
        };
        Ok(Arc::new(Table::new(self.name, contents)))
    }

    /// Returns a table that describes `version`.
    pub async fn load_metadata_table(
        self,
        kind: MetadataTableKind,
        version: &TableVersion,
    ) -> Result<Arc<dyn TableProvider>> {
        let Format::Iceberg(metadata, manifests) = self.format else {
            let feature = "a metadata table of a Parquet directory";
            return Err(create_unsupported_error(&self.name, feature));
        };
        let metadata = Arc::clone(manifests.complete_metadata(&metadata).await?);
        Ok(Arc::new(MetadataTable::open(self.name, kind, metadata, version, manifests).await?))
    }
}

fn create_undefined_error(table_name: &str) -> Error {
    Error::new(ErrorKind::UndefinedTable, format!("table \"{table_name}\" does not exist"))
}

fn normalize_listing<T: Ord>(mut entries: Vec<T>, get_name: fn(&T) -> &String) -> Vec<T> {
    entries.retain(|entry| is_valid_name(get_name(entry)));
    entries.sort_unstable();
    entries.dedup();
    entries
}
