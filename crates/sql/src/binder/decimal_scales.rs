//! PostgreSQL rounds a quotient, a power or a logarithm to at least the scales of its operands. An
//! inexact operand's scale depends on its value, and is not that of its column. Within an expression,
//! each operation therefore passes its result's scale to the next. For a column, it is estimated.

use std::collections::HashMap;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, lit};

use super::decimals::{get_rounded_operand, has_underflow_policy, skip_aliases};
use super::types::{BIGINT_SCALE, create_decimal_type};
use crate::kernels::decimal;

/// What an inexact value is computed from. With both, the greater applies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Cast,
    Operation,
}

/// The inexact columns of the plan nodes so far, by their unqualified names.
#[derive(Default)]
pub(super) struct InexactColumns(HashMap<String, Origin>);

impl InexactColumns {
    /// Records the inexact columns that `plan` computes.
    pub(super) fn record_outputs(&mut self, plan: &LogicalPlan) -> Result<()> {
        // A sum has 256 bits.
        let fields = plan.schema().fields().iter().filter(|field| {
            matches!(
                field.data_type(),
                DataType::Decimal128(_, BIGINT_SCALE..) | DataType::Decimal256(_, BIGINT_SCALE..)
            )
        });
        let names: Vec<_> = fields.map(|field| field.name()).collect();
        if names.is_empty() {
            return Ok(());
        }
        plan.apply_expressions(|expr| {
            if let Some(origin) = self.find_origin(expr) {
                let name = Some(expr.qualified_name().1).filter(|name| names.contains(&name));
                self.0.extend(name.map(|name| (name, origin)));
            }
            Ok(TreeNodeRecursion::Continue)
        })
        .map(drop)
    }

    /// Returns whether `expr` computes or reads an inexact value.
    pub(super) fn has_inexact_value(&self, expr: &Expr) -> bool {
        self.find_origin(expr).is_some()
    }

    fn find_origin(&self, root: &Expr) -> Option<Origin> {
        let mut origin = None;
        let _ = root.apply(|expr| {
            origin = origin.max(match expr {
                Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                    self.0.get(&column.name).copied()
                }
                Expr::ScalarSubquery(it) => {
                    let field = it.subquery.schema().fields().first();
                    field.and_then(|field| self.0.get(field.name()).copied())
                }
                _ if is_inexact_cast(expr) => Some(Origin::Cast),
                _ => has_underflow_policy(expr).then_some(Origin::Operation),
            });
            Ok(TreeNodeRecursion::Continue)
        });
        origin
    }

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
            let Some((origin, scale)) =
                self.find_origin(operand).zip(find_padded_scale(operand, schema))
            else {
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
                let kernel = match origin {
                    Origin::Cast => decimal::TRIM_ZEROS,
                    Origin::Operation => decimal::ESTIMATE_SCALE,
                };
                let arguments = [lit(decimal::ALLOW_UNDERFLOW), std::mem::take(operand)];
                *operand = kernel.call(arguments, &scaled_type)?;
            }
        }
        Ok(is_changed)
    }
}

/// Returns whether `expr` is a cast of a float or of text.
fn is_inexact_cast(expr: &Expr) -> bool {
    decimal::FROM_FLOAT.is_called_by(expr) || decimal::FROM_TEXT.is_called_by(expr)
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
