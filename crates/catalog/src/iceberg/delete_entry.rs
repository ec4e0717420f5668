//! The entries of a delete manifest.

use std::ops::Range;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use shoal_scan::DeleteFile;

use super::avro::{DecodeError, DecodeResult, Records, get_element_range, get_value};
use super::column_metrics::read_trusted_row_counts;
use super::manifest::Scope;

const POSITION_CONTENT: i32 = 1;
const EQUALITY_CONTENT: i32 = 2;

/// The field ID of the `file_path` column of position delete files, and that of `_file`, under which
/// DuckDB records its bounds.
const FILE_PATH_FIELD_IDS: [i32; 2] = [2_147_483_546, 2_147_483_646];

#[derive(Debug)]
pub(super) struct DeleteEntry {
    pub file: DeleteFile,
    pub scope: Scope,
    /// The sorted IDs of the equality columns. Empty for position deletes.
    pub key_ids: Vec<i32>,
    /// The only data file that the position deletes refer to, if that is known.
    pub data_file_url: Option<Box<str>>,
    /// The bytes of a deletion vector in `file`.
    pub vector_range: Option<Range<u64>>,
}

impl DeleteEntry {
    /// Returns whether the entry applies to a data file in its partition. Equality deletes spare
    /// the rows of their own commit, which is what makes an upsert possible.
    pub(super) fn is_applicable(&self, data_sequence_number: i64) -> bool {
        match self.key_ids.is_empty() {
            true => data_sequence_number <= self.scope.sequence_number,
            false => data_sequence_number < self.scope.sequence_number,
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let url_bytes = self.file.url.len() + self.data_file_url.as_deref().map_or(0, str::len);
        size_of::<Self>() + url_bytes + size_of_val(&*self.key_ids)
    }
}

pub(super) fn read_delete_entries(
    records: &Records,
    rows: &[usize],
    scopes: &[Scope],
) -> DecodeResult<Vec<DeleteEntry>> {
    let urls = records.get_strings("file_path")?;
    let formats = records.get_strings("file_format")?;
    let contents = records.get_numbers::<Int32Type>("content")?;
    let sizes = records.get_numbers::<Int64Type>("file_size_in_bytes")?;
    let referenced_urls = records.get_strings("referenced_data_file")?;
    let offsets = records.get_numbers::<Int64Type>("content_offset")?;
    let lengths = records.get_numbers::<Int64Type>("content_size_in_bytes")?;
    let get_vector_range = |row| {
        let start = u64::try_from(get_value(&offsets, row)?).ok()?;
        Some(start..start + u64::try_from(get_value(&lengths, row)?).ok()?)
    };
    let read_entry = |((&row, &scope), row_count): ((&usize, &Scope), _)| {
        let url = urls.value(row);
        let reject = |cause: &str| DecodeError::Corrupt(format!("delete file {url} {cause}"));
        let file = DeleteFile {
            url: url.into(),
            file_size: sizes.value(row).max(0) as u64,
            generation: scope.generation,
            row_count,
        };
        let mut entry = DeleteEntry {
            file,
            scope,
            key_ids: Vec::new(),
            data_file_url: None,
            vector_range: None,
        };
        let referenced_url = get_value(&referenced_urls, row).map(Box::from);
        match (get_value(&contents, row), formats.value(row).to_uppercase().as_str()) {
            (Some(POSITION_CONTENT), "PUFFIN") => {
                let location = referenced_url.zip(get_vector_range(row));
                (entry.data_file_url, entry.vector_range) =
                    Some(location.ok_or_else(|| reject("has no data file or byte range"))?).unzip();
            }
            (Some(POSITION_CONTENT), "PARQUET") => {
                entry.data_file_url = referenced_url.or_else(|| find_url_in_bounds(records, row));
            }
            (Some(EQUALITY_CONTENT), "PARQUET") => {
                // Valid tables from Impala record wrong counts for these.
                entry.file.row_count = None;
                entry.key_ids =
                    read_key_ids(records, row).ok_or_else(|| reject("has no `equality_ids`"))?;
            }
            (Some(POSITION_CONTENT | EQUALITY_CONTENT), format) => {
                return Err(DecodeError::Unsupported(format!("{format} delete files")));
            }
            _ => return Err(reject("has an invalid `content`")),
        }
        Ok(entry)
    };
    rows.iter().zip(scopes).zip(read_trusted_row_counts(records, rows)?).map(read_entry).collect()
}

fn read_key_ids(records: &Records, row: usize) -> Option<Vec<i32>> {
    // pyiceberg has written the IDs as `long`.
    let ids = cast(&get_value(records.get_lists("equality_ids")?, row)?, &DataType::Int32).ok()?;
    let mut ids: Vec<i32> = ids.as_primitive::<Int32Type>().iter().collect::<Option<_>>()?;
    ids.sort_unstable();
    (!ids.is_empty()).then_some(ids)
}

/// Returns the URL that is both bounds of `file_path`. Truncated bounds are never equal.
fn find_url_in_bounds(records: &Records, row: usize) -> Option<Box<str>> {
    let read_bound = |name| {
        let (entries, offsets) = records.get_record_lists(name)?;
        let ids = entries.get_numbers::<Int32Type>("key").ok()?;
        let mut elements = get_element_range(offsets, row);
        let element =
            elements.find(|&element| FILE_PATH_FIELD_IDS.contains(&ids.value(element)))?;
        str::from_utf8(get_value(&entries.get_bytes("value").ok()?, element)?).ok().map(Box::from)
    };
    let lower_bound = read_bound("lower_bounds")?;
    (lower_bound == read_bound("upper_bounds")?).then_some(lower_bound)
}
