//! Routes a `CancelRequest`, which arrives on a new connection, to the connection that it names.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use pgwire::messages::cancel::CancelRequest;
use pgwire::messages::startup::{BackendKeyData, SecretKey};
use tokio::sync::watch;

/// A process ID and a secret. Both are random, so a key issued by another node matches nothing.
type CancelKey = (i32, i32);

#[derive(Default)]
pub(super) struct CancelRegistry {
    connections: Mutex<HashMap<CancelKey, watch::Sender<()>>>,
}

impl CancelRegistry {
    pub(super) fn register_connection(self: Arc<Self>) -> CancelSignal {
        let key = (rand::random_range(1..=i32::MAX), rand::random());
        let (sender, requests) = watch::channel(());
        self.connections.lock().insert(key, sender);
        CancelSignal { registry: self, key, requests }
    }

    pub(super) fn handle_request(&self, request: &CancelRequest) {
        let secret = match &request.secret_key {
            SecretKey::I32(secret) => Some(*secret),
            SecretKey::Bytes(bytes) => bytes[..].try_into().ok().map(i32::from_be_bytes),
        };
        if let Some(secret) = secret
            && let Some(connection) = self.connections.lock().get(&(request.pid, secret))
        {
            connection.send_replace(());
        }
    }
}

/// One connection's registration, which ends on drop.
pub(super) struct CancelSignal {
    registry: Arc<CancelRegistry>,
    key: CancelKey,
    requests: watch::Receiver<()>,
}

impl CancelSignal {
    pub(super) fn get_key_data(&self) -> BackendKeyData {
        BackendKeyData::new(self.key.0, SecretKey::I32(self.key.1))
    }

    /// Returns whether a request has arrived, and consumes it.
    pub(super) fn take_request(&mut self) -> bool {
        self.requests.borrow_and_update().has_changed()
    }

    pub(super) async fn wait_for_request(&mut self) {
        // The sender lives in the registry for as long as `self` does.
        let _ = self.requests.changed().await;
    }
}

impl Drop for CancelSignal {
    fn drop(&mut self) {
        self.registry.connections.lock().remove(&self.key);
    }
}
