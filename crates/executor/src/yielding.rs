//! The preemption points of a pipeline.

use std::fmt;
use std::sync::Arc;
use std::task::{Poll, ready};

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use shoal_planner::PlanRef;

use crate::pool::is_time_slice_over;

/// Gives up the compute thread between two batches of its input once the time slice is over.
#[derive(Debug)]
pub(crate) struct YieldExec {
    input: PlanRef,
    properties: Arc<PlanProperties>,
}

impl YieldExec {
    /// Returns a replacement for `original` that runs `input`. It shares the properties of
    /// `original`, so that the operators above need not recompute theirs.
    pub(crate) fn replace_operator(original: &PlanRef, input: PlanRef) -> PlanRef {
        Arc::new(Self { input, properties: Arc::clone(original.properties()) })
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

impl DisplayAs for YieldExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for YieldExec {
    fn name(&self) -> &str {
        "YieldExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&PlanRef> {
        vec![&self.input]
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&PhysicalExprRef) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<PlanRef>) -> Result<PlanRef> {
        Ok(Arc::new(Self { input: children.remove(0), properties: Arc::clone(&self.properties) }))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = yield_between_batches(self.input.execute(0, context)?.boxed());
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
