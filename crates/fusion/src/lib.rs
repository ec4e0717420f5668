//! Runs the stage that dominates dashboards in one pass over cached vectors.
//!
//! That stage is a partial aggregate or a top-N sort, over filters, projections and broadcast
//! joins, over one scan. DataFusion copies the surviving rows at each of those operators, and
//! hashes every key. A [`FusedPipeline`] copies nothing: it narrows a selection, and indexes arrays
//! by codes.
//!
//! 1. `pipeline` rewrites the operators as expressions over the scan and the joined tables.
//! 2. `program` assigns each expression to the input on which it is cheapest to evaluate.
//! 3. For each segment, `rows` applies the filters and the joins (`join`). Then either `groups`
//!    gives each row its group and `accumulators` adds it, or `top_rows` keeps the best rows.
//!
//! `steps` has the operators for the stages that read such a stage's output.
//!
//! **It is only ever a shortcut.** It emits nothing until it has read all its input, and any error
//! means that the caller must run the original plan instead. Unsupported plans, unusual data and
//! errors that the query itself should report all take that one route.

mod accumulators;
mod content_hash;
mod dictionary;
mod group_index;
mod groups;
mod join;
mod keys;
mod output_rows;
mod pipeline;
mod program;
mod rows;
mod steps;
mod top_rows;

use std::pin::pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::ExecutionPlan;
use futures::{Stream, TryStreamExt};
use shoal_scan::{ScanContext, Segment, TableScanExec};
use shoal_vector::VectorBatch;

pub use crate::accumulators::{create_groups_accumulator, create_list_accumulator};
pub use crate::group_index::GroupIndex;
use crate::groups::GroupingSets;
pub use crate::join::{BatchJoin, BatchTable, BuildBlock, ProbeMarks, is_indexed_build};
use crate::join::{IndexReader, JoinTable};
use crate::output_rows::OutputRows;
use crate::program::{Operand, Program, Root};
use crate::rows::Rows;
pub use crate::steps::{PositionalFunction, VectorStep};
use crate::top_rows::TopRows;

/// Two equivalent plans of a build side, with their leaves loaded.
pub struct BuildSide {
    /// It has only DataFusion's operators, and is compiled if it is a pipeline over a scan.
    pub plan: Arc<dyn ExecutionPlan>,
    /// The build sides of the joins between the root of `plan` and its last leaf, lowest first.
    pub builds: Vec<BuildSide>,
    /// It runs if `plan` is not compiled.
    pub executable: Arc<dyn ExecutionPlan>,
}

/// A compiled stage and its join tables, which all attempts of the stage share on a node.
pub struct FusedPipeline {
    program: Program,
    tables: Arc<Vec<Option<Arc<JoinTable>>>>,
    _table_reservation: MemoryReservation,
}

impl FusedPipeline {
    /// Compiles `plan` and builds its join tables.
    ///
    /// `builds` are the build sides of the joins between the root of `plan`
    /// and its scan, lowest first. With a `cache_key`, which must determine the joins and their
    /// build sides, later queries reuse the tables.
    pub async fn prepare(
        plan: &Arc<dyn ExecutionPlan>,
        builds: &[BuildSide],
        cache_key: Option<u128>,
        context: &Arc<TaskContext>,
    ) -> Result<Self> {
        let program = Program::compile(plan)?;
        // Such a pipeline may be one of several parts of the fragment, each with other attributes.
        let cache_key = cache_key.filter(|_| !matches!(program.root, Root::Rows(_)));
        let reservation = MemoryConsumer::new("fused join tables").register(context.memory_pool());
        let scan = ScanContext::find(context)?;
        if let Some(tables) = cache_key.and_then(|key| scan.get_join_tables(key)) {
            return Ok(Self { program, tables, _table_reservation: reservation });
        }
        let tables = Arc::new(program.load_tables(builds, context, &reservation).await?);
        if let Some(key) = cache_key.filter(|_| !tables.is_empty()) {
            // This entry keeps a table alive after the table's own entry is evicted.
            let memory_bytes = tables.iter().flatten().map(|table| table.get_memory_bytes()).sum();
            scan.insert_join_tables(key, tables.clone(), memory_bytes);
        }
        Ok(Self { program, tables, _table_reservation: reservation })
    }

    /// Returns `scan` with a bound that [`Self::run`] tightens, if the plan is a top-N by its column.
    pub fn add_sort_bound(&self, scan: &TableScanExec) -> Option<TableScanExec> {
        let Root::Ranking(ranking) = &self.program.root else { return None };
        let Operand::Scan(key) = &ranking.first_key else { return None };
        Some(scan.with_sort_key(key.find_column_index()?, ranking.ordering.first().options))
    }

    /// Returns the output of the plan for `segments`, which are those of `scan`.
    pub async fn run(
        &self,
        context: &Arc<ScanContext>,
        scan: &TableScanExec,
        segments: impl Stream<Item = Result<Segment>>,
        reservation: &MemoryReservation,
    ) -> Result<Vec<RecordBatch>> {
        let Program { root, schema, .. } = &self.program;
        let reader = IndexReader::new(&self.program.joins, context, scan, reservation.new_empty());
        match root {
            Root::Aggregation(aggregation) => {
                self.fill_sink(
                    GroupingSets::new(aggregation, schema, reservation.new_empty()),
                    reader,
                    segments,
                    reservation,
                )
                .await
            }
            Root::Ranking(ranking) => {
                self.fill_sink(
                    TopRows::new(ranking, schema, scan.get_sort_bound()),
                    reader,
                    segments,
                    reservation,
                )
                .await
            }
            Root::Rows(_) => {
                let mut batches = Vec::new();
                let collect_rows = |rows: VectorBatch| {
                    let batch = rows.to_batch()?;
                    reservation.try_grow(batch.get_array_memory_size())?;
                    batches.push(batch);
                    Ok(())
                };
                self.stream_rows(context, scan, segments, reservation, collect_rows).await?;
                Ok(batches)
            }
        }
    }

    /// Like [`Self::run`], for a plan that only filters, joins and projects. It passes the output to
    /// `consume` as it is computed. After an error, the caller must discard those rows.
    pub async fn stream_rows(
        &self,
        context: &Arc<ScanContext>,
        scan: &TableScanExec,
        segments: impl Stream<Item = Result<Segment>>,
        reservation: &MemoryReservation,
        consume: impl FnMut(VectorBatch) -> Result<()>,
    ) -> Result<()> {
        let Program { root: Root::Rows(columns), schema, joins, .. } = &self.program else {
            return Err(create_fallback_error("the root reduces its rows"));
        };
        let reader = IndexReader::new(joins, context, scan, reservation.new_empty());
        let sink = OutputRows { columns, schema, consume };
        self.fill_sink(sink, reader, segments, &reservation.new_empty()).await.map(drop)
    }

    async fn fill_sink(
        &self,
        mut sink: impl Sink,
        mut reader: IndexReader<'_>,
        segments: impl Stream<Item = Result<Segment>>,
        reservation: &MemoryReservation,
    ) -> Result<Vec<RecordBatch>> {
        let mut segments = pin!(segments);
        while let Some(mut segment) = segments.try_next().await? {
            let Self { program, tables, .. } = self;
            program.filter.apply(reader.context, &mut segment)?;
            if segment.selection.is_empty() {
                continue;
            }
            let joined_rows = reader.load_joined_rows(&segment).await?;
            Rows::select(program, tables, &joined_rows, reader.context, &segment, &mut |rows| {
                sink.add_rows(rows)?;
                reservation.try_resize(sink.get_memory_bytes())
            })?;
        }
        sink.finish()
    }
}

/// The state of a stage's root operator in one attempt.
trait Sink {
    /// Adds the selected rows, of which there is at least one.
    fn add_rows(&mut self, rows: &mut Rows) -> Result<()>;

    fn get_memory_bytes(&self) -> usize;

    fn finish(self) -> Result<Vec<RecordBatch>>;
}

fn check_preemption() -> Result<()> {
    shoal_core::check_preemption().map_err(|error| DataFusionError::External(error.into()))
}

/// Returns the error that sends a stage back to DataFusion because of `cause`.
fn create_fallback_error(cause: &str) -> DataFusionError {
    DataFusionError::NotImplemented(cause.to_owned())
}
