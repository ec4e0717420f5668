//! Each node's use of its CPU and its caches over time, and the sums by zone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_core::{NodeId, ReadCounts};

use crate::NodeCondition;
use crate::latency::{INTERVAL_MICROS, RETENTION_MICROS, round_down};

/// How often a node should call [`History::record_sample`](crate::History::record_sample).
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time between two samples means that the process did not run.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(4);

/// A node's state at one time.
#[derive(Clone, Copy, Debug)]
pub struct ResourceSample {
    /// When it was taken.
    pub taken_at: Instant,
    /// Whether the node takes work.
    pub condition: NodeCondition,
    /// The number of compute threads.
    pub thread_count: u32,
    /// The threads that its recent queries need, refused ones included.
    pub demand_thread_count: f64,
    /// The content of the memory cache.
    pub cached_bytes: u64,
    /// The most that the memory cache may hold.
    pub cache_capacity_bytes: u64,
    /// The CPU time of the process. It is a total since the node's start, like the fields below.
    pub cpu_time: Duration,
    /// The bytes that scans have used.
    pub reads: ReadCounts,
    /// The columns that dashboards decoded again, because no cache kept them.
    pub reloaded_bytes: u64,
    /// The client connections beyond the limit.
    pub refused_connection_count: u64,
}

/// Why a node did not work normally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Impairment {
    Slow,
    Isolated,
    /// The process did not run.
    Paused,
}

/// Means over an interval, of one node or summed over several. Flows are for each second.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResourceUse {
    pub(crate) node_count: f32,
    pub(crate) thread_count: f32,
    pub(crate) used_core_count: f32,
    pub(crate) demand_thread_count: f32,
    pub(crate) cached_bytes: f32,
    pub(crate) cache_capacity_bytes: f32,
    pub(crate) memory_read_rate: f32,
    pub(crate) disk_read_rate: f32,
    pub(crate) store_read_rate: f32,
    pub(crate) reload_rate: f32,
    pub(crate) refused_connection_rate: f32,
}

impl ResourceUse {
    pub(crate) fn add_scaled(&mut self, other: &Self, factor: f32) {
        self.node_count += factor * other.node_count;
        self.thread_count += factor * other.thread_count;
        self.used_core_count += factor * other.used_core_count;
        self.demand_thread_count += factor * other.demand_thread_count;
        self.cached_bytes += factor * other.cached_bytes;
        self.cache_capacity_bytes += factor * other.cache_capacity_bytes;
        self.memory_read_rate += factor * other.memory_read_rate;
        self.disk_read_rate += factor * other.disk_read_rate;
        self.store_read_rate += factor * other.store_read_rate;
        self.reload_rate += factor * other.reload_rate;
        self.refused_connection_rate += factor * other.refused_connection_rate;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct NodeInterval {
    /// The integral over the sampled time, whose seconds are therefore its `node_count`.
    integral: ResourceUse,
    impairment: Option<Impairment>,
}

/// One node's intervals, by the Unix time at which they start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ResourceSeries(BTreeMap<u64, NodeInterval>);

/// The sum of the nodes of one zone in one interval.
#[derive(Debug, Serialize)]
pub(crate) struct ZoneInterval {
    /// Unix time.
    pub(crate) start_micros: u64,
    pub(crate) zone: Option<String>,
    #[serde(flatten)]
    pub(crate) resources: ResourceUse,
}

/// Consecutive intervals in each of which a node was impaired for some time.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ImpairedPeriod {
    pub(crate) node_id: NodeId,
    pub(crate) impairment: Impairment,
    /// Unix times.
    pub(crate) start_micros: u64,
    pub(crate) end_micros: u64,
}

impl ResourceSeries {
    /// Adds the time from `previous` to `sample`, which ends at the Unix time `now_micros`.
    pub(crate) fn add_sample(
        &mut self,
        now_micros: u64,
        previous: &ResourceSample,
        sample: &ResourceSample,
    ) {
        let gap = sample.taken_at - previous.taken_at;
        let seconds = gap.as_secs_f32();
        let integral = ResourceUse {
            node_count: seconds,
            thread_count: seconds * sample.thread_count as f32,
            used_core_count: sample.cpu_time.saturating_sub(previous.cpu_time).as_secs_f32(),
            demand_thread_count: seconds * sample.demand_thread_count as f32,
            cached_bytes: seconds * sample.cached_bytes as f32,
            cache_capacity_bytes: seconds * sample.cache_capacity_bytes as f32,
            memory_read_rate: (sample.reads.memory_bytes - previous.reads.memory_bytes) as f32,
            disk_read_rate: (sample.reads.disk_bytes - previous.reads.disk_bytes) as f32,
            store_read_rate: (sample.reads.store_bytes - previous.reads.store_bytes) as f32,
            reload_rate: (sample.reloaded_bytes - previous.reloaded_bytes) as f32,
            refused_connection_rate: (sample.refused_connection_count
                - previous.refused_connection_count) as f32,
        };
        let current_start = round_down(now_micros, INTERVAL_MICROS);
        let interval = self.0.entry(current_start).or_default();
        interval.integral.add_scaled(&integral, 1.0);
        interval.impairment = interval.impairment.or(match sample.condition {
            NodeCondition::Slow => Some(Impairment::Slow),
            NodeCondition::Isolated => Some(Impairment::Isolated),
            NodeCondition::Active | NodeCondition::Draining => None,
        });
        if gap > MAX_SAMPLE_GAP {
            let paused_at = now_micros - (gap.as_micros() as u64).min(RETENTION_MICROS);
            let starts = round_down(paused_at, INTERVAL_MICROS)..=current_start;
            for start in starts.step_by(INTERVAL_MICROS as usize) {
                self.0.entry(start).or_default().impairment = Some(Impairment::Paused);
            }
        }
        self.remove_expired(now_micros);
    }

    pub(crate) fn remove_expired(&mut self, now_micros: u64) {
        while self.0.keys().next().is_some_and(|start| start + RETENTION_MICROS < now_micros) {
            self.0.pop_first();
        }
    }

    /// Returns the interval that contains `unix_micros`, and the later ones.
    pub(crate) fn copy_since(&self, unix_micros: u64) -> Self {
        let intervals = self.0.range(round_down(unix_micros, INTERVAL_MICROS)..);
        Self(intervals.map(|(&start, interval)| (start, interval.clone())).collect())
    }

    /// Merges an older or a newer copy of the same node's series.
    pub(crate) fn merge_copy(&mut self, copy: Self) {
        for (start, interval) in copy.0 {
            let current = self.0.entry(start).or_default();
            if interval.integral.node_count >= current.integral.node_count {
                *current = interval;
            }
        }
    }

    pub(crate) fn list_impaired_periods(&self, node_id: NodeId) -> Vec<ImpairedPeriod> {
        let periods = self.0.iter().filter_map(|(&start_micros, interval)| {
            let (impairment, end_micros) = (interval.impairment?, start_micros + INTERVAL_MICROS);
            Some(ImpairedPeriod { node_id, impairment, start_micros, end_micros })
        });
        let merged = periods.coalesce(|first, next| {
            match (first.impairment, first.end_micros) == (next.impairment, next.start_micros) {
                true => Ok(ImpairedPeriod { end_micros: next.end_micros, ..first }),
                false => Err((first, next)),
            }
        });
        merged.collect()
    }
}

/// Returns the intervals of the hour before `now_micros`, in ascending order. The current one is left
/// out until every node has had time to sample it.
pub(crate) fn sum_by_zone<'a>(
    nodes: impl Iterator<Item = (Option<&'a String>, &'a ResourceSeries)>,
    now_micros: u64,
) -> Vec<ZoneInterval> {
    let starts = now_micros - RETENTION_MICROS..now_micros - 2 * SAMPLE_INTERVAL.as_micros() as u64;
    let mut sums = BTreeMap::<_, ResourceUse>::new();
    for (zone, series) in nodes {
        for (&start, NodeInterval { integral, .. }) in series.0.range(starts.clone()) {
            if integral.node_count > 0.0 {
                let sum = sums.entry((start, zone)).or_default();
                sum.add_scaled(integral, integral.node_count.recip());
            }
        }
    }
    let create_interval = |((start_micros, zone), resources): ((_, Option<&String>), _)| {
        ZoneInterval { start_micros, zone: zone.cloned(), resources }
    };
    sums.into_iter().map(create_interval).collect()
}
