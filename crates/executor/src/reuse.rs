//! Turns the cached, missing and merged partial results of an attempt into one plan.

use std::fmt;
use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_planner::{
    BatchStream, OperatorExec, PlanRef, RowSource, StreamOperator, cast_batch, compact_batch,
    map_columns,
};
use shoal_scan::{PartialResult, ResultSlot, ScanContext, TableScanExec};

use crate::yielding::yield_between_batches;

/// Runs the load phase of all scans in `results`.
pub(crate) async fn prefetch_scans(
    context: &Arc<ScanContext>,
    results: &mut [PartialResult],
) -> shoal_core::Result<()> {
    let (mut pending, mut scans) = (Vec::from_iter(results.iter_mut().rev()), Vec::new());
    while let Some(result) = pending.pop() {
        match result {
            PartialResult::Cached(_) => {}
            PartialResult::Computed(scan, _) => scans.push(prefetch_scan(context, scan)),
            PartialResult::Merged(parts, _) => pending.extend(parts.iter_mut().rev()),
        }
    }
    try_join_all(scans).await.map(drop)
}

async fn prefetch_scan(
    context: &Arc<ScanContext>,
    scan: &mut TableScanExec,
) -> shoal_core::Result<()> {
    *scan = scan.prefetch(context).await?;
    Ok(())
}

/// Returns whether several outputs of `fragment` can be reduced to one.
pub(crate) fn can_merge_outputs(fragment: &PlanRef) -> bool {
    let is_mergeable = |aggregate: &AggregateExec| {
        *aggregate.mode() == AggregateMode::Partial
            && aggregate.limit_options().is_none()
            && aggregate.aggr_expr().iter().all(|function| function.order_bys().is_empty())
    };
    fragment.is::<SortExec>() || fragment.downcast_ref().is_some_and(is_mergeable)
}

/// Returns a plan of the rows of `results`. `create_pipeline` returns `fragment` over a scan.
pub(crate) fn combine_results(
    fragment: &PlanRef,
    results: Vec<PartialResult>,
    create_pipeline: &impl Fn(PlanRef) -> Result<PlanRef>,
) -> Result<PlanRef> {
    let concatenate =
        |inputs, slot| OperatorExec::create_plan(ResultRecorder(slot), inputs, fragment.schema());
    let create_plan = |result| {
        Ok(match result {
            PartialResult::Cached(rows) => {
                OperatorExec::create_plan(RowSource::Loaded(rows), Vec::new(), fragment.schema())
            }
            PartialResult::Computed(scan, slot) => {
                concatenate(vec![create_pipeline(Arc::new(scan))?], slot)
            }
            PartialResult::Merged(parts, slot) => {
                let parts = combine_results(fragment, parts, create_pipeline)?;
                concatenate(vec![merge_outputs(fragment, parts)?], Some(slot))
            }
        })
    };
    Ok(concatenate(results.into_iter().map(create_plan).collect::<Result<_>>()?, None))
}

fn merge_outputs(fragment: &PlanRef, outputs: PlanRef) -> Result<PlanRef> {
    if let Some(sort) = fragment.downcast_ref::<SortExec>() {
        return Ok(Arc::new(SortExec::new(sort.expr().clone(), outputs).with_fetch(sort.fetch())));
    }
    let aggregate: &AggregateExec = fragment.downcast_ref().expect("can_merge_outputs is true");
    let functions = aggregate.aggr_expr();
    Ok(Arc::new(AggregateExec::try_new(
        AggregateMode::PartialReduce,
        aggregate.group_expr().as_final(),
        functions.to_vec(),
        vec![None; functions.len()],
        outputs,
        aggregate.input_schema(),
    )?))
}

/// Returns the rows of its inputs in turn, and caches them in a slot once all have ended.
struct ResultRecorder(Option<ResultSlot>);

impl StreamOperator for ResultRecorder {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let scan_context = ScanContext::find(&context)?;
        let streams =
            stream::iter(inputs.to_vec()).map(move |input| input.execute(0, Arc::clone(&context)));
        let batches = streams.try_flatten().map(move |batch| cast_batch(batch?, &schema));
        let state = (yield_between_batches(batches.boxed()), self.0.clone(), scan_context);
        let batches = stream::try_unfold(state, |(mut batches, slot, context)| async move {
            let batch = batches.try_next().await?;
            let slot = match (slot, &batch) {
                (Some(slot), Some(batch)) => slot.add_batch(&context, copy_batch(batch)?),
                (Some(slot), None) => {
                    slot.publish_result(&context);
                    None
                }
                (None, _) => None,
            };
            Ok(batch.map(|batch| (batch, (batches, slot, context))))
        });
        Ok(batches.boxed())
    }
}

impl fmt::Display for ResultRecorder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("ResultRecorder")
    }
}

/// Returns `batch` in buffers of its own size. An aggregate returns slices of its whole output.
fn copy_batch(batch: &RecordBatch) -> Result<RecordBatch> {
    let indices = UInt32Array::from_iter_values(0..batch.num_rows() as u32);
    compact_batch(&map_columns(batch, |column| Ok(take(column, &indices, None)?))?)
}
