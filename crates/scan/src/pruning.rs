//! Drops the row groups whose statistics prove that no row matches the predicate.

use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt64Array};
use arrow::compute::kernels::cmp::gt;
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, ScalarValue};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::{CastExpr, TryCastExpr};
use datafusion::physical_optimizer::pruning::PruningPredicate;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::basic::{ColumnOrder, ConvertedType, Encoding, SortOrder, Type as PhysicalType};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;

use crate::conversion::{Conversion, Source, convert_primitive};
use crate::footer::Footer;
use crate::row_group::SelectedRowGroup;

/// Arrow before version 4 (`parquet-cpp version …`, PARQUET-1655), Polars and ClickHouse have all
/// compared the bytes of decimals in a wrong order.
const RELIABLE_DECIMAL_WRITERS: [&str; 4] =
    ["parquet-mr", "parquet-cpp-arrow", "parquet-rs", "DuckDB"];

/// Returns whether each cast in `predicate` maps a column's bounds to the bounds of its results.
/// DataFusion assumes that of others too, such as one from an integer to a boolean.
pub(crate) fn has_only_ordered_casts(predicate: &PhysicalExprRef, schema: &Schema) -> bool {
    let is_datetime =
        |data_type: &DataType| matches!(data_type, DataType::Date32 | DataType::Timestamp(..));
    let is_unordered = |node: &PhysicalExprRef| {
        // The NULLs of `TRY_CAST` are in no statistics.
        let Some(cast) = node.downcast_ref::<CastExpr>() else {
            return Ok(node.is::<TryCastExpr>());
        };
        let (source, target) = (&cast.expr().data_type(schema)?, cast.cast_type());
        let kinds = [DataType::is_numeric, DataType::is_string, DataType::is_binary, is_datetime];
        Ok(source != target && !kinds.iter().any(|is_kind| is_kind(source) && is_kind(target)))
    };
    matches!(predicate.exists(is_unordered), Ok(false))
}

/// Removes the row groups in which `predicate` is never true, and keeps the order of the others.
///
/// One evaluation costs as much as decoding thousands of values, so it covers all consecutive row
/// groups whose files have the same schema.
pub(crate) fn prune_row_groups(
    predicate: &PruningPredicate,
    row_groups: &mut Vec<SelectedRowGroup>,
) {
    let mut may_match = Vec::with_capacity(row_groups.len());
    for run in row_groups.chunk_by(|left, right| Arc::ptr_eq(&left.projection, &right.projection)) {
        let statistics = RowGroupStatistics { schema: predicate.schema(), row_groups: run };
        // Malformed bounds, or an expression that overflows on a bound, prove nothing.
        let outcome = catch_unwind(AssertUnwindSafe(|| predicate.prune(&statistics).ok()));
        may_match.extend(outcome.ok().flatten().unwrap_or_else(|| vec![true; run.len()]));
    }
    let mut may_match = may_match.into_iter();
    row_groups.retain(|_| may_match.next() == Some(true));
}

/// The statistics of one or more row groups that share a projection, in the table's types.
struct RowGroupStatistics<'a> {
    schema: &'a Schema,
    row_groups: &'a [SelectedRowGroup],
}

#[derive(Clone, Copy)]
enum Bound {
    Min,
    Max,
}

impl RowGroupStatistics<'_> {
    /// Returns the Parquet column index, the file's field and the table's type of a primitive
    /// column that the files store.
    fn find_column(&self, column: &Column) -> Option<(usize, &Field, &DataType)> {
        let (index, target) = self.schema.column_with_name(&column.name)?;
        match &self.row_groups[0].projection.columns[index].source {
            Source::File { column_index, file_field, .. } if !target.data_type().is_nested() => {
                Some((*column_index, file_field, target.data_type()))
            }
            _ => None,
        }
    }

    fn get_bounds(&self, column: &Column, bound: Bound) -> Option<ArrayRef> {
        let (index, file_field, target) = self.find_column(column)?;
        let descriptor = &self.row_groups[0].projection.file_schema.descriptor;
        let converter =
            StatisticsConverter::from_column_index(index, file_field, descriptor).ok()?;
        let metadata = self.row_groups.iter().map(SelectedRowGroup::get_metadata);
        let minima = converter.row_group_mins(metadata.clone()).ok()?;
        let maxima = converter.row_group_maxes(metadata).ok()?;
        let is_reversed = gt(&minima, &maxima).ok()?;
        let values = match bound {
            Bound::Min => minima,
            Bound::Max => maxima,
        };
        let is_float = file_field.data_type().is_floating();
        let is_invalid = |(group, is_reversed): (&SelectedRowGroup, Option<bool>)| {
            is_reversed == Some(true)
                || !is_bound_valid(&group.footer, group.key.row_group_index, index, is_float, bound)
        };
        let is_invalid: BooleanArray =
            self.row_groups.iter().zip(&is_reversed).map(is_invalid).collect();
        let values = convert_primitive(&nullif(&values, &is_invalid).ok()?, target).ok()?;
        match &self.row_groups[0].projection.columns[self.schema.index_of(&column.name).ok()?]
            .source
        {
            Source::File { conversion: Conversion::Julian(calendar), .. } => {
                calendar.convert_bounds(&values).ok()
            }
            Source::File { conversion: Conversion::LocalTime(_) | Conversion::Trimmed, .. } => None,
            _ => Some(values),
        }
    }
}

impl PruningStatistics for RowGroupStatistics<'_> {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        self.get_bounds(column, Bound::Min)
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        self.get_bounds(column, Bound::Max)
    }

    fn num_containers(&self) -> usize {
        self.row_groups.len()
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        let (index, ..) = self.find_column(column)?;
        let counts = self
            .row_groups
            .iter()
            .map(|row_group| row_group.get_metadata().column(index).statistics()?.null_count_opt());
        Some(Arc::new(counts.collect::<UInt64Array>()))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        let counts = self.row_groups.iter().map(|group| group.get_metadata().num_rows() as u64);
        Some(Arc::new(UInt64Array::from_iter_values(counts)))
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}

/// Returns the bounds of the Parquet column `index`, if it is `INT32` or `INT64` and they are valid.
pub(crate) fn find_integer_bounds(
    footer: &Footer,
    row_group_index: usize,
    index: usize,
) -> Option<(i64, i64)> {
    let (min, max) = match footer.metadata.row_group(row_group_index).column(index).statistics()? {
        Statistics::Int32(bounds) => (i64::from(*bounds.min_opt()?), i64::from(*bounds.max_opt()?)),
        Statistics::Int64(bounds) => (*bounds.min_opt()?, *bounds.max_opt()?),
        _ => return None,
    };
    (min <= max && is_bound_valid(footer, row_group_index, index, false, Bound::Min))
        .then_some((min, max))
}

/// Returns whether `bound` of Parquet column `index` holds for every value, in the order in which
/// predicates compare them. A truncated bound is valid: it is only wider than the values.
fn is_bound_valid(
    footer: &Footer,
    row_group_index: usize,
    index: usize,
    is_float: bool,
    bound: Bound,
) -> bool {
    let column = footer.metadata.row_group(row_group_index).column(index);
    let Some(statistics) = column.statistics() else { return false };
    if is_float && !is_float_bound_valid(statistics, bound)
        || !is_writer_reliable(footer.get_writer_name(), column)
    {
        return false;
    }
    let order = footer.metadata.file_metadata().column_order(index);
    // Old writers compared all values as signed, which is wrong for byte arrays and unsigned types.
    if statistics.is_min_max_deprecated() || order == ColumnOrder::UNDEFINED {
        return matches!(column.column_type(), PhysicalType::INT32 | PhysicalType::INT64)
            && column.column_descr().sort_order() == SortOrder::SIGNED;
    }
    matches!(
        order,
        ColumnOrder::TYPE_DEFINED_ORDER(SortOrder::SIGNED | SortOrder::UNSIGNED)
            | ColumnOrder::IEEE_754_TOTAL_ORDER
    )
}

/// Returns whether `writer` computes the bounds of such a column in the order of its type. Wrong
/// bounds need not be reversed, so only the writer's name reveals them.
fn is_writer_reliable(writer: &str, column: &ColumnChunkMetaData) -> bool {
    use PhysicalType::{BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY};
    if matches!(column.column_type(), BYTE_ARRAY | FIXED_LEN_BYTE_ARRAY)
        && column.column_descr().converted_type() == ConvertedType::DECIMAL
    {
        return RELIABLE_DECIMAL_WRITERS.iter().any(|prefix| writer.starts_with(prefix));
    }
    // fastparquet writes a categorical with a dictionary, and with bounds in category order.
    let is_dictionary =
        |encoding| matches!(encoding, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY);
    !(writer.starts_with("fastparquet") && column.encodings().any(is_dictionary))
}

/// Floating-point bounds exclude NaN, and a bound of zero may have either sign.
fn is_float_bound_valid(statistics: &Statistics, bound: Bound) -> bool {
    let little_endian = match bound {
        Bound::Min => statistics.min_bytes_opt(),
        Bound::Max => statistics.max_bytes_opt(),
    };
    let Some([low_bytes @ .., sign_byte]) = little_endian else { return false };
    let is_zero = sign_byte & 0x7f == 0 && low_bytes.iter().all(|&byte| byte == 0);
    statistics.nan_count_opt() == Some(0) && !is_zero
}
