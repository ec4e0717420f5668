//! Drops, before a shuffle, rows that cannot be among the first of their window partition.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use datafusion::common::Result;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::transform::{Columns, Transform};
use super::{KeyEncoder, Layout, SortColumn};

/// When its state reaches this size, the filter starts again without any.
const MAX_STATE_BYTES: usize = 8 << 20;
/// What an allocation costs besides its contents.
const ENTRY_BYTES: usize = 32;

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
    key_encoder: KeyEncoder,
    order_encoder: KeyEncoder,
    key_indexes: FxHashMap<Box<[u8]>, usize>,
    /// For each key, its first `rank_limit` values in order.
    first_values: Vec<Vec<Vec<u8>>>,
    state_bytes: usize,
}

impl TopPerKey {
    pub(super) fn start(self, layout: Layout, schema: &Schema) -> Result<TopFilter> {
        Ok(TopFilter {
            top: self,
            key_encoder: KeyEncoder::new(schema, &SortColumn::list_ascending(layout.keys.clone()))?,
            order_encoder: KeyEncoder::new(schema, &layout.order)?,
            layout,
            key_indexes: FxHashMap::default(),
            first_values: Vec::new(),
            state_bytes: 0,
        })
    }
}

impl TopFilter {
    fn find_key(&mut self, key: &[u8]) -> usize {
        if let Some(&index) = self.key_indexes.get(key) {
            return index;
        }
        self.state_bytes += key.len() + 2 * ENTRY_BYTES;
        self.key_indexes.insert(key.into(), self.first_values.len());
        self.first_values.push(Vec::new());
        self.first_values.len() - 1
    }

    fn is_candidate(&self, key_index: usize, value: &[u8]) -> bool {
        self.first_values[key_index]
            .get(self.top.rank_limit - 1)
            .is_none_or(|last| *value <= **last)
    }

    fn record_value(&mut self, key_index: usize, value: &[u8]) {
        let values = &mut self.first_values[key_index];
        let position = values.partition_point(|other| other.as_slice() <= value);
        let is_repeated = self.top.is_dense && position > 0 && values[position - 1] == value;
        if is_repeated || position == self.top.rank_limit {
            return;
        }
        let evicted = if values.len() == self.top.rank_limit { values.pop() } else { None };
        let mut buffer = evicted.unwrap_or_else(|| {
            self.state_bytes += value.len() + ENTRY_BYTES;
            Vec::new()
        });
        value.clone_into(&mut buffer);
        values.insert(position, buffer);
    }
}

impl Transform for TopFilter {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        if self.state_bytes > MAX_STATE_BYTES {
            (self.key_indexes, self.first_values, self.state_bytes) = Default::default();
        }
        let keys = self.key_encoder.encode_batch(&batch)?;
        let values = self.order_encoder.encode_batch(&batch)?;
        let mut candidates = Vec::new();
        for (row, (key, value)) in std::iter::zip(&keys, &values).enumerate() {
            let key_index = self.find_key(key.data());
            if self.is_candidate(key_index, value.data()) {
                self.record_value(key_index, value.data());
                candidates.push((row, key_index));
            }
        }
        // Later rows of the batch may have displaced earlier ones.
        candidates.retain(|&(row, key_index)| self.is_candidate(key_index, values.row(row).data()));
        let rows = candidates.into_iter().map(|(row, _)| row as u32).collect();
        Columns::take_rows(&self.layout.get_kept_columns(&batch), rows).map(Some)
    }
}
