//! Iceberg schemas and their Arrow equivalents.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::Deserialize;
use serde_json::Value;
use shoal_scan::Constant;

/// A schema as a metadata file stores it.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct IcebergSchema {
    #[serde(default)]
    pub schema_id: i32,
    fields: Vec<IcebergField>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct IcebergField {
    id: i32,
    name: String,
    required: bool,
    r#type: IcebergType,
    initial_default: Option<Value>,
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum IcebergType {
    Primitive(String),
    Nested(Box<NestedType>),
}

#[derive(Debug, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", rename_all_fields = "kebab-case")]
enum NestedType {
    Struct { fields: Vec<IcebergField> },
    List { element_id: i32, element: IcebergType, element_required: bool },
    Map { key_id: i32, key: IcebergType, value_id: i32, value: IcebergType, value_required: bool },
}

/// A schema in the form that queries use.
#[derive(Clone, Debug)]
pub(crate) struct TableSchema {
    /// Each field, at any depth, has its ID in its metadata.
    pub arrow_schema: SchemaRef,
    /// The values of fields in files that were written before the field was added, by field ID.
    pub defaults: BTreeMap<i32, Constant>,
}

/// The error names an unsupported feature.
type ConversionResult<T> = Result<T, String>;

impl IcebergSchema {
    pub(super) fn convert_to_arrow(&self) -> ConversionResult<TableSchema> {
        let mut converter = Converter::default();
        let arrow_schema = Arc::new(Schema::new(converter.convert_fields(&self.fields)?));
        Ok(TableSchema { arrow_schema, defaults: converter.defaults })
    }

    /// Returns the ID and type of each top-level column of a supported primitive type.
    pub(super) fn get_primitive_columns(&self) -> impl Iterator<Item = (i32, DataType)> {
        self.fields.iter().filter_map(|field| match &field.r#type {
            IcebergType::Primitive(name) => Some((field.id, parse_primitive_type(name)?)),
            IcebergType::Nested(_) => None,
        })
    }
}

#[derive(Default)]
struct Converter {
    defaults: BTreeMap<i32, Constant>,
}

impl Converter {
    fn convert_fields(&mut self, fields: &[IcebergField]) -> ConversionResult<Fields> {
        let convert = |field: &IcebergField| {
            let IcebergField { id, name, required, r#type, initial_default } = field;
            let arrow_field = self.convert_field(*id, name, r#type, *required)?;
            if let Some(json) = initial_default {
                let value = parse_default(json, arrow_field.data_type());
                let value = value.ok_or_else(|| format!("default {json} of column \"{name}\""))?;
                self.defaults.insert(*id, value);
            }
            Ok(arrow_field)
        };
        fields.iter().map(convert).collect()
    }

    fn convert_field(
        &mut self,
        id: i32,
        name: &str,
        iceberg_type: &IcebergType,
        is_required: bool,
    ) -> ConversionResult<Field> {
        let mut metadata = HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), id.to_string())]);
        let data_type = match iceberg_type {
            IcebergType::Nested(nested) => self.convert_nested_type(nested)?,
            IcebergType::Primitive(type_name) => {
                if type_name == "uuid" {
                    metadata.insert("ARROW:extension:name".into(), "arrow.uuid".into());
                }
                parse_primitive_type(type_name)
                    .ok_or_else(|| format!("type {type_name} of column \"{name}\""))?
            }
        };
        Ok(Field::new(name, data_type, !is_required).with_metadata(metadata))
    }

    fn convert_nested_type(&mut self, nested: &NestedType) -> ConversionResult<DataType> {
        Ok(match nested {
            NestedType::Struct { fields } => DataType::Struct(self.convert_fields(fields)?),
            NestedType::List { element_id, element, element_required } => {
                let element =
                    self.convert_field(*element_id, "element", element, *element_required)?;
                DataType::List(Arc::new(element))
            }
            NestedType::Map { key_id, key, value_id, value, value_required } => {
                let key = self.convert_field(*key_id, "key", key, true)?;
                let value = self.convert_field(*value_id, "value", value, *value_required)?;
                DataType::Map(Field::new_struct("key_value", vec![key, value], false).into(), false)
            }
        })
    }
}

fn parse_primitive_type(name: &str) -> Option<DataType> {
    Some(match name {
        "boolean" => DataType::Boolean,
        "int" => DataType::Int32,
        "long" => DataType::Int64,
        "float" => DataType::Float32,
        "double" => DataType::Float64,
        "date" => DataType::Date32,
        "time" => DataType::Time64(TimeUnit::Microsecond),
        "timestamp" => DataType::Timestamp(TimeUnit::Microsecond, None),
        "timestamptz" => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        "string" => DataType::Utf8View,
        "binary" => DataType::BinaryView,
        "uuid" => DataType::FixedSizeBinary(16),
        _ if name.starts_with("fixed") => {
            DataType::FixedSizeBinary(parse_type_argument(name, "fixed")?.try_into().ok()?)
        }
        _ => {
            let (precision, scale) =
                name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
            let precision = precision.trim().parse().ok().filter(|it| (1..=38).contains(it))?;
            DataType::Decimal128(precision, scale.trim().parse().ok()?)
        }
    })
}

/// Returns `N` if `text` is `name[N]`.
pub(super) fn parse_type_argument(text: &str, name: &str) -> Option<u32> {
    text.strip_prefix(name)?.strip_prefix('[')?.strip_suffix(']')?.trim().parse().ok()
}

/// Parses Iceberg's JSON single-value serialisation of a primitive value.
fn parse_default(json: &Value, data_type: &DataType) -> Option<Constant> {
    let text = match json {
        Value::String(text) => text.clone(),
        Value::Bool(_) | Value::Number(_) => json.to_string(),
        _ => return None,
    };
    if let DataType::BinaryView | DataType::FixedSizeBinary(_) = data_type {
        return hex::decode(text.replace('-', "")).ok().map(Constant::Binary);
    }
    ScalarValue::try_from_string(text, data_type).ok()?.try_into().ok()
}
