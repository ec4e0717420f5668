//! The typing rules of Trino's dialect.
//!
//! Each value has a [`TrinoType`] beside its Arrow type. A rule derives the type of its result as Trino
//! does, and computes it by PostgreSQL's rule wherever both agree. So a dashboard has one plan in both
//! dialects. The Arrow type of a decimal may have another precision than its Trino type.

mod aggregates;
mod casts;
mod chars;
mod coercion;
mod comparisons;
mod datetime;
mod frames;
mod function_table;
mod literals;
mod operators;
mod scalars;
mod signatures;

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;
use shoal_functions::trino::find_kernel;
pub(crate) use shoal_functions::trino::types::TrinoType;

pub(crate) use self::chars::erase_chars;
pub(crate) use self::comparisons::require_equality;
pub(crate) use self::datetime::split_zoned;
pub use self::function_table::list_function_names;
pub(crate) use self::function_table::{Definition, Function, list_overloads};
pub(crate) use self::signatures::instantiate_type;
use super::{Bound, Kind, SqlType, call_kernel};

impl SqlType {
    pub(crate) fn get_trino_type(&self) -> TrinoType {
        match &self.trino_type {
            Some(trino_type) => TrinoType::clone(trino_type),
            None if self.kind == Kind::Bytea => TrinoType::Varbinary,
            None => {
                let mut trino_type = TrinoType::from_arrow(&self.data_type);
                self.declare_chars(&mut trino_type);
                trino_type
            }
        }
    }

    pub(crate) fn with_trino_type(mut self, trino_type: TrinoType) -> Self {
        self.trino_type = None;
        self = self.add_char_modifier(&trino_type);
        self.trino_type = (trino_type != self.get_trino_type()).then(|| Arc::new(trino_type));
        self
    }

    pub(crate) fn from_trino_type(trino_type: TrinoType) -> Self {
        Self::new(trino_type.to_arrow()).with_trino_type(trino_type)
    }
}

impl Bound {
    pub(crate) fn get_trino_type(&self) -> TrinoType {
        self.sql_type.get_trino_type()
    }

    /// Declares the type of a value whose Arrow type already represents it.
    pub(crate) fn with_trino_type(self, trino_type: TrinoType) -> Self {
        Self { expr: self.expr, sql_type: self.sql_type.with_trino_type(trino_type) }
    }

    /// Declares the type of the result of one of PostgreSQL's rules, whose numbers may be wider.
    pub(crate) fn conform_to(self, trino_type: TrinoType) -> Self {
        match (self.get_type(), trino_type.to_arrow()) {
            (DataType::Decimal128(_, actual), DataType::Decimal128(_, expected))
                if *actual == expected =>
            {
                self
            }
            (actual, _) if actual.is_nested() => self,
            (_, expected) => self.cast_to(&expected),
        }
        .with_trino_type(trino_type)
    }
}

/// Calls the kernel `name` of [`shoal_functions::trino`].
pub(crate) fn call_trino_kernel(
    name: &str,
    arguments: impl IntoIterator<Item = Expr>,
    result_type: TrinoType,
) -> Result<Bound> {
    let kernel =
        find_kernel(name).ok_or_else(|| internal_datafusion_err!("there is no kernel {name}"))?;
    Ok(call_kernel(kernel, arguments, &result_type.to_arrow())?.with_trino_type(result_type))
}

pub(crate) fn create_operand_error<'a>(
    construct: &str,
    operands: impl IntoIterator<Item = &'a Bound>,
) -> DataFusionError {
    let types = operands.into_iter().map(Bound::get_trino_type).join(", ");
    wrap_error(
        ErrorKind::UndefinedFunction,
        format!("{construct} is not defined for ({types}) in Trino's dialect"),
    )
}
