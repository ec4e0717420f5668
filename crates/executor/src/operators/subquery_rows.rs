//! Prepares the subquery's side of a semi, anti or mark join for partitioning.

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::row::{RowConverter, SortField};
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::HashJoinExec;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rustc_hash::FxHashSet;
use shoal_planner::{BatchStream, compact_batch, list_columns};

pub(crate) struct SubqueryRows {
    /// Of the rows in which these are equal, one suffices. It is empty if all rows matter.
    distinct_values: Vec<PhysicalExprRef>,
    /// Whether the join is an uncorrelated `NOT IN` of one value, which is all of `distinct_values`.
    has_common_rows: bool,
    /// Each partition of that join needs any one row, and one whose value is NULL.
    common_rows: [Option<RecordBatch>; 2],
}

impl SubqueryRows {
    /// If `join` returns the columns of `side`, the result leaves its rows as they are.
    pub(crate) fn new(join: &HashJoinExec, side: JoinSide) -> Self {
        use JoinType::{RightAnti, RightMark, RightSemi};
        let is_left = side == JoinSide::Left;
        let join_type = if is_left { join.join_type } else { join.join_type.swap() };
        let is_subquery = matches!(join_type, RightSemi | RightAnti | RightMark);
        let keys = join.on().iter().map(|(left, right)| if is_left { left } else { right });
        let distinct_values = match join.filter() {
            None if is_subquery => keys.cloned().collect(),
            Some(filter) if is_subquery && !is_volatile(filter.expression()) => {
                list_columns(&if is_left { join.left() } else { join.right() }.schema())
            }
            _ => Vec::new(),
        };
        let has_common_rows =
            is_subquery && join.null_aware && join.on().len() == 1 && join.filter().is_none();
        Self { distinct_values, has_common_rows, common_rows: [None, None] }
    }

    /// Removes the repeated rows of `batch`, so that a frequent key does not fill its partition.
    pub(crate) fn reduce_batch(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let row_count = batch.num_rows();
        if self.distinct_values.is_empty() || row_count == 0 {
            return Ok(batch);
        }
        let evaluate = |value: &PhysicalExprRef| value.evaluate(&batch)?.into_array(row_count);
        let values: Vec<ArrayRef> = self.distinct_values.iter().map(evaluate).try_collect()?;
        if self.has_common_rows {
            let null_row = values[0].logical_nulls().and_then(|it| it.iter().position(|it| !it));
            for (common_row, row) in self.common_rows.iter_mut().zip([Some(0), null_row]) {
                if let (None, Some(row)) = (&common_row, row) {
                    *common_row = Some(compact_batch(&batch.slice(row, 1))?);
                }
            }
        }
        let fields = values.iter().map(|column| SortField::new(column.data_type().clone()));
        let rows = RowConverter::new(fields.collect())?.convert_columns(&values)?;
        let mut seen = FxHashSet::with_capacity_and_hasher(row_count, Default::default());
        let is_first = rows.iter().map(|row| seen.insert(row.data())).collect_vec();
        Ok(filter_record_batch(&batch, &BooleanArray::from(is_first))?)
    }

    /// Returns all rows that the join of `partition` needs, once all batches have been reduced.
    pub(crate) fn add_common_rows(&self, partition: BatchStream) -> BatchStream {
        stream::iter(self.common_rows.clone().into_iter().flatten().map(Ok))
            .chain(partition)
            .boxed()
    }
}
