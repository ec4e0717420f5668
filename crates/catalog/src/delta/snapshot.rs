//! One version of a Delta table: its replay, and its scans.

use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::{DataType, SchemaRef};
use async_trait::async_trait;
use datafusion::common::Statistics;
use delta_kernel::{FilteredEngineData, SnapshotRef};
use object_store::ObjectMeta;
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::{DamagedFiles, Split, get_field_id};
use xxhash_rust::xxh3::Xxh3Default;

use super::actions::ActionDecoder;
use super::engine::LogEngine;
use super::index::{ChunkPool, FileIndex, IndexedFile};
use super::log::{format_version, parse_version};
use super::paths::resolve_path;
use super::schema::{check_features, compute_schema_digest, convert_schema};
use crate::declared_schema::DeclaredSchema;
use crate::format::{FieldIds, TableFormat, derive_column_id, map_field_ids};
use crate::index_memory::IndexCharge;
use crate::pruning::{Dimension, KeyRange, compile_filters};
use crate::scan_plan::ScanPlan;
use crate::statistics::StatisticsBuilder;

/// Limits [`Split::column_bounds`], of which each takes up to 20 bytes in a query's graph.
const MAX_BOUNDED_COLUMNS: usize = 4;

pub(super) struct DeltaSnapshot {
    pub kernel: SnapshotRef,
    /// A file of this version in the log. A table that replaces this one has another.
    pub anchor: ObjectMeta,
    pub digest: u128,
    declared: Arc<DeclaredSchema>,
    index: FileIndex,
    damaged_files: Arc<DamagedFiles>,
    statistics: OnceLock<Statistics>,
}

impl DeltaSnapshot {
    /// Reads all live files of `kernel`, or only the commits since `previous`. It blocks.
    pub(super) fn replay_log(
        engine: &LogEngine,
        kernel: SnapshotRef,
        previous: Option<&Self>,
        pool: &ChunkPool,
        damaged_files: Arc<DamagedFiles>,
    ) -> Result<Self> {
        let url = engine.get_table_url();
        check_features(url, &kernel)?;
        let schema_digest = compute_schema_digest(url, &kernel);
        let previous =
            previous.filter(|it| compute_schema_digest(url, &it.kernel) == schema_digest);
        let changes = previous
            .map(|it| kernel.clone().incremental_scan_builder(it.kernel.version()).build(engine));
        let changes = changes.transpose().map_err(|it| engine.convert_error(it))?.flatten();
        let declared = match previous {
            Some(previous) => previous.declared.clone(),
            None => Arc::new(convert_schema(url, &kernel)?),
        };
        let table_id = kernel.table_configuration().metadata().id();
        let decoder = ActionDecoder { engine, declared: &declared, snapshot: &kernel, table_id };
        // It covers the decoded files until their chunks are charged.
        let charge = pool.memory.create_charge(0);
        let (base, added, removed) = match previous.zip(changes) {
            Some((previous, mut changes)) => {
                let batches = changes.by_ref().map(|it| it.map_err(|it| engine.convert_error(it)));
                let added = decode_batches(&decoder, batches, &charge)?;
                let summary = changes.into_summary().map_err(|it| engine.convert_error(it))?;
                // An action may add a live file again, with other statistics.
                let keys = summary.removes.iter().chain(&summary.live_adds);
                let keys = keys
                    .map(|it| (resolve_path(url, it.path()), it.dv_unique_id().map(str::to_owned)));
                (&previous.index, added, keys.collect())
            }
            None => {
                let scan = kernel.clone().scan_builder().without_row_transforms().build();
                let batches = scan
                    .and_then(|it| it.scan_metadata(engine))
                    .map_err(|it| engine.convert_error(it))?;
                let batches = batches
                    .map(|it| it.map(|it| it.scan_files).map_err(|it| engine.convert_error(it)));
                (&FileIndex::default(), decode_batches(&decoder, batches, &charge)?, Vec::new())
            }
        };
        drop(charge);
        let index = base.apply_changes((pool, schema_digest), added, &removed);
        let anchor = find_anchor(engine, kernel.version())?;
        let mut hasher = Xxh3Default::new();
        (url, table_id, anchor.location.as_ref(), &anchor.e_tag, anchor.last_modified)
            .hash(&mut hasher);
        Ok(Self {
            digest: hasher.digest128(),
            kernel,
            anchor,
            declared,
            index,
            damaged_files,
            statistics: OnceLock::new(),
        })
    }

    /// Returns its memory, without what it shares with `other`.
    pub(super) fn measure_memory(&self, other: Option<&Self>) -> usize {
        let index_bytes = other.map_or_else(
            || self.index.get_memory_bytes(),
            |it| self.index.measure_difference(&it.index),
        );
        index_bytes + self.kernel.estimated_owned_heap_size_bytes()
    }
}

/// A commit's file sorts after a checkpoint of its version, and is there first.
fn find_anchor(engine: &LogEngine, version: u64) -> Result<ObjectMeta> {
    let files =
        engine.list_files(&format_version(version)).map_err(|it| engine.convert_error(it))?;
    files.into_iter().rfind(|it| parse_version(it) == Some(version)).ok_or_else(|| {
        let message =
            format!("version {version} of {} was deleted during its load", engine.get_table_url());
        Error::new(ErrorKind::Unavailable, message)
    })
}

fn decode_batches(
    decoder: &ActionDecoder,
    batches: impl Iterator<Item = Result<FilteredEngineData>>,
    charge: &IndexCharge,
) -> Result<Vec<IndexedFile>> {
    let mut files = Vec::new();
    for batch in batches {
        let batch = decoder.decode_files(batch?)?;
        let bounds_bytes = batch.first().map_or(0, |it| it.bounds.get_memory_bytes());
        let file_bytes = batch.iter().map(|it| it.file.get_memory_bytes()).sum::<usize>();
        // The chunks get a copy of the bounds.
        charge.try_grow(decoder.engine.get_table_url(), 2 * bounds_bytes + file_bytes)?;
        files.extend(batch);
    }
    Ok(files)
}

#[async_trait]
impl TableFormat for DeltaSnapshot {
    fn get_schema(&self) -> &SchemaRef {
        &self.declared.schema
    }

    fn get_snapshot_id(&self) -> Option<i64> {
        self.kernel.version().try_into().ok()
    }

    fn compute_digest(&self) -> Option<u128> {
        Some(self.digest)
    }

    fn map_field_ids(&self) -> FieldIds {
        map_field_ids(self.get_schema(), |_, indexes| {
            let column = &self.declared.mapping[indexes[0]];
            let field = indexes[1..].iter().try_fold(column, |it, &index| it.fields.get(index));
            field.map_or(0, |it| derive_column_id(&it.names[0]))
        })
    }

    fn list_column_ids(&self) -> Vec<u64> {
        self.declared.mapping.iter().map(|it| derive_column_id(&it.names[0])).collect()
    }

    fn estimate_statistics(&self) -> Option<Statistics> {
        let estimate = || {
            let mut statistics = StatisticsBuilder::new(self.declared.schema.clone());
            for chunk in &self.index.chunks {
                statistics.add_rows(chunk.row_count);
                statistics.add_bounds(&chunk.bounds, &Vec::from_iter(0..chunk.files.len()));
            }
            statistics.build()
        };
        Some(self.statistics.get_or_init(estimate).clone())
    }

    fn count_files(&self) -> Option<u64> {
        Some(self.index.chunks.iter().map(|it| it.files.len() as u64).sum())
    }

    fn is_partitioned_by(&self, field_id: i32) -> bool {
        self.declared.is_partitioned_by(field_id)
    }

    async fn plan_scan(&self, plan: &mut ScanPlan) -> Result<()> {
        let (ids, chunks) = (self.declared.prepare_scan(&mut plan.spec)?, &self.index.chunks);
        plan.table_file_count = self.count_files();
        let (schema, dimensions) =
            (plan.filters.schema.clone(), self.declared.list_bucket_dimensions());
        if let Some(mut finder) = plan.filters.create_threshold_finder(&schema) {
            for chunk in chunks {
                finder.add_files(&chunk.bounds, |index| match &*chunk.files[index] {
                    file if file.has_row_count && file.vector.is_none() => file.row_count,
                    _ => 0,
                });
            }
            plan.filters.conjuncts.extend(finder.create_filter());
        }
        let predicate = compile_filters(&plan.filters.conjuncts, &schema, &dimensions);
        let is_integer = |it: &DataType| it.is_signed_integer() || it.is_temporal();
        let columns = plan.spec.schema.fields().iter().filter(|it| is_integer(it.data_type()));
        let bounded_ids =
            Vec::from_iter(columns.filter_map(|it| get_field_id(it)).take(MAX_BOUNDED_COLUMNS));
        for chunk in chunks {
            plan.add_files(&predicate, &chunk.bounds, |index| {
                let file = &chunk.files[index];
                let find_bounds = |&id: &i32| {
                    let KeyRange { lower, upper } =
                        chunk.bounds.get_column(Dimension::Value(id))?.get_bounds(index).range;
                    Some((id, lower.try_into().ok()?, upper.try_into().ok()?))
                };
                let split = Split {
                    generation: file.generation,
                    file_row_count: file.has_row_count.then_some(file.row_count),
                    column_bounds: bounded_ids.iter().filter_map(find_bounds).collect(),
                    constants: self.declared.select_constants(&file.partition, &ids),
                    group_id: chunk.group_ids[index],
                    deletes: file.vector.iter().map(|it| it.1.clone()).collect(),
                    ..Split::new(file.url.clone(), file.size, file.row_count)
                };
                Ok((split, &file.split_offsets))
            })?;
        }
        self.damaged_files.apply_epochs(&mut plan.spec, &mut plan.splits);
        Ok(())
    }
}
