//! The DataFusion configuration and functions that planning and execution share.

use std::sync::{Arc, LazyLock};

use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, SessionStateBuilder, TaskContext};
use datafusion::prelude::SessionConfig;
use shoal_core::TestSwitch;

use crate::optimize::rules;

/// The size of record batches under [`TestSwitch::TinyTasks`]. No bitmap word is this long.
const TINY_BATCH_ROW_COUNT: usize = 13;

/// Built once per process. A clone shares the function registries and the rule lists.
static SHARED_STATE: LazyLock<SessionState> = LazyLock::new(|| {
    let builder = SessionStateBuilder::new().with_config(create_session_config());
    let mut builder = builder
        .with_default_features()
        .with_analyzer_rules(rules::create_analyzer_rules())
        .with_optimizer_rules(rules::create_logical_rules())
        .with_physical_optimizer_rules(rules::create_physical_rules());
    *builder.scalar_functions() = Some(shoal_functions::create_functions());
    *builder.aggregate_functions() = Some(shoal_functions::create_aggregates());
    builder
        .window_functions()
        .get_or_insert_default()
        .push(shoal_functions::window::create_function());
    builder.build()
});

pub(crate) fn get_shared_state() -> &'static SessionState {
    &SHARED_STATE
}

/// Returns the configuration under which a plan stays correct when it is cut into fragments that
/// run in different processes.
pub fn create_session_config() -> SessionConfig {
    let mut config = SessionConfig::new().with_create_default_catalog_and_schema(false);
    if TestSwitch::TinyTasks.is_enabled() {
        config = config.with_batch_size(TINY_BATCH_ROW_COUNT);
    }
    let options = config.options_mut();
    // Parallelism comes from tasks, so every plan has one partition.
    options.execution.target_partitions = 1;
    // The logical and the physical plan disagree on which expressions keep a column's field ID.
    options.execution.skip_physical_aggregate_schema_check = true;
    // This shares state between operators, which may end up in different stages.
    options.optimizer.enable_physical_uncorrelated_scalar_subquery = false;
    // A join that has a dynamic filter cannot swap its inputs, as splitting a plan may require.
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    config
}

/// Returns a context that has every function a plan may name, to decode and execute fragments.
///
/// It copies the function registries, so create one per memory pool and not one per task.
pub fn create_task_context(config: SessionConfig, runtime: Arc<RuntimeEnv>) -> TaskContext {
    TaskContext::from(get_shared_state()).with_session_config(config).with_runtime(runtime)
}
