//! Queues each task at a preferred node. That is only a preference: nothing runs until a node claims.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::time::{Duration, Instant};

use shoal_core::{InputMode, NodeId, QueryGraph, ScanTask, TaskIndex, Tasks, WorkloadClass};

use super::replicas::{ScanReplicas, Suitability, derive_slot_key};
use super::{MAX_DASHBOARD_BATCH_TIME, MIN_BATCH_TIME, NODES_PER_COLD_NODE, Policy};
use crate::context::Context;
use crate::costs::{list_scan_tasks, measure_task};
use crate::lease_table::{Lease, LeaseTable};
use crate::peers::{Group, count_threads, find_highest};
use crate::worker::RENEWAL_INTERVAL;
use crate::{Mechanism, Peer};

/// A stage of buckets gets one more node for each this much of compute time.
const MIN_WORK_PER_NODE: Duration = Duration::from_millis(15);
/// Each of those nodes fetches from every holder, so it also needs this much work for each.
const MIN_WORK_PER_HOLDER: Duration = Duration::from_micros(350);
/// A query gets a larger group while each thread would scan more than this. Below it, the fixed
/// costs on more nodes, their messages and the merge of their outputs outweigh the gain.
const MAX_BYTES_PER_THREAD: u64 = 256 << 20;
/// A dashboard must also exceed this. Panels read different columns of the same files, and in groups
/// of different widths they would cache those files more often and wait in each other's queues.
const MAX_DASHBOARD_TASKS_PER_THREAD: u64 = 32;
/// A node that drives many queries has more than its share of the clients, so it sends each further
/// this many to another group. That is in another zone only while the node is behind by
/// half of the latency objective.
const QUERIES_PER_GROUP: usize = 8;

/// A smaller difference between two backlogs moves no task: a query overtakes a part
/// of any backlog, and stealing evens out the rest.
const BACKLOG_TOLERANCE_SECONDS: f64 = 0.25;

/// A task's node, and whether that is in the sibling group.
type Target = (NodeId, bool);

impl Policy {
    /// Takes the queued tasks away from the nodes that may no longer run them.
    pub(crate) fn update_eligibility(&mut self, context: &Context) {
        // Trying an exhausted worker again is better than waiting for the others to return.
        if self.are_all_workers_exhausted(context) {
            self.exhausted_workers.clear();
        }
        let eligible = context.peers.get_eligible(self.group);
        let cold_count = eligible.iter().filter(|peer| !context.peers.is_warm(peer.id)).count();
        self.is_group_warm = self.class == WorkloadClass::Dashboard
            && cold_count < eligible.len()
            && cold_count <= eligible.len().div_ceil(NODES_PER_COLD_NODE);
        for stage in &mut self.stages {
            let is_ineligible = |id| {
                !context.peers.is_eligible(id)
                    || self.exhausted_workers.contains(&id)
                    || !context.peers.can_run_tasks(id, self.group)
            };
            if stage.queues.remove_queues(is_ineligible) {
                stage.placed_release_count = None;
            }
        }
    }

    /// Queues the pending tasks of the runnable stages, and returns the nodes that need an offer.
    /// Call it after every change of `table` but a grant.
    pub(crate) fn place_tasks(
        &mut self,
        context: &Context,
        table: &LeaseTable,
    ) -> BTreeSet<NodeId> {
        let mut receivers = BTreeSet::new();
        for (index, state) in table.get_stages().iter().enumerate() {
            let stage = &mut self.stages[index];
            let release_count = state.is_runnable().then_some(state.get_release_count());
            let is_placed =
                std::mem::replace(&mut stage.placed_release_count, release_count) == release_count;
            if !state.is_runnable() {
                stage.queues.remove_queues(|_| true);
            } else if !is_placed {
                let tasks =
                    state.list_pending_tasks().filter(|&task| !stage.queues.is_queued(task));
                let tasks: Vec<_> = tasks.collect();
                receivers.extend(self.place_stage(context, table, index, &tasks));
            }
        }
        receivers
    }

    fn place_stage(
        &mut self,
        context: &Context,
        table: &LeaseTable,
        index: usize,
        tasks: &[TaskIndex],
    ) -> BTreeSet<NodeId> {
        let mut receivers = BTreeSet::new();
        let targets = match &table.get_graph().stages[index].tasks {
            _ if tasks.is_empty() => Vec::new(),
            Tasks::Scan(scan_tasks) => {
                let replicas = self.stages[index].replicas.take().unwrap_or_else(|| {
                    let is_balanced = context.options.is_enabled(Mechanism::Balancing);
                    let mut replica_table = context.peers.get_replica_table(self.group);
                    let members = context.peers.get_replica_members(self.group);
                    let may_overflow = is_balanced
                        && !self.has_remote_replicas
                        && self.is_long_scan(context, index, scan_tasks);
                    let mut replicas =
                        ScanReplicas::new(members, &mut replica_table, scan_tasks, may_overflow);
                    if self.has_remote_replicas {
                        replicas.order_remote_replicas(|it| {
                            let load = is_balanced.then(|| self.rank_load(context, it));
                            (Reverse(self.rate_node(context, it)), load)
                        });
                    } else if is_balanced && self.class == WorkloadClass::Dashboard {
                        replicas.spread_hot_tasks(&mut replica_table, scan_tasks, |node_id| {
                            let backlog =
                                context.loads.estimate_backlog(context.now, node_id, self.class);
                            (
                                Reverse(self.rate_node(context, node_id)),
                                (backlog / BACKLOG_TOLERANCE_SECONDS) as u64,
                            )
                        });
                    }
                    self.stages[index].queues.costs = scan_tasks.iter().map(measure_task).collect();
                    receivers.extend(tasks.iter().map(|&task| replicas.get_pair(task)[0]));
                    replicas
                });
                let rate_node = |node_id| self.rate_node(context, node_id);
                // A cold replica may get no task, but needs offers to ask for its warm-ups.
                receivers.retain(|&node_id| rate_node(node_id) == Suitability::Cold);
                let chosen = replicas.choose_replicas(rate_node, self.is_group_warm);
                let targets = tasks.iter().map(|&task| {
                    let key = scan_tasks[task as usize].locality_key;
                    let target = self.choose_scan_node(context, key, chosen[task as usize], None);
                    target.unwrap_or((context.node_id, false))
                });
                let mut targets: Vec<_> = targets.collect();
                self.stages[index].replicas = Some(replicas);
                self.choose_earlier_replicas(context, index, tasks, &mut targets);
                targets
            }
            Tasks::Buckets(_) => {
                self.measure_buckets(table, index, tasks);
                let targets = self.spread_buckets(context, table, index, tasks, None);
                targets.unwrap_or_else(|| vec![(context.node_id, false); tasks.len()])
            }
        };
        self.enqueue_tasks(context.now, index, tasks, &targets);
        receivers.extend(targets.into_iter().map(|(node_id, _)| node_id));
        receivers
    }

    /// Returns whether an even division of a scan is worth a second copy of its overflowing tasks.
    /// Those differ with each range of files, so short scans would have every file cached twice.
    fn is_long_scan(&self, context: &Context, index: usize, tasks: &[ScanTask]) -> bool {
        let thread_count = count_threads(context.peers.get_members(self.group));
        let thread_cost = tasks.iter().map(measure_task).sum::<u64>() / thread_count;
        self.stages[index].estimator.estimate_compute_time(thread_cost)
            > MAX_DASHBOARD_BATCH_TIME / 2
    }

    /// Moves each task to its other replica if that has it cached and would finish it earlier, by the
    /// backlogs and the speeds of the two.
    fn choose_earlier_replicas(
        &self,
        context: &Context,
        index: usize,
        tasks: &[TaskIndex],
        targets: &mut [Target],
    ) {
        let stage = &self.stages[index];
        let Some(replicas) = &stage.replicas else { return };
        if !context.options.is_enabled(Mechanism::Balancing) {
            return;
        }
        let mut loads = BTreeMap::<_, u64>::new();
        for (&task, &(node_id, _)) in zip(tasks, &*targets) {
            *loads.entry(node_id).or_default() += stage.queues.costs[task as usize];
        }
        for (&task, target) in zip(tasks, targets) {
            let (from, cost) = (target.0, stage.queues.costs[task as usize]);
            let is_candidate = |&to: &NodeId| {
                to != from
                    && self.rate_node(context, to) == Suitability::Ready
                    && self.is_cached(context, index, task, to)
            };
            let Some(to) = replicas.get_pair(task).into_iter().find(is_candidate) else { continue };
            let estimate_finish = |node_id, load: u64| {
                let thread_cost = load / u64::from(context.peers.get_thread_count(node_id));
                let time = stage.estimator.estimate_compute_time(thread_cost.max(cost));
                time.as_secs_f64() * self.slowdowns.get_factor(node_id)
            };
            let (from_load, to_load) = (loads[&from], loads.get(&to).unwrap_or(&0) + cost);
            let [from_backlog, to_backlog] =
                [from, to].map(|it| context.loads.estimate_backlog(context.now, it, self.class));
            let tolerance = if replicas.is_spread(task) { 0.0 } else { BACKLOG_TOLERANCE_SECONDS };
            let lead = from_backlog - to_backlog;
            let gain = estimate_finish(from, from_load) - estimate_finish(to, to_load) + lead
                - lead.clamp(-tolerance, tolerance);
            // Traffic between zones is charged for, so an uneven scan alone causes none.
            let has_cause = !self.has_remote_replicas
                || lead > tolerance
                || self.slowdowns.get_factor(from) > self.slowdowns.get_factor(to);
            if has_cause && gain > MIN_BATCH_TIME.as_secs_f64() {
                loads.extend([(from, from_load - cost), (to, to_load)]);
                *target = (to, false);
            }
        }
    }

    pub(super) fn enqueue_tasks(
        &mut self,
        now: Instant,
        index: usize,
        tasks: &[TaskIndex],
        targets: &[Target],
    ) {
        let stage = &mut self.stages[index];
        for (&task, &(node_id, is_out_of_group)) in zip(tasks, targets) {
            stage.queues.push_task(now, node_id, task);
            self.out_of_group_workers.extend(is_out_of_group.then_some(node_id));
        }
        stage.workers.extend(stage.queues.list_queues().map(|(node_id, _)| node_id));
    }

    /// Returns the best node for a copy of each task of `lease`, if there are any. That is the same
    /// worker only if it is healthy, so that the attempt itself is slow, and no other has the task cached.
    pub(super) fn choose_other_nodes(
        &self,
        context: &Context,
        table: &LeaseTable,
        lease: &Lease,
    ) -> Option<Vec<Target>> {
        let (index, tasks, excluded) = (lease.batch.stage, &lease.batch.tasks, Some(lease.worker));
        let Tasks::Scan(scan_tasks) = &table.get_graph().stages[index].tasks else {
            return self.spread_buckets(context, table, index, tasks, excluded);
        };
        let replicas = self.stages[index].replicas.as_ref()?;
        let can_retry = self.stages[index].get_comparable_run_time(lease).is_some()
            && context.now < lease.renewed_at + 2 * RENEWAL_INTERVAL
            && !lease.is_blocked
            && self.rate_node(context, lease.worker) == Suitability::Ready
            && self.slowdowns.get_factor(lease.worker) == 1.0;
        let choose_node = |&task: &TaskIndex| {
            let rated = replicas.list_replicas(task).map(|node_id| match node_id == lease.worker {
                true => (node_id, Suitability::Ineligible),
                false => (node_id, self.rate_node(context, node_id)),
            });
            let replica = rated.min_by_key(|&(_, suitability)| Reverse(suitability))?;
            let key = scan_tasks[task as usize].locality_key;
            let target @ (node_id, is_out_of_group) =
                self.choose_scan_node(context, key, replica, excluded)?;
            let is_cold = !is_out_of_group && !self.is_cached(context, index, task, node_id);
            Some(if is_cold && can_retry { (lease.worker, false) } else { target })
        };
        tasks.iter().map(choose_node).collect()
    }

    /// Returns the node for a task, given the better of its replicas. If that is not ready, the
    /// task's replica in the sibling group probably is, because all groups serve the same dashboards.
    fn choose_scan_node(
        &self,
        context: &Context,
        locality_key: u64,
        (replica, suitability): (NodeId, Suitability),
        excluded: Option<NodeId>,
    ) -> Option<Target> {
        let key = derive_slot_key(locality_key);
        let is_usable =
            |peer: &&Peer| !self.excludes_worker(context, peer.id) && Some(peer.id) != excluded;
        if suitability != Suitability::Ready
            && self.is_group_warm
            && let siblings =
                context.peers.get_eligible_siblings(self.group).iter().filter(is_usable)
            && let Some(sibling) =
                find_highest(siblings.filter(|it| !self.late_workers.contains(&it.id)), key)
        {
            Some((sibling, true))
        } else if suitability == Suitability::Ineligible {
            let eligible = context.peers.get_eligible(self.group).iter();
            Some((find_highest(eligible.filter(is_usable), key)?, false))
        } else {
            Some((replica, false))
        }
    }

    /// Sets the cost of each bucket to the bytes that the producers wrote for it.
    fn measure_buckets(&mut self, table: &LeaseTable, index: usize, buckets: &[TaskIndex]) {
        let costs = &mut self.stages[index].queues.costs;
        let share_count = costs.len() as u64;
        for &bucket in buckets {
            costs[bucket as usize] = 0;
        }
        for input in &table.get_graph().stages[index].inputs {
            for output in table.get_stages()[input.stage as usize].get_outputs().values() {
                let broadcast_bytes = match input.mode {
                    InputMode::Broadcast => {
                        Some(output.bucket_bytes.iter().sum::<u64>() / share_count)
                    }
                    InputMode::Partitioned => None,
                    InputMode::Condition { .. } => Some(0),
                };
                for bucket in buckets.iter().map(|&bucket| bucket as usize) {
                    costs[bucket] += broadcast_bytes.unwrap_or_else(|| output.bucket_bytes[bucket]);
                }
            }
        }
    }

    /// Divides buckets into runs of equal duration over as few nodes as their bytes justify. Little
    /// work stays on the driver, which usually has its inputs already.
    fn spread_buckets(
        &self,
        context: &Context,
        table: &LeaseTable,
        index: usize,
        buckets: &[TaskIndex],
        excluded: Option<NodeId>,
    ) -> Option<Vec<Target>> {
        let (stage, driver) = (&self.stages[index], context.node_id);
        let total_cost = stage.queues.sum_costs(buckets);
        let holders: BTreeSet<_> = table.list_inputs(index).map(|(_, it)| it.holder).collect();
        let node_work = MIN_WORK_PER_NODE.max(MIN_WORK_PER_HOLDER * holders.len() as u32);
        let width = (total_cost / stage.estimator.estimate_cost(node_work)) as usize;
        let is_usable = |id: &NodeId| !self.excludes_worker(context, *id) && Some(*id) != excluded;
        if (width <= 1 || stage.queues.costs.len() == 1)
            && context.peers.is_eligible(driver)
            && context.peers.is_in_pool(self.class)
            && is_usable(&driver)
            && (width <= 1 || self.slowdowns.get_factor(driver) == 1.0)
        {
            return Some(vec![(driver, false); buckets.len()]);
        }
        let width = width.clamp(1, buckets.len());
        let mut nodes = context.peers.rank_nodes(
            self.group,
            table.get_stages()[index].get_fingerprint()?.0 ^ u64::from(buckets[0]),
            width + self.exhausted_workers.len() + self.late_workers.len() + excluded.iter().len(),
        );
        nodes.retain(is_usable);
        let estimate_backlog = |id| context.loads.estimate_backlog(context.now, id, self.class);

        let total_seconds = stage.estimator.estimate_compute_time(total_cost).as_secs_f64();
        // Nodes that would finish within one batch of each other keep their order, or all drivers
        // would choose the same one.
        let share_seconds = total_seconds
            / buckets.len().min(width * context.peers.get_thread_count(driver) as usize) as f64;
        nodes.sort_by_cached_key(|&id| {
            let seconds =
                estimate_backlog(id) + share_seconds * (self.slowdowns.get_factor(id) - 1.0);
            (
                self.late_workers.contains(&id),
                (seconds / self.get_max_batch_time().as_secs_f64()) as u64,
            )
        });
        nodes.truncate(width);

        let add_speed = |total: &mut f64, &id: &NodeId| {
            *total += f64::from(context.peers.get_thread_count(id)) / self.slowdowns.get_factor(id);
            Some(*total)
        };
        let speed_totals: Vec<_> = nodes.iter().scan(0.0, add_speed).collect();
        let speed_per_byte = speed_totals.last()? / (total_cost + 1) as f64;
        let mut preceding_cost = 0;
        let choose_node = |&bucket: &TaskIndex| {
            let cost = stage.queues.costs[bucket as usize];
            let midpoint = (preceding_cost + cost / 2) as f64 * speed_per_byte;
            preceding_cost += cost;
            Some((*nodes.get(speed_totals.partition_point(|&total| total <= midpoint))?, false))
        };
        buckets.iter().map(choose_node).collect()
    }
}

/// Returns the nodes that will scan for a query.
pub(super) fn choose_group(context: &Context, graph: &QueryGraph, class: WorkloadClass) -> Group {
    if !context.options.is_enabled(Mechanism::Grouping) {
        return Group::cover_pool(class);
    }
    let total_bytes: u64 = list_scan_tasks(graph).map(measure_task).sum();
    let mut required_thread_count = total_bytes.div_ceil(MAX_BYTES_PER_THREAD);
    if class == WorkloadClass::Dashboard {
        let for_tasks =
            (list_scan_tasks(graph).count() as u64).div_ceil(MAX_DASHBOARD_TASKS_PER_THREAD);
        required_thread_count = required_thread_count.min(for_tasks);
    }
    let local_group = context.peers.get_local_group(class);
    let backlog_seconds = f64::from(context.loads.local_backlogs[class as usize]);
    let is_behind =
        2.0 * backlog_seconds > context.options.dashboard_latency_objective.as_secs_f64();
    let may_leave = is_behind || !local_group.is_whole_zone();
    let distance = usize::from(may_leave) * context.driver_count / QUERIES_PER_GROUP;
    let smallest = context.peers.get_distant_group(class, distance as u64);
    // A change of width moves tasks to cold nodes, so it depends on neither chance nor avoidance.
    let cpu_seconds = context.costs.estimate_query_seconds(graph.into());
    let is_sufficient = |&group: &Group| {
        let thread_count = context.peers.count_mean_threads(group);
        // Traffic between zones is charged for, so only a long query causes it.
        let objective_seconds = context.options.dashboard_latency_objective.as_secs_f64();
        required_thread_count <= thread_count
            || group.is_whole_zone() && cpu_seconds < objective_seconds * thread_count as f64
    };
    smallest.list_enclosing().find(is_sufficient).unwrap_or(Group::cover_pool(class))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use shoal_core::{ScanTask, Stage};

    use super::*;
    use crate::peers::Peers;
    use crate::testing::{create_peer, get_start_time};

    /// Returns the mean size of the group that scans 2,000 tasks, on 400 nodes of one thread.
    fn choose_group_size(cost_bytes: u64, class: WorkloadClass) -> u64 {
        let mut peers = Peers::new(create_peer(1));
        peers.set_members((1..=400).map(create_peer).collect());
        let context = Context::new(peers, Default::default(), get_start_time());
        let task = ScanTask { descriptor: Bytes::new(), locality_key: 0, cost_bytes };
        let tasks = Tasks::Scan(vec![task; 2000]);
        let stage = Stage {
            shape: 0,
            is_reducing: true,
            fragment: Bytes::new(),
            tasks,
            inputs: Vec::new(),
            is_deterministic: true,
        };
        let graph = QueryGraph { stages: vec![stage], result_schema: Bytes::new() };
        context.peers.count_mean_threads(choose_group(&context, &graph, class))
    }

    #[test]
    fn large_panels_get_the_same_group_whatever_their_columns() {
        let choose_sizes =
            |class| [1 << 20, 20 << 20, 50 << 20].map(|bytes| choose_group_size(bytes, class));
        assert_eq!(choose_sizes(WorkloadClass::Dashboard), [50, 100, 100]);
        assert_eq!(choose_sizes(WorkloadClass::Analyst), [50, 200, 400]);
    }
}
