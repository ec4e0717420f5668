//! Selects the unchanged rows of a window's partitions that are near its changed ones.
//!
//! The window then runs on these with the removed rows, and on these with the added rows. Its output
//! is wrong at the ends of each selected stretch, but the same in both runs, so it cancels.

use std::iter::zip;

use arrow::array::AsArray;
use arrow::buffer::ScalarBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use rustc_hash::FxHashMap;
use shoal_planner::WindowReach;
use shoal_vector::VectorBatch;

/// The unchanged rows of a partition between two successive order values of changed ones.
#[derive(Clone, Default)]
struct Gap {
    least: LeastValues,
    /// The bitwise complements of the greatest values.
    greatest: LeastValues,
}

/// The least values that were added, with repetitions, in ascending order.
#[derive(Clone, Default)]
struct LeastValues(Vec<i64>);

impl LeastValues {
    fn add_value(&mut self, value: i64, max_count: usize) {
        if self.0.len() < max_count || self.0.pop_if(|last| value < *last).is_some() {
            self.0.insert(self.0.partition_point(|&it| it < value), value);
        }
    }

    fn has_value(&self, value: i64) -> bool {
        self.0.last().is_some_and(|&last| value <= last)
    }
}

/// Returns at least those of the `unchanged` rows that the window reads for a row that reads one of
/// `changed`. The column at `key_index` has the partition, which is not NULL.
pub(super) fn select_neighbors<'a>(
    unchanged: &[VectorBatch],
    changed: impl Iterator<Item = &'a VectorBatch>,
    key_index: usize,
    reach: &WindowReach,
) -> Result<Vec<VectorBatch>> {
    let null_value = if reach.is_null_least { i64::MIN } else { i64::MAX };
    let decode_rows = |rows: &VectorBatch| -> Result<_> {
        Ok((
            decode_integers(rows, key_index, 0)?,
            decode_integers(rows, reach.order_index, null_value)?,
        ))
    };
    // For each key: the index of its first gap, and the values that separate its gaps.
    let (mut partitions, mut gap_count) = (FxHashMap::<i64, (usize, Vec<i64>)>::default(), 0);
    for rows in changed {
        let (keys, values) = decode_rows(rows)?;
        zip(&keys, &values)
            .for_each(|(&key, &value)| partitions.entry(key).or_default().1.push(value));
    }
    for (first_gap, values) in partitions.values_mut() {
        values.sort_unstable();
        values.dedup();
        (*first_gap, gap_count) = (gap_count, gap_count + values.len() + 1);
    }
    // A row that ties with a changed one is in no gap. Nor is one whose partition has no changed row.
    let (tied, distant) = (gap_count, gap_count + 1);
    let (mut gaps, mut parts) = (vec![Gap::default(); gap_count], Vec::new());
    for rows in unchanged {
        let (keys, values) = decode_rows(rows)?;
        let find_gap = |(key, &value): (&i64, &i64)| {
            let Some((first_gap, separators)) = partitions.get(key) else { return distant };
            let Err(index) = separators.binary_search(&value) else { return tied };
            let gap = &mut gaps[first_gap + index];
            if index > 0 {
                gap.least.add_value(value, 2 * reach.row_count);
            }
            if index < separators.len() {
                gap.greatest.add_value(!value, 2 * reach.row_count);
            }
            first_gap + index
        };
        parts.push((Vec::from_iter(zip(&keys, &values).map(find_gap)), values));
    }
    let is_near = |index: usize, value: i64| match gaps.get(index) {
        Some(gap) => gap.least.has_value(value) || gap.greatest.has_value(!value),
        None => index == tied,
    };
    let mut neighbors = Vec::new();
    for (rows, (gap_indices, values)) in zip(unchanged, parts) {
        let indices = zip(0_u32.., zip(gap_indices, &values))
            .filter(|(_, (gap, value))| is_near(*gap, **value));
        let indices = Vec::from_iter(indices.map(|(row, _)| row));
        if !indices.is_empty() {
            neighbors.push(rows.take_rows(&indices.into())?);
        }
    }
    Ok(neighbors)
}

fn decode_integers(
    rows: &VectorBatch,
    column_index: usize,
    null_value: i64,
) -> Result<ScalarBuffer<i64>> {
    let values = cast(&rows.get_columns()[column_index].to_array()?, &DataType::Int64)?;
    Ok(match values.null_count() {
        0 => values.as_primitive::<Int64Type>().values().clone(),
        _ => values.as_primitive::<Int64Type>().iter().map(|it| it.unwrap_or(null_value)).collect(),
    })
}
