use shoal_core::WorkloadClass::{Analyst, Dashboard};

use super::*;
use crate::testing::{create_peer, create_peers, get_start_time};

#[test]
fn keys_are_balanced() {
    let peers = create_peers(10, 0);
    let mut counts = BTreeMap::new();
    for key in 0..10_000 {
        *counts.entry(peers.find_owner(key)).or_insert(0) += 1;
    }
    assert_eq!(counts.len(), 10);
    assert!(counts.values().all(|count| (850..1150).contains(count)), "{counts:?}");
}

#[test]
fn removing_a_member_moves_only_its_keys() {
    let (before, after) = (create_peers(10, 0), create_peers(9, 0));
    for key in (0..1_000).filter(|&key| before.find_owner(key) != NodeId(10)) {
        assert_eq!(before.find_owner(key), after.find_owner(key));
    }
}

#[test]
fn groups_partition_a_large_cluster() {
    assert_eq!(create_peers(127, 0).list_notice_receivers(get_start_time()).len(), 126);
    let peers = create_peers(400, 0);
    let groups = (0..8).map(|index| peers.get_eligible(peers.get_distant_group(Dashboard, index)));
    let groups = groups.inspect(|group| assert!((32..=70).contains(&group.len())));
    let mut ids: Vec<_> = groups.flatten().map(|peer| peer.id.0).collect();
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(1..=400));
}

#[test]
fn groups_do_not_merge_when_a_few_members_leave() {
    let mut peers = create_peers(128, 0);
    for (member_count, is_merged) in [(127, false), (112, false), (111, true), (127, true)] {
        peers.set_members((1..=member_count).map(create_peer).collect());
        assert_eq!(peers.get_local_group(Dashboard).widen().is_none(), is_merged);
    }
}

#[test]
fn notices_reach_the_drivers_of_wider_queries() {
    let (mut peers, now) = (create_peers(400, 0), get_start_time());
    let neighbours = peers.list_notice_receivers(get_start_time());
    let wider = peers.get_members(peers.get_local_group(Dashboard).widen().unwrap());
    let wider = BTreeSet::from_iter(wider.iter().map(|it| it.id).filter(|id| id.0 != 1));
    peers.record_driver(*wider.iter().find(|id| !neighbours.contains(id)).unwrap(), now);
    assert_eq!(peers.list_notice_receivers(now), wider);
    assert_eq!(peers.list_notice_receivers(now + DRIVER_MEMORY), neighbours);
}

#[test]
fn recovery_is_not_a_refutation() {
    let (mut peers, now) = (create_peers(18, 0), get_start_time());
    peers.exclude(NodeId(2), now);
    peers.suspect(NodeId(3), now);
    peers.end_exclusion(NodeId(2));
    peers.refute_suspicion(NodeId(3), now);
    assert_eq!(peers.get_eligible(Group::cover_pool(Dashboard)).len(), 18);
    assert_eq!(peers.count_refutations(now), 1);
}

#[test]
fn suspicions_exclude_at_most_a_sixth_of_the_nodes() {
    let mut peers = create_peers(18, 0);
    (2..=18).for_each(|index| _ = peers.suspect(NodeId(index), get_start_time()));
    assert_eq!(peers.get_eligible(Group::cover_pool(Dashboard)).len(), 15);
}

#[test]
fn suspicions_exclude_one_whole_zone_and_a_sixth_of_the_rest() {
    for (node_count, expected_count) in [(3, 2), (6, 4), (18, 10)] {
        let mut peers = create_peers(node_count, 3);
        for index in (3..=node_count).step_by(3).chain(2..=node_count) {
            peers.suspect(NodeId(index), get_start_time());
        }
        let eligible = peers.get_eligible(Group::cover_pool(Dashboard));
        assert_eq!(eligible.len(), expected_count);
        assert!(eligible.iter().all(|peer| peer.zone != Some(0)));
    }
}

#[test]
fn standbys_are_in_other_zones() {
    for (node_count, zone_count) in [(4, 2), (6, 3), (400, 3)] {
        let peers = create_peers(node_count, zone_count);
        for key in 0..100 {
            assert_ne!(peers.find_substitute(Dashboard, key).unwrap().0 % zone_count, 1);
        }
    }
}

#[test]
fn groups_lie_within_large_zones_and_survive_the_loss_of_another() {
    let list_group = |peers: &Peers| peers.get_members(peers.get_local_group(Dashboard)).to_vec();
    assert_eq!(list_group(&create_peers(21, 3)).len(), 21);
    for node_count in [24, 128, 400] {
        let mut peers = create_peers(node_count, 3);
        let group = list_group(&peers);
        assert!(group.len() < 64 && group.iter().all(|peer| peer.zone == Some(1)));
        peers
            .set_members(peers.members.values().filter(|it| it.zone != Some(0)).copied().collect());
        assert_eq!(list_group(&peers), group);
    }
}

#[test]
fn class_runs_on_the_other_pool_only_while_its_own_has_no_eligible_node() {
    let create_member = |index| Peer {
        dedicated_class: Some(if index < 3 { Dashboard } else { Analyst }),
        ..create_peer(index)
    };
    let mut peers = Peers::new(create_member(1));
    peers.set_members((1..=3).map(create_member).collect());
    let list_nodes = |peers: &Peers, class| {
        BTreeSet::from_iter(
            peers.get_eligible(peers.get_local_group(class)).iter().map(|it| it.id.0),
        )
    };
    assert_eq!([Dashboard, Analyst].map(|it| list_nodes(&peers, it)), [[1, 2].into(), [3].into()]);
    assert!(!peers.is_in_pool(Analyst));
    assert_eq!(peers.find_substitute(Analyst, 0), Some(NodeId(3)));
    peers.exclude(NodeId(3), get_start_time());
    assert_eq!(list_nodes(&peers, Analyst), [1, 2].into());
    assert!(peers.is_in_pool(Analyst));
}

#[test]
fn new_node_fills_from_its_zone_and_a_successor_from_another() {
    let (mut peers, now) = (create_peers(24, 3), get_start_time());
    let list_source_zones = |peers: &Peers| {
        BTreeSet::from_iter((0..500).map(|key| peers.find_cache_source(key).unwrap().0 % 3))
    };
    (2..=24).for_each(|index| peers.set_warm(NodeId(index), true));
    assert!(peers.has_cache_sources(now));
    assert_eq!(list_source_zones(&peers), [1].into());

    peers.set_warm(NodeId(1), true);
    for (departed_id, has_sources) in [(2, false), (4, true)] {
        peers.record_departures(now, |id| id.0 != departed_id);
        assert_eq!(peers.has_cache_sources(now), has_sources);
    }
    assert_eq!(list_source_zones(&peers).len(), 3);
    assert!(!peers.has_cache_sources(now + Duration::from_secs(60)));
}

#[test]
fn nodes_of_a_zone_load_through_its_eligible_primary_replica() {
    let mut peers = create_peers(24, 3);
    let list_replicas =
        |peers: &Peers| Vec::from_iter((0..800).map(|key| peers.find_loading_replica(key)));
    let replicas = list_replicas(&peers);
    assert!(replicas.iter().flatten().all(|id| id.0 % 3 == 1 && id.0 != 1));
    assert!((60..140).contains(&replicas.iter().filter(|it| it.is_none()).count()));
    assert!(replicas.contains(&Some(NodeId(4))));
    peers.exclude(NodeId(4), get_start_time());
    assert!(!list_replicas(&peers).contains(&Some(NodeId(4))));
    // Both nodes are replicas of every task.
    assert!(list_replicas(&create_peers(2, 1)).iter().all(Option::is_none));
}
