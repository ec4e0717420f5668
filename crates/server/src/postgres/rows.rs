//! Writes `RowDescription` and `DataRow` messages.

use std::io;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::record_batch::RecordBatch;
use bytes::BufMut;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use pgwire::messages::data::{FieldDescription, MESSAGE_TYPE_BYTE_DATA_ROW, RowDescription};
use shoal_core::{Error, ErrorKind, Result};

use super::connection::Connection;
use super::stored_statement::RowSource;
use super::wire::{Failure, escape_nul};
use crate::QueryResult;
use crate::encoding::{
    ColumnEncoder, Format, Output, RowChunk, convert_encoding_error, encode_rows,
};
use crate::request_memory::CodecMemory;
use crate::types::{get_column_type, get_type_modifier, get_type_size};

/// The protocol counts columns in a signed 16-bit integer.
const MAX_COLUMN_COUNT: usize = i16::MAX as usize;

impl Connection {
    /// Sends the `rows` of `source` and returns their count. `formats` has one for each column.
    pub(super) async fn send_rows(
        &mut self,
        source: &RowSource,
        rows: QueryResult,
        formats: Vec<Format>,
    ) -> Result<u64, Failure> {
        let outcome = self.write_rows(rows, formats).await;
        if let (Err(_), RowSource::Fetch(name)) = (&outcome, source) {
            self.fail_portal(name);
        }
        outcome
    }

    async fn write_rows(
        &mut self,
        rows: QueryResult,
        formats: Vec<Format>,
    ) -> Result<u64, Failure> {
        let zone = self.transaction.get_session().get_time_zone();
        let chunks = encode_rows(rows, formats, zone, self.open_codec(), write_row);
        self.send_chunks(chunks).await
    }

    pub(super) fn open_codec(&self) -> CodecMemory {
        self.service.get_request_memory().open_codec(self.transaction.get_session().get_user())
    }

    /// Returns the number of rows. The client can cancel a transfer that has begun, between two rows.
    pub(super) async fn send_chunks(
        &mut self,
        mut chunks: BoxStream<'static, Result<RowChunk>>,
    ) -> Result<u64, Failure> {
        let (mut row_count, mut is_within_row) = (0, false);
        loop {
            let chunk = match chunks.try_next().await {
                Ok(Some(chunk)) => chunk,
                Ok(None) => return Ok(row_count),
                // No `ErrorResponse` can follow a part of a message.
                Err(error) if is_within_row => return Err(io::Error::other(error).into()),
                Err(error) => return Err(error.into()),
            };
            if row_count > 0 && !is_within_row && self.cancel.take_request() {
                let message = "the client cancelled the transfer of the result";
                return Err(Error::new(ErrorKind::Cancelled, message).into());
            }
            self.wire.write_encoded(&chunk.bytes).await?;
            (row_count, is_within_row) = (row_count + chunk.row_count as u64, chunk.row_count == 0);
        }
    }
}

fn write_row(columns: &[ColumnEncoder], row: usize, output: &mut Output) {
    write_frame(MESSAGE_TYPE_BYTE_DATA_ROW, output, |output| write_values(columns, row, output));
}

/// Writes the number of columns, and each value after its length.
pub(super) fn write_values(columns: &[ColumnEncoder], row: usize, output: &mut Output) {
    output.put_u16(columns.len() as u16);
    for column in columns {
        column.write_with_length(row, output);
    }
}

/// Writes a message's type, its length and its body.
pub(super) fn write_frame(message_type: u8, output: &mut Output, write_body: impl Fn(&mut Output)) {
    output.put_u8(message_type);
    output.write_with_length(size_of::<u32>(), write_body);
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
