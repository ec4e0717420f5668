//! Which tasks of one stage are leased, and which outputs cover the finished ones.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{AttemptId, Fingerprint, NodeId, OutputLocation, Stage, TaskIndex};
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use crate::peers::mix_bits;

pub(crate) struct StageState {
    pub(super) fragment_hash: u64,
    /// What all of `outputs` and all leases were made under. `None` until the inputs are sealed.
    pub(super) fingerprint: Option<Fingerprint>,
    /// Identifies the rows of the last complete set of outputs. It outlasts the loss of an output,
    /// because what consumers derived from that set stays valid until the stage is rerun.
    pub(super) result_fingerprint: Option<Fingerprint>,
    /// Of the first complete set of outputs. It never changes, so neither does the choice of a plan.
    pub(super) first_row_count: Option<u64>,
    pub(super) is_runnable: bool,
    tasks: Vec<TaskState>,
    outputs: BTreeMap<AttemptId, Output>,
    covered_count: usize,
    release_count: u64,
    is_sealed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TaskState {
    Uncovered { lease_count: u16 },
    Covered,
}

impl TaskState {
    const PENDING: Self = Self::Uncovered { lease_count: 0 };

    fn get_lease_count_mut(&mut self) -> &mut u16 {
        let Self::Uncovered { lease_count } = self else { panic!("a covered task has no lease") };
        lease_count
    }
}

/// The output of a winning attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Output {
    /// The node that ran the attempt. It keeps the output for any later driver.
    pub(crate) producer: NodeId,
    /// The node to fetch from: the driver if it has a copy, and otherwise the producer.
    pub(crate) holder: NodeId,
    pub(crate) tasks: Vec<TaskIndex>,
    pub(crate) bucket_bytes: Vec<u64>,
    pub(crate) row_count: u64,
    /// Whether `tasks` includes tasks that never ran, because the stage's outputs had enough rows
    /// for a `LIMIT`. Such an output is valid only together with all the others.
    pub(crate) has_skipped_tasks: bool,
    pub(super) digest: Option<u64>,
    /// The encoded rows of a [single-task broadcast](super::LeaseTable::is_single_task_broadcast).
    pub(super) contents: Option<Bytes>,
}

impl Output {
    /// Returns whether the output is usable without its producer.
    pub(crate) fn is_self_contained(&self) -> bool {
        self.contents.is_some() || self.bucket_bytes.iter().all(|&bytes| bytes == 0)
    }
}

impl StageState {
    pub(super) fn new(stage: &Stage) -> Self {
        Self {
            fragment_hash: xxh3_64(&stage.fragment),
            fingerprint: None,
            result_fingerprint: None,
            first_row_count: None,
            is_runnable: false,
            tasks: vec![TaskState::PENDING; stage.tasks.get_count() as usize],
            outputs: BTreeMap::new(),
            covered_count: 0,
            release_count: 0,
            is_sealed: false,
        }
    }

    pub(crate) fn get_fingerprint(&self) -> Option<Fingerprint> {
        self.fingerprint
    }

    pub(crate) fn get_outputs(&self) -> &BTreeMap<AttemptId, Output> {
        &self.outputs
    }

    /// Returns a number that increases whenever a task may have become pending.
    pub(crate) fn get_release_count(&self) -> u64 {
        self.release_count
    }

    /// Returns whether a consumer waits for this stage and all of its inputs are complete.
    pub(crate) fn is_runnable(&self) -> bool {
        self.is_runnable
    }

    /// Returns whether the outputs cover each task exactly once.
    pub(crate) fn is_complete(&self) -> bool {
        self.fingerprint.is_some() && self.covered_count == self.tasks.len()
    }

    pub(crate) fn is_pending(&self, task: TaskIndex) -> bool {
        self.tasks[task as usize] == TaskState::PENDING
    }

    /// Returns whether any of `tasks` has several leases.
    pub(crate) fn has_copy(&self, tasks: &[TaskIndex]) -> bool {
        let mut states = tasks.iter().map(|&task| self.tasks[task as usize]);
        states.any(|state| matches!(state, TaskState::Uncovered { lease_count: 2.. }))
    }

    /// Returns the tasks that have neither an output nor a lease.
    pub(crate) fn list_pending_tasks(&self) -> impl Iterator<Item = TaskIndex> {
        (0..self.tasks.len() as TaskIndex).filter(|&task| self.is_pending(task))
    }

    pub(super) fn add_lease(&mut self, tasks: &[TaskIndex]) {
        assert!(self.is_runnable && !tasks.is_empty() && tasks.is_sorted_by(PartialOrd::lt));
        tasks.iter().for_each(|&task| *self.tasks[task as usize].get_lease_count_mut() += 1);
    }

    pub(super) fn remove_lease(&mut self, tasks: &[TaskIndex]) {
        tasks.iter().for_each(|&task| *self.tasks[task as usize].get_lease_count_mut() -= 1);
        self.release_count += 1;
    }

    pub(super) fn add_output(&mut self, attempt_id: AttemptId, output: Output) {
        output.tasks.iter().for_each(|&task| self.tasks[task as usize] = TaskState::Covered);
        self.covered_count += output.tasks.len();
        self.is_sealed = false;
        self.outputs.insert(attempt_id, output);
    }

    /// Removes the selected outputs, returns them, and makes their tasks pending.
    pub(super) fn remove_outputs(
        &mut self,
        is_selected: impl Fn(AttemptId, &Output) -> bool,
    ) -> Vec<(AttemptId, Output)> {
        let mut removed: Vec<_> =
            self.outputs.extract_if(.., |&id, output| is_selected(id, output)).collect();
        if !removed.is_empty() {
            removed.extend(self.outputs.extract_if(.., |_, output| output.has_skipped_tasks));
            self.release_count += 1;
        }
        for (_, output) in &removed {
            self.covered_count -= output.tasks.len();
            output.tasks.iter().for_each(|&task| self.tasks[task as usize] = TaskState::PENDING);
        }
        removed
    }

    /// Starts again under another fingerprint, and returns the outputs that are now invalid.
    pub(super) fn restart(&mut self, fingerprint: Option<Fingerprint>) -> Vec<(AttemptId, Output)> {
        self.fingerprint = fingerprint;
        self.result_fingerprint = None;
        self.is_sealed = false;
        self.remove_outputs(|_, _| true)
    }

    /// Sets `result_fingerprint` if the outputs have just become complete.
    pub(super) fn seal_if_complete(&mut self, is_deterministic: bool) {
        let Some(fingerprint) = self.fingerprint.filter(|_| self.is_complete() && !self.is_sealed)
        else {
            return;
        };
        self.check_invariants();
        self.first_row_count = self.first_row_count.or(self.count_rows(self.outputs.values()));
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

    /// Returns the number of rows in `outputs`, if they cover all tasks.
    pub(super) fn count_rows<'a>(&self, outputs: impl Iterator<Item = &'a Output>) -> Option<u64> {
        let (mut task_count, mut row_count) = (0, 0);
        for output in outputs {
            task_count += output.tasks.len();
            row_count += output.row_count;
        }
        (task_count == self.tasks.len()).then_some(row_count)
    }

    /// Recounts the coverage of a complete stage from its outputs alone, before anything reads them.
    fn check_invariants(&self) {
        let mut output_counts = vec![0_u32; self.tasks.len()];
        for &task in self.outputs.values().flat_map(|output| &output.tasks) {
            output_counts[task as usize] += 1;
        }
        assert!(output_counts.iter().all(|&count| count == 1), "one output covers each task");
    }

    /// Returns, in task order, the outputs that have any of the bytes that `measure_buckets`
    /// counts, and the total of those bytes.
    pub(super) fn locate_outputs(
        &self,
        measure_buckets: impl Fn(&[u64]) -> u64,
    ) -> (Vec<OutputLocation>, u64) {
        let (mut locations, mut total_bytes) = (BTreeMap::new(), 0);
        for (&attempt_id, Output { holder, tasks, bucket_bytes, .. }) in &self.outputs {
            let size_bytes = measure_buckets(bucket_bytes);
            if size_bytes > 0 {
                locations.insert(tasks[0], OutputLocation { holder: *holder, attempt_id });
                total_bytes += size_bytes;
            }
        }
        (locations.into_values().collect(), total_bytes)
    }
}
