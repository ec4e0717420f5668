//! Runs an evaluation on the compute threads, and moves it to the background if it has much to do.
//!
//! A driver waits for a run in the *foreground*, which precedes other queries. A compaction or the loss
//! of a zone makes all of a node's runs costly at once, and admission does not count them. So such a run
//! continues in the *background*, as a [catch-up](super::catch_ups) with the rank of a new query.

use std::future::{poll_fn, ready};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use datafusion::common::Result;
use futures::future::{BoxFuture, Either, select, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use shoal_core::{Priority, QueryAccount, TestSwitch, UserKey, WorkloadClass};
use shoal_scan::{Split, TableScanExec};
use tokio::runtime::Handle;
use tokio::sync::{Notify, SetOnce};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::recurrence::RunGuard;
use super::row_sets::{KeyedSplit, RowSets};
use crate::pool::run_queue::QueryShare;
use crate::pool::yielding::yield_between_batches;
use crate::{Executor, wrap_error};

/// The most rows that a run adds and subtracts in the foreground.
const MAX_FOREGROUND_ROW_COUNT: u64 = 4 << 20;
/// A row of a new file counts as this many, because it has to be read and decoded.
const NEW_ROW_WEIGHT: u64 = 4;
/// Each holds up to 64 MiB of loaded row groups.
const MAX_LOAD_JOB_COUNT: usize = 4;
/// A run in the foreground precedes the queries of this period. If it waited for their backlog, its
/// driver would time out, and add the query's tasks to that backlog.
const FOREGROUND_LEAD: Duration = Duration::from_secs(3);
/// A first run begins like a query that arrives this much later. Like a catch-up it then keeps a share
/// of its thread, so that it ends under overload too, which it relieves.
const FIRST_RUN_DELAY: Duration = Duration::from_secs(1);
/// It bounds each of the two. A first run may read all its files from the store.
pub(super) const RUN_TIMEOUT: Duration = Duration::from_secs(60);

/// The jobs of one run. Only those that load new files run concurrently.
pub(super) struct JobRunner {
    pub(super) executor: Arc<Executor>,
    account: Arc<QueryAccount>,
    user: UserKey,
    /// Scans need sockets, which the runtime of the compute threads does not have.
    runtime: Handle,
    foreground_row_count: AtomicU64,
    background_request: Notify,
    /// Set once the run may continue in the background.
    background_share: SetOnce<Arc<QueryShare>>,
    is_first_run: bool,
    /// The loads that [`Self::count_new_rows`] has started. They end with the run.
    early_loads: Mutex<JoinSet<Result<()>>>,
}

impl JobRunner {
    pub(super) fn new(
        executor: Arc<Executor>,
        account: Arc<QueryAccount>,
        user: UserKey,
        run: &RunGuard,
    ) -> Self {
        let (foreground_row_count, background_request, background_share) = Default::default();
        let runtime = Handle::current();
        Self {
            executor,
            account,
            user,
            runtime,
            foreground_row_count,
            background_request,
            background_share,
            is_first_run: run.is_first_run(),
            early_loads: Mutex::default(),
        }
    }

    /// Returns the output of `evaluation`, which calls [`Self::count_rows`] before its costly steps.
    pub(super) async fn run_evaluation<T: Send + 'static>(
        self: &Arc<Self>,
        run: &mut RunGuard<'_>,
        evaluation: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        let get_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut evaluation = Box::pin(evaluation);
        if !run.is_in_background() {
            let jobs = Arc::clone(self);
            let foreground = async move {
                match select(evaluation, pin!(jobs.background_request.notified())).await {
                    Either::Left((output, _)) => Either::Left(output),
                    Either::Right(((), remainder)) => Either::Right(remainder),
                }
            };
            let share = self.create_share(get_time().saturating_sub(FOREGROUND_LEAD));
            evaluation = match timeout(RUN_TIMEOUT, self.run_job(share, foreground))
                .await
                .map_err(wrap_error)?
            {
                Either::Left(output) => return Ok(output),
                Either::Right(remainder) => remainder,
            };
            run.start_catch_up().await;
        }
        let delay = if run.is_first_run() { FIRST_RUN_DELAY } else { Duration::ZERO };
        let share = self.create_share(get_time() + delay);
        share.reserve_half_thread();
        _ = self.background_share.set(Arc::clone(&share));
        timeout(RUN_TIMEOUT, self.run_job(share, evaluation)).await.map_err(wrap_error)
    }

    /// Returns once the run may process `row_count` further rows. The caller must have no scan in
    /// progress, because other scans might wait for its columns.
    pub(super) async fn count_rows(&self, row_count: u64) {
        let row_count = row_count.min(MAX_FOREGROUND_ROW_COUNT + 1);
        if self.foreground_row_count.fetch_add(row_count, Relaxed) + row_count
            > MAX_FOREGROUND_ROW_COUNT
        {
            self.background_request.notify_one();
            self.background_share.wait().await;
        }
    }

    /// The same for the rows of those of `splits` whose keys are not known to the state. A catch-up
    /// then starts to load their columns of `scan`, while the caller finds their deletes and time ranges.
    pub(super) async fn count_new_rows(
        &self,
        scan: &TableScanExec,
        splits: &[KeyedSplit<'_>],
        is_known: impl Fn(&u128) -> bool,
    ) {
        let new_splits =
            Vec::from_iter(splits.iter().filter(|(key, _)| !is_known(key)).map(|it| it.1));
        let row_count = new_splits.iter().map(|it| it.row_count).fold(0, u64::saturating_add);
        let is_forced = TestSwitch::ForceIncremental.is_enabled();
        let weight = if is_forced { u64::MAX } else { NEW_ROW_WEIGHT };
        self.count_rows(row_count.saturating_mul(weight)).await;
        if !self.is_first_run {
            let splits =
                new_splits.into_iter().map(|it| Split { deletes: Vec::new(), ..it.clone() });
            self.early_loads.lock().spawn_on(self.load_splits(scan, splits), &self.runtime);
        }
    }

    /// In the background, caches the columns of `scan` for those of `row_sets` that are not `known`.
    /// Other queries share them, so these jobs are not part of the run's measured time.
    pub(super) async fn load_new_rows(
        &self,
        scan: &TableScanExec,
        row_sets: &RowSets,
        known: &RowSets,
    ) -> Result<()> {
        let new_sets = row_sets.iter().filter(|(key, _)| !known.contains_key(key));
        let splits = new_sets.filter_map(|(_, it)| it.rows.confine_split(&it.split));
        self.load_splits(scan, splits).await
    }

    /// Does nothing in the foreground.
    fn load_splits(
        &self,
        scan: &TableScanExec,
        splits: impl Iterator<Item = Split>,
    ) -> BoxFuture<'static, Result<()>> {
        let Some(share) = self.background_share.get() else { return ready(Ok(())).boxed() };
        // Each job waits for the store or a peer between its rounds, and viewers wait for all of them.
        let job_count = self.executor.pool.get_slot_count().clamp(2, MAX_LOAD_JOB_COUNT);
        let mut parts = vec![Vec::new(); job_count];
        splits.enumerate().for_each(|(index, split)| parts[index % job_count].push(split));
        let load_part = |splits| {
            let segments = scan.with_splits(splits).read_segments(Arc::clone(&self.executor.scan));
            let loading = yield_between_batches(segments.boxed()).try_for_each(async |_| Ok(()));
            self.run_job(Arc::clone(share), loading)
        };
        let loads = parts.into_iter().filter(|splits| !splits.is_empty()).map(load_part);
        try_join_all(loads).map(|outcome| outcome.map(drop).map_err(wrap_error)).boxed()
    }

    fn create_share(&self, unix_time: Duration) -> Arc<QueryShare> {
        let (class, accepted_at_micros) = (WorkloadClass::Dashboard, unix_time.as_micros() as u64);
        let priority = Priority { class, accepted_at_micros };
        self.executor.pool.create_share(Arc::clone(&self.account), priority, self.user)
    }

    fn run_job<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        share: Arc<QueryShare>,
        future: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (runtime, mut future) = (self.runtime.clone(), Box::pin(future));
        let job = poll_fn(move |context| {
            let _runtime = runtime.enter();
            future.as_mut().poll(context)
        });
        let executor = Arc::clone(&self.executor);
        async move { executor.pool.run_job(share, job).await.0 }
    }
}
