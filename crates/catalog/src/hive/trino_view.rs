//! The views that Trino, Presto and Athena store in a metastore, as JSON in the view's text.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Deserialize;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{TrinoType, View, ViewText};

use crate::create_unsupported_error;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Document {
    original_sql: String,
    catalog: Option<String>,
    schema: Option<String>,
    columns: Vec<ViewColumn>,
}

#[derive(Deserialize)]
struct ViewColumn {
    name: String,
    r#type: String,
}

/// Returns the view `name` from its original `text`.
pub(super) fn parse_view(name: &str, text: &str, version_hash: u128) -> Result<View> {
    let encoded = text.strip_prefix("/* Presto View: ").and_then(|it| it.strip_suffix(" */"));
    let feature = "a materialized view, or a view of Hive or Spark";
    let encoded = encoded.ok_or_else(|| create_unsupported_error(name, feature))?;
    let report_damage = |cause: String| {
        Error::new(ErrorKind::Corrupt, format!("invalid Trino view {name}: {cause}"))
    };
    let json = BASE64_STANDARD.decode(encoded).map_err(|it| report_damage(it.to_string()))?;
    let document: Document =
        serde_json::from_slice(&json).map_err(|it| report_damage(it.to_string()))?;
    let convert_column = |column: &ViewColumn| {
        let field =
            TrinoType::parse(&column.r#type).ok().and_then(|it| convert_field(&column.name, &it));
        field.ok_or_else(|| create_unsupported_error(name, format!("the type {}", column.r#type)))
    };
    let fields = document.columns.iter().map(convert_column).collect::<Result<Vec<_>>>()?;
    Ok(View {
        version_hash,
        schema: Arc::new(Schema::new(fields)),
        has_query_types: true,
        creation_binding: None,
        // A view that is replaced keeps its creation time.
        created_at_ms: None,
        schema_log: Default::default(),
        texts: vec![ViewText { dialect: "trino".to_owned(), sql: document.original_sql }],
        query_column_names: None,
        default_catalog: document.catalog,
        default_namespace: document.schema,
    })
}

/// The field has the type that Trino would declare in an Iceberg view, if there is one.
fn convert_field(name: &str, trino_type: &TrinoType) -> Option<Field> {
    use TrinoType::*;
    let data_type = match trino_type {
        Unknown | IntervalYearToMonth | IntervalDayToSecond => return None,
        TinyInt | SmallInt => DataType::Int32,
        Varbinary => DataType::BinaryView,
        Json => DataType::Utf8View,
        TimestampTz(..) => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Array(element) => DataType::List(convert_field("element", element)?.into()),
        Map(key, value) => {
            let fields = vec![
                convert_field("key", key)?.with_nullable(false),
                convert_field("value", value)?,
            ];
            DataType::Map(Field::new_struct("key_value", fields, false).into(), false)
        }
        Row(fields) => {
            let fields = fields.iter().map(|(name, it)| convert_field(name.as_deref()?, it));
            DataType::Struct(fields.collect::<Option<_>>()?)
        }
        _ => trino_type.to_arrow(),
    };
    let metadata = (*trino_type == Uuid).then_some(("ARROW:extension:name", "arrow.uuid"));
    Some(
        metadata
            .into_iter()
            .fold(Field::new(name, data_type, true), |it, entry| it.with_metadata([entry])),
    )
}
