//! The size of the largest row in a batch, for operators that copy one row many times.

use arrow::array::{Array, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use shoal_planner::measure_column;

/// Returns the sum over `columns` of their largest value. Elements of lists count by their mean size.
pub(crate) fn measure_widest_row<'a>(columns: impl IntoIterator<Item = &'a ArrayRef>) -> usize {
    columns.into_iter().map(measure_widest_value).sum()
}

fn measure_widest_value(column: &ArrayRef) -> usize {
    let measure_mean = |values: &dyn Array| measure_column(values).div_ceil(values.len().max(1));
    let find_longest_view =
        |views: &[u128]| views.iter().map(|&view| view as u32).max().unwrap_or(0) as usize;
    match column.data_type() {
        DataType::Utf8View => find_longest_view(column.as_string_view().views()),
        DataType::BinaryView => find_longest_view(column.as_binary_view().views()),
        DataType::Utf8 => find_max_length(column.as_string::<i32>().offsets()),
        DataType::LargeUtf8 => find_max_length(column.as_string::<i64>().offsets()),
        DataType::Binary => find_max_length(column.as_binary::<i32>().offsets()),
        DataType::LargeBinary => find_max_length(column.as_binary::<i64>().offsets()),
        DataType::List(_) => {
            count_most_elements(column) * measure_mean(column.as_list::<i32>().values())
        }
        DataType::LargeList(_) => {
            count_most_elements(column) * measure_mean(column.as_list::<i64>().values())
        }
        DataType::Map(..) => {
            find_max_length(column.as_map().offsets()) * measure_mean(column.as_map().entries())
        }
        DataType::Struct(_) => measure_widest_row(column.as_struct().columns()),
        other => other.primitive_width().unwrap_or_else(|| measure_mean(column)),
    }
}

fn count_most_elements(lists: &ArrayRef) -> usize {
    match lists.data_type() {
        DataType::List(_) => find_max_length(lists.as_list::<i32>().offsets()),
        DataType::LargeList(_) => find_max_length(lists.as_list::<i64>().offsets()),
        DataType::FixedSizeList(_, length) => *length as usize,
        _ => 1,
    }
}

fn find_max_length<T: OffsetSizeTrait>(offsets: &OffsetBuffer<T>) -> usize {
    offsets.lengths().max().unwrap_or(0)
}

/// Returns the most bytes that one row of `batch` takes, with its other columns repeated for each
/// element of its `list_columns`. Up to `exact_above_bytes` the result is only an upper bound.
pub(crate) fn measure_largest_unnested_row(
    batch: &RecordBatch,
    list_columns: &[usize],
    exact_above_bytes: usize,
) -> usize {
    let lengths = list_columns.iter().map(|&index| count_most_elements(batch.column(index)));
    let others = (0..batch.num_columns()).filter(|index| !list_columns.contains(index));
    let bound_bytes =
        lengths.max().unwrap_or(1) * measure_widest_row(others.map(|index| batch.column(index)));
    let middle = batch.num_rows() / 2;
    if bound_bytes <= exact_above_bytes || middle == 0 {
        return bound_bytes;
    }
    let [first, second] = [batch.slice(0, middle), batch.slice(middle, batch.num_rows() - middle)]
        .map(|half| measure_largest_unnested_row(&half, list_columns, exact_above_bytes));
    first.max(second)
}
