//! Remembers which query allocated each large block.
//!
//! A block is often freed by another thread, and in a cache by another query. A header would push
//! Arrow's buffers, whose sizes are powers of two, into the next size class. So the owners are in a
//! table that is indexed by address, of which only the pages for used addresses become resident.

use std::num::NonZeroU16;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use shoal_core::HeapTag;

/// No two blocks of at least `1 << LARGE_BLOCK_BITS` bytes start in one range of that size.
const LARGE_BLOCK_BITS: u32 = 14;
/// The table covers 256 GiB of addresses. A block whose entry is in use is not counted.
const INDEX_BITS: u32 = 24;

/// Each entry is zero, or the high bits of an address followed by a tag.
static ENTRIES: [AtomicU32; 1 << INDEX_BITS] = [const { AtomicU32::new(0) }; 1 << INDEX_BITS];

fn locate_entry(block: *mut u8) -> (&'static AtomicU32, u32) {
    let range_index = block.addr() >> LARGE_BLOCK_BITS;
    let address_bits = ((range_index >> INDEX_BITS) as u32) << u16::BITS;
    (&ENTRIES[range_index % ENTRIES.len()], address_bits)
}

#[inline]
pub(super) fn record_allocation(block: *mut u8, size_bytes: usize) {
    if size_bytes >> LARGE_BLOCK_BITS == 0 {
        HeapTag::add_small_bytes(size_bytes as i64);
    } else if let Some(tag) = HeapTag::get_current().filter(|_| !block.is_null()) {
        let (entry, address_bits) = locate_entry(block);
        let value = address_bits | u32::from(tag.0.get());
        if entry.compare_exchange(0, value, Relaxed, Relaxed).is_ok() {
            tag.add_bytes(size_bytes as i64);
        }
    }
}

#[inline]
pub(super) fn record_deallocation(block: *mut u8, size_bytes: usize) {
    if size_bytes >> LARGE_BLOCK_BITS == 0 {
        return HeapTag::add_small_bytes(-(size_bytes as i64));
    }
    let (entry, address_bits) = locate_entry(block);
    let tag = u16::try_from(entry.load(Relaxed) ^ address_bits).ok().and_then(NonZeroU16::new);
    if let Some(tag) = tag {
        entry.store(0, Relaxed);
        HeapTag(tag).add_bytes(-(size_bytes as i64));
    }
}
