//! Carries the executor's shuffle fetches over the peer transport.

use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use shoal_cluster::{Cluster, RequestHandler};
use shoal_core::{Error, ErrorKind, NodeId, Result};
use shoal_executor::{Executor, PeerFetcher};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

pub(crate) struct FetchClient(pub(crate) Cluster);

#[async_trait]
impl PeerFetcher for FetchClient {
    async fn fetch(&self, holder: NodeId, request: Bytes) -> Result<Bytes> {
        self.0.request(holder, request).await
    }
}

pub(crate) struct FetchServer {
    /// Weak, because the executor owns the cluster handle that owns this.
    executor: Weak<Executor>,
    /// Encoding a response must not occupy the control thread, on which requests arrive.
    runtime: Handle,
}

impl FetchServer {
    pub(crate) fn new(executor: &Arc<Executor>) -> Self {
        Self { executor: Arc::downgrade(executor), runtime: Handle::current() }
    }
}

#[async_trait]
impl RequestHandler for FetchServer {
    async fn handle_request(&self, request: Bytes) -> Result<Bytes> {
        let report_shutdown = || Error::new(ErrorKind::Unavailable, "the node is shutting down");
        let executor = self.executor.upgrade().ok_or_else(report_shutdown)?;
        let task = self.runtime.spawn(async move { executor.serve_fetch(request).await });
        AbortOnDropHandle::new(task).await.map_err(|_| report_shutdown())?
    }
}
