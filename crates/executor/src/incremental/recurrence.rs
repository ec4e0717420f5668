//! Recognises the runs of one query, and decides whether this node evaluates them.
//!
//! It decides only where a query runs, so a lost entry or a collision costs only time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use shoal_core::TestSwitch;
use shoal_planner::Recurrence;
use tokio::sync::{Mutex as AsyncMutex, MutexGuard, Semaphore, SemaphorePermit, watch};

use super::catch_ups::{CatchUp, CatchUpQueue};
use super::file_sets::{FileHistory, FileSet};
use super::jobs::RUN_TIMEOUT;

const KEY_COUNT: usize = 32 << 10;
/// Queries with one key differ in their time ranges.
const MAX_QUERIES_PER_KEY: usize = 8;
/// The count of a query's sightings decays to 1/e in this time.
const SIGHTING_DECAY_TIME: Duration = Duration::from_secs(120);
/// A state makes this node read and cache columns that other nodes have, at its first run and after
/// each compaction. Only a query with this count repays that: see `journal/incremental-states.md`.
const MIN_SIGHTING_COUNT: f32 = 8.0;
/// The same for a query that has a state.
const MIN_CONTINUED_SIGHTING_COUNT: f32 = 5.0;
/// A backup starts a first run after this many, if the evaluator's state is too large to replicate.
/// One late reply of the evaluator causes fewer.
const INHERITED_SIGHTING_COUNT: f32 = 2.5;
/// A run has one thread. The cluster answers sooner than runs that take longer on average.
const MAX_MEAN_COMPUTE_TIME: Duration = Duration::from_millis(250);
/// A longer run that could use no state saves the cluster nothing, and has only one thread.
const MAX_REBUILD_TIME: Duration = Duration::from_millis(50);
/// It takes this many other runs to repay such a *rebuild*, or a later run in the background.
const RUNS_PER_REBUILD: u32 = 3;
/// Three rebuilds in a row are tolerated, as after the compactions of joined tables.
const MAX_OWED_RUN_COUNT: u32 = 3 * RUNS_PER_REBUILD;
/// The query's form causes them, so its first exclusion is as long as after this many failures.
const FAILURES_PER_REBUILD_EXCLUSION: u32 = 5;
/// The compute time beyond the mean that is tolerated, as for a compaction.
const MAX_EXCESS_TIME: Duration = Duration::from_secs(3);
/// The cluster answers a viewer whose run would end later. Until then waiting is better: a full run
/// after a compaction also has to load the new files, and takes threads from all other queries.
const MAX_EXPECTED_WAIT: Duration = Duration::from_millis(1200);
/// How long a query is left to the cluster after its first failure. It doubles with each further one.
const MIN_EXCLUSION_TIME: Duration = Duration::from_secs(15);
/// The same as a multiple of the CPU time that the failure has wasted, if that is longer.
const EXCLUSION_TIME_PER_WASTED_TIME: u32 = 50;
const MAX_EXCLUSION_TIME: Duration = Duration::from_secs(3600);
const MAX_EXCLUSION_DOUBLINGS: u32 = 7;
/// Earlier failures no longer count after this long without an exclusion.
const FAILURE_EXPIRY_TIME: Duration = Duration::from_secs(600);
/// An eviction wastes one part in this many of the state's compute time, as memory may be short briefly.
const EVICTION_DISCOUNT: u32 = 10;
/// A first run waits for its input for about two thirds of its time.
const THREADS_PER_FIRST_RUN: usize = 2;
/// Those of a dashboard arrive together.
const MAX_UNFINISHED_FIRST_RUNS: usize = 8;

/// The queries whose keys hash to this node.
pub(crate) struct RecurrenceTable {
    queries: Cache<u128, Arc<Mutex<Vec<Arc<RecurringQuery>>>>>,
    permits: Arc<Permits>,
}

struct Permits {
    unfinished_first_runs: Semaphore,
    running_first_runs: Semaphore,
    catch_ups: CatchUpQueue,
}

/// The runs that have one key, and whose time ranges follow each other closely.
pub(crate) struct RecurringQuery {
    /// The key of its state in the [`super::StateStore`].
    pub(super) state_key: u128,
    history: Mutex<QueryHistory>,
    run_lock: AsyncMutex<()>,
    /// The start and the expected end of the run in progress.
    current_run: watch::Sender<Option<(Instant, Instant)>>,
    permits: Arc<Permits>,
}

/// The graph that an evaluator asks for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum GraphForm {
    /// See [`shoal_planner::SplitOptions::for_incremental_run`].
    Incremental,
    /// The cluster's graph, in which the result index covers most of a large scan.
    Indexed,
}

struct QueryHistory {
    form: GraphForm,
    recurrence: Recurrence,
    seen_at: Instant,
    sighting_count: f32,
    /// Whether this node has a state, which may be a replica.
    has_state: bool,
    /// The least `sighting_count` at the next sighting, after another node has sent its state.
    inherited_count: f32,
    files: FileHistory,
    /// The compute time of recent runs in the foreground.
    run_time: Duration,
    catch_up_time: Option<Duration>,
    /// The compute time of the run that created the state on this node.
    build_time: Duration,
    /// The number of [`QueuedRun`]s.
    queued_count: u32,
    excess_time: Duration,
    owed_run_count: u32,
    failure_count: u32,
    excluded_until: Instant,
}

/// A run that waits for earlier ones of its query.
struct QueuedRun<'a>(&'a RecurringQuery);

/// The exclusive right to change the state of a query. Dropping it counts as a failure, unless
/// [`Self::record_success`] was called.
pub(super) struct RunGuard<'a> {
    query: &'a RecurringQuery,
    /// What the run has used so far. A failure is not charged for its waits, which an overload causes.
    pub(super) cpu_time: Arc<Mutex<Duration>>,
    is_successful: bool,
    started_at: Instant,
    files: FileSet,
    catch_up: Option<CatchUp<'a>>,
    first_run_permits: Vec<SemaphorePermit<'a>>,
    _lock: MutexGuard<'a, ()>,
}

impl RecurrenceTable {
    pub(crate) fn new(thread_count: usize) -> Self {
        let permits = Permits {
            unfinished_first_runs: Semaphore::new(MAX_UNFINISHED_FIRST_RUNS),
            running_first_runs: Semaphore::new(thread_count.div_ceil(THREADS_PER_FIRST_RUN)),
            catch_ups: CatchUpQueue::new(thread_count),
        };
        Self { queries: Cache::new(KEY_COUNT), permits: permits.into() }
    }

    /// Counts a run of `recurrence`, and returns the graph that its driver should send, if any.
    pub(crate) fn record_sighting(&self, recurrence: Recurrence) -> Option<GraphForm> {
        let (query, now) = (self.find_query(&recurrence), Instant::now());
        let mut history = query.history.lock();
        history.sighting_count =
            history.count_sightings(now).max(std::mem::take(&mut history.inherited_count)) + 1.0;
        (history.recurrence, history.seen_at) = (recurrence, now);
        // A run that is overdue is expected to need as long again.
        let remaining_time = query
            .current_run
            .borrow()
            .map_or(Duration::ZERO, |(start, end)| if now < end { end - now } else { now - start });
        let is_blocked =
            remaining_time + history.run_time * history.queued_count > MAX_EXPECTED_WAIT;
        let can_run = match history.has_state {
            true => history.sighting_count >= MIN_CONTINUED_SIGHTING_COUNT,
            false => {
                history.sighting_count >= MIN_SIGHTING_COUNT
                    && self.permits.unfinished_first_runs.available_permits() > 0
            }
        };
        let is_offered = TestSwitch::ForceIncremental.is_enabled()
            || can_run && now >= history.excluded_until && !is_blocked;
        is_offered.then_some(history.form)
    }

    /// Returns the query to which `recurrence` belongs, and creates it if there is none.
    pub(crate) fn find_query(&self, recurrence: &Recurrence) -> Arc<RecurringQuery> {
        let create_list = || Ok::<_, std::convert::Infallible>(Arc::default());
        let Ok(queries) = self.queries.get_or_insert_with(&recurrence.key, create_list);
        let mut queries = queries.lock();
        let index = queries.iter().position(|it| it.history.lock().recurrence.is_near(recurrence));
        let query = match index {
            Some(index) => queries.remove(index),
            None => Arc::new(RecurringQuery::new(recurrence.clone(), &self.permits)),
        };
        queries.truncate(MAX_QUERIES_PER_KEY - 1);
        queries.insert(0, Arc::clone(&query));
        query
    }
}

impl QueryHistory {
    fn count_sightings(&self, now: Instant) -> f32 {
        let idle_time = now.saturating_duration_since(self.seen_at);
        self.sighting_count * (-idle_time.div_duration_f32(SIGHTING_DECAY_TIME)).exp()
    }
}

impl RecurringQuery {
    fn new(recurrence: Recurrence, permits: &Arc<Permits>) -> Self {
        let history = QueryHistory {
            form: GraphForm::Incremental,
            recurrence,
            seen_at: Instant::now(),
            sighting_count: 0.0,
            has_state: false,
            inherited_count: 0.0,
            files: FileHistory::default(),
            run_time: Duration::ZERO,
            catch_up_time: None,
            build_time: Duration::ZERO,
            queued_count: 0,
            excess_time: Duration::ZERO,
            owed_run_count: 0,
            failure_count: 0,
            excluded_until: Instant::now(),
        };
        Self {
            state_key: rand::random(),
            history: history.into(),
            run_lock: AsyncMutex::new(()),
            current_run: watch::Sender::new(None),
            permits: Arc::clone(permits),
        }
    }

    /// Returns the CPU-seconds that the state is expected to save in [`SIGHTING_DECAY_TIME`].
    pub(super) fn estimate_benefit(&self, now: Instant) -> f32 {
        let history = self.history.lock();
        history.count_sightings(now) * history.build_time.max(MAX_REBUILD_TIME).as_secs_f32()
    }

    pub(super) fn record_expiry(&self) {
        self.history.lock().has_state = false;
    }

    /// It counts as a failure. Otherwise the queries whose states do not fit would be built in turn.
    pub(super) fn record_eviction(&self) {
        let build_time = self.history.lock().build_time;
        self.record_failure(build_time / EVICTION_DISCOUNT);
    }

    /// Returns what identifies the query and its graph at another node.
    pub(super) fn describe_query(&self) -> (Recurrence, GraphForm) {
        let history = self.history.lock();
        (history.recurrence.clone(), history.form)
    }

    /// Returns the right to replace the state by another node's, unless a run is in progress.
    /// Without `has_state`, that node has only announced the query.
    pub(super) fn start_replacement(
        &self,
        recurrence: Recurrence,
        form: GraphForm,
        has_state: bool,
    ) -> Option<MutexGuard<'_, ()>> {
        let (lock, mut history) = (self.run_lock.try_lock().ok()?, self.history.lock());
        (history.recurrence, history.form) = (recurrence, form);
        history.has_state |= has_state;
        history.inherited_count =
            MIN_SIGHTING_COUNT - if has_state { 0.0 } else { INHERITED_SIGHTING_COUNT };
        Some(lock)
    }

    /// Leaves the query to the cluster for some time.
    pub(crate) fn record_failure(&self, wasted_time: Duration) {
        let mut history = self.history.lock();
        let factor = 1 << history.failure_count.min(MAX_EXCLUSION_DOUBLINGS);
        let exclusion_time = MIN_EXCLUSION_TIME.max(wasted_time * EXCLUSION_TIME_PER_WASTED_TIME);
        history.excluded_until = Instant::now() + (exclusion_time * factor).min(MAX_EXCLUSION_TIME);
        history.failure_count = history.failure_count.saturating_add(1);
        history.has_state = false;
        (history.excess_time, history.owed_run_count) = (Duration::ZERO, 0);
    }

    /// Returns once a viewer that arrived at `arrived_at` should no longer wait for the query.
    pub(crate) async fn wait_for_release(&self, arrived_at: Instant) {
        let is_late = |run: &Option<(Instant, Instant)>| {
            run.is_some_and(|(_, end)| end > arrived_at + MAX_EXPECTED_WAIT)
                && !TestSwitch::ForceIncremental.is_enabled()
        };
        _ = self.current_run.subscribe().wait_for(is_late).await;
    }

    /// Waits for the earlier runs, unless one is expected to end too late. It also returns `None` if
    /// `files` are [outdated](super::file_sets). A first run starts in the background.
    pub(super) async fn start_run(&self, files: FileSet) -> Option<RunGuard<'_>> {
        let (arrived_at, _queued) = (Instant::now(), QueuedRun::new(self));
        let _lock = tokio::select! {
            biased;
            lock = self.run_lock.lock() => lock,
            () = self.wait_for_release(arrived_at) => return None,
        };
        drop(_queued);
        let (mut first_run_permits, started_at) = (Vec::new(), Instant::now());
        let expected_time = {
            let history = self.history.lock();
            if TestSwitch::ForceIncremental.is_enabled() {
                history.run_time
            } else if started_at < history.excluded_until || history.files.is_outdated(&files) {
                return None;
            } else if history.has_state {
                history.run_time
            } else {
                first_run_permits.push(self.permits.unfinished_first_runs.try_acquire().ok()?);
                RUN_TIMEOUT
            }
        };
        self.current_run.send_replace(Some((started_at, started_at + expected_time)));
        let mut run = RunGuard {
            query: self,
            cpu_time: Arc::default(),
            is_successful: false,
            started_at,
            files,
            catch_up: None,
            first_run_permits,
            _lock,
        };
        if run.is_first_run() {
            run.first_run_permits.extend(self.permits.running_first_runs.acquire().await);
        }
        Some(run)
    }
}

impl<'a> QueuedRun<'a> {
    fn new(query: &'a RecurringQuery) -> Self {
        query.history.lock().queued_count += 1;
        Self(query)
    }
}

impl Drop for QueuedRun<'_> {
    fn drop(&mut self) {
        self.0.history.lock().queued_count -= 1;
    }
}

impl RunGuard<'_> {
    pub(super) fn is_first_run(&self) -> bool {
        !self.first_run_permits.is_empty()
    }

    /// Returns the files that the state lacks. A first run opens its files as it reaches them.
    pub(super) fn find_new_files(&self) -> FileSet {
        match self.is_first_run() {
            true => FileSet::default(),
            false => self.query.history.lock().files.find_new_files(&self.files),
        }
    }

    pub(super) fn is_in_background(&self) -> bool {
        self.is_first_run() || self.catch_up.is_some()
    }

    /// Releases the drivers for which the run would end too late, and waits for a permit.
    pub(super) async fn start_catch_up(&mut self) {
        let previous_time = self.query.history.lock().catch_up_time;
        let catch_up = self.query.permits.catch_ups.add_catch_up(previous_time);
        self.query.current_run.send_replace(Some((self.started_at, catch_up.expected_end)));
        self.catch_up.insert(catch_up).acquire_permit().await;
    }

    pub(super) fn request_indexed_graph(&self) {
        self.query.history.lock().form = GraphForm::Indexed;
    }

    /// Returns whether the state is worth keeping.
    pub(super) fn record_success(&mut self, compute_time: Duration, is_reused: bool) -> bool {
        let mut history = self.query.history.lock();
        if history.excluded_until.elapsed() > FAILURE_EXPIRY_TIME {
            history.failure_count = 0;
        }
        history.files.record_run(std::mem::take(&mut self.files), self.catch_up.is_some());
        if let Some(catch_up) = &self.catch_up {
            history.catch_up_time = catch_up.record_end();
        } else if !self.is_first_run() {
            // A run that reads a new commit waits for the store. Those that queue behind it do not.
            history.run_time = (history.run_time + compute_time) / 2;
        }
        if std::mem::replace(&mut history.has_state, true) {
            history.excess_time =
                (history.excess_time + compute_time).saturating_sub(MAX_MEAN_COMPUTE_TIME);
            let is_rebuild = !is_reused && compute_time > MAX_REBUILD_TIME
                || self.is_in_background() && !TestSwitch::ForceIncremental.is_enabled();
            history.owed_run_count = match is_rebuild {
                true => history.owed_run_count + RUNS_PER_REBUILD,
                false => history.owed_run_count.saturating_sub(1),
            };
        } else {
            history.build_time = history.build_time.max(compute_time);
        }
        let is_rebuilt_often = history.owed_run_count > MAX_OWED_RUN_COUNT;
        if is_rebuilt_often {
            history.failure_count = history.failure_count.max(FAILURES_PER_REBUILD_EXCLUSION);
        }
        self.is_successful = history.excess_time <= MAX_EXCESS_TIME && !is_rebuilt_often;
        self.is_successful
    }
}

impl Drop for RunGuard<'_> {
    fn drop(&mut self) {
        if !self.is_successful {
            self.query.record_failure(*self.cpu_time.lock());
        }
        self.query.current_run.send_replace(None);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    async fn create_state(table: &RecurrenceTable) -> Arc<RecurringQuery> {
        while table.record_sighting(Recurrence::default()).is_none() {}
        let query = table.find_query(&Recurrence::default());
        let mut run = query.start_run(FileSet::default()).await.unwrap();
        assert!(run.is_first_run() && run.record_success(Duration::from_secs(1), false));
        drop(run);
        query
    }

    #[tokio::test]
    async fn viewers_wait_for_a_catch_up_unless_it_is_expected_to_end_too_late() {
        for (previous_millis, should_wait) in [(900, true), (60_000, false)] {
            let table = RecurrenceTable::new(1);
            let query = create_state(&table).await;
            query.history.lock().catch_up_time = Some(Duration::from_millis(previous_millis));
            let mut run = query.start_run(FileSet::default()).await.unwrap();
            run.start_catch_up().await;
            let mut next_run = pin!(query.start_run(FileSet::default()));
            assert_eq!(poll!(&mut next_run).is_pending(), should_wait);
            assert_eq!(table.record_sighting(Recurrence::default()).is_some(), should_wait);
            assert!(run.record_success(Duration::ZERO, true));
            drop(run);
            assert!(!should_wait || next_run.await.is_some_and(|it| !it.is_in_background()));
        }
    }

    #[tokio::test]
    async fn evicted_state_is_not_built_again_at_once() {
        let table = RecurrenceTable::new(1);
        create_state(&table).await.record_eviction();
        assert!(table.record_sighting(Recurrence::default()).is_none());
    }

    #[tokio::test]
    async fn failed_run_is_excluded_for_its_cpu_time_and_not_for_its_waits() {
        for (cpu_seconds, expected_seconds) in [(0, 15), (4, 200)] {
            let query = RecurrenceTable::new(1).find_query(&Recurrence::default());
            let mut run = query.start_run(FileSet::default()).await.unwrap();
            *run.cpu_time.lock() = Duration::from_secs(cpu_seconds);
            let before = Instant::now();
            run.started_at = before - Duration::from_secs(60);
            drop(run);
            let excluded_at =
                query.history.lock().excluded_until - Duration::from_secs(expected_seconds);
            assert!((before..=Instant::now()).contains(&excluded_at));
        }
    }
}
