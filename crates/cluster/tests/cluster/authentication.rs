use shoal_cluster::{ClusterEvent, ClusterOptions, Member, PeerSecret};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::node::{Node, create_options};

const SECRET: Option<&str> = Some("the secret of this cluster");

async fn start_node(id: u64, secret: Option<&str>) -> Node {
    let secret = secret.map(|secret| PeerSecret::new(secret).unwrap());
    Node::start_with_options(ClusterOptions { secret, ..create_options(id) }).await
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

/// The test relays the connection, and records what the connector sends.
#[tokio::test]
async fn requests_are_encrypted_exactly_if_there_is_a_secret() {
    for secret in [SECRET, None] {
        let (sender, receiver) = (start_node(1, secret).await, start_node(2, secret).await);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        // A node that has left sends no gossip to the relay's port number.
        sender.cluster.leave().await;
        sender.cluster.announce(vec![Member { address, ..receiver.member.clone() }]);
        let mut recorded = Vec::new();
        let relay = async {
            let (mut from_sender, mut to_sender) = listener.accept().await?.0.into_split();
            let upstream = TcpStream::connect(receiver.member.address).await?;
            let (mut from_receiver, mut to_receiver) = upstream.into_split();
            let record = async {
                let mut relayed_length = 0;
                while from_sender.read_buf(&mut recorded).await? > 0 {
                    to_receiver.write_all(&recorded[relayed_length..]).await?;
                    relayed_length = recorded.len();
                }
                Ok(())
            };
            tokio::try_join!(record, copy(&mut from_receiver, &mut to_sender))
        };
        let payload = "echo of a readable payload";
        tokio::select! {
            response = sender.cluster.request(receiver.member.id, payload.into()) => {
                assert_eq!(response.unwrap(), payload);
            }
            result = relay => panic!("the relay ended: {result:?}"),
        }
        assert_eq!(String::from_utf8_lossy(&recorded).contains(payload), secret.is_none());
    }
}
