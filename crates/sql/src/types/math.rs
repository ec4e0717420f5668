//! The functions of integers and floats that need a rule.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::lit;
use itertools::Itertools;
use shoal_functions::{floats, numeric};

use super::{Bound, Kind, Typer, call_function, call_kernel, create_signature_error};

impl Typer {
    /// Calls DataFusion's function `name`, which would give NaN outside its domain.
    pub(super) fn bind_partial_function(&self, name: &str, [value]: [Bound; 1]) -> Result<Bound> {
        let value = match floats::get_domain_limits(name) {
            Some((low, high)) => call_kernel(
                floats::EXPECT_BETWEEN,
                [value.expr, lit(low), lit(high)],
                &DataType::Float64,
            )?,
            None if matches!(name, "ln" | "log10" | "log2") => {
                call_kernel(floats::EXPECT_POSITIVE, [value.expr], &DataType::Float64)?
            }
            None => value,
        };
        call_function(name, vec![value])
    }

    /// Binds `gcd` or `lcm`, whose result has the type of its arguments.
    pub(super) fn bind_divisor(&self, name: &str, arguments: Vec<Bound>) -> Result<Bound> {
        if arguments.iter().any(|it| !it.is_unknown() && it.get_kind() != Kind::Integer) {
            return Err(create_signature_error(&format!("function {name}"), &arguments));
        }
        let is_wide = self.find_operand_type(&arguments) == Some(DataType::Int64);
        let common = if is_wide { DataType::Int64 } else { DataType::Int32 };
        let arguments = arguments.into_iter().map(|it| self.convert_operand(it, common.clone()));
        Ok(call_function(name, arguments.try_collect()?)?.cast_to(&common))
    }

    /// A negative `integer` has 32 bits.
    pub(super) fn bind_to_hex(&self, name: &str, [mut value]: [Bound; 1]) -> Result<Bound> {
        if *value.get_type() == DataType::Int32 {
            value = value.cast_to(&DataType::Int64).map_expr(|it| it & lit(i64::from(u32::MAX)));
        }
        call_function(name, vec![value])
    }

    /// PostgreSQL negates the count of `right` as an `integer`, which wraps.
    pub(super) fn bind_right(&self, name: &str, [text, mut count]: [Bound; 2]) -> Result<Bound> {
        if *count.get_type() == DataType::Int32 {
            count = call_kernel(numeric::WRAP_MINIMUM, [count.expr], &DataType::Int32)?;
        }
        call_function(name, vec![text, count])
    }
}
