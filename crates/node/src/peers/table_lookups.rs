//! Carries shared lookups of tables over the peer transport.

use async_trait::async_trait;
use bytes::Bytes;
use shoal_catalog::LookupPeers;
use shoal_cluster::Cluster;
use shoal_core::{NodeId, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::peers::requests::{RequestKind, send_request};

pub(crate) struct LookupClient {
    pub(crate) node_id: NodeId,
    pub(crate) cluster: Cluster,
}

#[async_trait]
impl LookupPeers for LookupClient {
    /// It is the top member by rendezvous hash.
    fn select_peer(&self, key: u64) -> Option<NodeId> {
        let members = self.cluster.list_members();
        let member =
            members.iter().max_by_key(|it| xxh3_64_with_seed(&key.to_le_bytes(), it.id.0))?;
        (member.id != self.node_id).then_some(member.id)
    }

    async fn send_lookup(&self, peer: NodeId, request: &[u8]) -> Result<Bytes> {
        send_request(&self.cluster, peer, RequestKind::TableLookup, request).await
    }
}
