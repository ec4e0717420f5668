//! The node's memory cache of footers, deletes, compressed column chunks and decoded columns.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use bytes::Bytes;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use shoal_core::Result;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::Split;
use crate::deletes::DecodedDeletes;
use crate::footer::Footer;

/// A shard admits no entry larger than itself, so shards stay larger than a large column chunk.
const MIN_SHARD_BYTES: u64 = 128 << 20;
const MAX_SHARD_COUNT: u64 = 16;
/// Sizes the history of evicted keys.
const TYPICAL_ENTRY_BYTES: u64 = 32 << 10;
/// The memory that an entry takes in addition to its contents.
const ENTRY_OVERHEAD_BYTES: u64 = 160;

/// Identifies the contents of an immutable file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FileKey(u128);

impl FileKey {
    pub(crate) fn new(Split { url, file_size, e_tag, .. }: &Split) -> Self {
        let version = e_tag.as_ref().map(|e_tag| xxh3_64_with_seed(e_tag.as_bytes(), *file_size));
        Self(xxh3_128_with_seed(url.as_bytes(), version.unwrap_or(*file_size)))
    }
}

/// Identifies the decoded batches of a column chunk. Their type depends only on the file.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ColumnKey {
    pub(crate) file: FileKey,
    pub(crate) row_group_index: usize,
    pub(crate) column_index: usize,
    pub(crate) batch_size: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Column(ColumnKey),
    Footer(FileKey),
    Chunk(FileKey, Range<u64>),
    /// A hash of everything that the decoded deletes depend on.
    Deletes(u128),
}

#[derive(Clone)]
enum Entry {
    /// The batches and their size in bytes.
    Column(Arc<[ArrayRef]>, usize),
    Footer(Arc<Footer>),
    Chunk(Bytes),
    Deletes(Arc<DecodedDeletes>),
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<Key, Entry> for EntryWeighter {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        let content_bytes = match entry {
            Entry::Column(_, memory_bytes) => *memory_bytes,
            Entry::Footer(footer) => footer.memory_bytes,
            Entry::Chunk(chunk) => chunk.len(),
            Entry::Deletes(deletes) => deletes.get_memory_bytes(),
        };
        content_bytes as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// Holds all kinds of entries. Decoded columns have their own half of the byte budget: a miss costs
/// them only CPU time, so they must not evict the smaller entries whose miss costs a request.
///
/// An entry that is never read again is evicted before any that was, so one large scan does not
/// flush what dashboards use. Keys name immutable content, so nothing is ever invalidated.
pub(crate) struct ScanCache {
    fetched: Cache<Key, Entry, EntryWeighter>,
    columns: Cache<Key, Entry, EntryWeighter>,
}

impl ScanCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self {
            fetched: Self::create_tier(capacity_bytes / 2),
            columns: Self::create_tier(capacity_bytes / 2),
        }
    }

    fn create_tier(capacity_bytes: u64) -> Cache<Key, Entry, EntryWeighter> {
        let shard_count = 1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT).ilog2();
        let options = OptionsBuilder::new()
            .shards(shard_count)
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES) as usize)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Cache::with_options(options, EntryWeighter, hasher, lifecycle)
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.fetched.weight() + self.columns.weight()
    }

    pub(crate) fn get_column(&self, key: ColumnKey) -> Option<Arc<[ArrayRef]>> {
        match self.columns.get(&Key::Column(key))? {
            Entry::Column(batches, _) => Some(batches),
            _ => unreachable!("a column key holds another kind of entry"),
        }
    }

    pub(crate) fn insert_column(
        &self,
        key: ColumnKey,
        batches: Arc<[ArrayRef]>,
        memory_bytes: usize,
    ) {
        self.columns.insert(Key::Column(key), Entry::Column(batches, memory_bytes));
    }

    pub(crate) fn get_footer(&self, file: FileKey) -> Option<Arc<Footer>> {
        self.fetched.get(&Key::Footer(file)).map(Entry::into_footer)
    }

    /// Returns the footer of `file`. Of concurrent callers one runs `load`; if it fails or is
    /// dropped, the next one does.
    pub(crate) async fn get_or_load_footer(
        &self,
        file: FileKey,
        load: impl Future<Output = Result<Arc<Footer>>>,
    ) -> Result<Arc<Footer>> {
        let load_entry = async { load.await.map(Entry::Footer) };
        self.fetched
            .get_or_insert_async(&Key::Footer(file), load_entry)
            .await
            .map(Entry::into_footer)
    }

    /// Returns the deletes whose inputs hash to `key`, sharing `load` with concurrent callers.
    pub(crate) async fn get_or_load_deletes(
        &self,
        key: u128,
        load: impl Future<Output = Result<DecodedDeletes>>,
    ) -> Result<Arc<DecodedDeletes>> {
        let load_entry = async { load.await.map(Arc::new).map(Entry::Deletes) };
        match self.fetched.get_or_insert_async(&Key::Deletes(key), load_entry).await? {
            Entry::Deletes(deletes) => Ok(deletes),
            _ => unreachable!("a deletes key holds another kind of entry"),
        }
    }

    pub(crate) fn get_chunk(&self, file: FileKey, range: Range<u64>) -> Option<Bytes> {
        match self.fetched.get(&Key::Chunk(file, range))? {
            Entry::Chunk(chunk) => Some(chunk),
            _ => unreachable!("a chunk key holds another kind of entry"),
        }
    }

    /// Inserts a copy of `contents` and returns that copy. A slice of the response would keep the
    /// whole response allocated without being charged for it.
    pub(crate) fn insert_chunk(&self, file: FileKey, range: Range<u64>, contents: &[u8]) -> Bytes {
        let chunk = Bytes::copy_from_slice(contents);
        self.fetched.insert(Key::Chunk(file, range), Entry::Chunk(chunk.clone()));
        chunk
    }
}

impl Entry {
    fn into_footer(self) -> Arc<Footer> {
        match self {
            Self::Footer(footer) => footer,
            _ => unreachable!("a footer key holds another kind of entry"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_reused_chunks_during_a_scan_larger_than_the_cache() {
        const CAPACITY_BYTES: u64 = 2 << 20;
        let cache = ScanCache::new(CAPACITY_BYTES);
        let insert_chunk = |file| cache.insert_chunk(file, 0..4096, &[0; 4096]);
        let reused_files: Vec<_> =
            (0..100).map(|size| FileKey::new(&Split::new("reused", size, 0))).collect();
        for &file in &reused_files {
            insert_chunk(file);
            cache.get_chunk(file, 0..4096);
        }
        for size in 0..5000 {
            insert_chunk(FileKey::new(&Split::new("scanned", size, 0)));
        }
        assert!(cache.get_used_bytes() <= CAPACITY_BYTES / 2);
        assert!(reused_files.iter().all(|&file| cache.get_chunk(file, 0..4096).is_some()));
    }
}
