//! Executes the operators of a write at a worker.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::datatypes::{DataType, Field, Int32Type, Schema, SchemaRef};
use arrow::ipc::writer::StreamWriter;
use datafusion::common::Result as DataFusionResult;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use shoal_commit::{CommittedWrite, WritePlan, commit_files};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_ledger::SavedResult;
use shoal_planner::{BatchStream, WriteOperator, WritePhase, WriteRunner};
use shoal_sql::COMMAND_METADATA_KEY;
use xxhash_rust::xxh3::xxh3_64;

use crate::data_files::{DataFileWriter, RowShaper};
use crate::partition_order::write_files;
use crate::partitions::wrap_error;
use crate::temporary::{log_changes, read_saved_rows, shape_rows};
use crate::written_files::DataFile;
use crate::{Writer, report_encoding_error};

/// A batch of the output of [`WritePhase::WriteFiles`] describes up to this many files.
const FILE_BATCH_SIZE: usize = 64;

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

pub(crate) fn count_committed_rows(write: &CommittedWrite<DataFile>) -> i64 {
    write.staged_row_count + count_affected_rows(&write.files)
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
        let columns = match operator.phase {
            WritePhase::ShapeRows => return shape_rows(&operator.plan, input, schema),
            WritePhase::LogChanges => return log_changes(&operator.plan, input, schema),
            WritePhase::ReadSavedRows => {
                return read_saved_rows(self, &operator.plan, input, schema);
            }
            WritePhase::HashPartitions => return hash_partitions(decode_plan()?, input, schema),
            // A driver grants these to no such node. The error is transient, so the task moves.
            WritePhase::WriteFiles | WritePhase::Commit if !self.allows_writes => {
                let message = "a node without --allow-writes cannot run the task of a write";
                return Err(Error::new(ErrorKind::Unavailable, message));
            }
            WritePhase::WriteFiles => {
                self.write_input(decode_plan()?, input, context).try_flatten_stream().boxed()
            }
            WritePhase::Commit => {
                self.commit_input(decode_plan()?, input, context).into_stream().boxed()
            }
        };
        let create_batch = move |column: DataFusionResult<ArrayRef>| {
            Ok(RecordBatch::try_new(schema.clone(), vec![column?])?)
        };
        Ok(columns.map(create_batch).boxed())
    }

    async fn write_input(
        self: Arc<Self>,
        plan: WritePlan,
        input: BatchStream,
        context: Arc<TaskContext>,
    ) -> DataFusionResult<BoxStream<'static, DataFusionResult<ArrayRef>>> {
        let Some(layout) = &plan.layout else { return Ok(futures::stream::empty().boxed()) };
        let reservation =
            MemoryConsumer::new("WriteExec").with_can_spill(true).register(context.memory_pool());
        self.check_mounts(&plan).await.map_err(wrap_error)?;
        let storage = self.authorize_write(&plan).await.map_err(wrap_error)?;
        let writer = DataFileWriter::new(layout, storage, self.upload_runtime.clone(), reservation);
        let encode_file = |file: DataFusionResult<DataFile>| {
            postcard::to_stdvec(&file?).map_err(|it| wrap_error(report_encoding_error(it)))
        };
        let files = write_files(writer.map_err(wrap_error)?, input, context)?.map(encode_file);
        let batches = files.try_chunks(FILE_BATCH_SIZE).map_err(|it| it.1);
        Ok(batches.map_ok(|it| Arc::new(BinaryArray::from_iter_values(it)) as ArrayRef).boxed())
    }

    async fn commit_input(
        self: Arc<Self>,
        mut plan: WritePlan,
        input: BatchStream,
        context: Arc<TaskContext>,
    ) -> DataFusionResult<ArrayRef> {
        let reservation =
            MemoryConsumer::new("a commit's list of files").register(context.memory_pool());
        let files = self.collect_files(&mut plan, input, &reservation).await?;
        let commit = async {
            let query_id = context
                .session_config()
                .get_extension::<QueryId>()
                .ok_or_else(|| Error::internal("a write has no query"))?;
            self.check_mounts(&plan).await?;
            // It continues when its attempt is aborted, because only this node learns the catalog's reply.
            let registration = self.running_commits.subscribe();
            let runtime = self.storage.get_runtime().clone();
            runtime
                .spawn(async move {
                    let _held = (registration, reservation);
                    commit_files(&*self, *query_id, plan, files)
                        .await
                        .map(|it| count_committed_rows(&it))
                })
                .await
                .map_err(report_encoding_error)?
        };
        Ok(Arc::new(Int64Array::from(vec![commit.await.map_err(wrap_error)?])))
    }
}

/// All changes of one data file meet in one task, which so notices a row that is changed twice. So do the
/// inserted rows of one partition.
fn hash_partitions(plan: WritePlan, input: BatchStream, schema: SchemaRef) -> Result<BatchStream> {
    let layout = plan.layout.ok_or_else(|| Error::internal("partitions need a layout"))?;
    let shaper = RowShaper::new(&layout)?;
    let is_partitioned = !shaper.partitioner.fields.is_empty();
    let hash_rows = move |batch: &RecordBatch, sources: &[Option<usize>]| -> Result<Vec<u64>> {
        let (_, keys) =
            shaper.partitioner.compute_partitions(&shaper.shape_batch(batch, sources)?)?;
        Ok(keys.iter().map(|key| xxh3_64(key.data())).collect())
    };
    let compute_hashes = move |batch: &RecordBatch| -> Result<Vec<u64>> {
        if layout.row_changes.is_none() {
            return hash_rows(batch, layout.clauses[0].sources.as_deref().unwrap_or_default());
        }
        let (urls, new_row_hash) = (batch.column(0).as_string_view(), rand::random());
        let mut hashes = Vec::from_iter(
            urls.iter().map(|url| url.map_or(new_row_hash, |it| xxh3_64(it.as_bytes()))),
        );
        let clause_indexes = batch.column(2).as_primitive::<Int32Type>().values();
        for (clause, index) in layout.clauses.iter().zip(0..) {
            if let Some(sources) =
                clause.sources.as_ref().filter(|_| is_partitioned && !clause.removes_row)
            {
                let rows = (0..).zip(clause_indexes).filter(|it| *it.1 == index);
                let rows = UInt32Array::from_iter_values(rows.map(|it| it.0));
                let inserted = take_record_batch(batch, &rows).map_err(report_encoding_error)?;
                for (&row, hash) in rows.values().iter().zip(hash_rows(&inserted, sources)?) {
                    hashes[row as usize] = hash;
                }
            }
        }
        Ok(hashes)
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
