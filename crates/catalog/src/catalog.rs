//! Resolves table names in a warehouse.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::Storage;
use tokio::runtime::Handle;

use crate::directory::DirectoryLoader;
use crate::hadoop::MetadataDirectory;
use crate::iceberg::{ManifestCache, PinnedSnapshot, TableMetadata};
use crate::table::Contents;
use crate::tracker::TableTracker;
use crate::{Table, TableVersion, create_unsupported_error};

/// The number of tables whose latest metadata stays in memory.
const MAX_TRACKED_TABLES: usize = 1024;

/// The longest name that common file systems allow for a directory.
const MAX_NAME_BYTES: usize = 255;

const MAX_CONCURRENT_LISTINGS: usize = 32;

/// Listings of Parquet directories get one part in this many of the index's memory.
const DIRECTORY_MEMORY_DIVISOR: u64 = 8;

/// The Iceberg tables and Parquet directories of a warehouse in the Hadoop layout. Dropping it
/// stops its background tasks.
pub struct Catalog {
    /// Has no trailing slash.
    url: String,
    storage: Storage,
    runtime: Handle,
    manifests: Arc<ManifestCache>,
    directories: DirectoryLoader,
    /// The key is the table's URL.
    trackers: Cache<String, Arc<TableTracker>>,
}

impl Catalog {
    /// Opens the warehouse at `url` without reading it.
    ///
    /// Decoded manifests and listings use at most `index_memory_bytes`, apart from those that a
    /// query is planning with. Background tasks run on the calling runtime.
    pub async fn open(url: &str, storage: Storage, index_memory_bytes: u64) -> Result<Self> {
        storage.resolve(url)?;
        let runtime = Handle::current();
        let directory_bytes = index_memory_bytes / DIRECTORY_MEMORY_DIVISOR;
        let directories = DirectoryLoader::new(storage.clone(), runtime.clone(), directory_bytes)?;
        let manifests = ManifestCache::new(
            storage.clone(),
            runtime.clone(),
            index_memory_bytes - directory_bytes,
        )?;
        Ok(Self {
            url: url.strip_suffix('/').unwrap_or(url).to_owned(),
            storage,
            runtime,
            manifests: Arc::new(manifests),
            directories,
            trackers: Cache::new(MAX_TRACKED_TABLES),
        })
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
        let create_undefined_error = || {
            Error::new(ErrorKind::UndefinedTable, format!("table \"{table_name}\" does not exist"))
        };
        if !is_valid_name(namespace) || !is_valid_name(name) {
            return Err(create_undefined_error());
        }
        let url = self.format_table_url(namespace, name);
        let contents =
            self.pin_contents(&url, version).await?.ok_or_else(create_undefined_error)?;
        if matches!(contents, Contents::Directory(_)) && version != TableVersion::Current {
            return Err(create_unsupported_error(
                &table_name,
                "time travel in a Parquet directory",
            ));
        }
        Ok(Arc::new(Table::new(table_name, contents)))
    }

    async fn pin_contents(&self, url: &str, version: TableVersion) -> Result<Option<Contents>> {
        // This saves a round trip. It fails if the directory has become an Iceberg table.
        if self.directories.is_known(url)
            && let Ok(directory) = self.directories.load_directory(url).await
        {
            return Ok(directory.map(Contents::Directory));
        }
        let Some(metadata) = self.pin_metadata(url).await? else {
            return Ok(self.directories.load_directory(url).await?.map(Contents::Directory));
        };
        let snapshot = PinnedSnapshot::load(metadata, version, self.manifests.clone()).await?;
        Ok(Some(Contents::Iceberg(snapshot)))
    }

    async fn pin_metadata(&self, url: &str) -> Result<Option<Arc<TableMetadata>>> {
        let tracker = self.trackers.get_or_insert_with(url, || {
            let directory = MetadataDirectory::new(self.storage.clone(), url);
            let tracker =
                TableTracker::new(directory, self.manifests.clone(), self.runtime.clone());
            Result::<_>::Ok(Arc::new(tracker))
        })?;
        let metadata = tracker.pin_metadata().await?;
        if metadata.is_none() {
            self.trackers.remove(url);
        }
        Ok(metadata)
    }

    /// Returns the namespace and name of every table, in order.
    pub async fn list_tables(&self) -> Result<Vec<(String, String)>> {
        let namespaces = self.list_directories(&self.url).await?;
        let list_namespace = |namespace: String| async move {
            let names = self.list_directories(&format!("{}/{namespace}", self.url)).await?;
            let candidates: Vec<_> =
                names.into_iter().map(|name| (namespace.clone(), name)).collect();
            Result::<_>::Ok(candidates)
        };
        let listings = stream::iter(namespaces).map(list_namespace);
        let candidates = listings.buffered(MAX_CONCURRENT_LISTINGS).try_concat().await?;
        let check_table = |(namespace, name): (String, String)| async move {
            let url = self.format_table_url(&namespace, &name);
            let is_table = MetadataDirectory::new(self.storage.clone(), &url).has_table().await?
                || self.directories.has_table(&url).await?;
            Result::<_>::Ok(Vec::from_iter(is_table.then_some((namespace, name))))
        };
        let checks = stream::iter(candidates).map(check_table);
        checks.buffered(MAX_CONCURRENT_LISTINGS).try_concat().await
    }

    async fn list_directories(&self, url: &str) -> Result<Vec<String>> {
        let prefixes = self.storage.list_children(url).await?.common_prefixes;
        let names = prefixes.iter().filter_map(|prefix| prefix.filename());
        let mut names: Vec<_> =
            names.filter(|name| is_valid_name(name)).map(String::from).collect();
        names.sort_unstable();
        Ok(names)
    }

    fn format_table_url(&self, namespace: &str, name: &str) -> String {
        format!("{}/{namespace}/{name}", self.url)
    }
}

impl std::fmt::Debug for Catalog {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Catalog").field("url", &self.url).finish_non_exhaustive()
    }
}

/// Returns whether `name` is exactly one path segment, so that it cannot leave the warehouse.
fn is_valid_name(name: &str) -> bool {
    !matches!(name, "" | "." | "..")
        && name.len() <= MAX_NAME_BYTES
        && !name
            .contains(|character: char| matches!(character, '/' | '\\') || character.is_control())
}
