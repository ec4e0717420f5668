//! Converts values to the types of the columns that they are written to.

use arrow::datatypes::Field;
use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::{Bound, Kind, SqlType, Typer};

impl Typer {
    /// Applies the casts that PostgreSQL calls assignment casts.
    pub(crate) fn bind_assignment(&self, value: Bound, column: &Field) -> Result<Bound> {
        let value = self.convert_written_time(value, Some(column))?;
        let target = SqlType::new(column.data_type().clone());
        let is_datetime = |kind| matches!(kind, Kind::Date | Kind::Timestamp | Kind::TimestampTz);
        let (from, to) = (value.get_kind(), target.kind);
        if value.get_type().is_nested() && value.get_type().equals_datatype(column.data_type()) {
            // The writer matches fields by position.
            return Ok(value);
        } else if from == to
            || from == Kind::Unknown
            || matches!(value.expr, Expr::Placeholder(_))
            || from.is_number() && to.is_number()
            || is_datetime(from) && is_datetime(to)
            || to == Kind::Text && !value.get_type().is_nested()
            || matches!((from, to), (Kind::Row, Kind::Struct) | (Kind::Struct, Kind::Row))
        {
            return self.bind_cast(value, &target);
        }
        let message = format!(
            "column {:?} is of type {target}, but its value is of type {}",
            column.name(),
            value.sql_type
        );
        Err(wrap_error(ErrorKind::TypeMismatch, message))
    }
}
