//! Hash joins on vectors.
//!
//! `table` collects the build side, `key_ids` turns each key into an integer, and `index` finds the
//! rows that have it. Build rows are numbered from 1, and row 0 stands for no match. A fused stage
//! probes the table in `crate::rows`, and any other in `probe` and `prober`. A join of two large tables needs no
//! table if it is `indexed`.

mod index;
mod indexed;
mod integer_map;
mod intervals;
mod key_bytes;
mod key_ids;
mod probe;
mod prober;
mod ranks;
mod source;
mod table;

pub(crate) use self::index::{Matches, narrow_codes};
pub use self::indexed::is_indexed_build;
pub(crate) use self::indexed::{IndexReader, IndexedJoin, JoinedRows};
pub use self::probe::{BatchJoin, BatchTable};
pub use self::prober::{BuildBlock, ProbeMarks};
pub(crate) use self::table::{JoinTable, TableSpec};
