//! A directory that has both Iceberg's metadata and a Delta log. One of them is a mirror of the other,
//! or remains from a migration, and so may lack commits.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde_json::Value;
use shoal_core::{ErrorKind, Result};
use shoal_storage::Storage;

use crate::create_unsupported_error;
use crate::delta::{has_log, list_log, parse_version};
use crate::iceberg::TableMetadata;

/// On an object store, the absence of a Delta log beside an Iceberg table is checked at this interval.
const ABSENCE_LIFETIME: Duration = Duration::from_secs(10);
/// Apache XTable writes this key with each commit to a mirror.
const XTABLE_KEY: &str = "XTABLE_METADATA";

/// Finds the Delta log of one directory.
#[derive(Default)]
pub(crate) struct DeltaLogDetector {
    /// The start of the latest listing, if that found no log.
    absent_at: Mutex<Option<Instant>>,
}

impl DeltaLogDetector {
    pub(crate) async fn has_log(&self, storage: &Storage, url: &str) -> Result<bool> {
        let (started_at, is_local) = (Instant::now(), storage.find_local_path(url).is_some());
        if !is_local && self.absent_at.lock().is_some_and(|it| it.elapsed() < ABSENCE_LIFETIME) {
            return Ok(false);
        }
        let has_log = match has_log(storage, url).await {
            // A policy may permit only the directories of Iceberg's files.
            Err(error) if error.kind == ErrorKind::PermissionDenied => false,
            has_log => has_log?,
        };
        *self.absent_at.lock() = (!has_log).then_some(started_at);
        Ok(has_log)
    }
}

/// Returns whether the Delta log at `url` has commits that `metadata` is known to mirror later. Fails if
/// it has a later commit and nothing shows which of the two is the table.
pub(crate) async fn is_delta_ahead(
    storage: &Storage,
    url: &str,
    metadata: &TableMetadata,
) -> Result<bool> {
    let files = list_log(storage, url, "").await?;
    let commits = files
        .iter()
        .filter(|it| it.location.filename().is_some_and(|it| !it.contains(".checkpoint.")));
    let Some((version, file)) = commits.filter_map(|it| Some((parse_version(it)?, it))).next_back()
    else {
        return Ok(false);
    };
    if let Some(mirrored_version) = metadata.delta_version {
        return Ok(version > mirrored_version);
    }
    let name = file.location.filename().unwrap_or_default();
    let content = storage.read(&format!("{url}/_delta_log/{name}")).await?;
    // A copy of the directory changes the modification time, but not the time in the commit.
    let (mut committed_at_ms, mut is_mirror) = (file.last_modified.timestamp_millis(), false);
    for action in
        serde_json::Deserializer::from_slice(&content).into_iter::<Value>().map_while(|it| it.ok())
    {
        committed_at_ms = action["commitInfo"]["timestamp"].as_i64().unwrap_or(committed_at_ms);
        is_mirror |= action["metaData"]["configuration"].get(XTABLE_KEY).is_some();
    }
    if is_mirror || committed_at_ms <= metadata.last_updated_ms {
        return Ok(false);
    }
    let feature = format!(
        "a Delta log whose version {version} is later than the Iceberg metadata {}; delete or move \
         the one that is obsolete",
        metadata.url
    );
    Err(create_unsupported_error(url, feature))
}
