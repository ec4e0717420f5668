//! The types that cross crate and node boundaries. Nothing here performs I/O or knows Arrow.

mod account;
mod attempt;
mod catalog_names;
mod error;
mod grants;
mod graph;
mod heap;
mod ids;
mod limits;
mod phase;
mod policies;
mod profile;
mod query;
mod scope;
mod snapshot_entry;
mod test_switch;
mod users;

pub use account::{MemoryCharge, NodeAccount, QueryAccount, QueryUsage, Resource};
pub use attempt::{Assignment, AttemptError, InputOutputs, OutputLocation, OutputSummary};
pub use catalog_names::{
    CatalogNames, DEFAULT_CATALOG_ALIAS, format_namespace, format_table_name, qualify_namespace,
    split_namespace,
};
pub use error::{Error, ErrorKind, Result};
pub use grants::{Grants, RequiredGrants, TablePattern};
pub use graph::{
    InputMode, PlanChoice, QueryGraph, ScanTask, Stage, StageIndex, StageInput, TaskIndex, Tasks,
};
pub use heap::{HeapOwner, HeapTag};
pub use ids::{AttemptId, Fingerprint, NodeId, QueryId};
pub use limits::{LimitPolicy, QueryLimits};
pub use phase::{AttemptPhase, PhaseGuard};
pub use policies::{Policies, TablePolicy, is_null_mask};
pub use profile::{
    AttemptKind, AttemptOutcome, AttemptProfile, QueryProfile, ReadCounts, StageProfile,
};
pub use query::{Priority, QueryState, QueryStatus, Snapshots, TableVersion, WorkloadClass};
pub use scope::{AccountLease, check_preemption, set_preemption_handler};
pub use snapshot_entry::{KEY_RECORD_KEY, KeyDigest, SnapshotEntry, SnapshotOperation};
pub use test_switch::TestSwitch;
pub use users::{
    Membership, QueryCountLimit, ShareKey, Team, UserKey, derive_name_id, join_user_names,
    split_user_name,
};
