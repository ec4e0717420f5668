//! A seeded freight lake in Iceberg format 2, a writer that commits to it during a run, and the
//! SQL workload that reads it.
//!
//! The crate shares no code with the engine, so that a mistake in one cannot hide a mistake in
//! the other. All functions block. A lake directory holds:
//!
//! | Path | Content |
//! |---|---|
//! | `freight/<table>/` | Iceberg tables in the Hadoop layout |
//! | `lake.json` | The [`Lake`] descriptor, written last |
//! | `commits.jsonl` | One [`CommitRecord`] per snapshot, for the answer checker |
//! | `_archive/` | Data files of expired snapshots, under their original relative paths |

mod commit_log;
mod freight;
mod generator;
mod iceberg;
mod lake;
mod mixed;
mod spec;
mod target_benchmark;
mod workload;
mod writer;

pub use commit_log::{CommitRecord, DeleteRecord, Operation};
pub use lake::Lake;
pub use mixed::{MixedWorkload, REFRESH_INTERVAL, TemplateCase, TemplateSet};
pub use spec::{Aliases, Benchmark, KeyDistribution, LakeSpec};
pub use target_benchmark::{DrilldownSession, PageSet, PortalWorkload};
pub use workload::{DASHBOARD_COUNT, PANEL_COUNT, Workload, WorkloadMode, WorkloadQuery};
pub use writer::LakeWriter;
