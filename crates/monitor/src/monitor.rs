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
use shoal_core::{
    Error, ErrorKind, Grants, NodeId, QueryId, QueryProfile, QueryUsage, Result, WorkloadClass,
};
use shoal_ledger::Manifest;

use crate::cost_replicas::CostReplicas;
use crate::costs::{CostRequest, Period};
use crate::departures::{Departure, RecentMembers};
use crate::latency::LatencySeries;
use crate::overview::{QueryLists, abbreviate_record};
use crate::partial_records::PartialRecord;
use crate::planning::PlannedStatements;
use crate::record::RecordState;
use crate::replicas::{Position, Replica, ReplicaStore, list_successors};
use crate::resources::ResourceSeries;
use crate::usage::sum_accounts;
use crate::{DrivenQuery, History, NodeRecord, NodeStatus, QueryRecord, QueryReport};

/// A member that takes longer is left out, so that one paused node does not hide the others.
pub(crate) const COLLECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The most accepted queries in `system.queries`.
const MAX_LISTED_QUERIES: usize = 5000;
/// The most refused and rejected statements there.
const MAX_LISTED_REJECTIONS: usize = 1000;
/// A paused driver delays a request for a profile by at most this.
const DRIVER_TIMEOUT: Duration = Duration::from_secs(5);

/// What a [`Monitor`] needs from its node.
#[async_trait]
pub trait MonitoredNode: Send + Sync {
    /// Returns the live members, this node included, sorted by ID.
    fn list_members(&self) -> Vec<(NodeId, SocketAddr)>;

    /// Returns the zone of each live member that has one.
    fn list_zones(&self) -> HashMap<NodeId, String>;

    /// Returns the address at which peers reach this node.
    fn get_peer_address(&self) -> SocketAddr;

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
    pub(crate) replicas: ReplicaStore,
    pub(crate) cost_replicas: CostReplicas,
    pub(crate) recent_members: RecentMembers,
    pub(crate) planned: PlannedStatements,
    pub(crate) node: Box<dyn MonitoredNode>,
    pub(crate) dashboard_objective: Duration,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    GetStatus,
    ListQueries { owner: Option<String>, accepted_limit: usize, rejected_limit: usize },
    GetOverview { owner: Option<String>, limit: usize },
    FindRecord(QueryId),
    FindReport(QueryId),
    ListUsage,
    StoreUnlogged(Arc<QueryRecord>),
    ListUnlogged,
    MarkLogged { end_sequence: u64 },
    StoreReplica(Replica),
    FindReplica(NodeId),
    CountOutcome(Box<QueryRecord>),
    AbandonQuery { query_id: QueryId, class: WorkloadClass, elapsed: Duration },
    CancelPlanning { owner: Option<String>, query_id: QueryId },
    GroupCosts { request: CostRequest, known_ids: Option<Vec<NodeId>> },
    StoreCosts(NodeId, Box<(u64, Period)>),
    StorePartialRecords(Vec<(QueryId, PartialRecord)>),
    TakePartialRecord { query_id: QueryId, previous_driver: NodeId, driver: NodeId },
}

/// The reply to [`Request::ListQueries`] and [`Request::GetOverview`].
#[derive(Serialize, Deserialize)]
struct MemberState {
    status: NodeStatus,
    latencies: LatencySeries,
    resources: ResourceSeries,
    queries: Vec<Arc<QueryRecord>>,
    accounts: Vec<(QueryId, QueryUsage)>,
    replica_positions: HashMap<NodeId, Position>,
}

/// The sum of the members' states, and of the replicas of the nodes that did not answer.
#[derive(Default)]
pub(crate) struct ClusterState {
    pub(crate) nodes: Vec<NodeRecord>,
    pub(crate) departures: Vec<Departure>,
    pub(crate) latencies: LatencySeries,
    /// Each node with its zone.
    pub(crate) resources: Vec<(NodeId, Option<String>, ResourceSeries)>,
    pub(crate) queries: Vec<Arc<QueryRecord>>,
}

impl Monitor {
    /// Creates the monitor of the node whose finished queries go to `history`.
    pub fn new(
        history: Arc<History>,
        node: Box<dyn MonitoredNode>,
        dashboard_objective: Duration,
    ) -> Self {
        Self {
            history,
            replicas: ReplicaStore::default(),
            cost_replicas: CostReplicas::default(),
            recent_members: RecentMembers::default(),
            planned: PlannedStatements::default(),
            node,
            dashboard_objective,
        }
    }

    /// Returns this node's own finished queries.
    pub fn get_history(&self) -> &History {
        &self.history
    }

    /// Returns every member, also those that do not answer.
    pub async fn list_nodes(&self) -> Vec<NodeRecord> {
        let members = self.node.list_members();
        let statuses = self.ask_members(&collect_ids(&members), &Request::GetStatus).await;
        create_node_records(&members, self.node.list_zones(), statuses)
    }

    /// Returns the running and recent queries, newest first.
    pub async fn list_queries(&self, grants: &Grants) -> Vec<Arc<QueryRecord>> {
        let request = Request::ListQueries {
            owner: grants.get_visible_owner().map(Into::into),
            accepted_limit: self.compute_share(MAX_LISTED_QUERIES),
            rejected_limit: self.compute_share(MAX_LISTED_REJECTIONS),
        };
        let mut records = self.collect_state(&request, grants).await.queries;
        records.sort_unstable_by_key(|record| Reverse(record.started_at_micros));
        records
    }

    /// Returns one member's share of `total_count` rows.
    pub(crate) fn compute_share(&self, total_count: usize) -> usize {
        total_count.div_ceil(self.node.list_members().len().max(1))
    }

    /// `grants` are those of the reader, which also decide the owner in `request`.
    pub(crate) async fn collect_state(&self, request: &Request, grants: &Grants) -> ClusterState {
        let owner = grants.get_visible_owner();
        self.send_foreign_outcomes().await;
        let members = self.node.list_members();
        let replies = self.ask_members::<MemberState>(&collect_ids(&members), request).await;
        let holders = (members.iter().zip(&replies))
            .filter_map(|(&(id, _), reply)| Some((id, &reply.as_ref()?.replica_positions)))
            .collect();
        let replicas = self.fetch_absent_replicas(&holders).await;

        let statuses = replies.iter().map(|reply| Some(reply.as_ref()?.status.clone()));
        let nodes = create_node_records(&members, self.node.list_zones(), statuses);
        let departures = self.recent_members.list_departures(&members, &replicas);
        let mut state = ClusterState { nodes, departures, ..ClusterState::default() };
        let mut totals =
            sum_accounts(replies.iter().flatten().flat_map(|it| &it.accounts).copied());
        for (node, reply) in state.nodes.iter().zip(replies) {
            let Some(MemberState { latencies, resources, queries, .. }) = reply else { continue };
            state.resources.push((node.node_id, node.zone.clone(), resources));
            state.latencies.add_series(&latencies);
            state.queries.extend(queries);
        }
        for Replica { node_id, zone, history, .. } in replicas {
            state.resources.push((node_id, zone, history.resources));
            state.latencies.add_series(&history.latencies);
            state.queries.extend(history.queries.into_iter().filter(|it| it.is_visible(owner)));
        }
        state.queries = remove_duplicates(state.queries);
        for record in state.queries.iter_mut().filter(|it| it.state == RecordState::Running) {
            let usage = totals.remove(&record.query_id).unwrap_or_default();
            Arc::make_mut(record).set_usage(usage);
        }
        for record in state.queries.iter_mut().filter(|it| it.error.is_some()) {
            Arc::make_mut(record).redact_error(grants);
        }
        state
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
        let mut report: QueryReport =
            self.ask_driver(driver, query_id, &Request::FindReport(query_id)).await?;
        if report.query.state == RecordState::Running {
            let mut totals = self.fetch_usage(&self.list_member_ids()).await;
            report.query.set_usage(totals.remove(&query_id).unwrap_or_default());
            report.update_causes();
        }
        Ok(report)
    }

    /// Returns what is known of a finished query whose profile could not be fetched, for `cause`.
    /// Without a replica of its record, its end is `written_at_micros`, the time of `manifest`.
    pub async fn create_outcome_report(
        &self,
        manifest: &Manifest,
        written_at_micros: u64,
        cause: Error,
    ) -> QueryReport {
        let Manifest { header, driver, .. } = manifest;
        let successors = list_successors(&self.list_member_ids(), *driver).collect_vec();
        let replicas =
            self.ask_members::<Option<Replica>>(&successors, &Request::FindReplica(*driver)).await;
        let replicas = replicas.into_iter().flatten().chain([self.replicas.find_replica(*driver)]);
        let mut records = replicas.flatten().flat_map(|replica| replica.history.queries);
        let record = records.find(|record| record.query_id == header.query_id);
        let is_elapsed_estimated = record.is_none();
        let record = record.map(Arc::unwrap_or_clone);
        let record =
            record.unwrap_or_else(|| QueryRecord::from_manifest(manifest, written_at_micros));
        QueryReport { is_elapsed_estimated, ..QueryReport::without_profile(record, cause) }
    }

    /// Answers another member's [`MonitoredNode::send_request`].
    pub async fn serve_request(&self, request: &[u8]) -> Result<Bytes> {
        match decode_message(request)? {
            Request::GetStatus => encode_message(&self.node.inspect_node().await?.0),
            Request::ListQueries { owner, accepted_limit, rejected_limit } => {
                let (owner, history) = (owner.as_deref(), &self.history);
                let mut state = self.inspect_local(owner).await?;
                let finished_limit = accepted_limit.saturating_sub(state.queries.len());
                state.queries.extend(history.list_recent(owner, finished_limit, rejected_limit));
                encode_message(&state)
            }
            Request::GetOverview { owner, limit } => {
                let mut state = self.inspect_local(owner.as_deref()).await?;
                let planned = self.planned.list_records();
                state.status.running_query_count += planned.len() as u32;
                state
                    .queries
                    .extend(planned.into_iter().filter(|it| it.is_visible(owner.as_deref())));
                state.queries.extend(self.history.list_retained(owner.as_deref()));
                let listed = QueryLists::new(state.queries, limit).into_records();
                state.queries = listed.into_iter().map(abbreviate_record).collect();
                state.latencies = self.history.get_latencies();
                state.resources = self.history.copy_resources(0);
                encode_message(&state)
            }
            Request::FindRecord(query_id) => {
                encode_message(&self.find_local(query_id).await?.map(|(record, _)| record))
            }
            Request::FindReport(query_id) => {
                let report = self.find_local(query_id).await?.map(|(record, profile)| {
                    let fragments = profile.stages.iter().map(|stage| &stage.fragment);
                    let plans = fragments.map(|it| self.node.format_fragment(it)).collect();
                    let resources = self.history.copy_resources(record.started_at_micros);
                    let mut impaired_periods =
                        resources.list_impaired_periods(self.history.get_node_id());
                    impaired_periods.retain(|it| {
                        it.start_micros < record.started_at_micros + record.elapsed_micros
                    });
                    QueryReport { impaired_periods, ..QueryReport::new(record, &profile, plans) }
                });
                encode_message(&report)
            }
            Request::ListUsage => encode_message(&self.node.list_usage()),
            Request::StoreReplica(replica) => {
                self.replicas.store_replica(replica);
                encode_message(&())
            }
            Request::FindReplica(node_id) => encode_message(&self.replicas.find_replica(node_id)),
            Request::CountOutcome(record) => {
                self.history.add_query(*record, QueryProfile::default());
                encode_message(&())
            }
            Request::AbandonQuery { query_id, class, elapsed } => {
                self.count_abandoned_query(query_id, class, elapsed).await;
                encode_message(&())
            }
            Request::StorePartialRecords(records) => {
                for (query_id, record) in records {
                    self.history.partial_records.merge_record(query_id, record);
                }
                encode_message(&())
            }
            Request::TakePartialRecord { query_id, previous_driver, driver } => {
                encode_message(&self.release_partial_record(query_id, previous_driver, driver))
            }
            Request::CancelPlanning { owner, query_id } => {
                encode_message(&self.planned.cancel_statement(owner.as_deref(), query_id))
            }
            Request::GroupCosts { request, known_ids } => {
                encode_message(&self.group_local_costs(request, known_ids).await?)
            }
            Request::StoreCosts(node_id, change) => {
                self.cost_replicas.store_change(node_id, *change);
                encode_message(&())
            }
            Request::StoreUnlogged(record) => {
                self.history.adopt_unlogged([record]);
                encode_message(&())
            }
            Request::ListUnlogged => {
                self.adopt_unlogged_records(&self.list_member_ids());
                encode_message(&self.history.list_unlogged(0))
            }
            Request::MarkLogged { end_sequence } => {
                self.history.mark_logged(end_sequence);
                encode_message(&())
            }
        }
    }

    pub(crate) fn list_member_ids(&self) -> Vec<NodeId> {
        collect_ids(&self.node.list_members())
    }

    /// Returns `None` if the member fails or is a peer that exceeds [`COLLECTION_TIMEOUT`].
    pub(crate) async fn ask_member<T: DeserializeOwned>(
        &self,
        member: NodeId,
        request: &Request,
    ) -> Option<T> {
        let reply = self.call_member(member, request, COLLECTION_TIMEOUT).await;
        reply.inspect_err(|error| tracing::debug!(%member, %error, "a member did not answer")).ok()
    }

    pub(crate) async fn ask_members<T: DeserializeOwned>(
        &self,
        members: &[NodeId],
        request: &Request,
    ) -> Vec<Option<T>> {
        join_all(members.iter().map(|&id| self.ask_member(id, request))).await
    }

    async fn ask_driver<T: DeserializeOwned>(
        &self,
        driver: NodeId,
        query_id: QueryId,
        request: &Request,
    ) -> Result<T> {
        let cause = match self.call_member(driver, request, DRIVER_TIMEOUT).await {
            Ok(Some(reply)) => return Ok(reply),
            Ok(None) => format!("its driver {driver} does not have it in memory"),
            Err(error) => error.message,
        };
        let message = format!("the profile of query {query_id} is not available: {cause}");
        Err(Error::new(ErrorKind::Unavailable, message))
    }

    /// `timeout` applies only to a peer.
    async fn call_member<T: DeserializeOwned>(
        &self,
        to: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        if to == self.history.get_node_id() {
            return decode_message(&self.serve_request(&encode_message(request)?).await?);
        }
        self.call_peer(to, request, timeout).await
    }

    pub(crate) async fn call_peer<T: DeserializeOwned>(
        &self,
        to: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let request = encode_message(request)?;
        let reply = tokio::time::timeout(timeout, self.node.send_request(to, request)).await;
        decode_message(&reply.map_err(|_| {
            Error::new(ErrorKind::Unavailable, format!("node {to} did not answer in {timeout:?}"))
        })??)
    }

    /// Returns this node's state without its latencies and its finished queries.
    async fn inspect_local(&self, owner: Option<&str>) -> Result<MemberState> {
        let (status, driven) = self.node.inspect_node().await?;
        let records =
            driven.iter().map(|(header, profile)| self.history.summarize_query(header, profile));
        Ok(MemberState {
            status,
            latencies: LatencySeries::default(),
            resources: ResourceSeries::default(),
            queries: records.filter(|record| record.is_visible(owner)).map(Arc::new).collect(),
            accounts: self.node.list_usage(),
            replica_positions: self.replicas.list_positions(),
        })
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
}

/// A query has two drivers during a hand-off. Its outcome, or else its latest driver, is kept.
pub(crate) fn remove_duplicates(
    records: impl IntoIterator<Item = Arc<QueryRecord>>,
) -> Vec<Arc<QueryRecord>> {
    let groups = records.into_iter().into_grouping_map_by(|record| record.query_id);
    let latest = groups.max_by_key(|_, it| (it.state != RecordState::Running, it.takeover_count));
    latest.into_values().collect()
}

fn collect_ids(members: &[(NodeId, SocketAddr)]) -> Vec<NodeId> {
    members.iter().map(|&(id, _)| id).collect()
}

fn create_node_records(
    members: &[(NodeId, SocketAddr)],
    mut zones: HashMap<NodeId, String>,
    statuses: impl IntoIterator<Item = Option<NodeStatus>>,
) -> Vec<NodeRecord> {
    let create_record = |(&(node_id, peer_address), status)| NodeRecord {
        node_id,
        peer_address,
        zone: zones.remove(&node_id),
        status,
    };
    members.iter().zip(statuses).map(create_record).collect()
}

pub(crate) fn encode_message(message: &impl Serialize) -> Result<Bytes> {
    let encoded = postcard::to_stdvec(message);
    encoded.map(Bytes::from).map_err(|error| Error::internal(error.to_string()))
}

fn decode_message<T: DeserializeOwned>(encoded: &[u8]) -> Result<T> {
    postcard::from_bytes(encoded).map_err(|error| {
        Error::new(ErrorKind::ProtocolViolation, format!("malformed monitor message: {error}"))
    })
}
