//! Preemption points inside the operators that can work for long on one batch without producing any.
//!
//! DataFusion's loops have no hook, so the points are in what they call: the condition of a join, and
//! the accumulators of a window.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, ColumnarValue, Signature};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, WindowExpr,
};
use datafusion::physical_expr::{PhysicalExpr, PhysicalExprRef};
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{
    HashJoinExec, NestedLoopJoinExec, NestedLoopJoinExecBuilder,
};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use shoal_core::check_preemption;
use shoal_planner::PlanRef;

use crate::pool::steps::evaluate_in_steps;
use crate::window::check_repeated_result;
use crate::wrap_error;

/// The most results of a window function between two preemption points.
const MAX_UNCHECKED_RESULT_COUNT: usize = 32;
/// A smaller result is covered by the window's reservation for its input.
const MAX_UNCHECKED_RESULT_BYTES: usize = 256;

/// Returns `plan`, or an equivalent operator with preemption points if it needs any.
pub(crate) fn make_preemptible(plan: PlanRef) -> Result<PlanRef> {
    if let Some(window) = plan.downcast_ref::<WindowAggExec>() {
        let functions = wrap_window_functions(window.window_expr(), &window.input().schema())?;
        Ok(Arc::new(WindowAggExec::try_new(functions, Arc::clone(window.input()), false)?))
    } else if let Some(window) = plan.downcast_ref::<BoundedWindowAggExec>() {
        let functions = wrap_window_functions(window.window_expr(), &window.input().schema())?;
        let (input, mode) = (Arc::clone(window.input()), window.input_order_mode.clone());
        Ok(Arc::new(BoundedWindowAggExec::try_new(functions, input, mode, false)?))
    } else {
        replace_condition(plan, |it| {
            Arc::new(SteppedCondition { inner: Arc::clone(it.expression()) })
        })
    }
}

/// If `plan` is a join, undoes [`make_preemptible`], so that its condition can be compiled.
pub(crate) fn restore_join_condition(plan: PlanRef) -> Result<PlanRef> {
    replace_condition(plan, |filter| Arc::clone(get_original_condition(filter)))
}

pub(crate) fn get_original_condition(filter: &JoinFilter) -> &PhysicalExprRef {
    let stepped = filter.expression().downcast_ref::<SteppedCondition>();
    stepped.map_or(filter.expression(), |stepped| &stepped.inner)
}

fn replace_condition(plan: PlanRef, create: fn(&JoinFilter) -> PhysicalExprRef) -> Result<PlanRef> {
    let replace = |filter: &JoinFilter| {
        let (columns, schema) = (filter.column_indices().to_vec(), Arc::clone(filter.schema()));
        Some(JoinFilter::new(create(filter), columns, schema))
    };
    if let Some(join) = plan.downcast_ref::<HashJoinExec>()
        && let Some(filter) = join.filter()
    {
        join.builder().with_filter(replace(filter)).build_exec()
    } else if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>()
        && let Some(filter) = join.filter()
    {
        Ok(Arc::new(NestedLoopJoinExecBuilder::from(join).with_filter(replace(filter)).build()?))
    } else {
        Ok(plan)
    }
}

/// Evaluates `inner` in steps of a few milliseconds, with a preemption point before each.
#[derive(Debug)]
struct SteppedCondition {
    inner: PhysicalExprRef,
}

impl PhysicalExpr for SteppedCondition {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        evaluate_in_steps(self, batch.num_rows(), |offset, row_count| {
            self.inner.evaluate(&batch.slice(offset, row_count))
        })
    }

    fn return_field(&self, input_schema: &Schema) -> Result<FieldRef> {
        self.inner.return_field(input_schema)
    }

    fn children(&self) -> Vec<&PhysicalExprRef> {
        vec![&self.inner]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<PhysicalExprRef>,
    ) -> Result<PhysicalExprRef> {
        Ok(Arc::new(Self { inner: children.remove(0) }))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.inner.fmt_sql(formatter)
    }
}

impl fmt::Display for SteppedCondition {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.inner, formatter)
    }
}

impl PartialEq for SteppedCondition {
    fn eq(&self, other: &Self) -> bool {
        self.inner.eq(&other.inner)
    }
}

impl Eq for SteppedCondition {}

impl Hash for SteppedCondition {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.inner.hash(state);
    }
}

fn wrap_window_functions(
    functions: &[Arc<dyn WindowExpr>],
    schema: &SchemaRef,
) -> Result<Vec<Arc<dyn WindowExpr>>> {
    let wrap_aggregate = |inner: &AggregateFunctionExpr| {
        let function = Arc::new(CheckedAggregate(inner.clone()).into());
        let builder = AggregateExprBuilder::new(function, inner.expressions());
        builder
            .with_distinct(inner.is_distinct())
            .schema(Arc::clone(schema))
            .alias(inner.name())
            .build()
            .map(Arc::new)
    };
    let wrap_function = |function: &Arc<dyn WindowExpr>| -> Result<Arc<dyn WindowExpr>> {
        let (keys, order) = (function.partition_by(), function.order_by());
        let (frame, any) = (Arc::clone(function.get_window_frame()), function.as_any());
        Ok(if let Some(plain) = any.downcast_ref::<PlainAggregateWindowExpr>() {
            let aggregate = wrap_aggregate(plain.get_aggregate_expr())?;
            let filter = plain.filter_expr().cloned();
            Arc::new(PlainAggregateWindowExpr::new(aggregate, keys, order, frame, filter))
        } else if let Some(sliding) = any.downcast_ref::<SlidingAggregateWindowExpr>() {
            let aggregate = wrap_aggregate(sliding.get_aggregate_expr())?;
            let filter = sliding.filter_expr().cloned();
            Arc::new(SlidingAggregateWindowExpr::new(aggregate, keys, order, frame, filter))
        } else {
            Arc::clone(function)
        })
    };
    functions.iter().map(wrap_function).collect()
}

/// An aggregate whose accumulators are those of another, in a [`CheckedAccumulator`].
#[derive(Debug, PartialEq)]
struct CheckedAggregate(AggregateFunctionExpr);

impl Eq for CheckedAggregate {}

impl Hash for CheckedAggregate {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.fun().hash(state);
    }
}

impl AggregateUDFImpl for CheckedAggregate {
    fn name(&self) -> &str {
        self.0.fun().name()
    }

    fn signature(&self) -> &Signature {
        self.0.fun().signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.0.field().data_type().clone())
    }

    fn return_field(&self, _: &[FieldRef]) -> Result<FieldRef> {
        Ok(self.0.field())
    }

    fn is_nullable(&self) -> bool {
        self.0.is_nullable()
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.0.default_value(data_type)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.create_accumulator().map(CheckedAccumulator::wrap)
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.create_sliding_accumulator().map(CheckedAccumulator::wrap)
    }
}

/// Has preemption points, and refuses a result that is too large to repeat for the rows of its frame.
#[derive(Debug)]
struct CheckedAccumulator {
    inner: Box<dyn Accumulator>,
    /// The rows that were added since the last result. Each gets the next one, or a similar one.
    new_row_count: usize,
    result_count: usize,
}

impl CheckedAccumulator {
    fn wrap(inner: Box<dyn Accumulator>) -> Box<dyn Accumulator> {
        Box::new(Self { inner, new_row_count: 0, result_count: 0 })
    }
}

impl Accumulator for CheckedAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.new_row_count += values.first().map_or(0, |column| column.len());
        self.inner.update_batch(values)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.result_count.is_multiple_of(MAX_UNCHECKED_RESULT_COUNT) {
            check_preemption().map_err(wrap_error)?;
        }
        self.result_count += 1;
        let (result, row_count) = (self.inner.evaluate()?, std::mem::take(&mut self.new_row_count));
        if row_count > MAX_UNCHECKED_RESULT_COUNT && result.size() > MAX_UNCHECKED_RESULT_BYTES {
            let size_bytes = shoal_planner::measure_column(&result.to_array()?) * row_count;
            check_repeated_result(size_bytes)?;
        }
        Ok(result)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.inner.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn size(&self) -> usize {
        self.inner.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }
}
