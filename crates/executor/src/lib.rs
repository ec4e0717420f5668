//! Runs batches of tasks and stores their outputs.
//!
//! An attempt has two phases. The load phase fetches its splits and inputs and holds no compute
//! thread. The compute phase runs one pipeline on the priority `pool`, and stores its rows ordered
//! by bucket. Consumers `fetch` their buckets from the nodes that hold them.

mod attempt;
mod fetch;
mod hash;
mod message;
mod output;
mod pool;
mod result;
mod slowdown;
mod stage;
mod store;
mod yielding;

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::GreedyMemoryPool;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use futures::stream::BoxStream;
use shoal_core::{
    Assignment, AttemptError, AttemptId, NodeId, OutputLocation, OutputSummary, QueryId, Result,
};
use shoal_scan::ScanContext;
use shoal_sql::{convert_error, create_session_config, create_task_context};

use crate::fetch::Fetcher;
use crate::pool::ComputePool;
pub use crate::result::ResultChunk;
use crate::store::{QueryStore, StoredOutput};

/// The memory that each sort sets aside for merging. DataFusion's 10 MiB would let a few hundred
/// small sorts exhaust a node.
const SORT_RESERVATION_BYTES: usize = 1 << 20;

/// Carries a request to another node's [`Executor::serve_fetch`].
#[async_trait]
pub trait PeerFetcher: Send + Sync {
    /// Returns the response of `holder`, or an error if it does not answer in time.
    async fn fetch(&self, holder: NodeId, request: Bytes) -> Result<Bytes>;
}

/// The resources of an [`Executor`].
#[derive(Clone, Debug)]
pub struct ExecutorOptions {
    /// The number of compute threads.
    pub thread_count: usize,
    /// The limit for operators, fetched inputs and stored outputs together.
    pub memory_limit_bytes: u64,
    /// Where sorts and aggregates write what exceeds the limit.
    pub spill_directory: PathBuf,
}

/// One node's compute threads and stored outputs.
pub struct Executor {
    pool: ComputePool,
    context: Arc<TaskContext>,
    scan: Arc<ScanContext>,
    store: Arc<QueryStore>,
    fetcher: Fetcher,
}

impl Executor {
    /// Starts the compute threads. They stop when the executor is dropped.
    pub fn new(
        node_id: NodeId,
        options: ExecutorOptions,
        scan: Arc<ScanContext>,
        peers: Arc<dyn PeerFetcher>,
    ) -> Result<Self> {
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(GreedyMemoryPool::new(options.memory_limit_bytes as usize)))
            .with_temp_file_path(options.spill_directory)
            .build_arc()
            .map_err(convert_error)?;
        let config = create_session_config()
            .with_sort_spill_reservation_bytes(SORT_RESERVATION_BYTES)
            .with_extension(Arc::clone(&scan));
        let memory = Arc::clone(&runtime.memory_pool);
        let store = Arc::new(QueryStore::default());
        Ok(Self {
            pool: ComputePool::start(options.thread_count)?,
            context: Arc::new(create_task_context(config, runtime)),
            scan,
            fetcher: Fetcher { node_id, store: Arc::clone(&store), peers, memory },
            store,
        })
    }

    /// Runs a batch of tasks and stores its output. `on_loaded` is called between the load phase
    /// and the compute phase.
    ///
    /// Dropping the future stops the work at the next record batch. A panic fails only this
    /// attempt.
    pub async fn run_attempt(
        &self,
        assignment: Assignment,
        on_loaded: impl FnOnce() + Send,
    ) -> Result<OutputSummary, AttemptError> {
        attempt::run_attempt(self, &assignment, on_loaded).await
    }

    /// Encodes a stored output for [`Self::import_output`]. It is meant for small outputs.
    pub fn export_output(&self, query_id: QueryId, attempt_id: AttemptId) -> Option<Bytes> {
        self.store.get_output(query_id, attempt_id)?.encode().ok()
    }

    /// Makes this node a holder of an exported output. It is decoded when it is first read.
    pub fn import_output(&self, query_id: QueryId, attempt_id: AttemptId, encoded: Bytes) {
        let output = StoredOutput::from_encoded(encoded, &self.fetcher.memory);
        self.store.open_query(query_id).insert_output(attempt_id, output);
    }

    /// Answers another node's [`PeerFetcher::fetch`].
    pub async fn serve_fetch(&self, request: Bytes) -> Result<Bytes> {
        fetch::serve_fetch(&self.store, &request).await
    }

    /// Returns the rows of the last stage's `outputs`, in order, in at least one chunk. `schema`
    /// is the graph's [`result_schema`](shoal_core::QueryGraph::result_schema).
    pub fn read_result(
        &self,
        query_id: QueryId,
        schema: Bytes,
        outputs: Vec<OutputLocation>,
    ) -> BoxStream<'static, Result<ResultChunk, AttemptError>> {
        result::read_result(self.fetcher.clone(), query_id, &schema, outputs)
    }

    /// Returns the time that the compute threads held work, divided by the CPU time that they got,
    /// once they have worked long enough since the last sample.
    pub fn sample_slowdown(&self) -> Option<f32> {
        self.pool.get_meter().take_sample()
    }

    /// Measures the slowdown of a node that has no work. It blocks for 150 ms.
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
        self.fetcher.memory.reserved() as u64
    }
}

/// Classifies an error of DataFusion or Arrow as the failure of an attempt.
fn convert_failure(error: impl Into<datafusion::error::DataFusionError>) -> AttemptError {
    AttemptError::Failed(convert_error(error.into()))
}
