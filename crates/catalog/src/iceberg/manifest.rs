//! A manifest's live data files, indexed by partition values and column statistics.

use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{Int32Type, Int64Type};
use datafusion::common::ScalarValue;
use shoal_scan::{Constant, Split};

use super::avro::{DecodeError, DecodeResult, Records, get_element_range, get_value};
use super::column_metrics::index_metrics;
use super::partition::Transform;
use super::splits::compute_split_offsets;
use super::{ManifestFile, TableMetadata};
use crate::pruning::{BoundsIndex, BoundsIndexBuilder};

const DELETED_STATUS: i32 = 2;

#[derive(Debug)]
pub(crate) struct Manifest {
    pub files: Vec<DataFile>,
    /// Has a container for each of `files`.
    pub bounds: BoundsIndex,
}

#[derive(Debug)]
pub(crate) struct DataFile {
    url: Arc<str>,
    size: u64,
    pub row_count: u64,
    /// The offsets, other than 0, at which the file's splits start.
    split_offsets: Box<[u64]>,
    /// The values of identity partition fields, which the file itself may omit.
    constants: Vec<(i32, Constant)>,
}

impl DataFile {
    /// Returns the file's splits, with the constants whose field ID satisfies `is_needed`.
    pub(crate) fn create_splits(
        &self,
        is_needed: impl Fn(i32) -> bool,
    ) -> impl Iterator<Item = Split> {
        let starts = [0].into_iter().chain(self.split_offsets.iter().copied());
        let ends = self.split_offsets.iter().copied().chain([self.size]);
        starts.zip(ends).map(move |(start, end)| {
            let fraction = (end - start) as f64 / self.size as f64;
            Split {
                url: self.url.clone(),
                file_size: self.size,
                range: start..end,
                row_count: (self.row_count as f64 * fraction).round() as u64,
                constants: self.constants.iter().filter(|it| is_needed(it.0)).cloned().collect(),
            }
        })
    }

    fn get_memory_bytes(&self) -> usize {
        let get_heap_bytes = |(_, value): &(i32, Constant)| match value {
            Constant::String(text) => text.len(),
            Constant::Binary(bytes) => bytes.len(),
            _ => 0,
        };
        let constant_bytes = self.constants.capacity() * size_of::<(i32, Constant)>()
            + self.constants.iter().map(get_heap_bytes).sum::<usize>();
        size_of::<Self>() + self.url.len() + size_of_val(&*self.split_offsets) + constant_bytes
    }
}

impl Manifest {
    pub(super) fn decode(
        bytes: &[u8],
        manifest: &ManifestFile,
        metadata: &TableMetadata,
    ) -> DecodeResult<Self> {
        let entries = Records::decode(bytes)?;
        entries.require_fields(&["status", "data_file"])?;
        let statuses = entries.get_numbers::<Int32Type>("status")?;
        let rows: Vec<usize> =
            (0..statuses.len()).filter(|&row| statuses.value(row) != DELETED_STATUS).collect();
        if is_truncated(manifest, bytes.len() as u64, rows.len() as u64) {
            return Err(DecodeError::Corrupt("the file is truncated".into()));
        }
        let records = entries.get_records("data_file")?;
        check_features(&records, &rows)?;

        let mut files = read_files(&records, &rows)?;
        let mut index = BoundsIndexBuilder::new(rows.len());
        index_partitions(&mut index, &mut files, &records, &rows, manifest.spec_id, metadata)?;
        index_metrics(&mut index, &records, &rows, &metadata.column_types)?;
        Ok(Self { files, bounds: index.build() })
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.bounds.get_memory_bytes()
            + self.files.iter().map(DataFile::get_memory_bytes).sum::<usize>()
    }
}

/// A file that ends at a block boundary is valid Avro. Some writers record a wrong size or a wrong
/// count, so where there are both, both must disagree.
fn is_truncated(manifest: &ManifestFile, size: u64, live_file_count: u64) -> bool {
    match manifest.live_file_count {
        Some(expected_count) => live_file_count < expected_count && size != manifest.size,
        None => size < manifest.size,
    }
}

fn check_features(records: &Records, rows: &[usize]) -> DecodeResult<()> {
    records.require_fields(&["file_path", "file_format", "record_count", "file_size_in_bytes"])?;
    records.refuse_encryption(rows.iter().copied())?;
    let formats = records.get_strings("file_format")?;
    let contents = records.get_numbers::<Int32Type>("content")?;
    for &row in rows {
        if get_value(&contents, row).is_some_and(|content| content != 0) {
            return Err(DecodeError::Corrupt("a data manifest lists a delete file".into()));
        }
        let format = formats.value(row);
        if !format.eq_ignore_ascii_case("parquet") {
            return Err(DecodeError::Unsupported(format!("{} data files", format.to_uppercase())));
        }
    }
    Ok(())
}

fn read_files(records: &Records, rows: &[usize]) -> DecodeResult<Vec<DataFile>> {
    let urls = records.get_strings("file_path")?;
    let sizes = records.get_numbers::<Int64Type>("file_size_in_bytes")?;
    let row_counts = records.get_numbers::<Int64Type>("record_count")?;
    let offset_lists = records.get_lists("split_offsets");
    let get_row_group_offsets = |row| {
        let offsets = offset_lists?.values().as_primitive_opt::<Int64Type>()?.values();
        Some(&offsets[get_element_range(offset_lists?.value_offsets(), row)])
    };
    let read_file = |&row: &usize| {
        // An empty range would own no row group.
        let size = sizes.value(row).max(1) as u64;
        DataFile {
            url: urls.value(row).into(),
            size,
            row_count: row_counts.value(row).max(0) as u64,
            split_offsets: compute_split_offsets(size, get_row_group_offsets(row).unwrap_or(&[])),
            constants: Vec::new(),
        }
    };
    Ok(rows.iter().map(read_file).collect())
}

/// The partition record has the spec's fields in order. Its field names may have been sanitised.
fn index_partitions(
    index: &mut BoundsIndexBuilder,
    files: &mut [DataFile],
    records: &Records,
    rows: &[usize],
    spec_id: i32,
    metadata: &TableMetadata,
) -> DecodeResult<()> {
    let fields = metadata.get_partition_fields(spec_id).map_err(DecodeError::Corrupt)?;
    if fields.is_empty() {
        return Ok(());
    }
    let partitions = records.get_records("partition")?;
    if partitions.get_columns().len() != fields.len() {
        return Err(DecodeError::Corrupt(format!("partition values do not match spec {spec_id}")));
    }
    for (field, values) in fields.iter().zip(partitions.get_columns()) {
        let bound_field = field.bind(&metadata.column_types);
        let is_identity = field.transform == Transform::Identity;
        if bound_field.is_none() && !is_identity {
            continue;
        }
        for (container, (file, &row)) in files.iter_mut().zip(rows).enumerate() {
            let value = read_constant(values, row)?;
            if let Some(bound_field) = &bound_field {
                bound_field.index_value(index, container, &value);
            }
            if is_identity {
                file.constants.reserve_exact(1);
                file.constants.push((field.source_id, value));
            }
        }
    }
    Ok(())
}

fn read_constant(values: &dyn Array, row: usize) -> DecodeResult<Constant> {
    let scalar = ScalarValue::try_from_array(values, row).ok();
    scalar.and_then(|scalar| scalar.try_into().ok()).ok_or_else(|| {
        DecodeError::Unsupported(format!("partition values of type {}", values.data_type()))
    })
}
