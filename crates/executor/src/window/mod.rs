//! Bounds the memory of a window whose frames reach the end of their partition.
//!
//! DataFusion's `WindowAggExec` holds its whole input, and reserves no memory for it. This runs it
//! on a few complete partitions at a time, and reserves those. A partition that is refused its
//! reservation goes to a [`TwoPassWindow`].

pub(crate) mod feed;
pub(crate) mod framed;
pub(crate) mod large_partition;
mod range_frames;
pub(crate) mod strings;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::utils::evaluate_partition_ranges;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::window::WindowExpr;
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::windows::WindowAggExec;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator, get_builtin};

use crate::attempt::stage::replace_children;
use crate::batches::row_width::measure_widest_row;
use crate::batches::{measure_batch, trim_batch};
use crate::memory::check_allocation;
use crate::operators::spilled_rows::SingleUse;
use crate::window::large_partition::TwoPassWindow;

/// The window holds its input, a concatenated copy, and its results as scalars.
const MEMORY_FACTOR: usize = 3;

/// Returns the arguments of functions such as `first_value`, which may return one value of unbounded
/// size for many rows.
pub(crate) fn list_repeated_values(functions: &[Arc<dyn WindowExpr>]) -> Vec<PhysicalExprRef> {
    let unbounded = (functions.iter())
        .filter(|function| function.field().is_ok_and(|field| !field.data_type().is_primitive()));
    unbounded.filter_map(|function| get_builtin(function)?.args().first().cloned()).collect()
}

/// Returns the size of a window's results for `batches`, if each is the widest of its `arguments`.
fn measure_repeated_values(
    arguments: &[PhysicalExprRef],
    batches: &[RecordBatch],
) -> Result<usize> {
    let (mut row_bytes, mut row_count) = (0, 0);
    for batch in batches {
        let values = evaluate_expressions_to_arrays(arguments, batch)?;
        row_bytes = row_bytes.max(measure_widest_row(&values));
        row_count += batch.num_rows();
    }
    Ok(row_bytes * row_count)
}

/// Fails if the query has no room for `size_bytes` of a window's results.
pub(crate) fn check_repeated_result(size_bytes: usize) -> Result<()> {
    check_allocation("a window, which repeats its result for each row,", size_bytes)
}

#[derive(Clone)]
pub(crate) struct PartitionedWindow {
    window: PlanRef,
    keys: Vec<PhysicalSortExpr>,
    repeated_values: Vec<PhysicalExprRef>,
    two_pass: Option<TwoPassWindow>,
}

impl PartitionedWindow {
    /// Returns `plan`, with bounded memory if it is such a window.
    pub(crate) fn wrap_window(plan: PlanRef) -> Result<PlanRef> {
        let Some(window) = plan.downcast_ref::<WindowAggExec>() else { return Ok(plan) };
        let (keys, two_pass) =
            (window.partition_by_sort_keys()?, TwoPassWindow::from_window(window));
        let repeated_values = list_repeated_values(window.window_expr());
        let operator = Self { window: Arc::clone(&plan), keys, repeated_values, two_pass };
        Ok(OperatorExec::create_replacement(operator, vec![Arc::clone(window.input())], &plan))
    }

    /// Returns the output for one or more complete partitions, or `None` at the end of the input.
    async fn evaluate_partitions(
        &self,
        reader: &mut PartitionReader,
        context: Arc<TaskContext>,
    ) -> Result<Option<BatchStream>> {
        reader.reservation.free();
        let mut batches = Vec::new();
        while let Some(batch) = reader.read_partition_rows().await? {
            let outcome = reader.reservation.try_grow(MEMORY_FACTOR * measure_batch(&batch));
            batches.push(batch);
            if let Err(error) = outcome {
                let two_pass = self.two_pass.clone().ok_or(error)?;
                reader.reservation.free();
                let rest = stream::try_unfold(reader, |reader| async move {
                    Ok(reader.read_partition_rows().await?.map(|batch| (batch, reader)))
                });
                let partition = stream::iter(batches).map(Ok).chain(rest).boxed();
                return two_pass.evaluate_partition(partition, context).await.map(Some);
            }
        }
        if batches.is_empty() {
            return Ok(None);
        }
        check_repeated_result(measure_repeated_values(&self.repeated_values, &batches)?)?;
        batches.extend(reader.take_complete_partitions());
        let rows = SingleUse::create_leaf(
            stream::iter(batches).map(Ok).boxed(),
            self.window.children()[0],
        );
        Ok(Some(replace_children(&self.window, vec![rows])?.execute(0, context)?.boxed()))
    }
}

impl StreamOperator for PartitionedWindow {
    const MAINTAINS_ORDER: bool = true;

    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let consumer =
            MemoryConsumer::new("a window partition").with_can_spill(self.two_pass.is_some());
        let reader = PartitionReader {
            input: inputs[0].execute(0, Arc::clone(&context))?.fuse().boxed(),
            keys: self.keys.clone(),
            last_row: None,
            remainder: None,
            reservation: consumer.register(context.memory_pool()),
        };
        let state = (self.clone(), reader, context);
        let outputs = stream::try_unfold(state, |(window, mut reader, context)| async move {
            let output = window.evaluate_partitions(&mut reader, Arc::clone(&context)).await?;
            Result::<_>::Ok(output.map(|output| (output, (window, reader, context))))
        });
        Ok(outputs.try_flatten().boxed())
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
    /// The last row that was read of the current partition.
    last_row: Option<RecordBatch>,
    /// Rows that start with a new partition, and the index at which their last partition starts.
    remainder: Option<(RecordBatch, usize)>,
    /// Covers the partitions that are being evaluated.
    reservation: MemoryReservation,
}

impl PartitionReader {
    /// Returns more rows of the current partition. After `None`, the next partition is current.
    async fn read_partition_rows(&mut self) -> Result<Option<RecordBatch>> {
        let last_row = self.last_row.take();
        if last_row.is_some() && self.remainder.is_some() {
            return Ok(None);
        }
        let mut batch = self.remainder.take().map(|(rows, _)| rows);
        let batch = loop {
            match batch.filter(|batch| batch.num_rows() > 0) {
                Some(batch) => break batch,
                None => match self.input.try_next().await? {
                    None => return Ok(None),
                    next => batch = next.map(trim_batch),
                },
            }
        };
        let ranges = self.find_partitions(&batch)?;
        let mut row_count = ranges[0].end;
        if let Some(last_row) = last_row {
            let neighbours = concat_batches(batch.schema_ref(), [&last_row, &batch.slice(0, 1)])?;
            if self.find_partitions(&neighbours)?.len() > 1 {
                row_count = 0;
            }
        }
        if row_count < batch.num_rows() {
            let rest = batch.slice(row_count, batch.num_rows() - row_count);
            self.remainder = Some((rest, ranges[ranges.len() - 1].start - row_count));
        }
        self.last_row = row_count.checked_sub(1).map(|index| batch.slice(index, 1));
        Ok((row_count > 0).then(|| batch.slice(0, row_count)))
    }

    /// Returns the partitions that follow the one that has just ended, as far as they have been read
    /// to their end.
    fn take_complete_partitions(&mut self) -> Option<RecordBatch> {
        let (rows, row_count) = self.remainder.take_if(|(_, row_count)| *row_count > 0)?;
        self.remainder = Some((rows.slice(row_count, rows.num_rows() - row_count), 0));
        Some(rows.slice(0, row_count))
    }

    fn find_partitions(&self, batch: &RecordBatch) -> Result<Vec<Range<usize>>> {
        let keys = self.keys.iter().map(|key| key.evaluate_to_sort_column(batch));
        evaluate_partition_ranges(batch.num_rows(), &keys.collect::<Result<Vec<_>>>()?)
    }
}
