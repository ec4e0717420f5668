//! Shoal's SQL dialect: from a client's text to an optimised single-node physical plan.
//!
//! DataFusion plans and executes. This crate keeps it from writing, and replaces its behaviour
//! wherever PostgreSQL gives the same syntax another meaning. It knows nothing of the catalog or
//! the cluster: tables come from a [`TableResolver`].

mod bind;
mod column_rules;
mod context;
mod dialects;
pub mod names;
mod optimize;
mod parse;
mod pinning;
mod planner;
mod scalar;
mod schema_encoding;
mod session;
mod tables;
mod templates;
mod types;

pub use column_rules::{
    COLUMN_RULES_PROPERTY, ColumnRule, EARLIER_RULES_PREFIX, WRITE_DEFAULT_KEY,
};
pub use context::{create_session_config, create_task_context};
pub use dialects::Dialect;
pub use optimize::{add_required_sorts, derive_trusted_ordering, unwrap_plan};
pub use parse::{
    COMMAND_METADATA_KEY, OnCommit, OnConflict, ROW_IDENTITY_COLUMNS, ROW_IDENTITY_SUFFIX,
    RowClause, SAVED_RESULT_NAMESPACE, TableDefinition, Write, WriteAction,
};
pub use parse::{CopyFormat, CopyOptions, CursorCommand, Query, Reattach, Statement};
pub use parse::{MAX_NESTING_DEPTH, MAX_SQL_BYTES, parse, parse_in_dialect, visit_statements};
pub use parse::{
    check_policy_expression, may_have_subquery, may_policy_read_column, substitute_parameters,
};
pub use pinning::resolve_policy_sources;
pub use planner::{Description, JSONB_PARAMETER_TYPE, PlannedQuery, SqlPlanner};
pub use scalar::{LiteralParser, ScalarExpression, TextConverter, compute_comparison_key};
pub use session::{
    BatchedChanges, CHANGE_LOG_TABLE, NET_CHANGES_TABLE, STAGED_TABLE, StagedKind, StagedPhase,
    StagedWrite, TEMPORARY_NAMESPACE, TableState, TemporaryContents, TemporaryObject,
    TemporaryObjects, TemporaryTable, TemporaryView, TransactionModes, UPLOAD_TABLE, WriteEffect,
};
pub use session::{
    PinnedObjects, ReadTime, SERVER_VERSION, Session, Setting, StartTimes, TimeZone,
};
pub use shoal_functions::error::convert_error;
pub use shoal_functions::interval_fields::IntervalFields;
pub use shoal_functions::result_size::set_memory_probe;
pub use shoal_functions::trino::types::{TYPE_KEY as TRINO_TYPE_KEY, TrinoType};
pub use shoal_functions::value_set::{FunctionCodec, ValueSet};
pub use tables::views::binding::ViewBinding;
pub use tables::views::creation::{CREATION_BINDING_KEY, CreationBinding};
pub use tables::views::{View, ViewText};
pub use tables::{Relation, TableName, TableResolver};
pub use types::trino::list_function_names as list_trino_functions;
pub use types::{Reference, create_text_array_parameter_type, create_text_parameter_type};
