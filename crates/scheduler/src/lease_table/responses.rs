//! Finds the workers that do not answer, and moves work away from nodes that are avoided.
//!
//! A live worker answers every offer of its own tasks at once, even when it is busy. So a paused,
//! cut-off or dead one stands out within a tenth of a second, long before gossip reports it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shoal_core::{AttemptOutcome, NodeId, WorkloadClass};

use super::LeaseTable;
use crate::Mechanism;
use crate::context::Context;
use crate::message::{ToMonitor, ToWorker};
use crate::window::{Window, find_percentile};

/// An answer is overdue after this time, plus a multiple of the time that the slower of the
/// other workers took. A wrong suspicion costs a cold read, so it is worth waiting about as long.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const ANSWER_DELAY_FACTOR: u32 = 4;
/// An older attempt has done too much to discard, and is copied instead.
const MAX_RESTARTED_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct OfferAnswers {
    unanswered_since: BTreeMap<NodeId, Instant>,
    delays: Window<Duration, 63>,
}

impl OfferAnswers {
    pub(super) fn record_offer(&mut self, now: Instant, worker: NodeId) {
        self.unanswered_since.entry(worker).or_insert(now);
    }

    pub(super) fn record_answer(&mut self, now: Instant, worker: NodeId) {
        if let Some(offered_at) = self.unanswered_since.remove(&worker) {
            self.delays.push(now - offered_at);
        }
    }

    /// Removes the workers whose answers are overdue. There are none until most workers have
    /// answered, because this node's own link may be at fault.
    fn take_overdue(&mut self, now: Instant) -> Vec<NodeId> {
        let unanswered_count = self.unanswered_since.len();
        if unanswered_count == 0 || self.delays.iter().len() < 2 * unanswered_count {
            return Vec::new();
        }
        let typical = find_percentile(self.delays.iter(), 85).unwrap_or_default();
        let timeout = MIN_ANSWER_TIMEOUT + ANSWER_DELAY_FACTOR * typical;
        let overdue = self.unanswered_since.extract_if(.., |_, since| now >= *since + timeout);
        overdue.map(|(worker, _)| worker).collect()
    }
}

impl LeaseTable {
    /// Notes that a worker is alive, and will claim its tasks in about `wait`.
    pub(crate) fn handle_deferral(&mut self, now: Instant, worker: NodeId, wait: Duration) {
        self.answers.record_answer(now, worker);
        for queue in self.stages.iter_mut().filter_map(|stage| stage.queues.get_mut(&worker)) {
            queue.claim_expected_at = queue.claim_expected_at.max(now + wait);
        }
    }

    pub(super) fn suspect_silent_workers(&mut self, context: &mut Context) {
        if !context.options.is_enabled(Mechanism::Avoidance) {
            return;
        }
        for worker in self.answers.take_overdue(context.now) {
            if context.peers.is_eligible(worker) && context.peers.suspect(worker, context.now) {
                metrics::counter!("shoal_suspicions_total").increment(1);
                context.send_to_neighbours(ToMonitor::Suspect(worker));
                context.send_to_monitor(worker, ToMonitor::Suspect(worker));
            }
        }
    }

    /// Takes a dashboard's batches away from avoided workers. Unlike a copy, that spreads their
    /// cold reads over many nodes, which are the ones that later queries will use.
    ///
    /// The caller must then call [`Self::update_stages`].
    pub(super) fn evacuate_avoided_workers(&mut self, context: &mut Context) {
        if self.priority.class != WorkloadClass::Dashboard
            || !context.options.is_enabled(Mechanism::Avoidance)
        {
            return;
        }
        let now = context.now;
        for (key, lease) in self.find_leases(|lease| {
            context.peers.is_avoided(lease.worker) && now < lease.granted_at + MAX_RESTARTED_AGE
        }) {
            self.end_lease(now, key, lease.attempt_id, AttemptOutcome::Revoked);
            context.send(lease.worker, self.query_id, ToWorker::Revoke(vec![lease.attempt_id]));
        }
        self.recompute_stalled_inputs(context);
    }

    /// An output has one holder, so the hedge of a fetch is to compute the output again. Later
    /// attempts of the consumer then read the new one.
    fn recompute_stalled_inputs(&mut self, context: &mut Context) {
        let stalled = self.find_leases(|lease| lease.is_loading);
        let consumers = stalled.iter().map(|((stage, _), _)| &self.graph.stages[*stage as usize]);
        let producers: BTreeSet<_> =
            consumers.flat_map(|stage| &stage.inputs).map(|input| input.stage).collect();
        let outputs = producers.iter().flat_map(|&stage| &self.stages[stage as usize].outputs);
        let lost: BTreeSet<_> = outputs
            .filter(|(_, output)| context.peers.is_avoided(output.holder))
            .map(|(&attempt_id, _)| attempt_id)
            .collect();
        if lost.is_empty() {
            return;
        }
        for ((stage, first_task), lease) in stalled {
            if !self.graph.stages[stage as usize].inputs.is_empty() {
                let (key, attempt_id) = ((stage, first_task), lease.attempt_id);
                self.end_lease(context.now, key, attempt_id, AttemptOutcome::Revoked);
                context.send(lease.worker, self.query_id, ToWorker::Revoke(vec![attempt_id]));
            }
        }
        self.discard_outputs(context, |attempt_id, _| lost.contains(&attempt_id));
    }
}
