//! Carries the executor's shuffle fetches over the peer transport.

use async_trait::async_trait;
use bytes::Bytes;
use shoal_cluster::Cluster;
use shoal_core::{NodeId, Result};
use shoal_executor::PeerFetcher;

use crate::peers::requests::{RequestKind, send_request};

pub(crate) struct FetchClient(pub(crate) Cluster);

#[async_trait]
impl PeerFetcher for FetchClient {
    async fn fetch(&self, holder: NodeId, request: Bytes) -> Result<Bytes> {
        send_request(&self.0, holder, RequestKind::Fetch, &request).await
    }
}
