//! Uses the second homes of a dashboard's scan tasks, and gives them their warm-ups.
//!
//! A task costs the same on either home once both are warm. So these moves need neither an idle
//! node nor the long wait that justifies the cold read of a steal or a copy.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shoal_core::{AttemptOutcome, NodeId, StageIndex, Tasks, WorkloadClass};

use super::homes::Suitability;
use super::responses::MAX_RESTARTED_AGE;
use super::{Batch, LeaseTable};
use crate::Mechanism;
use crate::context::Context;
use crate::message::{Body, ToWorker};
use crate::warmer::{WarmUp, WarmUpBatch};

/// Tasks are moved away from at most one node in this many, or the others would be overloaded.
const NODES_PER_COLD_NODE: usize = 6;
const NODES_PER_LATE_NODE: usize = 4;
/// A queue with less work for each thread is not worth dividing, and the fragment cache has results
/// only for the usual combinations of small tasks.
const MIN_SHARED_QUEUE_TIME: Duration = Duration::from_millis(15);
/// A node that keeps pace claims the rest of its queue sooner than this.
const MIN_SHARED_QUEUE_WAIT: Duration = Duration::from_millis(45);
/// A batch is late after this multiple of its expected time, plus the slack.
const LATENESS_FACTOR: u32 = 2;
const LATENESS_SLACK: Duration = Duration::from_millis(60);
const NEW_DATA_LOAD_TIME: Duration = Duration::from_millis(150);
/// A scan is in its tail once this share of its tasks remains.
const TAIL_SHARE: f64 = 0.2;
/// Most workers finish within this time of the start of the tail, or of their latest claim.
const TAIL_GRACE_PERIOD: Duration = Duration::from_millis(80);
/// Bounds the size of the message, for each thread of its receiver.
const MAX_WARM_UP_TASKS_PER_THREAD: usize = 1024;

impl LeaseTable {
    /// Returns whether this is a dashboard, and nearly all nodes of its group are warm.
    pub(super) fn has_warm_second_homes(&self, context: &Context) -> bool {
        let eligible = context.peers.get_eligible(self.group);
        let cold_count = eligible.iter().filter(|peer| !context.peers.is_warm(peer.id)).count();
        self.priority.class == WorkloadClass::Dashboard
            && cold_count < eligible.len()
            && cold_count <= eligible.len().div_ceil(NODES_PER_COLD_NODE)
    }

    pub(super) fn rate_node(&self, context: &Context, node_id: NodeId) -> Suitability {
        if !context.peers.is_eligible(node_id) || self.exhausted_workers.contains(&node_id) {
            Suitability::Ineligible
        } else if !context.peers.is_warm(node_id) {
            Suitability::Cold
        } else if self.late_workers.contains(&node_id) {
            Suitability::Late
        } else {
            Suitability::Ready
        }
    }

    /// Returns the stage and the home of each lagging queue with tasks whose other home is `worker`,
    /// longest wait first.
    pub(super) fn list_shared_queues(
        &self,
        context: &Context,
        worker: NodeId,
    ) -> Vec<(usize, NodeId)> {
        if self.priority.class != WorkloadClass::Dashboard
            || !context.options.is_enabled(Mechanism::Stealing)
            || self.rate_node(context, worker) != Suitability::Ready
        {
            return Vec::new();
        }
        let mut queues = Vec::new();
        for (index, stage) in self.stages.iter().enumerate().filter(|(_, it)| !it.homes.is_empty())
        {
            for (&home, queue) in stage.queues.iter().filter(|&(&home, _)| home != worker) {
                let compute_time = stage.estimator.estimate_time(queue.cost)
                    / context.peers.get_thread_count(home);
                let wait = queue.estimate_claim_delay(context.now) + compute_time;
                if compute_time > MIN_SHARED_QUEUE_TIME
                    && wait > MIN_SHARED_QUEUE_WAIT
                    && queue.tasks.iter().any(|&task| stage.homes.get_pair(task).contains(&worker))
                {
                    queues.push((Reverse(wait), index, home));
                }
            }
        }
        queues.sort_unstable();
        queues.into_iter().map(|(_, index, home)| (index, home)).collect()
    }

    /// Fills the last batch of `worker` from lagging queues. Faster nodes thus take more of a scan.
    pub(super) fn refill_queue(&mut self, context: &Context, worker: NodeId) {
        let batch_time = self.get_max_batch_time();
        if self.stages.iter().any(|stage| stage.estimate_queue_time(worker) >= batch_time) {
            return;
        }
        for (index, home) in self.list_shared_queues(context, worker) {
            let moved_count =
                self.stages[index].move_shared_tasks(home, worker, batch_time, context.now);
            metrics::counter!("shoal_tasks_rebalanced_total").increment(moved_count);
            if self.stages[index].estimate_queue_time(worker) >= batch_time {
                break;
            }
        }
    }

    /// Takes scan tasks away from late workers, so that they run in parallel on their other homes.
    /// The caller must then call [`Self::update_stages`].
    pub(super) fn bypass_late_workers(&mut self, context: &mut Context) {
        if !self.is_group_warm || !context.options.is_enabled(Mechanism::Speculation) {
            return;
        }
        let limit = context.peers.get_eligible(self.group).len().div_ceil(NODES_PER_LATE_NODE);
        let late_workers = self.find_late_workers(context);
        for worker in late_workers.into_iter().take(limit.saturating_sub(self.late_workers.len())) {
            self.late_workers.insert(worker);
            for stage in self.stages.iter_mut().filter(|stage| !stage.homes.is_empty()) {
                stage.unplace_queues(|home| home == worker);
            }
            for (key, lease) in self.find_leases(|lease| lease.worker == worker) {
                if !self.stages[key.0 as usize].homes.is_empty() {
                    metrics::counter!("shoal_leases_redistributed_total").increment(1);
                    self.end_lease(context.now, key, lease.attempt_id, AttemptOutcome::Revoked);
                    context.send(worker, self.query_id, ToWorker::Revoke(vec![lease.attempt_id]));
                }
            }
        }
    }

    /// Returns the workers that delay a scan well after most of it is complete. Before that a delay
    /// costs the query nothing, and in a burst it would make many healthy workers look late.
    fn find_late_workers(&mut self, context: &Context) -> BTreeSet<NodeId> {
        let node_count = context.peers.get_eligible(self.group).len();
        // In a small group, one node has more than the usual share.
        let tail_share = TAIL_SHARE.max(1.5 / node_count.max(2) as f64);
        let mut workers = BTreeSet::new();
        for index in 0..self.stages.len() {
            let stage = &mut self.stages[index];
            if stage.homes.is_empty() || stage.compute_uncovered_share() > tail_share {
                continue;
            }
            let is_overdue = |since: Instant| context.now > since + TAIL_GRACE_PERIOD;
            if is_overdue(*stage.tail_started_at.get_or_insert(context.now)) {
                let stalled =
                    stage.queues.iter().filter(|(_, queue)| is_overdue(queue.waiting_since));
                workers.extend(stalled.map(|(&home, _)| home));
                let late = self.batches.iter().filter(|&(key, batch)| {
                    key.0 as usize == index && self.is_batch_late(context, index, batch)
                });
                workers.extend(late.map(|(_, batch)| batch.leases[0].worker));
            }
        }
        &workers - &self.late_workers
    }

    fn is_batch_late(&self, context: &Context, index: usize, batch: &Batch) -> bool {
        let (stage, [lease]) = (&self.stages[index], &batch.leases[..]) else { return false };
        let mut pairs = batch.tasks.iter().map(|&task| stage.homes.get_pair(task));
        // What a warm first home has to read from the store, the second would have to read too.
        let is_new_data = lease.is_cold
            && context.peers.is_warm(lease.worker)
            && pairs.clone().all(|[first, _]| first == lease.worker);
        let load_time = if is_new_data {
            NEW_DATA_LOAD_TIME.max(stage.estimator.get_latency().unwrap_or_default())
        } else {
            Duration::ZERO
        };
        let expected = load_time + stage.estimator.estimate_time(batch.cost);
        let late_ages = LATENESS_FACTOR * expected + LATENESS_SLACK..MAX_RESTARTED_AGE;
        let is_alternative =
            |home| home != lease.worker && self.rate_node(context, home) == Suitability::Ready;
        late_ages.contains(&(context.now - lease.granted_at))
            && pairs.any(|pair| pair.into_iter().any(is_alternative))
    }

    pub(crate) fn handle_warm_up_request(&mut self, worker: NodeId) {
        self.warm_up_requesters.insert(worker);
    }

    /// Call it once the query has succeeded, so that a task that crashes nodes is never repeated.
    pub(crate) fn send_warm_ups(&self, context: &mut Context) {
        for &worker in &self.warm_up_requesters {
            let mut warm_up = WarmUp::default();
            for index in 0..self.stages.len() {
                self.add_warm_up_batches(context, index, worker, &mut warm_up);
            }
            context.send(worker, self.query_id, Body::WarmUp(warm_up));
        }
    }

    fn add_warm_up_batches(
        &self,
        context: &Context,
        index: usize,
        worker: NodeId,
        warm_up: &mut WarmUp,
    ) {
        let (stage, state) = (&self.graph.stages[index], &self.stages[index]);
        let (Tasks::Scan(scan_tasks), Some(fingerprint)) = (&stage.tasks, state.fingerprint) else {
            return;
        };
        // Inputs are released with the query, and the last stage may write to the ledger.
        if !stage.inputs.is_empty() || index + 1 == self.stages.len() || state.homes.is_empty() {
            return;
        }
        let outputs = state.outputs.values();
        let tasks: Vec<_> = outputs
            .filter(|output| output.producer != worker && !output.has_skipped_tasks)
            .flat_map(|output| output.tasks.iter().copied())
            .filter(|&task| state.homes.get_pair(task).contains(&worker))
            .take(MAX_WARM_UP_TASKS_PER_THREAD * context.peers.get_thread_count(worker) as usize)
            .collect();
        let total_cost: u64 = tasks.iter().map(|&task| state.costs[task as usize]).sum();
        let batch_cost = state.estimator.estimate_cost(self.get_max_batch_time()).max(1);
        // With fewer batches, one new file would make most of them cold.
        let batch_count = (total_cost.div_ceil(batch_cost) as usize).max(4);
        for tasks in tasks.chunks(tasks.len().div_ceil(batch_count).max(1)) {
            let descriptors =
                tasks.iter().map(|&task| scan_tasks[task as usize].descriptor.clone()).collect();
            let stage_index = index as StageIndex;
            warm_up.batches.push(WarmUpBatch {
                stage: stage_index,
                tasks: tasks.to_vec(),
                descriptors,
            });
            warm_up.fragments.insert(stage_index, (stage.fragment.clone(), fingerprint));
        }
    }
}

#[cfg(test)]
mod tests;
