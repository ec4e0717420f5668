//! Evaluates a window over one partition that is too large for memory.
//!
//! Most functions need the end of their partition only for a total: its row count, or an aggregate of
//! all its rows. The partition is written to disk while those are computed. Then it is read back
//! through a window that holds only a few rows. A function of a [`RangeFrame`] reads it for itself.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Float64Type, Int64Type, SchemaRef, UInt64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_window::rank::rank_udwf;
use datafusion::functions_window::row_number::row_number_udwf;
use datafusion::logical_expr::{Accumulator, WindowFrame, WindowFunctionDefinition};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Literal, lit};
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, WindowExpr,
};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, create_window_expr};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::StreamExt;
use futures::stream::BoxStream;
use shoal_functions::window::RangeFrame;
use shoal_planner::{BatchStream, PlanRef, get_builtin, measure_column};

use crate::batches::zip_rows;
use crate::memory::create_reservation;
use crate::operators::spilled_rows::{SingleUse, read_partition, spill_rows};
use crate::shuffle::writer::Partitioner;
use crate::window::check_repeated_result;
use crate::window::range_frames::RangeFrameWindow;

/// How the second pass computes one function.
#[derive(Clone)]
enum Method {
    /// The function needs no total.
    Unchanged,
    /// From `row_number`.
    Ntile { tile_count: u64 },
    /// From `rank`.
    PercentRank,
    /// From the count of rows up to the last peer.
    CumeDist,
    /// The first pass computes the one result.
    Total { aggregate: Arc<AggregateFunctionExpr>, filter: Option<PhysicalExprRef> },
    /// By a [`RangeFrameWindow`].
    Range(RangeFrame),
}

impl Method {
    fn choose(function: &Arc<dyn WindowExpr>) -> Option<Self> {
        if function.uses_bounded_memory() {
            return Some(Self::Unchanged);
        }
        if let Some(plain) = function.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
            let aggregate = Arc::new(plain.get_aggregate_expr().clone());
            let filter = plain.filter_expr().cloned();
            return plain.is_constant_in_partition().then_some(Self::Total { aggregate, filter });
        }
        let builtin = get_builtin(function)?;
        match builtin.fun().name() {
            "ntile" => {
                let argument = builtin.args().first()?.downcast_ref::<Literal>()?.value();
                let tile_count = argument.cast_to(&DataType::UInt64).ok()?.try_into().ok()?;
                (tile_count > 0).then_some(Self::Ntile { tile_count })
            }
            "percent_rank" => Some(Self::PercentRank),
            "cume_dist" => Some(Self::CumeDist),
            _ => RangeFrame::from_call(builtin.fun(), builtin.args()).map(Self::Range),
        }
    }

    /// Returns what the second pass evaluates instead of `function`.
    fn create_substitute(
        &self,
        function: &Arc<dyn WindowExpr>,
        schema: SchemaRef,
    ) -> Option<Result<Arc<dyn WindowExpr>>> {
        let (definition, arguments): (WindowFunctionDefinition, _) = match self {
            Self::Unchanged => return Some(Ok(Arc::clone(function))),
            Self::Total { .. } | Self::Range(_) => return None,
            Self::Ntile { .. } => (row_number_udwf().into(), vec![]),
            Self::PercentRank => (rank_udwf().into(), vec![]),
            Self::CumeDist => (count_udaf().into(), vec![lit(1_i64)]),
        };
        let (name, keys, order) =
            (function.name().into(), function.partition_by(), function.order_by());
        let frame = Arc::new(WindowFrame::new((!order.is_empty()).then_some(false)));
        Some(create_window_expr(
            &definition,
            name,
            &arguments,
            keys,
            order,
            frame,
            schema,
            false,
            false,
            None,
        ))
    }

    /// Turns the `values` of the substitute into results, in a partition of `row_count` rows.
    fn convert_values(&self, values: &ArrayRef, row_count: u64) -> ArrayRef {
        match *self {
            Self::Ntile { tile_count } => {
                let numbers = values.as_primitive::<UInt64Type>();
                Arc::new(
                    numbers.unary::<_, UInt64Type>(|it| find_tile(it - 1, row_count, tile_count)),
                )
            }
            Self::PercentRank => {
                let (ranks, divisor) = (values.as_primitive::<UInt64Type>(), row_count.max(2) - 1);
                Arc::new(ranks.unary::<_, Float64Type>(|rank| (rank - 1) as f64 / divisor as f64))
            }
            Self::CumeDist => {
                let counts = values.as_primitive::<Int64Type>();
                Arc::new(counts.unary::<_, Float64Type>(|count| count as f64 / row_count as f64))
            }
            Self::Unchanged | Self::Total { .. } | Self::Range(_) => Arc::clone(values),
        }
    }
}

/// The first tiles have one row more than the others. They are numbered from 1.
fn find_tile(row_index: u64, row_count: u64, tile_count: u64) -> u64 {
    let (tile_size, long_tile_count) = (row_count / tile_count, row_count % tile_count);
    1 + match row_index < long_tile_count * (tile_size + 1) {
        true => row_index / (tile_size + 1),
        false => (row_index - long_tile_count) / tile_size,
    }
}

/// A window whose functions can all be computed in two passes.
#[derive(Clone)]
pub(crate) struct TwoPassWindow {
    functions: Vec<(Arc<dyn WindowExpr>, Method)>,
    input: PlanRef,
    schema: SchemaRef,
}

impl TwoPassWindow {
    pub(crate) fn from_window(window: &WindowAggExec) -> Option<Self> {
        let functions = (window.window_expr().iter())
            .map(|function| Some((Arc::clone(function), Method::choose(function)?)))
            .collect::<Option<_>>()?;
        Some(Self { functions, input: Arc::clone(window.input()), schema: window.schema() })
    }

    /// Returns the window's output for `partition`.
    pub(crate) async fn evaluate_partition(
        self,
        partition: BoxStream<'_, Result<RecordBatch>>,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let mut totals = Totals::new(&self.functions, &context)?;
        let partition = partition.map(|batch| totals.add_batch(batch?)).boxed();
        let spilled = spill_rows(partition, &Partitioner::Fixed(0), 1, &context).await?;
        let (row_count, totals) = (totals.row_count, totals.evaluate()?);

        let mut rows = read_partition(&spilled, 0, &self.input, &context)?;
        let substitutes = (self.functions.iter())
            .filter_map(|(function, method)| {
                method.create_substitute(function, self.input.schema())
            })
            .collect::<Result<Vec<_>>>()?;
        if !substitutes.is_empty() {
            let input = SingleUse::create_leaf(rows, &self.input);
            let window =
                BoundedWindowAggExec::try_new(substitutes, input, InputOrderMode::Sorted, false)?;
            rows = window.execute(0, Arc::clone(&context))?.boxed();
        }
        let mut streams = Vec::new();
        for (function, method) in &self.functions {
            if let Method::Range(frame) = method {
                let (function, partition) = (Arc::clone(function), Arc::clone(&spilled));
                let window = RangeFrameWindow { function, partition, schema: self.input.schema() };
                streams.push(window.evaluate_frames(frame, Arc::clone(&context))?);
            }
        }
        streams.push(rows);
        Ok(zip_rows(streams).map(move |it| self.complete_batch(&it?, row_count, &totals)).boxed())
    }

    /// `batch` has the results of [`Method::Range`], the input columns, and the substitutes.
    fn complete_batch(
        &self,
        batch: &RecordBatch,
        row_count: u64,
        totals: &[ScalarValue],
    ) -> Result<RecordBatch> {
        let range_count =
            self.functions.iter().filter(|it| matches!(it.1, Method::Range(_))).count();
        let (ranges, others) = batch.columns().split_at(range_count);
        let (input, substitutes) = others.split_at(self.input.schema().fields().len());
        let (mut columns, mut substitutes) = (input.to_vec(), substitutes.iter());
        let (mut totals, mut ranges) = (totals.iter(), ranges.iter());
        for (_, method) in &self.functions {
            columns.push(if let Method::Total { .. } = method {
                let total = totals.next().expect("each such function has a total");
                let size_bytes = measure_column(&total.to_array()?) * batch.num_rows();
                check_repeated_result(size_bytes)?;
                total.to_array_of_size(batch.num_rows())?
            } else if let Method::Range(_) = method {
                Arc::clone(ranges.next().expect("each such function has a column"))
            } else {
                let values = substitutes.next().expect("each other function has a substitute");
                method.convert_values(values, row_count)
            });
        }
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        Ok(RecordBatch::try_new_with_options(Arc::clone(&self.schema), columns, &options)?)
    }
}

/// The state of the first pass.
struct Totals<'a> {
    row_count: u64,
    aggregates: Vec<Total<'a>>,
    reservation: MemoryReservation,
}

struct Total<'a> {
    arguments: Vec<PhysicalExprRef>,
    filter: Option<&'a PhysicalExprRef>,
    accumulator: Box<dyn Accumulator>,
}

impl<'a> Totals<'a> {
    fn new(functions: &'a [(Arc<dyn WindowExpr>, Method)], context: &TaskContext) -> Result<Self> {
        let mut aggregates = Vec::new();
        for (_, method) in functions {
            if let Method::Total { aggregate, filter } = method {
                let (arguments, accumulator) =
                    (aggregate.expressions(), aggregate.create_accumulator()?);
                aggregates.push(Total { arguments, filter: filter.as_ref(), accumulator });
            }
        }
        let reservation = create_reservation("a window aggregate", context.memory_pool());
        Ok(Self { row_count: 0, aggregates, reservation })
    }

    /// Returns `batch` unchanged.
    fn add_batch(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        self.row_count += batch.num_rows() as u64;
        for Total { arguments, filter, accumulator } in &mut self.aggregates {
            let evaluate = |expression: &PhysicalExprRef, rows: &RecordBatch| {
                expression.evaluate(rows)?.into_array(rows.num_rows())
            };
            let rows = match filter {
                Some(filter) => {
                    filter_record_batch(&batch, evaluate(filter, &batch)?.as_boolean())?
                }
                None => batch.clone(),
            };
            let values = arguments.iter().map(|argument| evaluate(argument, &rows));
            accumulator.update_batch(&values.collect::<Result<Vec<_>>>()?)?;
        }
        let size_bytes = self.aggregates.iter().map(|total| total.accumulator.size()).sum();
        self.reservation.try_resize(size_bytes)?;
        Ok(batch)
    }

    fn evaluate(self) -> Result<Vec<ScalarValue>> {
        self.aggregates.into_iter().map(|mut total| total.accumulator.evaluate()).collect()
    }
}
