//! Tests of the SQL crate through its public interface.

mod planning;
mod statements;
mod support;
