//! What a table format provides: pinned versions that yield splits.

use std::any::Any;
use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::common::Statistics;
use shoal_core::{Result, TableVersion};
use xxhash_rust::xxh3::xxh3_64;

use crate::scan_plan::ScanPlan;

/// The [`crate::Table::list_column_ids`] of one schema, by name.
pub type ColumnIds = BTreeMap<String, u64>;

/// Identifies a column by its name in data files.
pub fn derive_column_id(physical_name: &str) -> u64 {
    xxh3_64(physical_name.as_bytes())
}

/// IDs by the names of a column and of the fields below it. A format without time travel needs none.
pub(crate) type FieldIds = BTreeMap<Vec<String>, u64>;

/// Calls `get_id` with each field of `schema` and its index at each depth. A map's children are its key and
/// its value.
pub(crate) fn map_field_ids(schema: &Schema, get_id: impl Fn(&Field, &[usize]) -> u64) -> FieldIds {
    let mut ids = FieldIds::new();
    let mut pending = vec![(Vec::new(), Vec::new(), &schema.fields()[..])];
    while let Some((names, indexes, fields)) = pending.pop() {
        for (index, field) in fields.iter().enumerate() {
            let names = [&names[..], slice::from_ref(field.name())].concat();
            let indexes = [&indexes[..], &[index]].concat();
            ids.insert(names.clone(), get_id(field, &indexes));
            let data_type = match field.data_type() {
                DataType::Map(entries, _) => entries.data_type(),
                other => other,
            };
            match data_type {
                DataType::Struct(children) => pending.push((names, indexes, &children[..])),
                DataType::List(element) => pending.push((names, indexes, slice::from_ref(element))),
                _ => {}
            }
        }
    }
    ids
}

/// The rows of one version of a table.
///
/// The URL, generation and entity tag of each split that it yields identify immutable content, so that
/// all caches apply to every format.
#[async_trait]
pub(crate) trait TableFormat: Any + Send + Sync {
    fn get_schema(&self) -> &SchemaRef;

    /// Returns the ID by which time travel selects this version, if there is one.
    fn get_snapshot_id(&self) -> Option<i64> {
        None
    }

    /// Returns a digest of all that the columns and rows depend on, if that is known before a scan.
    fn compute_digest(&self) -> Option<u128>;

    /// Returns an ID for each column that a rename keeps. By default it is [`derive_column_id`] of the name.
    fn list_column_ids(&self) -> Vec<u64> {
        self.get_schema().fields().iter().map(|it| derive_column_id(it.name())).collect()
    }

    /// Returns the ID of each column and nested field, by its path. See [`Self::list_column_ids`].
    fn map_field_ids(&self) -> FieldIds {
        FieldIds::new()
    }

    fn estimate_statistics(&self) -> Option<Statistics>;

    /// Returns the number of data files, if that is known before a scan.
    fn count_files(&self) -> Option<u64>;

    /// Returns whether the column `field_id` is the source of a partition field.
    fn is_partitioned_by(&self, field_id: i32) -> bool;

    /// Returns whether each row has exactly its file's partition value, whatever the type.
    fn has_exact_partitions(&self) -> bool {
        true
    }

    /// Lists now the files that scans would otherwise list when they first need them.
    async fn pin_all_files(&self) -> Result<()> {
        Ok(())
    }

    /// Like [`Self::compute_digest`], but also for the files of [`Self::pin_all_files`].
    async fn compute_file_digest(&self) -> Option<u128> {
        self.compute_digest()
    }

    /// Adds the files that may match the filters of `plan`.
    async fn plan_scan(&self, plan: &mut ScanPlan) -> Result<()>;
}

/// What one lookup found of a table that is not an Iceberg table.
#[async_trait]
pub(crate) trait TableSource: Send + Sync {
    /// Returns a noun phrase for error messages, such as "a Delta table".
    fn describe_format(&self) -> &'static str;

    fn get_current_schema(&self) -> SchemaRef;

    /// Returns the size of its file index.
    fn get_index_bytes(&self) -> usize {
        0
    }

    /// Identifies this state in the lookups that nodes share.
    fn get_state_digest(&self) -> u128;

    /// Returns a hash of the ID that the table has under any name, if its format has one.
    fn find_uuid_hash(&self) -> Option<u64> {
        None
    }

    fn pin_current(self: Arc<Self>) -> Arc<dyn TableFormat>;

    /// Returns the columns of earlier schemas, if a column may have had another name in them.
    async fn list_earlier_columns(self: Arc<Self>) -> Result<Vec<ColumnIds>> {
        Ok(Vec::new())
    }

    /// See [`crate::TableVersions::find_commit_time_ms`].
    fn find_commit_time_ms(&self) -> Option<i64> {
        None
    }

    /// See [`crate::TableVersions::rewind_to`].
    async fn find_version_with_current_schema(
        self: Arc<Self>,
        _millis: i64,
    ) -> Result<Option<TableVersion>> {
        Ok(None)
    }

    /// Returns `None` if the format has no history.
    async fn load_version(
        self: Arc<Self>,
        _version: &TableVersion,
    ) -> Result<Option<Arc<dyn TableFormat>>> {
        Ok(None)
    }
}
