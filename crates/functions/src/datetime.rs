//! Kernels on microsecond timestamps. One without a time zone is passed with the zone `UTC`.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, ArrowNativeTypeOp, AsArray, BooleanArray, Int64Array, TimestampMicrosecondArray,
};
use arrow::compute::{cast, try_binary};
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Int32Type, Int64Type,
    IntervalMonthDayNanoType as Intervals, TimestampMicrosecondType as Timestamps,
};
use datafusion::common::{DataFusionError, Result};
use itertools::izip;
use shoal_core::ErrorKind;

use super::calendar::{self, Field};
use super::text::parse_iso_offset;
use super::{Arguments, Kernel};
use crate::error::wrap_error;
use crate::interval_fields::IntervalFields;
use crate::time_zone::{TimeZone, resolve_abbreviation};

/// `(timestamptz, zone) -> timestamp`.
pub const TO_LOCAL: Kernel =
    Kernel::new("pg.to_local", |arguments| shift_zone(arguments, calendar::convert_to_local));
/// `(timestamp, zone) -> timestamptz`.
pub const FROM_LOCAL: Kernel =
    Kernel::new("pg.from_local", |arguments| shift_zone(arguments, calendar::convert_from_local));
/// `(timestamp[tz], unit, literal zone)`.
pub const TRUNCATE: Kernel = Kernel::new("pg.date_trunc", |arguments| {
    truncate_timestamps(arguments, &parse_zone(arguments.get_literal(2))?)
});
/// `(timestamptz, unit, literal zone or abbreviation, literal zone)`.
pub const TRUNCATE_IN_ZONE: Kernel = Kernel::new("pg.date_trunc_in_zone", |arguments| {
    let session_zone = parse_zone(arguments.get_literal(3))?;
    truncate_timestamps(arguments, &parse_zone_argument(arguments.get_literal(2), &session_zone)?)
});
/// `(timestamp[tz], zone or abbreviation, literal zone)`: `AT TIME ZONE`.
pub const AT_TIME_ZONE: Kernel = Kernel::new("pg.at_time_zone", |arguments| {
    let session_zone = parse_zone(arguments.get_literal(2))?;
    let shift = match arguments.return_type {
        DataType::Timestamp(_, None) => calendar::convert_to_local,
        _ => calendar::convert_from_local,
    };
    let parse = |name: &str| parse_zone_argument(name, &session_zone);
    arguments.map_with_compiled::<Timestamps, Timestamps, _>(parse, shift)
});
/// As [`AT_TIME_ZONE`], with an interval that is the zone's offset east of Greenwich.
pub const AT_OFFSET: Kernel = Kernel::new("pg.at_offset", |arguments| {
    let sign = if matches!(arguments.return_type, DataType::Timestamp(_, None)) { 1 } else { -1 };
    arguments.map_pairs::<Timestamps, Intervals, Timestamps>(|timestamp, offset| {
        let IntervalFields { months: 0, days: 0, micros } = offset.into() else {
            let message = "an interval that is a time zone must not include months or days";
            return Err(wrap_error(ErrorKind::InvalidParameter, message));
        };
        calendar::add_micros(timestamp, sign * (micros - micros % calendar::MICROS_PER_SECOND))
    })
});
/// `(timestamptz, zone) -> integer`: the zone's offset in seconds east of Greenwich.
pub const ZONE_OFFSET: Kernel = Kernel::new("pg.zone_offset", |arguments| {
    let get_offset = |utc, zone: &TimeZone| Ok(zone.get_offset_seconds(utc));
    arguments.map_with_compiled::<Timestamps, Int32Type, _>(parse_zone, get_offset)
});
/// `(timestamp, zone as Trino names it) -> timestamptz`.
pub const WITH_TIME_ZONE: Kernel = Kernel::new("pg.with_timezone", |arguments| {
    let shift = |local, zone: &TimeZone| calendar::convert_from_local_near(local, local, zone);
    arguments.map_with_compiled::<Timestamps, Timestamps, _>(parse_trino_zone, shift)
});
/// `(timestamptz, zone) -> timestamptz`: the first instant at which the clock shows the same time.
pub const FIRST_OCCURRENCE: Kernel = Kernel::new("pg.first_occurrence", |arguments| {
    shift_zone(arguments, |utc, zone| {
        calendar::convert_to_first_instant(calendar::convert_to_local(utc, zone)?, zone)
    })
});
/// `(time or timestamp[tz], bigint) -> the same`: rounds to a multiple of so many microseconds. As in
/// PostgreSQL, a tie goes away from midnight or from the start of 2000.
pub const ROUND_FRACTION: Kernel = Kernel::new("pg.round_fraction", |arguments| {
    const MICROS_BEFORE_2000: i64 = 946_684_800_000_000;
    let is_timestamp = matches!(arguments.return_type, DataType::Timestamp(..));
    let micros = cast(&arguments.get_array(0)?, &DataType::Int64)?;
    let units = arguments.get_primitives::<Int64Type>(1)?;
    let rounded: Int64Array =
        try_binary(micros.as_primitive::<Int64Type>(), &units, |micros, unit| {
            let is_tie_downward = is_timestamp && micros < MICROS_BEFORE_2000;
            let shifted = micros.add_checked(unit / 2 - i64::from(is_tie_downward))?;
            shifted.sub_checked(shifted.rem_euclid(unit))
        })?;
    Ok(cast(&rounded, arguments.return_type)?)
});
/// `(timestamp[tz], zone) -> date`: the greatest date that is not greater than the timestamp.
pub const FLOOR_DATE: Kernel = Kernel::new("pg.floor_date", |arguments| {
    arguments.map_with_compiled::<Timestamps, Date32Type, _>(
        parse_zone,
        calendar::find_last_started_date,
    )
});
/// `(timestamp[tz], zone) -> date`: the least date that is not less than the timestamp.
pub const CEILING_DATE: Kernel = Kernel::new("pg.ceiling_date", |arguments| {
    arguments.map_with_compiled::<Timestamps, Date32Type, _>(parse_zone, |utc, zone| {
        Ok(calendar::find_last_started_date(calendar::add_micros(utc, -1)?, zone)? + 1)
    })
});
/// `(bigint start, bigint end, bigint start, bigint end) -> boolean`.
pub const OVERLAPS: Kernel = Kernel::new("pg.overlaps", |arguments| {
    let [first, second, third, fourth] =
        [0, 1, 2, 3].map(|index| arguments.get_primitives::<Int64Type>(index));
    let results: BooleanArray = izip!(&first?, &second?, &third?, &fourth?)
        .map(|row| test_overlap(order_period(row.0, row.1)?, order_period(row.2, row.3)?))
        .collect();
    Ok(Arc::new(results))
});
/// `(timestamp, literal field) -> numeric` with the field's scale.
pub const EXTRACT: Kernel = Kernel::new("pg.extract", |arguments| {
    let extract = |local, field: &Field| calendar::extract(local, *field).map(i128::from);
    arguments.map_with_compiled::<Timestamps, Decimal128Type, _>(Field::parse, extract)
});
/// `(timestamp[tz], interval, literal zone)`.
pub const ADD_INTERVAL: Kernel = Kernel::new("pg.add_interval", |arguments| {
    let zone = parse_zone(arguments.get_literal(2))?;
    let add = |utc, interval| calendar::add_interval(utc, interval, &zone);
    arguments.map_pairs::<Timestamps, Intervals, Timestamps>(add)
});
/// `(interval, timestamp[tz], timestamp[tz] origin)`. DataFusion's `date_bin` ends in the year 2262.
pub const BIN: Kernel = Kernel::new("pg.date_bin", |arguments| {
    let strides = arguments.get_primitives::<Intervals>(0)?;
    let [values, origins] = [1, 2].map(|index| arguments.get_primitives::<Timestamps>(index));
    let (values, origins) = (values?, origins?);
    let bins = izip!(&strides, &values, &origins)
        .map(|row| Some(calendar::find_bin(row.0?, row.1?, row.2?)))
        .map(Option::transpose);
    arguments.finish(bins.collect::<Result<TimestampMicrosecondArray>>()?)
});
/// `(timestamp, timestamp) -> interval`.
pub const AGE: Kernel = Kernel::new("pg.age", |arguments| {
    arguments.map_pairs::<Timestamps, Timestamps, Intervals>(calendar::compute_age)
});
/// `(timestamp[tz], timestamp[tz], literal unit, literal zone) -> bigint`.
pub const COUNT_UNITS: Kernel = Kernel::new("pg.date_diff", |arguments| {
    let unit = Field::parse(arguments.get_literal(2))?.get_interval("date_diff")?;
    let zone = parse_zone(arguments.get_literal(3))?;
    let count = |start, end| calendar::count_units(start, end, unit, &zone);
    arguments.map_pairs::<Timestamps, Timestamps, Int64Type>(count)
});

/// Outside the `TimeZone` setting, an abbreviation takes precedence over a zone of the same name.
pub(super) fn parse_zone_argument(name: &str, session_zone: &TimeZone) -> Result<TimeZone> {
    resolve_abbreviation(name, session_zone).map_or_else(|| parse_zone(name), Ok)
}

/// In Trino, `+03:00` and `UTC+3` are east of Greenwich.
fn parse_trino_zone(name: &str) -> Result<TimeZone> {
    let offset = name.trim_start_matches(|letter: char| letter.is_ascii_alphabetic());
    parse_iso_offset(offset).map_or_else(|| parse_zone(name), Ok)
}

/// Parses a time zone argument.
pub fn parse_zone(name: &str) -> Result<TimeZone> {
    match TimeZone::parse(name).map_err(|error| DataFusionError::External(error.into()))? {
        TimeZone::Named(zone) if matches!(zone.get_name(), "UTC" | "Etc/UTC" | "GMT") => {
            Ok(TimeZone::UTC)
        }
        zone => Ok(zone),
    }
}

fn shift_zone(
    arguments: &Arguments,
    shift: impl Fn(i64, &TimeZone) -> Result<i64>,
) -> Result<ArrayRef> {
    if arguments.get_literal(1) == "UTC" {
        return arguments.finish(arguments.get_primitives::<Timestamps>(0)?);
    }
    arguments.map_with_compiled::<Timestamps, Timestamps, _>(parse_zone, shift)
}

fn truncate_timestamps(arguments: &Arguments, zone: &TimeZone) -> Result<ArrayRef> {
    let truncate = |utc, field: &Field| calendar::truncate(utc, *field, zone);
    arguments.map_with_compiled::<Timestamps, Timestamps, _>(Field::parse, truncate)
}

/// A start, and an end that is not before it or is unknown.
type Period = (i64, Option<i64>);

fn order_period(first: Option<i64>, second: Option<i64>) -> Option<Period> {
    match (first, second) {
        (Some(first), Some(second)) => Some((first.min(second), Some(first.max(second)))),
        _ => Some((first.or(second)?, None)),
    }
}

/// A period excludes its end, unless that is also its start.
fn test_overlap(left: Period, right: Period) -> Option<bool> {
    let ((start, end), (later_start, later_end)) = (left.min(right), left.max(right));
    match end? {
        end if start < later_start && later_start < end => Some(true),
        _ => later_end.map(|_| start == later_start),
    }
}
