//! This node's view of the cluster: who is alive, whom to avoid, and where tasks are homed.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shoal_core::NodeId;

/// A node that failed this node gets no work from it for this long.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(5);
/// A refused connection counts as evidence of death for this long, unless the node is heard from.
const UNREACHABLE_PERIOD: Duration = Duration::from_secs(60);

/// A member of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// The incarnation.
    pub id: NodeId,
    /// Stable across restarts, so that a node with a disk cache gets the same tasks again.
    pub placement_key: u64,
    /// The number of compute threads.
    pub thread_count: u32,
}

pub(crate) struct Peers {
    local: Peer,
    members: BTreeMap<NodeId, Peer>,
    /// The members that are not avoided, by ID. It holds an unavailable `local` only if it would
    /// otherwise be empty.
    eligible: Vec<Peer>,
    is_local_available: bool,
    avoided_until: BTreeMap<NodeId, Instant>,
    unreachable_until: BTreeMap<NodeId, Instant>,
}

impl Peers {
    pub(crate) fn new(local: Peer) -> Self {
        Self {
            local,
            members: BTreeMap::from([(local.id, local)]),
            eligible: vec![local],
            is_local_available: true,
            avoided_until: BTreeMap::new(),
            unreachable_until: BTreeMap::new(),
        }
    }

    pub(crate) fn get_local(&self) -> Peer {
        self.local
    }

    /// Replaces the member list, and returns the nodes that left it.
    pub(crate) fn set_members(&mut self, members: Vec<Peer>) -> Vec<NodeId> {
        let members = members.into_iter().chain([self.local]).map(|peer| (peer.id, peer)).collect();
        let previous = std::mem::replace(&mut self.members, members);
        self.update_eligible();
        previous.into_keys().filter(|&id| !self.is_member(id)).collect()
    }

    pub(crate) fn avoid(&mut self, id: NodeId, now: Instant) {
        if id != self.local.id && self.avoided_until.insert(id, now + AVOIDANCE_PERIOD).is_none() {
            self.update_eligible();
        }
    }

    pub(crate) fn mark_unreachable(&mut self, id: NodeId, now: Instant) {
        self.unreachable_until.insert(id, now + UNREACHABLE_PERIOD);
        self.avoid(id, now);
    }

    pub(crate) fn mark_heard(&mut self, id: NodeId) {
        self.unreachable_until.remove(&id);
    }

    pub(crate) fn expire_suspicions(&mut self, now: Instant) {
        self.unreachable_until.retain(|_, until| *until > now);
        let avoided_count = self.avoided_until.len();
        self.avoided_until.retain(|_, until| *until > now);
        if self.avoided_until.len() != avoided_count {
            self.update_eligible();
        }
    }

    pub(crate) fn set_local_available(&mut self, is_available: bool) {
        if std::mem::replace(&mut self.is_local_available, is_available) != is_available {
            self.update_eligible();
        }
    }

    fn update_eligible(&mut self) {
        self.eligible =
            self.members.values().filter(|peer| !self.is_avoided(peer.id)).copied().collect();
        if !self.is_local_available && self.eligible.len() > 1 {
            self.eligible.retain(|peer| peer.id != self.local.id);
        }
    }

    pub(crate) fn is_member(&self, id: NodeId) -> bool {
        self.members.contains_key(&id)
    }

    pub(crate) fn is_avoided(&self, id: NodeId) -> bool {
        self.avoided_until.contains_key(&id)
    }

    pub(crate) fn is_eligible(&self, id: NodeId) -> bool {
        self.eligible.binary_search_by_key(&id, |peer| peer.id).is_ok()
    }

    pub(crate) fn is_unreachable(&self, id: NodeId) -> bool {
        self.unreachable_until.contains_key(&id)
    }

    pub(crate) fn get_member_count(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn get_eligible(&self) -> &[Peer] {
        &self.eligible
    }

    pub(crate) fn get_thread_count(&self, id: NodeId) -> u32 {
        self.members.get(&id).map_or(1, |peer| peer.thread_count.max(1))
    }

    /// Returns the eligible node with the highest rendezvous score for `key`. A change of
    /// membership moves only the keys of the nodes that came or went.
    pub(crate) fn find_home(&self, key: u64) -> NodeId {
        find_highest(self.eligible.iter(), key).unwrap_or(self.local.id)
    }

    /// Like [`Self::find_home`], but never returns `excluded`.
    pub(crate) fn find_other_home(&self, key: u64, excluded: NodeId) -> Option<NodeId> {
        find_highest(self.eligible.iter().filter(|peer| peer.id != excluded), key)
    }

    /// Returns the node that is asked first to help `id`. It is the same at every driver, so its
    /// cache comes to hold the files of `id` as well.
    pub(crate) fn find_backup(&self, id: NodeId) -> Option<NodeId> {
        self.find_other_home(mix_bits(self.members.get(&id)?.placement_key), id)
    }

    /// Returns the `count` eligible nodes with the highest scores for `key`, or all of them.
    pub(crate) fn rank_homes(&self, key: u64, count: usize) -> Vec<NodeId> {
        let mut ranked = self.eligible.clone();
        ranked.sort_by_cached_key(|peer| Reverse(compute_score(peer, key)));
        ranked.iter().take(count).map(|peer| peer.id).collect()
    }
}

fn find_highest<'a>(peers: impl Iterator<Item = &'a Peer>, key: u64) -> Option<NodeId> {
    peers.max_by_key(|peer| compute_score(peer, key)).map(|peer| peer.id)
}

fn compute_score(peer: &Peer, key: u64) -> u64 {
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

    fn create_peers(count: u64) -> Peers {
        let create =
            |index| Peer { id: NodeId(index), placement_key: mix_bits(index), thread_count: 1 };
        let mut peers = Peers::new(create(1));
        peers.set_members((1..=count).map(create).collect());
        peers
    }

    #[test]
    fn homes_are_balanced() {
        let peers = create_peers(10);
        let mut counts = BTreeMap::new();
        for key in 0..10_000 {
            *counts.entry(peers.find_home(key)).or_insert(0) += 1;
        }
        assert_eq!(counts.len(), 10);
        assert!(counts.values().all(|count| (850..1150).contains(count)), "{counts:?}");
    }

    #[test]
    fn removing_a_member_moves_only_its_keys() {
        let (before, after) = (create_peers(10), create_peers(9));
        for key in (0..1_000).filter(|&key| before.find_home(key) != NodeId(10)) {
            assert_eq!(before.find_home(key), after.find_home(key));
        }
    }
}
