//! Virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

/// The true time since the simulation began.
pub(crate) type Time = Duration;

/// Future occurrences, in order of time and then of insertion.
pub(crate) struct Timeline<T> {
    now: Time,
    entries: BTreeMap<(Time, u64), T>,
    insertion_count: u64,
}

impl<T> Timeline<T> {
    pub(crate) fn new() -> Self {
        Self { now: Time::ZERO, entries: BTreeMap::new(), insertion_count: 0 }
    }

    pub(crate) fn get_now(&self) -> Time {
        self.now
    }

    pub(crate) fn schedule_at(&mut self, time: Time, entry: T) {
        self.insertion_count += 1;
        self.entries.insert((time.max(self.now), self.insertion_count), entry);
    }

    pub(crate) fn schedule_after(&mut self, delay: Duration, entry: T) {
        self.schedule_at(self.now + delay, entry);
    }

    /// Moves the time to the next entry, and returns it.
    pub(crate) fn advance(&mut self) -> Option<T> {
        let ((time, _), entry) = self.entries.pop_first()?;
        self.now = time;
        Some(entry)
    }
}
