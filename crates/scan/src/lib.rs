//! Reads ranges of Parquet files into a table's schema.
//!
//! A [`TableScanExec`] works in two phases, so that waiting for the object store holds no compute
//! thread:
//!
//! 1. **Load** (`loader`): read the footers (`footer`), match each file's fields to the table's
//!    (`projection`), drop the row groups that another split owns or that statistics exclude
//!    (`pruning`), and read the column chunks of the rest (`chunks`), all through the node's
//!    `cache`. Decode the delete files that apply to the splits (`deletes`).
//! 2. **Compute** (`decoder`): decode one row group at a time, unless its columns are cached
//!    (`decoded`), convert them to the table's types (`conversion`), and remove the deleted rows.
//!
//! Most splits are small, so whatever depends only on the predicate or on a file's schema is
//! computed once per scan, not once per split.

mod cache;
mod chunks;
mod constant;
mod context;
mod conversion;
mod decoded;
mod decoder;
mod deletes;
mod error;
mod exec;
mod file_schema;
mod footer;
mod footer_repair;
mod loader;
mod projection;
mod pruning;
mod spec;
mod split;
mod stream;

pub use constant::Constant;
pub use context::{FileSummary, ScanContext};
pub use deletes::{DeleteFile, DeleteGroup, Deletes};
pub use exec::TableScanExec;
pub use spec::{MappedField, ScanSpec, contains_field_id, get_field_id};
pub use split::Split;
