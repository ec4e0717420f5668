//! A hash join that partitions both inputs on disk if its build side exceeds memory.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::LocalLimitExec;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use shoal_core::TestSwitch;
use shoal_fusion::BatchJoin;
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator, has_order};

use crate::attempt::stage::replace_children;
use crate::operators::join_blocks::{Block, BlockCost, is_memory_error, join_blocks, probe_blocks};
use crate::operators::preemptible::get_original_condition;
use crate::operators::spilled_rows::{SingleUse, read_partition, spill_rows};
use crate::operators::subquery_rows::SubqueryRows;
use crate::shuffle::writer::Partitioner;

const PARTITION_COUNT: u32 = 32;
/// A partition that is still too large after this many passes consists of a few keys.
const MAX_PASS_COUNT: u64 = 3;
const HASH_TABLE_COST: BlockCost = BlockCost { copy_count: 2, row_bytes: 32 };

/// Runs `join` on other inputs than its own.
#[derive(Clone)]
pub(crate) struct SpillingJoin {
    join: Arc<HashJoinExec>,
}

impl SpillingJoin {
    /// Returns `plan`, made able to spill if it is a hash join that need not keep an order.
    pub(crate) fn wrap_join(plan: PlanRef) -> Result<PlanRef> {
        let Some(join) = plan.downcast_ref::<HashJoinExec>().filter(|_| !has_order(&plan)) else {
            return Ok(plan);
        };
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
            let block = Block::read(&mut build, HASH_TABLE_COST, &context).await?;
            let join = compile_batch_join(&(Arc::clone(&self.join) as _), false);
            if block.is_last {
                match join.as_ref().map(|join| block.build_table(join, &context)) {
                    Some(Ok(table)) => return Ok(table.probe(None, probe, &context)),
                    Some(Err(error)) if is_memory_error(&error) => {}
                    _ => return self.join_in_memory([block.into_stream(), probe], context),
                }
            }
            let inputs = [block.into_stream().chain(build).boxed(), probe];
            match join {
                _ if pass < MAX_PASS_COUNT && self.find_first_partition_key().is_some() => {
                    self.join_partitions(inputs, pass, context).await
                }
                Some(join) => probe_blocks(join, inputs, self.join.right(), context).await,
                None if !self.join.null_aware => self.join_in_memory(inputs, context),
                None if self.join.join_type == JoinType::RightAnti => {
                    self.join_swapped(inputs, pass, context)
                }
                // The result of each build row is independent of the others.
                None => {
                    let (probe, join_context) = (Arc::clone(self.join.right()), context.clone());
                    let join_block = move |block: Block, probe| {
                        self.join_in_memory([block.into_stream(), probe], join_context.clone())
                    };
                    join_blocks(inputs, &probe, context, join_block).await
                }
            }
        };
        join_streams.boxed()
    }

    /// Returns the index of the first key by which the inputs may be partitioned. A NULL among the
    /// values of `NOT IN` concerns other values too, and [`SubqueryRows`] repeats only that of one column.
    fn find_first_partition_key(&self) -> Option<usize> {
        let (join, value_count) = (&self.join, self.join.null_aware_value_keys.max(1));
        if !join.null_aware || join.on().len() == 1 && join.filter().is_none() {
            return Some(0);
        }
        (value_count < join.on().len()).then_some(value_count)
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
        let first_key = self.find_first_partition_key().expect("the join can be partitioned");
        let (build_keys, probe_keys) = self.join.on()[first_key..].iter().cloned().unzip();
        let [build_keys, probe_keys] =
            [build_keys, probe_keys].map(|keys| Partitioner::Hash { keys, seed: pass + 1 });
        let [mut build_rows, mut probe_rows] =
            [JoinSide::Left, JoinSide::Right].map(|side| SubqueryRows::new(&self.join, side));
        let build = build.map(|batch| build_rows.reduce_batch(batch?)).boxed();
        let build = spill_rows(build, &build_keys, PARTITION_COUNT, &context).await?;
        let probe = probe.map(|batch| probe_rows.reduce_batch(batch?)).boxed();
        let probe = spill_rows(probe, &probe_keys, PARTITION_COUNT, &context).await?;
        let sizes = [&build, &probe].map(|output| output.estimate_bucket_bytes(PARTITION_COUNT));
        let join_partition = move |partition: u32| {
            let read = |output, input| read_partition(output, partition, input, &context);
            let inputs = [
                build_rows.add_common_rows(read(&build, self.join.left())?),
                probe_rows.add_common_rows(read(&probe, self.join.right())?),
            ];
            let [build_bytes, probe_bytes] =
                sizes.each_ref().map(|sizes| sizes[partition as usize]);
            // DataFusion has no null-aware join that marks its probe side.
            let is_fixed = self.join.null_aware && self.join.join_type == JoinType::LeftMark;
            if build_bytes <= probe_bytes || is_fixed {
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
pub(crate) fn compile_batch_join(join: &PlanRef, encodes_strings: bool) -> Option<Arc<BatchJoin>> {
    BatchJoin::compile(join, encodes_strings, get_original_condition)
        .ok()
        .filter(|_| !TestSwitch::NoFusion.is_enabled())
        .map(Arc::new)
}
