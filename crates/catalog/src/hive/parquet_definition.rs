//! The columns and the location of a Parquet table, whether Hive or Spark declared them.

use std::hash::Hash;

use arrow::datatypes::SchemaRef;
use serde_json::Number;
use shoal_core::{Error, ErrorKind, Result};
use xxhash_rust::xxh3::Xxh3Default;

use super::spark_columns::SparkColumns;
use super::types::convert_column;
use super::{Column, StorageDescriptor, TableDefinition};
use crate::declared_schema::{DeclaredField, DeclaredSchema};

pub(crate) struct ParquetDefinition {
    pub(super) identity: TableIdentity,
    /// They end with the partition keys.
    pub(super) columns: Vec<DeclaredField>,
    /// Whether the partitions are the metastore's, and not the subdirectories of the location.
    pub(super) has_registered_partitions: bool,
    /// Spark reads all partitions of its data source as Parquet, whatever their input format.
    pub(super) is_spark_source: bool,
    /// A file whose name lacks it is refused, because Spark's filter may omit that file.
    pub(super) file_suffix: String,
    pub(super) digest: u128,
}

/// Distinguishes the tables that have one name over time. A change of columns keeps it.
#[derive(PartialEq)]
pub(super) struct TableIdentity {
    /// It has no trailing slash.
    pub url: String,
    pub key_names: Vec<String>,
    create_time: Option<Number>,
}

impl ParquetDefinition {
    /// Returns `None` for a data source of Spark whose columns only its files have. `url` is the table's
    /// directory, and `table_name` is for error messages.
    pub(super) fn new(
        table_name: &str,
        definition: &TableDefinition,
        storage: &StorageDescriptor,
        url: &str,
    ) -> Result<Option<Self>> {
        let is_spark_source = definition.has_parameter("spark.sql.sources.provider", "parquet");
        let keys = definition.partition_keys.as_deref().unwrap_or_default();
        let stored_columns = storage.columns.as_deref().unwrap_or_default();
        let has_registered_partitions = !is_spark_source
            || definition.has_parameter("spark.sql.partitionProvider", "catalog")
            || keys.is_empty()
                && definition.find_parameter("spark.sql.sources.schema.numPartCols").is_none();
        let is_hive_compatible = storage.is_parquet() && has_registered_partitions;
        let needs_spark_columns = !is_hive_compatible || is_placeholder(stored_columns);
        let spark = match SparkColumns::parse(table_name, definition) {
            // The metastore's own columns suffice.
            Err(_) if !needs_spark_columns => None,
            spark => spark?.filter(|it| !it.columns.is_empty()),
        };
        let (mut columns, key_count) = match &spark {
            Some(spark) if needs_spark_columns => {
                let mut columns = move_keys_last(table_name, spark)?;
                if is_hive_compatible {
                    columns.iter_mut().for_each(DeclaredField::convert_to_lowercase);
                }
                (columns, spark.partition_names.len())
            }
            None if !is_hive_compatible => return Ok(None),
            _ => {
                // Glue's crawlers list a column twice if the files also store it.
                let is_key =
                    |name: &str| keys.iter().any(|key| key.name.eq_ignore_ascii_case(name));
                let columns = stored_columns.iter().filter(|it| !is_key(&it.name));
                (Vec::from_iter(columns.chain(keys).map(convert_column)), keys.len())
            }
        };
        let stored_count = columns.len() - key_count;
        if let Some(spark) = &spark {
            spark.apply_attributes(&mut columns);
        }
        let mut hasher = Xxh3Default::new();
        let parameters = definition.parameters.iter().flatten();
        let is_schema = |key: &str| key.starts_with("spark.sql.sources.");
        parameters.filter(|it| is_schema(it.0)).for_each(|it| it.hash(&mut hasher));
        (storage, keys, &definition.create_time, has_registered_partitions).hash(&mut hasher);
        let identity = TableIdentity {
            url: url.to_owned(),
            key_names: columns[stored_count..].iter().map(|it| it.name.to_lowercase()).collect(),
            create_time: definition.create_time.clone(),
        };
        let digest = hasher.digest128();
        let file_suffix = storage.find_file_suffix().unwrap_or_default().to_owned();
        Ok(Some(Self {
            identity,
            columns,
            has_registered_partitions,
            is_spark_source,
            file_suffix,
            digest,
        }))
    }

    /// Returns the columns that `definition` would have if its files were Parquet.
    pub(super) fn find_declared_schema(
        table_name: &str,
        definition: &TableDefinition,
    ) -> Option<SchemaRef> {
        let columns = definition.storage_descriptor.as_ref()?.columns.clone();
        let columns = columns.filter(|it| !is_placeholder(it))?;
        let storage = StorageDescriptor {
            columns: Some(columns),
            ..StorageDescriptor::for_parquet(String::new())
        };
        let definition = Self::new(table_name, definition, &storage, "").ok()??;
        Some(DeclaredSchema::new(table_name, &definition.columns, &[]).ok()?.schema)
    }
}

/// Spark stores this in place of columns that Hive rejects.
fn is_placeholder(columns: &[Column]) -> bool {
    match columns {
        [] => true,
        [column] => column.name == "col" && column.r#type.as_deref() == Some("array<string>"),
        _ => false,
    }
}

fn move_keys_last(table_name: &str, spark: &SparkColumns) -> Result<Vec<DeclaredField>> {
    let (mut columns, mut keys) = (spark.columns.clone(), Vec::new());
    for name in &spark.partition_names {
        let index = columns.iter().position(|it| it.name.eq_ignore_ascii_case(name));
        keys.push(columns.remove(index.ok_or_else(|| {
            let message = format!("the schema of {table_name} lacks its partition key \"{name}\"");
            Error::new(ErrorKind::Corrupt, message)
        })?));
    }
    columns.extend(keys);
    Ok(columns)
}
