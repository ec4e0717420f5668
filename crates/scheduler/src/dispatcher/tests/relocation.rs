use super::*;
use crate::policy::RepeatBudget;

const TASK_COUNT: u64 = 240;
const TASK_TIME: Duration = Duration::from_millis(50);
const VICTIM: NodeId = NodeId(1);

/// Starts a dashboard on the last node. The nodes from `first_warm_index` on are warm.
fn start_dashboard(member_count: u64, task_count: u64, first_warm_index: u64) -> TestDriver {
    start_dashboard_after(Vec::new(), member_count, task_count, first_warm_index)
}

/// Like [`start_dashboard`], with a scan to which each of `stages` is broadcast.
fn start_dashboard_after(
    mut stages: Vec<Stage>,
    member_count: u64,
    task_count: u64,
    first_warm_index: u64,
) -> TestDriver {
    let mut context = create_context(member_count, member_count);
    (first_warm_index..=member_count).for_each(|index| context.peers.set_warm(NodeId(index), true));
    let cost_bytes = TASK_TIME.as_nanos() as u64;
    let create_task =
        |locality_key| ScanTask { descriptor: Bytes::new(), locality_key, cost_bytes };
    let inputs =
        (0..stages.len() as u32).map(|stage| StageInput { stage, mode: InputMode::Broadcast });
    let (tasks, inputs) =
        (Tasks::Scan((0..task_count).map(create_task).collect()), inputs.collect());
    stages.push(Stage { tasks, inputs, ..create_scan(0) });
    let mut driver = TestDriver::with_class(context, WorkloadClass::Dashboard, stages);
    driver.dispatcher.start(&mut driver.context);
    driver
}

impl TestDriver {
    /// All workers keep renewing their leases.
    fn advance_clock(&mut self, duration: Duration) {
        let Self { context, dispatcher } = self;
        for _ in 0..4 {
            context.now += duration / 4;
            dispatcher.table.extend_leases(context.now);
            dispatcher.handle_timeout(context);
        }
    }

    /// Has all nodes but [`VICTIM`] run what they can claim. Returns whether the scan is complete.
    fn run_without_victim(&mut self) -> bool {
        for worker in (1..=MEMBER_COUNT).map(NodeId).filter(|&id| id != VICTIM) {
            while let Some(attempt_id) = self.claim_batch(worker) {
                let batch = &self.dispatcher.table.get_lease(attempt_id).unwrap().batch;
                let tasks = &batch.tasks;
                assert!(tasks.iter().all(|&task| self.dispatcher.policy.is_replica(
                    batch.stage,
                    task,
                    worker
                )));
                let compute_time = TASK_TIME * tasks.len() as u32;
                let summary = OutputSummary { compute_time, ..Default::default() };
                let finished = FinishedAttempt { summary, inline_output: None };
                self.dispatcher.handle_report(&mut self.context, attempt_id, Ok(finished));
            }
        }
        self.dispatcher.table.find_result_outputs().is_some()
    }
}

#[test]
fn busy_nodes_steal_from_a_stalled_queue_only_what_they_have_cached() {
    for (first_warm_index, expected) in [(1, true), (MEMBER_COUNT + 1, false)] {
        let mut driver = start_dashboard(MEMBER_COUNT, TASK_COUNT, first_warm_index);
        driver.advance_clock(2 * TASK_TIME);
        assert_eq!(driver.run_without_victim(), expected);
    }
}

#[test]
fn late_batch_is_copied_to_its_other_replicas() {
    for (age, expected) in [(2 * TASK_TIME, false), (6 * TASK_TIME, true)] {
        let mut driver = start_dashboard(MEMBER_COUNT, TASK_COUNT, 1);
        driver.claim_batch(VICTIM);
        assert!(!driver.run_without_victim());
        driver.advance_clock(age);
        assert_eq!(driver.run_without_victim(), expected);
    }
}

#[test]
fn batch_is_copied_by_its_time_on_a_thread_and_not_by_its_wait() {
    for (run_time, expected) in [(TASK_TIME / 2, false), (4 * TASK_TIME, true)] {
        let mut driver = start_dashboard(MEMBER_COUNT, TASK_COUNT, 1);
        let attempt_id = driver.claim_batch(VICTIM).unwrap();
        driver.run_without_victim();
        driver.context.now += 8 * TASK_TIME;
        let run_time = Some(run_time);
        let renewals = vec![Renewal { attempt_id, is_loading: false, is_blocked: false, run_time }];
        driver.dispatcher.handle_renewals(&mut driver.context, VICTIM, renewals);
        driver.dispatcher.handle_timeout(&mut driver.context);
        assert_eq!(driver.run_without_victim(), expected);
    }
}

#[test]
fn scan_with_an_input_is_copied_once_it_has_loaded_for_long() {
    for (age, expected) in [(8 * TASK_TIME, false), (40 * TASK_TIME, true)] {
        let mut driver = start_dashboard_after(vec![create_scan(1)], MEMBER_COUNT, TASK_COUNT, 1);
        driver.run_batch(1);
        let attempt_id = driver.claim_batch(VICTIM).unwrap();
        assert!(!driver.run_without_victim());
        for _ in 0..10 {
            let renewals =
                vec![Renewal { attempt_id, is_loading: true, is_blocked: false, run_time: None }];
            driver.dispatcher.handle_renewals(&mut driver.context, VICTIM, renewals);
            driver.advance_clock(age / 10);
        }
        assert_eq!(driver.run_without_victim(), expected);
    }
}

#[test]
fn copies_of_stuck_batches_exhaust_the_budget_only_if_they_lose() {
    for (has_copy_won, expected_count) in [(true, 10), (false, 3)] {
        let mut budget = RepeatBudget::new();
        let is_copied = |_: &u32| {
            let mut driver = start_dashboard(MEMBER_COUNT, TASK_COUNT, 1);
            driver.claim_batch(VICTIM);
            driver.run_without_victim();
            std::mem::swap(&mut driver.context.repeat_budget, &mut budget);
            driver.context.now += 40 * TASK_TIME;
            let attempt_id = driver.dispatcher.table.list_leases().next().unwrap().attempt_id;
            driver.dispatcher.table.extend_leases(driver.context.now);
            let renewals =
                vec![Renewal { attempt_id, is_loading: false, is_blocked: false, run_time: None }];
            driver.dispatcher.handle_renewals(&mut driver.context, VICTIM, renewals);
            driver.dispatcher.handle_timeout(&mut driver.context);
            let is_copied = driver.dispatcher.policy.list_preferred_nodes().any(|it| it != VICTIM);
            assert!(!has_copy_won || driver.run_without_victim());
            std::mem::swap(&mut driver.context.repeat_budget, &mut budget);
            is_copied
        };
        assert_eq!((0..10).filter(is_copied).count(), expected_count);
    }
}

#[test]
fn long_batch_of_an_unknown_shape_is_not_copied() {
    let mut driver = start_dashboard(MEMBER_COUNT, 1, 1);
    driver.lease_batch();
    driver.advance_clock(1000 * TASK_TIME);
    assert_eq!(driver.lease_batch(), None);
}

#[test]
fn task_without_an_eligible_replica_runs_first_in_the_sibling_group() {
    let TestDriver { mut context, mut dispatcher } = start_dashboard(200, 1, 1);
    for _ in 0..2 {
        let replica = dispatcher.policy.list_preferred_nodes().next().unwrap();
        assert!(dispatcher.policy.is_replica(0, 0, replica));
        dispatcher.handle_decline(&mut context, replica);
    }
    let worker = dispatcher.policy.list_preferred_nodes().next().unwrap();
    assert!(
        context.peers.get_members(dispatcher.policy.group).iter().all(|peer| peer.id != worker)
    );
    assert!(dispatcher.create_label(worker).priority < dispatcher.label.priority);
}

#[test]
fn cold_node_gets_an_offer_but_no_task_unless_many_are_cold() {
    for (first_warm_index, has_tasks) in [(2, false), (6, true)] {
        let dispatcher = start_dashboard(MEMBER_COUNT, TASK_COUNT, first_warm_index).dispatcher;
        assert!(dispatcher.open_offers.contains_key(&VICTIM));
        assert_eq!(dispatcher.policy.estimate_queued_time(VICTIM).is_some(), has_tasks);
    }
}

#[test]
fn batch_that_never_gets_its_input_is_copied_without_a_measured_rate() {
    let mut driver = start_dashboard(MEMBER_COUNT, 1, 1);
    let (attempt_id, worker) = driver.lease_batch().unwrap();
    let renewals =
        vec![Renewal { attempt_id, is_loading: true, is_blocked: false, run_time: None }];
    driver.dispatcher.handle_renewals(&mut driver.context, worker, renewals);
    driver.advance_clock(10 * TASK_TIME);
    assert_eq!(driver.lease_batch(), None);
    driver.advance_clock(1000 * TASK_TIME);
    assert!(driver.lease_batch().is_some_and(|(_, other)| other != worker));
}

#[test]
fn batch_that_blocks_while_it_computes_is_copied_without_a_measured_rate() {
    let mut driver = start_dashboard(MEMBER_COUNT, 1, 1);
    let (attempt_id, worker) = driver.lease_batch().unwrap();
    for is_blocked in [false, true] {
        let renewals = vec![Renewal { attempt_id, is_loading: false, is_blocked, run_time: None }];
        driver.dispatcher.handle_renewals(&mut driver.context, worker, renewals);
        driver.advance_clock(1010 * TASK_TIME);
        let is_copied = driver.lease_batch().is_some_and(|(_, other)| other != worker);
        assert_eq!(is_copied, is_blocked);
    }
}

#[test]
fn errors_of_one_node_fail_no_task_that_another_node_can_run() {
    let mut driver = start_dashboard(2, 1, 1);
    let fail_attempt = |driver: &mut TestDriver, attempt_id| {
        let error = Error::new(shoal_core::ErrorKind::Unavailable, "the disk is full");
        driver.dispatcher.handle_report(&mut driver.context, attempt_id, Err(error.into()));
    };
    // The driver claims nothing, so the other node steals the task whenever it is eligible again.
    for _ in 0..10 {
        driver.advance_clock(Duration::from_secs(4));
        driver.context.peers.expire_suspicions(driver.context.now);
        let earlier_id = driver.context.create_attempt_id();
        let claim = Claim { batch_count: 1, idle_thread_count: 1, ..Default::default() };
        driver.dispatcher.handle_claim(&mut driver.context, VICTIM, claim);
        let leases = driver.dispatcher.table.list_leases().map(|lease| lease.attempt_id);
        if let Some(attempt_id) = leases.max().filter(|&id| id > earlier_id) {
            fail_attempt(&mut driver, attempt_id);
        }
    }
    assert_eq!(driver.dispatcher.get_failure(), None);

    while let Some((attempt_id, _)) = driver.lease_batch()
        && driver.dispatcher.get_failure().is_none()
    {
        fail_attempt(&mut driver, attempt_id);
    }
    assert!(driver.dispatcher.get_failure().is_some());
}
