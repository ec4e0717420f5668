//! Percentiles by an external sort, for an attempt whose lists of values did not fit in memory.
//!
//! The aggregate's partial states are written to disk. One pass over them computes its other
//! functions, and one for each list sorts the values and keeps those at the required ranks. Each pass
//! gives one row for each group, in the order of the keys, so their rows are combined by position.

mod cells;
mod ranks;

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, ListArray, RecordBatch, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode,
};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_planner::{
    BatchStream, OperatorExec, OrderStatistic, PercentileReaders, PlanRef, StreamOperator,
    list_columns,
};

pub(crate) use self::cells::SortedCells;
use self::ranks::{
    RankSelector, create_result_fields, execute_sorted, get_element_field, sort_values,
};
use crate::attempt::stage::replace_children;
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
}

/// Returns the percentiles that `plan` computes, if [`SortedPercentiles`] supports them.
pub(crate) fn find_percentiles(plan: &PlanRef) -> Option<PercentileReaders<'_>> {
    let readers = PercentileReaders::from_plan(plan, usize::MAX, is_pacing)?;
    let (aggregate, schema) =
        (readers.plan.downcast_ref::<AggregateExec>()?, readers.plan.schema());
    let is_supported = aggregate.mode().output_mode() == AggregateOutputMode::Final
        && readers.plan.properties().output_ordering().is_none()
        && readers.calls.iter().all(|it| !get_element_field(&schema, it.0).data_type().is_nested());
    is_supported.then_some(readers)
}

/// Returns whether [`find_percentiles`] accepts any operator of `plan`.
pub(crate) fn has_percentiles(plan: &PlanRef) -> bool {
    plan.exists(|operator| Ok(find_percentiles(operator).is_some())).unwrap_or(false)
}

impl SortedPercentiles {
    /// Returns an equivalent of `readers` and their aggregate over `input`.
    pub(crate) fn create_plan(readers: &PercentileReaders, mut input: PlanRef) -> Result<PlanRef> {
        let aggregate: &AggregateExec = readers.plan.downcast_ref().expect("it is an aggregate");
        let (group_by, functions) = (aggregate.group_expr(), aggregate.aggr_expr());
        if aggregate.mode().input_mode() == AggregateInputMode::Raw {
            input = HashAggregate::wrap_aggregate(create_phase(
                aggregate,
                AggregateMode::Partial,
                input,
            )?);
        }
        let (key_count, schema) = (group_by.num_group_exprs(), readers.plan.schema());
        let (mut calls, mut fields) = (Vec::new(), schema.fields().to_vec());
        for &(column, percentile) in &readers.calls {
            let earlier_states =
                functions[..column - key_count].iter().map(|it| Ok(it.state_fields()?.len()));
            calls.push((key_count + earlier_states.sum::<Result<usize>>()?, percentile));
            fields.extend(create_result_fields(&get_element_field(&schema, column)));
        }
        let merge = create_phase(aggregate, AggregateMode::Final, Arc::clone(&input))?;
        let schema = Arc::new(Schema::new(fields));
        let plan = OperatorExec::create_plan(
            Self { merge, key_count, calls },
            vec![input],
            Arc::clone(&schema),
        );
        readers.apply_operators(plan, &list_columns(&schema))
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
            // This frees the memory of one sort for the next.
            let output = spill_rows(
                results.execute(0, Arc::clone(&context))?,
                &Partitioner::Fixed(0),
                1,
                &context,
            )
            .await?;
            passes.push(read_partition(&output, 0, &results, &context)?);
            call_order.extend(indexes);
        }
        passes.insert(0, self.merge_other_functions(read_states()?, &input, &context)?);
        let column_count = self.merge.schema().fields().len();
        let positions = (0..call_order.len()).sorted_by_key(|&position| call_order[position]);
        let order = (0..column_count)
            .chain(positions.flat_map(|it| [0, 1].map(|offset| column_count + 2 * it + offset)))
            .collect_vec();
        let reorder = move |columns: Result<Vec<ArrayRef>>| {
            let columns = columns?;
            Ok(RecordBatch::try_new(
                Arc::clone(&schema),
                order.iter().map(|&it| Arc::clone(&columns[it])).collect(),
            )?)
        };
        Ok(zip_rows(passes).map(reorder).boxed())
    }

    fn merge_other_functions(
        &self,
        states: BatchStream,
        input: &PlanRef,
        context: &Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let calls = self.calls.clone();
        let clear_lists = move |batch: Result<RecordBatch>| {
            let (schema, mut columns, row_count) = batch?.into_parts();
            for &(column, _) in &calls {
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

/// Yields the columns of all `streams`, which have the same number of rows.
fn zip_rows(streams: Vec<BatchStream>) -> impl futures::Stream<Item = Result<Vec<ArrayRef>>> {
    let no_rows = RecordBatch::new_empty(Schema::empty().into());
    stream::try_unfold(
        streams.into_iter().map(|it| (it, no_rows.clone())).collect_vec(),
        |mut inputs| async move {
            let mut row_count = usize::MAX;
            for (stream, rest) in &mut inputs {
                while rest.num_rows() == 0 {
                    let Some(batch) = stream.try_next().await? else { return Ok(None) };
                    *rest = batch;
                }
                row_count = row_count.min(rest.num_rows());
            }
            let mut columns = Vec::new();
            for (_, rest) in &mut inputs {
                columns.extend_from_slice(rest.slice(0, row_count).columns());
                *rest = rest.slice(row_count, rest.num_rows() - row_count);
            }
            Ok(Some((columns, inputs)))
        },
    )
}
