//! A cast of a parameter that fails only if the optimiser does not remove it. PostgreSQL answers the
//! optional filter `$1 = '' OR day >= $1::date` for an empty value.

use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::planner::RawBinaryExpr;
use datafusion::logical_expr::{Expr, lit};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::types::Operand;
use super::{Binder, evaluate_constant};
use crate::convert_error;
use crate::error::wrap_error;
use crate::kernels::fallible::{RAISE, is_data_error};

impl Binder {
    /// Returns `cast(operand)`. If that fails on the value of a parameter or a constant of the type
    /// `text`, it returns an expression of `target` that fails in the same way.
    pub(super) fn defer_cast_error(
        &self,
        operand: Operand,
        target: &DataType,
        cast: impl FnOnce(Operand) -> Result<Expr>,
    ) -> Result<Expr> {
        let value = operand.expr.as_literal().filter(|_| operand.get_text().is_some()).cloned();
        let is_deferred = |value: &ScalarValue| {
            value.data_type() != DataType::Utf8
                || self.parameters.iter().any(|parameter| parameter.get() == Some(value))
        };
        match cast(operand) {
            Err(error) if value.as_ref().is_some_and(is_deferred) => {
                let error = convert_error(error);
                if !is_data_error(&error) {
                    return Err(wrap_error(error.kind, error.message));
                }
                self.record_deferred_error();
                RAISE.call([lit(error.kind.get_sqlstate()), lit(error.message)], target)
            }
            result => result,
        }
    }

    /// Returns whether an error was deferred and the left operand alone decides `AND` or `OR`. The
    /// optimiser would keep a subquery of the right operand, which by then is a join.
    pub(super) fn skips_deferred_error(&self, test: &RawBinaryExpr) -> Result<bool> {
        let deciding_value = ScalarValue::from(test.op == BinaryOperator::Or);
        Ok(self.has_deferred_error() && evaluate_constant(&test.left)? == Some(deciding_value))
    }

    pub(super) fn record_deferred_error(&self) {
        self.has_deferred_error.store(true, Relaxed);
    }

    pub(crate) fn has_deferred_error(&self) -> bool {
        self.has_deferred_error.load(Relaxed)
    }
}

/// Returns the first error that is deferred in the simplified `root`.
pub(crate) fn raise_deferred_errors(root: &Expr) -> Result<TreeNodeRecursion> {
    root.apply(|expr| match expr {
        Expr::ScalarFunction(call) if RAISE.is_called_by(expr) => {
            let get_text = |index: usize| call.args[index].as_literal()?.try_as_str()?;
            let [sqlstate, message] = [0, 1].map(|it| get_text(it).unwrap_or_default().to_owned());
            Err(wrap_error(sqlstate.into(), message))
        }
        _ => Ok(TreeNodeRecursion::Continue),
    })
}
