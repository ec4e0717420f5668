//! Variance and standard deviation from exact sums.

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::{Decimal128Type, Decimal256Type, Int64Type, i256};
use datafusion::common::Result;
use num_bigint::{BigInt, Sign};

use super::arithmetic::select_quotient_scale;
use super::powers::round_square_root;
use super::{Decimal, Format, append_zeros, collect_results, divide_big_rounding};
use crate::{Arguments, Kernel, create_range_error};

/// `(numeric) -> Decimal256`: `2d² + d` for the digits `d`. Unlike `d²`, it is distinct for
/// distinct values, so a `DISTINCT` aggregate can sum it.
pub const ENCODE_SQUARE: Kernel = Kernel::new("pg.encode_square", |arguments| {
    let values = arguments.get_primitives::<Decimal128Type>(0)?;
    arguments.finish(values.try_unary::<_, Decimal256Type, _>(|digits| {
        if digits.abs() >= MAX_SQUARED_DIGITS {
            return Err(create_range_error("the argument of a numeric variance is"));
        }
        Ok(i256::from_i128(digits).wrapping_mul(i256::from_i128(2 * digits + 1)))
    })?)
});
/// `(literal underflow policy, count, sum, sum of encoded squares, literal aggregate name,
/// literal scale mode) -> numeric`.
pub const VARIANCE: Kernel = Kernel::new("pg.decimal_variance", compute_variances);

/// The scale mode for values that in PostgreSQL have no trailing zeros, as after a cast of a float.
pub const TRIM_SCALE: &str = "trim";

/// Below this, 256 bits hold the sum of 10^12 encoded squares.
const MAX_SQUARED_DIGITS: i128 = 10_i128.pow(32);

fn compute_variances(arguments: &Arguments) -> Result<ArrayRef> {
    let counts = arguments.get_primitives::<Int64Type>(1)?;
    let sums = arguments.get_primitives::<Decimal128Type>(2)?;
    let encoded_sums = arguments.get_primitives::<Decimal256Type>(3)?;
    let (format, name) = (Format::from_arguments(arguments), arguments.get_literal(4));
    let (is_root, correction) = (name.starts_with("stddev"), i64::from(!name.ends_with("_pop")));
    let trims_scale = arguments.get_literal(5) == TRIM_SCALE;
    let compute_row = |row, format: Format| {
        let (count, mut sum) = (i128::from(counts.value(row)), BigInt::from(sums.value(row)));
        let encoded_sum = BigInt::from_signed_bytes_le(&encoded_sums.value(row).to_le_bytes());
        let (mut squares, mut square_scale): (BigInt, _) =
            ((encoded_sum - &sum) / 2, 2 * i32::from(sums.scale()));
        let is_multiple = |value: &BigInt, factor: u32| (value % factor).sign() == Sign::NoSign;
        while trims_scale && square_scale > 0 && is_multiple(&sum, 10) && is_multiple(&squares, 100)
        {
            (sum, squares, square_scale) = (sum / 10, squares / 100, square_scale - 2);
        }
        let dividend: BigInt = squares * count - &sum * &sum;
        if dividend.sign() == Sign::NoSign {
            return Ok(Decimal { digits: 0, scale: 0 });
        }
        let divisor = Decimal { digits: count * (count - i128::from(correction)), scale: 0 };
        let scale = select_quotient_scale(truncate_digits(&dividend, square_scale), divisor);
        let (scale, divisor) = (scale.max(square_scale), BigInt::from(divisor.digits));
        if is_root {
            let dividend = append_zeros(dividend, scale - square_scale);
            round_square_root(divide_big_rounding(&dividend, &divisor), scale, scale, format)
        } else {
            format.round_fraction(dividend, square_scale, divisor, scale)
        }
    };
    let compute_result = |row| format.compute_fitting(arguments, |it| compute_row(row, it));
    let results = (0..counts.len()).map(|row| {
        (sums.is_valid(row) && counts.value(row) > correction)
            .then(|| compute_result(row))
            .transpose()
    });
    collect_results(arguments, results)
}

/// Drops trailing digits until the others fit in 128 bits.
fn truncate_digits(digits: &BigInt, scale: i32) -> Decimal {
    match i128::try_from(digits) {
        Ok(digits) => Decimal { digits, scale },
        Err(_) => truncate_digits(&(digits / 10), scale - 1),
    }
}
