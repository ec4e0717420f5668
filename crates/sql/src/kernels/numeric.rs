//! Arithmetic that reports overflow and division by zero, and rounds as PostgreSQL does.

use std::fmt::Write;

use arrow::array::{Array, ArrayRef, ArrowNativeTypeOp, Datum};
use arrow::compute::kernels::numeric;
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, DecimalType, Float64Type, i256,
};
use arrow::error::ArrowError;
use datafusion::common::Result;

use super::{Arguments, Kernel, create_division_error, create_range_error};

/// `(T, T) -> T` for an integer or interval type.
pub(crate) const ADD: Kernel = Kernel::new("pg.add", |it| apply_checked(it, numeric::add));
/// As [`ADD`].
pub(crate) const SUBTRACT: Kernel =
    Kernel::new("pg.subtract", |it| apply_checked(it, numeric::sub));
/// `(T, T) -> T` for an integer type.
pub(crate) const MULTIPLY: Kernel =
    Kernel::new("pg.multiply", |it| apply_checked(it, numeric::mul));
/// `(numeric, numeric)`, rounded to the return type's scale, which is at most the exact scale.
pub(crate) const MULTIPLY_DECIMALS: Kernel = Kernel::new("pg.multiply_decimals", multiply_decimals);
/// `(numeric, numeric)`, rounded to the return type's scale, which is at least the dividend's.
pub(crate) const DIVIDE_DECIMALS: Kernel = Kernel::new("pg.divide_decimals", divide_decimals);
/// `(float8) -> float8`.
pub(crate) const ROUND_TO_EVEN: Kernel = Kernel::new("pg.round_to_even", |arguments| {
    let values = arguments.get_primitives::<Float64Type>(0)?;
    arguments.finish(values.unary::<_, Float64Type>(f64::round_ties_even))
});
/// `(float8, significant digit count as text) -> numeric`.
pub(crate) const FLOAT_TO_DECIMAL: Kernel = Kernel::new("pg.float_to_decimal", convert_floats);

type CheckedOperator = fn(&dyn Datum, &dyn Datum) -> Result<ArrayRef, ArrowError>;

fn apply_checked(arguments: &Arguments, operator: CheckedOperator) -> Result<ArrayRef> {
    Ok(operator(&*arguments.get_datum(0)?, &*arguments.get_datum(1)?)?)
}

/// Returns the scale of a decimal type, and 0 for any other.
pub(crate) fn get_scale(data_type: &DataType) -> i8 {
    if let DataType::Decimal128(_, scale) = data_type { *scale } else { 0 }
}

fn get_scales(arguments: &Arguments) -> [i32; 3] {
    let [left, right] = [0, 1].map(|index| get_scale(&arguments.values[index].data_type()));
    [left, right, get_scale(arguments.return_type)].map(i32::from)
}

fn multiply_decimals(arguments: &Arguments) -> Result<ArrayRef> {
    let [left_scale, right_scale, scale] = get_scales(arguments);
    let divisor = compute_power_of_ten(left_scale + right_scale - scale)?;
    arguments.map_pairs::<Decimal128Type, Decimal128Type, Decimal128Type>(|left, right| {
        multiply_and_divide(left, right, divisor)
    })
}

fn divide_decimals(arguments: &Arguments) -> Result<ArrayRef> {
    let [left_scale, right_scale, scale] = get_scales(arguments);
    let factor = compute_power_of_ten(scale - left_scale + right_scale)?;
    arguments.map_pairs::<Decimal128Type, Decimal128Type, Decimal128Type>(|dividend, divisor| {
        if divisor == 0 {
            Err(create_division_error())
        } else {
            multiply_and_divide(dividend, factor, divisor)
        }
    })
}

fn compute_power_of_ten(exponent: i32) -> Result<i128> {
    let power = u32::try_from(exponent).ok().and_then(|exponent| 10_i128.checked_pow(exponent));
    power.ok_or_else(|| create_range_error("numeric"))
}

/// Computes `left * right / divisor`, in 256 bits only if the product needs them.
fn multiply_and_divide(left: i128, right: i128, divisor: i128) -> Result<i128> {
    let quotient = match left.checked_mul(right) {
        Some(product) => Some(divide_rounding(product, divisor)),
        None => {
            let product = i256::from_i128(left).wrapping_mul(i256::from_i128(right));
            divide_rounding(product, i256::from_i128(divisor)).to_i128()
        }
    };
    quotient
        .filter(|quotient| {
            Decimal128Type::is_valid_decimal_precision(*quotient, DECIMAL128_MAX_PRECISION)
        })
        .ok_or_else(|| create_range_error("numeric"))
}

/// Divides by a non-zero `divisor`, rounding halves away from zero.
fn divide_rounding<T: ArrowNativeTypeOp>(dividend: T, divisor: T) -> T {
    let get_magnitude = |value: T| if value.is_lt(T::ZERO) { value.neg_wrapping() } else { value };
    let quotient = dividend.div_wrapping(divisor);
    let remainder = get_magnitude(dividend.sub_wrapping(quotient.mul_wrapping(divisor)));
    if remainder.is_lt(get_magnitude(divisor).sub_wrapping(remainder)) {
        quotient
    } else if dividend.is_lt(T::ZERO) == divisor.is_lt(T::ZERO) {
        quotient.add_wrapping(T::ONE)
    } else {
        quotient.sub_wrapping(T::ONE)
    }
}

/// Goes through decimal digits, as PostgreSQL does, so that `1.005` stays `1.005`.
fn convert_floats(arguments: &Arguments) -> Result<ArrayRef> {
    let DataType::Decimal128(precision, scale) = *arguments.return_type else {
        return Err(create_range_error("numeric"));
    };
    let fraction_digits = arguments.get_literal(1).parse().unwrap_or(f64::DIGITS as usize) - 1;
    let values = arguments.get_primitives::<Float64Type>(0)?;
    let mut results = vec![0; values.len()];
    let mut text = String::new();
    for (result, value) in results.iter_mut().zip(&values) {
        let Some(value) = value else { continue };
        text.clear();
        write!(text, "{value:.fraction_digits$e}")?;
        *result = split_decimal(&text)
            .and_then(|(digits, digit_scale)| rescale(digits, i32::from(scale) - digit_scale))
            .filter(|digits| Decimal128Type::is_valid_decimal_precision(*digits, precision))
            .ok_or_else(|| create_range_error("numeric"))?;
    }
    arguments.finish(arrow::array::Decimal128Array::new(results.into(), values.nulls().cloned()))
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
fn split_decimal(text: &str) -> Option<(i128, i32)> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let scale = i32::try_from(fraction.len()).ok()? - i32::from(exponent.parse::<i16>().ok()?);
    Some(([whole, fraction].concat().parse().ok()?, scale))
}

/// Parses a number into the narrowest decimal that holds it: its digits, precision and scale.
pub(crate) fn parse_decimal(text: &str) -> Option<(i128, u8, i8)> {
    let (digits, scale) = split_decimal(text.trim())?;
    let (digits, scale) = (rescale(digits, (-scale).max(0))?, i8::try_from(scale.max(0)).ok()?);
    let digit_count = digits.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1;
    let precision = digit_count.max(scale as u8);
    (precision <= DECIMAL128_MAX_PRECISION).then_some((digits, precision, scale))
}
