//! Exact percentiles of a hot key, whose values are divided into ranges.
//!
//! Each producer tells every cell how many of its values the key has, and how many of those are in
//! earlier cells. From the sums, a cell knows the ranks of its own values. It keeps the one or two
//! that a percentile needs, if it has them, and drops the rest.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, ArrowPrimitiveType, AsArray, Float64Array, Int64Array,
    ListArray, PrimitiveArray, RecordBatch, UInt32Array, downcast_primitive_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{concat_batches, partition, sum};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, internal_err};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::SkewOperator;
use super::carry::create_array;
use super::router::{Peers, Router, Routes};
use crate::PlanRef;
use crate::operators::transform::{Columns, Transform};
use crate::operators::{OperatorExec, compact_batch};

/// Appends the two counts, which are NULL except in the rows that it adds to carry them, and the
/// bucket. The only order column has the values.
pub(super) struct ValueRouter {
    router: Router,
    /// The values in each cell that are not NULL.
    value_counts: Vec<i64>,
    /// One row of each hot key that has been seen.
    key_rows: Vec<Option<RecordBatch>>,
}

impl ValueRouter {
    pub(super) fn new(router: Router) -> Self {
        let value_counts = vec![0; router.cell_buckets.len()];
        Self { value_counts, key_rows: vec![None; router.hot_keys.len()], router }
    }
}

impl Transform for ValueRouter {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let Routes { buckets, hot_rows } = self.router.route_batch(&batch, Peers::MaySeparate)?;
        let values = batch.column(self.router.layout.order[0].column);
        for hot in hot_rows {
            self.value_counts[hot.cell] += i64::from(values.is_valid(hot.row as usize));
            if self.key_rows[hot.key_index].is_none() {
                let row = Columns::take_rows(batch.columns(), vec![hot.row])?;
                self.key_rows[hot.key_index] =
                    Some(compact_batch(&row.into_batch(batch.schema_ref())?)?);
            }
        }
        let rows = Columns::new(self.router.layout.get_kept_columns(&batch), batch.num_rows());
        let no_counts = Int64Array::new_null(batch.num_rows());
        Ok(Some(
            rows.append(no_counts.clone()).append(no_counts).append(UInt32Array::from(buckets)),
        ))
    }

    fn finish(&mut self) -> Result<Option<Columns>> {
        let (mut batches, mut rows, mut buckets) = (Vec::new(), Vec::new(), Vec::new());
        let (mut earlier_counts, mut total_counts) = (Vec::new(), Vec::new());
        for (key, row) in std::iter::zip(&self.router.hot_keys, &self.key_rows) {
            let Some(row) = row else { continue };
            let mut count = 0;
            for cell in key.cells.clone() {
                earlier_counts.push(count);
                count += self.value_counts[cell];
                buckets.push(self.router.cell_buckets[cell]);
            }
            total_counts.resize(buckets.len(), count);
            rows.resize(buckets.len(), batches.len() as u32);
            batches.push(row);
        }
        let Some(first) = batches.first() else { return Ok(None) };
        let key_rows = concat_batches(&first.schema(), batches)?;
        let rows = Columns::take_rows(&self.router.layout.get_kept_columns(&key_rows), rows)?;
        let rows =
            rows.append(Int64Array::from(earlier_counts)).append(Int64Array::from(total_counts));
        Ok(Some(rows.append(UInt32Array::from(buckets))))
    }
}

/// The arguments of `percentile_cont` or `percentile_disc`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Percentile {
    pub(crate) is_continuous: bool,
    pub(crate) is_descending: bool,
    pub(crate) fraction: f64,
}

impl Percentile {
    /// Returns the ascending ranks of the values that the percentile of `count` values depends on,
    /// and the fraction at which those alone have the same percentile.
    pub fn find_ranks(self, count: usize) -> (Range<usize>, f64) {
        let (ranks, fraction) = if self.is_continuous {
            let position = self.fraction * (count - 1) as f64;
            (position as usize..position.ceil() as usize + 1, position.fract())
        } else {
            let end = ((self.fraction * count as f64).ceil() as usize).max(1);
            (end - 1..end, self.fraction)
        };
        (if self.is_descending { count - ranks.end..count - ranks.start } else { ranks }, fraction)
    }
}

/// Its input is partial aggregates, sorted by their keys and the bucket, which comes after them.
/// The last three columns are the list of values and the two counts. It replaces those by a list
/// and a fraction for each percentile, and drops the bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SelectPercentiles {
    /// The number of key columns, without the bucket.
    pub key_count: usize,
    /// The percentiles of the list.
    pub percentiles: Vec<Percentile>,
}

pub(super) struct PercentileSelector {
    select: SelectPercentiles,
    /// The rows of the last group, which may continue in the next batch.
    pending: Option<RecordBatch>,
}

impl SelectPercentiles {
    /// Returns the operator of `plan`, if it is this one.
    pub fn from_plan(plan: &PlanRef) -> Option<&Self> {
        let Some(SkewOperator::SelectPercentiles(select)) = OperatorExec::find_operator(plan)
        else {
            return None;
        };
        Some(select)
    }

    pub(super) fn start(self) -> PercentileSelector {
        PercentileSelector { select: self, pending: None }
    }

    /// `groups` are the consecutive ranges of rows that make up `batch`.
    fn reduce_groups(&self, batch: &RecordBatch, groups: &[Range<usize>]) -> Result<Columns> {
        let mut columns = batch.columns().to_vec();
        let inputs = columns.split_off(columns.len() - 3);
        columns.remove(self.key_count);
        let values = inputs[0].as_list::<i32>().values();
        downcast_primitive_array!(
            values => columns.extend(self.select_values(values, &inputs, groups)?),
            other => return internal_err!("cannot select a percentile of type {other}")
        );
        Ok(Columns::new(columns, batch.num_rows()))
    }

    /// The first row of each group gets the group's results.
    fn select_values<T: ArrowPrimitiveType>(
        &self,
        elements: &PrimitiveArray<T>,
        inputs: &[ArrayRef],
        groups: &[Range<usize>],
    ) -> Result<Vec<ArrayRef>> {
        let lists = inputs[0].as_list::<i32>();
        let row_count = lists.len();
        let mut outputs =
            vec![(Vec::new(), vec![0; row_count], vec![None; row_count]); self.percentiles.len()];
        let mut values = Vec::new();
        for group in groups {
            values.clear();
            for row in group.clone().filter(|&row| lists.is_valid(row)) {
                let range =
                    lists.value_offsets()[row] as usize..lists.value_offsets()[row + 1] as usize;
                values.extend(
                    range
                        .filter(|&index| elements.is_valid(index))
                        .map(|index| elements.value(index)),
                );
            }
            if values.is_empty() {
                continue;
            }
            let add_counts = |counts: &ArrayRef| {
                sum(&counts.as_primitive::<Int64Type>().slice(group.start, group.len()))
                    .map(|sum| sum as usize)
            };
            let first_rank = add_counts(&inputs[1]).unwrap_or(0);
            let total_count = add_counts(&inputs[2]).unwrap_or(values.len());
            for (percentile, (selected, lengths, fractions)) in
                self.percentiles.iter().zip(&mut outputs)
            {
                let (ranks, fraction) = percentile.find_ranks(total_count);
                fractions[group.start] = Some(fraction);
                for rank in ranks.start.max(first_rank)..ranks.end.min(first_rank + values.len()) {
                    let (_, value, _) = values
                        .select_nth_unstable_by(rank - first_rank, |left, right| {
                            left.compare(*right)
                        });
                    selected.push(Some(*value));
                    lengths[group.start] += 1;
                }
            }
        }
        let DataType::List(field) = lists.data_type() else { unreachable!("it is a list array") };
        let create_columns = |(selected, lengths, fractions): (Vec<_>, Vec<_>, Vec<_>)| {
            let (offsets, selected) =
                (OffsetBuffer::from_lengths(lengths), create_array(elements, selected));
            let lists = ListArray::try_new(Arc::clone(field), offsets, selected, None)?;
            Result::Ok([Arc::new(lists) as ArrayRef, Arc::new(Float64Array::from(fractions))])
        };
        outputs.into_iter().map(create_columns).flatten_ok().collect()
    }
}

impl Transform for PercentileSelector {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let batch = concat_batches(batch.schema_ref(), self.pending.iter().chain([&batch]))?;
        let mut groups = partition(&batch.columns()[..=self.select.key_count])?.ranges();
        let last = groups.pop().expect("the batch is not empty");
        self.pending = Some(compact_batch(&batch.slice(last.start, last.len()))?);
        self.select.reduce_groups(&batch.slice(0, last.start), &groups).map(Some)
    }

    fn finish(&mut self) -> Result<Option<Columns>> {
        let Some(batch) = self.pending.take() else { return Ok(None) };
        self.select.reduce_groups(&batch, std::slice::from_ref(&(0..batch.num_rows()))).map(Some)
    }
}
