//! Gives DataFusion's sorts and aggregates a [`SpillFile`] for each run, so that those too are
//! charged to their query, have checksums and no name, and are a preemption point.

use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::DiskManager;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::spill_file::{self, SpillWriter, TempFileFactory};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use shoal_core::check_preemption;

use crate::pool::yielding::yield_between_batches;
use crate::shuffle::spill::{Block, SpillFile};

/// The most spilled runs that a sort or an aggregate merges at once. Each costs a few batches.
const MAX_MERGE_RUN_COUNT: usize = 8;
const BUFFER_BYTES: usize = 128 << 10;

/// Returns a manager whose files are in `directory`, and count against `budget`.
pub(crate) fn create_disk_manager(
    directory: Arc<Path>,
    budget: Arc<dyn MemoryPool>,
) -> Result<DiskManager> {
    DiskManager::builder()
        .with_temp_file_factory(Arc::new(RunFactory { directory, budget }))
        .with_max_spill_merge_fan_in(MAX_MERGE_RUN_COUNT)
        .build()
}

struct RunFactory {
    directory: Arc<Path>,
    budget: Arc<dyn MemoryPool>,
}

impl TempFileFactory for RunFactory {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn spill_file::SpillFile>> {
        let file = SpillFile::new(Arc::clone(&self.directory), &self.budget);
        Ok(Arc::new(Run { file, blocks: Arc::default() }))
    }
}

#[derive(Clone)]
struct Run {
    file: Arc<SpillFile>,
    blocks: Arc<Mutex<Vec<Block>>>,
}

impl spill_file::SpillFile for Run {
    fn size(&self) -> Option<u64> {
        Some(self.file.get_size_bytes() as u64)
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let parts = stream::try_unfold((self.clone(), 0), async |(run, index)| {
            let Some(block) = run.blocks.lock().get(index).copied() else { return Ok(None) };
            Ok(Some((run.file.read_bytes(&block)?.into(), (run, index + 1))))
        });
        Ok(yield_between_batches(parts.boxed()))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(RunWriter(BufWriter::with_capacity(BUFFER_BYTES, self.clone()))))
    }
}

impl Write for Run {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        check_preemption().map_err(io::Error::other)?;
        let bytes = &bytes[..bytes.len().min(BUFFER_BYTES)];
        let block = self.file.write_bytes(bytes).map_err(io::Error::other)?;
        self.blocks.lock().push(block);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct RunWriter(BufWriter<Run>);

impl Write for RunWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl SpillWriter for RunWriter {
    fn finish(&mut self) -> Result<()> {
        Ok(self.flush()?)
    }
}
