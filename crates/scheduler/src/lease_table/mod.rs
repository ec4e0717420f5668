//! The write-back tier of the ledger: one query's tasks, leases and outputs, at its driver.
//!
//! Each task is in exactly one place:
//!
//! ```text
//! unplaced ──► a home's queue ──► a leased batch ──► a winning output
//!     ▲──────────────┴──────────────────┴───────────────────┘  on any loss
//! ```
//!
//! A speculative copy leases the same batch, never a part of one. So the first report wins all of
//! the batch's tasks, and the outputs of a stage cover each task at most once by construction.

mod checkpoint;
mod claims;
mod crashes;
mod estimator;
mod help;
mod holders;
mod homes;
mod placement;
mod profile;
mod reports;
mod responses;
mod second_homes;
mod stage;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_core::{
    AttemptId, AttemptOutcome, Error, Fingerprint, NodeId, OutputLocation, Priority, QueryGraph,
    QueryId, StageIndex, TaskIndex,
};
use shoal_ledger::QueryHeader;
use xxhash_rust::xxh3::Xxh3;

pub(crate) use self::checkpoint::Checkpoint;
pub(crate) use self::crashes::{
    MAX_DRIVER_CRASHES, QUARANTINE_CRASH_COUNT, check_attributed_crashes,
};
pub(crate) use self::estimator::ScanRates;
pub(crate) use self::help::CopyBudget;
use self::holders::HolderPings;
use self::profile::ProfileRecorder;
use self::responses::OfferAnswers;
use self::stage::StageState;
use crate::admission::UserKey;
use crate::context::Context;
use crate::message::{OfferKind, QueryLabel, ToWorker};
use crate::peers::Group;

/// The table looks for late work at an interval that grows with the time since its last progress.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The most output that a query's workers send to its driver with their reports. More would be
/// merged on several nodes, and so travel twice.
const INLINE_BUDGET_BYTES: u64 = 8 << 20;

pub(crate) struct LeaseTable {
    query_id: QueryId,
    priority: Priority,
    user: UserKey,
    graph: Arc<QueryGraph>,
    /// The nodes among which scan tasks are homed.
    group: Group,
    stages: Vec<StageState>,
    batches: BTreeMap<BatchKey, Batch>,
    /// The batch of each lease in `batches`.
    leased_batches: BTreeMap<AttemptId, BatchKey>,
    /// Every node that may hold state for the query.
    workers: BTreeSet<NodeId>,
    /// The offers that their workers are believed to hold, and when each was last confirmed.
    open_offers: BTreeMap<NodeId, (OfferKind, Instant)>,
    answers: OfferAnswers,
    holder_pings: HolderPings,
    evacuation_count: u32,
    /// The nodes on which an attempt ran out of memory or spill space, and this node if one of its
    /// attempts ended with a transient error or the query is quarantined.
    exhausted_workers: BTreeSet<NodeId>,
    /// For a quarantined query, the number of workers that died while they held a lease.
    quarantine_crash_count: Option<u32>,
    /// The latest result of [`Self::has_warm_second_homes`].
    is_group_warm: bool,
    /// The nodes whose scan tasks were moved to their other homes, because a batch was late.
    late_workers: BTreeSet<NodeId>,
    /// The nodes of the sibling group that were given tasks because neither home could run them.
    foreign_workers: BTreeSet<NodeId>,
    warm_up_requesters: BTreeSet<NodeId>,
    /// Whether the last look found something to steal or to copy.
    needs_help: bool,
    /// The index, among the eligible nodes, of the next one to ask for help.
    help_cursor: usize,
    /// For each node that could not fetch an input, the first holder that it blamed.
    blamed_holders: BTreeMap<NodeId, NodeId>,
    inline_budget_bytes: u64,
    progressed_at: Instant,
    /// `None` once the table is closed.
    next_tick_at: Option<Instant>,
    failure: Option<Error>,
    profile: ProfileRecorder,
}

/// A batch's stage and first task.
type BatchKey = (StageIndex, TaskIndex);

/// Tasks that run together, and the attempts that are running them.
struct Batch {
    /// In ascending order.
    tasks: Vec<TaskIndex>,
    cost: u64,
    /// The node whose queue held the tasks.
    home: NodeId,
    /// Never empty, and oldest first.
    leases: Vec<Lease>,
}

#[derive(Clone, Copy)]
struct Lease {
    attempt_id: AttemptId,
    worker: NodeId,
    kind: LeaseKind,
    granted_at: Instant,
    renewed_at: Instant,
    /// Whether the latest renewal said that the attempt was loading.
    is_loading: bool,
    /// Whether any renewal said so.
    is_cold: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LeaseKind {
    Home,
    Stolen,
    Speculative,
}

impl LeaseKind {
    fn count_tasks(self, metric: &'static str, task_count: usize) {
        let kind = match self {
            Self::Home => "home",
            Self::Stolen => "stolen",
            Self::Speculative => "speculative",
        };
        metrics::counter!(metric, "kind" => kind).increment(task_count as u64);
    }
}

impl LeaseTable {
    /// Creates a table that offers nothing until [`Self::update_stages`] is called.
    pub(crate) fn new(context: &Context, header: &QueryHeader, graph: Arc<QueryGraph>) -> Self {
        let (query_id, QueryLabel { priority, user, .. }) = (header.query_id, header.into());
        let create_stage =
            |stage| StageState::new(stage, &context.scan_rates[priority.class as usize]);
        Self {
            query_id,
            priority,
            user,
            group: placement::choose_group(context, &graph, priority.class),
            stages: graph.stages.iter().map(create_stage).collect(),
            graph,
            batches: BTreeMap::new(),
            leased_batches: BTreeMap::new(),
            workers: BTreeSet::from([context.node_id]),
            open_offers: BTreeMap::new(),
            answers: OfferAnswers::default(),
            holder_pings: HolderPings::default(),
            evacuation_count: 0,
            exhausted_workers: BTreeSet::new(),
            quarantine_crash_count: None,
            is_group_warm: false,
            late_workers: BTreeSet::new(),
            foreign_workers: BTreeSet::new(),
            warm_up_requesters: BTreeSet::new(),
            needs_help: false,
            help_cursor: query_id.0 as u16 as usize,
            blamed_holders: BTreeMap::new(),
            inline_budget_bytes: INLINE_BUDGET_BYTES,
            progressed_at: context.now,
            next_tick_at: Some(context.now + MIN_TICK_INTERVAL),
            failure: None,
            profile: ProfileRecorder::new(context.now),
        }
    }

    pub(crate) fn get_graph(&self) -> &QueryGraph {
        &self.graph
    }

    /// A foreign worker runs its few tasks first, or the query would wait in two groups' queues.
    pub(crate) fn create_label(&self, worker: NodeId) -> QueryLabel {
        let is_foreign = self.foreign_workers.contains(&worker);
        let accepted_at_micros = if is_foreign { 0 } else { self.priority.accepted_at_micros };
        let priority = Priority { accepted_at_micros, ..self.priority };
        QueryLabel { priority, user: self.user, is_foreign }
    }

    pub(crate) fn get_failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }

    pub(crate) fn list_workers(&self) -> impl Iterator<Item = NodeId> {
        self.workers.iter().copied()
    }

    /// Returns the non-empty outputs of the last stage in task order, once they cover it.
    pub(crate) fn find_result_outputs(&self) -> Option<Vec<OutputLocation>> {
        let root = self.stages.last().filter(|stage| stage.is_complete())?;
        Some(root.locate_outputs(|bucket_bytes| bucket_bytes.iter().any(|&bytes| bytes > 0)))
    }

    /// Stops all work, for good.
    pub(crate) fn close(&mut self, context: &mut Context) {
        self.next_tick_at = None;
        for index in 0..self.stages.len() {
            self.revoke_stage(context, index);
            self.stages[index].unplace_queues(|_| true);
        }
    }

    fn is_closed(&self) -> bool {
        self.next_tick_at.is_none()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.next_tick_at
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let Some(due) = self.next_tick_at.filter(|&due| due <= context.now) else { return };
        let stalled_for = context.now - self.progressed_at;
        self.next_tick_at =
            Some(context.now + (stalled_for / 8).clamp(MIN_TICK_INTERVAL, MAX_TICK_INTERVAL));
        // After a pause of this process, the answers may be waiting in its sockets.
        if context.now < due + MIN_TICK_INTERVAL {
            self.suspect_silent_workers(context);
            self.replace_silent_holders(context);
        }
        self.ping_holders(context);
        self.expire_leases(context);
        self.evacuate_avoided_workers(context);
        self.bypass_late_workers(context);
        self.update_stages(context);
        self.request_help(context);
    }

    /// Works out which stages can run, and offers their unplaced tasks to their homes.
    pub(crate) fn update_stages(&mut self, context: &mut Context) {
        if self.is_closed() {
            return;
        }
        self.update_fingerprints(context);
        self.is_group_warm = self.has_warm_second_homes(context);
        // Trying an exhausted worker again is better than waiting for the others to return.
        if self.are_all_workers_exhausted(context) {
            self.exhausted_workers.clear();
        }

        // A lost output is recomputed only if an unfinished stage needs it.
        let graph = Arc::clone(&self.graph);
        let mut is_needed = vec![false; graph.stages.len()];
        is_needed[graph.stages.len() - 1] = true;
        for (index, stage) in graph.stages.iter().enumerate().rev() {
            let is_pending = is_needed[index] && !self.stages[index].is_complete();
            for input in &stage.inputs {
                is_needed[input.stage as usize] |= is_pending;
            }
            let has_inputs =
                stage.inputs.iter().all(|input| self.stages[input.stage as usize].is_complete());
            let is_runnable = is_pending && has_inputs;
            self.stages[index].is_runnable = is_runnable;
            self.stages[index].unplace_queues(|home| {
                !is_runnable
                    || !context.peers.is_eligible(home)
                    || self.exhausted_workers.contains(&home)
            });
            if is_runnable {
                self.place_tasks(context, index);
            }
        }
    }

    /// Derives each stage's fingerprint from its inputs, and restarts every stage whose
    /// fingerprint changes. That happens when a nondeterministic ancestor has been recomputed.
    fn update_fingerprints(&mut self, context: &mut Context) {
        for index in 0..self.stages.len() {
            let fingerprint = self.derive_fingerprint(index);
            if self.stages[index].fingerprint != fingerprint {
                self.revoke_stage(context, index);
                for (attempt_id, output) in self.stages[index].restart(fingerprint) {
                    for holder in BTreeSet::from([output.producer, output.holder]) {
                        context.send(holder, self.query_id, ToWorker::Revoke(vec![attempt_id]));
                    }
                }
            }
            self.stages[index].seal_if_complete(self.graph.stages[index].is_deterministic);
        }
    }

    fn derive_fingerprint(&self, index: usize) -> Option<Fingerprint> {
        let mut hasher = Xxh3::new();
        hasher.update(&self.query_id.0.to_le_bytes());
        hasher.update(&self.stages[index].fragment_hash.to_le_bytes());
        for input in &self.graph.stages[index].inputs {
            hasher.update(&self.stages[input.stage as usize].result_fingerprint?.0.to_le_bytes());
        }
        Some(Fingerprint(hasher.digest()))
    }

    fn revoke_stage(&mut self, context: &mut Context, index: usize) {
        let stage = index as StageIndex;
        let batches: Vec<_> =
            self.batches.extract_if((stage, 0)..(stage + 1, 0), |_, _| true).collect();
        for (_, batch) in batches {
            self.revoke_leases(context, &batch.leases);
            self.stages[index].unplaced.extend(batch.tasks);
        }
    }

    fn revoke_leases(&mut self, context: &mut Context, leases: &[Lease]) {
        for lease in leases {
            self.leased_batches.remove(&lease.attempt_id);
            self.profile.record_end(context.now, lease.attempt_id, AttemptOutcome::Revoked);
            context.send(lease.worker, self.query_id, ToWorker::Revoke(vec![lease.attempt_id]));
        }
    }

    fn send_offer(&mut self, context: &mut Context, worker: NodeId, kind: OfferKind) {
        self.workers.insert(worker);
        self.open_offers.insert(worker, (kind, context.now));
        if kind == OfferKind::Home && worker != context.node_id {
            self.answers.record_offer(context.now, worker);
        }
        context.send(worker, self.query_id, ToWorker::Offer(self.create_label(worker), kind));
    }
}
