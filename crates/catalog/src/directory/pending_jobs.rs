//! The commit protocol of Hadoop's `FileOutputCommitter`, as Spark uses it.
//!
//! A job writes its files below `_temporary`, moves them into the directory one by one, and then
//! writes `_SUCCESS`. All of its files have the job's UUID in their names. In version 2 of the
//! protocol, each task attempt moves its own files when it succeeds.
//!
//! `_SUCCESS` is no evidence: it does not name its job, and a copy changes all modification times.

use rustc_hash::{FxHashMap, FxHashSet};
use shoal_scan::find_uuid;

pub(super) const TEMPORARY_DIRECTORY: &str = "_temporary/";

/// The jobs that have moved some of their files, and have others in `_temporary`.
#[derive(Default)]
pub(super) struct PendingJobs<'a> {
    pub uuids: FxHashSet<&'a str>,
    /// The paths and sizes of the temporary files of those jobs that have no committed task left.
    /// Either these attempts are running, or they failed and the job has finished.
    pub ambiguous_files: Vec<(String, u64)>,
}

/// A data file below `_temporary`.
struct TemporaryFile<'a> {
    path: &'a str,
    size: u64,
    job_uuid: &'a str,
    /// Ends in `_temporary/<n>/task_…/` or `_temporary/<n>/_temporary/attempt_…/`.
    attempt_directory: &'a str,
    /// Whether it is in `task_…`, where only a successful attempt puts files.
    is_task_committed: bool,
    /// The path to which it is moved. A task's files in different partitions have one name.
    destination: String,
}

/// `objects` are the paths, relative to the table's directory, and the sizes of files. `moved_jobs` are
/// the UUIDs of the jobs that have moved other files than those.
pub(super) fn list_pending_jobs<'a>(
    objects: &[(&'a str, u64)],
    mut moved_jobs: FxHashSet<&'a str>,
) -> PendingJobs<'a> {
    let temporary_files = Vec::from_iter(objects.iter().filter_map(parse_temporary_file));
    if temporary_files.is_empty() {
        return PendingJobs::default();
    }
    let mut moved_sizes = FxHashMap::default();
    for (path, size) in objects.iter().filter(|(path, _)| find_output_directory(path).is_none()) {
        if let Some(job_uuid) = find_job_uuid(path) {
            moved_sizes.insert(*path, *size);
            moved_jobs.insert(job_uuid);
        }
    }
    let find_moved_size = |file: &TemporaryFile| moved_sizes.get(&*file.destination).copied();
    // An equal size proves nothing: an object store moves a file by copying and then deleting it.
    let superseded_attempts: FxHashSet<_> = (temporary_files.iter())
        .filter(|file| find_moved_size(file).is_some_and(|size| size != file.size))
        .map(|file| file.attempt_directory)
        .collect();
    // A speculative attempt leaves a file with the destination of one that another attempt has moved.
    let unmoved_files = temporary_files.iter().filter(|file| {
        find_moved_size(file).is_none()
            && (file.is_task_committed || !superseded_attempts.contains(file.attempt_directory))
            && moved_jobs.contains(file.job_uuid)
    });
    let (mut uuids, mut unfinished_uuids) = (FxHashSet::default(), FxHashSet::default());
    for file in unmoved_files {
        uuids.insert(file.job_uuid);
        if file.is_task_committed {
            unfinished_uuids.insert(file.job_uuid);
        }
    }
    let is_ambiguous = |uuid| uuids.contains(uuid) && !unfinished_uuids.contains(uuid);
    let ambiguous_files = temporary_files.iter().filter(|file| is_ambiguous(file.job_uuid));
    let ambiguous_files = ambiguous_files.map(|file| (file.path.to_owned(), file.size)).collect();
    PendingJobs { ambiguous_files, uuids }
}

/// Parses the file name `part-<number>-<uuid>…` at the end of `path`.
pub(super) fn find_job_uuid(path: &str) -> Option<&str> {
    find_uuid(path.rsplit('/').next()?.strip_prefix("part-")?)
}

/// Returns the distinct subdirectories, with a trailing slash, to which the temporary files among `objects` are moved.
pub(super) fn list_destination_directories(objects: &[(&str, u64)]) -> FxHashSet<String> {
    let files = objects.iter().filter_map(parse_temporary_file);
    files.filter_map(|it| Some(format!("{}/", it.destination.rsplit_once('/')?.0))).collect()
}

fn parse_temporary_file<'a>(&(path, size): &(&'a str, u64)) -> Option<TemporaryFile<'a>> {
    let (output_directory, job_uuid) = (find_output_directory(path)?, find_job_uuid(path)?);
    let is_before_task = |name: &&str| !name.starts_with("task_") && !name.starts_with("attempt_");
    let mut names = path[output_directory.len()..].split('/').skip_while(is_before_task);
    let is_task_committed = names.next().is_some_and(|name| name.starts_with("task_"));
    let relative_path = Vec::from_iter(names).join("/");
    Some(TemporaryFile {
        path,
        size,
        job_uuid,
        attempt_directory: path.strip_suffix(&relative_path)?,
        is_task_committed,
        destination: format!("{output_directory}{relative_path}"),
    })
}

/// Returns the part of `path` before `_temporary`. A job may write to one partition's directory.
fn find_output_directory(path: &str) -> Option<&str> {
    let (directory, _) = path.split_once(TEMPORARY_DIRECTORY)?;
    (directory.is_empty() || directory.ends_with('/')).then_some(directory)
}
