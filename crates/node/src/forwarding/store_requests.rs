//! Sends the ledger requests of a client's own objects through a peer, if the store fails this node.
//!
//! Those objects are temporary tables, uploads, sessions and long statements. They have no driver to
//! which a statement could be forwarded. Every other request is direct, so that it shows this node's
//! access, and so that no decision of a collection or a commit rests on the view of two nodes.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, Result};
use shoal_ledger::{ListEntry, ObjectIdentity, RecordStore, StoreTime, StoredObject};

use crate::forwarding::queries::{Forwarder, encode_value};
use crate::ledger_store::LedgerStore;

tokio::task_local! {
    static IS_RELAYABLE: ();
}

/// Runs `work`, whose requests to the ledger a peer may make.
pub(crate) fn allow_relay<F: Future>(work: F) -> impl Future<Output = F::Output> {
    IS_RELAYABLE.scope((), work)
}

/// One call of [`RecordStore`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum StoreRequest {
    Get(String),
    GetModificationTime(String),
    Put(String, Bytes),
    Create(String, Bytes),
    Delete(Vec<String>),
    List(String),
    ListPage { directory: String, start_after: String },
    ListDirectories(String),
}

pub(crate) struct RelayedStore {
    pub(crate) direct: LedgerStore,
    /// Set once the node has peers to ask.
    pub(crate) forwarder: OnceLock<Weak<Forwarder>>,
}

impl RelayedStore {
    /// Answers a peer's `request`.
    pub(crate) async fn serve_request(&self, request: StoreRequest) -> Result<Bytes> {
        let store = &self.direct;
        Ok(match request {
            StoreRequest::Get(key) => encode_value(&store.get(&key).await?),
            StoreRequest::GetModificationTime(key) => {
                encode_value(&store.get_modification_time(&key).await?)
            }
            StoreRequest::Put(key, value) => encode_value(&store.put(&key, value).await?),
            StoreRequest::Create(key, value) => encode_value(&store.create(&key, value).await?),
            StoreRequest::Delete(keys) => encode_value(&store.delete(&keys).await?),
            StoreRequest::List(directory) => encode_value(&store.list(&directory).await?),
            StoreRequest::ListPage { directory, start_after } => {
                encode_value(&store.list_page(&directory, &start_after).await?)
            }
            StoreRequest::ListDirectories(directory) => {
                encode_value(&store.list_directories(&directory).await?)
            }
        })
    }

    /// Returns the result of `direct`, or of its equivalent at a peer. The caller repeats a failed
    /// request, and each repetition chooses a peer anew.
    async fn send_request<T: DeserializeOwned>(
        &self,
        direct: impl Future<Output = Result<T>>,
        create_request: impl FnOnce() -> StoreRequest,
    ) -> Result<T> {
        let forwarder = IS_RELAYABLE.try_with(|()| self.forwarder.get()?.upgrade());
        let Ok(Some(forwarder)): Result<Option<Arc<Forwarder>>, _> = forwarder else {
            return direct.await;
        };
        if forwarder.has_store_fault().await
            && let Some(peer) = forwarder.find_substitute().await
        {
            return forwarder.send_store_request(peer, create_request()).await;
        }
        // An idle node learns of its fault only from this error.
        match direct.await {
            Err(error) if error.kind.may_be_node_local() && !self.is_out_of_space_error(&error) => {
                let peer = forwarder.find_substitute().await.ok_or(error)?;
                forwarder.send_store_request(peer, create_request()).await
            }
            result => result,
        }
    }
}

#[async_trait]
impl RecordStore for RelayedStore {
    async fn get(&self, key: &str) -> Result<Option<StoredObject>> {
        self.send_request(self.direct.get(key), || StoreRequest::Get(key.into())).await
    }

    async fn get_modification_time(&self, key: &str) -> Result<Option<StoreTime>> {
        let direct = self.direct.get_modification_time(key);
        self.send_request(direct, || StoreRequest::GetModificationTime(key.into())).await
    }

    async fn get_identity(&self, key: &str) -> Result<Option<ObjectIdentity>> {
        self.direct.get_identity(key).await
    }

    async fn put(&self, key: &str, value: Bytes) -> Result<()> {
        let direct = self.direct.put(key, value.clone());
        self.send_request(direct, || StoreRequest::Put(key.into(), value)).await
    }

    async fn create(&self, key: &str, value: Bytes) -> Result<()> {
        let direct = self.direct.create(key, value.clone());
        self.send_request(direct, || StoreRequest::Create(key.into(), value)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.send_request(self.direct.delete(keys), || StoreRequest::Delete(keys.into())).await
    }

    async fn remove_directory(&self, directory: &str) {
        self.direct.remove_directory(directory).await
    }

    async fn remove_partial_writes(
        &self,
        directory: &str,
        is_garbage: &(dyn for<'a> Fn(&'a ListEntry) -> bool + Sync),
    ) {
        self.direct.remove_partial_writes(directory, is_garbage).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<ListEntry>> {
        self.send_request(self.direct.list(directory), || StoreRequest::List(directory.into()))
            .await
    }

    async fn list_page(&self, directory: &str, start_after: &str) -> Result<Vec<ListEntry>> {
        let create_request = || StoreRequest::ListPage {
            directory: directory.into(),
            start_after: start_after.into(),
        };
        self.send_request(self.direct.list_page(directory, start_after), create_request).await
    }

    async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let direct = self.direct.list_directories(directory);
        self.send_request(direct, || StoreRequest::ListDirectories(directory.into())).await
    }

    async fn find_any_key(&self) -> Result<Option<String>> {
        self.direct.find_any_key().await
    }

    fn is_full(&self) -> bool {
        self.direct.is_full()
    }

    fn is_out_of_space_error(&self, error: &Error) -> bool {
        self.direct.is_out_of_space_error(error)
    }

    fn get_url(&self, key: &str) -> String {
        self.direct.get_url(key)
    }

    fn get_uptime(&self) -> Duration {
        self.direct.get_uptime()
    }

    fn get_wall_time(&self) -> Duration {
        self.direct.get_wall_time()
    }

    async fn sleep(&self, duration: Duration) {
        self.direct.sleep(duration).await
    }
}
