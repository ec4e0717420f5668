//! The two replicas of each task of a scan, and the choice between them.
//!
//! They are the top two by rendezvous hash among all members of the group, excluded ones included,
//! and in different zones if the group has several. So every driver uses the same two nodes for a
//! file range, and only those need to cache it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use shoal_core::{NodeId, ScanTask, TaskIndex};

use crate::Peer;
use crate::costs::measure_task;
use crate::peers::{compute_score, mix_bits};

/// Tasks are hashed to this many slots, and slots to nodes, which bounds the scores of a huge scan.
const SLOT_COUNT: u64 = 1 << 15;
/// A node takes this multiple of an even share of a scan before tasks overflow from it.
const MAX_LOAD_FACTOR: f64 = 1.08;
/// That limit is rounded up to one of this many values in each doubling.
const CAPACITY_STEP_COUNT: f64 = 16.0;
/// An imbalance below this is cheaper than caching a task on a second node.
const LOAD_TOLERANCE_BYTES: u64 = 256 << 10;
/// Even passes move tasks to nodes with room. Odd ones move them to full nodes, which may then be
/// able to pass others on.
const BALANCING_PASS_COUNT: usize = 7;

/// The weight of a scan in the measure of hot data halves after this many others.
const HALF_LIFE_SCAN_COUNT: u64 = 1024;

/// How suitable a node is for the tasks that it is a replica of. The greater is preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Suitability {
    Ineligible,
    /// It is still filling its cache.
    Cold,
    /// It was late with a batch of this query.
    Late,
    Ready,
}

/// The two replicas of each slot and the first of a third zone, as indexes of one list of members. A slot is scored on its first
/// use, so placing a task takes constant time until the membership changes.
pub(crate) struct ReplicaTable {
    /// The zone of all first replicas, if they are confined to one.
    pub(crate) primary_zone: Option<u64>,
    replicas: Vec<Option<[u32; 3]>>,
    /// The bytes of each slot that this node's recent dashboards have scanned.
    scanned_bytes: Vec<u64>,
    total_bytes: u64,
    scan_count: u64,
}

impl Default for ReplicaTable {
    fn default() -> Self {
        let slot_count = SLOT_COUNT as usize;
        Self {
            primary_zone: None,
            replicas: vec![None; slot_count],
            scanned_bytes: vec![0; slot_count],
            total_bytes: 0,
            scan_count: 0,
        }
    }
}

impl ReplicaTable {
    fn record_scan(&mut self, tasks: &[ScanTask]) {
        self.scan_count += 1;
        if self.scan_count.is_multiple_of(HALF_LIFE_SCAN_COUNT) {
            self.scanned_bytes.iter_mut().for_each(|bytes| *bytes /= 2);
            self.total_bytes /= 2;
        }
        for task in tasks {
            self.scanned_bytes[(task.locality_key % SLOT_COUNT) as usize] += measure_task(task);
            self.total_bytes += measure_task(task);
        }
    }

    /// Returns how many nodes must share a task for it to take at most a quarter of the load of each.
    fn count_replicas(&self, task: &ScanTask, member_count: usize) -> usize {
        let bytes = self.scanned_bytes[(task.locality_key % SLOT_COUNT) as usize];
        // One scan does not make a task hot.
        let share = bytes.saturating_sub(measure_task(task)) as f64 / self.total_bytes as f64;
        (4.0 * share * member_count as f64) as usize
    }

    fn find_replicas(&mut self, members: &[Peer], locality_key: u64) -> [usize; 3] {
        let score_slot = || {
            let key = derive_slot_key(locality_key);
            let [first, second] = find_top_two(members, key, self.primary_zone);
            let zones = [first, second].map(|index| members[index as usize].zone);
            let others = (0..).zip(members).filter(|(_, it)| !zones.contains(&it.zone));
            let third = others.max_by_key(|(_, peer)| compute_score(peer, key));
            [first, second, third.map_or(second, |(index, _)| index)]
        };
        let slot = &mut self.replicas[(locality_key % SLOT_COUNT) as usize];
        slot.get_or_insert_with(score_slot).map(|index| index as usize)
    }
}

#[derive(Default)]
pub(super) struct ScanReplicas {
    members: Vec<Peer>,
    /// For each task, indexes of `members`. The first is used while all members are ready.
    pairs: Vec<[usize; 2]>,
    /// The tasks and their costs, smallest first, so that what overflows is small and much the same
    /// in each query. It is empty if balancing is off.
    balancing_order: Vec<(usize, u64)>,
    /// For each task, the primary replica of a third zone. It is empty unless each zone caches all tasks.
    tertiaries: Vec<usize>,
    /// See [`Self::spread_hot_tasks`].
    spread_tasks: BTreeSet<TaskIndex>,
}

impl ScanReplicas {
    pub(super) fn new(
        members: &[Peer],
        table: &mut ReplicaTable,
        tasks: &[ScanTask],
        is_balanced: bool,
    ) -> Self {
        let (mut pairs, mut tertiaries): (Vec<_>, Vec<_>) = (tasks.iter())
            .map(|task| table.find_replicas(members, task.locality_key))
            .map(|[first, second, third]| ([first, second], third))
            .unzip();
        tertiaries.retain(|_| table.primary_zone.is_some());
        let mut balancing_order: Vec<_> =
            tasks.iter().map(measure_task).enumerate().filter(|_| is_balanced).collect();
        balancing_order.sort_unstable_by_key(|&(index, cost)| (cost, tasks[index].locality_key));
        let replicas = Self { members: members.to_vec(), balancing_order, ..Self::default() };
        replicas.balance_loads(&mut pairs, &vec![Suitability::Ready; members.len()]);
        Self { pairs, tertiaries, ..replicas }
    }

    /// A hot task has more replicas, which are the next by rendezvous hash. The one with the least
    /// `rank_node` becomes its second replica in this query, if that is less than its first replica's.
    pub(super) fn spread_hot_tasks<Rank: Ord>(
        &mut self,
        table: &mut ReplicaTable,
        tasks: &[ScanTask],
        rank_node: impl Fn(NodeId) -> Rank,
    ) {
        table.record_scan(tasks);
        for ((task_index, task), [first, second]) in (0..).zip(tasks).zip(&mut self.pairs) {
            let replica_count = table.count_replicas(task, self.members.len());
            if replica_count < 2 {
                continue;
            }
            let key = derive_slot_key(task.locality_key);
            let mut indexes = Vec::from_iter(0..self.members.len());
            indexes.sort_by_key(|&index| Reverse(compute_score(&self.members[index], key)));
            let get_rank = |index: &usize| rank_node(self.members[*index].id);
            let candidates = [*second].into_iter().chain(indexes.into_iter().take(replica_count));
            if let Some(best) = candidates.min_by_key(get_rank)
                && get_rank(&best) < get_rank(first)
            {
                *second = best;
                self.spread_tasks.insert(task_index);
            }
        }
    }

    /// Makes the better of each task's two replicas in other zones, by the least `rank_node`, its second.
    pub(super) fn order_remote_replicas<Rank: Ord>(&mut self, rank_node: impl Fn(NodeId) -> Rank) {
        let ranks: Vec<_> = self.members.iter().map(|peer| rank_node(peer.id)).collect();
        for ([_, second], third) in std::iter::zip(&mut self.pairs, &mut self.tertiaries) {
            if ranks[*third] < ranks[*second] {
                std::mem::swap(second, third);
            }
        }
    }

    /// Returns the pair of `task`, and then its replica in a third zone, if it has one.
    pub(super) fn list_replicas(&self, task: TaskIndex) -> impl Iterator<Item = NodeId> {
        let pair = self.pairs[task as usize];
        let third = self.tertiaries.get(task as usize).filter(|it| !pair.contains(it));
        pair.into_iter().chain(third.copied()).map(|index| self.members[index].id)
    }

    /// Returns whether the second replica of `task` should run it even if it must read it first.
    pub(super) fn is_spread(&self, task: TaskIndex) -> bool {
        self.spread_tasks.contains(&task)
    }

    /// Returns the first and the second replica of `task`. They are equal in a cluster of one node.
    pub(super) fn get_pair(&self, task: TaskIndex) -> [NodeId; 2] {
        self.pairs[task as usize].map(|index| self.members[index].id)
    }

    /// Returns the more suitable replica of each task, with its suitability. If
    /// `is_rebalanced`, a node that gains tasks passes some of its own to their other replicas.
    pub(super) fn choose_replicas(
        &self,
        rate_node: impl Fn(NodeId) -> Suitability,
        is_rebalanced: bool,
    ) -> Vec<(NodeId, Suitability)> {
        let ratings: Vec<_> = self.members.iter().map(|peer| rate_node(peer.id)).collect();
        let mut pairs = self.pairs.clone();
        for pair in pairs.iter_mut().filter(|[first, second]| ratings[*second] > ratings[*first]) {
            pair.reverse();
        }
        if is_rebalanced && pairs != self.pairs {
            self.balance_loads(&mut pairs, &ratings);
        }
        pairs.into_iter().map(|[replica, _]| (self.members[replica].id, ratings[replica])).collect()
    }

    /// Reverses pairs whose first node is over its capacity. Hashing alone overloads the same nodes
    /// in every query, because dashboards read the same files.
    fn balance_loads(&self, pairs: &mut [[usize; 2]], ratings: &[Suitability]) {
        let is_ready = |index: usize| ratings[index] == Suitability::Ready;
        let count_threads = |index: usize| u64::from(self.members[index].thread_count.max(1));
        let ready_members = (0..self.members.len()).filter(|&index| is_ready(index));
        let thread_bytes = self.compute_thread_capacity(ready_members.map(count_threads).sum());
        let compute_capacity = |index| thread_bytes * count_threads(index) + LOAD_TOLERANCE_BYTES;

        let mut loads = vec![0; self.members.len()];
        self.balancing_order.iter().for_each(|&(task, cost)| loads[pairs[task][0]] += cost);
        for pass in 0..BALANCING_PASS_COUNT {
            for &(task, cost) in &self.balancing_order {
                let [from, to] = pairs[task];
                if loads[from] <= compute_capacity(from) || !is_ready(to) {
                    continue;
                }
                let new_load = loads[to] + cost;
                let is_no_worse =
                    (new_load - cost / 4) / count_threads(to) < loads[from] / count_threads(from);
                if new_load <= compute_capacity(to) || (pass % 2 == 1 && is_no_worse) {
                    (loads[from], loads[to]) = (loads[from] - cost, new_load);
                    pairs[task].reverse();
                }
            }
        }
    }

    /// Any change of the capacity moves some tasks, so it changes in steps, and not with each
    /// appended file. Their unit is the largest task, so that they are the same for all columns.
    fn compute_thread_capacity(&self, thread_count: u64) -> u64 {
        let unit = self.balancing_order.last().map_or(1, |&(_, cost)| cost) as f64;
        let total = self.balancing_order.iter().map(|&(_, cost)| cost).sum::<u64>() as f64;
        let units = MAX_LOAD_FACTOR * total / thread_count.max(1) as f64 / unit;
        (unit * ((units.log2() * CAPACITY_STEP_COUNT).ceil() / CAPACITY_STEP_COUNT).exp2()) as u64
    }
}

/// Returns the key by which the nodes are ranked for a task.
pub(crate) fn derive_slot_key(locality_key: u64) -> u64 {
    mix_bits(locality_key % SLOT_COUNT)
}

/// Returns the index of the member of `primary_zone` with the highest score for `key`, and the same
/// among the members outside its failure domain.
fn find_top_two(members: &[Peer], key: u64, primary_zone: Option<u64>) -> [u32; 2] {
    let has_zones = members.iter().any(|peer| peer.zone != members[0].zone);
    let get_domain = |it: &Peer| if has_zones { it.get_failure_domain() } else { it.id.0 };
    let is_in_primary_zone = |peer: &Peer| primary_zone.is_some() && peer.zone == primary_zone;
    let (first, peer) = ((0..).zip(members))
        .max_by_key(|(_, peer)| (is_in_primary_zone(peer), compute_score(peer, key)))
        .expect("a group is never empty");
    let others = (0..).zip(members).filter(|(_, it)| get_domain(it) != get_domain(peer));
    [
        first,
        others.max_by_key(|(_, peer)| compute_score(peer, key)).map_or(first, |(index, _)| index),
    ]
}

#[cfg(test)]
mod tests {
    use std::iter::zip;
    use std::ops::Range;

    use super::*;
    use crate::testing::create_peer;

    /// One task in twenty is five times as large as the others.
    fn create_tasks(keys: Range<u64>) -> Vec<ScanTask> {
        let create_task = |key| ScanTask {
            descriptor: Default::default(),
            locality_key: mix_bits(key + 1000),
            cost_bytes: if key % 20 == 0 { 20_000_000 } else { 4_000_000 }
                + mix_bits(key) % 100_000,
        };
        keys.map(create_task).collect()
    }

    fn create_replicas(keys: Range<u64>, is_balanced: bool) -> ScanReplicas {
        let peers: Vec<_> = (0..40).map(create_peer).collect();
        ScanReplicas::new(&peers, &mut ReplicaTable::default(), &create_tasks(keys), is_balanced)
    }

    /// The first `ineligible_count` nodes are ineligible.
    fn place_tasks(
        replicas: &ScanReplicas,
        ineligible_count: u64,
        is_rebalanced: bool,
    ) -> Vec<Option<NodeId>> {
        let rate_node = |id: NodeId| match id.0 < ineligible_count {
            true => Suitability::Ineligible,
            false => Suitability::Ready,
        };
        let chosen = replicas.choose_replicas(rate_node, is_rebalanced).into_iter();
        chosen.map(|(replica, rating)| (rating == Suitability::Ready).then_some(replica)).collect()
    }

    fn measure_imbalance(placed: &[Option<NodeId>]) -> f64 {
        let mut loads = [0; 40];
        for (replica, task) in zip(placed, create_tasks(0..placed.len() as u64)) {
            loads[replica.unwrap().0 as usize] += measure_task(&task);
        }
        40.0 * *loads.iter().max().unwrap() as f64 / loads.iter().sum::<u64>() as f64
    }

    #[test]
    fn bounded_loads_remove_the_imbalance_of_hashing() {
        assert!(measure_imbalance(&place_tasks(&create_replicas(0..520, false), 0, false)) > 1.5);
        let imbalance = measure_imbalance(&place_tasks(&create_replicas(0..520, true), 0, false));
        assert!(imbalance < 1.12, "{imbalance}");
    }

    #[test]
    fn replicas_are_distinct_nodes_and_span_zones() {
        for zone_count in 1..=3 {
            let create_member =
                |index| Peer { zone: Some(index % zone_count), ..create_peer(index) };
            let members: Vec<_> = (0..12).map(create_member).collect();
            for key in 0..200 {
                let [first, second] =
                    find_top_two(&members, mix_bits(key), None).map(|it| members[it as usize]);
                assert_ne!(first.id, second.id);
                assert_eq!(first.zone == second.zone, zone_count == 1);
            }
        }
    }

    #[test]
    fn replicas_of_small_zones_and_of_the_whole_pool_are_the_primaries_of_those_zones() {
        let members =
            Vec::from_iter((0..24).map(|it| Peer { zone: Some(it % 3), ..create_peer(it) }));
        for key in (0..200).map(mix_bits) {
            let pairs = [Some(0), Some(1), Some(2), None].map(|it| find_top_two(&members, key, it));
            let primaries = [0, 1, 2].map(|zone| pairs[zone][0]);
            assert_eq!(primaries.map(|index| index % 3), [0, 1, 2]);
            assert!(pairs.as_flattened().iter().all(|index| primaries.contains(index)));
        }
    }

    #[test]
    fn join_moves_only_the_share_of_the_new_node() {
        for node_count in [3, 10, 64, 127] {
            let peers: Vec<_> = (0..node_count).map(create_peer).collect();
            let [before, after] = [&peers[1..], &peers].map(|members| {
                let tasks = create_tasks(0..8000);
                ScanReplicas::new(members, &mut ReplicaTable::default(), &tasks, true)
            });
            let count_moved = |task| {
                after.get_pair(task).iter().filter(|id| !before.get_pair(task).contains(id)).count()
            };
            let moved_share = (0..8000).map(count_moved).sum::<usize>() as f64 / 16_000.0;
            assert!((0.7..1.5).contains(&(moved_share * node_count as f64)), "{node_count}");
        }
    }

    #[test]
    fn sliding_time_range_moves_few_tasks() {
        let count_moved = |start: u64| {
            let [before, after] = [start, start + 5]
                .map(|first| place_tasks(&create_replicas(first..first + 520, true), 0, false));
            zip(&before[5..], &after).filter(|(old, new)| old != new).count()
        };
        let mean_count = (0..20).map(|index| count_moved(1000 * index)).sum::<usize>() / 20;
        assert!(mean_count < 26, "{mean_count}");
    }

    #[test]
    fn only_tasks_of_an_ineligible_node_move_and_only_to_their_second_replicas() {
        let replicas = create_replicas(0..520, true);
        for (task, replica) in zip(0.., place_tasks(&replicas, 6, false)) {
            assert_eq!(replica, replicas.get_pair(task).into_iter().find(|id| id.0 >= 6));
        }
    }

    #[test]
    fn rebalancing_spreads_the_load_of_an_ineligible_node() {
        let replicas = create_replicas(0..520, true);
        let [plain, rebalanced] =
            [false, true].map(|flag| measure_imbalance(&place_tasks(&replicas, 1, flag)));
        assert!(rebalanced < plain, "{rebalanced} {plain}");
    }
}
