//! The unfinished queries of one class, and whether another may start behind them.
//!
//! A quantity of work is expressed as the seconds for which it occupies all threads that share it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shoal_core::{Error, ErrorKind, NodeId, QueryId, Result, UserKey, WorkloadClass};

use super::arrivals::RecentArrivals;
use super::demand::{DecayingSum, Demand};
use super::late_budget::{LateBudget, LateQuery};
use super::probation::{DEADLINE_SHARE, report_late_query};
use super::spare_drivers::{find_driver_in_group, find_driver_in_spare_zone};
use super::waiting::WaitingQueries;
use crate::context::Context;
use crate::costs::{Work, compute_yield_seconds};
use crate::message::QueryLabel;
use crate::options::DEFAULT_OBJECTIVE;

/// A dashboard query starts if it would wait for the threads for under this share of the objective.
pub(super) const MAX_WAIT_SHARE: f64 = 0.45;
/// A dashboard query is heavy if it needs more than this share of the objective.
const HEAVY_SHARE: f64 = 0.15;
/// One that is known to need more than this share may be refused without a probation.
const MIN_UNTRIED_SHARE: f64 = 0.25;
/// Lighter queries leave one that waits about half of the threads.
pub(super) const CONTENTION_FACTOR: f64 = 2.0;
/// The messages of this many dashboard queries for each thread delay a node as much as the longest wait.
const MAX_QUERIES_PER_THREAD: u32 = 48;
/// A smaller node counts as having this many threads, because it knows of its whole group's queries.
const MIN_COUNTED_THREADS: u32 = 4;
/// Without probation nothing corrects an estimate that is too low, so the backlog counts this many times.
const ESTIMATE_SAFETY_FACTOR: f64 = 2.5;
/// The same for all dashboard queries in an overload. A longer queue would then never drain, and would only
/// add its wait to each query.
const OVERLOAD_FACTOR: f64 = 7.0;
/// The share of an overloaded group's time that heavy queries get.
const OVERLOAD_HEAVY_SHARE: f64 = 0.25;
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
/// What the executor gives analysts while both classes wait.
const ANALYST_SHARE: f64 = 0.125;
const COMPETITION_TIME_CONSTANT: Duration = Duration::from_secs(3);
const OCCUPANCY_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// A live driver sends each worker a message more often.
const MAX_DRIVER_SILENCE: Duration = Duration::from_secs(6);

/// The unfinished queries of one class that this node knows of.
pub(crate) struct QueryQueue {
    class: WorkloadClass,
    objective_seconds: f64,
    /// The longest delay that a new query may have.
    max_latency_seconds: f64,
    entries: BTreeMap<QueryId, Entry>,
    /// The number of queries that this node is planning.
    pub(crate) planning_count: usize,
    pub(crate) demand: Demand,
    pub(crate) waiting: WaitingQueries,
    /// The number of entries that were ever added.
    pub(super) arrival_count: u64,
    recent_arrivals: RecentArrivals,
    late_budget: LateBudget,
    /// The time for which this node has had batches of the class, as a share of its threads.
    busy_seconds: DecayingSum,
    /// The share of the threads that a higher class is expected to use.
    competing_share: f64,
    refused_at: Option<Instant>,
    /// When a query last had to wait, or was nearly late.
    congested_at: Option<Instant>,
    /// When the first query of the current congestion had to wait.
    full_since: Option<Instant>,
    /// When a query last finished.
    finished_at: Instant,
    /// When the last heavy query's work will be [`OVERLOAD_HEAVY_SHARE`] of the time since its arrival.
    next_heavy_at: Instant,
}

struct Entry {
    label: QueryLabel,
    driver: NodeId,
    arrived_at: Instant,
    heard_at: Instant,
    /// The estimate, as of the last query of its shape that finished.
    cpu_seconds: f64,
    served_seconds: f64,
    /// The longest period since its arrival in which no query finished.
    stall_time: Duration,
}

impl Entry {
    fn estimate_planned_seconds(&self) -> f64 {
        (self.cpu_seconds / f64::from(self.label.thread_count.max(1)))
            .max(self.label.measured_seconds.into())
    }

    fn get_measured_seconds(&self) -> f64 {
        self.served_seconds.max(self.label.measured_seconds.into())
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
            WorkloadClass::Dashboard => MAX_WAIT_SHARE * objective_seconds,
            WorkloadClass::Analyst => MAX_ANALYST_LATENCY_SECONDS,
        };
        Self {
            class,
            objective_seconds,
            max_latency_seconds,
            entries: BTreeMap::new(),
            planning_count: 0,
            demand: Demand::default(),
            waiting: WaitingQueries::new(context.options.dashboard_latency_objective),
            arrival_count: 0,
            recent_arrivals: RecentArrivals::default(),
            late_budget: LateBudget::new(context.now),
            busy_seconds: DecayingSum::new(OCCUPANCY_TIME_CONSTANT),
            competing_share: 0.0,
            refused_at: None,
            congested_at: None,
            full_since: None,
            finished_at: context.now,
            next_heavy_at: context.now,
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
            stall_time: Duration::ZERO,
        };
        if self.entries.is_empty() {
            // A dashboard that refreshes sooner has finished before the deadline of a probation.
            let min_idle_seconds = DEADLINE_SHARE * self.objective_seconds;
            self.recent_arrivals.end_burst(now, min_idle_seconds, MIN_QUERY_LIMIT);
        }
        self.entries.insert(id, entry);
        self.arrival_count += 1;
        self.late_budget.record_arrival(now);
        self.recent_arrivals.record_arrival(now);
    }

    /// Adds a query of this node that has waited for admission `since` then.
    pub(super) fn add_waited_query(
        &mut self,
        context: &Context,
        id: QueryId,
        label: QueryLabel,
        since: Instant,
    ) {
        self.add_query(context, id, label, context.node_id);
        self.entries.entry(id).and_modify(|entry| entry.arrived_at = since);
    }

    pub(crate) fn rename_query(&mut self, from: QueryId, to: QueryId) {
        if let Some(entry) = self.entries.remove(&from) {
            self.entries.insert(to, entry);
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

    pub(super) fn find_arrival(&self, id: QueryId) -> Option<Instant> {
        self.entries.get(&id).map(|entry| entry.arrived_at)
    }

    pub(super) fn count_queries(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn remove_driver(&mut self, driver: NodeId) {
        self.entries.retain(|_, entry| entry.driver != driver);
    }

    /// Excludes a pause of this process from the ages of the queries.
    pub(crate) fn handle_local_pause(&mut self, duration: Duration) {
        self.entries.values_mut().for_each(|entry| entry.arrived_at += duration);
        self.waiting.handle_local_pause(duration);
    }

    pub(crate) fn finish_query(&mut self, context: &Context, id: QueryId) {
        let now = context.now;
        let previous_end = std::mem::replace(&mut self.finished_at, now);
        for entry in self.entries.values_mut() {
            entry.stall_time = entry.stall_time.max(now - previous_end.max(entry.arrived_at));
        }
        let Some(entry) = self.entries.remove(&id) else { return };
        let total_seconds = entry.get_measured_seconds();
        // One that was refused early has used little.
        if self.is_heavy(total_seconds) && 2.0 * entry.served_seconds > total_seconds {
            let period_seconds = total_seconds.min(self.objective_seconds) / OVERLOAD_HEAVY_SHARE;
            self.next_heavy_at = entry.arrived_at + Duration::from_secs_f64(period_seconds);
        }
        for other in self.entries.values_mut() {
            if other.label.work.shape == entry.label.work.shape {
                other.cpu_seconds = context.costs.estimate_query_seconds(other.label.work);
            }
        }
        if now < entry.heard_at + MAX_DRIVER_SILENCE {
            let latency_seconds = (now - entry.arrived_at).as_secs_f64();
            if latency_seconds > self.max_latency_seconds {
                self.congested_at = Some(now);
            }
            // A stall of the store or of a peer is not charged, unless the query's cost can explain it.
            let is_oversized =
                CONTENTION_FACTOR * entry.estimate_total_seconds() > self.objective_seconds;
            let stall_seconds = if is_oversized { 0.0 } else { entry.stall_time.as_secs_f64() };
            if latency_seconds - stall_seconds > self.objective_seconds {
                self.late_budget.record_late_query();
            }
        }
    }

    /// Returns whether this node has recently refused a query.
    pub(crate) fn is_overloaded(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|time| {
            (now - time).as_secs_f64() < OVERLOAD_LIFETIME * self.max_latency_seconds
        })
    }

    /// Returns whether queries are being refused, have to wait, or are nearly late.
    pub(crate) fn is_congested(&self, now: Instant) -> bool {
        self.is_overloaded(now)
            || self
                .congested_at
                .is_some_and(|it| (now - it).as_secs_f64() < self.max_latency_seconds)
    }

    /// Returns whether more than one dashboard's queries have arrived in about the last 10 s.
    pub(crate) fn is_shared(&self, now: Instant) -> bool {
        self.recent_arrivals.count_queries(now).max(self.entries.len() as f64)
            > MIN_QUERY_LIMIT as f64
    }

    pub(super) fn is_heavy(&self, total_seconds: f64) -> bool {
        total_seconds > HEAVY_SHARE * self.objective_seconds
    }

    /// Returns the remaining work of the queries that have proved heavy, and precede the one of `label`.
    pub(super) fn sum_earlier_heavy_work(
        &self,
        label: &QueryLabel,
        id: QueryId,
        own_seconds: f64,
    ) -> f64 {
        let is_earlier = |(other_id, other): &(&QueryId, &Entry)| {
            **other_id != id && (other.label.priority, **other_id) < (label.priority, id)
        };
        (self.entries.iter().filter(is_earlier).map(|(_, entry)| entry))
            .filter(|it| self.is_heavy(it.get_measured_seconds()))
            .map(|it| it.estimate_remaining_seconds().min(own_seconds))
            .sum()
    }

    /// Returns the busy error for a heavy dashboard query that cannot run on probation, and by its estimate
    /// would be late. That starts no overload, because lighter queries still fit.
    pub(super) fn check_heavy_estimate(
        &self,
        context: &Context,
        id: QueryId,
        work: Work,
        estimated_seconds: f64,
    ) -> Result<()> {
        // The unfinished queries of a new shape are the only evidence of its cost.
        let is_new = !context.costs.is_query_known(work);
        let own_seconds = (self.entries.values())
            .filter(|it| is_new && it.label.work.shape == work.shape)
            .map(|it| {
                let size_ratio = work.input_bytes as f64 / it.label.work.input_bytes as f64;
                it.get_measured_seconds() * size_ratio.min(1.0)
            })
            .fold(estimated_seconds, f64::max);
        let earlier_seconds = self.sum_heavy_estimates(own_seconds);
        let queue_seconds = earlier_seconds + self.measure_wait(context);
        let is_admitted = self.class != WorkloadClass::Dashboard
            || !self.is_heavy(own_seconds)
            || !self.is_shared(context.now)
            || CONTENTION_FACTOR * (own_seconds + queue_seconds)
                < DEADLINE_SHARE * self.objective_seconds
            || earlier_seconds == 0.0 && self.allows_late_query(context, id, LateQuery::Oversized);
        if is_admitted { Ok(()) } else { Err(report_late_query(own_seconds, queue_seconds)) }
    }

    /// Returns the busy error for a query that needs at least `min_seconds`, if its probation would end in
    /// that error because of other queries. An idle group starts it, so a wrong estimate is corrected.
    pub(super) fn check_heavy_slot(&self, context: &Context, min_seconds: f64) -> Result<()> {
        if min_seconds < MIN_UNTRIED_SHARE * self.objective_seconds || !self.is_shared(context.now)
        {
            return Ok(());
        }
        let queue_seconds = self.sum_heavy_estimates(min_seconds) + self.measure_wait(context);
        let seconds = min_seconds + CONTENTION_FACTOR * queue_seconds;
        if queue_seconds > 0.0 && seconds > self.objective_seconds {
            return Err(report_late_query(min_seconds, queue_seconds));
        }
        Ok(())
    }

    /// A much heavier query is overtaken, so it adds no more than `own_seconds`.
    fn sum_heavy_estimates(&self, own_seconds: f64) -> f64 {
        let heavy_entries =
            self.entries.values().filter(|it| self.is_heavy(it.estimate_total_seconds()));
        heavy_entries.map(|it| it.estimate_remaining_seconds().min(own_seconds)).sum()
    }

    /// Returns whether the query `id` may run although it will miss the objective.
    pub(super) fn allows_late_query(
        &self,
        context: &Context,
        id: QueryId,
        kind: LateQuery,
    ) -> bool {
        let now = context.now;
        let is_overdue = |(other_id, entry): &(&QueryId, &Entry)| {
            **other_id != id
                && (now - entry.arrived_at).as_secs_f64() > DEADLINE_SHARE * self.objective_seconds
        };
        let is_busy = match kind {
            LateQuery::Oversized => self.is_congested(now),
            _ => self.is_overloaded(now) || self.is_heavy(self.measure_wait(context)),
        };
        !is_busy
            && self.late_budget.has_credit(kind, self.entries.iter().filter(is_overdue).count())
    }

    /// Returns the seconds by which the group's median node is behind with dashboards' batches.
    pub(super) fn measure_wait(&self, context: &Context) -> f64 {
        let group = context.peers.get_eligible(context.peers.get_local_group(self.class));
        context.loads.compute_median_wait(context.now, context.node_id, group)
    }

    /// Returns a node that has room for a dashboard query, if this node or its zone has none.
    pub(crate) fn find_spare_driver(&self, context: &Context, key: u64) -> Option<NodeId> {
        if self.class != WorkloadClass::Dashboard {
            return None;
        }
        let has_room = !self.is_overloaded(context.now) && self.waiting.count_queries() == 0;
        let remote_driver = if has_room { None } else { find_driver_in_spare_zone(context, key) };
        remote_driver.or_else(|| find_driver_in_group(context, key))
    }

    /// Returns how busy the group's busiest node is.
    pub(super) fn measure_busy_share(&self, context: &Context) -> f64 {
        let group = context.peers.get_eligible(context.peers.get_local_group(self.class));
        context.loads.find_max_busy_share(group)
    }

    /// Returns whether a query of `own_seconds` may start, or the busy error if it may not wait for that.
    /// `own_seconds` is `None` before planning.
    pub(super) fn check_room(
        &mut self,
        context: &Context,
        user: UserKey,
        own_seconds: Option<f64>,
        is_refusable: bool,
        waiting_since: Instant,
    ) -> Result<bool> {
        let now = context.now;
        self.entries.retain(|_, entry| now < entry.heard_at + MAX_DRIVER_SILENCE);
        let is_planned = own_seconds.is_some();
        let planning_count = if is_planned { 0 } else { self.planning_count };
        let query_count = self.entries.len() + planning_count;
        let free_count = MAX_QUERY_LIMIT.saturating_sub(query_count);
        let own_seconds = own_seconds.unwrap_or(0.0);
        let latency_seconds = match self.class {
            // It may need no task, like an evaluator's answer.
            WorkloadClass::Dashboard if !is_planned => 0.0,
            WorkloadClass::Dashboard if self.has_turn(now, own_seconds) => {
                self.estimate_dashboard_wait(context, 0.0)
            }
            WorkloadClass::Dashboard => self
                .estimate_dashboard_wait(context, own_seconds)
                .max(self.weigh_backlog(context, own_seconds, is_refusable)),
            WorkloadClass::Analyst => {
                self.check_analyst_count(user, free_count)?;
                self.predict_analyst_latency(context, own_seconds)
            }
        };
        let limit = self.max_latency_seconds;
        let is_tolerable =
            own_seconds < SMALL_ANALYST_QUERY_SECONDS || latency_seconds < 2.0 * limit;
        // Beside other dashboards, only a probation could keep that many from being late.
        let is_final = self.class == WorkloadClass::Dashboard && !is_refusable;
        let is_limited = self.is_overloaded(now) || is_final && self.is_shared(now);
        let min_query_limit = if is_limited { 1 } else { MIN_QUERY_LIMIT };
        let mut planning_seconds =
            PLANNING_SECONDS * planning_count.saturating_sub(self.waiting.count_queries()) as f64;
        if self.class == WorkloadClass::Dashboard && self.is_overloaded(now) {
            planning_seconds *= OVERLOAD_FACTOR * self.compute_busy_factor(context);
        }
        if free_count > 0 && planning_seconds < limit {
            if query_count < min_query_limit
                || latency_seconds < limit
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

    /// Notes that a query was refused for its wait. Its `work` is `None` before planning.
    pub(super) fn record_refusal(&mut self, context: &Context, work: Option<Work>) {
        work.inspect(|&work| self.waiting.record_refusal(context, work));
        self.refused_at = Some(context.now);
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

    /// Returns the time for which a new query would wait for the threads: that of the earlier ones, plus
    /// its own yield. So the heaviest are the first that do not start, and a lookup is the last.
    fn estimate_dashboard_wait(&self, context: &Context, own_seconds: f64) -> f64 {
        let thread_count = context.peers.get_thread_count(context.node_id).max(MIN_COUNTED_THREADS);
        // The measured wait lags behind a burst, and the number of queries does not.
        let count_share =
            self.entries.len() as f64 / f64::from(MAX_QUERIES_PER_THREAD * thread_count);
        self.measure_wait(context).max(count_share * self.max_latency_seconds)
            + self.compute_own_yield(own_seconds)
    }

    /// A shorter objective must leave an idle group room for the longest yield.
    fn compute_own_yield(&self, own_seconds: f64) -> f64 {
        compute_yield_seconds(own_seconds)
            * (self.objective_seconds / DEFAULT_OBJECTIVE.as_secs_f64()).min(1.0)
    }

    /// Returns the estimated work that delays a query of `own_seconds`, weighted so that its limit is that of
    /// the wait. Unlike the measured wait it does not lag behind the arrivals, so it can be kept short.
    fn weigh_backlog(&self, context: &Context, own_seconds: f64, is_refusable: bool) -> f64 {
        let factor = match self.is_overloaded(context.now) {
            true => OVERLOAD_FACTOR,
            false if is_refusable => return 0.0,
            false => ESTIMATE_SAFETY_FACTOR,
        };
        // A query overtakes heavier ones, so the heaviest are the first that do not start.
        let estimate_delay = |entry: &Entry| {
            let cost_ratio = (own_seconds / entry.estimate_total_seconds()).min(1.0);
            entry.estimate_remaining_seconds() * cost_ratio.powi(2)
        };
        let backlog_seconds: f64 = self.entries.values().map(estimate_delay).sum();
        factor * backlog_seconds * self.compute_busy_factor(context)
    }

    /// Returns whether a query of `own_seconds` starts in an overload although lighter ones fill the threads.
    /// That is one heavy query at a time, and one other that costs over twice as much as the rest.
    fn has_turn(&self, now: Instant, own_seconds: f64) -> bool {
        let mut totals = self.entries.values().map(Entry::estimate_total_seconds);
        match self.is_heavy(own_seconds) {
            _ if !self.is_overloaded(now) => false,
            true => self.is_heavy_share_free(now) && !totals.any(|it| self.is_heavy(it)),
            false => totals.all(|it| self.is_heavy(it) || 2.0 * it < own_seconds),
        }
    }

    /// Returns whether the finished heavy queries have used less than [`OVERLOAD_HEAVY_SHARE`].
    pub(super) fn is_heavy_share_free(&self, now: Instant) -> bool {
        now >= self.next_heavy_at
    }

    /// Returns a weight for estimates, which falls steeply while the group has idle threads. The unfinished
    /// queries are then stalled, which a refusal would not relieve. The busy share lags behind a burst, so it
    /// applies only once the queue has been full for [`OCCUPANCY_TIME_CONSTANT`].
    fn compute_busy_factor(&self, context: &Context) -> f64 {
        let is_measured = self.is_congested(context.now)
            && self.full_since.is_some_and(|it| context.now > it + OCCUPANCY_TIME_CONSTANT);
        if !is_measured {
            return 1.0;
        }
        let group = context.peers.get_eligible(context.peers.get_local_group(self.class));
        context.loads.compute_mean_busy_share(group).powi(6).max(OVERLOAD_FACTOR.recip())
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
    pub(super) fn is_below_fair_share(&self, user: UserKey) -> bool {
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
