//! Limits a node's concurrent *catch-ups*, and predicts when each ends.
//!
//! A catch-up is a costly run of a query that has a state, as after a compaction. It replaces the full
//! runs of all viewers that wait for it, so it does not queue behind first runs, which replace none.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A catch-up waits for its input for over half of its time, so even one thread can serve two.
const MIN_PERMIT_COUNT: usize = 2;
const INITIAL_MEAN_TIME: Duration = Duration::from_millis(400);
/// The latest catch-up has one part in this many of the mean.
const MEAN_DIVISOR: u32 = 8;

pub(super) struct CatchUpQueue {
    permits: Semaphore,
    permit_count: usize,
    load: Mutex<Load>,
}

struct Load {
    /// The number of the unfinished catch-ups, and the sum of their expected times.
    count: usize,
    total_time: Duration,
    /// The time for which recent ones held a permit.
    mean_time: Duration,
}

/// An entry of a [`CatchUpQueue`]. Dropping it removes it.
pub(super) struct CatchUp<'a> {
    queue: &'a CatchUpQueue,
    expected_time: Duration,
    pub(super) expected_end: Instant,
    permit: Option<(SemaphorePermit<'a>, Instant)>,
}

impl CatchUpQueue {
    pub(super) fn new(thread_count: usize) -> Self {
        let permit_count = thread_count.max(MIN_PERMIT_COUNT);
        let load = Load { count: 0, total_time: Duration::ZERO, mean_time: INITIAL_MEAN_TIME };
        Self { permits: Semaphore::new(permit_count), permit_count, load: load.into() }
    }

    /// `previous_time` is the result of [`CatchUp::record_end`] for the last one of the same query.
    pub(super) fn add_catch_up(&self, previous_time: Option<Duration>) -> CatchUp<'_> {
        let mut load = self.load.lock();
        let expected_time = previous_time.unwrap_or(load.mean_time);
        // Those that hold a permit are half done on average.
        let awaited_count = (load.count + 1).saturating_sub(self.permit_count);
        let queue_time = load.total_time.mul_f64(
            (awaited_count as f64 - 0.5).max(0.0) / (load.count.max(1) * self.permit_count) as f64,
        );
        load.count += 1;
        load.total_time += expected_time;
        let expected_end = Instant::now() + queue_time + expected_time;
        CatchUp { queue: self, expected_time, expected_end, permit: None }
    }
}

impl CatchUp<'_> {
    pub(super) async fn acquire_permit(&mut self) {
        self.permit = self.queue.permits.acquire().await.ok().map(|it| (it, Instant::now()));
    }

    /// Returns the time since [`Self::acquire_permit`].
    pub(super) fn record_end(&self) -> Option<Duration> {
        let (time, mut load) = (self.permit.as_ref()?.1.elapsed(), self.queue.load.lock());
        load.mean_time = (load.mean_time * (MEAN_DIVISOR - 1) + time) / MEAN_DIVISOR;
        Some(time)
    }
}

impl Drop for CatchUp<'_> {
    fn drop(&mut self) {
        let mut load = self.queue.load.lock();
        load.count -= 1;
        load.total_time -= self.expected_time;
    }
}
