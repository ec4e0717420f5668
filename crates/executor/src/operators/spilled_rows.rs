//! Writes an operator's input to disk, and runs other operators on what is read back.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_planner::{BatchStream, OperatorExec, PlanRef, RowSource, StreamOperator};

use crate::attempt::resources::AttemptResources;
use crate::pool::yielding::yield_between_batches;
use crate::shuffle::output::Output;
use crate::shuffle::writer::Partitioner;

/// Writes `batches` to a spill file of their own, which lasts as long as the result.
pub(crate) async fn spill_rows(
    mut batches: BoxStream<'_, Result<RecordBatch>>,
    partitioner: &Partitioner,
    partition_count: u32,
    context: &TaskContext,
) -> Result<Arc<Output>> {
    let resources = AttemptResources::find(context)?;
    let mut writer = resources.create_disk_writer(partition_count);
    while let Some(batch) = batches.try_next().await? {
        writer.write_batch(batch, partitioner)?;
    }
    writer.flush_chunk(partitioner)?;
    let written = writer.finish();
    resources.spilled_bytes.fetch_add(written.spilled_bytes, Relaxed);
    Ok(Arc::new(written.output))
}

/// Returns the rows of `input` that [`spill_rows`] put in `partition` of `output`.
pub(crate) fn read_partition(
    output: &Arc<Output>,
    partition: u32,
    input: &PlanRef,
    context: &Arc<TaskContext>,
) -> Result<BatchStream> {
    let output = Arc::clone(output);
    let source = RowSource::Streamed(Arc::new(move || {
        let output = Arc::clone(&output);
        stream::iter(0..output.chunks.len())
            .map(move |index| output.chunks[index].read_bucket(partition))
            .map_ok(|batches| stream::iter(batches).map(Ok))
            .try_flatten()
            .boxed()
    }));
    Ok(yield_between_batches(source.execute(&[], input.schema(), Arc::clone(context))?))
}

/// A leaf that returns a stream that is already open.
pub(crate) struct SingleUse(Mutex<Option<BatchStream>>);

impl SingleUse {
    pub(crate) fn new(batches: BatchStream) -> Self {
        Self(Some(yield_between_batches(batches)).into())
    }

    /// Returns a replacement for `original` that can be executed once.
    pub(crate) fn create_leaf(batches: BatchStream, original: &PlanRef) -> PlanRef {
        OperatorExec::create_replacement(Self::new(batches), vec![], original)
    }
}

impl StreamOperator for SingleUse {
    fn execute(&self, _: &[PlanRef], _: SchemaRef, _: Arc<TaskContext>) -> Result<BatchStream> {
        Ok(self.0.lock().take().expect("the leaf is executed once"))
    }
}

impl fmt::Display for SingleUse {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SingleUse")
    }
}
