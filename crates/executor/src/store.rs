//! What a node keeps for each query until the query is released.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::{AttemptId, Fingerprint, QueryAccount, QueryId, StageIndex, WorkloadClass};
use tokio::sync::{OnceCell, Semaphore};

use crate::ExecutorOptions;
use crate::attempt::concurrency::AttemptConcurrency;
use crate::attempt::stage::PreparedStage;
use crate::memory::{NodeMemory, QueryMemory};
use crate::operators::pacing::BatchSizes;
use crate::pool::LONG_QUERY_TIME;
use crate::pool::disposal::dispose_value;
use crate::pool::run_queue::QueryShare;
use crate::shuffle::output::Output;
use crate::shuffle::spill::SpillFile;
use crate::shuffle::writer::{OutputMemory, WrittenOutput};

pub(crate) struct QueryStore {
    pub(crate) memory: NodeMemory,
    pub(crate) spill_directory: Arc<Path>,
    /// For the requests that analysts' reads have in flight beyond one each, while dashboards run.
    pub(crate) analyst_fetch_permits: Semaphore,
    queries: Mutex<FxHashMap<QueryId, Arc<QueryEntry>>>,
    /// The accounts of long queries that did not finish. Each lives as long as any of their work.
    aborted_accounts: Mutex<Vec<Weak<QueryAccount>>>,
    /// The same for all released queries.
    released_accounts: Mutex<Vec<Weak<QueryAccount>>>,
}

impl QueryStore {
    pub(crate) fn new(options: &ExecutorOptions, spill_limit_bytes: u64) -> Self {
        let spill_directory = options.spill_directory.as_path().into();
        Self {
            memory: NodeMemory::new(
                options.thread_count,
                options.memory_limit_bytes,
                spill_limit_bytes,
            ),
            spill_directory,
            analyst_fetch_permits: Semaphore::new(options.thread_count),
            queries: Mutex::default(),
            aborted_accounts: Mutex::default(),
            released_accounts: Mutex::default(),
        }
    }

    /// An attempt keeps the entry that it started with. If the query is released meanwhile, the
    /// attempt's output is therefore freed with it.
    pub(crate) fn open_query(&self, query_id: QueryId) -> Arc<QueryEntry> {
        let create_entry = || {
            let memory = self.memory.create_query_memory();
            let spill_file = SpillFile::new(Arc::clone(&self.spill_directory), &memory.spill_files);
            let (has_exhausted_memory, share, batch_sizes, outputs, stages) = Default::default();
            Arc::new(QueryEntry {
                memory,
                spill_file,
                has_exhausted_memory,
                concurrency: AttemptConcurrency::default(),
                share,
                batch_sizes,
                outputs,
                stages,
            })
        };
        Arc::clone(self.queries.lock().entry(query_id).or_insert_with(create_entry))
    }

    pub(crate) fn remove_query(&self, query_id: QueryId) {
        let Some(query) = self.queries.lock().remove(&query_id) else { return };
        let (account, has_attempts) = (&query.memory.account, Arc::strong_count(&query) > 1);
        let has_failed =
            query.has_exhausted_memory.load(Relaxed) || account.get_stop_cause().is_some();
        let is_long = query.share.get().is_some_and(|it| it.get_compute_time() >= LONG_QUERY_TIME);
        if has_failed || has_attempts && is_long {
            self.aborted_accounts.lock().push(Arc::downgrade(account));
        }
        let mut released_accounts = self.released_accounts.lock();
        released_accounts.retain(|it| it.strong_count() > 0);
        released_accounts.push(Arc::downgrade(account));
    }

    pub(crate) fn list_released_accounts(&self) -> Vec<Arc<QueryAccount>> {
        self.released_accounts.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub(crate) fn take_finished_abort(&self) -> bool {
        self.aborted_accounts.lock().extract_if(.., |it| it.strong_count() == 0).count() > 0
    }

    pub(crate) fn get_output(
        &self,
        query_id: QueryId,
        attempt_id: AttemptId,
    ) -> Option<Arc<StoredOutput>> {
        self.get_query(query_id)?.outputs.lock().get(&attempt_id).cloned()
    }

    pub(crate) fn remove_output(&self, query_id: QueryId, attempt_id: AttemptId) {
        if let Some(query) = self.get_query(query_id) {
            let _dropped_after_unlock = query.outputs.lock().remove(&attempt_id);
        }
    }

    pub(crate) fn list_accounts(&self) -> Vec<(QueryId, Arc<QueryAccount>)> {
        let queries = self.queries.lock();
        queries.iter().map(|(&id, query)| (id, Arc::clone(&query.memory.account))).collect()
    }

    pub(crate) fn has_dashboard_query(&self) -> bool {
        self.queries.lock().values().any(|query| query.has_class(WorkloadClass::Dashboard))
    }

    pub(crate) fn get_query(&self, query_id: QueryId) -> Option<Arc<QueryEntry>> {
        self.queries.lock().get(&query_id).cloned()
    }
}

/// Attempts with the same key share their broadcast inputs and join builds.
pub(crate) type StageKey = (StageIndex, Fingerprint);

pub(crate) struct QueryEntry {
    pub(crate) memory: QueryMemory,
    /// All outputs share one file, because there may be more of them than file descriptors.
    pub(crate) spill_file: Arc<SpillFile>,
    /// Whether an attempt of the query has been refused memory that it could not do without.
    pub(crate) has_exhausted_memory: AtomicBool,
    pub(crate) concurrency: AttemptConcurrency,
    /// Set by the first attempt.
    pub(crate) share: OnceLock<Arc<QueryShare>>,
    batch_sizes: Mutex<FxHashMap<StageIndex, Arc<BatchSizes>>>,
    outputs: Mutex<FxHashMap<AttemptId, Arc<StoredOutput>>>,
    stages: Mutex<FxHashMap<StageKey, Arc<OnceCell<PreparedStage>>>>,
}

impl QueryEntry {
    /// It has none before its first attempt.
    pub(crate) fn has_class(&self, class: WorkloadClass) -> bool {
        self.share.get().is_some_and(|share| share.priority.class == class)
    }

    pub(crate) fn insert_output(&self, attempt_id: AttemptId, output: StoredOutput) {
        self.outputs.lock().entry(attempt_id).or_insert_with(|| Arc::new(output));
    }

    pub(crate) fn open_stage(&self, key: StageKey) -> Arc<OnceCell<PreparedStage>> {
        Arc::clone(self.stages.lock().entry(key).or_default())
    }

    pub(crate) fn open_batch_sizes(&self, stage: StageIndex) -> Arc<BatchSizes> {
        Arc::clone(self.batch_sizes.lock().entry(stage).or_default())
    }

    pub(crate) fn remove_stage(&self, key: StageKey) {
        let _dropped_after_unlock = self.stages.lock().remove(&key);
    }
}

impl Drop for QueryEntry {
    fn drop(&mut self) {
        let contents = (std::mem::take(&mut self.outputs), std::mem::take(&mut self.stages));
        dispose_value(contents, self.memory.account.get_usage().memory_bytes);
    }
}

/// An output that this node computed or imported, with the memory that it occupies.
pub(crate) struct StoredOutput {
    encoded: Option<Bytes>,
    decoded: OnceLock<Option<Arc<Output>>>,
    _memory: Option<OutputMemory>,
}

impl StoredOutput {
    pub(crate) fn new(WrittenOutput { output, memory, .. }: WrittenOutput) -> Self {
        Self { encoded: None, decoded: Some(Arc::new(output)).into(), _memory: memory }
    }

    pub(crate) fn from_encoded(encoded: Bytes, memory: &QueryMemory) -> Self {
        let memory = OutputMemory::new(memory);
        memory.add_import(encoded.len());
        Self { encoded: Some(encoded), decoded: OnceLock::new(), _memory: Some(memory) }
    }

    /// Returns `None` if the imported bytes are invalid. The output then counts as lost.
    pub(crate) fn get_rows(&self) -> Option<Arc<Output>> {
        let decode = || {
            Output::decode(self.encoded.clone()?)
                .inspect_err(|error| tracing::warn!(%error, "cannot decode an imported output"))
                .ok()
        };
        self.decoded.get_or_init(|| decode().map(Arc::new)).clone()
    }
}
