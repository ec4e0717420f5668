//! Tests of the SQL crate through its public interface.

mod fuzz;
mod planning;
mod statements;
mod support;
