//! Writes `RowDescription` and `DataRow` messages.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::record_batch::RecordBatch;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW, RowDescription};
use shoal_core::{Error, ErrorKind, Result};
use shoal_pgcatalog::CancelSignal;

use super::wire::{Failure, Wire, escape_nul};
use crate::QueryResult;
use crate::encoding::{ColumnEncoder, Format, RowChunk, convert_encoding_error, encode_rows};
use crate::types::{get_column_type, get_type_modifier, get_type_size};

/// The protocol counts columns in a signed 16-bit integer.
const MAX_COLUMN_COUNT: usize = i16::MAX as usize;

/// A position in a result.
pub(super) struct RowCursor {
    schema: SchemaRef,
    formats: Vec<Format>,
    chunks: BoxStream<'static, Result<RowChunk>>,
    /// The `DataRow` messages of the current chunk that have not been written.
    remainder: RowChunk,
}

impl RowCursor {
    /// `formats` has an entry for each column.
    pub(super) fn new(result: QueryResult, formats: Vec<Format>, zone: Tz) -> Self {
        let schema = result.schema.clone();
        // A client may execute a portal again after its last row.
        let chunks = encode_rows(result, formats.clone(), zone, write_row).fuse().boxed();
        Self { schema, formats, chunks, remainder: RowChunk::default() }
    }

    pub(super) fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    pub(super) fn describe_rows(&self) -> Result<RowDescription> {
        describe_rows(&self.schema, &self.formats)
    }

    /// Returns the number of rows written, which is less than `max_rows` only at the end.
    pub(super) async fn write_rows(
        &mut self,
        max_rows: u64,
        wire: &mut Wire,
        cancel: &mut CancelSignal,
    ) -> Result<u64, Failure> {
        let mut row_count = 0;
        while row_count < max_rows {
            if self.remainder.row_count == 0 {
                let Some(chunk) = self.chunks.try_next().await? else { break };
                self.remainder = chunk;
            }
            if row_count > 0 && cancel.take_request() {
                let message = "the client cancelled the transfer of the result";
                return Err(Error::new(ErrorKind::Cancelled, message).into());
            }
            let count = (max_rows - row_count).min(self.remainder.row_count as u64);
            wire.write_encoded(&self.take_messages(count as usize)).await?;
            row_count += count;
        }
        Ok(row_count)
    }

    fn take_messages(&mut self, count: usize) -> Bytes {
        let RowChunk { bytes, row_count } = &mut self.remainder;
        *row_count -= count;
        // A message is a type byte, then a length that counts itself.
        let skip_message = |start: usize, _| start + 1 + (&bytes[start + 1..]).get_u32() as usize;
        let length = if *row_count == 0 { bytes.len() } else { (0..count).fold(0, skip_message) };
        bytes.split_to(length)
    }
}

fn write_row(columns: &[ColumnEncoder], row: usize, output: &mut BytesMut) {
    output.put_u8(MESSAGE_TYPE_BYTE_DATA_ROW);
    let start = output.len();
    output.put_u32(0);
    output.put_u16(columns.len() as u16);
    for column in columns {
        column.write_with_length(row, output);
    }
    let length = (output.len() - start) as u32;
    output[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

/// Columns that have no entry in `formats` are text.
pub(super) fn describe_rows(schema: &Schema, formats: &[Format]) -> Result<RowDescription> {
    let column_count = schema.fields().len();
    if column_count > MAX_COLUMN_COUNT {
        let message =
            format!("the result has {column_count} columns; the limit is {MAX_COLUMN_COUNT}");
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    let fields = schema.fields().iter().enumerate().map(|(index, field)| {
        let column_type = get_column_type(field);
        let modifier = get_type_modifier(field);
        let format_code = i16::from(formats.get(index) == Some(&Format::Binary));
        let (name, size) = (escape_nul(field.name()), get_type_size(&column_type));
        FieldDescription::new(name, 0, 0, column_type.oid(), size, modifier, format_code)
    });
    Ok(RowDescription::new(fields.collect()))
}

pub(super) fn create_text_schema(names: &[&str]) -> SchemaRef {
    let fields = names.iter().map(|name| Field::new(*name, DataType::Utf8, false));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Returns a result that the server computes itself.
pub(super) fn create_text_result(schema: SchemaRef, columns: &[Vec<&str>]) -> QueryResult {
    let arrays =
        columns.iter().map(|texts| Arc::new(StringArray::from_iter_values(texts)) as ArrayRef);
    let batch = RecordBatch::try_new(schema.clone(), arrays.collect());
    QueryResult { schema, batches: stream::iter([batch.map_err(convert_encoding_error)]).boxed() }
}
