//! The text input of intervals.

use arrow::datatypes::IntervalMonthDayNano as Interval;
use datafusion::common::Result;
use shoal_core::ErrorKind;

use super::calendar::{Field, MICROS_PER_DAY, MICROS_PER_HOUR, NANOS_PER_MICRO};
use super::text::{create_datetime_error, parse_time, zero_digits};
use crate::interval_fields::IntervalFields;

/// Parses amounts with units and an optional `[-]Y-M` and `[-]H:MM[:SS]`, then an optional `ago`. A number
/// alone means seconds, or days before a time. ISO 8601 durations such as `P1DT2H` are accepted too.
pub fn parse_interval(text: &str) -> Result<Interval> {
    let fields = parse_parts(&text.to_ascii_lowercase());
    fields.and_then(IntervalFields::to_arrow).ok_or_else(|| {
        let kind = parse_parts(&zero_digits(&text.to_ascii_lowercase()))
            .map_or(ErrorKind::InvalidDatetime, |_| ErrorKind::IntervalOverflow);
        create_datetime_error(kind, "interval", text)
    })
}

fn parse_parts(text: &str) -> Option<IntervalFields> {
    let text = text.trim().trim_start_matches('@').trim_start();
    if let Some(text) = text.strip_suffix(" ago") {
        return IntervalFields::default().checked_sub(parse_parts(text)?);
    }
    if let Some(duration) = text.strip_prefix('p') {
        // The designators are also names of units, except that `m` means months before the `t`.
        let (date, time) = duration.split_once('t').unwrap_or((duration, ""));
        let has_designators = |part: &str, designators: &str| {
            part.chars().all(|it| matches!(it, '0'..='9' | '.' | '-') || designators.contains(it))
                && part.chars().last().is_none_or(|last| designators.contains(last))
        };
        let is_valid = has_designators(date, "ymwd") && has_designators(time, "hms");
        return is_valid.then(|| parse_parts(&(date.replace('m', "month") + time)))?;
    }
    let (mut total, mut rest) =
        (IntervalFields::default(), Some(text).filter(|text| !text.is_empty())?);
    while !rest.is_empty() {
        let sign = take_while(&mut rest, |it| matches!(it, '+' | '-'));
        let magnitude = take_while(&mut rest, |it| matches!(it, '0'..='9' | '.' | ':' | '+' | '-'));
        let amount = &[sign, magnitude].concat();
        let part = match take_while(&mut rest, |it| it.is_ascii_alphabetic()) {
            // A decimal comma does not separate two parts.
            "" if matches!(rest.as_bytes(), [b',', b'0'..=b'9', ..]) => return None,
            "" if amount.contains(':') => parse_clock(amount)?,
            "" if let Some((years, months)) = magnitude.split_once('-') => {
                let months = months.parse::<u32>().ok().filter(|it| *it < 12)?;
                let count = years.parse::<u32>().ok()?.checked_mul(12)?.checked_add(months)?;
                scale_unit(&format!("{sign}{count}"), "month")?
            }
            "" if rest.is_empty() && !text.contains(':') => scale_unit(amount, "second")?,
            "" if rest.contains(':') => scale_unit(amount, "day")?,
            unit => scale_unit(amount, unit)?,
        };
        total = total.checked_add(part)?;
        take_while(&mut rest, |it| it == ',');
    }
    Some(total)
}

/// Removes the characters that satisfy `predicate`, and the spaces after them.
fn take_while<'a>(text: &mut &'a str, predicate: impl Fn(char) -> bool) -> &'a str {
    let (taken, rest) = text.split_at(text.find(|it| !predicate(it)).unwrap_or(text.len()));
    *text = rest.trim_start();
    taken
}

fn parse_clock(text: &str) -> Option<IntervalFields> {
    let (hours, rest) = text.split_once(':')?;
    let micros = parse_time(&format!("0:{rest}")).ok()?;
    let sign = if hours.starts_with('-') { -1 } else { 1 };
    let micros =
        hours.parse::<i64>().ok()?.checked_mul(MICROS_PER_HOUR)?.checked_add(sign * micros)?;
    Some(IntervalFields { months: 0, days: 0, micros })
}

/// The fraction of a year is rounded to months. That of any other unit spills into days and time.
fn scale_unit(amount: &str, unit: &str) -> Option<IntervalFields> {
    let field = Field::parse(unit).or_else(|_| Field::parse(unit.trim_end_matches('s'))).ok()?;
    let unit = field.get_interval("an interval").ok()?;
    let (whole, _) = amount.split_once('.').unwrap_or((amount, ""));
    let count: i64 = if matches!(whole, "" | "+" | "-") { 0 } else { whole.parse().ok()? };
    let fraction = amount.parse::<f64>().ok()?.fract();

    let (months, fraction_days) = match unit.months {
        0 => (0.0, fraction * f64::from(unit.days)),
        1 => (0.0, fraction * 30.0),
        _ => ((fraction * f64::from(unit.months)).round_ties_even(), 0.0),
    };
    let micros = fraction_days.fract() * MICROS_PER_DAY as f64
        + fraction * (unit.nanoseconds / NANOS_PER_MICRO) as f64;
    let combine = |size: i64, extra: f64| count.checked_mul(size)?.checked_add(extra as i64);
    Some(IntervalFields {
        months: combine(unit.months.into(), months)?.try_into().ok()?,
        days: combine(unit.days.into(), fraction_days)?.try_into().ok()?,
        micros: combine(unit.nanoseconds / NANOS_PER_MICRO, micros.round_ties_even())?,
    })
}
