//! The description of a result's columns.

use arrow::datatypes::Schema;
use serde_json::{Value, json};
use shoal_sql::TrinoType;

use crate::encoding::get_client_type;

pub(super) fn format_columns(schema: &Schema, has_parametric_datetime: bool) -> Value {
    let columns = schema.fields().iter().map(|field| {
        let column_type = get_client_type(field, has_parametric_datetime);
        let mut name = column_type.to_string();
        if !has_parametric_datetime {
            name = name.replace("timestamp(3)", "timestamp").replace("time(3)", "time");
        }
        let signature = format_signature(&column_type, has_parametric_datetime);
        json!({"name": field.name(), "type": name, "typeSignature": signature})
    });
    columns.collect()
}

fn format_signature(value_type: &TrinoType, has_parametric_datetime: bool) -> Value {
    use TrinoType::*;
    let format_part = |part| format_signature(part, has_parametric_datetime);
    let format_type = |part| json!({"kind": "TYPE", "value": format_part(part)});
    let format_number = |number: u32| json!({"kind": "LONG", "value": number});
    let format_precision =
        |digits: u8| Vec::from_iter(has_parametric_datetime.then(|| format_number(digits.into())));
    let (name, arguments) = match value_type {
        &Decimal(precision, scale) => {
            ("decimal", vec![format_number(precision.into()), format_number(scale.into())])
        }
        Varchar(length) => ("varchar", vec![format_number(length.unwrap_or(i32::MAX as u32))]),
        Time(precision) => ("time", format_precision(*precision)),
        Timestamp(precision) => ("timestamp", format_precision(*precision)),
        TimestampTz(precision, _) => ("timestamp with time zone", format_precision(*precision)),
        Array(element) => ("array", vec![format_type(element)]),
        Map(key, value) => ("map", vec![format_type(key), format_type(value)]),
        Row(fields) => {
            let arguments = fields.iter().map(|(name, field_type)| {
                let mut field = json!({"typeSignature": format_part(field_type)});
                if let Some(name) = name {
                    field["fieldName"] = json!({"name": name});
                }
                json!({"kind": "NAMED_TYPE", "value": field})
            });
            ("row", arguments.collect())
        }
        _ => (&*value_type.to_string().to_lowercase(), Vec::new()),
    };
    json!({"rawType": name, "arguments": arguments})
}
