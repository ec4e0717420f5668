//! `+`, `-`, `*`, `/` and `%`.

use datafusion::common::Result;
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::{Operator, binary_expr};
use shoal_functions::Kernel;
use shoal_functions::decimals::{self, DEFAULT_ARROW_SCALE};

use super::fixed_form::append_type_markers;
use super::{BIGINT_SCALE, DigitLimits, NUMERIC};
use crate::types::{Bound, Kind, SqlType, Typer, list_exprs};

/// A sum or a product of columns may need over 38 digits by its operands' types, as
/// `price * (1 - discount) * (1 + tax)` does. Up to this scale it stays a `Decimal128` all the same,
/// and is an error only if a value reaches `10^26`.
pub(super) const MAX_UNPROVEN_SCALE: u8 = 12;

impl Typer {
    pub(crate) fn bind_numeric_arithmetic(
        &self,
        left: Bound,
        operator: Operator,
        right: Bound,
    ) -> Result<Bound> {
        let operands = [self.convert_to_decimal(left)?, self.convert_to_decimal(right)?];
        let [left, right] = operands.each_ref().map(|it| DigitLimits::from_type(&it.sql_type));
        let (kernel, mut limits) = match operator {
            Operator::Plus => (decimals::ADD, left.widen_with(right).add_integer_digits(1)),
            Operator::Minus => (decimals::SUBTRACT, left.widen_with(right).add_integer_digits(1)),
            Operator::Multiply => {
                let scale = left.scale + right.scale;
                (
                    decimals::MULTIPLY,
                    DigitLimits { scale, ..left.add_integer_digits(right.integer_digits) },
                )
            }
            Operator::Divide => {
                let added_count =
                    if operands[1].get_kind() == Kind::Decimal { right.scale } else { u8::MAX };
                let scale = select_inexact_scale(&operands);
                (decimals::DIVIDE, DigitLimits { scale, ..left.add_integer_digits(added_count) })
            }
            _ => (decimals::REMAINDER, left.widen_with(right)),
        };
        let is_wide_literal = |it: &Bound| {
            it.expr.as_literal().is_some()
                && DigitLimits::from_type(&it.sql_type).integer_digits > 10
        };
        let is_expected_to_fit = limits.scale <= MAX_UNPROVEN_SCALE
            && (limits.scale > 0
                || operator != Operator::Multiply
                || left.integer_digits.min(right.integer_digits) <= 10)
            && !operands.iter().any(is_wide_literal);
        if operator != Operator::Divide
            && operands.iter().all(|it| it.get_kind() == Kind::Decimal)
            && (limits.fits_decimal() || is_expected_to_fit)
        {
            return apply_fixed_operator(operator, operands);
        }
        if !limits.fits_decimal() {
            limits.scale = limits.scale.min(select_inexact_scale(&operands));
        }
        let mut operands = operands.to_vec();
        if operator != Operator::Divide {
            append_type_markers(&mut operands)?;
        }
        self.call_numeric_kernel(kernel, operands, limits.to_numeric_type())
    }

    /// The result of literals is a literal, and so has a fixed scale and can prune files.
    pub(super) fn call_numeric_kernel(
        &self,
        kernel: Kernel,
        operands: Vec<Bound>,
        sql_type: SqlType,
    ) -> Result<Bound> {
        let operands = list_exprs(operands);
        if operands.iter().all(|it| it.as_literal().is_some_and(|value| !value.is_null()))
            && let Ok(Some(value)) =
                self.evaluate_constant(&kernel.call(operands.clone(), &NUMERIC)?)
        {
            self.has_folded_numeric.update(|it| it || sql_type.data_type == NUMERIC);
            return Ok(Bound::from_value(decimals::narrow_constant(value)));
        }
        Ok(Bound { expr: kernel.call(operands, &sql_type.data_type)?, sql_type })
    }
}

/// Applies DataFusion's operator, which detects overflow, to two `Decimal128` operands.
pub(crate) fn apply_fixed_operator(operator: Operator, [left, right]: [Bound; 2]) -> Result<Bound> {
    let data_type =
        BinaryTypeCoercer::new(left.get_type(), &operator, right.get_type()).get_result_type()?;
    Ok(Bound::new(binary_expr(left.expr, operator, right.expr), data_type))
}

/// Returns the Arrow scale of a rounded result. It keeps all fractional digits of a column, and the
/// range of a first operand that is a `bigint` or a sum of them.
pub(super) fn select_inexact_scale(operands: &[Bound]) -> u8 {
    let scale = match DigitLimits::from_type(&operands[0].sql_type) {
        DigitLimits { integer_digits: 19.., scale: 0 | BIGINT_SCALE } => BIGINT_SCALE,
        _ => DEFAULT_ARROW_SCALE,
    };
    let columns = operands.iter().filter(|it| it.expr.as_literal().is_none());
    columns.map(|it| DigitLimits::from_type(&it.sql_type).scale).fold(scale, u8::max)
}
