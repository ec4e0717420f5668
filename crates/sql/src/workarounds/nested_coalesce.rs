//! DataFusion expands `coalesce(a, b)` to `CASE WHEN a IS NOT NULL THEN a ELSE b END`. Each level of
//! nesting doubles the expression, and doubles again the time to derive its type and nullability.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    lit, when,
};

use crate::optimize::plans::{any_node, contains_subquery};

/// Three levels of nesting leave this many expansions in an operand.
const MAX_EXPANSION_COUNT: usize = 7;

/// Wraps `function` if it is `coalesce` or a synonym.
pub(crate) fn wrap_coalesce(function: &mut Arc<ScalarUDF>) {
    if matches!(function.name(), "coalesce" | "nvl") {
        *function = Arc::new(Coalesce { inner: function.clone(), is_guarded: false }.into());
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Coalesce {
    inner: Arc<ScalarUDF>,
    /// Whether the second operand is already evaluated only where the first is NULL.
    is_guarded: bool,
}

impl ScalarUDFImpl for Coalesce {
    fn name(&self) -> &str {
        self.inner.name()
    }

    fn aliases(&self) -> &[String] {
        self.inner.aliases()
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.inner.return_type(argument_types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.inner.return_field_from_args(arguments)
    }

    fn coerce_types(&self, argument_types: &[DataType]) -> Result<Vec<DataType>> {
        self.inner.coerce_types(argument_types)
    }

    fn short_circuits(&self) -> bool {
        self.inner.short_circuits()
    }

    fn conditional_arguments<'a>(
        &self,
        operands: &'a [Expr],
    ) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        self.inner.conditional_arguments(operands)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.inner.invoke_with_args(call)
    }

    /// A call that stays evaluates all operands for all rows, so one that may fail needs a guard.
    fn simplify(&self, operands: Vec<Expr>, info: &SimplifyContext) -> Result<ExprSimplifyResult> {
        if self.is_guarded {
            return Ok(ExprSimplifyResult::Original(operands));
        }
        let (first, fallbacks) = match &operands[..] {
            [first, fallbacks @ ..]
                if !fallbacks.is_empty()
                    && has_max_expansions(first)
                    && !operands.iter().any(|it| it.is_volatile() || contains_subquery(it)) =>
            {
                (first, fallbacks)
            }
            _ => return self.inner.simplify(operands, info),
        };
        let data_type = info.get_data_type(&fallbacks[0])?;
        if !data_type.is_primitive() && !data_type.is_string() {
            return self.inner.simplify(operands, info);
        }
        if fallbacks.iter().all(|it| matches!(it, Expr::Column(_) | Expr::Literal(..))) {
            return Ok(ExprSimplifyResult::Original(operands));
        }
        let fallback = datafusion::functions::expr_fn::coalesce(fallbacks.to_vec());
        // The unused `ELSE` value keeps the nullability of the call.
        let guarded = when(first.clone().is_null(), fallback)
            .otherwise(lit(ScalarValue::new_default(&data_type)?))?;
        let function = ScalarUDF::from(Self { inner: self.inner.clone(), is_guarded: true });
        Ok(ExprSimplifyResult::Simplified(function.call(vec![first.clone(), guarded])))
    }
}

fn has_max_expansions(operand: &Expr) -> bool {
    let mut expansion_count = 0;
    any_node(operand, |node| {
        let is_expansion = matches!(node, Expr::Case(case)
            if case.when_then_expr.iter().any(|(test, _)| matches!(**test, Expr::IsNotNull(_))));
        expansion_count += usize::from(is_expansion);
        expansion_count >= MAX_EXPANSION_COUNT
    })
}
