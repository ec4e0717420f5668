//! Executes the operators of a write at a worker.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc::writer::StreamWriter;
use datafusion::common::Result as DataFusionResult;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::{FutureExt, StreamExt, TryStreamExt};
use shoal_commit::{WritePlan, commit_files};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::SavedResult;
use shoal_planner::{BatchStream, WriteOperator, WritePhase, WriteRunner};
use shoal_sql::{COMMAND_METADATA_KEY, convert_error};
use xxhash_rust::xxh3::xxh3_64;

use crate::data_files::{DataFileWriter, RowShaper};
use crate::partitions::wrap_error;
use crate::temporary::{read_saved_rows, shape_rows};
use crate::written_files::DataFile;
use crate::{Writer, report_encoding_error};

/// Returns the columns of a write's result.
pub fn create_result_schema(command: &str) -> SchemaRef {
    let metadata = [(COMMAND_METADATA_KEY.to_owned(), command.to_owned())];
    Arc::new(Schema::new(vec![Field::new("rows", DataType::Int64, false).with_metadata(metadata)]))
}

pub(crate) fn create_saved_result(command: &str, row_count: i64) -> Result<SavedResult> {
    let encode = || {
        let batch = RecordBatch::try_new(
            create_result_schema(command),
            vec![Arc::new(Int64Array::from(vec![row_count]))],
        )?;
        let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
        writer.write(&batch)?;
        writer.into_inner()
    };
    Ok(SavedResult {
        row_count: 1,
        files: Vec::new(),
        inline: encode().map_err(report_encoding_error)?.into(),
    })
}

pub(crate) fn count_affected_rows(files: &[DataFile]) -> i64 {
    files.iter().map(|it| it.affected_row_count).sum()
}

impl Writer {
    /// Returns what an executor needs in order to run writes.
    pub fn create_runner(self: Arc<Self>) -> WriteRunner {
        WriteRunner(Box::new(move |operator, input, schema, context| {
            self.clone().run_operator(operator, input, schema, context).map_err(wrap_error)
        }))
    }

    fn run_operator(
        self: Arc<Self>,
        operator: &WriteOperator,
        input: BatchStream,
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let decode_plan =
            || serde_json::from_slice::<WritePlan>(&operator.plan).map_err(report_encoding_error);
        let column = match operator.phase {
            WritePhase::ShapeRows => return shape_rows(&operator.plan, input, schema),
            WritePhase::ReadSavedRows => {
                return read_saved_rows(self, &operator.plan, input, schema);
            }
            WritePhase::HashPartitions => return hash_partitions(decode_plan()?, input, schema),
            // A driver grants these to no such node. The error is transient, so the task moves.
            WritePhase::WriteFiles | WritePhase::Commit if !self.allows_writes => {
                let message = "a node without --allow-writes cannot run the task of a write";
                return Err(Error::new(ErrorKind::Unavailable, message));
            }
            WritePhase::WriteFiles => self.write_files(decode_plan()?, input, context).boxed(),
            WritePhase::Commit => self.commit_input(decode_plan()?, input, context).boxed(),
        };
        let create_batch =
            |column: DataFusionResult<ArrayRef>| Ok(RecordBatch::try_new(schema, vec![column?])?);
        Ok(column.map(create_batch).into_stream().boxed())
    }

    async fn write_files(
        self: Arc<Self>,
        plan: WritePlan,
        mut input: BatchStream,
        context: Arc<TaskContext>,
    ) -> DataFusionResult<ArrayRef> {
        let mut files = Vec::new();
        if let Some(layout) = &plan.layout {
            let reservation = MemoryConsumer::new("WriteExec")
                .with_can_spill(true)
                .register(context.memory_pool());
            self.check_mounts(&plan).await.map_err(wrap_error)?;
            let storage = self.authorize_write(&plan).await.map_err(wrap_error)?;
            let mut writer =
                DataFileWriter::new(layout, storage, self.upload_runtime.clone(), reservation)
                    .map_err(wrap_error)?;
            while let Some(batch) = input.try_next().await? {
                writer.write_batch(&batch).await.map_err(wrap_error)?;
            }
            files = writer.finish_files().await.map_err(wrap_error)?;
        }
        let files = files.iter().map(postcard::to_stdvec).collect::<Result<Vec<_>, _>>();
        Ok(Arc::new(BinaryArray::from_iter_values(
            files.map_err(|it| wrap_error(report_encoding_error(it)))?,
        )))
    }

    async fn commit_input(
        self: Arc<Self>,
        plan: WritePlan,
        input: BatchStream,
        context: Arc<TaskContext>,
    ) -> DataFusionResult<ArrayRef> {
        let batches: Vec<RecordBatch> = input.try_collect().await?;
        let commit = async {
            let query_id = context
                .session_config()
                .get_extension::<QueryId>()
                .ok_or_else(|| Error::internal("a write has no query"))?;
            let mut files = Vec::new();
            for batch in batches {
                let column = arrow::compute::cast(batch.column(0), &DataType::Binary)
                    .map_err(|it| convert_error(it.into()))?;
                for file in column.as_binary::<i32>().iter().flatten() {
                    files.push(postcard::from_bytes(file).map_err(report_encoding_error)?);
                }
            }
            self.check_mounts(&plan).await?;
            // It continues when its attempt is aborted, because only this node learns the catalog's reply.
            let registration = self.running_commits.subscribe();
            let runtime = self.storage.get_runtime().clone();
            runtime
                .spawn(async move {
                    let _registration = registration;
                    commit_files(&*self, *query_id, plan, files).await
                })
                .await
                .map_err(report_encoding_error)?
                .map(|write| count_affected_rows(&write.files))
        };
        Ok(Arc::new(Int64Array::from(vec![commit.await.map_err(wrap_error)?])))
    }
}

/// All changes of one data file meet in one task, which so notices a row that is changed twice.
fn hash_partitions(plan: WritePlan, input: BatchStream, schema: SchemaRef) -> Result<BatchStream> {
    let layout = plan.layout.ok_or_else(|| Error::internal("partitions need a layout"))?;
    let shaper = RowShaper::new(&layout)?;
    let compute_hashes = move |batch: &RecordBatch| -> Result<Vec<u64>> {
        if layout.row_changes.is_some() {
            let new_row_hash = rand::random();
            return Ok(batch
                .column(0)
                .as_string_view()
                .iter()
                .map(|url| url.map_or(new_row_hash, |it| xxh3_64(it.as_bytes())))
                .collect());
        }
        let rows =
            shaper.shape_batch(batch, layout.clauses[0].sources.as_deref().unwrap_or_default())?;
        Ok(shaper
            .partitioner
            .compute_partitions(&rows)?
            .1
            .iter()
            .map(|key| xxh3_64(key.data()))
            .collect())
    };
    let add_hashes = move |batch: DataFusionResult<RecordBatch>| {
        let batch = batch?;
        let hashes = Int64Array::from_iter_values(
            compute_hashes(&batch).map_err(wrap_error)?.into_iter().map(|it| it as i64),
        );
        Ok(RecordBatch::try_new(
            schema.clone(),
            [batch.columns(), &[Arc::new(hashes) as ArrayRef]].concat(),
        )?)
    };
    Ok(input.map(add_hashes).boxed())
}
