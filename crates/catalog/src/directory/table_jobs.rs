//! The Spark jobs that write to the partitions of a table. Their temporary files are in the table's
//! directory, which a listing of partitions omits. So it is listed before and after them.

use futures::{StreamExt, TryStreamExt, stream, try_join};
use rustc_hash::FxHashSet;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::{ListRange, Storage};

use super::ListedFile;
use super::listing::{strip_directory, wait_for_jobs};
use super::pending_jobs::{
    TEMPORARY_DIRECTORY, find_job_uuid, list_destination_directories, list_pending_jobs,
};
use super::table_formats::detect_format_in_path;
use crate::create_unsupported_error;

/// An `INSERT OVERWRITE` with dynamic partitions replaces each partition by a subdirectory of this.
const STAGING_PREFIX: &str = ".spark-staging-";
const STREAMING_LOG_DIRECTORY: &str = "_spark_metadata/";
const MAX_CONCURRENT_LISTINGS: usize = 32;

/// The paths, relative to the table's directory, and the sizes of the files that jobs have not moved.
pub(crate) struct JobFiles(Vec<(String, u64)>);

impl JobFiles {
    /// Fails if a log in `url` says which files are committed.
    pub(crate) async fn list(storage: &Storage, url: &str) -> Result<Self> {
        let list = |prefix| list_by_prefix(storage, url, prefix);
        let listings = try_join!(
            list(TEMPORARY_DIRECTORY),
            list(STAGING_PREFIX),
            list(STREAMING_LOG_DIRECTORY)
        );
        let (temporary_files, staged_files, log_files) = match listings {
            // A policy may permit only the listing of partitions.
            Err(error) if error.kind == ErrorKind::PermissionDenied => Default::default(),
            listings => listings?,
        };
        match log_files.iter().find_map(|(path, _)| detect_format_in_path(path)) {
            Some(format) => Err(create_unsupported_error(url, format)),
            None => Ok(Self([temporary_files, staged_files].concat())),
        }
    }

    /// Returns the UUIDs of the jobs that have some of `files`, and had not finished when `self` was
    /// listed. `files` were listed after that. Fails if such a job replaces partitions, whose previous
    /// files it has deleted.
    pub(crate) async fn list_unfinished_jobs(
        &self,
        storage: &Storage,
        url: &str,
        files: &[&ListedFile],
    ) -> Result<FxHashSet<String>> {
        let listed_jobs = FxHashSet::from_iter(files.iter().filter_map(|it| it.find_job_uuid()));
        if listed_jobs.is_empty() {
            return Ok(FxHashSet::default());
        }
        let latest = Self::list(storage, url).await?;
        let is_listed = |(path, _): &&(String, u64)| {
            find_job_uuid(path).is_some_and(|it| listed_jobs.contains(it))
        };
        let [before, after] =
            [self, &latest].map(|it| FxHashSet::from_iter(it.0.iter().filter(is_listed)));
        let changed_files = Vec::from_iter(before.symmetric_difference(&after).copied());
        // The files of a failed attempt may remain in the staging directory's own `_temporary`.
        let staged_files = after.iter().filter(|it| !it.0.contains(TEMPORARY_DIRECTORY));
        if changed_files.iter().chain(staged_files).any(|it| it.0.starts_with(STAGING_PREFIX)) {
            return Err(report_partial_overwrite(url));
        }
        let mut uuids =
            FxHashSet::from_iter(changed_files.iter().filter_map(|it| find_job_uuid(&it.0)));
        let is_stalled = |path: &str| {
            path.starts_with(TEMPORARY_DIRECTORY)
                && find_job_uuid(path).is_some_and(|it| !uuids.contains(it))
        };
        let stalled_files = Vec::from_iter(
            after.iter().filter(|it| is_stalled(&it.0)).map(|it| (it.0.as_str(), it.1)),
        );
        let stalled_jobs = list_stalled_jobs(storage, url, stalled_files).await?;
        uuids.extend(stalled_jobs.iter().map(String::as_str));
        Ok(uuids.into_iter().map(str::to_owned).collect())
    }
}

/// Fails if a job has replaced some partitions of the directory `url`, and has staged files for others.
/// `objects` are the relative paths and the sizes of all its files.
pub(super) fn check_staged_partitions(url: &str, objects: &[(&str, u64)]) -> Result<()> {
    let paths = || objects.iter().map(|it| it.0).filter(|it| !it.contains(TEMPORARY_DIRECTORY));
    let destinations =
        paths().filter_map(|it| Some(it.strip_prefix(STAGING_PREFIX)?.split_once('/')?.1));
    let mut destinations = FxHashSet::from_iter(destinations);
    if destinations.is_empty() {
        return Ok(());
    }
    let mut moved_jobs = FxHashSet::default();
    for path in paths().filter(|it| !it.starts_with(STAGING_PREFIX)) {
        // An object store moves a file by copying and then deleting it.
        destinations.remove(path);
        moved_jobs.extend(find_job_uuid(path));
    }
    match destinations.into_iter().filter_map(find_job_uuid).any(|it| moved_jobs.contains(it)) {
        true => Err(report_partial_overwrite(url)),
        false => Ok(()),
    }
}

fn report_partial_overwrite(url: &str) -> Error {
    let message = format!(
        "an INSERT OVERWRITE has replaced only some partitions of {url}; run the query again, \
         or repeat that statement if it has failed and delete its {STAGING_PREFIX}* directory"
    );
    Error::new(ErrorKind::WriteConflict, message)
}

/// Returns the UUIDs of those jobs of `temporary_files` that are unfinished. Each has moved some files.
async fn list_stalled_jobs(
    storage: &Storage,
    url: &str,
    temporary_files: Vec<(&str, u64)>,
) -> Result<Vec<String>> {
    let list_destination =
        |directory: String| async move { list_by_prefix(storage, url, &directory).await };
    let listings =
        stream::iter(list_destination_directories(&temporary_files)).map(list_destination);
    let moved_files: Vec<_> = listings.buffered(MAX_CONCURRENT_LISTINGS).try_concat().await?;
    let moved_jobs = temporary_files.iter().filter_map(|it| find_job_uuid(it.0)).collect();
    let mut objects = temporary_files;
    objects.extend(moved_files.iter().map(|(path, size)| (path.as_str(), *size)));
    let pending_jobs = list_pending_jobs(&objects, moved_jobs);
    let list_again =
        || async { Ok(((), list_by_prefix(storage, url, TEMPORARY_DIRECTORY).await?)) };
    wait_for_jobs(url, ((), pending_jobs.ambiguous_files), list_again).await?;
    Ok(pending_jobs.uuids.into_iter().map(str::to_owned).collect())
}

/// Returns the relative paths and the sizes of the files in the subdirectories of `url` whose paths start
/// with `prefix`.
async fn list_by_prefix(storage: &Storage, url: &str, prefix: &str) -> Result<Vec<(String, u64)>> {
    let mut objects = Vec::new();
    if prefix.ends_with('/') {
        objects = storage.list(&format!("{url}/{prefix}")).await?;
    } else if storage.find_local_path(url).is_none() && storage.can_list_ranges(url) {
        let range = ListRange { prefix: prefix.to_owned(), ..ListRange::default() };
        objects = storage.list_range(url, range).await?;
    } else {
        // Here a range would be filtered from a listing of the whole table.
        let children = storage.list_children(url).await?.common_prefixes;
        for name in
            children.iter().filter_map(|it| it.filename()).filter(|it| it.starts_with(prefix))
        {
            objects.extend(storage.list(&format!("{url}/{name}")).await?);
        }
    }
    let (_, directory) = storage.resolve(url)?;
    let files = objects
        .iter()
        .filter_map(|it| Some((strip_directory(it, &directory)?.to_owned(), it.size)));
    Ok(files.collect())
}
