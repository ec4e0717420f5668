//! One value of any type, for the functions that work row by row.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, FixedSizeBinaryArray, LargeStringArray,
    ListArray, MapArray, NullArray, PrimitiveArray, StringViewArray, StructArray,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int8Type,
    Int16Type, Int32Type, Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit,
    TimestampMicrosecondType,
};
use datafusion::common::{Result, internal_err};
use itertools::Itertools;

use super::types::{TrinoType, is_zoned_type};
use crate::calendar::MICROS_PER_DAY;
use crate::create_range_error;
use crate::floats::clear_nan_sign;
use crate::interval_fields::IntervalFields;

/// A value. Its type decides the meaning of the digits.
#[derive(Clone, Debug, Default)]
pub(super) enum Value {
    #[default]
    Null,
    Boolean(bool),
    /// An integer, a date in days, or a time or a timestamp in microseconds.
    Integer(i64),
    Float(f64),
    /// The digits and the scale.
    Decimal(i128, u8),
    Text(String),
    Bytes(Vec<u8>),
    /// An instant and the name of its zone.
    Zoned(i64, String),
    /// Months and microseconds.
    Interval(i32, i64),
    /// The elements of an array, or the fields of a row.
    List(Vec<Value>),
    Map(Vec<(Value, Value)>),
}

impl Value {
    pub(super) fn read(array: &dyn Array, row: usize) -> Result<Self> {
        fn get<T: ArrowPrimitiveType>(array: &dyn Array, row: usize) -> T::Native {
            array.as_primitive::<T>().value(row)
        }
        Ok(match array.data_type() {
            data_type if data_type.is_null() || array.is_null(row) => Self::Null,
            DataType::Boolean => Self::Boolean(array.as_boolean().value(row)),
            DataType::Int8 => Self::Integer(get::<Int8Type>(array, row).into()),
            DataType::Int16 => Self::Integer(get::<Int16Type>(array, row).into()),
            DataType::Int32 => Self::Integer(get::<Int32Type>(array, row).into()),
            DataType::Int64 => Self::Integer(get::<Int64Type>(array, row)),
            DataType::Date32 => Self::Integer(get::<Date32Type>(array, row).into()),
            DataType::Time64(TimeUnit::Microsecond) => {
                Self::Integer(get::<Time64MicrosecondType>(array, row))
            }
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                Self::Integer(get::<TimestampMicrosecondType>(array, row))
            }
            DataType::Float32 => Self::Float(get::<Float32Type>(array, row).into()),
            DataType::Float64 => Self::Float(get::<Float64Type>(array, row)),
            &DataType::Decimal128(_, scale) => {
                Self::Decimal(get::<Decimal128Type>(array, row), scale as u8)
            }
            DataType::Utf8View => array.as_string_view().value(row).into(),
            DataType::Utf8 => array.as_string::<i32>().value(row).into(),
            DataType::LargeUtf8 => array.as_string::<i64>().value(row).into(),
            DataType::Binary => Self::Bytes(array.as_binary::<i32>().value(row).to_vec()),
            DataType::FixedSizeBinary(_) => {
                Self::Bytes(array.as_fixed_size_binary().value(row).to_vec())
            }
            DataType::Interval(_) => {
                let IntervalFields { months, days, micros } =
                    get::<IntervalMonthDayNanoType>(array, row).into();
                Self::Interval(
                    months,
                    i64::from(days).saturating_mul(MICROS_PER_DAY).saturating_add(micros),
                )
            }
            DataType::List(_) => {
                let lists = array.as_list::<i32>();
                let indexes = lists.offsets()[row] as usize..lists.offsets()[row + 1] as usize;
                Self::List(indexes.map(|index| Self::read(lists.values(), index)).try_collect()?)
            }
            DataType::Map(..) => {
                let maps = array.as_map();
                let indexes = maps.offsets()[row] as usize..maps.offsets()[row + 1] as usize;
                let read_entry = |index| {
                    Ok((Self::read(maps.keys(), index)?, Self::read(maps.values(), index)?))
                };
                Self::Map(indexes.map(read_entry).collect::<Result<_>>()?)
            }
            data_type @ DataType::Struct(_) => {
                let fields = array.as_struct().columns().iter().map(|it| Self::read(it, row));
                match fields.collect::<Result<Vec<_>>>()? {
                    fields if is_zoned_type(data_type) => {
                        Self::Zoned(fields[0].as_integer(), fields[1].as_text().to_owned())
                    }
                    fields => Self::List(fields),
                }
            }
            data_type => match TrinoType::from_arrow(data_type).to_arrow() {
                target if target == *data_type => return internal_err!("cannot read {data_type}"),
                target => Self::read(&cast(&array.slice(row, 1), &target)?, 0)?,
            },
        })
    }

    pub(super) fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    // The binder converts each argument to its parameter's type, so the defaults below stand for NULL.

    pub(super) fn as_integer(&self) -> i64 {
        match self {
            Self::Integer(value) | Self::Zoned(value, _) | Self::Interval(0, value) => *value,
            Self::Interval(months, _) => (*months).into(),
            _ => 0,
        }
    }

    pub(super) fn as_float(&self) -> f64 {
        if let Self::Float(value) = self { *value } else { 0.0 }
    }

    pub(super) fn as_boolean(&self) -> Option<bool> {
        if let Self::Boolean(value) = self { Some(*value) } else { None }
    }

    pub(super) fn as_text(&self) -> &str {
        if let Self::Text(text) | Self::Zoned(_, text) = self { text } else { "" }
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        if let Self::Bytes(bytes) = self { bytes } else { self.as_text().as_bytes() }
    }

    pub(super) fn as_list(&self) -> &[Self] {
        if let Self::List(values) = self { values } else { &[] }
    }

    pub(super) fn as_map(&self) -> &[(Self, Self)] {
        if let Self::Map(entries) = self { entries } else { &[] }
    }

    pub(super) fn estimate_size_bytes(&self) -> usize {
        let parts = self.as_list().iter().chain(self.as_map().iter().flat_map(|it| [&it.0, &it.1]));
        size_of::<Self>()
            + self.as_bytes().len()
            + parts.map(Self::estimate_size_bytes).sum::<usize>()
    }

    /// Trino's `=`, which is NULL if only a NULL part leaves it open, and false for NaN.
    pub(super) fn test_equality(&self, other: &Self) -> Option<bool> {
        let test_all = |tests: &mut dyn Iterator<Item = Option<bool>>| {
            tests.min_by_key(|it| it.map_or(1, |it| 2 * u8::from(it))).unwrap_or(Some(true))
        };
        match (self, other) {
            (Self::Null, _) | (_, Self::Null) => None,
            (Self::Float(left), Self::Float(right)) => Some(left == right),
            (Self::List(left), Self::List(right)) if left.len() == right.len() => {
                test_all(&mut left.iter().zip(right).map(|(left, right)| left.test_equality(right)))
            }
            (Self::Map(left), Self::Map(right)) if left.len() == right.len() => {
                let pairs = left.iter().sorted().zip(right.iter().sorted());
                test_all(&mut pairs.map(|(left, right)| {
                    if left.0 == right.0 { left.1.test_equality(&right.1) } else { Some(false) }
                }))
            }
            _ => Some(self == other),
        }
    }
}

/// The order of `ORDER BY`: NULL is last, and NaN is the greatest number.
impl Ord for Value {
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Null, _) | (_, Self::Null) => self.is_null().cmp(&other.is_null()),
            (Self::Boolean(left), Self::Boolean(right)) => left.cmp(right),
            (Self::Float(left), Self::Float(right)) => {
                left.partial_cmp(right).unwrap_or(left.is_nan().cmp(&right.is_nan()))
            }
            (Self::Decimal(left, _), Self::Decimal(right, _)) => left.cmp(right),
            (Self::Text(_) | Self::Bytes(_), _) => self.as_bytes().cmp(other.as_bytes()),
            (Self::List(left), Self::List(right)) => left.cmp(right),
            (Self::Map(left), Self::Map(right)) => left.iter().sorted().cmp(right.iter().sorted()),
            _ => self.as_integer().cmp(&other.as_integer()),
        }
    }
}

impl PartialOrd for Value {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The negation of `IS DISTINCT FROM`.
impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Value {}

macro_rules! define_conversions {
    ($($source:ty => $convert:expr,)*) => {
        $(impl From<$source> for Value {
            fn from(value: $source) -> Self {
                $convert(value)
            }
        })*
    };
}

define_conversions! {
    bool => Self::Boolean,
    i64 => Self::Integer,
    usize => |it| Self::Integer(it as i64),
    f64 => Self::Float,
    String => Self::Text,
    &str => |it: &str| Self::Text(it.to_owned()),
    Vec<u8> => Self::Bytes,
    Vec<Value> => Self::List,
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl<T: Into<Value>> FromIterator<T> for Value {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        Self::List(elements.into_iter().map(Into::into).collect())
    }
}

/// Returns `values` as an array of `data_type`. A number outside its range is an error.
pub(super) fn build_array(values: Vec<Value>, data_type: &DataType) -> Result<ArrayRef> {
    fn build_primitives<T: ArrowPrimitiveType>(
        values: &[Value],
        data_type: &DataType,
        convert: impl Fn(&Value) -> Option<T::Native>,
    ) -> Result<ArrayRef> {
        let create_error = || create_range_error(&TrinoType::from_arrow(data_type).to_string());
        let values = values
            .iter()
            .map(|it| (!it.is_null()).then(|| convert(it).ok_or_else(create_error)).transpose());
        Ok(Arc::new(
            values.collect::<Result<PrimitiveArray<T>>>()?.with_data_type(data_type.clone()),
        ))
    }
    fn narrow_integer<T: TryFrom<i64>>(value: &Value) -> Option<T> {
        value.as_integer().try_into().ok()
    }
    let optional = values.iter().map(|it| Some(it).filter(|it| !it.is_null()));
    let nulls = Some(NullBuffer::from_iter(values.iter().map(|it| !it.is_null())));
    Ok(match data_type {
        DataType::Null => Arc::new(NullArray::new(values.len())),
        DataType::Boolean => {
            Arc::new(BooleanArray::from_iter(values.iter().map(Value::as_boolean)))
        }
        DataType::Int8 => build_primitives::<Int8Type>(&values, data_type, narrow_integer)?,
        DataType::Int16 => build_primitives::<Int16Type>(&values, data_type, narrow_integer)?,
        DataType::Int32 => build_primitives::<Int32Type>(&values, data_type, narrow_integer)?,
        DataType::Int64 => build_primitives::<Int64Type>(&values, data_type, narrow_integer)?,
        DataType::Date32 => build_primitives::<Date32Type>(&values, data_type, narrow_integer)?,
        DataType::Time64(TimeUnit::Microsecond) => {
            build_primitives::<Time64MicrosecondType>(&values, data_type, narrow_integer)?
        }
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            build_primitives::<TimestampMicrosecondType>(&values, data_type, narrow_integer)?
        }
        DataType::Float32 => build_primitives::<Float32Type>(&values, data_type, |it| {
            Some(clear_nan_sign(it.as_float()) as f32)
        })?,
        DataType::Float64 => build_primitives::<Float64Type>(&values, data_type, |it| {
            Some(clear_nan_sign(it.as_float()))
        })?,
        &DataType::Decimal128(precision, _) => {
            build_primitives::<Decimal128Type>(&values, data_type, |value| match *value {
                Value::Decimal(digits, _)
                    if digits.unsigned_abs() < 10_u128.pow(precision.into()) =>
                {
                    Some(digits)
                }
                _ => None,
            })?
        }
        DataType::Interval(_) => {
            build_primitives::<IntervalMonthDayNanoType>(&values, data_type, |value| {
                let &Value::Interval(months, micros) = value else { return None };
                let days = (micros / MICROS_PER_DAY) as i32;
                IntervalFields { months, days, micros: micros % MICROS_PER_DAY }.to_arrow()
            })?
        }
        DataType::Utf8View => {
            Arc::new(StringViewArray::from_iter(optional.map(|it| it.map(Value::as_text))))
        }
        DataType::LargeUtf8 => {
            Arc::new(LargeStringArray::from_iter(optional.map(|it| it.map(Value::as_text))))
        }
        DataType::Binary => {
            Arc::new(BinaryArray::from_iter(optional.map(|it| it.map(Value::as_bytes))))
        }
        &DataType::FixedSizeBinary(size) => {
            Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(
                optional.map(|it| it.map(Value::as_bytes)),
                size,
            )?)
        }
        DataType::List(field) => {
            let offsets = OffsetBuffer::from_lengths(values.iter().map(|it| it.as_list().len()));
            let elements = values
                .into_iter()
                .flat_map(|it| if let Value::List(elements) = it { elements } else { Vec::new() });
            let elements = build_array(elements.collect(), field.data_type())?;
            Arc::new(ListArray::try_new(Arc::clone(field), offsets, elements, nulls)?)
        }
        DataType::Map(field, is_sorted) => {
            let offsets = OffsetBuffer::from_lengths(values.iter().map(|it| it.as_map().len()));
            let entries = values
                .into_iter()
                .flat_map(|it| if let Value::Map(entries) = it { entries } else { Vec::new() });
            let entries = build_array(
                entries.map(|it| Value::List(vec![it.0, it.1])).collect(),
                field.data_type(),
            )?;
            Arc::new(MapArray::try_new(
                Arc::clone(field),
                offsets,
                entries.as_struct().clone(),
                nulls,
                *is_sorted,
            )?)
        }
        DataType::Struct(fields) => {
            let mut columns = vec![Vec::new(); fields.len()];
            for value in values {
                let parts = match value {
                    Value::List(parts) => parts,
                    Value::Zoned(instant, zone) => vec![instant.into(), zone.into()],
                    _ => vec![Value::Null; fields.len()],
                };
                columns.iter_mut().zip(parts).for_each(|(column, part)| column.push(part));
            }
            let columns = columns
                .into_iter()
                .zip(fields)
                .map(|(column, field)| build_array(column, field.data_type()));
            Arc::new(StructArray::try_new(fields.clone(), columns.try_collect()?, nulls)?)
        }
        _ => match TrinoType::from_arrow(data_type).to_arrow() {
            source if source == *data_type => return internal_err!("cannot build {data_type}"),
            source => cast(&build_array(values, &source)?, data_type)?,
        },
    })
}
