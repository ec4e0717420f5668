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
use shoal_ledger::{Ledger, ResultFile, SavedResult};
use shoal_server::QueryResult;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

/// The number of result files that are read, verified and decoded for one client at a time. Those
/// beyond the least need room in the node's budget, so a stalled client only slows the others.
const MIN_READ_AHEAD_FILE_COUNT: usize = 8;
const MAX_READ_AHEAD_FILE_COUNT: usize = 32;

type DecodedChunk = (SchemaRef, Vec<RecordBatch>);

pub(crate) struct ResultReader {
    ledger: Arc<Ledger>,
    /// A permit is a byte of a file.
    budget: Arc<Semaphore>,
}

impl ResultReader {
    pub(crate) fn new(ledger: Arc<Ledger>, budget_bytes: u64) -> Self {
        Self { ledger, budget: Arc::new(Semaphore::new(budget_bytes as usize)) }
    }

    pub(crate) async fn read_result(&self, result: SavedResult) -> Result<QueryResult> {
        let mut chunks = if result.files.is_empty() {
            stream::iter([decode_chunk(result.inline)]).boxed()
        } else {
            let ledger = Arc::clone(&self.ledger);
            let reads = (result.files.into_iter())
                .map(move |file| (file.byte_count as u32, read_file(Arc::clone(&ledger), file)));
            read_ahead(reads, Arc::clone(&self.budget)).boxed()
        };
        let first = chunks.next().await.expect("both branches have a chunk")?;
        let schema = Arc::clone(&first.0);
        let batches = stream::iter([Ok(first)])
            .chain(chunks)
            .map_ok(|(_, batches)| stream::iter(batches).map(Ok))
            .try_flatten();
        Ok(QueryResult { schema, batches: batches.boxed() })
    }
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
    let mut window = MIN_READ_AHEAD_FILE_COUNT;
    stream::poll_fn(move |context| {
        while tasks.len() < window
            && let Some((size_bytes, _)) = reads.peek()
        {
            let charge = if tasks.len() < MIN_READ_AHEAD_FILE_COUNT { 0 } else { *size_bytes };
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

async fn read_file(ledger: Arc<Ledger>, file: ResultFile) -> Result<DecodedChunk> {
    let chunk = ledger.read_result_file(&file).await?;
    spawn_blocking(|| decode_chunk(chunk)).await.map_err(report_failed_task)?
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
        for (budget_bytes, expected_count) in [(0, 8), (35, 11), (1000, 32)] {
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
