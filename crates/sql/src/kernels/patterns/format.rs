//! `to_char` of a timestamp.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringViewBuilder};
use arrow::datatypes::TimestampMicrosecondType;
use chrono::{Datelike, NaiveDateTime, TimeZone as _, Timelike};
use datafusion::common::Result;

use super::{
    Case, DAY_NAMES, Item, Keyword, MONTH_NAMES, NAME_WIDTH, compile_pattern, create_keyword_error,
    get_fraction_width,
};
use crate::kernels::datetime::parse_zone;
use crate::kernels::text::write_offset;
use crate::kernels::{Arguments, calendar};
use crate::session::TimeZone;

pub(super) fn format_timestamps(arguments: &Arguments) -> Result<ArrayRef> {
    let values = arguments.get_primitives::<TimestampMicrosecondType>(0)?;
    let zone = parse_zone(arguments.get_literal(2))?;
    let zone = values.timezone().map(|_| &zone);
    let (mut results, mut text) = (StringViewBuilder::with_capacity(values.len()), String::new());
    arguments.for_each_compiled(1, compile_pattern, |row, items| {
        let Some(items) = items.filter(|items| !items.is_empty() && values.is_valid(row)) else {
            results.append_null();
            return Ok(());
        };
        let utc = values.value(row);
        let offset = zone.map_or(Ok(0), |zone| calendar::get_offset(utc, zone))?;
        let local = calendar::split_timestamp(calendar::add_micros(utc, offset)?)?;
        text.clear();
        for item in items {
            match item {
                Item::Literal(character) => text.push(*character),
                Item::Keyword(Keyword { name: "OF", .. }) => write_offset(&mut text, offset)?,
                Item::Keyword(Keyword { name: "TZH", .. }) => {
                    let sign = if offset < 0 { '-' } else { '+' };
                    write!(text, "{sign}{:02}", offset.abs() / calendar::MICROS_PER_HOUR)?;
                }
                Item::Keyword(Keyword { name: "TZM", .. }) => {
                    write!(text, "{:02}", offset.abs() / calendar::MICROS_PER_MINUTE % 60)?;
                }
                Item::Keyword(Keyword { name: "TZ", case, .. }) => {
                    write_word(&mut text, &get_zone_abbreviation(utc, zone)?, *case);
                }
                Item::Keyword(keyword) => write_field(&mut text, keyword, local)?,
            }
        }
        results.append_value(&text);
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

fn get_zone_abbreviation(utc: i64, zone: Option<&TimeZone>) -> Result<String> {
    Ok(match zone {
        None => String::new(),
        Some(&TimeZone::UTC) => "UTC".to_owned(),
        Some(TimeZone::Fixed(offset)) => offset.to_string(),
        Some(TimeZone::Named(zone)) => {
            zone.offset_from_utc_datetime(&calendar::split_timestamp(utc)?).to_string()
        }
    })
}

fn write_field(output: &mut String, keyword: &Keyword, local: NaiveDateTime) -> Result<()> {
    if let Some((number, width)) = get_number(keyword.name, local) {
        let is_fraction = matches!(keyword.name, "MS" | "US") || keyword.name.starts_with("FF");
        let width = if keyword.is_padded || is_fraction { width } else { 0 };
        write!(output, "{number:0width$}")?;
        if let Some(case) = keyword.ordinal {
            write_word(output, get_ordinal_suffix(number), case);
        }
        return Ok(());
    }
    let month = MONTH_NAMES[local.month0() as usize];
    let day = DAY_NAMES[local.weekday().num_days_from_sunday() as usize];
    let is_afternoon = local.hour() >= 12;
    let word = match keyword.name {
        "MONTH" => month,
        "MON" => &month[..3],
        "DAY" => day,
        "DY" => &day[..3],
        "AM" | "PM" => {
            if is_afternoon {
                "PM"
            } else {
                "AM"
            }
        }
        "A.M." | "P.M." => {
            if is_afternoon {
                "P.M."
            } else {
                "A.M."
            }
        }
        _ => return Err(create_keyword_error(keyword, "to_char")),
    };
    write_word(output, word, keyword.case);
    if keyword.is_padded && matches!(keyword.name, "MONTH" | "DAY") {
        output.extend(std::iter::repeat_n(' ', NAME_WIDTH - word.len()));
    }
    Ok(())
}

/// Returns the value of a numeric keyword and its width.
fn get_number(name: &str, local: NaiveDateTime) -> Option<(u32, usize)> {
    let micros = local.nanosecond() / 1_000;
    let get_last_digits = |year: u32| (year % 10_u32.pow(name.len() as u32), name.len());
    let get_iso_year = || local.iso_week().year().unsigned_abs();
    Some(match name {
        "YYYY" => (local.year_ce().1, 4),
        "YYY" | "YY" | "Y" => get_last_digits(local.year_ce().1),
        "IYYY" => (get_iso_year(), 4),
        "IYY" | "IY" | "I" => get_last_digits(get_iso_year()),
        "CC" => (local.year_ce().1.div_ceil(100), 2),
        "Q" => (local.month0() / 3 + 1, 1),
        "MM" => (local.month(), 2),
        "WW" => (local.ordinal0() / 7 + 1, 2),
        "IW" => (local.iso_week().week(), 2),
        "W" => (local.day0() / 7 + 1, 1),
        "DDD" => (local.ordinal(), 3),
        "DD" => (local.day(), 2),
        "D" => (local.weekday().number_from_sunday(), 1),
        "ID" => (local.weekday().number_from_monday(), 1),
        "HH24" => (local.hour(), 2),
        "HH12" | "HH" => (local.hour12().1, 2),
        "MI" => (local.minute(), 2),
        "SS" => (local.second(), 2),
        "SSSS" | "SSSSS" => (local.num_seconds_from_midnight(), 0),
        _ => {
            get_fraction_width(name).map(|width| (micros / 10_u32.pow(6 - width as u32), width))?
        }
    })
}

fn get_ordinal_suffix(number: u32) -> &'static str {
    match (number % 100, number % 10) {
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    }
}

fn write_word(output: &mut String, word: &str, case: Case) {
    let start = output.len();
    output.push_str(word);
    match case {
        Case::Upper => output[start..].make_ascii_uppercase(),
        Case::Lower => output[start..].make_ascii_lowercase(),
        Case::Capitalized => {}
    }
}
