//! Splits a physical plan into stages and tasks.
//!
//! The input is DataFusion's optimised plan for one partition. It passes through three steps:
//!
//! 1. `normalize` makes it one single-partition pipeline that spawns no task.
//! 2. `split` decides where each operator runs and cuts the plan at the exchanges.
//! 3. `fragment` encodes each piece for the ledger and the workers.

mod analysis;
mod codec;
mod fragment;
mod hash;
mod nesting;
mod normalize;
mod operators;
mod ordering;
mod split;
mod stages;

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::physical_plan::ExecutionPlan;
use shoal_core::{QueryGraph, Result, TestSwitch};
use shoal_sql::convert_error;

pub use fragment::{BucketRule, Fragment, TaskDescriptor, decode_schema};
pub use hash::assign_buckets;
pub use operators::{
    BatchStream, ExchangeExec, OperatorExec, RowSource, StreamOperator, cast_batch,
};
pub use ordering::has_order;
pub use stages::StagedPlan;

/// A shared plan node.
pub type PlanRef = Arc<dyn ExecutionPlan>;

/// The cluster's size and the limits that select a join strategy.
#[derive(Clone, Debug)]
pub struct SplitOptions {
    /// The number of nodes.
    pub node_count: usize,
    /// The number of compute threads of all nodes together.
    pub thread_count: usize,
    /// The largest estimated size of a hash join's input that is sent to every node.
    pub broadcast_limit_bytes: u64,
    /// The most table bytes that every node reads for itself to build a join's hash table.
    pub embedded_scan_limit_bytes: u64,
}

impl Default for SplitOptions {
    fn default() -> Self {
        let limit_bytes = |bytes| if TestSwitch::ShuffleJoins.is_enabled() { 0 } else { bytes };
        Self {
            node_count: 1,
            thread_count: 1,
            broadcast_limit_bytes: limit_bytes(64 << 20),
            embedded_scan_limit_bytes: limit_bytes(16 << 20),
        }
    }
}

/// Splits `plan` into stages, which can be displayed or encoded.
pub fn plan_stages(plan: PlanRef, options: &SplitOptions) -> Result<StagedPlan> {
    normalize::normalize_plan(plan)
        .and_then(|plan| split::split_into_stages(&plan, options))
        .map_err(convert_error)
}

/// Splits `plan` into stages and encodes them. `result_schema` has the client's column names.
pub fn split_plan(
    plan: PlanRef,
    result_schema: &Schema,
    options: &SplitOptions,
) -> Result<QueryGraph> {
    plan_stages(plan, options)?.encode_graph(result_schema)
}

/// What an attempt's operators did about skew. They find it as an extension of the `SessionConfig`.
#[derive(Debug, Default)]
pub struct HotKeyCounters {
    /// See [`shoal_core::OutputSummary::hot_key_count`].
    pub key_count: std::sync::atomic::AtomicU32,
    /// See [`shoal_core::OutputSummary::hot_row_count`].
    pub row_count: std::sync::atomic::AtomicU64,
}
