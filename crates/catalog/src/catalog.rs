//! Resolves table names, in any kind of catalog.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_storage::Storage;
use tokio::runtime::Handle;

use crate::backend::{Backend, TableState, is_valid_name, open_backend};
use crate::iceberg::{ManifestCache, PinnedSnapshot};
use crate::table::Contents;
use crate::{CatalogOptions, Table, create_unsupported_error};

const MAX_CONCURRENT_LISTINGS: usize = 8;

/// Listings of Parquet directories get one part in this many of the index's memory.
const DIRECTORY_MEMORY_DIVISOR: u64 = 8;

/// The tables of a warehouse, or of an Iceberg REST, Glue or SQL catalog. It knows no users.
/// Dropping it stops its background tasks.
pub struct Catalog {
    backend: Box<dyn Backend>,
    manifests: Arc<ManifestCache>,
}

impl Catalog {
    /// Like [`Self::open_with_options`], for a catalog that needs none.
    pub async fn open(url: &str, storage: Storage, index_memory_bytes: u64) -> Result<Self> {
        Self::open_with_options(url, &CatalogOptions::default(), storage, index_memory_bytes).await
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
        let directory_bytes = index_memory_bytes / DIRECTORY_MEMORY_DIVISOR;
        let manifests = Arc::new(ManifestCache::new(
            storage.clone(),
            Handle::current(),
            index_memory_bytes - directory_bytes,
        )?);
        let backend =
            open_backend(url, options, storage, manifests.clone(), directory_bytes).await?;
        Ok(Self { backend, manifests })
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
        let table_name = format!("{namespace}.{name}");
        let state = match is_valid_name(namespace) && is_valid_name(name) {
            true => self.backend.pin_table(namespace, name).await?,
            false => None,
        };
        let contents = match state {
            Some(TableState::Iceberg(metadata)) => Contents::Iceberg(
                PinnedSnapshot::load(metadata, version, self.manifests.clone()).await?,
            ),
            Some(TableState::Directory(directory)) if version == TableVersion::Current => {
                Contents::Directory(directory)
            }
            Some(TableState::Directory(_)) => {
                let feature = "time travel in a Parquet directory";
                return Err(create_unsupported_error(&table_name, feature));
            }
            None => {
                let message = format!("table \"{table_name}\" does not exist");
                return Err(Error::new(ErrorKind::UndefinedTable, message));
            }
        };
        Ok(Arc::new(Table::new(table_name, contents)))
    }

    /// Returns the current columns of a table without reading a manifest, or `None` if there is no
    /// such table.
    pub async fn load_schema(&self, namespace: &str, name: &str) -> Result<Option<SchemaRef>> {
        metrics::counter!("shoal_catalog_schema_loads_total").increment(1);
        if !is_valid_name(namespace) || !is_valid_name(name) {
            return Ok(None);
        }
        Ok(match self.backend.inspect_table(namespace, name).await? {
            Some(TableState::Iceberg(metadata)) => {
                Some(metadata.select_schema(TableVersion::Current)?.arrow_schema.clone())
            }
            Some(TableState::Directory(directory)) => Some(directory.schema.clone()),
            None => None,
        })
    }

    /// Returns every namespace, in order. The levels of a nested one are joined by dots.
    pub async fn list_namespaces(&self) -> Result<Vec<String>> {
        self.backend.list_namespaces().await.map(normalize_listing)
    }

    /// Returns the namespace and name of every table, in order. A namespace whose listing is
    /// forbidden has none.
    pub async fn list_tables(&self) -> Result<Vec<(String, String)>> {
        let list_namespace = |namespace: String| async move {
            let names = match self.backend.list_tables(&namespace).await {
                Err(error) if error.kind == ErrorKind::PermissionDenied => Vec::new(),
                names => normalize_listing(names?),
            };
            Result::<Vec<_>>::Ok(names.into_iter().map(|name| (namespace.clone(), name)).collect())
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

fn normalize_listing(mut names: Vec<String>) -> Vec<String> {
    names.retain(|name| is_valid_name(name));
    names.sort_unstable();
    names.dedup();
    names
}
