use shoal_cluster::{Cluster, ClusterOptions};
use shoal_core::ErrorKind;

use crate::node::{Node, create_options, start_cluster};

#[tokio::test]
async fn nodes_converge_and_a_leaving_node_is_removed() {
    let (mut nodes, members) = start_cluster(40).await;
    nodes[0].cluster.leave().await;
    for node in &mut nodes[1..] {
        node.wait_for_members(&members[1..]).await;
    }
}

#[tokio::test]
async fn one_live_seed_suffices_and_dead_seeds_never_become_members() {
    let (mut nodes, mut members) = start_cluster(3).await;
    let unresponsive = Node::start(9).await;
    let _pause = unresponsive.pause().await;
    let node = Node::start(4).await;
    node.cluster.announce(vec![unresponsive.member.clone(), members[0].clone()]);
    members.push(node.member.clone());
    nodes.push(node);
    for node in &mut nodes {
        node.wait_for_members(&members).await;
    }
}

#[tokio::test]
async fn paused_node_is_removed_and_rejoins_with_the_same_id() {
    let (mut nodes, members) = start_cluster(3).await;
    let pause = nodes[0].pause().await;
    for node in &mut nodes[1..] {
        node.wait_for_members(&members[1..]).await;
    }
    drop(pause);
    for node in &mut nodes[1..] {
        node.wait_for_members(&members).await;
    }
}

#[tokio::test]
async fn restarted_node_replaces_its_predecessor() {
    let (mut nodes, mut members) = start_cluster(3).await;
    nodes.pop().unwrap().kill();
    let predecessor = members.pop().unwrap();
    let options = ClusterOptions { listen: predecessor.address, ..create_options(4) };
    let successor = Node::start_with_options(options).await;
    successor.cluster.announce([members.clone(), vec![predecessor.clone()]].concat());
    members.push(successor.member.clone());
    nodes.push(successor);
    for node in &mut nodes {
        node.wait_for_members(&members).await;
    }

    nodes[0].cluster.announce(vec![predecessor.clone()]);
    let error = nodes[0].cluster.request(predecessor.id, "echo".into()).await.unwrap_err();
    assert!(error.message.contains("0000000000000004 is listening"), "{error}");
}

#[tokio::test]
async fn node_of_another_cluster_is_rejected() {
    let (mut nodes, mut members) = start_cluster(1).await;
    let options = ClusterOptions { cluster_id: 8, ..create_options(9) };
    let foreign = Node::start_with_options(options).await;
    foreign.cluster.announce(members.clone());
    let error = foreign.cluster.request(members[0].id, "echo".into()).await.unwrap_err();
    assert!(error.message.contains("different clusters"), "{error}");

    let second = Node::start(2).await;
    second.cluster.announce(members.clone());
    members.push(second.member.clone());
    nodes[0].wait_for_members(&members).await;
}

#[tokio::test]
async fn oversized_metadata_is_refused() {
    let metadata = [("key".to_owned(), "x".repeat(300))].into();
    let result = Cluster::bind(ClusterOptions { metadata, ..create_options(1) }).await;
    assert_eq!(result.err().unwrap().kind, ErrorKind::LimitExceeded);
}

/// Each node advertises a second loopback address, where a relay forwards or drops its gossip.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn nodes_that_declared_each_other_down_merge_after_a_partition() {
    let is_partitioned = tokio::sync::watch::Sender::new(false);
    let (mut nodes, mut relays) = (Vec::new(), tokio::task::JoinSet::new());
    for id in 1..=3 {
        let advertise_host = Some("127.0.0.2".to_owned());
        let node =
            Node::start_with_options(ClusterOptions { advertise_host, ..create_options(id) }).await;
        let socket = tokio::net::UdpSocket::bind(node.member.address).await.unwrap();
        let (port, is_partitioned) = (node.member.address.port(), is_partitioned.subscribe());
        relays.spawn(async move {
            let mut buffer = [0; 2048];
            while let Ok(length) = socket.recv(&mut buffer).await {
                if !*is_partitioned.borrow() {
                    socket.send_to(&buffer[..length], ("127.0.0.1", port)).await.unwrap();
                }
            }
        });
        nodes.push(node);
    }
    let members: Vec<_> = nodes.iter().map(|node| node.member.clone()).collect();
    for should_partition in [false, true, false] {
        is_partitioned.send_replace(should_partition);
        nodes.iter().for_each(|node| node.cluster.announce(members.clone()));
        for (index, node) in nodes.iter_mut().enumerate() {
            node.wait_for_members(if should_partition {
                &members[index..=index]
            } else {
                &members
            })
            .await;
        }
    }
}
