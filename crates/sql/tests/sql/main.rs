//! Tests of the SQL crate through its public interface.

mod allow_list;
mod datafusion_defects;
mod fuzz;
mod planning;
mod statements;
mod support;
