//! Hash joins on vectors.
//!
//! `table` collects the build side, `key_ids` turns each key into an integer, and `index` finds the
//! rows that have it. Build rows are numbered from 1, and row 0 stands for no match. A fused stage
//! probes the table in `crate::rows`, and any other in `probe`.

mod index;
mod integer_map;
mod key_ids;
mod probe;
mod source;
mod table;

pub(crate) use self::index::Matches;
pub use self::probe::BatchJoin;
pub use self::table::JoinTable;
pub(crate) use self::table::TableSpec;
