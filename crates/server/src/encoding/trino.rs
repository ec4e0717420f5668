//! Writers for the JSON of Trino's protocol.

use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Date32Type, Field, TimeUnit, TimestampMicrosecondType};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::BufMut;
use itertools::Itertools;
use pgwire::api::Type;
use shoal_core::Result;
use shoal_sql::{TRINO_TYPE_KEY, TimeZone, TrinoType, convert_error};

use super::datetime::{MICROS_PER_DAY, write_padded_timestamp};
use super::nested::{create_object_writer, get_range};
use super::scalar::{create_writer as create_scalar_writer, map_bytes, map_values};
use super::{
    ColumnEncoder, Format, Output, ValueWriter, cast_array, create_unsupported_error,
    write_json_string, write_separated,
};
use crate::types::get_list_element;

/// The days from 0001-01-01 to 9999-12-31, for which PostgreSQL's dates are Trino's too.
const FOUR_DIGIT_YEARS: RangeInclusive<i64> = -719_162..=2_932_896;

/// The most values whose texts are held at once. A result file's column has fewer, unless it is nested.
const MAX_FORMATTED_VALUE_COUNT: usize = 1 << 19;

/// The only precision of times that a client without `PARAMETRIC_DATETIME` knows.
const LEGACY_PRECISION: u8 = 3;

/// Returns the type under which a client receives the values of `field`.
pub(crate) fn get_client_type(field: &Field, has_parametric_datetime: bool) -> TrinoType {
    let column_type = match field.data_type() {
        // No type of Trino holds both the months and the days of PostgreSQL's interval.
        DataType::Interval(_) if !field.metadata().contains_key(TRINO_TYPE_KEY) => {
            TrinoType::VARCHAR
        }
        _ => TrinoType::from_field(field),
    };
    if has_parametric_datetime { column_type } else { apply_legacy_precision(column_type) }
}

fn apply_legacy_precision(value_type: TrinoType) -> TrinoType {
    use TrinoType::*;
    let convert = |part: Box<TrinoType>| Box::new(apply_legacy_precision(*part));
    match value_type {
        Time(_) => Time(LEGACY_PRECISION),
        Timestamp(_) => Timestamp(LEGACY_PRECISION),
        TimestampTz(_, zone) => TimestampTz(LEGACY_PRECISION, zone),
        Array(element) => Array(convert(element)),
        Map(key, value) => Map(convert(key), convert(value)),
        Row(fields) => {
            Row(fields.into_iter().map(|(name, it)| (name, apply_legacy_precision(it))).collect())
        }
        other => other,
    }
}

pub(super) fn create_writer(value_type: &TrinoType, array: &ArrayRef) -> Result<ValueWriter> {
    use TrinoType::*;
    let create_json_writer =
        |column_type| create_scalar_writer(&column_type, array, Format::Json, TimeZone::UTC);
    if array.logical_null_count() == array.len() {
        return Ok(Box::new(|_, _| {}));
    }
    match (value_type, array.data_type()) {
        (_, DataType::Dictionary(_, values)) => {
            create_writer(value_type, &cast_array(array, values)?)
        }
        (Boolean, _) => create_json_writer(Type::BOOL),
        (Integer, DataType::Int32) => create_json_writer(Type::INT4),
        (TinyInt | SmallInt | Integer | BigInt, _) => create_json_writer(Type::INT8),
        (Real, _) => create_json_writer(Type::FLOAT4).map(keep_fraction),
        (Double, DataType::Decimal256(..)) => {
            create_json_writer(Type::NUMERIC).map(remove_number_quotes).map(keep_fraction)
        }
        (Double, _) => create_json_writer(Type::FLOAT8).map(keep_fraction),
        (Varchar(_), DataType::Interval(_)) => create_json_writer(Type::INTERVAL),
        (Varchar(_), _) => create_json_writer(Type::TEXT),
        (&Decimal(_, scale), &DataType::Decimal128(_, stored)) if stored == scale as i8 => {
            create_json_writer(Type::NUMERIC)
        }
        (Date, DataType::Date32)
            if has_four_digit_years(array.as_primitive::<Date32Type>().values(), 1) =>
        {
            create_json_writer(Type::DATE)
        }
        (Varbinary, _) => Ok(map_bytes(&cast_array(array, &DataType::LargeBinary)?, write_base64)),
        (Array(element), _) => create_array_writer(element, array),
        (Map(key, value), DataType::Map(..)) => create_map_writer(key, value, array),
        (Row(_), DataType::Struct(_)) => create_row_writer(&value_type.list_parts(), array),
        _ => match create_timestamp_writer(value_type, array) {
            Some(writer) => Ok(writer),
            None => create_text_writer(value_type, array),
        },
    }
}

/// Writes the dialect's text of each value.
fn create_text_writer(value_type: &TrinoType, array: &ArrayRef) -> Result<ValueWriter> {
    if array.len() <= MAX_FORMATTED_VALUE_COUNT {
        let texts = value_type.format_values(array).map_err(convert_error)?;
        return Ok(Box::new(move |row, output| write_json_string(texts.value(row), output)));
    }
    // A writer cannot fail, so the values of a huge array are formatted twice.
    for start in (0..array.len()).step_by(MAX_FORMATTED_VALUE_COUNT) {
        let values = array.slice(start, MAX_FORMATTED_VALUE_COUNT.min(array.len() - start));
        value_type.format_values(&values).map_err(convert_error)?;
    }
    let (value_type, array) = (value_type.clone(), array.clone());
    Ok(Box::new(move |row, output| {
        let texts = value_type.format_values(&array.slice(row, 1));
        write_json_string(texts.expect("the value has been formatted before").value(0), output);
    }))
}

/// Makes a JSON number of a string of digits. `"NaN"` and the infinities stay strings.
fn remove_number_quotes(writer: ValueWriter) -> ValueWriter {
    Box::new(move |row, output| {
        let start = output.len();
        writer(row, output);
        if let [b'"', .., b'0'..=b'9', b'"'] = output[start..] {
            let end = output.len() - 2;
            output.copy_within(start + 1.., start);
            output.truncate(end);
        }
    })
}

/// Appends `.0` to a whole float, which a client would otherwise parse as an integer.
fn keep_fraction(writer: ValueWriter) -> ValueWriter {
    Box::new(move |row, output| {
        let start = output.len();
        writer(row, output);
        if output[start..].iter().all(|&byte| byte.is_ascii_digit() || byte == b'-') {
            output.put_slice(b".0");
        }
    })
}

fn create_encoder(value_type: &TrinoType, array: &ArrayRef) -> Result<ColumnEncoder> {
    Ok(ColumnEncoder { nulls: array.logical_nulls(), writer: create_writer(value_type, array)? })
}

fn has_four_digit_years<T: Copy + Into<i64>>(values: &[T], units_per_day: i64) -> bool {
    values.iter().all(|&it| FOUR_DIGIT_YEARS.contains(&it.into().div_euclid(units_per_day)))
}

/// A shortcut for the timestamps that tables have, of which a download may hold millions.
fn create_timestamp_writer(value_type: &TrinoType, array: &ArrayRef) -> Option<ValueWriter> {
    let suffix: &[u8] = match value_type {
        TrinoType::Timestamp(6) => b"\"",
        TrinoType::TimestampTz(6, Some(zone)) if zone == "UTC" => b" UTC\"",
        _ => return None,
    };
    let DataType::Timestamp(TimeUnit::Microsecond, _) = array.data_type() else { return None };
    let values = array.as_primitive::<TimestampMicrosecondType>().values();
    has_four_digit_years(values, MICROS_PER_DAY).then(|| {
        map_values::<TimestampMicrosecondType>(array, move |micros, output| {
            output.put_u8(b'"');
            write_padded_timestamp(micros, output);
            output.put_slice(suffix);
        })
    })
}

fn write_base64(bytes: &[u8], output: &mut Output) {
    output.put_u8(b'"');
    output.write_slices(bytes, |slice, it| it.put_slice(BASE64_STANDARD.encode(slice).as_bytes()));
    output.put_u8(b'"');
}

fn create_array_writer(element_type: &TrinoType, array: &ArrayRef) -> Result<ValueWriter> {
    let element = get_list_element(array.data_type())
        .ok_or_else(|| create_unsupported_error(array.data_type()))?;
    let lists = cast_array(array, &DataType::LargeList(element.clone()))?;
    let lists = lists.as_list::<i64>();
    let (offsets, elements) =
        (lists.offsets().clone(), create_encoder(element_type, lists.values())?);
    Ok(Box::new(move |row, output| {
        output.put_u8(b'[');
        write_separated(get_range(&offsets, row), output, |index, output| {
            elements.write_json(index, output);
        });
        output.put_u8(b']');
    }))
}

fn create_map_writer(
    key_type: &TrinoType,
    value_type: &TrinoType,
    array: &ArrayRef,
) -> Result<ValueWriter> {
    let maps = array.as_map();
    let keys = create_encoder(key_type, maps.keys())?;
    Ok(create_object_writer(maps, keys, create_encoder(value_type, maps.values())?))
}

fn create_row_writer(field_types: &[&TrinoType], array: &ArrayRef) -> Result<ValueWriter> {
    let columns = field_types.iter().zip(array.as_struct().columns());
    let fields: Vec<_> = columns.map(|(it, column)| create_encoder(it, column)).try_collect()?;
    Ok(Box::new(move |row, output| {
        output.put_u8(b'[');
        write_separated(&fields, output, |field, output| field.write_json(row, output));
        output.put_u8(b']');
    }))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Date32Array, Decimal128Array, TimestampMicrosecondArray};

    use super::*;

    #[test]
    fn shortcuts_agree_with_the_text_of_the_dialect() {
        let (first_day, last_day) = FOUR_DIGIT_YEARS.into_inner();
        let mut cases = Vec::<(TrinoType, ArrayRef)>::new();
        for day in [first_day - 1, first_day, -1, 0, 20_000, last_day, last_day + 1] {
            cases.push((TrinoType::Date, Arc::new(Date32Array::from(vec![day as i32]))));
            let micros = [0, 1, 120_000, MICROS_PER_DAY - 1].map(|it| day * MICROS_PER_DAY + it);
            let times = TimestampMicrosecondArray::from(micros.to_vec());
            cases.push((TrinoType::Timestamp(6), Arc::new(times.clone())));
            let zoned_type = TrinoType::TimestampTz(6, Some("UTC".into()));
            cases.push((zoned_type, Arc::new(times.with_timezone("UTC"))));
        }
        for scale in [0, 2, 9] {
            let values = Decimal128Array::from(vec![0, -5, 123_456_700]);
            let values = values.with_precision_and_scale(9, scale as i8).unwrap();
            cases.push((TrinoType::Decimal(9, scale), Arc::new(values)));
        }
        for (value_type, values) in cases {
            let write_value = create_writer(&value_type, &values).unwrap();
            for (row, expected) in value_type.format_values(&values).unwrap().iter().enumerate() {
                let output = Output::collect_bytes(|output| write_value(row, output));
                assert_eq!(output, format!("\"{}\"", expected.unwrap()));
            }
        }
    }
}
