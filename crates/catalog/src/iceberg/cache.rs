//! Decoded manifests and manifest lists, under one memory limit.

use std::sync::Arc;

use shoal_core::{ErrorKind, Result};
use shoal_storage::Storage;
use tokio::runtime::Handle;

use super::avro::DecodeResult;
use super::summary::ContentCounts;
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
    /// The keys are the table's ID, the list's URL and the snapshot ID.
    lists: MemoryCache<(u64, String, i64), ManifestList>,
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

    /// A list that ends at an earlier block is valid Avro, so only the summary reveals it. But a
    /// writer derives the totals from the parent's, and one miscount stays in all later snapshots.
    /// So a list is intact if it agrees with the parent's list and the change that the commit made.
    async fn is_truncated(
        &self,
        metadata: &Arc<TableMetadata>,
        snapshot: &Snapshot,
        list: &ManifestList,
    ) -> Result<bool> {
        let summary = snapshot.summary.unwrap_or_default();
        let has_totals = !summary.totals.is_unknown();
        let is_suspect =
            if has_totals { list.counts.is_below(summary.totals) } else { summary.is_append };
        if !is_suspect || summary.has_removed_duplicates {
            return Ok(false);
        }
        let (parent_counts, parent_totals) = match metadata.find_parent(snapshot) {
            Some(parent) => match self.load_unchecked_list(metadata, parent).await {
                Err(error) if error.kind == ErrorKind::MissingFile => return Ok(has_totals),
                list => (list?.counts, parent.summary.unwrap_or_default().totals),
            },
            None if snapshot.sequence_number == Some(1) => {
                (ContentCounts::ZERO, ContentCounts::ZERO)
            }
            None => return Ok(has_totals),
        };
        let is_below =
            |added, removed| list.counts.is_below(parent_counts.apply_change(added, removed));
        let has_only_totals =
            has_totals && summary.added.is_unknown() && summary.removed.is_unknown();
        let matches_change = !has_only_totals && !is_below(summary.added, summary.removed);
        let matches_totals =
            has_totals && !parent_totals.is_unknown() && !is_below(summary.totals, parent_totals);
        Ok(!matches_change && !matches_totals)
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
            let metadata = metadata.clone();
            let types = metadata.get_column_types(snapshot);
            let decode = move |bytes: &[u8]| ManifestList::decode(bytes, &metadata, types);
            self.load_file(url, decode).await
        };
        self.lists
            .get_or_insert_async(&(metadata.table_id, url.clone(), snapshot.snapshot_id), load)
            .await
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

    pub(super) async fn load_file<T: Send + Sync + 'static>(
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
