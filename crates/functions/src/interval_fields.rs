//! PostgreSQL's intervals in Arrow's interval type.
//!
//! Arrow's time field has 64 bits of nanoseconds, or 292 years. PostgreSQL's has 64 bits of
//! microseconds, and an ordinary sum of durations needs them. So each whole [`CARRY_DAYS`] of a time
//! field is stored in the days, and the three digits below a microsecond count those carries. A reader
//! that ignores these digits sees an interval of the same length.

use arrow::datatypes::IntervalMonthDayNano;

use crate::calendar::{MICROS_PER_DAY, NANOS_PER_MICRO};

/// The most whole days that fit in 64 bits of nanoseconds.
const CARRY_DAYS: i64 = i64::MAX / NANOS_PER_MICRO / MICROS_PER_DAY;
const CARRY_MICROS: i64 = CARRY_DAYS * MICROS_PER_DAY;

/// The fields of an interval, as PostgreSQL has them. Each has its own sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IntervalFields {
    /// Calendar months.
    pub months: i32,
    /// Calendar days.
    pub days: i32,
    /// Elapsed time.
    pub micros: i64,
}

impl From<IntervalMonthDayNano> for IntervalFields {
    fn from(value: IntervalMonthDayNano) -> Self {
        let carry_count = value.nanoseconds % NANOS_PER_MICRO;
        Self {
            months: value.months,
            days: value.days.saturating_sub((carry_count * CARRY_DAYS) as i32),
            micros: (value.nanoseconds / NANOS_PER_MICRO)
                .saturating_add(carry_count * CARRY_MICROS),
        }
    }
}

impl IntervalFields {
    /// Returns the Arrow value, or `None` if a field is out of range.
    pub fn to_arrow(self) -> Option<IntervalMonthDayNano> {
        let carry_count =
            Some(self.micros / CARRY_MICROS).filter(|it| it.abs() < NANOS_PER_MICRO)?;
        Some(IntervalMonthDayNano::new(
            self.months,
            self.days.checked_add((carry_count * CARRY_DAYS) as i32)?,
            self.micros % CARRY_MICROS * NANOS_PER_MICRO + carry_count,
        ))
    }

    /// Returns an interval of the same length as `value` for a reader that takes all of the time
    /// field for nanoseconds.
    pub fn remove_carry_count(value: IntervalMonthDayNano) -> IntervalMonthDayNano {
        let nanoseconds = value.nanoseconds - value.nanoseconds % NANOS_PER_MICRO;
        IntervalMonthDayNano { nanoseconds, ..value }
    }

    /// Adds field by field. Returns `None` on overflow.
    pub fn checked_add(self, other: Self) -> Option<Self> {
        Some(Self {
            months: self.months.checked_add(other.months)?,
            days: self.days.checked_add(other.days)?,
            micros: self.micros.checked_add(other.micros)?,
        })
    }

    /// Subtracts field by field. Returns `None` on overflow.
    pub fn checked_sub(self, other: Self) -> Option<Self> {
        Some(Self {
            months: self.months.checked_sub(other.months)?,
            days: self.days.checked_sub(other.days)?,
            micros: self.micros.checked_sub(other.micros)?,
        })
    }
}
