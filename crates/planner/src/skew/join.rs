//! Divides a hot key's rows of one input of a join among its cells, and copies those of the other
//! input to all of them.
//!
//! Each routed row has a tag, which is zero unless the row is such a replica. A batch of buckets may
//! hold several cells of a key, so the consumer keeps the replicas of only one of them.

use std::collections::VecDeque;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::filter_record_batch;
use arrow::datatypes::UInt32Type;
use datafusion::common::Result;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::router::{HotRow, Peers, Router, Routes};
use crate::hash::select_bucket;
use crate::operators::transform::{Columns, Transform};

/// The bits of a tag that hold the index of the cell in its key. The others hold the key's index + 1.
const CELL_BIT_COUNT: u32 = 16;
const REPLICA_BATCH_SIZE: usize = 8192;

/// Appends the tag and the bucket.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RouteJoin {
    /// The index of this input among the samples. `None` copies the rows of every hot key.
    pub(crate) side: Option<u32>,
    /// Whether one row of a hot key is as good as all of them.
    pub(crate) is_deduplicated: bool,
    /// Whether a key with a NULL matches nothing, so that its row may go to any bucket.
    pub(crate) spreads_nulls: bool,
}

pub(super) struct JoinRouter {
    route: RouteJoin,
    router: Router,
    is_key_seen: Vec<bool>,
    /// The columns of the last batch, and its rows that are still to be copied.
    columns: Vec<ArrayRef>,
    replicas: VecDeque<HotRow>,
}

impl RouteJoin {
    pub(super) fn start(self, router: Router) -> JoinRouter {
        let is_key_seen = vec![false; router.hot_keys.len()];
        JoinRouter { route: self, router, is_key_seen, columns: vec![], replicas: VecDeque::new() }
    }
}

impl JoinRouter {
    fn spread_nulls(&mut self, batch: &RecordBatch, buckets: &mut [u32]) {
        let keys = self.router.layout.keys.iter().map(|&key| batch.column(key).logical_nulls());
        let valid = keys.fold(None, |all, key| NullBuffer::union(all.as_ref(), key.as_ref()));
        let Some(valid) = valid.filter(|valid| valid.null_count() > 0) else { return };
        let numbers = self.router.draw_numbers(batch);
        for row in (!valid.inner()).set_indices() {
            buckets[row] = select_bucket(numbers[row], self.router.layout.bucket_count);
        }
    }
}

impl Transform for JoinRouter {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let Routes { mut buckets, mut hot_rows } =
            self.router.route_batch(&batch, Peers::MaySeparate)?;
        if self.route.spreads_nulls {
            self.spread_nulls(&batch, &mut buckets);
        }
        self.columns = self.router.layout.get_kept_columns(&batch);
        hot_rows.retain(|hot| Some(self.router.hot_keys[hot.key_index].side) != self.route.side);
        let rows = if hot_rows.is_empty() {
            Columns::new(self.columns.clone(), batch.num_rows())
        } else {
            let mut copied = hot_rows.iter().map(|hot| hot.row).peekable();
            let others: Vec<u32> = (0..batch.num_rows() as u32)
                .filter(|row| copied.next_if_eq(row).is_none())
                .collect();
            buckets = others.iter().map(|&row| buckets[row as usize]).collect();
            Columns::take_rows(&self.columns, others)?
        };
        for hot in hot_rows {
            let is_seen = std::mem::replace(&mut self.is_key_seen[hot.key_index], true);
            if !(is_seen && self.route.is_deduplicated) {
                self.replicas.push_back(hot);
            }
        }
        let tags = UInt32Array::from_value(0, rows.row_count);
        Ok(Some(rows.append(tags).append(UInt32Array::from(buckets))))
    }

    fn pull_rows(&mut self) -> Result<Option<Columns>> {
        if self.replicas.is_empty() {
            return Ok(None);
        }
        let (mut rows, mut tags, mut buckets) = (Vec::new(), Vec::new(), Vec::<u32>::new());
        while rows.len() < REPLICA_BATCH_SIZE
            && let Some(hot) = self.replicas.pop_front()
        {
            let cells = self.router.hot_keys[hot.key_index].cells.clone();
            let first_tag = (hot.key_index as u32 + 1) << CELL_BIT_COUNT;
            tags.extend(first_tag..first_tag + cells.len() as u32);
            buckets.extend(&self.router.cell_buckets[cells]);
            rows.resize(tags.len(), hot.row);
        }
        let rows = Columns::take_rows(&self.columns, rows)?;
        Ok(Some(rows.append(UInt32Array::from(tags)).append(UInt32Array::from(buckets))))
    }
}

/// Keeps the replicas of the first cell that it sees of each key. The tag is the last column.
#[derive(Default)]
pub(super) struct ReplicaFilter {
    kept_tags: FxHashMap<u32, u32>,
}

impl Transform for ReplicaFilter {
    fn push_batch(&mut self, mut batch: RecordBatch) -> Result<Option<Columns>> {
        let tags = batch.column(batch.num_columns() - 1).as_primitive::<UInt32Type>().values();
        if tags.iter().fold(0, |all, tag| all | tag) != 0 {
            let mut is_kept = |tag: u32| {
                tag == 0 || *self.kept_tags.entry(tag >> CELL_BIT_COUNT).or_insert(tag) == tag
            };
            let mask: BooleanArray =
                tags.iter().map(|&tag| is_kept(tag)).collect::<Vec<_>>().into();
            batch = filter_record_batch(&batch, &mask)?;
        }
        Ok(Some(Columns::new(batch.columns().to_vec(), batch.num_rows())))
    }
}
