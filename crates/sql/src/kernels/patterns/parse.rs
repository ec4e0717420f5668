//! `to_timestamp` and `to_date` of text.

use arrow::array::{Array, ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use chrono::NaiveDate;
use datafusion::common::{DataFusionError, Result};
use shoal_core::ErrorKind;

use super::{
    DAY_NAMES, Item, Keyword, MONTH_NAMES, NAME_WIDTH, compile_pattern, create_keyword_error,
    get_fraction_width,
};
use crate::error::wrap_error;
use crate::kernels::Arguments;
use crate::kernels::calendar::{self, MICROS_PER_SECOND};
use crate::kernels::datetime::parse_zone;
use crate::kernels::numeric::divide_rounding;
use crate::kernels::text::parse_iso_offset;
use crate::session::TimeZone;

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

/// Collects the fields of one input value. Those that the pattern lacks keep their defaults.
#[derive(Default)]
struct FieldReader<'a> {
    text: &'a str,
    rest: &'a str,
    rules: Rules,
    year: Option<u32>,
    month: Option<u32>,
    day: Option<u32>,
    day_of_year: Option<u32>,
    hour: u32,
    /// `Some` if the hour is on the 12-hour clock.
    is_afternoon: Option<bool>,
    minute: u32,
    second: u32,
    micros: u32,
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
        self.combine_fields().ok_or_else(|| self.create_error("a field is out of range"))
    }

    fn read_field(&mut self, keyword: &Keyword, is_fixed_width: bool) -> Result<()> {
        let mut read_number = |width| self.read_digits(if is_fixed_width { width } else { 9 });
        match keyword.name {
            "YYYY" => self.year = Some(read_number(4)?.0),
            "YY" => {
                self.year = Some(match (read_number(2)?, self.rules) {
                    ((year, 2), Rules::Trino { first_year }) => {
                        first_year + (year + 100 - first_year % 100) % 100
                    }
                    ((year @ ..70, ..4), Rules::PostgreSql) => year + 2000,
                    ((year @ ..100, ..4), Rules::PostgreSql) => year + 1900,
                    ((year @ ..520, 3), Rules::PostgreSql) => year + 2000,
                    ((year, 3), Rules::PostgreSql) => year + 1000,
                    ((year, _), _) => year,
                });
            }
            "MM" => self.month = Some(read_number(2)?.0),
            "DD" => self.day = Some(read_number(2)?.0),
            "DDD" => self.day_of_year = Some(read_number(3)?.0),
            "HH24" => self.hour = read_number(2)?.0,
            "HH12" | "HH" => {
                self.hour = read_number(2)?.0;
                self.is_afternoon.get_or_insert(false);
            }
            "MI" => self.minute = read_number(2)?.0,
            "SS" => self.second = read_number(2)?.0,
            "AM" | "PM" => self.is_afternoon = Some(self.read_name(&["AM", "PM"], 2)? == 1),
            "MONTH" => self.month = Some(self.read_name(&MONTH_NAMES, NAME_WIDTH)? + 1),
            "MON" => self.month = Some(self.read_name(&MONTH_NAMES, 3)? + 1),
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
                self.micros = match self.rules {
                    Rules::PostgreSql => digits.saturating_mul(10_u32.pow(6 - scale as u32)),
                    Rules::Trino { .. } => {
                        digits * 10_u32.pow(9 - digit_count as u32) / 1_000_000 * 1_000
                    }
                };
                self.rounded_digit_count =
                    if name.starts_with("FF") { 6 - width as u32 } else { 0 };
            }
        }
        if keyword.ordinal.is_some() {
            self.rest = self.rest.get(2..).unwrap_or_default();
        }
        Ok(())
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
        let year = self.year.unwrap_or(match self.rules {
            Rules::PostgreSql => 0,
            Rules::Trino { .. } if self.month.or(self.day).or(self.day_of_year).is_some() => 2000,
            Rules::Trino { .. } => 1970,
        }) as i32;
        let date = match self.day_of_year {
            Some(day) => NaiveDate::from_yo_opt(year, day),
            None => NaiveDate::from_ymd_opt(year, self.month.unwrap_or(1), self.day.unwrap_or(1)),
        };
        let hour = match self.is_afternoon {
            Some(_) if self.hour > 12 => return None,
            Some(is_afternoon) => self.hour % 12 + 12 * u32::from(is_afternoon),
            None => self.hour,
        };
        let seconds = date?.and_hms_opt(hour, self.minute, self.second)?.and_utc().timestamp();
        let micros = i64::from(self.micros);
        (micros < MICROS_PER_SECOND).then_some(seconds * MICROS_PER_SECOND + micros)
    }

    fn create_error(&self, reason: &str) -> DataFusionError {
        wrap_error(
            ErrorKind::InvalidText,
            format!("{:?} does not match the pattern: {reason}", self.text),
        )
    }
}
