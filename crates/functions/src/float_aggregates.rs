//! Makes DataFusion's aggregates of floats report overflow.
//!
//! A state or a result has overflowed if it is infinite or NaN although all that went into it was
//! finite. States are checked when they are emitted and then count as input, so their layout does
//! not change.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use arrow::datatypes::{DataType, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, DistinctHandling, EmitTo, GroupsAccumulator,
    ReversedUDAF, Signature,
};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::prim_op::PrimitiveGroupsAccumulator;

use super::floats::{clear_nan_sign, create_overflow_error};
use super::moments;

/// The aggregates that add floats, by the start of their names.
const NAME_PREFIXES: &str = "avg covar regr_avg regr_intercept regr_r2 regr_s stddev sum var";

/// Wraps `function` if it adds floats. It keeps its name.
pub fn add_overflow_check(function: &mut Arc<AggregateUDF>) {
    if NAME_PREFIXES.split(' ').any(|prefix| function.name().starts_with(prefix)) {
        let inner = moments::find_replacement(function).unwrap_or_else(|| Arc::clone(function));
        *function = Arc::new(CheckedAggregate(inner).into());
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CheckedAggregate(Arc<AggregateUDF>);

impl AggregateUDFImpl for CheckedAggregate {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.0.return_type(argument_types)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        self.0.reverse_udf()
    }

    fn distinct_handling(&self) -> DistinctHandling {
        self.0.inner().distinct_handling()
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if !arguments.return_type().is_floating() {
            return self.0.accumulator(arguments);
        }
        let (inner, is_negative_zero) = (self.0.accumulator(arguments)?, self.name() == "sum");
        Ok(Box::new(CheckedAccumulator { inner, is_input_finite: true, is_negative_zero }))
    }

    /// Floats in a moving frame use [`super::moving_frame`], unless they are `DISTINCT`.
    fn create_sliding_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn Accumulator>> {
        self.0.create_sliding_accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(arguments)
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        if !arguments.return_type().is_floating() {
            return self.0.create_groups_accumulator(arguments);
        }
        let inner = match self.name() {
            "sum" => {
                let add = |sum: &mut f64, value| *sum += value;
                let sums =
                    PrimitiveGroupsAccumulator::<Float64Type, _>::new(&DataType::Float64, add);
                Box::new(sums.with_starting_value(-0.0))
            }
            _ => self.0.create_groups_accumulator(arguments)?,
        };
        Ok(Box::new(CheckedGroups { inner, is_input_finite: Vec::new() }))
    }
}

#[derive(Debug)]
struct CheckedAccumulator {
    inner: Box<dyn Accumulator>,
    is_input_finite: bool,
    /// Whether this is a sum of nothing but `-0.0`. DataFusion's starts at `0.0` and loses the sign.
    is_negative_zero: bool,
}

impl CheckedAccumulator {
    fn record_input(&mut self, columns: &[ArrayRef]) {
        for column in columns {
            // The state of a `DISTINCT` aggregate is a list of its values.
            let values = column.as_list_opt::<i32>().map_or(column, |lists| lists.values());
            self.is_input_finite &= list_non_finite_rows(values).is_empty();
            self.is_negative_zero &=
                values.as_primitive_opt::<Float64Type>().is_some_and(|floats| {
                    floats.iter().flatten().all(|value| value == 0.0 && value.is_sign_negative())
                });
        }
    }

    fn check_output(&self, value: ScalarValue) -> Result<ScalarValue> {
        match value {
            ScalarValue::Float64(Some(number)) if self.is_input_finite && !number.is_finite() => {
                Err(create_overflow_error())
            }
            ScalarValue::Float64(Some(_)) if self.is_negative_zero => Ok((-0.0).into()),
            ScalarValue::Float64(number) => Ok(ScalarValue::Float64(number.map(clear_nan_sign))),
            _ => Ok(value),
        }
    }
}

impl Accumulator for CheckedAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.record_input(values);
        self.inner.update_batch(values)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.record_input(states);
        self.inner.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()?.into_iter().map(|value| self.check_output(value)).collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let value = self.inner.evaluate()?;
        self.check_output(value)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.inner.size()
    }
}

struct CheckedGroups {
    inner: Box<dyn GroupsAccumulator>,
    /// For each group.
    is_input_finite: Vec<bool>,
}

impl CheckedGroups {
    fn record_input(
        &mut self,
        columns: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) {
        self.is_input_finite.resize(group_count, true);
        for row in columns.iter().flat_map(list_non_finite_rows) {
            if filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row)) {
                self.is_input_finite[group_indices[row]] = false;
            }
        }
    }

    fn check_output(&mut self, columns: &[ArrayRef], emit_to: EmitTo) -> Result<()> {
        let is_input_finite = emit_to.take_needed(&mut self.is_input_finite);
        if columns.iter().flat_map(list_non_finite_rows).any(|group| is_input_finite[group]) {
            return Err(create_overflow_error());
        }
        Ok(())
    }
}

impl GroupsAccumulator for CheckedGroups {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        group_indices: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.record_input(values, group_indices, filter, group_count);
        self.inner.update_batch(values, group_indices, filter, group_count)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        group_indices: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.record_input(states, group_indices, None, group_count);
        self.inner.merge_batch(states, group_indices, group_count)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        self.inner.convert_to_state(values, filter)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let states = self.inner.state(emit_to)?;
        self.check_output(&states, emit_to).map(|()| states)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let results = self.inner.evaluate(emit_to)?;
        self.check_output(std::slice::from_ref(&results), emit_to)?;
        Ok(Arc::new(results.as_primitive::<Float64Type>().unary::<_, Float64Type>(clear_nan_sign)))
    }

    fn size(&self) -> usize {
        self.inner.size() + self.is_input_finite.capacity()
    }

    fn shrink_to_fit(&mut self) {
        self.inner.shrink_to_fit();
        self.is_input_finite.shrink_to_fit();
    }
}

fn list_non_finite_rows(column: &ArrayRef) -> Vec<usize> {
    let Some(floats) = column.as_primitive_opt::<Float64Type>() else { return Vec::new() };
    // Without an early exit, the compiler vectorises this.
    if floats.values().iter().fold(true, |is_finite, value| is_finite & value.is_finite()) {
        return Vec::new();
    }
    let is_non_finite = |&row: &usize| floats.is_valid(row) && !floats.value(row).is_finite();
    (0..floats.len()).filter(is_non_finite).collect()
}
