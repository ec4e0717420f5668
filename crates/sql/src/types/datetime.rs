//! The date and time functions.

use arrow::datatypes::DataType;
use chrono::{DateTime, Datelike, Utc};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator, lit};
use shoal_functions::calendar::{Field, MICROS_PER_SECOND};
use shoal_functions::{datetime, interval, patterns};

use super::{
    Bound, INTERVAL, Kind, SqlType, TEXT, TIME, TIMESTAMP, Typer, call_function, call_kernel,
    create_signature_error, create_timestamptz_type, list_exprs,
};
use crate::dialects::Dialect;

/// Enough for the epoch of any timestamp or interval, in microseconds.
const EPOCH_PRECISION: u8 = 24;
const FIELD_PRECISION: u8 = 10;

impl Typer {
    /// Returns `value` as a timestamp, and the zone in which a kernel must read it. A date or an
    /// untyped value becomes a `timestamptz`, which PostgreSQL's functions prefer.
    pub(super) fn convert_with_zone(&self, value: Bound) -> Result<(Bound, Expr)> {
        Ok(match value.get_kind() {
            Kind::Timestamp => (self.convert_operand(value, TIMESTAMP)?, lit("UTC")),
            _ => (self.convert_operand(value, create_timestamptz_type())?, self.get_zone_literal()),
        })
    }

    /// Returns the common type of the timestamps or the times `values` of `construct`.
    fn find_timestamp_type(&self, construct: &str, values: &[&Bound]) -> Result<DataType> {
        match self.find_operand_type(values.iter().copied()) {
            Some(common @ (DataType::Timestamp(..) | TIME)) => Ok(common),
            Some(DataType::Date32) => Ok(create_timestamptz_type()),
            _ if values.iter().all(|it| it.is_unknown()) => Ok(create_timestamptz_type()),
            _ => Err(create_signature_error(construct, values.iter().copied())),
        }
    }

    /// `date(x)` is a cast, but for an untyped parameter it is the function of `timestamptz`.
    pub(super) fn bind_date(&self, _: &str, [mut value]: [Bound; 1]) -> Result<Bound> {
        if value.is_unknown()
            && (value.expr.as_literal().is_none() || self.is_parameter_value(&value))
        {
            value = self.convert_with_zone(value)?.0;
        }
        self.bind_cast(value, &SqlType::DATE)
    }

    /// Binds `value AT TIME ZONE zone`.
    pub(super) fn bind_timezone(&self, _: &str, [zone, value]: [Bound; 2]) -> Result<Bound> {
        let (value, _) = self.convert_with_zone(value)?;
        let data_type =
            if value.get_kind() == Kind::Timestamp { create_timestamptz_type() } else { TIMESTAMP };
        if zone.get_kind() == Kind::Interval && self.dialect == Dialect::Postgres {
            return call_kernel(
                datetime::AT_OFFSET,
                [value.expr, self.convert(zone, &INTERVAL)?],
                &data_type,
            );
        }
        let zone = self.expect_text("AT TIME ZONE", zone)?;
        call_kernel(datetime::AT_TIME_ZONE, [value.expr, zone, self.get_zone_literal()], &data_type)
    }

    pub(super) fn bind_date_trunc(&self, _: &str, [unit, value]: [Bound; 2]) -> Result<Bound> {
        if value.get_kind() == Kind::Interval {
            return call_kernel(interval::TRUNCATE, [value.expr, unit.expr], &INTERVAL);
        }
        let (value, zone) = self.convert_with_zone(value)?;
        call_kernel(datetime::TRUNCATE, [value.expr, unit.expr, zone], &value.sql_type.data_type)
    }

    pub(super) fn bind_date_trunc_in_zone(
        &self,
        _: &str,
        [unit, value, zone]: [Bound; 3],
    ) -> Result<Bound> {
        let data_type = create_timestamptz_type();
        let Some(zone) = self.expect_constant_text("the time zone of date_trunc", zone)? else {
            return Bound::create_null(&data_type);
        };
        call_kernel(
            datetime::TRUNCATE_IN_ZONE,
            [value.expr, unit.expr, lit(zone), self.get_zone_literal()],
            &data_type,
        )
    }

    /// Binds `OVERLAPS`. Each of the two periods is a start, and an end or a length.
    pub(crate) fn bind_overlaps(&self, periods: [[Bound; 2]; 2]) -> Result<Bound> {
        let bounds: Vec<_> =
            periods.iter().flatten().filter(|it| it.get_kind() != Kind::Interval).collect();
        let common = self.find_timestamp_type("OVERLAPS", &bounds)?;
        let mut arguments = Vec::new();
        for [start, end] in periods {
            let start = self.convert_operand(start, common.clone())?;
            let end = match end.get_kind() {
                Kind::Interval => self.bind_arithmetic(start.clone(), Operator::Plus, end)?,
                _ => self.convert_operand(end, common.clone())?,
            };
            arguments.extend([start, end].map(|it| it.cast_to(&DataType::Int64).expr));
        }
        call_kernel(datetime::OVERLAPS, arguments, &DataType::Boolean)
    }

    /// Returns a decimal, as `extract` does.
    pub(super) fn bind_extract(&self, _: &str, [field, value]: [Bound; 2]) -> Result<Bound> {
        let integer_type = DataType::Decimal128(FIELD_PRECISION, 0);
        let Some(name) = self.expect_constant_text("the field of extract or date_part", field)?
        else {
            return Bound::create_null(&integer_type);
        };
        let kind = value.get_kind();
        if (kind, self.dialect) == (Kind::TimestampTz, Dialect::Postgres)
            && let Some(unit @ ("" | "_hour" | "_minute")) =
                name.to_ascii_lowercase().strip_prefix("timezone")
        {
            let offset = call_kernel(
                datetime::ZONE_OFFSET,
                [value.expr, self.get_zone_literal()],
                &DataType::Int32,
            )?;
            let offset = offset.map_expr(|seconds| match unit {
                "_hour" => seconds / lit(3600),
                "_minute" => seconds / lit(60) % lit(60),
                _ => seconds,
            });
            return Ok(offset.cast_to(&integer_type));
        }
        let field = Field::parse(&name)?;
        let precision = if field == Field::Epoch { EPOCH_PRECISION } else { FIELD_PRECISION };
        let (kernel, value) = match kind {
            Kind::Interval => (interval::EXTRACT, value),
            Kind::Time if field.get_clock_micros().is_none() && field != Field::Epoch => {
                return Err(field.create_misuse_error("extract from a time"));
            }
            // `24:00` is not the start of another day.
            Kind::Time if field == Field::Hour => (interval::EXTRACT, self.measure_time(value)?),
            Kind::Time => (datetime::EXTRACT, value.cast_to(&DataType::Int64).cast_to(&TIMESTAMP)),
            Kind::TimestampTz if field == Field::Epoch => (datetime::EXTRACT, value),
            _ if kind.is_datetime() || value.is_unknown() => {
                (datetime::EXTRACT, self.convert_operand(value, TIMESTAMP)?)
            }
            _ => return Err(create_signature_error("extract", [&value])),
        };
        let result = call_kernel(
            kernel,
            [value.expr, lit(name)],
            &DataType::Decimal128(precision, field.get_scale()),
        )?;
        Ok(if kind == Kind::Date {
            result.cast_to(&DataType::Decimal128(precision, 0))
        } else {
            result
        })
    }

    pub(super) fn bind_age(&self, name: &str, [end, start]: [Bound; 2]) -> Result<Bound> {
        let common = self.find_timestamp_type(name, &[&end, &start])?;
        let [end, start] = [end, start]
            .map(|it| self.convert(self.convert_operand(it, common.clone())?, &TIMESTAMP));
        call_kernel(datetime::AGE, [end?, start?], &INTERVAL)
    }

    /// Binds `date_bin(stride, source[, origin])`. The default origin is 1970-01-01 UTC.
    pub(super) fn bind_date_bin(&self, name: &str, mut arguments: Vec<Bound>) -> Result<Bound> {
        let common = self.find_timestamp_type(name, &Vec::from_iter(&arguments[1..]))?;
        arguments.resize(3, Bound::from_value(ScalarValue::new_zero(&common)?));
        for argument in &mut arguments[1..] {
            *argument = self.convert_operand(argument.clone(), common.clone())?;
        }
        if common == TIME {
            call_function(name, arguments)
        } else {
            call_kernel(datetime::BIN, list_exprs(arguments), &common)
        }
    }

    /// Binds Trino's `date_add(unit, count, value)`, which keeps a date a date.
    pub(super) fn bind_date_add(
        &self,
        name: &str,
        [unit, count, value]: [Bound; 3],
    ) -> Result<Bound> {
        // The result for a NULL unit is NULL, and has the type that any other unit gives.
        let (unit, count) = match self.expect_constant_text("the unit of date_add", unit)? {
            Some(unit) => (unit, count),
            None => ("day".to_owned(), Bound::create_null(&DataType::Int64)?),
        };
        let step = Field::parse(&unit)?.get_interval(name)?;
        let is_date = value.get_kind() == Kind::Date;
        if is_date && step.nanoseconds != 0 {
            return Err(create_signature_error(&format!("date_add by {unit}"), [&count, &value]));
        }
        let value = if is_date { value } else { self.convert_with_zone(value)?.0 };
        let moves_clock = value.get_kind() == Kind::TimestampTz && step.nanoseconds == 0;
        let step = Bound::from_value(ScalarValue::IntervalMonthDayNano(Some(step)));
        let sum = self.bind_arithmetic(
            value,
            Operator::Plus,
            self.bind_arithmetic(step, Operator::Multiply, count)?,
        )?;
        if moves_clock {
            return call_kernel(
                datetime::FIRST_OCCURRENCE,
                [sum.expr, self.get_zone_literal()],
                &sum.sql_type.data_type,
            );
        }
        Ok(if is_date { sum.cast_to(&DataType::Date32) } else { sum })
    }

    /// Binds Trino's `date_diff(unit, start, end)`, which counts whole units.
    pub(super) fn bind_date_diff(
        &self,
        name: &str,
        [unit, start, end]: [Bound; 3],
    ) -> Result<Bound> {
        let unit = self.expect_constant_text("the unit of date_diff", unit)?;
        let (data_type, zone) = match self.find_operand_type([&start, &end]) {
            Some(DataType::Date32 | TIMESTAMP) => (TIMESTAMP, lit("UTC")),
            _ => (self.find_timestamp_type(name, &[&start, &end])?, self.get_zone_literal()),
        };
        let (start, end) = (self.convert(start, &data_type)?, self.convert(end, &data_type)?);
        let Some(unit) = unit else { return Bound::create_null(&DataType::Int64) };
        call_kernel(datetime::COUNT_UNITS, [start, end, lit(unit), zone], &DataType::Int64)
    }

    pub(super) fn bind_to_char(&self, _: &str, [value, pattern]: [Bound; 2]) -> Result<Bound> {
        let (value, _) = self.convert_with_zone(value)?;
        call_kernel(patterns::FORMAT, [value.expr, pattern.expr, self.get_zone_literal()], &TEXT)
    }

    /// Binds Trino's `to_iso8601`, with the milliseconds of its default timestamp type.
    pub(super) fn bind_to_iso8601(&self, name: &str, [value]: [Bound; 1]) -> Result<Bound> {
        let pattern = match value.get_kind() {
            Kind::Date => "YYYY-MM-DD",
            Kind::Timestamp => r#"YYYY-MM-DD"T"HH24:MI:SS.MS"#,
            _ => r#"YYYY-MM-DD"T"HH24:MI:SS.MSTZH:TZM"#,
        };
        let [pattern, offset, letter] =
            [pattern, "+00:00", "Z"].map(|it| Bound::from_value(it.into()));
        call_function("replace", vec![self.bind_to_char(name, [value, pattern])?, offset, letter])
    }

    /// Binds Trino's `date_parse`, whose two-digit years start in 1970, or `parse_datetime`, whose
    /// years start 80 years ago.
    pub(super) fn bind_strict_parse(
        &self,
        name: &str,
        [text, pattern]: [Bound; 2],
    ) -> Result<Bound> {
        let now = DateTime::<Utc>::from(self.session.get_start_times().transaction);
        let (translate, first_year, data_type) = match name {
            "date_parse" => (patterns::TRANSLATE_MYSQL, 1970, TIMESTAMP),
            _ => (patterns::TRANSLATE_JODA, now.year() - 80, create_timestamptz_type()),
        };
        let (pattern, zone) = (translate.call([pattern.expr], &TEXT)?, self.get_zone_literal());
        call_kernel(
            patterns::PARSE_STRICTLY,
            [text.expr, pattern, zone, lit(first_year.to_string())],
            &data_type,
        )
    }

    /// Binds `to_timestamp(seconds)`.
    pub(super) fn bind_from_epoch(&self, _: &str, [seconds]: [Bound; 1]) -> Result<Bound> {
        let micros = self.bind_arithmetic(
            seconds,
            Operator::Multiply,
            Bound::from_value(MICROS_PER_SECOND.into()),
        )?;
        let local = self.convert_operand(micros, DataType::Int64)?.cast_to(&TIMESTAMP);
        call_kernel(datetime::FROM_LOCAL, [local.expr, lit("UTC")], &create_timestamptz_type())
    }

    /// Binds DataFusion's `to_timestamp_seconds`, or its variant `name` for another unit.
    pub(super) fn bind_from_units(&self, name: &str, [mut value]: [Bound; 1]) -> Result<Bound> {
        if value.get_type().is_string() {
            value = call_kernel(
                shoal_functions::text::PARSE,
                [value.expr, lit("UTC")],
                &create_timestamptz_type(),
            )?;
        } else if matches!(value.get_kind(), Kind::Unknown | Kind::Numeric) {
            value = self.convert_operand(value, DataType::Int64)?;
        }
        call_function(name, vec![value])
    }
}
