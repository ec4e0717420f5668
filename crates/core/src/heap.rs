//! The counters in which the process's allocator records the live bytes of each query.
//!
//! They are static, because a block may outlive its query, and an allocator must not allocate.

use std::cell::Cell;
use std::num::NonZeroU16;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU16};

/// Odd, so that all tags are used. Consecutive queries get counters in different cache lines.
const TAG_STRIDE: u16 = 17;
/// A thread publishes its balance of small blocks when that reaches this size.
const MAX_UNPUBLISHED_BYTES: u64 = 1 << 20;

struct Counters {
    large_bytes: AtomicI64,
    /// Only an estimate: a small block counts against the query that frees it, whoever allocated it.
    small_bytes: AtomicI64,
    /// The part of `large_bytes` that is not resident.
    overflow_bytes: AtomicI64,
}

static COUNTERS: [Counters; 1 << u16::BITS] = [const {
    Counters {
        large_bytes: AtomicI64::new(0),
        small_bytes: AtomicI64::new(0),
        overflow_bytes: AtomicI64::new(0),
    }
}; 1 << u16::BITS];
static NEXT_TAG: AtomicU16 = AtomicU16::new(0);

thread_local! {
    static CURRENT_TAG: Cell<Option<HeapTag>> = const { Cell::new(None) };
    static UNPUBLISHED_BYTES: Cell<i64> = const { Cell::new(0) };
}

/// The index of a query's counters. It is reused after 65,535 other queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeapTag(pub NonZeroU16);

impl HeapTag {
    /// Returns the tag of the query for which this thread is working.
    #[inline]
    pub fn get_current() -> Option<Self> {
        CURRENT_TAG.get()
    }

    pub(crate) fn set_current(tag: Option<Self>) {
        publish_small_bytes();
        CURRENT_TAG.set(tag);
    }

    /// Records the allocation of a block whose tag the allocator remembers, or its deallocation if
    /// `size_bytes` is negative.
    #[inline]
    pub fn add_bytes(self, size_bytes: i64) {
        self.get_counters().large_bytes.fetch_add(size_bytes, Relaxed);
    }

    /// Returns the total of [`Self::add_bytes`], also for the tag's earlier queries.
    pub fn get_large_bytes(self) -> u64 {
        self.get_counters().large_bytes.load(Relaxed).max(0) as u64
    }

    /// Records that `size_bytes` more of [`Self::add_bytes`] are in files, or not allocated yet.
    pub fn add_overflow_bytes(self, size_bytes: i64) {
        self.get_counters().overflow_bytes.fetch_add(size_bytes, Relaxed);
    }

    /// Like [`Self::add_bytes`], for any other block and the current tag.
    #[inline]
    pub fn add_small_bytes(size_bytes: i64) {
        let balance_bytes = UNPUBLISHED_BYTES.get() + size_bytes;
        UNPUBLISHED_BYTES.set(balance_bytes);
        if balance_bytes.unsigned_abs() >= MAX_UNPUBLISHED_BYTES {
            publish_small_bytes();
        }
    }

    fn get_counters(self) -> &'static Counters {
        &COUNTERS[usize::from(self.0.get())]
    }
}

#[cold]
fn publish_small_bytes() {
    let balance_bytes = UNPUBLISHED_BYTES.take();
    if let Some(tag) = CURRENT_TAG.get() {
        tag.get_counters().small_bytes.update(Relaxed, Relaxed, |sum| (sum + balance_bytes).max(0));
    }
}

/// One query's use of a [`HeapTag`].
#[derive(Debug)]
pub struct HeapOwner {
    pub(crate) tag: HeapTag,
    /// What earlier users of the tag left in caches.
    inherited_bytes: i64,
}

impl Default for HeapOwner {
    fn default() -> Self {
        let mut numbers = std::iter::repeat_with(|| NEXT_TAG.fetch_add(TAG_STRIDE, Relaxed));
        let tag = HeapTag(numbers.find_map(NonZeroU16::new).expect("the iterator is endless"));
        tag.get_counters().small_bytes.store(0, Relaxed);
        Self { tag, inherited_bytes: tag.get_counters().large_bytes.load(Relaxed) }
    }
}

impl HeapOwner {
    /// Returns the size of the large blocks that the query allocated and that are not freed,
    /// including those that it put in a cache.
    pub fn get_large_bytes(&self) -> u64 {
        (self.tag.get_counters().large_bytes.load(Relaxed) - self.inherited_bytes).max(0) as u64
    }

    /// Returns the part of [`Self::get_large_bytes`] that is not resident.
    pub fn get_overflow_bytes(&self) -> u64 {
        (self.tag.get_counters().overflow_bytes.load(Relaxed) as u64).min(self.get_large_bytes())
    }

    /// Returns [`Self::get_large_bytes`] plus an estimate for the small blocks.
    pub fn get_live_bytes(&self) -> u64 {
        self.get_large_bytes() + self.tag.get_counters().small_bytes.load(Relaxed) as u64
    }
}
