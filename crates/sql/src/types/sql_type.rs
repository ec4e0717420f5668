//! SQL types and their Arrow representations.
//!
//! No two [`Kind`]s share an Arrow type. So the Arrow type of an array, a map or a row determines the
//! SQL types of its parts, and DataFusion's generic functions preserve them.

use std::fmt::{self, Display};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, IntervalUnit, TimeUnit};
pub(crate) use shoal_functions::bytes::UUID;
pub(crate) use shoal_functions::json::binary::JSONB;

use shoal_functions::decimals::{ARROW_SCALE_KEY, get_arrow_scale};
use shoal_functions::trino::types::TrinoType;

use super::CharType;
use super::numeric::{DigitLimits, NUMERIC};
use crate::ColumnRule;

pub(crate) const TEXT: DataType = DataType::Utf8View;
pub(crate) const JSON: DataType = DataType::LargeUtf8;
pub(crate) const TIME: DataType = DataType::Time64(TimeUnit::Microsecond);
pub(crate) const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub(crate) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
/// The metadata key of a stored field's ID.
pub(crate) const FIELD_ID_KEY: &str = "PARQUET:field_id";

/// The metadata key that marks the named fields of a row that a query constructs.
pub(super) const ROW_FIELD_KEY: &str = "shoal.row_field";

/// An instant is always tagged UTC. The session's zone applies only when it is converted.
pub(crate) fn create_timestamptz_type() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

pub(crate) fn create_list_type(element_type: DataType) -> DataType {
    DataType::new_list(element_type, true)
}

/// Types with the same operators. Among the numbers, and among the dates and timestamps, the
/// lesser kind converts implicitly to the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// NULL, a string literal or an undeclared parameter, whose context decides its type.
    Unknown,
    Text,
    Integer,
    /// A `numeric` whose values all have the scale of the type.
    Decimal,
    /// A `numeric` that stores a scale with each value.
    Numeric,
    Float,
    Date,
    Timestamp,
    TimestampTz,
    Time,
    Interval,
    Boolean,
    Bytea,
    Uuid,
    Json,
    Jsonb,
    Array,
    Map,
    /// A row that the query constructs, which follows the rules of PostgreSQL's `record`.
    Row,
    /// A table's struct, which the catalog reports as `json`.
    Struct,
}

impl Kind {
    pub(crate) fn from_type(data_type: &DataType) -> Self {
        match data_type {
            DataType::Null => Self::Unknown,
            DataType::Boolean => Self::Boolean,
            DataType::Utf8 | DataType::Utf8View => Self::Text,
            &JSON => Self::Json,
            &JSONB => Self::Jsonb,
            &UUID => Self::Uuid,
            &NUMERIC => Self::Numeric,
            DataType::Date32 | DataType::Date64 => Self::Date,
            DataType::Timestamp(_, None) => Self::Timestamp,
            DataType::Timestamp(_, Some(_)) => Self::TimestampTz,
            DataType::Time32(_) | DataType::Time64(_) => Self::Time,
            DataType::Interval(_) | DataType::Duration(_) => Self::Interval,
            DataType::Map(..) => Self::Map,
            DataType::Struct(fields) if fields.iter().any(|field| is_stored(field)) => Self::Struct,
            DataType::Struct(_) => Self::Row,
            DataType::Dictionary(_, value_type) => Self::from_type(value_type),
            _ if data_type.is_integer() => Self::Integer,
            _ if data_type.is_decimal() => Self::Decimal,
            _ if data_type.is_floating() => Self::Float,
            _ if data_type.is_nested() => Self::Array,
            _ => Self::Bytea,
        }
    }

    pub(crate) fn is_number(self) -> bool {
        (Self::Integer..=Self::Float).contains(&self)
    }

    /// Returns whether this is one of the two representations of `numeric`.
    pub(crate) fn is_numeric(self) -> bool {
        matches!(self, Self::Decimal | Self::Numeric)
    }

    pub(crate) fn is_datetime(self) -> bool {
        (Self::Date..=Self::TimestampTz).contains(&self)
    }

    pub(crate) fn is_temporal(self) -> bool {
        (Self::Date..=Self::Interval).contains(&self)
    }

    /// Returns whether a value is accepted where text is expected.
    pub(crate) fn is_textual(self) -> bool {
        matches!(self, Self::Unknown | Self::Text | Self::Json)
    }
}

/// A property of a scalar type that its Arrow type does not record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Modifier {
    None,
    /// `char(n)`, or an array of it.
    Char(CharType),
    /// A map whose keys or values are `char(n)`. They are trimmed.
    CharEntries([Option<CharType>; 2]),
    /// `varchar`, which differs from `text` only in a comparison with `char(n)`.
    Varchar,
    /// Text from the path of a Parquet directory. The values decide the type of such a column, so it
    /// converts implicitly: a new `month=01` must not make `month = 12` an error.
    PartitionValue,
    /// A table's `jsonb` column. The catalog reports it as text, so functions of text accept it.
    StoredJsonb,
    /// JSON from Trino's functions, which a cast reads as a scalar.
    TrinoJson,
    /// The type that an earlier use gave to the parameter with this index.
    InferredParameter(usize),
    /// Bounds on the digits of a `numeric` that has a scale for each value.
    DigitLimits(DigitLimits),
}

/// The type of a bound expression.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SqlType {
    pub(crate) kind: Kind,
    /// The exact Arrow type of the values.
    pub(crate) data_type: DataType,
    pub(crate) modifier: Modifier,
    /// The type in Trino's dialect, unless that is the default for `data_type`.
    pub(crate) trino_type: Option<Arc<TrinoType>>,
}

impl SqlType {
    pub(crate) const UNKNOWN: Self = Self::from_parts(Kind::Unknown, DataType::Null);
    pub(crate) const BOOLEAN: Self = Self::from_parts(Kind::Boolean, DataType::Boolean);
    pub(crate) const BIGINT: Self = Self::from_parts(Kind::Integer, DataType::Int64);
    pub(crate) const DOUBLE: Self = Self::from_parts(Kind::Float, DataType::Float64);
    pub(crate) const TEXT: Self = Self::from_parts(Kind::Text, TEXT);
    pub(crate) const DATE: Self = Self::from_parts(Kind::Date, DataType::Date32);
    pub(crate) const INTERVAL: Self = Self::from_parts(Kind::Interval, INTERVAL);
    pub(crate) const JSONB: Self = Self::from_parts(Kind::Jsonb, JSONB);

    pub(super) const fn from_parts(kind: Kind, data_type: DataType) -> Self {
        Self { kind, data_type, modifier: Modifier::None, trino_type: None }
    }

    pub(crate) fn new(data_type: DataType) -> Self {
        Self::from_parts(Kind::from_type(&data_type), data_type)
    }

    /// Returns the type of a table's column, or of a part of a nested value.
    pub(crate) fn from_field(field: &Field) -> Self {
        let sql_type = Self::new(field.data_type().clone());
        match (sql_type.kind, field.metadata().get(FIELD_ID_KEY)) {
            (Kind::Uuid, _) if is_stored(field) && field.extension_type_name().is_none() => {
                Self { kind: Kind::Bytea, ..sql_type }
            }
            (Kind::Text, Some(id)) if id.starts_with('-') => {
                sql_type.with_modifier(Modifier::PartitionValue)
            }
            (Kind::Numeric, _) if field.metadata().contains_key(ARROW_SCALE_KEY) => {
                let limits = DigitLimits::from_arrow_scale(get_arrow_scale(field) as u8);
                sql_type.with_modifier(Modifier::DigitLimits(limits))
            }
            (Kind::Text, _) if let Some(char_type) = CharType::from_field(field) => {
                sql_type.with_modifier(Modifier::Char(char_type))
            }
            (Kind::Text, _) if ColumnRule::from_field(field) == Some(ColumnRule::Varchar) => {
                sql_type.with_modifier(Modifier::Varchar)
            }
            // A Hive or Delta table declares `char(n)` on the field of an array's element.
            (Kind::Array, _) => {
                let char_type = sql_type.get_element_type().and_then(|it| it.get_char_type());
                let char_type = char_type.filter(|it| it.is_foreign);
                sql_type.with_char_type(char_type.or(CharType::from_field(field)))
            }
            _ => sql_type,
        }
    }

    pub(crate) fn with_modifier(self, modifier: Modifier) -> Self {
        Self { modifier, ..self }
    }

    /// Returns `None` unless this is an array.
    pub(crate) fn get_element_type(&self) -> Option<Self> {
        match &self.data_type {
            DataType::List(field) => Some(match self.modifier {
                Modifier::Char(_) | Modifier::Varchar => {
                    self.get_part_type(0, field).with_modifier(self.modifier)
                }
                _ => self.get_part_type(0, field),
            }),
            _ => None,
        }
    }

    /// Returns the type of `field`, which is the part at `index` of this array or row.
    pub(crate) fn get_part_type(&self, index: usize, field: &Field) -> Self {
        match self.trino_type.as_ref().and_then(|it| it.list_parts().get(index).copied()) {
            Some(trino_type) => Self::from_field(field).with_trino_type(trino_type.clone()),
            None => Self::from_field(field),
        }
    }

    /// Returns the types of the keys and of the values, or `None` unless this is a map.
    pub(crate) fn get_entry_types(&self) -> Option<[Self; 2]> {
        let DataType::Map(entries, _) = &self.data_type else { return None };
        let DataType::Struct(fields) = entries.data_type() else { return None };
        let char_types = if let Modifier::CharEntries(it) = self.modifier { it } else { [None; 2] };
        Some([0, 1].map(|index| {
            let char_type = char_types[index].or(Self::from_field(&fields[index]).get_char_type());
            Self::new(fields[index].data_type().clone()).with_char_type(char_type)
        }))
    }

    pub(crate) fn create_array_type(&self) -> Self {
        let array_type = Self::new(create_list_type(self.data_type.clone()));
        match self.modifier {
            Modifier::Varchar => array_type.with_modifier(Modifier::Varchar),
            _ => array_type.with_char_type(self.get_char_type()),
        }
    }

    /// Replaces an Arrow type that only DataFusion's functions or a table's columns have.
    pub(crate) fn normalize(&self) -> Self {
        Self::new(match self.kind {
            Kind::Integer if self.data_type.is_unsigned_integer() => DataType::Int64,
            Kind::Bytea if matches!(self.data_type, DataType::FixedSizeBinary(_)) => {
                DataType::Binary
            }
            Kind::Numeric => return self.clone(),
            Kind::Date => DataType::Date32,
            Kind::Timestamp => TIMESTAMP,
            Kind::TimestampTz => create_timestamptz_type(),
            Kind::Time => TIME,
            Kind::Interval => INTERVAL,
            _ => self.data_type.clone(),
        })
    }
}

/// Writes PostgreSQL's name of the type.
impl Display for SqlType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(element_type) = self.get_element_type() {
            return write!(formatter, "{element_type}[]");
        }
        formatter.write_str(match (self.kind, &self.data_type) {
            (_, DataType::Int8 | DataType::Int16) => "smallint",
            (_, DataType::Int32) => "integer",
            (Kind::Integer, _) => "bigint",
            (Kind::Decimal, _) => "numeric",
            (_, DataType::Float32) => "real",
            (Kind::Float, _) => "double precision",
            (Kind::TimestampTz, _) => "timestamp with time zone",
            (Kind::Row, _) => "record",
            (kind, _) => return formatter.write_str(&format!("{kind:?}").to_lowercase()),
        })
    }
}

/// Returns whether `fields` are those of a row constructor.
pub(crate) fn has_no_names(fields: &Fields) -> bool {
    fields.iter().enumerate().all(|(index, field)| *field.name() == format!("c{index}"))
}

/// Returns whether `field` is a table's column or a part of one, and not a part of a computed value.
pub(super) fn is_stored(field: &Field) -> bool {
    let (name, metadata) = (field.name().as_str(), field.metadata());
    let is_generated_name = name == Field::LIST_FIELD_DEFAULT_NAME
        || name.strip_prefix('c').is_some_and(|index| index.parse::<usize>().is_ok());
    !metadata.contains_key(ROW_FIELD_KEY)
        && (metadata.contains_key(FIELD_ID_KEY) || !is_generated_name)
}
