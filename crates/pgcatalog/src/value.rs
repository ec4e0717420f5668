//! The values and types of catalog queries, and their Arrow equivalents.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, new_empty_array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::scalar::ScalarValue;
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef};
use itertools::Itertools;
use pgwire::api::Type;
use shoal_core::{Error, ErrorKind, Result};
use shoal_functions::decimals::{CONVERT, NUMERIC, contains_numeric};
use shoal_sql::convert_error;

use crate::memory::reserve_bytes;
use crate::scalar::Scalar;
use crate::types::{TYPE_OID_KEY, format_type_name};

/// The dialect's internal type of `json` and `jsonb`.
pub(crate) const JSON_TYPE: DataType = DataType::LargeBinary;

pub(crate) type Row = Rc<[Value]>;

/// `Null` is the greatest value, as in PostgreSQL's sort order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub(crate) enum Value {
    Boolean(bool),
    /// A value of any integer type, or an OID.
    Integer(i64),
    Text(Arc<str>),
    /// An array or a record.
    Array(Arc<[Value]>),
    Other(Arc<Scalar>),
    Null,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Column {
    pub(crate) name: String,
    pub(crate) sql_type: SqlType,
}

/// What an OID alias type, such as `regclass`, refers to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ObjectKind {
    Class,
    Type,
    Namespace,
    Role,
    Function,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum SqlType {
    /// NULL, a string literal or an untyped parameter. Its context decides its type.
    Unknown,
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    Oid,
    /// An OID that is read and printed as the object's name.
    OidAlias(ObjectKind),
    /// The one-byte type `"char"`.
    Char,
    Text,
    /// JSON as text, which is how records and the dialect's JSON reach the client.
    Json,
    Array(Box<SqlType>),
    Record(Vec<Column>),
    /// A type that only the dialect's operators handle.
    Other(DataType),
}

impl SqlType {
    /// Returns `None` for the types that are left to the dialect.
    pub(crate) fn parse(data_type: &ast::DataType) -> Option<Self> {
        if let ast::DataType::Array(ArrayElemTypeDef::SquareBracket(element, _)) = data_type {
            return Some(Self::parse(element)?.to_array());
        }
        Some(match data_type.to_string().to_lowercase().trim_start_matches("pg_catalog.") {
            "bool" | "boolean" => Self::Boolean,
            "int2" | "smallint" => Self::SmallInt,
            "int4" | "int" | "integer" => Self::Integer,
            "int8" | "bigint" => Self::BigInt,
            "oid" => Self::Oid,
            "regclass" => Self::OidAlias(ObjectKind::Class),
            "regtype" => Self::OidAlias(ObjectKind::Type),
            "regnamespace" => Self::OidAlias(ObjectKind::Namespace),
            "regrole" => Self::OidAlias(ObjectKind::Role),
            "regproc" | "regprocedure" => Self::OidAlias(ObjectKind::Function),
            "\"char\"" => Self::Char,
            "text" | "name" | "varchar" | "character varying" => Self::Text,
            "information_schema.cardinal_number" => Self::Integer,
            "information_schema.character_data"
            | "information_schema.sql_identifier"
            | "information_schema.yes_or_no" => Self::Text,
            "int2vector" => Self::SmallInt.to_array(),
            "oidvector" => Self::Oid.to_array(),
            "float4" => Self::Other(DataType::Float32),
            "timestamptz" => {
                Self::Other(DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())))
            }
            _ => return None,
        })
    }

    pub(crate) fn from_arrow(data_type: &DataType) -> Self {
        match data_type {
            DataType::Null => Self::Unknown,
            DataType::Boolean => Self::Boolean,
            DataType::Int16 => Self::SmallInt,
            DataType::Int32 => Self::Integer,
            DataType::Utf8 | DataType::Utf8View => Self::Text,
            DataType::List(element) => Self::from_arrow(element.data_type()).to_array(),
            _ if data_type.is_integer() => Self::BigInt,
            _ => Self::Other(data_type.clone()),
        }
    }

    pub(crate) fn to_array(&self) -> Self {
        Self::Array(Box::new(self.resolve_unknown()))
    }

    pub(crate) fn resolve_unknown(&self) -> Self {
        if *self == Self::Unknown { Self::Text } else { self.clone() }
    }

    /// Returns the type in which values leave the interpreter: names in place of OID aliases.
    pub(crate) fn get_external_type(&self) -> Self {
        match self {
            Self::Unknown | Self::OidAlias(_) => Self::Text,
            Self::Record(_) => Self::Json,
            Self::Array(element) => element.get_external_type().to_array(),
            _ => self.clone(),
        }
    }

    /// Returns the type in which values reach the client.
    pub(crate) fn get_result_type(&self) -> Self {
        match self {
            Self::Other(data_type) if *data_type == JSON_TYPE => Self::Json,
            Self::Other(DataType::LargeUtf8) => Self::Text,
            Self::Array(element) => element.get_result_type().to_array(),
            _ => self.get_external_type(),
        }
    }

    /// Returns the Arrow type of a value, or of an array's elements, that is left to the dialect.
    pub(crate) fn get_other_type(&self) -> Option<&DataType> {
        match self {
            Self::Other(data_type) => Some(data_type),
            Self::Array(element) => element.get_other_type(),
            _ => None,
        }
    }

    pub(crate) fn is_integer(&self) -> bool {
        matches!(
            self,
            Self::SmallInt | Self::Integer | Self::BigInt | Self::Oid | Self::OidAlias(_)
        )
    }

    pub(crate) fn is_text(&self) -> bool {
        matches!(self, Self::Unknown | Self::Char | Self::Text | Self::Json)
    }

    /// Types that Arrow lacks are named in the field's metadata.
    pub(crate) fn create_field(&self, name: &str) -> Field {
        let (data_type, postgres_type) = match self {
            Self::Boolean => (DataType::Boolean, None),
            Self::SmallInt => (DataType::Int16, None),
            Self::Integer => (DataType::Int32, None),
            Self::BigInt => (DataType::Int64, None),
            Self::Oid | Self::OidAlias(_) => (DataType::Int64, Some(Type::OID)),
            Self::Char => (DataType::Utf8, Some(Type::CHAR)),
            Self::Json | Self::Record(_) => (DataType::Utf8, Some(Type::JSON)),
            Self::Unknown | Self::Text => (DataType::Utf8, None),
            Self::Array(element) => (DataType::List(element.create_field("item").into()), None),
            Self::Other(data_type) => (data_type.clone(), None),
        };
        let metadata = postgres_type.map(|it| (TYPE_OID_KEY.to_owned(), it.oid().to_string()));
        Field::new(name, data_type, true).with_metadata(HashMap::<_, _>::from_iter(metadata))
    }

    pub(crate) fn format_name(&self) -> String {
        format_type_name(&self.create_field(""))
    }
}

impl Value {
    pub(crate) fn is_null(&self) -> bool {
        *self == Self::Null
    }

    pub(crate) fn as_boolean(&self) -> Option<bool> {
        if let Self::Boolean(value) = self { Some(*value) } else { None }
    }

    pub(crate) fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(value) = self { Some(*value) } else { None }
    }

    pub(crate) fn as_text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    pub(crate) fn as_array(&self) -> Option<&[Self]> {
        if let Self::Array(elements) = self { Some(elements) } else { None }
    }

    /// Returns the approximate size in memory.
    pub(crate) fn count_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Text(text) => text.len(),
                Self::Array(elements) => elements.iter().map(Self::count_bytes).sum(),
                Self::Other(scalar) => 2 * scalar.value.size(),
                _ => 0,
            }
    }

    pub(crate) fn to_json(&self) -> serde_json::Value {
        match self {
            Self::Boolean(value) => (*value).into(),
            Self::Integer(value) => (*value).into(),
            Self::Text(text) => (**text).into(),
            Self::Array(elements) => elements.iter().map(Self::to_json).collect(),
            Self::Other(scalar) => scalar.value.to_string().into(),
            Self::Null => serde_json::Value::Null,
        }
    }

    pub(crate) fn from_scalar(scalar: ScalarValue) -> Result<Self> {
        reserve_bytes(scalar.size())?;
        Ok(match scalar {
            _ if scalar.is_null() => Self::Null,
            ScalarValue::Boolean(value) => value.into(),
            ScalarValue::List(list) => {
                let elements = list.value(0);
                reserve_bytes(2 * elements.len() * size_of::<Self>())?;
                let convert = |index| Self::from_array(&elements, index);
                Self::Array((0..elements.len()).map(convert).try_collect()?)
            }
            _ if scalar.data_type().is_integer() => {
                let integer = scalar.cast_to(&DataType::Int64).and_then(i64::try_from);
                Self::Integer(integer.map_err(convert_error)?)
            }
            _ => match scalar.try_as_str() {
                Some(text) => text.into(),
                None => Self::Other(Arc::new(Scalar::new(scalar)?)),
            },
        })
    }

    pub(crate) fn from_array(array: &ArrayRef, index: usize) -> Result<Self> {
        Self::from_scalar(ScalarValue::try_from_array(array, index).map_err(convert_error)?)
    }

    pub(crate) fn to_scalar(&self, data_type: &DataType) -> Result<ScalarValue> {
        let scalar = match self {
            Self::Boolean(value) => ScalarValue::from(*value),
            Self::Integer(value) => ScalarValue::from(*value),
            Self::Text(text) => ScalarValue::from(&**text),
            Self::Other(scalar) => scalar.value.clone(),
            Self::Array(_) => {
                let list = create_array(&[self], data_type)?;
                return Ok(ScalarValue::List(Arc::new(list.as_list().clone())));
            }
            Self::Null => return ScalarValue::try_new_null(data_type).map_err(convert_error),
        };
        if scalar.data_type() == *data_type {
            return Ok(scalar);
        }
        let convert_numeric = |source: ScalarValue| {
            let source = if source.data_type().is_integer() {
                source.cast_to(&DataType::Decimal128(19, 0))?
            } else {
                source
            };
            ScalarValue::try_from_array(
                &CONVERT.evaluate_column(&source.to_array()?, data_type)?,
                0,
            )
        };
        // Arrow does not know the encoding of a number with its own scale.
        match *data_type == NUMERIC || scalar.data_type() == NUMERIC {
            true => convert_numeric(scalar),
            false
                if [&scalar.data_type(), data_type].into_iter().any(contains_numeric)
                    && !scalar.data_type().equals_datatype(data_type) =>
            {
                datafusion::common::not_impl_err!(
                    "a catalog query cannot convert the numeric fields of a row or a map"
                )
            }
            false => scalar.cast_to(data_type),
        }
        .map_err(convert_error)
    }
}

/// Makes sure that there is room to convert `values` to text, with escapes, or to Arrow.
pub(crate) fn reserve_copies<'a>(values: impl IntoIterator<Item = &'a Value>) -> Result<()> {
    const COPY_COUNT: usize = 4;
    reserve_bytes(COPY_COUNT * values.into_iter().map(Value::count_bytes).sum::<usize>())
}

/// Returns `values` as a column of `data_type`.
pub(crate) fn create_array(values: &[&Value], data_type: &DataType) -> Result<ArrayRef> {
    reserve_copies(values.iter().copied())?;
    if let DataType::List(field) = data_type {
        let lists = values.iter().map(|value| value.as_array().unwrap_or_default());
        let elements = create_array(&lists.clone().flatten().collect_vec(), field.data_type())?;
        let offsets = OffsetBuffer::from_lengths(lists.map(<[Value]>::len));
        let nulls = NullBuffer::from_iter(values.iter().map(|value| !value.is_null()));
        return Ok(Arc::new(ListArray::new(field.clone(), offsets, elements, Some(nulls))));
    }
    if values.is_empty() {
        return Ok(new_empty_array(data_type));
    }
    if values.iter().any(|value| value.as_array().is_some()) {
        let message = format!("cannot convert an array to {data_type}");
        return Err(Error::new(ErrorKind::InvalidData, message));
    }
    let scalars: Vec<_> = values.iter().map(|value| value.to_scalar(data_type)).try_collect()?;
    ScalarValue::iter_to_array(scalars).map_err(convert_error)
}

impl From<bool> for Value {
    fn from(value: bool) -> Self {
        Self::Boolean(value)
    }
}

impl From<i64> for Value {
    fn from(value: i64) -> Self {
        Self::Integer(value)
    }
}

impl From<u32> for Value {
    fn from(oid: u32) -> Self {
        Self::Integer(oid.into())
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<&String> for Value {
    fn from(text: &String) -> Self {
        text.as_str().into()
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl<T: Into<Self>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

impl<T: Into<Self>> FromIterator<T> for Value {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        Self::Array(elements.into_iter().map(Into::into).collect())
    }
}
