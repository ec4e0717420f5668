//! Feeds the selected rows to any of DataFusion's aggregates.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, ListArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::compute::take;
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use shoal_vector::Vector;
use shoal_vector::loops::map_values;

use super::extreme_codes::ExtremeCodes;
use super::seen_values::SeenValues;
use super::strings::{StringExtrema, find_string_direction};
use super::{Assignment, SPARE_ENTRY_COUNT, create_list_accumulator};
use crate::program::Operand;
use crate::rows::Rows;

/// Returns the fastest accumulator for `function`. It may support only `EmitTo::All`.
pub fn create_groups_accumulator(
    function: &Arc<AggregateFunctionExpr>,
) -> Result<Box<dyn GroupsAccumulator>> {
    if let Some(accumulator) = create_list_accumulator(function) {
        Ok(accumulator)
    } else if let Some(direction) = find_string_direction(function) {
        Ok(Box::new(StringExtrema::new(direction)))
    } else if function.groups_accumulator_supported() {
        function.create_groups_accumulator()
    } else {
        let function = function.clone();
        Ok(Box::new(GroupsAccumulatorAdapter::new(move || function.create_accumulator())))
    }
}

/// Returns whether the result of `function` depends only on the set of its first argument's values.
pub(crate) fn has_set_input(function: &AggregateFunctionExpr) -> bool {
    let arguments = function.expressions();
    let Some((value, others)) = arguments.split_first() else { return false };
    let sorts_itself = matches!(function.fun().name(), "array_agg" | "string_agg");
    function.is_distinct()
        && others.iter().all(|it| it.is::<Literal>())
        && function.order_bys().iter().all(|key| sorts_itself && key.expr.eq(value))
}

/// Returns the states of an empty `accumulator` in which each row is a group.
pub(super) fn convert_rows_to_states(
    mut accumulator: impl GroupsAccumulator,
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
) -> Result<Vec<ArrayRef>> {
    let groups = Vec::from_iter(0..arguments[0].len());
    accumulator.update_batch(arguments, &groups, filter, groups.len())?;
    accumulator.state(EmitTo::All)
}

pub(super) struct GeneralAccumulator<'a> {
    /// It has no spare entries.
    accumulator: Box<dyn GroupsAccumulator>,
    arguments: &'a [Operand],
    filter: Option<&'a Operand>,
    /// Set if only the first row with each value in a group matters.
    seen_values: Option<SeenValues>,
    /// Set for a `min` or a `max` of strings.
    extreme_codes: Option<ExtremeCodes>,
}

impl<'a> GeneralAccumulator<'a> {
    pub(super) fn new(
        function: &Arc<AggregateFunctionExpr>,
        arguments: &'a [Operand],
        filter: Option<&'a Operand>,
    ) -> Result<Self> {
        let (accumulator, seen_values) = (
            create_groups_accumulator(function)?,
            has_set_input(function).then(SeenValues::default),
        );
        let extreme_codes = find_string_direction(function).map(ExtremeCodes::new);
        Ok(Self { accumulator, arguments, filter, seen_values, extreme_codes })
    }

    pub(super) fn add_rows(
        &mut self,
        rows: &Rows,
        assignment: &Assignment,
        group_count: usize,
    ) -> Result<()> {
        let arguments = self.arguments.iter().map(|argument| rows.evaluate(argument));
        let (arguments, mut selection) =
            (arguments.collect::<Result<Vec<_>>>()?, rows.get_selection().clone());
        if let Some(filter) = self.filter {
            selection.retain_true(&rows.evaluate(filter)?.encode_values())?;
        }
        let list_entries = || match assignment {
            Assignment::Single(entry) => {
                Cow::from(vec![*entry as u32; rows.get_selection().get_row_count()])
            }
            Assignment::Each(entries) => Cow::from(entries),
        };
        let entry_count = SPARE_ENTRY_COUNT as usize + group_count;
        if let Some(seen) = &mut self.seen_values {
            seen.drop_repeated_rows(&arguments[0], &list_entries(), entry_count, &mut selection);
        } else if let Some(codes) = &mut self.extreme_codes {
            codes.drop_dominated_rows(&arguments[0], &list_entries(), entry_count, &mut selection);
        }
        let indices = selection.list_indices();
        let decode = |vector: &Vector| match selection.is_full() {
            true => vector.to_array(),
            false => vector.take_rows(&indices)?.to_array(),
        };
        let arguments = arguments.iter().map(decode).collect::<Result<Vec<_>, _>>()?;
        let get_group = |entry: usize| entry - SPARE_ENTRY_COUNT as usize;
        let groups: Vec<_> = match assignment {
            Assignment::Single(entry) => vec![get_group(*entry); indices.get_count()],
            Assignment::Each(entries) => {
                map_values(&indices.gather_from(entries), move |entry| get_group(entry as usize))
            }
        };
        // Without a filter, an accumulator may assume that each of its groups has had a row.
        let filter = BooleanArray::new(BooleanBuffer::new_set(groups.len()), None);
        self.accumulator.update_batch(&arguments, &groups, Some(&filter), group_count)
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.accumulator.size()
            + self.seen_values.as_ref().map_or(0, SeenValues::get_memory_bytes)
            + self.extreme_codes.as_ref().map_or(0, ExtremeCodes::get_memory_bytes)
    }

    /// `groups` ascend.
    pub(super) fn finish(&mut self, groups: &[u32]) -> Result<Vec<ArrayRef>> {
        let states = self.accumulator.state(EmitTo::All)?;
        if states.iter().all(|state| state.len() == groups.len()) {
            return Ok(states);
        }
        let indices = UInt32Array::from(groups.to_vec());
        states.iter().map(|state| take_states(state, &indices)).collect()
    }
}

/// Returns the `states` at the ascending `indices`. Lists keep their elements if the others have none.
fn take_states(states: &ArrayRef, indices: &UInt32Array) -> Result<ArrayRef> {
    if let Some(lists) = states.as_list_opt::<i32>() {
        let get_length = |&index: &u32| lists.value_length(index as usize) as usize;
        let offsets = OffsetBuffer::<i32>::from_lengths(indices.values().iter().map(get_length));
        if offsets[indices.len()] as usize == lists.values().len() {
            let (field, _, elements, nulls) = lists.clone().into_parts();
            let nulls = nulls.map(|nulls| {
                indices.values().iter().map(|&it| nulls.is_valid(it as usize)).collect()
            });
            return Ok(Arc::new(ListArray::try_new(field, offsets, elements, nulls)?));
        }
    }
    Ok(take(states, indices, None)?)
}
