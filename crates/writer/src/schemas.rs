//! Converts between Arrow's types and Iceberg's JSON, and gives arrays the types of a table.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Fields};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde_json::{Value, json};
use shoal_catalog::{find_item, parse_primitive_type};
use shoal_core::{Error, ErrorKind, Result};
use shoal_functions::decimals::{NUMERIC, export_field, export_values};
use shoal_sql::{WRITE_DEFAULT_KEY, convert_error};

use crate::partition_specs::list_partition_fields;
use crate::{create_unsupported_error, list_items};

pub(crate) const UUID_EXTENSION: &str = "arrow.uuid";

/// Numbers the fields of new columns.
pub(crate) struct SchemaBuilder {
    pub last_id: i64,
}

impl SchemaBuilder {
    /// Like Java, it numbers the fields of a struct before their children. `metadata` is that of
    /// the table whose columns `fields` replace, or NULL.
    pub(crate) fn convert_fields(&mut self, fields: &Fields, metadata: &Value) -> Result<Value> {
        let mut columns = Vec::<Value>::new();
        for field in fields {
            if columns.iter().any(|it| {
                it["name"].as_str().is_some_and(|it| it.eq_ignore_ascii_case(field.name()))
            }) {
                let message = format!("column {:?} is specified more than once", field.name());
                return Err(Error::new(ErrorKind::InvalidQuery, message));
            }
            let id = find_kept_id(field, metadata)
                .filter(|id| columns.iter().all(|it| it["id"] != **id))
                .map_or_else(|| self.assign_id(), Value::clone);
            columns.push(json!({"id": id, "name": field.name(), "required": false}));
        }
        for (column, field) in columns.iter_mut().zip(fields) {
            column["type"] = self.convert_type(field)?;
        }
        Ok(columns.into())
    }

    fn convert_type(&mut self, field: &Field) -> Result<Value> {
        Ok(match field.data_type() {
            DataType::Struct(fields) if !fields.is_empty() => {
                json!({"type": "struct", "fields": self.convert_fields(fields, &Value::Null)?})
            }
            DataType::List(element) => {
                let id = self.assign_id();
                json!({"type": "list", "element-id": id, "element-required": false, "element": self.convert_type(element)?})
            }
            DataType::Map(entries, _) if let DataType::Struct(entry) = entries.data_type() => {
                let (key_id, value_id) = (self.assign_id(), self.assign_id());
                let (key, value) = (self.convert_type(&entry[0])?, self.convert_type(&entry[1])?);
                json!({"type": "map", "key-id": key_id, "key": key, "value-id": value_id, "value-required": false, "value": value})
            }
            other => name_primitive_type(field).map(Value::from).ok_or_else(|| {
                let message = format!(
                    "Iceberg has no type for column {:?}, which is {other}; cast it",
                    field.name()
                );
                Error::new(ErrorKind::Unsupported, message)
            })?,
        })
    }

    fn assign_id(&mut self) -> Value {
        self.last_id += 1;
        self.last_id.into()
    }
}

/// A primitive column keeps its ID if it keeps its name and its type. The source of a partition field
/// also does with another type, or after it was dropped, since Java binds each spec to the current schema.
fn find_kept_id<'a>(field: &Field, metadata: &'a Value) -> Option<&'a Value> {
    let (name, type_name) = (Value::from(field.name().as_str()), name_primitive_type(field)?);
    let current = find_item(&metadata["schemas"], "schema-id", &metadata["current-schema-id"])?;
    let is_source = |id: &Value| list_partition_fields(metadata).any(|it| it["source-id"] == *id);
    if let Some(column) = find_item(&current["fields"], "name", &name) {
        return Some(&column["id"]).filter(|id| column["type"] == *type_name || is_source(id));
    }
    let schemas = list_items(&metadata["schemas"]).iter().rev();
    let mut ids = schemas.filter_map(|it| Some(&find_item(&it["fields"], "name", &name)?["id"]));
    ids.find(|id| is_source(id) && find_item(&current["fields"], "id", id).is_none())
}

fn name_primitive_type(field: &Field) -> Option<String> {
    use DataType::*;
    let name = match field.data_type() {
        &NUMERIC => return name_primitive_type(&export_field(&Arc::new(field.clone()))),
        &Decimal128(precision, scale) if (0..=precision as i8).contains(&scale) => {
            return Some(format!("decimal({precision}, {scale})"));
        }
        Boolean => "boolean",
        Int8 | Int16 | Int32 | UInt8 | UInt16 => "int",
        Int64 | UInt32 => "long",
        UInt64 => "decimal(20, 0)",
        Float32 => "float",
        Float64 => "double",
        Date32 => "date",
        Time64(_) => "time",
        Timestamp(_, None) => "timestamp",
        Timestamp(_, Some(_)) => "timestamptz",
        Null | Utf8 | Utf8View | LargeUtf8 => "string",
        FixedSizeBinary(16) => "uuid",
        Binary | BinaryView | FixedSizeBinary(_) => "binary",
        _ => return None,
    };
    Some(name.to_owned())
}

/// Returns the fields of the Iceberg struct or schema `parent`, as files store them.
pub(crate) fn parse_fields(parent: &Value) -> Result<Fields> {
    let parse = |it: &Value| {
        let name = it["name"].as_str().unwrap_or_default();
        let mut field = parse_field(name, &it["id"], &it["type"], &it["required"])?;
        if let Some(text) = format_write_default(it) {
            field.metadata_mut().insert(WRITE_DEFAULT_KEY.to_owned(), text);
        }
        Ok(field)
    };
    list_items(&parent["fields"]).iter().map(parse).collect()
}

/// Iceberg's JSON of a primitive value is also its SQL literal, except that bytes lack a prefix.
fn format_write_default(field: &Value) -> Option<String> {
    let is_binary =
        field["type"].as_str().is_some_and(|it| it == "binary" || it.starts_with("fixed"));
    match &field["write-default"] {
        Value::Null => None,
        Value::String(digits) if is_binary => Some(format!("\\x{digits}")),
        Value::String(text) => Some(text.clone()),
        other => Some(other.to_string()),
    }
}

fn parse_field(name: &str, id: &Value, json: &Value, is_required: &Value) -> Result<Field> {
    let parse_child = |name: &str, is_required| {
        parse_field(name, &json[format!("{name}-id")], &json[name], is_required)
    };
    let data_type = match json["type"].as_str() {
        Some("struct") => DataType::Struct(parse_fields(json)?),
        Some("list") => DataType::List(parse_child("element", &json["element-required"])?.into()),
        Some("map") => {
            let entry = vec![
                parse_child("key", &Value::Bool(true))?,
                parse_child("value", &json["value-required"])?,
            ];
            DataType::Map(Field::new_struct("key_value", entry, false).into(), false)
        }
        _ => json
            .as_str()
            .and_then(parse_primitive_type)
            .ok_or_else(|| create_unsupported_error(format!("the type {json}")))?,
    };
    let mut metadata = HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), id.to_string())]);
    if json == "uuid" {
        metadata.insert("ARROW:extension:name".into(), UUID_EXTENSION.into());
    }
    Ok(Field::new(name, data_type, *is_required != true).with_metadata(metadata))
}

/// Gives `array` the type of `field`, matching nested fields by name, or by position if a name is missing.
pub(crate) fn conform_array(array: &ArrayRef, field: &Field) -> Result<ArrayRef> {
    // Arrow refuses a NULL in a required child, unless its parent is NULL too.
    let report_null = |_| {
        let message = format!("a required part of column {:?} is NULL", field.name());
        Error::new(ErrorKind::NotNullViolation, message)
    };
    Ok(match (array.data_type(), field.data_type()) {
        (source, target) if source == target => array.clone(),
        (DataType::Null, target) => new_null_array(target, array.len()),
        (DataType::Struct(source), DataType::Struct(fields)) if source.len() == fields.len() => {
            let has_other_order =
                !source.iter().map(|it| it.name()).eq(fields.iter().map(|it| it.name()))
                    && fields.iter().all(|it| source.find(it.name()).is_some());
            let children = fields.iter().enumerate().map(|(index, field)| {
                let named = source.find(field.name()).filter(|_| has_other_order);
                conform_array(array.as_struct().column(named.map_or(index, |it| it.0)), field)
            });
            Arc::new(
                StructArray::try_new(
                    fields.clone(),
                    children.collect::<Result<_>>()?,
                    array.nulls().cloned(),
                )
                .map_err(report_null)?,
            )
        }
        (DataType::List(_), DataType::List(element)) => {
            let (_, offsets, values, nulls) = array.as_list::<i32>().clone().into_parts();
            Arc::new(
                ListArray::try_new(
                    element.clone(),
                    offsets,
                    conform_array(&values, element)?,
                    nulls,
                )
                .map_err(report_null)?,
            )
        }
        (DataType::Map(..), DataType::Map(entry, _)) => {
            let (_, offsets, entries, nulls, _) = array.as_map().clone().into_parts();
            let entries =
                conform_array(&(Arc::new(entries) as ArrayRef), entry)?.as_struct().clone();
            Arc::new(
                MapArray::try_new(entry.clone(), offsets, entries, nulls, false)
                    .map_err(report_null)?,
            )
        }
        (&NUMERIC, target) => export_values(array, target).map_err(|_| {
            let message = format!(
                "a numeric value is too large for column {:?} of type {}, or too small to keep nine \
                 significant digits there; round the value, or create the column as numeric(p, s)",
                field.name(),
                name_primitive_type(field).unwrap_or_default()
            );
            Error::new(ErrorKind::NumericOverflow, message)
        })?,
        (_, target) => {
            let strict = CastOptions { safe: false, ..CastOptions::default() };
            cast_with_options(array, target, &strict).map_err(|it| convert_error(it.into()))?
        }
    })
}
