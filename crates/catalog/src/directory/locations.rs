//! The files of a location whose columns and partition values a metastore declares.
//!
//! An object store has no directories, so a prefix without keys is an empty location. On a local disk a
//! missing directory is an error: it may have been renamed, or be on a mount that this node lacks.

use std::io::ErrorKind as IoErrorKind;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::{ScanContext, Split, WeakMap};
use shoal_storage::Storage;

use super::commit_markers::CommitReader;
use super::listing::{ListingDepth, list_directory};
use super::loader::{MARKER_MEMORY_DIVISOR, MAX_CONCURRENT_FOOTER_READS};
use super::{ListedFile, assign_group_ids};
use crate::decode_budget::DecodeBudget;
use crate::iceberg::ManifestCache;
use crate::index_memory::IndexMemory;
use crate::shared_lookup::SharedLookup;
use crate::{create_unsupported_error, run_decoder};

/// Estimates the memory of an entry of [`LocationLoader::row_counts`].
const ROW_COUNT_ENTRY_BYTES: u64 = 128;

/// The data files of one listing, in order of their paths.
pub(crate) type LocationFiles = Arc<[ListedFile]>;

pub(crate) struct LocationLoader {
    pub storage: Storage,
    budget: DecodeBudget,
    memory: Arc<IndexMemory>,
    /// Has no cache: `row_counts` keeps all that is needed of a footer.
    footers: ScanContext,
    commits: CommitReader,
    /// By [`ListedFile::compute_digest`].
    row_counts: Cache<u128, u64>,
    /// By URL.
    lookups: WeakMap<String, SharedLookup<LocationFiles>>,
}

impl LocationLoader {
    pub(crate) fn new(
        storage: Storage,
        manifests: &ManifestCache,
        memory_bytes: u64,
    ) -> Result<Self> {
        let marker_bytes = memory_bytes / MARKER_MEMORY_DIVISOR;
        Ok(Self {
            footers: ScanContext::new(storage.clone(), 0),
            commits: CommitReader::new(storage.clone(), marker_bytes)?,
            row_counts: Cache::new(
                ((memory_bytes - marker_bytes) / ROW_COUNT_ENTRY_BYTES) as usize,
            ),
            lookups: WeakMap::new(true),
            storage,
            budget: manifests.budget.clone(),
            memory: manifests.index_memory.clone(),
        })
    }

    /// Returns the committed files of a listing of `url` that began during this call.
    pub(crate) async fn list_files(&self, url: &str, depth: ListingDepth) -> Result<LocationFiles> {
        let lookup = self.lookups.get_or_create(url.to_owned());
        lookup.run_lookup(|_| self.list_committed_files(url, depth)).await
    }

    async fn list_committed_files(&self, url: &str, depth: ListingDepth) -> Result<LocationFiles> {
        let inode = self.find_inode(url).await?;
        let mut listing = list_directory(&self.storage, &self.memory, url, true).await?;
        let is_moved = self.find_inode(url).await? != inode;
        if !listing.has_objects {
            self.storage.report_absent_directory(url);
            if let Some(file) = self.find_single_file(url).await? {
                return Ok([file].into());
            }
            check_literal_url(url)?;
        }
        self.check_presence(url, inode.is_some() && !is_moved)?;
        for files in [&mut listing.files, &mut listing.commit_markers] {
            files.retain(|file| depth.includes_path(&file.url[url.len() + 1..]));
        }
        Ok(self.commits.select_committed_files(listing).await?.into())
    }

    /// Returns the names of the directories in `url`.
    pub(crate) async fn list_subdirectories(&self, url: &str) -> Result<Vec<String>> {
        let children = self.storage.list_children(url).await?.common_prefixes;
        if children.is_empty() {
            self.storage.report_absent_directory(url);
            check_literal_url(url)?;
            self.check_presence(url, self.find_inode(url).await?.is_some())?;
        }
        Ok(children.iter().filter_map(|it| it.filename()).map(String::from).collect())
    }

    fn check_presence(&self, url: &str, has_inode: bool) -> Result<()> {
        if has_inode || self.storage.find_local_path(url).is_none() {
            return Ok(());
        }
        let message = format!(
            "the directory {url} does not exist; if its table or partition is empty, create it"
        );
        Err(Error::new(ErrorKind::MissingFile, message))
    }

    /// Returns the device and the inode of `url`, or `None` unless it exists on a local disk. A listing
    /// omits the files that a rename moves away during it.
    pub(crate) async fn find_inode(&self, url: &str) -> Result<Option<(u64, u64)>> {
        let Some(path) = self.storage.find_local_path(url) else { return Ok(None) };
        let read_inode = move || match std::fs::metadata(&path) {
            Ok(metadata) => Ok(Some((metadata.dev(), metadata.ino()))),
            Err(error) if error.kind() == IoErrorKind::NotFound => Ok(None),
            Err(error) => {
                let kind = match error.kind() {
                    IoErrorKind::PermissionDenied => ErrorKind::PermissionDenied,
                    _ => ErrorKind::Unavailable,
                };
                Err(Error::new(kind, format!("cannot read {}: {error}", path.display())))
            }
        };
        run_decoder(self.storage.get_runtime(), read_inode).await
    }

    /// Returns the file at `url`, if there is one. An empty object is the marker of a directory.
    async fn find_single_file(&self, url: &str) -> Result<Option<ListedFile>> {
        if self.storage.resolve(url)?.1.is_root() {
            return Ok(None);
        }
        let object = match self.storage.head_optional(url).await {
            // A policy may permit only the keys below the location.
            Err(error) if error.kind == ErrorKind::PermissionDenied => None,
            object => object?,
        };
        Ok(object.filter(|it| it.size > 0).map(|it| ListedFile::new(url.to_owned(), &it)))
    }

    /// Returns each of `files` as a split without constants. It reads the footers that are new.
    pub(crate) async fn load_splits(&self, url: &str, files: &[ListedFile]) -> Result<Vec<Split>> {
        let reads = (0..files.len()).map(|index| self.load_row_count(url, &files[index]));
        let row_counts: Vec<_> =
            stream::iter(reads).buffered(MAX_CONCURRENT_FOOTER_READS).try_collect().await?;
        let files = Vec::from_iter(files.iter().zip(row_counts));
        let splits = files.iter().zip(assign_group_ids(&files));
        Ok(splits
            .map(|((file, count), group_id)| Split { group_id, ..file.create_split(*count) })
            .collect())
    }

    async fn load_row_count(&self, url: &str, file: &ListedFile) -> Result<u64> {
        let read_row_count = async {
            let summary = file.read_summary(url, &self.footers, &self.budget);
            Ok(Box::pin(summary).await?.row_count)
        };
        self.row_counts.get_or_insert_async(&file.compute_digest(), read_row_count).await
    }
}

/// Fails if other engines may find files at `url` although a listing has none.
fn check_literal_url(url: &str) -> Result<()> {
    let key = url.split_once("://").map_or(url, |it| it.1);
    if key.contains(['*', '?', '[', '{']) {
        return Err(create_unsupported_error(url, "a glob pattern as a location"));
    } else if key.contains("//") && !url.starts_with("file:") {
        return Err(create_unsupported_error(url, "a location with an empty segment"));
    }
    Ok(())
}
