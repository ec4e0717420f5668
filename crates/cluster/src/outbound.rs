//! Connections that this node opens: one per peer and channel, on first use.
//!
//! While the peer is receiving frames or handling requests it sends heartbeats. Silence while
//! something is outstanding therefore means that it is paused or cut off, and the connection is
//! replaced instead of being left to TCP's growing retransmission delays.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::{Error, ErrorKind, NodeId, Result};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::sleep;

use crate::ClusterEvent;
use crate::frame::create_protocol_error;
use crate::frame::{Frame, FrameReader, FrameWriter, Kind, MAX_PAYLOAD_BYTES};
use crate::handshake::{self, Channel};
use crate::inbound::HEARTBEAT_INTERVAL;
use crate::state::State;

/// Messages to a peer are dropped while this many bytes wait for it.
const MAX_QUEUED_MESSAGE_BYTES: usize = 64 << 20;

/// Silence is counted in intervals, not in elapsed time, so a pause of this node counts once.
const MAX_MISSED_HEARTBEATS: u32 = 4;

/// Bounds the rate of connection attempts, and of `PeerUnreachable` events, for a dead peer.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

type Responder = oneshot::Sender<Result<Bytes>>;

enum Operation {
    Message(Bytes),
    Request { stream_id: u64, payload: Bytes, responder: Responder },
    Cancel { stream_id: u64 },
}

/// The queue of a task that maintains one connection.
pub(crate) struct Link {
    operations: mpsc::UnboundedSender<Operation>,
    queued_bytes: Arc<AtomicUsize>,
}

struct Queue {
    operations: mpsc::UnboundedReceiver<Operation>,
    queued_bytes: Arc<AtomicUsize>,
}

pub(crate) fn send_message(state: &Arc<State>, to: NodeId, payload: Bytes) {
    use_link(state, to, Channel::Control, None, |link| {
        let is_full = link.queued_bytes.load(Ordering::Relaxed) >= MAX_QUEUED_MESSAGE_BYTES;
        if is_full || payload.len() > MAX_PAYLOAD_BYTES {
            metrics::counter!("shoal_cluster_messages_dropped_total").increment(1);
            return;
        }
        link.queued_bytes.fetch_add(measure_message(&payload), Ordering::Relaxed);
        let _ = link.operations.send(Operation::Message(payload));
    });
}

pub(crate) async fn send_request(state: &Arc<State>, to: NodeId, payload: Bytes) -> Result<Bytes> {
    check_payload_length(&payload)?;
    let stream_id = state.allocate_sequence();
    let (responder, response) = oneshot::channel();
    let mut guard = use_link(state, to, Channel::Bulk, None, |link| {
        let _ = link.operations.send(Operation::Request { stream_id, payload, responder });
        CancelOnDrop { stream_id, operations: Some(link.operations.clone()) }
    });
    let response = response.await;
    guard.operations = None;
    response.unwrap_or_else(|_| Err(Error::new(ErrorKind::Unavailable, "the node is stopping")))
}

pub(crate) fn check_payload_length(payload: &Bytes) -> Result<()> {
    if payload.len() > MAX_PAYLOAD_BYTES {
        let message =
            format!("peer payload has {} bytes; the limit is {MAX_PAYLOAD_BYTES}", payload.len());
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    Ok(())
}

/// Opens the control connection if there is none, so that a dead peer is reported.
pub(crate) fn probe_peer(state: &Arc<State>, peer: NodeId, address: SocketAddr) {
    use_link(state, peer, Channel::Control, Some(address), |_| ());
}

fn measure_message(payload: &Bytes) -> usize {
    payload.len() + size_of::<Operation>()
}

struct CancelOnDrop {
    stream_id: u64,
    operations: Option<mpsc::UnboundedSender<Operation>>,
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        if let Some(operations) = &self.operations {
            let _ = operations.send(Operation::Cancel { stream_id: self.stream_id });
        }
    }
}

/// Calls `action` under the lock that a link's task takes before it exits, so that whatever
/// `action` queues is either sent or reported as failed.
fn use_link<T>(
    state: &Arc<State>,
    peer: NodeId,
    channel: Channel,
    address: Option<SocketAddr>,
    action: impl FnOnce(&Link) -> T,
) -> T {
    let mut links = state.links.lock();
    action(links.entry((peer, channel)).or_insert_with(|| {
        let (sender, receiver) = mpsc::unbounded_channel();
        let queued_bytes = Arc::new(AtomicUsize::new(0));
        let queue = Queue { operations: receiver, queued_bytes: queued_bytes.clone() };
        let address = address.or_else(|| state.find_address(peer));
        state.spawn_for_channel(channel, run_link(state.clone(), peer, channel, address, queue));
        Link { operations: sender, queued_bytes }
    }))
}

/// Connects, and after a failure connects again for as long as there is something to send.
async fn run_link(
    state: Arc<State>,
    peer: NodeId,
    channel: Channel,
    mut address: Option<SocketAddr>,
    mut queue: Queue,
) {
    loop {
        let connection = Connection::default();
        let Err(cause) = connection.run(&state, peer, channel, address, &mut queue).await;
        tracing::debug!(%peer, ?channel, %cause, "peer connection failed");
        metrics::counter!("shoal_cluster_connection_failures_total").increment(1);

        while let Ok(operation) = queue.operations.try_recv() {
            connection.begin_operation(operation, &queue);
        }
        let error =
            Error::new(ErrorKind::Unavailable, format!("node {peer} is unreachable: {cause}"));
        for responder in connection.responders.into_inner().into_values() {
            let _ = responder.send(Err(error.clone()));
        }
        let event = match cause.kind() {
            io::ErrorKind::TimedOut
            | io::ErrorKind::HostUnreachable
            | io::ErrorKind::NetworkUnreachable => ClusterEvent::PeerSilent(peer),
            _ => ClusterEvent::PeerUnreachable(peer),
        };
        let _ = state.events.send(event).await;

        sleep(RECONNECT_DELAY).await;
        let mut links = state.links.lock();
        if queue.operations.is_empty() {
            links.remove(&(peer, channel));
            return;
        }
        address = address.or_else(|| state.find_address(peer));
    }
}

#[derive(Default)]
struct Connection {
    responders: Mutex<FxHashMap<u64, Responder>>,
    /// Zero if a frame arrived after the last write. Otherwise one more than the number of
    /// heartbeat intervals that have ended since.
    silence: AtomicU32,
    silence_started: Notify,
}

impl Connection {
    async fn run(
        &self,
        state: &State,
        peer: NodeId,
        channel: Channel,
        address: Option<SocketAddr>,
        queue: &mut Queue,
    ) -> io::Result<Infallible> {
        let address = address.ok_or_else(|| {
            io::Error::new(io::ErrorKind::HostUnreachable, "its address is unknown")
        })?;
        let stream = handshake::connect(state, peer, address, channel).await?;
        metrics::counter!("shoal_cluster_connections_opened_total").increment(1);
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            result = self.write_operations(state, FrameWriter::new(writer), queue) => result,
            result = self.read_responses(state, FrameReader::new(reader)) => result,
            result = self.detect_stall() => result,
        }
    }

    /// Records an operation that leaves the queue, and returns its frame.
    fn begin_operation(&self, operation: Operation, queue: &Queue) -> Frame {
        match operation {
            Operation::Message(payload) => {
                queue.queued_bytes.fetch_sub(measure_message(&payload), Ordering::Relaxed);
                Frame::new(Kind::Message, 0, payload)
            }
            Operation::Request { stream_id, payload, responder } => {
                self.responders.lock().insert(stream_id, responder);
                Frame::new(Kind::Request, stream_id, payload)
            }
            Operation::Cancel { stream_id } => {
                self.responders.lock().remove(&stream_id);
                Frame::new(Kind::Cancel, stream_id, Bytes::new())
            }
        }
    }

    async fn write_operations(
        &self,
        state: &State,
        mut writer: FrameWriter<impl AsyncWrite + Unpin>,
        queue: &mut Queue,
    ) -> io::Result<Infallible> {
        while let Some(operation) = queue.operations.recv().await {
            for chunk in self.begin_operation(operation, queue).into_chunks() {
                self.expect_frame();
                state.count_traffic(&chunk);
                writer.write_frame(chunk).await?;
            }
            if queue.operations.is_empty() {
                writer.flush().await?;
            }
        }
        Err(io::ErrorKind::BrokenPipe.into())
    }

    async fn read_responses(
        &self,
        state: &State,
        mut reader: FrameReader<impl AsyncRead + Unpin>,
    ) -> io::Result<Infallible> {
        loop {
            if let Some(frame) = reader.read_frame().await? {
                state.count_traffic(&frame);
                self.complete_request(frame)?;
            }
            self.silence.store(0, Ordering::Relaxed);
            if !self.responders.lock().is_empty() {
                self.expect_frame();
            }
        }
    }

    fn complete_request(&self, frame: Frame) -> io::Result<()> {
        let response = match frame.kind {
            Kind::Response => Ok(frame.bytes),
            Kind::Failure => {
                Err(postcard::from_bytes(&frame.bytes).map_err(create_protocol_error)?)
            }
            Kind::Heartbeat | Kind::Cancel => return Ok(()),
            kind => return Err(create_protocol_error(format!("unexpected {kind:?} frame"))),
        };
        if let Some(responder) = self.responders.lock().remove(&frame.stream_id) {
            let _ = responder.send(response);
        }
        Ok(())
    }

    fn expect_frame(&self) {
        if self.silence.fetch_max(1, Ordering::Relaxed) == 0 {
            self.silence_started.notify_one();
        }
    }

    /// Fails once an expected frame is overdue. An idle connection has no timer.
    async fn detect_stall(&self) -> io::Result<Infallible> {
        loop {
            self.silence_started.notified().await;
            while self.silence.load(Ordering::Relaxed) > 0 {
                if self.silence.fetch_add(1, Ordering::Relaxed) > MAX_MISSED_HEARTBEATS {
                    let message = format!("it missed {MAX_MISSED_HEARTBEATS} heartbeats");
                    return Err(io::Error::new(io::ErrorKind::TimedOut, message));
                }
                sleep(HEARTBEAT_INTERVAL).await;
            }
        }
    }
}
