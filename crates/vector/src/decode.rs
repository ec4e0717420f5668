//! Converts vectors to Arrow arrays.

use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, BooleanArray, Float64Array, make_array};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::{ArrowError, Result};

use crate::loops::map_values;
use crate::selection::pack_mask;
use crate::{Code, CodedVector, NULL_KEY, Values, Vector, with_codes};

/// How Arrow stores the integers that represent the values of a type, in their order.
#[derive(Clone, Copy)]
pub(crate) enum IntegerLayout {
    Bit,
    I16,
    I32,
    I64,
    I128,
}

impl IntegerLayout {
    pub(crate) fn from_data_type(data_type: &DataType) -> Option<Self> {
        Some(match data_type {
            DataType::Boolean => Self::Bit,
            DataType::Int16 => Self::I16,
            DataType::Int32 | DataType::Date32 => Self::I32,
            DataType::Int64 | DataType::Time64(_) | DataType::Timestamp(..) => Self::I64,
            DataType::Decimal128(..) => Self::I128,
            _ => return None,
        })
    }
}

impl CodedVector {
    /// Returns Arrow's validity bitmap, if a code may be 0.
    pub fn list_nulls(&self) -> Option<NullBuffer> {
        self.has_nulls.then(|| {
            let validity = with_codes!(&self.codes, |codes| map_values(codes, |code| code != 0));
            NullBuffer::new(pack_mask(&validity))
        })
    }
}

impl Vector {
    /// Decodes the vector.
    pub fn to_array(&self) -> Result<ArrayRef> {
        let vector = match self {
            Self::Plain(array) => return Ok(array.clone()),
            Self::Coded(vector) => vector,
        };
        let (CodedVector { data_type, codes, values, .. }, nulls) = (vector, vector.list_nulls());
        match values {
            &Values::Integers { base } => with_codes!(codes, |codes| {
                create_integer_array(data_type, codes, nulls, move |code| {
                    base.wrapping_add_unsigned(code.widen())
                })
            }),
            Values::Strings(strings) => cast(&codes.take_from(&**strings, nulls)?, data_type),
            Values::Floats(floats) => Ok(Arc::new(Float64Array::new(floats.clone(), nulls))),
            Values::Numbers(numbers) => {
                create_number_array(data_type, &codes.gather_from(numbers), nulls)
            }
        }
    }
}

/// Creates an array from elements of [`Values::Numbers`].
fn create_number_array(
    data_type: &DataType,
    numbers: &[i64],
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    if *data_type != DataType::Float64 {
        return create_integer_array(data_type, numbers, nulls, |number| number);
    }
    let floats = map_values(numbers, |bits| f64::from_bits(bits as u64));
    Ok(Arc::new(Float64Array::new(floats.into(), nulls)))
}

/// Creates an array of a type that [`Values::Integers`] represents, from `get_integer` of each of
/// `items`.
pub fn create_integer_array<T: Copy>(
    data_type: &DataType,
    items: &[T],
    nulls: Option<NullBuffer>,
    get_integer: impl Fn(T) -> i64,
) -> Result<ArrayRef> {
    let layout = IntegerLayout::from_data_type(data_type)
        .ok_or_else(|| ArrowError::CastError(format!("{data_type} has no integer form")))?;
    let buffer: Buffer = match layout {
        IntegerLayout::Bit => {
            let bits = pack_mask(&map_values(items, |item| get_integer(item) == 1));
            return Ok(Arc::new(BooleanArray::new(bits, nulls)));
        }
        IntegerLayout::I16 => map_values(items, |item| get_integer(item) as i16).into(),
        IntegerLayout::I32 => map_values(items, |item| get_integer(item) as i32).into(),
        IntegerLayout::I64 => map_values(items, get_integer).into(),
        IntegerLayout::I128 => map_values(items, |item| i128::from(get_integer(item))).into(),
    };
    let data = ArrayData::builder(data_type.clone()).len(items.len()).add_buffer(buffer);
    Ok(make_array(data.nulls(nulls).build()?))
}

/// Returns whether integers represent the values of `data_type`, in their order.
pub fn has_integer_form(data_type: &DataType) -> bool {
    IntegerLayout::from_data_type(data_type).is_some()
}

/// The inverse of [`crate::encode_integer_keys`].
pub fn decode_integer_keys(keys: &[i64], data_type: &DataType) -> Result<ArrayRef> {
    let list_nulls = || NullBuffer::new(pack_mask(&map_values(keys, |key| key != NULL_KEY)));
    create_integer_array(data_type, keys, keys.contains(&NULL_KEY).then(list_nulls), |key| key)
}
