//! Percentiles by an external sort, for an attempt whose lists of values did not fit in memory.
//!
//! The aggregate's partial states are written to disk. One pass over them computes its other
//! functions, and one for each list sorts the values and keeps those at the required ranks. Each pass
//! gives one row for each group, in the order of the keys, so their rows are combined by position.
//! The list of a `DISTINCT` function has a pass too.

mod cells;
mod distinct_values;
mod ranks;

use std::fmt;
use std::sync::Arc;

use arrow::array::{ListArray, RecordBatch, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode,
};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_planner::{
    BatchStream, OperatorExec, OrderStatistic, PercentileReaders, PlanRef, StreamOperator,
    cast_batch, list_columns,
};

pub(crate) use self::cells::SortedCells;
use self::distinct_values::{aggregate_distinct_values, list_distinct_functions};
use self::ranks::{
    RankSelector, create_result_fields, execute_sorted, flatten_states, get_element_field,
    sort_values,
};
use crate::attempt::stage::replace_children;
use crate::batches::zip_rows;
use crate::operators::aggregate::{HashAggregate, create_phase};
use crate::operators::pacing::is_pacing;
use crate::operators::spilled_rows::{SingleUse, read_partition, spill_rows};
use crate::shuffle::writer::Partitioner;

/// Its input is partial states. It returns the aggregate's columns, in which the lists of percentiles
/// are empty, and then a list and a fraction for each percentile.
#[derive(Clone)]
pub(crate) struct SortedPercentiles {
    /// The aggregate's final phase.
    merge: PlanRef,
    key_count: usize,
    /// Each percentile, after the input column that has its list.
    calls: Vec<(usize, OrderStatistic)>,
    /// The index of each of [`list_distinct_functions`], after the input column that has its list.
    distinct_functions: Vec<(usize, usize)>,
}

/// Returns the percentiles that `plan` computes, if [`SortedPercentiles`] supports them.
pub(crate) fn find_percentiles(plan: &PlanRef) -> Option<PercentileReaders<'_>> {
    let readers = PercentileReaders::from_plan(plan, usize::MAX, is_pacing)?;
    let (aggregate, schema) =
        (readers.plan.downcast_ref::<AggregateExec>()?, readers.plan.schema());
    let is_supported = has_unordered_results(aggregate)
        && readers.calls.iter().all(|it| !get_element_field(&schema, it.0).data_type().is_nested());
    is_supported.then_some(readers)
}

/// Returns `plan` if it is an aggregate with `DISTINCT` functions that [`SortedPercentiles`] supports.
pub(crate) fn find_distinct_aggregate(plan: &PlanRef) -> Option<&AggregateExec> {
    let aggregate = plan.downcast_ref().filter(|it| has_unordered_results(it))?;
    (!list_distinct_functions(aggregate).is_empty()).then_some(aggregate)
}

fn has_unordered_results(aggregate: &AggregateExec) -> bool {
    aggregate.mode().output_mode() == AggregateOutputMode::Final
        && aggregate.properties().output_ordering().is_none()
}

/// Returns whether [`find_percentiles`] accepts any operator of `plan`.
pub(crate) fn has_percentiles(plan: &PlanRef) -> bool {
    plan.exists(|operator| Ok(find_percentiles(operator).is_some())).unwrap_or(false)
}

impl SortedPercentiles {
    /// Returns an equivalent of `readers` and their aggregate over `input`.
    pub(crate) fn create_plan(readers: &PercentileReaders, input: PlanRef) -> Result<PlanRef> {
        let aggregate = readers.plan.downcast_ref().expect("it is an aggregate");
        let plan = Self::replace_aggregate(aggregate, &readers.calls, input)?;
        let columns = list_columns(&plan.schema());
        readers.apply_operators(plan, &columns)
    }

    /// Returns this operator for `aggregate` over `input`. Each of `percentiles` follows the aggregate's
    /// column that has its list.
    pub(crate) fn replace_aggregate(
        aggregate: &AggregateExec,
        percentiles: &[(usize, OrderStatistic)],
        mut input: PlanRef,
    ) -> Result<PlanRef> {
        let (group_by, functions) = (aggregate.group_expr(), aggregate.aggr_expr());
        if aggregate.mode().input_mode() == AggregateInputMode::Raw {
            input = HashAggregate::wrap_aggregate(create_phase(
                aggregate,
                AggregateMode::Partial,
                input,
            )?);
        }
        let (key_count, schema) = (group_by.num_group_exprs(), aggregate.schema());
        let (mut calls, mut fields) = (Vec::new(), schema.fields().to_vec());
        let find_state_column = |index: usize| -> Result<usize> {
            let earlier_states = functions[..index].iter().map(|it| Ok(it.state_fields()?.len()));
            Ok(key_count + earlier_states.sum::<Result<usize>>()?)
        };
        for &(column, percentile) in percentiles {
            calls.push((find_state_column(column - key_count)?, percentile));
            fields.extend(create_result_fields(&get_element_field(&schema, column)));
        }
        let merge = create_phase(aggregate, AggregateMode::Final, Arc::clone(&input))?;
        let distinct_functions = (list_distinct_functions(aggregate).into_iter())
            .map(|index| Ok((find_state_column(index)?, index)))
            .collect::<Result<_>>()?;
        let operator = Self { merge, key_count, calls, distinct_functions };
        Ok(OperatorExec::create_plan(operator, vec![input], Arc::new(Schema::new(fields))))
    }

    async fn compute_groups(
        self,
        input: PlanRef,
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let states = spill_rows(
            input.execute(0, Arc::clone(&context))?,
            &Partitioner::Fixed(0),
            1,
            &context,
        )
        .await?;
        let read_states = || read_partition(&states, 0, &input, &context);
        let (mut passes, mut call_order) = (Vec::new(), Vec::new());
        for column in self.calls.iter().map(|call| call.0).unique().collect_vec() {
            let indexes = self.calls.iter().positions(|call| call.0 == column).collect_vec();
            let element = get_element_field(&input.schema(), column);
            let selector = RankSelector::new(
                indexes.iter().map(|&it| self.calls[it].1).collect(),
                element,
                self.key_count,
                false,
            );
            let values = sort_values(
                read_states()?,
                &input.schema(),
                self.key_count,
                column..column + 1,
                &context,
            )?;
            let results = selector.select_ranks(values);
            passes.push(finish_pass(results, 0, &context).await?);
            call_order.extend(indexes);
        }
        let merge: &AggregateExec = self.merge.downcast_ref().expect("it is an aggregate");
        for &(column, index) in &self.distinct_functions {
            let values =
                flatten_states(read_states()?, &input.schema(), self.key_count, column..column + 1);
            let results =
                aggregate_distinct_values(&merge.aggr_expr()[index], values, self.key_count)?;
            let results = finish_pass(results, self.key_count, &context).await?;
            let key_count = self.key_count;
            passes.push(results.map(move |batch| Ok(batch?.project(&[key_count])?)).boxed());
        }
        passes.insert(0, self.merge_other_functions(read_states()?, &input, &context)?);
        let column_count = self.merge.schema().fields().len();
        let positions = (0..call_order.len()).sorted_by_key(|&position| call_order[position]);
        let mut order = (0..column_count)
            .chain(positions.flat_map(|it| [0, 1].map(|offset| column_count + 2 * it + offset)))
            .collect_vec();
        for (&(_, index), column) in self.distinct_functions.iter().zip(order.len()..) {
            order[self.key_count + index] = column;
        }
        // The cast restores the precision of a sum.
        let reorder =
            move |batch: Result<RecordBatch>| cast_batch(batch?.project(&order)?, &schema);
        Ok(zip_rows(passes).map(reorder).boxed())
    }

    fn merge_other_functions(
        &self,
        states: BatchStream,
        input: &PlanRef,
        context: &Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let list_columns = self.calls.iter().map(|it| it.0);
        let list_columns =
            list_columns.chain(self.distinct_functions.iter().map(|it| it.0)).collect_vec();
        let clear_lists = move |batch: Result<RecordBatch>| {
            let (schema, mut columns, row_count) = batch?.into_parts();
            for &column in &list_columns {
                let (element, offsets) =
                    (get_element_field(&schema, column), OffsetBuffer::new_zeroed(row_count));
                let values = new_empty_array(element.data_type());
                columns[column] = Arc::new(ListArray::try_new(element, offsets, values, None)?);
            }
            Ok(RecordBatch::try_new(schema, columns)?)
        };
        let states = SingleUse::create_leaf(states.map(clear_lists).boxed(), input);
        execute_sorted(replace_children(&self.merge, vec![states])?, self.key_count, context)
    }
}

impl StreamOperator for SortedPercentiles {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(stream::once(self.clone().compute_groups(Arc::clone(&inputs[0]), schema, context))
            .try_flatten()
            .boxed())
    }
}

impl fmt::Display for SortedPercentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SortedPercentiles")
    }
}

/// Returns the rows of `plan` in the order of its first `key_count` columns, after it has run to its end.
/// That frees its memory for the next pass.
async fn finish_pass(
    plan: PlanRef,
    key_count: usize,
    context: &Arc<TaskContext>,
) -> Result<BatchStream> {
    let rows = execute_sorted(Arc::clone(&plan), key_count, context)?;
    let output = spill_rows(rows, &Partitioner::Fixed(0), 1, context).await?;
    read_partition(&output, 0, &plan, context)
}
