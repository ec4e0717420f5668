//! The members that serve one workload class, and their division into groups.

use std::cell::{RefCell, RefMut};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shoal_core::WorkloadClass;

use super::{Peer, compute_score};
use crate::policy::ReplicaTable;

/// The smallest groups have between this many nodes and twice as many, on average.
const MIN_GROUP_SIZE: usize = 32;
/// Each group caches its own copy of the dashboards' data, which two groups do not repay.
const MIN_GROUP_COUNT: usize = 4;
/// A zone of this many nodes is a group, until it has fewer than the second number. The nodes of a
/// smaller one would each cache too much of the data: see `journal/zones.md`.
const MIN_ZONE_GROUP_SIZES: [usize; 2] = [8, 6];
/// A smaller zone has no room for both replicas of its tasks.
pub(super) const MIN_REPLICATED_ZONE_SIZE: usize = 16;
/// The number of peers that a node probes, and from which it chooses its standbys.
pub(crate) const PARTNER_COUNT: usize = 9;

/// The nodes of one pool whose group keys share a prefix. Groups nest, so a file's replica in a group
/// is also its replica in one part of that group, and queries of all widths share cached data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Group {
    pub(super) class: WorkloadClass,
    /// Whether it has only the nodes that allow writes.
    pub(crate) is_for_writes: bool,
    /// Set if the group lies within one zone.
    pub(super) zone: Option<u64>,
    prefix_bits: u32,
    prefix: u64,
}

impl Group {
    /// Returns the group of all nodes that serve `class`.
    pub(crate) fn cover_pool(class: WorkloadClass) -> Self {
        Self { class, is_for_writes: false, zone: None, prefix_bits: 0, prefix: 0 }
    }

    pub(crate) fn is_in_zone(self) -> bool {
        self.zone.is_some()
    }

    pub(crate) fn is_whole_zone(self) -> bool {
        self.zone.is_some() && self.prefix_bits == 0
    }

    /// Returns the next larger group that contains this one.
    pub(crate) fn widen(self) -> Option<Self> {
        match self.prefix_bits.checked_sub(1) {
            Some(prefix_bits) => Some(Self { prefix_bits, prefix: self.prefix >> 1, ..self }),
            None => self.zone.map(|_| Self { zone: None, ..self }),
        }
    }

    /// Returns this group and all that contain it, smallest first.
    pub(crate) fn list_enclosing(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |group| group.widen())
    }

    /// Returns the other half of the next larger group, unless that lies in other zones.
    pub(super) fn find_sibling(self) -> Option<Self> {
        (self.prefix_bits > 0).then_some(Self { prefix: self.prefix ^ 1, ..self })
    }
}

#[derive(Default)]
pub(super) struct Pool {
    /// Sorted so that each group is one range.
    pub(super) members: Vec<Peer>,
    /// Those of `members` that take work.
    pub(super) eligible: Vec<Peer>,
    /// The zones that are large enough for groups of their own. It is empty unless this node's is.
    group_zones: Vec<u64>,
    /// Of the smallest groups.
    prefix_bits: u32,
    replica_tables: RefCell<BTreeMap<Group, ReplicaTable>>,
    /// See [`PARTNER_COUNT`].
    pub(super) partners: Vec<Peer>,
}

impl Pool {
    pub(super) fn set_members(
        &mut self,
        local: &Peer,
        class: WorkloadClass,
        mut members: Vec<Peer>,
    ) {
        let mut zone_sizes = count_by_zone(&members);
        // The other zones could not replace this one, so each of its nodes is a failure domain.
        zone_sizes.retain(|_, size| 3 * *size <= 2 * members.len());
        for peer in &mut members {
            peer.zone.take_if(|zone| !zone_sizes.contains_key(zone));
        }
        let [split_size, merge_size] = MIN_ZONE_GROUP_SIZES;
        zone_sizes.retain(|zone, size| {
            *size >= if self.group_zones.contains(zone) { merge_size } else { split_size }
        });
        let local_zone_size = local.zone.and_then(|zone| zone_sizes.get(&zone).copied());
        self.group_zones = zone_sizes.into_keys().filter(|_| local_zone_size.is_some()).collect();
        // A restart merges no groups.
        let [min_bits, max_bits] = [MIN_GROUP_SIZE, MIN_GROUP_SIZE - MIN_GROUP_SIZE / 8]
            .map(|size| local_zone_size.unwrap_or(members.len()) / size)
            .map(|count| if count < MIN_GROUP_COUNT { 0 } else { count.ilog2() });
        self.prefix_bits = self.prefix_bits.clamp(min_bits, max_bits);
        members.sort_by_key(|peer| (self.get_group_zone(peer), peer.get_group_key()));
        self.members = members;
        self.replica_tables.get_mut().clear();
        self.partners = self.choose_partners(local, class);
    }

    /// Returns equally many nodes of each other zone, with the zones alternating. A node that
    /// compared itself with its own zone would not notice that the whole zone is slow.
    fn choose_partners(&self, local: &Peer, class: WorkloadClass) -> Vec<Peer> {
        let group = self.find_group(local, class);
        let group = if group.zone.is_some() { Group::cover_pool(class) } else { group };
        let mut peers = self.select_or_widen(group, &self.members).to_vec();
        peers.retain(|peer| peer.id != local.id);
        let is_remote = |peer: &Peer| !peer.shares_zone(local);
        let domains = peers.iter().filter(|it| is_remote(it)).map(Peer::get_failure_domain);
        // A slow link to the only other zone cannot be attributed to either end.
        if domains.collect::<BTreeSet<_>>().len() > 1 {
            peers.retain(is_remote);
        }
        peers.sort_by_key(|peer| Reverse(compute_score(peer, local.placement_key)));
        let mut counts = BTreeMap::new();
        let rank_peer = |peer: Peer| {
            let domain = peer.get_failure_domain();
            (*counts.entry(domain).and_modify(|count| *count += 1).or_insert(0), peer)
        };
        let mut ranked: Vec<_> = peers.into_iter().map(rank_peer).collect();
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().take(PARTNER_COUNT).map(|(_, peer)| peer).collect()
    }

    fn get_group_zone(&self, peer: &Peer) -> Option<u64> {
        peer.zone.filter(|_| !self.group_zones.is_empty())
    }

    /// Returns the smallest group that has `peer`, or would have it if it served `class`.
    pub(super) fn find_group(&self, peer: &Peer, class: WorkloadClass) -> Group {
        let (zone, prefix_bits) = (self.get_group_zone(peer), self.prefix_bits);
        Group {
            class,
            is_for_writes: false,
            zone,
            prefix_bits,
            prefix: get_prefix(peer, prefix_bits),
        }
    }

    /// Returns the group of the same size that lies `distance` groups after `group`.
    pub(super) fn advance_group(&self, group: Group, distance: u64) -> Group {
        let (index, count) = (group.prefix + distance, 1 << group.prefix_bits);
        let zone_index = self.group_zones.iter().position(|&zone| Some(zone) == group.zone);
        let zone_index =
            zone_index.map(|it| (it + (index / count) as usize) % self.group_zones.len());
        Group { zone: zone_index.map(|it| self.group_zones[it]), prefix: index % count, ..group }
    }

    /// Returns the part of the pool's `total` that a group like `group` has on average.
    pub(super) fn compute_share(&self, group: Group, total: u64) -> u64 {
        let zone_count = group.zone.map_or(1, |_| self.group_zones.len().max(1));
        (total / zone_count as u64) >> group.prefix_bits
    }

    /// Like [`Self::select_peers`], but returns all of `peers` if `group` has fewer than two.
    pub(super) fn select_or_widen<'a>(&self, group: Group, peers: &'a [Peer]) -> &'a [Peer] {
        let selected = self.select_peers(group, peers);
        if selected.len() < 2 { peers } else { selected }
    }

    /// `peers` must have the order of `members`.
    pub(super) fn select_peers<'a>(&self, group: Group, peers: &'a [Peer]) -> &'a [Peer] {
        // The group spans the zones, or was chosen before they merged.
        if group.zone.is_some() == self.group_zones.is_empty() {
            return peers;
        }
        let get_key =
            |peer: &Peer| (self.get_group_zone(peer), get_prefix(peer, group.prefix_bits));
        let start = peers.partition_point(|peer| get_key(peer) < (group.zone, group.prefix));
        let end = peers.partition_point(|peer| get_key(peer) <= (group.zone, group.prefix));
        &peers[start..end]
    }

    pub(super) fn get_replica_table(&self, group: Group) -> RefMut<'_, ReplicaTable> {
        RefMut::map(self.replica_tables.borrow_mut(), |tables| tables.entry(group).or_default())
    }
}

fn get_prefix(peer: &Peer, prefix_bits: u32) -> u64 {
    peer.get_group_key().unbounded_shr(u64::BITS - prefix_bits)
}

pub(super) fn count_by_zone<'a>(peers: impl IntoIterator<Item = &'a Peer>) -> BTreeMap<u64, usize> {
    let mut counts = BTreeMap::new();
    for zone in peers.into_iter().filter_map(|peer| peer.zone) {
        *counts.entry(zone).or_default() += 1;
    }
    counts
}
