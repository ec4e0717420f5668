//! The binary operators of Spark.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::sql::sqlparser::ast::BinaryOperator;
use shoal_functions::foreign;
use shoal_functions::interval_fields::IntervalFields;

use super::operands::get_dialect_kind;
use crate::bind::Binder;
use crate::dialects::Dialect::Spark;
use crate::types::Kind::{Date, Decimal, Float, Integer, Interval, Text, TimestampTz, Unknown};
use crate::types::{Bound, call_kernel, create_timestamptz_type};

/// If the type of a sum or product would exceed 38 digits, it may keep only this scale.
const MIN_REDUCED_SCALE: i8 = 6;

impl Binder<'_> {
    pub(super) fn translate_operator(
        &mut self,
        left: Bound,
        operator: &BinaryOperator,
        right: Bound,
    ) -> Result<Bound> {
        use BinaryOperator::{Divide, Minus, Modulo, Plus};
        if !is_equivalent_operation(operator, &left, &right) {
            return Err(
                self.create_type_refusal(&operator.to_string(), [&left.sql_type, &right.sql_type])
            );
        }
        match (operator, [left.get_kind(), right.get_kind()]) {
            (Modulo, [Float, _] | [_, Float]) => {
                let is_real = [&left, &right].iter().all(|it| *it.get_type() == DataType::Float32);
                let remainder = self.compute_float("%", left, Some(right))?;
                Ok(if is_real { remainder.cast_to(&DataType::Float32) } else { remainder })
            }
            (Divide, [Integer, Integer]) => self.bind_operator(
                self.typer.convert_operand(left, DataType::Float64)?,
                operator,
                right,
            ),
            (Plus, [Interval, Date | TimestampTz]) => {
                self.add_interval(right, Operator::Plus, left)
            }
            (Plus, [Date | TimestampTz, Interval]) => {
                self.add_interval(left, Operator::Plus, right)
            }
            (Minus, [Date | TimestampTz, Interval]) => {
                self.add_interval(left, Operator::Minus, right)
            }
            _ => self.bind_operator(left, operator, right),
        }
    }

    /// The sum or difference of a date and whole days or months is a date.
    fn add_interval(&self, value: Bound, operator: Operator, interval: Bound) -> Result<Bound> {
        let has_time = match self.typer.evaluate_constant(&interval.expr)? {
            Some(ScalarValue::IntervalMonthDayNano(it)) => {
                it.is_some_and(|it| IntervalFields::from(it).micros != 0)
            }
            _ if value.get_kind() == Date => {
                return Err(Spark.wrap_refusal("a date plus a variable interval"));
            }
            _ => true,
        };
        if value.get_kind() == Date && !has_time {
            return Ok(self
                .typer
                .bind_arithmetic(value, operator, interval)?
                .cast_to(&DataType::Date32));
        }
        let (interval, data_type) =
            (self.typer.bind_sign(operator, interval)?, create_timestamptz_type());
        let arguments =
            [self.typer.convert(value, &data_type)?, interval.expr, self.typer.get_zone_literal()];
        call_kernel(foreign::ADD_INTERVAL, arguments, &data_type)
    }
}

fn is_equivalent_operation(operator: &BinaryOperator, left: &Bound, right: &Bound) -> bool {
    use BinaryOperator::{
        Divide, Eq, Gt, GtEq, Lt, LtEq, Minus, Modulo, Multiply, NotEq, Plus, StringConcat,
    };
    let types = [left.get_type(), right.get_type()];
    match (operator, get_dialect_kind(&left.sql_type), get_dialect_kind(&right.sql_type)) {
        _ if !matches!(
            operator,
            Plus | Minus
                | Multiply
                | Divide
                | Modulo
                | StringConcat
                | Eq
                | NotEq
                | Lt
                | LtEq
                | Gt
                | GtEq
        ) =>
        {
            false
        }
        _ if types.iter().any(|it| it.is_nested()) => false,
        // The engines disagree on whether the other operand becomes a `real` or both a `double`.
        _ if types.contains(&&DataType::Float32) => types.iter().all(|it| it.is_floating()),
        (StringConcat, left, right) => matches!((left, right), (Text | Unknown, Text | Unknown)),
        // Spark reads the text as a `double` or a `bigint`, depending on its settings.
        (Plus | Minus | Multiply | Divide | Modulo, Text, _)
        | (Plus | Minus | Multiply | Divide | Modulo, _, Text) => false,
        (Minus, left, right) if left.is_datetime() && right.is_datetime() => false,
        (Multiply | Divide, Interval, _) | (Multiply, _, Interval) => false,
        (_, Float, _) | (_, _, Float) => true,
        // The scale of the quotient differs between the engines and between their versions.
        (Divide, Decimal, _) | (Divide, _, Decimal) => false,
        (Plus | Minus | Multiply, Decimal, _) | (Plus | Minus | Multiply, _, Decimal) => {
            let [(left_digits, left_scale), (right_digits, right_scale)] =
                types.map(measure_decimal);
            let (integer_digits, scale) = match operator {
                Multiply => (left_digits + right_digits, left_scale + right_scale),
                _ => (left_digits.max(right_digits), left_scale.max(right_scale)),
            };
            scale <= MIN_REDUCED_SCALE || integer_digits + scale < DECIMAL128_MAX_PRECISION as i8
        }
        _ => true,
    }
}

/// Returns the numbers of digits before and after the point. An integer counts as a `bigint`.
fn measure_decimal(data_type: &DataType) -> (i8, i8) {
    match *data_type {
        DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
            (precision as i8 - scale, scale)
        }
        _ => (20, 0),
    }
}
