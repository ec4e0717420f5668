//! Turns a table name into a pinned snapshot, and a filter into the splits that may match it.
//!
//! - [`Catalog`] resolves names through the `backend` of each catalog. In a `warehouse`, `hadoop` finds a table's
//!   current metadata file, and `tracker` keeps it. A
//!   `metastore` asks an Iceberg REST, Glue, Hive or SQL catalog instead. Concurrent queries share those
//!   lookups, on one node (`shared_lookup`) and between nodes (`peer_lookups`). `known_objects` predicts their
//!   answers, and polls tables to that end.
//! - `iceberg` decodes metadata files, manifest lists and manifests, and matches deletes to data
//!   files. `directory` turns a listing of plain Parquet files into a table, `hive` the partitions of a
//!   metastore, and `delta` a Delta log. Each implements the traits of `format`.
//! - `pruning` compares filters with column bounds. It does not depend on the table format.
//! - `commit` changes a catalog, for the `writer` crate.
//! - [`Table`] joins them as a DataFusion table provider.

mod backend;
mod catalog;
mod commit;
mod declared_schema;
mod decode_budget;
mod delta;
mod directory;
mod dual_formats;
mod file_groups;
mod foreign_commits;
mod format;
mod hadoop;
mod hive;
mod iceberg;
mod index_memory;
mod join_pruning;
mod known_objects;
mod listed_tables;
mod memory;
mod metastore;
mod options;
mod peer_lookups;
mod pruning;
mod query_types;
mod scan_plan;
mod shared_lookup;
mod spark_schema;
mod splits;
mod statistics;
mod table;
mod tracker;
mod warehouse;

pub use self::format::{ColumnIds, derive_column_id};
pub use backend::{ObjectKind, is_valid_name};
pub use catalog::{Catalog, CatalogObject, FailureReporter, TableVersions};
pub use commit::{
    CatalogChange, CommitError, CommitResult, Committer, StoredObject, find_equal_item, find_item,
    is_shadowed_partition_field,
};
pub use iceberg::{MetadataTableKind, NewFile};
pub use iceberg::{Transform, decompress_avro_blocks, parse_primitive_type};
pub use join_pruning::prune_by_small_inputs;
pub use options::{CatalogDefinition, CatalogOptions};
pub use peer_lookups::LookupPeers;
pub use pruning::compute_bucket;
pub use table::{Table, check_field_uses};

use shoal_core::{Error, ErrorKind};
use shoal_scan::contains_uuid;

/// The number of tables whose latest metadata stays in memory.
const MAX_TRACKED_TABLES: usize = 1024;

/// Returns the directory for the manifests and metadata files of the table or view with this `metadata`.
pub fn get_metadata_directory(metadata: &serde_json::Value) -> String {
    match metadata["properties"]["write.metadata.path"].as_str() {
        Some(url) => url.trim_end_matches('/').to_owned(),
        None => format!(
            "{}/metadata",
            metadata["location"].as_str().unwrap_or_default().trim_end_matches('/')
        ),
    }
}

/// Creates the error for a file at `url` that violates its format.
fn create_corrupt_error(url: &str, cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::Corrupt, format!("invalid Iceberg metadata in {url}: {cause}"))
}

/// Creates the error that refuses a `feature` of the file or table named `subject`.
fn create_unsupported_error(subject: &str, feature: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::Unsupported, format!("{subject} uses an unsupported feature: {feature}"))
}

/// Runs `decode` outside the asynchronous workers, which also serve leases and clients.
async fn run_decoder<T: Send + 'static>(
    runtime: &tokio::runtime::Handle,
    decode: impl FnOnce() -> shoal_core::Result<T> + Send + 'static,
) -> shoal_core::Result<T> {
    let outcome = runtime.spawn_blocking(decode).await;
    outcome.map_err(|error| Error::internal(format!("metadata decoder failed: {error}")))?
}

/// Runs `load` as a task that continues if the caller is cancelled.
async fn run_detached<T: Send + 'static>(
    runtime: &tokio::runtime::Handle,
    load: impl Future<Output = shoal_core::Result<T>> + Send + 'static,
) -> shoal_core::Result<T> {
    let outcome = runtime.spawn(load).await;
    outcome.map_err(|error| Error::internal(format!("a load of metadata failed: {error}")))?
}
