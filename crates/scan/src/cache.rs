//! The node's memory cache of footers, deletes, column chunks, vectors and partial results.

use std::any::Any;
use std::convert::Infallible;
use std::hash::Hash;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::datatypes::DataType;
use bytes::Bytes;
use parking_lot::Mutex;
use parquet::file::metadata::RowGroupMetaData;
use quick_cache::sync::{Cache, DefaultLifecycle, GuardResult, PlaceholderGuard};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use shoal_core::{QueryAccount, Result};
use shoal_vector::{PackedVector, ValueIndex, Vector};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed, xxh3_128_with_seed};

use crate::admission::Admission;
use crate::decoder::choose_segment_row_count;
use crate::deletes::{DecodedDeletes, DeleteMask};
use crate::footer::Footer;
use crate::fragment_cache::{CachedResult, SharedIndex, measure_result};
use crate::key_history::KeyHistory;
use crate::split_filters::SplitFilter;
use crate::{Constant, Split};

/// A shard holds several of the largest columns. Smaller shards overflow while others have room.
const MIN_SHARD_BYTES: u64 = 512 << 20;
const MAX_SHARD_COUNT: u64 = 16;
/// Enough for all columns of a row group of the usual 128 MB.
const MAX_RETAINED_BYTES: u64 = 256 << 20;
/// Sizes the history of evicted keys.
const TYPICAL_ENTRY_BYTES: u64 = 32 << 10;
/// The memory that an entry takes in addition to its contents.
const ENTRY_OVERHEAD_BYTES: u64 = 160;
const FILTER_BLOCK_BYTES: usize = 32;

/// Identifies the contents of an immutable file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FileKey(pub(crate) u128);

impl FileKey {
    /// Unlike `Hash`, this is the same in every build.
    pub(crate) fn new(Split { url, file_size, e_tag, generation, .. }: &Split) -> Self {
        let seed = xxh3_64_with_seed(&generation.to_le_bytes(), *file_size);
        let seed = e_tag.as_ref().map_or(seed, |e_tag| xxh3_64_with_seed(e_tag.as_bytes(), seed));
        Self(xxh3_128_with_seed(url.as_bytes(), seed))
    }

    /// Returns the key of this file together with the values of the columns that it omits.
    pub(crate) fn with_constants(self, constants: &[(i32, Constant)]) -> Self {
        if constants.is_empty() { self } else { Self(compute_hash((self, constants))) }
    }
}

/// Returns a hash of `value` that is wide enough to stand for it in a cache key.
pub(crate) fn compute_hash(value: impl Hash) -> u128 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.digest128()
}

/// Identifies the rows of a row group as a table sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RowGroupKey {
    /// The file and the partition values of its split.
    pub(crate) file: FileKey,
    pub(crate) row_group_index: usize,
}

/// Identifies a column of a row group. `definition` is a hash of how the table reads it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ColumnKey {
    pub(crate) row_group: RowGroupKey,
    pub(crate) definition: u128,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Column(ColumnKey),
    /// Hashes of a segment that no scan has read, and of an expression over it.
    Derived(u128, u128),
    ValueIndex(ColumnKey),
    /// A hash of a split and of a column.
    SplitFilter(u128),
    Footer(FileKey),
    Chunk(FileKey, Range<u64>),
    /// A hash of everything that the decoded deletes depend on.
    Deletes(u128),
    Masks(RowGroupKey),
    /// A hash of everything that a partial result depends on.
    Result(u128),
    /// The key of the fragment whose results are indexed.
    Index(u128),
    /// The key of the fragment that has the joins.
    JoinTables(u128),
}

#[derive(Clone)]
enum Entry {
    Vectors(CachedVectors),
    Derived(Arc<Vector>),
    /// `None` if the column is not worth an index.
    ValueIndex(Option<Arc<ValueIndex>>),
    SplitFilter(SplitFilter),
    Footer(Arc<Footer>),
    Chunk(Bytes),
    Deletes(Arc<DecodedDeletes>),
    Masks(Vec<Arc<DeleteMask>>),
    Result(CachedResult),
    Index {
        index: SharedIndex,
        memory_bytes: usize,
    },
    JoinTables {
        tables: Arc<dyn Any + Send + Sync>,
        memory_bytes: usize,
    },
}

/// One vector for each segment, except that a constant has one for all segments but the last.
#[derive(Clone)]
pub(crate) struct CachedVectors {
    pub(crate) vectors: Arc<[PackedVector]>,
    pub(crate) memory_bytes: usize,
}

impl CachedVectors {
    pub(crate) fn new(vectors: Vec<PackedVector>) -> Self {
        let memory_bytes = vectors.iter().map(|it| it.measure_unshared_bytes(None)).sum();
        Self { vectors: vectors.into(), memory_bytes }
    }

    /// Repeats an integer in all rows of `row_group`. Returns `None` if it has no code.
    pub(crate) fn from_constant(
        data_type: &DataType,
        value: i64,
        row_group: &RowGroupMetaData,
    ) -> Option<Self> {
        let (row_count, step) =
            (row_group.num_rows() as usize, choose_segment_row_count(row_group));
        let repeat_value = |row_count| PackedVector::repeat_integer(data_type, value, row_count);
        let vectors = [repeat_value(step)?, repeat_value((row_count - 1) % step + 1)?];
        Some(Self { vectors: Arc::new(vectors), memory_bytes: 0 })
    }

    /// Returns the vector of one of the row group's `segment_count` segments.
    pub(crate) fn get_vector(&self, segment_index: usize, segment_count: usize) -> &PackedVector {
        &self.vectors[(segment_index + self.vectors.len()).saturating_sub(segment_count)]
    }
}

/// Retains the vectors of a column while it is decoded.
#[derive(Default)]
pub(crate) struct ColumnCollector {
    vectors: Vec<PackedVector>,
    row_count: usize,
    memory_bytes: usize,
}

impl ColumnCollector {
    /// Returns the size of the retained vectors. It abandons the column if that would exceed
    /// `limit_bytes`, or if an earlier segment is missing.
    pub(crate) fn add_vector(
        &mut self,
        segment_index: usize,
        vector: &Vector,
        limit_bytes: usize,
    ) -> usize {
        if segment_index == self.vectors.len() && limit_bytes > 0 {
            let vector = PackedVector::pack(vector);
            self.memory_bytes += vector.measure_unshared_bytes(self.vectors.last());
            self.row_count += vector.get_row_count();
            self.vectors.push(vector);
        }
        if self.memory_bytes > limit_bytes || segment_index >= self.vectors.len() {
            *self = Self::default();
        }
        self.memory_bytes
    }

    pub(crate) fn get_vector(&self, segment_index: usize) -> Option<&PackedVector> {
        self.vectors.get(segment_index)
    }

    /// Returns the column if the retained vectors have all of its `row_count` rows.
    pub(crate) fn take_column(&mut self, row_count: usize) -> Option<CachedVectors> {
        (self.row_count == row_count).then(|| {
            let Self { vectors, memory_bytes, .. } = std::mem::take(self);
            CachedVectors { vectors: vectors.into(), memory_bytes }
        })
    }
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<Key, Entry> for EntryWeighter {
    fn weight(&self, _: &Key, entry: &Entry) -> u64 {
        let content_bytes = match entry {
            Entry::Vectors(vectors) => vectors.memory_bytes,
            Entry::Derived(vector) => vector.get_memory_bytes(),
            Entry::ValueIndex(index) => index.as_ref().map_or(0, |it| it.get_memory_bytes()),
            Entry::SplitFilter(filter) => {
                filter.as_ref().map_or(0, |it| it.num_blocks() * FILTER_BLOCK_BYTES)
            }
            Entry::Footer(footer) => footer.memory_bytes,
            Entry::Chunk(chunk) => chunk.len(),
            Entry::JoinTables { memory_bytes, .. } | Entry::Index { memory_bytes, .. } => {
                *memory_bytes
            }
            Entry::Result(batches) => measure_result(batches),
            Entry::Deletes(deletes) => deletes.get_memory_bytes(),
            Entry::Masks(masks) => masks.iter().map(|mask| mask.get_memory_bytes()).sum(),
        };
        content_bytes as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// Holds all kinds of entries under one byte budget. A decoded column replaces its chunks, which
/// are little smaller.
///
/// An entry that is never read again is evicted before any that was, so one large scan does not
/// flush what dashboards use. Keys name immutable content, so nothing is ever invalidated.
pub(crate) struct ScanCache {
    entries: Cache<Key, Entry, EntryWeighter>,
    /// The total size of the columns that dashboards have decoded again after an eviction.
    pub(crate) reloaded_bytes: AtomicU64,
    decoded_columns: KeyHistory,
    /// It is created once a column from the disk finds the cache full.
    admission: OnceLock<Admission>,
    /// The whole budget, and the part of it that is held outside `entries`.
    budget_bytes: Mutex<(u64, u64)>,
}

impl ScanCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        let shard_count = 1 << (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT).ilog2();
        let options = OptionsBuilder::new()
            .shards(shard_count)
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES) as usize)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self {
            entries: Cache::with_options(options, EntryWeighter, hasher, lifecycle),
            reloaded_bytes: AtomicU64::new(0),
            admission: OnceLock::new(),
            budget_bytes: Mutex::new((capacity_bytes, 0)),
            decoded_columns: KeyHistory::default(),
        }
    }

    pub(crate) fn set_capacity(&self, capacity_bytes: u64) {
        self.update_budget(|(total_bytes, _)| *total_bytes = capacity_bytes);
    }

    pub(crate) fn set_reserved_bytes(&self, size_bytes: u64) {
        self.update_budget(|(_, reserved_bytes)| *reserved_bytes = size_bytes);
    }

    fn update_budget(&self, update: impl FnOnce(&mut (u64, u64))) {
        let mut budget = self.budget_bytes.lock();
        update(&mut budget);
        self.entries.set_capacity(budget.0.saturating_sub(budget.1));
    }

    pub(crate) fn get_capacity(&self) -> u64 {
        self.budget_bytes.lock().0
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.entries.weight() + self.budget_bytes.lock().1
    }

    /// Returns whether an insertion is unlikely to evict an entry. Shards fill unevenly.
    pub(crate) fn has_free_memory(&self) -> bool {
        self.entries.weight() < self.entries.capacity() / 10 * 9
    }

    pub(crate) fn get_column(&self, key: ColumnKey) -> Option<CachedVectors> {
        let column = self.entries.get(&Key::Column(key))?.into_vectors();
        if let Some(admission) = self.admission.get() {
            admission.record_use(key);
        }
        Some(column)
    }

    /// Inserts a column from the disk if there is room, or if it is used often.
    pub(crate) fn offer_column(&self, key: ColumnKey, column: &CachedVectors) {
        if self.has_free_memory() {
            self.insert_column(key, column.clone());
            return;
        }
        let admission = self.admission.get_or_init(Admission::default);
        if admission.should_admit(key, column.memory_bytes as u64, self.get_capacity()) {
            self.insert_column(key, column.clone());
            // An entry that was not read would be the next to be evicted.
            self.entries.get(&Key::Column(key));
        }
    }

    pub(crate) fn has_column(&self, key: ColumnKey) -> bool {
        self.entries.contains_key(&Key::Column(key))
    }

    /// Returns the most that a scan retains for the cache while it decodes a row group.
    pub(crate) fn get_max_retained_bytes(&self) -> usize {
        MAX_RETAINED_BYTES.min(self.entries.capacity() / 8) as usize
    }

    /// Must precede the insertion of a column that was read from the store.
    pub(crate) fn record_decoding(&self, key: ColumnKey, column: &CachedVectors) {
        if QueryAccount::get_current().is_some_and(|account| account.is_dashboard())
            && self.decoded_columns.record_key(compute_hash(key))
            && !self.has_column(key)
        {
            self.reloaded_bytes.fetch_add(column.memory_bytes as u64, Ordering::Relaxed);
        }
    }

    /// Returns whether the cache admitted the column.
    pub(crate) fn insert_column(&self, key: ColumnKey, column: CachedVectors) -> bool {
        self.entries.insert(Key::Column(key), Entry::Vectors(column));
        self.entries.contains_key(&Key::Column(key))
    }

    /// Returns an expression over a segment that no scan has read, and calls `compute` if it is not cached.
    pub(crate) fn get_or_derive_vector<E>(
        &self,
        (segment, definition): (u128, u128),
        compute: impl FnOnce() -> Result<Vector, E>,
    ) -> Result<Vector, E> {
        if let Some(Entry::Derived(vector)) = self.entries.get(&Key::Derived(segment, definition)) {
            return Ok(Vector::clone(&vector));
        }
        let vector = compute()?;
        self.entries
            .insert(Key::Derived(segment, definition), Entry::Derived(Arc::new(vector.clone())));
        Ok(vector)
    }

    /// The inner `None` means that the column is not worth an index.
    pub(crate) fn get_value_index(&self, key: ColumnKey) -> Option<Option<Arc<ValueIndex>>> {
        match self.entries.get(&Key::ValueIndex(key))? {
            Entry::ValueIndex(index) => Some(index),
            _ => unreachable!("a value index key holds another kind of entry"),
        }
    }

    /// Caches what `build` returns, unless the index is cached or another thread is building it.
    pub(crate) fn try_insert_value_index(
        &self,
        key: ColumnKey,
        build: impl FnOnce() -> Option<Option<Arc<ValueIndex>>>,
    ) {
        let lookup = self.entries.get_value_or_guard(&Key::ValueIndex(key), Some(Duration::ZERO));
        if let GuardResult::Guard(guard) = lookup
            && let Some(index) = build()
        {
            guard.insert(Entry::ValueIndex(index)).ok();
        }
    }

    pub(crate) fn get_split_filter(&self, key: u128) -> Option<SplitFilter> {
        match self.entries.get(&Key::SplitFilter(key))? {
            Entry::SplitFilter(filter) => Some(filter),
            _ => unreachable!("a split filter key holds another kind of entry"),
        }
    }

    pub(crate) fn insert_split_filter(&self, key: u128, filter: SplitFilter) {
        self.entries.insert(Key::SplitFilter(key), Entry::SplitFilter(filter));
        // A full cache would otherwise evict it before the next lookup.
        self.entries.get(&Key::SplitFilter(key));
    }

    pub(crate) fn get_result(&self, key: u128) -> Option<CachedResult> {
        match self.entries.get(&Key::Result(key))? {
            Entry::Result(batches) => Some(batches),
            _ => unreachable!("a result key holds another kind of entry"),
        }
    }

    pub(crate) fn insert_result(&self, key: u128, batches: CachedResult) {
        self.entries.insert(Key::Result(key), Entry::Result(batches));
    }

    pub(crate) fn get_index(&self, key: u128) -> Option<SharedIndex> {
        self.entries.get(&Key::Index(key)).map(Entry::into_index)
    }

    pub(crate) fn get_or_create_index(&self, key: u128) -> SharedIndex {
        let create_entry =
            || Ok::<_, Infallible>(Entry::Index { index: Arc::default(), memory_bytes: 0 });
        let Ok(entry) = self.entries.get_or_insert_with(&Key::Index(key), create_entry);
        entry.into_index()
    }

    pub(crate) fn insert_index(&self, key: u128, index: SharedIndex, memory_bytes: usize) {
        self.entries.insert(Key::Index(key), Entry::Index { index, memory_bytes });
    }

    pub(crate) fn get_join_tables(&self, key: u128) -> Option<Arc<dyn Any + Send + Sync>> {
        match self.entries.get(&Key::JoinTables(key))? {
            Entry::JoinTables { tables, .. } => Some(tables),
            _ => unreachable!("a join key holds another kind of entry"),
        }
    }

    pub(crate) fn insert_join_tables(
        &self,
        key: u128,
        tables: Arc<dyn Any + Send + Sync>,
        memory_bytes: usize,
    ) {
        self.entries.insert(Key::JoinTables(key), Entry::JoinTables { tables, memory_bytes });
    }

    pub(crate) fn has_footer(&self, file: FileKey) -> bool {
        self.entries.contains_key(&Key::Footer(file))
    }

    pub(crate) fn get_footer(&self, file: FileKey) -> Option<Arc<Footer>> {
        self.entries.get(&Key::Footer(file)).map(Entry::into_footer)
    }

    /// Returns the footer of `file`. Of concurrent callers one runs `load`; if it fails or is
    /// dropped, the next one does.
    pub(crate) async fn get_or_load_footer<E>(
        &self,
        file: FileKey,
        load: impl Future<Output = Result<Arc<Footer>, E>>,
    ) -> Result<Arc<Footer>, E> {
        let load_entry = async { load.await.map(Entry::Footer) };
        self.entries
            .get_or_insert_async(&Key::Footer(file), load_entry)
            .await
            .map(Entry::into_footer)
    }

    pub(crate) fn get_deletes(&self, key: u128) -> Option<Arc<DecodedDeletes>> {
        match self.entries.get(&Key::Deletes(key))? {
            Entry::Deletes(deletes) => Some(deletes),
            _ => unreachable!("a deletes key holds another kind of entry"),
        }
    }

    pub(crate) fn insert_deletes(&self, key: u128, deletes: Arc<DecodedDeletes>) {
        self.entries.insert(Key::Deletes(key), Entry::Deletes(deletes));
    }

    /// Returns the latest delete masks of a row group, newest first.
    pub(crate) fn get_masks(&self, key: RowGroupKey) -> Vec<Arc<DeleteMask>> {
        match self.entries.get(&Key::Masks(key)) {
            None => Vec::new(),
            Some(Entry::Masks(masks)) => masks,
            Some(_) => unreachable!("a masks key holds another kind of entry"),
        }
    }

    pub(crate) fn insert_masks(&self, key: RowGroupKey, masks: Vec<Arc<DeleteMask>>) {
        self.entries.insert(Key::Masks(key), Entry::Masks(masks));
    }

    /// Returns a chunk if it is cached, or else says who is to load it.
    pub(crate) fn claim_chunk(&self, file: FileKey, range: Range<u64>) -> ChunkLookup<'_> {
        match self.entries.get_value_or_guard(&Key::Chunk(file, range), Some(Duration::ZERO)) {
            GuardResult::Value(entry) => ChunkLookup::Cached(entry.into_chunk()),
            GuardResult::Guard(guard) => ChunkLookup::Claimed(ChunkClaim(guard)),
            GuardResult::Timeout => ChunkLookup::Loading,
        }
    }

    /// Waits for a chunk that another scan is loading. If that scan gives up, it runs `load`.
    pub(crate) async fn wait_for_chunk(
        &self,
        file: FileKey,
        range: Range<u64>,
        load: impl Future<Output = Result<Bytes>>,
    ) -> Result<Bytes> {
        let load_entry = async { load.await.map(Entry::Chunk) };
        let entry = self.entries.get_or_insert_async(&Key::Chunk(file, range), load_entry).await;
        entry.map(Entry::into_chunk)
    }

    /// `chunk` must own its allocation, or the cache would not be charged for all that it holds.
    pub(crate) fn insert_chunk(&self, file: FileKey, range: Range<u64>, chunk: Bytes) {
        self.entries.insert(Key::Chunk(file, range), Entry::Chunk(chunk));
    }

    pub(crate) fn remove_chunk(&self, file: FileKey, range: Range<u64>) {
        self.entries.remove(&Key::Chunk(file, range));
    }
}

pub(crate) enum ChunkLookup<'a> {
    Cached(Bytes),
    /// The caller is to load it.
    Claimed(ChunkClaim<'a>),
    /// Another scan holds the claim.
    Loading,
}

/// The duty to load a chunk. Dropping it passes the duty to a scan that waits for the chunk.
pub(crate) struct ChunkClaim<'a>(
    PlaceholderGuard<
        'a,
        Key,
        Entry,
        EntryWeighter,
        DefaultHashBuilder,
        DefaultLifecycle<Key, Entry>,
    >,
);

impl ChunkClaim<'_> {
    /// See [`ScanCache::insert_chunk`].
    pub(crate) fn insert_chunk(self, chunk: Bytes) {
        // It fails only if the chunk was inserted or removed meanwhile.
        self.0.insert(Entry::Chunk(chunk)).ok();
    }
}

impl Entry {
    fn into_chunk(self) -> Bytes {
        match self {
            Self::Chunk(chunk) => chunk,
            _ => unreachable!("a chunk key holds another kind of entry"),
        }
    }

    fn into_vectors(self) -> CachedVectors {
        match self {
            Self::Vectors(vectors) => vectors,
            _ => unreachable!("a vector key holds another kind of entry"),
        }
    }

    fn into_index(self) -> SharedIndex {
        match self {
            Self::Index { index, .. } => index,
            _ => unreachable!("an index key holds another kind of entry"),
        }
    }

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
        let insert_chunk = |file| cache.insert_chunk(file, 0..4096, vec![0; 4096].into());
        let is_cached = |file| matches!(cache.claim_chunk(file, 0..4096), ChunkLookup::Cached(_));
        let reused_files: Vec<_> =
            (0..100).map(|size| FileKey::new(&Split::new("reused", size, 0))).collect();
        for &file in &reused_files {
            insert_chunk(file);
            assert!(is_cached(file));
        }
        for size in 0..5000 {
            insert_chunk(FileKey::new(&Split::new("scanned", size, 0)));
        }
        assert!(cache.get_used_bytes() <= CAPACITY_BYTES);
        assert!(reused_files.iter().all(|&file| is_cached(file)));
    }
}
