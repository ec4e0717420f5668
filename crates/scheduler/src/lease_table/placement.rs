//! Chooses the home of each task. A home is only a preference: nothing runs until a node claims.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shoal_core::{InputMode, NodeId, QueryGraph, ScanTask, TaskIndex, Tasks, WorkloadClass};

use super::LeaseTable;
use super::homes::{ScanHomes, Suitability, measure_task};
use crate::context::Context;
use crate::message::OfferKind;
use crate::peers::{Group, find_highest};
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
/// this many to another group.
const QUERIES_PER_GROUP: usize = 8;

impl LeaseTable {
    /// Queues the stage's unplaced tasks at their homes, and tells each of those homes.
    pub(super) fn place_tasks(&mut self, context: &mut Context, index: usize) {
        let mut tasks = std::mem::take(&mut self.stages[index].unplaced);
        if tasks.is_empty() {
            return;
        }
        tasks.sort_unstable();
        let graph = Arc::clone(&self.graph);
        let mut receivers = BTreeSet::new();
        let homes: Vec<NodeId> = match &graph.stages[index].tasks {
            Tasks::Scan(scan_tasks) => {
                if self.stages[index].homes.is_empty() {
                    self.initialize_scan(context, index, scan_tasks);
                    // A cold home may get no task, but needs offers to ask for its warm-ups.
                    let homes = &self.stages[index].homes;
                    receivers.extend(tasks.iter().map(|&task| homes.get_pair(task)[0]));
                    receivers.retain(|&home| self.rate_node(context, home) == Suitability::Cold);
                }
                self.choose_scan_homes(context, index, scan_tasks, &tasks)
            }
            Tasks::Buckets(_) => {
                self.measure_buckets(index, &tasks);
                self.spread_buckets(context, index, &tasks)
            }
        };
        for (&task, &home) in tasks.iter().zip(&homes) {
            self.stages[index].enqueue_task(home, task, context.now);
        }
        receivers.extend(homes);
        for home in receivers {
            self.send_offer(context, home, OfferKind::Home);
        }
    }

    /// Computes the homes of a scan's tasks, when it first becomes runnable.
    fn initialize_scan(&mut self, context: &Context, index: usize, scan_tasks: &[ScanTask]) {
        let is_balanced = context.options.is_enabled(Mechanism::Balancing);
        let stage = &mut self.stages[index];
        stage.costs = scan_tasks.iter().map(measure_task).collect();
        stage.homes =
            ScanHomes::new(context.peers.get_members(self.group), scan_tasks, is_balanced);
    }

    /// Returns a node for each of `tasks`. If neither of its homes is ready, its
    /// home in the sibling group probably is, because all groups serve the same dashboards.
    fn choose_scan_homes(
        &mut self,
        context: &Context,
        index: usize,
        scan_tasks: &[ScanTask],
        tasks: &[TaskIndex],
    ) -> Vec<NodeId> {
        let rate_node = |node_id| match self.rate_node(context, node_id) {
            Suitability::Cold if !self.is_group_warm => Suitability::Ready,
            suitability => suitability,
        };
        let homes = self.stages[index].homes.choose_homes(rate_node, self.is_group_warm);
        let siblings = context.peers.get_eligible_siblings(self.group);
        let is_usable = |peer: &&Peer| !self.exhausted_workers.contains(&peer.id);
        let choose_node = |&task: &TaskIndex| {
            let ((home, suitability), key) =
                (homes[task as usize], scan_tasks[task as usize].locality_key);
            let timely = siblings.iter().filter(|peer| !self.late_workers.contains(&peer.id));
            if suitability != Suitability::Ready
                && self.is_group_warm
                && let Some(sibling) = find_highest(timely.filter(is_usable), key)
            {
                self.foreign_workers.insert(sibling);
                sibling
            } else if suitability == Suitability::Ineligible {
                let eligible = context.peers.get_eligible(self.group).iter();
                find_highest(eligible.filter(is_usable), key).expect("some worker is not exhausted")
            } else {
                home
            }
        };
        tasks.iter().map(choose_node).collect()
    }

    /// Sets the cost of each bucket to the bytes that the producers wrote for it.
    fn measure_buckets(&mut self, index: usize, buckets: &[TaskIndex]) {
        let (producers, consumers) = self.stages.split_at_mut(index);
        let costs = &mut consumers[0].costs;
        let share_count = costs.len() as u64;
        for &bucket in buckets {
            costs[bucket as usize] = 0;
        }
        for input in &self.graph.stages[index].inputs {
            for output in producers[input.stage as usize].outputs.values() {
                let broadcast_bytes = match input.mode {
                    InputMode::Broadcast => {
                        Some(output.bucket_bytes.iter().sum::<u64>() / share_count)
                    }
                    InputMode::Partitioned => None,
                };
                for bucket in buckets.iter().map(|&bucket| bucket as usize) {
                    costs[bucket] += broadcast_bytes.unwrap_or_else(|| output.bucket_bytes[bucket]);
                }
            }
        }
    }

    /// Divides buckets into runs of equal cost over as few nodes as their bytes justify. Little
    /// work stays on the driver, which usually has its inputs already.
    fn spread_buckets(
        &self,
        context: &Context,
        index: usize,
        buckets: &[TaskIndex],
    ) -> Vec<NodeId> {
        let stage = &self.stages[index];
        let total_cost: u64 = buckets.iter().map(|&bucket| stage.costs[bucket as usize]).sum();
        let inputs = self.graph.stages[index].inputs.iter();
        let outputs = inputs.flat_map(|input| self.stages[input.stage as usize].outputs.values());
        let holders: BTreeSet<_> = outputs.map(|output| output.holder).collect();
        let node_work = MIN_WORK_PER_NODE.max(MIN_WORK_PER_HOLDER * holders.len() as u32);
        let width = (total_cost / stage.estimator.estimate_cost(node_work).max(1)) as usize;
        if (width <= 1 || stage.costs.len() == 1)
            && context.peers.is_eligible(context.node_id)
            && !self.exhausted_workers.contains(&context.node_id)
        {
            return vec![context.node_id; buckets.len()];
        }
        let width = width.clamp(1, buckets.len());
        let mut homes = context.peers.rank_homes(
            self.group,
            self.query_id.0 as u64 ^ stage.fragment_hash,
            width + self.exhausted_workers.len() + self.late_workers.len(),
        );
        homes.retain(|home| !self.exhausted_workers.contains(home));
        homes.sort_by_key(|home| self.late_workers.contains(home));
        homes.truncate(width);
        let mut preceding_cost = 0;
        let choose_home = |&bucket: &TaskIndex| {
            let cost = stage.costs[bucket as usize];
            let midpoint = u128::from(preceding_cost + cost / 2);
            preceding_cost += cost;
            homes[(midpoint * homes.len() as u128 / u128::from(total_cost + 1)) as usize]
        };
        buckets.iter().map(choose_home).collect()
    }
}

/// Returns the nodes that will scan for a query.
pub(super) fn choose_group(context: &Context, graph: &QueryGraph, class: WorkloadClass) -> Group {
    if !context.options.is_enabled(Mechanism::Grouping) {
        return Group::CLUSTER;
    }
    let scan_tasks = graph.stages.iter().flat_map(|stage| match &stage.tasks {
        Tasks::Scan(tasks) => &tasks[..],
        Tasks::Buckets(_) => &[],
    });
    let total_bytes: u64 = scan_tasks.clone().map(measure_task).sum();
    let mut required_thread_count = total_bytes.div_ceil(MAX_BYTES_PER_THREAD);
    if class == WorkloadClass::Dashboard {
        let for_tasks = (scan_tasks.count() as u64).div_ceil(MAX_DASHBOARD_TASKS_PER_THREAD);
        required_thread_count = required_thread_count.min(for_tasks);
    }
    let distance = context.driver_count / QUERIES_PER_GROUP;
    let smallest = context.peers.get_local_group().advance(distance as u64);
    // A change of width moves tasks to cold nodes, so it depends on neither chance nor avoidance.
    let thread_count = count_threads(context.peers.get_members(Group::CLUSTER));
    let is_sufficient = |group: &Group| required_thread_count <= group.compute_share(thread_count);
    let mut groups = std::iter::successors(Some(smallest), |group| group.widen());
    groups.find(is_sufficient).unwrap_or(Group::CLUSTER)
}

fn count_threads(peers: &[Peer]) -> u64 {
    peers.iter().map(|peer| u64::from(peer.thread_count.max(1))).sum()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use shoal_core::Stage;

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
        let stage =
            Stage { fragment: Bytes::new(), tasks, inputs: Vec::new(), is_deterministic: true };
        let graph = QueryGraph { stages: vec![stage], result_schema: Bytes::new() };
        choose_group(&context, &graph, class).compute_share(400)
    }

    #[test]
    fn large_panels_get_the_same_group_whatever_their_columns() {
        let choose_sizes =
            |class| [1 << 20, 20 << 20, 50 << 20].map(|bytes| choose_group_size(bytes, class));
        assert_eq!(choose_sizes(WorkloadClass::Dashboard), [50, 100, 100]);
        assert_eq!(choose_sizes(WorkloadClass::Analyst), [50, 200, 400]);
    }
}
