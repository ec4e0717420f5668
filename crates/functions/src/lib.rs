//! Scalar, aggregate and window functions with PostgreSQL's semantics, and the checks of time and
//! memory that they share. It has no parser and no binder: a worker needs only this crate to
//! evaluate a plan's expressions.

pub mod array_tests;
pub mod bounded_functions;
pub mod buckets;
pub mod bytes;
pub mod calendar;
pub mod characters;
pub mod collections;
pub mod constructors;
pub mod datetime;
pub mod deadline;
pub mod decimals;
pub mod error;
pub mod extreme_rows;
pub mod fallibility;
pub mod fallible;
pub mod field_names;
pub mod float_aggregates;
pub mod floats;
pub mod foreign;
pub mod interval;
pub mod interval_fields;
pub mod interval_input;
pub mod interval_sums;
pub mod json;
mod kernel;
pub mod lazy_coalesce;
pub mod like;
pub mod lists;
pub mod map_aggregates;
mod mergeable;
pub mod monotonicity;
pub mod moving_frame;
pub mod nested;
pub mod nth_element;
pub mod numeric;
pub mod ordered_sets;
pub mod patterns;
pub mod regex;
mod registry;
pub mod result_size;
mod row;
pub mod series;
mod string_agg;
pub mod strings;
pub mod text;
pub mod text_searches;
pub mod time_zone;
pub mod trino;
pub mod value_set;
pub mod volatile;
pub mod window;

pub use kernel::{Arguments, IDENTITY, Kernel, NAME_PREFIX};
use kernel::{create_division_error, create_range_error, get_row, trim_lists};
pub use registry::{create_aggregates, create_functions, find_aggregate, find_kernel};
