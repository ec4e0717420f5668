//! Where the functions of Spark, which are Java's, differ from PostgreSQL's, and the checks of views.

use arrow::array::{AsArray, TimestampMicrosecondArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Float64Type, IntervalMonthDayNanoType, TimestampMicrosecondType as Timestamps,
};
use chrono::NaiveDate;
use datafusion::common::Result;
use shoal_core::ErrorKind;

use super::calendar::{self, MICROS_PER_DAY, MICROS_PER_SECOND};
use super::datetime::parse_zone;
use super::text::{create_datetime_error, parse_iso_offset};
use super::{Arguments, Kernel, create_division_error, create_range_error};
use crate::error::wrap_error;
use crate::interval_fields::IntervalFields;
use crate::time_zone::TimeZone;

/// `(T, boolean, literal message) -> T`: fails as unsupported if the condition is true in a row.
pub const REFUSE_IF: Kernel =
    Kernel::new("pg.refuse_if", |arguments| fail_if(arguments, ErrorKind::Unsupported));
/// The same, with the error of an invalid query.
pub const REJECT_IF: Kernel =
    Kernel::new("pg.reject_if", |arguments| fail_if(arguments, ErrorKind::InvalidQuery));

/// `(T) -> T` with other names for the fields of its structs, at any depth. Unlike DataFusion's cast,
/// Arrow's pairs fields by position unless all their names match.
pub const RENAME_FIELDS: Kernel = Kernel::new("pg.rename_fields", |arguments| {
    Ok(cast(&arguments.get_array(0)?, arguments.return_type)?)
});

/// `(float8, float8, literal name) -> float8`: gives NaN or infinity where PostgreSQL fails. A
/// function of one argument ignores the second. Only `%` fails, for a divisor of zero.
pub const COMPUTE_FLOAT: Kernel = Kernel::new("pg.java_math", |arguments| {
    let name = arguments.get_literal(2);
    let compute = crate::trino::find_float_function(name);
    arguments.map_pairs::<Float64Type, Float64Type, Float64Type>(|left, right| match name {
        "%" if right == 0.0 => Err(create_division_error()),
        _ => Ok(crate::floats::clear_nan_sign(compute(left, right))),
    })
});

/// `(timestamptz, interval, literal zone)`, as in Spark: 24 hours are a day on the wall clock, and
/// a repeated time keeps its offset.
pub const ADD_INTERVAL: Kernel = Kernel::new("pg.spark_add_interval", |arguments| {
    let zone = parse_zone(arguments.get_literal(2))?;
    arguments.map_pairs::<Timestamps, IntervalMonthDayNanoType, Timestamps>(|utc, interval| {
        let IntervalFields { months, days, micros } = interval.into();
        let days = days.saturating_add((micros / MICROS_PER_DAY) as i32);
        let period = IntervalFields { months, days, micros: 0 }.to_arrow();
        let period = period.ok_or_else(|| create_range_error("interval"))?;
        let local = calendar::convert_to_local(utc, &zone)?;
        let local = calendar::add_interval(local, period, &TimeZone::UTC)?;
        let moved = calendar::convert_from_local_near(local, utc, &zone)?;
        moved.checked_add(micros % MICROS_PER_DAY).ok_or_else(|| create_range_error("timestamp"))
    })
});

/// `(text, literal zone) -> timestamp[tz]`, as in Spark.
pub const PARSE_TIMESTAMP: Kernel = Kernel::new("pg.parse_java_timestamp", |arguments| {
    let zone = parse_zone(arguments.get_literal(1))?;
    let zone = matches!(arguments.return_type, DataType::Timestamp(_, Some(_))).then_some(zone);
    let texts = arguments.get_texts(0)?;
    let parse = |text: Option<&str>| text.map(|it| parse_timestamp(it, zone)).transpose();
    arguments.finish(texts.iter().map(parse).collect::<Result<TimestampMicrosecondArray>>()?)
});
/// Those of Java's `ZoneId.SHORT_IDS` that are in use and are not names of the IANA database.
const SPARK_SHORT_ZONES: [(&str, &str); 8] = [
    ("AST", "America/Anchorage"),
    ("BST", "Asia/Dhaka"),
    ("CST", "America/Chicago"),
    ("ECT", "Europe/Paris"),
    ("IST", "Asia/Kolkata"),
    ("JST", "Asia/Tokyo"),
    ("NST", "Pacific/Auckland"),
    ("PST", "America/Los_Angeles"),
];

fn fail_if(arguments: &Arguments, kind: ErrorKind) -> Result<arrow::array::ArrayRef> {
    match cast(&arguments.get_array(1)?, &DataType::Boolean)?.as_boolean().true_count() {
        0 => Ok(cast(&arguments.get_array(0)?, arguments.return_type)?),
        _ => Err(wrap_error(kind, arguments.get_literal(2))),
    }
}

/// Without a `default_zone`, it ignores the zone in `text`.
fn parse_timestamp(text: &str, default_zone: Option<TimeZone>) -> Result<i64> {
    let create_error = || create_datetime_error(ErrorKind::InvalidDatetime, "timestamp", text);
    let (local, zone_name) = split_timestamp(text.trim()).ok_or_else(create_error)?;
    let zone = match zone_name.trim_start() {
        "" => default_zone,
        name => default_zone.and(Some(find_zone(name).ok_or_else(create_error)?)),
    };
    let Some(zone) = zone else { return Ok(local) };
    calendar::convert_to_first_instant(local, &zone)
}

/// Returns the time on the wall clock, and the rest of `text`. Spark lets all fields but the year be
/// omitted, and cuts the digits beyond microseconds .
fn split_timestamp(mut text: &str) -> Option<(i64, &str)> {
    let mut take_digits = |separators: &[char]| {
        let rest = if separators.is_empty() { text } else { text.strip_prefix(separators)? };
        let (digits, rest) =
            rest.split_at(rest.find(|it: char| !it.is_ascii_digit()).unwrap_or(rest.len()));
        (!digits.is_empty()).then(|| text = rest).map(|()| digits)
    };
    let year = take_digits(&[]).filter(|digits| (4..=6).contains(&digits.len()))?.parse().ok()?;
    let (mut fields, mut field_count) = ([1, 1, 0, 0, 0], 0);
    for separators in [&['-'][..], &['-'], &[' ', 'T'], &[':'], &[':']] {
        let Some(digits) = take_digits(separators) else { break };
        fields[field_count] = digits.parse().ok().filter(|_| digits.len() <= 2)?;
        field_count += 1;
    }
    let fraction = if field_count == fields.len() { take_digits(&['.']) } else { None };
    let tenths: i64 = format!("{:0<7.7}", fraction.unwrap_or_default()).parse().ok()?;
    let [month, day, hour, minute, second] = fields;
    let time = NaiveDate::from_ymd_opt(year, month, day)?.and_hms_opt(hour, minute, second)?;
    let micros = time.and_utc().timestamp() * MICROS_PER_SECOND + tenths / 10;
    (field_count == fields.len() || text.is_empty()).then_some((micros, text))
}

/// An offset is east of Greenwich, also after `GMT` or `UTC`.
fn find_zone(name: &str) -> Option<TimeZone> {
    let offset = ["GMT", "UTC", "UT"].iter().find_map(|prefix| name.strip_prefix(prefix));
    match offset.unwrap_or(name) {
        "" | "Z" => Some(TimeZone::UTC),
        offset if offset.starts_with(['+', '-']) => parse_iso_offset(offset),
        _ => match SPARK_SHORT_ZONES.iter().find(|it| it.0 == name) {
            Some((_, name)) => parse_zone(name).ok(),
            // Any other name that Shoal accepts is a POSIX zone.
            None => matches!(TimeZone::parse(name), Ok(TimeZone::Named(_)))
                .then(|| parse_zone(name).ok())?,
        },
    }
}
