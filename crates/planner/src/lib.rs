//! Splits a physical plan into stages and tasks.
//!
//! The input is DataFusion's optimised plan for one partition. It passes through three steps:
//!
//! 1. `normalize` makes it one single-partition pipeline that spawns no task.
//! 2. `split` decides where each operator runs and cuts the plan at the exchanges.
//! 3. `fragment` encodes each piece for the ledger and the workers.

mod analysis;
mod cache_key;
mod claims;
mod codec;
mod digest;
mod estimates;
mod fragment;
mod hash;
mod hidden_rows;
mod nesting;
mod normalize;
mod operators;
mod ordering;
mod recurrence;
mod reuse;
mod scan_size;
mod shape;
mod skew;
mod split;
mod stages;
mod template;
mod time_bounds;

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::JoinSide;
use datafusion::physical_plan::ExecutionPlan;
use shoal_core::{QueryGraph, Result, TestSwitch};
use shoal_sql::convert_error;

pub use analysis::{is_deterministic, is_reducing};
pub use cache_key::hash_fragment;
pub use claims::add_claim_checks;
pub use codec::decode_template;
pub use digest::compute_digest;
pub use fragment::{BucketRule, Fragment, TaskDescriptor, TaskReuse, decode_schema};
pub use hash::{assign_buckets, hash_rows};
pub use operators::write::{WriteOperator, WritePhase, WriteRunner};
pub use operators::{
    BatchStream, Exchange, OperatorExec, RowSource, StreamOperator, cast_batch, compact_batch,
    compact_column, compile_vector_step, get_first_rows_input, is_full_sort, map_columns,
    measure_batch, measure_column, replace_full_sort, specialize_operators,
};
pub use ordering::{has_order, hide_untrusted_claims};
pub use recurrence::{Recurrence, describe_recurrence, encode_constant_graph};
pub use reuse::{CacheableScan, IndexedResults, ReusedResults};
pub use scan_size::check_scan_size;
pub use skew::{HotKeyCounters, Percentile, SelectPercentiles};
pub use split::{
    JoinedInput, JoinedTable, OrderStatistic, PercentileReaders, ScanFilter, WindowReach,
    create_aggregate, create_single_phase, get_builtin, list_columns, list_joined_inputs,
    separate_joined_tables, trace_leaf_column, trace_scan_column,
};
pub use stages::StagedPlan;
pub use time_bounds::{TimeBound, replace_time_bounds};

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
    /// The same for a filtered table that would otherwise be shuffled.
    pub replicated_scan_limit_bytes: u64,
    /// The smallest estimated input of a shuffle that is sampled. One task handles less in about
    /// the time that the sample would take.
    pub min_sampled_bytes: u64,
    /// The most estimated values of a percentile or a `DISTINCT` aggregate whose groups are not divided.
    pub max_undivided_value_count: u64,
    /// Which shuffles divide their hot keys.
    pub skew_handling: SkewHandling,
    /// Whether joins are reordered, filtered and pre-aggregated wherever that is valid, for tests.
    pub forces_join_rewrites: bool,
    /// What decides whether a join is broadcast, and which of its inputs.
    pub join_choice: JoinChoice,
    /// Which joins use a join index.
    pub join_indexes: JoinIndexes,
    /// Whether a join of the plan may drop rows or values that a policy hides. Only a
    /// [plain](shoal_functions::fallibility::is_plain_expr) expression may then move below a join.
    pub has_policy_joins: bool,
    /// Whether workers may cache and reuse partial results.
    pub is_fragment_cache_enabled: bool,
    /// See [`Self::for_incremental_run`].
    pub is_incremental: bool,
}

/// Which shuffles divide their hot keys among buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SkewHandling {
    /// None. It saves the sample where no key is hot, and is the control in journal/skew.md.
    Off,
    /// Those with a large estimated input. A sample then decides which keys are hot.
    Adaptive,
    /// All, and every sampled key counts as hot. It is slow, and lets small tests cover every path.
    Forced,
}

/// Which joins use a join index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinIndexes {
    /// None. It is the control in journal/join-indexes.md.
    Off,
    /// Those of two large tables whose files are clustered by the key.
    Adaptive,
    /// All that can, so that small tests cover them.
    Forced,
}

/// What decides the strategy of a join.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum JoinChoice {
    /// Estimates alone. It saves a sample where they are right, and is the control in
    /// journal/join-planning.md.
    Estimated,
    /// Row counts at run time, where the inputs are large and an estimate could mislead.
    Measured,
    /// Row counts at run time, with a limit of a few rows. It lets small tests run every alternative.
    Forced,
    /// This input is broadcast whatever its size. It is a control of `shoal_panels --best-plan`.
    Broadcast(JoinSide),
}

impl Default for SplitOptions {
    fn default() -> Self {
        let switches = [
            (TestSwitch::MeasureJoins, JoinChoice::Forced),
            (TestSwitch::EstimateJoins, JoinChoice::Estimated),
            (TestSwitch::BroadcastLeft, JoinChoice::Broadcast(JoinSide::Left)),
            (TestSwitch::BroadcastRight, JoinChoice::Broadcast(JoinSide::Right)),
        ];
        let switch = switches.into_iter().find(|(switch, _)| switch.is_enabled());
        let join_choice = switch.map_or(JoinChoice::Measured, |(_, choice)| choice);
        let limit_scan_bytes = |bytes| if join_choice == JoinChoice::Forced { 0 } else { bytes };
        let limit_bytes = |bytes| if TestSwitch::ShuffleJoins.is_enabled() { 0 } else { bytes };
        let join_indexes = if TestSwitch::ForceJoinIndexes.is_enabled() {
            JoinIndexes::Forced
        } else if [
            TestSwitch::NoJoinIndexes,
            TestSwitch::ShuffleJoins,
            TestSwitch::NoFusion,
            TestSwitch::NoCaches,
        ]
        .into_iter()
        .any(TestSwitch::is_enabled)
            || matches!(join_choice, JoinChoice::Broadcast(_))
        {
            JoinIndexes::Off
        } else {
            JoinIndexes::Adaptive
        };
        Self {
            join_indexes,
            has_policy_joins: false,
            is_fragment_cache_enabled: true,
            is_incremental: false,
            forces_join_rewrites: TestSwitch::ForceJoinRewrites.is_enabled(),
            node_count: 1,
            thread_count: 1,
            broadcast_limit_bytes: limit_bytes(64 << 20),
            embedded_scan_limit_bytes: limit_bytes(limit_scan_bytes(16 << 20)),
            replicated_scan_limit_bytes: limit_bytes(limit_scan_bytes(3 << 29)),
            join_choice,
            min_sampled_bytes: 16 << 20,
            max_undivided_value_count: 20_000_000,
            skew_handling: if TestSwitch::ForceSkew.is_enabled() {
                SkewHandling::Forced
            } else {
                SkewHandling::Adaptive
            },
        }
    }
}

/// Splits `plan` into stages, which can be displayed or encoded.
pub fn plan_stages(plan: PlanRef, options: &SplitOptions) -> Result<StagedPlan> {
    normalize::normalize_plan(plan)
        .and_then(|plan| hidden_rows::split_with_placeholders(plan, options))
        .and_then(|plan| {
            if options.is_incremental {
                recurrence::break_window_ties(plan).map(split::add_broadcast_keys)
            } else if options.is_fragment_cache_enabled {
                cache_key::add_cache_keys(plan)
            } else {
                Ok(plan)
            }
        })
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
