//! Deletes a table's old metadata files, if `write.metadata.delete-after-commit.enabled` asks for that.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use serde_json::Value;
use shoal_core::Result;
use shoal_storage::Storage;
use tokio::time::timeout;

use super::{MetadataFiles, StoredObject};
use crate::hadoop::parse_file_name;

const CLEANUP_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn is_cleanup_enabled(metadata: &Value) -> bool {
    let value = metadata["properties"]["write.metadata.delete-after-commit.enabled"].as_str();
    value.is_some_and(|it| it.eq_ignore_ascii_case("true"))
}

/// Deletes the files that have left the log of the table that `load_table` reads after a commit to `base`.
pub(super) async fn delete_old_metadata(
    files: &MetadataFiles,
    base: &StoredObject,
    load_table: impl Future<Output = Result<Option<StoredObject>>>,
) {
    let storage = &files.storage;
    run_cleanup(async {
        let table = load_table.await?.filter(|it| is_cleanup_enabled(&it.metadata));
        let Some(table) = table.filter(|it| it.get_uuid() == base.get_uuid()) else {
            return Ok(());
        };
        // The log of the oldest retained file lets this commit delete what earlier ones have missed.
        if let Some(url) = list_logged_urls(&table.metadata).next()
            && let Some(oldest) = files.load_object(table.kind, url, None).await?
            && oldest.get_uuid() == table.get_uuid()
        {
            delete_unlogged_files(storage, &table, &oldest.metadata).await?;
        }
        // After concurrent commits, that log may not reach back to the files that this one has displaced.
        delete_unlogged_files(storage, &table, &base.metadata).await
    })
    .await;
}

/// Deletes each `vN.metadata.json` in `directory_url` that precedes the log of the table that `load_table`
/// reads. No log names the version that an outdated commit has created again after its deletion.
pub(super) async fn delete_old_versions(
    storage: &Storage,
    directory_url: &str,
    load_table: impl Future<Output = Result<Option<StoredObject>>>,
) {
    let parse_version = |url: &str| Some(parse_file_name(url.rsplit('/').next()?)?.0);
    run_cleanup(async {
        let objects = storage.list_children(directory_url).await?.objects;
        let table = load_table.await?.filter(|it| is_cleanup_enabled(&it.metadata));
        let Some(table) = table else { return Ok(()) };
        let kept_urls = list_logged_urls(&table.metadata).chain([&*table.url]);
        let min_version = kept_urls.filter_map(parse_version).min().unwrap_or_default();
        let names = objects.iter().filter_map(|it| it.location.filename());
        let versions = BTreeSet::from_iter(names.filter_map(|it| Some((parse_version(it)?, it))));
        for (_, name) in versions.into_iter().take_while(|it| it.0 < min_version) {
            storage.delete_object(&format!("{directory_url}/{name}")).await?;
        }
        Ok(())
    })
    .await;
}

async fn run_cleanup(cleanup: impl Future<Output = Result<()>>) {
    if let Ok(Err(error)) = timeout(CLEANUP_TIMEOUT, cleanup).await {
        tracing::warn!(%error, "cannot delete a table's old metadata files");
    }
}

/// Deletes the files in the log of the metadata `earlier` that `table` does not retain.
async fn delete_unlogged_files(
    storage: &Storage,
    table: &StoredObject,
    earlier: &Value,
) -> Result<()> {
    let kept_urls =
        HashSet::<&str>::from_iter(list_logged_urls(&table.metadata).chain([&*table.url]));
    let mut urls = Vec::from_iter(list_logged_urls(earlier));
    urls.retain(|it| !kept_urls.contains(it) && it.contains(".metadata.json"));
    // Files are deleted oldest first, so those that exist are a suffix.
    let (mut start, mut end) = (0, urls.len());
    while start < end {
        let middle = start.midpoint(end);
        match storage.head_optional(urls[middle]).await? {
            Some(_) => end = middle,
            None => start = middle + 1,
        }
    }
    for url in &urls[start..] {
        storage.delete_object(url).await?;
    }
    Ok(())
}

/// Returns the URLs in the log of `metadata`, oldest first.
pub(super) fn list_logged_urls(metadata: &Value) -> impl Iterator<Item = &str> {
    let log = metadata["metadata-log"].as_array().into_iter().flatten();
    log.filter_map(|it| it["metadata-file"].as_str())
}
