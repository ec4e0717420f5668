//! Tests of the catalog through its public interface.

mod corpus;
mod formats;
mod generator;
mod pinning;
mod pruning;
mod s3;
mod scans;
mod warehouse;
mod writer;
