//! The finished queries that one node drove, in bounded memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptProfile, Error, ErrorKind, NodeId, QueryId, QueryProfile, WorkloadClass};
use shoal_ledger::{Manifest, QueryHeader};

use crate::latency::{LATENCY_METRIC, LatencySeries};
use crate::record::{QueryRecord, RecordState, get_unix_micros};
use crate::rejections::RejectionLog;

/// How long a node remembers a finished query, memory permitting.
const RETAINED_MINUTES: u64 = 60;
const MICROS_PER_MINUTE: u64 = 60_000_000;
/// Exceeds the number of queries that one node drives at a time.
const PLANNING_TIMES_CAPACITY: usize = 4096;
/// Records that wait for the query log beyond this size are dropped, oldest first.
const MAX_UNLOGGED_BYTES: usize = 16 << 20;

/// The time that a query took before its driver started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlanningTimes {
    /// Pinning the snapshots.
    pub(crate) catalog_micros: u64,
    /// The rest: binding, optimising, pruning files and splitting into stages.
    pub(crate) planning_micros: u64,
}

impl PlanningTimes {
    /// `total_time` includes `catalog_time`.
    pub fn new(catalog_time: Duration, total_time: Duration) -> Self {
        Self {
            catalog_micros: catalog_time.as_micros() as u64,
            planning_micros: total_time.saturating_sub(catalog_time).as_micros() as u64,
        }
    }
}

/// One node's finished queries.
pub struct History {
    node_id: NodeId,
    memory_limit_bytes: usize,
    planning_times: Cache<QueryId, PlanningTimes>,
    rejections: RejectionLog,
    state: Mutex<State>,
}

pub(crate) struct FinishedQuery {
    pub(crate) record: Arc<QueryRecord>,
    pub(crate) profile: QueryProfile,
    unix_minute: u64,
    byte_count: usize,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    recent: VecDeque<Arc<FinishedQuery>>,
    recent_bytes: usize,
    /// The slowest dashboard query of each minute, which outlasts its place in `recent`.
    slowest: BTreeMap<u64, Arc<FinishedQuery>>,
    latencies: LatencySeries,
    /// Oldest first.
    unlogged: VecDeque<Arc<QueryRecord>>,
    unlogged_bytes: usize,
    /// The sequence number of the first record in `unlogged`.
    first_unlogged: u64,
}

impl History {
    /// Recent queries use at most `memory_limit_bytes`, and the slowest ones as much again.
    pub fn new(node_id: NodeId, memory_limit_bytes: u64) -> Self {
        Self {
            node_id,
            memory_limit_bytes: memory_limit_bytes as usize,
            planning_times: Cache::new(PLANNING_TIMES_CAPACITY),
            rejections: RejectionLog::default(),
            state: Mutex::default(),
        }
    }

    /// Call it before the query is submitted to the scheduler.
    pub fn record_planning(&self, query_id: QueryId, times: PlanningTimes) {
        self.planning_times.insert(query_id, times);
    }

    /// Counts a query that failed with `error` before it was accepted, and so has no record.
    pub fn record_rejection(&self, class: WorkloadClass, user: &str, error: &Error) {
        self.rejections.report_rejection(class, user, error);
        let latencies = &mut self.lock_state().latencies;
        match error.kind {
            ErrorKind::Busy => latencies.add_refusal(get_unix_minute(), class),
            _ => latencies.add_failure(get_unix_minute(), class),
        }
    }

    /// Adds a query that has just finished. It takes time linear in the number of attempts.
    pub fn record_outcome(&self, manifest: &Manifest, profile: QueryProfile) {
        // After a hand-off both drivers learn the outcome, and only one may count it. The profile
        // has no stages if this node failed a query that had no driver.
        if manifest.driver != self.node_id && !profile.stages.is_empty() {
            return;
        }
        let mut record = self.summarize_query(&manifest.header, &profile);
        record.set_outcome(&manifest.outcome, &profile);
        self.planning_times.remove(&record.query_id);
        report_outcome(&record);

        let fragment_bytes: usize = profile.stages.iter().map(|stage| stage.fragment.len()).sum();
        let attempt_bytes = profile.attempts.len() * size_of::<AttemptProfile>();
        let query = Arc::new(FinishedQuery {
            byte_count: record.measure_bytes() + fragment_bytes + attempt_bytes,
            record: Arc::new(record),
            profile,
            unix_minute: get_unix_minute(),
        });
        let mut state = self.lock_state();
        state.add_latency(&query, self.memory_limit_bytes / RETAINED_MINUTES as usize);
        state.add_unlogged(Arc::clone(&query.record));
        // The new query is kept whatever its size, since EXPLAIN ANALYZE is about to read it.
        while state.recent_bytes + query.byte_count > self.memory_limit_bytes
            && state.remove_oldest_if(|_| true)
        {}
        state.recent_bytes += query.byte_count;
        state.recent.push_back(query);
    }

    pub(crate) fn get_node_id(&self) -> NodeId {
        self.node_id
    }

    pub(crate) fn summarize_query(
        &self,
        header: &QueryHeader,
        profile: &QueryProfile,
    ) -> QueryRecord {
        QueryRecord::new(header, self.node_id, self.planning_times.peek(&header.query_id), profile)
    }

    pub(crate) fn find_query(&self, query_id: QueryId) -> Option<Arc<FinishedQuery>> {
        let state = self.lock_state();
        let mut queries = state.recent.iter().rev().chain(state.slowest.values());
        queries.find(|query| query.record.query_id == query_id).cloned()
    }

    /// Returns the newest `limit` queries of `owner`, or of all users.
    pub(crate) fn list_recent(&self, owner: Option<&str>, limit: usize) -> Vec<Arc<QueryRecord>> {
        let state = self.lock_state();
        let records = state.recent.iter().rev().map(|query| &query.record);
        records.filter(|record| record.is_visible(owner)).take(limit).cloned().collect()
    }

    /// Returns the slowest dashboard query of each minute, if it is visible to `owner`.
    pub(crate) fn list_slowest(&self, owner: Option<&str>) -> Vec<Arc<QueryRecord>> {
        let state = self.lock_state();
        let records = state.slowest.values().map(|query| &query.record);
        records.filter(|record| record.is_visible(owner)).cloned().collect()
    }

    pub(crate) fn get_latencies(&self) -> LatencySeries {
        self.lock_state().latencies.clone()
    }

    /// Returns the records that are not in the query log, and the sequence number after the last.
    pub(crate) fn list_unlogged(&self) -> (Vec<Arc<QueryRecord>>, u64) {
        let state = self.state.lock();
        (state.unlogged.clone().into(), state.first_unlogged + state.unlogged.len() as u64)
    }

    /// Returns the sequence number of the oldest record that is not in the query log.
    pub(crate) fn find_first_unlogged(&self) -> Option<u64> {
        let state = self.state.lock();
        (!state.unlogged.is_empty()).then_some(state.first_unlogged)
    }

    /// Forgets the unlogged records before `end_sequence`.
    pub(crate) fn mark_logged(&self, end_sequence: u64) {
        let mut state = self.state.lock();
        while state.first_unlogged < end_sequence && state.remove_first_unlogged() {}
    }

    /// Removes what has expired before it returns the state.
    fn lock_state(&self) -> parking_lot::MutexGuard<'_, State> {
        let first_minute = (get_unix_minute() + 1).saturating_sub(RETAINED_MINUTES);
        let mut state = self.state.lock();
        while state.remove_oldest_if(|query| query.unix_minute < first_minute) {}
        state.slowest.retain(|&minute, _| minute >= first_minute);
        state.latencies.remove_before(first_minute);
        state
    }
}

impl State {
    fn add_latency(&mut self, query: &Arc<FinishedQuery>, max_slowest_bytes: usize) {
        let QueryRecord { workload_class, elapsed_micros, .. } = *query.record;
        match query.record.state {
            RecordState::Succeeded => {
                self.latencies.add_success(query.unix_minute, workload_class, elapsed_micros);
            }
            RecordState::Failed => self.latencies.add_failure(query.unix_minute, workload_class),
            RecordState::Running | RecordState::Cancelled => return,
        }
        let slowest = self.slowest.get(&query.unix_minute);
        if workload_class == WorkloadClass::Dashboard
            && query.byte_count <= max_slowest_bytes
            && slowest.is_none_or(|slowest| slowest.record.elapsed_micros < elapsed_micros)
        {
            self.slowest.insert(query.unix_minute, Arc::clone(query));
        }
    }

    fn remove_oldest_if(&mut self, is_selected: impl Fn(&FinishedQuery) -> bool) -> bool {
        let removed = self.recent.pop_front_if(|query| is_selected(query));
        removed.inspect(|query| self.recent_bytes -= query.byte_count).is_some()
    }

    fn add_unlogged(&mut self, record: Arc<QueryRecord>) {
        self.unlogged_bytes += record.measure_bytes();
        self.unlogged.push_back(record);
        while self.unlogged_bytes > MAX_UNLOGGED_BYTES && self.remove_first_unlogged() {
            metrics::counter!("shoal_query_log_dropped_records_total").increment(1);
        }
    }

    fn remove_first_unlogged(&mut self) -> bool {
        let Some(record) = self.unlogged.pop_front() else { return false };
        self.unlogged_bytes -= record.measure_bytes();
        self.first_unlogged += 1;
        true
    }
}

fn report_outcome(record: &QueryRecord) {
    let (class, state) = (record.workload_class.get_name(), record.state.get_name());
    let seconds = record.elapsed_micros as f64 / 1e6;
    metrics::counter!("shoal_queries_finished_total", "class" => class, "state" => state)
        .increment(1);
    if record.state == RecordState::Succeeded {
        metrics::histogram!(LATENCY_METRIC, "class" => class).record(seconds);
    }
    // The SQL and the error message may hold data, so only the query log has them.
    let sqlstate = record.error.as_ref().map(|error| error.kind.get_sqlstate());
    let QueryRecord { query_id, user, .. } = record;
    tracing::debug!(%query_id, ?user, class, state, sqlstate, seconds, "a query finished");
}

fn get_unix_minute() -> u64 {
    get_unix_micros() / MICROS_PER_MINUTE
}
