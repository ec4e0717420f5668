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
use crate::kernels::text::parse_iso_offset;
use crate::session::TimeZone;

pub(super) fn parse_timestamps(arguments: &Arguments) -> Result<ArrayRef> {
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
        let mut reader =
            FieldReader { text, rest: text, year: 0, month: 1, day: 1, ..Default::default() };
        let local = reader.read_items(items)?;
        let zone = reader.zone.as_ref().unwrap_or(&zone);
        results.append_value(if has_zone {
            calendar::convert_from_local(local, zone)?
        } else {
            local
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
    year: u32,
    month: u32,
    day: u32,
    day_of_year: Option<u32>,
    hour: u32,
    /// `Some` if the hour is on the 12-hour clock.
    is_afternoon: Option<bool>,
    minute: u32,
    second: u32,
    micros: u32,
    zone: Option<TimeZone>,
}

impl FieldReader<'_> {
    fn read_items(&mut self, items: &[Item]) -> Result<i64> {
        for (index, item) in items.iter().enumerate() {
            match item {
                _ if self.rest.is_empty() => break,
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
        self.combine_fields().ok_or_else(|| self.create_error("a field is out of range"))
    }

    fn read_field(&mut self, keyword: &Keyword, is_fixed_width: bool) -> Result<()> {
        let mut read_number = |width| self.read_digits(if is_fixed_width { width } else { 9 });
        match keyword.name {
            "YYYY" => self.year = read_number(4)?.0,
            "YY" => {
                self.year = match read_number(2)? {
                    (year @ ..70, ..4) => year + 2000,
                    (year @ ..100, ..4) => year + 1900,
                    (year, _) => year,
                };
            }
            "MM" => self.month = read_number(2)?.0,
            "DD" => self.day = read_number(2)?.0,
            "DDD" => self.day_of_year = Some(read_number(3)?.0),
            "HH24" => self.hour = read_number(2)?.0,
            "HH12" | "HH" => {
                self.hour = read_number(2)?.0;
                self.is_afternoon.get_or_insert(false);
            }
            "MI" => self.minute = read_number(2)?.0,
            "SS" => self.second = read_number(2)?.0,
            "AM" | "PM" => self.is_afternoon = Some(self.read_name(&["AM", "PM"], 2)? == 1),
            "MONTH" => self.month = self.read_name(&MONTH_NAMES, NAME_WIDTH)? + 1,
            "MON" => self.month = self.read_name(&MONTH_NAMES, 3)? + 1,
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
                let (digits, digit_count) = self.read_digits(width)?;
                self.micros = digits * 10_u32.pow(6 - digit_count as u32);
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
        let date = match self.day_of_year {
            Some(day) => NaiveDate::from_yo_opt(self.year as i32, day),
            None => NaiveDate::from_ymd_opt(self.year as i32, self.month, self.day),
        };
        let hour = match self.is_afternoon {
            Some(_) if self.hour > 12 => return None,
            Some(is_afternoon) => self.hour % 12 + 12 * u32::from(is_afternoon),
            None => self.hour,
        };
        let seconds = date?.and_hms_opt(hour, self.minute, self.second)?.and_utc().timestamp();
        Some(seconds * MICROS_PER_SECOND + i64::from(self.micros))
    }

    fn create_error(&self, reason: &str) -> DataFusionError {
        wrap_error(
            ErrorKind::InvalidText,
            format!("{:?} does not match the pattern: {reason}", self.text),
        )
    }
}
