//! The aggregate of the distinct values of the first argument.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, PrimitiveArray};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use std::collections::HashMap;

use super::{Finalizer, MergeableState, Value};

#[derive(Debug)]
pub(super) struct DistinctAccumulator<S: MergeableState> {
    finalizer: Finalizer<S>,
    /// For each key: its greatest value, such as `0.0` and not `-0.0`, and its row count.
    values: HashMap<S::Key, (Value<S>, usize)>,
    /// The state at the last evaluation and the values added since, unless one was removed.
    evaluated: Option<(S, Vec<Value<S>>)>,
}

impl<S: MergeableState> DistinctAccumulator<S> {
    pub(super) fn new(finalizer: Finalizer<S>) -> Self {
        Self { finalizer, values: HashMap::new(), evaluated: None }
    }

    fn list_values(&self) -> Vec<Value<S>> {
        self.values.values().map(|(value, _)| *value).collect()
    }
}

fn create_array<S: MergeableState>(values: Vec<Value<S>>) -> ArrayRef {
    Arc::new(PrimitiveArray::<S::Arrow>::new(values.into(), None).with_data_type(S::DATA_TYPE))
}

impl<S: MergeableState> Accumulator for DistinctAccumulator<S> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<S::Arrow>().iter().flatten() {
            let (greatest, row_count) =
                self.values.entry(S::get_distinct_key(value)).or_insert((value, 0));
            *row_count += 1;
            if value.is_gt(*greatest) {
                (*greatest, self.evaluated) = (value, None);
            } else if let (1, Some((_, added_values))) = (*row_count, &mut self.evaluated) {
                added_values.push(value);
            }
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in values[0].as_primitive::<S::Arrow>().iter().flatten() {
            if let Entry::Occupied(mut entry) = self.values.entry(S::get_distinct_key(value)) {
                entry.get_mut().1 -= 1;
                if entry.get().1 == 0 {
                    entry.remove();
                    self.evaluated = None;
                }
            }
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0]
            .as_list::<i32>()
            .iter()
            .flatten()
            .try_for_each(|values| self.update_batch(&[values]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = create_array::<S>(self.list_values());
        Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let (mut state, values) =
            self.evaluated.take().unwrap_or_else(|| (S::default(), self.list_values()));
        S::visit_terms(&[create_array::<S>(values)], |_, term| state.add_term(term))?;
        self.finalizer.compute_result(&self.evaluated.insert((state, Vec::new())).0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<(S::Key, Value<S>, usize)>()
    }
}
