//! The commit protocol of Hadoop's `FileOutputCommitter`, as Spark uses it.
//!
//! A job writes its files below `_temporary`, moves them into the directory one by one, and then
//! writes `_SUCCESS`. All of its files have the job's UUID in their names.

use object_store::ObjectMeta;
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_scan::find_uuid;

const TEMPORARY_DIRECTORY: &str = "_temporary/";
const SUCCESS_MARKER: &str = "_SUCCESS";

/// Returns the UUIDs of the jobs that have moved only some of their files. `objects` have their
/// paths relative to the table's directory.
pub(super) fn list_pending_jobs<'a>(objects: &[(&'a str, &ObjectMeta)]) -> FxHashSet<&'a str> {
    let find_job = |path: &'a str| {
        find_uuid(path.rsplit('/').next().filter(|name| name.starts_with("part-"))?)
    };
    // A speculative attempt leaves a file with the destination of one that another attempt has moved.
    let find_unmoved_file = |&(path, _): &(&'a str, _)| {
        let (output_directory, job) = (find_output_directory(path)?, find_job(path)?);
        Some((compute_destination(path, output_directory), (job, output_directory)))
    };
    let mut unmoved_files = FxHashMap::from_iter(objects.iter().filter_map(find_unmoved_file));
    if unmoved_files.is_empty() {
        return FxHashSet::default();
    }
    let (mut last_write_times, mut success_times) = (FxHashMap::default(), FxHashMap::default());
    for (path, object) in objects.iter().filter(|(path, _)| find_output_directory(path).is_none()) {
        if let Some(job) = find_job(path) {
            unmoved_files.remove(*path);
            let time = last_write_times.entry(job).or_insert(object.last_modified);
            *time = object.last_modified.max(*time);
        } else if let Some(output_directory) = path.strip_suffix(SUCCESS_MARKER) {
            success_times.insert(output_directory, object.last_modified);
        }
    }
    let jobs = FxHashSet::from_iter(unmoved_files.into_values()).into_iter();
    let pending =
        jobs.filter(|(job, directory)| last_write_times.get(job) > success_times.get(directory));
    pending.map(|(job, _)| job).collect()
}

/// Returns the path to which the temporary file `path` is moved. A task's files in different
/// partitions have one name.
fn compute_destination(path: &str, output_directory: &str) -> String {
    // The partition directories follow `_temporary/<n>/task_…/` or `_temporary/<n>/_temporary/attempt_…/`.
    let is_before_task = |name: &&str| !name.starts_with("task_") && !name.starts_with("attempt_");
    let names = path[output_directory.len()..].split('/').skip_while(is_before_task).skip(1);
    format!("{output_directory}{}", Vec::from_iter(names).join("/"))
}

/// Returns the part of `path` before `_temporary`. A job may write to one partition's directory.
fn find_output_directory(path: &str) -> Option<&str> {
    let (directory, _) = path.split_once(TEMPORARY_DIRECTORY)?;
    (directory.is_empty() || directory.ends_with('/')).then_some(directory)
}
