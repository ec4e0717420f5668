//! Recognises the refreshes of one query, plans their incremental runs, and turns an answer into a graph.

use std::hash::Hash;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::sorts::sort::SortExec;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shoal_core::{QueryGraph, TestSwitch};
use shoal_sql::convert_error;
use xxhash_rust::xxh3::Xxh3Default;

use crate::analysis::{has_volatile_expression, list_operators, list_scans};
use crate::hidden_rows::estimate_scan_rows;
use crate::ordering::{rebuild_plan, sort_plan};
use crate::split::list_window_functions;
use crate::stages::{PlannedStage, PlannedTasks};
use crate::{
    Fragment, JoinChoice, JoinIndexes, PlanRef, SkewHandling, SplitOptions, StagedPlan,
    list_columns,
};

/// A query that reads fewer rows costs little more than its planning.
const MIN_SCANNED_ROW_COUNT: u64 = 64 << 10;

/// What the refreshes of a query have in common. It decides only where they run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recurrence {
    /// It does not depend on the snapshots or on the bounds of time ranges.
    pub key: u128,
    /// Those bounds in ascending order, in units by which they move at most once between refreshes.
    time_bounds: Vec<i64>,
}

impl Recurrence {
    /// Returns whether `other`, which has the same key, may be the next refresh.
    pub fn is_near(&self, other: &Self) -> bool {
        let is_near =
            |bound: &i64, others: &[i64]| others.iter().any(|it| it.abs_diff(*bound) <= 1);
        self.time_bounds.iter().all(|bound| is_near(bound, &other.time_bounds))
            && other.time_bounds.iter().all(|bound| is_near(bound, &self.time_bounds))
    }
}

/// Returns `None` if no run of the unsplit `plan` could reuse the state of another. `sql` is the text
/// of the query, and `settings` are those of its session.
pub fn describe_recurrence(plan: &PlanRef, sql: &str, settings: impl Hash) -> Option<Recurrence> {
    let row_counts = list_scans(plan).map(estimate_scan_rows);
    let is_large = row_counts.fold(0, u64::saturating_add) >= MIN_SCANNED_ROW_COUNT;
    if !is_large && !TestSwitch::ForceIncremental.is_enabled()
        || list_operators(plan).any(has_volatile_expression)
    {
        return None;
    }
    let mut time_bounds = Vec::new();
    let scan_hashes = list_scans(plan).map(|scan| scan.hash_fixed_conditions(&mut time_bounds));
    let mut hasher = Xxh3Default::new();
    // The other literals of filters are among the scans' conditions.
    let text = Vec::from_iter(sql.bytes().filter(|byte| byte.is_ascii_alphabetic()));
    (text, settings, Vec::from_iter(scan_hashes.sorted())).hash(&mut hasher);
    let time_bounds = time_bounds.into_iter().sorted().dedup().collect();
    Some(Recurrence { key: hasher.digest128(), time_bounds })
}

impl SplitOptions {
    /// Returns the options for a graph that one node evaluates incrementally. It needs no remedy for
    /// skew, and each of its stages should depend on few rows for each changed one.
    pub fn for_incremental_run(&self) -> Self {
        Self {
            is_incremental: true,
            skew_handling: SkewHandling::Off,
            min_sampled_bytes: u64::MAX,
            join_choice: JoinChoice::Estimated,
            join_indexes: JoinIndexes::Forced,
            is_fragment_cache_enabled: false,
            ..self.clone()
        }
    }
}

/// Makes each window above a sort deterministic, by sorting by all columns. Its output for the rows of
/// a key can then be computed again, in order to subtract it.
pub(crate) fn break_window_ties(mut plan: StagedPlan) -> Result<StagedPlan> {
    let extend_sort = |operator: PlanRef| {
        let sort =
            list_window_functions(&operator).and_then(|_| operator.children()[0].downcast_ref());
        let is_flat = |sort: &&SortExec| {
            sort.input().schema().fields().iter().all(|it| !it.data_type().is_nested())
        };
        let Some(sort) = sort.filter(is_flat) else { return Ok(Transformed::no(operator)) };
        let columns = list_columns(&sort.input().schema()).into_iter();
        let keys = sort.expr().iter().cloned().chain(columns.map(PhysicalSortExpr::new_default));
        let sorted = sort_plan(Arc::clone(sort.input()), keys, sort.fetch());
        rebuild_plan(&operator, vec![sorted]).map(Transformed::yes)
    };
    for PlannedStage { fragment, .. } in &mut plan.stages {
        fragment.plan = Arc::clone(&fragment.plan).transform_up(extend_sort).data()?;
    }
    Ok(plan)
}

/// Returns a graph whose result is `rows`, in their order. `result_schema` has the client's names.
pub fn encode_constant_graph(
    rows: RecordBatch,
    result_schema: &Schema,
) -> shoal_core::Result<QueryGraph> {
    let plan = MemorySourceConfig::try_new_exec(&[vec![rows.clone()]], rows.schema(), None);
    let fragment = Fragment::new(plan.map_err(convert_error)?);
    let stages = vec![PlannedStage { fragment, tasks: PlannedTasks::Buckets(1) }];
    StagedPlan { stages, results: [(0, Vec::new())].into() }.encode_graph(result_schema)
}
