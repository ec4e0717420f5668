//! Answers for the whole cluster by asking each member once.
//!
//! A member's share of a list shrinks as the cluster grows, so the traffic of one question is
//! linear in the number of nodes. In every method, `owner` restricts the queries to those of one
//! user, and each member applies it before it replies.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, NodeId, QueryId, QueryProfile, QueryUsage, Result};

use crate::latency::{LatencySeries, MinuteSummary};
use crate::record::{RecordState, get_unix_micros, truncate_text};
use crate::{DrivenQuery, History, NodeRecord, NodeStatus, QueryRecord, QueryReport};

/// A member that takes longer is left out, so that one paused node does not hide the others.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The most rows in `system.queries`.
const MAX_LISTED_QUERIES: usize = 5000;
/// The length of each list of queries in an [`Overview`].
const OVERVIEW_QUERY_COUNT: usize = 50;
/// Queries are spread unevenly, so a member may send this multiple of an even share of that list.
const OVERVIEW_SHARE_FACTOR: usize = 3;
const OVERVIEW_TEXT_BYTES: usize = 300;

/// What a [`Monitor`] needs from its node.
#[async_trait]
pub trait MonitoredNode: Send + Sync {
    /// Returns the live members, this node included, sorted by ID.
    fn list_members(&self) -> Vec<(NodeId, SocketAddr)>;

    /// Returns the reply of [`Monitor::serve_request`] on another member.
    async fn send_request(&self, to: NodeId, request: Bytes) -> Result<Bytes>;

    /// Returns this node's status and the queries that it drives.
    async fn inspect_node(&self) -> Result<(NodeStatus, Vec<DrivenQuery>)>;

    /// Returns the account of each query that has work or outputs on this node.
    fn list_usage(&self) -> Vec<(QueryId, QueryUsage)>;

    /// Returns the operators of an encoded fragment, one on each line.
    fn format_fragment(&self, fragment: &[u8]) -> String;
}

/// One node's view of the cluster.
pub struct Monitor {
    pub(crate) history: Arc<History>,
    node: Box<dyn MonitoredNode>,
    dashboard_objective: Duration,
}

/// Everything on the first page of the web UI.
#[derive(Debug, Serialize)]
pub struct Overview {
    pub(crate) node_id: NodeId,
    pub(crate) now_micros: u64,
    pub(crate) dashboard_objective_micros: u64,
    pub(crate) nodes: Vec<NodeRecord>,
    /// Covers all users, whoever the owner is.
    pub(crate) minutes: Vec<MinuteSummary>,
    /// Oldest first.
    pub(crate) running: Vec<QueryRecord>,
    /// Newest first.
    pub(crate) recent: Vec<QueryRecord>,
    /// Slowest first.
    pub(crate) slowest: Vec<QueryRecord>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    GetStatus,
    ListQueries { owner: Option<String>, limit: usize },
    GetOverview { owner: Option<String>, limit: usize },
    FindRecord(QueryId),
    FindReport(QueryId),
    ListUnlogged,
    MarkLogged { end_sequence: u64 },
}

#[derive(Serialize, Deserialize)]
struct MemberOverview {
    status: NodeStatus,
    latencies: LatencySeries,
    /// Running, recent and slowest.
    queries: [Vec<QueryRecord>; 3],
}

impl Monitor {
    /// Creates the monitor of the node whose finished queries go to `history`.
    pub fn new(
        history: Arc<History>,
        node: Box<dyn MonitoredNode>,
        dashboard_objective: Duration,
    ) -> Self {
        Self { history, node, dashboard_objective }
    }

    /// Returns this node's own finished queries.
    pub fn get_history(&self) -> &History {
        &self.history
    }

    /// Returns every member, also those that do not answer.
    pub async fn list_nodes(&self) -> Vec<NodeRecord> {
        let members = self.node.list_members();
        let statuses = self.ask_members(&members, &Request::GetStatus).await;
        create_node_records(&members, statuses)
    }

    /// Returns the running and recent queries of the members that answer, newest first.
    pub async fn list_queries(&self, owner: Option<&str>) -> Vec<QueryRecord> {
        let members = self.node.list_members();
        let limit = MAX_LISTED_QUERIES.div_ceil(members.len().max(1));
        let request = Request::ListQueries { owner: owner.map(Into::into), limit };
        let replies = self.ask_members(&members, &request).await;
        let (lists, accounts): (Vec<Vec<_>>, Vec<Vec<_>>) = replies.into_iter().flatten().unzip();
        let mut totals = HashMap::<QueryId, QueryUsage>::new();
        for (query_id, usage) in accounts.into_iter().flatten() {
            *totals.entry(query_id).or_default() += usage;
        }
        let mut records = remove_duplicates(lists.into_iter().flatten());
        for record in records.iter_mut().filter(|record| record.state == RecordState::Running) {
            record.set_usage(totals.remove(&record.query_id).unwrap_or_default());
        }
        records.sort_unstable_by_key(|record| Reverse(record.started_at_micros));
        records
    }

    /// Returns the nodes, the latency of each minute and a few queries.
    pub async fn get_overview(&self, owner: Option<&str>) -> Overview {
        let members = self.node.list_members();
        let share = (OVERVIEW_SHARE_FACTOR * OVERVIEW_QUERY_COUNT).div_ceil(members.len().max(1));
        let limit = share.clamp(OVERVIEW_SHARE_FACTOR, OVERVIEW_QUERY_COUNT);
        let request = Request::GetOverview { owner: owner.map(Into::into), limit };
        let mut latencies = LatencySeries::default();
        let mut lists: [Vec<QueryRecord>; 3] = Default::default();
        let replies = self.ask_members::<MemberOverview>(&members, &request).await;
        let statuses = replies.into_iter().map(|reply| {
            let reply = reply?;
            latencies.merge_series(reply.latencies);
            lists.iter_mut().zip(reply.queries).for_each(|(list, queries)| list.extend(queries));
            Some(reply.status)
        });
        let nodes = create_node_records(&members, statuses);
        let [running, recent, slowest] =
            select_overview_queries(lists.map(remove_duplicates), OVERVIEW_QUERY_COUNT);
        Overview {
            node_id: self.history.get_node_id(),
            now_micros: get_unix_micros(),
            dashboard_objective_micros: self.dashboard_objective.as_micros() as u64,
            nodes,
            minutes: latencies.summarize_minutes(),
            running,
            recent,
            slowest,
        }
    }

    /// Returns whether the query finished on this node, which is then the `driver` to ask.
    pub fn has_finished_query(&self, query_id: QueryId) -> bool {
        self.history.find_query(query_id).is_some()
    }

    /// Returns the summary of a query. The caller checks that its client may see the query.
    pub async fn fetch_record(&self, driver: NodeId, query_id: QueryId) -> Result<QueryRecord> {
        self.ask_driver(driver, query_id, &Request::FindRecord(query_id)).await
    }

    /// Returns the analysis of a query. The caller checks that its client may see the query.
    pub async fn fetch_report(&self, driver: NodeId, query_id: QueryId) -> Result<QueryReport> {
        self.ask_driver(driver, query_id, &Request::FindReport(query_id)).await
    }

    /// Answers another member's [`MonitoredNode::send_request`].
    pub async fn serve_request(&self, request: &[u8]) -> Result<Bytes> {
        match decode_message(request)? {
            Request::GetStatus => encode_message(&self.node.inspect_node().await?.0),
            Request::ListQueries { owner, limit } => {
                let (_, mut records) = self.inspect_local(owner.as_deref()).await?;
                let recent = self.history.list_recent(owner.as_deref(), limit);
                records.extend(recent.into_iter().map(Arc::unwrap_or_clone));
                records.truncate(limit);
                encode_message(&(records, self.node.list_usage()))
            }
            Request::GetOverview { owner, limit } => {
                encode_message(&self.create_member_overview(owner.as_deref(), limit).await?)
            }
            Request::FindRecord(query_id) => {
                encode_message(&self.find_local(query_id).await?.map(|(record, _)| record))
            }
            Request::FindReport(query_id) => {
                let report = self.find_local(query_id).await?.map(|(record, profile)| {
                    let fragments = profile.stages.iter().map(|stage| &stage.fragment);
                    let plans = fragments.map(|it| self.node.format_fragment(it)).collect();
                    QueryReport::new(record, &profile, plans)
                });
                encode_message(&report)
            }
            Request::ListUnlogged => encode_message(&self.history.list_unlogged()),
            Request::MarkLogged { end_sequence } => {
                self.history.mark_logged(end_sequence);
                encode_message(&())
            }
        }
    }

    pub(crate) fn list_member_ids(&self) -> Vec<NodeId> {
        self.node.list_members().into_iter().map(|(id, _)| id).collect()
    }

    /// Returns `None` if the member fails or is a peer that exceeds [`COLLECTION_TIMEOUT`].
    pub(crate) async fn ask_member<T: DeserializeOwned>(
        &self,
        member: NodeId,
        request: &Request,
    ) -> Option<T> {
        let is_local = member == self.history.get_node_id();
        let timeout = if is_local { Duration::MAX } else { COLLECTION_TIMEOUT };
        let reply = tokio::time::timeout(timeout, self.call_member(member, request)).await.ok()?;
        reply.inspect_err(|error| tracing::debug!(%member, %error, "a member did not answer")).ok()
    }

    async fn ask_members<T: DeserializeOwned>(
        &self,
        members: &[(NodeId, SocketAddr)],
        request: &Request,
    ) -> Vec<Option<T>> {
        join_all(members.iter().map(|&(id, _)| self.ask_member(id, request))).await
    }

    async fn ask_driver<T: DeserializeOwned>(
        &self,
        driver: NodeId,
        query_id: QueryId,
        request: &Request,
    ) -> Result<T> {
        let cause = match self.call_member(driver, request).await {
            Ok(Some(reply)) => return Ok(reply),
            Ok(None) => format!("its driver {driver} does not have it in memory"),
            Err(error) => error.message,
        };
        let message = format!("the profile of query {query_id} is not available: {cause}");
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    async fn call_member<T: DeserializeOwned>(&self, to: NodeId, request: &Request) -> Result<T> {
        let request = encode_message(request)?;
        if to == self.history.get_node_id() {
            decode_message(&self.serve_request(&request).await?)
        } else {
            decode_message(&self.node.send_request(to, request).await?)
        }
    }

    /// Returns this node's status and its running queries.
    async fn inspect_local(&self, owner: Option<&str>) -> Result<(NodeStatus, Vec<QueryRecord>)> {
        let (status, driven) = self.node.inspect_node().await?;
        let records =
            driven.iter().map(|(header, profile)| self.history.summarize_query(header, profile));
        Ok((status, records.filter(|record| record.is_visible(owner)).collect()))
    }

    /// Reads the running queries before the finished ones, so that it misses none that moves.
    async fn find_local(&self, query_id: QueryId) -> Result<Option<(QueryRecord, QueryProfile)>> {
        let (_, driven) = self.node.inspect_node().await?;
        if let Some(query) = self.history.find_query(query_id) {
            return Ok(Some(((*query.record).clone(), query.profile.clone())));
        }
        let running = driven.into_iter().find(|(header, _)| header.query_id == query_id);
        Ok(running.map(|(header, it)| (self.history.summarize_query(&header, &it), it)))
    }

    async fn create_member_overview(
        &self,
        owner: Option<&str>,
        limit: usize,
    ) -> Result<MemberOverview> {
        let (status, running) = self.inspect_local(owner).await?;
        let [recent, slowest] =
            [self.history.list_recent(owner, limit), self.history.list_slowest(owner)]
                .map(|records| records.into_iter().map(Arc::unwrap_or_clone).collect());
        let mut queries = select_overview_queries([running, recent, slowest], limit);
        for record in queries.iter_mut().flatten() {
            record.sql = truncate_text(&record.sql, OVERVIEW_TEXT_BYTES);
        }
        Ok(MemberOverview { status, latencies: self.history.get_latencies(), queries })
    }
}

fn select_overview_queries(
    [mut running, mut recent, mut slowest]: [Vec<QueryRecord>; 3],
    limit: usize,
) -> [Vec<QueryRecord>; 3] {
    running.sort_unstable_by_key(|record| record.started_at_micros);
    recent.sort_unstable_by_key(|record| Reverse(record.started_at_micros + record.elapsed_micros));
    slowest.sort_unstable_by_key(|record| Reverse(record.elapsed_micros));
    [running, recent, slowest].map(|records| records.into_iter().take(limit).collect())
}

/// A query has two drivers during a hand-off. Its outcome, or else its latest driver, is kept.
fn remove_duplicates(records: impl IntoIterator<Item = QueryRecord>) -> Vec<QueryRecord> {
    let groups = records.into_iter().into_grouping_map_by(|record| record.query_id);
    let latest = groups.max_by_key(|_, it| (it.state != RecordState::Running, it.takeover_count));
    latest.into_values().collect()
}

fn create_node_records(
    members: &[(NodeId, SocketAddr)],
    statuses: impl IntoIterator<Item = Option<NodeStatus>>,
) -> Vec<NodeRecord> {
    let create_record =
        |(&(node_id, peer_address), status)| NodeRecord { node_id, peer_address, status };
    members.iter().zip(statuses).map(create_record).collect()
}

fn encode_message(message: &impl Serialize) -> Result<Bytes> {
    let encoded = postcard::to_stdvec(message);
    encoded.map(Bytes::from).map_err(|error| Error::internal(error.to_string()))
}

fn decode_message<T: DeserializeOwned>(encoded: &[u8]) -> Result<T> {
    postcard::from_bytes(encoded).map_err(|error| {
        Error::new(ErrorKind::ProtocolViolation, format!("malformed monitor message: {error}"))
    })
}
