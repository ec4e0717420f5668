//! The resources of one simulated node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shoal_core::{Assignment, AttemptId, NodeId, QueryId, WorkloadClass};

use super::workload::FileRange;
use super::{LoadOptions, SlowKind, ZoneFault};
use crate::node::Node;
use crate::timeline::Time;

const CPU_QUOTA_PERIOD: Duration = Duration::from_millis(20);
const SLOW_LINK_DELAY: Duration = Duration::from_millis(200);
/// Analysts get one time slice in this many while both classes wait.
const SLICES_PER_ANALYST_SLICE: u64 = 8;

pub(super) struct Machine {
    pub(super) node: Node,
    pub(super) slow_kind: Option<SlowKind>,
    pub(super) zone_fault: Option<ZoneFault>,
    /// When each connection that has lost a message times out.
    pub(super) connection_deadlines: BTreeMap<NodeId, Time>,
    pub(super) attempts: BTreeMap<AttemptId, Attempt>,
    /// The loaded attempts that wait for a thread.
    pub(super) runnable: BTreeSet<AttemptId>,
    /// The queries whose [`LoadOptions::driver_millis`] wait for a thread. They precede all attempts.
    pub(super) driver_queue: VecDeque<QueryId>,
    pub(super) busy_thread_count: u32,
    /// The compute time that each query has received here.
    pub(super) service: BTreeMap<QueryId, Duration>,
    /// CPU time of other threads that the compute threads have yet to give up.
    pub(super) displaced_time: Duration,
    /// Until then, work that the scheduler does not know takes most of the compute threads' time.
    pub(super) stalled_until: Time,
    pub(super) next_slowdown_sample_at: Time,
    pub(super) control_thread: Server,
    pub(super) planner: Server,
    pub(super) egress: Server,
    pub(super) ingress: Server,
    pub(super) transferred_bytes: u64,
    pub(super) cache: Cache,
    slowdown: f64,
    /// Applies while no fault does.
    base_slowdown: f64,
}

pub(super) struct Attempt {
    pub(super) assignment: Assignment,
    pub(super) inline_limit_bytes: Option<u64>,
    pub(super) input_bytes: u64,
    pub(super) missed_files: Vec<FileRange>,
    pub(super) missed_bytes: u64,
    pub(super) unfetched_bytes: u64,
    pub(super) remaining_cpu_time: Duration,
    /// The time for which it has occupied a thread.
    pub(super) compute_time: Duration,
}

impl Machine {
    pub(super) fn new(node: Node, options: &LoadOptions) -> Self {
        let capacity_bytes = options.cache_megabytes * 1_000_000 * u64::from(options.threads);
        Self {
            base_slowdown: if (node.machine + 1).is_multiple_of(options.slower_every) {
                options.speed_ratio
            } else {
                1.0
            },
            node,
            slow_kind: None,
            zone_fault: None,
            connection_deadlines: BTreeMap::new(),
            attempts: BTreeMap::new(),
            runnable: BTreeSet::new(),
            driver_queue: VecDeque::new(),
            busy_thread_count: 0,
            service: BTreeMap::new(),
            displaced_time: Duration::ZERO,
            stalled_until: Time::ZERO,
            next_slowdown_sample_at: Time::ZERO,
            control_thread: Server::default(),
            planner: Server::default(),
            egress: Server::default(),
            ingress: Server::default(),
            transferred_bytes: 0,
            cache: Cache { capacity_bytes, ..Cache::default() },
            slowdown: options.slowdown,
        }
    }

    pub(super) fn can_reach_store(&self) -> bool {
        !matches!(self.zone_fault, Some(ZoneFault::Silent | ZoneFault::Isolated))
    }

    /// Returns whether the load balancer sends clients to this node. It ignores slowness.
    pub(super) fn has_clients(&self) -> bool {
        match self.zone_fault {
            Some(ZoneFault::Silent) => false,
            Some(ZoneFault::Isolated) => !self.node.scheduler.has_local_fault(),
            _ => true,
        }
    }

    pub(super) fn get_cpu_slowdown(&self) -> f64 {
        if self.slow_kind == Some(SlowKind::Cpu) { self.slowdown } else { self.base_slowdown }
    }

    /// Returns what the link of `kind` adds to the latency in one direction.
    pub(super) fn get_link_delay(&self, kind: SlowKind) -> Duration {
        if self.slow_kind == Some(kind) { SLOW_LINK_DELAY } else { Duration::ZERO }
    }

    /// Charges work outside the compute threads, and returns how long it takes.
    pub(super) fn charge_overhead(&mut self, cpu_time: Duration) -> Duration {
        if self.busy_thread_count == self.node.peer.thread_count {
            self.displaced_time += cpu_time;
        }
        cpu_time.mul_f64(self.get_cpu_slowdown())
    }

    /// Queues work on the control thread, and returns when it ends.
    pub(super) fn run_on_control_thread(&mut self, now: Time, cpu_time: Duration) -> Time {
        let phase = Duration::from_nanos((now.as_nanos() % CPU_QUOTA_PERIOD.as_nanos()) as u64);
        let is_throttled = self.slow_kind == Some(SlowKind::Cpu)
            && phase > CPU_QUOTA_PERIOD.div_f64(self.slowdown);
        let start = if is_throttled { now + CPU_QUOTA_PERIOD - phase } else { now };
        let duration = self.charge_overhead(cpu_time);
        self.control_thread.enqueue_work(start, duration)
    }

    /// Removes the attempt that the executor would run next from `runnable`.
    pub(super) fn take_runnable(&mut self, slice_index: u64) -> Option<AttemptId> {
        let is_analyst_due = slice_index.is_multiple_of(SLICES_PER_ANALYST_SLICE);
        let attempt_id = *self.runnable.iter().min_by_key(|&attempt_id| {
            let Assignment { priority, query_id, .. } = self.attempts[attempt_id].assignment;
            let service = self.service.get(&query_id).copied().unwrap_or_default();
            let rank = priority.compute_rank(service / self.node.peer.thread_count);
            ((priority.class == WorkloadClass::Analyst) != is_analyst_due, rank)
        })?;
        self.runnable.take(&attempt_id)
    }
}

/// A resource that does one piece of work at a time, in order of arrival.
#[derive(Default)]
pub(super) struct Server {
    busy_until: Time,
}

impl Server {
    /// Returns when the work ends.
    pub(super) fn enqueue_work(&mut self, now: Time, duration: Duration) -> Time {
        self.busy_until = self.busy_until.max(now) + duration;
        self.busy_until
    }
}

/// Evicts the entry that was inserted first.
#[derive(Default)]
pub(super) struct Cache {
    capacity_bytes: u64,
    used_bytes: u64,
    keys: BTreeSet<u64>,
    entries: VecDeque<FileRange>,
}

impl Cache {
    pub(super) fn has_file(&self, file: &FileRange) -> bool {
        self.keys.contains(&file.key)
    }

    pub(super) fn insert_file(&mut self, file: FileRange) {
        if self.keys.insert(file.key) {
            self.entries.push_back(file);
            self.used_bytes += file.size_bytes;
        }
        while self.used_bytes > self.capacity_bytes
            && let Some(evicted) = self.entries.pop_front()
        {
            self.keys.remove(&evicted.key);
            self.used_bytes -= evicted.size_bytes;
        }
    }
}
