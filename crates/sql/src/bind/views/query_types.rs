//! Decides which columns of a view keep the type of its query, which its schema can only approximate.

use arrow::datatypes::{DataType, Field, Fields};
use shoal_functions::trino::types::{TrinoType, is_zoned_type};

use crate::View;
use crate::types::{Bound, Kind};

/// Returns whether a query in the dialect of `view` gets `value` unchanged as the column `declared`.
pub(super) fn keeps_query_type(view: &View, value: &Bound, declared: &Field) -> bool {
    // Trino's conversion to a declared type keeps each value's zone.
    let mut parts = value.sql_type.trino_type.iter().flat_map(|it| it.list_parts());
    (view.has_query_types || parts.any(has_time_zone))
        && is_declared_as(value.get_type(), declared.data_type())
}

fn has_time_zone(trino_type: &TrinoType) -> bool {
    matches!(trino_type, TrinoType::TimestampTz(..))
        || trino_type.list_parts().into_iter().any(has_time_zone)
}

/// Returns whether a view that is created with a column of type `actual` declares it as `declared`.
fn is_declared_as(actual: &DataType, declared: &DataType) -> bool {
    use DataType::{Decimal128, Int8, Int16, Int32, List, Map, Struct, Timestamp, Utf8View};
    let match_fields = |actual: &Fields, declared: &Fields, ignores_names: bool| {
        actual.len() == declared.len()
            && actual.iter().zip(declared).all(|(actual, declared)| {
                (ignores_names || actual.name() == declared.name())
                    && is_declared_as(actual.data_type(), declared.data_type())
            })
    };
    match (actual, declared) {
        _ if actual == declared => true,
        (_, Timestamp(_, Some(_))) => {
            is_zoned_type(actual) || Kind::from_type(actual) == Kind::TimestampTz
        }
        (_, Utf8View) => matches!(Kind::from_type(actual), Kind::Text | Kind::Json | Kind::Jsonb),
        (_, Decimal128(38, _)) => Kind::from_type(actual) == Kind::Numeric,
        (Int8 | Int16, Int32) | (DataType::Binary, DataType::BinaryView) => true,
        (List(actual), List(declared)) => is_declared_as(actual.data_type(), declared.data_type()),
        (Map(actual, _), Map(declared, _)) => match (actual.data_type(), declared.data_type()) {
            (Struct(actual), Struct(declared)) => match_fields(actual, declared, true),
            _ => false,
        },
        (Struct(actual), Struct(declared)) => match_fields(actual, declared, false),
        _ => false,
    }
}
