//! `+`, `-`, `*`, `/`, `%` and the bitwise operators.

use arrow::datatypes::{DataType, IntervalMonthDayNano};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{self, Divide, Minus, Multiply, Plus};
use datafusion::logical_expr::{Expr, binary_expr, cast, lit};

use super::decimals::{is_wide_literal, refuse_wide_literals};
use super::types::Category::{
    self, Date, Decimal, Float, Integer, Interval, Time, Timestamp, TimestampTz,
};
use super::types::{INTERVAL, Operand, TIME, TIMESTAMP, find_common_type, normalize_type};
use super::{Binder, create_signature_error};
use crate::kernels::{datetime, floats, interval, numeric};

impl Binder {
    pub(super) fn bind_arithmetic(
        &self,
        left: Operand,
        operator: Operator,
        right: Operand,
    ) -> Result<Expr> {
        let left = self.resolve_untyped(left, operator, &right, false)?;
        let right = self.resolve_untyped(right, operator, &left, true)?;
        match (left.get_category(), operator, right.get_category()) {
            (first, _, second) if first.is_number() && second.is_number() => {
                match first.max(second) {
                    Integer => self.bind_integers(left, operator, right),
                    Decimal => self.bind_decimals(left, operator, right),
                    _ => self.bind_floats(left, operator, right),
                }
            }
            (Integer | Interval, Plus, Date)
            | (Interval, Plus, Timestamp | TimestampTz | Time)
            | (Time, Plus, Date | Timestamp | TimestampTz)
            | (Integer | Decimal | Float, Multiply, Interval) => {
                self.bind_arithmetic(right, operator, left)
            }
            (Date, Plus | Minus, Integer) => {
                let days = self.convert_operand(right, DataType::Int32)?;
                Ok(cast(self.bind_integers(count_days(left), operator, days)?, DataType::Date32))
            }
            (Date, Minus, Date) => self.bind_integers(count_days(left), Minus, count_days(right)),
            (Date | Timestamp | TimestampTz, Plus | Minus, Time)
            | (Interval, Minus, Time)
            | (Integer | Decimal | Float, Multiply, Time) => {
                self.bind_arithmetic(left, operator, self.convert_operand(right, INTERVAL)?)
            }
            (Time, Multiply | Divide, Integer | Decimal | Float) => {
                self.bind_arithmetic(self.convert_operand(left, INTERVAL)?, operator, right)
            }
            (Date | Timestamp | TimestampTz, Plus | Minus, Interval) => {
                self.shift_timestamp(left, operator, right)
            }
            (first, Minus, second) if first.is_datetime() && second.is_datetime() => {
                let common =
                    normalize_type(if first > second { &left.data_type } else { &right.data_type });
                interval::SUBTRACT_TIMESTAMPS
                    .call([self.convert(left, &common)?, self.convert(right, &common)?], &INTERVAL)
            }
            (Interval, Plus | Minus, Interval) => {
                let kernel = if operator == Plus { interval::ADD } else { interval::SUBTRACT };
                kernel.call(
                    [self.convert(left, &INTERVAL)?, self.convert(right, &INTERVAL)?],
                    &INTERVAL,
                )
            }
            (Interval, Multiply | Divide, Integer | Decimal | Float) => {
                let kernel =
                    if operator == Multiply { interval::MULTIPLY } else { interval::DIVIDE };
                kernel.call(
                    [self.convert(left, &INTERVAL)?, self.convert(right, &DataType::Float64)?],
                    &INTERVAL,
                )
            }
            (Time, Plus | Minus, Interval) => {
                // Arrow would take the carries of a long time field for nanoseconds.
                let shift =
                    interval::JUSTIFY_HOURS.call([self.convert(right, &INTERVAL)?], &INTERVAL)?;
                Ok(binary_expr(left.expr, operator, shift))
            }
            (Time, Minus, Time) => Ok(binary_expr(left.expr, operator, right.expr)),
            _ => Err(create_signature_error(&format!("operator {operator}"), [&left, &right])),
        }
    }

    /// Converts an interval, or a time, which is an interval since midnight.
    pub(super) fn convert_to_interval(&self, value: Operand) -> Result<Expr> {
        if value.get_category() != Time {
            return self.convert(value, &INTERVAL);
        }
        let expr = cast(self.convert(value, &TIME)?, DataType::Int64);
        let microsecond =
            ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(0, 0, 1_000)));
        self.bind_arithmetic(
            Operand::from_value(microsecond),
            Multiply,
            Operand { expr, data_type: DataType::Int64 },
        )
    }

    /// Gives an untyped operand the type that `other` suggests, preferring `other`'s own.
    fn resolve_untyped(
        &self,
        operand: Operand,
        operator: Operator,
        other: &Operand,
        is_right: bool,
    ) -> Result<Operand> {
        let data_type = match (other.get_category(), operator) {
            _ if !operand.is_untyped() => return Ok(operand),
            _ if other.is_untyped() => {
                self.refuse_untyped_parameters(operator, [&operand, other])?;
                DataType::Int32
            }
            (Decimal, _) => return self.convert_to_decimal(operand),
            (Date | Timestamp | TimestampTz | Time, Plus) => INTERVAL,
            (Interval, Multiply | Divide) if is_right || operator == Multiply => DataType::Float64,
            _ => normalize_type(&other.data_type),
        };
        self.convert_operand(operand, data_type)
    }

    fn bind_integers(&self, left: Operand, operator: Operator, right: Operand) -> Result<Expr> {
        let common = find_common_type([&left, &right]).unwrap_or(DataType::Int64);
        let (left, right) = (self.convert(left, &common)?, self.convert(right, &common)?);
        match operator {
            Plus => numeric::ADD.call([left, right], &common),
            Minus => numeric::SUBTRACT.call([left, right], &common),
            Multiply => numeric::MULTIPLY.call([left, right], &common),
            _ => Ok(binary_expr(left, operator, right)),
        }
    }

    fn bind_floats(&self, left: Operand, operator: Operator, right: Operand) -> Result<Expr> {
        refuse_wide_literals(&[&left, &right])?;
        let common = find_common_type([&left, &right]).unwrap_or(DataType::Float64);
        let kernel = match operator {
            Plus => floats::ADD,
            Minus => floats::SUBTRACT,
            Multiply => floats::MULTIPLY,
            Divide => floats::DIVIDE,
            _ => return Err(create_signature_error("operator %", [&left, &right])),
        };
        // Rounding the `float8` result of one operation gives exactly the `real` result.
        let operands =
            [self.convert(left, &DataType::Float64)?, self.convert(right, &DataType::Float64)?];
        let expr = kernel.call(operands, &DataType::Float64)?;
        self.convert(Operand { expr, data_type: DataType::Float64 }, &common)
    }

    fn shift_timestamp(
        &self,
        timestamp: Operand,
        operator: Operator,
        shift: Operand,
    ) -> Result<Expr> {
        let (data_type, zone) = match timestamp.get_category() {
            TimestampTz => (normalize_type(&timestamp.data_type), self.get_zone_literal()),
            _ => (TIMESTAMP, lit("UTC")),
        };
        let shift = self.convert(shift, &INTERVAL)?;
        let shift = if operator == Minus { -shift } else { shift };
        datetime::ADD_INTERVAL.call([self.convert(timestamp, &data_type)?, shift, zone], &data_type)
    }

    /// The result of a shift has the type of its left operand.
    pub(super) fn bind_bitwise(
        &self,
        left: Operand,
        operator: Operator,
        right: Operand,
    ) -> Result<Expr> {
        let is_shift = matches!(operator, Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight);
        let common = find_common_type([&left].into_iter().chain((!is_shift).then_some(&right)));
        let common = common.unwrap_or(DataType::Int32);
        let is_integer = |operand: &Operand| operand.data_type.is_integer() || operand.is_untyped();
        // `~x` is bound as `x # -1`, and must not convert a boolean to an integer.
        let is_left_valid = operator != Operator::BitwiseXor || is_integer(&left);
        if !common.is_integer() || !is_left_valid || !is_integer(&right) {
            return Err(create_signature_error(&format!("operator {operator}"), [&left, &right]));
        }
        if is_shift && common == DataType::Int16 {
            // A `smallint` is shifted as an `integer`, of which it keeps the low half.
            let shifted =
                self.bind_bitwise(self.convert_operand(left, DataType::Int32)?, operator, right)?;
            return Ok(cast(shifted << lit(16) >> lit(16), common));
        }
        Ok(binary_expr(self.convert(left, &common)?, operator, self.convert(right, &common)?))
    }

    pub(super) fn bind_negation(&self, operand: Operand) -> Result<Expr> {
        self.refuse_untyped_parameters(Minus, [&operand])?;
        match operand.get_category() {
            Integer | Category::Null => {
                self.bind_integers(Operand::from_value(0_i16.into()), Minus, operand)
            }
            // Negating a NaN would set its sign.
            Float if !is_wide_literal(&operand.expr) => {
                self.bind_floats(operand, Multiply, Operand::from_value((-1.0_f32).into()))
            }
            Decimal | Float | Interval => Ok(-operand.expr),
            _ => Err(create_signature_error("operator -", [&operand])),
        }
    }
}

fn count_days(date: Operand) -> Operand {
    Operand { expr: cast(date.expr, DataType::Int32), data_type: DataType::Int32 }
}
