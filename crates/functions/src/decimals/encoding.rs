//! The 256 bits of a [`NUMERIC`](super::NUMERIC) value. Saved results contain them, so the layout is
//! a stable format.
//!
//! A value is the signed integer `±magnitude * 2^10 + scale`. The magnitude of zero is 0, and any
//! other has these fields, from the most significant:
//!
//! | Bits | Field |
//! |---|---|
//! | 11 | `1024 + e`, where `10^(e - 1) <= abs(value) < 10^e` |
//! | 127 | The first 38 significant digits, padded with zeros on the right |
//! | 103 | The next 31, padded likewise |
//!
//! So the integers sort as the numbers do, and equal numbers differ only in their last 10 bits.

use arrow::datatypes::i256;

use super::digits::{Digits, POWERS_OF_TEN, list_powers};
use super::value::Decimal;

/// The number of significant digits that a value holds.
pub(super) const MAX_DIGIT_COUNT: i32 = HIGH_DIGIT_COUNT + LOW_DIGIT_COUNT;
/// The limit on the digits on each side of the decimal point.
pub(super) const MAX_SCALE: i32 = 1000;

const HIGH_DIGIT_COUNT: i32 = 38;
const LOW_DIGIT_COUNT: i32 = 31;
const SCALE_BITS: u32 = 10;
const LOW_BITS: u32 = 103;
const HIGH_OFFSET: u32 = SCALE_BITS + LOW_BITS;
/// Within the upper 128 bits.
const EXPONENT_OFFSET: u32 = HIGH_OFFSET - 1;
const EXPONENT_BIAS: i32 = 1024;
/// As a scale, it stands for the least one that shows all digits.
const SCALE_MASK: u128 = (1 << SCALE_BITS) - 1;
/// `5^-index` modulo `2^128`. Multiplying by it divides a multiple of `5^index`.
const INVERSE_POWERS_OF_FIVE: [u128; 39] = list_powers(u128::MAX / 5 * 4 + 1);

/// Returns the one encoding that all numbers equal to `bits` share. It has no trailing zeros.
#[inline]
pub(super) fn canonicalize_bits(bits: i256) -> i256 {
    bits | i256::from_parts(SCALE_MASK, 0)
}

impl<D: Digits> Decimal<D> {
    /// Returns `None` if the digits overflow `D`.
    #[inline(always)]
    pub(super) fn decode_bits(bits: i256) -> Option<Self> {
        let (lower, upper) = bits.to_parts();
        let (is_negative, stored_scale) = (upper < 0, lower & SCALE_MASK);
        let (lower, upper) = i256::from_parts(lower & !SCALE_MASK, upper).wrapping_abs().to_parts();
        let high =
            ((upper as u128) << (128 - HIGH_OFFSET) | lower >> HIGH_OFFSET) & (u128::MAX >> 1);
        let exponent = (upper >> EXPONENT_OFFSET) as i32 - EXPONENT_BIAS;
        let scale = (stored_scale != SCALE_MASK).then_some(stored_scale as i32);
        let magnitude = match scale.map(|scale| (scale, HIGH_DIGIT_COUNT - exponent - scale)) {
            _ if high == 0 => Self { digits: D::ZERO, scale: scale.unwrap_or(0) },
            Some((scale, padding @ 0..HIGH_DIGIT_COUNT)) => {
                let digits =
                    (high >> padding).wrapping_mul(INVERSE_POWERS_OF_FIVE[padding as usize]);
                Self { digits: D::from_i128(digits as i128), scale }
            }
            _ => {
                let low = lower >> SCALE_BITS & ((1 << LOW_BITS) - 1);
                Self::join_fields([high, low], exponent, scale)?
            }
        };
        Some(if is_negative { -magnitude } else { magnitude })
    }

    #[inline(never)]
    fn join_fields(fields: [u128; 2], exponent: i32, scale: Option<i32>) -> Option<Self> {
        let [high, low] = fields.map(|field| D::from_i128(field as i128));
        let digits = high.append_zeros(LOW_DIGIT_COUNT)?.try_add(&low)?;
        let padded = Self { digits, scale: MAX_DIGIT_COUNT - exponent };
        padded.round_to(scale.unwrap_or_else(|| padded.clone().trim_zeros().scale.max(0)))
    }

    /// Rounds the fractional digits that exceed [`MAX_DIGIT_COUNT`]. Returns `None` if that would
    /// change an integer digit, or a digit is over [`MAX_SCALE`] positions from the decimal point.
    #[inline(always)]
    pub(super) fn encode_bits(&self) -> Option<i256> {
        let digit_count = self.digits.count_digits();
        if digit_count > HIGH_DIGIT_COUNT || !(0..=MAX_SCALE).contains(&self.scale) {
            return self.encode_wide_value(digit_count);
        }
        let padding = POWERS_OF_TEN[(HIGH_DIGIT_COUNT - digit_count) as usize];
        let high = self.digits.to_i128()?.unsigned_abs() * padding;
        Some(pack_fields(self.digits < D::ZERO, digit_count - self.scale, [high, 0], self.scale))
    }

    #[inline(never)]
    fn encode_wide_value(&self, digit_count: i32) -> Option<i256> {
        if digit_count == 0 {
            return Some(self.scale.clamp(0, MAX_SCALE).into());
        }
        let kept_scale = self.scale - (digit_count - MAX_DIGIT_COUNT).max(0);
        let rounded = self.round_to(kept_scale)?;
        if kept_scale < self.scale && rounded.round_to(self.scale)?.digits != self.digits {
            return if kept_scale < 0 { None } else { rounded.encode_bits() };
        }
        let exponent = digit_count - self.scale;
        let padded = rounded.digits.get_magnitude().append_zeros(MAX_DIGIT_COUNT - digit_count)?;
        let (high, low) =
            padded.divide_with_remainder(&D::get_power_of_ten(LOW_DIGIT_COUNT as u32)?);
        let fields = [high.to_i128()? as u128, low.to_i128()? as u128];
        (exponent.max(self.scale) <= MAX_SCALE)
            .then(|| pack_fields(self.digits < D::ZERO, exponent, fields, self.scale.max(0)))
    }
}

#[inline(always)]
fn pack_fields(is_negative: bool, exponent: i32, [high, low]: [u128; 2], scale: i32) -> i256 {
    let exponent = if high == 0 { 0 } else { i128::from(exponent + EXPONENT_BIAS) };
    let magnitude = i256::from_parts(
        high << HIGH_OFFSET | low << SCALE_BITS,
        exponent << EXPONENT_OFFSET | (high >> (128 - HIGH_OFFSET)) as i128,
    );
    (if is_negative { magnitude.wrapping_neg() } else { magnitude }) | i256::from(scale)
}
