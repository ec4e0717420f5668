//! Caches that are limited by the memory of their values.

use std::convert::Infallible;
use std::hash::Hash;
use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use shoal_core::{Error, Result};

use crate::MAX_TRACKED_TABLES;
use crate::index_memory::IndexMemory;

/// Sizes the eviction policy's history. It does not limit the number of entries.
const ESTIMATED_ENTRY_COUNT: usize = 4096;

/// Added to the weight of each entry, for its key and the cache's own structures.
const ENTRY_OVERHEAD_BYTES: u64 = 512;

const MIN_TABLE_CACHE_BYTES: u64 = 16 << 20;
/// A value is large from this part of its cache on.
const LARGE_VALUE_DIVISOR: u64 = 64;

pub(crate) type MemoryCache<K, V> = Cache<K, Arc<V>, MemoryWeighter>;

/// A value that knows how much memory it holds.
pub(crate) trait MemorySize {
    fn get_memory_bytes(&self) -> usize;
}

pub(crate) fn create_cache<K: Eq + Hash, V: MemorySize>(
    memory_bytes: u64,
) -> Result<MemoryCache<K, V>> {
    create_weighted_cache(memory_bytes)
}

/// The cache has one shard, because an entry that is larger than its shard is never stored.
fn create_weighted_cache<K: Eq + Hash, V: Clone>(
    memory_bytes: u64,
) -> Result<Cache<K, V, MemoryWeighter>>
where
    MemoryWeighter: Weighter<K, V>,
{
    let options = OptionsBuilder::new()
        .shards(1)
        .estimated_items_capacity(ESTIMATED_ENTRY_COUNT)
        .weight_capacity(memory_bytes)
        .build()
        .map_err(|error| Error::internal(format!("invalid file index options: {error}")))?;
    let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
    Ok(Cache::with_options(options, MemoryWeighter, hasher, lifecycle))
}

/// What a node keeps of each table between lookups, limited by the memory of the tables' metadata and
/// by [`MAX_TRACKED_TABLES`].
pub(crate) struct TableCache<K, V>(Arc<Cache<K, (Arc<V>, u64), MemoryWeighter>>);

impl<K: Eq + Hash + Clone, V> TableCache<K, V> {
    pub(crate) fn new(memory_bytes: u64) -> Result<Self> {
        create_weighted_cache(memory_bytes.max(MIN_TABLE_CACHE_BYTES)).map(|it| Self(it.into()))
    }

    /// Makes the large values that are not in use give way when `memory` is full.
    pub(crate) fn with_eviction(self, memory: &IndexMemory) -> Self
    where
        K: Send + Sync + 'static,
        V: Send + Sync + 'static,
    {
        let cache = Arc::downgrade(&self.0);
        memory.add_evictor(move || {
            let Some(cache) = cache.upgrade() else { return };
            let max_weight = cache.capacity() / LARGE_VALUE_DIVISOR;
            cache.retain(|_, (value, weight)| *weight < max_weight || Arc::strong_count(value) > 1);
        });
        self
    }

    pub(crate) fn insert_value(&self, key: K, value: Arc<V>, memory_bytes: usize) {
        self.0.insert(key, (value, self.compute_weight(memory_bytes as u64)));
    }

    pub(crate) fn remove_value(&self, key: &K) {
        self.0.remove(key);
    }

    pub(crate) fn get_or_create(&self, key: &K, create: impl FnOnce() -> V) -> Arc<V> {
        let create_entry = || Ok::<_, Infallible>((Arc::new(create()), self.compute_weight(0)));
        let Ok((value, _)) = self.0.get_or_insert_with(key, create_entry);
        value
    }

    /// Records that the value of `key` now holds `memory_bytes`.
    pub(crate) fn set_memory_bytes(&self, key: &K, memory_bytes: usize) {
        let weight = self.compute_weight(memory_bytes as u64);
        if let Some((value, _)) = self.0.peek(key).filter(|entry| entry.1 != weight) {
            self.0.replace(key.clone(), (value, weight), true).ok();
        }
    }

    pub(crate) fn find_value(&self, key: &K) -> Option<Arc<V>> {
        self.0.get(key).map(|entry| entry.0)
    }

    /// Like [`Self::find_value`], but does not delay the eviction of the value.
    pub(crate) fn peek_value(&self, key: &K) -> Option<Arc<V>> {
        self.0.peek(key).map(|entry| entry.0)
    }

    pub(crate) fn list_entries(&self) -> impl Iterator<Item = (K, Arc<V>)> {
        self.0.iter().map(|(key, (value, _))| (key, value))
    }

    pub(crate) fn contains_key(&self, key: &K) -> bool {
        self.0.contains_key(key)
    }

    /// Even the largest table stays, because otherwise each query would parse a copy of its own.
    fn compute_weight(&self, memory_bytes: u64) -> u64 {
        let capacity = self.0.capacity();
        memory_bytes.clamp(capacity / MAX_TRACKED_TABLES as u64, capacity / 2)
    }
}

#[derive(Clone)]
pub(crate) struct MemoryWeighter;

impl<K, V: MemorySize> Weighter<K, Arc<V>> for MemoryWeighter {
    fn weight(&self, _: &K, value: &Arc<V>) -> u64 {
        value.get_memory_bytes() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl<K, V> Weighter<K, (Arc<V>, u64)> for MemoryWeighter {
    fn weight(&self, _: &K, (_, weight): &(Arc<V>, u64)) -> u64 {
        *weight
    }
}
