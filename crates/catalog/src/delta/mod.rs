//! Delta Lake tables.
//!
//! `delta_kernel` replays the `log`, through an `engine` on the storage layer. The `actions` that it
//! yields go into an `index` of live files, with their `statistics`, to which each commit applies only its
//! changes. A `snapshot` plans scans on that index, and the scanner reads the files and deletion vectors.

mod actions;
mod column_history;
mod engine;
mod index;
mod loader;
mod log;
mod paths;
mod schema;
mod snapshot;
mod statistics;

pub(crate) use self::loader::DeltaLoader;
pub(crate) use self::log::{has_log, list_log, parse_version};
