//! Limits the memory of the metadata that a node reads and decodes at one time.
//!
//! One load serves all queries that need its file, so the memory is not charged to a query.

use std::sync::Arc;

use bytes::Bytes;
use shoal_core::Result;
use shoal_storage::Storage;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::run_decoder;

/// A compressed manifest, its columns and its index take up to about this many times its size.
const FILE_EXPANSION: u64 = 12;

/// Smaller loads have a queue of their own, so that a new commit does not wait for a large table.
const MAX_SMALL_LOAD_BYTES: u64 = 4 << 20;

const PERMIT_BYTES: u64 = 1 << 10;

#[derive(Clone)]
pub(crate) struct DecodeBudget {
    runtime: Handle,
    small_loads: Arc<Semaphore>,
    large_loads: Arc<Semaphore>,
    /// Of each semaphore.
    permit_count: u32,
}

impl DecodeBudget {
    /// Small loads take at most `memory_bytes` together, and so do large ones. A load that exceeds
    /// that runs alone.
    pub(crate) fn new(runtime: Handle, memory_bytes: u64) -> Self {
        let permit_count = memory_bytes.max(MAX_SMALL_LOAD_BYTES) / PERMIT_BYTES;
        let permit_count = u32::try_from(permit_count).unwrap_or(u32::MAX);
        let create_semaphore = || Arc::new(Semaphore::new(permit_count as usize));
        Self {
            runtime,
            small_loads: create_semaphore(),
            large_loads: create_semaphore(),
            permit_count,
        }
    }

    /// Waits until `memory_bytes` are free. The caller must hold no other reservation.
    pub(crate) async fn reserve_memory(&self, memory_bytes: u64) -> OwnedSemaphorePermit {
        let is_small = memory_bytes <= MAX_SMALL_LOAD_BYTES;
        let semaphore = if is_small { &self.small_loads } else { &self.large_loads };
        let permit_count = memory_bytes.div_ceil(PERMIT_BYTES).min(self.permit_count.into());
        let permits = semaphore.clone().acquire_many_owned(permit_count as u32).await;
        permits.expect("the semaphore is never closed")
    }

    /// Like [`Self::reserve_memory`], for reading and decoding a file of `size` bytes.
    pub(crate) async fn reserve_for_file(&self, size: u64) -> OwnedSemaphorePermit {
        self.reserve_memory(size.saturating_mul(FILE_EXPANSION)).await
    }

    /// Reads a file of unknown size once there is memory to decode it. That takes one more request.
    pub(crate) async fn read_file(
        &self,
        storage: &Storage,
        url: &str,
    ) -> Result<(OwnedSemaphorePermit, Bytes)> {
        let size = storage.head_optional(url).await?.map_or(0, |object| object.size);
        Ok((self.reserve_for_file(size).await, storage.read(url).await?))
    }

    /// Runs `read` and then `decode`, each once there is memory for it. `expected_size` is the size
    /// of the file, or 0 if that is unknown.
    pub(crate) async fn decode_file<T: Send + 'static>(
        &self,
        expected_size: u64,
        read: impl Future<Output = Result<Bytes>>,
        decode: impl FnOnce(Bytes) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut permits = self.reserve_for_file(expected_size).await;
        let bytes = read.await?;
        if bytes.len() as u64 > expected_size {
            drop(permits);
            permits = self.reserve_for_file(bytes.len() as u64).await;
        }
        self.run_with_permits(permits, move || decode(bytes)).await
    }

    /// Runs `decode` once `memory_bytes` are free.
    pub(crate) async fn run_decoder<T: Send + 'static>(
        &self,
        memory_bytes: u64,
        decode: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_permits(self.reserve_memory(memory_bytes).await, decode).await
    }

    /// The decoder continues if the caller is cancelled, so it holds the reservation.
    pub(crate) async fn run_with_permits<T: Send + 'static>(
        &self,
        permits: OwnedSemaphorePermit,
        decode: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let decode = move || {
            let _permits = permits;
            decode()
        };
        run_decoder(&self.runtime, decode).await
    }
}
