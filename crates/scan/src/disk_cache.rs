//! The disk tier of the cache: footers and column chunks, exactly as the store returned them.
//!
//! Entries are checksummed and their keys name immutable content, so they outlive a restart. An
//! entry that cannot be read is a miss, and one that cannot be written is dropped.

use std::fs::{self, File};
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

type OpenError = Box<dyn std::error::Error + Send + Sync>;

/// A cache in a directory that one process uses at a time.
pub struct DiskCache {
    entries: HybridCache<u128, Bytes>,
    _lock: File,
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
        let lock = File::open(directory)?;
        lock.try_lock()?;
        let capacity_bytes = limit_bytes.min(measure_usable_bytes(directory)? / 2);
        if capacity_bytes < MIN_BLOCK_COUNT * BLOCK_BYTES {
            return Err(format!("only {capacity_bytes} bytes may be used").into());
        }
        let device =
            FsDeviceBuilder::new(directory).with_capacity(capacity_bytes as usize).build()?;
        let entries = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnInsertion)
            .memory(1)
            .with_shards(1)
            .storage()
            .with_engine_config(
                BlockEngineConfig::new(device).with_block_size(BLOCK_BYTES as usize),
            )
            .with_recover_mode(RecoverMode::Quiet);
        Ok(Self { entries: entries.build().await?, _lock: lock })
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
        self.entries.insert(compute_key(file, part), contents);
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

/// Returns the free space of the disk, plus what the files in `directory` occupy.
fn measure_usable_bytes(directory: &Path) -> Result<u64, OpenError> {
    let statistics = nix::sys::statvfs::statvfs(directory)?;
    let mut usable_bytes = statistics.blocks_available() as u64 * statistics.fragment_size() as u64;
    for entry in fs::read_dir(directory)? {
        usable_bytes += entry?.metadata()?.blocks() * 512;
    }
    Ok(usable_bytes)
}
