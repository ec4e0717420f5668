//! Decides which objects of a directory are data files, and whether it is a plain directory at all.

use object_store::{ListResult, ObjectMeta};
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::{Storage, get_e_tag};

use super::ListedFile;
use crate::create_unsupported_error;

/// A directory with more data files is refused.
const MAX_FILE_COUNT: usize = 1_000_000;

/// Returns the data files below `url`, in order of their paths.
pub(super) async fn list_data_files(storage: &Storage, url: &str) -> Result<Vec<ListedFile>> {
    metrics::counter!("shoal_catalog_directory_listings_total").increment(1);
    let (_, directory) = storage.resolve(url)?;
    let mut files = Vec::new();
    let objects = storage.list(url).await?;
    for object in &objects {
        let path = object.location.as_ref().strip_prefix(directory.as_ref());
        let Some(path) = path.and_then(|path| path.strip_prefix('/')) else { continue };
        if let Some(format) = path.split('/').rev().skip(1).find_map(detect_table_format) {
            return Err(create_unsupported_error(url, format));
        }
        if path.split('/').any(is_hidden)
            || is_directory_marker(object, &objects)
            || is_uncommitted(object, &objects)
        {
            continue;
        }
        let e_tag = get_e_tag(object).map(Into::into);
        files.push(ListedFile { url: format!("{url}/{path}").into(), size: object.size, e_tag });
    }
    if files.len() > MAX_FILE_COUNT {
        let message = format!("{url} has {} files; the limit is {MAX_FILE_COUNT}", files.len());
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    Ok(files)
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

/// Databricks writes `part-N-tid-<id>-…` in place, after `_started_<id>` and before `_committed_<id>`.
fn is_uncommitted(object: &ObjectMeta, sorted_objects: &[ObjectMeta]) -> bool {
    let Some((directory, name)) = object.location.as_ref().rsplit_once('/') else { return false };
    let Some(id) = name.split('-').skip_while(|&part| part != "tid").nth(1) else { return false };
    let has_marker = |state| {
        let key = format!("{directory}/_{state}_{id}");
        sorted_objects.binary_search_by(|other| other.location.as_ref().cmp(&key)).is_ok()
    };
    has_marker("started") && !has_marker("committed")
}

/// Returns whether a directory with these `children` looks like a table, without listing deeper.
pub(super) fn has_data_children(children: &ListResult) -> bool {
    let directories = || children.common_prefixes.iter().filter_map(|path| path.filename());
    let files = children.objects.iter().filter_map(|object| object.location.filename());
    directories().all(|name| detect_table_format(name).is_none())
        && directories().chain(files).any(|name| !is_hidden(name))
}

/// A partition column's name may start with an underscore.
fn is_hidden(name: &str) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !name.contains('='))
}

/// Returns the table format that has a subdirectory called `name`. Such a format's metadata says
/// which files are live, so reading all of them would return deleted and uncommitted rows.
fn detect_table_format(name: &str) -> Option<&'static str> {
    let is_transaction = |prefix: &str| {
        let id = name.strip_prefix(prefix).and_then(|rest| rest.split('_').next());
        id.is_some_and(|id| id.len() >= 7 && id.bytes().all(|byte| byte.is_ascii_digit()))
    };
    Some(match name {
        "metadata" => "Iceberg metadata without a file named vN.metadata.json",
        "_delta_log" => "the Delta Lake format",
        ".hoodie" => "the Hudi format",
        "_spark_metadata" => "the commit log of a Spark streaming sink",
        "bucket-0" => "the Paimon format",
        _ if ["base_", "delta_", "delete_delta_"].into_iter().any(is_transaction) => {
            "Hive transactions"
        }
        _ => return None,
    })
}
