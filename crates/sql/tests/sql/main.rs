//! Tests of the SQL crate through its public interface.

mod logic;
mod planning;
mod statements;
mod support;
