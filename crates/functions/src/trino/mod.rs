//! Trino's types, and the kernels of its functions that differ from PostgreSQL's.
#![allow(dead_code)]

mod formatting;
pub mod types;
mod value;
pub mod zones;
