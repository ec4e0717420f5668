//! Encodes the rows of a large result in parallel, a bounded distance ahead of the client.
//!
//! One thread formats about four million short rows a second, which is less than a client reads,
//! and on an asynchronous worker it would delay the node's other queries.

use std::iter::{once, repeat_n};
use std::ops::Range;
use std::sync::Arc;
use std::thread;

use arrow::record_batch::RecordBatch;
use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::TimeZone;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::output::{MAX_LENGTH, PIECE_BYTES};
use super::{ColumnEncoder, Format, Output, count_values, create_encoders, measure_batch};
use crate::request_memory::CodecMemory;
use crate::{Permit, QueryResult};

/// The number of values in a chunk, which takes about a millisecond to encode.
const CHUNK_VALUE_COUNT: usize = 32 << 10;
/// A smaller chunk is encoded in less time than another thread needs to wake up.
const MIN_PARALLEL_VALUE_COUNT: usize = 4 << 10;
/// A guess, which saves most reallocations.
const BYTES_PER_VALUE: usize = 16;
const READ_AHEAD_CHUNK_COUNT: usize = 8;
/// Limits a chunk of long values, so that its text usually fits one buffer.
const CHUNK_INPUT_BYTES: usize = PIECE_BYTES / 2;

/// Limits the threads that encode for all the clients of a node.
static THREAD_PERMITS: Semaphore = Semaphore::const_new(4);

/// Appends the row at an index, with the protocol's framing.
pub(crate) type RowWriter = fn(&[ColumnEncoder], usize, &mut Output);

/// Consecutive encoded rows, or a piece of one large row.
pub(crate) struct RowChunk {
    pub(crate) bytes: Bytes,
    /// The number of rows that end in it. If that is 0, the next chunk continues its row.
    pub(crate) row_count: usize,
}

/// Returns the rows in order, in chunks of at most about [`PIECE_BYTES`] that are not empty. Equal batches
/// give equal chunks. `formats` has an entry for each column.
pub(crate) fn encode_rows(
    QueryResult { schema, batches }: QueryResult,
    formats: Vec<Format>,
    zone: TimeZone,
    memory: CodecMemory,
    write_row: impl Fn(&[ColumnEncoder], usize, &mut Output) + Send + Sync + 'static,
) -> BoxStream<'static, Result<RowChunk>> {
    let write_row = Arc::new(write_row);
    let jobs = batches.map(move |batch| {
        let batch: RecordBatch = batch?;
        let row_count = batch.num_rows();
        let divide = |total: usize| total.div_ceil(row_count.max(1)).max(1);
        let row_value_count = divide(batch.columns().iter().map(count_values).sum());
        let row_bytes = divide(measure_batch(&batch));
        let step =
            CHUNK_VALUE_COUNT.div_ceil(row_value_count).min(CHUNK_INPUT_BYTES.div_ceil(row_bytes));
        let columns = create_encoders(&schema, &batch, &formats, zone)?;
        let encoder =
            Arc::new(BatchEncoder { columns, row_value_count, write_row: write_row.clone() });
        let ranges =
            (0..row_count).step_by(step).map(move |start| start..row_count.min(start + step));
        // The read-ahead keeps its rows' batches in memory, so a large row counts as several chunks.
        let padding_count = (row_bytes / PIECE_BYTES).min(READ_AHEAD_CHUNK_COUNT - 1);
        let ranges = ranges.flat_map(move |rows| {
            once(Some((encoder.clone(), rows))).chain(repeat_n(None, padding_count))
        });
        Result::<_>::Ok(stream::iter(ranges).map(Ok))
    });
    // Unlike `try_buffered`, this reports an error only after the rows that precede it.
    let jobs = jobs.try_flatten().map(move |job: Result<Option<(Arc<BatchEncoder<_>>, _)>>| {
        let chunks = job.map(|job| match job {
            Some((encoder, rows)) => encoder.start_rows(rows, &memory),
            None => stream::empty().boxed(),
        });
        future::ready(chunks)
    });
    jobs.boxed().buffered(READ_AHEAD_CHUNK_COUNT).try_flatten().boxed()
}

struct BatchEncoder<W> {
    columns: Vec<ColumnEncoder>,
    /// The mean of the batch.
    row_value_count: usize,
    write_row: Arc<W>,
}

impl<W: Fn(&[ColumnEncoder], usize, &mut Output) + Send + Sync + 'static> BatchEncoder<W> {
    /// Returns the chunks of `rows`. The first is encoded at once if `memory` has room for it, and the
    /// others as the client reads.
    fn start_rows(
        self: Arc<Self>,
        rows: Range<usize>,
        memory: &CodecMemory,
    ) -> BoxStream<'static, Result<RowChunk>> {
        let permit = self.is_parallel(&rows).then(|| memory.try_read_ahead(PIECE_BYTES)).flatten();
        let first = permit.map(|permit| self.clone().start_chunk(rows.clone(), Some(permit)));
        let parts = stream::try_unfold((rows, first), move |(rows, first)| {
            let encoder = self.clone();
            async move {
                if rows.is_empty() {
                    return Ok(None);
                }
                let start_chunk = || encoder.clone().start_chunk(rows.clone(), None);
                let (chunk, _permit) = first.unwrap_or_else(start_chunk).await?;
                let rest = rows.start + chunk.row_count.max(1)..rows.end;
                let chunks = match chunk.row_count {
                    0 => encoder.stream_row(rows.start)?,
                    _ => stream::iter([Ok(chunk)]).boxed(),
                };
                Ok(Some((chunks, (rest, None))))
            }
        });
        parts.try_flatten().boxed()
    }

    fn is_parallel(&self, rows: &Range<usize>) -> bool {
        rows.len() * self.row_value_count >= MIN_PARALLEL_VALUE_COUNT
    }

    /// Starts [`Self::encode_chunk`] at once. `permit` is returned with the size of the chunk.
    fn start_chunk(
        self: Arc<Self>,
        rows: Range<usize>,
        mut permit: Option<Permit>,
    ) -> BoxFuture<'static, Result<(RowChunk, Option<Permit>)>> {
        let is_parallel = self.is_parallel(&rows);
        let encode = move || {
            let chunk = self.encode_chunk(rows);
            if let Some(permit) = &mut permit {
                permit.shrink_to(permit.get_amount().min(chunk.bytes.len()));
            }
            (chunk, permit)
        };
        if !is_parallel {
            return future::ok(encode()).boxed();
        }
        // A task of its own returns the permit even if the client has stopped reading.
        let task = AbortOnDropHandle::new(tokio::spawn(async {
            let _permit = THREAD_PERMITS.acquire().await;
            tokio::task::spawn_blocking(encode).await
        }));
        task.map(move |outcome| outcome.flatten().map_err(report_failed_thread)).boxed()
    }

    /// Returns the first of `rows` that fit one buffer, which may be none.
    fn encode_chunk(&self, rows: Range<usize>) -> RowChunk {
        let size_bytes = rows.len() * self.row_value_count * BYTES_PER_VALUE;
        let mut output = Output::with_capacity(size_bytes.min(PIECE_BYTES));
        let (mut row_count, mut end) = (0, 0);
        for row in rows {
            (self.write_row)(&self.columns, row, &mut output);
            if output.is_truncated() {
                break;
            }
            (row_count, end) = (row_count + 1, output.len());
            if end >= PIECE_BYTES {
                break;
            }
        }
        let bytes =
            if row_count > 0 { output.into_buffer().freeze().slice(..end) } else { Bytes::new() };
        RowChunk { bytes, row_count }
    }

    /// Returns the pieces of a row that fits no buffer. Its thread waits for the client, so it is of no pool.
    fn stream_row(self: Arc<Self>, row: usize) -> Result<BoxStream<'static, Result<RowChunk>>> {
        let ((sender, receiver), runtime) = (mpsc::channel(1), Handle::current());
        let encode = move || {
            let mut permit = Some(runtime.block_on(THREAD_PERMITS.acquire()));
            let mut send_piece = |piece: &[u8]| {
                permit = None;
                let chunk = RowChunk { bytes: Bytes::copy_from_slice(piece), row_count: 0 };
                let is_open = match piece {
                    [] => !sender.is_closed(),
                    _ => sender.blocking_send(Ok(chunk)).is_ok(),
                };
                permit = Some(runtime.block_on(THREAD_PERMITS.acquire()));
                is_open
            };
            let mut output = Output::with_sink(&mut send_piece);
            (self.write_row)(&self.columns, row, &mut output);
            let last = match output.is_too_long() {
                true => Err(report_long_row()),
                false => Ok(RowChunk { bytes: output.into_buffer().freeze(), row_count: 1 }),
            };
            drop((permit, self));
            _ = sender.blocking_send(last);
        };
        thread::Builder::new()
            .name("large-row".into())
            .spawn(encode)
            .map_err(report_failed_thread)?;
        let pieces = stream::try_unfold(Some(receiver), async |receiver| {
            let Some(mut receiver) = receiver else { return Ok(None) };
            let chunk: RowChunk =
                receiver.recv().await.ok_or_else(|| report_failed_thread("it has panicked"))??;
            let receiver = (chunk.row_count == 0).then_some(receiver);
            Ok(Some((chunk, receiver)))
        });
        Ok(pieces.boxed())
    }
}

fn report_long_row() -> Error {
    let message = format!(
        "a row of the result exceeds the {MAX_LENGTH} bytes of a message of PostgreSQL's protocol; \
         download it through the HTTP API"
    );
    Error::new(ErrorKind::LimitExceeded, message)
}

fn report_failed_thread(cause: impl std::fmt::Display) -> Error {
    Error::internal(format!("the thread that encodes rows has failed: {cause}"))
}
