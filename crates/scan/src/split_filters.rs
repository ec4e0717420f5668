//! The file level of value indexes: a Bloom filter of a column in a split, at the node that plans.
//!
//! A lookup of an unsorted key, such as an order's number, would otherwise make a task of every file, and
//! so involve every node. A node that keeps planning such lookups gets the filters in the background: those of large
//! files from their replicas, and the others by reading the column. It stops if the filters do not exclude most splits, as with a tenant's ID.

use std::cmp::Reverse;
use std::iter::zip;
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::executor::block_on;
use futures::future::join_all;
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use parquet::bloom_filter::Sbbf;
use quick_cache::sync::Cache;
use shoal_core::{Result, TestSwitch, WorkloadClass};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use crate::cache::compute_hash;
use crate::key_history::KeyHistory;
use crate::loader::{Loader, SharedScan};
use crate::peer_reads::ColumnSource;
use crate::sharing::WeakMap;
use crate::stream::{create_segment_stream, yield_once};
use crate::value_lookup::ValueCondition;
use crate::{
    PeerRequest, PeerRole, ScanContext, ScanSpec, Segment, Split, TableScanExec, get_field_id,
};

/// A smaller scan has few tasks, or cheap ones.
const MIN_SPLIT_COUNT: usize = 8;
const MIN_ROW_COUNT: u64 = 1 << 20;
/// Each key adds false positives.
const MAX_KEY_COUNT: usize = 16;
const MAX_FALSE_POSITIVE_RATE: f64 = 0.01;
const BYTES_PER_ROW: u64 = 2;
/// The filters of one scan may take one part in this many of the cache.
const CAPACITY_DIVISOR: u64 = 16;
/// The filters of a column are built after this many lookups.
const MIN_LOOKUP_COUNT: u64 = 4;
/// A column is judged after this many checks of its filters, and again by one lookup in this many.
const TRIAL_COUNT: u64 = 64;
/// The checks count half once there are this many.
const MAX_CHECK_COUNT: u64 = 16 << 10;
const MAX_BATCH_SPLIT_COUNT: usize = 64;
const MAX_BATCH_ROW_COUNT: u64 = 8 << 20;
/// An evicted filter is not built again within the same period of this length.
const REBUILD_PERIOD: Duration = Duration::from_hours(1);
const MAX_COLUMN_COUNT: usize = 1024;

/// `None` if a value has no search key, or if the split could not be read.
pub(crate) type SplitFilter = Option<Arc<Sbbf>>;

/// What a node knows of the lookups in one column of a table.
#[derive(Default)]
struct ColumnState {
    lookup_count: u64,
    check_count: u64,
    exclusion_count: u64,
    pending_batch_count: usize,
}

impl ColumnState {
    fn is_useful(&self) -> bool {
        self.check_count < TRIAL_COUNT || 4 * self.exclusion_count >= 3 * self.check_count
    }
}

/// A scan of one column, and the cache key of the filter of each of its splits.
struct Batch {
    context: Weak<ScanContext>,
    state: Arc<Mutex<ColumnState>>,
    scan: TableScanExec,
    keys: Vec<u128>,
}

pub(crate) struct SplitFilters {
    columns: Cache<u128, Arc<Mutex<ColumnState>>>,
    /// The results of [`Self::derive_build_key`] for the filters that were built.
    builds: KeyHistory,
    created_at: Instant,
    /// The filters that are being built as the replica of their splits.
    served: WeakMap<u128, OnceCell<SplitFilter>>,
    /// Its thread starts with the first batch, and ends when this is dropped.
    batches: OnceLock<mpsc::Sender<Batch>>,
}

impl Default for SplitFilters {
    fn default() -> Self {
        Self {
            columns: Cache::new(MAX_COLUMN_COUNT),
            builds: KeyHistory::default(),
            created_at: Instant::now(),
            served: WeakMap::new(true),
            batches: OnceLock::new(),
        }
    }
}

impl SplitFilters {
    fn derive_build_key(&self, key: u128) -> u128 {
        compute_hash((key, self.created_at.elapsed().as_secs() / REBUILD_PERIOD.as_secs()))
    }
}

impl TableScanExec {
    /// Returns this scan without the splits that are known to have none of the values that its `=` and
    /// `IN` conditions allow.
    pub fn skip_absent_values(mut self, context: &Arc<ScanContext>) -> Self {
        let switches = [TestSwitch::NoValueIndexes, TestSwitch::NoPruning];
        let (min_split_count, min_row_count) = match TestSwitch::ForceValueIndexes.is_enabled() {
            true => (1, 0),
            false => (MIN_SPLIT_COUNT, MIN_ROW_COUNT),
        };
        let row_count: u64 = self.get_splits().iter().map(|split| split.row_count).sum();
        if self.get_splits().len() < min_split_count
            || !(min_row_count..context.get_cache_capacity() / CAPACITY_DIVISOR / BYTES_PER_ROW)
                .contains(&row_count)
            || switches.iter().any(|switch| switch.is_enabled())
        {
            return self;
        }
        let conditions = self.get_shared_scan().get_value_conditions().to_vec();
        for condition in conditions.iter().filter(|it| it.count_keys() <= MAX_KEY_COUNT) {
            if let Some(splits) = self.check_filters(context, condition) {
                self = self.with_fewer_splits(splits);
            }
        }
        self
    }

    /// Returns the splits that may pass `condition`, unless those are all. It requests missing filters.
    fn check_filters(
        &self,
        context: &Arc<ScanContext>,
        condition: &ValueCondition,
    ) -> Option<Vec<Split>> {
        let (column, field_id) = identify_column(self.get_spec(), condition.column_index);
        let create_state = || Ok::<_, ()>(Arc::default());
        let shared_state =
            context.split_filters.columns.get_or_insert_with(&column, create_state).ok()?;
        let mut state = shared_state.lock();
        state.lookup_count += 1;
        if state.lookup_count < MIN_LOOKUP_COUNT
            || !state.is_useful() && !state.lookup_count.is_multiple_of(TRIAL_COUNT)
        {
            return None;
        }
        drop(state);

        let hashes = Vec::from_iter(condition.get_keys().iter().map(|&key| hash_key(key)));
        let filters = &context.split_filters;
        let (mut remaining, mut missing, mut check_count) = (Vec::new(), Vec::new(), 0);
        for split in self.get_splits() {
            let key = derive_filter_key(context, (column, field_id), split);
            match context.cache.get_split_filter(key) {
                Some(Some(filter)) if !filter.check_hashes(&hashes).has_true() => {
                    check_count += 1;
                    continue;
                }
                Some(_) => check_count += 1,
                None if filters.builds.has_key(filters.derive_build_key(key)) => check_count += 1,
                None => missing.push((split, key)),
            }
            remaining.push(split);
        }
        let exclusion_count = (self.get_splits().len() - remaining.len()) as u64;
        context.counters.skipped_splits.increment(exclusion_count);

        let mut state = shared_state.lock();
        let divisor = 1 + state.check_count / MAX_CHECK_COUNT;
        state.check_count = state.check_count / divisor + check_count;
        state.exclusion_count = state.exclusion_count / divisor + exclusion_count;
        // The first batch is the trial. A tenant is absent from many small splits, and from few large ones.
        missing.sort_by_key(|(split, _)| Reverse(split.row_count));
        let max_batch_count = match state.check_count {
            0 => 1,
            TRIAL_COUNT.. if state.is_useful() => usize::MAX,
            _ => 0,
        };
        if state.pending_batch_count == 0 {
            for batch in divide_into_batches(&missing).take(max_batch_count) {
                let (splits, keys): (Vec<_>, _) = batch.iter().copied().unzip();
                let scan = self.scan_stored_rows(&[condition.column_index], splits).ok()?;
                let batch = Batch {
                    context: Arc::downgrade(context),
                    state: shared_state.clone(),
                    scan,
                    keys,
                };
                let batches = context.split_filters.batches.get_or_init(|| start_builder(context));
                state.pending_batch_count += usize::from(batches.send(batch).is_ok());
            }
        }
        (exclusion_count > 0).then(|| remaining.into_iter().cloned().collect())
    }
}

/// Returns a hash of a column of a table, and its field ID.
fn identify_column(spec: &ScanSpec, column_index: usize) -> (u128, Option<i32>) {
    let field = spec.schema.field(column_index);
    (compute_hash((&spec.table_name, spec.hash_column(field))), get_field_id(field))
}

fn derive_filter_key(
    context: &ScanContext,
    (column, field_id): (u128, Option<i32>),
    split: &Split,
) -> u128 {
    let constant = split.constants.iter().find(|(id, _)| Some(*id) == field_id);
    compute_hash((column, context.get_file_key(split), &split.range, constant))
}

fn divide_into_batches<'a>(
    mut splits: &'a [(&'a Split, u128)],
) -> impl Iterator<Item = &'a [(&'a Split, u128)]> {
    std::iter::from_fn(move || {
        let earlier_counts = splits
            .iter()
            .scan(0, |total, (split, _)| Some(std::mem::replace(total, *total + split.row_count)));
        let length = earlier_counts
            .take(MAX_BATCH_SPLIT_COUNT)
            .take_while(|&it| it < MAX_BATCH_ROW_COUNT)
            .count();
        splits.split_off(..length).filter(|_| length > 0)
    })
}

fn hash_key(key: i64) -> u64 {
    xxh3_64(&key.to_le_bytes())
}

/// The thread is idle for at least half of the time.
fn start_builder(context: &ScanContext) -> mpsc::Sender<Batch> {
    let (sender, batches) = mpsc::channel::<Batch>();
    // Most splits are another node's, so their columns must not enter the caches.
    let reader = Arc::new(ScanContext::new(context.storage.clone(), 0));
    let run = move || {
        for batch in batches {
            let (started_at, Some(context)) = (Instant::now(), batch.context.upgrade()) else {
                return;
            };
            reader.set_load_limit(context.get_load_limit() / 2);
            block_on(load_batch(&context, &reader, &batch));
            drop(context);
            batch.state.lock().pending_batch_count -= 1;
            thread::sleep(started_at.elapsed());
        }
    };
    // Without the thread, sending fails.
    thread::Builder::new().name("split-filters".into()).spawn(run).ok();
    sender
}

/// Caches the filters of `batch`. It builds those that no replica returns, through `reader`.
async fn load_batch(context: &ScanContext, reader: &Arc<ScanContext>, batch: &Batch) {
    let insert_filter = |key, filter| {
        context.cache.insert_split_filter(key, filter);
        context.split_filters.builds.record_key(context.split_filters.derive_build_key(key));
    };
    let entries = || zip(batch.scan.get_splits(), batch.keys.iter().copied());
    let fetches = entries().map(|(split, key)| async move {
        match context.cache.get_split_filter(key) {
            // It was built for another node meanwhile.
            Some(filter) => Some(filter),
            None => fetch_filter(context, batch.scan.get_spec(), split, key).await.map(Some),
        }
    });
    let (mut splits, mut keys) = (Vec::new(), Vec::new());
    for ((split, key), filter) in zip(entries(), join_all(fetches).await) {
        match filter {
            Some(filter) => insert_filter(key, filter),
            None => {
                splits.push(split.clone());
                keys.push(key);
            }
        }
    }
    let segments = batch.scan.with_splits(splits.clone()).read_segments(reader.clone());
    let filters = build_filters(&splits, segments).await.unwrap_or_else(|error| {
        tracing::debug!(%error, "the filters of some splits were not built");
        vec![None; keys.len()]
    });
    zip(keys, filters).for_each(|(key, filter)| insert_filter(key, filter));
}

async fn fetch_filter(
    context: &ScanContext,
    spec: &ScanSpec,
    split: &Split,
    key: u128,
) -> Option<Arc<Sbbf>> {
    let role = PeerRole::Replica(WorkloadClass::Analyst);
    let source = ColumnSource::new(spec, spec.schema.fields().first()?, split)?;
    let request = PeerRequest::encode_for_filter(key, source);
    let response = context.find_peers(role)?.send_request(role, split.get_locality_key(), request);
    let filter = Sbbf::new(&response.await?);
    (filter.num_blocks() > 0).then(|| Arc::new(filter))
}

pub(crate) fn encode_filter(filter: SplitFilter) -> Bytes {
    let mut encoded = Vec::new();
    if let Some(filter) = filter {
        filter.write_bitset(&mut encoded).expect("writing to memory succeeds");
    }
    encoded.into()
}

/// Returns the encoded filter of `source`, unless that has another `key` on this node. The column
/// enters the caches, since this node runs the split's tasks.
pub(crate) async fn serve_filter(
    context: &Arc<ScanContext>,
    key: u128,
    ColumnSource { spec, split }: ColumnSource,
) -> Result<Bytes> {
    if spec.schema.fields().len() != 1
        || derive_filter_key(context, identify_column(&spec, 0), &split) != key
    {
        return Ok(Bytes::new());
    }
    let build_filter = || async {
        let (scan, splits) = (SharedScan::new(Arc::new(spec), None), vec![split]);
        let loader = Loader::new(Arc::new(scan), splits.clone()).without_delegation();
        let segments = create_segment_stream(context.clone(), loader);
        let filter = build_filters(&splits, segments).await?.pop().flatten();
        context.cache.insert_split_filter(key, filter.clone());
        Ok(filter)
    };
    let filter = context.split_filters.served.get_or_create(key);
    filter.get_or_try_init(build_filter).await.cloned().map(encode_filter)
}

/// Returns a filter for each of `splits`, from `segments` of one column and of all their stored rows.
async fn build_filters(
    splits: &[Split],
    segments: impl Stream<Item = Result<Segment>>,
) -> Result<Vec<SplitFilter>> {
    let create_filter = |split: &Split| {
        Sbbf::new_with_ndv_fpp(split.row_count.max(1), MAX_FALSE_POSITIVE_RATE).ok()
    };
    let (mut filters, mut segments) =
        (Vec::from_iter(splits.iter().map(create_filter)), pin!(segments));
    while let Some(segment) = segments.try_next().await? {
        let filter = &mut filters[segment.list_origins()[0].split_index];
        match (filter.as_mut(), segment.get_column(0).ok().and_then(|it| it.list_search_keys())) {
            (Some(filter), Some(keys)) => {
                keys.into_iter().for_each(|key| filter.insert_hash(hash_key(key)))
            }
            _ => *filter = None,
        }
        yield_once().await;
    }
    filters
        .iter_mut()
        .flatten()
        .for_each(|filter| filter.fold_to_target_fpp(MAX_FALSE_POSITIVE_RATE));
    Ok(filters.into_iter().map(|filter| filter.map(Arc::new)).collect())
}
