//! The texts of scalar values.

use std::fmt::LowerExp;

use datafusion::common::{Result, internal_err};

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
        (TrinoType::Real, &Value::Float(value)) => format_scientific(value as f32, 6),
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
            let local = convert_to_local(integer, &Zone::parse(name)?.rules)?;
            format!("{} {} {name}", format_date(local)?, format_time(local, *precision))
        }
        (TrinoType::IntervalYearToMonth, _) => {
            format!("{}{}-{}", get_sign(integer < 0), integer.abs() / 12, integer.abs() % 12)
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
