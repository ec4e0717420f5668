//! Runs identical queries once.
//!
//! Each query pins its tables, passes its grants and is bound. Of those that then have one key, the
//! *leader* is planned, admitted and run as usual. A *follower* is accepted with its own ID and a copy
//! of the leader's graph, and its driver commits the leader's outcome instead of running that graph.
//! If the leader ends without an outcome that holds for others, one follower runs in its place. Each
//! follower that fails too is replaced by two, so the time in which all fail is logarithmic.
//!
//! No answer depends on who leads: a failure here only makes several queries run.

mod key;
mod peers;

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use itertools::Either;
use metrics::counter;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use shoal_cluster::Cluster;
use shoal_core::{Error, NodeId, QueryGraph, Tasks};
use shoal_ledger::{Manifest, Outcome, QueryHeader};
use shoal_scheduler::{Event, Progress};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard, Semaphore, watch};

pub(crate) use self::key::derive_sharing_key;
use self::peers::RemoteState;
use crate::control::{ControlHandle, Follower};
use crate::memory::plans::estimate_graph_bytes;

/// A query that scans less is not worth a request to other nodes, unless it has followers.
const MIN_ANNOUNCED_BYTES: u64 = 32 << 20;
/// Exceeds a leader's wait for admission and its probation. A query then follows another node's leader
/// regardless, and no longer replaces one of this node that has failed.
const LEADER_ADMISSION_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_ENTRY_BYTES: u64 = 2 << 10;
const TYPICAL_ENTRY_BYTES: u64 = 32 << 10;
/// A miss makes one more node run a query.
const REMEMBERED_LEADER_COUNT: usize = 8192;

pub(crate) struct QuerySharing {
    node_id: NodeId,
    cluster: Cluster,
    control: ControlHandle,
    entries: Mutex<Entries>,
    /// For the keys that hash to this node, the node that last claimed each.
    leaders: Mutex<Cache<u128, NodeId>>,
}

struct Entries {
    unfinished: HashMap<u128, Weak<Entry>>,
    /// Each with its size. A key names immutable snapshots, so no result becomes stale.
    finished: Cache<u128, (Arc<Entry>, u64), EntryWeighter>,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<u128, (Arc<Entry>, u64)> for EntryWeighter {
    fn weight(&self, _: &u128, (_, size_bytes): &(Arc<Entry>, u64)) -> u64 {
        MIN_ENTRY_BYTES + size_bytes
    }
}

/// The queries of one key at this node.
pub(crate) struct Entry {
    /// Held by a leader until it is admitted or refused. Followers bypass admission, so they wait for that.
    admission: Arc<AsyncMutex<()>>,
    /// Held by the query that runs, or that waits for another node.
    execution: Arc<AsyncMutex<()>>,
    /// Lets followers run beside the holder of `execution`. It has a permit for each that has failed.
    extra_runs: Semaphore,
    /// Set once a leader is admitted.
    graph: OnceLock<QueryGraph>,
    /// Set once a leader is planned, if its graph only returns constant rows.
    constant_graph: OnceLock<QueryGraph>,
    state: watch::Sender<State>,
}

impl Default for Entry {
    fn default() -> Self {
        let (admission, execution, graph, constant_graph, state) = Default::default();
        Self { admission, execution, extra_runs: Semaphore::new(0), graph, constant_graph, state }
    }
}

#[derive(Clone, Default)]
enum State {
    #[default]
    Idle,
    Running,
    Finished(Arc<Manifest>),
    /// Its leader got the busy error, and so do the queries that waited for its admission.
    Refused(Error),
    /// The result is in files, which expire with the query that wrote them.
    TooLarge,
}

/// What a query does about the others of its key.
#[derive(Default)]
pub(crate) enum Role {
    #[default]
    Independent,
    Leader(Leadership),
    /// It keeps the entry, with its graph, until its driver waits there.
    Follower {
        key: u128,
        _entry: Arc<Entry>,
    },
    /// It has waited for a leader that was refused. If each led in turn, the last would wait for all.
    Refused(Error),
}

pub(crate) struct Leadership {
    admission: Option<OwnedMutexGuard<()>>,
    execution: Execution,
}

/// The right to run the queries of one key at this node.
struct Execution {
    sharing: Arc<QuerySharing>,
    key: u128,
    entry: Arc<Entry>,
    _guard: OwnedMutexGuard<()>,
}

impl QuerySharing {
    pub(crate) fn new(cluster: Cluster, control: ControlHandle, capacity_bytes: u64) -> Self {
        let entry_count = capacity_bytes.div_ceil(TYPICAL_ENTRY_BYTES) as usize;
        let finished = Cache::with_weighter(entry_count, capacity_bytes, EntryWeighter);
        Self {
            node_id: cluster.get_local_member().id,
            cluster,
            control,
            entries: Mutex::new(Entries { unfinished: HashMap::new(), finished }),
            leaders: Mutex::new(Cache::new(REMEMBERED_LEADER_COUNT)),
        }
    }

    /// Sets the `role` of a query that is bound, and returns its graph if it need not be planned.
    pub(crate) async fn join_queries(
        self: &Arc<Self>,
        key: u128,
        role: &mut Role,
    ) -> Option<QueryGraph> {
        let (entry, started_at) = (self.open_entry(key), Instant::now());
        let admission = match entry.graph.get() {
            None if !entry.is_too_large() => Some(Arc::clone(&entry.admission).lock_owned().await),
            _ => None,
        };
        if entry.is_too_large() {
            return None;
        }
        if let State::Refused(error) = &*entry.state.borrow() {
            *role = Role::Refused(error.clone());
            return None;
        }
        if let Some(graph) = entry.graph.get() {
            *role = Role::Follower { key, _entry: Arc::clone(&entry) };
            return Some(graph.clone());
        } else if let Some(graph) = entry.constant_graph.get() {
            return Some(graph.clone());
        } else if started_at.elapsed() > LEADER_ADMISSION_TIMEOUT {
            // The leaders fail slowly, as in an outage. If each query led in turn, the last would wait for all.
            return None;
        }
        let _guard = Arc::clone(&entry.execution).try_lock_owned().ok()?;
        let execution = Execution { sharing: Arc::clone(self), key, entry, _guard };
        *role = Role::Leader(Leadership { admission: Some(admission?), execution });
        None
    }

    /// Gives each of `followers` an outcome, or its turn to run.
    pub(crate) async fn serve_followers(
        self: Arc<Self>,
        mut followers: UnboundedReceiver<Follower>,
    ) {
        while let Some(follower) = followers.recv().await {
            tokio::spawn(Arc::clone(&self).follow_leader(follower));
        }
    }

    async fn follow_leader(self: Arc<Self>, follower: Follower) {
        let Follower { query_id, key, graph, mut own_outcome } = follower;
        let entry = self.open_entry(key);
        // After a takeover, no query of this node may have planned it.
        entry.graph.get_or_init(|| Arc::unwrap_or_clone(graph));
        let wait_for_turn = async {
            let entry = Arc::clone(&entry);
            let _guard = Arc::clone(&entry.execution).lock_owned().await;
            let execution = Execution { sharing: Arc::clone(&self), key, entry, _guard };
            let mut leader = None;
            while execution.is_running_elsewhere(&mut leader).await {}
            execution
        };
        let _turn = tokio::select! {
            execution = wait_for_turn => Either::Left(execution),
            permit = entry.extra_runs.acquire() => Either::Right(permit),
            _ = &mut own_outcome => return,
        };
        let state = entry.state.borrow().clone();
        if let State::Finished(manifest) = state {
            counter!("shoal_queries_shared_total").increment(1);
            let outcome = Some(manifest.outcome.clone());
            return self.control.send_event(Event::SharedOutcome(query_id, outcome));
        }
        self.control.send_event(Event::SharedOutcome(query_id, None));
        if let Ok(Ok(manifest)) = own_outcome.await {
            let has_failed = matches!(manifest.outcome, Outcome::Failed(_));
            self.publish_outcome(key, &entry, manifest);
            entry.extra_runs.add_permits(has_failed.into());
        }
    }

    fn publish_outcome(&self, key: u128, entry: &Arc<Entry>, manifest: Arc<Manifest>) {
        let (state, size_bytes) = match &manifest.outcome {
            Outcome::Succeeded(result) if !result.files.is_empty() => (State::TooLarge, None),
            Outcome::Succeeded(result) => {
                let QueryHeader { sql, parameters, .. } = &manifest.header;
                let text_bytes: usize = parameters.iter().chain([sql]).map(String::len).sum();
                let result_bytes = (result.inline.len() + text_bytes) as u64;
                let size_bytes =
                    entry.graph.get().map(|it| estimate_graph_bytes(it) + result_bytes);
                (State::Finished(manifest), size_bytes)
            }
            // Classes 21 and 22 are errors of the rows, which any run would meet.
            Outcome::Failed(error) if matches!(&error.kind.get_sqlstate()[..2], "21" | "22") => {
                (State::Finished(manifest), None)
            }
            Outcome::Failed(_) | Outcome::Cancelled(_) => return,
        };
        let retained = match state {
            State::TooLarge => {
                let state = watch::Sender::new(State::TooLarge);
                Some((Arc::new(Entry { state, ..Entry::default() }), 0))
            }
            _ => size_bytes.map(|size_bytes| (Arc::clone(entry), size_bytes)),
        };
        entry.state.send_replace(state);
        let mut entries = self.entries.lock();
        entries.unfinished.remove(&key);
        if let Some(retained) = retained {
            entries.finished.insert(key, retained);
        }
    }

    fn open_entry(&self, key: u128) -> Arc<Entry> {
        let mut entries = self.entries.lock();
        entries.find_entry(key).unwrap_or_else(|| {
            let entry = Arc::default();
            entries.unfinished.retain(|_, entry| entry.strong_count() > 0);
            entries.unfinished.insert(key, Arc::downgrade(&entry));
            entry
        })
    }
}

impl Entries {
    fn find_entry(&self, key: u128) -> Option<Arc<Entry>> {
        let finished = self.finished.get(&key).map(|(entry, _)| Arc::clone(entry));
        finished.or_else(|| self.unfinished.get(&key)?.upgrade())
    }
}

impl Entry {
    fn is_too_large(&self) -> bool {
        matches!(*self.state.borrow(), State::TooLarge)
    }

    /// Does nothing once the entry has its final state.
    fn set_running(&self, is_running: bool) {
        self.state.send_if_modified(|state| {
            let is_open = matches!(state, State::Idle | State::Running);
            if is_open {
                *state = if is_running { State::Running } else { State::Idle };
            }
            is_open
        });
    }
}

impl Role {
    /// Lets the queries that wait for this leader run its constant `graph` themselves. That costs about
    /// as little as following, and their write does not have to wait for the leader's.
    pub(crate) fn publish_constant_graph(&mut self, graph: &QueryGraph) {
        if let Self::Leader(Leadership { admission, execution }) = self {
            _ = execution.entry.constant_graph.set(graph.clone());
            *admission = None;
        }
    }

    /// Makes a leader, which has planned `graph`, a follower if another node has run or is running it.
    /// The query times out at `deadline`.
    pub(crate) async fn defer_to_peers(self, graph: &QueryGraph, deadline: Instant) -> Self {
        let Self::Leader(Leadership { execution, .. }) = &self else { return self };
        let Execution { entry, key, .. } = execution;
        let scanned_bytes = graph.list_expected_stages().map(|stage| match &stage.tasks {
            Tasks::Scan(tasks) => tasks.iter().map(|task| task.cost_bytes).sum(),
            Tasks::Buckets(_) => 0,
        });
        if entry.constant_graph.get().is_some()
            || scanned_bytes.sum::<u64>() < MIN_ANNOUNCED_BYTES && Arc::strong_count(entry) == 1
        {
            return self;
        }
        // Followers bypass admission, so this one waits for the leader's.
        let (mut leader, mut state) = (None, RemoteState::Unadmitted);
        let deadline = deadline.min(Instant::now() + LEADER_ADMISSION_TIMEOUT);
        while matches!(state, RemoteState::Unadmitted) && Instant::now() < deadline {
            state = execution.sharing.find_remote_leader(*key, entry, &mut leader).await;
        }
        match state {
            RemoteState::Absent => return self,
            RemoteState::Refused(error) => {
                self.record_refusal(&error);
                return Self::Refused(error);
            }
            RemoteState::Unadmitted | RemoteState::Running => _ = entry.graph.set(graph.clone()),
            RemoteState::Finished(manifest) => {
                _ = entry.graph.set(graph.clone());
                execution.publish_outcome(manifest);
            }
        }
        Self::Follower { key: *key, _entry: Arc::clone(entry) }
    }

    /// Returns the value of [`QueryHeader::followed_key`].
    pub(crate) fn get_followed_key(&self) -> Option<[u8; 16]> {
        if let Self::Follower { key, .. } = self { Some(key.to_be_bytes()) } else { None }
    }

    /// Passes the busy `error` of a leader to the queries that wait for it. Later ones get a new entry.
    pub(crate) fn record_refusal(&self, error: &Error) {
        if let Self::Leader(Leadership { execution, admission: Some(_) }) = self {
            execution.entry.state.send_replace(State::Refused(error.clone()));
            execution.sharing.entries.lock().unfinished.remove(&execution.key);
        }
    }

    /// Takes the answer to the submission of `header` and `graph`. A leader then lets others follow.
    pub(crate) fn record_submission(
        self,
        header: &QueryHeader,
        graph: &QueryGraph,
        progress: &Progress,
    ) {
        let Self::Leader(Leadership { execution, admission: _admission }) = self else {
            return;
        };
        // Another plan, on other snapshots, may have won the ID of a keyed query.
        let accepted = progress.get_header();
        if (accepted.accepted_by, accepted.priority) != (header.accepted_by, header.priority) {
            return;
        }
        _ = execution.entry.graph.set(graph.clone());
        // It ends the polls of the peers that wait for the admission.
        execution.entry.state.send_modify(|_| {});
        if let Progress::Finished(manifest) = progress {
            return execution.publish_outcome(Arc::clone(manifest));
        }
        let query_id = accepted.query_id;
        tokio::spawn(async move {
            if let Ok(manifest) = execution.sharing.control.wait_for_outcome(query_id).await {
                execution.publish_outcome(manifest);
            }
        });
    }
}

impl Execution {
    /// Waits briefly for the outcome of another node's query, and publishes it. `leader` is that node.
    async fn is_running_elsewhere(&self, leader: &mut Option<NodeId>) -> bool {
        if !matches!(*self.entry.state.borrow(), State::Idle) {
            return false;
        }
        match self.sharing.find_remote_leader(self.key, &self.entry, leader).await {
            RemoteState::Absent | RemoteState::Refused(_) => return false,
            RemoteState::Unadmitted | RemoteState::Running => return true,
            RemoteState::Finished(manifest) => self.publish_outcome(manifest),
        }
        false
    }

    fn publish_outcome(&self, manifest: Arc<Manifest>) {
        self.sharing.publish_outcome(self.key, &self.entry, manifest);
    }
}

impl Drop for Execution {
    fn drop(&mut self) {
        self.entry.set_running(false);
    }
}
