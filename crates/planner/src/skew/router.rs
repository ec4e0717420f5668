//! Looks up the bucket of each row in the cells that `cells` chose.

use std::hint::select_unpredictable;
use std::iter;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array, make_comparator};
use arrow::compute::SortOptions;
use arrow::datatypes::UInt32Type;
use arrow::row::Rows;
use datafusion::common::Result;
use itertools::{Itertools, izip};

use super::{HotKeyCounters, KeyEncoder, Layout, SortColumn, select_columns};
use crate::hash::{hash_rows, select_bucket};
use crate::operators::transform::{Columns, Transform};

const PREFIX_BYTES: usize = size_of::<u128>() - size_of::<u16>();

pub(super) struct Router {
    pub(super) layout: Layout,
    pub(super) hot_keys: Vec<HotKey>,
    /// The bucket of each cell.
    pub(super) cell_buckets: Vec<u32>,
    /// The sorted hashes of `hot_keys`. Of two keys with one hash, only the last is hot.
    key_hashes: Vec<u64>,
    /// The index in `hot_keys` of each of `key_hashes`.
    key_indexes: Vec<usize>,
    cell_keys: Vec<ArrayRef>,
    order_encoder: KeyEncoder,
    lower_bounds: Rows,
    /// [`encode_prefix`] of each of `lower_bounds`, so they ascend. A first cell has no bound.
    bound_prefixes: Vec<u128>,
    counters: Arc<HotKeyCounters>,
    /// The rows that [`Self::draw_numbers`] has seen.
    drawn_count: u64,
}

pub(super) struct HotKey {
    pub(super) cells: Range<usize>,
    /// The input of a join whose rows are divided.
    pub(super) side: u32,
}

/// Where the rows of a batch go.
pub(super) struct Routes {
    pub(super) buckets: Vec<u32>,
    pub(super) hot_rows: Vec<HotRow>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct HotRow {
    pub(super) row: u32,
    pub(super) key_index: usize,
    pub(super) cell: usize,
}

/// What happens to rows that are equal in the order columns. Without any, rows always separate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Peers {
    ShareCell,
    MaySeparate,
}

impl Router {
    pub(super) fn new(
        layout: Layout,
        cells: &RecordBatch,
        counters: Arc<HotKeyCounters>,
    ) -> Result<Self> {
        let key_count = layout.keys.len();
        let order = (layout.order.iter().zip(key_count..))
            .map(|(&key, column)| SortColumn { column, ..key })
            .collect_vec();
        let order_encoder = KeyEncoder::new(cells.schema_ref(), &order)?;
        let keys = KeyEncoder::new(cells.schema_ref(), &SortColumn::list_ascending(0..key_count))?
            .encode_batch(cells)?;
        let [buckets, sides] = [2, 1].map(|offset| {
            cells.column(cells.num_columns() - offset).as_primitive::<UInt32Type>().values()
        });
        let mut hot_keys: Vec<HotKey> = Vec::new();
        for cell in 0..cells.num_rows() {
            match hot_keys.last_mut() {
                Some(key) if keys.row(cell) == keys.row(cell - 1) => key.cells.end += 1,
                _ => hot_keys.push(HotKey { cells: cell..cell + 1, side: sides[cell] }),
            }
        }
        let cell_keys = cells.columns()[..key_count].to_vec();
        let hashes = hash_rows(&cell_keys, cells.num_rows());
        if key_count > 0 {
            counters.key_count.fetch_max(hot_keys.len() as u32, Relaxed);
        }
        let lower_bounds = order_encoder.encode_batch(cells)?;
        let list_prefixes = |(index, key): (usize, &HotKey)| {
            let bounds = key.cells.clone().skip(1).map(|cell| lower_bounds.row(cell).data());
            iter::once(&[][..]).chain(bounds).map(move |bound| encode_prefix(index, bound))
        };
        let (key_hashes, key_indexes) =
            hot_keys.iter().map(|key| hashes[key.cells.start]).zip(0..).sorted_unstable().unzip();
        Ok(Self {
            layout,
            key_hashes,
            key_indexes,
            bound_prefixes: hot_keys.iter().enumerate().flat_map(list_prefixes).collect(),
            hot_keys,
            cell_buckets: buckets.to_vec(),
            cell_keys,
            lower_bounds,
            order_encoder,
            counters,
            drawn_count: 0,
        })
    }

    pub(super) fn route_batch(&mut self, batch: &RecordBatch, peers: Peers) -> Result<Routes> {
        let keys = select_columns(batch, &self.layout.keys);
        let hashes = hash_rows(&keys, batch.num_rows());
        let mut buckets =
            hashes.iter().map(|&hash| select_bucket(hash, self.layout.bucket_count)).collect_vec();
        let mut hot_rows = self.find_hot_rows(&keys, &hashes)?;
        if hot_rows.is_empty() {
            return Ok(Routes { buckets, hot_rows });
        }
        if !keys.is_empty() {
            self.counters.row_count.fetch_add(hot_rows.len() as u64, Relaxed);
        }
        if self.layout.order.is_empty() {
            let numbers = self.draw_numbers(batch);
            for hot in &mut hot_rows {
                let count = self.hot_keys[hot.key_index].cells.len() as u32;
                hot.cell += select_bucket(numbers[hot.row as usize], count) as usize;
            }
        } else {
            self.find_ranges(batch, &mut hot_rows, peers)?;
        }
        hot_rows.iter().for_each(|hot| buckets[hot.row as usize] = self.cell_buckets[hot.cell]);
        Ok(Routes { buckets, hot_rows })
    }

    /// Sets the cell of each of `hot_rows` by its order columns.
    fn find_ranges(
        &mut self,
        batch: &RecordBatch,
        hot_rows: &mut [HotRow],
        peers: Peers,
    ) -> Result<()> {
        let order = self.layout.order.iter().map(|key| Arc::clone(batch.column(key.column)));
        let rows = hot_rows.iter().map(|hot| hot.row).collect();
        let values = Columns::take_rows(&order.collect_vec(), rows)?;
        let values = self.order_encoder.encode_columns(&values.arrays, values.row_count)?;
        let mut numbers = None;
        let prefixes = iter::zip(&*hot_rows, &values)
            .map(|(hot, value)| encode_prefix(hot.key_index, value.data()))
            .collect_vec();
        let cells = search_floors(&self.bound_prefixes, &prefixes);
        for (hot, value, prefix, cell) in izip!(hot_rows, &values, prefixes, cells) {
            hot.cell = cell;
            if self.bound_prefixes[cell] < prefix {
                continue;
            }
            let Range { start, end } = self.hot_keys[hot.key_index].cells;
            let last =
                search_range(start + 1..end, |cell| self.lower_bounds.row(cell) <= value) - 1;
            hot.cell = last;
            if peers == Peers::MaySeparate && last > start && self.lower_bounds.row(last) == value {
                let first =
                    search_range(start + 1..last, |cell| self.lower_bounds.row(cell) < value) - 1;
                let number =
                    numbers.get_or_insert_with(|| self.draw_numbers(batch))[hot.row as usize];
                hot.cell = first + select_bucket(number, (last + 1 - first) as u32) as usize;
            }
        }
        Ok(())
    }

    /// Returns, for each row, the number from which [`select_bucket`] chooses among equal options.
    pub(super) fn draw_numbers(&mut self, batch: &RecordBatch) -> Vec<u64> {
        if !self.layout.spread.is_empty() {
            return hash_rows(&select_columns(batch, &self.layout.spread), batch.num_rows());
        }
        let first = self.drawn_count;
        self.drawn_count += batch.num_rows() as u64;
        (first..self.drawn_count).collect()
    }

    /// Returns the rows of hot keys, each with the first cell of its key.
    fn find_hot_rows(&self, keys: &[ArrayRef], hashes: &[u64]) -> Result<Vec<HotRow>> {
        if self.hot_keys.is_empty() {
            return Ok(Vec::new());
        }
        let comparators: Vec<_> = iter::zip(keys, &self.cell_keys)
            .map(|(column, hot)| make_comparator(column, hot, SortOptions::default()))
            .try_collect()?;
        let mut hot_rows = vec![HotRow::default(); hashes.len()];
        let mut hot_count = 0;
        for (row, &hash, nearest) in izip!(0.., hashes, search_floors(&self.key_hashes, hashes)) {
            let key_index = self.key_indexes[nearest];
            hot_rows[hot_count] =
                HotRow { row, key_index, cell: self.hot_keys[key_index].cells.start };
            hot_count += usize::from(self.key_hashes[nearest] == hash);
        }
        hot_rows.truncate(hot_count);
        for compare in comparators {
            hot_rows.retain(|hot| compare(hot.row as usize, hot.cell).is_eq());
        }
        Ok(hot_rows)
    }
}

/// Returns, for each of `values`, the index of the last of `sorted` that is not greater, or zero.
///
/// The keys of rows are unpredictable, so a hash map or a search of each row mispredicts branches.
/// Here each step of a binary search is one pass over all rows, without any.
fn search_floors<T: Ord>(sorted: &[T], values: &[T]) -> Vec<usize> {
    let mut indexes = vec![0; values.len()];
    let mut length = sorted.len();
    while length > 1 {
        let step = length / 2;
        for (index, value) in iter::zip(&mut indexes, values) {
            *index += select_unpredictable(sorted[*index + step] <= *value, step, 0);
        }
        length -= step;
    }
    indexes
}

/// Returns 16 bits of `key_index`, followed by the first bytes of the encoded `row`. Where two
/// results differ, they compare as their keys and rows do.
fn encode_prefix(key_index: usize, row: &[u8]) -> u128 {
    let row = &row[..row.len().min(PREFIX_BYTES)];
    let bytes = match (row.first_chunk(), row.last_chunk()) {
        (Some(&first), Some(&last)) => {
            let [first, last] = [first, last].map(|chunk| u128::from(u64::from_be_bytes(chunk)));
            first << (8 * (row.len() - size_of::<u64>())) | last
        }
        _ => row.iter().fold(0, |bytes, &byte| bytes << 8 | u128::from(byte)),
    };
    (key_index as u128) << (8 * PREFIX_BYTES) | bytes << (8 * (PREFIX_BYTES - row.len()))
}

/// Returns the first index in `range` for which `is_before` is false, or its end.
fn search_range(
    Range { mut start, mut end }: Range<usize>,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        if is_before(middle) { start = middle + 1 } else { end = middle }
    }
    start
}

/// A router alone partitions a sort. It has no keys, so its cells are the buckets in order.
impl Transform for Router {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let Routes { buckets, .. } = self.route_batch(&batch, Peers::MaySeparate)?;
        let rows = Columns::new(self.layout.get_kept_columns(&batch), batch.num_rows());
        Ok(Some(rows.append(UInt32Array::from(buckets))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_is_the_key_index_and_the_padded_start_of_the_row() {
        for length in 0..20 {
            let row = (200..200 + length).collect_vec();
            let mut expected = [&[1, 2], &row[..]].concat();
            expected.resize(size_of::<u128>(), 0);
            assert_eq!(encode_prefix(0x0102, &row).to_be_bytes()[..], expected);
        }
    }
}
