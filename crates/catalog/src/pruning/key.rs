//! The mapping from column values to integers.

use arrow::datatypes::{DataType, TimeUnit};
use murmur3::murmur3_32_of_slice;
use shoal_scan::Constant;

pub(crate) const MICROS_PER_DAY: Key = 86_400_000_000;

const KEY_BYTES: usize = size_of::<Key>();

/// The image of a value under a monotonic mapping: `a <= b` implies `key(a) <= key(b)`.
///
/// Integers, decimals, dates and times are their own keys. The key of a timestamp in nanoseconds is
/// the microsecond that queries see. Strings and binary values that share
/// their first 16 bytes share a key. NULL and NaN have none. Promotion (`int` to `long`, `float`
/// to `double`, a higher decimal precision) changes no key, so an index outlives schema changes.
pub(crate) type Key = i128;

/// The keys from `lower` to `upper`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KeyRange {
    pub lower: Key,
    pub upper: Key,
}

impl KeyRange {
    pub(crate) const FULL: Self = Self::new(Key::MIN, Key::MAX);
    pub(crate) const EMPTY: Self = Self::new(Key::MAX, Key::MIN);

    pub(crate) const fn new(lower: Key, upper: Key) -> Self {
        Self { lower, upper }
    }

    /// Returns the range between a writer's bounds. It is full unless both exist and are in order.
    pub(crate) fn from_bounds(lower: Option<Key>, upper: Option<Key>) -> Self {
        match (lower, upper) {
            (Some(lower), Some(upper)) if lower <= upper => Self::new(lower, upper),
            _ => Self::FULL,
        }
    }

    /// Returns the range of the byte strings that start with `prefix`.
    pub(crate) fn from_prefix(prefix: &[u8]) -> Self {
        Self::new(encode_bytes(prefix, 0), encode_bytes(prefix, u8::MAX))
    }

    /// Extends a range of byte strings to all strings that have one of them as a prefix.
    pub(crate) fn extend_to_suffixes(self) -> Self {
        let padding_bits = (self.upper ^ Key::MIN).trailing_zeros() / 8 * 8;
        let padding = u128::MAX.checked_shr(Key::BITS - padding_bits).unwrap_or(0);
        Self::new(self.lower, ((self.upper ^ Key::MIN) | padding as Key) ^ Key::MIN)
    }

    pub(crate) fn is_empty(self) -> bool {
        self.lower > self.upper
    }
}

/// Returns whether the keys of `data_type` hold only a prefix of each value.
pub(crate) fn is_byte_type(data_type: &DataType) -> bool {
    use DataType::{BinaryView, FixedSizeBinary, Utf8, Utf8View};
    matches!(data_type, Utf8 | Utf8View | BinaryView | FixedSizeBinary(_))
}

/// Returns whether a value of type `from` keeps its key when it is read as type `to`.
pub(crate) fn has_same_keys(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (Int32, Int64) | (Float32, Float64) => true,
        (Decimal128(_, from_scale), Decimal128(_, to_scale)) => from_scale == to_scale,
        (Timestamp(_, from_zone), Timestamp(_, to_zone)) => from_zone == to_zone,
        _ => from == to,
    }
}

/// Returns the key of `value`, or `None` if it has none or is not a value of `data_type`.
pub(crate) fn encode_constant(value: &Constant, data_type: &DataType) -> Option<Key> {
    match (value, data_type) {
        (Constant::Boolean(value), DataType::Boolean) => Some((*value).into()),
        (Constant::Integer(value), _) if data_type.is_integer() || data_type.is_temporal() => {
            Some((*value).into())
        }
        (Constant::Nanoseconds(value), DataType::Timestamp(..)) => {
            Some(value.div_euclid(1000).into())
        }
        (Constant::Float(value), _) if data_type.is_floating() => encode_float(*value),
        (Constant::Decimal(value), DataType::Decimal128(..)) => Some(*value),
        (Constant::String(text), _) if is_byte_type(data_type) => {
            Some(encode_bytes(text.as_bytes(), 0))
        }
        (Constant::Binary(bytes), _) if is_byte_type(data_type) => Some(encode_bytes(bytes, 0)),
        _ => None,
    }
}

/// Returns the key of a bound in Iceberg's single-value serialisation, or `None` if it is unusable.
///
/// The length of `bytes` identifies a bound that was written before a type promotion.
pub(crate) fn decode_bound(bytes: &[u8], data_type: &DataType) -> Option<Key> {
    use DataType::*;
    match (data_type, bytes.len()) {
        (Boolean, 1) => Some((bytes[0] != 0).into()),
        (Int32 | Int64 | Date32, 4) => Some(i32::from_le_bytes(*bytes.first_chunk()?).into()),
        (Timestamp(TimeUnit::Nanosecond, _), 8) => encode_constant(
            &Constant::Nanoseconds(i64::from_le_bytes(*bytes.first_chunk()?)),
            data_type,
        ),
        (Int64 | Time64(_) | Timestamp(..), 8) => {
            Some(i64::from_le_bytes(*bytes.first_chunk()?).into())
        }
        (Float32 | Float64, 4) => encode_float(f32::from_le_bytes(*bytes.first_chunk()?).into()),
        (Float64, 8) => encode_float(f64::from_le_bytes(*bytes.first_chunk()?)),
        (Decimal128(..), 1..=KEY_BYTES) => {
            let sign_extension = Key::from(bytes[0] as i8 >> 7);
            Some(bytes.iter().fold(sign_extension, |key, &byte| key << 8 | Key::from(byte)))
        }
        // Java orders UUIDs as two signed integers and other writers as unsigned bytes.
        (FixedSizeBinary(16), _) => None,
        _ if is_byte_type(data_type) => Some(encode_bytes(bytes, 0)),
        _ => None,
    }
}

/// Applies Iceberg's `bucket[bucket_count]` transform, if it is defined for `value`.
pub fn compute_bucket(value: &Constant, bucket_count: u32) -> Option<i128> {
    let hash = match value {
        Constant::Integer(value) => murmur3_32_of_slice(&value.to_le_bytes(), 0),
        Constant::Decimal(value) => {
            let sign_bit_count = value.leading_zeros().max(value.leading_ones()) as usize;
            murmur3_32_of_slice(&value.to_be_bytes()[(sign_bit_count - 1) / 8..], 0)
        }
        Constant::String(text) => murmur3_32_of_slice(text.as_bytes(), 0),
        Constant::Binary(bytes) => murmur3_32_of_slice(bytes, 0),
        _ => return None,
    };
    Some((hash & i32::MAX as u32).checked_rem(bucket_count)?.into())
}

/// Both zeros get the key 0.
fn encode_float(value: f64) -> Option<Key> {
    let magnitude = Key::from(value.abs().to_bits());
    (!value.is_nan()).then_some(if value < 0.0 { -magnitude } else { magnitude })
}

fn encode_bytes(bytes: &[u8], padding: u8) -> Key {
    let mut prefix = [padding; KEY_BYTES];
    let length = bytes.len().min(KEY_BYTES);
    prefix[..length].copy_from_slice(&bytes[..length]);
    Key::from_be_bytes(prefix) ^ Key::MIN
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_match_the_hash_values_in_the_specification() {
        let cases = [
            (Constant::Integer(34), 2017239379),
            (Constant::Decimal(1420), -500754589),
            (Constant::String("iceberg".into()), 1210000089),
            (Constant::Binary(vec![0, 1, 2, 3]), -188683207),
        ];
        for (value, hash) in cases {
            let expected = Key::from((hash & i32::MAX) % 1_000_003);
            assert_eq!(compute_bucket(&value, 1_000_003), Some(expected), "{value:?}");
        }
    }

    #[test]
    fn extended_range_covers_every_suffix() {
        for prefix in ["", "a", "a\0", "é", "0123456789abcdef", "0123456789abcdefgh"] {
            let expected = KeyRange::from_prefix(prefix.as_bytes());
            let extended = KeyRange::new(expected.lower, expected.lower).extend_to_suffixes();
            assert!(extended.upper >= expected.upper, "{prefix:?}");
        }
    }
}
