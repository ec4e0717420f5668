//! The functions of numbers that follow Java's rules in Spark.

use arrow::datatypes::DataType::{Decimal128, Float64};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit, when};
use shoal_functions::foreign;

use crate::bind::Binder;

use crate::types::{Bound, call_builtin, call_kernel};

impl Binder<'_> {
    /// Calls [`foreign::COMPUTE_FLOAT`] for the function `name`.
    pub(super) fn compute_float(
        &self,
        name: &str,
        first: Bound,
        second: Option<Bound>,
    ) -> Result<Bound> {
        let mut first = self.typer.convert(first, &Float64)?;
        let second = second.map_or(Ok(lit(0.0)), |it| self.typer.convert(it, &Float64))?;
        // Spark's logarithm is NULL unless its argument is positive or NaN.
        if matches!(name, "ln" | "log10") {
            first = when(first.clone().gt(lit(0.0)), first).end()?;
        }
        call_kernel(foreign::COMPUTE_FLOAT, [first, second, lit(name)], &Float64)
    }

    /// Rounds halves away from zero, for floats too.
    pub(super) fn round_half_up(&mut self, value: Bound, scale: Option<Bound>) -> Result<Bound> {
        let scale = scale.unwrap_or_else(|| Bound::from_value(0_i32.into()));
        match (value.get_type(), &scale.expr) {
            // Spark adds no digits.
            (
                &Decimal128(_, type_scale),
                &Expr::Literal(ScalarValue::Int32(Some(digit_count)), _),
            ) if digit_count >= type_scale.into() => Ok(value),
            (Decimal128(..), _) => self.bind_scalar_call("round", vec![value, scale]),
            // Spark rounds the decimal digits of a float.
            (Float64, digit_count) if *digit_count == lit(0_i32) => {
                Ok(value.map_expr(|it| call_builtin("round", vec![it, scale.expr])))
            }
            _ => Err(self.create_type_refusal("rounding", [&value.sql_type])),
        }
    }
}
