//! The live cost of single queries.
//!
//! A worker reports compute time only for an attempt that wins, and closes the account when the query
//! ends. So a driver samples its long queries, or a runaway query would be logged as nearly free.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use shoal_core::{NodeId, QueryId, QueryUsage};

use crate::Monitor;
use crate::monitor::Request;

const SAMPLING_INTERVAL: Duration = Duration::from_secs(2);

impl Monitor {
    /// Samples the compute time of this node's long queries for as long as the node runs.
    pub async fn run_usage_sampling(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAMPLING_INTERVAL).await;
            let Ok((_, mut queries)) = self.node.inspect_node().await else { continue };
            queries.retain(|(_, it)| Duration::from_micros(it.elapsed_micros) >= SAMPLING_INTERVAL);
            let attempts = queries.iter().flat_map(|(_, profile)| &profile.attempts);
            let workers = attempts.map(|attempt| attempt.node).unique().collect_vec();
            let totals = self.fetch_usage(&workers).await;
            for (header, _) in queries {
                if let Some(usage) = totals.get(&header.query_id) {
                    self.history.record_compute_time(header.query_id, usage.compute_micros);
                }
            }
        }
    }

    /// Returns the sum of each query's accounts on those of `nodes` that answer.
    pub(crate) async fn fetch_usage(&self, nodes: &[NodeId]) -> HashMap<QueryId, QueryUsage> {
        let request = Request::ListUsage;
        let replies = join_all(nodes.iter().map(|&node| self.ask_member::<Vec<_>>(node, &request)));
        sum_accounts(replies.await.into_iter().flatten().flatten())
    }
}

pub(crate) fn sum_accounts(
    accounts: impl Iterator<Item = (QueryId, QueryUsage)>,
) -> HashMap<QueryId, QueryUsage> {
    let mut totals = HashMap::<QueryId, QueryUsage>::new();
    accounts.for_each(|(query_id, usage)| *totals.entry(query_id).or_default() += usage);
    totals
}
