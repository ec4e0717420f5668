//! Keeps the results that queries use on both the primary and the backup of their fragment.
//!
//! A covered split creates no task, so the workers' caches may lose its columns. Without a second
//! copy, a node that leaves or joins would make its share of the dashboards read everything again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::common::Result;
use futures::{StreamExt, stream};
use rustc_hash::FxHashSet;
use shoal_core::NodeId;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Operation, Request, ResultIndex, publish_results, send_request};
use crate::incremental::StateTransfer;
use crate::shuffle::message::decode_message;
use crate::wrap_error;

/// How soon the results follow a change of the members.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A backup lacks at most the results of this period.
const REPLICATION_INTERVAL: Duration = Duration::from_secs(30);
/// A fragment is not replicated once it has had no hit for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10 * 60);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_TRANSFERS: usize = 4;
const MAX_REPLICATED_FRAGMENTS: usize = 1024;

pub(super) struct ReplicationState {
    /// The start of the first lookup of the latest period between replications that had any.
    period_start: Instant,
    replicated_at: Instant,
    /// The primary and the backup at that time.
    node_ids: Vec<NodeId>,
}

impl ResultIndex {
    /// Replicates results and the states of recurring queries for as long as the node runs.
    pub async fn run_replication(self: Arc<Self>) {
        loop {
            sleep(CHECK_INTERVAL).await;
            self.states.evict_states();
            let replicate = async |(index_key, period_start, node_id)| {
                let transfer = self.replicate_results(index_key, period_start, node_id);
                // The next period repeats a failed transfer.
                _ = timeout(TRANSFER_TIMEOUT, transfer).await;
            };
            let transfers = stream::iter(self.take_due_transfers());
            transfers.for_each_concurrent(MAX_CONCURRENT_TRANSFERS, replicate).await;
            let list_nodes = |key| {
                let node_ids = self.peers.list_index_nodes(key).into_iter();
                node_ids.filter(|&id| id != self.executor.node_id).collect()
            };
            let replicate =
                async |it| _ = timeout(TRANSFER_TIMEOUT, self.replicate_state(it)).await;
            let transfers = stream::iter(self.states.take_due_transfers(list_nodes));
            transfers.for_each_concurrent(MAX_CONCURRENT_TRANSFERS, replicate).await;
        }
    }

    pub(super) fn record_hit(&self, index_key: u128, started_at: Instant) {
        self.update_state(index_key, started_at, |state| {
            if state.period_start <= state.replicated_at {
                state.period_start = started_at;
            }
        });
    }

    /// A node that has only received results passes them on when the members change.
    pub(super) fn record_renewal(&self, index_key: u128) {
        let (now, node_ids) = (Instant::now(), self.peers.list_index_nodes(index_key));
        self.update_state(index_key, now, |state| {
            *state = ReplicationState { period_start: now, replicated_at: now, node_ids };
        });
    }

    fn update_state(
        &self,
        index_key: u128,
        now: Instant,
        update: impl FnOnce(&mut ReplicationState),
    ) {
        let mut states = self.replications.lock();
        if states.len() < MAX_REPLICATED_FRAGMENTS || states.contains_key(&index_key) {
            let initial =
                ReplicationState { period_start: now, replicated_at: now, node_ids: Vec::new() };
            update(states.entry(index_key).or_insert(initial));
        }
    }

    fn take_due_transfers(&self) -> Vec<(u128, Instant, NodeId)> {
        let (mut states, mut transfers) = (self.replications.lock(), Vec::new());
        let now = Instant::now();
        states.retain(|_, state| now - state.period_start < IDLE_TIMEOUT);
        for (&index_key, state) in states.iter_mut() {
            let node_ids = self.peers.list_index_nodes(index_key);
            let is_due = state.period_start > state.replicated_at
                && now - state.replicated_at >= REPLICATION_INTERVAL;
            if is_due || node_ids != state.node_ids {
                let peers = node_ids.iter().filter(|&&id| id != self.executor.node_id);
                transfers.extend(peers.map(|&id| (index_key, state.period_start, id)));
                (state.replicated_at, state.node_ids) = (now, node_ids);
            }
        }
        transfers
    }

    async fn replicate_state(&self, transfer: StateTransfer) -> Result<()> {
        let (state_key, mut node_ids) = (transfer.state_key, Vec::new());
        for &node_id in &transfer.node_ids {
            // A transfer to a silent node would delay the others by its timeout.
            node_ids.extend(self.peers.is_eligible(node_id).await.then_some(node_id));
        }
        let is_complete = node_ids == transfer.node_ids;
        let encoding = spawn_blocking(|| transfer.encode_replica());
        let (index_key, replica) = encoding.await.map_err(wrap_error)??;
        for node_id in node_ids {
            let request = Request { index_key, operation: Operation::Replicate(replica.clone()) };
            send_request(&*self.peers, node_id, &[], request).await?;
        }
        if is_complete {
            self.states.record_delivery(state_key);
        }
        Ok(())
    }

    async fn replicate_results(
        &self,
        index_key: u128,
        period_start: Instant,
        node_id: NodeId,
    ) -> Result<()> {
        let used = self.executor.scan.list_used_results(index_key, period_start);
        let Some((fragment, mut results)) = used else { return Ok(()) };
        let operation = Operation::Renew(results.iter().map(|(key, _)| *key).collect());
        let request = Request { index_key, operation };
        let (_, missing_keys): (_, FxHashSet<u128>) =
            decode_message(send_request(&*self.peers, node_id, &[], request).await?)?;
        results.retain(|(key, _)| missing_keys.contains(key));
        let results = results.into_iter().map(|(_, result)| result).collect();
        publish_results(&*self.peers, node_id, (index_key, fragment), results).await
    }
}
