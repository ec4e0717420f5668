//! Decodes the parameter values of a Bind message.

use std::sync::Arc;

use arrow::datatypes::DataType;
use bytes::Buf;
use datafusion::scalar::ScalarValue;
use pgwire::api::Type;
use shoal_core::{Error, ErrorKind, Result};
use shoal_functions::decimals::parse_constant;
use shoal_sql::{
    IntervalFields, JSONB_PARAMETER_TYPE, LiteralParser, create_text_array_parameter_type,
    create_text_parameter_type,
};
use uuid::Uuid;

use super::list_builder::ListBuilder;
use crate::encoding::{
    Format, MICROS_PER_DAY, NUMERIC_BASE_DIGITS, NUMERIC_NEGATIVE, POSTGRES_EPOCH_DAYS,
    POSTGRES_EPOCH_MICROS,
};
use crate::types::{get_array_element, get_arrow_type};

/// Returns the type in which a client sends a parameter of `parameter_type`.
pub(super) fn get_wire_type(parameter_type: &Type) -> &Type {
    if matches!(*parameter_type, Type::UNKNOWN | Type::JSONB) {
        &Type::TEXT
    } else {
        parameter_type
    }
}

/// Returns the Arrow type by which the planner knows a parameter of `parameter_type`.
pub(super) fn get_planner_type(parameter_type: &Type) -> Option<DataType> {
    match get_arrow_type(get_wire_type(parameter_type))? {
        data_type if *parameter_type == Type::UNKNOWN => Some(data_type),
        _ if *parameter_type == Type::JSONB => Some(JSONB_PARAMETER_TYPE),
        DataType::Utf8 if *parameter_type == Type::JSON => Some(DataType::LargeUtf8),
        _ if *parameter_type == Type::TEXT => Some(create_text_parameter_type()),
        _ if *parameter_type == Type::TEXT_ARRAY => Some(create_text_array_parameter_type()),
        DataType::Utf8 => Some(DataType::Utf8View),
        _ if *parameter_type == Type::JSON_ARRAY => {
            Some(DataType::new_list(DataType::LargeUtf8, true))
        }
        data_type => Some(data_type),
    }
}

/// Decodes parameter `$number`. Text has the syntax of a SQL literal of the same type. Without a
/// type, it stays as untyped as a string literal.
pub(super) fn decode_parameter(
    number: usize,
    declared_type: Option<&Type>,
    format: Format,
    value: Option<&[u8]>,
    parser: &LiteralParser,
) -> Result<ScalarValue> {
    let parameter_type = declared_type.map_or(&Type::TEXT, get_wire_type);
    let decoded = decode_value(parameter_type, format, value, parser).and_then(|value| {
        match declared_type.and_then(get_planner_type) {
            Some(data_type)
                if data_type.is_string()
                    || matches!(*parameter_type, Type::TEXT | Type::TEXT_ARRAY)
                    || data_type == JSONB_PARAMETER_TYPE
                    || *parameter_type == Type::JSON_ARRAY =>
            {
                value.cast_to(&data_type).ok()
            }
            _ => Some(value),
        }
    });
    decoded.ok_or_else(|| {
        let (kind, format_name) = match format {
            Format::Binary => (ErrorKind::InvalidBinary, "binary"),
            _ => (
                classify_invalid_datetime(parameter_type, value, parser)
                    .unwrap_or(ErrorKind::InvalidText),
                "text",
            ),
        };
        let message = format!(
            "parameter ${number} is not a supported value of type {parameter_type} in \
             {format_name} format"
        );
        Error::new(kind, message)
    })
}

/// Returns the kind of error that `value` is as a literal, if `value_type` is a date, time or interval.
fn classify_invalid_datetime(
    value_type: &Type,
    value: Option<&[u8]>,
    parser: &LiteralParser,
) -> Option<ErrorKind> {
    let data_type = get_arrow_type(value_type).filter(DataType::is_temporal)?;
    Some(parser.parse_value(str::from_utf8(value?).ok()?, &data_type).err()?.kind)
}

pub(super) fn decode_value(
    value_type: &Type,
    format: Format,
    value: Option<&[u8]>,
    parser: &LiteralParser,
) -> Option<ScalarValue> {
    let Some(bytes) = value else {
        return ScalarValue::try_new_null(&get_arrow_type(value_type)?).ok();
    };
    let Some(element_type) = get_array_element(value_type) else {
        return match format {
            // The padding of `char(n)` is not part of its value.
            _ if *value_type == Type::BPCHAR => {
                Some(str::from_utf8(bytes).ok()?.trim_end_matches(' ').into())
            }
            Format::Binary => decode_binary(value_type, bytes),
            _ => decode_text(value_type, str::from_utf8(bytes).ok()?, parser),
        };
    };
    let mut list = Some(ListBuilder::new(get_arrow_type(&element_type)?));
    let mut add_element = |element: Option<&[u8]>| {
        let add = |list: ListBuilder| {
            list.add_value(decode_value(&element_type, format, element, parser)?)
        };
        list = list.take().and_then(add);
    };
    match format {
        Format::Binary => split_binary_array(&element_type, bytes, add_element)?,
        _ => {
            let add_text = |text: Option<String>| add_element(text.as_deref().map(str::as_bytes));
            LiteralParser::split_array(str::from_utf8(bytes).ok()?, add_text).ok()?;
        }
    }
    list?.finish()
}

fn decode_text(value_type: &Type, text: &str, parser: &LiteralParser) -> Option<ScalarValue> {
    match *value_type {
        Type::NUMERIC => parse_constant(text).ok(),
        _ => parser.parse_value(text, &get_arrow_type(value_type)?).ok(),
    }
}

/// The least and the greatest date and timestamp stand for the infinities, and are refused.
fn decode_binary(value_type: &Type, mut bytes: &[u8]) -> Option<ScalarValue> {
    let input = &mut bytes;
    let value = match *value_type {
        Type::BOOL => ScalarValue::from(input.try_get_u8().ok()? != 0),
        Type::INT2 => ScalarValue::from(input.try_get_i16().ok()?),
        Type::INT4 => ScalarValue::from(input.try_get_i32().ok()?),
        Type::INT8 => ScalarValue::from(input.try_get_i64().ok()?),
        Type::OID => ScalarValue::from(i64::from(input.try_get_u32().ok()?)),
        Type::FLOAT4 => ScalarValue::from(input.try_get_f32().ok()?),
        Type::FLOAT8 => ScalarValue::from(input.try_get_f64().ok()?),
        Type::NUMERIC => parse_constant(&read_decimal_text(input)?).ok()?,
        Type::UUID => create_uuid(Uuid::from_u128(input.try_get_u128().ok()?)),
        Type::DATE => {
            let days = input.try_get_i32().ok().filter(|days| *days != i32::MIN)?;
            ScalarValue::Date32(Some(days.checked_add(POSTGRES_EPOCH_DAYS)?))
        }
        Type::TIME => {
            let micros = input.try_get_i64().ok().filter(|t| (0..=MICROS_PER_DAY).contains(t))?;
            ScalarValue::Time64Microsecond(Some(micros))
        }
        Type::TIMESTAMP => ScalarValue::TimestampMicrosecond(Some(read_timestamp(input)?), None),
        Type::TIMESTAMPTZ => create_instant(read_timestamp(input)?),
        Type::INTERVAL => {
            let (micros, days) = (input.try_get_i64().ok()?, input.try_get_i32().ok()?);
            let fields = IntervalFields { months: input.try_get_i32().ok()?, days, micros };
            ScalarValue::IntervalMonthDayNano(Some(fields.to_arrow()?))
        }
        Type::BYTEA => return Some(ScalarValue::Binary(Some(bytes.to_vec()))),
        _ => return Some(ScalarValue::from(str::from_utf8(bytes).ok()?)),
    };
    bytes.is_empty().then_some(value)
}

fn read_timestamp(input: &mut &[u8]) -> Option<i64> {
    input
        .try_get_i64()
        .ok()
        .filter(|micros| *micros != i64::MIN)?
        .checked_add(POSTGRES_EPOCH_MICROS)
}

pub(super) fn read_decimal_text(input: &mut &[u8]) -> Option<String> {
    let (group_count, weight) = (input.try_get_u16().ok()?, input.try_get_i16().ok()?);
    let sign = match input.try_get_u16().ok()? {
        0 => "",
        NUMERIC_NEGATIVE => "-",
        _ => return None,
    };
    let (scale, mut digits) = (i32::from(input.try_get_u16().ok()?), String::new());
    for _ in 0..group_count {
        let group = input.try_get_i16().ok().filter(|group| (0..10_000).contains(group))?;
        digits += &format!("{group:0NUMERIC_BASE_DIGITS$}");
    }
    // The groups may end before or after the last digit of the scale.
    let digit_count = (i32::from(weight) + 1) * NUMERIC_BASE_DIGITS as i32 + scale;
    let digits = digits.chars().chain(std::iter::repeat('0')).take(digit_count.max(0) as usize);
    Some(format!("{sign}0{}e{}", String::from_iter(digits), -scale))
}

fn create_instant(micros: i64) -> ScalarValue {
    ScalarValue::TimestampMicrosecond(Some(micros), Some(Arc::from("UTC")))
}

fn create_uuid(uuid: Uuid) -> ScalarValue {
    ScalarValue::FixedSizeBinary(16, Some(uuid.as_bytes().to_vec()))
}

/// Passes each element of an array of at most one dimension to `visit`.
fn split_binary_array(
    element_type: &Type,
    mut input: &[u8],
    mut visit: impl FnMut(Option<&[u8]>),
) -> Option<()> {
    let mut read_word = || input.try_get_u32().ok();
    let (dimension_count, _has_nulls, oid) = (read_word()?, read_word()?, read_word()?);
    let (element_count, _lower_bound) = match dimension_count {
        0 => (0, 1),
        1 => (read_word()?, read_word()?),
        _ => return None,
    };
    for _ in 0..element_count {
        visit(match usize::try_from(input.try_get_i32().ok()?) {
            Ok(length) => Some(input.split_off(..length)?),
            Err(_) => None,
        });
    }
    (oid == element_type.oid() && input.is_empty()).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_parameters() {
        let cases: [(Type, Format, &[u8]); _] = [
            (Type::NUMERIC, Format::Text, b"-1234.5678e2"),
            (Type::BYTEA, Format::Text, br"\x00ff"),
            (Type::BYTEA, Format::Text, br"a\001\\"),
            (Type::DATE, Format::Text, b"2024-02-29 +02"),
            (Type::TIME, Format::Text, b"23:59:59.999+02"),
            (Type::TIMESTAMP, Format::Text, b"2024-02-29 01:02:03.456789Z"),
            (Type::TIMESTAMPTZ, Format::Text, b"2024-02-29 01:02:03+05:30"),
            (Type::INTERVAL, Format::Text, b"1 year 3 days -04:05:06.7"),
            (Type::TEXT_ARRAY, Format::Text, br#"{a,"b \" c",NULL, d }"#),
            (Type::NUMERIC_ARRAY, Format::Text, b"{1.5,-2e3,NULL,0.001}"),
            (Type::NUMERIC, Format::Binary, b"\0\x02\0\0\x40\0\0\x02\0\x01\x09\xc4"),
            (Type::DATE, Format::Binary, &[1; 4]),
            (Type::TIMESTAMPTZ, Format::Binary, &[1; 8]),
            (Type::INTERVAL, Format::Binary, &[0; 16]),
            (
                Type::INT2_ARRAY,
                Format::Binary,
                b"\0\0\0\x01\0\0\0\x01\0\0\0\x15\0\0\0\x02\0\0\0\x01\0\0\0\x02\0\x07\xff\xff\xff\xff",
            ),
        ];
        let parser = &LiteralParser::new(&shoal_sql::Session::new("analyst", "shoal")).unwrap();
        for (value_type, format, valid) in cases {
            let decode = |bytes: &[u8]| decode_value(&value_type, format, Some(bytes), parser);
            assert!(decode(valid).is_some(), "{value_type}");
            for input in shoal_fuzz::generate_inputs(&[valid], 2000) {
                assert!(decode(&input).is_none_or(|value| value.to_array().is_ok()));
            }
        }
    }
}
