//! Lists the directory `_delta_log`.

use object_store::ObjectMeta;
use shoal_core::Result;
use shoal_storage::{ListRange, Storage};

pub(super) const LOG_DIRECTORY: &str = "_delta_log";

/// Each name of a version's file begins with the 20 digits of the version. The character after `9`
/// ends them, before `_sidecars` and `_staged_commits`.
const END_OF_VERSIONS: &str = ":";
const VERSION_LENGTH: usize = 20;

/// Returns what sorts just before the names of the files of `version`.
pub(super) fn format_version(version: u64) -> String {
    format!("{version:0VERSION_LENGTH$}")
}

/// Returns the version of a commit or a checkpoint.
pub(crate) fn parse_version(file: &ObjectMeta) -> Option<u64> {
    let (version, suffix) = file.location.filename()?.split_at_checked(VERSION_LENGTH)?;
    let is_checkpoint = suffix.starts_with(".checkpoint.")
        && (suffix.ends_with(".parquet") || suffix.ends_with(".json"));
    version.parse().ok().filter(|_| suffix == ".json" || is_checkpoint)
}

async fn list_range(
    storage: &Storage,
    table_url: &str,
    range: ListRange,
) -> Result<Vec<ObjectMeta>> {
    let range = ListRange { end_before: Some(END_OF_VERSIONS.to_owned()), ..range };
    let mut files = storage.list_range(&format!("{table_url}/{LOG_DIRECTORY}"), range).await?;
    // An unfinished file, such as `<version>.json#1`, would pass for the finished one in a URL.
    let is_plain = |name: &str| !name.contains(['#', '?', '%']);
    files.retain(|file| {
        let mut parts = file.location.as_ref().rsplit('/');
        parts.next().is_some_and(is_plain) && parts.next() == Some(LOG_DIRECTORY)
    });
    Ok(files)
}

/// Returns the files of versions whose names sort after `start`, in order.
pub(crate) async fn list_log(
    storage: &Storage,
    table_url: &str,
    start: &str,
) -> Result<Vec<ObjectMeta>> {
    metrics::counter!("shoal_catalog_lookups_total").increment(1);
    let start_after = Some(start.max("0").to_owned());
    list_range(storage, table_url, ListRange { start_after, ..ListRange::default() }).await
}

/// Returns the commit and the checkpoint files of `version`, in order.
pub(super) async fn list_version(
    storage: &Storage,
    table_url: &str,
    version: u64,
) -> Result<Vec<ObjectMeta>> {
    let range = ListRange { prefix: format_version(version), ..ListRange::default() };
    let mut files = list_range(storage, table_url, range).await?;
    files.retain(|it| parse_version(it) == Some(version));
    Ok(files)
}

/// Returns whether the directory at `table_url` has a log with a version, from one page of its listing.
pub(crate) async fn has_log(storage: &Storage, table_url: &str) -> Result<bool> {
    let range = ListRange {
        prefix: "0".to_owned(),
        first_page_size: Some(8),
        key_limit: Some(1),
        ..ListRange::default()
    };
    Ok(!list_range(storage, table_url, range).await?.is_empty())
}
