//! Evaluates a function of a [`RangeFrame`] over a partition that is on disk, a few chunks at a time.
//!
//! Such a frame's bounds need not ascend, so no streaming operator knows which rows it may discard.
//! One pass finds the extreme keys and bounds of each chunk, and thus the chunks that its frames reach.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::{Schema, SchemaRef};
use arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::window::WindowExpr;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_core::check_preemption;
use shoal_functions::window::RangeFrame;
use shoal_planner::{BatchStream, cast_batch, compact_column};

use super::{MEMORY_FACTOR, check_repeated_result, list_repeated_values, measure_repeated_values};
use crate::batches::{measure_batch, stream_slices};
use crate::memory::create_reservation;
use crate::shuffle::output::Output;
use crate::wrap_error;

/// What the kernel needs for a row: its operands, its peers, its frame and its result.
const KERNEL_ROW_BYTES: usize = 96;

/// The least and the greatest value of an operand in a chunk, in Arrow's row format.
#[derive(Clone)]
struct Extremes {
    min: Vec<u8>,
    max: Vec<u8>,
}

/// One function over a spilled partition, none of whose chunks is empty.
pub(super) struct RangeFrameWindow {
    pub(super) function: Arc<dyn WindowExpr>,
    pub(super) partition: Arc<Output>,
    pub(super) schema: SchemaRef,
}

impl RangeFrameWindow {
    /// Returns one column, with the result for each row of the partition.
    pub(super) fn evaluate_frames(
        self,
        frame: &RangeFrame,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let chunks = 0..self.partition.chunks.len();
        let extremes: Vec<_> = chunks.map(|it| self.find_extremes(frame, it)).try_collect()?;
        let blocks = group_chunks(&list_required_chunks(&extremes, frame.may_move_back));
        let evaluate_block = move |block| {
            let reservation = create_reservation("a window frame", context.memory_pool());
            let results = self.evaluate_block(block, &reservation)?;
            reservation.resize(measure_batch(&results));
            Result::<_>::Ok(stream_slices(results, &context, reservation))
        };
        Ok(stream::iter(blocks).map(evaluate_block).try_flatten().boxed())
    }

    fn read_chunk(&self, index: usize) -> Result<RecordBatch> {
        check_preemption().map_err(wrap_error)?;
        let batches = self.partition.chunks[index].read_bucket(0)?.into_iter();
        let batches: Vec<_> = batches.map(|it| cast_batch(it, &self.schema)).try_collect()?;
        Ok(concat_batches(&self.schema, &batches)?)
    }

    fn find_extremes(&self, frame: &RangeFrame, chunk_index: usize) -> Result<[Extremes; 3]> {
        let rows = self.read_chunk(chunk_index)?;
        let [key, start, end] = frame.operands.each_ref().map(|operand| {
            let values = operand.evaluate(&rows)?.into_array(rows.num_rows())?;
            let field = SortField::new_with_options(values.data_type().clone(), frame.key_order);
            let encoded = RowConverter::new(vec![field])?.convert_columns(&[values])?;
            let (min, max) = (encoded.iter().minmax().into_option())
                .ok_or_else(|| internal_datafusion_err!("chunk {chunk_index} has no rows"))?;
            Result::<_>::Ok(Extremes { min: min.data().to_vec(), max: max.data().to_vec() })
        });
        Ok([key?, start?, end?])
    }

    fn evaluate_block(&self, block: Block, reservation: &MemoryReservation) -> Result<RecordBatch> {
        let (mut batches, mut offset, mut row_count) = (Vec::new(), 0, 0);
        for index in block.required {
            let batch = self.read_chunk(index)?;
            let size_bytes = MEMORY_FACTOR * measure_batch(&batch);
            reservation.try_grow(size_bytes + KERNEL_ROW_BYTES * batch.num_rows())?;
            if index < block.evaluated.start {
                offset += batch.num_rows();
            } else if index < block.evaluated.end {
                row_count += batch.num_rows();
            }
            batches.push(batch);
        }
        let repeated_values = list_repeated_values(std::slice::from_ref(&self.function));
        check_repeated_result(measure_repeated_values(&repeated_values, &batches)?)?;
        let rows = concat_batches(&self.schema, &batches)?;
        drop(batches);
        let results = compact_column(&self.function.evaluate(&rows)?.slice(offset, row_count))?;
        let schema = Arc::new(Schema::new(vec![self.function.field()?]));
        Ok(RecordBatch::try_new(schema, vec![results])?)
    }
}

/// Returns, for each chunk, the chunks that decide its results. `extremes` has those of
/// [`RangeFrame::operands`] for each chunk.
fn list_required_chunks(extremes: &[[Extremes; 3]], may_move_back: bool) -> Vec<Range<usize>> {
    // For each chunk, the greatest start and the greatest end up to it.
    let max_bounds = extremes.iter().scan([&[][..]; 2], |max_bounds, [_, start, end]| {
        *max_bounds = [max_bounds[0].max(&start.max), max_bounds[1].max(&end.max)];
        Some(*max_bounds)
    });
    let max_bounds = max_bounds.collect_vec();
    let find_chunks = |(index, [_, start, end]): (usize, &[Extremes; 3])| {
        let mut first = extremes.partition_point(|[key, ..]| key.max < start.min).min(index);
        let mut max_end = &end.max[..];
        if !may_move_back {
            // An earlier row with a greater bound decides the frame.
            let is_behind = |it: &[&[u8]; 2]| it[0] <= &start.min[..] && it[1] <= &end.min[..];
            first = first.min(max_bounds.partition_point(is_behind));
            max_end = max_bounds[index][1];
        }
        first..extremes.partition_point(|[key, ..]| &key.min[..] <= max_end).max(index + 1)
    };
    extremes.iter().enumerate().map(find_chunks).collect()
}

/// Consecutive chunks, and those that decide their results.
struct Block {
    evaluated: Range<usize>,
    required: Range<usize>,
}

/// Forms blocks that evaluate at least half of the chunks that they read, so the total work is linear.
fn group_chunks(required_chunks: &[Range<usize>]) -> Vec<Block> {
    let mut blocks = Vec::<Block>::new();
    for (index, chunks) in required_chunks.iter().enumerate() {
        match blocks.last_mut().filter(|it| 2 * it.evaluated.len() < it.required.len()) {
            Some(Block { evaluated, required }) => {
                evaluated.end += 1;
                *required = required.start.min(chunks.start)..required.end.max(chunks.end);
            }
            None => blocks.push(Block { evaluated: index..index + 1, required: chunks.clone() }),
        }
    }
    blocks
}
