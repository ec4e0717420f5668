//! Tests of the catalog through its public interface.

mod corpus;
mod generator;
mod pinning;
mod pruning;
mod scans;
mod warehouse;
mod writer;
