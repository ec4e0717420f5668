//! Writes a large output of the last stage to the ledger while it is being computed.
//!
//! The output is then a list of files, and wins, loses or is lost like any other. The manifest names
//! only the files of the winners. The others are garbage, which their writer deletes.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::common::Result;
use shoal_core::{Error, QueryAccount, QueryId, Resource};
use shoal_ledger::{ResultChunk, ResultFile};
use shoal_planner::decode_schema;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::batches::divide_batch;
use crate::result::{MIN_CHUNK_BYTES, encode_chunk};
use crate::shuffle::output::Output;
use crate::shuffle::writer::{OutputWriter, Partitioner, WrittenOutput};
use crate::store::QueryEntry;
use crate::{Executor, ResultStore, wrap_error};

/// Uploads all rows of an attempt, or none if they fill no file.
pub(crate) struct Uploader {
    query_id: QueryId,
    /// The encoded result schema. Most attempts upload nothing, and never decode it.
    schema: Bytes,
    store: Arc<dyn ResultStore>,
    /// Runs the requests, which a compute thread would poll too rarely.
    runtime: Handle,
    account: Arc<QueryAccount>,
    max_pending_bytes: usize,
    pending: VecDeque<Upload>,
    files: Vec<(u32, ResultFile)>,
}

struct Upload {
    bucket: u32,
    size_bytes: usize,
    task: AbortOnDropHandle<shoal_core::Result<ResultFile>>,
}

impl Uploader {
    /// Call it on the runtime that should run the requests.
    pub(crate) fn new(
        executor: &Executor,
        query_id: QueryId,
        query: &QueryEntry,
        schema: Bytes,
    ) -> Self {
        Self {
            query_id,
            schema,
            store: Arc::clone(&executor.results),
            runtime: Handle::current(),
            account: Arc::clone(&query.memory.account),
            max_pending_bytes: 2 * executor.store.memory.limits.chunk_bytes,
            pending: VecDeque::new(),
            files: Vec::new(),
        }
    }

    /// Passes `batch` to `writer`, and takes its chunks whenever they fill a file. It waits while
    /// too many are in flight.
    pub(crate) async fn write_batch(
        &mut self,
        batch: RecordBatch,
        partitioner: &Partitioner,
        writer: &mut OutputWriter,
    ) -> Result<()> {
        // A batch of long values would otherwise be one file, of which each reader holds several.
        for rows in divide_batch(batch, MIN_CHUNK_BYTES / 4) {
            writer.write_batch(rows, partitioner)?;
            if writer.get_size_bytes() >= MIN_CHUNK_BYTES {
                self.upload_output(writer.take_output()).await?;
            }
        }
        Ok(())
    }

    /// Returns the attempt's output once all its files are durable.
    pub(crate) async fn finish_output(mut self, mut writer: OutputWriter) -> Result<WrittenOutput> {
        if !(self.pending.is_empty() && self.files.is_empty()) {
            self.upload_output(writer.take_output()).await?;
            self.wait_for_uploads(0).await?;
        }
        let mut written = writer.finish();
        written.output.files = self.files;
        Ok(written)
    }

    async fn upload_output(&mut self, output: Output) -> Result<()> {
        let schema = decode_schema(&self.schema)?;
        for bucket in output.list_buckets() {
            let batches = output.chunks.iter().map(|chunk| chunk.read_bucket(bucket));
            let batches = batches.collect::<Result<Vec<_>>>()?.concat();
            self.start_upload(bucket, encode_chunk(batches, &schema)?)?;
        }
        drop(output);
        self.wait_for_uploads(self.max_pending_bytes).await
    }

    fn start_upload(&mut self, bucket: u32, chunk: ResultChunk) -> Result<()> {
        // The lower bound limits the number of requests for rows that compress very well.
        let size_bytes = chunk.get_upload_bytes().max(chunk.ipc.len() / 4);
        charge_chunk(&self.account, &chunk).map_err(wrap_error)?;
        let (store, query_id) = (Arc::clone(&self.store), self.query_id);
        let task = self.runtime.spawn(async move { store.write_file(query_id, chunk).await });
        self.pending.push_back(Upload { bucket, size_bytes, task: AbortOnDropHandle::new(task) });
        Ok(())
    }

    /// Waits until at most `max_bytes` are in flight.
    async fn wait_for_uploads(&mut self, max_bytes: usize) -> Result<()> {
        while self.pending.iter().map(|upload| upload.size_bytes).sum::<usize>() > max_bytes
            && let Some(Upload { bucket, task, .. }) = self.pending.pop_front()
        {
            self.files.push((bucket, task.await.map_err(wrap_error)?.map_err(wrap_error)?));
        }
        Ok(())
    }
}

pub(crate) fn charge_chunk(account: &QueryAccount, chunk: &ResultChunk) -> shoal_core::Result<()> {
    let charge = account.try_charge(Resource::LedgerBytes, "the result", chunk.ipc.len() as u64);
    charge.map_err(|Error { kind, message }| {
        Error::new(kind, message + "; see --result-limit and limits.result_size")
    })
}
