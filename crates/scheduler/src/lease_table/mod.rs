//! The write-back tier of the ledger: one query's leases and outputs, at its driver.
//!
//! Exactly-once coverage depends on this module alone. Any uncovered tasks may be leased, to any
//! number of workers. The first attempt to finish covers its tasks, and every lease that shares one
//! of them is revoked whole. So the outputs of a stage never overlap, whatever the policy decides.

mod checkpoint;
mod profile;
mod stage;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_core::{
    AttemptId, AttemptKind, AttemptOutcome, Fingerprint, InputMode, InputOutputs, NodeId,
    OutputLocation, PlanChoice, QueryGraph, QueryId, StageInput, TaskIndex,
};
use xxhash_rust::xxh3::Xxh3;

pub(crate) use self::checkpoint::{Checkpoint, MAX_CHECKPOINTED_OUTPUT_BYTES};
use self::profile::ProfileRecorder;
pub(crate) use self::stage::{Output, StageState};
use crate::context::Context;
use crate::message::{Renewal, ToWorker};
use crate::{Action, FinishedAttempt};

pub(crate) struct LeaseTable {
    query_id: QueryId,
    graph: Arc<QueryGraph>,
    stages: Vec<StageState>,
    leases: BTreeMap<AttemptId, Lease>,
    is_closed: bool,
    profile: ProfileRecorder,
}

/// Tasks of one stage that run together.
pub(crate) struct Batch {
    pub(crate) stage: usize,
    /// In ascending order, and never empty.
    pub(crate) tasks: Vec<TaskIndex>,
    /// The size of their input, in bytes.
    pub(crate) cost: u64,
    pub(crate) kind: AttemptKind,
    /// Whether the worker is expected to read the store, or has renewed while it was loading.
    pub(crate) is_cold: bool,
}

pub(crate) struct Lease {
    pub(crate) attempt_id: AttemptId,
    pub(crate) worker: NodeId,
    pub(crate) batch: Batch,
    pub(crate) granted_at: Instant,
    pub(crate) renewed_at: Instant,
    /// Whether the latest renewal said that the attempt was loading.
    pub(crate) is_loading: bool,
    /// The time of the latest renewal that said so, or else of the grant.
    pub(crate) loading_at: Instant,
    /// See [`Renewal::is_blocked`].
    pub(crate) is_blocked: bool,
    /// [`Renewal::run_time`] at `renewed_at`.
    pub(crate) run_time: Option<Duration>,
}

impl LeaseTable {
    pub(crate) fn new(context: &mut Context, query_id: QueryId, graph: Arc<QueryGraph>) -> Self {
        let mut table = Self {
            query_id,
            stages: graph.stages.iter().map(StageState::new).collect(),
            graph,
            leases: BTreeMap::new(),
            is_closed: false,
            profile: ProfileRecorder::new(context.now),
        };
        table.update_stages(context);
        table
    }

    pub(crate) fn get_graph(&self) -> &Arc<QueryGraph> {
        &self.graph
    }

    pub(crate) fn get_stages(&self) -> &[StageState] {
        &self.stages
    }

    pub(crate) fn get_lease(&self, attempt_id: AttemptId) -> Option<&Lease> {
        self.leases.get(&attempt_id)
    }

    pub(crate) fn list_leases(&self) -> impl Iterator<Item = &Lease> + Clone {
        self.leases.values()
    }

    /// Returns the outputs that the stage `consumer` reads.
    pub(crate) fn list_inputs(
        &self,
        consumer: usize,
    ) -> impl Iterator<Item = (&AttemptId, &Output)> {
        let inputs = self.graph.stages[consumer].list_data_inputs();
        inputs.flat_map(|input| self.stages[input.stage as usize].get_outputs())
    }

    /// Returns what a batch of `tasks` reads of one producer.
    pub(crate) fn locate_input(
        &self,
        StageInput { stage, mode }: StageInput,
        tasks: &[TaskIndex],
    ) -> InputOutputs {
        let producer = &self.stages[stage as usize];
        assert!(producer.is_complete(), "a consumer starts only from outputs that cover each task");
        let (outputs, size_bytes) = producer.locate_outputs(|bucket_bytes| match mode {
            InputMode::Partitioned => tasks.iter().map(|&task| bucket_bytes[task as usize]).sum(),
            InputMode::Broadcast => bucket_bytes.iter().sum(),
            InputMode::Condition { .. } => 0,
        });
        InputOutputs { stage, mode, outputs, size_bytes }
    }

    fn choose_plan(&self) -> PlanChoice {
        self.graph.choose_plan(|stage| self.stages[stage as usize].first_row_count)
    }

    /// Returns the result stage of the chosen plan.
    pub(crate) fn find_result_stage(&self) -> Option<usize> {
        let PlanChoice::Result(stage) = self.choose_plan() else { return None };
        Some(stage as usize)
    }

    /// Returns the non-empty outputs of the result stage in task order, once they cover it.
    pub(crate) fn find_result_outputs(&self) -> Option<Vec<OutputLocation>> {
        let root = &self.stages[self.find_result_stage()?];
        let locate_outputs = |stage: &StageState| stage.locate_outputs(|it| it.iter().sum()).0;
        root.is_complete().then(|| locate_outputs(root))
    }

    pub(crate) fn grant_lease(
        &mut self,
        context: &mut Context,
        worker: NodeId,
        batch: Batch,
    ) -> AttemptId {
        self.stages[batch.stage].add_lease(&batch.tasks);
        count_tasks("shoal_tasks_leased_total", &batch);
        let (attempt_id, now) = (context.create_attempt_id(), context.now);
        let lease = Lease {
            attempt_id,
            worker,
            batch,
            granted_at: now,
            renewed_at: now,
            is_loading: false,
            loading_at: now,
            is_blocked: false,
            run_time: None,
        };
        self.profile.record_grant(&lease);
        self.leases.insert(attempt_id, lease);
        attempt_id
    }

    /// Returns whether the attempt still has a lease, or has won.
    pub(crate) fn renew_lease(&mut self, now: Instant, renewal: Renewal) -> bool {
        let Renewal { attempt_id, is_loading, is_blocked, run_time } = renewal;
        let Some(lease) = self.leases.get_mut(&attempt_id) else {
            return self.stages.iter().any(|stage| stage.get_outputs().contains_key(&attempt_id));
        };
        (lease.renewed_at, lease.is_loading, lease.is_blocked) = (now, is_loading, is_blocked);
        lease.run_time = run_time;
        if is_loading {
            (lease.batch.is_cold, lease.loading_at) = (true, now);
        }
        true
    }

    pub(crate) fn extend_leases(&mut self, now: Instant) {
        self.leases.values_mut().for_each(|lease| lease.renewed_at = now);
    }

    /// Ends the selected leases, tells their workers, and returns them.
    pub(crate) fn revoke_leases(
        &mut self,
        context: &mut Context,
        outcome: AttemptOutcome,
        is_selected: impl Fn(&Lease) -> bool,
    ) -> Vec<Lease> {
        let selected = self.leases.extract_if(.., |_, lease| is_selected(lease));
        let revoked: Vec<_> = selected.map(|(_, lease)| lease).collect();
        for Lease { attempt_id, worker, batch, .. } in &revoked {
            self.stages[batch.stage].remove_lease(&batch.tasks);
            self.profile.record_end(context.now, *attempt_id, outcome);
            context.send(*worker, self.query_id, ToWorker::Revoke(vec![*attempt_id]));
        }
        revoked
    }

    /// Makes an attempt that has a lease the winner of its tasks.
    pub(crate) fn complete_lease(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        FinishedAttempt { summary, inline_output }: FinishedAttempt,
    ) {
        let Lease { worker, batch, .. } =
            self.leases.remove(&attempt_id).expect("only a leased attempt wins");
        count_tasks("shoal_tasks_won_total", &batch);
        self.profile.record_win(context.now, attempt_id, &summary);
        let Batch { stage: index, mut tasks, .. } = batch;

        let mut holder = worker;
        let contents = inline_output.clone().filter(|_| self.is_single_task_broadcast(index));
        if let Some(encoded) = inline_output.filter(|_| holder != context.node_id) {
            context.emit(Action::ImportOutput(self.query_id, attempt_id, encoded));
            holder = context.node_id;
        }
        let stage = &self.stages[index];
        let earlier_rows = stage.get_outputs().values().map(|output| output.row_count);
        let has_enough_rows = summary
            .row_limit
            .is_some_and(|limit| summary.row_count + earlier_rows.sum::<u64>() >= limit);
        if has_enough_rows || stage.has_copy(&tasks) {
            let is_covered =
                |task: &TaskIndex| has_enough_rows || tasks.binary_search(task).is_ok();
            self.revoke_leases(context, AttemptOutcome::Revoked, |Lease { batch, .. }| {
                batch.stage == index && batch.tasks.iter().any(is_covered)
            });
        }
        let stage = &mut self.stages[index];
        if has_enough_rows {
            tasks.extend(stage.list_pending_tasks());
        }
        let output = Output {
            producer: worker,
            holder,
            tasks,
            bucket_bytes: summary.bucket_bytes,
            row_count: summary.row_count,
            has_skipped_tasks: has_enough_rows,
            digest: summary.digest,
            contents,
        };
        stage.add_output(attempt_id, output);
        if stage.is_complete() {
            self.update_stages(context);
        }
    }

    pub(crate) fn discard_outputs(
        &mut self,
        context: &mut Context,
        is_lost: impl Fn(AttemptId, &Output) -> bool,
    ) {
        for stage in &mut self.stages {
            let lost_count = stage.remove_outputs(&is_lost).len();
            metrics::counter!("shoal_outputs_lost_total").increment(lost_count as u64);
        }
        self.update_stages(context);
    }

    /// Stops all work, for good.
    pub(crate) fn close(&mut self, context: &mut Context) {
        self.is_closed = true;
        self.revoke_leases(context, AttemptOutcome::Revoked, |_| true);
        self.update_stages(context);
    }

    /// Works out which stages can run. A lost output is recomputed only if an unfinished stage
    /// needs it.
    fn update_stages(&mut self, context: &mut Context) {
        self.update_fingerprints(context);
        let mut is_needed = vec![false; self.stages.len()];
        let (PlanChoice::Measure(target) | PlanChoice::Result(target)) = self.choose_plan();
        is_needed[target as usize] = !self.is_closed;
        for (index, stage) in self.graph.stages.iter().enumerate().rev() {
            let is_pending = is_needed[index] && !self.stages[index].is_complete();
            for input in stage.list_data_inputs() {
                is_needed[input.stage as usize] |= is_pending;
            }
            let has_inputs = stage
                .list_data_inputs()
                .all(|input| self.stages[input.stage as usize].is_complete());
            self.stages[index].is_runnable = is_pending && has_inputs;
        }
    }

    /// Derives each stage's fingerprint from its inputs, and restarts every stage whose
    /// fingerprint changes. That happens when a nondeterministic ancestor has been recomputed.
    fn update_fingerprints(&mut self, context: &mut Context) {
        for index in 0..self.stages.len() {
            let fingerprint = self.derive_fingerprint(index);
            if self.stages[index].fingerprint != fingerprint {
                self.revoke_leases(context, AttemptOutcome::Revoked, |it| it.batch.stage == index);
                for (attempt_id, output) in self.stages[index].restart(fingerprint) {
                    for holder in BTreeSet::from([output.producer, output.holder]) {
                        context.send(holder, self.query_id, ToWorker::Revoke(vec![attempt_id]));
                    }
                }
            }
            self.stages[index].seal_if_complete(self.graph.stages[index].is_deterministic);
        }
    }

    fn derive_fingerprint(&self, index: usize) -> Option<Fingerprint> {
        let mut hasher = Xxh3::new();
        hasher.update(&self.query_id.0.to_le_bytes());
        hasher.update(&self.stages[index].fragment_hash.to_le_bytes());
        for input in self.graph.stages[index].list_data_inputs() {
            hasher.update(&self.stages[input.stage as usize].result_fingerprint?.0.to_le_bytes());
        }
        Some(Fingerprint(hasher.digest()))
    }
}

fn count_tasks(metric: &'static str, batch: &Batch) {
    let kind = match batch.kind {
        AttemptKind::Claimed => "home",
        AttemptKind::Stolen => "stolen",
        AttemptKind::Speculative => "speculative",
    };
    metrics::counter!(metric, "kind" => kind).increment(batch.tasks.len() as u64);
}
