use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shoal_core::WorkloadClass::Dashboard;
use shoal_core::{Membership, NodeId, QueryId};

use super::*;
use crate::costs::{CostReport, QUERY_OVERHEAD_BYTES, compute_yield_seconds};
use crate::message::QueryLabel;
use crate::testing::{create_context, create_label, create_peers, get_start_time};

/// A node of one thread, which knows the cost of every query.
struct TestNode {
    context: Context,
    queues: QueryQueues,
    admitted: Vec<QueryId>,
    /// Whether its dashboard queries would run on probation.
    is_refusable: bool,
}

impl TestNode {
    fn new() -> Self {
        let mut context = create_context(1, 1);
        let query = (Work { input_bytes: 1, ..Work::default() }, Duration::from_millis(1));
        (0..100)
            .for_each(|_| context.costs.record_report(&CostReport { query, ..Default::default() }));
        context.loads.local_busy_share = 1.0;
        let classes = [WorkloadClass::Dashboard, WorkloadClass::Analyst];
        Self {
            queues: classes.map(|class| QueryQueue::new(&context, class)),
            context,
            admitted: Vec::new(),
            is_refusable: false,
        }
    }

    /// Returns how many queries that cost `millis` are admitted before the first refusal.
    fn fill_queue(&mut self, class: WorkloadClass, user: &str, millis: u64) -> usize {
        let user = Membership::default().derive_user_key(user);
        let request = AdmissionRequest { class, user };
        let work = Work { input_bytes: millis, ..Work::default() };
        let earlier_count = self.admitted.len();
        while self.is_admitted(&request, work) {
            self.add_query(class, user.id, millis);
        }
        self.admitted.len() - earlier_count
    }

    fn add_query(&mut self, class: WorkloadClass, user_id: u64, millis: u64) {
        let work = Work { input_bytes: millis, ..Work::default() };
        let yield_seconds = compute_yield_seconds(millis as f64 / 1e3) as f32;
        let label = QueryLabel { work, yield_seconds, ..create_label(class, 0, user_id) };
        let id = QueryId(self.admitted.len() as u128);
        self.queues[class as usize].add_query(&self.context, id, label, self.context.node_id);
        self.admitted.push(id);
    }

    /// A query that does not fit at once is refused as after its wait.
    fn is_admitted(&mut self, request: &AdmissionRequest, work: Work) -> bool {
        let Self { context, queues, is_refusable, .. } = self;
        let now = context.now;
        let mut check_since = |since| {
            let (query_id, request) = (QueryId(u128::MAX), request.clone());
            let query =
                WaitingQuery { query_id, request, work, is_refusable: *is_refusable, since };
            check_query(context, queues, &query)
        };
        check_since(now)
            .is_ok_and(|has_room| has_room || check_since(now - Duration::from_secs(3)).is_ok())
    }

    /// Starts a query on probation, and then `competitor_count` others that end at once.
    fn start_probation(&mut self, competitor_count: u128) -> Probation {
        let Self { context, queues: [queue, _], .. } = self;
        let probation = Probation::start(context, queue, QueryId(0), Duration::ZERO);
        for id in (0..=competitor_count).map(QueryId) {
            queue.add_query(context, id, create_label(Dashboard, 1, 0), context.node_id);
        }
        (1..=competitor_count).for_each(|id| queue.finish_query(context, QueryId(id)));
        probation
    }

    fn review_after(&mut self, probation: Probation, millis: u64, usage: Usage) -> &str {
        self.context.now += Duration::from_millis(millis);
        let measured_seconds = (usage.used_seconds + usage.remaining_seconds) as f32;
        let label = QueryLabel { measured_seconds, ..create_label(Dashboard, 1, 0) };
        self.queues[0].add_query(&self.context, QueryId(0), label, self.context.node_id);
        match probation.review_query(&mut self.context, &mut self.queues[0], &label, usage) {
            Verdict::Continue => "continue",
            Verdict::Accept => "accept",
            Verdict::Refuse(error) => error.kind.get_sqlstate(),
        }
    }

    fn fill_dashboard_queue(&mut self, millis: u64) -> usize {
        self.fill_queue(WorkloadClass::Dashboard, "dashboard", millis)
    }

    /// Returns how many of `count` simultaneous queries of 2 ms are refused, if they get half of the thread.
    fn count_light_refusals(&mut self, count: u128) -> usize {
        let Self { context, queues, is_refusable, .. } = self;
        let work = Work { input_bytes: 2, ..Work::default() };
        let label = QueryLabel { work, ..create_label(Dashboard, 0, 0) };
        let (mut running_ids, mut refused_count) = (VecDeque::new(), 0);
        for id in (1000..1000 + count).map(QueryId) {
            let request = AdmissionRequest { class: Dashboard, user: UserKey::default() };
            match request_admission(context, queues, id, request, work, *is_refusable) {
                Poll::Ready(Ok(())) => {
                    queues[0].add_query(context, id, label, context.node_id);
                    running_ids.push_back(id);
                }
                Poll::Ready(Err(_)) => refused_count += 1,
                Poll::Pending => {}
            }
        }
        while queues[0].waiting.count_queries() > 0 {
            context.now += Duration::from_millis(4);
            running_ids.pop_front().inspect(|&id| queues[0].finish_query(context, id));
            retry_waiting_queries(context, queues);
            for action in context.actions.drain(..) {
                match action {
                    Action::EndAdmissionWait(id, Ok(())) => running_ids.push_back(id),
                    Action::EndAdmissionWait(_, Err(_)) => refused_count += 1,
                    _ => {}
                }
            }
        }
        refused_count
    }

    fn finish_dashboards_after(&mut self, seconds: u64) {
        self.context.now += Duration::from_secs(seconds);
        self.admitted.drain(..).for_each(|id| self.queues[0].finish_query(&self.context, id));
    }
}

/// Returns how many queries of 2 ms an overloaded node starts if it has no others.
fn count_light_queries_in_overload() -> usize {
    let mut node = TestNode::new();
    node.queues[0].record_refusal(&node.context, None);
    let count = node.fill_dashboard_queue(2);
    assert!(count > 90, "{count}");
    count
}

#[test]
fn burst_is_limited_by_its_cost_and_by_the_objective() {
    assert_eq!([2, 20].map(|millis| TestNode::new().fill_dashboard_queue(millis)), [177, 28]);
    let mut node = TestNode::new();
    node.context.options.dashboard_latency_objective = Duration::from_secs(1);
    node.queues[0] = QueryQueue::new(&node.context, WorkloadClass::Dashboard);
    assert_eq!(node.fill_dashboard_queue(2), 91);
}

#[test]
fn queries_without_cost_are_limited_in_number() {
    assert_eq!(TestNode::new().fill_dashboard_queue(0), 192);
}

#[test]
fn dashboard_that_cannot_meet_the_objective_runs_and_locks_no_light_query_out() {
    let mut node = TestNode::new();
    assert_eq!(node.fill_dashboard_queue(60_000), 16);
    assert_eq!(node.fill_dashboard_queue(2), count_light_queries_in_overload());
}

#[test]
fn heavy_panels_take_only_their_entries_from_a_burst_of_light_queries() {
    for millis in [1000, 60_000] {
        let mut node = TestNode::new();
        (0..16).for_each(|_| node.add_query(Dashboard, 0, millis));
        let count = node.fill_dashboard_queue(2);
        assert!((150..202).contains(&count), "{millis}: {count}");
    }
}

#[test]
fn burst_of_light_queries_is_answered_after_a_refusal_of_a_heavy_panel() {
    let burst_size = TestNode::new().fill_dashboard_queue(2) as u128;
    for millis in [1000, 60_000] {
        for is_refusable in [false, true] {
            let mut node = TestNode::new();
            assert_eq!(node.fill_dashboard_queue(millis), 16);
            node.is_refusable = is_refusable;
            assert_eq!(node.count_light_refusals(burst_size), 0, "{millis} {is_refusable}");
        }
    }
    assert!(TestNode::new().count_light_refusals(10 * burst_size) > 0);
}

#[test]
fn limit_recovers_after_a_late_queue() {
    let mut node = TestNode::new();
    let initial_count = node.fill_dashboard_queue(20);
    node.finish_dashboards_after(3);
    assert!(node.fill_dashboard_queue(20) < initial_count / 2);
    node.finish_dashboards_after(1);
    node.finish_dashboards_after(400);
    assert_eq!(node.fill_dashboard_queue(20), initial_count);
}

#[test]
fn heavy_panels_do_not_accumulate_beside_other_dashboards() {
    let mut node = TestNode::new();
    node.fill_dashboard_queue(5);
    node.finish_dashboards_after(1);
    node.context.now += Duration::from_secs(7);
    assert_eq!(node.fill_dashboard_queue(60_000), 1);
    assert!(!node.queues[0].is_overloaded(node.context.now));
}

#[test]
fn queries_without_a_probation_do_not_accumulate_beside_other_dashboards() {
    let mut node = TestNode::new();
    node.fill_dashboard_queue(5);
    node.finish_dashboards_after(1);
    node.context.now += Duration::from_secs(7);
    assert_eq!(node.fill_dashboard_queue(300), 2);
}

#[test]
fn estimates_alone_keep_no_refusable_query_from_starting() {
    let mut node = TestNode { is_refusable: true, ..TestNode::new() };
    assert!(node.fill_dashboard_queue(400) > 45);
}

#[test]
fn heavier_queries_are_the_first_that_a_measured_wait_keeps_from_starting() {
    let mut node = TestNode { is_refusable: true, ..TestNode::new() };
    node.fill_dashboard_queue(400);
    let request = AdmissionRequest { class: Dashboard, user: UserKey::default() };
    let admitted = [0.5, 1.0, 1.5].map(|wait_seconds| {
        node.context.loads.local_wait_seconds = wait_seconds;
        [1, 30, 400]
            .map(|input_bytes| node.is_admitted(&request, Work { input_bytes, ..Work::default() }))
    });
    assert_eq!(admitted, [[true, true, false], [true, false, false], [false; 3]]);
}

#[test]
fn few_costly_queries_do_not_get_their_shape_refused() {
    let mut node = TestNode { is_refusable: true, ..TestNode::new() };
    let label = QueryLabel { measured_seconds: 2.0, ..create_label(Dashboard, 0, 0) };
    node.queues[0].add_query(&node.context, QueryId(1000), label, node.context.node_id);
    node.start_probation(20);
    let request = AdmissionRequest { class: Dashboard, user: UserKey::default() };
    let work = Work { shape: 1, input_bytes: 1000, ..Work::default() };
    let admitted = [(10, 5), (1200, 3), (1200, 10), (10, 1)].map(|(millis, count)| {
        let report =
            CostReport { query: (work, Duration::from_millis(millis)), ..Default::default() };
        (0..count).for_each(|_| node.context.costs.record_report(&report));
        node.is_admitted(&request, work)
    });
    assert_eq!(admitted, [true, true, false, true]);
}

const ENDLESS: Usage = Usage { used_seconds: 0.1, remaining_seconds: 60.0, is_waiting: false };
const HEAVY: Usage = Usage { remaining_seconds: 1.5, ..ENDLESS };
const LIGHT: Usage = Usage { used_seconds: 0.0, remaining_seconds: 0.01, is_waiting: false };

#[test]
fn panels_of_one_dashboard_are_accepted_however_heavy() {
    let mut node = TestNode::new();
    let alone = node.start_probation(0);
    assert_eq!(node.review_after(alone, 100, ENDLESS), "accept");

    let mut node = TestNode::new();
    let probation = node.start_probation(12);
    assert_eq!(node.review_after(probation, 100, ENDLESS), "continue");
    assert_eq!(node.review_after(probation, 900, ENDLESS), "accept");
}

#[test]
fn heavy_query_continues_unless_earlier_ones_or_a_wait_leave_it_no_time() {
    for (earlier_seconds, wait_seconds, expected) in
        [(0.0, 0.0, "continue"), (1.5, 0.0, "53000"), (0.0, 1.0, "53000")]
    {
        let mut node = TestNode::new();
        let label =
            QueryLabel { measured_seconds: earlier_seconds, ..create_label(Dashboard, 0, 0) };
        node.queues[0].add_query(&node.context, QueryId(1000), label, node.context.node_id);
        node.queues[0].record_refusal(&node.context, None);
        node.context.loads.local_wait_seconds = wait_seconds;
        let probation = node.start_probation(20);
        assert_eq!(node.review_after(probation, 100, HEAVY), expected);
        assert_eq!(node.review_after(probation, 0, LIGHT), "continue");
    }
}

#[test]
fn panel_that_cannot_meet_the_objective_is_accepted_once_in_250_queries() {
    let mut node = TestNode::new();
    let verdicts = [(); 5].map(|()| {
        let probation = node.start_probation(100);
        let is_accepted = node.review_after(probation, 100, ENDLESS) == "accept";
        node.context.now += Duration::from_secs(if is_accepted { 4 } else { 0 });
        node.queues[0].finish_query(&node.context, QueryId(0));
        node.context.now += Duration::from_secs(2);
        is_accepted
    });
    assert_eq!(verdicts, [true, false, false, true, false]);
}

#[test]
fn panel_is_not_refused_after_a_pause() {
    // In a pause of the store, new light queries wait in planning, where no queue sees them.
    for (has_light_queries, is_light_first) in [(false, false), (true, false), (true, true)] {
        for is_refusable in [false, true] {
            let mut node = TestNode { is_refusable, ..TestNode::new() };
            node.fill_dashboard_queue(5);
            node.finish_dashboards_after(1);
            node.context.now += Duration::from_secs(7);
            (0..3).for_each(|_| node.add_query(Dashboard, 0, 700));
            assert!(!has_light_queries || node.fill_dashboard_queue(10) > 0);
            if is_light_first {
                node.admitted.reverse();
            }
            node.finish_dashboards_after(4);
            let request = AdmissionRequest { class: Dashboard, user: UserKey::default() };
            assert!(node.is_admitted(&request, Work { input_bytes: 700, ..Work::default() }));

            // These panels need the whole budget of late queries.
            node.context.now += Duration::from_secs(2);
            assert!(node.queues[0].is_shared(node.context.now));
            if is_refusable {
                let probation = node.start_probation(20);
                assert_eq!(node.review_after(probation, 100, ENDLESS), "accept");
            } else {
                assert_eq!(node.fill_dashboard_queue(1500), 1);
            }
        }
    }
}

#[test]
fn stalled_queries_cause_no_refusal_while_the_threads_are_idle() {
    let counts = [1.0, 0.5].map(|busy_share| {
        let mut node = TestNode { is_refusable: false, ..TestNode::new() };
        node.fill_dashboard_queue(20);
        node.context.now += Duration::from_secs(1);
        node.context.loads.local_busy_share = busy_share;
        node.fill_dashboard_queue(20)
    });
    assert!(counts[0] == 0 && counts[1] > 30, "{counts:?}");
}

#[test]
fn heavy_shape_gets_a_turn_in_a_queue_that_light_ones_keep_full() {
    for is_refusable in [false, true] {
        let mut node = TestNode { is_refusable, ..TestNode::new() };
        let work = Work { shape: 1, input_bytes: 400, ..Work::default() };
        let report = CostReport { query: (work, Duration::from_millis(400)), ..Default::default() };
        (0..100).for_each(|_| node.context.costs.record_report(&report));
        node.fill_dashboard_queue(20);

        let request = AdmissionRequest { class: Dashboard, user: UserKey::default() };
        assert!(node.is_admitted(&request, work), "the heavy shape is starved");
        let TestNode { context, queues, .. } = &mut node;
        let label = QueryLabel { work, ..create_label(request.class, 0, 0) };
        queues[0].add_query(context, QueryId(1000), label, context.node_id);
        assert!(!node.is_admitted(&request, work));
    }
}

#[test]
fn heavy_shape_gets_no_second_turn_right_after_its_first() {
    for is_refusable in [false, true] {
        let mut node = TestNode { is_refusable, ..TestNode::new() };
        node.fill_dashboard_queue(20);
        assert_eq!(node.fill_dashboard_queue(500), 1);
        let id = *node.admitted.last().unwrap();
        node.queues[0].record_service(id, Duration::from_millis(500));
        node.queues[0].finish_query(&node.context, id);
        node.fill_dashboard_queue(20);
        assert_eq!(node.fill_dashboard_queue(500), 0);
    }
}

#[test]
fn keyed_queries_start_behind_a_backlog_of_refusable_ones() {
    let mut node = TestNode { is_refusable: true, ..TestNode::new() };
    (0..10).for_each(|_| node.add_query(Dashboard, 0, 100));
    node.queues[0].record_refusal(&node.context, None);
    node.context.now += Duration::from_secs(1);
    node.context.loads.local_wait_seconds = 0.3;
    // A query as heavy as the backlog's starts with a key exactly if it does without one.
    let request = AdmissionRequest { class: Dashboard, user: UserKey::default() };
    let [refusable, keyed] = [true, false].map(|is_refusable| {
        node.is_refusable = is_refusable;
        [100, 20, 2]
            .map(|input_bytes| node.is_admitted(&request, Work { input_bytes, ..Work::default() }))
    });
    assert_eq!([refusable, keyed], [[false, true, true]; 2]);
    assert!(node.fill_dashboard_queue(2) > 0);
}

#[test]
fn heavy_queries_get_a_bounded_share_of_an_overloaded_group() {
    let mut node = TestNode { is_refusable: true, ..TestNode::new() };
    node.context.loads.local_wait_seconds = 0.3;
    // Each that continues uses 1.6 s, and one starts every 2 s.
    let verdicts = [(); 7].map(|()| {
        node.queues[0].record_refusal(&node.context, None);
        let probation = node.start_probation(20);
        let has_turn = node.review_after(probation, 100, HEAVY) == "continue";
        let service = Duration::from_millis(if has_turn { 1600 } else { 100 });
        node.queues[0].record_service(QueryId(0), service);
        node.context.now += Duration::from_millis(1900);
        node.queues[0].finish_query(&node.context, QueryId(0));
        has_turn
    });
    assert_eq!(verdicts, [true, false, false, false, true, false, false]);
}

#[test]
fn overload_keeps_a_short_backlog_that_lookups_pass() {
    for is_refusable in [false, true] {
        let mut node = TestNode { is_refusable, ..TestNode::new() };
        node.queues[0].record_refusal(&node.context, None);
        assert!((5..12).contains(&node.fill_dashboard_queue(20)));
        assert!(node.fill_dashboard_queue(2) > 40);
    }
}

#[test]
fn overload_starts_as_many_queries_without_a_probation_as_with_one() {
    let [without, with] = [false, true].map(|is_refusable| {
        let mut node = TestNode { is_refusable, ..TestNode::new() };
        node.add_query(Dashboard, 0, 100);
        node.queues[0].record_refusal(&node.context, None);
        node.context.loads.local_wait_seconds = 0.3;
        [100, 2].map(|millis| node.fill_dashboard_queue(millis))
    });
    assert!(without == with && !with.contains(&0), "{without:?} {with:?}");
}

#[test]
fn refusable_query_is_refused_at_once_in_a_lasting_overload() {
    let mut node = TestNode { is_refusable: true, ..TestNode::new() };
    (0..300).for_each(|_| _ = node.fill_dashboard_queue(20));
    node.finish_dashboards_after(0);
    (0..20).for_each(|_| node.add_query(Dashboard, 0, 20));
    node.context.loads.local_wait_seconds = 1.0;
    let request = AdmissionRequest { class: Dashboard, user: UserKey::default() };
    if node.is_admitted(&request, Work { input_bytes: 2, ..Work::default() }) {
        let probation = node.start_probation(30);
        let usage = Usage { is_waiting: true, ..LIGHT };
        assert_ne!(node.review_after(probation, 1400, usage), "53000", "the refusal is late");
    }
}

#[test]
fn backlog_that_began_an_overload_is_refused_early() {
    let mut node = TestNode::new();
    let (probation, usage) = (node.start_probation(30), Usage { is_waiting: true, ..LIGHT });
    assert_eq!(node.review_after(probation, 1400, usage), "continue");
    node.queues[0].record_refusal(&node.context, None);
    assert_eq!(node.review_after(probation, 0, usage), "53000");
}

#[test]
fn keyed_lookup_starts_beside_one_heavy_query_of_its_shape() {
    let mut node = TestNode::new();
    node.fill_dashboard_queue(5);
    node.finish_dashboards_after(1);
    node.context.now += Duration::from_secs(7);
    let work = Work { input_bytes: 50, ..Work::default() };
    let label = QueryLabel { work, measured_seconds: 20.0, ..create_label(Dashboard, 0, 0) };
    node.queues[0].add_query(&node.context, QueryId(1000), label, node.context.node_id);
    assert!(node.fill_dashboard_queue(5) > 0, "the lookup is refused");
}

#[test]
fn only_dashboard_is_accepted_on_each_refresh() {
    let mut node = TestNode::new();
    for _ in 0..3 {
        (0..12).for_each(|_| node.add_query(Dashboard, 0, 400));
        node.finish_dashboards_after(5);
        node.context.now += Duration::from_secs(1);
    }
    let probation = node.start_probation(11);
    let usage = Usage { is_waiting: true, ..LIGHT };
    assert_eq!(node.review_after(probation, 2800, usage), "accept");
}

#[test]
fn overdue_query_is_refused_only_if_it_has_waited_for_others() {
    for (busy_share, expected) in [(1.0, "53000"), (0.2, "accept")] {
        let mut node = TestNode::new();
        node.context.loads.local_busy_share = busy_share;
        let probation = node.start_probation(50);
        assert_eq!(node.review_after(probation, 2600, LIGHT), "continue");
        assert_eq!(node.review_after(probation, 200, LIGHT), expected);
    }
}

#[test]
fn query_waits_until_it_fits_or_would_be_late() {
    for has_room in [true, false] {
        let mut node = TestNode::new();
        let request =
            AdmissionRequest { class: WorkloadClass::Dashboard, user: UserKey::default() };
        let (id, work) = (QueryId(1000), Work { input_bytes: 20, ..Work::default() });
        node.fill_dashboard_queue(20);
        let TestNode { context, queues, admitted, .. } = &mut node;
        assert!(request_admission(context, queues, id, request, work, false).is_pending());
        let started_at = context.now;
        while let Some(due) = queues[0].waiting.poll_timeout() {
            context.now = due;
            if has_room && due > started_at + Duration::from_millis(500) {
                admitted.drain(..).for_each(|id| queues[0].finish_query(context, id));
            }
            retry_waiting_queries(context, queues);
        }
        let Some(Action::EndAdmissionWait(_, result)) = context.actions.pop_back() else {
            panic!("expected Action::EndAdmissionWait")
        };
        assert_eq!((result.is_ok(), queues[0].find_arrival(id).is_some()), (has_room, has_room));
        let expected_millis = if has_room { 500..600 } else { 1400..2000 };
        assert!(expected_millis.contains(&(context.now - started_at).as_millis()));
    }
}

#[test]
fn lasting_overload_is_answered_without_a_wait() {
    let mut node = TestNode::new();
    (0..300).for_each(|_| _ = node.fill_dashboard_queue(20));
    let request = AdmissionRequest { class: WorkloadClass::Dashboard, user: UserKey::default() };
    let work = Work { input_bytes: 20, ..Work::default() };
    let result =
        request_admission(&mut node.context, &mut node.queues, QueryId(1000), request, work, false);
    assert!(matches!(result, Poll::Ready(Err(_))));
}

#[test]
fn one_analyst_cannot_lock_out_another() {
    let mut node = TestNode::new();
    node.fill_queue(WorkloadClass::Analyst, "maria", 1000);
    assert!(node.fill_queue(WorkloadClass::Analyst, "omar", 1000) > 0);
    node.context.now += Duration::from_secs(5);
    node.queues[1].record_competition(1.0, Duration::from_secs(5));
    assert_eq!(node.fill_queue(WorkloadClass::Analyst, "wei", 1000), 0);
    assert!(node.fill_queue(WorkloadClass::Analyst, "wei", 50) > 0);
}

#[test]
fn queue_that_is_full_of_heavy_panels_admits_light_ones() {
    let mut node = TestNode::new();
    assert_eq!(node.fill_dashboard_queue(1000), 16);
    assert_eq!(node.fill_dashboard_queue(2), count_light_queries_in_overload());
}

#[test]
fn analysts_get_a_shorter_queue_while_dashboards_use_the_threads() {
    let [idle_count, busy_count] = [0.0, 1.0].map(|share| {
        let mut node = TestNode::new();
        node.queues[1].record_competition(share, Duration::from_secs(10));
        node.fill_queue(WorkloadClass::Analyst, "maria", 50)
    });
    assert!(5 * busy_count < idle_count, "{busy_count} {idle_count}");
}

#[test]
fn analysts_whose_queries_seem_free_leave_room_for_others() {
    let mut node = TestNode::new();
    let counts = ["maria", "omar", "wei"].map(|it| node.fill_queue(WorkloadClass::Analyst, it, 0));
    assert_eq!(counts, [512, 384, 288]);
}

#[test]
fn answer_that_costs_less_than_its_planning_is_admitted_into_a_full_queue() {
    let mut node = TestNode::new();
    let request = AdmissionRequest { class: WorkloadClass::Dashboard, user: UserKey::default() };
    let works = [(1, 5), (2, 500)].map(|(shape, millis)| {
        let work = Work { shape, input_bytes: QUERY_OVERHEAD_BYTES, ..Work::default() };
        let query = (work, Duration::from_millis(millis));
        let report = CostReport { query, ..Default::default() };
        (0..100).for_each(|_| node.context.costs.record_report(&report));
        work
    });
    node.fill_dashboard_queue(2);
    node.context.now += Duration::from_millis(400);
    assert!(node.is_admitted(&request, works[0]));
    // It has the heavy queries' turn.
    node.add_query(Dashboard, 0, 500);
    assert_eq!(works.map(|work| node.is_admitted(&request, work)), [true, false]);
}

#[test]
fn overloaded_zone_passes_queries_only_to_one_that_is_known_to_have_room() {
    let mut context = Context::new(create_peers(24, 3), Default::default(), get_start_time());
    let mut queue = QueryQueue::new(&context, Dashboard);
    let report_busy_shares = |context: &mut Context, shares: [f32; 3]| {
        for index in (2..=24).chain([1]) {
            context.loads.local_busy_share = shares[index as usize % 3];
            context.loads.record_load(context.now, NodeId(index), context.loads.get_local_load());
        }
    };
    let find_zones = |context: &Context, queue: &QueryQueue| -> BTreeSet<_> {
        (0..50).filter_map(|key| queue.find_spare_driver(context, key)).map(|it| it.0 % 3).collect()
    };
    report_busy_shares(&mut context, [0.9, 1.0, 0.5]);
    assert_eq!(find_zones(&context, &queue), [].into());
    queue.record_refusal(&context, None);
    assert_eq!(find_zones(&context, &queue), [2].into());
    context.now += Duration::from_millis(3500);
    assert_eq!(find_zones(&context, &queue), [].into());
}
