//! Rounds uploaded nanoseconds to microseconds as PostgreSQL does. Arrow's casts truncate them.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, Int64Array, IntervalMonthDayNanoArray};
use arrow::datatypes::{DataType, FieldRef, IntervalUnit, TimeUnit};
use arrow::error::ArrowError;
use shoal_functions::calendar::MICROS_PER_DAY;

const NANOS_PER_MICRO: i64 = 1000;

/// Returns `data` with whole microseconds in all its times, timestamps, durations and intervals.
pub(super) fn round_nanoseconds(data: ArrayData) -> Result<ArrayData, ArrowError> {
    use DataType::*;
    let rounded_type = match data.data_type() {
        Timestamp(TimeUnit::Nanosecond, zone) => Timestamp(TimeUnit::Microsecond, zone.clone()),
        Time64(TimeUnit::Nanosecond) => Time64(TimeUnit::Microsecond),
        Duration(TimeUnit::Nanosecond) => Duration(TimeUnit::Microsecond),
        Interval(IntervalUnit::MonthDayNano) => return round_intervals(data.into()),
        _ => return round_children(data),
    };
    let nanos = Int64Array::from(data.into_builder().data_type(Int64).build()?);
    let micros: Int64Array = nanos.unary(|nanos| match round_to_micros(nanos) {
        // Neither Arrow nor Iceberg has the time 24:00.
        MICROS_PER_DAY if matches!(rounded_type, Time64(_)) => nanos / NANOS_PER_MICRO,
        micros => micros,
    });
    micros.into_data().into_builder().data_type(rounded_type).build()
}

/// A tie goes to the even microsecond.
fn round_to_micros(nanos: i64) -> i64 {
    let (micros, remainder) =
        (nanos.div_euclid(NANOS_PER_MICRO), nanos.rem_euclid(NANOS_PER_MICRO));
    micros + i64::from(remainder + (micros & 1) > NANOS_PER_MICRO / 2)
}

fn round_intervals(intervals: IntervalMonthDayNanoArray) -> Result<ArrayData, ArrowError> {
    let rounded: IntervalMonthDayNanoArray = intervals.try_unary(|mut interval| {
        let nanos = round_to_micros(interval.nanoseconds).checked_mul(NANOS_PER_MICRO);
        interval.nanoseconds =
            nanos.ok_or_else(|| ArrowError::CastError("the interval is out of range".into()))?;
        Ok::<_, ArrowError>(interval)
    })?;
    Ok(rounded.into_data())
}

fn round_children(data: ArrayData) -> Result<ArrayData, ArrowError> {
    use DataType::*;
    if !has_temporal_values(&data) || data.child_data().is_empty() {
        return Ok(data);
    }
    let children = data.child_data().iter().cloned().map(round_nanoseconds);
    let children = children.collect::<Result<Vec<_>, _>>()?;
    let retype_field = |field: &FieldRef, index: usize| {
        Arc::new(field.as_ref().clone().with_data_type(children[index].data_type().clone()))
    };
    let data_type = match data.data_type() {
        List(item) => List(retype_field(item, 0)),
        LargeList(item) => LargeList(retype_field(item, 0)),
        FixedSizeList(item, length) => FixedSizeList(retype_field(item, 0), *length),
        Map(entries, is_sorted) => Map(retype_field(entries, 0), *is_sorted),
        Struct(fields) => {
            Struct(fields.iter().zip(0..).map(|it| retype_field(it.0, it.1)).collect())
        }
        Dictionary(keys, _) => Dictionary(keys.clone(), children[0].data_type().clone().into()),
        _ => return Ok(data),
    };
    data.into_builder().data_type(data_type).child_data(children).build()
}

fn has_temporal_values(data: &ArrayData) -> bool {
    data.data_type().is_temporal() || data.child_data().iter().any(has_temporal_values)
}
