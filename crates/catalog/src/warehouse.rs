//! A directory tree as a catalog: `<namespace>/<table>` holds an Iceberg table in the Hadoop
//! layout, a Delta table, or Parquet files.

use std::future::ready;
use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, join, stream};
use shoal_core::{ErrorKind, Result};
use shoal_storage::Storage;

use crate::backend::{Backend, ObjectKind, TableState, is_valid_name};
use crate::commit::{Committer, HadoopCommitter, MetadataFiles};
use crate::delta::DeltaLoader;
use crate::directory::{DirectoryLoader, detect_format_by_children};
use crate::dual_formats::is_delta_ahead;
use crate::hadoop::MetadataDirectory;
use crate::iceberg::ManifestCache;
use crate::listed_tables::ListedTables;
use crate::memory::TableCache;
use crate::peer_lookups::{LookupAnswer, LookupKind, PeerLookups};
use crate::tracker::TableTracker;

const MAX_CONCURRENT_TABLE_CHECKS: usize = 32;

pub(crate) struct Warehouse {
    /// Has no trailing slash.
    url: String,
    storage: Storage,
    manifests: Arc<ManifestCache>,
    peers: Arc<PeerLookups>,
    directories: DirectoryLoader,
    delta_tables: DeltaLoader,
    /// The key is the table's URL.
    trackers: TableCache<String, TableTracker>,
    listed_tables: ListedTables,
}

impl Warehouse {
    pub(crate) fn open(
        url: &str,
        storage: Storage,
        manifests: Arc<ManifestCache>,
        peers: Arc<PeerLookups>,
        directory_bytes: u64,
    ) -> Result<Self> {
        storage.resolve(url)?;
        Ok(Self {
            url: url.strip_suffix('/').unwrap_or(url).to_owned(),
            directories: DirectoryLoader::new(storage.clone(), &manifests, directory_bytes, true)?,
            delta_tables: DeltaLoader::new(storage.clone(), &manifests)?,
            storage,
            trackers: TableCache::new(manifests.memory_bytes)?,
            listed_tables: ListedTables::default(),
            manifests,
            peers,
        })
    }

    fn create_tracker(&self, url: &str) -> TableTracker {
        let directory = MetadataDirectory::new(self.storage.clone(), url);
        TableTracker::new(directory, self.manifests.clone())
    }

    fn get_tracker(&self, namespace: &str, name: &str) -> Arc<TableTracker> {
        let url = self.format_table_url(namespace, name);
        self.trackers.get_or_create(&url, || {
            self.create_tracker(&url).with_peers(self.peers.clone(), namespace, name)
        })
    }

    async fn load_directory(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        let url = self.format_table_url(namespace, name);
        let accept = |answer: LookupAnswer| {
            answer.confirm_state(self.directories.get_previous_directory(&url), |it| it.digest)
        };
        let own_lookup = self.directories.load_directory(&url);
        let lookup =
            self.peers.share_lookup((LookupKind::Digest, namespace, name), accept, own_lookup);
        Ok(lookup.await?.map(|it| TableState::Other(it)))
    }

    async fn confirm_delta_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        let url = self.format_table_url(namespace, name);
        let accept = |answer: LookupAnswer| {
            answer.confirm_state(self.delta_tables.get_previous_table(&url), |it| {
                it.get_state_digest()
            })
        };
        let (request, own_lookup) =
            ((LookupKind::DeltaDigest, namespace, name), self.delta_tables.load_table(&url));
        Ok(self.peers.share_lookup(request, accept, own_lookup).await?.map(TableState::Other))
    }

    /// The subdirectories of a table are neither namespaces nor tables.
    async fn list_directories(&self, url: &str) -> Result<Vec<String>> {
        let children = self.storage.list_children(url).await?.common_prefixes;
        let format = detect_format_by_children(&self.storage, url, &children).await?;
        let prefixes = if format.is_some() { Vec::new() } else { children };
        let names = prefixes.iter().filter_map(|prefix| prefix.filename());
        Ok(names.filter(|name| is_valid_name(name)).map(String::from).collect())
    }

    async fn list_table_candidates(&self, namespace: &str) -> Result<Vec<String>> {
        let candidates = self.list_directories(&format!("{}/{namespace}", self.url)).await?;
        if candidates.is_empty()
            && self.storage.list_local_names(&self.url).await?.is_none_or(|names| names.is_empty())
        {
            self.storage.report_absent_directory(&self.url);
        }
        Ok(candidates)
    }

    async fn is_table(&self, namespace: &str, name: &str) -> Result<bool> {
        let url = self.format_table_url(namespace, name);
        Ok(MetadataDirectory::new(self.storage.clone(), &url).has_table().await?
            || self.directories.has_table(&url).await?
            || self.delta_tables.has_table(&url).await?)
    }

    fn format_table_url(&self, namespace: &str, name: &str) -> String {
        format!("{}/{namespace}/{name}", self.url)
    }

    async fn load_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        let url = self.format_table_url(namespace, name);
        // This saves a round trip. It fails if the directory has become an Iceberg or a Delta table.
        if self.directories.get_previous_directory(&url).is_some()
            && let Ok(directory) = self.load_directory(namespace, name).await
        {
            return Ok(directory);
        }
        if let Some(table) = self.load_versioned_table(namespace, name).await? {
            return Ok(Some(table));
        }
        match self.load_directory(namespace, name).await {
            // An Iceberg or a Delta table may have been created between the two lookups.
            Err(error) if error.kind == ErrorKind::Unsupported => {
                self.load_versioned_table(namespace, name).await?.ok_or(error).map(Some)
            }
            outcome => outcome,
        }
    }

    /// Returns `None` unless the name is that of an Iceberg or a Delta table.
    async fn load_versioned_table(
        &self,
        namespace: &str,
        name: &str,
    ) -> Result<Option<TableState>> {
        let url = self.format_table_url(namespace, name);
        let tracker = self.get_tracker(namespace, name);
        // The table may have been migrated in either direction, so both formats are looked up.
        let confirm_delta_table = async {
            match self.delta_tables.get_previous_table(&url) {
                Some(_) => Some(self.confirm_delta_table(namespace, name).await),
                None => None,
            }
        };
        let has_delta_log = async {
            match self.delta_tables.get_previous_table(&url) {
                Some(_) => Ok(true),
                None => tracker.delta_log.has_log(&self.storage, &url).await,
            }
        };
        let (metadata, delta_table, has_delta_log) =
            join!(tracker.pin_metadata(), confirm_delta_table, has_delta_log);
        let metadata = metadata?;
        self.trackers
            .set_memory_bytes(&url, metadata.as_ref().map_or(0, |it| it.get_memory_bytes()));
        if let Some(metadata) = metadata
            && !(has_delta_log? && is_delta_ahead(&self.storage, &url, &metadata).await?)
        {
            return Ok(Some(TableState::Iceberg(metadata)));
        }
        if let Some(table) = delta_table.transpose()?.flatten() {
            return Ok(Some(table));
        }
        Ok(self.delta_tables.load_table(&url).await?.map(TableState::Other))
    }
}

#[async_trait]
impl Backend for Warehouse {
    async fn pin_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        let url = self.format_table_url(namespace, name);
        let table = self.load_table(namespace, name).await?;
        if table.is_none() {
            self.storage.report_absent_directory(&url);
        }
        Ok(table)
    }

    async fn poll_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        let url = self.format_table_url(namespace, name);
        let Some(tracker) = self.trackers.peek_value(&url) else { return Ok(None) };
        Ok(tracker.poll_metadata().await?.map(TableState::Iceberg))
    }

    /// A poll is one `GET` of the store.
    fn has_cheap_polls(&self) -> bool {
        true
    }

    fn create_committer(&self, files: &MetadataFiles) -> Arc<dyn Committer> {
        Arc::new(HadoopCommitter::new(self.url.clone(), files.with_storage(self.storage.clone())))
    }

    async fn answer_peer(
        &self,
        kind: LookupKind,
        namespace: &str,
        name: &str,
    ) -> Result<LookupAnswer> {
        Ok(match kind {
            LookupKind::MetadataFiles => {
                let tracker = self.get_tracker(namespace, name);
                LookupAnswer::MetadataFiles(tracker.directory.list_latest_files().await?)
            }
            LookupKind::DeltaDigest => {
                let table =
                    self.delta_tables.load_table(&self.format_table_url(namespace, name)).await?;
                LookupAnswer::Digest(table.map(|it| it.get_state_digest()))
            }
            LookupKind::Digest | LookupKind::RecentDigest => {
                let url = self.format_table_url(namespace, name);
                LookupAnswer::Digest(
                    self.directories.load_directory(&url).await?.map(|it| it.digest),
                )
            }
        })
    }

    /// Tracking every table of a listing would evict those that queries read.
    async fn inspect_table(&self, namespace: &str, name: &str) -> Result<Option<TableState>> {
        let url = self.format_table_url(namespace, name);
        if !self.trackers.contains_key(&url)
            && let Some(metadata) = self.create_tracker(&url).find_current().await?
        {
            return Ok(Some(TableState::Iceberg(metadata)));
        }
        self.pin_table(namespace, name).await
    }

    async fn list_namespaces(&self) -> Result<Vec<String>> {
        let namespaces = self.list_directories(&self.url).await?;
        if namespaces.is_empty() {
            self.storage.report_absent_directory(&self.url);
        }
        Ok(namespaces)
    }

    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>> {
        let candidates = self.list_table_candidates(namespace).await?;
        let known = &self.listed_tables.find_tables(namespace);
        let check_table = |name: String| async move {
            let is_table = known.as_ref().is_some_and(|it| it.names.contains(&name))
                || self.is_table(namespace, &name).await?;
            Result::<_>::Ok(Vec::from_iter(is_table.then_some(name)))
        };
        let checks = stream::iter(candidates).map(check_table);
        let names: Vec<_> = checks.buffered(MAX_CONCURRENT_TABLE_CHECKS).try_concat().await?;
        // On a local disk a check sends no request, and a table's directory may remain without files.
        if self.storage.find_local_path(&self.url).is_none() {
            self.listed_tables.record_tables(namespace, &names, known.as_deref());
        }
        Ok(names.into_iter().map(|name| (name, ObjectKind::Table)).collect())
    }

    async fn has_objects(&self, namespace: &str) -> Result<bool> {
        let mut candidates = self.list_table_candidates(namespace).await?;
        let Some(last) = candidates.pop() else { return Ok(false) };
        // Nearly every directory is a table, so one is checked before all others.
        let check_table = |name: String| async move { self.is_table(namespace, &name).await };
        let checks =
            stream::iter(candidates).map(check_table).buffered(MAX_CONCURRENT_TABLE_CHECKS);
        Ok(check_table(last).await? || checks.try_any(ready).await?)
    }
}
