//! Announces this node only to the registered nodes that share its ledger.
//!
//! A registration proves nothing, because it may have been copied from another ledger. So this node
//! writes a new random object, and a seed must find it in its own ledger. Gossip starts only with an
//! announcement, so all members of one cluster share one ledger. For the same reason a seed that has
//! passed the test vouches for the nodes that passed its own.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use serde::{Deserialize, Serialize};
use shoal_cluster::{Cluster, Member, RequestHandler};
use shoal_core::{NodeId, Result};
use shoal_ledger::Ledger;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use crate::forwarding::queries::{decode_value, encode_value};

/// Tests start this far apart, so that the first replies make most of the others unnecessary.
const TEST_INTERVAL: Duration = Duration::from_millis(5);
/// This many IDs fit in the reply to an introduction.
const MAX_VOUCHED_COUNT: usize = 200;

#[derive(Serialize, Deserialize)]
enum Request {
    /// Precedes the write of a challenge, which a dead seed therefore does not cost.
    Ping,
    FindChallenge {
        sender: NodeId,
        nonce: u128,
    },
}

/// The nodes that the receiver vouches for, or `None` unless it found a challenge.
type Response = Option<Vec<NodeId>>;

pub(crate) struct SeedVerifier {
    ledger: Arc<Ledger>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    seeds: Vec<Member>,
    /// Whether each tested node shares the ledger. That never changes while both nodes run.
    verdicts: HashMap<NodeId, bool>,
}

impl SeedVerifier {
    pub(crate) fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, state: Mutex::default() }
    }

    pub(crate) fn replace_seeds(&self, seeds: Vec<Member>) {
        let mut state = self.state.lock();
        let verdicts = seeds.iter().filter_map(|it| Some((it.id, *state.verdicts.get(&it.id)?)));
        *state = State { verdicts: verdicts.collect(), seeds };
    }

    pub(crate) fn get_seed_count(&self) -> usize {
        self.state.lock().seeds.len()
    }

    /// Announces this node to the seeds that share its ledger, and tests those without a verdict.
    pub(crate) async fn announce_to_seeds(self: Arc<Self>, cluster: Cluster) {
        self.record_verdicts(cluster.list_members().iter().map(|member| member.id), true);
        cluster.announce(self.list_seeds(Some(true)));
        let mut untested = self.list_seeds(None);
        untested.shuffle(&mut rand::rng());
        let challenge = OnceCell::new();
        let (verifier, cluster, shared_challenge) = (&self, &cluster, &challenge);
        let tests = untested.iter().zip(0..).map(|(seed, index)| async move {
            sleep(TEST_INTERVAL * index).await;
            if let Err(error) = verifier.test_seed(cluster, seed, shared_challenge).await {
                tracing::debug!(%error, "cannot test whether a registered node shares the ledger");
            }
        });
        join_all(tests).await;
        if let Some(&Ok(nonce)) = challenge.get() {
            // Garbage collection deletes what a failure leaves.
            _ = self.ledger.delete_challenge(nonce).await;
        }
    }

    async fn test_seed(
        &self,
        cluster: &Cluster,
        seed: &Member,
        challenge: &OnceCell<Result<u128>>,
    ) -> Result<()> {
        if self.has_verdict(seed.id) {
            return Ok(());
        }
        send_request(cluster, seed, &Request::Ping).await?;
        let write_challenge = async || {
            let nonce = rand::random();
            self.ledger.write_challenge(nonce).await.map(|()| nonce)
        };
        let nonce = challenge.get_or_init(write_challenge).await.clone()?;
        let request = Request::FindChallenge { sender: cluster.get_local_member().id, nonce };
        match send_request(cluster, seed, &request).await? {
            Some(vouched) => {
                self.record_verdicts(vouched.into_iter().chain([seed.id]), true);
                cluster.announce(self.list_seeds(Some(true)));
            }
            None => {
                tracing::warn!(address = %seed.address, "ignoring a node of a copy of this ledger");
                self.record_verdicts([seed.id], false);
            }
        }
        Ok(())
    }

    fn has_verdict(&self, node_id: NodeId) -> bool {
        self.state.lock().verdicts.contains_key(&node_id)
    }

    fn record_verdicts(&self, node_ids: impl IntoIterator<Item = NodeId>, is_shared: bool) {
        self.state.lock().verdicts.extend(node_ids.into_iter().map(|id| (id, is_shared)));
    }

    fn list_seeds(&self, verdict: Option<bool>) -> Vec<Member> {
        let State { seeds, verdicts } = &*self.state.lock();
        seeds.iter().filter(|seed| verdicts.get(&seed.id).copied() == verdict).cloned().collect()
    }
}

#[async_trait]
impl RequestHandler for SeedVerifier {
    async fn handle_request(&self, request: Bytes) -> Result<Bytes> {
        let mut response: Response = None;
        if let Request::FindChallenge { sender, nonce } = decode_value(&request)?
            && self.ledger.has_challenge(nonce).await?
        {
            self.record_verdicts([sender], true);
            let state = self.state.lock();
            let vouched = state.verdicts.iter().filter_map(|(&id, &it)| it.then_some(id));
            response = Some(vouched.sample(&mut rand::rng(), MAX_VOUCHED_COUNT));
        }
        Ok(encode_value(&response))
    }
}

async fn send_request(cluster: &Cluster, seed: &Member, request: &Request) -> Result<Response> {
    decode_value(&cluster.introduce(seed, encode_value(request)).await?)
}
