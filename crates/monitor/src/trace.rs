//! What a node knows of one statement between its arrival and its outcome.
//!
//! A disconnect does not end a query, so a statement can end twice: for its client, and later in the
//! ledger. Whichever comes first is counted.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_core::{NodeId, QueryId, WorkloadClass};

use crate::monitor::Request;
use crate::{Monitor, UnprunedScan};

/// Clones refer to the same statement. The default is one that arrives now.
#[derive(Clone, Debug)]
pub struct StatementTrace(Arc<TraceState>);

#[derive(Debug)]
struct TraceState {
    arrived_at: Instant,
    is_counted: AtomicBool,
    abandoned_after_micros: OnceLock<u64>,
    recipient: Mutex<Option<Recipient>>,
    /// The submissions to a scheduler or a peer that were not refused.
    accept_attempt_count: AtomicU64,
    evaluation_micros: AtomicU64,
    unpruned_scan: OnceLock<Arc<UnprunedScan>>,
}

/// Who continues a statement whose client has disconnected.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Recipient {
    Scheduler,
    Peer(NodeId, QueryId),
}

impl Default for StatementTrace {
    fn default() -> Self {
        Self::new(Duration::ZERO)
    }
}

impl StatementTrace {
    /// The client has already waited for `elapsed`.
    pub fn new(elapsed: Duration) -> Self {
        Self(Arc::new(TraceState {
            arrived_at: Instant::now().checked_sub(elapsed).unwrap_or_else(Instant::now),
            is_counted: AtomicBool::new(false),
            abandoned_after_micros: OnceLock::new(),
            recipient: Mutex::new(None),
            accept_attempt_count: AtomicU64::new(0),
            evaluation_micros: AtomicU64::new(0),
            unpruned_scan: OnceLock::new(),
        }))
    }

    /// Creates the trace of a statement whose abandonment another node has counted.
    pub(crate) fn from_abandonment(abandoned_after_micros: u64) -> Self {
        let trace = Self::default();
        _ = trace.0.abandoned_after_micros.set(abandoned_after_micros);
        trace.claim_count();
        trace
    }

    /// Returns when the statement reached its client's node.
    pub fn get_arrival_time(&self) -> Instant {
        self.0.arrived_at
    }

    /// Notes that `peer` was asked to run the statement as `query_id`.
    pub fn record_forwarding(&self, peer: NodeId, query_id: QueryId) {
        self.set_recipient(Recipient::Peer(peer, query_id));
    }

    /// Notes that this node or a peer is about to write the statement's accept record.
    pub fn begin_accept_attempt(&self) {
        self.0.accept_attempt_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Notes that one such attempt was refused, and so can have no effect.
    pub fn record_refused_attempt(&self) {
        self.0.accept_attempt_count.fetch_sub(1, Ordering::Relaxed);
    }

    /// Returns whether the statement may have an accept record, now or later.
    pub fn may_be_accepted(&self) -> bool {
        self.0.accept_attempt_count.load(Ordering::Relaxed) > 0
    }

    /// Keeps the first `scan` that it is given.
    pub fn record_unpruned_scan(&self, scan: UnprunedScan) {
        _ = self.0.unpruned_scan.set(Arc::new(scan));
    }

    /// Adds the compute time of an incremental evaluation, which is no task's.
    pub fn record_evaluation(&self, compute_time: Duration) {
        self.0.evaluation_micros.fetch_add(compute_time.as_micros() as u64, Ordering::Relaxed);
    }

    pub(crate) fn get_evaluation_micros(&self) -> u64 {
        self.0.evaluation_micros.load(Ordering::Relaxed)
    }

    /// Returns whether the statement continues without its client's request.
    pub fn has_recipient(&self) -> bool {
        self.0.recipient.lock().is_some()
    }

    pub(crate) fn set_recipient(&self, recipient: Recipient) {
        *self.0.recipient.lock() = Some(recipient);
    }

    pub(crate) fn get_unpruned_scan(&self) -> Option<Arc<UnprunedScan>> {
        self.0.unpruned_scan.get().cloned()
    }

    /// Returns true for only the first call.
    pub(crate) fn claim_count(&self) -> bool {
        !self.0.is_counted.swap(true, Ordering::Relaxed)
    }

    /// Returns how long the client waited, unless the statement has been counted.
    pub(crate) fn mark_abandoned(&self) -> Option<u64> {
        let measure_micros = || self.0.arrived_at.elapsed().as_micros() as u64;
        self.claim_count().then(|| *self.0.abandoned_after_micros.get_or_init(measure_micros))
    }

    pub(crate) fn get_abandonment_micros(&self) -> Option<u64> {
        self.0.abandoned_after_micros.get().copied()
    }
}

impl Monitor {
    /// Counts a statement whose client has disconnected before it was accepted.
    pub fn abandon_statement(self: &Arc<Self>, trace: &StatementTrace, class: WorkloadClass) {
        let Some(elapsed_micros) = trace.mark_abandoned() else { return };
        let recipient = *trace.0.recipient.lock();
        match (recipient, tokio::runtime::Handle::try_current()) {
            (Some(Recipient::Peer(peer, query_id)), Ok(runtime)) => {
                let (monitor, elapsed) = (Arc::clone(self), Duration::from_micros(elapsed_micros));
                runtime.spawn(async move {
                    monitor.abandon_query(peer, query_id, class, elapsed).await
                });
            }
            _ => self.history.count_abandonment(class, elapsed_micros),
        }
    }

    /// Has `driver` count a query whose client has disconnected after waiting for at least `elapsed`,
    /// unless it has counted the query's outcome.
    pub async fn abandon_query(
        &self,
        driver: NodeId,
        query_id: QueryId,
        class: WorkloadClass,
        elapsed: Duration,
    ) {
        self.ask_member::<()>(driver, &Request::AbandonQuery { query_id, class, elapsed }).await;
    }
}
