//! The preemption points of a pipeline.

use std::fmt;
use std::sync::Arc;
use std::task::{Poll, ready};

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator};

use crate::pool::is_time_slice_over;

/// Gives up the compute thread between two batches of its input once the time slice is over.
pub(crate) struct Yield;

impl Yield {
    /// Returns a replacement for `original` that runs `input`.
    pub(crate) fn replace_operator(original: &PlanRef, input: PlanRef) -> PlanRef {
        OperatorExec::create_replacement(Self, vec![input], original)
    }
}

impl StreamOperator for Yield {
    const MAINTAINS_ORDER: bool = true;

    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(yield_between_batches(inputs[0].execute(0, context)?.boxed()))
    }
}

impl fmt::Display for Yield {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Yield")
    }
}

/// Returns `input` with a preemption point before each batch.
pub(crate) fn yield_between_batches<T: 'static>(
    mut input: BoxStream<'static, T>,
) -> BoxStream<'static, T> {
    // At most one yield for each batch, so that the pipeline advances however late it is polled.
    let mut has_yielded = false;
    let batches = stream::poll_fn(move |context| {
        if !has_yielded && is_time_slice_over() {
            has_yielded = true;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let batch = ready!(input.poll_next_unpin(context));
        has_yielded = false;
        Poll::Ready(batch)
    });
    batches.boxed()
}
