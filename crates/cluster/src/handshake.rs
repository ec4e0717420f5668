//! Establishes who is at each end of a connection, before any frame is exchanged.
//!
//! The rest of the transport sees only a [`PeerStream`] and a verified [`Hello`], so
//! authentication and encryption of connections belong here alone.
//!
//! With a peer secret, TLS comes first and is not negotiable. The connector then sends its version
//! and [`Hello`], and the acceptor a [`Reply`].

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use crate::frame::create_protocol_error;
use crate::state::State;
use crate::{Member, sockets};

const PACKAGE_VERSION: &str = env!("CARGO_PKG_VERSION");
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_RECORD_BYTES: u16 = 2048;

pub(crate) type PeerStream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Each channel to a peer has its own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Channel {
    /// Messages.
    Control,
    /// Requests and responses.
    Bulk,
    /// One request of [`crate::Cluster::introduce`].
    Introduction,
}

/// The connecting node's first record, which follows its version.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) cluster_id: u64,
    pub(crate) receiver: NodeId,
    pub(crate) sender: Member,
    pub(crate) channel: Channel,
    /// Orders the connections of one sender.
    pub(crate) sequence: u64,
}

/// The accepting node's record: the reason if it refuses.
type Reply = Result<(), String>;

pub(crate) async fn connect(
    state: &State,
    receiver: NodeId,
    address: SocketAddr,
    channel: Channel,
) -> io::Result<PeerStream> {
    let hello = Hello {
        cluster_id: state.cluster_id,
        receiver,
        sender: state.local.clone(),
        channel,
        sequence: state.allocate_sequence(),
    };
    send_hello(state, address, PACKAGE_VERSION, hello).await
}

/// Nodes exchange serialised plans, so they connect only if their builds agree. The number after
/// the slash is the version of this crate's wire format.
fn format_version(package_version: &str) -> String {
    format!("shoal {package_version}/3")
}

/// Connects to a node that has `package_version`.
pub(crate) async fn send_hello(
    state: &State,
    address: SocketAddr,
    package_version: &str,
    hello: Hello,
) -> io::Result<PeerStream> {
    let exchange = async {
        let stream = sockets::connect(address).await?;
        let mut stream = match &state.tls {
            Some(tls) => Either::Right(Box::new(tls.connect(stream).await?)),
            None => Either::Left(stream),
        };
        write_record(&mut stream, &(format_version(package_version), hello)).await?;
        decode::<Reply>(&read_record(&mut stream).await?)?.map_err(create_protocol_error)?;
        Ok(stream)
    };
    timeout(HANDSHAKE_TIMEOUT, exchange).await?
}

pub(crate) async fn accept(state: &State, stream: TcpStream) -> io::Result<(PeerStream, Hello)> {
    let exchange = async {
        let mut stream = match &state.tls {
            Some(tls) => Either::Right(Box::new(tls.accept(stream).await?)),
            None => Either::Left(stream),
        };
        let hello = verify_hello(state, &read_record(&mut stream).await?);
        let reply: Reply = hello.as_ref().map(drop).map_err(ToString::to_string);
        write_record(&mut stream, &reply).await?;
        Ok((stream, hello?))
    };
    timeout(HANDSHAKE_TIMEOUT, exchange).await?
}

fn verify_hello(state: &State, record: &[u8]) -> io::Result<Hello> {
    let (version, rest) =
        postcard::take_from_bytes::<&str>(record).map_err(create_protocol_error)?;
    let expected = format_version(PACKAGE_VERSION);
    if version != expected {
        return Err(create_protocol_error(format!("version {version:?} is not {expected:?}")));
    }
    let hello: Hello = decode(rest)?;
    if hello.cluster_id != state.cluster_id {
        return Err(create_protocol_error("the nodes belong to different clusters"));
    }
    if hello.receiver != state.local.id {
        let message = format!("node {} is listening, not node {}", state.local.id, hello.receiver);
        return Err(create_protocol_error(message));
    }
    Ok(hello)
}

pub(crate) fn decode<T: DeserializeOwned>(record: &[u8]) -> io::Result<T> {
    postcard::from_bytes(record).map_err(create_protocol_error)
}

pub(crate) async fn write_record(
    stream: &mut PeerStream,
    value: &impl Serialize,
) -> io::Result<()> {
    let record = postcard::to_stdvec(value).map_err(create_protocol_error)?;
    stream.write_all(&[&(record.len() as u16).to_be_bytes()[..], &record].concat()).await?;
    stream.flush().await
}

pub(crate) async fn read_record(stream: &mut PeerStream) -> io::Result<Vec<u8>> {
    let length = stream.read_u16().await?;
    if length > MAX_RECORD_BYTES {
        // The first bytes of any TLS record read as such a length.
        return Err(create_protocol_error(format!(
            "handshake has {length} bytes and the limit is {MAX_RECORD_BYTES}; \
             both nodes need the same peer secret"
        )));
    }
    let mut record = vec![0; length.into()];
    stream.read_exact(&mut record).await?;
    Ok(record)
}
