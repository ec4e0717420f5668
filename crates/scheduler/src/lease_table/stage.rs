//! The tasks of one stage that are not leased: unplaced, queued, or covered by an output.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptId, Fingerprint, NodeId, OutputLocation, Stage, TaskIndex, TestSwitch};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use super::estimator::{Estimator, ScanRates};
use super::homes::ScanHomes;
use crate::peers::mix_bits;

/// Bounds a batch of tiny files, whose cost is mostly requests.
const MAX_BATCH_TASKS: usize = 1024;

pub(super) struct StageState {
    pub(super) fragment_hash: u64,
    /// What all of `outputs` and all leases were made under. `None` until the inputs are sealed.
    pub(super) fingerprint: Option<Fingerprint>,
    /// Identifies the rows of the last complete set of outputs. It outlasts the loss of an output,
    /// because what consumers derived from that set stays valid until the stage is rerun.
    pub(super) result_fingerprint: Option<Fingerprint>,
    /// Whether a consumer waits for this stage and all of its inputs are complete.
    pub(super) is_runnable: bool,
    pub(super) unplaced: Vec<TaskIndex>,
    /// Never holds an empty queue.
    pub(super) queues: BTreeMap<NodeId, HomeQueue>,
    pub(super) outputs: BTreeMap<AttemptId, Output>,
    /// The cost of each task, in bytes. It is set when the task is placed.
    pub(super) costs: Vec<u64>,
    /// It is set with the `costs` of a scan.
    pub(super) homes: ScanHomes,
    /// When few of a scan's tasks were first seen to remain.
    pub(super) tail_started_at: Option<Instant>,
    pub(super) estimator: Estimator,
    /// The failures of each task that has had any.
    pub(super) failures: BTreeMap<TaskIndex, FailureCounts>,
    covered_count: usize,
    is_sealed: bool,
}

/// The tasks that wait for their home to claim them.
pub(super) struct HomeQueue {
    pub(super) tasks: VecDeque<TaskIndex>,
    pub(super) cost: u64,
    /// When the home said that it would claim, or else when it last did or the queue was created.
    pub(super) claim_expected_at: Instant,
    /// When the home last claimed, or else when the queue was created.
    pub(super) waiting_since: Instant,
}

impl HomeQueue {
    /// Returns the time until the next claim. A home that is overdue is expected to take as long again.
    pub(super) fn estimate_claim_delay(&self, now: Instant) -> Duration {
        (self.claim_expected_at - now).max(now - self.claim_expected_at)
    }
}

/// The output of a winning attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Output {
    /// The node that ran the attempt. It keeps the output for any later driver.
    pub(super) producer: NodeId,
    /// The node to fetch from: the driver if it has a copy, and otherwise the producer.
    pub(super) holder: NodeId,
    pub(super) tasks: Vec<TaskIndex>,
    pub(super) bucket_bytes: Vec<u64>,
    pub(super) row_count: u64,
    /// Whether `tasks` includes tasks that never ran, because the stage's outputs had enough rows
    /// for a `LIMIT`. Such an output is valid only together with all the others.
    pub(super) has_skipped_tasks: bool,
    pub(super) digest: Option<u64>,
    /// The encoded rows of a [decision](super::LeaseTable::is_decision).
    pub(super) contents: Option<Bytes>,
}

impl Output {
    /// Returns whether the output is usable without its producer.
    pub(super) fn is_self_contained(&self) -> bool {
        self.contents.is_some() || self.bucket_bytes.iter().all(|&bytes| bytes == 0)
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct FailureCounts {
    pub(super) crash_count: u32,
    pub(super) error_count: u32,
}

/// Which end of a queue to take from. Thieves take the tasks that the home would reach last.
#[derive(Clone, Copy)]
pub(super) enum QueueEnd {
    Front,
    Back,
}

impl StageState {
    pub(super) fn new(stage: &Stage, scan_rates: &ScanRates) -> Self {
        let task_count = stage.tasks.get_count();
        Self {
            fragment_hash: xxh3_64(&stage.fragment),
            fingerprint: None,
            result_fingerprint: None,
            is_runnable: false,
            unplaced: (0..task_count).collect(),
            queues: BTreeMap::new(),
            outputs: BTreeMap::new(),
            costs: vec![0; task_count as usize],
            estimator: Estimator::new(&stage.tasks, scan_rates),
            homes: ScanHomes::default(),
            tail_started_at: None,
            failures: BTreeMap::new(),
            covered_count: 0,
            is_sealed: false,
        }
    }

    /// Returns whether the outputs cover each task exactly once.
    pub(super) fn is_complete(&self) -> bool {
        self.fingerprint.is_some() && self.covered_count == self.costs.len()
    }

    pub(super) fn compute_uncovered_share(&self) -> f64 {
        1.0 - self.covered_count as f64 / self.costs.len() as f64
    }

    pub(super) fn add_output(&mut self, attempt_id: AttemptId, output: Output) {
        self.covered_count += output.tasks.len();
        self.is_sealed = false;
        self.outputs.insert(attempt_id, output);
    }

    /// Removes the selected outputs, returns them, and makes their tasks unplaced.
    pub(super) fn remove_outputs(
        &mut self,
        is_selected: impl Fn(AttemptId, &Output) -> bool,
    ) -> Vec<(AttemptId, Output)> {
        let mut removed: Vec<_> =
            self.outputs.extract_if(.., |&id, output| is_selected(id, output)).collect();
        if !removed.is_empty() {
            removed.extend(self.outputs.extract_if(.., |_, output| output.has_skipped_tasks));
        }
        for (_, output) in &removed {
            self.covered_count -= output.tasks.len();
            self.unplaced.extend(&output.tasks);
        }
        removed
    }

    /// Starts again under another fingerprint, and returns the outputs that are now invalid.
    pub(super) fn restart(&mut self, fingerprint: Option<Fingerprint>) -> Vec<(AttemptId, Output)> {
        self.fingerprint = fingerprint;
        self.result_fingerprint = None;
        self.is_sealed = false;
        self.unplace_queues(|_| true);
        self.remove_outputs(|_, _| true)
    }

    /// Sets `result_fingerprint` if the outputs have just become complete.
    pub(super) fn seal_if_complete(&mut self, is_deterministic: bool) {
        let Some(fingerprint) = self.fingerprint.filter(|_| self.is_complete() && !self.is_sealed)
        else {
            return;
        };
        let mut hasher = Xxh3::with_seed(fingerprint.0);
        if !is_deterministic {
            // An output without a digest is assumed to differ from every other attempt's.
            let digests = self.outputs.iter().map(|(id, output)| {
                output.digest.unwrap_or_else(|| {
                    xxh3_64_with_seed(&id.sequence.to_le_bytes(), mix_bits(id.driver.0))
                })
            });
            hasher.update(&digests.fold(0, u64::wrapping_add).to_le_bytes());
        }
        self.result_fingerprint = Some(Fingerprint(hasher.digest()));
        self.is_sealed = true;
    }

    /// Returns, in task order, the outputs whose bucket sizes satisfy `has_rows`.
    pub(super) fn locate_outputs(&self, has_rows: impl Fn(&[u64]) -> bool) -> Vec<OutputLocation> {
        let mut outputs: Vec<_> =
            self.outputs.iter().filter(|(_, output)| has_rows(&output.bucket_bytes)).collect();
        outputs.sort_unstable_by_key(|(_, output)| output.tasks[0]);
        outputs
            .into_iter()
            .map(|(&attempt_id, output)| OutputLocation { holder: output.holder, attempt_id })
            .collect()
    }

    pub(super) fn enqueue_task(&mut self, home: NodeId, task: TaskIndex, now: Instant) {
        let empty = HomeQueue {
            tasks: VecDeque::new(),
            cost: 0,
            claim_expected_at: now,
            waiting_since: now,
        };
        let queue = self.queues.entry(home).or_insert(empty);
        queue.tasks.push_back(task);
        queue.cost += self.costs[task as usize];
    }

    /// Returns the compute time of the tasks that are queued at `home`.
    pub(super) fn estimate_queue_time(&self, home: NodeId) -> Duration {
        self.estimator.estimate_time(self.queues.get(&home).map_or(0, |queue| queue.cost))
    }

    /// Moves tasks whose other home is `to` from the queue of `from`, until the queue of `to` would
    /// run for `duration`. Returns their number.
    pub(super) fn move_shared_tasks(
        &mut self,
        from: NodeId,
        to: NodeId,
        duration: Duration,
        now: Instant,
    ) -> u64 {
        let mut queue = self.queues.remove(&from).expect("the caller chose an existing queue");
        let task_count = queue.tasks.len();
        queue.tasks.retain(|&task| {
            let is_moved =
                self.homes.get_pair(task).contains(&to) && self.estimate_queue_time(to) < duration;
            if is_moved {
                queue.cost -= self.costs[task as usize];
                self.enqueue_task(to, task, now);
            }
            !is_moved
        });
        let moved_count = task_count - queue.tasks.len();
        if !queue.tasks.is_empty() {
            self.queues.insert(from, queue);
        }
        moved_count as u64
    }

    pub(super) fn unplace_queues(&mut self, is_selected: impl Fn(NodeId) -> bool) {
        for (_, queue) in self.queues.extract_if(.., |&home, _| is_selected(home)) {
            self.unplaced.extend(queue.tasks);
        }
    }

    /// Takes at least one task from the queue of `home`, and more until they would run for
    /// `duration`. Returns them in ascending order, with their cost.
    pub(super) fn take_tasks(
        &mut self,
        home: NodeId,
        end: QueueEnd,
        duration: Duration,
    ) -> (Vec<TaskIndex>, u64) {
        let task_limit = if TestSwitch::TinyTasks.is_enabled() { 1 } else { MAX_BATCH_TASKS };
        let cost_limit = self.estimator.estimate_cost(duration);
        let queue = self.queues.get_mut(&home).expect("the caller chose an existing queue");
        let (mut tasks, mut cost) = (Vec::new(), 0);
        while tasks.is_empty() || (cost <= cost_limit && tasks.len() < task_limit) {
            let task = match end {
                QueueEnd::Front => queue.tasks.pop_front(),
                QueueEnd::Back => queue.tasks.pop_back(),
            };
            let Some(task) = task else { break };
            cost += self.costs[task as usize];
            tasks.push(task);
        }
        queue.cost -= cost;
        if queue.tasks.is_empty() {
            self.queues.remove(&home);
        }
        tasks.sort_unstable();
        (tasks, cost)
    }
}
