//! Chooses the peer from which this node copies the columns of a task that is new to it, or not its own.

use std::time::{Duration, Instant};

use shoal_core::{NodeId, WorkloadClass};

use super::{Group, Peers, compute_score, find_highest};
use crate::Peer;
use crate::policy::derive_slot_key;

/// The tasks of a departed node have run at their successors within this time.
const SUCCESSION_PERIOD: Duration = Duration::from_secs(60);

impl Peers {
    /// Call it before [`Self::set_members`]. A small zone has no second copy of a departed node's tasks.
    pub(crate) fn record_departures(&mut self, now: Instant, is_member: impl Fn(NodeId) -> bool) {
        let group = self.get_local_group(WorkloadClass::Dashboard);
        if self.find_small_zone(group).is_some()
            && self.get_members(group).iter().any(|it| it.id != self.local.id && !is_member(it.id))
        {
            self.succession_ends_at = Some(now + SUCCESSION_PERIOD);
        }
    }

    /// Returns whether this node is filling its cache, and another has filled its own.
    pub(crate) fn has_cache_sources(&self, now: Instant) -> bool {
        (!self.is_warm(self.local.id) || self.succession_ends_at > Some(now))
            && !self.warm_members.is_empty()
            && self.is_in_pool(WorkloadClass::Dashboard)
    }

    /// Returns the node that runs the dashboards' tasks of `locality_key`, unless it is in another zone
    /// or this node is a replica too. A secondary replica must not depend on a primary that is late.
    pub(crate) fn find_loading_replica(&self, locality_key: u64) -> Option<NodeId> {
        let (class, key) = (WorkloadClass::Dashboard, derive_slot_key(locality_key));
        let group = self.get_local_group(class);
        let rank_peer = |peer: &Peer| (self.is_warm(peer.id), compute_score(peer, key));
        let (members, local_rank) = (self.get_eligible(group), rank_peer(&self.local));
        let has_secondary_in_zone = self.find_small_zone(group).is_none()
            && members.iter().all(|peer| peer.zone == self.local.zone);
        let higher_count = members.iter().filter(|peer| rank_peer(peer) > local_rank).count();
        let primary = members.iter().max_by_key(|peer| rank_peer(peer))?;
        (self.is_in_pool(class)
            && higher_count > usize::from(has_secondary_in_zone)
            && primary.zone == self.local.zone
            && !self.is_unreachable(primary.id))
        .then_some(primary.id)
    }

    /// Returns the warm node that ran the tasks of `locality_key` before the cold ones joined, even if it
    /// is draining. If that is this node, it has inherited them, and the source is in another zone.
    pub(crate) fn find_cache_source(&self, locality_key: u64) -> Option<NodeId> {
        let (class, key) = (WorkloadClass::Dashboard, derive_slot_key(locality_key));
        let find_source = |group, has_local_zone: bool| {
            let sources = self.get_members(group).iter().filter(|peer| {
                self.is_warm(peer.id)
                    && !self.is_unreachable(peer.id)
                    && (has_local_zone || !peer.shares_zone(&self.local))
            });
            find_highest(sources, key).filter(|&id| id != self.local.id)
        };
        let group = self.get_local_group(class);
        find_source(group, true).or_else(|| {
            self.find_small_zone(group).and_then(|_| find_source(Group::cover_pool(class), false))
        })
    }
}
