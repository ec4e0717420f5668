//! Catalogs that are services: each maps a table's name to its current metadata file, or to its directory.

mod glue;
mod history;
mod http;
mod iceberg_definition;
mod rest;
mod retries;
mod signing;
mod sql;
mod thrift;

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use bytes::Bytes;
use shoal_core::{Error, ErrorKind, Result, qualify_namespace};
use shoal_sql::View;
use shoal_storage::Storage;
use tokio::sync::{Mutex as AsyncMutex, OwnedSemaphorePermit};
use xxhash_rust::xxh3::xxh3_128;

pub(crate) use self::glue::GlueCatalog;
use self::history::CatalogHistory;
pub(crate) use self::rest::RestCatalog;
pub(crate) use self::rest::format_table_identity;
use self::retries::RetryPolicy;
pub(crate) use self::sql::SqlCatalog;
pub(crate) use self::thrift::ThriftCatalog;
use crate::backend::{Backend, ObjectKind, TableState};
use crate::commit::MetadataFiles;
use crate::decode_budget::DecodeBudget;
use crate::delta::DeltaLoader;
use crate::directory::{DirectoryLoader, LocationLoader};
use crate::format::TableSource;
use crate::hive::{FileTable, HiveTable, PartitionStore};
use crate::iceberg::{ManifestCache, TableMetadata, parse_view};
use crate::memory::TableCache;
use crate::peer_lookups::{LookupAnswer, LookupKind, PeerLookups};
use crate::shared_lookup::SharedLookup;
use crate::{Committer, contains_uuid};

/// Limits the lookups of a table whose metadata file is outside the directories of its credentials.
const MAX_AUTHORIZATION_COUNT: usize = 3;

/// So the polls of all nodes cause at most one lookup of a table in this time.
const MAX_POLL_ANSWER_AGE: Duration = Duration::from_millis(200);

/// The protocol of one kind of service. Implementations send each request through a [`RetryPolicy`].
#[async_trait]
pub(crate) trait Metastore: Send + Sync {
    /// Sends a cheap request that needs the same credentials as the others.
    async fn check_access(&self) -> Result<()>;

    fn create_committer(self: Arc<Self>, files: MetadataFiles) -> Arc<dyn Committer>;

    /// Returns `None` for a service that has only Iceberg tables.
    fn get_partition_store(self: Arc<Self>) -> Option<Arc<dyn PartitionStore>> {
        None
    }

    /// Finds a table or a view.
    async fn look_up_object(
        &self,
        namespace: &str,
        name: &str,
        previous: PreviousLookup<'_>,
    ) -> Result<Lookup>;

    /// See [`Backend::find_declared_schema`].
    async fn find_declared_schema(
        &self,
        _namespace: &str,
        _name: &str,
    ) -> Result<Option<SchemaRef>> {
        Ok(None)
    }

    /// See [`Backend::list_namespaces`].
    async fn list_namespaces(&self) -> Result<Vec<String>>;

    /// See [`Backend::list_objects`].
    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>>;
}

/// The previous answer for the same name.
#[derive(Clone, Copy, Default)]
pub(crate) struct PreviousLookup<'a> {
    /// Whether the answer may lack the snapshots that no branch or tag names.
    may_omit_history: bool,
    is_view: bool,
    e_tag: Option<&'a str>,
    /// The size of the metadata in the response, or 0.
    content_size: usize,
}

/// What a service says of a table.
pub(crate) enum Lookup {
    Absent,
    /// The given entity tag is still current.
    Unchanged,
    /// The URL of the metadata file.
    Location(ObjectKind, String),
    /// A table of another format.
    Files(FileTable),
    /// A view that is not an Iceberg view.
    View(Box<View>),
    /// The metadata itself.
    Content {
        kind: ObjectKind,
        url: String,
        json: Bytes,
        /// Identifies the version, if the history may be omitted.
        partial_digest: Option<u128>,
        e_tag: Option<String>,
        /// Limits the memory of large responses. It is held until `json` is parsed.
        permit: Option<OwnedSemaphorePermit>,
    },
}

#[derive(Clone)]
struct Version {
    state: TableState,
    /// Of the location or of the content, whichever the service gave. Equal versions are parsed once.
    digest: u128,
    e_tag: Option<String>,
    /// See [`PreviousLookup::content_size`].
    content_size: usize,
}

impl Version {
    fn new(state: TableState, digest: u128) -> Self {
        Self { state, digest, e_tag: None, content_size: 0 }
    }

    /// Predictions compare states by their addresses, so that of an equal `known` version is kept.
    fn reuse_state(self, known: Option<Self>) -> Self {
        match known {
            Some(Self { state, digest, .. }) if digest == self.digest => Self { state, ..self },
            _ => self,
        }
    }
}

/// What this node knows of one name.
struct Observations {
    lookups: SharedLookup<Option<Version>>,
    /// It is locked during a load, so that overlapping lookups read and parse a version once.
    last_loaded: AsyncMutex<Option<Version>>,
}

/// Asks the service for each query. Concurrent queries share a lookup that begins after all of them.
pub(crate) struct MetastoreBackend {
    /// `None` for the default catalog.
    catalog: Option<String>,
    metastore: Arc<dyn Metastore>,
    storage: Storage,
    budget: DecodeBudget,
    peers: Arc<PeerLookups>,
    directories: DirectoryLoader,
    locations: Arc<LocationLoader>,
    delta_tables: DeltaLoader,
    observations: TableCache<(String, String), Observations>,
}

impl MetastoreBackend {
    pub(crate) fn new(
        catalog: Option<String>,
        metastore: Arc<dyn Metastore>,
        storage: Storage,
        manifests: &ManifestCache,
        peers: Arc<PeerLookups>,
        directory_bytes: u64,
    ) -> Result<Self> {
        let observations =
            TableCache::new(manifests.memory_bytes)?.with_eviction(&manifests.index_memory);
        let locations =
            LocationLoader::new(storage.clone(), manifests, directory_bytes / 2)?.into();
        let directories =
            DirectoryLoader::new(storage.clone(), manifests, directory_bytes / 2, false)?;
        let delta_tables = DeltaLoader::new(storage.clone(), manifests)?;
        Ok(Self {
            catalog,
            metastore,
            storage,
            budget: manifests.budget.clone(),
            peers,
            directories,
            locations,
            delta_tables,
            observations,
        })
    }

    /// Returns the name under which `storage` keeps a table's credentials.
    fn qualify_table(&self, namespace: &str, name: &str) -> String {
        format!("{}.{name}", qualify_namespace(self.catalog.as_deref(), namespace))
    }

    /// Fails for a mistake in the configuration. An outage must not keep nodes from starting.
    pub(crate) async fn check_access(&self) -> Result<()> {
        match self.metastore.check_access().await {
            Err(error) if error.kind.is_transient() => {
                tracing::warn!(%error, "the catalog is unavailable");
                Ok(())
            }
            result => result,
        }
    }

    fn open_observations(&self, namespace: &str, name: &str) -> Arc<Observations> {
        self.observations.get_or_create(&(namespace.to_owned(), name.to_owned()), || Observations {
            lookups: SharedLookup::with_overlap(),
            last_loaded: AsyncMutex::default(),
        })
    }

    /// Like [`Self::find_version`], but a peer may confirm the version that this node has.
    async fn confirm_state(
        &self,
        kind: LookupKind,
        namespace: &str,
        name: &str,
    ) -> Result<Option<TableState>> {
        let observations = self.open_observations(namespace, name);
        let accept = |answer: LookupAnswer| {
            answer
                .confirm_state(observations.lookups.get_previous_value().flatten(), |it| it.digest)
        };
        let own_lookup = self.find_version(kind, namespace, name);
        let mut version =
            self.peers.share_lookup((kind, namespace, name), accept, own_lookup).await?;
        // A catalog vends by name, which another table may have taken since the lookup.
        let table_name = self.qualify_table(namespace, name);
        for _ in 0..MAX_AUTHORIZATION_COUNT {
            let Some(Version { state: TableState::Iceberg(metadata), digest, .. }) =
                version.clone()
            else {
                break;
            };
            if self.storage.authorize_table(&table_name, &metadata.url).await? {
                break;
            }
            version = self.find_version(LookupKind::Digest, namespace, name).await?;
            if version.as_ref().is_some_and(|latest| latest.digest == digest) {
                break;
            }
        }
        Ok(version.map(|version| version.state))
    }

    /// Returns a version that was current during this call, or shortly before it for [`LookupKind::RecentDigest`].
    async fn find_version(
        &self,
        kind: LookupKind,
        namespace: &str,
        name: &str,
    ) -> Result<Option<Version>> {
        let observations = self.open_observations(namespace, name);
        let (lookups, is_poll) = (&observations.lookups, matches!(kind, LookupKind::RecentDigest));
        if is_poll && let Some(version) = lookups.get_recent_value(MAX_POLL_ANSWER_AGE) {
            return Ok(version);
        }
        let look_up = async |known: Option<Option<Version>>| {
            metrics::counter!("shoal_catalog_lookups_total").increment((!is_poll).into());
            let version =
                self.fetch_version(namespace, name, known.flatten(), &observations).await?;
            Ok(version.map(|it| it.reuse_state(lookups.get_previous_value().flatten())))
        };
        let version = lookups.run_lookup(look_up).await?;
        let memory_bytes = match version.as_ref().map(|it| &it.state) {
            Some(TableState::Iceberg(metadata)) => metadata.get_memory_bytes(),
            Some(TableState::Other(source)) => source.get_index_bytes(),
            _ => 0,
        };
        self.observations.set_memory_bytes(&(namespace.to_owned(), name.to_owned()), memory_bytes);
        Ok(version)
    }

    async fn fetch_version(
        &self,
        namespace: &str,
        name: &str,
        known: Option<Version>,
        observations: &Observations,
    ) -> Result<Option<Version>> {
        // A copy of a view in another catalog reads other tables, so it has another binding.
        let catalog_hash = self.catalog.as_ref().map_or(0, |it| xxh3_128(it.as_bytes()));
        let previous = PreviousLookup {
            may_omit_history: true,
            is_view: matches!(known, Some(Version { state: TableState::View(_), .. })),
            e_tag: known.as_ref().and_then(|it| it.e_tag.as_deref()),
            content_size: known.as_ref().map_or(0, |it| it.content_size),
        };
        let (kind, url, json, partial_digest, e_tag, _response_permit) =
            match self.metastore.look_up_object(namespace, name, previous).await? {
                Lookup::Absent => return Ok(None),
                Lookup::Unchanged => return Ok(known),
                Lookup::Files(table) => {
                    let source = self.load_file_table(namespace, name, table).await?;
                    let digest = source.get_state_digest();
                    return Ok(Some(Version::new(TableState::Other(source), digest)));
                }
                Lookup::View(mut view) => {
                    view.version_hash ^= catalog_hash;
                    let digest = view.version_hash;
                    return Ok(Some(Version::new(TableState::View(view.into()), digest)));
                }
                Lookup::Location(kind, url) => (kind, url, None, None, None, None),
                Lookup::Content { kind, url, json, partial_digest, e_tag, permit } => {
                    (kind, url, Some(json), partial_digest, e_tag, permit)
                }
            };
        let table_name: Arc<str> = self.qualify_table(namespace, name).into();
        let digest = match &json {
            Some(json) => partial_digest.unwrap_or_else(|| xxh3_128(json)),
            None => self.identify_file(&url).await?,
        };
        if let Some(known) = known.filter(|known| known.digest == digest) {
            return Ok(Some(Version { e_tag, ..known }));
        }
        let mut last_loaded = observations.last_loaded.lock().await;
        if let Some(loaded) = last_loaded.take().filter(|it| it.digest == digest) {
            return Ok(Some(last_loaded.insert(Version { e_tag, ..loaded }).clone()));
        }
        let content_size = json.as_ref().map_or(0, Bytes::len);
        let file_url = json.is_none().then(|| url.clone());
        let (reservation, json) = match json {
            Some(json) => (None, json),
            None => {
                let (reservation, json) = self.budget.read_file(&self.storage, &url).await?;
                (Some(reservation), json)
            }
        };
        let max_bytes = self.storage.get_max_metadata_bytes();
        let metastore = Arc::clone(&self.metastore);
        let history = CatalogHistory { metastore, namespace: namespace.into(), name: name.into() };
        let parse = move |json: Bytes| match kind {
            ObjectKind::Table => {
                let mut metadata = TableMetadata::parse(&url, json, max_bytes)?;
                if let Some(digest) = partial_digest {
                    metadata = metadata.with_history(history, digest);
                }
                Ok(TableState::Iceberg(metadata.with_table_name(table_name).into()))
            }
            ObjectKind::View => {
                let mut view = parse_view(&url, &json, max_bytes)?;
                view.version_hash ^= catalog_hash;
                Ok(TableState::View(view.into()))
            }
        };
        let mut state = self.budget.decode_bytes(reservation, json, parse).await?;
        if let (TableState::View(view), Some(url)) = (&mut state, file_url)
            && view.created_at_ms.is_none()
        {
            Arc::make_mut(view).created_at_ms = self.read_modification_time(&url).await?;
        }
        Ok(Some(last_loaded.insert(Version { state, digest, e_tag, content_size }).clone()))
    }

    async fn load_file_table(
        &self,
        namespace: &str,
        name: &str,
        table: FileTable,
    ) -> Result<Arc<dyn TableSource>> {
        let report_absence = |content: &str, url: &str| {
            Error::new(
                ErrorKind::MissingFile,
                format!("{url}, the location of {namespace}.{name}, has no {content}"),
            )
        };
        Ok(match table {
            FileTable::Delta(url) => self
                .delta_tables
                .load_table(&url)
                .await?
                .ok_or_else(|| report_absence("_delta_log", &url))?,
            FileTable::Directory(url) => {
                let directory = self.directories.load_directory(&url).await?;
                directory.ok_or_else(|| report_absence("file that shows its columns", &url))?
            }
            FileTable::Hive(definition) => {
                let store = self.metastore.clone().get_partition_store();
                let store =
                    store.ok_or_else(|| Error::internal("the catalog has no partitions"))?;
                Arc::new(HiveTable::new(
                    (namespace, name),
                    *definition,
                    store,
                    self.locations.clone(),
                )?)
            }
        })
    }

    /// Returns the last millisecond in which the file at `url` may have been written. S3 truncates
    /// the time to seconds.
    async fn read_modification_time(&self, url: &str) -> Result<Option<i64>> {
        let time = self.storage.head_optional(url).await?.map(|object| object.last_modified);
        Ok(time.map(|it| {
            it.timestamp_millis() + if it.timestamp_subsec_nanos() == 0 { 999 } else { 0 }
        }))
    }

    /// Returns a digest that changes with the content of the metadata file at `url`. A name without
    /// a UUID, such as `v1.metadata.json`, is used again by a table that replaces a dropped one.
    async fn identify_file(&self, url: &str) -> Result<u128> {
        if url.rsplit('/').next().is_some_and(contains_uuid) {
            return Ok(xxh3_128(url.as_bytes()));
        }
        let object = self.storage.head_optional(url).await?;
        let version = object.map(|object| (object.e_tag, object.size, object.last_modified));
        Ok(xxh3_128(format!("{url} {version:?}").as_bytes()))
    }
}

#[async_trait]
impl Backend for MetastoreBackend {
    async fn pin_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        self.confirm_state(LookupKind::Digest, namespace, name).await
    }

    async fn poll_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        match self.observations.contains_key(&(namespace.to_owned(), name.to_owned())) {
            true => self.confirm_state(LookupKind::RecentDigest, namespace, name).await,
            false => Ok(None),
        }
    }

    async fn find_declared_schema(&self, namespace: &str, name: &str) -> Result<Option<SchemaRef>> {
        self.metastore.find_declared_schema(namespace, name).await
    }

    /// A poll costs the service as much as a lookup.
    fn has_cheap_polls(&self) -> bool {
        false
    }

    fn create_committer(&self, files: &MetadataFiles) -> Arc<dyn Committer> {
        self.metastore.clone().create_committer(files.with_storage(self.storage.clone()))
    }

    async fn answer_peer(
        &self,
        kind: LookupKind,
        namespace: &str,
        name: &str,
    ) -> Result<LookupAnswer> {
        Ok(LookupAnswer::Digest(
            self.find_version(kind, namespace, name).await?.map(|it| it.digest),
        ))
    }

    async fn list_namespaces(&self) -> Result<Vec<String>> {
        self.metastore.list_namespaces().await
    }

    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>> {
        self.metastore.list_objects(namespace).await
    }
}

fn create_service_error(kind: ErrorKind, cause: impl std::fmt::Display) -> Error {
    Error::new(kind, format!("catalog request failed: {cause}"))
}

/// Joins the messages of `error` and its sources, since client libraries put the cause last.
fn describe_error(error: &dyn std::error::Error) -> String {
    let chain = std::iter::successors(Some(error), |error| error.source());
    Vec::from_iter(chain.map(ToString::to_string)).join(": ")
}
