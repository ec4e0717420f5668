//! `+`, `-`, `*`, `/` and `%`.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::Operator::{self, Divide, Minus, Multiply, Plus};
use datafusion::logical_expr::lit;
use shoal_functions::foreign;
use shoal_functions::trino::types::MAX_DECIMAL_PRECISION;

use super::TrinoType::{self, *};
use super::coercion::{create_decimal_type, get_digits};
use super::datetime::{get_precision, has_other_zone, split_zoned};
use super::{call_trino_kernel, create_operand_error};
use crate::types::numeric::apply_fixed_operator;
use crate::types::{Bound, INTERVAL, TIMESTAMP, Typer, list_exprs};

const MILLIS_PER_DAY: i64 = 86_400_000;

impl Typer {
    pub(crate) fn bind_trino_arithmetic(
        &self,
        left: Bound,
        operator: Operator,
        right: Bound,
    ) -> Result<Bound> {
        let (left_type, right_type) = (left.get_trino_type(), right.get_trino_type());
        let create_error =
            || create_operand_error(&format!("operator {operator}"), [&left, &right]);
        match (&left_type, operator, &right_type) {
            (Unknown, _, Unknown) => Err(create_error()),
            (Unknown, ..) => {
                self.bind_trino_arithmetic(self.convert_trino(left, &right_type)?, operator, right)
            }
            (.., Unknown) => {
                self.bind_trino_arithmetic(left, operator, self.convert_trino(right, &left_type)?)
            }
            _ if left_type.is_number() && right_type.is_number() => {
                match self.find_common_trino_type([&left, &right], "")? {
                    Decimal(..) => self.bind_decimals(left, operator, right),
                    common if common.is_float() => {
                        self.compute_trino_float(&operator.to_string(), vec![left, right], common)
                    }
                    common => Ok(self.bind_arithmetic(left, operator, right)?.conform_to(common)),
                }
            }
            (IntervalYearToMonth | IntervalDayToSecond, Plus | Minus, _)
                if left_type == right_type =>
            {
                Ok(self.bind_arithmetic(left, operator, right)?.conform_to(left_type))
            }
            (IntervalYearToMonth | IntervalDayToSecond, Multiply | Divide, _)
                if right_type.is_number() =>
            {
                let count = call_trino_kernel("count_interval", [left.expr], BigInt)?;
                let count = self
                    .compute_trino_float(&operator.to_string(), vec![count, right], Double)?
                    .expr;
                let counts = if left_type == IntervalYearToMonth {
                    [count, lit(0.0)]
                } else {
                    [lit(0.0), count]
                };
                call_trino_kernel("make_interval", counts, left_type)
            }
            (
                Date | Time(_) | Timestamp(_) | TimestampTz(..),
                Plus | Minus,
                IntervalYearToMonth | IntervalDayToSecond,
            ) => self.add_trino_interval(left, operator, right),
            (
                IntervalYearToMonth | IntervalDayToSecond,
                Plus,
                Date | Time(_) | Timestamp(_) | TimestampTz(..),
            ) => self.add_trino_interval(right, operator, left),
            (_, Multiply, IntervalYearToMonth | IntervalDayToSecond) if left_type.is_number() => {
                self.bind_trino_arithmetic(right, operator, left)
            }
            (Date | Time(_) | Timestamp(_) | TimestampTz(..), Minus, _) => {
                let common =
                    self.find_supertype(&left_type, &right_type).ok_or_else(create_error)?;
                let common = if common == Date { Timestamp(0) } else { common };
                let operands =
                    [self.convert_trino(left, &common)?, self.convert_trino(right, &common)?];
                let operands = operands.map(|it| match common {
                    TimestampTz(..) => split_zoned(it).0,
                    Time(_) => it.cast_to(&DataType::Int64).cast_to(&TIMESTAMP),
                    _ => it,
                });
                call_trino_kernel("subtract_times", list_exprs(operands), IntervalDayToSecond)
            }
            _ => Err(create_error()),
        }
    }

    /// Binds the unary operator `sign`, which is `+` or `-`.
    pub(crate) fn bind_trino_sign(&self, sign: Operator, operand: Bound) -> Result<Bound> {
        match operand.get_trino_type() {
            operand_type if operand_type.is_float() && sign == Minus => self.compute_trino_float(
                "*",
                vec![operand, Bound::from_value((-1.0_f32).into())],
                operand_type,
            ),
            operand_type if operand_type.is_number() || *operand.get_type() == INTERVAL => {
                Ok(self.bind_sign(sign, operand)?.conform_to(operand_type))
            }
            _ => Err(create_operand_error(&format!("operator {sign}"), [&operand])),
        }
    }

    /// Applies the function or the operator `name` to one or two numbers, which first become `result_type`.
    pub(super) fn compute_trino_float(
        &self,
        name: &str,
        operands: Vec<Bound>,
        result_type: TrinoType,
    ) -> Result<Bound> {
        let mut arguments = Vec::new();
        for operand in operands {
            arguments.push(
                self.convert_trino(self.convert_trino(operand, &result_type)?, &Double)?.expr,
            );
        }
        arguments.resize(2, lit(0.0));
        call_trino_kernel("float", arguments.into_iter().chain([lit(name)]), result_type)
    }

    fn bind_decimals(&self, left: Bound, operator: Operator, right: Bound) -> Result<Bound> {
        let [(left_precision, left_scale), (right_precision, right_scale)] =
            [&left, &right].map(|it| get_digits(&it.get_trino_type()).unwrap_or_default());
        let (whole_digits, scale) = (
            [left_precision - left_scale, right_precision - right_scale],
            left_scale.max(right_scale),
        );
        let result_type = match operator {
            Plus | Minus => {
                create_decimal_type(whole_digits[0].max(whole_digits[1]) + scale + 1, scale)
            }
            Multiply if left_scale + right_scale > MAX_DECIMAL_PRECISION => {
                return Err(create_operand_error("operator *", [&left, &right]));
            }
            Multiply => {
                create_decimal_type(left_precision + right_precision, left_scale + right_scale)
            }
            Divide => create_decimal_type(
                left_precision + right_scale + right_scale.saturating_sub(left_scale),
                scale,
            ),
            _ => create_decimal_type(whole_digits[0].min(whole_digits[1]) + scale, scale),
        };
        let operands = [self.convert_to_decimal(left)?, self.convert_to_decimal(right)?];
        match operator {
            Divide => call_trino_kernel("divide", list_exprs(operands), result_type),
            _ => Ok(apply_fixed_operator(operator, operands)?.conform_to(result_type)),
        }
    }

    /// A day has 24 hours in every zone, and a month moves the wall clock.
    fn add_trino_interval(
        &self,
        value: Bound,
        operator: Operator,
        mut interval: Bound,
    ) -> Result<Bound> {
        let (value_type, has_months) =
            (value.get_trino_type(), interval.get_trino_type() == IntervalYearToMonth);
        let precision = get_precision(&value).max(if has_months { 0 } else { 3 });
        match value_type {
            TimestampTz(..) if has_months && has_other_zone(&value) => {
                let arguments = [self.convert_to_pair(value)?, self.bind_sign(operator, interval)?];
                call_trino_kernel("add_months", list_exprs(arguments), value_type)
            }
            TimestampTz(..) => {
                let (instant, zone) = split_zoned(value);
                let sum = self.bind_arithmetic(instant, operator, interval)?;
                self.set_zone(
                    sum.with_trino_type(TimestampTz(precision, Some("UTC".to_owned()))),
                    zone,
                )
            }
            Date => {
                if !has_months {
                    let millis =
                        call_trino_kernel("count_interval", [interval.expr.clone()], BigInt)?.expr;
                    let arguments = [
                        interval.expr,
                        (millis % lit(MILLIS_PER_DAY)).not_eq(lit(0_i64)),
                        lit("cannot add hours, minutes or seconds to a date"),
                    ];
                    interval.expr = foreign::REJECT_IF.call(arguments, &INTERVAL)?;
                }
                Ok(self.bind_arithmetic(value, operator, interval)?.conform_to(Date))
            }
            Time(_) => {
                Ok(self.bind_arithmetic(value, operator, interval)?.conform_to(Time(precision)))
            }
            _ => Ok(self
                .bind_arithmetic(value, operator, interval)?
                .conform_to(Timestamp(precision))),
        }
    }
}
