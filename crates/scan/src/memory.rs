//! Charges what a scan is about to allocate to the query for which the thread is working.

use std::sync::Arc;
use std::time::Duration;

use shoal_core::{MemoryCharge, QueryAccount, Resource, Result};

use crate::ScanContext;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The memory may be held by an operator that waits for this scan.
const MAX_RETRY_COUNT: usize = 250;

/// Working memory that stays charged until all clones are dropped.
#[derive(Clone, Default)]
pub(crate) struct Reservation {
    charges: Vec<Arc<MemoryCharge>>,
    size_bytes: u64,
}

impl Reservation {
    pub(crate) fn new(consumer: &str, size_bytes: u64) -> Result<Self> {
        let mut reservation = Self::default();
        reservation.grow_to(consumer, size_bytes).map(|()| reservation)
    }

    /// Like [`Self::new`], but if `size_bytes` could fit, it first waits for others to release memory.
    pub(crate) async fn acquire(
        context: &ScanContext,
        consumer: &str,
        size_bytes: u64,
    ) -> Result<Self> {
        let limit_bytes =
            QueryAccount::get_current().map(|it| it.get_limit(Resource::WorkingMemory));
        for _ in 0..MAX_RETRY_COUNT {
            match Self::new(consumer, size_bytes) {
                Err(_) if Some(size_bytes) <= limit_bytes => {}
                outcome => return outcome,
            }
            wait_before_retry(context).await;
        }
        Self::new(consumer, size_bytes)
    }

    /// Fails with an error that names `consumer` if `size_bytes` exceed a limit.
    pub(crate) fn grow_to(&mut self, consumer: &str, size_bytes: u64) -> Result<()> {
        if size_bytes > self.size_bytes
            && let Some(account) = QueryAccount::get_current()
        {
            self.charges
                .push(account.reserve_memory(consumer, size_bytes - self.size_bytes)?.into());
            self.size_bytes = size_bytes;
        }
        Ok(())
    }
}

/// Waits until the query could read `size_bytes` ahead, or holds no memory. Whatever it holds must
/// be released without the caller.
pub(crate) async fn wait_for_room(context: &ScanContext, size_bytes: u64) {
    let holds_memory =
        || QueryAccount::get_current().is_some_and(|it| it.get_used(Resource::WorkingMemory) > 0);
    while holds_memory() && !can_read_ahead(size_bytes) {
        wait_before_retry(context).await;
    }
}

/// A compute thread has no timer.
async fn wait_before_retry(context: &ScanContext) {
    let runtime = context.storage.get_runtime();
    runtime.spawn(async { tokio::time::sleep(RETRY_INTERVAL).await }).await.ok();
}

/// Returns whether the query, after reading `size_bytes` ahead, holds at most a third of its limit
/// and of what the node has free. The rest is for allocations that cannot wait.
pub(crate) fn can_read_ahead(size_bytes: u64) -> bool {
    const MEMORY: Resource = Resource::WorkingMemory;
    QueryAccount::get_current().is_none_or(|query| {
        let node = query.get_node();
        let free_bytes = node.get_limit(MEMORY).saturating_sub(node.get_used(MEMORY));
        query.get_used(MEMORY).saturating_add(size_bytes)
            <= query.get_limit(MEMORY).min(free_bytes) / 3
    })
}
