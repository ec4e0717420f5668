//! The date and time functions.

use arrow::datatypes::DataType;
use chrono::{DateTime, Datelike};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, cast, lit};
use shoal_core::ErrorKind;

use super::conversions::protect_bigint;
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
        let value = self.convert_to_timestamp("AT TIME ZONE", value)?;
        let data_type =
            if value.data_type == TIMESTAMP { create_timestamptz_type() } else { TIMESTAMP };
        if zone.get_category() == Category::Interval && self.dialect.is_none() {
            return datetime::AT_OFFSET
                .call([value.expr, self.convert(zone, &INTERVAL)?], &data_type);
        }
        let zone = self.expect_text("AT TIME ZONE", zone)?;
        datetime::AT_TIME_ZONE.call([value.expr, zone, self.get_zone_literal()], &data_type)
    }

    /// Returns `value` as a timestamp, and the zone in which a kernel must read it.
    pub(super) fn convert_with_zone(
        &self,
        function: &str,
        value: Operand,
    ) -> Result<(Operand, Expr)> {
        let value = self.convert_to_timestamp(function, value)?;
        let zone = if value.data_type == TIMESTAMP { lit("UTC") } else { self.get_zone_literal() };
        Ok((value, zone))
    }

    pub(super) fn bind_date_trunc(
        &self,
        unit: Operand,
        value: Operand,
        zone: Option<Operand>,
    ) -> Result<Expr> {
        let unit = self.expect_text("date_trunc", unit)?;
        if let Some(zone) = zone {
            let data_type = create_timestamptz_type();
            let value = self.convert(value, &data_type)?;
            match self.expect_constant_text("the time zone of date_trunc", zone)? {
                Some(zone) => datetime::TRUNCATE_IN_ZONE
                    .call([value, unit, lit(zone), self.get_zone_literal()], &data_type),
                None => ScalarValue::try_from(data_type).map(lit),
            }
        } else if matches!(value.get_category(), Category::Interval | Category::Time) {
            interval::TRUNCATE.call([self.convert_to_interval(value)?, unit], &INTERVAL)
        } else {
            let (value, zone) = self.convert_with_zone("date_trunc", value)?;
            datetime::TRUNCATE.call([value.expr, unit, zone], &value.data_type)
        }
    }

    /// Binds `OVERLAPS`. Each period is a start, and an end or a length.
    pub(super) fn bind_overlaps(&self, periods: [[Operand; 2]; 2]) -> Result<Expr> {
        let bounds = periods.iter().flatten().filter(|it| it.get_category() != Category::Interval);
        let common = match find_common_type(bounds) {
            None | Some(DataType::Date32) => create_timestamptz_type(),
            Some(common @ (DataType::Timestamp(..) | TIME)) => common,
            Some(_) => return Err(create_signature_error("OVERLAPS", periods.iter().flatten())),
        };
        let mut arguments = Vec::new();
        for [start, end] in periods {
            let start = self.convert_operand(start, common.clone())?;
            let end = match end.get_category() {
                Category::Interval => self.bind_arithmetic(start.clone(), Operator::Plus, end)?,
                _ => self.convert(end, &common)?,
            };
            arguments.extend(
                [start.expr, end].map(|it| cast(cast(it, common.clone()), DataType::Int64)),
            );
        }
        datetime::OVERLAPS.call(arguments, &DataType::Boolean)
    }

    /// Returns a decimal, as `extract` does.
    pub(super) fn bind_extract(&self, field: Operand, value: Operand) -> Result<Operand> {
        let Some(name) = self.expect_constant_text("the field of extract or date_part", field)?
        else {
            return Ok(Operand::from_value(ScalarValue::Decimal128(None, FIELD_PRECISION, 0)));
        };
        if value.get_category() == Category::TimestampTz
            && self.dialect.is_none()
            && let Some(unit @ ("" | "_hour" | "_minute")) =
                name.to_ascii_lowercase().strip_prefix("timezone")
        {
            let arguments =
                [self.convert(value, &create_timestamptz_type())?, self.get_zone_literal()];
            let seconds = datetime::ZONE_OFFSET.call(arguments, &DataType::Int32)?;
            let expr = match unit {
                "_hour" => seconds / lit(3600),
                "_minute" => seconds / lit(60) % lit(60),
                _ => seconds,
            };
            let offset = Operand { expr, data_type: DataType::Int32 };
            return self.convert_operand(offset, DataType::Decimal128(FIELD_PRECISION, 0));
        }
        let field = Field::parse(&name)?;
        let precision = if field == Field::Epoch { EPOCH_PRECISION } else { FIELD_PRECISION };
        let data_type = DataType::Decimal128(precision, field.get_scale());
        let is_date = value.get_category() == Category::Date;
        let (kernel, value) = match value.get_category() {
            Category::Interval => (interval::EXTRACT, self.convert(value, &INTERVAL)?),
            Category::Time if field.get_clock_micros().is_none() && field != Field::Epoch => {
                return Err(field.create_misuse_error("extract from a time"));
            }
            // `24:00` is not the start of another day.
            Category::Time if field == Field::Hour => {
                (interval::EXTRACT, self.convert_to_interval(value)?)
            }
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
        let common = match find_common_type([&end, &start]) {
            Some(TIMESTAMP) => TIMESTAMP,
            _ => create_timestamptz_type(),
        };
        let [end, start] = [end, start]
            .map(|it| self.convert(self.convert_operand(it, common.clone())?, &TIMESTAMP));
        datetime::AGE.call([end?, start?], &INTERVAL)
    }

    /// Binds `date_bin(stride, source[, origin])`. The default origin is 1970-01-01 UTC.
    pub(super) fn bind_date_bin(&self, mut operands: Vec<Operand>) -> Result<Expr> {
        let common = match find_common_type(operands.iter().skip(1)) {
            None | Some(DataType::Date32) => create_timestamptz_type(),
            Some(common @ (DataType::Timestamp(..) | TIME)) => common,
            Some(_) => return Err(create_signature_error("date_bin", &operands)),
        };
        if operands.len() == 2 {
            operands.push(Operand::from_value(ScalarValue::new_zero(&common)?));
        }
        let types = std::iter::once(&INTERVAL).chain(std::iter::repeat(&common));
        let arguments =
            operands.into_iter().zip(types).map(|(it, target)| self.convert(it, target));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        match common {
            TIME => Ok(call_builtin("date_bin", arguments)),
            _ => datetime::BIN.call(arguments, &common),
        }
    }

    /// Binds Trino's `date_add(unit, count, value)`, which keeps a date a date.
    pub(super) fn bind_date_add(
        &self,
        unit: Operand,
        count: Operand,
        value: Operand,
    ) -> Result<Expr> {
        // The result for a NULL unit is NULL, and has the type that any other unit gives.
        let (unit, count) = match self.expect_constant_text("the unit of date_add", unit)? {
            Some(unit) => (unit, count),
            None => {
                self.convert(count, &DataType::Int64)?;
                ("day".to_owned(), Operand::from_value(ScalarValue::Int64(None)))
            }
        };
        let step = Field::parse(&unit)?.get_interval("date_add")?;
        let is_date = value.get_category() == Category::Date;
        let is_count_valid = count.data_type.is_integer() || count.is_untyped();
        if !is_count_valid || is_date && step.nanoseconds != 0 {
            return Err(create_signature_error(&format!("date_add by {unit}"), [&count, &value]));
        }
        let value = if is_date { value } else { self.convert_to_timestamp("date_add", value)? };
        let moves_clock = value.get_category() == Category::TimestampTz && step.nanoseconds == 0;
        let step = Operand::from_value(ScalarValue::IntervalMonthDayNano(Some(step)));
        let count = self.convert_operand(count, DataType::Int64)?;
        let expr = self.bind_arithmetic(step, Operator::Multiply, count)?;
        let sum =
            self.bind_arithmetic(value, Operator::Plus, Operand { expr, data_type: INTERVAL })?;
        if moves_clock {
            return datetime::FIRST_OCCURRENCE
                .call([sum, self.get_zone_literal()], &create_timestamptz_type());
        }
        Ok(if is_date { cast(sum, DataType::Date32) } else { sum })
    }

    /// Binds Trino's `date_diff(unit, start, end)`, which counts whole units.
    pub(super) fn bind_date_diff(
        &self,
        unit: Operand,
        start: Operand,
        end: Operand,
    ) -> Result<Expr> {
        let unit = self.expect_constant_text("the unit of date_diff", unit)?;
        let (data_type, zone) =
            match find_common_type([&start, &end]).map(|it| Category::from_type(&it)) {
                Some(Category::Date | Category::Timestamp) => (TIMESTAMP, lit("UTC")),
                Some(Category::TimestampTz) | None => {
                    (create_timestamptz_type(), self.get_zone_literal())
                }
                Some(_) => return Err(create_signature_error("date_diff", [&start, &end])),
            };
        let (start, end) = (self.convert(start, &data_type)?, self.convert(end, &data_type)?);
        let Some(unit) = unit else { return Ok(protect_bigint(lit(ScalarValue::Int64(None)))) };
        datetime::COUNT_UNITS.call([start, end, lit(unit), zone], &DataType::Int64)
    }

    pub(super) fn bind_to_char(&self, value: Operand, pattern: Operand) -> Result<Expr> {
        if matches!(value.get_category(), Category::Interval | Category::Time) {
            let arguments =
                [self.convert_to_interval(value)?, self.expect_text("to_char", pattern)?];
            return patterns::FORMAT_INTERVAL.call(arguments, &TEXT);
        }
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

    /// Binds Trino's `date_parse`, whose two-digit years start in 1970, or `parse_datetime`, whose
    /// years start 80 years ago.
    pub(super) fn bind_strict_parse(
        &self,
        text: Operand,
        pattern: Operand,
        data_type: &DataType,
    ) -> Result<Expr> {
        let now = DateTime::from_timestamp_micros(self.now_micros).unwrap_or_default();
        let first_year = if *data_type == TIMESTAMP { 1970 } else { now.year() - 80 };
        let text = self.expect_text("parsing by pattern", text)?;
        patterns::PARSE_STRICTLY.call(
            [text, pattern.expr, self.get_zone_literal(), lit(first_year.to_string())],
            data_type,
        )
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
