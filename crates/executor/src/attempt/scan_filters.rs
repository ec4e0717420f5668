//! Applies the [`ScanFilter`]s of a fragment before its tasks' files are opened.

use std::sync::Arc;

use arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::collect;
use shoal_core::{Assignment, TestSwitch};
use shoal_planner::{Exchange, PlanRef, ScanFilter, TaskDescriptor};
use shoal_scan::TableScanExec;

use crate::attempt::stage::{LeafScope, list_leaves};

/// The build side runs once more, outside the compute pool, so it must be small.
const MAX_BROADCAST_BYTES: u64 = 512 << 10;
const MAX_EMBEDDED_ROW_COUNT: u64 = 128 << 10;
/// An embedded table is read again only for tasks with this many times its rows.
const MIN_ROWS_PER_EMBEDDED_ROW: u64 = 32;

/// Returns the filters that are worth waiting for, if `leaves` is one scan.
pub(crate) fn list_filters(
    fragment: &PlanRef,
    leaves: &[PlanRef],
    assignment: &Assignment,
    tasks: &[TaskDescriptor],
) -> Vec<ScanFilter> {
    if !matches!(leaves, [leaf] if leaf.is::<TableScanExec>()) || TestSwitch::NoPruning.is_enabled()
    {
        return Vec::new();
    }
    let row_count: u64 =
        tasks.iter().flat_map(|task| &task.splits).map(|split| split.row_count).sum();
    let is_cheap = |filter: &ScanFilter| match filter.leaf.downcast_ref::<TableScanExec>() {
        Some(scan) => {
            let embedded_count: u64 = scan.get_splits().iter().map(|split| split.row_count).sum();
            (1..=MAX_EMBEDDED_ROW_COUNT.min(row_count / MIN_ROWS_PER_EMBEDDED_ROW))
                .contains(&embedded_count)
        }
        None => {
            let stage = Exchange::from_plan(&filter.leaf).map(|it| it.get_input().stage);
            let mut inputs = assignment.inputs.iter();
            inputs
                .any(|input| Some(input.stage) == stage && input.size_bytes <= MAX_BROADCAST_BYTES)
        }
    };
    ScanFilter::list(fragment).into_iter().filter(is_cheap).collect()
}

/// Returns `scan` restricted by `filters`. `loaded_leaves` are those that the stage shares. A filter
/// that fails is skipped, because its join reports the error.
pub(crate) async fn restrict_scan(
    mut scan: TableScanExec,
    filters: &[ScanFilter],
    fragment: &PlanRef,
    loaded_leaves: &[PlanRef],
    context: &Arc<TaskContext>,
) -> TableScanExec {
    let leaves = list_leaves(fragment, LeafScope::Stage);
    for (leaf, loaded) in std::iter::zip(leaves, loaded_leaves) {
        for filter in filters.iter().filter(|filter| Arc::ptr_eq(&filter.leaf, &leaf)) {
            let restricted: Result<_> = async {
                let build = filter.create_build(Arc::clone(loaded))?;
                let batches = collect(Arc::clone(&build), Arc::clone(context)).await?;
                filter.restrict_scan(&concat_batches(&build.schema(), &batches)?, scan.clone())
            }
            .await;
            scan = restricted.unwrap_or(scan);
        }
    }
    scan
}
