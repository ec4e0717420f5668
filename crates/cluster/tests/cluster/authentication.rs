use shoal_cluster::{ClusterEvent, ClusterOptions, Member, PeerSecret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::node::{Node, create_options};

const SECRET: Option<&str> = Some("the secret of this cluster");

async fn start_node(id: u64, secret: Option<&str>) -> Node {
    let secret = secret.map(|secret| PeerSecret::new(secret).unwrap());
    Node::start_with_options(ClusterOptions { secret, ..create_options(id) }).await
}

async fn read_record(stream: &mut TcpStream) -> Vec<u8> {
    let mut record = vec![0; stream.read_u16().await.unwrap().into()];
    stream.read_exact(&mut record).await.unwrap();
    record
}

async fn write_record(stream: &mut TcpStream, record: &[u8]) {
    stream.write_u16(record.len() as u16).await.unwrap();
    stream.write_all(record).await.unwrap();
}

#[tokio::test]
async fn only_a_node_with_the_same_secret_joins_and_connects() {
    for other_secret in [None, Some("the secret of another cluster")] {
        let (mut first, other) = (start_node(1, SECRET).await, start_node(9, other_secret).await);
        for (sender, receiver) in [(&other, &first), (&first, &other)] {
            sender.cluster.announce(vec![receiver.member.clone()]);
            let request = sender.cluster.request(receiver.member.id, "echo".into());
            let error = request.await.unwrap_err();
            assert!(error.message.contains("same peer secret"), "{error}");
        }

        // The other node's gossip was sent first, so it would appear no later than this member.
        let second = start_node(2, SECRET).await;
        second.cluster.announce(vec![first.member.clone()]);
        let members = first
            .wait_for_event(|event| match event {
                ClusterEvent::MembersChanged(members) if members.len() > 1 => Some(members),
                _ => None,
            })
            .await;
        assert_eq!(members, [first.member.clone(), second.member.clone()]);
        assert_eq!(second.cluster.request(first.member.id, "echo".into()).await.unwrap(), "echo");
    }
}

/// The mock acceptor skips its own check, and returns the connector's proof as its own.
#[tokio::test]
async fn connector_refuses_an_acceptor_without_the_secret() {
    let node = start_node(1, SECRET).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let mock = Member { id: shoal_core::NodeId(2), address, ..node.member.clone() };
    // A node that has left sends no gossip to the mock's port number.
    node.cluster.leave().await;
    node.cluster.announce(vec![mock.clone()]);
    let run_mock = async {
        const OK_VARIANT: &[u8] = &[0];
        let (mut stream, _) = listener.accept().await.unwrap();
        read_record(&mut stream).await;
        write_record(&mut stream, &[OK_VARIANT, &[0; 16]].concat()).await;
        let proof = read_record(&mut stream).await;
        write_record(&mut stream, &[OK_VARIANT, &proof].concat()).await;
        stream
    };
    let (response, _stream) = tokio::join!(node.cluster.request(mock.id, "echo".into()), run_mock);
    let error = response.unwrap_err();
    assert!(error.message.contains("same peer secret"), "{error}");
}
