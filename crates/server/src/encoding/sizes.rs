//! Measures the values of rows, whatever buffers hold them.
//!
//! Arrow's own sizes are those of allocations, which all columns of a decoded batch share, and count a
//! string once however many views repeat it.

use arrow::array::{Array, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;

/// The size of an offset, or of a value whose type has no fixed width.
const OFFSET_BYTES: usize = size_of::<i32>();

/// Returns the number of values in `array`, at all levels.
pub(crate) fn count_values(array: &ArrayRef) -> usize {
    sum_levels(array, |level| level.len())
}

/// Returns about the size of `batch` in Arrow's types without views.
pub(crate) fn measure_batch(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| sum_levels(column, measure_level)).sum()
}

fn measure_level(array: &ArrayRef) -> usize {
    let text_bytes = match array.data_type() {
        DataType::Boolean | DataType::Struct(_) | DataType::Null => return array.len().div_ceil(8),
        DataType::FixedSizeBinary(width) => return array.len() * *width as usize,
        DataType::Utf8View => array.as_string_view().total_bytes_len(),
        DataType::BinaryView => array.as_binary_view().total_bytes_len(),
        DataType::Utf8 => get_span(array.as_string::<i32>().offsets()).1,
        DataType::LargeUtf8 => get_span(array.as_string::<i64>().offsets()).1,
        DataType::Binary => get_span(array.as_binary::<i32>().offsets()).1,
        DataType::LargeBinary => get_span(array.as_binary::<i64>().offsets()).1,
        _ => 0,
    };
    text_bytes + array.len() * array.data_type().primitive_width().unwrap_or(OFFSET_BYTES)
}

/// Adds up `measure` of `array`, and of those parts of its children that its rows have.
fn sum_levels(array: &ArrayRef, measure: fn(&ArrayRef) -> usize) -> usize {
    let sum_span =
        |values: &ArrayRef, (start, length)| sum_levels(&values.slice(start, length), measure);
    let child_sum = match array.data_type() {
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            sum_span(lists.values(), get_span(lists.offsets()))
        }
        DataType::LargeList(_) => {
            let lists = array.as_list::<i64>();
            sum_span(lists.values(), get_span(lists.offsets()))
        }
        DataType::FixedSizeList(..) => sum_levels(array.as_fixed_size_list().values(), measure),
        DataType::Map(..) => {
            let (maps, span) = (array.as_map(), get_span(array.as_map().offsets()));
            sum_span(maps.keys(), span) + sum_span(maps.values(), span)
        }
        DataType::Struct(_) => {
            array.as_struct().columns().iter().map(|it| sum_levels(it, measure)).sum()
        }
        _ => 0,
    };
    measure(array) + child_sum
}

/// Returns the start and the length of the range that `offsets` cover.
fn get_span<O: OffsetSizeTrait>(offsets: &OffsetBuffer<O>) -> (usize, usize) {
    let [start, end] = [0, offsets.len() - 1].map(|index| offsets[index].as_usize());
    (start, end - start)
}
