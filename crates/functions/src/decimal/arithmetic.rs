//! Sums, products, quotients and casts.

use std::fmt::Write;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Decimal128Type, DecimalType, Float64Type};
use datafusion::common::Result;
use num_bigint::BigInt;

use super::{
    Decimal, Format, Operation, TARGET_SIGNIFICANT_DIGITS, append_zeros, collect_results, map_rows,
};
use crate::numeric::{rescale, split_decimal};
use crate::text::create_input_error;
use crate::{Arguments, Kernel, create_division_error, create_range_error};

/// `a + b`.
pub const ADD: Operation<2> = Operation {
    kernel: Kernel::new("pg.decimal_add", |it| map_rows(it, add_decimals)),
    compute: add_decimals,
};
/// `a - b`.
pub const SUBTRACT: Operation<2> = Operation {
    kernel: Kernel::new("pg.decimal_subtract", |it| map_rows(it, subtract_decimals)),
    compute: subtract_decimals,
};
/// `a * b`.
pub const MULTIPLY: Operation<2> = Operation {
    kernel: Kernel::new("pg.decimal_multiply", |it| map_rows(it, multiply_decimals)),
    compute: multiply_decimals,
};
/// `a / b`.
pub const DIVIDE: Operation<2> = Operation {
    kernel: Kernel::new("pg.decimal_divide", |it| map_rows(it, divide_decimals)),
    compute: divide_decimals,
};
/// `(literal underflow policy, float8, significant digit count as text) -> numeric`.
pub const FROM_FLOAT: Kernel = Kernel::new("pg.decimal_from_float", convert_floats);
/// `(literal underflow policy, text) -> numeric`.
pub const FROM_TEXT: Kernel = Kernel::new("pg.decimal_from_text", |arguments| {
    let format = Format::from_arguments(arguments);
    let parse = |text: &str| {
        let (digits, scale) =
            split_decimal(text.trim()).ok_or_else(|| create_input_error("numeric", text))?;
        format.round_quotient(Decimal { digits, scale }, 1, scale)
    };
    let texts = arguments.get_texts(1)?;
    let results = texts.iter().map(|text| text.map(parse).transpose());
    collect_results(arguments, results)
});

/// PostgreSQL stores a number in groups of this many digits, aligned at the decimal point.
pub(super) const GROUP_DIGIT_COUNT: i32 = 4;

/// The first group of digits that is not zero.
#[derive(Clone, Copy, Default)]
pub(super) struct LeadingGroup {
    /// The group before the decimal point has the weight 0.
    pub(super) weight: i32,
    value: u128,
}

impl LeadingGroup {
    pub(super) fn from_decimal(number: Decimal) -> Self {
        let magnitude = number.digits.unsigned_abs();
        let Some(exponent) = magnitude.checked_ilog10() else { return Self::default() };
        let weight = (exponent as i32 - number.scale).div_euclid(GROUP_DIGIT_COUNT);
        let lower_digit_count = weight * GROUP_DIGIT_COUNT + number.scale;
        let power = 10_u128.pow(lower_digit_count.unsigned_abs());
        Self {
            weight,
            value: if lower_digit_count > 0 { magnitude / power } else { magnitude * power },
        }
    }
}

/// Returns the scale that PostgreSQL gives a quotient.
pub(super) fn select_quotient_scale(dividend: Decimal, divisor: Decimal) -> i32 {
    let [left, right] = [dividend, divisor].map(LeadingGroup::from_decimal);
    let weight = left.weight - right.weight - i32::from(left.value <= right.value);
    let scale = TARGET_SIGNIFICANT_DIGITS - weight * GROUP_DIGIT_COUNT;
    scale.max(dividend.scale).max(divisor.scale).max(0)
}

fn add_decimals(operands @ [left, right]: [Decimal; 2], format: Format) -> Result<Decimal> {
    let scale = left.scale.max(right.scale);
    if let [Some(left), Some(right)] = operands.map(|it| rescale(it.digits, scale - it.scale))
        && let Some(digits) = left.checked_add(right)
    {
        return format.round_quotient(Decimal { digits, scale }, 1, scale);
    }
    let [left, right] = operands.map(|it| append_zeros(it.digits.into(), scale - it.scale));
    format.round_fraction(left + right, scale, 1.into(), scale)
}

fn subtract_decimals([left, right]: [Decimal; 2], format: Format) -> Result<Decimal> {
    add_decimals([left, Decimal { digits: -right.digits, ..right }], format)
}

fn multiply_decimals([left, right]: [Decimal; 2], format: Format) -> Result<Decimal> {
    let scale = left.scale + right.scale;
    match left.digits.checked_mul(right.digits) {
        Some(digits) => format.round_quotient(Decimal { digits, scale }, 1, scale),
        None => {
            format.round_fraction(BigInt::from(left.digits) * right.digits, scale, 1.into(), scale)
        }
    }
}

fn divide_decimals([dividend, divisor]: [Decimal; 2], format: Format) -> Result<Decimal> {
    if divisor.digits == 0 {
        return Err(create_division_error());
    }
    let shifted = Decimal { scale: dividend.scale - divisor.scale, ..dividend };
    format.round_quotient(shifted, divisor.digits, select_quotient_scale(dividend, divisor))
}

/// Goes through decimal digits, as PostgreSQL does, so that `1.005` stays `1.005`.
fn convert_floats(arguments: &Arguments) -> Result<ArrayRef> {
    let fraction_digits = arguments.get_literal(2).parse().unwrap_or(f64::DIGITS as usize) - 1;
    let (format, mut text) = (Format::from_arguments(arguments), String::new());
    let mut convert = |value: f64| {
        text.clear();
        write!(text, "{value:.fraction_digits$e}")?;
        let (digits, scale) = split_decimal(&text).ok_or_else(|| create_range_error("numeric"))?;
        let value = Decimal { digits, scale }.trim_zeros(0);
        let rounded = format.round_quotient(value, 1, value.scale)?;
        if let DataType::Decimal128(precision, _) = *arguments.return_type
            && !Decimal128Type::is_valid_decimal_precision(format.widen_digits(rounded)?, precision)
        {
            return Err(create_range_error("numeric"));
        }
        Ok(rounded)
    };
    let values = arguments.get_primitives::<Float64Type>(1)?;
    let results = values.iter().map(|value| value.map(&mut convert).transpose());
    collect_results(arguments, results)
}
