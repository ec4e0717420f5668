//! Aggregates whose states merge exactly, so that no result depends on the order of the rows.
//!
//! A [`MergeableState`] defines the arithmetic. This module adds grouping, `DISTINCT` and moving
//! window frames.

mod distinct;
mod groups;
mod sliding;

use std::fmt::Debug;
use std::hash::Hash;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, PrimitiveArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::function::StateFieldsArgs;
use datafusion::logical_expr::{Accumulator, GroupsAccumulator};

use self::distinct::DistinctAccumulator;
use self::groups::GroupStates;
use self::sliding::SlidingAccumulator;

const TYPICAL_STATE_BYTES: usize = 16;

pub(crate) type Value<S> = <<S as MergeableState>::Arrow as ArrowPrimitiveType>::Native;

/// The summary of some rows. The default is that of no rows.
pub(crate) trait MergeableState: Clone + Debug + Default + Send + Sync + 'static {
    /// The type of the result, and of the argument of a `DISTINCT` call.
    const DATA_TYPE: DataType;
    type Arrow: ArrowPrimitiveType + Debug;
    /// What one row contributes.
    type Term;
    type Key: Debug + Eq + Hash + Send + Sync;

    /// Calls `visit` with the index and the term of each row in which no argument is NULL.
    fn visit_terms(arguments: &[ArrayRef], visit: impl FnMut(usize, Self::Term)) -> Result<()>;
    /// Values that `DISTINCT` takes for equal have one key.
    fn get_distinct_key(value: Value<Self>) -> Self::Key;
    fn add_term(&mut self, term: Self::Term);
    /// Adds the terms of each row to the state at its `get_index`, if it has one.
    fn add_rows(
        states: &mut [Self],
        arguments: &[ArrayRef],
        get_index: impl Fn(usize) -> Option<usize>,
    ) -> Result<()> {
        add_each_row(states, arguments, get_index)
    }
    fn merge_state(&mut self, other: &Self);
    fn write_state(&self, output: &mut Vec<u8>);
    /// Consumes what [`Self::write_state`] wrote.
    fn read_state(input: &mut &[u8]) -> Option<Self>;
}

/// The default of [`MergeableState::add_rows`].
pub(crate) fn add_each_row<S: MergeableState>(
    states: &mut [S],
    arguments: &[ArrayRef],
    get_index: impl Fn(usize) -> Option<usize>,
) -> Result<()> {
    S::visit_terms(arguments, |row, term| {
        if let Some(index) = get_index(row) {
            states[index].add_term(term);
        }
    })
}

/// Computes an aggregate's result from its state.
#[derive(Clone, Debug)]
pub(crate) struct Finalizer<S: MergeableState>(pub(crate) fn(&S) -> Result<Option<Value<S>>>);

/// A [`Finalizer`] of any state.
pub(crate) trait AccumulatorFactory {
    fn create_accumulator(&self, is_distinct: bool, is_sliding: bool) -> Box<dyn Accumulator>;
    fn create_groups_accumulator(&self) -> Box<dyn GroupsAccumulator>;
}

impl<S: MergeableState> AccumulatorFactory for Finalizer<S> {
    fn create_accumulator(&self, is_distinct: bool, is_sliding: bool) -> Box<dyn Accumulator> {
        match (is_distinct, is_sliding) {
            (true, _) => Box::new(DistinctAccumulator::new(self.clone())),
            (_, true) => Box::new(SlidingAccumulator::new(self.clone())),
            _ => Box::new(SingleState { finalizer: self.clone(), state: S::default() }),
        }
    }

    fn create_groups_accumulator(&self) -> Box<dyn GroupsAccumulator> {
        Box::new(GroupStates::new(self.clone()))
    }
}

impl<S: MergeableState> Finalizer<S> {
    fn compute_results(&self, states: &[S]) -> Result<ArrayRef> {
        let results: PrimitiveArray<S::Arrow> = states.iter().map(self.0).collect::<Result<_>>()?;
        Ok(Arc::new(results.with_data_type(S::DATA_TYPE)))
    }

    fn compute_result(&self, state: &S) -> Result<ScalarValue> {
        ScalarValue::new_primitive::<S::Arrow>((self.0)(state)?, &S::DATA_TYPE)
    }
}

pub(crate) fn create_state_fields(arguments: &StateFieldsArgs) -> Vec<FieldRef> {
    let data_type = match arguments.is_distinct {
        true => DataType::new_list(arguments.return_type().clone(), true),
        false => DataType::Binary,
    };
    vec![Arc::new(Field::new(format!("{}[state]", arguments.name), data_type, true))]
}

pub(crate) fn encode_states<S: MergeableState>(states: impl IntoIterator<Item = S>) -> ArrayRef {
    let states = states.into_iter();
    let mut bytes = Vec::with_capacity(states.size_hint().0 * TYPICAL_STATE_BYTES);
    let write_state = |state: S| {
        let start = bytes.len();
        state.write_state(&mut bytes);
        bytes.len() - start
    };
    let offsets = OffsetBuffer::from_lengths(states.map(write_state));
    Arc::new(BinaryArray::new(offsets, bytes.into(), None))
}

/// Calls `visit` with the index and the state of each row that is not NULL.
fn visit_states<S: MergeableState>(
    states: &[ArrayRef],
    mut visit: impl FnMut(usize, S),
) -> Result<()> {
    for (row, bytes) in states[0].as_binary::<i32>().iter().enumerate() {
        if let Some(mut bytes) = bytes {
            let state = S::read_state(&mut bytes);
            visit(
                row,
                state.ok_or_else(|| internal_datafusion_err!("an aggregate state is truncated"))?,
            );
        }
    }
    Ok(())
}

/// Consumes the first `N` bytes of `input`.
pub(crate) fn read_bytes<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

#[derive(Debug)]
struct SingleState<S: MergeableState> {
    finalizer: Finalizer<S>,
    state: S,
}

impl<S: MergeableState> Accumulator for SingleState<S> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        S::add_rows(std::slice::from_mut(&mut self.state), values, |_| Some(0))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        visit_states(states, |_, other| self.state.merge_state(&other))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let mut bytes = Vec::new();
        self.state.write_state(&mut bytes);
        Ok(vec![ScalarValue::Binary(Some(bytes))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.finalizer.compute_result(&self.state)
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

/// Returns the results of `subtract_state` for two columns of partial states, in which NULL has no terms.
pub(crate) fn subtract_each_state<S: MergeableState>(
    states: &ArrayRef,
    removed: &ArrayRef,
    subtract_state: impl Fn(S, S) -> Option<S>,
) -> Option<ArrayRef> {
    let [states, removed] = [states, removed].map(|column| {
        let states = column.as_binary::<i32>().iter();
        states.map(|bytes| bytes.map_or(Some(S::default()), |mut it| S::read_state(&mut it)))
    });
    let differences = states.zip(removed).map(|(state, removed)| subtract_state(state?, removed?));
    differences.collect::<Option<Vec<_>>>().map(encode_states)
}
