//! The outputs of the stages that have run, and the execution of plans over them.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::{InputMode, StageIndex, StageInput, TestSwitch};
use shoal_planner::{
    Exchange, OperatorExec, PlanRef, RowSource, measure_batch, specialize_operators,
};
use shoal_scan::{Split, TableScanExec};
use shoal_vector::{Vector, VectorBatch};

use super::hash_index::{KeyHash, get_bucket};
use super::keyed_rows::{KeyHashes, KeyedRows, hash_columns};
use super::reduction::collect_rows;
use crate::attempt::stage::{LeafScope, Template, list_leaves};
use crate::find_cause;
use crate::memory::create_reservation;
use crate::operators::fused_rows::RowAttempt;
use crate::operators::pacing::{BatchSizeLowered, BatchSizes};
use crate::pool::yielding::yield_between_batches;
use futures::{StreamExt, stream};

/// The operators on vectors take this many rows at once, mostly within the CPU's caches.
const BUCKET_ROW_COUNT: usize = 256 << 10;
const FORCED_BUCKET_ROW_COUNT: usize = 16 << 10;

pub(super) struct StageOutputs {
    context: Arc<TaskContext>,
    /// All the rows of a stage. Those of a [`KeyedOutput`] are added when they are first needed.
    rows: Mutex<FxHashMap<StageIndex, Arc<[RecordBatch]>>>,
    keyed: FxHashMap<StageIndex, KeyedOutput>,
    reservation: MemoryReservation,
}

/// A shuffle in whose place a plan has its producer, because it must see all rows of a key together,
/// as a window does.
#[derive(Clone, Copy)]
pub(super) struct InlinedShuffle {
    pub(super) input: StageInput,
    /// The key's column in the producer's scan.
    pub(super) key_index: usize,
    /// The same in its output.
    pub(super) output_key_index: usize,
    /// The length of the producer's [`list_probe_path`].
    pub(super) producer_depth: usize,
}

impl InlinedShuffle {
    /// Returns the operators of `plan` from its root down to the shuffle.
    pub(super) fn list_consumers<'a>(&self, plan: &'a PlanRef) -> Vec<&'a PlanRef> {
        let mut path = list_probe_path(plan);
        path.truncate(path.len() - self.producer_depth);
        path
    }

    fn find_producer<'a>(&self, plan: &'a PlanRef) -> &'a PlanRef {
        let path = list_probe_path(plan);
        path[path.len() - self.producer_depth]
    }
}

/// The rows of an [`InlinedShuffle`].
pub(super) struct ShuffledRows {
    pub(super) parts: Vec<VectorBatch>,
    reservation: MemoryReservation,
}

impl ShuffledRows {
    fn add_part(&mut self, rows: VectorBatch) -> Result<()> {
        self.reservation.try_grow(rows.get_memory_bytes())?;
        self.parts.push(rows);
        Ok(())
    }
}

/// The output of a stage whose state has its rows by the keys of its shuffle or its join.
pub(super) struct KeyedOutput {
    /// The key of that state.
    pub(super) state_key: u128,
    /// The output is this prefix of the stored columns.
    pub(super) column_count: usize,
    /// Whether its readers need together only the rows of one key. A broadcast also has a key.
    pub(super) is_shuffled: bool,
    pub(super) parts: Vec<KeyedRows>,
    /// The parts of the last run, and the hashes of all keys whose rows differ in them.
    pub(super) changes: Option<(Vec<KeyedRows>, Vec<KeyHash>)>,
}

impl KeyedOutput {
    pub(super) fn list_batches(&self) -> Result<Vec<RecordBatch>> {
        self.select_bucket(0, 1)?.iter().map(|rows| Ok(rows.to_batch()?)).collect()
    }

    /// Returns the rows of `parts` whose key has one of `hashes`.
    pub(super) fn select_rows(
        &self,
        parts: &[KeyedRows],
        hashes: &KeyHashes,
    ) -> Result<Vec<VectorBatch>> {
        self.project_rows(parts.iter().map(|part| part.select_rows(hashes)))
    }

    /// See [`KeyedRows::select_bucket`].
    fn select_bucket(&self, bucket: usize, bucket_count: usize) -> Result<Vec<VectorBatch>> {
        self.project_rows(self.parts.iter().map(|part| part.select_bucket(bucket, bucket_count)))
    }

    fn project_rows(
        &self,
        parts: impl Iterator<Item = Result<Vec<VectorBatch>>>,
    ) -> Result<Vec<VectorBatch>> {
        let indices = Vec::from_iter(0..self.column_count);
        let project_rows = |rows: Result<VectorBatch>| {
            let rows = rows?;
            let schema = Arc::new(rows.get_schema().project(&indices)?);
            let columns = rows.get_columns()[..self.column_count].to_vec();
            Ok(VectorBatch::try_new(schema, columns, rows.get_row_count())?)
        };
        parts.flatten_ok().map(project_rows).collect()
    }
}

impl StageOutputs {
    pub(super) fn new(context: Arc<TaskContext>) -> Self {
        let reservation = create_reservation("a stage's output", context.memory_pool());
        Self { context, rows: Mutex::default(), keyed: FxHashMap::default(), reservation }
    }

    pub(super) fn has_output(&self, stage: StageIndex) -> bool {
        self.keyed.contains_key(&stage) || self.rows.lock().contains_key(&stage)
    }

    pub(super) fn insert_rows(&self, stage: StageIndex, batches: Vec<RecordBatch>) -> Result<()> {
        self.reservation.try_grow(batches.iter().map(measure_batch).sum())?;
        self.rows.lock().insert(stage, batches.into());
        Ok(())
    }

    pub(super) fn insert_keyed_output(&mut self, stage: StageIndex, output: KeyedOutput) {
        self.keyed.insert(stage, output);
    }

    pub(super) fn get_keyed_output(&self, stage: StageIndex) -> Option<&KeyedOutput> {
        self.keyed.get(&stage)
    }

    /// Returns all rows of `stage`, which must have run.
    pub(super) fn read_rows(&self, stage: StageIndex) -> Result<Arc<[RecordBatch]>> {
        if !self.rows.lock().contains_key(&stage) {
            self.insert_rows(stage, self.keyed[&stage].list_batches()?)?;
        }
        Ok(Arc::clone(&self.rows.lock()[&stage]))
    }

    /// Gives each exchange among `leaves` that has none all rows of its stage.
    pub(super) fn load_leaves(&self, leaves: Vec<PlanRef>) -> Result<Vec<PlanRef>> {
        replace_exchanges(&leaves, |input| {
            // The operators above a shuffle are faster on codes.
            let is_coded =
                input.mode == InputMode::Partitioned && !TestSwitch::NoFusion.is_enabled();
            Ok(match self.keyed.get(&input.stage) {
                _ if !is_coded => RowSource::Loaded(self.read_rows(input.stage)?),
                Some(output) => RowSource::Coded(output.select_bucket(0, 1)?.into()),
                None => RowSource::Coded(
                    self.read_rows(input.stage)?.iter().map(encode_batch).try_collect()?,
                ),
            })
        })
    }

    /// Returns the leaves of `plan`, all of whose shuffled inputs are keyed, with the rows that
    /// `select_rows` returns for each of those.
    pub(super) fn load_keyed_leaves(
        &self,
        plan: &PlanRef,
        select_rows: impl Fn(&KeyedOutput) -> Result<Vec<VectorBatch>>,
    ) -> Result<Vec<PlanRef>> {
        replace_exchanges(&list_leaves(plan, LeafScope::Attempt), |input| {
            Ok(RowSource::Coded(select_rows(&self.keyed[&input.stage])?.into()))
        })
    }

    /// Returns the rows of `plan`, whose leaves of [`LeafScope::Attempt`] are the loaded `leaves`.
    pub(super) async fn run_plan(
        &self,
        plan: &PlanRef,
        leaves: Vec<PlanRef>,
    ) -> Result<Vec<RecordBatch>> {
        let batch_sizes = BatchSizes::default();
        loop {
            let pipeline = self.create_pipeline(plan, leaves.clone(), &batch_sizes)?;
            match collect_rows(pipeline, &self.context).await {
                Err(error) if find_cause::<BatchSizeLowered>(&error).is_some() => {}
                outcome => return outcome,
            }
        }
    }

    /// Returns the rows of `plan`, all of whose shuffled inputs are keyed, for each of their buckets.
    pub(super) async fn run_keyed_plan(&self, plan: &PlanRef) -> Result<Vec<RecordBatch>> {
        let leaves = list_leaves(plan, LeafScope::Attempt);
        let inputs = leaves.iter().filter_map(Exchange::from_plan).map(Exchange::get_input);
        let inputs = Vec::from_iter(inputs.map(|input| (input, &self.keyed[&input.stage])));
        let row_counts = inputs.iter().flat_map(|it| &it.1.parts).map(KeyedRows::count_rows);
        let (bucket_count, mut batches) = (count_buckets(row_counts.sum()), Vec::new());
        for bucket in 0..bucket_count {
            let leaves =
                self.load_keyed_leaves(plan, |it| it.select_bucket(bucket, bucket_count))?;
            batches.extend(self.run_plan(plan, leaves).await?);
        }
        Ok(batches)
    }

    /// Returns the rows at the point of `plan` where it has `shuffle` inlined, for the masked `splits`.
    /// They are vectors, on which the operators above are several times faster.
    pub(super) async fn run_producer(
        &self,
        plan: &PlanRef,
        splits: Vec<Split>,
        shuffle: InlinedShuffle,
    ) -> Result<ShuffledRows> {
        let mut rows =
            ShuffledRows { parts: Vec::new(), reservation: self.reservation.new_empty() };
        if splits.is_empty() {
            return Ok(rows);
        }
        let pipeline = self.create_pipeline(
            shuffle.find_producer(plan),
            vec![assign_probe_splits(plan, splits)],
            &BatchSizes::default(),
        )?;
        if let Some(attempt) = OperatorExec::<RowAttempt>::find_operator(&pipeline)
            && attempt.write_vectors(&self.context, |part| rows.add_part(part)).await?
        {
            return Ok(rows);
        }
        rows = ShuffledRows { parts: Vec::new(), reservation: self.reservation.new_empty() };
        for batch in collect_rows(pipeline, &self.context).await? {
            rows.add_part(encode_batch(&batch)?)?;
        }
        Ok(rows)
    }

    /// Returns the output of `plan` for the `parts` that [`Self::run_producer`] has returned.
    pub(super) async fn run_consumer(
        &self,
        plan: &PlanRef,
        parts: Vec<VectorBatch>,
        shuffle: InlinedShuffle,
    ) -> Result<Vec<RecordBatch>> {
        let producer = shuffle.find_producer(plan);
        let mut buckets =
            vec![Vec::new(); count_buckets(parts.iter().map(VectorBatch::get_row_count).sum())];
        let mut parts = yield_between_batches(stream::iter(parts).boxed());
        while let Some(rows) = parts.next().await {
            distribute_rows(rows, shuffle.output_key_index, &mut buckets)?;
        }
        let create_leaf = |rows| Exchange::create_leaf(shuffle.input, producer.schema(), rows);
        let replace_producer = |operator: PlanRef| {
            Ok(match Arc::ptr_eq(&operator, producer) {
                true => Transformed::yes(create_leaf(None)),
                false => Transformed::no(operator),
            })
        };
        let (plan, mut batches) =
            (Arc::clone(plan).transform_down(replace_producer).data()?, Vec::new());
        for rows in buckets {
            let leaf = create_leaf(Some(RowSource::Coded(rows.into())));
            batches.extend(self.run_plan(&plan, vec![leaf]).await?);
        }
        Ok(batches)
    }

    fn create_pipeline(
        &self,
        plan: &PlanRef,
        leaves: Vec<PlanRef>,
        batch_sizes: &BatchSizes,
    ) -> Result<PlanRef> {
        let plan = &specialize_operators(Arc::clone(plan))?;
        let shared = self.load_leaves(list_leaves(plan, LeafScope::Stage))?;
        let template = Template::new(plan, shared, self.reservation.new_empty(), batch_sizes)?;
        template.create_pipeline(leaves, true)
    }
}

fn replace_exchanges(
    leaves: &[PlanRef],
    load_rows: impl Fn(StageInput) -> Result<RowSource>,
) -> Result<Vec<PlanRef>> {
    let find_input = |leaf| Exchange::from_plan(leaf).filter(|it| it.get_vectors().is_none());
    let replace_leaf = |leaf| match find_input(leaf).map(Exchange::get_input) {
        Some(input) => Ok(Exchange::create_leaf(input, leaf.schema(), Some(load_rows(input)?))),
        None => Ok(Arc::clone(leaf)),
    };
    leaves.iter().map(replace_leaf).collect()
}

fn count_buckets(row_count: usize) -> usize {
    let is_forced = TestSwitch::ForceIncremental.is_enabled();
    row_count.div_ceil(if is_forced { FORCED_BUCKET_ROW_COUNT } else { BUCKET_ROW_COUNT }).max(1)
}

/// Adds each of `rows` to the one of `buckets` that its column at `key_index` selects.
fn distribute_rows(
    rows: VectorBatch,
    key_index: usize,
    buckets: &mut [Vec<VectorBatch>],
) -> Result<()> {
    if let [bucket] = buckets {
        bucket.push(rows);
        return Ok(());
    }
    let hashes = hash_columns(&[rows.get_columns()[key_index].to_array()?], rows.get_row_count());
    let mut indices = vec![Vec::new(); buckets.len()];
    for (hash, row) in zip(hashes, 0_u32..) {
        indices[get_bucket(hash, buckets.len())].push(row);
    }
    for (bucket, indices) in zip(buckets, indices).filter(|(_, indices)| !indices.is_empty()) {
        bucket.push(rows.take_rows(&indices.into())?);
    }
    Ok(())
}

/// Returns the operators from the root of `plan` to its last leaf.
pub(super) fn list_probe_path(plan: &PlanRef) -> Vec<&PlanRef> {
    std::iter::successors(Some(plan), |operator| operator.children().pop()).collect()
}

/// Returns the scan that is the last leaf of `plan`, with `splits`.
pub(super) fn assign_probe_splits(plan: &PlanRef, splits: Vec<Split>) -> PlanRef {
    let scan = list_probe_path(plan).pop().and_then(|leaf| leaf.downcast_ref::<TableScanExec>());
    Arc::new(scan.expect("a stage with a scan's state probes that scan").with_splits(splits))
}

fn encode_batch(rows: &RecordBatch) -> Result<VectorBatch> {
    let columns = rows.columns().iter().map(Vector::from_array).collect();
    Ok(VectorBatch::try_new(rows.schema(), columns, rows.num_rows())?)
}
