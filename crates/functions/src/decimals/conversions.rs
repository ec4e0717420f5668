//! Conversions between `numeric` and text or floats.

use std::fmt::Write;
use std::str::FromStr;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray, StringViewBuilder};
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Float32Type, Float64Type};
use datafusion::common::{Result, ScalarValue};
use num_bigint::BigInt;

use super::digits::{Digits, POWERS_OF_TEN};
use super::encoding::MAX_SCALE;
use super::rows::{DecimalColumn, FixedOutput, Native, Operands, Output, VariableOutput};
use super::value::{BigDecimal, Decimal};
use super::{NUMERIC, create_overflow_error, create_scalar};
use crate::text::create_input_error;
use crate::{Arguments, Kernel, create_range_error};

/// `(text) -> numeric` in either representation.
pub const FROM_TEXT: Kernel = Kernel::new("pg.numeric_from_text", |it| match *it.return_type {
    DataType::Decimal128(precision, scale) => parse_texts(it, FixedOutput(precision, scale)),
    _ => parse_texts(it, VariableOutput),
});
/// `(real or float8) -> numeric` in either representation, from 6 or 15 significant digits.
pub const FROM_FLOAT: Kernel = Kernel::new("pg.numeric_from_float", |it| match *it.return_type {
    DataType::Decimal128(precision, scale) => convert_floats(it, FixedOutput(precision, scale)),
    _ => convert_floats(it, VariableOutput),
});
/// `(numeric) -> text`.
pub const TO_TEXT: Kernel = Kernel::new("pg.numeric_to_text", |arguments| {
    Ok(cast(&format_values(&arguments.get_array(0)?)?, arguments.return_type)?)
});
/// `(numeric) -> real or float8`: the nearest float.
pub const TO_FLOAT: Kernel = Kernel::new("pg.numeric_to_float", |arguments| {
    let (operands, mut buffer) = (Operands::<1>::new(arguments)?, String::new());
    if *arguments.return_type == DataType::Float32 {
        let convert = |row| parse_float(&operands, row, &mut buffer);
        return arguments.finish(operands.map_rows::<Float32Type>(convert)?);
    }
    arguments.finish(operands.map_rows::<Float64Type>(|row| {
        let nearest = operands.get_row(row).and_then(|[value]| divide_to_float(value));
        nearest.map_or_else(|| parse_float(&operands, row, &mut buffer), Ok)
    })?)
});

/// Returns each number in PostgreSQL's text format, as `Utf8View`.
pub fn format_values(values: &dyn Array) -> Result<ArrayRef> {
    let (column, nulls) = (DecimalColumn::new(values)?, values.logical_nulls());
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(values.len()), String::new());
    for row in 0..values.len() {
        if nulls.as_ref().is_some_and(|it| it.is_null(row)) {
            texts.append_null();
            continue;
        }
        text.clear();
        match column.get_value::<i128>(row) {
            Some(value) => write!(text, "{value}")?,
            None => write!(text, "{}", column.get_big_value(row)?)?,
        }
        texts.append_value(&text);
    }
    Ok(Arc::new(texts.finish()))
}

/// Parses a number into the narrowest `Decimal128` that holds it, or else into [`NUMERIC`].
pub fn parse_constant(text: &str) -> Result<ScalarValue> {
    Ok(narrow_constant(create_scalar(Some(parse_text(text, VariableOutput, &NUMERIC)?))))
}

/// Converts a [`NUMERIC`] to the narrowest `Decimal128` with its scale, if there is one.
pub fn narrow_constant(value: ScalarValue) -> ScalarValue {
    if let ScalarValue::Decimal256(Some(bits), ..) = value
        && value.data_type() == NUMERIC
        && let Some(Decimal { digits, scale }) = Decimal::<i128>::decode_bits(bits)
        && let precision = digits.count_digits().max(scale).max(1)
        && precision <= DECIMAL128_MAX_PRECISION.into()
    {
        return ScalarValue::Decimal128(Some(digits), precision as u8, scale as i8);
    }
    value
}

fn parse_texts<O: Output>(arguments: &Arguments, output: O) -> Result<ArrayRef> {
    let texts = arguments.get_texts(0)?;
    let parse = |text| parse_text(text, output, arguments.return_type);
    let values = texts.iter().map(|text| text.map(parse).transpose());
    arguments.finish(values.collect::<Result<PrimitiveArray<O::Arrow>>>()?)
}

/// Parses `[+-][digits][.][digits][e[+-]digits]`.
fn parse_text<O: Output>(text: &str, output: O, data_type: &DataType) -> Result<Native<O>> {
    let number = text.trim_ascii();
    let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let (digits, length) =
        (integer.bytes().chain(fraction.bytes()), integer.len() + fraction.len());
    let is_valid = length > 0 && digits.clone().all(|it| it.is_ascii_digit());
    let Some(exponent) = exponent.parse::<i64>().ok().filter(|_| is_valid) else {
        return Err(create_input_error("numeric", text));
    };
    if length > 2 * MAX_SCALE as usize || i16::try_from(exponent).is_err() {
        return Err(create_overflow_error(&NUMERIC));
    }
    let scale = fraction.len() as i32 - exponent as i32;
    let sign = if number.starts_with('-') { -1 } else { 1 };
    let digits = digits.map(|digit| sign * i128::from(digit - b'0'));
    let parse_narrow = || {
        output.encode_value(Decimal {
            digits: digits.clone().fold(0, |sum, it| sum * 10 + it),
            scale,
        })
    };
    let parse_wide = || {
        let digits = digits.clone().fold(BigInt::ZERO, |sum, it| sum * 10 + it);
        output.encode_value(Decimal { digits, scale })
    };
    let value = (length <= DECIMAL128_MAX_PRECISION.into()).then(parse_narrow).flatten();
    value.or_else(parse_wide).ok_or_else(|| create_overflow_error(data_type))
}

/// Goes through decimal digits, as PostgreSQL does, so that `1.005` stays `1.005`.
fn convert_floats<O: Output>(arguments: &Arguments, output: O) -> Result<ArrayRef> {
    let values = arguments.get_array(0)?;
    let digit_count =
        if *values.data_type() == DataType::Float32 { f32::DIGITS } else { f64::DIGITS };
    let (values, mut buffer) = (cast(&values, &DataType::Float64)?, String::new());
    let mut convert = |value| {
        let value = round_float(value, digit_count as usize, &mut buffer)
            .ok_or_else(|| create_range_error("numeric"))?
            .trim_zeros();
        output
            .encode_value(value)
            .or_else(|| {
                output.encode_value(BigDecimal { digits: value.digits.into(), scale: value.scale })
            })
            .ok_or_else(|| create_overflow_error(arguments.return_type))
    };
    let results =
        values.as_primitive::<Float64Type>().iter().map(|it| it.map(&mut convert).transpose());
    arguments.finish(results.collect::<Result<PrimitiveArray<O::Arrow>>>()?)
}

/// Rounds `value` to `digit_count` significant digits. Returns `None` unless it is finite.
fn round_float(value: f64, digit_count: usize, buffer: &mut String) -> Option<Decimal<i128>> {
    buffer.clear();
    write!(buffer, "{value:.*e}", digit_count - 1).ok()?;
    buffer.remove(buffer.find('.')?);
    let (digits, exponent) = buffer.split_once('e')?;
    let scale = digit_count as i32 - 1 - exponent.parse::<i32>().ok()?;
    Some(Decimal { digits: digits.parse::<i64>().ok()?.into(), scale })
}

/// Returns the nearest float if `5^scale` is under `2^63`, so that a 128-bit division leaves 64 bits.
fn divide_to_float(Decimal { digits, scale }: Decimal<i128>) -> Option<f64> {
    let divisor = POWERS_OF_TEN[..28].get(scale as usize)? >> scale;
    let shift = digits.unsigned_abs().leading_zeros() % u128::BITS;
    let dividend = digits.unsigned_abs() << shift;
    let quotient = dividend / divisor;
    // The lowest bit records a remainder, so that only an exact half rounds to even.
    let magnitude = (quotient | u128::from(quotient * divisor != dividend)) as f64;
    Some(magnitude * digits.signum() as f64 * 0.5_f64.powi(shift as i32 + scale))
}

fn parse_float<F: FromStr + Into<f64> + Copy>(
    operands: &Operands<1>,
    row: usize,
    buffer: &mut String,
) -> Result<F> {
    buffer.clear();
    if let Some([value]) = operands.get_row::<i128>(row) {
        write!(buffer, "{}e{}", value.digits, -value.scale)?;
    } else if let Some([value]) = operands.get_row::<BigInt>(row) {
        write!(buffer, "{}e{}", value.digits, -value.scale)?;
    }
    let is_in_range = |it: f64| it.is_finite() && (it != 0.0 || buffer.starts_with('0'));
    let value = buffer.parse::<F>().ok().filter(|it| is_in_range((*it).into()));
    value.ok_or_else(|| create_range_error("the float of a numeric is"))
}
