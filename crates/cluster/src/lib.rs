//! Gossip membership and the transport between nodes. Payloads are opaque bytes.
//!
//! A node has one port number. SWIM gossip uses it over UDP (`membership`), and messages and
//! requests use it over TCP (`outbound`, `inbound`). Everything reported here is a hint: a live
//! node may be reported as down, and a message may be lost.

mod foreign_request;
mod frame;
mod handshake;
mod inbound;
mod introduction;
mod membership;
mod outbound;
mod secret;
mod sockets;
mod state;
mod tls;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, NodeId, Result};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::DropGuard;

pub use foreign_request::ForeignNode;
pub use frame::MAX_PAYLOAD_BYTES;
use membership::Command;
use secret::DatagramCipher;
pub use secret::PeerSecret;
use state::State;
use tls::PeerTls;

/// A full event queue stops the reading of messages. It never delays gossip or requests.
const EVENT_QUEUE_LENGTH: usize = 16_384;

/// A gossip packet names up to three members in its header, so a [`Member`] must be small.
const MAX_METADATA_BYTES: usize = 256;

/// One incarnation of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Changes when the process restarts, and only then.
    pub id: NodeId,
    /// Where peers reach the node, over both TCP and UDP.
    pub address: SocketAddr,
    /// The number of compute threads.
    pub thread_count: u32,
    /// Opaque to this crate, for example the addresses of the client ports.
    pub metadata: BTreeMap<String, String>,
}

/// What a node learns from its peers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClusterEvent {
    /// The live members, the local one included, sorted by ID. Changes are coalesced.
    MembersChanged(Vec<Member>),
    /// A peer called [`Cluster::send`].
    Message {
        /// The sender, which can be replied to even if gossip has not reported it.
        from: NodeId,
        /// What it sent.
        payload: Bytes,
    },
    /// A connection to the peer was refused or closed, as when its process has exited. Messages to
    /// it may have been lost.
    PeerUnreachable(NodeId),
    /// A connection to the peer timed out, or there is no address or route. Messages to it may have
    /// been lost, and it may only be paused or cut off.
    PeerSilent(NodeId),
}

/// Answers the [`Cluster::request`] calls of peers.
#[async_trait]
pub trait RequestHandler: Send + Sync + 'static {
    /// Returns the response. The future is dropped if the peer cancels or disconnects.
    async fn handle_request(&self, request: Bytes) -> Result<Bytes>;
}

/// The arguments of [`Cluster::bind`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The ID of this incarnation.
    pub id: NodeId,
    /// Port 0 selects a port that is free for both TCP and UDP.
    pub listen: SocketAddr,
    /// The host name or IP address that peers connect to. Defaults to the address of `listen`.
    pub advertise_host: Option<String>,
    /// See [`Member::thread_count`].
    pub thread_count: u32,
    /// See [`Member::metadata`]. At most 256 bytes of keys and values.
    pub metadata: BTreeMap<String, String>,
    /// Peers with another value are rejected.
    pub cluster_id: u64,
    /// Encrypts all traffic, and rejects peers that do not prove the same value. Without one,
    /// anything that reaches `listen` can act as a peer.
    pub secret: Option<PeerSecret>,
    /// Runs the connections that carry requests. Defaults to the runtime that calls [`Cluster::bind`].
    pub transfer_runtime: Option<Handle>,
}

/// A node's handle to its peers. Dropping the last clone closes every socket.
#[derive(Clone)]
pub struct Cluster {
    state: Arc<State>,
    commands: mpsc::UnboundedSender<Command>,
    _shutdown: Arc<DropGuard>,
}

impl Cluster {
    /// Starts listening. Gossip and messages run on the calling runtime, whichever thread uses the
    /// handle. The first event lists the local member alone.
    pub async fn bind(options: ClusterOptions) -> Result<(Self, mpsc::Receiver<ClusterEvent>)> {
        let ClusterOptions {
            id,
            listen,
            advertise_host,
            thread_count,
            metadata,
            cluster_id,
            secret,
            transfer_runtime,
        } = options;
        validate_metadata(&metadata)?;
        let (listener, gossip_socket, bound) =
            sockets::bind_pair(listen).await.map_err(|error| {
                let message = format!("cannot listen for peers on {listen}: {error}");
                Error::new(ErrorKind::InvalidParameter, message)
            })?;
        let address = sockets::resolve_advertised_address(bound, advertise_host.as_deref()).await?;

        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let local = Member { id, address, thread_count, metadata };
        let cipher = DatagramCipher::new(secret.as_ref(), cluster_id);
        let tls = (secret.as_ref().map(PeerTls::new).transpose())
            .map_err(|error| Error::internal(format!("cannot set up TLS for peers: {error}")))?;
        let transfer_runtime = transfer_runtime.unwrap_or_else(Handle::current);
        let state =
            Arc::new(State::new(local, cluster_id, cipher, tls, event_sender, transfer_runtime));
        state.spawn(inbound::accept_connections(state.clone(), listener));
        let commands = membership::start(&state, gossip_socket);
        let shutdown = Arc::new(state.shutdown.clone().drop_guard());
        Ok((Self { state, commands, _shutdown: shutdown }, events))
    }

    /// Sets the handler of requests. Until then they fail with `Unavailable`.
    pub fn set_request_handler(&self, handler: Arc<dyn RequestHandler>) {
        *self.state.handler.write() = Some(handler);
    }

    /// Sets the handler of [`Self::introduce`].
    pub fn set_introduction_handler(&self, handler: Arc<dyn RequestHandler>) {
        *self.state.introduction_handler.write() = Some(handler);
    }

    /// Returns the result of the introduction handler of a node that is not a member. Neither node
    /// learns of the other by this. `payload` and the response must have under 2,000 bytes.
    pub async fn introduce(&self, to: &Member, payload: Bytes) -> Result<Bytes> {
        introduction::send_introduction(&self.state, to, payload).await.inspect_err(|_| {
            // The channel is closed only after `leave`.
            let _ = self.commands.send(Command::SendEmptyPacket(to.address));
        })
    }

    /// Returns the result of the [`RequestHandler`] of a node of another version. It has no timeout.
    pub async fn request_foreign_node(&self, to: &ForeignNode, payload: Bytes) -> Result<Bytes> {
        foreign_request::send_request(&self.state, to, payload).await
    }

    /// Returns this node as its peers see it.
    pub fn get_local_member(&self) -> Member {
        self.state.local.clone()
    }

    /// Returns the live members, the local one included, sorted by ID.
    pub fn list_members(&self) -> Vec<Arc<Member>> {
        self.state.members.borrow().clone()
    }

    /// Returns the payload bytes that this node has sent and received.
    pub fn get_transferred_bytes(&self) -> u64 {
        self.state.transferred_bytes.load(Ordering::Relaxed)
    }

    /// Contacts those of `seeds` that are not known to be alive. Call it at start-up and then
    /// periodically, which also heals partitions. A dead seed costs one datagram per call.
    pub fn announce(&self, seeds: Vec<Member>) {
        *self.state.seed_addresses.write() =
            seeds.iter().map(|seed| (seed.id, seed.address)).collect();
        // The channel is closed only after `leave`.
        let _ = self.commands.send(Command::Announce(seeds));
    }

    /// Queues a message and returns at once. Messages to one peer arrive in order and at most
    /// once. They are lost when the connection fails or when 64 MiB are already queued.
    pub fn send(&self, to: NodeId, payload: Bytes) {
        outbound::send_message(&self.state, to, payload);
    }

    /// Returns the result of the peer's [`RequestHandler`], or `Unavailable` if the connection
    /// fails or the peer is silent for a few seconds. A slow handler is not a failure. Requests
    /// never delay messages. Dropping the future cancels the handler and the transfer.
    pub async fn request(&self, to: NodeId, payload: Bytes) -> Result<Bytes> {
        outbound::send_request(&self.state, to, payload).await
    }

    /// Removes this node from the membership for good. Messages and requests still work, so the
    /// node can finish serving its outputs.
    pub async fn leave(&self) {
        let (sender, has_left) = oneshot::channel();
        // Both operations fail only if the node has already left.
        let _ = self.commands.send(Command::Leave(sender));
        let _ = has_left.await;
    }
}

fn validate_metadata(metadata: &BTreeMap<String, String>) -> Result<()> {
    let byte_count: usize = metadata.iter().map(|(key, value)| key.len() + value.len()).sum();
    if byte_count > MAX_METADATA_BYTES {
        let message =
            format!("member metadata has {byte_count} bytes; the limit is {MAX_METADATA_BYTES}");
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    Ok(())
}
