//! The connections of the PostgreSQL protocol, which clients list and interrupt by process ID.
//!
//! Behind a load balancer, the connection that cancels a query seldom reaches the node that holds
//! the query's own. So a request that matches no local connection goes to every peer.
//! A cancellation also goes to the nodes of other versions, so the encoding of [`BackendRequest`] and
//! [`Backend`] must not change.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

/// A `CancelRequest` needs no login, so this bounds the peer traffic that clients can cause.
const MAX_CONCURRENT_BROADCASTS: usize = 4;
/// A broadcast that still waits after this time, as for a paused member, no longer counts.
const MAX_PERMIT_TIME: Duration = Duration::from_millis(100);

/// The rest of the cluster.
#[async_trait]
pub trait Peers: Send + Sync + 'static {
    /// Passes `request` to [`Backends::serve_request`] at every other node. Returns the responses
    /// that arrive in time, as they arrive.
    fn broadcast_request(&self, request: Bytes) -> BoxStream<'_, Bytes>;

    /// Like [`Self::broadcast_request`], for the nodes of other versions on the same ledger.
    fn broadcast_to_other_versions(&self, request: Bytes) -> BoxStream<'_, Bytes>;

    /// Cancels a query that `user` may manage. Returns false if it had another outcome first.
    async fn cancel_query(&self, user: &str, query_id: QueryId) -> Result<bool>;
}

/// A connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Backend {
    pub(crate) process_id: i32,
    pub(crate) user: String,
}

/// Selects the connections that match every field that is not `None`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BackendRequest {
    pub(crate) process_id: Option<i32>,
    pub(crate) secret: Option<i32>,
    pub(crate) user: Option<String>,
    /// Whether to cancel the queries that they wait for.
    pub(crate) is_cancellation: bool,
}

/// A process ID and a secret. Both are random, so that nodes need not agree on them.
type CancelKey = (i32, i32);

struct Registration {
    user: String,
    sender: watch::Sender<()>,
}

/// The connections of one node.
pub struct Backends {
    connections: Mutex<HashMap<CancelKey, Registration>>,
    peers: Option<Box<dyn Peers>>,
    broadcast_permits: Semaphore,
}

impl Default for Backends {
    fn default() -> Self {
        let broadcast_permits = Semaphore::new(MAX_CONCURRENT_BROADCASTS);
        Self { connections: Mutex::default(), peers: None, broadcast_permits }
    }
}

impl Backends {
    /// Creates the registry of a node in a cluster.
    pub fn with_peers(peers: impl Peers) -> Self {
        Self { peers: Some(Box::new(peers)), ..Self::default() }
    }

    /// Adds a connection of `user`, until the result is dropped.
    pub fn register_connection(self: Arc<Self>, user: &str) -> CancelSignal {
        let key = (rand::random_range(1..=i32::MAX), rand::random());
        let (sender, requests) = watch::channel(());
        self.connections.lock().insert(key, Registration { user: user.to_owned(), sender });
        CancelSignal { backends: self, key, requests }
    }

    /// Handles the protocol's `CancelRequest`.
    pub async fn cancel_by_key(&self, process_id: i32, secret: i32) {
        let (process_id, secret) = (Some(process_id), Some(secret));
        self.run_request(BackendRequest { process_id, secret, user: None, is_cancellation: true })
            .await;
    }

    pub(crate) async fn cancel_query(&self, user: &str, query_id: QueryId) -> Result<bool> {
        let error = || Error::new(ErrorKind::Unsupported, "cancel_query needs a cluster");
        self.peers.as_ref().ok_or_else(error)?.cancel_query(user, query_id).await
    }

    /// Answers a peer's [`Peers::broadcast_request`].
    pub fn serve_request(&self, request: &[u8]) -> Result<Bytes> {
        let request = postcard::from_bytes(request).map_err(|error| {
            Error::new(ErrorKind::ProtocolViolation, format!("malformed backend request: {error}"))
        })?;
        Ok(encode_message(&self.run_locally(&request)))
    }

    /// Returns the selected connections of all nodes.
    pub(crate) async fn run_request(&self, request: BackendRequest) -> Vec<Backend> {
        let mut backends = self.run_locally(&request);
        let is_complete = |found: &[Backend]| request.process_id.is_some() && !found.is_empty();
        let Some(peers) = self.peers.as_ref().filter(|_| !is_complete(&backends)) else {
            return backends;
        };
        let permit = self.broadcast_permits.acquire().await;
        let mut broadcast = pin!(async {
            let mut responses = peers.broadcast_request(encode_message(&request));
            if request.is_cancellation {
                let others = peers.broadcast_to_other_versions(encode_message(&request));
                responses = responses.chain(others).boxed();
            }
            while !is_complete(&backends)
                && let Some(response) = responses.next().await
            {
                backends
                    .extend(postcard::from_bytes::<Vec<Backend>>(&response).unwrap_or_default());
            }
            backends
        });
        if let Ok(backends) = timeout(MAX_PERMIT_TIME, &mut broadcast).await {
            return backends;
        }
        drop(permit);
        broadcast.await
    }

    fn run_locally(&self, request: &BackendRequest) -> Vec<Backend> {
        let mut backends = Vec::new();
        for (&(process_id, secret), Registration { user, sender }) in self.connections.lock().iter()
        {
            if request.process_id.is_none_or(|expected| expected == process_id)
                && request.secret.is_none_or(|expected| expected == secret)
                && request.user.as_ref().is_none_or(|expected| expected == user)
            {
                backends.push(Backend { process_id, user: user.clone() });
                if request.is_cancellation {
                    sender.send_replace(());
                }
            }
        }
        backends
    }
}

fn encode_message(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("messages have a known length").into()
}

/// One connection's registration, which ends on drop.
pub struct CancelSignal {
    backends: Arc<Backends>,
    key: CancelKey,
    requests: watch::Receiver<()>,
}

impl CancelSignal {
    /// Returns the process ID and the secret that the client needs to cancel.
    pub fn get_key(&self) -> (i32, i32) {
        self.key
    }

    /// Returns whether a request has arrived, and consumes it.
    pub fn take_request(&mut self) -> bool {
        self.requests.borrow_and_update().has_changed()
    }

    /// Completes when a request arrives.
    pub async fn wait_for_request(&mut self) {
        // The sender lives in the registry for as long as `self` does.
        let _ = self.requests.changed().await;
    }
}

impl Drop for CancelSignal {
    fn drop(&mut self) {
        self.backends.connections.lock().remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::stream;

    use super::*;

    /// One peer that answers, and one that never does.
    struct PeersWithPausedMember(Arc<Backends>);

    #[async_trait]
    impl Peers for PeersWithPausedMember {
        fn broadcast_request(&self, request: Bytes) -> BoxStream<'_, Bytes> {
            stream::iter(self.0.serve_request(&request)).chain(stream::pending()).boxed()
        }

        fn broadcast_to_other_versions(&self, _: Bytes) -> BoxStream<'_, Bytes> {
            stream::empty().boxed()
        }

        async fn cancel_query(&self, _: &str, _: QueryId) -> Result<bool> {
            unreachable!("the test cancels only connections")
        }
    }

    #[tokio::test]
    async fn paused_member_delays_no_cancel_request() {
        let owner = Arc::new(Backends::default());
        let mut signal = Arc::clone(&owner).register_connection("analyst");
        let backends = Backends::with_peers(PeersWithPausedMember(owner));
        let (process_id, secret) = signal.get_key();
        let unanswered = (0..MAX_CONCURRENT_BROADCASTS).map(|_| backends.cancel_by_key(0, 0));
        let cancel = timeout(Duration::from_secs(30), backends.cancel_by_key(process_id, secret));
        tokio::select! {
            biased;
            _ = join_all(unanswered) => panic!("no node has the process ID 0"),
            outcome = cancel => assert!(outcome.is_ok() && signal.take_request()),
        }
    }
}
