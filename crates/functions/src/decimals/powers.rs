//! Roots, logarithms and powers, computed in binary fixed point.

use std::f64::consts::{LN_10, LOG2_10, LOG10_E};
use std::sync::LazyLock;

use arrow::array::ArrayRef;
use arrow::datatypes::Decimal256Type;
use datafusion::common::{DataFusionError, Result};
use num_bigint::{BigInt, Sign};
use shoal_core::ErrorKind;

use super::digits::Digits;
use super::encoding::{MAX_DIGIT_COUNT, MAX_SCALE};
use super::rows::Operands;
use super::value::{BigDecimal, GROUP_DIGIT_COUNT, TARGET_SIGNIFICANT_DIGITS};
use super::{NUMERIC, create_overflow_error};
use crate::error::wrap_error;
use crate::{Arguments, Kernel, create_division_error};

/// `sqrt(a)`. Like the other kernels here, it returns [`NUMERIC`].
pub const SQUARE_ROOT: Kernel = Kernel::new("pg.numeric_sqrt", |arguments| {
    map_rows(arguments, |operands @ [value]| {
        if value.digits.sign() == Sign::Minus {
            return Err(create_domain_error("the square root of a negative number"));
        }
        let weight = value.get_exponent().div_euclid(GROUP_DIGIT_COUNT) * 2 + 1;
        Ok(round_square_root(value, select_scale(weight, operands)))
    })
});
/// `ln(a)`.
pub const NATURAL_LOGARITHM: Kernel = Kernel::new("pg.numeric_ln", |arguments| {
    map_rows(arguments, |operands| {
        check_positive(operands).map(|()| compute_natural_logarithm(operands))
    })
});
/// `log(base, a)`.
pub const LOGARITHM: Kernel = Kernel::new("pg.numeric_log", |arguments| {
    map_rows(arguments, |operands @ [base, _]| {
        check_positive(operands)?;
        match convert_to_integer(base) == Some(1.into()) {
            true => Err(create_division_error()),
            false => Ok(compute_logarithm(operands)),
        }
    })
});
/// `exp(a)`.
pub const EXPONENTIAL: Kernel =
    Kernel::new("pg.numeric_exp", |it| map_rows(it, |operands| Ok(compute_exponential(operands))));
/// `power(base, exponent)`.
pub const POWER: Kernel = Kernel::new("pg.numeric_power", |arguments| {
    map_rows(arguments, |operands @ [base, exponent]| match base.digits.sign() {
        Sign::NoSign if exponent.digits.sign() == Sign::Minus => {
            Err(create_domain_error("zero raised to a negative power"))
        }
        Sign::Minus if convert_to_integer(exponent).is_none() => {
            Err(create_domain_error("a negative number raised to a non-integer power"))
        }
        _ => Ok(compute_power(operands)),
    })
});
/// `factorial(a)`, for a decimal without fractional digits.
pub const FACTORIAL: Kernel = Kernel::new("pg.numeric_factorial", |arguments| {
    map_rows(arguments, |[value]| {
        let count =
            i32::try_from(&value.digits).ok().filter(|it| (0..=MAX_DIGIT_COUNT).contains(it));
        Ok(count.map(|count| BigDecimal { digits: (1..=count).product(), scale: 0 }))
    })
});

/// A longer power goes through the logarithm, which bounds its time.
const MAX_EXACT_DIGIT_COUNT: i32 = 4 * MAX_SCALE;
/// Exceeds every [`FixedPoint::fraction_bits`].
const LN_2_BITS: i64 = 768;

static LN_2: LazyLock<BigInt> = LazyLock::new(|| {
    FixedPoint { fraction_bits: LN_2_BITS }.sum_logarithm_series(2.into(), 1.into())
});

/// `compute` returns `None` for a result that is out of range.
fn map_rows<const N: usize>(
    arguments: &Arguments,
    compute: impl Fn(&[BigDecimal; N]) -> Result<Option<BigDecimal>>,
) -> Result<ArrayRef> {
    let (operands, create_error) = (Operands::new(arguments)?, || create_overflow_error(&NUMERIC));
    arguments.finish(operands.map_rows::<Decimal256Type>(|row| {
        let result = compute(&operands.get_row(row).ok_or_else(create_error)?)?;
        result.and_then(|it| it.encode_bits()).ok_or_else(create_error)
    })?)
}

/// `scale` must be at least that of `value`.
pub(super) fn round_square_root(value: &BigDecimal, scale: i32) -> Option<BigDecimal> {
    let digits = value.round_to(2 * (scale + 1))?.digits.sqrt();
    BigDecimal { digits, scale: scale + 1 }.round_to(scale)
}

fn compute_natural_logarithm(operands @ [value]: &[BigDecimal; 1]) -> Option<BigDecimal> {
    let (format, scale) = FixedPoint::for_result(estimate_logarithm_weight(value)?, operands);
    round_fraction(format.compute_logarithm(value)?, format.create_one(), scale)
}

fn compute_logarithm(operands @ [base, value]: &[BigDecimal; 2]) -> Option<BigDecimal> {
    let weight = estimate_logarithm_weight(value)? - estimate_logarithm_weight(base)?;
    let (format, scale) = FixedPoint::for_result(weight, operands);
    round_fraction(format.compute_logarithm(value)?, format.compute_logarithm(base)?, scale)
}

fn compute_exponential(operands @ [value]: &[BigDecimal; 1]) -> Option<BigDecimal> {
    let weight = clamp_weight(convert_to_float(value) * LOG10_E)?;
    let (format, scale) = FixedPoint::for_result(weight, operands);
    format.round_exponential(format.create_one(), value, scale)
}

fn compute_power(operands @ [base, exponent]: &[BigDecimal; 2]) -> Option<BigDecimal> {
    if base.is_zero() {
        return BigDecimal::from_integer(exponent.is_zero().into())
            .round_to(select_scale(0, operands));
    }
    let magnitude = BigDecimal { digits: base.digits.get_magnitude(), scale: base.scale };
    let weight = clamp_weight(estimate_log10(&magnitude)? * convert_to_float(exponent))?;
    let (format, scale) = FixedPoint::for_result(weight, operands);
    let integer = convert_to_integer(exponent);
    let max_count = MAX_EXACT_DIGIT_COUNT / base.digits.count_digits().max(base.scale);
    let power = match integer.as_ref().and_then(|it| i32::try_from(it.magnitude()).ok()) {
        Some(count) if count <= max_count => {
            let digits = magnitude.digits.pow(count as u32);
            let power = BigDecimal { digits, scale: base.scale * count };
            match exponent.digits.sign() {
                Sign::Minus => BigDecimal::from_integer(1).divide_to_scale(&power, scale),
                _ => power.round_to(scale),
            }
        }
        _ => format.round_exponential(format.compute_logarithm(&magnitude)?, exponent, scale),
    }?;
    let is_negative = base.digits.sign() == Sign::Minus && integer.is_some_and(|it| it.bit(0));
    Some(if is_negative { -power } else { power })
}

/// A format in which the integer `n` stands for `n / 2^fraction_bits`.
#[derive(Clone, Copy)]
struct FixedPoint {
    fraction_bits: i64,
}

impl FixedPoint {
    /// Returns a format that is precise enough for a result of about `10^weight`, and its scale.
    fn for_result(weight: i32, operands: &[BigDecimal]) -> (Self, i32) {
        let scale = select_scale(weight, operands);
        // The logarithm of an operand near 1 starts with as many zeros as the operand has digits.
        let operand_digits = operands.iter().map(|it| it.digits.count_digits()).fold(0, i32::max);
        let digit_counts = [operand_digits, weight + scale].map(|it| it.clamp(0, MAX_DIGIT_COUNT));
        (Self { fraction_bits: 96 + 4 * i64::from(digit_counts[0] + digit_counts[1]) }, scale)
    }

    fn create_one(self) -> BigInt {
        BigInt::from(1) << self.fraction_bits
    }

    fn get_ln_2(self) -> BigInt {
        &*LN_2 >> (LN_2_BITS - self.fraction_bits)
    }

    /// Rounds `e^(logarithm * factor)` to `scale`.
    fn round_exponential(
        self,
        logarithm: BigInt,
        factor: &BigDecimal,
        scale: i32,
    ) -> Option<BigDecimal> {
        let exponent = logarithm * &factor.digits / BigInt::get_power_of_ten(factor.scale as u32)?;
        let (doubling_count, remainder) = exponent.divide_with_remainder(&self.get_ln_2());
        // Beyond this, the result overflows or is rounded to zero.
        let limit = BigInt::from(4 * MAX_SCALE);
        let shift = i64::try_from(doubling_count.clamp(-&limit, limit)).ok()?;
        let (mut sum, mut term, mut index) = (BigInt::ZERO, self.create_one(), 0_u32);
        while term.sign() != Sign::NoSign {
            sum += &term;
            index += 1;
            term = ((term * &remainder) >> self.fraction_bits) / index;
        }
        round_fraction(sum << shift.max(0), self.create_one() << (-shift).max(0), scale)
    }

    fn compute_logarithm(self, value: &BigDecimal) -> Option<BigInt> {
        let shift = (estimate_log10(value)? * LOG2_10).round() as i64;
        let divisor = BigInt::get_power_of_ten(value.scale as u32)? << shift.max(0);
        let series = self.sum_logarithm_series(&value.digits << (-shift).max(0), divisor);
        Some(series + self.get_ln_2() * shift)
    }

    /// Returns `ln(a / b)` as `2 atanh((a - b) / (a + b))`, which converges fast near `a = b`.
    fn sum_logarithm_series(self, dividend: BigInt, divisor: BigInt) -> BigInt {
        let ratio = ((&dividend - &divisor) << self.fraction_bits) / (dividend + divisor);
        let (sign, mut power) = ratio.into_parts();
        let square = (&power * &power) >> self.fraction_bits;
        let (mut sum, mut exponent) = (power.clone(), 1_u32);
        while power.bits() > 0 {
            power = (power * &square) >> self.fraction_bits;
            exponent += 2;
            sum += &power / exponent;
        }
        BigInt::from_biguint(sign, sum << 1)
    }
}

fn round_fraction(dividend: BigInt, divisor: BigInt, scale: i32) -> Option<BigDecimal> {
    let [dividend, divisor] = [dividend, divisor].map(|digits| BigDecimal { digits, scale: 0 });
    dividend.divide_to_scale(&divisor, scale)
}

/// Returns PostgreSQL's estimate of the decimal exponent of `ln(value)`.
fn estimate_logarithm_weight(value: &BigDecimal) -> Option<i32> {
    let difference = value.try_add(&BigDecimal::from_integer(-1))?;
    Some(match convert_to_float(&difference).abs() <= 0.1 {
        true => difference.get_exponent(),
        false => (estimate_log10(value)? * LN_10).abs().log10() as i32,
    })
}

/// `value` is positive. It may be outside the range of a float, or nearer to 1 than any float.
fn estimate_log10(value: &BigDecimal) -> Option<f64> {
    let difference = value.try_add(&BigDecimal::from_integer(-1))?;
    if difference.get_exponent() < -8 {
        return Some(convert_to_float(&difference) * LOG10_E);
    }
    let exponent = value.get_exponent();
    let mantissa = BigDecimal { digits: value.digits.clone(), scale: value.scale + exponent };
    Some(convert_to_float(&mantissa).log10() + f64::from(exponent))
}

/// Returns `None` if a result of about `10^weight` overflows.
fn clamp_weight(weight: f64) -> Option<i32> {
    Some((weight as i32).max(-2 * MAX_SCALE)).filter(|weight| *weight <= MAX_SCALE)
}

/// Returns the scale that PostgreSQL gives a result of about `10^weight`.
fn select_scale(weight: i32, operands: &[BigDecimal]) -> i32 {
    let scales = operands.iter().map(|operand| operand.scale);
    scales.fold(TARGET_SIGNIFICANT_DIGITS - weight, i32::max).clamp(0, MAX_SCALE)
}

fn convert_to_float(value: &BigDecimal) -> f64 {
    format!("{}e{}", value.digits, -value.scale).parse().expect("the text is a float literal")
}

/// Returns `None` if `value` has a fraction.
fn convert_to_integer(value: &BigDecimal) -> Option<BigInt> {
    let (integer, fraction) = value.truncate_to(0)?;
    (fraction == BigInt::ZERO).then_some(integer.digits)
}

fn check_positive(operands: &[BigDecimal]) -> Result<()> {
    if operands.iter().any(|operand| operand.digits.sign() != Sign::Plus) {
        let message = "the logarithm of zero or a negative number is undefined";
        return Err(wrap_error(ErrorKind::InvalidLogarithm, message));
    }
    Ok(())
}

fn create_domain_error(subject: &str) -> DataFusionError {
    wrap_error(ErrorKind::InvalidPower, format!("{subject} is undefined"))
}
