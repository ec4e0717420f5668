//! The leaf through which a fragment reads another stage.

use std::fmt;
use std::sync::{Arc, Mutex};

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::BatchCoalescer;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::StageInput;
use shoal_vector::VectorBatch;

use super::{BatchStream, OperatorExec, StreamOperator, cast_batch};
use crate::PlanRef;

/// Returns the rows of a producer stage, once the executor has supplied them.
pub struct Exchange {
    input: StageInput,
    rows: Option<RowSource>,
}

/// Slices are combined until they have this size, or a full batch of rows.
pub(super) const MAX_BATCH_BYTES: usize = 8 << 20;

/// Rows that can be read any number of times, as a recursive query does.
#[derive(Clone)]
pub enum RowSource {
    /// The rows are in memory.
    Loaded(Arc<[RecordBatch]>),
    /// The rows are in memory, and are decoded as they are read.
    Coded(Arc<[VectorBatch]>),
    /// The rows are too many for memory. The function starts to read them.
    Streamed(Arc<dyn Fn() -> BatchStream + Send + Sync>),
}

impl RowSource {
    /// Returns a leaf that produces `rows`. It may be executed only once.
    pub fn create_single_use_leaf(rows: BatchStream, schema: SchemaRef) -> PlanRef {
        let rows = Mutex::new(Some(rows));
        let take_rows = move || {
            rows.lock().ok().and_then(|mut it| it.take()).expect("the leaf is executed only once")
        };
        OperatorExec::create_plan(Self::Streamed(Arc::new(take_rows)), Vec::new(), schema)
    }

    /// Returns the rows, copied into batches of at most `batch_size` rows. They arrive as slices of
    /// larger buffers, which joins and sorts would charge to the memory pool at their full size.
    fn read_batches(&self, schema: SchemaRef, mut batch_size: usize) -> BatchStream {
        let slices = match self {
            Self::Streamed(open_stream) => open_stream(),
            Self::Loaded(batches) => {
                batch_size = batch_size.min(batches.iter().map(RecordBatch::num_rows).sum());
                let batches = Arc::clone(batches);
                stream::iter((0..batches.len()).map(move |index| Ok(batches[index].clone())))
                    .boxed()
            }
            Self::Coded(parts) => {
                batch_size = batch_size.min(parts.iter().map(VectorBatch::get_row_count).sum());
                let parts = Arc::clone(parts);
                let parts = (0..parts.len()).map(move |index| parts[index].clone());
                let slices = parts.flat_map(move |part| part.divide_rows(batch_size.max(1)));
                stream::iter(slices).map(|slice| Ok(slice.to_batch()?)).boxed()
            }
        };
        // One large slice would complete many batches before `shrink_batch` sees the first.
        let batch_size = batch_size.max(1);
        let divide_slice = move |slice: RecordBatch| {
            let row_count = slice.num_rows();
            stream::iter((0..row_count).step_by(batch_size))
                .map(move |start| Result::Ok(slice.slice(start, batch_size.min(row_count - start))))
        };
        let slices: BatchStream = slices.map_ok(divide_slice).try_flatten().boxed();
        let state = (BatchCoalescer::new(schema, batch_size), slices.fuse());
        let batches = stream::try_unfold(state, |(mut coalescer, mut slices)| async move {
            let mut size_bytes = 0;
            while !coalescer.has_completed_batch() {
                let Some(slice) = slices.try_next().await? else {
                    coalescer.finish_buffered_batch()?;
                    break;
                };
                size_bytes += super::measure_batch(&slice);
                coalescer.push_batch(cast_batch(slice, &coalescer.schema())?)?;
                if size_bytes >= MAX_BATCH_BYTES {
                    coalescer.finish_buffered_batch()?;
                }
            }
            let batch = coalescer.next_completed_batch().map(shrink_batch).transpose()?;
            Ok(batch.map(|batch| (batch, (coalescer, slices))))
        });
        batches.boxed()
    }
}

/// Releases the unused capacity of string buffers. `BatchCoalescer` allocates up to 1 MiB for each
/// column of each batch, however few rows it has, and the memory pool is charged for all of it.
fn shrink_batch(batch: RecordBatch) -> Result<RecordBatch> {
    let (schema, mut columns, row_count) = batch.into_parts();
    let is_view = |column: &&mut ArrayRef| {
        matches!(column.data_type(), DataType::Utf8View | DataType::BinaryView)
    };
    columns.iter_mut().filter(is_view).for_each(Array::shrink_to_fit);
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    Ok(RecordBatch::try_new_with_options(schema, columns, &options)?)
}

impl fmt::Display for RowSource {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("RowSource")
    }
}

impl StreamOperator for RowSource {
    fn execute(
        &self,
        _: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(self.read_batches(schema, context.session_config().batch_size()))
    }
}

impl Exchange {
    /// Returns a leaf that produces `rows` each time that it is executed. A planned one has none.
    pub fn create_leaf(input: StageInput, schema: SchemaRef, rows: Option<RowSource>) -> PlanRef {
        OperatorExec::create_plan(Self { input, rows }, Vec::new(), schema)
    }

    /// Returns a planned `leaf` that reads `input` instead of its own.
    pub(crate) fn replace_input(leaf: &PlanRef, input: StageInput) -> PlanRef {
        OperatorExec::create_replacement(Self { input, rows: None }, Vec::new(), leaf)
    }

    /// Returns the operator of `plan`, if it is an exchange.
    pub fn from_plan(plan: &PlanRef) -> Option<&Self> {
        OperatorExec::find_operator(plan)
    }

    /// Returns the edge that this leaf reads.
    pub fn get_input(&self) -> StageInput {
        self.input
    }

    /// Returns the rows, if they are in memory as vectors.
    pub fn get_vectors(&self) -> Option<&Arc<[VectorBatch]>> {
        match &self.rows {
            Some(RowSource::Coded(parts)) => Some(parts),
            _ => None,
        }
    }

    /// Returns whether the rows are fetched during each execution.
    pub fn is_streamed(&self) -> bool {
        matches!(self.rows, Some(RowSource::Streamed(_)))
    }
}

impl StreamOperator for Exchange {
    fn execute(
        &self,
        _: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let Some(rows) = &self.rows else {
            return internal_err!("the rows of stage {} were not supplied", self.input.stage);
        };
        rows.execute(&[], schema, context)
    }
}

impl fmt::Display for Exchange {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "ExchangeExec: stage={}, mode={:?}", self.input.stage, self.input.mode)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringViewArray;
    use arrow::compute::concat_batches;
    use futures::executor::block_on;

    use super::*;

    #[test]
    fn small_batches_hold_no_unused_string_capacity() {
        let strings = (0..1_000).map(|index| format!("longer than an inline view {index}"));
        let column: ArrayRef = Arc::new(StringViewArray::from_iter_values(strings));
        // The coalescer copies strings only if they fill a small part of their buffers.
        let rows = RecordBatch::try_from_iter([("text", column)]).unwrap().slice(0, 200);
        let source = RowSource::Loaded(Arc::new([rows.clone()]));

        let batches: Vec<_> =
            block_on(source.read_batches(rows.schema(), 10).try_collect()).unwrap();

        assert_eq!(concat_batches(&rows.schema(), &batches).unwrap(), rows);
        let max_size_bytes = batches.iter().map(RecordBatch::get_array_memory_size).max().unwrap();
        assert!(max_size_bytes < 2_000, "a batch of 10 rows holds {max_size_bytes} bytes");
    }
}
