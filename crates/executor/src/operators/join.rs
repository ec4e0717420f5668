//! A hash join that partitions both inputs on disk if its build side exceeds memory.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::LocalLimitExec;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use shoal_core::TestSwitch;
use shoal_fusion::BatchJoin;
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator, has_order};

use crate::attempt::stage::replace_children;
use crate::batches::{measure_batch, trim_batch};
use crate::operators::spilled_rows::{SingleUse, read_partition, spill_rows};
use crate::shuffle::writer::Partitioner;

const PARTITION_COUNT: u32 = 32;
/// A partition that is still too large after this many passes consists of a few keys.
const MAX_PASS_COUNT: u64 = 3;
/// What a hash table needs for each row, besides two copies of its values.
const TABLE_ROW_BYTES: usize = 32;

/// Runs `join` on other inputs than its own.
#[derive(Clone)]
pub(crate) struct SpillingJoin {
    join: Arc<HashJoinExec>,
}

impl SpillingJoin {
    /// Returns `plan`, made able to spill if it is a hash join whose partitions are independent.
    pub(crate) fn wrap_join(plan: PlanRef) -> Result<PlanRef> {
        let Some(join) = plan.downcast_ref::<HashJoinExec>() else { return Ok(plan) };
        if join.null_aware || has_order(&plan) {
            return Ok(plan);
        }
        let inputs = vec![Arc::clone(join.left()), Arc::clone(join.right())];
        let operator = Self { join: Arc::new(join.builder().build()?) };
        let wrapped = OperatorExec::create_plan(operator, inputs, plan.schema());
        Ok(match plan.fetch() {
            Some(row_limit) => Arc::new(LocalLimitExec::new(wrapped, row_limit)),
            None => wrapped,
        })
    }

    /// `pass` is the number of times that the inputs have been partitioned.
    fn join_streams(
        self,
        [mut build, probe]: [BatchStream; 2],
        pass: u64,
        context: Arc<TaskContext>,
    ) -> BoxFuture<'static, Result<BatchStream>> {
        let join_streams = async move {
            let consumer = MemoryConsumer::new("a hash join").with_can_spill(pass < MAX_PASS_COUNT);
            let reservation = consumer.register(context.memory_pool());
            let mut buffered = Vec::new();
            let mut outcome = Ok(());
            while outcome.is_ok()
                && let Some(batch) = build.try_next().await?.map(trim_batch)
            {
                let size_bytes = batch.get_array_memory_size().min(2 * measure_batch(&batch));
                outcome = reservation.try_grow(2 * size_bytes + TABLE_ROW_BYTES * batch.num_rows());
                buffered.push(batch);
            }
            if outcome.is_ok()
                && let Some(join) = compile_batch_join(&self.join, false)
                && let table_reservation =
                    MemoryConsumer::new("a join table").register(context.memory_pool())
                && let Ok(table) = join.build_table(&buffered, &table_reservation)
            {
                let batches = join.probe_table(table, probe, context.session_config().batch_size());
                // The closure holds the reservation as long as the stream holds the table.
                return Ok(batches.inspect(move |_| _ = table_reservation.size()).boxed());
            }
            let buffered = release_when_read(stream::iter(buffered).map(Ok).boxed(), reservation);
            match outcome {
                Ok(()) => self.join_in_memory([buffered, probe], context),
                Err(error) if pass == MAX_PASS_COUNT => Err(error),
                Err(_) => {
                    self.join_partitions([buffered.chain(build).boxed(), probe], pass, context)
                        .await
                }
            }
        };
        join_streams.boxed()
    }

    fn join_in_memory(
        &self,
        inputs: [BatchStream; 2],
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let leaves = std::iter::zip(inputs, self.join.children())
            .map(|(batches, original)| SingleUse::create_leaf(batches, original));
        let join =
            self.join.builder().reset_state().with_new_children(leaves.collect())?.build()?;
        Ok(join.execute(0, context)?.boxed())
    }

    async fn join_partitions(
        self,
        [build, probe]: [BatchStream; 2],
        pass: u64,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let (build_keys, probe_keys) = self.join.on().iter().cloned().unzip();
        let [build_keys, probe_keys] =
            [build_keys, probe_keys].map(|keys| Partitioner::Hash { keys, seed: pass + 1 });
        let build = spill_rows(build, &build_keys, PARTITION_COUNT, &context).await?;
        let probe = spill_rows(probe, &probe_keys, PARTITION_COUNT, &context).await?;
        let sizes = [&build, &probe].map(|output| output.estimate_bucket_bytes(PARTITION_COUNT));
        let join_partition = move |partition: u32| {
            let read = |output, input| read_partition(output, partition, input, &context);
            let inputs = [read(&build, self.join.left())?, read(&probe, self.join.right())?];
            let [build_bytes, probe_bytes] =
                sizes.each_ref().map(|sizes| sizes[partition as usize]);
            if build_bytes <= probe_bytes {
                let joined = self.clone().join_streams(inputs, pass + 1, Arc::clone(&context));
                Ok(joined.try_flatten_stream().boxed())
            } else {
                self.join_swapped(inputs, pass + 1, Arc::clone(&context))
            }
        };
        Ok(stream::iter(0..PARTITION_COUNT).map(join_partition).try_flatten().boxed())
    }

    /// Builds the table from the probe side. No partitioning can divide a hot key of the build side.
    fn join_swapped(
        &self,
        [build, probe]: [BatchStream; 2],
        pass: u64,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let swapped = self.join.swap_inputs(PartitionMode::CollectLeft)?;
        // A projection above the swapped join may restore the order of the columns.
        let (projection, inner) = match swapped.is::<HashJoinExec>() {
            true => (None, &swapped),
            false => (Some(&swapped), swapped.children()[0]),
        };
        let join = inner.downcast_ref::<HashJoinExec>().expect("a swapped hash join is one");
        let join = Self { join: Arc::new(join.builder().build()?) };
        let joined = join.join_streams([probe, build], pass, Arc::clone(&context));
        let joined = joined.try_flatten_stream().boxed();
        let Some(projection) = projection else { return Ok(joined) };
        let leaf = SingleUse::create_leaf(joined, inner);
        Ok(replace_children(projection, vec![leaf])?.execute(0, context)?.boxed())
    }
}

impl StreamOperator for SpillingJoin {
    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let open_input = |index: usize| {
            let (input, context) = (Arc::clone(&inputs[index]), Arc::clone(&context));
            async move { input.execute(0, context) }.try_flatten_stream().boxed()
        };
        let inputs = [open_input(0), open_input(1)];
        Ok(self.clone().join_streams(inputs, 0, context).try_flatten_stream().boxed())
    }
}

impl fmt::Display for SpillingJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("SpillingJoin")
    }
}

/// Returns `None` if DataFusion must run `join`.
/// See [`BatchJoin::compile`].
pub(crate) fn compile_batch_join(
    join: &HashJoinExec,
    encodes_strings: bool,
) -> Option<Arc<BatchJoin>> {
    BatchJoin::compile(join, encodes_strings)
        .ok()
        .filter(|_| !TestSwitch::NoFusion.is_enabled())
        .map(Arc::new)
}

/// Releases `reservation` as soon as `batches` is read, because the reader then reserves the rows.
fn release_when_read(batches: BatchStream, reservation: MemoryReservation) -> BatchStream {
    batches.inspect(move |_| _ = reservation.free()).boxed()
}
