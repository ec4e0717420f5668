//! The compute phase of an attempt: runs its pipelines into one output.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt};
use shoal_planner::{BucketRule, Fragment, PlanRef, cast_batch};
use shoal_scan::PartialResult;

use crate::attempt::reuse::combine_results;
use crate::operators::distinct::DistinctRouter;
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
    context: Arc<TaskContext>,
    mut writer: OutputWriter,
    mut uploader: Option<Uploader>,
) -> Result<WrittenOutput> {
    for Pipeline { source, partitioner } in pipelines {
        // The stream holds what it needs. The plan would keep inputs that it has already consumed.
        let (schema, batches) = (source.schema(), source.execute(0, Arc::clone(&context))?);
        drop(source);
        let mut batches =
            yield_between_batches(batches.map(move |batch| cast_batch(batch?, &schema)).boxed());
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
