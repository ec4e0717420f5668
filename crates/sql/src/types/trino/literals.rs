//! Literals, whose digits or length decide their types.

use datafusion::common::{Result, ScalarValue};
use datafusion::sql::sqlparser::ast::Value;
use shoal_core::ErrorKind;
use shoal_functions::calendar::{
    MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND,
};
use shoal_functions::error::wrap_error;
use shoal_functions::interval_fields::IntervalFields;
use shoal_functions::trino::describe_timestamp;

use super::TrinoType::{self, *};
use super::call_trino_kernel;
use crate::types::{Bound, TEXT, Typer, create_unsupported_error};

/// The length of each field of an interval: in months for the first two, and otherwise in microseconds.
const INTERVAL_FIELDS: [(&str, i64); 6] = [
    ("YEAR", 12),
    ("MONTH", 1),
    ("DAY", MICROS_PER_DAY),
    ("HOUR", MICROS_PER_HOUR),
    ("MINUTE", MICROS_PER_MINUTE),
    ("SECOND", MICROS_PER_SECOND),
];

impl Typer {
    pub(crate) fn bind_trino_literal(&self, literal: &Value) -> Result<Bound> {
        match literal {
            Value::Number(digits, _) => self.bind_trino_number(digits),
            Value::SingleQuotedString(text) | Value::UnicodeStringLiteral(text) => {
                Ok(create_varchar(text))
            }
            Value::Boolean(_) | Value::Null | Value::Placeholder(_) => self.bind_literal(literal),
            _ => Err(create_unsupported_error(format!("the literal {literal}"))),
        }
    }

    /// `text` may have a sign.
    pub(crate) fn bind_trino_number(&self, text: &str) -> Result<Bound> {
        match text.replace('_', "") {
            text if text.contains(['e', 'E']) => self.bind_typed_literal("double", &text),
            text if text.contains('.') || text.parse::<i64>().is_err() => {
                self.bind_typed_literal("decimal", &text)
            }
            text => self.bind_number(&text),
        }
    }

    /// Binds `type_name 'text'`.
    pub(crate) fn bind_typed_literal(&self, type_name: &str, text: &str) -> Result<Bound> {
        let create_error = || {
            wrap_error(
                ErrorKind::InvalidText,
                format!("'{text}' is not a valid literal of type {type_name}"),
            )
        };
        let literal_type = match TrinoType::parse(type_name)? {
            Json => return call_trino_kernel("json_parse", [create_varchar(text).expr], Json),
            Decimal(..) if text.contains('_') => {
                return self.bind_typed_literal(type_name, &text.replace('_', ""));
            }
            // A cast accepts an exponent, and would round to the digits before it.
            Decimal(..) if text.contains(['e', 'E']) => return Err(create_error()),
            Decimal(..) => {
                let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
                let precision = whole.trim_start_matches(['+', '-', '0']).len() + fraction.len();
                TrinoType::parse(&format!("decimal({}, {})", precision.max(1), fraction.len()))?
            }
            Time(_) | Timestamp(_) => {
                let (precision, zone) = describe_timestamp(text.trim())?;
                TrinoType::parse(&format!(
                    "{type_name}({precision}){}",
                    if zone.is_some() { " with time zone" } else { "" }
                ))?
            }
            other => other,
        };
        let value = self.bind_trino_cast(create_varchar(text), literal_type, false)?;
        match self.evaluate_constant(&value.expr)? {
            Some(constant) => Ok(value.map_expr(|_| datafusion::logical_expr::lit(constant))),
            None => Err(create_error()),
        }
    }

    /// Binds `INTERVAL 'text' first_field TO last_field`.
    pub(crate) fn bind_trino_interval(
        &self,
        text: &str,
        first_field: &str,
        last_field: &str,
    ) -> Result<Bound> {
        let [first, last] = [first_field, last_field]
            .map(|name| INTERVAL_FIELDS.iter().position(|it| it.0 == name));
        let interval = first
            .zip(last)
            .filter(|(first, last)| (*first < 2) == (*last < 2))
            .and_then(|(first, last)| {
                let (whole, fraction) =
                    text.split_once('.').filter(|_| last_field == "SECOND").unwrap_or((text, ""));
                let counts: Vec<_> =
                    whole.trim_start_matches(['+', '-']).split([' ', ':', '-']).collect();
                let fields =
                    INTERVAL_FIELDS.get(first..=last).filter(|it| it.len() >= counts.len())?;
                let mut total: i64 = format!("{fraction:0<3.3}000").parse().ok()?;
                for (count, (_, length)) in counts.into_iter().zip(fields) {
                    total = total
                        .checked_add(i64::from(count.parse::<u32>().ok()?).checked_mul(*length)?)?;
                }
                let total = if text.starts_with('-') { -total } else { total };
                Some(match first {
                    ..2 => (
                        IntervalFields { months: total.try_into().ok()?, days: 0, micros: 0 },
                        IntervalYearToMonth,
                    ),
                    _ => (
                        IntervalFields {
                            months: 0,
                            days: (total / MICROS_PER_DAY) as i32,
                            micros: total % MICROS_PER_DAY,
                        },
                        IntervalDayToSecond,
                    ),
                })
            });
        let (fields, interval_type) = interval.ok_or_else(|| {
            wrap_error(
                ErrorKind::InvalidDatetime,
                format!("'{text}' {first_field} is not a valid interval"),
            )
        })?;
        Ok(Bound::from_value(ScalarValue::IntervalMonthDayNano(fields.to_arrow()))
            .with_trino_type(interval_type))
    }
}

pub(super) fn create_varchar(text: &str) -> Bound {
    Bound::from_value(text.into())
        .cast_to(&TEXT)
        .with_trino_type(Varchar(Some(text.chars().count() as u32)))
}
