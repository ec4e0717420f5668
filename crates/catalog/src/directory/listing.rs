//! Decides which objects of a directory are data files.

use futures::try_join;
use object_store::{ListResult, ObjectMeta};
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::find_uuid;
use shoal_storage::Storage;

use super::ListedFile;
use super::commit_markers::is_commit_marker;
use super::pending_jobs::list_pending_jobs;
use super::table_formats::{
    detect_format_by_directory, detect_format_by_file, detect_format_in_path,
};
use crate::create_unsupported_error;

/// A directory with more data files is refused.
const MAX_FILE_COUNT: usize = 1_000_000;

/// The objects below a directory, in order of their paths.
pub(super) struct Listing {
    pub files: Vec<ListedFile>,
    pub commit_markers: Vec<ListedFile>,
}

pub(super) async fn list_directory(storage: &Storage, url: &str) -> Result<Listing> {
    metrics::counter!("shoal_catalog_directory_listings_total").increment(1);
    let (_, directory) = storage.resolve(url)?;
    let (mut files, mut commit_markers) = (Vec::new(), Vec::new());
    let (mut objects, numbered) = try_join!(storage.list(url), storage.list_numbered_files(url))?;
    // Polars and DataFusion write `a.parquet` to a local disk as `a.parquet#1`, and then rename it.
    objects.extend(numbered.into_iter().filter(|it| !it.location.as_ref().contains(".parquet#")));
    objects.sort_by(|left, right| left.location.cmp(&right.location));
    let paths = Vec::from_iter(objects.iter().filter_map(|object| {
        let path = object.location.as_ref().strip_prefix(directory.as_ref())?;
        Some((path.strip_prefix('/')?, object))
    }));
    let pending_jobs = list_pending_jobs(&paths);
    let is_pending = |name| {
        !pending_jobs.is_empty() && find_uuid(name).is_some_and(|it| pending_jobs.contains(it))
    };
    for (path, object) in paths {
        if let Some(format) = detect_format_in_path(path) {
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
    Ok(Listing { files, commit_markers })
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

/// A partition column's name may start with an underscore. Hadoop renames a finished copy.
pub(super) fn is_hidden(name: &str) -> bool {
    name.starts_with('.')
        || name.ends_with("._COPYING_")
        || (name.starts_with('_') && !name.contains('='))
}
