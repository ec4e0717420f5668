//! Casts. Those that a dashboard applies to columns are vectorised, and the rest work row by row.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};
use shoal_core::ErrorKind;
use shoal_functions::characters;
use shoal_functions::decimals::contains_numeric;
use shoal_functions::error::wrap_error;

use super::TrinoType::{self, *};
use super::call_trino_kernel;
use super::chars::{contains_char, erase_chars};
use super::datetime::{attach_zone, round_time, split_zoned};
use crate::types::{Bound, TEXT, Typer, call_kernel};

impl Typer {
    /// Binds `CAST(value AS target)`, or `TRY_CAST` if `is_try`.
    pub(crate) fn bind_trino_cast(
        &self,
        value: Bound,
        mut target: TrinoType,
        is_try: bool,
    ) -> Result<Bound> {
        let source = erase_chars(value.get_trino_type());
        let value = value.trim_char()?.with_trino_type(source.clone());
        if !can_cast(&source, &target) {
            return Err(wrap_error(
                ErrorKind::TypeMismatch,
                format!("cannot cast {source} to {target}"),
            ));
        }
        if let (TimestampTz(_, zone), Some(TimestampTz(_, source_zone))) =
            (&mut target, self.get_zoned_type(&source))
        {
            *zone = source_zone;
        }
        let is_implicit = self.find_supertype(&source, &target).as_ref() == Some(&target)
            && !matches!(target, Decimal(38, _));
        let result = match is_try && !is_implicit {
            true => self.cast_rows("try_cast", value, &target)?,
            false => self.convert_trino(value, &target)?,
        };
        self.find_constant_zone(result)
    }

    /// Converts `value` to exactly `target` and its Arrow type.
    pub(crate) fn convert_trino(&self, value: Bound, target: &TrinoType) -> Result<Bound> {
        let (source, data_type) = (value.get_trino_type(), target.to_arrow());
        if contains_char(&source) || contains_char(target) {
            return self.convert_chars(value, target);
        }
        // Trino's kernels cannot read a `numeric` with a scale for each value.
        let value = match source.is_nested() && contains_numeric(value.get_type()) {
            true => self.convert_operand(value, source.to_arrow())?.with_trino_type(source.clone()),
            false => value,
        };
        let is_exact = |it: &TrinoType| it.is_integer() || matches!(it, Decimal(..));
        let converted = match (&source, target) {
            _ if value.expr.as_literal().is_some_and(ScalarValue::is_null) => {
                Bound::create_null(&data_type)?
            }
            (Unknown, _) if matches!(value.expr, Expr::Placeholder(_)) => {
                self.convert_operand(value, data_type)?
            }
            (Unknown, _) => Bound::create_null(&data_type)?,
            _ if source.is_nested()
                && *value.get_type() == data_type
                && self.has_same_values(&source, target) =>
            {
                value
            }
            _ if source.is_nested() => self.cast_rows("cast", value, target)?,
            (Varchar(length), Varchar(Some(limit))) if length.is_none_or(|it| it > *limit) => {
                call_kernel(characters::TRUNCATE, [value.expr, lit(limit.to_string())], &TEXT)?
            }
            _ if self.has_same_values(&source, target) => self.convert_operand(value, data_type)?,
            _ if is_exact(&source) && is_exact(target) => {
                self.bind_cast(value, &crate::types::SqlType::new(data_type))?
            }
            (Double, Real) | (Date, Timestamp(_)) | (Timestamp(_), Date) => {
                value.cast_to(&data_type)
            }
            _ if source.is_number() && *target == Double
                || source.is_integer() && *target == Real =>
            {
                value.cast_to(&data_type)
            }
            (Real | Double, _) if target.is_integer() => call_trino_kernel(
                "round_to_integer",
                [value.cast_to(&DataType::Float64).expr],
                BigInt,
            )?
            .cast_to(&data_type),
            (_, Varchar(None)) if is_exact(&source) || matches!(source, Date | Boolean) => {
                self.convert_operand(value, data_type)?
            }
            (Timestamp(_), Timestamp(precision)) => round_time(value, *precision)?,
            (TimestampTz(..), Date | Timestamp(_)) => {
                self.convert_trino(self.convert_to_local(value)?, target)?
            }
            (TimestampTz(..), TimestampTz(precision, target_zone)) => {
                let (instant, zone) = split_zoned(value);
                let instant = round_time(instant, *precision)?;
                if target_zone.is_some() { instant } else { attach_zone(instant, zone)? }
            }
            (Date | Timestamp(_), TimestampTz(precision, _))
                if source != Date || self.get_trino_zone() == "UTC" =>
            {
                let local = self.convert_trino(value, &Timestamp(*precision))?;
                self.convert_trino(
                    self.convert_from_local(local, lit(self.get_trino_zone()))?,
                    target,
                )?
            }
            _ => self.cast_rows("cast", value, target)?,
        };
        Ok(Bound::new(converted.expr, target.to_arrow()).with_trino_type(target.clone()))
    }

    /// Returns whether a value of `source` is unchanged as one of `target`.
    pub(super) fn has_same_values(&self, source: &TrinoType, target: &TrinoType) -> bool {
        match (source, target) {
            (Varchar(_), Varchar(_)) | (Time(_), Time(_)) | (Timestamp(_), Timestamp(_)) => {
                self.find_supertype(source, target).as_ref() == Some(target)
            }
            (TimestampTz(precision, zone), TimestampTz(target_precision, target_zone)) => {
                precision <= target_precision && zone == target_zone
            }
            (Array(_), Array(_)) | (Map(..), Map(..)) | (Row(_), Row(_)) => source
                .list_parts()
                .into_iter()
                .zip(target.list_parts())
                .all(|(source, target)| self.has_same_values(source, target)),
            (Char { .. }, Varchar(None)) => true,
            _ => source == target,
        }
    }

    pub(super) fn cast_rows(
        &self,
        kernel_name: &str,
        value: Bound,
        target: &TrinoType,
    ) -> Result<Bound> {
        let [source, target_text] = [&value.get_trino_type(), target].map(|it| lit(it.encode()));
        call_trino_kernel(
            kernel_name,
            [value.expr, source, target_text, lit(self.get_trino_zone())],
            target.clone(),
        )
    }
}

fn can_cast(source: &TrinoType, target: &TrinoType) -> bool {
    let is_simple = |it: &TrinoType| it.is_number() || matches!(it, Boolean | Varchar(_));
    match (source, target) {
        _ if source == target || is_simple(source) && is_simple(target) => true,
        (Unknown, _) => true,
        (Array(_), Array(_)) | (Map(..), Map(..)) | (Row(_), Row(_)) => {
            let [sources, targets] = [source, target].map(TrinoType::list_parts);
            sources.len() == targets.len()
                && sources.into_iter().zip(targets).all(|(source, target)| can_cast(source, target))
        }
        (Json, _) => {
            is_simple(target)
                || target.is_nested()
                    && target.list_parts().into_iter().all(|it| can_cast(source, it))
        }
        (_, Json) => {
            is_simple(source)
                || matches!(source, Date | Timestamp(_))
                || source.is_nested()
                    && source.list_parts().into_iter().all(|it| can_cast(it, target))
        }
        (_, Varchar(_)) => !source.is_nested() && *source != Varbinary,
        (Varchar(_), Varbinary | Uuid | Date | Time(_) | Timestamp(_) | TimestampTz(..))
        | (Uuid, Varbinary)
        | (Varbinary, Uuid)
        | (Date | Timestamp(_) | TimestampTz(..), Date | Timestamp(_) | TimestampTz(..))
        | (Time(_) | Timestamp(_) | TimestampTz(..), Time(_)) => true,
        _ => false,
    }
}
