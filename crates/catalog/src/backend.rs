//! What every kind of catalog provides, and the choice of one by URL.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use shoal_core::Result;
use shoal_sql::View;
use shoal_storage::Storage;

use crate::commit::MetadataFiles;
use crate::format::TableSource;
use crate::iceberg::{ManifestCache, TableMetadata};
use crate::metastore::{
    GlueCatalog, Metastore, MetastoreBackend, RestCatalog, SqlCatalog, ThriftCatalog,
};
use crate::peer_lookups::{LookupAnswer, LookupKind, PeerLookups};
use crate::warehouse::Warehouse;
use crate::{CatalogDefinition, CatalogOptions, Committer};

/// The longest name that common file systems allow for a directory.
const MAX_NAME_BYTES: usize = 255;

/// What a listed name refers to.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum ObjectKind {
    /// A table of any format.
    Table,
    /// An Iceberg view.
    View,
}

/// What a table's name refers to at one moment.
#[derive(Clone)]
pub(crate) enum TableState {
    Iceberg(Arc<TableMetadata>),
    Other(Arc<dyn TableSource>),
    View(Arc<View>),
}

/// Arguments satisfy [`is_valid_name`]. Listings may have any order, duplicates and invalid names.
#[async_trait]
pub(crate) trait Backend: Send + Sync {
    /// Returns a state that was current at some moment during this call, or `None` if there is no
    /// such table.
    async fn pin_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>>;

    /// Like [`Self::pin_table`], for a table that no query is expected to read.
    async fn inspect_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        self.pin_table(namespace, name).await
    }

    /// See [`crate::Catalog::find_declared_schema`].
    async fn find_declared_schema(
        &self,
        _namespace: &str,
        _name: &str,
    ) -> Result<Option<SchemaRef>> {
        Ok(None)
    }

    /// Returns a state that is probably current, for an Iceberg table that [`Self::pin_table`] has found.
    /// It serves only as a prediction. `None` means that the table is absent, or no longer tracked.
    async fn poll_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>>;

    /// Returns whether [`Self::poll_table`] is worth calling for a table that has not been seen to change.
    fn has_cheap_polls(&self) -> bool;

    fn create_committer(&self, files: &MetadataFiles) -> Arc<dyn Committer>;

    /// Answers from a lookup that this node begins during this call, unless `kind` is [`LookupKind::RecentDigest`].
    async fn answer_peer(
        &self,
        kind: LookupKind,
        namespace: &str,
        name: &str,
    ) -> Result<LookupAnswer>;

    /// The levels of a nested namespace are joined by dots.
    async fn list_namespaces(&self) -> Result<Vec<String>>;

    /// A namespace that does not exist has no tables or views.
    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>>;

    /// Returns whether [`Self::list_objects`] would return any.
    async fn has_objects(&self, namespace: &str) -> Result<bool> {
        Ok(!self.list_objects(namespace).await?.is_empty())
    }
}

/// `directory_bytes` limits the memory for listings of Parquet directories.
pub(crate) async fn open_backend(
    CatalogDefinition { name, url, options }: &CatalogDefinition,
    manifests: Arc<ManifestCache>,
    peers: Arc<PeerLookups>,
    directory_bytes: u64,
) -> Result<Arc<dyn Backend>> {
    let storage = manifests.storage.clone();
    let Some(metastore) = open_metastore(url, options, &storage)? else {
        return Ok(Arc::new(Warehouse::open(url, storage, manifests, peers, directory_bytes)?));
    };
    let backend = MetastoreBackend::new(
        name.clone(),
        metastore,
        storage,
        &manifests,
        peers,
        directory_bytes,
    )?;
    backend.check_access().await?;
    Ok(Arc::new(backend))
}

/// Sends no request. Returns `None` for a warehouse.
pub(crate) fn open_metastore(
    url: &str,
    options: &CatalogOptions,
    storage: &Storage,
) -> Result<Option<Arc<dyn Metastore>>> {
    let (scheme, address) = url.split_once("://").unwrap_or_default();
    // SQLAlchemy's URLs may name a driver, as in `postgresql+psycopg2`.
    Ok(Some(match scheme.split('+').next().unwrap_or_default() {
        "http" | "https" => RestCatalog::open(url, options, storage)?,
        "glue" => Arc::new(GlueCatalog::open(address, options, storage)?),
        "thrift" => Arc::new(ThriftCatalog::open(address, options, storage)?),
        "sqlite" => Arc::new(SqlCatalog::open_sqlite(address, options)?),
        "postgres" | "postgresql" => Arc::new(SqlCatalog::open_postgres(address, options)?),
        _ => return options.get_options("a warehouse in the Hadoop layout", []).map(|[]| None),
    }))
}

/// Returns whether `name` is exactly one segment of a path or URL, so that it cannot refer to
/// another table than the one that a grant was checked for.
pub fn is_valid_name(name: &str) -> bool {
    !matches!(name, "" | "." | "..")
        && name.len() <= MAX_NAME_BYTES
        && !name
            .contains(|character: char| matches!(character, '/' | '\\') || character.is_control())
}
