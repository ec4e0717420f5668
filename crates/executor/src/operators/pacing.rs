//! Bounds record batches in time and in bytes, where DataFusion bounds them only in rows.
//!
//! A [`Pace`] sits between an operator and its consumer, and is a preemption point. It passes on as
//! many rows at a time as the consumer processes in a few milliseconds. It also measures the rows
//! before a consumer repeats or collects them. A running operator cannot change its batch size, so if
//! they are too wide for that, the size is lowered and the attempt starts again. A projection that
//! computes wide values only gets shorter steps.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator};

use crate::attempt::resources::create_operator_context;
use crate::attempt::stage::replace_children;
use crate::batches::measure_batch;
use crate::batches::row_width::{measure_largest_unnested_row, measure_widest_row};
use crate::batches::view_buffers::prune_buffers;
use crate::memory::check_allocation;
use crate::operators::preemptible::{make_preemptible, restore_join_condition};
use crate::pool::get_compute_time;
use crate::pool::steps::StepSize;
use crate::pool::yielding::yield_between_batches;
use crate::window::list_repeated_values;

/// The most that an operator may put in one batch, unless that is one row.
pub(crate) const MAX_BATCH_BYTES: usize = 32 << 20;
/// The most states that an aggregate may create from one batch, before it is charged for any.
const MAX_BATCH_STATE_COUNT: usize = 128 << 10;
/// A lowered batch size leaves room for rows this many times as wide, so that restarts are few.
const WIDTH_MARGIN: usize = 8;
/// A step has at least one row for this many earlier ones. A window copies all the rows that it
/// holds in each step, so shorter steps would take no less time, and would shrink to one row.
const EARLIER_ROWS_PER_STEP_ROW: usize = 128;
/// Small batches are concatenated only until they reach either size.
const MAX_COALESCED_ROW_COUNT: usize = 2048;
const MAX_COALESCED_BYTES: usize = 1 << 20;

/// The error with which an attempt ends in order to start again.
#[derive(Debug, thiserror::Error)]
#[error("the rows are too wide for the batch size")]
pub(crate) struct BatchSizeLowered;

/// The batch size of each operator of a stage, in pre-order. It outlives the stage's plan.
#[derive(Default)]
pub(crate) struct BatchSizes(Mutex<Vec<Arc<AtomicUsize>>>);

impl BatchSizes {
    /// Returns `plan` with a [`Pace`] above each operator that needs one.
    pub(crate) fn pace_plan(&self, plan: &PlanRef) -> Result<PlanRef> {
        self.pace_operator(plan, Consumer::Streaming, &mut 0)
    }

    fn pace_operator(
        &self,
        plan: &PlanRef,
        consumer: Consumer,
        operator_count: &mut usize,
    ) -> Result<PlanRef> {
        let batch_size = self.get_batch_size(*operator_count);
        *operator_count += 1;
        if let Some(aggregate) = plan.downcast_ref::<AggregateExec>()
            && !aggregate.group_expr().is_empty()
        {
            let state_count = aggregate.aggr_expr().len() * aggregate.group_expr().groups().len();
            batch_size.fetch_min(MAX_BATCH_STATE_COUNT.div_ceil(state_count.max(1)), Relaxed);
        }
        let children = (plan.children().into_iter().enumerate())
            .map(|(index, child)| {
                let consumer = Consumer::classify(plan, index, Arc::clone(&batch_size));
                self.pace_operator(child, consumer, operator_count)
            })
            .collect::<Result<Vec<_>>>()?;
        let operator = match children.is_empty() {
            true => Arc::clone(plan),
            false => make_preemptible(replace_children(plan, children)?)?,
        };
        let is_widening = is_widening_projection(plan);
        if plan.is::<ProjectionExec>() && !is_widening && matches!(consumer, Consumer::Streaming) {
            return Ok(operator);
        }
        let pace = Pace { batch_size, is_widening, consumer, step_size: Arc::default() };
        Ok(OperatorExec::create_replacement(pace, vec![operator], plan))
    }

    fn get_batch_size(&self, index: usize) -> Arc<AtomicUsize> {
        let mut sizes = self.0.lock();
        if index == sizes.len() {
            sizes.push(Arc::new(usize::MAX.into()));
        }
        Arc::clone(&sizes[index])
    }
}

pub(crate) fn is_pacing(plan: &PlanRef) -> bool {
    plan.is::<OperatorExec<Pace>>()
}

/// Returns `plan` without its [`Pace`]s and the preemption points of its joins.
pub(crate) fn remove_pacing(plan: &PlanRef) -> Result<PlanRef> {
    let mut children =
        plan.children().into_iter().map(remove_pacing).collect::<Result<Vec<_>>>()?;
    if children.is_empty() {
        return Ok(Arc::clone(plan));
    }
    if is_pacing(plan) {
        Ok(children.remove(0))
    } else {
        restore_join_condition(replace_children(plan, children)?)
    }
}

/// Returns whether `plan` is a projection that computes values of unbounded size.
fn is_widening_projection(plan: &PlanRef) -> bool {
    plan.downcast_ref::<ProjectionExec>().is_some_and(|projection| {
        std::iter::zip(projection.expr(), plan.schema().fields())
            .any(|(item, field)| !item.expr.is::<Column>() && !field.data_type().is_primitive())
    })
}

/// What an operator does with the rows of one input. `batch_size` is that of the operator.
#[derive(Clone)]
enum Consumer {
    Streaming,
    /// It keeps the batches, and would count the whole buffers of each slice.
    Sort,
    /// It keeps the batches, and measures all of them after each one.
    OrderedAggregate {
        batch_size: Arc<AtomicUsize>,
    },
    /// It computes values of unbounded size for each row.
    Projection {
        batch_size: Arc<AtomicUsize>,
    },
    /// It collects rows until it has a full batch.
    Filter {
        batch_size: Arc<AtomicUsize>,
    },
    /// It may fill a batch with copies of one row. A join keeps the batches of its build side.
    Repeater {
        batch_size: Arc<AtomicUsize>,
        is_build_side: bool,
    },
    /// It copies a row for each element of the lists in `list_columns`, however many those are.
    Unnest {
        batch_size: Arc<AtomicUsize>,
        list_columns: Arc<[usize]>,
    },
}

impl Consumer {
    fn classify(plan: &PlanRef, input_index: usize, batch_size: Arc<AtomicUsize>) -> Self {
        if plan.is::<HashJoinExec>()
            || plan.is::<NestedLoopJoinExec>()
            || plan.is::<CrossJoinExec>()
        {
            Self::Repeater { batch_size, is_build_side: input_index == 0 }
        } else if let Some(window) = plan.downcast_ref::<BoundedWindowAggExec>()
            && !list_repeated_values(window.window_expr()).is_empty()
        {
            Self::Repeater { batch_size, is_build_side: false }
        } else if let Some(unnest) = plan.downcast_ref::<UnnestExec>() {
            let lists = unnest.list_column_indices().iter();
            let list_columns = lists.map(|list| list.index_in_input_schema).collect();
            Self::Unnest { batch_size, list_columns }
        } else if plan.is::<FilterExec>() {
            Self::Filter { batch_size }
        } else if is_widening_projection(plan) {
            Self::Projection { batch_size }
        } else if shoal_planner::is_full_sort(plan) {
            Self::Sort
        } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>()
            && aggregate.aggr_expr().iter().any(|function| !function.order_bys().is_empty())
        {
            Self::OrderedAggregate { batch_size }
        } else {
            Self::Streaming
        }
    }

    fn get_max_step_row_count(&self, default_count: usize) -> usize {
        match self {
            Self::Projection { batch_size } => batch_size.load(Relaxed).min(default_count),
            Self::OrderedAggregate { batch_size } => {
                default_count.max(2 * MAX_COALESCED_ROW_COUNT).min(batch_size.load(Relaxed))
            }
            _ => default_count,
        }
    }

    fn accepts_slices(&self) -> bool {
        !matches!(self, Self::Sort | Self::Repeater { is_build_side: true, .. })
    }

    /// Fails if the consumer, whose batches have `row_count` rows, cannot hold such rows as `batch`.
    fn check_width(&self, batch: &RecordBatch, row_count: usize) -> Result<()> {
        let (batch_size, row_bytes) = match self {
            Self::Streaming
            | Self::Sort
            | Self::OrderedAggregate { .. }
            | Self::Projection { .. } => {
                return Ok(());
            }
            Self::Filter { batch_size } => (batch_size, measure_batch(batch) / batch.num_rows()),
            Self::Repeater { batch_size, .. } => (batch_size, measure_widest_row(batch.columns())),
            Self::Unnest { batch_size, list_columns } => {
                let size_bytes = measure_largest_unnested_row(batch, list_columns, MAX_BATCH_BYTES);
                check_allocation("unnest, which repeats a row for each element,", size_bytes)?;
                let others = (0..batch.num_columns()).filter(|index| !list_columns.contains(index));
                (batch_size, measure_widest_row(others.map(|index| batch.column(index))))
            }
        };
        if row_count == 1 || row_bytes * row_count <= MAX_BATCH_BYTES {
            return Ok(());
        }
        batch_size.fetch_min((MAX_BATCH_BYTES / WIDTH_MARGIN / row_bytes).max(1), Relaxed);
        Err(DataFusionError::External(Box::new(BatchSizeLowered)))
    }
}

#[derive(Clone)]
struct Pace {
    /// The most rows in a batch of the operator below, if that is less than the default.
    batch_size: Arc<AtomicUsize>,
    /// Whether that operator is a [`Consumer::Projection`].
    is_widening: bool,
    consumer: Consumer,
    /// What the next execution starts with.
    step_size: Arc<StepSize>,
}

/// The batch size of the session, in a context that has a lower one.
struct DefaultBatchSize(usize);

impl Pace {
    /// If a projection has returned `batch`, sizes its next inputs for rows of that width.
    fn limit_projection(&self, batch: &RecordBatch) {
        if self.is_widening {
            let row_bytes = measure_batch(batch).div_ceil(batch.num_rows()).max(1);
            self.batch_size.store((MAX_BATCH_BYTES / WIDTH_MARGIN / row_bytes).max(1), Relaxed);
        }
    }

    fn execute_input(&self, input: &PlanRef, mut context: Arc<TaskContext>) -> Result<BatchStream> {
        let config = context.session_config();
        let default_size =
            config.get_extension::<DefaultBatchSize>().map_or(config.batch_size(), |size| size.0);
        let batch_size = self.batch_size.load(Relaxed).min(default_size);
        if batch_size != config.batch_size() {
            let config = (config.clone().with_batch_size(batch_size))
                .with_extension(Arc::new(DefaultBatchSize(default_size)));
            context = create_operator_context(config, context.runtime_env());
        }
        let batches = match input.downcast_ref::<FilterExec>() {
            Some(filter) if batch_size < default_size => {
                filter.with_batch_size(batch_size)?.execute(0, context)
            }
            _ => input.execute(0, context),
        };
        Ok(batches?.boxed())
    }
}

impl StreamOperator for Pace {
    const MAINTAINS_ORDER: bool = true;

    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let reader = PacedReader {
            pace: self.clone(),
            consumer_batch_size: context.session_config().batch_size(),
            input: self.execute_input(&inputs[0], context)?.fuse().boxed(),
            remainder: None,
            step_size: StepSize::default(),
            last_step: None,
            passed_row_count: 0,
        };
        reader.step_size.copy_from(&self.step_size);
        let steps = stream::try_unfold(reader, |mut reader| async move {
            Ok(reader.read_step().await?.map(|rows| (rows, reader)))
        });
        Ok(yield_between_batches(steps.fuse().boxed()))
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Pace")
    }
}

struct PacedReader {
    pace: Pace,
    consumer_batch_size: usize,
    input: BatchStream,
    remainder: Option<RecordBatch>,
    /// It is not shared, because another attempt may have much cheaper rows.
    step_size: StepSize,
    /// The row count of the last result, and the attempt's compute time when it was returned.
    last_step: Option<(usize, Duration)>,
    passed_row_count: usize,
}

impl PacedReader {
    /// A consumer whose time is quadratic in its number of batches gets ever larger ones.
    async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let min_row_count = match self.pace.consumer {
            Consumer::Sort | Consumer::OrderedAggregate { .. } => {
                self.passed_row_count / EARLIER_ROWS_PER_STEP_ROW
            }
            _ => return self.input.try_next().await,
        };
        let (mut batches, mut row_count, mut size_bytes) = (Vec::new(), 0, 0);
        while let Some(batch) = self.input.try_next().await? {
            row_count += batch.num_rows();
            let is_enough = row_count >= min_row_count.min(MAX_COALESCED_ROW_COUNT);
            size_bytes += if is_enough { 0 } else { measure_batch(&batch) };
            batches.push(batch);
            if is_enough || size_bytes >= MAX_COALESCED_BYTES {
                break;
            }
        }
        Ok(match &batches[..] {
            [first, _, ..] => Some(concat_batches(first.schema_ref(), &batches)?),
            _ => batches.pop(),
        })
    }

    async fn read_step(&mut self) -> Result<Option<RecordBatch>> {
        if let Some((row_count, start_time)) = self.last_step.take() {
            // Another attempt, with another compute time, may continue a shared build.
            self.step_size.record_step(row_count, get_compute_time().saturating_sub(start_time));
            self.pace.step_size.copy_from(&self.step_size);
            self.passed_row_count += row_count;
        }
        let mut batch = match self.remainder.take() {
            Some(batch) => batch,
            None => match self.read_batch().await? {
                Some(batch) if batch.num_rows() > 0 => {
                    self.pace.limit_projection(&batch);
                    self.pace.consumer.check_width(&batch, self.consumer_batch_size)?;
                    prune_buffers(batch)?
                }
                empty => return Ok(empty),
            },
        };
        let min_row_count = self.passed_row_count / EARLIER_ROWS_PER_STEP_ROW;
        let max_row_count = self.pace.consumer.get_max_step_row_count(self.consumer_batch_size);
        let row_count = self.step_size.get_row_count().max(min_row_count).min(max_row_count);
        if batch.num_rows() > row_count && self.pace.consumer.accepts_slices() {
            self.remainder = Some(batch.slice(row_count, batch.num_rows() - row_count));
            batch = batch.slice(0, row_count);
        }
        self.last_step = Some((batch.num_rows(), get_compute_time()));
        Ok(Some(batch))
    }
}
