//! PostgreSQL's formats for dates, times and intervals, with `DateStyle` ISO and `IntervalStyle`
//! postgres.

use arrow::datatypes::IntervalMonthDayNano;
use bytes::{BufMut, BytesMut};
use chrono::{Datelike, NaiveDate};
use shoal_sql::{IntervalFields, TimeZone};

use super::number::{write_integer, write_padded};

const MICROS_PER_SECOND: i64 = 1_000_000;
pub(crate) const MICROS_PER_DAY: i64 = 86_400 * MICROS_PER_SECOND;

/// The binary formats count from 2000-01-01, and Arrow from 1970-01-01.
pub(crate) const POSTGRES_EPOCH_DAYS: i32 = 10_957;
pub(crate) const POSTGRES_EPOCH_MICROS: i64 = POSTGRES_EPOCH_DAYS as i64 * MICROS_PER_DAY;

/// The Gregorian calendar repeats every 400 years, which extends chrono's range to all of Arrow's.
const DAYS_PER_400_YEARS: i64 = 146_097;

pub(super) fn write_date(days: i32, output: &mut BytesMut) {
    let era = write_calendar_date(days.into(), output);
    output.put_slice(era);
}

pub(super) fn write_time(micros: i64, output: &mut BytesMut) {
    write_clock(micros.unsigned_abs(), output);
}

/// Writes local time and its offset if there is a `zone`.
pub(super) fn write_timestamp(micros: i64, zone: Option<TimeZone>, output: &mut BytesMut) {
    let offset_seconds = zone.map(|zone| zone.get_offset_seconds(micros));
    let shift = i64::from(offset_seconds.unwrap_or(0)) * MICROS_PER_SECOND;
    let time = micros.rem_euclid(MICROS_PER_DAY) + shift;
    let days = micros.div_euclid(MICROS_PER_DAY) + time.div_euclid(MICROS_PER_DAY);
    let era = write_calendar_date(days, output);
    output.put_u8(b' ');
    write_time(time.rem_euclid(MICROS_PER_DAY), output);
    if let Some(offset_seconds) = offset_seconds {
        write_offset(offset_seconds, output);
    }
    output.put_slice(era);
}

/// Writes all six fractional digits, as Trino does. The year must be positive.
pub(super) fn write_padded_timestamp(micros: i64, output: &mut BytesMut) {
    write_calendar_date(micros.div_euclid(MICROS_PER_DAY), output);
    output.put_u8(b' ');
    let time = micros.rem_euclid(MICROS_PER_DAY) as u64;
    write_clock(time - time % 1_000_000, output);
    output.put_u8(b'.');
    write_padded(time % 1_000_000, 6, output);
}

/// Returns the era suffix, which goes after the time and the offset.
fn write_calendar_date(days: i64, output: &mut BytesMut) -> &'static [u8] {
    let date = NaiveDate::from_epoch_days(days.rem_euclid(DAYS_PER_400_YEARS) as i32)
        .expect("the years 1970 to 2369 are in range");
    let year = i64::from(date.year()) + 400 * days.div_euclid(DAYS_PER_400_YEARS);
    write_padded(if year > 0 { year } else { 1 - year } as u64, 4, output);
    write_field(b'-', date.month(), output);
    write_field(b'-', date.day(), output);
    if year > 0 { b"" } else { b" BC" }
}

fn write_clock(micros: u64, output: &mut BytesMut) {
    let (seconds, fraction) = (micros / 1_000_000, micros % 1_000_000);
    write_padded(seconds / 3600, 2, output);
    write_field(b':', (seconds / 60 % 60) as u32, output);
    write_field(b':', (seconds % 60) as u32, output);
    if fraction > 0 {
        output.put_u8(b'.');
        write_padded(fraction, 6, output);
        while output.ends_with(b"0") {
            output.truncate(output.len() - 1);
        }
    }
}

fn write_offset(offset_seconds: i32, output: &mut BytesMut) {
    let seconds = offset_seconds.unsigned_abs();
    write_field(if offset_seconds < 0 { b'-' } else { b'+' }, seconds / 3600, output);
    if !seconds.is_multiple_of(3600) {
        write_field(b':', seconds / 60 % 60, output);
    }
    if !seconds.is_multiple_of(60) {
        write_field(b':', seconds % 60, output);
    }
}

/// Writes `separator` and two digits.
fn write_field(separator: u8, value: u32, output: &mut BytesMut) {
    output.extend_from_slice(&[separator, b'0' + (value / 10) as u8, b'0' + (value % 10) as u8]);
}

/// PostgreSQL's representation of an interval. Each field has its own sign.
#[derive(Clone, Copy)]
pub(super) struct Interval {
    months: i32,
    days: i32,
    micros: i64,
}

impl From<IntervalMonthDayNano> for Interval {
    fn from(value: IntervalMonthDayNano) -> Self {
        let IntervalFields { months, days, micros } = value.into();
        Self { months, days, micros }
    }
}

impl Interval {
    /// Counts 24 hours as a day, as PostgreSQL does when it subtracts timestamps.
    pub(super) fn from_duration(micros: i64) -> Self {
        Self { months: 0, days: (micros / MICROS_PER_DAY) as i32, micros: micros % MICROS_PER_DAY }
    }

    pub(super) fn write_binary(self, output: &mut BytesMut) {
        output.put_i64(self.micros);
        output.put_i32(self.days);
        output.put_i32(self.months);
    }

    pub(super) fn write_text(self, output: &mut BytesMut) {
        let mut previous = 0;
        let mut write_sign = |value: i64, output: &mut BytesMut| {
            if previous != 0 {
                output.put_u8(b' ');
            }
            if value < 0 || previous < 0 {
                output.put_u8(if value < 0 { b'-' } else { b'+' });
            }
            previous = value;
        };
        let fields = [(self.months / 12, " year"), (self.months % 12, " mon"), (self.days, " day")];
        for (count, unit) in fields.into_iter().filter(|(count, _)| *count != 0) {
            write_sign(count.into(), output);
            write_integer(count.unsigned_abs(), output);
            output.put_slice(unit.as_bytes());
            output.put_slice(if count == 1 { b"" } else { b"s" });
        }
        if self.micros != 0 || (self.months == 0 && self.days == 0) {
            write_sign(self.micros, output);
            write_clock(self.micros.unsigned_abs(), output);
        }
    }
}
