//! Shoal's SQL dialect: from a client's text to an optimised single-node physical plan.
//!
//! DataFusion plans and executes. This crate keeps it read-only, and replaces its behaviour
//! wherever PostgreSQL gives the same syntax another meaning. It knows nothing of the catalog or
//! the cluster: tables come from a [`TableResolver`].

mod alternatives;
mod bind;
mod binder;
mod context;
#[allow(dead_code)]
mod dialects;
mod dimensions;
pub mod names;
mod optimize;
mod pinning;
mod planner;
mod provider;
mod scalar;
mod session;
mod statement;
mod syntax;
mod tables;
#[allow(dead_code, unused_imports, unreachable_pub)]
mod types;
mod views;
mod workarounds;

pub use context::{create_session_config, create_task_context};
pub use error::convert_error;
pub use interval_fields::IntervalFields;
pub use optimize::{add_required_sorts, derive_trusted_ordering};
pub use planner::{Description, JSONB_PARAMETER_TYPE, PlannedQuery, SqlPlanner};
pub use result_size::set_memory_probe;
pub use scalar::{LiteralParser, ScalarExpression, compute_comparison_key};
pub use session::{SERVER_VERSION, Session, Setting, StartTimes, TimeZone};
use shoal_functions::{
    self as kernels, bounded_functions, error, interval_fields, result_size, value_set,
};
pub use statement::{CopyFormat, CopyOptions, CursorCommand, Query, Reattach, Statement};
pub use syntax::{MAX_NESTING_DEPTH, MAX_SQL_BYTES, Reference, parse, visit_statements};
pub use tables::{Relation, TableName, TableResolver};
pub use value_set::ValueSet;
pub use views::binding::ViewBinding;
pub use views::{View, ViewText};
