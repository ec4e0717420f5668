//! The `numeric` operations whose result has a scale that depends on the values.
//!
//! Each rounds to the scale that PostgreSQL selects for its operands. A column has one scale, so a
//! result that PostgreSQL gives more fractional digits is rounded to that one, and is an error if
//! fewer than [`MIN_SIGNIFICANT_DIGITS`] remain.

mod arithmetic;
mod powers;
mod scaled;
mod variance;

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, StringViewArray};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Decimal128Type, DecimalType};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use num_bigint::{BigInt, Sign};
use shoal_core::ErrorKind;

pub use self::arithmetic::{ADD, DIVIDE, FROM_FLOAT, FROM_TEXT, MULTIPLY, SUBTRACT};
pub use self::powers::{EXPONENTIAL, LOGARITHM, NATURAL_LOGARITHM, POWER, SQUARE_ROOT};
use self::scaled::{DecimalColumn, collect_scaled_values, narrow_extended_value};
pub use self::scaled::{
    ESTIMATE_SCALE, GET_SCALE, PACK_SCALE, PACKED_TYPE, SET_SCALE, TRIM_ZEROS, UNPACK_SCALE,
    create_scaled_type,
};
pub use self::variance::{ENCODE_SQUARE, TRIM_SCALE, VARIANCE};
use super::numeric::{divide_rounding, fit_decimal, rescale};
use super::{Arguments, Kernel};
use crate::error::wrap_error;

/// Starts the name of each kernel whose first argument is a literal underflow policy.
pub const NAME_PREFIX: &str = "pg.decimal_";
/// The policy under which a result must keep [`MIN_SIGNIFICANT_DIGITS`].
pub const REFUSE_UNDERFLOW: &str = "checked";
/// The policy for a result that the query rounds further.
pub const ALLOW_UNDERFLOW: &str = "unchecked";
/// Ends the policy of a result that keeps PostgreSQL's scale even if its column's is less.
pub const EXTENDED_SUFFIX: &str = " extended";

/// The kernels whose operands may be [scaled values](scaled).
pub const OPERATIONS: &[Kernel] = &[
    ADD.kernel,
    DIVIDE.kernel,
    EXPONENTIAL.kernel,
    LOGARITHM.kernel,
    MULTIPLY.kernel,
    NATURAL_LOGARITHM.kernel,
    POWER.kernel,
    SQUARE_ROOT.kernel,
    SUBTRACT.kernel,
];

/// The lesser of the scales that a column of inexact results has.
const NARROW_TEXT_SCALE: i32 = 19;
const MIN_SIGNIFICANT_DIGITS: u32 = 9;
/// PostgreSQL selects scales that give an inexact result at least this many digits.
pub const TARGET_SIGNIFICANT_DIGITS: i32 = 16;

/// `(numeric) -> text` for a result that has lost its own scale. Most quotients have 16 digits.
pub const FORMAT_INEXACT: Kernel = Kernel::new("pg.inexact_to_text", |arguments| {
    let values = arguments.get_primitives::<Decimal128Type>(0)?;
    let trim = |digits| {
        let value = Decimal { digits, scale: values.scale().into() };
        Some(value.trim_zeros(TARGET_SIGNIFICANT_DIGITS))
            .filter(|it| it.scale == TARGET_SIGNIFICANT_DIGITS)
            .unwrap_or(value)
    };
    collect_results(arguments, values.iter().map(|digits| Ok(digits.map(trim))))
});

/// A function of `N` decimals.
#[derive(Clone, Copy)]
pub struct Operation<const N: usize> {
    /// `(literal underflow policy, numeric…) -> numeric`.
    pub kernel: Kernel,
    compute: fn([Decimal; N], Format) -> Result<Decimal>,
}

impl<const N: usize> Operation<N> {
    /// Returns the result with PostgreSQL's own scale, unless it is NULL or an error.
    pub fn evaluate_constants(&self, operands: [&ScalarValue; N]) -> Option<ScalarValue> {
        let operands = operands.iter().map(|operand| match **operand {
            ScalarValue::Decimal128(digits, _, scale) => {
                Some(Decimal { digits: digits?, scale: scale.into() })
            }
            _ => None,
        });
        let operands = operands.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let format = Format {
            max_scale: DECIMAL128_MAX_PRECISION.into(),
            allows_underflow: false,
            is_extended: false,
        };
        let Decimal { digits, scale } = (self.compute)(operands, format).ok()?;
        let (digits, precision, scale) = fit_decimal(digits, scale)?;
        Some(ScalarValue::Decimal128(Some(digits), precision, scale))
    }
}

/// The number `digits / 10^scale`.
#[derive(Clone, Copy)]
struct Decimal {
    digits: i128,
    scale: i32,
}

impl Decimal {
    fn format_digits(self) -> String {
        let (sign, scale) = (if self.digits < 0 { "-" } else { "" }, self.scale.max(0) as usize);
        let zeros = "0".repeat((-self.scale).max(0) as usize * usize::from(self.digits != 0));
        let digits = format!("{:01$}{zeros}", self.digits.unsigned_abs(), scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        format!("{sign}{whole}{}{fraction}", if scale > 0 { "." } else { "" })
    }

    fn trim_zeros(mut self, min_scale: i32) -> Self {
        while self.scale > min_scale && self.digits % 10 == 0 {
            self = Self { digits: self.digits / 10, scale: self.scale - 1 };
        }
        self
    }

    fn to_f64(self) -> f64 {
        self.digits as f64 / 10_f64.powi(self.scale)
    }
}

/// What the type of a result can hold.
#[derive(Clone, Copy)]
struct Format {
    max_scale: i32,
    allows_underflow: bool,
    /// Whether the policy has [`EXTENDED_SUFFIX`].
    is_extended: bool,
}

impl Format {
    fn from_arguments(arguments: &Arguments) -> Self {
        Self {
            max_scale: match *arguments.return_type {
                DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => scale.into(),
                _ => DECIMAL128_MAX_PRECISION.into(),
            },
            allows_underflow: arguments.get_literal(0).starts_with(ALLOW_UNDERFLOW),
            is_extended: arguments.get_literal(0).ends_with(EXTENDED_SUFFIX),
        }
    }

    /// Calls `compute`. Text or an extended result that would need over 38 digits at PostgreSQL's
    /// scale gets a column's.
    fn compute_fitting(
        self,
        arguments: &Arguments,
        compute: impl Fn(Self) -> Result<Decimal>,
    ) -> Result<Decimal> {
        if self.is_extended
            && let Ok(value) = compute(Self { max_scale: DECIMAL128_MAX_PRECISION.into(), ..self })
        {
            return Ok(value);
        }
        match compute(self) {
            Err(_) if arguments.return_type.is_string() => {
                compute(Self { max_scale: NARROW_TEXT_SCALE, ..self })
            }
            result => result,
        }
    }

    /// Rounds `dividend / divisor` to `scale`, or to the format's if that is less.
    fn round_quotient(self, dividend: Decimal, divisor: i128, scale: i32) -> Result<Decimal> {
        let exponent = scale.min(self.max_scale) - dividend.scale;
        match (rescale(dividend.digits, exponent.max(0)), rescale(divisor, (-exponent).max(0))) {
            (Some(dividend), Some(divisor)) => {
                let digits = divide_rounding(dividend, divisor);
                self.check_underflow(digits, scale, || dividend % divisor == 0)
            }
            _ => self.round_fraction(dividend.digits.into(), dividend.scale, divisor.into(), scale),
        }
    }

    /// As [`Self::round_quotient`], for operands of any size.
    fn round_fraction(
        self,
        dividend: BigInt,
        dividend_scale: i32,
        divisor: BigInt,
        scale: i32,
    ) -> Result<Decimal> {
        let exponent = scale.min(self.max_scale) - dividend_scale;
        let (dividend, divisor) =
            (append_zeros(dividend, exponent), append_zeros(divisor, -exponent));
        let digits = i128::try_from(divide_big_rounding(&dividend, &divisor));
        let digits = digits.map_err(|_| self.create_overflow_error())?;
        self.check_underflow(digits, scale, || (dividend % divisor).sign() == Sign::NoSign)
    }

    fn check_underflow(
        self,
        digits: i128,
        scale: i32,
        is_exact: impl FnOnce() -> bool,
    ) -> Result<Decimal> {
        let is_short = digits.unsigned_abs() < 10_u128.pow(MIN_SIGNIFICANT_DIGITS - 1);
        if is_short && scale > self.max_scale && !self.allows_underflow && !is_exact() {
            let message = format!(
                "numeric underflow: a result has fewer than {MIN_SIGNIFICANT_DIGITS} significant \
                 digits at scale {}; round it, or compute in float8",
                self.max_scale
            );
            return Err(wrap_error(ErrorKind::NumericOverflow, message));
        }
        Ok(Decimal { digits, scale: scale.min(self.max_scale) })
    }

    /// Returns the digits of `value` at the format's scale.
    fn widen_digits(self, value: Decimal) -> Result<i128> {
        rescale(value.digits, self.max_scale - value.scale)
            .filter(|it| Decimal128Type::is_valid_decimal_precision(*it, DECIMAL128_MAX_PRECISION))
            .ok_or_else(|| self.create_overflow_error())
    }

    fn create_overflow_error(self) -> DataFusionError {
        let digit_count = i32::from(DECIMAL128_MAX_PRECISION) - self.max_scale;
        let message = format!(
            "numeric overflow: a result has over {digit_count} integer digits; compute in float8"
        );
        wrap_error(ErrorKind::NumericOverflow, message)
    }
}

/// Applies `compute` to each row in which none of the `N` operands is NULL.
fn map_rows<const N: usize>(
    arguments: &Arguments,
    compute: impl Fn([Decimal; N], Format) -> Result<Decimal>,
) -> Result<ArrayRef> {
    let format = Format::from_arguments(arguments);
    let columns = (1..=N).map(|index| DecimalColumn::from_argument(arguments, index));
    let columns = columns.collect::<Result<Vec<_>>>()?;
    let compute_row = |row| {
        let operands = std::array::from_fn(|index| columns[index].get_value(row));
        format.compute_fitting(arguments, |format| compute(operands, format))
    };
    let results = (0..arguments.row_count).map(|row| {
        columns.iter().all(|column| column.is_valid(row)).then(|| compute_row(row)).transpose()
    });
    collect_results(arguments, results)
}

/// Returns decimals, or text or scaled values with each result's own scale if that is the return type.
fn collect_results(
    arguments: &Arguments,
    results: impl Iterator<Item = Result<Option<Decimal>>>,
) -> Result<ArrayRef> {
    if arguments.return_type.is_string() {
        let texts = results.map(|result| Ok(result?.map(Decimal::format_digits)));
        return Ok(Arc::new(texts.collect::<Result<StringViewArray>>()?));
    } else if let DataType::Decimal256(..) = arguments.return_type {
        return collect_scaled_values(arguments, results);
    }
    let format = Format::from_arguments(arguments);
    let convert = |value| match format.is_extended {
        true => format.widen_digits(narrow_extended_value(value, format)),
        false => format.widen_digits(value),
    };
    let digits = results.map(|result| result?.map(convert).transpose());
    arguments.finish(digits.collect::<Result<Decimal128Array>>()?)
}

/// Multiplies `value` by `10^count`, unless `count` is negative.
fn append_zeros(value: BigInt, count: i32) -> BigInt {
    if count > 0 { value * BigInt::from(10).pow(count as u32) } else { value }
}

/// Rounds halves away from zero.
fn divide_big_rounding(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let magnitude = (dividend.magnitude() + (divisor.magnitude() >> 1)) / divisor.magnitude();
    BigInt::from_biguint(dividend.sign() * divisor.sign(), magnitude)
}
