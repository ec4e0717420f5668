//! Stops a query that crashes nodes, and spares one that only runs while nodes crash.
//!
//! A driver that runs its query's tasks dies with its workers, so nobody sees the cause. After two
//! such deaths the query is *quarantined*: later drivers run none of its tasks. They survive a task
//! that crashes its worker, and their own deaths are weak evidence against the query.

use shoal_core::{Error, ErrorKind, NodeId};

use super::LeaseTable;

/// A query is quarantined once this many of its drivers have died.
pub(crate) const QUARANTINE_CRASH_COUNT: u32 = 2;
/// No node takes over a query that has lost this many drivers.
pub(crate) const MAX_DRIVER_CRASHES: u32 = QUARANTINE_CRASH_COUNT + 4;
/// A task that was running on this many nodes when they died is presumed to have crashed them.
const MAX_TASK_CRASHES: u32 = 4;

impl LeaseTable {
    /// Keeps the query's tasks and outputs off `driver`, unless no other node can run them.
    pub(crate) fn quarantine_query(&mut self, driver: NodeId) {
        self.exhausted_workers.insert(driver);
        self.inline_budget_bytes = 0;
        self.quarantine_crash_count = Some(0);
    }

    /// Counts the death of `worker` against the tasks that it was running, and against a
    /// quarantined query, which fails if it loses most of its workers in that way.
    pub(super) fn record_crash(&mut self, worker: NodeId) {
        let mut keys = self.find_leases(|lease| lease.worker == worker);
        keys.dedup_by_key(|&mut (key, _)| key);
        let mut cause = None;
        for &(key, _) in &keys {
            if self.count_failure(key, |counts| &mut counts.crash_count) >= MAX_TASK_CRASHES {
                cause = Some((MAX_TASK_CRASHES, format!("one task of stage {}", key.0)));
            }
        }
        if let Some(count) = self.quarantine_crash_count.as_mut().filter(|_| !keys.is_empty()) {
            *count += 1;
            if *count >= MAX_TASK_CRASHES && *count as usize > self.workers.len() / 2 {
                cause = Some((*count, "the query's tasks".to_owned()));
            }
        }
        if let Some((count, tasks)) = cause {
            let message = format!("{count} nodes died while running {tasks}");
            self.failure.get_or_insert(Error::new(ErrorKind::DriverLost, message));
        }
    }
}
