//! The compute threads, which run futures in the order of the [`RunQueue`].
//!
//! A pool has as many *slots* as `--threads`, and a thread computes only while it holds one. Work
//! that has used up its time slice gives up the slot in the first of three ways that it reaches:
//!
//! 1. Between record batches, a pipeline sees [`is_time_slice_over`] and returns `Poll::Pending`.
//! 2. Inside a synchronous loop, [`shoal_core::check_preemption`] suspends the thread itself.
//! 3. Code that reaches neither *overruns*. More urgent work then starts on another thread beside it.

pub(crate) mod disk_stalls;
pub(crate) mod disposal;
pub(crate) mod run_queue;
pub(crate) mod slowdown;
pub(crate) mod stepped_functions;
pub(crate) mod steps;
pub(crate) mod thread_priority;
pub(crate) mod yielding;

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::task::Context;
use std::time::{Duration, Instant};
use std::{io, thread};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use parking_lot::{Condvar, Mutex, MutexGuard};
use shoal_core::{
    Error, ErrorKind, Priority, QueryAccount, Result, UserKey, WorkloadClass,
    set_preemption_handler,
};
use tokio::runtime;
use tokio::sync::oneshot;

use crate::pool::run_queue::{Job, NEW_QUERY_TIME, QueryShare, RunQueue};
use crate::pool::slowdown::{Slowdown, SlowdownMeter, read_thread_cpu_time};
use crate::pool::thread_priority::lower_thread_priority;

const TIME_SLICE: Duration = Duration::from_micros(500);
/// A slice that lasts longer overruns.
const OVERRUN_TIME: Duration = Duration::from_millis(2);
/// No analyst's job starts beside this many overruns. On too many threads, every slice overruns.
const MAX_ANALYST_EXCESS_COUNT: usize = 32;
/// A cancelled job loses its slot if its slice lasts this long: it may be blocked for good.
const ABANDONMENT_TIME: Duration = Duration::from_secs(1);
/// The scheduler takes a load of this length to wait for the network.
const WAIT_SAMPLING_INTERVAL: Duration = Duration::from_millis(8);
/// The compute time on one node from which a query counts as long.
pub(crate) const LONG_QUERY_TIME: Duration = Duration::from_millis(250);
/// Plans and expressions are evaluated recursively. Untouched stack pages cost no memory.
const STACK_BYTES: usize = 64 << 20;

thread_local! {
    static WORKER: RefCell<Option<Worker>> = const { RefCell::new(None) };
}

/// Returns whether the future that this compute thread is polling should yield.
pub(crate) fn is_time_slice_over() -> bool {
    inspect_slice(|_, elapsed| elapsed >= TIME_SLICE).unwrap_or(false)
}

/// Returns the time for which the future that this compute thread is polling has held a slot.
pub(crate) fn get_compute_time() -> Duration {
    inspect_slice(|job, elapsed| Duration::from_nanos(job.compute_nanos.load(Relaxed)) + elapsed)
        .unwrap_or_default()
}

/// Returns the job that this compute thread is running.
pub(crate) fn get_current_job() -> Option<Arc<Job>> {
    WORKER.with_borrow(|worker| Some(Arc::clone(&worker.as_ref()?.slice.as_ref()?.0)))
}

fn inspect_slice<T>(inspect: impl FnOnce(&Job, Duration) -> T) -> Option<T> {
    WORKER.with_borrow(|worker| {
        let (job, started_at) = worker.as_ref()?.slice.as_ref()?;
        Some(inspect(job, started_at.elapsed()))
    })
}

pub(crate) struct ComputePool {
    shared: Arc<Shared>,
    _stop_runtime: oneshot::Sender<()>,
}

struct Shared {
    slot_count: usize,
    state: Mutex<State>,
    /// Wakes the monitor thread.
    needs_monitor: Condvar,
}

struct State {
    queue: RunQueue<Work>,
    running: Vec<Slice>,
    /// The last one ran most recently, so its caches are the warmest.
    idle_threads: Vec<Arc<ThreadHandle>>,
    /// Only the monitor starts threads, because a thread inherits the priority of its creator.
    unstarted_threads: Vec<(Arc<ThreadHandle>, Receiver<Option<Grant>>)>,
    meter: SlowdownMeter,
    is_monitor_polling: bool,
    is_closed: bool,
}

enum Work {
    Poll(Runnable),
    Resume(Arc<ThreadHandle>),
}

/// Gives a thread a slot: to poll the runnable, or without one to continue its suspended poll.
type Grant = (Arc<Job>, Option<Runnable>);

struct ThreadHandle {
    grants: Sender<Option<Grant>>,
}

struct Slice {
    job: Arc<Job>,
    thread: Arc<ThreadHandle>,
    started_at: Instant,
}

impl Slice {
    /// Returns whether this slice overruns, and `job` is too urgent to wait for its end.
    fn yields_slot_to(&self, job: &Job, now: Instant) -> bool {
        let (own, other, elapsed) = (&self.job.query, &job.query, now - self.started_at);
        let is_between =
            |time| other.get_compute_time() < time && time <= own.get_compute_time() + elapsed;
        elapsed >= OVERRUN_TIME
            && !Arc::ptr_eq(own, other)
            && (other.priority.class < own.priority.class
                || is_between(LONG_QUERY_TIME)
                || own.priority.class == WorkloadClass::Analyst && is_between(NEW_QUERY_TIME))
    }
}

impl ComputePool {
    pub(crate) fn start(thread_count: usize) -> Result<Self> {
        Self::start_threads(thread_count.max(1))
            .map_err(|error| Error::internal(format!("cannot start the compute threads: {error}")))
    }

    /// The threads enter a runtime of their own, which operators may need for `spawn_blocking`. It
    /// is a current-thread runtime because, inside a multi-threaded one, DataFusion moves sorts to
    /// the runtime's workers, where they would escape priorities and delay control traffic.
    fn start_threads(slot_count: usize) -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_time().build()?;
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        thread::Builder::new()
            .name("compute-io".into())
            .spawn(move || runtime.block_on(stopped))?;
        let mut state = State::new(slot_count);
        state.idle_threads = (0..slot_count).map(|_| state.add_thread()).collect();
        let shared =
            Arc::new(Shared { slot_count, state: state.into(), needs_monitor: Condvar::new() });
        let pool = Self { shared: Arc::clone(&shared), _stop_runtime: stop };
        thread::Builder::new()
            .name("compute-monitor".into())
            .spawn(move || shared.run_monitor(&handle))?;
        Ok(pool)
    }

    pub(crate) fn get_slot_count(&self) -> usize {
        self.shared.slot_count
    }

    /// See [`SlowdownMeter::take_sample`]. The control thread calls it, so it never waits.
    pub(crate) fn sample_slowdown(&self) -> Option<Slowdown> {
        let mut state = self.shared.state.try_lock()?;
        self.shared.measure_occupancy(&mut state, Instant::now());
        state.meter.take_sample()
    }

    /// Returns what all calls of [`Self::run_job`] for one query must share.
    pub(crate) fn create_share(
        &self,
        account: Arc<QueryAccount>,
        priority: Priority,
        user: UserKey,
    ) -> Arc<QueryShare> {
        self.shared.state.lock().queue.create_share(account, priority, user)
    }

    /// Returns the output of `future` and the time for which it held a slot, or resumes its panic.
    /// Dropping the call stops `future` at its next preemption point.
    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        query: Arc<QueryShare>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> (T, Duration) {
        let job = self.shared.state.lock().queue.create_job(query);
        self.poll_job(job, future).await
    }

    /// Like [`Self::run_job`]. It passes `true` to `on_wait` soon after `future` has started to wait for
    /// something other than a slot, and then `false` once it is woken.
    pub(crate) async fn run_observed_job<T: Send + 'static>(
        &self,
        query: Arc<QueryShare>,
        future: impl Future<Output = T> + Send + 'static,
        mut on_wait: impl FnMut(bool),
    ) -> (T, Duration) {
        let job = self.shared.state.lock().queue.create_job(query);
        let (mut output, mut is_waiting) = (pin!(self.poll_job(Arc::clone(&job), future)), false);
        loop {
            if let Ok(output) = tokio::time::timeout(WAIT_SAMPLING_INTERVAL, &mut output).await {
                return output;
            } else if job.is_waiting.load(Relaxed) != is_waiting {
                is_waiting = !is_waiting;
                on_wait(is_waiting);
            }
        }
    }

    async fn poll_job<T: Send + 'static>(
        &self,
        job: Arc<Job>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> (T, Duration) {
        let cancel_on_drop = CancelOnDrop(Arc::clone(&job));
        let (shared, polled_job) = (Arc::clone(&self.shared), Arc::clone(&cancel_on_drop.0));
        let observed = async move {
            let mut future = pin!(future);
            // A future that is woken during its poll is scheduled after it.
            let poll_future = |context: &mut Context<'_>| {
                let poll = future.as_mut().poll(context);
                polled_job.is_waiting.store(poll.is_pending(), Relaxed);
                poll
            };
            (poll_fn(poll_future).await, get_compute_time())
        };
        let schedule = move |runnable, info: ScheduleInfo| {
            job.is_waiting.store(false, Relaxed);
            let mut state = shared.state.lock();
            if !state.is_closed {
                state.queue.push(Arc::clone(&job), Work::Poll(runnable));
                // Otherwise its thread is about to dispatch, and may keep the job.
                if !info.woken_while_running {
                    shared.dispatch(&mut state);
                }
            }
        };
        let (runnable, task) = async_task::Builder::new()
            .propagate_panic(true)
            .spawn(|()| observed, WithInfo(schedule));
        runnable.schedule();
        task.await
    }
}

impl Drop for ComputePool {
    fn drop(&mut self) {
        let closed = State { is_closed: true, ..State::new(self.shared.slot_count) };
        // Dropping a runnable may wake others, so it must happen outside the lock.
        let mut state = std::mem::replace(&mut *self.shared.state.lock(), closed);
        while let Some((_, work)) = state.queue.pop(|_| true) {
            if let Work::Resume(thread) = work {
                state.idle_threads.push(thread);
            }
        }
        state.idle_threads.iter().for_each(|thread| _ = thread.grants.send(None));
        self.shared.needs_monitor.notify_one();
    }
}

struct CancelOnDrop(Arc<Job>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.is_cancelled.store(true, Relaxed);
    }
}

impl State {
    fn new(slot_count: usize) -> Self {
        Self {
            queue: RunQueue::new(slot_count),
            running: Vec::new(),
            idle_threads: Vec::new(),
            unstarted_threads: Vec::new(),
            meter: SlowdownMeter::new(slot_count),
            is_monitor_polling: false,
            is_closed: false,
        }
    }

    fn add_thread(&mut self) -> Arc<ThreadHandle> {
        let (grants, receiver) = mpsc::channel();
        let thread = Arc::new(ThreadHandle { grants });
        self.unstarted_threads.push((Arc::clone(&thread), receiver));
        thread
    }
}

impl Shared {
    /// Gives a slot to each queued job that may have one.
    fn dispatch(&self, state: &mut State) {
        let now = Instant::now();
        while let Some((job, work)) = self.choose_work(state, now) {
            let (thread, runnable) = match work {
                Work::Poll(runnable) => {
                    (state.idle_threads.pop().unwrap_or_else(|| state.add_thread()), Some(runnable))
                }
                Work::Resume(thread) => (thread, None),
            };
            let grant = Some((Arc::clone(&job), runnable));
            thread.grants.send(grant).expect("a thread waits while it is idle or suspended");
            state.running.push(Slice { job, thread, started_at: now });
        }
        self.measure_occupancy(state, now);
        let needs_polling = !state.queue.is_empty() && !state.is_monitor_polling;
        if needs_polling || !state.unstarted_threads.is_empty() {
            self.needs_monitor.notify_one();
        }
    }

    fn choose_work(&self, state: &mut State, now: Instant) -> Option<(Arc<Job>, Work)> {
        let Some(excess_count) = state.running.len().checked_sub(self.slot_count) else {
            return state.queue.pop(|_| true);
        };
        let overruns: Vec<_> =
            state.running.iter().filter(|slice| now - slice.started_at >= OVERRUN_TIME).collect();
        state.queue.pop(|job| {
            (excess_count < MAX_ANALYST_EXCESS_COUNT
                || job.query.priority.class == WorkloadClass::Dashboard)
                && overruns.iter().filter(|slice| slice.yields_slot_to(job, now)).count()
                    > excess_count
        })
    }

    fn measure_occupancy(&self, state: &mut State, now: Instant) {
        state.running.retain(|slice| {
            now - slice.started_at < ABANDONMENT_TIME || !slice.job.is_cancelled.load(Relaxed)
        });
        state.meter.set_busy_count(now, state.running.len().min(self.slot_count));
    }

    /// Starts threads, and looks for overruns while jobs wait.
    fn run_monitor(self: Arc<Self>, runtime: &runtime::Handle) {
        let mut state = self.state.lock();
        while !state.is_closed {
            self.dispatch(&mut state);
            if let Some((thread, grants)) = state.unstarted_threads.pop() {
                let (shared, cpu_time) = (Arc::clone(&self), Duration::ZERO);
                let worker = Worker { shared, thread, grants, slice: None, cpu_time };
                MutexGuard::unlocked(&mut state, || worker.start(runtime.clone()));
                continue;
            }
            state.is_monitor_polling = !state.queue.is_empty();
            if state.is_monitor_polling {
                self.needs_monitor.wait_for(&mut state, OVERRUN_TIME);
            } else {
                self.needs_monitor.wait(&mut state);
            }
        }
    }
}

/// The state of one compute thread.
struct Worker {
    shared: Arc<Shared>,
    thread: Arc<ThreadHandle>,
    grants: Receiver<Option<Grant>>,
    slice: Option<(Arc<Job>, Instant)>,
    /// The thread's CPU time at the end of its last slice.
    cpu_time: Duration,
}

impl Worker {
    fn start(self, runtime: runtime::Handle) {
        let run = move || {
            let _runtime = runtime.enter();
            lower_thread_priority();
            WORKER.set(Some(self));
            set_preemption_handler(|| Self::with_current(Self::handle_preemption));
            while let Some((job, Some(runnable))) = Self::with_current(Self::wait_for_runnable) {
                job.query.account.run_in_scope(|| runnable.run());
            }
        };
        let builder = thread::Builder::new().name("compute".into()).stack_size(STACK_BYTES);
        if let Err(error) = builder.spawn(run) {
            // Its slot would never be released, and the cluster tolerates a dead node better.
            tracing::error!(%error, "cannot start a compute thread");
            std::process::abort();
        }
    }

    fn with_current<T>(operation: impl FnOnce(&mut Self) -> T) -> T {
        WORKER.with_borrow_mut(|worker| operation(worker.as_mut().expect("set by the thread")))
    }

    /// Ends the previous slice, if there is one. Returns `None` if the pool is closed.
    fn wait_for_runnable(&mut self) -> Option<Grant> {
        let is_open = self.slice.is_none()
            || self.end_slice(|state, thread, _| state.idle_threads.push(thread));
        is_open.then(|| self.wait_for_slot())?
    }

    fn handle_preemption(&mut self) -> Result<()> {
        let can_continue = match &self.slice {
            Some((job, started_at)) if !job.is_cancelled.load(Relaxed) => {
                started_at.elapsed() < TIME_SLICE || self.suspend()
            }
            _ => false,
        };
        can_continue
            .then_some(())
            .ok_or_else(|| Error::new(ErrorKind::Cancelled, "the attempt was cancelled"))
    }

    /// Blocks until the job is the most urgent one again. Returns false if the pool is closed.
    fn suspend(&mut self) -> bool {
        self.end_slice(|state, thread, job| state.queue.push(job, Work::Resume(thread)))
            && self.wait_for_slot().is_some()
    }

    /// Gives up the slot after calling `enqueue`. Returns false if the pool is closed.
    fn end_slice(&mut self, enqueue: impl FnOnce(&mut State, Arc<ThreadHandle>, Arc<Job>)) -> bool {
        let earlier_cpu_time = std::mem::replace(&mut self.cpu_time, read_thread_cpu_time());
        let mut state = self.shared.state.lock();
        let Some((job, started_at)) = self.slice.take_if(|_| !state.is_closed) else {
            return false;
        };
        state.running.retain(|slice| !Arc::ptr_eq(&slice.thread, &self.thread));
        let elapsed = started_at.elapsed();
        state.queue.charge_time(&job, elapsed);
        state.meter.record_slice(elapsed, self.cpu_time - earlier_cpu_time);
        enqueue(&mut state, Arc::clone(&self.thread), job);
        self.shared.dispatch(&mut state);
        true
    }

    fn wait_for_slot(&mut self) -> Option<Grant> {
        let (job, runnable) = self.grants.recv().ok()??;
        self.slice = Some((Arc::clone(&job), Instant::now()));
        Some((job, runnable))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use shoal_core::WorkloadClass::{Analyst, Dashboard};
    use shoal_core::check_preemption;

    use super::*;

    fn create_share(pool: &ComputePool, class: WorkloadClass) -> Arc<QueryShare> {
        pool.create_share(
            Arc::default(),
            Priority { class, accepted_at_micros: 0 },
            UserKey::default(),
        )
    }

    #[tokio::test]
    async fn thread_survives_a_panic() {
        let pool = ComputePool::start(1).unwrap();
        let share = create_share(&pool, Dashboard);
        let panicking = pool.run_job(share.clone(), async { panic!("expected by the test") });
        assert!(std::panic::AssertUnwindSafe(panicking).catch_unwind().await.is_err());
        assert_eq!(pool.run_job(share, async { 7 }).await.0, 7);
    }

    #[tokio::test]
    async fn job_is_reported_as_waiting_only_while_it_is_not_runnable() {
        let (pool, (sender, receiver)) = (ComputePool::start(1).unwrap(), oneshot::channel());
        let ((finish, finished), mut sender) = (mpsc::channel(), Some(sender));
        let job = async move {
            receiver.await.unwrap();
            finished.recv().unwrap()
        };
        let mut reports = Vec::new();
        let record_report = |is_waiting| {
            reports.push(is_waiting);
            match sender.take() {
                Some(sender) => sender.send(()).unwrap(),
                None => finish.send(()).unwrap(),
            }
        };
        pool.run_observed_job(create_share(&pool, Dashboard), job, record_report).await;
        assert_eq!(reports, [true, false]);
    }

    /// Runs `blocker` on the only slot, and a job of each class before it has returned. Then it
    /// cancels `blocker`.
    async fn run_beside(pool: &ComputePool, blocker: impl FnOnce() + Send + 'static) {
        let (started, has_started) = oneshot::channel();
        let blocking = pool.run_job(create_share(pool, Analyst), async {
            started.send(()).unwrap();
            blocker();
        });
        let others = async {
            has_started.await.unwrap();
            for class in [Dashboard, Analyst] {
                pool.run_job(create_share(pool, class), async {}).await;
            }
        };
        tokio::select! {
            _ = blocking => panic!("the blocking job ended first"),
            () = others => {}
        }
    }

    #[tokio::test]
    async fn synchronous_loop_is_preempted_and_cancelled() {
        let (pool, (sender, error)) = (ComputePool::start(1).unwrap(), oneshot::channel());
        let run_loop = || std::iter::repeat_with(check_preemption).find_map(Result::err);
        run_beside(&pool, move || sender.send(run_loop()).unwrap()).await;
        assert_eq!(error.await.unwrap().unwrap().kind, ErrorKind::Cancelled);
    }

    #[tokio::test]
    async fn code_without_preemption_points_blocks_no_short_query() {
        let (pool, (sender, receiver)) = (ComputePool::start(1).unwrap(), mpsc::channel());
        run_beside(&pool, move || receiver.recv().unwrap()).await;
        sender.send(()).expect("the blocking job is still waiting");
    }
}
