//! Chooses the home of each task. A home is only a preference: nothing runs until a node claims.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shoal_core::{InputMode, NodeId, QueryGraph, ScanTask, TaskIndex, Tasks};

use super::LeaseTable;
use crate::context::Context;
use crate::message::OfferKind;
use crate::peers::{Group, compute_score};
use crate::{Mechanism, Peer};

/// The fixed cost of opening a range of a file, expressed as bytes of scanning.
const SCAN_OVERHEAD_BYTES: u64 = 32 << 10;
/// A stage of buckets gets one more node for each this much of compute time.
const MIN_WORK_PER_NODE: Duration = Duration::from_millis(15);
/// A query gets a larger group while each thread would scan more than this. Below it, the fixed
/// costs on more nodes, their messages and the merge of their outputs outweigh the gain.
const MAX_BYTES_PER_THREAD: u64 = 256 << 20;
/// A node that drives many queries has more than its share of the clients, so it sends each further
/// this many to another group.
const QUERIES_PER_GROUP: usize = 8;
/// A node takes this multiple of an even share of a scan before tasks overflow from it.
const MAX_LOAD_FACTOR: f64 = 1.08;
/// That limit is rounded up to one of this many values in each doubling.
const CAPACITY_STEP_COUNT: f64 = 16.0;
/// An imbalance below this is cheaper than caching a task on a second node.
const LOAD_TOLERANCE_BYTES: u64 = 256 << 10;

impl LeaseTable {
    /// Queues the stage's unplaced tasks at their homes, and tells each of those homes.
    pub(super) fn place_tasks(&mut self, context: &mut Context, index: usize) {
        let mut tasks = std::mem::take(&mut self.stages[index].unplaced);
        if tasks.is_empty() {
            return;
        }
        tasks.sort_unstable();
        let graph = Arc::clone(&self.graph);
        let homes: Vec<NodeId> = match &graph.stages[index].tasks {
            Tasks::Scan(scan_tasks) => {
                let homes = self.choose_scan_homes(context, index, scan_tasks);
                tasks.iter().map(|&task| homes[task as usize]).collect()
            }
            Tasks::Buckets(_) => {
                self.measure_buckets(index, &tasks);
                self.spread_buckets(context, index, &tasks)
            }
        };
        for (&task, &home) in tasks.iter().zip(&homes) {
            self.stages[index].enqueue_task(home, task, context.now);
        }
        for home in BTreeSet::from_iter(homes) {
            self.send_offer(context, home, OfferKind::Home);
        }
    }

    /// Returns the home of every task of a scan. Homes are first chosen among all members, so that
    /// avoiding a node moves only that node's tasks, and to the same nodes in every query.
    fn choose_scan_homes(
        &mut self,
        context: &Context,
        index: usize,
        tasks: &[ScanTask],
    ) -> Vec<NodeId> {
        let stage = &mut self.stages[index];
        let is_balanced = context.options.is_enabled(Mechanism::Balancing);
        if stage.usual_homes.is_empty() {
            stage.costs = tasks.iter().map(measure_task).collect();
            let members = context.peers.get_members(self.group);
            stage.usual_homes = choose_homes(members, tasks, &[], is_balanced);
        }
        let mut peers = context.peers.get_eligible(self.group).to_vec();
        peers.retain(|peer| !self.exhausted_workers.contains(&peer.id));
        choose_homes(&peers, tasks, &stage.usual_homes, is_balanced)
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
        let width = (total_cost / stage.estimator.estimate_cost(MIN_WORK_PER_NODE).max(1)) as usize;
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
            width + self.exhausted_workers.len(),
        );
        homes.retain(|home| !self.exhausted_workers.contains(home));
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

fn measure_task(task: &ScanTask) -> u64 {
    task.cost_bytes + SCAN_OVERHEAD_BYTES
}

/// Returns the nodes that will scan for a query.
pub(super) fn choose_group(context: &Context, graph: &QueryGraph) -> Group {
    if !context.options.is_enabled(Mechanism::Grouping) {
        return Group::CLUSTER;
    }
    let scan_tasks = graph.stages.iter().flat_map(|stage| match &stage.tasks {
        Tasks::Scan(tasks) => &tasks[..],
        Tasks::Buckets(_) => &[],
    });
    let total_bytes: u64 = scan_tasks.map(measure_task).sum();
    let distance = context.driver_count / QUERIES_PER_GROUP;
    let smallest = context.peers.get_local_group().advance(distance as u64);
    let is_sufficient = |&group: &Group| {
        total_bytes <= MAX_BYTES_PER_THREAD * count_threads(context.peers.get_eligible(group))
    };
    let mut groups = std::iter::successors(Some(smallest), |group| group.widen());
    groups.find(is_sufficient).unwrap_or(Group::CLUSTER)
}

fn count_threads(peers: &[Peer]) -> u64 {
    peers.iter().map(|peer| u64::from(peer.thread_count.max(1))).sum()
}

/// Any change of the capacity moves some tasks to cold nodes, so it changes in steps, and not with
/// each appended file. Their unit is the largest task, so that they are the same for all columns.
fn compute_thread_capacity(tasks: &[ScanTask], thread_count: u64) -> u64 {
    let unit = tasks.iter().map(measure_task).max().unwrap_or(1) as f64;
    let total = tasks.iter().map(measure_task).sum::<u64>() as f64;
    let units = MAX_LOAD_FACTOR * total / thread_count as f64 / unit;
    (unit * ((units.log2() * CAPACITY_STEP_COUNT).ceil() / CAPACITY_STEP_COUNT).exp2()) as u64
}

/// Rendezvous hashing, with bounded loads if `is_balanced`: each task goes to the node with the
/// highest score that has room for it. A task whose entry in `kept_homes` is among `peers` stays there.
///
/// Hashing alone overloads the same nodes in every query, because dashboards read the same files.
/// Large tasks are placed first, so that what overflows is small and much the same each time.
fn choose_homes(
    peers: &[Peer],
    tasks: &[ScanTask],
    kept_homes: &[NodeId],
    is_balanced: bool,
) -> Vec<NodeId> {
    let thread_bytes = compute_thread_capacity(tasks, count_threads(peers));
    let compute_capacity =
        |peer: &Peer| thread_bytes * u64::from(peer.thread_count.max(1)) + LOAD_TOLERANCE_BYTES;
    let mut loads = vec![0; peers.len()];
    let mut homes = vec![peers[0].id; tasks.len()];
    let peer_indexes: BTreeMap<_, usize> = peers.iter().map(|peer| peer.id).zip(0..).collect();
    let mut order = Vec::new();
    for (index, task) in tasks.iter().enumerate() {
        match kept_homes.get(index).and_then(|home| peer_indexes.get(home)) {
            Some(&peer_index) => {
                loads[peer_index] += measure_task(task);
                homes[index] = kept_homes[index];
            }
            None => order.push(index),
        }
    }
    order.sort_unstable_by_key(|&index| {
        (Reverse(tasks[index].cost_bytes), tasks[index].locality_key)
    });
    for index in order {
        let (bytes, key) = (measure_task(&tasks[index]), tasks[index].locality_key);
        let rank_peer = |&peer_index: &usize| {
            let (peer, load) = (&peers[peer_index], loads[peer_index]);
            let has_room = !is_balanced || load == 0 || load + bytes <= compute_capacity(peer);
            (has_room, compute_score(peer, key))
        };
        let chosen = (0..peers.len()).max_by_key(rank_peer).expect("a group is never empty");
        loads[chosen] += bytes;
        homes[index] = peers[chosen].id;
    }
    homes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::mix_bits;
    use crate::testing::create_peer;

    /// One task in twenty is five times as large as the others.
    fn place_tasks(keys: std::ops::Range<u64>, is_balanced: bool) -> Vec<(NodeId, u64)> {
        let create_task = |key| ScanTask {
            descriptor: Default::default(),
            locality_key: mix_bits(key + 1000),
            cost_bytes: if key % 20 == 0 { 20_000_000 } else { 4_000_000 }
                + mix_bits(key) % 100_000,
        };
        let tasks: Vec<_> = keys.map(create_task).collect();
        let peers: Vec<_> = (0..40).map(create_peer).collect();
        let homes = choose_homes(&peers, &tasks, &[], is_balanced);
        homes.into_iter().zip(tasks.iter().map(measure_task)).collect()
    }

    fn measure_imbalance(placed: &[(NodeId, u64)]) -> f64 {
        let mut loads = [0; 40];
        placed.iter().for_each(|&(home, bytes)| loads[home.0 as usize] += bytes);
        40.0 * *loads.iter().max().unwrap() as f64 / loads.iter().sum::<u64>() as f64
    }

    #[test]
    fn bounded_loads_remove_the_imbalance_of_hashing() {
        assert!(measure_imbalance(&place_tasks(0..520, false)) > 1.5);
        assert!(measure_imbalance(&place_tasks(0..520, true)) < 1.12);
    }

    #[test]
    fn sliding_time_range_moves_few_tasks() {
        let (before, after) = (place_tasks(0..520, true), place_tasks(5..525, true));
        let moved_count = before[5..].iter().zip(&after).filter(|(old, new)| old != new).count();
        assert!(moved_count < 26, "{moved_count}");
    }
}
