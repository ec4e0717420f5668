//! The correspondence between Arrow's types and PostgreSQL's.

use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, TimeUnit};
use pgwire::api::Type;
use shoal_sql::names::COMMENT_KEY;

/// The key of a field's metadata that holds the OID of its type, where Arrow has no equivalent.
pub(crate) const TYPE_OID_KEY: &str = "postgresql.type_oid";

/// The types that clients see, each with its array type and its SQL name.
pub(crate) const SCALAR_TYPES: [(Type, Type, &str); 21] = [
    (Type::BOOL, Type::BOOL_ARRAY, "boolean"),
    (Type::INT2, Type::INT2_ARRAY, "smallint"),
    (Type::INT4, Type::INT4_ARRAY, "integer"),
    (Type::INT8, Type::INT8_ARRAY, "bigint"),
    (Type::FLOAT4, Type::FLOAT4_ARRAY, "real"),
    (Type::FLOAT8, Type::FLOAT8_ARRAY, "double precision"),
    (Type::NUMERIC, Type::NUMERIC_ARRAY, "numeric"),
    (Type::TEXT, Type::TEXT_ARRAY, "text"),
    (Type::VARCHAR, Type::VARCHAR_ARRAY, "character varying"),
    (Type::BPCHAR, Type::BPCHAR_ARRAY, "character"),
    (Type::NAME, Type::NAME_ARRAY, "name"),
    (Type::CHAR, Type::CHAR_ARRAY, "\"char\""),
    (Type::OID, Type::OID_ARRAY, "oid"),
    (Type::JSON, Type::JSON_ARRAY, "json"),
    (Type::BYTEA, Type::BYTEA_ARRAY, "bytea"),
    (Type::UUID, Type::UUID_ARRAY, "uuid"),
    (Type::DATE, Type::DATE_ARRAY, "date"),
    (Type::TIME, Type::TIME_ARRAY, "time"),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY, "timestamp"),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY, "timestamp with time zone"),
    (Type::INTERVAL, Type::INTERVAL_ARRAY, "interval"),
];

/// PostgreSQL adds this to every type modifier.
const MODIFIER_OFFSET: i32 = 4;

/// Returns the type under which the values of `field` are sent.
pub fn get_column_type(field: &Field) -> Type {
    let oid = field.metadata().get(TYPE_OID_KEY).and_then(|oid| oid.parse().ok());
    match field.data_type() {
        DataType::Int64 if oid == Some(Type::OID.oid()) => Type::OID,
        DataType::Utf8 if oid == Some(Type::CHAR.oid()) => Type::CHAR,
        DataType::Utf8 if oid == Some(Type::JSON.oid()) => Type::JSON,
        DataType::FixedSizeBinary(16) if field.extension_type_name() == Some("arrow.uuid") => {
            Type::UUID
        }
        data_type => get_postgres_type(data_type),
    }
}

/// Returns the comment of a column from [`MetadataSource::load_schema`](crate::MetadataSource).
pub(crate) fn get_column_comment(field: &Field) -> Option<&str> {
    field.metadata().get(COMMENT_KEY).map(String::as_str)
}

/// Returns the type under which a client is asked to send a parameter.
pub fn get_parameter_type(data_type: &DataType) -> Type {
    match (data_type, get_list_element(data_type).map(|element| element.data_type())) {
        (DataType::FixedSizeBinary(16), _) => Type::UUID,
        (_, Some(DataType::FixedSizeBinary(16))) => Type::UUID_ARRAY,
        (DataType::UInt32, _) => Type::OID,
        (_, Some(DataType::UInt32)) => Type::OID_ARRAY,
        _ => get_postgres_type(data_type),
    }
}

fn get_postgres_type(data_type: &DataType) -> Type {
    use DataType::*;
    if let Some(element) = get_list_element(data_type) {
        // PostgreSQL's multidimensional arrays cannot be ragged, so a list of lists is JSON.
        let element_type = get_column_type(element);
        let row = SCALAR_TYPES.into_iter().find(|(scalar, ..)| *scalar == element_type);
        let row = row.filter(|_| element_type != Type::JSON);
        return row.map_or(Type::JSON, |(_, array, _)| array);
    }
    match data_type {
        Boolean => Type::BOOL,
        Int8 | UInt8 | Int16 => Type::INT2,
        UInt16 | Int32 => Type::INT4,
        // Iceberg has no unsigned types: UInt64 comes from functions such as `row_number`.
        UInt32 | Int64 | UInt64 => Type::INT8,
        Float16 | Float32 => Type::FLOAT4,
        Float64 => Type::FLOAT8,
        Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => Type::NUMERIC,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Type::BYTEA,
        Date32 | Date64 => Type::DATE,
        Time32(_) | Time64(_) => Type::TIME,
        Timestamp(_, None) => Type::TIMESTAMP,
        Timestamp(_, Some(_)) => Type::TIMESTAMPTZ,
        Interval(_) | Duration(_) => Type::INTERVAL,
        Struct(_) | Map(..) => Type::JSON,
        Dictionary(_, values) => get_postgres_type(values),
        RunEndEncoded(_, values) => get_postgres_type(values.data_type()),
        _ => Type::TEXT,
    }
}

/// Returns the Arrow type of a parameter, or `None` if parameters cannot have `postgres_type`.
pub fn get_arrow_type(postgres_type: &Type) -> Option<DataType> {
    if let Some(element) = get_array_element(postgres_type) {
        return Some(DataType::new_list(get_arrow_type(&element)?, true));
    }
    Some(match *postgres_type {
        Type::BOOL => DataType::Boolean,
        Type::INT2 => DataType::Int16,
        Type::INT4 => DataType::Int32,
        Type::INT8 | Type::OID => DataType::Int64,
        Type::FLOAT4 => DataType::Float32,
        Type::FLOAT8 => DataType::Float64,
        Type::NUMERIC => shoal_functions::decimals::NUMERIC,
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR | Type::JSON => {
            DataType::Utf8
        }
        Type::BYTEA => DataType::Binary,
        Type::UUID => DataType::FixedSizeBinary(16),
        Type::DATE => DataType::Date32,
        Type::TIME => DataType::Time64(TimeUnit::Microsecond),
        Type::TIMESTAMP => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::TIMESTAMPTZ => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Type::INTERVAL => DataType::Interval(IntervalUnit::MonthDayNano),
        _ => return None,
    })
}

/// Returns the element type if `postgres_type` is a supported array type.
pub fn get_array_element(postgres_type: &Type) -> Option<Type> {
    SCALAR_TYPES.into_iter().find(|(_, array, _)| array == postgres_type).map(|(scalar, ..)| scalar)
}

/// Returns the element field if `data_type` is any kind of list.
pub fn get_list_element(data_type: &DataType) -> Option<&FieldRef> {
    match data_type {
        DataType::List(element)
        | DataType::LargeList(element)
        | DataType::ListView(element)
        | DataType::LargeListView(element)
        | DataType::FixedSizeList(element, _) => Some(element),
        _ => None,
    }
}

/// Returns the precision and scale if `field` is a decimal that PostgreSQL's clients can describe.
fn get_precision_and_scale(field: &Field) -> Option<(u8, u8)> {
    match *field.data_type() {
        DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
            Some((precision, scale.try_into().ok()?))
        }
        _ => None,
    }
}

/// Returns the SQL name of the type of `field`, such as `numeric(12,2)` or `text[]`.
pub fn format_type_name(field: &Field) -> String {
    format_type(&get_column_type(field), get_type_modifier(field))
}

/// Returns the SQL name of `postgres_type` with `modifier`, which is -1 for none.
pub fn format_type(postgres_type: &Type, modifier: i32) -> String {
    if let Some(element) = get_array_element(postgres_type) {
        return format!("{}[]", format_type(&element, modifier));
    }
    if *postgres_type == Type::NUMERIC
        && let Some((precision, scale)) = unpack_modifier(modifier)
    {
        return format!("numeric({precision},{scale})");
    }
    let row = SCALAR_TYPES.into_iter().find(|(scalar, ..)| scalar == postgres_type);
    row.map_or(postgres_type.name(), |(.., name)| name).to_owned()
}

/// What `information_schema` reports of a type and its modifier.
pub(crate) struct TypeDigits {
    pub(crate) precision: Option<i64>,
    pub(crate) radix: Option<i64>,
    pub(crate) scale: Option<i64>,
    pub(crate) datetime_precision: Option<i64>,
}

impl TypeDigits {
    pub(crate) fn new(postgres_type: &Type, modifier: i32) -> Self {
        let (precision, radix, scale) = match *postgres_type {
            Type::INT2 | Type::INT4 | Type::INT8 => {
                (Some(i64::from(get_type_size(postgres_type)) * 8), Some(2), Some(0))
            }
            Type::FLOAT4 => (Some(f32::MANTISSA_DIGITS.into()), Some(2), None),
            Type::FLOAT8 => (Some(f64::MANTISSA_DIGITS.into()), Some(2), None),
            Type::NUMERIC => {
                let (precision, scale) = unpack_modifier(modifier).unzip();
                (precision, Some(10), scale)
            }
            _ => (None, None, None),
        };
        let datetime_precision = match *postgres_type {
            Type::DATE => Some(0),
            Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::INTERVAL => Some(6),
            _ => None,
        };
        Self { precision, radix, scale, datetime_precision }
    }
}

/// Returns the precision and the scale in the `modifier` of a `numeric`.
fn unpack_modifier(modifier: i32) -> Option<(i64, i64)> {
    let packed = i64::from(modifier) - i64::from(MODIFIER_OFFSET);
    (packed >= 0).then_some((packed >> 16, packed & 0xffff))
}

/// Returns `pg_attribute.atttypmod`, which packs the precision and scale of a decimal.
pub fn get_type_modifier(field: &Field) -> i32 {
    get_precision_and_scale(field).map_or(-1, |(precision, scale)| {
        (i32::from(precision) << 16 | i32::from(scale)) + MODIFIER_OFFSET
    })
}

/// Returns `pg_type.typlen`, which is -1 if the size varies.
pub fn get_type_size(postgres_type: &Type) -> i16 {
    match *postgres_type {
        Type::BOOL | Type::CHAR => 1,
        Type::INT2 => 2,
        Type::INT4 | Type::OID | Type::FLOAT4 | Type::DATE => 4,
        Type::INT8 | Type::FLOAT8 | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
        Type::UUID | Type::INTERVAL => 16,
        Type::NAME => 64,
        _ => -1,
    }
}

/// Returns whether `element` must be quoted in the text format of an array.
pub fn needs_array_quotes(element: &[u8]) -> bool {
    let has_special = element.iter().any(|byte| b"{},\"\\ \t\n\r\x0b\x0c".contains(byte));
    has_special || element.is_empty() || element.eq_ignore_ascii_case(b"NULL")
}
