use shoal_core::{Fingerprint, OutputSummary};

use super::*;
use crate::Message;
use crate::message::{Body, Subject};
use crate::testing::{create_context, create_label};

const DRIVER: NodeId = NodeId(2);
const OFFER: Offer = Offer { kind: OfferKind::Preferred, compute_time: Duration::ZERO };

/// A worker of one thread, and a driver whose queries never run out of tasks.
struct Fixture {
    worker: Worker,
    context: Context,
    running: Vec<(QueryId, AttemptId)>,
    deferred: Vec<QueryId>,
    attempt_count: u64,
    /// Of each batch.
    estimated_time: Duration,
}

impl Fixture {
    fn new() -> Self {
        let context = create_context(1, 1);
        let (running, deferred, attempt_count, estimated_time) = Default::default();
        Self {
            worker: Worker::new(&context),
            context,
            running,
            deferred,
            attempt_count,
            estimated_time,
        }
    }

    /// The query's ID is also its accept time in milliseconds.
    fn offer_query(&mut self, id: u64, class: WorkloadClass, user: u64) {
        let offer = ToWorker::Offer(create_label(class, 1000 * id, user), OFFER);
        self.worker.handle_message(&mut self.context, DRIVER, QueryId(id.into()), offer);
        self.grant_claims();
    }

    fn grant_claims(&mut self) {
        loop {
            self.worker.answer_offers(&mut self.context);
            let Some(action) = self.context.actions.pop_front() else { return };
            let Action::Send {
                message: Message { subject: Subject::Query(query_id, body), .. },
                ..
            } = action
            else {
                continue;
            };
            match body {
                Body::ToDriver(ToDriver::Claim(_)) => self.grant_batch(query_id),
                Body::ToDriver(ToDriver::Defer(_)) => self.deferred.push(query_id),
                _ => {}
            }
        }
    }

    fn grant_batch(&mut self, query_id: QueryId) {
        self.attempt_count += 1;
        let attempt_id = AttemptId { driver: DRIVER, sequence: self.attempt_count };
        let lease = GrantedLease {
            attempt_id,
            stage: 0,
            fingerprint: Fingerprint(0),
            tasks: vec![0],
            descriptors: Vec::new(),
            inputs: Vec::new(),
            inline_limit_bytes: None,
            compute_time: self.estimated_time,
        };
        let fragments = vec![(0, Bytes::new())];
        let grant = Grant { leases: vec![lease], fragments, next_offer: Some(OFFER) };
        let message = ToWorker::Grant(self.worker.queries[&query_id].label, grant);
        self.worker.handle_message(&mut self.context, DRIVER, query_id, message);
        self.running.push((query_id, attempt_id));
    }

    /// Finishes `count` batches of 100 ms in the order of their grants, and returns their queries.
    fn run_batches(&mut self, count: usize) -> Vec<u128> {
        let run_batch = |_| {
            let (query_id, attempt_id) = self.running.remove(0);
            let summary =
                OutputSummary { compute_time: Duration::from_millis(100), ..Default::default() };
            let finished = FinishedAttempt { summary, inline_output: None };
            self.worker.handle_attempt_finished(&mut self.context, attempt_id, Ok(finished));
            self.grant_claims();
            query_id.0
        };
        (0..count).map(run_batch).collect()
    }
}

#[test]
fn analyst_with_many_queries_gets_the_share_of_one_user() {
    let mut fixture = Fixture::new();
    (1..=9).for_each(|id| fixture.offer_query(id, WorkloadClass::Analyst, 1));
    fixture.offer_query(10, WorkloadClass::Analyst, 2);
    let batch_count = fixture.run_batches(100).iter().filter(|&&id| id == 10).count();
    assert!((48..=52).contains(&batch_count), "{batch_count}");
}

#[test]
fn queued_dashboards_of_one_team_keep_no_other_from_claiming() {
    let mut fixture = Fixture::new();
    (1..=3).for_each(|id| fixture.offer_query(id, WorkloadClass::Dashboard, 1));
    let mut label = create_label(WorkloadClass::Dashboard, 4000, 2);
    label.user.team = Some((1, std::num::NonZeroU16::MIN));
    let offer = ToWorker::Offer(label, OFFER);
    fixture.worker.handle_message(&mut fixture.context, DRIVER, QueryId(4), offer);
    fixture.grant_claims();
    assert!(fixture.running.iter().any(|&(query_id, _)| query_id == QueryId(4)));
}

#[test]
fn new_query_of_a_user_overtakes_their_heavy_one() {
    let mut fixture = Fixture::new();
    fixture.offer_query(1, WorkloadClass::Analyst, 1);
    fixture.run_batches(50);
    fixture.offer_query(5000, WorkloadClass::Analyst, 1);
    assert_eq!(fixture.run_batches(5), [1, 1, 5000, 5000, 5000]);
}

#[test]
fn analysts_keep_a_batch_while_dashboards_wait() {
    let mut fixture = Fixture::new();
    (1..=3).for_each(|id| fixture.offer_query(id, WorkloadClass::Dashboard, 1));
    fixture.offer_query(4, WorkloadClass::Analyst, 2);
    assert_eq!(fixture.deferred, [QueryId(2), QueryId(3)]);
    for _ in 0..30 {
        fixture.run_batches(1);
        assert!(fixture.running.iter().any(|&(query_id, _)| query_id == QueryId(4)));
    }
}

#[test]
fn endless_batches_keep_no_query_from_starting() {
    for class in [WorkloadClass::Dashboard, WorkloadClass::Analyst] {
        let mut fixture = Fixture::new();
        for id in 1..=40 {
            fixture.offer_query(id, class, id % 2);
            assert_eq!(fixture.running.last().unwrap().0, QueryId(id.into()));
            for &(_, attempt_id) in &fixture.running {
                fixture.worker.handle_attempt_loaded(attempt_id);
            }
            // A query gets up to two batches, which overrun in turn.
            for _ in 0..2 {
                fixture.context.now += occupancy::MAX_OVERRUN;
                fixture.worker.advance_attempts(&mut fixture.context);
            }
        }
    }
}

#[test]
fn batches_that_only_wait_keep_later_dashboards_from_being_claimed() {
    let mut fixture = Fixture::new();
    fixture.estimated_time = Duration::from_millis(400);
    fixture.offer_query(1, WorkloadClass::Dashboard, 1);
    for &(_, attempt_id) in &fixture.running {
        fixture.worker.handle_attempt_loaded(attempt_id);
    }
    fixture.context.now += Duration::from_millis(300);
    fixture.worker.advance_attempts(&mut fixture.context);
    fixture.offer_query(2, WorkloadClass::Dashboard, 1);
    assert_eq!(fixture.deferred, [QueryId(2)]);
}

#[test]
fn batches_that_wait_for_further_reads_leave_their_threads_to_others() {
    for is_waiting in [false, true] {
        let mut fixture = Fixture::new();
        fixture.estimated_time = Duration::from_millis(400);
        fixture.offer_query(1, WorkloadClass::Dashboard, 1);
        let batch_count = fixture.running.len();
        for &(_, attempt_id) in &fixture.running {
            fixture.worker.handle_attempt_loaded(attempt_id);
            fixture.worker.handle_attempt_waiting(attempt_id, is_waiting);
        }
        fixture.grant_claims();
        assert_eq!(fixture.running.len() > batch_count, is_waiting);
    }
}

#[test]
fn small_query_of_an_analyst_is_claimed_at_once() {
    let mut fixture = Fixture::new();
    (1..=20).for_each(|id| fixture.offer_query(id, WorkloadClass::Analyst, id));
    assert_eq!(fixture.running.last().unwrap().0, QueryId(20));
}
