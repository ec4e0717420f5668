//! The tests of a `CASE` as conditions on all outer rows, which keep a subquery from failing for the
//! rows that do not reach its branch.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::expr_fn::nullif;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, lit, try_cast};

use crate::kernels::{fallible, find_kernel};
use crate::optimize::plans::{any_node, contains_subquery};

/// DataFusion's functions that fail for no value.
const TOTAL_FUNCTIONS: &str = "array_element array_length btrim cardinality character_length \
    coalesce get_field lower ltrim nullif rtrim starts_with strpos upper";

/// Returns an expression that never fails, and that equals `test` in each row for which that does not
/// fail. Its value in the other rows does not matter: they fail in the `CASE`, or never reach it.
pub(super) fn create_guard(test: Expr, schema: &DFSchema) -> Option<Expr> {
    if contains_subquery(&test) || test.is_volatile() {
        return None;
    }
    let guard = test.transform_up(|node| suppress_error(node, schema)).ok()?.data;
    (!any_node(&guard, |node| node.any_column_refs() && can_fail(node))).then_some(guard)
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

/// Returns whether `node` itself may still fail after [`suppress_error`].
fn can_fail(node: &Expr) -> bool {
    match node {
        Expr::BinaryExpr(binary) if binary.op == Operator::RegexMatch => {
            binary.right.any_column_refs()
        }
        Expr::BinaryExpr(binary) => {
            !binary.op.is_logic_operator()
                && binary.op.negate().is_none()
                && !is_division(binary.op)
        }
        Expr::Like(like) => like.pattern.any_column_refs(),
        Expr::ScalarFunction(call) => {
            !fallible::TRY.is_called_by(node)
                && !TOTAL_FUNCTIONS.split(' ').any(|it| it == call.name())
        }
        Expr::Alias(_)
        | Expr::Between(_)
        | Expr::Case(_)
        | Expr::Column(_)
        | Expr::InList(_)
        | Expr::IsFalse(_)
        | Expr::IsNotFalse(_)
        | Expr::IsNotNull(_)
        | Expr::IsNotTrue(_)
        | Expr::IsNull(_)
        | Expr::IsTrue(_)
        | Expr::Not(_)
        | Expr::TryCast(_) => false,
        _ => true,
    }
}
