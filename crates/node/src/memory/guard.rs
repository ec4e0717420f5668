//! Keeps the resident size of the process below the node's memory limit.
//!
//! The budgets of queries and caches count bytes that are in use. They miss code, buffers in flight
//! and what the allocator retains, so this measures the whole. When it nears the limit, free memory
//! goes back to the operating system, the table cache gives way, and then scans buffer less. If that
//! is not enough, the query that holds the most is stopped.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use bytesize::ByteSize;
use shoal_core::{Error, ErrorKind, QueryAccount};
use shoal_executor::Executor;
use shoal_scan::ScanContext;
use tokio_util::sync::CancellationToken;

use crate::NodeOptions;
use crate::memory::allocator::{
    disable_huge_pages, enable_overflow, get_min_pending_bytes, list_blocked_accounts,
    measure_free_bytes, measure_overcommitted_queries, release_free_memory, set_overcommit,
};
use crate::memory::crash_markers::CrashMarkers;
use crate::process::read_resident_bytes;

/// A smaller node has no room for the free parts of huge pages.
const MIN_HUGE_PAGE_LIMIT_BYTES: u64 = 2 << 30;
/// The share of the limit above which memory is reclaimed at intervals.
const HIGH_PERCENT: u64 = 75;
/// The share above which it is reclaimed at once. It is less on a small node.
const URGENT_PERCENT: u64 = 84;
/// The share of the limit above which, after reclaiming, a query is stopped.
const CRITICAL_PERCENT: u64 = 86;
/// The share of the limit above which the allocator gives queries no more large blocks in memory.
const OVERFLOW_PERCENT: u64 = 92;
/// A query that holds this share of the limit is stopped before the cache gives way. It is well above
/// what the query can have been charged.
const MAX_QUERY_PERCENT: u64 = 50;
/// A query that holds a lesser share is not the cause.
const MIN_QUERY_PERCENT: u64 = 2;
/// The same below [`OVERFLOW_PERCENT`], where a small query may still finish.
const MIN_EARLY_QUERY_PERCENT: u64 = 6;
/// Blocked threads may overcommit once they hold this share of the limit, or have been charged the second.
const MAX_BLOCKED_PERCENT: u64 = 50;
const MAX_BLOCKED_CHARGE_PERCENT: u64 = 20;
/// The same while memory is short.
const MAX_BLOCKED_SHORTAGE_PERCENT: u64 = 20;
/// The node fails if they take it over this share. By default, the machine has 125%.
const MAX_OVERCOMMIT_PERCENT: u64 = 108;
/// A small node reclaims earlier, because one attempt can allocate half of this meanwhile.
const MIN_HEADROOM_BYTES: u64 = 192 << 20;
/// The share of the limit above which, after reclaiming, the cache gives way. It is less on a small node.
const TARGET_PERCENT: u64 = 78;
/// Reclaiming is repeated at once only after this much growth. A routine one keeps this much of free pages.
const GROWTH_PERCENT: u64 = 5;
/// The cache keeps at least this part of its own share, for footers.
const MIN_CACHE_PERCENT: u64 = 10;
/// While the cache has nothing more to give, scans load their usual limit divided by this.
const REDUCED_LOAD_DIVISOR: u64 = 8;
/// Decides how soon the next measurement is due: page faults allow a thread no faster growth.
const MAX_GROWTH_BYTES_PER_MILLISECOND: u64 = 4 << 20;
const MIN_INTERVAL: Duration = Duration::from_millis(4);
/// Also the least interval at which a cache that has given way may grow again.
const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// A large heap takes long to trim, so while memory is not short, reclaiming gets one part in this many
/// of the time.
const RECLAIM_TIME_DIVISOR: u32 = 100;
const MAX_ROUTINE_INTERVAL: Duration = Duration::from_secs(10);

static IS_MEMORY_SHORT: AtomicBool = AtomicBool::new(false);

/// Returns whether the process would exceed its target size even with the smallest table cache.
pub(crate) fn is_memory_short() -> bool {
    IS_MEMORY_SHORT.load(Relaxed)
}

/// Starts a thread that runs until `executor` is dropped. It does nothing without `/proc`. The
/// returned future completes if the thread panics.
pub(crate) fn start_memory_guard(
    options: &NodeOptions,
    scan: &Arc<ScanContext>,
    executor: &Arc<Executor>,
    crash_markers: CrashMarkers,
) -> io::Result<impl Future<Output = ()> + use<>> {
    let (limit_bytes, thread_count) = (options.memory_limit_bytes, options.thread_count as u64);
    if limit_bytes < MIN_HUGE_PAGE_LIMIT_BYTES {
        disable_huge_pages();
    }
    let (weak_scan, cache_share_bytes) =
        (Arc::downgrade(scan), options.get_scan_cache_share_bytes());
    shoal_sql::set_memory_probe(move || {
        let borrowed_bytes =
            weak_scan.upgrade()?.get_cached_bytes().saturating_sub(cache_share_bytes);
        Some((limit_bytes + borrowed_bytes).saturating_sub(read_resident_bytes()?))
    });
    let guard = MemoryGuard {
        scan: Arc::downgrade(scan),
        executor: Arc::downgrade(executor),
        crash_markers,
        limit_bytes,
        thread_count,
        cache_share_bytes,
        max_cache_bytes: options.get_scan_cache_bytes(),
        max_load_bytes: options.get_scan_load_bytes(),
    };
    let panic_signal = CancellationToken::new();
    let signal_on_drop = panic_signal.clone().drop_guard();
    let guard = thread::Builder::new().name("memory-guard".into()).spawn(move || {
        guard.run();
        signal_on_drop.disarm();
    })?;
    let overflow_bytes = limit_bytes / 100 * OVERFLOW_PERCENT;
    enable_overflow(overflow_bytes, options.get_spill_directory(), guard.thread().clone())?;
    Ok(panic_signal.cancelled_owned())
}

struct MemoryGuard {
    scan: Weak<ScanContext>,
    executor: Weak<Executor>,
    crash_markers: CrashMarkers,
    limit_bytes: u64,
    thread_count: u64,
    /// The cache borrows what it holds beyond this from the queries' share.
    cache_share_bytes: u64,
    max_cache_bytes: u64,
    max_load_bytes: u64,
}

impl MemoryGuard {
    fn run(&self) -> Option<()> {
        let &Self { limit_bytes, max_cache_bytes, max_load_bytes, .. } = self;
        let high_bytes = (limit_bytes.saturating_sub(MIN_HEADROOM_BYTES))
            .clamp(self.get_share(50), self.get_share(HIGH_PERCENT));
        let target_bytes = (limit_bytes.saturating_sub(2 * MIN_HEADROOM_BYTES))
            .clamp(high_bytes / 10 * 9, self.get_share(TARGET_PERCENT));
        let urgent_bytes = (limit_bytes.saturating_sub(3 * MIN_HEADROOM_BYTES / 2))
            .clamp(high_bytes, self.get_share(URGENT_PERCENT));
        let (mut threshold_bytes, mut routine_interval) = (urgent_bytes, MAX_INTERVAL);
        let min_cache_bytes = max_cache_bytes.min(self.cache_share_bytes) / 100 * MIN_CACHE_PERCENT;
        let (mut cache_bytes, mut reclaimed_at) = (max_cache_bytes, Instant::now());
        loop {
            let (scan, executor) = (self.scan.upgrade()?, self.executor.upgrade()?);
            // What a query has put in the cache is still counted as its own.
            let measure_exactly = |it: &QueryAccount| it.get_heap_owner().get_large_bytes();
            let max_query_bytes = self.get_share(MAX_QUERY_PERCENT) + scan.get_cached_bytes();
            self.stop_largest_query(&executor, measure_exactly, max_query_bytes);
            let uncached_bytes = read_resident_bytes()?.saturating_sub(scan.get_cached_bytes());
            set_overcommit(self.do_blocked_threads_starve_node(uncached_bytes));
            // The allocator would free that memory a second later, on a thread that serves others.
            if executor.take_finished_abort() {
                release_free_memory();
            }
            let mut demand_bytes = read_resident_bytes()? + measure_running_overflow(&executor);
            let is_pressed = is_memory_short() || get_min_pending_bytes().is_some();
            let is_due = is_pressed || demand_bytes > high_bytes || cache_bytes < max_cache_bytes;
            let interval = if is_pressed { MAX_INTERVAL } else { routine_interval };
            if demand_bytes > threshold_bytes || is_due && reclaimed_at.elapsed() >= interval {
                // What a query frees from now on may still be in the resident size below.
                let ending_bytes = measure_ending_queries(&executor);
                let started_at = Instant::now();
                let mut free_bytes = measure_free_bytes();
                if is_pressed
                    || demand_bytes > threshold_bytes
                    || free_bytes > self.get_share(GROWTH_PERCENT)
                {
                    release_free_memory();
                    free_bytes = 0;
                }
                routine_interval = (RECLAIM_TIME_DIVISOR * started_at.elapsed())
                    .clamp(MAX_INTERVAL, MAX_ROUTINE_INTERVAL);
                let (resident_bytes, cached_bytes) =
                    (read_resident_bytes()?.saturating_sub(free_bytes), scan.get_cached_bytes());
                cache_bytes = (cached_bytes + target_bytes)
                    .saturating_sub(resident_bytes)
                    .clamp(min_cache_bytes, max_cache_bytes);
                // The cache also gives way to a waiting thread, if that lets the thread continue.
                let min_resident_bytes =
                    resident_bytes.saturating_sub(cached_bytes.saturating_sub(min_cache_bytes));
                if get_min_pending_bytes()
                    .is_some_and(|it| min_resident_bytes + it < self.get_share(OVERFLOW_PERCENT))
                {
                    cache_bytes = min_cache_bytes;
                }
                scan.set_cache_capacity(cache_bytes);
                IS_MEMORY_SHORT.store(min_resident_bytes > target_bytes, Relaxed);
                // The kernel would go on merging partly free ranges into huge pages.
                if is_memory_short() {
                    disable_huge_pages();
                }
                let divisor = if is_memory_short() { REDUCED_LOAD_DIVISOR } else { 1 };
                scan.set_load_limit(max_load_bytes / divisor);
                demand_bytes = resident_bytes + measure_running_overflow(&executor);
                let remaining_bytes =
                    demand_bytes.saturating_sub(cached_bytes.saturating_sub(cache_bytes));
                self.check_overcommitted_queries(min_resident_bytes);
                let lasting_bytes = remaining_bytes
                    .saturating_sub(ending_bytes.max(measure_ending_queries(&executor)));
                if lasting_bytes > self.get_share(CRITICAL_PERCENT) {
                    let is_overflowing = remaining_bytes > self.get_share(OVERFLOW_PERCENT);
                    let percent =
                        if is_overflowing { MIN_QUERY_PERCENT } else { MIN_EARLY_QUERY_PERCENT };
                    self.stop_largest_query(
                        &executor,
                        estimate_query_bytes,
                        self.get_share(percent),
                    );
                }
                metrics::counter!("shoal_memory_reclaims_total").increment(1);
                reclaimed_at = Instant::now();
                threshold_bytes = (remaining_bytes + self.get_share(GROWTH_PERCENT))
                    .clamp(urgent_bytes, self.get_share(CRITICAL_PERCENT));
            }
            drop((scan, executor));
            let milliseconds = urgent_bytes.saturating_sub(demand_bytes)
                / (MAX_GROWTH_BYTES_PER_MILLISECOND * self.thread_count);
            thread::park_timeout(
                Duration::from_millis(milliseconds).clamp(MIN_INTERVAL, MAX_INTERVAL),
            );
        }
    }

    /// Returns whether blocked threads leave the node too little memory to serve.
    fn do_blocked_threads_starve_node(&self, uncached_bytes: u64) -> bool {
        let accounts = list_blocked_accounts();
        let held_bytes = accounts.iter().map(|it| estimate_query_bytes(it)).sum::<u64>();
        let charged_bytes = accounts.iter().map(|it| it.get_usage().memory_bytes).sum::<u64>();
        let percent =
            if is_memory_short() { MAX_BLOCKED_SHORTAGE_PERCENT } else { MAX_BLOCKED_PERCENT };
        held_bytes.min(uncached_bytes) >= self.get_share(percent)
            || charged_bytes >= self.get_share(MAX_BLOCKED_CHARGE_PERCENT)
    }

    /// Panics, which ends the node, if overcommitted blocks have taken it well over its limit.
    fn check_overcommitted_queries(&self, min_resident_bytes: u64) {
        let held_bytes = measure_overcommitted_queries();
        assert!(
            min_resident_bytes <= self.get_share(MAX_OVERCOMMIT_PERCENT)
                || held_bytes < self.get_share(MAX_BLOCKED_SHORTAGE_PERCENT),
            "failed queries keep writing to {} of blocks that fit neither in --memory-limit nor in \
             the spill directory",
            ByteSize(held_bytes)
        );
    }

    /// Stops the running query that holds the most memory, if that exceeds `threshold_bytes`. One with
    /// several attempts first gets to run them in turn.
    fn stop_largest_query(
        &self,
        executor: &Executor,
        measure_query: fn(&QueryAccount) -> u64,
        threshold_bytes: u64,
    ) {
        let running = (executor.list_accounts().into_iter())
            .filter(|(_, account)| account.get_stop_cause().is_none())
            .map(|(query_id, account)| (measure_query(&account), query_id, account));
        let largest = running.max_by_key(|&(size_bytes, ..)| size_bytes);
        if let Some((size_bytes, query_id, account)) = largest
            && size_bytes > threshold_bytes
            && !executor.serialize_attempts(query_id)
        {
            let (size, limit) = (ByteSize(size_bytes), ByteSize(self.limit_bytes));
            let message = format!(
                "the query needs at least {size} on a node, which has no room for that within its \
                 --memory-limit ({limit})"
            );
            self.crash_markers.mark_query(query_id);
            account.stop_query(Error::new(ErrorKind::OutOfMemory, message));
            tracing::warn!(%query_id, %size, "stopped the query that holds the most memory");
            metrics::counter!("shoal_memory_stopped_queries_total").increment(1);
        }
    }

    fn get_share(&self, percent: u64) -> u64 {
        self.limit_bytes / 100 * percent
    }
}

/// Returns the resident memory that stopped and released queries are about to free.
fn measure_ending_queries(executor: &Executor) -> u64 {
    let stopped = (executor.list_accounts().into_iter())
        .filter_map(|(_, account)| account.get_stop_cause().is_some().then_some(account));
    let blocked = list_blocked_accounts();
    (stopped.chain(executor.list_released_accounts()))
        .filter(|account| !blocked.iter().any(|other| Arc::ptr_eq(account, other)))
        .map(|it| {
            estimate_query_bytes(&it).saturating_sub(it.get_heap_owner().get_overflow_bytes())
        })
        .sum()
}

/// Returns by how much the demand of running queries exceeds their resident size. The overflow of a
/// stopped query never becomes resident.
fn measure_running_overflow(executor: &Executor) -> u64 {
    (executor.list_accounts().iter())
        .filter(|(_, account)| account.get_stop_cause().is_none())
        .map(|(_, account)| account.get_heap_owner().get_overflow_bytes())
        .sum()
}

/// The allocator misses fetched rows, and the charges miss what operators do not report.
fn estimate_query_bytes(account: &QueryAccount) -> u64 {
    account.get_heap_owner().get_live_bytes().max(account.get_usage().memory_bytes)
}
