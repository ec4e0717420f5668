//! Trino's types, their names and their Arrow representations.

use std::fmt::{self, Display};
use std::iter::Peekable;
use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::{DataType, Field, Fields, IntervalUnit, TimeUnit};
use datafusion::common::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_core::ErrorKind;

use super::formatting::format_scalar;
use super::value::Value;
use crate::bytes::{UUID, declare_uuid};
use crate::collections::create_map_type;
use crate::error::wrap_error;

/// The metadata key of a result column's [`TrinoType`].
pub const TYPE_KEY: &str = "shoal.trino_type";
/// The first field of the struct that holds an instant and its time zone.
pub const INSTANT_FIELD: &str = "$instant";
/// The second field of that struct.
pub const ZONE_FIELD: &str = "$zone";
/// The precision of a decimal that states none, and the greatest.
pub const MAX_DECIMAL_PRECISION: u8 = 38;
const MAX_TIME_PRECISION: u8 = 12;
const DEFAULT_TIME_PRECISION: u8 = 3;
const MAX_TYPE_DEPTH: usize = 32;

/// A type of Trino. The parameter of a time or a timestamp is its number of fractional digits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are SQL type names")]
pub enum TrinoType {
    Unknown,
    Boolean,
    TinyInt,
    SmallInt,
    Integer,
    BigInt,
    Real,
    Double,
    /// The precision and the scale.
    Decimal(u8, u8),
    /// The maximum length, if there is one.
    Varchar(Option<u32>),
    /// A table's `char(n)`, without its trailing spaces. Clients see a `varchar`.
    Char {
        /// Whether the table is of Hive or Delta. Trino itself reads any other as `varchar`.
        is_foreign: bool,
    },
    Varbinary,
    Json,
    Uuid,
    Date,
    Time(u8),
    Timestamp(u8),
    /// The zone that all values have. Without one, each value is a struct that holds its own.
    TimestampTz(u8, Option<String>),
    IntervalYearToMonth,
    IntervalDayToSecond,
    Array(Box<Self>),
    Map(Box<Self>, Box<Self>),
    /// The name, if any, and the type of each field.
    Row(Vec<(Option<String>, Self)>),
}

impl TrinoType {
    /// `varchar` without a length.
    pub const VARCHAR: Self = Self::Varchar(None);

    /// Returns the type of a result column.
    pub fn from_field(field: &Field) -> Self {
        let stated = field.metadata().get(TYPE_KEY).and_then(|text| Self::decode(text).ok());
        stated.unwrap_or_else(|| match field.data_type() {
            &UUID if field.extension_type_name().is_none() => Self::Varbinary,
            data_type => Self::from_arrow(data_type),
        })
    }

    /// Returns the type that an Iceberg column of `data_type` has in Trino.
    pub fn from_arrow(data_type: &DataType) -> Self {
        let convert_part = |field: &Field| match field.data_type() {
            &UUID if !field.metadata().is_empty() => Self::from_field(field),
            other => Self::from_arrow(other),
        };
        match data_type {
            DataType::Null => Self::Unknown,
            DataType::Boolean => Self::Boolean,
            DataType::Int8 => Self::TinyInt,
            DataType::Int16 => Self::SmallInt,
            DataType::Int32 => Self::Integer,
            DataType::Float32 => Self::Real,
            &crate::decimals::NUMERIC => Self::Double,
            &DataType::Decimal128(precision, scale) => Self::Decimal(precision, scale as u8),
            DataType::Utf8 | DataType::Utf8View => Self::VARCHAR,
            DataType::LargeUtf8 => Self::Json,
            &UUID => Self::Uuid,
            DataType::Date32 | DataType::Date64 => Self::Date,
            DataType::Time32(_) | DataType::Time64(_) => Self::Time(6),
            DataType::Timestamp(_, None) => Self::Timestamp(6),
            DataType::Timestamp(_, Some(_)) => Self::TimestampTz(6, Some("UTC".to_owned())),
            DataType::Interval(_) | DataType::Duration(_) => Self::IntervalDayToSecond,
            DataType::Dictionary(_, value_type) => Self::from_arrow(value_type),
            DataType::List(element) => convert_part(element).create_array_type(),
            DataType::Map(entries, _) if let DataType::Struct(fields) = entries.data_type() => {
                Self::Map(convert_part(&fields[0]).into(), convert_part(&fields[1]).into())
            }
            _ if is_zoned_type(data_type) => Self::TimestampTz(6, None),
            DataType::Struct(fields) => {
                let fields = fields.iter().enumerate().map(|(index, field)| {
                    // The named fields of a Parquet directory may have no metadata.
                    let field_type = match field.data_type() {
                        &UUID if *field.name() != format!("c{index}") => Self::from_field(field),
                        _ => convert_part(field),
                    };
                    (Some(field.name().clone()), field_type)
                });
                Self::Row(fields.collect())
            }
            _ if data_type.is_integer() => Self::BigInt,
            _ if data_type.is_numeric() => Self::Double,
            _ => Self::Varbinary,
        }
    }

    /// Returns the Arrow type of a computed value.
    pub fn to_arrow(&self) -> DataType {
        match self {
            Self::Unknown => DataType::Null,
            Self::Boolean => DataType::Boolean,
            Self::TinyInt => DataType::Int8,
            Self::SmallInt => DataType::Int16,
            Self::Integer => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Real => DataType::Float32,
            Self::Double => DataType::Float64,
            &Self::Decimal(precision, scale) => DataType::Decimal128(precision, scale as i8),
            Self::Varchar(_) | Self::Char { .. } => DataType::Utf8View,
            Self::Varbinary => DataType::Binary,
            Self::Json => DataType::LargeUtf8,
            Self::Uuid => UUID,
            Self::Date => DataType::Date32,
            Self::Time(_) => DataType::Time64(TimeUnit::Microsecond),
            Self::Timestamp(_) => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::TimestampTz(_, Some(_)) => create_instant_type(),
            Self::TimestampTz(_, None) => DataType::Struct(Fields::from(vec![
                Field::new(INSTANT_FIELD, create_instant_type(), true),
                Field::new(ZONE_FIELD, DataType::Utf8View, true),
            ])),
            Self::IntervalYearToMonth | Self::IntervalDayToSecond => {
                DataType::Interval(IntervalUnit::MonthDayNano)
            }
            Self::Array(element) => DataType::new_list(element.to_arrow(), true),
            Self::Map(key, value) => create_map_type(&key.to_arrow(), &value.to_arrow()),
            Self::Row(fields) => {
                let has_unique_names = fields.iter().all(|it| it.0.is_some())
                    && fields.iter().map(|it| &it.0).all_unique();
                let fields = fields.iter().enumerate().map(|(index, (name, field_type))| {
                    let data_type = field_type.to_arrow();
                    match name.as_ref().filter(|_| has_unique_names) {
                        Some(name) => declare_uuid(Field::new(name, data_type, true)),
                        None => Field::new(format!("c{index}"), data_type, true),
                    }
                });
                DataType::Struct(fields.collect())
            }
        }
    }

    /// Returns the type of an array of such values.
    pub fn create_array_type(self) -> Self {
        Self::Array(Box::new(self))
    }

    /// Returns whether this is one of the four integer types.
    pub fn is_integer(&self) -> bool {
        matches!(self, Self::TinyInt | Self::SmallInt | Self::Integer | Self::BigInt)
    }

    /// Returns whether this is `real` or `double`.
    pub fn is_float(&self) -> bool {
        matches!(self, Self::Real | Self::Double)
    }

    /// Returns whether this is an integer, a float or a decimal.
    pub fn is_number(&self) -> bool {
        self.is_integer() || self.is_float() || matches!(self, Self::Decimal(..))
    }

    /// Returns whether this is an array, a map or a row.
    pub fn is_nested(&self) -> bool {
        matches!(self, Self::Array(_) | Self::Map(..) | Self::Row(_))
    }

    /// Returns the types of the elements, of the keys and the values, or of the fields.
    pub fn list_parts(&self) -> Vec<&Self> {
        match self {
            Self::Array(element) => vec![element],
            Self::Map(key, value) => vec![key, value],
            Self::Row(fields) => fields.iter().map(|it| &it.1).collect(),
            _ => Vec::new(),
        }
    }

    /// Returns the form in which a plan or a field's metadata holds the type.
    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("the type has only strings and numbers")
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(text: &str) -> Result<Self> {
        serde_json::from_str(text)
            .map_err(|error| wrap_error(ErrorKind::Internal, error.to_string()))
    }

    /// Returns the text that Trino's protocol has for each of `values`, which have this scalar type.
    pub fn format_values(&self, values: &ArrayRef) -> Result<StringViewArray> {
        let format_row = |row| match Value::read(values.as_ref(), row)? {
            Value::Null => Ok(None),
            value => format_scalar(&value, self).map(Some),
        };
        (0..values.len()).map(format_row).collect()
    }

    /// Parses the name of a type.
    pub fn parse(text: &str) -> Result<Self> {
        Self::parse_generic(text, &|_| None)
    }

    /// As [`Self::parse`], where `find_variable` gives the type that a word stands for.
    pub fn parse_generic(text: &str, find_variable: &dyn Fn(&str) -> Option<Self>) -> Result<Self> {
        let mut parser = TypeParser { words: split_words(text).peekable(), find_variable };
        let parsed = parser.parse_type(0).filter(|_| parser.words.next().is_none());
        parsed.ok_or_else(|| {
            wrap_error(ErrorKind::Unsupported, format!("type {text} is not supported"))
        })
    }
}

/// Writes the name that Trino's protocol has for the type.
impl Display for TrinoType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decimal(precision, scale) => write!(formatter, "decimal({precision}, {scale})"),
            Self::Varchar(None) | Self::Char { .. } => write!(formatter, "varchar"),
            Self::Varchar(Some(length)) => write!(formatter, "varchar({length})"),
            Self::Time(precision) => write!(formatter, "time({precision})"),
            Self::Timestamp(precision) => write!(formatter, "timestamp({precision})"),
            Self::TimestampTz(precision, _) => {
                write!(formatter, "timestamp({precision}) with time zone")
            }
            Self::IntervalYearToMonth => write!(formatter, "INTERVAL YEAR TO MONTH"),
            Self::IntervalDayToSecond => write!(formatter, "INTERVAL DAY TO SECOND"),
            Self::Array(element) => write!(formatter, "array({element})"),
            Self::Map(key, value) => write!(formatter, "map({key}, {value})"),
            Self::Row(fields) => {
                let mut fields = fields.iter().map(|field| match field {
                    (Some(name), field_type) => format!("{name} {field_type}"),
                    (None, field_type) => field_type.to_string(),
                });
                write!(formatter, "row({})", fields.join(", "))
            }
            _ => formatter.write_str(&format!("{self:?}").to_lowercase()),
        }
    }
}

/// Returns whether `data_type` is the struct of an instant and its time zone.
pub fn is_zoned_type(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Struct(fields)
        if fields.iter().map(|it| it.name().as_str()).eq([INSTANT_FIELD, ZONE_FIELD]))
}

fn create_instant_type() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some(Arc::from("UTC")))
}

/// Yields each word, quoted name and punctuation character.
fn split_words(mut text: &str) -> impl Iterator<Item = &str> + Clone {
    std::iter::from_fn(move || {
        text = text.trim_start();
        let first = text.chars().next()?;
        let length = match text.find(|it: char| !it.is_alphanumeric() && it != '_') {
            _ if first == '"' => text[1..].find('"').map_or(text.len(), |end| end + 2),
            end => end.unwrap_or(text.len()).max(first.len_utf8()),
        };
        let word;
        (word, text) = text.split_at(length);
        Some(word)
    })
}

struct TypeParser<'a, I: Iterator> {
    words: Peekable<I>,
    find_variable: &'a dyn Fn(&str) -> Option<TrinoType>,
}

impl<'a, I: Iterator<Item = &'a str> + Clone> TypeParser<'_, I> {
    /// Consumes the words of `phrase` if they are next.
    fn accept_phrase(&mut self, phrase: &str) -> bool {
        let mut rest = self.words.clone();
        let is_next = phrase
            .split(' ')
            .all(|it| rest.next_if(|word| word.eq_ignore_ascii_case(it)).is_some());
        if is_next {
            self.words = rest;
        }
        is_next
    }

    /// Parses a list in brackets, or returns an empty one if no bracket is next.
    fn parse_list<T>(&mut self, parse_item: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut brackets = [("(", ")"), ("<", ">")].into_iter();
        let Some((_, end)) = brackets.find(|it| self.accept_phrase(it.0)) else {
            return Some(Vec::new());
        };
        let mut items = vec![parse_item(self)?];
        while self.accept_phrase(",") {
            items.push(parse_item(self)?);
        }
        self.accept_phrase(end).then_some(items)
    }

    fn parse_field(&mut self, depth: usize) -> Option<(Option<String>, TrinoType)> {
        let start = self.words.clone();
        if let Some(field_type) = self.parse_type(depth)
            && matches!(self.words.peek(), Some(&("," | ")")))
        {
            return Some((None, field_type));
        }
        self.words = start;
        let name = self.words.next()?;
        let name = if name.starts_with('"') {
            name.trim_matches('"').to_owned()
        } else {
            name.to_lowercase()
        };
        Some((Some(name), self.parse_type(depth)?))
    }

    fn parse_type(&mut self, depth: usize) -> Option<TrinoType> {
        use TrinoType::*;
        let word = self.words.next().filter(|_| depth < MAX_TYPE_DEPTH)?;
        if let Some(variable_type) = (self.find_variable)(word) {
            return Some(variable_type);
        }
        let name = word.to_ascii_lowercase();
        if name == "row" {
            return self
                .parse_list(|it| it.parse_field(depth + 1))
                .filter(|it| !it.is_empty())
                .map(Row);
        } else if name == "array" || name == "map" {
            return match (name.as_str(), &self.parse_list(|it| it.parse_type(depth + 1))?[..]) {
                ("array", [element]) => Some(element.clone().create_array_type()),
                ("map", [key, value]) => Some(Map(key.clone().into(), value.clone().into())),
                _ => None,
            };
        }
        let numbers = self.parse_list(|it| it.words.next()?.parse::<u32>().ok())?;
        let limit_number = |index: usize, default: u8, maximum: u8| match numbers.get(index) {
            Some(&number) => u8::try_from(number).ok().filter(|it| *it <= maximum),
            None => Some(default),
        };
        let time_precision = limit_number(0, DEFAULT_TIME_PRECISION, MAX_TIME_PRECISION);
        Some(match (name.as_str(), numbers.len()) {
            ("boolean", 0) => Boolean,
            ("tinyint", 0) => TinyInt,
            ("smallint", 0) => SmallInt,
            ("int" | "integer", 0) => Integer,
            ("bigint", 0) => BigInt,
            ("real", 0) => Real,
            ("double", 0) => {
                self.accept_phrase("precision");
                Double
            }
            ("decimal", ..=2) => {
                let precision = limit_number(0, MAX_DECIMAL_PRECISION, MAX_DECIMAL_PRECISION)?;
                Decimal(Some(precision).filter(|it| *it > 0)?, limit_number(1, 0, precision)?)
            }
            ("varchar", ..=1) => {
                Varchar(numbers.first().copied().filter(|it| *it < i32::MAX as u32))
            }
            ("varbinary", 0) => Varbinary,
            ("json", 0) => Json,
            ("uuid", 0) => Uuid,
            ("date", 0) => Date,
            ("timestamp", ..=1) if self.accept_phrase("with time zone") => {
                TimestampTz(time_precision?, None)
            }
            ("time" | "timestamp", ..=1) => {
                self.accept_phrase("without time zone");
                if name == "time" { Time(time_precision?) } else { Timestamp(time_precision?) }
            }
            ("interval", 0) if self.accept_phrase("year to month") => IntervalYearToMonth,
            ("interval", 0) if self.accept_phrase("day to second") => IntervalDayToSecond,
            _ => return None,
        })
    }
}
