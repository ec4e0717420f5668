//! PostgreSQL's formats for numbers.

use std::fmt::LowerExp;

use bytes::{BufMut, BytesMut};

/// The binary format of `numeric` holds digits in base 10,000.
pub(crate) const NUMERIC_BASE_DIGITS: usize = 4;
/// The sign word of a negative `numeric`.
pub(crate) const NUMERIC_NEGATIVE: u16 = 0x4000;

pub(super) fn write_integer(value: impl itoa::Integer, output: &mut BytesMut) {
    output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

/// Writes at least `width` digits.
pub(super) fn write_padded(value: u64, width: usize, output: &mut BytesMut) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value);
    output.put_bytes(b'0', width.saturating_sub(digits.len()));
    output.extend_from_slice(digits.as_bytes());
}

pub(super) fn write_real(value: f32, output: &mut BytesMut) {
    write_float(value, (1e-4..1e6).contains(&value.abs()), output);
}

pub(super) fn write_double(value: f64, output: &mut BytesMut) {
    write_float(value, (1e-4..1e15).contains(&value.abs()), output);
}

/// Writes the shortest digits that parse back to `value`.
fn write_float<F>(value: F, is_positional: bool, output: &mut BytesMut)
where
    F: ryu::Float + LowerExp + Into<f64>,
{
    let wide: f64 = value.into();
    if is_positional || wide == 0.0 {
        let mut buffer = ryu::Buffer::new();
        let text = buffer.format_finite(value);
        output.extend_from_slice(text.strip_suffix(".0").unwrap_or(text).as_bytes());
    } else if let Some((mantissa, exponent)) = format!("{value:e}").split_once('e') {
        let (sign, digits) = exponent.strip_prefix('-').map_or(('+', exponent), |rest| ('-', rest));
        output.put_slice(format!("{mantissa}e{sign}{digits:0>2}").as_bytes());
    } else if wide.is_nan() {
        output.put_slice(b"NaN");
    } else {
        output.put_slice(if wide < 0.0 { b"-Infinity" } else { b"Infinity" });
    }
}

fn split_sign(unscaled: &str) -> (bool, &[u8]) {
    let magnitude = unscaled.strip_prefix('-');
    (magnitude.is_some(), magnitude.unwrap_or(unscaled).as_bytes())
}

pub(super) fn write_decimal_text(unscaled: &str, scale: i16, output: &mut BytesMut) {
    let (is_negative, digits) = split_sign(unscaled);
    if is_negative {
        output.put_u8(b'-');
    }
    let shift = usize::from(scale.unsigned_abs());
    if scale <= 0 {
        output.extend_from_slice(digits);
        output.put_bytes(b'0', if digits == b"0" { 0 } else { shift });
        return;
    }
    let (integer, fraction) = digits.split_at(digits.len().saturating_sub(shift));
    output.extend_from_slice(if integer.is_empty() { b"0" } else { integer });
    output.put_u8(b'.');
    output.put_bytes(b'0', shift - fraction.len());
    output.extend_from_slice(fraction);
}

/// Writes the group count, the power of 10,000 of the first group, the sign, the display scale and
/// the groups. Groups are aligned at the decimal point, and trailing zero groups are omitted.
pub(super) fn write_decimal_binary(unscaled: &str, scale: i16, output: &mut BytesMut) {
    const WIDTH: i16 = NUMERIC_BASE_DIGITS as i16;
    let (is_negative, digits) = split_sign(unscaled);
    let first_exponent = digits.len() as i16 - 1 - scale;
    let (weight, group_count) = match digits.iter().rposition(|&digit| digit != b'0') {
        Some(last_index) => {
            let weight = first_exponent.div_euclid(WIDTH);
            (weight, weight - (first_exponent - last_index as i16).div_euclid(WIDTH) + 1)
        }
        None => (0, 0),
    };
    output.put_i16(group_count);
    output.put_i16(weight);
    output.put_u16(if is_negative { NUMERIC_NEGATIVE } else { 0 });
    output.put_i16(scale.max(0));

    let get_digit = |exponent: i16| {
        let digit = usize::try_from(first_exponent - exponent).ok().and_then(|i| digits.get(i));
        digit.map_or(0, |digit| i16::from(digit - b'0'))
    };
    for group_weight in (weight - group_count + 1..=weight).rev() {
        let exponents = (group_weight * WIDTH..(group_weight + 1) * WIDTH).rev();
        output.put_i16(exponents.fold(0, |group, exponent| group * 10 + get_digit(exponent)));
    }
}
