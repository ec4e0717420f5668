//! Guards a table in the Hadoop layout against a rename whose temporary file was deleted too late.
//!
//! An object store renames by a copy, which may have begun, and then arrives at any later time. So an
//! empty marker first records the highest version that the copy can overwrite. No write commits until
//! versions without changes have superseded that one, and readers take the highest version. The late
//! copy then has no effect, so its own commit is lost. Later writes report that.

use chrono::{TimeDelta, Utc};
use shoal_core::{Error, ErrorKind, Result};
use uuid::Uuid;

use super::MetadataFiles;
use crate::ObjectKind;

const MARKER_SUFFIX: &str = ".aborted";
/// After this time, no write checks for the late copy.
const MARKER_LIFETIME: TimeDelta = TimeDelta::hours(1);

/// The file `<uuid>.<max_version>.aborted` in a table's metadata directory.
#[derive(Clone, Debug)]
pub(crate) struct AbortMarker {
    pub url: String,
    /// The highest version that the rename can overwrite.
    pub max_version: u64,
}

impl AbortMarker {
    pub(super) fn new(directory_url: &str, max_version: u64) -> Self {
        let url = format!("{directory_url}/{}.{max_version}{MARKER_SUFFIX}", Uuid::new_v4());
        Self { url, max_version }
    }

    pub(super) fn parse_name(directory_url: &str, name: &str) -> Option<Self> {
        let (id, version) = name.strip_suffix(MARKER_SUFFIX)?.split_once('.')?;
        Uuid::try_parse(id).ok()?;
        let max_version = version.parse::<u32>().ok()?.into();
        Some(Self { url: format!("{directory_url}/{name}"), max_version })
    }

    /// Fails if the copy has overwritten a superseded version. Otherwise it deletes an expired marker.
    pub(super) async fn check_versions(
        &self,
        files: &MetadataFiles,
        directory_url: &str,
    ) -> Result<()> {
        let mut previous = None;
        for version in self.max_version.saturating_sub(1)..=self.max_version + 1 {
            let url = format!("{directory_url}/v{version}.metadata.json");
            let table = files.load_object(ObjectKind::Table, &url, None).await?;
            let entry =
                table.as_ref().and_then(|it| it.metadata["metadata-log"].as_array()?.last());
            if let Some(((base_url, updated_at), entry)) = previous.zip(entry)
                && entry["timestamp-ms"] != updated_at
            {
                let message = format!(
                    "another writer's late rename has overwritten {base_url}, so the table lacks that writer's commit. Repeat that commit, and delete {} to allow writes again",
                    self.url
                );
                return Err(Error::new(ErrorKind::Corrupt, message));
            }
            previous = table.map(|it| (url, it.metadata["last-updated-ms"].clone()));
        }
        let marker = files.storage.head_optional(&self.url).await?;
        if marker.is_some_and(|it| it.last_modified + MARKER_LIFETIME < Utc::now()) {
            _ = files.storage.delete_object(&self.url).await;
        }
        Ok(())
    }
}
