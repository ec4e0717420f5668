//! What a dispatcher does when nodes are late or die.

use bytes::Bytes;
use shoal_core::{
    AttemptId, InputMode, OutputSummary, Priority, ScanTask, Stage, StageInput, Tasks,
    WorkloadClass,
};

use super::*;
use crate::FinishedAttempt;
use crate::message::{Claim, Renewal};
use crate::testing::{create_context, get_start_time};

mod driving;
mod relocation;

const MEMBER_COUNT: u64 = 12;

struct TestDriver {
    context: Context,
    dispatcher: Dispatcher,
}

impl TestDriver {
    fn new(node_index: u64, task_count: u64) -> Self {
        Self::with_stages(node_index, vec![create_scan(task_count)])
    }

    fn with_stages(node_index: u64, stages: Vec<Stage>) -> Self {
        Self::with_class(create_context(node_index, MEMBER_COUNT), WorkloadClass::Analyst, stages)
    }

    fn with_class(mut context: Context, class: WorkloadClass, stages: Vec<Stage>) -> Self {
        let graph = Arc::new(QueryGraph { stages, result_schema: Bytes::new() });
        Self { dispatcher: Dispatcher::new(&mut context, &create_header(class), graph), context }
    }

    /// Returns the attempt of the batch that `worker` gets, if any.
    fn claim_batch(&mut self, worker: NodeId) -> Option<AttemptId> {
        let earlier_id = self.context.create_attempt_id();
        let claim = Claim { batch_count: 1, ..Default::default() };
        self.dispatcher.handle_claim(&mut self.context, worker, claim);
        self.dispatcher
            .get_table()
            .list_leases()
            .map(|lease| lease.attempt_id)
            .find(|&id| id > earlier_id)
    }

    /// Has some preferred node claim one batch.
    fn lease_batch(&mut self) -> Option<(AttemptId, NodeId)> {
        self.dispatcher.replace_tasks(&mut self.context);
        let worker = self.dispatcher.policy.list_preferred_nodes().last()?;
        Some((self.claim_batch(worker)?, worker))
    }

    /// Returns the worker of each task of the batch.
    fn run_batch(&mut self, task_digest: u64) -> Option<Vec<NodeId>> {
        let (attempt_id, worker) = self.lease_batch()?;
        let batch = &self.dispatcher.get_table().get_lease(attempt_id)?.batch;
        let task_count = batch.tasks.len();
        let digest = Some(task_digest * task_count as u64);
        let summary =
            OutputSummary { bucket_bytes: vec![1], row_count: 1, digest, ..Default::default() };
        let inline_output =
            self.dispatcher.get_table().is_single_task_broadcast(batch.stage).then(Bytes::new);
        let finished = FinishedAttempt { summary, inline_output };
        self.dispatcher.handle_report(&mut self.context, attempt_id, Ok(finished));
        Some(vec![worker; task_count])
    }

    /// Returns the worker of each remaining task.
    fn finish_query(&mut self) -> Vec<NodeId> {
        let workers = std::iter::from_fn(|| self.run_batch(1)).flatten().collect();
        assert!(self.dispatcher.table.find_result_outputs().is_some());
        workers
    }

    fn kill_node(&mut self, node_id: NodeId) {
        self.context.peers.mark_unreachable(node_id, self.context.now);
        self.dispatcher.handle_node_lost(&mut self.context, node_id);
    }

    /// Kills every node that starts a task, and returns the query's error message.
    fn kill_workers_until_failure(&mut self) -> String {
        while self.dispatcher.get_failure().is_none() {
            let worker = self.lease_batch().unwrap().1;
            assert_ne!(worker, self.context.node_id);
            self.kill_node(worker);
        }
        self.dispatcher.get_failure().unwrap().message.clone()
    }
}

fn create_scan(task_count: u64) -> Stage {
    let create_task =
        |locality_key| ScanTask { descriptor: Bytes::new(), locality_key, cost_bytes: 1 << 30 };
    let tasks = Tasks::Scan((0..task_count).map(create_task).collect());
    Stage {
        shape: 0,
        is_reducing: true,
        fragment: Bytes::new(),
        tasks,
        inputs: Vec::new(),
        is_deterministic: true,
    }
}

/// Returns a nondeterministic stage, and a scan of 200 tasks to which it is broadcast.
fn create_broadcast(tasks: Tasks) -> Vec<Stage> {
    let inputs = vec![StageInput { stage: 0, mode: InputMode::Broadcast }];
    vec![
        Stage { tasks, is_deterministic: false, ..create_scan(0) },
        Stage { inputs, ..create_scan(200) },
    ]
}

fn create_header(class: WorkloadClass) -> QueryHeader {
    QueryHeader {
        query_id: QueryId(1),
        user: String::new(),
        membership: Default::default(),
        sql: String::new(),
        parameters: Vec::new(),
        settings: BTreeMap::new(),
        snapshots: Default::default(),
        tables: BTreeSet::new(),
        priority: Priority { class, accepted_at_micros: 0 },
        accepted_by: NodeId(1),
        accepted_at: Default::default(),
        retention: None,
        query_log_days: 0,
        engine_version: String::new(),
        statement_timeout: None,
        listing_grants: Default::default(),
        takeover_timeout: None,
        followed_key: None,
        write: None,
    }
}

fn create_quarantined_driver(task_count: u64) -> TestDriver {
    let mut driver = TestDriver::new(1, task_count);
    driver.dispatcher.quarantine_query(NodeId(1));
    driver.dispatcher.start(&mut driver.context);
    driver
}

#[test]
fn task_that_crashes_its_workers_fails_the_query() {
    let message = TestDriver::new(1, 1).kill_workers_until_failure();
    assert_eq!(message, "4 nodes died while running one task of stage 0");
}

#[test]
fn quarantined_query_fails_once_it_has_crashed_most_workers() {
    let message = create_quarantined_driver(200).kill_workers_until_failure();
    assert_eq!(message, "7 nodes died while running the query's tasks");
}

#[test]
fn quarantined_query_runs_on_its_driver_only_if_all_others_are_dead() {
    assert!(!create_quarantined_driver(200).finish_query().contains(&NodeId(1)));

    let mut driver = create_quarantined_driver(200);
    (2..=MEMBER_COUNT).for_each(|index| driver.kill_node(NodeId(index)));
    assert_eq!(driver.finish_query(), [NodeId(1); 200]);
    assert_eq!(driver.dispatcher.get_failure(), None);
}

#[test]
fn next_driver_recomputes_only_the_outputs_of_the_dead_one() {
    let mut first = TestDriver::with_stages(1, create_broadcast(Tasks::Buckets(1)));
    assert_eq!(first.run_batch(2), Some(vec![NodeId(1)]));
    let lost_count = first.finish_query().into_iter().filter(|&id| id == NodeId(1)).count();
    assert!((1..40).contains(&lost_count));

    let mut next = TestDriver::with_stages(2, create_broadcast(Tasks::Buckets(1)));
    next.kill_node(NodeId(1));
    next.dispatcher.restore_checkpoint(
        &mut next.context,
        first.dispatcher.get_table().create_checkpoint(),
        NodeId(1),
    );
    assert_eq!(next.finish_query().len(), lost_count);
}

#[test]
fn consumers_restart_only_if_a_recomputed_input_differs() {
    for task_digest in [1, 2] {
        let mut driver = TestDriver::with_stages(1, create_broadcast(create_scan(1).tasks));
        let producer = driver.run_batch(1).unwrap()[0];
        let lost_count = driver.finish_query().into_iter().filter(|&id| id == producer).count();

        driver.kill_node(producer);
        driver.run_batch(task_digest);

        assert_eq!(driver.finish_query().len(), if task_digest == 1 { lost_count } else { 200 });
    }
}

#[test]
fn waiting_consumer_restarts_only_if_its_holder_is_silent() {
    for is_silent in [false, true] {
        let task = ScanTask { descriptor: Bytes::new(), locality_key: 0, cost_bytes: 1 };
        let mut driver = TestDriver::with_stages(1, create_broadcast(Tasks::Scan(vec![task])));
        let holder = driver.run_batch(1).unwrap()[0];
        let (attempt_id, worker) = driver.lease_batch().unwrap();
        let TestDriver { context, dispatcher } = &mut driver;

        while context.now < get_start_time() + Duration::from_millis(1500) {
            context.now = dispatcher.poll_timeout().unwrap();
            dispatcher.handle_renewals(
                context,
                worker,
                vec![Renewal { attempt_id, is_loading: true, is_blocked: false, run_time: None }],
            );
            if !is_silent {
                dispatcher.mark_heard(holder);
            }
            dispatcher.handle_timeout(context);
        }

        assert_eq!(dispatcher.get_table().get_stages()[0].is_complete(), !is_silent);
        assert_eq!(dispatcher.get_table().get_lease(attempt_id).is_some(), !is_silent);
    }
}
