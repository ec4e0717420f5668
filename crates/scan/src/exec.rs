//! The leaf operator of every plan that reads a table.

use std::fmt;
use std::sync::Arc;

use arrow::array::Array;
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use bytesize::ByteSize;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Statistics};
use datafusion::error::Result as DataFusionResult;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr, conjunction_opt};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use futures::{Stream, TryStreamExt};
use shoal_core::Result;
use shoal_core::TestSwitch;

use crate::loader::{Loader, SharedScan};
use crate::stream::{create_batch_stream, create_segment_stream};
use crate::value_lookup::ValueCondition;
use crate::{
    Constant, ReadCounter, RowVisibility, ScanContext, ScanSpec, Segment, SortBound, Split,
    get_field_id,
};

/// The assumed decoded size of a string or binary value.
const VARIABLE_WIDTH_BYTES: u64 = 24;
/// The assumed decoded size of a struct, list or map.
const NESTED_WIDTH_BYTES: u64 = 64;

/// Reads a list of splits, in order, as one partition.
///
/// Executing it needs an `Arc<ScanContext>` among the extensions of the `SessionConfig`.
#[derive(Clone)]
pub struct TableScanExec {
    loader: Loader,
    properties: Arc<PlanProperties>,
    /// `None` once the splits were replaced.
    statistics: Option<Arc<Statistics>>,
    row_width_bytes: u64,
    /// See [`Self::with_long_value_bytes`].
    long_value_bytes: u32,
    /// The number of data files in the table. Only the node that planned the scan knows it.
    table_file_count: Option<u64>,
    fragment_key: Option<u128>,
    /// See [`Self::into_indexed`].
    pub(crate) is_indexed: bool,
}

impl TableScanExec {
    /// Creates a scan.
    ///
    /// `predicate` refers to the columns of `spec.schema`. It is used only to skip data, so the
    /// output may have rows that fail it. `statistics` describes the output for `splits`.
    pub fn new(
        spec: Arc<ScanSpec>,
        predicate: Option<Arc<dyn PhysicalExpr>>,
        splits: Vec<Split>,
        statistics: Statistics,
    ) -> Self {
        // The scan relies on its executor to yield, so it needs no `CooperativeExec` above it.
        let properties = PlanProperties::new(
            EquivalenceProperties::new(spec.schema.clone()),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        )
        .with_scheduling_type(SchedulingType::Cooperative);
        let widths = spec.schema.fields().iter().map(|field| estimate_width(field.data_type()));
        Self {
            row_width_bytes: widths.sum::<u64>().max(1),
            loader: Loader::new(Arc::new(SharedScan::new(spec, predicate)), splits),
            properties: Arc::new(properties),
            statistics: Some(Arc::new(statistics)),
            long_value_bytes: 0,
            table_file_count: None,
            fragment_key: None,
            is_indexed: false,
        }
    }

    /// Returns the columns that the scan produces and the rules that resolve them.
    pub fn get_spec(&self) -> &Arc<ScanSpec> {
        &self.loader.scan.spec
    }

    /// Returns whether a policy hides some of the rows or values that the files' statistics describe.
    pub fn has_hidden_rows(&self) -> bool {
        self.get_spec().row_visibility != RowVisibility::All
    }

    /// Returns the predicate by which the scan skips data.
    pub fn get_predicate(&self) -> Option<&Arc<dyn PhysicalExpr>> {
        self.loader.scan.predicate.as_ref()
    }

    /// Returns the splits that the scan reads.
    pub fn get_splits(&self) -> &[Split] {
        &self.loader.splits
    }

    /// Estimates the decoded size of the scan's columns in `split`.
    pub fn estimate_cost_bytes(&self, split: &Split) -> u64 {
        split.row_count.saturating_mul(self.row_width_bytes)
    }

    /// Returns [`Self::estimate_cost_bytes`] of all splits.
    pub fn estimate_total_bytes(&self) -> u64 {
        self.get_splits().iter().map(|it| self.estimate_cost_bytes(it)).fold(0, u64::saturating_add)
    }

    /// Records the decoded size of a value of variable length, if the sizes of the files imply long ones.
    /// Only the node that planned the scan knows it.
    pub fn with_long_value_bytes(self, long_value_bytes: u32) -> Self {
        Self { long_value_bytes, ..self }
    }

    /// Returns the result of [`Self::with_long_value_bytes`] for each column to which it applies, or else 0.
    pub fn list_long_value_bytes(&self) -> impl Iterator<Item = u64> {
        self.get_spec().schema.fields().iter().map(|field| {
            u64::from(self.long_value_bytes) * u64::from(has_variable_width(field.data_type()))
        })
    }

    /// Records the number of data files in the table, for [`Self::describe_files`].
    pub fn with_table_file_count(self, table_file_count: Option<u64>) -> Self {
        Self { table_file_count, ..self }
    }

    /// Returns the value of [`Self::with_table_file_count`].
    pub fn get_table_file_count(&self) -> Option<u64> {
        self.table_file_count
    }

    /// Returns this scan with other estimates of its output.
    pub fn with_statistics(self, statistics: Statistics) -> Self {
        Self { statistics: Some(Arc::new(statistics)), ..self }
    }

    /// Returns the number of files that the scan's splits are parts of.
    pub fn count_files(&self) -> usize {
        self.get_splits().chunk_by(|left, right| left.url == right.url).count()
    }

    /// Returns how much of its table the scan reads, for `EXPLAIN`.
    pub fn describe_files(&self) -> Option<String> {
        let table_file_count = self.table_file_count?;
        let file_count = self.count_files();
        let size = ByteSize(self.estimate_total_bytes());
        Some(format!("files={file_count} of {table_file_count}, scan_size={size}"))
    }

    /// Makes this scan, and those that are derived from it, add what they read to `counter`.
    pub fn with_read_counter(mut self, counter: ReadCounter) -> Self {
        self.loader.read_counter = Some(counter);
        self
    }

    /// Returns this scan for a top-N whose first key is the column at `column_index`. It yields rows in
    /// any order, and may skip those that [`Self::get_sort_bound`] excludes. It must be read only once.
    pub fn with_sort_key(&self, column_index: usize, options: SortOptions) -> Self {
        let mut scan = self.clone();
        // The bounds of hidden rows would decide the order of ties, and which rows raise errors.
        if self.has_hidden_rows() {
            return scan;
        }
        scan.loader.sort_bound =
            SortBound::new(self.get_spec(), column_index, options).map(Arc::new);
        scan.loader.sort_row_groups();
        scan
    }

    /// Returns the bound of a result of [`Self::with_sort_key`], if the key's type allows one.
    pub fn get_sort_bound(&self) -> Option<&SortBound> {
        self.loader.sort_bound.as_deref()
    }

    /// Returns a scan of the same splits by another `spec`, whose columns have the same indices.
    pub(crate) fn with_spec(&self, spec: ScanSpec) -> Self {
        let (predicate, splits) = (self.get_predicate().cloned(), self.get_splits().to_vec());
        let statistics = Statistics::new_unknown(&spec.schema);
        Self {
            is_indexed: self.is_indexed,
            ..Self::new(Arc::new(spec), predicate, splits, statistics)
        }
    }

    /// Returns the same scan over `splits`.
    ///
    /// The two share the compiled predicate and the resolved file schemas, so this is much cheaper
    /// than [`Self::new`] for each task batch.
    pub fn with_splits(&self, splits: Vec<Split>) -> Self {
        Self {
            loader: self.loader.restart(self.loader.scan.clone(), splits),
            properties: self.properties.clone(),
            statistics: self.statistics.clone().filter(|_| TestSwitch::CheckClaims.is_enabled()),
            row_width_bytes: self.row_width_bytes,
            long_value_bytes: self.long_value_bytes,
            table_file_count: self.table_file_count,
            fragment_key: self.fragment_key,
            is_indexed: self.is_indexed,
        }
    }

    /// Like [`Self::with_splits`], for some of this scan's splits. It keeps the statistics, as estimates.
    pub(crate) fn with_fewer_splits(&self, splits: Vec<Split>) -> Self {
        let row_count =
            Precision::Inexact(splits.iter().map(|split| split.row_count as usize).sum());
        let statistics =
            self.statistics.as_deref().map(|it| it.clone().to_inexact().with_num_rows(row_count));
        Self { statistics: statistics.map(Arc::new), ..self.with_splits(splits) }
    }

    /// Returns a scan that may also skip the rows in which the column at `column_index` has none of
    /// `values`. NULL equals nothing. Whatever this scan has prefetched is not kept.
    pub fn with_key_values(&self, column_index: usize, values: &dyn Array) -> Self {
        let scan = self.get_shared_scan();
        match ValueCondition::new(&scan.spec, column_index, values) {
            Some(condition) => self.with_shared_scan(scan.with_value_condition(condition)),
            None => self.clone(),
        }
    }

    /// Like [`Self::with_key_values`], for the rows that fail one of `conditions`.
    pub fn with_conditions(&self, conditions: Vec<Arc<dyn PhysicalExpr>>) -> Self {
        match conjunction_opt(conditions) {
            Some(it) => self.with_shared_scan(self.get_shared_scan().with_condition(it)),
            None => self.clone(),
        }
    }

    /// Returns whether the partition values of `split` are within the ranges of the predicate.
    pub fn may_match_partition(&self, split: &Split) -> bool {
        self.get_shared_scan().get_predicate_ranges().iter().all(|range| {
            let field = self.get_spec().schema.field(range.column_index);
            let is_comparable =
                field.data_type().is_integer() || *field.data_type() == DataType::Date32;
            match split.constants.iter().find(|(id, _)| Some(*id) == get_field_id(field)) {
                Some(&(_, Constant::Integer(value))) if is_comparable => {
                    range.bounds.contains(&value.into())
                }
                _ => true,
            }
        })
    }

    /// Returns the key of the scan's fragment, if [`Self::plan_reuse`] found that it recurs.
    pub fn get_fragment_key(&self) -> Option<u128> {
        self.fragment_key
    }

    /// Returns this scan with another result of [`Self::get_fragment_key`].
    pub fn with_fragment_key(&self, fragment_key: Option<u128>) -> Self {
        Self { fragment_key, ..self.clone() }
    }

    pub(crate) fn get_shared_scan(&self) -> &SharedScan {
        &self.loader.scan
    }

    /// Returns a scan of the same columns and splits.
    pub(crate) fn with_shared_scan(&self, scan: SharedScan) -> Self {
        Self {
            loader: self.loader.restart(Arc::new(scan), self.get_splits().to_vec()),
            ..self.clone()
        }
    }

    /// Returns this scan with its footers and column chunks in memory, up to a fixed limit.
    ///
    /// Execution loads whatever exceeds the limit. If everything is cached, the future is ready on
    /// its first poll.
    pub async fn prefetch(&self, context: &Arc<ScanContext>) -> Result<Self> {
        let mut scan = self.clone();
        if !self.is_indexed && !self.get_spec().is_opaque {
            scan.loader.read_ahead(context).await?;
        }
        Ok(scan)
    }

    /// Returns the scan's rows without converting them to Arrow. Deletes have been applied, but rows
    /// that fail the predicate may remain.
    pub fn read_segments(
        &self,
        context: Arc<ScanContext>,
    ) -> impl Stream<Item = Result<Segment>> + use<> {
        create_segment_stream(context, self.loader.clone())
    }
}

/// Returns whether the values of `data_type` can have any size.
pub fn has_variable_width(data_type: &DataType) -> bool {
    !data_type.is_primitive()
        && !matches!(data_type, DataType::Boolean | DataType::FixedSizeBinary(_) | DataType::Null)
}

fn estimate_width(data_type: &DataType) -> u64 {
    match data_type {
        DataType::Boolean => 1,
        DataType::FixedSizeBinary(size) => *size as u64,
        _ if data_type.is_nested() => NESTED_WIDTH_BYTES,
        _ => data_type.primitive_width().map_or(VARIABLE_WIDTH_BYTES, |width| width as u64),
    }
}

impl fmt::Debug for TableScanExec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, formatter)
    }
}

impl DisplayAs for TableScanExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ScanSpec { table_name, schema, .. } = &**self.get_spec();
        let names: Vec<&str> = schema.fields().iter().map(|field| field.name().as_str()).collect();
        let (columns, split_count) = (names.join(", "), self.get_splits().len());
        write!(formatter, "TableScanExec: table={table_name}, ")?;
        write!(formatter, "columns=[{columns}], splits={split_count}")?;
        if let Some(files) = self.describe_files().filter(|_| split_count > 0) {
            write!(formatter, ", {files}")?;
        }
        formatter.write_str(if self.is_indexed { ", by join index" } else { "" })?;
        match self.get_predicate() {
            Some(predicate) => write!(formatter, ", predicate={predicate}"),
            None => Ok(()),
        }
    }
}

impl ExecutionPlan for TableScanExec {
    fn name(&self) -> &str {
        "TableScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> DataFusionResult<TreeNodeRecursion>,
    ) -> DataFusionResult<TreeNodeRecursion> {
        self.get_predicate().map_or(Ok(TreeNodeRecursion::Continue), visit)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(
        &self,
        _: usize,
        task: Arc<TaskContext>,
    ) -> DataFusionResult<SendableRecordBatchStream> {
        let (context, config) = (ScanContext::find(&task)?, task.session_config());
        let batches = create_batch_stream(context, self.loader.clone(), config.batch_size())
            .map_err(|error| DataFusionError::External(Box::new(error)));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> DataFusionResult<Arc<Statistics>> {
        Ok(self.statistics.clone().unwrap_or_else(|| {
            let row_count = self.get_splits().iter().map(|split| split.row_count as usize).sum();
            let statistics = Statistics::new_unknown(&self.schema());
            Arc::new(statistics.with_num_rows(Precision::Inexact(row_count)))
        }))
    }
}
