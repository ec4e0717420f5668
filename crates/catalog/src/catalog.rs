//! Resolves table names, in any number and kind of catalogs.

use std::sync::{Arc, Weak};

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::catalog::TableProvider;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result, TableVersion, format_table_name, split_namespace};
use shoal_scan::DamagedFiles;
use shoal_sql::View;
use shoal_storage::Storage;
use tokio::runtime::Handle;
use tokio::sync::mpsc::Sender;
use xxhash_rust::xxh3::xxh3_64;

use crate::backend::{
    Backend, ObjectKind, TableState, is_valid_name, open_backend, open_metastore,
};
use crate::commit::{CommitRouter, MetadataFiles, report_missing_catalog};
use crate::format::{ColumnIds, TableFormat, TableSource};
use crate::iceberg::{
    ManifestCache, MetadataTable, MetadataTableKind, NewFile, PinnedSnapshot, TableMetadata,
};
use crate::known_objects::{KnownObjects, ObjectSource};
use crate::peer_lookups::{LookupPeers, PeerLookups};
use crate::{CatalogDefinition, Committer, Table, create_unsupported_error};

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

/// The tables of all catalogs of a node. It knows no users. Dropping it stops its background tasks.
///
/// Each `namespace` is qualified (see [`shoal_core::qualify_namespace`]), and the default `catalog` is `None`.
pub struct Catalog {
    members: Vec<Member>,
    manifests: Arc<ManifestCache>,
    known_objects: KnownObjects,
    /// The large metadata that queries have pinned, with its memory in bytes.
    pinned_metadata: Mutex<Vec<(Weak<TableMetadata>, u64)>>,
}

/// One catalog.
struct Member {
    name: Option<String>,
    backend: Arc<dyn Backend>,
    manifests: Arc<ManifestCache>,
    /// `None` for a catalog on a local disk, where a lookup costs less than a message.
    peers: Option<Arc<PeerLookups>>,
}

impl Catalog {
    /// Like [`Self::open_all`], for one catalog that needs no options.
    pub async fn open(url: &str, storage: Storage, index_memory_bytes: u64) -> Result<Self> {
        let definition = CatalogDefinition { url: url.to_owned(), ..Default::default() };
        Self::open_all(&[definition], storage, index_memory_bytes).await
    }

    /// Fails if [`Self::open_all`] would for `definition` alone. Sends no request.
    pub fn check_definition(definition: &CatalogDefinition) -> Result<()> {
        let storage = Storage::new(Handle::current());
        let metastore = open_metastore(&definition.url, &definition.options, &storage);
        metastore.map(drop).map_err(|error| definition.attach_name(error))
    }

    /// Opens catalogs. Fails if one refuses access, but not if it is unavailable.
    ///
    /// Decoded manifests and listings use at most `index_memory_bytes`, apart from those that a
    /// query is planning with. Background tasks run on the calling runtime. A catalog that vends
    /// credentials does so for every clone of `storage`.
    pub async fn open_all(
        definitions: &[CatalogDefinition],
        storage: Storage,
        index_memory_bytes: u64,
    ) -> Result<Self> {
        let storage = storage.limit_metadata_size(index_memory_bytes.max(MIN_FILE_SIZE_LIMIT));
        let directory_bytes = index_memory_bytes / DIRECTORY_MEMORY_DIVISOR;
        let manifest_bytes = index_memory_bytes - directory_bytes;
        let manifests = Arc::new(ManifestCache::new(storage, Handle::current(), manifest_bytes)?);
        let catalog_count = definitions.len() as u64;
        let members = definitions.iter().map(|definition| {
            let CatalogDefinition { name, url, options } = definition;
            let manifests = Arc::new(manifests.for_catalog(name.as_deref(), catalog_count));
            let peers = Arc::new(PeerLookups::new((url, options)));
            let is_local =
                url.starts_with("sqlite") || manifests.storage.find_local_path(url).is_some();
            let directory_bytes = directory_bytes / catalog_count;
            async move {
                let backend =
                    open_backend(definition, manifests.clone(), peers.clone(), directory_bytes);
                let backend = backend.await.map_err(|error| definition.attach_name(error))?;
                let peers = (!is_local).then_some(peers);
                Result::<_>::Ok(Member { name: name.clone(), backend, manifests, peers })
            }
        });
        Ok(Self {
            members: try_join_all(Vec::from_iter(members)).await?,
            manifests,
            known_objects: KnownObjects::new(Handle::current()),
            pinned_metadata: Mutex::default(),
        })
    }

    fn get_member(&self, catalog: Option<&str>) -> Result<&Member> {
        let member = self.members.iter().find(|it| it.name.as_deref() == catalog);
        member.ok_or_else(|| report_missing_catalog(catalog))
    }

    /// Returns the catalog of `namespace` and the namespace within it, if those can exist.
    fn find_member<'a>(&self, namespace: &'a str) -> Option<(&Member, &'a str)> {
        let (catalog, namespace) = split_namespace(namespace);
        Some((self.get_member(catalog).ok()?, namespace)).filter(|_| is_valid_name(namespace))
    }

    /// Returns the writing side of all catalogs.
    pub fn create_committer(&self) -> Arc<dyn Committer> {
        let files = MetadataFiles::new(self.manifests.storage.clone());
        let committers =
            self.members.iter().map(|it| (it.name.clone(), it.backend.create_committer(&files)));
        Arc::new(CommitRouter(committers.collect()))
    }

    /// Shares later lookups with the other nodes of a cluster.
    pub fn set_peers(&self, peers: Arc<dyn LookupPeers>) {
        self.members.iter().flat_map(|it| &it.peers).for_each(|it| it.set_peers(peers.clone()));
    }

    /// Reports to `sender`, unless it is full, the files that later commits add to tables in use.
    pub fn set_new_file_sender(&self, sender: Sender<NewFile>) {
        self.manifests.new_file_sender.get_or_init(|| sender);
    }

    /// Answers a request of [`LookupPeers::send_lookup`].
    pub async fn serve_lookup(&self, request: &[u8]) -> Result<Bytes> {
        let mut members = self.members.iter();
        let found = members.find_map(|it| Some((it, it.peers.as_ref()?.decode_request(request)?)));
        let (member, (kind, namespace, name)) = found.ok_or_else(|| {
            Error::new(ErrorKind::ProtocolViolation, "the lookup is for another catalog")
        })?;
        if !is_valid_name(&namespace) || !is_valid_name(&name) {
            return Err(create_undefined_error(&namespace, &name));
        }
        let answer = member.backend.answer_peer(kind, &namespace, &name).await?;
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

    /// Makes the next scans of `table` notice that a file of it that has proved corrupt was restored.
    pub async fn check_damaged_files(&self, table: &TableVersions) {
        self.manifests.damaged_files.check_versions(&table.name, &self.manifests.storage).await;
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
            CatalogObject::View(_) => Err(create_undefined_error(namespace, name)),
        }
    }

    /// Returns what a name referred to at some moment during this call, without reading a manifest.
    /// It fails like [`Self::load_table`].
    pub async fn pin_object(&self, namespace: &str, name: &str) -> Result<CatalogObject> {
        let (member, local_namespace) = self.resolve_name(namespace, name)?;
        let create_source = || ObjectSource {
            backend: member.backend.clone(),
            manifests: member.manifests.clone(),
            namespace: local_namespace.to_owned(),
            name: name.to_owned(),
        };
        let known = self.known_objects.open_object(namespace, name, create_source);
        member.create_object(namespace, name, known.pin_state().await?)
    }

    /// Returns what [`Self::pin_object`] will probably return, without a request. It may be stale.
    pub fn predict_object(&self, namespace: &str, name: &str) -> Option<CatalogObject> {
        let state = self.known_objects.find_object(namespace, name)?.predict_state()?;
        self.find_member(namespace)?.0.create_object(namespace, name, Some(state)).ok()
    }

    /// Adds the memory of `object` to `pinned_bytes`, the total of one query, and fails if that or the
    /// total of all queries exceeds the limit. A query keeps its tables' metadata while it is planned,
    /// even if the cache evicts it.
    pub fn charge_metadata(&self, object: &CatalogObject, pinned_bytes: &mut u64) -> Result<()> {
        let CatalogObject::Table(TableVersions {
            name, format: Format::Iceberg(metadata, _), ..
        }) = object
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
        let (member, local_namespace) = self.resolve_name(namespace, name)?;
        let state = member.backend.inspect_table(local_namespace, name).await?;
        member.create_object(namespace, name, state)
    }

    /// Returns the columns that a Hive metastore has for a table or a view of an unsupported format.
    pub async fn find_declared_schema(
        &self,
        namespace: &str,
        name: &str,
    ) -> Result<Option<SchemaRef>> {
        let (member, local_namespace) = self.resolve_name(namespace, name)?;
        member.backend.find_declared_schema(local_namespace, name).await
    }

    fn resolve_name<'a>(&self, namespace: &'a str, name: &str) -> Result<(&Member, &'a str)> {
        let found = self.find_member(namespace).filter(|_| is_valid_name(name));
        found.ok_or_else(|| create_undefined_error(namespace, name))
    }

    /// Returns every namespace of `catalog`, unqualified and in order. The levels of a nested one are
    /// joined by dots.
    pub async fn list_namespaces(&self, catalog: Option<&str>) -> Result<Vec<String>> {
        let namespaces = self.get_member(catalog)?.backend.list_namespaces().await?;
        Ok(normalize_listing(namespaces, |name| name))
    }

    /// Returns whether `namespace` has a table or a view, without listing other namespaces.
    pub async fn has_objects(&self, namespace: &str) -> Result<bool> {
        let Some((member, namespace)) = self.find_member(namespace) else { return Ok(false) };
        member.backend.has_objects(namespace).await
    }

    /// Returns the names of the tables and views in the qualified `namespace`.
    pub async fn list_names(&self, namespace: &str) -> Result<Vec<String>> {
        let Some((member, namespace)) = self.find_member(namespace) else { return Ok(Vec::new()) };
        let objects = member.backend.list_objects(namespace).await?;
        Ok(normalize_listing(objects, |(name, _)| name).into_iter().map(|it| it.0).collect())
    }

    /// Returns the unqualified namespace, name and kind of every table and view of `catalog`, in
    /// order. A namespace whose listing is forbidden has none.
    pub async fn list_objects(
        &self,
        catalog: Option<&str>,
    ) -> Result<Vec<(String, String, ObjectKind)>> {
        let listings = self.list_objects_by_namespace(catalog).await?.into_iter();
        let objects = listings.flat_map(|(namespace, objects)| {
            objects.into_iter().flatten().map(move |(name, kind)| (namespace.clone(), name, kind))
        });
        Ok(objects.collect())
    }

    /// Returns each namespace of `catalog` with its tables and views, or with `None` if its listing is forbidden.
    pub async fn list_objects_by_namespace(
        &self,
        catalog: Option<&str>,
    ) -> Result<Vec<(String, Option<Vec<(String, ObjectKind)>>)>> {
        let backend = &self.get_member(catalog)?.backend;
        let list_namespace = |namespace: String| async move {
            let objects = match backend.list_objects(&namespace).await {
                Err(error) if error.kind == ErrorKind::PermissionDenied => None,
                objects => Some(normalize_listing(objects?, |(name, _)| name)),
            };
            Result::<_>::Ok((namespace, objects))
        };
        let listings = stream::iter(self.list_namespaces(catalog).await?).map(list_namespace);
        listings.buffered(MAX_CONCURRENT_LISTINGS).try_collect().await
    }
}

impl Member {
    fn create_object(
        &self,
        namespace: &str,
        name: &str,
        state: Option<TableState>,
    ) -> Result<CatalogObject> {
        let format = match state.ok_or_else(|| create_undefined_error(namespace, name))? {
            TableState::Iceberg(metadata) => Format::Iceberg(metadata, self.manifests.clone()),
            TableState::Other(source) => Format::Other(source.clone(), source.pin_current()),
            TableState::View(view) => return Ok(CatalogObject::View(view)),
        };
        let name = format!("{namespace}.{name}");
        Ok(CatalogObject::Table(TableVersions {
            name,
            format,
            default_version: TableVersion::Current,
        }))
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
    /// A table of any format.
    Table(TableVersions),
    /// An Iceberg view.
    View(Arc<View>),
}

impl CatalogObject {
    /// Makes all later scans read the present rows. Otherwise each partition of a Hive table is listed
    /// by the first scan that needs it.
    pub async fn pin_all_files(&self) -> Result<()> {
        match self {
            Self::Table(TableVersions { format: Format::Other(_, current), .. }) => {
                current.pin_all_files().await
            }
            _ => Ok(()),
        }
    }

    /// Returns true only if both are one state of one name. It may be false for equal states.
    pub fn is_same_version(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::View(left), Self::View(right)) => Arc::ptr_eq(left, right),
            (Self::Table(left), Self::Table(right)) => match (&left.format, &right.format) {
                (Format::Iceberg(left, _), Format::Iceberg(right, _)) => Arc::ptr_eq(left, right),
                (Format::Other(left, _), Format::Other(right, _)) => Arc::ptr_eq(left, right),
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
    /// What [`TableVersion::Current`] selects. See [`Self::rewind_to`].
    default_version: TableVersion,
}

#[derive(Clone)]
enum Format {
    Iceberg(Arc<TableMetadata>, Arc<ManifestCache>),
    /// With its current version, which all scans of one query share.
    Other(Arc<dyn TableSource>, Arc<dyn TableFormat>),
}

impl TableVersions {
    /// Returns the current columns.
    pub fn get_schema(&self) -> Result<SchemaRef> {
        Ok(match &self.format {
            Format::Iceberg(metadata, _) => {
                metadata.select_schema(&TableVersion::Current)?.create_declared_schema()
            }
            Format::Other(source, _) => source.get_current_schema(),
        })
    }

    /// Returns the [`shoal_scan::ScanSpec::table_name`] of the table's scans.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns a hash of the UUID that the table has under any name. A Parquet directory and a Hive table
    /// have none, and a table of Iceberg's version 1 need not.
    pub fn find_uuid_hash(&self) -> Option<u64> {
        let hash = match &self.format {
            Format::Iceberg(metadata, _) => Some(metadata.uuid_hash),
            Format::Other(source, _) => source.find_uuid_hash(),
        };
        hash.filter(|it| *it != xxh3_64(b""))
    }

    /// Returns a digest that each commit to the table changes.
    pub fn get_state_digest(&self) -> u128 {
        match &self.format {
            Format::Iceberg(metadata, _) => metadata.content_digest,
            Format::Other(source, _) => source.get_state_digest(),
        }
    }

    /// Returns the columns of the current schema, and of each earlier one that the metadata still has.
    /// For a Delta table with column mapping, it searches the log.
    pub async fn list_column_history(&self) -> Result<Vec<ColumnIds>> {
        match &self.format {
            Format::Iceberg(metadata, _) => Ok(metadata.list_column_history()),
            Format::Other(source, current) => {
                let names = current.get_schema().fields().iter().map(|it| it.name().clone());
                let mut history = Arc::clone(source).list_earlier_columns().await?;
                history.push(names.zip(current.list_column_ids()).collect());
                Ok(history)
            }
        }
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

    /// Returns a digest of the files of a table that is not Iceberg. A Hive table has one only after
    /// [`CatalogObject::pin_all_files`].
    pub async fn compute_file_digest(&self) -> Option<u128> {
        match &self.format {
            Format::Iceberg(..) => None,
            Format::Other(_, current) => current.compute_file_digest().await,
        }
    }

    /// Returns whether `version` selects the current snapshot of an Iceberg table.
    pub fn selects_current_snapshot(&self, version: &TableVersion) -> bool {
        let Format::Iceberg(metadata, _) = &self.format else { return false };
        let selections = [version, &TableVersion::Current].map(|it| metadata.select_snapshot(it));
        matches!(selections, [Ok(Some(selected)), Ok(Some(current))] if std::ptr::eq(selected, current))
    }

    /// Returns the Unix time by which this version was committed, by the store's clock, if the format has commits.
    pub async fn find_commit_time_ms(&self) -> Result<Option<i64>> {
        match &self.format {
            Format::Iceberg(metadata, manifests) => {
                manifests.find_commit_time_ms(metadata).await.map(Some)
            }
            Format::Other(source, _) => Ok(source.find_commit_time_ms()),
        }
    }

    /// Returns the time of the commit that superseded `earlier`, if both are versions of one Iceberg table.
    pub async fn find_next_commit_time_ms(&self, earlier: &Self) -> Result<Option<i64>> {
        match (&self.format, &earlier.format) {
            (Format::Iceberg(metadata, manifests), Format::Iceberg(earlier, _)) => {
                manifests.find_next_commit_time_ms(metadata, earlier).await
            }
            _ => Ok(None),
        }
    }

    /// Makes the version that was current at `millis`, before this one's commit, the current one. Returns
    /// `None` if there was none, if it is unknown or has expired, or if it has other columns.
    pub async fn rewind_to(self, millis: i64) -> Result<Option<Self>> {
        let version = match &self.format {
            Format::Iceberg(metadata, manifests) => {
                manifests.find_version_with_current_schema(metadata, millis).await?
            }
            Format::Other(source, _) => {
                source.clone().find_version_with_current_schema(millis).await?
            }
        };
        Ok(version.map(|default_version| Self { default_version, ..self }))
    }

    /// Returns the rows of `version`.
    pub async fn load_table(self, version: &TableVersion) -> Result<Arc<Table>> {
        let version =
            if *version == TableVersion::Current { &self.default_version } else { version };
        let format = match self.format {
            Format::Iceberg(metadata, manifests) => {
                Arc::new(PinnedSnapshot::load(metadata, version, manifests).await?)
            }
            Format::Other(_, current) if *version == TableVersion::Current => current,
            Format::Other(source, _) => {
                let feature = format!("time travel in {}", source.describe_format());
                source
                    .load_version(version)
                    .await?
                    .ok_or_else(|| create_unsupported_error(&self.name, feature))?
            }
        };
        Ok(Arc::new(Table::new(self.name, format)))
    }

    /// Returns a table that describes `version`.
    pub async fn load_metadata_table(
        self,
        kind: MetadataTableKind,
        version: &TableVersion,
    ) -> Result<Arc<dyn TableProvider>> {
        let (metadata, manifests) = match self.format {
            Format::Iceberg(metadata, manifests) => (metadata, manifests),
            Format::Other(source, _) => {
                let feature = format!("a metadata table of {}", source.describe_format());
                return Err(create_unsupported_error(&self.name, feature));
            }
        };
        let metadata = Arc::clone(manifests.complete_metadata(&metadata).await?);
        let version =
            if *version == TableVersion::Current { &self.default_version } else { version };
        Ok(Arc::new(MetadataTable::open(self.name, kind, metadata, version, manifests).await?))
    }
}

fn create_undefined_error(namespace: &str, name: &str) -> Error {
    let table_name = format_table_name(namespace, name);
    Error::new(ErrorKind::UndefinedTable, format!("table \"{table_name}\" does not exist"))
}

fn normalize_listing<T: Ord>(mut entries: Vec<T>, get_name: fn(&T) -> &String) -> Vec<T> {
    entries.retain(|entry| is_valid_name(get_name(entry)));
    entries.sort_unstable();
    entries.dedup();
    entries
}
