//! What a lease table does when nodes die.

use bytes::Bytes;
use shoal_core::{OutputSummary, ScanTask, Stage, Tasks, WorkloadClass};

use super::*;
use crate::FinishedAttempt;
use crate::message::Claim;
use crate::peers::Peers;
use crate::testing::{create_peer, get_start_time};

pub(super) const NODE_COUNT: u64 = 12;

/// The driver of a query with one scan stage.
pub(super) struct TestDriver {
    pub(super) context: Context,
    pub(super) table: LeaseTable,
}

impl TestDriver {
    pub(super) fn new(node_index: u64, task_count: u64) -> Self {
        let mut peers = Peers::new(create_peer(node_index));
        peers.set_members((1..=NODE_COUNT).map(create_peer).collect());
        let context = Context::new(peers, Default::default(), get_start_time());
        let create_task =
            |locality_key| ScanTask { descriptor: Bytes::new(), locality_key, cost_bytes: 1 << 30 };
        let stage = Stage {
            fragment: Bytes::new(),
            tasks: Tasks::Scan((0..task_count).map(create_task).collect()),
            inputs: Vec::new(),
            is_deterministic: true,
        };
        let graph = QueryGraph { stages: vec![stage], result_schema: Bytes::new() };
        Self { table: LeaseTable::new(&context, &create_header(), Arc::new(graph)), context }
    }

    /// Has some home claim one batch.
    fn lease_batch(&mut self) -> Option<(BatchKey, Lease)> {
        self.table.update_stages(&mut self.context);
        let worker = *self.table.stages[0].queues.keys().next_back()?;
        let claim = Claim { batch_count: 1, ..Default::default() };
        self.table.handle_claim(&mut self.context, worker, claim);
        Some(self.table.find_leases(|lease| lease.worker == worker)[0])
    }

    /// Returns the worker of each remaining task.
    fn finish_query(&mut self) -> Vec<NodeId> {
        let mut workers = Vec::new();
        while let Some((key, lease)) = self.lease_batch() {
            workers.extend(self.table.batches[&key].tasks.iter().map(|_| lease.worker));
            let summary = OutputSummary { bucket_bytes: vec![1], ..Default::default() };
            let finished = FinishedAttempt { summary, inline_output: None };
            self.table.handle_report(&mut self.context, lease.attempt_id, Ok(finished));
        }
        assert!(self.table.find_result_outputs().is_some());
        workers
    }

    fn kill_node(&mut self, node_id: NodeId) {
        self.context.peers.mark_unreachable(node_id, self.context.now);
        self.table.handle_node_lost(&mut self.context, node_id);
    }

    /// Kills every node that starts a task, and returns the query's error message.
    fn kill_workers_until_failure(&mut self) -> String {
        while self.table.get_failure().is_none() {
            let worker = self.lease_batch().unwrap().1.worker;
            assert_ne!(worker, self.context.node_id);
            self.kill_node(worker);
        }
        self.table.get_failure().unwrap().message.clone()
    }
}

fn create_header() -> QueryHeader {
    QueryHeader {
        query_id: QueryId(1),
        user: String::new(),
        sql: String::new(),
        parameters: Vec::new(),
        settings: BTreeMap::new(),
        snapshots: Default::default(),
        tables: BTreeSet::new(),
        priority: Priority { class: WorkloadClass::Analyst, accepted_at_micros: 0 },
        accepted_by: NodeId(1),
        accepted_at: Default::default(),
        engine_version: String::new(),
        statement_timeout: None,
        takeover_timeout: None,
    }
}

fn create_quarantined_driver(task_count: u64) -> TestDriver {
    let mut driver = TestDriver::new(1, task_count);
    driver.table.quarantine_query(NodeId(1));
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
    driver.table.update_stages(&mut driver.context);
    (2..=NODE_COUNT).for_each(|index| driver.kill_node(NodeId(index)));
    assert_eq!(driver.finish_query(), [NodeId(1); 200]);
    assert_eq!(driver.table.get_failure(), None);
}

#[test]
fn next_driver_recomputes_only_the_outputs_of_the_dead_one() {
    let mut first = TestDriver::new(1, 200);
    let lost_count = first.finish_query().into_iter().filter(|&id| id == NodeId(1)).count();
    assert!((1..40).contains(&lost_count));

    let mut next = TestDriver::new(2, 200);
    next.kill_node(NodeId(1));
    next.table.restore_checkpoint(&next.context, first.table.create_checkpoint(), NodeId(1));
    assert_eq!(next.finish_query().len(), lost_count);
}
