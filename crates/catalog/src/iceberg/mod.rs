//! Decoders for Iceberg's metadata files, and the cache of their results.

mod avro;
mod cache;
mod column_metrics;
mod container;
mod defaults;
mod delete_entry;
mod delete_index;
mod history;
mod manifest;
mod manifest_list;
mod metadata;
mod metadata_tables;
mod name_mapping;
mod partition;
mod schema;
mod schema_log;
mod snapshot;
mod snapshot_log;
mod summary;
mod truncation;
mod view;

pub(crate) use self::history::HistorySource;
pub(crate) use self::manifest::Manifest;
pub(crate) use cache::ManifestCache;
pub use container::decompress_avro_blocks;
pub(crate) use manifest_list::{ManifestFile, ManifestList};
pub(crate) use metadata::{CurrentState, Snapshot, TableMetadata, parse_document};
pub(crate) use metadata_tables::MetadataTable;
pub use metadata_tables::MetadataTableKind;
pub(crate) use partition::PartitionField;
pub use partition::Transform;
pub(crate) use schema::TableSchema;
pub use schema::parse_primitive_type;
pub(crate) use snapshot::PinnedSnapshot;
pub(crate) use view::parse_view;
