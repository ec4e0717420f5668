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

/// The memory for the content of one file.
pub(crate) struct ReadReservation {
    permits: OwnedSemaphorePermit,
    /// `permits` also cover the decoding of a file of up to this size. It is `None` for a large load.
    decodable_size: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct DecodeBudget {
    runtime: Handle,
    small_loads: Arc<Semaphore>,
    large_loads: Arc<Semaphore>,
    /// The files of large loads, from the start of their read.
    large_reads: Arc<Semaphore>,
    /// Of each semaphore.
    permit_count: u32,
}

impl DecodeBudget {
    /// Small loads take at most `memory_bytes` together, and so do large ones. A load that exceeds
    /// that is decoded alone. The files that large loads read take as much again, or are at most two.
    pub(crate) fn new(runtime: Handle, memory_bytes: u64) -> Self {
        let permit_count = memory_bytes.max(MAX_SMALL_LOAD_BYTES) / PERMIT_BYTES;
        let permit_count = u32::try_from(permit_count).unwrap_or(u32::MAX);
        let create_semaphore = || Arc::new(Semaphore::new(permit_count as usize));
        Self {
            runtime,
            small_loads: create_semaphore(),
            large_loads: create_semaphore(),
            large_reads: create_semaphore(),
            permit_count,
        }
    }

    /// Waits until `memory_bytes` are free. The caller must hold no other result of this method.
    pub(crate) async fn reserve_memory(&self, memory_bytes: u64) -> OwnedSemaphorePermit {
        let is_small = memory_bytes <= MAX_SMALL_LOAD_BYTES;
        let semaphore = if is_small { &self.small_loads } else { &self.large_loads };
        acquire_bytes(semaphore, memory_bytes, self.permit_count).await
    }

    /// Waits until a file of `size` bytes may be read. A large file reserves only its size, and at
    /// most half of the budget, so that a stalled read does not block other tables.
    pub(crate) async fn reserve_for_read(&self, size: u64) -> ReadReservation {
        let memory_bytes = size.saturating_mul(FILE_EXPANSION);
        let decodable_size = (memory_bytes <= MAX_SMALL_LOAD_BYTES).then_some(size);
        let permits = match decodable_size {
            Some(_) => self.reserve_memory(memory_bytes).await,
            None => acquire_bytes(&self.large_reads, size, self.permit_count / 2).await,
        };
        ReadReservation { permits, decodable_size }
    }

    /// Reads a file of unknown size once there is memory for it. That takes one more request.
    pub(crate) async fn read_file(
        &self,
        storage: &Storage,
        url: &str,
    ) -> Result<(ReadReservation, Bytes)> {
        let size = storage.head_optional(url).await?.map_or(0, |object| object.size);
        Ok((self.reserve_for_read(size).await, storage.read(url).await?))
    }

    /// Runs `read` and then `decode`, each once there is memory for it. `expected_size` is the size
    /// of the file, or 0 if that is unknown.
    pub(crate) async fn decode_file<T: Send + 'static>(
        &self,
        expected_size: u64,
        read: impl Future<Output = Result<Bytes>>,
        decode: impl FnOnce(Bytes) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let reservation = self.reserve_for_read(expected_size).await;
        self.decode_bytes(Some(reservation), read.await?, decode).await
    }

    /// Runs `decode` once there is memory for it. `reservation` is the one under which `bytes` were read.
    pub(crate) async fn decode_bytes<T: Send + 'static>(
        &self,
        reservation: Option<ReadReservation>,
        bytes: Bytes,
        decode: impl FnOnce(Bytes) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let size = bytes.len() as u64;
        let read_permits = match reservation {
            Some(ReadReservation { permits, decodable_size }) if decodable_size >= Some(size) => {
                return self.run_with_permits(permits, move || decode(bytes)).await;
            }
            // A small load that was underestimated releases its permits before it waits for more.
            Some(ReadReservation { permits, decodable_size }) => {
                decodable_size.is_none().then_some(permits)
            }
            None => None,
        };
        let decode = move || {
            let _read_permits = read_permits;
            decode(bytes)
        };
        self.run_decoder(size.saturating_mul(FILE_EXPANSION), decode).await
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
    async fn run_with_permits<T: Send + 'static>(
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

async fn acquire_bytes(
    semaphore: &Arc<Semaphore>,
    byte_count: u64,
    max_permit_count: u32,
) -> OwnedSemaphorePermit {
    let permit_count = byte_count.div_ceil(PERMIT_BYTES).min(max_permit_count.into());
    let permits = semaphore.clone().acquire_many_owned(permit_count as u32).await;
    permits.expect("the semaphore is never closed")
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::time::Duration;

    use super::*;

    /// The budget is that of a node with a memory limit of 1 GiB.
    #[tokio::test]
    async fn large_files_are_decoded_one_at_a_time() {
        let budget = DecodeBudget::new(Handle::current(), (1 << 30) / 10);
        for (size, expected_size) in [(5 << 20, 5 << 20), (8 << 20, 8 << 20), (5 << 20, 0)] {
            let running_count = Arc::new(AtomicUsize::new(0));
            let decode = move |_| {
                let other_count = running_count.fetch_add(1, SeqCst);
                std::thread::sleep(Duration::from_millis(100));
                running_count.fetch_sub(1, SeqCst);
                Ok(other_count)
            };
            let read = || async { Ok(Bytes::from(vec![0; size])) };
            let loads = (0..4).map(|_| budget.decode_file(expected_size, read(), decode.clone()));
            assert_eq!(futures::future::try_join_all(loads).await.unwrap(), [0; 4]);
        }
    }
}
