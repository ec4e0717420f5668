//! A node's estimate of the store's clock.
//!
//! The estimate is the node's monotonic time plus an origin, which the modification times of its own
//! writes correct. A large forward correction is either a suspend of the node, which stopped its
//! monotonic clock, or a step of the store's clock. The node cannot tell which, so new timestamps
//! follow the correction and [`Ledger::measure_elapsed`] leaves it out.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};

use crate::{Ledger, StoreTime, keys};

/// S3 rounds modification times to whole seconds.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(1);
/// A smaller correction is drift or rounding.
const MIN_STEP: Duration = Duration::from_secs(3);
const MAX_STEP_COUNT: usize = 64;
/// A modification time this far ahead of the estimate comes from before a backward step.
const FUTURE_TOLERANCE: Duration = Duration::from_secs(5);
/// A check of the clock holds for this time, and takes no longer.
const CHECK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct StoreClock {
    /// The store's time at which the uptime was zero. `None` before the first write.
    origin: Option<StoreTime>,
    /// Oldest first.
    steps: VecDeque<ForwardStep>,
    /// The uptime at the first correction or the latest backward step.
    stepped_back_at: Duration,
    /// The uptime at the latest correction that could have moved the origin either way.
    synchronized_at: Duration,
}

struct ForwardStep {
    uptime: Duration,
    /// The estimates before and after the correction.
    from: StoreTime,
    to: StoreTime,
}

impl StoreClock {
    fn read_time(&self, uptime: Duration) -> StoreTime {
        self.origin.unwrap_or_default() + uptime
    }

    /// Moves the origin into `earliest..=latest`, and no further: a pause makes these bounds loose.
    fn clamp_origin(&mut self, earliest: StoreTime, latest: StoreTime, uptime: Duration) {
        let origin = self.origin.unwrap_or_default().clamp(earliest, latest);
        if self.origin.is_none_or(|previous| previous.measure_since(origin) >= MIN_STEP) {
            self.stepped_back_at = uptime;
        }
        if let Some(previous_origin) = self.origin.replace(origin)
            && origin.measure_since(previous_origin) >= MIN_STEP
        {
            let (from, to) = (previous_origin + uptime, origin + uptime);
            self.steps.push_back(ForwardStep { uptime, from, to });
            self.steps.drain(..self.steps.len().saturating_sub(MAX_STEP_COUNT));
        }
    }

    fn measure_elapsed(&self, start: StoreTime, uptime: Duration) -> Duration {
        let later_steps = self.steps.iter().filter(|step| step.to > start);
        let without_steps = later_steps
            .map(|step| step.from.measure_since(start) + uptime.saturating_sub(step.uptime));
        without_steps.fold(self.read_time(uptime).measure_since(start), Duration::min)
    }
}

impl Ledger {
    /// Returns the time by the object store's clock, to within a second or two, unless the machine
    /// was suspended or that clock has stepped since this node last read one of its own writes.
    pub fn get_store_time(&self) -> StoreTime {
        self.clock.lock().read_time(self.store.get_uptime())
    }

    pub(crate) fn get_wall_time(&self) -> StoreTime {
        StoreTime::default() + self.store.get_wall_time()
    }

    /// Returns the later of the store's time and the wall clock's.
    pub(crate) fn get_latest_time(&self) -> StoreTime {
        self.get_store_time().max(self.get_wall_time())
    }

    /// Returns the time since `start`, without the forward steps that this node has seen.
    pub(crate) fn measure_elapsed(&self, start: StoreTime) -> Duration {
        self.clock.lock().measure_elapsed(start, self.store.get_uptime())
    }

    /// Corrects the clock by a write that happened between the uptimes `sent_at` and `written_by`.
    pub(crate) fn synchronize_clock(
        &self,
        modified_at: StoreTime,
        sent_at: Duration,
        written_by: Duration,
    ) {
        let (earliest, latest) =
            (modified_at - written_by, modified_at + TIMESTAMP_RESOLUTION - sent_at);
        let mut clock = self.clock.lock();
        clock.clamp_origin(earliest, latest, self.store.get_uptime());
        clock.synchronized_at = written_by;
    }

    /// Corrects the clock by a new write, unless that has just happened. Returns whether it has.
    pub(crate) async fn check_clock(&self) -> bool {
        let sent_at = self.store.get_uptime();
        if sent_at < self.clock.lock().synchronized_at + CHECK_PERIOD {
            return true;
        }
        // Garbage collection deletes the object.
        let nonce = self.node_id.0.into();
        let write = pin!(async {
            self.write_challenge(nonce).await?;
            self.store.get_modification_time(&keys::format_challenge(nonce)).await
        });
        let Either::Left((Ok(Some(modified_at)), _)) =
            select(write, pin!(self.store.sleep(CHECK_PERIOD))).await
        else {
            return false;
        };
        self.synchronize_clock(modified_at, sent_at, self.store.get_uptime());
        true
    }

    pub(crate) fn is_in_future(&self, time: StoreTime) -> bool {
        time > self.get_store_time() + FUTURE_TOLERANCE
    }

    /// Like [`Self::measure_elapsed`], but a write that is dated in the future is taken to precede
    /// the latest backward step.
    pub(crate) fn measure_write_age(&self, modified_at: StoreTime) -> Duration {
        if !self.is_in_future(modified_at) {
            return self.measure_elapsed(modified_at);
        }
        self.store.get_uptime().saturating_sub(self.clock.lock().stepped_back_at)
    }

    /// Corrects a clock that is behind `modified_at`, a time that has passed.
    pub(crate) fn advance_clock(&self, modified_at: StoreTime) {
        let uptime = self.store.get_uptime();
        self.clock.lock().clamp_origin(modified_at - uptime, StoreTime(u64::MAX), uptime);
    }
}
