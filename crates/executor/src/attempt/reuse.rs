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
use shoal_core::Assignment;
use shoal_planner::{
    BatchStream, OperatorExec, PlanRef, RowSource, StreamOperator, TaskDescriptor, TaskReuse,
    cast_batch, compact_batch, map_columns,
};
use shoal_scan::{
    PartialResult, ResultSlot, ReuseMode, ReuseOptions, ReusePlan, ScanContext, TableScanExec,
    UnitResult,
};

use crate::operators::aggregate::HashAggregate;
use crate::pool::yielding::yield_between_batches;
use crate::result_index::publish_results;
use crate::shuffle::packing::decode_page;
use crate::{Executor, wrap_error};

/// The results that one attempt takes from the caches, and those that it adds to the result index.
pub(crate) struct AttemptReuse<'a> {
    executor: &'a Executor,
    assignment: &'a Assignment,
    task_lengths: Vec<usize>,
    /// The union of what the attempt's tasks have.
    indexed: TaskReuse,
    /// The index key and the results to publish under it.
    publications: Option<(u128, Vec<UnitResult>)>,
}

impl<'a> AttemptReuse<'a> {
    pub(crate) fn new(
        executor: &'a Executor,
        assignment: &'a Assignment,
        tasks: &[TaskDescriptor],
    ) -> Self {
        let task_lengths = tasks.iter().map(|task| task.splits.len()).collect();
        let indexed = tasks.iter().map(|task| &task.reuse).max_by_key(|it| it.rows.is_some());
        let indexed = indexed.cloned().unwrap_or_default();
        Self { executor, assignment, task_lengths, indexed, publications: None }
    }

    /// Returns results that together are the output of `fragment` for the attempt's tasks.
    pub(crate) async fn load_results(
        &mut self,
        fragment: &PlanRef,
        fragment_key: u128,
        scan: &TableScanExec,
    ) -> Result<Vec<PartialResult>> {
        let mode = match self.indexed {
            TaskReuse { index_node: Some(_), is_refresh, .. } => {
                ReuseMode::Published { is_refresh }
            }
            _ if can_merge_outputs(fragment) => ReuseMode::Merged,
            _ => ReuseMode::Separate,
        };
        let options = ReuseOptions { fragment_key, query_id: self.assignment.query_id, mode };
        let ReusePlan { mut results, publications } =
            scan.plan_reuse(&self.executor.scan, options, &self.task_lengths);
        self.publications =
            (!publications.is_empty()).then(|| (scan.derive_index_key(fragment_key), publications));
        if let Some(rows) = self.indexed.rows.clone() {
            results.push(PartialResult::Cached(decode_page::<()>(rows)?.0.into()));
        }
        // An aggregate without keys has an output even for no rows.
        if results.is_empty() {
            results.push(PartialResult::Computed(scan.with_splits(Vec::new()), None));
        }
        prefetch_scans(&self.executor.scan, &mut results).await.map_err(wrap_error)?;
        Ok(results)
    }

    /// Publishes in the background. Call it after the results have been read.
    pub(crate) fn start_publication(self) {
        if let Some((index_key, units)) = self.publications
            && let Some(node_id) = self.indexed.index_node
            && let Some(peers) = self.executor.index_peers.get().cloned()
        {
            let context = Arc::clone(&self.executor.scan);
            let fragment = (index_key, self.assignment.fragment.clone());
            tokio::spawn(async move {
                let results = units.iter().filter_map(|unit| unit.read_result(&context)).collect();
                if let Err(error) = publish_results(&*peers, node_id, fragment, results).await {
                    tracing::debug!(%error, %node_id, "cannot publish results");
                }
            });
        }
    }
}

/// Runs the load phase of all scans in `results`.
async fn prefetch_scans(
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
                concatenate(vec![merge_outputs(fragment, parts)?], slot)
            }
        })
    };
    Ok(concatenate(results.into_iter().map(create_plan).collect::<Result<_>>()?, None))
}

/// Returns a plan that reduces `outputs` of `fragment`, for which [`can_merge_outputs`] must hold.
pub(crate) fn merge_outputs(fragment: &PlanRef, outputs: PlanRef) -> Result<PlanRef> {
    if let Some(sort) = fragment.downcast_ref::<SortExec>() {
        return Ok(Arc::new(SortExec::new(sort.expr().clone(), outputs).with_fetch(sort.fetch())));
    }
    let aggregate: &AggregateExec = fragment.downcast_ref().expect("can_merge_outputs is true");
    let functions = aggregate.aggr_expr();
    let merge: PlanRef = Arc::new(AggregateExec::try_new(
        AggregateMode::PartialReduce,
        aggregate.group_expr().as_final(),
        functions.to_vec(),
        vec![None; functions.len()],
        outputs,
        aggregate.input_schema(),
    )?);
    Ok(HashAggregate::wrap_aggregate(merge))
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
pub(crate) fn copy_batch(batch: &RecordBatch) -> Result<RecordBatch> {
    let indices = UInt32Array::from_iter_values(0..batch.num_rows() as u32);
    compact_batch(&map_columns(batch, |column| Ok(take(column, &indices, None)?))?)
}
