//! The typing rules of `numeric`.
//!
//! An expression is a `Decimal128` ([`Kind::Decimal`]) if PostgreSQL gives all its values one scale
//! and 38 digits suffice. That is the type of table columns, which the scan and the fused operators
//! compute with. Any other is a [`NUMERIC`] ([`Kind::Numeric`]).

mod aggregates;
mod casts;
mod fixed_columns;
mod fixed_form;
mod functions;
mod operators;

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION as MAX_PRECISION, DataType, Field};
use datafusion::common::Result;
use datafusion::logical_expr::{Cast, Expr};
pub(crate) use shoal_functions::decimals::NUMERIC;
use shoal_functions::decimals::{ARROW_SCALE_KEY, DEFAULT_ARROW_SCALE, TRIM_SCALE};

pub(super) use self::operators::apply_fixed_operator;
use super::{Bound, Kind, Modifier, SqlType};

/// The greatest scale at which a `Decimal128` holds every `bigint`.
pub(super) const BIGINT_SCALE: u8 = 19;

/// What is known of the digits of a number before execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DigitLimits {
    /// An upper bound. `u8::MAX` stands for none.
    integer_digits: u8,
    /// For [`NUMERIC`], the scale with which Arrow clients get the values.
    scale: u8,
}

impl DigitLimits {
    pub(super) fn from_arrow_scale(scale: u8) -> Self {
        Self { integer_digits: u8::MAX, scale }
    }

    fn from_type(sql_type: &SqlType) -> Self {
        let (integer_digits, scale) = match (&sql_type.data_type, sql_type.modifier) {
            (_, Modifier::DigitLimits(limits)) => return limits,
            (&DataType::Decimal128(precision, scale), _) => {
                (precision.saturating_sub(scale as u8), scale as u8)
            }
            (DataType::Int8 | DataType::Int16 | DataType::Int32, _) => (10, 0),
            (DataType::UInt64, _) => (20, 0),
            _ if sql_type.kind == Kind::Integer => (19, 0),
            (&NUMERIC, _) => (u8::MAX, DEFAULT_ARROW_SCALE),
            _ => (u8::MAX, BIGINT_SCALE),
        };
        Self { integer_digits, scale }
    }

    fn widen_with(self, other: Self) -> Self {
        Self {
            integer_digits: self.integer_digits.max(other.integer_digits),
            scale: self.scale.max(other.scale),
        }
    }

    fn add_integer_digits(self, count: u8) -> Self {
        Self { integer_digits: self.integer_digits.saturating_add(count), ..self }
    }

    fn get_precision(self) -> u8 {
        self.integer_digits.saturating_add(self.scale).max(1)
    }

    fn fits_decimal(self) -> bool {
        self.get_precision() <= MAX_PRECISION
    }

    fn to_decimal_type(self) -> DataType {
        DataType::Decimal128(self.get_precision().min(MAX_PRECISION), self.scale as i8)
    }

    fn to_numeric_type(self) -> SqlType {
        SqlType::new(NUMERIC).with_modifier(Modifier::DigitLimits(self))
    }
}

/// Returns the common type of a `numeric` and another exact number or text. Unless the values are
/// only compared, each must keep its scale.
pub(crate) fn widen_numeric(left: &SqlType, right: &SqlType, is_compared: bool) -> SqlType {
    let is_fixed = [left, right].iter().all(|it| matches!(it.kind, Kind::Integer | Kind::Decimal));
    let [left, right] = [left, right].map(DigitLimits::from_type);
    let common = left.widen_with(right);
    match is_fixed && common.fits_decimal() && (is_compared || left.scale == right.scale) {
        true => SqlType::new(common.to_decimal_type()),
        false => common.to_numeric_type(),
    }
}

/// Returns a [`NUMERIC`] that is identical for all values of `value` that are equal.
pub(crate) fn get_numeric_key(value: Expr) -> Result<Expr> {
    TRIM_SCALE.call([value], &NUMERIC)
}

/// Records in the metadata of the [`NUMERIC`] result `column` which scale Arrow clients get.
pub(super) fn declare_arrow_scale(column: Bound) -> Bound {
    match DigitLimits::from_type(&column.sql_type).scale {
        DEFAULT_ARROW_SCALE => column,
        scale => set_arrow_scale(column, scale),
    }
}

pub(super) fn set_arrow_scale(column: Bound, scale: u8) -> Bound {
    let field = Field::new("", NUMERIC, true)
        .with_metadata([(ARROW_SCALE_KEY.to_owned(), scale.to_string())]);
    column.map_expr(|expr| Expr::Cast(Cast { expr: expr.into(), field: Arc::new(field) }))
}
