//! Keeps a node's history after the node has stopped.
//!
//! The history of each node, live or departed, belongs on its *successors*: the members that follow
//! it in the order of IDs. Whoever has the original, or a copy of a departed node's, sends them what
//! they lack. Copies merge in any order, so no message has to arrive once or in time.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use shoal_core::NodeId;
use tokio::time::sleep;

use crate::latency::{LatencySeries, RETENTION_MICROS};
use crate::monitor::Request;
use crate::overview::{LIST_LENGTH, QueryLists, abbreviate_record};
use crate::record::get_unix_micros;
use crate::resources::ResourceSeries;
use crate::{Monitor, QueryRecord};

pub(crate) const REPLICATION_INTERVAL: Duration = Duration::from_secs(1);
const SUCCESSOR_COUNT: usize = 2;
/// Beyond this, a node drops its oldest copy.
const MAX_COPY_COUNT: usize = 256;
/// The rows of each list that a copy divides among its users, who may see only their own queries.
const USER_ROW_COUNT: usize = 500;

/// The progress of one node's history. A later position is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The number of queries that have ended.
    pub(crate) query_count: u64,
    /// The sequence number of the next record for the query log.
    pub(crate) log_end: u64,
    /// The sequence number of the first record that still has to be written there.
    pub(crate) first_unlogged: u64,
    pub(crate) unix_micros: u64,
}

/// A history without its profiles, or the part of one that follows an earlier [`Position`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HistoryCopy {
    pub(crate) position: Position,
    pub(crate) latencies: LatencySeries,
    pub(crate) resources: ResourceSeries,
    pub(crate) queries: Vec<Arc<QueryRecord>>,
    /// By sequence number.
    pub(crate) unlogged: BTreeMap<u64, Arc<QueryRecord>>,
}

/// What is known of another node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Replica {
    pub(crate) node_id: NodeId,
    pub(crate) peer_address: SocketAddr,
    pub(crate) zone: Option<String>,
    pub(crate) has_drained: bool,
    pub(crate) history: HistoryCopy,
}

impl Replica {
    fn merge_replica(&mut self, Self { has_drained, history: other, .. }: Self) {
        self.has_drained |= has_drained;
        let history = &mut self.history;
        history.position = history.position.max(other.position);
        history.latencies.merge_copy(other.latencies);
        history.resources.merge_copy(other.resources);
        history.queries.extend(other.queries);
        history.unlogged.extend(other.unlogged);
        history.remove_excess();
    }
}

impl HistoryCopy {
    /// Keeps what the first page can show to an admin and to each user, and what the query log lacks.
    fn remove_excess(&mut self) {
        self.latencies.remove_expired(self.position.unix_micros);
        self.resources.remove_expired(self.position.unix_micros);
        let listed = QueryLists::new(self.queries.iter().cloned(), LIST_LENGTH).into_records();
        let by_user = self.queries.drain(..).into_group_map_by(|record| record.user.clone());
        let length = (USER_ROW_COUNT / by_user.len().max(1)).clamp(1, LIST_LENGTH);
        let find_latest_start =
            |records: &Vec<Arc<QueryRecord>>| records.iter().map(|it| it.started_at_micros).max();
        let own_records =
            (by_user.into_values().k_largest_by_key(USER_ROW_COUNT, find_latest_start))
                .flat_map(|records| QueryLists::new(records, length).into_records())
                .filter(|record| listed.iter().all(|it| it.query_id != record.query_id))
                .map(abbreviate_record)
                .collect_vec();
        self.queries = [listed, own_records].concat();
        self.unlogged = self.unlogged.split_off(&self.position.first_unlogged);
    }
}

/// The replicas on one node.
#[derive(Default)]
pub(crate) struct ReplicaStore(Mutex<HashMap<NodeId, Replica>>);

impl ReplicaStore {
    pub(crate) fn store_replica(&self, replica: Replica) {
        let mut replicas = self.lock_replicas();
        match replicas.get_mut(&replica.node_id) {
            Some(stored) => stored.merge_replica(replica),
            None => _ = replicas.insert(replica.node_id, replica),
        }
        if replicas.len() > MAX_COPY_COUNT
            && let Some((&oldest, _)) =
                replicas.iter().min_by_key(|(_, it)| it.history.position.unix_micros)
        {
            replicas.remove(&oldest);
        }
    }

    pub(crate) fn find_replica(&self, node_id: NodeId) -> Option<Replica> {
        self.lock_replicas().get(&node_id).cloned()
    }

    pub(crate) fn list_positions(&self) -> HashMap<NodeId, Position> {
        self.lock_replicas().iter().map(|(&id, it)| (id, it.history.position)).collect()
    }

    /// Removes the expired replicas before it returns the others.
    fn lock_replicas(&self) -> MutexGuard<'_, HashMap<NodeId, Replica>> {
        let (mut replicas, now_micros) = (self.0.lock(), get_unix_micros());
        replicas.retain(|_, it| it.history.position.unix_micros + RETENTION_MICROS > now_micros);
        replicas
    }
}

/// By the node whose history it is and then by successor, the position that was confirmed.
type Confirmations = HashMap<(NodeId, NodeId), Position>;

impl Monitor {
    /// Sends histories to their successors for as long as the node runs.
    pub async fn run_replication(self: Arc<Self>) {
        let mut confirmations = Confirmations::new();
        loop {
            sleep(REPLICATION_INTERVAL).await;
            self.recent_members.record_members(&self.node.list_members(), self.node.list_zones());
            let replication = self.send_replicas(&confirmations, false);
            (confirmations, (), ()) =
                tokio::join!(replication, self.send_costs(), self.send_foreign_outcomes());
        }
    }

    /// Has each outcome of another driver counted once: by that node, or after its departure by its
    /// first successor.
    pub(crate) async fn send_foreign_outcomes(&self) {
        let members = self.list_member_ids();
        let send_outcome = async |record: QueryRecord| {
            let driver = members.contains(&record.driver).then_some(record.driver);
            let receiver = driver.or_else(|| list_successors(&members, record.driver).next());
            let receiver = receiver.unwrap_or(self.history.get_node_id());
            let query_id = record.query_id;
            if self.ask_member(receiver, &Request::CountOutcome(Box::new(record))).await == Some(())
            {
                self.history.remove_foreign_outcome(query_id);
            }
        };
        join_all(self.history.list_foreign_outcomes().into_iter().map(send_outcome)).await;
    }

    /// Tells the successors that this node has drained.
    pub(crate) async fn send_last_replicas(&self) {
        let confirmations = Confirmations::new();
        tokio::join!(
            self.send_replicas(&confirmations, true),
            self.send_costs(),
            self.send_last_accounts()
        );
    }

    async fn send_replicas(&self, previous: &Confirmations, has_drained: bool) -> Confirmations {
        let (local_id, members) = (self.history.get_node_id(), self.list_member_ids());
        let mut departed = self.replicas.list_positions();
        departed.retain(|node_id, _| !members.contains(node_id));
        let send_replica = async |(node_id, successor): (NodeId, NodeId)| {
            let mut confirmed = previous.get(&(node_id, successor)).copied().unwrap_or_default();
            let replica = match departed.get(&node_id) {
                None => Some(self.create_local_replica(confirmed, has_drained)),
                Some(&position) if position > confirmed => self.replicas.find_replica(node_id),
                Some(_) => None,
            };
            if let Some(replica) = replica {
                let position = replica.history.position;
                if self.ask_member(successor, &Request::StoreReplica(replica)).await == Some(()) {
                    metrics::counter!("shoal_history_replications_total").increment(1);
                    confirmed = position;
                }
            }
            ((node_id, successor), confirmed)
        };
        let mut transfers = Vec::new();
        for &node_id in departed.keys().chain([&local_id]) {
            let successors = list_successors(&members, node_id).filter(|&it| it != local_id);
            transfers.extend(successors.map(|successor| send_replica((node_id, successor))));
        }
        join_all(transfers).await.into_iter().collect()
    }

    fn create_local_replica(&self, confirmed: Position, has_drained: bool) -> Replica {
        let mut history = self.history.copy_since(confirmed);
        history.remove_excess();
        let (node_id, peer_address) = (self.history.get_node_id(), self.node.get_peer_address());
        let zone = self.node.list_zones().remove(&node_id);
        Replica { node_id, peer_address, zone, has_drained, history }
    }

    /// Takes over the replicated records that nodes other than `live_ids` have not logged.
    pub(crate) fn adopt_unlogged_records(&self, live_ids: &[NodeId]) {
        let mut replicas = self.replicas.lock_replicas();
        for replica in replicas.values_mut().filter(|it| !live_ids.contains(&it.node_id)) {
            self.history
                .adopt_unlogged(std::mem::take(&mut replica.history.unlogged).into_values());
        }
    }

    /// `holders` has each member that answered, with the positions of its replicas. Returns the
    /// latest replica of every other node, and keeps it, so that it is transferred only once.
    pub(crate) async fn fetch_absent_replicas(
        &self,
        holders: &HashMap<NodeId, &HashMap<NodeId, Position>>,
    ) -> Vec<Replica> {
        let mut latest = HashMap::new();
        for (&holder, &positions) in holders {
            for (&node_id, &position) in positions {
                let entry = latest.entry(node_id).or_insert((position, holder));
                *entry = (position, holder).max(*entry);
            }
        }
        latest.retain(|id, _| !holders.contains_key(id) && *id != self.history.get_node_id());
        let local_positions = self.replicas.list_positions();
        let fetch_replica = async |(node_id, (position, holder)): (NodeId, (Position, NodeId))| {
            if local_positions.get(&node_id) < Some(&position)
                && let Some(Some(replica)) =
                    self.ask_member(holder, &Request::FindReplica(node_id)).await
            {
                self.replicas.store_replica(replica);
            }
            self.replicas.find_replica(node_id)
        };
        let newest =
            latest.into_iter().k_largest_by_key(MAX_COPY_COUNT, |(_, (it, _))| it.unix_micros);
        join_all(newest.map(fetch_replica)).await.into_iter().flatten().collect()
    }
}

/// `members` is sorted, and need not contain `node_id`.
pub(crate) fn list_successors(members: &[NodeId], node_id: NodeId) -> impl Iterator<Item = NodeId> {
    let (before, after) = members.split_at(members.partition_point(|&it| it <= node_id));
    after.iter().chain(before).copied().filter(move |&it| it != node_id).take(SUCCESSOR_COUNT)
}
