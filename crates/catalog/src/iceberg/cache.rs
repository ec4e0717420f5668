//! Decoded manifests and manifest lists, under one memory limit.

use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use shoal_core::{Error, Result};
use shoal_storage::Storage;
use tokio::runtime::Handle;

use super::avro::DecodeResult;
use super::{Manifest, ManifestFile, ManifestList, Snapshot, TableMetadata};
use crate::{create_unsupported_error, run_decoder};

/// Manifest lists get one part in this many of the memory limit. A separate allowance keeps the
/// lists of superseded snapshots from evicting manifests.
const MANIFEST_LIST_MEMORY_DIVISOR: u64 = 8;

/// Sizes the eviction policy's history. It does not limit the number of entries.
const ESTIMATED_ENTRY_COUNT: usize = 4096;

/// Added to the weight of each entry, for its key and the cache's own structures.
const ENTRY_OVERHEAD_BYTES: u64 = 512;

/// Loads each file on first use. Concurrent requests for one file share one load.
pub(crate) struct ManifestCache {
    storage: Storage,
    runtime: Handle,
    /// The keys are the list's URL and the snapshot ID.
    lists: Cache<(String, i64), Arc<ManifestList>, MemoryWeighter>,
    manifests: Cache<ManifestFile, Arc<Manifest>, MemoryWeighter>,
}

impl ManifestCache {
    pub(crate) fn new(storage: Storage, runtime: Handle, memory_bytes: u64) -> Result<Self> {
        let list_bytes = memory_bytes / MANIFEST_LIST_MEMORY_DIVISOR;
        let (lists, manifests) =
            (create_cache(list_bytes)?, create_cache(memory_bytes - list_bytes)?);
        Ok(Self { storage, runtime, lists, manifests })
    }

    pub(crate) async fn load_manifest_list(
        &self,
        metadata: &Arc<TableMetadata>,
        snapshot: &Snapshot,
    ) -> Result<Arc<ManifestList>> {
        let url = snapshot.manifest_list.as_ref().ok_or_else(|| {
            let subject = format!("snapshot {}", snapshot.snapshot_id);
            create_unsupported_error(&subject, "inline manifests without a manifest list")
        })?;
        let load = async {
            metrics::counter!("shoal_catalog_manifest_list_loads_total").increment(1);
            let (metadata, totals) = (metadata.clone(), snapshot.summary.unwrap_or_default());
            self.load_file(url, move |bytes| ManifestList::decode(bytes, totals, &metadata)).await
        };
        self.lists.get_or_insert_async(&(url.clone(), snapshot.snapshot_id), load).await
    }

    pub(crate) async fn load_manifest(
        &self,
        metadata: &Arc<TableMetadata>,
        file: &ManifestFile,
    ) -> Result<Arc<Manifest>> {
        if let Some(manifest) = self.manifests.get(file) {
            return Ok(manifest);
        }
        let load = async {
            metrics::counter!("shoal_catalog_manifest_loads_total").increment(1);
            let (metadata, owned_file) = (metadata.clone(), file.clone());
            self.load_file(&file.url, move |bytes| Manifest::decode(bytes, &owned_file, &metadata))
                .await
        };
        // Boxed, so that the future of a cache hit stays small.
        Box::pin(self.manifests.get_or_insert_async(file, load)).await
    }

    async fn load_file<T: Send + Sync + 'static>(
        &self,
        url: &str,
        decode: impl FnOnce(&[u8]) -> DecodeResult<T> + Send + 'static,
    ) -> Result<Arc<T>> {
        let bytes = self.storage.read(url).await?;
        let url = url.to_owned();
        let decode = move || decode(&bytes).map(Arc::new).map_err(|error| error.attach_url(&url));
        run_decoder(&self.runtime, decode).await
    }
}

/// The cache has one shard, because an entry that is larger than its shard is never stored.
fn create_cache<K: Eq + std::hash::Hash, V: Clone>(
    memory_bytes: u64,
) -> Result<Cache<K, V, MemoryWeighter>>
where
    MemoryWeighter: Weighter<K, V>,
{
    let options = OptionsBuilder::new()
        .shards(1)
        .estimated_items_capacity(ESTIMATED_ENTRY_COUNT)
        .weight_capacity(memory_bytes)
        .build()
        .map_err(|error| Error::internal(format!("invalid file index options: {error}")))?;
    Ok(Cache::with_options(
        options,
        MemoryWeighter,
        DefaultHashBuilder::default(),
        DefaultLifecycle::default(),
    ))
}

#[derive(Clone)]
struct MemoryWeighter;

impl<K> Weighter<K, Arc<Manifest>> for MemoryWeighter {
    fn weight(&self, _: &K, manifest: &Arc<Manifest>) -> u64 {
        manifest.get_memory_bytes() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl<K> Weighter<K, Arc<ManifestList>> for MemoryWeighter {
    fn weight(&self, _: &K, list: &Arc<ManifestList>) -> u64 {
        list.get_memory_bytes() as u64 + ENTRY_OVERHEAD_BYTES
    }
}
