//! Reads and decodes a saved result, a bounded distance ahead of the client.

use std::collections::VecDeque;
use std::iter::from_fn;
use std::sync::Arc;
use std::task::Poll;

use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::record_batch::RecordBatch;
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::{ResultFile, SavedResult};
use shoal_server::{Permit, QueryResult, Quota};
use tokio::sync::Semaphore;
use tokio::task::{JoinError, spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

use crate::forwarding::queries::Forwarder;

/// The number of result files that are read, verified and decoded for one client at a time. Those
/// beyond the least need room in the node's budget, so a stalled client only slows the others.
const MIN_READ_AHEAD_FILE_COUNT: usize = 2;
const INITIAL_READ_AHEAD_FILE_COUNT: usize = 8;
const MAX_READ_AHEAD_FILE_COUNT: usize = 32;
/// What a stalled client holds besides that: its least files, and the rows encoded ahead of it.
const MAX_TRANSFER_BYTES: usize = 10 << 20;
/// A file this large has long values, and its transfer holds more than [`MAX_TRANSFER_BYTES`].
const MIN_LARGE_FILE_BYTES: usize = 4 << 20;
/// A smaller transfer fits the socket's buffer, and is not counted.
const MIN_TRANSFER_BYTES: usize = 64 << 10;

type DecodedChunk = (SchemaRef, Vec<RecordBatch>);

/// The right to send one result.
pub(crate) struct TransferPermit {
    _charge: Option<Permit>,
}

pub(crate) struct ResultReader {
    /// A permit is a byte of a file.
    budget: Arc<Semaphore>,
    /// The bytes that transfers hold however slow their clients are.
    transfers: Arc<Quota>,
    /// The same for the results of catalog queries, which open cursors must not block.
    catalog_rows: Arc<Quota>,
}

impl ResultReader {
    /// Transfers hold about four times `budget_bytes` at most, three quarters in their [`Quota`].
    pub(crate) fn new(budget_bytes: u64) -> Self {
        let budget_bytes = budget_bytes as usize;
        // The quota's reserve must fit one transfer.
        let transfers = Quota::new((3 * budget_bytes).max(8 * MAX_TRANSFER_BYTES));
        let catalog_rows = Quota::new(transfers.get_limit() / 2);
        Self { budget: Arc::new(Semaphore::new(budget_bytes)), transfers, catalog_rows }
    }

    pub(crate) fn admit_catalog_rows(
        &self,
        user: &str,
        size_bytes: usize,
    ) -> Result<Option<Permit>> {
        if size_bytes < MIN_TRANSFER_BYTES {
            return Ok(None);
        }
        let size_bytes = size_bytes.min(self.catalog_rows.get_limit());
        self.catalog_rows.try_acquire(user, size_bytes).map(Some).ok_or_else(|| {
            let message = format!(
                "this node holds too many unread results of catalog queries to send another to \
                 user {user:?}: close their cursors, then repeat the query"
            );
            Error::new(ErrorKind::TooManyConnections, message)
        })
    }

    /// `permit` is that of [`estimate_transfer_bytes`] for `result`.
    pub(crate) async fn read_result(
        &self,
        permit: TransferPermit,
        result: SavedResult,
        source: &Arc<Forwarder>,
    ) -> Result<QueryResult> {
        let mut chunks = if result.files.is_empty() {
            stream::iter([decode_chunk(result.inline)]).boxed()
        } else {
            let source = Arc::clone(source);
            let reads = (result.files.into_iter()).map(move |file| {
                (file.get_stream_bytes() as u32, read_file(Arc::clone(&source), file))
            });
            read_ahead(reads, Arc::clone(&self.budget)).boxed()
        };
        let first = chunks.next().await.expect("both branches have a chunk")?;
        let schema = Arc::clone(&first.0);
        let batches = stream::iter([Ok(first)])
            .chain(chunks)
            .map_ok(|(_, batches)| stream::iter(batches).map(Ok))
            .try_flatten()
            .inspect(move |_| {
                let _held_until_the_stream_drops = &permit;
            });
        Ok(QueryResult { schema, batches: batches.boxed() })
    }

    /// Returns a permit if the node has room for a transfer that holds `size_bytes`.
    pub(crate) fn try_admit_transfer(
        &self,
        user: &str,
        size_bytes: usize,
    ) -> Option<TransferPermit> {
        if size_bytes < MIN_TRANSFER_BYTES {
            return Some(TransferPermit { _charge: None });
        }
        let charge = self.transfers.try_acquire(user, self.limit_charge(size_bytes))?;
        Some(TransferPermit { _charge: Some(charge) })
    }

    /// A result with very long values must not need an empty quota.
    fn limit_charge(&self, size_bytes: usize) -> usize {
        size_bytes.min(self.transfers.get_limit() / 4 * 3)
    }

    /// Waits for a permit that [`Self::try_admit_transfer`] has refused.
    pub(crate) async fn admit_transfer(
        &self,
        user: &str,
        size_bytes: usize,
    ) -> Result<TransferPermit> {
        let size_bytes = self.limit_charge(size_bytes);
        if let Some(charge) = self.transfers.wait_for_permit(user, size_bytes).await {
            return Ok(TransferPermit { _charge: Some(charge) });
        }
        let message = format!(
            "this node holds too many unread results to send another to user {user:?}: close \
             cursors or connections, then reattach with query_result"
        );
        Err(Error::new(ErrorKind::TooManyConnections, message))
    }
}

/// Returns what a stalled client of `result` holds.
pub(crate) fn estimate_transfer_bytes(result: &SavedResult) -> usize {
    let sizes = result.files.iter().map(|file| file.get_stream_bytes() as usize);
    let (total_bytes, largest_bytes) = (sizes.clone().sum::<usize>(), sizes.max().unwrap_or(0));
    let window_bytes = match largest_bytes {
        0..MIN_LARGE_FILE_BYTES => MAX_TRANSFER_BYTES,
        // One file, and its rows in hexadecimal.
        _ => 3 * largest_bytes,
    };
    // Rows are held twice: decoded, and in the client's encoding.
    window_bytes.min(2 * (total_bytes + result.inline.len()))
}

/// Returns the outputs of `reads`, each given with its size, in order. A read has a task of its own,
/// which progresses while the client's task writes earlier rows.
///
/// The window grows only while the client waits for the store. Reading further ahead of a slow
/// client would only push the rows out of the CPU's caches.
fn read_ahead<T: Send + 'static>(
    reads: impl Iterator<Item = (u32, impl Future<Output = Result<T>> + Send + 'static)>,
    budget: Arc<Semaphore>,
) -> impl Stream<Item = Result<T>> {
    let (mut reads, mut tasks) = (reads.peekable(), VecDeque::new());
    let mut window = INITIAL_READ_AHEAD_FILE_COUNT;
    stream::poll_fn(move |context| {
        while tasks.len() < window
            && let Some((size_bytes, _)) = reads.peek()
        {
            let is_large = *size_bytes as usize >= MIN_LARGE_FILE_BYTES;
            let free_count = if is_large { 1 } else { MIN_READ_AHEAD_FILE_COUNT };
            let charge = if tasks.len() < free_count { 0 } else { *size_bytes };
            let Ok(permit) = Arc::clone(&budget).try_acquire_many_owned(charge) else { break };
            let task = reads.next().map(|(_, read)| AbortOnDropHandle::new(tokio::spawn(read)));
            tasks.extend(task.map(|task| (task, permit)));
        }
        let Some((task, _)) = tasks.front_mut() else { return Poll::Ready(None) };
        let poll = task.poll_unpin(context);
        match poll {
            Poll::Ready(_) => drop(tasks.pop_front()),
            Poll::Pending => window = MAX_READ_AHEAD_FILE_COUNT.min(window + 1),
        }
        poll.map(|outcome| Some(outcome.map_err(report_failed_task).flatten()))
    })
}

async fn read_file(source: Arc<Forwarder>, file: ResultFile) -> Result<DecodedChunk> {
    let content = source.read_result_file(file.clone()).await?;
    let decode = move || decode_chunk(file.decompress_content(content)?);
    spawn_blocking(decode).await.map_err(report_failed_task)?
}

/// The batches share the memory of `chunk`.
fn decode_chunk(chunk: Bytes) -> Result<DecodedChunk> {
    let (mut decoder, mut input) = (StreamDecoder::new(), Buffer::from(chunk));
    let mut decode = || {
        let batches =
            from_fn(|| decoder.decode(&mut input).transpose()).collect::<Result<_, _>>()?;
        decoder.finish()?;
        Ok((decoder.schema().ok_or_else(|| ArrowError::IpcError("no schema".to_owned()))?, batches))
    };
    decode().map_err(|error: ArrowError| {
        let message = format!("the saved result is not an Arrow IPC stream: {error}");
        Error::new(ErrorKind::Corrupt, message)
    })
}

fn report_failed_task(error: JoinError) -> Error {
    Error::internal(format!("cannot read a result file: {error}"))
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn window_grows_within_the_budget_while_the_store_is_slow() {
        for (budget_bytes, expected_count) in [(0, 2), (35, 5), (1000, 32)] {
            let (budget, mut reads) = (Arc::new(Semaphore::new(budget_bytes)), 0..100);
            let stalled = reads.by_ref().map(|_| (10, pending::<Result<()>>()));
            let mut chunks = read_ahead(stalled, Arc::clone(&budget));
            assert!((0..100).all(|_| chunks.next().now_or_never().is_none()));
            drop(chunks);
            // One more read may have been examined for its size.
            assert!((expected_count..=expected_count + 1).contains(&reads.start));
            assert_eq!(budget.available_permits(), budget_bytes);
        }
    }
}
