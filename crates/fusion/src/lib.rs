//! Runs the stage that dominates dashboards in one pass over cached vectors.
//!
//! That stage is a partial aggregate over filters, projections and joins to small tables, over one
//! scan. DataFusion copies the surviving rows at each of those operators, and hashes every key.
//! A [`FusedAggregate`] copies nothing: it narrows a selection, and indexes arrays by codes.
//!
//! 1. `pipeline` rewrites the operators as expressions over the scan and the joined tables.
//! 2. `program` assigns each expression to the input on which it is cheapest to evaluate.
//! 3. For each segment, `rows` applies the filters and the joins (`join`), `groups` gives each row
//!    its group, and `accumulators` adds it.
//!
//! **It is only ever a shortcut.** It emits nothing until it has read all its input, and any error
//! means that the caller must run the original plan instead. Unsupported plans, unusual data and
//! errors that the query itself should report all take that one route.

mod accumulators;
mod groups;
mod join;
mod keys;
mod pipeline;
mod program;
mod rows;

use std::pin::pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::ExecutionPlan;
use futures::{Stream, TryStreamExt};
use shoal_scan::{ScanContext, Segment};

use crate::groups::Groups;
use crate::join::JoinTable;

use crate::program::Program;
use crate::rows::Rows;

/// A compiled stage and its join tables, which all attempts of the stage share on a node.
pub struct FusedAggregate {
    program: Program,
    tables: Vec<JoinTable>,
    _table_reservation: MemoryReservation,
}

impl FusedAggregate {
    /// Compiles `plan` and builds its join tables.
    ///
    /// `builds` are executable forms of the build sides of the joins between the root of `plan`
    /// and its scan, lowest first.
    pub async fn prepare(
        plan: &Arc<dyn ExecutionPlan>,
        builds: Vec<Arc<dyn ExecutionPlan>>,
        context: &Arc<TaskContext>,
    ) -> Result<Self> {
        let program = Program::compile(plan)?;
        let reservation = MemoryConsumer::new("fused join tables").register(context.memory_pool());
        let mut tables = Vec::new();
        for (join, build) in program.joins.iter().zip(builds) {
            tables.push(
                JoinTable::build(join, build.execute(0, context.clone())?, &reservation).await?,
            );
        }
        Ok(Self { program, tables, _table_reservation: reservation })
    }

    /// Aggregates `segments`, and returns the rows of the plan: group keys and partial states.
    pub async fn run(
        &self,
        scan: &ScanContext,
        segments: impl Stream<Item = Result<Segment>>,
        reservation: &MemoryReservation,
    ) -> Result<Vec<RecordBatch>> {
        let mut groups = Groups::new(&self.program)?;
        let mut segments = pin!(segments);
        while let Some(segment) = segments.try_next().await? {
            if let Some(rows) = Rows::select(&self.program, &self.tables, scan, segment)? {
                groups.add_rows(&rows)?;
                reservation.try_resize(groups.get_memory_bytes())?;
            }
        }
        groups.finish()
    }
}

/// Returns the error that sends a stage back to DataFusion because of `cause`.
fn decline(cause: &str) -> DataFusionError {
    DataFusionError::NotImplemented(cause.to_owned())
}
