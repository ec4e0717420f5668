//! Finds the schema that a table had at a given time.
//!
//! A schema has no timestamp. The metadata file of that time names it, and without that file the
//! snapshots before and after limit the candidates.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use shoal_core::Result;

use super::snapshot_log::find_version_at;
use super::{ManifestCache, TableMetadata};
use crate::memory::MemorySize;

/// Limits the metadata files that are read for one time. By default each logs 100 earlier versions.
const MAX_FILE_COUNT: usize = 16;

pub(super) struct SchemaIds(Vec<i32>);

impl MemorySize for SchemaIds {
    fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

impl ManifestCache {
    /// Returns the schemas that may have been current at `millis`, or all if that is `None`.
    /// There is none if the table was created later.
    pub(crate) async fn list_schemas_at(
        &self,
        metadata: &Arc<TableMetadata>,
        millis: Option<i64>,
    ) -> Result<Vec<SchemaRef>> {
        let Some(millis) = millis else {
            return Ok(metadata.schemas.values().map(|it| it.query_schema.clone()).collect());
        };
        let metadata = self.complete_metadata(metadata).await?;
        // This answer is not cached, because a commit in progress may change it.
        let ids = if metadata.last_updated_ms <= millis {
            Arc::new(SchemaIds(vec![metadata.current_schema_id]))
        } else {
            let search = Box::pin(self.search_metadata_log(metadata.clone(), millis));
            self.schema_ids.get_or_insert_async(&(metadata.table_id, millis), search).await?
        };
        let schemas = ids.0.iter().filter_map(|id| metadata.schemas.get(id));
        Ok(schemas.map(|it| it.query_schema.clone()).collect())
    }

    /// `oldest` must be later than `millis`.
    async fn search_metadata_log(
        &self,
        mut oldest: Arc<TableMetadata>,
        millis: i64,
    ) -> Result<Arc<SchemaIds>> {
        for _ in 0..MAX_FILE_COUNT {
            let log = &oldest.metadata_log;
            let Some(file) = find_version_at(log, millis).or(log.first()) else { break };
            if file.timestamp_ms > millis && oldest.has_known_schema_at(millis) {
                break;
            }
            match self.load_metadata(oldest.table_name.clone(), &file.metadata_file).await {
                Err(error) if error.kind.is_transient() => return Err(error),
                Ok(earlier) if earlier.table_id == oldest.table_id => oldest = earlier,
                _ => break,
            }
            if oldest.last_updated_ms <= millis {
                return Ok(Arc::new(SchemaIds(vec![oldest.current_schema_id])));
            }
        }
        // This is the table's first file, so none of its schemas existed at `millis`.
        if oldest.metadata_log.is_empty() && !oldest.has_snapshot_until(millis) {
            return Ok(Arc::new(SchemaIds(Vec::new())));
        }
        Ok(Arc::new(SchemaIds(oldest.list_candidate_ids(millis))))
    }
}

impl TableMetadata {
    /// Without a snapshot up to `millis`, the table may have been created later.
    fn has_known_schema_at(&self, millis: i64) -> bool {
        self.has_snapshot_until(millis) && self.list_candidate_ids(millis).len() == 1
    }

    fn has_snapshot_until(&self, millis: i64) -> bool {
        self.snapshots.values().any(|it| it.timestamp_ms <= millis)
    }

    /// Returns the schema IDs from that of the last snapshot up to `millis` to that of the next one.
    fn list_candidate_ids(&self, millis: i64) -> Vec<i32> {
        let commits =
            || self.snapshots.values().filter_map(|it| Some((it.timestamp_ms, it.schema_id?)));
        let first = commits().filter(|it| it.0 <= millis).max().map_or(i32::MIN, |it| it.1);
        let last = commits().filter(|it| it.0 > millis).min().map_or(i32::MAX, |it| it.1);
        // A change that restores an earlier schema reuses its ID.
        self.schemas.range(first.min(last)..=first.max(last)).map(|(id, _)| *id).collect()
    }
}
