//! Decides the format of a metastore's table.

use std::collections::BTreeMap;

use arrow::datatypes::SchemaRef;
use serde::Deserialize;
use serde_json::json;
use shoal_core::Result;
use xxhash_rust::xxh3::xxh3_128;

use super::parquet_definition::ParquetDefinition;
use super::trino_view::parse_view;
use crate::commit::StoredObject;
use crate::metastore::Lookup;
use crate::{ObjectKind, create_unsupported_error};

pub(crate) const METADATA_LOCATION_KEY: &str = "metadata_location";

const PARQUET_INPUT_FORMATS: [&str; 2] =
    ["MapredParquetInputFormat", "DeprecatedParquetInputFormat"];

/// Parameters that are `true` for a table whose files or partitions do not mean what they seem to.
const REFUSED_PARAMETERS: [(&str, &str); 3] = [
    ("transactional", "Hive transactions"),
    ("projection.enabled", "partition projection"),
    ("parquet.column.index.access", "parquet.column.index.access"),
];

pub(super) const FILE_FILTER_OPTION: &str = "pathGlobFilter";

/// The options of Spark's data source that select files or change their values, each with the values
/// that have no effect.
const REFUSED_SPARK_OPTIONS: [(&str, &[&str]); 8] = [
    ("recursiveFileLookup", &["false"]),
    (FILE_FILTER_OPTION, &["*"]),
    ("modifiedBefore", &[]),
    ("modifiedAfter", &[]),
    ("paths", &[]),
    ("basePath", &[]),
    ("datetimeRebaseMode", &["CORRECTED", "EXCEPTION"]),
    ("int96RebaseMode", &["CORRECTED", "EXCEPTION"]),
];

/// It deserialises from Glue's JSON.
#[derive(Clone, Debug, Default, Hash, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(crate) struct TableDefinition {
    pub table_type: Option<String>,
    /// In seconds since 1970.
    pub create_time: Option<serde_json::Number>,
    pub view_original_text: Option<String>,
    pub parameters: Option<BTreeMap<String, Option<String>>>,
    pub storage_descriptor: Option<StorageDescriptor>,
    pub partition_keys: Option<Vec<Column>>,
}

#[derive(Clone, Debug, Default, Hash, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(crate) struct StorageDescriptor {
    pub columns: Option<Vec<Column>>,
    pub location: Option<String>,
    pub input_format: Option<String>,
    pub serde_info: Option<SerdeInfo>,
}

#[derive(Clone, Debug, Default, Hash, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(crate) struct SerdeInfo {
    pub parameters: Option<BTreeMap<String, Option<String>>>,
}

#[derive(Clone, Debug, Default, Hash, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(crate) struct Column {
    pub name: String,
    pub r#type: Option<String>,
    pub comment: Option<String>,
}

/// A table that is not an Iceberg table.
pub(crate) enum FileTable {
    /// The URL of its directory.
    Delta(String),
    /// A Parquet table of Spark whose columns the metastore lacks.
    Directory(String),
    Hive(Box<ParquetDefinition>),
}

impl StorageDescriptor {
    /// Returns `.parquet` for the [`FILE_FILTER_OPTION`] `*.parquet`, and `None` for another kind of glob.
    pub(super) fn find_file_suffix(&self) -> Option<&str> {
        let suffix = self.find_parameter(FILE_FILTER_OPTION)?.strip_prefix('*')?;
        (!suffix.is_empty() && !suffix.contains(['*', '?', '[', '{', '\\', '/'])).then_some(suffix)
    }

    pub(super) fn for_parquet(url: String) -> Self {
        let input_format = Some(PARQUET_INPUT_FORMATS[0].to_owned());
        Self { location: Some(url), input_format, ..Self::default() }
    }

    /// Spark ignores the case of an option's name.
    fn find_parameter(&self, key: &str) -> Option<&str> {
        let parameters = self.serde_info.as_ref()?.parameters.as_ref()?;
        parameters.iter().find(|it| it.0.eq_ignore_ascii_case(key))?.1.as_deref()
    }

    fn get_input_format(&self) -> &str {
        self.input_format.as_deref().unwrap_or_default().rsplit('.').next().unwrap_or_default()
    }

    pub(super) fn is_parquet(&self) -> bool {
        PARQUET_INPUT_FORMATS.contains(&self.get_input_format())
    }

    /// Fails unless the files are Parquet. `subject` is for error messages.
    pub(super) fn check_format(&self, subject: &str) -> Result<()> {
        match self.get_input_format() {
            _ if self.is_parquet() => Ok(()),
            "OrcInputFormat" => Err(create_unsupported_error(subject, "ORC files")),
            name => Err(create_unsupported_error(subject, format!("the input format {name:?}"))),
        }
    }

    /// Returns the location without a trailing slash. `subject` is for error messages.
    pub(super) fn get_url(&self, subject: &str) -> Result<&str> {
        let url = self.location.as_deref().filter(|it| !it.is_empty());
        url.map(|it| it.trim_end_matches('/'))
            .ok_or_else(|| create_unsupported_error(subject, "Parquet files without a location"))
    }
}

impl TableDefinition {
    pub(super) fn find_parameter(&self, key: &str) -> Option<&str> {
        self.parameters.as_ref()?.get(key)?.as_deref()
    }

    pub(crate) fn has_parameter(&self, key: &str, value: &str) -> bool {
        self.find_parameter(key).is_some_and(|it| it.eq_ignore_ascii_case(value))
    }

    /// Returns the kind and the metadata file of an Iceberg table or view.
    pub(crate) fn find_metadata_url(&self) -> Option<(ObjectKind, &str)> {
        let kinds = [("iceberg", ObjectKind::Table), ("iceberg-view", ObjectKind::View)];
        let (_, kind) = kinds.into_iter().find(|it| self.has_parameter("table_type", it.0))?;
        Some((kind, self.find_parameter(METADATA_LOCATION_KEY)?))
    }

    /// Like [`Self::find_metadata_url`], for a write to the table `name`.
    pub(crate) fn get_writable_url(&self, name: &str) -> Result<(ObjectKind, String)> {
        let (kind, url) = (self.find_metadata_url()).ok_or_else(|| {
            create_unsupported_error(name, "writes to a format other than Iceberg")
        })?;
        Ok((kind, url.to_owned()))
    }

    /// Returns the columns of a table or a view that cannot be read, if the metastore has them.
    pub(crate) fn find_declared_schema(&self, name: &str) -> Option<SchemaRef> {
        // Another format has its columns in its own metadata, of which these may be a stale copy.
        self.clone().resolve_format(name).err()?;
        ParquetDefinition::find_declared_schema(name, self)
    }

    /// Fails if the table `name` cannot be read.
    pub(crate) fn resolve_format(self, name: &str) -> Result<Lookup> {
        if let Some((kind, url)) = self.find_metadata_url() {
            return Ok(Lookup::Location(kind, url.to_owned()));
        }
        let refuse = |feature: &str| Err(create_unsupported_error(name, feature));
        if self.table_type.as_deref().is_some_and(|it| it.ends_with("_VIEW")) {
            let text = self.view_original_text.as_deref().unwrap_or_default();
            // The parameters have the time or the query of the last change.
            let version_hash =
                xxh3_128(json!([name, text, self.parameters]).to_string().as_bytes());
            return parse_view(name, text, version_hash).map(|it| Lookup::View(it.into()));
        }
        let storage = self.storage_descriptor.clone().unwrap_or_default();
        // Spark puts a placeholder in the location of a table that Hive cannot read.
        let url = storage.find_parameter("path").or(storage.location.as_deref());
        let url = url.unwrap_or_default().trim_end_matches('/').to_owned();
        let provider = self.find_parameter("spark.sql.sources.provider").map(str::to_lowercase);
        match provider.as_deref() {
            _ if self.has_parameter("table_type", "delta") => {
                return Ok(Lookup::Files(FileTable::Delta(url)));
            }
            Some("delta") => return Ok(Lookup::Files(FileTable::Delta(url))),
            None | Some("parquet" | "hive" | "orc") => {}
            Some(other) => return refuse(&format!("Spark's data source {other:?}")),
        }
        for (key, feature) in REFUSED_PARAMETERS {
            let values = [self.find_parameter(key), storage.find_parameter(key)];
            if values.into_iter().flatten().any(|it| it.eq_ignore_ascii_case("true")) {
                return refuse(feature);
            }
        }
        if let Some(handler) = self.find_parameter("storage_handler") {
            return refuse(&format!("the storage handler {handler}"));
        }
        for (key, neutral_values) in REFUSED_SPARK_OPTIONS {
            let is_neutral =
                |value: &str| neutral_values.iter().any(|it| it.eq_ignore_ascii_case(value));
            // The listing of each location is checked against such a filter.
            let is_checked = key == FILE_FILTER_OPTION && storage.find_file_suffix().is_some();
            if !is_checked && storage.find_parameter(key).is_some_and(|it| !is_neutral(it)) {
                return refuse(&format!("Spark's option {key}"));
            }
        }
        if provider.as_deref() != Some("parquet") {
            storage.check_format(name)?;
        }
        let url = if storage.is_parquet() { storage.get_url(name)? } else { &url };
        Ok(Lookup::Files(match ParquetDefinition::new(name, &self, &storage, url)? {
            Some(definition) => FileTable::Hive(definition.into()),
            None if storage.find_file_suffix().is_some() => {
                return refuse(&format!("Spark's option {FILE_FILTER_OPTION}"));
            }
            None => FileTable::Directory(url.to_owned()),
        }))
    }
}

/// Returns the parameters that make a table point to `next`, in place of `base`.
pub(crate) fn create_iceberg_parameters<'a>(
    base: Option<&'a StoredObject>,
    next: &'a StoredObject,
) -> Vec<(&'static str, &'a str)> {
    let location = (METADATA_LOCATION_KEY, next.url.as_str());
    match base {
        Some(base) => vec![location, ("previous_metadata_location", &base.url)],
        None => vec![location, ("table_type", "ICEBERG"), ("EXTERNAL", "TRUE")],
    }
}
