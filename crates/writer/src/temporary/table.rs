//! Scans saved rows. Each file is a split, so the tasks of a scan read them in parallel.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{AsArray, Int64Array, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::{Result as DataFusionResult, Statistics};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::logical_expr::{Expr, TableType};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, Result};
use shoal_ledger::ResultFile;
use shoal_planner::{BatchStream, PlanRef, WriteOperator, WritePhase};
use shoal_scan::{ScanSpec, Split, TableScanExec};

use super::SavedRows;
use super::saved_rows::decode_stream;
use crate::data_files::shape_columns;
use crate::partitions::wrap_error;
use crate::{Writer, report_encoding_error};

/// The URL of the split that stands for the inline rows. That of a file is its key.
const INLINE_URL: &str = "inline";
const READ_CONCURRENCY: usize = 4;

/// Saved rows as a table.
#[derive(Debug)]
pub struct SavedTable {
    /// Its name in plans.
    pub name: String,
    /// The columns of `rows`.
    pub schema: SchemaRef,
    /// Its rows.
    pub rows: SavedRows,
    /// Whether `schema` has a further, last column with the index of each row.
    pub has_row_indexes: bool,
}

/// The plan of [`WritePhase::ReadSavedRows`].
#[derive(Serialize, Deserialize)]
struct SavedScan {
    files: Vec<ResultFile>,
    inline: Bytes,
    projection: Projection,
}

/// The columns that a scan returns.
#[derive(Serialize, Deserialize)]
struct Projection {
    stored_columns: Vec<usize>,
    /// The output column that has the index of each row.
    index_column: Option<usize>,
}

impl Projection {
    /// `first_row` is the index of the first row of `stream` in its table.
    fn decode_rows(
        &self,
        stream: &Bytes,
        mut first_row: u64,
        schema: &SchemaRef,
    ) -> Result<Vec<RecordBatch>> {
        let Some(index_column) = self.index_column else {
            return decode_stream(stream, Some(&self.stored_columns), schema);
        };
        let mut fields = schema.fields().to_vec();
        fields.remove(index_column);
        let batches =
            decode_stream(stream, Some(&self.stored_columns), &Arc::new(Schema::new(fields)))?;
        let add_indexes = |batch: RecordBatch| {
            let indexes = (first_row as i64..).take(batch.num_rows());
            first_row += batch.num_rows() as u64;
            let mut columns = batch.columns().to_vec();
            columns.insert(index_column, Arc::new(Int64Array::from_iter_values(indexes)));
            RecordBatch::try_new(schema.clone(), columns).map_err(report_encoding_error)
        };
        batches.into_iter().map(add_indexes).collect()
    }
}

impl SavedTable {
    fn plan_scan(&self, mut columns: Vec<usize>) -> Result<PlanRef> {
        let schema = Arc::new(self.schema.project(&columns).map_err(report_encoding_error)?);
        let is_index = |it: &usize| self.has_row_indexes && it + 1 == self.schema.fields().len();
        let index_column = columns.iter().position(is_index);
        columns.retain(|it| !is_index(it));
        let projection = Projection { stored_columns: columns, index_column };
        let SavedRows { files, inline, row_count, .. } = self.rows.clone();
        if files.is_empty() {
            let batches = projection.decode_rows(&inline, 0, &schema)?;
            let source = MemorySourceConfig::try_new_exec(&[batches], schema, None);
            return Ok(source.map_err(report_encoding_error)?);
        }
        let mut splits = Vec::from_iter(
            files.iter().map(|it| Split::new(&*it.key, it.byte_count, it.row_count)),
        );
        if !inline.is_empty() {
            let inline_row_count = row_count - files.iter().map(|it| it.row_count).sum::<u64>();
            splits.push(Split::new(INLINE_URL, inline.len() as u64, inline_row_count));
        }
        let statistics =
            Statistics::new_unknown(&schema).with_num_rows(Precision::Inexact(row_count as usize));
        let spec = ScanSpec { is_opaque: true, ..ScanSpec::new(&self.name, schema.clone()) };
        let scan = Arc::new(TableScanExec::new(spec.into(), None, splits, statistics));
        let plan = postcard::to_stdvec(&SavedScan { files, inline, projection });
        let plan = plan.map_err(report_encoding_error)?.into();
        Ok(WriteOperator::create_row_plan(WritePhase::ReadSavedRows, plan, scan, schema))
    }
}

#[async_trait]
impl TableProvider for SavedTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    fn statistics(&self) -> Option<Statistics> {
        let row_count = Precision::Inexact(self.rows.row_count as usize);
        Some(Statistics::new_unknown(&self.schema).with_num_rows(row_count))
    }

    async fn scan(
        &self,
        _session: &dyn Session,
        projection: Option<&[usize]>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> DataFusionResult<PlanRef> {
        let all_columns = || (0..self.schema.fields().len()).collect();
        self.plan_scan(projection.map_or_else(all_columns, Vec::from)).map_err(wrap_error)
    }
}

/// Returns the rows of the splits whose URLs are in `urls`.
pub(crate) fn read_saved_rows(
    writer: Arc<Writer>,
    plan: &[u8],
    urls: BatchStream,
    schema: SchemaRef,
) -> Result<BatchStream> {
    let SavedScan { files, inline, projection } =
        postcard::from_bytes(plan).map_err(report_encoding_error)?;
    let (mut first_rows, mut inline_first_row) = (HashMap::new(), 0);
    for file in &files {
        first_rows.insert(file.key.clone(), inline_first_row);
        inline_first_row += file.row_count;
    }
    let files: HashMap<_, _> = files.into_iter().map(|it| (it.key.clone(), it)).collect();
    let find_files = move |urls: RecordBatch| {
        let urls = urls.column(0).as_string::<i32>().iter().flatten();
        stream::iter(Vec::from_iter(
            urls.map(|url| DataFusionResult::<_>::Ok(files.get(url).cloned())),
        ))
    };
    let read_file = move |file: Option<ResultFile>| {
        let (ledger, inline) = (writer.ledger.clone(), inline.clone());
        let read = writer.storage.get_runtime().spawn(async move {
            let Some(file) = file else { return Ok((None, inline)) };
            let content = ledger.find_result_file(&file).await?;
            let content = content.ok_or_else(|| report_missing_file(&file))?;
            Ok((Some(file), content))
        });
        async { read.await.map_err(report_encoding_error).flatten().map_err(wrap_error) }
    };
    let decode_file = move |(file, content): (Option<ResultFile>, Bytes)| -> Result<_> {
        let first_row = file.as_ref().map_or(inline_first_row, |it| first_rows[&it.key]);
        let content = file.map_or(Ok(content.clone()), |it| it.decompress_content(content))?;
        Ok(stream::iter(projection.decode_rows(&content, first_row, &schema)?).map(Ok))
    };
    let contents =
        urls.map_ok(find_files).try_flatten().map_ok(read_file).try_buffered(READ_CONCURRENCY);
    Ok(contents.map(move |it| decode_file(it?).map_err(wrap_error)).try_flatten().boxed())
}

fn report_missing_file(file: &ResultFile) -> Error {
    let message = format!(
        "ledger object {} of a temporary table or a saved result is missing, as when its lease was not renewed within --result-retention: create the table or run the query again",
        file.key
    );
    Error::new(ErrorKind::MissingFile, message)
}

/// Runs [`WritePhase::ShapeRows`], whose `plan` has the index in `input` of each column of `schema`.
pub(crate) fn shape_rows(
    plan: &[u8],
    input: BatchStream,
    schema: SchemaRef,
) -> Result<BatchStream> {
    let sources: Vec<Option<usize>> = postcard::from_bytes(plan).map_err(report_encoding_error)?;
    Ok(input.map(move |it| shape_columns(&it?, &sources, &schema).map_err(wrap_error)).boxed())
}
