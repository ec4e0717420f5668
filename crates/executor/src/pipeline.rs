//! The compute phase of an attempt: runs its pipelines into one output.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_planner::{PlanRef, cast_batch};
use shoal_scan::{ResultSlot, ScanContext};

use crate::batches::compact_batch;
use crate::upload::Uploader;
use crate::writer::{OutputWriter, Partitioner, WrittenOutput};
use crate::yielding::yield_between_batches;

/// Where some of an attempt's rows come from, and where they go. `P` is the loaded leaves of a
/// plan, and later the plan over them.
pub(crate) struct Pipeline<P> {
    pub(crate) source: Source<P>,
    pub(crate) partitioner: Partitioner,
}

pub(crate) enum Source<P> {
    /// With a slot, the rows are also cached.
    Computed(P, Option<ResultSlot>),
    Cached(Vec<RecordBatch>),
}

impl Pipeline<Vec<PlanRef>> {
    pub(crate) fn complete(
        self,
        create_plan: impl Fn(Vec<PlanRef>) -> Result<PlanRef>,
    ) -> Result<Pipeline<PlanRef>> {
        let source = match self.source {
            Source::Computed(leaves, slot) => Source::Computed(create_plan(leaves)?, slot),
            Source::Cached(batches) => Source::Cached(batches),
        };
        Ok(Pipeline { source, partitioner: self.partitioner })
    }
}

pub(crate) async fn run_pipelines(
    pipelines: Vec<Pipeline<PlanRef>>,
    context: Arc<TaskContext>,
    mut writer: OutputWriter,
    mut uploader: Option<Uploader>,
) -> Result<WrittenOutput> {
    let scan_context = ScanContext::find(&context)?;
    for Pipeline { source, partitioner } in pipelines {
        // The stream holds what it needs. The plan would keep inputs that it has already consumed.
        let (batches, mut slot) = match source {
            Source::Computed(plan, slot) => {
                let (schema, batches) = (plan.schema(), plan.execute(0, Arc::clone(&context))?);
                (batches.map(move |batch| cast_batch(batch?, &schema)).boxed(), slot)
            }
            Source::Cached(batches) => (stream::iter(batches).map(Ok).boxed(), None),
        };
        let mut batches = yield_between_batches(batches);
        let (mut recorded, mut row_count) = (Vec::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            row_count += batch.num_rows();
            slot = slot.filter(|slot| slot.check_row_count(&scan_context, row_count));
            if slot.is_some() {
                recorded.push(compact_batch(&batch)?);
            }
            match &mut uploader {
                Some(uploader) => uploader.write_batch(batch, &partitioner, &mut writer).await?,
                None => writer.write_batch(batch, &partitioner)?,
            }
        }
        drop(batches);
        writer.flush_chunk(&partitioner)?;
        if let Some(slot) = slot {
            slot.insert_rows(&scan_context, recorded);
        }
    }
    match uploader {
        Some(uploader) => uploader.finish_output(writer).await,
        None => Ok(writer.finish()),
    }
}
