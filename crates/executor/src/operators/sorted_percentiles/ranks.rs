//! Sorts the values of each group's lists, and keeps those at the ranks that percentiles need.

use std::iter::{repeat_n, zip};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Float64Array, Int64Array, ListArray, RecordBatch, UInt32Array,
    make_comparator, new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, partition, sum, take, take_arrays};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type, Schema, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::{LexOrdering, PhysicalSortExpr};
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_planner::{
    BatchStream, OperatorExec, OrderStatistic, PlanRef, compact_batch, list_columns,
};

use crate::operators::spilled_rows::SingleUse;

/// The sort gets the values in batches of this many rows.
const SORTED_BATCH_ROW_COUNT: usize = 1024;

pub(super) fn get_element_field(schema: &Schema, column: usize) -> FieldRef {
    let DataType::List(element) = schema.field(column).data_type() else {
        unreachable!("array_agg gives lists")
    };
    Arc::clone(element)
}

pub(super) fn create_result_fields(element: &FieldRef) -> [FieldRef; 2] {
    [
        Field::new_list("list", Arc::clone(element), true),
        Field::new("fraction", DataType::Float64, true),
    ]
    .map(Arc::new)
}

/// Returns the rows of `plan`, sorted by its first `column_count` columns with NULL first.
pub(super) fn execute_sorted(
    mut plan: PlanRef,
    column_count: usize,
    context: &Arc<TaskContext>,
) -> Result<BatchStream> {
    let keys = list_columns(&plan.schema()).into_iter().take(column_count);
    if let Some(order) = LexOrdering::new(keys.map(PhysicalSortExpr::new_default)) {
        plan = Arc::new(SortExec::new(order, plan));
    }
    Ok(plan.execute(0, Arc::clone(context))?.boxed())
}

/// Returns the sorted rows of [`flatten_lists`], in which a group's headers precede its values.
pub(super) fn sort_values(
    states: BatchStream,
    schema: &Schema,
    key_count: usize,
    columns: Range<usize>,
    context: &Arc<TaskContext>,
) -> Result<BatchStream> {
    execute_sorted(flatten_states(states, schema, key_count, columns), key_count + 1, context)
}

/// Returns the rows of [`flatten_lists`]: the keys, a value, and an integer for each of `columns`.
pub(super) fn flatten_states(
    states: BatchStream,
    schema: &Schema,
    key_count: usize,
    columns: Range<usize>,
) -> PlanRef {
    let mut fields = schema.fields()[..key_count].to_vec();
    fields.push(
        Field::new("value", get_element_field(schema, columns.start).data_type().clone(), true)
            .into(),
    );
    fields.extend(columns.clone().map(|_| Field::new("count", DataType::Int64, true).into()));
    let schema = Arc::new(Schema::new(fields));
    let row_schema = Arc::clone(&schema);
    let rows = states.map_ok(move |batch| {
        let [keys, inputs] = [0..key_count, columns.clone()].map(|it| batch.columns()[it].to_vec());
        stream::iter(flatten_lists(keys, inputs, Arc::clone(&row_schema)))
    });
    OperatorExec::create_plan(SingleUse::new(rows.try_flatten().boxed()), vec![], schema)
}

/// `inputs` are a column of lists and any columns of integers. Each row gives a header with the
/// number of its values other than NULL and with those integers, and one row for each of those values.
fn flatten_lists(
    keys: Vec<ArrayRef>,
    mut inputs: Vec<ArrayRef>,
    schema: SchemaRef,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let (lists, row_count, input_count) =
        (inputs[0].as_list::<i32>().clone(), inputs[0].len(), inputs.len());
    let (values, nulls) = (Arc::clone(lists.values()), lists.values().logical_nulls());
    let list_elements = move |row: usize| {
        let (start, nulls) = (lists.value_offsets()[row] as u32, nulls.clone());
        let length = if lists.is_valid(row) { lists.value_length(row) as usize } else { 0 };
        zip(repeat_n(row as u32, length), start..)
            .filter(move |it| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(it.1 as usize)))
    };
    inputs[0] = Arc::new(Int64Array::from_iter_values(
        (0..row_count).map(|row| list_elements(row).count() as i64),
    ));
    let headers =
        [keys.clone(), vec![new_null_array(values.data_type(), row_count)], inputs].concat();
    // They are copied, because they may share their buffer with the lists.
    let headers = take_arrays(&headers, &UInt32Array::from_iter_values(0..row_count as u32), None);
    let value_rows = (0..row_count).flat_map(list_elements).batching(move |elements| {
        let (rows, indices): (Vec<_>, Vec<_>) = elements.take(SORTED_BATCH_ROW_COUNT).unzip();
        (!rows.is_empty()).then(|| {
            let no_counts = new_null_array(&DataType::Int64, rows.len());
            let mut columns = take_arrays(&keys, &UInt32Array::from(rows), None)?;
            columns.push(take(&values, &UInt32Array::from(indices), None)?);
            columns.extend(repeat_n(no_counts, input_count));
            Ok(columns)
        })
    });
    (std::iter::once(headers).chain(value_rows))
        .map(move |columns| compact_batch(&RecordBatch::try_new(Arc::clone(&schema), columns?)?))
}

/// Reduces the rows of [`sort_values`] to a list and a fraction for each group and percentile.
pub(super) struct RankSelector {
    percentiles: Vec<OrderStatistic>,
    element: FieldRef,
    key_count: usize,
    /// Whether a group is a cell. Its headers then also have the number of values in earlier cells,
    /// that in all cells, and a row index, which becomes the first column of the result.
    has_cells: bool,
    schema: SchemaRef,
    /// The last one may continue in the next batch.
    groups: Vec<Group>,
}

#[derive(Default)]
struct Group {
    own_count: usize,
    /// It is 0 unless the group is one of several cells.
    total_count: usize,
    next_rank: usize,
    row_index: i64,
    /// For each percentile.
    selected_values: Vec<Vec<ScalarValue>>,
    /// If a mode is needed: the last value, how often it has occurred, and how often any has.
    last_value: Option<ScalarValue>,
    run_length: usize,
    max_run_length: usize,
}

impl Group {
    fn find_ranks(&self, statistic: OrderStatistic) -> (Range<usize>, f64) {
        match statistic {
            OrderStatistic::Percentile(percentile) => {
                percentile.find_ranks(self.own_count.max(self.total_count).max(1))
            }
            OrderStatistic::Mode { .. } => (0..0, 0.0),
        }
    }

    /// Selects the most frequent value so far for each mode among `statistics`. `values` ascend.
    fn update_modes(&mut self, statistics: &[OrderStatistic], values: ArrayRef) -> Result<()> {
        for run in partition(std::slice::from_ref(&values))?.ranges() {
            let value = ScalarValue::try_from_array(&values, run.start)?.compacted();
            let is_continued = self.last_value.replace(value.clone()).as_ref() == Some(&value);
            self.run_length = run.len() + if is_continued { self.run_length } else { 0 };
            for (statistic, selected) in zip(statistics, &mut self.selected_values) {
                if let &OrderStatistic::Mode { is_descending } = statistic
                    && self.run_length + usize::from(is_descending) > self.max_run_length
                {
                    *selected = vec![value.clone()];
                }
            }
            self.max_run_length = self.max_run_length.max(self.run_length);
        }
        Ok(())
    }
}

impl RankSelector {
    pub(super) fn new(
        percentiles: Vec<OrderStatistic>,
        element: FieldRef,
        key_count: usize,
        has_cells: bool,
    ) -> Self {
        let mut fields = Vec::from_iter(
            has_cells.then(|| Field::new("row_index", DataType::Int64, false).into()),
        );
        fields.extend(percentiles.iter().flat_map(|_| create_result_fields(&element)));
        Self {
            percentiles,
            element,
            key_count,
            has_cells,
            schema: Schema::new(fields).into(),
            groups: Vec::new(),
        }
    }

    pub(super) fn select_ranks(mut self, rows: BatchStream) -> PlanRef {
        let (schema, mut last_row) = (Arc::clone(&self.schema), None);
        let rows = rows.try_filter(|batch| std::future::ready(batch.num_rows() > 0));
        let results = rows.map_ok(Some).chain(stream::iter([Ok(None)])).map(move |batch| {
            let Some(batch) = batch? else { return self.emit_groups(self.groups.len()) };
            self.add_batch(&batch, last_row.replace(batch.slice(batch.num_rows() - 1, 1)))?;
            self.emit_groups(self.groups.len() - 1)
        });
        OperatorExec::create_plan(SingleUse::new(results.boxed()), vec![], schema)
    }

    fn add_batch(&mut self, batch: &RecordBatch, previous_row: Option<RecordBatch>) -> Result<()> {
        let (keys, others) = batch.columns().split_at(self.key_count);
        let mut is_same_group = previous_row.is_some();
        for (key, previous) in zip(keys, previous_row.iter().flat_map(RecordBatch::columns)) {
            is_same_group &= make_comparator(key, previous, SortOptions::default())?(0, 0).is_eq();
        }
        let all_rows = 0..batch.num_rows();
        for rows in if keys.is_empty() { vec![all_rows] } else { partition(keys)?.ranges() } {
            if !std::mem::take(&mut is_same_group) {
                let selected_values = vec![Vec::new(); self.percentiles.len()];
                self.groups.push(Group { selected_values, ..Group::default() });
            }
            let group = self.groups.last_mut().expect("a group was started");
            let get_headers = |index: usize| {
                others[index].as_primitive::<Int64Type>().slice(rows.start, rows.len())
            };
            let sum_headers = |index| sum(&get_headers(index)).unwrap_or(0) as usize;
            group.own_count += sum_headers(1);
            if self.has_cells && get_headers(1).is_valid(0) {
                group.next_rank += sum_headers(2);
                group.total_count += sum_headers(3);
                group.row_index = get_headers(4).value(0);
            }
            let ranks = group.next_rank..group.next_rank + get_headers(1).null_count();
            for (index, percentile) in self.percentiles.iter().enumerate() {
                for rank in group.find_ranks(*percentile).0.filter(|it| ranks.contains(it)) {
                    let row = rows.end - (ranks.end - rank);
                    group.selected_values[index]
                        .push(ScalarValue::try_from_array(&others[0], row)?);
                }
            }
            if self.percentiles.iter().any(|it| matches!(it, OrderStatistic::Mode { .. })) {
                let values = others[0].slice(rows.end - ranks.len(), ranks.len());
                group.update_modes(&self.percentiles, values)?;
            }
            group.next_rank = ranks.end;
        }
        Ok(())
    }

    fn emit_groups(&mut self, group_count: usize) -> Result<RecordBatch> {
        let (groups, mut columns) =
            (self.groups.drain(..group_count).collect_vec(), Vec::<ArrayRef>::new());
        if self.has_cells {
            columns
                .push(Arc::new(Int64Array::from_iter_values(groups.iter().map(|it| it.row_index))));
        }
        for (index, percentile) in self.percentiles.iter().enumerate() {
            let lists = groups.iter().map(|it| &it.selected_values[index]);
            let offsets = OffsetBuffer::from_lengths(lists.clone().map(Vec::len));
            let values = ScalarValue::new_list_nullable(
                &lists.flatten().cloned().collect_vec(),
                self.element.data_type(),
            )
            .value(0);
            columns.push(Arc::new(ListArray::try_new(
                Arc::clone(&self.element),
                offsets,
                values,
                None,
            )?));
            let fractions = groups.iter().map(|group| group.find_ranks(*percentile).1);
            columns.push(Arc::new(Float64Array::from_iter_values(fractions)));
        }
        Ok(RecordBatch::try_new(Arc::clone(&self.schema), columns)?)
    }
}
