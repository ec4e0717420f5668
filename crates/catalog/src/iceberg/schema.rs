//! Iceberg schemas and their Arrow equivalents.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef, TimeUnit};
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::Value;
use shoal_scan::Constant;

use super::defaults::parse_default;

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
    /// For each top-level column that cannot be read, by field ID, the feature that it needs. Such
    /// a column is `BinaryView` in `arrow_schema`, and fails only the queries that use it.
    pub unsupported_columns: BTreeMap<i32, String>,
    pub column_types: Arc<ColumnTypes>,
}

/// The type of each column that filters can prune by, by field ID.
pub(crate) type ColumnTypes = FxHashMap<i32, DataType>;

/// The error names an unsupported feature.
type ConversionResult<T> = Result<T, String>;

/// Converts all schemas of a table. The keys are their IDs.
pub(super) fn convert_schemas(schemas: &[IcebergSchema]) -> BTreeMap<i32, TableSchema> {
    let columns = schemas.iter().flat_map(IcebergSchema::get_ordered_columns);
    let dates: ColumnTypes = columns.filter(|(_, it)| *it == DataType::Date32).collect();
    // The older bounds and partition values of such a column, and their indexes, are in days.
    let is_promoted_date = |(id, data_type): &(i32, DataType)| {
        matches!(data_type, DataType::Timestamp(_, None)) && dates.contains_key(id)
    };
    let convert_schema = |schema: &IcebergSchema| {
        let column_types = schema.get_ordered_columns().filter(|it| !is_promoted_date(it));
        (schema.schema_id, schema.convert_to_arrow(column_types.collect()))
    };
    schemas.iter().map(convert_schema).collect()
}

impl IcebergSchema {
    pub(super) fn convert_to_arrow(&self, column_types: ColumnTypes) -> TableSchema {
        let mut converter = Converter::default();
        let mut unsupported_columns = BTreeMap::new();
        let convert_column = |field: &IcebergField| {
            converter.convert_struct_field(field).unwrap_or_else(|feature| {
                unsupported_columns.insert(field.id, feature);
                Field::new(&field.name, DataType::BinaryView, true)
                    .with_metadata([(PARQUET_FIELD_ID_META_KEY, field.id.to_string())])
            })
        };
        let columns: Fields = self.fields.iter().map(convert_column).collect();
        let arrow_schema = Arc::new(Schema::new(columns));
        TableSchema {
            arrow_schema,
            defaults: converter.defaults,
            unsupported_columns,
            column_types: Arc::new(column_types),
        }
    }

    /// Returns the ID and type of each top-level column whose bounds are ordered like its values.
    fn get_ordered_columns(&self) -> impl Iterator<Item = (i32, DataType)> {
        self.fields.iter().filter_map(|field| match &field.r#type {
            IcebergType::Primitive(name) if !is_geospatial(name) => {
                Some((field.id, parse_primitive_type(name)?))
            }
            _ => None,
        })
    }
}

#[derive(Default)]
struct Converter {
    defaults: BTreeMap<i32, Constant>,
}

impl Converter {
    fn convert_struct_field(&mut self, field: &IcebergField) -> ConversionResult<Field> {
        let IcebergField { id, name, required, r#type, initial_default } = field;
        let arrow_field = self.convert_field(*id, name, r#type, *required)?;
        if let Some(json) = initial_default {
            let value = parse_default(json, arrow_field.data_type(), &self.defaults);
            let value = value.ok_or_else(|| format!("default {json} of column \"{name}\""))?;
            self.defaults.insert(*id, value);
        }
        Ok(arrow_field)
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
            NestedType::Struct { fields } => {
                let fields = fields.iter().map(|field| self.convert_struct_field(field));
                DataType::Struct(fields.collect::<ConversionResult<_>>()?)
            }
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
        "timestamp_ns" => DataType::Timestamp(TimeUnit::Nanosecond, None),
        "timestamptz_ns" => DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into())),
        "unknown" => DataType::Null,
        "string" => DataType::Utf8View,
        "binary" => DataType::BinaryView,
        "uuid" => DataType::FixedSizeBinary(16),
        _ if is_geospatial(name) => DataType::BinaryView,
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

/// Values of these types are in the Well-Known Binary format, and their bounds are corner points.
fn is_geospatial(type_name: &str) -> bool {
    matches!(type_name.split('(').next(), Some("geometry" | "geography"))
}

/// Returns `N` if `text` is `name[N]`.
pub(super) fn parse_type_argument(text: &str, name: &str) -> Option<u32> {
    text.strip_prefix(name)?.strip_prefix('[')?.strip_suffix(']')?.trim().parse().ok()
}
