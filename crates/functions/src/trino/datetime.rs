//! Dates and times, with the arithmetic of Joda-Time.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, StructArray, TimestampMicrosecondArray};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType as Intervals,
    TimestampMicrosecondType as Timestamps,
};
use chrono::NaiveDate;
use datafusion::common::{Result, internal_err};
use regex_automata::meta::Regex;

use super::arrays::MAX_GENERATED_COUNT;
use super::encodings::find_group;
use super::formatting::{format_date, format_time};
use super::value::Value;
use super::zones::Zone;
use super::{create_argument_error, create_unsupported_error};
use crate::calendar::{
    self, Field, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND,
    NANOS_PER_MICRO, convert_from_local_near, convert_to_local, get_offset,
};
use crate::interval_fields::IntervalFields;
use crate::time_zone::TimeZone;
use crate::{Arguments, Kernel, create_range_error};

pub(super) const MICROS_PER_MILLI: i64 = 1000;

static ISO_8601: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i)^(?<year>[-+]?[0-9]{1,9})(?:-(?<month>[0-9]{1,2})(?:-(?<day>[0-9]{1,2}))?)?(?:T(?:(?<hour>[0-9]{1,2})(?::(?<minute>[0-9]{1,2})(?::(?<second>[0-9]{1,2})(?:[.,](?<fraction>[0-9]+))?)?)?)?(?<zone>Z|[-+][0-9]{2}(?::?[0-9]{2})?)?)?$";
    Regex::new(pattern).expect("the pattern is valid")
});
/// The forms of ISO 8601 with a week, a day of the year, a fraction of a minute or no date.
static RARE_ISO_8601: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^[0-9]+-(W|[0-9]{3})|T[0-9]+(:[0-9]+)?[.,]|^T[0-9]").expect("the pattern is valid")
});

pub(super) const KERNELS: &[Kernel] = &[
    Kernel::new("pg.trino_attach_zone", attach_zone),
    // `(instant, zone) -> timestamp`.
    Kernel::new("pg.trino_to_local", |arguments| {
        arguments.map_with_compiled::<Timestamps, Timestamps, _>(Zone::parse, |utc, zone| {
            convert_to_local(utc, &zone.rules)
        })
    }),
    // `(timestamp, zone) -> instant`.
    Kernel::new("pg.trino_from_local", |arguments| {
        arguments.map_with_compiled::<Timestamps, Timestamps, _>(Zone::parse, |local, zone| {
            convert_from_local(local, &zone.rules)
        })
    }),
    // `(instant, zone) -> timestamp`, with which Trino's optimiser compares a column of dates.
    Kernel::new("pg.trino_to_date_bound", |arguments| {
        arguments.map_with_compiled::<Timestamps, Timestamps, _>(Zone::parse, |utc, zone| {
            let local = convert_to_local(utc, &zone.rules)?;
            let midnight = local - local.rem_euclid(MICROS_PER_DAY);
            Ok(midnight + utc.cmp(&convert_from_date(midnight, zone)) as i64)
        })
    }),
    // `(instant, zone, literal unit) -> instant`.
    Kernel::new("pg.trino_date_trunc", |arguments| {
        let unit = Field::parse(arguments.get_literal(2))?;
        arguments.map_with_compiled::<Timestamps, Timestamps, _>(Zone::parse, |utc, zone| {
            let local =
                calendar::truncate(convert_to_local(utc, &zone.rules)?, unit, &TimeZone::UTC)?;
            convert_from_local_near(local, utc, &zone.rules)
        })
    }),
    // `(timestamp or instant, literal precision)`.
    Kernel::new("pg.trino_round_time", |arguments| {
        let precision = arguments.get_literal(1).parse().unwrap_or_default();
        let values: TimestampMicrosecondArray =
            arguments.get_primitives::<Timestamps>(0)?.unary(|it| round_time(it, precision));
        arguments.finish(values)
    }),
    define_kernel!("normalize_zone", |[name]| Zone::parse(name.as_text())?.name),
    define_kernel!("format_offset", |[minutes]| Zone::from_offset(minutes.as_integer())?.name),
    define_kernel!("get_offset", |[value]| get_offset(value.as_integer(), &get_rules(value)?)
        / MICROS_PER_MINUTE),
    define_kernel!("date_add", |[unit, count, value]| {
        let step = parse_unit(unit)?;
        add_steps(
            value,
            step.months,
            i64::from(step.days) * MICROS_PER_DAY + step.nanoseconds / 1000,
            count.as_integer(),
            step.days != 0,
        )?
    }),
    define_kernel!("add_months", |[value, interval]| add_steps(
        value,
        1,
        0,
        interval.as_integer(),
        false
    )?),
    define_kernel!("date_diff", |[unit, start, end]| calendar::count_units(
        start.as_integer(),
        end.as_integer(),
        parse_unit(unit)?,
        &get_rules(start)?
    )?),
    // `(timestamp, timestamp) -> interval`, in whole milliseconds.
    Kernel::new("pg.trino_subtract_times", |arguments| {
        arguments.map_pairs::<Timestamps, Timestamps, Intervals>(|left, right| {
            let micros = round_time(left.saturating_sub(right), 3);
            Ok(IntervalMonthDayNano::new(
                0,
                (micros / MICROS_PER_DAY) as i32,
                micros % MICROS_PER_DAY * NANOS_PER_MICRO,
            ))
        })
    }),
    // `(interval) -> bigint`: its months, or else its milliseconds.
    Kernel::new("pg.trino_count_interval", |arguments| {
        arguments.finish(arguments.get_primitives::<Intervals>(0)?.unary::<_, Int64Type>(
            |interval| {
                let IntervalFields { months, days, micros } = interval.into();
                i64::from(months)
                    + i64::from(days) * (MICROS_PER_DAY / MICROS_PER_MILLI)
                    + micros / MICROS_PER_MILLI
            },
        ))
    }),
    // `(months, milliseconds) -> interval`. Both are cut to whole numbers.
    define_kernel!("make_interval", |[months, millis]| {
        let (months, micros) = (months.as_float().trunc(), millis.as_float().trunc() * 1000.0);
        if !(months.abs() < f64::from(i32::MAX) && micros.abs() < i64::MAX as f64) {
            return Err(create_range_error("interval"));
        }
        Value::Interval(months as i32, millis.as_float() as i64 * MICROS_PER_MILLI)
    }),
    define_kernel!("parse_duration", |[text]| {
        let (number, unit) =
            text.as_text().split_at(text.as_text().find(char::is_alphabetic).unwrap_or(0));
        let units = [
            ("ns", 1e-6),
            ("us", 1e-3),
            ("ms", 1.0),
            ("s", 1e3),
            ("m", 6e4),
            ("h", 3.6e6),
            ("d", 8.64e7),
        ];
        let millis = number
            .trim()
            .parse::<f64>()
            .ok()
            .filter(|it| *it >= 0.0)
            .zip(units.into_iter().find(|it| it.0 == unit.trim()));
        let (count, (_, length)) = millis.ok_or_else(|| {
            create_argument_error(format!("{:?} is not a duration", text.as_text()))
        })?;
        Value::Interval(0, ((count * length).round() as i64).saturating_mul(MICROS_PER_MILLI))
    }),
    // `(start, stop, step)` of integers, or of timestamps with an interval.
    define_kernel!("sequence", |[start, stop, step]| {
        let (length, is_in_months) =
            (step.as_integer(), matches!(step, Value::Interval(months, _) if *months != 0));
        let is_past_stop = |it: i64| it.cmp(&stop.as_integer()) == length.cmp(&0);
        if length == 0 || is_past_stop(start.as_integer()) {
            return Err(create_argument_error(
                "the step of sequence must lead from its start to its stop",
            ));
        }
        let steps = (0..=MAX_GENERATED_COUNT as i64).map_while(|count| match is_in_months {
            true => add_steps(start, length as i32, 0, count, false).ok().map(|it| it.as_integer()),
            false => start.as_integer().checked_add(length.checked_mul(count)?),
        });
        match Value::from_iter(steps.take_while(|it| !is_past_stop(*it))) {
            values if values.as_list().len() <= MAX_GENERATED_COUNT => values,
            _ => {
                return Err(create_argument_error(format!(
                    "a sequence must not have over {MAX_GENERATED_COUNT} elements"
                )));
            }
        }
    }),
    define_kernel!("to_iso8601", |[value, precision]| {
        let rules = get_zone(value)?.text_rules;
        let local = convert_to_local(value.as_integer(), &rules)?;
        let offset = match (value, get_offset(value.as_integer(), &rules)) {
            (Value::Zoned(..), 0) => "Z".to_owned(),
            (Value::Zoned(..), micros) => format_offset(micros, ":"),
            _ => String::new(),
        };
        format!(
            "{}T{}{offset}",
            format_date(local)?,
            format_time(local, precision.as_integer() as u8)
        )
    }),
    // `(text, default zone)`.
    define_kernel!("from_iso8601_timestamp", |[text, zone]| {
        let (local, zone_name) = parse_iso8601(text.as_text())?;
        let zone = Zone::parse(if zone_name.is_empty() { zone.as_text() } else { zone_name })?;
        Value::Zoned(
            convert_existing_time(local - local.rem_euclid(MICROS_PER_MILLI), &zone)?,
            zone.name,
        )
    }),
    define_kernel!("from_iso8601_date", |[text]| match parse_iso8601(text.as_text())? {
        (local, _) if !text.as_text().contains(['T', 't']) => local / MICROS_PER_DAY,
        _ => return Err(create_argument_error(format!("{:?} is not a date", text.as_text()))),
    }),
];

/// `(instant, canonical zone) -> struct of both`, which is NULL if either is.
fn attach_zone(arguments: &Arguments) -> Result<ArrayRef> {
    let DataType::Struct(fields) = arguments.return_type else {
        return internal_err!("expected a struct");
    };
    let (instants, zones) =
        (cast(&arguments.get_array(0)?, fields[0].data_type())?, arguments.get_texts(1)?);
    let nulls = NullBuffer::union(instants.nulls(), zones.nulls());
    // A field that is read on its own must be NULL wherever the struct is.
    let instants = instants.to_data().into_builder().nulls(nulls.clone()).build()?;
    let columns = vec![arrow::array::make_array(instants), Arc::new(zones)];
    Ok(Arc::new(StructArray::try_new(fields.clone(), columns, nulls)?))
}

/// Returns UTC for a timestamp without a zone.
pub(super) fn get_zone(value: &Value) -> Result<Zone> {
    if let Value::Zoned(_, name) = value { Zone::parse(name) } else { Zone::from_offset(0) }
}

/// Returns the rules of [`get_zone`].
pub(super) fn get_rules(value: &Value) -> Result<TimeZone> {
    if let Value::Zoned(..) = value { Ok(get_zone(value)?.rules) } else { Ok(TimeZone::UTC) }
}

/// A repeated time is the first instant west of Greenwich, and the second east of it.
pub(super) fn convert_from_local(local: i64, rules: &TimeZone) -> Result<i64> {
    convert_from_local_near(local, local, rules)
}

/// A repeated time is the first instant, and a skipped one is an error.
pub(super) fn convert_existing_time(local: i64, zone: &Zone) -> Result<i64> {
    match calendar::convert_to_first_instant(local, &zone.rules)? {
        utc if convert_to_local(utc, &zone.rules)? == local => Ok(utc),
        _ => Err(create_argument_error(format!(
            "{} {} does not exist in {}",
            format_date(local)?,
            format_time(local, 0),
            zone.name
        ))),
    }
}

/// Rounds halves towards the future.
pub(super) fn round_time(micros: i64, precision: u8) -> i64 {
    let unit = 10_i64.pow(6_u32.saturating_sub(precision.into()));
    micros.saturating_add(unit / 2).div_euclid(unit).saturating_mul(unit)
}

pub(super) fn format_offset(micros: i64, separator: &str) -> String {
    let minutes = micros.abs() / MICROS_PER_MINUTE;
    format!(
        "{}{:02}{separator}{:02}",
        if micros < 0 { '-' } else { '+' },
        minutes / 60,
        minutes % 60
    )
}

fn parse_unit(unit: &Value) -> Result<IntervalMonthDayNano> {
    Field::parse(unit.as_text())?.get_interval("date_add or date_diff")
}

/// Adds `count` steps of `months` or of `micros`. Months move the wall clock, as `micros` do if `is_local`.
fn add_steps(value: &Value, months: i32, micros: i64, count: i64, is_local: bool) -> Result<Value> {
    let (utc, rules) = (
        value.as_integer(),
        if is_local || months != 0 { get_rules(value)? } else { TimeZone::UTC },
    );
    let shift = i32::try_from(count)
        .ok()
        .and_then(|it| it.checked_mul(months).zip(micros.checked_mul(count)));
    let (months, micros) = shift.ok_or_else(|| create_range_error("interval"))?;
    let local = calendar::add_micros(convert_to_local(utc, &rules)?, micros)?;
    let local =
        calendar::add_interval(local, IntervalMonthDayNano::new(months, 0, 0), &TimeZone::UTC)?;
    let moved = convert_from_local_near(local, utc, &rules)?;
    Ok(if let Value::Zoned(_, zone) = value {
        Value::Zoned(moved, zone.clone())
    } else {
        moved.into()
    })
}

/// Returns the microseconds of the groups `year` to `fraction`, all optional, and the next fractional digit.
pub(super) fn combine_fields<'a>(get_field: impl Fn(&str) -> &'a str) -> Option<(i64, i64)> {
    let parse = |name, default: u32| {
        Some(get_field(name))
            .filter(|it| !it.is_empty())
            .map_or(Some(default), |it| it.parse().ok())
    };
    let year = Some(get_field("year"))
        .filter(|it| !it.is_empty())
        .map_or(Some(1970), |it| it.parse().ok())?;
    let date = NaiveDate::from_ymd_opt(year, parse("month", 1)?, parse("day", 1)?)?;
    let (hour, minute, second) = (
        parse("hour", 0).filter(|it| *it < 24)?,
        parse("minute", 0).filter(|it| *it < 60)?,
        parse("second", 0).filter(|it| *it < 60)?,
    );
    let tenths: i64 = format!("{:0<7.7}", get_field("fraction")).parse().ok()?;
    let time = i64::from(hour) * MICROS_PER_HOUR
        + i64::from(minute) * MICROS_PER_MINUTE
        + i64::from(second) * MICROS_PER_SECOND;
    Some((calendar::get_midnight(date) + time + tenths / 10, tenths % 10))
}

/// Returns the instant of the date that starts at `midnight`. The offset is that of midnight in UTC.
pub(super) fn convert_from_date(midnight: i64, zone: &Zone) -> i64 {
    midnight - get_offset(midnight, &zone.rules)
}

/// Returns the time on the wall clock, and the zone's text.
fn parse_iso8601(text: &str) -> Result<(i64, &str)> {
    let parsed = find_group(&ISO_8601, text)
        .and_then(|get_field| Some((combine_fields(&get_field)?.0, get_field("zone"))));
    parsed.ok_or_else(|| match RARE_ISO_8601.is_match(text) {
        true => create_unsupported_error(format!("the form of ISO 8601 in {text:?}")),
        false => create_argument_error(format!("{text:?} is not in the format of ISO 8601")),
    })
}
