//! The commits that another catalog writes beside a table in the Hadoop layout.
//!
//! Such a catalog writes the metadata file first, and then commits it in its own database. So the
//! file alone does not say whether the commit succeeded.

use std::sync::Arc;

use futures::try_join;
use parking_lot::Mutex;
use shoal_core::{ErrorKind, Result, TableVersion};
use shoal_scan::WeakMap;
use tokio::sync::OnceCell;

use crate::hadoop::ForeignFiles;
use crate::iceberg::{CurrentState, ManifestCache, TableMetadata};

/// What a metadata file of another catalog says of its commit.
#[derive(Clone)]
pub(crate) struct ForeignCommit {
    pub url: String,
    table_id: u64,
    last_updated_ms: i64,
    /// The `last-updated-ms` of the versions that it was derived from.
    ancestor_times_ms: Vec<i64>,
    state: CurrentState,
    manifest_list_url: Option<String>,
}

impl ForeignCommit {
    /// Returns whether the commit is later than `published`, and changes what queries read.
    pub(crate) fn is_unpublished(&self, published: &TableMetadata) -> bool {
        // pyiceberg records when a snapshot was staged, which may precede the commit before it.
        let is_later = self.last_updated_ms > published.last_updated_ms
            || self.ancestor_times_ms.contains(&published.last_updated_ms);
        self.table_id == published.table_id && is_later && !published.matches_state(&self.state)
    }
}

/// A file that is incomplete or deleted is not a commit.
fn is_incomplete_or_deleted(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::Corrupt | ErrorKind::MissingFile)
}

/// Reads the files of each version once.
pub(crate) struct ForeignCommits {
    manifests: Arc<ManifestCache>,
    /// Concurrent lookups share the load of the same files, and wait for no other.
    loads: WeakMap<Vec<String>, OnceCell<Result<Vec<ForeignCommit>>>>,
    loaded: Mutex<(ForeignFiles, Vec<ForeignCommit>)>,
}

impl ForeignCommits {
    pub(crate) fn new(manifests: Arc<ManifestCache>) -> Self {
        Self { manifests, loads: WeakMap::new(true), loaded: Mutex::default() }
    }

    /// Returns the commits of `files`, earliest first: a later one may have lost the race against it.
    pub(crate) async fn load_commits(
        &self,
        files: &ForeignFiles,
        published: &TableMetadata,
    ) -> Result<Vec<ForeignCommit>> {
        if let (loaded_files, commits) = &*self.loaded.lock()
            && loaded_files == files
        {
            return Ok(commits.clone());
        }
        let load = self.loads.get_or_create(files.urls.clone());
        load.get_or_init(|| self.read_commits(files, published)).await.clone()
    }

    async fn read_commits(
        &self,
        files: &ForeignFiles,
        published: &TableMetadata,
    ) -> Result<Vec<ForeignCommit>> {
        let mut commits = Vec::new();
        for url in &files.urls {
            let metadata = match self.manifests.load_metadata(None, url).await {
                Ok(metadata) => metadata,
                Err(error) if is_incomplete_or_deleted(error.kind) => continue,
                Err(error) => {
                    // A lifecycle rule may have archived the files of the table's former catalog.
                    if error.kind == ErrorKind::PermissionDenied
                        && !self.is_newer_file(url, &published.url).await?
                    {
                        continue;
                    }
                    return Err(error);
                }
            };
            let snapshot = metadata.select_snapshot(&TableVersion::Current).ok().flatten();
            commits.push(ForeignCommit {
                url: url.clone(),
                table_id: metadata.table_id,
                last_updated_ms: metadata.last_updated_ms,
                ancestor_times_ms: metadata.list_version_times(),
                state: metadata.get_current_state(),
                manifest_list_url: snapshot.and_then(|it| it.manifest_list.clone()),
            });
        }
        commits.sort_by_key(|commit| commit.last_updated_ms);
        // An incomplete file may still be written.
        if commits.len() == files.urls.len() {
            *self.loaded.lock() = (files.clone(), commits.clone());
        }
        Ok(commits)
    }

    /// A writer that learns of its commit's failure deletes the manifest list, and leaves the
    /// metadata file.
    pub(crate) async fn is_manifest_list_deleted(&self, commit: &ForeignCommit) -> Result<bool> {
        let Some(url) = &commit.manifest_list_url else { return Ok(false) };
        Ok(self.manifests.storage.head_optional(url).await?.is_none())
    }

    async fn is_newer_file(&self, url: &str, other_url: &str) -> Result<bool> {
        let storage = &self.manifests.storage;
        let (file, other) =
            try_join!(storage.head_optional(url), storage.head_optional(other_url))?;
        Ok(file.map(|it| it.last_modified) > other.map(|it| it.last_modified))
    }

    /// Returns whether the metadata file at `url` exists and has the state of `commit`.
    pub(crate) async fn is_copy_of_commit(
        &self,
        url: &str,
        commit: &ForeignCommit,
    ) -> Result<bool> {
        match self.manifests.load_metadata(None, url).await {
            Ok(metadata) => Ok(metadata.last_updated_ms == commit.last_updated_ms
                && metadata.matches_state(&commit.state)),
            Err(error) if is_incomplete_or_deleted(error.kind) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Omits `commit`, which failed or was reverted, from later results of [`Self::load_commits`].
    pub(crate) fn discard_commit(&self, commit: &ForeignCommit) {
        self.loaded.lock().1.retain(|other| other.url != commit.url);
    }
}
