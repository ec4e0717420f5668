//! Values of columns that a data file does not store.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, MapArray, StructArray, new_empty_array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, Result};

/// A partition value or a default value. The column's type gives it its meaning.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Constant {
    /// NULL of any type.
    Null,
    /// A boolean.
    Boolean(bool),
    /// An integer, or a date, time or timestamp in days or microseconds.
    Integer(i64),
    /// A `float` or a `double`.
    Float(f64),
    /// The unscaled value of a decimal.
    Decimal(i128),
    /// A string.
    String(String),
    /// A `binary`, `fixed` or `uuid` value.
    Binary(Vec<u8>),
    /// The fields of a struct, the elements of a list, or the entries of a map, each of which is a
    /// struct of a key and a value.
    Nested(Vec<Constant>),
    /// A timestamp in nanoseconds, which a column in microseconds rounds down.
    Nanoseconds(i64),
}

impl Hash for Constant {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        postcard::to_stdvec(self).expect("a constant is serialisable").hash(hasher);
    }
}

impl Constant {
    /// Returns this value as a scalar of `data_type`, or `None` if it is not a value of that type.
    pub fn to_scalar(&self, data_type: &DataType) -> Option<ScalarValue> {
        use {DataType as Type, ScalarValue as Scalar};
        Some(match (self.clone(), data_type) {
            (Self::Null, _) => Scalar::try_new_null(data_type).ok()?,
            (Self::Boolean(value), Type::Boolean) => value.into(),
            (Self::Integer(value), Type::Int32) => i32::try_from(value).ok()?.into(),
            (Self::Integer(value), Type::Int64) => value.into(),
            (Self::Integer(days), Type::Date32) => Scalar::Date32(Some(days.try_into().ok()?)),
            (Self::Integer(value), Type::Time64(TimeUnit::Microsecond)) => {
                Scalar::Time64Microsecond(Some(value))
            }
            (Self::Integer(value), Type::Timestamp(TimeUnit::Microsecond, zone)) => {
                Scalar::TimestampMicrosecond(Some(value), zone.clone())
            }
            (Self::Nanoseconds(value), Type::Timestamp(TimeUnit::Microsecond, zone)) => {
                Scalar::TimestampMicrosecond(Some(value.div_euclid(1000)), zone.clone())
            }
            (Self::Nanoseconds(value), Type::Timestamp(TimeUnit::Nanosecond, zone)) => {
                Scalar::TimestampNanosecond(Some(value), zone.clone())
            }
            (Self::Float(value), Type::Float32) => (value as f32).into(),
            (Self::Float(value), Type::Float64) => value.into(),
            (Self::Decimal(value), &Type::Decimal128(precision, scale)) => {
                Scalar::Decimal128(Some(value), precision, scale)
            }
            (Self::String(value), Type::Utf8View) => Scalar::Utf8View(Some(value)),
            (Self::Binary(value), Type::BinaryView) => Scalar::BinaryView(Some(value)),
            (Self::Binary(value), &Type::FixedSizeBinary(size)) if value.len() == size as usize => {
                Scalar::FixedSizeBinary(size, Some(value))
            }
            (Self::Nested(values), Type::Struct(fields)) => {
                let children = values
                    .iter()
                    .zip(fields)
                    .map(|(value, field)| value.to_scalar(field.data_type())?.to_array().ok());
                let children = children.collect::<Option<_>>()?;
                Scalar::Struct(Arc::new(StructArray::try_new(fields.clone(), children, None).ok()?))
            }
            (Self::Nested(values), Type::List(element)) => {
                let (offsets, elements) = create_elements(&values, element.data_type())?;
                Scalar::List(Arc::new(
                    ListArray::try_new(element.clone(), offsets, elements, None).ok()?,
                ))
            }
            (Self::Nested(values), Type::Map(entry, is_sorted)) => {
                let (offsets, entries) = create_elements(&values, entry.data_type())?;
                let entries = entries.as_struct_opt()?.clone();
                Scalar::Map(Arc::new(
                    MapArray::try_new(entry.clone(), offsets, entries, None, *is_sorted).ok()?,
                ))
            }
            _ => return None,
        })
    }
}

/// Returns the offsets and the elements of one list that holds `values`.
fn create_elements(
    values: &[Constant],
    data_type: &DataType,
) -> Option<(OffsetBuffer<i32>, ArrayRef)> {
    let scalars: Vec<_> =
        values.iter().map(|value| value.to_scalar(data_type)).collect::<Option<_>>()?;
    let elements = match scalars.is_empty() {
        true => new_empty_array(data_type),
        false => ScalarValue::iter_to_array(scalars).ok()?,
    };
    Some((OffsetBuffer::from_lengths([values.len()]), elements))
}

impl TryFrom<ScalarValue> for Constant {
    type Error = Error;

    /// Converts a scalar that has the Arrow type of a primitive table column.
    fn try_from(scalar: ScalarValue) -> Result<Self> {
        use ScalarValue as Scalar;
        Ok(match scalar {
            _ if scalar.is_null() => Self::Null,
            Scalar::Boolean(Some(value)) => Self::Boolean(value),
            Scalar::Int32(Some(value)) | Scalar::Date32(Some(value)) => Self::Integer(value.into()),
            Scalar::Int64(Some(value))
            | Scalar::Time64Microsecond(Some(value))
            | Scalar::TimestampMicrosecond(Some(value), _) => Self::Integer(value),
            Scalar::TimestampNanosecond(Some(value), _) => Self::Nanoseconds(value),
            Scalar::Float32(Some(value)) => Self::Float(value.into()),
            Scalar::Float64(Some(value)) => Self::Float(value),
            Scalar::Decimal128(Some(value), ..) => Self::Decimal(value),
            Scalar::Utf8(Some(value)) | Scalar::Utf8View(Some(value)) => Self::String(value),
            Scalar::Binary(Some(value))
            | Scalar::BinaryView(Some(value))
            | Scalar::FixedSizeBinary(_, Some(value)) => Self::Binary(value),
            _ => {
                let data_type = scalar.data_type();
                let message =
                    format!("partition and default values of type {data_type} are not supported");
                return Err(Error::new(ErrorKind::Unsupported, message));
            }
        })
    }
}
