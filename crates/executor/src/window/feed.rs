//! Keeps a streaming window linear in the number of rows that wait for the end of their frames.
//!
//! For each input batch, DataFusion's `BoundedWindowAggExec` copies and searches all such rows, of
//! which a large peer group has millions. So each batch gets at least half as many rows as wait.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator};

use crate::attempt::resources::AttemptResources;
use crate::attempt::stage::replace_children;
use crate::batches::BatchGroup;
use crate::memory::create_reservation;
use crate::operators::spilled_rows::SingleUse;
use crate::window::strings::{execute_window, holds_views};

/// Fewer waiting rows cost too little to override the batch sizes that pacing has chosen.
const MIN_WAITING_ROW_COUNT: usize = 8192;
/// The window holds the waiting rows, the new batch and their concatenation.
const MEMORY_FACTOR: usize = 6;

#[derive(Clone)]
pub(crate) struct WindowFeed {
    window: PlanRef,
}

impl WindowFeed {
    /// Returns `plan`, with growing input batches if it is a streaming window.
    pub(crate) fn wrap_window(plan: PlanRef) -> PlanRef {
        let Some(window) = plan.downcast_ref::<BoundedWindowAggExec>() else { return plan };
        let feed = Self { window: Arc::clone(&plan) };
        OperatorExec::create_replacement(feed, vec![Arc::clone(window.input())], &plan)
    }
}

impl StreamOperator for WindowFeed {
    const MAINTAINS_ORDER: bool = true;

    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let waiting_row_count = Arc::new(AtomicUsize::new(0));
        let reader = FeedReader {
            input: inputs[0].execute(0, Arc::clone(&context))?.fuse().boxed(),
            waiting_row_count: Arc::clone(&waiting_row_count),
            reservation: create_reservation("a window frame", context.memory_pool()),
        };
        let batches = stream::try_unfold(reader, async |mut reader| {
            Ok(reader.read_batch().await?.map(|batch| (batch, reader)))
        });
        let is_input_large = AttemptResources::find(&context).is_ok_and(|it| it.is_input_streamed);
        let output = match self.window.downcast_ref() {
            Some(window) if is_input_large && holds_views(window) => {
                execute_window(window, batches.fuse().boxed(), context)?
            }
            _ => {
                let input = SingleUse::create_leaf(batches.fuse().boxed(), &inputs[0]);
                replace_children(&self.window, vec![input])?.execute(0, context)?.boxed()
            }
        };
        Ok(output
            .inspect_ok(move |it| _ = waiting_row_count.fetch_sub(it.num_rows(), Relaxed))
            .boxed())
    }
}

impl fmt::Display for WindowFeed {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("WindowFeed")
    }
}

struct FeedReader {
    input: BatchStream,
    /// The rows that the window has received and not returned.
    waiting_row_count: Arc<AtomicUsize>,
    reservation: MemoryReservation,
}

impl FeedReader {
    async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let waiting_row_count = self.waiting_row_count.load(Relaxed);
        let batch = if waiting_row_count < MIN_WAITING_ROW_COUNT {
            self.reservation.free();
            self.input.try_next().await?
        } else {
            self.concatenate_rows(waiting_row_count / 2).await?
        };
        self.waiting_row_count.fetch_add(batch.as_ref().map_or(0, RecordBatch::num_rows), Relaxed);
        Ok(batch)
    }

    /// Returns at least `min_row_count` rows, unless the input ends first.
    async fn concatenate_rows(&mut self, min_row_count: usize) -> Result<Option<RecordBatch>> {
        let (mut group, mut row_count) = (BatchGroup::default(), 0);
        while row_count < min_row_count
            && let Some(batch) = self.input.try_next().await?
        {
            row_count += batch.num_rows();
            group.push(batch);
        }
        self.reservation.try_resize(MEMORY_FACTOR * group.get_size_bytes())?;
        group.take_concatenated()
    }
}
