//! `generate_series` as a list, for arguments that differ from row to row.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Builder, ListBuilder};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimestampMicrosecondType,
};
use datafusion::common::Result;
use shoal_core::ErrorKind;

use super::datetime::parse_zone;
use super::{Arguments, Kernel, calendar};
use crate::error::wrap_error;
use crate::time_zone::TimeZone;

/// The series of one record batch are in memory together.
const MAX_ELEMENT_COUNT: usize = 1 << 24;

/// `(T start, T stop, T or interval step, literal zone) -> T[]` for an integer or timestamp type.
pub const GENERATE: Kernel = Kernel::new("pg.generate_series", |arguments| {
    let steps = arguments.get_array(2)?;
    if let Some(steps) = steps.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let zone = parse_zone(arguments.get_literal(3))?;
        let advance = |row, _, value| calendar::add_interval(value, steps.value(row), &zone).ok();
        return generate_lists(arguments, advance);
    }
    let steps = cast(&steps, &DataType::Int64)?;
    let steps = steps.as_primitive::<Int64Type>();
    generate_lists(arguments, |row, _, value| value.checked_add(steps.value(row)))
});
/// `(timestamp start, timestamp stop, interval step) -> timestamp[]`: Trino's `sequence`. It adds
/// multiples of the step to the start, so one short month does not change the later days.
pub const GENERATE_MULTIPLES: Kernel = Kernel::new("pg.sequence", |arguments| {
    let starts = arguments.get_primitives::<TimestampMicrosecondType>(0)?;
    let steps = arguments.get_primitives::<IntervalMonthDayNanoType>(2)?;
    generate_lists(arguments, |row, count, _| {
        let shift =
            steps.value(row).checked_mul(IntervalMonthDayNano::new(count, count, count.into()))?;
        calendar::add_interval(starts.value(row), shift, &TimeZone::UTC).ok()
    })
});

/// `advance` takes a row, the count of its values so far and the last of them. It returns the next
/// value, unless that is out of range.
fn generate_lists(
    arguments: &Arguments,
    advance: impl Fn(usize, i32, i64) -> Option<i64>,
) -> Result<ArrayRef> {
    let starts = cast(&arguments.get_array(0)?, &DataType::Int64)?;
    let stops = cast(&arguments.get_array(1)?, &DataType::Int64)?;
    let steps = arguments.get_array(2)?;
    let bounds = starts.as_primitive::<Int64Type>().iter().zip(stops.as_primitive::<Int64Type>());
    let (mut lists, mut element_count) = (ListBuilder::new(Int64Builder::new()), 0);
    for (row, bounds) in bounds.enumerate() {
        if let (Some(start), Some(stop)) = bounds
            && steps.is_valid(row)
        {
            let direction = advance(row, 1, start).map_or(start.cmp(&0), |next| next.cmp(&start));
            if direction.is_eq() {
                let message = "the step of generate_series must not be zero";
                return Err(wrap_error(ErrorKind::InvalidParameter, message));
            }
            let mut counts = 1..;
            let values =
                std::iter::successors(Some(start), |&value| advance(row, counts.next()?, value));
            for value in values.take_while(|value| value.cmp(&stop) != direction) {
                element_count += 1;
                if element_count > MAX_ELEMENT_COUNT {
                    let message = format!(
                        "generate_series over columns or in a select list gives more than \
                         {MAX_ELEMENT_COUNT} values for one batch of rows"
                    );
                    return Err(wrap_error(ErrorKind::LimitExceeded, message));
                }
                lists.values().append_value(value);
            }
        }
        lists.append(bounds.0.and(bounds.1).is_some() && steps.is_valid(row));
    }
    let lists: ArrayRef = Arc::new(lists.finish());
    Ok(cast(&lists, arguments.return_type)?)
}
