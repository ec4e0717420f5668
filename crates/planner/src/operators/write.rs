//! The operators of a write. The planner places them, and a [`WriteRunner`] executes them.

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{BatchStream, OperatorExec, StreamOperator};
use crate::PlanRef;
use crate::analysis::list_scans;

/// A step of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WritePhase {
    /// Adds a last column with a hash of each row's partition.
    HashPartitions,
    /// Turns rows into files, and returns one description of each.
    WriteFiles,
    /// Commits all those files, and returns the number of rows.
    Commit,
    /// Gives rows the columns of a temporary table.
    ShapeRows,
    /// Reads the saved rows that the splits of an opaque scan name. The runner gets their URLs.
    ReadSavedRows,
    /// Turns all rows of a `DELETE`, an `UPDATE` or a `MERGE` into those of a batch's log, in one task.
    LogChanges,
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
    /// Returns an operator that runs in the tasks of `input`, and whose rows have `schema`.
    pub fn create_row_plan(
        phase: WritePhase,
        plan: Bytes,
        input: PlanRef,
        schema: SchemaRef,
    ) -> PlanRef {
        OperatorExec::create_plan(Self { phase, is_partitioned: false, plan }, vec![input], schema)
    }

    /// Returns this operator with `phase` above `input`.
    pub fn create_plan(&self, phase: WritePhase, input: PlanRef) -> PlanRef {
        let fields = match phase {
            WritePhase::HashPartitions => [
                &input.schema().fields()[..],
                &[Field::new("partition_hash", DataType::Int64, false).into()],
            ]
            .concat(),
            WritePhase::ShapeRows | WritePhase::ReadSavedRows | WritePhase::LogChanges => {
                input.schema().fields().to_vec()
            }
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
        let input = match self.phase {
            WritePhase::ReadSavedRows => {
                let splits = list_scans(&inputs[0]).flat_map(|scan| scan.get_splits());
                let urls = Arc::new(StringArray::from_iter_values(splits.map(|it| &it.url)));
                stream::iter([Ok(RecordBatch::try_from_iter([("url", urls as ArrayRef)])?)]).boxed()
            }
            _ => inputs[0].execute(0, Arc::clone(&context))?.boxed(),
        };
        runner.0(self, input, schema, context)
    }
}

impl fmt::Display for WriteOperator {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.phase {
            WritePhase::ReadSavedRows => write!(formatter, "SavedRowsExec"),
            phase => write!(formatter, "WriteExec: {phase:?}"),
        }
    }
}
