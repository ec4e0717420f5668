//! Represents every group key as an integer that means the same in all segments.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringViewArray, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use datafusion::common::Result;
use rustc_hash::FxHashMap;
use shoal_vector::{Codes, Values, Vector, create_integer_array};

use crate::create_fallback_error;
use crate::join::encode_keys;

/// The integer for a NULL key. No coded value equals it.
pub(crate) const NULL_KEY: i64 = i64::MIN;
/// The memory that a distinct string takes in addition to its bytes.
const STRING_OVERHEAD_BYTES: usize = 64;

/// One key of some rows: NULL where the code is 0, and otherwise `base + code`.
pub(crate) struct IntegerKey {
    pub(crate) codes: Codes,
    pub(crate) base: i64,
    pub(crate) has_nulls: bool,
    pub(crate) max_code: u64,
}

impl IntegerKey {
    pub(crate) fn get_key(&self, row_index: usize) -> i64 {
        match self.codes.get_code(row_index) {
            0 => NULL_KEY,
            code => self.base.wrapping_add_unsigned(code),
        }
    }

    /// Returns whether the bounds prove that all rows have the same key.
    pub(crate) fn is_constant(&self) -> bool {
        self.max_code == u64::from(!self.has_nulls)
    }
}

/// Integers stand for themselves. Strings are numbered from 1 in order of appearance.
#[derive(Default)]
pub(crate) struct KeyEncoder {
    strings: Vec<Arc<str>>,
    numbers: FxHashMap<Arc<str>, u32>,
    string_bytes: usize,
    /// The last dictionary and the number of each of its codes. A join's attribute keeps one.
    translation: Option<(Arc<StringViewArray>, Vec<u32>)>,
}

impl KeyEncoder {
    pub(crate) fn encode_key(&mut self, vector: Vector) -> Result<IntegerKey> {
        let vector = encode_keys(vector)?;
        let (has_nulls, max_code) = (vector.has_nulls, vector.max_code);
        match vector.values {
            Values::Integers { base } => {
                Ok(IntegerKey { codes: vector.codes, base, has_nulls, max_code })
            }
            Values::Strings(dictionary) => {
                let numbers = self.translate_dictionary(dictionary);
                // Dictionaries are sorted, so segments that have every string need no translation.
                let is_identity = numbers.iter().zip(0..).all(|(&number, code)| number == code);
                if is_identity {
                    return Ok(IntegerKey { codes: vector.codes, base: 0, has_nulls, max_code });
                }
                let codes = vector.codes.gather_from(numbers).into();
                Ok(IntegerKey { codes, base: 0, has_nulls, max_code: self.strings.len() as u64 })
            }
            Values::Floats(_) => Err(create_fallback_error("a group key is a float")),
        }
    }

    fn translate_dictionary(&mut self, dictionary: Arc<StringViewArray>) -> &[u32] {
        let known = self.translation.take().filter(|(known, _)| Arc::ptr_eq(known, &dictionary));
        let translation = known.unwrap_or_else(|| {
            let numbers =
                (1..dictionary.len()).map(|code| self.intern_string(dictionary.value(code)));
            let numbers = [0].into_iter().chain(numbers).collect();
            (dictionary, numbers)
        });
        &self.translation.insert(translation).1
    }

    fn intern_string(&mut self, string: &str) -> u32 {
        if let Some(&number) = self.numbers.get(string) {
            return number;
        }
        let string: Arc<str> = string.into();
        self.string_bytes += string.len() + STRING_OVERHEAD_BYTES;
        self.strings.push(string.clone());
        *self.numbers.entry(string).or_insert(self.strings.len() as u32)
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.string_bytes
    }

    /// Returns the values that `keys` stand for.
    pub(crate) fn decode_keys(&self, keys: &[i64], data_type: &DataType) -> Result<ArrayRef> {
        if self.translation.is_none() {
            let nulls: NullBuffer = keys.iter().map(|&key| key != NULL_KEY).collect();
            return Ok(create_integer_array(data_type, keys, Some(nulls), |key| key)?);
        }
        let strings = StringViewArray::from_iter_values(&self.strings);
        let indices: UInt32Array =
            keys.iter().map(|&key| (key != NULL_KEY).then(|| key as u32 - 1)).collect();
        Ok(cast(&take(&strings, &indices, None)?, data_type)?)
    }
}
