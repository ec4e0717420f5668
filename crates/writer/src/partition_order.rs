//! Turns an attempt's input into files. The rows of the partitions for which the writer has no open file are
//! sorted by partition, on disk if necessary, and are written afterwards.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::partition;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_planner::{BatchStream, RowSource, replace_full_sort};
use tokio::sync::Mutex;

use crate::data_files::DataFileWriter;
use crate::partitions::wrap_error;
use crate::written_files::DataFile;

/// Returns the files as they are closed. All are stored once the stream has ended.
pub(crate) fn write_files(
    writer: DataFileWriter,
    input: BatchStream,
    context: Arc<TaskContext>,
) -> Result<BoxStream<'static, Result<DataFile>>> {
    let schema = writer.get_deferred_schema();
    let hash_index = schema.fields().len() - 2;
    let create_key = |index| {
        PhysicalSortExpr::new_default(Arc::new(Column::new(schema.field(index).name(), index)))
    };
    let ordering = [hash_index, hash_index + 1].map(create_key).into();

    let writer = Arc::new(Mutex::new(writer));
    let deferred = stream::try_unfold((writer.clone(), input), async |(writer, mut input)| {
        let Some(batch) = input.try_next().await? else {
            return writer.lock().await.close_files().await.map(|()| None).map_err(wrap_error);
        };
        let batches = writer.lock().await.write_batch(&batch).await.map_err(wrap_error)?;
        Ok(Some((stream::iter(batches).map(Result::Ok), (writer, input))))
    });
    let leaf = RowSource::create_single_use_leaf(deferred.try_flatten().boxed(), schema);
    let sorted = replace_full_sort(Arc::new(SortExec::new(ordering, leaf))).execute(0, context)?;

    let split_batch = move |batch: Result<RecordBatch>| -> Result<_> {
        let batch = batch?;
        let ranges = partition(&batch.columns()[hash_index..=hash_index])?.ranges();
        Ok(stream::iter(ranges).map(move |it| Result::Ok(batch.slice(it.start, it.len()))))
    };
    let runs: BatchStream = sorted.map(split_batch).try_flatten().boxed();
    let files = stream::try_unfold(Some((writer, runs)), async |state| -> Result<_> {
        let Some((writer, mut runs)) = state else { return Ok(None) };
        let (files, state) = match runs.try_next().await? {
            Some(rows) => {
                let files = writer.lock().await.write_deferred_rows(&rows).await;
                (files, Some((writer, runs)))
            }
            None => (writer.lock().await.finish_files().await, None),
        };
        Ok(Some((stream::iter(files.map_err(wrap_error)?).map(Result::Ok), state)))
    });
    Ok(files.try_flatten().boxed())
}
