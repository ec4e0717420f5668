//! Turns an operator that is written as a state machine into a stream.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::{concat_batches, take_arrays};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::common::collect;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::PlanRef;
use crate::operators::BatchStream;

/// Output rows before they have a schema. There may be no columns.
pub(crate) struct Columns {
    pub(crate) arrays: Vec<ArrayRef>,
    pub(crate) row_count: usize,
}

impl Columns {
    pub(crate) fn new(arrays: Vec<ArrayRef>, row_count: usize) -> Self {
        Self { arrays, row_count }
    }

    pub(crate) fn take_rows(arrays: &[ArrayRef], rows: Vec<u32>) -> Result<Self> {
        let rows = UInt32Array::from(rows);
        Ok(Self::new(take_arrays(arrays, &rows, None)?, rows.len()))
    }

    pub(crate) fn append(mut self, array: impl arrow::array::Array + 'static) -> Self {
        self.arrays.push(Arc::new(array));
        self
    }

    pub(crate) fn into_batch(self, schema: &SchemaRef) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(self.row_count));
        Ok(RecordBatch::try_new_with_options(Arc::clone(schema), self.arrays, &options)?)
    }
}

pub(crate) trait Transform: Send + 'static {
    /// `batch` is never empty.
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>>;

    /// Returns further output of the last batch. It is called until it returns `None`.
    fn pull_rows(&mut self) -> Result<Option<Columns>> {
        Ok(None)
    }

    /// Called once, at the end of the input.
    fn finish(&mut self) -> Result<Option<Columns>> {
        Ok(None)
    }

    /// Returns whether the rest of the input is not needed.
    fn is_satisfied(&self) -> bool {
        false
    }
}

pub(crate) fn run_transform(
    input: &PlanRef,
    schema: SchemaRef,
    context: Arc<TaskContext>,
    transform: impl Transform,
) -> Result<BatchStream> {
    let state = Some((input.execute(0, context)?, transform));
    let outputs = stream::try_unfold(state, |state| async move {
        let Some((mut batches, mut transform)) = state else { return Ok(None) };
        let output = if let Some(rows) = transform.pull_rows()? {
            Some(rows)
        } else if !transform.is_satisfied()
            && let Some(batch) = batches.try_next().await?
        {
            if batch.num_rows() > 0 { transform.push_batch(batch)? } else { None }
        } else {
            return Result::Ok(Some((transform.finish()?, None)));
        };
        Ok(Some((output, Some((batches, transform)))))
    });
    let batches = outputs.try_filter_map(move |output| {
        let output = output.filter(|rows| rows.row_count > 0);
        std::future::ready(output.map(|rows| rows.into_batch(&schema)).transpose())
    });
    Ok(batches.fuse().boxed())
}

/// Reads all of the second of `inputs`, and then transforms the first.
pub(crate) fn run_with_broadcast<T: Transform>(
    inputs: &[PlanRef],
    schema: SchemaRef,
    context: Arc<TaskContext>,
    create_transform: impl FnOnce(RecordBatch) -> Result<T> + Send + 'static,
) -> Result<BatchStream> {
    let (input, broadcast) = (Arc::clone(&inputs[0]), Arc::clone(&inputs[1]));
    let open_stream = async move {
        let transform = create_transform(read_all_rows(&broadcast, &context).await?)?;
        run_transform(&input, schema, context, transform)
    };
    Ok(open_stream.try_flatten_stream().boxed())
}

pub(crate) async fn read_all_rows(
    plan: &PlanRef,
    context: &Arc<TaskContext>,
) -> Result<RecordBatch> {
    let batches = collect(plan.execute(0, Arc::clone(context))?).await?;
    Ok(concat_batches(&plan.schema(), &batches)?)
}
