//! Draws the parameters of a run from its seed.
//!
//! Each kind of fault is switched off in many runs. A run with few kinds reaches states that the
//! other kinds would have cleared first.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use shoal_core::WorkloadClass;
use shoal_ledger::MIN_RETENTION;

use crate::timeline::Time;

/// Queries arrive and faults begin within this time.
pub(crate) const ACTIVE_PERIOD: Time = Duration::from_secs(12);
/// Every fault has ended by this time, except a [`FaultKind::LongPause`].
pub(crate) const FAULTS_END: Time = Duration::from_secs(30);
const MAX_QUERY_COUNT: usize = 10;
pub(crate) const USER_QUERY_LIMIT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultKind {
    /// The process dies, and its peers see their connections reset.
    Kill,
    /// The process dies without a trace on the network.
    PowerLoss,
    /// The process dies between two of its next few actions.
    CrashBetweenActions,
    Pause,
    /// A pause that outlasts the retention period.
    LongPause,
    SlowNode,
    /// Every attempt on the process fails for lack of spill space.
    FullDisk,
    Drain,
    RestartCluster,
    Partition,
    OneWayPartition,
    /// One link fails, so that the two nodes disagree with all others.
    BrokenLink,
    FalseUnreachable,
    StorePartition,
    StoreOutage,
    /// The store has room for little more than its current objects.
    FullStore,
}

const FAULT_KINDS: [FaultKind; 16] = [
    FaultKind::Kill,
    FaultKind::PowerLoss,
    FaultKind::CrashBetweenActions,
    FaultKind::Pause,
    FaultKind::LongPause,
    FaultKind::SlowNode,
    FaultKind::FullDisk,
    FaultKind::Drain,
    FaultKind::RestartCluster,
    FaultKind::Partition,
    FaultKind::OneWayPartition,
    FaultKind::BrokenLink,
    FaultKind::FalseUnreachable,
    FaultKind::StorePartition,
    FaultKind::StoreOutage,
    FaultKind::FullStore,
];

#[derive(Debug)]
pub(crate) struct Scenario {
    pub(crate) node_count: usize,
    pub(crate) query_count: usize,
    pub(crate) faults: Vec<(Time, FaultKind)>,
    pub(crate) message_loss_rate: f64,
    pub(crate) message_duplication_rate: f64,
    /// The share of messages that are held back for up to seconds, and so overtaken.
    pub(crate) message_delay_rate: f64,
    pub(crate) store_fault_rate: f64,
    pub(crate) straggler_rate: f64,
    /// How far the rate of a node's monotonic clock may be from true.
    pub(crate) max_clock_drift: f64,
}

impl Scenario {
    pub(crate) fn generate(random: &mut SmallRng, has_groups: bool) -> Self {
        let kinds: Vec<_> = FAULT_KINDS.into_iter().filter(|_| random.random_bool(0.3)).collect();
        let fault_count = if kinds.is_empty() { 0 } else { random.random_range(0..12) };
        let mut faults = Vec::new();
        for _ in 0..fault_count {
            faults.push((
                draw_duration(random, ACTIVE_PERIOD),
                kinds[random.random_range(0..kinds.len())],
            ));
        }
        let mut draw_rate =
            |max| if random.random_bool(0.4) { random.random_range(0.0..max) } else { 0.0 };
        Self {
            message_loss_rate: draw_rate(0.2),
            message_duplication_rate: draw_rate(0.2),
            message_delay_rate: draw_rate(0.1),
            store_fault_rate: draw_rate(0.3),
            straggler_rate: draw_rate(0.2),
            max_clock_drift: draw_rate(0.01),
            node_count: random.random_range(if has_groups { 128..=132 } else { 1..=8 }),
            query_count: random.random_range(1..=MAX_QUERY_COUNT),
            faults,
        }
    }

    /// Returns whether nothing happens that could excuse failing a query of `class`.
    pub(crate) fn is_harmless(&self, class: WorkloadClass) -> bool {
        let has_only_full_disks =
            self.has_fault(FaultKind::FullDisk) && self.has_spill_space(class);
        has_only_full_disks || (self.faults.is_empty() && self.store_fault_rate == 0.0)
    }

    /// Returns whether a node that serves `class` has spill space and is reachable, throughout the run.
    pub(crate) fn has_spill_space(&self, class: WorkloadClass) -> bool {
        let is_only_fault = self.faults.iter().all(|&(_, kind)| kind == FaultKind::FullDisk);
        let is_reliable =
            self.message_loss_rate + self.message_delay_rate + self.store_fault_rate == 0.0;
        let classes = (0..self.node_count).map(|machine| self.get_dedicated_class(machine));
        let pool_size = classes.filter(|it| it.is_none_or(|it| it == class)).count();
        // A class without a pool runs on all nodes.
        let pool_size = if pool_size == 0 { self.node_count } else { pool_size };
        let has_spare_node = self.faults.len() < pool_size.min(3);
        !self.has_fault(FaultKind::FullDisk) || (is_only_fault && is_reliable && has_spare_node)
    }

    /// In half of the scenarios, the nodes of all machines but one start with warm caches.
    pub(crate) fn starts_warm(&self, machine: usize) -> bool {
        self.query_count.is_multiple_of(2) && machine != 2
    }

    /// Half of the machines run their keyed dashboard queries as trials.
    pub(crate) fn has_trials(&self, machine: usize) -> bool {
        (self.faults.len() + machine).is_multiple_of(2)
    }

    /// With 0, the nodes have no zones.
    pub(crate) fn get_zone_count(&self) -> u64 {
        (self.query_count + self.faults.len()) as u64 % 4
    }

    /// In a third of the scenarios, two machines in three serve only one class.
    pub(crate) fn get_dedicated_class(&self, machine: usize) -> Option<WorkloadClass> {
        WorkloadClass::ALL
            .get(machine / 2 % 3)
            .copied()
            .filter(|_| self.query_count.is_multiple_of(3))
    }

    /// In the scenarios with the most queries, admission allows the user only two at a time.
    pub(crate) fn has_query_limit(&self) -> bool {
        self.query_count == MAX_QUERY_COUNT
    }

    /// Queries expire only in a scenario with pauses that outlast the retention.
    pub(crate) fn get_retention(&self) -> Duration {
        if self.has_fault(FaultKind::LongPause) { MIN_RETENTION } else { 1000 * MIN_RETENTION }
    }

    pub(crate) fn has_fault(&self, kind: FaultKind) -> bool {
        self.faults.iter().any(|&(_, other)| other == kind)
    }
}

/// Returns a duration that is uniform below `max`.
pub(crate) fn draw_duration(random: &mut SmallRng, max: Duration) -> Duration {
    max.mul_f64(random.random())
}

/// Returns a duration whose logarithm is uniform, so that every timeout is sometimes just missed.
pub(crate) fn draw_log_millis(random: &mut SmallRng, min_millis: f64, max_millis: f64) -> Duration {
    Duration::from_secs_f64(min_millis * (max_millis / min_millis).powf(random.random()) / 1000.0)
}
