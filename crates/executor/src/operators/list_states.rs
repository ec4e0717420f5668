//! Divides the long lists among the partial states of `array_agg`.
//!
//! The list of a frequent key can have all values of an attempt. A row is the least that a shuffle
//! sends and that a sort spills, so no later operator could keep within its memory.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateOutputMode};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_planner::{BatchStream, PlanRef, measure_column};

/// The mean size of the lists in each part of a divided row.
const MAX_ROW_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct ListStates {
    /// The partial aggregate.
    plan: PlanRef,
    list_columns: Vec<usize>,
}

impl ListStates {
    /// Returns `None` unless the output of `plan` has the states of an unordered `array_agg`.
    pub(crate) fn from_plan(plan: &PlanRef) -> Option<Self> {
        let aggregate = (plan.downcast_ref::<AggregateExec>())
            .filter(|it| it.mode().output_mode() == AggregateOutputMode::Partial)?;
        let (mut column, mut list_columns) = (aggregate.group_expr().num_group_exprs(), Vec::new());
        for function in aggregate.aggr_expr() {
            if function.fun().name() == "array_agg"
                && !function.is_distinct()
                && function.order_bys().is_empty()
            {
                list_columns.push(column);
            }
            column += function.state_fields().ok()?.len();
        }
        (!list_columns.is_empty()).then(|| Self { plan: plan.clone(), list_columns })
    }

    /// Returns states that merge to the same groups as `batches`.
    pub(crate) fn divide_rows(self, batches: BatchStream) -> BatchStream {
        let divide = move |batch: Result<RecordBatch>| self.divide_batch(batch?);
        batches.map(divide).map_ok(|parts| stream::iter(parts).map(Ok)).try_flatten().boxed()
    }

    /// All lists of a row are divided at the same indexes, so that their elements stay paired.
    fn divide_batch(&self, batch: RecordBatch) -> Result<Vec<RecordBatch>> {
        let lists = self.list_columns.iter().map(|&it| batch.column(it).as_list_opt::<i32>());
        let Some(lists) = lists.collect::<Option<Vec<_>>>() else { return Ok(vec![batch]) };
        let measure_element = |lists: &&ListArray| {
            let offsets = lists.value_offsets();
            measure_column(*lists) / (offsets[lists.len()] - offsets[0]).max(1) as usize
        };
        let step = (MAX_ROW_BYTES / lists.iter().map(measure_element).sum::<usize>().max(1)).max(1);
        let (mut parts, mut first_row) = (Vec::new(), 0);
        for row in 0..batch.num_rows() {
            let lengths = lists.iter().filter(|it| it.is_valid(row)).map(|it| it.value_length(row));
            let length = lengths.max().unwrap_or(0) as usize;
            if length <= 2 * step {
                continue;
            }
            parts.push(batch.slice(first_row, row - first_row));
            first_row = row + 1;
            let mut columns = batch.slice(row, 1).columns().to_vec();
            for start in (0..length).step_by(step) {
                if start == step {
                    let states = self.create_empty_states()?;
                    columns.splice(columns.len() - states.len().., states);
                }
                for (&column, lists) in zip(&self.list_columns, &lists) {
                    columns[column] = slice_list(lists, row, start, step)?;
                }
                let typed = zip(&columns, batch.columns());
                let typed = typed.map(|(it, original)| cast(it, original.data_type()));
                parts.push(RecordBatch::try_new(batch.schema(), typed.try_collect()?)?);
            }
        }
        parts.push(batch.slice(first_row, batch.num_rows() - first_row));
        parts.retain(|part| part.num_rows() > 0);
        Ok(parts)
    }

    /// Returns the states of a group without rows.
    fn create_empty_states(&self) -> Result<Vec<ArrayRef>> {
        let aggregate: &AggregateExec = self.plan.downcast_ref().expect("it is an aggregate");
        let states = aggregate.aggr_expr().iter().map(|it| it.create_accumulator()?.state());
        states.flatten_ok().map(|state| state?.to_array()).collect()
    }
}

/// Returns one list, of at most `max_length` elements from index `start` of that at `row`.
fn slice_list(lists: &ListArray, row: usize, start: usize, max_length: usize) -> Result<ArrayRef> {
    let (field, _, _, nulls) = lists.slice(row, 1).into_parts();
    let elements = lists.value(row);
    let start = start.min(elements.len());
    let elements = elements.slice(start, max_length.min(elements.len() - start));
    let offsets = OffsetBuffer::from_lengths([elements.len()]);
    Ok(Arc::new(ListArray::try_new(field, offsets, elements, nulls)?))
}
