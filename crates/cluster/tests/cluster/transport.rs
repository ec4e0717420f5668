use bytes::Bytes;
use futures::future::join_all;
use shoal_core::{Error, ErrorKind, NodeId, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::task::JoinHandle;

use crate::node::{Node, run_with_timeout, start_cluster};

const FIRST: NodeId = NodeId(1);
const SECOND: NodeId = NodeId(2);

async fn start_pair() -> (Node, Node) {
    let (mut nodes, _) = start_cluster(2).await;
    (nodes.remove(0), nodes.remove(0))
}

async fn start_hanging_request(client: &Node, server: &Node) -> JoinHandle<Result<Bytes>> {
    let (cluster, id) = (client.cluster.clone(), server.member.id);
    let request = tokio::spawn(async move { cluster.request(id, "hang".into()).await });
    wait_for_hanging_count(server, 1).await;
    request
}

async fn wait_for_hanging_count(node: &Node, expected: usize) {
    let mut count = node.hanging_count.subscribe();
    run_with_timeout(count.wait_for(|count| *count == expected)).await.unwrap();
}

#[tokio::test]
async fn messages_of_any_size_arrive_in_order() {
    let (first, mut second) = start_pair().await;
    let payloads: Vec<Bytes> = (0..2000)
        .map(|index| vec![index as u8; if index % 500 == 1 { 1 << 20 } else { index }].into())
        .collect();
    for payload in &payloads {
        first.cluster.send(SECOND, payload.clone());
    }
    for payload in payloads {
        assert_eq!(second.receive_message().await, (FIRST, payload));
    }
}

#[tokio::test]
async fn sender_that_gossip_has_not_reported_gets_a_reply() {
    let (mut first, mut second) = (Node::start(1).await, Node::start(2).await);
    first.cluster.leave().await;
    first.cluster.announce(vec![second.member.clone()]);
    first.cluster.send(SECOND, "ping".into());
    let (from, _) = second.receive_message().await;
    second.cluster.send(from, "pong".into());
    assert_eq!(first.receive_message().await, (SECOND, "pong".into()));
}

#[tokio::test]
async fn concurrent_requests_get_their_own_responses() {
    let (first, _second) = start_pair().await;
    let sizes = [200 << 20, 0, 1, 256 << 10, (256 << 10) + 1].into_iter().chain(2..200);
    let cluster = &first.cluster;
    join_all(sizes.enumerate().map(|(index, size)| async move {
        let payload = Bytes::from(vec![index as u8; size]);
        assert!(cluster.request(SECOND, payload.clone()).await.unwrap() == payload);
    }))
    .await;
}

#[tokio::test]
async fn handler_errors_and_panics_fail_only_their_request() {
    let (first, _second) = start_pair().await;
    let request = |payload: &'static str| first.cluster.request(SECOND, payload.into());
    assert_eq!(request("fail").await, Err(Error::new(ErrorKind::MissingFile, "no such output")));
    assert_eq!(request("panic").await.unwrap_err().kind, ErrorKind::Internal);
    assert_eq!(request("echo").await.unwrap(), "echo");
}

#[tokio::test]
async fn handler_may_take_longer_than_the_stall_timeout() {
    let (first, _second) = start_pair().await;
    assert_eq!(first.cluster.request(SECOND, "slow".into()).await.unwrap(), "slow");
}

#[tokio::test]
async fn dropping_a_request_cancels_its_handler() {
    let (first, second) = start_pair().await;
    start_hanging_request(&first, &second).await.abort();
    wait_for_hanging_count(&second, 0).await;
    assert_eq!(first.cluster.request(SECOND, "echo".into()).await.unwrap(), "echo");
}

#[tokio::test]
async fn death_of_a_peer_fails_pending_requests() {
    let (mut first, second) = start_pair().await;
    let request = start_hanging_request(&first, &second).await;
    second.kill();
    let error = run_with_timeout(request).await.unwrap().unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(!error.message.contains("heartbeats"), "{error}");
    first.wait_for_unreachable(SECOND).await;
}

#[tokio::test]
async fn death_of_a_peer_is_reported_to_a_node_that_only_received() {
    let (mut first, second) = start_pair().await;
    second.cluster.send(FIRST, "ping".into());
    first.receive_message().await;
    second.kill();
    first.wait_for_unreachable(SECOND).await;
}

#[tokio::test]
async fn silent_peer_fails_requests_and_is_reachable_after_it_resumes() {
    let (first, second) = start_pair().await;
    first.cluster.announce(vec![second.member.clone()]);
    let request = start_hanging_request(&first, &second).await;
    let pause = second.pause().await;
    let error = run_with_timeout(request).await.unwrap().unwrap_err();
    assert!(error.message.contains("heartbeats"), "{error}");
    drop(pause);
    assert_eq!(first.cluster.request(SECOND, "echo".into()).await.unwrap(), "echo");
    wait_for_hanging_count(&second, 0).await;
}

#[tokio::test]
async fn unacknowledged_messages_report_a_silent_peer() {
    let (mut first, mut second) = start_pair().await;
    first.cluster.send(SECOND, "delivered".into());
    second.receive_message().await;
    let _pause = second.pause().await;
    first.cluster.send(SECOND, "stalled".into());
    first.wait_for_silent(SECOND).await;
}

#[tokio::test]
async fn unknown_peer_is_silent() {
    let mut node = Node::start(1).await;
    node.cluster.send(SECOND, "ping".into());
    node.wait_for_silent(SECOND).await;
    let error = node.cluster.request(SECOND, "echo".into()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
}

#[tokio::test]
async fn malformed_input_harms_no_other_connection() {
    let (first, second) = start_pair().await;
    let request = start_hanging_request(&first, &second).await;
    let udp_socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for input in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"\0\x03\xff\xff\xff", b"\0\0\0\0\0\0\0\x07\xff"]
    {
        udp_socket.send_to(input, second.member.address).await.unwrap();
        let mut stream = TcpStream::connect(second.member.address).await.unwrap();
        stream.write_all(input).await.unwrap();
        // The node closes or resets the connection.
        let _ = run_with_timeout(stream.read_to_end(&mut Vec::new())).await;
    }
    assert_eq!(first.cluster.request(SECOND, "echo".into()).await.unwrap(), "echo");
    assert!(!request.is_finished());
}
