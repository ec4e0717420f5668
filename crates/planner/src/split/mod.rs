//! Decides where each operator runs, and cuts the plan into stages.
//!
//! The walk passes down whether the order of a subplan's rows matters (`is_ordered`), and returns
//! the subplan with its [`Distribution`]. If the order matters and the subplan has several tasks,
//! the original operator's `output_ordering` describes that order completely, so that a sort above
//! the next exchange restores it.
//!
//! Only the operators in [`Splitter::split_operator`] are spread over tasks. Any other runs in one task.

mod alternatives;
mod asof_join;
mod broadcast;
mod columns;
mod distinct;
mod distinct_lists;
mod distribution;
mod eager_aggregation;
mod exchange;
mod filtered_scan;
mod gathered_groups;
mod grouping;
mod indexed_join;
mod join;
mod join_order;
mod joined_inputs;
mod joined_tables;
mod key_filter;
mod key_pruning;
mod key_ranges;
mod null_aware_join;
mod null_safe_keys;
mod percentile;
mod percentile_readers;
mod rows;
mod sampling;
mod scan_filters;
mod self_joins;
mod semi_join_reduction;
mod shared_stages;
mod skewed_join;
mod sorted_result;
mod speculative_sort;
mod top_per_key;
mod top_rows;
mod union_aggregation;
mod window;
mod window_reach;
mod window_totals;
mod write;

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::{JoinSide, Result, internal_datafusion_err};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::AsOfJoinExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::materialized_cte::{MaterializedCteExec, MaterializedCteScanExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::work_table::WorkTableExec;
use shoal_core::InputMode;
use shoal_scan::TableScanExec;

use self::alternatives::Assumptions;
pub(crate) use self::alternatives::split_into_stages;
pub use self::columns::create_aggregate;
pub use self::columns::list_columns;
pub(crate) use self::columns::{list_output_expressions, reindex_columns};
pub use self::distinct::create_single_phase;
use self::distribution::{Distribution, trace_column};
use self::grouping::get_window_keys;
pub(crate) use self::join::{Join, SIDES};
pub(crate) use self::joined_inputs::add_broadcast_keys;
pub use self::joined_inputs::{JoinedInput, list_joined_inputs};
pub use self::joined_tables::{
    JoinedTable, separate_joined_tables, trace_leaf_column, trace_scan_column,
};
pub(crate) use self::null_aware_join::remove_null_awareness;
pub(crate) use self::null_safe_keys::extract_null_safe_keys;
pub(crate) use self::percentile_readers::pull_up_limit;
pub use self::percentile_readers::{OrderStatistic, PercentileReaders};
pub use self::scan_filters::ScanFilter;
use self::top_per_key::RankLimit;
use self::top_rows::select_top_rows;
pub use self::window::get_builtin;
pub(crate) use self::window::{WindowFunction, list_uniform_functions, list_window_functions};
pub use self::window_reach::WindowReach;
use crate::analysis::{has_limit, list_operators};
use crate::estimates::{Estimator, estimate_scanned_bytes};
use crate::nesting::run_with_stack;
use crate::operators::key_filter::KeyFilter;
use crate::operators::{Concat, OperatorExec};
use crate::ordering::{
    has_order, is_explicitly_sorted, rebuild_plan, requires_child_order, sort_plan,
};
use crate::stages::PlannedStage;
use crate::{PlanRef, SplitOptions, WriteOperator};

/// The scheduler runs small buckets together, so unneeded buckets cost little.
const MIN_BUCKET_COUNT: u64 = 16;
const MAX_BUCKET_COUNT: u64 = 1024;
/// The scanned bytes for each bucket above which the smallest nodes spill hash tables and sorts.
const MAX_BUCKET_BYTES: u64 = 16 << 20;

/// All shuffles of a query have the same bucket count, so that any two can be joined. It follows the
/// query's size and not the cluster's, since each bucket is a task.
fn choose_bucket_count(scanned_bytes: u64) -> u32 {
    (scanned_bytes / MAX_BUCKET_BYTES).clamp(MIN_BUCKET_COUNT, MAX_BUCKET_COUNT) as u32
}

/// The part of a stage that has been planned so far.
#[derive(Clone)]
struct Subplan {
    plan: PlanRef,
    distribution: Distribution,
}

impl Subplan {
    fn in_single_task(plan: PlanRef) -> Self {
        Self { plan, distribution: Distribution::Single }
    }

    fn is_single(&self) -> bool {
        matches!(self.distribution, Distribution::Single)
    }

    /// Runs the unary `operator` above this subplan, in the same tasks.
    fn append(self, operator: &PlanRef) -> Result<Self> {
        Ok(Self {
            plan: rebuild_plan(operator, vec![self.plan])?,
            distribution: self.distribution.map_columns(|column| trace_column(operator, column)),
        })
    }
}

/// A `MATERIALIZED` common table expression. It becomes a stage when it is first read.
enum MaterializedCte {
    Unread { body: PlanRef },
    Staged { exchange: PlanRef, is_single: bool },
}

struct Splitter<'a> {
    options: &'a SplitOptions,
    bucket_count: u32,
    estimator: Estimator,
    /// The joins whose order is settled.
    ordered_joins: Vec<PlanRef>,
    indexed_sides: indexed_join::IndexedSides,
    recurring_joins: &'a indexed_join::RecurringJoins,
    /// Joins with a side to broadcast if [`Self::is_medium_input`], as in the probe side of an index.
    medium_joins: Vec<(PlanRef, JoinSide)>,
    materialized_ctes: HashMap<u64, MaterializedCte>,
    rank_limits: Vec<RankLimit>,
    assumptions: Assumptions,
    /// The inputs of joins that have been split, each with the result.
    split_inputs: Vec<(PlanRef, Subplan)>,
    /// The subplans by whose keys an added semi join filters another.
    key_sources: Vec<PlanRef>,
    stages: Vec<PlannedStage>,
}

impl<'a> Splitter<'a> {
    fn new(
        plan: &PlanRef,
        options: &'a SplitOptions,
        assumptions: Assumptions,
        recurring_joins: &'a indexed_join::RecurringJoins,
    ) -> Self {
        Self {
            options,
            bucket_count: choose_bucket_count(estimate_scanned_bytes(plan)),
            estimator: Estimator::new(plan),
            ordered_joins: Vec::new(),
            indexed_sides: Default::default(),
            recurring_joins,
            medium_joins: Vec::new(),
            materialized_ctes: HashMap::new(),
            rank_limits: Vec::new(),
            assumptions,
            split_inputs: Vec::new(),
            key_sources: Vec::new(),
            stages: Vec::new(),
        }
    }

    fn add_all_stages(&mut self, plan: &PlanRef) -> Result<()> {
        if has_order(plan) {
            let root = self.split_and_gather(plan, true)?;
            self.add_ordered_result(root, self.is_large_result(plan))
        } else {
            let root = self.split(plan, false)?;
            self.add_stage(root, Vec::new(), 1);
            Ok(())
        }
    }

    fn split(&mut self, plan: &PlanRef, is_ordered: bool) -> Result<Subplan> {
        run_with_stack(|| self.split_operator(plan, is_ordered))
    }

    fn split_operator(&mut self, plan: &PlanRef, is_ordered: bool) -> Result<Subplan> {
        if let Some(scan) = plan.downcast_ref::<TableScanExec>() {
            let distribution = Distribution::Scan(vec![Arc::clone(plan)]);
            Ok(Subplan { plan: Arc::new(scan.with_splits(Vec::new())), distribution })
        } else if let Some(operator) = OperatorExec::<WriteOperator>::find_operator(plan) {
            self.split_write(operator, plan)
        } else if let Some(cte) = plan.downcast_ref::<MaterializedCteExec>() {
            let body = Arc::clone(cte.body());
            self.materialized_ctes.insert(cte.buffer().id(), MaterializedCte::Unread { body });
            self.split(plan.children()[1], is_ordered)
        } else if let Some(scan) = plan.downcast_ref::<MaterializedCteScanExec>() {
            self.read_materialized_cte(scan)
        } else if list_operators(plan).any(|operator| operator.is::<WorkTableExec>()) {
            // The loop of a recursive query cannot contain an exchange.
            self.split_into_single_task(plan, is_ordered)
        } else if let Some(sort) = plan.downcast_ref::<SortExec>() {
            self.split_sort(sort, is_ordered)
        } else if has_limit(plan) && has_order(plan) {
            self.split_into_single_task(plan, is_ordered)
        } else if let Some(limit) = plan.downcast_ref::<GlobalLimitExec>() {
            self.split_limit(plan, limit)
        } else if plan.is::<FilterExec>() || plan.is::<ProjectionExec>() || plan.is::<UnnestExec>()
        {
            let output = self.split_row_operator(plan, is_ordered, None)?;
            Ok(self.apply_global_limit(output, plan.fetch()))
        } else if plan.is::<OperatorExec<KeyFilter>>() {
            self.split_key_filter(plan)
        } else if let Some(join) = Join::from_plan(plan) {
            let output = self.split_join(&join, is_ordered)?;
            Ok(self.apply_global_limit(output, plan.fetch()))
        } else if plan.is::<AsOfJoinExec>() {
            self.split_asof_join(plan, is_ordered)
        } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
            self.split_aggregate(plan, aggregate, is_ordered)
        } else if let Some(keys) = get_window_keys(plan) {
            self.split_window(plan, keys, is_ordered)
        } else if plan.is::<OperatorExec<Concat>>() {
            self.split_union(plan)
        } else {
            self.split_into_single_task(plan, is_ordered)
        }
    }

    /// Gathers all inputs of `plan`. This is correct for any operator.
    fn split_into_single_task(&mut self, plan: &PlanRef, is_ordered: bool) -> Result<Subplan> {
        let children = (plan.children().into_iter().enumerate())
            .map(|(index, child)| {
                self.split_and_gather(child, requires_child_order(plan, index, is_ordered))
            })
            .collect::<Result<_>>()?;
        Ok(Subplan::in_single_task(rebuild_plan(plan, children)?))
    }

    /// Returns a plan that produces all rows of `plan` in one task.
    fn split_and_gather(&mut self, plan: &PlanRef, is_ordered: bool) -> Result<PlanRef> {
        let subplan = self.split(plan, is_ordered)?;
        Ok(if is_ordered { self.gather_in_order(subplan, plan) } else { self.gather_rows(subplan) })
    }

    fn split_sort(&mut self, sort: &SortExec, is_ordered: bool) -> Result<Subplan> {
        if let Some(first_rows) = self.split_speculative_sort(sort)? {
            return Ok(first_rows);
        }
        let mut input = self.split(sort.input(), false)?;
        if sort.fetch().is_none() && !is_ordered {
            return Ok(input);
        }
        if sort.fetch().is_some() && !input.is_single() {
            input.plan = select_top_rows(&input, sort)?;
        }
        let sorted = sort_plan(self.gather_rows(input), sort.expr().clone(), sort.fetch());
        Ok(Subplan::in_single_task(sorted))
    }

    fn split_limit(&mut self, plan: &PlanRef, limit: &GlobalLimitExec) -> Result<Subplan> {
        let mut input = self.split(limit.input(), false)?;
        if let Some(fetch) = limit.fetch()
            && !input.is_single()
        {
            let row_count = fetch.saturating_add(limit.skip());
            input.plan = Arc::new(LocalLimitExec::new(input.plan, row_count));
            input = Subplan::in_single_task(self.gather_limited(input, row_count));
        }
        Subplan::in_single_task(self.gather_rows(input)).append(plan)
    }

    /// Repeats in one task a limit that an operator has applied in each of several.
    fn apply_global_limit(&mut self, input: Subplan, fetch: Option<usize>) -> Subplan {
        let Some(row_limit) = fetch.filter(|_| !input.is_single()) else { return input };
        let rows = self.gather_limited(input, row_limit);
        Subplan::in_single_task(Arc::new(GlobalLimitExec::new(rows, 0, fetch)))
    }

    /// Branches of one kind share their tasks. Otherwise all of them are spread over the buckets,
    /// because a branch that belongs to no task would run once in every batch.
    fn split_union(&mut self, plan: &PlanRef) -> Result<Subplan> {
        if let [branch] = plan.children()[..] {
            return self.split(branch, false)?.append(plan);
        }
        let branches = (plan.children().into_iter())
            .map(|child| self.split(child, false))
            .collect::<Result<Vec<_>>>()?;
        let is_single = branches.iter().all(Subplan::is_single);
        let is_scan =
            branches.iter().all(|branch| matches!(branch.distribution, Distribution::Scan(_)));
        let mut scans = Vec::new();
        let mut children = Vec::new();
        for branch in branches {
            children.push(match branch.distribution {
                Distribution::Scan(branch_scans) if is_scan => {
                    scans.extend(branch_scans);
                    branch.plan
                }
                Distribution::Single if is_single => branch.plan,
                Distribution::Buckets(_) | Distribution::Routed { .. } => branch.plan,
                Distribution::Single | Distribution::Scan(_) => self.spread_rows(branch),
            });
        }
        let distribution = match (is_single, is_scan) {
            (true, _) => Distribution::Single,
            (_, true) => Distribution::Scan(scans),
            _ => Distribution::Buckets(Vec::new()),
        };
        Ok(Subplan { plan: rebuild_plan(plan, children)?, distribution })
    }

    /// The rows of a body that runs in several tasks stay divided, so that their readers do too.
    fn read_materialized_cte(&mut self, scan: &MaterializedCteScanExec) -> Result<Subplan> {
        let id = scan.id();
        let cte = (self.materialized_ctes.remove(&id))
            .ok_or_else(|| internal_datafusion_err!("materialized CTE {id} is not defined"))?;
        let (exchange, is_single) = match cte {
            MaterializedCte::Staged { exchange, is_single } => (exchange, is_single),
            MaterializedCte::Unread { body } => {
                match self.split(&body, is_explicitly_sorted(&body))? {
                    rows if rows.is_single() => {
                        (self.add_exchange(rows, Vec::new(), 1, InputMode::Partitioned), true)
                    }
                    rows => (self.spread_rows(rows), false),
                }
            }
        };
        let staged = MaterializedCte::Staged { exchange: Arc::clone(&exchange), is_single };
        self.materialized_ctes.insert(id, staged);
        let plan = OperatorExec::create_plan(Concat, vec![exchange], scan.schema());
        let distribution =
            if is_single { Distribution::Single } else { Distribution::Buckets(Vec::new()) };
        Ok(Subplan { plan, distribution })
    }
}
