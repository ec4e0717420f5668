//! Estimates how long a new query would wait, from the queries that are unfinished.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, NodeId, QueryId, Result, WorkloadClass};

use super::{ReservationId, UserKey};
use crate::window::{Window, find_median, find_percentile};

/// Leaves the rest of a dashboard's 3 s for the catalog, the ledger and the error of the estimate.
const MAX_DASHBOARD_WAIT: Duration = Duration::from_secs(2);
const MAX_ANALYST_WAIT: Duration = Duration::from_secs(30);
/// A queue that stays long is not a burst, and a short one keeps the cluster as busy. The limit
/// then falls to this share.
const SUSTAINED_OVERLOAD_SHARE: f64 = 0.3;
/// The limit is doubled until a node has seen this many queries finish. The first ones all wait for
/// the same cold reads, which says little about the wait of the next.
const WARM_UP_QUERY_COUNT: usize = 128;
/// So few queries are never an overload, however heavy the recent ones were.
const MIN_QUERY_LIMIT: usize = 24;
/// Bounds the memory of waiting queries, however light the recent ones were.
const MAX_QUERY_LIMIT: usize = 2048;

/// The compute time of a query on one node, until some have been measured.
const INITIAL_COMPUTE_TIME: Duration = Duration::from_millis(6);
const PLANNING_TIME: Duration = Duration::from_millis(4);
/// What a query costs each of its nodes outside the compute threads, mostly in messages.
const CONTROL_TIME: Duration = Duration::from_micros(2500);
/// Covers the network, idle gaps and the other class's share, until a long queue has been timed.
const OVERHEAD_FACTOR: f64 = 1.3;
const MIN_COMPUTE_SAMPLES: usize = 8;
/// Throughput is measured over two consecutive runs of this many queries. The higher one counts, so
/// that a stall that has ended refuses nothing.
const RUN_LENGTH: usize = 32;
/// With fewer unfinished queries, nodes may be idle between two completions.
const MIN_BACKLOG_LENGTH: usize = 16;
/// The shares of its limit at which a queue counts as full, and as long. Nodes' limits differ.
const FULL_RATIO: f64 = 0.85;
const LONG_RATIO: f64 = 0.6;
/// A live driver sends each worker a message more often.
const MAX_DRIVER_SILENCE: Duration = Duration::from_secs(6);

/// One node's view of its queue, for its peers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct QueueReport {
    /// How long a typical query occupies the node.
    service_time: Duration,
    is_overloaded: bool,
}

/// The unfinished queries of one class, as far as this node takes part in them.
pub(crate) struct QueryQueue {
    class: WorkloadClass,
    thread_count: u32,
    entries: BTreeMap<QueryId, Entry>,
    /// The queries that are being planned, each with its expiry time.
    reservations: BTreeMap<ReservationId, Option<Instant>>,
    /// Of queries that found their data in the cache. The cost of filling it does not recur.
    compute_times: Window<Duration, 63>,
    mean_compute_time: Duration,
    /// Clients that retry find the most lenient node, so each node goes by its peers' view too.
    peer_reports: Window<QueueReport, 9>,
    finished_count: usize,
    /// The latest of those that followed another completion while the queue was long.
    completions: Window<Completion, { 2 * RUN_LENGTH }>,
    /// When the latest query finished, if it left a long queue.
    backlogged_since: Option<Instant>,
    /// The time that each unfinished query adds to the wait of a new one.
    service_interval: Duration,
    is_overloaded: bool,
    /// When the queue became full, or under overload, when it last was.
    full_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Completion {
    finished_at: Instant,
    /// The time since the previous completion.
    interval: Duration,
    latency: Duration,
}

struct Entry {
    user: UserKey,
    driver: NodeId,
    arrived_at: Instant,
    heard_at: Instant,
}

impl QueryQueue {
    pub(crate) fn new(class: WorkloadClass, thread_count: u32) -> Self {
        Self {
            class,
            thread_count,
            entries: BTreeMap::new(),
            reservations: BTreeMap::new(),
            compute_times: Window::default(),
            mean_compute_time: INITIAL_COMPUTE_TIME,
            peer_reports: Window::default(),
            finished_count: 0,
            completions: Window::default(),
            backlogged_since: None,
            service_interval: INITIAL_COMPUTE_TIME / thread_count,
            is_overloaded: false,
            full_at: None,
        }
    }

    /// Returns how long this node computes for `query_count` typical queries.
    pub(crate) fn estimate_compute_time(&self, query_count: usize) -> Duration {
        self.mean_compute_time * query_count as u32 / self.thread_count
    }

    fn estimate_service_time(&self) -> Duration {
        (self.mean_compute_time + CONTROL_TIME) / self.thread_count
    }

    pub(crate) fn create_report(&self) -> QueueReport {
        let is_overloaded = self.is_overloaded && !self.entries.is_empty();
        QueueReport { service_time: self.estimate_service_time(), is_overloaded }
    }

    pub(crate) fn record_peer_report(&mut self, report: QueueReport) {
        self.peer_reports.push(report);
    }

    /// Returns whether this node or most of its peers see a sustained overload.
    fn is_group_overloaded(&self) -> bool {
        let reports = self.peer_reports.iter().map(|report| report.is_overloaded);
        self.is_overloaded || find_median(reports).unwrap_or(false)
    }

    /// Adds a query, or notes that its driver is alive.
    pub(crate) fn add_query(&mut self, now: Instant, id: QueryId, user: UserKey, driver: NodeId) {
        let entry = Entry { user, driver, arrived_at: now, heard_at: now };
        let entry = self.entries.entry(id).or_insert(entry);
        (entry.driver, entry.heard_at) = (driver, now);
    }

    pub(crate) fn remove_driver(&mut self, driver: NodeId) {
        self.entries.retain(|_, entry| entry.driver != driver);
        self.reservations.retain(|id, _| id.node_id != driver);
    }

    /// Removes a query on which this node spent `compute_time`, if it was warm.
    pub(crate) fn finish_query(
        &mut self,
        now: Instant,
        id: QueryId,
        compute_time: Option<Duration>,
    ) {
        let Some(entry) = self.entries.remove(&id) else { return };
        self.finished_count += 1;
        if let Some(since) = self.backlogged_since {
            let (interval, latency) = (now - since, now - entry.arrived_at);
            self.completions.push(Completion { finished_at: now, interval, latency });
        }
        self.backlogged_since = (self.entries.len() >= MIN_BACKLOG_LENGTH).then_some(now);
        if let Some(compute_time) = compute_time {
            self.compute_times.push(compute_time);
        }
        let sample_count = self.compute_times.iter().len();
        if sample_count >= MIN_COMPUTE_SAMPLES {
            // The cap keeps one heavy query from refusing the next hundred.
            let cap = 3 * find_median(self.compute_times.iter()).unwrap_or_default();
            let total: Duration = self.compute_times.iter().map(|time| time.min(cap)).sum();
            self.mean_compute_time = total / sample_count as u32;
        }
        self.update_estimates(now);
    }

    /// Returns the time between completions, if the latest queries had to queue. Otherwise it would
    /// only show how often they arrive.
    fn measure_completion_interval(&mut self, now: Instant) -> Option<Duration> {
        let max_wait = self.get_max_wait();
        self.completions.retain(|completion| now < completion.finished_at + 3 * max_wait);
        let latency = find_median(self.completions.iter().map(|completion| completion.latency))?;
        let list_intervals = || self.completions.iter().map(|completion| completion.interval);
        if list_intervals().len() < 2 * RUN_LENGTH {
            return None;
        }
        let later = list_intervals().take(RUN_LENGTH).sum::<Duration>() / RUN_LENGTH as u32;
        let earlier = list_intervals().skip(RUN_LENGTH).sum::<Duration>() / RUN_LENGTH as u32;
        if self.is_overloaded {
            return Some((earlier + later) / 2);
        }
        (latency > max_wait / 4).then_some(earlier.min(later))
    }

    fn get_max_wait(&self) -> Duration {
        match self.class {
            WorkloadClass::Dashboard => MAX_DASHBOARD_WAIT,
            WorkloadClass::Analyst => MAX_ANALYST_WAIT,
        }
    }

    /// Compute time is known before a queue forms. The throughput of a long queue also reflects whatever
    /// else limits the cluster, such as a busier node or the store.
    fn update_estimates(&mut self, now: Instant) {
        let observed = self.measure_completion_interval(now);
        let peer_times = self.peer_reports.iter().map(|report| report.service_time);
        let busiest = find_percentile(peer_times, 80).unwrap_or_default();
        let computed = self.estimate_service_time().max(busiest).mul_f64(OVERHEAD_FACTOR);
        self.service_interval = computed.max(observed.unwrap_or_default());
        self.update_overload_verdict(now);
    }

    /// An overload begins when a queue that was full has stayed long, and is full again after its
    /// maximum wait. A burst or a stall fills it only once. It ends when the shorter queue has had
    /// room for half of that time.
    fn update_overload_verdict(&mut self, now: Instant) {
        let max_wait = self.get_max_wait();
        let share = if self.is_overloaded { SUSTAINED_OVERLOAD_SHARE } else { 1.0 };
        let query_limit = share * max_wait.div_duration_f64(self.service_interval);
        let fill_ratio = self.entries.len() as f64 / query_limit.max(MIN_QUERY_LIMIT as f64);
        let is_full = fill_ratio >= FULL_RATIO;
        if self.is_overloaded {
            if is_full {
                self.full_at = Some(now);
            }
            self.is_overloaded = self.full_at.take_if(|time| now >= *time + max_wait / 2).is_none();
        } else if is_full && now >= *self.full_at.get_or_insert(now) + max_wait {
            (self.is_overloaded, self.full_at) = (true, Some(now));
        } else if fill_ratio < LONG_RATIO {
            self.full_at = None;
        }
    }

    /// Counts a query that is about to be planned, or returns the busy error. A query of this node
    /// has no `expires_at`, because its release cannot be lost.
    pub(super) fn reserve_slot(
        &mut self,
        now: Instant,
        id: ReservationId,
        user: UserKey,
        expires_at: Option<Instant>,
    ) -> Result<()> {
        self.expire_entries(now);
        self.update_estimates(now);
        let planning = self.reservations.keys().filter(|other| other.node_id == id.node_id);
        let planning_time = PLANNING_TIME * planning.count() as u32;
        let share = if self.is_group_overloaded() { SUSTAINED_OVERLOAD_SHARE } else { 1.0 };
        let max_wait = self.get_burst_limit().mul_f64(share).saturating_sub(planning_time);
        self.check_wait(now, user, self.entries.len() + self.reservations.len(), max_wait)?;
        self.reservations.insert(id, expires_at);
        Ok(())
    }

    pub(super) fn release_slot(&mut self, id: ReservationId) {
        self.reservations.remove(&id);
    }

    pub(super) fn check_planned_query(&mut self, now: Instant, user: UserKey) -> Result<()> {
        self.expire_entries(now);
        self.update_estimates(now);
        self.check_wait(now, user, self.entries.len(), self.get_burst_limit())
    }

    fn expire_entries(&mut self, now: Instant) {
        self.entries.retain(|_, entry| now < entry.heard_at + MAX_DRIVER_SILENCE);
        self.reservations.retain(|_, expires_at| expires_at.is_none_or(|time| now < time));
    }

    fn get_burst_limit(&self) -> Duration {
        self.get_max_wait() * if self.finished_count < WARM_UP_QUERY_COUNT { 2 } else { 1 }
    }

    /// Returns the busy error if a query would wait over `max_wait` behind `query_count` others.
    fn check_wait(
        &self,
        now: Instant,
        user: UserKey,
        query_count: usize,
        max_wait: Duration,
    ) -> Result<()> {
        // No estimate is updated while nothing finishes, as on cold caches or in a store outage.
        let ages = self.entries.values().map(|entry| now - entry.arrived_at);
        let median_age = find_median(ages.chain(repeat(Duration::ZERO)).take(query_count));
        let wait = (self.service_interval * query_count as u32).max(median_age.unwrap_or_default());
        let has_room = query_count < MIN_QUERY_LIMIT
            || (query_count < MAX_QUERY_LIMIT && wait < max_wait)
            || (wait < 2 * max_wait && self.is_below_fair_share(user));
        if has_room {
            return Ok(());
        }
        let (class, seconds) = (self.class, wait.as_secs_f64());
        let message = format!(
            "the cluster is busy: {query_count} {class} queries are waiting, with about {seconds:.1} s of work"
        );
        Err(Error::new(ErrorKind::Busy, message))
    }

    pub(super) fn count_user_queries(&self, user: UserKey) -> usize {
        self.entries.values().filter(|entry| entry.user == user).count()
    }

    /// Analysts take turns, so one with few queries does not wait for another's queue.
    fn is_below_fair_share(&self, user: UserKey) -> bool {
        if self.class != WorkloadClass::Analyst {
            return false;
        }
        let mut query_counts = BTreeMap::from([(user, 0)]);
        for entry in self.entries.values() {
            *query_counts.entry(entry.user).or_default() += 1;
        }
        2 * query_counts[&user] * query_counts.len() < self.entries.len()
    }
}

#[cfg(test)]
mod tests;
