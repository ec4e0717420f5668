//! Values with more decimal places than an Iceberg column that stores a `numeric` without a precision.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field};
use datafusion::common::Result;
use datafusion::logical_expr::lit;
use shoal_functions::decimals::{CHECK_SCALE, get_arrow_scale};

use super::arrays::map_scalars;
use super::numeric::BIGINT_SCALE;
use super::{Bound, NUMERIC, SqlType, Typer, call_kernel};
use crate::ColumnRule;

/// Where a written value comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ValueOrigin {
    /// A literal, a parameter or an upload. It is never rounded.
    Supplied,
    /// A column of a relation. The writer rounds it if nine significant digits remain.
    Copied,
    /// Any other expression.
    Computed,
}

impl Typer {
    /// Checks or rounds the decimal places of `value`, if `column` is a `numeric` without a precision.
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
        match origin {
            ValueOrigin::Supplied if !is_exact => {
                map_scalars(self.convert_for_column(value, column)?, &|it| {
                    let arguments = [it.expr, lit(scale.to_string()), lit(column.name())];
                    call_kernel(CHECK_SCALE, arguments, &NUMERIC)
                })
            }
            // At a scale such as 2, the writer's minimum of significant digits would refuse `total * 1.07`.
            ValueOrigin::Computed if !is_exact && scale < BIGINT_SCALE as i8 => {
                let target = SqlType::new(DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale));
                map_scalars(self.convert_for_column(value, column)?, &|it| {
                    self.bind_cast(it, &target)
                })
            }
            _ => Ok(value),
        }
    }
}
