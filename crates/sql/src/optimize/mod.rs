//! Rewrites of a bound plan: the unnesting of subqueries, and the optimiser's rules.

mod coercion;
mod constant_rows;
mod cross_joins;
mod deadline;
mod extreme_rows;
mod full_joins;
mod function_rule;
pub(crate) mod guards;
mod pattern_tests;
mod percentiles;
pub(crate) mod plans;
pub(crate) mod rules;
mod scalar_joins;
mod shared_ctes;
mod type_check;
mod unnesting;
mod volatility;

pub(crate) use self::guards::limits::{is_barrier, rewrite_large_counts};
pub use self::guards::sanity_check::unwrap_plan;
pub use self::guards::sorts::{add_required_sorts, derive_trusted_ordering};
pub(crate) use self::unnesting::{is_correlated, unnest_subqueries};
pub(crate) use self::volatility::{attach_number, project_volatile_calls};
