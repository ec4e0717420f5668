//! Recomputes the outputs of silent and excluded holders, for which consumers would wait in vain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shoal_core::{AttemptOutcome, NodeId, WorkloadClass};

use super::Dispatcher;
use crate::Mechanism;
use crate::context::Context;
use crate::lease_table::Lease;
use crate::message::ToWorker;

/// Holders are pinged at this interval while a consumer has been loading for longer.
const PING_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Holders {
    /// Since when each node has owed an answer to a ping.
    pinged_at: BTreeMap<NodeId, Instant>,
    next_ping_at: Option<Instant>,
    /// The outputs of an excluded holder are discarded only once, so that the query ends.
    replaced: BTreeSet<NodeId>,
}

impl Dispatcher {
    pub(crate) fn mark_heard(&mut self, node_id: NodeId) {
        self.holders.pinged_at.remove(&node_id);
    }

    /// Restarts the timeouts after a pause of this node, in which it could hear nothing.
    pub(crate) fn handle_local_pause(&mut self, now: Instant) {
        self.holders.pinged_at.clear();
        self.table.extend_leases(now);
    }

    /// A fetch from a silent holder would fail only after four seconds.
    pub(super) fn ping_holders(&mut self, context: &mut Context) {
        let now = context.now;
        if self.holders.next_ping_at > Some(now)
            || !context.options.is_enabled(Mechanism::Avoidance)
        {
            return;
        }
        let awaited = self.list_awaited_holders(|lease| now >= lease.granted_at + PING_INTERVAL);
        let holders: BTreeSet<_> = awaited.into_iter().map(|(holder, _)| holder).collect();
        self.holders.pinged_at.retain(|holder, _| holders.contains(holder));
        for holder in holders {
            self.holders.next_ping_at = Some(now + PING_INTERVAL);
            self.holders.pinged_at.entry(holder).or_insert(now);
            context.send(holder, self.query_id, ToWorker::Ping);
        }
    }

    /// Gives a holder up once waiting for it has cost as much as recomputing would. A consumer must
    /// have been heard meanwhile, because otherwise this node's own link may be at fault.
    pub(super) fn replace_silent_holders(&mut self, context: &mut Context) {
        for (holder, pinged_at) in self.holders.pinged_at.clone() {
            let silent_at = pinged_at + 2 * PING_INTERVAL + context.congestion_delay;
            if context.now < silent_at {
                continue;
            }
            let lost_at = silent_at + self.estimate_recompute_time(holder);
            if self.table.list_leases().any(|lease| lease.is_loading && lease.renewed_at >= lost_at)
            {
                self.restart_consumers(context, &BTreeSet::from([holder]));
                self.holders.pinged_at.remove(&holder);
                context.peers.exclude(holder, context.now);
                self.handle_node_lost(context, holder);
            }
        }
    }

    /// An output has one holder, so a dashboard's hedge of a fetch from an excluded node is to
    /// compute the output again. The caller must then call [`Self::replace_tasks`].
    pub(super) fn replace_excluded_holders(&mut self, context: &mut Context) {
        if self.label.priority.class != WorkloadClass::Dashboard
            || !context.options.is_enabled(Mechanism::Avoidance)
        {
            return;
        }
        let awaited = self.list_awaited_holders(|_| true).into_iter().map(|(holder, _)| holder);
        let holders: BTreeSet<_> = awaited
            .filter(|&it| context.peers.is_excluded(it) && self.holders.replaced.insert(it))
            .collect();
        if !holders.is_empty() {
            self.restart_consumers(context, &holders);
            self.table.discard_outputs(context, |_, it| {
                holders.contains(&it.holder) && !it.is_self_contained()
            });
        }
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
