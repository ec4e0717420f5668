//! The paths of files in the log. Each is a URI, and writers differ in what they escape.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray, StructArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use percent_encoding::percent_decode_str;

use super::engine::KERNEL_ROOT;

/// Returns the URL of the file at `path`, a URI that may be relative to `table_url`.
pub(super) fn resolve_path(table_url: &str, path: &str) -> String {
    let path = path.strip_prefix(KERNEL_ROOT).unwrap_or(path);
    let decoded = percent_decode_str(path).decode_utf8_lossy();
    let has_scheme =
        path.split_once(":/").is_some_and(|it| it.0.bytes().all(|it| it.is_ascii_alphanumeric()));
    match (path.starts_with('/'), table_url.split_once("://")) {
        _ if has_scheme => decoded.into_owned(),
        (true, Some((scheme, rest))) => {
            format!("{scheme}://{}{decoded}", rest.split('/').next().unwrap_or_default())
        }
        (true, None) => decoded.into_owned(),
        (false, _) => format!("{table_url}/{decoded}"),
    }
}

/// Returns `batch` with one spelling for each file in its `add` and `remove` actions. The kernel
/// matches them by their text.
pub(super) fn normalize_paths(
    table_url: &str,
    batch: RecordBatch,
) -> Result<RecordBatch, ArrowError> {
    let mut columns = batch.columns().to_vec();
    for name in ["add", "remove"] {
        if let Ok(index) = batch.schema_ref().index_of(name)
            && let Some(actions) = columns[index].as_struct_opt()
            && let Some((path_index, _)) = actions.fields().find("path")
        {
            let (fields, mut children, nulls) = actions.clone().into_parts();
            children[path_index] = normalize_column(table_url, &children[path_index])?;
            columns[index] = Arc::new(StructArray::try_new(fields, children, nulls)?);
        }
    }
    match columns.is_empty() {
        true => Ok(batch),
        false => RecordBatch::try_new(batch.schema(), columns),
    }
}

fn normalize_column(table_url: &str, paths: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let texts = cast(paths, &DataType::Utf8)?;
    let texts = texts.as_string::<i32>().iter().map(|it| Some(normalize_path(table_url, it?)));
    cast(&StringArray::from_iter(texts), paths.data_type())
}

/// Returns a path for the same file, which is relative if possible and has only the necessary escapes.
fn normalize_path(table_url: &str, path: &str) -> String {
    let url = resolve_path(table_url, path);
    let ((scheme, address), (table_scheme, table_address)) =
        (split_scheme(&url), split_scheme(table_url));
    let relative_path = address.strip_prefix(table_address).and_then(|it| it.strip_prefix('/'));
    match relative_path.filter(|it| scheme == table_scheme && !it.starts_with('/')) {
        Some(path) => path.replace('%', "%25").replace(':', "%3A"),
        None => url.replace('%', "%25"),
    }
}

/// Returns one name for all spellings of the scheme of `url`, and what follows it and its slashes.
fn split_scheme(url: &str) -> (&str, &str) {
    let (scheme, address) =
        url.split_once(":/").filter(|_| !url.starts_with('/')).unwrap_or(("file", url));
    (if matches!(scheme, "s3a" | "s3n") { "s3" } else { scheme }, address.trim_start_matches('/'))
}
