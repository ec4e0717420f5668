//! Literals and casts.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};
use shoal_core::ErrorKind;
use shoal_functions::decimals;
use shoal_functions::error::wrap_error;

use super::fixed_form::append_type_markers;
use super::{DigitLimits, MAX_PRECISION};
use crate::types::{Bound, Kind, SqlType, Typer, list_exprs};

impl Typer {
    pub(crate) fn bind_numeric_literal(&self, text: &str) -> Result<Bound> {
        decimals::parse_constant(text).map(Bound::from_value)
    }

    /// Binds a cast to `numeric` without a precision.
    pub(crate) fn convert_to_decimal(&self, value: Bound) -> Result<Bound> {
        let limits = DigitLimits::from_type(&value.sql_type);
        match (value.get_kind(), value.expr.as_literal().filter(|it| !it.is_null())) {
            (Kind::Decimal | Kind::Numeric, _) => Ok(value),
            (Kind::Unknown | Kind::Text | Kind::Integer, Some(literal)) => {
                self.bind_numeric_literal(&literal.to_string())
            }
            (Kind::Integer, _) => self.convert_operand(value, limits.to_decimal_type()),
            _ => self.coerce(value, &limits.to_numeric_type()),
        }
    }

    /// Converts `value` to another type. At least one of the two is a `numeric`.
    pub(crate) fn convert_numeric(&self, value: Bound, target: &SqlType) -> Result<Expr> {
        use Kind::{Decimal, Float, Integer, Numeric, Text, Unknown};
        let limits = DigitLimits::from_type(&value.sql_type);
        let convert_through = |value, data_type| {
            self.convert(self.convert_operand(value, data_type)?, &target.data_type)
        };
        let kernel = match (value.get_kind(), target.kind) {
            (Unknown | Text, _) => decimals::FROM_TEXT,
            (Float, _) => decimals::FROM_FLOAT,
            (Numeric, Text) => decimals::TO_TEXT,
            (Numeric, Float) => decimals::TO_FLOAT,
            (Decimal, Numeric) => decimals::FROM_FIXED,
            (Numeric, Decimal) => decimals::CONVERT,
            (Integer, Numeric) => return convert_through(value, limits.to_decimal_type()),
            // Arrow's cast to an integer truncates.
            (source, Integer) if source == Numeric || limits.scale > 0 => {
                return convert_through(value, DataType::Decimal128(MAX_PRECISION, 0));
            }
            (Integer | Decimal, Text | Integer | Decimal | Float) => {
                return Ok(value.cast_to(&target.data_type).expr);
            }
            _ => {
                let message = format!("cannot cast type {} to {target}", value.sql_type);
                return Err(wrap_error(ErrorKind::InvalidQuery, message));
            }
        };
        if let Some(literal) = value.expr.as_literal() {
            match kernel.evaluate_column(&literal.to_array()?, &target.data_type) {
                Ok(result) => return ScalarValue::try_from_array(&result, 0).map(lit),
                Err(error) if kernel == decimals::FROM_TEXT => return Err(error),
                // The cast may be in a branch of `CASE` that no row takes.
                Err(_) => {}
            }
        }
        let mut operands = vec![value];
        if kernel == decimals::FROM_FIXED {
            append_type_markers(&mut operands)?;
        }
        kernel.call(list_exprs(operands), &target.data_type)
    }
}
