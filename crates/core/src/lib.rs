//! The types that cross crate and node boundaries. Nothing here performs I/O or knows Arrow.

mod attempt;
mod error;
mod grants;
mod graph;
mod ids;
mod profile;
mod query;
mod test_switch;

pub use attempt::{Assignment, AttemptError, InputOutputs, OutputLocation, OutputSummary};
pub use error::{Error, ErrorKind, Result};
pub use grants::{Grants, TablePattern};
pub use graph::{InputMode, QueryGraph, ScanTask, Stage, StageIndex, StageInput, TaskIndex, Tasks};
pub use ids::{AttemptId, Fingerprint, NodeId, QueryId};
pub use profile::{AttemptKind, AttemptOutcome, AttemptProfile, QueryProfile, StageProfile};
pub use query::{Priority, QueryState, QueryStatus, Snapshots, TableVersion, WorkloadClass};
pub use test_switch::TestSwitch;
