//! The integer types that hold the digits of a number during a computation.

use std::fmt::Display;
use std::ops::Neg;
use std::sync::LazyLock;

use arrow::datatypes::i256;
use num_bigint::BigInt;

/// `10^index`.
pub(super) const POWERS_OF_TEN: [u128; 39] = list_powers(10);

/// Returns `base^index` modulo `2^128` for each index.
pub(super) const fn list_powers(base: u128) -> [u128; 39] {
    let (mut powers, mut index) = ([1_u128; 39], 1);
    while index < powers.len() {
        powers[index] = powers[index - 1].wrapping_mul(base);
        index += 1;
    }
    powers
}

/// A signed integer. An operation returns `None` if it may overflow, and never the least value of the type,
/// so negation cannot overflow.
pub(super) trait Digits: Clone + Ord + Display + Neg<Output = Self> {
    const ZERO: Self;

    fn from_i128(value: i128) -> Self;
    fn to_i128(&self) -> Option<i128>;
    fn from_i256(value: i256) -> Option<Self>;
    fn get_power_of_ten(exponent: u32) -> Option<Self>;
    fn try_add(&self, other: &Self) -> Option<Self>;
    fn try_multiply(&self, other: &Self) -> Option<Self>;
    /// Returns the truncated quotient and the remainder. `divisor` must not be zero.
    fn divide_with_remainder(&self, divisor: &Self) -> (Self, Self);
    /// Returns the length of the magnitude in bits.
    fn count_bits(&self) -> u32;

    #[inline(always)]
    fn get_magnitude(&self) -> Self {
        if *self < Self::ZERO { -self.clone() } else { self.clone() }
    }

    /// Zero has no digits.
    #[inline(always)]
    fn count_digits(&self) -> i32 {
        // The factor is log10(2) in units of 2^-32.
        let estimate = ((u64::from(self.count_bits()) * 1_292_913_987) >> 32) as u32;
        let has_more =
            Self::get_power_of_ten(estimate).is_some_and(|it| self.get_magnitude() >= it);
        estimate as i32 + i32::from(has_more)
    }

    /// Multiplies by `10^count`, unless `count` is negative.
    #[inline(always)]
    fn append_zeros(&self, count: i32) -> Option<Self> {
        match count {
            ..=0 => Some(self.clone()),
            _ => self.try_multiply(&Self::get_power_of_ten(count as u32)?),
        }
    }

    /// Rounds halves away from zero. `divisor` must not be zero.
    #[inline(always)]
    fn divide_rounding(&self, divisor: &Self) -> Option<Self> {
        let (quotient, remainder) = self.divide_with_remainder(divisor);
        let remainder = remainder.get_magnitude();
        let is_rounded_up = remainder.try_add(&remainder)? >= divisor.get_magnitude();
        let sign = if (*self < Self::ZERO) == (*divisor < Self::ZERO) { 1 } else { -1 };
        quotient.try_add(&Self::from_i128(if is_rounded_up { sign } else { 0 }))
    }
}

impl Digits for i128 {
    const ZERO: Self = 0;

    #[inline(always)]
    fn from_i128(value: i128) -> Self {
        value
    }

    #[inline(always)]
    fn to_i128(&self) -> Option<i128> {
        Some(*self)
    }

    fn from_i256(value: i256) -> Option<Self> {
        value.to_i128().filter(|it| *it != Self::MIN)
    }

    #[inline(always)]
    fn get_power_of_ten(exponent: u32) -> Option<Self> {
        POWERS_OF_TEN.get(exponent as usize).map(|power| *power as Self)
    }

    #[inline(always)]
    fn try_add(&self, other: &Self) -> Option<Self> {
        self.checked_add(*other).filter(|it| *it != Self::MIN)
    }

    #[inline(always)]
    fn try_multiply(&self, other: &Self) -> Option<Self> {
        if let (Ok(left), Ok(right)) = (i64::try_from(*self), i64::try_from(*other)) {
            return Some(Self::from(left) * Self::from(right));
        }
        let magnitude =
            Self::try_from(self.unsigned_abs().checked_mul(other.unsigned_abs())?).ok()?;
        Some(if (self ^ other) < 0 { -magnitude } else { magnitude })
    }

    #[inline(always)]
    fn divide_with_remainder(&self, divisor: &Self) -> (Self, Self) {
        let quotient = match (u64::try_from(*self), u64::try_from(*divisor)) {
            (Ok(dividend), Ok(divisor)) => (dividend / divisor).into(),
            _ => self / divisor,
        };
        (quotient, self - quotient * divisor)
    }

    #[inline(always)]
    fn count_bits(&self) -> u32 {
        Self::BITS - self.unsigned_abs().leading_zeros()
    }
}

impl Digits for i256 {
    const ZERO: Self = Self::ZERO;

    #[inline]
    fn from_i128(value: i128) -> Self {
        Self::from_i128(value)
    }

    #[inline]
    fn to_i128(&self) -> Option<i128> {
        Self::to_i128(*self)
    }

    #[inline]
    fn from_i256(value: i256) -> Option<Self> {
        Some(value).filter(|it| *it != Self::MIN)
    }

    #[inline]
    fn get_power_of_ten(exponent: u32) -> Option<Self> {
        static POWERS: LazyLock<[i256; 77]> =
            LazyLock::new(|| std::array::from_fn(|it| i256::from(10).wrapping_pow(it as u32)));
        POWERS.get(exponent as usize).copied()
    }

    #[inline]
    fn try_add(&self, other: &Self) -> Option<Self> {
        self.checked_add(*other).and_then(Self::from_i256)
    }

    #[inline]
    fn try_multiply(&self, other: &Self) -> Option<Self> {
        (self.count_bits() + other.count_bits() < 256).then(|| self.wrapping_mul(*other))
    }

    #[inline]
    fn divide_with_remainder(&self, divisor: &Self) -> (Self, Self) {
        let quotient = self.wrapping_div(*divisor);
        (quotient, self.wrapping_sub(quotient.wrapping_mul(*divisor)))
    }

    #[inline]
    fn count_bits(&self) -> u32 {
        256 - self.wrapping_abs().leading_zeros()
    }
}

impl Digits for BigInt {
    const ZERO: Self = Self::ZERO;

    fn from_i128(value: i128) -> Self {
        value.into()
    }

    fn to_i128(&self) -> Option<i128> {
        self.try_into().ok()
    }

    fn from_i256(value: i256) -> Option<Self> {
        Some(Self::from_signed_bytes_le(&value.to_le_bytes()))
    }

    /// The limit on `exponent` bounds the time and memory of one operation.
    fn get_power_of_ten(exponent: u32) -> Option<Self> {
        (exponent <= 10_000).then(|| Self::from(10).pow(exponent))
    }

    fn try_add(&self, other: &Self) -> Option<Self> {
        Some(self + other)
    }

    fn try_multiply(&self, other: &Self) -> Option<Self> {
        Some(self * other)
    }

    fn divide_with_remainder(&self, divisor: &Self) -> (Self, Self) {
        (self / divisor, self % divisor)
    }

    fn count_bits(&self) -> u32 {
        self.bits() as u32
    }
}
