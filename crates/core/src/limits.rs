//! The limits that an operator sets on single queries.

use std::time::Duration;

/// The limits of one query. `None` leaves a limit to the next less specific level: from the user to
/// the workload class, and from there to the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct QueryLimits {
    /// The time from the query's accept to its outcome.
    pub run_time: Option<Duration>,
    /// The working memory on each node.
    pub memory_bytes: Option<u64>,
    /// The size of the spill files on each node.
    pub spill_bytes: Option<u64>,
    /// The size of the result files that each node writes.
    pub result_bytes: Option<u64>,
}

impl QueryLimits {
    /// Returns these limits, with `defaults` for those that are not set.
    pub fn with_defaults(self, defaults: Self) -> Self {
        Self {
            run_time: self.run_time.or(defaults.run_time),
            memory_bytes: self.memory_bytes.or(defaults.memory_bytes),
            spill_bytes: self.spill_bytes.or(defaults.spill_bytes),
            result_bytes: self.result_bytes.or(defaults.result_bytes),
        }
    }
}
