//! Carries the requests of the result index over the peer transport.

use std::sync::Weak;

use async_trait::async_trait;
use bytes::Bytes;
use shoal_cluster::Cluster;
use shoal_core::{NodeId, Result, WorkloadClass};
use shoal_executor::{IndexPeers, ResultIndex};
use shoal_scheduler::Peer;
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
    /// They are the top two of the dashboards' pool by rendezvous hash, in different zones if possible.
    fn list_index_nodes(&self, index_key: u128) -> Vec<NodeId> {
        let peers = self.control.members.load();
        let find_top = |first: Option<&Peer>| {
            peers.iter().filter(|&peer| Some(peer) != first).max_by_key(|peer| {
                (
                    peer.serves_class(WorkloadClass::Dashboard),
                    first.is_some_and(|first| first.zone != peer.zone),
                    xxh3_64_with_seed(&index_key.to_le_bytes(), peer.id.0),
                )
            })
        };
        let first = find_top(None);
        first.into_iter().chain(find_top(first)).map(|peer| peer.id).collect()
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
