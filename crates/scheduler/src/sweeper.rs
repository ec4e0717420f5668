//! Finds queries that lost their driver and its standby, as after a restart of the whole cluster.

use std::time::{Duration, Instant};

use shoal_ledger::{Orphan, SweepScope};

use crate::context::Context;
use crate::driver::OVERDUE_DRIVER_SILENCE;
use crate::durable::Request;
use crate::message::ToWatcher;
use crate::peers::mix_bits;

/// The mean time between two sweeps of one scope anywhere in the cluster, whatever its size.
const CLUSTER_SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// An orphan this silent was already passed to its owner without effect, so the sweeper keeps it.
const DELEGATION_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct Sweeper {
    scope: SweepScope,
    /// `None` while a sweep is in progress.
    last_sweep_at: Option<Instant>,
    /// The members that have left since the last sweep.
    departure_count: u32,
    random_state: u64,
}

impl Sweeper {
    pub(crate) fn new(context: &Context, scope: SweepScope) -> Self {
        let random_state = mix_bits(context.node_id.0.wrapping_add(scope as u64));
        Self { scope, last_sweep_at: Some(context.now), departure_count: 0, random_state }
    }

    /// After a mass failure, gossip needs minutes to remove the dead members, which do not sweep. So
    /// each departure halves the number of members on whose sweeps this node relies.
    pub(crate) fn record_departures(&mut self, member_count: usize) {
        self.departure_count = self.departure_count.saturating_add(member_count as u32);
    }

    /// A recent sweep doubles as the probe of a store that has stopped answering.
    pub(crate) fn poll_timeout(&self, context: &Context, is_probing: bool) -> Option<Instant> {
        let is_probing = is_probing && self.scope == SweepScope::Recent;
        let trusted_count = context.peers.get_member_count().unbounded_shr(self.departure_count);
        let sweeper_count = if is_probing { 1 } else { trusted_count.max(1) };
        let jitter = 2.0 * (self.random_state as f64 / u64::MAX as f64);
        Some(self.last_sweep_at? + CLUSTER_SWEEP_INTERVAL.mul_f64(sweeper_count as f64 * jitter))
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, is_probing: bool) {
        if self.poll_timeout(context, is_probing).is_some_and(|due| due <= context.now) {
            (self.last_sweep_at, self.departure_count) = (None, 0);
            context.call_ledger(Request::Sweep {
                scope: self.scope,
                min_silence: OVERDUE_DRIVER_SILENCE,
            });
        }
    }

    pub(crate) fn handle_orphans(&mut self, context: &mut Context, orphans: Vec<Orphan>) {
        self.last_sweep_at = Some(context.now);
        self.random_state = mix_bits(self.random_state.wrapping_add(1));
        for Orphan { query_id, silence } in orphans {
            let watcher = if silence < DELEGATION_LIMIT {
                context.peers.find_owner(query_id.0 as u64)
            } else {
                context.node_id
            };
            context.send(watcher, query_id, ToWatcher::Orphaned);
        }
    }
}
