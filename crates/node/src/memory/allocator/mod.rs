//! The process's memory allocator: the backstop for memory that no query was charged for.
//!
//! It counts the blocks of each query (`owners`), so that the memory guard knows which one to stop.
//! An allocation cannot fail in Rust, and a stopped query runs on to its next preemption point. So a
//! query's large block that would exceed the node's limit is placed on disk (`overflow`). All other
//! blocks come from the `heap`.

#![expect(unsafe_code, reason = "an allocator, and calls that tune those below it")]

mod heap;
mod overflow;
mod owners;

use std::alloc::{GlobalAlloc, Layout};

use self::heap::Heap;
pub(crate) use self::heap::{disable_huge_pages, measure_free_bytes, release_free_memory};
pub(crate) use self::overflow::{
    enable_overflow, get_min_pending_bytes, list_blocked_accounts, measure_overcommitted_queries,
    set_overcommit,
};
use self::owners::{record_allocation, record_deallocation};

/// The global allocator of a process that runs a node.
pub struct Allocator;

// SAFETY: each block is returned to where it came from, with its layout. An overflow block is
// zeroed and aligned.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = overflow::divert_block(layout, layout.size())
            .unwrap_or_else(|| unsafe { Heap.alloc(layout) });
        record_allocation(block, layout.size());
        block
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let block = overflow::divert_block(layout, layout.size())
            .unwrap_or_else(|| unsafe { Heap.alloc_zeroed(layout) });
        record_allocation(block, layout.size());
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        record_deallocation(block, layout.size());
        unsafe { free_block(block, layout) };
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        let is_in_file = overflow::has_block(block, layout);
        let diverted = (size > layout.size()).then(|| {
            let is_remapped = !is_in_file && heap::is_mapped(layout);
            let reused_bytes = if is_remapped { layout.size() } else { 0 };
            overflow::divert_block(new_layout, size - reused_bytes)
        });
        match diverted.flatten() {
            None if !is_in_file => {
                // Another thread may get the address as soon as the block has moved.
                record_deallocation(block, layout.size());
                let moved = unsafe { Heap.realloc(block, layout, size) };
                record_allocation(moved, size);
                moved
            }
            // A copy from or to a file is slow, so the guard must see both blocks meanwhile.
            diverted => unsafe {
                let moved = diverted.unwrap_or_else(|| Heap.alloc(new_layout));
                record_allocation(moved, size);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

/// # Safety
///
/// As for [`GlobalAlloc::dealloc`].
#[inline]
unsafe fn free_block(block: *mut u8, layout: Layout) {
    unsafe {
        if overflow::has_block(block, layout) {
            overflow::free_block(block, layout);
        } else {
            Heap.dealloc(block, layout);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shoal_core::QueryAccount;

    use super::*;

    #[test]
    fn block_is_counted_for_its_query_until_anyone_frees_it() {
        let account = Arc::new(QueryAccount::default());
        let layout = Layout::from_size_align(100 << 10, 8).unwrap();
        let block = account.run_in_scope(|| unsafe { Allocator.alloc(layout) });
        assert_eq!(account.get_heap_owner().get_live_bytes(), 100 << 10);
        unsafe { Allocator.dealloc(block, layout) };
        assert_eq!(account.get_heap_owner().get_live_bytes(), 0);
    }
}
