//! Evaluates aggregates, `first_value` and `last_value` over the frames of many partitions at once.
//!
//! DataFusion takes microseconds for each partition, and for each row of a moving frame. This holds
//! whole partitions, so from one that is too large, or has unusual values, DataFusion continues.

mod frames;
mod functions;

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_core::{TestSwitch, check_preemption};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator};

use self::frames::{Partitions, find_runs};
use self::functions::Function;
use crate::attempt::stage::{bound_window, replace_children};
use crate::batches::{measure_batch, stream_slices, trim_batch};
use crate::operators::spilled_rows::SingleUse;
use crate::pool::yielding::yield_between_batches;
use crate::wrap_error;

/// One function of a larger partition would take long without a preemption point.
const MAX_PARTITION_ROW_COUNT: usize = 1 << 20;
/// What a row needs for each function: its frame, partial results and result.
const FUNCTION_ROW_BYTES: usize = 64;

#[derive(Clone)]
pub(crate) struct FrameWindow {
    /// DataFusion's operator.
    window: PlanRef,
    partition_keys: Vec<PhysicalExprRef>,
    /// The partition keys and the order keys.
    peer_keys: Vec<PhysicalExprRef>,
    functions: Vec<Function>,
}

impl FrameWindow {
    /// Returns an equivalent of `plan`, if that is a window that this module speeds up.
    pub(crate) fn replace_window(plan: &PlanRef) -> Option<PlanRef> {
        let (calls, input) = match plan.downcast_ref::<BoundedWindowAggExec>() {
            _ if TestSwitch::NoFusion.is_enabled() => return None,
            Some(window) if window.input_order_mode != InputOrderMode::Sorted => return None,
            Some(window) => (window.window_expr(), window.input()),
            None => {
                plan.downcast_ref::<WindowAggExec>().map(|it| (it.window_expr(), it.input()))?
            }
        };
        let (keys, order) = calls
            .iter()
            .map(|call| (call.partition_by(), call.order_by()))
            .all_equal_value()
            .ok()?;
        let peer_keys = keys.iter().chain(order.iter().map(|key| &key.expr)).cloned().collect_vec();
        let functions: Vec<_> = calls.iter().map(Function::from_call).collect::<Option<_>>()?;
        let is_comparable = |key: &PhysicalExprRef| {
            !is_volatile(key) && key.data_type(&input.schema()).is_ok_and(|it| !it.is_nested())
        };
        (functions.iter().any(Function::uses_frames) && peer_keys.iter().all(is_comparable)).then(
            || {
                let window = Self {
                    window: Arc::clone(plan),
                    partition_keys: keys.to_vec(),
                    peer_keys,
                    functions,
                };
                OperatorExec::create_replacement(window, vec![Arc::clone(input)], plan)
            },
        )
    }

    /// Returns `rows`, which are whole partitions, with their results, unless a function declines.
    fn evaluate_partitions(&self, rows: &RecordBatch) -> Result<Option<RecordBatch>> {
        let partitions = Partitions {
            ranges: find_runs(&self.partition_keys, rows)?,
            peers: find_runs(&self.peer_keys, rows)?,
        };
        let mut columns = rows.columns().to_vec();
        for function in &self.functions {
            check_preemption().map_err(wrap_error)?;
            let Some(results) = function.evaluate(rows, &partitions) else { return Ok(None) };
            columns.push(results);
        }
        Ok(Some(RecordBatch::try_new(self.window.schema(), columns)?))
    }

    /// Returns the index in `batch` at which its last partition starts, unless that is the partition
    /// in which the `previous` batch ends.
    fn find_last_partition(
        &self,
        previous: Option<&RecordBatch>,
        batch: &RecordBatch,
    ) -> Result<Option<usize>> {
        let start = find_runs(&self.partition_keys, batch)?.pop().map_or(0, |run| run.start);
        let Some(previous) = previous.filter(|_| start == 0) else {
            return Ok((start > 0).then_some(start));
        };
        let neighbours = [previous.slice(previous.num_rows() - 1, 1), batch.slice(0, 1)];
        let neighbours = concat_batches(batch.schema_ref(), &neighbours)?;
        Ok((find_runs(&self.partition_keys, &neighbours)?.len() > 1).then_some(0))
    }
}

impl StreamOperator for FrameWindow {
    const MAINTAINS_ORDER: bool = true;

    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let consumer = MemoryConsumer::new("a window partition").with_can_spill(true);
        let execution = Execution {
            window: self.clone(),
            input: inputs[0].execute(0, Arc::clone(&context))?.fuse().boxed(),
            pending: Vec::new(),
            pending_row_count: 0,
            reservation: consumer.register(context.memory_pool()),
            context,
        };
        let outputs = stream::try_unfold(execution, |mut execution| async move {
            Result::<_>::Ok(execution.run_until_output().await?.map(|output| (output, execution)))
        });
        Ok(outputs.try_flatten().fuse().boxed())
    }
}

impl fmt::Display for FrameWindow {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("FrameWindow")
    }
}

struct Execution {
    window: FrameWindow,
    context: Arc<TaskContext>,
    input: BatchStream,
    /// The rows that have been read and not evaluated. They start a partition, and no batch is empty.
    pending: Vec<RecordBatch>,
    pending_row_count: usize,
    reservation: MemoryReservation,
}

impl Execution {
    /// Returns the next part of the output, or `None` at its end.
    async fn run_until_output(&mut self) -> Result<Option<BatchStream>> {
        let mut remainder = None;
        while remainder.is_none()
            && let Some(batch) = self.input.try_next().await?
        {
            if batch.num_rows() == 0 {
                continue;
            }
            let mut batch = trim_batch(batch);
            if let Some(start) = self.window.find_last_partition(self.pending.last(), &batch)? {
                remainder = Some(batch.slice(start, batch.num_rows() - start));
                batch = batch.slice(0, start);
            }
            let size_bytes = 2 * measure_batch(&batch)
                + batch.num_rows() * self.window.functions.len() * FUNCTION_ROW_BYTES;
            self.pending_row_count += batch.num_rows();
            self.pending.extend((batch.num_rows() > 0).then_some(batch));
            if self.pending_row_count > MAX_PARTITION_ROW_COUNT
                || self.reservation.try_grow(size_bytes).is_err()
            {
                return self.continue_with_datafusion(remainder).map(Some);
            }
        }
        let Some(first) = self.pending.first() else { return Ok(None) };
        let rows = concat_batches(first.schema_ref(), &self.pending)?;
        let Some(output) = self.window.evaluate_partitions(&rows)? else {
            return self.continue_with_datafusion(remainder).map(Some);
        };
        self.pending_row_count = remainder.as_ref().map_or(0, RecordBatch::num_rows);
        self.pending = Vec::from_iter(remainder);
        Ok(Some(stream_slices(output, &self.context, self.reservation.take())))
    }

    /// Returns DataFusion's output for the pending rows, `remainder`, and the rest of the input.
    fn continue_with_datafusion(&mut self, remainder: Option<RecordBatch>) -> Result<BatchStream> {
        self.reservation.free();
        let rows = stream::iter(std::mem::take(&mut self.pending).into_iter().chain(remainder));
        let rows = rows.map(Ok).chain(std::mem::replace(&mut self.input, stream::empty().boxed()));
        let window = &self.window.window;
        let leaf =
            SingleUse::create_leaf(yield_between_batches(rows.boxed()), window.children()[0]);
        let window = bound_window(replace_children(window, vec![leaf])?)?;
        Ok(window.execute(0, Arc::clone(&self.context))?.boxed())
    }
}
