//! Kernels on bit strings, which are held as text of zeros and ones.

use std::iter::repeat;
use std::sync::Arc;

use arrow::array::{Int64Array, StringViewArray};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;

use super::Kernel;
use super::kernel::create_range_error;
use super::text::create_input_error;

/// `(text, length integer) -> text`: the cast to `bit(length)`, which cuts or pads on the right.
pub const FROM_TEXT: Kernel = Kernel::new("pg.bits_from_text", |arguments| {
    Ok(Arc::new(arguments.map_rows::<StringViewArray, String>(|row| {
        let bits = parse_bits(row.get_text(0))?;
        Ok(bits.chars().chain(repeat('0')).take(row.get_integer(1) as usize).collect())
    })?))
});
/// `(bigint, length integer) -> text`: the lowest bits, for a `length` of at most 64.
pub const FROM_INTEGER: Kernel = Kernel::new("pg.bits_from_integer", |arguments| {
    Ok(Arc::new(arguments.map_rows::<StringViewArray, String>(|row| {
        let mut bits = format!("{:064b}", row.get_value::<Int64Type>(0));
        Ok(bits.split_off(64 - row.get_integer(1) as usize))
    })?))
});
/// `(text) -> integer or bigint`: the number with these lowest bits.
pub const TO_INTEGER: Kernel = Kernel::new("pg.bits_to_integer", |arguments| {
    let is_narrow = *arguments.return_type == DataType::Int32;
    let numbers = arguments.map_rows::<Int64Array, _>(|row| {
        let bits = row.get_text(0);
        let number = bits.bytes().fold(0, |number, bit| number << 1 | i64::from(bit == b'1'));
        match (is_narrow, bits.len()) {
            (true, 33..) => Err(create_range_error("integer")),
            (true, _) => Ok((number as i32).into()),
            (false, _) => Ok(number),
        }
    })?;
    Ok(arrow::compute::cast(&numbers, arguments.return_type)?)
});

/// Parses binary digits, with or without `b` before them, or `x` and hexadecimal digits.
fn parse_bits(text: &str) -> Result<String> {
    let (digits, digit_bits) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1),
    };
    let mut bits = String::new();
    for digit in digits.chars() {
        let value =
            digit.to_digit(1 << digit_bits).ok_or_else(|| create_input_error("bit", text))?;
        bits.extend((0..digit_bits).rev().map(|shift| ['0', '1'][(value >> shift & 1) as usize]));
    }
    Ok(bits)
}
