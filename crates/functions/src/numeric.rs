//! Arithmetic that reports overflow and division by zero, and rounds as PostgreSQL does.

use arrow::array::{ArrayRef, Datum};
use arrow::compute::kernels::numeric;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, Float64Type, Int32Type};
use arrow::error::ArrowError;
use datafusion::common::Result;

use super::{Arguments, Kernel};

/// `(T, T) -> T` for an integer type.
pub const ADD: Kernel = Kernel::new("pg.add", |it| apply_checked(it, numeric::add));
/// As [`ADD`].
pub const SUBTRACT: Kernel = Kernel::new("pg.subtract", |it| apply_checked(it, numeric::sub));
/// `(T, T) -> T` for an integer type.
pub const MULTIPLY: Kernel = Kernel::new("pg.multiply", |it| apply_checked(it, numeric::mul));
/// `(float8) -> float8`.
pub const ROUND_TO_EVEN: Kernel = Kernel::new("pg.round_to_even", |arguments| {
    let values = arguments.get_primitives::<Float64Type>(0)?;
    arguments.finish(values.unary::<_, Float64Type>(f64::round_ties_even))
});
/// `(integer) -> integer`: replaces a negative number with 0.
pub const CLAMP_NEGATIVE: Kernel = Kernel::new("pg.clamp_negative", |arguments| {
    arguments
        .finish(arguments.get_primitives::<Int32Type>(0)?.unary::<_, Int32Type>(|it| it.max(0)))
});
/// `(integer) -> integer`: replaces the least integer, whose negation wraps around in PostgreSQL's
/// `right`, with the greatest.
pub const WRAP_MINIMUM: Kernel = Kernel::new("pg.wrap_minimum", |arguments| {
    let wrap = |value| if value == i32::MIN { i32::MAX } else { value };
    arguments.finish(arguments.get_primitives::<Int32Type>(0)?.unary::<_, Int32Type>(wrap))
});

type CheckedOperator = fn(&dyn Datum, &dyn Datum) -> Result<ArrayRef, ArrowError>;

fn apply_checked(arguments: &Arguments, operator: CheckedOperator) -> Result<ArrayRef> {
    Ok(operator(&*arguments.get_datum(0)?, &*arguments.get_datum(1)?)?)
}

/// Divides by a non-zero `divisor`, rounding halves away from zero.
pub(super) fn divide_rounding(dividend: i128, divisor: i128) -> i128 {
    let magnitude = (dividend.unsigned_abs() + divisor.unsigned_abs() / 2) / divisor.unsigned_abs();
    magnitude as i128 * dividend.signum() * divisor.signum()
}

pub(super) fn rescale(digits: i128, exponent: i32) -> Option<i128> {
    let power = 10_i128.checked_pow(exponent.unsigned_abs());
    if exponent >= 0 {
        digits.checked_mul(power?)
    } else {
        Some(power.map_or(0, |power| divide_rounding(digits, power)))
    }
}

/// Splits `[-]digits[.digits][e[-]digits]` into its digits and their scale.
pub(super) fn split_decimal(text: &str) -> Option<(i128, i32)> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let fraction = Some(fraction).filter(|digits| !digits.starts_with(['+', '-']))?;
    let scale = i32::try_from(fraction.len()).ok()? - i32::from(exponent.parse::<i16>().ok()?);
    Some(([whole, fraction].concat().parse().ok()?, scale))
}

/// Parses a number into the narrowest decimal that holds it: its digits, precision and scale.
pub fn parse_decimal(text: &str) -> Option<(i128, u8, i8)> {
    let (digits, scale) = split_decimal(text.trim())?;
    fit_decimal(digits, scale)
}

/// As [`parse_decimal`], for the number `digits / 10^scale`.
pub(super) fn fit_decimal(digits: i128, scale: i32) -> Option<(i128, u8, i8)> {
    let (digits, scale) = (rescale(digits, (-scale).max(0))?, i8::try_from(scale.max(0)).ok()?);
    let digit_count = digits.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1;
    let precision = digit_count.max(scale as u8);
    (precision <= DECIMAL128_MAX_PRECISION).then_some((digits, precision, scale))
}
