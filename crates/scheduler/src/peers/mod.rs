//! This node's view of the cluster: who is alive, whom to avoid, and which nodes form a group.

mod cache_sources;
mod pool;
#[cfg(test)]
mod tests;

use std::cell::RefMut;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shoal_core::{NodeId, WorkloadClass};

pub(crate) use self::pool::{Group, PARTNER_COUNT};
use self::pool::{MIN_REPLICATED_ZONE_SIZE, Pool, count_by_zone};
use crate::policy::ReplicaTable;
use crate::window::SlidingWindow;

/// A node that failed this node, or is said to be slow, gets no work from it for this long.
const EXCLUSION_PERIOD: Duration = Duration::from_secs(3);
/// A refused connection counts as evidence of death for this long, unless the node is heard from.
const UNREACHABLE_PERIOD: Duration = Duration::from_secs(60);
/// Suspicions are ignored once one zone and one other member in this many are excluded: the fault
/// is then elsewhere.
const MEMBERS_PER_SUSPECT: usize = 6;
const REFUTATION_MEMORY: Duration = Duration::from_secs(15);
const DRIVER_MEMORY: Duration = Duration::from_secs(300);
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
    /// The only class whose queries it drives and computes, or `None` for both.
    pub dedicated_class: Option<WorkloadClass>,
    /// Whether it may run the tasks of a write.
    pub allows_writes: bool,
}

impl Peer {
    /// Returns whether the node is in the pool of `class`.
    pub fn serves_class(&self, class: WorkloadClass) -> bool {
        self.dedicated_class.is_none_or(|dedicated| dedicated == class)
    }

    /// Returns a key that the nodes which may fail together share. A node without a zone has its own.
    pub fn get_failure_domain(&self) -> u64 {
        self.zone.unwrap_or(self.id.0)
    }

    fn shares_zone(&self, other: &Self) -> bool {
        self.get_failure_domain() == other.get_failure_domain()
    }

    fn get_group_key(&self) -> u64 {
        mix_bits(!self.placement_key)
    }
}

pub(crate) struct Peers {
    local: Peer,
    members: BTreeMap<NodeId, Peer>,
    /// Indexed by class. An unavailable `local` is eligible in them only if no other node is.
    pools: [Pool; 2],
    /// The members of `pools` that allow writes.
    write_pools: [Pool; 2],
    is_local_available: bool,
    excluded_until: BTreeMap<NodeId, Instant>,
    unreachable_until: BTreeMap<NodeId, Instant>,
    refutations: SlidingWindow<Instant, 8>,
    /// The members that last said that they have cached the tasks of which they are secondary replicas.
    warm_members: BTreeSet<NodeId>,
    /// Until when this node may lack the data of a departed member's tasks.
    succession_ends_at: Option<Instant>,
    /// Until when drivers count as using this node, by the smallest group that they share with it.
    drivers_until: BTreeMap<Group, Instant>,
    /// The number of small batches that each member has claimed in advance.
    standing_claims: BTreeMap<NodeId, u32>,
}

impl Peers {
    pub(crate) fn new(local: Peer) -> Self {
        let mut peers = Self {
            local,
            members: BTreeMap::new(),
            pools: Default::default(),
            write_pools: Default::default(),
            is_local_available: true,
            excluded_until: BTreeMap::new(),
            unreachable_until: BTreeMap::new(),
            refutations: SlidingWindow::default(),
            warm_members: BTreeSet::new(),
            succession_ends_at: None,
            drivers_until: BTreeMap::new(),
            standing_claims: BTreeMap::new(),
        };
        peers.set_members(Vec::new());
        peers
    }

    pub(crate) fn get_local(&self) -> Peer {
        self.local
    }

    /// Replaces the member list, and returns the nodes that left it.
    pub(crate) fn set_members(&mut self, members: Vec<Peer>) -> Vec<NodeId> {
        let members = members.into_iter().chain([self.local]).map(|peer| (peer.id, peer)).collect();
        let previous = std::mem::replace(&mut self.members, members);
        for class in WorkloadClass::ALL {
            let members = self.members.values().filter(|peer| peer.serves_class(class));
            let writers = members.clone().filter(|peer| peer.allows_writes).copied().collect();
            self.write_pools[class as usize].set_members(&self.local, class, writers);
            self.pools[class as usize].set_members(&self.local, class, members.copied().collect());
        }
        self.standing_claims.retain(|id, _| self.members.contains_key(id));
        self.warm_members.retain(|id| self.members.contains_key(id) || !previous.contains_key(id));
        self.update_eligible();
        previous.into_keys().filter(|&id| !self.is_member(id)).collect()
    }

    pub(crate) fn exclude(&mut self, id: NodeId, now: Instant) {
        if id != self.local.id && self.excluded_until.insert(id, now + EXCLUSION_PERIOD).is_none() {
            self.update_eligible();
        }
    }

    /// Avoids a node on weak evidence, unless many are excluded already. Returns whether it did.
    pub(crate) fn suspect(&mut self, id: NodeId, now: Instant) -> bool {
        let is_plausible = self.can_spare_node(id);
        if is_plausible {
            self.exclude(id, now);
        }
        is_plausible
    }

    /// Returns whether so few nodes of its group are excluded that the node `id` may be too.
    pub(crate) fn can_spare_node(&self, id: NodeId) -> bool {
        let peer = self.members.get(&id).unwrap_or(&self.local);
        let class = peer.dedicated_class.unwrap_or(WorkloadClass::Dashboard);
        let pool = &self.pools[class as usize];
        let group = pool.select_or_widen(pool.find_group(peer, class), &pool.members);
        let is_excluded = |peer: &&Peer| peer.id == id || self.is_excluded(peer.id);
        let excluded_counts = count_by_zone(pool.members.iter().filter(is_excluded));
        let failed_zone = excluded_counts.into_iter().max_by_key(|&(_, count)| count);
        let others =
            group.iter().filter(|it| failed_zone.is_none_or(|(zone, _)| it.zone != Some(zone)));
        group.iter().filter(is_excluded).count() <= group.len().div_ceil(MEMBERS_PER_SUSPECT)
            || others.clone().filter(is_excluded).count() <= others.count() / MEMBERS_PER_SUSPECT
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

    pub(crate) fn mark_heard(&mut self, id: NodeId) {
        self.unreachable_until.remove(&id);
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
        let local_id = self.local.id;
        let is_eligible_peer =
            |id: &NodeId| *id != local_id && !self.excluded_until.contains_key(id);
        let has_local = self.is_local_available || !self.members.keys().any(is_eligible_peer);
        let is_eligible = |it: &&Peer| is_eligible_peer(&it.id) || it.id == local_id && has_local;
        for pool in self.pools.iter_mut().chain(&mut self.write_pools) {
            pool.eligible = pool.members.iter().filter(is_eligible).copied().collect();
        }
    }

    /// Returns the pool of `class`, or the other if it has no eligible node.
    fn get_pool(&self, class: WorkloadClass) -> &Pool {
        let index = class as usize;
        &self.pools[if self.pools[index].eligible.is_empty() { 1 - index } else { index }]
    }

    /// Like [`Self::get_pool`]. A write prefers the nodes that allow writes, of either class.
    fn get_group_pool(&self, group: Group) -> &Pool {
        let index = group.class as usize;
        let mut write_pools = [index, 1 - index].map(|it| &self.write_pools[it]).into_iter();
        write_pools
            .find(|it| group.is_for_writes && !it.eligible.is_empty())
            .unwrap_or_else(|| self.get_pool(group.class))
    }

    /// Returns whether queries of `class` currently run on this node's pool.
    pub(crate) fn is_in_pool(&self, class: WorkloadClass) -> bool {
        self.local.serves_class(class) || self.pools[class as usize].eligible.is_empty()
    }

    /// Returns `false` if `group` is that of a write, and the node `id` is not known to allow writes.
    pub(crate) fn can_run_tasks(&self, id: NodeId, group: Group) -> bool {
        !group.is_for_writes || self.get_member(id).is_some_and(|it| it.allows_writes)
    }

    pub(crate) fn get_member(&self, id: NodeId) -> Option<&Peer> {
        self.members.get(&id)
    }

    /// Returns whether a partition between zones would leave the node `id` on this node's side.
    pub(crate) fn is_in_local_zone(&self, id: NodeId) -> bool {
        self.get_member(id).is_some_and(|peer| peer.shares_zone(&self.local))
            && !self.members.values().all(|peer| peer.shares_zone(&self.local))
    }

    pub(crate) fn is_member(&self, id: NodeId) -> bool {
        self.members.contains_key(&id)
    }

    pub(crate) fn is_excluded(&self, id: NodeId) -> bool {
        self.excluded_until.contains_key(&id)
    }

    pub(crate) fn is_eligible(&self, id: NodeId) -> bool {
        if id == self.local.id {
            self.is_local_available
                || self
                    .pools
                    .iter()
                    .any(|pool| matches!(pool.eligible[..], [only] if only.id == id))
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

    /// Returns whether the node had `batch_count` of them.
    pub(crate) fn take_standing_claims(&mut self, id: NodeId, batch_count: u32) -> bool {
        let count = self.standing_claims.get_mut(&id).filter(|count| **count >= batch_count);
        count.map(|count| *count -= batch_count).is_some()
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

    /// Returns this node's smallest group for `class`. Most of its traffic stays within that group.
    pub(crate) fn get_local_group(&self, class: WorkloadClass) -> Group {
        self.get_pool(class).find_group(&self.local, class)
    }

    /// Returns the group of the same size that lies `distance` groups after the local one.
    pub(crate) fn get_distant_group(&self, class: WorkloadClass, distance: u64) -> Group {
        self.get_pool(class).advance_group(self.get_local_group(class), distance)
    }

    /// Returns the threads that a group like `group` has on average, excluded ones included.
    pub(crate) fn count_mean_threads(&self, group: Group) -> u64 {
        let pool = self.get_group_pool(group);
        pool.compute_share(group, count_threads(&pool.members))
    }

    /// Returns the peers that this node probes, excluded ones included.
    pub(crate) fn list_partners(&self) -> Vec<NodeId> {
        let [first, second] =
            self.pools.each_ref().map(|it| it.partners.iter().map(|peer| peer.id));
        first.clone().chain(second.filter(|&id| first.clone().all(|other| other != id))).collect()
    }

    pub(crate) fn count_partner_domains(&self) -> usize {
        let partners = self.pools.iter().flat_map(|pool| &pool.partners);
        BTreeSet::from_iter(partners.map(Peer::get_failure_domain)).len()
    }

    /// Notes that `driver` offered this node the tasks of a dashboard.
    pub(crate) fn record_driver(&mut self, driver: NodeId, now: Instant) {
        let class = WorkloadClass::Dashboard;
        let Some(driver) = self.members.get(&driver) else { return };
        let remote = self.get_pool(class).find_group(driver, class);
        let is_shared = |group: &Group| remote.list_enclosing().any(|other| other == *group);
        let shared = self.get_local_group(class).list_enclosing().find(is_shared);
        self.drivers_until.extend(shared.map(|group| (group, now + DRIVER_MEMORY)));
    }

    /// Returns the other members of the smallest groups that hold this node's recent drivers. They
    /// are wider than the local groups if their queries are.
    pub(crate) fn list_notice_receivers(&self, now: Instant) -> BTreeSet<NodeId> {
        let has_driver = |group: &Group| self.drivers_until.get(group) > Some(&now);
        let groups = WorkloadClass::ALL.map(|class| {
            let local = self.get_local_group(class);
            match self.find_small_zone(local) {
                Some(_) => Group::cover_pool(class),
                None => local.list_enclosing().filter(has_driver).last().unwrap_or(local),
            }
        });
        let members = groups.into_iter().flat_map(|group| {
            let pool = &self.pools[group.class as usize];
            pool.select_or_widen(group, &pool.members)
        });
        members.map(|peer| peer.id).filter(|&id| id != self.local.id).collect()
    }

    /// Returns the eligible nodes of `group`, or of its pool if the group has fewer than two.
    /// The list is never empty.
    pub(crate) fn get_eligible(&self, group: Group) -> &[Peer] {
        let pool = self.get_group_pool(group);
        pool.select_or_widen(group, &pool.eligible)
    }

    /// Returns the eligible nodes that `group` gains by widening within its zone.
    pub(crate) fn get_eligible_siblings(&self, group: Group) -> &[Peer] {
        let pool = self.get_group_pool(group);
        group.find_sibling().map_or(&[], |sibling| pool.select_peers(sibling, &pool.eligible))
    }

    /// Like [`Self::get_eligible`], with the excluded nodes.
    pub(crate) fn get_members(&self, group: Group) -> &[Peer] {
        let pool = self.get_group_pool(group);
        pool.select_or_widen(group, &pool.members)
    }

    /// Returns the zone of `group` if it holds only the primary replicas of its tasks. Each secondary
    /// one is then the primary of another zone, whose own queries keep it warm.
    pub(crate) fn find_small_zone(&self, group: Group) -> Option<u64> {
        let members = self.get_members(group);
        (group.zone)
            .filter(|_| members.len() < MIN_REPLICATED_ZONE_SIZE && members[0].zone == group.zone)
    }

    /// Returns the members among which the tasks of `group` have their replicas.
    pub(crate) fn get_replica_members(&self, group: Group) -> &[Peer] {
        self.get_members(
            self.find_small_zone(group).and(group.list_enclosing().last()).unwrap_or(group),
        )
    }

    /// Returns the table for [`Self::get_replica_members`] of `group`.
    pub(crate) fn get_replica_table(&self, group: Group) -> RefMut<'_, ReplicaTable> {
        let mut table = self.get_group_pool(group).get_replica_table(group);
        table.primary_zone = self.find_small_zone(group);
        table
    }

    /// Returns the eligible node with the highest rendezvous score for `key`. A change of
    /// membership moves only the keys of the nodes that came or went.
    pub(crate) fn find_owner(&self, key: u64) -> NodeId {
        find_highest(self.pools.iter().flat_map(|pool| &pool.eligible), key)
            .unwrap_or(self.local.id)
    }

    /// Returns a node that can drive a query of `class` in this node's stead. If possible it is in
    /// another zone, and a partner, whose state this node knows from its probes.
    pub(crate) fn find_substitute(&self, class: WorkloadClass, key: u64) -> Option<NodeId> {
        let pool = self.get_pool(class);
        let find_best = |peers: &[Peer]| {
            let others =
                peers.iter().filter(|it| it.id != self.local.id && !self.is_excluded(it.id));
            others
                .max_by_key(|it| (!it.shares_zone(&self.local), compute_score(it, key)))
                .map(|it| it.id)
        };
        find_best(&pool.partners)
            .or_else(|| find_best(&pool.eligible))
            .or_else(|| self.pools.iter().find_map(|pool| find_best(&pool.eligible)))
    }

    /// Returns the eligible nodes among this node, its groups and its partners, ranked by `key`.
    pub(crate) fn list_nearby_nodes(&self, key: u64) -> Vec<NodeId> {
        let groups = WorkloadClass::ALL.map(|class| self.get_eligible(self.get_local_group(class)));
        let partners = self.pools.iter().flat_map(|pool| &pool.partners);
        let mut peers: Vec<_> = groups.into_iter().flatten().chain(partners).collect();
        peers.sort_by_key(|peer| Reverse(compute_score(peer, key)));
        peers.dedup_by_key(|peer| peer.id);
        peers.iter().map(|peer| peer.id).filter(|&id| !self.is_excluded(id)).collect()
    }

    /// Returns the eligible nodes of the smallest group that contains `group` and has `count` of
    /// them, by descending score for `key`. A group within a zone grows only to that zone.
    pub(crate) fn rank_nodes(&self, mut group: Group, key: u64, count: usize) -> Vec<NodeId> {
        while self.get_eligible(group).len() < count
            && !group.is_whole_zone()
            && let Some(wider) = group.widen()
        {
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
