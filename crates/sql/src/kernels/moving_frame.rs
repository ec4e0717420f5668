//! Aggregates over a moving window frame, without subtracting the rows that leave it.
//!
//! DataFusion subtracts them, so a NaN or a large value spoils every later result, and it refuses
//! an aggregate that has no inverse. Here the frame is a queue of two stacks of partial states,
//! which only merges and takes amortised constant time per row.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::physical_plan::PhysicalExpr;
use itertools::Itertools;

/// The aggregates whose inverse is inexact or missing, by the start of their names.
const NAME_PREFIXES: [&str; 7] = ["bit_", "covar", "regr_", "stddev", "string_agg", "sum", "var"];

type State = Vec<ScalarValue>;

/// Returns the variant of `function` for moving frames, if it needs one.
pub(crate) fn find_moving_variant(function: &Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>> {
    let name = format!("{}moving_{}", super::NAME_PREFIX, function.name());
    let is_needed = NAME_PREFIXES.iter().any(|prefix| function.name().starts_with(prefix));
    is_needed.then(|| Arc::new(MovingAggregate { name, inner: Arc::clone(function) }.into()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct MovingAggregate {
    name: String,
    inner: Arc<AggregateUDF>,
}

impl AggregateUDFImpl for MovingAggregate {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.inner.return_type(argument_types)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(MovingFrame {
            function: Arc::clone(&self.inner),
            return_field: arguments.return_field,
            schema: arguments.schema.clone(),
            exprs: arguments.exprs.to_vec(),
            expr_fields: arguments.expr_fields.to_vec(),
            older_states: Vec::new(),
            newer_batches: Vec::new(),
            newer_state: None,
        }))
    }
}

#[derive(Debug)]
struct MovingFrame {
    function: Arc<AggregateUDF>,
    return_field: FieldRef,
    schema: Schema,
    exprs: Vec<Arc<dyn PhysicalExpr>>,
    expr_fields: Vec<FieldRef>,
    /// For each of the older rows, the oldest last: the state of it and the entries before it.
    older_states: Vec<State>,
    newer_batches: Vec<Vec<ArrayRef>>,
    newer_state: Option<State>,
}

impl MovingFrame {
    /// Returns an accumulator that has seen `before`, then `rows`, then `after`.
    fn accumulate(
        &self,
        before: Option<&State>,
        rows: Option<&[ArrayRef]>,
        after: Option<&State>,
    ) -> Result<Box<dyn Accumulator>> {
        let mut accumulator = self.function.accumulator(AccumulatorArgs {
            return_field: Arc::clone(&self.return_field),
            schema: &self.schema,
            ignore_nulls: false,
            order_bys: &[],
            is_reversed: false,
            name: self.function.name(),
            is_distinct: false,
            exprs: &self.exprs,
            expr_fields: &self.expr_fields,
        })?;
        let merge = |accumulator: &mut dyn Accumulator, state: &State| {
            let arrays: Vec<_> = state.iter().map(ScalarValue::to_array).try_collect()?;
            accumulator.merge_batch(&arrays)
        };
        before.map(|state| merge(&mut *accumulator, state)).transpose()?;
        rows.map(|rows| accumulator.update_batch(rows)).transpose()?;
        after.map(|state| merge(&mut *accumulator, state)).transpose()?;
        Ok(accumulator)
    }

    fn move_newer_rows(&mut self) -> Result<()> {
        self.newer_state = None;
        while let Some(batch) = self.newer_batches.pop() {
            for index in (0..batch[0].len()).rev() {
                let row = batch.iter().map(|column| column.slice(index, 1)).collect_vec();
                let state = self.accumulate(None, Some(&row), self.older_states.last())?.state()?;
                self.older_states.push(state);
            }
        }
        Ok(())
    }
}

impl Accumulator for MovingFrame {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let state = self.accumulate(self.newer_state.as_ref(), Some(values), None)?.state()?;
        self.newer_state = Some(state);
        self.newer_batches.push(values.to_vec());
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for _ in 0..values[0].len() {
            if self.older_states.is_empty() {
                self.move_newer_rows()?;
            }
            self.older_states.pop();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.accumulate(self.older_states.last(), None, self.newer_state.as_ref())?.evaluate()
    }

    fn size(&self) -> usize {
        let state_bytes = self.older_states.last().map_or(0, ScalarValue::size_of_vec);
        size_of::<Self>() + self.older_states.len() * state_bytes
    }

    fn state(&mut self) -> Result<State> {
        internal_err!("an aggregate over a moving frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("an aggregate over a moving frame has no partial state")
    }
}
