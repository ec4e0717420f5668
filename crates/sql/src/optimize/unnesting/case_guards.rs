//! The tests of a `CASE` as conditions on all outer rows, which keep a subquery from failing for the
//! rows that do not reach its branch.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::expr_fn::nullif;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, lit, try_cast};
use shoal_functions::fallibility::can_node_fail;

use crate::optimize::plans::{any_node, contains_subquery};
use shoal_functions::{fallible, find_kernel};

/// Returns an expression that never fails, and that equals `test` in each row for which that does not
/// fail. Its value in the other rows does not matter: they fail in the `CASE`, or never reach it.
pub(super) fn create_guard(test: Expr, schema: &DFSchema) -> Option<Expr> {
    if contains_subquery(&test) || test.is_volatile() {
        return None;
    }
    let guard = test.transform_up(|node| suppress_error(node, schema)).ok()?.data;
    let can_fail = |node: &Expr| {
        let has_nonzero_divisor =
            matches!(node, Expr::BinaryExpr(binary) if is_division(binary.op));
        node.any_column_refs() && !has_nonzero_divisor && can_node_fail(node, schema)
    };
    (!any_node(&guard, can_fail)).then_some(guard)
}

/// Makes `node` itself return NULL instead of failing, if it has such a form.
fn suppress_error(node: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    Ok(Transformed::yes(match node {
        _ if !node.any_column_refs() => return Ok(Transformed::no(node)),
        Expr::Cast(cast) => try_cast(*cast.expr, cast.field.data_type().clone()),
        Expr::BinaryExpr(mut binary) if is_division(binary.op) => {
            let zero = ScalarValue::new_zero(&binary.right.get_type(schema)?)?;
            *binary.right = nullif(*binary.right, lit(zero));
            Expr::BinaryExpr(binary)
        }
        Expr::ScalarFunction(mut call) if find_kernel(call.name()).is_some() => {
            call.args.insert(0, lit(call.name()));
            call.func = fallible::TRY.create_function();
            Expr::ScalarFunction(call)
        }
        _ => node,
    }))
}

fn is_division(operator: Operator) -> bool {
    matches!(operator, Operator::Divide | Operator::Modulo)
}
