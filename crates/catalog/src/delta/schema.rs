//! Converts the protocol and the metadata of a snapshot.

use std::hash::Hash;
use std::mem::discriminant;

use delta_kernel::Snapshot;
use shoal_core::{Error, ErrorKind, Result};
use xxhash_rust::xxh3::Xxh3Default;

use crate::create_unsupported_error;
use crate::declared_schema::DeclaredSchema;
use crate::spark_schema::convert_spark_fields;

/// The kernel accepts further features, which need the support of its own scan.
const READER_FEATURES: [&str; 11] = [
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    // Only a query that reads a column of type `variant` is refused.
    "variantShredding",
    "variantShredding-preview",
    "variantType",
    "variantType-preview",
];

pub(super) fn check_features(url: &str, snapshot: &Snapshot) -> Result<()> {
    let features = snapshot.table_configuration().protocol().reader_features().unwrap_or_default();
    let mut names =
        features.iter().filter_map(|it| Some(serde_json::to_value(it).ok()?.as_str()?.to_owned()));
    match names.find(|name| !READER_FEATURES.contains(&name.as_str())) {
        Some(name) => {
            Err(create_unsupported_error(url, format!("the Delta reader feature {name}")))
        }
        None => Ok(()),
    }
}

/// Returns a digest of the table and of all that [`convert_schema`] depends on.
pub(super) fn compute_schema_digest(url: &str, snapshot: &Snapshot) -> u128 {
    let (configuration, mut hasher) = (snapshot.table_configuration(), Xxh3Default::new());
    let (metadata, mode) = (configuration.metadata(), configuration.column_mapping_mode());
    (
        url,
        metadata.id(),
        metadata.schema_string(),
        metadata.partition_columns(),
        discriminant(&mode),
    )
        .hash(&mut hasher);
    hasher.digest128()
}

pub(super) fn convert_schema(url: &str, snapshot: &Snapshot) -> Result<DeclaredSchema> {
    let configuration = snapshot.table_configuration();
    let (metadata, mode) = (configuration.metadata(), configuration.column_mapping_mode());
    if metadata.format_provider() != "parquet" {
        return Err(create_unsupported_error(url, format!("{} files", metadata.format_provider())));
    }
    let json = serde_json::from_str(metadata.schema_string()).unwrap_or_default();
    let Some(columns) = convert_spark_fields(&json, mode) else {
        return Err(Error::new(ErrorKind::Corrupt, format!("invalid Delta schema in {url}")));
    };
    let partition_names = Vec::from_iter(metadata.partition_columns().iter().map(String::as_str));
    DeclaredSchema::new(url, &columns, &partition_names)
}
