//! `+`, `-`, `*`, `/`, `%` and the bitwise operators.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{self, Divide, Minus, Multiply, Plus};
use datafusion::logical_expr::{binary_expr, lit};
use shoal_functions::{Kernel, datetime, floats, interval, numeric};

use super::Kind::{Date, Decimal, Float, Integer, Interval, Numeric, Time, Timestamp, TimestampTz};
use super::{Bound, INTERVAL, TIME, TIMESTAMP, Typer, call_kernel, create_signature_error};

impl Typer {
    pub(crate) fn bind_arithmetic(
        &self,
        left: Bound,
        operator: Operator,
        right: Bound,
    ) -> Result<Bound> {
        let (left, right) = if left.is_unknown() && right.is_unknown() {
            (self.assume_integer(operator, left)?, self.assume_integer(operator, right)?)
        } else {
            let left = self.resolve_operand(left, operator, &right, false)?;
            let right = self.resolve_operand(right, operator, &left, true)?;
            (left, right)
        };
        match (left.get_kind(), operator, right.get_kind()) {
            (first, _, second) if first.is_number() && second.is_number() => {
                match first.max(second) {
                    Integer => self.bind_integers(left, operator, right),
                    Float => self.bind_floats(left, operator, right),
                    _ => self.bind_numeric_arithmetic(left, operator, right),
                }
            }
            (Integer | Interval, Plus, Date)
            | (Interval, Plus, Timestamp | TimestampTz | Time)
            | (Time, Plus, Date | Timestamp | TimestampTz)
            | (Integer | Decimal | Numeric | Float, Multiply, Interval | Time) => {
                self.bind_arithmetic(right, operator, left)
            }
            (Date, Plus | Minus, Integer) => {
                let days = self.convert_operand(right, DataType::Int32)?;
                Ok(self
                    .bind_integers(left.cast_to(&DataType::Int32), operator, days)?
                    .cast_to(&DataType::Date32))
            }
            (Date, Minus, Date) => self.bind_integers(
                left.cast_to(&DataType::Int32),
                Minus,
                right.cast_to(&DataType::Int32),
            ),
            (Date | Timestamp | TimestampTz, Plus | Minus, Time) | (Interval, Minus, Time) => {
                self.bind_arithmetic(left, operator, self.measure_time(right)?)
            }
            (Time, Minus, Time)
            | (Time, Multiply | Divide, Integer | Decimal | Numeric | Float) => {
                self.bind_arithmetic(self.measure_time(left)?, operator, right)
            }
            (kind @ (Date | Timestamp | TimestampTz), Plus | Minus, Interval) => {
                let left = if kind == Date { self.convert_operand(left, TIMESTAMP)? } else { left };
                let (timestamp, zone) = self.convert_with_zone(left)?;
                let shift = self.convert(right, &INTERVAL)?;
                let shift = if operator == Minus { -shift } else { shift };
                call_kernel(
                    datetime::ADD_INTERVAL,
                    [timestamp.expr, shift, zone],
                    &timestamp.sql_type.data_type,
                )
            }
            (first, Minus, second) if first.is_datetime() && second.is_datetime() => {
                let common =
                    if first > second { &left } else { &right }.sql_type.normalize().data_type;
                self.call_on_pair(
                    interval::SUBTRACT_TIMESTAMPS,
                    [left, right],
                    [&common, &common, &INTERVAL],
                )
            }
            (Interval, Plus | Minus, Interval) => {
                let kernel = if operator == Plus { interval::ADD } else { interval::SUBTRACT };
                self.call_on_pair(kernel, [left, right], [&INTERVAL; 3])
            }
            (Interval, Multiply | Divide, Integer | Decimal | Numeric | Float) => {
                let kernel =
                    if operator == Multiply { interval::MULTIPLY } else { interval::DIVIDE };
                self.call_on_pair(kernel, [left, right], [&INTERVAL, &DataType::Float64, &INTERVAL])
            }
            (Time, Plus | Minus, Interval) => {
                let shift = self.convert(right, &INTERVAL)?;
                let shift = if operator == Minus { -shift } else { shift };
                call_kernel(interval::ADD_TO_TIME, [left.cast_to(&TIME).expr, shift], &TIME)
            }
            _ => Err(create_signature_error(&format!("operator {operator}"), [&left, &right])),
        }
    }

    /// `types` are those of the two parameters of `kernel` and of its result.
    fn call_on_pair(
        &self,
        kernel: Kernel,
        [left, right]: [Bound; 2],
        types: [&DataType; 3],
    ) -> Result<Bound> {
        call_kernel(
            kernel,
            [self.convert(left, types[0])?, self.convert(right, types[1])?],
            types[2],
        )
    }

    /// Returns the interval from midnight to `time`.
    pub(super) fn measure_time(&self, time: Bound) -> Result<Bound> {
        let microsecond = Bound::from_value(ScalarValue::new_interval_mdn(0, 0, 1_000));
        self.bind_arithmetic(microsecond, Multiply, time.cast_to(&TIME).cast_to(&DataType::Int64))
    }

    /// Gives an untyped operand the type that `other` suggests, preferring `other`'s own.
    fn resolve_operand(
        &self,
        operand: Bound,
        operator: Operator,
        other: &Bound,
        is_right: bool,
    ) -> Result<Bound> {
        let data_type = match (other.get_kind(), operator) {
            _ if !operand.is_unknown() => return Ok(operand),
            (Decimal | Numeric, _) => return self.convert_to_decimal(operand),
            (Date | Timestamp | TimestampTz | Time, Plus) => INTERVAL,
            (Interval, Multiply | Divide) if is_right || operator == Multiply => DataType::Float64,
            _ => other.sql_type.normalize().data_type,
        };
        self.convert_operand(operand, data_type)
    }

    fn bind_integers(&self, left: Bound, operator: Operator, right: Bound) -> Result<Bound> {
        let common = self.find_operand_type([&left, &right]).unwrap_or(DataType::Int64);
        let (left, right) = (self.convert(left, &common)?, self.convert(right, &common)?);
        match operator {
            Plus => call_kernel(numeric::ADD, [left, right], &common),
            Minus => call_kernel(numeric::SUBTRACT, [left, right], &common),
            Multiply => call_kernel(numeric::MULTIPLY, [left, right], &common),
            _ => Ok(Bound::new(binary_expr(left, operator, right), common)),
        }
    }

    fn bind_floats(&self, left: Bound, operator: Operator, right: Bound) -> Result<Bound> {
        let common = self.find_operand_type([&left, &right]).unwrap_or(DataType::Float64);
        let kernel = match operator {
            Plus => floats::ADD,
            Minus => floats::SUBTRACT,
            Multiply => floats::MULTIPLY,
            Divide => floats::DIVIDE,
            _ => return Err(create_signature_error("operator %", [&left, &right])),
        };
        // Rounding the `float8` result of one operation gives exactly the `real` result.
        self.convert_operand(
            self.call_on_pair(kernel, [left, right], [&DataType::Float64; 3])?,
            common,
        )
    }

    /// The result of a shift has the type of its left operand.
    pub(crate) fn bind_bitwise(
        &self,
        left: Bound,
        operator: Operator,
        right: Bound,
    ) -> Result<Bound> {
        if [&left, &right].iter().any(|it| it.get_kind() != Integer && !it.is_unknown()) {
            return Err(create_signature_error(&format!("operator {operator}"), [&left, &right]));
        }
        let is_shift = matches!(operator, Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight);
        let common =
            self.find_operand_type([&left].into_iter().chain((!is_shift).then_some(&right)));
        let common = common.unwrap_or(DataType::Int32);
        if is_shift && common == DataType::Int16 {
            // A `smallint` is shifted as an `integer`, of which it keeps the low half.
            let shifted = self.bind_bitwise(left.cast_to(&DataType::Int32), operator, right)?;
            return Ok(shifted.map_expr(|it| it << lit(16) >> lit(16)).cast_to(&common));
        }
        let expr =
            binary_expr(self.convert(left, &common)?, operator, self.convert(right, &common)?);
        Ok(Bound::new(expr, common))
    }

    /// Binds the unary operator `sign`, which is `+` or `-`.
    pub(crate) fn bind_sign(&self, sign: Operator, mut operand: Bound) -> Result<Bound> {
        if operand.is_unknown() {
            operand = self.assume_integer(sign, operand)?;
        }
        match operand.get_kind() {
            kind if sign == Plus && (kind.is_number() || kind == Interval) => Ok(operand),
            Integer => self.bind_integers(Bound::from_value(0_i16.into()), Minus, operand),
            // Negating a NaN would set its sign.
            Float => self.bind_floats(operand, Multiply, Bound::from_value((-1.0_f32).into())),
            _ if let Some(result) =
                self.bind_numeric_function("negate", std::slice::from_ref(&operand)) =>
            {
                result
            }
            Decimal | Interval => Ok(operand.map_expr(|it| -it)),
            _ => Err(create_signature_error(&format!("operator {sign}"), [&operand])),
        }
    }
}
