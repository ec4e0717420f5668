//! What a node keeps for each query until the query is released.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::{AttemptId, Fingerprint, QueryId, StageIndex};
use tokio::sync::OnceCell;

use crate::output::Output;
use crate::stage::PreparedStage;

#[derive(Default)]
pub(crate) struct QueryStore {
    queries: Mutex<FxHashMap<QueryId, Arc<QueryEntry>>>,
}

impl QueryStore {
    /// An attempt keeps the entry that it started with. If the query is released meanwhile, the
    /// attempt's output is therefore freed with it.
    pub(crate) fn open_query(&self, query_id: QueryId) -> Arc<QueryEntry> {
        Arc::clone(self.queries.lock().entry(query_id).or_default())
    }

    pub(crate) fn remove_query(&self, query_id: QueryId) {
        let _dropped_after_unlock = self.queries.lock().remove(&query_id);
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

    fn get_query(&self, query_id: QueryId) -> Option<Arc<QueryEntry>> {
        self.queries.lock().get(&query_id).cloned()
    }
}

/// Attempts with the same key share their broadcast inputs and join builds.
pub(crate) type StageKey = (StageIndex, Fingerprint);

#[derive(Default)]
pub(crate) struct QueryEntry {
    outputs: Mutex<FxHashMap<AttemptId, Arc<StoredOutput>>>,
    stages: Mutex<FxHashMap<StageKey, Arc<OnceCell<PreparedStage>>>>,
}

impl QueryEntry {
    pub(crate) fn insert_output(&self, attempt_id: AttemptId, output: StoredOutput) {
        self.outputs.lock().entry(attempt_id).or_insert_with(|| Arc::new(output));
    }

    pub(crate) fn open_stage(&self, key: StageKey) -> Arc<OnceCell<PreparedStage>> {
        Arc::clone(self.stages.lock().entry(key).or_default())
    }

    pub(crate) fn remove_stage(&self, key: StageKey) {
        let _dropped_after_unlock = self.stages.lock().remove(&key);
    }
}

/// An output that this node computed or imported, with the memory that it occupies.
pub(crate) struct StoredOutput {
    encoded: Option<Bytes>,
    decoded: OnceLock<Option<Output>>,
    _reservation: MemoryReservation,
}

impl StoredOutput {
    pub(crate) fn new(output: Output, reservation: MemoryReservation) -> Self {
        Self { encoded: None, decoded: Some(output).into(), _reservation: reservation }
    }

    /// Imported outputs are small and cannot be refused, so they may exceed the limit of `memory`.
    pub(crate) fn from_encoded(encoded: Bytes, memory: &Arc<dyn MemoryPool>) -> Self {
        let reservation = MemoryConsumer::new("imported output").register(memory);
        reservation.grow(encoded.len());
        Self { encoded: Some(encoded), decoded: OnceLock::new(), _reservation: reservation }
    }

    /// Returns `None` if the imported bytes are invalid. The output then counts as lost.
    pub(crate) fn get_rows(&self) -> Option<&Output> {
        let decode = || {
            Output::decode(self.encoded.clone()?)
                .inspect_err(|error| tracing::warn!(%error, "cannot decode an imported output"))
                .ok()
        };
        self.decoded.get_or_init(decode).as_ref()
    }

    pub(crate) fn encode(&self) -> Result<Bytes> {
        match (&self.encoded, self.decoded.get()) {
            (Some(encoded), _) => Ok(encoded.clone()),
            (None, rows) => rows.and_then(Option::as_ref).expect("set by new()").encode(),
        }
    }
}
