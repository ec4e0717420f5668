//! Joins a build side that no key can partition, in blocks that fit in memory. The probe side is
//! written to disk, and read once for each block.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_fusion::{BatchJoin, BatchTable, BuildBlock, ProbeMarks};
use shoal_planner::{BatchStream, PlanRef, compact_batch};

use crate::batches::{divide_batch, measure_batch, trim_batch};
use crate::find_cause;
use crate::operators::spilled_rows::{read_partition, spill_rows};
use crate::shuffle::writer::Partitioner;

/// A block ends with a batch that has no reservation, so this many must fit in the query's memory.
const MIN_BATCHES_PER_LIMIT: usize = 64;
/// It covers the rows, two copies while their table is built, and an index of intervals.
pub(crate) const BLOCK_COST: BlockCost = BlockCost { copy_count: 3, row_bytes: 96 };

/// What a block reserves while it is read, so that its table will fit.
#[derive(Clone, Copy)]
pub(crate) struct BlockCost {
    pub(crate) copy_count: usize,
    pub(crate) row_bytes: usize,
}

/// The first rows of a build side, as many as fit in memory.
pub(crate) struct Block {
    batches: Vec<RecordBatch>,
    reservation: MemoryReservation,
    /// Whether the build side has ended.
    pub(crate) is_last: bool,
}

impl Block {
    /// Leaves the other rows in `build`.
    pub(crate) async fn read(
        build: &mut BatchStream,
        cost: BlockCost,
        context: &TaskContext,
    ) -> Result<Self> {
        let consumer = MemoryConsumer::new("a join").with_can_spill(true);
        let reservation = consumer.register(context.memory_pool());
        let (mut batches, mut total_bytes, mut has_memory) = (Vec::new(), 0, true);
        while has_memory && let Some(batch) = build.try_next().await?.map(trim_batch) {
            let size_bytes = batch.get_array_memory_size().min(2 * measure_batch(&batch));
            let cost_bytes = cost.copy_count * size_bytes + cost.row_bytes * batch.num_rows();
            has_memory = reservation.try_grow(cost_bytes).is_ok();
            total_bytes += size_bytes;
            batches.push(batch);
        }
        if has_memory {
            *build = stream::empty().boxed();
        }
        reservation.shrink(reservation.size().saturating_sub(total_bytes));
        Ok(Self { batches, reservation, is_last: has_memory })
    }

    pub(crate) fn build_table(
        &self,
        join: &Arc<BatchJoin>,
        context: &TaskContext,
    ) -> Result<Table> {
        let reservation = MemoryConsumer::new("a join table").register(context.memory_pool());
        let rows = join.build_table(&self.batches, &reservation)?;
        Ok(Table { join: Arc::clone(join), rows, reservation })
    }

    /// The reservation is released at the first read, because the reader then reserves the rows.
    pub(crate) fn into_stream(self) -> BatchStream {
        let Self { batches, reservation, .. } = self;
        stream::iter(batches).map(Ok).inspect(move |_| _ = reservation.free()).boxed()
    }
}

/// The table of a [`Block`].
pub(crate) struct Table {
    join: Arc<BatchJoin>,
    rows: Arc<BatchTable>,
    reservation: MemoryReservation,
}

impl Table {
    pub(crate) fn has_interval_index(&self) -> bool {
        self.rows.has_interval_index()
    }

    /// See [`BatchJoin::probe_table`].
    pub(crate) fn probe(
        self,
        block: Option<BuildBlock>,
        probe: BatchStream,
        context: &TaskContext,
    ) -> BatchStream {
        let Self { join, rows, reservation } = self;
        let batches = join.probe_table(rows, block, probe, context.session_config().batch_size());
        // The closure holds the reservation as long as the stream holds the table.
        batches.inspect(move |_| _ = reservation.size()).boxed()
    }
}

pub(crate) fn is_memory_error(error: &DataFusionError) -> bool {
    matches!(find_cause(error), Some(DataFusionError::ResourcesExhausted(_)))
}

/// Returns the output of `join` for its build and its probe rows. The latter are those of `probe_plan`.
pub(crate) async fn probe_blocks(
    join: Arc<BatchJoin>,
    inputs: [BatchStream; 2],
    probe_plan: &PlanRef,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let (marks, join_context) = (ProbeMarks::default(), Arc::clone(&context));
    let join_block = move |block: Block, probe| {
        let position = BuildBlock { marks: marks.clone(), is_last: block.is_last };
        Ok(block.build_table(&join, &join_context)?.probe(Some(position), probe, &join_context))
    };
    join_blocks(inputs, probe_plan, context, join_block).await
}

/// Concatenates the outputs of `join_block` for each block of `build` and all rows of `probe`.
pub(crate) async fn join_blocks(
    [build, probe]: [BatchStream; 2],
    probe_plan: &PlanRef,
    context: Arc<TaskContext>,
    join_block: impl Fn(Block, BatchStream) -> Result<BatchStream> + Send + 'static,
) -> Result<BatchStream> {
    let probe = spill_rows(probe, &Partitioner::Fixed(0), 1, &context).await?;
    let max_batch_bytes = match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(limit_bytes) => (limit_bytes / MIN_BATCHES_PER_LIMIT).max(1),
        _ => usize::MAX,
    };
    let divide = move |batch| {
        stream::iter(divide_batch(batch, max_batch_bytes)).map(|rows| compact_batch(&rows))
    };
    let build = build.map_ok(divide).try_flatten().boxed();
    let blocks = stream::try_unfold(Some((build, Arc::clone(&context))), async |state| {
        let Some((mut build, context)) = state else { return Result::<_>::Ok(None) };
        let block = Block::read(&mut build, BLOCK_COST, &context).await?;
        let state = (!block.is_last).then_some((build, context));
        Ok(Some((block, state)))
    });
    let probe_plan = Arc::clone(probe_plan);
    let outputs =
        blocks.map(move |it| join_block(it?, read_partition(&probe, 0, &probe_plan, &context)?));
    Ok(outputs.try_flatten().boxed())
}
