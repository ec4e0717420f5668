//! A broadcast hash join outside a fused stage, whose table is built once on each node.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::check_preemption;
use shoal_fusion::{BatchJoin, BatchTable, BuildSide};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator, has_order};
use shoal_scan::TableScanExec;
use tokio::sync::OnceCell;

use crate::attempt::stage::replace_children;
use crate::batches::row_width::measure_widest_row;
use crate::operators::indexed_join::IndexedJoins;
use crate::operators::join::compile_batch_join;
use crate::operators::join_blocks::is_memory_error;
use crate::operators::pacing::{MAX_BATCH_BYTES, remove_pacing};
use crate::operators::vector_steps::VectorSteps;
use crate::wrap_error;

/// The builds of a template, by the address of their join.
#[derive(Default)]
pub(crate) struct SharedBuilds {
    tables: Mutex<FxHashMap<usize, Option<Arc<SharedBuild>>>>,
    pub(crate) indexed_joins: IndexedJoins,
}

pub(crate) struct SharedBuild {
    pub(crate) join: Arc<BatchJoin>,
    input: BuildSide,
    /// `None` if the rows are not supported.
    table: OnceCell<Option<SharedTable>>,
}

pub(crate) struct SharedTable {
    pub(crate) table: Arc<BatchTable>,
    /// No pace has measured the rows of a build side that was read as vectors.
    max_batch_size: usize,
    _reservation: MemoryReservation,
}

impl SharedBuilds {
    /// Returns an equivalent of `copy`, which is one attempt's copy of the template's `join`.
    pub(crate) fn wrap_join(
        &self,
        join: &PlanRef,
        copy: PlanRef,
        copy_build: impl FnOnce() -> Result<BuildSide>,
    ) -> Result<PlanRef> {
        let address = Arc::as_ptr(join).addr();
        // `copy_build` takes the lock too, if the build side has joins.
        let known = self.tables.lock().get(&address).cloned();
        let build = match known {
            Some(build) => build,
            None => {
                let is_unordered = !has_order(join) && join.fetch().is_none();
                // The table of a whole scan is cached, so its dictionaries are built once.
                let encodes_strings = VectorSteps::from_plan(copy.children()[1]).is_some()
                    && remove_pacing(join.children()[0])?.is::<TableScanExec>();
                let build =
                    match is_unordered.then(|| compile_batch_join(join, encodes_strings)).flatten()
                    {
                        Some(join) => Some(Arc::new(SharedBuild {
                            join,
                            input: copy_build()?,
                            table: OnceCell::new(),
                        })),
                        None => None,
                    };
                self.tables.lock().entry(address).or_insert(build).clone()
            }
        };
        let Some(build) = build else { return Ok(copy) };
        // A recursive query must find its work table among the children.
        let (probe, fallback) = (Arc::clone(copy.children()[1]), Arc::clone(join));
        let operator = SharedJoin { build: Arc::clone(&build), fallback };
        let executable = OperatorExec::create_replacement(operator, vec![probe], &copy);
        Ok(VectorSteps::wrap_join(build, executable))
    }
}

impl SharedBuild {
    /// Returns `None` if DataFusion must run the join.
    pub(crate) async fn load_table(
        &self,
        context: &Arc<TaskContext>,
    ) -> Result<Option<&SharedTable>> {
        let load_table = async || {
            let reservation = MemoryConsumer::new("a join table").register(context.memory_pool());
            let table = match self.join.load_table(&self.input, context, &reservation).await {
                // The attempt starts again, and spills.
                Err(error) if is_memory_error(&error) && self.join.skips_pairs() => {
                    return Err(error);
                }
                outcome => outcome,
            };
            let table =
                table.inspect_err(|cause| tracing::debug!(%cause, "DataFusion runs a join"));
            let share_table = |table: Arc<BatchTable>| {
                let row_bytes = measure_widest_row(&table.list_long_values());
                let max_batch_size = (MAX_BATCH_BYTES / row_bytes.max(1)).max(1);
                SharedTable { table, max_batch_size, _reservation: reservation }
            };
            // If this attempt was cancelled, the next one builds the table.
            check_preemption().map_err(wrap_error).map(|()| table.ok().map(share_table))
        };
        let table = self.table.get_or_try_init(load_table).await?;
        Ok(table.as_ref())
    }
}

#[derive(Clone)]
struct SharedJoin {
    build: Arc<SharedBuild>,
    /// The template's join. It also reports the errors of the build side.
    fallback: PlanRef,
}

impl SharedJoin {
    async fn start(self, probe: PlanRef, context: Arc<TaskContext>) -> Result<BatchStream> {
        let Some(shared) = self.build.load_table(&context).await? else {
            let children = vec![Arc::clone(self.fallback.children()[0]), probe];
            return Ok(replace_children(&self.fallback, children)?.execute(0, context)?.boxed());
        };
        let batch_size = context.session_config().batch_size().min(shared.max_batch_size);
        let probe = probe.execute(0, context)?.boxed();
        Ok(Arc::clone(&self.build.join).probe_table(
            Arc::clone(&shared.table),
            None,
            probe,
            batch_size,
        ))
    }
}

impl StreamOperator for SharedJoin {
    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(self.clone().start(Arc::clone(&inputs[0]), context).try_flatten_stream().boxed())
    }
}

impl fmt::Display for SharedJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SharedJoin")
    }
}
