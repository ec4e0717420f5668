//! Commits to a catalog that stores the location of each metadata file and can compare and swap it.

use std::sync::Arc;

use async_trait::async_trait;
use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result};
use uuid::Uuid;

use super::documents::{add_view_version, apply_updates};
use super::metadata_cleanup::{delete_old_metadata, is_cleanup_enabled};
use super::{
    CatalogChange, CommitError, CommitResult, Committer, MetadataFiles, StoredObject,
    report_missing_namespace,
};
use crate::ObjectKind;

/// A catalog's entry for one name.
pub(crate) struct Pointer {
    pub kind: ObjectKind,
    pub url: String,
    /// See [`StoredObject::token`].
    pub token: Value,
}

#[async_trait]
pub(crate) trait PointerStore: Send + Sync {
    async fn find_pointer(&self, namespace: &str, name: &str) -> Result<Option<Pointer>>;

    /// Returns `None` if there is no such namespace, and else its own location if it has one.
    async fn find_namespace(&self, namespace: &str) -> Result<Option<Option<String>>>;

    /// Returns the directory for the tables of a namespace without a location.
    fn derive_location(&self, _namespace: &str) -> Option<String> {
        None
    }

    /// See [`Committer::drops_unconditionally`].
    fn drops_unconditionally(&self) -> bool {
        true
    }

    /// See [`Committer::release_locks`].
    async fn release_locks(&self, _namespace: &str, _name: &str, _write_id: u64) -> Result<()> {
        Ok(())
    }

    /// Replaces `base`, or creates the name if that is `None`.
    async fn swap_pointer(
        &self,
        namespace: &str,
        name: &str,
        base: Option<&StoredObject>,
        next: &StoredObject,
    ) -> CommitResult;

    /// Applies a `change` that needs no metadata file.
    async fn change_name(
        &self,
        namespace: &str,
        name: &str,
        change: CatalogChange<'_>,
    ) -> CommitResult;
}

pub(crate) struct PointerCommitter {
    pub store: Arc<dyn PointerStore>,
    pub files: MetadataFiles,
}

impl PointerCommitter {
    /// The directory is new, because a dropped or renamed table keeps its own.
    async fn choose_location(&self, namespace: &str, name: &str) -> Result<String> {
        let directory = self.store.find_namespace(namespace).await?;
        let directory = directory
            .ok_or_else(|| report_missing_namespace(namespace))?
            .filter(|it| !it.is_empty());
        let directory =
            directory.or_else(|| self.store.derive_location(namespace)).ok_or_else(|| {
                let message = format!(
                    "schema \"{namespace}\" has no location; set catalog.warehouse in --config"
                );
                Error::new(ErrorKind::InvalidParameter, message)
            })?;
        self.files.storage.check_mount(&directory).await?;
        let name = name.replace(|it: char| !it.is_ascii_alphanumeric(), "_");
        Ok(format!("{}/{name:.100}-{}", directory.trim_end_matches('/'), Uuid::new_v4().simple()))
    }
}

/// Returns the metadata file that has replaced `url`, if the log of `current` shows it.
fn find_successor<'a>(current: &'a StoredObject, url: &str) -> Option<&'a str> {
    current.list_metadata_urls().skip_while(|it| *it != url).nth(1)
}

#[async_trait]
impl Committer for PointerCommitter {
    async fn load_object_below(
        &self,
        namespace: &str,
        name: &str,
        location: &str,
    ) -> Result<Option<StoredObject>> {
        let pointer = self.store.find_pointer(namespace, name).await?;
        let Some(Pointer { kind, url, token }) = pointer.filter(|it| it.url.starts_with(location))
        else {
            return Ok(None);
        };
        let Some(object) = self.files.load_object(kind, &url, None).await? else {
            self.files.storage.check_mount(&url).await?;
            return Err(Error::new(ErrorKind::MissingFile, format!("{url} does not exist")));
        };
        Ok(Some(StoredObject { token, ..object }))
    }

    async fn read_snapshot(&self, _: &str, table: &StoredObject, id: i64) -> Result<Value> {
        self.files.read_snapshot(table, id).await
    }

    async fn has_namespace(&self, namespace: &str) -> Result<bool> {
        Ok(self.store.find_namespace(namespace).await?.is_some())
    }

    fn drops_unconditionally(&self, _: &str) -> bool {
        self.store.drops_unconditionally()
    }

    async fn release_locks(&self, namespace: &str, name: &str, write_id: u64) -> Result<()> {
        self.store.release_locks(namespace, name, write_id).await
    }

    async fn stage_table(&self, namespace: &str, name: &str, mut draft: Value) -> Result<Value> {
        draft["location"] = self.choose_location(namespace, name).await?.into();
        Ok(draft)
    }

    async fn apply_change(
        &self,
        namespace: &str,
        name: &str,
        change: CatalogChange<'_>,
    ) -> CommitResult {
        let (kind, base, metadata) = match change {
            CatalogChange::CreateTable { staged, updates } => {
                (ObjectKind::Table, None, apply_updates(staged, None, &updates)?)
            }
            CatalogChange::UpdateTable { base, updates } => (
                ObjectKind::Table,
                Some(base),
                apply_updates(&base.metadata, Some(&base.url), &updates)?,
            ),
            CatalogChange::PutView { base, schema, version } => {
                let location = match base {
                    Some(_) => String::new(),
                    None => self.choose_location(namespace, name).await?,
                };
                (ObjectKind::View, base, add_view_version(base, &location, schema, version))
            }
            change => return self.store.change_name(namespace, name, change).await,
        };
        let parse_version =
            |it: &StoredObject| it.url.rsplit('/').next()?.split_once('-')?.0.parse::<u32>().ok();
        let version = base.and_then(parse_version).map_or(0, |it| it.saturating_add(1));
        let url = format!(
            "{}/{version:05}-{}.metadata.json",
            crate::get_metadata_directory(&metadata),
            Uuid::new_v4()
        );
        let next = StoredObject::new(kind, metadata.into(), url);
        let (content, reservation) = self.files.encode_file(base, &next.metadata).await?;
        self.files.storage.write_chunks(&next.url, content).await?;
        drop(reservation);
        let outcome = self.store.swap_pointer(namespace, name, base, &next).await;
        let is_unused = match (&outcome, base) {
            (Err(CommitError::NotSent(_)), _) => true,
            (Err(CommitError::Refused(_)), Some(base)) => {
                let current = self.load_object(namespace, name).await.ok().flatten();
                current.is_some_and(|it| {
                    find_successor(&it, &base.url).is_some_and(|it| it != next.url)
                })
            }
            _ => false,
        };
        if is_unused {
            _ = self.files.storage.delete_object(&next.url).await;
        } else if let Some(base) = base
            && outcome.is_ok()
            && is_cleanup_enabled(&next.metadata)
        {
            delete_old_metadata(&self.files, base, self.load_object(namespace, name)).await;
        }
        outcome
    }
}
