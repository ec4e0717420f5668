//! Aggregates over a moving window frame, without subtracting the rows that leave it.
//!
//! DataFusion subtracts them, so a NaN or a large value spoils every later result, and it refuses
//! an aggregate that has no inverse. Here the frame is a queue of two stacks of partial states,
//! which only merges and takes amortised constant time per row.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};
use datafusion::physical_plan::PhysicalExpr;
use datafusion::physical_plan::expressions::{Column, Literal};
use itertools::Itertools;
use shoal_core::check_preemption;

/// The aggregates whose inverse is inexact or missing, by the start of their names.
const NAME_PREFIXES: [&str; 3] = ["bit_", "regr_count", "string_agg"];

type State = Vec<ScalarValue>;

/// Returns the variant of `function` for moving frames, if it needs one.
pub fn find_moving_variant(function: &Arc<AggregateUDF>) -> Option<Arc<AggregateUDF>> {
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

/// A queue of rows, and their aggregate.
#[derive(Debug)]
pub(super) struct MovingFrame {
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
    /// Returns an empty queue for rows of `arguments`, which are the values of `exprs`.
    pub(super) fn from_arguments(
        function: &Arc<AggregateUDF>,
        exprs: &[Arc<dyn PhysicalExpr>],
        arguments: &[ArrayRef],
        return_type: &DataType,
    ) -> Self {
        let create_field = |data_type: &DataType| Arc::new(Field::new("", data_type.clone(), true));
        let expr_fields = arguments.iter().map(|it| create_field(it.data_type())).collect_vec();
        // An aggregate may read a literal, such as a separator, from its expression.
        let exprs = exprs.iter().enumerate().map(|(index, expr)| match expr.is::<Literal>() {
            true => Arc::clone(expr),
            false => Arc::new(Column::new("", index)),
        });
        Self {
            function: Arc::clone(function),
            return_field: create_field(return_type),
            schema: Schema::new(expr_fields.clone()),
            exprs: exprs.collect(),
            expr_fields,
            older_states: Vec::new(),
            newer_batches: Vec::new(),
            newer_state: None,
        }
    }

    pub(super) fn add_rows(&mut self, rows: Vec<ArrayRef>) -> Result<()> {
        self.newer_state = Some(self.accumulate(&self.newer_state, Some(&rows), None)?.state()?);
        self.newer_batches.push(rows);
        Ok(())
    }

    /// Removes the `row_count` oldest rows.
    pub(super) fn remove_rows(&mut self, row_count: usize) -> Result<()> {
        for _ in 0..row_count {
            if self.older_states.is_empty() {
                self.move_newer_rows()?;
            }
            self.older_states.pop();
        }
        Ok(())
    }

    /// Returns the aggregate of these rows followed by those of `others`.
    pub(super) fn evaluate_with(&self, others: &[&Self]) -> Result<ScalarValue> {
        let queues = [self].into_iter().chain(others.iter().copied());
        let states =
            queues.flat_map(|it| it.older_states.last().into_iter().chain(&it.newer_state));
        self.accumulate(states, None, None)?.evaluate()
    }

    /// Returns an accumulator that has seen `before`, then `rows`, then `after`.
    fn accumulate<'a>(
        &self,
        before: impl IntoIterator<Item = &'a State>,
        rows: Option<&[ArrayRef]>,
        after: Option<&State>,
    ) -> Result<Box<dyn Accumulator>> {
        check_preemption().map_err(|error| DataFusionError::External(error.into()))?;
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
        before.into_iter().try_for_each(|state| merge(&mut *accumulator, state))?;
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
        self.add_rows(values.to_vec())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.remove_rows(values[0].len())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.evaluate_with(&[])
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
