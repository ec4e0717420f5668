//! Plans scans of one snapshot.

use std::collections::{BTreeSet, HashSet};
use std::hash::Hash;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::common::Statistics;
use datafusion::parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use futures::future::try_join;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use shoal_core::{Result, TableVersion};
use shoal_scan::{Constant, POSITION_FIELD_ID, ScanSpec, contains_field_id, get_field_id};
use shoal_sql::ROW_IDENTITY_COLUMNS;
use xxhash_rust::xxh3::Xxh3Default;

use super::delete_index::DeleteIndex;
use super::schema::ColumnTypes;
use super::{Manifest, ManifestCache, ManifestList, TableMetadata, TableSchema};
use crate::format::{FieldIds, TableFormat, map_field_ids};
use crate::pruning::{Dimension, KeyRange, Predicate, compile_filters, has_same_keys};
use crate::query_types::derive_query_type;
use crate::scan_plan::ScanPlan;
use crate::statistics::StatisticsBuilder;
use crate::{create_corrupt_error, create_unsupported_error};

/// Iceberg's field ID for the URL of a row's file.
const FILE_PATH_FIELD_ID: i32 = 2147483646;

const MAX_CONCURRENT_MANIFEST_LOADS: usize = 64;

/// The first manifest usually satisfies a limit, so further loads would be wasted.
const MAX_CONCURRENT_MANIFEST_LOADS_WITH_LIMIT: usize = 2;

/// The manifests whose files may bound `ORDER BY … LIMIT`, `min` or `max`.
const THRESHOLD_MANIFEST_COUNT: usize = 8;

/// Limits [`shoal_scan::Split::column_bounds`], of which each takes up to 20 bytes in a query's graph.
const MAX_CHECKED_COLUMNS: usize = 4;

/// A snapshot with the schema that it is read with.
#[derive(Clone)]
pub(crate) struct PinnedSnapshot {
    metadata: Arc<TableMetadata>,
    schema: TableSchema,
    /// The snapshot's ID and manifests, or `None` for a table that was never written.
    snapshot: Option<(i64, Arc<ManifestList>)>,
    cache: Arc<ManifestCache>,
}

impl PinnedSnapshot {
    pub(crate) async fn load(
        metadata: Arc<TableMetadata>,
        version: &TableVersion,
        cache: Arc<ManifestCache>,
    ) -> Result<Self> {
        cache.evict_suspect_manifests();
        let is_reference = *version == TableVersion::Current
            || matches!(version, TableVersion::Named(name) if metadata.refs.contains_key(name));
        let needs_history = !is_reference
            || (metadata.select_snapshot(version)?)
                .is_some_and(|it| metadata.column_rules.needs_ancestors(it));
        let metadata = match needs_history {
            true => Arc::clone(cache.complete_metadata(&metadata).await?),
            false => metadata,
        };
        let version = &cache.resolve_time(&metadata, version).await?;
        let schema = metadata.select_schema(version)?;
        let snapshot = match metadata.select_snapshot(version)? {
            Some(it) => Some((it.snapshot_id, cache.load_manifest_list(&metadata, it).await?)),
            None => None,
        };
        Ok(Self { metadata, schema, snapshot, cache })
    }

    /// Adds the columns that identify each row.
    pub(crate) fn add_row_identities(&mut self) {
        let types =
            [(DataType::Utf8View, FILE_PATH_FIELD_ID), (DataType::Int64, POSITION_FIELD_ID)];
        let identities =
            ROW_IDENTITY_COLUMNS.into_iter().zip(types).map(|(name, (data_type, id))| {
                Arc::new(
                    Field::new(name, data_type, true)
                        .with_metadata([(PARQUET_FIELD_ID_META_KEY, id.to_string())]),
                )
            });
        let columns = self.get_schema().fields().iter().cloned().chain(identities);
        self.schema.query_schema = Arc::new(Schema::new(Vec::from_iter(columns)));
    }

    /// Returns the URL and the spec of each manifest that has one of the data files at `urls`.
    pub(crate) async fn find_manifests(&self, urls: &HashSet<&str>) -> Result<Vec<(String, i32)>> {
        let Some((_, list)) = &self.snapshot else { return Ok(Vec::new()) };
        let (indexes, _) = select_manifests(list, &Predicate::TRUE);
        let mut manifests =
            self.load_manifests(list, indexes.clone(), MAX_CONCURRENT_MANIFEST_LOADS);
        let mut found = Vec::new();
        for entry in indexes.into_iter().map(|index| &list.manifests[index]) {
            if manifests
                .try_next()
                .await?
                .is_some_and(|it| it.files.iter().any(|file| urls.contains(&*file.url)))
            {
                found.push((entry.url.to_string(), entry.spec_id.unwrap_or_default()));
            }
        }
        Ok(found)
    }

    /// Adds the files that may match the filters of `plan`, in the snapshot's order.
    async fn add_files(&self, plan: &mut ScanPlan) -> Result<()> {
        for column in plan.spec.schema.fields() {
            check_column(&plan.spec, column, &self.schema)?;
        }
        let Some((_, list)) = &self.snapshot else { return Ok(()) };
        plan.table_file_count = list.counts.get_data_file_count();
        plan.spec.name_mapping = self.metadata.name_mapping.clone();
        plan.spec.name_mapping_conflict = self.metadata.name_mapping_conflict.clone();
        plan.spec.defaults = self.schema.defaults.clone();
        let has_imports = !self.metadata.name_mapping.is_empty();
        let indexed_schema =
            select_indexed_columns(&plan.filters.schema, &list.column_types, has_imports);
        let dimensions = self.metadata.get_bucket_dimensions(&list.column_types);
        if let Some(mut finder) = plan.filters.create_threshold_finder(&indexed_schema) {
            let predicate = compile_filters(&plan.filters.conjuncts, &indexed_schema, &dimensions);
            let (data_indexes, delete_indexes) = select_manifests(list, &predicate);
            let data_indexes =
                finder.choose_containers(&list.bounds, &data_indexes, THRESHOLD_MANIFEST_COUNT);
            let (data_manifests, delete_manifests) = try_join(
                self.load_all_manifests(list, data_indexes),
                self.load_all_manifests(list, delete_indexes),
            )
            .await?;
            let mut deletes = DeleteIndex::new(&delete_manifests, &self.metadata.directories);
            for manifest in &data_manifests {
                finder.add_files(&manifest.bounds, |index| {
                    let file = &manifest.files[index];
                    let is_whole = deletes.find_deletes(file).is_ok_and(|it| it.is_empty());
                    file.trusted_row_count.filter(|_| is_whole).unwrap_or(0)
                });
            }
            plan.filters.conjuncts.extend(finder.create_filter());
        }
        let predicate = compile_filters(&plan.filters.conjuncts, &indexed_schema, &dimensions);
        let (data_indexes, delete_indexes) = select_manifests(list, &predicate);
        let delete_manifests = self.load_all_manifests(list, delete_indexes).await?;
        plan.spec.table_identity = self.metadata.format_identity();
        if !delete_manifests.is_empty() {
            plan.spec.table_directories = self.metadata.directories.clone();
        }
        let mut deletes = DeleteIndex::new(&delete_manifests, &self.metadata.directories);
        self.add_key_columns(&mut plan.spec, &deletes.list_key_ids())?;

        let concurrency = match plan.has_limit() {
            true => MAX_CONCURRENT_MANIFEST_LOADS_WITH_LIMIT,
            false => MAX_CONCURRENT_MANIFEST_LOADS,
        };
        let (columns, keys) = (plan.spec.schema.clone(), plan.spec.key_columns.clone());
        let is_needed = |field_id| {
            columns.fields().iter().chain(keys.fields()).any(|it| contains_field_id(it, field_id))
        };
        let has_path = is_needed(FILE_PATH_FIELD_ID);
        let checked_ids = list_checked_ids(&columns, &list.column_types);
        let mut manifests = self.load_manifests(list, data_indexes, concurrency);
        while !plan.is_complete()
            && let Some(manifest) = manifests.try_next().await?
        {
            let find_column = |&id| Some((id, manifest.bounds.get_column(Dimension::Value(id))?));
            let checked_columns = Vec::from_iter(
                checked_ids.iter().filter_map(find_column).take(MAX_CHECKED_COLUMNS),
            );
            for &(id, _) in &checked_columns {
                let pruning_ids = &mut plan.spec.pruning_field_ids;
                if !pruning_ids.contains(&id) && predicate.prunes_by_column(&manifest.bounds, id) {
                    pruning_ids.insert(id);
                }
            }
            plan.add_files(&predicate, &manifest.bounds, |index| {
                let file = &manifest.files[index];
                let mut split = file.create_split(is_needed);
                split.constants.extend(
                    has_path.then(|| (FILE_PATH_FIELD_ID, Constant::String(file.url.to_string()))),
                );
                split.column_bounds = (checked_columns.iter())
                    .filter_map(|(id, column)| {
                        let KeyRange { lower, upper } = column.get_bounds(index).range;
                        Some((*id, lower.try_into().ok()?, upper.try_into().ok()?))
                    })
                    .collect();
                split.deletes = deletes.find_deletes(file)?;
                Ok((split, &file.split_offsets))
            })?;
        }
        plan.spec.delete_groups = deletes.used_groups;
        self.cache.damaged_files.apply_epochs(&mut plan.spec, &mut plan.splits);
        Ok(())
    }

    async fn load_all_manifests(
        &self,
        list: &ManifestList,
        indexes: Vec<usize>,
    ) -> Result<Vec<Arc<Manifest>>> {
        self.load_manifests(list, indexes, MAX_CONCURRENT_MANIFEST_LOADS).try_collect().await
    }

    fn load_manifests(
        &self,
        list: &ManifestList,
        indexes: Vec<usize>,
        concurrency: usize,
    ) -> impl Stream<Item = Result<Arc<Manifest>>> {
        let load_manifest =
            |index: usize| self.cache.load_manifest(&self.metadata, list, &list.manifests[index]);
        stream::iter(indexes).map(load_manifest).buffered(concurrency)
    }

    /// Adds to `spec` the columns that hold the fields `key_ids`, even those that were dropped.
    /// They have their stored types, so that keys which differ only in nanoseconds stay distinct.
    fn add_key_columns(&self, spec: &mut ScanSpec, key_ids: &[i32]) -> Result<()> {
        let mut columns: Vec<Field> = Vec::new();
        for &id in key_ids {
            let (column, schema) =
                self.metadata.find_column(&self.schema, id).ok_or_else(|| {
                    let cause = format!("no schema has the equality delete column with ID {id}");
                    create_corrupt_error(&self.metadata.url, cause)
                })?;
            check_column(spec, column, schema)?;
            let is_other_version = |other: &Field| {
                get_field_id(other) == get_field_id(column)
                    && derive_query_type(other.data_type()) != derive_query_type(column.data_type())
            };
            if spec.schema.fields().iter().map(AsRef::as_ref).chain(&columns).any(is_other_version)
            {
                let feature = format!(
                    "equality deletes by a dropped field of the struct \"{}\"",
                    column.name()
                );
                return Err(create_unsupported_error(&spec.table_name, feature));
            }
            spec.defaults.extend(schema.defaults.get(&id).map(|value| (id, value.clone())));
            if !columns.iter().any(|other| contains_field_id(other, id)) {
                // Files that were written after a required column was dropped do not have it.
                columns.push(column.as_ref().clone().with_nullable(true));
            }
        }
        spec.key_columns = Arc::new(Schema::new(columns));
        Ok(())
    }
}

#[async_trait]
impl TableFormat for PinnedSnapshot {
    fn get_snapshot_id(&self) -> Option<i64> {
        self.snapshot.as_ref().map(|(snapshot_id, _)| *snapshot_id)
    }

    fn compute_digest(&self) -> Option<u128> {
        let mut hasher = Xxh3Default::new();
        let TableMetadata { table_id, content_digest, .. } = *self.metadata;
        (table_id, content_digest, self.get_snapshot_id(), self.get_schema()).hash(&mut hasher);
        Some(hasher.digest128())
    }

    fn get_schema(&self) -> &SchemaRef {
        &self.schema.query_schema
    }

    fn map_field_ids(&self) -> FieldIds {
        map_field_ids(self.get_schema(), |field, _| get_field_id(field).unwrap_or_default() as u64)
    }

    fn list_column_ids(&self) -> Vec<u64> {
        self.get_schema()
            .fields()
            .iter()
            .map(|it| shoal_scan::get_field_id(it).unwrap_or_default() as u64)
            .collect()
    }

    fn estimate_statistics(&self) -> Option<Statistics> {
        let mut statistics = StatisticsBuilder::new(self.get_schema().clone());
        if let Some((_, list)) = &self.snapshot {
            statistics.add_rows(list.counts.get_data_row_count()?);
            statistics.add_bounds(&list.bounds, &Vec::from_iter(0..list.manifests.len()));
        }
        Some(statistics.build())
    }

    fn count_files(&self) -> Option<u64> {
        self.snapshot.as_ref()?.1.counts.get_data_file_count()
    }

    fn is_partitioned_by(&self, field_id: i32) -> bool {
        self.metadata
            .partition_specs
            .iter()
            .flat_map(|it| &it.fields)
            .any(|it| it.source_id == field_id)
    }

    fn has_exact_partitions(&self) -> bool {
        false
    }

    async fn plan_scan(&self, plan: &mut ScanPlan) -> Result<()> {
        self.add_files(plan).await
    }
}

/// A rollback to before a `CREATE OR REPLACE TABLE` keeps the replacement's schema, so the bounds may be
/// of other types. The bounds of imported files are copied from their footers, and several writers order
/// decimals wrongly there.
fn select_indexed_columns(
    schema: &Schema,
    column_types: &ColumnTypes,
    has_imports: bool,
) -> Schema {
    let is_indexed = |field: &Field| {
        let indexed_type = get_field_id(field).and_then(|id| column_types.get(&id));
        indexed_type.is_some_and(|indexed_type| has_same_keys(indexed_type, field.data_type()))
            && !(has_imports && field.data_type().is_decimal())
    };
    Schema::new(Vec::from_iter(schema.fields().iter().filter(|it| is_indexed(it)).cloned()))
}

/// Returns the indexes of the data manifests that may match `predicate`, and of the delete manifests
/// that may apply to them.
///
/// A delete manifest is pruned only with partitions in which no row passes the filters. But DuckDB
/// puts the deletes of a file of an earlier spec under the current one, with unchanged partition values.
fn select_manifests(list: &ManifestList, predicate: &Predicate) -> (Vec<usize>, Vec<usize>) {
    let (selection, manifests) = (predicate.select_containers(&list.bounds), &list.manifests);
    let data_indexes =
        Vec::from_iter(selection.set_indices().filter(|&it| !manifests[it].has_deletes));
    let spec_ids = BTreeSet::from_iter(data_indexes.iter().map(|&it| manifests[it].spec_id));
    let may_apply = |&index: &usize| {
        let manifest = &manifests[index];
        manifest.has_deletes
            && (selection.value(index) || spec_ids.iter().any(|&id| id != manifest.spec_id))
    };
    (data_indexes, (0..manifests.len()).filter(may_apply).collect())
}

/// Returns the IDs of those `columns` whose values are their own keys in the index, and fit 64 bits.
fn list_checked_ids(columns: &Schema, column_types: &ColumnTypes) -> Vec<i32> {
    let get_id = |column: &Arc<Field>| {
        let (id, data_type) = (get_field_id(column)?, column.data_type());
        let is_integer = data_type.is_signed_integer()
            || matches!(
                data_type,
                DataType::Date32 | DataType::Time64(_) | DataType::Timestamp(..)
            );
        (is_integer && has_same_keys(column_types.get(&id)?, data_type)).then_some(id)
    };
    columns.fields().iter().filter_map(get_id).collect()
}

/// Fails if `column` of `schema` needs an unsupported feature.
fn check_column(spec: &ScanSpec, column: &Field, schema: &TableSchema) -> Result<()> {
    match get_field_id(column).and_then(|id| schema.unsupported_columns.get(&id)) {
        Some(feature) => Err(create_unsupported_error(&spec.table_name, feature)),
        None => Ok(()),
    }
}
