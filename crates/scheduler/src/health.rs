//! Judges whether this node computes much more slowly than its peers.
//!
//! A node's *slowdown* is the time that its compute threads hold work, divided by the CPU time that
//! they get for it. That does not depend on the queries, so any two nodes can be compared. Every
//! message carries it. The verdict is relative: if every node is starved, none is slow.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shoal_core::NodeId;

use crate::Action;
use crate::context::Context;

/// A node is slow above this multiple of the median slowdown.
const SLOW_RATIO: f32 = 3.0;
/// A slow node recovers below this multiple. The gap keeps it from alternating.
const RECOVERED_RATIO: f32 = 2.0;
/// One measurement may be a pause that has already ended.
const SLOW_MEASUREMENT_COUNT: u32 = 2;
/// A slow node gets no work that would show its recovery, so it measures itself.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Health {
    slowdown: f32,
    peer_slowdowns: BTreeMap<NodeId, f32>,
    consecutive_slow_count: u32,
    /// `None` unless the node is slow and no probe is running.
    next_probe_at: Option<Instant>,
}

impl Health {
    pub(crate) fn new() -> Self {
        Self {
            slowdown: 1.0,
            peer_slowdowns: BTreeMap::new(),
            consecutive_slow_count: 0,
            next_probe_at: None,
        }
    }

    pub(crate) fn get_slowdown(&self) -> f32 {
        self.slowdown
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.consecutive_slow_count >= SLOW_MEASUREMENT_COUNT
    }

    pub(crate) fn record_peer(&mut self, node_id: NodeId, slowdown: f32) {
        self.peer_slowdowns.insert(node_id, slowdown);
    }

    pub(crate) fn forget_peer(&mut self, node_id: NodeId) {
        self.peer_slowdowns.remove(&node_id);
    }

    pub(crate) fn record_local(&mut self, now: Instant, slowdown: f32) {
        self.slowdown = slowdown;
        let mut slowdowns: Vec<_> =
            self.peer_slowdowns.values().copied().chain([slowdown]).collect();
        let middle = slowdowns.len() / 2;
        let median = *slowdowns.select_nth_unstable_by(middle, f32::total_cmp).1;
        let ratio = if self.is_slow() { RECOVERED_RATIO } else { SLOW_RATIO };
        self.consecutive_slow_count = if slowdown > ratio * median {
            self.consecutive_slow_count.saturating_add(1)
        } else {
            0
        };
        self.next_probe_at = self.is_slow().then(|| now + PROBE_INTERVAL);
        metrics::gauge!("shoal_node_slow").set(u8::from(self.is_slow()));
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.next_probe_at
    }
}

impl Context {
    pub(crate) fn start_probe_if_due(&mut self) {
        if self.health.next_probe_at.take_if(|due| *due <= self.now).is_some() {
            self.emit(Action::ProbeSlowdown);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[expect(clippy::disallowed_methods, reason = "the verdict does not depend on the time")]
    fn judge_node(peer_slowdown: f32, local_slowdowns: &[f32]) -> bool {
        let mut health = Health::new();
        (0..4).for_each(|index| health.record_peer(NodeId(index), peer_slowdown));
        local_slowdowns.iter().for_each(|&slowdown| health.record_local(Instant::now(), slowdown));
        health.is_slow()
    }

    #[test]
    fn node_is_slow_only_against_faster_peers() {
        assert!(judge_node(1.0, &[10.0, 10.0]));
        assert!(!judge_node(8.0, &[10.0, 10.0]));
    }

    #[test]
    fn one_pause_does_not_make_a_node_slow() {
        assert!(!judge_node(1.0, &[50.0, 1.0, 50.0]));
    }

    #[test]
    fn slow_node_recovers_below_a_lower_threshold() {
        assert!(judge_node(1.0, &[10.0, 10.0, 2.5]));
        assert!(!judge_node(1.0, &[10.0, 10.0, 1.5]));
    }
}
