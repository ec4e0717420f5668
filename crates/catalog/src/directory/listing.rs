//! Decides which objects of a directory are data files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::try_join;
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ListResult, ObjectMeta};
use rustc_hash::FxHashSet;
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::find_uuid;
use shoal_storage::{ListRange, Storage, is_hidden_name};

use super::ListedFile;
use super::commit_markers::is_commit_marker;
use super::pending_jobs::{PendingJobs, find_job_uuid, list_pending_jobs};
use super::table_formats::{
    detect_format_by_directory, detect_format_by_file, detect_format_in_path,
};
use super::table_jobs::check_staged_partitions;
use crate::create_unsupported_error;
use crate::index_memory::{IndexCharge, IndexMemory};

/// A directory with more data files is refused.
const MAX_FILE_COUNT: usize = 1_000_000;
/// What an object takes until its table is built, besides two copies of its path.
const LISTED_OBJECT_BYTES: usize = 400;

/// A lookup waits this long for a Spark job that has moved some of its files to make progress,
/// plus the time to copy the largest one: an object store moves a file by copying it.
const TASK_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_COPY_BYTES_PER_SECOND: u64 = 5 << 20;
const TASK_COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Which files below a directory are its data files.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum ListingDepth {
    /// Those directly in it, and those that Hive writes to subdirectories for a `UNION ALL`.
    Children,
    Descendants,
}

impl ListingDepth {
    /// `path` is relative to the directory.
    pub(super) fn includes_path(self, path: &str) -> bool {
        self == Self::Descendants || !path.contains('/') || path.starts_with("HIVE_UNION_SUBDIR_")
    }
}

/// The objects below a directory, in order of their paths.
pub(super) struct Listing {
    pub files: Vec<ListedFile>,
    pub commit_markers: Vec<ListedFile>,
    /// Whether there is any object, including the ignored ones.
    pub has_objects: bool,
    /// Covers the files, and the building of their table.
    pub charge: Arc<IndexCharge>,
}

/// `is_declared_parquet` is true if a metastore says that the files below `url` are Parquet.
pub(super) async fn list_directory(
    storage: &Storage,
    memory: &Arc<IndexMemory>,
    url: &str,
    is_declared_parquet: bool,
) -> Result<Listing> {
    let list = || list_files(storage, memory, url, is_declared_parquet);
    wait_for_jobs(url, list().await?, list).await
}

/// Calls `list` until each job of `stalled_files` has made progress, and returns the last listing. Fails
/// if one makes none, because the listing then does not show whether it has finished.
pub(super) async fn wait_for_jobs<T, F: Future<Output = Result<(T, Vec<(String, u64)>)>>>(
    url: &str,
    (mut listing, mut stalled_files): (T, Vec<(String, u64)>),
    list: impl Fn() -> F,
) -> Result<T> {
    // It is measured before a listing, which may itself take longer than the timeout.
    let (started_at, mut waited_time) = (Instant::now(), Duration::ZERO);
    while let Some((path, size)) = stalled_files.iter().max_by_key(|(_, size)| size) {
        let copy_time = Duration::from_secs(size / MIN_COPY_BYTES_PER_SECOND);
        if waited_time > TASK_COMMIT_TIMEOUT + copy_time {
            let feature = format!(
                "a Spark job that has moved some files but not {path}, so it is either running or \
                 has finished after a failed attempt; once it has finished, delete the _temporary \
                 directory"
            );
            return Err(create_unsupported_error(url, feature));
        }
        tokio::time::sleep(TASK_COMMIT_POLL_INTERVAL.max(waited_time / 10)).await;
        waited_time = started_at.elapsed();
        let (latest_listing, latest_files) = list().await?;
        listing = latest_listing;
        stalled_files = select_stalled_files(&stalled_files, &latest_files);
    }
    Ok(listing)
}

/// Returns the `previous_files` of the jobs that have the same files, of the same sizes, in `latest_files`.
fn select_stalled_files(
    previous_files: &[(String, u64)],
    latest_files: &[(String, u64)],
) -> Vec<(String, u64)> {
    let [previous, latest] = [previous_files, latest_files].map(FxHashSet::from_iter);
    let changed_files = previous.symmetric_difference(&latest);
    let running_jobs = FxHashSet::from_iter(changed_files.map(|(path, _)| find_job_uuid(path)));
    let is_stalled = |(path, _): &&(String, u64)| !running_jobs.contains(&find_job_uuid(path));
    previous_files.iter().filter(is_stalled).cloned().collect()
}

/// Lists `url` once. Also returns the `ambiguous_files` of its pending jobs.
async fn list_files(
    storage: &Storage,
    memory: &Arc<IndexMemory>,
    url: &str,
    is_declared_parquet: bool,
) -> Result<(Listing, Vec<(String, u64)>)> {
    metrics::counter!("shoal_catalog_directory_listings_total").increment(1);
    let (_, directory) = storage.resolve(url)?;
    let (mut files, mut commit_markers) = (Vec::new(), Vec::new());
    let charge = Arc::new(memory.create_charge(0));
    let (page_charge, owned_url) = (Arc::clone(&charge), url.to_owned());
    let check_page = move |page: &[ObjectMeta]| {
        let sizes = page.iter().map(|it| LISTED_OBJECT_BYTES + 2 * it.location.as_ref().len());
        page_charge.try_grow(&owned_url, sizes.sum())
    };
    let range = ListRange { check_page: Some(Arc::new(check_page)), ..ListRange::default() };
    let (mut objects, numbered) =
        try_join!(storage.list_range(url, range), storage.list_numbered_files(url))?;
    // Polars and DataFusion write `a.parquet` to a local disk as `a.parquet#1`, and then rename it.
    objects.extend(numbered.into_iter().filter(|it| !it.location.as_ref().contains(".parquet#")));
    objects.sort_by(|left, right| left.location.cmp(&right.location));
    let paths = Vec::from_iter(
        objects.iter().filter_map(|it| Some((strip_directory(it, &directory)?, it))),
    );
    let sizes = Vec::from_iter(paths.iter().map(|(path, object)| (*path, object.size)));
    check_staged_partitions(url, &sizes)?;
    let PendingJobs { uuids: pending_jobs, ambiguous_files } =
        list_pending_jobs(&sizes, FxHashSet::default());
    let has_objects = !paths.is_empty();
    let is_pending = |name| {
        !pending_jobs.is_empty() && find_uuid(name).is_some_and(|it| pending_jobs.contains(it))
    };
    for (path, object) in paths {
        // A declared table may have data files in a subdirectory called `metadata`.
        let checked_path = match is_declared_parquet && !path.contains(".metadata.json") {
            true => &path.split('/').filter(|it| *it != "metadata").join("/"),
            false => path,
        };
        if let Some(format) = detect_format_in_path(checked_path) {
            return Err(create_unsupported_error(url, format));
        }
        let (directories, name) = path.rsplit_once('/').unwrap_or(("", path));
        let create_file = || ListedFile::new(format!("{url}/{path}"), object);
        if directories.split('/').any(is_hidden) || is_pending(name) {
            continue;
        } else if is_commit_marker(name) {
            commit_markers.push(create_file());
        } else if !is_hidden(name) && !is_directory_marker(object, &objects) {
            files.push(create_file());
        }
    }
    if files.len() > MAX_FILE_COUNT {
        let message = format!("{url} has {} files; the limit is {MAX_FILE_COUNT}", files.len());
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    Ok((Listing { files, commit_markers, has_objects, charge }, ambiguous_files))
}

/// Returns the path of `object` relative to `directory`, which may be the root of a bucket.
pub(super) fn strip_directory<'a>(object: &'a ObjectMeta, directory: &Path) -> Option<&'a str> {
    let path = object.location.as_ref().strip_prefix(directory.as_ref())?;
    if directory.is_root() { Some(path) } else { path.strip_prefix('/') }
}

/// An empty object is a marker unless it is named like a data file. A listing drops the final slash
/// of a key, so the marker of a directory named `*.parquet` is known only by the keys below it.
fn is_directory_marker(object: &ObjectMeta, sorted_objects: &[ObjectMeta]) -> bool {
    let has_descendant = || {
        let prefix = format!("{}/", object.location);
        let index = sorted_objects.partition_point(|other| other.location.as_ref() < &*prefix);
        sorted_objects.get(index).is_some_and(|other| other.location.as_ref().starts_with(&prefix))
    };
    object.size == 0 && (object.location.extension() != Some("parquet") || has_descendant())
}

/// Returns whether a directory with these `children` looks like a table, without listing deeper.
pub(super) fn has_data_children(children: &ListResult) -> bool {
    let directories = || children.common_prefixes.iter().filter_map(|path| path.filename());
    let files = || children.objects.iter().filter_map(|object| object.location.filename());
    directories().all(|name| detect_format_by_directory(name).is_none())
        && files().all(|name| detect_format_by_file(name).is_none())
        && directories().chain(files()).any(|name| !is_hidden(name))
}

/// Hadoop renames a finished copy.
pub(super) fn is_hidden(name: &str) -> bool {
    is_hidden_name(name) || name.ends_with("._COPYING_")
}
