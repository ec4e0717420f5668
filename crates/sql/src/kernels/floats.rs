//! Float arithmetic that reports overflow and underflow, where IEEE 754 gives infinity or zero.

use arrow::array::{Array, ArrayRef, Float64Array};
use arrow::compute::{binary, cast};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use datafusion::common::Result;
use shoal_core::ErrorKind;

use super::text::create_input_error;
use super::{Arguments, Kernel, create_division_error, create_range_error};
use crate::error::wrap_error;

/// `(float8, float8) -> float8`.
pub(crate) const ADD: Kernel = Kernel::new("pg.add_floats", |arguments| {
    apply_checked(
        arguments,
        |left, right| left + right,
        |left, right, sum| check_overflow(sum, [left, right]),
    )
});
/// As [`ADD`].
pub(crate) const SUBTRACT: Kernel = Kernel::new("pg.subtract_floats", |arguments| {
    apply_checked(
        arguments,
        |left, right| left - right,
        |left, right, difference| check_overflow(difference, [left, right]),
    )
});
/// As [`ADD`].
pub(crate) const MULTIPLY: Kernel = Kernel::new("pg.multiply_floats", |arguments| {
    apply_checked(
        arguments,
        |left, right| left * right,
        |left, right, product| check_range(product, [left, right]),
    )
});
/// As [`ADD`].
pub(crate) const DIVIDE: Kernel = Kernel::new("pg.divide_floats", |arguments| {
    let check = |dividend: f64, divisor: f64, quotient| {
        if divisor == 0.0 && !dividend.is_nan() {
            return Err(create_division_error());
        }
        check_range(quotient, [dividend, divisor])
    };
    apply_checked(arguments, |dividend, divisor| dividend / divisor, check)
});
/// As [`ADD`].
pub(crate) const POWER: Kernel = Kernel::new("pg.power", |arguments| {
    apply_checked(arguments, f64::powf, |base, exponent, power| {
        if base == 0.0 && exponent < 0.0 || base < 0.0 && exponent.fract().abs() > 0.0 {
            let message = format!("{base} raised to the power {exponent} is undefined");
            return Err(wrap_error(ErrorKind::InvalidParameter, message));
        }
        check_range(power, [base, exponent])
    })
});
/// `(float8) -> float8`.
pub(crate) const EXPONENTIAL: Kernel = Kernel::new("pg.exp", |arguments| {
    let values = arguments.get_primitives::<Float64Type>(0)?;
    arguments
        .finish(values.try_unary::<_, Float64Type, _>(|value| check_range(value.exp(), [value]))?)
});
/// `(float8) -> float8`: returns the argument of a logarithm, or an error outside its domain.
pub(crate) const EXPECT_POSITIVE: Kernel = Kernel::new("pg.expect_positive", |arguments| {
    let values = arguments.get_primitives::<Float64Type>(0)?;
    match values.iter().flatten().find(|value| *value <= 0.0) {
        Some(value) => Err(wrap_error(
            ErrorKind::InvalidParameter,
            format!("cannot take the logarithm of {value}"),
        )),
        None => arguments.finish(values),
    }
});
/// `(float8, low, high) -> float8`: returns the first argument, or an error outside the limits.
pub(crate) const EXPECT_BETWEEN: Kernel = Kernel::new("pg.expect_between", |arguments| {
    let [values, lows, highs] = [0, 1, 2].map(|it| arguments.get_primitives::<Float64Type>(it));
    let (values, lows, highs) = (values?, lows?, highs?);
    let is_outside = |&value: &f64| value < lows.value(0) || value > highs.value(0);
    match values.iter().flatten().find(is_outside) {
        Some(value) => Err(create_range_error(&format!("input {value} is"))),
        None => arguments.finish(values),
    }
});
/// `(text) -> real or float8`.
pub(crate) const PARSE: Kernel = Kernel::new("pg.parse_float", |arguments| {
    let (texts, target) = (arguments.get_texts(0)?, arguments.return_type);
    let values = texts.iter().map(|text| text.map(|text| parse_float(text, target)).transpose());
    Ok(cast(&values.collect::<Result<Float64Array>>()?, target)?)
});
/// `(T) -> T` for a float type: gives the values that compare equal the same bits.
pub(crate) const NORMALIZE: Kernel = Kernel::new("pg.normalize_float", |arguments| {
    let normalize = |value: f64| if value.is_nan() { f64::NAN.abs() } else { value + 0.0 };
    if *arguments.return_type == DataType::Float32 {
        let values = arguments.get_primitives::<Float32Type>(0)?;
        return arguments.finish(values.unary::<_, Float32Type>(|it| normalize(it.into()) as f32));
    }
    arguments.finish(arguments.get_primitives::<Float64Type>(0)?.unary::<_, Float64Type>(normalize))
});
/// `(float8) -> real`.
pub(crate) const NARROW: Kernel = Kernel::new("pg.narrow_float", |arguments| {
    let narrow = |value: f64| check_range((value as f32).into(), [value]).map(|it| it as f32);
    arguments
        .finish(arguments.get_primitives::<Float64Type>(0)?.try_unary::<_, Float32Type, _>(narrow)?)
});

/// Returns the limits of the argument of the function `name`, if it has any.
pub(crate) fn get_domain_limits(name: &str) -> Option<(f64, f64)> {
    match name {
        "acos" | "asin" | "atanh" => Some((-1.0, 1.0)),
        "acosh" => Some((1.0, f64::INFINITY)),
        "cos" | "cot" | "sin" | "tan" => Some((f64::MIN, f64::MAX)),
        _ => None,
    }
}

/// Returns the nearest value of the float type `target`.
pub(crate) fn parse_float(text: &str, target: &DataType) -> Result<f64> {
    let value = match target {
        DataType::Float32 => text.trim().parse::<f32>().map(f64::from),
        _ => text.trim().parse(),
    };
    let value = value.map_err(|_| create_input_error("double precision", text))?;
    let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
    if mantissa.contains(|digit| matches!(digit, '1'..='9')) {
        return check_range(value, [1.0]);
    }
    Ok(if value.is_nan() { value.abs() } else { value })
}

/// Computes a batch without branches. `check` then sees only the rows with an unusual result.
fn apply_checked(
    arguments: &Arguments,
    operator: impl Fn(f64, f64) -> f64,
    check: impl Fn(f64, f64, f64) -> Result<f64>,
) -> Result<ArrayRef> {
    let left = arguments.get_primitives::<Float64Type>(0)?;
    let right = arguments.get_primitives::<Float64Type>(1)?;
    let results = binary::<_, _, _, Float64Type>(&left, &right, operator)?;
    let mut has_nan = false;
    for (row, result) in results.values().iter().enumerate() {
        if !result.is_normal() && results.is_valid(row) {
            check(left.value(row), right.value(row), *result)?;
            has_nan |= result.is_nan();
        }
    }
    if has_nan {
        // The processor may set the sign of a NaN, which Arrow would then sort first.
        return arguments
            .finish(results.unary::<_, Float64Type>(|it| if it.is_nan() { it.abs() } else { it }));
    }
    arguments.finish(results)
}

fn check_overflow<const N: usize>(result: f64, operands: [f64; N]) -> Result<f64> {
    if result.is_infinite() && operands.iter().all(|operand| operand.is_finite()) {
        return Err(wrap_error(ErrorKind::NumericOverflow, "value out of range: overflow"));
    }
    Ok(result)
}

fn check_range<const N: usize>(result: f64, operands: [f64; N]) -> Result<f64> {
    if result == 0.0 && operands.iter().all(|operand| operand.is_finite() && *operand != 0.0) {
        return Err(wrap_error(ErrorKind::NumericOverflow, "value out of range: underflow"));
    }
    check_overflow(result, operands)
}
