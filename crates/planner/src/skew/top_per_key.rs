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
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_fusion::GroupIndex;

use super::{Layout, select_columns};
use crate::operators::pack_sort_keys;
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

    /// Returns whether each row ranks high enough in its group.
    fn select_rows(
        self,
        groups: &[u32],
        compare: impl Fn(usize, usize) -> Ordering,
    ) -> BooleanBuffer {
        let thresholds = self.find_thresholds(groups, &compare);
        BooleanBuffer::collect_bool(groups.len(), |row| {
            compare(row, thresholds[groups[row] as usize]).is_le()
        })
    }

    /// Returns for each group the last row that it keeps. `groups` has the group of each row.
    fn find_thresholds(
        self,
        groups: &[u32],
        compare: impl Fn(usize, usize) -> Ordering,
    ) -> Vec<usize> {
        const NONE: usize = usize::MAX;
        // A linked list of the rows of each group.
        let mut heads = vec![NONE; groups.iter().max().map_or(0, |&last| last as usize + 1)];
        let link_row =
            |(row, &group): (usize, &u32)| std::mem::replace(&mut heads[group as usize], row);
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

/// Returns whether each of `values` is the least of its group.
fn select_minima(groups: &[u32], group_count: usize, values: &[u128]) -> BooleanBuffer {
    let mut minima = vec![u128::MAX; group_count];
    for (&group, &value) in std::iter::zip(groups, values) {
        minima[group as usize] = minima[group as usize].min(value);
    }
    BooleanBuffer::collect_bool(groups.len(), |row| values[row] == minima[groups[row] as usize])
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
        let keys = select_columns(&rows, &self.layout.keys);
        let mut index = GroupIndex::new(keys.iter().map(|key| key.data_type().clone()));
        let groups = index.assign_groups(&keys, rows.num_rows())?;
        let order = self.layout.order.iter().map(|key| SortColumn {
            values: Arc::clone(rows.column(key.column)),
            options: Some(SortOptions::new(key.descending, key.nulls_first)),
        });
        let order = order.collect_vec();
        let is_kept = match pack_sort_keys(&order, rows.num_rows())? {
            Some(packed) if self.top.rank_limit == 1 => {
                select_minima(&groups, index.get_group_count(), &packed)
            }
            Some(packed) => {
                self.top.select_rows(&groups, |left, right| packed[left].cmp(&packed[right]))
            }
            None => {
                let order = LexicographicalComparator::try_new(&order)?;
                self.top.select_rows(&groups, |left, right| order.compare(left, right))
            }
        };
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
