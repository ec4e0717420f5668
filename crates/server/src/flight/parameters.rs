//! Converts a client's Arrow values to the engine's types.
//!
//! The engine gives some Arrow types a meaning of its own, such as `jsonb` for `LargeBinary`, and
//! has no operators for others. So no type of a client reaches it unchanged.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, IntervalMonthDayNanoArray, UInt32Array, make_array,
};
use arrow::compute::{CastOptions, cast_with_options, take};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, IntervalUnit, TimeUnit, UInt64Type,
};
use arrow::error::ArrowError;
use datafusion::scalar::ScalarValue;
use shoal_core::{Error, ErrorKind, Result};

/// Views and dictionaries can repeat one string any number of times.
const MAX_EXPANDED_BYTES: usize = 16 << 20;

/// Returns the first value of each of `columns`.
pub(super) fn convert_parameters(columns: &[ArrayRef]) -> Result<Vec<ScalarValue>> {
    let mut expanded_bytes = 0;
    let convert = |(column, number): (&ArrayRef, usize)| {
        convert_parameter(column, &mut expanded_bytes).map_err(|error| {
            Error::new(error.kind, format!("parameter ${number}: {}", error.message))
        })
    };
    columns.iter().zip(1..).map(convert).collect()
}

fn convert_parameter(column: &ArrayRef, expanded_bytes: &mut usize) -> Result<ScalarValue> {
    let view_type = match column.as_primitive_opt::<UInt64Type>() {
        Some(values) if values.iter().flatten().any(|it| i64::try_from(it).is_err()) => {
            DataType::Decimal128(20, 0)
        }
        _ => convert_type(column.data_type(), true)?,
    };
    let views = cast_exactly(column, &view_type)?;
    *expanded_bytes += count_string_bytes(&views);
    if *expanded_bytes > MAX_EXPANDED_BYTES {
        let message = format!("the parameters expand to more than {MAX_EXPANDED_BYTES} bytes");
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    let values = convert_column(&views, &convert_type(&view_type, false)?)?;
    ScalarValue::try_from_array(&values, 0).map_err(shoal_sql::convert_error)
}

/// `target` is a result of [`convert_type`].
pub(super) fn convert_column(values: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    let values = cast_exactly(values, target)?;
    if !target.is_nested() && !matches!(target, DataType::Interval(_)) {
        return Ok(values);
    }
    truncate_intervals(values.to_data()).map(make_array)
}

/// The engine uses an interval's digits below a microsecond for itself.
fn truncate_intervals(data: ArrayData) -> Result<ArrayData> {
    if let DataType::Interval(_) = data.data_type() {
        let intervals = IntervalMonthDayNanoArray::from(data).unary(|mut interval| {
            interval.nanoseconds -= interval.nanoseconds % 1000;
            interval
        });
        return Ok(IntervalMonthDayNanoArray::into_data(intervals));
    }
    let children = data.child_data().iter().cloned().map(truncate_intervals);
    let children = children.collect::<Result<_>>()?;
    data.into_builder().child_data(children).build().map_err(report_invalid_value)
}

/// A slice of a list has all the elements of its original, and a cast would convert all.
pub(super) fn trim_elements(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match column.data_type().is_nested() {
        true => take(column, &UInt32Array::from_iter_values(0..column.len() as u32), None),
        false => Ok(column.clone()),
    }
}

fn cast_exactly(values: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    cast_with_options(values, target, &CastOptions { safe: false, ..CastOptions::default() })
        .map_err(report_invalid_value)
}

pub(super) fn report_invalid_value(error: ArrowError) -> Error {
    Error::new(ErrorKind::InvalidParameter, error.to_string())
}

/// Returns the engine's type for the values of `source`. A cast to it copies no string if `as_view`.
pub(super) fn convert_type(source: &DataType, as_view: bool) -> Result<DataType> {
    use DataType::*;
    let convert_field = |field: &FieldRef| -> Result<FieldRef> {
        let data_type = convert_type(field.data_type(), as_view)?;
        Ok(Arc::new(Field::new(field.name(), data_type, field.is_nullable())))
    };
    Ok(match source {
        // `FixedSizeBinary(16)` is `uuid`.
        Null | Boolean | FixedSizeBinary(16) | Float64 => source.clone(),
        Int8 | UInt8 | Int16 => Int16,
        UInt16 | Int32 => Int32,
        UInt32 | UInt64 | Int64 => Int64,
        Float16 | Float32 => Float32,
        &Decimal32(precision, scale)
        | &Decimal64(precision, scale)
        | &Decimal128(precision, scale)
        | &Decimal256(precision, scale)
            if scale.unsigned_abs() <= DECIMAL128_MAX_PRECISION =>
        {
            let precision = precision.saturating_add(scale.min(0).unsigned_abs());
            Decimal128(precision.min(DECIMAL128_MAX_PRECISION), scale.max(0))
        }
        Utf8 | LargeUtf8 | Utf8View if as_view => Utf8View,
        Utf8 | LargeUtf8 | Utf8View => Utf8,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) if as_view => BinaryView,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Binary,
        Date32 | Date64 => Date32,
        Time32(_) | Time64(_) => Time64(TimeUnit::Microsecond),
        Timestamp(_, zone) => Timestamp(TimeUnit::Microsecond, zone.as_ref().map(|_| "UTC".into())),
        Duration(_) | Interval(_) => Interval(IntervalUnit::MonthDayNano),
        Dictionary(_, values) if !values.is_nested() => convert_type(values, as_view)?,
        List(item) | LargeList(item) | FixedSizeList(item, _) => {
            DataType::new_list(convert_type(item.data_type(), as_view)?, true)
        }
        Struct(fields) => Struct(fields.iter().map(convert_field).collect::<Result<_>>()?),
        Map(entries, is_sorted) => Map(convert_field(entries)?, *is_sorted),
        _ => {
            let message = format!("the Arrow type {source} is not supported");
            return Err(Error::new(ErrorKind::Unsupported, message));
        }
    })
}

pub(super) fn count_string_bytes(values: &ArrayRef) -> usize {
    let sum_lengths = |views: &[u128]| views.iter().map(|view| *view as u32 as usize).sum();
    match values.data_type() {
        DataType::Utf8View => sum_lengths(values.as_string_view().views()),
        DataType::BinaryView => sum_lengths(values.as_binary_view().views()),
        // A slice of a list has all the elements of its original.
        DataType::List(_) if let Some(list) = values.as_list_opt::<i32>() => {
            let [start, end] = [0, list.len()].map(|it| list.offsets()[it] as usize);
            count_string_bytes(&list.values().slice(start, end - start))
        }
        _ => (values.to_data().child_data().iter())
            .map(|child| count_string_bytes(&make_array(child.clone())))
            .sum(),
    }
}
