//! The equality and the order of arrays, rows and maps.
//!
//! Arrow and DataFusion compare nested values differently in each operator: a NULL element may be
//! least, follow `NULLS FIRST` or equal anything, floats compare by their bits, and maps by the order
//! of their entries. So operators compare the keys of this module instead.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, ListArray, MapArray, StructArray, UInt64Array,
    make_comparator, new_null_array,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::{SortOptions, cast, take};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use itertools::Itertools;

use super::{Kernel, floats};

/// `(T) -> T`: makes the values that are equal identical.
pub const CANONICALIZE: Kernel =
    Kernel::new("pg.canonicalize", |arguments| canonicalize_values(&arguments.get_array(0)?));
/// `(T) -> bytea`: bytes that compare as the values do.
pub const SORT_KEY: Kernel =
    Kernel::new("pg.sort_key", |arguments| create_sort_keys(&arguments.get_array(0)?));
/// `(T) -> bytea`: the sort key, followed by the value for [`DECODE`].
pub const ENCODE: Kernel = Kernel::new("pg.encode_nested", |arguments| {
    let values = arguments.get_array(0)?;
    encode_rows(&[canonicalize_values(&values)?, values])
});
/// `(bytea) -> T`: the inverse of [`ENCODE`].
pub const DECODE: Kernel = Kernel::new("pg.decode_nested", |arguments| {
    let encoded = cast(&arguments.get_array(0)?, &DataType::Binary)?;
    let converter = create_converter(arguments.return_type, 2)?;
    let null = new_null_array(arguments.return_type, 1);
    let (null, parser) = (converter.convert_columns(&[null.clone(), null])?, converter.parser());
    let rows = encoded.as_binary::<i32>().iter();
    let rows = rows.map(|bytes| bytes.map_or(null.row(0), |bytes| parser.parse(bytes)));
    Ok(cast(&converter.convert_rows(rows)?[1], arguments.return_type)?)
});

/// Returns whether `data_type` is a map or holds one.
pub fn contains_map(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(field) => contains_map(field.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| contains_map(field.data_type())),
        _ => matches!(data_type, DataType::Map(..)),
    }
}

/// Evaluates [`SORT_KEY`].
pub(super) fn create_sort_keys(values: &ArrayRef) -> Result<ArrayRef> {
    encode_rows(&[canonicalize_values(values)?])
}

/// Encodes `columns`, which have one type and the same NULLs.
fn encode_rows(columns: &[ArrayRef]) -> Result<ArrayRef> {
    let rows = create_converter(columns[0].data_type(), columns.len())?.convert_columns(columns)?;
    let (offsets, bytes, _) = rows.try_into_binary()?.into_parts();
    Ok(Arc::new(BinaryArray::try_new(offsets, bytes, columns[0].logical_nulls())?))
}

/// In PostgreSQL a NULL element or field is the greatest.
fn create_converter(data_type: &DataType, column_count: usize) -> Result<RowConverter> {
    let field = SortField::new_with_options(data_type.clone(), SortOptions::default().nulls_last());
    Ok(RowConverter::new(vec![field; column_count])?)
}

/// Evaluates [`CANONICALIZE`]: normalises floats, and sorts the entries of maps by their keys.
pub fn canonicalize_values(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        data_type if !contains_map(data_type) => floats::normalize_floats(values),
        DataType::List(_) => {
            let (field, offsets, elements, nulls) = values.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::try_new(field, offsets, canonicalize_values(&elements)?, nulls)?)
        }
        DataType::Struct(fields) => {
            let columns = values.as_struct().columns().iter().map(canonicalize_values);
            let nulls = values.nulls().cloned();
            Arc::new(StructArray::try_new(fields.clone(), columns.try_collect()?, nulls)?)
        }
        _ => Arc::new(sort_entries(values.as_map().clone())?),
    })
}

fn sort_entries(maps: MapArray) -> Result<MapArray> {
    let (field, offsets, entries, nulls, is_sorted) = maps.into_parts();
    let entries = canonicalize_values(&(Arc::new(entries) as ArrayRef))?;
    let keys = entries.as_struct().column(0);
    let compare = make_comparator(keys, keys, SortOptions::default())?;
    let indexes = offsets.windows(2).flat_map(|bounds| {
        (bounds[0] as usize..bounds[1] as usize).sorted_by(|left, right| compare(*left, *right))
    });
    let indexes = UInt64Array::from_iter_values(indexes.map(|index| index as u64));
    let entries = take(&entries, &indexes, None)?.as_struct().clone();
    let offsets = OffsetBuffer::from_lengths(offsets.lengths());
    Ok(MapArray::try_new(field, offsets, entries, nulls, is_sorted)?)
}
