//! Decoded manifests and manifest lists, under one memory limit.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_scan::DamagedFiles;
use shoal_storage::{Storage, is_valid_url};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::sync::mpsc::Sender;

use super::avro::DecodeResult;
use super::schema_log::SchemaIds;
use super::snapshot_log::EarlierVersion;
use super::{Manifest, ManifestFile, ManifestList, NewFile, Snapshot, TableMetadata};
use crate::decode_budget::DecodeBudget;
use crate::index_memory::IndexMemory;
use crate::memory::{MemoryCache, create_cache};
use crate::{create_corrupt_error, create_unsupported_error};

/// Manifest lists get one part in this many of the memory limit. A separate allowance keeps the
/// lists of superseded snapshots from evicting manifests.
const MANIFEST_LIST_MEMORY_DIVISOR: u64 = 8;

const EARLIER_VERSIONS_MEMORY_BYTES: u64 = 4 << 20;
const SCHEMA_IDS_MEMORY_BYTES: u64 = 4 << 20;

const MAX_FAILURE_COUNT: usize = 64;
/// File indexes may take this many times the size limit of one metadata file.
const INDEX_MEMORY_FACTOR: u64 = 5;
/// A node replays one Delta log for this much of that size limit, since each may hold files of that size.
const FILE_LIMIT_BYTES_PER_REPLAY: u64 = 200 << 20;
const MAX_REPLAY_COUNT: u64 = 16;
/// The load of a manifest of this size continues without its query.
const MIN_DETACHED_MANIFEST_BYTES: u64 = 256 << 10;

/// A table's ID, a manifest list's URL and the snapshot's ID.
pub(crate) type ListKey = (u64, String, i64);

/// Loads each file on first use. Concurrent requests for one file share one load. Clones share all files.
#[derive(Clone)]
pub(crate) struct ManifestCache {
    pub storage: Storage,
    pub budget: DecodeBudget,
    pub damaged_files: Arc<DamagedFiles>,
    /// The limit of the metadata of this clone's tables. It adds up to that of the cache.
    pub memory_bytes: u64,
    pub index_memory: Arc<IndexMemory>,
    /// One for each load of a Delta table that reads much of its log.
    pub replay_permits: Arc<Semaphore>,
    /// All passed their check.
    pub(super) lists: Arc<MemoryCache<ListKey, ManifestList>>,
    /// The keys include [`ManifestList::date_columns_hash`].
    manifests: Arc<MemoryCache<(ManifestFile, u64), Manifest>>,
    /// The keys are the table's ID, a metadata file's URL and the ID of the snapshot logged for its time.
    pub(super) earlier_versions: Arc<MemoryCache<(u64, String, i64), EarlierVersion>>,
    /// The keys are the table's ID and a time in milliseconds.
    pub(super) schema_ids: Arc<MemoryCache<(u64, i64), SchemaIds>>,
    /// The messages of [`Self::report_failure`] that have not been acted on.
    failure_messages: Arc<Mutex<Vec<String>>>,
    pub new_file_sender: Arc<OnceLock<Sender<NewFile>>>,
}

impl ManifestCache {
    pub(crate) fn new(storage: Storage, runtime: Handle, memory_bytes: u64) -> Result<Self> {
        let list_bytes = memory_bytes / MANIFEST_LIST_MEMORY_DIVISOR;
        let (lists, manifests) =
            (create_cache(list_bytes)?, create_cache(memory_bytes - list_bytes)?);
        let max_file_bytes = storage.get_max_metadata_bytes();
        Ok(Self {
            index_memory: IndexMemory::new(max_file_bytes.saturating_mul(INDEX_MEMORY_FACTOR)),
            replay_permits: Arc::new(Semaphore::new(
                (max_file_bytes / FILE_LIMIT_BYTES_PER_REPLAY).clamp(1, MAX_REPLAY_COUNT) as usize,
            )),
            storage,
            budget: DecodeBudget::new(runtime, memory_bytes),
            damaged_files: Arc::default(),
            memory_bytes,
            lists: lists.into(),
            manifests: manifests.into(),
            earlier_versions: create_cache(EARLIER_VERSIONS_MEMORY_BYTES)?.into(),
            schema_ids: create_cache(SCHEMA_IDS_MEMORY_BYTES)?.into(),
            failure_messages: Arc::default(),
            new_file_sender: Arc::default(),
        })
    }

    /// Returns the clone for the catalog `name`, which is one of `catalog_count`.
    pub(crate) fn for_catalog(&self, name: Option<&str>, catalog_count: u64) -> Self {
        let (storage, memory_bytes) =
            (self.storage.for_catalog(name), self.memory_bytes / catalog_count);
        Self { storage, memory_bytes, ..self.clone() }
    }

    /// A damaged manifest may decode, with a wrong URL or wrong bounds, and be restored later. So the
    /// manifests that list a file that `error` names are read again. It does not block.
    pub(crate) fn report_failure(&self, error: &Error) {
        let mut messages = self.failure_messages.lock();
        if may_be_damage(error) && !messages.contains(&error.message) {
            if messages.len() == MAX_FAILURE_COUNT {
                messages.remove(0);
            }
            messages.push(error.message.clone());
        }
    }

    pub(super) fn evict_suspect_manifests(&self) {
        let messages = std::mem::take(&mut *self.failure_messages.lock());
        if messages.is_empty() {
            return;
        }
        // A message has a URL as one word, which a colon or a comma may follow.
        let words = messages.iter().flat_map(|message| message.split(' '));
        let words = FxHashSet::from_iter(words.map(trim_punctuation));
        let is_named = |url: &str| url.split(' ').all(|it| words.contains(trim_punctuation(it)));
        let has_url_error = messages.iter().any(|message| is_url_error(message));
        let is_suspect = |url: &str| is_named(url) || has_url_error && !is_valid_url(url);
        for (key, manifest) in self.manifests.iter() {
            if manifest.list_urls().any(is_suspect) {
                self.manifests.remove(&key);
            }
        }
    }

    pub(crate) async fn load_manifest_list(
        &self,
        metadata: &Arc<TableMetadata>,
        snapshot: &Snapshot,
    ) -> Result<Arc<ManifestList>> {
        let load = async {
            let list = self.load_unchecked_list(metadata, snapshot).await?;
            if self.is_truncated(metadata, snapshot, &list).await? {
                let url = snapshot.manifest_list.as_ref().unwrap_or(&metadata.url);
                let mut subject = "the file";
                if snapshot.manifest_list.is_none() {
                    subject = "a manifest";
                    for file in &list.manifests {
                        self.manifests.remove(&(file.clone(), list.date_columns_hash));
                    }
                }
                let cause = format!(
                    "{subject} is truncated: the snapshot's summary has more files and rows"
                );
                return Err(create_corrupt_error(url, cause));
            }
            Ok(list)
        };
        self.lists.get_or_insert_async(&create_list_key(metadata, snapshot), Box::pin(load)).await
    }

    /// Does not cache the list: a truncated file may be restored.
    pub(super) async fn load_unchecked_list(
        &self,
        metadata: &Arc<TableMetadata>,
        snapshot: &Snapshot,
    ) -> Result<Arc<ManifestList>> {
        if let Some(list) = self.lists.peek(&create_list_key(metadata, snapshot)) {
            return Ok(list);
        }
        let Some(url) = &snapshot.manifest_list else {
            return ManifestList::from_inline_manifests(snapshot, metadata).map(Arc::new);
        };
        if snapshot.key_id.is_some() {
            return Err(create_unsupported_error(url, "encryption"));
        }
        metrics::counter!("shoal_catalog_manifest_list_loads_total").increment(1);
        let (owned_metadata, types) = (metadata.clone(), metadata.get_column_types(snapshot));
        let decode = move |bytes: &[u8]| ManifestList::decode(bytes, &owned_metadata, types);
        self.load_file(metadata, url, 0, decode).await
    }

    /// Reads and parses the metadata file at `url`, without caching it.
    pub(crate) async fn load_metadata(
        &self,
        table_name: Option<Arc<str>>,
        url: &str,
    ) -> Result<Arc<TableMetadata>> {
        let (storage, owned_url) = (self.storage.for_table(table_name.clone()), url.to_owned());
        let max_bytes = storage.get_max_metadata_bytes();
        let (reservation, bytes) = self.budget.read_file(&storage, url).await?;
        let parse = move |bytes| {
            let metadata = TableMetadata::parse(&owned_url, bytes, max_bytes)?;
            Ok(Arc::new(table_name.into_iter().fold(metadata, TableMetadata::with_table_name)))
        };
        self.budget.decode_bytes(Some(reservation), bytes, parse).await
    }

    /// The index of `file` is valid for every `list` that has it and the same date columns.
    pub(crate) async fn load_manifest(
        &self,
        metadata: &Arc<TableMetadata>,
        list: &ManifestList,
        file: &ManifestFile,
    ) -> Result<Arc<Manifest>> {
        let key = (file.clone(), list.date_columns_hash);
        if let Some(manifest) = self.manifests.get(&key) {
            return Ok(manifest);
        }
        let (cache, metadata, types) = (self.clone(), metadata.clone(), list.column_types.clone());
        let is_large = file.size >= MIN_DETACHED_MANIFEST_BYTES;
        // Boxed, so that the future of a cache hit stays small.
        let load = Box::pin(async move {
            let load = async {
                metrics::counter!("shoal_catalog_manifest_loads_total").increment(1);
                let (owned_metadata, file) = (metadata.clone(), key.0.clone());
                let decode =
                    move |bytes: &[u8]| Manifest::decode(bytes, &file, &owned_metadata, &types);
                cache.load_file(&metadata, &key.0.url, key.0.size, decode).await
            };
            cache.manifests.get_or_insert_async(&key, load).await
        });
        // Otherwise one that takes longer than its queries' timeout would never load.
        let manifest = match is_large {
            true => crate::run_detached(self.storage.get_runtime(), load).await,
            false => load.await,
        };
        if manifest.as_ref().is_err_and(may_be_damage) {
            // The list may be what is damaged.
            self.lists.retain(|_, cached| !std::ptr::eq(&**cached, list));
        }
        let index_bytes = self.manifests.weight() + self.lists.weight();
        metrics::gauge!("shoal_catalog_index_bytes").set(index_bytes as f64);
        manifest
    }

    /// `expected_size` is 0 if it is unknown.
    pub(super) async fn load_file<T: Send + Sync + 'static>(
        &self,
        metadata: &TableMetadata,
        url: &str,
        expected_size: u64,
        decode: impl FnOnce(&[u8]) -> DecodeResult<T> + Send + 'static,
    ) -> Result<Arc<T>> {
        let owned_url = url.to_owned();
        let decode = move |bytes: Bytes| {
            decode(&bytes).map(Arc::new).map_err(|error| error.attach_url(&owned_url))
        };
        let identity = metadata.format_identity();
        let storage =
            self.storage.for_scan(metadata.table_name.clone(), identity.as_deref().map(Into::into));
        let read = async {
            match (storage.read(url).await, &metadata.table_name) {
                // The table may have been renamed, so that its name has no credentials for the file.
                (
                    Err(Error {
                        kind: ErrorKind::PermissionDenied | ErrorKind::MissingFile, ..
                    }),
                    Some(name),
                ) if storage.authorize_scan(name, identity.as_deref(), url).await.is_ok() => {
                    storage.read(url).await
                }
                (result, _) => result,
            }
        };
        self.budget.decode_file(expected_size, read, decode).await
    }
}

/// Returns whether a wrong entry for a file in a manifest, or in a list, can cause `error`.
fn may_be_damage(error: &Error) -> bool {
    use ErrorKind::{Corrupt, InvalidParameter, MissingFile, PermissionDenied};
    matches!(error.kind, Corrupt | InvalidParameter | MissingFile | PermissionDenied)
        && (error.message.contains('/') || is_url_error(&error.message))
}

/// The error for an invalid URL may omit it, because it may hold a password.
fn is_url_error(message: &str) -> bool {
    message.contains("storage URL")
}

fn trim_punctuation(word: &str) -> &str {
    word.trim_end_matches([':', ',', ';'])
}

pub(crate) fn find_current_list_key(metadata: &TableMetadata) -> Option<ListKey> {
    Some(create_list_key(metadata, metadata.select_snapshot(&TableVersion::Current).ok()??))
}

/// A snapshot with inline manifests has no list, and an ID that a recreated table may use again.
fn create_list_key(metadata: &TableMetadata, snapshot: &Snapshot) -> ListKey {
    let join_manifests = || snapshot.manifests.as_deref().unwrap_or_default().join(" ");
    let url = snapshot.manifest_list.clone().unwrap_or_else(join_manifests);
    (metadata.table_id, url, snapshot.snapshot_id)
}
