//! Tests of `TableScanExec` through its public interface, on local files.

mod corpus;
mod delete_streams;
mod disk_tier;
mod encodings;
mod failures;
mod fixture;
mod legacy_lists;
mod loading;
mod memory;
mod peer_reads;
mod pruning;
mod schema_evolution;
mod serialisation;
mod skipping;
mod value_indexes;
