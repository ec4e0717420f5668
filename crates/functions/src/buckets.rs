//! `width_bucket`.

use arrow::array::{Array, Int32Array, make_comparator};
use arrow::compute::SortOptions;
use datafusion::common::{DataFusionError, Result};
use shoal_core::ErrorKind;

use super::floats::normalize_floats;
use super::{Kernel, create_range_error};
use crate::error::wrap_error;

/// `(float8 value, float8 start, float8 end, integer count) -> integer`.
pub const OF_FLOAT: Kernel = Kernel::new("pg.width_bucket_float", |arguments| {
    arguments.finish(arguments.map_rows::<Int32Array, _>(|row| {
        let ([value, start, end], count) =
            ([0, 1, 2].map(|it| row.get_float(it)), row.get_integer(3));
        if value.is_nan() || !start.is_finite() || !end.is_finite() {
            return Err(create_argument_error("the value must be a number and the bounds finite"));
        }
        find_bucket([value, start, end], count, || {
            let divisor = if (end - start).is_finite() { 1.0 } else { 2.0 };
            let fraction = (value / divisor - start / divisor) / (end / divisor - start / divisor);
            // Rounding can make the fraction 1.
            ((f64::from(count) * fraction) as i32).min(count - 1)
        })
    })?)
});
/// `(T value, T[] ascending thresholds) -> integer`: how many thresholds the value has reached.
pub const OF_THRESHOLDS: Kernel = Kernel::new("pg.width_bucket_array", |arguments| {
    let (values, lists) = (arguments.get_array(0)?, arguments.get_lists(1)?);
    let compare = make_comparator(
        &normalize_floats(&values),
        &normalize_floats(lists.values()),
        SortOptions::default(),
    )?;
    let count_reached = |row: usize| {
        let mut indices =
            lists.value_offsets()[row] as usize..lists.value_offsets()[row + 1] as usize;
        if indices.clone().any(|index| lists.values().is_null(index)) {
            return Err(create_argument_error("a threshold must not be NULL"));
        }
        let first_index = indices.start;
        while !indices.is_empty() {
            let middle = indices.start.midpoint(indices.end);
            if compare(row, middle).is_lt() {
                indices.end = middle
            } else {
                indices.start = middle + 1
            }
        }
        Ok((indices.start - first_index) as i32)
    };
    let results = (0..lists.len()).map(|row| {
        (values.is_valid(row) && lists.is_valid(row)).then(|| count_reached(row)).transpose()
    });
    arguments.finish(results.collect::<Result<Int32Array>>()?)
});

/// `count_passed` returns how many whole buckets lie before a value that is within the bounds.
fn find_bucket<T: PartialOrd>(
    [value, start, end]: [T; 3],
    count: i32,
    count_passed: impl Fn() -> i32,
) -> Result<i32> {
    if count <= 0 || start == end {
        return Err(create_bounds_error());
    }
    match if start < end { (value < start, value >= end) } else { (value > start, value <= end) } {
        (true, _) => Ok(0),
        (_, true) => count.checked_add(1).ok_or_else(|| create_range_error("integer")),
        _ => Ok(count_passed() + 1),
    }
}

pub(crate) fn create_bounds_error() -> DataFusionError {
    let message = "the count of width_bucket must be positive and its bounds different";
    wrap_error(ErrorKind::InvalidBuckets, message)
}

fn create_argument_error(reason: &str) -> DataFusionError {
    wrap_error(ErrorKind::InvalidParameter, format!("invalid call of width_bucket: {reason}"))
}
