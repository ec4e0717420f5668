//! SQL types, and the rules that give each cast, operator and function its meaning.
//!
//! A rule takes [`Bound`] operands and returns a [`Bound`] result, so it needs no schema. It converts
//! the operands explicitly, and selects either a DataFusion operator that agrees with PostgreSQL or a
//! kernel. The clock, the session and the parameters enter the plan as literals.

mod aggregate_call;
mod aggregates;
mod arithmetic;
mod arrays;
mod assignments;
mod bound;
mod casts;
mod chars;
mod common_type;
mod comparisons;
mod conditionals;
mod datetime;
mod dialect_casts;
mod function_table;
mod json;
mod json_columns;
pub(crate) mod keys;
mod literals;
mod math;
mod numeric;
mod numeric_columns;
mod parameters;
mod rows;
mod session_functions;
mod signatures;
mod size_limits;
mod sql_type;
mod strings;
pub(crate) mod trino;
mod try_cast;
mod type_names;
mod windows;

use std::cell::Cell;

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, lit};
use shoal_functions::datetime::parse_zone;
use shoal_functions::time_zone::TimeZone;

pub(crate) use self::aggregate_call::{AggregateCall, SortKey};
pub(crate) use self::arrays::refuse_dimensions;
pub(crate) use self::bound::*;
pub(crate) use self::chars::CharType;
pub(crate) use self::comparisons::join_tests;

pub use self::function_table::Reference;
pub(crate) use self::function_table::{Definition, Function, list_overloads};
pub(crate) use self::literals::is_constant;
pub(crate) use self::numeric::NUMERIC;
pub(crate) use self::numeric_columns::{ValueOrigin, get_decimal_type};
use self::parameters::Parameters;
pub use self::parameters::{create_text_array_parameter_type, create_text_parameter_type};
pub(crate) use self::rows::check_field_names;
pub(crate) use self::signatures::{Resolution, are_partition_values};
pub(crate) use self::size_limits::check_type_size;
pub(crate) use self::sql_type::*;
pub(crate) use self::try_cast::raise_deferred_errors;
pub(crate) use self::type_names::{MAX_TIME_PRECISION, get_element_name};
pub(crate) use self::windows::{Frame, Window};
use crate::Session;
use crate::dialects::Dialect;

/// What the typing rules know of one statement.
#[derive(Debug)]
pub(crate) struct Typer {
    /// Its start times are fixed.
    pub(crate) session: Session,
    /// The dialect of the query or the view that is being bound.
    pub(crate) dialect: Dialect,
    pub(crate) zone: TimeZone,
    /// Replaces `zone` for literals, in a view that has recorded its creator's.
    pub(crate) literal_zone: Option<TimeZone>,
    /// The dialect of the outermost query.
    pub(crate) statement_dialect: Dialect,
    /// Whether the expression is part of a query on the system catalogs.
    pub(crate) is_in_catalog_query: bool,
    parameters: Parameters,
    has_deferred_error: Cell<bool>,
    /// Whether the statement has a `numeric`, such as `1 / 3.0`, that only constant folding gave a fixed scale.
    has_folded_numeric: Cell<bool>,
}

impl Typer {
    /// Creates the rules for a statement that will be executed with the parameters `values`.
    pub(crate) fn for_values(session: &Session, values: &[ScalarValue]) -> Result<Self> {
        Self::create(session, Parameters::from_values(values))
    }

    /// Creates the rules for a statement that is only described.
    pub(crate) fn for_types(session: &Session, types: &[Option<DataType>]) -> Result<Self> {
        Self::create(session, Parameters::from_types(types)?)
    }

    fn create(session: &Session, parameters: Parameters) -> Result<Self> {
        let (mut session, start_times) = (session.clone(), session.get_start_times());
        session.set_start_times(Some(start_times));
        Ok(Self {
            zone: parse_zone(session.get_value("TimeZone"))?,
            literal_zone: None,
            session,
            dialect: Dialect::Postgres,
            statement_dialect: Dialect::Postgres,
            is_in_catalog_query: false,
            parameters,
            has_deferred_error: Cell::new(false),
            has_folded_numeric: Cell::new(false),
        })
    }

    /// Selects `dialect`, and the time zone in which it computes.
    pub(crate) fn set_dialect(&mut self, dialect: Dialect) -> Result<()> {
        self.dialect = dialect;
        self.zone = parse_zone(self.get_zone_name())?;
        Ok(())
    }

    /// Trino's rules convert each value to its own zone before they apply one of PostgreSQL's.
    fn get_zone_name(&self) -> &str {
        if self.dialect == Dialect::Trino { "UTC" } else { self.session.get_value("TimeZone") }
    }

    /// Returns the time zone as a kernel's argument.
    pub(crate) fn get_zone_literal(&self) -> Expr {
        lit(self.get_zone_name())
    }
}
