//! Decoders for Iceberg's metadata files, and the cache of their results.

mod avro;
mod cache;
mod column_metrics;
mod manifest;
mod manifest_list;
mod metadata;
mod partition;
mod schema;
mod splits;

pub(crate) use cache::ManifestCache;
pub(crate) use manifest::Manifest;
pub(crate) use manifest_list::{ManifestFile, ManifestList};
pub use metadata::TableVersion;
pub(crate) use metadata::{Snapshot, TableMetadata};
pub(crate) use schema::TableSchema;
