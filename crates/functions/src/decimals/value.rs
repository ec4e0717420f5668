//! Decimal arithmetic with PostgreSQL's result scales, for each type of [`Digits`].

use std::fmt::{self, Display};
use std::ops::Neg;

use num_bigint::BigInt;

use super::digits::Digits;
use super::encoding::MAX_SCALE;

/// PostgreSQL selects scales that give an inexact result at least this many digits.
pub(super) const TARGET_SIGNIFICANT_DIGITS: i32 = 16;
/// PostgreSQL stores a number in groups of this many digits, aligned at the decimal point.
pub(super) const GROUP_DIGIT_COUNT: i32 = 4;

/// The number `digits / 10^scale`. An operation returns `None` if it overflows `D` or divides by zero.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Decimal<D> {
    pub(super) digits: D,
    pub(super) scale: i32,
}

pub(super) type BigDecimal = Decimal<BigInt>;

impl<D: Digits> Decimal<D> {
    #[inline(always)]
    pub(super) fn from_integer(value: i128) -> Self {
        Self { digits: D::from_i128(value), scale: 0 }
    }

    #[inline(always)]
    pub(super) fn is_zero(&self) -> bool {
        self.digits == D::ZERO
    }

    /// Returns the exponent in scientific notation.
    #[inline(always)]
    pub(super) fn get_exponent(&self) -> i32 {
        if self.is_zero() { 0 } else { self.digits.count_digits() - 1 - self.scale }
    }

    /// Rounds halves away from zero, or appends zeros.
    #[inline(always)]
    pub(super) fn round_to(&self, scale: i32) -> Option<Self> {
        let digits = match self.scale - scale {
            count @ 1.. => self.digits.divide_rounding(&D::get_power_of_ten(count as u32)?),
            count => self.digits.append_zeros(-count),
        };
        Some(Self { digits: digits?, scale })
    }

    /// Rounds toward zero. Also returns the removed digits.
    #[inline(always)]
    pub(super) fn truncate_to(&self, scale: i32) -> Option<(Self, D)> {
        let (digits, remainder) = match self.scale - scale {
            count @ 1.. => self.digits.divide_with_remainder(&D::get_power_of_ten(count as u32)?),
            count => (self.digits.append_zeros(-count)?, D::ZERO),
        };
        Some((Self { digits, scale }, remainder))
    }

    #[inline(always)]
    pub(super) fn round_down(&self) -> Option<Self> {
        let (integer, remainder) = self.truncate_to(0)?;
        integer.try_add(&Self::from_integer(-i128::from(remainder < D::ZERO)))
    }

    /// Removes the trailing zeros of the fraction.
    pub(super) fn trim_zeros(mut self) -> Self {
        for count in [16, 8, 4, 2, 1] {
            let divisor = D::from_i128(10_i128.pow(count as u32));
            while self.scale >= count
                && let (digits, remainder) = self.digits.divide_with_remainder(&divisor)
                && remainder == D::ZERO
            {
                self = Self { digits, scale: self.scale - count };
            }
        }
        self
    }

    /// Returns the digits of both numbers at the greater scale, and that scale.
    #[inline(always)]
    fn align_with(&self, other: &Self) -> Option<(D, D, i32)> {
        let scale = self.scale.max(other.scale);
        let left = self.digits.append_zeros(scale - self.scale)?;
        Some((left, other.digits.append_zeros(scale - other.scale)?, scale))
    }

    #[inline(always)]
    pub(super) fn try_add(&self, other: &Self) -> Option<Self> {
        let (left, right, scale) = self.align_with(other)?;
        Some(Self { digits: left.try_add(&right)?, scale })
    }

    #[inline(always)]
    pub(super) fn try_multiply(&self, other: &Self) -> Option<Self> {
        let digits = self.digits.try_multiply(&other.digits)?;
        Some(Self { digits, scale: self.scale + other.scale })
    }

    /// Returns the truncated integer quotient and the remainder.
    #[inline(always)]
    pub(super) fn divide_with_remainder(&self, divisor: &Self) -> Option<(Self, Self)> {
        let (left, right, scale) = self.align_with(divisor).filter(|_| !divisor.is_zero())?;
        let (quotient, remainder) = left.divide_with_remainder(&right);
        Some((Self { digits: quotient, scale: 0 }, Self { digits: remainder, scale }))
    }

    /// Rounds the quotient to the scale that PostgreSQL selects.
    #[inline(always)]
    pub(super) fn try_divide(&self, divisor: &Self) -> Option<Self> {
        let (left, right) = (self.get_leading_group()?, divisor.get_leading_group()?);
        let weight = left.0 - right.0 - i32::from(left.1 <= right.1);
        let scale = TARGET_SIGNIFICANT_DIGITS - weight * GROUP_DIGIT_COUNT;
        self.divide_to_scale(divisor, scale.max(self.scale).max(divisor.scale).clamp(0, MAX_SCALE))
    }

    #[inline(always)]
    pub(super) fn divide_to_scale(&self, divisor: &Self, scale: i32) -> Option<Self> {
        let shift = scale - self.scale + divisor.scale;
        let divisor = divisor.digits.append_zeros(-shift).filter(|_| !divisor.is_zero())?;
        Some(Self { digits: self.digits.append_zeros(shift)?.divide_rounding(&divisor)?, scale })
    }

    /// Returns the weight and the value of the first group of digits that is not zero. The group
    /// before the decimal point has the weight 0.
    #[inline(always)]
    fn get_leading_group(&self) -> Option<(i32, D)> {
        let weight = self.get_exponent().div_euclid(GROUP_DIGIT_COUNT);
        Some((weight, self.truncate_to(-weight * GROUP_DIGIT_COUNT)?.0.digits.get_magnitude()))
    }
}

impl<D: Digits> Neg for Decimal<D> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self { digits: -self.digits, scale: self.scale }
    }
}

/// The scale must not be negative.
impl<D: Digits> Display for Decimal<D> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, width) = (if self.digits < D::ZERO { "-" } else { "" }, self.scale as usize);
        let magnitude = self.digits.get_magnitude();
        let (integer, fraction) = match D::get_power_of_ten(width as u32) {
            _ if width == 0 => return write!(formatter, "{sign}{magnitude}"),
            Some(unit) => magnitude.divide_with_remainder(&unit),
            None => (D::ZERO, magnitude),
        };
        let zero_count = width - fraction.count_digits().max(1) as usize;
        write!(formatter, "{sign}{integer}.{:0<zero_count$}{fraction}", "")
    }
}
