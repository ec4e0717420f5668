//! Rows on local disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::{DataFusionError, Result, resources_datafusion_err};
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use shoal_core::{Error, ErrorKind};
use xxhash_rust::xxh3::xxh3_64;

use crate::batches::compact_batch;
use crate::memory::create_reservation;
use crate::message::{create_format_error, decode_message, encode_message};

/// An append-only file, created by the first write. It has no name, so even a crash frees it.
pub(crate) struct SpillFile {
    directory: Arc<Path>,
    state: Mutex<State>,
}

struct State {
    file: Option<Arc<File>>,
    /// Its size is that of the file.
    reservation: MemoryReservation,
}

/// One compressed record batch in a [`SpillFile`].
pub(crate) struct Block {
    offset: u64,
    size_bytes: u32,
    checksum: u32,
}

impl SpillFile {
    pub(crate) fn new(directory: Arc<Path>, budget: &Arc<dyn MemoryPool>) -> Arc<Self> {
        let state = State { file: None, reservation: create_reservation("a spill file", budget) };
        Arc::new(Self { directory, state: Mutex::new(state) })
    }

    /// Appends one block for each of `batches` with a single write.
    pub(crate) fn write_blocks(
        &self,
        batches: impl Iterator<Item = RecordBatch>,
    ) -> Result<Vec<Block>> {
        let (mut blocks, mut buffer) = (Vec::new(), Vec::new());
        for batch in batches {
            let message = encode_message([&compact_batch(&batch)?], &())?;
            let compressed = lz4_flex::compress_prepend_size(&message);
            blocks.push(Block {
                offset: buffer.len() as u64,
                size_bytes: compressed.len() as u32,
                checksum: xxh3_64(&compressed) as u32,
            });
            buffer.extend(compressed);
        }
        let (file, offset) = self.allocate_range(buffer.len())?;
        file.write_all_at(&buffer, offset).map_err(|error| self.report_write_failure(error))?;
        blocks.iter_mut().for_each(|block| block.offset += offset);
        metrics::counter!("shoal_executor_spilled_bytes_total").increment(buffer.len() as u64);
        Ok(blocks)
    }

    pub(crate) fn read_block(&self, block: &Block) -> Result<RecordBatch> {
        let file = self.state.lock().file.clone().expect("the write of `block` created the file");
        let mut compressed = vec![0; block.size_bytes as usize];
        file.read_exact_at(&mut compressed, block.offset)?;
        if xxh3_64(&compressed) as u32 != block.checksum {
            return Err(create_format_error("a spilled block does not match its checksum"));
        }
        let message =
            lz4_flex::decompress_size_prepended(&compressed).map_err(create_format_error)?;
        let (mut batches, ()) = decode_message(message.into())?;
        batches.pop().ok_or_else(|| create_format_error("a spilled block has no batch"))
    }

    fn allocate_range(&self, size_bytes: usize) -> Result<(Arc<File>, u64)> {
        let mut state = self.state.lock();
        let file = match &state.file {
            Some(file) => Arc::clone(file),
            None => (tempfile::tempfile_in(&self.directory).map(Arc::new))
                .map_err(|error| self.report_write_failure(error))?,
        };
        state.file = Some(Arc::clone(&file));
        let offset = state.reservation.size() as u64;
        state.reservation.try_grow(size_bytes)?;
        Ok((file, offset))
    }

    fn report_write_failure(&self, error: io::Error) -> DataFusionError {
        resources_datafusion_err!("cannot spill to {}: {error}", self.directory.display())
    }
}

impl Block {
    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.size_bytes.into()
    }
}

/// Creates `directory` if it is missing, and returns the bytes that may be written to it.
pub(crate) fn measure_free_space(directory: &Path) -> shoal_core::Result<u64> {
    let measure = || -> io::Result<u64> {
        std::fs::create_dir_all(directory)?;
        let status = nix::sys::statvfs::statvfs(directory)?;
        // The types of the two differ between platforms.
        Ok((status.blocks_available() as u128 * status.fragment_size() as u128) as u64)
    };
    measure().map_err(|error| {
        let message = format!("cannot use the spill directory {}: {error}", directory.display());
        Error::new(ErrorKind::InvalidParameter, message)
    })
}
