//! The live cost of single queries.
//!
//! A worker reports compute time only for an attempt that wins, and closes the account when the query
//! ends. So a driver samples its long queries, or a runaway query would be logged as nearly free.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use shoal_core::{NodeId, QueryId, QueryUsage};

use crate::Monitor;
use crate::monitor::Request;

const SAMPLING_INTERVAL: Duration = Duration::from_secs(2);

impl Monitor {
    /// Keeps the partial records of this node's queries for as long as the node runs.
    pub async fn run_usage_sampling(self: Arc<Self>) {
        let sample_periodically = async {
            loop {
                tokio::time::sleep(SAMPLING_INTERVAL).await;
                self.sample_usage().await;
            }
        };
        tokio::join!(sample_periodically, self.fetch_partial_records());
    }

    /// Samples the accounts of the queries that are long, taken over or abandoned.
    async fn sample_usage(&self) {
        let Ok((_, queries)) = self.node.inspect_node().await else { return };
        let (mut query_ids, mut workers) = (Vec::new(), BTreeSet::new());
        for (header, profile) in queries {
            let record = self.history.get_partial_record(header.query_id);
            if Duration::from_micros(profile.elapsed_micros) >= SAMPLING_INTERVAL
                || profile.takeover_count > 0
                || record.abandoned_after_micros.is_some()
            {
                query_ids.push(header.query_id);
                workers.extend(profile.attempts.iter().map(|attempt| attempt.node));
                workers.extend(record.compute_micros.into_keys());
            }
        }
        let workers = self.list_member_ids().into_iter().filter(|it| workers.contains(it));
        let workers = workers.collect_vec();
        let replies =
            self.ask_members::<Vec<(QueryId, QueryUsage)>>(&workers, &Request::ListUsage).await;
        for (worker, accounts) in workers.into_iter().zip(replies) {
            for (query_id, usage) in accounts.into_iter().flatten() {
                if query_ids.contains(&query_id) {
                    self.history.record_compute_time(query_id, worker, usage.compute_micros);
                }
            }
        }
        self.replicate_partial_records(&query_ids).await;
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
