//! Lets scans that run at the same time share reads and decoding, however small the cache is.
//!
//! The panels of a dashboard read the same files within milliseconds of each other. A full cache
//! evicts new entries before the next panel reaches them. Here a value lives exactly as long as a
//! row group that waits to be decoded refers to it.

use std::hash::Hash;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::Result;
use tokio::sync::OnceCell;

use crate::cache::CachedVectors;
use crate::{ScanContext, Split};

/// A smaller file is read in one request: a second round trip takes longer than its transfer.
pub const SMALL_FILE_BYTES: u64 = 1 << 20;

/// A column of a row group that the cache lacks. The first scan to reach it decodes it.
#[derive(Default)]
pub(crate) struct SharedColumn {
    scan_count: AtomicUsize,
    vectors: OnceLock<CachedVectors>,
}

impl SharedColumn {
    pub(crate) fn register_scan(&self) {
        self.scan_count.fetch_add(1, Relaxed);
    }

    pub(crate) fn get_vectors(&self) -> Option<CachedVectors> {
        self.vectors.get().cloned()
    }

    /// Retains `vectors`, unless only the scan that decoded them has registered.
    pub(crate) fn publish_vectors(&self, vectors: &CachedVectors) {
        if self.scan_count.load(Relaxed) > 1 {
            self.vectors.get_or_init(|| vectors.clone());
        }
    }
}

/// A file whose recorded size is less than [`SMALL_FILE_BYTES`].
#[derive(Default)]
pub(crate) struct SmallFile {
    /// The whole file, unless the recorded size is wrong.
    suffix: OnceCell<Bytes>,
}

impl SmallFile {
    /// Returns the last [`SMALL_FILE_BYTES`] of the file. Of concurrent callers one sends the
    /// request; if it fails or is dropped, the next one does.
    pub(crate) async fn load_suffix(&self, context: &ScanContext, split: &Split) -> Result<&Bytes> {
        self.suffix.get_or_try_init(|| context.read_suffix(split, SMALL_FILE_BYTES)).await
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.suffix.initialized()
    }

    /// Returns `range` if the whole file is loaded and contains it.
    pub(crate) fn get_range(&self, range: &Range<u64>) -> Option<Bytes> {
        let contents = self.suffix.get()?;
        (range.end..SMALL_FILE_BYTES)
            .contains(&(contents.len() as u64))
            .then(|| contents.slice(range.start as usize..range.end as usize))
    }
}

/// Gives all callers the same value for a key, for as long as any of them holds it.
pub struct WeakMap<K, V> {
    /// `None` if sharing is disabled.
    entries: Option<Mutex<FxHashMap<K, Weak<V>>>>,
}

impl<K: Eq + Hash, V: Default> WeakMap<K, V> {
    /// Unless `is_enabled`, each caller gets a value of its own.
    pub fn new(is_enabled: bool) -> Self {
        Self { entries: is_enabled.then(Mutex::default) }
    }

    /// Returns the value of `key` that another caller holds, or else a default one.
    pub fn get_or_create(&self, key: K) -> Arc<V> {
        let Some(entries) = &self.entries else { return Arc::default() };
        let mut entries = entries.lock();
        if let Some(value) = entries.get(&key).and_then(Weak::upgrade) {
            return value;
        }
        if entries.len() == entries.capacity() {
            entries.retain(|_, value| value.strong_count() > 0);
            // The spare capacity amortises the next sweep.
            let live_count = entries.len();
            entries.reserve(live_count);
        }
        let value = Arc::default();
        entries.insert(key, Arc::downgrade(&value));
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retains_only_the_values_that_are_held() {
        let map = WeakMap::<u32, OnceLock<u32>>::new(true);
        let held = map.get_or_create(0);
        (0..10_000).for_each(|key| map.get_or_create(key).set(key).unwrap());
        assert!(Arc::ptr_eq(&held, &map.get_or_create(0)));
        assert_eq!(map.get_or_create(9_999).get(), None);
        assert!(map.entries.unwrap().lock().capacity() < 100);
    }
}
