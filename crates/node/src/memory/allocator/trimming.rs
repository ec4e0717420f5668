//! Keeps small queries and the node's own threads from waiting while the C library's heap is trimmed.
//!
//! A trim holds the lock of that heap for up to 150 ms. Meanwhile these threads take their blocks
//! from mimalloc, and leave those that they free on a list. A large query does wait, and so cannot
//! grow before the memory guard has measured it.

use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr};

use shoal_core::HeapTag;

const MAX_SMALL_QUERY_BYTES: u64 = 16 << 20;

static IS_TRIMMING: AtomicBool = AtomicBool::new(false);
/// Each block starts with the address of the next one.
static DEFERRED_BLOCKS: AtomicPtr<u8> = AtomicPtr::new(null_mut());

/// Returns whether this thread should not call the C library's allocator now.
#[inline]
pub(super) fn should_bypass_system() -> bool {
    IS_TRIMMING.load(Relaxed)
        && HeapTag::get_current().is_none_or(|tag| tag.get_large_bytes() < MAX_SMALL_QUERY_BYTES)
}

/// Frees `block` after the current trim, or after the next if that has just ended.
///
/// # Safety
///
/// `block` is from the C library, has room for a pointer, and is not used again.
pub(super) unsafe fn defer_deallocation(block: *mut u8) {
    DEFERRED_BLOCKS.update(Release, Relaxed, |next| {
        unsafe { block.cast::<*mut u8>().write_unaligned(next) };
        block
    });
}

/// Returns the free pages of the C library's heap to the operating system.
pub(super) fn trim_system_heap() {
    IS_TRIMMING.store(true, Relaxed);
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it may be called from any thread at any time.
    unsafe {
        nix::libc::malloc_trim(0)
    };
    IS_TRIMMING.store(false, Relaxed);
    let mut block = DEFERRED_BLOCKS.swap(null_mut(), Acquire);
    while !block.is_null() {
        // SAFETY: the swap made this thread the only owner of the list.
        unsafe {
            let next = block.cast::<*mut u8>().read_unaligned();
            nix::libc::free(block.cast());
            block = next;
        }
    }
}
