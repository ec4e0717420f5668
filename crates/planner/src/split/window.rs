//! Windows whose hot partitions are divided into ranges.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Literal, is_not_null, lit};
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr,
    WindowExpr,
};
use datafusion::physical_expr::{PhysicalExprRef, PhysicalSortExpr};
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowUDFExpr};

use super::columns::{ComputedColumns, apply_filter, cast_expression, create_column};
use super::distribution::Distribution;
use super::sampling::{Density, RoutedInput, append_route, can_route};
use super::{Splitter, Subplan};
use crate::PlanRef;
use crate::analysis::read_integer;
use crate::operators::OperatorExec;
use crate::ordering::{list_sort_keys, sort_plan};
use crate::skew::{Carry, FinishWindow, Merge, RouteWindow, SkewOperator};

/// Every producer sends every cell up to this many boundary rows from each direction.
const MAX_BOUNDARY_ROW_COUNT: usize = 256;

pub(crate) type WindowFunction = Arc<dyn WindowExpr>;

/// If `plan` is a window whose functions share their partitioning and order, returns them.
pub(crate) fn list_uniform_functions(plan: &PlanRef) -> Option<&[WindowFunction]> {
    let functions = list_window_functions(plan)?;
    let first = functions.first()?;
    let is_uniform = functions.iter().all(|function| {
        function.partition_by() == first.partition_by() && function.order_by() == first.order_by()
    });
    (is_uniform && can_route(&plan.children()[0].schema(), first.partition_by(), first.order_by()))
        .then_some(functions)
}

pub(crate) fn list_window_functions(plan: &PlanRef) -> Option<&[WindowFunction]> {
    (plan.downcast_ref().map(WindowAggExec::window_expr))
        .or_else(|| plan.downcast_ref().map(BoundedWindowAggExec::window_expr))
}

/// Returns `function` if it is not an aggregate.
pub fn get_builtin(function: &Arc<dyn WindowExpr>) -> Option<&WindowUDFExpr> {
    let standard = function.as_any().downcast_ref::<StandardWindowExpr>()?;
    standard.get_standard_func_expr().as_any().downcast_ref()
}

/// What the functions of a window need from the other cells of their partition.
pub(super) struct DivisibleWindow<'a> {
    plan: &'a PlanRef,
    functions: &'a [WindowFunction],
    preceding_count: usize,
    following_count: usize,
    /// The index of a function, what each row contributes to it, and how contributions merge.
    carries: Vec<(usize, PhysicalExprRef, Merge)>,
    /// The order in a cell. It extends that of the functions.
    sort: Vec<PhysicalSortExpr>,
}

impl<'a> DivisibleWindow<'a> {
    pub(super) fn from_plan(plan: &'a PlanRef) -> Option<Self> {
        let functions = list_uniform_functions(plan)?;
        let child = plan.children()[0];
        let mut window = Self {
            plan,
            functions,
            preceding_count: 0,
            following_count: 0,
            carries: Vec::new(),
            sort: Vec::new(),
        };
        (0..functions.len()).try_for_each(|index| window.add_function(index))?;
        // The plan above may rely on the order in which the original input has its ties.
        window.sort = functions[0].order_by().to_vec();
        window.sort.extend(list_sort_keys(child));
        let arguments =
            functions.iter().flat_map(list_arguments).map(PhysicalSortExpr::new_default);
        let arguments: Vec<_> = arguments.filter(|key| !key.expr.is::<Literal>()).collect();
        let boundary_count = window.preceding_count.max(window.following_count);
        if boundary_count > 0 {
            // Two cells must agree on the order of rows that tie, as far as a function can tell.
            window.sort.extend(arguments.iter().cloned());
        }
        let is_supported =
            [&window.sort, &arguments].iter().all(|keys| can_route(&child.schema(), &[], keys));
        (is_supported && boundary_count <= MAX_BOUNDARY_ROW_COUNT).then_some(window)
    }

    /// Returns `None` if the function needs more than boundary rows and a carry.
    fn add_function(&mut self, index: usize) -> Option<()> {
        let function = &self.functions[index];
        let frame = function.get_window_frame();
        let is_rows = frame.units == WindowFrameUnits::Rows;
        let builtin = get_builtin(function);
        if function.order_by().is_empty() {
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            return is_whole.then(|| self.add_aggregate_carry(index))?;
        }
        match builtin.map(|builtin| (builtin.fun().name(), builtin)) {
            Some(("row_number" | "rank", _)) => self.carries.push((index, lit(1_u64), Merge::Sum)),
            Some((name @ ("lag" | "lead"), builtin)) if !builtin.ignore_nulls() => {
                let offset = match builtin.args().get(1) {
                    Some(offset) => read_integer(offset.downcast_ref::<Literal>()?.value())?,
                    None => 1,
                };
                let is_forward = (name == "lead") != builtin.is_reversed();
                self.add_offset(if is_forward { offset } else { offset.checked_neg()? });
            }
            None | Some(("first_value" | "last_value" | "nth_value", _)) => {
                if frame.start_bound.is_unbounded() {
                    self.add_aggregate_carry(index)?;
                } else {
                    self.add_offset(read_offset(&frame.start_bound).filter(|_| is_rows)?);
                }
                if is_rows || frame.end_bound != WindowFrameBound::CurrentRow {
                    self.add_offset(read_offset(&frame.end_bound).filter(|_| is_rows)?);
                }
            }
            Some(_) => return None,
        }
        Some(())
    }

    /// Records that a function reads the row at `offset` from the current one.
    fn add_offset(&mut self, offset: i64) {
        let count = if offset < 0 { &mut self.preceding_count } else { &mut self.following_count };
        *count = (*count).max(offset.unsigned_abs() as usize);
    }

    fn add_aggregate_carry(&mut self, index: usize) -> Option<()> {
        let (aggregate, filter) = get_aggregate(&self.functions[index])?;
        let [argument] = <[_; 1]>::try_from(aggregate.expressions())
            .ok()
            .filter(|_| !aggregate.is_distinct())?;
        let result_type = aggregate.field().data_type().clone();
        // The extrema of floats depend on where a NaN is, and their sums would be rounded twice.
        let (value, merge) = match aggregate.fun().name() {
            "count" => (is_not_null(argument).ok()?, Merge::Sum),
            "sum" if result_type.is_integer() || result_type.is_decimal() => (argument, Merge::Sum),
            "min" if !result_type.is_floating() => (argument, Merge::Min),
            "max" if !result_type.is_floating() => (argument, Merge::Max),
            _ => return None,
        };
        self.carries.push((
            index,
            apply_filter(cast_expression(value, &result_type), filter).ok()?,
            merge,
        ));
        Some(())
    }
}

impl Splitter<'_> {
    /// Returns `None` in the plan for the case that no partition is hot, where a plain shuffle costs less.
    pub(super) fn split_divisible_window(
        &mut self,
        window: &DivisibleWindow,
        input: Subplan,
    ) -> Result<Option<Subplan>> {
        let (keys, order) = (window.functions[0].partition_by(), window.functions[0].order_by());
        let mut columns = ComputedColumns::new(&input.plan);
        let layout = self.create_layout(&mut columns, keys, order);
        let cell_column = layout.column_count;
        let route = RouteWindow {
            sort: columns.add_sort_columns(&window.sort),
            preceding_count: window.preceding_count,
            following_count: window.following_count,
            carries: (window.carries.iter())
                .map(|(_, value, merge)| Carry { column: columns.add_column(value), merge: *merge })
                .collect(),
        };
        let route = SkewOperator::RouteWindow(layout.clone(), route);
        let input = RoutedInput { rows: Subplan { plan: columns.into_plan()?, ..input }, layout };
        let appended = [
            Field::new("cell", DataType::UInt32, false),
            Field::new("carried", DataType::Binary, true),
        ];
        let cells = self.add_own_cells(&input, Density::for_route(&route, &input.layout))?;
        if !keys.is_empty() && !self.has_hot_keys(&cells) {
            return Ok(None);
        }
        let routed = append_route(input, cells, route, &appended);
        let evaluated = evaluate_cells(window, self.shuffle_by_last_column(routed), cell_column)?;
        let carries = (window.carries.iter()).map(|&(index, _, merge)| Carry {
            column: cell_column + appended.len() + index,
            merge,
        });
        let finish =
            SkewOperator::FinishWindow(FinishWindow { cell_column, carries: carries.collect() });
        let plan = OperatorExec::create_plan(finish, vec![evaluated], window.plan.schema());
        Ok(Some(Subplan { plan, distribution: Distribution::Buckets(Vec::new()) }))
    }
}

/// Returns the window over `rows`, with each cell as a partition of its own.
fn evaluate_cells(window: &DivisibleWindow, rows: PlanRef, cell_column: usize) -> Result<PlanRef> {
    let schema: &Schema = &rows.schema();
    let first = &window.functions[0];
    let keys = [&[create_column(schema, cell_column)], first.partition_by()].concat();
    let mut sort: Vec<_> = keys.iter().cloned().map(PhysicalSortExpr::new_default).collect();
    if first.order_by().is_empty() {
        let is_boundary = is_not_null(create_column(schema, cell_column + 1))?;
        sort.push(PhysicalSortExpr::new(is_boundary, SortOptions::default().desc()));
    }
    let sorted = sort_plan(rows, sort.into_iter().chain(window.sort.iter().cloned()), None);
    let functions =
        window.functions.iter().map(|function| repartition_function(function, &keys)).collect();
    Ok(if window.plan.is::<WindowAggExec>() {
        Arc::new(WindowAggExec::try_new(functions, sorted, false)?)
    } else {
        Arc::new(BoundedWindowAggExec::try_new(functions, sorted, InputOrderMode::Sorted, false)?)
    })
}

fn repartition_function(function: &WindowFunction, keys: &[PhysicalExprRef]) -> WindowFunction {
    let (order, frame) = (function.order_by(), Arc::clone(function.get_window_frame()));
    if let Some(standard) = function.as_any().downcast_ref::<StandardWindowExpr>() {
        let builtin = Arc::clone(standard.get_standard_func_expr());
        return Arc::new(StandardWindowExpr::new(builtin, keys, order, frame));
    }
    let (aggregate, filter) =
        get_aggregate(function).expect("DataFusion has three kinds of window function");
    let (aggregate, filter) = (Arc::new(aggregate.clone()), filter.cloned());
    if function.as_any().is::<PlainAggregateWindowExpr>() {
        Arc::new(PlainAggregateWindowExpr::new(aggregate, keys, order, frame, filter))
    } else {
        Arc::new(SlidingAggregateWindowExpr::new(aggregate, keys, order, frame, filter))
    }
}

/// Returns the aggregate of `function` and its `FILTER`.
pub(super) fn get_aggregate(
    function: &WindowFunction,
) -> Option<(&AggregateFunctionExpr, Option<&PhysicalExprRef>)> {
    if let Some(plain) = function.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        return Some((plain.get_aggregate_expr(), plain.filter_expr()));
    }
    let sliding = function.as_any().downcast_ref::<SlidingAggregateWindowExpr>()?;
    Some((sliding.get_aggregate_expr(), sliding.filter_expr()))
}

fn list_arguments(function: &WindowFunction) -> Vec<PhysicalExprRef> {
    let filter = get_aggregate(function).and_then(|(_, filter)| filter);
    function.expressions().into_iter().chain(filter.cloned()).collect()
}

/// Returns the offset of a bound of a `ROWS` frame from the current row, unless it is unbounded.
pub(super) fn read_offset(bound: &WindowFrameBound) -> Option<i64> {
    match bound {
        WindowFrameBound::Preceding(count) => read_integer(count)?.checked_neg(),
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Following(count) => read_integer(count),
    }
}
