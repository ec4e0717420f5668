//! Replacements for the optimiser rules of DataFusion that have defects.

pub(crate) mod dependencies;
pub(super) mod equal_timestamps;
pub(super) mod filter_pushdown;
mod inferred_conditions;
pub(super) mod join_keys;
pub(super) mod limits;
pub(super) mod nested_unions;
pub(super) mod null_equal_joins;
pub(super) mod outer_joins;
pub(super) mod projection_pushdown;
pub(super) mod sanity_check;
pub(super) mod simplified_types;
pub(super) mod sorts;
