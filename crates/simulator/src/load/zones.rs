//! The fault of one zone, and what the peer transport and gossip report of it.

use std::time::Duration;

use clap::ValueEnum;
use shoal_core::NodeId;
use shoal_scheduler::Event;

use super::world::{LoadWorld, NodeStep, Occurrence};

/// The transport closes a connection that has been silent for this long.
pub(super) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(4);
/// Gossip removes an unreachable member after this time.
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(10);

/// What happens to the first zone, for the whole measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ZoneFault {
    /// Its processes exit, and connections to them are refused
    Killed,
    /// It exchanges no packets with other zones, the store or clients
    Silent,
    /// Like `silent`, but clients reach each node until it fails readiness
    Isolated,
    /// The connections that other zones open to it carry nothing
    Inbound,
    /// The connections that it opens to other zones carry nothing
    Outbound,
    /// All its nodes are slow, as `--slow-kind` says
    Slow,
}

impl LoadWorld {
    pub(super) fn start_zone_fault(&mut self, fault: ZoneFault) {
        let mut victims = Vec::new();
        for (&node_id, machine) in &mut self.machines {
            if machine.node.machine.is_multiple_of(self.options.zones) {
                machine.zone_fault = Some(fault);
                machine.slow_kind = (fault == ZoneFault::Slow).then_some(self.options.slow_kind);
                victims.push(node_id);
            }
        }
        if fault == ZoneFault::Killed {
            self.kill_nodes(&victims);
        }
        self.schedule_after(GOSSIP_TIMEOUT, Occurrence::AnnounceMembers);
    }

    /// Returns whether the connections that `from` opens to `to` carry nothing.
    pub(super) fn is_link_cut(&self, from: NodeId, to: NodeId) -> bool {
        use ZoneFault::{Inbound, Isolated, Outbound, Silent};
        matches!(
            [from, to].map(|node_id| self.machines.get(&node_id)?.zone_fault),
            [Some(Silent | Isolated | Outbound), None] | [None, Some(Silent | Isolated | Inbound)]
        )
    }

    /// Reports one timeout for all messages that are lost on a connection.
    pub(super) fn drop_message(&mut self, from: NodeId, to: NodeId) {
        let now = self.get_now();
        let closes_at = self.get_machine(from).connection_deadlines.entry(to).or_default();
        if *closes_at <= now {
            *closes_at = now + CONNECTION_TIMEOUT;
            let step = NodeStep::Event(Event::PeerSilent(to));
            self.schedule_step(from, now + CONNECTION_TIMEOUT, step);
        }
    }
}
