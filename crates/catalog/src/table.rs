//! A pinned snapshot or directory listing as a DataFusion table.

use std::any::Any;
use std::sync::{Arc, Weak};
use std::time::Instant;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Statistics};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use shoal_core::{ErrorKind, TestSwitch};
use shoal_scan::{RowVisibility, ScanContext, ScanSpec, TableScanExec, get_field_id};
use shoal_sql::convert_error;

use crate::directory::Directory;
use crate::format::TableFormat;
use crate::iceberg::PinnedSnapshot;
use crate::join_pruning::is_time;
use crate::pruning::ScanFilters;
use crate::scan_plan::ScanPlan;
use crate::statistics::{create_coarse_statistics, estimate_long_value_bytes};

/// One snapshot of a table, or one listing of a directory. Later changes do not affect it.
#[derive(Clone)]
pub struct Table {
    name: String,
    format: Arc<dyn TableFormat>,
    is_pruning_enabled: bool,
    /// The query needs no file in which all rows fail one of these.
    file_filters: Vec<Expr>,
    /// See [`Self::with_scan_context`].
    scan_context: Weak<ScanContext>,
    row_visibility: RowVisibility,
}

impl Table {
    pub(crate) fn new(name: String, format: Arc<dyn TableFormat>) -> Self {
        Self {
            name,
            format,
            is_pruning_enabled: !TestSwitch::NoPruning.is_enabled(),
            file_filters: Vec::new(),
            scan_context: Weak::new(),
            row_visibility: RowVisibility::All,
        }
    }

    fn find_format<T: TableFormat>(&self) -> Option<&T> {
        (&*self.format as &dyn Any).downcast_ref()
    }

    /// Returns the [`ScanSpec::table_name`] of its scans.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the ID of the pinned Iceberg snapshot or Delta version, if there is one.
    pub fn get_snapshot_id(&self) -> Option<i64> {
        self.format.get_snapshot_id()
    }

    /// Returns a digest of all that the table's columns and rows depend on. A Hive table has none.
    pub fn compute_digest(&self) -> Option<u128> {
        // A plan without regard to hidden rows must not be reused for a user with a policy.
        self.format.compute_digest().map(|it| it.wrapping_add(self.row_visibility as u128))
    }

    /// Returns an ID for each column, which identifies it in all versions of the table and under any name.
    pub fn list_column_ids(&self) -> Vec<u64> {
        self.format.list_column_ids()
    }

    /// Returns the columns whose names, or those of whose fields, identify other values in `other`, which is
    /// another version of the table.
    pub fn list_replaced_columns(&self, other: &Self) -> Vec<String> {
        let [own_ids, other_ids] = [self, other].map(|it| it.format.map_field_ids());
        let is_replaced =
            |(path, id): &(Vec<String>, u64)| other_ids.get(path).is_some_and(|it| it != id);
        own_ids.into_iter().filter(is_replaced).map(|(mut path, _)| path.swap_remove(0)).collect()
    }

    /// Returns the same snapshot for a user with a policy. Unless all rows are visible, its statistics are
    /// independent of a query's conditions, and have no bounds.
    pub fn with_row_visibility(self, row_visibility: RowVisibility) -> Self {
        Self { row_visibility, ..self }
    }

    pub(crate) fn has_hidden_rows(&self) -> bool {
        self.row_visibility != RowVisibility::All
    }

    /// Removes from the pruned `scan` all that would tell the planner which files were pruned.
    async fn conceal_pruning(
        &self,
        session: &dyn Session,
        mut scan: TableScanExec,
    ) -> Result<TableScanExec, DataFusionError> {
        let schema = scan.schema();
        // Without a task, the other inputs of the scan's stage would not run, and so raise no error.
        // No row of this split passes the query's conditions.
        if scan.get_splits().is_empty() {
            let mut filters = ScanFilters::new(session, &[], &schema, false)?;
            filters.row_predicate = scan.get_predicate().cloned();
            let mut plan = ScanPlan::new(self.create_spec(schema.clone()), filters, Some(1));
            // A hidden partition that cannot be read must not fail the query.
            if let Err(error) = self.format.plan_scan(&mut plan).await
                && !matches!(
                    error.kind,
                    ErrorKind::Corrupt
                        | ErrorKind::MissingFile
                        | ErrorKind::Unsupported
                        | ErrorKind::LimitExceeded
                )
            {
                return Err(DataFusionError::External(Box::new(error)));
            }
            plan.splits.truncate(1);
            scan = plan.build();
        }
        let statistics = create_coarse_statistics(schema, self.format.estimate_statistics());
        Ok(scan.with_statistics(statistics).with_table_file_count(self.count_files()))
    }

    fn create_spec(&self, schema: SchemaRef) -> ScanSpec {
        ScanSpec { row_visibility: self.row_visibility, ..ScanSpec::new(&self.name, schema) }
    }

    /// Returns the same snapshot with [`shoal_sql::ROW_IDENTITY_COLUMNS`], if it is an Iceberg table's.
    pub fn with_row_identities(&self) -> Option<Self> {
        let mut snapshot = self.find_format::<PinnedSnapshot>()?.clone();
        snapshot.add_row_identities();
        Some(Self { format: Arc::new(snapshot), ..self.clone() })
    }

    /// Returns the URL and the partition spec of each manifest that has one of the data files at `urls`.
    pub async fn find_manifests(
        &self,
        urls: &std::collections::HashSet<&str>,
    ) -> shoal_core::Result<Vec<(String, i32)>> {
        match self.find_format::<PinnedSnapshot>() {
            Some(snapshot) => snapshot.find_manifests(urls).await,
            None => Ok(Vec::new()),
        }
    }

    /// Returns the same snapshot with scans that skip the files in which `context` knows a value to be absent.
    pub fn with_scan_context(self, context: &Arc<ScanContext>) -> Self {
        Self { scan_context: Arc::downgrade(context), ..self }
    }

    /// Returns the same snapshot with scans that skip the files in which no row passes `filter`.
    pub(crate) fn with_file_filter(&self, filter: &Expr) -> Self {
        let mut table = self.clone();
        table.file_filters.extend(split_conjunction(filter).into_iter().cloned());
        table
    }

    pub(crate) fn count_files(&self) -> Option<u64> {
        self.format.count_files()
    }

    /// Returns whether the column `name` holds times, or is the source of a partition field.
    pub(crate) fn may_be_ordered_by(&self, name: &str) -> bool {
        (self.schema().field_with_name(name)).is_ok_and(|it| {
            is_time(it.data_type())
                || get_field_id(it).is_some_and(|id| self.format.is_partitioned_by(id))
        })
    }

    /// Returns the same snapshot with scans that skip no manifest, file, row group or page.
    ///
    /// It is the reference in tests of pruning: a query must return the same rows from both.
    pub fn without_pruning(&self) -> Self {
        Self { is_pruning_enabled: false, ..self.clone() }
    }
}

#[async_trait]
impl TableProvider for Table {
    fn schema(&self) -> SchemaRef {
        self.format.get_schema().clone()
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
        let statistics = self.format.estimate_statistics();
        match self.has_hidden_rows() {
            true => Some(create_coarse_statistics(self.schema(), statistics)),
            false => statistics,
        }
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>, DataFusionError> {
        let started_at = Instant::now();
        let output_schema = match projection {
            Some(indexes) => Arc::new(self.schema().project(indexes)?),
            None => self.schema(),
        };
        let (filters, limit) =
            if self.is_pruning_enabled { (filters, limit) } else { (&[][..], None) };
        let is_exact = self.format.has_exact_partitions();
        let compile =
            |filters: &[Expr]| ScanFilters::new(session, filters, &output_schema, is_exact);
        let mut compiled = compile(filters)?;
        // The keys of cached results have the row predicate, so it must not depend on another table's rows.
        if !self.file_filters.is_empty()
            && self.is_pruning_enabled
            && let Ok(for_files) = compile(&[filters, &self.file_filters].concat())
        {
            compiled = ScanFilters { row_predicate: compiled.row_predicate, ..for_files };
        }
        // It prunes rows that the plan's filters would pass on, and that could raise an error.
        compiled.extreme_rows.take_if(|_| self.has_hidden_rows());
        let mut plan = ScanPlan::new(self.create_spec(output_schema), compiled, limit);
        let outcome = self.format.plan_scan(&mut plan).await;
        outcome.map_err(|error| DataFusionError::External(Box::new(error)))?;
        let mut scan = match self.scan_context.upgrade() {
            Some(context) => plan.build().skip_absent_values(&context),
            None => plan.build(),
        };
        if self.has_hidden_rows() {
            scan = self.conceal_pruning(session, scan).await?;
        } else if let Some(bytes) = estimate_long_value_bytes(&self.schema(), scan.get_splits()) {
            scan = scan.with_long_value_bytes(bytes);
        }
        metrics::counter!("shoal_catalog_scans_total").increment(1);
        metrics::counter!("shoal_catalog_scan_planning_microseconds_total")
            .increment(started_at.elapsed().as_micros() as u64);
        Ok(Arc::new(scan))
    }
}

impl std::fmt::Debug for Table {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut fields = formatter.debug_struct("Table");
        fields.field("name", &self.name).field("snapshot_id", &self.get_snapshot_id()).finish()
    }
}

/// Fails if the optimised `plan` uses a field of a [`Table`] that cannot be read. A scan alone cannot
/// decide that, because it is given only whole columns.
pub fn check_field_uses(plan: &LogicalPlan) -> shoal_core::Result<()> {
    let outcome = plan.apply_with_subqueries(|operator| {
        if let LogicalPlan::TableScan(scan) = operator
            && let Ok(provider) = source_as_provider(&scan.source)
            && let Some(directory) =
                provider.downcast_ref().and_then(Table::find_format::<Directory>)
        {
            (directory.check_conflicts(scan.projected_schema.as_arrow(), plan))
                .map_err(|error| DataFusionError::External(Box::new(error)))?;
        }
        Ok(TreeNodeRecursion::Continue)
    });
    outcome.map(drop).map_err(convert_error)
}
