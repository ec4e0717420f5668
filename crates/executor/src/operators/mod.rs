//! Replacements for DataFusion's operators, which bound memory and time.

pub(crate) mod aggregate;
pub(crate) mod distinct;
pub(crate) mod fused;
pub(crate) mod fused_rows;
pub(crate) mod indexed_join;
pub(crate) mod join;
pub(crate) mod join_blocks;
pub(crate) mod keyless_join;
pub(crate) mod list_states;
pub(crate) mod pacing;
pub(crate) mod preemptible;
pub(crate) mod recursive_union;
pub(crate) mod shared_join;
pub(crate) mod sorted_percentiles;
pub(crate) mod spill_files;
pub(crate) mod spilled_rows;
pub(crate) mod subquery_rows;
pub(crate) mod vector_steps;
