//! `sum` and `avg` of intervals. DataFusion's `sum` wraps around in each field, so it gets the three
//! fields in one 256-bit number, where each has room for 2^40 addends.

use arrow::datatypes::{
    Decimal256Type, Int64Type, IntervalMonthDayNano as Interval,
    IntervalMonthDayNanoType as Intervals, i256,
};

use super::interval::scale_fields;
use super::{Kernel, create_range_error};
use crate::interval_fields::IntervalFields;

const MICROS_BITS: u8 = 64 + 40;
const DAYS_BITS: u8 = 32 + 40;

/// `(interval) -> 256-bit decimal` whose sum is the sum of each field.
pub const PACK: Kernel = Kernel::new("pg.pack_interval", |arguments| {
    let intervals = arguments.get_primitives::<Intervals>(0)?;
    arguments.finish(intervals.unary::<_, Decimal256Type>(pack_fields))
});
/// `(sum of PACK) -> interval`.
pub const UNPACK: Kernel = Kernel::new("pg.unpack_interval", |arguments| {
    let unpack = |sum| create_interval(sum).ok_or_else(|| create_range_error("interval"));
    let sums = arguments.get_primitives::<Decimal256Type>(0)?;
    arguments.finish(sums.try_unary::<_, Intervals, _>(unpack)?)
});
/// `(sum of PACK, bigint count) -> interval`.
pub const AVERAGE: Kernel = Kernel::new("pg.average_interval", |arguments| {
    arguments.map_pairs::<Decimal256Type, Int64Type, Intervals>(|sum, count| {
        scale_fields(unpack_fields(sum).map(|field| field as f64), |field| field / count as f64)
    })
});

fn pack_fields(interval: Interval) -> i256 {
    let IntervalFields { months, days, micros } = interval.into();
    (((i256::from(months) << DAYS_BITS) + i256::from(days)) << MICROS_BITS) + i256::from(micros)
}

/// Returns the months, the days and the microseconds.
fn unpack_fields(mut sum: i256) -> [i128; 3] {
    let mut take_low_bits = |bit_count: u8| {
        let field = sum.as_i128() << (128 - bit_count) >> (128 - bit_count);
        sum = sum.wrapping_sub(i256::from_i128(field)) >> bit_count;
        field
    };
    let (micros, days) = (take_low_bits(MICROS_BITS), take_low_bits(DAYS_BITS));
    [sum.as_i128(), days, micros]
}

fn create_interval(sum: i256) -> Option<Interval> {
    let [months, days, micros] = unpack_fields(sum);
    let (months, days) = (months.try_into().ok()?, days.try_into().ok()?);
    IntervalFields { months, days, micros: micros.try_into().ok()? }.to_arrow()
}
