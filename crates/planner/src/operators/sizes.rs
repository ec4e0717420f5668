//! The size of rows, as opposed to that of the buffers which they may share with other rows.

use arrow::array::{
    Array, AsArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN, OffsetSizeTrait, RecordBatch,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{ByteViewType, DataType};
use shoal_vector::loops::fold_values;

/// Returns the size of the values in `batch`, without the unused parts of shared buffers.
pub fn measure_batch(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| measure_column(column)).sum()
}

/// Returns the size of a copy of `column` in which no two values share their bytes.
pub fn measure_column(column: &dyn Array) -> usize {
    match column.data_type() {
        DataType::Utf8View => measure_views(column.as_string_view()),
        DataType::BinaryView => measure_views(column.as_binary_view()),
        DataType::List(_) => {
            let lists = column.as_list::<i32>();
            measure_lists(lists.offsets(), lists.values())
        }
        DataType::LargeList(_) => {
            let lists = column.as_list::<i64>();
            measure_lists(lists.offsets(), lists.values())
        }
        DataType::Map(..) => measure_lists(column.as_map().offsets(), column.as_map().entries()),
        DataType::Struct(_) => {
            column.as_struct().columns().iter().map(|field| measure_column(field)).sum()
        }
        other if let Some(width) = other.primitive_width() => {
            column.len() * width + column.nulls().map_or(0, |nulls| nulls.len().div_ceil(8))
        }
        _ => column.to_data().get_slice_memory_size().unwrap_or(column.get_buffer_memory_size()),
    }
}

fn measure_lists<T: OffsetSizeTrait>(offsets: &OffsetBuffer<T>, elements: &dyn Array) -> usize {
    let [start, end] = [0, offsets.len() - 1].map(|index| offsets[index].as_usize());
    offsets.len() * size_of::<T>() + measure_column(&elements.slice(start, end - start))
}

fn measure_views<T: ByteViewType>(column: &GenericByteViewArray<T>) -> usize {
    let views = if column.data_buffers().is_empty() { &[][..] } else { column.views() };
    fold_values(views, column.len() * size_of::<u128>(), |size_bytes, view| {
        size_bytes + if view as u32 > MAX_INLINE_VIEW_LEN { view as u32 as usize } else { 0 }
    })
}
