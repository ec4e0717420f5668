//! The commit protocol of Hadoop's `FileOutputCommitter`, as Spark uses it.
//!
//! A job writes its files below `_temporary`, moves them into the directory one by one, and then
//! writes `_SUCCESS`. All of its files have the job's UUID in their names. In version 2 of the
//! protocol, each task attempt moves its own files when it succeeds.

use object_store::ObjectMeta;
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_scan::find_uuid;

use super::listing::is_hidden;

const TEMPORARY_DIRECTORY: &str = "_temporary/";
const SUCCESS_MARKER: &str = "_SUCCESS";
/// A copy of a directory is assumed to write its next file within this time after `_SUCCESS`.
const MAX_COPY_GAP_MINUTES: i64 = 10;

/// The jobs that have moved some of their files, have others in `_temporary`, and have no `_SUCCESS`.
#[derive(Default)]
pub(super) struct PendingJobs<'a> {
    pub uuids: FxHashSet<&'a str>,
    /// The paths and sizes of the temporary files of those jobs whose tasks have all moved a file.
    /// Either the last tasks are moving the rest, or the job has finished and these attempts failed.
    pub ambiguous_files: Vec<(String, u64)>,
}

/// A data file below `_temporary`.
struct TemporaryFile<'a> {
    path: &'a str,
    object: &'a ObjectMeta,
    task: Task<'a>,
    output_directory: &'a str,
    /// Ends in `_temporary/<n>/task_…/` or `_temporary/<n>/_temporary/attempt_…/`.
    attempt_directory: &'a str,
    /// Whether it is in `task_…`, where only a successful attempt puts files.
    is_task_committed: bool,
    /// The path to which it is moved. A task's files in different partitions have one name.
    destination: String,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Task<'a> {
    job_uuid: &'a str,
    number: &'a str,
}

/// `objects` have their paths relative to the table's directory, and are sorted by them.
pub(super) fn list_pending_jobs<'a>(objects: &[(&'a str, &'a ObjectMeta)]) -> PendingJobs<'a> {
    let temporary_files = Vec::from_iter(
        objects.iter().filter_map(|(path, object)| parse_temporary_file(path, object)),
    );
    if temporary_files.is_empty() {
        return PendingJobs::default();
    }
    let (mut last_write_times, mut success_times) = (FxHashMap::default(), FxHashMap::default());
    let (mut moved_sizes, mut moved_tasks) = (FxHashMap::default(), FxHashSet::default());
    for (path, object) in objects.iter().filter(|(path, _)| find_output_directory(path).is_none()) {
        if let Some(task) = parse_task(path) {
            moved_sizes.insert(*path, object.size);
            moved_tasks.insert(task);
            let time = last_write_times.entry(task.job_uuid).or_insert(object.last_modified);
            *time = object.last_modified.max(*time);
        } else if let Some(output_directory) = path.strip_suffix(SUCCESS_MARKER) {
            success_times.insert(output_directory, object.last_modified);
        }
    }
    let find_moved_size = |file: &TemporaryFile| moved_sizes.get(&*file.destination).copied();
    // An equal size proves nothing: an object store moves a file by copying and then deleting it.
    let superseded_attempts: FxHashSet<_> = (temporary_files.iter())
        .filter(|file| find_moved_size(file).is_some_and(|size| size != file.object.size))
        .map(|file| file.attempt_directory)
        .collect();
    // A speculative attempt leaves a file with the destination of one that another attempt has moved.
    let unmoved_files = temporary_files.iter().filter(|file| {
        find_moved_size(file).is_none()
            && (file.is_task_committed || !superseded_attempts.contains(file.attempt_directory))
            && last_write_times.get(file.task.job_uuid) > success_times.get(file.output_directory)
    });
    let (mut uuids, mut unfinished_uuids) = (FxHashSet::default(), FxHashSet::default());
    let mut oldest_files = FxHashMap::default();
    for file in unmoved_files {
        if !file.is_task_committed
            && let Some(success_time) = success_times.get(file.output_directory)
        {
            let key = (file.output_directory, file.task.job_uuid);
            let [own_file, other_file] =
                *oldest_files.entry(key).or_insert_with(|| find_oldest_files(objects, file));
            // A copy of the directory has its times in the order of the keys, or in none. `_SUCCESS`
            // is an earlier job's only if this job has no older file, and an earlier job has a file
            // or the gap before this job's files is too long for a copy.
            let is_copied_with_marker = [own_file, Some(file.object)]
                .into_iter()
                .flatten()
                .any(|it| (it.last_modified - *success_time).num_minutes() < MAX_COPY_GAP_MINUTES);
            if own_file.is_some_and(|it| it.last_modified < *success_time)
                || other_file.map_or(is_copied_with_marker, |it| {
                    it.last_modified >= file.object.last_modified
                })
            {
                continue;
            }
        }
        uuids.insert(file.task.job_uuid);
        if file.is_task_committed || !moved_tasks.contains(&file.task) {
            unfinished_uuids.insert(file.task.job_uuid);
        }
    }
    let is_ambiguous = |uuid| uuids.contains(uuid) && !unfinished_uuids.contains(uuid);
    let ambiguous_files = temporary_files.iter().filter(|file| is_ambiguous(file.task.job_uuid));
    let ambiguous_files =
        ambiguous_files.map(|file| (file.path.to_owned(), file.object.size)).collect();
    PendingJobs { ambiguous_files, uuids }
}

/// Returns the oldest data file in the output directory of `file` that is of its job, and the oldest
/// that is not.
fn find_oldest_files<'a>(
    objects: &[(&str, &'a ObjectMeta)],
    file: &TemporaryFile,
) -> [Option<&'a ObjectMeta>; 2] {
    let start = objects.partition_point(|(path, _)| *path < file.output_directory);
    [true, false].map(|is_own| {
        (objects[start..].iter())
            .map_while(|(path, object)| Some((path.strip_prefix(file.output_directory)?, *object)))
            .filter(|(path, object)| object.size > 0 && !path.split('/').any(is_hidden))
            .filter(|(path, _)| (find_job_uuid(path) == Some(file.task.job_uuid)) == is_own)
            .map(|(_, object)| object)
            .min_by_key(|object| object.last_modified)
    })
}

pub(super) fn find_job_uuid(path: &str) -> Option<&str> {
    parse_task(path).map(|task| task.job_uuid)
}

/// Parses the file name `part-<number>-<uuid>…` at the end of `path`.
fn parse_task(path: &str) -> Option<Task<'_>> {
    let name = path.rsplit('/').next()?.strip_prefix("part-")?;
    Some(Task { job_uuid: find_uuid(name)?, number: name.split('-').next()? })
}

fn parse_temporary_file<'a>(path: &'a str, object: &'a ObjectMeta) -> Option<TemporaryFile<'a>> {
    let (output_directory, task) = (find_output_directory(path)?, parse_task(path)?);
    let is_before_task = |name: &&str| !name.starts_with("task_") && !name.starts_with("attempt_");
    let mut names = path[output_directory.len()..].split('/').skip_while(is_before_task);
    let is_task_committed = names.next().is_some_and(|name| name.starts_with("task_"));
    let relative_path = Vec::from_iter(names).join("/");
    Some(TemporaryFile {
        path,
        object,
        task,
        output_directory,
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
