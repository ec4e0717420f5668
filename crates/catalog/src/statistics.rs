//! Estimates of a scan's output, for join ordering and broadcast decisions.
//!
//! None is exact: the optimiser answers queries from exact statistics, and a writer's bounds may be
//! truncated or wrong.

use arrow::datatypes::{DataType, Schema, SchemaRef, TimeUnit};
use datafusion::common::stats::Precision;
use datafusion::common::{ColumnStatistics, ScalarValue, Statistics};
use shoal_scan::{Split, get_field_id, has_variable_width};

use crate::pruning::{Bounds, BoundsIndex, Dimension, Key, KeyRange};

/// The assumed size in memory of a string, binary or nested value.
const VARIABLE_WIDTH_BYTES: usize = 32;
/// The assumed size in a file of any other value, and of a file's footer.
const STORED_VALUE_BYTES: u64 = 8;
const FOOTER_BYTES_PER_COLUMN: u64 = 1 << 10;
/// The assumed ratio of a long value's size in memory to that in a file.
const COMPRESSION_RATIO: u64 = 3;
/// A lesser estimate is within the error of those assumptions.
const MIN_LONG_VALUE_BYTES: u64 = 128;
/// The assumed rows of a table with hidden rows whose metadata has no count.
const UNKNOWN_ROW_COUNT: usize = 1 << 24;

/// Accumulates the row counts and bounds of the files that a scan reads.
pub(crate) struct StatisticsBuilder {
    schema: SchemaRef,
    row_count: u64,
    /// For each column of `schema`, its dimension and the union of its bounds.
    columns: Vec<(Option<Dimension>, Bounds)>,
}

impl StatisticsBuilder {
    pub(crate) fn new(schema: SchemaRef) -> Self {
        let dimensions = schema.fields().iter().map(|it| get_field_id(it).map(Dimension::Value));
        let columns = dimensions.map(|dimension| (dimension, Bounds::NO_VALUES)).collect();
        Self { schema, row_count: 0, columns }
    }

    pub(crate) fn add_rows(&mut self, row_count: u64) {
        self.row_count = self.row_count.saturating_add(row_count);
    }

    /// Adds the bounds of `containers` of `index`.
    pub(crate) fn add_bounds(&mut self, index: &BoundsIndex, containers: &[usize]) {
        if containers.is_empty() {
            return;
        }
        for (dimension, total) in &mut self.columns {
            *total = match dimension.and_then(|dimension| index.get_column(dimension)) {
                None => Bounds::UNKNOWN,
                Some(column) if containers.len() == index.get_container_count() => {
                    total.compute_union(column.union)
                }
                Some(column) => containers
                    .iter()
                    .map(|&it| column.get_bounds(it))
                    .fold(*total, Bounds::compute_union),
            };
        }
    }

    pub(crate) fn build(self) -> Statistics {
        let row_count = usize::try_from(self.row_count).unwrap_or(usize::MAX);
        let columns = self.schema.fields().iter().zip(self.columns);
        let column_statistics: Vec<_> = columns
            .map(|(field, (_, bounds))| estimate_column(field.data_type(), bounds, row_count))
            .collect();
        let byte_sizes = column_statistics.iter().filter_map(|column| column.byte_size.get_value());
        Statistics {
            num_rows: Precision::Inexact(row_count),
            total_byte_size: Precision::Inexact(byte_sizes.copied().fold(0, usize::saturating_add)),
            column_statistics,
        }
    }
}

/// Returns statistics for the columns `schema` of a table with hidden rows. Of the table's own `statistics`
/// they keep only the row count, rounded up to a power of two.
pub(crate) fn create_coarse_statistics(
    schema: SchemaRef,
    statistics: Option<Statistics>,
) -> Statistics {
    let row_count = statistics.and_then(|it| it.num_rows.get_value()?.checked_next_power_of_two());
    let mut builder = StatisticsBuilder::new(schema);
    builder.add_rows(row_count.unwrap_or(UNKNOWN_ROW_COUNT) as u64);
    builder.columns.iter_mut().for_each(|(_, bounds)| *bounds = Bounds::UNKNOWN);
    builder.build()
}

/// Returns the mean size in memory of the values of variable length in `splits`, if that is large. `schema`
/// has all columns of their table.
pub(crate) fn estimate_long_value_bytes(schema: &Schema, splits: &[Split]) -> Option<u32> {
    let fields = schema.fields();
    let variable_count =
        fields.iter().filter(|it| has_variable_width(it.data_type())).count() as u64;
    let (mut size_bytes, mut row_count) = (0_u64, 0_u64);
    for split in splits {
        let range_bytes = split.range.end.min(split.file_size).saturating_sub(split.range.start);
        let data_bytes = range_bytes.saturating_sub(FOOTER_BYTES_PER_COLUMN * fields.len() as u64);
        size_bytes = size_bytes.saturating_add(data_bytes);
        row_count = row_count.saturating_add(split.row_count);
    }
    let fixed_bytes = STORED_VALUE_BYTES * (fields.len() as u64 - variable_count);
    let variable_bytes = size_bytes.checked_div(row_count)?.saturating_sub(fixed_bytes);
    let value_bytes = variable_bytes.checked_div(variable_count)?.saturating_mul(COMPRESSION_RATIO);
    (value_bytes >= MIN_LONG_VALUE_BYTES).then(|| value_bytes.try_into().unwrap_or(u32::MAX))
}

fn estimate_column(data_type: &DataType, bounds: Bounds, row_count: usize) -> ColumnStatistics {
    let width = match data_type {
        DataType::Boolean => 1,
        _ => data_type.primitive_width().unwrap_or(VARIABLE_WIDTH_BYTES),
    };
    let mut statistics = ColumnStatistics::new_unknown();
    statistics.byte_size = Precision::Inexact(row_count.saturating_mul(width));
    if !bounds.may_contain_null {
        statistics.null_count = Precision::Inexact(0);
    }
    if let Some((minimum, maximum)) = decode_range(bounds.range, data_type) {
        statistics.min_value = Precision::Inexact(minimum);
        statistics.max_value = Precision::Inexact(maximum);
    }
    statistics
}

/// Returns the limits of `range` if it has any and the values of `data_type` are their own keys.
pub(crate) fn decode_range(
    range: KeyRange,
    data_type: &DataType,
) -> Option<(ScalarValue, ScalarValue)> {
    let decode_key = |key: Key| {
        Some(match data_type {
            _ if key == Key::MIN || key == Key::MAX => return None,
            DataType::Int32 => ScalarValue::Int32(Some(key.try_into().ok()?)),
            DataType::Int64 => ScalarValue::Int64(Some(key.try_into().ok()?)),
            DataType::Date32 => ScalarValue::Date32(Some(key.try_into().ok()?)),
            DataType::Timestamp(TimeUnit::Microsecond, zone) => {
                ScalarValue::TimestampMicrosecond(Some(key.try_into().ok()?), zone.clone())
            }
            &DataType::Decimal128(precision, scale) => {
                ScalarValue::Decimal128(Some(key), precision, scale)
            }
            _ => return None,
        })
    };
    decode_key(range.lower).zip(decode_key(range.upper)).filter(|_| !range.is_empty())
}
