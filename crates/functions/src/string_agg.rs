//! Lets each `string_agg` of a select list have its own `ORDER BY`.
//!
//! DataFusion's sorts its values itself, but also requires sorted input, so two orders conflict.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::string_agg::StringAgg;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature,
};

/// Returns the replacement for DataFusion's function of the same name.
pub(crate) fn create_function() -> Arc<AggregateUDF> {
    Arc::new(SelfSortingStringAgg(StringAgg::new()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct SelfSortingStringAgg(StringAgg);

impl AggregateUDFImpl for SelfSortingStringAgg {
    fn name(&self) -> &str {
        self.0.name()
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
        AggregateOrderSensitivity::SoftRequirement
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(CompactAccumulator(self.0.accumulator(arguments)?)))
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(arguments)
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        self.0.create_groups_accumulator(arguments)
    }
}

/// Shrinks the states of DataFusion's accumulator, each of which has a buffer of at least 8 KiB.
#[derive(Debug)]
struct CompactAccumulator(Box<dyn Accumulator>);

impl Accumulator for CompactAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.0.evaluate()
    }

    fn size(&self) -> usize {
        self.0.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let mut states = self.0.state()?;
        for state in &mut states {
            if let ScalarValue::List(list) = state
                && let Some(strings) = list.values().as_string_view_opt()
            {
                let (field, offsets, _, nulls) = ListArray::clone(list).into_parts();
                *list =
                    Arc::new(ListArray::try_new(field, offsets, Arc::new(strings.gc()), nulls)?);
            }
        }
        Ok(states)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }
}
