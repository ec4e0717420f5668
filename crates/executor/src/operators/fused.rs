//! Tries [`shoal_fusion`] on a stage, and runs DataFusion's pipeline if that declines.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use shoal_core::check_preemption;
use shoal_fusion::{BuildSide, FusedPipeline};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator};
use shoal_scan::{ScanContext, Segment, TableScanExec};
use shoal_vector::VectorBatch;
use tokio::sync::OnceCell;

use crate::pool::yielding::yield_between_batches;
use crate::wrap_error;

/// What the attempts of a stage share on a node.
pub(crate) struct FusedStage {
    plan: PlanRef,
    builds: Vec<BuildSide>,
    /// `None` if the plan or a build side is not supported.
    fused: OnceCell<Option<FusedPipeline>>,
    /// Set by the first attempt that gives up, so that the others waste no time.
    has_declined: AtomicBool,
}

impl FusedStage {
    /// See [`FusedPipeline::prepare`].
    pub(crate) fn new(plan: PlanRef, builds: Vec<BuildSide>) -> Arc<Self> {
        Arc::new(Self { plan, builds, fused: OnceCell::new(), has_declined: false.into() })
    }

    /// Returns an operator that is equivalent to `pipeline`, whose own leaf is `scan`.
    pub(crate) fn wrap_pipeline(self: &Arc<Self>, pipeline: PlanRef, scan: PlanRef) -> PlanRef {
        let attempt =
            FusedAttempt { stage: Arc::clone(self), pipeline: Arc::clone(&pipeline), scan };
        OperatorExec::create_replacement(attempt, Vec::new(), &pipeline)
    }

    /// Returns `None` if the fused pipeline declines.
    pub(crate) async fn run(
        &self,
        scan: &TableScanExec,
        scan_context: &Arc<ScanContext>,
        context: &Arc<TaskContext>,
    ) -> Result<Option<Vec<RecordBatch>>> {
        let Some(fused) = self.prepare_pipeline(scan, context).await? else { return Ok(None) };
        let bounded_scan = fused.add_sort_bound(scan);
        let scan = bounded_scan.as_ref().unwrap_or(scan);
        let (segments, reservation) =
            (read_segments(scan, scan_context), create_reservation(context));
        self.check(fused.run(scan_context, scan, segments, &reservation).await)
    }

    /// See [`FusedPipeline::stream_rows`]. Returns false if the fused pipeline declines.
    pub(crate) async fn stream_rows(
        &self,
        scan: &TableScanExec,
        context: &Arc<TaskContext>,
        consume: impl FnMut(VectorBatch) -> Result<()>,
    ) -> Result<bool> {
        let Some(fused) = self.prepare_pipeline(scan, context).await? else { return Ok(false) };
        let (scan_context, reservation) =
            (ScanContext::find(context)?, create_reservation(context));
        let segments = read_segments(scan, &scan_context);
        let outcome = fused.stream_rows(&scan_context, scan, segments, &reservation, consume).await;
        Ok(self.check(outcome)?.is_some())
    }

    async fn prepare_pipeline(
        &self,
        scan: &TableScanExec,
        context: &Arc<TaskContext>,
    ) -> Result<Option<&FusedPipeline>> {
        let prepare = async || {
            self.check(
                FusedPipeline::prepare(&self.plan, &self.builds, scan.get_fragment_key(), context)
                    .await,
            )
        };
        let fused = self.fused.get_or_try_init(prepare).await?.as_ref();
        Ok(fused.filter(|_| !self.has_declined.load(Ordering::Relaxed)))
    }

    /// Fails only if the attempt was cancelled, which is no reason for the others to give up.
    pub(crate) fn check<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        check_preemption().map_err(wrap_error)?;
        let record_decline = |cause: &DataFusionError| {
            tracing::debug!(%cause, "a stage is not fused");
            self.has_declined.store(true, Ordering::Relaxed);
        };
        Ok(outcome.inspect_err(record_decline).ok())
    }
}

pub(crate) fn create_reservation(context: &TaskContext) -> MemoryReservation {
    MemoryConsumer::new("a fused stage").register(context.memory_pool())
}

fn read_segments(
    scan: &TableScanExec,
    context: &Arc<ScanContext>,
) -> BoxStream<'static, Result<Segment>> {
    let segments = scan.read_segments(Arc::clone(context));
    yield_between_batches(segments.map_err(|error| DataFusionError::External(error.into())).boxed())
}

#[derive(Clone)]
struct FusedAttempt {
    stage: Arc<FusedStage>,
    pipeline: PlanRef,
    scan: PlanRef,
}

impl FusedAttempt {
    async fn start(self, context: Arc<TaskContext>) -> Result<BatchStream> {
        let scan_context = ScanContext::find(&context)?;
        let scan = self.scan.downcast_ref().expect("the leaf of a fusible stage is a scan");
        let rows = self.stage.run(scan, &scan_context, &context).await?;
        scan_context.record_reduction(rows.is_some());
        Ok(match rows {
            Some(rows) => stream::iter(rows).map(Ok).boxed(),
            None => self.pipeline.execute(0, context)?.boxed(),
        })
    }
}

impl StreamOperator for FusedAttempt {
    fn execute(
        &self,
        _: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(self.clone().start(context).try_flatten_stream().boxed())
    }
}

impl fmt::Display for FusedAttempt {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("FusedAttempt")
    }
}
