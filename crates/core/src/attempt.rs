//! What the scheduler asks of the executor, and what it gets back.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AttemptId, Error, Fingerprint, InputMode, NodeId, Priority, QueryId, StageIndex, TaskIndex,
    UserKey, WorkloadClass,
};

/// A query falls behind by this time whenever its service grows by a factor of e. Estimates miss a
/// cold read, a large tenant and an incremental rebuild, which would otherwise block cheap queries.
const LOGARITHMIC_PENALTY_SECONDS: f64 = 0.4;
/// The service from which that applies. Below it queries keep their order, because equal ones that
/// took turns would all end late.
const LIGHT_SERVICE_SECONDS: f64 = 0.125;
/// Less than this of each thread is no evidence of a heavy query. One cold read needs as much, and
/// a linear penalty would then delay the query on the very node that it waits for.
const UNPENALIZED_ANALYST_SERVICE: Duration = Duration::from_millis(500);
/// A heavier one gets one part in this many of a node's time while lighter ones wait.
const ANALYST_PENALTY_FACTOR: u32 = 4;
/// A dashboard query of this service can still end in time, and admission limits how many there are.
const UNPENALIZED_DASHBOARD_SERVICE: Duration = Duration::from_millis(1250);
/// A few heavier ones must not take a node's time from the queries that can still be in time.
const DASHBOARD_PENALTY_FACTOR: u32 = 16;

impl Priority {
    /// Returns the query's position within its class: the least runs first. `service` is the compute
    /// time that it has received on this node, divided by the node's thread count.
    ///
    /// A short query thus overtakes a heavy one, but not for ever.
    pub fn compute_rank(self, service: Duration) -> u64 {
        let penalty = match self.class {
            WorkloadClass::Analyst => {
                ANALYST_PENALTY_FACTOR * service.saturating_sub(UNPENALIZED_ANALYST_SERVICE)
            }
            WorkloadClass::Dashboard => {
                let logarithm = (service.as_secs_f64() / LIGHT_SERVICE_SECONDS).max(1.0).ln();
                Duration::from_secs_f64(LOGARITHMIC_PENALTY_SECONDS * logarithm)
                    + DASHBOARD_PENALTY_FACTOR
                        * service.saturating_sub(UNPENALIZED_DASHBOARD_SERVICE)
            }
        };
        self.accepted_at_micros.saturating_add(penalty.as_micros() as u64)
    }
}

/// A batch of tasks of one stage, to be run in one pipeline with one output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    /// The query.
    pub query_id: QueryId,
    /// The key under which the node stores the output.
    pub attempt_id: AttemptId,
    /// The query's priority.
    pub priority: Priority,
    /// The query's user.
    pub user: UserKey,
    /// The stage.
    pub stage: StageIndex,
    /// The stage's [`fragment`](crate::Stage::fragment).
    pub fragment: Bytes,
    /// Equal for two assignments of a stage only if their broadcast inputs hold the same rows.
    pub fingerprint: Fingerprint,
    /// The tasks, in ascending order. In a stage of buckets these are the bucket indexes.
    pub tasks: Vec<TaskIndex>,
    /// The [`descriptor`](crate::ScanTask::descriptor) of each task. Empty in a stage of buckets.
    pub descriptors: Vec<Bytes>,
    /// One entry for each of [`Stage::list_data_inputs`](crate::Stage::list_data_inputs), in order.
    pub inputs: Vec<InputOutputs>,
}

/// The outputs of one producer stage that a batch reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputOutputs {
    /// The producer.
    pub stage: StageIndex,
    /// Which buckets to read.
    pub mode: InputMode,
    /// The winning outputs, less those that have no rows for this batch.
    pub outputs: Vec<OutputLocation>,
    /// The size of the rows that this batch reads from them.
    pub size_bytes: u64,
}

/// Where an output can be fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputLocation {
    /// The node that stores the output.
    pub holder: NodeId,
    /// The attempt that produced it.
    pub attempt_id: AttemptId,
}

/// The size and cost of a finished attempt's output.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputSummary {
    /// The size in bytes of each bucket. It is zero if and only if the bucket has no rows.
    pub bucket_bytes: Vec<u64>,
    /// The number of rows in all buckets.
    pub row_count: u64,
    /// Set for most outputs of a nondeterministic stage. Two sets of outputs whose digests have the
    /// same wrapping sum hold the same rows in the same buckets.
    pub digest: Option<u64>,
    /// The time that the attempt occupied a compute thread.
    pub compute_time: Duration,
    /// The time for which it loaded its input before it began to compute.
    pub input_time: Duration,
    /// Set if the consumer reads any this many rows of the stage, as for `LIMIT` without an order.
    /// Once the winning outputs have that many, the other tasks need not run.
    pub row_limit: Option<u64>,
    /// The bytes that the attempt wrote to disk for its output and its joins.
    pub spilled_bytes: u64,
    /// The most memory that the query has held on the attempt's node so far.
    pub peak_memory_bytes: u64,
    /// What the scans of its tasks read.
    pub reads: crate::ReadCounts,
    /// The number of keys whose rows the stage divides among buckets. All attempts agree on it.
    pub hot_key_count: u32,
    /// The number of this attempt's rows that have such a key.
    pub hot_row_count: u64,
}

/// Why an attempt produced no output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptError {
    /// These inputs could not be fetched: their holder did not answer, or no longer stores them.
    InputsLost(Vec<OutputLocation>),
    /// The fragment or a table read failed.
    Failed(Error),
}

impl From<Error> for AttemptError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}
