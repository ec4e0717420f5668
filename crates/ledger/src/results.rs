//! Saving and reading the rows of a result.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use shoal_core::{Error, QueryId, Result};

use crate::codec::{compute_checksum, report_corruption};
use crate::queries::count_write;
use crate::{
    Ledger, MIN_RETENTION, Manifest, ResultFile, SavedResult, StoreTime, create_query_id, keys,
};

/// A result of one chunk up to this size is stored in its manifest, which saves a serial write.
const MAX_INLINE_BYTES: usize = 1 << 20;
/// The number of result files that a driver writes for one query at a time.
const TRANSFER_CONCURRENCY: usize = 8;

/// Consecutive rows of a result.
#[derive(Clone, Debug)]
pub struct ResultChunk {
    /// A self-contained Arrow IPC stream.
    pub ipc: Bytes,
    /// The number of rows in `ipc`.
    pub row_count: u64,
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
    /// Returns the queries whose manifests were written in `period`, with those times. It lists all
    /// results.
    pub async fn list_commits(
        &self,
        period: Range<StoreTime>,
    ) -> Result<Vec<(QueryId, StoreTime)>> {
        let mut commits = Vec::new();
        for directory in keys::list_result_directories() {
            for entry in self.store.list_bulk(&directory).await? {
                if period.contains(&entry.modified_at)
                    && let Some(query_id) = keys::parse_file_query_id(&entry.key)
                    && entry.key == keys::format_manifest(query_id)
                {
                    commits.push((query_id, entry.modified_at));
                }
            }
        }
        Ok(commits)
    }

    /// Returns whether the store has just refused a write for lack of space.
    pub fn is_store_full(&self) -> bool {
        self.store.is_full()
    }

    /// Writes and deletes an empty result file of no query.
    pub async fn probe_result_write(&self, random_bits: u128) -> Result<()> {
        let query_id = create_query_id(random_bits, MIN_RETENTION);
        let key = keys::format_result_file(query_id, self.node_id, 0);
        self.store.put(&key, Bytes::new()).await?;
        // Garbage collection deletes what a failure leaves.
        _ = self.store.delete(&[key]).await;
        Ok(())
    }

    /// Returns a query's manifest, even if that has expired.
    pub async fn find_manifest(&self, query_id: QueryId) -> Result<Option<Manifest>> {
        Ok(self.read_manifest(query_id).await?.map(|(manifest, _)| manifest))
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
        if let [ResultPart::Rows(ResultChunk { ipc, row_count })] = &head[..]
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
        ResultChunk { ipc: bytes, row_count }: ResultChunk,
    ) -> Result<ResultFile> {
        count_write("result");
        let sequence = self.result_file_count.fetch_add(1, Ordering::Relaxed);
        let file = ResultFile {
            key: keys::format_result_file(query_id, self.node_id, sequence),
            row_count,
            byte_count: bytes.len() as u64,
            checksum: compute_checksum(&bytes),
        };
        self.record_written_file(query_id, &file)?;
        self.store.put(&file.key, bytes).await?;
        Ok(file)
    }

    /// Returns the chunk in `file`, verified against its checksum.
    pub async fn read_result_file(&self, file: &ResultFile) -> Result<Bytes> {
        match self.store.get(&file.key, file.byte_count as usize).await? {
            Some(bytes) if compute_checksum(&bytes) == file.checksum => Ok(bytes),
            Some(_) => {
                Err(report_corruption(&file.key, "it does not match its manifest's checksum"))
            }
            None => Err(report_corruption(&file.key, "it is missing, or has just expired")),
        }
    }
}
