//! Stops a query that crashes nodes, and spares one that only runs while nodes crash.
//!
//! A node that nears its memory limit names the responsible query in the ledger, so such a crash is
//! attributed with certainty. Any other death may be a coincidence, and has higher limits.
//!
//! A driver that runs its query's tasks dies with its workers, so nobody sees the cause. After two
//! such deaths the query is *quarantined*: later drivers run none of its tasks. They survive a task
//! that crashes its worker, and their own deaths are weak evidence against the query.

use shoal_core::{Error, ErrorKind, NodeId, Result};
use shoal_ledger::RunningQuery;

use super::Dispatcher;
use crate::lease_table::Lease;
use crate::peers::Peers;

/// A query is quarantined once this many of its drivers have died.
pub(crate) const QUARANTINE_CRASH_COUNT: u32 = 2;
/// No node takes over a query that has lost this many drivers.
pub(crate) const MAX_DRIVER_CRASHES: u32 = QUARANTINE_CRASH_COUNT + 4;
/// A task that was running on this many nodes when they died is presumed to have crashed them.
const MAX_TASK_CRASHES: u32 = 4;

/// A query fails once this many nodes have died with a crash marker that names it.
const MAX_ATTRIBUTED_CRASHES: usize = 2;

/// Returns the query's error if it has exhausted the memory of too many nodes.
pub(crate) fn check_attributed_crashes(peers: &Peers, query: &RunningQuery) -> Result<()> {
    let is_dead = |&&id: &&NodeId| !peers.is_member(id) || peers.is_unreachable(id);
    let crash_count = query.endangered_nodes.iter().filter(is_dead).count();
    if crash_count < MAX_ATTRIBUTED_CRASHES {
        return Ok(());
    }
    let message = format!("{crash_count} nodes died after the query took them to --memory-limit");
    Err(Error::new(ErrorKind::OutOfMemory, message))
}

impl Dispatcher {
    /// Keeps the query's tasks and outputs off `driver`, unless no other node can run them.
    pub(crate) fn quarantine_query(&mut self, driver: NodeId) {
        self.policy.exhausted_workers.insert(driver);
        self.inline_budget_bytes = 0;
        self.failure_counts.quarantine_crash_count = Some(0);
    }

    /// Counts the death of a worker against the tasks of its `leases`, and against a
    /// quarantined query, which fails if it loses most of its workers in that way.
    pub(super) fn record_crash(&mut self, leases: &[Lease]) {
        let (count, stage) = self.failure_counts.crashes.increment_counts(leases);
        let mut cause =
            (count >= MAX_TASK_CRASHES).then(|| (count, format!("one task of stage {stage}")));
        if let Some(count) = &mut self.failure_counts.quarantine_crash_count {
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
