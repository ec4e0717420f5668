//! Saves the rows that a client sends, for the query that writes them to their table.

use std::future::ready;

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::{Ledger, ResultChunk};
use tokio::task::spawn_blocking;

use super::SavedRows;
use super::saved_rows::{MAX_INLINE_BYTES, encode_stream};
use crate::report_encoding_error;

const ENCODING_CONCURRENCY: usize = 2;
const TRANSFER_CONCURRENCY: usize = 8;

impl SavedRows {
    /// Stores each of `batches` as a file under the unused `file_id`, unless there is only a small one.
    /// It fails once they exceed `limit_bytes`, and then deletes its files.
    /// Each batch's guard is dropped once the batch has been encoded.
    pub async fn save_upload<Guard: Send + 'static>(
        batches: BoxStream<'_, Result<(RecordBatch, Guard)>>,
        limit_bytes: u64,
        ledger: &Ledger,
        file_id: QueryId,
    ) -> Result<Self> {
        let encode = |(batch, guard): (RecordBatch, Guard)| async move {
            let encode = move || {
                let _guard = guard;
                Ok(ResultChunk::new(encode_stream(&batch)?, batch.num_rows() as u64))
            };
            spawn_blocking(encode).await.map_err(report_encoding_error)?
        };
        let mut size_bytes = 0;
        let check_size = move |chunk: ResultChunk| {
            size_bytes += chunk.ipc.len() as u64;
            ready((size_bytes <= limit_bytes).then_some(chunk).ok_or_else(|| {
                let message =
                    format!("the upload exceeds the {limit_bytes} bytes of --temporary-limit");
                Error::new(ErrorKind::LimitExceeded, message)
            }))
        };
        let batches = batches.try_filter(|it| ready(it.0.num_rows() > 0));
        let mut chunks = batches
            .map_ok(encode)
            .try_buffered(ENCODING_CONCURRENCY)
            .and_then(check_size)
            .fuse()
            .boxed();
        let head: Vec<_> = chunks.by_ref().take(2).try_collect().await?;
        if let [ResultChunk { ipc, row_count, .. }] = &head[..]
            && ipc.len() <= MAX_INLINE_BYTES
        {
            return Ok(Self { inline: ipc.clone(), row_count: *row_count, ..Self::default() });
        }
        let chunks = stream::iter(head).map(Ok).chain(chunks);
        let files = chunks.map_ok(|it| ledger.write_result_file(file_id, it));
        let mut files = files.try_buffered(TRANSFER_CONCURRENCY).boxed();
        let mut rows = Self { held_files: ledger.hold_files([file_id].into()), ..Self::default() };
        while let Some(file) = files.next().await {
            match file {
                Ok(file) => {
                    rows.row_count += file.row_count;
                    rows.files.push(file);
                }
                Err(error) => {
                    rows.delete_files(ledger).await;
                    return Err(error);
                }
            }
        }
        Ok(rows)
    }

    /// Deletes the files of an upload that no query needs. The ledger collects what a failure leaves.
    pub async fn delete_files(&self, ledger: &Ledger) {
        _ = ledger.delete_result_files(&self.files).await;
    }
}
