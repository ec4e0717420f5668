//! Divides the states of `count(DISTINCT)` among buckets by value. See
//! [`shoal_planner::BucketRule::DistinctValues`].

use std::fmt;
use std::sync::Arc;

use arrow::array::new_null_array;
use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListArray, RecordBatch, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{concat, take, take_arrays};
use arrow::datatypes::{DataType, Field, SchemaBuilder, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::AggregateExec;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_core::check_preemption;
use shoal_fusion::create_groups_accumulator;
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator, assign_buckets};

use crate::batches::divide_batch;
use crate::wrap_error;

/// Groups of about this size are divided at a time.
const STEP_BYTES: usize = 1 << 20;

/// Repeats each group for each bucket that gets any of its values, and appends that bucket.
///
/// The hash of a value selects its *distance* from the bucket of the group's keys. Every group has a
/// row at distance 0, which alone has the states of the other functions.
#[derive(Clone)]
pub(crate) struct DistinctRouter {
    key_count: usize,
    bucket_count: u32,
    /// For each state column, its value for no rows, or `None` if it lists distinct values.
    empty_states: Vec<Option<ArrayRef>>,
}

impl DistinctRouter {
    /// `states` has the rows of `fragment`, which is a partial aggregate.
    pub(crate) fn wrap_pipeline(
        fragment: &PlanRef,
        states: PlanRef,
        bucket_count: u32,
    ) -> Result<PlanRef> {
        let aggregate: &AggregateExec = (fragment.downcast_ref())
            .ok_or_else(|| internal_datafusion_err!("only an aggregate has distinct values"))?;
        let mut empty_states = Vec::new();
        for function in aggregate.aggr_expr() {
            if function.is_distinct() {
                empty_states.push(None);
                continue;
            }
            let arguments: Vec<_> = (function.expressions().iter())
                .map(|argument| argument.data_type(&aggregate.input().schema()))
                .map_ok(|data_type| new_null_array(&data_type, 1))
                .try_collect()?;
            let mut accumulator = create_groups_accumulator(function)?;
            accumulator.update_batch(
                &arguments,
                &[0],
                Some(&BooleanArray::from(vec![false])),
                1,
            )?;
            empty_states.extend(accumulator.state(EmitTo::All)?.into_iter().map(Some));
        }
        let mut schema = SchemaBuilder::from(states.schema().as_ref());
        schema.push(Field::new("bucket", DataType::UInt32, false));
        let key_count = aggregate.group_expr().num_group_exprs();
        let router = Self { key_count, bucket_count, empty_states };
        Ok(OperatorExec::create_plan(router, vec![states], Arc::new(schema.finish())))
    }

    fn route_groups(&self, groups: &RecordBatch) -> Result<Vec<ArrayRef>> {
        check_preemption().map_err(wrap_error)?;
        let (keys, states) = groups.columns().split_at(self.key_count);
        let states = std::iter::zip(states, &self.empty_states);
        let lists = states.clone().filter(|(_, empty_state)| empty_state.is_none());
        let mut dividers =
            lists.map(|(it, _)| ListDivider::new(it.as_list(), self.bucket_count)).collect_vec();
        let (mut key_rows, mut state_rows, mut buckets) = (Vec::new(), Vec::new(), Vec::new());
        let (group_count, mut distances) = (groups.num_rows(), Vec::new());
        for (first_bucket, group) in
            assign_buckets(keys, group_count, self.bucket_count, 0).into_iter().zip(0..)
        {
            distances.push(0);
            dividers.iter_mut().for_each(|it| it.count_values(group as usize, &mut distances));
            distances.sort_unstable();
            distances.dedup();
            dividers.iter_mut().for_each(|it| it.append_lists(group as usize, &distances));
            for distance in distances.drain(..) {
                key_rows.push(group);
                state_rows.push(if distance == 0 { group } else { group_count as u32 });
                buckets.push((first_bucket + distance) % self.bucket_count);
            }
        }
        let mut columns = take_arrays(keys, &UInt32Array::from(key_rows), None)?;
        let (state_rows, mut dividers) = (UInt32Array::from(state_rows), dividers.into_iter());
        for (state, empty_state) in states {
            match empty_state {
                Some(empty) => columns.push(take(&concat(&[state, empty])?, &state_rows, None)?),
                None => columns.extend(dividers.next().map(ListDivider::finish).transpose()?),
            }
        }
        columns.push(Arc::new(UInt32Array::from(buckets)));
        Ok(columns)
    }
}

/// Turns each list of a column into one for each of some distances, by a counting sort.
struct ListDivider<'a> {
    lists: &'a ListArray,
    /// The elements of `lists`, and the distance of each.
    values: ArrayRef,
    distances: Vec<u32>,
    /// For each distance, the count of the current list's values. It is all zero between lists.
    counts: Vec<u32>,
    output_offsets: Vec<i32>,
    /// The index in `values` of each element of the output.
    output_indices: Vec<u32>,
}

impl<'a> ListDivider<'a> {
    fn new(lists: &'a ListArray, bucket_count: u32) -> Self {
        let [start, end] = [0, lists.len()].map(|row| lists.offsets()[row] as usize);
        let values = lists.values().slice(start, end - start);
        Self {
            lists,
            distances: assign_buckets(std::slice::from_ref(&values), values.len(), bucket_count, 0),
            counts: vec![0; bucket_count as usize],
            output_offsets: vec![0],
            output_indices: vec![0; values.len()],
            values,
        }
    }

    fn get_value_range(&self, row: usize) -> std::ops::Range<usize> {
        let offsets = self.lists.offsets();
        (offsets[row] - offsets[0]) as usize..(offsets[row + 1] - offsets[0]) as usize
    }

    /// Adds the distances that the list at `row` has values for to `used_distances`.
    fn count_values(&mut self, row: usize, used_distances: &mut Vec<u32>) {
        for &distance in &self.distances[self.get_value_range(row)] {
            let count = &mut self.counts[distance as usize];
            if *count == 0 {
                used_distances.push(distance);
            }
            *count += 1;
        }
    }

    fn append_lists(&mut self, row: usize, used_distances: &[u32]) {
        let range = self.get_value_range(row);
        let (cursors, mut end) = (&mut self.counts[..], range.start as u32);
        for &distance in used_distances {
            end += std::mem::replace(&mut cursors[distance as usize], end);
            self.output_offsets.push(end as i32);
        }
        for (&distance, index) in std::iter::zip(&self.distances[range.clone()], range) {
            let cursor = &mut cursors[distance as usize];
            self.output_indices[*cursor as usize] = index as u32;
            *cursor += 1;
        }
        used_distances.iter().for_each(|&distance| cursors[distance as usize] = 0);
    }

    fn finish(self) -> Result<ArrayRef> {
        let values = take(&self.values, &UInt32Array::from(self.output_indices), None)?;
        let (field, ..) = self.lists.clone().into_parts();
        let offsets = OffsetBuffer::new(self.output_offsets.into());
        Ok(Arc::new(ListArray::try_new(field, offsets, values, None)?))
    }
}

impl StreamOperator for DistinctRouter {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let router = self.clone();
        let route_step = move |groups: Result<RecordBatch>| {
            Ok(RecordBatch::try_new(Arc::clone(&schema), router.route_groups(&groups?)?)?)
        };
        let batches = inputs[0].execute(0, context)?;
        let steps = batches.map_ok(|groups| stream::iter(divide_batch(groups, STEP_BYTES)).map(Ok));
        Ok(steps.try_flatten().map(route_step).boxed())
    }
}

impl fmt::Display for DistinctRouter {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("DistinctRouter")
    }
}
