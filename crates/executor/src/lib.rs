//! Runs batches of tasks and stores their outputs.
//!
//! An attempt has two phases. The load phase fetches its splits and inputs and holds no compute
//! thread. The compute phase runs one pipeline on the priority `pool`, and stores its rows ordered
//! by bucket. Consumers `fetch` their buckets from the nodes that hold them.
//!
//! What exceeds `memory` is streamed or goes to a `spill` file. The last stage instead writes a
//! large output to the ledger (`upload`).

mod attempt;
mod batches;
mod fetch;
mod fused;
mod join;
mod memory;
mod message;
mod output;
mod packing;
mod pipeline;
mod pool;
mod resources;
mod result;
mod reuse;
mod serve;
mod slowdown;
mod spill;
mod stage;
mod store;
#[cfg(feature = "stragglers")]
mod stragglers;
mod task_time;
mod upload;
mod window;
mod writer;
mod yielding;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::error::DataFusionError;
use datafusion::execution::TaskContext;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use shoal_core::{
    Assignment, AttemptError, AttemptId, Error, ErrorKind, NodeId, OutputLocation, OutputSummary,
    QueryId, Result,
};
use shoal_ledger::{Ledger, ResultChunk, ResultFile, ResultPart};
use shoal_scan::ScanContext;
use shoal_sql::{convert_error, create_session_config, create_task_context};

use crate::fetch::{Fetcher, LostInputs};
use crate::pool::ComputePool;
use crate::store::{QueryStore, StoredOutput};

/// The memory that each sort sets aside for merging. DataFusion's 10 MiB would let a few hundred
/// small sorts exhaust a node.
const SORT_RESERVATION_BYTES: usize = 1 << 20;
/// The most spilled runs that a sort or an aggregate merges at once. Each costs a few batches.
const MAX_MERGE_RUN_COUNT: usize = 8;
/// A partial aggregate passes its rows through once it has more groups for each row than this. With
/// DataFusion's 0.8, a key with a fifth of the rows would send all of them to one task.
const MAX_GROUP_RATIO: f64 = 0.99;

/// Carries a request to another node's [`Executor::serve_fetch`].
#[async_trait]
pub trait PeerFetcher: Send + Sync {
    /// Returns the response of `holder`, or an error if it does not answer in time.
    async fn fetch(&self, holder: NodeId, request: Bytes) -> Result<Bytes>;
}

/// Where attempts of a query's last stage write large outputs.
#[async_trait]
pub trait ResultStore: Send + Sync {
    /// Stores `chunk` durably under a new key.
    async fn write_file(&self, query_id: QueryId, chunk: ResultChunk) -> Result<ResultFile>;
}

#[async_trait]
impl ResultStore for Ledger {
    async fn write_file(&self, query_id: QueryId, chunk: ResultChunk) -> Result<ResultFile> {
        self.write_result_file(query_id, chunk).await
    }
}

/// The resources of an [`Executor`].
#[derive(Clone, Debug)]
pub struct ExecutorOptions {
    /// The number of compute threads.
    pub thread_count: usize,
    /// The limit for operators, fetched inputs and stored outputs together.
    pub memory_limit_bytes: u64,
    /// Where outputs, joins, sorts and aggregates write what exceeds that limit.
    pub spill_directory: PathBuf,
    /// The limit for the files of outputs and joins, and again for those of sorts and aggregates.
    /// In any case, the former may take only half of the space that is free.
    pub spill_limit_bytes: Option<u64>,
    /// The most that the attempts of one query write to the [`ResultStore`].
    pub result_limit_bytes: u64,
}

/// One node's compute threads and stored outputs.
pub struct Executor {
    node_id: NodeId,
    pool: ComputePool,
    context: Arc<TaskContext>,
    scan: Arc<ScanContext>,
    store: Arc<QueryStore>,
    peers: Arc<dyn PeerFetcher>,
    results: Arc<dyn ResultStore>,
    result_limit_bytes: u64,
}

impl Executor {
    /// Starts the compute threads. They stop when the executor is dropped.
    pub fn new(
        node_id: NodeId,
        options: ExecutorOptions,
        scan: Arc<ScanContext>,
        peers: Arc<dyn PeerFetcher>,
        results: Arc<dyn ResultStore>,
    ) -> Result<Self> {
        let spill_limit_bytes = options.spill_limit_bytes.unwrap_or(u64::MAX);
        let runtime = RuntimeEnvBuilder::new()
            .with_temp_file_path(&options.spill_directory)
            .with_max_temp_directory_size(spill_limit_bytes)
            .with_max_spill_merge_fan_in(MAX_MERGE_RUN_COUNT)
            .build_arc()
            .map_err(convert_error)?;
        let mut config = create_session_config()
            .with_sort_spill_reservation_bytes(SORT_RESERVATION_BYTES)
            .with_extension(Arc::clone(&scan));
        config.options_mut().execution.skip_partial_aggregation_probe_ratio_threshold =
            MAX_GROUP_RATIO;
        Ok(Self {
            node_id,
            pool: ComputePool::start(options.thread_count)?,
            context: Arc::new(create_task_context(config, runtime)),
            scan,
            store: Arc::new(QueryStore::new(&options, spill_limit_bytes)),
            peers,
            results,
            result_limit_bytes: options.result_limit_bytes,
        })
    }

    /// Runs a batch of tasks and stores its output. `on_loaded` is called between the load phase
    /// and the compute phase.
    ///
    /// The attempt belongs to its query from this call on, so a later [`Self::release_query`]
    /// frees its output even if the future has not been polled. Dropping the future stops the work
    /// at the next record batch. A panic fails only this attempt.
    pub fn run_attempt<F: FnOnce() + Send>(
        self: &Arc<Self>,
        assignment: Assignment,
        on_loaded: F,
    ) -> impl Future<Output = Result<OutputSummary, AttemptError>> + use<F> {
        let (executor, query) = (Arc::clone(self), self.store.open_query(assignment.query_id));
        async move { attempt::run_attempt(&executor, &query, &assignment, on_loaded).await }
    }

    /// Encodes a stored output for [`Self::import_output`], unless it is empty or needs more than
    /// about `limit_bytes`. An uploaded output needs only the names of its files.
    pub fn export_output(
        &self,
        query_id: QueryId,
        attempt_id: AttemptId,
        limit_bytes: u64,
    ) -> Option<Bytes> {
        let output = self.store.get_output(query_id, attempt_id)?.get_rows()?;
        let is_small = output.estimate_encoded_bytes() as u64 <= limit_bytes;
        (is_small && output.get_row_count() > 0).then(|| output.encode().ok())?
    }

    /// Makes this node a holder of an exported output. It is decoded when it is first read.
    pub fn import_output(&self, query_id: QueryId, attempt_id: AttemptId, encoded: Bytes) {
        let query = self.store.open_query(query_id);
        query.insert_output(attempt_id, StoredOutput::from_encoded(encoded, &query.memory));
    }

    /// Answers another node's [`PeerFetcher::fetch`].
    pub async fn serve_fetch(&self, request: Bytes) -> Result<Bytes> {
        serve::serve_fetch(&self.store, &request).await.map_err(convert_error)
    }

    /// Returns the rows of the last stage's `outputs`, in order, in at least one part. `schema`
    /// is the graph's [`result_schema`](shoal_core::QueryGraph::result_schema).
    pub fn read_result(
        &self,
        query_id: QueryId,
        schema: Bytes,
        outputs: Vec<OutputLocation>,
    ) -> BoxStream<'static, Result<ResultPart, AttemptError>> {
        result::read_result(self.create_fetcher(query_id), schema, outputs)
            .map_err(convert_failure)
            .boxed()
    }

    /// Returns the time that the compute threads held work, divided by the CPU time that they got,
    /// once they have worked long enough since the last sample.
    pub fn sample_slowdown(&self) -> Option<f32> {
        self.pool.get_meter().take_sample()
    }

    /// Measures the slowdown of a node that has no work. It blocks for 60 ms.
    pub fn probe_slowdown(&self) -> f32 {
        slowdown::run_probe()
    }

    /// Frees one output.
    pub fn remove_output(&self, query_id: QueryId, attempt_id: AttemptId) {
        self.store.remove_output(query_id, attempt_id);
    }

    /// Frees a query's outputs and join builds, also those of attempts that are still running.
    pub fn release_query(&self, query_id: QueryId) {
        self.store.remove_query(query_id);
    }

    /// Returns how much of [`ExecutorOptions::memory_limit_bytes`] is in use.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.store.memory.get_reserved_bytes() as u64
    }

    /// Returns the size of the spill files of outputs and joins.
    pub fn get_spilled_bytes(&self) -> u64 {
        self.store.memory.get_spilled_bytes() as u64
    }

    fn create_fetcher(&self, query_id: QueryId) -> Fetcher {
        let (store, peers) = (Arc::clone(&self.store), Arc::clone(&self.peers));
        Fetcher { node_id: self.node_id, query_id, store, peers }
    }
}

/// Classifies an error of DataFusion as the failure of an attempt.
fn convert_failure(error: DataFusionError) -> AttemptError {
    let root: &dyn std::error::Error = &error;
    let causes = std::iter::successors(Some(root), |cause| cause.source());
    if let Some(LostInputs(outputs)) = causes.clone().find_map(|cause| cause.downcast_ref()) {
        return AttemptError::InputsLost(outputs.clone());
    }
    // Only spills use local files. The error is transient, because another node's disk may work.
    if let Some(cause) = causes.into_iter().find_map(|cause| cause.downcast_ref::<io::Error>()) {
        return Error::new(ErrorKind::Unavailable, format!("cannot spill to disk: {cause}")).into();
    }
    AttemptError::Failed(convert_error(error))
}
