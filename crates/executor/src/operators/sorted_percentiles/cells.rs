//! [`SelectPercentiles`], which reduces the cells of a hot group, by an external sort.

use std::fmt;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_arrays};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_planner::{
    BatchStream, OrderStatistic, PlanRef, SelectPercentiles, StreamOperator, is_full_sort,
};

use super::ranks::{RankSelector, execute_sorted, get_element_field, sort_values};
use crate::operators::pacing::is_pacing;
use crate::operators::spilled_rows::{read_partition, spill_rows};
use crate::shuffle::writer::Partitioner;

/// Its input need not be sorted. One row of each cell gets the values that the cell contributes.
#[derive(Clone)]
pub(crate) struct SortedCells(SelectPercentiles);

impl SortedCells {
    /// Returns the replacement of `plan`, and the plan below its sort.
    pub(crate) fn from_plan(plan: &PlanRef) -> Option<(Self, &PlanRef)> {
        let (select, mut input) = (SelectPercentiles::from_plan(plan)?, plan.children()[0]);
        while is_pacing(input) || is_full_sort(input) {
            input = input.children()[0];
        }
        Some((Self(select.clone()), input))
    }

    async fn reduce_cells(
        self,
        input: PlanRef,
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let SelectPercentiles { key_count, percentiles } = self.0;
        let states = spill_rows(
            input.execute(0, Arc::clone(&context))?,
            &Partitioner::Fixed(0),
            1,
            &context,
        )
        .await?;
        let mut fields = input.schema().fields().to_vec();
        let list_column = fields.len() - 3;
        fields.push(Field::new("row_index", DataType::Int64, false).into());
        let numbered_schema = Arc::new(Schema::new(fields));
        let read_states = || {
            read_partition(&states, 0, &input, &context)
                .map(|it| number_rows(it, Arc::clone(&numbered_schema)))
        };
        // The bucket, which follows the keys, identifies the cell.
        let values = sort_values(
            read_states()?,
            &numbered_schema,
            key_count + 1,
            list_column..list_column + 4,
            &context,
        )?;
        let element = get_element_field(&numbered_schema, list_column);
        let results = RankSelector::new(
            percentiles.into_iter().map(OrderStatistic::Percentile).collect(),
            element,
            key_count + 1,
            true,
        )
        .select_ranks(values);
        let pending = RecordBatch::new_empty(results.schema());
        let inputs =
            (read_states()?, execute_sorted(results, 1, &context)?.fuse(), pending, schema);
        let batches = stream::try_unfold(
            inputs,
            move |(mut states, mut results, mut pending, schema)| async move {
                let Some(batch) = states.try_next().await? else { return Ok(None) };
                let get_indexes = |rows: &RecordBatch, column| {
                    rows.column(column).as_primitive::<Int64Type>().values().clone()
                };
                let start = get_indexes(&batch, list_column + 3)[0];
                let end = start + batch.num_rows() as i64;
                while get_indexes(&pending, 0).last().is_none_or(|last| *last < end)
                    && let Some(next) = results.try_next().await?
                {
                    pending = concat_batches(&pending.schema(), [&pending, &next])?;
                }
                let (indexes, mut sources) =
                    (get_indexes(&pending, 0), vec![None; batch.num_rows()]);
                let used_count = indexes.partition_point(|index| *index < end);
                (0..used_count)
                    .for_each(|row| sources[(indexes[row] - start) as usize] = Some(row as u32));
                let mut columns = batch.columns()[..list_column].to_vec();
                columns.remove(key_count);
                columns.extend(take_arrays(
                    &pending.columns()[1..],
                    &UInt32Array::from(sources),
                    None,
                )?);
                let pending = pending.slice(used_count, pending.num_rows() - used_count);
                Ok(Some((
                    RecordBatch::try_new(Arc::clone(&schema), columns)?,
                    (states, results, pending, schema),
                )))
            },
        );
        Ok(batches.boxed())
    }
}

/// Appends the index of each row, and drops empty batches.
fn number_rows(batches: BatchStream, schema: SchemaRef) -> BatchStream {
    let mut row_count = 0;
    let append_indexes = move |batch: Result<RecordBatch>| {
        let ((_, mut columns, added_count), start) = (batch?.into_parts(), row_count);
        row_count += added_count as i64;
        columns.push(Arc::new(Int64Array::from_iter_values(start..row_count)));
        Ok(RecordBatch::try_new(Arc::clone(&schema), columns)?)
    };
    batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0)).map(append_indexes).boxed()
}

impl StreamOperator for SortedCells {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(stream::once(self.clone().reduce_cells(Arc::clone(&inputs[0]), schema, context))
            .try_flatten()
            .boxed())
    }
}

impl fmt::Display for SortedCells {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SortedCells")
    }
}
