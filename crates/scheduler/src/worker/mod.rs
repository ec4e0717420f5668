//! Claims work from drivers when this node has room for it, and runs it under leases.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shoal_core::{
    Assignment, AttemptError, AttemptId, NodeId, Priority, QueryId, StageIndex, WorkloadClass,
};

use crate::admission::{QueryQueue, QueryQueues, UserKey};
use crate::context::Context;
use crate::message::{
    Claim, Grant, GrantedLease, OfferKind, QueryLabel, Renewal, ToDriver, ToWorker,
};
use crate::{Action, FinishedAttempt};

pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// Outputs outlive their driver by this long, so that the next driver can use them.
const RETENTION_PERIOD: Duration = Duration::from_secs(30);
/// A claim or a load that takes longer than this waits on the network and occupies no thread.
const IO_WAIT_THRESHOLD: Duration = Duration::from_millis(8);
/// A longer load has read the store.
const COLD_LOAD_THRESHOLD: Duration = Duration::from_millis(25);
/// An offer whose claim is unanswered for this long is forgotten. A live driver repeats it.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(400);
/// Bounds the memory of batches that are loading or loaded, for each class.
const MAX_ATTEMPTS_PER_THREAD: u32 = 8;
/// An older batch keeps no other query from being leased, because its end cannot be foreseen.
const LONG_BATCH_AGE: Duration = Duration::from_millis(200);

pub(crate) struct Worker {
    thread_count: u32,
    queries: BTreeMap<QueryId, QueryState>,
    offers: BTreeMap<OfferKey, Offer>,
    attempts: BTreeMap<AttemptId, Attempt>,
    /// The highest sequence number granted by each driver. An attempt ID must never run twice,
    /// because the two outputs could differ, so a repeated grant is ignored.
    granted_sequences: BTreeMap<NodeId, u64>,
    /// The offers of home tasks that were received during this event.
    unanswered_offers: Vec<OfferKey>,
    queues: QueryQueues,
    /// The compute time that each user with an analyst's query has received, from a common origin.
    user_service: BTreeMap<UserKey, Duration>,
}

struct QueryState {
    fragments: BTreeMap<StageIndex, Bytes>,
    retained_until: Instant,
    label: QueryLabel,
    /// The total of its finished attempts on this node.
    compute_time: Duration,
    /// Whether an attempt had to read the store.
    is_cold: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct OfferKey {
    priority: Priority,
    query_id: QueryId,
    driver: NodeId,
}

struct Offer {
    kind: OfferKind,
    pending_claim: Option<PendingClaim>,
}

#[derive(Clone, Copy)]
struct PendingClaim {
    batch_count: u32,
    sent_at: Instant,
}

struct Attempt {
    query_id: QueryId,
    priority: Priority,
    task_count: usize,
    started_at: Instant,
    /// `None` once the inputs are loaded.
    loading_since: Option<Instant>,
    renewed_at: Instant,
}

/// Batches that run here, or will when a claim is answered.
struct Occupancy {
    rank: Rank,
    batch_count: u32,
    needs_thread: bool,
    is_long: bool,
}

/// The order in which queries are served: least service first, by user and then by query.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    class: WorkloadClass,
    /// `None` for a dashboard.
    user_service: Option<Duration>,
    query_rank: u64,
    query_id: QueryId,
}

impl Worker {
    pub(crate) fn new(thread_count: u32) -> Self {
        Self {
            thread_count,
            queries: BTreeMap::new(),
            offers: BTreeMap::new(),
            attempts: BTreeMap::new(),
            granted_sequences: BTreeMap::new(),
            unanswered_offers: Vec::new(),
            queues: [WorkloadClass::Dashboard, WorkloadClass::Analyst]
                .map(|class| QueryQueue::new(class, thread_count.max(1))),
            user_service: BTreeMap::new(),
        }
    }

    pub(crate) fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub(crate) fn get_dashboard_queue(&mut self) -> &mut QueryQueue {
        &mut self.queues[WorkloadClass::Dashboard as usize]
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
        match message {
            ToWorker::Offer(label, kind) => {
                self.retain_query(context.now, query_id, label, driver);
                let key = OfferKey { priority: label.priority, query_id, driver };
                self.offers.entry(key).or_insert(Offer { kind, pending_claim: None }).kind = kind;
                if kind == OfferKind::Home {
                    self.unanswered_offers.push(key);
                }
            }
            ToWorker::Grant(grant) => self.handle_grant(context, driver, query_id, grant),
            ToWorker::Revoke(attempts) => {
                for attempt_id in attempts {
                    self.attempts.remove(&attempt_id);
                    context.emit(Action::AbortAttempt(query_id, attempt_id));
                }
            }
            ToWorker::Ping => context.send(driver, query_id, ToDriver::Renew(Vec::new())),
            ToWorker::Retain(label) => self.retain_query(context.now, query_id, label, driver),
        }
    }

    pub(crate) fn retain_query(
        &mut self,
        now: Instant,
        query_id: QueryId,
        label: QueryLabel,
        driver: NodeId,
    ) {
        let (retained_until, class) = (now + RETENTION_PERIOD, label.priority.class);
        let (fragments, compute_time) = Default::default();
        let state = QueryState { fragments, retained_until, label, compute_time, is_cold: false };
        let state = self.queries.entry(query_id).or_insert(state);
        (state.retained_until, state.label) = (retained_until, label);
        if !label.is_foreign {
            self.queues[class as usize].add_query(now, query_id, label.user, driver);
        }
        if class == WorkloadClass::Analyst {
            // A user gets no credit for the time in which they had no query.
            let least_service = self.user_service.values().min().copied().unwrap_or_default();
            self.user_service.entry(label.user).or_insert(least_service);
        }
    }

    fn handle_grant(
        &mut self,
        context: &mut Context,
        driver: NodeId,
        query_id: QueryId,
        grant: Grant,
    ) {
        let Some(query) = self.queries.get_mut(&query_id) else { return };
        query.retained_until = context.now + RETENTION_PERIOD;
        query.fragments.extend(grant.fragments);
        let key = OfferKey { priority: query.label.priority, query_id, driver };
        match grant.next_offer {
            Some(kind) => self.offers.insert(key, Offer { kind, pending_claim: None }),
            None => self.offers.remove(&key),
        };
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
        } = lease;
        let granted_sequence = self.granted_sequences.entry(driver).or_default();
        let fragment = self.queries[&query_id].fragments.get(&stage);
        let Some(fragment) = fragment.filter(|_| attempt_id.sequence > *granted_sequence) else {
            return;
        };
        *granted_sequence = attempt_id.sequence;
        let attempt = Attempt {
            query_id,
            priority,
            task_count: tasks.len(),
            started_at: context.now,
            loading_since: Some(context.now),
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

    pub(crate) fn handle_attempt_loaded(&mut self, now: Instant, attempt_id: AttemptId) {
        if let Some(attempt) = self.attempts.get_mut(&attempt_id)
            && let Some(loading_since) = attempt.loading_since.take()
            && let Some(query) = self.queries.get_mut(&attempt.query_id)
        {
            query.is_cold |= now > loading_since + COLD_LOAD_THRESHOLD;
        }
    }

    pub(crate) fn handle_attempt_finished(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        result: Result<FinishedAttempt, AttemptError>,
    ) {
        let Some(attempt) = self.attempts.remove(&attempt_id) else { return };
        metrics::counter!("shoal_tasks_executed_total").increment(attempt.task_count as u64);
        if let (Ok(finished), Some(query)) = (&result, self.queries.get_mut(&attempt.query_id)) {
            query.compute_time += finished.summary.compute_time;
            if attempt.priority.class == WorkloadClass::Analyst
                && let Some(service) = self.user_service.get_mut(&query.label.user)
            {
                *service += finished.summary.compute_time;
            }
        }
        context.send(attempt_id.driver, attempt.query_id, ToDriver::Report(attempt_id, result));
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
            self.queues[priority.class as usize].finish_query(
                context.now,
                query_id,
                (!query.is_cold).then_some(query.compute_time),
            );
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
        if self.offers.values().any(|offer| offer.pending_claim.is_none()) {
            self.send_claims(context);
        }
        for key in std::mem::take(&mut self.unanswered_offers) {
            if self.offers.get(&key).is_some_and(|offer| offer.pending_claim.is_none()) {
                let ahead = self.offers.range(..key).filter(|(other, offer)| {
                    other.priority.class == key.priority.class && offer.kind == OfferKind::Home
                });
                let wait = self.queues[key.priority.class as usize]
                    .estimate_compute_time(1 + ahead.count());
                context.send(key.driver, key.query_id, ToDriver::Defer(wait));
            }
        }
    }

    /// Claims for dashboards before analysts, and within a class home tasks before help.
    fn send_claims(&mut self, context: &mut Context) {
        let mut occupancy = self.measure_occupancy(context.now);
        let open_offers = self.offers.iter().filter(|(_, offer)| offer.pending_claim.is_none());
        let mut open_offers: Vec<_> = open_offers
            .map(|(&key, offer)| {
                ((key.priority.class, offer.kind), self.compute_rank(key.query_id), key)
            })
            .collect();
        open_offers.sort_unstable();
        for offers in open_offers.chunk_by(|left, right| left.0 == right.0) {
            for &((_, kind), rank, key) in offers {
                let (batch_count, idle_thread_count) =
                    compute_room(self.thread_count, &occupancy, rank, kind);
                if batch_count == 0 {
                    // Unless the query's own batches are the obstacle, no later query has room.
                    if occupancy.iter().any(|entry| entry.rank == rank) {
                        continue;
                    }
                    break;
                }
                let pending_claim = Some(PendingClaim { batch_count, sent_at: context.now });
                self.offers.insert(key, Offer { kind, pending_claim });
                occupancy.push(Occupancy { rank, batch_count, needs_thread: true, is_long: false });
                let known_stages = self.queries[&key.query_id].fragments.keys().copied().collect();
                let is_warm = context.peers.is_warm(context.node_id);
                let claim = Claim { batch_count, idle_thread_count, known_stages, is_warm };
                context.send(key.driver, key.query_id, ToDriver::Claim(claim));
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
        }
    }

    fn measure_occupancy(&self, now: Instant) -> Vec<Occupancy> {
        let is_recent = |time: Instant| now < time + IO_WAIT_THRESHOLD;
        let attempts = self.attempts.values().map(|attempt| Occupancy {
            rank: self.compute_rank(attempt.query_id),
            batch_count: 1,
            needs_thread: attempt.loading_since.is_none_or(is_recent),
            is_long: now >= attempt.started_at + LONG_BATCH_AGE,
        });
        let claims = self.offers.iter().filter_map(|(key, offer)| {
            let PendingClaim { batch_count, sent_at } = offer.pending_claim?;
            let rank = self.compute_rank(key.query_id);
            Some(Occupancy { rank, batch_count, needs_thread: is_recent(sent_at), is_long: false })
        });
        attempts.chain(claims).collect()
    }

    pub(crate) fn poll_timeout(&self, now: Instant) -> Option<Instant> {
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
            .chain(self.queries.values().map(|query| query.retained_until))
            .min()
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        self.offers.retain(|_, offer| {
            offer.pending_claim.is_none_or(|claim| now < claim.sent_at + CLAIM_TIMEOUT)
        });

        let expired = self.queries.iter().filter(|(_, query)| query.retained_until <= now);
        for query_id in expired.map(|(&query_id, _)| query_id).collect::<Vec<_>>() {
            self.release_query(context, query_id);
        }

        // Renewals that are nearly due go out early, so that they share a message.
        let mut renewals = BTreeMap::<_, Vec<_>>::new();
        for (&attempt_id, attempt) in &mut self.attempts {
            if now >= attempt.renewed_at + RENEWAL_INTERVAL * 3 / 4 {
                attempt.renewed_at = now;
                let renewal = Renewal { attempt_id, is_loading: attempt.loading_since.is_some() };
                renewals.entry((attempt_id.driver, attempt.query_id)).or_default().push(renewal);
            }
        }
        for ((driver, query_id), attempts) in renewals {
            context.send(driver, query_id, ToDriver::Renew(attempts));
        }
    }
}

/// Returns how many batches to claim for an offer, and how many of them may be help.
///
/// Home tasks wait only for work of a lesser rank, because the executor preempts the rest, and
/// a few are claimed ahead so that no thread waits for a round trip. Help needs a thread that no
/// work of the same or a higher class will want, even after loading.
fn compute_room(
    thread_count: u32,
    occupancy: &[Occupancy],
    rank: Rank,
    kind: OfferKind,
) -> (u32, u32) {
    let count_batches = |is_counted: &dyn Fn(&Occupancy) -> bool| -> u32 {
        occupancy.iter().filter(|entry| is_counted(entry)).map(|entry| entry.batch_count).sum()
    };
    let in_class = count_batches(&|entry| entry.rank.class == rank.class);
    let is_obstacle = |entry: &Occupancy| entry.rank == rank || !entry.is_long;
    let ahead =
        count_batches(&|entry| entry.needs_thread && entry.rank <= rank && is_obstacle(entry));
    let ahead_in_class = count_batches(&|entry| {
        entry.rank.class == rank.class && entry.rank <= rank && is_obstacle(entry)
    });
    let competing = count_batches(&|entry| entry.rank.class <= rank.class);

    let memory_room = (thread_count * MAX_ATTEMPTS_PER_THREAD).saturating_sub(in_class);
    let idle_thread_count = thread_count.saturating_sub(competing).min(memory_room);
    let batch_count = match kind {
        OfferKind::Help => idle_thread_count,
        // The first query of each class always gets a batch, whatever the others hold.
        OfferKind::Home => (thread_count + thread_count.div_ceil(4))
            .saturating_sub(ahead)
            .min(memory_room)
            .max(u32::from(ahead_in_class == 0)),
    };
    (batch_count, idle_thread_count)
}

#[cfg(test)]
mod tests;
