//! Arithmetic and the functions of numbers. A float operation gives NaN or infinity, and never fails.

use arrow::array::ArrayRef;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, i256};
use datafusion::common::Result;

use super::value::Value;
use super::{create_argument_error, expect_count};
use crate::floats::clear_nan_sign;
use crate::numeric::rescale;
use crate::{Arguments, Kernel, create_division_error, create_range_error};

const EARTH_RADIUS_KM: f64 = 6371.01;

pub(super) const KERNELS: &[Kernel] = &[
    Kernel::new("pg.trino_float", compute_float),
    Kernel::new("pg.trino_divide", divide_decimals),
    // `(double) -> integer type`.
    Kernel::new("pg.trino_round_to_integer", |arguments| {
        let round = |value: f64| match value.round() {
            rounded if rounded.abs() <= i64::MAX as f64 => Ok(rounded as i64),
            _ => Err(create_range_error("bigint")),
        };
        let integers = arguments
            .get_primitives::<Float64Type>(0)?
            .try_unary::<_, arrow::datatypes::Int64Type, _>(round)?;
        arguments.finish(integers)
    }),
    define_kernel!("round", |[value, digit_count]| round_exactly(
        value,
        digit_count.as_integer(),
        rescale
    )?),
    define_kernel!("truncate", |[value, digit_count]| round_exactly(
        value,
        digit_count.as_integer(),
        |digits, exponent| {
            Some(10_i128.checked_pow(exponent.unsigned_abs()).map_or(0, |power| digits / power))
        }
    )?),
    define_kernel!("width_bucket", |[value, first, last, count]| {
        let [value, first, last] = [value, first, last].map(Value::as_float);
        let count = expect_count(count, "bucketCount", 1)? as i64;
        if value.is_nan() || !(first - last).is_finite() || first == last {
            return Err(create_argument_error(
                "width_bucket needs a number, and two finite bounds that differ",
            ));
        }
        let (lower, upper) = (first.min(last), first.max(last));
        let bucket = match value {
            _ if value < lower => 0,
            _ if value >= upper => count.saturating_add(1),
            _ => (count as f64 * (value - lower) / (upper - lower) + 1.0) as i64,
        };
        if first > last { count - bucket + 1 } else { bucket }
    }),
    define_kernel!("find_bucket", |[value, bounds]| bounds
        .as_list()
        .partition_point(|it| it <= value)),
    define_kernel!("to_base", |[value, radix]| num_bigint::BigInt::from(value.as_integer())
        .to_str_radix(expect_radix(radix)?)),
    define_kernel!("from_base", |[text, radix]| i64::from_str_radix(
        text.as_text(),
        expect_radix(radix)?
    )
    .map_err(|error| create_argument_error(format!(
        "cannot parse {:?}: {error}",
        text.as_text()
    )))?),
    define_kernel!("bit_count", |[value, bit_count]| {
        let shift = 64_usize.saturating_sub(expect_count(bit_count, "bits", 2)?);
        if value.as_integer() << shift >> shift != value.as_integer() {
            return Err(create_argument_error(format!("{} has too many bits", value.as_integer())));
        }
        i64::from((value.as_integer() << shift).count_ones())
    }),
    // `(value, shift, direction, bit count of the type)`.
    define_kernel!("shift", |[value, shift, direction, bit_count]| {
        let (shift, unused) =
            (expect_count(shift, "shift", 0)?.min(64) as u32, 64 - bit_count.as_integer());
        let aligned = value.as_integer() << unused;
        (match direction.as_text() {
            "left" => aligned.unbounded_shl(shift),
            "right" => (aligned as u64).unbounded_shr(shift) as i64,
            _ => aligned.unbounded_shr(shift),
        }) >> unused
    }),
    define_kernel!("great_circle_distance", |[
        latitude,
        longitude,
        other_latitude,
        other_longitude,
    ]| {
        let degrees = [latitude, other_latitude, longitude, other_longitude].map(Value::as_float);
        if !degrees.iter().zip([90.0, 90.0, 180.0, 180.0]).all(|(it, limit)| it.abs() <= limit) {
            return Err(create_argument_error(
                "a latitude must be within 90 degrees, and a longitude within 180",
            ));
        }
        let [first, second, start, end] = degrees.map(f64::to_radians);
        let (longitude_sine, longitude_cosine) = (start - end).sin_cos();
        let east = second.cos() * longitude_sine;
        let north = first.cos() * second.sin() - first.sin() * second.cos() * longitude_cosine;
        let up = first.sin() * second.sin() + first.cos() * second.cos() * longitude_cosine;
        (east * east + north * north).sqrt().atan2(up) * EARTH_RADIUS_KM
    }),
];

/// `(double, double, literal name) -> double or real`. A function of one argument ignores the second.
fn compute_float(arguments: &Arguments) -> Result<ArrayRef> {
    let doubles = Arguments { return_type: &DataType::Float64, ..*arguments };
    macro_rules! apply {
        ($compute:expr) => {{
            let compute: fn(f64, f64) -> f64 = $compute;
            doubles.map_pairs::<Float64Type, Float64Type, Float64Type>(|x, y| {
                Ok(clear_nan_sign(compute(x, y)))
            })?
        }};
    }
    let results = match arguments.get_literal(2) {
        "+" => apply!(|x, y| x + y),
        "-" => apply!(|x, y| x - y),
        "*" => apply!(|x, y| x * y),
        "/" => apply!(|x, y| x / y),
        name => apply!(find_float_function(name)),
    };
    Ok(cast(&results, arguments.return_type)?)
}

pub(crate) fn find_float_function(name: &str) -> fn(f64, f64) -> f64 {
    match name {
        "%" => |x, y| x % y,
        "acos" => |x, _| x.acos(),
        "asin" => |x, _| x.asin(),
        "atan" => |x, _| x.atan(),
        "atan2" => f64::atan2,
        "cbrt" => |x, _| x.cbrt(),

        "cos" => |x, _| x.cos(),
        "cosh" => |x, _| x.cosh(),
        "degrees" => |x, _| x.to_degrees(),
        "erfc" => |x, _| libm::erfc(x),
        "exp" => |x, _| x.exp(),

        "ln" => |x, _| x.ln(),
        "log10" => |x, _| x.log10(),
        "radians" => |x, _| x.to_radians(),
        "round" => round_float,
        "sign" => |x, _| if x == 0.0 { x } else { x.signum() },
        "sin" => |x, _| x.sin(),
        "sinh" => |x, _| x.sinh(),
        "sqrt" => |x, _| x.sqrt(),
        "tan" => |x, _| x.tan(),
        "tanh" => |x, _| x.tanh(),
        "truncate" => |x, _| x.trunc(),
        // C's `pow` gives 1 for these.
        _ => |x, y| {
            if y.is_nan() || x.abs() == 1.0 && y.is_infinite() { f64::NAN } else { x.powf(y) }
        },
    }
}

fn round_float(value: f64, digit_count: f64) -> f64 {
    let factor = 10_f64.powf(digit_count);
    match (value.abs() * factor).round() {
        rounded if !rounded.is_finite() => value,
        rounded if value < 0.0 => -rounded / factor,
        rounded => rounded / factor,
    }
}

/// `(decimal, decimal) -> decimal`: the quotient, rounded half up to the scale of the result.
fn divide_decimals(arguments: &Arguments) -> Result<ArrayRef> {
    let get_digits = |data_type: &DataType| match *data_type {
        DataType::Decimal128(precision, scale) => (precision, scale),
        _ => (0, 0),
    };
    let [(_, left_scale), (_, right_scale)] =
        [0, 1].map(|index| get_digits(&arguments.values[index].data_type()));
    let (precision, scale) = get_digits(arguments.return_type);
    let factor =
        i256::from_i128(10).wrapping_pow((scale - left_scale + right_scale).unsigned_abs().into());
    let (narrow_factor, limit) = (factor.to_i128(), 10_u128.pow(precision.into()));
    arguments.map_pairs::<Decimal128Type, Decimal128Type, Decimal128Type>(|dividend, divisor| {
        let quotient = match narrow_factor.and_then(|it| dividend.checked_mul(it)) {
            _ if divisor == 0 => return Err(create_division_error()),
            Some(scaled) => Some(crate::numeric::divide_rounding(scaled, divisor)),
            None => i256::from_i128(dividend.abs()).checked_mul(factor).and_then(|scaled| {
                let magnitude =
                    (scaled + i256::from_i128(divisor.abs() / 2)) / i256::from_i128(divisor.abs());
                Some(magnitude.to_i128()? * dividend.signum() * divisor.signum())
            }),
        };
        quotient.filter(|it| it.unsigned_abs() < limit).ok_or_else(|| create_range_error("decimal"))
    })
}

/// Keeps `digit_count` fractional digits of an integer or a decimal, and its scale. `drop_digits` gets
/// the digits and a negative exponent.
fn round_exactly(
    value: &Value,
    digit_count: i64,
    drop_digits: fn(i128, i32) -> Option<i128>,
) -> Result<Value> {
    let (digits, scale) = if let &Value::Decimal(digits, scale) = value {
        (digits, scale)
    } else {
        (value.as_integer().into(), 0)
    };
    let dropped_count = i64::from(scale).saturating_sub(digit_count).clamp(0, 64) as i32;
    let rounded = drop_digits(digits, -dropped_count)
        .and_then(|kept| if kept == 0 { Some(0) } else { rescale(kept, dropped_count) });
    let rounded = match value {
        Value::Decimal(..) => rounded.map(|it| Value::Decimal(it, scale)),
        _ => rounded.and_then(|it| it.try_into().ok()).map(Value::Integer),
    };
    rounded.ok_or_else(|| create_range_error("the rounded number"))
}

fn expect_radix(radix: &Value) -> Result<u32> {
    match radix.as_integer() {
        radix @ 2..=36 => Ok(radix as u32),
        radix => Err(create_argument_error(format!("radix {radix} is not from 2 to 36"))),
    }
}
