//! Tests of the catalog through its public interface.

mod corpus;
mod deletes;
mod directories;
mod formats;
mod fuzz;
mod generator;
mod pinning;
mod pruning;
mod s3;
mod scans;
mod stager;
mod warehouse;
mod writer;
