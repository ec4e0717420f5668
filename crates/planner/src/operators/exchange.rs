//! The leaf through which a fragment reads another stage.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::BatchCoalescer;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExprRef};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use shoal_core::StageInput;

use super::{cast_batch, create_properties};
use crate::PlanRef;

/// Returns the rows of a producer stage, once the executor has supplied them.
///
/// The rows are copied into batches of the configured size. They arrive as slices of larger
/// buffers, and joins and sorts would charge each slice to the memory pool at its buffer's size.
#[derive(Debug)]
pub struct ExchangeExec {
    input: StageInput,
    batches: Option<Arc<[RecordBatch]>>,
    properties: Arc<PlanProperties>,
}

impl ExchangeExec {
    pub(crate) fn new(input: StageInput, schema: SchemaRef) -> Self {
        let properties = create_properties(EquivalenceProperties::new(schema));
        Self { input, batches: None, properties }
    }

    /// Returns the edge that this leaf reads.
    pub fn get_input(&self) -> StageInput {
        self.input
    }

    /// Returns a copy that produces `batches` each time that it is executed.
    pub fn with_batches(&self, batches: Arc<[RecordBatch]>) -> Self {
        Self { input: self.input, batches: Some(batches), properties: Arc::clone(&self.properties) }
    }
}

impl DisplayAs for ExchangeExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "ExchangeExec: stage={}, mode={:?}", self.input.stage, self.input.mode)
    }
}

impl ExecutionPlan for ExchangeExec {
    fn name(&self) -> &str {
        "ExchangeExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&PlanRef> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&PhysicalExprRef) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<PlanRef>) -> Result<PlanRef> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let Some(batches) = self.batches.clone() else {
            return internal_err!("the rows of stage {} were not supplied", self.input.stage);
        };
        let row_count = batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        let batch_size = context.session_config().batch_size().min(row_count).max(1);
        let mut coalescer = BatchCoalescer::new(self.schema(), batch_size);
        let mut pending = (0..batches.len()).map(move |index| batches[index].clone());
        let coalesced =
            std::iter::from_fn(move || read_next_batch(&mut coalescer, &mut pending).transpose());
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), futures::stream::iter(coalesced))))
    }
}

fn read_next_batch(
    coalescer: &mut BatchCoalescer,
    pending: &mut impl Iterator<Item = RecordBatch>,
) -> Result<Option<RecordBatch>> {
    while !coalescer.has_completed_batch() {
        let Some(batch) = pending.next() else {
            coalescer.finish_buffered_batch()?;
            break;
        };
        coalescer.push_batch(cast_batch(batch, &coalescer.schema())?)?;
    }
    Ok(coalescer.next_completed_batch())
}
