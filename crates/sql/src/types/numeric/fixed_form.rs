//! Computes a `NUMERIC` expression in `Decimal128`, if its values have only a few known scales.
//!
//! The argument of `sum(CASE WHEN late THEN charge ELSE 0 END)` has the scales 2 and 0. Its sum is a
//! sum of `Decimal128` values, with the greatest scale among the rows.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, Operator, lit};
use itertools::Itertools;
use shoal_functions::decimals;

use super::{DigitLimits, NUMERIC, widen_numeric};
use crate::types::{Bound, Kind, Typer, call_builtin, create_case};

pub(super) struct FixedForm {
    /// An equal `Decimal128`.
    pub(super) value: Bound,
    /// The scale of the original value as an `integer`, or NULL where that value is.
    pub(super) scale: Expr,
}

impl Typer {
    /// `expr` has the type [`NUMERIC`].
    pub(super) fn find_fixed_form(&self, expr: &Expr) -> Option<FixedForm> {
        let call = match expr {
            Expr::Literal(value, _) if value.is_null() => {
                return create_leaf(Bound::create_null(&DataType::Decimal128(1, 0)).ok()?);
            }
            Expr::Literal(value, _) => {
                return create_leaf(Bound::from_value(decimals::narrow_constant(value.clone())));
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
                return self.select_fixed_form(results.map(|it| &**it), |results| {
                    let mut results = results.into_iter().map(Box::new);
                    let branches = case
                        .when_then_expr
                        .iter()
                        .map(|it| it.0.clone())
                        .zip(&mut results)
                        .collect();
                    Expr::Case(Case::new(case.expr.clone(), branches, results.next()))
                });
            }
            Expr::ScalarFunction(call) => call,
            _ => return None,
        };
        if call.name() == "coalesce" {
            return self
                .select_fixed_form(call.args.iter(), |values| call_builtin("coalesce", values));
        } else if let (true, [value, marker, _]) =
            (decimals::FROM_FIXED.is_called_by(expr), &call.args[..])
        {
            return create_leaf(Bound::new(value.clone(), marker.as_literal()?.data_type()));
        }
        let operators = [
            (decimals::ADD, Operator::Plus),
            (decimals::SUBTRACT, Operator::Minus),
            (decimals::MULTIPLY, Operator::Multiply),
        ];
        let (_, operator) = operators.into_iter().find(|(kernel, _)| kernel.is_called_by(expr))?;
        let find_operand = |index: usize| match call.args.get(index + 2)?.as_literal()?.data_type()
        {
            NUMERIC => self.find_fixed_form(&call.args[index]),
            data_type => create_leaf(Bound::new(call.args[index].clone(), data_type)),
        };
        let (left, right) = (find_operand(0)?, find_operand(1)?);
        let value = self.bind_numeric_arithmetic(left.value, operator, right.value).ok()?;
        let scale = match operator {
            Operator::Multiply => left.scale + right.scale,
            _ => decimals::GREATER_SCALE.call([left.scale, right.scale], &DataType::Int32).ok()?,
        };
        (value.get_kind() == Kind::Decimal).then_some(FixedForm { value, scale })
    }

    /// `select` builds the expression that returns one of `alternatives`.
    fn select_fixed_form<'a>(
        &self,
        alternatives: impl Iterator<Item = &'a Expr>,
        select: impl Fn(Vec<Expr>) -> Expr,
    ) -> Option<FixedForm> {
        let forms = alternatives.map(|it| self.find_fixed_form(it).map(|it| (it.value, it.scale)));
        let (values, scales): (Vec<_>, Vec<_>) = forms.collect::<Option<_>>()?;
        let types = values.iter().map(|it| it.sql_type.clone());
        let sql_type = types
            .reduce(|left, right| widen_numeric(&left, &right, true))
            .filter(|it| it.kind == Kind::Decimal)?;
        let values =
            values.into_iter().map(|it| it.cast_to(&sql_type.data_type).expr).collect_vec();
        Some(FixedForm { value: Bound { expr: select(values), sql_type }, scale: select(scales) })
    }
}

/// Appends a zero of the type of each of a kernel's `operands`. The kernel ignores those, and
/// [`Typer::find_fixed_form`] reads the types from them.
pub(super) fn append_type_markers(operands: &mut Vec<Bound>) -> Result<()> {
    for index in 0..operands.len() {
        operands.push(Bound::from_value(ScalarValue::new_zero(operands[index].get_type())?));
    }
    Ok(())
}

fn create_leaf(value: Bound) -> Option<FixedForm> {
    let scale = lit(i32::from(DigitLimits::from_type(&value.sql_type).scale));
    let scale = create_case(create_validity_test(&value.expr), scale, None);
    (value.get_kind() == Kind::Decimal).then_some(FixedForm { value, scale })
}

/// Returns `number IS NOT NULL`, without the arithmetic of `number`.
fn create_validity_test(number: &Expr) -> Expr {
    match number {
        Expr::BinaryExpr(it) if it.op.is_numerical_operators() => {
            create_validity_test(&it.left).and(create_validity_test(&it.right))
        }
        Expr::Cast(cast) => create_validity_test(&cast.expr),
        Expr::Negative(operand) => create_validity_test(operand),
        _ => number.clone().is_not_null(),
    }
}
