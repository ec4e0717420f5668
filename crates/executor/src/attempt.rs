//! The load and compute phases of one attempt.

use std::any::Any;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::future::try_join_all;
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use shoal_core::{Assignment, AttemptError, Error, InputMode, OutputSummary, TaskIndex};
use shoal_planner::{ExchangeExec, Fragment, PlanRef, TaskDescriptor, cast_batch};
use shoal_scan::{Split, TableScanExec};
use tokio::sync::OnceCell;

use crate::output::{ALL_BUCKETS, BucketRange, Output, OutputWriter};
use crate::stage::{LeafScope, PreparedStage, Template, list_leaves};
use crate::store::{QueryEntry, StoredOutput};
use crate::yielding::add_yield_points;
use crate::{Executor, convert_failure};

type Result<T> = std::result::Result<T, AttemptError>;

pub(crate) async fn run_attempt(
    executor: &Executor,
    assignment: &Assignment,
    on_loaded: impl FnOnce() + Send,
) -> Result<OutputSummary> {
    let query = executor.store.open_query(assignment.query_id);
    let attempt = Attempt { executor, assignment };
    let outcome = (AssertUnwindSafe(attempt.run(&query, on_loaded)).catch_unwind().await)
        .unwrap_or_else(|panic| Err(describe_panic(&*panic).into()));
    if let Err(AttemptError::Failed(_)) = outcome {
        // A shared join build remembers its error, and would repeat it to every retry.
        query.remove_stage((assignment.stage, assignment.fingerprint));
    }
    outcome
}

struct Attempt<'a> {
    executor: &'a Executor,
    assignment: &'a Assignment,
}

impl Attempt<'_> {
    async fn run(&self, query: &QueryEntry, on_loaded: impl FnOnce()) -> Result<OutputSummary> {
        let shared = query.open_stage((self.assignment.stage, self.assignment.fingerprint));
        let stage = shared.get_or_try_init(|| self.decode_stage()).await?;
        // The attempt's own reads do not wait for those that the stage shares.
        let input_reservation = self.create_reservation("shuffle input");
        let (template, leaves) = futures::try_join!(
            stage.template.get_or_try_init(|| self.load_template(&stage.fragment)),
            self.load_leaves(&stage.fragment.plan, LeafScope::Attempt, &input_reservation),
        )?;
        let pipeline = template.create_pipeline(leaves).map_err(convert_failure)?;
        on_loaded();

        let Fragment { keys, bucket_count, .. } = &stage.fragment;
        let reservation = self.create_reservation("stored output");
        let writer = OutputWriter::new(keys.clone(), *bucket_count, reservation);
        let compute = run_pipeline(pipeline, Arc::clone(&self.executor.context), writer);
        let (result, compute_time) =
            self.executor.pool.spawn(self.assignment.priority, compute).await;
        let (output, reservation) = result.map_err(convert_failure)?;
        let summary = OutputSummary {
            bucket_bytes: output.estimate_bucket_bytes(*bucket_count),
            row_count: output.get_row_count(),
            compute_time,
            ..OutputSummary::default()
        };
        query.insert_output(self.assignment.attempt_id, StoredOutput::new(output, reservation));
        Ok(summary)
    }

    async fn decode_stage(&self) -> Result<PreparedStage> {
        let fragment = Fragment::decode(&self.assignment.fragment, &self.executor.context);
        Ok(PreparedStage {
            fragment: fragment.map_err(convert_failure)?,
            template: OnceCell::new(),
        })
    }

    async fn load_template(&self, fragment: &Fragment) -> Result<Template> {
        let reservation = self.create_reservation("broadcast input");
        let leaves = self.load_leaves(&fragment.plan, LeafScope::Stage, &reservation).await?;
        Template::new(&fragment.plan, leaves, reservation).map_err(convert_failure)
    }

    /// Loads the leaves of `scope` concurrently, and returns them in pre-order.
    async fn load_leaves(
        &self,
        plan: &PlanRef,
        scope: LeafScope,
        reservation: &MemoryReservation,
    ) -> Result<Vec<PlanRef>> {
        let mut leaves = list_leaves(plan, scope);
        if scope == LeafScope::Attempt {
            self.assign_splits(&mut leaves)?;
        }
        try_join_all(leaves.into_iter().map(|leaf| self.load_leaf(leaf, reservation))).await
    }

    /// Gives each scan among `leaves` the splits of this attempt's tasks.
    fn assign_splits(&self, leaves: &mut [PlanRef]) -> Result<()> {
        let scans = leaves.iter_mut().filter(|leaf| leaf.is::<TableScanExec>()).collect_vec();
        let mut splits: Vec<Vec<Split>> = vec![Vec::new(); scans.len()];
        for descriptor in &self.assignment.descriptors {
            let task = TaskDescriptor::decode(descriptor).map_err(convert_failure)?;
            splits[task.scan_index].push(task.split);
        }
        for (leaf, splits) in std::iter::zip(scans, splits) {
            if let Some(scan) = leaf.downcast_ref::<TableScanExec>() {
                *leaf = Arc::new(scan.with_splits(splits));
            }
        }
        Ok(())
    }

    async fn load_leaf(&self, leaf: PlanRef, reservation: &MemoryReservation) -> Result<PlanRef> {
        if let Some(scan) = leaf.downcast_ref::<TableScanExec>() {
            Ok(Arc::new(scan.prefetch(&self.executor.scan).await?))
        } else if let Some(exchange) = leaf.downcast_ref::<ExchangeExec>() {
            Ok(Arc::new(self.load_exchange(exchange, reservation).await?))
        } else {
            Ok(leaf)
        }
    }

    async fn load_exchange(
        &self,
        exchange: &ExchangeExec,
        reservation: &MemoryReservation,
    ) -> Result<ExchangeExec> {
        let Assignment { query_id, tasks, inputs, .. } = self.assignment;
        let stage = exchange.get_input().stage;
        let input = (inputs.iter().find(|input| input.stage == stage))
            .ok_or_else(|| Error::internal(format!("the assignment lacks input stage {stage}")))?;
        let buckets = match input.mode {
            InputMode::Partitioned => merge_consecutive_buckets(tasks),
            InputMode::Broadcast => vec![ALL_BUCKETS],
        };
        let fetcher = &self.executor.fetcher;
        let batches = fetcher.fetch_rows(*query_id, &input.outputs, &buckets, reservation).await?;
        Ok(exchange.with_batches(batches.into()))
    }

    fn create_reservation(&self, name: &str) -> MemoryReservation {
        MemoryConsumer::new(name).register(self.executor.context.memory_pool())
    }
}

async fn run_pipeline(
    pipeline: PlanRef,
    context: Arc<TaskContext>,
    mut writer: OutputWriter,
) -> datafusion::common::Result<(Output, MemoryReservation)> {
    let schema = pipeline.schema();
    let mut batches = add_yield_points(pipeline.execute(0, context)?);
    // The stream holds what it needs. The plan would keep inputs that it has already consumed.
    drop(pipeline);
    while let Some(batch) = batches.try_next().await? {
        writer.write_batch(cast_batch(batch, &schema)?)?;
    }
    drop(batches);
    writer.finish()
}

fn merge_consecutive_buckets(buckets: &[TaskIndex]) -> Vec<BucketRange> {
    let runs = buckets.chunk_by(|previous, next| previous + 1 == *next);
    runs.map(|run| (run[0], run[0] + run.len() as u32)).collect()
}

fn describe_panic(panic: &(dyn Any + Send)) -> Error {
    let message = (panic.downcast_ref::<&str>().copied())
        .or_else(|| panic.downcast_ref::<String>().map(String::as_str));
    Error::internal(format!("a task panicked: {}", message.unwrap_or("no message")))
}
