//! Decides which node should run which task of one query. It only reads the [`LeaseTable`], so it
//! can waste work but never change an answer.
//!
//! `placement` queues each task at a preferred node. `relocation` moves or copies work to a node
//! that would finish it earlier, by the estimate
//!
//! ```text
//! finish time = the node's backlog + the read of uncached bytes + bytes x the rate of the shape
//! ```

mod estimator;
mod placement;
mod queues;
mod relocation;
mod replicas;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shoal_core::{
    AttemptKind, NodeId, OutputSummary, QueryGraph, StageIndex, TaskIndex, TestSwitch,
    WorkloadClass,
};

use self::estimator::Estimator;
use self::queues::TaskQueues;
pub(crate) use self::relocation::{Relocations, RepeatBudget};
pub(crate) use self::replicas::{ReplicaTable, derive_slot_key};
use self::replicas::{ScanReplicas, Suitability};
use crate::Mechanism;
use crate::context::Context;
use crate::costs::Work;
use crate::lease_table::{Batch, Lease, LeaseTable};
use crate::loads::Slowdowns;
use crate::message::OFFER_INTERVAL;
use crate::peers::Group;

/// Below this, the fixed cost of a batch outweighs spreading tasks over more threads.
const MIN_BATCH_TIME: Duration = Duration::from_millis(5);
/// A batch is the unit that a loss or a copy repeats, so it is short where latency matters.
const MAX_DASHBOARD_BATCH_TIME: Duration = Duration::from_millis(60);
const MAX_ANALYST_BATCH_TIME: Duration = Duration::from_millis(100);
/// See [`Policy::is_sampling`].
const SAMPLE_BATCH_DIVISOR: u64 = 8;
/// Bounds a batch of tiny files, whose cost is mostly requests.
const MAX_BATCH_TASKS: usize = 1024;
/// Tasks are kept off at most one cold node in this many, or the others would be overloaded.
const NODES_PER_COLD_NODE: usize = 6;

pub(crate) struct Policy {
    class: WorkloadClass,
    /// The nodes among which tasks are placed.
    pub(crate) group: Group,
    /// Whether the secondary replicas are outside the zone of `group`.
    pub(crate) has_remote_replicas: bool,
    pub(crate) slowdowns: Slowdowns,
    stages: Vec<StagePolicy>,
    /// The nodes that get no tasks of this query, because they lack a resource for them.
    pub(crate) exhausted_workers: BTreeSet<NodeId>,
    /// The nodes that have had a batch copied. Others are preferred to them.
    late_workers: BTreeSet<NodeId>,
    /// The nodes of the sibling group that were given tasks because neither replica could run them.
    out_of_group_workers: BTreeSet<NodeId>,
    /// Whether this is a dashboard, and nearly all nodes of its group have warm caches.
    is_group_warm: bool,
    /// Whether each scan begins with small batches, so that a heavy query is refused after little work.
    pub(crate) is_sampling: bool,
}

struct StagePolicy {
    queues: TaskQueues,
    /// `None` for buckets, which are equally near to every node, and until a scan is runnable.
    replicas: Option<ScanReplicas>,
    estimator: Estimator,
    has_inputs: bool,
    /// The nodes at which any of its tasks have been queued.
    workers: BTreeSet<NodeId>,
    /// The tasks of each batch that was copied, and what the budget was charged for that.
    deposits: Vec<(Vec<TaskIndex>, Duration)>,
    /// The stage's release count when its pending tasks were last all queued.
    placed_release_count: Option<u64>,
}

/// A node that asks for a batch.
#[derive(Clone, Copy)]
pub(crate) struct Claimant {
    pub(crate) id: NodeId,
    /// The time until it could start the batch.
    pub(crate) backlog: Duration,
    /// Whether it has a thread that no work of this query's class or a higher one needs.
    pub(crate) is_idle: bool,
}

impl Policy {
    pub(crate) fn new(
        context: &Context,
        class: WorkloadClass,
        graph: &QueryGraph,
        is_write: bool,
    ) -> Self {
        let stages = graph.stages.iter().map(|stage| StagePolicy {
            queues: TaskQueues::new(stage.tasks.get_count() as usize),
            replicas: None,
            has_inputs: !stage.inputs.is_empty(),
            workers: BTreeSet::new(),
            estimator: Estimator::new(stage, &context.costs),
            deposits: Vec::new(),
            placed_release_count: None,
        });
        let mut group = placement::choose_group(context, graph, class);
        group.is_for_writes = is_write;
        let is_balanced = context.options.is_enabled(Mechanism::Balancing);
        let compared = match context.peers.find_small_zone(group) {
            _ if !is_balanced => &[],
            Some(_) => context.peers.get_eligible(Group::cover_pool(class)),
            None => context.peers.get_eligible(group),
        };
        Self {
            class,
            group,
            has_remote_replicas: context.peers.find_small_zone(group).is_some(),
            slowdowns: context.loads.compare_nodes(compared),
            stages: stages.collect(),
            exhausted_workers: BTreeSet::new(),
            late_workers: BTreeSet::new(),
            out_of_group_workers: BTreeSet::new(),
            is_group_warm: false,
            is_sampling: false,
        }
    }

    pub(crate) fn is_out_of_group(&self, worker: NodeId) -> bool {
        self.out_of_group_workers.contains(&worker)
    }

    /// Returns whether `worker` gets no task of this query.
    pub(crate) fn excludes_worker(&self, context: &Context, worker: NodeId) -> bool {
        self.exhausted_workers.contains(&worker) || !context.peers.can_run_tasks(worker, self.group)
    }

    pub(crate) fn are_all_workers_exhausted(&self, context: &Context) -> bool {
        let eligible = context.peers.get_eligible(self.group);
        eligible.iter().all(|peer| self.exhausted_workers.contains(&peer.id))
    }

    /// Returns each node that has queued tasks, once for each of their stages.
    pub(crate) fn list_preferred_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.stages.iter().flat_map(|stage| stage.queues.list_queues()).map(|(node_id, _)| node_id)
    }

    /// Returns the compute time of the tasks that are queued at `worker`, if there are any.
    pub(crate) fn estimate_queued_time(&self, worker: NodeId) -> Option<Duration> {
        let times = self.stages.iter().filter_map(|stage| {
            Some(stage.estimator.estimate_compute_time(stage.queues.get_queue(worker)?.cost))
        });
        times.reduce(|left, right| left + right)
    }

    /// Returns the number of stages with tasks queued at `worker`, if all of those tasks together are
    /// known to take less than a batch of the least size.
    pub(crate) fn count_small_batches(&self, worker: NodeId) -> Option<u32> {
        let stages = self.stages.iter().filter(|it| it.queues.get_queue(worker).is_some());
        let is_small = stages.clone().all(|stage| stage.estimator.is_calibrated())
            && self.estimate_queued_time(worker)? < MIN_BATCH_TIME;
        is_small.then(|| stages.count() as u32)
    }

    pub(crate) fn estimate_compute_time(&self, stage: usize, tasks: &[TaskIndex]) -> Duration {
        let stage = &self.stages[stage];
        stage.estimator.estimate_compute_time(stage.queues.sum_costs(tasks))
    }

    /// Returns whether `worker` is one of the two nodes that should cache a task's data.
    pub(crate) fn is_replica(&self, stage: usize, task: TaskIndex, worker: NodeId) -> bool {
        self.stages[stage].replicas.as_ref().is_some_and(|it| it.get_pair(task).contains(&worker))
    }

    pub(crate) fn list_stage_totals(&self) -> Vec<(Work, Duration)> {
        self.stages.iter().filter_map(|stage| stage.estimator.get_totals()).collect()
    }

    /// Returns the compute time of the tasks that have no lease, as far as the finished ones show it.
    /// What a scan outputs shows the selectivity of its literals before its consumer starts.
    pub(crate) fn extrapolate_remaining_time(&self, table: &LeaseTable) -> Duration {
        let graph = table.get_graph();
        let root = table.find_result_stage().unwrap_or(graph.stages.len() - 1);
        let is_in_plan = graph.mark_plan_stages(root as StageIndex);
        let (mut output_bytes, mut remaining_time) = (Vec::<u64>::new(), Duration::ZERO);
        for (index, StagePolicy { estimator, queues, .. }) in self.stages.iter().enumerate() {
            let inputs = graph.stages[index].list_data_inputs();
            let input_bytes = inputs.map(|input| output_bytes[input.stage as usize]).sum();
            let (mut cost, size_bytes) = estimator.extrapolate_sizes(input_bytes);
            output_bytes.push(size_bytes);
            let state = &table.get_stages()[index];
            if state.is_runnable() {
                cost = cost.min(queues.list_queues().map(|(_, queue)| queue.cost).sum());
            }
            if is_in_plan[index] && !state.is_complete() {
                remaining_time += estimator.estimate_compute_time(cost);
            }
        }
        remaining_time
    }

    pub(crate) fn get_max_batch_time(&self) -> Duration {
        match self.class {
            WorkloadClass::Dashboard => MAX_DASHBOARD_BATCH_TIME,
            WorkloadClass::Analyst => MAX_ANALYST_BATCH_TIME,
        }
    }

    /// Notes that `worker` has claimed, and expects to start its next batch of this query at `start_expected_at`.
    pub(crate) fn record_claim(&mut self, worker: NodeId, start_expected_at: Instant) {
        for queue in self.stages.iter_mut().filter_map(|stage| stage.queues.get_queue_mut(worker)) {
            (queue.start_expected_at, queue.overdue_since) = (start_expected_at, None);
        }
    }

    /// Notes that `worker` expects to claim after `backlog`. That leaves out the work which it cannot
    /// estimate, so a new prediction does not cancel a start that it has missed.
    pub(crate) fn record_deferral(&mut self, now: Instant, worker: NodeId, backlog: Duration) {
        for queue in self.stages.iter_mut().filter_map(|stage| stage.queues.get_queue_mut(worker)) {
            if now > queue.start_expected_at + OFFER_INTERVAL / 2 {
                queue.overdue_since.get_or_insert(queue.start_expected_at);
                queue.advertised_nodes.clear();
            }
            queue.start_expected_at = now + backlog;
        }
    }

    /// Call it just before `lease` wins.
    pub(crate) fn record_win(
        &mut self,
        context: &mut Context,
        lease: &Lease,
        summary @ &OutputSummary { compute_time, reads, .. }: &OutputSummary,
    ) {
        let Batch { stage, tasks, cost, kind, .. } = &lease.batch;
        if reads.store_bytes > 0 {
            let is_on_replicas = tasks.iter().all(|&it| self.is_replica(*stage, it, lease.worker));
            let node = if is_on_replicas { "replica" } else { "other" };
            metrics::counter!("shoal_tasks_store_bytes_total", "class" => self.class.get_name(), "node" => node)
                .increment(reads.store_bytes);
        }
        let StagePolicy { queues, estimator, deposits, .. } = &mut self.stages[*stage];
        estimator.record_batch(*cost, compute_time, context.now - lease.granted_at);
        estimator.record_output(*cost, summary);
        context.repeat_budget.add_credit(compute_time);
        let has_overlap = |(copied, _): &mut (Vec<TaskIndex>, Duration)| {
            copied.iter().any(|task| tasks.binary_search(task).is_ok())
        };
        for (_, deposit) in deposits.extract_if(.., has_overlap) {
            // A copy that wins has shown that the batch was slow, and not heavy.
            if *kind == AttemptKind::Speculative {
                // Its cold read is extra work all the same.
                let cold_time = compute_time * u32::from(reads.store_bytes > 0);
                context.repeat_budget.refund_time(deposit.saturating_sub(cold_time));
            }
        }
        if tasks.iter().any(|&task| queues.is_queued(task)) {
            queues.remove_tasks(|task| tasks.binary_search(&task).is_ok());
        }
    }

    /// Takes the next batch of `claimant` from the queues: its own tasks, and once those run out,
    /// stolen ones. The caller must lease it.
    pub(crate) fn take_batch(
        &mut self,
        context: &mut Context,
        table: &LeaseTable,
        claimant: Claimant,
    ) -> Option<Batch> {
        let own_stage =
            self.stages.iter().position(|it| it.queues.get_queue(claimant.id).is_some());
        let (index, mut tasks, mut kind) = match own_stage {
            Some(index) => {
                (index, self.take_own_tasks(context, index, claimant), AttemptKind::Claimed)
            }
            None => (0..self.stages.len())
                .map(|index| {
                    (index, self.steal_tasks(context, index, claimant, 0), AttemptKind::Stolen)
                })
                .find(|(_, tasks, _)| !tasks.is_empty())?,
        };
        tasks.sort_unstable();
        if !tasks.iter().all(|&task| table.get_stages()[index].is_pending(task)) {
            kind = AttemptKind::Speculative;
        }
        let cost = self.stages[index].queues.sum_costs(&tasks);
        let is_cold = !tasks.iter().all(|&task| self.is_cached(context, index, task, claimant.id));
        Some(Batch { stage: index, tasks, cost, kind, is_cold })
    }

    fn take_own_tasks(
        &mut self,
        context: &mut Context,
        index: usize,
        claimant: Claimant,
    ) -> Vec<TaskIndex> {
        let max_time = self.get_max_batch_time();
        let StagePolicy { queues, estimator, replicas, .. } = &self.stages[index];
        let peak_cost = queues.get_queue(claimant.id).map_or(0, |queue| queue.peak_cost);
        // Equal batches, as many for each thread, end together.
        let thread_cost = peak_cost.div_ceil(context.peers.get_thread_count(claimant.id).into());
        let round_count = thread_cost.div_ceil(estimator.estimate_cost(max_time)).max(1);
        let mut cost_limit =
            thread_cost.div_ceil(round_count).max(estimator.estimate_cost(MIN_BATCH_TIME));
        if self.is_sampling && replicas.is_some() && estimator.get_totals().is_none() {
            cost_limit = cost_limit.div_ceil(SAMPLE_BATCH_DIVISOR);
        }

        let (mut tasks, mut cost, mut cold_cost) = (Vec::new(), 0, 0);
        while let stage = &mut self.stages[index]
            && let Some(queue) = stage.queues.get_queue(claimant.id)
            // Empty buckets that remain need no batch of their own.
            && (cost < cost_limit || queue.cost == 0)
            && stage.estimator.estimate_cpu_time(cold_cost, true) < max_time
            && tasks.len() < get_max_batch_length()
            && let Some(task) = stage.queues.pop_task(claimant.id)
        {
            let task_cost = stage.queues.costs[task as usize];
            cost += task_cost;
            cold_cost +=
                if self.is_cached(context, index, task, claimant.id) { 0 } else { task_cost };
            tasks.push(task);
        }
        let is_last_batch = self.stages[index].queues.get_queue(claimant.id).is_none();
        if is_last_batch && cold_cost == 0 && tasks.len() < get_max_batch_length() {
            tasks.extend(self.steal_tasks(
                context,
                index,
                Claimant { is_idle: false, ..claimant },
                cost,
            ));
        }
        tasks
    }

    /// Returns whether `node_id` would run `task` without reading more than its preferred node would.
    fn is_cached(&self, context: &Context, index: usize, task: TaskIndex, node_id: NodeId) -> bool {
        let Some(replicas) = &self.stages[index].replicas else { return true };
        let is_warm = self.class == WorkloadClass::Dashboard && context.peers.is_warm(node_id);
        match replicas.get_pair(task) {
            [primary, _] if primary == node_id => is_warm || !self.is_group_warm,
            [_, secondary] if secondary == node_id => {
                is_warm && (self.has_remote_replicas || !context.loads.is_cache_short(node_id))
                    || replicas.is_spread(task)
            }
            _ if replicas.list_replicas(task).any(|it| it == node_id) => is_warm,
            _ => self.is_out_of_group(node_id),
        }
    }

    /// Returns a key that orders nodes by backlog, and then by speed. Similar nodes have equal keys, or
    /// all drivers would choose the same one.
    fn rank_load(&self, context: &Context, node_id: NodeId) -> (u64, u64) {
        let backlog = context.loads.estimate_backlog(context.now, node_id, self.class);
        let batch_count = backlog / self.get_max_batch_time().as_secs_f64();
        (batch_count as u64, (2.0 * self.slowdowns.get_factor(node_id)) as u64)
    }

    fn rate_node(&self, context: &Context, node_id: NodeId) -> Suitability {
        if !context.peers.is_eligible(node_id) || self.excludes_worker(context, node_id) {
            Suitability::Ineligible
        } else if self.is_group_warm && !context.peers.is_warm(node_id) {
            Suitability::Cold
        } else if self.late_workers.contains(&node_id) {
            Suitability::Late
        } else {
            Suitability::Ready
        }
    }
}

fn get_max_batch_length() -> usize {
    if TestSwitch::TinyTasks.is_enabled() { 1 } else { MAX_BATCH_TASKS }
}
