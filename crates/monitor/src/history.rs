//! The queries that ended at one node, in bounded memory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptProfile, ErrorKind, NodeId, QueryId, QueryProfile, WorkloadClass};
use shoal_ledger::{Manifest, QueryHeader, StoreTime, create_query_id, parse_log_days};
use tokio::sync::{Notify, watch};

use crate::analysis::measure_breakdown;
use crate::costs::CostTable;
use crate::error_causes::ErrorCause;
use crate::latency::{LATENCY_METRIC, LatencySeries, MINUTE_MICROS, RETENTION_MICROS, round_down};
use crate::partial_records::{PartialRecord, PartialRecords};
use crate::record::{QueryRecord, RecordState, get_unix_micros};
use crate::rejections::{Rejection, RejectionLog, get_rejection_counter};
use crate::replicas::{HistoryCopy, Position};
use crate::resources::{ResourceSample, ResourceSeries};
use crate::trace::{Recipient, StatementTrace};

/// Exceeds the number of queries that one node drives at a time.
const MAX_DRIVEN_QUERIES: usize = 4096;
/// A report of a disconnect reaches the driver within this time.
const MAX_ABANDONMENT_DELAY_MICROS: u64 = 10_000_000;
/// Wall clocks are more exact than estimates of the store's, unless they differ from those by more
/// than this. Then those of two drivers disagree.
const MAX_STORE_CLOCK_ERROR_MICROS: u64 = 2_000_000;
/// Records that wait for the query log beyond this size are dropped, oldest first.
const MAX_UNLOGGED_BYTES: usize = 16 << 20;
/// A node writes its records at once when they have this size.
const EARLY_WRITE_BYTES: usize = MAX_UNLOGGED_BYTES / 4;

/// The time that a query took before its driver started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlanningTimes {
    /// From the statement's arrival to the start of planning: admission, and forwarding to a peer.
    pub(crate) queue_micros: u64,
    /// Pinning the snapshots. After an early start, it includes the part of the check that followed planning.
    pub(crate) catalog_micros: u64,
    /// The rest: binding, optimising, pruning files and splitting into stages.
    pub(crate) planning_micros: u64,
}

impl PlanningTimes {
    /// `total_time` follows `queue_time`, and includes `catalog_time`.
    pub fn new(queue_time: Duration, catalog_time: Duration, total_time: Duration) -> Self {
        Self {
            queue_micros: queue_time.as_micros() as u64,
            catalog_micros: catalog_time.as_micros() as u64,
            planning_micros: total_time.saturating_sub(catalog_time).as_micros() as u64,
        }
    }

    /// Records that the catalog confirmed the predicted snapshots only after `total_time`.
    pub fn extend_catalog_time(&mut self, total_time: Duration) {
        self.catalog_micros = (total_time.as_micros() as u64).saturating_sub(self.planning_micros);
    }

    /// Counts the `duration` of an attempt on wrongly predicted snapshots as a wait for the catalog.
    pub fn record_refuted_attempt(&mut self, duration: Duration) {
        let micros = self.planning_micros.min(duration.as_micros() as u64);
        self.planning_micros -= micros;
        self.catalog_micros += micros;
    }

    /// Returns the time from the statement's arrival until it was planned and its snapshots were confirmed.
    pub(crate) fn get_end_micros(&self) -> u64 {
        self.queue_micros + self.catalog_micros + self.planning_micros
    }
}

/// One node's finished queries and rejected statements.
pub struct History {
    node_id: NodeId,
    memory_limit_bytes: usize,
    pub(crate) log_retention_days: u32,
    pub(crate) get_store_time: Box<dyn Fn() -> StoreTime + Send + Sync>,
    planning_times: Cache<QueryId, PlanningTimes>,
    traces: Cache<QueryId, StatementTrace>,
    pub(crate) costs: CostTable,
    resources: Mutex<ResourceState>,
    pub(crate) partial_records: PartialRecords,
    rejections: RejectionLog,
    pub(crate) spool_request: Notify,
    /// The unlogged records before this sequence number have a manifest or are in a spool.
    pub(crate) spooled_end: watch::Sender<u64>,
    /// Asks for a spool on the local disk.
    pub(crate) local_spool_request: Notify,
    state: Mutex<State>,
}

pub(crate) struct FinishedQuery {
    pub(crate) record: Arc<QueryRecord>,
    pub(crate) profile: QueryProfile,
    /// The number of queries that ended at this node before it.
    sequence: u64,
    ended_at_micros: u64,
    byte_count: usize,
}

#[derive(Default)]
struct State {
    query_count: u64,
    accepted: RecentQueries,
    /// Separate, so that an overload's refusals do not evict the queries that caused it.
    rejected: RecentQueries,
    /// By the start of each minute, each user's slowest dashboard query, slowest first. These outlast
    /// their entries in `accepted`.
    slowest: BTreeMap<u64, Vec<Arc<FinishedQuery>>>,
    latencies: LatencySeries,
    /// Outcomes that their driver may not have counted.
    foreign_outcomes: Vec<QueryRecord>,
    /// Oldest first.
    unlogged: VecDeque<Arc<QueryRecord>>,
    unlogged_bytes: usize,
    /// The sequence number of the first record in `unlogged`.
    first_unlogged: u64,
}

#[derive(Default)]
struct ResourceState {
    series: ResourceSeries,
    last_sample: Option<ResourceSample>,
}

#[derive(Default)]
struct RecentQueries {
    /// Oldest first.
    queries: VecDeque<Arc<FinishedQuery>>,
    byte_count: usize,
}

impl History {
    /// Recent queries use at most `memory_limit_bytes`, the slowest ones and the costs as much again each,
    /// and rejected statements a quarter of it. The query log keeps those statements for `log_retention_days`
    /// after the end of their day, and with 0 does not get them.
    pub fn new(
        node_id: NodeId,
        memory_limit_bytes: u64,
        log_retention_days: u32,
        get_store_time: impl Fn() -> StoreTime + Send + Sync + 'static,
    ) -> Self {
        register_alert_metrics();
        Self {
            node_id,
            memory_limit_bytes: memory_limit_bytes as usize,
            log_retention_days,
            get_store_time: Box::new(get_store_time),
            planning_times: Cache::new(MAX_DRIVEN_QUERIES),
            traces: Cache::new(MAX_DRIVEN_QUERIES),
            costs: CostTable::new(memory_limit_bytes as usize),
            resources: Mutex::default(),
            partial_records: PartialRecords::new(),
            rejections: RejectionLog::default(),
            spool_request: Notify::new(),
            spooled_end: watch::Sender::new(0),
            local_spool_request: Notify::new(),
            state: Mutex::default(),
        }
    }

    /// Call it before the query is submitted to the scheduler.
    pub fn record_planning(&self, query_id: QueryId, times: PlanningTimes, trace: &StatementTrace) {
        self.planning_times.insert(query_id, times);
        trace.set_recipient(Recipient::Scheduler);
        // The client of a forwarded query may have disconnected while it was planned.
        if self.traces.peek(&query_id).is_none_or(|it| it.get_abandonment_micros().is_none()) {
            self.traces.insert(query_id, trace.clone());
        }
    }

    /// Moves what [`Self::record_planning`] has kept to the query's final ID.
    pub fn rename_query(&self, from: QueryId, to: QueryId) {
        if let Some((_, times)) = self.planning_times.remove(&from) {
            self.planning_times.insert(to, times);
        }
        if let Some((_, trace)) = self.traces.remove(&from) {
            self.traces.insert(to, trace);
        }
    }

    /// Forgets what [`Self::record_planning`] has kept for a query that the scheduler has refused.
    pub fn discard_planning(&self, query_id: QueryId) {
        self.planning_times.remove(&query_id);
        self.traces.remove(&query_id);
    }

    /// Adds the time since the previous sample.
    pub fn record_sample(&self, sample: ResourceSample) {
        let ResourceState { series, last_sample } = &mut *self.resources.lock();
        if let Some(previous) = last_sample.replace(sample) {
            series.add_sample(get_unix_micros(), &previous, &sample);
        }
    }

    /// Returns the intervals from the one that contains `unix_micros`.
    pub(crate) fn copy_resources(&self, unix_micros: u64) -> ResourceSeries {
        self.resources.lock().series.copy_since(unix_micros)
    }

    /// Keeps a query whose client has disconnected after `elapsed` from counting by its outcome. Returns
    /// how long the client waited, unless the query has been counted.
    pub(crate) fn mark_abandoned(&self, query_id: QueryId, elapsed: Duration) -> Option<u64> {
        if self.partial_records.get_record(query_id).abandoned_after_micros.is_some() {
            return None;
        }
        let create_trace = || {
            let (state, now_micros) = (self.lock_state(), get_unix_micros());
            let mut latest = (state.accepted.queries.iter().rev())
                .take_while(|it| it.ended_at_micros + MAX_ABANDONMENT_DELAY_MICROS > now_micros);
            let has_ended = latest.any(|query| query.record.query_id == query_id);
            if has_ended { Err(()) } else { Ok(StatementTrace::new(elapsed)) }
        };
        self.traces.get_or_insert_with(&query_id, create_trace).ok()?.mark_abandoned()
    }

    pub(crate) fn count_abandonment(&self, class: WorkloadClass, elapsed_micros: u64) {
        self.lock_state().count_statement(class, RecordState::Abandoned, elapsed_micros);
    }

    /// Adds a sample of the account that `node_id` has for an unfinished query.
    pub fn record_compute_time(&self, query_id: QueryId, node_id: NodeId, compute_micros: u64) {
        let sample = PartialRecord::from_sample(node_id, compute_micros);
        self.partial_records.merge_record(query_id, sample);
    }

    /// Has the monitor fetch what `previous_driver` knew of a query that this node has taken over.
    pub fn record_takeover(&self, query_id: QueryId, previous_driver: NodeId) {
        self.partial_records.record_takeover(query_id, previous_driver);
    }

    /// Unlike that in `partial_records`, the result includes an abandonment at this node.
    pub(crate) fn get_partial_record(&self, query_id: QueryId) -> PartialRecord {
        let mut record = self.partial_records.get_record(query_id);
        let local_micros = self.traces.peek(&query_id).and_then(|it| it.get_abandonment_micros());
        record.abandoned_after_micros = record.abandoned_after_micros.or(local_micros);
        record
    }

    /// Adds a statement that has just failed, and returns its record.
    pub(crate) fn add_rejection(
        &self,
        rejection: &Rejection<'_>,
        trace: Option<&StatementTrace>,
    ) -> QueryRecord {
        self.rejections.report_rejection(rejection);
        self.add_statement(QueryRecord::from_rejection(rejection, self.node_id), trace)
    }

    /// Adds a statement that ends without being accepted, because its client has disconnected.
    pub fn record_dropped_statement(&self, rejection: &Rejection<'_>, trace: &StatementTrace) {
        let record = QueryRecord::from_rejection(rejection, self.node_id);
        self.add_statement(QueryRecord { state: RecordState::Abandoned, ..record }, Some(trace));
    }

    fn add_statement(
        &self,
        mut record: QueryRecord,
        trace: Option<&StatementTrace>,
    ) -> QueryRecord {
        let (now, days) = ((self.get_store_time)(), self.log_retention_days);
        record.query_id = create_query_id(rand::random(), now, Duration::ZERO, days);
        record.log_retention_days = parse_log_days(record.query_id).unwrap_or(days);
        record.abandoned_after_micros = trace.and_then(StatementTrace::get_abandonment_micros);
        self.add_record(record.clone(), QueryProfile::default(), trace);
        record
    }

    /// Adds a query that has just finished. It takes time linear in the number of attempts.
    pub fn record_outcome(&self, manifest: &Manifest, profile: QueryProfile) {
        let mut record = self.summarize_query(&manifest.header, &profile);
        record.set_outcome(&manifest.outcome, &profile);
        self.planning_times.remove(&record.query_id);
        self.apply_compute_samples(&mut record);
        // Several nodes may learn an outcome, and only the manifest's driver counts it. That node
        // commits every success itself, but it may be dead when another commits a failure.
        if manifest.driver == self.node_id {
            self.add_query(record, profile);
        } else if record.state != RecordState::Succeeded {
            self.state
                .lock()
                .foreign_outcomes
                .push(QueryRecord { driver: manifest.driver, ..record });
        }
    }

    /// Like [`Self::record_outcome`], for a query that this node has stopped driving. It may have
    /// taken the query over again since, and then has its record.
    pub fn record_late_outcome(&self, manifest: &Manifest, profile: QueryProfile) {
        if manifest.driver == self.node_id && self.find_query(manifest.header.query_id).is_none() {
            self.record_outcome(manifest, profile);
        }
    }

    pub(crate) fn list_foreign_outcomes(&self) -> Vec<QueryRecord> {
        self.state.lock().foreign_outcomes.clone()
    }

    pub(crate) fn remove_foreign_outcome(&self, query_id: QueryId) {
        self.state.lock().foreign_outcomes.retain(|record| record.query_id != query_id);
    }

    /// Adds a query that has an outcome in the ledger.
    pub(crate) fn add_query(&self, mut record: QueryRecord, profile: QueryProfile) {
        let query_id = record.query_id;
        self.apply_compute_samples(&mut record);
        let abandonment = self.partial_records.remove_record(query_id).abandoned_after_micros;
        let trace = abandonment.map(StatementTrace::from_abandonment);
        self.add_record(record, profile, trace.or_else(|| self.traces.peek(&query_id)).as_ref());
        self.traces.remove(&query_id);
    }

    fn apply_compute_samples(&self, record: &mut QueryRecord) {
        if record.state != RecordState::Succeeded {
            let samples = self.partial_records.get_record(record.query_id);
            record.compute_micros = record.compute_micros.max(samples.sum_compute_micros());
        }
    }

    /// The one source of the query log's rows and of the costs. It counts the statement unless `trace`
    /// shows that its abandonment was counted.
    fn add_record(
        &self,
        mut record: QueryRecord,
        profile: QueryProfile,
        trace: Option<&StatementTrace>,
    ) {
        let QueryRecord { workload_class: class, state: outcome, elapsed_micros, .. } = record;
        let is_uncounted = trace.is_none_or(StatementTrace::claim_count);
        record.abandoned_after_micros = trace.and_then(StatementTrace::get_abandonment_micros);
        let breakdown = measure_breakdown(&record, &profile);
        let reads = profile.attempts.iter().map(|attempt| attempt.reads).sum();
        let fragment_bytes: usize = profile.stages.iter().map(|stage| stage.fragment.len()).sum();
        let attempt_bytes = profile.attempts.len() * size_of::<AttemptProfile>();
        let record = Arc::new(record);
        let mut state = self.lock_state();
        let may_be_repeated = matches!(outcome, RecordState::Failed | RecordState::Cancelled);
        if may_be_repeated && state.find_query(record.query_id).is_some() {
            return;
        }
        let query = Arc::new(FinishedQuery {
            byte_count: record.measure_bytes() + fragment_bytes + attempt_bytes,
            record: Arc::clone(&record),
            profile,
            sequence: state.query_count,
            ended_at_micros: get_unix_micros(),
        });
        state.query_count += 1;
        if is_uncounted {
            state.count_statement(class, outcome, elapsed_micros);
            if let Some(cause) = record.error.as_ref().map(ErrorCause::from_error) {
                state.latencies.add_cause(get_unix_micros(), class, cause);
            }
        }
        state.latencies.add_breakdown(query.ended_at_micros, class, breakdown);
        if outcome == RecordState::Succeeded && record.takeover_count > 0 {
            state.latencies.add_takeover(query.ended_at_micros, class);
        }
        if record.log_retention_days > 0 {
            state.add_unlogged(Arc::clone(&query.record));
        }
        if query.record.has_dashboard_latency() {
            let minute_count = (RETENTION_MICROS / MINUTE_MICROS) as usize;
            state.add_slowest(&query, self.memory_limit_bytes / minute_count);
        }
        match outcome.is_accepted() {
            true => state.accepted.add_query(query, self.memory_limit_bytes),
            false => state.rejected.add_query(query, self.memory_limit_bytes / 4),
        }
        drop(state);
        self.costs.add_query(get_unix_micros(), &record, reads, breakdown);
        if outcome.is_accepted() {
            report_outcome(&record);
        }
    }

    pub(crate) fn get_node_id(&self) -> NodeId {
        self.node_id
    }

    pub(crate) fn summarize_query(
        &self,
        header: &QueryHeader,
        profile: &QueryProfile,
    ) -> QueryRecord {
        let planning = self.planning_times.peek(&header.query_id);
        let mut record = QueryRecord::new(header, self.node_id, planning, profile);
        let store_micros = (self.get_store_time)().0.saturating_sub(header.accepted_at.0);
        // The accepting node's monotonic clock shows which of the other two has stepped.
        let has_wall_clock_stepped = planning.is_some_and(|it| {
            let monotonic_micros = it.catalog_micros + it.planning_micros + profile.elapsed_micros;
            record.elapsed_micros.abs_diff(monotonic_micros) > MAX_STORE_CLOCK_ERROR_MICROS
        });
        if (header.accepted_by != self.node_id || has_wall_clock_stepped)
            && record.elapsed_micros.abs_diff(store_micros) > MAX_STORE_CLOCK_ERROR_MICROS
        {
            record.elapsed_micros = store_micros.max(profile.elapsed_micros);
        }
        let queue_micros = planning.map_or(0, |times| times.queue_micros);
        record.started_at_micros = record.started_at_micros.saturating_sub(queue_micros);
        record.elapsed_micros += queue_micros;
        if let Some(trace) = self.traces.peek(&header.query_id) {
            record.abandoned_after_micros = trace.get_abandonment_micros();
            record.unpruned_scan = trace.get_unpruned_scan();
            record.evaluation_micros = trace.get_evaluation_micros();
            record.compute_micros += record.evaluation_micros;
        }
        record
    }

    pub(crate) fn find_query(&self, query_id: QueryId) -> Option<Arc<FinishedQuery>> {
        self.lock_state().find_query(query_id).cloned()
    }

    /// Returns the newest queries of `owner`, or of all users.
    pub(crate) fn list_recent(
        &self,
        owner: Option<&str>,
        accepted_limit: usize,
        rejected_limit: usize,
    ) -> Vec<Arc<QueryRecord>> {
        let state = self.lock_state();
        let lists = [(&state.accepted, accepted_limit), (&state.rejected, rejected_limit)];
        let lists = lists.into_iter().map(|(recent, limit)| {
            let records = recent.queries.iter().rev().map(|query| &query.record);
            records.filter(|record| record.is_visible(owner)).take(limit).cloned().collect_vec()
        });
        lists.concat()
    }

    /// Returns every retained query of `owner`, or of all users. A query may be repeated.
    pub(crate) fn list_retained(&self, owner: Option<&str>) -> Vec<Arc<QueryRecord>> {
        let state = self.lock_state();
        state.list_since(0).filter(|record| record.is_visible(owner)).cloned().collect()
    }

    pub(crate) fn get_latencies(&self) -> LatencySeries {
        self.lock_state().latencies.clone()
    }

    /// Returns what a copy that is at `position` lacks.
    pub(crate) fn copy_since(&self, position: Position) -> HistoryCopy {
        let state = self.lock_state();
        let log_end = state.get_log_end();
        let unlogged = (position.log_end..log_end).rev().zip(state.unlogged.iter().rev().cloned());
        HistoryCopy {
            position: Position {
                query_count: state.query_count,
                log_end,
                first_unlogged: state.first_unlogged,
                unix_micros: get_unix_micros(),
            },
            latencies: state.latencies.copy_since(position.unix_micros),
            resources: self.copy_resources(position.unix_micros),
            queries: state.list_since(position.query_count).cloned().collect(),
            unlogged: unlogged.collect(),
        }
    }

    /// Returns the records from `start_sequence` that are not in the query log, and the sequence
    /// number after the last.
    pub(crate) fn list_unlogged(&self, start_sequence: u64) -> (Vec<Arc<QueryRecord>>, u64) {
        let state = self.state.lock();
        let skipped_count = start_sequence.saturating_sub(state.first_unlogged) as usize;
        (state.unlogged.iter().skip(skipped_count).cloned().collect(), state.get_log_end())
    }

    /// Returns whether records may be dropped if they wait for the next interval.
    pub(crate) fn needs_early_write(&self) -> bool {
        self.state.lock().unlogged_bytes >= EARLY_WRITE_BYTES
    }

    /// Makes this node responsible for writing another node's `records` to the query log.
    pub(crate) fn adopt_unlogged(&self, records: impl IntoIterator<Item = Arc<QueryRecord>>) {
        let mut state = self.state.lock();
        records.into_iter().for_each(|record| state.add_unlogged(record));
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
        let now_micros = get_unix_micros();
        let is_expired = |unix_micros| unix_micros + RETENTION_MICROS < now_micros;
        let mut state = self.state.lock();
        while state.accepted.remove_oldest_if(|query| is_expired(query.ended_at_micros)) {}
        while state.rejected.remove_oldest_if(|query| is_expired(query.ended_at_micros)) {}
        state.slowest.retain(|&start_micros, _| !is_expired(start_micros));
        state.latencies.remove_expired(now_micros);
        state
    }
}

impl RecentQueries {
    /// `query` is kept whatever its size, since `EXPLAIN ANALYZE` may be about to read it.
    fn add_query(&mut self, query: Arc<FinishedQuery>, limit_bytes: usize) {
        while self.byte_count + query.byte_count > limit_bytes && self.remove_oldest_if(|_| true) {}
        self.byte_count += query.byte_count;
        self.queries.push_back(query);
    }

    fn remove_oldest_if(&mut self, is_selected: impl Fn(&FinishedQuery) -> bool) -> bool {
        let removed = self.queries.pop_front_if(|query| is_selected(query));
        removed.inspect(|query| self.byte_count -= query.byte_count).is_some()
    }
}

impl State {
    /// The one source of `shoal_queries_total` and of the web UI's counts.
    fn count_statement(&mut self, class: WorkloadClass, state: RecordState, elapsed_micros: u64) {
        self.latencies.add_query(get_unix_micros(), class, state, elapsed_micros);
        get_outcome_counter(class, state).increment(1);
    }

    fn find_query(&self, query_id: QueryId) -> Option<&Arc<FinishedQuery>> {
        let mut queries = self.accepted.queries.iter().rev().chain(self.slowest.values().flatten());
        queries.find(|query| query.record.query_id == query_id)
    }

    fn list_since(&self, first_sequence: u64) -> impl Iterator<Item = &Arc<QueryRecord>> {
        let is_new = move |query: &&Arc<FinishedQuery>| query.sequence >= first_sequence;
        let recent = [&self.accepted, &self.rejected].into_iter();
        let recent = recent.flat_map(move |it| it.queries.iter().rev().take_while(is_new));
        recent.chain(self.slowest.values().flatten().filter(is_new)).map(|query| &query.record)
    }

    /// The queries of one minute use at most `limit_bytes`.
    fn add_slowest(&mut self, query: &Arc<FinishedQuery>, limit_bytes: usize) {
        let minute = round_down(query.ended_at_micros, MINUTE_MICROS);
        let queries = self.slowest.entry(minute).or_default();
        match queries.iter_mut().find(|other| other.record.user == query.record.user) {
            _ if query.byte_count > limit_bytes => return,
            Some(other) if other.record.elapsed_micros >= query.record.elapsed_micros => return,
            Some(other) => *other = Arc::clone(query),
            None => queries.push(Arc::clone(query)),
        }
        queries.sort_by_key(|query| Reverse(query.record.elapsed_micros));
        while queries.iter().map(|query| query.byte_count).sum::<usize>() > limit_bytes {
            queries.pop();
        }
    }

    fn get_log_end(&self) -> u64 {
        self.first_unlogged + self.unlogged.len() as u64
    }

    fn add_unlogged(&mut self, record: Arc<QueryRecord>) {
        // An accepted query that is dropped gets its row from its manifest.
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

fn get_outcome_counter(class: WorkloadClass, state: RecordState) -> metrics::Counter {
    metrics::counter!("shoal_queries_total", "class" => class.get_name(), "state" => state.get_name())
}

/// Prometheus sees no increase in a series that first appears with a value above zero.
fn register_alert_metrics() {
    use RecordState::{Abandoned, Cancelled, Failed, Refused, Rejected, Succeeded};
    for class in [WorkloadClass::Dashboard, WorkloadClass::Analyst] {
        _ = metrics::histogram!(LATENCY_METRIC, "class" => class.get_name());
        for state in [Succeeded, Failed, Cancelled, Refused, Rejected, Abandoned] {
            get_outcome_counter(class, state).increment(0);
        }
        for kind in [ErrorKind::Unavailable, ErrorKind::PermissionDenied] {
            get_rejection_counter(class, kind).increment(0);
        }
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
