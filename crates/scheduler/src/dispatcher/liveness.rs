//! Finds the workers that do not answer, and the holders that consumers wait for in vain.
//!
//! A live worker answers every offer of its own tasks at once, even when it is busy. So a paused,
//! cut-off or dead one stands out within a tenth of a second, long before gossip reports it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shoal_core::{AttemptOutcome, NodeId, WorkloadClass};

use super::Dispatcher;
use crate::Mechanism;
use crate::context::Context;
use crate::lease_table::Lease;
use crate::message::{ToProber, ToWorker};
use crate::window::{SlidingWindow, find_percentile};

/// An answer is overdue after this time, plus a multiple of the time that the slower of the
/// other workers took. A wrong suspicion costs a cold read, so it is worth waiting about as long.
const MIN_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const ANSWER_DELAY_FACTOR: u32 = 4;
/// Each recent wrong suspicion in the group multiplies the timeout by this. Without it, the cold
/// reads after one make other nodes late, and a busy cluster never settles.
const REFUTATION_BACKOFF: f64 = 1.5;
/// Holders are pinged at this interval while a consumer has been loading for longer.
const PING_INTERVAL: Duration = Duration::from_millis(400);
/// How often one query may discard outputs because their holders are excluded.
const MAX_HOLDER_REPLACEMENTS: u32 = 3;

#[derive(Default)]
pub(super) struct Liveness {
    /// Since when each node has owed an answer to an offer.
    offered_at: BTreeMap<NodeId, Instant>,
    /// The same for a ping.
    pinged_at: BTreeMap<NodeId, Instant>,
    answer_delays: SlidingWindow<Duration, 63>,
    next_ping_at: Option<Instant>,
    replacement_count: u32,
}

impl Liveness {
    pub(super) fn record_offer(&mut self, context: &Context, worker: NodeId) {
        if worker != context.node_id {
            self.offered_at.entry(worker).or_insert(context.now);
        }
    }

    fn record_message(&mut self, now: Instant, sender: NodeId) {
        self.pinged_at.remove(&sender);
        if let Some(offered_at) = self.offered_at.remove(&sender) {
            self.answer_delays.push(now - offered_at);
        }
    }

    /// Removes the workers whose answers are overdue. There are none until most workers have
    /// answered, because this node's own link may be at fault.
    fn take_overdue(
        &mut self,
        now: Instant,
        refutation_count: u32,
        congestion_delay: Duration,
    ) -> Vec<NodeId> {
        let unanswered_count = self.offered_at.len();
        if unanswered_count == 0 || self.answer_delays.iter().len() < 2 * unanswered_count {
            return Vec::new();
        }
        let typical = find_percentile(self.answer_delays.iter(), 85).unwrap_or_default();
        let backoff = REFUTATION_BACKOFF.powi(refutation_count as i32);
        let timeout = MIN_ANSWER_TIMEOUT.mul_f64(backoff)
            + congestion_delay.max(ANSWER_DELAY_FACTOR * typical);
        let overdue = self.offered_at.extract_if(.., |_, since| now >= *since + timeout);
        overdue.map(|(worker, _)| worker).collect()
    }
}

impl Dispatcher {
    pub(crate) fn mark_heard(&mut self, now: Instant, node_id: NodeId) {
        self.liveness.record_message(now, node_id);
    }

    /// Restarts the timeouts after a pause of this node, in which it could hear nothing.
    pub(crate) fn handle_local_pause(&mut self, now: Instant) {
        self.liveness.pinged_at.clear();
        self.table.extend_leases(now);
    }

    pub(super) fn suspect_silent_workers(&mut self, context: &mut Context) {
        if !context.options.is_enabled(Mechanism::Avoidance) {
            return;
        }
        let refutation_count = context.peers.count_refutations(context.now);
        for worker in
            self.liveness.take_overdue(context.now, refutation_count, context.congestion_delay)
        {
            if context.peers.is_eligible(worker) && context.peers.suspect(worker, context.now) {
                metrics::counter!("shoal_suspicions_total").increment(1);
                context.send_to_neighbours(ToProber::Suspect(worker));
                context.send_to_prober(worker, ToProber::Suspect(worker));
            }
        }
    }

    /// A fetch from a silent holder would fail only after four seconds.
    pub(super) fn ping_holders(&mut self, context: &mut Context) {
        let now = context.now;
        if self.liveness.next_ping_at > Some(now)
            || !context.options.is_enabled(Mechanism::Avoidance)
        {
            return;
        }
        let awaited = self.list_awaited_holders(|lease| now >= lease.granted_at + PING_INTERVAL);
        let holders: BTreeSet<_> = awaited.into_iter().map(|(holder, _)| holder).collect();
        self.liveness.pinged_at.retain(|holder, _| holders.contains(holder));
        for holder in holders {
            self.liveness.next_ping_at = Some(now + PING_INTERVAL);
            self.liveness.pinged_at.entry(holder).or_insert(now);
            context.send(holder, self.query_id, ToWorker::Ping);
        }
    }

    /// Gives a holder up once waiting for it has cost as much as recomputing would. A consumer must
    /// have been heard meanwhile, because otherwise this node's own link may be at fault.
    pub(super) fn replace_silent_holders(&mut self, context: &mut Context) {
        for (holder, pinged_at) in self.liveness.pinged_at.clone() {
            let silent_at = pinged_at + 2 * PING_INTERVAL + context.congestion_delay;
            if context.now < silent_at {
                continue;
            }
            let lost_at = silent_at + self.estimate_recompute_time(holder);
            if self.table.list_leases().any(|lease| lease.is_loading && lease.renewed_at >= lost_at)
            {
                self.restart_consumers(context, &BTreeSet::from([holder]));
                self.liveness.pinged_at.remove(&holder);
                context.peers.mark_silent(holder, context.now);
                self.handle_node_lost(context, holder);
            }
        }
    }

    /// An output has one holder, so a dashboard's hedge of a fetch from an excluded node is to
    /// compute the output again. The caller must then call [`Self::replace_tasks`].
    pub(super) fn replace_excluded_holders(&mut self, context: &mut Context) {
        if self.label.priority.class != WorkloadClass::Dashboard
            || self.liveness.replacement_count >= MAX_HOLDER_REPLACEMENTS
            || !context.options.is_enabled(Mechanism::Avoidance)
        {
            return;
        }
        let mut awaited = self.list_awaited_holders(|_| true);
        awaited.retain(|&(holder, _)| context.peers.is_excluded(holder));
        if awaited.is_empty() {
            return;
        }
        let inputs = awaited.iter().flat_map(|&(holder, stage)| {
            self.table.list_inputs(stage).filter(move |(_, output)| output.holder == holder)
        });
        let inputs: BTreeSet<_> = inputs.map(|(&attempt_id, _)| attempt_id).collect();
        self.liveness.replacement_count += 1;
        self.restart_consumers(context, &awaited.into_iter().map(|(holder, _)| holder).collect());
        self.table.discard_outputs(context, |attempt_id, _| inputs.contains(&attempt_id));
    }

    /// Revokes the attempts that are still loading from any of `holders`.
    fn restart_consumers(&mut self, context: &mut Context, holders: &BTreeSet<NodeId>) {
        let awaited = self.list_awaited_holders(|_| true);
        self.table.revoke_leases(context, AttemptOutcome::Revoked, |lease| {
            lease.is_loading && holders.iter().any(|&it| awaited.contains(&(it, lease.batch.stage)))
        });
    }

    /// Returns the holders of the rows that the selected leases are loading, each with the stage
    /// that reads them.
    fn list_awaited_holders(
        &self,
        is_selected: impl Fn(&Lease) -> bool,
    ) -> BTreeSet<(NodeId, usize)> {
        let waiting =
            self.table.list_leases().filter(|lease| lease.is_loading && is_selected(lease));
        let stages: BTreeSet<_> = waiting.map(|lease| lease.batch.stage).collect();
        let list_holders = |stage| {
            let inputs = self.table.list_inputs(stage).filter(|(_, output)| output.row_count > 0);
            inputs.map(move |(_, output)| (output.holder, stage))
        };
        stages.into_iter().flat_map(list_holders).collect()
    }

    fn estimate_recompute_time(&self, holder: NodeId) -> Duration {
        let times = self.table.get_stages().iter().enumerate().flat_map(|(index, stage)| {
            let outputs = stage.get_outputs().values().filter(|output| output.holder == holder);
            outputs.map(move |output| self.policy.estimate_compute_time(index, &output.tasks))
        });
        times.sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::get_start_time;

    /// Offers tasks to ten workers, of which `answer_count` answer after 1 ms.
    fn find_overdue(answer_count: u64, elapsed_millis: u64, refutation_count: u32) -> Vec<NodeId> {
        let (mut answers, start) = (Liveness::default(), get_start_time());
        answers.offered_at.extend((0..10).map(|index| (NodeId(index), start)));
        for index in 0..answer_count {
            answers.record_message(start + Duration::from_millis(1), NodeId(index));
        }
        answers.take_overdue(
            start + Duration::from_millis(elapsed_millis),
            refutation_count,
            Duration::ZERO,
        )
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
