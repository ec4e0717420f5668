//! Establishes who is at each end of a connection, before any frame is exchanged.
//!
//! The rest of the transport sees only a [`PeerStream`] and a verified [`Hello`], so
//! authentication and encryption of connections belong here alone.
//!
//! | Sender | Record |
//! |---|---|
//! | Connector | [`VERSION`] and [`Hello`], which holds a nonce |
//! | Acceptor | A nonce |
//! | Connector | A tag over the first record and the acceptor's nonce |
//! | Acceptor | A tag over the same bytes |
//!
//! Each tag covers a nonce that its verifier chose, so it cannot be replayed, and both node IDs,
//! so it cannot be relayed to another node. The acceptor gives no tag to an unverified connector.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::frame::create_protocol_error;
use crate::secret::{Purpose, Tag};
use crate::state::State;
use crate::{Member, sockets};

/// Nodes exchange serialised plans, so they connect only if their builds agree. The number after
/// the slash is the version of this crate's wire format.
const VERSION: &str = concat!("shoal ", env!("CARGO_PKG_VERSION"), "/2");

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_RECORD_BYTES: u16 = 2048;

pub(crate) type PeerStream = TcpStream;

type Nonce = [u8; 16];

/// Each channel to a peer has its own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Channel {
    /// Messages.
    Control,
    /// Requests and responses.
    Bulk,
}

/// The connecting node's first record, which follows its [`VERSION`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    cluster_id: u64,
    receiver: NodeId,
    pub(crate) sender: Member,
    pub(crate) channel: Channel,
    /// Orders the connections of one sender.
    pub(crate) sequence: u64,
    nonce: Nonce,
}

/// A record of the accepting node: the reason if it refuses.
type Reply<T> = Result<T, String>;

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
        nonce: rand::random(),
    };
    let exchange = async {
        let mut stream = sockets::connect(address).await?;
        let mut transcript = encode(&(VERSION, hello))?;
        write_record(&mut stream, &transcript).await?;
        transcript.extend(read_reply::<Nonce>(&mut stream).await?);
        let proof = state.authenticator.compute_tag(Purpose::ConnectorProof, &transcript);
        write_record(&mut stream, &proof).await?;
        let peer_proof = read_reply(&mut stream).await?;
        verify_proof(state, Purpose::AcceptorProof, &transcript, &peer_proof)?;
        Ok(stream)
    };
    timeout(HANDSHAKE_TIMEOUT, exchange).await?
}

pub(crate) async fn accept(
    state: &State,
    mut stream: TcpStream,
) -> io::Result<(PeerStream, Hello)> {
    let exchange = async {
        let mut transcript = read_record(&mut stream).await?;
        let hello = report_refusal(&mut stream, verify_hello(state, &transcript)).await?;
        let nonce: Nonce = rand::random();
        write_reply(&mut stream, Ok(nonce)).await?;
        transcript.extend(nonce);

        let peer_proof = decode(&read_record(&mut stream).await?)?;
        let check = verify_proof(state, Purpose::ConnectorProof, &transcript, &peer_proof);
        report_refusal(&mut stream, check).await?;
        let proof = state.authenticator.compute_tag(Purpose::AcceptorProof, &transcript);
        write_reply(&mut stream, Ok(proof)).await?;
        io::Result::Ok(hello)
    };
    let hello = timeout(HANDSHAKE_TIMEOUT, exchange).await??;
    Ok((stream, hello))
}

fn verify_hello(state: &State, record: &[u8]) -> io::Result<Hello> {
    let (version, rest) =
        postcard::take_from_bytes::<&str>(record).map_err(create_protocol_error)?;
    if version != VERSION {
        return Err(create_protocol_error(format!("version {version:?} is not {VERSION:?}")));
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

fn verify_proof(state: &State, purpose: Purpose, transcript: &[u8], proof: &Tag) -> io::Result<()> {
    if state.authenticator.is_tag_valid(purpose, transcript, proof) {
        return Ok(());
    }
    Err(create_protocol_error("the nodes do not have the same peer secret"))
}

/// Tells the connecting node why `check` failed, if it did.
async fn report_refusal<T>(stream: &mut PeerStream, check: io::Result<T>) -> io::Result<T> {
    if let Err(error) = &check {
        write_reply::<()>(stream, Err(error.to_string())).await?;
    }
    check
}

async fn write_reply<T: Serialize>(stream: &mut PeerStream, reply: Reply<T>) -> io::Result<()> {
    write_record(stream, &encode(&reply)?).await
}

async fn read_reply<T: DeserializeOwned>(stream: &mut PeerStream) -> io::Result<T> {
    decode::<Reply<T>>(&read_record(stream).await?)?.map_err(create_protocol_error)
}

fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(create_protocol_error)
}

fn decode<T: DeserializeOwned>(record: &[u8]) -> io::Result<T> {
    postcard::from_bytes(record).map_err(create_protocol_error)
}

async fn write_record(stream: &mut PeerStream, record: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(record.len() as u16).to_be_bytes()[..], record].concat()).await
}

async fn read_record(stream: &mut PeerStream) -> io::Result<Vec<u8>> {
    let length = stream.read_u16().await?;
    if length > MAX_RECORD_BYTES {
        let message = format!("handshake has {length} bytes; the limit is {MAX_RECORD_BYTES}");
        return Err(create_protocol_error(message));
    }
    let mut record = vec![0; length.into()];
    stream.read_exact(&mut record).await?;
    Ok(record)
}
