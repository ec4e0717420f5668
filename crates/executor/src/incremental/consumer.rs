//! Keeps the output of a stage that reads shuffled rows, and updates it for the keys that changed.
//!
//! Such a stage may run on any subset of its keys. So its new output is the old one, minus that for
//! the old rows of the changed keys, plus that for their new rows.

use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode, AggregateOutputMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use shoal_planner::{PlanRef, is_deterministic};

use super::hash_index::KeyHash;
use super::keyed_rows::{KeyedRows, subtract_equal_rows};
use super::list_order::ListOrder;
use super::reduction::{Reduction, collect_rows, create_leaf, encode_sort_keys};
use crate::attempt::reuse::copy_batch;
use crate::attempt::stage::replace_children;
use crate::operators::sorted_percentiles::find_percentiles;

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

impl Consumer {
    /// Returns `None` unless the rows that it keeps are determined by those of each key.
    pub(super) fn new(
        plan: &PlanRef,
        list_order: ListOrder,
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
            _ => {
                Reduction::new(&plan, list_order, functions)?.map_or(Self::Rows(plan), Self::Groups)
            }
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
        Ok((is_determined && !has_states && !body.schema().fields().is_empty()).then_some(consumer))
    }

    /// Returns the plan whose outputs [`Self::update_state`] takes.
    pub(super) fn get_change_plan(&self) -> &PlanRef {
        match self {
            Self::Rows(plan) => plan,
            Self::Groups(reduction) => reduction.get_plan(),
            Self::TopRows { sort, .. } => sort.children()[0],
        }
    }

    /// Returns the plan whose outputs for all keys [`Self::create_state`] takes.
    pub(super) fn create_initial_plan(&self) -> PlanRef {
        match self {
            Self::TopRows { sort, .. } => create_longer_sort(sort, sort.children()[0].clone()),
            _ => Arc::clone(self.get_change_plan()),
        }
    }

    /// `key_columns` are those by which the stage's output is shuffled.
    pub(super) async fn create_state(
        &self,
        batches: Vec<RecordBatch>,
        key_columns: Option<Vec<usize>>,
        context: &Arc<TaskContext>,
    ) -> Result<ConsumerState> {
        let mut state = ConsumerState { rows: KeyedRows::default(), cutoff: None };
        match self {
            Self::Rows(plan) => {
                let all_columns = || (0..plan.schema().fields().len()).collect();
                state.rows = KeyedRows::new(key_columns.unwrap_or_else(all_columns));
                state.rows.insert_rows(batches)?;
            }
            Self::Groups(reduction) => {
                state.rows = reduction.create_rows();
                reduction
                    .update_rows(&mut state.rows, batches, vec![], &mut vec![], context)
                    .await?;
            }
            Self::TopRows { sort, .. } => {
                let rows = create_longer_sort(sort, create_leaf(batches, sort.schema()));
                state.replace_top_rows(sort, collect_rows(rows, context).await?)?;
            }
        }
        Ok(state)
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
        let schema = self.get_change_plan().schema();
        let [added, removed] =
            [concat_batches(&schema, &added)?, concat_batches(&schema, &removed)?];
        let Self::TopRows { sort, .. } = self else {
            let hashes = state.rows.hash_keys(&removed);
            let rows = state.rows.take_rows(&hashes.iter().copied().collect())?;
            let (rows, missing_count) =
                subtract_equal_rows(&concat_batches(&schema, &rows)?, &removed)?;
            changed.extend(hashes.into_iter().chain(state.rows.hash_keys(&added)));
            state.rows.insert_rows(vec![rows, added])?;
            return Ok(missing_count == 0);
        };
        let [added, removed] = [added, removed].map(|rows| state.select_top_rows(sort, rows));
        let rows = concat_batches(&schema, &state.rows.list_batches()?)?;
        let rows = create_leaf(vec![subtract_equal_rows(&rows, &removed?)?.0, added?], schema);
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
