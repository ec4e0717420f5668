//! Maps a temporary file for a query's block that does not fit in the node's memory.
//!
//! A thread keeps unmapping the pages of such blocks, which leaves them to the kernel's file cache.
//! This is slow, and lasts only until the memory guard has made room or the query has stopped.
//!
//! This code allocates, but only blocks that are too small to come back here.

use std::alloc::Layout;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};
use std::{io, ptr};

use bytesize::ByteSize;
use nix::libc::{
    MADV_DONTNEED, MAP_FAILED, MAP_SHARED, PROT_READ, PROT_WRITE, madvise, mmap, munmap,
};
use shoal_core::{Error, ErrorKind, HeapTag, QueryAccount};

use crate::process::read_resident_bytes;

const MIN_BLOCK_BYTES: usize = 256 << 10;
const MIN_PAGE_BYTES: usize = 4 << 10;
/// It keeps the list of blocks below [`MIN_BLOCK_BYTES`].
const MAX_BLOCK_COUNT: usize = 4096;
/// All blocks together are at most this multiple of the memory limit.
const MAX_SIZE_FACTOR: u64 = 2;
/// The same for a thread that is blocked, which must continue to free anything.
const MAX_BLOCKED_SIZE_FACTOR: u64 = 16;
/// A new block is not resident until it is written, which is assumed to be at least this fast.
const MIN_WRITTEN_BYTES_PER_MICROSECOND: u64 = 512;
/// A smaller block than the limit divided by this is assumed to be resident at once.
const HUGE_BLOCK_DIVISOR: u64 = 32;
/// A query that holds less than the limit divided by this, as a dashboard does, may exceed the limit by
/// twice that. It is then not slowed down by the queries that have filled the node.
const SMALL_QUERY_DIVISOR: u64 = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// In this time, the memory guard makes room or stops the query that waits.
const MAX_WAIT_TIME: Duration = Duration::from_secs(10);
const BLOCKED_POLL_INTERVAL: Duration = Duration::from_secs(1);

static OVERFLOW: OnceLock<Overflow> = OnceLock::new();
/// The size of the blocks that are in files, or for which a thread waits.
static OVERFLOW_BYTES: AtomicU64 = AtomicU64::new(0);
/// The memory for which each waiting thread has found no room, neither resident nor on disk.
static PENDING_CLAIMS: Mutex<Vec<(ThreadId, u64)>> = Mutex::new(Vec::new());
/// See [`set_overcommit`].
static CAN_OVERCOMMIT: AtomicBool = AtomicBool::new(false);
/// The stopped queries that have received a block for which there was no room.
static OVERCOMMITTED_ACCOUNTS: Mutex<Vec<Weak<QueryAccount>>> = Mutex::new(Vec::new());

struct Overflow {
    limit_bytes: u64,
    directory: PathBuf,
    guard: Thread,
    evictor: Thread,
    /// What queries may allocate until the resident size must be measured again.
    credit_bytes: AtomicI64,
    /// When the huge blocks so far will have been written.
    written_at: Mutex<Instant>,
    /// The address, size and owner of each block.
    blocks: Mutex<Vec<(usize, usize, HeapTag)>>,
    /// The threads that have found no room for a block, each with its stopped query.
    blocked_threads: Mutex<Vec<(ThreadId, Arc<QueryAccount>)>>,
}

/// From now on, a query's block that would raise the resident size above `limit_bytes` is a file in
/// `directory`, and wakes the thread `guard`. Only the first call in a process has an effect.
pub(crate) fn enable_overflow(
    limit_bytes: u64,
    directory: PathBuf,
    guard: Thread,
) -> io::Result<()> {
    let evictor = thread::Builder::new().name("memory-evictor".into());
    let evictor = evictor.spawn(|| OVERFLOW.wait().evict_pages())?.thread().clone();
    let (credit_bytes, blocks, blocked_threads) = Default::default();
    let written_at = Instant::now().into();
    OVERFLOW.get_or_init(|| Overflow {
        limit_bytes,
        directory,
        guard,
        evictor,
        credit_bytes,
        written_at,
        blocks,
        blocked_threads,
    });
    Ok(())
}

fn get_overflow_bytes() -> u64 {
    OVERFLOW_BYTES.load(Relaxed)
}

fn add_overflow_bytes(tag: HeapTag, size_bytes: i64) {
    OVERFLOW_BYTES.fetch_add(size_bytes.cast_unsigned(), Relaxed);
    tag.add_overflow_bytes(size_bytes);
}

/// Returns the least memory with which a waiting thread could continue.
pub(crate) fn get_min_pending_bytes() -> Option<u64> {
    lock(&PENDING_CLAIMS).iter().map(|&(_, size_bytes)| size_bytes).min()
}

/// Returns the stopped queries that cannot free their memory, because a thread waits for a block.
pub(crate) fn list_blocked_accounts() -> Vec<Arc<QueryAccount>> {
    let threads = OVERFLOW.get().map(|it| lock(&it.blocked_threads).clone()).unwrap_or_default();
    let mut accounts: Vec<_> = threads.into_iter().map(|(_, account)| account).collect();
    accounts.sort_by_key(Arc::as_ptr);
    accounts.dedup_by(|account, other| Arc::ptr_eq(account, other));
    accounts
}

/// While `is_allowed`, a blocked thread gets its block from the heap. Only the pages that it writes
/// become resident, which for a growing buffer are few before its next preemption point.
pub(crate) fn set_overcommit(is_allowed: bool) {
    CAN_OVERCOMMIT.store(is_allowed, Relaxed);
}

fn is_query_overcommitted() -> bool {
    let account = QueryAccount::get_current().as_ref().map(Arc::downgrade);
    account
        .is_some_and(|account| lock(&OVERCOMMITTED_ACCOUNTS).iter().any(|it| it.ptr_eq(&account)))
}

/// Returns the size of the large blocks of the queries that [`set_overcommit`] has let continue.
pub(crate) fn measure_overcommitted_queries() -> u64 {
    let mut accounts = lock(&OVERCOMMITTED_ACCOUNTS);
    accounts.retain(|it| it.strong_count() > 0);
    accounts.iter().filter_map(Weak::upgrade).map(|it| it.get_heap_owner().get_large_bytes()).sum()
}

/// Returns a zeroed block for `layout`, unless that may come from the heap. There it would raise the
/// resident size by `growth_bytes`.
#[inline]
pub(super) fn divert_block(layout: Layout, growth_bytes: usize) -> Option<*mut u8> {
    if layout.size() < MIN_BLOCK_BYTES || layout.align() > MIN_PAGE_BYTES {
        return None;
    }
    OVERFLOW.get()?.divert_block(HeapTag::get_current()?, layout.size() as u64, growth_bytes as u64)
}

/// Returns whether `block` is from [`divert_block`].
#[inline]
pub(super) fn has_block(block: *mut u8, layout: Layout) -> bool {
    layout.size() >= MIN_BLOCK_BYTES
        && get_overflow_bytes() > 0
        && lock(&OVERFLOW.wait().blocks).iter().any(|&(address, ..)| address == block.addr())
}

/// # Safety
///
/// `block` is from [`divert_block`] with `layout`, and is not used again.
pub(super) unsafe fn free_block(block: *mut u8, layout: Layout) {
    let is_block = |entry: &mut (usize, _, _)| entry.0 == block.addr();
    for (_, size_bytes, tag) in lock(&OVERFLOW.wait().blocks).extract_if(.., is_block) {
        add_overflow_bytes(tag, -(size_bytes as i64));
    }
    // SAFETY: it is a whole mapping, which the evictor no longer knows.
    _ = unsafe { munmap(block.cast(), layout.size()) };
}

impl Overflow {
    /// Without room on disk either, it waits. After [`MAX_WAIT_TIME`] its query fails, but the thread
    /// and what it holds are lost until [`Self::block_query`] returns.
    fn divert_block(&self, tag: HeapTag, size_bytes: u64, growth_bytes: u64) -> Option<*mut u8> {
        if self.claim_memory(growth_bytes) || self.fits_in_reserve(tag, size_bytes) {
            return None;
        }
        // The guard must see who is asking.
        let add_demand = |demand_bytes| {
            tag.add_bytes(demand_bytes);
            add_overflow_bytes(tag, demand_bytes);
        };
        add_demand(growth_bytes as i64);
        self.guard.unpark();
        if let Ok(block) = self.map_file(tag, size_bytes, MAX_SIZE_FACTOR) {
            add_demand(-(growth_bytes as i64));
            return Some(block);
        }
        if is_query_overcommitted() {
            add_demand(-(growth_bytes as i64));
            return None;
        }
        let thread_id = thread::current().id();
        lock(&PENDING_CLAIMS).push((thread_id, growth_bytes));
        let has_room = self.wait_for_memory(growth_bytes);
        add_demand(-(growth_bytes as i64));
        let block = if has_room { None } else { self.block_query(tag, size_bytes, growth_bytes) };
        lock(&PENDING_CLAIMS).retain(|&(other_id, _)| other_id != thread_id);
        block
    }

    /// Returns whether `size_bytes` were claimed within [`MAX_WAIT_TIME`].
    fn wait_for_memory(&self, size_bytes: u64) -> bool {
        let deadline = Instant::now() + MAX_WAIT_TIME;
        while size_bytes < self.limit_bytes && Instant::now() < deadline {
            if self.claim_memory(size_bytes) {
                return true;
            }
            thread::sleep(POLL_INTERVAL);
        }
        false
    }

    /// Stops the current query, and lists it as blocked until there is room in memory or on disk, or
    /// until [`set_overcommit`].
    fn block_query(&self, tag: HeapTag, size_bytes: u64, growth_bytes: u64) -> Option<*mut u8> {
        let account = QueryAccount::get_current()?;
        let message = format!(
            "the query needs a block of {} on a node, which has no room for that within its \
             --memory-limit or in its spill directory",
            ByteSize(size_bytes)
        );
        account.stop_query(Error::new(ErrorKind::OutOfMemory, message));
        let entry = (thread::current().id(), account);
        lock(&self.blocked_threads).push(entry.clone());
        let block = loop {
            thread::sleep(BLOCKED_POLL_INTERVAL);
            if self.claim_memory(growth_bytes) {
                break None;
            } else if let Ok(block) = self.map_file(tag, size_bytes, MAX_BLOCKED_SIZE_FACTOR) {
                break Some(block);
            } else if CAN_OVERCOMMIT.load(Relaxed) {
                if !is_query_overcommitted() {
                    lock(&OVERCOMMITTED_ACCOUNTS).push(Arc::downgrade(&entry.1));
                }
                self.guard.unpark();
                break None;
            }
        };
        lock(&self.blocked_threads).retain(|(thread_id, _)| *thread_id != entry.0);
        block
    }

    fn fits_in_reserve(&self, tag: HeapTag, size_bytes: u64) -> bool {
        let small_bytes = self.limit_bytes / SMALL_QUERY_DIVISOR;
        tag.get_large_bytes() + size_bytes < small_bytes
            && read_resident_bytes()
                .is_some_and(|it| it + size_bytes < self.limit_bytes + 2 * small_bytes)
    }

    /// Returns whether `size_bytes` more fit in the limit.
    fn claim_memory(&self, size_bytes: u64) -> bool {
        let is_huge = size_bytes >= self.limit_bytes / HUGE_BLOCK_DIVISOR;
        if !is_huge && self.credit_bytes.fetch_sub(size_bytes as i64, Relaxed) >= size_bytes as i64
        {
            return true;
        }
        let Some(resident_bytes) = read_resident_bytes() else { return true };
        let (mut written_at, now) = (lock(&self.written_at), Instant::now());
        let unwritten_bytes =
            (*written_at - now).as_micros() as u64 * MIN_WRITTEN_BYTES_PER_MICROSECOND;
        // Blocks that were written and freed faster than assumed must not add up.
        let unwritten_bytes = unwritten_bytes.min(self.limit_bytes / 4);
        let expected_bytes =
            resident_bytes + size_bytes + if is_huge { unwritten_bytes } else { 0 };
        let Some(free_bytes) = self.limit_bytes.checked_sub(expected_bytes) else { return false };
        // Others than queries allocate too.
        self.credit_bytes.store(free_bytes as i64 / 4, Relaxed);
        if is_huge {
            let micros = (unwritten_bytes + size_bytes) / MIN_WRITTEN_BYTES_PER_MICROSECOND;
            *written_at = now + Duration::from_micros(micros);
        }
        true
    }

    fn map_file(&self, tag: HeapTag, size_bytes: u64, max_size_factor: u64) -> io::Result<*mut u8> {
        let other_bytes =
            lock(&self.blocks).iter().map(|&(_, size_bytes, _)| size_bytes as u64).sum::<u64>();
        if get_overflow_bytes().max(other_bytes + size_bytes) > max_size_factor * self.limit_bytes
            || lock(&self.blocks).len() >= MAX_BLOCK_COUNT
        {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        std::fs::create_dir_all(&self.directory)?;
        let file = tempfile::tempfile_in(&self.directory)?;
        reserve_disk_space(&file, size_bytes)?;
        let (size_bytes, access) = (size_bytes as usize, PROT_READ | PROT_WRITE);
        // SAFETY: it is a new mapping of a file that nothing else can open.
        let block =
            unsafe { mmap(ptr::null_mut(), size_bytes, access, MAP_SHARED, file.as_raw_fd(), 0) };
        if block == MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        lock(&self.blocks).push((block.addr(), size_bytes, tag));
        add_overflow_bytes(tag, size_bytes as i64);
        self.evictor.unpark();
        Ok(block.cast())
    }

    fn evict_pages(&self) {
        loop {
            let blocks = lock(&self.blocks);
            for &(address, size_bytes, _) in &*blocks {
                // SAFETY: the lock keeps the block mapped, and a shared mapping keeps its contents.
                _ = unsafe {
                    madvise(ptr::without_provenance_mut(address), size_bytes, MADV_DONTNEED)
                };
            }
            let timeout = if blocks.is_empty() { Duration::MAX } else { POLL_INTERVAL };
            drop(blocks);
            thread::park_timeout(timeout);
        }
    }
}

/// Writing to a mapped file on a full disk would kill the process, and a `tmpfs` is memory.
#[cfg(target_os = "linux")]
fn reserve_disk_space(file: &File, size_bytes: u64) -> io::Result<()> {
    use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
    if fstatfs(file)?.filesystem_type() == TMPFS_MAGIC {
        return Err(io::ErrorKind::Unsupported.into());
    }
    Ok(nix::fcntl::posix_fallocate(file, 0, size_bytes as i64)?)
}

#[cfg(not(target_os = "linux"))]
fn reserve_disk_space(_: &File, _: u64) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// The locks of `parking_lot` allocate when they are contended.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn blocked_thread_fails_its_query_and_continues_once_there_is_room() {
        // `$TMPDIR` may be a `tmpfs`.
        let root =
            tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let (credit_bytes, blocks, blocked_threads) = Default::default();
        let overflow = Arc::new(Overflow {
            limit_bytes: 1 << 20,
            directory: root.path().join("spill"),
            guard: thread::current(),
            evictor: thread::current(),
            credit_bytes,
            written_at: Instant::now().into(),
            blocks,
            blocked_threads,
        });
        File::create(&overflow.directory).unwrap();
        let account = Arc::new(QueryAccount::default());
        let allocate = {
            let (overflow, account) = (Arc::clone(&overflow), Arc::clone(&account));
            let divert = move || overflow.divert_block(HeapTag::get_current()?, 1 << 20, 1 << 20);
            move || account.run_in_scope(divert).is_some()
        };
        let allocating = thread::spawn(allocate);

        while lock(&overflow.blocked_threads).is_empty() {
            thread::sleep(POLL_INTERVAL);
        }
        assert_eq!(account.get_stop_cause().unwrap().kind, ErrorKind::OutOfMemory);
        std::fs::remove_file(&overflow.directory).unwrap();
        assert!(allocating.join().unwrap());
        assert!(lock(&overflow.blocked_threads).is_empty());
        OVERFLOW_BYTES.fetch_sub(1 << 20, Relaxed);
    }
}
