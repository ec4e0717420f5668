//! Unary and binary operators.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, binary_expr};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr as Syntax, UnaryOperator, Value, ValueWithSpan,
};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::skip_parentheses;
use crate::bind::Binder;
use crate::types::{Bound, Kind, create_unsupported_error, join_tests, list_overloads};

/// A chain of `OR` with up to this many operands is optimised in seconds, and may prune files.
const MAX_OPTIMIZED_CHAIN_LENGTH: usize = 1024;

impl Binder<'_> {
    pub(super) fn bind_unary_operator(
        &mut self,
        operator: UnaryOperator,
        operand: &Syntax,
    ) -> Result<Bound> {
        if let (
            UnaryOperator::Minus,
            Syntax::Value(ValueWithSpan { value: Value::Number(digits, _), .. }),
        ) = (operator, operand)
        {
            return self.typer.bind_number(&format!("-{digits}"));
        }
        let value = self.bind_expr(operand)?;
        match operator {
            UnaryOperator::Not => Ok(Bound::from_condition(!self.expect_boolean(value, "NOT")?)),
            UnaryOperator::Plus => self.typer.bind_sign(Operator::Plus, value),
            UnaryOperator::Minus => self.typer.bind_sign(Operator::Minus, value),
            // -1 has the narrowest type, so that the result has the type of the operand.
            UnaryOperator::BitwiseNot => self.typer.bind_bitwise(
                value,
                Operator::BitwiseXor,
                Bound::from_value((-1_i16).into()),
            ),
            _ => Err(create_unsupported_error(format!("operator {operator}"))),
        }
    }

    pub(super) fn bind_binary_syntax(
        &mut self,
        left: &Syntax,
        operator: &BinaryOperator,
        right: &Syntax,
    ) -> Result<Bound> {
        match (operator, find_operator(operator)) {
            (_, Some(operator)) if operator.negate().is_some() => {
                self.bind_comparison_syntax(left, operator, right).map(Bound::from_condition)
            }
            (BinaryOperator::Or, _) if let Some(operands) = list_long_chain(left, right) => {
                let tests = operands.into_iter().map(|operand| self.bind_condition(operand, "OR"));
                Ok(Bound::from_condition(join_tests(tests.try_collect()?)))
            }
            (BinaryOperator::Overlaps, _) => {
                let periods = [self.bind_row_fields(left)?, self.bind_row_fields(right)?];
                let [Some(left), Some(right)] = periods.map(|fields| fields?.try_into().ok())
                else {
                    return Err(wrap_error(
                        ErrorKind::Syntax,
                        "syntax error: each side of OVERLAPS must be a pair of values",
                    ));
                };
                self.typer.bind_overlaps([left, right])
            }
            _ => {
                let (left, right) = (self.bind_expr(left)?, self.bind_expr(right)?);
                self.bind_operator(left, operator, right)
            }
        }
    }

    pub(crate) fn bind_operator(
        &mut self,
        left: Bound,
        operator: &BinaryOperator,
        right: Bound,
    ) -> Result<Bound> {
        let Some(operator) = find_operator(operator) else {
            return match operator.to_string().as_str() {
                name if matches!(
                    name.trim_start_matches('!').trim_end_matches('*'),
                    "~" | "~~"
                ) =>
                {
                    self.typer.bind_match(name, [left, right])
                }
                name if list_overloads(name).is_empty() => {
                    Err(create_unsupported_error(format!("operator {name}")))
                }
                name => self.bind_scalar_call(name, vec![left, right]),
            };
        };
        match operator {
            Operator::And | Operator::Or => {
                self.bind_connective(left, operator, right).map(Bound::from_condition)
            }
            Operator::StringConcat => self.typer.bind_concatenation(left, right),
            Operator::Minus
                if matches!(
                    left.get_kind(),
                    Kind::Jsonb | Kind::Map | Kind::Row | Kind::Struct
                ) =>
            {
                self.typer.bind_json_deletion(left, right)
            }
            _ if operator.is_numerical_operators() => {
                self.typer.bind_arithmetic(left, operator, right)
            }
            _ if operator.negate().is_some() => self.typer.bind_comparison(left, operator, right),
            _ => self.typer.bind_bitwise(left, operator, right),
        }
    }

    fn bind_connective(&self, left: Bound, operator: Operator, right: Bound) -> Result<Expr> {
        let name = if operator == Operator::Or { "OR" } else { "AND" };
        let (left, right) = (self.expect_boolean(left, name)?, self.expect_boolean(right, name)?);
        // The optimiser would keep a deferred error in a subquery of `right`, which by then is a join.
        let deciding_value = ScalarValue::from(operator == Operator::Or);
        if self.typer.has_deferred_error()
            && self.typer.evaluate_constant(&left).is_ok_and(|it| it == Some(deciding_value))
        {
            return Ok(left);
        }
        Ok(binary_expr(left, operator, right))
    }
}

/// Returns DataFusion's name for `operator`, unless that is a pattern match or in the function table.
pub(crate) fn find_operator(operator: &BinaryOperator) -> Option<Operator> {
    Some(match operator {
        BinaryOperator::And => Operator::And,
        BinaryOperator::Or => Operator::Or,
        BinaryOperator::Plus => Operator::Plus,
        BinaryOperator::Minus => Operator::Minus,
        BinaryOperator::Multiply => Operator::Multiply,
        BinaryOperator::Divide => Operator::Divide,
        BinaryOperator::Modulo => Operator::Modulo,
        BinaryOperator::Eq => Operator::Eq,
        BinaryOperator::NotEq => Operator::NotEq,
        BinaryOperator::Lt => Operator::Lt,
        BinaryOperator::LtEq => Operator::LtEq,
        BinaryOperator::Gt => Operator::Gt,
        BinaryOperator::GtEq => Operator::GtEq,
        BinaryOperator::Spaceship => Operator::IsNotDistinctFrom,
        BinaryOperator::StringConcat => Operator::StringConcat,
        BinaryOperator::BitwiseAnd => Operator::BitwiseAnd,
        BinaryOperator::BitwiseOr => Operator::BitwiseOr,
        BinaryOperator::BitwiseXor | BinaryOperator::PGBitwiseXor => Operator::BitwiseXor,
        BinaryOperator::PGBitwiseShiftLeft => Operator::BitwiseShiftLeft,
        BinaryOperator::PGBitwiseShiftRight => Operator::BitwiseShiftRight,
        _ => return None,
    })
}

/// Returns the operands of `left OR right` if the optimiser would take quadratic time for them. It turns a
/// chain that compares one column with values into `IN`.
fn list_long_chain<'e>(left: &'e Syntax, right: &'e Syntax) -> Option<Vec<&'e Syntax>> {
    let (mut pending, mut operands) = (vec![right, left], Vec::new());
    while let Some(operand) = pending.pop() {
        match skip_parentheses(operand) {
            Syntax::BinaryOp { left, op: BinaryOperator::Or, right } => {
                pending.extend([&**right, &**left])
            }
            operand => operands.push(operand),
        }
    }
    let mut columns = operands.iter().map(|operand| match operand {
        Syntax::BinaryOp { left, op: BinaryOperator::Eq, .. } => {
            matches!(**left, Syntax::Identifier(_) | Syntax::CompoundIdentifier(_)).then_some(left)
        }
        _ => None,
    });
    (operands.len() > MAX_OPTIMIZED_CHAIN_LENGTH
        && !matches!(columns.all_equal_value(), Ok(Some(_))))
    .then_some(operands)
}
