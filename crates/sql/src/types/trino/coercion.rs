//! Implicit conversions, and the constructs that select one of several values.

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, Operator};
use itertools::Itertools;
use shoal_functions::trino::types::MAX_DECIMAL_PRECISION;

use super::TrinoType::{self, *};
use super::create_operand_error;
use crate::dialects::Dialect;
use crate::types::{Bound, SqlType, Typer, call_function, create_case, create_unsupported_error};

/// Returns the precision and the scale of the decimal that an exact number converts to.
pub(super) fn get_digits(number_type: &TrinoType) -> Option<(u8, u8)> {
    Some(match *number_type {
        TinyInt => (3, 0),
        SmallInt => (5, 0),
        Integer => (10, 0),
        BigInt => (19, 0),
        Decimal(precision, scale) => (precision, scale),
        _ => return None,
    })
}

pub(super) fn create_decimal_type(precision: u8, scale: u8) -> TrinoType {
    Decimal(precision.min(MAX_DECIMAL_PRECISION), scale)
}

/// Returns whether `value_type` has a row that stands for a geometry or a sketch.
fn is_opaque(value_type: &TrinoType) -> bool {
    matches!(value_type, Row(fields) if fields.iter().any(|it| it.0.as_ref().is_some_and(|it| it.starts_with('$'))))
        || value_type.list_parts().into_iter().any(is_opaque)
}

impl Typer {
    /// Returns the narrowest type that both convert to implicitly.
    pub(crate) fn find_supertype(&self, left: &TrinoType, right: &TrinoType) -> Option<TrinoType> {
        Some(match (left, right) {
            _ if left == right => left.clone(),
            (Unknown, other) | (other, Unknown) => other.clone(),
            (Double, other) | (other, Double) if other.is_number() => Double,
            (Real, other) | (other, Real) if other.is_number() => Real,
            _ if left.is_integer() && right.is_integer() => {
                std::cmp::max_by_key(left, right, |it| get_digits(it)).clone()
            }
            _ if let Some((left, right)) = get_digits(left).zip(get_digits(right)) => {
                let scale = left.1.max(right.1);
                create_decimal_type((left.0 - left.1).max(right.0 - right.1) + scale, scale)
            }
            (Varchar(left), Varchar(right)) => Varchar(left.zip(*right).map(|it| it.0.max(it.1))),
            (Char { is_foreign: true }, Char { .. } | Varchar(_))
            | (Char { .. } | Varchar(_), Char { is_foreign: true }) => Char { is_foreign: true },
            (Char { .. }, Varchar(_)) | (Varchar(_), Char { .. }) => TrinoType::VARCHAR,
            (Time(left), Time(right)) => Time(*left.max(right)),
            (Date, Timestamp(precision)) | (Timestamp(precision), Date) => Timestamp(*precision),
            (Timestamp(left), Timestamp(right)) => Timestamp(*left.max(right)),
            (TimestampTz(precision, zone), other) | (other, TimestampTz(precision, zone)) => {
                let TimestampTz(other_precision, other_zone) = self.get_zoned_type(other)? else {
                    return None;
                };
                TimestampTz(
                    other_precision.max(*precision),
                    other_zone.filter(|it| Some(it) == zone.as_ref()),
                )
            }
            (Array(left), Array(right)) => self.find_supertype(left, right)?.create_array_type(),
            (Map(left_key, left_value), Map(right_key, right_value)) => Map(
                self.find_supertype(left_key, right_key)?.into(),
                self.find_supertype(left_value, right_value)?.into(),
            ),
            (Row(left), Row(right)) if left.len() == right.len() => {
                let fields = left.iter().zip(right).map(|(left, right)| {
                    Some((
                        left.0.clone().filter(|_| left.0 == right.0),
                        self.find_supertype(&left.1, &right.1)?,
                    ))
                });
                Row(fields.collect::<Option<_>>()?)
            }
            _ => return None,
        })
    }

    /// Returns the supertype of all `values`. `construct` names their use in errors.
    pub(crate) fn find_common_trino_type<'a>(
        &self,
        values: impl IntoIterator<Item = &'a Bound> + Clone,
        construct: &str,
    ) -> Result<TrinoType> {
        let common = values
            .clone()
            .into_iter()
            .try_fold(Unknown, |common, it| self.find_supertype(&common, &it.get_trino_type()));
        common.ok_or_else(|| {
            create_operand_error(construct, values.into_iter().unique_by(|it| it.get_trino_type()))
        })
    }

    /// Converts `values` to their supertype, which is also returned.
    pub(crate) fn unify_trino_values(
        &self,
        values: Vec<Bound>,
        construct: &str,
    ) -> Result<(Vec<Bound>, TrinoType)> {
        let common = self.find_common_trino_type(&values, construct)?;
        Ok((values.into_iter().map(|it| self.convert_trino(it, &common)).try_collect()?, common))
    }

    /// Returns the type of a column of `VALUES`, of a set operation or of `USING`, in any dialect.
    pub(crate) fn find_column_type(&self, values: &[&Bound], construct: &str) -> Result<SqlType> {
        match self.dialect {
            Dialect::Trino => self
                .find_common_trino_type(values.iter().copied(), construct)
                .map(SqlType::from_trino_type),
            _ => self.find_common_type(values, construct),
        }
    }

    /// Converts `value` to the result of [`Self::find_column_type`].
    pub(crate) fn coerce_column(&self, value: Bound, target: &SqlType) -> Result<Bound> {
        match self.dialect {
            Dialect::Trino => self.convert_trino(value, &target.get_trino_type()),
            _ => self.coerce(value, target),
        }
    }

    /// Gives a column of the statement's result exactly the Arrow type of its Trino type.
    pub(crate) fn convert_trino_result(&self, value: Bound) -> Result<Bound> {
        match value.get_trino_type() {
            trino_type if is_opaque(&trino_type) => {
                Err(create_unsupported_error("a geometry or a sketch in a result"))
            }
            trino_type => self.convert_trino(value, &trino_type),
        }
    }

    /// `results` has one value for each of `conditions`, and then that of `ELSE` if there is one.
    pub(crate) fn bind_trino_case(
        &self,
        conditions: Vec<Expr>,
        results: Vec<Bound>,
    ) -> Result<Bound> {
        match self.unify_trino_values(results, "CASE")? {
            (_, Unknown) => Ok(Bound::from_value(ScalarValue::Null)),
            (results, common) => Ok(self
                .bind_case(
                    None,
                    conditions.into_iter().map(Bound::from_condition).collect(),
                    results,
                )?
                .conform_to(common)),
        }
    }

    pub(super) fn bind_trino_coalesce(&self, name: &str, values: Vec<Bound>) -> Result<Bound> {
        match self.unify_trino_values(values, name)? {
            (_, Unknown) => Ok(Bound::from_value(ScalarValue::Null)),
            (values, common) => Ok(self.bind_coalesce(values)?.conform_to(common)),
        }
    }

    /// The result has the type of `value`.
    pub(super) fn bind_trino_nullif(
        &self,
        name: &str,
        [value, other]: [Bound; 2],
    ) -> Result<Bound> {
        let (value_type, common) =
            (value.get_trino_type(), self.find_common_trino_type([&value, &other], name)?);
        if matches!((&value_type, other.get_char_type()), (Varchar(_), None))
            || value_type == common && (common.is_integer() || matches!(common, Decimal(..)))
        {
            let other =
                if let Varchar(_) = common { other } else { self.convert_trino(other, &common)? };
            return Ok(self.bind_nullif(name, [value, other])?.conform_to(value_type));
        }
        let is_equal = self.compare_trino_values(value.clone(), Operator::Eq, other)?;
        let null = Bound::create_null(value.get_type())?.expr;
        Ok(value.map_expr(|value| create_case(is_equal, null, Some(value))))
    }

    pub(crate) fn bind_trino_array(&self, elements: Vec<Bound>) -> Result<Bound> {
        let (elements, common) = self.unify_trino_values(elements, "ARRAY")?;
        Ok(call_function("make_array", elements)?.with_trino_type(common.create_array_type()))
    }

    pub(crate) fn bind_trino_row(&self, fields: Vec<Bound>) -> Result<Bound> {
        let row_type = Row(fields.iter().map(|it| (None, it.get_trino_type())).collect());
        let fields = fields.into_iter().map(Bound::trim_char).try_collect()?;
        Ok(self.bind_row(fields)?.with_trino_type(row_type))
    }
}
