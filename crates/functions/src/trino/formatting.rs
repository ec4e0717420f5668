//! The texts of scalar values.

use std::fmt::LowerExp;

use datafusion::common::{Result, internal_err};

use super::create_unsupported_error;
use super::datetime::round_time;
use super::types::TrinoType;
use super::value::Value;
use super::zones::Zone;
use crate::calendar::{MICROS_PER_DAY, MICROS_PER_SECOND, convert_to_local, split_timestamp};

/// Returns the result of the cast to `varchar` of `value`, which is not NULL.
pub(super) fn format_scalar(value: &Value, value_type: &TrinoType) -> Result<String> {
    let integer = match *value_type {
        TrinoType::Time(precision)
        | TrinoType::Timestamp(precision)
        | TrinoType::TimestampTz(precision, _) => round_time(value.as_integer(), precision),
        _ => value.as_integer(),
    };
    Ok(match (value_type, value) {
        (_, Value::Boolean(value)) => value.to_string(),
        (TrinoType::Real, &Value::Float(value)) => format_real(value),
        (_, &Value::Float(value)) => format_scientific(value, usize::MAX),
        (_, &Value::Decimal(digits, scale)) => format_decimal(digits, scale),
        (_, Value::Text(text)) => text.clone(),
        (TrinoType::Uuid, Value::Bytes(bytes)) if let Ok(uuid) = uuid::Uuid::from_slice(bytes) => {
            uuid.to_string()
        }
        (TrinoType::Date, _) => format_date(integer.saturating_mul(MICROS_PER_DAY))?,
        (&TrinoType::Time(precision), _) => format_time(integer, precision),
        (&TrinoType::Timestamp(precision), _) => {
            format!("{} {}", format_date(integer)?, format_time(integer, precision))
        }
        (TrinoType::TimestampTz(precision, zone), _) => {
            let name = zone.as_deref().unwrap_or(value.as_text());
            let local = convert_to_local(integer, &Zone::parse(name)?.text_rules)?;
            format!("{} {} {name}", format_date(local)?, format_time(local, *precision))
        }
        (TrinoType::IntervalYearToMonth, _) => {
            format!("{}{}-{}", get_sign(integer < 0), integer.abs() / 12, integer.abs() % 12)
        }
        (TrinoType::IntervalDayToSecond, Value::Interval(months, _)) if *months != 0 => {
            return Err(create_unsupported_error(
                "a nested interval of PostgreSQL that has months",
            ));
        }
        (TrinoType::IntervalDayToSecond, _) => {
            let micros = integer.saturating_abs();
            format!(
                "{}{} {}",
                get_sign(integer < 0),
                micros / MICROS_PER_DAY,
                format_time(micros, 3)
            )
        }
        (_, Value::Integer(_)) => integer.to_string(),
        _ => return internal_err!("type {value_type} has no text"),
    })
}

fn get_sign(is_negative: bool) -> &'static str {
    if is_negative { "-" } else { "" }
}

pub(super) fn format_decimal(digits: i128, scale: u8) -> String {
    let text = format!("{:01$}", digits.unsigned_abs(), usize::from(scale) + 1);
    let (whole, fraction) = text.split_at(text.len() - usize::from(scale));
    format!("{}{whole}{}{fraction}", get_sign(digits < 0), if scale > 0 { "." } else { "" })
}

pub(super) fn format_date(local: i64) -> Result<String> {
    Ok(split_timestamp(local)?.date().to_string())
}

/// Returns the time of day of `local`, with `precision` fractional digits.
pub(super) fn format_time(local: i64, precision: u8) -> String {
    let micros = local.rem_euclid(MICROS_PER_DAY);
    let seconds = micros / MICROS_PER_SECOND;
    let fraction = format!(".{:06}000000", micros % MICROS_PER_SECOND);
    let fraction = if precision == 0 { "" } else { &fraction[..=precision.into()] };
    format!("{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

/// Returns the double whose shortest digits are those that Java 17 prints for the `real` `value`.
pub(super) fn widen_real(value: f64) -> f64 {
    // A whole number keeps the digits down to a quarter of its last bit.
    if value.fract() == 0.0 && (1.0..i64::MAX as f64).contains(&value.abs()) {
        let magnitude = value.abs() as u64;
        let insignificant_bits = magnitude.ilog2().saturating_sub(f32::MANTISSA_DIGITS + 1);
        let unit = 10_u64.pow((1_u64 << insignificant_bits).ilog10());
        return (((magnitude + unit / 2) / unit * unit) as f64).copysign(value);
    }
    // Otherwise there are at least two digits, and a tie in the last one goes to the even digit.
    let shortest = format!("{:e}", value as f32);
    let digits = shortest.bytes().take_while(|it| *it != b'e').filter(u8::is_ascii_digit);
    let rounded = format!("{value:.0$e}", digits.count().max(2) - 1);
    let text = if rounded.parse() == Ok(value as f32) { rounded } else { shortest };
    text.parse().unwrap_or(value)
}

/// Follows Java's `DecimalFormat`, which rounds a tie in a whole number away from zero.
fn format_real(value: f64) -> String {
    let wide = widen_real(value);
    let is_whole = (1e7..1e18).contains(&wide.abs());
    format_scientific(if is_whole { wide * (1.0 + f64::EPSILON) } else { wide }, 6)
}

/// Returns a text such as `1.5E2`, with at most `max_fraction_digits`.
fn format_scientific<T: LowerExp + Into<f64> + Copy>(
    value: T,
    max_fraction_digits: usize,
) -> String {
    let wide: f64 = value.into();
    if !wide.is_finite() {
        return format_java_float(wide);
    } else if wide == 0.0 {
        return format!("{}0E0", get_sign(wide.is_sign_negative()));
    }
    let text = if max_fraction_digits == usize::MAX {
        format!("{value:e}")
    } else {
        format!("{wide:.max_fraction_digits$e}")
    };
    let (mantissa, exponent) = text.split_once('e').unwrap_or_default();
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    format!("{whole}.{:0<1}E{exponent}", fraction.trim_end_matches('0'))
}

/// Returns what Java's `toString` does.
pub(super) fn format_java_float<T: LowerExp + std::fmt::Debug + Into<f64> + Copy>(
    value: T,
) -> String {
    let wide: f64 = value.into();
    match wide.abs() {
        magnitude if magnitude.is_nan() => "NaN".to_owned(),
        f64::INFINITY => format!("{}Infinity", get_sign(wide < 0.0)),
        0.0 | 1e-3..1e7 => format!("{value:?}"),
        _ => format_scientific(value, usize::MAX),
    }
}
