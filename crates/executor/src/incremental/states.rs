//! Holds the states of recurring queries, within a share of the scan cache's budget.
//!
//! They are not entries of that cache: it evicts a new entry first, and one shard holds too little.
//!
//! A state is also copied to the backup of its query, which continues from that copy if this node is
//! lost. A state names the rows that it includes, so one of any age gives an exact answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use datafusion::common::Result;
use metrics::counter;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_core::NodeId;
use shoal_planner::Recurrence;
use shoal_scan::ScanContext;

use super::graph::GraphState;
use super::recurrence::{GraphForm, RecurrenceTable, RecurringQuery};

/// States may take one part in this many of the cache.
const CACHE_SHARE_DIVISOR: u64 = 4;
/// The same for the output of one stage.
const STAGE_SHARE_DIVISOR: u64 = 16;
/// After this long, the ranges of a query have moved too far for its state to be found.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10 * 60);
const ENTRY_OVERHEAD_BYTES: u64 = 4 << 10;
/// A state is replicated at this interval, plus its size at [`REPLICATION_BYTES_PER_SECOND`].
const MIN_REPLICATION_INTERVAL: Duration = Duration::from_secs(30);
const REPLICATION_BYTES_PER_SECOND: u64 = 256 << 10;
/// The backup computes a larger state again.
const MAX_REPLICATED_BYTES: u64 = 16 << 20;
/// A replica does not replace a state that a run has left within this time.
const MIN_REPLACED_AGE: Duration = Duration::from_secs(15);

pub(crate) struct StateStore {
    context: Arc<ScanContext>,
    entries: Mutex<FxHashMap<u128, Entry>>,
}

struct Entry {
    /// `None` while a run has it.
    state: Option<GraphState>,
    size_bytes: u64,
    used_at: Instant,
    query: Arc<RecurringQuery>,
    /// Whether another node has computed the state.
    is_replica: bool,
    last_transfer: Option<LastTransfer>,
}

/// The last transfer of a state from this node.
struct LastTransfer {
    started_at: Instant,
    /// The other nodes of the query at that time.
    node_ids: Vec<NodeId>,
    /// Whether all of them have received the state.
    is_delivered: bool,
}

/// The state of a query on its way to another node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StateReplica {
    recurrence: Recurrence,
    form: GraphForm,
    /// `None` if the state is too large. The receiver then only learns that the query recurs.
    scans: Option<Bytes>,
}

/// A state that is due to be sent to `node_ids`.
pub(crate) struct StateTransfer {
    pub(crate) node_ids: Vec<NodeId>,
    pub(crate) state_key: u128,
    query: (Recurrence, GraphForm),
    state: Option<GraphState>,
}

impl StateTransfer {
    /// Returns the index key of the query, and its replica. It may take tens of milliseconds.
    pub(crate) fn encode_replica(self) -> Result<(u128, StateReplica)> {
        let (recurrence, form) = self.query;
        let scans = self.state.as_ref().map(GraphState::encode_scans).transpose()?;
        Ok((recurrence.key, StateReplica { recurrence, form, scans }))
    }
}

/// Returns the most that the state of one stage may hold.
pub(super) fn get_max_output_bytes(context: &ScanContext) -> usize {
    (context.get_cache_capacity() / STAGE_SHARE_DIVISOR) as usize
}

impl StateStore {
    pub(crate) fn new(context: Arc<ScanContext>) -> Self {
        Self { context, entries: Mutex::default() }
    }

    /// Returns the state of `key`, which stays charged until it is replaced or removed.
    pub(super) fn take_state(&self, key: u128) -> Option<GraphState> {
        self.entries.lock().get_mut(&key)?.state.take()
    }

    pub(super) fn insert_state(&self, query: &Arc<RecurringQuery>, state: GraphState) {
        self.insert_entry(query, state, false);
    }

    /// Stores `replica` for its query in `recurrences`, unless this node evaluates that itself.
    pub(crate) fn insert_replica(
        &self,
        recurrences: &RecurrenceTable,
        replica: StateReplica,
    ) -> Result<()> {
        let StateReplica { recurrence, form, scans } = replica;
        let (query, state) =
            (recurrences.find_query(&recurrence), scans.map(GraphState::decode_scans).transpose()?);
        let is_current = |it: &Entry| !it.is_replica && it.used_at.elapsed() < MIN_REPLACED_AGE;
        if !self.entries.lock().get(&query.state_key).is_some_and(is_current)
            && let Some(_lock) = query.start_replacement(recurrence, form, state.is_some())
            && let Some(state) = state
        {
            counter!("shoal_incremental_replicas_total").increment(1);
            self.insert_entry(&query, state, true);
        }
        Ok(())
    }

    fn insert_entry(&self, query: &Arc<RecurringQuery>, state: GraphState, is_replica: bool) {
        let size_bytes = ENTRY_OVERHEAD_BYTES + state.get_memory_bytes() as u64;
        let (state, query, used_at) = (Some(state), Arc::clone(query), Instant::now());
        let mut entries = self.entries.lock();
        let earlier = entries.remove(&query.state_key);
        let has_grown = earlier.as_ref().is_none_or(|it| size_bytes > it.size_bytes + (1 << 20));
        let last_transfer = earlier.and_then(|it| it.last_transfer);
        entries.insert(
            query.state_key,
            Entry { state, size_bytes, used_at, query, is_replica, last_transfer },
        );
        drop(entries);
        if has_grown {
            self.evict_states();
        }
    }

    /// Returns the states whose nodes have changed, and those that are changed or undelivered at the
    /// end of their interval.
    /// `list_nodes` returns the other nodes that should have the query of a recurrence key.
    pub(crate) fn take_due_transfers(
        &self,
        list_nodes: impl Fn(u128) -> Vec<NodeId>,
    ) -> Vec<StateTransfer> {
        let now = Instant::now();
        let take_transfer = |entry: &mut Entry| {
            let state = entry.state.as_ref().filter(|_| !entry.is_replica)?;
            let query = entry.query.describe_query();
            let node_ids = list_nodes(query.0.key);
            let size_bytes = entry.size_bytes.min(MAX_REPLICATED_BYTES);
            let delay = Duration::from_secs(size_bytes / REPLICATION_BYTES_PER_SECOND);
            let is_due = entry.last_transfer.as_ref().is_none_or(|last| {
                node_ids != last.node_ids
                    || (entry.used_at > last.started_at || !last.is_delivered)
                        && now - last.started_at >= MIN_REPLICATION_INTERVAL + delay
            });
            let state = is_due.then(|| state.copy_scans())?;
            let (state_key, is_delivered) = (entry.query.state_key, node_ids.is_empty());
            entry.last_transfer =
                Some(LastTransfer { started_at: now, node_ids: node_ids.clone(), is_delivered });
            let state =
                Some(state).filter(|it| it.get_memory_bytes() as u64 <= MAX_REPLICATED_BYTES);
            (!node_ids.is_empty()).then_some(StateTransfer { node_ids, state_key, query, state })
        };
        self.entries.lock().values_mut().filter_map(take_transfer).collect()
    }

    /// Records that all nodes of the last transfer of `state_key` have received it.
    pub(crate) fn record_delivery(&self, state_key: u128) {
        let mut entries = self.entries.lock();
        if let Some(last) = entries.get_mut(&state_key).and_then(|it| it.last_transfer.as_mut()) {
            last.is_delivered = true;
        }
    }

    pub(super) fn remove_state(&self, key: u128) {
        self.entries.lock().remove(&key);
    }

    /// Removes the idle states, and then those that save the least for their size, until the rest
    /// fits. A replica saves nothing until it is used. Call it regularly, because the cache's capacity changes.
    pub(crate) fn evict_states(&self) {
        let limit_bytes = self.context.get_cache_capacity() / CACHE_SHARE_DIVISOR;
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        let idle = entries.extract_if(|_, entry| now - entry.used_at > IDLE_TIMEOUT);
        idle.for_each(|(_, entry)| entry.query.record_expiry());
        let mut total_bytes: u64 = entries.values().map(|entry| entry.size_bytes).sum();
        let rank_entry =
            |it: &Entry| (!it.is_replica, it.query.estimate_benefit(now) / it.size_bytes as f32);
        while total_bytes > limit_bytes
            && let ranks = entries.iter().map(|(key, entry)| (rank_entry(entry), key, entry))
            && let Some((_, &key, entry)) = ranks.reduce(|a, b| if b.0 < a.0 { b } else { a })
        {
            total_bytes -= entry.size_bytes;
            counter!("shoal_incremental_evictions_total").increment(1);
            match entry.is_replica {
                true => entry.query.record_expiry(),
                false => entry.query.record_eviction(),
            }
            entries.remove(&key);
        }
        self.context.set_reserved_cache_bytes(total_bytes);
    }
}
