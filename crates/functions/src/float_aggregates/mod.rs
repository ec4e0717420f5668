//! Sums, averages and statistics of floats that do not depend on the order of their rows.
//!
//! They add without rounding, and round each result once. So any two computations of one aggregate
//! are equal, however the rows are divided among tasks or window frames.

mod exact_sum;
mod fixed_moments;
mod moments;
mod sums;

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, ReversedUDAF, Signature,
};

pub use self::moments::{StateSubtraction, find_moment_subtraction};
pub use self::sums::{FloatSum, sum_as_integers};
use crate::mergeable::{AccumulatorFactory, create_state_fields};

/// Returns whether the aggregate called `name` is one of this module's when its result is a float.
pub fn is_float_aggregate(name: &str) -> bool {
    find_factory(name).is_some()
}

/// Wraps `function` if it adds floats. It keeps its name, and its behaviour for other types.
pub(crate) fn replace_float_aggregate(function: &mut Arc<AggregateUDF>) {
    if is_float_aggregate(function.name()) {
        *function = Arc::new(FloatAggregate(Arc::clone(function)).into());
    }
}

fn find_factory(name: &str) -> Option<Box<dyn AccumulatorFactory>> {
    Some(match name {
        "sum" => Box::new(sums::SUM),
        "avg" => Box::new(sums::AVERAGE),
        _ if let Some(statistic) = moments::find_univariate_statistic(name) => Box::new(statistic),
        _ => Box::new(moments::find_bivariate_statistic(name)?),
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FloatAggregate(Arc<AggregateUDF>);

impl FloatAggregate {
    fn find_factory(&self, return_type: &DataType) -> Option<Box<dyn AccumulatorFactory>> {
        return_type.is_floating().then(|| find_factory(self.name()))?
    }
}

impl AggregateUDFImpl for FloatAggregate {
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
        match arguments.return_type().is_floating() {
            true => Ok(create_state_fields(&arguments)),
            false => self.0.state_fields(arguments),
        }
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.find_factory(arguments.return_type()) {
            Some(factory) => Ok(factory.create_accumulator(arguments.is_distinct, false)),
            None => self.0.accumulator(arguments),
        }
    }

    fn create_sliding_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn Accumulator>> {
        match self.find_factory(arguments.return_type()) {
            Some(factory) => Ok(factory.create_accumulator(arguments.is_distinct, true)),
            None => self.0.create_sliding_accumulator(arguments),
        }
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        match arguments.return_type().is_floating() {
            true => !arguments.is_distinct,
            false => self.0.groups_accumulator_supported(arguments),
        }
    }

    fn create_groups_accumulator(
        &self,
        arguments: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        match self.find_factory(arguments.return_type()) {
            Some(factory) => Ok(factory.create_groups_accumulator()),
            None => self.0.create_groups_accumulator(arguments),
        }
    }
}
