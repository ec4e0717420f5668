//! The limits on a node's memory and spill space, and on each query's part of them.
//!
//! Three mechanisms keep a node within its limit:
//!
//! 1. An attempt waits for a permit for its estimated working set before it loads anything.
//! 2. Stored outputs have their own budget, and go to disk when it is exhausted.
//! 3. Operators reserve from the query's budget. Those that can spill are refused early, so that
//!    memory remains for those that cannot. If one of the latter is refused, its query fails.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytesize::ByteSize;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use shoal_core::WorkloadClass;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A node with less than this for each attempt runs fewer attempts than it has threads.
const MIN_ATTEMPT_BYTES: usize = 64 << 20;
/// An attempt that needs less than one permit never waits.
const PERMIT_BYTES: usize = 1 << 20;
/// Large enough that one of 256 buckets is worth a slice, and small enough to sort in a few
/// milliseconds.
const MAX_CHUNK_BYTES: usize = 8 << 20;
const MAX_RESULT_THREAD_COUNT: usize = 4;

/// The sizes that follow from a node's memory limit and thread count.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SizeLimits {
    /// The largest working set for which an attempt takes permits.
    attempt_bytes: usize,
    /// An attempt loads its inputs before it computes if they are no larger, and streams them if not.
    pub(crate) input_bytes: usize,
    /// The same for a broadcast input, which all attempts of a stage share.
    pub(crate) broadcast_bytes: usize,
    /// The size of the unit in which an output is sorted by bucket and stored.
    pub(crate) chunk_bytes: usize,
    /// The threads that decompress one result, and those that encode it. Each holds a few MiB.
    pub(crate) result_thread_count: usize,
}

pub(crate) struct NodeMemory {
    pub(crate) limits: SizeLimits,
    operators: Arc<Budget>,
    outputs: Arc<Budget>,
    spill_files: Arc<Budget>,
    /// One for each workload class, so that dashboards never wait for analysts.
    permits: [Semaphore; 2],
}

/// One query's part of each of a node's budgets.
#[derive(Clone)]
pub(crate) struct QueryMemory {
    pub(crate) operators: Arc<dyn MemoryPool>,
    pub(crate) outputs: Arc<dyn MemoryPool>,
    pub(crate) spill_files: Arc<dyn MemoryPool>,
}

impl NodeMemory {
    pub(crate) fn new(
        thread_count: usize,
        memory_limit_bytes: u64,
        spill_limit_bytes: u64,
    ) -> Self {
        let output_bytes = memory_limit_bytes as usize / 4;
        let operator_bytes = 3 * output_bytes;
        let attempt_bytes =
            (operator_bytes / (2 * thread_count.max(1))).max(MIN_ATTEMPT_BYTES.min(operator_bytes));
        let limits = SizeLimits {
            attempt_bytes,
            input_bytes: attempt_bytes / 4,
            broadcast_bytes: operator_bytes / 8,
            chunk_bytes: (attempt_bytes / 16).min(MAX_CHUNK_BYTES),
            result_thread_count: thread_count.clamp(1, MAX_RESULT_THREAD_COUNT),
        };
        let create_budget = |name, limit_bytes| {
            let (used_bytes, spill_threshold_bytes) = (0.into(), attempt_bytes / 4);
            Arc::new(Budget { name, limit_bytes, used_bytes, spill_threshold_bytes, node: None })
        };
        Self {
            limits,
            operators: create_budget("operator memory", operator_bytes),
            outputs: create_budget("output memory", output_bytes),
            spill_files: create_budget("spill space", spill_limit_bytes as usize),
            permits: [(); 2].map(|()| Semaphore::new(operator_bytes / PERMIT_BYTES)),
        }
    }

    /// One query leaves an eighth of the operator memory and the spill space, and half of the
    /// output memory, to the others.
    pub(crate) fn create_query_memory(&self) -> QueryMemory {
        QueryMemory {
            operators: self.operators.create_query_budget(7),
            outputs: self.outputs.create_query_budget(4),
            spill_files: self.spill_files.create_query_budget(7),
        }
    }

    /// Waits until there is room for an attempt of `class` that needs about `estimated_bytes`.
    pub(crate) async fn acquire_permit(
        &self,
        class: WorkloadClass,
        estimated_bytes: u64,
    ) -> SemaphorePermit<'_> {
        let count = self.limits.attempt_bytes.min(estimated_bytes as usize) / PERMIT_BYTES;
        let permit = self.permits[class as usize].acquire_many(count as u32).await;
        permit.expect("the semaphore is never closed")
    }

    pub(crate) fn get_reserved_bytes(&self) -> usize {
        self.operators.reserved() + self.outputs.reserved()
    }

    pub(crate) fn get_spilled_bytes(&self) -> usize {
        self.spill_files.reserved()
    }
}

/// Returns an empty reservation for a consumer that cannot spill.
pub(crate) fn create_reservation(name: &str, pool: &Arc<dyn MemoryPool>) -> MemoryReservation {
    MemoryConsumer::new(name).register(pool)
}

/// A node's limit on one resource, or a query's part of it.
#[derive(Debug)]
struct Budget {
    name: &'static str,
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// A consumer that can spill grows beyond this only while the node has much to spare.
    spill_threshold_bytes: usize,
    node: Option<Arc<Budget>>,
}

impl Budget {
    fn create_query_budget(self: &Arc<Self>, eighth_count: usize) -> Arc<dyn MemoryPool> {
        let (limit_bytes, node) = (self.limit_bytes / 8 * eighth_count, Some(Arc::clone(self)));
        Arc::new(Self { limit_bytes, used_bytes: 0.into(), node, ..**self })
    }

    fn list_scopes(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.node.as_deref())
    }

    fn try_add(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let should_spill = self.node.is_none()
            && reservation.consumer().can_spill()
            // A sort fails if it is refused one batch while it has nothing to spill.
            && reservation.size() > 0
            && reservation.size() + additional > self.spill_threshold_bytes;
        let limit_bytes = if should_spill { self.limit_bytes / 3 } else { self.limit_bytes };
        let add = |used: usize| used.checked_add(additional).filter(|&sum| sum <= limit_bytes);
        // An operator must be able to confirm what it holds, also when others exceed the limit.
        if self.used_bytes.try_update(Relaxed, Relaxed, add).is_ok() || additional == 0 {
            return Ok(());
        }
        let (consumer, size) = (reservation.consumer().name(), ByteSize(additional as u64));
        resources_err!("{consumer} needs {size} more, which exceeds {self}")
    }
}

impl fmt::Display for Budget {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let scope = if self.node.is_some() { "one query on a node" } else { "a node" };
        write!(formatter, "the {} of {scope} ({})", self.name, ByteSize(self.limit_bytes as u64))
    }
}

impl MemoryPool for Budget {
    fn name(&self) -> &str {
        self.name
    }

    fn grow(&self, _: &MemoryReservation, additional: usize) {
        self.list_scopes().for_each(|budget| _ = budget.used_bytes.fetch_add(additional, Relaxed));
    }

    fn shrink(&self, _: &MemoryReservation, size: usize) {
        self.list_scopes().for_each(|budget| _ = budget.used_bytes.fetch_sub(size, Relaxed));
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        self.try_add(reservation, additional)?;
        let Some(node) = &self.node else { return Ok(()) };
        node.try_add(reservation, additional)
            .inspect_err(|_| _ = self.used_bytes.fetch_sub(additional, Relaxed))
    }

    fn reserved(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.limit_bytes)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIB: usize = 1 << 20;

    /// It has 192 MiB for operators and 64 MiB for each attempt.
    fn create_node() -> NodeMemory {
        NodeMemory::new(8, 256 << 20, 0)
    }

    #[test]
    fn query_cannot_take_all_memory_of_the_node() {
        let node = create_node();
        let [first, second] =
            [(); 2].map(|()| create_reservation("join", &node.create_query_memory().operators));
        let error = first.try_grow(169 * MIB).unwrap_err().to_string();
        assert!(error.contains("operator memory of one query on a node (168.0 MiB)"), "{error}");
        first.try_grow(168 * MIB).unwrap();
        second.try_grow(25 * MIB).unwrap_err();
        second.try_grow(24 * MIB).unwrap();
        drop((first, second));
        assert_eq!(node.get_reserved_bytes(), 0);
    }

    #[test]
    fn operator_that_can_spill_gets_only_its_share_of_a_busy_node() {
        let pool = create_node().create_query_memory().operators;
        let [first, second] =
            [(); 2].map(|()| MemoryConsumer::new("sort").with_can_spill(true).register(&pool));
        first.try_grow(64 * MIB).unwrap();
        first.try_grow(1).unwrap_err();
        second.try_grow(16 * MIB).unwrap();
        second.try_grow(1).unwrap_err();
    }

    #[test]
    fn operator_with_nothing_to_spill_may_exceed_its_share() {
        let pool = create_node().create_query_memory().operators;
        let sort = MemoryConsumer::new("sort").with_can_spill(true).register(&pool);
        sort.try_grow(65 * MIB).unwrap();
        sort.try_grow(1).unwrap_err();
    }

    #[test]
    fn large_attempts_delay_only_large_attempts_of_their_class() {
        let node = create_node();
        let acquire = |class, size| node.acquire_permit(class, size).now_or_never();
        let _running = [(); 3].map(|()| acquire(WorkloadClass::Analyst, u64::MAX).unwrap());
        assert!(acquire(WorkloadClass::Analyst, 1 << 20).is_none());
        assert!(acquire(WorkloadClass::Analyst, 1000).is_some());
        assert!(acquire(WorkloadClass::Dashboard, u64::MAX).is_some());
    }
}
