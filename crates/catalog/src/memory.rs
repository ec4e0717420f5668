//! Caches that are limited by the memory of their values.

use std::hash::Hash;
use std::sync::Arc;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use shoal_core::{Error, Result};

/// Sizes the eviction policy's history. It does not limit the number of entries.
const ESTIMATED_ENTRY_COUNT: usize = 4096;

/// Added to the weight of each entry, for its key and the cache's own structures.
const ENTRY_OVERHEAD_BYTES: u64 = 512;

pub(crate) type MemoryCache<K, V> = Cache<K, Arc<V>, MemoryWeighter>;

/// A value that knows how much memory it holds.
pub(crate) trait MemorySize {
    fn get_memory_bytes(&self) -> usize;
}

/// The cache has one shard, because an entry that is larger than its shard is never stored.
pub(crate) fn create_cache<K: Eq + Hash, V: MemorySize>(
    memory_bytes: u64,
) -> Result<MemoryCache<K, V>> {
    let options = OptionsBuilder::new()
        .shards(1)
        .estimated_items_capacity(ESTIMATED_ENTRY_COUNT)
        .weight_capacity(memory_bytes)
        .build()
        .map_err(|error| Error::internal(format!("invalid file index options: {error}")))?;
    let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
    Ok(Cache::with_options(options, MemoryWeighter, hasher, lifecycle))
}

#[derive(Clone)]
pub(crate) struct MemoryWeighter;

impl<K, V: MemorySize> Weighter<K, Arc<V>> for MemoryWeighter {
    fn weight(&self, _: &K, value: &Arc<V>) -> u64 {
        value.get_memory_bytes() as u64 + ENTRY_OVERHEAD_BYTES
    }
}
