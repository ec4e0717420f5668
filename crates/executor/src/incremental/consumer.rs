//! Keeps the output of a stage, and updates it for the rows or the keys that changed.
//!
//! A stage may run on any subset of its scan's rows, or of its shuffle's keys. So its new output is the
//! old one, minus that for the old rows of the changed ones, plus that for their new rows.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::row::{RowConverter, Rows, SortField};
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, AggregateOutputMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use shoal_planner::{PlanRef, is_deterministic};

use super::hash_index::KeyHash;
use super::keyed_rows::{EncodedRows, KeyedRows, cancel_equal_rows, subtract_equal_rows};
use super::list_order::ListOrder;
use super::reduction::{ExtremeRecovery, Reduction, collect_rows, create_leaf};
use crate::attempt::reuse::copy_batch;
use crate::attempt::stage::replace_children;
use crate::operators::sorted_percentiles::find_percentiles;
use crate::shuffle::packing::{decode_page, encode_page};

/// A top-N keeps this many more rows than twice its limit, to replace those that drop out.
const SPARE_TOP_ROW_COUNT: usize = 64;

/// What is kept of a stage's output.
pub(super) enum Consumer {
    /// All rows of this plan.
    Rows(PlanRef),
    /// The merged groups of a partial aggregate.
    Groups(Reduction),
    /// The first rows of `sort`, which is the root or the input of the root `plan`.
    TopRows { plan: PlanRef, sort: PlanRef },
}

#[derive(Clone)]
pub(super) struct ConsumerState {
    pub(super) rows: KeyedRows,
    /// A top-N has all rows that precede this one. Without it, it has all rows.
    cutoff: Option<RecordBatch>,
}

/// The rows of a [`ConsumerState`], and a page of its cutoff.
pub(super) type EncodedOutput = (EncodedRows, Bytes);

impl Consumer {
    /// Returns `None` unless the rows that it keeps are determined by those of each key.
    pub(super) fn new(
        plan: &PlanRef,
        list_order: ListOrder,
        extremes: ExtremeRecovery,
        functions: &TaskContext,
    ) -> Result<Option<Self>> {
        // Which states they merge depends on the other keys of a batch, and none has to.
        let remove_merge = |operator: PlanRef| {
            let aggregate = operator.downcast_ref::<AggregateExec>();
            let Some(merge) = aggregate.filter(|it| *it.mode() == AggregateMode::PartialReduce)
            else {
                return Ok(Transformed::no(operator));
            };
            let mut keys = merge.group_expr().expr().iter().enumerate();
            let is_identity = keys
                .all(|(index, (key, _))| key.downcast_ref().map(Column::index) == Some(index))
                && operator.schema().fields() == merge.input().schema().fields();
            Ok(if is_identity {
                Transformed::yes(merge.input().clone())
            } else {
                Transformed::no(operator)
            })
        };
        let plan = Arc::clone(plan).transform_up(remove_merge).data()?;
        let top = plan.downcast_ref::<ProjectionExec>().map_or(&plan, ProjectionExec::input);
        let consumer = match top.downcast_ref::<SortExec>() {
            Some(sort) if sort.fetch().is_some() => Self::TopRows { sort: top.clone(), plan },
            _ => Reduction::new(&plan, list_order, extremes, functions)?
                .map_or(Self::Rows(plan), Self::Groups),
        };
        let body = match &consumer {
            Self::Groups(reduction) => reduction.get_plan().children()[0],
            _ => consumer.get_change_plan(),
        };
        let has_states = body.exists(|operator| {
            let aggregate = operator.downcast_ref::<AggregateExec>();
            Ok(aggregate.is_some_and(|it| it.mode().output_mode() == AggregateOutputMode::Partial))
        })?;
        // A percentile does not depend on the order of its list.
        let is_determined = is_deterministic(body)
            || matches!(consumer, Self::Rows(_))
                && find_percentiles(body).is_some_and(|it| {
                    it.is_order_independent() && is_deterministic(it.plan.children()[0])
                });
        let has_columns = !consumer.get_change_plan().schema().fields().is_empty();
        Ok((is_determined && !has_states && has_columns).then_some(consumer))
    }

    /// Returns whether [`Self::update_state`] is unlikely to fail.
    pub(super) fn is_invertible(&self) -> bool {
        match self {
            Self::Rows(_) => true,
            Self::Groups(reduction) => reduction.is_invertible(),
            Self::TopRows { .. } => false,
        }
    }

    /// Returns whether a row that is both added and removed has no effect, even if it never existed.
    pub(super) fn cancels_equal_rows(&self) -> bool {
        match self {
            Self::Rows(_) => true,
            Self::Groups(reduction) => reduction.cancels_equal_rows(),
            Self::TopRows { .. } => false,
        }
    }

    /// Returns whether the state has the stage's output by `key_columns`.
    pub(super) fn has_keys(&self, key_columns: &[usize]) -> bool {
        match self {
            Self::Rows(_) => true,
            Self::Groups(reduction) => reduction.has_keys(key_columns),
            Self::TopRows { .. } => false,
        }
    }

    /// Returns the plan whose outputs [`Self::update_state`] takes.
    pub(super) fn get_change_plan(&self) -> &PlanRef {
        match self {
            Self::Rows(plan) => plan,
            Self::Groups(reduction) => reduction.get_plan(),
            Self::TopRows { sort, .. } => sort.children()[0],
        }
    }

    /// Like [`Self::get_change_plan`], without the rows that a top-N would not keep.
    pub(super) fn create_initial_plan(&self) -> PlanRef {
        match self {
            Self::TopRows { sort, .. } => create_longer_sort(sort, sort.children()[0].clone()),
            _ => Arc::clone(self.get_change_plan()),
        }
    }

    /// Returns the state for no rows. `key_columns` are those by which the stage's output is read.
    pub(super) fn create_state(&self, key_columns: Option<&[usize]>) -> ConsumerState {
        let rows = match (self, key_columns) {
            (Self::Rows(_), Some(columns)) => KeyedRows::new(columns.iter().copied()),
            (Self::Rows(plan), None) => KeyedRows::new(0..plan.schema().fields().len()),
            (Self::Groups(reduction), _) => reduction.create_rows(),
            (Self::TopRows { .. }, _) => KeyedRows::default(),
        };
        ConsumerState { rows, cutoff: None }
    }

    /// Like [`Self::update_state`] without removed rows.
    pub(super) async fn add_rows(
        &self,
        state: &mut ConsumerState,
        added: Vec<RecordBatch>,
        changed: &mut Vec<KeyHash>,
        context: &Arc<TaskContext>,
    ) -> Result<()> {
        match self {
            Self::Rows(_) => {
                changed.extend(added.iter().flat_map(|batch| state.rows.hash_keys(batch)));
                state.rows.insert_rows(added)
            }
            Self::Groups(it) => it.add_rows(&mut state.rows, added, changed, context).await,
            Self::TopRows { .. } => {
                self.update_state(state, [added, Vec::new()], changed, context).await.map(drop)
            }
        }
    }

    /// Adds the hashes of the changed keys to `changed`. Returns false, and leaves `state` unusable,
    /// if it has to be created again.
    pub(super) async fn update_state(
        &self,
        state: &mut ConsumerState,
        [added, removed]: [Vec<RecordBatch>; 2],
        changed: &mut Vec<KeyHash>,
        context: &Arc<TaskContext>,
    ) -> Result<bool> {
        if let Self::Groups(reduction) = self {
            return reduction.update_rows(&mut state.rows, added, removed, changed, context).await;
        }
        if added.iter().chain(&removed).all(|batch| batch.num_rows() == 0) {
            return Ok(true);
        }
        let schema = self.get_change_plan().schema();
        let [added, removed] =
            [concat_batches(&schema, &added)?, concat_batches(&schema, &removed)?];
        let Self::TopRows { sort, .. } = self else {
            let [added, removed] = cancel_equal_rows([&added, &removed])?;
            let hashes = state.rows.hash_keys(&removed);
            let rows = state.rows.take_rows(&hashes.iter().copied().collect())?;
            let (rows, missing_count) =
                subtract_equal_rows(&concat_batches(&schema, &rows)?, &removed)?;
            changed.extend(hashes.into_iter().chain(state.rows.hash_keys(&added)));
            state.rows.insert_rows(vec![rows, added])?;
            return Ok(missing_count == 0);
        };
        let (added, removed) =
            (state.select_top_rows(sort, added)?, state.select_top_rows(sort, removed)?);
        // `create_initial_plan` may have dropped further ones.
        if removed.num_rows() >= count_kept_rows(sort) {
            return Ok(false);
        } else if added.num_rows() + removed.num_rows() == 0 {
            return Ok(true);
        }
        let rows = concat_batches(&schema, &state.rows.list_batches()?)?;
        let rows = create_leaf(vec![subtract_equal_rows(&rows, &removed)?.0, added], schema);
        let rows = collect_rows(create_longer_sort(sort, rows), context).await?;
        let row_count: usize = rows.iter().map(RecordBatch::num_rows).sum();
        state.replace_top_rows(sort, rows)?;
        Ok(state.cutoff.is_none() || Some(row_count) >= sort.fetch())
    }

    /// Returns the stage's output, if that is not simply the rows of `state`.
    pub(super) async fn read_top_rows(
        &self,
        state: &ConsumerState,
        context: &Arc<TaskContext>,
    ) -> Result<Option<Vec<RecordBatch>>> {
        let Self::TopRows { plan, sort } = self else { return Ok(None) };
        let rows = concat_batches(&sort.schema(), &state.rows.list_batches()?)?;
        let rows = rows.slice(0, rows.num_rows().min(sort.fetch().unwrap_or(0)));
        if plan.is::<SortExec>() {
            return Ok(Some(vec![rows]));
        }
        let plan = replace_children(plan, vec![create_leaf(vec![rows], sort.schema())])?;
        collect_rows(plan, context).await.map(Some)
    }
}

impl ConsumerState {
    pub(super) fn encode_output(&self) -> Result<EncodedOutput> {
        Ok((self.rows.encode_pages()?, encode_page(self.cutoff.clone(), &())?))
    }

    pub(super) fn decode_output((rows, cutoff): EncodedOutput) -> Result<Self> {
        Ok(Self {
            rows: KeyedRows::decode_pages(rows)?,
            cutoff: decode_page::<()>(cutoff)?.0.pop(),
        })
    }

    /// Keeps the sorted `batches`, which are an output of [`create_longer_sort`].
    fn replace_top_rows(&mut self, sort: &PlanRef, batches: Vec<RecordBatch>) -> Result<()> {
        let rows = concat_batches(&sort.schema(), &batches)?;
        if rows.num_rows() == count_kept_rows(sort) {
            self.cutoff = Some(copy_batch(&rows.slice(rows.num_rows() - 1, 1))?);
        }
        self.rows = KeyedRows::default();
        self.rows.insert_rows(vec![rows])
    }

    /// Returns those of `rows` that do not follow the cutoff.
    fn select_top_rows(&self, sort: &PlanRef, rows: RecordBatch) -> Result<RecordBatch> {
        let Some(cutoff) = &self.cutoff else { return Ok(rows) };
        let [keys, cutoff] = encode_sort_keys(downcast_sort(sort), [&rows, cutoff])?;
        let is_kept = BooleanArray::from_iter(keys.iter().map(|key| key <= cutoff.row(0)));
        Ok(filter_record_batch(&rows, &is_kept)?)
    }
}

fn downcast_sort(sort: &PlanRef) -> &SortExec {
    sort.downcast_ref().expect("Consumer::new checked the type")
}

fn count_kept_rows(sort: &PlanRef) -> usize {
    sort.fetch().unwrap_or(0).saturating_mul(2).saturating_add(SPARE_TOP_ROW_COUNT)
}

fn create_longer_sort(sort: &PlanRef, input: PlanRef) -> PlanRef {
    let longer = SortExec::new(downcast_sort(sort).expr().clone(), input);
    Arc::new(longer.with_fetch(Some(count_kept_rows(sort))))
}

/// Returns for the rows of both `batches` bytes that have the order of `sort`.
fn encode_sort_keys(sort: &SortExec, batches: [&RecordBatch; 2]) -> Result<[Rows; 2]> {
    let [left, right] = batches.map(|batch| {
        let columns = sort.expr().iter().map(|key| Ok(key.evaluate_to_sort_column(batch)?.values));
        columns.collect::<Result<Vec<_>>>()
    });
    let (left, right) = (left?, right?);
    let fields = zip(&left, sort.expr().iter())
        .map(|(column, key)| SortField::new_with_options(column.data_type().clone(), key.options));
    let converter = RowConverter::new(fields.collect())?;
    Ok([converter.convert_columns(&left)?, converter.convert_columns(&right)?])
}
