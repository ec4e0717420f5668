//! Sends the rows of a scan stage that reduces little or nothing to its output as vectors.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::StreamExt;
use shoal_fusion::{BuildSide, VectorStep};
use shoal_planner::{
    BatchStream, OperatorExec, PlanRef, StreamOperator, compile_vector_step, get_first_rows_input,
};
use shoal_vector::VectorBatch;

use crate::operators::fused::{FusedStage, create_reservation};

/// The first rows of each key are selected among this many rows at a time.
const BLOCK_ROW_COUNT: usize = 128 << 10;
/// After a selection that drops under a quarter of a block, this many rows pass without one.
const SKIPPED_ROW_COUNT: usize = 16 * BLOCK_ROW_COUNT;

/// What the attempts of a stage share on a node.
pub(crate) struct RowStage {
    fused: Arc<FusedStage>,
    /// The stage's root, if it keeps the first rows of each key. `fused` is then its input.
    first_rows: Option<VectorStep>,
}

/// As an operator, it runs the original pipeline.
pub(crate) struct RowAttempt {
    stage: Arc<RowStage>,
    pipeline: PlanRef,
    scan: PlanRef,
}

impl RowStage {
    pub(crate) fn new(plan: PlanRef, builds: Vec<BuildSide>) -> Arc<Self> {
        let (input, first_rows) =
            get_first_rows_input(&plan).zip(compile_vector_step(&plan)).unzip();
        let fused = FusedStage::new(Arc::clone(input.unwrap_or(&plan)), builds);
        Arc::new(Self { fused, first_rows })
    }

    /// Returns an operator that is equivalent to `pipeline`, whose own leaf is `scan`.
    pub(crate) fn wrap_pipeline(self: &Arc<Self>, pipeline: PlanRef, scan: PlanRef) -> PlanRef {
        let attempt = RowAttempt { stage: Arc::clone(self), pipeline: Arc::clone(&pipeline), scan };
        OperatorExec::create_replacement(attempt, Vec::new(), &pipeline)
    }
}

impl RowAttempt {
    /// Passes all rows to `write`. If it returns false, the caller must discard them and execute the
    /// operator.
    pub(crate) async fn write_vectors(
        &self,
        context: &Arc<TaskContext>,
        mut write: impl FnMut(VectorBatch) -> Result<()>,
    ) -> Result<bool> {
        let RowStage { fused, first_rows } = &*self.stage;
        let scan = self.scan.downcast_ref().expect("the leaf of a fusible stage is a scan");
        let Some(step) = first_rows else { return fused.stream_rows(scan, context, write).await };
        let mut filter = FirstRowFilter::new(step, self.pipeline.schema(), context);
        Ok(fused.stream_rows(scan, context, |rows| filter.add_rows(rows, &mut write)).await?
            && fused.check(filter.reduce_pending(&mut write))?.is_some())
    }
}

/// Drops rows that are not the first of their key, while that pays.
struct FirstRowFilter<'a> {
    step: &'a VectorStep,
    /// That of the output, which lacks the computed keys.
    schema: SchemaRef,
    reservation: MemoryReservation,
    pending: Vec<VectorBatch>,
    pending_row_count: usize,
    /// How many more rows pass without a selection.
    skipped_row_count: usize,
}

impl<'a> FirstRowFilter<'a> {
    fn new(step: &'a VectorStep, schema: SchemaRef, context: &TaskContext) -> Self {
        let reservation = create_reservation(context);
        let (pending, pending_row_count, skipped_row_count) = Default::default();
        Self { step, schema, reservation, pending, pending_row_count, skipped_row_count }
    }

    fn add_rows(
        &mut self,
        rows: VectorBatch,
        write: &mut impl FnMut(VectorBatch) -> Result<()>,
    ) -> Result<()> {
        let row_count = rows.get_row_count();
        if self.skipped_row_count > 0 {
            self.skipped_row_count = self.skipped_row_count.saturating_sub(row_count);
            let columns = rows.get_columns()[..self.schema.fields().len()].to_vec();
            return write(VectorBatch::try_new(Arc::clone(&self.schema), columns, row_count)?);
        }
        self.reservation.try_grow(rows.get_memory_bytes())?;
        self.pending_row_count += row_count;
        self.pending.push(rows);
        if self.pending_row_count >= BLOCK_ROW_COUNT { self.reduce_pending(write) } else { Ok(()) }
    }

    fn reduce_pending(&mut self, write: &mut impl FnMut(VectorBatch) -> Result<()>) -> Result<()> {
        let Some(rows) = VectorBatch::concat(&std::mem::take(&mut self.pending))? else {
            return Ok(());
        };
        let first_rows = self.step.run(&rows, &self.reservation)?;
        if 4 * first_rows.get_row_count() > 3 * std::mem::take(&mut self.pending_row_count) {
            self.skipped_row_count = SKIPPED_ROW_COUNT;
        }
        write(first_rows).inspect(|()| _ = self.reservation.free())
    }
}

impl StreamOperator for RowAttempt {
    fn execute(
        &self,
        _: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(self.pipeline.execute(0, context)?.boxed())
    }
}

impl fmt::Display for RowAttempt {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("RowAttempt")
    }
}
