//! The tasks of one stage that wait for a claim, by preferred node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use shoal_core::{NodeId, TaskIndex};

/// A thief looks at this many tasks at the back of a queue, however long it is.
const STEAL_WINDOW_LENGTH: usize = 256;

pub(super) struct TaskQueues {
    /// The cost of each task, in bytes. It must not change while the task is queued.
    pub(super) costs: Vec<u64>,
    is_queued: Vec<bool>,
    /// Never holds an empty queue.
    queues: BTreeMap<NodeId, TaskQueue>,
}

pub(super) struct TaskQueue {
    tasks: VecDeque<TaskIndex>,
    pub(super) cost: u64,
    /// The highest value that `cost` has had.
    pub(super) peak_cost: u64,
    /// When the node expects to start the next batch, or else when the queue was created.
    pub(super) start_expected_at: Instant,
    /// The first start that the node has missed since its last claim.
    pub(super) overdue_since: Option<Instant>,
    /// The other replicas of its tasks that have been told that it lags, and when further ones may be.
    pub(super) advertised_nodes: BTreeSet<NodeId>,
    pub(super) next_advertisement_at: Instant,
}

impl TaskQueue {
    /// Returns the tasks that the node would reach last.
    pub(super) fn list_stealable_tasks(&self) -> impl Iterator<Item = TaskIndex> {
        self.tasks.iter().rev().take(STEAL_WINDOW_LENGTH).copied()
    }
}

impl TaskQueues {
    pub(super) fn new(task_count: usize) -> Self {
        Self {
            costs: vec![0; task_count],
            is_queued: vec![false; task_count],
            queues: BTreeMap::new(),
        }
    }

    pub(super) fn is_queued(&self, task: TaskIndex) -> bool {
        self.is_queued[task as usize]
    }

    pub(super) fn get_queue(&self, node_id: NodeId) -> Option<&TaskQueue> {
        self.queues.get(&node_id)
    }

    pub(super) fn get_queue_mut(&mut self, node_id: NodeId) -> Option<&mut TaskQueue> {
        self.queues.get_mut(&node_id)
    }

    pub(super) fn list_queues(&self) -> impl Iterator<Item = (NodeId, &TaskQueue)> {
        self.queues.iter().map(|(&node_id, queue)| (node_id, queue))
    }

    pub(super) fn sum_costs(&self, tasks: &[TaskIndex]) -> u64 {
        tasks.iter().map(|&task| self.costs[task as usize]).sum()
    }

    pub(super) fn push_task(&mut self, now: Instant, node_id: NodeId, task: TaskIndex) {
        let queue = self.queues.entry(node_id).or_insert(TaskQueue {
            tasks: VecDeque::new(),
            cost: 0,
            peak_cost: 0,
            start_expected_at: now,
            overdue_since: None,
            advertised_nodes: BTreeSet::new(),
            next_advertisement_at: now,
        });
        queue.tasks.push_back(task);
        queue.cost += self.costs[task as usize];
        queue.peak_cost = queue.peak_cost.max(queue.cost);
        self.is_queued[task as usize] = true;
    }

    pub(super) fn pop_task(&mut self, node_id: NodeId) -> Option<TaskIndex> {
        self.remove_at(node_id, 0)
    }

    /// It takes time in proportion to the task's distance from the back.
    pub(super) fn remove_task(&mut self, node_id: NodeId, task: TaskIndex) -> Option<TaskIndex> {
        let index = self.queues.get(&node_id)?.tasks.iter().rposition(|&other| other == task)?;
        self.remove_at(node_id, index)
    }

    fn remove_at(&mut self, node_id: NodeId, index: usize) -> Option<TaskIndex> {
        let queue = self.queues.get_mut(&node_id)?;
        let task = queue.tasks.remove(index)?;
        queue.cost -= self.costs[task as usize];
        self.is_queued[task as usize] = false;
        if queue.tasks.is_empty() {
            self.queues.remove(&node_id);
        }
        Some(task)
    }

    pub(super) fn remove_tasks(&mut self, is_selected: impl Fn(TaskIndex) -> bool) {
        self.queues.retain(|_, queue| {
            queue.tasks.retain(|&task| {
                self.is_queued[task as usize] = !is_selected(task);
                self.is_queued[task as usize]
            });
            queue.cost = queue.tasks.iter().map(|&task| self.costs[task as usize]).sum();
            !queue.tasks.is_empty()
        });
    }

    /// Returns whether any queue was selected.
    pub(super) fn remove_queues(&mut self, is_selected: impl Fn(NodeId) -> bool) -> bool {
        let queue_count = self.queues.len();
        for (_, queue) in self.queues.extract_if(.., |&node_id, _| is_selected(node_id)) {
            queue.tasks.iter().for_each(|&task| self.is_queued[task as usize] = false);
        }
        self.queues.len() < queue_count
    }
}
