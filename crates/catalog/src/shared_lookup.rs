//! Lets concurrent queries share a lookup without accepting a stale answer.

use std::time::Duration;

use parking_lot::Mutex;
use shoal_core::{ErrorKind, Result};
use shoal_storage::RETRY_DURATION;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// See [`SharedLookup::with_overlap`]. `journal/request-waits.md` has the latency and the requests of each value.
const MAX_OVERLAPPING_LOOKUPS: usize = 3;

/// Limits the lookups in flight, by default to one. Callers that arrive at the limit share the next
/// lookup, which begins after all of them.
pub(crate) struct SharedLookup<T> {
    max_in_flight: usize,
    state: Mutex<State<T>>,
    lookup_ended: Notify,
}

struct State<T> {
    started_count: u64,
    /// The index and the start of each lookup in flight, in order.
    in_flight: Vec<(u64, Instant)>,
    /// An exponentially weighted mean.
    mean_duration: Option<Duration>,
    /// The finished lookup that began last.
    latest: Option<FinishedLookup<T>>,
    last_success: Option<T>,
}

struct FinishedLookup<T> {
    index: u64,
    started_at: Instant,
    ended_at: Instant,
    outcome: Result<T>,
}

/// Ends the lookup `index` when dropped, so that another caller replaces one that was cancelled.
struct InFlightGuard<'a, T> {
    shared: &'a SharedLookup<T>,
    index: u64,
}

impl<T> Drop for InFlightGuard<'_, T> {
    fn drop(&mut self) {
        self.shared.state.lock().in_flight.retain(|it| it.0 != self.index);
        self.shared.lookup_ended.notify_waiters();
    }
}

impl<T> Default for SharedLookup<T> {
    fn default() -> Self {
        let state = Mutex::new(State {
            started_count: 0,
            in_flight: Vec::new(),
            mean_duration: None,
            latest: None,
            last_success: None,
        });
        Self { max_in_flight: 1, state, lookup_ended: Notify::new() }
    }
}

impl<T> State<T> {
    /// Returns when a caller that accepts the lookups from `first_valid_index` on may start one, or
    /// `None` if it must wait for one to end.
    fn find_start_time(&self, first_valid_index: u64, max_in_flight: usize) -> Option<Instant> {
        let Some(&(index, started_at)) = self.in_flight.last() else { return Some(Instant::now()) };
        let interval = self.mean_duration? / max_in_flight as u32;
        (index < first_valid_index && self.in_flight.len() < max_in_flight)
            .then_some(started_at + interval)
    }
}

impl<T: Clone> SharedLookup<T> {
    /// Allows [`MAX_OVERLAPPING_LOOKUPS`] in flight, at even intervals, so that a caller waits for little
    /// more than one lookup. It suits lookups that mostly wait, and may finish in any order.
    pub(crate) fn with_overlap() -> Self {
        Self { max_in_flight: MAX_OVERLAPPING_LOOKUPS, ..Self::default() }
    }

    /// Returns the outcome of a lookup that began during this call, or the error of an earlier one whose
    /// service stayed unavailable for [`RETRY_DURATION`] of this call. `look_up` takes the result of
    /// [`Self::get_previous_value`].
    pub(crate) async fn run_lookup<F: Future<Output = Result<T>>>(
        &self,
        look_up: impl FnOnce(Option<T>) -> F,
    ) -> Result<T> {
        let (first_valid_index, arrived_at) = (self.state.lock().started_count, Instant::now());
        let is_valid = |lookup: &&FinishedLookup<T>| {
            lookup.index >= first_valid_index
                || lookup.ended_at >= arrived_at + RETRY_DURATION
                    && lookup.outcome.as_ref().is_err_and(|it| it.kind == ErrorKind::Unavailable)
        };
        let (index, started_at) = loop {
            let lookup_ended = self.lookup_ended.notified();
            let start_time = {
                let mut state = self.state.lock();
                if let Some(it) = state.latest.as_ref().filter(is_valid) {
                    return it.outcome.clone();
                }
                let start_time = state.find_start_time(first_valid_index, self.max_in_flight);
                if start_time.is_some_and(|it| it <= Instant::now()) {
                    let lookup = (state.started_count, Instant::now());
                    state.started_count += 1;
                    state.in_flight.push(lookup);
                    break lookup;
                }
                start_time
            };
            match start_time {
                Some(time) => _ = timeout_at(time, lookup_ended).await,
                None => lookup_ended.await,
            }
        };
        let _guard = InFlightGuard { shared: self, index };
        let outcome = look_up(self.get_previous_value()).await;
        self.record_outcome(FinishedLookup {
            index,
            started_at,
            ended_at: Instant::now(),
            outcome: outcome.clone(),
        });
        outcome
    }

    fn record_outcome(&self, lookup: FinishedLookup<T>) {
        let (mut state, duration) = (self.state.lock(), lookup.started_at.elapsed());
        state.mean_duration = Some((state.mean_duration.unwrap_or(duration) * 3 + duration) / 4);
        if state.latest.as_ref().is_none_or(|it| it.index < lookup.index) {
            state.last_success = lookup.outcome.clone().ok().or(state.last_success.take());
            state.latest = Some(lookup);
        }
    }

    /// Like [`Self::get_previous_value`], if that lookup began within `max_age`.
    pub(crate) fn get_recent_value(&self, max_age: Duration) -> Option<T> {
        let state = self.state.lock();
        state.latest.as_ref().filter(|it| it.started_at.elapsed() < max_age)?.outcome.clone().ok()
    }

    /// Returns the value of the latest lookup that succeeded. It may be stale.
    pub(crate) fn get_last_success(&self) -> Option<T> {
        self.state.lock().last_success.clone()
    }

    /// Returns the value of the latest lookup, if that succeeded. It may be stale.
    pub(crate) fn get_previous_value(&self) -> Option<T> {
        self.state.lock().latest.as_ref()?.outcome.as_ref().ok().cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::{join_all, try_join_all};
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn callers_share_only_a_lookup_that_began_after_they_arrived() {
        let (shared, lookup_count) = (SharedLookup::default(), &AtomicU32::new(0));
        let look_up = |_| async move {
            let index = lookup_count.fetch_add(1, Relaxed);
            tokio::task::yield_now().await;
            Ok(index)
        };
        let indexes = try_join_all((0..4).map(|_| shared.run_lookup(look_up))).await;
        assert_eq!(indexes, Ok(vec![0, 1, 1, 1]));
        assert_eq!(shared.run_lookup(look_up).await, Ok(2));
    }

    /// Returns the mean wait of callers that arrive every millisecond, of whom some are cancelled.
    async fn measure_mean_wait(shared: SharedLookup<Instant>) -> Duration {
        let (mut random, shared) = (Xoshiro256PlusPlus::seed_from_u64(1), &shared);
        let calls = (0..2000).map(|arrival_ms| {
            let duration = Duration::from_millis(random.random_range(5..60));
            let timeout_ms = if random.random_ratio(1, 10) { 15 } else { 1000 };
            async move {
                sleep(Duration::from_millis(arrival_ms)).await;
                let arrived_at = Instant::now();
                let lookup = shared.run_lookup(async |_| {
                    let started_at = Instant::now();
                    assert!(shared.state.lock().in_flight.len() <= shared.max_in_flight);
                    sleep(duration).await;
                    Ok(started_at)
                });
                match timeout(Duration::from_millis(timeout_ms), lookup).await {
                    Ok(started_at) => assert!(started_at.unwrap() >= arrived_at),
                    Err(_) => assert_eq!(timeout_ms, 15),
                }
                arrived_at.elapsed()
            }
        });
        join_all(calls).await.into_iter().sum::<Duration>() / 2000
    }

    #[tokio::test(start_paused = true)]
    async fn overlapping_lookups_are_never_stale_and_shorten_the_wait() {
        let serial_wait = measure_mean_wait(SharedLookup::default()).await;
        let overlapping_wait = measure_mean_wait(SharedLookup::with_overlap()).await;
        assert!(overlapping_wait < serial_wait * 3 / 4, "{overlapping_wait:?}, {serial_wait:?}");
    }
}
