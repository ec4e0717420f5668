//! What is known of an unfinished query, and must outlast its driver and its workers.
//!
//! A driver copies it to the successors of its history, and a later driver fetches it from there.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use serde::{Deserialize, Serialize};
use shoal_core::{NodeId, QueryId, WorkloadClass};
use tokio::sync::Notify;

use crate::Monitor;
use crate::monitor::{COLLECTION_TIMEOUT, Request};
use crate::replicas::list_successors;

/// Exceeds the long queries of a node and of its predecessors.
const MAX_RECORD_COUNT: usize = 8192;
/// The longest time by which a paused successor delays the count of an abandonment.
const COPY_TIMEOUT: Duration = Duration::from_millis(500);

/// Copies merge in any order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PartialRecord {
    /// The highest sample of each node's account.
    pub(crate) compute_micros: BTreeMap<NodeId, u64>,
    /// Set if some node has counted the query as abandoned.
    pub(crate) abandoned_after_micros: Option<u64>,
}

impl PartialRecord {
    pub(crate) fn from_sample(node_id: NodeId, compute_micros: u64) -> Self {
        Self { compute_micros: [(node_id, compute_micros)].into(), ..Self::default() }
    }

    pub(crate) fn sum_compute_micros(&self) -> u64 {
        self.compute_micros.values().sum()
    }
}

pub(crate) struct PartialRecords {
    records: Mutex<Cache<QueryId, PartialRecord>>,
    /// The nodes that have taken queries over from this one.
    later_drivers: Mutex<Cache<QueryId, NodeId>>,
    /// The queries whose records this node has yet to fetch, each with its previous driver.
    takeovers: Mutex<Vec<(QueryId, NodeId)>>,
    takeover_signal: Notify,
}

impl PartialRecords {
    pub(crate) fn new() -> Self {
        Self {
            records: Mutex::new(Cache::new(MAX_RECORD_COUNT)),
            later_drivers: Mutex::new(Cache::new(MAX_RECORD_COUNT)),
            takeovers: Mutex::default(),
            takeover_signal: Notify::new(),
        }
    }

    pub(crate) fn merge_record(&self, query_id: QueryId, other: PartialRecord) {
        let mut records = self.records.lock();
        let mut record = records.peek(&query_id).cloned().unwrap_or_default();
        for (node_id, micros) in other.compute_micros {
            let highest = record.compute_micros.entry(node_id).or_default();
            *highest = micros.max(*highest);
        }
        record.abandoned_after_micros =
            record.abandoned_after_micros.or(other.abandoned_after_micros);
        records.insert(query_id, record);
    }

    pub(crate) fn get_record(&self, query_id: QueryId) -> PartialRecord {
        self.records.lock().peek(&query_id).cloned().unwrap_or_default()
    }

    pub(crate) fn remove_record(&self, query_id: QueryId) -> PartialRecord {
        self.records.lock().remove(&query_id).map(|(_, record)| record).unwrap_or_default()
    }

    pub(crate) fn record_takeover(&self, query_id: QueryId, previous_driver: NodeId) {
        self.later_drivers.lock().remove(&query_id);
        self.takeovers.lock().push((query_id, previous_driver));
        self.takeover_signal.notify_one();
    }
}

impl Monitor {
    /// Fetches the partial record of each query that this node takes over, for as long as it runs.
    pub(crate) async fn fetch_partial_records(&self) {
        let (records, mut fetches) = (&self.history.partial_records, FuturesUnordered::new());
        loop {
            tokio::select! {
                () = records.takeover_signal.notified() => {}
                Some(()) = fetches.next() => continue,
            }
            let members = self.list_member_ids();
            for (query_id, previous_driver) in std::mem::take(&mut *records.takeovers.lock()) {
                for holder in list_successors(&members, previous_driver).chain([previous_driver]) {
                    fetches.push(self.fetch_partial_record(holder, query_id, previous_driver));
                }
            }
        }
    }

    async fn fetch_partial_record(
        &self,
        holder: NodeId,
        query_id: QueryId,
        previous_driver: NodeId,
    ) {
        let driver = self.history.get_node_id();
        let request = Request::TakePartialRecord { query_id, previous_driver, driver };
        if holder != driver
            && let Some(record) = self.ask_member(holder, &request).await
        {
            self.history.partial_records.merge_record(query_id, record);
        }
    }

    /// Answers [`Request::TakePartialRecord`]. The reply names this node if it has an account, so that
    /// `driver` goes on sampling that.
    pub(crate) fn release_partial_record(
        &self,
        query_id: QueryId,
        previous_driver: NodeId,
        driver: NodeId,
    ) -> PartialRecord {
        let (records, node_id) = (&self.history.partial_records, self.history.get_node_id());
        if previous_driver == node_id {
            records.later_drivers.lock().insert(query_id, driver);
        }
        if let Some((_, usage)) = self.node.list_usage().iter().find(|it| it.0 == query_id) {
            self.history.record_compute_time(query_id, node_id, usage.compute_micros);
        }
        self.history.get_partial_record(query_id)
    }

    /// Copies the partial records of `query_ids` to this node's successors.
    pub(crate) async fn replicate_partial_records(&self, query_ids: &[QueryId]) {
        if query_ids.is_empty() {
            return;
        }
        let records = query_ids.iter().map(|&id| (id, self.history.get_partial_record(id)));
        let request = Request::StorePartialRecords(records.collect());
        let members = self.list_member_ids();
        let successors = Vec::from_iter(list_successors(&members, self.history.get_node_id()));
        join_all(successors.iter().map(|&it| self.call_peer::<()>(it, &request, COPY_TIMEOUT)))
            .await;
    }

    /// Gives all members the final values of this node's accounts, which end with it.
    pub(crate) async fn send_last_accounts(&self) {
        let node_id = self.history.get_node_id();
        let records =
            Vec::from_iter(self.node.list_usage().into_iter().map(|(id, usage)| {
                (id, PartialRecord::from_sample(node_id, usage.compute_micros))
            }));
        if !records.is_empty() {
            let request = Request::StorePartialRecords(records);
            self.ask_members::<()>(&self.list_member_ids(), &request).await;
        }
    }

    /// Counts a query whose client has disconnected after `elapsed` in place of its outcome, or has its
    /// later driver do so.
    pub(crate) async fn count_abandoned_query(
        &self,
        query_id: QueryId,
        class: WorkloadClass,
        elapsed: Duration,
    ) {
        let later_driver =
            self.history.partial_records.later_drivers.lock().peek(&query_id).copied();
        if let Some(driver) = later_driver {
            let request = Request::AbandonQuery { query_id, class, elapsed };
            _ = self.call_peer::<()>(driver, &request, COLLECTION_TIMEOUT).await;
        } else if let Some(elapsed_micros) = self.history.mark_abandoned(query_id, elapsed) {
            self.replicate_partial_records(&[query_id]).await;
            self.history.count_abandonment(class, elapsed_micros);
        }
    }
}
