//! Carries the requests of the result index over the peer transport.

use std::sync::Weak;

use async_trait::async_trait;
use bytes::Bytes;
use shoal_cluster::Cluster;
use shoal_core::{NodeId, Result};
use shoal_executor::{IndexPeers, ResultIndex};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::control::ControlHandle;
use crate::peers::requests::{RequestKind, send_request, upgrade_target};

pub(crate) struct IndexClient {
    pub(crate) node_id: NodeId,
    pub(crate) cluster: Cluster,
    pub(crate) control: ControlHandle,
    pub(crate) local_index: Weak<ResultIndex>,
}

#[async_trait]
impl IndexPeers for IndexClient {
    /// They are the top two members by rendezvous hash.
    fn list_index_nodes(&self, index_key: u128) -> Vec<NodeId> {
        let mut node_ids = Vec::from_iter(self.cluster.list_members().iter().map(|it| it.id));
        node_ids.sort_by_cached_key(|id| xxh3_64_with_seed(&index_key.to_le_bytes(), id.0));
        node_ids.iter().rev().take(2).copied().collect()
    }

    async fn is_eligible(&self, node_id: NodeId) -> bool {
        self.control.inspect_scheduler(move |it| it.is_eligible(node_id)).await.unwrap_or(false)
    }

    async fn send_index_request(&self, node_id: NodeId, request: Bytes) -> Result<Bytes> {
        if node_id == self.node_id {
            return upgrade_target(&self.local_index)?.serve_request(request).await;
        }
        send_request(&self.cluster, node_id, RequestKind::ResultIndex, &request).await
    }
}
