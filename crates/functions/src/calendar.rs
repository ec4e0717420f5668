//! Calendar arithmetic on single values. A *local* timestamp is a wall-clock reading, counted in
//! microseconds since 1970-01-01 00:00 on that clock.

use arrow::datatypes::IntervalMonthDayNano as Interval;
use chrono::{DateTime, Datelike, Months, NaiveDate, NaiveDateTime, NaiveTime};
use datafusion::common::{DataFusionError, Result};
use shoal_core::ErrorKind;

use super::create_range_error;
use super::interval::count_micros;
use crate::error::wrap_error;
use crate::interval_fields::IntervalFields;
use crate::time_zone::TimeZone;

/// Microseconds in a second.
pub const MICROS_PER_SECOND: i64 = 1_000_000;
/// Microseconds in a minute.
pub const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
/// Microseconds in an hour.
pub const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;
/// Microseconds in 24 hours.
pub const MICROS_PER_DAY: i64 = 24 * MICROS_PER_HOUR;
/// Nanoseconds in a microsecond.
pub const NANOS_PER_MICRO: i64 = 1_000;

/// A unit of `date_trunc` or a field of `extract`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants are SQL keywords")]
pub enum Field {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Epoch,
}

impl Field {
    /// Parses the field name of `extract` or `date_trunc`.
    pub fn parse(name: &str) -> Result<Self> {
        Ok(match name.to_ascii_lowercase().as_str() {
            "microsecond" | "microseconds" | "usec" | "us" => Self::Microsecond,
            "millisecond" | "milliseconds" | "msec" | "ms" => Self::Millisecond,
            "second" | "seconds" | "sec" | "s" => Self::Second,
            "minute" | "minutes" | "min" | "m" => Self::Minute,
            "hour" | "hours" | "hr" | "h" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "yr" | "y" => Self::Year,
            "decade" | "decades" => Self::Decade,
            "century" | "centuries" => Self::Century,
            "millennium" | "millennia" => Self::Millennium,
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "epoch" => Self::Epoch,
            _ => {
                let message = format!("date or time unit {name:?} is not recognized");
                return Err(wrap_error(ErrorKind::InvalidParameter, message));
            }
        })
    }

    /// Returns the number of fractional digits in the field's extracted value.
    pub fn get_scale(self) -> i8 {
        match self {
            Self::Second | Self::Epoch => 6,
            Self::Millisecond => 3,
            _ => 0,
        }
    }

    /// Returns the length of a unit that is shorter than a day.
    pub fn get_clock_micros(self) -> Option<i64> {
        match self {
            Self::Microsecond => Some(1),
            Self::Millisecond => Some(1_000),
            Self::Second => Some(MICROS_PER_SECOND),
            Self::Minute => Some(MICROS_PER_MINUTE),
            Self::Hour => Some(MICROS_PER_HOUR),
            _ => None,
        }
    }

    /// Returns one unit as an interval that has exactly one non-zero field.
    pub fn get_interval(self, operation: &str) -> Result<Interval> {
        Ok(match (self, self.get_clock_micros()) {
            (_, Some(micros)) => Interval::new(0, 0, micros * NANOS_PER_MICRO),
            (Self::Day, _) => Interval::new(0, 1, 0),
            (Self::Week, _) => Interval::new(0, 7, 0),
            (Self::Month, _) => Interval::new(1, 0, 0),
            (Self::Quarter, _) => Interval::new(3, 0, 0),
            (Self::Year, _) => Interval::new(12, 0, 0),
            (Self::Decade, _) => Interval::new(120, 0, 0),
            (Self::Century, _) => Interval::new(1_200, 0, 0),
            (Self::Millennium, _) => Interval::new(12_000, 0, 0),
            _ => return Err(self.create_misuse_error(operation)),
        })
    }

    /// Returns the error for an `operation` that does not support this unit.
    pub fn create_misuse_error(self, operation: &str) -> DataFusionError {
        wrap_error(
            ErrorKind::InvalidParameter,
            format!("{operation} does not support the unit {self:?}"),
        )
    }
}

pub(super) fn split_timestamp(local: i64) -> Result<NaiveDateTime> {
    let datetime = DateTime::from_timestamp_micros(local);
    datetime.map(|datetime| datetime.naive_utc()).ok_or_else(|| create_range_error("timestamp"))
}

pub(super) fn get_midnight(date: NaiveDate) -> i64 {
    date.and_time(NaiveTime::MIN).and_utc().timestamp_micros()
}

pub(super) fn add_micros(timestamp: i64, micros: i64) -> Result<i64> {
    timestamp.checked_add(micros).ok_or_else(|| create_range_error("timestamp"))
}

/// Returns how far `zone` is ahead of UTC at the instant `utc`, in microseconds.
pub(super) fn get_offset(utc: i64, zone: &TimeZone) -> i64 {
    i64::from(zone.get_offset_seconds(utc)) * MICROS_PER_SECOND
}

/// Returns the local time in `zone` at `utc`, in microseconds.
pub fn convert_to_local(utc: i64, zone: &TimeZone) -> Result<i64> {
    add_micros(utc, get_offset(utc, zone))
}

/// A reading that a transition skips takes the offset before it, and one that a transition repeats
/// takes the offset after it. Both rules select the later instant.
pub fn convert_from_local(local: i64, zone: &TimeZone) -> Result<i64> {
    let before = get_offset(add_micros(local, -MICROS_PER_DAY)?, zone);
    let after = get_offset(add_micros(local, MICROS_PER_DAY)?, zone);
    let is_after = before == after || get_offset(local - after, zone) == after;
    Ok(local - if is_after { after } else { before })
}

/// As [`convert_from_local`], but a repeated reading takes the offset at the instant `reference`.
pub(super) fn convert_from_local_near(local: i64, reference: i64, zone: &TimeZone) -> Result<i64> {
    let offset = get_offset(reference, zone);
    let utc = add_micros(local, -offset)?;
    if get_offset(utc, zone) == offset { Ok(utc) } else { convert_from_local(local, zone) }
}

/// As [`convert_from_local`], but a repeated reading is the earlier instant, as in Trino.
pub(super) fn convert_to_first_instant(local: i64, zone: &TimeZone) -> Result<i64> {
    convert_from_local_near(local, add_micros(local, -MICROS_PER_DAY)?, zone)
}

/// Returns the last date that starts at or before the instant `utc`, in days since 1970. It is not
/// the date on the clock where a transition skips or repeats midnight.
pub(super) fn find_last_started_date(utc: i64, zone: &TimeZone) -> Result<i32> {
    let mut day =
        add_micros(convert_to_local(utc, zone)?, MICROS_PER_DAY)?.div_euclid(MICROS_PER_DAY);
    while convert_from_local(day * MICROS_PER_DAY, zone)? > utc {
        day -= 1;
    }
    Ok(day as i32)
}

pub(super) fn truncate(utc: i64, field: Field, zone: &TimeZone) -> Result<i64> {
    let local = convert_to_local(utc, zone)?;
    if let Some(unit_micros) = field.get_clock_micros() {
        // Keeping the offset keeps the two occurrences of a repeated hour apart.
        return add_micros(utc, -local.rem_euclid(unit_micros));
    }
    if field == Field::Day {
        return convert_from_local(add_micros(local, -local.rem_euclid(MICROS_PER_DAY))?, zone);
    }
    let date = split_timestamp(local)?.date();
    let get_first_day = |year, month| NaiveDate::from_ymd_opt(year, month, 1);
    let year = date.year();
    let start = match field {
        Field::Week => date.week(chrono::Weekday::Mon).checked_first_day(),
        Field::Month => date.with_day(1),
        Field::Quarter => get_first_day(year, date.month0() / 3 * 3 + 1),
        Field::Year => get_first_day(year, 1),
        Field::Decade => get_first_day(year.div_euclid(10) * 10, 1),
        Field::Century => get_first_day((year - 1).div_euclid(100) * 100 + 1, 1),
        Field::Millennium => get_first_day((year - 1).div_euclid(1000) * 1000 + 1, 1),
        _ => return Err(field.create_misuse_error("date_trunc")),
    };
    convert_from_local(get_midnight(start.ok_or_else(|| create_range_error("timestamp"))?), zone)
}

/// Returns the digits of `field`, at the scale that [`Field::get_scale`] gives.
pub(super) fn extract(local: i64, field: Field) -> Result<i64> {
    let get_date = || split_timestamp(local).map(|datetime| datetime.date());
    // There is no year 0, and no century 0.
    let count_periods = |year: i32, length: i64| match (i64::from(year) - 1).div_euclid(length) {
        index if index < 0 => index,
        index => index + 1,
    };
    Ok(match field {
        Field::Epoch => local,
        Field::Microsecond | Field::Millisecond | Field::Second => {
            local.rem_euclid(MICROS_PER_MINUTE)
        }
        Field::Minute => local.rem_euclid(MICROS_PER_HOUR) / MICROS_PER_MINUTE,
        Field::Hour => local.rem_euclid(MICROS_PER_DAY) / MICROS_PER_HOUR,
        Field::Day => get_date()?.day().into(),
        Field::Week => get_date()?.iso_week().week().into(),
        Field::Month => get_date()?.month().into(),
        Field::Quarter => (get_date()?.month0() / 3 + 1).into(),
        Field::Year => count_periods(get_date()?.year(), 1),
        Field::Decade => get_date()?.year().div_euclid(10).into(),
        Field::Century => count_periods(get_date()?.year(), 100),
        Field::Millennium => count_periods(get_date()?.year(), 1000),
        Field::DayOfWeek => get_date()?.weekday().num_days_from_sunday().into(),
        Field::IsoDayOfWeek => get_date()?.weekday().number_from_monday().into(),
        Field::DayOfYear => get_date()?.ordinal().into(),
        Field::IsoYear => count_periods(get_date()?.iso_week().year(), 1),
    })
}

/// Months and days move the wall clock. The rest of `interval` is elapsed time.
pub(super) fn add_interval(mut utc: i64, interval: Interval, zone: &TimeZone) -> Result<i64> {
    let interval = IntervalFields::from(interval);
    if interval.months != 0 {
        let datetime = split_timestamp(convert_to_local(utc, zone)?)?;
        let months = Months::new(interval.months.unsigned_abs());
        let moved = match interval.months {
            ..0 => datetime.checked_sub_months(months),
            _ => datetime.checked_add_months(months),
        };
        let moved = moved.ok_or_else(|| create_range_error("timestamp"))?;
        utc = convert_from_local(moved.and_utc().timestamp_micros(), zone)?;
    }
    if interval.days != 0 {
        let micros = i64::from(interval.days).checked_mul(MICROS_PER_DAY);
        let micros = micros.ok_or_else(|| create_range_error("timestamp"))?;
        utc = convert_from_local(add_micros(convert_to_local(utc, zone)?, micros)?, zone)?;
    }
    add_micros(utc, interval.micros)
}

/// Returns how many whole `unit`s can be added to the earlier timestamp without passing the later
/// one. The count is negative if `end` is the earlier one.
pub(super) fn count_units(start: i64, end: i64, unit: Interval, zone: &TimeZone) -> Result<i64> {
    if end < start {
        return count_units(end, start, unit, zone).map(|count| -count);
    }
    // Trino compares milliseconds.
    let resolution = if unit.nanoseconds == NANOS_PER_MICRO { 1 } else { 1_000 };
    let [start, end] = [start, end].map(|it| it.saturating_sub(it.rem_euclid(resolution)));
    let subtract =
        |end: i64, start| end.checked_sub(start).ok_or_else(|| create_range_error("interval"));
    if unit.nanoseconds != 0 {
        return Ok(subtract(end, start)? / (unit.nanoseconds / NANOS_PER_MICRO));
    }
    let (start, end) = (convert_to_local(start, zone)?, convert_to_local(end, zone)?);
    if unit.days != 0 {
        return Ok(subtract(end, start)? / (i64::from(unit.days) * MICROS_PER_DAY));
    }
    let months =
        count_months(split_timestamp(end)?.date()) - count_months(split_timestamp(start)?.date());
    let is_last_incomplete =
        months > 0 && add_interval(start, Interval::new(months, 0, 0), &TimeZone::UTC)? > end;
    Ok(((months - i32::from(is_last_incomplete)) / unit.months).into())
}

/// Returns the last `origin + n * stride` that is not after `value`, counting in UTC.
pub(super) fn find_bin(stride: Interval, value: i64, origin: i64) -> Result<i64> {
    let micros = count_micros(Interval { months: 0, ..stride });
    if stride.months == 0 && micros > 0 {
        let excess = (i128::from(value) - i128::from(origin)).rem_euclid(micros);
        return (i128::from(value) - excess)
            .try_into()
            .map_err(|_| create_range_error("timestamp"));
    } else if stride.months <= 0 || micros != 0 {
        let message = "the stride of date_bin must be positive, and have either months or a time";
        return Err(wrap_error(ErrorKind::InvalidParameter, message));
    }
    let add_months = |months| add_interval(origin, Interval::new(months, 0, 0), &TimeZone::UTC);
    let months = count_months(split_timestamp(value)?.date())
        - count_months(split_timestamp(origin)?.date());
    let whole_months = months - i32::from(add_months(months)? > value);
    add_months(whole_months - whole_months.rem_euclid(stride.months))
}

fn count_months(date: NaiveDate) -> i32 {
    date.year() * 12 + date.month() as i32
}

/// Subtracts field by field, borrowing the days of the earlier timestamp's month.
pub(super) fn compute_age(end: i64, start: i64) -> Result<Interval> {
    if end < start {
        return compute_age(start, end).map(Interval::wrapping_neg);
    }
    let (end_date, start_date) = (split_timestamp(end)?.date(), split_timestamp(start)?.date());
    let mut months = count_months(end_date) - count_months(start_date);
    let mut days = end_date.day() as i32 - start_date.day() as i32;
    let mut micros = end.rem_euclid(MICROS_PER_DAY) - start.rem_euclid(MICROS_PER_DAY);
    if micros < 0 {
        (days, micros) = (days - 1, micros + MICROS_PER_DAY);
    }
    if days < 0 {
        (months, days) = (months - 1, days + i32::from(start_date.num_days_in_month()));
    }
    Ok(Interval::new(months, days, micros * NANOS_PER_MICRO))
}
