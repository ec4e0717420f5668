//! Hive-style partition columns: the `name=value` directories in the paths of data files.

use std::borrow::Cow;

use arrow::datatypes::{DataType, Field, TimeUnit};
use chrono::{NaiveDate, NaiveDateTime};
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use percent_encoding::percent_decode_str;
use shoal_core::Result;
use shoal_scan::Constant;

use super::DataFile;
use crate::create_unsupported_error;

const NULL_MARKER: &str = "__HIVE_DEFAULT_PARTITION__";
/// DuckDB's marker before version 1.5. Other writers mean the string, if the column is text.
const DUCKDB_NULL_MARKER: &str = "NULL";

/// Partition columns are numbered from here, so that no field of a file has the ID of one. The
/// path's value then replaces a stored column of the same name, as pruning assumes.
const FIRST_FIELD_ID: i32 = i32::MIN;

type Parser = fn(&str) -> Option<Constant>;

/// A column has the first of these types that all its values have, and is otherwise a string.
const PARSERS: [(DataType, Parser); 4] = [
    (DataType::Int64, parse_integer),
    (DataType::Date32, parse_date),
    (DataType::Timestamp(TimeUnit::Microsecond, None), parse_timestamp),
    (DataType::Boolean, |text| text.parse().ok().map(Constant::Boolean)),
];

pub(super) struct PartitionColumn {
    pub id: i32,
    pub field: Field,
    /// One for each file.
    pub values: Vec<Constant>,
}

/// Returns the partition columns of the `files` of the table at `url`.
pub(super) fn parse_partitions(url: &str, files: &[DataFile]) -> Result<Vec<PartitionColumn>> {
    let paths: Vec<&str> = files.iter().map(|file| &file.listed.url[url.len() + 1..]).collect();
    let names: Vec<_> =
        paths.iter().take(1).flat_map(|path| parse_path(path)).map(|it| it.0).collect();
    if let Some(index) = (0..names.len()).find(|&index| names[..index].contains(&names[index])) {
        let feature = format!("the partition column \"{}\" twice in {}", names[index], paths[0]);
        return Err(create_unsupported_error(url, feature));
    }
    let mut texts = vec![Vec::with_capacity(paths.len()); names.len()];
    for (path, file) in paths.iter().zip(files) {
        let (path_names, values): (Vec<_>, Vec<_>) = parse_path(path).unzip();
        if path_names != names {
            let feature = format!("different partition columns in {} and {path}", paths[0]);
            return Err(create_unsupported_error(url, feature));
        }
        for (column, value) in texts.iter_mut().zip(values) {
            let is_null = value == DUCKDB_NULL_MARKER && is_from_early_duckdb(file);
            column.push(if is_null { NULL_MARKER.into() } else { value });
        }
    }
    let create_column = |((name, texts), id): ((Cow<str>, Vec<Cow<str>>), i32)| {
        let (data_type, values) = parse_values(&texts);
        let metadata = [(PARQUET_FIELD_ID_META_KEY, id.to_string())];
        PartitionColumn {
            id,
            field: Field::new(name, data_type, true).with_metadata(metadata),
            values,
        }
    };
    Ok(names.into_iter().zip(texts).zip(FIRST_FIELD_ID..).map(create_column).collect())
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

fn parse_values(texts: &[Cow<str>]) -> (DataType, Vec<Constant>) {
    let parse_all = |parse: Parser, null_markers: &[&str]| -> Option<Vec<Constant>> {
        let parse_value = |text: &Cow<str>| {
            if null_markers.contains(&&**text) { Some(Constant::Null) } else { parse(text) }
        };
        texts.iter().map(parse_value).collect()
    };
    let null_markers = [NULL_MARKER, DUCKDB_NULL_MARKER];
    let has_values = texts.iter().any(|text| !null_markers.contains(&&**text));
    let mut parsers = PARSERS.into_iter().filter(|_| has_values);
    let typed =
        parsers.find_map(|(data_type, parse)| Some((data_type, parse_all(parse, &null_markers)?)));
    typed.unwrap_or_else(|| {
        let values = parse_all(|text| Some(Constant::String(text.into())), &[NULL_MARKER]);
        (DataType::Utf8View, values.expect("every text is a string"))
    })
}

/// Text such as `007` or `+1` stays text, because a number would not print as it was written.
fn parse_integer(text: &str) -> Option<Constant> {
    text.parse::<i64>().ok().filter(|value| value.to_string() == text).map(Constant::Integer)
}

fn parse_date(text: &str) -> Option<Constant> {
    let date = text.parse::<NaiveDate>().ok().filter(|date| date.to_string() == text)?;
    Some(Constant::Integer(date.to_epoch_days().into()))
}

fn parse_timestamp(text: &str) -> Option<Constant> {
    let time = NaiveDateTime::parse_from_str(text, "%Y-%m-%d %H:%M:%S%.f").ok()?.and_utc();
    let is_exact = time.timestamp_subsec_nanos().is_multiple_of(1000);
    is_exact.then(|| Constant::Integer(time.timestamp_micros()))
}
