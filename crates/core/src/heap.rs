//! The counters in which the process's allocator records the live bytes of each query.
//!
//! They are static, because a block may outlive its query, and an allocator must not allocate.

use std::cell::Cell;
use std::num::NonZeroU16;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU16};

static LIVE_BYTES: [AtomicI64; 1 << u16::BITS] = [const { AtomicI64::new(0) }; 1 << u16::BITS];
static NEXT_TAG: AtomicU16 = AtomicU16::new(0);
/// Odd, so that all tags are used. Consecutive queries get counters in different cache lines.
const TAG_STRIDE: u16 = 17;

thread_local! {
    static CURRENT_TAG: Cell<Option<HeapTag>> = const { Cell::new(None) };
}

/// The index of a counter. It is reused after 65,535 other queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeapTag(pub NonZeroU16);

impl HeapTag {
    /// Returns the tag of the query for which this thread is working.
    #[inline]
    pub fn get_current() -> Option<Self> {
        CURRENT_TAG.get()
    }

    pub(crate) fn set_current(tag: Option<Self>) {
        CURRENT_TAG.set(tag);
    }

    /// Records an allocation, or a deallocation if `size_bytes` is negative.
    #[inline]
    pub fn add_bytes(self, size_bytes: i64) {
        self.get_counter().fetch_add(size_bytes, Relaxed);
    }

    fn get_counter(self) -> &'static AtomicI64 {
        &LIVE_BYTES[usize::from(self.0.get())]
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
        loop {
            if let Some(tag) = NonZeroU16::new(NEXT_TAG.fetch_add(TAG_STRIDE, Relaxed)).map(HeapTag)
            {
                return Self { tag, inherited_bytes: tag.get_counter().load(Relaxed) };
            }
        }
    }
}

impl HeapOwner {
    /// Returns the size of the counted blocks that the query allocated and that are not freed,
    /// including those that it put in a cache.
    pub fn get_live_bytes(&self) -> u64 {
        (self.tag.get_counter().load(Relaxed) - self.inherited_bytes).max(0) as u64
    }
}
