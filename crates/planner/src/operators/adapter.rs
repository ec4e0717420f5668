//! The part of an [`ExecutionPlan`] that is the same for every operator that transforms streams.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExprRef};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::BoxStream;

use super::create_properties;
use crate::PlanRef;

/// Record batches without their schema.
pub type BatchStream = BoxStream<'static, Result<RecordBatch>>;

/// An operator without state between executions, which promises no order of its rows.
pub trait StreamOperator: fmt::Display + Send + Sync + 'static {
    /// Returns the rows of one execution. They have `schema`.
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream>;
}

/// A [`StreamOperator`] in a plan.
pub struct OperatorExec<T> {
    operator: Arc<T>,
    inputs: Vec<PlanRef>,
    properties: Arc<PlanProperties>,
}

impl<T: StreamOperator> OperatorExec<T> {
    /// Returns `operator` over `inputs`, with the output `schema`.
    pub fn create_plan(operator: T, inputs: Vec<PlanRef>, schema: SchemaRef) -> PlanRef {
        let properties = create_properties(EquivalenceProperties::new(schema));
        Arc::new(Self { operator: Arc::new(operator), inputs, properties })
    }

    /// Returns the operator of `plan`, if it is a `T`.
    pub fn find_operator(plan: &PlanRef) -> Option<&T> {
        plan.downcast_ref::<Self>().map(|plan| &*plan.operator)
    }
}

impl<T: StreamOperator> fmt::Debug for OperatorExec<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.operator.fmt(formatter)
    }
}

impl<T: StreamOperator> DisplayAs for OperatorExec<T> {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.operator.fmt(formatter)
    }
}

impl<T: StreamOperator> ExecutionPlan for OperatorExec<T> {
    fn name(&self) -> &str {
        "OperatorExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&PlanRef> {
        self.inputs.iter().collect()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&PhysicalExprRef) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, inputs: Vec<PlanRef>) -> Result<PlanRef> {
        let (operator, properties) = (Arc::clone(&self.operator), Arc::clone(&self.properties));
        Ok(Arc::new(Self { operator, inputs, properties }))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = self.operator.execute(&self.inputs, self.schema(), context)?;
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
