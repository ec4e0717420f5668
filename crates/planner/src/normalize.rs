//! Rewrites a plan into one single-partition pipeline that spawns no task.
//!
//! Even a plan for one target partition has several above a union, and operators that merge them
//! on the tokio runtime, outside the compute pool.

use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::buffer::BufferExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::memory::LazyMemoryExec;
use datafusion::physical_plan::projection::{ProjectionExec, ProjectionExpr};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::union::{InterleaveExec, UnionExec};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use shoal_scan::TableScanExec;

use crate::PlanRef;
use crate::nesting::run_with_stack;
use crate::operators::{Concat, OperatorExec};
use crate::ordering::{has_order, is_explicitly_sorted, rebuild_plan, sort_plan, strip_sort};
use crate::split::{extract_null_safe_keys, pull_up_limit, remove_null_awareness};

/// Returns an equivalent plan in which every operator has one partition.
pub(crate) fn normalize_plan(plan: PlanRef) -> Result<PlanRef> {
    run_with_stack(|| {
        let plan = normalize_operator(plan).and_then(pull_up_limit)?;
        remove_null_awareness(plan).and_then(extract_null_safe_keys)
    })
}

fn normalize_operator(plan: PlanRef) -> Result<PlanRef> {
    if plan.children().is_empty() {
        return normalize_leaf(plan);
    }
    let mut children =
        plan.children().into_iter().cloned().map(normalize_plan).collect::<Result<Vec<_>>>()?;
    if plan.is::<HashJoinExec>() {
        // A join that keeps the order of a window's sort would run in one task.
        for child in children.iter_mut().filter(|it| has_order(it) && !is_explicitly_sorted(it)) {
            *child = OperatorExec::create_plan(Concat, vec![Arc::clone(child)], child.schema());
        }
    }
    let is_partitioned = plan.output_partitioning().partition_count() > 1;
    // The first rows of each sorted partition are not the first rows of their concatenation. Such
    // a limit only saves work: the merge above it applies the limit that the query states.
    let fetch = plan.fetch().filter(|_| !(is_partitioned && has_order(&plan)));

    if plan.is::<UnionExec>() || plan.is::<InterleaveExec>() {
        Ok(OperatorExec::create_plan(Concat, children, plan.schema()))
    } else if let Some(merge) = plan.downcast_ref::<SortPreservingMergeExec>() {
        merge_partitions(children.remove(0), merge.expr(), fetch)
    } else if let Some(sort) = plan.downcast_ref::<SortExec>() {
        Ok(sort_plan(children.remove(0), sort.expr().clone(), sort.fetch()))
    } else if is_pass_through(&plan) {
        Ok(limit_plan(children.remove(0), fetch))
    } else if fetch != plan.fetch() {
        rebuild_plan(&plan, children)?
            .with_fetch(None)
            .ok_or_else(|| internal_datafusion_err!("{} cannot drop its limit", plan.name()))
    } else if let Some(join) = plan.downcast_ref::<HashJoinExec>()
        && join.mode != PartitionMode::CollectLeft
    {
        let builder = join.builder().with_partition_mode(PartitionMode::CollectLeft);
        builder.with_new_children(children)?.recompute_properties().build_exec()
    } else {
        rebuild_plan(&plan, children)
    }
}

/// Returns whether the operator, apart from its limit, does nothing to a single partition.
fn is_pass_through(plan: &PlanRef) -> bool {
    plan.is::<CooperativeExec>()
        || plan.is::<CoalescePartitionsExec>()
        || plan.is::<RepartitionExec>()
        || plan.is::<BufferExec>()
        || plan.is::<LocalLimitExec>()
}

fn limit_plan(plan: PlanRef, fetch: Option<usize>) -> PlanRef {
    if fetch.is_some() { Arc::new(GlobalLimitExec::new(plan, 0, fetch)) } else { plan }
}

fn merge_partitions(
    input: PlanRef,
    ordering: &LexOrdering,
    fetch: Option<usize>,
) -> Result<PlanRef> {
    Ok(if input.equivalence_properties().ordering_satisfy(ordering.clone())? {
        limit_plan(input, fetch)
    } else {
        sort_plan(strip_sort(&input), ordering.clone(), fetch)
    })
}

fn normalize_leaf(plan: PlanRef) -> Result<PlanRef> {
    if let Some(series) = plan.downcast_ref::<LazyMemoryExec>() {
        return normalize_series(series);
    }
    // In a fragment, a scan without splits stands for the splits of the tasks.
    let is_empty = plan.is::<EmptyExec>()
        || plan.downcast_ref::<TableScanExec>().is_some_and(|scan| scan.get_splits().is_empty());
    Ok(if is_empty { Arc::new(EmptyExec::new(plan.schema())) } else { plan })
}

/// Moves the projection and the ordering of `generate_series` to operators above it, because
/// datafusion-proto drops both.
fn normalize_series(series: &LazyMemoryExec) -> Result<PlanRef> {
    let generators = series.generators().clone();
    let first_batch = generators[0].read().reset_state().write().generate_next_batch()?;
    let Some(first_batch) = first_batch else {
        return Ok(Arc::new(EmptyExec::new(series.schema())));
    };
    let values: PlanRef = Arc::new(LazyMemoryExec::try_new(first_batch.schema(), generators)?);
    Ok(if series.schema().fields().is_empty() {
        Arc::new(ProjectionExec::try_new(Vec::<ProjectionExpr>::new(), values)?)
    } else {
        let ordering = series.properties().output_ordering().cloned();
        OperatorExec::create_sorted_plan(Concat, vec![values], series.schema(), ordering)
    })
}
