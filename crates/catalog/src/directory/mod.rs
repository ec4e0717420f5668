//! Directories of Parquet files as tables.
//!
//! A directory has no snapshots. Each lookup lists it, and the query reads the listed version of
//! each listed file or fails.

mod commit_markers;
mod conflicts;
mod listing;
mod loader;
mod locations;
mod partition_values;
mod partitions;
mod pending_jobs;
mod schema;
mod table_formats;
mod table_jobs;

use std::hash::Hash;
use std::num::NonZeroU64;
use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::common::Statistics;
use datafusion::logical_expr::LogicalPlan;
use object_store::ObjectMeta;
use shoal_core::Result;
use shoal_scan::{Constant, FileSummary, MappedField, ScanContext, Split, get_field_id};
use shoal_storage::get_e_tag;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use self::conflicts::{FieldConflict, find_unit_conflicts};
pub(crate) use self::listing::ListingDepth;
pub(crate) use self::loader::DirectoryLoader;
pub(crate) use self::locations::{LocationFiles, LocationLoader};
pub(crate) use self::partition_values::NULL_MARKER;
use self::partitions::{PartitionColumn, parse_partitions};
use self::schema::{MergedField, merge_schemas, select_aliased_fields};
pub(crate) use self::table_formats::detect_format_by_children;
pub(crate) use self::table_jobs::JobFiles;
use crate::decode_budget::DecodeBudget;
use crate::file_groups::{assign_groups, weigh_file};
use crate::format::{TableFormat, TableSource};
use crate::iceberg::PartitionField;
use crate::index_memory::{IndexCharge, IndexMemory};
use crate::pruning::{BoundsIndex, BoundsIndexBuilder, Dimension, compile_filters};
use crate::scan_plan::ScanPlan;
use crate::splits::compute_split_offsets;
use crate::statistics::StatisticsBuilder;

const MEAN_RUN_LENGTH: u64 = 64;

/// One version of a Parquet file.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct ListedFile {
    pub url: Arc<str>,
    size: u64,
    e_tag: Option<Arc<str>>,
    /// The time of the last modification if the store has no entity tags, and otherwise 0.
    generation: u64,
}

impl ListedFile {
    fn new(url: String, object: &ObjectMeta) -> Self {
        let e_tag = get_e_tag(object).map(Arc::from);
        let generation = if e_tag.is_some() { 0 } else { object.last_modified.timestamp_micros() };
        Self { url: url.into(), size: object.size, e_tag, generation: generation as u64 }
    }

    /// Returns the URL of the file's directory, and the file's name.
    fn split_url(&self) -> (&str, &str) {
        self.url.rsplit_once('/').unwrap_or_default()
    }

    /// Returns the UUID of the Spark job that wrote the file.
    pub(crate) fn find_job_uuid(&self) -> Option<&str> {
        pending_jobs::find_job_uuid(&self.url)
    }

    fn compute_digest(&self) -> u128 {
        let mut hasher = Xxh3Default::new();
        self.hash(&mut hasher);
        hasher.digest128()
    }

    /// Reads the footer. The file is in the directory `url`.
    async fn read_summary(
        &self,
        url: &str,
        footers: &ScanContext,
        budget: &DecodeBudget,
    ) -> Result<FileSummary> {
        // The storage layer then limits the reads of all subdirectories as those of one table.
        let split = Split { table_name: Some(url.into()), ..self.create_split(0) };
        footers.read_file_summary(&split, |memory_bytes| budget.reserve_memory(memory_bytes)).await
    }

    fn create_split(&self, row_count: u64) -> Split {
        Split {
            e_tag: self.e_tag.clone(),
            generation: self.generation,
            file_row_count: Some(row_count),
            ..Split::new(self.url.clone(), self.size, row_count)
        }
    }
}

struct DataFile {
    listed: ListedFile,
    summary: FileSummary,
    split_offsets: Box<[u64]>,
    group_id: Option<NonZeroU64>,
}

/// The table that one listing of a directory makes.
pub(crate) struct Directory {
    /// The files' columns, then the partition columns. Only the latter have field IDs, so only the
    /// former are looked up in files, by name.
    pub schema: SchemaRef,
    /// Identifies the versions of all files.
    pub digest: u128,
    files: Vec<DataFile>,
    partitions: Vec<PartitionColumn>,
    /// The partition values of each of `files`.
    bounds: BoundsIndex,
    bucket_dimensions: Vec<Dimension>,
    /// The fields whose letter case differs between files.
    name_mapping: Vec<MappedField>,
    conflicts: Vec<FieldConflict>,
    charge: IndexCharge,
}

impl Directory {
    /// `schema_bytes` is the size of the distinct schemas of `files`.
    fn new(
        url: &str,
        files: Vec<(ListedFile, FileSummary)>,
        schema_bytes: usize,
        memory: &Arc<IndexMemory>,
    ) -> Result<Self> {
        let group_ids =
            assign_group_ids(&Vec::from_iter(files.iter().map(|it| (&it.0, it.1.row_count))));
        let create_file = |((listed, summary), group_id): ((ListedFile, _), _)| DataFile {
            split_offsets: compute_split_offsets(listed.size, &[]),
            listed,
            summary,
            group_id,
        };
        let files: Vec<_> = files.into_iter().zip(group_ids).map(create_file).collect();
        let stored_columns = merge_schemas(&files)?;
        let partitions = parse_partitions(url, &files, &stored_columns)?;
        let (mut fields, mut name_mapping, mut conflicts) = (Vec::new(), Vec::new(), Vec::new());
        for MergedField { field, mapping, conflict } in stored_columns {
            if partitions.iter().all(|column| !mapping.names.contains(column.field.name())) {
                conflicts
                    .extend(conflict.map(|it| FieldConflict::for_column(field.name().clone(), it)));
                fields.push(field);
                name_mapping.push(mapping);
            }
        }
        fields.extend(partitions.iter().map(|column| column.field.clone()));

        let mut bounds = BoundsIndexBuilder::new(files.len());
        let mut bucket_dimensions = Vec::new();
        for column in &partitions {
            let field = PartitionField::bind_identity(column.id, column.field.data_type());
            bucket_dimensions.extend(field.get_bucket_dimension());
            for (index, value) in column.values.iter().enumerate() {
                field.index_value(&mut bounds, index, value);
            }
        }
        let schema = Arc::new(Schema::new(fields));
        conflicts.extend(find_unit_conflicts(&files, &schema));
        let mut hasher = Xxh3Default::new();
        files.iter().for_each(|file| file.listed.hash(&mut hasher));
        // Twice the URL's length also covers the entity tag and the text of the partition values.
        let text_bytes: usize =
            files.iter().map(|it| 2 * it.listed.url.len() + it.summary.created_by.len()).sum();
        let file_bytes = size_of::<DataFile>() + partitions.len() * size_of::<Constant>();
        let bounds = bounds.build();
        let merged_bytes = schema.fields().size() + bounds.get_memory_bytes();
        Ok(Self {
            charge: memory
                .create_charge(text_bytes + files.len() * file_bytes + schema_bytes + merged_bytes),
            schema,
            digest: hasher.digest128(),
            files,
            partitions,
            bounds,
            bucket_dimensions,
            name_mapping: select_aliased_fields(name_mapping),
            conflicts,
        })
    }

    /// Returns a whole file without constants, and the offsets at which to divide it.
    fn get_file(&self, index: usize) -> (Split, &[u64]) {
        let DataFile { listed, summary, split_offsets, group_id } = &self.files[index];
        (Split { group_id: *group_id, ..listed.create_split(summary.row_count) }, split_offsets)
    }

    /// Fails if `plan`, which scans `columns`, may use a field whose files cannot be merged.
    pub(crate) fn check_conflicts(&self, columns: &Schema, plan: &LogicalPlan) -> Result<()> {
        self.conflicts.iter().try_for_each(|conflict| conflict.check_plan(columns, plan))
    }
}

impl TableSource for Directory {
    fn describe_format(&self) -> &'static str {
        "a Parquet directory"
    }

    fn get_current_schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn get_index_bytes(&self) -> usize {
        self.charge.get_size_bytes()
    }

    fn get_state_digest(&self) -> u128 {
        self.digest
    }

    fn pin_current(self: Arc<Self>) -> Arc<dyn TableFormat> {
        self
    }
}

#[async_trait]
impl TableFormat for Directory {
    fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn compute_digest(&self) -> Option<u128> {
        Some(self.digest)
    }

    fn estimate_statistics(&self) -> Option<Statistics> {
        let mut statistics = StatisticsBuilder::new(self.schema.clone());
        self.files.iter().for_each(|file| statistics.add_rows(file.summary.row_count));
        statistics.add_bounds(&self.bounds, &Vec::from_iter(0..self.files.len()));
        Some(statistics.build())
    }

    fn count_files(&self) -> Option<u64> {
        Some(self.files.len() as u64)
    }

    fn is_partitioned_by(&self, field_id: i32) -> bool {
        self.partitions.iter().any(|column| column.id == field_id)
    }

    /// Adds the files in order of their paths.
    async fn plan_scan(&self, plan: &mut ScanPlan) -> Result<()> {
        self.conflicts.iter().try_for_each(|conflict| conflict.check_columns(&plan.spec.schema))?;
        plan.table_file_count = Some(self.files.len() as u64);
        plan.spec.name_mapping = self.name_mapping.clone();
        if let Some(mut finder) = plan.filters.create_threshold_finder(&self.schema) {
            finder.add_files(&self.bounds, |index| self.files[index].summary.row_count);
            plan.filters.conjuncts.extend(finder.create_filter());
        }
        let predicate =
            compile_filters(&plan.filters.conjuncts, &self.schema, &self.bucket_dimensions);
        let ids: Vec<_> =
            plan.spec.schema.fields().iter().filter_map(|it| get_field_id(it)).collect();
        plan.add_files(&predicate, &self.bounds, |index| {
            let (split, offsets) = self.get_file(index);
            let columns = self.partitions.iter().filter(|column| ids.contains(&column.id));
            let constants =
                columns.map(|column| (column.id, column.values[index].clone())).collect();
            Ok((Split { constants, ..split }, offsets))
        })
    }
}

/// Returns the group of each of `files`, which come with their row counts.
///
/// A directory has no commits. Runs that end where a URL's hash says take their role, so that a new
/// file regroups only its neighbours.
fn assign_group_ids(files: &[(&ListedFile, u64)]) -> Vec<Option<NonZeroU64>> {
    let runs = files.chunk_by(|(previous, _), (next, _)| {
        previous.split_url().0 == next.split_url().0
            && !xxh3_64(next.url.as_bytes()).is_multiple_of(MEAN_RUN_LENGTH)
    });
    let group_run = |run: &[(&ListedFile, u64)]| {
        let weights = Vec::from_iter(run.iter().map(|(file, count)| weigh_file(file.size, *count)));
        Vec::from_iter(assign_groups(&run[0].0.url, 0, &run[0].0.url, &weights))
    };
    runs.flat_map(group_run).collect()
}
