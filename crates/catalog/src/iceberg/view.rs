//! The view metadata file.

use std::collections::HashMap;

use serde::Deserialize;
use serde_json::{Value, json};
use shoal_core::Result;
use shoal_sql::{CREATION_BINDING_KEY, CreationBinding, View, ViewText};
use xxhash_rust::xxh3::xxh3_128;

use super::metadata::parse_document;
use super::schema::IcebergSchema;
use crate::{create_corrupt_error, create_unsupported_error};

/// Spark's record of the query's own column names, which a column list of the view replaces.
const QUERY_COLUMNS_PROPERTY: &str = "spark.query-column-names";

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Document {
    view_uuid: Option<String>,
    format_version: u32,
    current_version_id: i32,
    versions: Vec<Version>,
    schemas: Vec<IcebergSchema>,
    properties: Option<HashMap<String, Value>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Version {
    version_id: i32,
    schema_id: i32,
    timestamp_ms: Option<i64>,
    summary: Option<HashMap<String, Value>>,
    representations: Vec<Representation>,
    default_catalog: Option<String>,
    default_namespace: Option<Vec<String>>,
}

impl Version {
    /// The field is required, so a writer that records no time writes 0.
    fn get_timestamp(&self) -> Option<i64> {
        self.timestamp_ms.filter(|millis| *millis > 0)
    }
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Representation {
    Sql {
        sql: String,
        dialect: String,
    },
    #[serde(other)]
    Unknown,
}

/// Returns the current version in `content`, the metadata file at `url`.
pub(crate) fn parse_view(url: &str, content: &[u8], max_bytes: u64) -> Result<View> {
    let Document { view_uuid, format_version, current_version_id, versions, schemas, properties } =
        parse_document(url, content, max_bytes)?;
    if format_version != 1 {
        return Err(create_unsupported_error(url, format!("view format version {format_version}")));
    }
    let create_log_entry = |version: &Version| {
        let schema = schemas.iter().find(|schema| schema.schema_id == version.schema_id)?;
        Some((version.get_timestamp()?, schema.convert_to_arrow(Default::default()).query_schema))
    };
    let schema_log = versions.iter().filter_map(create_log_entry).collect();
    let version = (versions.into_iter().find(|version| version.version_id == current_version_id))
        .ok_or_else(|| {
        create_corrupt_error(url, format!("no version has ID {current_version_id}"))
    })?;
    let schema = (schemas.iter().find(|schema| schema.schema_id == version.schema_id))
        .ok_or_else(|| {
            create_corrupt_error(url, format!("no schema has ID {}", version.schema_id))
        })?
        .convert_to_arrow(Default::default());
    if let Some(feature) = schema.unsupported_columns.values().next() {
        return Err(create_unsupported_error(url, feature));
    }
    let created_at_ms = version.get_timestamp();
    let texts = version.representations.into_iter().filter_map(|it| match it {
        Representation::Sql { sql, dialect } => Some(ViewText { dialect, sql }),
        Representation::Unknown => None,
    });
    let texts: Vec<_> = texts.collect();
    let sql: Vec<_> = texts.iter().map(|text| [&text.dialect, &text.sql]).collect();
    let identity =
        json!([view_uuid, current_version_id, created_at_ms, version.default_namespace, sql]);
    let query_columns = properties.as_ref().and_then(|it| it.get(QUERY_COLUMNS_PROPERTY)?.as_str());
    let find_summary_value = |key| version.summary.as_ref()?.get(key)?.as_str();
    let creation_binding = match (find_summary_value(CREATION_BINDING_KEY), &texts[..]) {
        (Some(encoded), [text]) => CreationBinding::decode(encoded, &text.sql)
            .map_err(|error| create_corrupt_error(url, error))?,
        _ => None,
    };
    Ok(View {
        schema: schema.query_schema,
        has_query_types: creation_binding.is_some(),
        creation_binding,
        created_at_ms,
        schema_log,
        texts,
        version_hash: xxh3_128(identity.to_string().as_bytes()),
        query_column_names: query_columns.map(|names| names.split(',').map(String::from).collect()),
        default_catalog: version.default_catalog,
        default_namespace: (version.default_namespace)
            .filter(|levels| !levels.is_empty())
            .map(|levels| levels.join(".")),
    })
}
