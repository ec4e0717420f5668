//! PostgreSQL's text input and output, for the types whose Arrow text differs from it.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{
    ArrayAccessor, ArrayIter, ArrayRef, AsArray, PrimitiveArray, StringViewBuilder,
};
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Float32Type, Float64Type,
    IntervalMonthDayNano as Interval, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use chrono::{Datelike, FixedOffset, NaiveDate};
use datafusion::common::{DataFusionError, Result, internal_err};
use shoal_core::ErrorKind::{
    self, DatetimeOverflow, IntervalOverflow, InvalidDatetime, InvalidParameter, ZoneOffsetOverflow,
};

use super::calendar::{
    self, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND,
};
use super::datetime::{parse_zone, parse_zone_argument};
use super::interval_input::parse_interval;
use super::{Arguments, Kernel};
use crate::error::wrap_error;
use crate::interval_fields::IntervalFields;
use crate::result_size::check_result_bytes;
use crate::time_zone::{TimeZone, parse_offset_seconds};

/// `(text, literal zone) -> date, time, timestamp[tz] or interval`.
pub const PARSE: Kernel = Kernel::new("pg.parse_temporal", |it| parse_values(it, true));
/// As [`PARSE`], but the result is NULL for invalid text.
pub const TRY_PARSE: Kernel = Kernel::new("pg.try_parse_temporal", |it| parse_values(it, false));
/// `(text, literal zone) -> timestamptz`: Trino's `from_iso8601_timestamp`, which keeps milliseconds.
pub const PARSE_ISO_8601: Kernel = Kernel::new("pg.parse_iso8601", |arguments| {
    let default_zone = parse_zone(arguments.get_literal(1))?;
    parse_each::<TimestampMicrosecondType>(arguments, true, |text| {
        let (date, time, zone) = split_timestamp_text(text, &default_zone)?;
        calendar::convert_to_first_instant(
            calendar::get_midnight(date) + time - time % 1_000,
            &zone,
        )
    })
});
/// `(boolean, float, date, time, timestamp[tz] or interval, literal zone) -> text`.
pub const FORMAT: Kernel = Kernel::new("pg.to_text", |arguments| {
    format_values(&arguments.get_array(0)?, &parse_zone(arguments.get_literal(1))?)
});

pub(super) fn create_input_error(type_name: &str, text: &str) -> DataFusionError {
    wrap_error(
        ErrorKind::InvalidText,
        format!("invalid input syntax for type {type_name}: {text:?}"),
    )
}

/// `kind` tells a field that is out of range from invalid syntax.
pub(super) fn create_datetime_error(
    kind: ErrorKind,
    type_name: &str,
    text: &str,
) -> DataFusionError {
    let reason = match kind {
        DatetimeOverflow | IntervalOverflow => "a field is out of range",
        ZoneOffsetOverflow => "the time zone's offset is out of range",
        InvalidParameter => "unknown time zone",
        _ => "invalid input syntax",
    };
    wrap_error(kind, format!("{reason} for type {type_name}: {text:?}"))
}

/// Returns `text` with every digit replaced by 0, which keeps its syntax and removes any overflow.
pub(super) fn zero_digits(text: &str) -> String {
    text.replace(|it: char| it.is_ascii_digit(), "0")
}

fn parse_values(arguments: &Arguments, is_strict: bool) -> Result<ArrayRef> {
    let zone = parse_zone(arguments.get_literal(1))?;
    match arguments.return_type {
        DataType::Date32 => parse_each::<Date32Type>(arguments, is_strict, parse_days),
        DataType::Time64(_) => {
            parse_each::<Time64MicrosecondType>(arguments, is_strict, parse_time_of_day)
        }
        DataType::Timestamp(_, has_zone) => {
            let parse = |text: &str| parse_timestamp(text, has_zone.as_ref().map(|_| &zone));
            parse_each::<TimestampMicrosecondType>(arguments, is_strict, parse)
        }
        _ => parse_each::<IntervalMonthDayNanoType>(arguments, is_strict, parse_interval),
    }
}

fn parse_each<T: ArrowPrimitiveType>(
    arguments: &Arguments,
    is_strict: bool,
    parse: impl Fn(&str) -> Result<T::Native>,
) -> Result<ArrayRef> {
    let texts = arguments.get_texts(0)?;
    let values = texts.iter().map(|text| match text.map(&parse).transpose() {
        Err(_) if !is_strict => Ok(None),
        outcome => outcome,
    });
    arguments.finish(values.collect::<Result<PrimitiveArray<T>>>()?)
}

/// Parses ISO 8601 input. With `default_zone` the result is an instant. Without, it is the reading
/// as written, and a zone in `text` is ignored.
pub fn parse_timestamp(text: &str, default_zone: Option<&TimeZone>) -> Result<i64> {
    let (date, time, zone) = split_timestamp_text(text, default_zone.unwrap_or(&TimeZone::UTC))?;
    let local = calendar::get_midnight(date) + time;
    if default_zone.is_some() { calendar::convert_from_local(local, &zone) } else { Ok(local) }
}

/// Parses a date into days since 1970. A time in `text` is ignored, even if it is `24:00`.
pub fn parse_days(text: &str) -> Result<i32> {
    Ok(split_timestamp_text(text, &TimeZone::UTC)?.0.to_epoch_days())
}

/// Returns the date, the microseconds since its midnight, and the zone.
fn split_timestamp_text(text: &str, default_zone: &TimeZone) -> Result<(NaiveDate, i64, TimeZone)> {
    split_fields(text.trim(), default_zone)
        .map_err(|kind| create_datetime_error(kind, "timestamp", text))
}

fn split_fields(
    text: &str,
    default_zone: &TimeZone,
) -> Result<(NaiveDate, i64, TimeZone), ErrorKind> {
    if text.eq_ignore_ascii_case("epoch") {
        return Ok((NaiveDate::default(), 0, TimeZone::UTC));
    }
    // A zone may follow the date directly.
    let (date, rest) =
        text.split_at(text.find([' ', 'T', 't', 'Z', 'z', '+']).unwrap_or(text.len()));
    let rest = rest.strip_prefix([' ', 'T', 't']).unwrap_or(rest);
    let date = parse_date(date)?;
    let (time, zone) = split_time_and_zone(rest.trim_start(), default_zone)?;
    Ok((date, time.unwrap_or(0), zone))
}

/// Parses `[time [AM | PM]] [zone]`.
fn split_time_and_zone(
    text: &str,
    default_zone: &TimeZone,
) -> Result<(Option<i64>, TimeZone), ErrorKind> {
    const HALF_DAY: i64 = MICROS_PER_DAY / 2;
    let time_length =
        text.find(|it: char| !matches!(it, '0'..='9' | ':' | '.')).unwrap_or(text.len());
    let (time, rest) = text.split_at(time_length);
    let (time, rest) =
        (if time.is_empty() { None } else { Some(parse_time(time)?) }, rest.trim_start());
    let after_word = rest.trim_start_matches(|it: char| it.is_ascii_alphabetic());
    let word = &rest[..rest.len() - after_word.len()];
    let (time, zone) = match ["AM", "PM"].iter().position(|it| word.eq_ignore_ascii_case(it)) {
        Some(half) => {
            let time = time.ok_or(InvalidDatetime)?;
            if time >= HALF_DAY + MICROS_PER_HOUR {
                return Err(DatetimeOverflow);
            }
            (Some(time % HALF_DAY + half as i64 * HALF_DAY), after_word)
        }
        None => (time, rest),
    };
    let zone = match zone.trim_start() {
        "" => *default_zone,
        "Z" | "z" => TimeZone::UTC,
        offset if offset.starts_with(['+', '-']) => parse_iso_offset(offset).ok_or_else(|| {
            parse_iso_offset(&zero_digits(offset)).map_or(InvalidDatetime, |_| ZoneOffsetOverflow)
        })?,
        name => parse_zone_argument(name, default_zone).map_err(|_| {
            if name.contains('/') && !name.contains(' ') {
                InvalidParameter
            } else {
                InvalidDatetime
            }
        })?,
    };
    Ok((time, zone))
}

pub(super) fn parse_iso_offset(text: &str) -> Option<TimeZone> {
    let seconds = match text.split_at_checked(3) {
        Some((hours, minutes)) if text.len() == 5 && !text.contains(':') => {
            parse_offset_seconds(&format!("{hours}:{minutes}"))
        }
        _ => parse_offset_seconds(text),
    };
    FixedOffset::east_opt(seconds?).map(TimeZone::Fixed)
}

/// The year comes first and has four digits or more: other orders are ambiguous.
fn parse_date(text: &str) -> Result<NaiveDate, ErrorKind> {
    let (year, month, day) = split_date(text).ok_or(InvalidDatetime)?;
    NaiveDate::from_ymd_opt(year, month, day).filter(|_| year > 0).ok_or(DatetimeOverflow)
}

fn split_date(text: &str) -> Option<(i32, u32, u32)> {
    let (year, month, day) = match text.split_once(['-', '/']) {
        Some((year, rest)) => rest.split_once(['-', '/']).map(|(month, day)| (year, month, day))?,
        None if text.len() == 8 => (text.get(..4)?, text.get(4..6)?, text.get(6..)?),
        None => return None,
    };
    Some((year.parse().ok().filter(|_| year.len() >= 4)?, month.parse().ok()?, day.parse().ok()?))
}

/// A zone is ignored, as in PostgreSQL. JDBC always sends one.
pub fn parse_time_of_day(text: &str) -> Result<i64> {
    let time = split_time_and_zone(text.trim(), &TimeZone::UTC)
        .and_then(|(time, _)| time.ok_or(InvalidDatetime));
    time.map_err(|kind| create_datetime_error(kind, "time", text))
}

fn split_time(text: &str) -> Option<(u32, u32, f64)> {
    let (hour, minute, second) = match text.split_once(':') {
        Some((hour, rest)) => {
            rest.split_once(':').map_or((hour, rest, "0"), |it| (hour, it.0, it.1))
        }
        // ISO 8601's basic format.
        None if text.len() == 4 => (text.get(..2)?, text.get(2..)?, "0"),
        None if text.find('.').unwrap_or(text.len()) == 6 => {
            (text.get(..2)?, text.get(2..4)?, text.get(4..)?)
        }
        None => return None,
    };
    Some((hour.parse().ok()?, minute.parse().ok()?, second.parse().ok()?))
}

pub(super) fn parse_time(text: &str) -> Result<i64, ErrorKind> {
    let (hour, minute, second) = split_time(text).ok_or(InvalidDatetime)?;
    if hour > 24 || minute >= 60 || second > 60.0 {
        return Err(DatetimeOverflow);
    }
    let micros = i64::from(hour) * MICROS_PER_HOUR
        + i64::from(minute) * MICROS_PER_MINUTE
        + (second * MICROS_PER_SECOND as f64).round_ties_even() as i64;
    (micros <= MICROS_PER_DAY).then_some(micros).ok_or(DatetimeOverflow)
}

/// Parses a one-dimensional array such as `{a,"b c",NULL}`.
pub fn parse_array(text: &str) -> Result<Vec<Option<String>>> {
    let mut elements = Vec::new();
    visit_array(text, |element| elements.push(element)).map(|()| elements)
}

/// Passes the elements of [`parse_array`] to `visit`, one at a time.
pub fn visit_array(text: &str, mut visit: impl FnMut(Option<String>)) -> Result<()> {
    let create_error = || create_input_error("array", text);
    let body = text
        .trim_matches(is_array_space)
        .strip_prefix('{')
        .and_then(|it| it.strip_suffix('}'))
        .ok_or_else(create_error)?;
    if body.chars().all(is_array_space) {
        return Ok(());
    }
    // `protected_length` is where the last quoted or escaped character of `element` ends.
    let (mut element, mut protected_length, mut is_in_quotes) = (String::new(), None, false);
    let mut characters = body.chars().chain([',']);
    while let Some(character) = characters.next() {
        match character {
            '\\' => {
                element.extend(characters.next());
                protected_length = Some(element.len());
            }
            '"' => (is_in_quotes, protected_length) = (!is_in_quotes, Some(element.len())),
            _ if is_in_quotes => element.push(character),
            '{' | '}' => return Err(create_error()),
            ',' if element.is_empty() && protected_length.is_none() => return Err(create_error()),
            ',' => {
                element.truncate(
                    element
                        .trim_end_matches(is_array_space)
                        .len()
                        .max(protected_length.unwrap_or(0)),
                );
                let is_null =
                    protected_length.take().is_none() && element.eq_ignore_ascii_case("null");
                visit(Some(std::mem::take(&mut element)).filter(|_| !is_null));
            }
            _ if is_array_space(character) && element.is_empty() => {}
            _ => element.push(character),
        }
    }
    if is_in_quotes || protected_length.is_some() { Err(create_error()) } else { Ok(()) }
}

/// Other white space, such as a no-break space, belongs to an element.
fn is_array_space(character: char) -> bool {
    character.is_ascii_whitespace() || character == '\x0B'
}

pub(super) fn format_values(values: &ArrayRef, zone: &TimeZone) -> Result<ArrayRef> {
    match values.data_type() {
        DataType::Float32 => format_each(values.as_primitive::<Float32Type>(), |output, value| {
            write_float(output, value, f32::DIGITS)
        }),
        DataType::Float64 => format_each(values.as_primitive::<Float64Type>(), |output, value| {
            write_float(output, value, f64::DIGITS)
        }),
        DataType::Boolean => format_each(values.as_boolean(), |output, value| {
            Ok(output.write_char(if value { 't' } else { 'f' })?)
        }),
        DataType::Date32 => format_each(values.as_primitive::<Date32Type>(), |output, days| {
            let midnight = i64::from(days).saturating_mul(MICROS_PER_DAY);
            write_date(output, midnight, |_| Ok(()))
        }),
        DataType::Time64(_) => {
            format_each(values.as_primitive::<Time64MicrosecondType>(), write_clock)
        }
        DataType::Timestamp(_, has_zone) => {
            format_each(values.as_primitive::<TimestampMicrosecondType>(), |output, value| {
                write_timestamp(output, value, has_zone.as_ref().map(|_| zone))
            })
        }
        DataType::Interval(_) => {
            format_each(values.as_primitive::<IntervalMonthDayNanoType>(), write_interval)
        }
        other => internal_err!("pg.to_text does not support {other}"),
    }
}

pub(super) fn format_each<A: ArrayAccessor>(
    values: A,
    write_value: impl Fn(&mut String, A::Item) -> Result<()>,
) -> Result<ArrayRef> {
    let (mut results, mut text) = (StringViewBuilder::with_capacity(values.len()), String::new());
    let mut total_bytes = 0;
    for value in ArrayIter::new(values) {
        text.clear();
        results.append_option(
            value.map(|value| write_value(&mut text, value)).transpose()?.map(|()| &text),
        );
        total_bytes += text.len();
        check_result_bytes("quoting or a cast to text", total_bytes)?;
    }
    Ok(Arc::new(results.finish()))
}

fn write_float<T>(output: &mut String, value: T, max_fixed_digits: u32) -> Result<()>
where
    T: std::fmt::Display + std::fmt::LowerExp,
{
    let scientific = format!("{value:e}");
    match scientific
        .split_once('e')
        .and_then(|(mantissa, it)| Some((mantissa, it.parse::<i32>().ok()?)))
    {
        None => output.push_str(&scientific.replace("inf", "Infinity")),
        Some((_, exponent)) if (-4..max_fixed_digits as i32).contains(&exponent) => {
            write!(output, "{value}")?
        }
        Some((mantissa, exponent)) => write!(output, "{mantissa}e{exponent:+03}")?,
    }
    Ok(())
}

fn write_timestamp(output: &mut String, value: i64, zone: Option<&TimeZone>) -> Result<()> {
    let offset = zone.map(|zone| calendar::get_offset(value, zone));
    let local = calendar::add_micros(value, offset.unwrap_or(0))?;
    write_date(output, local, |output| {
        output.push(' ');
        write_clock(output, local.rem_euclid(MICROS_PER_DAY))?;
        offset.map_or(Ok(()), |offset| write_offset(output, offset))
    })
}

/// Writes the date of `local`, then calls `write_time`, then writes the era if it is BC.
fn write_date(
    output: &mut String,
    local: i64,
    write_time: impl FnOnce(&mut String) -> Result<()>,
) -> Result<()> {
    let date = calendar::split_timestamp(local)?.date();
    let (is_common_era, year) = date.year_ce();
    write!(output, "{year:04}-{:02}-{:02}", date.month(), date.day())?;
    write_time(output)?;
    Ok(output.write_str(if is_common_era { "" } else { " BC" })?)
}

/// Writes `+HH[:MM[:SS]]`.
pub(super) fn write_offset(output: &mut String, micros: i64) -> Result<()> {
    output.push(if micros < 0 { '-' } else { '+' });
    write_clock(output, micros.abs())?;
    for unit_micros in [MICROS_PER_MINUTE, MICROS_PER_HOUR] {
        if micros % unit_micros == 0 {
            output.truncate(output.len() - ":00".len());
        }
    }
    Ok(())
}

/// Writes non-negative `micros` as `HH:MM:SS[.fraction]`.
fn write_clock(output: &mut String, micros: i64) -> Result<()> {
    let (seconds, fraction) = (micros / MICROS_PER_SECOND, micros % MICROS_PER_SECOND);
    write!(output, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)?;
    if fraction != 0 {
        write!(output, ".{fraction:06}")?;
        output.truncate(output.trim_end_matches('0').len());
    }
    Ok(())
}

fn write_interval(output: &mut String, interval: Interval) -> Result<()> {
    let interval = IntervalFields::from(interval);
    let parts =
        [(interval.months / 12, "year"), (interval.months % 12, "mon"), (interval.days, "day")];
    // A positive part has a sign only directly after a negative one.
    let mut positive_sign = "";
    for (count, unit) in parts.into_iter().filter(|(count, _)| *count != 0) {
        let sign = if count > 0 { positive_sign } else { "" };
        write!(output, "{sign}{count} {unit}{} ", if count == 1 { "" } else { "s" })?;
        positive_sign = if count < 0 { "+" } else { "" };
    }
    let micros = interval.micros;
    if micros == 0 && output.pop().is_some() {
        return Ok(());
    }
    output.push_str(if micros < 0 { "-" } else { positive_sign });
    write_clock(output, micros.abs())
}
