//! The outputs of the stages that have run, and the execution of plans over them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::{InputMode, StageIndex, TestSwitch};
use shoal_planner::{Exchange, PlanRef, RowSource, measure_batch, specialize_operators};
use shoal_vector::{Vector, VectorBatch};

use super::keyed_rows::{KeyHashes, KeyedRows};
use super::reduction::collect_rows;
use crate::attempt::stage::{LeafScope, Template, list_leaves};
use crate::memory::create_reservation;
use crate::operators::pacing::BatchSizes;

pub(super) struct StageOutputs {
    context: Arc<TaskContext>,
    /// All the rows of a stage. Those of a [`KeyedOutput`] are added when they are first needed.
    rows: Mutex<FxHashMap<StageIndex, Arc<[RecordBatch]>>>,
    keyed: FxHashMap<StageIndex, KeyedOutput>,
    reservation: MemoryReservation,
}

/// The output of a stage whose state has its rows by the keys of its shuffle.
pub(super) struct KeyedOutput {
    /// The key of that state.
    pub(super) state_key: u128,
    /// The output is this prefix of the stored columns.
    pub(super) column_count: usize,
    pub(super) parts: Vec<KeyedRows>,
    /// The parts of the last run, and the hashes of all keys whose rows differ in them.
    pub(super) changes: Option<(Vec<KeyedRows>, Vec<u64>)>,
}

impl KeyedOutput {
    pub(super) fn list_batches(&self) -> Result<Vec<RecordBatch>> {
        self.project_rows(self.parts.iter().map(KeyedRows::list_batches))
    }

    /// Returns the rows of `parts` whose key has one of `hashes`.
    pub(super) fn select_rows(
        &self,
        parts: &[KeyedRows],
        hashes: &KeyHashes,
    ) -> Result<Vec<RecordBatch>> {
        self.project_rows(parts.iter().map(|part| part.select_rows(hashes)))
    }

    fn project_rows(
        &self,
        parts: impl Iterator<Item = Result<Vec<RecordBatch>>>,
    ) -> Result<Vec<RecordBatch>> {
        let columns = Vec::from_iter(0..self.column_count);
        parts.flatten_ok().map(|batch| Ok(batch?.project(&columns)?)).collect()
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

    /// Gives each exchange among `leaves` the result of `read_rows` for its stage.
    pub(super) fn load_leaves(
        mut leaves: Vec<PlanRef>,
        mut read_rows: impl FnMut(StageIndex) -> Result<Arc<[RecordBatch]>>,
    ) -> Result<Vec<PlanRef>> {
        for leaf in &mut leaves {
            if let Some(input) = Exchange::from_plan(leaf).map(Exchange::get_input) {
                let rows = match (input.mode, read_rows(input.stage)?) {
                    // The operators above a shuffle are faster on codes.
                    (InputMode::Partitioned, rows) if !TestSwitch::NoFusion.is_enabled() => {
                        RowSource::Coded(rows.iter().map(encode_batch).try_collect()?)
                    }
                    (_, rows) => RowSource::Loaded(rows),
                };
                *leaf = Exchange::create_leaf(input, leaf.schema(), Some(rows));
            }
        }
        Ok(leaves)
    }

    /// Returns the rows of `plan`, whose leaves of [`LeafScope::Attempt`] are the loaded `leaves`.
    pub(super) async fn run_plan(
        &self,
        plan: &PlanRef,
        leaves: Vec<PlanRef>,
    ) -> Result<Vec<RecordBatch>> {
        let plan = &specialize_operators(Arc::clone(plan))?;
        let shared =
            Self::load_leaves(list_leaves(plan, LeafScope::Stage), |it| self.read_rows(it))?;
        let template =
            Template::new(plan, shared, self.reservation.new_empty(), &BatchSizes::default())?;
        collect_rows(template.create_pipeline(leaves, true)?, &self.context).await
    }
}

fn encode_batch(rows: &RecordBatch) -> Result<VectorBatch> {
    let columns = rows.columns().iter().map(Vector::from_array).collect();
    Ok(VectorBatch::try_new(rows.schema(), columns, rows.num_rows())?)
}
