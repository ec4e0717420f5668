//! Represents every group key as an integer that means the same in all segments.

use arrow::array::{ArrayRef, AsArray};
use arrow::compute::take;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::common::float_semantics::normalize_floats;
use shoal_vector::loops::map_values;
use shoal_vector::{
    Code, CodedVector, Codes, NULL_KEY, Values, Vector, decode_integer_keys, with_codes,
};

use crate::create_fallback_error;
use crate::dictionary::Dictionary;
use crate::program::Operand;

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

/// Integers stand for themselves. Other values get IDs.
pub(crate) struct KeyEncoder {
    is_attribute: bool,
    /// It is `None` before the first vector.
    meaning: Option<KeyMeaning<Dictionary>>,
}

/// What the integers of a key stand for.
pub(crate) enum KeyMeaning<D = ArrayRef> {
    Integers,
    /// A join's attribute has one dictionary for all segments, so its codes are the IDs.
    AttributeCodes(Values),
    Ids(D),
}

impl KeyEncoder {
    pub(crate) fn new(key: &Operand) -> Self {
        Self { is_attribute: matches!(key, Operand::Attribute { .. }), meaning: None }
    }

    pub(crate) fn encode_key(&mut self, vector: Vector) -> Result<IntegerKey> {
        let vector = match vector.encode_group_key() {
            Vector::Coded(vector) => vector,
            Vector::Plain(values) => return self.intern_rows(&values),
        };
        let (meaning, base) = match &vector.values {
            &Values::Integers { base } => (KeyMeaning::Integers, base),
            values if self.is_attribute => (KeyMeaning::AttributeCodes(values.clone()), 0),
            _ => return self.intern_codes(vector),
        };
        if let Some(KeyMeaning::Ids(_)) = self.meaning.replace(meaning) {
            return Err(create_fallback_error("a key has a coded form in only some segments"));
        }
        let CodedVector { codes, has_nulls, max_code, .. } = vector;
        Ok(IntegerKey { codes, base, has_nulls, max_code })
    }

    fn intern_codes(&mut self, vector: CodedVector) -> Result<IntegerKey> {
        // After a selective filter, the rows may be fewer than the codes.
        let Some(domain) = vector.list_domain(vector.codes.get_count()) else {
            return self.intern_rows(&Vector::Coded(vector).to_array()?);
        };
        let CodedVector { codes, has_nulls, max_code, .. } = vector;
        let (ids, id_count) =
            self.intern_values(&domain.to_array()?.slice(1, max_code as usize))?;
        // Consecutive IDs need no translation. Segments that have every string have those, because
        // their dictionaries are sorted, and so do segments in order of time.
        if ids.is_sorted_by(|&previous, &id| id == previous + 1) {
            let base = ids.first().map_or(0, |&first| first as i64) - 1;
            return Ok(IntegerKey { codes, base, has_nulls, max_code });
        }
        let new_codes: Vec<_> =
            std::iter::once(0).chain(ids.iter().map(|&id| id as u64 + 1)).collect();
        let codes = Codes::from_values(&new_codes, id_count, |code| code).take_rows(&codes);
        Ok(IntegerKey { codes, base: -1, has_nulls, max_code: id_count })
    }

    fn intern_rows(&mut self, values: &ArrayRef) -> Result<IntegerKey> {
        let (ids, max_code) = self.intern_values(values)?;
        let codes = Codes::from_values(&ids, max_code, |id| id as u64 + 1);
        Ok(IntegerKey { codes, base: -1, has_nulls: false, max_code })
    }

    /// Returns the IDs of `values`, and the number of all IDs.
    fn intern_values(&mut self, values: &ArrayRef) -> Result<(Vec<usize>, u64)> {
        if self.meaning.is_none() && !values.data_type().is_nested() {
            self.meaning = Some(KeyMeaning::Ids(Dictionary::new(values.data_type())?));
        }
        let Some(KeyMeaning::Ids(dictionary)) = &mut self.meaning else {
            return Err(create_fallback_error(
                "a key is nested, or has a coded form in only some segments",
            ));
        };
        Ok((dictionary.intern_values(values)?, dictionary.get_id_count() as u64))
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        match &self.meaning {
            Some(KeyMeaning::Ids(dictionary)) => dictionary.get_memory_bytes(),
            _ => 0,
        }
    }

    pub(crate) fn get_id_count(&self) -> usize {
        match &self.meaning {
            Some(KeyMeaning::Ids(dictionary)) => dictionary.get_id_count(),
            _ => 0,
        }
    }

    pub(crate) fn into_meaning(self) -> Result<KeyMeaning> {
        Ok(match self.meaning {
            None | Some(KeyMeaning::Integers) => KeyMeaning::Integers,
            Some(KeyMeaning::AttributeCodes(values)) => KeyMeaning::AttributeCodes(values),
            Some(KeyMeaning::Ids(dictionary)) => KeyMeaning::Ids(dictionary.into_values()?),
        })
    }
}

impl KeyMeaning {
    /// Returns the values that `keys` stand for.
    pub(crate) fn decode_keys(&self, keys: &[i64], data_type: &DataType) -> Result<ArrayRef> {
        Ok(match self {
            Self::Integers => decode_integer_keys(keys, data_type)?,
            Self::Ids(values) => take(
                values,
                decode_integer_keys(keys, &DataType::Int64)?.as_primitive::<Int64Type>(),
                None,
            )?,
            Self::AttributeCodes(values) => {
                let vector = CodedVector {
                    data_type: data_type.clone(),
                    codes: map_values(keys, |key| key.max(0) as u32).into(),
                    has_nulls: keys.contains(&NULL_KEY),
                    max_code: u32::MAX.into(),
                    values: values.clone(),
                };
                // DataFusion's aggregate returns no negative zero either.
                normalize_floats(&Vector::Coded(vector).to_array()?)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::compute::cast;

    use super::*;

    #[test]
    fn key_that_is_plain_in_one_segment_and_coded_in_another_keeps_its_values() {
        let data_type = DataType::Decimal128(38, 2);
        let values = cast(&Int64Array::from(vec![Some(3), None, Some(256)]), &data_type).unwrap();
        let (plain, coded) = (Vector::Plain(values.clone()), Vector::from_array(&values));
        for segments in [[plain.clone(), coded.clone()], [coded, plain]] {
            let mut encoder = KeyEncoder { is_attribute: false, meaning: None };
            let keys = segments.map(|segment| encoder.encode_key(segment).unwrap());
            let meaning = encoder.into_meaning().unwrap();
            for key in keys {
                let integers = key.list_keys(&vec![0_u32, 1, 2].into());
                assert_eq!(&meaning.decode_keys(&integers, &data_type).unwrap(), &values);
            }
        }
    }
}
