//! Counts the file indexes of Delta tables and directories, from their load until their last use.
//!
//! A cache's capacity does not bound those: it keeps even a table that exceeds it, and a query keeps what
//! the cache has evicted. One index serves all queries, so it is not charged to a query.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind, Result};
use shoal_functions::result_size::check_free_memory;

/// A load of this size continues only while the node has as much free memory as the load holds, or the
/// limit divided by [`HEADROOM_DIVISOR`].
const MIN_MEASURED_BYTES: u64 = 16 << 20;
const HEADROOM_DIVISOR: u64 = 5;

/// Removes the large values that nothing else uses from a cache.
type Evictor = Box<dyn Fn() + Send + Sync>;

pub(crate) struct IndexMemory {
    limit_bytes: u64,
    used_bytes: AtomicU64,
    evictors: Mutex<Vec<Evictor>>,
}

/// A share of [`IndexMemory`], which is returned on drop.
pub(crate) struct IndexCharge {
    memory: Arc<IndexMemory>,
    size_bytes: AtomicU64,
}

impl IndexMemory {
    pub(crate) fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { limit_bytes, used_bytes: 0.into(), evictors: Mutex::default() })
    }

    pub(crate) fn add_evictor(&self, evict: impl Fn() + Send + Sync + 'static) {
        self.evictors.lock().push(Box::new(evict));
    }

    /// Charges `size_bytes` that are already in use.
    pub(crate) fn create_charge(self: &Arc<Self>, size_bytes: usize) -> IndexCharge {
        self.used_bytes.fetch_add(size_bytes as u64, Relaxed);
        IndexCharge { memory: Arc::clone(self), size_bytes: (size_bytes as u64).into() }
    }

    fn try_add(&self, size_bytes: u64) -> bool {
        let add = |used: u64| Some(used + size_bytes).filter(|sum| *sum <= self.limit_bytes);
        size_bytes == 0 || self.used_bytes.try_update(Relaxed, Relaxed, add).is_ok()
    }
}

impl IndexCharge {
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.size_bytes.load(Relaxed) as usize
    }

    /// Adds `size_bytes` for the table at `url`. The caches give way if there is no room.
    pub(crate) fn try_grow(&self, url: &str, size_bytes: usize) -> Result<()> {
        let (memory, size_bytes) = (&*self.memory, size_bytes as u64);
        let limit_bytes = memory.limit_bytes;
        if self.size_bytes.load(Relaxed) + size_bytes > limit_bytes {
            let message = format!(
                "the file index of {url} exceeds the limit of {limit_bytes} bytes; raise --memory-limit"
            );
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        // The limit is a share of the node, which queries and buffers may have filled.
        let held_bytes = self.size_bytes.load(Relaxed);
        let headroom_bytes = held_bytes.min(limit_bytes / HEADROOM_DIVISOR) as usize;
        if held_bytes >= MIN_MEASURED_BYTES && check_free_memory(url, headroom_bytes / 2).is_err() {
            memory.evictors.lock().iter().for_each(|evict| evict());
            let message = format!(
                "the file index of {url} needs over {held_bytes} bytes, for which this node has no room \
                 within its --memory-limit"
            );
            return Err(Error::new(ErrorKind::OutOfMemory, message));
        }
        if !memory.try_add(size_bytes) {
            memory.evictors.lock().iter().for_each(|evict| evict());
            if !memory.try_add(size_bytes) {
                let message = format!(
                    "the file indexes of {url} and of the other tables that this node's queries use \
                     exceed the limit of {limit_bytes} bytes; raise --memory-limit"
                );
                return Err(Error::new(ErrorKind::OutOfMemory, message));
            }
        }
        self.size_bytes.fetch_add(size_bytes, Relaxed);
        Ok(())
    }
}

impl Drop for IndexCharge {
    fn drop(&mut self) {
        self.memory.used_bytes.fetch_sub(*self.size_bytes.get_mut(), Relaxed);
    }
}
