//! A nested-loop join whose condition is a range, through an index of its build side's intervals.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use shoal_core::TestSwitch;
use shoal_fusion::BatchJoin;
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator, has_order};

use crate::attempt::stage::replace_children;
use crate::batches::{measure_batch, trim_batch};
use crate::operators::preemptible::get_original_condition;
use crate::operators::spilled_rows::SingleUse;

#[derive(Clone)]
pub(crate) struct RangeJoin {
    join: Arc<BatchJoin>,
    /// DataFusion's join, which can spill.
    fallback: PlanRef,
}

impl RangeJoin {
    /// Returns `plan`, or an equivalent if it is a join on a range.
    pub(crate) fn wrap_join(plan: PlanRef) -> PlanRef {
        let filter = plan.downcast_ref::<NestedLoopJoinExec>().and_then(|join| join.filter());
        let filter = filter.filter(|_| {
            !has_order(&plan) && plan.fetch().is_none() && !TestSwitch::NoFusion.is_enabled()
        });
        let join = filter
            .and_then(|it| BatchJoin::compile_range_join(&plan, get_original_condition(it)).ok());
        let Some(join) = join else { return plan };
        let operator = Self { join: Arc::new(join), fallback: Arc::clone(&plan) };
        OperatorExec::create_replacement(
            operator,
            plan.children().into_iter().cloned().collect(),
            &plan,
        )
    }

    async fn start(self, inputs: Vec<PlanRef>, context: Arc<TaskContext>) -> Result<BatchStream> {
        let mut build = inputs[0].execute(0, Arc::clone(&context))?.fuse();
        let reservation = MemoryConsumer::new("a range join").register(context.memory_pool());
        let (mut buffered, mut has_memory) = (Vec::new(), true);
        while has_memory && let Some(batch) = build.try_next().await?.map(trim_batch) {
            has_memory = reservation.try_grow(measure_batch(&batch)).is_ok();
            buffered.push(batch);
        }
        let table_reservation = reservation.new_empty();
        if has_memory && let Ok(table) = self.join.build_table(&buffered, &table_reservation) {
            let probe = inputs[1].execute(0, Arc::clone(&context))?.boxed();
            let batches =
                self.join.probe_table(table, probe, context.session_config().batch_size());
            // The closure holds the reservation as long as the stream holds the table.
            return Ok(batches.inspect(move |_| _ = table_reservation.size()).boxed());
        }
        let build = stream::iter(buffered).map(Ok).chain(build).boxed();
        let children = vec![SingleUse::create_leaf(build, &inputs[0]), Arc::clone(&inputs[1])];
        Ok(replace_children(&self.fallback, children)?.reset_state()?.execute(0, context)?.boxed())
    }
}

impl StreamOperator for RangeJoin {
    fn execute(
        &self,
        inputs: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        Ok(self.clone().start(inputs.to_vec(), context).try_flatten_stream().boxed())
    }
}

impl fmt::Display for RangeJoin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("RangeJoin")
    }
}
