//! The dashboard queries that wait for admission at this node.
//!
//! While the threads are behind, a query that started would only add its messages, and might be
//! refused when it has used some of them. So it waits here, which outlasts a burst or a short stall.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use shoal_core::QueryId;

use super::AdmissionRequest;
use super::demand::DecayingSum;
use crate::context::Context;
use crate::costs::{Work, compute_yield_seconds};

/// The longest wait.
const WAIT_SHARE_OF_OBJECTIVE: f64 = 2.0 / 3.0;
/// The most that one query adds to the excess work, as a share of the longest wait. It would run on
/// the whole group, so it says little about the work that waits at the other nodes.
const MAX_EXCESS_SHARE: f64 = 0.1;
/// The nodes retry by their own timers. If all did when a query ends, each would admit one in its stead.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct WaitingQuery {
    pub(super) query_id: QueryId,
    pub(super) request: AdmissionRequest,
    pub(super) work: Work,
    /// Whether it would start on [probation](super::probation).
    pub(super) is_refusable: bool,
    pub(super) since: Instant,
}

pub(crate) struct WaitingQueries {
    /// In order of arrival, each with its [excess share](Self::compute_excess_share).
    queries: VecDeque<(WaitingQuery, f64)>,
    retry_at: Option<Instant>,
    max_wait: Duration,
    /// The excess shares of the refused queries.
    refusals: DecayingSum,
}

impl WaitingQueries {
    pub(super) fn new(objective: Duration) -> Self {
        let max_wait = objective.mul_f64(WAIT_SHARE_OF_OBJECTIVE);
        let refusals = DecayingSum::new(max_wait);
        Self { queries: VecDeque::new(), retry_at: None, max_wait, refusals }
    }

    pub(super) fn add_query(&mut self, context: &Context, query: WaitingQuery) {
        if self.queries.iter().all(|(other, _)| other.query_id != query.query_id) {
            let share = self.compute_excess_share(context, query.work);
            self.queries.push_back((query, share));
        }
        self.retry_at.get_or_insert(context.now + RETRY_INTERVAL);
    }

    pub(super) fn count_queries(&self) -> usize {
        self.queries.len()
    }

    pub(super) fn handle_local_pause(&mut self, duration: Duration) {
        self.queries.iter_mut().for_each(|(query, _)| query.since += duration);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.retry_at
    }

    /// Returns the number of queries that are due for a retry, which is all or none.
    pub(super) fn start_retry(&mut self, now: Instant) -> usize {
        self.retry_at.take_if(|due| *due <= now).map_or(0, |_| self.queries.len())
    }

    pub(super) fn pop_query(&mut self) -> Option<WaitingQuery> {
        self.queries.pop_front().map(|(query, _)| query)
    }

    /// Returns the time for which `work` would occupy this node's threads, as a share of the longest wait.
    fn compute_excess_share(&self, context: &Context, work: Work) -> f64 {
        let thread_count = context.peers.get_thread_count(context.node_id);
        let seconds = context.costs.estimate_query_seconds(work) / f64::from(thread_count);
        (seconds / self.max_wait.as_secs_f64()).min(MAX_EXCESS_SHARE)
    }

    /// Returns the waiting and the recently refused work, in units of what this node's threads compute in
    /// half of the longest wait. A burst or a stall at a load that the cluster can carry keeps it under one.
    fn measure_excess(&self, now: Instant) -> f64 {
        let waiting_share: f64 = self.queries.iter().map(|(_, share)| share).sum();
        2.0 * (waiting_share + self.refusals.get_value(now))
    }

    /// Returns whether a query that has waited `since` then may wait on. It keeps time for lighter ones to
    /// overtake its `own_seconds`. Excess work shortens the wait, so a lasting overload is answered at once.
    pub(super) fn may_wait(&self, now: Instant, since: Instant, own_seconds: f64) -> bool {
        let yield_time = Duration::from_secs_f64(compute_yield_seconds(own_seconds));
        let max_wait = self.max_wait - yield_time.min(self.max_wait / 2);
        let timeout = max_wait.div_f64(1.0 + self.measure_excess(now).powi(3));
        now + RETRY_INTERVAL < since + timeout
    }

    pub(super) fn record_refusal(&mut self, context: &Context, work: Work) {
        self.refusals.add_term(context.now, self.compute_excess_share(context, work));
    }
}
