//! A nested-loop or cross join that indexes its inequalities, and whose build side may exceed memory.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::joins::{CrossJoinExec, NestedLoopJoinExec};
use futures::{StreamExt, TryFutureExt};
use shoal_fusion::BatchJoin;
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator, has_order};

use crate::attempt::stage::replace_children;
use crate::operators::join::compile_batch_join;
use crate::operators::join_blocks::{BLOCK_COST, Block, probe_blocks};
use crate::operators::spilled_rows::SingleUse;

#[derive(Clone)]
pub(crate) struct KeylessJoin {
    join: Arc<BatchJoin>,
    /// DataFusion's join, which costs less for each pair if it must test all.
    original: PlanRef,
}

impl KeylessJoin {
    /// Returns `plan`, or an equivalent if it is a join without keys.
    pub(crate) fn wrap_join(plan: PlanRef) -> PlanRef {
        let is_supported = (plan.is::<NestedLoopJoinExec>() || plan.is::<CrossJoinExec>())
            && !has_order(&plan)
            && plan.fetch().is_none();
        let Some(join) = is_supported.then(|| compile_batch_join(&plan, false)).flatten() else {
            return plan;
        };
        let inputs = plan.children().into_iter().cloned().collect();
        OperatorExec::create_replacement(Self { join, original: Arc::clone(&plan) }, inputs, &plan)
    }

    async fn start(self, inputs: Vec<PlanRef>, context: Arc<TaskContext>) -> Result<BatchStream> {
        let open_input = |index: usize| inputs[index].execute(0, Arc::clone(&context));
        let mut build = open_input(0)?.boxed();
        let block = Block::read(&mut build, BLOCK_COST, &context).await?;
        if !block.is_last {
            let streams = [block.into_stream().chain(build).boxed(), open_input(1)?.boxed()];
            return probe_blocks(self.join, streams, &inputs[1], context).await;
        }
        if self.join.has_inequalities()
            && let Ok(table) = block.build_table(&self.join, &context)
            && table.has_interval_index()
        {
            return Ok(table.probe(None, open_input(1)?.boxed(), &context));
        }
        let build = SingleUse::create_leaf(block.into_stream(), &inputs[0]);
        let join = replace_children(&self.original, vec![build, Arc::clone(&inputs[1])])?;
        Ok(join.reset_state()?.execute(0, context)?.boxed())
    }
}

impl StreamOperator for KeylessJoin {
    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(self.clone().start(inputs.to_vec(), context).try_flatten_stream().boxed())
    }
}

impl fmt::Display for KeylessJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("KeylessJoin")
    }
}
