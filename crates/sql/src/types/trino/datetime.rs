//! Time zones, and the functions of dates and times.
//!
//! Trino computes in the zone of each value. That zone is usually one constant: UTC for a column, or
//! the session's for the clock. It is then part of the type, and the value is a plain instant.

use arrow::array::Array;
use arrow::datatypes::Field;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};
use shoal_core::ErrorKind;
use shoal_functions::datetime;
use shoal_functions::error::wrap_error;
use shoal_functions::trino::types::{INSTANT_FIELD, ZONE_FIELD};
use shoal_functions::trino::zones::Zone;

use super::TrinoType::{self, *};
use super::call_trino_kernel;
use crate::dialects::Dialect;
use crate::types::{
    Bound, Kind, TEXT, TIMESTAMP, Typer, call_builtin, call_kernel, create_timestamptz_type,
    create_unsupported_error,
};

const TIME_UNITS: [&str; 4] = ["millisecond", "second", "minute", "hour"];
const DATE_UNITS: [&str; 5] = ["day", "week", "month", "quarter", "year"];

fn create_utc_type(precision: u8) -> TrinoType {
    TimestampTz(precision, Some("UTC".to_owned()))
}

pub(super) fn get_precision(value: &Bound) -> u8 {
    match value.get_trino_type() {
        Time(precision) | Timestamp(precision) | TimestampTz(precision, _) => precision,
        _ => 0,
    }
}

/// Returns whether `value` has a zone in which PostgreSQL's rules do not compute.
pub(super) fn has_other_zone(value: &Bound) -> bool {
    matches!(value.get_trino_type(), TimestampTz(_, zone) if zone.as_deref() != Some("UTC"))
}

/// Returns the instant of a `timestamp with time zone` in UTC, and the name of its zone.
pub(crate) fn split_zoned(value: Bound) -> (Bound, Expr) {
    let instant_type = create_utc_type(get_precision(&value));
    let (instant, zone) = match (value.get_trino_type(), value.expr) {
        (TimestampTz(_, Some(zone)), expr) => (expr, lit(zone)),
        (_, Expr::ScalarFunction(mut call))
            if call.name() == "pg.trino_attach_zone"
                && call.args[1].as_literal().is_some_and(|it| !it.is_null()) =>
        {
            (std::mem::take(&mut call.args[0]), std::mem::take(&mut call.args[1]))
        }
        (_, expr) => [INSTANT_FIELD, ZONE_FIELD]
            .map(|name| call_builtin("get_field", vec![expr.clone(), lit(name)]))
            .into(),
    };
    (Bound::new(instant, create_timestamptz_type()).with_trino_type(instant_type), zone)
}

/// Returns the struct of `instant` and the canonical name `zone`.
pub(super) fn attach_zone(instant: Bound, zone: Expr) -> Result<Bound> {
    let result_type = TimestampTz(get_precision(&instant), None);
    call_trino_kernel("attach_zone", [instant.expr, zone], result_type)
}

/// Rounds a timestamp or an instant to `precision`.
pub(super) fn round_time(value: Bound, precision: u8) -> Result<Bound> {
    let result_type = if value.get_kind() == Kind::Timestamp {
        Timestamp(precision)
    } else {
        create_utc_type(precision)
    };
    match get_precision(&value).min(6) <= precision {
        true => Ok(value.with_trino_type(result_type)),
        false => {
            call_trino_kernel("round_time", [value.expr, lit(precision.to_string())], result_type)
        }
    }
}

impl Typer {
    /// Returns the name of the session's zone. A view that another dialect reads is evaluated in UTC.
    pub(crate) fn get_trino_zone(&self) -> String {
        let zone = Zone::parse(&self.session.get_time_zone().to_string())
            .ok()
            .filter(|_| self.statement_dialect == Dialect::Trino);
        zone.map_or("UTC".to_owned(), |it| it.name)
    }

    /// Returns the `timestamp with time zone` that a value of `source` converts to.
    pub(super) fn get_zoned_type(&self, source: &TrinoType) -> Option<TrinoType> {
        match *source {
            Unknown | Date => Some(TimestampTz(0, Some(self.get_trino_zone()))),
            Timestamp(precision) => Some(TimestampTz(precision, Some(self.get_trino_zone()))),
            TimestampTz(..) => Some(source.clone()),
            _ => None,
        }
    }

    /// Moves the zone of a constant to its type.
    pub(crate) fn find_constant_zone(&self, value: Bound) -> Result<Bound> {
        if let TimestampTz(precision, None) = value.get_trino_type()
            && let Ok(Some(ScalarValue::Struct(pair))) = self.evaluate_constant(&value.expr)
            && pair.is_valid(0)
        {
            let [instant, zone] =
                [0, 1].map(|index| ScalarValue::try_from_array(pair.column(index), 0));
            return Ok(Bound::from_value(instant?)
                .with_trino_type(TimestampTz(precision, Some(zone?.to_string()))));
        }
        Ok(value)
    }

    /// Returns `instant` in the zone whose name is `zone`, in any spelling.
    pub(super) fn set_zone(&self, instant: Bound, zone: Expr) -> Result<Bound> {
        match self.evaluate_constant(&zone)?.as_ref().and_then(|it| it.try_as_str()?) {
            Some(name) => {
                let zoned_type =
                    TimestampTz(get_precision(&instant), Some(Zone::parse(name)?.name));
                Ok(instant.with_trino_type(zoned_type))
            }
            None => attach_zone(
                instant,
                call_trino_kernel("normalize_zone", [zone], TrinoType::VARCHAR)?.expr,
            ),
        }
    }

    /// Returns the time on the wall clock of a `timestamp with time zone`, and any other value as it is.
    pub(crate) fn convert_to_local(&self, value: Bound) -> Result<Bound> {
        match value.get_trino_type() {
            TimestampTz(precision, Some(zone)) => {
                let zone = lit(Zone::parse(&zone)?.get_posix_name());
                Ok(call_kernel(datetime::TO_LOCAL, [value.expr, zone], &TIMESTAMP)?
                    .with_trino_type(Timestamp(precision)))
            }
            TimestampTz(precision, None) => {
                let (instant, zone) = split_zoned(value);
                call_trino_kernel("to_local", [instant.expr, zone], Timestamp(precision))
            }
            _ => Ok(value),
        }
    }

    /// Returns the value in `zone` at which its wall clock shows the timestamp `local`.
    pub(super) fn convert_from_local(&self, local: Bound, zone: Expr) -> Result<Bound> {
        let instant_type = create_utc_type(get_precision(&local));
        let instant = match zone == lit("UTC") {
            true => call_kernel(
                datetime::FROM_LOCAL,
                [local.expr, zone.clone()],
                &create_timestamptz_type(),
            )?
            .with_trino_type(instant_type),
            false => call_trino_kernel("from_local", [local.expr, zone.clone()], instant_type)?,
        };
        self.set_zone(instant, zone)
    }

    /// In Trino's dialect, converts a date or a timestamp to a plain instant.
    pub(crate) fn convert_to_instant(&self, operand: Bound) -> Result<Bound> {
        match self.get_zoned_type(&operand.get_trino_type()) {
            Some(zoned_type) if self.dialect == Dialect::Trino && !operand.is_unknown() => {
                Ok(split_zoned(self.convert_trino(operand, &zoned_type)?).0)
            }
            _ => Ok(operand),
        }
    }

    /// Removes the zones from `value`, which a statement in Trino's dialect writes to a new column.
    pub(crate) fn convert_written_time(&self, value: Bound) -> Result<Bound> {
        fn remove_zones(source: &TrinoType) -> TrinoType {
            match source {
                TimestampTz(precision, _) => TimestampTz(*precision, Some("UTC".to_owned())),
                Array(element) => remove_zones(element).create_array_type(),
                Map(key, value) => Map(remove_zones(key).into(), remove_zones(value).into()),
                Row(fields) => {
                    Row(fields.iter().map(|it| (it.0.clone(), remove_zones(&it.1))).collect())
                }
                other => other.clone(),
            }
        }
        let source = value.get_trino_type();
        match remove_zones(&source) {
            _ if self.dialect != Dialect::Trino => Ok(value),
            TimestampTz(..) => self.convert_to_instant(value),
            target if target != source => self.convert_trino(value, &target),
            _ => Ok(value),
        }
    }

    /// Returns whether the column `declared` of a view keeps the zone of its `value`.
    pub(crate) fn keeps_view_zone(&self, value: &Bound, declared: &Field) -> bool {
        self.statement_dialect == Dialect::Trino
            && has_other_zone(value)
            && Kind::from_type(declared.data_type()) == Kind::TimestampTz
    }

    /// Gives a `timestamp with time zone` the precision of Iceberg's.
    pub(crate) fn widen_precision(&self, value: Bound) -> Bound {
        match value.get_trino_type() {
            TimestampTz(_, zone) => value.with_trino_type(TimestampTz(6, zone)),
            _ => value,
        }
    }

    /// Binds `current_timestamp(precision)`.
    pub(super) fn bind_trino_clock(&self, name: &str, [precision]: [Bound; 1]) -> Result<Bound> {
        let Some(ScalarValue::Int64(Some(precision @ 0..=12))) =
            self.evaluate_constant(&precision.expr)?
        else {
            return Err(create_unsupported_error(format!(
                "{name} with a precision other than a literal from 0 to 12"
            )));
        };
        let now = round_time(self.bind_clock(name, [])?, precision as u8)?;
        self.set_zone(now, lit(self.get_trino_zone()))
    }

    /// Binds `from_unixtime(seconds, zone)`, which keeps milliseconds.
    pub(super) fn bind_from_unixtime(&self, _: &str, [millis, zone]: [Bound; 2]) -> Result<Bound> {
        let micros = self.bind_arithmetic(
            millis,
            datafusion::logical_expr::Operator::Multiply,
            Bound::from_value(1000_i64.into()),
        )?;
        let instant = self.convert_from_local(
            micros.cast_to(&TIMESTAMP).with_trino_type(Timestamp(3)),
            lit("UTC"),
        )?;
        self.set_zone(instant, zone.expr)
    }

    pub(super) fn bind_trino_date_trunc(
        &self,
        name: &str,
        [unit, value]: [Bound; 2],
    ) -> Result<Bound> {
        let (unit, value_type) = (self.expect_unit(name, unit, &value)?, value.get_trino_type());
        if has_other_zone(&value) {
            let (instant, zone) = split_zoned(value);
            let instant_type = instant.get_trino_type();
            return self.set_zone(
                call_trino_kernel(
                    "date_trunc",
                    [instant.expr, zone.clone(), unit.expr],
                    instant_type,
                )?,
                zone,
            );
        }
        self.compute_as_timestamp(value, |value| self.bind_date_trunc(name, [unit, value]))
            .map(|it| it.conform_to(value_type))
    }

    pub(super) fn bind_trino_date_add(
        &self,
        name: &str,
        [unit, count, value]: [Bound; 3],
    ) -> Result<Bound> {
        let (unit, value_type) = (self.expect_unit(name, unit, &value)?, value.get_trino_type());
        let adds_millis = self.get_literal_text(&unit) == Some("millisecond");
        let sum = match value_type {
            _ if has_other_zone(&value) => call_trino_kernel(
                "date_add",
                [unit.expr, count.expr, self.convert_to_pair(value)?.expr],
                value_type.clone(),
            )?,
            Date => self.bind_date_add(name, [unit, count, value])?,
            _ => self.compute_as_timestamp(value, |value| {
                self.bind_date_add(name, [unit, count, value])
            })?,
        };
        let exact_type = match value_type.clone() {
            Time(..3) if adds_millis => Time(3),
            Timestamp(..3) if adds_millis => Timestamp(3),
            TimestampTz(..3, zone) if adds_millis => TimestampTz(3, zone),
            other => other,
        };
        self.convert_trino(sum.conform_to(exact_type), &value_type)
    }

    /// The zone of `start` decides the length of a day. Beyond milliseconds, Trino 434 counts in UTC.
    pub(super) fn bind_trino_date_diff(
        &self,
        name: &str,
        [unit, start, end]: [Bound; 3],
    ) -> Result<Bound> {
        let unit = self.expect_unit(name, unit, &start)?;
        let is_elapsed_time =
            self.get_literal_text(&unit).is_some_and(|it| TIME_UNITS.contains(&it));
        if has_other_zone(&start)
            && !is_elapsed_time
            && get_precision(&start).max(get_precision(&end)) <= 3
        {
            return call_trino_kernel(
                "date_diff",
                [unit.expr, self.convert_to_pair(start)?.expr, end.expr],
                BigInt,
            );
        }
        let [start, end] = [start, end].map(|it| match it.get_trino_type() {
            TimestampTz(..) => split_zoned(it).0,
            Time(_) => it.cast_to(&arrow::datatypes::DataType::Int64).cast_to(&TIMESTAMP),
            _ => it,
        });
        self.bind_date_diff(name, [unit, start, end])
    }

    /// Returns a `timestamp with time zone` as the struct that a kernel reads row by row.
    pub(super) fn convert_to_pair(&self, value: Bound) -> Result<Bound> {
        let pair_type = TimestampTz(get_precision(&value), None);
        self.convert_trino(value, &pair_type)
    }

    /// Applies `compute` to `value`, or for a date or a time to the timestamp that stands for it.
    fn compute_as_timestamp(
        &self,
        value: Bound,
        compute: impl FnOnce(Bound) -> Result<Bound>,
    ) -> Result<Bound> {
        match value.get_kind() {
            Kind::Date => compute(value.cast_to(&TIMESTAMP)),
            Kind::Time => {
                compute(value.cast_to(&arrow::datatypes::DataType::Int64).cast_to(&TIMESTAMP))
            }
            _ => compute(value),
        }
    }

    /// Returns the constant `unit` in lower case, if it applies to `value`.
    fn expect_unit(&self, name: &str, unit: Bound, value: &Bound) -> Result<Bound> {
        let unit = self
            .expect_constant_text(&format!("the unit of {name}"), unit)?
            .unwrap_or_default()
            .to_lowercase();
        let (kind, text) = (value.get_kind(), unit.as_str());
        if kind != Kind::Date && TIME_UNITS.contains(&text)
            || kind != Kind::Time && DATE_UNITS.contains(&text)
        {
            return Ok(Bound::from_value(unit.into()).cast_to(&TEXT));
        }
        Err(wrap_error(
            ErrorKind::InvalidParameter,
            format!("{unit:?} is not a unit of {}", value.get_trino_type()),
        ))
    }
}
