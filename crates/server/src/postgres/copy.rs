//! Sends a result in the formats of `COPY ... TO STDOUT`, with one `CopyData` message for each row.

use bytes::{BufMut, Bytes};
use futures::{StreamExt, TryStreamExt};
use pgwire::messages::copy::{CopyDone, CopyOutResponse, MESSAGE_TYPE_BYTE_COPY_DATA};
use shoal_sql::{CopyFormat, CopyOptions};

use super::connection::Connection;
use super::rows::{describe_rows, write_frame, write_values};
use super::statements::run_cancellably;
use super::wire::Failure;
use crate::QueryResult;
use crate::encoding::{ColumnEncoder, Format, Output, encode_parquet, encode_rows, escape_suffix};

/// The signature, the flags and the length of the header extension.
pub(super) const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const BINARY_TRAILER: &[u8] = b"\xff\xff";
const PARQUET_MESSAGE_BYTES: usize = 64 << 10;

impl Connection {
    /// Returns the number of rows.
    pub(super) async fn copy_rows(
        &mut self,
        rows: QueryResult,
        options: &CopyOptions,
    ) -> Result<u64, Failure> {
        if options.format == CopyFormat::Parquet {
            return self.copy_parquet_file(rows).await;
        }
        let is_binary = options.format == CopyFormat::Binary;
        let fields = describe_rows(&rows.schema, &[])?.fields;
        let codes = vec![i16::from(is_binary); fields.len()];
        self.wire.write_message(CopyOutResponse::new(
            is_binary.into(),
            codes.len() as i16,
            codes,
        ))?;
        if options.has_header {
            let header = Output::collect_bytes(|output| {
                write_frame(MESSAGE_TYPE_BYTE_COPY_DATA, output, |output| {
                    let names = fields.iter().map(|field| Some(field.name.as_bytes()));
                    write_line(options, names, output, |name, output| output.write_bytes(name));
                });
            });
            self.wire.write_encoded(&header).await?;
        }

        let formats = vec![if is_binary { Format::Binary } else { Format::Text }; fields.len()];
        let (zone, options) = (self.transaction.get_session().get_time_zone(), options.clone());
        let chunks =
            encode_rows(rows, formats, zone, self.open_codec(), move |columns, row, output| {
                write_row(&options, columns, row, output);
            });
        // Clients expect the binary header in one message with the first row, or with the trailer.
        let mut needs_header = is_binary;
        let chunks = chunks.map_ok(move |mut chunk| {
            if std::mem::take(&mut needs_header) {
                chunk.bytes = insert_binary_header(&chunk.bytes);
            }
            chunk
        });
        let row_count = self.send_chunks(chunks.boxed()).await?;
        if is_binary {
            let header = if row_count == 0 { BINARY_HEADER } else { &[] };
            self.write_copy_data([header, BINARY_TRAILER]).await?;
        }
        self.wire.write_message(CopyDone::new())?;
        Ok(row_count)
    }

    async fn copy_parquet_file(&mut self, rows: QueryResult) -> Result<u64, Failure> {
        let (mut parts, mut row_count) = (encode_parquet(rows, self.open_codec())?, 0);
        self.wire.write_message(CopyOutResponse::new(1, 0, Vec::new()))?;
        while let Some((part, count)) = run_cancellably(parts.try_next(), &mut self.cancel).await? {
            for data in part.chunks(PARQUET_MESSAGE_BYTES) {
                self.write_copy_data([data, &[]]).await?;
            }
            row_count += count as u64;
        }
        self.wire.write_message(CopyDone::new())?;
        Ok(row_count)
    }

    async fn write_copy_data(&mut self, parts: [&[u8]; 2]) -> std::io::Result<()> {
        let message = Output::collect_bytes(|output| {
            write_frame(MESSAGE_TYPE_BYTE_COPY_DATA, output, |it| it.write_bytes(&parts.concat()));
        });
        self.wire.write_encoded(&message).await
    }
}

fn write_row(options: &CopyOptions, columns: &[ColumnEncoder], row: usize, output: &mut Output) {
    write_frame(MESSAGE_TYPE_BYTE_COPY_DATA, output, |output| {
        if options.format == CopyFormat::Binary {
            write_values(columns, row, output);
        } else {
            let values = columns.iter().map(|column| (!column.is_null(row)).then_some(column));
            write_line(options, values, output, |column, output| column.write_value(row, output));
        }
    });
}

/// Writes one line of text or CSV. `None` in `values` is NULL.
fn write_line<T: Copy>(
    options: &CopyOptions,
    values: impl ExactSizeIterator<Item = Option<T>>,
    output: &mut Output,
    write_value: impl Fn(T, &mut Output),
) {
    let CopyOptions { delimiter, null_text, .. } = options;
    let is_single_column = values.len() == 1;
    for (index, value) in values.enumerate() {
        if !output.make_room() {
            return;
        } else if index > 0 {
            output.put_u8(*delimiter);
        }
        let Some(value) = value else {
            output.put_slice(null_text.as_bytes());
            continue;
        };
        let write_value = |output: &mut Output| write_value(value, output);
        if options.format == CopyFormat::Text {
            let find_escape = |byte: u8| match byte {
                8..=13 => Some(b"btnvfr"[usize::from(byte - 8)]),
                _ => (byte == b'\\' || byte == *delimiter).then_some(byte),
            };
            output.write_escaped(
                |it, start| escape_suffix(it, start, b'\\', find_escape),
                write_value,
            );
            continue;
        }
        let needs_quotes = |text: &[u8]| {
            text == null_text.as_bytes()
                // Alone on a line, this marks the end of the data.
                || is_single_column && text == b"\\."
                || text.iter().any(|byte| byte == delimiter || b"\"\r\n".contains(byte))
        };
        output.write_quoted(b'"', needs_quotes, write_value);
    }
    output.put_u8(b'\n');
}

/// Returns `messages` with [`BINARY_HEADER`] at the start of the first one's body.
fn insert_binary_header(messages: &[u8]) -> Bytes {
    let (&[message_type, length @ ..], rest) =
        messages.split_first_chunk::<5>().expect("a chunk starts with a message's type and length");
    let length = u32::from_be_bytes(length) + BINARY_HEADER.len() as u32;
    [&[message_type], &length.to_be_bytes()[..], BINARY_HEADER, rest].concat().into()
}
