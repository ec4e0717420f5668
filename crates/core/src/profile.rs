//! What a driver observed while it ran a query. No decision depends on it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{NodeId, StageIndex};

/// One driver's work on a query. Times are microseconds since it started, by its own clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryProfile {
    /// The number of earlier drivers. Their attempts are not included.
    pub takeover_count: u32,
    /// In the order of [`QueryGraph::stages`](crate::QueryGraph::stages).
    pub stages: Vec<StageProfile>,
    /// In the order of their leases.
    pub attempts: Vec<AttemptProfile>,
    /// When the profile was taken. For a finished query, that is when its manifest was durable.
    pub elapsed_micros: u64,
}

/// The shape of a stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageProfile {
    /// The stage's [`fragment`](crate::Stage::fragment).
    pub fragment: Bytes,
    /// Whether its tasks read files, and not buckets.
    pub is_scan: bool,
    /// The number of tasks.
    pub task_count: u32,
    /// The stages whose outputs it reads.
    pub inputs: Vec<StageIndex>,
}

/// One run of a batch of tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptProfile {
    /// The stage.
    pub stage: StageIndex,
    /// The worker.
    pub node: NodeId,
    /// How the worker got the lease.
    pub kind: AttemptKind,
    /// How the lease ended.
    pub outcome: AttemptOutcome,
    /// When the lease was granted.
    pub start_micros: u64,
    /// When the lease ended, or [`QueryProfile::elapsed_micros`] while it runs.
    pub end_micros: u64,
    /// The number of tasks in the batch.
    pub task_count: u32,
    /// The scheduler's estimate of the batch's input.
    pub input_bytes: u64,
    /// Zero unless the attempt won, like all fields below.
    pub output_bytes: u64,
    /// The number of rows in the output.
    pub output_row_count: u64,
    /// The time that the attempt occupied a compute thread.
    pub compute_micros: u64,
    /// The time for which it loaded its input before it began to compute.
    pub input_micros: u64,
    /// The bytes that it wrote to disk.
    pub spilled_bytes: u64,
    /// The most memory that the query had held on `node` when it ended.
    pub peak_memory_bytes: u64,
    /// What the scans of its tasks read.
    pub reads: ReadCounts,
    /// The number of keys whose rows the stage divides among buckets.
    pub hot_key_count: u32,
    /// The number of its rows that have such a key.
    pub hot_row_count: u64,
}

/// What some scans read. A cached partial result saves the reading of its files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadCounts {
    /// The row groups of the scans' splits.
    pub row_group_count: u64,
    /// Those that no statistic, index or bound excluded.
    pub read_row_group_count: u64,
    /// The size of the decoded values that came from the memory cache.
    pub memory_bytes: u64,
    /// The size of the decoded columns that came from the disk cache.
    pub disk_bytes: u64,
    /// The size of the compressed chunks that were decoded.
    pub store_bytes: u64,
}

impl std::iter::Sum for ReadCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |total, other| Self {
            row_group_count: total.row_group_count + other.row_group_count,
            read_row_group_count: total.read_row_group_count + other.read_row_group_count,
            memory_bytes: total.memory_bytes + other.memory_bytes,
            disk_bytes: total.disk_bytes + other.disk_bytes,
            store_bytes: total.store_bytes + other.store_bytes,
        })
    }
}

/// How a worker got a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AttemptKind {
    /// The tasks were queued for it.
    Claimed,
    /// The tasks were queued for another node.
    Stolen,
    /// Another node was already running the batch.
    Speculative,
}

/// How a lease ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AttemptOutcome {
    /// It has not ended.
    Running,
    /// Its output was the first of its batch.
    Won,
    /// Another attempt won, or the output was no longer needed.
    Revoked,
    /// It reported an error, its lease expired or its node was lost.
    Failed,
}
