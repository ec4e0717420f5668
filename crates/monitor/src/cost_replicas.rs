//! Keeps a node's costs after the node has stopped, on the successors that have its history.
//!
//! They can be far larger than that history, so they are sent one period at a time, and a reader gets
//! only their sums.

use std::collections::HashMap;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use shoal_core::{Error, NodeId, Result};

use crate::Monitor;
use crate::costs::{CostPeriods, CostRequest, GroupedCosts, PERIOD_COUNT, Period};
use crate::monitor::Request;
use crate::record::get_unix_micros;
use crate::replicas::list_successors;

/// The copies on a node may have this multiple of the entries of its own costs.
const COPY_SIZE_FACTOR: usize = 3;

/// The costs of one node, with their version.
pub(crate) type NodeCosts = (NodeId, u64, GroupedCosts);

#[derive(Default)]
pub(crate) struct CostReplicas {
    copies: Mutex<HashMap<NodeId, CostPeriods>>,
    /// By the node whose costs they are and then by successor, the version that was confirmed.
    confirmations: Mutex<HashMap<(NodeId, NodeId), u64>>,
}

impl CostReplicas {
    pub(crate) fn store_change(&self, node_id: NodeId, change: (u64, Period)) {
        self.copies.lock().entry(node_id).or_default().merge_change(change);
    }
}

impl Monitor {
    /// Sends this node's costs, and its copies of departed nodes', to their successors.
    pub(crate) async fn send_costs(&self) {
        let (local_id, members) = (self.history.get_node_id(), self.list_member_ids());
        self.shrink_cost_copies(&members);
        let mut node_ids = self.cost_replicas.copies.lock().keys().copied().collect_vec();
        node_ids.retain(|node_id| !members.contains(node_id));
        let mut transfers = Vec::new();
        for node_id in node_ids.into_iter().chain([local_id]) {
            let successors = list_successors(&members, node_id).filter(|&it| it != local_id);
            transfers.extend(successors.map(|successor| (node_id, successor)));
        }
        self.cost_replicas.confirmations.lock().retain(|transfer, _| transfers.contains(transfer));
        join_all(transfers.into_iter().map(|it| self.send_cost_changes(it))).await;
    }

    async fn send_cost_changes(&self, transfer @ (node_id, successor): (NodeId, NodeId)) {
        let CostReplicas { copies, confirmations } = &self.cost_replicas;
        let mut version = confirmations.lock().get(&transfer).copied().unwrap_or(0);
        let mut sent_starts = Vec::new();
        loop {
            let change = match node_id == self.history.get_node_id() {
                true => self.history.costs.copy_next_change(version),
                false => copies.lock().get(&node_id).and_then(|it| it.copy_next_change(version)),
            };
            // The current period of a busy node changes again during each request.
            let Some(change) = change.filter(|it| !sent_starts.contains(&it.0)) else { return };
            sent_starts.push(change.0);
            version = change.1.version;
            let request = Request::StoreCosts(node_id, Box::new(change));
            let Some(()) = self.ask_member(successor, &request).await else { return };
            confirmations.lock().insert(transfer, version);
        }
    }

    /// Only a copy that gets no more changes is cut. The others are bounded by their own nodes.
    fn shrink_cost_copies(&self, members: &[NodeId]) {
        let (local_id, now_micros) = (self.history.get_node_id(), get_unix_micros());
        let max_count = COPY_SIZE_FACTOR * PERIOD_COUNT * self.history.costs.max_entry_count;
        let mut copies = self.cost_replicas.copies.lock();
        copies.values_mut().for_each(|copy| copy.remove_expired(now_micros));
        copies.retain(|_, copy| !copy.0.is_empty());
        let is_final = |node_id: &NodeId| {
            !members.contains(node_id) || !list_successors(members, *node_id).contains(&local_id)
        };
        let periods = copies.values().flat_map(|copy| copy.0.values());
        let mut entry_count: usize = periods.map(Period::count_entries).sum();
        while entry_count > max_count
            && let Some(period) = (copies.iter_mut().filter(|(node_id, _)| is_final(node_id)))
                .flat_map(|(_, copy)| copy.0.values_mut())
                .max_by_key(|period| period.count_entries())
                .filter(|period| period.count_entries() > 0)
        {
            entry_count -= period.count_entries();
            period.evict_cheapest_half();
            entry_count += period.count_entries();
        }
    }

    /// Returns the costs of each node, live or not, and the number of members that lack them.
    pub(crate) async fn collect_costs(&self, request: &CostRequest) -> (Vec<GroupedCosts>, usize) {
        let members = self.list_member_ids();
        let ask_members = async |members: &[NodeId], known_ids: Option<Vec<NodeId>>| {
            let request = Request::GroupCosts { request: request.clone(), known_ids };
            let replies = self.ask_members::<Vec<NodeCosts>>(members, &request).await;
            replies.into_iter().flatten().flatten().collect_vec()
        };
        let mut costs = ask_members(&members, None).await;
        let live_ids = costs.iter().map(|&(node_id, ..)| node_id).collect_vec();
        costs.extend(ask_members(&live_ids, Some(live_ids.clone())).await);
        let latest = costs.into_iter().into_grouping_map_by(|it| it.0).max_by_key(|_, it| it.1);
        let missing_count = members.iter().filter(|it| !latest.contains_key(it)).count();
        (latest.into_values().map(|(.., groups)| groups).collect(), missing_count)
    }

    /// Returns this node's own costs, or with `known_ids` its copies of all other nodes'.
    pub(crate) async fn group_local_costs(
        &self,
        request: CostRequest,
        known_ids: Option<Vec<NodeId>>,
    ) -> Result<Vec<NodeCosts>> {
        let sources = match known_ids {
            None => vec![(self.history.get_node_id(), self.history.costs.copy_periods())],
            Some(known_ids) => (self.cost_replicas.copies.lock().iter())
                .filter(|(node_id, _)| !known_ids.contains(node_id))
                .map(|(&node_id, copy)| (node_id, copy.clone()))
                .collect(),
        };
        // It may take tens of milliseconds.
        let costs = tokio::task::spawn_blocking(move || {
            sources
                .iter()
                .map(|(id, it)| (*id, it.get_version(), it.group_costs(&request)))
                .collect()
        });
        costs.await.map_err(|error| Error::internal(error.to_string()))
    }
}
