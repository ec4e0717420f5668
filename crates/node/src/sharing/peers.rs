//! Elects one node to run the queries of a key, and fetches its outcome.
//!
//! A rendezvous hash of the key selects a *registry* node, which remembers the first claimant. The others
//! poll that node. A node answers "running" only while it waits for no other, so no cycle lasts.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, NodeId, Result};
use shoal_ledger::Manifest;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Entry, QuerySharing, State};
use crate::forwarding::queries::{decode_value, encode_value};
use crate::peers::requests::{RequestKind, send_request};

/// After this time the query runs without a claim.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(100);
/// The longest time that a poll waits for the outcome.
const POLL_PERIOD: Duration = Duration::from_millis(200);
/// A leader that takes longer to answer is replaced.
const POLL_TIMEOUT: Duration = Duration::from_millis(800);
const MAX_CLAIM_COUNT: usize = 3;

#[derive(Serialize, Deserialize)]
enum Request {
    /// The answer is the key's leader, which is `claimant` if there was none or it was `replaced`.
    Claim { key: u128, claimant: NodeId, replaced: Option<NodeId> },
    /// The answer is a `RemoteState<Bytes>`.
    Poll(u128),
}

/// The state of a key at another node.
#[derive(Serialize, Deserialize)]
pub(super) enum RemoteState<M = Arc<Manifest>> {
    Absent,
    /// Its leader may still be refused.
    Unadmitted,
    Refused(Error),
    Running,
    Finished(M),
}

impl QuerySharing {
    /// Polls `leader`, or else the node that has claimed `key`. After [`RemoteState::Absent`], `entry` is
    /// running and this node must run it.
    pub(super) async fn find_remote_leader(
        &self,
        key: u128,
        entry: &Entry,
        leader: &mut Option<NodeId>,
    ) -> RemoteState {
        let mut replaced = None;
        for _ in 0..MAX_CLAIM_COUNT {
            if leader.is_none() {
                // A peer may poll before the answer to the claim arrives.
                entry.set_running(true);
                *leader = self.claim_key(key, replaced).await.filter(|&it| it != self.node_id);
            }
            let Some(node_id) = *leader else { break };
            entry.set_running(false);
            match self.poll_leader(node_id, key).await {
                None | Some(RemoteState::Absent) => replaced = leader.take(),
                Some(state) => return state,
            }
        }
        entry.set_running(true);
        RemoteState::Absent
    }

    async fn claim_key(&self, key: u128, replaced: Option<NodeId>) -> Option<NodeId> {
        let members = self.control.members.load_full();
        let find_registry = move |scheduler: &shoal_scheduler::Scheduler| {
            let node_ids = members.iter().map(|peer| peer.id);
            (node_ids.filter(|&node_id| scheduler.is_eligible(node_id)))
                .max_by_key(|node_id| xxh3_64_with_seed(&key.to_le_bytes(), node_id.0))
        };
        let registry = self.control.inspect_scheduler(find_registry).await.ok()??;
        if registry == self.node_id {
            return Some(self.record_claim(key, self.node_id, replaced));
        }
        let request = Request::Claim { key, claimant: self.node_id, replaced };
        self.call_peer(registry, &request, CLAIM_TIMEOUT).await
    }

    fn record_claim(&self, key: u128, claimant: NodeId, replaced: Option<NodeId>) -> NodeId {
        let mut leaders = self.leaders.lock();
        let leader = leaders.get(&key).copied().filter(|&it| Some(it) != replaced);
        leader.unwrap_or_else(|| {
            leaders.insert(key, claimant);
            claimant
        })
    }

    async fn poll_leader(&self, leader: NodeId, key: u128) -> Option<RemoteState> {
        if !self.control.inspect_scheduler(move |it| it.is_eligible(leader)).await.ok()? {
            return None;
        }
        Some(match self.call_peer(leader, &Request::Poll(key), POLL_TIMEOUT).await? {
            RemoteState::<Bytes>::Absent => RemoteState::Absent,
            RemoteState::Unadmitted => RemoteState::Unadmitted,
            RemoteState::Refused(error) => RemoteState::Refused(error),
            RemoteState::Running => RemoteState::Running,
            RemoteState::Finished(it) => RemoteState::Finished(Manifest::decode(&it).ok()?.into()),
        })
    }

    async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        request: &Request,
        max_wait: Duration,
    ) -> Option<T> {
        let request = encode_value(request);
        let response = send_request(&self.cluster, peer, RequestKind::Sharing, &request);
        decode_value(&timeout(max_wait, response).await.ok()?.ok()?).ok()
    }

    /// Answers a request of [`Self::find_remote_leader`] at a peer.
    pub(crate) async fn serve_request(&self, request: &[u8]) -> Result<Bytes> {
        let key = match decode_value(request)? {
            Request::Claim { key, claimant, replaced } => {
                return Ok(encode_value(&self.record_claim(key, claimant, replaced)));
            }
            Request::Poll(key) => key,
        };
        let Some(entry) = self.entries.lock().find_entry(key) else {
            return Ok(encode_value(&RemoteState::<Bytes>::Absent));
        };
        let mut states = entry.state.subscribe();
        let was_admitted = entry.graph.get().is_some();
        let has_changed = |state: &State| {
            !matches!(state, State::Running) || entry.graph.get().is_some() != was_admitted
        };
        _ = timeout(POLL_PERIOD, states.wait_for(has_changed)).await;
        let state = states.borrow().clone();
        Ok(encode_value(&match state {
            State::Idle | State::TooLarge => RemoteState::Absent,
            State::Refused(error) => RemoteState::Refused(error),
            State::Running if entry.graph.get().is_none() => RemoteState::Unadmitted,
            State::Running => RemoteState::Running,
            State::Finished(manifest) => RemoteState::Finished(manifest.encode()),
        }))
    }
}
