//! Loads what commits have added to a table, before a query needs it.

use std::sync::Arc;

use futures::future::try_join_all;
use rustc_hash::FxHashSet;
use shoal_core::{Result, TableVersion};
use shoal_scan::{SMALL_FILE_BYTES, Split};

use super::{ListKey, Manifest, ManifestCache, TableMetadata};

/// Limits the manifests that one commit makes every node read: a compaction may rewrite them all.
const MAX_PREFETCH_BYTES: u64 = 16 << 20;

/// A Parquet file in an object store, of less than [`SMALL_FILE_BYTES`], that a recent commit has added.
pub struct NewFile {
    /// The whole file.
    pub split: Split,
    /// Whether it has deletes, which the tasks of other files read.
    pub is_delete_file: bool,
}

impl ManifestCache {
    /// Loads the current manifest list of `metadata`, and the manifests that the list `previous_key` lacks,
    /// if that is cached. Reports their new files if `needs_files`.
    pub(crate) async fn prefetch_commits(
        &self,
        metadata: &Arc<TableMetadata>,
        previous_key: Option<ListKey>,
        needs_files: bool,
    ) -> Result<()> {
        let previous = previous_key.and_then(|key| self.lists.peek(&key));
        let Some(snapshot) = metadata.select_snapshot(&TableVersion::Current)? else {
            return Ok(());
        };
        let list = self.load_manifest_list(metadata, snapshot).await?;
        let Some(previous) = previous else { return Ok(()) };
        let known_urls = FxHashSet::from_iter(previous.manifests.iter().map(|it| &*it.url));
        let known_sequence_number = previous.manifests.iter().map(|it| it.sequence_number).max();
        let mut total_bytes = 0_u64;
        let new_manifests = list.manifests.iter().filter(|it| !known_urls.contains(&*it.url));
        let loads = new_manifests
            .take_while(|file| {
                total_bytes = total_bytes.saturating_add(file.size);
                total_bytes <= MAX_PREFETCH_BYTES
            })
            .map(async |file| {
                let manifest = self.load_manifest(metadata, &list, file).await?;
                if needs_files {
                    self.report_new_files(metadata, &manifest, known_sequence_number.unwrap_or(0));
                }
                Ok(())
            });
        try_join_all(Vec::from_iter(loads)).await.map(drop)
    }

    /// A merged manifest has old files too, which are those up to `known_sequence_number`.
    fn report_new_files(
        &self,
        metadata: &TableMetadata,
        manifest: &Manifest,
        known_sequence_number: i64,
    ) {
        let Some(sender) = self.new_file_sender.get() else { return };
        let data_files = (manifest.files.iter())
            .filter(|it| it.scope.sequence_number > known_sequence_number)
            .map(|it| (it.create_split(|_| false), false));
        let delete_files = (manifest.deletes.iter())
            .filter(|it| it.scope.sequence_number > known_sequence_number)
            .filter(|it| it.vector_range.is_none())
            .map(|it| (it.file.create_split(), true));
        for (split, is_delete_file) in data_files.chain(delete_files) {
            let split = Split { table_name: metadata.table_name.clone(), ..split };
            if split.file_size < SMALL_FILE_BYTES
                && self.storage.find_local_path(&split.url).is_none()
                && sender.try_send(NewFile { split, is_delete_file }).is_err()
            {
                break;
            }
        }
    }
}
