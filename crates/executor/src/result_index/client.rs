//! The lookups of a driver, between planning and encoding a query.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use metrics::counter;
use shoal_core::{NodeId, UserKey, WorkloadClass};
use shoal_planner::{CacheableScan, IndexedResults, ReusedResults, StagedPlan};
use tokio::time::timeout;

use super::{LookupResponse, MERGE_TIMEOUT, Operation, Request, ResultIndex, send_request};
use crate::shuffle::message::decode_message;

pub(super) const LOOKUP_TIMEOUT: Duration =
    MERGE_TIMEOUT.saturating_add(Duration::from_millis(100));

impl ResultIndex {
    /// Returns what the index holds for the cacheable stages of `plan`.
    pub(super) async fn look_up_stages(
        &self,
        plan: &StagedPlan,
        class: WorkloadClass,
        user: UserKey,
    ) -> ReusedResults {
        let lookups = plan.list_cacheable_scans().map(async |it| {
            let CacheableScan { stage, index_key, scope: scan } = it;
            let operation = Operation::LookUp { scan, class, user };
            Some((stage, self.look_up_scan(Request { index_key, operation }).await?))
        });
        join_all(Vec::from_iter(lookups)).await.into_iter().flatten().collect()
    }

    async fn look_up_scan(&self, request: Request) -> Option<IndexedResults> {
        let index_node = self.choose_index_node(request.index_key).await?;
        let Some(response) = self.query_node(index_node, request, LOOKUP_TIMEOUT).await else {
            count_lookup("failed");
            return None;
        };
        match decode_message(response).ok()?.1 {
            LookupResponse::Declined => {
                count_lookup("declined");
                None
            }
            LookupResponse::Miss => {
                count_lookup("miss");
                Some(IndexedResults { index_node, is_covered: Vec::new(), rows: None })
            }
            LookupResponse::Hit { is_covered, rows } => {
                count_lookup("hit");
                Some(IndexedResults { index_node, is_covered, rows: Some(rows) })
            }
        }
    }

    /// Returns the response of `node_id`. If that takes longer than `limit`, the node is suspected.
    pub(super) async fn query_node(
        &self,
        node_id: NodeId,
        request: Request,
        limit: Duration,
    ) -> Option<Bytes> {
        let sent_at = Instant::now();
        let response = timeout(limit, send_request(&*self.peers, node_id, &[], request)).await;
        let response = response.ok().and_then(Result::ok);
        match response {
            Some(_) => self.suspects.record_response(node_id, sent_at),
            None => self.suspects.record_failure(node_id, sent_at, Instant::now()),
        }
        response
    }

    pub(super) async fn choose_index_node(&self, index_key: u128) -> Option<NodeId> {
        for node_id in self.peers.list_index_nodes(index_key) {
            if self.is_available(node_id).await {
                return Some(node_id);
            }
        }
        None
    }

    pub(super) async fn is_available(&self, node_id: NodeId) -> bool {
        !self.suspects.is_suspected(node_id, Instant::now())
            && self.peers.is_eligible(node_id).await
    }
}

fn count_lookup(outcome: &'static str) {
    counter!("shoal_result_index_lookups_total", "outcome" => outcome).increment(1);
}
