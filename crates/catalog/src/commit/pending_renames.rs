//! Waits for the commits in the Hadoop layout that are not conditional.
//!
//! Iceberg's `HadoopTables` writes `<uuid>.metadata.json`, checks that `vN.metadata.json` is absent, and
//! renames. On a local disk and on S3 the rename overwrites a version that was created after the check.
//! The temporary file exists from before the check until after the rename. So the content of a version
//! is final once the temporary files that were listed after its creation are gone. A rename fails once
//! its temporary file has been deleted, and its writer then repeats the commit. `abort_markers` has the exception.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_core::Result;
use shoal_storage::{ListRange, Storage};
use uuid::Uuid;

use super::AbortMarker;

/// A temporary file that stays for longer is deleted.
const RENAME_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A directory with more keys is listed by their first digit, concurrently.
const MAX_SINGLE_LISTING_KEYS: usize = 900;

/// When this node first listed each temporary file or marker, by its URL.
#[derive(Default)]
pub(super) struct PendingRenames(Mutex<HashMap<String, Instant>>);

impl PendingRenames {
    /// Returns the temporary files that can still overwrite a version that `directory_url` had before this call,
    /// and the markers of deleted ones.
    pub(super) async fn wait_for_renames(
        &self,
        storage: &Storage,
        directory_url: &str,
    ) -> Result<(Vec<String>, Vec<AbortMarker>)> {
        let names = list_names(storage, directory_url).await?;
        let wait_for_file = |name: &String| {
            let url = format!("{directory_url}/{name}");
            let listed_at = *self.0.lock().entry(url.clone()).or_insert_with(Instant::now);
            async move {
                while listed_at.elapsed() < RENAME_TIMEOUT {
                    if storage.head_optional(&url).await?.is_none() {
                        self.0.lock().remove(&url);
                        return Ok(None);
                    }
                    tokio::time::sleep(POLL_INTERVAL.max(listed_at.elapsed() / 4)).await;
                }
                Result::<_>::Ok(Some(url))
            }
        };
        let waits =
            Vec::from_iter(names.iter().filter(|it| is_temporary_name(it)).map(wait_for_file));
        let has_waited = !waits.is_empty();
        let urls = try_join_all(waits).await?.into_iter().flatten().collect();
        // A file that is gone may have been deleted by another node, which writes its marker first.
        let names = if has_waited { list_names(storage, directory_url).await? } else { names };
        let markers = names.iter().filter_map(|it| AbortMarker::parse_name(directory_url, it));
        Ok((urls, markers.collect()))
    }

    /// Deletes the temporary files `urls`.
    pub(super) async fn abort_renames(&self, storage: &Storage, urls: &[String]) -> Result<()> {
        try_join_all(urls.iter().map(|url| storage.delete_object(url))).await?;
        self.0.lock().retain(|url, _| !urls.contains(url));
        Ok(())
    }

    /// Waits for the copies of the deleted files whose markers have `urls`. One that arrives keeps its commit.
    pub(super) async fn wait_for_copies(&self, urls: &[String]) {
        for url in urls {
            let listed_at = *self.0.lock().entry(url.clone()).or_insert_with(Instant::now);
            tokio::time::sleep(RENAME_TIMEOUT.saturating_sub(listed_at.elapsed())).await;
        }
    }
}

fn is_temporary_name(name: &str) -> bool {
    name.ends_with(".metadata.json")
        && name.split('.').next().is_some_and(|it| Uuid::try_parse(it).is_ok())
}

/// Returns names that include all those which start with a hexadecimal digit.
async fn list_names(storage: &Storage, directory_url: &str) -> Result<Vec<String>> {
    if let Some(names) = storage.list_local_names(directory_url).await? {
        return Ok(names);
    }
    let can_list_ranges = storage.can_list_ranges(directory_url);
    let key_limit = can_list_ranges.then_some(MAX_SINGLE_LISTING_KEYS + 100);
    let range = ListRange { end_before: Some("g".into()), key_limit, ..ListRange::default() };
    let mut objects = storage.list_range(directory_url, range).await?;
    if can_list_ranges && objects.len() > MAX_SINGLE_LISTING_KEYS {
        let list_digit = |digit| {
            let range = ListRange { prefix: format!("{digit:x}"), ..ListRange::default() };
            storage.list_range(directory_url, range)
        };
        objects = try_join_all((0..16).map(list_digit)).await?.concat();
    }
    Ok(objects.iter().filter_map(|it| it.location.filename().map(String::from)).collect())
}
