//! A decoded fragment that the attempts of one stage share on a node.
//!
//! The shared plan is a template. Each attempt executes a copy with its own leaves and its own
//! operator state. The exception is the build side of a broadcast hash join: copies of the join
//! keep the template's hash table, which the first attempt to need it builds. If that attempt is
//! cancelled, the next one continues the build.

use std::iter;
use std::sync::Arc;

use datafusion::common::{JoinType, Result};
use datafusion::execution::memory_pool::MemoryReservation;

use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::work_table::WorkTableExec;
use shoal_core::{InputMode, TestSwitch};
use shoal_fusion::BuildSide;
use shoal_planner::{
    Exchange, Fragment, OperatorExec, PlanRef, add_claim_checks, replace_full_sort,
};
use shoal_scan::TableScanExec;
use tokio::sync::OnceCell;

use crate::attempt::wakeups::WakeGroup;
use crate::operators::aggregate::HashAggregate;
use crate::operators::fused::FusedStage;
use crate::operators::fused_rows::RowStage;
use crate::operators::join::SpillingJoin;
use crate::operators::keyless_join::KeylessJoin;
use crate::operators::pacing::{BatchSizes, remove_pacing};
use crate::operators::recursive_union::NewRowFilter;
use crate::operators::shared_join::SharedBuilds;
use crate::operators::sorted_percentiles::{
    SortedCells, SortedPercentiles, find_distinct_aggregate, find_percentiles,
};
use crate::operators::vector_steps::VectorSteps;
use crate::window::PartitionedWindow;
use crate::window::feed::WindowFeed;
use crate::window::framed::FrameWindow;

/// A larger top-N is a full sort, because DataFusion's heap can neither spill nor be preempted.
const MAX_HEAP_ROW_COUNT: usize = 250_000;
/// The same in a query that has exhausted its memory, perhaps with a heap of wide rows.
const MAX_RETRIED_HEAP_ROW_COUNT: usize = 100;

/// Which attempts read the same rows from a leaf.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LeafScope {
    /// A broadcast input, an embedded scan or a constant.
    Stage,
    /// The splits or the buckets of the attempt's tasks.
    Attempt,
}

fn get_leaf_scope(leaf: &PlanRef) -> LeafScope {
    let is_per_attempt = if let Some(scan) = leaf.downcast_ref::<TableScanExec>() {
        scan.get_splits().is_empty()
    } else if let Some(exchange) = Exchange::from_plan(leaf) {
        exchange.get_input().mode == InputMode::Partitioned
    } else {
        leaf.is::<WorkTableExec>()
    };
    if is_per_attempt { LeafScope::Attempt } else { LeafScope::Stage }
}

/// Returns the leaves of `plan` that have `scope`, in pre-order.
pub(crate) fn list_leaves(plan: &PlanRef, scope: LeafScope) -> Vec<PlanRef> {
    match plan.children().as_slice() {
        [] if get_leaf_scope(plan) == scope => vec![Arc::clone(plan)],
        children => children.iter().flat_map(|child| list_leaves(child, scope)).collect(),
    }
}

pub(crate) struct PreparedStage {
    pub(crate) fragment: Fragment,
    pub(crate) template: OnceCell<Template>,
    /// The scan of the tasks, with the conditions that the small build sides of `template` imply.
    pub(crate) restricted_scan: OnceCell<TableScanExec>,
    pub(crate) attempts: WakeGroup,
}

/// A fragment's plan, with its leaves of [`LeafScope::Stage`] loaded.
pub(crate) struct Template {
    plan: PlanRef,
    pub(crate) leaves: Vec<PlanRef>,
    fused: Option<Arc<FusedStage>>,
    fused_rows: Option<Arc<RowStage>>,
    shared_builds: SharedBuilds,
    _broadcast_reservation: MemoryReservation,
}

impl Template {
    /// `leaves` are the loaded forms of the leaves of `plan` that have [`LeafScope::Stage`].
    pub(crate) fn new(
        plan: &PlanRef,
        leaves: Vec<PlanRef>,
        reservation: MemoryReservation,
        batch_sizes: &BatchSizes,
    ) -> Result<Self> {
        let plan =
            if TestSwitch::CheckClaims.is_enabled() { &add_claim_checks(plan)? } else { plan };
        let paced = batch_sizes.pace_plan(plan)?;
        let loaded = copy_plan(&paced, LeafScope::Stage, None, &mut leaves.iter().cloned())?;
        let shared_builds = SharedBuilds::default();
        let (fused, fused_rows) = match copy_fusible_builds(&loaded, &shared_builds)? {
            Some(builds) if shoal_planner::is_reducing(plan) => {
                (Some(FusedStage::new(Arc::clone(plan), builds)), None)
            }
            builds => (None, builds.map(|builds| RowStage::new(Arc::clone(plan), builds))),
        };
        let _broadcast_reservation = reservation;
        Ok(Self { plan: loaded, leaves, fused, fused_rows, shared_builds, _broadcast_reservation })
    }

    /// `leaves` are the loaded forms of the leaves that have [`LeafScope::Attempt`].
    pub(crate) fn create_pipeline(
        &self,
        leaves: Vec<PlanRef>,
        can_share_builds: bool,
    ) -> Result<PlanRef> {
        let scan = leaves.first().filter(|leaf| leaf.is::<TableScanExec>()).cloned();
        let shared_builds = can_share_builds.then_some(&self.shared_builds);
        let pipeline =
            copy_plan(&self.plan, LeafScope::Attempt, shared_builds, &mut leaves.into_iter())?;
        Ok(match (&self.fused, &self.fused_rows, scan.filter(|_| can_share_builds)) {
            (Some(fused), _, Some(scan)) => fused.wrap_pipeline(pipeline, scan),
            (_, Some(fused), Some(scan)) => fused.wrap_pipeline(pipeline, scan),
            _ => pipeline,
        })
    }
}

/// If `plan` passes the splits of its tasks only through joins that share their build sides,
/// returns a copy of each of those, lowest first.
fn copy_fusible_builds(plan: &PlanRef, shared: &SharedBuilds) -> Result<Option<Vec<BuildSide>>> {
    let is_fusible = !TestSwitch::NoFusion.is_enabled()
        && matches!(&list_leaves(plan, LeafScope::Attempt)[..], [leaf] if leaf.is::<TableScanExec>())
        && list_probed_joins(plan).iter().all(|join| is_shareable(join.children()[0]));
    is_fusible.then(|| copy_builds(plan, shared)).transpose()
}

/// Returns the operators with several inputs between `plan` and its last leaf.
fn list_probed_joins(plan: &PlanRef) -> Vec<&PlanRef> {
    let probe_path = iter::successors(Some(plan), |operator| operator.children().pop());
    probe_path.filter(|operator| operator.children().len() > 1).collect()
}

fn copy_builds(plan: &PlanRef, shared: &SharedBuilds) -> Result<Vec<BuildSide>> {
    list_probed_joins(plan).into_iter().rev().map(|join| copy_build(join, shared)).collect()
}

fn copy_build(join: &PlanRef, shared: &SharedBuilds) -> Result<BuildSide> {
    let input = join.children()[0];
    let executable = copy_plan(input, LeafScope::Attempt, Some(shared), &mut iter::empty())?;
    Ok(BuildSide { plan: remove_pacing(input)?, builds: copy_builds(input, shared)?, executable })
}

/// Copies `plan`, replacing its leaves of `scope` by `leaves`.
fn copy_plan(
    plan: &PlanRef,
    scope: LeafScope,
    shared_builds: Option<&SharedBuilds>,
    leaves: &mut impl Iterator<Item = PlanRef>,
) -> Result<PlanRef> {
    let children = plan.children();
    if children.is_empty() {
        if get_leaf_scope(plan) != scope {
            return Ok(Arc::clone(plan));
        }
        return Ok(leaves.next().expect("list_leaves returned one entry for each leaf"));
    }
    if let Some(shared) = shared_builds.filter(|_| has_shared_build(plan)) {
        let probe = copy_plan(children[1], scope, shared_builds, leaves)?;
        let copy = replace_children(plan, vec![Arc::clone(children[0]), probe])?;
        let copy = shared.wrap_join(plan, copy, || copy_build(plan, shared))?;
        return shared.indexed_joins.wrap_join(plan, copy, || copy_fusible_builds(plan, shared));
    }
    // Without `shared_builds`, the query has already been refused memory.
    if let (LeafScope::Attempt, None) = (scope, shared_builds) {
        if let Some(readers) = find_percentiles(plan) {
            let input = copy_plan(readers.plan.children()[0], scope, None, leaves)?;
            return SortedPercentiles::create_plan(&readers, input);
        } else if let Some(aggregate) = find_distinct_aggregate(plan) {
            let input = copy_plan(aggregate.input(), scope, None, leaves)?;
            return SortedPercentiles::replace_aggregate(aggregate, &[], input);
        } else if let Some((operator, input)) = SortedCells::from_plan(plan) {
            let input = copy_plan(input, scope, None, leaves)?;
            return Ok(OperatorExec::create_plan(operator, vec![input], plan.schema()));
        }
    }
    let copies = children.iter().map(|child| copy_plan(child, scope, shared_builds, leaves));
    let max_heap_row_count = match (scope, shared_builds) {
        (LeafScope::Attempt, None) => MAX_RETRIED_HEAP_ROW_COUNT,
        _ => MAX_HEAP_ROW_COUNT,
    };
    let copy = copy_operator(plan, copies.collect::<Result<_>>()?, max_heap_row_count)?;
    match scope {
        LeafScope::Attempt if let Some(window) = FrameWindow::replace_window(&copy) => Ok(window),
        LeafScope::Attempt => {
            let executable =
                KeylessJoin::wrap_join(HashAggregate::wrap_aggregate(Arc::clone(&copy)));
            let executable = bound_window(SpillingJoin::wrap_join(executable)?)?;
            let executable = NewRowFilter::wrap_terms(executable)?;
            Ok(match shared_builds {
                Some(_) => VectorSteps::wrap_operator(&copy, executable),
                None => executable,
            })
        }
        LeafScope::Stage => Ok(copy),
    }
}

/// Returns `plan`, with bounded memory if it is one of DataFusion's windows.
pub(crate) fn bound_window(plan: PlanRef) -> Result<PlanRef> {
    PartitionedWindow::wrap_window(WindowFeed::wrap_window(plan))
}

/// Returns `operator` over `children`, sharing no state with the original.
fn copy_operator(
    operator: &PlanRef,
    mut children: Vec<PlanRef>,
    max_heap_row_count: usize,
) -> Result<PlanRef> {
    // Any other way to copy a top-N sort shares its threshold with the original.
    if let Some(sort) = operator.downcast_ref::<SortExec>() {
        let copy = SortExec::new(sort.expr().clone(), children.remove(0));
        return Ok(match sort.fetch() {
            Some(row_limit) if row_limit > max_heap_row_count => {
                Arc::new(LocalLimitExec::new(replace_full_sort(Arc::new(copy)), row_limit))
            }
            row_limit => Arc::new(copy.with_fetch(row_limit)),
        });
    }
    replace_children(operator, children)?.reset_state()
}

pub(crate) fn replace_children(operator: &PlanRef, children: Vec<PlanRef>) -> Result<PlanRef> {
    let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
    Arc::clone(operator).replace_children(children, options)
}

/// The other join types mark the build rows that matched, so a second probe would lose rows.
fn has_shared_build(plan: &PlanRef) -> bool {
    use JoinType::{Inner, Right, RightAnti, RightMark, RightSemi};
    plan.downcast_ref::<HashJoinExec>().is_some_and(|join| {
        matches!(join.join_type, Inner | Right | RightSemi | RightAnti | RightMark)
            && !join.null_aware
            && is_shareable(join.left())
    })
}

fn is_shareable(build: &PlanRef) -> bool {
    list_leaves(build, LeafScope::Attempt).is_empty()
        && !list_leaves(build, LeafScope::Stage).iter().any(is_streamed)
}

/// A broadcast input that is too large to load may also be too large for a table that cannot spill.
fn is_streamed(leaf: &PlanRef) -> bool {
    Exchange::from_plan(leaf).is_some_and(Exchange::is_streamed)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int32Array, RecordBatch};
    use datafusion::common::NullEquality;
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::execution::TaskContext;
    use datafusion::execution::memory_pool::MemoryConsumer;
    use datafusion::physical_expr::expressions::col;
    use datafusion::physical_plan::collect;
    use datafusion::physical_plan::joins::PartitionMode;

    use super::*;

    fn create_constant(keys: Vec<i32>) -> PlanRef {
        let rows =
            RecordBatch::try_from_iter([("key", Arc::new(Int32Array::from(keys)) as ArrayRef)])
                .unwrap();
        MemorySourceConfig::try_new_exec(&[vec![rows.clone()]], rows.schema(), None).unwrap()
    }

    /// A constant is a build side of the whole stage, even where the join preserves it.
    #[tokio::test]
    async fn each_attempt_returns_the_rows_of_a_preserved_build_side() {
        use JoinType::{Full, Left, LeftAnti, LeftMark, LeftSemi};
        for (join_type, expected) in
            [(Left, 2), (Full, 3), (LeftSemi, 1), (LeftAnti, 1), (LeftMark, 2)]
        {
            let (build, probe) = (create_constant(vec![1, 2]), create_constant(vec![2, 3]));
            let key = col("key", &build.schema()).unwrap();
            let (keys, mode) = (vec![(key.clone(), key)], PartitionMode::CollectLeft);
            let nulls = NullEquality::NullEqualsNothing;
            let join = HashJoinExec::try_new(
                build, probe, keys, None, &join_type, None, mode, nulls, false,
            );
            let plan: PlanRef = Arc::new(join.unwrap());
            let context = Arc::new(TaskContext::default());
            let reservation = MemoryConsumer::new("test").register(context.memory_pool());
            let template = Template::new(
                &plan,
                list_leaves(&plan, LeafScope::Stage),
                reservation,
                &BatchSizes::default(),
            )
            .unwrap();
            for attempt in 0..2 {
                let pipeline = template.create_pipeline(Vec::new(), true).unwrap();
                let batches = collect(pipeline, Arc::clone(&context)).await.unwrap();
                let row_count: usize = batches.iter().map(|batch| batch.num_rows()).sum();
                assert_eq!(row_count, expected, "attempt {attempt} of a {join_type} join");
            }
        }
    }
}
