//! Writes Parquet files and scans them.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::{DataFusionError, ScalarValue, Statistics};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, col, lit};
use datafusion::physical_plan::{ExecutionPlan, common};
use datafusion::prelude::SessionConfig;
use futures::executor::block_on;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};
use shoal_core::{Error, Result};
use shoal_scan::{DiskCache, ScanContext, ScanSpec, Split, TableScanExec};
use shoal_storage::Storage;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

pub(crate) type Predicate = Arc<dyn PhysicalExpr>;

/// A scan context and a directory. Scans run outside the Tokio runtime, as on a compute thread.
pub(crate) struct Fixture {
    pub(crate) context: Arc<ScanContext>,
    pub(crate) task: Arc<TaskContext>,
    metrics: PrometheusHandle,
    directory: TempDir,
    file_count: AtomicUsize,
    _runtime: Runtime,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        Self::with_cache_bytes(256 << 20)
    }

    pub(crate) fn with_cache_bytes(cache_bytes: u64) -> Self {
        Self::with_caches(cache_bytes, None)
    }

    pub(crate) fn with_caches(cache_bytes: u64, disk_directory: Option<&Path>) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let storage = Storage::new(runtime.handle().clone());
        let recorder = PrometheusBuilder::new().build_recorder();
        let disk_cache = disk_directory.map(|path| DiskCache::open(path, 128 << 20, 0).unwrap());
        let create_context =
            || Arc::new(ScanContext::new(storage, cache_bytes).with_disk_cache(disk_cache));
        let context = metrics::with_local_recorder(&recorder, create_context);
        let config = SessionConfig::new().with_extension(context.clone());
        let task = Arc::new(TaskContext::default().with_session_config(config));
        let directory = TempDir::new().unwrap();
        Self {
            context,
            task,
            metrics: recorder.handle(),
            directory,
            file_count: 0.into(),
            _runtime: runtime,
        }
    }

    pub(crate) fn write_file(&self, batch: &RecordBatch) -> Split {
        self.write_file_with(batch, WriterProperties::builder())
    }

    pub(crate) fn write_row_groups(&self, batch: &RecordBatch, row_count: usize) -> Split {
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(row_count));
        self.write_file_with(batch, properties.set_dictionary_enabled(false))
    }

    pub(crate) fn write_file_with(
        &self,
        batch: &RecordBatch,
        properties: WriterPropertiesBuilder,
    ) -> Split {
        let file_count = self.file_count.fetch_add(1, Relaxed);
        let path = self.directory.path().join(format!("{file_count}.parquet"));
        let (file, properties) = (File::create(&path).unwrap(), Some(properties.build()));
        let mut writer = ArrowWriter::try_new(file, batch.schema(), properties).unwrap();
        writer.write(batch).unwrap();
        writer.close().unwrap();
        create_split(&path)
    }

    /// Returns the rows of `splits`, with a prefetch.
    pub(crate) fn read_splits(&self, spec: &ScanSpec, splits: &[Split]) -> Result<RecordBatch> {
        self.execute_scan(&self.prefetch_scan(&create_scan(spec, None, splits))?)
    }

    pub(crate) fn prefetch_scan(&self, scan: &TableScanExec) -> Result<TableScanExec> {
        block_on(scan.prefetch(&self.context))
    }

    pub(crate) fn execute_scan(&self, scan: &TableScanExec) -> Result<RecordBatch> {
        match block_on(common::collect(scan.execute(0, self.task.clone()).unwrap())) {
            Ok(batches) => Ok(concat_batches(&scan.schema(), &batches).unwrap()),
            Err(DataFusionError::External(error)) => Err(*error.downcast::<Error>().unwrap()),
            Err(error) => panic!("unclassified error: {error}"),
        }
    }

    /// Asserts that `predicate` selects the same rows from a pruned scan of `splits` as from
    /// `all_rows`, and returns the row count of the row groups that it read.
    pub(crate) fn check_pruning(
        &self,
        splits: &[Split],
        all_rows: &RecordBatch,
        predicate: &Predicate,
    ) -> usize {
        let spec = ScanSpec::new("test", all_rows.schema());
        let earlier_row_count = self.get_counter("rows_total");
        let pruned = self.execute_scan(&create_scan(&spec, Some(predicate), splits)).unwrap();
        let filter_rows = |batch: &RecordBatch| {
            let mask = predicate.evaluate(batch).unwrap().into_array(batch.num_rows()).unwrap();
            filter_record_batch(batch, mask.as_boolean()).unwrap()
        };
        assert_eq!(filter_rows(&pruned), filter_rows(all_rows), "{predicate} on {}", splits[0].url);
        (self.get_counter("rows_total") - earlier_row_count) as usize
    }

    /// Returns the value of the series `shoal_scan_<name>`.
    pub(crate) fn get_counter(&self, name: &str) -> u64 {
        let (text, prefix) = (self.metrics.render(), format!("shoal_scan_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }
}

pub(crate) fn create_split(path: &Path) -> Split {
    Split::new(path.to_str().unwrap(), fs::metadata(path).unwrap().len(), 0)
}

pub(crate) fn create_scan(
    spec: &ScanSpec,
    predicate: Option<&Predicate>,
    splits: &[Split],
) -> TableScanExec {
    let statistics = Statistics::new_unknown(&spec.schema);
    TableScanExec::new(Arc::new(spec.clone()), predicate.cloned(), splits.to_vec(), statistics)
}

pub(crate) fn create_spec(fields: impl IntoIterator<Item = Field>) -> ScanSpec {
    ScanSpec::new("test", Arc::new(Schema::new(Vec::from_iter(fields))))
}

pub(crate) fn create_field(id: i32, name: &str, data_type: DataType) -> Field {
    Field::new(name, data_type, true).with_metadata([(PARQUET_FIELD_ID_META_KEY, id.to_string())])
}

/// Creates a batch whose columns have the IDs 1, 2, ... and the names `c1`, `c2`, ...
pub(crate) fn create_batch(columns: Vec<ArrayRef>) -> RecordBatch {
    let fields = columns
        .iter()
        .zip(1..)
        .map(|(column, id)| create_field(id, &format!("c{id}"), column.data_type().clone()));
    RecordBatch::try_new(create_spec(fields).schema, columns).unwrap()
}

/// Creates a batch in which each column holds the row numbers, and the spec that reads it.
pub(crate) fn create_sequence(row_count: i64, column_count: usize) -> (RecordBatch, ScanSpec) {
    let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..row_count));
    let batch = create_batch(vec![column; column_count]);
    let spec = ScanSpec::new("test", batch.schema());
    (batch, spec)
}

pub(crate) fn create_comparison(
    schema: &Schema,
    name: &str,
    operator: Operator,
    value: impl Into<ScalarValue>,
) -> Predicate {
    Arc::new(BinaryExpr::new(col(name, schema).unwrap(), operator, lit(value.into())))
}

/// Returns each row as its values separated by `|`.
pub(crate) fn format_rows(batch: &RecordBatch) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let create_formatter = |column| ArrayFormatter::try_new(column, &options).unwrap();
    let columns: Vec<_> = batch.columns().iter().map(AsRef::as_ref).map(create_formatter).collect();
    let format_row =
        |row| Vec::from_iter(columns.iter().map(|c| c.value(row).to_string())).join("|");
    (0..batch.num_rows()).map(format_row).collect()
}
