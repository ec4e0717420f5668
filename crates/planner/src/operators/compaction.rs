//! Separates rows from the larger buffers that they were cut from.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, GenericListArray, OffsetSizeTrait, RecordBatch, RecordBatchOptions,
    make_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;

/// Copies the strings that `batch` refers to. A view array otherwise keeps whole Parquet pages in
/// memory, and IPC would send them.
pub fn compact_batch(batch: &RecordBatch) -> Result<RecordBatch> {
    map_columns(batch, compact_column)
}

/// Like [`compact_batch`], for one column.
pub fn compact_column(column: &ArrayRef) -> Result<ArrayRef> {
    Ok(match column.data_type() {
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        DataType::List(field) => compact_lists(field, column.as_list::<i32>())?,
        DataType::LargeList(field) => compact_lists(field, column.as_list::<i64>())?,
        data_type if data_type.is_nested() => {
            let data = column.to_data();
            let children = (data.child_data().iter())
                .map(|child| Ok(compact_column(&make_array(child.clone()))?.to_data()))
                .collect::<Result<_>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
        _ => Arc::clone(column),
    })
}

/// A slice of lists still has the elements of all the others.
fn compact_lists<T: OffsetSizeTrait>(
    field: &FieldRef,
    lists: &GenericListArray<T>,
) -> Result<ArrayRef> {
    let [start, end] = [0, lists.len()].map(|index| lists.offsets()[index].as_usize());
    let elements = compact_column(&lists.values().slice(start, end - start))?;
    let offsets = OffsetBuffer::<T>::from_lengths(lists.offsets().lengths());
    let nulls = lists.nulls().cloned();
    Ok(Arc::new(GenericListArray::try_new(Arc::clone(field), offsets, elements, nulls)?))
}

/// Returns `batch` with each column replaced by one of the same type and length.
pub fn map_columns(
    batch: &RecordBatch,
    map_column: impl Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(map_column).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &options)?)
}
