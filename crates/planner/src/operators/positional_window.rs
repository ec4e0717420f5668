//! Windows that depend only on the positions of rows: the ranks, `lag` and `lead`.
//!
//! DataFusion keeps a state and a slice of the input for each partition, which costs microseconds.
//! A partition is often one entity with a few rows. This evaluates a whole batch at once.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array, UInt64Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, concat_batches, is_not_null, partition, take};
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use itertools::Itertools;
use shoal_fusion::PositionalFunction as Function;

use super::transform::{Columns, Transform, run_transform};
use super::{BatchStream, StreamOperator, compact_batch};
use crate::PlanRef;
use crate::analysis::read_integer;
use crate::split::{WindowFunction, get_builtin, list_uniform_functions};

/// This many rows before and after a batch are copied with it.
const MAX_OFFSET: i64 = 1024;

#[derive(Clone)]
pub(super) struct PositionalWindow {
    pub(super) partition_keys: Vec<PhysicalExprRef>,
    pub(super) order_keys: Vec<PhysicalExprRef>,
    pub(super) functions: Vec<Function>,
}

impl PositionalWindow {
    pub(super) fn from_plan(plan: &PlanRef) -> Option<Self> {
        plan.downcast_ref::<BoundedWindowAggExec>()
            .filter(|window| window.input_order_mode == InputOrderMode::Sorted)?;
        let originals = list_uniform_functions(plan)?;
        let functions: Vec<_> = originals.iter().map(convert_function).collect::<Option<_>>()?;
        let needs_ties =
            functions.iter().any(|it| matches!(it, Function::Rank | Function::DenseRank));
        let order = originals[0].order_by().iter().filter(|_| needs_ties);
        let order_keys = order.map(|key| Arc::clone(&key.expr)).collect();
        Some(Self { partition_keys: originals[0].partition_by().to_vec(), order_keys, functions })
    }

    /// Returns the most rows that a function reads in `direction`, which is 1 or -1.
    fn count_context_rows(&self, direction: isize) -> usize {
        let distances = self.functions.iter().filter_map(|function| match function {
            Function::Shift { offset, .. } => usize::try_from(direction * offset).ok(),
            Function::RowNumber | Function::Rank | Function::DenseRank => None,
        });
        distances.max().unwrap_or(0)
    }
}

fn convert_function(function: &WindowFunction) -> Option<Function> {
    let builtin = get_builtin(function).filter(|it| !it.ignore_nulls() && !it.is_reversed())?;
    let read_literal = |index: usize, default| match builtin.args().get(index) {
        Some(argument) => Some(argument.downcast_ref::<Literal>()?.value().clone()),
        None => Some(default),
    };
    let direction = match builtin.fun().name() {
        "row_number" => return Some(Function::RowNumber),
        "rank" => return Some(Function::Rank),
        "dense_rank" => return Some(Function::DenseRank),
        "lag" => -1,
        "lead" => 1,
        _ => return None,
    };
    let distance = read_integer(&read_literal(1, 1.into())?)
        .filter(|it| (-MAX_OFFSET..=MAX_OFFSET).contains(it))?;
    Some(Function::Shift {
        value: Arc::clone(builtin.args().first()?),
        offset: direction * distance as isize,
        default: read_literal(2, ScalarValue::Null)?
            .cast_to(function.field().ok()?.data_type())
            .ok()?,
    })
}

/// Returns the results for `range` of `rows`, each of which has an entry in `positions`.
fn evaluate_function(
    function: &Function,
    rows: &RecordBatch,
    positions: &[Position],
    range: Range<usize>,
) -> Result<ArrayRef> {
    let collect = |get_value: fn(&Position) -> u64| {
        Ok(Arc::new(UInt64Array::from_iter_values(positions[range.clone()].iter().map(get_value)))
            as _)
    };
    match function {
        Function::RowNumber => collect(|position| position.row_number),
        Function::Rank => collect(|position| position.rank),
        Function::DenseRank => collect(|position| position.dense_rank),
        Function::Shift { value, offset, default } => {
            // Only within a partition do row numbers differ by as much as indexes.
            let find_source = |row: usize| {
                let source = row.checked_add_signed(*offset)?;
                let expected = positions[row].row_number.checked_add_signed(*offset as i64)?;
                (positions.get(source)?.row_number == expected).then_some(source as u32)
            };
            let sources: UInt32Array = range.map(find_source).collect();
            let values = value.evaluate(rows)?.into_array(rows.num_rows())?;
            let shifted = cast(&take(&values, &sources, None)?, &default.data_type())?;
            if default.is_null() {
                return Ok(shifted);
            }
            Ok(zip(&is_not_null(&sources)?, &shifted, &default.to_scalar()?)?)
        }
    }
}

impl StreamOperator for PositionalWindow {
    const MAINTAINS_ORDER: bool = true;

    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let rows = RecordBatch::new_empty(inputs[0].schema());
        let state =
            WindowState { window: self.clone(), rows, positions: Vec::new(), returned_count: 0 };
        run_transform(&inputs[0], schema, context, state)
    }
}

impl fmt::Display for PositionalWindow {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("PositionalWindowExec")
    }
}

/// The default precedes the first row of a partition.
#[derive(Clone, Copy, Default)]
struct Position {
    row_number: u64,
    rank: u64,
    dense_rank: u64,
}

struct WindowState {
    window: PositionalWindow,
    /// The last `returned_count` rows that were returned, and then those that await later rows.
    rows: RecordBatch,
    positions: Vec<Position>,
    returned_count: usize,
}

impl WindowState {
    /// Returns whether each row differs in `keys` from the one before it.
    fn mark_changes(&self, keys: &[PhysicalExprRef]) -> Result<Vec<bool>> {
        let row_count = self.rows.num_rows();
        let keys: Vec<_> =
            keys.iter().map(|key| key.evaluate(&self.rows)?.into_array(row_count)).try_collect()?;
        let mut changes = vec![false; row_count];
        if !keys.is_empty() {
            partition(&keys)?.ranges().iter().skip(1).for_each(|run| changes[run.start] = true);
        }
        Ok(changes)
    }

    /// Returns the rows before `end` that have not been returned, with their results.
    fn take_output(&mut self, end: usize) -> Result<Option<Columns>> {
        let range = self.returned_count..end;
        if range.is_empty() {
            return Ok(None);
        }
        let mut arrays = self.rows.slice(range.start, range.len()).columns().to_vec();
        for function in &self.window.functions {
            arrays.push(evaluate_function(function, &self.rows, &self.positions, range.clone())?);
        }
        self.returned_count = self.window.count_context_rows(-1).clamp(1, end);
        let start = end - self.returned_count;
        self.rows = self.rows.slice(start, self.rows.num_rows() - start);
        self.positions.drain(..start);
        Ok(Some(Columns::new(arrays, range.len())))
    }
}

impl Transform for WindowState {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        // String views would otherwise carry the buffers of all earlier batches along.
        self.rows = concat_batches(batch.schema_ref(), [&compact_batch(&self.rows)?, &batch])?;
        let partition_starts = self.mark_changes(&self.window.partition_keys)?;
        let rank_starts = self.mark_changes(&self.window.order_keys)?;
        let mut position = self.positions.last().copied().unwrap_or_default();
        for row in self.positions.len()..self.rows.num_rows() {
            if partition_starts[row] {
                position = Position::default();
            }
            position.row_number += 1;
            if position.row_number == 1 || rank_starts[row] {
                position.rank = position.row_number;
                position.dense_rank += 1;
            }
            self.positions.push(position);
        }
        self.take_output(self.rows.num_rows().saturating_sub(self.window.count_context_rows(1)))
    }

    fn finish(&mut self) -> Result<Option<Columns>> {
        self.take_output(self.rows.num_rows())
    }
}
