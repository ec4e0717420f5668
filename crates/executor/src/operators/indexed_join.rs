//! An indexed join outside a fused stage. It is fused for a few splits at a time, because a fused
//! pipeline holds its output until it knows that DataFusion need not repeat it.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_fusion::{BuildSide, is_indexed_build};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator};
use shoal_scan::{ScanContext, Split, TableScanExec};

use crate::attempt::stage::replace_children;
use crate::operators::fused::FusedStage;
use crate::operators::pacing::remove_pacing;

/// Small splits run together up to this many rows, so that they create their indexes in one pass.
const MAX_RUN_ROW_COUNT: u64 = 1 << 20;

/// The indexed joins of a template, by their address.
#[derive(Default)]
pub(crate) struct IndexedJoins(Mutex<FxHashMap<usize, Arc<FusedStage>>>);

impl IndexedJoins {
    /// Returns an equivalent of `copy`, which is one attempt's copy of the template's `join`.
    pub(crate) fn wrap_join(
        &self,
        join: &PlanRef,
        copy: PlanRef,
        copy_builds: impl FnOnce() -> Result<Option<Vec<BuildSide>>>,
    ) -> Result<PlanRef> {
        if !is_indexed_build(join.children()[0]) {
            return Ok(copy);
        }
        let address = Arc::as_ptr(join).addr();
        let known = self.0.lock().get(&address).cloned();
        let stage = match known {
            Some(stage) => stage,
            None => {
                let Some(builds) = copy_builds()? else { return Ok(copy) };
                let stage = FusedStage::new(remove_pacing(join)?, builds);
                Arc::clone(self.0.lock().entry(address).or_insert(stage))
            }
        };
        Ok(OperatorExec::create_replacement(IndexedJoin(stage), vec![Arc::clone(&copy)], &copy))
    }
}

/// Its input is DataFusion's plan of the same rows.
struct IndexedJoin(Arc<FusedStage>);

impl StreamOperator for IndexedJoin {
    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let (stage, fallback) = (Arc::clone(&self.0), Arc::clone(&inputs[0]));
        let leaf = std::iter::successors(Some(&fallback), |plan| plan.children().pop()).last();
        let Some(scan) = leaf.and_then(|leaf| leaf.downcast_ref::<TableScanExec>()) else {
            return Ok(fallback.execute(0, context)?.boxed());
        };
        let runs = divide_splits(scan.get_splits()).into_iter().map(|it| scan.with_splits(it));
        let runs = stream::iter(Vec::from_iter(runs)).then(move |scan| {
            join_splits(Arc::clone(&stage), Arc::clone(&fallback), scan, Arc::clone(&context))
        });
        Ok(runs.try_flatten().boxed())
    }
}

impl fmt::Display for IndexedJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("IndexedJoin")
    }
}

fn divide_splits(splits: &[Split]) -> Vec<Vec<Split>> {
    let (mut runs, mut row_count) = (Vec::<Vec<_>>::new(), 0_u64);
    for split in splits {
        row_count = row_count.saturating_add(split.row_count);
        match runs.last_mut().filter(|_| row_count <= MAX_RUN_ROW_COUNT) {
            Some(run) => run.push(split.clone()),
            None => {
                runs.push(vec![split.clone()]);
                row_count = split.row_count;
            }
        }
    }
    runs
}

async fn join_splits(
    stage: Arc<FusedStage>,
    fallback: PlanRef,
    scan: TableScanExec,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let scan_context = ScanContext::find(&context)?;
    let batches = stage.run(&scan, &scan_context, &context).await?;
    scan_context.record_reduction(batches.is_some());
    let Some(batches) = batches else {
        return Ok(replace_last_leaf(&fallback, Arc::new(scan))?.execute(0, context)?.boxed());
    };
    let batch_size = context.session_config().batch_size();
    let slice_batch = move |batch: RecordBatch| {
        let offsets = (0..batch.num_rows()).step_by(batch_size);
        offsets
            .map(move |offset| Ok(batch.slice(offset, batch_size.min(batch.num_rows() - offset))))
    };
    Ok(stream::iter(batches.into_iter().flat_map(slice_batch)).boxed())
}

fn replace_last_leaf(plan: &PlanRef, leaf: PlanRef) -> Result<PlanRef> {
    let mut children: Vec<_> = plan.children().into_iter().cloned().collect();
    let Some(last) = children.last_mut() else { return Ok(leaf) };
    *last = replace_last_leaf(last, leaf)?;
    replace_children(plan, children)
}
