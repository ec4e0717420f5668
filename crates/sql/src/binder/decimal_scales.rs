//! PostgreSQL rounds a quotient, a power or a logarithm to at least the scales of its operands. An
//! inexact operand's scale depends on its value, and is not that of its column. Within an expression,
//! each operation therefore passes its result's scale to the next. For a column, it is estimated.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, lit};

use super::decimal_origins::{InexactColumns, Origin};
use super::decimals::{get_rounded_operand, has_underflow_policy, skip_aliases};
use super::types::{BIGINT_SCALE, create_decimal_type};
use crate::kernels::decimal;

impl InexactColumns {
    /// Gives each inexact operand in `root`, whose columns are in `schema`, its own scale.
    pub(super) fn propagate_scales(
        &self,
        root: Expr,
        schema: &DFSchema,
    ) -> Result<Transformed<Expr>> {
        root.transform_down(|mut expr| {
            let mut is_changed = false;
            let rounded = match &mut expr {
                Expr::ScalarFunction(call) if matches!(call.name(), "ceil" | "floor") => {
                    call.args.first_mut().map(skip_aliases)
                }
                other => get_rounded_operand(other),
            };
            if let Some(operand) = rounded
                && operand.exists(|it| Ok(has_underflow_policy(it)))?
                && let Some(scale) = find_padded_scale(operand, schema)
            {
                is_changed = replace_operator(operand, scale)?;
                is_changed |= self.scale_operands(operand, schema)?;
                // `a / b - q` must stay 0 for a column `q` that holds `a / b`.
                if is_changed
                    && !operand.exists(|it| Ok(decimal::ESTIMATE_SCALE.is_called_by(it)))?
                {
                    extend_operations(operand);
                }
            }
            is_changed |= self.scale_operands(&mut expr, schema)?;
            Ok(Transformed::new_transformed(expr, is_changed))
        })
    }

    /// Replaces the inexact operands of `expr` with scaled values, and returns whether it has any.
    fn scale_operands(&self, expr: &mut Expr, schema: &DFSchema) -> Result<bool> {
        let (true, Expr::ScalarFunction(call)) = (is_operation(expr), expr) else {
            return Ok(false);
        };
        let [_, operands @ .., _] = &mut call.args[..] else { return Ok(false) };
        let mut is_changed = false;
        for operand in operands.iter_mut().map(skip_aliases) {
            let origin = match has_underflow_policy(operand) {
                true => Some(Origin::Arithmetic),
                false if self.has_inexact_value(operand) => self.find_origin(operand, schema),
                false => None,
            };
            let Some((origin, scale)) = origin.zip(find_padded_scale(operand, schema)) else {
                continue;
            };
            is_changed = true;
            replace_operator(operand, scale)?;
            self.scale_operands(operand, schema)?;
            let scaled_type = decimal::create_scaled_type(scale);
            if has_underflow_policy(operand)
                && let Expr::ScalarFunction(call) = operand
                && let Some(type_marker) = call.args.last_mut()
            {
                *type_marker = lit(ScalarValue::try_from(scaled_type)?);
            } else {
                let (kernel, factor) = match origin {
                    Origin::Exact => continue,
                    Origin::Cast => (decimal::TRIM_ZEROS, None),
                    Origin::Quotient(factor) => (decimal::ESTIMATE_SCALE, Some(lit(factor))),
                    Origin::Arithmetic => (decimal::ESTIMATE_SCALE, None),
                };
                let arguments = [lit(decimal::ALLOW_UNDERFLOW), std::mem::take(operand)];
                *operand = kernel.call(arguments.into_iter().chain(factor), &scaled_type)?;
            }
        }
        Ok(is_changed)
    }
}

/// Returns the scale of `data_type` if an inexact result can have that type.
fn get_padded_scale(data_type: &DataType) -> Option<i8> {
    match *data_type {
        DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale @ BIGINT_SCALE..) => Some(scale),
        _ => None,
    }
}

fn find_padded_scale(expr: &Expr, schema: &DFSchema) -> Option<i8> {
    get_padded_scale(&expr.get_type(schema).ok()?)
}

/// Replaces DataFusion's operator in `expr`, whose result has `scale`, with a kernel that takes scaled
/// values. Returns whether there is one.
fn replace_operator(expr: &mut Expr, scale: i8) -> Result<bool> {
    let (operation, left, right) = match expr {
        Expr::BinaryExpr(binary) => {
            let operation = match binary.op {
                Operator::Plus => decimal::ADD,
                Operator::Minus => decimal::SUBTRACT,
                Operator::Multiply => decimal::MULTIPLY,
                _ => return Ok(false),
            };
            (operation, std::mem::take(&mut *binary.left), &mut *binary.right)
        }
        Expr::Negative(operand) => {
            (decimal::SUBTRACT, lit(ScalarValue::Decimal128(Some(0), 1, 0)), &mut **operand)
        }
        _ => return Ok(false),
    };
    let arguments = [lit(decimal::ALLOW_UNDERFLOW), left, std::mem::take(right)];
    *expr = operation.kernel.call(arguments, &create_decimal_type(scale))?;
    Ok(true)
}

fn is_operation(expr: &Expr) -> bool {
    decimal::OPERATIONS.iter().any(|kernel| kernel.is_called_by(expr))
}

/// Lets the operations that compute `expr`, which the query rounds, exceed their columns' scales.
fn extend_operations(expr: &mut Expr) {
    if is_operation(expr)
        && let Expr::ScalarFunction(call) = expr
        && let [Expr::Literal(ScalarValue::Utf8(Some(policy)), _), operands @ ..] =
            &mut call.args[..]
    {
        policy.push_str(decimal::EXTENDED_SUFFIX);
        operands.iter_mut().map(skip_aliases).for_each(extend_operations);
    }
}
