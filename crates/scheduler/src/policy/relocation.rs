//! Moves work to a node that would finish it earlier: a queued task is stolen, and a running batch
//! is copied. Both need a gain of a few deviations, and one budget pays for all repeated work.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::time::Duration;

use shoal_core::{AttemptKind, NodeId, TaskIndex, TestSwitch};

use super::queues::TaskQueue;
use super::{Claimant, MIN_BATCH_TIME, Policy, StagePolicy, get_max_batch_length};
use crate::Mechanism;
use crate::context::Context;
use crate::lease_table::{Batch, Lease, LeaseTable};
use crate::loads::Slowdowns;
use crate::message::OFFER_INTERVAL;
use crate::window::find_percentile;
use crate::worker::RENEWAL_INTERVAL;

/// A move must gain this much plus a multiple of the deviation, because both times are estimates.
const MIN_GAIN: Duration = Duration::from_millis(30);
const DEVIATION_FACTOR: u32 = 2;
/// A stage is expected to end once this share of its workers has finished. Work that ends sooner
/// delays nothing, and until then no other node is known to be free.
const STAGE_END_PERCENTILE: usize = 75;
/// An overdue batch is expected to need this multiple of its delay so far.
const OVERDUE_BATCH_FACTOR: u32 = 3;
/// The same for a batch that has had a thread for longer than its stage's slower batches. Unlike a
/// wait, that does not end with other work.
const OVERRUN_FACTOR: u32 = 6;
/// A queue that still lags after this time is offered to further replicas.
const ADVERTISEMENT_INTERVAL: Duration = Duration::from_millis(100);
/// A worker is presumed to have stopped after this many intervals without the expected message.
const SILENT_INTERVAL_COUNT: u32 = 3;
/// The finish time of work on such a node.
const NEVER: Duration = Duration::from_secs(u32::MAX as u64);
/// Work that needs this long to finish is *stuck*: it endangers the objective, and so may move by the
/// budget's reserve. A scan whose input takes this long, plus a multiple of its whole estimate, is presumed blocked.
const MIN_BLOCKED_TIME: Duration = Duration::from_secs(1);
const BLOCKED_LATENCY_FACTOR: u32 = 10;
/// The speed of a healthy node, relative to an excluded one.
const EXCLUDED_SLOWDOWN: u32 = 10;

/// Limits copies and cold steals to a share of the useful compute time, so that a slow store or a
/// busy cluster, which makes everything late, cannot start a storm. One node's queries share it.
pub(crate) struct RepeatBudget {
    /// Negative after a repetition that cost more than was left.
    credit_seconds: f64,
}

impl RepeatBudget {
    const SHARE: f64 = 0.05;
    const MAX_CREDIT_SECONDS: f64 = 4.0;
    /// The debt up to which stuck work moves. Other moves use any credit as soon as it accrues.
    const RESERVE_SECONDS: f64 = Self::MAX_CREDIT_SECONDS;

    pub(crate) fn new() -> Self {
        Self { credit_seconds: Self::MAX_CREDIT_SECONDS / 4.0 }
    }

    pub(super) fn add_credit(&mut self, compute_time: Duration) {
        self.refund_time(compute_time.mul_f64(Self::SHARE));
    }

    pub(super) fn refund_time(&mut self, duration: Duration) {
        let seconds = duration.as_secs_f64().min(Self::MAX_CREDIT_SECONDS);
        self.credit_seconds = (self.credit_seconds + seconds).min(Self::MAX_CREDIT_SECONDS);
    }

    /// Returns whether work that would otherwise need `finish_time` may be repeated.
    fn has_credit(&self, finish_time: Duration) -> bool {
        self.credit_seconds
            > if finish_time >= MIN_BLOCKED_TIME { -Self::RESERVE_SECONDS } else { 0.0 }
    }

    fn charge_time(&mut self, duration: Duration) {
        self.credit_seconds -= duration.as_secs_f64().min(Self::MAX_CREDIT_SECONDS);
    }
}

/// The offers that would make a query finish earlier.
#[derive(Default)]
pub(crate) struct Relocations {
    /// The nodes that have new tasks, or the data of a lagging queue.
    pub(crate) preferred_nodes: BTreeSet<NodeId>,
    /// The number of queues that any idle node should steal from.
    pub(crate) stealable_queue_count: usize,
}

impl StagePolicy {
    fn compute_min_gain(&self, context: &Context) -> Duration {
        MIN_GAIN + context.congestion_delay + DEVIATION_FACTOR * self.estimator.get_deviation()
    }

    /// Returns [`Lease::run_time`] if batches of the same stage and query show what to expect. Other
    /// queries of the shape may have selected far fewer rows.
    pub(super) fn get_comparable_run_time(&self, lease: &Lease) -> Option<Duration> {
        lease.run_time.filter(|_| self.estimator.has_rate_spread())
    }

    /// Returns for how long a loading batch is presumed to fetch the outputs of other stages. After that,
    /// a scan is presumed to read its own files, which another replica may have cached.
    fn get_max_fetch_time(&self) -> Duration {
        match (self.has_inputs, &self.replicas) {
            (false, _) => Duration::ZERO,
            (true, Some(_)) => MIN_BLOCKED_TIME / 2,
            (true, None) => NEVER,
        }
    }

    /// Returns the time until `owner` has finished its queue.
    fn estimate_queue_finish(
        &self,
        context: &Context,
        slowdowns: &Slowdowns,
        owner: NodeId,
        queue: &TaskQueue,
    ) -> Duration {
        if context.now > queue.start_expected_at + SILENT_INTERVAL_COUNT * OFFER_INTERVAL {
            return NEVER;
        }
        let thread_cost = queue.cost / u64::from(context.peers.get_thread_count(owner));
        let last_cost =
            queue.list_stealable_tasks().next().map(|it| self.queues.costs[it as usize]);
        // A start that is overdue is expected to be late by as much again.
        let delay = context.now - queue.overdue_since.unwrap_or(queue.start_expected_at);
        let cost = thread_cost.max(last_cost.unwrap_or(0)) as f64 * slowdowns.get_factor(owner);
        (queue.start_expected_at - context.now).max(delay)
            + self.estimator.estimate_latency(cost as u64, false)
    }

    /// Returns the time until the attempt of `lease` reports.
    fn estimate_lease_finish(&self, context: &Context, lease: &Lease) -> Duration {
        if lease.is_blocked
            || context.now
                >= lease.renewed_at
                    + SILENT_INTERVAL_COUNT * RENEWAL_INTERVAL
                    + context.congestion_delay
        {
            return NEVER;
        }
        let Batch { cost, is_cold, .. } = lease.batch;
        let latency = self.estimator.estimate_latency(cost, is_cold);
        let due = if context.peers.is_excluded(lease.worker) {
            lease.granted_at + EXCLUDED_SLOWDOWN * (MIN_GAIN + latency)
        } else if let Some(run_time) = self.get_comparable_run_time(lease) {
            let run_time = run_time + (context.now - lease.renewed_at);
            let slowdown = context.loads.get_slowdown(lease.worker).max(1.0);
            let max_time = self.estimator.estimate_max_cpu_time(cost, is_cold).mul_f64(slowdown);
            let cpu_time = self.estimator.estimate_cpu_time(cost, is_cold).mul_f64(slowdown);
            let overrun = run_time.saturating_sub(max_time);
            return cpu_time.saturating_sub(run_time).max(OVERRUN_FACTOR * overrun);
        } else {
            // A copy would wait as long for the same holders, and add to their load.
            lease.loading_at.min(lease.granted_at + self.get_max_fetch_time()) + latency
        };
        (due - context.now).max(OVERDUE_BATCH_FACTOR * (context.now - due))
    }
}

impl Policy {
    /// Work on a silent node moves whatever the budget, or its query would make no progress. In a small
    /// zone no cache has room for a further copy, so only stuck work does, which its warm replica has not taken.
    fn can_read_cold(&self, context: &Context, finish_time: Duration) -> bool {
        finish_time == NEVER
            || context.repeat_budget.has_credit(finish_time)
                && (!self.has_remote_replicas || finish_time >= MIN_BLOCKED_TIME)
    }

    /// Queues copies of late batches, and finds the nodes that should steal.
    pub(crate) fn relocate_late_work(
        &mut self,
        context: &mut Context,
        table: &LeaseTable,
    ) -> Relocations {
        let mut relocations = Relocations::default();
        for index in (0..self.stages.len()).filter(|&it| table.get_stages()[it].is_runnable()) {
            let leases = table.list_leases().filter(|lease| lease.batch.stage == index);
            let backlog = self.estimate_stage_end(context, index, leases.clone());
            if context.options.is_enabled(Mechanism::Stealing) {
                self.advertise_lagging_queues(context, index, backlog, &mut relocations);
            }
            if context.options.is_enabled(Mechanism::Speculation) {
                for lease in leases {
                    let nodes = self.copy_if_late(context, table, lease, backlog);
                    relocations.preferred_nodes.extend(nodes.into_iter().flatten());
                }
            }
        }
        relocations
    }

    fn estimate_stage_end<'a>(
        &self,
        context: &Context,
        index: usize,
        leases: impl Iterator<Item = &'a Lease>,
    ) -> Duration {
        let stage = &self.stages[index];
        let queued = (stage.queues.list_queues()).map(|(owner, queue)| {
            (owner, stage.estimate_queue_finish(context, &self.slowdowns, owner, queue))
        });
        let running =
            leases.map(|lease| (lease.worker, stage.estimate_lease_finish(context, lease)));
        let mut finish_times: BTreeMap<_, _> =
            stage.workers.iter().map(|&id| (id, Duration::ZERO)).collect();
        for (worker, time) in queued.chain(running).filter(|&(_, time)| time < NEVER) {
            finish_times.entry(worker).and_modify(|latest| *latest = time.max(*latest));
        }
        // A stage on few nodes has others to move to.
        let finish_times = finish_times.into_values().chain([Duration::ZERO]);
        find_percentile(finish_times, STAGE_END_PERCENTILE).unwrap_or_default()
    }

    /// `backlog` is that of the nodes that might steal.
    fn advertise_lagging_queues(
        &mut self,
        context: &Context,
        index: usize,
        backlog: Duration,
        relocations: &mut Relocations,
    ) {
        let stage = &self.stages[index];
        let mut advertisements = Vec::new();
        for (owner, queue) in stage.queues.list_queues() {
            let finish_time = stage.estimate_queue_finish(context, &self.slowdowns, owner, queue);
            let has_gain = |is_cold| {
                queue.list_stealable_tasks().take(1).any(|task| {
                    let latency = stage
                        .estimator
                        .estimate_latency(stage.queues.costs[task as usize], is_cold);
                    finish_time > backlog + latency + stage.compute_min_gain(context)
                })
            };
            if has_gain(true)
                && (stage.replicas.is_none() || self.can_read_cold(context, finish_time))
            {
                relocations.stealable_queue_count += 1;
            }
            if context.now >= queue.next_advertisement_at && has_gain(false) {
                let find_thief =
                    |task| self.find_warm_thief(context, index, task, owner, finish_time);
                let thieves: BTreeSet<_> =
                    queue.list_stealable_tasks().filter_map(find_thief).collect();
                advertisements.push((owner, thieves));
            }
        }
        for (owner, thieves) in advertisements {
            if let Some(queue) = self.stages[index].queues.get_queue_mut(owner) {
                queue.next_advertisement_at = context.now + ADVERTISEMENT_INTERVAL;
                queue.advertised_nodes.extend(&thieves);
                relocations.preferred_nodes.extend(thieves);
            }
        }
    }

    /// Returns the replica of a queued task that could start it first, if that is before `finish_time`
    /// and it has had no offer yet. Each offer costs messages, which are scarce in a burst.
    fn find_warm_thief(
        &self,
        context: &Context,
        index: usize,
        task: TaskIndex,
        owner: NodeId,
        finish_time: Duration,
    ) -> Option<NodeId> {
        let stage = &self.stages[index];
        let advertised_nodes = &stage.queues.get_queue(owner)?.advertised_nodes;
        let candidates = stage.replicas.as_ref()?.list_replicas(task).filter(|&id| {
            id != owner
                && !advertised_nodes.contains(&id)
                && context.peers.is_eligible(id)
                && self.is_cached(context, index, task, id)
        });
        let thief = candidates.min_by_key(|&id| self.rank_load(context, id))?;
        let backlog = context.loads.estimate_backlog(context.now, thief, self.class);
        (backlog < finish_time.saturating_sub(MIN_GAIN).as_secs_f64()).then_some(thief)
    }

    /// Returns whether `claimant` would get a batch although it has no queued tasks.
    pub(crate) fn can_steal(&self, context: &Context, claimant: Claimant) -> bool {
        (0..self.stages.len())
            .any(|index| !self.choose_stolen_tasks(context, index, claimant, 0).is_empty())
    }

    /// Takes tasks from other queues, for a batch that already costs `own_cost`.
    pub(super) fn steal_tasks(
        &mut self,
        context: &mut Context,
        index: usize,
        thief: Claimant,
        own_cost: u64,
    ) -> Vec<TaskIndex> {
        let chosen = self.choose_stolen_tasks(context, index, thief, own_cost).into_iter();
        let queues = &mut self.stages[index].queues;
        let tasks: Vec<_> =
            chosen.filter_map(|(owner, task)| queues.remove_task(owner, task)).collect();
        if tasks.iter().all(|&task| self.is_cached(context, index, task, thief.id)) {
            metrics::counter!("shoal_tasks_rebalanced_total").increment(tasks.len() as u64);
        } else {
            let StagePolicy { queues, estimator, .. } = &self.stages[index];
            context
                .repeat_budget
                .charge_time(estimator.estimate_cpu_time(queues.sum_costs(&tasks), true));
        }
        tasks
    }

    /// Returns the tasks that `thief` would finish earlier than their owners, each with its owner.
    /// An idle thief that has none of them cached takes others.
    fn choose_stolen_tasks(
        &self,
        context: &Context,
        index: usize,
        thief: Claimant,
        own_cost: u64,
    ) -> Vec<(NodeId, TaskIndex)> {
        if !context.options.is_enabled(Mechanism::Stealing) || self.is_out_of_group(thief.id) {
            return Vec::new();
        }
        let stage @ StagePolicy { queues, estimator, .. } = &self.stages[index];
        // Buckets are spread evenly to begin with, and each further batch fetches from every holder.
        if stage.replicas.is_none() && !thief.is_idle {
            return Vec::new();
        }
        // Tasks that join an existing batch cost no messages and no output of their own.
        let min_gain = if own_cost > 0 { MIN_BATCH_TIME } else { stage.compute_min_gain(context) };
        let mut victims: Vec<_> = (queues.list_queues())
            .map(|(owner, queue)| {
                (stage.estimate_queue_finish(context, &self.slowdowns, owner, queue), owner, queue)
            })
            .filter(|&(finish_time, ..)| finish_time > thief.backlog + min_gain)
            .collect();
        victims.sort_unstable_by_key(|&(finish_time, owner, _)| (Reverse(finish_time), owner));

        let choose_tasks = |is_cold: bool| {
            let (mut chosen, mut cost) = (Vec::new(), own_cost);
            for &(mut finish_time, owner, queue) in &victims {
                let may_read = is_cold && self.can_read_cold(context, finish_time);
                for task in queue.list_stealable_tasks() {
                    let task_cost = queues.costs[task as usize];
                    let latency = estimator.estimate_latency(cost + task_cost, is_cold);
                    let latency = latency.mul_f64(self.slowdowns.get_factor(thief.id));
                    let is_full = estimator.estimate_cpu_time(cost, is_cold)
                        >= self.get_max_batch_time()
                        || chosen.len() == get_max_batch_length();
                    if is_full || finish_time <= thief.backlog + latency + min_gain {
                        break;
                    }
                    if may_read || self.is_cached(context, index, task, thief.id) {
                        let saved_time = estimator.estimate_compute_time(task_cost)
                            / context.peers.get_thread_count(owner);
                        finish_time = finish_time.saturating_sub(saved_time);
                        cost += task_cost;
                        chosen.push((owner, task));
                    }
                }
            }
            chosen
        };
        let cached_tasks = choose_tasks(false);
        if cached_tasks.is_empty() && thief.is_idle { choose_tasks(true) } else { cached_tasks }
    }

    /// Queues the tasks of `lease` at other nodes too, if those would finish them earlier behind
    /// `backlog`, and returns the nodes. The attempt continues until one of the copies wins.
    fn copy_if_late(
        &mut self,
        context: &mut Context,
        table: &LeaseTable,
        lease: &Lease,
        backlog: Duration,
    ) -> Option<Vec<NodeId>> {
        let Batch { stage: index, ref tasks, cost, kind, .. } = lease.batch;
        let stage = &self.stages[index];
        let is_forced = TestSwitch::DuplicateTasks.is_enabled()
            && kind != AttemptKind::Speculative
            && !self.late_workers.contains(&lease.worker);
        let finish_time =
            if is_forced { NEVER } else { stage.estimate_lease_finish(context, lease) };
        // A blocked attempt renews its lease for ever. Its copy repeats no computation, and if no other
        // node has a batch left, the store is not slow for all of them.
        let blocked_time = BLOCKED_LATENCY_FACTOR * stage.estimator.estimate_latency(cost, true);
        let is_blocked = lease.is_loading
            && !stage.has_inputs
            && context.now > lease.granted_at + MIN_BLOCKED_TIME + blocked_time
            && table.list_leases().all(|it| it.worker == lease.worker || it.batch.stage != index);
        // Without a measured rate, a batch that takes long may only be heavy.
        let may_copy = finish_time == NEVER
            || is_blocked
            || context.peers.is_excluded(lease.worker)
            || (stage.estimator.is_calibrated()
                && context.repeat_budget.has_credit(finish_time)
                && !(lease.is_loading
                    && context.now < lease.granted_at + stage.get_max_fetch_time()));
        // The deviation is that of waits, which a running batch has behind it.
        let min_gain = match stage.get_comparable_run_time(lease) {
            Some(_) => MIN_GAIN + context.congestion_delay,
            None => stage.compute_min_gain(context),
        };
        let time_limit = finish_time.checked_sub(backlog + min_gain)?;
        if !may_copy
            || stage.estimator.estimate_latency(cost, false) >= time_limit
            || (table.get_stages()[index].has_copy(tasks) && !is_forced)
            || tasks.iter().any(|&task| stage.queues.is_queued(task))
        {
            return None;
        }

        let nodes = self.choose_other_nodes(context, table, lease)?;
        let mut parts = BTreeMap::<_, (u64, bool)>::new();
        for (&task, &(node_id, is_out_of_group)) in zip(tasks, &nodes) {
            let (cost, is_cold) = parts.entry(node_id).or_default();
            *cost += stage.queues.costs[task as usize];
            *is_cold |= lease.batch.is_cold && self.is_cached(context, index, task, lease.worker);
            *is_cold |= !is_out_of_group && !self.is_cached(context, index, task, node_id);
        }
        let latencies =
            parts.values().map(|&(cost, is_cold)| stage.estimator.estimate_latency(cost, is_cold));
        if latencies.max()? >= time_limit {
            return None;
        }
        let is_excluded = context.peers.is_excluded(lease.worker);
        if !is_excluded && finish_time < NEVER {
            let cpu_times = parts
                .values()
                .map(|&(cost, is_cold)| stage.estimator.estimate_cpu_time(cost, is_cold));
            // If the batch is heavy rather than slow, its copies take as long as it has.
            let run_time = lease.run_time.unwrap_or(lease.renewed_at - lease.granted_at);
            let charge = cpu_times.sum::<Duration>().max(run_time);
            context.repeat_budget.charge_time(charge);
            self.stages[index].deposits.push((tasks.clone(), charge));
        }
        let metric = if is_excluded {
            "shoal_leases_evacuated_total"
        } else {
            "shoal_leases_redistributed_total"
        };
        metrics::counter!(metric).increment(1);
        self.late_workers.insert(lease.worker);
        self.enqueue_tasks(context.now, index, tasks, &nodes);
        Some(parts.into_keys().collect())
    }
}
