//! Chooses the peer that drives a new dashboard query when this node, or its zone, is saturated.

use shoal_core::{NodeId, WorkloadClass};

use super::probation::SATURATED_BUSY_SHARE;
use crate::Peer;
use crate::context::Context;
use crate::peers::find_highest;

const CLASS: WorkloadClass = WorkloadClass::Dashboard;

/// Returns a peer with room if this node is saturated and has a slow processor, and its group is neither.
///
/// Placement moves such a node's tasks, but not its planning. A forwarded query needs an accept record, so
/// it is not worth moving sooner.
pub(super) fn find_driver_in_group(context: &Context, key: u64) -> Option<NodeId> {
    let Context { peers, loads, now, .. } = context;
    let utilization = loads.get_local_utilization();
    if utilization < SATURATED_BUSY_SHARE || !loads.local_speed.has_slow_processor() {
        return None;
    }
    let group = peers.get_eligible(peers.get_local_group(CLASS));
    if loads.compute_mean_busy_share(group) > SATURATED_BUSY_SHARE {
        return None;
    }
    let slowdowns = loads.compare_nodes(group);
    let is_slower = |node_id| slowdowns.get_factor(node_id) > 1.0;
    let max_share = SATURATED_BUSY_SHARE * utilization;
    let has_room = |peer: &&Peer| {
        !is_slower(peer.id) && loads.find_busy_share(*now, peer.id).is_some_and(|it| it < max_share)
    };
    is_slower(context.node_id).then(|| find_highest(group.iter().filter(has_room), key))?
}

/// Returns a node of another zone whose nodes are clearly less busy than those of this node's group.
pub(super) fn find_driver_in_spare_zone(context: &Context, key: u64) -> Option<NodeId> {
    let Context { peers, loads, now, .. } = context;
    let group = Some(peers.get_local_group(CLASS)).filter(|it| it.is_in_zone())?;
    let max_share = SATURATED_BUSY_SHARE * loads.compute_mean_busy_share(peers.get_eligible(group));
    let find_share = |id| Some((peers.get_member(id)?, loads.find_busy_share(*now, id)?));
    let partners: Vec<_> = (peers.list_partners().into_iter())
        .filter(|&id| peers.is_eligible(id) && !peers.is_in_local_zone(id))
        .filter_map(find_share)
        .filter(|(peer, _)| peer.serves_class(CLASS))
        .collect();
    let has_spare_zone = |peer: &&Peer| {
        let shares = partners.iter().filter(|it| it.0.zone == peer.zone).map(|it| it.1);
        shares.clone().sum::<f64>() < max_share * shares.count() as f64
    };
    find_highest(partners.iter().map(|it| it.0).filter(has_spare_zone), key)
}
