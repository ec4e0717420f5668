//! The tables that describe an Iceberg table, such as `"orders$snapshots"`, with Trino's columns.
//!
//! The planning node computes their rows, which become constants of the plan.

mod columns;
mod files;
mod partitions;
mod snapshots;

use std::sync::Arc;

use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use arrow::record_batch::RecordBatch;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::DataFusionError;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::filter::batch_filter;
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_sql::convert_error;

use self::files::SnapshotFiles;
use super::{ManifestCache, TableMetadata};
use crate::create_unsupported_error;
use crate::pruning::create_row_predicate;

/// Limits the rows that one scan adds to a plan, after its projection and its filters.
const MAX_ROW_BYTES: usize = 32 << 20;

/// The subject of a metadata table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetadataTableKind {
    /// The data files and delete files of a snapshot.
    Files,
    /// When each snapshot became current.
    History,
    /// The totals of each partition of a snapshot.
    Partitions,
    /// The branches and tags.
    Refs,
    /// The snapshots that have not expired.
    Snapshots,
}

impl MetadataTableKind {
    /// Each kind, and what follows a table's name in the name of its metadata table.
    pub const SUFFIXES: [(Self, &str); 5] = [
        (Self::Files, "$files"),
        (Self::History, "$history"),
        (Self::Partitions, "$partitions"),
        (Self::Refs, "$refs"),
        (Self::Snapshots, "$snapshots"),
    ];

    /// Splits `name` into the name of a table and the kind that its suffix selects, if it has one.
    pub fn split_name(name: &str) -> Option<(&str, Self)> {
        let split = |(kind, suffix)| Some((name.strip_suffix(suffix)?, kind));
        Self::SUFFIXES.into_iter().find_map(split)
    }
}

pub(crate) struct MetadataTable {
    /// The name of the described table.
    table_name: String,
    schema: SchemaRef,
    contents: Contents,
}

/// `$snapshots` parses the summaries, which take about this many times the retained metadata.
const SNAPSHOT_LIST_EXPANSION: u64 = 4;

enum Contents {
    Rows(RecordBatch),
    Files(Arc<SnapshotFiles>),
    Partitions(Arc<SnapshotFiles>),
}

impl MetadataTable {
    pub(crate) async fn open(
        table_name: String,
        kind: MetadataTableKind,
        metadata: Arc<TableMetadata>,
        version: &TableVersion,
        cache: Arc<ManifestCache>,
    ) -> Result<Self> {
        let list_rows = match kind {
            MetadataTableKind::Files => {
                let files = SnapshotFiles::open(metadata, version, cache).await?;
                let schema = files.create_schema();
                return Ok(Self { table_name, schema, contents: Contents::Files(files) });
            }
            MetadataTableKind::Partitions => {
                let files = SnapshotFiles::open(metadata, version, cache).await?;
                let schema = partitions::create_schema(&files);
                return Ok(Self { table_name, schema, contents: Contents::Partitions(files) });
            }
            MetadataTableKind::History => snapshots::list_history,
            MetadataTableKind::Refs => snapshots::list_refs,
            MetadataTableKind::Snapshots => snapshots::list_snapshots,
        };
        if *version != TableVersion::Current {
            let feature = "time travel in $history, $refs or $snapshots";
            return Err(create_unsupported_error(&table_name, feature));
        }
        let memory_bytes = metadata.get_memory_bytes() as u64 * SNAPSHOT_LIST_EXPANSION;
        let rows = cache.budget.run_decoder(memory_bytes, move || list_rows(&metadata)).await?;
        Ok(Self { table_name, schema: rows.schema(), contents: Contents::Rows(rows) })
    }

    /// Returns the columns that `schema` has.
    fn read_batches<'a>(&'a self, schema: &'a SchemaRef) -> BoxStream<'a, Result<RecordBatch>> {
        match &self.contents {
            Contents::Rows(rows) => {
                let batch = columns::create_batch(schema, rows.num_rows(), |field| {
                    Ok(rows[field.name().as_str()].clone())
                });
                stream::iter([batch.map_err(|error| error.attach_url(&self.table_name))]).boxed()
            }
            Contents::Files(files) => files.read_batches(schema.clone()),
            Contents::Partitions(files) => {
                stream::once(partitions::list_partitions(files, schema)).boxed()
            }
        }
    }

    async fn collect_rows(
        &self,
        schema: &SchemaRef,
        predicate: Option<Arc<dyn PhysicalExpr>>,
        limit: Option<usize>,
    ) -> Result<Vec<RecordBatch>> {
        let (mut input, mut batches) = (self.read_batches(schema), Vec::new());
        let (mut remaining_row_count, mut byte_count) = (limit.unwrap_or(usize::MAX), 0);
        while remaining_row_count > 0
            && let Some(mut batch) = input.try_next().await?
        {
            if let Some(predicate) = &predicate {
                batch = batch_filter(&batch, predicate).map_err(convert_error)?;
            }
            let batch = batch.slice(0, batch.num_rows().min(remaining_row_count));
            remaining_row_count -= batch.num_rows();
            byte_count += batch.get_array_memory_size();
            check_size(byte_count)?;
            batches.push(batch);
        }
        Ok(batches)
    }
}

fn check_size(byte_count: usize) -> Result<()> {
    if byte_count <= MAX_ROW_BYTES {
        return Ok(());
    }
    let message = format!(
        "the rows of a metadata table exceed {} MiB: select fewer columns, or filter $files",
        MAX_ROW_BYTES >> 20
    );
    Err(Error::new(ErrorKind::LimitExceeded, message))
}

#[async_trait]
impl TableProvider for MetadataTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>, DataFusionError> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let schema = match projection {
            Some(indexes) => Arc::new(self.schema.project(indexes)?),
            None => self.schema(),
        };
        let predicate = create_row_predicate(session, filters, &schema)?;
        let batches = self.collect_rows(&schema, predicate, limit).await;
        let batches = batches.map_err(|error| DataFusionError::External(Box::new(error)))?;
        let rows = concat_batches(&schema, &batches)?;
        Ok(MemorySourceConfig::try_new_exec(&[vec![rows]], schema, None)?)
    }
}

impl std::fmt::Debug for MetadataTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("MetadataTable").field(&self.table_name).finish()
    }
}
