//! The protocol of the result index, which lets a refresh create tasks only for its new data.
//!
//! Each index key has a *primary* and a *backup* node. A driver looks its scan up at the primary,
//! and embeds the merged rows in one task, so the query needs that node no further and survives a
//! takeover. Workers publish the results of the remaining tasks there. The primary replicates what
//! queries use to the backup.
//!
//! The index is a cache. Any request may fail, and the scan then runs as tasks.

mod client;
mod evaluation;
mod replication;
mod server;
mod suspects;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::common::Result;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use shoal_core::{NodeId, UserKey, WorkloadClass};
use shoal_planner::Recurrence;
use shoal_scan::{ResultScope, ScanScope, ScopedResult};

pub use self::evaluation::EncodedGraph;
use self::evaluation::Evaluation;
use self::replication::ReplicationState;
use self::suspects::Suspects;
use crate::batches::{concatenate_batches, measure_batch};
use crate::incremental::{GraphForm, RecurrenceTable, StateReplica, StateStore};
use crate::shuffle::packing::encode_page;
use crate::{Executor, wrap_error};

/// The most that a stage's descriptors, and so the query's accept record, carry of merged rows.
const MAX_EMBEDDED_BYTES: usize = 512 << 10;
/// A request with results is closed once it has this size.
const PUBLICATION_BYTES: usize = 4 << 20;
/// A longer merge continues for the next query, and this one runs without the index.
const MERGE_TIMEOUT: Duration = Duration::from_millis(200);
const EVALUATED_KEY_COUNT: usize = 16 << 10;

/// Finds and reaches the nodes that hold the result index.
#[async_trait]
pub trait IndexPeers: Send + Sync {
    /// Returns the primary and, if there is another member, the backup of `index_key`.
    fn list_index_nodes(&self, index_key: u128) -> Vec<NodeId>;

    /// Returns whether queries may wait for `node_id`: it is not known to be slow or silent.
    async fn is_eligible(&self, node_id: NodeId) -> bool;

    /// Returns the response of [`ResultIndex::serve_request`] on `node_id`, which may be this node.
    async fn send_index_request(
        &self,
        node_id: NodeId,
        request: Bytes,
    ) -> shoal_core::Result<Bytes>;
}

/// A node's roles in the result index: a client when it drives or runs a query, and a server.
pub struct ResultIndex {
    executor: Arc<Executor>,
    peers: Arc<dyn IndexPeers>,
    suspects: Suspects,
    /// The fragments whose results this node has recently served or received as a replica.
    replications: Mutex<FxHashMap<u128, ReplicationState>>,
    recurrences: Arc<RecurrenceTable>,
    states: Arc<StateStore>,
    /// The keys of the recurring queries whose last run at this driver was answered by their evaluator.
    evaluated_keys: Cache<u128, GraphForm>,
}

/// The trailer of a page.
#[derive(Serialize, Deserialize)]
struct Request {
    index_key: u128,
    operation: Operation,
}

#[derive(Serialize, Deserialize)]
enum Operation {
    /// The response is a [`LookupResponse`].
    LookUp { scan: ScanScope, class: WorkloadClass, user: UserKey },
    /// The page has the rows of each of `results` in turn, which gives their count.
    Publish { fragment: Bytes, results: Vec<(ResultScope, usize)> },
    /// A result is too large, so the fragment is to be left to the caches of the workers.
    Exclude,
    /// The response has those of the result keys that the receiver lacks.
    Renew(FxHashSet<u128>),
    /// A query is about to run. The response has a [`GraphForm`] if the receiver offers to evaluate it.
    Report(Recurrence),
    /// The response is empty, or a page with the result.
    Evaluate(Evaluation),
    /// The receiver is to continue from this state if it becomes the query's evaluator.
    Replicate(StateReplica),
    /// The response is empty. It shows a driver that waits for an evaluation that the node is alive.
    Probe,
}

#[derive(Serialize, Deserialize)]
enum LookupResponse {
    Miss,
    /// The results are too large or not merged in time. Workers should not publish theirs.
    Declined,
    Hit {
        is_covered: Vec<bool>,
        rows: Bytes,
    },
}

impl ResultIndex {
    /// Makes `executor` publish its results through `peers`.
    pub fn new(executor: Arc<Executor>, peers: Arc<dyn IndexPeers>) -> Self {
        let peers = Arc::clone(executor.index_peers.get_or_init(|| peers));
        let (suspects, replications) = Default::default();
        let recurrences = Arc::new(RecurrenceTable::new(executor.pool.get_slot_count()));
        let evaluated_keys = Cache::new(EVALUATED_KEY_COUNT);
        let states = Arc::new(StateStore::new(Arc::clone(&executor.scan)));
        Self { executor, peers, suspects, replications, recurrences, states, evaluated_keys }
    }
}

/// Sends `results` of the encoded `fragment` to the index on `node_id`.
pub(crate) async fn publish_results(
    peers: &dyn IndexPeers,
    node_id: NodeId,
    (index_key, fragment): (u128, Bytes),
    results: Vec<ScopedResult>,
) -> Result<()> {
    let mut remaining = results.into_iter();
    loop {
        let (mut results, mut batches, mut total_bytes) = (Vec::new(), Vec::new(), 0);
        while total_bytes < PUBLICATION_BYTES
            && let Some(ScopedResult { scope, rows }) = remaining.next()
        {
            let size_bytes: usize = rows.iter().map(measure_batch).sum();
            if size_bytes > MAX_EMBEDDED_BYTES {
                let request = Request { index_key, operation: Operation::Exclude };
                return send_request(peers, node_id, &[], request).await.map(drop);
            }
            total_bytes += size_bytes;
            results.push((scope, rows.iter().map(RecordBatch::num_rows).sum()));
            batches.extend_from_slice(&rows);
        }
        if results.is_empty() {
            return Ok(());
        }
        let operation = Operation::Publish { fragment: fragment.clone(), results };
        send_request(peers, node_id, &batches, Request { index_key, operation }).await?;
    }
}

async fn send_request(
    peers: &dyn IndexPeers,
    node_id: NodeId,
    rows: &[RecordBatch],
    request: Request,
) -> Result<Bytes> {
    let request = encode_page(concatenate_batches(rows)?, &request)?;
    peers.send_index_request(node_id, request).await.map_err(wrap_error)
}
