//! The speed and the backlog of each node, which every message carries.
//!
//! Machines differ, and share their cores with other processes. With equal shares, a node of half
//! the speed would be saturated, and delay every query, while the others are half idle.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal_core::{NodeId, ReadCounts, WorkloadClass};

use crate::Peer;
use crate::speed::{MIN_SLOWDOWN, SpeedMeter};
use crate::window::find_median;

/// The weight that the earlier scan batches keep when one is added.
const SCAN_DECAY: f64 = 0.9995;
/// A message with a slowdown outside this range is ignored.
const SLOWDOWN_RANGE: RangeInclusive<f32> = 0.1..=1e4;
/// An earlier report of a wait is ignored. Otherwise refusals would keep it from being replaced.
const MAX_WAIT_AGE: Duration = Duration::from_millis(500);
/// A node hears from each of its partners about once a second.
const MAX_BUSY_SHARE_AGE: Duration = Duration::from_secs(3);
/// A query that is being planned may wait for the catalog, so it counts like a batch that waits for the store.
const MAX_PLANNED_PER_THREAD: u32 = 8;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    /// The time that the node's batches take, as a multiple of their estimates.
    pub(crate) slowdown: f32,
    /// For each class, the seconds of work for each thread that precede a new query's.
    backlogs: [f32; 2],
    /// See [`Loads::is_local_cache_short`].
    is_cache_short: bool,
    /// See [`Loads::local_busy_share`].
    busy_share: f32,
    /// See [`Loads::local_wait_seconds`].
    wait_seconds: f32,
}

#[derive(Default)]
pub(crate) struct Loads {
    /// See [`Load::backlogs`].
    pub(crate) local_backlogs: [f32; 2],
    /// Whether the cache cannot hold the data of the node's own dashboard tasks. The tasks of which it
    /// is the secondary replica then count as uncached there.
    pub(crate) is_local_cache_short: bool,
    /// Decaying sums of what the dashboards' tasks have read from the store, and from all tiers.
    store_bytes: f64,
    read_bytes: f64,
    /// The recent share of the threads, fetches or reads that dashboards have occupied.
    pub(crate) local_busy_share: f32,
    /// The dashboard queries that are being planned, as a share of those that would saturate the node.
    local_planning_share: f32,
    /// The longest time for which a dashboard's tasks have been due and unclaimed.
    pub(crate) local_wait_seconds: f32,
    pub(crate) local_speed: SpeedMeter,
    /// From each node's latest message, with its arrival.
    loads: BTreeMap<NodeId, (Load, Instant)>,
}

/// The nodes of a group that are slower than its median one.
pub(crate) struct Slowdowns(BTreeMap<NodeId, f64>);

impl Loads {
    /// Records a dashboard's scan batch that this node has finished.
    pub(crate) fn record_scan(&mut self, reads: ReadCounts) {
        let read_bytes = reads.memory_bytes + reads.disk_bytes + reads.store_bytes;
        self.store_bytes = SCAN_DECAY * self.store_bytes + reads.store_bytes as f64;
        self.read_bytes = SCAN_DECAY * self.read_bytes + read_bytes as f64;
    }

    /// Returns the share of the dashboards' recent input that came from the store.
    pub(crate) fn compute_cold_scan_share(&self) -> f64 {
        self.store_bytes / self.read_bytes.max(1.0)
    }

    /// Returns [`Load::slowdown`]. Unlike [`Slowdowns`], it is not relative to other nodes.
    pub(crate) fn get_slowdown(&self, node_id: NodeId) -> f64 {
        self.loads.get(&node_id).map_or(1.0, |(load, _)| load.slowdown.into())
    }

    pub(crate) fn is_cache_short(&self, node_id: NodeId) -> bool {
        self.loads.get(&node_id).is_some_and(|(load, _)| load.is_cache_short)
    }

    pub(crate) fn get_local_load(&self) -> Load {
        Load {
            slowdown: self.local_speed.compute_slowdown(),
            backlogs: self.local_backlogs,
            is_cache_short: self.is_local_cache_short,
            busy_share: self.local_busy_share,
            wait_seconds: self.local_wait_seconds,
        }
    }

    pub(crate) fn record_load(&mut self, now: Instant, node_id: NodeId, load: Load) {
        if SLOWDOWN_RANGE.contains(&load.slowdown) {
            self.loads.insert(node_id, (load, now));
        }
    }

    /// Returns the seconds until the node could start a new query of `class`.
    pub(crate) fn estimate_backlog(
        &self,
        now: Instant,
        node_id: NodeId,
        class: WorkloadClass,
    ) -> f64 {
        let Some(&(load, reported_at)) = self.loads.get(&node_id) else { return 0.0 };
        (f64::from(load.backlogs[class as usize]) - (now - reported_at).as_secs_f64()).max(0.0)
    }

    /// Returns the [`Self::local_busy_share`] of a node that has reported it recently.
    pub(crate) fn find_busy_share(&self, now: Instant, node_id: NodeId) -> Option<f64> {
        let (load, time) = self.loads.get(&node_id)?;
        (now < *time + MAX_BUSY_SHARE_AGE).then_some(load.busy_share.into())
    }

    pub(crate) fn set_planning_count(&mut self, planning_count: usize, thread_count: u32) {
        self.local_planning_share =
            planning_count as f32 / (MAX_PLANNED_PER_THREAD * thread_count) as f32;
    }

    /// Returns [`Self::local_busy_share`] with the node's planning, which has no batches. It is at most 1.
    pub(crate) fn get_local_utilization(&self) -> f64 {
        (self.local_busy_share + self.local_planning_share).min(1.0).into()
    }

    /// Returns the highest [`Self::local_busy_share`] in `group`.
    pub(crate) fn find_max_busy_share(&self, group: &[Peer]) -> f64 {
        let shares = group.iter().filter_map(|peer| Some(self.loads.get(&peer.id)?.0.busy_share));
        shares.fold(self.local_busy_share, f32::max).into()
    }

    /// Returns the mean of [`Self::local_busy_share`]. A node that has sent nothing counts like this one.
    pub(crate) fn compute_mean_busy_share(&self, group: &[Peer]) -> f64 {
        let get_share = |peer: &Peer| {
            self.loads.get(&peer.id).map_or(self.local_busy_share, |it| it.0.busy_share)
        };
        f64::from(group.iter().map(get_share).sum::<f32>()) / group.len().max(1) as f64
    }

    /// Returns the median of [`Self::local_wait_seconds`], so that a few stuck nodes cause no refusals.
    pub(crate) fn compute_median_wait(&self, now: Instant, local: NodeId, group: &[Peer]) -> f64 {
        let get_wait = |peer: &Peer| match self.loads.get(&peer.id) {
            _ if peer.id == local => Some(self.local_wait_seconds),
            Some(&(load, time)) if now < time + MAX_WAIT_AGE => Some(load.wait_seconds),
            _ => None,
        };
        find_median(group.iter().filter_map(get_wait)).map_or(0.0, f64::from)
    }

    pub(crate) fn forget_node(&mut self, node_id: NodeId) {
        self.loads.remove(&node_id);
    }

    pub(crate) fn compare_nodes(&self, group: &[Peer]) -> Slowdowns {
        let known =
            group.iter().filter_map(|peer| Some((peer.id, self.loads.get(&peer.id)?.0.slowdown)));
        let median = find_median(known.clone().map(|(_, slowdown)| slowdown)).unwrap_or(1.0);
        let slower = known.filter(|&(_, slowdown)| slowdown > MIN_SLOWDOWN * median);
        Slowdowns(slower.map(|(id, slowdown)| (id, f64::from(slowdown / median))).collect())
    }
}

impl Slowdowns {
    pub(crate) fn get_factor(&self, node_id: NodeId) -> f64 {
        self.0.get(&node_id).copied().unwrap_or(1.0)
    }
}
