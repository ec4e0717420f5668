//! The operators of a write. The planner places them, and a [`WriteRunner`] executes them.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use serde::{Deserialize, Serialize};

use super::{BatchStream, OperatorExec, StreamOperator};
use crate::PlanRef;

/// A step of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WritePhase {
    /// Adds a last column with a hash of each row's partition.
    HashPartitions,
    /// Turns rows into files, and returns one description of each.
    WriteFiles,
    /// Commits all those files, and returns the number of rows.
    Commit,
}

/// One phase of the write that `plan` encodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteOperator {
    /// What it does.
    pub phase: WritePhase,
    /// Whether the table has partitions, which only few tasks should write.
    pub is_partitioned: bool,
    /// Opaque to the planner.
    pub plan: Bytes,
}

/// Executes [`WriteOperator`]s. A worker has one in its session's extensions.
pub struct WriteRunner(pub Box<RunOperator>);

/// Takes the operator, its input, its output schema and the context.
type RunOperator = dyn Fn(&WriteOperator, BatchStream, SchemaRef, Arc<TaskContext>) -> Result<BatchStream>
    + Send
    + Sync;

impl WriteOperator {
    /// Returns this operator with `phase` above `input`.
    pub fn create_plan(&self, phase: WritePhase, input: PlanRef) -> PlanRef {
        let fields = match phase {
            WritePhase::HashPartitions => [
                &input.schema().fields()[..],
                &[Field::new("partition_hash", DataType::Int64, false).into()],
            ]
            .concat(),
            WritePhase::WriteFiles => vec![Field::new("file", DataType::Binary, false).into()],
            WritePhase::Commit => vec![Field::new("rows", DataType::Int64, false).into()],
        };
        OperatorExec::create_plan(
            Self { phase, ..self.clone() },
            vec![input],
            Arc::new(Schema::new(fields)),
        )
    }
}

impl StreamOperator for WriteOperator {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let runner = context.session_config().get_extension::<WriteRunner>();
        let runner = runner.ok_or_else(|| internal_datafusion_err!("this worker cannot write"))?;
        runner.0(self, inputs[0].execute(0, Arc::clone(&context))?, schema, context)
    }
}

impl fmt::Display for WriteOperator {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "WriteExec: {:?}", self.phase)
    }
}
