//! A moving frame as a queue of two stacks, which needs no subtraction.

use arrow::array::ArrayRef;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;

use super::{Finalizer, MergeableState};

#[derive(Debug)]
pub(super) struct SlidingAccumulator<S: MergeableState> {
    finalizer: Finalizer<S>,
    /// For each of the older rows, the oldest last: the state of it and of the entries before it.
    older_states: Vec<S>,
    /// The state of each newer row alone.
    newer_rows: Vec<S>,
    newer_total: S,
}

impl<S: MergeableState> SlidingAccumulator<S> {
    pub(super) fn new(finalizer: Finalizer<S>) -> Self {
        Self {
            finalizer,
            older_states: Vec::new(),
            newer_rows: Vec::new(),
            newer_total: S::default(),
        }
    }
}

impl<S: MergeableState> Accumulator for SlidingAccumulator<S> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let start = self.newer_rows.len();
        self.newer_rows.resize(start + values[0].len(), S::default());
        S::visit_terms(values, |row, term| {
            self.newer_rows[start + row].add_term(term);
            self.newer_total.merge_state(&self.newer_rows[start + row]);
        })
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older_states.is_empty() {
                let mut total = S::default();
                self.newer_total = S::default();
                self.older_states.extend(self.newer_rows.drain(..).rev().map(|row| {
                    total.merge_state(&row);
                    total.clone()
                }));
            }
            self.older_states.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut total = self.older_states.last().cloned().unwrap_or_default();
        total.merge_state(&self.newer_total);
        self.finalizer.compute_result(&total)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a moving frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a moving frame cannot merge partial states")
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + (self.older_states.capacity() + self.newer_rows.capacity()) * size_of::<S>()
    }
}
