//! Predicts the latency of the unfinished queries of one class, from their estimated cost.
//!
//! A quantity of work is expressed as the seconds for which it occupies all threads that share it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shoal_core::{Error, ErrorKind, NodeId, Priority, QueryId, Result, UserKey, WorkloadClass};

use super::demand::{ARRIVAL_TIME_CONSTANT, DecayingSum, Demand};
use super::heavy_panels::{HeavyBacklog, HeavyPanelLimit};
use super::waiting::WaitingQueries;
use crate::context::Context;
use crate::costs::{Work, compute_yield_seconds};
use crate::message::QueryLabel;

/// The rest of the objective is for the catalog, the ledger and the error of the estimate.
const QUEUE_SHARE_OF_OBJECTIVE: f64 = 0.75;
/// A dashboard query waits for admission while its predicted delay exceeds this share of that limit.
const MAX_DELAY_SHARE: f64 = 0.6;
const MAX_ANALYST_LATENCY_SECONDS: f64 = 20.0;
/// A smaller query is admitted behind any queue, if its user has little of that.
const SMALL_ANALYST_QUERY_SECONDS: f64 = 0.1;
/// The panels of one dashboard are admitted however heavy they are, unless an overload is under way.
const MIN_QUERY_LIMIT: usize = 16;
/// Bounds the memory of waiting queries, however light they are.
const MAX_QUERY_LIMIT: usize = 2048;
/// One analyst has fewer queries than the free entries divided by this, and so a quarter at most.
const FREE_ENTRIES_PER_ANALYST_QUERY: usize = 3;
const PLANNING_SECONDS: f64 = 0.004;
/// An overload lasts until this multiple of the latency limit after the last refusal.
const OVERLOAD_LIFETIME: f64 = 3.0;
/// In an overload, light queries leave heavy ones about half of the threads.
const OVERLOADED_HEAVY_FACTOR: f64 = 2.0;
/// What the executor gives analysts while both classes wait.
const ANALYST_SHARE: f64 = 0.125;
const COMPETITION_TIME_CONSTANT: Duration = Duration::from_secs(3);
const THROUGHPUT_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// The throughput that is assumed without evidence of a higher one, as a share of the threads. An
/// idle node is also assumed to have been this busy.
const MIN_THROUGHPUT: f64 = 0.3;
/// A group that is less busy has idle threads.
const SATURATED_SHARE: f64 = 0.9;
/// A live driver sends each worker a message more often.
const MAX_DRIVER_SILENCE: Duration = Duration::from_secs(6);

/// The unfinished queries of one class that this node knows of.
pub(crate) struct QueryQueue {
    class: WorkloadClass,
    max_latency_seconds: f64,
    entries: BTreeMap<QueryId, Entry>,
    /// The number of queries that this node is planning.
    pub(crate) planning_count: usize,
    pub(crate) demand: Demand,
    pub(crate) waiting: WaitingQueries,
    /// The estimates of the queries that have finished.
    finished_seconds: DecayingSum,
    /// The time for which this node has had batches of the class, as a share of its threads.
    busy_seconds: DecayingSum,
    heavy_panels: HeavyPanelLimit,
    /// The share of the threads that a higher class is expected to use.
    competing_share: f64,
    /// When the latest query of each recent shape was admitted.
    admitted_shapes: BTreeMap<u64, Instant>,
    refused_at: Option<Instant>,
    /// When a query last had to wait, or was nearly late.
    congested_at: Option<Instant>,
    /// When the first query of the current congestion did not fit.
    full_since: Option<Instant>,
    finished_at: Instant,
    heavy_finished_at: Option<Instant>,
}

struct Entry {
    label: QueryLabel,
    driver: NodeId,
    arrived_at: Instant,
    heard_at: Instant,
    /// The estimate, as of the last query of its shape that finished.
    cpu_seconds: f64,
    served_seconds: f64,
    /// The longest notable delay since its arrival that was not its own: the latency of a light
    /// query, or a period in which no query ended.
    shared_delay: Duration,
}

impl Entry {
    fn estimate_planned_seconds(&self) -> f64 {
        self.cpu_seconds / f64::from(self.label.thread_count.max(1))
    }

    fn estimate_total_seconds(&self) -> f64 {
        self.served_seconds.max(self.estimate_planned_seconds())
    }

    fn estimate_remaining_seconds(&self) -> f64 {
        let total_seconds = self.estimate_total_seconds();
        (total_seconds - self.served_seconds).max(total_seconds / 10.0)
    }
}

/// The work that a new query would wait for.
#[derive(Default)]
struct Backlog {
    seconds: f64,
    /// The sum of each query's work times its age.
    age_sum: f64,
}

impl Backlog {
    /// A query that `exceeds_limit` by itself cannot be protected. Lighter ones overtake it, so it
    /// delays a query by no more than `own_seconds`, which is that one's cost.
    fn add_query(&mut self, seconds: f64, age_seconds: f64, exceeds_limit: bool, own_seconds: f64) {
        if exceeds_limit {
            self.seconds += seconds.min(own_seconds);
        } else {
            self.seconds += seconds;
            self.age_sum += seconds * age_seconds;
        }
    }

    /// A long wait of little work shows a stall, which refusals would not end.
    fn predict_latency(&self, throughput: f64) -> f64 {
        let drain_seconds = self.seconds / throughput;
        let age_seconds = self.age_sum / self.seconds.max(f64::MIN_POSITIVE);
        drain_seconds + age_seconds.min(2.0 * drain_seconds)
    }
}

impl QueryQueue {
    pub(crate) fn new(context: &Context, class: WorkloadClass) -> Self {
        let objective_seconds = context.options.dashboard_latency_objective.as_secs_f64();
        let max_latency_seconds = match class {
            WorkloadClass::Dashboard => QUEUE_SHARE_OF_OBJECTIVE * objective_seconds,
            WorkloadClass::Analyst => MAX_ANALYST_LATENCY_SECONDS,
        };
        Self {
            class,
            max_latency_seconds,
            entries: BTreeMap::new(),
            planning_count: 0,
            demand: Demand::default(),
            waiting: WaitingQueries::new(context.options.dashboard_latency_objective),
            finished_seconds: DecayingSum::new(THROUGHPUT_TIME_CONSTANT),
            busy_seconds: DecayingSum::new(THROUGHPUT_TIME_CONSTANT),
            heavy_panels: HeavyPanelLimit::new(max_latency_seconds, objective_seconds),
            competing_share: 0.0,
            admitted_shapes: BTreeMap::new(),
            refused_at: None,
            congested_at: None,
            full_since: None,
            finished_at: context.now,
            heavy_finished_at: None,
        }
    }

    /// Adds a query, or notes that its driver is alive.
    pub(crate) fn add_query(
        &mut self,
        context: &Context,
        id: QueryId,
        label: QueryLabel,
        driver: NodeId,
    ) {
        let now = context.now;
        if let Some(entry) = self.entries.get_mut(&id) {
            (entry.label, entry.driver, entry.heard_at) = (label, driver, now);
            return;
        }
        let entry = Entry {
            label,
            driver,
            arrived_at: now,
            heard_at: now,
            cpu_seconds: context.costs.estimate_query_seconds(label.work),
            served_seconds: 0.0,
            shared_delay: Duration::ZERO,
        };
        self.heavy_panels.record_arrival(now, entry.estimate_total_seconds());
        self.entries.insert(id, entry);
        if self.admitted_shapes.insert(label.work.shape, now).is_none() {
            self.admitted_shapes.retain(|_, time| now < *time + ARRIVAL_TIME_CONSTANT);
        }
    }

    /// `service` is a compute time divided by this node's thread count.
    pub(crate) fn record_service(&mut self, id: QueryId, service: Duration) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.served_seconds += service.as_secs_f64();
        }
    }

    /// Notes that a higher class has used `share` of this node's threads for `elapsed`.
    pub(crate) fn record_competition(&mut self, share: f64, elapsed: Duration) {
        let weight = elapsed.div_duration_f64(COMPETITION_TIME_CONSTANT).min(1.0);
        self.competing_share += weight * (share - self.competing_share);
    }

    /// Notes that this class has had batches for `share` of this node's threads for `elapsed`. Returns the
    /// recent mean.
    pub(crate) fn record_occupancy(&mut self, now: Instant, share: f64, elapsed: Duration) -> f64 {
        self.busy_seconds.add_term(now, share * elapsed.as_secs_f64());
        self.busy_seconds.get_rate(now).min(1.0)
    }

    pub(super) fn has_query(&self, id: QueryId) -> bool {
        self.entries.contains_key(&id)
    }

    pub(crate) fn remove_driver(&mut self, driver: NodeId) {
        self.entries.retain(|_, entry| entry.driver != driver);
    }

    pub(crate) fn finish_query(&mut self, context: &Context, id: QueryId) {
        let now = context.now;
        let previous_end = std::mem::replace(&mut self.finished_at, now);
        self.record_shared_delay(now, previous_end);
        let Some(entry) = self.entries.remove(&id) else { return };
        for other in self.entries.values_mut() {
            if other.label.work.shape == entry.label.work.shape {
                other.cpu_seconds = context.costs.estimate_query_seconds(other.label.work);
            }
        }
        if now < entry.heard_at + MAX_DRIVER_SILENCE {
            let total_seconds = entry.estimate_total_seconds();
            self.finished_seconds.add_term(now, total_seconds);
            if (now - entry.arrived_at).as_secs_f64() > MAX_DELAY_SHARE * self.max_latency_seconds {
                self.congested_at = Some(now);
            }
            if self.heavy_panels.is_heavy(total_seconds) {
                if self.is_entry_late(context, &entry) {
                    let has_shared = self.heavy_finished_at > Some(entry.arrived_at)
                        || (self.entries.values())
                            .any(|it| self.heavy_panels.is_heavy(it.estimate_total_seconds()));
                    self.heavy_panels.record_late_query(
                        now,
                        entry.label.work.shape,
                        total_seconds,
                        has_shared,
                    );
                }
                self.heavy_finished_at = Some(now);
            } else {
                self.record_shared_delay(now, entry.arrived_at);
            }
        }
    }

    fn record_shared_delay(&mut self, now: Instant, started_at: Instant) {
        if (now - started_at).as_secs_f64() > self.max_latency_seconds / 2.0 {
            for entry in self.entries.values_mut() {
                entry.shared_delay = entry.shared_delay.max(now - started_at.max(entry.arrived_at));
            }
        }
    }

    /// See [`HeavyPanelLimit::is_late`].
    fn is_entry_late(&self, context: &Context, entry: &Entry) -> bool {
        let shared_delay = (self.entries.values())
            .filter(|other| !self.heavy_panels.is_heavy(other.estimate_total_seconds()))
            .map(|other| context.now - other.arrived_at)
            .fold(entry.shared_delay, Duration::max);
        self.heavy_panels.is_late(context.now - entry.arrived_at, shared_delay)
    }

    /// Returns whether this node has recently refused a query.
    pub(crate) fn is_overloaded(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|time| {
            (now - time).as_secs_f64() < OVERLOAD_LIFETIME * self.max_latency_seconds
        })
    }

    /// Returns whether a query should be judged like the lightest, because its shape has long had no
    /// turn. Lighter queries keep an overloaded queue too full for a heavy one.
    pub(super) fn is_starved(
        &self,
        context: &Context,
        work: Work,
        own_seconds: Option<f64>,
    ) -> bool {
        self.class == WorkloadClass::Dashboard
            && self.is_overloaded(context.now)
            && own_seconds < Some(self.max_latency_seconds / 2.0)
            && context.costs.is_query_known(work)
            && self
                .admitted_shapes
                .get(&work.shape)
                .is_none_or(|&time| context.now >= time + ARRIVAL_TIME_CONSTANT)
    }

    /// Returns whether queries are being refused, have to wait, or are nearly late.
    pub(crate) fn is_congested(&self, now: Instant) -> bool {
        self.is_overloaded(now)
            || self
                .congested_at
                .is_some_and(|it| (now - it).as_secs_f64() < self.max_latency_seconds)
    }

    /// Returns the busy error for a heavy dashboard query that would wait for other heavy ones. That
    /// refusal starts no overload, because lighter queries still fit.
    pub(super) fn check_heavy_panel(
        &self,
        context: &Context,
        work: Work,
        estimated_seconds: f64,
    ) -> Result<()> {
        if self.class != WorkloadClass::Dashboard {
            return Ok(());
        }
        let entries =
            self.entries.values().filter(|entry| context.now < entry.heard_at + MAX_DRIVER_SILENCE);
        // The estimate for a shape that has never finished is a guess, unlike the time that it has run.
        let is_known = context.costs.is_query_known(work);
        let own_seconds = (entries.clone())
            .filter(|entry| entry.label.work.shape == work.shape)
            .map(|entry| {
                let size_ratio = work.input_bytes as f64 / entry.label.work.input_bytes as f64;
                entry.served_seconds * size_ratio.min(1.0)
            })
            .fold(if is_known { estimated_seconds } else { 0.0 }, f64::max);
        let heavy_entries =
            entries.filter(|entry| self.heavy_panels.is_heavy(entry.estimate_total_seconds()));
        let overdue_count = (heavy_entries.clone())
            .filter(|entry| entry.label.work.shape == work.shape)
            .filter(|entry| self.is_entry_late(context, entry))
            .count();
        let heavy_seconds = heavy_entries
            // A much heavier query is overtaken, so it adds no more than this one's cost.
            .map(|entry| entry.estimate_remaining_seconds().min(own_seconds))
            .sum::<f64>();
        let correction =
            if self.is_overloaded(context.now) { OVERLOADED_HEAVY_FACTOR } else { 1.0 };
        let backlog = HeavyBacklog { seconds: correction * heavy_seconds, overdue_count };
        self.heavy_panels.check_room(context.now, work.shape, own_seconds, backlog)
    }

    /// Returns whether a query of `own_seconds` fits, or the busy error if it may not wait for that.
    /// `own_seconds` is `None` before planning.
    pub(super) fn check_room(
        &mut self,
        context: &Context,
        user: UserKey,
        own_seconds: Option<f64>,
        waiting_since: Instant,
    ) -> Result<bool> {
        let now = context.now;
        self.entries.retain(|_, entry| now < entry.heard_at + MAX_DRIVER_SILENCE);
        let planning_count = if own_seconds.is_none() { self.planning_count } else { 0 };
        let query_count = self.entries.len() + planning_count;
        let free_count = MAX_QUERY_LIMIT.saturating_sub(query_count);
        let own_seconds = own_seconds.unwrap_or(0.0);
        let (latency_seconds, limit) = match self.class {
            WorkloadClass::Dashboard => (
                self.predict_dashboard_delay(context, own_seconds),
                (MAX_DELAY_SHARE * self.max_latency_seconds)
                    .min(self.max_latency_seconds - (now - waiting_since).as_secs_f64()),
            ),
            WorkloadClass::Analyst => {
                self.check_analyst_count(user, free_count)?;
                (self.predict_analyst_latency(context, own_seconds), self.max_latency_seconds)
            }
        };
        let is_tolerable =
            own_seconds < SMALL_ANALYST_QUERY_SECONDS || latency_seconds < 2.0 * limit;
        let min_query_limit = if self.is_overloaded(now) { 1 } else { MIN_QUERY_LIMIT };
        let planning_seconds = PLANNING_SECONDS * planning_count as f64;
        if free_count > 0 && planning_seconds < self.max_latency_seconds {
            if query_count < min_query_limit
                || latency_seconds < limit * self.compute_idle_factor(context)
                || is_tolerable && self.is_below_fair_share(user)
            {
                return Ok(true);
            }
            if !self.is_congested(now) || self.full_since.is_none() {
                self.full_since = Some(now);
            }
            self.congested_at = Some(now);
            if self.class == WorkloadClass::Dashboard
                && self.waiting.may_wait(now, waiting_since, own_seconds)
            {
                return Ok(false);
            }
        }
        let message = format!(
            "the cluster is busy: {query_count} {} queries are waiting, with about {:.1} s of work",
            self.class,
            latency_seconds.max(planning_seconds),
        );
        Err(Error::new(ErrorKind::Busy, message))
    }

    /// Notes that [`Self::check_room`] has refused a query, whose `work` is `None` before planning.
    pub(super) fn record_refusal(&mut self, context: &Context, work: Option<Work>) {
        work.inspect(|&work| self.waiting.record_refusal(context, work));
        self.refused_at = Some(context.now);
    }

    /// Returns the factor by which the limit rises while the group is not busy. A delay is then due to a
    /// few nodes or queries, which a refusal would not relieve. The measure lags behind a burst, so it
    /// applies only once the queue has been full for that long.
    fn compute_idle_factor(&self, context: &Context) -> f64 {
        let is_measured = self.is_congested(context.now)
            && self.full_since.is_some_and(|it| context.now > it + THROUGHPUT_TIME_CONSTANT);
        if self.class != WorkloadClass::Dashboard || !is_measured {
            return 1.0;
        }
        let group = context.peers.get_eligible(context.peers.get_local_group(self.class));
        (SATURATED_SHARE / context.loads.compute_busy_share(group)).clamp(1.0, 2.0).powi(2)
    }

    /// The estimates do not see a query that computes much on little input.
    fn check_analyst_count(&self, user: UserKey, free_count: usize) -> Result<()> {
        let user_count = self.entries.values().filter(|it| it.label.user.id == user.id).count();
        if user_count == 0 || FREE_ENTRIES_PER_ANALYST_QUERY * user_count < free_count {
            return Ok(());
        }
        let message = format!("the cluster is busy: {user_count} queries of this user are waiting");
        Err(Error::new(ErrorKind::Busy, message))
    }

    /// Returns the time for which the unfinished queries would delay a new one. Their estimates are
    /// divided by the rate at which estimates have just been finished, so a common error cancels, and
    /// so does a resource that is scarcer than the threads.
    fn predict_dashboard_delay(&self, context: &Context, own_seconds: f64) -> f64 {
        let (now, own_yield_seconds) = (context.now, compute_yield_seconds(own_seconds));
        let mut backlog = Backlog::default();
        for entry in self.entries.values() {
            let total_seconds = entry.estimate_total_seconds();
            // A query that has exceeded its estimate is expected to exceed it by as much again.
            let remaining_seconds = (entry.estimate_remaining_seconds())
                .max(entry.served_seconds - entry.estimate_planned_seconds());
            let age_seconds = (now - entry.arrived_at).as_secs_f64();
            let lead_seconds =
                age_seconds + own_yield_seconds - compute_yield_seconds(total_seconds);
            let service =
                Duration::try_from_secs_f64(lead_seconds).map(Priority::compute_service_limit);
            // A query that the new one overtakes is delayed by the new one's cost.
            let seconds = (service.unwrap_or_default().as_secs_f64() - entry.served_seconds)
                .clamp(remaining_seconds.min(own_seconds), remaining_seconds);
            let exceeds_limit = total_seconds > self.max_latency_seconds;
            backlog.add_query(seconds, age_seconds, exceeds_limit, own_seconds);
        }
        let busy_share = self.busy_seconds.get_rate(now).max(MIN_THROUGHPUT);
        let throughput = (self.finished_seconds.get_rate(now) / busy_share).max(MIN_THROUGHPUT);
        let delay_seconds = backlog.predict_latency(throughput);
        // A heavy query fits only behind little work. In an overload, lighter ones keep overtaking it.
        let own_delay_seconds = own_seconds / throughput;
        delay_seconds
            + match self.is_overloaded(now) {
                true => 2.0 * own_delay_seconds + own_yield_seconds,
                false => own_delay_seconds.min(delay_seconds),
            }
    }

    fn predict_analyst_latency(&self, context: &Context, own_seconds: f64) -> f64 {
        let own_seconds = own_seconds.min(self.max_latency_seconds / 2.0);
        let mut backlog = Backlog { seconds: own_seconds, age_sum: 0.0 };
        for entry in self.entries.values() {
            backlog.add_query(
                entry.estimate_remaining_seconds(),
                (context.now - entry.arrived_at).as_secs_f64(),
                entry.estimate_total_seconds() > self.max_latency_seconds,
                own_seconds,
            );
        }
        backlog.predict_latency((1.0 - self.competing_share).max(ANALYST_SHARE))
    }

    /// Shares take turns, and so do the analysts of a team. One with under half of its part of the work
    /// does not wait for another's queue.
    fn is_below_fair_share(&self, user: UserKey) -> bool {
        let share = user.get_share(self.class);
        let mut share_seconds = BTreeMap::from([(share, 0.0)]);
        let mut member_seconds = BTreeMap::from([(user.id, 0.0)]);
        for entry in self.entries.values() {
            let (other, seconds) = (entry.label.user, entry.estimate_total_seconds());
            *share_seconds.entry(other.get_share(self.class)).or_default() += seconds;
            if self.class == WorkloadClass::Analyst && other.get_share(self.class) == share {
                *member_seconds.entry(other.id).or_default() += seconds;
            }
        }
        let total_weight: f64 = share_seconds.keys().map(|it| f64::from(it.weight)).sum();
        let total_seconds: f64 = share_seconds.values().sum();
        let fair_seconds = total_seconds * f64::from(share.weight) / total_weight;
        2.0 * share_seconds[&share] < fair_seconds
            || member_seconds.len() > 1
                && 2.0 * member_seconds[&user.id] < fair_seconds / member_seconds.len() as f64
    }
}
