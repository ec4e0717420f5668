//! Bounds the memory of a window whose frames reach the end of their partition.
//!
//! DataFusion's `WindowAggExec` holds its whole input, and reserves no memory for it. This runs it
//! on a few complete partitions at a time, and reserves those.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::utils::evaluate_partition_ranges;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::windows::WindowAggExec;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, RowSource, StreamOperator};

use crate::batches::{measure_batch, trim_batch};
use crate::memory::create_reservation;
use crate::stage::replace_children;
use crate::yielding::Yield;

/// The window holds its input, a concatenated copy, and its results as scalars.
const MEMORY_FACTOR: usize = 3;

pub(crate) struct PartitionedWindow {
    window: PlanRef,
    keys: Vec<PhysicalSortExpr>,
}

impl PartitionedWindow {
    /// Returns `plan`, with bounded memory if it is such a window.
    pub(crate) fn wrap_window(plan: PlanRef) -> Result<PlanRef> {
        let Some(window) = plan.downcast_ref::<WindowAggExec>() else { return Ok(plan) };
        let operator = Self { window: Arc::clone(&plan), keys: window.partition_by_sort_keys()? };
        let wrapped =
            OperatorExec::create_plan(operator, vec![Arc::clone(window.input())], plan.schema());
        Ok(Yield::replace_operator(&plan, wrapped))
    }
}

impl StreamOperator for PartitionedWindow {
    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let reader = PartitionReader {
            input: inputs[0].execute(0, Arc::clone(&context))?.fuse().boxed(),
            keys: self.keys.clone(),
            remainder: None,
            reservation: create_reservation("a window partition", context.memory_pool()),
        };
        let groups = stream::try_unfold(reader, |mut reader| async move {
            let batches = reader.read_partitions().await?;
            Result::Ok((!batches.is_empty()).then_some((batches, reader)))
        });
        let window = Arc::clone(&self.window);
        let evaluate_group = move |batches: Result<Vec<RecordBatch>>| {
            let original = window.children()[0];
            let rows = OperatorExec::create_plan(
                RowSource::Loaded(batches?.into()),
                vec![],
                original.schema(),
            );
            replace_children(&window, vec![Yield::replace_operator(original, rows)])?
                .execute(0, Arc::clone(&context))
        };
        Ok(groups.map(evaluate_group).try_flatten().boxed())
    }
}

impl fmt::Display for PartitionedWindow {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("PartitionedWindow")
    }
}

struct PartitionReader {
    /// Sorted by `keys`.
    input: BatchStream,
    keys: Vec<PhysicalSortExpr>,
    /// The first rows of the next partition.
    remainder: Option<RecordBatch>,
    /// Covers the last result until the next is read.
    reservation: MemoryReservation,
}

impl PartitionReader {
    /// Returns the rows of one or more complete partitions, and none at the end of the input.
    async fn read_partitions(&mut self) -> Result<Vec<RecordBatch>> {
        self.reservation.free();
        let mut batches = Vec::from_iter(self.remainder.take());
        while let Some(batch) = self.input.try_next().await?.map(trim_batch) {
            self.reservation.try_grow(MEMORY_FACTOR * measure_batch(&batch))?;
            let keys = self.keys.iter().map(|key| key.evaluate_to_sort_column(&batch));
            let ranges =
                evaluate_partition_ranges(batch.num_rows(), &keys.collect::<Result<Vec<_>>>()?)?;
            if let [_, .., last] = &ranges[..] {
                self.remainder = Some(batch.slice(last.start, last.len()));
                batches.push(batch.slice(0, last.start));
                break;
            }
            batches.push(batch);
        }
        Ok(batches)
    }
}
