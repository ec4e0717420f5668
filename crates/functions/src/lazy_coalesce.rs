//! A `coalesce` that names each operand once, and evaluates it only for the rows that need it.
//!
//! DataFusion expands its own to `CASE WHEN a IS NOT NULL THEN a ELSE b END`, so each level of nesting
//! doubles the expression. A plan holds a call of the function [`NAME`], and decoding the plan replaces
//! that call with a [`LazyCoalesce`].

use std::fmt::{self, Display, Formatter};
use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use arrow::compute::is_null;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::Result;
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::{PhysicalExpr, PhysicalExprRef, ScalarFunctionExpr};

/// The name of the function, whose operands must have one type.
pub const NAME: &str = "pg.coalesce";

/// Returns the function [`NAME`].
pub fn create_function() -> Arc<ScalarUDF> {
    Arc::new(ScalarUDF::new_from_impl(Coalesce))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Coalesce;

impl ScalarUDFImpl for Coalesce {
    fn name(&self) -> &str {
        NAME
    }

    fn signature(&self) -> &Signature {
        static SIGNATURE: LazyLock<Signature> =
            LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &SIGNATURE
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types[0].clone())
    }

    fn short_circuits(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        coalesce().invoke_with_args(call)
    }
}

/// Evaluates the call of [`NAME`] that it holds.
#[derive(Debug, Eq)]
pub struct LazyCoalesce(PhysicalExprRef);

impl LazyCoalesce {
    /// Returns `expression`, as a [`LazyCoalesce`] if it calls [`NAME`].
    pub fn wrap_call(expression: PhysicalExprRef) -> PhysicalExprRef {
        match expression.downcast_ref::<ScalarFunctionExpr>() {
            Some(call) if call.name() == NAME => Arc::new(Self(expression)),
            _ => expression,
        }
    }

    /// The inverse of [`Self::wrap_call`].
    pub fn unwrap_call(expression: &PhysicalExprRef) -> &PhysicalExprRef {
        expression.downcast_ref::<Self>().map_or(expression, |wrapper| &wrapper.0)
    }
}

impl PartialEq for LazyCoalesce {
    fn eq(&self, other: &Self) -> bool {
        self.0.eq(&other.0)
    }
}

impl std::hash::Hash for LazyCoalesce {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

impl Display for LazyCoalesce {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl PhysicalExpr for LazyCoalesce {
    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.0.return_field(schema)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let (operands, row_count) = (self.0.children(), batch.num_rows());
        let mut result = operands[0].evaluate(batch)?.into_array(row_count)?;
        for operand in &operands[1..] {
            if result.logical_null_count() > 0 {
                let null_rows = is_null(&result)?;
                let values =
                    operand.evaluate_selection(batch, &null_rows)?.into_array(row_count)?;
                result = zip(&null_rows, &values, &result)?;
            }
        }
        Ok(ColumnarValue::Array(result))
    }

    fn children(&self) -> Vec<&PhysicalExprRef> {
        self.0.children()
    }

    fn with_new_children(
        self: Arc<Self>,
        children: Vec<PhysicalExprRef>,
    ) -> Result<PhysicalExprRef> {
        Arc::clone(&self.0).with_new_children(children).map(Self::wrap_call)
    }

    fn fmt_sql(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.0.fmt_sql(formatter)
    }
}
