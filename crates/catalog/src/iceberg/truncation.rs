//! Detects a manifest list, or an inline manifest, that lost whole Avro blocks.
//!
//! What remains is valid Avro, so only the snapshot's summary reveals it. But a writer derives the
//! totals from the parent's, and one miscount stays in all later snapshots. So a list is intact if it
//! agrees with the parent's list and the change that the commit made.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{ErrorKind, Result};

use super::summary::ContentCounts;
use super::{ManifestCache, ManifestList, Snapshot, TableMetadata};

const MAX_CONCURRENT_MANIFEST_LOADS: usize = 64;

/// The live files of a snapshot's parent, and the totals in its summary.
type ParentCounts = (ContentCounts, ContentCounts);

impl ManifestCache {
    pub(super) async fn is_truncated(
        &self,
        metadata: &Arc<TableMetadata>,
        snapshot: &Snapshot,
        list: &ManifestList,
    ) -> Result<bool> {
        let Some(summary) = snapshot.summary.filter(|it| !it.has_removed_duplicates) else {
            return Ok(false);
        };
        let counts = self.count_contents(metadata, snapshot, list).await?;
        let has_totals = !summary.totals.is_unknown();
        if has_totals && !counts.is_below(summary.totals) {
            return Ok(false);
        }
        if counts.is_below(summary.added) {
            return Ok(true);
        }
        // Such a commit may have removed any number of files.
        if !has_totals && !summary.is_append && summary.removed.is_unknown() {
            return Ok(false);
        }
        let Some((parent_counts, parent_totals)) = self.count_parent(metadata, snapshot).await?
        else {
            return Ok(has_totals && !list.has_final_block);
        };
        let is_below = |added, removed| counts.is_below(parent_counts.apply_change(added, removed));
        let has_only_totals =
            has_totals && summary.added.is_unknown() && summary.removed.is_unknown();
        let removed = match metadata.format_version {
            3.. => summary.estimate_removed_with_vectors(),
            _ => summary.removed,
        };
        let matches_change = !has_only_totals && !is_below(summary.added, removed);
        let matches_totals =
            has_totals && !parent_totals.is_unknown() && !is_below(summary.totals, parent_totals);
        Ok(!matches_change && !matches_totals)
    }

    /// Inline manifests have no recorded counts, so their entries are counted.
    async fn count_contents(
        &self,
        metadata: &Arc<TableMetadata>,
        snapshot: &Snapshot,
        list: &ManifestList,
    ) -> Result<ContentCounts> {
        if snapshot.manifest_list.is_some() {
            return Ok(list.counts);
        }
        let load_manifest =
            |index: usize| self.load_manifest(metadata, list, &list.manifests[index]);
        let loads = stream::iter(0..list.manifests.len()).map(load_manifest);
        let mut manifests = loads.buffer_unordered(MAX_CONCURRENT_MANIFEST_LOADS);
        let (mut file_count, mut row_count) = (0, 0_u64);
        while let Some(manifest) = manifests.try_next().await? {
            file_count += manifest.files.len() as u64;
            row_count =
                manifest.files.iter().map(|it| it.row_count).fold(row_count, u64::saturating_add);
        }
        Ok(ContentCounts([Some(file_count), Some(row_count), None, None]))
    }

    /// Returns `None` if the files of the parent of `snapshot` no longer exist.
    async fn count_parent(
        &self,
        metadata: &Arc<TableMetadata>,
        snapshot: &Snapshot,
    ) -> Result<Option<ParentCounts>> {
        let metadata = self.complete_metadata(metadata).await?;
        if snapshot.sequence_number == Some(1) && metadata.find_parent(snapshot).is_none() {
            return Ok(Some((ContentCounts::ZERO, ContentCounts::ZERO)));
        }
        let count = async {
            // An expired parent is still in an earlier version of the metadata.
            let metadata =
                match (metadata.find_parent(snapshot), metadata.find_version_with_parent(snapshot))
                {
                    (None, Some(url)) => {
                        &self.load_metadata(metadata.table_name.clone(), url).await?
                    }
                    _ => metadata,
                };
            // An expiry may have cleared the parent's ID in `snapshot`.
            let original =
                metadata.snapshots.get(&snapshot.snapshot_id).map_or(snapshot, Box::as_ref);
            let Some(parent) = metadata.find_parent(original) else {
                return Result::<_>::Ok(None);
            };
            let list = self.load_unchecked_list(metadata, parent).await?;
            let counts = self.count_contents(metadata, parent, &list).await?;
            Ok(Some((counts, parent.summary.unwrap_or_default().totals)))
        };
        match count.await {
            Err(error) if error.kind == ErrorKind::MissingFile => Ok(None),
            // The log of a table that was moved names files that may be out of reach.
            Err(error)
                if !error.kind.is_transient() && metadata.find_parent(snapshot).is_none() =>
            {
                Ok(None)
            }
            counts => counts,
        }
    }
}
