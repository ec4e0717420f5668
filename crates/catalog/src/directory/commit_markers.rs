//! Databricks' commit protocol for directories.
//!
//! A job writes `_started_<id>`, then files named `part-N-tid-<id>-…` in place, and then
//! `_committed_<id>`, which lists the files that it added and removed. The removed files, and those
//! of failed task attempts, remain until a `VACUUM`.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Deserialize;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::Storage;

use super::ListedFile;
use super::listing::Listing;
use crate::memory::{MemoryCache, MemorySize, create_cache};

const STARTED_PREFIX: &str = "_started_";
const COMMITTED_PREFIX: &str = "_committed_";
const MAX_CONCURRENT_READS: usize = 64;

pub(super) fn is_commit_marker(name: &str) -> bool {
    name.starts_with(STARTED_PREFIX) || name.starts_with(COMMITTED_PREFIX)
}

/// The content of a `_committed_` marker: names of files in its directory.
#[derive(Default, Deserialize)]
struct Commit {
    added: Option<FxHashSet<String>>,
    #[serde(default)]
    removed: Vec<String>,
}

impl MemorySize for Commit {
    fn get_memory_bytes(&self) -> usize {
        let names = self.added.iter().flatten().chain(&self.removed);
        names.map(|name| size_of::<String>() + name.len()).sum()
    }
}

/// Reads each version of a marker once.
pub(super) struct CommitReader {
    storage: Storage,
    commits: MemoryCache<ListedFile, Commit>,
}

impl CommitReader {
    pub(super) fn new(storage: Storage, memory_bytes: u64) -> Result<Self> {
        Ok(Self { storage, commits: create_cache(memory_bytes)? })
    }

    /// Returns the files of `listing` that its markers do not exclude.
    pub(super) async fn select_committed_files(&self, listing: Listing) -> Result<Vec<ListedFile>> {
        let Listing { mut files, commit_markers, .. } = listing;
        if commit_markers.is_empty() {
            return Ok(files);
        }
        // Jobs are identified by their directory and ID.
        let (mut started_jobs, mut committed_jobs, mut reads) =
            (FxHashSet::default(), Vec::new(), Vec::new());
        for marker in &commit_markers {
            let (directory, name) = marker.split_url();
            started_jobs.extend(name.strip_prefix(STARTED_PREFIX).map(|id| (directory, id)));
            if let Some(id) = name.strip_prefix(COMMITTED_PREFIX) {
                committed_jobs.push((directory, id));
                reads.push(self.load_commit(marker));
            }
        }
        let commits: Vec<_> =
            stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let commits: FxHashMap<_, _> = committed_jobs.into_iter().zip(commits).collect();
        let mut removed_files = FxHashSet::default();
        for (&(directory, _), commit) in &commits {
            removed_files.extend(commit.removed.iter().map(|name| (directory, name.as_str())));
        }
        files.retain(|file| {
            let (directory, name) = file.split_url();
            let is_committed = |id| match commits.get(&(directory, id)) {
                Some(commit) => commit.added.as_ref().is_none_or(|added| added.contains(name)),
                None => !started_jobs.contains(&(directory, id)),
            };
            name.split('-').skip_while(|&part| part != "tid").nth(1).is_none_or(is_committed)
                && !removed_files.contains(&(directory, name))
        });
        Ok(files)
    }

    async fn load_commit(&self, marker: &ListedFile) -> Result<Arc<Commit>> {
        if marker.size == 0 {
            return Ok(Arc::default());
        }
        let load = async {
            let json = self.storage.read(&marker.url).await?;
            serde_json::from_slice(&json).map(Arc::new).map_err(|error| {
                let message = format!("invalid Databricks commit marker {}: {error}", marker.url);
                Error::new(ErrorKind::Corrupt, message)
            })
        };
        self.commits.get_or_insert_async(marker, load).await
    }
}
