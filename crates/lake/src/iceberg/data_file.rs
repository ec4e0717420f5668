//! Parquet data files and the statistics that manifests hold about them.

use std::ops::Range;

use anyhow::{Result, bail};
use arrow::array::{Array, ArrowNumericType, AsArray, RecordBatch};
use arrow::compute;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type,
    TimestampMicrosecondType,
};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::properties::WriterProperties;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::lake::Lake;
use crate::spec::{MICROS_PER_DAY, convert_to_timestamp};

const ALIAS_SEPARATOR: char = '~';
pub(super) const CONTENT_DATA: i32 = 0;
pub(super) const CONTENT_POSITION_DELETES: i32 = 1;
pub(super) const CONTENT_EQUALITY_DELETES: i32 = 2;

/// A manifest's `data_file` record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DataFile {
    pub(super) content: i32,
    pub(crate) file_path: String,
    file_format: String,
    pub(crate) partition: Partition,
    pub(crate) record_count: i64,
    pub(crate) file_size_in_bytes: i64,
    column_sizes: Option<Vec<ColumnMetric<i64>>>,
    value_counts: Option<Vec<ColumnMetric<i64>>>,
    null_value_counts: Option<Vec<ColumnMetric<i64>>>,
    nan_value_counts: Option<Vec<ColumnMetric<i64>>>,
    lower_bounds: Option<Vec<ColumnMetric<Bytes>>>,
    upper_bounds: Option<Vec<ColumnMetric<Bytes>>>,
    split_offsets: Option<Vec<i64>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) equality_ids: Option<Vec<i32>>,
}

/// A partition tuple. It has no fields in an unpartitioned table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Partition {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) day: Option<i32>,
}

/// An entry of a map keyed by field ID, which Iceberg stores as an Avro array of records.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ColumnMetric<T> {
    key: i32,
    value: T,
}

impl DataFile {
    /// Writes `batch` as one file of the table in `table_path`.
    ///
    /// The file is named by a hash of its content and of `sequence_number`, so a URL never has
    /// two contents and is never added twice.
    pub(super) fn write(
        lake: &Lake,
        table_path: &str,
        sequence_number: i64,
        day: Option<i32>,
        batch: &RecordBatch,
    ) -> Result<Self> {
        let (content, metadata) = encode_parquet(batch, lake.spec.get_row_group_size())?;
        let partition_path = day.map_or_else(String::new, |day| {
            format!("day={}/", convert_to_timestamp(i64::from(day) * MICROS_PER_DAY).date())
        });
        let name = format!("{sequence_number:05}-{:032x}.parquet", xxh3_128(&content));
        let path = format!("{table_path}/data/{partition_path}{name}");
        let split_offsets =
            metadata.row_groups().iter().map(|group| group.column(0).byte_range().0 as i64);
        let mut file = Self {
            file_path: lake.write_file(&path, &content)?,
            file_format: "PARQUET".to_owned(),
            partition: Partition { day },
            record_count: batch.num_rows() as i64,
            file_size_in_bytes: content.len() as i64,
            split_offsets: Some(split_offsets.collect()),
            ..Self::default()
        };
        for (index, column) in batch.columns().iter().enumerate() {
            file.add_column_metrics(index, column, &metadata)?;
        }
        Ok(file)
    }

    /// Returns this file under the name `NAME~INDEX.parquet`.
    pub(crate) fn create_alias(&self, index: u32) -> Self {
        let name = self.file_path.trim_end_matches(".parquet");
        Self { file_path: format!("{name}{ALIAS_SEPARATOR}{index}.parquet"), ..self.clone() }
    }

    pub(super) fn is_data(&self) -> bool {
        self.content == CONTENT_DATA
    }

    pub(crate) fn is_alias(&self) -> bool {
        self.file_path.rsplit('/').next().is_some_and(|name| name.contains(ALIAS_SEPARATOR))
    }

    /// Returns the upper bound of the `long` column `field_id`.
    pub(crate) fn get_long_upper_bound(&self, field_id: i32) -> Option<i64> {
        let bound = self.upper_bounds.iter().flatten().find(|bound| bound.key == field_id)?;
        Some(i64::from_le_bytes(bound.value.as_ref().try_into().ok()?))
    }

    fn add_column_metrics(
        &mut self,
        index: usize,
        column: &dyn Array,
        metadata: &ParquetMetaData,
    ) -> Result<()> {
        let descriptor = metadata.file_metadata().schema_descr().column(index);
        let field_id = descriptor.self_type().get_basic_info().id();
        let sizes = metadata.row_groups().iter().map(|group| group.column(index).compressed_size());
        push_metric(&mut self.column_sizes, field_id, sizes.sum());
        push_metric(&mut self.value_counts, field_id, column.len() as i64);
        push_metric(&mut self.null_value_counts, field_id, column.null_count() as i64);
        if let Some(values) = column.as_primitive_opt::<Float64Type>() {
            let nan_count = values.iter().flatten().filter(|value| value.is_nan()).count();
            push_metric(&mut self.nan_value_counts, field_id, nan_count as i64);
        }
        if let Some((lower, upper)) = compute_bounds(column)? {
            push_metric(&mut self.lower_bounds, field_id, lower);
            push_metric(&mut self.upper_bounds, field_id, upper);
        }
        Ok(())
    }
}

/// Reads all rows of `file`.
pub(crate) fn read_data_file(lake: &Lake, file: &DataFile) -> Result<RecordBatch> {
    read_rows(lake, file, 0..file.record_count as usize)
}

/// Reads the rows of `file` at `positions`.
pub(crate) fn read_rows(
    lake: &Lake,
    file: &DataFile,
    positions: Range<usize>,
) -> Result<RecordBatch> {
    let content = lake.open_file(&file.file_path)?;
    let builder = ParquetRecordBatchReaderBuilder::try_new(content)?;
    let schema = builder.schema().clone();
    let reader = builder.with_offset(positions.start).with_limit(positions.len()).build()?;
    let batches = reader.collect::<Result<Vec<_>, _>>()?;
    Ok(compute::concat_batches(&schema, &batches)?)
}

fn push_metric<T>(metrics: &mut Option<Vec<ColumnMetric<T>>>, key: i32, value: T) {
    metrics.get_or_insert_default().push(ColumnMetric { key, value });
}

fn encode_parquet(
    batch: &RecordBatch,
    row_group_size: usize,
) -> Result<(Vec<u8>, ParquetMetaData)> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(Some(row_group_size));
    // Iceberg's Java writer abandons a dictionary that does not reduce a column's size. This
    // writer has no such fallback, so near-unique columns are marked in advance.
    for field in batch.schema_ref().fields() {
        let is_near_unique = matches!(
            field.data_type(),
            DataType::Int64
                | DataType::Float64
                | DataType::Decimal128(..)
                | DataType::Timestamp(..)
        ) || field.name().ends_with("_number");
        properties =
            properties.set_column_dictionary_enabled(field.name().as_str().into(), !is_near_unique);
    }
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    let mut content = Vec::new();
    let mut writer = ArrowWriter::try_new_with_options(&mut content, batch.schema(), options)?;
    writer.write(batch)?;
    let metadata = writer.close()?;
    Ok((content, metadata))
}

/// Returns the minimum and maximum in Iceberg's single-value serialisation, or `None` if every
/// value is NULL. The generator produces no NaN, which bounds would have to exclude.
fn compute_bounds(column: &dyn Array) -> Result<Option<(Bytes, Bytes)>> {
    Ok(match column.data_type() {
        DataType::Int32 => compute_numeric_bounds::<Int32Type, _>(column, i32::to_le_bytes),
        DataType::Date32 => compute_numeric_bounds::<Date32Type, _>(column, i32::to_le_bytes),
        DataType::Int64 => compute_numeric_bounds::<Int64Type, _>(column, i64::to_le_bytes),
        DataType::Float64 => compute_numeric_bounds::<Float64Type, _>(column, f64::to_le_bytes),
        DataType::Timestamp(..) => {
            compute_numeric_bounds::<TimestampMicrosecondType, _>(column, i64::to_le_bytes)
        }
        DataType::Decimal128(..) => {
            compute_numeric_bounds::<Decimal128Type, _>(column, encode_decimal)
        }
        DataType::Boolean => {
            let values = column.as_boolean();
            let encode = |value| [u8::from(value)];
            encode_bounds(compute::min_boolean(values), compute::max_boolean(values), encode)
        }
        DataType::Utf8 => {
            let values = column.as_string::<i32>();
            encode_bounds(compute::min_string(values), compute::max_string(values), str::as_bytes)
        }
        other => bail!("cannot compute bounds of type {other}"),
    })
}

fn compute_numeric_bounds<T: ArrowNumericType, B: AsRef<[u8]>>(
    column: &dyn Array,
    encode: impl Fn(T::Native) -> B,
) -> Option<(Bytes, Bytes)> {
    let values = column.as_primitive::<T>();
    encode_bounds(compute::min(values), compute::max(values), encode)
}

fn encode_bounds<T, B: AsRef<[u8]>>(
    lower: Option<T>,
    upper: Option<T>,
    encode: impl Fn(T) -> B,
) -> Option<(Bytes, Bytes)> {
    let encode = |value| Bytes::copy_from_slice(encode(value).as_ref());
    Some((encode(lower?), encode(upper?)))
}

/// Encodes an unscaled value as big-endian two's complement in the minimum number of bytes.
fn encode_decimal(unscaled: i128) -> Vec<u8> {
    let sign_bit_count =
        if unscaled < 0 { unscaled.leading_ones() } else { unscaled.leading_zeros() };
    unscaled.to_be_bytes()[(sign_bit_count as usize - 1) / 8..].to_vec()
}

#[cfg(test)]
mod tests {
    use super::encode_decimal;

    #[test]
    fn decimal_encoding_keeps_one_sign_bit() {
        assert_eq!(encode_decimal(0), [0x00]);
        assert_eq!(encode_decimal(127), [0x7f]);
        assert_eq!(encode_decimal(128), [0x00, 0x80]);
        assert_eq!(encode_decimal(-128), [0x80]);
        assert_eq!(encode_decimal(-129), [0xff, 0x7f]);
    }
}
