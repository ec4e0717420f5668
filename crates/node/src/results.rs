//! Reads and decodes a saved result, a bounded distance ahead of the client.

use std::iter::from_fn;
use std::sync::Arc;

use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::record_batch::RecordBatch;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::{Ledger, ResultFile, SavedResult};
use shoal_server::QueryResult;
use tokio::task::{JoinError, spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

/// The number of result files that are read, verified and decoded for one client at a time.
const READ_AHEAD_FILE_COUNT: usize = 8;

type DecodedChunk = (SchemaRef, Vec<RecordBatch>);

pub(crate) async fn read_result(ledger: Arc<Ledger>, result: SavedResult) -> Result<QueryResult> {
    let mut chunks = if result.files.is_empty() {
        stream::iter([decode_chunk(result.inline)]).boxed()
    } else {
        // Each file has a task, which progresses while the client's task writes earlier rows.
        let start_task =
            move |file| AbortOnDropHandle::new(tokio::spawn(read_file(Arc::clone(&ledger), file)));
        let tasks = stream::iter(result.files).map(start_task);
        tasks
            .buffered(READ_AHEAD_FILE_COUNT)
            .map(|chunk| chunk.map_err(report_failed_task)?)
            .boxed()
    };
    let first = chunks.next().await.expect("both branches have a chunk")?;
    let schema = Arc::clone(&first.0);
    let batches = stream::iter([Ok(first)])
        .chain(chunks)
        .map_ok(|(_, batches)| stream::iter(batches).map(Ok))
        .try_flatten();
    Ok(QueryResult { schema, batches: batches.boxed() })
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
