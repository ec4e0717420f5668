//! Keeps DataFusion's simplifier from changing the type of an expression.
//!
//! Its rules for zeros and identities replace an operation with one of its operands: `x * 0.00` becomes
//! `0.00`, a `Decimal128(2, 2)`. An enclosing `CASE` then casts its other branches to that type. So each
//! operation whose type differs from an operand's is simplified below a cast to its own type.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchemaRef, ExprSchema, Result};
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, cast};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

/// Returns whether the simplifier may replace `node` with an operand, or a value of an operand's type.
pub fn has_identity_rule(node: &Expr) -> bool {
    use Operator::*;
    matches!(
        node,
        Expr::BinaryExpr(BinaryExpr {
            op: Multiply
                | Divide
                | Modulo
                | BitwiseAnd
                | BitwiseOr
                | BitwiseXor
                | BitwiseShiftLeft
                | BitwiseShiftRight,
            ..
        })
    )
}

/// Puts a cast around each operation of `expr` whose type the simplifier could change.
pub fn add_type_casts(expr: Expr, schema: &dyn ExprSchema) -> Result<Transformed<Expr>> {
    expr.transform_up(|node| {
        let (Expr::BinaryExpr(operation), true) = (&node, has_identity_rule(&node)) else {
            return Ok(Transformed::no(node));
        };
        let (left, right) = (operation.left.get_type(schema)?, operation.right.get_type(schema)?);
        let data_type = BinaryTypeCoercer::new(&left, &operation.op, &right).get_result_type()?;
        Ok(match left == data_type && right == data_type {
            true => Transformed::no(node),
            false => Transformed::yes(cast(node, data_type)),
        })
    })
}

/// Removes the casts of [`add_type_casts`] whose operations still have their types.
pub fn remove_type_casts(expr: Expr, schema: &dyn ExprSchema) -> Result<Transformed<Expr>> {
    expr.transform_up(|node| match node {
        Expr::Cast(Cast { expr, field })
            if has_identity_rule(&expr) && expr.get_type(schema)? == *field.data_type() =>
        {
            Ok(Transformed::yes(*expr))
        }
        node => Ok(Transformed::no(node)),
    })
}

/// Coerces the operands of `expr`, which reads `schema`, and simplifies it without changing its type.
pub fn coerce_and_simplify(expr: Expr, schema: &DFSchemaRef) -> Result<Expr> {
    let simplifier =
        ExprSimplifier::new(SimplifyContext::builder().with_schema(schema.clone()).build());
    let expr = add_type_casts(simplifier.coerce(expr, schema)?, &**schema)?.data;
    remove_type_casts(simplifier.simplify(expr)?, &**schema).data()
}
