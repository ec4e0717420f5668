//! Recognises the directories of other table formats. Their metadata says which files and rows are
//! live, so reading all files would return deleted and uncommitted rows.

use shoal_core::{ErrorKind, Result};
use shoal_storage::Storage;

use super::listing::is_hidden;

/// Returns the format of the table that has a file at `path`, relative to the table's directory.
/// The contents of an ignored directory, such as a backup, are not the table's.
pub(super) fn detect_format_in_path(path: &str) -> Option<&'static str> {
    let (directories, file_name) = path.rsplit_once('/').unwrap_or(("", path));
    for name in directories.split('/') {
        let format = detect_format_by_directory(name);
        if format.is_some() || is_hidden(name) {
            return format;
        }
    }
    detect_format_by_file(file_name)
}

/// DuckLake keeps its metadata in a database, so only the names of its files reveal it.
pub(super) fn detect_format_by_file(name: &str) -> Option<&'static str> {
    (name.starts_with("ducklake-") && crate::contains_uuid(name)).then_some("the DuckLake format")
}

/// Returns the format whose tables have a subdirectory called `name`.
pub(super) fn detect_format_by_directory(name: &str) -> Option<&'static str> {
    match name {
        "metadata" => Some(
            "Iceberg metadata without a file named vN.metadata.json; if a catalog manages this warehouse, \
             give that catalog's URL as --catalog",
        ),
        _ => detect_format_by_log(name).or_else(|| detect_format_by_data_directory(name)),
    }
}

fn detect_format_by_log(name: &str) -> Option<&'static str> {
    match name {
        "_delta_log" => Some("the Delta Lake format"),
        ".hoodie" => Some("the Hudi format"),
        "_spark_metadata" => Some("the commit log of a Spark streaming sink"),
        _ => None,
    }
}

fn detect_format_by_data_directory(name: &str) -> Option<&'static str> {
    // Hive pads write IDs to seven digits. A delta has two, and a base may be followed by `_v<ID>`.
    let is_id = |id: &str| id.len() >= 7 && id.bytes().all(|byte| byte.is_ascii_digit());
    let is_transaction = match Vec::from_iter(name.split('_'))[..] {
        ["base", id, ..] => is_id(id) && !is_date(id),
        ["delta", first, last, ..] => is_id(first) && is_id(last) && !is_date(first),
        ["delete", "delta", first, ..] => is_id(first),
        _ => false,
    };
    match name {
        "bucket-0" => Some("the Paimon format"),
        _ => is_transaction.then_some("Hive transactions"),
    }
}

/// Returns whether `digits` are a `yyyymmdd` date, which as a write ID needs 19 million commits.
fn is_date(digits: &str) -> bool {
    chrono::NaiveDate::parse_from_str(digits, "%Y%m%d").is_ok()
        && digits.len() == 8
        && (digits.starts_with("19") || digits.starts_with("20"))
}

/// Returns the format of the table whose root is `url`, where a warehouse or a namespace was
/// expected. Its partitions would otherwise pass for tables.
///
/// Ordinary tables may be called `metadata` or `delta_20260101`, so those names prove nothing here.
pub(super) async fn detect_enclosing_format(
    storage: &Storage,
    url: &str,
) -> Result<Option<&'static str>> {
    match storage.list_children(url).await {
        // A policy may permit only the listing of tables.
        Err(error) if error.kind == ErrorKind::PermissionDenied => Ok(None),
        children => detect_format_by_children(storage, url, &children?.common_prefixes).await,
    }
}

/// Like [`detect_enclosing_format`], given the subdirectories of `url`.
pub(crate) async fn detect_format_by_children(
    storage: &Storage,
    url: &str,
    children: &[object_store::path::Path],
) -> Result<Option<&'static str>> {
    let names = Vec::from_iter(children.iter().filter_map(|path| path.filename()));
    if names.contains(&"data") && names.contains(&"metadata") {
        let objects = storage.list_children(&format!("{url}/metadata")).await?.objects;
        if objects.iter().any(|object| object.location.as_ref().contains(".metadata.json")) {
            return Ok(Some("Iceberg metadata"));
        }
    }
    let detect_format = |name: &&str| {
        let has_leading_zero = name.split(['_', '-']).nth(1).is_some_and(|id| id.starts_with('0'));
        detect_format_by_log(name)
            .or(detect_format_by_data_directory(name).filter(|_| has_leading_zero))
    };
    Ok(names.iter().find_map(detect_format))
}
