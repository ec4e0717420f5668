//! The ways in which a lease ends, and the recomputation of lost outputs.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shoal_core::{
    AttemptError, AttemptId, AttemptOutcome, Error, ErrorKind, NodeId, OutputLocation, Tasks,
};

use super::stage::{FailureCounts, Output};
use super::{BatchKey, Lease, LeaseTable, MIN_TICK_INTERVAL};
use crate::context::Context;
use crate::message::{Renewal, ToWorker};
use crate::{Action, FinishedAttempt};

/// Speculation masks a dead worker long before this. Expiry only frees the lease.
const LEASE_TERM: Duration = Duration::from_secs(2);
/// A task fails its query when this many attempts have ended with a transient error, or for
/// lack of memory.
const MAX_TASK_ERRORS: u32 = 4;

impl LeaseTable {
    pub(crate) fn handle_renewals(
        &mut self,
        context: &mut Context,
        worker: NodeId,
        renewals: Vec<Renewal>,
    ) {
        let mut revoked = Vec::new();
        for Renewal { attempt_id, is_loading } in renewals {
            let batch =
                self.leased_batches.get(&attempt_id).and_then(|key| self.batches.get_mut(key));
            let mut leases = batch.into_iter().flat_map(|batch| &mut batch.leases);
            if let Some(lease) = leases.find(|lease| lease.attempt_id == attempt_id) {
                lease.renewed_at = context.now;
                lease.is_loading = is_loading;
                lease.is_cold |= is_loading;
            } else if !self.stages.iter().any(|stage| stage.outputs.contains_key(&attempt_id)) {
                revoked.push(attempt_id);
            }
        }
        if !revoked.is_empty() {
            context.send(worker, self.query_id, ToWorker::Revoke(revoked));
        }
    }

    pub(crate) fn extend_leases(&mut self, now: Instant) {
        self.holder_pings.unanswered_since.clear();
        for lease in self.batches.values_mut().flat_map(|batch| &mut batch.leases) {
            lease.renewed_at = now;
        }
    }

    pub(crate) fn handle_report(
        &mut self,
        context: &mut Context,
        attempt_id: AttemptId,
        result: Result<FinishedAttempt, AttemptError>,
    ) {
        // A report without a lease is a duplicate, or comes from an attempt that lost or expired.
        let Some(&key) = self.leased_batches.get(&attempt_id) else { return };
        match result {
            Ok(finished) => self.accept_winner(context, key, attempt_id, finished),
            Err(AttemptError::InputsLost(locations)) => {
                let lease = self.end_lease(context.now, key, attempt_id, AttemptOutcome::Failed);
                self.handle_inputs_lost(context, lease.worker, &locations);
            }
            Err(AttemptError::Failed(error)) => self.retry_or_fail(context, key, attempt_id, error),
        }
    }

    /// Runs a failed batch on other nodes if the error may be its worker's fault.
    fn retry_or_fail(
        &mut self,
        context: &mut Context,
        key: BatchKey,
        attempt_id: AttemptId,
        error: Error,
    ) {
        // The worker's disk may be full, or its memory taken by other queries.
        let is_exhausted = error.kind == ErrorKind::OutOfMemory;
        if !(is_exhausted || error.kind.is_transient())
            || self.count_failure(key, |counts| &mut counts.error_count) >= MAX_TASK_ERRORS
        {
            self.failure.get_or_insert(error);
            return;
        }
        let lease = self.end_lease(context.now, key, attempt_id, AttemptOutcome::Failed);
        // `Peers::avoid` ignores this node, whose own disk may be the one that failed.
        if is_exhausted || lease.worker == context.node_id {
            self.exhausted_workers.insert(lease.worker);
        } else {
            context.peers.avoid(lease.worker, context.now);
        }
        if is_exhausted && self.are_all_workers_exhausted(context) {
            self.failure.get_or_insert(error);
            return;
        }
        self.update_stages(context);
    }

    pub(super) fn are_all_workers_exhausted(&self, context: &Context) -> bool {
        let eligible = context.peers.get_eligible(self.group);
        eligible.iter().all(|peer| self.exhausted_workers.contains(&peer.id))
    }

    fn accept_winner(
        &mut self,
        context: &mut Context,
        key: BatchKey,
        attempt_id: AttemptId,
        finished: FinishedAttempt,
    ) {
        let mut batch = self.batches.remove(&key).expect("a lease has a batch");
        let winner = remove_lease(&mut batch.leases, attempt_id);
        self.leased_batches.remove(&attempt_id);
        self.revoke_leases(context, &batch.leases);
        winner.kind.count_tasks("shoal_tasks_won_total", batch.tasks.len());

        let FinishedAttempt { summary, inline_output } = finished;
        self.profile.record_win(context.now, attempt_id, &summary);
        let mut holder = winner.worker;
        let contents = inline_output.clone().filter(|_| self.is_decision(key.0));
        if let Some(encoded) = inline_output.filter(|_| holder != context.node_id) {
            self.inline_budget_bytes =
                self.inline_budget_bytes.saturating_sub(encoded.len() as u64);
            context.emit(Action::ImportOutput(self.query_id, attempt_id, encoded));
            holder = context.node_id;
        }
        let index = key.0 as usize;
        let earlier_rows = self.stages[index].outputs.values().map(|output| output.row_count);
        let has_enough_rows = summary
            .row_limit
            .is_some_and(|limit| summary.row_count + earlier_rows.sum::<u64>() >= limit);
        if has_enough_rows {
            self.revoke_stage(context, index);
            self.stages[index].unplace_queues(|_| true);
            batch.tasks.append(&mut self.stages[index].unplaced);
        }
        let stage = &mut self.stages[index];
        stage.estimator.record_batch(
            batch.cost,
            summary.compute_time,
            context.now - winner.granted_at,
        );
        let output = Output {
            producer: winner.worker,
            holder,
            tasks: batch.tasks,
            bucket_bytes: summary.bucket_bytes,
            row_count: summary.row_count,
            has_skipped_tasks: has_enough_rows,
            digest: summary.digest,
            contents,
        };
        stage.add_output(attempt_id, output);

        self.progressed_at = context.now;
        self.next_tick_at = self.next_tick_at.min(Some(context.now + MIN_TICK_INTERVAL));
        if stage.is_complete() {
            if let Tasks::Scan(_) = self.graph.stages[index].tasks {
                stage.estimator.publish_rate(&mut context.scan_rates[self.priority.class as usize]);
            }
            self.update_stages(context);
        }
    }

    /// Removes a lease. If no other attempt runs its batch, the tasks become unplaced.
    pub(super) fn end_lease(
        &mut self,
        now: Instant,
        key: BatchKey,
        attempt_id: AttemptId,
        outcome: AttemptOutcome,
    ) -> Lease {
        self.profile.record_end(now, attempt_id, outcome);
        self.leased_batches.remove(&attempt_id);
        let batch = self.batches.get_mut(&key).expect("a lease has a batch");
        let lease = remove_lease(&mut batch.leases, attempt_id);
        if batch.leases.is_empty() {
            self.stages[key.0 as usize].unplaced.append(&mut batch.tasks);
            self.batches.remove(&key);
        }
        lease
    }

    /// Increments a failure count of each task of a batch, and returns the highest.
    pub(super) fn count_failure(
        &mut self,
        key: BatchKey,
        select: fn(&mut FailureCounts) -> &mut u32,
    ) -> u32 {
        let failures = &mut self.stages[key.0 as usize].failures;
        let increment = |&task| {
            let count = select(failures.entry(task).or_default());
            *count += 1;
            *count
        };
        self.batches[&key].tasks.iter().map(increment).max().unwrap_or(0)
    }

    pub(super) fn find_leases(
        &self,
        is_selected: impl Fn(&Lease) -> bool,
    ) -> Vec<(BatchKey, Lease)> {
        let leases = self
            .batches
            .iter()
            .flat_map(|(&key, batch)| batch.leases.iter().map(move |&lease| (key, lease)));
        leases.filter(|(_, lease)| is_selected(lease)).collect()
    }

    /// The caller must then call [`Self::update_stages`].
    pub(super) fn expire_leases(&mut self, context: &mut Context) {
        for (key, lease) in self.find_leases(|lease| context.now >= lease.renewed_at + LEASE_TERM) {
            metrics::counter!("shoal_leases_expired_total").increment(1);
            self.end_lease(context.now, key, lease.attempt_id, AttemptOutcome::Failed);
            context.send(lease.worker, self.query_id, ToWorker::Revoke(vec![lease.attempt_id]));
            context.peers.avoid(lease.worker, context.now);
        }
    }

    pub(crate) fn handle_node_lost(&mut self, context: &mut Context, node_id: NodeId) {
        if !self.workers.contains(&node_id) {
            return;
        }
        self.open_offers.remove(&node_id);
        if context.peers.is_unreachable(node_id) {
            self.record_crash(node_id);
        }
        for (key, lease) in self.find_leases(|lease| lease.worker == node_id) {
            self.end_lease(context.now, key, lease.attempt_id, AttemptOutcome::Failed);
        }
        self.discard_outputs(context, |_, output| {
            output.holder == node_id && !output.is_self_contained()
        });
    }

    /// Recomputes outputs that `consumer` could not fetch, on nodes that it may be able to reach.
    pub(crate) fn handle_inputs_lost(
        &mut self,
        context: &mut Context,
        consumer: NodeId,
        locations: &[OutputLocation],
    ) {
        for location in
            locations.iter().filter(|location| !context.peers.is_unreachable(location.holder))
        {
            // A consumer that fails to reach two live holders, or this node, is the likelier fault.
            let first_blamed = *self.blamed_holders.entry(consumer).or_insert(location.holder);
            if first_blamed != location.holder || location.holder == context.node_id {
                self.blamed_holders.remove(&consumer);
                context.peers.avoid(consumer, context.now);
                break;
            }
        }
        for location in locations {
            context.peers.avoid(location.holder, context.now);
        }
        let lost: BTreeSet<_> = locations.iter().map(|location| location.attempt_id).collect();
        self.discard_outputs(context, |attempt_id, _| lost.contains(&attempt_id));
    }

    pub(super) fn discard_outputs(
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
}

fn remove_lease(leases: &mut Vec<Lease>, attempt_id: AttemptId) -> Lease {
    let index = leases.iter().position(|lease| lease.attempt_id == attempt_id);
    leases.remove(index.expect("`leased_batches` names the lease's own batch"))
}
