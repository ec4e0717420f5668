use shoal_core::{OutputSummary, Priority};

use super::*;
use crate::FinishedAttempt;
use crate::lease_table::tests::{MEMBER_COUNT, TestDriver};
use crate::message::Claim;
use crate::testing::create_peer;

const TASK_COUNT: usize = 240;
const TASK_TIME: Duration = Duration::from_millis(50);
const VICTIM: NodeId = NodeId(1);

/// Starts a dashboard. The nodes from `first_warm_index` on are warm.
fn start_dashboard(first_warm_index: u64) -> TestDriver {
    let mut driver = TestDriver::new(MEMBER_COUNT, TASK_COUNT as u64);
    driver.table.priority.class = WorkloadClass::Dashboard;
    (first_warm_index..=MEMBER_COUNT)
        .for_each(|it| driver.context.peers.set_warm(NodeId(it), true));
    driver.table.update_stages(&mut driver.context);
    driver
}

impl TestDriver {
    fn claim_batch(&mut self, worker: NodeId) {
        let is_warm = self.context.peers.is_warm(worker);
        let claim = Claim { batch_count: 1, is_warm, ..Default::default() };
        self.table.handle_claim(&mut self.context, worker, claim);
    }

    fn advance_clock(&mut self, duration: Duration) {
        for _ in 0..4 {
            self.context.now += duration / 4;
            self.table.handle_timeout(&mut self.context);
        }
    }

    /// Has all nodes but [`VICTIM`] run what they can claim. Returns whether the scan is complete.
    fn run_without_victim(&mut self) -> bool {
        for worker in (1..=MEMBER_COUNT).map(NodeId).filter(|&id| id != VICTIM) {
            self.claim_batch(worker);
            while let [(key, lease)] = self.table.find_leases(|lease| lease.worker == worker)[..] {
                let homes = &self.table.stages[0].homes;
                let tasks = &self.table.batches[&key].tasks;
                assert!(tasks.iter().all(|&task| homes.get_pair(task).contains(&worker)));
                let compute_time = TASK_TIME * tasks.len() as u32;
                let summary = OutputSummary { compute_time, ..Default::default() };
                let finished = FinishedAttempt { summary, inline_output: None };
                self.table.handle_report(&mut self.context, lease.attempt_id, Ok(finished));
                self.claim_batch(worker);
            }
        }
        self.table.stages[0].is_complete()
    }
}

#[test]
fn only_warm_second_homes_take_a_lagging_queue() {
    assert!(start_dashboard(1).run_without_victim());
    assert!(!start_dashboard(MEMBER_COUNT + 1).run_without_victim());
}

#[test]
fn late_batch_moves_to_its_second_homes() {
    for (age, expected) in [(2 * TASK_TIME, false), (4 * TASK_TIME, true)] {
        let mut driver = start_dashboard(1);
        driver.claim_batch(VICTIM);
        assert!(!driver.run_without_victim());
        driver.advance_clock(age);
        assert_eq!(driver.run_without_victim(), expected);
    }
}

#[test]
fn late_batch_continues_if_no_other_home_is_ready() {
    let mut driver = start_dashboard(1);
    driver.claim_batch(VICTIM);
    driver.run_without_victim();
    let [((_, task), lease)] = driver.table.find_leases(|_| true)[..] else {
        panic!("expected one lease")
    };
    driver.context.peers.avoid(driver.table.stages[0].homes.get_pair(task)[1], driver.context.now);
    driver.advance_clock(4 * TASK_TIME);
    assert!(driver.table.leased_batches.contains_key(&lease.attempt_id));
}

#[test]
fn task_without_an_eligible_home_runs_first_in_the_sibling_group() {
    let TestDriver { mut context, mut table } = TestDriver::new(1, 1);
    context.peers.set_members((1..=100).map(create_peer).collect());
    (1..=100).for_each(|index| context.peers.set_warm(NodeId(index), true));
    table.group = context.peers.get_local_group();
    table.priority = Priority { class: WorkloadClass::Dashboard, accepted_at_micros: 7 };
    table.update_stages(&mut context);
    for home in table.stages[0].homes.get_pair(0) {
        assert!(table.stages[0].queues.contains_key(&home));
        table.handle_decline(&mut context, home);
    }
    let worker = *table.stages[0].queues.keys().next().unwrap();
    assert!(context.peers.get_members(table.group).iter().all(|peer| peer.id != worker));
    assert!(table.create_label(worker).priority < table.priority);
}

#[test]
fn cold_node_gets_an_offer_but_no_task_unless_many_are_cold() {
    for (first_warm_index, has_tasks) in [(2, false), (6, true)] {
        let table = start_dashboard(first_warm_index).table;
        assert!(table.open_offers.contains_key(&VICTIM));
        assert_eq!(table.stages[0].queues.contains_key(&VICTIM), has_tasks);
    }
}
