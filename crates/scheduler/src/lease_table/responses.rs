//! Finds the workers that do not answer, and moves work away from nodes that are avoided.
//!
//! A live worker answers every offer of its own tasks at once, even when it is busy. So a paused,
//! cut-off or dead one stands out within a tenth of a second, long before gossip reports it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shoal_core::{AttemptId, AttemptOutcome, NodeId, StageIndex, WorkloadClass};

use super::LeaseTable;
use crate::Mechanism;
use crate::context::Context;
use crate::message::{ToMonitor, ToWorker};
use crate::window::{Window, find_percentile};

/// An answer is overdue after this time, plus a multiple of the time that the slower of the
/// other workers took. A wrong suspicion costs a cold read, so it is worth waiting about as long.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const ANSWER_DELAY_FACTOR: u32 = 4;
/// Each recent wrong suspicion in the group multiplies the timeout by this. Without it, the cold
/// reads after one make other nodes late, and a busy cluster never settles.
const REFUTATION_BACKOFF: f64 = 1.5;
/// How often one query may discard work because of avoided nodes. It relies on copies after that.
const MAX_EVACUATIONS: u32 = 3;
/// An older attempt has done too much to discard, and is copied instead.
pub(super) const MAX_RESTARTED_AGE: Duration = Duration::from_secs(1);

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
    fn take_overdue(&mut self, now: Instant, refutation_count: u32) -> Vec<NodeId> {
        let unanswered_count = self.unanswered_since.len();
        if unanswered_count == 0 || self.delays.iter().len() < 2 * unanswered_count {
            return Vec::new();
        }
        let typical = find_percentile(self.delays.iter(), 85).unwrap_or_default();
        let backoff = REFUTATION_BACKOFF.powi(refutation_count as i32);
        let timeout = MIN_ANSWER_TIMEOUT.mul_f64(backoff) + ANSWER_DELAY_FACTOR * typical;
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
        let refutation_count = context.peers.count_refutations(context.now);
        for worker in self.answers.take_overdue(context.now, refutation_count) {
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
    /// An output has one holder, so the hedge of a fetch from such a worker is to compute the output
    /// again and to restart its consumer.
    pub(super) fn evacuate_avoided_workers(&mut self, context: &mut Context) {
        if self.priority.class != WorkloadClass::Dashboard
            || self.evacuation_count >= MAX_EVACUATIONS
            || !context.options.is_enabled(Mechanism::Avoidance)
        {
            return;
        }
        let now = context.now;
        let mut leases = self.find_leases(|lease| {
            context.peers.is_avoided(lease.worker) && now < lease.granted_at + MAX_RESTARTED_AGE
        });
        let mut stalled_inputs = BTreeSet::new();
        for (key, lease) in self.find_leases(|lease| lease.is_loading) {
            let inputs = self.find_avoided_inputs(context, key.0);
            if !inputs.is_empty()
                && leases.iter().all(|(_, other)| other.attempt_id != lease.attempt_id)
            {
                leases.push((key, lease));
            }
            stalled_inputs.extend(inputs);
        }
        if leases.is_empty() {
            return;
        }
        // Restarting a batch on warm nodes is too cheap to need a limit.
        if !stalled_inputs.is_empty() || !self.is_group_warm {
            self.evacuation_count += 1;
        }
        metrics::counter!("shoal_leases_evacuated_total").increment(leases.len() as u64);
        for (key, lease) in leases {
            self.end_lease(now, key, lease.attempt_id, AttemptOutcome::Revoked);
            context.send(lease.worker, self.query_id, ToWorker::Revoke(vec![lease.attempt_id]));
        }
        self.discard_outputs(context, |attempt_id, _| stalled_inputs.contains(&attempt_id));
    }

    fn find_avoided_inputs(&self, context: &Context, consumer: StageIndex) -> Vec<AttemptId> {
        let inputs = self.graph.stages[consumer as usize].inputs.iter();
        let outputs = inputs.flat_map(|input| &self.stages[input.stage as usize].outputs);
        let avoided = outputs.filter(|(_, output)| context.peers.is_avoided(output.holder));
        avoided.map(|(&attempt_id, _)| attempt_id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::get_start_time;

    /// Offers tasks to ten workers, of which `answer_count` answer after 1 ms.
    fn find_overdue(answer_count: u64, elapsed_millis: u64, refutation_count: u32) -> Vec<NodeId> {
        let (mut answers, start) = (OfferAnswers::default(), get_start_time());
        (0..10).for_each(|index| answers.record_offer(start, NodeId(index)));
        for index in 0..answer_count {
            answers.record_answer(start + Duration::from_millis(1), NodeId(index));
        }
        answers.take_overdue(start + Duration::from_millis(elapsed_millis), refutation_count)
    }

    #[test]
    fn worker_is_overdue_only_if_most_others_answered() {
        assert_eq!(find_overdue(9, 90, 0), []);
        assert_eq!(find_overdue(9, 110, 0), [NodeId(9)]);
        assert_eq!(find_overdue(5, 5000, 0), []);
    }

    #[test]
    fn wrong_suspicions_lengthen_the_timeout() {
        assert_eq!(find_overdue(9, 200, 2), []);
        assert_eq!(find_overdue(9, 250, 2), [NodeId(9)]);
    }
}
