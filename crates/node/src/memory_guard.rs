//! Keeps the resident size of the process below the node's memory limit.
//!
//! The budgets of queries and caches count bytes that are in use. They miss code, buffers in flight
//! and what the allocator retains, so this measures the whole. When it nears the limit, free memory
//! goes back to the operating system and the table cache gives way.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use shoal_scan::ScanContext;

use crate::NodeOptions;
use crate::allocator::{
    COMPACT_BLOCK_BYTES, MINIMAL_BLOCK_BYTES, disable_huge_pages, enter_compact_mode,
    release_free_memory,
};
use crate::process::read_resident_bytes;

/// A smaller node, plus this much for each thread, has no room for what mimalloc retains.
const MIN_SPACIOUS_BYTES: u64 = 1 << 30;
const SPACIOUS_BYTES_PER_THREAD: u64 = 256 << 20;
/// The share of the limit above which memory is reclaimed.
const HIGH_PERCENT: u64 = 75;
/// A small node reclaims earlier, because one attempt can allocate half of this meanwhile.
const MIN_HEADROOM_BYTES: u64 = 192 << 20;
/// The share of that threshold that reclaiming aims for.
const TARGET_PERCENT: u64 = 90;
/// The cache keeps at least this share of its capacity, for footers.
const MIN_CACHE_PERCENT: u64 = 10;
/// Decides how soon the next measurement is due: page faults allow no faster growth.
const MAX_GROWTH_BYTES_PER_MILLISECOND: u64 = 4 << 20;
const MIN_INTERVAL: Duration = Duration::from_millis(4);
/// Also the interval at which a cache that has given way may grow again.
const MAX_INTERVAL: Duration = Duration::from_secs(1);

/// Starts a thread that runs until `scan` is dropped. It does nothing without `/proc`.
pub(crate) fn start_memory_guard(options: &NodeOptions, scan: &Arc<ScanContext>) -> io::Result<()> {
    disable_huge_pages();
    let limit_bytes = options.memory_limit_bytes;
    if limit_bytes < MIN_SPACIOUS_BYTES {
        enter_compact_mode(MINIMAL_BLOCK_BYTES);
    } else if limit_bytes
        < MIN_SPACIOUS_BYTES + SPACIOUS_BYTES_PER_THREAD * options.thread_count as u64
    {
        enter_compact_mode(COMPACT_BLOCK_BYTES);
    }
    shoal_sql::set_memory_probe(move || Some(limit_bytes.saturating_sub(read_resident_bytes()?)));
    let (scan, max_cache_bytes) = (Arc::downgrade(scan), options.get_scan_cache_bytes());
    let guard = move || run_guard(&scan, limit_bytes, max_cache_bytes);
    thread::Builder::new().name("memory-guard".into()).spawn(guard).map(drop)
}

fn run_guard(scan: &Weak<ScanContext>, limit_bytes: u64, max_cache_bytes: u64) -> Option<()> {
    let high_bytes = (limit_bytes.saturating_sub(MIN_HEADROOM_BYTES))
        .clamp(limit_bytes / 100 * 50, limit_bytes / 100 * HIGH_PERCENT);
    let target_bytes = high_bytes / 100 * TARGET_PERCENT;
    let (mut cache_bytes, mut reclaimed_at) = (max_cache_bytes, Instant::now());
    loop {
        let (scan, mut resident_bytes) = (scan.upgrade()?, read_resident_bytes()?);
        let may_grow = cache_bytes < max_cache_bytes && reclaimed_at.elapsed() >= MAX_INTERVAL;
        if resident_bytes > high_bytes || may_grow {
            enter_compact_mode(COMPACT_BLOCK_BYTES);
            release_free_memory();
            resident_bytes = read_resident_bytes()?;
            cache_bytes = (scan.get_cached_bytes() + target_bytes)
                .saturating_sub(resident_bytes)
                .clamp(max_cache_bytes / 100 * MIN_CACHE_PERCENT, max_cache_bytes);
            scan.set_cache_capacity(cache_bytes);
            metrics::counter!("shoal_memory_reclaims_total").increment(1);
            reclaimed_at = Instant::now();
        }
        drop(scan);
        let milliseconds =
            high_bytes.saturating_sub(resident_bytes) / MAX_GROWTH_BYTES_PER_MILLISECOND;
        thread::sleep(Duration::from_millis(milliseconds).clamp(MIN_INTERVAL, MAX_INTERVAL));
    }
}
