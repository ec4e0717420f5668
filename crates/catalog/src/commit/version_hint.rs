//! Updates `version-hint.text` in the Hadoop layout. PyIceberg and DuckDB read only that file.

use std::time::Duration;

use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::Storage;
use tokio::time::{sleep, timeout};

use crate::hadoop::MetadataDirectory;

const MAX_WRITE_COUNT: usize = 8;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Repeats the update after each transient error, also once this call has timed out.
pub(super) async fn update_version_hint(storage: &Storage, table_url: String) -> Result<()> {
    let task_storage = storage.clone();
    let task = storage.get_runtime().spawn(async move {
        loop {
            match write_current_version(&task_storage, &table_url).await {
                Err(error) if error.kind.is_transient() => sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    });
    timeout(CONFIRMATION_TIMEOUT, task).await.ok().and_then(|it| it.ok()).unwrap_or_else(|| {
        Err(Error::new(ErrorKind::Unavailable, "version-hint.text is not yet updated"))
    })
}

/// A slower node may overwrite the hint, and then sees that.
async fn write_current_version(storage: &Storage, table_url: &str) -> Result<()> {
    let (directory, mut written) = (MetadataDirectory::new(storage.clone(), table_url), None);
    for _ in 0..MAX_WRITE_COUNT {
        let current = directory.list_latest_files().await?.current.map(|it| it.version);
        let Some(version) = current.filter(|_| current != written) else { break };
        let url = format!("{table_url}/metadata/version-hint.text");
        storage.write_object(&url, version.to_string().into()).await?;
        written = current;
    }
    Ok(())
}
