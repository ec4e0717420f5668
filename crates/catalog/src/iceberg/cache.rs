//! Decoded manifests and manifest lists, under one memory limit.

use std::sync::Arc;

use shoal_core::Result;
use shoal_storage::Storage;
use tokio::runtime::Handle;

use super::avro::DecodeResult;
use super::{Manifest, ManifestFile, ManifestList, Snapshot, TableMetadata};
use crate::memory::{MemoryCache, create_cache};
use crate::{create_unsupported_error, run_decoder};

/// Manifest lists get one part in this many of the memory limit. A separate allowance keeps the
/// lists of superseded snapshots from evicting manifests.
const MANIFEST_LIST_MEMORY_DIVISOR: u64 = 8;

/// Loads each file on first use. Concurrent requests for one file share one load.
pub(crate) struct ManifestCache {
    storage: Storage,
    runtime: Handle,
    /// The keys are the list's URL and the snapshot ID.
    lists: MemoryCache<(String, i64), ManifestList>,
    manifests: MemoryCache<ManifestFile, Manifest>,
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
        let Some(url) = &snapshot.manifest_list else {
            return ManifestList::from_inline_manifests(snapshot, metadata).map(Arc::new);
        };
        if snapshot.key_id.is_some() {
            return Err(create_unsupported_error(url, "encryption"));
        }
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
        let manifest = Box::pin(self.manifests.get_or_insert_async(file, load)).await;
        let index_bytes = self.manifests.weight() + self.lists.weight();
        metrics::gauge!("shoal_catalog_index_bytes").set(index_bytes as f64);
        manifest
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
