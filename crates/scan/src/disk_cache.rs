//! The disk tier of the cache: footers and column chunks, exactly as the store returned them.
//!
//! Entries are checksummed and their keys name immutable content, so they outlive a restart. An
//! entry that cannot be read is a miss, and one that cannot be written is dropped.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use bytes::Bytes;
use foyer::{
    BlockEngineConfig, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder,
    HybridCachePolicy, RecoverMode,
};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::cache::FileKey;

/// The unit of eviction, and the size of each file.
const BLOCK_BYTES: u64 = 32 << 20;
/// Eviction needs spare blocks.
const MIN_BLOCK_COUNT: u64 = 4;
/// Nothing is inserted while the disk has less free space, which exceeds all queued writes. The
/// flusher of foyer 0.22 panics if one write fails while another of its batch is in flight.
const MIN_FREE_BYTES: u64 = 2 * BLOCK_BYTES;
/// foyer takes a blocking thread for each request, which made hundreds on a shared runtime.
const MAX_IO_THREADS: usize = 8;

type OpenError = Box<dyn std::error::Error + Send + Sync>;

/// A cache in a directory that one process uses at a time.
pub struct DiskCache {
    entries: HybridCache<u128, Bytes>,
    locked_directory: File,
    min_free_bytes: u64,
}

/// A part of a Parquet file.
pub(crate) enum FilePart {
    Footer,
    Chunk(Range<u64>),
}

impl DiskCache {
    /// Opens or creates a cache of at most `limit_bytes` in `directory`. It leaves half of the
    /// disk's free space to others.
    pub async fn open(directory: &Path, limit_bytes: u64) -> Result<Self, OpenError> {
        fs::create_dir_all(directory)?;
        let locked_directory = File::open(directory)?;
        locked_directory.try_lock()?;
        check_writable(directory)?;
        let usable_bytes = measure_free_bytes(&locked_directory)? + measure_file_bytes(directory)?;
        let capacity_bytes = limit_bytes.min(usable_bytes / 2);
        if capacity_bytes < MIN_BLOCK_COUNT * BLOCK_BYTES {
            return Err(format!("only {capacity_bytes} bytes may be used").into());
        }
        let device =
            FsDeviceBuilder::new(directory).with_capacity(capacity_bytes as usize).build()?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(MAX_IO_THREADS)
            .thread_name("disk-cache")
            .enable_time()
            .build()?;
        let entries = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnInsertion)
            .memory(1)
            .with_shards(1)
            .storage()
            .with_spawner(runtime.into())
            .with_engine_config(
                BlockEngineConfig::new(device).with_block_size(BLOCK_BYTES as usize),
            )
            .with_recover_mode(RecoverMode::Quiet);
        Ok(Self {
            entries: entries.build().await?,
            locked_directory,
            min_free_bytes: MIN_FREE_BYTES,
        })
    }

    /// Waits until the entries that were inserted are on disk.
    pub async fn flush(&self) {
        self.entries.storage().wait().await;
    }

    pub(crate) async fn read_part(&self, file: FileKey, part: &FilePart) -> Option<Bytes> {
        let key = compute_key(file, part);
        if !self.entries.contains(&key) {
            return None;
        }
        Some(self.entries.get(&key).await.ok()??.value().clone())
    }

    pub(crate) fn insert_part(&self, file: FileKey, part: &FilePart, contents: Bytes) {
        if measure_free_bytes(&self.locked_directory).unwrap_or(0) >= self.min_free_bytes {
            self.entries.insert(compute_key(file, part), contents);
        }
    }
}

/// Unlike `Hash`, this is the same in every build.
fn compute_key(file: FileKey, part: &FilePart) -> u128 {
    let range = match part {
        FilePart::Footer => 0..0,
        FilePart::Chunk(range) => range.clone(),
    };
    xxh3_128_with_seed(
        [file.0, range.start.into()].map(u128::to_le_bytes).as_flattened(),
        range.end,
    )
}

/// Opening the files of an earlier process writes nothing, so it would not notice a full quota.
fn check_writable(directory: &Path) -> io::Result<()> {
    let path = directory.join("probe");
    fs::write(&path, [0]).and(fs::remove_file(&path))
}

fn measure_free_bytes(directory: &File) -> io::Result<u64> {
    let statistics = nix::sys::statvfs::fstatvfs(directory)?;
    Ok(statistics.blocks_available() as u64 * statistics.fragment_size() as u64)
}

/// Returns the space that the files in `directory` occupy.
fn measure_file_bytes(directory: &Path) -> io::Result<u64> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.metadata()?.blocks() * 512)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn inserts_only_while_the_disk_has_free_space() {
        let directory = tempfile::tempdir().unwrap();
        let limit_bytes = MIN_BLOCK_COUNT * BLOCK_BYTES;
        let mut cache = DiskCache::open(directory.path(), limit_bytes).await.unwrap();
        let contents = Bytes::from_static(b"footer");
        for (min_free_bytes, expected) in [(u64::MAX, None), (0, Some(contents.clone()))] {
            cache.min_free_bytes = min_free_bytes;
            cache.insert_part(FileKey(1), &FilePart::Footer, contents.clone());
            cache.flush().await;
            assert_eq!(cache.read_part(FileKey(1), &FilePart::Footer).await, expected);
        }
    }
}
