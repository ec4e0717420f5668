//! Commits to a warehouse in the Hadoop layout, by a conditional create of the next `vN.metadata.json`.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::try_join;
use object_store::{PutMode, PutPayload};
use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::{Storage, classify_error, is_failed_precondition, is_throttled};
use tokio::sync::OnceCell;
use tokio::time::timeout;
use uuid::Uuid;

use super::documents::{apply_updates, find_item};
use super::metadata_cleanup::{delete_old_versions, is_cleanup_enabled};
use super::pending_renames::PendingRenames;
use super::version_hint::update_version_hint;
use super::{
    AbortMarker, CatalogChange, CommitError, CommitResult, Committer, MetadataFiles, StoredObject,
    refuse_change,
};
use crate::ObjectKind;
use crate::hadoop::{MetadataDirectory, parse_foreign_version, report_deletion};

const CATALOG_NAME: &str = "a warehouse in the Hadoop layout";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A request gets one more second for each such size.
const MIN_BYTES_PER_SECOND: usize = 1 << 20;

pub(crate) struct HadoopCommitter {
    /// Has no trailing slash.
    url: String,
    storage: Storage,
    files: MetadataFiles,
    /// Set once the store has refused a second conditional create of one object.
    is_store_verified: OnceCell<()>,
    pending_renames: PendingRenames,
}

impl HadoopCommitter {
    pub(crate) fn new(url: String, files: MetadataFiles) -> Self {
        Self {
            url,
            storage: files.storage.clone(),
            files,
            is_store_verified: OnceCell::new(),
            pending_renames: PendingRenames::default(),
        }
    }

    /// The outer error is a timeout.
    async fn create_object(
        &self,
        url: &str,
        content: PutPayload,
    ) -> Result<object_store::Result<()>> {
        let (store, path) = self.storage.resolve(url)?;
        let limit = REQUEST_TIMEOUT
            + Duration::from_secs((content.content_length() / MIN_BYTES_PER_SECOND) as u64);
        let create = store.put_opts(&path, content, PutMode::Create.into());
        let reply = timeout(limit, create).await.map_err(|_| {
            Error::new(ErrorKind::Unavailable, format!("{url}: no response within {limit:?}"))
        })?;
        Ok(reply.map(drop))
    }

    /// Returns whether `metadata`, which is in `directory_url`, comes from Delta's UniForm or from a
    /// catalog with files in another directory. The next publication would discard a commit.
    async fn is_published_copy(&self, metadata: &Value, directory_url: &str) -> Result<bool> {
        let owner_url = crate::get_metadata_directory(metadata);
        if metadata["properties"]["delta-version"].is_string() {
            return Ok(true);
        } else if owner_url == directory_url {
            return Ok(false);
        }
        let objects = self.storage.list_children(&owner_url).await?.objects;
        let mut names = objects.iter().filter_map(|it| it.location.filename());
        Ok(names.any(|it| parse_foreign_version(it).is_some()))
    }

    /// Fails unless the store of `directory_url` enforces conditional creates.
    async fn verify_store(&self, directory_url: &str) -> Result<()> {
        let url = format!("{directory_url}/_shoal-probe-{}", Uuid::new_v4());
        self.storage.write_object(&url, "1".into()).await?;
        let reply = self.create_object(&url, "2".into()).await;
        _ = self.storage.delete_object(&url).await;
        match reply? {
            Err(error) if is_failed_precondition(&error) => Ok(()),
            Err(error) => Err(convert_create_error(error)),
            Ok(()) => {
                let message = format!(
                    "the store of {} overwrote an object despite If-None-Match, so concurrent commits would be lost; use a REST or SQL catalog",
                    self.url
                );
                Err(Error::new(ErrorKind::Unsupported, message))
            }
        }
    }
}

fn report_foreign_table(namespace: &str, name: &str) -> Error {
    let message = format!(
        "table \"{namespace}.{name}\" belongs to another catalog; write it through that catalog's URL"
    );
    Error::new(ErrorKind::Unsupported, message)
}

/// S3's 409 only reports a concurrent request, which may be a proxy's copy of the same one.
fn convert_create_error(error: object_store::Error) -> Error {
    match error {
        object_store::Error::AlreadyExists { .. } => {
            Error::new(ErrorKind::Unavailable, "the store has a concurrent request for the object")
        }
        error => classify_error(error),
    }
}

#[async_trait]
impl Committer for HadoopCommitter {
    async fn load_object_below(
        &self,
        namespace: &str,
        name: &str,
        _: &str,
    ) -> Result<Option<StoredObject>> {
        let directory = MetadataDirectory::new(
            self.storage.clone(),
            &format!("{}/{namespace}/{name}", self.url),
        );
        let listing = directory.list_latest_files().await?;
        if !listing.foreign_files.urls.is_empty() {
            return Err(report_foreign_table(namespace, name));
        }
        let Some(listed) = listing.current else {
            return self
                .storage
                .check_mount(&format!("{}/{namespace}", self.url))
                .await
                .map(|()| None);
        };
        let metadata_url = format!("{}/{namespace}/{name}/metadata", self.url);
        let (mut pending_urls, abort_markers) =
            self.pending_renames.wait_for_renames(&self.storage, &metadata_url).await?;
        let table = self.files.load_object(ObjectKind::Table, &listed.url, Some(listed.size));
        let table = table.await?.ok_or_else(|| report_deletion(&listed.url))?;
        if self.is_published_copy(&table.metadata, &metadata_url).await? {
            return Err(report_foreign_table(namespace, name));
        }
        let open_markers = abort_markers.iter().filter(|it| it.max_version >= listed.version);
        pending_urls.extend(open_markers.map(|it| it.url.clone()));
        let token = serde_json::json!([listed.version, listed.suffix]);
        Ok(Some(StoredObject { token, pending_urls, abort_markers, ..table }))
    }

    async fn read_snapshot(&self, _: &str, table: &StoredObject, id: i64) -> Result<Value> {
        self.files.read_snapshot(table, id).await
    }

    async fn abort_pending_commits(
        &self,
        namespace: &str,
        name: &str,
        table: &StoredObject,
    ) -> Result<()> {
        let mut temporary_urls = table.pending_urls.clone();
        temporary_urls.retain(|url| table.abort_markers.iter().all(|it| it.url != *url));
        if temporary_urls.is_empty() {
            self.pending_renames.wait_for_copies(&table.pending_urls).await;
            // The next load shows whether a version without changes has superseded this one.
            let change = CatalogChange::UpdateTable { base: table, updates: Vec::new() };
            return match self.apply_change(namespace, name, change).await {
                Err(CommitError::NotSent(error) | CommitError::Refused(error))
                    if error.kind != ErrorKind::WriteConflict =>
                {
                    Err(error)
                }
                _ => Ok(()),
            };
        }
        let url = format!("{}/{namespace}/{name}", self.url);
        if self.storage.find_local_path(&url).is_none() {
            // The base of a rename precedes its temporary file, and may be later than `table`.
            let directory = MetadataDirectory::new(self.storage.clone(), &url);
            let Some(latest) = directory.list_latest_files().await?.current else { return Ok(()) };
            let marker = AbortMarker::new(&format!("{url}/metadata"), latest.version + 1);
            self.storage.write_object(&marker.url, Default::default()).await?;
        }
        self.pending_renames.abort_renames(&self.storage, &temporary_urls).await
    }

    /// A namespace is a prefix, which exists as soon as it has a table.
    async fn has_namespace(&self, _: &str) -> Result<bool> {
        Ok(true)
    }

    async fn stage_table(&self, namespace: &str, name: &str, mut draft: Value) -> Result<Value> {
        draft["location"] = format!("{}/{namespace}/{name}", self.url).into();
        Ok(draft)
    }

    fn reads_directories(&self, _: &str) -> bool {
        true
    }

    fn drops_unconditionally(&self, _: &str) -> bool {
        false
    }

    /// A conditional create cannot require that the base still exists. Deleting the directory drops a
    /// table, so a late version would revive it without its files, or hide the next table of its name.
    async fn revoke_stray_commit(
        &self,
        namespace: &str,
        name: &str,
        snapshot_id: u64,
    ) -> Result<bool> {
        let url = format!("{}/{namespace}/{name}", self.url);
        let directory = MetadataDirectory::new(self.storage.clone(), &url);
        let listed = directory.list_latest_files().await?.current;
        let Some(listed) = listed.filter(|it| it.version > 1) else { return Ok(false) };
        let read_document = async |url: &str| {
            let table = self.files.load_object(ObjectKind::Table, url, Some(listed.size)).await?;
            Result::<_>::Ok(table.map(|it| it.metadata))
        };
        let base_url = format!("{url}/metadata/v{}.metadata.json", listed.version - 1);
        let (current, base) = try_join!(read_document(&listed.url), read_document(&base_url))?;
        let Some(current) = current.filter(|it| it["current-snapshot-id"] == snapshot_id) else {
            return Ok(false);
        };
        let is_stray = match base {
            Some(base) => base["table-uuid"] != current["table-uuid"],
            // A cleanup may delete the base, but not the current manifest list.
            None => {
                let snapshot = find_item(&current["snapshots"], "snapshot-id", &snapshot_id.into());
                match snapshot.and_then(|it| it["manifest-list"].as_str()) {
                    Some(list_url) => self.storage.head_optional(list_url).await?.is_none(),
                    None => false,
                }
            }
        };
        if is_stray {
            self.storage.delete_object(&listed.url).await?;
        }
        Ok(is_stray)
    }

    async fn announce_commit(&self, namespace: &str, name: &str, metadata: &Value) -> Result<()> {
        update_version_hint(&self.storage, format!("{}/{namespace}/{name}", self.url)).await?;
        if is_cleanup_enabled(metadata) {
            let directory_url = format!("{}/{namespace}/{name}/metadata", self.url);
            delete_old_versions(&self.storage, &directory_url, self.load_object(namespace, name))
                .await;
        }
        Ok(())
    }

    async fn apply_change(
        &self,
        namespace: &str,
        name: &str,
        change: CatalogChange<'_>,
    ) -> CommitResult {
        let (version, base, metadata) = match change {
            CatalogChange::CreateTable { staged, updates } => {
                (1, None, apply_updates(staged, None, &updates)?)
            }
            // Another writer's next version would have another name, so both could succeed.
            CatalogChange::UpdateTable { base, .. } if base.token[1] != ".metadata.json" => {
                return Err(refuse_change(CATALOG_NAME, "follow a compressed metadata file"));
            }
            CatalogChange::UpdateTable { base, updates } => (
                base.token[0].as_u64().unwrap_or_default() + 1,
                Some(base),
                apply_updates(&base.metadata, Some(&base.url), &updates)?,
            ),
            CatalogChange::PutView { .. } => {
                return Err(refuse_change(CATALOG_NAME, "store a view"));
            }
            _ => return Err(refuse_change(CATALOG_NAME, "drop or rename")),
        };
        let directory = format!("{}/{namespace}/{name}/metadata", self.url);
        self.is_store_verified.get_or_try_init(|| self.verify_store(&directory)).await?;
        for marker in base.iter().flat_map(|it| &it.abort_markers) {
            if marker.max_version + 1 < version {
                marker.check_versions(&self.files, &directory).await?;
            }
        }
        let url = format!("{directory}/v{version}.metadata.json");
        let (content, _reservation) = self.files.encode_file(base, &Arc::new(metadata)).await?;
        match self.create_object(&url, content).await.map_err(CommitError::Uncertain)? {
            Ok(()) => {}
            Err(error) if is_failed_precondition(&error) => {
                return Err(CommitError::create_conflict());
            }
            Err(error @ object_store::Error::AlreadyExists { .. }) => {
                return Err(CommitError::Refused(convert_create_error(error)));
            }
            // An uncertain creation is never sent again, unlike an update.
            Err(error) if base.is_none() && is_throttled(&error) => {
                return Err(CommitError::Refused(classify_error(error)));
            }
            Err(error) => return Err(CommitError::from_reply(classify_error(error))),
        }
        // The version may have been free only because it was old enough to be deleted.
        Err(CommitError::Uncertain(Error::new(
            ErrorKind::Unavailable,
            "the commit is not yet confirmed",
        )))
    }
}
