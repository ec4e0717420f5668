//! Runs each stage of a graph as one batch of all its tasks, from its state if it has one.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::unnest::UnnestExec;
use futures::future::BoxFuture;
use itertools::Itertools;
use metrics::counter;
use rustc_hash::FxHashMap;
use shoal_core::{
    InputMode, PlanChoice, QueryGraph, Stage, StageIndex, StageInput, Tasks, TestSwitch,
};
use shoal_planner::{
    BucketRule, Exchange, Fragment, JoinedInput, PlanRef, TaskDescriptor, cast_batch,
    compute_digest, hash_fragment, list_joined_inputs, separate_joined_tables, trace_scan_column,
};
use shoal_scan::{
    ReadCounter, TableScanExec, declare_ranges, narrow_struct_columns, remove_pruning_columns,
    separate_row_sets,
};
use xxhash_rust::xxh3::xxh3_128;

use super::consumer::{Consumer, ConsumerState};
use super::create_fallback_error;
use super::hash_index::KeyHash;
use super::jobs::JobRunner;
use super::joined_inputs::FollowedInput;
use super::joined_tables::JoinedTables;
use super::keyed_rows::{KeyHashes, KeyedRows};
use super::list_order::ListOrder;
use super::moving_bounds::MovingBounds;
use super::outputs::{InlinedShuffle, KeyedOutput, StageOutputs, list_probe_path};
use super::reduction::ExtremeRecovery;
use super::scan_stage::{ScanStage, ScanState};
use crate::attempt::assign_splits;
use crate::attempt::stage::{LeafScope, list_leaves};
use crate::shuffle::message::{decode_message, encode_message};
use crate::shuffle::packing::decode_page;

/// A stage that keeps no state reads all its rows in each run, on one thread.
const MAX_STATELESS_ROW_COUNT: u64 = 2 << 20;
/// A smaller shuffled input is processed whole in less time than its changes.
const MIN_KEYED_INPUT_BYTES: usize = 128 << 10;
/// The rows of a changed key are processed twice, and indexed.
const MIN_INPUT_BYTES_PER_CHANGED_BYTE: usize = 3;

/// What one run of a query leaves for the next. Each state has its stage, and a key that names all
/// that its output depends on, apart from the rows whose changes it follows.
#[derive(Default)]
pub(super) struct GraphState {
    scans: Vec<(StageIndex, u128, ScanState)>,
    /// Each has the values of its [`MovingBounds`].
    consumers: FxHashMap<(StageIndex, u128), (ConsumerState, Vec<i64>)>,
    /// The rows of the scans whose state the run has found, and of the others.
    row_counts: [u64; 2],
}

impl GraphState {
    /// Returns whether the run has found a state for most of its rows.
    pub(super) fn is_reused(&self) -> bool {
        self.row_counts[0] > 2 * self.row_counts[1]
    }

    /// Returns a copy without the consumers' states, which those of the scans determine.
    pub(super) fn copy_scans(&self) -> Self {
        Self { scans: self.scans.clone(), ..Self::default() }
    }

    /// Encodes what [`Self::copy_scans`] copies.
    pub(super) fn encode_scans(&self) -> Result<Bytes> {
        let scans = self.scans.iter().map(|(stage, key, it)| Ok((stage, key, it.encode_state()?)));
        encode_message([], &scans.collect::<Result<Vec<_>>>()?)
    }

    pub(super) fn decode_scans(encoded: Bytes) -> Result<Self> {
        let (_, scans): (_, Vec<(_, _, _)>) = decode_message(encoded)?;
        let scans = scans
            .into_iter()
            .map(|(stage, key, it)| Ok((stage, key, ScanState::decode_state(it)?)));
        Ok(Self { scans: scans.collect::<Result<_>>()?, ..Self::default() })
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.scans.iter().map(|(.., state)| state.get_memory_bytes()).sum::<usize>()
            + self.consumers.values().map(|(state, _)| state.rows.get_memory_bytes()).sum::<usize>()
    }
}

pub(super) struct GraphRun {
    jobs: Arc<JobRunner>,
    context: Arc<TaskContext>,
    earlier: GraphState,
    is_first_run: bool,
    state: GraphState,
    outputs: StageOutputs,
}

/// A stage of the graph, decoded.
struct DecodedStage {
    index: StageIndex,
    inputs: Vec<StageInput>,
    bucket_rule: BucketRule,
    list_order: ListOrder,
    plan: PlanRef,
    /// The columns by which the output is shuffled, or by which a join reads its broadcast.
    key_columns: Option<Vec<usize>>,
    /// Whether the output has several buckets.
    is_shuffled: bool,
    tasks: Vec<TaskDescriptor>,
    shuffle: Option<InlinedShuffle>,
}

enum Output {
    Rows(Vec<RecordBatch>),
    Keyed(KeyedOutput),
}

impl DecodedStage {
    fn create_output(
        &self,
        state_key: u128,
        parts: Vec<KeyedRows>,
        changes: Option<(Vec<KeyedRows>, Vec<KeyHash>)>,
    ) -> KeyedOutput {
        let column_count = self.plan.schema().fields().len();
        KeyedOutput { state_key, column_count, is_shuffled: self.is_shuffled, parts, changes }
    }

    /// Keeps `output` by its keys, if the stage's readers have the same.
    fn wrap_output(&self, consumer: &Consumer, output: KeyedOutput) -> Result<Output> {
        Ok(match self.key_columns.as_ref().is_some_and(|keys| consumer.has_keys(keys)) {
            true => Output::Keyed(output),
            false => Output::Rows(output.list_batches()?),
        })
    }
}

/// Returns whether `stage` is a scan that is not reduced.
fn can_inline(stage: &Stage) -> bool {
    matches!(stage.tasks, Tasks::Scan(_)) && !stage.is_reducing
}

/// Returns whether the output of `operator` for each row of its last input is independent of the others.
fn is_row_operator(operator: &PlanRef) -> bool {
    operator.is::<TableScanExec>()
        || operator.is::<FilterExec>()
        || operator.is::<ProjectionExec>()
        || operator.is::<UnnestExec>()
        || operator.is::<HashJoinExec>()
        || operator.is::<NestedLoopJoinExec>()
        || operator.is::<CrossJoinExec>()
}

impl GraphRun {
    pub(super) fn new(
        jobs: Arc<JobRunner>,
        context: Arc<TaskContext>,
        earlier: GraphState,
    ) -> Self {
        let outputs = StageOutputs::new(Arc::clone(&context));
        let is_first_run = earlier.scans.is_empty();
        Self { jobs, context, earlier, is_first_run, state: GraphState::default(), outputs }
    }

    pub(super) async fn run_graph(
        mut self,
        graph: QueryGraph,
    ) -> Result<(RecordBatch, GraphState)> {
        let mut row_counts = FxHashMap::default();
        loop {
            let choice = graph.choose_plan(|stage| row_counts.get(&stage).copied());
            let (PlanChoice::Measure(root) | PlanChoice::Result(root)) = choice;
            for (is_in_plan, index) in graph.mark_plan_stages(root).into_iter().zip(0..) {
                // A scan that is not reduced waits for its consumer, which may inline it.
                let is_deferred = can_inline(&graph.stages[index as usize]);
                if is_in_plan && !self.outputs.has_output(index) && (index == root || !is_deferred)
                {
                    self.run_stage(&graph, index).await?;
                }
            }
            let rows = self.outputs.read_rows(root)?;
            if choice == PlanChoice::Result(root) {
                let schema = rows[0].schema();
                let rows: Vec<_> =
                    rows.iter().map(|it| cast_batch(it.clone(), &schema)).try_collect()?;
                return Ok((concat_batches(&schema, &rows)?, self.state));
            }
            row_counts.insert(root, rows.iter().map(|batch| batch.num_rows() as u64).sum());
        }
    }

    fn decode_stage(&self, graph: &QueryGraph, index: StageIndex) -> Result<DecodedStage> {
        let stage = &graph.stages[index as usize];
        let decode_fragment =
            |it: &Stage| self.jobs.executor.fragments.decode_generic(&it.fragment);
        let Fragment { plan, keys, bucket_rule, bucket_count, .. } = decode_fragment(stage)?;
        let all_plans = graph.stages.iter().map(|it| Ok(decode_fragment(it)?.plan));
        let list_order = ListOrder::from_plans(&plan, all_plans)?;
        let tasks: Vec<_> = match &stage.tasks {
            Tasks::Scan(tasks) => {
                tasks.iter().map(|it| TaskDescriptor::decode(&it.descriptor)).try_collect()?
            }
            Tasks::Buckets(_) => Vec::new(),
        };
        let is_hashed = bucket_rule == BucketRule::Hash && !keys.is_empty();
        let has_indexed_rows = tasks.iter().any(|task| task.reuse.rows.is_some());
        let key_columns = keys.iter().map(|key| key.downcast_ref().map(Column::index));
        let key_columns =
            key_columns.collect::<Option<_>>().filter(|_| is_hashed && !has_indexed_rows);
        Ok(DecodedStage {
            index,
            inputs: stage.list_data_inputs().copied().collect(),
            plan: narrow_struct_columns(plan)?,
            bucket_rule,
            list_order,
            key_columns,
            is_shuffled: bucket_count > 1,
            tasks,
            shuffle: None,
        })
    }

    /// Returns `consumer` with the scan of its only shuffled input in place of their shuffle, if that shuffle is
    /// by an integer column of the scan.
    fn inline_input(
        &self,
        graph: &QueryGraph,
        consumer: &DecodedStage,
    ) -> Result<Option<DecodedStage>> {
        let (shuffled, mut inputs): (Vec<_>, Vec<_>) =
            consumer.inputs.iter().partition(|it| it.mode == InputMode::Partitioned);
        let [input @ StageInput { stage, .. }] = shuffled[..] else {
            return Ok(None);
        };
        if !can_inline(&graph.stages[stage as usize])
            || list_leaves(&consumer.plan, LeafScope::Attempt).len() != 1
            || list_probe_path(&consumer.plan).pop().and_then(Exchange::from_plan).is_none()
        {
            return Ok(None);
        }
        let producer = self.decode_stage(graph, stage)?;
        let find_key = |&column_index: &usize| {
            let (scan, key_index) = trace_scan_column(&producer.plan, column_index)?;
            let is_integer =
                scan.get_spec().schema.field(key_index).data_type().is_signed_integer();
            (is_integer && scan.get_splits().is_empty()).then_some((key_index, column_index))
        };
        let Some((key_index, output_key_index)) = producer
            .key_columns
            .iter()
            .flatten()
            .find_map(find_key)
            .filter(|_| producer.is_shuffled)
        else {
            return Ok(None);
        };
        let replace_exchange = |operator: PlanRef| {
            Ok(match Exchange::from_plan(&operator).filter(|it| it.get_input() == input) {
                Some(_) => Transformed::yes(Arc::clone(&producer.plan)),
                None => Transformed::no(operator),
            })
        };
        inputs.extend(&producer.inputs);
        Ok(Some(DecodedStage {
            index: consumer.index,
            inputs,
            is_shuffled: consumer.is_shuffled,
            plan: Arc::clone(&consumer.plan).transform_up(replace_exchange).data()?,
            list_order: consumer.list_order,
            key_columns: consumer.key_columns.clone(),
            shuffle: Some(InlinedShuffle {
                input,
                key_index,
                output_key_index,
                producer_depth: list_probe_path(&producer.plan).len(),
            }),
            ..producer
        }))
    }

    async fn run_stage(&mut self, graph: &QueryGraph, index: StageIndex) -> Result<()> {
        let stage = self.decode_stage(graph, index)?;
        let mut output = match self.inline_input(graph, &stage)? {
            Some(inlined) => {
                self.run_inputs(graph, &inlined).await?;
                self.update_scan(&inlined).await?
            }
            None => None,
        };
        if output.is_none() {
            self.run_inputs(graph, &stage).await?;
            output = match graph.stages[index as usize].tasks {
                Tasks::Scan(_) => self.update_scan(&stage).await?,
                Tasks::Buckets(_) => self.update_consumer(&stage).await?,
            };
        }
        let (schema, bucket_rule, mut batches) =
            (stage.plan.schema(), stage.bucket_rule, Vec::new());
        for rows in stage.tasks.iter().filter_map(|task| task.reuse.rows.clone()) {
            batches.extend(decode_page::<()>(rows)?.0);
        }
        batches.extend(match output {
            Some(Output::Keyed(output)) => {
                self.outputs.insert_keyed_output(index, output);
                return Ok(());
            }
            Some(Output::Rows(rows)) => rows,
            None => self.run_whole_input(&declare_ranges(stage.plan)?, stage.tasks).await?,
        });
        if batches.is_empty() {
            batches.push(RecordBatch::new_empty(schema));
        }
        match bucket_rule {
            BucketRule::LastColumn => batches.iter_mut().for_each(|batch| {
                batch.remove_column(batch.num_columns() - 1);
            }),
            BucketRule::Hash | BucketRule::Task | BucketRule::DistinctValues => {}
        }
        self.outputs.insert_rows(index, batches)
    }

    /// Runs the deferred inputs of `stage`.
    fn run_inputs<'a>(
        &'a mut self,
        graph: &'a QueryGraph,
        stage: &'a DecodedStage,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for input in &stage.inputs {
                if !self.outputs.has_output(input.stage) {
                    self.run_stage(graph, input.stage).await?;
                }
            }
            Ok(())
        })
    }

    /// Returns the output of a stage that reads splits from its updated state, unless it can have none.
    async fn update_scan(&mut self, stage: &DecodedStage) -> Result<Option<Output>> {
        let leaves = list_leaves(&stage.plan, LeafScope::Attempt);
        if !matches!(&leaves[..], [leaf] if leaf.is::<TableScanExec>()) {
            return Ok(None);
        }
        let (plan, reader) = separate_row_sets(Arc::clone(&stage.plan))?;
        let leaf = list_leaves(&plan, LeafScope::Attempt).remove(0);
        if !list_probe_path(&plan).pop().is_some_and(|it| Arc::ptr_eq(it, &leaf)) {
            return Ok(None);
        }
        let scan: &TableScanExec = leaf.downcast_ref().expect("the leaf is still a scan");
        let (plan, tables) = separate_joined_tables(&plan)?;
        let identify_scan = |leaf: &PlanRef| match leaf.downcast_ref::<TableScanExec>()? {
            other if Arc::ptr_eq(other.get_spec(), scan.get_spec()) => Some(None),
            other => tables.iter().position(|table| table.has_scan(other)).map(Some),
        };
        let (inputs, bounds) =
            (list_joined_inputs(&plan, scan), MovingBounds::new(&plan, &identify_scan)?);
        let consumer = self.create_scan_consumer(stage, &plan)?;
        let state_key = self.derive_state_key(stage, &bounds.remove_values(&plan)?, &inputs)?;
        let Some((consumer, state_key)) = consumer.zip(state_key) else { return Ok(None) };
        // Two stages may differ only in their time ranges, and a plan may gain or lose a stage.
        let candidates = self.earlier.scans.iter().enumerate().filter(|(_, it)| it.1 == state_key);
        let position = candidates.min_by_key(|(_, it)| it.0 != stage.index).map(|it| it.0);
        let earlier = position.map(|position| self.earlier.scans.remove(position));
        let has_state = earlier.is_some();
        let earlier_parts =
            earlier.as_ref().filter(|it| it.0 == stage.index).map(|it| it.2.copy_parts());
        let earlier_consumer = match earlier.as_ref().filter(|it| it.2.bounds != bounds.values) {
            Some((.., state)) => {
                let consumer = self
                    .create_scan_consumer(stage, &bounds.replace_values(&plan, &state.bounds)?)?;
                Some(consumer.ok_or_else(|| create_fallback_error("the earlier plan differs"))?)
            }
            None => None,
        };

        let inputs = inputs.into_iter().map(|input| FollowedInput::new(input, &self.outputs));
        let inputs: Vec<_> = inputs.try_collect()?;
        let run = ScanStage {
            outputs: &self.outputs,
            consumer: &consumer,
            earlier_consumer: earlier_consumer.as_ref().unwrap_or(&consumer),
            bounds: &bounds,
            key_columns: stage.key_columns.as_deref(),
            scan,
            reader: &reader,
            shuffle: stage.shuffle,
            is_first_run: self.is_first_run,
            joins: JoinedTables {
                tables: &tables,
                inputs: &inputs,
                scan_context: &self.jobs.executor.scan,
                context: &self.context,
                jobs: &self.jobs,
            },
        };
        let (splits, mut changed) =
            (stage.tasks.iter().flat_map(|it| &it.splits).collect(), Vec::new());
        let state = run
            .update_state(earlier.map(|it| it.2).unwrap_or_default(), splits, &mut changed)
            .await?;
        let splits = stage.tasks.iter().flat_map(|task| &task.splits);
        let row_count = splits.map(|split| split.row_count).fold(0, u64::saturating_add);
        // A partition of an output that is not invertible is small, and is expected to be discarded.
        let is_discarded =
            state.has_discarded && (consumer.is_invertible() || stage.shuffle.is_some());
        let total = &mut self.state.row_counts[usize::from(!has_state || is_discarded)];
        *total = total.saturating_add(row_count);
        let changes = earlier_parts.map(|parts| (parts, changed));
        let mut output = stage.create_output(state_key, state.copy_parts(), changes);
        let output = match &consumer {
            Consumer::TopRows { .. } => {
                let mut rows = Vec::new();
                for part in state.list_outputs() {
                    rows.extend(
                        consumer.read_top_rows(part, &self.context).await?.into_iter().flatten(),
                    );
                }
                Output::Rows(rows)
            }
            Consumer::Groups(reduction) if output.parts.iter().all(KeyedRows::is_empty) => {
                output.parts = vec![reduction.create_rows()];
                output.parts[0].insert_rows(run.reduce_no_rows(&state).await?)?;
                Output::Rows(output.list_batches()?)
            }
            _ => stage.wrap_output(&consumer, output)?,
        };
        self.state.scans.push((stage.index, state_key, state));
        Ok(Some(output))
    }

    /// Returns `None` unless the output of `plan` for some rows, or for some keys of an inlined shuffle,
    /// is independent of the others.
    fn create_scan_consumer(
        &self,
        stage: &DecodedStage,
        plan: &PlanRef,
    ) -> Result<Option<Consumer>> {
        // An inlined shuffle has one partition, which is too large to compute again.
        let extremes =
            stage.shuffle.map_or(ExtremeRecovery::Recompute, |_| ExtremeRecovery::Ranking);
        let consumer =
            Consumer::new(plan, stage.list_order, extremes, &self.jobs.executor.context)?;
        Ok(consumer.filter(|consumer| match consumer {
            Consumer::Rows(plan) => {
                stage.shuffle.is_some() || list_probe_path(plan).into_iter().all(is_row_operator)
            }
            Consumer::Groups(_) | Consumer::TopRows { .. } => true,
        }))
    }

    /// The same for a stage that reads buckets.
    async fn update_consumer(&mut self, stage: &DecodedStage) -> Result<Option<Output>> {
        let inputs = stage.inputs.iter().filter(|it| it.mode == InputMode::Partitioned);
        let Some(inputs): Option<Vec<_>> = inputs
            .map(|it| self.outputs.get_keyed_output(it.stage).filter(|it| it.is_shuffled))
            .collect()
        else {
            return Ok(None);
        };
        let input_bytes: usize =
            inputs.iter().flat_map(|it| &it.parts).map(KeyedRows::measure_rows).sum();
        let is_forced = TestSwitch::ForceIncremental.is_enabled();
        if inputs.is_empty() || input_bytes < MIN_KEYED_INPUT_BYTES && !is_forced {
            return Ok(None);
        }
        let Some(consumer) = Consumer::new(
            &stage.plan,
            stage.list_order,
            ExtremeRecovery::Recompute,
            &self.jobs.executor.context,
        )?
        else {
            return Ok(None);
        };
        let identify_input = |leaf: &PlanRef| {
            let input = Exchange::from_plan(leaf)?.get_input();
            (input.mode == InputMode::Partitioned).then_some(input.stage)
        };
        let plan = consumer.get_change_plan();
        let bounds = MovingBounds::new(plan, &identify_input)?;
        let generic_plan = bounds.remove_values(&consumer.create_initial_plan())?;
        let Some(state_key) = self.derive_state_key(stage, &generic_plan, &[])? else {
            return Ok(None);
        };

        let (mut updated, mut changes) = (None, None);
        let changed: Option<Vec<_>> =
            inputs.iter().map(|it| Some(&it.changes.as_ref()?.1)).collect();
        if let Some(changed) = changed {
            let earlier = self.earlier.consumers.remove(&(stage.index, state_key));
            let mut hashes = changed.into_iter().flatten().copied().collect_vec();
            let times = earlier.iter().flat_map(|(_, values)| bounds.list_changes(values));
            for ((input, column_index), range) in times {
                for part in self.outputs.get_keyed_output(input).iter().flat_map(|it| &it.parts) {
                    hashes.extend(part.hash_rows_in_range(column_index, &range)?);
                }
            }
            let (is_changed, hashes) = (!hashes.is_empty(), KeyHashes::from_iter(hashes));
            let parts = inputs.iter().flat_map(|it| &it.parts);
            let changed_bytes =
                parts.map(|it| it.measure_selected_rows(&hashes)).sum::<Result<usize>>()?;
            if changed_bytes * MIN_INPUT_BYTES_PER_CHANGED_BYTE > input_bytes && !is_forced {
                return Ok(None);
            } else if let Some((mut state, values)) = earlier {
                let (earlier_plan, mut rows) =
                    (bounds.replace_values(plan, &values)?, [Vec::new(), Vec::new()]);
                for (rows, is_later) in rows.iter_mut().zip([true, false]).filter(|_| is_changed) {
                    let plan = if is_later { plan } else { &earlier_plan };
                    let leaves = self.outputs.load_keyed_leaves(plan, |input| {
                        let earlier = input.changes.as_ref().filter(|_| !is_later).map(|it| &it.0);
                        input.select_rows(earlier.unwrap_or(&input.parts), &hashes)
                    })?;
                    *rows = self.outputs.run_plan(plan, leaves).await?;
                }
                let (earlier, mut changed) = (state.rows.clone(), Vec::new());
                if consumer.update_state(&mut state, rows, &mut changed, &self.context).await? {
                    counter!("shoal_incremental_consumers_total").increment(1);
                    (updated, changes) = (Some(state), Some((vec![earlier], changed)));
                }
            }
        }
        let state = match updated {
            Some(state) => state,
            None => {
                let rows = self.outputs.run_keyed_plan(&consumer.create_initial_plan()).await?;
                let mut state = consumer.create_state(stage.key_columns.as_deref());
                consumer.add_rows(&mut state, rows, &mut Vec::new(), &self.context).await?;
                state
            }
        };

        let output = stage.create_output(state_key, vec![state.rows.clone()], changes);
        let output = match consumer.read_top_rows(&state, &self.context).await? {
            Some(rows) => Output::Rows(rows),
            // An aggregate may emit totals for no rows.
            None if state.rows.is_empty() && matches!(consumer, Consumer::Groups(_)) => {
                return Ok(None);
            }
            None => stage.wrap_output(&consumer, output)?,
        };
        self.state.consumers.insert((stage.index, state_key), (state, bounds.values));
        Ok(Some(output))
    }

    /// Hashes `plan` with its remaining files, the rows of its broadcast inputs other than `followed`, and
    /// the state keys of its other inputs.
    fn derive_state_key(
        &self,
        stage: &DecodedStage,
        plan: &PlanRef,
        followed: &[JoinedInput],
    ) -> Result<Option<u128>> {
        let Some(plan_hash) = hash_fragment(&remove_pruning_columns(Arc::clone(plan))?)? else {
            return Ok(None);
        };
        let keys = format!("{:?}", (stage.shuffle.map(|it| it.key_index), &stage.key_columns));
        let mut hashes = vec![plan_hash, xxh3_128(keys.as_bytes())];
        for input in
            stage.inputs.iter().filter(|it| followed.iter().all(|other| other.stage != it.stage))
        {
            let keyed = self.outputs.get_keyed_output(input.stage);
            if let Some(output) = keyed.filter(|_| input.mode == InputMode::Partitioned) {
                hashes.push(output.state_key);
                continue;
            }
            let rows = self.outputs.read_rows(input.stage)?;
            let mut digests = rows.iter().map(|it| compute_digest(it, &[0, it.num_rows() as u32]));
            let Some(digest) = digests.fold_options(0, u64::wrapping_add) else { return Ok(None) };
            hashes.push(digest.into());
        }
        Ok(Some(xxh3_128(&hashes.into_iter().flat_map(u128::to_le_bytes).collect_vec())))
    }

    async fn run_whole_input(
        &self,
        plan: &PlanRef,
        tasks: Vec<TaskDescriptor>,
    ) -> Result<Vec<RecordBatch>> {
        let row_counts = tasks.iter().flat_map(|task| &task.splits).map(|split| split.row_count);
        if row_counts.fold(0, u64::saturating_add) > MAX_STATELESS_ROW_COUNT {
            return Err(create_fallback_error("a large scan is not reduced by its stage"));
        }
        let leaves =
            assign_splits(list_leaves(plan, LeafScope::Attempt), tasks, &ReadCounter::default());
        let leaves = self.outputs.load_leaves(leaves)?;
        self.outputs.run_plan(plan, leaves).await
    }
}
