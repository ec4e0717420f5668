use WorkloadClass::{Analyst, Dashboard};

use super::*;
use crate::admission::derive_user_key;
use crate::testing::get_start_time;

struct Fixture {
    queue: QueryQueue,
    now: Instant,
    query_count: u128,
}

impl Fixture {
    fn new(class: WorkloadClass, thread_count: u32, compute_millis: &[u64]) -> Self {
        let queue = QueryQueue::new(class, thread_count);
        let mut fixture = Self { queue, now: get_start_time(), query_count: 0 };
        for &millis in compute_millis.iter().cycle().take(WARM_UP_QUERY_COUNT) {
            fixture.admit_query("maria");
            fixture.finish_oldest(millis);
        }
        fixture
    }

    fn admit_query(&mut self, user: &str) -> bool {
        let id = ReservationId { node_id: NodeId(1), class: self.queue.class, sequence: 0 };
        if let Err(error) = self.queue.reserve_slot(self.now, id, derive_user_key(user), None) {
            assert_eq!(error.kind, ErrorKind::Busy);
            return false;
        }
        self.queue.release_slot(id);
        self.query_count += 1;
        let query_id = QueryId(self.query_count);
        self.queue.add_query(self.now, query_id, derive_user_key(user), NodeId(1));
        true
    }

    fn admit_queries(&mut self, count: usize) {
        (0..count).for_each(|_| assert!(self.admit_query("maria")));
    }

    /// Returns the length of the full queue.
    fn fill_queue(&mut self) -> usize {
        while self.admit_query("maria") {}
        self.queue.entries.len()
    }

    fn finish_oldest(&mut self, compute_millis: u64) {
        let query_id = *self.queue.entries.keys().next().unwrap();
        self.queue.finish_query(self.now, query_id, Some(Duration::from_millis(compute_millis)));
    }

    fn finish_after(&mut self, interval_millis: u64, compute_millis: u64) {
        self.now += Duration::from_millis(interval_millis);
        self.queue.entries.values_mut().for_each(|entry| entry.heard_at = self.now);
        self.finish_oldest(compute_millis);
    }

    /// Finishes a query every `interval_millis` for 20 s, and refills the queue after each.
    fn sustain_overload(&mut self, interval_millis: u64, compute_millis: u64) -> usize {
        for _ in 0..20_000 / interval_millis {
            self.fill_queue();
            self.finish_after(interval_millis, compute_millis);
        }
        self.fill_queue()
    }
}

#[test]
fn burst_is_limited_by_class_and_threads() {
    assert_eq!(Fixture::new(Dashboard, 1, &[40]).fill_queue(), 37);
    assert_eq!(Fixture::new(Dashboard, 2, &[40]).fill_queue(), 73);
    assert_eq!(Fixture::new(Analyst, 1, &[40]).fill_queue(), 543);
}

#[test]
fn lightly_loaded_node_admits_only_what_its_peers_can_finish() {
    for (is_overloaded, expected) in [(false, 154), (true, 47)] {
        let mut fixture = Fixture::new(Dashboard, 1, &[1]);
        let report = QueueReport { service_time: Duration::from_millis(10), is_overloaded };
        (0..9).for_each(|_| fixture.queue.record_peer_report(report));
        assert_eq!(fixture.fill_queue(), expected);
    }
}

#[test]
fn query_without_compute_time_still_has_a_cost() {
    assert_eq!(Fixture::new(Dashboard, 1, &[0]).fill_queue(), 616);
}

#[test]
fn heavy_query_counts_as_three_typical_ones() {
    let fill_queue = |millis| Fixture::new(Dashboard, 1, &[10, 10, 10, 10, millis]).fill_queue();
    assert_eq!(fill_queue(600_000), fill_queue(30));
}

#[test]
fn new_node_admits_a_refresh_of_forty_dashboards() {
    assert!(Fixture::new(Dashboard, 1, &[]).fill_queue() > 40 * 8);
}

#[test]
fn sustained_overload_shortens_the_queue_until_it_ends() {
    let mut fixture = Fixture::new(Dashboard, 1, &[7]);
    assert_eq!(fixture.sustain_overload(10, 7), 49);
    while !fixture.queue.entries.is_empty() {
        fixture.finish_oldest(7);
    }
    fixture.now += Duration::from_secs(1);
    assert_eq!(fixture.fill_queue(), 162);
}

#[test]
fn queue_follows_a_bottleneck_other_than_compute_time() {
    let query_count = Fixture::new(Dashboard, 1, &[2]).sustain_overload(10, 2);
    assert!((50..=70).contains(&query_count), "{query_count}");
}

#[test]
fn analyst_with_few_queries_is_admitted_to_a_full_queue() {
    let mut fixture = Fixture::new(Analyst, 1, &[400]);
    fixture.fill_queue();
    assert!(fixture.admit_query("omar"));
    assert!(!fixture.admit_query("maria"));
}

#[test]
fn queue_that_does_not_move_admits_nothing() {
    let mut fixture = Fixture::new(Dashboard, 1, &[1]);
    fixture.admit_queries(MIN_QUERY_LIMIT);
    fixture.now += MAX_DASHBOARD_WAIT;
    assert!(!fixture.admit_query("maria"));
}

#[test]
fn queries_of_a_silent_driver_stop_counting() {
    let mut fixture = Fixture::new(Dashboard, 1, &[40]);
    fixture.fill_queue();
    fixture.now += MAX_DRIVER_SILENCE;
    assert!(fixture.admit_query("maria"));
}

#[test]
fn idle_time_between_completions_does_not_shorten_the_queue() {
    let mut fixture = Fixture::new(Dashboard, 1, &[7]);
    for _ in 0..10 {
        fixture.admit_queries(8);
        fixture.now += Duration::from_millis(600);
        (0..8).for_each(|_| fixture.finish_after(0, 7));
    }
    assert_eq!(fixture.fill_queue(), 162);
}

#[test]
fn long_queue_that_refuses_nothing_is_no_overload() {
    let mut fixture = Fixture::new(Dashboard, 1, &[7]);
    fixture.admit_queries(125);
    for _ in 0..1000 {
        fixture.finish_after(10, 7);
        fixture.admit_queries(1);
    }
}

#[test]
fn each_of_several_bursts_gets_the_whole_queue() {
    let mut fixture = Fixture::new(Dashboard, 1, &[20]);
    for _ in 0..5 {
        let query_count = fixture.fill_queue();
        assert!((66..=72).contains(&query_count), "{query_count}");
        (0..query_count).for_each(|_| fixture.finish_after(30, 20));
        fixture.now += Duration::from_secs(1);
    }
}
