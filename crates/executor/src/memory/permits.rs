//! Delays an attempt until the node has room for its estimated working set.
//!
//! Permits only pace the start of attempts. An attempt may hold its permit for hours and use a
//! fraction of it, so a query that has none never waits for the permits of other queries, but only
//! for memory that is really charged.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_core::{NodeAccount, QueryId, Resource};
use tokio::sync::Notify;

/// An attempt that needs less never waits.
const MIN_PERMIT_BYTES: u64 = 1 << 20;
/// Nor does a query's only attempt, if it needs at most the capacity divided by this.
const SMALL_ATTEMPT_DIVISOR: u64 = 16;
/// An attempt that streams and spills gets by with its estimate divided by this.
const SPILLING_DIVISOR: u64 = 4;
/// The time between two permits that exceed the capacity, in which the first charges its memory.
const OVERCOMMIT_INTERVAL: Duration = Duration::from_millis(50);

/// The permits of one workload class.
pub(crate) struct Permits {
    node: Arc<NodeAccount>,
    state: Mutex<State>,
    released: Notify,
}

#[derive(Default)]
struct State {
    granted: Vec<(QueryId, u64)>,
    overcommitted_at: Option<Instant>,
}

pub(crate) struct Permit<'a> {
    permits: &'a Permits,
    grant: (QueryId, u64),
}

impl Permits {
    /// The capacity is the limit of `node` on working memory.
    pub(crate) fn new(node: Arc<NodeAccount>) -> Self {
        Self { node, state: Mutex::default(), released: Notify::new() }
    }

    pub(crate) async fn acquire(&self, query_id: QueryId, size_bytes: u64) -> Option<Permit<'_>> {
        if size_bytes < MIN_PERMIT_BYTES {
            return None;
        }
        loop {
            let released = self.released.notified();
            if self.try_grant(query_id, size_bytes) {
                return Some(Permit { permits: self, grant: (query_id, size_bytes) });
            }
            _ = tokio::time::timeout(OVERCOMMIT_INTERVAL, released).await;
        }
    }

    fn try_grant(&self, query_id: QueryId, size_bytes: u64) -> bool {
        let capacity_bytes = self.node.get_limit(Resource::WorkingMemory);
        let mut state = self.state.lock();
        let granted_bytes: u64 = state.granted.iter().map(|(_, size_bytes)| size_bytes).sum();
        if granted_bytes + size_bytes > capacity_bytes {
            if state.granted.iter().any(|&(holder, _)| holder == query_id) {
                return false;
            }
            if size_bytes > capacity_bytes / SMALL_ATTEMPT_DIVISOR {
                let used_bytes = self.node.get_used(Resource::WorkingMemory);
                if used_bytes + size_bytes / SPILLING_DIVISOR > capacity_bytes
                    || state.overcommitted_at.is_some_and(|it| it.elapsed() < OVERCOMMIT_INTERVAL)
                {
                    return false;
                }
                state.overcommitted_at = Some(Instant::now());
            }
        }
        state.granted.push((query_id, size_bytes));
        true
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let granted = &mut self.permits.state.lock().granted;
        let index = granted.iter().position(|grant| *grant == self.grant);
        granted.swap_remove(index.expect("each permit has an entry"));
        self.permits.released.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn permits_of_one_query_exclude_no_other() {
        let node = Arc::new(NodeAccount::default());
        node.set_limit(Resource::WorkingMemory, 128 << 20);
        let permits = Permits::new(Arc::clone(&node));
        let acquire = |query, size: u64| permits.acquire(QueryId(query), size << 20).now_or_never();
        let running = [(); 2].map(|()| acquire(1, 64).unwrap());
        assert!(acquire(1, 1).is_none());

        node.set_limit(Resource::WorkingMemory, 15 << 20);
        assert!(acquire(2, 64).is_none());
        node.set_limit(Resource::WorkingMemory, 128 << 20);
        assert!(acquire(2, 64).is_some() && acquire(3, 8).is_some());

        drop(running);
        assert!(acquire(1, 64).is_some());
    }
}
