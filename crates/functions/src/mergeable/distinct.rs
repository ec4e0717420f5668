//! The aggregate of the distinct rows of one or two arguments.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowNativeTypeOp, AsArray, PrimitiveArray};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

use super::{Finalizer, MergeableState, Value};

/// The values of two arguments, or twice that of the only one.
type Row<S> = [Value<S>; 2];

#[derive(Debug)]
pub(super) struct DistinctAccumulator<S: MergeableState> {
    finalizer: Finalizer<S>,
    /// For each key: its greatest row, such as `0.0` and not `-0.0`, and the number of its rows.
    rows: HashMap<[S::Key; 2], (Row<S>, usize)>,
    /// The state at the last evaluation and the rows added since, unless one was removed.
    evaluated: Option<(S, Vec<Row<S>>)>,
}

impl<S: MergeableState> DistinctAccumulator<S> {
    pub(super) fn new(finalizer: Finalizer<S>) -> Self {
        Self { finalizer, rows: HashMap::new(), evaluated: None }
    }

    fn list_distinct_rows(&self) -> Vec<Row<S>> {
        self.rows.values().map(|(row, _)| *row).collect()
    }

    fn add_row(&mut self, row: Row<S>) {
        let (greatest, row_count) =
            self.rows.entry(row.map(S::get_distinct_key)).or_insert((row, 0));
        *row_count += 1;
        if row[0].is_gt(greatest[0]) {
            (*greatest, self.evaluated) = (row, None);
        } else if let (1, Some((_, added_rows))) = (*row_count, &mut self.evaluated) {
            added_rows.push(row);
        }
    }
}

/// Skips the rows that have a NULL. A second argument of another type is ignored.
fn list_rows<S: MergeableState>(arguments: &[ArrayRef]) -> impl Iterator<Item = Row<S>> {
    let first = arguments[0].as_primitive::<S::Arrow>();
    let second = arguments.get(1).and_then(|it| it.as_primitive_opt()).unwrap_or(first);
    first.iter().zip(second).filter_map(|(first, second)| Some([first?, second?]))
}

fn create_array<S: MergeableState>(values: Vec<Value<S>>) -> ArrayRef {
    Arc::new(PrimitiveArray::<S::Arrow>::new(values.into(), None).with_data_type(S::DATA_TYPE))
}

impl<S: MergeableState> Accumulator for DistinctAccumulator<S> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        list_rows::<S>(values).for_each(|row| self.add_row(row));
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for row in list_rows::<S>(values) {
            if let Entry::Occupied(mut entry) = self.rows.entry(row.map(S::get_distinct_key)) {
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
        for values in states[0].as_list::<i32>().iter().flatten() {
            let (rows, _) = values.as_primitive::<S::Arrow>().values().as_chunks();
            rows.iter().for_each(|row| self.add_row(*row));
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = create_array::<S>(self.list_distinct_rows().into_flattened());
        Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let (mut state, rows) =
            self.evaluated.take().unwrap_or_else(|| (S::default(), self.list_distinct_rows()));
        let arguments =
            [0, 1].map(|index| create_array::<S>(rows.iter().map(|row| row[index]).collect()));
        S::visit_terms(&arguments, |_, term| state.add_term(term))?;
        self.finalizer.compute_result(&self.evaluated.insert((state, Vec::new())).0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.rows.capacity() * size_of::<([S::Key; 2], Row<S>, usize)>()
    }
}
