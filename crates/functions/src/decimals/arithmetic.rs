//! Operators and rounding. Each kernel takes and returns either representation of `numeric`.

use datafusion::common::DataFusionError;

use super::digits::Digits;
use super::encoding::MAX_SCALE;
use super::rows::{Operation, apply_operation};
use super::value::{BigDecimal, Decimal};
use crate::buckets::create_bounds_error;
use crate::{Kernel, create_division_error};

/// Defines a kernel by the bodies of the methods of [`Operation`], since a closure cannot be generic.
macro_rules! define_kernel {
    ($name:literal, $count:literal, |$operands:pat_param| $result:expr $(, $find_error:expr)?) => {{
        struct Function;
        impl Operation<$count> for Function {
            #[inline(always)]
            fn compute_result<D: Digits>($operands: [Decimal<D>; $count]) -> Option<Decimal<D>> {
                $result
            }
            $(fn find_domain_error(operands: [BigDecimal; $count]) -> Option<DataFusionError> {
                $find_error(operands)
            })?
        }
        Kernel::new_null_preserving($name, apply_operation::<$count, Function>)
    }};
}

/// The cast between two representations.
pub const CONVERT: Kernel = define_kernel!("pg.numeric_convert", 1, |[value]| Some(value));
/// [`CONVERT`] from a `Decimal128` to `NUMERIC`, which cannot fail.
pub const FROM_FIXED: Kernel =
    Kernel::new_null_preserving("pg.numeric_from_fixed", CONVERT.evaluate);
/// `a + b`.
pub const ADD: Kernel = define_kernel!("pg.numeric_add", 2, |[left, right]| left.try_add(&right));
/// `a - b`.
pub const SUBTRACT: Kernel =
    define_kernel!("pg.numeric_subtract", 2, |[left, right]| left.try_add(&-right));
/// `a * b`.
pub const MULTIPLY: Kernel =
    define_kernel!("pg.numeric_multiply", 2, |[left, right]| left.try_multiply(&right));
/// `a / b`.
pub const DIVIDE: Kernel =
    define_kernel!("pg.numeric_divide", 2, |[left, right]| left.try_divide(&right), check_divisor);
/// `div(a, b)`.
pub const DIVIDE_TO_INTEGER: Kernel = define_kernel!(
    "pg.numeric_div",
    2,
    |[left, right]| Some(left.divide_with_remainder(&right)?.0),
    check_divisor
);
/// `a % b`.
pub const REMAINDER: Kernel = define_kernel!(
    "pg.numeric_mod",
    2,
    |[left, right]| Some(left.divide_with_remainder(&right)?.1),
    check_divisor
);
/// `a`, which overflows unless its magnitude is below `b`.
pub const CHECK_MAGNITUDE: Kernel =
    define_kernel!("pg.numeric_check_magnitude", 2, |[value, bound]| {
        value.clone().divide_with_remainder(&bound)?.0.is_zero().then_some(value)
    });
/// `gcd(a, b)`.
pub const GCD: Kernel = define_kernel!("pg.numeric_gcd", 2, |operands| compute_gcd(operands));
/// `lcm(a, b)`.
pub const LCM: Kernel = define_kernel!("pg.numeric_lcm", 2, |[left, right]| {
    let divisor = compute_gcd([left.clone(), right.clone()])?;
    if divisor.is_zero() {
        return Some(divisor);
    }
    let multiple = left.divide_with_remainder(&divisor)?.0.try_multiply(&right)?;
    Decimal { digits: multiple.digits.get_magnitude(), ..multiple }.round_to(divisor.scale)
});
/// `-a`.
pub const NEGATE: Kernel = define_kernel!("pg.numeric_negate", 1, |[value]| Some(-value));
/// `abs(a)`.
pub const ABSOLUTE_VALUE: Kernel = define_kernel!("pg.numeric_abs", 1, |[value]| {
    Some(Decimal { digits: value.digits.get_magnitude(), scale: value.scale })
});
/// `sign(a)`.
pub const SIGN: Kernel = define_kernel!("pg.numeric_sign", 1, |[value]| {
    Some(Decimal::from_integer(value.digits.cmp(&D::ZERO) as i128))
});
/// `floor(a)`.
pub const FLOOR: Kernel = define_kernel!("pg.numeric_floor", 1, |[value]| value.round_down());
/// `ceil(a)`.
pub const CEILING: Kernel =
    define_kernel!("pg.numeric_ceil", 1, |[value]| Some(-(-value).round_down()?));
/// `round(a, scale)`. The second argument is a decimal without fractional digits.
pub const ROUND: Kernel =
    define_kernel!("pg.numeric_round", 2, |[value, scale]| value.round_to(clamp_scale(scale)?));
/// `trunc(a, scale)`, with the arguments of [`ROUND`].
pub const TRUNCATE: Kernel = define_kernel!("pg.numeric_trunc", 2, |[value, scale]| {
    Some(value.truncate_to(clamp_scale(scale)?)?.0)
});
/// `width_bucket(value, start, end, count)`.
pub const WIDTH_BUCKET: Kernel =
    define_kernel!("pg.numeric_width_bucket", 4, |operands| find_bucket(operands), check_buckets);

fn compute_gcd<D: Digits>([mut left, mut right]: [Decimal<D>; 2]) -> Option<Decimal<D>> {
    while !right.is_zero() {
        (right, left) = (left.divide_with_remainder(&right)?.1, right);
    }
    Decimal { digits: left.digits.get_magnitude(), ..left }.try_add(&right)
}

fn check_divisor([_, divisor]: [BigDecimal; 2]) -> Option<DataFusionError> {
    divisor.is_zero().then(create_division_error)
}

#[inline]
fn clamp_scale<D: Digits>(scale: Decimal<D>) -> Option<i32> {
    Some(scale.digits.to_i128()?.clamp((-MAX_SCALE - 1).into(), MAX_SCALE.into()) as i32)
}

fn find_bucket<D: Digits>([value, start, end, count]: [Decimal<D>; 4]) -> Option<Decimal<D>> {
    let (offset, width) = (value.try_add(&-start.clone())?, end.try_add(&-start)?);
    let (offset, width) = if width.digits < D::ZERO { (-offset, -width) } else { (offset, width) };
    let passed_count = offset.try_multiply(&count)?.divide_with_remainder(&width)?.0.digits;
    let digits = match offset.digits < D::ZERO {
        _ if count.digits <= D::ZERO => return None,
        true => D::ZERO,
        false => passed_count.min(count.digits).try_add(&D::from_i128(1))?,
    };
    Some(Decimal { digits, scale: 0 })
}

fn check_buckets(operands: [BigDecimal; 4]) -> Option<DataFusionError> {
    find_bucket(operands).is_none().then(create_bounds_error)
}
