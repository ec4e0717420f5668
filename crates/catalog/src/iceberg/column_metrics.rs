//! Indexes the per-column statistics of a manifest's data files.

use arrow::array::{BinaryArray, Int32Array, Int64Array};
use arrow::datatypes::{DataType, Int32Type, TimeUnit};
use rustc_hash::FxHashMap;

use super::avro::{DecodeResult, Records, get_element_range, get_value};
use super::schema::ColumnTypes;
use crate::pruning::{Bounds, BoundsIndexBuilder, Dimension, Key, KeyRange, decode_bound};

const MICROS_PER_MILLI: Key = 1000;

/// The statistics of one column in one file. An absent statistic is unknown, never zero.
#[derive(Clone, Copy, Default, PartialEq)]
struct Metrics {
    lower: Option<Key>,
    upper: Option<Key>,
    value_count: Option<i64>,
    null_count: Option<i64>,
    nan_count: Option<i64>,
}

impl Metrics {
    fn convert_to_bounds(self, data_type: &DataType, row_count: i64) -> Bounds {
        // ClickHouse may record the null count of all files of a manifest, and no value count.
        if self.null_count == Some(row_count) && self.value_count == self.null_count {
            return Bounds::ALL_NULL;
        }
        // Delta Lake truncates timestamps to milliseconds, and UniForm copies those bounds.
        let may_be_truncated = matches!(data_type, DataType::Timestamp(TimeUnit::Microsecond, _))
            && [self.lower, self.upper].iter().flatten().all(|key| key % MICROS_PER_MILLI == 0);
        let margin = if may_be_truncated { MICROS_PER_MILLI - 1 } else { 0 };
        Bounds {
            range: KeyRange::from_bounds(self.lower, self.upper.map(|key| key + margin)),
            may_contain_null: self.null_count != Some(0),
            may_contain_nan: data_type.is_floating() && self.nan_count != Some(0),
        }
    }
}

/// A map from field ID to a statistic for each file, which Avro stores as an array of records.
struct MetricMaps<'a, A> {
    offsets: &'a [i32],
    field_ids: Int32Array,
    values: A,
}

impl<'a, A> MetricMaps<'a, A> {
    fn read(
        files: &'a Records,
        name: &str,
        read_values: fn(&Records, &str) -> DecodeResult<A>,
    ) -> DecodeResult<Option<Self>> {
        let Some((entries, offsets)) = files.get_record_lists(name) else { return Ok(None) };
        let field_ids = entries.get_numbers::<Int32Type>("key")?;
        Ok(Some(Self { offsets, field_ids, values: read_values(&entries, "value")? }))
    }
}

/// Calls `visit` with the column index, the values and the element index of each entry of `row`.
fn visit_entries<A>(
    maps: &Option<MetricMaps<A>>,
    row: usize,
    column_indexes: &FxHashMap<i32, usize>,
    mut visit: impl FnMut(usize, &A, usize),
) {
    let Some(maps) = maps else { return };
    for element in get_element_range(maps.offsets, row) {
        if let Some(&column) = column_indexes.get(&maps.field_ids.value(element)) {
            visit(column, &maps.values, element);
        }
    }
}

/// Returns the row counts of the records `rows` of `files`, where they can be trusted.
///
/// ClickHouse before 26.5 gives each file the row count and the size of its whole commit. Its entries
/// have column sizes, which are those in memory, but no value counts.
pub(super) fn read_trusted_row_counts(
    files: &Records,
    rows: &[usize],
) -> DecodeResult<Vec<Option<u64>>> {
    let read_counts = |name| MetricMaps::<Int64Array>::read(files, name, Records::get_numbers);
    let (column_sizes, value_counts) = (read_counts("column_sizes")?, read_counts("value_counts")?);
    let row_counts: Int64Array = files.get_numbers("record_count")?;
    let read_row_count = |&row: &usize| {
        let [sizes, counts] = [&column_sizes, &value_counts].map(|maps| match maps {
            Some(maps) => &maps.values.values()[get_element_range(maps.offsets, row)],
            None => &[],
        });
        let row_count = row_counts.value(row).max(0) as u64;
        (sizes.is_empty() || !counts.is_empty()).then_some(row_count)
    };
    Ok(rows.iter().map(read_row_count).collect())
}

/// Returns the [`shoal_scan::Split::column_sizes`] of the records `rows` of `files`.
pub(super) fn sum_column_sizes(
    files: &Records,
    rows: &[usize],
) -> DecodeResult<Vec<Option<(u32, u64)>>> {
    let column_sizes = MetricMaps::<Int64Array>::read(files, "column_sizes", Records::get_numbers)?;
    let sum_sizes = |&row: &usize| {
        let maps = column_sizes.as_ref()?;
        let sizes = &maps.values.values()[get_element_range(maps.offsets, row)];
        Some((sizes.len() as u32, sizes.iter().map(|&it| it as u64).fold(0, u64::saturating_add)))
    };
    Ok(rows.iter().map(sum_sizes).collect())
}

/// Adds the statistics of the records `rows` of `files` to `index`, one container for each.
/// `index` must already have their partition values.
pub(super) fn index_metrics(
    index: &mut BoundsIndexBuilder,
    files: &Records,
    rows: &[usize],
    column_types: &ColumnTypes,
) -> DecodeResult<()> {
    let read_counts = |name| MetricMaps::<Int64Array>::read(files, name, Records::get_numbers);
    let read_bounds = |name| MetricMaps::<BinaryArray>::read(files, name, Records::get_bytes);
    let (null_counts, nan_counts) =
        (read_counts("null_value_counts")?, read_counts("nan_value_counts")?);
    let value_counts = read_counts("value_counts")?;
    let (lower_bounds, upper_bounds) = (read_bounds("lower_bounds")?, read_bounds("upper_bounds")?);
    let row_counts: Int64Array = files.get_numbers("record_count")?;

    let columns: Vec<(i32, &DataType)> = column_types.iter().map(|(&id, it)| (id, it)).collect();
    let indexes = columns.iter().enumerate().map(|(index, &(id, _))| (id, index)).collect();
    let decode = |column: usize, bounds: &BinaryArray, element| {
        decode_bound(get_value(bounds, element)?, columns[column].1)
    };
    let mut metrics = vec![Metrics::default(); columns.len()];
    for (file, &row) in rows.iter().enumerate() {
        visit_entries(&lower_bounds, row, &indexes, |column, bounds, element| {
            metrics[column].lower = decode(column, bounds, element);
        });
        visit_entries(&upper_bounds, row, &indexes, |column, bounds, element| {
            metrics[column].upper = decode(column, bounds, element);
        });
        visit_entries(&value_counts, row, &indexes, |column, counts, element| {
            metrics[column].value_count = get_value(counts, element);
        });
        visit_entries(&null_counts, row, &indexes, |column, counts, element| {
            metrics[column].null_count = get_value(counts, element);
        });
        visit_entries(&nan_counts, row, &indexes, |column, counts, element| {
            metrics[column].nan_count = get_value(counts, element);
        });
        for (&(field_id, data_type), metrics) in columns.iter().zip(&mut metrics) {
            if *metrics != Metrics::default() {
                let has_range = metrics.lower.is_some() && metrics.upper.is_some();
                let bounds =
                    std::mem::take(metrics).convert_to_bounds(data_type, row_counts.value(row));
                // DuckDB 1.5 computes the partition of a timestamp in its session's time zone, and
                // pyiceberg before it drops the nanoseconds.
                if has_range && matches!(data_type, DataType::Timestamp(..)) {
                    index.reconcile_bounds(file, Dimension::Value(field_id), bounds);
                } else {
                    index.restrict_bounds(file, Dimension::Value(field_id), bounds);
                }
            }
        }
    }
    Ok(())
}
