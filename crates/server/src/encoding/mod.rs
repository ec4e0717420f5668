//! Converts Arrow columns to PostgreSQL's text and binary formats, and to JSON.
//!
//! The type of a column is examined once per batch, which yields a [`ValueWriter`]. Writing a value
//! then costs one indirect call, appends to the output buffer and cannot fail.

mod arrow_numerics;
mod chunks;
mod datetime;
mod nested;
mod number;
mod output;
mod parquet_file;
mod scalar;
mod sizes;
mod trino;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use arrow::record_batch::RecordBatch;
use bytes::BufMut;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::TimeZone;

pub(crate) use self::arrow_numerics::{export_result, export_schema};
pub(crate) use self::chunks::{RowChunk, RowWriter, encode_rows};
pub(crate) use self::datetime::{MICROS_PER_DAY, POSTGRES_EPOCH_DAYS, POSTGRES_EPOCH_MICROS};
pub(crate) use self::number::{NUMERIC_BASE_DIGITS, NUMERIC_NEGATIVE};
pub(crate) use self::output::{Output, PIECE_BYTES, escape_suffix};
pub(crate) use self::parquet_file::encode_parquet;
pub(crate) use self::sizes::{count_values, measure_batch};
pub(crate) use self::trino::get_client_type;
use crate::types::get_column_type;

/// Appends the value at a row index, which must not be null.
type ValueWriter = Box<dyn Fn(usize, &mut Output) + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    Text,
    Binary,
    Json,
    /// The JSON of Trino's protocol.
    Trino {
        has_parametric_datetime: bool,
    },
}

/// Writes the values of one column of one batch.
pub(crate) struct ColumnEncoder {
    nulls: Option<NullBuffer>,
    writer: ValueWriter,
}

impl ColumnEncoder {
    pub(crate) fn new(
        field: &Field,
        array: &ArrayRef,
        format: Format,
        zone: TimeZone,
    ) -> Result<Self> {
        let writer = if let Format::Trino { has_parametric_datetime } = format {
            trino::create_writer(&get_client_type(field, has_parametric_datetime), array)?
        } else if array.data_type().is_nested() {
            nested::create_writer(field, array, format, zone)?
        } else {
            scalar::create_writer(&get_column_type(field), array, format, zone)?
        };
        Ok(Self { nulls: array.logical_nulls(), writer })
    }

    pub(crate) fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Writes a value that is not null.
    pub(crate) fn write_value(&self, row: usize, output: &mut Output) {
        (self.writer)(row, output);
    }

    /// Writes a value after its 32-bit length, which is -1 for null.
    pub(crate) fn write_with_length(&self, row: usize, output: &mut Output) {
        match self.is_null(row) {
            true => output.put_i32(-1),
            false => output.write_with_length(0, |output| self.write_value(row, output)),
        }
    }

    /// Writes a value of a column whose format is [`Format::Json`].
    pub(crate) fn write_json(&self, row: usize, output: &mut Output) {
        if self.is_null(row) { output.put_slice(b"null") } else { self.write_value(row, output) }
    }
}

/// Returns an encoder for each column. `schema` is the result's: batches may lack its metadata.
fn create_encoders(
    schema: &Schema,
    batch: &RecordBatch,
    formats: &[Format],
    zone: TimeZone,
) -> Result<Vec<ColumnEncoder>> {
    (schema.fields().iter().zip(batch.columns()).zip(formats))
        .map(|((field, array), format)| ColumnEncoder::new(field, array, *format, zone))
        .collect()
}

/// Calls `write_item` for each item, with commas in between.
pub(crate) fn write_separated<T>(
    items: impl IntoIterator<Item = T>,
    output: &mut Output,
    mut write_item: impl FnMut(T, &mut Output),
) {
    for (index, item) in items.into_iter().enumerate() {
        if !output.make_room() {
            return;
        } else if index > 0 {
            output.put_u8(b',');
        }
        write_item(item, output);
    }
}

pub(crate) fn write_json_string(text: &str, output: &mut Output) {
    // It fails only if `output` is truncated, which that records.
    _ = serde_json::to_writer(output, text);
}

/// A value that does not fit `data_type` is an error, never a null.
fn cast_array(array: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    let options = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(array, data_type, &options).map_err(convert_encoding_error)
}

pub(crate) fn convert_encoding_error(error: ArrowError) -> Error {
    Error::new(ErrorKind::InvalidData, format!("cannot encode the result: {error}"))
}

fn create_unsupported_error(data_type: &DataType) -> Error {
    Error::new(ErrorKind::Unsupported, format!("values of type {data_type} cannot be sent"))
}
