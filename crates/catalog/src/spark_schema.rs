//! Parses a schema in Spark's JSON form, which Delta's log and Spark's table properties have.

use arrow::datatypes::{DataType, TimeUnit};
use delta_kernel::table_features::ColumnMappingMode;
use serde_json::Value;

use crate::declared_schema::{DeclaredField, DeclaredType, parse_decimal_type};
use crate::hive::parse_hive_type;

/// Spark replaces `char(n)` by `string`, and keeps the declared type of the field under this key.
const RAW_TYPE_KEY: &str = "__CHAR_VARCHAR_TYPE_STRING";

/// Returns `None` if `json` is not a valid struct type.
pub(crate) fn convert_spark_fields(
    json: &Value,
    mode: ColumnMappingMode,
) -> Option<Vec<DeclaredField>> {
    json["fields"].as_array()?.iter().map(|it| convert_field(it, mode)).collect()
}

fn convert_field(field: &Value, mode: ColumnMappingMode) -> Option<DeclaredField> {
    let (name, metadata) = (field["name"].as_str()?, &field["metadata"]);
    let mut declared_type = convert_type(&field["type"], mode)?;
    if let Some(raw_type) = metadata[RAW_TYPE_KEY].as_str().and_then(parse_hive_type) {
        restore_char_types(&mut declared_type, &raw_type);
    }
    Some(DeclaredField {
        name: name.to_owned(),
        physical_name: match mode {
            ColumnMappingMode::None => name.to_owned(),
            _ => metadata["delta.columnMapping.physicalName"].as_str()?.to_owned(),
        },
        id: match mode {
            ColumnMappingMode::Id => {
                Some(metadata["delta.columnMapping.id"].as_i64()?.try_into().ok()?)
            }
            _ => None,
        },
        comment: metadata["comment"].as_str().map(str::to_owned),
        default: None,
        declared_type,
    })
}

/// Replaces each string in `declared` by [`DeclaredType::Char`] where `raw_type` has that.
pub(crate) fn restore_char_types(declared: &mut DeclaredType, raw_type: &DeclaredType) {
    use DeclaredType::{Char, List, Map, Primitive, Struct};
    match (declared, raw_type) {
        (declared @ Primitive(DataType::Utf8View), Char) => *declared = Char,
        (List(element), List(raw_element)) => restore_char_types(element, raw_element),
        (Map(types), Map(raw_types)) => {
            types.iter_mut().zip(&**raw_types).for_each(|it| restore_char_types(it.0, it.1));
        }
        (Struct(fields), Struct(raw_fields)) => {
            for field in fields {
                let name = field.name.to_lowercase();
                if let Some(raw_field) = raw_fields.iter().find(|it| it.name.to_lowercase() == name)
                {
                    restore_char_types(&mut field.declared_type, &raw_field.declared_type);
                }
            }
        }
        _ => {}
    }
}

fn convert_type(json: &Value, mode: ColumnMappingMode) -> Option<DeclaredType> {
    let convert_child = |key: &str| convert_type(&json[key], mode);
    Some(match json.as_str().or(json["type"].as_str())? {
        "struct" => DeclaredType::Struct(convert_spark_fields(json, mode)?),
        "array" => DeclaredType::List(convert_child("elementType")?.into()),
        "map" => DeclaredType::Map([convert_child("keyType")?, convert_child("valueType")?].into()),
        "udt" => convert_child("sqlType")?,
        name if name.starts_with("char(") => DeclaredType::Char,
        name => convert_primitive(name)
            .map_or_else(|| DeclaredType::Unsupported(name.to_owned()), DeclaredType::Primitive),
    })
}

fn convert_primitive(name: &str) -> Option<DataType> {
    Some(match name {
        "boolean" => DataType::Boolean,
        // No file has the values of `void`, so they are NULL.
        "byte" | "short" | "integer" | "void" => DataType::Int32,
        "long" => DataType::Int64,
        "float" => DataType::Float32,
        "double" => DataType::Float64,
        "date" => DataType::Date32,
        "timestamp" => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        "timestamp_ntz" => DataType::Timestamp(TimeUnit::Microsecond, None),
        "string" => DataType::Utf8View,
        "binary" => DataType::BinaryView,
        _ if name.starts_with("varchar(") => DataType::Utf8View,
        _ => return parse_decimal_type(&name.replace(' ', "")),
    })
}
