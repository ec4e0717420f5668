//! Streams a result as JSON, CSV or Arrow IPC.

use std::iter::repeat;
use std::ops::Range;

use arrow::datatypes::Schema;
use arrow::ipc::writer::StreamEncoder;
use arrow::record_batch::{RecordBatch, RecordBatchOptions};
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::{BufMut, Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind, Result};

use super::error::ApiError;
use crate::QueryResult;
use crate::encoding::{
    ColumnEncoder, Format, OUTPUT_CHUNK_BYTES, convert_encoding_error, create_encoders,
    quote_suffix, write_separated,
};
use crate::types::format_type_name;

const JSON: &str = "application/json";
const CSV: &str = "text/csv";
const ARROW: &str = "application/vnd.apache.arrow.stream";

type Chunks = BoxStream<'static, Result<Bytes>>;

#[derive(Clone, Copy)]
pub(super) enum ResultFormat {
    Json,
    Csv,
    Arrow,
}

impl ResultFormat {
    /// Returns the supported format that `Accept` ranks highest, and the first among equals.
    pub(super) fn negotiate(headers: &HeaderMap) -> Result<Self, ApiError> {
        let accept = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
        let candidates = accept.unwrap_or(JSON).split(',').filter_map(Self::parse_media_range);
        let best = candidates.min_by(|(_, left), (_, right)| right.total_cmp(left));
        best.map(|(format, _)| format).ok_or_else(|| ApiError {
            status: StatusCode::NOT_ACCEPTABLE,
            error: Error::new(
                ErrorKind::Unsupported,
                format!("Accept must allow {JSON}, {CSV} or {ARROW}"),
            ),
        })
    }

    fn parse_media_range(range: &str) -> Option<(Self, f32)> {
        let mut parts = range.split(';').map(str::trim);
        let format = match parts.next()?.to_ascii_lowercase().as_str() {
            JSON | "application/*" | "*/*" => Self::Json,
            CSV | "text/*" => Self::Csv,
            ARROW => Self::Arrow,
            _ => return None,
        };
        let quality = parts.find_map(|part| part.strip_prefix("q=")?.parse().ok()).unwrap_or(1.0);
        (quality > 0.0).then_some((format, quality))
    }
}

/// A failure before the first chunk is an error response. A later one ends the connection without
/// the final chunk of the transfer encoding, so no client can take the body for complete.
pub(super) async fn stream_result(result: QueryResult, format: ResultFormat) -> Result<Response> {
    let (content_type, mut chunks) = match format {
        ResultFormat::Json => (JSON, TextStream::encode(result, Format::Json)),
        ResultFormat::Csv => ("text/csv; charset=utf-8", TextStream::encode(result, Format::Text)),
        ResultFormat::Arrow => (ARROW, encode_arrow(result)?),
    };
    let first_chunk = chunks.try_next().await?;
    let body = Body::from_stream(stream::iter(first_chunk.map(Ok)).chain(chunks));
    Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
}

/// The chunks share the batches' buffers.
fn encode_arrow(result: QueryResult) -> Result<Chunks> {
    let encoder = StreamEncoder::try_new(&result.schema).map_err(convert_encoding_error)?;
    let buffers = stream::try_unfold((Some(encoder), result), async |(encoder, mut result)| {
        let Some(mut encoder) = encoder else { return Ok(None) };
        let (buffers, encoder) = match result.batches.try_next().await? {
            Some(batch) => {
                let options = RecordBatchOptions::new()
                    .with_row_count(Some(batch.num_rows()))
                    .with_match_field_names(false);
                let (schema, columns) = (result.schema.clone(), batch.columns().to_vec());
                let batch = RecordBatch::try_new_with_options(schema, columns, &options);
                (batch.and_then(|batch| encoder.encode(&batch)), Some(encoder))
            }
            None => (encoder.finish(), None),
        };
        let chunks = buffers
            .map_err(convert_encoding_error)?
            .into_iter()
            .map(|buffer| Ok(Bytes::from(buffer)));
        Ok(Some((stream::iter(chunks), (encoder, result))))
    });
    Ok(buffers.try_flatten().boxed())
}

/// Encodes JSON if `format` is [`Format::Json`], and otherwise CSV.
struct TextStream {
    result: QueryResult,
    format: Format,
    columns: Vec<ColumnEncoder>,
    remaining_rows: Range<usize>,
    has_rows: bool,
    output: BytesMut,
}

impl TextStream {
    fn encode(result: QueryResult, format: Format) -> Chunks {
        let output = match format {
            Format::Json => create_json_header(&result.schema),
            _ => create_csv_header(&result.schema),
        };
        let columns = Vec::new();
        let state = Self { result, format, columns, remaining_rows: 0..0, has_rows: false, output };
        stream::try_unfold(Some(state), async |state| {
            let Some(mut state) = state else { return Ok(None) };
            let has_more = state.fill_output().await?;
            Ok(Some((state.output.split().freeze(), has_more.then_some(state))))
        })
        .boxed()
    }

    /// Returns `false` once the end of the document is in `output`.
    async fn fill_output(&mut self) -> Result<bool> {
        while self.output.len() < OUTPUT_CHUNK_BYTES {
            if let Some(row) = self.remaining_rows.next() {
                self.write_row(row);
            } else if let Some(batch) = self.result.batches.try_next().await? {
                let utc = "+00:00".parse().map_err(convert_encoding_error)?;
                self.columns =
                    create_encoders(&self.result.schema, &batch, repeat(self.format), utc)?;
                self.remaining_rows = 0..batch.num_rows();
            } else {
                self.output.put_slice(if self.format == Format::Json { b"]}" } else { b"" });
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn write_row(&mut self, row: usize) {
        let output = &mut self.output;
        if self.format == Format::Json {
            output.put_slice(if self.has_rows { b",[" } else { b"[" });
            write_separated(&self.columns, output, |column, output| column.write_json(row, output));
            output.put_u8(b']');
        } else {
            write_separated(&self.columns, output, |column, output| {
                if !column.is_null(row) {
                    write_csv_field(output, |output| column.write_value(row, output));
                }
            });
            output.put_u8(b'\n');
        }
        self.has_rows = true;
    }
}

fn create_json_header(schema: &Schema) -> BytesMut {
    let columns: Value = (schema.fields().iter())
        .map(|field| json!({"name": field.name(), "type": format_type_name(field)}))
        .collect();
    format!(r#"{{"columns":{columns},"rows":["#).as_str().into()
}

fn create_csv_header(schema: &Schema) -> BytesMut {
    let mut output = BytesMut::new();
    write_separated(schema.fields(), &mut output, |field, output| {
        write_csv_field(output, |output| output.put_slice(field.name().as_bytes()));
    });
    output.put_u8(b'\n');
    output
}

/// The empty string is quoted, which distinguishes it from null.
fn write_csv_field(output: &mut BytesMut, write_text: impl FnOnce(&mut BytesMut)) {
    let start = output.len();
    write_text(output);
    let text = &output[start..];
    if text.is_empty() || text.iter().any(|byte| b",\"\n\r".contains(byte)) {
        quote_suffix(output, start, b'"');
    }
}
