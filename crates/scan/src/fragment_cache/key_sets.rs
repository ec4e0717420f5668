//! Finds the rows of one table that have the keys of some rows of another, or a range of times.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use arrow::error::ArrowError;
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, lit};
use futures::TryStreamExt;
use shoal_vector::{Code, CodedVector, Selection, Values, Vector, with_codes};

use crate::ranges::ColumnRange;
use crate::row_mask::MaskBuilder;
use crate::{RowMask, RowSet, ScanContext, Segment, Split, TableScanExec};

/// One row in this many that have another key needs a search.
const FILTER_BITS_PER_KEY: usize = 256;
const MAX_FILTER_BITS: usize = 32 << 20;

/// Values of an integer column.
pub struct KeySet {
    sorted: Vec<i64>,
    /// It has a bit for the lowest bits of each key.
    filter: Vec<u64>,
}

impl KeySet {
    /// Creates a set of `keys`, which may repeat.
    pub fn new(mut keys: Vec<i64>) -> Self {
        keys.sort_unstable();
        keys.dedup();
        let bit_count = (keys.len() * FILTER_BITS_PER_KEY).clamp(64, MAX_FILTER_BITS);
        let mut filter = vec![0; bit_count.next_power_of_two() / 64];
        for &key in &keys {
            let index = (key as usize >> 6) & (filter.len() - 1);
            filter[index] |= 1 << (key & 63);
        }
        Self { sorted: keys, filter }
    }

    /// Returns the values other than NULL in the masked rows of `splits`, of a column of `scan`.
    pub async fn read_keys(
        context: &Arc<ScanContext>,
        scan: &TableScanExec,
        column_index: usize,
        splits: Vec<Split>,
    ) -> Result<Vec<i64>> {
        let scan = scan.scan_stored_rows(&[column_index], [])?.with_splits(splits);
        let (mut segments, mut values) = (pin!(scan.read_segments(context.clone())), Vec::new());
        while let Some(segment) = segments.try_next().await.map_err(wrap_error)? {
            if !segment.selection.is_empty() {
                let keys = segment.get_column(0)?.take_rows(&segment.selection.list_indices())?;
                values.extend(decode_keys(&keys)?.iter().flatten());
            }
        }
        Ok(values)
    }

    /// Returns for each of `row_sets` the rows that have one of the keys in a column of `scan`.
    pub async fn find_rows(
        &self,
        context: &Arc<ScanContext>,
        scan: &TableScanExec,
        column_index: usize,
        row_sets: &[&RowSet],
    ) -> Result<Vec<RowMask>> {
        let keys = Int64Array::from(self.sorted.clone());
        let keys = cast(&keys, scan.get_spec().schema.field(column_index).data_type())?;
        // The scan skips row groups by their bounds, and rows by its value indexes.
        let scan = scan.scan_stored_rows(&[column_index], [])?.with_key_values(0, &keys);
        find_masked_rows(context, &scan, row_sets, |segment| self.retain_rows(segment)).await
    }

    fn list_keys(&self, min: i64, max: i64) -> &[i64] {
        let keys = &self.sorted[self.sorted.partition_point(|&key| key < min)..];
        &keys[..keys.partition_point(|&key| key <= max)]
    }

    fn retain_rows(&self, segment: &mut Segment) -> Result<(), ArrowError> {
        let (vector, selection) = (segment.get_column(0)?.clone(), &mut segment.selection);
        match vector.as_coded() {
            Some(CodedVector { codes, max_code, values: Values::Integers { base }, .. }) => {
                let keys = self.list_keys(base + 1, base.saturating_add_unsigned(*max_code));
                with_codes!(codes, |codes| self.retain_keys(selection, keys, codes, |code| {
                    base.wrapping_add_unsigned(code.widen())
                }));
            }
            _ => {
                let values = decode_keys(&vector)?;
                selection.retain_values(&Vec::from_iter(&values), |value| value.is_some());
                self.retain_keys(selection, &self.sorted, values.values(), |it| it);
            }
        }
        Ok(())
    }

    /// Keeps the rows whose element of `values` decodes to one of `keys`, a part of this set.
    fn retain_keys<T: Copy + Default>(
        &self,
        selection: &mut Selection,
        keys: &[i64],
        values: &[T],
        decode_key: impl Fn(T) -> i64 + Copy,
    ) {
        let Some((&min, &max)) = keys.first().zip(keys.last()) else {
            return selection.clear_rows();
        };
        let (filter, index_mask) = (&self.filter[..], self.filter.len() - 1);
        let is_in_range = move |value| (min <= decode_key(value)) & (decode_key(value) <= max);
        selection.retain_values(values, is_in_range);
        selection.retain_values(values, move |value| {
            let key = decode_key(value);
            filter[(key as usize >> 6) & index_mask] >> (key & 63) & 1 == 1
        });
        // Any two keys of the set may share a bit, also if only one is among `keys`.
        if self.sorted[self.sorted.len() - 1].abs_diff(self.sorted[0]) >= 64 * filter.len() as u64 {
            selection.retain_values(values, |value| keys.binary_search(&decode_key(value)).is_ok());
        }
    }
}

/// Returns for each of `row_sets` the rows whose value in a timestamp column of `scan` is in `range`.
pub async fn find_rows_in_range(
    context: &Arc<ScanContext>,
    scan: &TableScanExec,
    column_index: usize,
    range: &RangeInclusive<i64>,
    row_sets: &[&RowSet],
) -> Result<Vec<RowMask>> {
    let scan = scan.scan_stored_rows(&[column_index], [])?;
    let field = scan.get_spec().schema.field(0);
    let limits = [(Operator::GtEq, range.start()), (Operator::LtEq, range.end())];
    let limits = limits.into_iter().map(|(operator, &bound)| {
        let bound = lit(ScalarValue::from(bound).cast_to(field.data_type())?);
        Ok(Arc::new(BinaryExpr::new(Arc::new(Column::new(field.name(), 0)), operator, bound)) as _)
    });
    let scan = scan.with_conditions(limits.collect::<Result<_>>()?);
    let bounds = i128::from(*range.start())..=i128::from(*range.end());
    let range = ColumnRange { column_index: 0, bounds, is_only_use: false };
    find_masked_rows(context, &scan, row_sets, |segment| range.retain_rows(segment)).await
}

/// Returns for each of `row_sets` those of its rows that `retain_rows` leaves of `scan`.
async fn find_masked_rows(
    context: &Arc<ScanContext>,
    scan: &TableScanExec,
    row_sets: &[&RowSet],
    retain_rows: impl Fn(&mut Segment) -> Result<(), ArrowError>,
) -> Result<Vec<RowMask>> {
    let scan = scan.with_splits(row_sets.iter().map(|it| it.rows.mask_split(&it.split)).collect());
    let mut segments = pin!(scan.read_segments(context.clone()));
    let mut found = MaskBuilder::new(row_sets.len());
    while let Some(mut segment) = segments.try_next().await.map_err(wrap_error)? {
        if !segment.selection.is_empty() {
            retain_rows(&mut segment)?;
            found.add_rows(scan.get_splits(), &segment.list_origins(), &segment.selection);
        }
    }
    Ok(found.finish_masks().collect())
}

fn decode_keys(vector: &Vector) -> Result<Int64Array, ArrowError> {
    Ok(cast(&vector.to_array()?, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

fn wrap_error(error: shoal_core::Error) -> DataFusionError {
    DataFusionError::External(error.into())
}
