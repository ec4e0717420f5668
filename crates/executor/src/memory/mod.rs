//! The limits on a node's memory and spill space, and on each query's part of them.
//!
//! Three mechanisms keep a node within its limit:
//!
//! 1. An attempt waits for a permit for its estimated working set before it loads anything.
//! 2. Stored outputs have their own budget, and go to disk when it is exhausted.
//! 3. Operators reserve from the query's budget. Those that can spill are refused early, so that
//!    memory remains for those that cannot. If one of the latter is refused, its query fails.

pub(crate) mod permits;

use std::fmt;
use std::sync::Arc;

use bytesize::ByteSize;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use shoal_core::{NodeAccount, QueryAccount, QueryId, Resource, TestSwitch, WorkloadClass};
use xxhash_rust::xxh3::xxh3_64;

use crate::memory::permits::{Permit, Permits};

/// A node with less than this for each attempt runs fewer attempts than it has threads.
const MIN_ATTEMPT_BYTES: usize = 64 << 20;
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

impl SizeLimits {
    /// Returns whether the node has too little memory for two large attempts on each thread.
    pub(crate) fn is_memory_constrained(self) -> bool {
        self.attempt_bytes <= MIN_ATTEMPT_BYTES
    }

    /// Leaves room for the operators of a query whose own limit is far below the node's.
    pub(crate) fn restrict_to_query(self, account: &QueryAccount) -> Self {
        let max_bytes = account.get_limit(Resource::WorkingMemory) as usize / 7;
        Self {
            input_bytes: self.input_bytes.min(max_bytes),
            broadcast_bytes: self.broadcast_bytes.min(max_bytes),
            ..self
        }
    }
}

pub(crate) struct NodeMemory {
    pub(crate) limits: SizeLimits,
    account: Arc<NodeAccount>,
    /// One for each workload class, so that dashboards never wait for analysts.
    permits: [Permits; 2],
}

/// A query's account, and three of its resources in the form that DataFusion reserves from.
#[derive(Clone)]
pub(crate) struct QueryMemory {
    pub(crate) account: Arc<QueryAccount>,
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
        let account = Arc::new(NodeAccount::default());
        account.set_limit(Resource::WorkingMemory, operator_bytes as u64);
        account.set_limit(Resource::OutputMemory, output_bytes as u64);
        account.set_limit(Resource::SpillSpace, spill_limit_bytes);
        Self { limits, permits: [(); 2].map(|()| Permits::new(Arc::clone(&account))), account }
    }

    /// One query leaves an eighth of the operator memory and the spill space, and half of the
    /// output memory, to the others.
    pub(crate) fn create_query_memory(&self) -> QueryMemory {
        let account = Arc::new(QueryAccount::new(Arc::clone(&self.account)));
        let create_budget = |resource, eighth_count: u64| -> Arc<dyn MemoryPool> {
            account
                .restrict_resource(resource, self.account.get_limit(resource) / 8 * eighth_count);
            let spill_threshold_bytes = self.limits.attempt_bytes / 4;
            Arc::new(Budget { account: Arc::clone(&account), resource, spill_threshold_bytes })
        };
        QueryMemory {
            operators: create_budget(Resource::WorkingMemory, 7),
            outputs: create_budget(Resource::OutputMemory, 4),
            spill_files: create_budget(Resource::SpillSpace, 7),
            account,
        }
    }

    /// Waits until there is room for an attempt that needs about `estimated_bytes`.
    pub(crate) async fn acquire_permit(
        &self,
        query_id: QueryId,
        class: WorkloadClass,
        estimated_bytes: u64,
    ) -> Option<Permit<'_>> {
        let size_bytes = estimated_bytes.min(self.limits.attempt_bytes as u64);
        self.permits[class as usize].acquire(query_id, size_bytes).await
    }

    pub(crate) fn get_reserved_bytes(&self) -> u64 {
        self.account.get_used(Resource::WorkingMemory)
            + self.account.get_used(Resource::OutputMemory)
    }

    pub(crate) fn get_spilled_bytes(&self) -> u64 {
        self.account.get_used(Resource::SpillSpace)
    }
}

/// Fails if `consumer` is about to allocate more than the current query could be charged. It is for
/// a batch that is passed on at once.
pub(crate) fn check_allocation(consumer: &str, size_bytes: usize) -> Result<()> {
    match QueryAccount::get_current().map(|it| it.reserve_memory(consumer, size_bytes as u64)) {
        Some(Err(error)) => resources_err!("{error}"),
        _ => Ok(()),
    }
}

/// Returns an empty reservation for a consumer that cannot spill.
pub(crate) fn create_reservation(name: &str, pool: &Arc<dyn MemoryPool>) -> MemoryReservation {
    MemoryConsumer::new(name).register(pool)
}

/// One resource of a query's account.
#[derive(Debug)]
struct Budget {
    account: Arc<QueryAccount>,
    resource: Resource,
    /// A consumer that can spill grows beyond this only while the node has much to spare.
    spill_threshold_bytes: usize,
}

impl Budget {
    fn should_spill(&self, reservation: &MemoryReservation, additional: usize) -> bool {
        let Self { account, resource, spill_threshold_bytes } = self;
        let (node, size_bytes) = (account.get_node(), reservation.size() + additional);
        let is_node_busy =
            node.get_used(*resource) + additional as u64 > node.get_limit(*resource) / 2;
        let is_query_busy =
            account.get_used(*resource) + additional as u64 > account.get_limit(*resource) / 7 * 4;
        let share_bytes = if is_query_busy {
            (account.get_limit(*resource) as usize / 4).min(*spill_threshold_bytes)
        } else if is_node_busy || is_refused_for_test(size_bytes) {
            *spill_threshold_bytes
        } else {
            usize::MAX
        };
        reservation.consumer().can_spill()
            // A sort fails if it is refused one batch while it has nothing to spill.
            && reservation.size() > 0
            && additional > 0
            && size_bytes > share_bytes
    }
}

/// Under [`TestSwitch::FluctuateMemory`], it is true for a pseudo-random eighth of all sizes.
fn is_refused_for_test(size_bytes: usize) -> bool {
    TestSwitch::FluctuateMemory.is_enabled() && xxh3_64(&size_bytes.to_le_bytes()).is_multiple_of(8)
}

impl fmt::Display for Budget {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} ({})", self.name(), ByteSize(self.account.get_limit(self.resource)))
    }
}

impl MemoryPool for Budget {
    fn name(&self) -> &str {
        self.resource.get_name()
    }

    fn grow(&self, _: &MemoryReservation, additional: usize) {
        self.account.charge(self.resource, additional as u64);
    }

    fn shrink(&self, _: &MemoryReservation, size: usize) {
        self.account.release(self.resource, size as u64);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let consumer = reservation.consumer().name();
        let is_output = self.resource == Resource::OutputMemory;
        if self.should_spill(reservation, additional)
            || is_output && is_refused_for_test(additional)
        {
            let size = ByteSize(additional as u64);
            return resources_err!("{consumer} needs {size} more than its share of the {self}");
        }
        (self.account.try_charge(self.resource, consumer, additional as u64))
            .or_else(|error| resources_err!("{error}"))
    }

    fn reserved(&self) -> usize {
        self.account.get_used(self.resource) as usize
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.account.get_limit(self.resource) as usize)
    }
}

#[cfg(test)]
mod tests {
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
        first.try_grow(96 * MIB).unwrap();
        first.try_grow(1).unwrap_err();
        second.try_grow(16 * MIB).unwrap();
        second.try_grow(1).unwrap_err();
    }

    #[test]
    fn operator_with_nothing_to_spill_may_exceed_its_share() {
        let pool = create_node().create_query_memory().operators;
        let sort = MemoryConsumer::new("sort").with_can_spill(true).register(&pool);
        sort.try_grow(97 * MIB).unwrap();
        sort.try_grow(1).unwrap_err();
    }
}
