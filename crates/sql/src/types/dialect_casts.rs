//! The casts, explicit and implicit, in which Spark differs from PostgreSQL.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use shoal_functions::datetime;
use shoal_functions::foreign::PARSE_TIMESTAMP;
use shoal_functions::time_zone::TimeZone;

use super::Kind::{self, Date, Decimal, Float, Integer, Text, Timestamp, TimestampTz, Unknown};
use super::{Bound, TEXT, TIMESTAMP, Typer};
use crate::dialects::Dialect::Spark;

impl Typer {
    /// Returns `None` if the conversion is PostgreSQL's.
    pub(super) fn convert_in_dialect(
        &self,
        value: &Bound,
        target: &DataType,
    ) -> Option<Result<Expr>> {
        Some(match (value.get_kind(), Kind::from_type(target)) {
            _ if self.dialect != Spark => return None,
            (Text | Unknown, Timestamp | TimestampTz) => {
                PARSE_TIMESTAMP.call([value.expr.clone(), self.get_zone_literal()], target)
            }
            (Date | Timestamp, TimestampTz) if !matches!(self.zone, TimeZone::Fixed(_)) => {
                self.convert_to_first_instant(value.clone(), target)
            }
            (Float, Decimal) => self.convert_shortest_digits(value.clone(), target),
            // Spark's common type of the two is `double`, or for an integer depends on its settings.
            (from @ (Integer | Decimal), Float)
                if *target == DataType::Float32
                    && (from == Decimal || value.expr.as_literal().is_none()) =>
            {
                Err(Spark.wrap_refusal(format!("real with {}", value.sql_type)))
            }
            _ => return None,
        })
    }

    /// A time that the clock shows twice is the earlier instant.
    fn convert_to_first_instant(&self, value: Bound, target: &DataType) -> Result<Expr> {
        let local = self.convert(value, &TIMESTAMP)?;
        let instant = datetime::FROM_LOCAL.call([local, self.get_zone_literal()], target)?;
        datetime::FIRST_OCCURRENCE.call([instant, self.get_zone_literal()], target)
    }

    /// Rounds the shortest digits that identify a float. Spark first widens a `real`.
    fn convert_shortest_digits(&self, value: Bound, target: &DataType) -> Result<Expr> {
        let value = self.convert_operand(value, DataType::Float64)?;
        self.convert(self.convert_operand(value, TEXT)?, target)
    }
}
