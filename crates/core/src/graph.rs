//! A planned query: stages, their tasks and the edges between them.
//!
//! The planner produces a [`QueryGraph`], the ledger stores it, and the scheduler runs it. Plans
//! and task descriptors are opaque bytes to everything but the planner and the executor.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The index of a stage in [`QueryGraph::stages`].
pub type StageIndex = u32;

/// The index of a task in its stage.
pub type TaskIndex = u32;

/// Everything that is needed to run a query without planning it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryGraph {
    /// The stages, each after its inputs. The outputs of the last one are the query's result.
    pub stages: Vec<Stage>,
    /// The Arrow schema of the result, as an IPC stream without batches.
    pub result_schema: Bytes,
}

/// A plan fragment and the tasks that run it.
///
/// Any subset of the tasks may run as one batch, in one pipeline with one output. The stage's
/// result is any set of outputs that covers each task exactly once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    /// The encoded fragment, with the partitioning of its output.
    pub fragment: Bytes,
    /// A hash of the fragment without its literals. Stages of one shape have similar costs per byte.
    pub shape: u64,
    /// Whether the fragment aggregates its rows or keeps the top few, so that it usually outputs little.
    pub is_reducing: bool,
    /// The tasks.
    pub tasks: Tasks,
    /// The stages whose outputs the fragment reads.
    pub inputs: Vec<StageInput>,
    /// Whether consumers may mix the outputs of different runs of this stage.
    ///
    /// It is false if a rerun could produce other rows or put them in other buckets: volatile
    /// functions, `LIMIT`, ties in a window, floating-point sums. Recomputing any output of such a
    /// stage then discards everything that was derived from it, unless the rows are the same.
    pub is_deterministic: bool,
}

/// The tasks of a stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tasks {
    /// One task for each range of a file. The list may be empty.
    Scan(Vec<ScanTask>),
    /// One task for each of this many hash buckets. A stage that runs in one task has one bucket.
    Buckets(u32),
}

impl Tasks {
    /// Returns the number of tasks.
    pub fn get_count(&self) -> u32 {
        match self {
            Self::Scan(tasks) => tasks.len() as u32,
            Self::Buckets(count) => *count,
        }
    }
}

/// A task that reads a range of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanTask {
    /// What the executor needs to read the range.
    pub descriptor: Bytes,
    /// A hash of the file and the range, equal in all queries. It selects the task's replicas.
    pub locality_key: u64,
    /// The estimated size in bytes of the columns that the task reads, once decoded.
    pub cost_bytes: u64,
}

/// An edge from a producer stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageInput {
    /// The producer.
    pub stage: StageIndex,
    /// Which of the producer's rows each task reads.
    pub mode: InputMode,
}

/// Which rows of a producer stage a task reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputMode {
    /// Task `i` reads bucket `i` of every output. The consumer has [`Tasks::Buckets`], with as
    /// many buckets as the producer writes.
    Partitioned,
    /// Every batch reads every row.
    Broadcast,
}
