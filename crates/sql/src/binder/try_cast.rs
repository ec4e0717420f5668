//! `TRY_CAST`, whose result is that of `CAST`, or NULL where that fails on the value.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, ident, lit, try_cast};

use super::Binder;
use super::conversions::{conceal_narrowing_cast, name_cast, unquote_json};
use super::types::{BIGINT_SCALE, Category, Operand, create_decimal_type};
use super::wide_parameters::narrow_for_cast;
use crate::kernels::{fallible, find_kernel, text};

impl Binder {
    pub(super) fn bind_try_cast(&self, operand: Operand, target: &DataType) -> Result<Expr> {
        let operand = narrow_for_cast(unquote_json(operand)?, target);
        let source = operand.data_type.clone();
        let expr = match (operand.get_category(), Category::from_type(target)) {
            _ if operand.get_text().is_some() => match self.convert(operand, target) {
                Ok(expr) => tolerate_errors(expr)?,
                Err(error) => {
                    fallible::catch_data_error(error).and(ScalarValue::try_from(target).map(lit))?
                }
            },
            (Category::Text, to) if (Category::Date..=Category::Interval).contains(&to) => {
                text::TRY_PARSE.call([operand.expr, self.get_zone_literal()], target)?
            }
            (from, to)
                if from == Category::Null
                    || to == Category::Text
                    || from.is_datetime() && to.is_datetime() =>
            {
                self.convert(operand, target)?
            }
            // Only the conversion's errors become NULL, and not the operand's.
            _ => {
                let input = Operand { expr: ident("input"), data_type: source.clone() };
                let insert_operand = |node| match node {
                    Expr::Column(_) => Ok(Transformed::yes(operand.expr.clone())),
                    _ => Ok(Transformed::no(node)),
                };
                tolerate_errors(self.convert(input, target)?)?
                    .transform_up(insert_operand)
                    .data()?
            }
        };
        Ok(name_cast(conceal_narrowing_cast(expr, &source, target)?, target))
    }

    /// Binds `TRY_CAST` to `numeric` without a precision, which keeps the scale of an exact number.
    pub(super) fn bind_try_numeric(&self, operand: Operand) -> Result<Expr> {
        let is_exact = matches!(operand.get_category(), Category::Integer | Category::Decimal);
        if (is_exact || operand.is_untyped())
            && let Ok(decimal) = self.convert_to_decimal(operand.clone())
        {
            return Ok(name_cast(decimal.expr, &decimal.data_type));
        }
        self.bind_try_cast(operand, &create_decimal_type(BIGINT_SCALE))
    }
}

/// Makes each cast and kernel of `conversion` return NULL where it would fail.
fn tolerate_errors(conversion: Expr) -> Result<Expr> {
    let tolerate = |node| {
        Ok(Transformed::yes(match node {
            // Arrow's own variant would replace only the invalid elements or fields.
            Expr::Cast(cast) if cast.field.data_type().is_nested() => fallible::TRY
                .call([lit(fallible::CAST.get_name()), *cast.expr], cast.field.data_type())?,
            Expr::Cast(cast) => try_cast(*cast.expr, cast.field.data_type().clone()),
            Expr::ScalarFunction(call) if find_kernel(call.name()).is_some() => {
                fallible::wrap_call(call)
            }
            _ => return Ok(Transformed::no(node)),
        }))
    };
    conversion.transform_up(tolerate).data()
}
