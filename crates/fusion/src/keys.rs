//! Represents every group key as an integer that means the same in all segments.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, StringViewArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::float_semantics::normalize_floats;
use rustc_hash::FxHashMap;
use shoal_vector::loops::map_values;
use shoal_vector::{Code, CodedVector, Codes, Values, Vector, create_integer_array, with_codes};

use crate::create_fallback_error;
use crate::join::encode_keys;
use crate::program::Operand;

/// The integer for a NULL key. No coded value equals it.
pub(crate) const NULL_KEY: i64 = i64::MIN;
/// The memory that an interned value takes, in addition to the bytes of a string.
const ENTRY_OVERHEAD_BYTES: usize = 64;
/// After a selective filter, a dictionary with more unused values is rebuilt before it is interned.
const MAX_UNUSED_CODE_COUNT: u64 = 64;

/// One key of some rows: NULL where the code is 0, and otherwise `base + code`.
pub(crate) struct IntegerKey {
    pub(crate) codes: Codes,
    pub(crate) base: i64,
    pub(crate) has_nulls: bool,
    pub(crate) max_code: u64,
}

impl IntegerKey {
    /// Returns the key of each of the rows at `indices`.
    pub(crate) fn list_keys(&self, indices: &Codes) -> Vec<i64> {
        let base = self.base;
        with_codes!(&self.codes.take_rows(indices), |codes| map_values(codes, move |code| {
            if code == 0 { NULL_KEY } else { base.wrapping_add_unsigned(code.widen()) }
        }))
    }

    /// Returns whether the bounds prove that all rows have the same key.
    pub(crate) fn is_constant(&self) -> bool {
        self.max_code == u64::from(!self.has_nulls)
    }
}

/// Integers stand for themselves. The values of dictionaries get IDs from 1.
#[derive(Default)]
pub(crate) struct KeyEncoder {
    /// A join's attribute has one dictionary for all segments, so its codes are the IDs.
    is_attribute: bool,
    attribute_values: Option<Values>,
    string_ids: FxHashMap<Box<str>, u32>,
    number_ids: FxHashMap<i64, u32>,
    /// The latest dictionary tells which of the two maps is in use.
    has_strings: Option<bool>,
    string_bytes: usize,
}

impl KeyEncoder {
    pub(crate) fn new(key: &Operand) -> Self {
        Self { is_attribute: matches!(key, Operand::Attribute { .. }), ..Self::default() }
    }

    pub(crate) fn encode_key(&mut self, vector: Vector) -> Result<IntegerKey> {
        let mut vector = encode_keys(vector.encode_group_key())?;
        let is_interned = !self.is_attribute && !matches!(vector.values, Values::Integers { .. });
        if is_interned && vector.max_code > MAX_UNUSED_CODE_COUNT + vector.codes.get_count() as u64
        {
            let values = Vector::Coded(vector).to_array()?;
            vector = encode_keys(Vector::from_array(&values).encode_group_key())?;
        }
        let CodedVector { codes, has_nulls, max_code, values, .. } = vector;
        self.has_strings = is_interned.then_some(matches!(values, Values::Strings(_)));
        let mut ids = vec![0];
        match values {
            Values::Integers { base } => {
                return Ok(IntegerKey { codes, base, has_nulls, max_code });
            }
            Values::Floats(_) => {
                return Err(create_fallback_error("a float key has no dictionary"));
            }
            values if self.is_attribute => {
                self.attribute_values = Some(values);
                return Ok(IntegerKey { codes, base: 0, has_nulls, max_code });
            }
            Values::Strings(strings) => {
                ids.extend((1..strings.len()).map(|code| self.intern_string(strings.value(code))));
            }
            Values::Numbers(numbers) => ids.extend(numbers[1..].iter().map(|&number| {
                let new_id = self.number_ids.len() as u32 + 1;
                *self.number_ids.entry(number).or_insert(new_id)
            })),
        }
        // Consecutive IDs need no translation. Segments that have every string have those, because
        // their dictionaries are sorted, and so do segments in order of time.
        if ids[1..].is_sorted_by(|&previous, &id| id == previous + 1) {
            let base = ids.get(1).map_or(0, |&first| i64::from(first) - 1);
            return Ok(IntegerKey { codes, base, has_nulls, max_code });
        }
        let max_code = self.get_id_count() as u64;
        let codes = Codes::from_values(&ids, max_code, u64::from).take_rows(&codes);
        Ok(IntegerKey { codes, base: 0, has_nulls, max_code })
    }

    fn intern_string(&mut self, string: &str) -> u32 {
        if let Some(&id) = self.string_ids.get(string) {
            return id;
        }
        self.string_bytes += string.len();
        let id = self.string_ids.len() as u32 + 1;
        self.string_ids.insert(string.into(), id);
        id
    }

    fn get_id_count(&self) -> usize {
        self.string_ids.len() + self.number_ids.len()
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.string_bytes + self.get_id_count() * ENTRY_OVERHEAD_BYTES
    }

    /// Returns the value of each ID, unless the keys are integers.
    pub(crate) fn into_dictionary(self) -> Option<Values> {
        let length = self.get_id_count() + 1;
        match self.has_strings {
            None => self.attribute_values,
            Some(true) => {
                let mut strings = vec![""; length];
                self.string_ids.iter().for_each(|(string, &id)| strings[id as usize] = string);
                Some(Values::Strings(Arc::new(StringViewArray::from_iter_values(strings))))
            }
            Some(false) => {
                let mut numbers = vec![0; length];
                self.number_ids.iter().for_each(|(&number, &id)| numbers[id as usize] = number);
                Some(Values::Numbers(numbers.into()))
            }
        }
    }
}

/// Returns the values that `keys` stand for. See [`KeyEncoder::into_dictionary`].
pub(crate) fn decode_keys(
    keys: &[i64],
    dictionary: Option<&Values>,
    data_type: &DataType,
) -> Result<ArrayRef> {
    let has_nulls = keys.contains(&NULL_KEY);
    let Some(values) = dictionary.cloned() else {
        let nulls =
            has_nulls.then(|| keys.iter().map(|&key| key != NULL_KEY).collect::<NullBuffer>());
        return Ok(create_integer_array(data_type, keys, nulls, |key| key)?);
    };
    let codes = map_values(keys, |key| key.max(0) as u32).into();
    let vector = CodedVector {
        data_type: data_type.clone(),
        codes,
        has_nulls,
        max_code: u32::MAX.into(),
        values,
    };
    // DataFusion's aggregate returns no negative zero either.
    Ok(normalize_floats(&Vector::Coded(vector).to_array()?))
}
