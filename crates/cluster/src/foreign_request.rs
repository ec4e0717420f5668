//! One request to a node of another version, on a connection of its own.
//!
//! Earlier releases answer it, so the handshake and the frames of requests must keep their format.

use std::io;
use std::net::SocketAddr;

use bytes::Bytes;
use shoal_core::{Error, ErrorKind, NodeId, Result};

use crate::Member;
use crate::frame::{Frame, FrameReader, FrameWriter, Kind, create_protocol_error};
use crate::handshake::{self, Channel, Hello};
use crate::state::State;

/// A node that is no member because it runs another version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForeignNode {
    /// Its ID and address.
    pub member: Member,
    /// Its [`crate::ClusterOptions::cluster_id`].
    pub cluster_id: u64,
    /// The version of its package, such as `0.2.0`.
    pub package_version: String,
}

pub(crate) async fn send_request(state: &State, to: &ForeignNode, payload: Bytes) -> Result<Bytes> {
    let ForeignNode { member: Member { id, address, .. }, cluster_id, package_version } = to;
    // The receiver probes the sender of a closed connection, fails, and takes over its queries. So
    // the sender has an ID that no node has, and no port.
    let sender = Member {
        id: NodeId(rand::random()),
        address: SocketAddr::new(state.local.address.ip(), 0),
        ..state.local.clone()
    };
    let hello = Hello {
        cluster_id: *cluster_id,
        receiver: *id,
        sender,
        channel: Channel::Bulk,
        sequence: 0,
    };
    let exchange = async {
        let mut stream = handshake::send_hello(state, *address, package_version, hello).await?;
        let mut writer = FrameWriter::new(&mut stream);
        writer.write_frame(Frame::new(Kind::Request, 0, payload)).await?;
        writer.flush().await?;
        let mut reader = FrameReader::new(stream);
        loop {
            match reader.read_frame().await? {
                Some(Frame { kind: Kind::Response, bytes, .. }) => return Ok(bytes),
                None | Some(Frame { kind: Kind::Heartbeat, .. }) => {}
                Some(Frame { kind, .. }) => {
                    return Err(create_protocol_error(format!("it sent a {kind:?} frame")));
                }
            }
        }
    };
    exchange.await.map_err(|error: io::Error| {
        let message =
            format!("request to node {id} of another version at {address} failed: {error}");
        Error::new(ErrorKind::Unavailable, message)
    })
}
