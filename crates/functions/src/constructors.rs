//! Dates, times and intervals from their fields. Seconds are `float8` and other fields `integer`.

use arrow::array::{
    Date32Array, IntervalMonthDayNanoArray, Time64MicrosecondArray, TimestampMicrosecondArray,
};
use arrow::datatypes::IntervalMonthDayNano as Interval;
use chrono::NaiveDate;
use datafusion::common::{DataFusionError, Result};
use shoal_core::ErrorKind;

use super::calendar::{self, MICROS_PER_DAY, MICROS_PER_MINUTE, MICROS_PER_SECOND};
use super::datetime::{parse_zone, parse_zone_argument};
use super::row::Row;
use super::text::parse_iso_offset;
use super::{Kernel, create_range_error};
use crate::error::wrap_error;
use crate::interval_fields::IntervalFields;

/// `(year, month, day) -> date`.
pub const DATE: Kernel = Kernel::new("pg.make_date", |arguments| {
    arguments
        .finish(arguments.map_rows::<Date32Array, _>(|row| Ok(read_date(row)?.to_epoch_days()))?)
});
/// `(hour, minute, second) -> time`.
pub const TIME: Kernel = Kernel::new("pg.make_time", |arguments| {
    arguments.finish(arguments.map_rows::<Time64MicrosecondArray, _>(|row| read_time(row, 0))?)
});
/// `(year, month, day, hour, minute, second) -> timestamp`.
pub const TIMESTAMP: Kernel = Kernel::new("pg.make_timestamp", |arguments| {
    arguments.finish(arguments.map_rows::<TimestampMicrosecondArray, _>(read_timestamp)?)
});
/// As [`TIMESTAMP`], then `(zone, abbreviation or ISO offset, literal zone) -> timestamptz`.
pub const TIMESTAMP_IN_ZONE: Kernel = Kernel::new("pg.make_timestamptz", |arguments| {
    let session_zone = parse_zone(arguments.get_literal(7))?;
    arguments.finish(arguments.map_rows::<TimestampMicrosecondArray, _>(|row| {
        let name = row.get_text(6);
        let zone =
            parse_iso_offset(name).map_or_else(|| parse_zone_argument(name, &session_zone), Ok)?;
        calendar::convert_from_local(read_timestamp(row)?, &zone)
    })?)
});
/// `(years, months, weeks, days, hours, minutes, seconds) -> interval`.
pub const INTERVAL: Kernel = Kernel::new("pg.make_interval", |arguments| {
    arguments.finish(arguments.map_rows::<IntervalMonthDayNanoArray, _>(|row| {
        read_interval(row).ok_or_else(|| create_range_error("interval"))
    })?)
});

/// The year -1 is 1 BC, and there is no year 0.
fn read_date(row: &Row) -> Result<NaiveDate> {
    let [year, month, day] = [0, 1, 2].map(|index| row.get_integer(index));
    NaiveDate::from_ymd_opt(year + i32::from(year < 0), month as u32, day as u32)
        .filter(|_| year != 0)
        .ok_or_else(|| create_field_error(&format!("date {year}-{month:02}-{day:02}")))
}

fn read_time(row: &Row, first_index: usize) -> Result<i64> {
    let (hour, minute) = (row.get_integer(first_index), row.get_integer(first_index + 1));
    let second = row.get_float(first_index + 2);
    let is_valid = hour >= 0 && (0..60).contains(&minute) && (0.0..=60.0).contains(&second);
    count_micros(hour, minute, second)
        .filter(|micros| is_valid && *micros <= MICROS_PER_DAY)
        .ok_or_else(|| create_field_error(&format!("time {hour}:{minute:02}:{second:02}")))
}

fn create_field_error(value: &str) -> DataFusionError {
    wrap_error(ErrorKind::DatetimeOverflow, format!("a field of {value} is out of range"))
}

fn read_timestamp(row: &Row) -> Result<i64> {
    Ok(calendar::get_midnight(read_date(row)?) + read_time(row, 3)?)
}

fn read_interval(row: &Row) -> Option<Interval> {
    let [years, months, weeks, days, hours, minutes] =
        std::array::from_fn(|it| row.get_integer(it));
    let fields = IntervalFields {
        months: years.checked_mul(12)?.checked_add(months)?,
        days: weeks.checked_mul(7)?.checked_add(days)?,
        micros: count_micros(hours, minutes, row.get_float(6))?,
    };
    fields.to_arrow()
}

fn count_micros(hours: i32, minutes: i32, seconds: f64) -> Option<i64> {
    let micros = (seconds * MICROS_PER_SECOND as f64).round_ties_even();
    let micros = (micros.abs() < i64::MAX as f64).then_some(micros as i64)?;
    (i64::from(hours) * 60 + i64::from(minutes)).checked_mul(MICROS_PER_MINUTE)?.checked_add(micros)
}
