//! Streams a result as JSON, CSV, Arrow IPC or Parquet.

use std::mem;

use arrow::datatypes::Schema;
use arrow::ipc::writer::StreamEncoder;
use axum::body::Body;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use bytes::{BufMut, Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use shoal_core::{Error, ErrorKind, Result};

use super::error::ApiError;
use crate::QueryResult;
use crate::encoding::{
    ColumnEncoder, Format, Output, RowWriter, convert_encoding_error, encode_parquet, encode_rows,
    export_result, write_separated,
};
use crate::request_memory::CodecMemory;
use crate::types::format_type_name;

const JSON: &str = "application/json";
const CSV: &str = "text/csv";
const ARROW: &str = "application/vnd.apache.arrow.stream";
const PARQUET: &str = "application/vnd.apache.parquet";

/// A shorter result is read to its end before the status line is sent.
const MIN_FIRST_CHUNK_BYTES: usize = 64 << 10;

type Chunks = BoxStream<'static, Result<Bytes>>;

#[derive(Clone, Copy)]
pub(super) enum ResultFormat {
    Json,
    Csv,
    Arrow,
    Parquet,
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
                format!("Accept must allow {JSON}, {CSV}, {ARROW} or {PARQUET}"),
            ),
        })
    }

    fn parse_media_range(range: &str) -> Option<(Self, f32)> {
        let mut parts = range.split(';').map(str::trim);
        let format = match parts.next()?.to_ascii_lowercase().as_str() {
            JSON | "application/*" | "*/*" => Self::Json,
            CSV | "text/*" => Self::Csv,
            ARROW => Self::Arrow,
            PARQUET => Self::Parquet,
            _ => return None,
        };
        let quality = parts.find_map(|part| part.strip_prefix("q=")?.parse().ok()).unwrap_or(1.0);
        (quality > 0.0).then_some((format, quality))
    }
}

/// A failure before the first chunk is an error response. A later one ends the connection before
/// the end that the response's framing announces, so no client can take the body for complete.
///
/// HTTP/1.0 has no chunked encoding and needs `Content-Length`. A saved result is immutable, so it
/// is encoded twice for such a client: first to count its bytes, and then to send them.
pub(super) async fn stream_result<F: Future<Output = Result<QueryResult>>>(
    open_result: impl Fn() -> F,
    format: ResultFormat,
    version: Version,
    memory: &CodecMemory,
) -> Result<Response> {
    let content_type = match format {
        ResultFormat::Json => JSON,
        ResultFormat::Csv => "text/csv; charset=utf-8",
        ResultFormat::Arrow => ARROW,
        ResultFormat::Parquet => PARQUET,
    };
    let mut headers =
        HeaderMap::from_iter([(header::CONTENT_TYPE, HeaderValue::from_static(content_type))]);
    if version < Version::HTTP_11 {
        let (mut size_bytes, mut short_body) = (0, Vec::new());
        let mut chunks = encode_result(open_result().await?, format, memory.clone()).await?;
        while let Some(chunk) = chunks.try_next().await? {
            size_bytes += chunk.len();
            if size_bytes <= MIN_FIRST_CHUNK_BYTES {
                short_body.extend_from_slice(&chunk);
            }
        }
        if size_bytes == short_body.len() {
            return Ok((headers, short_body).into_response());
        }
        headers.insert(header::CONTENT_LENGTH, size_bytes.into());
    }
    let mut chunks = encode_result(open_result().await?, format, memory.clone()).await?;
    let first_chunk = chunks.try_next().await?;
    let body = Body::from_stream(stream::iter(first_chunk.map(Ok)).chain(chunks));
    Ok((headers, body).into_response())
}

async fn encode_result(
    result: QueryResult,
    format: ResultFormat,
    memory: CodecMemory,
) -> Result<Chunks> {
    match format {
        ResultFormat::Json => encode_text(result, Format::Json, memory).await,
        ResultFormat::Csv => encode_text(result, Format::Text, memory).await,
        ResultFormat::Arrow => encode_arrow(export_result(result)),
        ResultFormat::Parquet => {
            let parts = encode_parquet(result, memory)?.map_ok(|(bytes, _)| bytes);
            Ok(parts.try_filter(|it| std::future::ready(!it.is_empty())).boxed())
        }
    }
}

/// The chunks share the batches' buffers.
fn encode_arrow(result: QueryResult) -> Result<Chunks> {
    let encoder = StreamEncoder::try_new(&result.schema).map_err(convert_encoding_error)?;
    let buffers = stream::try_unfold((Some(encoder), result), async |(encoder, mut result)| {
        let Some(mut encoder) = encoder else { return Ok(None) };
        let (buffers, encoder) = match result.batches.try_next().await? {
            Some(batch) => (encoder.encode(&batch), Some(encoder)),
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
async fn encode_text(result: QueryResult, format: Format, memory: CodecMemory) -> Result<Chunks> {
    let (mut head, write_row, tail): (_, RowWriter, _) = match format {
        Format::Json => (create_json_header(&result.schema), write_json_row, Some("]}")),
        _ => (create_csv_header(&result.schema), write_csv_row, None),
    };
    let formats = vec![format; result.schema.fields().len()];
    let mut chunks = encode_rows(result, formats, shoal_sql::TimeZone::UTC, memory, write_row)
        .map_ok(|chunk| chunk.bytes)
        .fuse();
    // No comma precedes the first row of JSON.
    let mut skipped_bytes = usize::from(format == Format::Json);
    while head.len() < MIN_FIRST_CHUNK_BYTES
        && let Some(chunk) = chunks.try_next().await?
    {
        head.extend_from_slice(&chunk[mem::take(&mut skipped_bytes)..]);
    }
    let tail = stream::iter(tail.map(|text| Ok(Bytes::from(text))));
    Ok(stream::iter([Ok(head.freeze())]).chain(chunks).chain(tail).boxed())
}

pub(super) fn write_json_row(columns: &[ColumnEncoder], row: usize, output: &mut Output) {
    output.put_slice(b",[");
    write_separated(columns, output, |column, output| column.write_json(row, output));
    output.put_u8(b']');
}

fn write_csv_row(columns: &[ColumnEncoder], row: usize, output: &mut Output) {
    write_separated(columns, output, |column, output| {
        if !column.is_null(row) {
            write_csv_field(output, |output| column.write_value(row, output));
        }
    });
    output.put_u8(b'\n');
}

fn create_json_header(schema: &Schema) -> BytesMut {
    let columns: Value = (schema.fields().iter())
        .map(|field| json!({"name": field.name(), "type": format_type_name(field)}))
        .collect();
    format!(r#"{{"columns":{columns},"rows":["#).as_str().into()
}

fn create_csv_header(schema: &Schema) -> BytesMut {
    Output::collect_bytes(|output| {
        write_separated(schema.fields(), output, |field, output| {
            write_csv_field(output, |output| output.write_bytes(field.name().as_bytes()));
        });
        output.put_u8(b'\n');
    })
}

/// The empty string is quoted, which distinguishes it from null.
fn write_csv_field(output: &mut Output, write_text: impl Fn(&mut Output)) {
    let is_special = |byte: &u8| matches!(byte, b',' | b'"' | b'\n' | b'\r');
    // Without an early exit, the loop is vectorised.
    let needs_quotes =
        |text: &[u8]| text.iter().fold(text.is_empty(), |found, byte| found | is_special(byte));
    output.write_quoted(b'"', needs_quotes, write_text);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_media_ranges() {
        for input in
            shoal_fuzz::generate_inputs(&["text/csv; charset=utf-8; q=0.5", "*/*;q=1"], 2000)
        {
            let range = ResultFormat::parse_media_range(&input.to_text());
            assert!(range.is_none_or(|(_, quality)| quality > 0.0));
        }
    }
}
