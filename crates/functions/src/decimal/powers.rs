//! Roots, logarithms and powers, computed in binary fixed point with [`FRACTION_BITS`].

use std::f64::consts::LOG10_E;
use std::sync::LazyLock;

use datafusion::common::{DataFusionError, Result};
use num_bigint::{BigInt, Sign};
use shoal_core::ErrorKind;

use super::{Decimal, Format, Operation, TARGET_SIGNIFICANT_DIGITS, append_zeros, map_rows};
use crate::error::wrap_error;
use crate::numeric::rescale;
use crate::{Kernel, create_division_error};

/// `sqrt`.
pub const SQUARE_ROOT: Operation<1> = Operation {
    kernel: Kernel::new("pg.decimal_sqrt", |it| map_rows(it, compute_square_root)),
    compute: compute_square_root,
};
/// `ln`.
pub const NATURAL_LOGARITHM: Operation<1> = Operation {
    kernel: Kernel::new("pg.decimal_ln", |it| map_rows(it, compute_natural_logarithm)),
    compute: compute_natural_logarithm,
};
/// The base comes first.
pub const LOGARITHM: Operation<2> = Operation {
    kernel: Kernel::new("pg.decimal_log", |it| map_rows(it, compute_logarithm)),
    compute: compute_logarithm,
};
/// `exp`.
pub const EXPONENTIAL: Operation<1> = Operation {
    kernel: Kernel::new("pg.decimal_exp", |it| map_rows(it, compute_exponential)),
    compute: compute_exponential,
};
/// `power`.
pub const POWER: Operation<2> = Operation {
    kernel: Kernel::new("pg.decimal_power", |it| map_rows(it, compute_power)),
    compute: compute_power,
};

/// The logarithm of `1 + 1e-38` must still have 38 correct digits.
const FRACTION_BITS: i64 = 288;
/// Larger integer exponents go through the logarithm, which bounds the time of one power.
const MAX_EXACT_EXPONENT: u32 = 128;
/// Beyond `10^±this`, a power is out of the range of every decimal type.
const MAX_DECIMAL_EXPONENT: f64 = 50.0;

fn compute_square_root([value]: [Decimal; 1], format: Format) -> Result<Decimal> {
    if value.digits < 0 {
        return Err(create_domain_error("the square root of a negative number"));
    }
    let weight = get_exponent(value).div_euclid(4) * 2 + 1;
    let scale = select_scale(weight, [value]);
    round_square_root(value.digits.into(), value.scale, scale, format)
}

/// Rounds the root of `digits / 10^digit_scale` to `scale`, which is at least `digit_scale`.
pub(super) fn round_square_root(
    digits: BigInt,
    digit_scale: i32,
    scale: i32,
    format: Format,
) -> Result<Decimal> {
    let root = append_zeros(digits, 2 * (scale + 1) - digit_scale).sqrt();
    format.round_fraction(root, scale + 1, 1.into(), scale)
}

fn compute_natural_logarithm([value]: [Decimal; 1], format: Format) -> Result<Decimal> {
    let logarithm = approximate_logarithm(value)?;
    let scale = select_scale(estimate_logarithm_weight(value), [value]);
    format.round_fraction(logarithm, 0, create_one(), scale)
}

fn compute_logarithm([base, value]: [Decimal; 2], format: Format) -> Result<Decimal> {
    let (dividend, divisor) = (approximate_logarithm(value)?, approximate_logarithm(base)?);
    if divisor.sign() == Sign::NoSign {
        return Err(create_division_error());
    }
    let weight = estimate_logarithm_weight(value) - estimate_logarithm_weight(base);
    format.round_fraction(dividend, 0, divisor, select_scale(weight, [base, value]))
}

fn compute_exponential([value]: [Decimal; 1], format: Format) -> Result<Decimal> {
    let exponent = multiply_by_decimal(create_one(), value);
    round_exponential(exponent, value.to_f64() * LOG10_E, [value], format)
}

fn compute_power(operands @ [base, exponent]: [Decimal; 2], format: Format) -> Result<Decimal> {
    let integer = rescale(exponent.digits, -exponent.scale)
        .filter(|integer| rescale(*integer, exponent.scale) == Some(exponent.digits));
    if base.digits == 0 && exponent.digits < 0 {
        return Err(create_domain_error("zero raised to a negative power"));
    } else if base.digits == 0 {
        let power = Decimal { digits: (exponent.digits == 0).into(), scale: 0 };
        return format.round_quotient(power, 1, select_scale(0, operands));
    } else if base.digits < 0 && integer.is_none() {
        return Err(create_domain_error("a negative number raised to a non-integer power"));
    }
    let magnitude = Decimal { digits: base.digits.abs(), ..base };
    let weight = magnitude.to_f64().log10() * exponent.to_f64();
    let power = match integer.and_then(|integer| u32::try_from(integer.unsigned_abs()).ok()) {
        Some(count @ ..=MAX_EXACT_EXPONENT) if weight.abs() < MAX_DECIMAL_EXPONENT => {
            let digits = BigInt::from(magnitude.digits).pow(count);
            let (digit_scale, scale) =
                (base.scale * count as i32, select_scale(weight as i32, operands));
            if exponent.digits < 0 {
                format.round_fraction(1.into(), -digit_scale, digits, scale)
            } else {
                format.round_fraction(digits, digit_scale, 1.into(), scale)
            }
        }
        _ => {
            let logarithm = multiply_by_decimal(approximate_logarithm(magnitude)?, exponent);
            round_exponential(logarithm, weight, operands, format)
        }
    }?;
    let is_negative = base.digits < 0 && integer.is_some_and(|integer| integer % 2 != 0);
    Ok(Decimal { digits: if is_negative { -power.digits } else { power.digits }, ..power })
}

/// Rounds `e^exponent`, which is about `10^weight`.
fn round_exponential<const N: usize>(
    exponent: BigInt,
    weight: f64,
    operands: [Decimal; N],
    format: Format,
) -> Result<Decimal> {
    let doubling_count = (&exponent / &*LN_2).clamp((-FRACTION_BITS).into(), FRACTION_BITS.into());
    let doubling_count = i64::try_from(doubling_count).expect("the count is clamped");
    let remainder = exponent % &*LN_2;
    let (mut sum, mut term, mut index) = (BigInt::ZERO, create_one(), 0_u32);
    while term.sign() != Sign::NoSign {
        sum += &term;
        index += 1;
        term = ((term * &remainder) >> FRACTION_BITS) / index;
    }
    let weight = weight.clamp(-MAX_DECIMAL_EXPONENT, MAX_DECIMAL_EXPONENT) as i32;
    let divisor = BigInt::from(1) << (FRACTION_BITS - doubling_count);
    format.round_fraction(sum, 0, divisor, select_scale(weight, operands))
}

static LN_2: LazyLock<BigInt> = LazyLock::new(|| sum_logarithm_series(2.into(), 1.into()));

fn approximate_logarithm(value: Decimal) -> Result<BigInt> {
    if value.digits <= 0 {
        let message = "the logarithm of zero or a negative number is undefined";
        return Err(wrap_error(ErrorKind::InvalidLogarithm, message));
    }
    let (dividend, divisor) = (BigInt::from(value.digits), append_zeros(1.into(), value.scale));
    let doubling_count = value.to_f64().log2().round() as i64;
    let (dividend, divisor) =
        (dividend << (-doubling_count).max(0), divisor << doubling_count.max(0));
    Ok(sum_logarithm_series(dividend, divisor) + &*LN_2 * doubling_count)
}

/// Returns `ln(a / b)` as `2 atanh((a - b) / (a + b))`, which converges fast near `a = b`.
fn sum_logarithm_series(dividend: BigInt, divisor: BigInt) -> BigInt {
    let ratio = ((&dividend - &divisor) << FRACTION_BITS) / (dividend + divisor);
    let (sign, mut power) = ratio.into_parts();
    let square = (&power * &power) >> FRACTION_BITS;
    let (mut sum, mut exponent) = (power.clone(), 1_u32);
    while power.bits() > 0 {
        power = (power * &square) >> FRACTION_BITS;
        exponent += 2;
        sum += &power / exponent;
    }
    BigInt::from_biguint(sign, sum << 1)
}

/// Returns PostgreSQL's estimate of the decimal exponent of `ln(value)`.
fn estimate_logarithm_weight(value: Decimal) -> i32 {
    match rescale(1, value.scale).map(|one| (value.digits - one, one)) {
        Some((digits, one)) if digits.abs() <= one / 10 => {
            get_exponent(Decimal { digits, ..value })
        }
        _ => value.to_f64().ln().abs().log10() as i32,
    }
}

/// Returns the exponent of `value` in scientific notation.
fn get_exponent(value: Decimal) -> i32 {
    value.digits.unsigned_abs().checked_ilog10().map_or(0, |it| it as i32 - value.scale)
}

/// Returns the scale that PostgreSQL gives a result of about `10^weight`.
fn select_scale<const N: usize>(weight: i32, operands: [Decimal; N]) -> i32 {
    let scales = operands.into_iter().map(|operand| operand.scale);
    scales.fold((TARGET_SIGNIFICANT_DIGITS - weight).max(0), i32::max)
}

fn multiply_by_decimal(value: BigInt, factor: Decimal) -> BigInt {
    value * factor.digits / append_zeros(1.into(), factor.scale)
}

fn create_one() -> BigInt {
    BigInt::from(1) << FRACTION_BITS
}

fn create_domain_error(subject: &str) -> DataFusionError {
    wrap_error(ErrorKind::InvalidPower, format!("{subject} is undefined"))
}
