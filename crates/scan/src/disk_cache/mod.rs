//! The disk tier of the cache: encoded footers, and decoded columns in the vector format.
//!
//! Entries are checksummed and their keys name immutable content, so they outlive a restart. An
//! entry that cannot be read is a miss, and one that cannot be written is dropped.

mod log;

use std::cell::RefCell;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use arrow::datatypes::{DataType, FieldRef};
use futures::future::join_all;
use shoal_vector::{FORMAT_VERSION, PackedVector, read_vectors, write_vectors};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{oneshot, watch};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::log::{LogIndex, LogWriter};
use crate::ScanContext;
use crate::cache::{CachedVectors, ColumnKey, FileKey};
use crate::decoder::list_segment_row_counts;
use crate::row_group::SelectedRowGroup;

const MAX_READ_THREAD_COUNT: usize = 16;
/// One read job takes entries up to this size, because waking a thread costs as much as a small read.
const JOB_BYTES: u64 = 2 << 20;
/// A scan waits at most this long for the writer, before each round of reads from the store.
const MAX_WRITER_WAIT: Duration = Duration::from_millis(100);
/// A stalled disk delays a scan by this much. The scan then reads from the store.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// A full memory cache admits one in this many columns from the disk. Otherwise a cycle of scans would
/// evict each entry before its next use, and with them derived columns and indexes, which cost more.
const ADMISSION_INTERVAL: u32 = 13;
/// A reader keeps a buffer that holds a million 32-bit codes.
const MAX_IDLE_BUFFER_BYTES: usize = 5 << 20;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A cache in a directory that one process uses at a time.
pub struct DiskCache {
    shared: Arc<Shared>,
    commands: mpsc::Sender<Command>,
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
    /// The columns that were read while the memory cache was full.
    restored_count: AtomicU32,
}

enum Command {
    Write(u128, Value),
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

/// A value that was read, and whether it is near eviction.
type Hit<T> = Option<(T, bool)>;

impl DiskCache {
    /// Opens or creates a cache of at most `limit_bytes` in `directory`. It leaves half of the
    /// disk's free space to others.
    pub fn open(directory: &Path, limit_bytes: u64) -> io::Result<Self> {
        let mut index = LogIndex::new(directory);
        let log = LogWriter::open(&mut index, limit_bytes)?;
        let shared = Arc::new(Shared {
            index,
            queued_bytes: watch::Sender::new(0),
            eviction_horizon: log.find_eviction_horizon().into(),
            late_read_count: AtomicU32::new(0),
            restored_count: AtomicU32::new(0),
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
        Ok(Self { shared, commands, threads: Some((writer, readers)) })
    }

    /// Waits until the entries that were inserted are written.
    pub(crate) async fn flush(&self) {
        let (sender, receiver) = oneshot::channel();
        self.commands.send(Command::Flush(sender)).ok();
        receiver.await.ok();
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
        let (shared, (sender, receiver)) = (self.shared.clone(), oneshot::channel());
        self.get_runtime().spawn(async move {
            let mut job = tokio::task::spawn_blocking(read);
            if let Ok(outcome) = tokio::time::timeout(READ_TIMEOUT, &mut job).await {
                return drop(outcome.map(|value| sender.send(value)));
            }
            if shared.late_read_count.fetch_add(1, Relaxed) == 0 {
                tracing::warn!(
                    "the disk cache is bypassed until a read that exceeded {READ_TIMEOUT:?} returns"
                );
            }
            drop(sender);
            job.await.ok();
            shared.late_read_count.fetch_sub(1, Relaxed);
        });
        receiver.await.ok()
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
        let shared = self.shared.clone();
        let read = move || shared.read_value(file.0, |bytes| Some(bytes.to_vec()));
        let hit = match self.shared.index.get_length(file.0) {
            Some(_) => self.run_read(read).await.flatten(),
            None => None,
        };
        context.counters.record_disk_lookup(hit.is_some());
        let (encoded, is_near_eviction) = hit?;
        if is_near_eviction {
            self.insert_footer(context, file, &encoded);
        }
        Some(encoded)
    }

    fn should_admit_column(&self) -> bool {
        self.shared.restored_count.fetch_add(1, Relaxed).is_multiple_of(ADMISSION_INTERVAL)
    }

    /// Gives `row_groups` those of their missing columns that are on disk.
    pub(crate) async fn load_columns(
        &self,
        context: &ScanContext,
        row_groups: &mut [SelectedRowGroup],
    ) {
        let (mut jobs, mut job_bytes) = (Vec::<Vec<_>>::new(), JOB_BYTES);
        for (row_group_index, row_group) in row_groups.iter().enumerate() {
            for (column_index, column) in row_group.list_missing_columns() {
                let key = row_group.get_column_key(column);
                let Some(size_bytes) = self.get_column_bytes(key) else {
                    context.counters.record_disk_lookup(false);
                    continue;
                };
                if job_bytes >= JOB_BYTES {
                    jobs.push(Vec::new());
                    job_bytes = 0;
                }
                job_bytes += size_bytes;
                let read = (row_group_index, column_index, key, column.field.clone());
                jobs.last_mut().expect("a job was added").push(read);
            }
        }
        let start_job = |reads: Vec<(usize, usize, ColumnKey, FieldRef)>| {
            let shared = self.shared.clone();
            self.run_read(move || {
                Vec::from_iter(reads.into_iter().map(
                    |(row_group_index, column_index, key, field)| {
                        (
                            row_group_index,
                            column_index,
                            key,
                            shared.read_column(key, field.data_type()),
                        )
                    },
                ))
            })
        };
        for (row_group_index, column_index, key, hit) in
            join_all(jobs.into_iter().map(start_job)).await.into_iter().flatten().flatten()
        {
            let row_group = &mut row_groups[row_group_index];
            let row_counts = list_segment_row_counts(row_group.get_metadata());
            let hit = hit.filter(|(column, _)| {
                column.vectors.iter().map(PackedVector::get_row_count).eq(row_counts)
            });
            context.counters.record_disk_lookup(hit.is_some());
            let Some((column, is_near_eviction)) = hit else { continue };
            if is_near_eviction {
                self.insert_column(context, key, &column);
            }
            if context.cache.has_free_memory() || self.should_admit_column() {
                context.cache.insert_column(key, column.clone());
            }
            row_group.restored_bytes += column.memory_bytes as u64;
            row_group.cached_columns[column_index] = Some(column);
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
    fn read_value<T>(&self, key: u128, decode: impl FnOnce(&[u8]) -> Option<T>) -> Hit<T> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let hit = self.index.read_entry(key, buffer).and_then(|(value, file_number)| {
                Some((decode(value)?, file_number < self.eviction_horizon.load(Relaxed)))
            });
            if buffer.capacity() > MAX_IDLE_BUFFER_BYTES {
                *buffer = Vec::new();
            }
            hit
        })
    }

    fn read_column(&self, key: ColumnKey, data_type: &DataType) -> Hit<CachedVectors> {
        self.read_value(hash_column_key(key), |bytes| {
            let vectors = read_vectors(bytes, data_type)?;
            let memory_bytes = vectors.iter().map(|it| it.measure_unshared_bytes(None)).sum();
            Some(CachedVectors { vectors: vectors.into(), memory_bytes })
        })
    }
}

fn run_writer(shared: &Shared, mut log: LogWriter, commands: &mpsc::Receiver<Command>) {
    for command in commands {
        let (key, value) = match command {
            Command::Write(key, value) => (key, value),
            Command::Flush(sender) => {
                sender.send(()).ok();
                continue;
            }
            Command::Stop => return,
        };
        let memory_bytes = value.get_memory_bytes();
        let bytes = match value {
            Value::Bytes(bytes) => bytes,
            Value::Column(column) => {
                let mut bytes = Vec::with_capacity(memory_bytes);
                write_vectors(&column.vectors, &mut bytes);
                bytes
            }
        };
        if let Err(error) = log.append_entry(&shared.index, key, &bytes) {
            tracing::debug!(%error, "an entry of the disk cache was not written");
        }
        shared.eviction_horizon.store(log.find_eviction_horizon(), Relaxed);
        shared.queued_bytes.send_modify(|bytes| *bytes -= memory_bytes);
    }
}

fn hash_column_key(ColumnKey { row_group, definition }: ColumnKey) -> u128 {
    let parts = [row_group.file.0, row_group.row_group_index as u128, definition];
    xxh3_128_with_seed(parts.map(u128::to_ne_bytes).as_flattened(), FORMAT_VERSION)
}
