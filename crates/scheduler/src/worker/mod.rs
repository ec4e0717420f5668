//! Claims work from drivers when this node has room for it, and runs it under leases.

mod occupancy;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shoal_core::{
    Assignment, AttemptError, AttemptId, NodeId, Priority, QueryId, StageIndex, UserKey,
    WorkloadClass,
};

use self::occupancy::{
    Attempt, IO_WAIT_THRESHOLD, Occupancy, PendingClaim, compute_room, sum_remaining_times,
};
use crate::admission::{QueryQueue, QueryQueues};
use crate::context::Context;
use crate::message::{
    Claim, Grant, GrantedLease, Offer, OfferKind, QueryLabel, Renewal, ToDriver, ToWorker,
};
use crate::{Action, FinishedAttempt};

pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// Outputs outlive their driver by this long, so that the next driver can use them.
const RETENTION_PERIOD: Duration = Duration::from_secs(30);
/// An offer whose claim is unanswered for this long is forgotten. A live driver repeats it.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(400);
/// An analyst's query that has had less compute time on this node always gets a batch.
const SMALL_QUERY_TIME: Duration = Duration::from_millis(100);
const PROGRESS_RESOLUTION: Duration = Duration::from_millis(1);

pub(crate) struct Worker {
    thread_count: u32,
    queries: BTreeMap<QueryId, QueryState>,
    offers: BTreeMap<OfferKey, OpenOffer>,
    attempts: BTreeMap<AttemptId, Attempt>,
    /// The time up to which the progress of `attempts` has been estimated.
    advanced_at: Instant,
    /// The highest sequence number granted by each driver. An attempt ID must never run twice,
    /// because the two outputs could differ, so a repeated grant is ignored.
    granted_sequences: BTreeMap<NodeId, u64>,
    /// The preferred offers that were received during this event.
    unanswered_offers: Vec<OfferKey>,
    queues: QueryQueues,
    /// The compute time that each user with an analyst's query has received, from a common origin.
    user_service: BTreeMap<UserKey, Duration>,
    /// Whether an offer or an attempt has changed since the offers were last answered.
    has_changed: bool,
    next_timeout: Option<Instant>,
    /// No query's retention period ends before this time.
    next_expiry_at: Option<Instant>,
}

struct QueryState {
    fragments: BTreeMap<StageIndex, Bytes>,
    arrived_at: Instant,
    retained_until: Instant,
    label: QueryLabel,
    /// The total of its finished attempts on this node.
    compute_time: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct OfferKey {
    priority: Priority,
    query_id: QueryId,
    driver: NodeId,
}

struct OpenOffer {
    offer: Offer,
    /// Since when the query has had tasks for this node without a break.
    opened_at: Instant,
    /// As of the last change of the service of the query or its user.
    rank: Rank,
    pending_claim: Option<PendingClaim>,
}

/// The order in which queries are served: least service first, by user and then by query.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    class: WorkloadClass,
    /// `None` for a dashboard.
    user_service: Option<Duration>,
    query_rank: u64,
    query_id: QueryId,
    user: UserKey,
}

impl Worker {
    pub(crate) fn new(context: &Context) -> Self {
        Self {
            thread_count: context.peers.get_local().thread_count,
            queries: BTreeMap::new(),
            offers: BTreeMap::new(),
            attempts: BTreeMap::new(),
            advanced_at: context.now,
            granted_sequences: BTreeMap::new(),
            unanswered_offers: Vec::new(),
            queues: [WorkloadClass::Dashboard, WorkloadClass::Analyst]
                .map(|class| QueryQueue::new(context, class)),
            user_service: BTreeMap::new(),
            has_changed: false,
            next_timeout: None,
            next_expiry_at: None,
        }
    }

    pub(crate) fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub(crate) fn get_queue(&self, class: WorkloadClass) -> &QueryQueue {
        &self.queues[class as usize]
    }

    pub(crate) fn get_queues(&mut self) -> &mut QueryQueues {
        &mut self.queues
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        driver: NodeId,
        query_id: QueryId,
        message: ToWorker,
    ) {
        self.has_changed |= !matches!(message, ToWorker::Ping | ToWorker::Retain(_));
        match message {
            ToWorker::Offer(label, offer) => {
                self.retain_query(context, query_id, label, driver);
                let key = OfferKey { priority: label.priority, query_id, driver };
                let pending_claim = self.offers.get(&key).and_then(|open| open.pending_claim);
                self.open_offer(context.now, key, offer, pending_claim);
                if offer.kind == OfferKind::Preferred {
                    self.unanswered_offers.push(key);
                }
            }
            ToWorker::Grant(label, grant) => {
                self.retain_query(context, query_id, label, driver);
                self.handle_grant(context, driver, query_id, grant);
            }
            ToWorker::Revoke(attempts) => {
                for attempt_id in attempts {
                    self.attempts.remove(&attempt_id);
                    context.emit(Action::AbortAttempt(query_id, attempt_id));
                }
            }
            ToWorker::Ping => context.send(driver, query_id, ToDriver::Renew(Vec::new())),
            ToWorker::Retain(label) => self.retain_query(context, query_id, label, driver),
        }
    }

    pub(crate) fn retain_query(
        &mut self,
        context: &Context,
        query_id: QueryId,
        label: QueryLabel,
        driver: NodeId,
    ) {
        let (retained_until, class) = (context.now + RETENTION_PERIOD, label.priority.class);
        let (fragments, compute_time) = Default::default();
        let state =
            QueryState { fragments, arrived_at: context.now, retained_until, label, compute_time };
        self.next_expiry_at.get_or_insert(retained_until);
        let state = self.queries.entry(query_id).or_insert(state);
        (state.retained_until, state.label) = (retained_until, label);
        if !label.is_out_of_group {
            self.queues[class as usize].add_query(context, query_id, label, driver);
        }
        if class == WorkloadClass::Analyst && !self.user_service.contains_key(&label.user) {
            // A user gets no credit for the time in which they had no query.
            let least_service = self.user_service.values().min().copied().unwrap_or_default();
            self.user_service.insert(label.user, least_service);
        }
    }

    fn open_offer(
        &mut self,
        now: Instant,
        key: OfferKey,
        offer: Offer,
        pending_claim: Option<PendingClaim>,
    ) {
        let earlier = self.offers.get(&key).filter(|open| open.offer.kind == offer.kind);
        let opened_at = earlier.map_or(now, |open| open.opened_at);
        let rank = self.compute_rank(key.query_id);
        self.offers.insert(key, OpenOffer { offer, opened_at, rank, pending_claim });
    }

    fn handle_grant(
        &mut self,
        context: &mut Context,
        driver: NodeId,
        query_id: QueryId,
        grant: Grant,
    ) {
        let Some(query) = self.queries.get_mut(&query_id) else { return };
        query.fragments.extend(grant.fragments);
        let key = OfferKey { priority: query.label.priority, query_id, driver };
        match grant.next_offer {
            Some(offer) => self.open_offer(context.now, key, offer, None),
            None => drop(self.offers.remove(&key)),
        }
        for lease in grant.leases {
            self.start_attempt(context, key, lease);
        }
    }

    fn start_attempt(&mut self, context: &mut Context, key: OfferKey, lease: GrantedLease) {
        let OfferKey { priority, query_id, driver } = key;
        let GrantedLease {
            attempt_id,
            stage,
            fingerprint,
            tasks,
            descriptors,
            inputs,
            inline_limit_bytes,
            compute_time,
        } = lease;
        let granted_sequence = self.granted_sequences.entry(driver).or_default();
        let fragment = self.queries[&query_id].fragments.get(&stage);
        let Some(fragment) = fragment.filter(|_| attempt_id.sequence > *granted_sequence) else {
            return;
        };
        *granted_sequence = attempt_id.sequence;
        let attempt = Attempt {
            query_id,
            task_count: tasks.len(),
            started_at: context.now,
            estimated_time: compute_time,
            served_time: Duration::ZERO,
            run_time: Duration::ZERO,
            is_running: false,
            is_scan: !descriptors.is_empty(),
            loading_since: Some(context.now),
            is_waiting: false,
            is_blocked: false,
            renewed_at: context.now,
        };
        self.attempts.insert(attempt_id, attempt);
        let fragment = fragment.clone();
        let assignment = Assignment {
            query_id,
            attempt_id,
            priority,
            user: self.queries[&query_id].label.user,
            stage,
            fragment,
            fingerprint,
            tasks,
            descriptors,
            inputs,
        };
        context.emit(Action::StartAttempt { assignment, inline_limit_bytes });
    }

    /// Credits the time since the last call to the dashboards' batches that the executor runs first.
    pub(crate) fn advance_attempts(&mut self, context: &mut Context) {
        let now = context.now;
        let elapsed = now - self.advanced_at;
        if elapsed < PROGRESS_RESOLUTION {
            return;
        }
        self.advanced_at = now;
        context.loads.local_speed.advance_clock(elapsed);
        let is_dashboard = |it: &&Attempt| {
            self.queries[&it.query_id].label.priority.class == WorkloadClass::Dashboard
        };
        let busy_count: f64 =
            self.attempts.values().filter(is_dashboard).map(Attempt::count_busy_threads).sum();
        let busy_share = (busy_count / f64::from(self.thread_count.max(1))).min(1.0);
        context.loads.local_busy_share = self.queues[WorkloadClass::Dashboard as usize]
            .record_occupancy(now, busy_share, elapsed)
            as f32;
        let mut runnable: Vec<_> = (self.attempts.iter())
            .filter(|(_, it)| it.loading_since.is_none() && !it.is_waiting)
            .filter(|(_, it)| !it.is_long(now, WorkloadClass::Dashboard))
            .map(|(&attempt_id, attempt)| (self.compute_rank(attempt.query_id), attempt_id))
            .filter(|(rank, _)| rank.class == WorkloadClass::Dashboard)
            .collect();
        runnable.sort_unstable();
        runnable.truncate(self.thread_count as usize);
        let dashboard_share =
            match self.queues[WorkloadClass::Dashboard as usize].is_overloaded(now) {
                true => 1.0,
                false => runnable.len() as f64 / f64::from(self.thread_count.max(1)),
            };
        self.queues[WorkloadClass::Analyst as usize].record_competition(dashboard_share, elapsed);
        for (&attempt_id, attempt) in &mut self.attempts {
            let is_served = runnable.iter().any(|&(_, id)| id == attempt_id);
            let is_overdue = attempt.served_time > Duration::ZERO
                && attempt.is_long(now, WorkloadClass::Dashboard);
            attempt.is_running = is_served || is_overdue && !attempt.is_waiting;
            attempt.served_time += elapsed * u32::from(is_served);
            attempt.run_time += elapsed * u32::from(attempt.is_running);
        }
    }

    pub(crate) fn handle_attempt_loaded(&mut self, attempt_id: AttemptId) {
        self.attempts.entry(attempt_id).and_modify(|attempt| attempt.loading_since = None);
    }

    pub(crate) fn handle_attempt_waiting(&mut self, attempt_id: AttemptId, is_waiting: bool) {
        self.attempts.entry(attempt_id).and_modify(|attempt| attempt.is_waiting = is_waiting);
        self.has_changed = true;
    }

    pub(crate) fn handle_attempt_blocked(&mut self, attempt_id: AttemptId) {
        self.attempts.entry(attempt_id).and_modify(|attempt| attempt.is_blocked = true);
    }

    pub(crate) fn handle_attempt_finished(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        result: Result<FinishedAttempt, AttemptError>,
    ) {
        let Some(attempt) = self.attempts.remove(&attempt_id) else { return };
        metrics::counter!("shoal_tasks_executed_total").increment(attempt.task_count as u64);
        self.has_changed = true;
        if let Ok(finished) = &result {
            self.record_service(attempt.query_id, finished.summary.compute_time);
            let (speed, compute_time) =
                (&mut context.loads.local_speed, finished.summary.compute_time);
            speed.record_estimate(attempt.estimated_time, compute_time);
            let class = self.queries[&attempt.query_id].label.priority.class;
            if class == WorkloadClass::Dashboard {
                let thread_count = self.thread_count.max(1);
                speed.record_contention(
                    attempt.run_time / thread_count,
                    compute_time / thread_count,
                );
            }
            if attempt.is_scan && class == WorkloadClass::Dashboard {
                context.loads.record_scan(finished.summary.reads);
            }
        }
        let has_standing_claim = result.is_ok() && context.peers.is_eligible(context.node_id);
        let report = ToDriver::Report { attempt_id, result, has_standing_claim };
        context.send(attempt_id.driver, attempt.query_id, report);
    }

    fn record_service(&mut self, query_id: QueryId, compute_time: Duration) {
        let Some(query) = self.queries.get_mut(&query_id) else { return };
        query.compute_time += compute_time;
        let QueryLabel { priority: Priority { class, .. }, user, .. } = query.label;
        self.queues[class as usize]
            .record_service(query_id, compute_time / self.thread_count.max(1));
        if class == WorkloadClass::Analyst {
            self.user_service.entry(user).and_modify(|service| *service += compute_time);
        }
        let rank = self.compute_rank(query_id);
        for open in self.offers.values_mut() {
            if open.rank.query_id == query_id {
                open.rank = rank;
            } else if (open.rank.class, open.rank.user) == (class, user) {
                open.rank.user_service = rank.user_service;
            }
        }
    }

    /// Excludes a pause of this process from the waits that admission measures.
    pub(crate) fn handle_local_pause(&mut self, duration: Duration) {
        self.offers.values_mut().for_each(|open| open.opened_at += duration);
        self.queues[WorkloadClass::Dashboard as usize].handle_local_pause(duration);
    }

    /// Stops the work of a lost driver. Finished outputs stay for its successor.
    pub(crate) fn handle_node_lost(&mut self, context: &mut Context, node_id: NodeId) {
        self.offers.retain(|key, _| key.driver != node_id);
        self.queues.iter_mut().for_each(|queue| queue.remove_driver(node_id));
        self.abort_attempts(context, |attempt_id, _| attempt_id.driver == node_id);
    }

    pub(crate) fn release_query(&mut self, context: &mut Context, query_id: QueryId) {
        if let Some(query) = self.queries.remove(&query_id) {
            let QueryLabel { priority, user, .. } = query.label;
            self.queues[priority.class as usize].finish_query(context, query_id);
            if priority.class == WorkloadClass::Analyst
                && self.queries.values().all(|other| other.label.user != user)
            {
                self.user_service.remove(&user);
            }
            self.offers.retain(|key, _| key.query_id != query_id);
            self.abort_attempts(context, |_, attempt| attempt.query_id == query_id);
            context.emit(Action::ReleaseQuery(query_id));
        }
    }

    fn abort_attempts(
        &mut self,
        context: &mut Context,
        is_selected: impl Fn(AttemptId, &Attempt) -> bool,
    ) {
        self.has_changed = true;
        for (attempt_id, attempt) in
            self.attempts.extract_if(.., |&id, attempt| is_selected(id, attempt))
        {
            context.emit(Action::AbortAttempt(attempt.query_id, attempt_id));
        }
    }

    /// Turns down every other driver's offer. This node's own queries must still progress.
    pub(crate) fn decline_offers(&mut self, context: &mut Context) {
        let node_id = context.node_id;
        for (key, _) in self.offers.extract_if(.., |key, _| key.driver != node_id) {
            context.send(key.driver, key.query_id, ToDriver::Decline);
        }
    }

    /// Claims as much as fits, and tells the drivers of the other new offers how long they wait.
    pub(crate) fn answer_offers(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        let mut occupancy = self.measure_occupancy(context);
        self.publish_backlogs(context, &occupancy);
        context.loads.local_wait_seconds = self.measure_wait(context.now);
        if self.offers.values().any(|open| open.pending_claim.is_none()) {
            for class in [WorkloadClass::Dashboard, WorkloadClass::Analyst] {
                for kind in [OfferKind::Preferred, OfferKind::IfIdle] {
                    self.send_claims(context, &mut occupancy, class, kind);
                }
            }
            self.send_deferrals(context, &occupancy);
        }
        self.unanswered_offers.clear();
        self.next_timeout = self.compute_timeout(context.now);
    }

    fn publish_backlogs(&self, context: &mut Context, occupancy: &[Occupancy]) {
        let slowdown = context.loads.get_local_load().slowdown;
        let offered =
            self.offers.values().map(|it| (it.rank.class, it.offer.compute_time.mul_f32(slowdown)));
        let times = offered.chain(occupancy.iter().map(|it| (it.rank.class, it.remaining_time)));
        context.loads.local_backlogs = WorkloadClass::ALL.map(|class| {
            let preceding = times.clone().filter(|&(other, _)| other <= class);
            preceding.map(|(_, time)| time.as_secs_f32()).sum::<f32>()
                / self.thread_count.max(1) as f32
        });
    }

    /// Returns the longest time for which a dashboard's tasks have been unclaimed, beyond the time for
    /// which it lets lighter queries overtake it. A query that has a batch here may wait only for itself.
    fn measure_wait(&self, now: Instant) -> f32 {
        let is_waiting = |open: &&OpenOffer| {
            (open.rank.class, open.offer.kind) == (WorkloadClass::Dashboard, OfferKind::Preferred)
                && open.pending_claim.is_none()
                && self.attempts.values().all(|it| it.query_id != open.rank.query_id)
        };
        let measure_offer = |open: &OpenOffer| {
            let QueryState { arrived_at, label, .. } = &self.queries[&open.rank.query_id];
            let penalty = open.rank.query_rank.saturating_sub(label.priority.accepted_at_micros);
            let lead_seconds = label.yield_seconds + Duration::from_micros(penalty).as_secs_f32();
            ((now - *arrived_at).as_secs_f32() - lead_seconds)
                .min((now - open.opened_at).as_secs_f32())
        };
        self.offers.values().filter(is_waiting).map(measure_offer).fold(0.0, f32::max)
    }

    fn send_claims(
        &mut self,
        context: &mut Context,
        occupancy: &mut Vec<Occupancy>,
        class: WorkloadClass,
        kind: OfferKind,
    ) {
        let mut candidates: Vec<_> = (self.offers.iter())
            .filter(|(_, it)| {
                (it.rank.class, it.offer.kind) == (class, kind) && it.pending_claim.is_none()
            })
            .map(|(&key, open)| (open.rank, key))
            .collect();
        candidates.sort_unstable();
        // Dashboards preempt an analyst's compute time, but not its transfers or its memory.
        let must_yield = class == WorkloadClass::Analyst
            && self.queues[WorkloadClass::Dashboard as usize].is_congested(context.now);
        let class_limit = if must_yield { self.thread_count.div_ceil(2) } else { u32::MAX };
        let mut full_teams = Vec::new();
        for (rank, key) in candidates {
            if full_teams.contains(&rank.user.team) {
                continue;
            }
            let (batch_count, idle_thread_count) =
                compute_room(self.thread_count, occupancy, rank, kind);
            let in_class = occupancy
                .iter()
                .filter(|it| it.rank.class == class && (it.is_fetching || !it.is_long));
            let class_room = class_limit.saturating_sub(in_class.map(|it| it.batch_count).sum());
            let has_batches = occupancy.iter().any(|entry| entry.rank == rank);
            // Ranks count only finished batches, so endless ones would outrank a small query.
            let is_analyst_offer = (class, kind) == (WorkloadClass::Analyst, OfferKind::Preferred);
            let is_small = self.queries[&key.query_id].compute_time < SMALL_QUERY_TIME;
            let batch_count = batch_count
                .min(class_room)
                .max((is_analyst_offer && is_small && !has_batches).into());
            if batch_count == 0 {
                // Unless the query's own batches are the obstacle, no later dashboard of its team has room.
                if !has_batches && !is_analyst_offer {
                    full_teams.push(rank.user.team);
                }
                continue;
            }
            let claim = Claim {
                batch_count,
                idle_thread_count,
                backlog: sum_remaining_times(occupancy, rank) / self.thread_count.max(1),
                known_stages: self.queries[&key.query_id].fragments.keys().copied().collect(),
                is_warm: context.peers.is_warm(context.node_id),
            };
            context.send(key.driver, key.query_id, ToDriver::Claim(claim));
            let claim = PendingClaim { batch_count, sent_at: context.now };
            self.offers.entry(key).and_modify(|open| open.pending_claim = Some(claim));
            occupancy.push(claim.measure_occupancy(context.now, rank));
        }
    }

    fn send_deferrals(&self, context: &mut Context, occupancy: &[Occupancy]) {
        for key in &self.unanswered_offers {
            if let Some(&OpenOffer { rank, pending_claim: None, .. }) = self.offers.get(key) {
                let ahead = self.offers.values().filter(|other| other.rank < rank);
                let offered_time: Duration = ahead.map(|other| other.offer.compute_time).sum();
                let slowdown = context.loads.local_speed.compute_slowdown();
                let backlog = (offered_time.mul_f32(slowdown)
                    + sum_remaining_times(occupancy, rank))
                    / self.thread_count.max(1);
                context.send(key.driver, key.query_id, ToDriver::Defer(backlog));
            }
        }
    }

    fn compute_rank(&self, query_id: QueryId) -> Rank {
        let query = &self.queries[&query_id];
        let QueryLabel { priority, user, .. } = query.label;
        let is_analyst = priority.class == WorkloadClass::Analyst;
        Rank {
            class: priority.class,
            user_service: self.user_service.get(&user).copied().filter(|_| is_analyst),
            query_rank: priority.compute_rank(query.compute_time / self.thread_count.max(1)),
            query_id,
            user,
        }
    }

    fn measure_occupancy(&self, context: &Context) -> Vec<Occupancy> {
        let now = context.now;
        let attempts = (self.attempts.values())
            .map(|attempt| attempt.measure_occupancy(context, self.compute_rank(attempt.query_id)));
        let claims = (self.offers.values())
            .filter_map(|open| Some(open.pending_claim?.measure_occupancy(now, open.rank)));
        attempts.chain(claims).collect()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.next_timeout.into_iter().chain(self.next_expiry_at).min()
    }

    fn compute_timeout(&self, now: Instant) -> Option<Instant> {
        let claim_times =
            || self.offers.values().filter_map(|offer| Some(offer.pending_claim?.sent_at));
        let has_open_offer = self.offers.values().any(|offer| offer.pending_claim.is_none());
        let thread_releases = claim_times()
            .chain(self.attempts.values().filter_map(|attempt| attempt.loading_since))
            .map(|time| time + IO_WAIT_THRESHOLD)
            .filter(|&due| has_open_offer && due > now);
        thread_releases
            .chain(claim_times().map(|time| time + CLAIM_TIMEOUT))
            .chain(self.attempts.values().map(|attempt| attempt.renewed_at + RENEWAL_INTERVAL))
            .min()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        if self.next_expiry_at.is_some_and(|due| due <= now) {
            let expired = self.queries.iter().filter(|(_, query)| query.retained_until <= now);
            for query_id in expired.map(|(&query_id, _)| query_id).collect::<Vec<_>>() {
                self.release_query(context, query_id);
            }
            self.next_expiry_at = self.queries.values().map(|query| query.retained_until).min();
        }
        if self.next_timeout.is_none_or(|due| due > now) {
            return;
        }
        self.has_changed = true;
        self.offers.retain(|_, offer| {
            offer.pending_claim.is_none_or(|claim| now < claim.sent_at + CLAIM_TIMEOUT)
        });

        // Renewals that are nearly due go out early, so that they share a message.
        let mut renewals = BTreeMap::<_, Vec<_>>::new();
        for (&attempt_id, attempt) in &mut self.attempts {
            if now >= attempt.renewed_at + RENEWAL_INTERVAL * 3 / 4 {
                attempt.renewed_at = now;
                let renewal = Renewal {
                    attempt_id,
                    is_loading: attempt.loading_since.is_some(),
                    is_blocked: attempt.is_blocked,
                    run_time: attempt.is_running.then_some(attempt.run_time),
                };
                renewals.entry((attempt_id.driver, attempt.query_id)).or_default().push(renewal);
            }
        }
        for ((driver, query_id), attempts) in renewals {
            context.send(driver, query_id, ToDriver::Renew(attempts));
        }
    }
}

#[cfg(test)]
mod tests;
