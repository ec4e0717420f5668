//! Answers a query that keeps recurring on one node, from the rows that changed since its last run.
//!
//! 1. `recurrence` recognises the runs of one query, and decides whether to keep state for it.
//! 2. `graph` runs all stages of a run in this process, without tasks or shuffles. `jobs` decides when.
//! 3. `scan_stage` keeps the output of a stage that reads a scan, with the `row_sets` that it includes
//!    of that scan and of its `joined_tables`. It also follows its `joined_inputs` and `moving_bounds`.
//! 4. `consumer` adds the output of new rows to that of a stage, and subtracts that of removed ones: for
//!    an aggregate, through `reduction` and `extremes`. After a shuffle, it does so for the changed keys.
//! 5. `states` holds what the runs leave, and replicates it.
//!
//! The driver makes the answer a constant of its graph, so no graph refers to this state. After any
//! failure it runs the original graph instead, which also reports the query's own errors.

mod catch_ups;
mod consumer;
mod extremes;
mod file_sets;
mod graph;
mod hash_index;
mod jobs;
mod joined_inputs;
mod joined_tables;
mod keyed_rows;
mod list_order;
mod moving_bounds;
mod neighbors;
mod outputs;
mod prefetch;
mod recurrence;
mod reduction;
mod row_sets;
mod scan_stage;
mod states;

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use datafusion::common::{DataFusionError, Result};
use metrics::counter;
use shoal_core::{QueryGraph, QueryId, Resource, UserKey, WorkloadClass};

pub(crate) use self::file_sets::FileSet;
use self::graph::GraphRun;
use self::jobs::JobRunner;
use self::prefetch::{find_new_files, hold_files};
pub(crate) use self::recurrence::{GraphForm, RecurrenceTable, RecurringQuery};
use self::row_sets::ScanTooLarge;
pub(crate) use self::states::{StateReplica, StateStore, StateTransfer};
use crate::attempt::resources::AttemptResources;
use crate::attempt::task_time::observe_cpu_time;
use crate::attempt::wait_for_stop;
use crate::{Executor, find_cause, wrap_error};

/// Returns the result of `graph` and its compute time, and keeps its state for the next run of `query`.
pub(crate) async fn evaluate_graph(
    executor: &Arc<Executor>,
    states: &StateStore,
    query: &Arc<RecurringQuery>,
    (graph, files): (QueryGraph, FileSet),
    user: UserKey,
) -> Result<(RecordBatch, Duration)> {
    let Some(mut run) = query.start_run(files).await else {
        return Err(create_fallback_error("another run ends too late, or has later snapshots"));
    };
    let started_at = Instant::now();
    let account_id = QueryId(rand::random());
    let _lease = executor.open_account(account_id, WorkloadClass::Dashboard, user);
    let entry = executor.store.open_query(account_id);
    let account = Arc::clone(&entry.memory.account);
    let context = AttemptResources::new(executor, &entry.memory, false).create_context(
        &executor.context,
        &entry.memory,
        None,
    )?;

    let new_files = find_new_files(executor, &graph, &run.find_new_files())?;

    // A run that fails or is dropped leaves no state.
    let earlier = states.take_state(query.state_key).unwrap_or_default();
    let jobs = Arc::new(JobRunner::new(Arc::clone(executor), Arc::clone(&account), user, &run));
    let evaluation = GraphRun::new(Arc::clone(&jobs), context, earlier).run_graph(graph);
    let total_time = Arc::clone(&run.cpu_time);
    let evaluation = observe_cpu_time(evaluation, move |time| *total_time.lock() += time);
    let outcome = tokio::select! {
        outcome = jobs.run_evaluation(&mut run, evaluation) => outcome.flatten(),
        outcome = Arc::clone(&account).poll_in_scope(hold_files(executor, new_files)) => outcome,
        cause = wait_for_stop(&account) => Err(wrap_error(cause)),
    };
    let cpu_time = *run.cpu_time.lock();
    let mode = if run.is_in_background() { "background" } else { "foreground" };
    let (key, elapsed_time) = (query.state_key as u32, started_at.elapsed());
    let is_first = run.is_first_run();
    tracing::debug!(key, mode, is_first, ?elapsed_time, ?cpu_time, "an incremental run has ended");
    counter!("shoal_incremental_runs_total", "mode" => mode).increment(1);
    counter!("shoal_incremental_cpu_microseconds_total", "mode" => mode)
        .increment(account.get_used(Resource::ComputeNanos) / 1000);
    if outcome.as_ref().is_err_and(|error| find_cause::<ScanTooLarge>(error).is_some()) {
        run.request_indexed_graph();
    }
    let (rows, state) = outcome.inspect_err(|_| states.remove_state(query.state_key))?;
    match run.record_success(cpu_time, state.is_reused()) {
        true => states.insert_state(query, state),
        false => states.remove_state(query.state_key),
    }
    Ok((rows, cpu_time))
}

/// Returns the error that sends a query back to its driver because of `cause`.
fn create_fallback_error(cause: &str) -> DataFusionError {
    DataFusionError::NotImplemented(cause.to_owned())
}
