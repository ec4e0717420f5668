//! The column side of a comparison.

use arrow::datatypes::{DataType, Schema, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Cast, Expr, TryCast};
use shoal_scan::{Constant, get_field_id};

use super::{has_same_keys, is_byte_type};

/// A column, possibly under a cast that changes no key and no hash bucket.
pub(super) struct Operand<'a> {
    pub field_id: i32,
    /// The type after the cast.
    pub data_type: &'a DataType,
}

impl<'a> Operand<'a> {
    /// Returns `None` if `expr` is neither a column of `schema` nor a supported cast of one.
    pub(super) fn parse(expr: &'a Expr, schema: &'a Schema) -> Option<Self> {
        let (input, cast_type) = match expr {
            Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
                (expr.as_ref(), Some(field.data_type()))
            }
            _ => (expr, None),
        };
        let field = schema.field_with_name(&input.try_as_col()?.name).ok()?;
        let data_type = cast_type.unwrap_or(field.data_type());
        let is_identity = match (field.data_type(), data_type) {
            (DataType::Utf8View, DataType::Utf8) => true,
            (source @ DataType::Timestamp(..), target) => source == target,
            (source, target) => has_same_keys(source, target),
        };
        is_identity.then_some(Self { field_id: get_field_id(field)?, data_type })
    }

    /// Returns the value of `literal` if it has this operand's type.
    pub(super) fn parse_literal(&self, literal: &ScalarValue) -> Option<Constant> {
        let literal_type = literal.data_type();
        let is_comparable = literal_type == *self.data_type
            || (is_byte_type(&literal_type) && is_byte_type(self.data_type));
        is_comparable.then(|| Constant::try_from(literal.clone()).ok())?
    }

    /// Returns whether equal keys imply equal values, which `<`, `>` and `<>` need to exclude one.
    pub(super) fn has_unique_keys(&self) -> bool {
        !is_byte_type(self.data_type)
            && !self.data_type.is_floating()
            && !matches!(self.data_type, DataType::Timestamp(TimeUnit::Nanosecond, _))
    }
}
