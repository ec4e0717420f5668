//! Kernels on intervals. Where units must be compared, a month is 30 days and a day is 24 hours.

use arrow::array::ArrayRef;
use arrow::datatypes::{
    DECIMAL256_MAX_PRECISION, DataType, Decimal128Type, Decimal256Type, Float64Type,
    IntervalMonthDayNano as Interval, IntervalMonthDayNanoType as Intervals,
    Time64MicrosecondType as Times, TimestampMicrosecondType as Timestamps, i256,
};
use datafusion::common::Result;

use super::calendar::{Field, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, NANOS_PER_MICRO};
use super::{Arguments, Kernel, create_division_error, create_range_error};
use crate::interval_fields::IntervalFields;

const DAYS_PER_MONTH: i32 = 30;
/// The return type of [`ENCODE`].
pub const ENCODED_TYPE: DataType = DataType::Decimal256(DECIMAL256_MAX_PRECISION, 0);

/// `(timestamp[tz], timestamp[tz]) -> interval` in days and time.
pub const SUBTRACT_TIMESTAMPS: Kernel = Kernel::new("pg.subtract_timestamps", |arguments| {
    arguments.map_pairs::<Timestamps, Timestamps, Intervals>(|end, start| {
        let micros = end.checked_sub(start).ok_or_else(|| create_range_error("interval"))?;
        let days = (micros / MICROS_PER_DAY) as i32;
        Ok(Interval::new(0, days, micros % MICROS_PER_DAY * NANOS_PER_MICRO))
    })
});
/// `(time, interval) -> time`, which wraps around at midnight.
pub const ADD_TO_TIME: Kernel = Kernel::new("pg.add_to_time", |arguments| {
    arguments.map_pairs::<Times, Intervals, Times>(|time, shift| {
        let shift_micros = IntervalFields::from(shift).micros % MICROS_PER_DAY;
        Ok((time + shift_micros).rem_euclid(MICROS_PER_DAY))
    })
});
/// `(interval, interval) -> interval`.
pub const ADD: Kernel = Kernel::new("pg.add_intervals", |arguments| {
    arguments.map_pairs::<Intervals, Intervals, Intervals>(add_intervals)
});
/// `(interval, interval) -> interval`.
pub const SUBTRACT: Kernel = Kernel::new("pg.subtract_intervals", |arguments| {
    arguments.map_pairs::<Intervals, Intervals, Intervals>(subtract_intervals)
});
/// `(interval, float8) -> interval`.
pub const MULTIPLY: Kernel = Kernel::new("pg.multiply_interval", |arguments| {
    arguments.map_pairs::<Intervals, Float64Type, Intervals>(|interval, factor| {
        scale_interval(interval, |part| part * factor)
    })
});
/// `(interval, float8) -> interval`.
pub const DIVIDE: Kernel = Kernel::new("pg.divide_interval", |arguments| {
    arguments.map_pairs::<Intervals, Float64Type, Intervals>(|interval, divisor| {
        if divisor == 0.0 {
            Err(create_division_error())
        } else {
            scale_interval(interval, |part| part / divisor)
        }
    })
});
/// `(interval) -> numeric`: the length by which intervals compare.
pub const TO_MICROS: Kernel = Kernel::new("pg.interval_to_micros", |arguments| {
    arguments
        .finish(arguments.get_primitives::<Intervals>(0)?.unary::<_, Decimal128Type>(count_micros))
});
/// `(interval) -> 256-bit decimal` that sorts by length, and from which [`DECODE`] restores the interval.
pub const ENCODE: Kernel = Kernel::new("pg.encode_interval", |arguments| {
    arguments.finish(arguments.get_primitives::<Intervals>(0)?.unary::<_, Decimal256Type>(encode))
});
/// The inverse of [`ENCODE`].
pub const DECODE: Kernel = Kernel::new("pg.decode_interval", |arguments| {
    arguments.finish(arguments.get_primitives::<Decimal256Type>(0)?.unary::<_, Intervals>(decode))
});
/// `(interval, literal field) -> numeric` with the field's scale.
pub const EXTRACT: Kernel = Kernel::new("pg.extract_interval", |arguments| {
    arguments.map_with_compiled::<Intervals, Decimal128Type, _>(Field::parse, extract)
});
/// `(interval, unit) -> interval`.
pub const TRUNCATE: Kernel = Kernel::new("pg.truncate_interval", |arguments| {
    arguments.map_with_compiled::<Intervals, Intervals, _>(Field::parse, truncate)
});
/// `(interval, literal digit count) -> interval`, whose seconds are rounded half away from zero.
pub const ROUND_SECONDS: Kernel = Kernel::new("pg.round_interval_seconds", |arguments| {
    let digit_count = arguments.get_literal(1).parse().unwrap_or(0);
    let unit = 1_000_000_000 / 10_i64.pow(digit_count);
    map_intervals(arguments, |it| {
        let nanoseconds = it.nanoseconds.checked_add(it.nanoseconds.signum() * unit / 2)?;
        Some(Interval::new(it.months, it.days, nanoseconds / unit * unit))
    })
});
/// `(interval) -> interval` with fewer than 30 days, whose sign is that of the months.
pub const JUSTIFY_DAYS: Kernel = Kernel::new("pg.justify_days", |arguments| {
    map_intervals(arguments, |interval| {
        let fields = IntervalFields::from(interval);
        let justified = justify(Interval::new(fields.months, fields.days, 0))?;
        IntervalFields { micros: fields.micros, ..justified.into() }.to_arrow()
    })
});
/// `(interval) -> interval` with fewer than 24 hours, whose sign is that of the days.
pub const JUSTIFY_HOURS: Kernel = Kernel::new("pg.justify_hours", |arguments| {
    map_intervals(arguments, |interval| {
        let justified = justify(Interval { months: 0, ..interval })?;
        let days = justified.months.checked_mul(DAYS_PER_MONTH)?.checked_add(justified.days)?;
        Some(Interval::new(interval.months, days, justified.nanoseconds))
    })
});
/// `(interval) -> interval` with fewer than 30 days and 24 hours, and one sign.
pub const JUSTIFY: Kernel = Kernel::new("pg.justify_interval", |it| map_intervals(it, justify));

/// `apply` returns `None` for a result that is out of range.
fn map_intervals(
    arguments: &Arguments,
    apply: impl Fn(Interval) -> Option<Interval>,
) -> Result<ArrayRef> {
    let apply = |interval| apply(interval).ok_or_else(|| create_range_error("interval"));
    arguments.finish(arguments.get_primitives::<Intervals>(0)?.try_unary::<_, Intervals, _>(apply)?)
}

/// `fields` is `None` if computing it overflowed.
fn create_interval(fields: Option<IntervalFields>) -> Result<Interval> {
    fields.and_then(IntervalFields::to_arrow).ok_or_else(|| create_range_error("interval"))
}

fn add_intervals(left: Interval, right: Interval) -> Result<Interval> {
    create_interval(IntervalFields::from(left).checked_add(right.into()))
}

fn subtract_intervals(left: Interval, right: Interval) -> Result<Interval> {
    create_interval(IntervalFields::from(left).checked_sub(right.into()))
}

fn justify(interval: Interval) -> Option<Interval> {
    let (micros, day_micros) = (count_micros(interval), i128::from(MICROS_PER_DAY));
    let (days, month_days) = (micros / day_micros, i128::from(DAYS_PER_MONTH));
    let nanoseconds = (micros % day_micros) as i64 * NANOS_PER_MICRO;
    Some(Interval::new(
        (days / month_days).try_into().ok()?,
        (days % month_days) as i32,
        nanoseconds,
    ))
}

fn truncate(interval: Interval, field: &Field) -> Result<Interval> {
    let IntervalFields { months, days, micros } = interval.into();
    let unit = field.get_interval("date_trunc")?;
    match (unit.months, unit.days) {
        (0, 0) => {
            let micros = micros - micros % (unit.nanoseconds / NANOS_PER_MICRO);
            create_interval(Some(IntervalFields { months, days, micros }))
        }
        (0, 1) => Ok(Interval::new(months, days, 0)),
        (0, _) => Err(field.create_misuse_error("date_trunc of an interval")),
        _ => Ok(Interval::new(months - months % unit.months, 0, 0)),
    }
}

pub(super) fn count_micros(interval: Interval) -> i128 {
    let days = i128::from(interval.months) * i128::from(DAYS_PER_MONTH) + i128::from(interval.days);
    days * i128::from(MICROS_PER_DAY) + i128::from(interval.nanoseconds / NANOS_PER_MICRO)
}

/// The high half is the length, and the low half holds the three fields.
fn encode(interval: Interval) -> i256 {
    let fields = u128::from(interval.months as u32) << 96
        | u128::from(interval.days as u32) << 64
        | u128::from(interval.nanoseconds as u64);
    i256::from_parts(fields, count_micros(interval))
}

fn decode(encoded: i256) -> Interval {
    let (fields, _) = encoded.to_parts();
    Interval::new((fields >> 96) as i32, (fields >> 64) as i32, fields as i64)
}

/// Returns `lower + weight * (upper - lower)`. All three intervals are results of [`ENCODE`].
pub(super) fn interpolate_encoded(lower: i256, upper: i256, weight: f64) -> Result<i256> {
    let difference = subtract_intervals(decode(upper), decode(lower))?;
    let offset = scale_interval(difference, |part| part * weight)?;
    add_intervals(decode(lower), offset).map(encode)
}

fn scale_interval(interval: Interval, scale: impl Fn(f64) -> f64) -> Result<Interval> {
    let IntervalFields { months, days, micros } = interval.into();
    scale_fields([months.into(), days.into(), micros as f64], scale)
}

/// Scales months, days and microseconds. The fraction of a month spills into days, and the fraction
/// of a day into time.
pub(super) fn scale_fields(fields: [f64; 3], scale: impl Fn(f64) -> f64) -> Result<Interval> {
    let round_to_millionths = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let [months, days, micros] = fields.map(scale);
    let spilled_days = round_to_millionths(months.fract() * f64::from(DAYS_PER_MONTH));
    let spilled_micros =
        ((days.fract() + spilled_days.fract()) * MICROS_PER_DAY as f64).round_ties_even();
    let days =
        days.trunc() + spilled_days.trunc() + (spilled_micros / MICROS_PER_DAY as f64).trunc();
    let micros = (micros + spilled_micros % MICROS_PER_DAY as f64).round_ties_even();
    let limit = f64::from(i32::MAX);
    let fits = months.abs() <= limit && days.abs() <= limit && micros.abs() < i64::MAX as f64;
    let fields = IntervalFields { months: months as i32, days: days as i32, micros: micros as i64 };
    create_interval(fits.then_some(fields))
}

fn extract(interval: Interval, field: &Field) -> Result<i128> {
    let IntervalFields { months, days, micros } = interval.into();
    let months = i64::from(months);
    let value = match field {
        Field::Epoch => {
            // Here a year is 365.25 days, which is 5.25 days more than 12 months.
            let extra_micros = i128::from(months / 12) * i128::from(MICROS_PER_DAY * 21 / 4);
            return Ok(count_micros(interval) + extra_micros);
        }
        Field::Microsecond | Field::Millisecond | Field::Second => micros % MICROS_PER_MINUTE,
        Field::Minute => micros % MICROS_PER_HOUR / MICROS_PER_MINUTE,
        Field::Hour => micros / MICROS_PER_HOUR,
        Field::Day => days.into(),
        Field::Week => (days / 7).into(),
        Field::Month => months % 12,
        Field::Quarter if months < 0 => months % 12 / 3 - 1,
        Field::Quarter => months % 12 / 3 + 1,
        Field::Year => months / 12,
        Field::Decade => months / 120,
        Field::Century => months / 1_200,
        Field::Millennium => months / 12_000,
        _ => return Err(field.create_misuse_error("extract from an interval")),
    };
    Ok(value.into())
}
