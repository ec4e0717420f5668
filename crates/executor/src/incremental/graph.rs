//! Runs each stage of a graph as one batch of all its tasks, from its state if it has one.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use futures::future::BoxFuture;
use itertools::Itertools;
use metrics::counter;
use rustc_hash::FxHashMap;
use shoal_core::{
    InputMode, PlanChoice, QueryGraph, Stage, StageIndex, StageInput, Tasks, TestSwitch,
};
use shoal_planner::{
    BucketRule, Exchange, Fragment, PlanRef, TaskDescriptor, cast_batch, compute_digest,
    hash_fragment, separate_joined_tables, trace_scan_column,
};
use shoal_scan::{
    ReadCounter, TableScanExec, declare_ranges, narrow_struct_columns, remove_pruning_columns,
    separate_row_sets,
};
use xxhash_rust::xxh3::xxh3_128;

use super::consumer::{Consumer, ConsumerState};
use super::create_fallback_error;
use super::jobs::JobRunner;
use super::joined_tables::JoinedTables;
use super::keyed_rows::{KeyHashes, KeyedRows};
use super::list_order::ListOrder;
use super::outputs::{InlinedShuffle, KeyedOutput, StageOutputs, list_probe_path};
use super::reduction::Reduction;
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
    consumers: FxHashMap<(StageIndex, u128), ConsumerState>,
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
            + self.consumers.values().map(|state| state.rows.get_memory_bytes()).sum::<usize>()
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
    /// The columns whose hash assigns the output to several buckets, if there are such.
    key_columns: Option<Vec<usize>>,
    tasks: Vec<TaskDescriptor>,
    shuffle: Option<InlinedShuffle>,
}

enum Output {
    Rows(Vec<RecordBatch>),
    Keyed(KeyedOutput),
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
                let Stage { tasks, inputs, is_reducing, .. } = &graph.stages[index as usize];
                let is_deferred =
                    matches!(tasks, Tasks::Scan(_)) && inputs.is_empty() && !is_reducing;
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
        let is_hashed = bucket_rule == BucketRule::Hash && bucket_count > 1 && !keys.is_empty();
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
            tasks,
            shuffle: None,
        })
    }

    /// Returns `consumer` with the scan of its only input in place of their shuffle, if that shuffle is
    /// by an integer column of the scan.
    fn inline_input(
        &self,
        graph: &QueryGraph,
        consumer: &DecodedStage,
    ) -> Result<Option<DecodedStage>> {
        let [StageInput { stage, mode: InputMode::Partitioned }] = consumer.inputs[..] else {
            return Ok(None);
        };
        if self.outputs.has_output(stage)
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
        let Some((key_index, output_key_index)) =
            producer.key_columns.iter().flatten().find_map(find_key)
        else {
            return Ok(None);
        };
        let replace_exchange = |operator: PlanRef| {
            Ok(match Exchange::from_plan(&operator) {
                Some(_) => Transformed::yes(Arc::clone(&producer.plan)),
                None => Transformed::no(operator),
            })
        };
        Ok(Some(DecodedStage {
            index: consumer.index,
            plan: Arc::clone(&consumer.plan).transform_up(replace_exchange).data()?,
            list_order: consumer.list_order,
            key_columns: consumer.key_columns.clone(),
            shuffle: Some(InlinedShuffle {
                input: consumer.inputs[0],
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
            Some(inlined) => self.update_scan(&inlined).await?,
            None => None,
        };
        if output.is_none() {
            for input in &stage.inputs {
                if !self.outputs.has_output(input.stage) {
                    self.run_stage_boxed(graph, input.stage).await?;
                }
            }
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

    fn run_stage_boxed<'a>(
        &'a mut self,
        graph: &'a QueryGraph,
        index: StageIndex,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(self.run_stage(graph, index))
    }

    /// Returns the output of a stage that reads splits from its updated state, unless it can have none.
    async fn update_scan(&mut self, stage: &DecodedStage) -> Result<Option<Output>> {
        let leaves = list_leaves(&stage.plan, LeafScope::Attempt);
        if !matches!(&leaves[..], [leaf] if leaf.is::<TableScanExec>()) {
            return Ok(None);
        }
        let (plan, reader) = separate_row_sets(Arc::clone(&stage.plan))?;
        let scan = list_leaves(&plan, LeafScope::Attempt).remove(0);
        let (plan, tables) =
            match list_probe_path(&plan).pop().is_some_and(|leaf| Arc::ptr_eq(leaf, &scan)) {
                true => separate_joined_tables(&plan)?,
                false => (plan, Vec::new()),
            };
        let reduction = Reduction::new(&plan, stage.list_order, &self.jobs.executor.context)?;
        let Some((reduction, state_key)) = reduction.zip(self.derive_state_key(stage, &plan)?)
        else {
            return Ok(None);
        };
        // Two stages may differ only in their time ranges, and a plan may gain or lose a stage.
        let candidates = self.earlier.scans.iter().enumerate().filter(|(_, it)| it.1 == state_key);
        let position = candidates.min_by_key(|(_, it)| it.0 != stage.index).map(|it| it.0);
        let earlier = position.map(|position| self.earlier.scans.remove(position));
        let splits = stage.tasks.iter().flat_map(|task| &task.splits);
        let row_count = &mut self.state.row_counts[usize::from(earlier.is_none())];
        *row_count = splits.map(|split| split.row_count).fold(*row_count, u64::saturating_add);
        let earlier_parts =
            earlier.as_ref().filter(|it| it.0 == stage.index).map(|it| it.2.list_outputs());

        let run = ScanStage {
            outputs: &self.outputs,
            reduction: &reduction,
            scan: scan.downcast_ref().expect("the leaf is still a scan"),
            reader: &reader,
            shuffle: stage.shuffle,
            is_first_run: self.is_first_run,
            joins: JoinedTables {
                tables: &tables,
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
        let column_count = plan.schema().fields().len();
        let mut output =
            KeyedOutput { state_key, column_count, parts: state.list_outputs(), changes: None };
        let output = if output.parts.iter().all(KeyedRows::is_empty) {
            output.parts = vec![reduction.create_rows()];
            output.parts[0].insert_rows(run.reduce_no_rows(&state).await?)?;
            Output::Rows(output.list_batches()?)
        } else if stage.key_columns.as_ref().is_some_and(|keys| reduction.has_keys(keys)) {
            Output::Keyed(KeyedOutput { changes: earlier_parts.map(|it| (it, changed)), ..output })
        } else {
            Output::Rows(output.list_batches()?)
        };
        self.state.scans.push((stage.index, state_key, state));
        Ok(Some(output))
    }

    /// The same for a stage that reads buckets.
    async fn update_consumer(&mut self, stage: &DecodedStage) -> Result<Option<Output>> {
        let inputs = stage.inputs.iter().filter(|it| it.mode == InputMode::Partitioned);
        let Some(inputs): Option<Vec<_>> =
            inputs.map(|it| self.outputs.get_keyed_output(it.stage)).collect()
        else {
            return Ok(None);
        };
        let input_bytes: usize =
            inputs.iter().flat_map(|it| &it.parts).map(KeyedRows::measure_rows).sum();
        let is_forced = TestSwitch::ForceIncremental.is_enabled();
        if inputs.is_empty() || input_bytes < MIN_KEYED_INPUT_BYTES && !is_forced {
            return Ok(None);
        }
        let Some(consumer) =
            Consumer::new(&stage.plan, stage.list_order, &self.jobs.executor.context)?
        else {
            return Ok(None);
        };
        let Some(state_key) = self.derive_state_key(stage, &consumer.create_initial_plan())? else {
            return Ok(None);
        };
        let state_key = xxh3_128(format!("{state_key} {:?}", stage.key_columns).as_bytes());

        let (mut updated, mut changes) = (None, None);
        let changed: Option<Vec<_>> =
            inputs.iter().map(|it| Some(&it.changes.as_ref()?.1)).collect();
        if let Some(changed) = changed {
            let is_changed = changed.iter().any(|hashes| !hashes.is_empty());
            let hashes: KeyHashes = changed.into_iter().flatten().copied().collect();
            let parts = inputs.iter().flat_map(|it| &it.parts);
            let changed_bytes =
                parts.map(|it| it.measure_selected_rows(&hashes)).sum::<Result<usize>>()?;
            if changed_bytes * MIN_INPUT_BYTES_PER_CHANGED_BYTE > input_bytes && !is_forced {
                return Ok(None);
            } else if let Some(mut state) = self.earlier.consumers.remove(&(stage.index, state_key))
            {
                let (plan, mut rows) = (consumer.get_change_plan(), [Vec::new(), Vec::new()]);
                for (rows, is_later) in rows.iter_mut().zip([true, false]).filter(|_| is_changed) {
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
                consumer.create_state(rows, stage.key_columns.clone(), &self.context).await?
            }
        };

        let (column_count, parts) = (stage.plan.schema().fields().len(), vec![state.rows.clone()]);
        let output = KeyedOutput { state_key, column_count, parts, changes };
        let is_keyed = stage.key_columns.as_ref().is_some_and(|keys| match &consumer {
            Consumer::Groups(reduction) => reduction.has_keys(keys),
            Consumer::Rows(_) | Consumer::TopRows { .. } => true,
        });
        let output = match consumer.read_top_rows(&state, &self.context).await? {
            Some(rows) => Output::Rows(rows),
            // An aggregate may emit totals for no rows.
            None if state.rows.is_empty() && matches!(consumer, Consumer::Groups(_)) => {
                return Ok(None);
            }
            None if is_keyed => Output::Keyed(output),
            None => Output::Rows(output.list_batches()?),
        };
        self.state.consumers.insert((stage.index, state_key), state);
        Ok(Some(output))
    }

    /// Hashes `plan` with its remaining files, the rows of its broadcast inputs, and the state keys of
    /// its other inputs.
    fn derive_state_key(&self, stage: &DecodedStage, plan: &PlanRef) -> Result<Option<u128>> {
        let Some(plan_hash) = hash_fragment(&remove_pruning_columns(Arc::clone(plan))?)? else {
            return Ok(None);
        };
        let mut hashes =
            vec![plan_hash, stage.shuffle.map_or(u128::MAX, |it| it.key_index as u128)];
        for input in &stage.inputs {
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
