//! What all scans on a node share.

use std::any::Any;
use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::datatypes::Fields;
use bytes::Bytes;
use datafusion::common::internal_datafusion_err;
use datafusion::execution::TaskContext;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use shoal_core::Result;
use shoal_storage::Storage;

use crate::cache::{ColumnKey, FileKey, ScanCache};
use crate::damaged_files::DamagedFiles;
use crate::decoder::SharedDecoder;
use crate::deletes::SharedDeletes;
use crate::derived::DerivationHistory;
use crate::disk_cache::DiskCache;
use crate::durations::{DurationField, list_duration_fields};
use crate::file_schema::FileSchemaInterner;
use crate::footer::open_file;
use crate::fragment_cache::ReuseHistory;
use crate::int96::declare_zones;
use crate::memory::wait_for_room;
use crate::peer_reads::ColumnTransfers;
use crate::sharing::{SMALL_FILE_BYTES, SharedColumn, SmallFile, WeakMap};
use crate::split_filters::SplitFilters;
use crate::value_lookup::BuildBudget;
use crate::{ColumnPeers, Split};

const MAX_LOADED_BYTES: u64 = 64 << 20;

/// A node's storage clients and scan cache.
///
/// [`TableScanExec`](crate::TableScanExec) finds it as an extension of the `SessionConfig`.
pub struct ScanContext {
    pub(crate) storage: Storage,
    pub(crate) cache: ScanCache,
    pub(crate) disk_cache: Option<DiskCache>,
    pub(crate) column_peers: OnceLock<Arc<dyn ColumnPeers>>,
    pub(crate) column_transfers: ColumnTransfers,
    /// The most unread chunks and vectors that a scan holds, unless they are one row group.
    max_loaded_bytes: AtomicU64,
    small_files: WeakMap<FileKey, SmallFile>,
    pub(crate) shared_columns: WeakMap<ColumnKey, SharedColumn>,
    pub(crate) shared_decoders: WeakMap<ColumnKey, SharedDecoder>,
    pub(crate) shared_deletes: WeakMap<u128, SharedDeletes>,
    pub(crate) damaged_files: Arc<DamagedFiles>,
    /// A random number that distinguishes this process from earlier users of its disk cache.
    pub(crate) instance_id: u64,
    pub(crate) history: ReuseHistory,
    pub(crate) derivations: DerivationHistory,
    pub(crate) index_budget: BuildBudget,
    pub(crate) split_filters: SplitFilters,
    pub(crate) schemas: FileSchemaInterner,
    pub(crate) counters: Counters,
}

impl ScanContext {
    /// Creates a context whose cache holds at most `cache_bytes`; 0 disables the cache, and all
    /// sharing between scans.
    ///
    /// Its counters report to the `metrics` recorder that is installed at the time of this call.
    pub fn new(storage: Storage, cache_bytes: u64) -> Self {
        let cache = ScanCache::new(cache_bytes);
        Self {
            storage,
            cache,
            disk_cache: None,
            column_peers: OnceLock::new(),
            column_transfers: ColumnTransfers::default(),
            max_loaded_bytes: MAX_LOADED_BYTES.into(),
            small_files: WeakMap::new(cache_bytes > 0),
            shared_columns: WeakMap::new(cache_bytes > 0),
            shared_decoders: WeakMap::new(cache_bytes > 0),
            shared_deletes: WeakMap::new(true),
            damaged_files: Arc::default(),
            instance_id: RandomState::new().hash_one(()),
            history: ReuseHistory::default(),
            derivations: DerivationHistory::default(),
            index_budget: BuildBudget::default(),
            split_filters: SplitFilters::default(),
            schemas: FileSchemaInterner::default(),
            counters: Counters::new(),
        }
    }

    /// Adds a tier between the memory cache and the store.
    pub fn with_disk_cache(self, disk_cache: Option<DiskCache>) -> Self {
        Self { disk_cache, ..self }
    }

    /// Shares the record of damaged files with the catalog that plans this node's scans.
    pub fn with_damaged_files(self, damaged_files: Arc<DamagedFiles>) -> Self {
        Self { damaged_files, ..self }
    }

    /// Lowers the bytes that each scan loads ahead of its reader. It always loads one row group.
    pub fn with_load_limit(self, limit_bytes: u64) -> Self {
        self.set_load_limit(limit_bytes);
        self
    }

    /// Like [`Self::with_load_limit`], and also for the scans that are running.
    pub fn set_load_limit(&self, limit_bytes: u64) {
        self.max_loaded_bytes.store(limit_bytes.clamp(1, MAX_LOADED_BYTES), Relaxed);
    }

    /// Returns the most that a scan retains for either tier while it decodes a row group.
    pub(crate) fn get_max_retained_bytes(&self) -> usize {
        let for_disk = self.disk_cache.as_ref().map_or(0, |_| 2 * self.get_load_limit());
        self.cache.get_max_retained_bytes().max(for_disk as usize)
    }

    pub(crate) fn get_load_limit(&self) -> u64 {
        self.max_loaded_bytes.load(Relaxed)
    }

    /// Waits until the disk cache has written all its entries.
    pub async fn flush_disk_cache(&self) {
        if let Some(disk_cache) = &self.disk_cache {
            disk_cache.flush().await;
        }
    }

    /// Returns the file of `split` if it is small. It may not be loaded yet.
    pub(crate) fn share_small_file(&self, key: FileKey, split: &Split) -> Option<Arc<SmallFile>> {
        (split.file_size < SMALL_FILE_BYTES).then(|| self.small_files.get_or_create(key))
    }

    /// Prepares for reading `split` and the other files of its table.
    pub(crate) async fn authorize_scan(&self, spec: &crate::ScanSpec, split: &Split) -> Result<()> {
        let identity = spec.table_identity.as_deref();
        self.storage.authorize_scan(&spec.table_name, identity, &split.url).await
    }

    pub(crate) fn get_storage(&self, split: &Split) -> Result<Storage> {
        // A restored file no longer has the values that were added from the damaged one.
        if split.is_retired && (!split.has_unique_name() || self.damaged_files.has_file(&split.url))
        {
            return Err(shoal_core::Error::internal(format!("{} is no longer cached", split.url)));
        }
        Ok(self.storage.for_scan(split.table_name.clone(), split.table_identity.clone()))
    }

    pub(crate) async fn read_suffix(&self, split: &Split, length: u64) -> Result<Bytes> {
        let storage = self.get_storage(split)?;
        let read = storage.read_suffix_if_match(
            &split.url,
            length,
            split.file_size,
            split.e_tag.as_deref(),
        );
        read.await.inspect(|response| self.counters.record_response(response))
    }

    pub(crate) async fn read_range(&self, split: &Split, range: Range<u64>) -> Result<Bytes> {
        let storage = self.get_storage(split)?;
        let read = storage.read_range_if_match(&split.url, range, split.e_tag.as_deref());
        read.await.inspect(|response| self.counters.record_response(response))
    }

    /// Returns the context among the extensions of the task's configuration.
    pub fn find(task: &TaskContext) -> datafusion::common::Result<Arc<Self>> {
        (task.session_config().get_extension()).ok_or_else(|| {
            internal_datafusion_err!("the SessionConfig has no ScanContext extension")
        })
    }

    /// Changes the most bytes that the memory cache holds, and evicts what exceeds them.
    pub fn set_cache_capacity(&self, cache_bytes: u64) {
        self.cache.set_capacity(cache_bytes);
    }

    /// Returns the most bytes that the cache may hold.
    pub fn get_cache_capacity(&self) -> u64 {
        self.cache.get_capacity()
    }

    /// Returns the number of bytes that the cache holds.
    pub fn get_cached_bytes(&self) -> u64 {
        self.cache.get_used_bytes()
    }

    /// Returns the total size of the columns that dashboards have decoded again, because neither tier
    /// kept them. It stays constant if the disk holds what memory does not.
    pub fn get_reloaded_bytes(&self) -> u64 {
        self.cache.reloaded_bytes.load(Relaxed)
    }

    /// Returns the bytes that all scans have used, by tier. It has no counts of row groups.
    pub fn get_read_totals(&self) -> shoal_core::ReadCounts {
        let [memory_bytes, disk_bytes, store_bytes] =
            self.counters.tier_bytes.each_ref().map(|total| total.load(Relaxed));
        shoal_core::ReadCounts { memory_bytes, disk_bytes, store_bytes, ..Default::default() }
    }

    /// Takes `size_bytes` of the cache's capacity for data that the caller holds, in place of the
    /// amount of the last call.
    pub fn set_reserved_cache_bytes(&self, size_bytes: u64) {
        self.cache.set_reserved_bytes(size_bytes);
    }

    /// Returns the join tables that [`Self::insert_join_tables`] cached for a fragment.
    pub fn get_join_tables<T: Any + Send + Sync>(&self, fragment_key: u128) -> Option<Arc<T>> {
        self.cache.get_join_tables(fragment_key)?.downcast().ok()
    }

    /// Caches the complete join tables of the fragment that has `fragment_key`.
    pub fn insert_join_tables(
        &self,
        fragment_key: u128,
        tables: Arc<dyn Any + Send + Sync>,
        memory_bytes: usize,
    ) {
        self.cache.insert_join_tables(fragment_key, tables, memory_bytes);
    }

    /// Counts an attempt that reduces a scan, by whether it read segments or record batches.
    pub fn record_reduction(&self, is_fused: bool) {
        let Counters { fused_reductions, general_reductions, .. } = &self.counters;
        if is_fused { fused_reductions } else { general_reductions }.increment(1);
    }

    /// Reads the footer of the file that `split` is a part of. It first calls `reserve_memory` with
    /// the bytes that decoding needs, and holds the result until it returns.
    pub async fn read_file_summary<R: Future>(
        &self,
        split: &Split,
        reserve_memory: impl Fn(u64) -> R,
    ) -> Result<FileSummary> {
        let reservation = Mutex::new(None);
        let has_room = |size_bytes| {
            let (reservation, reserve) = (&reservation, reserve_memory(size_bytes));
            async move {
                wait_for_room(self, size_bytes).await;
                let reserved = reserve.await;
                *reservation.lock() = Some(reserved);
                true
            }
        };
        let footer = open_file(self, split, has_room).await?.expect("no size is rejected").footer;
        let created_by = footer.get_writer_name().into();
        Ok(FileSummary {
            fields: declare_zones(&split.url, &footer),
            row_count: footer.row_count,
            created_by,
            duration_fields: list_duration_fields(&split.url, &footer.metadata),
        })
    }
}

/// What a footer says about a whole Parquet file.
#[derive(Clone, Debug)]
pub struct FileSummary {
    /// The file's columns, in the types that its writer declared.
    pub fields: Fields,
    /// The total of the row groups' row counts.
    pub row_count: u64,
    /// The name and version of the writer. It may be empty.
    pub created_by: Box<str>,
    /// These are integers in `fields`.
    pub duration_fields: Box<[DurationField]>,
}

impl fmt::Debug for ScanContext {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cached_bytes = self.get_cached_bytes();
        formatter.debug_struct("ScanContext").field("cached_bytes", &cached_bytes).finish()
    }
}

/// Counter handles, registered once because a lookup by name costs as much as a cache hit.
pub(crate) struct Counters {
    pub(crate) rows: Counter,
    /// Bytes of the cached vectors and the compressed chunks that scans used.
    bytes: Counter,
    /// The parts of `bytes` from memory, the disk and the store.
    tier_bytes: [AtomicU64; 3],
    /// Bytes received from storage, including footers and the gaps in coalesced reads.
    pub(crate) fetched_bytes: Counter,
    pub(crate) requests: Counter,
    pub(crate) pruned_row_groups: Counter,
    pub(crate) index_builds: Counter,
    /// Splits that their filters excluded during planning.
    pub(crate) skipped_splits: Counter,
    /// Indexes and copies of columns in their order that were written to the disk.
    pub(crate) clustered_copies: Counter,
    /// Segments of stored columns that were decoded.
    pub(crate) decoded_vectors: Counter,
    /// Segments of derived columns that were computed.
    pub(crate) derived_vectors: Counter,
    pub(crate) disk_read_bytes: Counter,
    pub(crate) deleted_rows: Counter,
    /// Delete files and deletion vectors that were decoded because they were not cached.
    pub(crate) delete_loads: Counter,
    /// Rows whose keys were looked up among equality deletes.
    pub(crate) delete_tests: Counter,
    pub(crate) footer_hits: Counter,
    pub(crate) footer_misses: Counter,
    pub(crate) chunk_hits: Counter,
    pub(crate) chunk_misses: Counter,
    pub(crate) column_hits: Counter,
    pub(crate) column_misses: Counter,
    /// Splits whose partial results were looked up.
    pub(crate) result_hits: Counter,
    pub(crate) result_misses: Counter,
    disk_hits: Counter,
    disk_misses: Counter,
    fused_reductions: Counter,
    general_reductions: Counter,
}

impl Counters {
    fn new() -> Self {
        Self {
            rows: counter!("shoal_scan_rows_total"),
            bytes: counter!("shoal_scan_bytes_total"),
            tier_bytes: Default::default(),
            fetched_bytes: counter!("shoal_scan_fetched_bytes_total"),
            requests: counter!("shoal_scan_requests_total"),
            pruned_row_groups: counter!("shoal_scan_pruned_row_groups_total"),
            index_builds: counter!("shoal_scan_value_index_builds_total"),
            skipped_splits: counter!("shoal_scan_skipped_splits_total"),
            clustered_copies: counter!("shoal_scan_clustered_copies_total"),
            decoded_vectors: counter!("shoal_scan_decoded_vectors_total"),
            derived_vectors: counter!("shoal_scan_derived_vectors_total"),
            disk_read_bytes: counter!("shoal_scan_disk_read_bytes_total"),
            deleted_rows: counter!("shoal_scan_deleted_rows_total"),
            delete_loads: counter!("shoal_scan_delete_loads_total"),
            delete_tests: counter!("shoal_scan_delete_tests_total"),
            footer_hits: counter!("shoal_scan_cache_hits_total", "entry" => "footer"),
            footer_misses: counter!("shoal_scan_cache_misses_total", "entry" => "footer"),
            chunk_hits: counter!("shoal_scan_cache_hits_total", "entry" => "chunk"),
            chunk_misses: counter!("shoal_scan_cache_misses_total", "entry" => "chunk"),
            column_hits: counter!("shoal_scan_cache_hits_total", "entry" => "column"),
            column_misses: counter!("shoal_scan_cache_misses_total", "entry" => "column"),
            result_hits: counter!("shoal_scan_cache_hits_total", "entry" => "result"),
            result_misses: counter!("shoal_scan_cache_misses_total", "entry" => "result"),
            disk_hits: counter!("shoal_scan_cache_hits_total", "entry" => "disk"),
            disk_misses: counter!("shoal_scan_cache_misses_total", "entry" => "disk"),
            fused_reductions: counter!("shoal_scan_reductions_total", "path" => "fused"),
            general_reductions: counter!("shoal_scan_reductions_total", "path" => "general"),
        }
    }

    pub(crate) fn record_read(&self, read: shoal_core::ReadCounts) {
        let sizes = [read.memory_bytes, read.disk_bytes, read.store_bytes];
        self.bytes.increment(sizes.iter().sum());
        for (total, size_bytes) in self.tier_bytes.iter().zip(sizes).filter(|(_, it)| *it > 0) {
            total.fetch_add(size_bytes, Relaxed);
        }
    }

    pub(crate) fn record_disk_lookup(&self, is_hit: bool) {
        if is_hit { &self.disk_hits } else { &self.disk_misses }.increment(1);
    }

    pub(crate) fn record_response(&self, response: &[u8]) {
        self.requests.increment(1);
        self.fetched_bytes.increment(response.len() as u64);
    }
}
