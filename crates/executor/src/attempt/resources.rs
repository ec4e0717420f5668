//! What the operators of one attempt find in their [`TaskContext`].

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::prelude::SessionConfig;
use shoal_planner::HotKeyCounters;

use crate::Executor;
use crate::memory::QueryMemory;
use crate::operators::spill_files::create_disk_manager;
use crate::shuffle::spill::SpillFile;
use crate::shuffle::writer::OutputWriter;

/// An extension of the session configuration.
pub(crate) struct AttemptResources {
    spill_directory: Arc<Path>,
    spill_budget: Arc<dyn MemoryPool>,
    chunk_bytes: usize,
    /// Whether the shuffled input is too large to load.
    pub(crate) is_input_streamed: bool,
    pub(crate) spilled_bytes: AtomicU64,
    pub(crate) hot_keys: Arc<HotKeyCounters>,
    write_runner: Option<Arc<shoal_planner::WriteRunner>>,
}

impl AttemptResources {
    pub(crate) fn new(
        executor: &Executor,
        memory: &QueryMemory,
        is_input_streamed: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            spill_directory: Arc::clone(&executor.store.spill_directory),
            spill_budget: Arc::clone(&memory.spill_files),
            chunk_bytes: executor.store.memory.limits.chunk_bytes,
            is_input_streamed,
            spilled_bytes: AtomicU64::new(0),
            hot_keys: Arc::default(),
            write_runner: executor.write_runner.get().cloned(),
        })
    }

    /// Returns `node_context` with these resources and the query's memory pool.
    pub(crate) fn create_context(
        self: &Arc<Self>,
        node_context: &TaskContext,
        memory: &QueryMemory,
        query_id: Option<shoal_core::QueryId>,
    ) -> Result<Arc<TaskContext>> {
        let mut config = (node_context.session_config().clone())
            .with_extension(Arc::clone(self))
            .with_extension(Arc::clone(&self.hot_keys));
        if let Some((runner, query_id)) = self.write_runner.clone().zip(query_id) {
            config = config.with_extension(runner).with_extension(Arc::new(query_id));
        }
        let memory_pool = Arc::clone(&memory.operators);
        let (directory, budget) =
            (Arc::clone(&self.spill_directory), Arc::clone(&self.spill_budget));
        let disk_manager = Arc::new(create_disk_manager(directory, budget)?);
        let runtime = RuntimeEnv {
            memory_pool,
            disk_manager,
            ..RuntimeEnv::clone(&node_context.runtime_env())
        };
        Ok(create_operator_context(config, Arc::new(runtime)))
    }

    pub(crate) fn find(context: &TaskContext) -> Result<Arc<Self>> {
        (context.session_config().get_extension())
            .ok_or_else(|| internal_datafusion_err!("the TaskContext has no AttemptResources"))
    }

    /// Returns a writer that keeps no rows in memory, and that has a spill file of its own.
    pub(crate) fn create_disk_writer(&self, bucket_count: u32) -> OutputWriter {
        let file = SpillFile::new(Arc::clone(&self.spill_directory), &self.spill_budget);
        OutputWriter::new(bucket_count, self.chunk_bytes, None, file)
    }
}

/// Returns a context without the function registries, which are large and which only decoding needs.
pub(crate) fn create_operator_context(
    config: SessionConfig,
    runtime: Arc<RuntimeEnv>,
) -> Arc<TaskContext> {
    let (session_id, scalar, higher_order, aggregate, window) = Default::default();
    Arc::new(TaskContext::new(
        None,
        session_id,
        config,
        scalar,
        higher_order,
        aggregate,
        window,
        runtime,
    ))
}
