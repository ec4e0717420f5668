//! A pinned snapshot as a DataFusion table.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, DataFusionError, Statistics};
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::Result;
use shoal_scan::{ScanSpec, Split, TableScanExec, get_field_id};

use crate::TableVersion;
use crate::iceberg::{ManifestCache, ManifestList, TableMetadata, TableSchema};
use crate::pruning::{Predicate, compile_filters};
use crate::statistics::StatisticsBuilder;

const MAX_CONCURRENT_MANIFEST_LOADS: usize = 64;

/// The first manifest usually satisfies a limit, so further loads would be wasted.
const MAX_CONCURRENT_MANIFEST_LOADS_WITH_LIMIT: usize = 2;

/// One snapshot of a table. Later commits do not affect it.
#[derive(Clone)]
pub struct Table {
    name: String,
    metadata: Arc<TableMetadata>,
    schema: TableSchema,
    /// The snapshot's ID and manifests, or `None` for a table that was never written.
    snapshot: Option<(i64, Arc<ManifestList>)>,
    cache: Arc<ManifestCache>,
    is_pruning_enabled: bool,
}

impl Table {
    pub(crate) async fn load(
        name: String,
        metadata: Arc<TableMetadata>,
        version: TableVersion,
        cache: Arc<ManifestCache>,
    ) -> Result<Self> {
        let schema = metadata.select_schema(version)?.clone();
        let snapshot = match metadata.select_snapshot(version)? {
            Some(it) => Some((it.snapshot_id, cache.load_manifest_list(&metadata, it).await?)),
            None => None,
        };
        Ok(Self { name, metadata, schema, snapshot, cache, is_pruning_enabled: true })
    }

    /// Returns the ID of the pinned snapshot, or `None` for a table that was never written.
    pub fn get_snapshot_id(&self) -> Option<i64> {
        self.snapshot.as_ref().map(|(snapshot_id, _)| *snapshot_id)
    }

    /// Returns the same snapshot with scans that skip no manifest, file, row group or page.
    ///
    /// It is the reference in tests of pruning: a query must return the same rows from both.
    pub fn without_pruning(&self) -> Self {
        Self { is_pruning_enabled: false, ..self.clone() }
    }

    /// Returns the splits of the files that may match `predicate`, in the snapshot's order. With a
    /// `limit`, it stops at the file that brings the row count to `limit`.
    async fn plan_splits(
        &self,
        output_schema: &SchemaRef,
        predicate: &Predicate,
        limit: Option<u64>,
    ) -> Result<(Vec<Split>, Statistics)> {
        let mut statistics = StatisticsBuilder::new(output_schema.clone());
        let mut splits = Vec::new();
        let Some((_, list)) = &self.snapshot else { return Ok((splits, statistics.build())) };
        let is_needed = |field_id| {
            let mut fields = output_schema.fields().iter();
            fields.any(|it| it.data_type().is_nested() || get_field_id(it) == Some(field_id))
        };
        let concurrency = match limit {
            Some(_) => MAX_CONCURRENT_MANIFEST_LOADS_WITH_LIMIT,
            None => MAX_CONCURRENT_MANIFEST_LOADS,
        };
        let is_complete =
            |it: &StatisticsBuilder| limit.is_some_and(|limit| it.get_row_count() >= limit);
        let indexes: Vec<usize> = predicate.select_containers(&list.bounds).set_indices().collect();
        let mut manifests = stream::iter(indexes)
            .map(|index| self.cache.load_manifest(&self.metadata, &list.manifests[index]))
            .buffered(concurrency);
        let mut selected_files = Vec::new();
        while !is_complete(&statistics)
            && let Some(manifest) = manifests.try_next().await?
        {
            selected_files.clear();
            for index in predicate.select_containers(&manifest.bounds).set_indices() {
                splits.extend(manifest.files[index].create_splits(is_needed));
                statistics.add_rows(manifest.files[index].row_count);
                selected_files.push(index);
                if is_complete(&statistics) {
                    break;
                }
            }
            statistics.add_bounds(&manifest.bounds, &selected_files);
        }
        Ok((splits, statistics.build()))
    }
}

#[async_trait]
impl TableProvider for Table {
    fn schema(&self) -> SchemaRef {
        self.schema.arrow_schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>, DataFusionError> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    fn statistics(&self) -> Option<Statistics> {
        let mut statistics = StatisticsBuilder::new(self.schema());
        if let Some((_, list)) = &self.snapshot {
            statistics.add_rows(list.row_count?);
            statistics.add_bounds(&list.bounds, &Vec::from_iter(0..list.manifests.len()));
        }
        Some(statistics.build())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let table_schema = &self.schema.arrow_schema;
        let output_schema = match projection {
            Some(indexes) => Arc::new(table_schema.project(indexes)?),
            None => table_schema.clone(),
        };
        // A file's row count says nothing about the rows that pass a filter.
        let limit = limit.filter(|_| self.is_pruning_enabled && filters.is_empty());
        let filters = if self.is_pruning_enabled { filters } else { &[] };
        let predicate =
            compile_filters(filters, table_schema, &self.metadata.get_bucket_dimensions());
        let planned = self.plan_splits(&output_schema, &predicate, limit.map(|it| it as u64)).await;
        let (splits, statistics) =
            planned.map_err(|error| DataFusionError::External(Box::new(error)))?;
        let row_predicate = create_row_predicate(session, filters, &output_schema)?;
        let spec = ScanSpec {
            name_mapping: self.metadata.name_mapping.clone(),
            defaults: self.schema.defaults.clone(),
            ..ScanSpec::new(&self.name, output_schema)
        };
        Ok(Arc::new(TableScanExec::new(Arc::new(spec), row_predicate, splits, statistics)))
    }
}

impl std::fmt::Debug for Table {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = formatter.debug_struct("Table");
        fields.field("name", &self.name).field("snapshot_id", &self.get_snapshot_id()).finish()
    }
}

/// Combines the filters that a scan can evaluate on `output_schema` ahead of the plan's own filter.
fn create_row_predicate(
    session: &dyn Session,
    filters: &[Expr],
    output_schema: &SchemaRef,
) -> Result<Option<Arc<dyn PhysicalExpr>>, DataFusionError> {
    let is_evaluable = |filter: &&Expr| {
        let is_subquery = |expr: &Expr| {
            Ok(matches!(expr, Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_)))
        };
        !filter.is_volatile()
            && matches!(filter.exists(is_subquery), Ok(false))
            && filter.column_refs().iter().all(|it| output_schema.index_of(&it.name).is_ok())
    };
    let Some(filter) = conjunction(filters.iter().filter(is_evaluable).cloned()) else {
        return Ok(None);
    };
    let filter = unnormalize_col(filter);
    session.create_physical_expr(filter, &DFSchema::try_from(output_schema.clone())?).map(Some)
}
