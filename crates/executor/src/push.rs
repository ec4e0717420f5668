//! The pushed shuffle: an attempt sends each chunk to the expected consumers while it computes.
//!
//! The producer keeps its output. A consumer fetches from it whatever it has not received in full,
//! as after a steal, a refusal or a timeout, so a push never decides an answer.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use bytes::Bytes;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::MemoryReservation;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptId, NodeId, PushTargets};
use tokio::sync::watch;

use crate::batches::concatenate_batches;
use crate::fetch::Fetcher;
use crate::memory::create_reservation;
use crate::output::{BucketRange, Chunk, Output};
use crate::packing::{decode_page, encode_page};
use crate::serve::{Request, Selection};
use crate::store::QueryEntry;

/// A consumer that takes longer for one page gets no more.
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// A page waits for this many chunks, or for the end of the attempt.
const CHUNKS_PER_PAGE: usize = 4;

/// The chunks that an attempt has written so far, each with the offsets of its buckets.
#[derive(Default)]
pub(crate) struct ChunkLog {
    pub(crate) chunks: Vec<Arc<(RecordBatch, Vec<u32>)>>,
    pub(crate) size_bytes: u64,
    pub(crate) is_complete: bool,
}

/// Some buckets of another node's output.
pub(crate) struct PushedRows {
    buckets: BucketRange,
    output: Output,
    is_complete: bool,
    reservation: MemoryReservation,
}

#[derive(Serialize, Deserialize)]
struct PushTrailer {
    buckets: BucketRange,
    /// Those of the buckets up to the end of `buckets`.
    offsets: Vec<u32>,
    is_last: bool,
}

/// Returns once every target has all its rows or has failed.
pub(crate) async fn push_chunks(
    fetcher: Fetcher,
    attempt_id: AttemptId,
    targets: &PushTargets,
    log: watch::Receiver<ChunkLog>,
) {
    let push_to_target = async |&(target, buckets): &(NodeId, BucketRange)| -> Option<()> {
        let (mut log, mut sent_count) = (log.clone(), 0);
        loop {
            let is_ready = |log: &ChunkLog| {
                log.size_bytes > targets.min_bytes
                    && (log.is_complete || log.chunks.len() >= sent_count + CHUNKS_PER_PAGE)
            };
            let (chunks, is_last) = {
                let log = log.wait_for(is_ready).await.ok()?;
                (log.chunks[sent_count..].to_vec(), log.is_complete)
            };
            sent_count += chunks.len();
            let selection = Selection::Push(encode_push(&chunks, buckets, is_last).ok()?);
            let request =
                Request { query_id: fetcher.query_id, attempt_ids: vec![attempt_id], selection };
            let response = fetcher.fetch_remote_page(target, &request);
            tokio::time::timeout(PAGE_TIMEOUT, response).await.ok()?.ok()?;
            if is_last {
                return Some(());
            }
        }
    };
    let remote = targets.ranges.iter().filter(|(target, _)| *target != fetcher.node_id);
    let pushes: Vec<_> = remote.map(push_to_target).collect();
    join_all(pushes).await;
}

fn encode_push(
    chunks: &[Arc<(RecordBatch, Vec<u32>)>],
    buckets: BucketRange,
    is_last: bool,
) -> Result<Bytes> {
    let (mut slices, mut offsets, mut row_count) = (Vec::new(), vec![0; buckets.0 as usize + 1], 0);
    for bucket in buckets.0 as usize..buckets.1 as usize {
        for (rows, bounds) in chunks.iter().map(|chunk| &**chunk) {
            let length = bounds[bucket + 1] - bounds[bucket];
            if length > 0 {
                slices.push(rows.slice(bounds[bucket] as usize, length as usize));
                row_count += length;
            }
        }
        offsets.push(row_count);
    }
    encode_page(concatenate_batches(&slices)?, &PushTrailer { buckets, offsets, is_last })
}

/// Stores one page of [`push_chunks`], or fails if the query's output memory is full.
pub(crate) fn receive_page(query: &QueryEntry, attempt_id: AttemptId, page: Bytes) -> Result<()> {
    metrics::counter!("shoal_executor_pushed_bytes_total").increment(page.len() as u64);
    let (mut batches, PushTrailer { buckets, offsets, is_last }) = decode_page(page)?;
    let mut pushed = query.pushed.lock();
    let pushed = pushed.entry(attempt_id).or_insert_with(|| {
        let reservation = create_reservation("pushed rows", &query.memory.outputs);
        PushedRows { buckets, output: Output::default(), is_complete: false, reservation }
    });
    if let Some(rows) = batches.pop() {
        pushed.reservation.try_grow(crate::batches::measure_batch(&rows))?;
        pushed.output.chunks.push(Chunk::new(rows, offsets));
    }
    pushed.is_complete = is_last;
    Ok::<_, DataFusionError>(())
}

/// Returns the rows in `buckets` of an output, if all of them were pushed to this node.
pub(crate) fn read_pushed_rows(
    query: &QueryEntry,
    attempt_id: AttemptId,
    buckets: &[BucketRange],
) -> Option<Vec<RecordBatch>> {
    let pushed = query.pushed.lock();
    let PushedRows { buckets: (first, end), output, is_complete, .. } = pushed.get(&attempt_id)?;
    if !is_complete || buckets.iter().any(|range| range.0 < *first || range.1 > *end) {
        return None;
    }
    let slices = output.slice_buckets(buckets).map(|slice| slice.read_batches());
    Some(slices.collect::<Result<Vec<_>>>().ok()?.concat())
}
