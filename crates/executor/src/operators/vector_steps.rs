//! Runs the operators above a shuffled input as [`VectorStep`]s, and the originals if those decline.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, not_impl_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_core::{TestSwitch, check_preemption};
use shoal_fusion::VectorStep;
use shoal_planner::{
    BatchStream, Exchange, OperatorExec, PlanRef, StreamOperator, compile_vector_step,
};
use shoal_vector::VectorBatch;

use crate::attempt::stage::replace_children;
use crate::operators::pacing::is_pacing;
use crate::operators::shared_join::SharedBuild;
use crate::operators::spilled_rows::SingleUse;
use crate::pool::yielding::yield_between_batches;
use crate::wrap_error;

/// Consecutive operators of which the first reads an exchange.
#[derive(Clone)]
pub(crate) struct VectorSteps {
    parts: Arc<[VectorBatch]>,
    input_schema: SchemaRef,
    /// From the lowest up, each with the operator that it replaces.
    steps: Vec<(Arc<Step>, PlanRef)>,
}

enum Step {
    Unary(VectorStep),
    /// The rows are the probe side.
    Join(Arc<SharedBuild>),
}

impl Step {
    async fn run(
        &self,
        later_steps: &[(Arc<Self>, PlanRef)],
        rows: &VectorBatch,
        reservation: &MemoryReservation,
        context: &Arc<TaskContext>,
    ) -> Result<VectorBatch> {
        let build = match self {
            Self::Unary(step) => {
                let later_steps = later_steps.iter().map_while(|(step, _)| match &**step {
                    Self::Unary(step) => Some(step),
                    Self::Join(_) => None,
                });
                return step.run_before(later_steps, rows, reservation);
            }
            Self::Join(build) => build,
        };
        let Some(shared) = build.load_table(context).await? else {
            return not_impl_err!("the build side of a join has no table");
        };
        let output = build.join.probe_vectors(&shared.table, rows)?;
        reservation.try_resize(output.get_memory_bytes()).map(|()| output)
    }
}

/// The result of [`VectorSteps::compute_output`].
pub(crate) enum StepOutput {
    Vectors(VectorBatch, MemoryReservation),
    /// A step has declined.
    Batches(BatchStream),
}

impl VectorSteps {
    /// Returns `executable`, which is equivalent to the unary `operator`, or a faster equivalent.
    pub(crate) fn wrap_operator(operator: &PlanRef, executable: PlanRef) -> PlanRef {
        match Self::append_step(operator, &executable) {
            Some(steps) => OperatorExec::create_replacement(steps, Vec::new(), operator),
            None => executable,
        }
    }

    /// Like [`Self::wrap_operator`], for a join whose only child is its probe side.
    pub(crate) fn wrap_join(build: Arc<SharedBuild>, executable: PlanRef) -> PlanRef {
        let Some(mut chain) = Self::from_plan(executable.children()[0]).cloned() else {
            return executable;
        };
        chain.steps.push((Arc::new(Step::Join(build)), Arc::clone(&executable)));
        OperatorExec::create_replacement(chain, Vec::new(), &executable)
    }

    fn append_step(operator: &PlanRef, executable: &PlanRef) -> Option<Self> {
        let ([input], false) = (&operator.children()[..], TestSwitch::NoFusion.is_enabled()) else {
            return None;
        };
        let mut chain = match Self::from_plan(input) {
            Some(chain) => chain.clone(),
            None => {
                let parts = Arc::clone(Exchange::from_plan(skip_pacing(input))?.get_vectors()?);
                Self { parts, input_schema: input.schema(), steps: Vec::new() }
            }
        };
        // A filter or a projection alone does not pay for collecting its input.
        let step = compile_vector_step(operator)
            .filter(|step| !(chain.steps.is_empty() && step.is_row_wise()))?;
        chain.steps.push((Arc::new(Step::Unary(step)), Arc::clone(executable)));
        Some(chain)
    }

    pub(crate) fn from_plan(plan: &PlanRef) -> Option<&Self> {
        OperatorExec::find_operator(skip_pacing(plan))
    }

    pub(crate) async fn compute_output(&self, context: &Arc<TaskContext>) -> Result<StepOutput> {
        let reservation =
            MemoryConsumer::new("operators on vectors").register(context.memory_pool());
        let Ok(mut rows) = VectorStep::collect_input(&self.parts, &self.input_schema, &reservation)
        else {
            return self.run_originals(0, None, context);
        };
        for (index, (step, _)) in self.steps.iter().enumerate() {
            match step.run(&self.steps[index + 1..], &rows, &reservation, context).await {
                Ok(output) => rows = output,
                Err(cause) => {
                    check_preemption().map_err(wrap_error)?;
                    tracing::debug!(%cause, "an operator does not run on vectors");
                    reservation.shrink(reservation.size().saturating_sub(rows.get_memory_bytes()));
                    let input = (index > 0).then(|| decode_rows(rows, reservation, context));
                    return self.run_originals(index, input, context);
                }
            }
        }
        Ok(StepOutput::Vectors(rows, reservation))
    }

    /// Runs the original operators from `first_index` on. The first reads `input`, or else the exchange.
    fn run_originals(
        &self,
        first_index: usize,
        input: Option<BatchStream>,
        context: &Arc<TaskContext>,
    ) -> Result<StepOutput> {
        let mut plan = input.map(|it| SingleUse::create_leaf(it, &self.steps[first_index - 1].1));
        for (_, original) in &self.steps[first_index..] {
            plan = Some(match plan {
                Some(input) => replace_steps(original, input)?,
                None => Arc::clone(original),
            });
        }
        let plan = plan.expect("there is at least one step");
        Ok(StepOutput::Batches(plan.execute(0, Arc::clone(context))?.boxed()))
    }
}

fn skip_pacing(plan: &PlanRef) -> &PlanRef {
    if is_pacing(plan) { plan.children()[0] } else { plan }
}

/// Returns `plan`, whose only leaf is [`VectorSteps`], with `input` instead of that leaf.
fn replace_steps(plan: &PlanRef, input: PlanRef) -> Result<PlanRef> {
    match plan.children()[..] {
        [child] => replace_children(plan, vec![replace_steps(child, input)?]),
        _ => Ok(input),
    }
}

fn decode_rows(
    rows: VectorBatch,
    reservation: MemoryReservation,
    context: &TaskContext,
) -> BatchStream {
    let decode_slice = move |slice: VectorBatch| {
        let _held_until_the_stream_drops = &reservation;
        Ok(slice.to_batch()?)
    };
    let slices = rows.divide_rows(context.session_config().batch_size());
    yield_between_batches(stream::iter(slices).map(decode_slice).boxed())
}

impl StreamOperator for VectorSteps {
    fn execute(
        &self,
        _: &[PlanRef],
        _: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let chain = self.clone();
        let open_stream = async move {
            Result::<_>::Ok(match chain.compute_output(&context).await? {
                StepOutput::Vectors(rows, reservation) => decode_rows(rows, reservation, &context),
                StepOutput::Batches(batches) => batches,
            })
        };
        Ok(stream::once(open_stream).try_flatten().boxed())
    }
}

impl fmt::Display for VectorSteps {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("VectorSteps")
    }
}
