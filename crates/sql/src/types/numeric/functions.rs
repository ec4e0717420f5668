//! Scalar functions.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::lit;
use itertools::Itertools;
use shoal_functions::{Kernel, decimals, patterns};

use super::operators::{MAX_UNPROVEN_SCALE, select_inexact_scale};
use super::{DigitLimits, NUMERIC, widen_numeric};
use crate::types::{Bound, Kind, SqlType, TEXT, Typer, call_kernel, list_exprs};

impl Typer {
    /// Returns `None` unless PostgreSQL computes the function `name` of `arguments` in `numeric`.
    pub(crate) fn bind_numeric_function(
        &self,
        name: &str,
        arguments: &[Bound],
    ) -> Option<Result<Bound>> {
        if let ("to_number", [text, pattern]) = (name, arguments) {
            return Some(self.bind_to_number(text.clone(), pattern.clone()));
        }
        let numbers = if name == "to_char" { arguments.get(..1)? } else { arguments };
        let kind = numbers.iter().map(Bound::get_kind).max()?;
        if kind > Kind::Float || !numbers.iter().all(|it| self.converts_implicitly(it)) {
            return None;
        }
        let (zero, is_exact) = (&Bound::from_value(0.into()), kind < Kind::Float);
        Some(match (name, arguments) {
            ("round", [value, scale]) => self.bind_rounding(decimals::ROUND, value, scale),
            ("trunc", [value, scale]) => self.bind_rounding(decimals::TRUNCATE, value, scale),
            ("div", [_, _]) => self.call_integer_valued(decimals::DIVIDE_TO_INTEGER, arguments),
            ("factorial", [_]) if kind <= Kind::Integer => {
                self.call_integer_valued(decimals::FACTORIAL, arguments)
            }
            ("log", [_, _]) if is_exact => self.call_inexact(decimals::LOGARITHM, arguments),
            ("to_char", [value, pattern]) if is_exact && kind.is_number() => {
                self.bind_numeric_to_char(value, pattern)
            }
            _ if !kind.is_numeric() => return None,
            ("negate", [value]) if kind == Kind::Numeric => {
                self.call_in_type(decimals::NEGATE, value)
            }
            ("abs", [value]) => self.call_in_type(decimals::ABSOLUTE_VALUE, value),
            ("sign" | "signum", [value]) => {
                call_kernel(decimals::SIGN, [value.expr.clone()], &DataType::Decimal128(1, 0))
            }
            ("round", [value]) => self.bind_rounding(decimals::ROUND, value, zero),
            ("trunc", [value]) => self.bind_rounding(decimals::TRUNCATE, value, zero),
            ("ceil" | "ceiling", [value]) => self.bind_rounding(decimals::CEILING, value, zero),
            ("floor", [value]) => self.bind_rounding(decimals::FLOOR, value, zero),
            ("gcd" | "lcm", [left, right]) => {
                let kernel = if name == "gcd" { decimals::GCD } else { decimals::LCM };
                let limits =
                    DigitLimits::from_type(&widen_numeric(&left.sql_type, &right.sql_type, false));
                let sql_type = limits.add_integer_digits(u8::MAX).to_numeric_type();
                self.convert_all_to_decimal(arguments)
                    .and_then(|it| self.call_numeric_kernel(kernel, it, sql_type))
            }
            ("exp", [_]) => self.call_inexact(decimals::EXPONENTIAL, arguments),
            ("ln", [_]) => self.call_inexact(decimals::NATURAL_LOGARITHM, arguments),
            ("log" | "log10", [value]) => self
                .call_inexact(decimals::LOGARITHM, &[Bound::from_value(10.into()), value.clone()]),
            ("pow" | "power", [_, _]) => self.call_inexact(decimals::POWER, arguments),
            ("sqrt", [_]) => self.call_inexact(decimals::SQUARE_ROOT, arguments),
            ("width_bucket", [bounds @ .., count]) if bounds.len() == 3 => {
                self.bind_numeric_bucket(bounds, count)
            }
            _ => return None,
        })
    }

    fn convert_all_to_decimal(&self, values: &[Bound]) -> Result<Vec<Bound>> {
        values.iter().map(|it| self.convert_to_decimal(it.clone())).try_collect()
    }

    fn call_in_type(&self, kernel: Kernel, value: &Bound) -> Result<Bound> {
        self.call_numeric_kernel(kernel, vec![value.clone()], value.sql_type.clone())
    }

    fn call_inexact(&self, kernel: Kernel, arguments: &[Bound]) -> Result<Bound> {
        let operands = self.convert_all_to_decimal(arguments)?;
        let limits =
            DigitLimits { integer_digits: u8::MAX, scale: select_inexact_scale(&operands) };
        self.call_numeric_kernel(kernel, operands, limits.to_numeric_type())
    }

    fn call_integer_valued(&self, kernel: Kernel, arguments: &[Bound]) -> Result<Bound> {
        let limits = DigitLimits { integer_digits: u8::MAX, scale: 0 };
        self.call_numeric_kernel(
            kernel,
            self.convert_all_to_decimal(arguments)?,
            limits.to_numeric_type(),
        )
    }

    /// The result has exactly `scale` fractional digits.
    /// Binds the cast of a number to a `numeric` whose `precision` no `Decimal128` has.
    pub(crate) fn apply_wide_precision(
        &self,
        value: Bound,
        precision: u64,
        scale: i64,
    ) -> Result<Bound> {
        let scale_literal = Bound::from_value((scale as i32).into());
        let value = self.bind_rounding(decimals::ROUND, &value, &scale_literal)?;
        let digit_count = precision - scale as u64;
        // A bound that is no `numeric` exceeds every value.
        match self.bind_numeric_literal(&format!("1e{digit_count}")) {
            Ok(bound)
                if u64::from(DigitLimits::from_type(&value.sql_type).integer_digits)
                    > digit_count =>
            {
                let sql_type = value.sql_type.clone();
                self.call_numeric_kernel(decimals::CHECK_MAGNITUDE, vec![value, bound], sql_type)
            }
            _ => Ok(value),
        }
    }

    fn bind_rounding(&self, kernel: Kernel, value: &Bound, scale: &Bound) -> Result<Bound> {
        let value = self.convert_to_decimal(value.clone())?;
        let scale = self.convert_operand(scale.clone(), DataType::Int32)?;
        let mut limits = DigitLimits::from_type(&value.sql_type).add_integer_digits(1);
        let mut sql_type = limits.to_numeric_type();
        if let Some(&ScalarValue::Int32(Some(count @ ..=38))) = scale.expr.as_literal() {
            limits.scale = count.max(0) as u8;
            let is_fixed = limits.fits_decimal()
                || value.get_kind() == Kind::Decimal && limits.scale <= MAX_UNPROVEN_SCALE;
            sql_type = match is_fixed {
                true => SqlType::new(limits.to_decimal_type()),
                false => limits.to_numeric_type(),
            };
        }
        self.call_numeric_kernel(kernel, vec![value, self.convert_to_decimal(scale)?], sql_type)
    }

    fn bind_numeric_bucket(&self, value_and_bounds: &[Bound], count: &Bound) -> Result<Bound> {
        let mut operands = self.convert_all_to_decimal(value_and_bounds)?;
        operands
            .push(self.convert_to_decimal(self.convert_operand(count.clone(), DataType::Int32)?)?);
        let bucket = call_kernel(
            decimals::WIDTH_BUCKET,
            list_exprs(operands),
            &DataType::Decimal128(10, 0),
        )?;
        Ok(bucket.cast_to(&DataType::Int32))
    }

    fn bind_numeric_to_char(&self, value: &Bound, pattern: &Bound) -> Result<Bound> {
        let arguments = [
            self.convert_to_decimal(value.clone())?.expr,
            self.expect_text("to_char", pattern.clone())?,
        ];
        call_kernel(patterns::FORMAT_NUMBER, arguments, &TEXT)
    }

    fn bind_to_number(&self, text: Bound, pattern: Bound) -> Result<Bound> {
        let text = self.expect_text("to_number", text)?;
        match self.expect_constant_text("the pattern of to_number", pattern)? {
            Some(pattern) if !pattern.is_empty() => {
                let literal = call_kernel(patterns::PARSE_NUMBER, [text, lit(pattern)], &TEXT)?;
                call_kernel(decimals::FROM_TEXT, [literal.expr], &NUMERIC)
            }
            _ => Bound::create_null(&NUMERIC),
        }
    }
}
