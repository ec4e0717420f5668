//! The disk tier of the cache: encoded footers, and decoded and derived columns in the vector format.
//!
//! Entries are checksummed and their keys name immutable content, so they outlive a restart. An
//! entry that cannot be read is a miss, and one that cannot be written is dropped.

mod log;

use std::cell::RefCell;
use std::io;
use std::iter::zip;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use arrow::datatypes::DataType;
use futures::future::join_all;
use itertools::Either;
use shoal_vector::{FORMAT_VERSION, PackedVector, read_vectors, write_vectors};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{oneshot, watch};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::log::{LogIndex, LogWriter, ReadState, Span};
use crate::ScanContext;
use crate::cache::{CachedVectors, ColumnKey, FileKey};
use crate::clustered::ClusterBuilder;
use crate::decoder::list_segment_row_counts;
use crate::derived::derive_column_key;
use crate::row_group::SelectedRowGroup;

const MAX_READ_THREAD_COUNT: usize = 16;
/// One read job takes entries up to this size, because waking a thread costs as much as a small read.
const JOB_BYTES: u64 = 2 << 20;
/// A request counts as at least this size, because a job waits for one after the other.
const MIN_REQUEST_BYTES: u64 = 128 << 10;
/// A scan waits at most this long for the writer, before each round of reads from the store.
const MAX_WRITER_WAIT: Duration = Duration::from_millis(100);
/// A stalled disk delays a scan by this much. The scan then reads from the store.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// A reader keeps a buffer that holds a million 32-bit codes.
const MAX_IDLE_BUFFER_BYTES: usize = 5 << 20;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A cache in a directory that one process uses at a time.
pub struct DiskCache {
    shared: Arc<Shared>,
    commands: mpsc::Sender<Command>,
    pub(crate) builder: ClusterBuilder,
    /// `None` once the cache is being dropped.
    threads: Option<(JoinHandle<()>, Runtime)>,
}

struct Shared {
    index: LogIndex,
    queued_bytes: watch::Sender<usize>,
    /// An entry that is read from an earlier file is written again, so that eviction spares it.
    eviction_horizon: AtomicU32,
    /// The reads that have exceeded [`READ_TIMEOUT`] and are still running.
    late_read_count: AtomicU32,
}

enum Command {
    Write(u128, Value),
    /// They do not count as queued, because their sender waits for them.
    WriteAll(Vec<(u128, CachedVectors)>),
    Flush(oneshot::Sender<()>),
    Stop,
}

enum Value {
    Bytes(Vec<u8>),
    Column(CachedVectors),
}

impl Value {
    fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Column(column) => column.memory_bytes,
        }
    }
}

/// The key and the type of a column.
pub(crate) type ColumnRead = (ColumnKey, DataType);

/// Blocking access to a cache, for a background thread.
pub(crate) struct DiskHandle {
    shared: Arc<Shared>,
    commands: mpsc::Sender<Command>,
}

impl DiskHandle {
    pub(crate) fn has_column(&self, key: ColumnKey) -> bool {
        self.shared.index.get_length(hash_column_key(key)).is_some()
    }

    pub(crate) fn read_column(&self, (key, data_type): &ColumnRead) -> Option<CachedVectors> {
        let spans = self.shared.index.plan_reads([hash_column_key(*key)].into_iter());
        let mut hits = self.shared.read_spans(&spans, |_, bytes| read_vectors(bytes, data_type));
        Some(CachedVectors::new(hits.pop()?.1))
    }

    pub(crate) fn write_columns(
        &self,
        columns: impl IntoIterator<Item = (ColumnKey, CachedVectors)>,
    ) {
        let columns = columns.into_iter().map(|(key, column)| (hash_column_key(key), column));
        self.commands.send(Command::WriteAll(columns.collect())).ok();
    }

    /// Waits for the entries that are queued. Returns false if the cache is closed.
    pub(crate) fn wait_for_writes(&self) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.commands.send(Command::Flush(sender)).is_ok() && receiver.blocking_recv().is_ok()
    }
}

impl DiskCache {
    /// Opens or creates a cache of at most `limit_bytes` in `directory`. It leaves half of the
    /// disk's free space to others. The entries of another `cluster_id` are deleted, because only
    /// that cluster's ledger lists the files that have proved corrupt.
    pub fn open(directory: &Path, limit_bytes: u64, cluster_id: u64) -> io::Result<Self> {
        let mut index = LogIndex::new(directory);
        let log = LogWriter::open(&mut index, limit_bytes, cluster_id)?;
        let shared = Arc::new(Shared {
            index,
            queued_bytes: watch::Sender::new(0),
            eviction_horizon: log.find_eviction_horizon().into(),
            late_read_count: AtomicU32::new(0),
        });
        let ((commands, receiver), writer_state) = (mpsc::channel(), shared.clone());
        let writer = thread::Builder::new()
            .name("disk-writer".into())
            .spawn(move || run_writer(&writer_state, log, &receiver))?;
        let readers = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(MAX_READ_THREAD_COUNT)
            .thread_name("disk-reader")
            .enable_time()
            .build()?;
        let builder = ClusterBuilder::start(DiskHandle {
            shared: shared.clone(),
            commands: commands.clone(),
        })?;
        Ok(Self { shared, commands, builder, threads: Some((writer, readers)) })
    }

    /// Waits until the entries that were inserted are written.
    pub(crate) async fn flush(&self) {
        self.builder.flush().await;
    }

    fn get_runtime(&self) -> &Runtime {
        &self.threads.as_ref().expect("the cache is not being dropped").1
    }

    pub(crate) fn insert_footer(&self, context: &ScanContext, file: FileKey, encoded: &[u8]) {
        self.insert_value(context, file.0, Value::Bytes(encoded.into()));
    }

    pub(crate) fn insert_column(
        &self,
        context: &ScanContext,
        key: ColumnKey,
        column: &CachedVectors,
    ) {
        self.insert_value(context, hash_column_key(key), Value::Column(column.clone()));
    }

    /// Records that the entries under `file` must not be used. The record is younger than they are,
    /// so it is evicted after them.
    pub(crate) fn mark_abandoned(&self, file: FileKey) {
        let value = Value::Bytes(vec![0]);
        self.shared.queued_bytes.send_modify(|bytes| *bytes += value.get_memory_bytes());
        self.commands.send(Command::Write(!file.0, value)).ok();
    }

    pub(crate) fn is_abandoned(&self, file: FileKey) -> bool {
        self.shared.index.get_length(!file.0).is_some()
    }

    /// Runs `read` on a reader thread. Returns `None`, which is a miss, if it exceeds
    /// [`READ_TIMEOUT`], or if an earlier read did and has not returned.
    async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if self.shared.late_read_count.load(Relaxed) > 0 {
            return None;
        }
        let mut job = self.get_runtime().spawn_blocking(read);
        // The caller may be on a compute thread, which has no timer.
        let timed_job = {
            let _runtime = self.get_runtime().enter();
            tokio::time::timeout(READ_TIMEOUT, &mut job)
        };
        if let Ok(outcome) = timed_job.await {
            return outcome.ok();
        }
        let shared = self.shared.clone();
        if shared.late_read_count.fetch_add(1, Relaxed) == 0 {
            tracing::warn!(
                "the disk cache is bypassed until a read that exceeded {READ_TIMEOUT:?} returns"
            );
        }
        self.get_runtime().spawn(async move {
            job.await.ok();
            shared.late_read_count.fetch_sub(1, Relaxed);
        });
        None
    }

    /// Drops `value` if the queue holds twice what one scan loads.
    fn insert_value(&self, context: &ScanContext, key: u128, value: Value) {
        if *self.shared.queued_bytes.borrow() as u64 <= 2 * context.get_load_limit() {
            self.shared.queued_bytes.send_modify(|bytes| *bytes += value.get_memory_bytes());
            self.commands.send(Command::Write(key, value)).ok();
        }
    }

    /// Gives the writer time to catch up, so that a fast scan does not overflow its queue.
    pub(crate) async fn wait_for_writer(&self, context: &ScanContext) {
        let (mut queued_bytes, limit_bytes) =
            (self.shared.queued_bytes.subscribe(), context.get_load_limit() as usize / 2);
        if *queued_bytes.borrow() > limit_bytes && self.shared.late_read_count.load(Relaxed) == 0 {
            let wait = async move {
                tokio::time::timeout(
                    MAX_WRITER_WAIT,
                    queued_bytes.wait_for(|&bytes| bytes <= limit_bytes),
                )
                .await
                .is_ok()
            };
            self.get_runtime().spawn(wait).await.ok();
        }
    }

    pub(crate) fn get_column_bytes(&self, key: ColumnKey) -> Option<u64> {
        self.shared.index.get_length(hash_column_key(key))
    }

    pub(crate) async fn read_footer(
        &self,
        context: &ScanContext,
        file: FileKey,
    ) -> Option<Vec<u8>> {
        let hit =
            self.read_values(context, [file.0].into_iter(), |_, it| Some(it.to_vec())).await.pop();
        context.counters.record_disk_lookup(hit.is_some());
        let (_, encoded, is_near_eviction) = hit?;
        if is_near_eviction {
            self.insert_footer(context, file, &encoded);
        }
        Some(encoded)
    }

    /// Returns what [`Shared::read_spans`] does for all `keys`, from concurrent jobs.
    async fn read_values<T: Send + 'static>(
        &self,
        context: &ScanContext,
        keys: impl Iterator<Item = u128>,
        decode: impl Fn(usize, &[u8]) -> Option<T> + Clone + Send + 'static,
    ) -> Vec<(usize, T, bool)> {
        let (mut jobs, mut job_bytes) = (Vec::<Vec<_>>::new(), JOB_BYTES);
        for span in self.shared.index.plan_reads(keys) {
            if job_bytes >= JOB_BYTES {
                jobs.push(Vec::new());
                job_bytes = 0;
            }
            context.counters.disk_read_bytes.increment(span.get_length());
            job_bytes += span.get_length().max(MIN_REQUEST_BYTES);
            jobs.last_mut().expect("a job was added").push(span);
        }
        let start_job = |spans: Vec<Span>| {
            let (shared, decode) = (self.shared.clone(), decode.clone());
            self.run_read(move || shared.read_spans(&spans, decode))
        };
        join_all(jobs.into_iter().map(start_job)).await.into_iter().flatten().flatten().collect()
    }

    /// Reads one column that belongs to no row group, and leaves it out of the memory cache.
    pub(crate) async fn load_column(
        &self,
        context: &ScanContext,
        key: ColumnKey,
        data_type: &DataType,
    ) -> Option<CachedVectors> {
        self.get_column_bytes(key)?;
        let data_type = data_type.clone();
        let decode = move |_, bytes: &[u8]| read_vectors(bytes, &data_type).map(CachedVectors::new);
        let hit = self.read_values(context, [hash_column_key(key)].into_iter(), decode).await.pop();
        context.counters.record_disk_lookup(hit.is_some());
        let (_, column, is_near_eviction) = hit?;
        if is_near_eviction {
            self.insert_column(context, key, &column);
        }
        Some(column)
    }

    /// Reads `columns` from the disk, and offers them to the memory cache.
    async fn read_columns(
        &self,
        context: &ScanContext,
        columns: Vec<ColumnRead>,
    ) -> Vec<Option<CachedVectors>> {
        let (mut found, columns) = (vec![None; columns.len()], Arc::<[_]>::from(columns));
        let (keys, types) = (columns.iter().map(|it| hash_column_key(it.0)), columns.clone());
        let decode = move |index: usize, bytes: &[u8]| {
            read_vectors(bytes, &types[index].1).map(CachedVectors::new)
        };
        for (index, column, is_near_eviction) in
            self.read_values(context, Vec::from_iter(keys).into_iter(), decode).await
        {
            let key = columns[index].0;
            if is_near_eviction {
                self.insert_column(context, key, &column);
            }
            context.cache.offer_column(key, &column);
            found[index] = Some(column);
        }
        found.iter().for_each(|it| context.counters.record_disk_lookup(it.is_some()));
        found
    }

    /// Returns each of `columns` from the memory cache, or else from the disk.
    pub(crate) async fn find_columns(
        &self,
        context: &ScanContext,
        columns: &[ColumnRead],
    ) -> Vec<Option<CachedVectors>> {
        let mut found = Vec::from_iter(columns.iter().map(|it| context.cache.get_column(it.0)));
        let missing = zip(columns, &found).filter(|it| it.1.is_none()).map(|it| it.0.clone());
        let restored = self.read_columns(context, missing.collect()).await;
        zip(found.iter_mut().filter(|it| it.is_none()), restored).for_each(|(slot, it)| *slot = it);
        found
    }

    /// Gives `row_groups` those of their missing columns that are on disk, and likewise the derived
    /// columns with the definitions and types in `derived`.
    pub(crate) async fn load_columns(
        &self,
        context: &ScanContext,
        row_groups: &mut [SelectedRowGroup],
        derived: &[(u128, DataType)],
    ) {
        let (mut reads, mut targets) = (Vec::new(), Vec::new());
        for (row_group_index, row_group) in row_groups.iter().enumerate() {
            for (column_index, column) in row_group.list_missing_columns() {
                reads.push((row_group.get_column_key(column), column.field.data_type().clone()));
                targets.push((row_group_index, Either::Left(column_index)));
            }
            for (definition, data_type) in derived.iter().filter(|_| row_group.matches.is_none()) {
                let key = derive_column_key(context, row_group.key, *definition);
                if !context.cache.has_column(key) && self.get_column_bytes(key).is_some() {
                    reads.push((key, data_type.clone()));
                    targets.push((row_group_index, Either::Right(*definition)));
                }
            }
        }
        for ((index, target), column) in zip(targets, self.read_columns(context, reads).await) {
            let (row_group, Some(column)) = (&mut row_groups[index], column) else { continue };
            let row_counts = list_segment_row_counts(row_group.get_metadata());
            match target {
                Either::Left(column_index) => {
                    if column.vectors.iter().map(PackedVector::get_row_count).eq(row_counts) {
                        row_group.restored_bytes += column.memory_bytes as u64;
                        row_group.cached_columns[column_index] = Some(column);
                    }
                }
                Either::Right(definition) => row_group.derived_columns.push((definition, column)),
            }
        }
    }
}

impl Drop for DiskCache {
    /// Finishes the queued writes and releases the directory.
    fn drop(&mut self) {
        self.commands.send(Command::Stop).ok();
        if let Some((writer, readers)) = self.threads.take() {
            readers.shutdown_background();
            writer.join().ok();
        }
    }
}

impl Shared {
    /// Returns the index of each entry that is intact, its value, and whether it is near eviction.
    fn read_spans<T>(
        &self,
        spans: &[Span],
        decode: impl Fn(usize, &[u8]) -> Option<T>,
    ) -> Vec<(usize, T, bool)> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let (mut state, mut hits) = (ReadState { buffer, file: None }, Vec::new());
            for span in spans {
                self.index.read_span(span, &mut state, |index, bytes, file_number| {
                    let is_near_eviction = file_number < self.eviction_horizon.load(Relaxed);
                    hits.extend(decode(index, bytes).map(|it| (index, it, is_near_eviction)));
                });
            }
            if buffer.capacity() > MAX_IDLE_BUFFER_BYTES {
                *buffer = Vec::new();
            }
            hits
        })
    }
}

fn run_writer(shared: &Shared, mut log: LogWriter, commands: &mpsc::Receiver<Command>) {
    let mut write_value = |key, value| {
        let bytes = match value {
            Value::Bytes(bytes) => bytes,
            Value::Column(column) => {
                let mut bytes = Vec::with_capacity(column.memory_bytes);
                write_vectors(&column.vectors, &mut bytes);
                bytes
            }
        };
        if let Err(error) = log.append_entry(&shared.index, key, &bytes) {
            tracing::debug!(%error, "an entry of the disk cache was not written");
        }
        shared.eviction_horizon.store(log.find_eviction_horizon(), Relaxed);
    };
    for command in commands {
        match command {
            Command::Write(key, value) => {
                let memory_bytes = value.get_memory_bytes();
                write_value(key, value);
                shared.queued_bytes.send_modify(|bytes| *bytes -= memory_bytes);
            }
            Command::WriteAll(columns) => {
                columns
                    .into_iter()
                    .for_each(|(key, column)| write_value(key, Value::Column(column)));
            }
            Command::Flush(sender) => drop(sender.send(())),
            Command::Stop => return,
        }
    }
}

fn hash_column_key(ColumnKey { row_group, definition }: ColumnKey) -> u128 {
    let parts = [row_group.file.0, row_group.row_group_index as u128, definition];
    xxh3_128_with_seed(parts.map(u128::to_ne_bytes).as_flattened(), FORMAT_VERSION)
}
