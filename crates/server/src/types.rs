//! The correspondence between Arrow's types and PostgreSQL's.

use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, TimeUnit};
use pgwire::api::Type;

/// The types that clients see, each with its array type and its SQL name.
const SCALAR_TYPES: [(Type, Type, &str); 18] = [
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
    (Type::BYTEA, Type::BYTEA_ARRAY, "bytea"),
    (Type::UUID, Type::UUID_ARRAY, "uuid"),
    (Type::DATE, Type::DATE_ARRAY, "date"),
    (Type::TIME, Type::TIME_ARRAY, "time"),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY, "timestamp"),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY, "timestamp with time zone"),
    (Type::INTERVAL, Type::INTERVAL_ARRAY, "interval"),
];

/// Stands for a `numeric` parameter until its value, and so its scale, is known.
const UNCONSTRAINED_NUMERIC: DataType = DataType::Decimal128(38, 10);

/// Returns the type under which the values of `field` are sent.
pub(crate) fn get_column_type(field: &Field) -> Type {
    match field.data_type() {
        DataType::FixedSizeBinary(16) if field.extension_type_name() == Some("arrow.uuid") => {
            Type::UUID
        }
        data_type => get_postgres_type(data_type),
    }
}

/// Returns the type under which a client is asked to send a parameter.
pub(crate) fn get_parameter_type(data_type: &DataType) -> Type {
    match (data_type, get_list_element(data_type).map(|element| element.data_type())) {
        (DataType::FixedSizeBinary(16), _) => Type::UUID,
        (_, Some(DataType::FixedSizeBinary(16))) => Type::UUID_ARRAY,
        _ => get_postgres_type(data_type),
    }
}

fn get_postgres_type(data_type: &DataType) -> Type {
    use DataType::*;
    if let Some(element) = get_list_element(data_type) {
        // PostgreSQL's multidimensional arrays cannot be ragged, so a list of lists is JSON.
        let element_type = get_column_type(element);
        let row = SCALAR_TYPES.into_iter().find(|(scalar, ..)| *scalar == element_type);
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
pub(crate) fn get_arrow_type(postgres_type: &Type) -> Option<DataType> {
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
        Type::NUMERIC => UNCONSTRAINED_NUMERIC,
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::JSON => DataType::Utf8,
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
pub(crate) fn get_array_element(postgres_type: &Type) -> Option<Type> {
    SCALAR_TYPES.into_iter().find(|(_, array, _)| array == postgres_type).map(|(scalar, ..)| scalar)
}

/// Returns the element field if `data_type` is any kind of list.
pub(crate) fn get_list_element(data_type: &DataType) -> Option<&FieldRef> {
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
pub(crate) fn get_precision_and_scale(field: &Field) -> Option<(u8, u8)> {
    match *field.data_type() {
        DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
            Some((precision, scale.try_into().ok()?))
        }
        _ => None,
    }
}

/// Returns the SQL name of the type of `field`, such as `numeric(12,2)` or `text[]`.
pub(crate) fn format_type_name(field: &Field) -> String {
    if let Some((precision, scale)) = get_precision_and_scale(field) {
        return format!("numeric({precision},{scale})");
    }
    let column_type = get_column_type(field);
    for (scalar, array, name) in SCALAR_TYPES {
        if scalar == column_type {
            return name.to_owned();
        } else if array == column_type {
            return format!("{name}[]");
        }
    }
    column_type.name().to_owned()
}
