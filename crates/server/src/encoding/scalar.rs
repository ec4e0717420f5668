//! Selects the writer for a column that is not nested.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::*;
use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use shoal_core::Result;
use shoal_functions::decimals::{NUMERIC, visit_digits};
use shoal_sql::TimeZone;

use super::datetime::{self, Interval, POSTGRES_EPOCH_DAYS, POSTGRES_EPOCH_MICROS};
use super::output::quote_suffix;
use super::{
    Format, Output, ValueWriter, cast_array, create_unsupported_error, number, write_json_string,
};
use crate::types::get_arrow_type;

pub(super) fn create_writer(
    column_type: &Type,
    array: &ArrayRef,
    format: Format,
    zone: TimeZone,
) -> Result<ValueWriter> {
    if matches!(*column_type, Type::TEXT | Type::CHAR | Type::JSON) {
        let strings = cast_array(array, &DataType::Utf8View)?.as_string_view().clone();
        return Ok(match format {
            Format::Json => Box::new(move |row, out| write_json_string(strings.value(row), out)),
            _ => Box::new(move |row, out| out.write_bytes(strings.value(row).as_bytes())),
        });
    }
    let array = &cast_array(array, &get_encodable_type(column_type, array.data_type())?)?;
    Ok(match format {
        Format::Text => create_text_writer(array, zone),
        Format::Binary if *column_type == Type::OID => {
            map_values::<Int64Type>(array, |oid, output| output.put_u32(oid as u32))
        }
        Format::Binary => create_binary_writer(array),
        Format::Json | Format::Trino { .. } => create_json_writer(array, zone),
    })
}

/// Returns the type that a column is cast to, so that the writers need handle only a few.
/// The cast is free for the types that tables have.
fn get_encodable_type(column_type: &Type, data_type: &DataType) -> Result<DataType> {
    use DataType::*;
    Ok(match data_type {
        Dictionary(_, values) => get_encodable_type(column_type, values)?,
        RunEndEncoded(_, values) => get_encodable_type(column_type, values.data_type())?,
        Decimal32(precision, scale) | Decimal64(precision, scale) => Decimal128(*precision, *scale),
        Decimal128(..) | Decimal256(..) => data_type.clone(),
        Timestamp(_, zone) => Timestamp(TimeUnit::Microsecond, zone.clone()),
        Duration(_) => Duration(TimeUnit::Microsecond),
        FixedSizeBinary(_) if *column_type == Type::BYTEA => LargeBinary,
        _ if *column_type == Type::BYTEA => BinaryView,
        _ => get_arrow_type(column_type).ok_or_else(|| create_unsupported_error(data_type))?,
    })
}

/// `array` has a type from [`get_encodable_type`].
fn create_text_writer(array: &ArrayRef, zone: TimeZone) -> ValueWriter {
    match *array.data_type() {
        DataType::Boolean => map_booleans(array, b"f", b"t"),
        DataType::Int16 => map_values::<Int16Type>(array, number::write_integer),
        DataType::Int32 => map_values::<Int32Type>(array, number::write_integer),
        DataType::Int64 => map_values::<Int64Type>(array, number::write_integer),
        DataType::Float32 => map_values::<Float32Type>(array, number::write_real),
        DataType::Float64 => map_values::<Float64Type>(array, number::write_double),
        DataType::Decimal128(..) | DataType::Decimal256(..) => {
            map_decimals(array, number::write_decimal_text)
        }
        DataType::Date32 => map_values::<Date32Type>(array, datetime::write_date),
        DataType::Time64(_) => map_values::<Time64MicrosecondType>(array, datetime::write_time),
        DataType::Timestamp(_, ref column_zone) => {
            let zone = column_zone.as_ref().map(|_| zone);
            map_values::<TimestampMicrosecondType>(array, move |micros, output| {
                datetime::write_timestamp(micros, zone, output);
            })
        }
        DataType::Interval(_) | DataType::Duration(_) => map_intervals(array, Interval::write_text),
        DataType::FixedSizeBinary(_) => map_bytes(array, write_uuid),
        _ => map_bytes(array, write_bytea),
    }
}

/// `array` has a type from [`get_encodable_type`].
fn create_binary_writer(array: &ArrayRef) -> ValueWriter {
    match *array.data_type() {
        DataType::Boolean => map_booleans(array, &[0], &[1]),
        DataType::Int16 => map_values::<Int16Type>(array, |value, out| out.put_i16(value)),
        DataType::Int32 => map_values::<Int32Type>(array, |value, out| out.put_i32(value)),
        DataType::Int64 => map_values::<Int64Type>(array, |value, out| out.put_i64(value)),
        DataType::Float32 => map_values::<Float32Type>(array, |value, out| out.put_f32(value)),
        DataType::Float64 => map_values::<Float64Type>(array, |value, out| out.put_f64(value)),
        DataType::Decimal128(..) | DataType::Decimal256(..) => {
            map_decimals(array, number::write_decimal_binary)
        }
        DataType::Date32 => map_values::<Date32Type>(array, |days, output| {
            output.put_i32(days.saturating_sub(POSTGRES_EPOCH_DAYS));
        }),
        DataType::Time64(_) => {
            map_values::<Time64MicrosecondType>(array, |micros, output| output.put_i64(micros))
        }
        DataType::Timestamp(..) => {
            map_values::<TimestampMicrosecondType>(array, |micros, output| {
                output.put_i64(micros.saturating_sub(POSTGRES_EPOCH_MICROS));
            })
        }
        DataType::Interval(_) | DataType::Duration(_) => {
            map_intervals(array, Interval::write_binary)
        }
        _ => map_bytes(array, |bytes, output| output.write_bytes(bytes)),
    }
}

/// Values that JSON has no exact literal for are strings that hold their text format.
fn create_json_writer(array: &ArrayRef, zone: TimeZone) -> ValueWriter {
    let write_text = create_text_writer(array, zone);
    match array.data_type() {
        DataType::Boolean => map_booleans(array, b"false", b"true"),
        DataType::Int16 | DataType::Int32 | DataType::Int64 => write_text,
        DataType::Float32 | DataType::Float64 => Box::new(move |row, output| {
            let start = output.len();
            write_text(row, output);
            let is_finite = output.last().is_some_and(u8::is_ascii_digit);
            if !is_finite {
                quote_suffix(output, start, b'\\');
            }
        }),
        data_type => {
            // The only character to escape in these formats is the backslash that begins a bytea.
            let is_bytea = matches!(data_type, DataType::BinaryView | DataType::LargeBinary);
            let prefix: &[u8] = if is_bytea { b"\"\\" } else { b"\"" };
            Box::new(move |row, output| {
                output.put_slice(prefix);
                write_text(row, output);
                output.put_u8(b'"');
            })
        }
    }
}

pub(super) fn map_values<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    write: impl Fn(T::Native, &mut BytesMut) + Send + Sync + 'static,
) -> ValueWriter {
    let values = array.as_primitive::<T>().values().clone();
    Box::new(move |row, output| write(values[row], output))
}

fn map_booleans(array: &ArrayRef, if_false: &'static [u8], if_true: &'static [u8]) -> ValueWriter {
    let values = array.as_boolean().values().clone();
    Box::new(move |row, out| out.put_slice(if values.value(row) { if_true } else { if_false }))
}

/// `write` receives the unscaled value in decimal digits, and the scale.
fn map_decimals(array: &ArrayRef, write: fn(&str, i16, &mut BytesMut)) -> ValueWriter {
    if *array.data_type() == NUMERIC {
        return map_values::<Decimal256Type>(array, move |bits, output| {
            visit_digits(bits, |digits, scale| write(digits, scale, output));
        });
    } else if let Some(decimals) = array.as_primitive_opt::<Decimal128Type>() {
        let scale = decimals.scale().into();
        return map_values::<Decimal128Type>(array, move |value, output| {
            write(itoa::Buffer::new().format(value), scale, output);
        });
    }
    let scale = array.as_primitive::<Decimal256Type>().scale().into();
    map_values::<Decimal256Type>(array, move |value, out| write(&value.to_string(), scale, out))
}

fn map_intervals(array: &ArrayRef, write: fn(Interval, &mut BytesMut)) -> ValueWriter {
    if matches!(array.data_type(), DataType::Duration(_)) {
        map_values::<DurationMicrosecondType>(array, move |micros, output| {
            write(Interval::from_duration(micros), output);
        })
    } else {
        map_values::<IntervalMonthDayNanoType>(array, move |value, out| write(value.into(), out))
    }
}

pub(super) fn map_bytes(array: &ArrayRef, write: fn(&[u8], &mut Output)) -> ValueWriter {
    if let Some(values) = array.as_binary_view_opt().cloned() {
        Box::new(move |row, output| write(values.value(row), output))
    } else if let Some(values) = array.as_fixed_size_binary_opt().cloned() {
        Box::new(move |row, output| write(values.value(row), output))
    } else {
        let values = array.as_binary::<i64>().clone();
        Box::new(move |row, output| write(values.value(row), output))
    }
}

fn write_bytea(bytes: &[u8], output: &mut Output) {
    output.put_slice(b"\\x");
    output.write_slices(bytes, write_hex);
}

fn write_uuid(bytes: &[u8], output: &mut Output) {
    write_hex(&bytes[..4], output);
    for group in [4..6, 6..8, 8..10, 10..16] {
        output.put_u8(b'-');
        write_hex(&bytes[group], output);
    }
}

fn write_hex(bytes: &[u8], output: &mut BytesMut) {
    const DIGITS: &[u8; 16] = b"0123456789abcdef";
    for &byte in bytes {
        output.extend_from_slice(&[DIGITS[usize::from(byte >> 4)], DIGITS[usize::from(byte & 15)]]);
    }
}
