//! Drops rows that cannot be among the first of their window partition, so that fewer are shuffled
//! and sorted.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{
    LexicographicalComparator, SortColumn, SortOptions, concat_batches, filter_record_batch,
};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupClustering;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Layout, select_columns};
use crate::operators::transform::{Columns, Transform};

/// Rows are reduced when they reach either of these limits.
const MAX_PENDING_ROW_COUNT: usize = 64 << 10;
const MAX_PENDING_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TopPerKey {
    /// A row is dropped if at least this many rows of its key come strictly before it.
    pub(crate) rank_limit: usize,
    /// Whether rows that tie count as one, as in `dense_rank`.
    pub(crate) is_dense: bool,
}

pub(super) struct TopFilter {
    top: TopPerKey,
    layout: Layout,
    /// The rows that the last reduction left, and then the batches that have arrived since.
    pending: Vec<RecordBatch>,
    pending_row_count: usize,
    pending_bytes: usize,
}

impl TopPerKey {
    pub(super) fn start(self, layout: Layout) -> TopFilter {
        TopFilter { top: self, layout, pending: Vec::new(), pending_row_count: 0, pending_bytes: 0 }
    }

    /// Returns for each group the last row that it keeps. `groups` has the group of each row.
    fn find_thresholds(
        self,
        groups: &[usize],
        compare: impl Fn(usize, usize) -> Ordering,
    ) -> Vec<usize> {
        const NONE: usize = usize::MAX;
        // A linked list of the rows of each group.
        let mut heads = vec![NONE; groups.iter().max().map_or(0, |last| last + 1)];
        let link_row = |(row, &group): (usize, &usize)| std::mem::replace(&mut heads[group], row);
        let next_rows = groups.iter().enumerate().map(link_row).collect_vec();
        let mut rows = Vec::new();
        for head in &mut heads {
            rows.clear();
            rows.extend(std::iter::successors(Some(*head), |&row| {
                Some(next_rows[row]).filter(|&next| next != NONE)
            }));
            if self.is_dense && self.rank_limit > 1 {
                rows.sort_unstable_by(|&left, &right| compare(left, right));
                rows.dedup_by(|left, right| compare(*left, *right).is_eq());
            }
            let rank = self.rank_limit.min(rows.len()) - 1;
            *head = *rows.select_nth_unstable_by(rank, |&left, &right| compare(left, right)).1;
        }
        heads
    }
}

impl TopFilter {
    fn add_pending(&mut self, batch: RecordBatch) {
        self.pending_row_count += batch.num_rows();
        self.pending_bytes += batch.get_array_memory_size();
        self.pending.push(batch);
    }

    /// Removes the pending rows, of which there are some, and returns those that rank high enough.
    fn reduce_pending(&mut self) -> Result<RecordBatch> {
        let rows = concat_batches(self.pending[0].schema_ref(), &self.pending)?;
        (self.pending, self.pending_row_count, self.pending_bytes) = Default::default();
        let mut groups = vec![0; rows.num_rows()];
        if let keys @ [_, ..] = &self.layout.keys[..] {
            let schema = Arc::new(rows.schema_ref().project(keys)?);
            new_group_values(schema, &GroupClustering::None)?
                .intern(&select_columns(&rows, keys), &mut groups)?;
        }
        let order = self.layout.order.iter().map(|key| SortColumn {
            values: Arc::clone(rows.column(key.column)),
            options: Some(SortOptions::new(key.descending, key.nulls_first)),
        });
        let order = LexicographicalComparator::try_new(&order.collect_vec())?;
        let thresholds =
            self.top.find_thresholds(&groups, |left, right| order.compare(left, right));
        let is_kept = BooleanBuffer::collect_bool(groups.len(), |row| {
            order.compare(row, thresholds[groups[row]]).is_le()
        });
        Ok(filter_record_batch(&rows, &BooleanArray::from(is_kept))?)
    }

    fn select_kept_columns(&self, rows: &RecordBatch) -> Columns {
        Columns::new(self.layout.get_kept_columns(rows), rows.num_rows())
    }
}

impl Transform for TopFilter {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        self.add_pending(batch);
        if self.pending_row_count < MAX_PENDING_ROW_COUNT && self.pending_bytes < MAX_PENDING_BYTES
        {
            return Ok(None);
        }
        let input_row_count = self.pending_row_count;
        let rows = self.reduce_pending()?;
        // If many rows are left, their keys are unlikely to come again.
        if 8 * rows.num_rows() > input_row_count
            || 2 * rows.get_array_memory_size() > MAX_PENDING_BYTES
        {
            return Ok(Some(self.select_kept_columns(&rows)));
        }
        self.add_pending(rows);
        Ok(None)
    }

    fn finish(&mut self) -> Result<Option<Columns>> {
        let rows = (!self.pending.is_empty()).then(|| self.reduce_pending()).transpose()?;
        Ok(rows.map(|rows| self.select_kept_columns(&rows)))
    }
}
