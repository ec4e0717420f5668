//! Finds the silent holders that consumers wait for. A fetch from one fails only after four seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shoal_core::{AttemptOutcome, NodeId, StageIndex};

use super::LeaseTable;
use crate::Mechanism;
use crate::context::Context;
use crate::message::ToWorker;

/// Holders are pinged at this interval while a consumer has been loading for longer.
const PING_INTERVAL: Duration = Duration::from_millis(400);
/// A holder is lost after this silence, plus the time that recomputing its outputs would take.
const PING_TIMEOUT: Duration = Duration::from_millis(800);

#[derive(Default)]
pub(super) struct HolderPings {
    sent_at: Option<Instant>,
    pub(super) unanswered_since: BTreeMap<NodeId, Instant>,
}

impl LeaseTable {
    pub(crate) fn mark_heard(&mut self, node_id: NodeId) {
        self.holder_pings.unanswered_since.remove(&node_id);
    }

    pub(super) fn ping_holders(&mut self, context: &mut Context) {
        let now = context.now;
        if self.holder_pings.sent_at.is_some_and(|time| now < time + PING_INTERVAL)
            || !context.options.is_enabled(Mechanism::Avoidance)
        {
            return;
        }
        let waiting = self.find_leases(|it| it.is_loading && now >= it.granted_at + PING_INTERVAL);
        let stages: BTreeSet<_> = waiting.into_iter().map(|((stage, _), _)| stage).collect();
        let holders: BTreeSet<_> =
            stages.into_iter().flat_map(|it| self.list_holders(it)).collect();
        self.holder_pings.unanswered_since.retain(|holder, _| holders.contains(holder));
        for holder in holders {
            self.holder_pings.sent_at = Some(now);
            self.holder_pings.unanswered_since.entry(holder).or_insert(now);
            context.send(holder, self.query_id, ToWorker::Ping);
        }
    }

    /// Recomputes the outputs of silent holders, and restarts their consumers. One of those must
    /// have been heard meanwhile, because otherwise this node's own link may be at fault.
    pub(super) fn replace_silent_holders(&mut self, context: &mut Context) {
        for (holder, since) in self.holder_pings.unanswered_since.clone() {
            let lost_at = since + PING_TIMEOUT + self.estimate_recompute_time(holder);
            let mut waiting = self.find_leases(|lease| lease.is_loading);
            if waiting.iter().all(|(_, lease)| lease.renewed_at < lost_at) {
                continue;
            }
            waiting.retain(|&((stage, _), _)| self.list_holders(stage).any(|it| it == holder));
            for (key, lease) in waiting {
                self.end_lease(context.now, key, lease.attempt_id, AttemptOutcome::Revoked);
                context.send(lease.worker, self.query_id, ToWorker::Revoke(vec![lease.attempt_id]));
            }
            self.holder_pings.unanswered_since.remove(&holder);
            context.peers.mark_silent(holder, context.now);
            self.handle_node_lost(context, holder);
        }
    }

    /// Returns the holder of each input of `consumer` that has rows.
    fn list_holders(&self, consumer: StageIndex) -> impl Iterator<Item = NodeId> {
        let inputs = self.graph.stages[consumer as usize].inputs.iter();
        let outputs = inputs.flat_map(|input| self.stages[input.stage as usize].outputs.values());
        outputs.filter(|output| output.row_count > 0).map(|output| output.holder)
    }

    fn estimate_recompute_time(&self, holder: NodeId) -> Duration {
        let times = self.stages.iter().map(|stage| {
            let outputs = stage.outputs.values().filter(|output| output.holder == holder);
            let tasks = outputs.flat_map(|output| &output.tasks);
            stage.estimator.estimate_time(tasks.map(|&task| stage.costs[task as usize]).sum())
        });
        times.sum()
    }
}
