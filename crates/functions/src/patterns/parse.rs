//! `to_timestamp` and `to_date` of text.

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use chrono::{Datelike, NaiveDate};
use datafusion::common::{DataFusionError, Result};
use shoal_core::ErrorKind;

use super::{
    DAY_NAMES, Item, Keyword, MONTH_NAMES, NAME_WIDTH, compile_pattern, create_keyword_error,
    get_fraction_width,
};
use crate::Arguments;
use crate::calendar::{self, MICROS_PER_SECOND};
use crate::datetime::parse_zone;
use crate::error::wrap_error;
use crate::numeric::divide_rounding;
use crate::text::{create_datetime_error, parse_iso_offset};
use crate::time_zone::TimeZone;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Rules {
    #[default]
    PostgreSql,
    /// The whole text must match the whole pattern, and the result keeps only milliseconds.
    Trino { first_year: u32 },
}

/// PostgreSQL rounds a timestamp away from this instant, the start of 2000.
const ROUNDING_ORIGIN: i64 = 946_684_800 * MICROS_PER_SECOND;

pub(super) fn parse_timestamps(arguments: &Arguments, rules: Rules) -> Result<ArrayRef> {
    let texts = cast(&arguments.get_array(0)?, &DataType::Utf8View)?;
    let zone = parse_zone(arguments.get_literal(2))?;
    let has_zone = matches!(arguments.return_type, DataType::Timestamp(_, Some(_)));
    let mut results = TimestampMicrosecondArray::builder(texts.len());
    arguments.for_each_compiled(1, compile_pattern, |row, items| {
        let Some(items) = items.filter(|_| texts.is_valid(row)) else {
            results.append_null();
            return Ok(());
        };
        let text = texts.as_string_view().value(row);
        let mut reader = FieldReader { rules, text, rest: text, ..Default::default() };
        let local = reader.read_items(items)?;
        let zone = reader.zone.as_ref().unwrap_or(&zone);
        results.append_value(match rules {
            _ if !has_zone => local,
            Rules::Trino { .. } => calendar::convert_to_first_instant(local, zone)?,
            Rules::PostgreSql => {
                let unit = 10_i64.pow(reader.rounded_digit_count);
                let distance = calendar::convert_from_local(local, zone)? - ROUNDING_ORIGIN;
                ROUNDING_ORIGIN + divide_rounding(distance.into(), unit.into()) as i64 * unit
            }
        });
        Ok(())
    })?;
    arguments.finish(results.finish())
}

/// The numbers that the pattern has given so far.
#[derive(Default)]
struct Fields {
    year: Option<u32>,
    month: Option<u32>,
    day: Option<u32>,
    day_of_year: Option<u32>,
    hour: Option<u32>,
    /// 0 before noon and 1 after it, if the hour is on the 12-hour clock.
    meridiem: Option<u32>,
    minute: Option<u32>,
    second: Option<u32>,
    /// The microseconds that `MS` gave.
    coarse_micros: Option<u32>,
    micros: Option<u32>,
}

type FieldSelector = fn(&mut Fields) -> &mut Option<u32>;

/// Collects the fields of one input value. Those that the pattern lacks keep their defaults.
#[derive(Default)]
struct FieldReader<'a> {
    text: &'a str,
    rest: &'a str,
    rules: Rules,
    fields: Fields,
    /// How many of the six fractional digits `FF1` to `FF5` remove.
    rounded_digit_count: u32,
    zone: Option<TimeZone>,
}

impl FieldReader<'_> {
    fn read_items(&mut self, items: &[Item]) -> Result<i64> {
        let is_strict = self.rules != Rules::PostgreSql;
        for (index, item) in items.iter().enumerate() {
            match item {
                Item::Literal(expected) if is_strict => {
                    let rest = self.rest.strip_prefix(|it: char| it.eq_ignore_ascii_case(expected));
                    self.rest =
                        rest.ok_or_else(|| self.create_error(&format!("expected {expected:?}")))?;
                }
                _ if self.rest.is_empty() && !is_strict => break,
                // A separator matches any one separator, or none. A letter skips one character.
                Item::Literal(expected) => {
                    let is_skipped =
                        |actual: char| expected.is_alphanumeric() || !actual.is_alphanumeric();
                    self.rest = self.rest.strip_prefix(is_skipped).unwrap_or(self.rest);
                }
                Item::Keyword(keyword) => {
                    let is_fixed_width = matches!(items.get(index + 1), Some(Item::Keyword(_)));
                    self.rest = self.rest.trim_start();
                    self.read_field(keyword, is_fixed_width && keyword.is_padded)?;
                }
            }
        }
        if is_strict && !self.rest.is_empty() {
            return Err(self.create_error(&format!("{:?} is left over", self.rest)));
        }
        let create_error =
            || create_datetime_error(ErrorKind::DatetimeOverflow, "timestamp", self.text);
        self.combine_fields().ok_or_else(create_error)
    }

    fn read_field(&mut self, keyword: &Keyword, is_fixed_width: bool) -> Result<()> {
        let rules = self.rules;
        let mut read_number = |width| self.read_digits(if is_fixed_width { width } else { 9 });
        match keyword.name {
            "YYYY" => {
                let year = read_number(4)?.0;
                self.set_field(keyword, |it| &mut it.year, year)?;
            }
            "YY" => {
                let year = match (read_number(2)?, rules) {
                    ((year, 2), Rules::Trino { first_year }) => {
                        first_year + (year + 100 - first_year % 100) % 100
                    }
                    ((year @ ..70, ..4), Rules::PostgreSql) => year + 2000,
                    ((year @ ..100, ..4), Rules::PostgreSql) => year + 1900,
                    ((year @ ..520, 3), Rules::PostgreSql) => year + 2000,
                    ((year, 3), Rules::PostgreSql) => year + 1000,
                    ((year, _), _) => year,
                };
                self.set_field(keyword, |it| &mut it.year, year)?;
            }
            name @ ("MM" | "DD" | "DDD" | "HH24" | "HH12" | "HH" | "MI" | "SS") => {
                let value = read_number(if name == "DDD" { 3 } else { 2 })?.0;
                let select: FieldSelector = match name {
                    "MM" => |it| &mut it.month,
                    "DD" => |it| &mut it.day,
                    "DDD" => |it| &mut it.day_of_year,
                    "MI" => |it| &mut it.minute,
                    "SS" => |it| &mut it.second,
                    _ => |it| &mut it.hour,
                };
                self.set_field(keyword, select, value)?;
                if matches!(name, "HH12" | "HH") {
                    self.fields.meridiem.get_or_insert(0);
                }
            }
            "AM" | "PM" => {
                let meridiem = self.read_name(&["AM", "PM"], 2)?;
                self.set_field(keyword, |it| &mut it.meridiem, meridiem)?;
            }
            name @ ("MONTH" | "MON") => {
                let month =
                    self.read_name(&MONTH_NAMES, if name == "MON" { 3 } else { NAME_WIDTH })?;
                self.set_field(keyword, |it| &mut it.month, month + 1)?;
            }
            "DAY" => drop(self.read_name(&DAY_NAMES, NAME_WIDTH)?),
            "DY" => drop(self.read_name(&DAY_NAMES, 3)?),
            "OF" => {
                self.zone = parse_iso_offset(std::mem::take(&mut self.rest));
                self.zone.ok_or_else(|| self.create_error("expected an offset from UTC"))?;
            }
            name => {
                let width = get_fraction_width(name);
                let width = width
                    .ok_or_else(|| create_keyword_error(keyword, "to_timestamp and to_date"))?;
                let (digits, digit_count) = read_number(width)?;
                let scale = digit_count.min(if name == "MS" { 3 } else { 6 });
                let micros = match self.rules {
                    Rules::PostgreSql => digits.saturating_mul(10_u32.pow(6 - scale as u32)),
                    Rules::Trino { .. } => {
                        digits * 10_u32.pow(9 - digit_count as u32) / 1_000_000 * 1_000
                    }
                };
                let select: FieldSelector = match rules {
                    Rules::PostgreSql if name == "MS" => |it| &mut it.coarse_micros,
                    _ => |it| &mut it.micros,
                };
                self.set_field(keyword, select, micros)?;
                self.rounded_digit_count =
                    if name.starts_with("FF") { 6 - width as u32 } else { 0 };
            }
        }
        if keyword.ordinal.is_some() {
            self.rest = self.rest.get(2..).unwrap_or_default();
        }
        Ok(())
    }

    /// PostgreSQL refuses a second, different value for a field, unless the first was 0.
    fn set_field(&mut self, keyword: &Keyword, select: FieldSelector, value: u32) -> Result<()> {
        match select(&mut self.fields).replace(value) {
            Some(previous @ 1..) if previous != value && self.rules == Rules::PostgreSql => {
                Err(self
                    .create_error(&format!("conflicting values for the field {}", keyword.name)))
            }
            _ => Ok(()),
        }
    }

    /// Returns a number and how many digits it has.
    fn read_digits(&mut self, max_count: usize) -> Result<(u32, usize)> {
        let count = self.rest.bytes().take(max_count).take_while(u8::is_ascii_digit).count();
        let number =
            self.rest[..count].parse().map_err(|_| self.create_error("expected a number"))?;
        self.rest = &self.rest[count..];
        Ok((number, count))
    }

    /// Returns the index of the name that comes next, when cut to `max_length`.
    fn read_name(&mut self, names: &[&str], max_length: usize) -> Result<u32> {
        for (index, name) in (0..).zip(names) {
            let name = &name[..name.len().min(max_length)];
            if let Some((prefix, rest)) = self.rest.split_at_checked(name.len())
                && prefix.eq_ignore_ascii_case(name)
            {
                self.rest = rest;
                return Ok(index);
            }
        }
        Err(self.create_error(&format!("expected a name such as {}", names[0])))
    }

    fn combine_fields(&self) -> Option<i64> {
        let Fields { year, month, day, day_of_year, hour, meridiem, minute, second, .. } =
            self.fields;
        let is_postgres = self.rules == Rules::PostgreSql;
        let year = year.unwrap_or(match self.rules {
            Rules::PostgreSql => 0,
            Rules::Trino { .. } if month.or(day).or(day_of_year).is_some() => 2000,
            Rules::Trino { .. } => 1970,
        }) as i32;
        let default =
            NaiveDate::from_yo_opt(year, day_of_year.unwrap_or(1).max(is_postgres.into()))?;
        // In PostgreSQL, a month or a day of 0 or 1 is the same as none.
        let is_given = |value: &u32| if is_postgres { *value > 1 } else { day_of_year.is_none() };
        let [month, day] = [(month, default.month()), (day, default.day())]
            .map(|(value, default)| value.filter(is_given).unwrap_or(default));
        let hour = match (hour.unwrap_or(0), meridiem) {
            (13.., Some(_)) => return None,
            (0, Some(_)) if is_postgres => return None,
            (hour, Some(meridiem)) => hour % 12 + 12 * meridiem,
            (hour, None) => hour,
        };
        let date = NaiveDate::from_ymd_opt(year, month, day)?;
        let time = date.and_hms_opt(hour, minute.unwrap_or(0), second.unwrap_or(0))?;
        let seconds = time.and_utc().timestamp();
        let micros: i64 = [self.fields.coarse_micros, self.fields.micros]
            .into_iter()
            .flatten()
            .map(i64::from)
            .sum();
        (micros < MICROS_PER_SECOND).then_some(seconds * MICROS_PER_SECOND + micros)
    }

    fn create_error(&self, reason: &str) -> DataFusionError {
        wrap_error(
            ErrorKind::InvalidDatetime,
            format!("{:?} does not match the pattern: {reason}", self.text),
        )
    }
}
