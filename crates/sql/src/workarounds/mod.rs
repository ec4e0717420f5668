//! Workarounds for defects in the functions of DataFusion.

pub(crate) mod array_tests;
pub(crate) mod materialized_ctes;
pub(crate) mod nested_coalesce;
pub(crate) mod text_searches;
