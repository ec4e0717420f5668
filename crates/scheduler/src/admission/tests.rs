use std::time::Duration;

use shoal_core::{Membership, QueryId};

use super::*;
use crate::costs::{CostReport, QUERY_OVERHEAD_BYTES};
use crate::message::QueryLabel;
use crate::testing::{create_context, create_label};

/// A node of one thread, which knows the cost of every query.
struct TestNode {
    context: Context,
    queues: QueryQueues,
    admitted: Vec<QueryId>,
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
        }
    }

    /// Returns how many queries that cost `millis` are admitted before the first refusal.
    fn fill_queue(&mut self, class: WorkloadClass, user: &str, millis: u64) -> usize {
        let user = Membership::default().derive_user_key(user);
        let request = AdmissionRequest { class, user };
        let work = Work { input_bytes: millis, ..Work::default() };
        let label = QueryLabel { work, ..create_label(class, 0, user.id) };
        let earlier_count = self.admitted.len();
        while self.is_admitted(&request, work) {
            let id = QueryId(self.admitted.len() as u128);
            self.queues[class as usize].add_query(&self.context, id, label, self.context.node_id);
            self.admitted.push(id);
        }
        self.admitted.len() - earlier_count
    }

    /// A query that does not fit at once is refused as after its wait.
    fn is_admitted(&mut self, request: &AdmissionRequest, work: Work) -> bool {
        let Self { context, queues, .. } = self;
        let mut check_since = |since| check_query(context, queues, request, Some(work), since);
        check_since(context.now).is_ok_and(|has_room| {
            has_room || check_since(context.now - Duration::from_secs(3)).is_ok()
        })
    }

    fn fill_dashboard_queue(&mut self, millis: u64) -> usize {
        self.fill_queue(WorkloadClass::Dashboard, "dashboard", millis)
    }

    fn finish_dashboards_after(&mut self, seconds: u64) {
        self.context.now += Duration::from_secs(seconds);
        self.admitted.drain(..).for_each(|id| self.queues[0].finish_query(&self.context, id));
    }
}

#[test]
fn burst_is_limited_by_its_cost_and_by_the_objective() {
    assert_eq!([2, 20].map(|millis| TestNode::new().fill_dashboard_queue(millis)), [202, 20]);
    let mut node = TestNode::new();
    node.context.options.dashboard_latency_objective = Duration::from_secs(1);
    node.queues[0] = QueryQueue::new(&node.context, WorkloadClass::Dashboard);
    assert_eq!(node.fill_dashboard_queue(2), 67);
}

#[test]
fn queries_without_cost_are_limited_in_number() {
    assert_eq!(TestNode::new().fill_dashboard_queue(0), 2048);
}

#[test]
fn dashboard_that_cannot_meet_the_objective_runs_and_locks_no_light_query_out() {
    let mut node = TestNode::new();
    assert_eq!(node.fill_dashboard_queue(60_000), 16);
    assert!(node.fill_dashboard_queue(2) > 100);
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
fn late_panel_is_admitted_again_once_it_is_rare_or_alone() {
    let mut node = TestNode::new();
    let run_light_queries = |node: &mut TestNode| {
        node.context.now += Duration::from_secs(7);
        let query_count = node.fill_dashboard_queue(5);
        node.finish_dashboards_after(1);
        node.context.now += Duration::from_secs(7);
        query_count
    };
    let run_late_panel = |node: &mut TestNode| {
        let query_count = node.fill_dashboard_queue(4000);
        for _ in 0..4 {
            // A light query of another node ends.
            node.context.now += Duration::from_secs(1);
            node.queues[0].finish_query(&node.context, QueryId(u128::MAX));
        }
        node.finish_dashboards_after(0);
        query_count
    };
    let counts = [(); 9].map(|()| {
        assert_eq!(run_light_queries(&mut node), 81);
        run_late_panel(&mut node)
    });
    assert_eq!(counts, [1, 1, 0, 0, 1, 0, 0, 1, 0]);

    node.context.now += Duration::from_secs(60);
    assert_eq!(run_late_panel(&mut node), 16);
}

#[test]
fn panel_is_not_refused_after_a_pause() {
    // In a pause of the store, new light queries wait in planning, where no queue sees them.
    for (has_light_queries, is_light_first) in [(false, false), (true, false), (true, true)] {
        let mut node = TestNode::new();
        node.fill_dashboard_queue(5);
        node.finish_dashboards_after(1);
        node.context.now += Duration::from_secs(7);
        assert!(node.fill_dashboard_queue(700) >= 3);
        assert!(!has_light_queries || node.fill_dashboard_queue(10) > 0);
        if is_light_first {
            node.admitted.reverse();
        }
        node.finish_dashboards_after(4);
        assert!(node.fill_dashboard_queue(700) > 0);
    }
}

#[test]
fn queue_follows_the_throughput_of_the_estimates() {
    let mut node = TestNode::new();
    let mut fill_after = |seconds: f64| {
        let elapsed = Duration::from_secs_f64(seconds);
        for id in std::mem::take(&mut node.admitted) {
            node.context.now += elapsed;
            node.queues[0].record_occupancy(node.context.now, 1.0, elapsed);
            node.queues[0].finish_query(&node.context, id);
        }
        node.fill_dashboard_queue(20)
    };
    // The queries take a tenth of their estimates, then all of them, then five times as long.
    let [_, overestimated, exact, underestimated] = [0.0, 0.002, 0.02, 0.1].map(&mut fill_after);
    assert!(
        overestimated > exact && (45..70).contains(&exact) && underestimated < 25,
        "{overestimated} {exact} {underestimated}"
    );
}

#[test]
fn query_waits_until_it_fits_or_would_be_late() {
    for has_room in [true, false] {
        let mut node = TestNode::new();
        let request =
            AdmissionRequest { class: WorkloadClass::Dashboard, user: UserKey::default() };
        let (id, work) = (QueryId(1000), Work { input_bytes: 20, ..Work::default() });
        node.fill_dashboard_queue(20);
        let TestNode { context, queues, admitted } = &mut node;
        assert!(request_admission(context, queues, id, request, work).is_pending());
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
        assert_eq!((result.is_ok(), queues[0].has_query(id)), (has_room, has_room));
        let expected_millis = if has_room { 500..600 } else { 1400..2000 };
        assert!(expected_millis.contains(&(context.now - started_at).as_millis()));
    }
}

#[test]
fn stalled_queries_cause_no_refusal_while_the_threads_are_idle() {
    let counts = [1.0, 0.5].map(|busy_share| {
        let mut node = TestNode::new();
        node.fill_dashboard_queue(20);
        node.context.now += Duration::from_secs(1);
        node.context.loads.local_busy_share = busy_share;
        node.fill_dashboard_queue(20)
    });
    assert!(counts[0] == 0 && counts[1] > 30, "{counts:?}");
}

#[test]
fn lasting_overload_is_answered_without_a_wait() {
    let mut node = TestNode::new();
    (0..300).for_each(|_| _ = node.fill_dashboard_queue(20));
    let request = AdmissionRequest { class: WorkloadClass::Dashboard, user: UserKey::default() };
    let work = Work { input_bytes: 20, ..Work::default() };
    let result = request_admission(&node.context, &mut node.queues, QueryId(1000), request, work);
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
    assert!((150..202).contains(&node.fill_dashboard_queue(2)));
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
fn heavy_shape_gets_a_turn_in_a_queue_that_light_ones_keep_full() {
    let mut node = TestNode::new();
    let work = Work { shape: 1, input_bytes: 400, ..Work::default() };
    let report = CostReport { query: (work, Duration::from_millis(400)), ..Default::default() };
    (0..100).for_each(|_| node.context.costs.record_report(&report));
    node.fill_dashboard_queue(20);
    let TestNode { context, queues, .. } = &mut node;
    queues[0].finish_query(context, QueryId(0));

    let request = AdmissionRequest { class: WorkloadClass::Dashboard, user: UserKey::default() };
    assert!(node.is_admitted(&request, work));
    let TestNode { context, queues, .. } = &mut node;
    let label = QueryLabel { work, ..create_label(request.class, 0, 0) };
    queues[0].add_query(context, QueryId(0), label, context.node_id);
    queues[0].finish_query(context, QueryId(0));
    node.fill_dashboard_queue(20);
    assert!(!node.is_admitted(&request, work));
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
    assert_eq!(works.map(|work| node.is_admitted(&request, work)), [true, false]);
}
