//! Encodes the rows of one response.
//!
//! A page is encoded before its first byte is sent, since some clients do not repeat a request whose
//! response is truncated. Only the rest of a row that exceeds the page is encoded while it is sent.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use axum::body::Body;
use axum::http::{HeaderMap, header};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde_json::Value;
use shoal_core::Result;
use shoal_sql::{COMMAND_METADATA_KEY, TimeZone};

use super::columns::format_columns;
use crate::encoding::{Format, PIECE_BYTES, RowChunk, encode_rows};
use crate::http::results::write_json_row;
use crate::request_memory::{CodecMemory, MIN_CHARGED_BYTES};
use crate::{Permit, QueryResult};

/// A page ends after the chunk with which it reaches this size. The text of most parts is smaller.
const MAX_PAGE_BYTES: usize = 8 << 20;

type Chunks = BoxStream<'static, Result<RowChunk>>;

pub(super) struct EncodedRows {
    pub(super) columns: Value,
    /// The command and the row count of a write.
    pub(super) update: Option<(String, i64)>,
    /// Each row has a comma before it.
    chunks: Vec<Bytes>,
    /// Continues the last row, if that does not end in `chunks`.
    remainder: Option<Chunks>,
    /// Covers `chunks`.
    permit: Option<Permit>,
}

impl EncodedRows {
    /// Encodes `rows` from `row_offset` on, as far as they fit a page, or all if that is `None`. Also returns
    /// the offset of the next page, unless no row remains. Every node ends a page at the same row.
    pub(super) async fn encode(
        mut rows: QueryResult,
        row_offset: Option<usize>,
        has_parametric_datetime: bool,
        memory: CodecMemory,
    ) -> Result<(Self, Option<usize>)> {
        let mut update = None;
        let command =
            rows.schema.fields().first().and_then(|it| it.metadata().get(COMMAND_METADATA_KEY));
        if let Some(command) = command.cloned() {
            let row_count = rows.read_written_count().await?;
            update = Some((command, row_count));
            rows = RecordBatch::try_from_iter([(
                "rows",
                Arc::new(Int64Array::from(vec![row_count])) as _,
            )])
            .expect("there is one column")
            .into();
        }
        let columns = format_columns(&rows.schema, has_parametric_datetime);
        let formats = vec![Format::Trino { has_parametric_datetime }; rows.schema.fields().len()];
        let max_bytes = row_offset.map_or(usize::MAX, |_| MAX_PAGE_BYTES);
        let mut next_offset = row_offset.unwrap_or(0);
        let rows = skip_rows(rows, next_offset);
        let mut source = encode_rows(rows, formats, TimeZone::UTC, memory.clone(), write_json_row);
        let mut page = Self { columns, update, chunks: Vec::new(), remainder: None, permit: None };
        let (mut size_bytes, mut is_within_row, mut is_complete) = (0, false, true);
        while let Some(chunk) = source.try_next().await? {
            if size_bytes >= max_bytes {
                is_complete = false;
                if is_within_row {
                    page.remainder = Some(stream::iter([Ok(chunk)]).chain(source).boxed());
                    next_offset += 1;
                }
                break;
            }
            size_bytes += chunk.bytes.len();
            if size_bytes > PIECE_BYTES && page.permit.is_none() {
                page.permit = Some(memory.try_keep_encoded(MAX_PAGE_BYTES + PIECE_BYTES)?);
            }
            (next_offset, is_within_row) = (next_offset + chunk.row_count, chunk.row_count == 0);
            page.chunks.push(chunk.bytes);
        }
        match &mut page.permit {
            Some(permit) => permit.shrink_to(size_bytes.min(permit.get_amount())),
            None if size_bytes < MIN_CHARGED_BYTES => {}
            None => page.permit = Some(memory.try_keep_encoded(size_bytes)?),
        }
        Ok((page, (!is_complete).then_some(next_offset)))
    }

    /// Returns the JSON object `document` with the member `data`, unless there is no row.
    pub(super) fn into_body(self, mut document: Vec<u8>, headers: &mut HeaderMap) -> Body {
        const END: &[u8] = b"]}";
        let Self { mut chunks, remainder, permit, .. } = self;
        let Some(first) = chunks.first_mut() else { return document.into() };
        document.pop();
        document.extend_from_slice(br#","data":["#);
        document.extend_from_slice(&first[1..]);
        *first = document.into();
        if remainder.is_none() {
            let size_bytes = chunks.iter().map(Bytes::len).sum::<usize>() + END.len();
            headers.insert(header::CONTENT_LENGTH, size_bytes.into());
        }
        let pieces = stream::try_unfold(remainder, async |remainder| {
            let Some(mut remainder) = remainder else { return Ok(None) };
            let chunk = remainder.try_next().await?;
            Result::<_>::Ok(chunk.map(|it| (it.bytes, (it.row_count == 0).then_some(remainder))))
        });
        // The connection drops this last, so the page stays charged until it has been sent.
        let end = Bytes::from_owner(ChargedBytes { bytes: END, _permit: permit });
        Body::from_stream(stream::iter(chunks).map(Ok).chain(pieces).chain(stream::iter([Ok(end)])))
    }
}

struct ChargedBytes {
    bytes: &'static [u8],
    _permit: Option<Permit>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        self.bytes
    }
}

fn skip_rows(QueryResult { schema, batches }: QueryResult, mut row_count: usize) -> QueryResult {
    let batches = batches.try_filter_map(move |batch| {
        let skipped_count = row_count.min(batch.num_rows());
        row_count -= skipped_count;
        let rest = batch.slice(skipped_count, batch.num_rows() - skipped_count);
        std::future::ready(Ok((rest.num_rows() > 0).then_some(rest)))
    });
    QueryResult { schema, batches: batches.boxed() }
}
