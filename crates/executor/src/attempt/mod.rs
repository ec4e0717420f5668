//! Loads the inputs of one attempt, and hands its pipelines to the compute pool.

pub(crate) mod concurrency;
pub(crate) mod fragments;
pub(crate) mod pipeline;
pub(crate) mod planning;
pub(crate) mod resources;
pub(crate) mod reuse;
mod scan_filters;
pub(crate) mod stage;
#[cfg(feature = "stragglers")]
pub(crate) mod stragglers;
pub(crate) mod task_time;
pub(crate) mod wakeups;

use std::any::Any;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::aggregates::AggregateExec;
use futures::FutureExt;
use futures::future::try_join_all;
use itertools::Itertools;
use shoal_core::{
    Assignment, AttemptError, AttemptPhase, ErrorKind, InputMode, InputOutputs, OutputSummary,
    QueryAccount, Resource, StageIndex, TaskIndex,
};
use shoal_planner::{
    BucketRule, Exchange, Fragment, PlanRef, RowSource, TaskDescriptor, is_deterministic,
};
use shoal_scan::{ReadCounter, Split, TableScanExec};

use crate::attempt::pipeline::{Pipeline, Source, run_pipelines};
use crate::attempt::resources::AttemptResources;
use crate::attempt::reuse::AttemptReuse;
use crate::attempt::stage::{LeafScope, PreparedStage, Template, list_leaves};
use crate::attempt::task_time::record_task_cpu_time;
use crate::memory::{SizeLimits, create_reservation};
use crate::operators::list_states::ListStates;
use crate::operators::pacing::BatchSizeLowered;
use crate::operators::sorted_percentiles::has_percentiles;
use crate::pool::run_queue::QueryShare;
use crate::result::upload::Uploader;
use crate::shuffle::output::{ALL_BUCKETS, BucketRange};
use crate::shuffle::writer::{OutputMemory, OutputWriter, Partitioner};
use crate::store::{QueryEntry, StoredOutput};
use crate::{Executor, convert_failure, find_cause, wrap_error};

/// How soon an attempt that reaches no preemption point reports that its query was stopped.
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A pipeline reads buckets of about this decoded size. As codes they then fit the CPU's caches.
const PIPELINE_BYTES: u64 = 8 << 20;

pub(crate) async fn run_attempt(
    executor: &Executor,
    query: &QueryEntry,
    assignment: &Assignment,
    on_loaded: impl FnOnce() + Send,
    on_wait: &(dyn Fn(bool) + Sync),
) -> Result<OutputSummary, AttemptError> {
    let (account, &Assignment { priority, user, .. }) = (&query.memory.account, assignment);
    let share = query.share.get_or_init(|| {
        account.apply_limits(priority.class, &executor.get_limits(priority.class, user));
        executor.pool.create_share(Arc::clone(account), priority, user)
    });
    let input_reservation = create_reservation("a shuffled input", &query.memory.operators);
    let attempt = Attempt { executor, query, share, assignment, on_wait, input_reservation };
    // The future has tens of kilobytes, which each enclosing one would copy on the stack.
    let run = Box::pin(attempt.run_with_restarts(on_loaded));
    tokio::select! {
        biased;
        cause = wait_for_stop(account) => Err(cause.into()),
        outcome = Arc::clone(account).poll_in_scope(run) => outcome,
    }
}

pub(crate) async fn wait_for_stop(account: &QueryAccount) -> shoal_core::Error {
    loop {
        if let Some(cause) = account.get_stop_cause() {
            return cause.clone();
        }
        tokio::time::sleep(STOP_CHECK_INTERVAL).await;
    }
}

struct Attempt<'a> {
    executor: &'a Executor,
    query: &'a QueryEntry,
    share: &'a Arc<QueryShare>,
    assignment: &'a Assignment,
    on_wait: &'a (dyn Fn(bool) + Sync),
    /// Covers the partitioned inputs, unless they are streamed.
    input_reservation: MemoryReservation,
}

impl Attempt<'_> {
    async fn run_with_restarts(
        &self,
        on_loaded: impl FnOnce(),
    ) -> Result<OutputSummary, AttemptError> {
        let (mut on_loaded, mut is_alone) = (Some(on_loaded), false);
        loop {
            let phase = self.query.memory.account.enter_phase(AttemptPhase::AwaitingMemory);
            let turn = self.query.concurrency.acquire_turn(is_alone).await;
            drop(phase);
            let can_share = !self.query.has_exhausted_memory.load(Relaxed);
            let run =
                self.run(can_share, is_alone, || on_loaded.take().map_or((), |notify| notify()));
            let outcome = tokio::select! {
                biased;
                () = self.query.concurrency.wait_for_interruption(), if turn.is_right() => {
                    self.input_reservation.free();
                    continue;
                }
                outcome = AssertUnwindSafe(run).catch_unwind() => outcome,
            };
            let error = match outcome {
                Ok(Ok(summary)) => return Ok(summary),
                Ok(Err(error)) => error,
                Err(panic) => describe_panic(&*panic),
            };
            if let Some(cause) = self.query.memory.account.get_stop_cause() {
                return Err(cause.clone().into());
            }
            if find_cause::<BatchSizeLowered>(&error).is_some() {
                continue;
            }
            match convert_failure(error) {
                // Another attempt was cancelled while it ran a build that this one shares.
                AttemptError::Failed(error) if error.kind == ErrorKind::Cancelled => {}
                // Neither a shared hash table nor the heap of a top-N can spill, so the query
                // continues without them.
                AttemptError::Failed(error)
                    if error.kind == ErrorKind::OutOfMemory && can_share =>
                {
                    self.query.has_exhausted_memory.store(true, Relaxed);
                }
                // The query's other attempts may have held the memory.
                AttemptError::Failed(error)
                    if error.kind == ErrorKind::OutOfMemory && !is_alone =>
                {
                    is_alone = true;
                }
                failure => return Err(failure),
            }
        }
    }

    async fn run(
        &self,
        can_share_builds: bool,
        is_alone: bool,
        on_loaded: impl FnOnce(),
    ) -> Result<OutputSummary> {
        let Self { executor, query, share, assignment, on_wait, input_reservation } = self;
        let stage_key = (assignment.stage, assignment.fingerprint);
        let shared = query.open_stage(stage_key);
        let stage = shared.get_or_try_init(|| self.decode_stage()).await?;
        let PreparedStage { fragment, template, attempts, .. } = stage;
        let mut tasks: Vec<_> =
            assignment.descriptors.iter().map(|it| TaskDescriptor::decode(it)).try_collect()?;
        let leaves = self.restrict_leaves(stage, &mut tasks).await?;
        let mut reuse = AttemptReuse::new(executor, assignment, &tasks);
        let read_counter = ReadCounter::default();
        let leaves = assign_splits(leaves, tasks, &read_counter);
        let memory = &executor.store.memory;
        let mut phase = query.memory.account.enter_phase(AttemptPhase::AwaitingMemory);
        let _permit = memory
            .acquire_permit(
                assignment.query_id,
                assignment.priority.class,
                self.estimate_memory(fragment, &leaves),
            )
            .await;
        let activity = query.concurrency.activate_attempt();
        phase.set_phase(AttemptPhase::LoadingInput);
        let loading_started_at = std::time::Instant::now();
        let input_bytes = self.measure_inputs(InputMode::Partitioned) as usize;
        if input_bytes <= self.get_limits().input_bytes {
            _ = input_reservation.try_resize(input_bytes);
        }
        // The attempt's own reads do not wait for those that the stage shares.
        let (template, inputs) = futures::try_join!(
            template.get_or_try_init(|| self.load_template(fragment)),
            self.load_inputs(fragment, &leaves, is_alone, &mut reuse),
        )?;
        // A first run would take the node's memory before it is refused, because a list cannot spill.
        let memory_limit_bytes = query.memory.account.get_limit(Resource::WorkingMemory);
        let can_share_builds = can_share_builds
            && !(input_bytes as u64 > memory_limit_bytes / 2 && has_percentiles(&fragment.plan));
        let pipelines = (inputs.into_iter())
            .map(|input| {
                input
                    .complete(fragment, |leaves| template.create_pipeline(leaves, can_share_builds))
            })
            .collect::<Result<_>>()?;
        on_loaded();
        let input_time = loading_started_at.elapsed();
        phase.set_phase(AttemptPhase::Computing);

        let is_input_streamed = input_reservation.size() < input_bytes;
        let resources = AttemptResources::new(executor, &query.memory, is_input_streamed);
        let writer = OutputWriter::new(
            fragment.bucket_count,
            memory.limits.chunk_bytes,
            Some(OutputMemory::new(&query.memory)),
            Arc::clone(&query.spill_file),
        )
        .with_digest(fragment.result_schema.is_none() && !is_deterministic(&fragment.plan));
        let context = resources.create_context(
            &executor.context,
            &query.memory,
            Some(assignment.query_id),
        )?;
        let uploader = (fragment.result_schema.clone())
            .map(|schema| Uploader::new(executor, assignment.query_id, query, schema));
        let list_states = ListStates::from_plan(&fragment.plan);
        let compute = run_pipelines(pipelines, list_states, context, writer, uploader);
        let compute = AssertUnwindSafe(compute).catch_unwind().inspect(|_| drop(activity));
        #[cfg(feature = "stragglers")]
        let compute = crate::attempt::stragglers::inject_straggler(assignment.attempt_id, compute);
        let compute = record_task_cpu_time(assignment, attempts.clone().run_attempt(compute));
        let report_wait = |is_waiting| {
            if !assignment.descriptors.is_empty() {
                on_wait(is_waiting);
            }
        };
        let job = executor.pool.run_observed_job(Arc::clone(share), compute, report_wait);
        let (outcome, compute_time) = job.await;
        let written = outcome
            .unwrap_or_else(|panic| Err(describe_panic(&*panic)))
            // The template would repeat the error of a shared build or a lost input to every retry.
            .inspect_err(|_| query.remove_stage(stage_key))?;
        let summary = OutputSummary {
            bucket_bytes: written.output.estimate_bucket_bytes(fragment.bucket_count),
            row_count: written.output.get_row_count(),
            digest: written.digest,
            compute_time,
            input_time,
            row_limit: fragment.row_limit,
            spilled_bytes: written.spilled_bytes + resources.spilled_bytes.load(Relaxed),
            peak_memory_bytes: query.memory.account.get_peak_memory_bytes(),
            reads: read_counter.get_counts(),
            hot_key_count: resources.hot_keys.key_count.load(Relaxed),
            hot_row_count: resources.hot_keys.row_count.load(Relaxed),
        };
        query.insert_output(assignment.attempt_id, StoredOutput::new(written));
        reuse.start_publication();
        Ok(summary)
    }

    async fn decode_stage(&self) -> Result<PreparedStage> {
        let fragment = self.executor.fragments.decode_fragment(&self.assignment.fragment)?;
        let (template, restricted_scan, attempts) = Default::default();
        Ok(PreparedStage { fragment, template, restricted_scan, attempts })
    }

    /// Returns the leaves that read the inputs of `tasks`. If the small build side of a join restricts
    /// their scan, it removes the splits that cannot match.
    async fn restrict_leaves(
        &self,
        stage: &PreparedStage,
        tasks: &mut [TaskDescriptor],
    ) -> Result<Vec<PlanRef>> {
        let plan = &stage.fragment.plan;
        let leaves = list_leaves(plan, LeafScope::Attempt);
        let filters = scan_filters::list_filters(plan, &leaves, self.assignment, tasks);
        let scan = leaves.first().and_then(|leaf| leaf.downcast_ref::<TableScanExec>());
        let Some(scan) = scan.filter(|_| !filters.is_empty()) else { return Ok(leaves) };
        let _phase = self.query.memory.account.enter_phase(AttemptPhase::LoadingInput);
        let template =
            stage.template.get_or_try_init(|| self.load_template(&stage.fragment)).await?;
        let restrict = || {
            scan_filters::restrict_scan(
                scan.clone(),
                &filters,
                plan,
                &template.leaves,
                &self.executor.context,
            )
        };
        let scan = stage.restricted_scan.get_or_init(restrict).await;
        tasks
            .iter_mut()
            .for_each(|task| task.splits.retain(|split| scan.may_match_partition(split)));
        Ok(vec![Arc::new(scan.clone())])
    }

    /// A scan holds compressed columns and a few decoded batches, and unless it aggregates them,
    /// a chunk of output. Shuffled rows are held as they arrive, in an operator, and as output.
    ///
    /// An uncached scan also keeps its decoded columns until a cache takes them. They are counted
    /// only on a node that has no room for them on every thread.
    fn estimate_memory(&self, fragment: &Fragment, leaves: &[PlanRef]) -> u64 {
        let scans = leaves.iter().filter_map(|leaf| leaf.downcast_ref::<TableScanExec>());
        let scanned_bytes: u64 = scans
            .flat_map(|scan| scan.get_splits().iter().map(|split| scan.estimate_cost_bytes(split)))
            .sum();
        let broadcast_limit_bytes = self.get_limits().broadcast_bytes as u64;
        let broadcast_bytes = self.measure_inputs(InputMode::Broadcast);
        let unshared_bytes =
            if broadcast_bytes > broadcast_limit_bytes { broadcast_bytes } else { 0 };
        let scan_bytes = if self.get_limits().is_memory_constrained() {
            scanned_bytes.saturating_mul(2)
        } else if fragment.plan.is::<AggregateExec>() {
            scanned_bytes / 2
        } else {
            scanned_bytes
        };
        let shuffled_bytes = self.measure_inputs(InputMode::Partitioned) + unshared_bytes;
        scan_bytes.saturating_add(3 * shuffled_bytes)
    }

    fn get_limits(&self) -> SizeLimits {
        self.executor.store.memory.limits.restrict_to_query(&self.query.memory.account)
    }

    fn measure_inputs(&self, mode: InputMode) -> u64 {
        let inputs = self.assignment.inputs.iter().filter(|input| input.mode == mode);
        inputs.map(|input| input.size_bytes).sum()
    }

    async fn load_template(&self, fragment: &Fragment) -> Result<Template> {
        let reservation = create_reservation("a broadcast input", &self.query.memory.operators);
        let leaves = list_leaves(&fragment.plan, LeafScope::Stage);
        let leaves = self.load_leaves(&leaves, &[ALL_BUCKETS], Some(&reservation)).await?;
        let batch_sizes = self.query.open_batch_sizes(self.assignment.stage);
        Template::new(&fragment.plan, leaves, reservation, &batch_sizes)
    }

    /// If it `separates_buckets`, an operator holds the rows of only one at a time.
    async fn load_inputs(
        &self,
        fragment: &Fragment,
        leaves: &[PlanRef],
        separates_buckets: bool,
        reuse: &mut AttemptReuse<'_>,
    ) -> Result<Vec<Pipeline<Source>>> {
        let load_input = async |buckets: &[BucketRange], partitioner| {
            let source = Source::Leaves(self.load_leaves(leaves, buckets, None).await?);
            Ok::<_, DataFusionError>(Pipeline { source, partitioner })
        };
        let runs = merge_consecutive_buckets(&self.assignment.tasks);
        let partitioner = match fragment.bucket_rule {
            BucketRule::Hash if fragment.bucket_count == 1 => Partitioner::Fixed(0),
            BucketRule::Hash => Partitioner::Hash { keys: fragment.keys.clone(), seed: 0 },
            BucketRule::LastColumn | BucketRule::DistinctValues => Partitioner::LastColumn,
            BucketRule::Task => {
                let load_run =
                    async |run: BucketRange| load_input(&[run], Partitioner::Fixed(run.0)).await;
                return try_join_all(runs.into_iter().map(load_run)).await;
            }
        };
        let reads_only_buckets =
            !leaves.is_empty() && leaves.iter().all(|leaf| Exchange::from_plan(leaf).is_some());
        let has_one_leaf =
            leaves.len() == 1 && list_leaves(&fragment.plan, LeafScope::Stage).is_empty();
        if reads_only_buckets && (separates_buckets || has_one_leaf) {
            let tasks = &self.assignment.tasks;
            let pipeline_count = match separates_buckets {
                true => tasks.len(),
                false => (self.measure_inputs(InputMode::Partitioned) / PIPELINE_BYTES) as usize,
            };
            let load_buckets = async |buckets| {
                load_input(&merge_consecutive_buckets(buckets), partitioner.clone()).await
            };
            let groups = tasks.chunks(tasks.len().div_ceil(pipeline_count.max(1)).max(1));
            return try_join_all(groups.map(load_buckets)).await;
        }
        let scan = leaves.first().and_then(|leaf| leaf.downcast_ref::<TableScanExec>());
        let Some((scan, fragment_key)) = scan.zip(fragment.cache_key) else {
            return Ok(vec![load_input(&runs, partitioner).await?]);
        };
        let results = reuse.load_results(&fragment.plan, fragment_key, scan).await?;
        Ok(vec![Pipeline { source: Source::Results(results), partitioner }])
    }

    /// Loads `leaves` concurrently. Those that the stage shares have a `shared_reservation`.
    async fn load_leaves(
        &self,
        leaves: &[PlanRef],
        buckets: &[BucketRange],
        shared_reservation: Option<&MemoryReservation>,
    ) -> Result<Vec<PlanRef>> {
        let load_leaf = async |leaf: &PlanRef| -> Result<PlanRef> {
            if let Some(scan) = leaf.downcast_ref::<TableScanExec>() {
                let loaded = scan.prefetch(&self.executor.scan).await;
                Ok(Arc::new(loaded.map_err(|error| DataFusionError::External(error.into()))?) as _)
            } else if let Some(exchange) = Exchange::from_plan(leaf) {
                let input = exchange.get_input();
                let rows = self.load_exchange(input.stage, buckets, shared_reservation).await?;
                Ok(Exchange::create_leaf(input, leaf.schema(), Some(rows)))
            } else {
                Ok(Arc::clone(leaf))
            }
        };
        try_join_all(leaves.iter().map(load_leaf)).await
    }

    async fn load_exchange(
        &self,
        stage: StageIndex,
        buckets: &[BucketRange],
        shared_reservation: Option<&MemoryReservation>,
    ) -> Result<RowSource> {
        let InputOutputs { outputs, size_bytes, .. } =
            (self.assignment.inputs.iter().find(|input| input.stage == stage)).ok_or_else(
                || internal_datafusion_err!("the assignment lacks input stage {stage}"),
            )?;
        let (size_bytes, limits) = (*size_bytes as usize, self.get_limits());
        let has_memory = match shared_reservation {
            Some(reservation) => {
                size_bytes <= limits.broadcast_bytes && reservation.try_grow(size_bytes).is_ok()
            }
            None => {
                self.measure_inputs(InputMode::Partitioned) == self.input_reservation.size() as u64
            }
        };
        let fetcher = self.executor.create_fetcher(self.assignment.query_id);
        Ok(if has_memory {
            fetcher.load_rows(outputs, buckets).await?
        } else {
            fetcher.stream_rows(outputs.clone(), buckets.to_vec())
        })
    }
}

/// Gives each scan among `leaves` the splits of `tasks`.
pub(crate) fn assign_splits(
    mut leaves: Vec<PlanRef>,
    tasks: Vec<TaskDescriptor>,
    read_counter: &ReadCounter,
) -> Vec<PlanRef> {
    let scans = leaves.iter_mut().filter(|leaf| leaf.is::<TableScanExec>()).collect_vec();
    let mut splits: Vec<Vec<Split>> = vec![Vec::new(); scans.len()];
    for task in tasks {
        splits[task.scan_index].extend(task.splits);
    }
    for (leaf, splits) in std::iter::zip(scans, splits) {
        if let Some(scan) = leaf.downcast_ref::<TableScanExec>() {
            *leaf = Arc::new(scan.with_splits(splits).with_read_counter(read_counter.clone()));
        }
    }
    leaves
}

fn merge_consecutive_buckets(buckets: &[TaskIndex]) -> Vec<BucketRange> {
    let runs = buckets.chunk_by(|previous, next| previous + 1 == *next);
    runs.map(|run| (run[0], run[0] + run.len() as u32)).collect()
}

fn describe_panic(panic: &(dyn Any + Send)) -> DataFusionError {
    wrap_error(shoal_core::Error::from_panic("a task", panic))
}
