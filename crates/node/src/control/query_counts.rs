//! Limits the unfinished queries of a user or a group, at all nodes together.
//!
//! A node registers a claim for its new query, and then asks every member for the queries that it
//! drives and for its earlier claims. Claims are ordered by a Lamport clock, so the latest of any set
//! of claims sees all the others. No count is stored, so none is lost or leaked with a node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shoal_cluster::Cluster;
use shoal_core::{NodeId, QueryId, Result, split_user_name};
use shoal_monitor::report_query_quota;
use shoal_scheduler::Scheduler;
use shoal_sql::Session;
use tokio::time::{sleep, timeout};

use crate::control::ControlHandle;
use crate::forwarding::queries::{decode_value, encode_value};
use crate::peers::requests::{RequestKind, send_request};

/// A member that has not answered counts as having no query. Its standbys take those over.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a member that the scheduler has excluded.
const EXCLUDED_REPLY_TIMEOUT: Duration = Duration::from_millis(100);

/// The time of a claim by the Lamport clock, and its node.
type ClaimOrder = (u64, NodeId);

#[derive(Default)]
struct Claims {
    clock: u64,
    /// The query, its user and that user's groups.
    entries: BTreeMap<ClaimOrder, (QueryId, String, Vec<String>)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct CountRequest {
    order: ClaimOrder,
    user: String,
    /// The [`QueryCountLimit::group`] of each limit.
    scopes: Vec<Option<String>>,
}

/// The queries in each of [`CountRequest::scopes`]. Two nodes may have one during a takeover.
type CountReply = Vec<BTreeSet<QueryId>>;

/// Counts a query until it is dropped, which must not precede the query's submission.
pub(crate) struct CountClaim {
    claims: Arc<Mutex<Claims>>,
    order: ClaimOrder,
}

impl Drop for CountClaim {
    fn drop(&mut self) {
        self.claims.lock().entries.remove(&self.order);
    }
}

pub(crate) struct QueryCounter {
    cluster: Cluster,
    control: ControlHandle,
    claims: Arc<Mutex<Claims>>,
}

impl QueryCounter {
    pub(crate) fn new(cluster: Cluster, control: ControlHandle) -> Self {
        Self { cluster, control, claims: Arc::default() }
    }

    /// Returns the busy error if `query_id` would exceed a limit of the user of `session`, and `None`
    /// if there is no limit.
    pub(crate) async fn claim_query(
        &self,
        session: &Session,
        query_id: QueryId,
    ) -> Result<Option<CountClaim>> {
        let limits = session.get_grants().get_count_limits();
        if limits.is_empty() {
            return Ok(None);
        }
        let user = session.get_effective_user().to_owned();
        let claim = {
            let mut claims = self.claims.lock();
            // The wall clock only makes the order resemble that of arrival.
            let now_micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
            claims.clock = (claims.clock + 1).max(now_micros as u64);
            let order = (claims.clock, self.cluster.get_local_member().id);
            let groups = session.get_grants().get_membership().groups.clone();
            claims.entries.insert(order, (query_id, user.clone(), groups));
            CountClaim { claims: Arc::clone(&self.claims), order }
        };
        let scopes = limits.iter().map(|limit| limit.group.clone()).collect();
        let request = CountRequest { order: claim.order, user, scopes };
        let (members, body) = (self.cluster.list_members(), encode_value(&request));
        let peers = members.iter().filter(|member| member.id != claim.order.1);
        let (local, replies) = tokio::join!(
            self.list_queries(request.clone()),
            join_all(peers.map(|peer| self.ask_peer(peer.id, &body)))
        );
        let mut totals = local?;
        for reply in replies.into_iter().flatten() {
            totals.iter_mut().zip(reply).for_each(|(total, queries)| total.extend(queries));
        }
        for (limit, mut queries) in limits.iter().zip(totals) {
            queries.remove(&query_id);
            if queries.len() >= limit.max_count {
                let class = session.get_workload_class().get_name();
                metrics::counter!("shoal_queries_refused_total", "class" => class).increment(1);
                return Err(report_query_quota(&request.user, limit));
            }
        }
        Ok(Some(claim))
    }

    pub(crate) async fn serve_request(&self, body: &[u8]) -> Result<Bytes> {
        Ok(encode_value(&self.list_queries(decode_value(body)?).await?))
    }

    async fn ask_peer(&self, peer: NodeId, body: &[u8]) -> Option<CountReply> {
        let wait_for_exclusion = async {
            sleep(EXCLUDED_REPLY_TIMEOUT).await;
            while self.control.inspect_scheduler(move |it| it.is_eligible(peer)).await == Ok(true) {
                sleep(EXCLUDED_REPLY_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            reply = send_request(&self.cluster, peer, RequestKind::QueryCount, body) => {
                decode_value(&reply.ok()?).ok()
            }
            _ = timeout(REPLY_TIMEOUT, wait_for_exclusion) => None,
        }
    }

    /// It reads on the control thread, where a claim ends in the same step that starts its query.
    async fn list_queries(&self, request: CountRequest) -> Result<CountReply> {
        let claims = Arc::clone(&self.claims);
        let inspect = move |scheduler: &Scheduler| {
            let mut claims = claims.lock();
            claims.clock = claims.clock.max(request.order.0);
            let claimed = claims.entries.range(..request.order);
            let claimed = claimed.map(|(_, (id, user, groups))| (*id, user.as_str(), groups));
            let driven = scheduler.list_unfinished_headers();
            let driven =
                driven.map(|it| (it.query_id, split_user_name(&it.user).1, &it.membership.groups));
            let mut reply = vec![BTreeSet::new(); request.scopes.len()];
            for (query_id, user, groups) in claimed.chain(driven) {
                for (scope, queries) in request.scopes.iter().zip(&mut reply) {
                    if scope.as_ref().map_or(user == request.user, |group| groups.contains(group)) {
                        queries.insert(query_id);
                    }
                }
            }
            reply
        };
        self.control.inspect_scheduler(inspect).await
    }
}
