//! The date and time functions.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, cast, lit};
use shoal_core::ErrorKind;

use super::types::{
    Category, INTERVAL, Operand, TEXT, TIME, TIMESTAMP, create_timestamptz_type, find_common_type,
};
use super::{Binder, call_builtin, create_signature_error, evaluate_constant};
use crate::error::wrap_error;
use crate::kernels::calendar::{Field, MICROS_PER_SECOND};
use crate::kernels::{datetime, interval, patterns};

/// Enough for the epoch of any timestamp or interval, in microseconds.
const EPOCH_PRECISION: u8 = 24;
const FIELD_PRECISION: u8 = 10;

impl Binder {
    /// Returns the time at which the query was bound, as `data_type`.
    pub(super) fn bind_now(&self, data_type: &DataType) -> Result<Expr> {
        let now = ScalarValue::TimestampMicrosecond(Some(self.now_micros), Some("UTC".into()));
        self.convert(Operand::from_value(now), data_type)
    }

    /// Binds `value AT TIME ZONE zone`.
    pub(super) fn bind_timezone(&self, zone: Operand, value: Operand) -> Result<Expr> {
        let zone = match zone.get_text() {
            Some(name) => lit(datetime::resolve_abbreviation(name)),
            None => self.expect_text("AT TIME ZONE", zone)?,
        };
        let value = self.convert_to_timestamp("AT TIME ZONE", value)?;
        match value.get_category() {
            Category::Timestamp => {
                datetime::FROM_LOCAL.call([value.expr, zone], &create_timestamptz_type())
            }
            _ => datetime::TO_LOCAL.call([value.expr, zone], &TIMESTAMP),
        }
    }

    pub(super) fn bind_date_trunc(
        &self,
        unit: Operand,
        value: Operand,
        zone: Option<Operand>,
    ) -> Result<Expr> {
        let unit = self.expect_text("date_trunc", unit)?;
        let (value, zone) = match zone {
            Some(zone) => {
                let zone = self.expect_constant_text("the time zone of date_trunc", zone)?;
                (
                    self.convert_operand(value, create_timestamptz_type())?,
                    lit(zone.unwrap_or_default()),
                )
            }
            None => {
                let value = self.convert_to_timestamp("date_trunc", value)?;
                let zone =
                    if value.data_type == TIMESTAMP { lit("UTC") } else { self.get_zone_literal() };
                (value, zone)
            }
        };
        datetime::TRUNCATE.call([value.expr, unit, zone], &value.data_type)
    }

    /// Returns a decimal, as `extract` does.
    pub(super) fn bind_extract(&self, field: Operand, value: Operand) -> Result<Operand> {
        let Some(name) = self.expect_constant_text("the field of extract or date_part", field)?
        else {
            return Ok(Operand::from_value(ScalarValue::Decimal128(None, FIELD_PRECISION, 0)));
        };
        let field = Field::parse(&name)?;
        let precision = if field == Field::Epoch { EPOCH_PRECISION } else { FIELD_PRECISION };
        let data_type = DataType::Decimal128(precision, field.get_scale());
        let is_date = value.get_category() == Category::Date;
        let (kernel, value) = match value.get_category() {
            Category::Interval => (interval::EXTRACT, self.convert(value, &INTERVAL)?),
            Category::Time => (
                datetime::EXTRACT,
                cast(cast(self.convert(value, &TIME)?, DataType::Int64), TIMESTAMP),
            ),
            Category::TimestampTz if field == Field::Epoch => {
                (datetime::EXTRACT, self.convert(value, &create_timestamptz_type())?)
            }
            category if category.is_datetime() || value.is_untyped() => {
                (datetime::EXTRACT, self.convert(value, &TIMESTAMP)?)
            }
            _ => return Err(create_signature_error("extract", [&value])),
        };
        let result = Operand { expr: kernel.call([value, lit(name)], &data_type)?, data_type };
        if is_date {
            self.convert_operand(result, DataType::Decimal128(precision, 0))
        } else {
            Ok(result)
        }
    }

    pub(super) fn bind_age(&self, end: Operand, start: Operand) -> Result<Expr> {
        datetime::AGE
            .call([self.convert(end, &TIMESTAMP)?, self.convert(start, &TIMESTAMP)?], &INTERVAL)
    }

    /// Gives the source and the origin of `date_bin` one type, converting in the session's zone.
    pub(super) fn convert_date_bin_arguments(&self, operands: Vec<Operand>) -> Result<Vec<Expr>> {
        let common = match find_common_type(operands.iter().skip(1)) {
            None | Some(DataType::Date32) => create_timestamptz_type(),
            Some(common) => common,
        };
        let types = std::iter::once(&INTERVAL).chain(std::iter::repeat(&common));
        operands
            .into_iter()
            .zip(types)
            .map(|(operand, target)| self.convert(operand, target))
            .collect()
    }

    /// Binds Trino's `date_add(unit, count, value)`, which keeps a date a date.
    pub(super) fn bind_date_add(
        &self,
        unit: Operand,
        count: Operand,
        value: Operand,
    ) -> Result<Expr> {
        let unit = self.expect_constant_text("the unit of date_add", unit)?.unwrap_or_default();
        let step = Field::parse(&unit)?.get_interval("date_add")?;
        let is_date = value.get_category() == Category::Date;
        let is_count_valid = count.data_type.is_integer() || count.is_untyped();
        if !is_count_valid || is_date && step.nanoseconds != 0 {
            return Err(create_signature_error(&format!("date_add by {unit}"), [&count, &value]));
        }
        let value = if is_date { value } else { self.convert_to_timestamp("date_add", value)? };
        let step = Operand::from_value(ScalarValue::IntervalMonthDayNano(Some(step)));
        let count = self.convert_operand(count, DataType::Int64)?;
        let expr = self.bind_arithmetic(step, Operator::Multiply, count)?;
        let sum =
            self.bind_arithmetic(value, Operator::Plus, Operand { expr, data_type: INTERVAL })?;
        Ok(if is_date { cast(sum, DataType::Date32) } else { sum })
    }

    /// Binds Trino's `date_diff(unit, start, end)`, which counts whole units.
    pub(super) fn bind_date_diff(
        &self,
        unit: Operand,
        start: Operand,
        end: Operand,
    ) -> Result<Expr> {
        let unit = self.expect_constant_text("the unit of date_diff", unit)?.unwrap_or_default();
        let (data_type, zone) =
            match find_common_type([&start, &end]).map(|it| Category::from_type(&it)) {
                Some(Category::Date | Category::Timestamp) => (TIMESTAMP, lit("UTC")),
                Some(Category::TimestampTz) | None => {
                    (create_timestamptz_type(), self.get_zone_literal())
                }
                Some(_) => return Err(create_signature_error("date_diff", [&start, &end])),
            };
        let (start, end) = (self.convert(start, &data_type)?, self.convert(end, &data_type)?);
        datetime::COUNT_UNITS.call([start, end, lit(unit), zone], &DataType::Int64)
    }

    pub(super) fn bind_to_char(&self, value: Operand, pattern: Operand) -> Result<Expr> {
        let value = self.convert_to_timestamp("to_char", value)?;
        patterns::FORMAT.call(
            [value.expr, self.expect_text("to_char", pattern)?, self.get_zone_literal()],
            &TEXT,
        )
    }

    /// Binds Trino's `to_iso8601`, with the milliseconds of its default timestamp type.
    pub(super) fn bind_to_iso8601(&self, value: Operand) -> Result<Expr> {
        let pattern = match value.get_category() {
            Category::Date => "YYYY-MM-DD",
            Category::Timestamp => r#"YYYY-MM-DD"T"HH24:MI:SS.MS"#,
            _ => r#"YYYY-MM-DD"T"HH24:MI:SS.MSTZH:TZM"#,
        };
        let text = self.bind_to_char(value, Operand::from_value(pattern.into()))?;
        Ok(call_builtin("replace", vec![text, lit("+00:00"), lit("Z")]))
    }

    pub(super) fn bind_parse_pattern(
        &self,
        text: Operand,
        pattern: Operand,
        data_type: &DataType,
    ) -> Result<Expr> {
        let (text, pattern) = (
            self.expect_text("parsing by pattern", text)?,
            self.expect_text("a pattern", pattern)?,
        );
        patterns::PARSE.call([text, pattern, self.get_zone_literal()], data_type)
    }

    /// Binds `to_timestamp(seconds)`.
    pub(super) fn bind_from_epoch(&self, seconds: Operand) -> Result<Expr> {
        let seconds = self.convert_operand(seconds, DataType::Float64)?;
        let factor = Operand::from_value(MICROS_PER_SECOND.into());
        let expr = self.bind_arithmetic(seconds, Operator::Multiply, factor)?;
        let micros =
            self.convert(Operand { expr, data_type: DataType::Float64 }, &DataType::Int64)?;
        datetime::FROM_LOCAL.call([cast(micros, TIMESTAMP), lit("UTC")], &create_timestamptz_type())
    }

    pub(super) fn expect_text(&self, function: &str, operand: Operand) -> Result<Expr> {
        match operand.get_category() {
            Category::Text | Category::Null => self.convert_to_text(operand),
            _ => Err(create_signature_error(function, [&operand])),
        }
    }

    /// Returns `None` for NULL.
    pub(super) fn expect_constant_text(
        &self,
        role: &str,
        operand: Operand,
    ) -> Result<Option<String>> {
        let value = evaluate_constant(&self.expect_text(role, operand)?)?;
        let value = value.ok_or_else(|| {
            wrap_error(ErrorKind::Unsupported, format!("{role} must be a constant"))
        })?;
        Ok(value.try_as_str().flatten().map(str::to_owned))
    }
}
