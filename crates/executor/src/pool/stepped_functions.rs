//! Makes scalar functions preemptible, wherever they are called: in an operator, a scan or a fused stage.
//!
//! The cost of a function of text or lists depends on its arguments, and has no useful bound.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::interval_arithmetic::Interval;
use datafusion::logical_expr::sort_properties::{ExprProperties, SortProperties};
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::pool::steps::evaluate_in_steps;

/// Returns `context` with scalar functions that run in steps on a compute thread.
pub(crate) fn wrap_scalar_functions(context: &TaskContext) -> TaskContext {
    let functions = context.scalar_functions().iter().map(|(name, function)| {
        (name.clone(), Arc::new(SteppedFunction(Arc::clone(function)).into()))
    });
    TaskContext::new(
        None,
        context.session_id(),
        context.session_config().clone(),
        functions.collect(),
        context.higher_order_functions().clone(),
        context.aggregate_functions().clone(),
        context.window_functions().clone(),
        context.runtime_env(),
    )
}

/// It forwards only what decoding and executing a plan need.
#[derive(Debug, PartialEq, Eq, Hash)]
struct SteppedFunction(Arc<ScalarUDF>);

impl ScalarUDFImpl for SteppedFunction {
    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let has_fixed_cost = call.return_type().is_primitive()
            && call.arg_fields.iter().all(|field| field.data_type().is_primitive());
        let is_constant = call.args.iter().all(|it| matches!(it, ColumnarValue::Scalar(_)));
        if has_fixed_cost || is_constant {
            return self.0.invoke_with_args(call);
        }
        // Each call in a plan has a field of its own.
        evaluate_in_steps(&*call.return_field, call.number_rows, |offset, number_rows| {
            let slice_argument = |argument: &ColumnarValue| match argument {
                ColumnarValue::Array(values) if number_rows < call.number_rows => {
                    ColumnarValue::Array(values.slice(offset, number_rows))
                }
                whole => whole.clone(),
            };
            self.0.invoke_with_args(ScalarFunctionArgs {
                args: call.args.iter().map(slice_argument).collect(),
                arg_fields: call.arg_fields.clone(),
                number_rows,
                return_field: Arc::clone(&call.return_field),
                config_options: Arc::clone(&call.config_options),
            })
        })
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.0.return_type(argument_types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn coerce_types(&self, argument_types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(argument_types)
    }

    fn is_strict(&self) -> bool {
        self.0.inner().is_strict()
    }

    fn evaluate_bounds(&self, inputs: &[&Interval]) -> Result<Interval> {
        self.0.evaluate_bounds(inputs)
    }

    fn output_ordering(&self, inputs: &[ExprProperties]) -> Result<SortProperties> {
        self.0.output_ordering(inputs)
    }

    fn preserves_lex_ordering(&self, inputs: &[ExprProperties]) -> Result<bool> {
        self.0.preserves_lex_ordering(inputs)
    }

    fn strictly_order_preserving(&self, inputs: &[ExprProperties]) -> Result<bool> {
        self.0.inner().strictly_order_preserving(inputs)
    }
}
