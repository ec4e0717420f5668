//! This node's view of the cluster: who is alive, whom to avoid, and which nodes form a group.

use std::cell::{RefCell, RefMut};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shoal_core::NodeId;

use crate::policy::ReplicaTable;
use crate::window::SlidingWindow;

/// A node that failed this node, or is said to be slow, gets no work from it for this long.
const EXCLUSION_PERIOD: Duration = Duration::from_secs(3);
/// The same for a node whose connection timed out, as finding that out again takes seconds.
const SILENCE_EXCLUSION_PERIOD: Duration = Duration::from_secs(10);
/// A refused connection counts as evidence of death for this long, unless the node is heard from.
const UNREACHABLE_PERIOD: Duration = Duration::from_secs(60);
/// Suspicions are ignored once one member in this many is excluded: the fault is then elsewhere.
const MEMBERS_PER_SUSPECT: usize = 6;
const REFUTATION_MEMORY: Duration = Duration::from_secs(15);
const DRIVER_MEMORY: Duration = Duration::from_secs(300);
/// The smallest groups have between this many nodes and twice as many, on average.
const MIN_GROUP_SIZE: usize = 32;
/// Each group caches its own copy of the dashboards' data, which two groups do not repay.
const MIN_GROUP_COUNT: usize = 4;
/// Groups merge only once they are this many nodes smaller, so that a restart does not merge them.
const GROUP_SIZE_HYSTERESIS: usize = 4;
/// As many as a dashboard has panels.
const MAX_STANDING_CLAIMS: u32 = 12;

/// A member of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The incarnation.
    pub id: NodeId,
    /// Stable across restarts, so that a node with a disk cache gets the same tasks again.
    pub placement_key: u64,
    /// The number of compute threads.
    pub thread_count: u32,
    /// A hash of the name of its zone, if it has one.
    pub zone: Option<u64>,
}

impl Peer {
    fn get_group_key(&self) -> u64 {
        mix_bits(!self.placement_key)
    }
}

/// The nodes whose group keys share a prefix. Groups nest, so a file's replica in a group is also
/// its replica in one half of that group, and queries of all widths share cached data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Group {
    key: u64,
    prefix_bits: u32,
}

impl Group {
    pub(crate) const CLUSTER: Self = Self { key: 0, prefix_bits: 0 };

    /// Returns the group of twice the size that contains this one.
    pub(crate) fn widen(self) -> Option<Self> {
        Some(Self { prefix_bits: self.prefix_bits.checked_sub(1)?, ..self })
    }

    /// Returns the group of the same size that lies `distance` groups further on.
    pub(crate) fn advance(self, distance: u64) -> Self {
        let offset = distance.unbounded_shl(u64::BITS - self.prefix_bits);
        Self { key: self.key.wrapping_add(offset), ..self }
    }

    /// Returns the part of the cluster's `total` that a group of this size has on average.
    pub(crate) fn compute_share(self, total: u64) -> u64 {
        total >> self.prefix_bits
    }

    fn get_prefix(self, key: u64) -> u64 {
        key.unbounded_shr(u64::BITS - self.prefix_bits)
    }

    fn select_or_widen(self, peers: &[Peer]) -> &[Peer] {
        let selected = self.select_peers(peers);
        if selected.len() < 2 { peers } else { selected }
    }

    /// `peers` must be sorted by group key.
    fn select_peers(self, peers: &[Peer]) -> &[Peer] {
        let prefix = self.get_prefix(self.key);
        let start = peers.partition_point(|peer| self.get_prefix(peer.get_group_key()) < prefix);
        let end = peers.partition_point(|peer| self.get_prefix(peer.get_group_key()) <= prefix);
        &peers[start..end]
    }
}

pub(crate) struct Peers {
    local: Peer,
    members: BTreeMap<NodeId, Peer>,
    /// `members`, by group key.
    ordered_members: Vec<Peer>,
    /// Those of `ordered_members` that are not excluded. It holds an unavailable `local` only if it
    /// would otherwise be empty.
    eligible: Vec<Peer>,
    is_local_available: bool,
    excluded_until: BTreeMap<NodeId, Instant>,
    unreachable_until: BTreeMap<NodeId, Instant>,
    refutations: SlidingWindow<Instant, 8>,
    /// The members that last said that they have cached the tasks of which they are secondary replicas.
    warm_members: BTreeSet<NodeId>,
    /// Until when drivers count as using this node, by the bits that their group keys share with its.
    drivers_until: BTreeMap<u32, Instant>,
    /// The number of small batches that each member has claimed in advance.
    standing_claims: BTreeMap<NodeId, u32>,
    /// Of the smallest groups.
    prefix_bits: u32,
    /// By the length and the value of a group's prefix.
    replica_tables: RefCell<BTreeMap<(u32, u64), ReplicaTable>>,
}

impl Peers {
    pub(crate) fn new(local: Peer) -> Self {
        Self {
            local,
            members: BTreeMap::from([(local.id, local)]),
            ordered_members: vec![local],
            eligible: vec![local],
            is_local_available: true,
            excluded_until: BTreeMap::new(),
            unreachable_until: BTreeMap::new(),
            refutations: SlidingWindow::default(),
            warm_members: BTreeSet::new(),
            drivers_until: BTreeMap::new(),
            standing_claims: BTreeMap::new(),
            prefix_bits: 0,
            replica_tables: RefCell::default(),
        }
    }

    pub(crate) fn get_local(&self) -> Peer {
        self.local
    }

    /// Replaces the member list, and returns the nodes that left it.
    pub(crate) fn set_members(&mut self, members: Vec<Peer>) -> Vec<NodeId> {
        let members = members.into_iter().chain([self.local]).map(|peer| (peer.id, peer)).collect();
        let previous = std::mem::replace(&mut self.members, members);
        self.ordered_members = self.members.values().copied().collect();
        self.ordered_members.sort_by_key(Peer::get_group_key);
        let [min_bits, max_bits] = [MIN_GROUP_SIZE, MIN_GROUP_SIZE - GROUP_SIZE_HYSTERESIS]
            .map(|size| self.members.len() / size)
            .map(|count| if count < MIN_GROUP_COUNT { 0 } else { count.ilog2() });
        self.replica_tables.get_mut().clear();
        self.prefix_bits = self.prefix_bits.clamp(min_bits, max_bits);
        self.standing_claims.retain(|id, _| self.members.contains_key(id));
        self.warm_members.retain(|id| self.members.contains_key(id) || !previous.contains_key(id));
        self.update_eligible();
        previous.into_keys().filter(|&id| !self.is_member(id)).collect()
    }

    pub(crate) fn exclude(&mut self, id: NodeId, now: Instant) {
        self.exclude_until(id, now + EXCLUSION_PERIOD);
    }

    pub(crate) fn mark_silent(&mut self, id: NodeId, now: Instant) {
        self.exclude_until(id, now + SILENCE_EXCLUSION_PERIOD);
    }

    fn exclude_until(&mut self, id: NodeId, time: Instant) {
        if let Some(until) = self.excluded_until.get_mut(&id) {
            *until = time.max(*until);
        } else if id != self.local.id {
            self.excluded_until.insert(id, time);
            self.update_eligible();
        }
    }

    /// Avoids a node on weak evidence, unless many are excluded already. Returns whether it did.
    pub(crate) fn suspect(&mut self, id: NodeId, now: Instant) -> bool {
        let key = self.members.get(&id).unwrap_or(&self.local).get_group_key();
        let is_plausible = self.can_spare_member(Group { key, ..self.get_local_group() });
        if is_plausible {
            self.exclude(id, now);
        }
        is_plausible
    }

    /// Returns whether so few nodes of the local group are excluded that one more may be.
    pub(crate) fn can_spare_node(&self) -> bool {
        self.can_spare_member(self.get_local_group())
    }

    fn can_spare_member(&self, group: Group) -> bool {
        let group = self.get_members(group);
        let excluded_count = group.iter().filter(|peer| self.is_excluded(peer.id)).count();
        excluded_count < group.len().div_ceil(MEMBERS_PER_SUSPECT)
    }

    /// Takes the node's word that it is available.
    pub(crate) fn end_exclusion(&mut self, id: NodeId) {
        if self.excluded_until.remove(&id).is_some() {
            self.update_eligible();
        }
    }

    /// Unlike a recovery, a wrong suspicion shows that the answer timeout is too short.
    pub(crate) fn refute_suspicion(&mut self, id: NodeId, now: Instant) {
        if self.is_excluded(id) {
            self.refutations.push(now);
        }
        self.end_exclusion(id);
    }

    /// Returns the number of excluded nodes that recently proved to be available.
    pub(crate) fn count_refutations(&self, now: Instant) -> u32 {
        self.refutations.iter().filter(|&time| now < time + REFUTATION_MEMORY).count() as u32
    }

    pub(crate) fn mark_unreachable(&mut self, id: NodeId, now: Instant) {
        self.unreachable_until.insert(id, now + UNREACHABLE_PERIOD);
        self.exclude(id, now);
    }

    pub(crate) fn mark_heard(&mut self, id: NodeId, now: Instant) {
        self.unreachable_until.remove(&id);
        if let Some(until) = self.excluded_until.get_mut(&id) {
            *until = (now + EXCLUSION_PERIOD).min(*until);
        }
    }

    pub(crate) fn expire_suspicions(&mut self, now: Instant) {
        self.unreachable_until.retain(|_, until| *until > now);
        let excluded_count = self.excluded_until.len();
        self.excluded_until.retain(|_, until| *until > now);
        if self.excluded_until.len() != excluded_count {
            self.update_eligible();
        }
    }

    pub(crate) fn set_local_available(&mut self, is_available: bool) {
        if std::mem::replace(&mut self.is_local_available, is_available) != is_available {
            self.update_eligible();
        }
    }

    fn update_eligible(&mut self) {
        self.eligible = self
            .ordered_members
            .iter()
            .filter(|peer| !self.is_excluded(peer.id))
            .copied()
            .collect();
        if !self.is_local_available && self.eligible.len() > 1 {
            self.eligible.retain(|peer| peer.id != self.local.id);
        }
    }

    pub(crate) fn is_member(&self, id: NodeId) -> bool {
        self.members.contains_key(&id)
    }

    pub(crate) fn is_excluded(&self, id: NodeId) -> bool {
        self.excluded_until.contains_key(&id)
    }

    pub(crate) fn is_eligible(&self, id: NodeId) -> bool {
        if id == self.local.id {
            self.is_local_available || self.eligible == [self.local]
        } else {
            self.is_member(id) && !self.is_excluded(id)
        }
    }

    pub(crate) fn is_warm(&self, id: NodeId) -> bool {
        self.warm_members.contains(&id)
    }

    pub(crate) fn set_warm(&mut self, id: NodeId, is_warm: bool) {
        if is_warm {
            self.warm_members.insert(id);
        } else {
            self.warm_members.remove(&id);
        }
    }

    pub(crate) fn add_standing_claim(&mut self, id: NodeId) {
        let count = self.standing_claims.entry(id).or_default();
        *count = MAX_STANDING_CLAIMS.min(*count + 1);
    }

    /// Returns whether the node had one.
    pub(crate) fn take_standing_claim(&mut self, id: NodeId) -> bool {
        self.standing_claims
            .get_mut(&id)
            .filter(|count| **count > 0)
            .map(|count| *count -= 1)
            .is_some()
    }

    pub(crate) fn is_unreachable(&self, id: NodeId) -> bool {
        self.unreachable_until.contains_key(&id)
    }

    pub(crate) fn get_member_count(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn get_thread_count(&self, id: NodeId) -> u32 {
        self.members.get(&id).map_or(1, |peer| peer.thread_count.max(1))
    }

    /// Returns the smallest group of this node. Most of its traffic stays within that group.
    pub(crate) fn get_local_group(&self) -> Group {
        Group { key: self.local.get_group_key(), prefix_bits: self.prefix_bits }
    }

    /// Returns the other members of the local group, excluded ones included.
    pub(crate) fn list_neighbours(&self) -> Vec<NodeId> {
        self.list_other_members(self.get_local_group())
    }

    /// Notes that `driver` offered this node the tasks of a dashboard.
    pub(crate) fn record_driver(&mut self, driver: NodeId, now: Instant) {
        if let Some(peer) = self.members.get(&driver) {
            let shared_bits = (peer.get_group_key() ^ self.local.get_group_key()).leading_zeros();
            self.drivers_until.insert(shared_bits, now + DRIVER_MEMORY);
        }
    }

    /// Returns the other members of the smallest group that holds this node's recent drivers. It is
    /// wider than the local group if their queries are.
    pub(crate) fn list_notice_receivers(&self, now: Instant) -> Vec<NodeId> {
        let local = self.get_local_group();
        let recent = self.drivers_until.range(..local.prefix_bits).find(|&(_, &until)| until > now);
        self.list_other_members(
            recent.map_or(local, |(&prefix_bits, _)| Group { prefix_bits, ..local }),
        )
    }

    fn list_other_members(&self, group: Group) -> Vec<NodeId> {
        let group = group.select_peers(&self.ordered_members);
        group.iter().map(|peer| peer.id).filter(|&id| id != self.local.id).collect()
    }

    /// Returns the eligible nodes of `group`, or of the cluster if the group has fewer than two.
    /// The list is never empty.
    pub(crate) fn get_eligible(&self, group: Group) -> &[Peer] {
        group.select_or_widen(&self.eligible)
    }

    /// Returns the eligible nodes that `group` gains by widening. The whole cluster gains none.
    pub(crate) fn get_eligible_siblings(&self, group: Group) -> &[Peer] {
        let Some(last_prefix_bit) = 1_u64.checked_shl(u64::BITS - group.prefix_bits) else {
            return &[];
        };
        Group { key: group.key ^ last_prefix_bit, ..group }.select_peers(&self.eligible)
    }

    /// Like [`Self::get_eligible`], with the excluded nodes.
    pub(crate) fn get_members(&self, group: Group) -> &[Peer] {
        group.select_or_widen(&self.ordered_members)
    }

    /// Returns the table for [`Self::get_members`] of `group`.
    pub(crate) fn get_replica_table(&self, group: Group) -> RefMut<'_, ReplicaTable> {
        let key = (group.prefix_bits, group.get_prefix(group.key));
        RefMut::map(self.replica_tables.borrow_mut(), |tables| tables.entry(key).or_default())
    }

    /// Returns the eligible node with the highest rendezvous score for `key`. A change of
    /// membership moves only the keys of the nodes that came or went.
    pub(crate) fn find_owner(&self, key: u64) -> NodeId {
        find_highest(self.eligible.iter(), key).unwrap_or(self.local.id)
    }

    /// Returns a nearby node that can drive a query in this node's stead.
    pub(crate) fn find_substitute(&self, key: u64) -> Option<NodeId> {
        let group = self.get_eligible(self.get_local_group());
        find_highest(group.iter().filter(|peer| peer.id != self.local.id), key)
    }

    /// Returns the eligible nodes of the smallest group that contains `group` and has `count` of
    /// them, by descending score for `key`.
    pub(crate) fn rank_nodes(&self, mut group: Group, key: u64, count: usize) -> Vec<NodeId> {
        while let Some(wider) = group.widen().filter(|_| self.get_eligible(group).len() < count) {
            group = wider;
        }
        let mut ranked = self.get_eligible(group).to_vec();
        ranked.sort_by_cached_key(|peer| Reverse(compute_score(peer, key)));
        ranked.iter().map(|peer| peer.id).collect()
    }
}

pub(crate) fn count_threads(peers: &[Peer]) -> u64 {
    peers.iter().map(|peer| u64::from(peer.thread_count.max(1))).sum()
}

pub(crate) fn find_highest<'a>(peers: impl Iterator<Item = &'a Peer>, key: u64) -> Option<NodeId> {
    peers.max_by_key(|peer| compute_score(peer, key)).map(|peer| peer.id)
}

/// Returns the rendezvous score. The node with the highest one for a key owns that key.
pub(crate) fn compute_score(peer: &Peer, key: u64) -> u64 {
    mix_bits(peer.placement_key ^ key)
}

/// A bijection in which every input bit affects every output bit (SplitMix64's finaliser).
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_peer, get_start_time};

    fn create_peers(count: u64) -> Peers {
        let mut peers = Peers::new(create_peer(1));
        peers.set_members((1..=count).map(create_peer).collect());
        peers
    }

    #[test]
    fn keys_are_balanced() {
        let peers = create_peers(10);
        let mut counts = BTreeMap::new();
        for key in 0..10_000 {
            *counts.entry(peers.find_owner(key)).or_insert(0) += 1;
        }
        assert_eq!(counts.len(), 10);
        assert!(counts.values().all(|count| (850..1150).contains(count)), "{counts:?}");
    }

    #[test]
    fn removing_a_member_moves_only_its_keys() {
        let (before, after) = (create_peers(10), create_peers(9));
        for key in (0..1_000).filter(|&key| before.find_owner(key) != NodeId(10)) {
            assert_eq!(before.find_owner(key), after.find_owner(key));
        }
    }

    #[test]
    fn groups_partition_a_large_cluster() {
        assert_eq!(create_peers(127).list_neighbours().len(), 126);
        let peers = create_peers(400);
        let groups = (0..8).map(|index| peers.get_eligible(peers.get_local_group().advance(index)));
        let groups = groups.inspect(|group| assert!((32..=70).contains(&group.len())));
        let mut ids: Vec<_> = groups.flatten().map(|peer| peer.id.0).collect();
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(1..=400));
    }

    #[test]
    fn groups_do_not_merge_when_a_few_members_leave() {
        let mut peers = create_peers(128);
        for (member_count, is_merged) in [(127, false), (112, false), (111, true), (127, true)] {
            peers.set_members((1..=member_count).map(create_peer).collect());
            assert_eq!(peers.get_local_group().widen().is_none(), is_merged);
        }
    }

    #[test]
    fn notices_reach_the_drivers_of_wider_queries() {
        let (mut peers, now) = (create_peers(400), get_start_time());
        let neighbours = peers.list_neighbours();
        let wider = peers.list_other_members(peers.get_local_group().widen().unwrap());
        peers.record_driver(*wider.iter().find(|id| !neighbours.contains(id)).unwrap(), now);
        assert_eq!(peers.list_notice_receivers(now), wider);
        assert_eq!(peers.list_notice_receivers(now + DRIVER_MEMORY), neighbours);
    }

    #[test]
    fn recovery_is_not_a_refutation() {
        let (mut peers, now) = (create_peers(18), get_start_time());
        peers.exclude(NodeId(2), now);
        peers.suspect(NodeId(3), now);
        peers.end_exclusion(NodeId(2));
        peers.refute_suspicion(NodeId(3), now);
        assert_eq!(peers.get_eligible(Group::CLUSTER).len(), 18);
        assert_eq!(peers.count_refutations(now), 1);
    }

    #[test]
    fn suspicions_exclude_at_most_a_sixth_of_the_nodes() {
        let mut peers = create_peers(18);
        (2..=18).for_each(|index| _ = peers.suspect(NodeId(index), get_start_time()));
        assert_eq!(peers.get_eligible(Group::CLUSTER).len(), 15);
    }
}
