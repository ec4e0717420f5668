//! Gives DataFusion's sorts and aggregates a [`SpillFile`] for each run, so that those too are
//! charged to their query, have no name, and are a preemption point.

use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::DiskManager;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::spill_file::{self, SpillWriter, TempFileFactory};
use futures::stream::{self, BoxStream, StreamExt};
use shoal_core::check_preemption;

use crate::spill::SpillFile;
use crate::yielding::yield_between_batches;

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
        Ok(Arc::new(Run(SpillFile::new(Arc::clone(&self.directory), &self.budget))))
    }
}

#[derive(Clone)]
struct Run(Arc<SpillFile>);

impl spill_file::SpillFile for Run {
    fn size(&self) -> Option<u64> {
        Some(self.0.get_size_bytes() as u64)
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let parts = stream::try_unfold((Arc::clone(&self.0), 0), async |(file, offset)| {
            let size_bytes = BUFFER_BYTES.min(file.get_size_bytes() - offset);
            if size_bytes == 0 {
                return Ok(None);
            }
            let part = file.read_bytes(offset as u64, size_bytes)?;
            Ok(Some((part.into(), (file, offset + size_bytes))))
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
        self.0.append_bytes(bytes).map_err(io::Error::other)?;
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
