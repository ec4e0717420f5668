//! Kernels on microsecond timestamps. One without a time zone is passed with the zone `UTC`.

use arrow::array::ArrayRef;
use arrow::datatypes::{
    Decimal128Type, Int64Type, IntervalMonthDayNanoType as Intervals,
    TimestampMicrosecondType as Timestamps,
};
use datafusion::common::{DataFusionError, Result};

use super::calendar::{self, Field};
use super::{Arguments, Kernel};
use crate::session::TimeZone;

/// `(timestamptz, zone) -> timestamp`.
pub(crate) const TO_LOCAL: Kernel =
    Kernel::new("pg.to_local", |arguments| shift_zone(arguments, calendar::convert_to_local));
/// `(timestamp, zone) -> timestamptz`.
pub(crate) const FROM_LOCAL: Kernel =
    Kernel::new("pg.from_local", |arguments| shift_zone(arguments, calendar::convert_from_local));
/// `(timestamp[tz], unit, literal zone)`.
pub(crate) const TRUNCATE: Kernel = Kernel::new("pg.date_trunc", |arguments| {
    let zone = parse_zone(arguments.get_literal(2))?;
    let truncate = |utc, field: &Field| calendar::truncate(utc, *field, &zone);
    arguments.map_with_compiled::<Timestamps, Timestamps, _>(Field::parse, truncate)
});
/// `(timestamp, literal field) -> numeric` with the field's scale.
pub(crate) const EXTRACT: Kernel = Kernel::new("pg.extract", |arguments| {
    let extract = |local, field: &Field| calendar::extract(local, *field).map(i128::from);
    arguments.map_with_compiled::<Timestamps, Decimal128Type, _>(Field::parse, extract)
});
/// `(timestamp[tz], interval, literal zone)`.
pub(crate) const ADD_INTERVAL: Kernel = Kernel::new("pg.add_interval", |arguments| {
    let zone = parse_zone(arguments.get_literal(2))?;
    let add = |utc, interval| calendar::add_interval(utc, interval, &zone);
    arguments.map_pairs::<Timestamps, Intervals, Timestamps>(add)
});
/// `(timestamp, timestamp) -> interval`.
pub(crate) const AGE: Kernel = Kernel::new("pg.age", |arguments| {
    arguments.map_pairs::<Timestamps, Timestamps, Intervals>(calendar::compute_age)
});
/// `(timestamp[tz], timestamp[tz], literal unit, literal zone) -> bigint`.
pub(crate) const COUNT_UNITS: Kernel = Kernel::new("pg.date_diff", |arguments| {
    let unit = Field::parse(arguments.get_literal(2))?.get_interval("date_diff")?;
    let zone = parse_zone(arguments.get_literal(3))?;
    let count = |start, end| calendar::count_units(start, end, unit, &zone);
    arguments.map_pairs::<Timestamps, Timestamps, Int64Type>(count)
});

/// Outside the `TimeZone` setting, these names are fixed offsets and not zones with summer time.
pub(crate) fn resolve_abbreviation(name: &str) -> &str {
    match name.to_ascii_uppercase().as_str() {
        "WET" => "UTC",
        "CET" | "MET" => "UTC-1",
        "EET" => "UTC-2",
        _ => name,
    }
}

pub(crate) fn parse_zone(name: &str) -> Result<TimeZone> {
    match TimeZone::parse(name).map_err(|error| DataFusionError::External(error.into()))? {
        TimeZone::Named(chrono_tz::UTC | chrono_tz::Etc::UTC | chrono_tz::GMT) => Ok(TimeZone::UTC),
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
