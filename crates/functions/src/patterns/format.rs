//! `to_char` of a timestamp or an interval.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringViewBuilder};
use arrow::datatypes::{IntervalMonthDayNano, IntervalMonthDayNanoType, TimestampMicrosecondType};
use chrono::{Datelike, NaiveDateTime, Timelike};
use datafusion::common::Result;

use super::{
    Case, DAY_NAMES, Item, Keyword, MONTH_NAMES, NAME_WIDTH, compile_pattern, create_keyword_error,
    get_fraction_width,
};
use crate::datetime::parse_zone;
use crate::interval_fields::IntervalFields;
use crate::text::write_offset;
use crate::time_zone::TimeZone;
use crate::{Arguments, calendar};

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
        let offset = zone.map_or(0, |zone| calendar::get_offset(utc, zone));
        let local = calendar::split_timestamp(calendar::add_micros(utc, offset)?)?;
        text.clear();
        for item in items {
            match item {
                Item::Literal(character) => text.push(*character),
                Item::Keyword(Keyword { name: "OF", .. }) => {
                    write_offset(&mut text, offset - offset % calendar::MICROS_PER_MINUTE)?;
                }
                Item::Keyword(Keyword { name: "TZH", .. }) => {
                    let sign = if offset < 0 { '-' } else { '+' };
                    write!(text, "{sign}{:02}", offset.abs() / calendar::MICROS_PER_HOUR)?;
                }
                Item::Keyword(Keyword { name: "TZM", .. }) => {
                    write!(text, "{:02}", offset.abs() / calendar::MICROS_PER_MINUTE % 60)?;
                }
                Item::Keyword(Keyword { name: "TZ", case, .. }) => {
                    let name = zone.map(|it| get_abbreviation(utc, it, arguments.get_literal(2)));
                    // `TZ` keeps the case of an abbreviation such as `ChST`.
                    let case = if *case == Case::Upper { Case::Capitalized } else { *case };
                    write_word(&mut text, &name.unwrap_or_default(), case);
                }
                Item::Keyword(keyword) => write_field(&mut text, keyword, local)?,
            }
        }
        results.append_value(&text);
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

/// A constant offset has the abbreviation that its `setting` starts with, as in `UTC+3` or `<-03>+3`.
fn get_abbreviation(utc: i64, zone: &TimeZone, setting: &str) -> String {
    match (zone, setting.strip_prefix('<').and_then(|rest| rest.split_once('>'))) {
        (TimeZone::Named(zone), _) => zone.get_abbreviation(utc),
        (_, Some((quoted, _))) => quoted.to_owned(),
        _ => setting
            .trim_start_matches("Etc/")
            .chars()
            .take_while(char::is_ascii_alphabetic)
            .collect(),
    }
}

pub(super) fn format_intervals(arguments: &Arguments) -> Result<ArrayRef> {
    let values = arguments.get_primitives::<IntervalMonthDayNanoType>(0)?;
    let (mut results, mut text) = (StringViewBuilder::with_capacity(values.len()), String::new());
    arguments.for_each_compiled(1, compile_pattern, |row, items| {
        let items = items.filter(|items| !items.is_empty() && values.is_valid(row));
        text.clear();
        for item in items.into_iter().flatten() {
            match item {
                Item::Literal(character) => text.push(*character),
                Item::Keyword(keyword) => {
                    write_interval_field(&mut text, keyword, values.value(row))?
                }
            }
        }
        results.append_option(items.map(|_| &text));
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

fn write_interval_field(
    output: &mut String,
    keyword: &Keyword,
    interval: IntervalMonthDayNano,
) -> Result<()> {
    let interval = IntervalFields::from(interval);
    let (months, micros) = (i64::from(interval.months), interval.micros);
    let seconds = micros / calendar::MICROS_PER_SECOND;
    let pad = |width: usize| if keyword.is_padded { width } else { 0 };
    let pad_digits = |number: i64, count: usize| (number, pad(count + usize::from(number < 0)));
    let (number, width) = match keyword.name {
        "YYYY" => pad_digits(months / 12, 4),
        name @ ("YYY" | "YY" | "Y") => {
            pad_digits(months / 12 % 10_i64.pow(name.len() as u32), name.len())
        }
        "MM" => pad_digits(months % 12, 2),
        "DDD" => (months * 30 + i64::from(interval.days), pad(3)),
        "DD" => (interval.days.into(), pad(2)),
        "HH24" => pad_digits(seconds / 3600, 2),
        "HH12" | "HH" if seconds / 3600 % 12 == 0 => (12, pad_digits(seconds / 3600, 2).1),
        "HH12" | "HH" => pad_digits(seconds / 3600 % 12, 2),
        "MI" => pad_digits(seconds / 60 % 60, 2),
        "SS" => pad_digits(seconds % 60, 2),
        "SSSS" | "SSSSS" => (seconds, 0),
        "AM" | "PM" | "A.M." | "P.M." => {
            return write_field(output, keyword, calendar::split_timestamp(micros.max(0))?);
        }
        name => {
            let width = get_fraction_width(name);
            let width =
                width.ok_or_else(|| create_keyword_error(keyword, "to_char of an interval"))?;
            (micros % calendar::MICROS_PER_SECOND / 10_i64.pow(6 - width as u32), width)
        }
    };
    write!(output, "{number:0width$}")?;
    if let Some(case) = keyword.ordinal {
        write_word(output, get_ordinal_suffix((number % 100).unsigned_abs() as u32), case);
    }
    Ok(())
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
