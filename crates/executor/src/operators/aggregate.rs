//! Hash aggregation of any input, in any phase, on a [`GroupIndex`].
//!
//! A partial phase emits its groups and starts again when they are many or memory is refused. A
//! final phase then hands them, and the rest of its input, to DataFusion's operator, which can spill.

use std::fmt;
use std::iter::zip;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{
    AggregateExec, AggregateInputMode, AggregateMode, AggregateOutputMode, GroupClusteringMode,
    aggregate_expressions, evaluate_group_by,
};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use shoal_core::{TestSwitch, check_preemption};
use shoal_functions::map_aggregates::{FIRST_BY_KEY, SUM_BY_KEY};
use shoal_fusion::{GroupIndex, create_groups_accumulator, create_list_accumulator};
use shoal_planner::{BatchStream, OperatorExec, PlanRef, StreamOperator};
use shoal_vector::has_integer_form;
use shoal_vector::loops::map_values;

use crate::attempt::stage::replace_children;
use crate::batches::stream_slices;
use crate::memory::create_reservation;
use crate::operators::spilled_rows::SingleUse;
use crate::wrap_error;

/// Each key without an integer form needs a hash table, where DataFusion has one for all.
const MAX_DICTIONARY_COUNT: usize = 2;
/// A partial phase with more groups would miss the CPU's caches.
const MAX_PARTIAL_GROUP_COUNT: usize = 480 << 10;
/// Growing a larger table would take long without a preemption point.
const MAX_FINAL_GROUP_COUNT: usize = 4 << 20;
/// DataFusion cannot spill a part of a group, and needs more memory for groups of this mean size.
const MIN_UNSPILLED_GROUP_BYTES: usize = 4 << 20;

pub(crate) struct HashAggregate {
    original: PlanRef,
}

impl HashAggregate {
    /// Returns `plan`, or an equivalent operator if it is an aggregate that this module speeds up.
    pub(crate) fn wrap_aggregate(plan: PlanRef) -> PlanRef {
        match plan.downcast_ref::<AggregateExec>() {
            Some(aggregate) if is_supported(aggregate, &plan.schema()) => {
                let operator = Self { original: Arc::clone(&plan) };
                OperatorExec::create_replacement(operator, vec![aggregate.input().clone()], &plan)
            }
            _ => plan,
        }
    }
}

fn is_supported(aggregate: &AggregateExec, schema: &SchemaRef) -> bool {
    let (group_by, functions) = (aggregate.group_expr(), aggregate.aggr_expr());
    let keys = &schema.fields()[..group_by.num_group_exprs()];
    let dictionary_count = keys.iter().filter(|key| !has_integer_form(key.data_type())).count();
    let has_leading_keys = (group_by.expr().iter().enumerate())
        .all(|(index, (key, _))| key.downcast_ref().map(Column::index) == Some(index));
    // Without keys, DataFusion's operator neither emits a state early nor releases its memory.
    let is_partial = *aggregate.mode() == AggregateMode::Partial;
    let can_shrink = |function: &AggregateFunctionExpr| match function.fun().name() {
        "array_agg" => is_partial,
        "count" => is_partial && counts_distinct_strings(function),
        name => [FIRST_BY_KEY, SUM_BY_KEY].contains(&name),
    };
    !TestSwitch::NoFusion.is_enabled()
        && *aggregate.group_clustering_mode() == GroupClusteringMode::None
        && aggregate.limit_options().is_none()
        && functions.iter().all(|function| function.order_bys().is_empty())
        && !keys.iter().any(|key| key.data_type().is_nested())
        && (has_raw_input(aggregate) || has_leading_keys)
        && (dictionary_count < keys.len() && dictionary_count <= MAX_DICTIONARY_COUNT
            || keys.is_empty() && functions.iter().any(|it| can_shrink(it))
            || functions.iter().any(|function| create_list_accumulator(function).is_some()))
}

/// Returns whether `function` is a `count(DISTINCT)` whose state is a list of strings.
pub(crate) fn counts_distinct_strings(function: &AggregateFunctionExpr) -> bool {
    function.fun().name() == "count"
        && function.is_distinct()
        && function.expressions().len() == 1
        && matches!(&function.state_fields().unwrap_or_default()[..], [state] if matches!(
            state.data_type(),
            DataType::List(element) if element.data_type().is_string() || element.data_type().is_binary()
        ))
}

fn has_raw_input(aggregate: &AggregateExec) -> bool {
    aggregate.mode().input_mode() == AggregateInputMode::Raw
}

fn downcast_aggregate(plan: &PlanRef) -> &AggregateExec {
    plan.downcast_ref().expect("wrap_aggregate checked the type")
}

impl StreamOperator for HashAggregate {
    fn execute(
        &self,
        inputs: &[PlanRef],
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<BatchStream> {
        let aggregate = downcast_aggregate(&self.original);
        let keys = &schema.fields()[..aggregate.group_expr().num_group_exprs()];
        let consumer = MemoryConsumer::new("an aggregate").with_can_spill(true);
        let execution = Execution {
            plan: Arc::clone(&self.original),
            arguments: aggregate_expressions(aggregate.aggr_expr(), aggregate.mode(), keys.len())?,
            index: GroupIndex::new(keys.iter().map(|key| key.data_type().clone())),
            accumulators: create_accumulators(aggregate)?,
            reservation: consumer.register(context.memory_pool()),
            input: inputs[0].execute(0, Arc::clone(&context))?.fuse().boxed(),
            has_emitted: false,
            context,
        };
        let outputs = stream::try_unfold(Some(execution), |execution| async move {
            match execution {
                Some(execution) => execution.run_until_output().await.map(Some),
                None => Ok(None),
            }
        });
        Ok(outputs.try_flatten().fuse().boxed())
    }
}

impl fmt::Display for HashAggregate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("HashAggregate")
    }
}

fn create_accumulators(aggregate: &AggregateExec) -> Result<Vec<Box<dyn GroupsAccumulator>>> {
    aggregate.aggr_expr().iter().map(create_groups_accumulator).collect()
}

struct Execution {
    /// DataFusion's operator.
    plan: PlanRef,
    context: Arc<TaskContext>,
    input: BatchStream,
    /// The arguments or the states of each function.
    arguments: Vec<Vec<PhysicalExprRef>>,
    index: GroupIndex,
    accumulators: Vec<Box<dyn GroupsAccumulator>>,
    /// It covers the groups twice, because they are copied when they grow or are emitted.
    reservation: MemoryReservation,
    has_emitted: bool,
}

impl Execution {
    /// Returns the next part of the output, and the execution unless that part is the last.
    async fn run_until_output(mut self) -> Result<(BatchStream, Option<Self>)> {
        let plan = Arc::clone(&self.plan);
        let aggregate = downcast_aggregate(&plan);
        let output_mode = aggregate.mode().output_mode();
        let (is_final, mut row_count) = (output_mode == AggregateOutputMode::Final, 0);
        while let Some(batch) = self.input.try_next().await? {
            if batch.num_rows() == 0 {
                continue;
            }
            row_count += batch.num_rows();
            self.add_batch(&batch)?;
            let size_bytes = self.index.get_memory_bytes()
                + self.accumulators.iter().map(|accumulator| accumulator.size()).sum::<usize>();
            let max_count = if is_final { MAX_FINAL_GROUP_COUNT } else { MAX_PARTIAL_GROUP_COUNT };
            if is_final
                && self.reservation.consumer().can_spill()
                && size_bytes >= MIN_UNSPILLED_GROUP_BYTES * self.index.get_group_count()
            {
                self.reservation = create_reservation("an aggregate", self.context.memory_pool());
            }
            let is_full = self.reservation.try_resize(2 * size_bytes).is_err()
                || self.index.get_group_count() > max_count;
            if is_final && is_full {
                return Ok((self.continue_with_spilling()?, None));
            } else if self.should_skip_grouping(row_count) {
                let groups = self.emit_groups(output_mode, plan.schema())?;
                return Ok((groups.chain(self.convert_remaining_rows()).boxed(), None));
            } else if is_full {
                return Ok((self.emit_groups(output_mode, plan.schema())?, Some(self)));
            }
        }
        let has_total = aggregate.group_expr().is_empty() || !aggregate.group_expr().is_single();
        let rows = match self.index.get_group_count() {
            0 if has_total && !self.has_emitted => execute_over(&plan, self.input, self.context)?,
            0 => stream::empty().boxed(),
            _ => self.emit_groups(output_mode, plan.schema())?,
        };
        Ok((rows, None))
    }

    fn add_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let aggregate = downcast_aggregate(&self.plan);
        let inputs = evaluate_inputs(aggregate, &self.arguments, batch)?;
        for keys in evaluate_group_by(aggregate.group_expr(), batch)?
            .into_iter()
            .pad_using(1, |_| Vec::new())
        {
            check_preemption().map_err(wrap_error)?;
            let groups = self.index.assign_groups(&keys, batch.num_rows())?;
            let groups = map_values(&groups, |group| group as usize);
            let group_count = self.index.get_group_count();
            for (accumulator, (values, filter)) in zip(&mut self.accumulators, &inputs) {
                if has_raw_input(aggregate) {
                    let filter = filter.as_ref().map(AsArray::as_boolean);
                    accumulator.update_batch(values, &groups, filter, group_count)?;
                } else {
                    accumulator.merge_batch(values, &groups, group_count)?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether this is the first phase, and nearly each of `row_count` rows is a group.
    fn should_skip_grouping(&self, row_count: usize) -> bool {
        let aggregate = downcast_aggregate(&self.plan);
        let options = &self.context.session_config().options().execution;
        *aggregate.mode() == AggregateMode::Partial
            && aggregate.group_expr().is_single()
            && row_count >= options.skip_partial_aggregation_probe_rows_threshold
            && self.index.get_group_count() as f64
                > row_count as f64 * options.skip_partial_aggregation_probe_ratio_threshold
    }

    /// Returns a group for each row of the remaining input.
    fn convert_remaining_rows(self) -> BatchStream {
        let Self { plan, input, arguments, accumulators, .. } = self;
        let convert_batch = move |batch: Result<RecordBatch>| {
            let (aggregate, batch) = (downcast_aggregate(&plan), batch?);
            let mut columns = evaluate_group_by(aggregate.group_expr(), &batch)?.concat();
            let inputs = evaluate_inputs(aggregate, &arguments, &batch)?;
            for (accumulator, (values, filter)) in zip(&accumulators, &inputs) {
                let filter = filter.as_ref().map(AsArray::as_boolean);
                columns.extend(accumulator.convert_to_state(values, filter)?);
            }
            Ok(RecordBatch::try_new(plan.schema(), columns)?)
        };
        let batches = input.try_filter(|batch| std::future::ready(batch.num_rows() > 0));
        batches.map(convert_batch).boxed()
    }

    /// Removes all groups, of which there must be some. Their memory stays reserved by the stream.
    fn emit_groups(&mut self, mode: AggregateOutputMode, schema: SchemaRef) -> Result<BatchStream> {
        let mut columns = self.index.take_keys()?;
        let replacements = create_accumulators(downcast_aggregate(&self.plan))?;
        for mut accumulator in std::mem::replace(&mut self.accumulators, replacements) {
            check_preemption().map_err(wrap_error)?;
            match mode {
                AggregateOutputMode::Partial => columns.extend(accumulator.state(EmitTo::All)?),
                AggregateOutputMode::Final => columns.push(accumulator.evaluate(EmitTo::All)?),
            }
        }
        self.has_emitted = true;
        Ok(stream_slices(
            RecordBatch::try_new(schema, columns)?,
            &self.context,
            self.reservation.take(),
        ))
    }

    /// Returns DataFusion's final aggregate of the groups so far and the remaining input.
    fn continue_with_spilling(mut self) -> Result<BatchStream> {
        let plan = Arc::clone(&self.plan);
        let aggregate = downcast_aggregate(&plan);
        if !has_raw_input(aggregate) {
            let groups =
                self.emit_groups(AggregateOutputMode::Partial, aggregate.input().schema())?;
            return execute_over(&plan, groups.chain(self.input).boxed(), self.context);
        }
        let rows = std::mem::replace(&mut self.input, stream::empty().boxed());
        let rows = SingleUse::create_leaf(rows, aggregate.input());
        let partial = create_phase(aggregate, AggregateMode::Partial, rows)?;
        let states = (self.emit_groups(AggregateOutputMode::Partial, partial.schema())?)
            .chain(partial.execute(0, Arc::clone(&self.context))?);
        let states = SingleUse::create_leaf(states.boxed(), &partial);
        let merge = create_phase(aggregate, AggregateMode::Final, states)?;
        Ok(merge.execute(0, self.context)?.boxed())
    }
}

/// Returns the phase `mode` of `aggregate` over `input`.
pub(super) fn create_phase(
    aggregate: &AggregateExec,
    mode: AggregateMode,
    input: PlanRef,
) -> Result<PlanRef> {
    let group_by = match mode.input_mode() {
        AggregateInputMode::Raw => aggregate.group_expr().clone(),
        AggregateInputMode::Partial => aggregate.group_expr().as_final(),
    };
    let (functions, filters) = (aggregate.aggr_expr().to_vec(), aggregate.filter_expr().to_vec());
    Ok(Arc::new(AggregateExec::try_new(
        mode,
        group_by,
        functions,
        filters,
        input,
        aggregate.input_schema(),
    )?))
}

/// Executes the unary `operator` over `rows` instead of its input.
fn execute_over(
    operator: &PlanRef,
    rows: BatchStream,
    context: Arc<TaskContext>,
) -> Result<BatchStream> {
    let leaf = SingleUse::create_leaf(rows, operator.children()[0]);
    Ok(replace_children(operator, vec![leaf])?.execute(0, context)?.boxed())
}

/// Returns the values of each function's `arguments`, and of its filter. An argument is not evaluated
/// in the rows that the filter rejects, where it might fail.
fn evaluate_inputs(
    aggregate: &AggregateExec,
    arguments: &[Vec<PhysicalExprRef>],
    batch: &RecordBatch,
) -> Result<Vec<(Vec<ArrayRef>, Option<ArrayRef>)>> {
    let evaluate_call = |(arguments, filter): (&Vec<PhysicalExprRef>, &Option<PhysicalExprRef>)| {
        let filter = (filter.as_ref().filter(|_| has_raw_input(aggregate)))
            .map(|filter| filter.evaluate(batch)?.into_array(batch.num_rows()))
            .transpose()?;
        let values = arguments.iter().map(|argument| {
            let values = match filter.as_ref().filter(|_| !argument.is::<Column>()) {
                Some(filter) => argument.evaluate_selection(batch, filter.as_boolean()),
                None => argument.evaluate(batch),
            };
            values?.into_array(batch.num_rows())
        });
        Ok((values.try_collect()?, filter))
    };
    zip(arguments, aggregate.filter_expr()).map(evaluate_call).collect()
}
