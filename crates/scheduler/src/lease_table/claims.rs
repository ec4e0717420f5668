//! Answers a worker's claim: its own tasks first, then stolen tasks, then speculative copies.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_core::{
    InputMode, InputOutputs, NodeId, StageIndex, StageInput, TaskIndex, Tasks, TestSwitch,
    WorkloadClass,
};

use super::checkpoint::MAX_DECISION_BYTES;
use super::stage::QueueEnd;
use super::{Batch, BatchKey, Lease, LeaseKind, LeaseTable};
use crate::context::Context;
use crate::message::{Claim, Grant, GrantedLease, OfferKind, ToWorker};

/// Below this, the fixed cost of a batch outweighs spreading tasks over more threads.
const MIN_BATCH_TIME: Duration = Duration::from_millis(3);
/// A batch is the unit that a loss or a copy repeats, so it is short where latency matters.
const MAX_DASHBOARD_BATCH_TIME: Duration = Duration::from_millis(30);
/// Warm second homes repeat a batch in parallel, and fewer batches send fewer partial aggregates.
const MAX_WARM_DASHBOARD_BATCH_TIME: Duration = Duration::from_millis(60);
const MAX_ANALYST_BATCH_TIME: Duration = Duration::from_millis(100);
/// A larger output would delay the control messages behind it.
const MAX_INLINE_OUTPUT_BYTES: u64 = 512 << 10;

impl LeaseTable {
    pub(crate) fn handle_claim(&mut self, context: &mut Context, worker: NodeId, claim: Claim) {
        self.answers.record_answer(context.now, worker);
        context.peers.set_warm(worker, claim.is_warm);
        let mut leases = Vec::new();
        let is_eligible = !context.peers.is_avoided(worker)
            && !self.exhausted_workers.contains(&worker)
            && !self.is_closed();
        self.refill_queue(context, worker);
        while is_eligible && leases.len() < claim.batch_count as usize {
            let is_idle = leases.len() < claim.idle_thread_count as usize;
            let Some((key, kind)) = self.choose_batch(context, worker, is_idle) else { break };
            leases.push(self.grant_lease(context, worker, key, kind));
            if TestSwitch::DuplicateTasks.is_enabled() && kind != LeaseKind::Speculative {
                leases.push(self.grant_lease(context, worker, key, LeaseKind::Speculative));
            }
        }

        let has_home_tasks = self.stages.iter().any(|stage| stage.queues.contains_key(&worker))
            || self.find_stolen_batch(worker).is_some()
            || !self.list_shared_queues(context, worker).is_empty();
        let has_unused_idle_thread = leases.len() < claim.idle_thread_count as usize;
        let next_offer = if is_eligible && has_home_tasks {
            Some(OfferKind::Home)
        } else {
            (is_eligible && self.needs_help && !has_unused_idle_thread).then_some(OfferKind::Help)
        };
        self.workers.insert(worker);
        match next_offer {
            Some(kind) => self.open_offers.insert(worker, (kind, context.now)),
            None => self.open_offers.remove(&worker),
        };

        let stages: BTreeSet<_> = leases.iter().map(|lease| lease.stage).collect();
        let fragments = stages
            .into_iter()
            .filter(|stage| !claim.known_stages.contains(stage))
            .map(|stage| (stage, self.graph.stages[stage as usize].fragment.clone()))
            .collect();
        let grant = Grant { leases, fragments, next_offer };
        context.send(worker, self.query_id, ToWorker::Grant(grant));
    }

    pub(crate) fn handle_decline(&mut self, context: &mut Context, worker: NodeId) {
        self.answers.record_answer(context.now, worker);
        context.peers.avoid(worker, context.now);
        self.open_offers.remove(&worker);
        self.update_stages(context);
    }

    fn choose_batch(
        &mut self,
        context: &mut Context,
        worker: NodeId,
        is_idle: bool,
    ) -> Option<(BatchKey, LeaseKind)> {
        if let Some(index) = self.stages.iter().position(|stage| stage.queues.contains_key(&worker))
        {
            let queue = self.stages[index].queues.get_mut(&worker)?;
            (queue.claim_expected_at, queue.waiting_since) = (context.now, context.now);
            let thread_count = context.peers.get_thread_count(worker);
            return Some((
                self.create_batch(index, worker, QueueEnd::Front, thread_count),
                LeaseKind::Home,
            ));
        }
        if let Some(key) = self.find_stolen_batch(worker) {
            return Some((key, LeaseKind::Speculative));
        }
        if !is_idle || !self.needs_help {
            return None;
        }
        if let Some((index, victim)) = self.find_steal_victim(context) {
            // The thief takes what would be its share if it were one more of the victim's threads.
            let thread_count = context.peers.get_thread_count(victim) + 1;
            return Some((
                self.create_batch(index, victim, QueueEnd::Back, thread_count),
                LeaseKind::Stolen,
            ));
        }
        Some((self.choose_batch_to_copy(context, worker)?, LeaseKind::Speculative))
    }

    /// Returns a dashboard's scan batch that was stolen from `home` and is unfinished. The home
    /// has its data in memory, so it races the thief, and a wrong steal costs no latency.
    fn find_stolen_batch(&self, home: NodeId) -> Option<BatchKey> {
        let is_raced = |&(&(stage, _), batch): &(&BatchKey, &Batch)| {
            batch.home == home
                && matches!(batch.leases[..], [Lease { kind: LeaseKind::Stolen, worker, .. }] if worker != home)
                && matches!(self.graph.stages[stage as usize].tasks, Tasks::Scan(_))
                && self.stages[stage as usize].is_runnable
        };
        let is_dashboard = self.priority.class == WorkloadClass::Dashboard;
        is_dashboard.then(|| self.batches.iter().find(is_raced).map(|(&key, _)| key))?
    }

    pub(super) fn get_max_batch_time(&self) -> Duration {
        match self.priority.class {
            WorkloadClass::Dashboard if self.is_group_warm => MAX_WARM_DASHBOARD_BATCH_TIME,
            WorkloadClass::Dashboard => MAX_DASHBOARD_BATCH_TIME,
            WorkloadClass::Analyst => MAX_ANALYST_BATCH_TIME,
        }
    }

    /// Forms a batch of about one in `share_count` of a queue. The caller must lease it.
    fn create_batch(
        &mut self,
        index: usize,
        home: NodeId,
        end: QueueEnd,
        share_count: u32,
    ) -> BatchKey {
        let max_time = self.get_max_batch_time();
        let stage = &mut self.stages[index];
        let share = stage.estimator.estimate_time(stage.queues[&home].cost) / share_count;
        // The slack keeps rounding from leaving the last task of a queue to a batch of its own.
        let (tasks, cost) =
            stage.take_tasks(home, end, (share + share / 64).clamp(MIN_BATCH_TIME, max_time));
        let key = (index as StageIndex, tasks[0]);
        self.batches.insert(key, Batch { tasks, cost, home, leases: Vec::new() });
        key
    }

    fn grant_lease(
        &mut self,
        context: &mut Context,
        worker: NodeId,
        key: BatchKey,
        kind: LeaseKind,
    ) -> GrantedLease {
        let attempt_id = context.create_attempt_id();
        let batch = self.batches.get_mut(&key).expect("the chosen batch exists");
        batch.leases.push(Lease {
            attempt_id,
            worker,
            kind,
            granted_at: context.now,
            renewed_at: context.now,
            is_loading: false,
            is_cold: false,
        });
        self.leased_batches.insert(attempt_id, key);
        self.profile.record_grant(key.0, batch);
        let tasks = batch.tasks.clone();
        kind.count_tasks("shoal_tasks_leased_total", tasks.len());
        if kind != LeaseKind::Speculative {
            context.copy_budget.add_credit();
        }

        let (index, _) = key;
        let (stage, state) = (&self.graph.stages[index as usize], &self.stages[index as usize]);
        let descriptors = match &stage.tasks {
            Tasks::Scan(all) => {
                tasks.iter().map(|&task| all[task as usize].descriptor.clone()).collect()
            }
            Tasks::Buckets(_) => Vec::new(),
        };
        // Each batch may use its share of half the budget, which leaves some for later stages.
        let inline_share =
            self.inline_budget_bytes / 2 * tasks.len() as u64 / state.costs.len() as u64;
        let inline_limit_bytes = if self.is_decision(index) {
            Some(MAX_DECISION_BYTES)
        } else {
            (worker != context.node_id && !TestSwitch::TinyTasks.is_enabled())
                .then_some(inline_share.min(MAX_INLINE_OUTPUT_BYTES))
        };
        GrantedLease {
            attempt_id,
            stage: index,
            fingerprint: state.fingerprint.expect("a runnable stage has a fingerprint"),
            descriptors,
            inputs: stage.inputs.iter().map(|&input| self.locate_input(input, &tasks)).collect(),
            inline_limit_bytes,
            tasks,
        }
    }

    fn locate_input(
        &self,
        StageInput { stage, mode }: StageInput,
        tasks: &[TaskIndex],
    ) -> InputOutputs {
        let producer = &self.stages[stage as usize];
        assert!(producer.is_complete(), "a consumer starts only from outputs that cover each task");
        let outputs = producer.locate_outputs(|bucket_bytes| match mode {
            InputMode::Partitioned => tasks.iter().any(|&bucket| bucket_bytes[bucket as usize] > 0),
            InputMode::Broadcast => bucket_bytes.iter().any(|&bytes| bytes > 0),
        });
        let measure_output = |bucket_bytes: &[u64]| -> u64 {
            match mode {
                InputMode::Partitioned => {
                    tasks.iter().map(|&bucket| bucket_bytes[bucket as usize]).sum()
                }
                InputMode::Broadcast => bucket_bytes.iter().sum(),
            }
        };
        let sizes = producer.outputs.values().map(|output| measure_output(&output.bucket_bytes));
        InputOutputs { stage, mode, outputs, size_bytes: sizes.sum() }
    }
}
