//! Deletes a table's old metadata files, if `write.metadata.delete-after-commit.enabled` asks for that.

use std::collections::HashSet;
use std::time::Duration;

use serde_json::Value;
use shoal_core::Result;
use shoal_storage::Storage;
use tokio::time::timeout;

use super::{StoredObject, parse_stored_document};

const CLEANUP_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn is_cleanup_enabled(metadata: &Value) -> bool {
    let value = metadata["properties"]["write.metadata.delete-after-commit.enabled"].as_str();
    value.is_some_and(|it| it.eq_ignore_ascii_case("true"))
}

/// Deletes the files that have left the log of the table that `load_table` reads after a commit. A later
/// commit deletes those that this call misses.
pub(super) async fn delete_old_metadata(
    storage: &Storage,
    load_table: impl Future<Output = Result<Option<StoredObject>>>,
) {
    let cleanup = async {
        match load_table.await?.filter(|it| is_cleanup_enabled(&it.metadata)) {
            Some(table) => delete_unlogged_files(storage, &table).await,
            None => Ok(()),
        }
    };
    if let Ok(Err(error)) = timeout(CLEANUP_TIMEOUT, cleanup).await {
        tracing::warn!(%error, "cannot delete a table's old metadata files");
    }
}

/// The log of the oldest file that `table` retains names the files that precede it.
async fn delete_unlogged_files(storage: &Storage, table: &StoredObject) -> Result<()> {
    let Some(oldest_url) = list_logged_urls(&table.metadata).next() else { return Ok(()) };
    let Some(content) = storage.read_optional(oldest_url).await? else { return Ok(()) };
    let oldest = parse_stored_document(storage, oldest_url, &content)?;
    if oldest["table-uuid"] != table.metadata["table-uuid"] {
        return Ok(());
    }
    let kept_urls =
        HashSet::<&str>::from_iter(list_logged_urls(&table.metadata).chain([&*table.url]));
    let mut urls = Vec::from_iter(list_logged_urls(&oldest));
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
