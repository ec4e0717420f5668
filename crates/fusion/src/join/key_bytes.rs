//! Gives the values of any type a form that can be hashed and sorted.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, BinaryViewArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::common::float_semantics::normalize_floats;

/// Returns bytes that compare as DataFusion compares `values`, once those have `data_type`.
pub(super) fn encode_bytes(values: &ArrayRef, data_type: &DataType) -> Result<BinaryViewArray> {
    use DataType::*;
    Ok(match data_type {
        Utf8 | LargeUtf8 | Utf8View => {
            cast(values, &Utf8View)?.as_string_view().clone().to_binary_view()
        }
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => {
            cast(values, &BinaryView)?.as_binary_view().clone()
        }
        _ => {
            let values = normalize_floats(&cast(values, data_type)?);
            let converter = RowConverter::new(vec![SortField::new(data_type.clone())])?;
            let rows = converter.convert_columns(&[Arc::clone(&values)])?;
            let (offsets, bytes, _) = rows.try_into_binary()?.into_parts();
            (&BinaryArray::try_new(offsets, bytes, values.logical_nulls())?).into()
        }
    })
}
