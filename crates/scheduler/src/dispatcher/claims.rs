//! Answers a worker's claim with the batches that the policy chooses.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_core::{AttemptKind, NodeId, StageIndex, Tasks, TestSwitch, WorkloadClass};

use super::Dispatcher;
use crate::context::Context;
use crate::lease_table::{Batch, MAX_CHECKPOINTED_OUTPUT_BYTES};
use crate::message::{Claim, Grant, GrantedLease, OfferKind, ToWorker};
use crate::policy::Claimant;

/// A larger output would delay the control messages behind it.
const MAX_INLINE_OUTPUT_BYTES: u64 = 512 << 10;

impl Dispatcher {
    pub(crate) fn handle_claim(&mut self, context: &mut Context, worker: NodeId, claim: Claim) {
        self.add_workers(context, [worker]);
        let is_eligible =
            !context.peers.is_excluded(worker) && !self.policy.excludes_worker(context, worker);
        let thread_count = context.peers.get_thread_count(worker);
        let slowdown = self.policy.slowdowns.get_factor(worker);
        let describe_claimant = |leases: &[GrantedLease]| {
            let is_idle = leases.len() < claim.idle_thread_count as usize;
            let granted_time: Duration = leases.iter().map(|lease| lease.compute_time).sum();
            let granted_time = granted_time.mul_f64(slowdown);
            let backlog =
                if is_idle { Duration::ZERO } else { claim.backlog + granted_time / thread_count };
            Claimant { id: worker, backlog, is_idle }
        };
        let mut leases = Vec::new();
        while is_eligible
            && leases.len() < claim.batch_count as usize
            && let Some(batch) =
                self.policy.take_batch(context, &self.table, describe_claimant(&leases))
        {
            let copy = (TestSwitch::DuplicateTasks.is_enabled()
                && batch.kind != AttemptKind::Speculative)
                .then(|| Batch {
                    tasks: batch.tasks.clone(),
                    kind: AttemptKind::Speculative,
                    ..batch
                });
            leases.extend(
                [batch].into_iter().chain(copy).map(|it| self.grant_lease(context, worker, it)),
            );
        }

        let claimant = Claimant { is_idle: false, ..describe_claimant(&leases) };
        self.policy.record_claim(worker, context.now + claimant.backlog);
        self.open_offers.remove(&worker);
        let has_more = is_eligible
            && (self.policy.estimate_queued_time(worker).is_some()
                || self.policy.can_steal(context, claimant));
        let next_offer =
            has_more.then(|| self.open_offer(context.now, worker, OfferKind::Preferred));

        let stages: BTreeSet<_> = leases.iter().map(|lease| lease.stage).collect();
        let fragments = stages
            .into_iter()
            .filter(|stage| !claim.known_stages.contains(stage))
            .map(|stage| (stage, self.table.get_graph().stages[stage as usize].fragment.clone()))
            .collect();
        let grant = Grant { leases, fragments, next_offer };
        context.send(worker, self.query_id, ToWorker::Grant(self.create_label(worker), grant));
    }

    /// Grants a dashboard's small batches without an offer, if `worker` has claimed them in advance.
    /// Returns whether it did.
    pub(super) fn answer_standing_claim(&mut self, context: &mut Context, worker: NodeId) -> bool {
        if self.label.priority.class == WorkloadClass::Dashboard
            && !self.open_offers.contains_key(&worker)
            && let Some(batch_count) = self.policy.count_small_batches(worker)
            && context.peers.take_standing_claims(worker, batch_count)
        {
            self.handle_claim(context, worker, Claim { batch_count, ..Claim::default() });
            return true;
        }
        false
    }

    pub(crate) fn handle_decline(&mut self, context: &mut Context, worker: NodeId) {
        context.peers.exclude(worker, context.now);
        self.open_offers.remove(&worker);
        self.replace_tasks(context);
    }

    pub(crate) fn handle_deferral(&mut self, context: &Context, worker: NodeId, backlog: Duration) {
        self.policy.record_deferral(context.now, worker, backlog);
    }

    fn grant_lease(&mut self, context: &mut Context, worker: NodeId, batch: Batch) -> GrantedLease {
        let (index, tasks) = (batch.stage, batch.tasks.clone());
        let attempt_id = self.table.grant_lease(context, worker, batch);
        self.has_started_result |= self.table.find_result_stage() == Some(index);
        let stage = &self.table.get_graph().stages[index];
        let descriptors = match &stage.tasks {
            Tasks::Scan(all) => {
                tasks.iter().map(|&task| all[task as usize].descriptor.clone()).collect()
            }
            Tasks::Buckets(_) => Vec::new(),
        };
        // Each batch may use its share of half the budget, which leaves some for later stages.
        let inline_share =
            self.inline_budget_bytes / 2 * tasks.len() as u64 / u64::from(stage.tasks.get_count());
        let inline_limit_bytes = if self.table.is_single_task_broadcast(index) {
            Some(MAX_CHECKPOINTED_OUTPUT_BYTES)
        } else {
            (worker != context.node_id && !TestSwitch::TinyTasks.is_enabled())
                .then_some(inline_share.min(MAX_INLINE_OUTPUT_BYTES))
        };
        let fingerprint = self.table.get_stages()[index].get_fingerprint();
        GrantedLease {
            attempt_id,
            stage: index as StageIndex,
            fingerprint: fingerprint.expect("a runnable stage has a fingerprint"),
            descriptors,
            inputs: stage
                .list_data_inputs()
                .map(|&input| self.table.locate_input(input, &tasks))
                .collect(),
            inline_limit_bytes,
            compute_time: self.policy.estimate_compute_time(index, &tasks),
            tasks,
        }
    }
}
