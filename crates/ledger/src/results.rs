//! Saving and reading the rows of a result.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use shoal_core::{Error, QueryId, Result};

use crate::codec::{compute_checksum, report_corruption};
use crate::queries::count_write;
use crate::{Ledger, MIN_RETENTION, Period, ResultFile, SavedResult, create_query_id, keys};

/// A result of one chunk up to this size is stored in its manifest, which saves a serial write.
pub const MAX_INLINE_BYTES: usize = 1 << 20;
/// The number of result files that a driver writes for one query at a time.
const TRANSFER_CONCURRENCY: usize = 8;
const COMPRESSION_LEVEL: i32 = 1;

/// Consecutive rows of a result.
#[derive(Clone, Debug)]
pub struct ResultChunk {
    /// A self-contained Arrow IPC stream.
    pub ipc: Bytes,
    /// The number of rows in `ipc`.
    pub row_count: u64,
    /// The content of its file, unless it is small enough for a manifest.
    compressed: Option<Bytes>,
}

impl ResultChunk {
    /// It compresses a large `ipc`, so call it on a thread that may block.
    pub fn new(ipc: Bytes, row_count: u64) -> Self {
        let compressed = (ipc.len() > MAX_INLINE_BYTES).then(|| compress_stream(&ipc));
        Self { ipc, row_count, compressed }
    }

    /// Returns about the memory that it holds during [`Ledger::write_result_file`].
    pub fn get_upload_bytes(&self) -> usize {
        self.compressed.as_ref().unwrap_or(&self.ipc).len()
    }
}

fn compress_stream(ipc: &[u8]) -> Bytes {
    let frame = zstd::bulk::compress(ipc, COMPRESSION_LEVEL);
    frame.expect("compression in memory succeeds").into_boxed_slice().into()
}

impl ResultFile {
    /// Returns the size of its Arrow IPC stream.
    pub fn get_stream_bytes(&self) -> u64 {
        self.decoded_bytes.unwrap_or(self.byte_count)
    }

    /// Returns the Arrow IPC stream in the `content` of [`Ledger::read_result_file`].
    pub fn decompress_content(&self, content: Bytes) -> Result<Bytes> {
        let Some(size_bytes) = self.decoded_bytes else { return Ok(content) };
        // The checksum covers the frame's own size, but not `decoded_bytes`.
        if zstd::zstd_safe::get_frame_content_size(&content).ok() != Some(Some(size_bytes)) {
            return Err(report_corruption(&self.key, "its size differs from decoded_bytes"));
        }
        let stream = zstd::bulk::decompress(&content, size_bytes as usize);
        stream.map(Bytes::from).map_err(|error| report_corruption(&self.key, error))
    }
}

/// A part of a result that is being saved.
#[derive(Clone, Debug)]
pub enum ResultPart<Rows = ResultChunk> {
    /// Rows that have not been written yet.
    Rows(Rows),
    /// What [`Ledger::write_result_file`] returned on any node, which has pinned it.
    File(ResultFile),
}

impl Ledger {
    /// Returns the periods that have manifests.
    pub async fn list_periods(&self) -> Result<Vec<Period>> {
        let names = self.store.list_directories(keys::RESULTS).await?;
        Ok(names.iter().filter_map(|name| Period::parse_name(name)).collect())
    }

    /// Returns the queries of `period` that have a manifest, or have expired without one.
    pub async fn list_finished_queries(&self, period: Period) -> Result<Vec<QueryId>> {
        let directory = format!("{}/{period}", keys::RESULTS);
        let pages = self.store.list_pages(&directory, String::new());
        pages.map_ok(|page| keys::parse_manifest_ids(&page)).try_concat().await
    }

    /// Returns the queries that have an accept record.
    pub async fn list_active_queries(&self) -> Result<Vec<QueryId>> {
        let entries = self.store.list_bulk(keys::ACTIVE).await?;
        Ok(entries.iter().filter_map(|entry| keys::parse_query_id(&entry.key)).collect())
    }

    /// Returns the ID of a query that starts now. It has the later of the store's time and the wall
    /// clock's, so that an error of either only delays its deletion.
    pub fn create_query_id(&self, random_bits: u64, retention: Duration, log_days: u32) -> QueryId {
        create_query_id(random_bits, self.get_latest_time(), retention, log_days)
    }

    /// Returns whether the store has just refused a write for lack of space.
    pub fn is_store_full(&self) -> bool {
        self.store.is_full()
    }

    /// Writes and deletes an empty object of no query beside the manifests.
    pub async fn probe_result_write(&self, random_bits: u128) -> Result<()> {
        let query_id = self.create_query_id(random_bits as u64, MIN_RETENTION, 0);
        let key = keys::format_manifest(query_id) + ".probe";
        self.store.put(&key, Bytes::new()).await?;
        // Garbage collection deletes what a failure leaves.
        _ = self.store.delete(&[key]).await;
        Ok(())
    }

    /// Stores the `parts` of a result, in order.
    ///
    /// The rows count as saved only when a manifest with the returned value is committed.
    pub async fn save_result<E: From<Error>>(
        &self,
        query_id: QueryId,
        parts: impl Stream<Item = Result<ResultPart, E>>,
    ) -> Result<SavedResult, E> {
        let mut parts = pin!(parts.fuse());
        let head: Vec<_> = parts.by_ref().take(2).try_collect().await?;
        if let [ResultPart::Rows(ResultChunk { ipc, row_count, .. })] = &head[..]
            && ipc.len() <= MAX_INLINE_BYTES
        {
            return Ok(SavedResult { row_count: *row_count, files: vec![], inline: ipc.clone() });
        }
        let files: Vec<ResultFile> = stream::iter(head.into_iter().map(Ok))
            .chain(parts)
            .map_ok(|part| async move {
                match part {
                    ResultPart::Rows(chunk) => Ok(self.write_result_file(query_id, chunk).await?),
                    ResultPart::File(file) => Ok(file),
                }
            })
            .try_buffered(TRANSFER_CONCURRENCY)
            .try_collect()
            .await?;
        files.iter().try_for_each(|file| self.pin_result_file(query_id, file))?;
        let row_count = files.iter().map(|file| file.row_count).sum();
        Ok(SavedResult { row_count, files, inline: Bytes::new() })
    }

    /// Stores a chunk under a new key. If the query's manifest does not name it,
    /// [`Self::delete_unused_files`] deletes it.
    pub async fn write_result_file(
        &self,
        query_id: QueryId,
        ResultChunk { ipc, row_count, compressed }: ResultChunk,
    ) -> Result<ResultFile> {
        count_write("result");
        let decoded_bytes = Some(ipc.len() as u64);
        let bytes = compressed.unwrap_or_else(move || compress_stream(&ipc));
        let _allowance = self.charge_file_budget(bytes.len() as u64).await?;
        let sequence = self.result_file_count.fetch_add(1, Ordering::Relaxed);
        let file = ResultFile {
            key: keys::format_result_file(query_id, self.node_id, sequence),
            row_count,
            byte_count: bytes.len() as u64,
            decoded_bytes,
            checksum: compute_checksum(&bytes),
        };
        self.record_written_file(query_id, &file)?;
        self.store.put(&file.key, bytes).await?;
        Ok(file)
    }

    /// Returns the content of `file`, verified against its checksum.
    pub async fn read_result_file(&self, file: &ResultFile) -> Result<Bytes> {
        let content = self.find_result_file(file).await?;
        content.ok_or_else(|| report_corruption(&file.key, "it is missing, or has just expired"))
    }

    /// Like [`Self::read_result_file`], but returns `None` if `file` is missing.
    pub async fn find_result_file(&self, file: &ResultFile) -> Result<Option<Bytes>> {
        match self.store.get(&file.key, file.byte_count as usize).await? {
            Some(bytes) if compute_checksum(&bytes) != file.checksum => {
                Err(report_corruption(&file.key, "it does not match its manifest's checksum"))
            }
            content => Ok(content),
        }
    }
}
