//! The physical types that are decoded directly, and how their values become a vector.

use std::sync::Arc;

use arrow::array::StringViewBuilder;
use arrow::datatypes::DataType;
use shoal_vector::{CodedVector, Codes, Vector};

/// How the values of one column chunk are stored. `None` declines the chunk.
pub(super) trait Format: Send {
    type Value: Copy + Send;

    /// Decodes `count` values in the `PLAIN` encoding.
    fn decode_plain(&self, input: &[u8], count: usize) -> Option<Vec<Self::Value>>;

    /// Decodes a dictionary page of `count` values.
    fn decode_dictionary(&mut self, input: &[u8], count: usize) -> Option<Vec<Self::Value>> {
        self.decode_plain(input, count)
    }

    /// Returns a vector without NULLs.
    fn create_vector(&self, values: &[Self::Value]) -> Option<CodedVector>;
}

/// `INT32` values of this logical type.
pub(super) struct Int32Format(pub(super) DataType);

impl Format for Int32Format {
    type Value = i32;

    fn decode_plain(&self, input: &[u8], count: usize) -> Option<Vec<i32>> {
        decode_fixed_width(input, count, i32::from_le_bytes)
    }

    fn create_vector(&self, values: &[i32]) -> Option<CodedVector> {
        CodedVector::from_integers(self.0.clone(), values)
    }
}

/// `INT64` values of this logical type.
pub(super) struct Int64Format(pub(super) DataType);

impl Format for Int64Format {
    type Value = i64;

    fn decode_plain(&self, input: &[u8], count: usize) -> Option<Vec<i64>> {
        decode_fixed_width(input, count, i64::from_le_bytes)
    }

    fn create_vector(&self, values: &[i64]) -> Option<CodedVector> {
        CodedVector::from_integers(self.0.clone(), values)
    }
}

/// Decimals in big-endian two's complement.
pub(super) struct FixedDecimalFormat {
    pub(super) data_type: DataType,
    /// From 1 to 8.
    pub(super) byte_width: usize,
}

impl Format for FixedDecimalFormat {
    type Value = i64;

    fn decode_plain(&self, input: &[u8], count: usize) -> Option<Vec<i64>> {
        let decode_value = |bytes: &[u8]| {
            let high_byte = i64::from(bytes[0].cast_signed());
            bytes[1..].iter().fold(high_byte, |value, &byte| value << 8 | i64::from(byte))
        };
        let values = input.get(..count * self.byte_width)?.chunks_exact(self.byte_width);
        Some(values.map(decode_value).collect())
    }

    fn create_vector(&self, values: &[i64]) -> Option<CodedVector> {
        CodedVector::from_integers(self.data_type.clone(), values)
    }
}

pub(super) struct DoubleFormat;

impl Format for DoubleFormat {
    type Value = f64;

    fn decode_plain(&self, input: &[u8], count: usize) -> Option<Vec<f64>> {
        // As `conversion` does for other columns, this clears the sign of a NaN.
        decode_fixed_width(input, count, |bytes| {
            let value = f64::from_le_bytes(bytes);
            if value.is_nan() { f64::NAN.abs() } else { value }
        })
    }

    fn create_vector(&self, values: &[f64]) -> Option<CodedVector> {
        Some(CodedVector::from_floats(values.to_vec()))
    }
}

/// Strings that are all in the chunk's dictionary. A value is the code of a string, so no row's
/// string is hashed or compared.
pub(super) struct StringFormat {
    pub(super) max_dictionary_length: usize,
    /// The dictionary page, with a row for each entry.
    pub(super) dictionary: Option<CodedVector>,
}

impl Format for StringFormat {
    type Value = u16;

    fn decode_plain(&self, _: &[u8], _: usize) -> Option<Vec<u16>> {
        None
    }

    fn decode_dictionary(&mut self, mut input: &[u8], count: usize) -> Option<Vec<u16>> {
        if count > self.max_dictionary_length {
            return None;
        }
        let mut strings = StringViewBuilder::with_capacity(count);
        for _ in 0..count {
            let length = u32::from_le_bytes(*input.split_off(..4)?.first_chunk()?);
            strings.append_value(str::from_utf8(input.split_off(..length as usize)?).ok()?);
        }
        let dictionary = Vector::Plain(Arc::new(strings.finish())).encode_strings();
        let dictionary = self.dictionary.insert(dictionary.as_coded()?.clone());
        (0..count).map(|index| dictionary.codes.get_code(index).try_into().ok()).collect()
    }

    fn create_vector(&self, values: &[u16]) -> Option<CodedVector> {
        let dictionary = self.dictionary.clone()?;
        let codes = Codes::from_values(values, dictionary.max_code, u64::from);
        Some(CodedVector { codes, ..dictionary })
    }
}

fn decode_fixed_width<T, const BYTE_WIDTH: usize>(
    input: &[u8],
    count: usize,
    decode_value: impl Fn([u8; BYTE_WIDTH]) -> T,
) -> Option<Vec<T>> {
    Some(input.as_chunks().0.get(..count)?.iter().map(|&bytes| decode_value(bytes)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extends_the_sign_of_decimals_of_every_width() {
        for byte_width in 1..=8 {
            let shift = 64 - 8 * byte_width;
            let expected = [0, 1, -1, i64::MIN >> shift, i64::MAX >> shift];
            let input = expected.map(|it| it.to_be_bytes()[8 - byte_width..].to_vec()).concat();
            let format = FixedDecimalFormat { data_type: DataType::Decimal128(18, 0), byte_width };
            assert_eq!(format.decode_plain(&input, expected.len()).unwrap(), expected);
            assert_eq!(format.decode_plain(&input[1..], expected.len()), None);
        }
    }
}
