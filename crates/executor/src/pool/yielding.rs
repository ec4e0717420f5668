//! The preemption points of a pipeline.

use std::task::{Poll, ready};

use futures::stream::BoxStream;
use futures::{StreamExt, stream};

use crate::pool::is_time_slice_over;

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
