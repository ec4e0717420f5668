//! The compute phase of an attempt: runs its pipelines into one output.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_planner::{BatchStream, BucketRule, Fragment, OperatorExec, PlanRef, cast_batch};
use shoal_scan::PartialResult;

use crate::attempt::reuse::combine_results;
use crate::operators::distinct::DistinctRouter;
use crate::operators::fused_rows::RowAttempt;
use crate::operators::list_states::ListStates;
use crate::operators::vector_steps::{StepOutput, VectorSteps};
use crate::pool::yielding::yield_between_batches;
use crate::result::upload::Uploader;
use crate::shuffle::writer::{OutputWriter, Partitioner, WrittenOutput};

/// Where some of an attempt's rows come from, and where they go. `S` is a [`Source`], and later
/// the plan over it.
pub(crate) struct Pipeline<S> {
    pub(crate) source: S,
    pub(crate) partitioner: Partitioner,
}

pub(crate) enum Source {
    /// The loaded leaves of the fragment.
    Leaves(Vec<PlanRef>),
    /// Results of a fragment that is cached.
    Results(Vec<PartialResult>),
}

impl Pipeline<Source> {
    /// `create_plan` returns `fragment` over some leaves.
    pub(crate) fn complete(
        self,
        fragment: &Fragment,
        create_plan: impl Fn(Vec<PlanRef>) -> Result<PlanRef>,
    ) -> Result<Pipeline<PlanRef>> {
        let mut source = match self.source {
            Source::Leaves(leaves) => create_plan(leaves)?,
            Source::Results(results) => {
                combine_results(&fragment.plan, results, &|scan| create_plan(vec![scan]))?
            }
        };
        if fragment.bucket_rule == BucketRule::DistinctValues {
            source = DistinctRouter::wrap_pipeline(&fragment.plan, source, fragment.bucket_count)?;
        }
        Ok(Pipeline { source, partitioner: self.partitioner })
    }
}

pub(crate) async fn run_pipelines(
    pipelines: Vec<Pipeline<PlanRef>>,
    list_states: Option<ListStates>,
    context: Arc<TaskContext>,
    mut writer: OutputWriter,
    mut uploader: Option<Uploader>,
) -> Result<WrittenOutput> {
    writer = writer.with_codes(uploader.is_none());
    for Pipeline { source, partitioner } in pipelines {
        let batches = match uploader.is_none() {
            true => Box::pin(write_vectors(&source, &partitioner, &context, &mut writer)).await?,
            false => source.execute(0, Arc::clone(&context))?.boxed(),
        };
        // The stream holds what it needs. The plan would keep inputs that it has already consumed.
        let schema = source.schema();
        drop(source);
        let mut batches =
            yield_between_batches(batches.map(move |batch| cast_batch(batch?, &schema)).boxed());
        if let Some(states) = list_states.clone() {
            batches = states.divide_rows(batches);
        }
        while let Some(batch) = batches.try_next().await? {
            match &mut uploader {
                Some(uploader) => uploader.write_batch(batch, &partitioner, &mut writer).await?,
                None => writer.write_batch(batch, &partitioner)?,
            }
        }
        drop(batches);
        writer.flush_chunk(&partitioner)?;
    }
    match uploader {
        Some(uploader) => uploader.finish_output(writer).await,
        None => Ok(writer.finish()),
    }
}

/// Writes the rows of `source` to `writer` if they are computed as vectors. Returns those that it has not
/// written. A scan is the only pipeline of its attempt.
async fn write_vectors(
    source: &PlanRef,
    partitioner: &Partitioner,
    context: &Arc<TaskContext>,
    writer: &mut OutputWriter,
) -> Result<BatchStream> {
    let write = |rows| writer.write_vectors(rows, partitioner);
    if let Some(steps) = VectorSteps::from_plan(source) {
        return match steps.compute_output(context).await? {
            StepOutput::Vectors(rows, _reservation) => {
                rows.divide_rows(context.session_config().batch_size()).try_for_each(write)?;
                Ok(stream::empty().boxed())
            }
            StepOutput::Batches(batches) => Ok(batches),
        };
    } else if let Some(attempt) = OperatorExec::<RowAttempt>::find_operator(source) {
        if attempt.write_vectors(context, write).await? {
            return Ok(stream::empty().boxed());
        }
        writer.clear_rows();
    }
    Ok(source.execute(0, Arc::clone(context))?.boxed())
}
