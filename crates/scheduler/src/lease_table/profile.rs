//! Records each lease for `EXPLAIN ANALYZE` and the web UI. The scheduler never reads the record.

use std::time::Instant;

use shoal_core::{
    AttemptId, AttemptOutcome, AttemptProfile, OutputSummary, QueryProfile, StageIndex,
    StageProfile, Tasks,
};

use super::{Lease, LeaseTable};

pub(super) struct ProfileRecorder {
    started_at: Instant,
    /// Sorted, because attempt IDs increase.
    attempts: Vec<(AttemptId, AttemptProfile)>,
}

impl ProfileRecorder {
    pub(super) fn new(started_at: Instant) -> Self {
        Self { started_at, attempts: Vec::new() }
    }

    pub(super) fn record_grant(&mut self, lease: &Lease) {
        let &Lease { attempt_id, worker, ref batch, granted_at, .. } = lease;
        let attempt = AttemptProfile {
            stage: batch.stage as StageIndex,
            node: worker,
            kind: batch.kind,
            outcome: AttemptOutcome::Running,
            start_micros: self.measure_micros(granted_at),
            end_micros: 0,
            task_count: batch.tasks.len() as u32,
            input_bytes: batch.cost,
            output_bytes: 0,
            output_row_count: 0,
            compute_micros: 0,
            input_micros: 0,
            spilled_bytes: 0,
            peak_memory_bytes: 0,
            reads: Default::default(),
            hot_key_count: 0,
            hot_row_count: 0,
        };
        self.attempts.push((attempt_id, attempt));
    }

    pub(super) fn record_win(&mut self, now: Instant, id: AttemptId, summary: &OutputSummary) {
        if let Some(attempt) = self.record_end(now, id, AttemptOutcome::Won) {
            attempt.output_bytes = summary.bucket_bytes.iter().sum();
            attempt.output_row_count = summary.row_count;
            attempt.compute_micros = summary.compute_time.as_micros() as u64;
            attempt.input_micros = summary.input_time.as_micros() as u64;
            attempt.spilled_bytes = summary.spilled_bytes;
            attempt.peak_memory_bytes = summary.peak_memory_bytes;
            attempt.reads = summary.reads;
            attempt.hot_key_count = summary.hot_key_count;
            attempt.hot_row_count = summary.hot_row_count;
        }
    }

    pub(super) fn record_end(
        &mut self,
        now: Instant,
        id: AttemptId,
        outcome: AttemptOutcome,
    ) -> Option<&mut AttemptProfile> {
        let end_micros = self.measure_micros(now);
        let index = self.attempts.binary_search_by_key(&id, |&(id, _)| id).ok()?;
        let attempt = &mut self.attempts[index].1;
        (attempt.end_micros, attempt.outcome) = (end_micros, outcome);
        Some(attempt)
    }

    fn measure_micros(&self, time: Instant) -> u64 {
        (time - self.started_at).as_micros() as u64
    }
}

impl LeaseTable {
    pub(crate) fn create_profile(&self, now: Instant, takeover_count: u32) -> QueryProfile {
        let elapsed_micros = self.profile.measure_micros(now);
        let root = self.find_result_stage().unwrap_or(self.stages.len() - 1);
        let stages = self.graph.stages.iter().zip(self.graph.mark_plan_stages(root as u32));
        let stages = stages.map(|(stage, is_in_plan)| StageProfile {
            fragment: stage.fragment.clone(),
            is_scan: matches!(stage.tasks, Tasks::Scan(_)),
            task_count: if is_in_plan { stage.tasks.get_count() } else { 0 },
            inputs: stage.inputs.iter().map(|input| input.stage).collect(),
        });
        let attempts = self.profile.attempts.iter().map(|&(_, attempt)| match attempt.outcome {
            AttemptOutcome::Running => AttemptProfile { end_micros: elapsed_micros, ..attempt },
            _ => attempt,
        });
        QueryProfile {
            takeover_count,
            stages: stages.collect(),
            attempts: attempts.collect(),
            elapsed_micros,
        }
    }
}
