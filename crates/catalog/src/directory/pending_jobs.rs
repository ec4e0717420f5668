//! The commit protocol of Hadoop's `FileOutputCommitter`, as Spark uses it.
//!
//! A job writes its files below `_temporary`, moves them into the directory one by one, and then
//! writes `_SUCCESS`. All of its files have the job's UUID in their names.

use object_store::ObjectMeta;
use rustc_hash::FxHashMap;
use shoal_scan::find_uuid;

const TEMPORARY_PREFIX: &str = "_temporary/";
const SUCCESS_MARKER: &str = "_SUCCESS";

/// Returns the UUIDs of the jobs that have moved only some of their files. `objects` have their
/// paths relative to the table's directory.
pub(super) fn list_pending_jobs<'a>(objects: &[(&'a str, &ObjectMeta)]) -> Vec<&'a str> {
    let split_name = |path: &'a str| {
        let name = path.rsplit('/').next().filter(|name| name.starts_with("part-"))?;
        Some((find_uuid(name)?, name))
    };
    // A speculative attempt leaves a file with the name of one that another attempt has moved.
    let temporary = objects.iter().filter(|(path, _)| path.starts_with(TEMPORARY_PREFIX));
    let mut unmoved_files: FxHashMap<_, _> =
        temporary.filter_map(|(path, _)| split_name(path)).map(|(job, name)| (name, job)).collect();
    if unmoved_files.is_empty() {
        return Vec::new();
    }
    let mut last_write_times = FxHashMap::default();
    for (path, object) in objects.iter().filter(|(path, _)| !path.starts_with(TEMPORARY_PREFIX)) {
        if let Some((job, name)) = split_name(path) {
            unmoved_files.remove(name);
            let time = last_write_times.entry(job).or_insert(object.last_modified);
            *time = object.last_modified.max(*time);
        }
    }
    let marker = objects.iter().find(|(path, _)| *path == SUCCESS_MARKER);
    let success_time = marker.map(|(_, object)| &object.last_modified);
    let mut jobs = Vec::from_iter(unmoved_files.into_values());
    jobs.sort_unstable();
    jobs.dedup();
    jobs.retain(|job| last_write_times.get(job) > success_time);
    jobs
}
