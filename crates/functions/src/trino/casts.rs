//! Casts between any two types, row by row.

use std::sync::LazyLock;

use datafusion::common::{DataFusionError, Result};
use regex_automata::meta::Regex;
use shoal_core::ErrorKind;

use super::arrays::create_map;
use super::datetime::{combine_fields, convert_from_date, convert_from_local, round_time};
use super::encodings::find_group;
use super::formatting::{format_scalar, widen_real};
use super::types::TrinoType;
use super::value::Value;
use super::zones::Zone;
use super::{create_unsupported_error, json, map_rows};
use crate::calendar::{MICROS_PER_DAY, convert_to_first_instant, convert_to_local};
use crate::error::wrap_error;
use crate::fallible::catch_data_error;
use crate::numeric::{rescale, split_decimal};
use crate::{Arguments, Kernel};

const TIME_PATTERN: &str = r"(?<hour>[0-9]{1,2}):(?<minute>[0-9]{1,2})(?::(?<second>[0-9]{1,2})(?:\.(?<fraction>[0-9]+))?)?";
static TIME: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(&format!("^{TIME_PATTERN}$")).expect("the pattern is valid"));
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new("^(?<year>[-+]?[0-9]+)-(?<month>[0-9]{1,2})-(?<day>[0-9]{1,2})$")
        .expect("the pattern is valid")
});
static TIMESTAMP: LazyLock<Regex> = LazyLock::new(|| {
    let date = "(?<year>[-+]?[0-9]{4,})-(?<month>[0-9]{1,2})-(?<day>[0-9]{1,2})";
    Regex::new(&format!(r"^{date}(?: (?:{TIME_PATTERN})?\s*(?<zone>.+)?)?$"))
        .expect("the pattern is valid")
});

/// `(value, literal source type, literal target type, literal session zone)`.
pub(super) const KERNELS: &[Kernel] = &[
    Kernel::new("pg.trino_cast", |arguments| cast_rows(arguments, false)),
    Kernel::new("pg.trino_try_cast", |arguments| cast_rows(arguments, true)),
];

fn cast_rows(arguments: &Arguments, is_try: bool) -> Result<arrow::array::ArrayRef> {
    let (source, target) = (
        TrinoType::decode(arguments.get_literal(1))?,
        TrinoType::decode(arguments.get_literal(2))?,
    );
    let session_zone = Zone::parse(arguments.get_literal(3))?;
    map_rows(arguments, true, &mut |values| match cast_value(
        &values[0],
        &source,
        &target,
        &session_zone,
    ) {
        Err(error) if is_try => catch_data_error(error).map(|()| Value::Null),
        result => result,
    })
}

/// Returns the precision of the time or timestamp `text`, and the zone that it states.
pub fn describe_timestamp(text: &str) -> Result<(usize, Option<Zone>)> {
    let Some(get_field) = find_group(&TIMESTAMP, text).or_else(|| find_group(&TIME, text)) else {
        return Ok((0, None));
    };
    let zone = Some(get_field("zone")).filter(|it| !it.is_empty()).map(Zone::parse).transpose()?;
    Ok((get_field("fraction").len(), zone))
}

pub(super) fn create_cast_error(text: &str, target: &TrinoType) -> DataFusionError {
    wrap_error(ErrorKind::InvalidText, format!("cannot cast '{text}' to {target}"))
}

pub(super) fn cast_value(
    value: &Value,
    source: &TrinoType,
    target: &TrinoType,
    session_zone: &Zone,
) -> Result<Value> {
    use TrinoType::*;
    let cast_part = |value, source, target| cast_value(value, source, target, session_zone);
    let converted = match (source, target) {
        _ if value.is_null() || source == target => Some(value.clone()),
        (Json, _) => return json::convert_from_json(value.as_text(), target, session_zone),
        (_, Json) => return json::convert_to_json(value, source).map(Value::Text),
        (Array(source), Array(target)) => {
            return value.as_list().iter().map(|it| cast_part(it, source, target)).collect();
        }
        (Row(sources), Row(targets)) => {
            let fields = value.as_list().iter().zip(sources).zip(targets);
            return fields
                .map(|((it, source), target)| cast_part(it, &source.1, &target.1))
                .collect();
        }
        (Map(source_key, source_value), Map(target_key, target_value)) => {
            let entries = value.as_map().iter().map(|(key, value)| {
                Ok((
                    cast_part(key, source_key, target_key)?,
                    cast_part(value, source_value, target_value)?,
                ))
            });
            return create_map(entries.collect::<Result<_>>()?);
        }
        (Varchar(_), Char { .. }) => Some(value.as_text().trim_end_matches(' ').to_owned().into()),
        (Varchar(_), &Varchar(length)) => Some(
            value
                .as_text()
                .chars()
                .take(length.map_or(usize::MAX, |it| it as usize))
                .collect::<String>()
                .into(),
        ),
        (_, &Varchar(length)) => Some(format_scalar(value, source)?)
            .filter(|it| length.is_none_or(|length| it.len() <= length as usize))
            .map(Value::Text),
        (Varchar(_), _) => parse_value(value.as_text(), target, session_zone)?,
        (Uuid | Varbinary, _) => Some(value.clone()).filter(|it| it.as_bytes().len() == 16),
        (Date | Time(_) | Timestamp(_) | TimestampTz(..), _) => {
            Some(convert_time(value, source, target, session_zone)?)
        }
        _ => convert_number(value, source, target),
    };
    match converted {
        Some(converted) => Ok(converted),
        None => Err(create_cast_error(&format_scalar(value, source).unwrap_or_default(), target)),
    }
}

/// Converts a number or a boolean. Returns `None` if it is out of range.
fn convert_number(value: &Value, source: &TrinoType, target: &TrinoType) -> Option<Value> {
    let exact = match *value {
        Value::Boolean(value) => Some((value.into(), 0)),
        Value::Decimal(digits, scale) => Some((digits, scale.into())),
        Value::Float(value) if target.is_integer() => {
            Some((value.round() as i128, 0)).filter(|_| value.is_finite())
        }
        Value::Float(value) if *source == TrinoType::Real => {
            split_decimal(&format!("{:e}", widen_real(value)))
        }
        Value::Float(value) => split_decimal(&format!("{value:e}")),
        _ => Some((value.as_integer().into(), 0)),
    };
    match (value, target) {
        (Value::Float(value), TrinoType::Boolean) => Some((*value != 0.0).into()),
        (Value::Float(value), TrinoType::Real) => Some(f64::from(*value as f32).into()),
        (Value::Float(_), TrinoType::Double) => Some(value.clone()),
        _ => exact.and_then(|(digits, scale)| create_number(digits, scale, target)),
    }
}

/// Returns `digits / 10^scale` as a value of `target`, or `None` if it is out of range.
fn create_number(digits: i128, scale: i32, target: &TrinoType) -> Option<Value> {
    let round = || rescale(digits, -scale);
    Some(match *target {
        TrinoType::Boolean => (digits != 0).into(),
        TrinoType::TinyInt => i64::from(i8::try_from(round()?).ok()?).into(),
        TrinoType::SmallInt => i64::from(i16::try_from(round()?).ok()?).into(),
        TrinoType::Integer => i64::from(i32::try_from(round()?).ok()?).into(),
        TrinoType::BigInt => i64::try_from(round()?).ok()?.into(),
        TrinoType::Real => f64::from(format!("{digits}e{}", -scale).parse::<f32>().ok()?).into(),
        TrinoType::Decimal(precision, target_scale) => {
            let digits =
                if digits == 0 { 0 } else { rescale(digits, i32::from(target_scale) - scale)? };
            (digits.unsigned_abs() < 10_u128.pow(precision.into()))
                .then_some(Value::Decimal(digits, target_scale))?
        }
        _ => format!("{digits}e{}", -scale).parse::<f64>().ok()?.into(),
    })
}

/// Returns `None` if `text` is invalid.
fn parse_value(text: &str, target: &TrinoType, session_zone: &Zone) -> Result<Option<Value>> {
    use TrinoType::*;
    Ok(match *target {
        Boolean => ["f", "false", "0", "t", "true", "1"]
            .iter()
            .position(|it| it.eq_ignore_ascii_case(text))
            .map(|it| (it > 2).into()),
        Real | Double => {
            let number = text.trim_matches(|it| it <= ' ');
            let number = number
                .strip_suffix(['d', 'D', 'f', 'F'])
                .filter(|it| !it.ends_with(char::is_alphabetic))
                .unwrap_or(number);
            let is_valid = !number.ends_with(char::is_alphabetic)
                || matches!(number.trim_start_matches(['+', '-']), "NaN" | "Infinity");
            let parsed =
                if *target == Real { number.parse::<f32>().map(f64::from) } else { number.parse() };
            parsed.ok().filter(|_| is_valid).map(Value::Float)
        }
        Decimal(..) => {
            split_decimal(text).and_then(|(digits, scale)| create_number(digits, scale, target))
        }
        Varbinary => Some(text.as_bytes().to_vec().into()),
        Uuid => uuid::Uuid::parse_str(text)
            .ok()
            .filter(|_| text.len() == 36)
            .map(|it| it.as_bytes().to_vec().into()),
        Date | Time(_) | Timestamp(_) | TimestampTz(..) => {
            return parse_time(text.trim(), target, session_zone);
        }
        _ if target.is_integer() => {
            text.parse().ok().and_then(|digits| create_number(digits, 0, target))
        }
        _ => return Err(create_unsupported_error(format!("a cast of varchar to {target}"))),
    })
}

fn parse_time(text: &str, target: &TrinoType, session_zone: &Zone) -> Result<Option<Value>> {
    use TrinoType::{Time, Timestamp, TimestampTz};
    let pattern = match target {
        TrinoType::Date => &DATE,
        Time(_) => &TIME,
        _ => &TIMESTAMP,
    };
    let Some(get_field) = find_group(pattern, text) else { return Ok(None) };
    let Some((local, next_digit)) = combine_fields(&get_field) else { return Ok(None) };
    let (&Time(precision) | &Timestamp(precision) | &TimestampTz(precision, _)) = target else {
        return Ok(Some((local / MICROS_PER_DAY).into()));
    };
    if precision > 6 && get_field("fraction").chars().skip(6).any(|it| it != '0') {
        return Err(create_unsupported_error(format!(
            "{text:?}, which has digits beyond microseconds,"
        )));
    }
    let local = round_time(local + i64::from(precision == 6 && next_digit >= 5), precision);
    let zone = Some(get_field("zone"))
        .filter(|it| !it.is_empty())
        .map_or(Ok(session_zone.clone()), Zone::parse)?;
    Ok(Some(match target {
        Time(_) => (local % MICROS_PER_DAY).into(),
        Timestamp(_) => local.into(),
        _ => Value::Zoned(convert_to_first_instant(local, &zone.text_rules)?, zone.name),
    }))
}

fn convert_time(
    value: &Value,
    source: &TrinoType,
    target: &TrinoType,
    session_zone: &Zone,
) -> Result<Value> {
    use TrinoType::{Date, Time, Timestamp, TimestampTz};
    let (utc, zone) = match source {
        TimestampTz(_, zone) => {
            (value.as_integer(), Zone::parse(zone.as_deref().unwrap_or(value.as_text()))?)
        }
        Date => (value.as_integer() * MICROS_PER_DAY, Zone::from_offset(0)?),
        _ => (value.as_integer(), Zone::from_offset(0)?),
    };
    let rules = if let Time(_) = target { zone.text_rules } else { zone.rules };
    let local = convert_to_local(utc, &rules)?;
    Ok(match (source, target) {
        (TimestampTz(..), &TimestampTz(precision, _)) => {
            Value::Zoned(round_time(utc, precision), zone.name)
        }
        (Date, TimestampTz(..)) => {
            Value::Zoned(convert_from_date(local, session_zone), session_zone.name.clone())
        }
        (_, &TimestampTz(precision, _)) => Value::Zoned(
            convert_from_local(round_time(local, precision), &session_zone.rules)?,
            session_zone.name.clone(),
        ),
        (_, &Timestamp(precision)) => round_time(local, precision).into(),
        (_, &Time(precision)) => round_time(local, precision).rem_euclid(MICROS_PER_DAY).into(),
        _ => local.div_euclid(MICROS_PER_DAY).into(),
    })
}
