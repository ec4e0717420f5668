//! The two heaps of the process, and the means to keep its resident size near what is in use.
//!
//! mimalloc is fastest, but keeps blocks of 84 to 512 KiB in 4 MiB pages for each size and thread.
//! Shuffles allocate such blocks on one thread and free them on another, which made the resident
//! size four times the live size (journal/memory.md). In compact mode, large blocks come from the C
//! library instead, which merges free neighbours.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use libmimalloc_sys::{
    mi_collect, mi_is_in_heap_region, mi_option_set, mi_option_t, mi_option_use_numa_nodes,
};
use mimalloc::MiMalloc;

use super::trimming::{defer_deallocation, should_bypass_system, trim_system_heap};

/// The largest block that mimalloc serves in compact mode: one column of a full record batch of
/// 64-bit values.
pub(crate) const COMPACT_BLOCK_BYTES: usize = 64 << 10;
/// The same on the smallest nodes. Larger blocks take a page of 512 KiB for each size and thread.
pub(crate) const MINIMAL_BLOCK_BYTES: usize = 8 << 10;

/// How long mimalloc keeps free pages. The bindings have no name for `mi_option_purge_delay`.
const PURGE_DELAY_OPTION: mi_option_t = mi_option_use_numa_nodes - 1;
/// Outlasts the interval between a dashboard's refreshes, which otherwise spend an eighth of their
/// CPU time on page faults (journal/fixed-costs.md). The memory guard purges earlier if it must.
const PURGE_DELAY_MILLIS: c_long = 30_000;
/// mimalloc's default.
const COMPACT_PURGE_DELAY_MILLIS: c_long = 1_000;

/// The C library maps a larger block by itself, and resizes it without a copy.
const MIN_MAPPED_BYTES: usize = 32 << 20;

/// Never raised. A thread that frees a block is ordered after the one that allocated it, so it
/// sees no higher value than that one did.
static MAX_MIMALLOC_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Chooses the heap of each block by its size.
pub(super) struct Heaps;

pub(super) fn configure_heaps() {
    set_purge_delay(PURGE_DELAY_MILLIS);
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes the heap's lock, and changes only how later blocks are placed.
    unsafe {
        nix::libc::mallopt(nix::libc::M_ARENA_MAX, 1)
    };
}

fn set_purge_delay(delay_millis: c_long) {
    // SAFETY: it stores one number, which mimalloc reads whenever it frees a page.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, delay_millis) };
}

fn prefers_system(size: usize) -> bool {
    size > MAX_MIMALLOC_BYTES.load(Relaxed)
}

/// The smallest nodes have no room for mimalloc's large pages, even during a trim.
fn chooses_system(size: usize) -> bool {
    prefers_system(size) && (prefers_system(COMPACT_BLOCK_BYTES) || !should_bypass_system())
}

/// Returns whether `block`, if it is from [`Heaps`], is resized to `size` without a copy.
pub(super) fn can_remap(block: *mut u8, layout: Layout, size: usize) -> bool {
    layout.size().min(size) >= MIN_MAPPED_BYTES
        && prefers_system(size)
        // SAFETY: it accepts any address.
        && !unsafe { mi_is_in_heap_region(block.cast()) }
}

// SAFETY: each block is returned to the allocator that it came from, with its layout.
unsafe impl GlobalAlloc for Heaps {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if chooses_system(layout.size()) {
                System.alloc(layout)
            } else {
                MiMalloc.alloc(layout)
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if chooses_system(layout.size()) {
                System.alloc_zeroed(layout)
            } else {
                MiMalloc.alloc_zeroed(layout)
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if !prefers_system(layout.size()) || mi_is_in_heap_region(block.cast()) {
                MiMalloc.dealloc(block, layout);
            } else if layout.size() < MIN_MAPPED_BYTES && should_bypass_system() {
                defer_deallocation(block);
            } else {
                System.dealloc(block, layout);
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if !prefers_system(layout.size().max(size)) {
                return MiMalloc.realloc(block, layout, size);
            }
            // The C library would copy a smaller block while it holds the lock of its only heap.
            if can_remap(block, layout, size) {
                return System.realloc(block, layout, size);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// Huge pages save a tenth of a warm node's CPU time. But in a virtual machine the first touch of
/// one can stall a thread for 8 ms, which doubled the latency of cold starts or made them refuse
/// queries (journal/fused-scans.md). One touched byte also makes a whole page resident.
pub(crate) fn disable_huge_pages() {
    #[cfg(target_os = "linux")]
    if let Err(error) = nix::sys::prctl::set_thp_disable(true) {
        tracing::debug!(%error, "cannot disable transparent huge pages");
    }
}

/// Trades some speed for a small resident size, for the rest of the process's life. Blocks above
/// `block_bytes` then come from the C library.
pub(crate) fn enter_compact_mode(block_bytes: usize) {
    if MAX_MIMALLOC_BYTES.fetch_min(block_bytes, Relaxed) < usize::MAX {
        return;
    }
    set_purge_delay(COMPACT_PURGE_DELAY_MILLIS);
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        use nix::libc::{M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, mallopt};
        // The heap reuses free blocks instead of unmapping each.
        for option in [M_MMAP_THRESHOLD, M_TRIM_THRESHOLD] {
            // SAFETY: it takes the heap's lock, and changes only how later blocks are placed.
            unsafe { mallopt(option, MIN_MAPPED_BYTES as i32) };
        }
    }
}

/// Returns free pages to the operating system. Using them again costs a page fault each.
pub(crate) fn release_free_memory() {
    trim_system_heap();
    // SAFETY: it may be called from any thread at any time.
    unsafe { mi_collect(true) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purge_delay_option_has_the_documented_default() {
        let delay_millis = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(delay_millis, COMPACT_PURGE_DELAY_MILLIS);
    }

    #[test]
    fn block_keeps_its_contents_as_it_moves_between_the_allocators() {
        let create_layout = |size| Layout::from_size_align(size, 64).unwrap();
        let mut size = 2 * COMPACT_BLOCK_BYTES;
        unsafe {
            let mut block = Heaps.alloc_zeroed(create_layout(size));
            block.write(7);
            enter_compact_mode(COMPACT_BLOCK_BYTES);
            for new_size in
                [3 * COMPACT_BLOCK_BYTES, 9 * COMPACT_BLOCK_BYTES, 8, COMPACT_BLOCK_BYTES + 1]
            {
                block = Heaps.realloc(block, create_layout(size), new_size);
                size = new_size;
                assert_eq!(mi_is_in_heap_region(block.cast()), size <= COMPACT_BLOCK_BYTES);
                assert_eq!((block.read(), block.add(7).read(), block.addr() % 64), (7, 0, 0));
            }
            Heaps.dealloc(block, create_layout(size));
        }
    }
}
