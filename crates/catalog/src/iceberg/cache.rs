//! Decoded manifests and manifest lists, under one memory limit.

use std::sync::Arc;

use shoal_core::Result;
use shoal_storage::Storage;
use tokio::runtime::Handle;

use super::avro::DecodeResult;
use super::{Manifest, ManifestFile, ManifestList, Snapshot, TableMetadata};
use crate::memory::{MemoryCache, create_cache};
use crate::{create_corrupt_error, create_unsupported_error, run_decoder};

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
        let list = self.load_unchecked_list(metadata, snapshot).await?;
        if self.is_truncated(metadata, snapshot, &list).await? {
            let url = snapshot.manifest_list.as_ref().unwrap_or(&metadata.url);
            let cause = "the file is truncated: the snapshot's summary has more files and rows";
            return Err(create_corrupt_error(url, cause));
        }
        Ok(list)
    }

    /// A list that ends at an earlier block is valid Avro, so only the totals reveal it. But a
    /// writer derives them from the parent's, and one miscount stays in all later snapshots.
    async fn is_truncated(
        &self,
        metadata: &Arc<TableMetadata>,
        snapshot: &Snapshot,
        list: &ManifestList,
    ) -> Result<bool> {
        let is_miscounted = snapshot.summary.is_some_and(|it| it.deleted_duplicate_files > 0);
        if !list.is_below_totals || is_miscounted {
            return Ok(false);
        }
        match metadata.find_parent(snapshot) {
            Some(parent) => Ok(!self.load_unchecked_list(metadata, parent).await?.is_below_totals),
            None => Ok(snapshot.parent_snapshot_id.is_none() || list.manifests.is_empty()),
        }
    }

    async fn load_unchecked_list(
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
            let types = metadata.get_column_types(snapshot);
            let decode = move |bytes: &[u8]| ManifestList::decode(bytes, totals, &metadata, types);
            self.load_file(url, decode).await
        };
        self.lists.get_or_insert_async(&(url.clone(), snapshot.snapshot_id), load).await
    }

    /// The index of `file` is valid for every `list` that has it.
    pub(crate) async fn load_manifest(
        &self,
        metadata: &Arc<TableMetadata>,
        list: &ManifestList,
        file: &ManifestFile,
    ) -> Result<Arc<Manifest>> {
        if let Some(manifest) = self.manifests.get(file) {
            return Ok(manifest);
        }
        let load = async {
            metrics::counter!("shoal_catalog_manifest_loads_total").increment(1);
            let (metadata, owned_file) = (metadata.clone(), file.clone());
            let types = list.column_types.clone();
            let decode =
                move |bytes: &[u8]| Manifest::decode(bytes, &owned_file, &metadata, &types);
            self.load_file(&file.url, decode).await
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
