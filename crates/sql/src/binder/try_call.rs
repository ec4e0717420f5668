//! Trino's `try`, which is NULL where its argument fails on a value.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, lit, try_cast};

use super::call_builtin;
use super::wide_parameters::is_wide_parameter;
use crate::kernels::{fallible, find_kernel};

/// The functions of casts and arithmetic. Each is NULL if an operand is.
const STRICT_FUNCTIONS: &str = "abs btrim ceil floor ln log10 round sqrt pg.add pg.add_floats pg.add_intervals \
    pg.decimal_divide pg.decimal_from_float pg.decimal_from_text pg.decimal_multiply \
    pg.divide_floats pg.expect_between pg.expect_positive pg.from_local pg.identity pg.json_extract \
    pg.json_unquote pg.multiply pg.multiply_floats pg.narrow_float pg.round_decimal pg.round_to_even \
    pg.subtract pg.subtract_floats pg.subtract_intervals pg.to_local";

/// Makes each operation of `expr` return NULL instead of failing, if that NULL must reach the root.
/// Any other operation still fails, because `coalesce` or `CASE` would replace its NULL with a value.
pub(super) fn bind_try(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let is_strict = match &expr {
        Expr::Alias(_) | Expr::Cast(_) | Expr::Negative(_) | Expr::Not(_) | Expr::TryCast(_) => {
            true
        }
        Expr::BinaryExpr(binary) => binary.op.returns_null_on_null(),
        Expr::ScalarFunction(call) => STRICT_FUNCTIONS.split(' ').any(|name| name == call.name()),
        _ => false,
    };
    if is_strict {
        expr = expr.map_children(|child| bind_try(child, schema).map(Transformed::yes)).data()?;
    }
    Ok(match expr {
        // An aggregate is identified by the name of its argument.
        Expr::Alias(alias) => alias.expr.alias(format!("try({})", alias.name)),
        // `TRY_CAST` of an array would replace only the invalid elements.
        Expr::Cast(cast) if !cast.field.data_type().is_nested() => {
            try_cast(*cast.expr, cast.field.data_type().clone())
        }
        Expr::BinaryExpr(mut binary)
            if matches!(binary.op, Operator::Divide | Operator::Modulo) =>
        {
            let zero = ScalarValue::new_zero(&binary.right.get_type(schema)?)?;
            *binary.right = call_builtin("nullif", vec![*binary.right, lit(zero)]);
            Expr::BinaryExpr(binary)
        }
        Expr::ScalarFunction(call)
            if find_kernel(call.name()).is_some() && !is_wide_parameter(&expr) =>
        {
            fallible::wrap_call(call)
        }
        _ => expr,
    })
}
