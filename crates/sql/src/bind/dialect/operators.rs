//! The binary operators of Trino and Spark.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use shoal_functions::foreign;
use shoal_functions::interval_fields::IntervalFields;

use super::operands::get_dialect_kind;
use crate::bind::Binder;
use crate::dialects::Dialect::{Spark, Trino};
use crate::types::Kind::{Date, Decimal, Float, Integer, Interval, Text, TimestampTz, Unknown};
use crate::types::{
    Bound, allow_any_zone, call_builtin, call_kernel, create_timestamptz_type, is_constant,
};

/// If the type of a sum or product would exceed 38 digits, it may keep only this scale.
const MIN_REDUCED_SCALE: i8 = 6;

impl Binder<'_> {
    pub(super) fn translate_operator(
        &mut self,
        mut left: Bound,
        operator: &BinaryOperator,
        mut right: Bound,
    ) -> Result<Bound> {
        use BinaryOperator::{Divide, Minus, Modulo, Plus};
        if !is_equivalent_operation(operator, &left, &right) {
            return Err(
                self.create_type_refusal(&operator.to_string(), [&left.sql_type, &right.sql_type])
            );
        }
        let (dialect, kinds) = (self.typer.dialect, [left.get_kind(), right.get_kind()]);
        if let Some(comparison) = find_comparison(operator) {
            [&mut left, &mut right].into_iter().for_each(|it| allow_any_zone(&mut it.expr));
            if dialect == Trino && kinds.contains(&Float) {
                return self.compare_floats(left, comparison, right).map(Bound::from_condition);
            }
        }
        match (operator, kinds) {
            (Modulo, [Float, _] | [_, Float]) => {
                let is_real = [&left, &right].iter().all(|it| *it.get_type() == DataType::Float32);
                let remainder = self.compute_float(
                    if dialect == Spark { "checked %" } else { "%" },
                    left,
                    Some(right),
                )?;
                Ok(if is_real { remainder.cast_to(&DataType::Float32) } else { remainder })
            }
            (Divide, [Integer, Integer]) if dialect == Spark => self.bind_operator(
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

    /// In Trino, NaN is neither equal to, less than nor greater than anything.
    fn compare_floats(&self, left: Bound, operator: Operator, right: Bound) -> Result<Expr> {
        // Shoal's NaN is the greatest value, so only one operand can make the comparison true.
        let is_left_constant = is_constant(&left.expr);
        let (suspect, other) = match operator {
            Operator::Lt | Operator::LtEq => (&right, &left),
            Operator::Eq | Operator::NotEq if !is_left_constant => (&right, &left),
            _ => (&left, &right),
        };
        let is_number = self
            .typer
            .evaluate_constant(&suspect.expr)
            .ok()
            .flatten()
            .is_some_and(|it| it.to_string() != "NaN");
        let mut is_unordered = call_builtin("isnan", vec![suspect.expr.clone()]);
        if !is_constant(&other.expr) || other.get_type().is_null() {
            is_unordered = is_unordered.and(other.expr.clone().is_not_null());
        }
        let is_ordered = is_number || !suspect.get_type().is_floating();
        let comparison = self.typer.bind_comparison(left, operator, right)?.expr;
        Ok(match operator {
            _ if is_ordered => comparison,
            Operator::NotEq => comparison.or(is_unordered),
            _ => comparison.and(!is_unordered),
        })
    }

    /// The sum or difference of a date and whole days or months is a date.
    fn add_interval(&self, value: Bound, operator: Operator, interval: Bound) -> Result<Bound> {
        let dialect = self.typer.dialect;
        let has_time = match self.typer.evaluate_constant(&interval.expr)? {
            Some(ScalarValue::IntervalMonthDayNano(it)) => {
                it.is_some_and(|it| IntervalFields::from(it).micros != 0)
            }
            _ if (value.get_kind(), dialect) == (Date, Spark) => {
                return Err(dialect.wrap_refusal("a date plus a variable interval"));
            }
            _ => true,
        };
        let is_date = value.get_kind() == Date && (dialect == Trino || !has_time);
        if is_date || dialect == Trino {
            let result = self.typer.bind_arithmetic(value, operator, interval)?;
            return Ok(if is_date { result.cast_to(&DataType::Date32) } else { result });
        }
        let (interval, data_type) =
            (self.typer.bind_sign(operator, interval)?, create_timestamptz_type());
        let arguments =
            [self.typer.convert(value, &data_type)?, interval.expr, self.typer.get_zone_literal()];
        call_kernel(foreign::ADD_INTERVAL, arguments, &data_type)
    }
}

fn find_comparison(operator: &BinaryOperator) -> Option<Operator> {
    Some(match operator {
        BinaryOperator::Eq => Operator::Eq,
        BinaryOperator::NotEq => Operator::NotEq,
        BinaryOperator::Lt => Operator::Lt,
        BinaryOperator::LtEq => Operator::LtEq,
        BinaryOperator::Gt => Operator::Gt,
        BinaryOperator::GtEq => Operator::GtEq,
        _ => return None,
    })
}

fn is_equivalent_operation(operator: &BinaryOperator, left: &Bound, right: &Bound) -> bool {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus, StringConcat};
    let types = [left.get_type(), right.get_type()];
    match (operator, get_dialect_kind(&left.sql_type), get_dialect_kind(&right.sql_type)) {
        _ if !matches!(operator, Plus | Minus | Multiply | Divide | Modulo | StringConcat)
            && find_comparison(operator).is_none() =>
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
