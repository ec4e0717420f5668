//! Rows on local disk.

use std::fs::{File, create_dir_all};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytesize::ByteSize;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use shoal_core::check_preemption;
use shoal_planner::{compact_batch, measure_batch};
use xxhash_rust::xxh3::xxh3_64;

use crate::memory::{check_allocation, create_reservation};
use crate::operators::pacing::MAX_BATCH_BYTES;
use crate::pool::disk_stalls::{check_disk_responds, run_disk_call};
use crate::pool::disposal::dispose_value;
use crate::shuffle::message::{create_format_error, decode_message, encode_message};
use crate::wrap_error;

/// Writing a block makes this many copies of its rows: compacted, encoded twice and compressed twice.
const BLOCK_COPY_COUNT: usize = 5;

/// An append-only file, created by the first write. It has no name, so even a crash frees it.
pub(crate) struct SpillFile {
    directory: Arc<Path>,
    /// It counts all spill files of the query.
    budget: Arc<dyn MemoryPool>,
    state: Mutex<State>,
}

struct State {
    file: Option<Arc<File>>,
    /// Its size is that of the file.
    reservation: MemoryReservation,
}

/// A range of a [`SpillFile`], which can be read only as a whole and with its checksum.
#[derive(Clone, Copy)]
pub(crate) struct Block {
    offset: u64,
    size_bytes: u32,
    checksum: u32,
}

impl SpillFile {
    pub(crate) fn new(directory: Arc<Path>, budget: &Arc<dyn MemoryPool>) -> Arc<Self> {
        let state = State { file: None, reservation: create_reservation("a spill file", budget) };
        Arc::new(Self { directory, budget: Arc::clone(budget), state: Mutex::new(state) })
    }

    /// Appends one block for each of `batches` with a single write.
    pub(crate) fn write_blocks(
        &self,
        batches: impl Iterator<Item = RecordBatch>,
    ) -> Result<Vec<Block>> {
        let (mut blocks, mut buffer) = (Vec::new(), Vec::new());
        for batch in batches {
            check_preemption().map_err(wrap_error)?;
            let size_bytes = measure_batch(&batch);
            if size_bytes > MAX_BATCH_BYTES {
                check_allocation("spilling a large value", BLOCK_COPY_COUNT * size_bytes)?;
            }
            let message = encode_message([&compact_batch(&batch)?], &())?;
            let compressed = lz4_flex::compress_prepend_size(&message);
            blocks.push(Block::new(buffer.len() as u64, &compressed));
            buffer.extend(compressed);
        }
        let offset = self.append_bytes(&buffer)?;
        blocks.iter_mut().for_each(|block| block.offset += offset);
        Ok(blocks)
    }

    /// Appends `bytes` as one block, for [`Self::read_bytes`].
    pub(crate) fn write_bytes(&self, bytes: &[u8]) -> Result<Block> {
        Ok(Block::new(self.append_bytes(bytes)?, bytes))
    }

    /// Returns the offset at which it wrote `bytes`.
    fn append_bytes(&self, bytes: &[u8]) -> Result<u64> {
        check_disk_responds().map_err(|error| self.report_failure(error))?;
        let (file, offset) = run_disk_call(|| self.allocate_range(bytes.len()))?;
        run_disk_call(|| file.write_all_at(bytes, offset))
            .map_err(|error| self.report_failure(error))?;
        metrics::counter!("shoal_executor_spilled_bytes_total").increment(bytes.len() as u64);
        Ok(offset)
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.state.lock().reservation.size()
    }

    /// Damage is an I/O error, after which the attempt runs again.
    pub(crate) fn read_bytes(&self, block: &Block) -> Result<Vec<u8>> {
        let file = self.state.lock().file.clone().expect("a write created the file");
        let mut bytes = vec![0; block.size_bytes as usize];
        run_disk_call(|| file.read_exact_at(&mut bytes, block.offset))
            .map_err(|error| self.report_failure(error))?;
        if xxh3_64(&bytes) as u32 != block.checksum {
            let message = "a spilled block does not match its checksum";
            return Err(self.report_failure(io::Error::new(io::ErrorKind::InvalidData, message)));
        }
        Ok(bytes)
    }

    pub(crate) fn read_block(&self, block: &Block) -> Result<RecordBatch> {
        let compressed = self.read_bytes(block)?;
        let message =
            lz4_flex::decompress_size_prepended(&compressed).map_err(create_format_error)?;
        let (mut batches, ()) = decode_message(message.into())?;
        batches.pop().ok_or_else(|| create_format_error("a spilled block has no batch"))
    }

    fn allocate_range(&self, size_bytes: usize) -> Result<(Arc<File>, u64)> {
        let mut state = self.state.lock();
        let file = match &state.file {
            Some(file) => Arc::clone(file),
            // An operator may remove the directory at any time, to clear the disk cache.
            None => create_dir_all(&self.directory)
                .and_then(|()| tempfile::tempfile_in(&self.directory).map(Arc::new))
                .map_err(|error| self.report_failure(error))?,
        };
        state.file = Some(Arc::clone(&file));
        let offset = state.reservation.size() as u64;
        // A query may fill half of the space that it found, and leaves the rest to others.
        let used_bytes = (self.budget.reserved() + size_bytes) as u64;
        let free_bytes = measure_free_space(&file).map_err(|error| self.report_failure(error))?;
        if used_bytes > free_bytes {
            let message = format!(
                "the query has spilled {} there, and {} are free",
                ByteSize(used_bytes),
                ByteSize(free_bytes)
            );
            return Err(self.report_failure(io::Error::new(io::ErrorKind::StorageFull, message)));
        }
        state.reservation.try_grow(size_bytes)?;
        Ok((file, offset))
    }

    fn report_failure(&self, error: io::Error) -> DataFusionError {
        io::Error::new(error.kind(), format!("{}: {error}", self.directory.display())).into()
    }
}

impl Drop for State {
    fn drop(&mut self) {
        dispose_value(self.file.take(), self.reservation.size() as u64);
    }
}

impl Block {
    fn new(offset: u64, bytes: &[u8]) -> Self {
        Self { offset, size_bytes: bytes.len() as u32, checksum: xxh3_64(bytes) as u32 }
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.size_bytes.into()
    }
}

/// Returns the bytes that may still be written to the file system of `file`.
fn measure_free_space(file: &File) -> io::Result<u64> {
    let status = nix::sys::statvfs::fstatvfs(file)?;
    // The types of the two differ between platforms.
    Ok((status.blocks_available() as u128 * status.fragment_size() as u128) as u64)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, StringArray};
    use datafusion::execution::memory_pool::UnboundedMemoryPool;

    use super::*;

    #[test]
    fn fuzz_blocks() {
        let names: ArrayRef = Arc::new(StringArray::from(vec![Some("a"), None]));
        let batch = RecordBatch::try_from_iter([("name", names)]).unwrap();
        let budget: Arc<dyn MemoryPool> = Arc::new(UnboundedMemoryPool::default());
        let spill_file = SpillFile::new(std::env::temp_dir().into(), &budget);
        let block = spill_file.write_blocks([batch].into_iter()).unwrap().remove(0);
        let file = spill_file.state.lock().file.clone().unwrap();
        let mut valid = vec![0; block.size_bytes as usize];
        file.read_exact_at(&mut valid, 0).unwrap();
        for input in shoal_fuzz::generate_inputs(&[&valid], 1000) {
            file.write_all_at(&input, 0).unwrap();
            file.set_len(input.len() as u64).unwrap();
            assert_eq!(spill_file.read_block(&block).is_ok(), input.starts_with(&valid));
        }
    }
}
