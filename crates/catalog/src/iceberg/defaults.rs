//! Iceberg's JSON single-value serialisation, in which schemas store default values.

use std::collections::BTreeMap;
use std::iter::zip;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::ScalarValue;
use serde_json::Value;
use shoal_scan::{Constant, get_field_id};

/// Parses a value of `data_type`. A struct's omitted fields take their values from `defaults`.
pub(super) fn parse_default(
    json: &Value,
    data_type: &DataType,
    defaults: &BTreeMap<i32, Constant>,
) -> Option<Constant> {
    let parse_child =
        |json: &Value, field: &FieldRef| parse_default(json, field.data_type(), defaults);
    let children: Option<Vec<Constant>> = match (json, data_type) {
        (Value::Null, _) => return Some(Constant::Null),
        (Value::Object(values), DataType::Struct(fields)) => {
            let parse_field = |field: &FieldRef| {
                let id = get_field_id(field)?;
                match values.get(&id.to_string()) {
                    Some(value) => parse_child(value, field),
                    None => Some(defaults.get(&id).cloned().unwrap_or(Constant::Null)),
                }
            };
            fields.iter().map(parse_field).collect()
        }
        (Value::Array(values), DataType::List(element)) => {
            values.iter().map(|value| parse_child(value, element)).collect()
        }
        (Value::Object(_), DataType::Map(entry, _)) => {
            let DataType::Struct(fields) = entry.data_type() else { return None };
            let parse_entry = |(key, value)| {
                Some(Constant::Nested(vec![
                    parse_child(key, &fields[0])?,
                    parse_child(value, &fields[1])?,
                ]))
            };
            zip(json["keys"].as_array()?, json["values"].as_array()?).map(parse_entry).collect()
        }
        (Value::String(text), _) => return parse_primitive(text.clone(), data_type),
        (Value::Bool(_) | Value::Number(_), _) => {
            return parse_primitive(json.to_string(), data_type);
        }
        _ => None,
    };
    children.map(Constant::Nested)
}

fn parse_primitive(text: String, data_type: &DataType) -> Option<Constant> {
    if let DataType::BinaryView | DataType::FixedSizeBinary(_) = data_type {
        return hex::decode(text.replace('-', "")).ok().map(Constant::Binary);
    }
    ScalarValue::try_from_string(text, data_type).ok()?.try_into().ok()
}
