//! Hive-style partition columns: the `name=value` directories in the paths of data files.

use std::borrow::Cow;

use arrow::datatypes::{DataType, Field};
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use percent_encoding::percent_decode_str;
use shoal_core::Result;
use shoal_scan::Constant;

use super::DataFile;
use super::partition_values::{DUCKDB_NULL_MARKER, NULL_MARKER, parse_values};
use super::schema::{MergedField, choose_spelling};
use crate::create_unsupported_error;

/// Partition columns are numbered from here, so that no field of a file has the ID of one. The
/// path's value then replaces a stored column of the same name, as pruning assumes.
const FIRST_FIELD_ID: i32 = i32::MIN;

pub(super) struct PartitionColumn {
    pub id: i32,
    pub field: Field,
    /// One for each file.
    pub values: Vec<Constant>,
}

/// Returns the partition columns of the `files` of the table at `url`, which have `stored_columns`.
pub(super) fn parse_partitions(
    url: &str,
    files: &[DataFile],
    stored_columns: &[MergedField],
) -> Result<Vec<PartitionColumn>> {
    let paths: Vec<&str> = files.iter().map(|file| &file.listed.url[url.len() + 1..]).collect();
    let names: Vec<_> =
        paths.iter().take(1).flat_map(|path| parse_path(path)).map(|it| it.0).collect();
    if let Some(index) = (0..names.len()).find(|&index| names[..index].contains(&names[index])) {
        let feature = format!("the partition column \"{}\" twice in {}", names[index], paths[0]);
        return Err(create_unsupported_error(url, feature));
    }
    let mut texts = vec![Vec::with_capacity(paths.len()); names.len()];
    let mut spellings = vec![Vec::<String>::new(); names.len()];
    for (path, file) in paths.iter().zip(files) {
        let (path_names, values): (Vec<_>, Vec<_>) = parse_path(path).unzip();
        let fold_case = |name: &Cow<str>| name.to_lowercase();
        if path_names != names && !path_names.iter().map(fold_case).eq(names.iter().map(fold_case))
        {
            let feature = format!("different partition columns in {} and {path}", paths[0]);
            return Err(create_unsupported_error(url, feature));
        }
        for (known_names, name) in spellings.iter_mut().zip(path_names) {
            if !known_names.iter().any(|it| *it == name) {
                known_names.push(name.into_owned());
            }
        }
        for (column, value) in texts.iter_mut().zip(values) {
            let is_null = value == DUCKDB_NULL_MARKER && is_from_early_duckdb(file);
            column.push(if is_null { NULL_MARKER.into() } else { value });
        }
    }
    let create_column = |((spellings, texts), id): ((Vec<String>, Vec<Cow<str>>), i32)| {
        let name = choose_spelling(&spellings).to_owned();
        let is_stored_as_text = stored_columns.iter().any(|column| {
            column.mapping.names.contains(&name) && column.field.data_type() == &DataType::Utf8View
        });
        let (data_type, values) = parse_values(&texts, is_stored_as_text);
        let metadata = [(PARQUET_FIELD_ID_META_KEY, id.to_string())];
        PartitionColumn {
            id,
            field: Field::new(name, data_type, true).with_metadata(metadata),
            values,
        }
    };
    Ok(spellings.into_iter().zip(texts).zip(FIRST_FIELD_ID..).map(create_column).collect())
}

fn is_from_early_duckdb(file: &DataFile) -> bool {
    let Some(suffix) = file.summary.created_by.strip_prefix("DuckDB") else { return false };
    let numbers =
        suffix.trim_start_matches(" version v").split('.').map_while(|it| it.parse::<u32>().ok());
    numbers.lt([1, 5])
}

/// Returns the decoded name and value of each partition directory of `path`.
fn parse_path(path: &str) -> impl Iterator<Item = (Cow<'_, str>, Cow<'_, str>)> {
    let directories = path.rsplit_once('/').map_or("", |(directories, _)| directories).split('/');
    let pairs = directories.filter_map(|directory| directory.split_once('='));
    pairs.map(|(name, value)| (decode_escapes(name), decode_escapes(value)))
}

fn decode_escapes(text: &str) -> Cow<'_, str> {
    percent_decode_str(text).decode_utf8().unwrap_or(text.into())
}
