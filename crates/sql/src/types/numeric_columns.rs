//! Values with more decimal places than an Iceberg column that stores a `numeric` without a precision.

use arrow::datatypes::{DataType, Field};
use datafusion::common::Result;
use datafusion::logical_expr::lit;
use shoal_functions::decimals::{CHECK_SCALE, get_arrow_scale};

use super::arrays::map_scalars;
use super::numeric::BIGINT_SCALE;
use super::{Bound, NUMERIC, Typer, call_kernel, is_constant};
use crate::ColumnRule;

/// Where a written value comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ValueOrigin {
    /// A literal, a parameter or an upload.
    Supplied,
    /// Any other expression.
    Computed,
}

impl Typer {
    /// Checks the decimal places of `value`, if `column` is a `numeric` without a precision.
    pub(crate) fn fit_numeric_scale(
        &self,
        value: Bound,
        origin: ValueOrigin,
        column: &Field,
    ) -> Result<Bound> {
        if !ColumnRule::from_field(column).is_some_and(ColumnRule::is_numeric) {
            return Ok(value);
        }
        let mut element = column;
        while let DataType::List(item) = element.data_type() {
            element = item;
        }
        let scale = get_arrow_scale(element);
        let is_exact = match value.get_type() {
            DataType::Decimal128(_, source_scale) => *source_scale <= scale,
            other => other.is_integer() || other.is_null(),
        };
        // A quotient can fill any scale. The writer rounds it if nine significant digits remain. Unless
        // it is a constant, its type has no fixed scale. A folded one gives its scale to any expression or
        // subquery that reads it, and types do not record that, so it counts for the whole statement.
        let is_approximate = origin == ValueOrigin::Computed
            && scale >= BIGINT_SCALE as i8
            && (is_constant(&value.expr)
                || self.has_folded_numeric.get()
                || get_decimal_type(value.get_type()).is_none());
        if is_exact || is_approximate {
            return Ok(value);
        }
        map_scalars(self.convert_for_column(value, column)?, &|it| {
            let arguments = [it.expr, lit(scale.to_string()), lit(column.name())];
            call_kernel(CHECK_SCALE, arguments, &NUMERIC)
        })
    }
}

/// Returns `data_type`, or the type of its innermost elements, if that has a fixed scale.
pub(crate) fn get_decimal_type(data_type: &DataType) -> Option<DataType> {
    match data_type {
        DataType::List(element) => get_decimal_type(element.data_type()),
        DataType::Decimal128(..) => Some(data_type.clone()),
        _ => None,
    }
}
