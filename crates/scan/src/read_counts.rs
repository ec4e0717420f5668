//! Counts what the scans of one attempt read, for the query's profile.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_core::ReadCounts;

/// Clones add to the same counts.
#[derive(Clone, Default)]
pub struct ReadCounter(Arc<Mutex<ReadCounts>>);

impl ReadCounter {
    /// Returns the counts so far.
    pub fn get_counts(&self) -> ReadCounts {
        *self.0.lock()
    }

    pub(crate) fn update_counts(&self, update: impl FnOnce(&mut ReadCounts)) {
        update(&mut self.0.lock());
    }
}
