//! Faults of processes and links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use shoal_core::NodeId;
use shoal_ledger::MIN_RETENTION;
use shoal_scheduler::Event;

use crate::node::Step;
use crate::scenario::{FaultKind, draw_duration, draw_log_millis};
use crate::timeline::Time;
use crate::world::{Occurrence, World};

/// Links are keyed by machine, and broken until the given time.
#[derive(Default)]
pub(crate) struct Outages {
    peer_links: BTreeMap<(usize, usize), Time>,
    store_links: BTreeMap<usize, Time>,
    /// The dead processes whose machines refuse connections instead of ignoring them.
    refusing: BTreeSet<NodeId>,
}

impl Outages {
    pub(crate) fn is_refusing(&self, node_id: NodeId) -> bool {
        self.refusing.contains(&node_id)
    }
}

impl World {
    pub(crate) fn can_send(&self, from: NodeId, to: NodeId) -> bool {
        let (Some(from), Some(to)) = (self.nodes.get(&from), self.nodes.get(&to)) else {
            return false;
        };
        let broken_until = self.outages.peer_links.get(&(from.machine, to.machine));
        to.is_serving && broken_until.is_none_or(|&until| until <= self.get_now())
    }

    /// Returns whether `from` would get a reply from `to` now.
    pub(crate) fn can_fetch(&self, from: NodeId, to: NodeId) -> bool {
        from == to
            || (self.can_send(from, to)
                && self.can_send(to, from)
                && self.nodes[&to].paused_until <= self.get_now())
    }

    pub(crate) fn can_reach_store(&self, node_id: NodeId) -> bool {
        self.outages
            .store_links
            .get(&self.nodes[&node_id].machine)
            .is_none_or(|&until| until <= self.get_now())
    }

    /// Ends a process, and starts another on its machine a little later.
    pub(crate) fn stop_process(&mut self, node_id: NodeId, is_noticed: bool) {
        let Some(node) = self.nodes.remove(&node_id) else { return };
        self.trace(format_args!("{node_id} stops"));
        self.checker.record_death(self.get_now(), node_id);
        if is_noticed {
            self.outages.refusing.insert(node_id);
            for peer in self.nodes.values().filter(|node| node.is_serving) {
                let step = Step::Event(Event::PeerUnreachable(node_id));
                self.timeline.schedule_after(
                    Duration::from_millis(3),
                    Occurrence::Node(peer.peer.id, step.into()),
                );
            }
        }
        let downtime = draw_log_millis(&mut self.random, 10.0, 5000.0);
        self.timeline.schedule_after(downtime, Occurrence::StartProcess { machine: node.machine });
        self.disconnect_clients(node_id);
    }

    pub(crate) fn inject_fault(&mut self, kind: FaultKind) {
        let (Some(node_id), Some(other_id)) =
            (self.choose_serving_node(), self.choose_serving_node())
        else {
            return;
        };
        let now = self.get_now();
        let until = now + draw_log_millis(&mut self.random, 50.0, 15_000.0);
        self.trace(format_args!("fault {kind:?} at {node_id} until {until:?}"));
        let other_machine = self.nodes[&other_id].machine;
        let machines = 0..self.scenario.node_count;
        let node = self.nodes.get_mut(&node_id).expect("the chosen node is alive");
        match kind {
            FaultKind::Kill => self.stop_process(node_id, true),
            FaultKind::PowerLoss => self.stop_process(node_id, false),
            FaultKind::CrashBetweenActions => {
                node.actions_until_crash = Some(self.random.random_range(0..40))
            }
            FaultKind::Pause => node.paused_until = until,
            FaultKind::LongPause => {
                node.paused_until =
                    now + MIN_RETENTION + draw_duration(&mut self.random, 2 * MIN_RETENTION);
                self.checker.record_long_pause(node.paused_until);
            }
            FaultKind::SlowNode => node.slow_until = until,
            FaultKind::FullDisk => node.is_disk_full = true,
            FaultKind::Drain => {
                node.is_draining = true;
                self.schedule_step(node_id, Duration::ZERO, Step::Event(Event::DrainStarted));
            }
            FaultKind::RestartCluster => {
                for node_id in self.nodes.keys().copied().collect::<Vec<_>>() {
                    self.stop_process(node_id, false);
                }
            }
            FaultKind::Partition | FaultKind::OneWayPartition => {
                let zone_count = self.scenario.get_zone_count() as usize;
                let is_zonal = zone_count > 1 && self.random.random_bool(0.5);
                let (left, right): (Vec<_>, Vec<_>) =
                    machines.partition(|machine| match is_zonal {
                        true => machine % zone_count == other_machine % zone_count,
                        false => self.random.random_bool(0.5),
                    });
                for (&from, &to) in
                    left.iter().flat_map(|from| right.iter().map(move |to| (from, to)))
                {
                    self.outages.peer_links.insert((from, to), until);
                    if kind == FaultKind::Partition {
                        self.outages.peer_links.insert((to, from), until);
                    }
                }
            }
            FaultKind::BrokenLink if node.machine != other_machine => {
                self.outages.peer_links.insert((node.machine, other_machine), until);
            }
            FaultKind::FalseUnreachable if node_id != other_id => {
                self.schedule_step(
                    node_id,
                    Duration::ZERO,
                    Step::Event(Event::PeerUnreachable(other_id)),
                );
            }
            FaultKind::BrokenLink | FaultKind::FalseUnreachable => {}
            FaultKind::StorePartition => drop(self.outages.store_links.insert(node.machine, until)),
            FaultKind::FullStore => {
                self.objects.limit_capacity(self.random.random_range(-500..3000), until)
            }
            FaultKind::StoreOutage => {
                self.outages.store_links.extend(machines.map(|machine| (machine, until)))
            }
        }
    }
}
