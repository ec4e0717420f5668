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
mod incremental;
mod memory;
mod operators;
mod pool;
mod result;
mod result_index;
mod shuffle;
mod store;
mod window;

use std::error::Error as StdError;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::error::DataFusionError;
use datafusion::execution::TaskContext;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use shoal_core::{
    Assignment, AttemptError, AttemptId, Error, ErrorKind, LimitPolicy, NodeId, OutputLocation,
    OutputSummary, QueryAccount, QueryId, QueryLimits, Resource, Result, UserKey, WorkloadClass,
};
use shoal_ledger::{Ledger, ResultChunk, ResultFile, ResultPart};
use shoal_planner::WriteRunner;
use shoal_scan::ScanContext;
use shoal_sql::{convert_error, create_session_config, create_task_context};

use crate::attempt::fragments::FragmentDecoder;
use crate::pool::ComputePool;
pub use crate::pool::slowdown::Slowdown;
use crate::pool::stepped_functions::wrap_scalar_functions;
pub use crate::pool::thread_priority::lower_thread_priority;
pub use crate::result_index::{EncodedGraph, IndexPeers, ResultIndex};
use crate::shuffle::fetch::{Fetcher, LostInputs};
use crate::store::{QueryStore, StoredOutput};

/// The memory that each sort sets aside for merging. DataFusion's 10 MiB would let a few hundred
/// small sorts exhaust a node.
const SORT_RESERVATION_BYTES: usize = 1 << 20;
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

    /// See [`Ledger::pin_result_file`].
    fn pin_file(&self, query_id: QueryId, file: &ResultFile) -> Result<()>;
}

#[async_trait]
impl ResultStore for Ledger {
    async fn write_file(&self, query_id: QueryId, chunk: ResultChunk) -> Result<ResultFile> {
        self.write_result_file(query_id, chunk).await
    }

    fn pin_file(&self, query_id: QueryId, file: &ResultFile) -> Result<()> {
        self.pin_result_file(query_id, file)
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
    /// The limit for all spill files. In any case, one query may take only half of the free space.
    pub spill_limit_bytes: Option<u64>,
    /// The most that the attempts of one query write to the [`ResultStore`], unless `limits` say.
    pub result_limit_bytes: u64,
    /// The limits of single queries.
    pub limits: Arc<ArcSwap<LimitPolicy>>,
}

/// One node's compute threads and stored outputs.
pub struct Executor {
    node_id: NodeId,
    pool: ComputePool,
    context: Arc<TaskContext>,
    fragments: FragmentDecoder,
    scan: Arc<ScanContext>,
    store: Arc<QueryStore>,
    peers: Arc<dyn PeerFetcher>,
    /// Set by [`ResultIndex::new`].
    index_peers: OnceLock<Arc<dyn IndexPeers>>,
    results: Arc<dyn ResultStore>,
    result_limit_bytes: u64,
    limits: Arc<ArcSwap<LimitPolicy>>,
    write_runner: OnceLock<Arc<WriteRunner>>,
}

impl Executor {
    /// Lets attempts run the operators of writes.
    pub fn set_write_runner(&self, runner: WriteRunner) {
        _ = self.write_runner.set(Arc::new(runner));
    }

    /// Starts the compute threads. They stop when the executor is dropped.
    pub fn new(
        node_id: NodeId,
        options: ExecutorOptions,
        scan: Arc<ScanContext>,
        peers: Arc<dyn PeerFetcher>,
        results: Arc<dyn ResultStore>,
    ) -> Result<Self> {
        let spill_limit_bytes = options.spill_limit_bytes.unwrap_or(u64::MAX);
        let mut config = create_session_config()
            .with_sort_spill_reservation_bytes(SORT_RESERVATION_BYTES)
            .with_extension(Arc::clone(&scan));
        config.options_mut().execution.skip_partial_aggregation_probe_ratio_threshold =
            MAX_GROUP_RATIO;
        let context = Arc::new(wrap_scalar_functions(&create_task_context(config, Arc::default())));
        Ok(Self {
            node_id,
            pool: ComputePool::start(options.thread_count)?,
            fragments: FragmentDecoder::new(Arc::clone(&context), options.memory_limit_bytes / 64),
            context,
            scan,
            store: Arc::new(QueryStore::new(&options, spill_limit_bytes)),
            peers,
            index_peers: OnceLock::new(),
            write_runner: OnceLock::new(),
            results,
            result_limit_bytes: options.result_limit_bytes,
            limits: options.limits,
        })
    }

    /// Runs a batch of tasks and stores its output. `on_loaded` is called between the load phase
    /// and the compute phase.
    ///
    /// The attempt belongs to its query from this call on, so a later [`Self::release_query`]
    /// frees its output even if the future has not been polled. Dropping the future stops the work
    /// at the next preemption point. A panic fails only this attempt.
    pub fn run_attempt<F: FnOnce() + Send>(
        self: &Arc<Self>,
        assignment: Assignment,
        on_loaded: F,
    ) -> impl Future<Output = Result<OutputSummary, AttemptError>> + use<F> {
        self.run_observed_attempt(assignment, on_loaded, drop::<bool> as fn(bool))
    }

    /// Like [`Self::run_attempt`]. A scan may read further inputs in its compute phase. It then passes
    /// `true` to `on_wait`, and `false` once it needs a thread again.
    pub fn run_observed_attempt<F: FnOnce() + Send, W: Fn(bool) + Send + Sync>(
        self: &Arc<Self>,
        assignment: Assignment,
        on_loaded: F,
        on_wait: W,
    ) -> impl Future<Output = Result<OutputSummary, AttemptError>> + use<F, W> {
        let (executor, query) = (Arc::clone(self), self.store.open_query(assignment.query_id));
        async move { attempt::run_attempt(&executor, &query, &assignment, on_loaded, &on_wait).await }
    }

    /// Completes if the spill disk blocks the attempts of a query that [`Self::run_attempt`] has opened.
    pub fn wait_for_disk_stall(&self, query_id: QueryId) -> impl Future<Output = ()> + use<> {
        let query = self.store.get_query(query_id);
        async move {
            pool::disk_stalls::wait_for_stall(|| Some(&query.as_ref()?.share.get()?.disk_calls))
                .await
        }
    }

    /// Encodes a stored output for [`Self::import_output`], unless it is empty or needs more than
    /// about `limit_bytes`. An uploaded output stays here, since its files are not pinned yet.
    pub fn export_output(
        &self,
        query_id: QueryId,
        attempt_id: AttemptId,
        limit_bytes: u64,
    ) -> Option<Bytes> {
        let output = self.store.get_output(query_id, attempt_id)?.get_rows()?;
        let is_small =
            output.files.is_empty() && output.estimate_encoded_bytes() as u64 <= limit_bytes;
        (is_small && output.get_row_count() > 0).then(|| output.encode().ok())?
    }

    /// Makes this node a holder of an exported output. It is decoded when it is first read.
    pub fn import_output(&self, query_id: QueryId, attempt_id: AttemptId, encoded: Bytes) {
        let query = self.store.open_query(query_id);
        query.insert_output(attempt_id, StoredOutput::from_encoded(encoded, &query.memory));
    }

    /// Answers another node's [`PeerFetcher::fetch`].
    pub async fn serve_fetch(&self, request: Bytes) -> Result<Bytes> {
        shuffle::serve::serve_fetch(&self.store, &*self.results, &request)
            .await
            .map_err(convert_error)
    }

    /// Returns whether `request`, an argument of [`Self::serve_fetch`], is for an analyst's query.
    pub fn is_analyst_fetch(&self, request: &[u8]) -> bool {
        let query = shuffle::serve::peek_query_id(request).and_then(|id| self.store.get_query(id));
        query.and_then(|it| Some(it.share.get()?.priority.class)) == Some(WorkloadClass::Analyst)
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

    /// Fails `parts` once the rows that the driver saves, and the files that this node's attempts
    /// have saved, exceed the query's limit.
    pub fn limit_result(
        &self,
        query_id: QueryId,
        class: WorkloadClass,
        user: UserKey,
        parts: BoxStream<'static, Result<ResultPart, AttemptError>>,
    ) -> BoxStream<'static, Result<ResultPart, AttemptError>> {
        // A save may be repeated, so it is not charged to the query's own account.
        let account = QueryAccount::default();
        account.apply_limits(class, &self.get_limits(class, user));
        if let Some(query) = self.store.get_query(query_id) {
            account.charge(
                Resource::LedgerBytes,
                query.memory.account.get_used(Resource::LedgerBytes),
            );
        }
        let charge_part = move |part: Result<ResultPart, AttemptError>| {
            if let Ok(ResultPart::Rows(chunk)) = &part {
                result::upload::charge_chunk(&account, chunk)?;
            }
            part
        };
        parts.map(charge_part).boxed()
    }

    fn get_limits(&self, class: WorkloadClass, user: UserKey) -> QueryLimits {
        let mut limits = self.limits.load().get_limits(class, user);
        limits.result_bytes.get_or_insert(self.result_limit_bytes);
        limits
    }

    /// Returns the slowdown of the compute threads, once they have worked long enough since the last sample.
    pub fn sample_slowdown(&self) -> Option<Slowdown> {
        self.pool.sample_slowdown()
    }

    /// Measures the slowdown of a node that has no work. It blocks for 60 ms.
    pub fn probe_slowdown(&self) -> f32 {
        pool::slowdown::run_probe()
    }

    /// Frees one output.
    pub fn remove_output(&self, query_id: QueryId, attempt_id: AttemptId) {
        self.store.remove_output(query_id, attempt_id);
    }

    /// Frees a query's outputs and join builds, also those of attempts that are still running.
    pub fn release_query(&self, query_id: QueryId) {
        self.store.remove_query(query_id);
    }

    /// Returns whether, since the last call, a long query that failed or was cancelled has dropped
    /// all of its work.
    pub fn take_finished_abort(&self) -> bool {
        self.store.take_finished_abort()
    }

    /// Returns the account of each query that has not been released.
    pub fn list_accounts(&self) -> Vec<(QueryId, Arc<QueryAccount>)> {
        self.store.list_accounts()
    }

    /// Makes the attempts of a query start again one at a time, if several are running. Returns whether
    /// it is about to free memory in that way.
    pub fn serialize_attempts(&self, query_id: QueryId) -> bool {
        self.store.get_query(query_id).is_some_and(|it| it.concurrency.serialize_attempts())
    }

    /// Returns the account of each released query that still has work or charges.
    pub fn list_released_accounts(&self) -> Vec<Arc<QueryAccount>> {
        self.store.list_released_accounts()
    }

    /// Returns the query that holds the most memory by the allocator's count, and that count.
    pub fn find_largest_query(&self) -> Option<(QueryId, u64)> {
        let accounts = self.list_accounts().into_iter();
        let sizes = accounts.map(|(id, account)| (id, account.get_heap_owner().get_live_bytes()));
        sizes.max_by_key(|&(_, size_bytes)| size_bytes)
    }

    /// Returns how much of [`ExecutorOptions::memory_limit_bytes`] is in use.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.store.memory.get_reserved_bytes()
    }

    /// Returns the size of the spill files.
    pub fn get_spilled_bytes(&self) -> u64 {
        self.store.memory.get_spilled_bytes()
    }

    fn create_fetcher(&self, query_id: QueryId) -> Fetcher {
        let (store, peers) = (Arc::clone(&self.store), Arc::clone(&self.peers));
        Fetcher {
            node_id: self.node_id,
            query_id,
            store,
            peers,
            results: Arc::clone(&self.results),
        }
    }
}

/// Classifies an error of DataFusion as the failure of an attempt.
fn convert_failure(error: DataFusionError) -> AttemptError {
    if let Some(LostInputs(outputs)) = find_cause(&error) {
        AttemptError::InputsLost(outputs.clone())
    } else if let Some(cause) = find_cause::<Error>(&error) {
        cause.clone().into()
    } else if let Some(DataFusionError::ResourcesExhausted(message)) = find_cause(&error) {
        Error::new(ErrorKind::OutOfMemory, message).into()
    } else if let Some(cause) = find_cause::<io::Error>(&error) {
        // Only spills use local files. The error is transient, because another node's disk may work.
        Error::new(ErrorKind::Unavailable, format!("cannot spill to disk: {cause}")).into()
    } else {
        convert_error(error).into()
    }
}

/// Returns the innermost cause of `error` that is a `T`.
fn find_cause<T: StdError + 'static>(error: &DataFusionError) -> Option<&T> {
    let causes = std::iter::successors(Some(error as &dyn StdError), |&cause| {
        // The source of an I/O error skips the error that it wraps.
        match cause.downcast_ref::<io::Error>() {
            Some(wrapper) => Some(wrapper.get_ref()?),
            None => cause.source(),
        }
    });
    causes.filter_map(|cause| cause.downcast_ref()).last()
}

/// Wraps `error` so that it passes through DataFusion's operators.
fn wrap_error(error: impl StdError + Send + Sync + 'static) -> DataFusionError {
    DataFusionError::External(error.into())
}
