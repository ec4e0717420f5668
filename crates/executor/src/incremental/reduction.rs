//! Adds to and subtracts from the output of a partial aggregate.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, AsArray, BooleanArray, BooleanBufferBuilder, ListArray,
    PrimitiveArray, RecordBatch, UInt32Array, downcast_primitive_array,
};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::compute::kernels::cmp::{distinct, not_distinct};
use arrow::compute::{cast, concat_batches, filter, filter_record_batch, not, nullif, take};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Int64Type, SchemaRef, ToByteSlice};
use datafusion::common::Result;
use datafusion::execution::{FunctionRegistry, TaskContext};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::{CastExpr, Column, lit};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use rustc_hash::FxHashMap;
use shoal_functions::decimals::find_decimal_subtraction;
use shoal_functions::float_aggregates::{FloatSum, StateSubtraction, find_moment_subtraction};
use shoal_planner::{OperatorExec, PlanRef, RowSource, cast_batch, is_deterministic};

use super::create_fallback_error;
use super::extremes::{Ranking, subtract_rankings};
use super::hash_index::KeyHash;
use super::keyed_rows::{KeyedRows, encode_rows};
use super::list_order::ListOrder;
use crate::attempt::reuse::{can_merge_outputs, merge_outputs};
use crate::batches::measure_batch;
use crate::memory::create_reservation;
use crate::pool::yielding::yield_between_batches;

/// The root of a stage.
pub(super) struct Reduction {
    /// An aggregate also counts the rows of each group, and has the totals that its `rules` need.
    plan: PlanRef,
    /// The number of columns without those.
    column_count: usize,
    key_count: usize,
    /// The rule for each column after the keys.
    rules: Vec<Subtraction>,
    /// Those that [`Subtraction::RankedExtreme`] refers to.
    rankings: Vec<Ranking>,
}

/// What follows if the row that has the minimum or maximum of a group is removed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ExtremeRecovery {
    /// The subtraction fails, and the caller computes the group again.
    Recompute,
    /// The group also keeps its next values. Such an aggregate is not fused.
    Ranking,
}

/// How the state of some rows is removed from that of a superset.
#[derive(Clone, Copy)]
enum Subtraction {
    Count,
    /// The sum is NULL if this other column becomes zero.
    Sum {
        count_index: usize,
    },
    /// An exact sum or statistic of floats or of `numeric` values. It rarely fails.
    Encoded(StateSubtraction),
    /// A minimum or maximum is known only if no removed row has it, or if an added one has.
    Extreme,
    /// The same, of booleans or 32-bit integers. Most rows may have the extreme, as with the scale of a
    /// `numeric` sum. It is also known if the remaining mean differs from it by under one.
    TiedExtreme {
        /// The column that counts the values. The next one has their sum.
        count_index: usize,
    },
    /// The same, with the next values in another column.
    RankedExtreme {
        ranking_index: usize,
        column_index: usize,
    },
    /// The state of a [`Ranking`].
    Ranking,
    /// The elements of an `array_agg` without an order.
    List,
    Unsupported,
}

impl Subtraction {
    fn is_extreme(&self) -> bool {
        matches!(self, Self::Extreme | Self::TiedExtreme { .. } | Self::RankedExtreme { .. })
    }
}

impl Reduction {
    /// Returns `None` unless the outputs of `plan` can be merged. `context` has the functions.
    pub(super) fn new(
        plan: &PlanRef,
        list_order: ListOrder,
        extremes: ExtremeRecovery,
        context: &TaskContext,
    ) -> Result<Option<Self>> {
        let column_count = plan.schema().fields().len();
        let is_mergeable = can_merge_outputs(plan) && is_deterministic(plan.children()[0]);
        let Some(aggregate) = plan.downcast_ref::<AggregateExec>().filter(|_| is_mergeable) else {
            return Ok(None);
        };
        let schema = aggregate.input().schema();
        let (count, sum) = (context.udaf("count")?, context.udaf("sum")?);
        let mut totals = vec![(count.clone(), lit(1_i64), None, Subtraction::Count)];
        let (mut rules, mut rankings) = (Vec::new(), Vec::new());
        for (function, condition) in zip(aggregate.aggr_expr(), aggregate.filter_expr()) {
            let mut rule = choose_subtraction(function, column_count)?;
            match (&mut rule, &function.expressions()[..]) {
                (Subtraction::List, _) if list_order == ListOrder::Shared => {
                    rule = Subtraction::Unsupported;
                }
                (Subtraction::Sum { count_index }, [argument])
                    if condition.is_some() || argument.nullable(&schema)? =>
                {
                    *count_index += totals.len();
                    totals.push((
                        count.clone(),
                        argument.clone(),
                        condition.clone(),
                        Subtraction::Count,
                    ));
                }
                (Subtraction::Extreme | Subtraction::TiedExtreme { .. }, [argument])
                    if extremes == ExtremeRecovery::Ranking
                        && let Some(ranking) =
                            Ranking::new(function, &argument.data_type(&schema)?) =>
                {
                    let (ranking_index, column_index) =
                        (rankings.len(), column_count + totals.len());
                    let total = Arc::new(ranking.clone().into());
                    totals.push((total, argument.clone(), condition.clone(), Subtraction::Ranking));
                    rankings.push(ranking);
                    rule = Subtraction::RankedExtreme { ranking_index, column_index };
                }
                (Subtraction::TiedExtreme { count_index }, [argument]) => {
                    *count_index += totals.len();
                    let sum_rule = Subtraction::Sum { count_index: *count_index };
                    let term = Arc::new(CastExpr::new(argument.clone(), DataType::Int64, None));
                    totals.push((
                        count.clone(),
                        term.clone(),
                        condition.clone(),
                        Subtraction::Count,
                    ));
                    totals.push((sum.clone(), term, condition.clone(), sum_rule));
                }
                _ => {}
            }
            rules.extend(function.state_fields()?.iter().map(|_| rule));
        }
        let key_count = column_count - rules.len();
        let (mut functions, mut filters) =
            (aggregate.aggr_expr().to_vec(), aggregate.filter_expr().to_vec());
        for (index, (function, argument, condition, rule)) in totals.into_iter().enumerate() {
            let total = AggregateExprBuilder::new(function, vec![argument]);
            functions
                .push(total.schema(schema.clone()).alias(format!("rows#{index}")).build()?.into());
            filters.push(condition);
            rules.push(rule);
        }
        let (group_by, input) = (aggregate.group_expr().clone(), aggregate.input().clone());
        let mode = AggregateMode::Partial;
        let plan =
            Arc::new(AggregateExec::try_new(mode, group_by, functions, filters, input, schema)?);
        Ok(Some(Self { plan, column_count, key_count, rules, rankings }))
    }

    /// Returns the plan whose outputs [`Self::update_rows`] takes.
    pub(super) fn get_plan(&self) -> &PlanRef {
        &self.plan
    }

    /// Returns whether a subtraction is unlikely to fail.
    pub(super) fn is_invertible(&self) -> bool {
        let is_invertible =
            |rule: &Subtraction| !rule.is_extreme() && !matches!(rule, Subtraction::Unsupported);
        self.rules.iter().all(is_invertible)
    }

    /// Returns whether a row that is both added and removed has no effect, even if it never existed.
    pub(super) fn cancels_equal_rows(&self) -> bool {
        !self
            .rules
            .iter()
            .any(|it| matches!(it, Subtraction::Extreme | Subtraction::TiedExtreme { .. }))
    }

    /// Returns whether `columns` are the keys of an aggregate, in their order.
    pub(super) fn has_keys(&self, columns: &[usize]) -> bool {
        columns.iter().copied().eq(0..self.key_count)
    }

    /// Returns an empty container for outputs, in which a key may have several rows.
    pub(super) fn create_rows(&self) -> KeyedRows {
        KeyedRows::new(0..self.key_count)
    }

    /// Like [`Self::update_rows`] without removed rows. The first output of an aggregate has few
    /// repeated keys, so it is not merged.
    pub(super) async fn add_rows(
        &self,
        rows: &mut KeyedRows,
        added: Vec<RecordBatch>,
        changed: &mut Vec<KeyHash>,
        context: &Arc<TaskContext>,
    ) -> Result<()> {
        if !rows.is_empty() {
            return self.update_rows(rows, added, Vec::new(), changed, context).await.map(drop);
        }
        let added = self.drop_empty_groups(added)?;
        changed.extend(added.iter().flat_map(|batch| rows.hash_keys(batch)));
        rows.insert_rows(added)
    }

    /// Merges `added` into `rows`, and subtracts `removed`, whose input must be part of theirs. Adds
    /// the hashes of their keys to `changed`.
    /// Returns false, and leaves `rows` unusable, if the states do not determine the difference.
    pub(super) async fn update_rows(
        &self,
        rows: &mut KeyedRows,
        added: Vec<RecordBatch>,
        removed: Vec<RecordBatch>,
        changed: &mut Vec<KeyHash>,
        context: &Arc<TaskContext>,
    ) -> Result<bool> {
        let (mut added, removed) =
            (self.drop_empty_groups(added)?, self.drop_empty_groups(removed)?);
        if added.is_empty() && removed.is_empty() {
            return Ok(true);
        } else if !removed.is_empty()
            && self.rules.iter().any(|it| matches!(it, Subtraction::Unsupported))
        {
            return Ok(false);
        }
        let start_index = changed.len();
        changed.extend(added.iter().chain(&removed).flat_map(|batch| rows.hash_keys(batch)));
        let has_extremes = !removed.is_empty() && self.rules.iter().any(Subtraction::is_extreme);
        let added_groups = match has_extremes && !added.is_empty() {
            true => Some(self.merge_rows(added.clone(), context).await?),
            false => None,
        };
        added.extend(rows.take_rows(&changed[start_index..].iter().copied().collect())?);
        let mut merged = self.merge_rows(added, context).await?;
        if !removed.is_empty() {
            let removed = self.merge_rows(removed, context).await?;
            let difference = self.subtract_groups(&merged, &removed, added_groups.as_ref())?;
            let Some(difference) = difference else { return Ok(false) };
            merged = difference;
        }
        rows.insert_rows(vec![merged])?;
        Ok(true)
    }

    /// Returns the index of each key that is a column of the aggregate's input, with that column's.
    pub(super) fn list_column_keys(&self) -> Vec<(usize, usize)> {
        let aggregate: &AggregateExec = self.plan.downcast_ref().expect("the plan is an aggregate");
        let keys = zip(0.., aggregate.group_expr().expr());
        let keys = keys
            .filter_map(|(index, (key, _))| Some((index, key.downcast_ref::<Column>()?.index())));
        keys.filter(|_| !aggregate.group_expr().has_grouping_set()).collect()
    }

    /// Removes the totals that an aggregate emits for no rows, and then the empty batches.
    fn drop_empty_groups(&self, mut batches: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
        for batch in &mut batches {
            *batch = filter_record_batch(batch, &not(&is_zero(batch.column(self.column_count)))?)?;
        }
        batches.retain(|batch| batch.num_rows() > 0);
        Ok(batches)
    }

    async fn merge_rows(
        &self,
        batches: Vec<RecordBatch>,
        context: &Arc<TaskContext>,
    ) -> Result<RecordBatch> {
        let schema = self.plan.schema();
        let rows = create_leaf(batches, schema.clone());
        let merged = collect_rows(merge_outputs(&self.plan, rows)?, context).await?;
        let merged: Vec<_> = merged.into_iter().map(|it| cast_batch(it, &schema)).try_collect()?;
        Ok(concat_batches(&schema, &merged)?)
    }

    /// `groups` include both `removed` and `added`.
    fn subtract_groups(
        &self,
        groups: &RecordBatch,
        removed: &RecordBatch,
        added: Option<&RecordBatch>,
    ) -> Result<Option<RecordBatch>> {
        let added_indices = added.map(|it| match_keys(groups, it, self.key_count)).transpose()?;
        let Some(indices) = match_keys(groups, removed, self.key_count)? else {
            return Ok(None);
        };
        let operands = removed.columns()[self.key_count..].iter();
        let operands: Vec<_> = operands.map(|it| take(it, &indices, None)).try_collect()?;
        let mut columns = groups.columns().to_vec();
        let list_rules = || zip(self.key_count.., zip(&self.rules, &operands));
        for (index, (rule, operand)) in list_rules() {
            if let Subtraction::Count | Subtraction::Sum { .. } = rule {
                columns[index] = subtract_numbers(&columns[index], operand)?;
            } else if let Subtraction::Encoded(subtract_states) = rule {
                let Some(sums) = subtract_states(&columns[index], operand) else {
                    return Ok(None);
                };
                columns[index] = sums;
            } else if let Subtraction::Ranking = rule {
                columns[index] = subtract_rankings(&columns[index], operand)?;
            }
        }
        let has_rows = not(&is_zero(&columns[self.column_count]))?;
        for (index, (rule, operand)) in list_rules() {
            match *rule {
                Subtraction::Sum { count_index } if count_index != self.column_count => {
                    columns[index] = nullif(&columns[index], &is_zero(&columns[count_index]))?;
                }
                Subtraction::List => match subtract_lists(&columns[index], operand, &has_rows)? {
                    Some(lists) => columns[index] = lists,
                    None => return Ok(None),
                },
                Subtraction::RankedExtreme { ranking_index, column_index } => {
                    let rankings = [groups.column(column_index), &columns[column_index]];
                    let ranking = &self.rankings[ranking_index];
                    match ranking.update_extremes(&columns[index], rankings, &has_rows)? {
                        Some(extremes) => columns[index] = extremes,
                        None => return Ok(None),
                    }
                }
                Subtraction::Extreme | Subtraction::TiedExtreme { .. } => {
                    let is_removed = not_distinct(&columns[index], operand)?;
                    let mut unknown = is_removed.values() & has_rows.values();
                    if let (Some(added), Some(Some(indices))) = (added, &added_indices) {
                        let added = take(added.column(index), indices, None)?;
                        unknown = &unknown & distinct(&columns[index], &added)?.values();
                    }
                    if let Subtraction::TiedExtreme { count_index } = *rule {
                        let [counts, sums] = [&columns[count_index], &columns[count_index + 1]];
                        unknown = &unknown & &find_distant_means(&columns[index], counts, sums)?;
                    }
                    if unknown.set_indices().any(|row| operand.is_valid(row)) {
                        return Ok(None);
                    }
                }
                _ => {}
            }
        }
        Ok(Some(filter_record_batch(&RecordBatch::try_new(groups.schema(), columns)?, &has_rows)?))
    }
}

/// A rule that needs a count gets the column `count_index`.
fn choose_subtraction(function: &AggregateFunctionExpr, count_index: usize) -> Result<Subtraction> {
    let [state] = &function.state_fields()?[..] else { return Ok(Subtraction::Unsupported) };
    let is_exact = state.data_type().is_integer() || state.data_type().is_decimal();
    Ok(match function.fun().name() {
        _ if function.is_distinct() => Subtraction::Unsupported,
        "count" if is_exact => Subtraction::Count,
        "sum" if is_exact => Subtraction::Sum { count_index },
        "sum" | "avg" if function.field().data_type() == &DataType::Float64 => {
            Subtraction::Encoded(FloatSum::subtract_states)
        }
        name if function.field().data_type() == &DataType::Float64
            && let Some(subtraction) = find_moment_subtraction(name) =>
        {
            Subtraction::Encoded(subtraction)
        }
        name if let Some(subtraction) = find_decimal_subtraction(name) => {
            Subtraction::Encoded(subtraction)
        }
        "array_agg"
            if let DataType::List(element) = state.data_type()
                && element
                    .data_type()
                    .primitive_width()
                    .is_some_and(|it| it <= size_of::<u128>()) =>
        {
            Subtraction::List
        }
        "min" | "max" | "bool_and" | "bool_or"
            if matches!(state.data_type(), DataType::Boolean | DataType::Int32) =>
        {
            Subtraction::TiedExtreme { count_index }
        }
        "min" | "max" if !state.data_type().is_nested() => Subtraction::Extreme,
        _ => Subtraction::Unsupported,
    })
}

/// Returns the groups that have no values, or whose mean differs from their bound in `extremes` by at
/// least one. Each of the others has a value that equals that bound.
fn find_distant_means(
    extremes: &ArrayRef,
    counts: &ArrayRef,
    sums: &ArrayRef,
) -> Result<BooleanBuffer> {
    let extremes = cast(extremes, &DataType::Int64)?;
    let columns = [&extremes, counts, sums].map(|it| it.as_primitive::<Int64Type>());
    Ok(BooleanBuffer::collect_bool(extremes.len(), |row| {
        let [extreme, count, sum] = columns.map(|it| i128::from(it.value(row)));
        (extreme * count - sum).abs() >= count
    }))
}

fn is_zero(counts: &ArrayRef) -> BooleanArray {
    BooleanArray::from_unary(counts.as_primitive::<Int64Type>(), |count| count == 0)
}

/// A NULL in `right` leaves the value of `left`.
fn subtract_numbers(left: &ArrayRef, right: &ArrayRef) -> Result<ArrayRef> {
    fn subtract_values<T: ArrowPrimitiveType>(
        left: &PrimitiveArray<T>,
        right: &ArrayRef,
    ) -> ArrayRef {
        let pairs = zip(left.values(), right.as_primitive::<T>());
        let values = pairs.map(|(left, right)| left.sub_wrapping(right.unwrap_or_default()));
        let values = PrimitiveArray::<T>::new(values.collect(), left.nulls().cloned());
        Arc::new(values.with_data_type(left.data_type().clone()))
    }
    downcast_primitive_array!(
        left => Ok(subtract_values(left, right)),
        _ => Err(create_fallback_error("a state is not a number"))
    )
}

/// Returns for each row of `groups` the row of `removed` that has its keys. Returns `None` unless
/// each of `removed` matches exactly once: a merge may leave several rows for a key.
fn match_keys(
    groups: &RecordBatch,
    removed: &RecordBatch,
    key_count: usize,
) -> Result<Option<UInt32Array>> {
    if key_count == 0 {
        let is_single = groups.num_rows() == 1 && removed.num_rows() == 1;
        return Ok(is_single.then(|| vec![0].into()));
    }
    let [left, right] = encode_rows([groups, removed], key_count)?;
    let by_key = FxHashMap::from_iter(right.iter().zip(0_u32..));
    let indices = UInt32Array::from_iter(left.iter().map(|key| by_key.get(&key).copied()));
    let is_bijective = indices.len() - indices.null_count() == removed.num_rows()
        && indices.iter().flatten().all_unique();
    Ok(is_bijective.then_some(indices))
}

/// Removes the elements of each of `removed` from the same row of `lists`, as from a multiset. Returns
/// `None` if that leaves nothing of a list whose group `has_rows`, since that would have to be NULL.
fn subtract_lists(
    lists: &ArrayRef,
    removed: &ArrayRef,
    has_rows: &BooleanArray,
) -> Result<Option<ArrayRef>> {
    fn remove_elements<T: ArrowPrimitiveType>(
        elements: &PrimitiveArray<T>,
        removed: &ArrayRef,
        first_index: usize,
        is_kept: &mut BooleanBufferBuilder,
    ) {
        let encode_value = |value: Option<T::Native>| {
            value.map(|value| {
                let mut bytes = [0; size_of::<u128>()];
                bytes[..size_of_val(&value)].copy_from_slice(value.to_byte_slice());
                u128::from_ne_bytes(bytes)
            })
        };
        let mut counts = FxHashMap::<_, usize>::default();
        removed
            .as_primitive::<T>()
            .iter()
            .for_each(|it| *counts.entry(encode_value(it)).or_default() += 1);
        for (index, value) in zip(first_index.., elements) {
            if let Some(count) = counts.get_mut(&encode_value(value)).filter(|count| **count > 0) {
                *count -= 1;
                is_kept.set_bit(index, false);
            }
        }
    }
    let (lists, removed) = (lists.as_list::<i32>(), removed.as_list::<i32>());
    let (field, offsets, elements, nulls) = lists.clone().into_parts();
    let mut is_kept = BooleanBufferBuilder::new(elements.len());
    is_kept.append_n(offsets[0] as usize, false);
    is_kept.append_n((offsets[lists.len()] - offsets[0]) as usize, true);
    let mut lengths = Vec::from_iter(offsets.lengths());
    for (row, removed) in removed.iter().enumerate().filter_map(|(row, it)| Some((row, it?))) {
        let (list, first_index) = (lists.value(row), offsets[row] as usize);
        let list = list.as_ref();
        downcast_primitive_array!(
            list => remove_elements(list, &removed, first_index, &mut is_kept),
            _ => return Ok(None)
        );
        lengths[row] = lengths[row].saturating_sub(removed.len());
        if lengths[row] == 0 && has_rows.value(row) {
            return Ok(None);
        }
    }
    let is_kept = BooleanArray::from(is_kept.finish());
    let elements = filter(&elements.slice(0, is_kept.len()), &is_kept)?;
    if elements.len() != lengths.iter().sum::<usize>() {
        return Ok(None);
    }
    Ok(Some(Arc::new(ListArray::try_new(
        field,
        OffsetBuffer::from_lengths(lengths),
        elements,
        nulls,
    )?)))
}

/// Returns a plan that produces `batches`.
pub(super) fn create_leaf(batches: Vec<RecordBatch>, schema: SchemaRef) -> PlanRef {
    OperatorExec::create_plan(RowSource::Loaded(batches.into()), Vec::new(), schema)
}

/// Returns the rows of `plan`, or fails if the memory pool has no room for them.
pub(super) async fn collect_rows(
    plan: PlanRef,
    context: &Arc<TaskContext>,
) -> Result<Vec<RecordBatch>> {
    let reservation = create_reservation("a stage's output", context.memory_pool());
    let (schema, batches) = (plan.schema(), plan.execute(0, Arc::clone(context))?);
    let batches = batches.map(move |batch| {
        let batch = cast_batch(batch?, &schema)?;
        reservation.try_grow(measure_batch(&batch))?;
        Ok(batch)
    });
    yield_between_batches(batches.boxed()).try_collect().await
}
