//! Iceberg schemas and their Arrow equivalents.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef, TimeUnit};
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use rustc_hash::FxHashMap;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use shoal_scan::Constant;
use shoal_sql::ColumnRule;
use shoal_sql::names::COMMENT_KEY;

use super::defaults::parse_default;
use crate::query_types::derive_query_field;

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
    doc: Option<String>,
    /// Kept as text, because `serde_json` may parse a float one unit in the last place off.
    initial_default: Option<Box<RawValue>>,
}

#[derive(Debug)]
enum IcebergType {
    Primitive(String),
    Struct(Vec<IcebergField>),
    List { element_id: i32, element: Box<Self> },
    Map { key_id: i32, key: Box<Self>, value_id: i32, value: Box<Self> },
}

/// The keys of all nested types.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct NestedTypeDocument {
    r#type: String,
    fields: Option<Vec<IcebergField>>,
    element_id: Option<i32>,
    element: Option<Box<IcebergType>>,
    key_id: Option<i32>,
    key: Option<Box<IcebergType>>,
    value_id: Option<i32>,
    value: Option<Box<IcebergType>>,
}

impl NestedTypeDocument {
    fn into_type(self) -> Option<IcebergType> {
        Some(match self.r#type.as_str() {
            "struct" => IcebergType::Struct(self.fields?),
            "list" => IcebergType::List { element_id: self.element_id?, element: self.element? },
            "map" => IcebergType::Map {
                key_id: self.key_id?,
                key: self.key?,
                value_id: self.value_id?,
                value: self.value?,
            },
            _ => return None,
        })
    }
}

/// Not derived: a derived enum buffers its content, which cannot hold a [`RawValue`].
impl<'de> Deserialize<'de> for IcebergType {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct TypeVisitor;

        impl<'de> Visitor<'de> for TypeVisitor {
            type Value = IcebergType;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("an Iceberg type")
            }

            fn visit_str<E: de::Error>(self, name: &str) -> Result<IcebergType, E> {
                Ok(IcebergType::Primitive(name.to_owned()))
            }

            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<IcebergType, A::Error> {
                let document = NestedTypeDocument::deserialize(MapAccessDeserializer::new(map))?;
                document.into_type().ok_or_else(|| de::Error::custom("invalid nested type"))
            }
        }

        deserializer.deserialize_any(TypeVisitor)
    }
}

/// A schema in the form that queries use.
#[derive(Clone, Debug)]
pub(crate) struct TableSchema {
    /// The types that files store. Each field, at any depth, has its ID in its metadata. Only a
    /// top-level field and the key of a map can be non-nullable.
    pub arrow_schema: SchemaRef,
    /// The columns as queries read them: in the types of [`derive_query_field`], and all nullable.
    /// Files from before a column became `required`, or from a migration, may hold NULL in it.
    pub query_schema: SchemaRef,
    /// The values of fields in files that were written before the field was added, by field ID.
    pub defaults: BTreeMap<i32, Constant>,
    /// For each top-level column that cannot be read, by field ID, the feature that it needs. Such
    /// a column is `BinaryView` in `arrow_schema`, and fails only the queries that use it.
    pub unsupported_columns: BTreeMap<i32, String>,
    pub column_types: Arc<ColumnTypes>,
    /// The comment of each top-level column.
    comments: Arc<[Option<String>]>,
}

impl TableSchema {
    /// Gives `query_schema` the `rules` of the table's properties.
    pub(super) fn attach_rules(&mut self, rules: &str) {
        let fields = self.query_schema.fields();
        let fields = ColumnRule::attach_all(fields, rules, |_| true);
        self.query_schema = Arc::new(Schema::new(fields));
    }

    /// Returns `query_schema`, in which the `required` columns are non-nullable, with the comments.
    pub(crate) fn create_declared_schema(&self) -> SchemaRef {
        let columns =
            self.arrow_schema.fields().iter().zip(&*self.comments).map(|(column, comment)| {
                let mut column = derive_query_field(column);
                if let Some(comment) = comment {
                    column.metadata_mut().insert(COMMENT_KEY.to_owned(), comment.clone());
                }
                column
            });
        Arc::new(Schema::new(Fields::from_iter(columns)))
    }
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
            let column = converter.convert_struct_field(field);
            column.map(|it| it.with_nullable(!field.required)).unwrap_or_else(|feature| {
                unsupported_columns.insert(field.id, feature);
                Field::new(&field.name, DataType::BinaryView, true)
                    .with_metadata([(PARQUET_FIELD_ID_META_KEY, field.id.to_string())])
            })
        };
        let columns: Fields = self.fields.iter().map(convert_column).collect();
        let query_columns = columns.iter().map(|it| derive_query_field(it).with_nullable(true));
        TableSchema {
            query_schema: Arc::new(Schema::new(Fields::from_iter(query_columns))),
            arrow_schema: Arc::new(Schema::new(columns)),
            defaults: converter.defaults,
            unsupported_columns,
            column_types: Arc::new(column_types),
            comments: self.fields.iter().map(|field| field.doc.clone()).collect(),
        }
    }

    /// Returns the ID and type of each column and struct field whose bounds are ordered like its values.
    fn get_ordered_columns(&self) -> impl Iterator<Item = (i32, DataType)> {
        let (mut pending, mut columns) = (Vec::from_iter(&self.fields), Vec::new());
        while let Some(field) = pending.pop() {
            match &field.r#type {
                IcebergType::Primitive(name) if !is_geospatial(name) => {
                    columns.extend(parse_primitive_type(name).map(|it| (field.id, it)));
                }
                IcebergType::Struct(fields) => pending.extend(fields),
                _ => {}
            }
        }
        columns.into_iter()
    }
}

#[derive(Default)]
struct Converter {
    defaults: BTreeMap<i32, Constant>,
}

impl Converter {
    fn convert_struct_field(&mut self, field: &IcebergField) -> ConversionResult<Field> {
        let IcebergField { id, name, r#type, initial_default, .. } = field;
        let arrow_field = self.convert_field(*id, name, r#type)?;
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
    ) -> ConversionResult<Field> {
        let mut metadata = HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_owned(), id.to_string())]);
        let data_type = match iceberg_type {
            IcebergType::Struct(fields) => {
                let fields = fields.iter().map(|field| self.convert_struct_field(field));
                DataType::Struct(fields.collect::<ConversionResult<_>>()?)
            }
            IcebergType::List { element_id, element } => {
                DataType::List(Arc::new(self.convert_field(*element_id, "element", element)?))
            }
            IcebergType::Map { key_id, key, value_id, value } => {
                let key = self.convert_field(*key_id, "key", key)?.with_nullable(false);
                let value = self.convert_field(*value_id, "value", value)?;
                DataType::Map(Field::new_struct("key_value", vec![key, value], false).into(), false)
            }
            IcebergType::Primitive(type_name) => {
                if type_name == "uuid" {
                    metadata.insert("ARROW:extension:name".into(), "arrow.uuid".into());
                }
                parse_primitive_type(type_name)
                    .ok_or_else(|| format!("type {type_name} of column \"{name}\""))?
            }
        };
        Ok(Field::new(name, data_type, true).with_metadata(metadata))
    }
}

/// Returns the Arrow type in which the Iceberg type `name` is stored.
pub fn parse_primitive_type(name: &str) -> Option<DataType> {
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
