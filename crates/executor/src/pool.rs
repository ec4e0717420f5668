//! The compute threads, which run futures in order of priority.
//!
//! Scheduling is cooperative: a pipeline checks [`is_time_slice_over`] between record batches and
//! yields, which puts it back in the queue behind any more urgent work.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

use async_task::{Runnable, Task};
use parking_lot::{Condvar, Mutex};
use shoal_core::{Error, Priority, Result, WorkloadClass};
use tokio::runtime;
use tokio::sync::oneshot;

use crate::slowdown::SlowdownMeter;

const TIME_SLICE: Duration = Duration::from_micros(500);
/// While both classes are runnable, dashboards get this many times the analysts' time.
const DASHBOARD_WEIGHT: i64 = 7;
/// One long slice, such as the end of a sort, affects the shares for at most this long.
const MAX_CREDIT_NANOS: i64 = 100_000_000;
/// Plans and expressions are evaluated recursively. Untouched stack pages cost no memory.
const STACK_BYTES: usize = 64 << 20;

thread_local! {
    static TIME_SLICE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Returns whether the future that this compute thread is polling should yield.
pub(crate) fn is_time_slice_over() -> bool {
    TIME_SLICE_END.get().is_some_and(|end| Instant::now() >= end)
}

pub(crate) struct ComputePool {
    shared: Arc<Shared>,
    next_sequence: AtomicU64,
    _stop_runtime: oneshot::Sender<()>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<RunQueue<Runnable>>,
    is_runnable: Condvar,
    meter: SlowdownMeter,
}

impl ComputePool {
    pub(crate) fn start(thread_count: usize) -> Result<Self> {
        Self::start_threads(thread_count)
            .map_err(|error| Error::internal(format!("cannot start the compute threads: {error}")))
    }

    /// The threads enter a runtime of their own, which spills need for `spawn_blocking`. It is a
    /// current-thread runtime because, inside a multi-threaded one, DataFusion moves sorts to the
    /// runtime's workers, where they would escape priorities and delay control traffic.
    fn start_threads(thread_count: usize) -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_time().build()?;
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        thread::Builder::new()
            .name("compute-io".into())
            .spawn(move || runtime.block_on(stopped))?;
        let pool = Self { shared: Arc::default(), next_sequence: 0.into(), _stop_runtime: stop };
        for index in 0..thread_count.max(1) {
            let (shared, handle) = (Arc::clone(&pool.shared), handle.clone());
            let builder = thread::Builder::new().name(format!("compute-{index}"));
            builder.stack_size(STACK_BYTES).spawn(move || {
                let _runtime = handle.enter();
                lower_thread_priority();
                shared.run_until_closed();
            })?;
        }
        Ok(pool)
    }

    pub(crate) fn get_meter(&self) -> &SlowdownMeter {
        &self.shared.meter
    }

    /// Runs `future`, and returns its output and the time that it occupied a thread. Dropping the
    /// task drops the future at its next yield. A panic resumes in whoever awaits the task.
    pub(crate) fn spawn<T: Send + 'static>(
        &self,
        priority: Priority,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<(T, Duration)> {
        // A future keeps its sequence number when it yields, so attempts of one query finish one
        // after another instead of all holding memory at once.
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        let shared = Arc::clone(&self.shared);
        let schedule = move |runnable| shared.schedule(priority, sequence, runnable);
        let (runnable, task) = async_task::Builder::new()
            .propagate_panic(true)
            .spawn(|()| measure_poll_time(future), schedule);
        runnable.schedule();
        task
    }
}

impl Drop for ComputePool {
    fn drop(&mut self) {
        let closed = RunQueue { is_closed: true, ..RunQueue::default() };
        // Dropping a runnable may wake others, so it must happen outside the lock.
        let _abandoned = std::mem::replace(&mut *self.shared.queue.lock(), closed);
        self.shared.is_runnable.notify_all();
    }
}

impl Shared {
    fn schedule(&self, priority: Priority, sequence: u64, runnable: Runnable) {
        let mut queue = self.queue.lock();
        if !queue.is_closed {
            queue.push(priority, sequence, runnable);
            drop(queue);
            self.is_runnable.notify_one();
        }
    }

    fn run_until_closed(&self) {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            let Some((class, runnable)) = queue.pop() else {
                self.is_runnable.wait(&mut queue);
                continue;
            };
            drop(queue);
            TIME_SLICE_END.set(Some(Instant::now() + TIME_SLICE));
            let elapsed = self.meter.measure_slice(|| _ = runnable.run());
            queue = self.queue.lock();
            queue.charge_time(class, elapsed);
        }
    }
}

/// Lets the kernel prefer the threads that handle leases, membership and clients. Only on Linux
/// does niceness belong to a thread rather than to the process.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(5) {
        tracing::debug!(%error, "cannot lower the priority of a compute thread");
    }
}

async fn measure_poll_time<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let mut future = pin!(future);
    let mut total = Duration::ZERO;
    poll_fn(|context| {
        let start = Instant::now();
        let poll = future.as_mut().poll(context);
        total += start.elapsed();
        poll.map(|output| (output, total))
    })
    .await
}

/// Runnable work by class, each keyed by the query's accept time and a sequence number.
struct RunQueue<T> {
    dashboards: BTreeMap<(u64, u64), T>,
    analysts: BTreeMap<(u64, u64), T>,
    /// Positive while waiting analysts have had less than their share.
    analyst_credit_nanos: i64,
    is_closed: bool,
}

impl<T> Default for RunQueue<T> {
    fn default() -> Self {
        let (dashboards, analysts) = Default::default();
        Self { dashboards, analysts, analyst_credit_nanos: 0, is_closed: false }
    }
}

impl<T> RunQueue<T> {
    fn push(&mut self, priority: Priority, sequence: u64, work: T) {
        self.get_class_mut(priority.class).insert((priority.accepted_at_micros, sequence), work);
    }

    fn pop(&mut self) -> Option<(WorkloadClass, T)> {
        let is_analyst_due = self.analyst_credit_nanos > 0 && !self.analysts.is_empty();
        let class = if is_analyst_due || self.dashboards.is_empty() {
            WorkloadClass::Analyst
        } else {
            WorkloadClass::Dashboard
        };
        self.get_class_mut(class).pop_first().map(|(_, work)| (class, work))
    }

    /// Accounts for a finished time slice. Time that the other class did not wait for is free.
    fn charge_time(&mut self, class: WorkloadClass, elapsed: Duration) {
        let nanos = elapsed.as_nanos() as i64;
        let credit = match class {
            WorkloadClass::Dashboard if self.analysts.is_empty() => self.analyst_credit_nanos,
            WorkloadClass::Dashboard => self.analyst_credit_nanos + nanos,
            WorkloadClass::Analyst if self.dashboards.is_empty() => 0,
            WorkloadClass::Analyst => self.analyst_credit_nanos - nanos * DASHBOARD_WEIGHT,
        };
        self.analyst_credit_nanos = credit.clamp(-MAX_CREDIT_NANOS, MAX_CREDIT_NANOS);
    }

    fn get_class_mut(&mut self, class: WorkloadClass) -> &mut BTreeMap<(u64, u64), T> {
        match class {
            WorkloadClass::Dashboard => &mut self.dashboards,
            WorkloadClass::Analyst => &mut self.analysts,
        }
    }
}

#[cfg(test)]
mod tests {
    use WorkloadClass::{Analyst, Dashboard};
    use futures::FutureExt;

    use super::*;

    fn create_priority(class: WorkloadClass, accepted_at_micros: u64) -> Priority {
        Priority { class, accepted_at_micros }
    }

    #[test]
    fn dashboards_run_first_and_older_queries_before_newer() {
        let mut queue = RunQueue::default();
        queue.push(create_priority(Analyst, 1), 0, "analyst");
        queue.push(create_priority(Dashboard, 3), 1, "new dashboard");
        queue.push(create_priority(Dashboard, 2), 2, "old dashboard");
        let order: Vec<_> = std::iter::from_fn(|| queue.pop()).map(|(_, name)| name).collect();
        assert_eq!(order, ["old dashboard", "new dashboard", "analyst"]);
    }

    #[test]
    fn analysts_get_an_eighth_of_contended_time() {
        let mut queue = RunQueue::default();
        queue.push(create_priority(Analyst, 0), 0, ());
        queue.push(create_priority(Dashboard, 0), 0, ());
        let mut analyst_slice_count = 0;
        for _ in 0..800 {
            let (class, ()) = queue.pop().unwrap();
            queue.push(create_priority(class, 0), 0, ());
            queue.charge_time(class, TIME_SLICE);
            analyst_slice_count += u32::from(class == Analyst);
        }
        assert_eq!(analyst_slice_count, 100);
    }

    #[tokio::test]
    async fn thread_survives_a_panic() {
        let pool = ComputePool::start(1).unwrap();
        let priority = create_priority(Dashboard, 0);
        let panicking = pool.spawn(priority, async { panic!("expected by the test") });
        assert!(std::panic::AssertUnwindSafe(panicking).catch_unwind().await.is_err());
        assert_eq!(pool.spawn(priority, async { 7 }).await.0, 7);
    }
}
